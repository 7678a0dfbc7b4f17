//! Simulated nodes that each hold a replica of the same groups.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tributary_host::memory::{Conditions, Network};
use tributary_host::{Address, Host};
use tributary_store::MemoryStore;

use super::history::{History, Recorder, stored_commands};
use crate::{Evidence, Goal, Group, GroupId, MemoryLog, Options, ProposeError, Replicas, Status};

pub const MS: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
pub const HEALTHY: Conditions =
    Conditions { delay: MS, jitter: Duration::ZERO, loss: 0.0, duplication: 0.0 };

pub fn simulate<T>(story: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(story)
}

#[derive(Clone)]
pub struct Disk {
    pub store: MemoryStore,
    pub log: MemoryLog,
}

impl Disk {
    pub fn empty() -> Self {
        let log = MemoryLog::new();
        log.set_latency(2 * MS);
        Self { store: MemoryStore::new(), log }
    }

    pub fn image(&self) -> Self {
        Self { store: self.store.crash_image(), log: self.log.crash_image() }
    }
}

pub struct Running {
    pub host: Host,
    pub replicas: Replicas,
    pub groups: Vec<Group<Recorder>>,
}

pub struct Member {
    pub address: Address,
    pub disk: Disk,
    pub running: Option<Running>,
}

pub struct Cluster {
    pub network: Network,
    pub nodes: Vec<Member>,
    pub histories: Vec<Arc<Mutex<History>>>,
    pub founders: Vec<Address>,
    pub options: Options,
    goal: Goal,
    next_command: AtomicU64,
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.network.shut_down();
    }
}

impl Cluster {
    /// Nothing runs yet. Limits are tiny, so that truncation and snapshots are common.
    pub fn new(seed: u64, founders: usize, spares: usize, groups: usize) -> Self {
        let network = Network::new(seed);
        network.set_conditions(HEALTHY);
        let member =
            |n| Member { address: format!("n{n}:1").into(), disk: Disk::empty(), running: None };
        let nodes: Vec<_> = (0..founders + spares).map(member).collect();
        let options = Options {
            flush_bytes: 4 << 10,
            retained_bytes: 8 << 10,
            snapshot_chunk_bytes: 2 << 10,
            snapshot_bytes_per_second: Some(1 << 20),
            ..Options::default()
        };
        let founders: Vec<_> = nodes[..founders].iter().map(|node| node.address.clone()).collect();
        Self {
            histories: (0..groups).map(|_| Arc::default()).collect(),
            goal: Goal { voters: founders.clone(), ..Goal::default() },
            founders,
            next_command: AtomicU64::new(0),
            network,
            nodes,
            options,
        }
    }

    /// A group of `size`, all recovered, that has taken a write.
    pub async fn settled(seed: u64, size: usize) -> Self {
        let mut cluster = Self::new(seed, size, 0, 1);
        (0..size).for_each(|node| cluster.start(node));
        cluster.settle().await;
        cluster
    }

    pub fn address(&self, node: usize) -> &Address {
        &self.nodes[node].address
    }

    pub fn addresses(&self, nodes: &[usize]) -> Vec<Address> {
        nodes.iter().map(|&node| self.address(node).clone()).collect()
    }

    pub fn start(&mut self, node: usize) {
        self.crash(node);
        self.restart_process(node);
    }

    /// The machine keeps running, with all that it has in memory.
    pub fn restart_process(&mut self, node: usize) {
        self.network.kill(self.address(node));
        let Member { address, disk, .. } = &self.nodes[node];
        let host = self.network.start(address);
        let (store, log) = (Arc::new(disk.store.clone()), Arc::new(disk.log.clone()));
        let replicas = Replicas::start(host.clone(), store, log, self.options.clone());
        let groups =
            (0..self.histories.len()).map(|group| self.open(node, &replicas, group)).collect();
        self.nodes[node].running = Some(Running { host, replicas, groups });
    }

    fn open(&self, node: usize, replicas: &Replicas, group: usize) -> Group<Recorder> {
        let (Member { address, disk, .. }, id) = (&self.nodes[node], GroupId(group as u32));
        let store = Arc::new(disk.store.clone());
        let machine = Recorder::new(address.clone(), id, store, self.histories[group].clone());
        let group = replicas.open(id, &self.founders, machine);
        group.steer(self.goal.clone());
        group
    }

    /// Removes a replica, and opens a blank one in its place.
    pub async fn recycle(&mut self, node: usize, group: usize) {
        let running = self.running(node);
        running.groups[group].remove().await;
        assert!(!running.replicas.stored().contains(&GroupId(group as u32)));
        assert_eq!(self.stored(node, group), [0; 0]);
        let reopened = self.open(node, &running.replicas, group);
        self.nodes[node].running.as_mut().unwrap().groups[group] = reopened;
    }

    /// A power loss.
    pub fn crash(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        self.network.kill(&node.address);
        (node.disk, node.running) = (node.disk.image(), None);
    }

    /// A stop on purpose. The node leads nothing, so there is nothing to hand over.
    pub async fn stop(&mut self, node: usize) {
        if let Some(running) = &self.nodes[node].running {
            _ = tokio::time::timeout(200 * MS, running.replicas.depart()).await;
        }
        self.crash(node);
    }

    pub fn restart_on(&mut self, node: usize, disk: Disk) {
        self.crash(node);
        self.nodes[node].disk = disk;
        self.start(node);
    }

    pub fn steer(&mut self, voters: &[usize], leader: Option<usize>) {
        self.goal = Goal {
            voters: self.addresses(voters),
            leader: leader.map(|node| self.address(node).clone()),
            ..Goal::default()
        };
        self.announce_goal();
    }

    /// Holds until the next [`Cluster::steer`].
    pub fn set_evidence(&mut self, evidence: Evidence) {
        self.goal.evidence = evidence;
        self.announce_goal();
    }

    fn announce_goal(&self) {
        for running in self.nodes.iter().filter_map(|node| node.running.as_ref()) {
            running.groups.iter().for_each(|group| group.steer(self.goal.clone()));
        }
    }

    pub fn goal_voters(&self) -> Vec<usize> {
        let wanted = |&node: &usize| self.goal.voters.contains(self.address(node));
        (0..self.nodes.len()).filter(wanted).collect()
    }

    pub fn running(&self, node: usize) -> &Running {
        self.nodes[node].running.as_ref().unwrap()
    }

    pub fn status(&self, node: usize, group: usize) -> Option<Status> {
        Some(self.nodes[node].running.as_ref()?.groups[group].status())
    }

    pub fn recovering(&self, node: usize) -> bool {
        self.nodes[node].running.as_ref().is_none_or(|running| running.replicas.recovering())
    }

    pub fn stored(&self, node: usize, group: usize) -> Vec<u64> {
        stored_commands(&self.nodes[node].disk.store, GroupId(group as u32))
    }

    /// The node that leads in the highest term.
    pub fn leader(&self, group: usize) -> Option<usize> {
        let statuses =
            (0..self.nodes.len()).filter_map(|node| Some((self.status(node, group)?, node)));
        let leading = statuses.filter(|(status, _)| status.leading);
        leading.max_by_key(|(status, _)| status.term).map(|(_, node)| node)
    }

    /// The leader of the first group, then the other nodes.
    pub fn roles<const N: usize>(&self) -> [usize; N] {
        let leader = self.leader(0).unwrap();
        std::array::from_fn(|place| (leader + place) % N)
    }

    /// Proposes a new command, whose answer is checked whether or not the result is awaited.
    pub fn propose(
        &self,
        node: usize,
        group: usize,
    ) -> tokio::task::JoinHandle<Result<u64, ProposeError>> {
        let command = self.next_command.fetch_add(1, Relaxed);
        let proposal = self.running(node).groups[group].propose(&command);
        let history = self.histories[group].clone();
        let floor = history.lock().entries.len() as u64;
        tokio::spawn(async move {
            let outcome = proposal.await;
            let mut history = history.lock();
            match &outcome {
                Ok((echo, index)) => {
                    let held = history.entries.get(*index as usize - 1);
                    let right = *echo == command
                        && *index > floor
                        && held.is_some_and(|(_, held)| held.contains(echo));
                    history.require(right, || format!("{command} got a wrong reply"));
                }
                Err(ProposeError::OutcomeUnknown) => {}
                Err(_) => _ = history.refused.insert(command),
            }
            outcome.map(|(_, index)| index)
        })
    }

    /// Offers a write to every node until one acknowledges it. False if none did in time.
    pub async fn write_within(&self, group: usize, limit: Duration) -> bool {
        let (deadline, acknowledged) = (Instant::now() + limit, Arc::new(AtomicU64::new(0)));
        while Instant::now() < deadline && acknowledged.load(Relaxed) == 0 {
            for node in (0..self.nodes.len()).filter(|&node| self.nodes[node].running.is_some()) {
                let (proposal, acknowledged) = (self.propose(node, group), acknowledged.clone());
                tokio::spawn(async move {
                    acknowledged.fetch_add(proposal.await.unwrap().is_ok().into(), Relaxed)
                });
            }
            sleep(10 * MS).await;
        }
        self.check();
        acknowledged.load(Relaxed) > 0
    }

    pub async fn write(&self, count: usize) {
        for _ in 0..count {
            assert!(self.write_within(0, 5 * SECOND).await, "stuck: a write was not acknowledged");
        }
    }

    pub async fn until(&self, what: &str, condition: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + 30 * SECOND;
        while !condition(self) {
            self.check();
            if Instant::now() > deadline {
                let statuses: Vec<Vec<_>> = (0..self.histories.len())
                    .map(|group| {
                        (0..self.nodes.len()).map(|node| self.status(node, group)).collect()
                    })
                    .collect();
                panic!("stuck: {what}: {statuses:?}");
            }
            sleep(10 * MS).await;
        }
    }

    /// Waits until every group has reached its goal, takes writes, and is the same on its voters.
    pub async fn settle(&self) {
        for group in 0..self.histories.len() {
            let members = || self.goal_voters().into_iter();
            let voters = self.addresses(&self.goal_voters());
            let arrived = |status: Status| {
                !status.recovering && status.voters == voters && status.learners.is_empty()
            };
            self.until("recovery", |_| {
                members().all(|node| self.status(node, group).is_some_and(arrived))
            })
            .await;
            assert!(self.write_within(group, 5 * SECOND).await, "stuck: no write after recovery");
            let whole =
                |node| self.histories[group].lock().commands(u64::MAX).eq(self.stored(node, group));
            self.until("agreement", |_| members().all(whole)).await;
        }
        self.check();
    }

    pub fn check(&self) {
        self.histories.iter().for_each(|history| history.lock().check());
    }

    pub fn metric(&self, name: &str) -> u64 {
        let running = self.nodes.iter().filter_map(|node| node.running.as_ref());
        running.map(|running| running.host.metrics().total(name) as u64).sum()
    }
}
