//! `tributary upgrade`, and what `status` says of versions.

use anyhow::{Context, Result};
use tributary_fleet::Rollout;
use tributary_host::Version;

use crate::admin::Peer;

const PRETENCE: &str = "TRIBUTARY_PRETEND_VERSION";

#[derive(clap::Args)]
pub struct Upgrade {
    #[command(flatten)]
    at: Peer,
}

impl Upgrade {
    pub async fn run(self) -> Result<()> {
        let rollout = tributary_fleet::upgrade(&self.at.host().await?, &self.at.peer).await?;
        println!("the cluster is at version {}", rollout.version);
        advice(&rollout).map_or(Ok(()), |advice| Err(anyhow::anyhow!(advice)))
    }
}

/// The last version that this process speaks. To test upgrades, it can pass for a later release.
pub fn latest() -> Result<Version> {
    let Ok(pretence) = std::env::var(PRETENCE) else { return Ok(Version::LATEST) };
    pretence.parse().map(Version).with_context(|| format!("{PRETENCE} must be a number"))
}

/// What is left to do, if some node runs a release that speaks more than the cluster does.
pub fn advice(rollout: &Rollout) -> Option<String> {
    let latest = *rollout.nodes.values().flatten().max().filter(|it| **it > rollout.version)?;
    let behind = rollout.nodes.iter().filter(|(_, it)| **it != Some(latest));
    let behind = Vec::from_iter(behind.map(|(id, _)| id.0.to_string())).join(", ");
    Some(match behind.is_empty() {
        true => format!("every node speaks version {latest}; `tributary upgrade` raises it"),
        false => format!("version {latest} waits for the new release on node {behind}"),
    })
}
