//! The command lines of `tributary bench` and `tributary demo`.
//!
//! Versions are compared by running the same command on each, so flags are added and never changed.
//! Progress goes to standard error, and results to standard output, ending in a one-line summary.

mod apps;
mod demo;
mod forty;
mod hits;
mod quillhouse;
mod ramp;
mod rates;
mod report;
mod saturate;
mod scenario;
mod search;
mod setup;
mod writes;

use std::path::PathBuf;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

pub use self::demo::Demo;
use crate::machine::block_on;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Bench {
    #[command(subcommand)]
    other: Option<Other>,
    #[command(flatten)]
    quillhouse: quillhouse::Options,
}

#[derive(clap::Subcommand)]
enum Other {
    /// Only load the data, into --hosts or a local cluster in --dir
    Load(setup::Setup),
    /// Run at one rate after another, in step with other machines, and record each second
    Ramp(ramp::Options),
    /// Measure one node as if it were one of forty, on this machine
    Forty(forty::Options),
    /// Measure a shop, an issue tracker and a chat, as ORMs write them, against PostgreSQL
    Apps(apps::Options),
    /// Measure pure hits on one node, against Redis GET
    Hits(hits::Options),
    /// Measure idling, COPY, single-row writes and votes
    Writes(writes::Options),
    #[command(flatten)]
    Scenario(scenario::Scenario),
}

#[derive(clap::Args)]
struct Output {
    /// Also give the results as JSON, in this file or else on one line before the summary
    #[arg(long, value_name = "FILE")]
    json: Option<Option<PathBuf>>,
}

impl Output {
    fn emit(&self, results: &impl serde::Serialize) -> Result<()> {
        match &self.json {
            Some(Some(path)) => std::fs::write(path, serde_json::to_string_pretty(results)? + "\n")
                .with_context(|| format!("cannot write {}", path.display()))?,
            Some(None) => println!("{}", serde_json::to_string(results)?),
            None => {}
        }
        Ok(())
    }
}

impl Bench {
    pub fn run(self) -> Result<()> {
        until_interrupted(async {
            match self.other {
                None => self.quillhouse.run().await,
                Some(Other::Load(setup)) => setup.only_load().await,
                Some(Other::Ramp(ramp)) => ramp.run().await,
                Some(Other::Forty(forty)) => forty.run().await,
                Some(Other::Apps(apps)) => apps.run().await,
                Some(Other::Hits(hits)) => hits.run().await,
                Some(Other::Writes(writes)) => writes.run().await,
                Some(Other::Scenario(scenario)) => scenario.run().await,
            }
        })?
        .context("interrupted")
    }
}

/// `None` if a signal came first. Either way the command is dropped, which stops its servers.
fn until_interrupted(command: impl Future<Output = Result<()>>) -> Result<Option<()>> {
    let files = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            biased;
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
            result = command => result.map(Some),
        }
    })
}
