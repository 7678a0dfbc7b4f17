//! Faults in the middle of a recovery: witnesses that are late, an operator who is wrong, a repair that fails.
//!
//! Each is a story whose steps wait for each other, so that it needs no luck to reach its danger.
//!
//! Invariant: the clients are told of nothing that an operator then gives up, so nothing here excuses a lost write.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, timeout};

use super::disks::STOPPED;
use super::{HEALING, POLL, Saboteur, swap_disk};
use crate::cluster::{Group, Knob, Status};
use crate::history::Effect;
use crate::load::Connection;

/// What the sequencer's leader logs while it lacks witnesses.
const AWAITS_WITNESSES: &str = "may know of more than its disks do";
/// The time that there is to see that a successor has its vote, and to kill it before it has used that.
const SUCCESSORS_SYNC_MILLIS: i64 = 3000;
/// A sync then lasts until the knob is turned again.
const ENDLESS: i64 = -1;
/// Many times what it takes a shard with a majority to go on.
const STOPPED_FOR_GOOD: Duration = Duration::from_secs(30);

impl Saboteur<'_> {
    async fn try_sql(&self, node: usize, sql: &str) -> Result<Vec<Vec<String>>> {
        let target = self.cluster.targets().into_iter().find(|it| it.node == node);
        Connection::open(&target.context("no such node")?).await?.text(sql).await
    }

    async fn run_sql(&self, node: usize, sql: &str) -> Result<()> {
        let insist = async {
            while self.try_sql(node, sql).await.is_err() {
                sleep(POLL).await;
            }
        };
        timeout(HEALING, insist).await.with_context(|| sql.to_owned())
    }

    /// Whether a node shows a relation's one row, which was acknowledged. It may refuse, but not deny it.
    async fn shows_row(&self, node: usize, relation: &str) -> Result<bool> {
        match timeout(5 * POLL, self.try_sql(node, &format!("SELECT * FROM {relation}"))).await {
            Ok(Ok(rows)) if rows.len() == 1 => Ok(true),
            Ok(Err(error)) if !format!("{error:#}").contains("does not exist") => Ok(false),
            Err(_) => Ok(false),
            Ok(_) => bail!("the row of {relation}, which was acknowledged and is lost"),
        }
    }

    fn put_back_disks(&mut self, nodes: &[usize]) -> Result<()> {
        nodes.iter().try_for_each(|&node| {
            let data = &self.cluster.node(node).data;
            swap_disk(data, Some(&data.with_extension("old")))
        })
    }

    /// A view is made that no voter's disk will have: some are down by then, and the rest go back.
    pub(super) async fn start_voters_first(&mut self, aimed: usize, status: &Status) -> Result<()> {
        let (voters, start) = (&status.sequencer.replicas, self.now());
        let minority = self.minority_of_each_shard(aimed, status);
        let (old, down): (Vec<_>, Vec<_>) = voters.iter().partition(|it| minority.contains(it));
        ensure!(old.len() > down.len(), "so few shards that most voters are a minority of each");
        self.cluster.kill(&down).await?;
        self.copy_disks(&old).await?;
        let view = format!("made_at_{start}");
        self.run_sql(old[0], &format!("CREATE OR REPLACE VIEW {view} AS SELECT 1")).await?;
        let (all, old) = (self.cluster.members(), self.still_a_minority(&old).await?);
        self.cluster.kill(&all).await?;
        self.put_back_disks(&old)?;
        let (waits, since) = (self.cluster.count_logged(AWAITS_WITNESSES)?, Instant::now());
        voters.iter().try_for_each(|&node| self.cluster.launch(node))?;
        self.record(&all, self.load.recorder.since(start), Effect::Other, true);
        while self.cluster.count_logged(AWAITS_WITNESSES)? == waits {
            ensure!(since.elapsed() < HEALING, "the voters to say whom they wait for");
            ensure!(!self.shows_row(old[0], &view).await?, "the voters to have forgotten {view}");
            sleep(POLL).await;
        }
        self.cluster.revive()?;
        self.await_row(old[0], &view, || Ok(true)).await
    }

    /// Asks until the node shows the row once the danger `is_over`.
    async fn await_row(
        &self,
        node: usize,
        relation: &str,
        is_over: impl Fn() -> Result<bool>,
    ) -> Result<()> {
        let since = Instant::now();
        while !(is_over()? & self.shows_row(node, relation).await?) {
            ensure!(since.elapsed() < HEALING, "node {node} to read {relation}");
            sleep(POLL).await;
        }
        Ok(())
    }

    /// A table is dropped in the history that is given up, and written in the one that goes on. The clients are kept away.
    pub(super) async fn resume_falsely(&mut self, status: &Status) -> Result<()> {
        let (all, start) = (self.cluster.members(), self.now());
        // A voter may see from the sequencer's log that it has to stop, before it has been heard.
        let others = all.iter().copied().filter(|it| !status.sequencer.replicas.contains(it));
        // A replica of a shard may stop its node too, but only once the sequencer has begun to listen.
        let missing = others.min_by_key(|&it| status.holds_replicas(it));
        let missing = missing.context("a node that is no voter of the sequencer")?;
        if !status.holds_replicas(missing) {
            eprintln!(
                "            node {missing} will be missing, and only the sequencer can stop it"
            );
        }
        let rest = Vec::from_iter(all.iter().copied().filter(|&node| node != missing));
        let table = format!("made_at_{start}");
        self.restart_without_clients().await?;
        self.run_sql(missing, &format!("CREATE TABLE IF NOT EXISTS {table} (id int PRIMARY KEY)"))
            .await?;
        self.await_built_caches(missing).await?;
        self.cluster.kill(&all).await?;
        self.copy_disks(&rest).await?;
        self.cluster.revive()?;
        self.run_sql(missing, &format!("DROP TABLE IF EXISTS {table}")).await?;
        self.cluster.terminate(missing).await?;
        self.cluster.kill(&rest).await?;
        self.put_back_disks(&rest)?;
        rest.iter().try_for_each(|&node| self.cluster.launch(node))?;
        self.resume_until_serving(rest[0]).await?;
        self.run_sql(rest[0], &format!("INSERT INTO {table} VALUES (1) ON CONFLICT DO NOTHING"))
            .await?;
        self.cluster.node(missing).damaged = true;
        let refusals = self.cluster.count_logged(STOPPED)?;
        self.cluster.launch(missing)?;
        let is_refused = || Ok(self.cluster.count_logged(STOPPED)? > refusals);
        let kept = self.await_row(rest[0], &table, is_refused).await;
        self.record(&all, self.load.recorder.since(start), Effect::Other, true);
        self.cluster.kill(&[missing]).await?;
        self.cluster.node(missing).damaged = false;
        self.load.retarget(self.cluster.targets());
        kept?;
        swap_disk(&self.cluster.node(missing).data, None)?;
        // The node may have stopped while the sequencer still weighed its word. That takes no DDL meanwhile.
        self.run_sql(rest[0], &format!("CREATE OR REPLACE VIEW after_{table} AS SELECT 1")).await?;
        self.await_row(rest[0], &table, || Ok(true)).await
    }

    /// Keeping them away is not enough: DDL that is under way could still change the catalog, at any later time.
    async fn restart_without_clients(&mut self) -> Result<()> {
        self.load.retarget(self.cluster.closed_targets());
        let all = self.cluster.members();
        self.cluster.kill(&all).await?;
        self.cluster.revive()?;
        // Each is asked itself, since the others may remember it as up from before.
        for node in all {
            self.wait_for("the nodes to be up", node, |status| status.is_up(node)).await?;
        }
        Ok(())
    }

    /// One that ended later would change the catalog of both histories, and then neither could pass for the other's future.
    async fn await_built_caches(&self, node: usize) -> Result<()> {
        let is_built = |rows: Vec<Vec<String>>| !rows.concat().contains(&"building".into());
        let poll = async {
            while !self.try_sql(node, "SHOW CACHES").await.is_ok_and(is_built) {
                sleep(POLL).await;
            }
        };
        timeout(HEALING, poll).await.context("the caches to be built")
    }

    /// The command vouches only for the nodes that have opened their disks by then.
    async fn resume_until_serving(&self, node: usize) -> Result<()> {
        let insist = async {
            while self.cluster.resume(node).await.is_err() {
                sleep(POLL).await;
            }
        };
        timeout(HEALING, insist).await.context("`tributary resume` to succeed")
    }

    /// Two of the shard's three replicas never die, so it must go on.
    ///
    /// One of them holds up the repair until the successor is known, and has been given a slow disk. The clients
    /// are kept away meanwhile, so that it catches up all the same.
    pub(super) async fn kill_successor(&mut self, status: &Status) -> Result<()> {
        let shard = status.shards.choose(&mut self.rng).context("no shards")?;
        let leader = shard.leader.context("a leader")?;
        let followers = Vec::from_iter(shard.replicas.iter().copied().filter(|&it| it != leader));
        let [dead, follower] = followers[..] else { bail!("a shard of three replicas") };
        let start = self.now();
        self.cluster.remove(dead).await?;
        self.load.retarget(self.cluster.closed_targets());
        self.wait_for("the node to be seen as down", leader, |it| !it.is_up(dead)).await?;
        self.set_sync_millis(follower, ENDLESS)?;
        let successor = tokio::select! {
            successor = self.await_newcomer(leader, shard, Group::wanted) => successor?,
            Err(error) = self.cluster.drain_dead(leader, dead) => return Err(error),
        };
        self.set_sync_millis(successor, SUCCESSORS_SYNC_MILLIS)?;
        self.set_sync_millis(follower, 0)?;
        self.await_newcomer(leader, shard, |it| &it.replicas).await?;
        self.cluster.kill(&[successor]).await?;
        self.set_sync_millis(successor, 0)?;
        self.load.retarget(self.cluster.targets());
        let must_go_on = status.shards.iter().all(|it| it.survives(&[dead, successor]));
        let has_stopped =
            must_go_on && timeout(STOPPED_FOR_GOOD, self.await_writes()).await.is_err();
        let harmed = [dead, follower, successor];
        self.record(&harmed, self.load.recorder.since(start), Effect::Other, true);
        ensure!(!has_stopped, "writes, beside a successor that has died");
        self.cluster.add().await?;
        self.cluster.revive()?;
        self.load.retarget(self.cluster.targets());
        self.cluster.drain_dead(leader, dead).await
    }

    fn set_sync_millis(&mut self, node: usize, millis: i64) -> Result<()> {
        self.cluster.node(node).knobs.set(Knob::SyncMillis, millis)
    }

    /// The first node to be `among` some of a shard's that had no replica of it `before`.
    async fn await_newcomer(
        &self,
        witness: usize,
        before: &Group,
        among: fn(&Group) -> &[usize],
    ) -> Result<usize> {
        let poll = async {
            loop {
                let shards = self.cluster.status(witness).await.map_or(Vec::new(), |it| it.shards);
                let mut nodes = shards.iter().filter(|it| it.shard == before.shard).flat_map(among);
                match nodes.find(|it| !before.replicas.contains(it)) {
                    Some(&node) => return node,
                    None => sleep(POLL / 4).await,
                }
            }
        };
        timeout(HEALING, poll).await.context("a repair")
    }
}
