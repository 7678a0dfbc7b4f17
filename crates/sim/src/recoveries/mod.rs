//! Runs whose faults take several disks or nodes at once, or need an operator.
//!
//! The sequencer is rebuilt in them, and histories are abandoned, so no observer can follow their epochs. A
//! [`clerk`] judges them by what it was told.
//!
//! Invariant: a fault begins only in a healthy cluster. Only a false `resume` may lose anything, and only what
//! came before it.

mod clerk;

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use tributary_epoch::{NodeId, Replication};
use tributary_host::Bug;
use tributary_host::memory::Conditions;

use self::clerk::Clerk;
use crate::calm::PATIENCE;
use crate::dice::Dice;
use crate::{Disk, Fleet, Layout, Report, Verdict};

pub const FIRST_SEED: u64 = 30_000_000_000;
const FAULTS: usize = 3;

struct Saboteur<'a> {
    fleet: &'a Fleet,
    clerk: &'a Mutex<Clerk<'a>>,
    /// How many of the clerk's statements are DDL, for now.
    ddl_share: &'a Cell<f64>,
    dice: Dice,
}

pub async fn simulate(seed: u64, bug: Option<Bug>) -> Report {
    let mut dice = Dice::new(seed);
    let (nodes, shards) = (dice.pick(&[3, 4, 6, 8, 8, 9]), dice.pick(&[1, 1, 2, 3]));
    let fleet = match Fleet::start(seed, Layout { nodes, shards, bug, ..Layout::default() }).await {
        Ok(fleet) => fleet,
        Err(why) => return Report::failed(seed, &why),
    };
    let (delay, jitter) = (dice.millis(1..4), dice.millis(0..4));
    fleet.network.set_conditions(Conditions { delay, jitter, ..Conditions::default() });
    let (clerk, ddl_share) = (&Mutex::new(Clerk::new(&fleet, dice.fork())), &Cell::new(0.5));
    let work = async {
        loop {
            clerk.lock().await.act(ddl_share.get()).await?;
        }
    };
    let verdict = tokio::select! {
        biased;
        verdict = work => verdict,
        verdict = Saboteur { fleet: &fleet, clerk, ddl_share, dice }.run() => verdict,
    };
    let counts = crate::Counts { faults: FAULTS, ..clerk.lock().await.counts };
    Report { seed, verdict: verdict.and(fleet.check_alive()), counts, fingerprint: 0 }
}

async fn in_time<T>(what: &str, future: impl Future<Output = T>) -> Verdict<T> {
    timeout(PATIENCE, future).await.map_err(|_| format!("still waiting for {what}"))
}

impl Saboteur<'_> {
    async fn run(mut self) -> Verdict {
        sleep(Duration::from_secs(2)).await;
        for _ in 0..FAULTS {
            match self.dice.below(3) {
                0 => self.old_disks().await,
                1 => self.false_resume().await?,
                _ => self.failing_successor().await?,
            }
            self.fleet.members().into_iter().for_each(|node| self.fleet.boot(node));
            let healthy = in_time("recovery", self.fleet.until_healthy()).await;
            healthy.map_err(|why| format!("{why}: {:?}", self.fleet.ailment()))?;
            self.audit("reads, after recovery").await?;
        }
        Ok(())
    }

    async fn audit(&self, what: &str) -> Verdict {
        in_time(what, self.clerk.lock().await.audit()).await?
    }

    async fn let_the_clerk_work(&mut self) {
        self.ddl_share.set(self.dice.pick(&[0.0, 0.3]));
        sleep(self.dice.millis(1000..6000)).await;
    }

    /// The machines that have a replica or are to: first the sequencer's, and then each shard's.
    fn groups(&self) -> Vec<Vec<usize>> {
        let membership = self.fleet.membership().expect("some node runs");
        let machines = |it: &Replication| {
            let members = membership.nodes().filter(|member| it.involves(member.id));
            members.filter_map(|member| self.fleet.machine_of(member.id)).collect()
        };
        let shards = membership.shards().map(|it| &it.replication);
        [membership.sequencer()].into_iter().chain(shards).map(machines).collect()
    }

    fn is_minority_of_each_shard(&self, nodes: &[usize]) -> bool {
        self.groups()[1..].iter().all(|it| it.iter().filter(|it| nodes.contains(it)).count() < 2)
    }

    fn copy_disks(&self, nodes: &[usize]) -> Vec<(usize, Disk)> {
        nodes.iter().map(|node| (*node, self.fleet.copy_disk(*node))).collect()
    }

    fn cut_power_and_put_back(&self, disks: Vec<(usize, Disk)>) {
        self.fleet.members().into_iter().for_each(|node| self.fleet.cut_power(node));
        disks.into_iter().for_each(|(node, disk)| self.fleet.swap_disk(node, disk));
        self.fleet.network.heal();
    }

    /// A minority of each shard go back in a power cut, with as many voters as that allows. Some nodes return late.
    async fn old_disks(&mut self) {
        let (fleet, voters, mut losers) = (self.fleet, self.groups().swap_remove(0), Vec::new());
        let mut members = fleet.members();
        members.sort_by_cached_key(|node| (!voters.contains(node), self.dice.seed()));
        for node in &members {
            losers.push(*node);
            losers.truncate(losers.len() - usize::from(!self.is_minority_of_each_shard(&losers)));
        }
        tracing::info!("{losers:?} are to go back, of which {voters:?} vote");
        let side = |loses| {
            let side = voters.iter().filter(|it| losers.contains(it) == loses);
            Vec::from_iter(side.map(|it| fleet.address(*it)))
        };
        match self.dice.below(4) {
            0 => {}
            1 => fleet.network.partition(&side(true), &side(false)),
            _ => side(false).iter().for_each(|voter| fleet.network.isolate(voter)),
        }
        sleep(self.dice.millis(0..500)).await;
        let mut disks = self.copy_disks(&losers);
        self.let_the_clerk_work().await;
        disks.retain(|_| self.is_minority_of_each_shard(&losers));
        self.cut_power_and_put_back(disks);
        let boot = |node| {
            let is_late = self.dice.chance(if voters.contains(&node) { 0.1 } else { 0.8 });
            let delay = self.dice.millis(if is_late { 3000..10_000 } else { 0..500 });
            async move {
                sleep(delay).await;
                fleet.boot(node);
            }
        };
        join_all(members.into_iter().map(boot)).await;
    }

    /// All nodes but one go back, and an operator says that they have not. Then that one returns.
    async fn false_resume(&mut self) -> Verdict {
        let (fleet, mut others) = (self.fleet, self.fleet.members());
        let missing = others.swap_remove(self.dice.below(others.len()));
        tracing::info!("all but {} are to go back", fleet.address(missing));
        fleet.check_alive()?;
        fleet.network.take_failures();
        let disks = self.copy_disks(&others);
        self.let_the_clerk_work().await;
        let mut clerk = self.clerk.lock().await;
        self.cut_power_and_put_back(disks);
        others.iter().for_each(|node| fleet.boot(*node));
        fleet.resume_service(self.dice.pick(&others)).await?;
        in_time("reads, after a resume", clerk.take_stock()).await?;
        drop(clerk);
        self.let_the_clerk_work().await;
        fleet.boot(missing);
        sleep(self.dice.millis(2000..6000)).await;
        fleet.empty_disk(missing);
        let mut failures = fleet.network.take_failures().into_iter();
        let is_due = |(node, why): &(_, String)| {
            *node == fleet.address(missing) && why.contains("Two histories")
        };
        failures
            .find(|it| !is_due(it))
            .map_or(Ok(()), |(node, why)| Err(format!("{node} failed: {why}")))
    }

    /// A node dies and is drained. One that takes over a replica dies or fills its disk, at some step of that move.
    async fn failing_successor(&mut self) -> Verdict {
        let (fleet, groups) = (self.fleet, self.groups());
        if fleet.members().len() < 6 {
            return Ok(());
        }
        let shard = self.dice.below(groups.len() - 1);
        let dead = self.dice.pick(&groups[1 + shard]);
        let id = fleet.node(dead).ok_or("a node has stopped")?.cluster.node_id();
        let replication = || Some(fleet.membership()?.shards().nth(shard)?.replication.clone());
        let (before, has_vote) = (replication().ok_or("no node runs")?, self.dice.chance(0.7));
        let newcomer = || {
            let now = replication()?;
            let nodes: Vec<NodeId> = if has_vote { now.replicas } else { now.wanted };
            fleet.machine_of(nodes.into_iter().find(|it| !before.replicas.contains(it))?)
        };
        fleet.discard(dead);
        sleep(self.dice.millis(300..3000)).await;
        let await_newcomer = async {
            loop {
                match newcomer() {
                    Some(successor) => return successor,
                    None => sleep(Duration::from_millis(5)).await,
                }
            }
        };
        let peer = fleet.address(fleet.members()[0]);
        let successor = tokio::select! {
            biased;
            successor = in_time("a repair", await_newcomer) => successor?,
            Err(refusal) = tributary_fleet::drain(&fleet.operator, &peer, id) => return Err(refusal.0),
        };
        sleep(self.dice.millis(0..120)).await;
        tracing::info!(
            "{} fails, in the place of {}",
            fleet.address(successor),
            fleet.address(dead)
        );
        let disk = fleet.disk(successor);
        if self.dice.chance(0.7) {
            fleet.kill(successor)
        } else {
            disk.set_full(true, true)
        }
        self.let_the_clerk_work().await;
        let is_shard_lost =
            groups[1..].iter().any(|it| it.contains(&dead) && it.contains(&successor));
        if !is_shard_lost {
            let writes = async { self.clerk.lock().await.write_to_every_shard().await };
            in_time("writes, beside a successor that has failed", writes).await?;
        }
        disk.set_full(false, false);
        fleet.boot(successor);
        if is_shard_lost {
            fleet.resume_service(successor).await?;
        }
        in_time("a drain", tributary_fleet::drain(&fleet.operator, &peer, id))
            .await?
            .map_err(|it| it.0)
    }
}
