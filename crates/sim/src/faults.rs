//! The faults, and whom they are aimed at. Each is undone before its track starts the next.
//!
//! Invariant: however many nodes are down or cut off, at most one has lost data that it had synced
//! and not yet been called `up` again. Nothing is promised beyond that.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::{Membership, NodeId, NodeState};
use tributary_host::memory::Conditions;

use crate::dice::Dice;
use crate::fleet::{Disk, Fleet};
use crate::run::World;
use crate::{Verdict, calm};

/// How long a cluster may take to work around one node.
const FAILOVER: Duration = Duration::from_secs(2);

const MOST_SPLITS: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    PowerLoss,
    RestartAll,
    Pause,
    Isolate,
    Minority,
    OneWay,
    OneLink,
    BadNetwork,
    ClockJump,
    SlowDisk,
    FullDisk,
    EmptyDisk,
    OldDisk,
    /// A node loses its data when the only other replica within reach has missed the same writes.
    Amnesia,
    Join,
    Drain,
}

impl Fault {
    pub const ALL: [Fault; 17] = {
        use Fault::*;
        [
            Kill, PowerLoss, RestartAll, Pause, Isolate, Minority, OneWay, OneLink, BadNetwork,
            ClockJump, SlowDisk, FullDisk, EmptyDisk, OldDisk, Amnesia, Join, Drain,
        ]
    };
}

/// Something that a client is about to do, for a fault to land in the middle of.
#[derive(Clone, Copy, Debug)]
pub enum Cue {
    /// Through this machine.
    Commit(usize),
    Backfill,
}

/// What the tracks share.
#[derive(Default)]
pub struct Damage {
    /// The last machine to lose data, until it is known to be up.
    amnesiac: Cell<Option<usize>>,
    old_disks: RefCell<BTreeMap<usize, Disk>>,
    is_draining: Cell<bool>,
    /// The machines that have been drained, each with the id that it then had.
    drained: RefCell<BTreeMap<usize, NodeId>>,
}

pub struct Track<'a> {
    pub world: &'a World,
    pub fleet: &'a Fleet,
    pub damage: &'a Damage,
    pub dice: Dice,
}

impl Track<'_> {
    pub async fn run(mut self, until: Instant) -> Verdict {
        let faults = &self.world.scenario.faults;
        while !faults.is_empty() && Instant::now() < until {
            sleep(self.dice.millis(50..1200)).await;
            self.copy_disks();
            let (fault, target) = (self.dice.pick(faults), self.aim().await);
            let longest = self.dice.pick(&[30, 400, 1500, 3000, self.longest_outage()]);
            let length = self.dice.millis(1..longest);
            tracing::info!("{fault:?} at {} for {length:?}", self.fleet.address(target));
            self.world.history.borrow_mut().counts.faults += 1;
            self.inflict(fault, target, length).await?;
        }
        Ok(())
    }

    fn longest_outage(&self) -> u64 {
        self.world.scenario.duration.as_millis() as u64 * 2 / 3
    }

    fn copy_disks(&mut self) {
        let mut old_disks = self.damage.old_disks.borrow_mut();
        for index in self.fleet.members() {
            if !old_disks.contains_key(&index) || self.dice.chance(0.3) {
                old_disks.insert(index, self.fleet.machine(index).disk.borrow().image());
            }
        }
    }

    async fn aim(&mut self) -> usize {
        let chosen = match self.dice.below(8) {
            0 | 1 => self.shard_leader(),
            2 | 3 => self.fleet.membership().and_then(|it| self.machine_of(it.sequencer().leader)),
            4 if self.fleet.members().len() > 9 => self.relay(),
            4 => self.largest_owner(),
            5 => self.await_cue(|cue| matches!(cue, Cue::Commit(_))).await,
            6 => self.await_cue(|cue| matches!(cue, Cue::Backfill)).await,
            _ => None,
        };
        let members = self.fleet.members();
        chosen.filter(|it| members.contains(it)).unwrap_or_else(|| self.dice.pick(&members))
    }

    fn machine_of(&self, node: Option<NodeId>) -> Option<usize> {
        self.fleet.machine_of(node?)
    }

    fn shard_leader(&mut self) -> Option<usize> {
        let membership = self.fleet.membership()?;
        let shard = membership.shards().nth(self.dice.below(membership.shards().len()))?;
        self.machine_of(shard.replication.leader)
    }

    fn relay(&self) -> Option<usize> {
        let root = self.fleet.membership()?.sequencer().leader;
        let mut parents = self.fleet.nodes().into_iter().map(|node| node.cluster.relay_parent());
        self.machine_of(parents.find(|parent| parent.is_some() && *parent != root)?)
    }

    fn largest_owner(&self) -> Option<usize> {
        let held = |index: &usize| {
            self.fleet
                .node(*index)
                .map(|it| it.host.metrics().total("tributary_cache_bytes") as u64)
        };
        self.fleet.members().into_iter().max_by_key(held)
    }

    async fn await_cue(&mut self, is_wanted: impl Fn(Cue) -> bool) -> Option<usize> {
        let mut cues = self.world.cues.subscribe();
        let wanted = async {
            loop {
                cues.changed().await.ok()?;
                if let Some(cue) = cues.borrow().filter(|cue| is_wanted(*cue)) {
                    return Some(cue);
                }
            }
        };
        let cue = timeout(Duration::from_millis(600), wanted).await.ok()??;
        sleep(self.dice.millis(0..25)).await;
        match cue {
            Cue::Commit(gateway) => Some(gateway),
            Cue::Backfill => self.shard_leader(),
        }
    }

    async fn inflict(&mut self, fault: Fault, target: usize, length: Duration) -> Verdict {
        match fault {
            Fault::RestartAll if length >= FAILOVER && self.is_survivable(fault) => {
                self.restart_all_but(target).await?;
            }
            Fault::RestartAll => self.restart_all(length).await,
            Fault::Pause if length.as_millis() % 2 == 1 && length >= FAILOVER => {
                self.throttle(target, 2 * length).await;
            }
            Fault::Amnesia => self.amnesia(target, length).await,
            Fault::Drain => self.drain(target).await,
            _ => {
                let must_serve = length >= FAILOVER && self.is_survivable(fault);
                // Some stops are clean, even before a disk is swapped.
                let is_clean = length.as_millis().is_multiple_of(3);
                if is_clean && matches!(fault, Fault::Kill | Fault::OldDisk | Fault::EmptyDisk) {
                    self.fleet.stop(target).await;
                }
                self.begin(fault, target);
                sleep(length).await;
                if must_serve {
                    calm::check_without(self.world, target, &mut self.dice).await?;
                }
                self.end(fault, target);
            }
        }
        Ok(())
    }

    /// Whether this will be the only thing wrong, and leave every group a majority.
    fn is_survivable(&self, fault: Fault) -> bool {
        let is_replicated = |it: Arc<Membership>| it.groups().all(|(_, it)| it.replicas.len() >= 3);
        // A node that lags can take itself for `up` when the cluster knows better.
        let is_none_recovering =
            |it: Arc<Membership>| it.nodes().all(|node| node.state != NodeState::Recovering);
        !matches!(fault, Fault::Minority | Fault::BadNetwork | Fault::Join)
            && self.world.scenario.lanes == 1
            && self.fleet.ailment().is_none()
            && self.fleet.membership().is_some_and(is_replicated)
            && self.fleet.membership().is_some_and(is_none_recovering)
    }

    fn begin(&mut self, fault: Fault, target: usize) {
        let fleet = self.fleet;
        match fault {
            Fault::Kill => fleet.kill(target),
            Fault::PowerLoss => fleet.cut_power(target),
            Fault::Pause => fleet.pause(target),
            Fault::Isolate => fleet.network.isolate(&fleet.address(target)),
            Fault::Minority | Fault::OneWay | Fault::OneLink => self.cut(fault, target),
            Fault::BadNetwork => self.degrade_network(target),
            Fault::ClockJump => {
                let millis = self.dice.pick(&[-3_600_000, -5000, -300, 300, 5000, 3_600_000]);
                fleet.network.set_clock_offset(&fleet.address(target), millis);
            }
            Fault::SlowDisk => {
                let slowest = self.dice.pick(&[50, 300, 4000]);
                fleet.slow_disk(target, self.dice.millis(10..slowest));
            }
            Fault::FullDisk => {
                let (store, log) = self.dice.pick(&[(true, false), (false, true), (true, true)]);
                fleet.machine(target).disk.borrow().set_full(store, log);
            }
            Fault::EmptyDisk => self.lose_data(target, Some(Disk::default())),
            Fault::OldDisk => {
                self.lose_data(
                    target,
                    self.damage.old_disks.borrow().get(&target).map(Disk::image),
                );
            }
            Fault::Join if fleet.members_with_disks().len() < fleet.layout.nodes + 2 => {
                _ = fleet.add()
            }
            Fault::Join => {}
            Fault::RestartAll | Fault::Amnesia | Fault::Drain => unreachable!("it has many steps"),
        }
    }

    fn end(&self, fault: Fault, target: usize) {
        let fleet = self.fleet;
        match fault {
            Fault::Pause => fleet.resume(target),
            Fault::Isolate | Fault::Minority | Fault::OneWay | Fault::OneLink => {
                fleet.network.heal()
            }
            Fault::BadNetwork => fleet.network.set_conditions(self.world.scenario.conditions),
            Fault::ClockJump | Fault::Join => {}
            _ => self.world.repair(target),
        }
        tracing::info!("{fault:?} at {} ends", fleet.address(target));
    }

    async fn restart_all(&mut self, length: Duration) {
        let members = self.fleet.members();
        members.iter().for_each(|index| self.fleet.cut_power(*index));
        let stagger = length.as_millis() as u64 / members.len() as u64 + 1;
        let first = self.dice.below(members.len());
        for index in members.iter().cycle().skip(first).take(members.len()) {
            sleep(self.dice.millis(0..stagger)).await;
            self.world.repair(*index);
        }
    }

    /// One machine does not come back from a power cut until the others have served without it.
    /// Every node was up and no other fault is under way, so the operator's word is true.
    async fn restart_all_but(&mut self, missing: usize) -> Verdict {
        let mut members = self.fleet.members();
        members.iter().for_each(|index| self.fleet.cut_power(*index));
        members.retain(|index| *index != missing);
        members.iter().for_each(|index| self.world.repair(*index));
        sleep(self.dice.millis(50..1000)).await;
        members.retain(|index| !self.fleet.machine(*index).is_cache);
        let outcome = self.fleet.resume_service(self.dice.pick(&members)).await?;
        tracing::info!("resumed without {}: {outcome:?}", self.fleet.address(missing));
        calm::check_without(self.world, missing, &mut self.dice).await?;
        self.world.repair(missing);
        Ok(())
    }

    /// The machine runs for a quarter of the time, for long enough to be called slow.
    async fn throttle(&self, target: usize, length: Duration) {
        let until = Instant::now() + length;
        while Instant::now() < until {
            self.fleet.pause(target);
            sleep(Duration::from_millis(75)).await;
            self.fleet.resume(target);
            sleep(Duration::from_millis(25)).await;
        }
    }

    async fn amnesia(&mut self, target: usize, length: Duration) {
        let (fleet, mut others) = (self.fleet, self.fleet.members());
        others.retain(|other| *other != target);
        if others.len() < 2 {
            return;
        }
        let laggard = others.swap_remove(self.dice.below(others.len()));
        let old = fleet.machine(target).disk.borrow().image();
        fleet.network.isolate(&fleet.address(laggard));
        sleep(self.dice.millis(200..1500)).await;
        fleet.network.heal();
        fleet.network.isolate(&fleet.address(self.dice.pick(&others)));
        let disk = self.dice.pick(&[old.image(), old, Disk::default()]);
        self.lose_data(target, Some(disk));
        self.world.repair(target);
        sleep(length).await;
        fleet.network.heal();
    }

    fn cut(&mut self, fault: Fault, target: usize) {
        let (network, address) = (&self.fleet.network, self.fleet.address(target));
        let others = self.fleet.members().into_iter().filter(|index| *index != target);
        let mut others: Vec<_> = others.map(|index| self.fleet.address(index)).collect();
        if others.is_empty() {
            return;
        }
        let turn = self.dice.below(others.len());
        others.rotate_left(turn);
        match fault {
            Fault::OneLink => network.partition(&[address], &others[..1]),
            Fault::OneWay if self.dice.chance(0.5) => {
                others.iter().for_each(|other| network.cut_one_way(&address, other));
            }
            Fault::OneWay => others.iter().for_each(|other| network.cut_one_way(other, &address)),
            _ => {
                let mut minority = others.split_off(others.len() / 2 + 1);
                minority.push(address);
                network.partition(&minority, &others);
            }
        }
    }

    fn degrade_network(&mut self, target: usize) {
        let conditions = Conditions {
            delay: Duration::from_millis(self.dice.pick(&[0, 5, 40])),
            jitter: Duration::from_millis(self.dice.pick(&[2, 30, 300])),
            loss: self.dice.pick(&[0.0, 0.02, 0.1, 0.4]),
            duplication: self.dice.pick(&[0.0, 0.05, 0.3]),
        };
        tracing::info!("{conditions:?}");
        let (network, address) = (&self.fleet.network, self.fleet.address(target));
        if self.dice.chance(0.5) {
            return network.set_conditions(conditions);
        }
        for other in self.fleet.members().into_iter().map(|index| self.fleet.address(index)) {
            network.set_link_conditions(&address, &other, conditions);
            network.set_link_conditions(&other, &address, conditions);
        }
    }

    fn lose_data(&self, target: usize, disk: Option<Disk>) {
        // A cluster that began smaller still has old disks from that time.
        let has_grown = |it: Arc<Membership>| it.groups().all(|(_, it)| it.replicas.len() >= 3);
        let is_covered = (self.fleet.layout.nodes >= 3
            || self.fleet.membership().is_some_and(has_grown))
            && self
                .damage
                .amnesiac
                .get()
                .is_none_or(|last| last == target || self.fleet.is_up(last));
        if let Some(disk) = disk.filter(|_| is_covered) {
            tracing::info!("{} loses data", self.fleet.address(target));
            self.damage.amnesiac.set(Some(target));
            self.fleet.swap_disk(target, disk);
        }
    }

    /// Goes on until the node is drained, however long after the faults that is.
    async fn drain(&mut self, target: usize) {
        let fleet = self.fleet;
        let Some(id) = fleet.node(target).map(|node| node.cluster.node_id()) else { return };
        if self.holders() <= fleet.layout.replicas || self.damage.is_draining.replace(true) {
            return;
        }
        fleet.machine(target).was_drained.set(true);
        loop {
            let peer = fleet.address(self.dice.pick(&fleet.members()));
            let drained = tributary_fleet::drain(&fleet.operator, &peer, id);
            match timeout(Duration::from_secs(2), drained).await {
                Ok(Ok(())) => break,
                // Nodes that have not joined, or are down, are no place for its replicas yet.
                _ => sleep(Duration::from_millis(200)).await,
            }
        }
        tracing::info!("{} is drained", fleet.address(target));
        self.damage.is_draining.set(false);
        self.damage.drained.borrow_mut().insert(target, id);
        // If it has restarted since, it may have joined anew, and be needed.
        if fleet.node(target).is_some_and(|node| node.cluster.node_id() == id) {
            fleet.discard(target);
            self.damage.amnesiac.update(|last| last.filter(|last| *last != target));
        }
    }

    /// A machine that was not running when its drain ended is still a member of the fleet, but can
    /// hold nothing until it has joined anew on an empty disk. The cluster rightly refuses a drain that counts on it.
    fn holders(&self) -> usize {
        let drained = self.damage.drained.borrow();
        let id = |index: usize| {
            let cluster = self.fleet.node(index)?.cluster;
            cluster.membership().node(cluster.node_id()).filter(|it| !it.draining).map(|it| it.id)
        };
        let holds = |index: &usize| {
            drained.get(index).is_none_or(|old| id(*index).is_some_and(|id| id != *old))
        };
        self.fleet.members_with_disks().into_iter().filter(holds).count()
    }
}

/// In some runs, splits shards whatever else is going on. Placement then moves the halves.
pub async fn split_shards(world: &World, mut dice: Dice, until: Instant) {
    let World { scenario, fleet, .. } = world;
    let (is_wanted, longest_rest) =
        (dice.chance(scenario.split_chance), dice.pick(&[300, 1500, 3000]));
    for _ in 0..if is_wanted { MOST_SPLITS } else { 0 } {
        sleep(dice.millis(0..longest_rest)).await;
        let Some(membership) = fleet.membership().filter(|_| Instant::now() < until) else {
            continue;
        };
        let shard = membership.shard_of(dice.below(1 << 32) as u32);
        let peer = fleet.address(dice.pick(&fleet.members()));
        tracing::info!("splitting {shard:?}");
        _ = timeout(dice.millis(100..1000), tributary_fleet::split(&fleet.operator, &peer, shard))
            .await;
    }
}
