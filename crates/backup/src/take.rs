//! Taking a backup: a [`Snapshot`] of every table at one epoch, written to a file.
//!
//! Invariant: a file holds rows of one snapshot only. If that is lost, the file is begun again.

use std::fmt::{self, Display, Formatter};
use std::io::{self, Write};
use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until};
use tributary_host::{Address, Host};
use tributary_shard::{Purpose, Snapshot};
use tributary_value::row;

use crate::file::{Manifest, Rows, Totals, Writer};
use crate::format::{Definitions, rows};
use crate::messages::{Survey, Surveyed, ask, first_survey};
use crate::service::PATIENCE;

/// So many snapshots are given up for resting on one replica.
const MOST_DECLINED: usize = 4;
/// So many times a backup begins again because it has lost its snapshot.
const MOST_LOST: usize = 4;
/// How long it tries to get a snapshot. One that a node was not told to let go is gone by then.
const FREEZING: Duration = Duration::from_secs(60);
const LONGEST_PAUSE_MILLIS: u64 = 200;
const RETRY: Duration = Duration::from_secs(1);
/// More than the minority of a group, which may never answer.
const SURVEYS_AT_ONCE: usize = 4;

/// Every replica of some shard has restarted, or stays out of reach.
#[derive(Debug)]
struct Lost(String);

impl Display for Lost {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The cluster that is being backed up, as it last described itself.
struct Source<'a> {
    host: &'a Host,
    peer: &'a Address,
    surveyed: Surveyed,
}

/// Writes one epoch of the cluster that `peer` is in, at no more than `rate` bytes of rows a second.
/// It has every write that was acknowledged, and visible, before this call.
///
/// `open` gives an empty file. It is called again if the backup has to begin again, at a newer epoch.
pub async fn take<W: Write>(
    host: &Host,
    peer: &Address,
    mut open: impl FnMut() -> io::Result<W>,
    rate: Option<NonZeroU64>,
    mut progress: impl FnMut(Totals),
) -> Result<(Manifest, Totals)> {
    let surveyed = first_survey(host, peer, PATIENCE + RETRY).await?;
    let (mut source, mut losses) = (Source { host, peer, surveyed }, 0);
    loop {
        let out = open()?;
        let (manifest, snapshot) = source.freeze().await?;
        let totals = tokio::select! {
            biased;
            never = snapshot.keep_leases() => match never {},
            totals = copy(&manifest, &snapshot, out, rate, &mut progress) => totals,
        };
        snapshot.release().await;
        match totals {
            Err(lost) if lost.is::<Lost>() && losses < MOST_LOST => {
                losses += 1;
                source.survey_again(Instant::now() + FREEZING).await.context(lost)?;
            }
            totals => return Ok((manifest, totals?)),
        }
    }
}

impl Source<'_> {
    /// An attempt fails if a table is dropped or emptied before the replicas have frozen it, as well
    /// as during an election or a split. So there are many, however healthy the cluster.
    async fn freeze(&mut self) -> Result<(Manifest, Snapshot)> {
        let (host, deadline, mut declined) = (self.host, Instant::now() + FREEZING, 0);
        loop {
            let Surveyed { cluster, epoch, ref membership, ref catalog, ref drawn, .. } =
                self.surveyed;
            ensure!(!catalog.is_half_restored(), "a restore into this cluster is unfinished");
            let definitions = Definitions::of(catalog, drawn);
            let tables = definitions.table_ids().collect();
            let manifest = Manifest { id: host.random(), cluster, epoch: epoch.0, definitions };
            match Snapshot::take(host, membership, (cluster, epoch), tables, Purpose::Backup).await
            {
                // The replicas that were behind, or past a `TRUNCATE`, may do for a newer epoch.
                Ok(snapshot) if declined < MOST_DECLINED && snapshot.is_fragile(membership) => {
                    declined += 1;
                    snapshot.release().await;
                }
                Ok(snapshot) => return Ok((manifest, snapshot)),
                Err(why) if Instant::now() >= deadline => bail!(why),
                // At random, so as not to fall into step with whatever is in the way.
                Err(_) => sleep(Duration::from_millis(host.random() % LONGEST_PAUSE_MILLIS)).await,
            }
            self.survey_again(deadline).await?;
        }
    }

    async fn survey_again(&mut self, deadline: Instant) -> Result<()> {
        self.surveyed = loop {
            match self.ask_around().await {
                Err(_) if Instant::now() < deadline => sleep(RETRY).await,
                surveyed => break surveyed?,
            }
        };
        Ok(())
    }

    /// The node that was asked first may be why there has to be another attempt.
    async fn ask_around(&self) -> Result<Surveyed> {
        let members = self.surveyed.membership.nodes().map(|node| &node.address);
        let nodes = [self.peer].into_iter().chain(members.filter(|other| *other != self.peer));
        let calls =
            Vec::from_iter(nodes.map(|node| ask(self.host, node, Survey, PATIENCE + RETRY)));
        let (mut answers, mut failure) =
            (stream::iter(calls).buffer_unordered(SURVEYS_AT_ONCE), None);
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(surveyed) if surveyed.cluster == self.surveyed.cluster => return Ok(surveyed),
                answer => failure = failure.or(answer.err()),
            }
        }
        Err(failure.unwrap_or_else(|| anyhow!("the nodes have joined another cluster")))
    }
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
        let (table, stored) = page.map_err(|why| anyhow!(Lost(why)))?;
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
