//! The machines of a simulated cluster: their disks, and the nodes that run on them.
//!
//! Invariant: a machine keeps its number and address for good, whatever happens to its disk.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_epoch::{Membership, NodeId, NodeRole, NodeState};
use tributary_fleet::{Init, Inquiry};
use tributary_host::{Address, Host};
use tributary_host::{Bug, memory::Network};
use tributary_node::{Config, Node};
use tributary_replica::{GroupId, Log, MemoryLog, Replicas};
use tributary_store::{Error, MemoryStore};

use crate::{Connection, Verdict};

/// What a failing disk says. A node that stops for this reason has done right.
const DISK_FULL: &str = "simulated: no space left on device";
/// What a node says that restarts after it was drained.
const RETIRED: &str = "drained and retired";
const STOP_PATIENCE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);

/// How a cluster starts out.
#[derive(Clone, Debug)]
pub struct Layout {
    pub nodes: usize,
    /// How many of them, the last, have only that role.
    pub voters: usize,
    /// How many of those join after the others.
    pub cache_nodes: usize,
    pub shards: usize,
    pub replicas: usize,
    pub zones: usize,
    /// How many machines in a row have one host name, and so one zone.
    pub per_host: usize,
    pub config: Config,
    /// Planted in every node.
    pub bug: Option<Bug>,
}

impl Default for Layout {
    fn default() -> Layout {
        let mut config = Config::default();
        // A session still has to ask.
        config.gateway.max_staleness = Duration::MAX;
        // So that a dozen nodes have relays.
        config.cluster.epochs.flat_nodes = 8;
        Layout {
            nodes: 3,
            voters: 0,
            cache_nodes: 0,
            shards: 4,
            replicas: 3,
            zones: 1,
            per_host: 1,
            config,
            bug: None,
        }
    }
}

impl Layout {
    fn address(&self, index: usize) -> Address {
        format!("node{}:{}", index / self.per_host + 1, index % self.per_host + 1).into()
    }
}

/// A machine's store and log.
#[derive(Clone, Default)]
pub struct Disk {
    store: MemoryStore,
    log: MemoryLog,
}

impl Disk {
    /// The writes that its replicas have set aside in files of this kind, a line each.
    pub fn writes_aside(&self, kind: &str) -> Vec<String> {
        let lost = self.log.files_aside().into_iter().filter(|(name, _)| name.starts_with(kind));
        let text: String =
            lost.map(|(_, file)| String::from_utf8_lossy(&file).into_owned()).collect();
        text.lines().map(String::from).collect()
    }

    pub fn has_log_of(&self, group: GroupId) -> bool {
        let state = tributary_replica::stored::LogState::read(&self.log, group);
        self.log.state(group).is_some() && state.is_ok_and(|it| !it.removed)
    }

    /// A copy of what is synced.
    pub fn image(&self) -> Disk {
        Disk { store: self.store.crash_image(), log: self.log.crash_image() }
    }

    pub fn set_latency(&self, latency: Duration) {
        self.log.set_latency(latency);
    }

    pub fn set_verified(&self, is_verified: bool) {
        self.store.set_verified(is_verified);
    }

    /// Its store.
    pub fn store(&self) -> &MemoryStore {
        &self.store
    }

    pub fn set_full(&self, store: bool, log: bool) {
        let fault = |is_full: bool| is_full.then(|| Error::Io(DISK_FULL.into()));
        self.store.set_fault(fault(store));
        self.log.set_fault(fault(log));
    }
}

pub(crate) struct Machine {
    pub address: Address,
    pub is_cache: bool,
    pub disk: RefCell<Disk>,
    /// Of the latest boot, once it has joined.
    node: RefCell<Arc<OnceLock<Node>>>,
    /// What a stop takes leave of. It is there before the node, if an upgrade holds that up.
    admitted: RefCell<Arc<OnceLock<(Host, Replicas)>>>,
    /// Odd while the machine is paused. It counts, so that a client can tell that it was.
    pub pauses: Rc<Cell<u64>>,
    /// Whether a drain of it was ever asked for.
    pub was_drained: Cell<bool>,
    pub is_retired: Cell<bool>,
}

pub struct Fleet {
    pub network: Network,
    pub(crate) operator: Host,
    /// A change takes effect on each machine at its next boot.
    pub layout: Layout,
    machines: RefCell<Vec<Rc<Machine>>>,
}

impl Fleet {
    /// Returns once every node serves SQL. The runtime's time must be paused.
    pub async fn start(seed: u64, layout: Layout) -> Verdict<Fleet> {
        let network = Network::new(seed);
        let operator = network.start("operator");
        let fleet = Fleet { network, operator, layout, machines: RefCell::default() };
        let Layout { nodes, shards, replicas, .. } = fleet.layout;
        (0..nodes).for_each(|_| _ = fleet.add());
        let (init, first) = (Init { nodes, shards: Some(shards), replicas }, fleet.address(0));
        tributary_fleet::init(&fleet.operator, &first, init, |_| {}).await.map_err(|e| e.0)?;
        (0..fleet.layout.cache_nodes).for_each(|_| _ = fleet.add_cache_node());
        fleet.until_healthy().await;
        Ok(fleet)
    }

    /// Boots one more machine, and returns its number.
    pub fn add(&self) -> usize {
        self.add_machine(false)
    }

    /// The same for one that keeps nothing from one boot to the next.
    pub fn add_cache_node(&self) -> usize {
        self.add_machine(true)
    }

    /// Kills a machine for good.
    pub fn discard(&self, index: usize) {
        self.machine(index).is_retired.set(true);
        self.kill(index);
    }

    fn add_machine(&self, is_cache: bool) -> usize {
        let index = self.machines.borrow().len();
        self.machines.borrow_mut().push(Rc::new(Machine {
            address: self.layout.address(index),
            is_cache,
            disk: RefCell::default(),
            node: RefCell::default(),
            admitted: RefCell::default(),
            pauses: Rc::default(),
            was_drained: Cell::new(false),
            is_retired: Cell::new(false),
        }));
        self.boot(index);
        // A cluster of one admits the second only once its own `--join` names that.
        if index == 1 && self.layout.nodes == 1 && self.network.is_running(&self.address(0)) {
            self.kill(0);
            self.boot(0);
            let nodes = [self.address(0), self.address(1)];
            self.operator.spawn(confirm_growth(self.operator.clone(), nodes));
        }
        index
    }

    pub(crate) fn machine(&self, index: usize) -> Rc<Machine> {
        self.machines.borrow()[index].clone()
    }

    pub fn address(&self, index: usize) -> Address {
        self.machine(index).address.clone()
    }

    /// The machines that have not been drained.
    pub fn members(&self) -> Vec<usize> {
        let machines = self.machines.borrow();
        (0..machines.len()).filter(|index| !machines[*index].is_retired.get()).collect()
    }

    /// Those of them that are no cache nodes.
    pub(crate) fn members_with_disks(&self) -> Vec<usize> {
        self.members().into_iter().filter(|index| !self.machine(*index).is_cache).collect()
    }

    /// A drained node that was started again stops once it is retired, and a supervisor starts it anew.
    pub(crate) fn restart_drained(&self) {
        let drained = self.members().into_iter().filter(|it| self.machine(*it).was_drained.get());
        drained.for_each(|index| self.boot(index));
    }

    /// Does nothing if the machine is running, or was drained.
    pub fn boot(&self, index: usize) {
        let machine = self.machine(index);
        if machine.is_retired.get() || self.network.is_running(&machine.address) {
            return;
        }
        self.resume(index);
        let mut config = self.layout.config.clone();
        let known = self.members_with_disks().into_iter().chain(0..self.layout.nodes).take(3);
        config.cluster.join = known.map(|index| self.layout.address(index)).collect();
        config.cluster.zone = format!("zone{}", index / self.layout.per_host % self.layout.zones);
        if (self.layout.nodes - self.layout.voters..self.layout.nodes).contains(&index) {
            config.cluster.role = NodeRole::Voter;
        }
        if machine.is_cache {
            config.cluster.role = NodeRole::Cache;
            machine.disk.take();
        }
        let (host, slot) = (self.network.start(machine.address.clone()), Arc::new(OnceLock::new()));
        self.layout.bug.into_iter().for_each(|bug| host.plant(bug));
        machine.node.replace(slot.clone());
        machine.admitted.take();
        let early = machine.admitted.borrow().clone();
        let Disk { store, log } = machine.disk.borrow().clone();
        host.clone().spawn(async move {
            let (store, log) = (Arc::new(store), Arc::new(log));
            let admitted = |replicas| _ = early.set((host.clone(), replicas));
            match Node::start_telling(host.clone(), store, log, config, Box::new(admitted)).await {
                Ok(node) => _ = slot.set(node),
                Err(refusal) => host.fail(refusal),
            }
        });
    }

    /// The disk keeps even what was not synced.
    pub fn kill(&self, index: usize) {
        self.network.kill(&self.address(index));
    }

    /// As on `SIGTERM`: hands over what it leads, stands aside, says farewell, and ends.
    pub async fn stop(&self, index: usize) {
        let admitted = self.machine(index).admitted.borrow().get().cloned();
        let is_running = self.network.is_running(&self.address(index));
        if let Some((host, replicas)) = admitted.filter(|_| is_running) {
            let cluster = self.node(index).map(|node| node.cluster);
            let leave = host.run(async move {
                let has_resigned = timeout(STOP_PATIENCE, replicas.resign()).await.is_ok();
                if let Some(cluster) = cluster.filter(|_| has_resigned) {
                    _ = timeout(2 * STOP_PATIENCE, cluster.stand_aside()).await;
                }
                _ = timeout(STOP_PATIENCE, replicas.depart()).await;
            });
            _ = timeout(4 * STOP_PATIENCE, leave).await;
        }
        self.kill(index);
    }

    /// The operator's `tributary resume --disks-are-current`, through one machine. It is run again if it says to.
    pub async fn resume_service(&self, index: usize) -> Verdict<Inquiry> {
        // A machine that has just been booted is not yet in touch with the others, and would be missing.
        sleep(5 * POLL).await;
        let peer = self.address(index);
        loop {
            let shown = tributary_fleet::inquire(&self.operator, &peer).await.map_err(|it| it.0)?;
            let outcome = tributary_fleet::resume(&self.operator, &peer, &shown).await;
            if !outcome.as_ref().is_ok_and(|it| it.started_since(&shown).is_some()) {
                return outcome.map_err(|it| it.0);
            }
        }
    }

    pub fn cut_power(&self, index: usize) {
        let image = self.machine(index).disk.borrow().image();
        self.swap_disk(index, image);
    }

    pub fn empty_disk(&self, index: usize) {
        self.swap_disk(index, Disk::default());
    }

    /// The disk itself, with what is not synced. To put it back later is to start a machine that was replaced.
    pub fn disk(&self, index: usize) -> Disk {
        self.machine(index).disk.borrow().clone()
    }

    /// What a snapshot of the machine's disk would hold now.
    pub fn copy_disk(&self, index: usize) -> Disk {
        self.machine(index).disk.borrow().image()
    }

    /// Kills the machine, which has this disk from its next boot on.
    pub fn swap_disk(&self, index: usize, disk: Disk) {
        self.kill(index);
        self.machine(index).disk.replace(disk);
    }

    pub fn slow_disk(&self, index: usize, latency: Duration) {
        self.machine(index).disk.borrow().set_latency(latency);
    }

    pub fn pause(&self, index: usize) {
        self.machine(index).pauses.update(|count| count | 1);
        self.network.pause(&self.address(index));
    }

    pub fn resume(&self, index: usize) {
        self.machine(index).pauses.update(|count| count.next_multiple_of(2));
        self.network.resume(&self.address(index));
    }

    /// The machine's node, if it is running and has joined.
    pub fn node(&self, index: usize) -> Option<Node> {
        let machine = self.machine(index);
        let node = machine.node.borrow().get().cloned();
        node.filter(|_| self.network.is_running(&machine.address))
    }

    pub fn nodes(&self) -> Vec<Node> {
        self.members().into_iter().filter_map(|index| self.node(index)).collect()
    }

    pub fn connect(&self, index: usize) -> Option<Connection> {
        Some(Connection::new(self.node(index)?, index, self.machine(index).pauses.clone()))
    }

    /// The newest that any running node knows.
    pub fn membership(&self) -> Option<Arc<Membership>> {
        let best = self.nodes().into_iter().max_by_key(|node| node.cluster.newest())?;
        Some(best.cluster.membership().clone())
    }

    pub fn machine_of(&self, id: NodeId) -> Option<usize> {
        let address = self.membership()?.address(id)?.clone();
        self.members().into_iter().find(|index| self.address(*index) == address)
    }

    /// Whether the node has joined since its boot, and has then been called `up`.
    pub fn is_up(&self, index: usize) -> bool {
        self.node(index).is_some_and(|node| {
            let membership = node.cluster.membership();
            let member = membership.node(node.cluster.node_id());
            member.is_some_and(|it| it.state == NodeState::Up) && !node.cluster.is_cut_off()
        })
    }

    /// What keeps the cluster from being whole and at rest, if anything does.
    pub fn ailment(&self) -> Option<String> {
        if let Some(index) = self.members().into_iter().find(|index| !self.is_up(*index)) {
            let state = self.node(index).map_or("has not joined", |_| "is not up");
            return Some(format!("{} {state}", self.address(index)));
        }
        let membership = self.membership()?;
        let mut groups = membership.groups();
        let (group, state) = groups.find(|(_, it)| it.is_moving() || it.leader.is_none())?;
        Some(format!("{group:?} is not in place: {state:?}"))
    }

    pub async fn until_healthy(&self) {
        while self.ailment().is_some() {
            sleep(POLL).await;
        }
    }

    /// Fails if a task has panicked, or a node has stopped for no good reason.
    pub fn check_alive(&self) -> Verdict {
        let mut failures = self.network.failures().into_iter();
        let was_drained = |address: &Address| {
            self.machines.borrow().iter().any(|it| it.address == *address && it.was_drained.get())
        };
        let is_excused = |(address, reason): &(Address, String)| {
            reason.contains(DISK_FULL) || reason.contains(RETIRED) && was_drained(address)
        };
        match failures.find(|failure| !is_excused(failure)) {
            Some((address, reason)) => Err(format!("{address} failed: {reason}")),
            None => Ok(()),
        }
    }

    /// Fails if a running node has evicted a result for being inconsistent, which hides a bug.
    pub fn check_consistent(&self) -> Verdict {
        for node in self.nodes() {
            if node.host.metrics().total("tributary_inconsistent_results_total") > 0.0 {
                return Err(format!("{} found a result inconsistent", node.host.address()));
            }
        }
        Ok(())
    }
}

/// Gives the first node the operator's word whenever it asks for that, until the second has joined.
async fn confirm_growth(operator: Host, [first, second]: [Address; 2]) {
    while tributary_fleet::status(&operator, &second).await.is_err() {
        sleep(10 * POLL).await;
        let Ok(mut shown) = tributary_fleet::inquire(&operator, &first).await else { continue };
        if shown.waiting.get(&first).is_some_and(|why| why.concat().contains("growing now")) {
            shown.boots.retain(|node, _| *node == first);
            _ = timeout(10 * POLL, tributary_fleet::resume(&operator, &first, &shown)).await;
        }
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.network.shut_down();
    }
}
