//! Random writes and reads on every node while nodes fail, checked against the whole history.
//!
//! `SEEDS=100..2000` runs other seeds than the usual ones.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::{Epoch, NodeState};
use tributary_host::Host;
use tributary_host::memory::Conditions;
use tributary_replica::Options;
use tributary_schema::{KeyHash, Source, SourceKind};
use tributary_shard::testing::{Setup, TestCluster, TestNode};
use tributary_shard::{ReadClass, ReadError, WriteError};

use crate::audit::Books;
use crate::bank::*;

const FAULTS: usize = 4;
const WRITERS_PER_NODE: usize = 3;
/// Far more than any recovery needs, in simulated time.
const RECOVERY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Unknown,
    Refused,
    /// With the epoch that shows it, if its node lived to see that.
    Committed(Option<Epoch>),
}

#[derive(Default)]
struct History {
    /// By the write's number.
    fates: Vec<Fate>,
    /// The writes that each audited epoch showed.
    audits: BTreeMap<Epoch, BTreeSet<i64>>,
    followed_epochs: usize,
    closing: bool,
}

/// The clients of one node.
#[derive(Clone)]
struct Clients {
    node: TestNode,
    bank: Bank,
    opened: Epoch,
    history: Arc<Mutex<History>>,
}

fn millis(rng: &mut StdRng, range: Range<u64>) -> Duration {
    Duration::from_millis(rng.random_range(range))
}

impl Clients {
    fn start(self) {
        let rng = || StdRng::seed_from_u64(self.node.host.random());
        for _ in 0..WRITERS_PER_NODE {
            self.node.host.spawn(self.clone().write(rng()));
        }
        self.node.host.spawn(self.clone().audit(rng()));
        self.node.host.spawn(self.clone().follow(rng()));
    }

    fn is_open(&self) -> bool {
        !self.history.lock().closing
    }

    async fn write(self, mut rng: StdRng) {
        let Self { node, bank, history, .. } = &self;
        while self.is_open() {
            history.lock().fates.push(Fate::Unknown);
            let number = history.lock().fates.len() - 1;
            let from = rng.random_range(0..bank.accounts);
            let to = (from + rng.random_range(1..bank.accounts)) % bank.accounts;
            let ops = match rng.random() {
                true => bank.transfer(number as i64, from, to, rng.random_range(1..4)),
                false => bank.relocate(number as i64, from, rng.random_range(0..BRANCHES)),
            };
            let patience = if rng.random_bool(0.2) { millis(&mut rng, 1..300) } else { TIMEOUT };
            let written = node.shards.write(&bank.catalog, ops, Instant::now() + patience).await;
            match written.result {
                Ok(replies) => {
                    assert!(replies.iter().all(|reply| reply.count == 1), "{replies:?}");
                    history.lock().fates[number] = Fate::Committed(None);
                    let epoch = node.shards.visible(written.commit.unwrap()).await;
                    history.lock().fates[number] = Fate::Committed(Some(epoch));
                }
                Err(WriteError::Refused(_)) => history.lock().fates[number] = Fate::Refused,
                Err(WriteError::Unknown) => {}
                Err(other) => panic!("write {number} failed with {other:?}"),
            }
            sleep(millis(&mut rng, 1..60)).await;
        }
    }

    async fn audit(self, mut rng: StdRng) {
        while self.is_open() {
            sleep(millis(&mut rng, 20..300)).await;
            // Recent epochs are after an index's label, and older ones before it.
            let back = if rng.random() { 0 } else { rng.random_range(0..60) };
            let epoch = Epoch(self.node.cluster.newest().0.saturating_sub(back)).max(self.opened);
            if let Err(error) = self.audit_at(epoch, &mut rng).await {
                assert!(!matches!(error, ReadError::Gone | ReadError::Sql(_)), "{error:?}");
            }
        }
    }

    async fn audit_at(&self, epoch: Epoch, rng: &mut StdRng) -> Result<(), ReadError> {
        let books = Books::read(&self.node, epoch).await?;
        let writes = books.writes(&self.bank);
        let earlier = self.history.lock().audits.insert(epoch, writes.clone());
        assert!(earlier.is_none_or(|earlier| earlier == writes), "{epoch:?} has two states");
        let schema = self.node.cluster.schema().clone();
        for source in schema.catalog.sources.values() {
            if schema.published(&[source.id]).is_some_and(|published| published <= epoch) {
                books.check_source(&self.node, source, rng).await?;
            }
        }
        Ok(())
    }

    /// Keeps one key current from the frames, as a view would.
    async fn follow(self, mut rng: StdRng) {
        let source = self.bank.source(&ranking(SourceKind::Index));
        while self.is_open() {
            self.follow_a_while(&source, rng.random_range(0..BRANCHES)).await;
            sleep(millis(&mut rng, 10..50)).await;
        }
    }

    async fn follow_a_while(&self, source: &Source, branch: i64) -> Option<()> {
        let TestNode { cluster, shards, .. } = &self.node;
        let (key, mut epoch) = ([whole_key(&[branch])], cluster.newest().max(self.opened));
        let hash = KeyHash::of(source.id, &key[0].key);
        let mut window = shards.lookup(source, epoch, &key, ReadClass::Fill).await.ok()?.remove(0);
        for _ in 0..20 {
            let frame = cluster.next_frame(epoch).await.ok()?;
            for (at, span) in frame.spans.iter().enumerate() {
                let sweeps = frame.digest.sweeps_of(source.id);
                let is_swept = sweeps.iter().any(|it| it.span == at && it.may_name(hash));
                let notices = frame.digest.column(source.id).of(hash).iter();
                let riders: Option<Vec<_>> =
                    notices.filter(|it| it.span == at).map(|it| Some(it.body?.open())).collect();
                let wanted = tributary_shard::Selection::Named {
                    hashes: vec![(source.id, hash)],
                    sources: Vec::new(),
                };
                let changes = match riders.filter(|_| !is_swept) {
                    Some(riders) => riders,
                    None => shards.changes(span, wanted).await.ok()?,
                };
                let changes = changes.iter().flat_map(|key| &key.changes);
                changes.for_each(|change| window.apply(&source.definition, change));
            }
            epoch = frame.epoch;
            let looked_up =
                shards.lookup(source, epoch, &key, ReadClass::Maintenance).await.ok()?;
            assert_eq!(window, looked_up[0], "branch {branch} at {epoch:?}");
            self.history.lock().followed_epochs += 1;
        }
        Some(())
    }
}

impl History {
    /// The last audit must have come after every write ended.
    fn check(&self) {
        let mut previous = &BTreeSet::new();
        for (epoch, shown) in &self.audits {
            assert!(previous.is_subset(shown), "{epoch:?} lacks a write that an earlier one had");
            previous = shown;
            for (number, fate) in (0..).zip(&self.fates) {
                let right = match fate {
                    Fate::Refused => !shown.contains(&number),
                    Fate::Committed(Some(visible)) => epoch < visible || shown.contains(&number),
                    Fate::Committed(None) | Fate::Unknown => true,
                };
                assert!(right, "write {number} was {fate:?}, but {epoch:?} says otherwise");
            }
        }
        let committed = (0..).zip(&self.fates).filter(|(_, it)| matches!(it, Fate::Committed(_)));
        let committed: BTreeSet<i64> = committed.map(|(number, _)| number).collect();
        assert!(committed.is_subset(previous), "a committed write was lost");
        let done = (committed.len(), self.audits.len(), self.followed_epochs);
        assert!(done.0 > 200 && done.1 > 10 && done.2 > 100, "too little was done: {done:?}");
    }
}

struct World {
    cluster: TestCluster,
    nodes: usize,
    replicas: usize,
    clients: Clients,
    calm: Conditions,
    rng: StdRng,
}

impl World {
    async fn start(seed: u64, replicas: usize, in_rounds: bool) -> World {
        let mut rng = StdRng::seed_from_u64(seed);
        let nodes = rng.random_range(3..=5);
        let shards = rng.random_range(2..7);
        let mut setup = Setup { seed, nodes, shards, replicas, ..Setup::default() };
        if in_rounds {
            // A transfer within one shard then has a round for each of its accounts.
            setup.shards = 1 + shards % 2;
            setup.config.epochs.naming = setup.config.epochs.naming.in_rounds_of(1);
        }
        if rng.random() {
            // So that a replica that falls behind needs a snapshot.
            setup.options =
                Options { flush_bytes: 8 << 10, retained_bytes: 4 << 10, ..setup.options };
        }
        let accounts = if rng.random() { 6 } else { 40 };
        let (cluster, bank) = Bank::open(setup, accounts, definitions()).await;
        let calm = Conditions { jitter: millis(&mut rng, 0..3), ..Conditions::default() };
        cluster.network.set_conditions(calm);
        let node = cluster.node(0).await;
        let clients =
            Clients { opened: node.cluster.newest(), node, bank, history: Arc::default() };
        let world = World { cluster, nodes, replicas, clients, calm, rng };
        for node in 0..nodes {
            world.clients_of(node).await.start();
        }
        world
    }

    async fn clients_of(&self, node: usize) -> Clients {
        Clients { node: self.cluster.node(node).await, ..self.clients.clone() }
    }

    /// Returns the nodes that it restarted.
    async fn strike(&mut self) -> Range<usize> {
        let (network, node) = (self.cluster.network.clone(), self.rng.random_range(0..self.nodes));
        let victim = TestCluster::address(node);
        let other =
            TestCluster::address((node + self.rng.random_range(1..self.nodes)) % self.nodes);
        let (kind, lasting) = (self.rng.random_range(0..8), millis(&mut self.rng, 50..3000));
        println!("fault {kind} on {victim} for {lasting:?}");
        match kind {
            0 | 1 => network.kill(&victim),
            2 => network.pause(&victim),
            3 => network.isolate(&victim),
            4 => network.cut_one_way(&victim, &other),
            5 => network.partition(std::slice::from_ref(&victim), &[other]),
            6 => {
                let jitter = Duration::from_millis(20);
                network.set_conditions(Conditions {
                    jitter,
                    loss: 0.05,
                    duplication: 0.05,
                    ..self.calm
                });
            }
            _ => (0..self.nodes).for_each(|node| network.kill(&TestCluster::address(node))),
        }
        sleep(lasting).await;
        network.resume(&victim);
        network.heal();
        network.set_conditions(self.calm);
        let restarted = match kind {
            0 | 1 => node..node + 1,
            7 => 0..self.nodes,
            _ => 0..0,
        };
        let wiped = kind == 1 && self.replicas > 1;
        let boot = if wiped { TestCluster::replace } else { TestCluster::restart };
        restarted.clone().for_each(|node| boot(&mut self.cluster, node));
        restarted
    }

    /// Adds the sources again, so that they are filled during the next fault.
    async fn redefine(&self) {
        let TestNode { host, cluster, .. } = self.cluster.node(0).await;
        let catalog = with_sources(&cluster.catalog(), definitions());
        host.spawn(async move { _ = cluster.swap_catalog(catalog.version, catalog).await });
    }

    /// Splits a shard every second or so, whatever else is going on. Placement then moves the halves.
    async fn keep_splitting(operator: Host, nodes: usize, history: Arc<Mutex<History>>) {
        let mut rng = StdRng::seed_from_u64(operator.random());
        while !history.lock().closing {
            sleep(millis(&mut rng, 0..1500)).await;
            let peer = TestCluster::address(rng.random_range(0..nodes));
            let split = async {
                let membership = tributary_fleet::status(&operator, &peer).await.ok()?.membership;
                let shard = membership.shard_of(rng.random());
                tributary_fleet::split(&operator, &peer, shard).await.ok()
            };
            _ = timeout(Duration::from_millis(700), split).await;
        }
    }

    async fn run_with_splits(mut self) {
        let (operator, history) =
            (self.cluster.network.start("splitter:1"), self.clients.history.clone());
        let before = self.clients.node.cluster.membership().shards().len();
        operator.spawn(World::keep_splitting(operator.clone(), self.nodes, history));
        self.run().await;
        let cluster = self.cluster.node(0).await.cluster;
        let mut membership = cluster.watch_membership();
        let at_rest = membership.wait_for(|it| {
            it.nodes().all(|node| node.state == NodeState::Up)
                && it.shards().all(|it| it.splitting.is_none() && !it.replication.is_moving())
        });
        assert!(
            timeout(RECOVERY, at_rest).await.is_ok(),
            "a split or move is stuck: {:?}",
            cluster.status()
        );
        assert!(cluster.membership().shards().len() > before, "nothing was split");
    }

    async fn run(&mut self) {
        let redefine_at = self.rng.random_range(0..FAULTS);
        for fault in 0..FAULTS {
            sleep(millis(&mut self.rng, 300..800)).await;
            if fault == redefine_at {
                self.redefine().await;
                sleep(millis(&mut self.rng, 0..20)).await;
            }
            let restarted = self.strike().await;
            let recovery = async {
                for node in restarted {
                    self.clients_of(node).await.start();
                }
                // Long enough for the membership to have heard of the fault.
                sleep(Duration::from_millis(500)).await;
                self.cluster.wait_up().await;
            };
            if timeout(RECOVERY, recovery).await.is_err() {
                let status = self.cluster.node(0).await.cluster.status();
                panic!("the cluster does not recover: {status:?}");
            }
        }
        timeout(RECOVERY, self.close()).await.expect("the cluster converges");
        self.clients.history.lock().check();
    }

    /// Once all is well again, everything must work on every node.
    async fn close(&mut self) {
        self.clients.history.lock().closing = true;
        sleep(TIMEOUT).await;
        for node in 0..self.nodes {
            let clients = self.clients_of(node).await;
            let Clients { node, bank, .. } = &clients;
            let sources: Vec<_> = node.cluster.catalog().sources.keys().copied().collect();
            node.cluster.wait_published(&sources).await.unwrap();
            let everywhere = (0..bank.accounts).map(|id| bank.deposit(id, 0)).collect();
            let epoch = bank.commit(node, everywhere).await.max(node.cluster.newest());
            clients.audit_at(epoch, &mut self.rng).await.unwrap();
        }
    }
}

/// What a run has beside faults.
#[derive(Clone, Copy, Default)]
struct With {
    splits: bool,
    rounds: bool,
}

const SPLITS: With = With { splits: true, rounds: false };

fn simulate(seed: u64, replicas: usize, With { splits, rounds }: With) {
    let run = move || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        runtime.block_on(async {
            let mut world = World::start(seed, replicas, rounds).await;
            if splits { world.run_with_splits().await } else { world.run().await }
        });
    };
    // A panic names its thread, and so says how to replay it.
    let thread = std::thread::Builder::new().name(format!("SEEDS={seed}..{}", seed + 1));
    thread.spawn(run).unwrap().join().unwrap();
}

fn simulate_all(usual_seeds: &str, replicas: usize, with: With) {
    let seeds = std::env::var("SEEDS").unwrap_or(usual_seeds.into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range");
    let seeds = Mutex::new(first.parse::<u64>().unwrap()..end.parse().unwrap());
    let next = || seeds.lock().next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope
                .spawn(|| std::iter::from_fn(next).for_each(|seed| simulate(seed, replicas, with)));
        }
    });
}

#[test]
fn every_epoch_is_exact_and_every_answer_true_under_faults() {
    simulate_all("0..16", 3, With::default());
}

/// With one replica, every fault takes whole shards away, and indexes run up debts.
#[test]
fn losing_whole_shards_for_a_while_costs_no_right_answer() {
    simulate_all("0..8", 1, With::default());
}

#[test]
fn splits_bend_no_promise_under_faults() {
    simulate_all("0..16", 3, SPLITS);
}

/// An index may then owe changes to a shard and to its children at once.
#[test]
fn splits_of_shards_that_get_lost_cost_no_right_answer() {
    simulate_all("0..8", 1, SPLITS);
}

#[test]
fn a_write_in_rounds_shows_whole_or_not_at_all_under_faults() {
    simulate_all("0..8", 3, With { splits: false, rounds: true });
    simulate_all("8..12", 3, With { splits: true, rounds: true });
    simulate_all("12..16", 1, With { splits: false, rounds: true });
}
