//! Old or empty disks under several nodes at once.
//!
//! Invariant: every shard keeps a majority of its disks, so no acknowledged write may be lost,
//! whatever becomes of the sequencer.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use tokio::process::Command;
use tokio::time::{Instant, sleep};

use super::{HEALING, Kind, POLL, Saboteur, both_ways, swap_disk};
use crate::cluster::{Group, Status, network, output};
use crate::history::Effect;

/// What a node logs when the cluster has stopped and needs an operator.
pub(super) const STOPPED: &str = "see \"Two histories\" in the runbook";

impl Saboteur<'_> {
    pub(super) async fn swap_disks(
        &mut self,
        kind: Kind,
        aimed: usize,
        status: &Status,
    ) -> Result<()> {
        let nodes = self.minority_of_each_shard(aimed, status);
        let (harmed, spared): (Vec<_>, Vec<_>) =
            status.sequencer.replicas.iter().partition(|voter| nodes.contains(voter));
        eprintln!("            nodes {nodes:?}, with voters {harmed:?} and not {spared:?}");
        let (start, stops) = (self.now(), self.cluster.count_logged(STOPPED)?);
        let are_old = kind != Kind::EmptyDisks;
        if are_old {
            self.copy_disks(&nodes).await?;
            // Then no voter's disk will have what is published from here on. The first fault does
            // this, since in a short run it may be the only one.
            let cuts = std::mem::replace(&mut self.cuts_voters, self.rng.random_bool(0.7));
            if cuts && harmed.len() > spared.len() {
                network::drop_packets(&both_ways(&harmed, &spared), 100).await?;
            }
            sleep(Duration::from_secs(4)).await;
        }
        self.cluster.kill(&nodes).await?;
        for node in self.still_a_minority(&nodes).await? {
            let data = &self.cluster.node(node).data;
            swap_disk(data, are_old.then(|| data.with_extension("old")).as_deref())?;
        }
        if are_old {
            network::drop_packets(&[], 0).await?;
        }
        self.cluster.revive()?;
        self.record(&nodes, self.load.recorder.since(start), Effect::Other, true);
        let is_stopped = |this: &Self| Ok(this.cluster.count_logged(STOPPED)? > stops);
        match self.await_health_unless(is_stopped).await? {
            true => Ok(()),
            false => self.take_the_way_out().await,
        }
    }

    /// What the runbook says to do about two histories. It is judged like all else, so whatever the
    /// flag is called, no acknowledged write may be lost.
    async fn take_the_way_out(&mut self) -> Result<()> {
        eprintln!("            the cluster has stopped, and all restart with --accept-data-loss");
        for accepts_loss in [true, false] {
            self.cluster.accepts_loss = accepts_loss;
            self.restart_all().await?;
            self.await_health_unless(|_| Ok(false)).await?;
        }
        Ok(())
    }

    /// Says whether the cluster has healed, which it must unless it `is_stopped`.
    async fn await_health_unless(
        &mut self,
        is_stopped: impl Fn(&Self) -> Result<bool>,
    ) -> Result<bool> {
        let (since, deadline) = (self.now(), Instant::now() + HEALING);
        while let Err(error) = self.check_health(since).await {
            if is_stopped(self)? {
                return Ok(false);
            }
            if Instant::now() > deadline || self.cluster.has_crashed {
                return Err(error.context(format!("recovery from {}", self.name)));
            }
            sleep(POLL).await;
        }
        Ok(true)
    }

    /// Of many such sets, one with the most voters of the sequencer, and if possible the node aimed at.
    pub(super) fn minority_of_each_shard(&mut self, aimed: usize, status: &Status) -> Vec<usize> {
        let voters = &status.sequencer.replicas;
        let mut members = self.cluster.members();
        let draw = |_| {
            members.shuffle(&mut self.rng);
            members.sort_by_key(|node| !voters.contains(node));
            most_that_can_fail(&members, &status.shards)
        };
        let harm = |nodes: &Vec<usize>| {
            (nodes.iter().filter(|node| voters.contains(node)).count(), nodes.contains(&aimed))
        };
        (0..200).map(draw).max_by_key(harm).unwrap_or_default()
    }

    /// Replicas move by themselves, and may have moved to these nodes since they were chosen. Those
    /// that would then make a majority, by any survivor's account, keep their disks.
    pub(super) async fn still_a_minority(&self, dead: &[usize]) -> Result<Vec<usize>> {
        let mut shards = Vec::new();
        for witness in self.cluster.running() {
            shards.extend(self.cluster.status(witness).await?.shards);
        }
        let nodes = most_that_can_fail(dead, &shards);
        if nodes != dead {
            eprintln!("            replicas have moved, so only {nodes:?} lose their disks");
        }
        Ok(nodes)
    }

    /// All at one moment, as for a snapshot of the volume that they share.
    pub(super) async fn copy_disks(&mut self, nodes: &[usize]) -> Result<()> {
        let start = self.now();
        nodes.iter().try_for_each(|&node| self.cluster.signal(node, Signal::STOP))?;
        sleep(POLL).await;
        for &node in nodes {
            let data = self.cluster.node(node).data.clone();
            // A node that kept its disk last time still has that copy.
            _ = std::fs::remove_dir_all(data.with_extension("old"));
            output(Command::new("cp").arg("-a").args([&data, &data.with_extension("old")])).await?;
        }
        nodes.iter().try_for_each(|&node| self.cluster.signal(node, Signal::CONT))?;
        self.record(nodes, self.load.recorder.since(start), Effect::Paused, true);
        Ok(())
    }
}

/// Takes each candidate in turn, unless some shard would then lose its majority.
fn most_that_can_fail(candidates: &[usize], shards: &[Group]) -> Vec<usize> {
    let mut nodes = Vec::new();
    for &node in candidates {
        nodes.push(node);
        if !shards.iter().all(|shard| shard.survives_while_moving(&nodes)) {
            nodes.pop();
        }
    }
    nodes
}
