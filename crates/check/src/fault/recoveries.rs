//! Faults in the middle of a recovery: witnesses that are late, an operator who is wrong, a repair that fails.
//!
//! Invariant: the clients are told of nothing that an operator then gives up, so nothing here excuses a lost write.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, timeout};

use super::{HEALING, LONG_MILLIS, POLL, Saboteur, swap_disk};
use crate::cluster::{Knob, Status};
use crate::history::Effect;
use crate::load::Connection;

/// So that a step of a move lasts for longer than it takes to see it and to kill a node.
const SLOW_STEP_MILLIS: i64 = 200;

impl Saboteur<'_> {
    async fn try_sql(&self, node: usize, sql: &str) -> Result<()> {
        let target = self.cluster.targets().into_iter().find(|it| it.node == node);
        Connection::open(&target.context("no such node")?).await?.text(sql).await.map(drop)
    }

    pub(super) async fn run_sql(&self, node: usize, sql: &str) -> Result<()> {
        let insist = async {
            while self.try_sql(node, sql).await.is_err() {
                sleep(POLL).await;
            }
        };
        timeout(HEALING, insist).await.with_context(|| sql.to_owned())
    }

    /// Kills every node, and starts these. They may refuse to serve, but not deny a relation that was acknowledged.
    pub(super) async fn start_only(&mut self, nodes: &[usize], relation: &str) -> Result<()> {
        self.cluster.kill(&self.cluster.members()).await?;
        nodes.iter().try_for_each(|&node| self.cluster.launch(node))?;
        let (end, sql) = (
            Instant::now() + Duration::from_millis(LONG_MILLIS),
            format!("SELECT * FROM {relation}"),
        );
        while Instant::now() < end {
            let node = self.pick(nodes);
            if let Ok(Err(error)) = timeout(5 * POLL, self.try_sql(node, &sql)).await {
                ensure!(
                    !format!("{error:#}").contains("does not exist"),
                    "node {node} to know of {relation}"
                );
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    /// The clients are kept away meanwhile. They find the table gone if the missing node's history prevails.
    pub(super) async fn resume_falsely(&mut self, missing: usize) -> Result<()> {
        let (all, start) = (self.cluster.members(), self.now());
        let rest = Vec::from_iter(all.iter().copied().filter(|&node| node != missing));
        self.load.retarget(self.cluster.closed_targets());
        self.cluster.kill(&all).await?;
        self.copy_disks(&rest).await?;
        self.cluster.revive()?;
        self.run_sql(missing, "DROP TABLE IF EXISTS transfers CASCADE").await?;
        sleep(Duration::from_secs(1)).await;
        self.cluster.kill(&all).await?;
        for &node in &rest {
            let data = self.cluster.node(node).data.clone();
            swap_disk(&data, Some(&data.with_extension("old")))?;
            self.cluster.launch(node)?;
        }
        sleep(Duration::from_secs(2)).await;
        self.cluster.resume(rest[0]).await?;
        self.cluster.node(missing).damaged = true;
        self.cluster.launch(missing)?;
        self.hold().await;
        self.cluster.kill(&[missing]).await?;
        self.cluster.node(missing).damaged = false;
        self.load.retarget(self.cluster.targets());
        self.record(&all, self.load.recorder.since(start), Effect::Other, true);
        swap_disk(&self.cluster.node(missing).data, None)
    }

    fn slow_syncs(&mut self, nodes: &[usize], dead: usize, millis: i64) -> Result<()> {
        let mut running = nodes.iter().filter(|&&node| node != dead);
        running.try_for_each(|&node| self.cluster.node(node).knobs.set(Knob::SyncMillis, millis))
    }

    /// Two of the shard's three replicas never fail, so it must go on.
    pub(super) async fn kill_successor(&mut self, status: &Status) -> Result<()> {
        let shard = status.shards.choose(&mut self.rng).context("no shards")?;
        let leader = shard.leader.context("a leader")?;
        let dead = *shard.replicas.iter().find(|&&node| node != leader).context("a follower")?;
        let start = self.now();
        self.cluster.remove(dead).await?;
        self.load.retarget(self.cluster.targets());
        self.wait_for("the node to be seen as down", leader, |it| !it.is_up(dead)).await?;
        self.slow_syncs(&shard.replicas, dead, SLOW_STEP_MILLIS)?;
        let newcomer = async {
            loop {
                let now = self.cluster.status(leader).await?.shards;
                let voters =
                    now.iter().filter(|it| it.shard == shard.shard).flat_map(|it| &it.replicas);
                if let Some(node) = voters.copied().find(|it| !shard.replicas.contains(it)) {
                    return anyhow::Ok(node);
                }
            }
        };
        let successor = tokio::select! {
            successor = timeout(HEALING, newcomer) => successor.context("a repair")??,
            Err(error) = self.cluster.drain_dead(leader, dead) => return Err(error),
        };
        self.cluster.kill(&[successor]).await?;
        self.slow_syncs(&shard.replicas, dead, 0)?;
        if status.shards.iter().all(|it| it.survives(&[dead, successor])) {
            self.await_writes().await.context("writes, beside a successor that has died")?;
        }
        self.record(&[dead, successor], self.load.recorder.since(start), Effect::Other, true);
        self.cluster.add().await?;
        self.cluster.revive()?;
        self.load.retarget(self.cluster.targets());
        self.cluster.drain_dead(leader, dead).await
    }
}
