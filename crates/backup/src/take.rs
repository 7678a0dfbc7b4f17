//! Taking a backup: a [`Snapshot`] of every table at one epoch, written to a file.

use std::io::Write;
use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use futures::StreamExt;
use tokio::time::{Instant, sleep, sleep_until};
use tributary_epoch::Membership;
use tributary_host::{Address, Host};
use tributary_shard::{Purpose, Snapshot};
use tributary_value::row;

use crate::file::{Manifest, Rows, Totals, Writer};
use crate::format::{Definitions, rows};
use crate::messages::{Survey, Surveyed, ask, first_survey};
use crate::service::PATIENCE;

const FREEZE_ATTEMPTS: usize = 5;
const RETRY: Duration = Duration::from_secs(1);

/// Writes one epoch of the cluster that `peer` is in, at no more than `rate` bytes of rows a second.
/// It has every write that was acknowledged, and visible, before this call.
pub async fn take(
    host: &Host,
    peer: &Address,
    out: impl Write,
    rate: Option<NonZeroU64>,
    progress: impl FnMut(Totals),
) -> Result<(Manifest, Totals)> {
    let (manifest, snapshot) = freeze(host, peer).await?;
    let totals = tokio::select! {
        biased;
        never = snapshot.keep_leases() => match never {},
        totals = copy(&manifest, &snapshot, out, rate, progress) => totals,
    };
    snapshot.release().await;
    Ok((manifest, totals?))
}

async fn freeze(host: &Host, peer: &Address) -> Result<(Manifest, Snapshot)> {
    let (mut attempts, mut surveyed) = (0, first_survey(host, peer, PATIENCE + RETRY).await?);
    loop {
        let Surveyed { cluster, epoch, membership, catalog, drawn, .. } = surveyed;
        ensure!(!catalog.is_half_restored(), "a restore into this cluster is unfinished");
        let definitions = Definitions::of(&catalog, &drawn);
        let tables = definitions.table_ids().collect();
        let manifest = Manifest { id: host.random(), cluster, epoch: epoch.0, definitions };
        attempts += 1;
        match Snapshot::take(host, &membership, (cluster, epoch), tables, Purpose::Backup).await {
            // The replicas that were behind, or past a `TRUNCATE`, may do for a newer epoch.
            Ok(snapshot) if attempts < FREEZE_ATTEMPTS && snapshot.is_fragile(&membership) => {
                snapshot.release().await;
            }
            Ok(snapshot) => return Ok((manifest, snapshot)),
            Err(why) if attempts == FREEZE_ATTEMPTS => bail!(why),
            Err(_) => sleep(RETRY).await,
        }
        surveyed = survey_again(host, peer, cluster, &membership).await?;
    }
}

/// The node that was asked first may be why there has to be another attempt.
async fn survey_again(
    host: &Host,
    peer: &Address,
    cluster: u64,
    membership: &Membership,
) -> Result<Surveyed> {
    let others = membership.nodes().map(|node| &node.address).filter(|other| *other != peer);
    let mut failure = None;
    for node in [peer].into_iter().chain(others) {
        match ask(host, node, Survey, PATIENCE + RETRY).await {
            Ok(surveyed) if surveyed.cluster == cluster => return Ok(surveyed),
            answer => failure = failure.or(answer.err()),
        }
    }
    Err(failure.unwrap_or_else(|| anyhow!("the nodes have joined another cluster")))
}

async fn copy(
    manifest: &Manifest,
    snapshot: &Snapshot,
    out: impl Write,
    rate: Option<NonZeroU64>,
    mut progress: impl FnMut(Totals),
) -> Result<Totals> {
    let (mut writer, started) = (Writer::start(out, manifest)?, Instant::now());
    let mut pages = snapshot.rows(manifest.definitions.table_ids().collect());
    while let Some(page) = pages.next().await {
        let (table, stored) = page.map_err(|why| anyhow!(why))?;
        if !stored.is_empty() {
            let rows = stored.iter().map(|row| Ok(rows::encode(&row::decode(row)?).into()));
            writer.add(Rows { table, rows: rows.collect::<Result<_>>()? })?;
            progress(writer.totals);
        }
        if let Some(rate) = rate {
            let due = Duration::from_secs_f64(writer.totals.bytes as f64 / rate.get() as f64);
            sleep_until(started + due).await;
        }
    }
    writer.finish()
}
