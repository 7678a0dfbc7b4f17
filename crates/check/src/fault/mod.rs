//! What is done to the cluster, and to which node.
//!
//! Invariant: a fault begins only when every node is up, and harms at most a minority of each
//! shard's disks, so nothing here excuses a lost write. Each is recorded with evidence that it took effect.

mod absent;
mod autoscale;
mod disks;
mod recoveries;
mod upstream;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use tokio::process::Command;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{Cluster, Knob, Status, network, output};
use crate::history::{Effect, Event, Fault, Micros, Span, seconds};
use crate::load::{Connection, Load};
use crate::model::traps::Trap;

/// How long the cluster gets to heal, or to move replicas.
const HEALING: Duration = Duration::from_secs(120);
const BETWEEN_FAULTS: Duration = Duration::from_millis(2500);
const LONG_MILLIS: u64 = 7000;
const MOST_NODES: usize = 12;
const POLL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Kind {
    /// Load alone
    None,
    /// Each of the others that the cluster allows, in a shuffled order
    Mixed,
    /// kill -9 one node
    Kill,
    /// SIGSTOP one node
    Pause,
    /// SIGTERM one node, as a rolling restart does
    Terminate,
    /// kill -9 every node at once
    RestartAll,
    /// Cut one node off from the others
    Isolate,
    /// Cut off the largest minority; needs 5 nodes
    Minority,
    /// Drop all that one node sends, or all that it is sent
    OneWay,
    /// Cut the link between two nodes
    OneLink,
    /// Drop 5 to 30% of the packets between nodes
    Loss,
    /// Delay one node's connections by 20 to 800 ms each way
    Delay,
    /// Move one node's wall clock by up to a year, either way, and back
    Clock,
    /// Delay one node's syncs by 50 ms to 2 s
    SlowDisk,
    /// Fail one node's file writes with ENOSPC
    FullDisk,
    /// Restart one node with garbage in one of its files
    Corrupt,
    /// Restart one node with an empty disk
    EmptyDisk,
    /// Restart one node with a copy of its disk from earlier in the run
    OldDisk,
    /// The same, while the only other replica that it can reach lags behind
    OldDiskLagging,
    /// As old-disk-lagging, with an empty disk
    EmptyDiskLagging,
    /// As those two, but the node stops cleanly, either then or just before it crashes
    CleanStopLagging,
    /// Keep one node down until its replicas are rebuilt elsewhere; needs 4 nodes
    StayDown,
    /// Add a node, and drain another
    Replace,
    /// Kill a majority of one shard; needs 5 nodes
    LostShard,
    /// Kills, pauses and partitions on top of each other, with no time to heal
    Storm,
    /// Split a shard
    Split,
    /// Start to split a shard, and kill -9 a node meanwhile. It may come back with an empty or old disk
    SplitKill,
    /// kill -9 one node, and SIGTERM another, which comes back with its own disk, an old or an empty one
    RestartBesideDead,
    /// The same with kill -9 of both
    CrashBesideDead,
    /// kill -9 every node, start all but one, and run `tributary resume`
    Resume,
    /// Pause one node for 20 to 300 ms, again and again
    Stutter,
    /// Add a node, up to 12, and wait for shards to split and spread
    Grow,
    /// Stop or crash the PostgreSQL that is followed, and start it again
    RestartPostgres,
    /// Drop all that passes between the nodes and that PostgreSQL
    CutPostgres,
    /// Drop its replication slot
    DropSlot,
    /// Add, retype and drop columns there, and rewrite a table
    Migrate,
    /// Change --huge-rows rows there in one transaction
    HugeWrite,
    /// Give old disks to a minority of each shard, and to as many of the sequencer's voters as that allows
    OldDisks,
    /// The same with empty disks
    EmptyDisks,
    /// Add cache nodes, and kill, stop, pause and cut off one each until it is forgotten
    Autoscale,
    /// As old-disks, in a power cut after which the sequencer's voters start first
    LateWitnesses,
    /// Put all nodes but one back to before a DROP TABLE, run `tributary resume`, and start that one; needs 4 nodes, or over 5
    FalseResume,
    /// Drain a dead node, and kill -9 another just as that gets its vote in a shard; needs 6 nodes
    DyingSuccessor,
}

impl Kind {
    pub fn name(self) -> String {
        self.to_possible_value().expect("no variant is hidden").get_name().into()
    }

    pub fn least_nodes(self) -> u8 {
        match self {
            Self::None | Self::Mixed | Self::RestartAll | Self::Clock | Self::SlowDisk => 1,
            Self::StayDown | Self::FalseResume => 4,
            Self::Minority | Self::LostShard | Self::CrashBesideDead => 5,
            Self::DyingSuccessor => 6,
            _ => 3,
        }
    }

    pub fn needs_firewall(self) -> bool {
        use Kind::{EmptyDiskLagging, Isolate, Loss, Minority, OldDiskLagging, OneLink, OneWay};
        [Isolate, Minority, OneWay, OneLink, Loss, OldDiskLagging, EmptyDiskLagging].contains(&self)
            || [
                Self::Storm,
                Self::CutPostgres,
                Self::CleanStopLagging,
                Self::Resume,
                Self::OldDisks,
            ]
            .contains(&self)
    }

    pub fn needs_postgres(self) -> bool {
        use Kind::{CutPostgres, DropSlot, HugeWrite, Migrate, RestartPostgres};
        [RestartPostgres, CutPostgres, DropSlot, Migrate, HugeWrite].contains(&self)
    }
}

#[derive(Clone, Copy, Debug)]
enum Aim {
    SequencerLeader,
    ShardLeader,
    /// The gateway of a transfer that has just been sent.
    Commit,
    /// A shard's leader, just after `CREATE CACHE` was sent.
    Backfill,
    Anyone,
    /// The node that reads PostgreSQL's stream.
    Follower,
    /// The gateway of a migration that holds its locks, or is committing.
    Migration,
    /// The node that is adding a constraint outside a transaction.
    Constraint,
}

const AIMS: [Aim; 5] =
    [Aim::SequencerLeader, Aim::ShardLeader, Aim::Commit, Aim::Backfill, Aim::Anyone];

pub struct Saboteur<'a> {
    cluster: &'a mut Cluster,
    load: Arc<Load>,
    rng: StdRng,
    /// Counts faults, from the seed, to take the aims in turn.
    turn: u64,
    name: String,
    hold_millis: u64,
    /// Whether the next old disks are first cut off from the other voters of the sequencer.
    cuts_voters: bool,
    healthy_since: Option<Micros>,
}

impl<'a> Saboteur<'a> {
    pub fn new(cluster: &'a mut Cluster, load: Arc<Load>, seed: u64) -> Self {
        let rng = StdRng::seed_from_u64(!seed);
        Self {
            cluster,
            load,
            rng,
            turn: seed,
            name: String::new(),
            hold_millis: LONG_MILLIS,
            cuts_voters: true,
            healthy_since: None,
        }
    }

    /// Inflicts the faults in shuffled rounds until the time is up, and leaves the cluster healthy.
    pub async fn run(mut self, kinds: &[Kind], duration: Duration) -> Result<()> {
        self.load.await_traps().await?;
        let end = Instant::now() + duration;
        let mut round = Vec::new();
        self.recover().await?;
        self.load.await_kept_results().await?;
        loop {
            if round.is_empty() {
                round = kinds.to_vec();
                round.shuffle(&mut self.rng);
            }
            if let Some(kind) = round.pop() {
                self.inflict(kind).await?;
            }
            self.recover().await?;
            if Instant::now() >= end {
                self.end_health();
                self.cluster.revive()?;
                ensure!(!self.cluster.has_crashed, "nodes to stay up");
                return Ok(());
            }
        }
    }

    async fn recover(&mut self) -> Result<()> {
        let deadline = Instant::now() + HEALING;
        let since = self.now();
        while let Err(error) = self.check_health(since).await {
            if Instant::now() > deadline || self.cluster.has_crashed {
                return Err(error.context(format!("recovery from {}", self.name)));
            }
            sleep(POLL).await;
        }
        self.healthy_since.get_or_insert(self.now());
        sleep(BETWEEN_FAULTS).await;
        Ok(())
    }

    async fn check_health(&mut self, since: Micros) -> Result<()> {
        self.cluster.revive()?;
        let members = self.cluster.members();
        for target in self.cluster.targets() {
            let connection =
                Connection::open(&target).await.with_context(|| format!("node {}", target.node))?;
            timeout(HEALING, self.load.check_caches_in_use(&connection)).await??;
            let status = self.cluster.status(target.node).await?;
            if let Some(node) = members.iter().find(|&&node| !status.is_up(node)) {
                bail!("node {} says that node {node} is not up", target.node);
            }
        }
        if !self.load.has_written_since(since) {
            bail!("some shard takes no writes");
        }
        Ok(())
    }

    fn end_health(&mut self) {
        if let Some(start) = self.healthy_since.take() {
            self.load.recorder.record(Event::Healthy(self.load.recorder.since(start)));
        }
    }

    async fn inflict(&mut self, kind: Kind) -> Result<()> {
        let aim = match self.load.upstream {
            Some(_) if self.turn.is_multiple_of(2) => Aim::Follower,
            _ if self.load.has_trap(Trap::Constrain) && self.turn % 4 >= 2 => Aim::Constraint,
            _ if self.load.extras.migrations && self.turn.is_multiple_of(3) => Aim::Migration,
            _ => AIMS[(self.turn % AIMS.len() as u64) as usize],
        };
        self.turn = self.turn.wrapping_add(1);
        let status = self.cluster.status(self.cluster.members()[0]).await?;
        let node = self.take_aim(aim, &status).await;
        self.name = format!("{} of node {node} ({aim:?})", kind.name());
        // Growing and shrinking are no failures, so the promises made for good health still hold.
        if ![Kind::Replace, Kind::Split, Kind::Grow].contains(&kind) {
            self.end_health();
        }
        eprintln!("{:8.2} s  {}", seconds(self.now()), self.name);
        match kind {
            Kind::None | Kind::Mixed => Ok(()),
            Kind::Kill => self.kill(node, |_, _| Ok(())).await,
            Kind::Pause => self.pause(node).await,
            Kind::Terminate => self.terminate(node).await,
            Kind::RestartAll => self.restart_all().await,
            Kind::Isolate | Kind::Minority | Kind::OneWay | Kind::OneLink | Kind::Loss => {
                self.disturb_links(kind, node).await
            }
            Kind::Delay => self.delay(node).await,
            Kind::Clock => {
                let jump = self.pick(&[3, 60, 3600, 365 * 86_400]) * self.pick(&[-1, 1]);
                self.turn_knob(node, Knob::ClockSeconds, jump).await
            }
            Kind::SlowDisk => {
                let millis = self.pick(&[50, 300, 2000]);
                self.turn_knob(node, Knob::SyncMillis, millis).await
            }
            Kind::FullDisk => {
                self.cluster.node(node).damaged = true;
                self.turn_knob(node, Knob::Full, 1).await
            }
            Kind::Corrupt => {
                self.cluster.node(node).damaged = true;
                self.kill(node, corrupt).await
            }
            Kind::EmptyDisk => self.kill(node, |data, _| swap_disk(data, None)).await,
            Kind::OldDisk => {
                let copy = self.copy_disk(node).await?;
                sleep(Duration::from_secs(2)).await;
                self.kill(node, |data, _| swap_disk(data, Some(&copy))).await
            }
            Kind::OldDiskLagging | Kind::EmptyDiskLagging | Kind::CleanStopLagging => {
                self.forget(kind, node, &status).await
            }
            Kind::FalseResume => self.resume_falsely(&status).await,
            Kind::DyingSuccessor => self.kill_successor(&status).await,
            Kind::LateWitnesses => self.start_voters_first(node, &status).await,
            Kind::OldDisks | Kind::EmptyDisks => self.swap_disks(kind, node, &status).await,
            Kind::StayDown => self.stay_down(node).await,
            Kind::LostShard => self.lose_shard(&status).await,
            Kind::Storm => self.storm().await,
            Kind::Replace => self.replace(node).await,
            Kind::Split => self.split(node, &status).await,
            Kind::SplitKill => self.kill_while_splitting(node, &status).await,
            Kind::RestartBesideDead | Kind::CrashBesideDead => {
                self.restart_beside_dead(kind, node, &status).await
            }
            Kind::Resume => self.resume_without(node).await,
            Kind::Autoscale => self.autoscale().await,
            Kind::Stutter => self.stutter(node).await,
            Kind::Grow => self.grow(node).await,
            Kind::RestartPostgres
            | Kind::CutPostgres
            | Kind::DropSlot
            | Kind::Migrate
            | Kind::HugeWrite => self.disturb_postgres(kind, &status).await,
        }
    }

    async fn take_aim(&mut self, aim: Aim, status: &Status) -> usize {
        let members = self.cluster.members();
        let anyone = self.pick(&members);
        let shard_leader = status.shards.choose(&mut self.rng).and_then(|shard| shard.leader);
        let patience = Duration::from_secs(5);
        let next_named = async |names: &watch::Sender<usize>| {
            let mut names = names.subscribe();
            let sent = timeout(patience, names.changed()).await;
            sent.ok().map(|_| *names.borrow())
        };
        let chosen = match aim {
            Aim::SequencerLeader => status.sequencer.leader,
            Aim::ShardLeader => shard_leader,
            Aim::Commit => next_named(&self.load.committing).await,
            Aim::Migration => next_named(&self.load.migrating).await,
            Aim::Constraint => next_named(&self.load.constraining).await,
            Aim::Backfill => {
                timeout(patience, self.load.backfilling.notified()).await.ok().and(shard_leader)
            }
            Aim::Anyone => None,
            Aim::Follower => status.following.as_ref().and_then(|it| it.follower),
        };
        sleep(Duration::from_millis(self.rng.random_range(0..10))).await;
        chosen.filter(|node| members.contains(node)).unwrap_or(anyone)
    }

    /// Kills a node, and tampers with its disk before it is started again.
    async fn kill(
        &mut self,
        node: usize,
        tamper: impl FnOnce(&Path, &mut StdRng) -> Result<()>,
    ) -> Result<()> {
        self.cluster.kill(&[node]).await?;
        let span = self.hold_until_writes_resume().await;
        self.record(&[node], span, Effect::Dead, true);
        tamper(&self.cluster.node(node).data, &mut self.rng)
    }

    async fn terminate(&mut self, node: usize) -> Result<()> {
        let start = self.now();
        self.cluster.terminate(node).await?;
        let end = self.hold_until_writes_resume().await.end;
        self.record(&[node], Span { start, end }, Effect::Dead, true);
        Ok(())
    }

    async fn pause(&mut self, node: usize) -> Result<()> {
        self.cluster.signal(node, Signal::STOP)?;
        let span = self.hold_until_writes_resume().await;
        self.record(&[node], span, Effect::Paused, true);
        self.cluster.signal(node, Signal::CONT)
    }

    async fn restart_all(&mut self) -> Result<()> {
        let (all, start) = (self.cluster.members(), self.now());
        self.cluster.kill(&all).await?;
        self.record(&all, self.load.recorder.since(start), Effect::Other, true);
        Ok(())
    }

    async fn disturb_links(&mut self, kind: Kind, node: usize) -> Result<()> {
        let all = self.cluster.members();
        let mut others: Vec<_> = all.iter().copied().filter(|&other| other != node).collect();
        others.shuffle(&mut self.rng);
        let mut side = vec![node];
        if kind == Kind::Minority {
            side.extend(others.drain(..(all.len() - 1) / 2 - 1));
        }
        let (links, percent, effect) = match kind {
            Kind::OneWay if self.rng.random() => (links(&side, &others), 100, Effect::Other),
            Kind::OneWay => (links(&others, &side), 100, Effect::Other),
            Kind::OneLink => (both_ways(&side, &others[..1]), 100, Effect::Other),
            Kind::Loss => (links(&all, &all), self.pick(&[5, 15, 30]), Effect::Other),
            // Two nodes of five may hold a majority of a shard, and even of the sequencer.
            _ if side.len() > 1 => (both_ways(&side, &others), 100, self.effect_of(&side).await?),
            _ => (both_ways(&side, &others), 100, Effect::CutOff),
        };
        network::drop_packets(&links, percent).await?;
        let span = match (effect, side.len()) {
            (Effect::CutOff, 1) => self.hold_until_writes_resume().await,
            _ => self.hold().await,
        };
        self.record(&side, span, effect, network::has_dropped().await?);
        network::drop_packets(&[], 0).await
    }

    /// Two nodes of five may hold a majority of the sequencer, and then it is the rest that stop.
    async fn effect_of(&self, side: &[usize]) -> Result<Effect> {
        let status = self.cluster.status(side[0]).await?;
        Ok(if status.sequencer.survives(side) { Effect::CutOff } else { Effect::Other })
    }

    /// Kills two of a shard's three replicas. The shards that keep a majority must go on.
    async fn lose_shard(&mut self, status: &Status) -> Result<()> {
        let pairs = status.shards.iter().flat_map(|shard| shard.replicas.windows(2));
        let pairs: Vec<_> = pairs.filter(|pair| status.sequencer.survives(pair)).collect();
        let nodes =
            pairs.choose(&mut self.rng).context("the sequencer would be lost too")?.to_vec();
        let lost = status.shards.iter().filter(|shard| !shard.survives(&nodes));
        let lost: Vec<_> = lost.filter_map(|shard| shard.shard).collect();
        let lost = self.load.counters_on(&lost).await?;
        self.cluster.kill(&nodes).await?;
        self.hold_millis = LONG_MILLIS;
        let (span, name) = (self.hold().await, self.name.clone());
        let fault = Fault { name, nodes, span, effect: Effect::Dead, bit: true, lost };
        self.load.recorder.record(Event::Fault(fault));
        Ok(())
    }

    /// Faults pile up faster than the cluster heals, on any number of nodes. No disk is harmed, so
    /// nothing may be lost.
    async fn storm(&mut self) -> Result<()> {
        let (all, start) = (self.cluster.members(), self.now());
        for _ in 0..30 {
            let node = self.pick(&all);
            match self.rng.random_range(0..8) {
                0 => self.cluster.kill(&[node]).await?,
                1 => self.cluster.signal(node, Signal::STOP)?,
                2 => network::drop_packets(&both_ways(&[node], &all), 100).await?,
                3 => {
                    let mut links = links(&all, &all);
                    links.retain(|_| self.rng.random_bool(0.3));
                    network::drop_packets(&links, 100).await?;
                }
                4 => network::drop_packets(&[], 0).await?,
                _ => self.wake_all()?,
            }
            sleep(Duration::from_millis(self.rng.random_range(20..900))).await;
        }
        self.wake_all()?;
        self.record(&all, self.load.recorder.since(start), Effect::Paused, true);
        network::drop_packets(&[], 0).await
    }

    fn wake_all(&mut self) -> Result<()> {
        self.cluster.revive()?;
        let all = self.cluster.members();
        all.into_iter().try_for_each(|node| self.cluster.signal(node, Signal::CONT))
    }

    async fn delay(&mut self, node: usize) -> Result<()> {
        let delay = self.cluster.node(node).delay.clone();
        delay.millis.store(self.pick(&[20, 150, 800]), Relaxed);
        let span = self.hold().await;
        delay.millis.store(0, Relaxed);
        self.record(&[node], span, Effect::Other, delay.delayed.swap(0, Relaxed) > 0);
        Ok(())
    }

    async fn turn_knob(&mut self, node: usize, knob: Knob, value: i64) -> Result<()> {
        let before = self.cluster.node(node).knobs.bites()?;
        self.cluster.node(node).knobs.set(knob, value)?;
        let span = self.hold().await;
        self.cluster.node(node).knobs.set(knob, 0)?;
        let bit = self.cluster.node(node).knobs.bites()? > before;
        self.record(&[node], span, Effect::Other, bit);
        Ok(())
    }

    /// Copies the disk of a running node, which is paused meanwhile, as for a snapshot of a volume.
    async fn copy_disk(&mut self, node: usize) -> Result<PathBuf> {
        let data = self.cluster.node(node).data.clone();
        let (copy, start) = (data.with_extension("old"), self.now());
        self.cluster.signal(node, Signal::STOP)?;
        sleep(POLL).await;
        output(Command::new("cp").arg("-a").args([&data, &copy])).await?;
        self.cluster.signal(node, Signal::CONT)?;
        self.record(&[node], self.load.recorder.since(start), Effect::Paused, true);
        Ok(copy)
    }

    /// Leaves acknowledged writes on one replica alone, and cuts that replica off. The other two,
    /// one that forgot them and one that never had them, look like a majority and must not act as one.
    async fn forget(&mut self, kind: Kind, aimed: usize, status: &Status) -> Result<()> {
        let shard = status.shards.iter().find(|shard| shard.replicas.contains(&aimed));
        let mut replicas = shard.or(status.shards.first()).context("no shards")?.replicas.clone();
        replicas.shuffle(&mut self.rng);
        replicas.sort_by_key(|&node| node != aimed);
        let [node, laggard, keeper, ..] = replicas[..] else { bail!("it needs three replicas") };
        let copy = match kind {
            Kind::OldDiskLagging => Some(self.copy_disk(node).await?),
            Kind::CleanStopLagging if self.rng.random() => Some(self.copy_disk(node).await?),
            _ => None,
        };
        let all = self.cluster.members();
        network::drop_packets(&both_ways(&[laggard], &all), 100).await?;
        let span = self.hold_until_writes_resume().await;
        self.record(&[laggard], span, Effect::CutOff, network::has_dropped().await?);
        if kind == Kind::CleanStopLagging {
            self.stop_and_perhaps_return(node, laggard).await?;
        }
        self.cluster.kill(&[node]).await?;
        network::drop_packets(&both_ways(&[keeper], &all), 100).await?;
        swap_disk(&self.cluster.node(node).data, copy.as_deref())?;
        self.cluster.launch(node)?;
        let start = self.now();
        // Long enough for the laggard's connections to come back, and for several elections.
        sleep(Duration::from_secs(6)).await;
        let span = self.load.recorder.since(start);
        self.record(&[node, keeper], span, Effect::Other, network::has_dropped().await?);
        network::drop_packets(&[], 0).await
    }

    async fn stay_down(&mut self, node: usize) -> Result<()> {
        self.kill(node, |_, _| Ok(())).await?;
        let witness = self.cluster.members().into_iter().find(|&other| other != node);
        let witness = witness.context("no other node")?;
        self.wait_for("the node to be seen as down", witness, |status| !status.is_up(node)).await?;
        // The rest are healthy, and rebuilding must not disturb what they serve.
        self.healthy_since = Some(self.now());
        let rebuilt =
            |status: &Status| !status.holds_replicas(node) && !status.is_moving_replicas();
        self.wait_for("its replicas to be rebuilt", witness, rebuilt).await?;
        self.end_health();
        Ok(())
    }

    async fn replace(&mut self, old: usize) -> Result<()> {
        let (new, start) = (self.cluster.add().await?, self.now());
        self.cluster.launch(new)?;
        self.load.retarget(self.cluster.targets());
        let shares = |status: &Status| status.is_up(new) && status.holds_replicas(new);
        self.wait_for("a new node to take a share", old, shares).await?;
        self.cluster.drain(old).await?;
        let drained = !self.cluster.status(old).await?.holds_replicas(old);
        self.record(&[new, old], self.load.recorder.since(start), Effect::Other, drained);
        self.end_health();
        self.cluster.remove(old).await?;
        self.load.retarget(self.cluster.targets());
        Ok(())
    }

    async fn split(&mut self, node: usize, status: &Status) -> Result<()> {
        let start = self.now();
        self.cluster.split(node, self.rng.random_range(1..=status.shards.len())).await?;
        let split = self.cluster.status(node).await?.shards.len() > status.shards.len();
        self.record(&[node], self.load.recorder.since(start), Effect::Other, split);
        Ok(())
    }

    async fn kill_while_splitting(&mut self, node: usize, status: &Status) -> Result<()> {
        let copy = if self.rng.random() { Some(self.copy_disk(node).await?) } else { None };
        let keeps_disk = copy.is_none() && self.rng.random();
        let witness = self.cluster.members().into_iter().find(|&other| other != node);
        let witness = witness.context("no other node")?;
        let shard = self.rng.random_range(1..=status.shards.len());
        let splitting = tokio::spawn(self.cluster.split(witness, shard));
        sleep(Duration::from_millis(self.rng.random_range(0..300))).await;
        self.kill(
            node,
            |data, _| if keeps_disk { Ok(()) } else { swap_disk(data, copy.as_deref()) },
        )
        .await?;
        self.cluster.revive()?;
        splitting.await?
    }

    async fn grow(&mut self, witness: usize) -> Result<()> {
        if self.cluster.members().len() >= MOST_NODES {
            return Ok(());
        }
        let (new, start) = (self.cluster.add().await?, self.now());
        self.cluster.launch(new)?;
        self.load.retarget(self.cluster.targets());
        let shards = 2 * self.cluster.members().len();
        let shares = |status: &Status| {
            status.is_up(new) && status.holds_replicas(new) && status.shards.len() >= shards
        };
        self.wait_for("shards to split and spread", witness, shares).await?;
        self.record(&[new], self.load.recorder.since(start), Effect::Other, true);
        Ok(())
    }

    async fn wait_for(
        &self,
        what: &str,
        witness: usize,
        is_done: impl Fn(&Status) -> bool,
    ) -> Result<()> {
        let poll = async {
            while !self.cluster.status(witness).await.is_ok_and(|status| is_done(&status)) {
                sleep(POLL).await;
            }
        };
        timeout(HEALING, poll).await.with_context(|| what.to_owned())
    }

    /// Some faults are over before anything notices, and some outlast every timeout. The first
    /// always does, since in a short run it may be the only one.
    async fn hold(&mut self) -> Span {
        let start = self.now();
        let next = self.pick(&[1500, 3000, 3000, LONG_MILLIS]);
        sleep(Duration::from_millis(std::mem::replace(&mut self.hold_millis, next))).await;
        self.load.recorder.since(start)
    }

    /// Healing early would hide how long writes take to resume without the node.
    async fn hold_until_writes_resume(&mut self) -> Span {
        let start = self.hold().await.start;
        let deadline = Instant::now() + Duration::from_secs(15);
        while !self.load.has_written_since(start) && Instant::now() < deadline {
            sleep(POLL).await;
        }
        self.load.recorder.since(start)
    }

    fn record(&self, nodes: &[usize], span: Span, effect: Effect, bit: bool) {
        let fault = Fault {
            name: self.name.clone(),
            nodes: nodes.to_vec(),
            span,
            effect,
            bit,
            lost: Vec::new(),
        };
        self.load.recorder.record(Event::Fault(fault));
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("there is a choice")
    }

    fn now(&self) -> Micros {
        self.load.recorder.now()
    }
}

fn links(from: &[usize], to: &[usize]) -> Vec<(usize, usize)> {
    let pairs = from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to)));
    pairs.filter(|(from, to)| from != to).collect()
}

fn both_ways(one: &[usize], other: &[usize]) -> Vec<(usize, usize)> {
    [links(one, other), links(other, one)].concat()
}

fn swap_disk(data: &Path, copy: Option<&Path>) -> Result<()> {
    fs::remove_dir_all(data)?;
    Ok(copy.map_or(Ok(()), |copy| fs::rename(copy, data))?)
}

/// Overwrites a few bytes of one file. Larger files are likelier, as with a real disk, but not so
/// much that the small ones are never hit.
fn corrupt(data: &Path, rng: &mut StdRng) -> Result<()> {
    let mut files = Vec::new();
    let mut pending = vec![data.to_owned()];
    while let Some(path) = pending.pop() {
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        match fs::metadata(&path)? {
            // Nothing reads the store's diary, or what has already been set aside.
            _ if name.starts_with("LOG") || name.starts_with("damaged") => {}
            metadata if metadata.is_dir() => {
                pending.extend(fs::read_dir(path)?.flatten().map(|entry| entry.path()));
            }
            metadata => files.push((path, metadata.len())),
        }
    }
    files.sort();
    let (path, size) = files.choose_weighted(rng, |(_, size)| (*size as f64).powf(0.25))?;
    let at = rng.random_range(0..*size);
    let garbage: Vec<u8> = (0..64.min(size - at)).map(|_| rng.random()).collect();
    eprintln!("            garbage at {at} of {size} in {}", path.display());
    Ok(File::options().write(true).open(path)?.write_all_at(&garbage, at)?)
}
