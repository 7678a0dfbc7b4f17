//! A seeded network in memory, whose nodes can be cut off, paused and killed.
//!
//! Invariant: on a current-thread runtime with paused time, the same seed and the same calls give
//! the same run. Messages are encoded as they are for TCP. Unlike TCP, a connection may lose and
//! reorder single messages, since callers must cope with that across reconnections anyway.

mod clock;
mod process;
mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, Sleep};

use crate::link::Link;
use crate::{Address, Host, Lane, Shortage, Transport};
use clock::Clock;
use process::Process;

/// What the network does to each message. Tokio rounds delays up to whole milliseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub delay: Duration,
    /// A random extra delay of up to this much, which reorders messages.
    pub jitter: Duration,
    /// The probability that a message is lost.
    pub loss: f64,
    /// The probability that a one-way message or a response arrives twice. Requests never do.
    pub duplication: f64,
}

/// How often a task that is woken has to wait for a core, and for how long at most. Without this,
/// whatever a node does between two timers or messages always happens in one order.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stalls {
    pub probability: f64,
    pub longest: Duration,
    /// See [`Host::hidden_work`].
    pub work: Duration,
}

/// Starts out perfect: nothing is delayed or lost.
#[derive(Clone)]
pub struct Network(Arc<Mutex<State>>);

struct State {
    rng: StdRng,
    started: Instant,
    nodes: BTreeMap<Address, (Host, Arc<Process>)>,
    stalls: Stalls,
    starved: BTreeMap<Address, (Shortage, Stalls)>,
    byte_time: Duration,
    narrow: BTreeMap<(Address, Address), wire::Narrow>,
    conditions: Conditions,
    link_conditions: BTreeMap<(Address, Address), Conditions>,
    cut: BTreeSet<(Address, Address)>,
    isolated: BTreeSet<Address>,
    spared: Option<Lane>,
    clock_offsets: BTreeMap<Address, i64>,
    clocks: BTreeMap<Address, Arc<Mutex<Clock>>>,
    /// Draws those, and nothing else.
    clockmaker: StdRng,
    failures: Vec<(Address, String)>,
}

impl Network {
    /// The seed decides every delay and loss, and each node's random numbers and clock.
    pub fn new(seed: u64) -> Network {
        Network(Arc::new(Mutex::new(State {
            rng: StdRng::seed_from_u64(seed),
            started: Instant::now(),
            nodes: BTreeMap::new(),
            stalls: Stalls::default(),
            starved: BTreeMap::new(),
            byte_time: Duration::ZERO,
            narrow: BTreeMap::new(),
            conditions: Conditions::default(),
            link_conditions: BTreeMap::new(),
            cut: BTreeSet::new(),
            isolated: BTreeSet::new(),
            spared: None,
            clock_offsets: BTreeMap::new(),
            clocks: BTreeMap::new(),
            clockmaker: StdRng::seed_from_u64(!seed),
            failures: Vec::new(),
        })))
    }

    /// Boots a node, first killing any that has this address.
    pub fn start(&self, address: impl Into<Address>) -> Host {
        let address = address.into();
        self.kill(&address);
        let process = Arc::new(Process::default());
        let (network, clock) = (self.clone(), self.clock_at(&address));
        let transport =
            Memory { network, address: address.clone(), process: process.clone(), clock };
        let host = Host::new(address.clone(), transport);
        self.0.lock().nodes.insert(address, (host.clone(), process));
        host
    }

    /// None of the node's tasks is polled again, and peers that can reach it see their connections
    /// reset. The tasks are dropped when the runtime next gets to them.
    pub fn kill(&self, address: &Address) {
        let node = self.0.lock().nodes.remove(address);
        if let Some((host, process)) = node {
            process.kill();
            host.0.peers.stop();
            host.metrics().forget_computed();
        }
    }

    /// Kills every node. Nodes and their network refer to each other, and are freed only by this.
    pub fn shut_down(&self) {
        let addresses: Vec<_> = self.0.lock().nodes.keys().cloned().collect();
        addresses.iter().for_each(|address| self.kill(address));
    }

    /// Whether it has been started, and not killed since.
    pub fn is_running(&self, address: &Address) -> bool {
        self.0.lock().nodes.contains_key(address)
    }

    /// Freezes the node's tasks, as `SIGSTOP` would. Time passes, and messages for it queue up.
    pub fn pause(&self, address: &Address) {
        self.set_paused(address, true);
    }

    /// Ends a pause.
    pub fn resume(&self, address: &Address) {
        self.set_paused(address, false);
    }

    fn set_paused(&self, address: &Address, paused: bool) {
        if let Some((_, process)) = self.0.lock().nodes.get(address) {
            process.set_paused(paused);
        }
    }

    /// Silently drops what `from` sends to `to`, but not the reverse.
    pub fn cut_one_way(&self, from: &Address, to: &Address) {
        self.0.lock().cut.insert((from.clone(), to.clone()));
    }

    /// Cuts every link between the two sides, in addition to earlier cuts.
    pub fn partition(&self, one_side: &[Address], other_side: &[Address]) {
        for a in one_side {
            for b in other_side {
                self.cut_one_way(a, b);
                self.cut_one_way(b, a);
            }
        }
    }

    /// Cuts an address off from all others.
    pub fn isolate(&self, address: &Address) {
        self.0.lock().isolated.insert(address.clone());
    }

    /// Cuts, and the conditions of single links, leave this lane alone. They then stand for a fault of the other
    /// connections, or of the threads that serve them.
    pub fn spare(&self, lane: Option<Lane>) {
        self.0.lock().spared = lane;
    }

    /// Ends all cuts. Conditions stay.
    pub fn heal(&self) {
        let mut state = self.0.lock();
        state.cut.clear();
        state.isolated.clear();
    }

    /// Applies to every link, replacing what was set for single links.
    pub fn set_conditions(&self, conditions: Conditions) {
        let mut state = self.0.lock();
        state.conditions = conditions;
        state.link_conditions.clear();
    }

    /// For one direction of one link, in place of the network's.
    pub fn set_link_conditions(&self, from: &Address, to: &Address, conditions: Conditions) {
        self.0.lock().link_conditions.insert((from.clone(), to.clone()), conditions);
    }

    /// Every message is delayed by this much more for each of its bytes. It holds up no other.
    pub fn set_byte_time(&self, time: Duration) {
        self.0.lock().byte_time = time;
    }

    /// Each connection in that direction takes this long over a byte, and a message waits for those before it.
    /// With zero it is wide again, and what was waiting arrives.
    pub fn narrow_link(&self, from: &Address, to: &Address, byte_time: Duration) {
        let (narrow, ends) = (&mut self.0.lock().narrow, (from.clone(), to.clone()));
        match byte_time.is_zero() {
            true => narrow.remove(&ends).into_iter().for_each(wire::Narrow::widen),
            false => narrow.entry(ends).or_default().byte_time = byte_time,
        }
    }

    /// Applies to the tasks of every node, but for the [punctual](Host::spawn_punctual) ones.
    pub fn set_stalls(&self, stalls: Stalls) {
        self.0.lock().stalls = stalls;
    }

    /// Has other processes take cores from one node: its kernel says so, and its tasks stall in place of the network's way.
    pub fn starve(&self, address: &Address, how: Option<(Shortage, Stalls)>) {
        let starved = &mut self.0.lock().starved;
        starved.remove(address);
        starved.extend(how.map(|how| (address.clone(), how)));
    }

    /// Shifts the wall clock at an address, across restarts.
    pub fn set_clock_offset(&self, address: &Address, millis: i64) {
        self.0.lock().clock_offsets.insert(address.clone(), millis);
    }

    /// Has the [boot clock](Host::boot_clock) at an address run so many millionths fast: by its crystal, and by a time daemon.
    pub fn set_clock_rates(&self, address: &Address, rates: [i64; 2]) {
        self.clock_at(address).lock().set_rates(rates);
    }

    fn clock_at(&self, address: &Address) -> Arc<Mutex<Clock>> {
        let State { clocks, clockmaker, .. } = &mut *self.0.lock();
        let new = || Arc::new(Mutex::new(Clock::new(clockmaker.random())));
        clocks.entry(address.clone()).or_insert_with(new).clone()
    }

    /// The nodes that have called [`Host::fail`] or had a task panic, and why.
    pub fn failures(&self) -> Vec<(Address, String)> {
        self.0.lock().failures.clone()
    }

    /// Like [`Network::failures`], for a test that expects them. They are then forgotten.
    pub fn take_failures(&self) -> Vec<(Address, String)> {
        std::mem::take(&mut self.0.lock().failures)
    }

    /// The conditions from one node to another, unless they are cut apart.
    fn route(&self, from: &Address, to: &Address, lane: Lane) -> Option<Conditions> {
        let state = self.0.lock();
        if state.spared == Some(lane) {
            return Some(state.conditions);
        }
        let pair = (from.clone(), to.clone());
        if state.cut.contains(&pair) || state.isolated.contains(from) || state.isolated.contains(to)
        {
            return None;
        }
        Some(*state.link_conditions.get(&pair).unwrap_or(&state.conditions))
    }

    fn fraction(&self) -> f64 {
        self.0.lock().rng.random()
    }

    fn with_stalls(
        self,
        address: Address,
        mut task: BoxFuture<'static, ()>,
    ) -> impl Future<Output = ()> {
        let mut stall: Option<Pin<Box<Sleep>>> = None;
        std::future::poll_fn(move |context| {
            let state = self.0.lock();
            let Stalls { probability, longest, .. } =
                state.starved.get(&address).map_or(state.stalls, |it| it.1);
            drop(state);
            if stall.is_none() && probability > 0.0 && self.fraction() < probability {
                stall = Some(Box::pin(tokio::time::sleep(longest.mul_f64(self.fraction()))));
            }
            if let Some(sleep) = &mut stall {
                std::task::ready!(sleep.as_mut().poll(context));
                stall = None;
            }
            task.as_mut().poll(context)
        })
    }

    fn host_at(&self, address: &Address) -> Option<Host> {
        self.0.lock().nodes.get(address).map(|(host, _)| host.clone())
    }
}

struct Memory {
    network: Network,
    address: Address,
    process: Arc<Process>,
    clock: Arc<Mutex<Clock>>,
}

impl Transport for Memory {
    fn connect(&self, host: &Host, link: Arc<Link>) {
        wire::dial(&self.network, host, link);
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.spawn_punctual(Box::pin(self.network.clone().with_stalls(self.address.clone(), task)));
    }

    fn spawn_punctual(&self, task: BoxFuture<'static, ()>) {
        let (network, address) = (self.network.clone(), self.address.clone());
        self.process.spawn(Box::pin(async move {
            // The runtime would swallow it, and a test pass that should not.
            if AssertUnwindSafe(task).catch_unwind().await.is_err() {
                network.0.lock().failures.push((address, "a task panicked".into()));
            }
        }));
    }

    fn threads(&self) -> usize {
        tokio::runtime::Handle::current().metrics().num_workers()
    }

    fn spawn_dedicated(&self, _name: &str, _is_brief: bool, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(Box::pin(async move { work() }));
    }

    fn hidden_work(&self) -> Duration {
        self.network.0.lock().stalls.work
    }

    fn shortage(&self) -> Shortage {
        self.network.0.lock().starved.get(&self.address).map(|it| it.0).unwrap_or_default()
    }

    fn wall_clock(&self) -> SystemTime {
        /// Any fixed date would do. Simulated clocks start here so that a seed replays.
        const START_MILLIS: u64 = 1_700_000_000_000;
        let state = self.network.0.lock();
        let offset = state.clock_offsets.get(&self.address).copied().unwrap_or(0);
        let start = Duration::from_millis(START_MILLIS.saturating_add_signed(offset));
        SystemTime::UNIX_EPOCH + start + state.started.elapsed()
    }

    fn boot_clock(&self) -> Duration {
        self.clock.lock().read()[0]
    }

    fn raw_clock(&self) -> Duration {
        self.clock.lock().read()[1]
    }

    fn random(&self) -> u64 {
        self.network.0.lock().rng.random()
    }

    fn fail(&self, host: &Host, reason: String) {
        // A boot that is already dead must not take its successor with it.
        if !self.process.is_dead() {
            self.network.0.lock().failures.push((host.address().clone(), reason));
            self.network.kill(host.address());
        }
    }
}
