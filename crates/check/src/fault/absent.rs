//! Restarts while another node is dead, and a node that is only ever a little late.
//!
//! Invariant: the dead node stays dead until every shard has taken a write without it.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use super::{HEALING, Kind, POLL, Saboteur, both_ways, swap_disk};
use crate::cluster::{Status, network};
use crate::history::Effect;

impl Saboteur<'_> {
    /// Kills a node, and then restarts one that shares a shard with it, on any disk.
    pub(super) async fn restart_beside_dead(
        &mut self,
        kind: Kind,
        dead: usize,
        status: &Status,
    ) -> Result<()> {
        let shared = status.shards.iter().filter(|shard| shard.replicas.contains(&dead));
        let mut others: Vec<_> = shared.flat_map(|shard| shard.replicas.clone()).collect();
        if others.is_empty() {
            others = self.cluster.members();
        }
        others.retain(|&other| other != dead);
        let node = *others.choose(&mut self.rng).context("no other node")?;
        let disk = self.pick(&["its own", "an old", "an empty"]);
        let copy = if disk == "an old" { Some(self.copy_disk(node).await?) } else { None };
        self.kill(dead, |_, _| Ok(())).await?;
        eprintln!("            node {node} restarts on {disk} disk");
        let start = self.now();
        match kind {
            Kind::CrashBesideDead => self.cluster.kill(&[node]).await?,
            _ => self.cluster.terminate(node).await?,
        }
        if disk != "its own" {
            swap_disk(&self.cluster.node(node).data, copy.as_deref())?;
        }
        self.cluster.launch(node)?;
        let written = self.await_writes().await;
        self.record(&[dead, node], self.load.recorder.since(start), Effect::Other, true);
        written.with_context(|| format!("writes, after node {node} restarted on {disk} disk"))
    }

    /// What a node said as it stopped must not vouch for it once it has run again.
    pub(super) async fn stop_and_perhaps_return(
        &mut self,
        node: usize,
        absent: usize,
    ) -> Result<()> {
        let start = self.now();
        self.cluster.terminate(node).await?;
        if self.rng.random() {
            self.cluster.launch(node)?;
            self.hold().await;
        }
        self.record(&[node, absent], self.load.recorder.since(start), Effect::Other, true);
        Ok(())
    }

    /// Kills every node, starts all but one, and vouches for their disks. One of those lags, so
    /// some writes are on a single disk. The missing node may come back without its own.
    pub(super) async fn resume_without(&mut self, missing: usize) -> Result<()> {
        let (all, start) = (self.cluster.members(), self.now());
        let rest: Vec<_> = all.iter().copied().filter(|&node| node != missing).collect();
        let laggard = self.pick(&rest);
        network::drop_packets(&both_ways(&[laggard], &all), 100).await?;
        self.hold_until_writes_resume().await;
        self.cluster.kill(&all).await?;
        network::drop_packets(&[], 0).await?;
        rest.iter().try_for_each(|&node| self.cluster.launch(node))?;
        self.hold().await;
        let asked = self.pick(&rest);
        let resumed = match self.cluster.resume(asked).await {
            Ok(()) => self.await_writes().await,
            error => error,
        };
        self.record(&all, self.load.recorder.since(start), Effect::Other, true);
        resumed.with_context(|| format!("writes, after resuming without node {missing}"))?;
        self.hold().await;
        if self.rng.random() {
            swap_disk(&self.cluster.node(missing).data, None)?;
        }
        Ok(())
    }

    /// Pauses a node again and again, too briefly for it to count as down, so that epochs settle
    /// without it.
    pub(super) async fn stutter(&mut self, node: usize) -> Result<()> {
        let start = self.now();
        for _ in 0..35 {
            self.cluster.signal(node, Signal::STOP)?;
            sleep(Duration::from_millis(self.rng.random_range(20..300))).await;
            self.cluster.signal(node, Signal::CONT)?;
            sleep(Duration::from_millis(self.rng.random_range(2..60))).await;
        }
        self.record(&[node], self.load.recorder.since(start), Effect::Paused, true);
        Ok(())
    }

    pub(super) async fn await_writes(&self) -> Result<()> {
        let since = self.now();
        let poll = async {
            while !self.load.has_written_since(since) {
                sleep(POLL).await;
            }
        };
        Ok(timeout(HEALING, poll).await?)
    }
}
