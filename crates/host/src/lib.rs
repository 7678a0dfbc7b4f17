//! What a node needs from the world: tasks, peers, the wall clock, randomness and metrics.
//!
//! Code that touches the world only through a [`Host`], `tokio::time` and `tokio::sync` runs
//! unchanged over real sockets and threads ([`tcp`], [`workers`]) and in a seeded simulation
//! ([`memory`]).
//!
//! ```
//! use std::time::Duration;
//! use tributary_host::{Lane, Message, Request, memory::Network};
//!
//! #[derive(serde::Serialize, serde::Deserialize)]
//! struct Double(u32);
//! impl Message for Double {
//!     const NAME: &str = "example.double";
//!     const LANE: Lane = Lane::Data;
//! }
//! impl Request for Double {
//!     type Response = u32;
//! }
//!
//! # #[tokio::main(flavor = "current_thread", start_paused = true)] async fn main() {
//! let network = Network::new(1);
//! let (a, b) = (network.start("a:1"), network.start("b:1"));
//! b.on_request(|_from, Double(n), responder| responder.reply(2 * n));
//! assert_eq!(a.call(b.address(), Double(21), Duration::from_secs(1)).await, Ok(42));
//! # }
//! ```

mod apart;
mod boots;
mod budget;
pub mod door;
pub mod flights;
mod link;
pub mod memory;
mod message;
pub mod metrics;
mod onward;
mod peers;
mod planted;
pub mod recycling;
pub mod shared_bytes;
mod shortage;
mod squeeze;
pub mod tcp;
mod tick;
mod versions;
mod vitals;
pub mod watch;
pub mod workers;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::{BoxFuture, abortable};
use tokio::sync::oneshot;

pub use boots::Ousted;
pub use budget::Chore;
pub use futures::future::AbortHandle;
pub use message::{Address, CallError, Lane, Message, Request};
pub use metrics::{Buckets, Counter, Gauge, Histogram, MetricName, Metrics};
pub use peers::{Call, Responder};
pub use planted::Bug;
pub use shortage::Shortage;
pub use tick::{Tick, Traffic};
pub use versions::{Mismatch, Version, Versions};
pub use vitals::Vitals;

/// The part of a host that differs between production and simulation.
trait Transport: Send + Sync + 'static {
    /// Starts carrying a new outgoing link, until the link closes.
    fn connect(&self, host: &Host, link: Arc<link::Link>);
    fn spawn(&self, task: BoxFuture<'static, ()>);
    fn threads(&self) -> usize;
    fn spawn_dedicated(&self, name: &str, is_brief: bool, task: BoxFuture<'static, ()>);
    fn spawn_punctual(&self, task: BoxFuture<'static, ()>);
    /// Whether there can be a thread for [`Transport::spawn_apart`].
    fn may_set_apart(&self) -> bool {
        false
    }
    fn spawn_apart(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);
    fn hidden_work(&self) -> Duration {
        Duration::ZERO
    }
    fn shortage(&self) -> Shortage;
    fn wall_clock(&self) -> SystemTime;
    fn boot_clock(&self) -> Duration;
    fn raw_clock(&self) -> Duration;
    fn random(&self) -> u64;
    fn fail(&self, host: &Host, reason: String);
}

/// One boot of one node. Cheap to clone.
#[derive(Clone)]
pub struct Host(Arc<Inner>);

struct Inner {
    address: Address,
    transport: Box<dyn Transport>,
    peers: peers::Peers,
    boots: boots::Boots,
    speech: versions::Speech,
    budget: budget::Budget,
    metrics: Metrics,
    bug: OnceLock<Bug>,
    hang_ups: OnceLock<tokio::sync::mpsc::Sender<Address>>,
    tick: parking_lot::Mutex<Option<Tick>>,
    is_network_slow: AtomicBool,
    is_apart: AtomicBool,
    traffic: parking_lot::Mutex<Traffic>,
    started: tokio::time::Instant,
}

impl Host {
    fn new(address: Address, transport: impl Transport) -> Host {
        let metrics = Metrics::default();
        let (peers, deliver_to_self) = peers::Peers::new(&metrics);
        let host = Host(Arc::new(Inner {
            boots: boots::Boots::new(address.clone()),
            address,
            transport: Box::new(transport),
            peers,
            speech: Default::default(),
            budget: budget::Budget::new(&metrics),
            metrics,
            bug: OnceLock::new(),
            hang_ups: OnceLock::new(),
            tick: Default::default(),
            is_network_slow: false.into(),
            is_apart: false.into(),
            traffic: Default::default(),
            started: tokio::time::Instant::now(),
        }));
        host.spawn(deliver_to_self);
        host.answer_knocks();
        host
    }

    /// Where other nodes reach this one, which is also its identity.
    pub fn address(&self) -> &Address {
        &self.0.address
    }

    /// How long this process has had the address. Any that had it before had ended by then.
    pub fn uptime(&self) -> Duration {
        self.0.started.elapsed()
    }

    /// Starts a task that pauses and dies with this node. Dropping the handle does not stop it.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        let (task, handle) = abortable(task);
        self.0.transport.spawn(Box::pin(task.map(drop)));
        handle
    }

    /// How many tasks can run at once.
    pub fn threads(&self) -> usize {
        self.0.transport.threads()
    }

    /// Like [`Host::spawn`], with the task's output: `None` if the node died first.
    pub fn run<F>(&self, task: F) -> impl Future<Output = Option<F::Output>> + Send + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.spawn(async move { _ = sender.send(task.await) });
        async move { receiver.await.ok() }
    }

    /// Starts a loop that may block on the disk: on a thread of its own in production, and as a
    /// plain task in simulation.
    pub fn spawn_dedicated(&self, name: &str, task: impl Future<Output = ()> + Send + 'static) {
        self.0.transport.spawn_dedicated(name, false, Box::pin(task));
    }

    /// The same for a loop that mostly waits for the disk. Its thread interrupts a busy worker whenever it wakes.
    pub fn spawn_brief(&self, name: &str, task: impl Future<Output = ()> + Send + 'static) {
        self.0.transport.spawn_dedicated(name, true, Box::pin(task));
    }

    /// Starts a task that must not wait for others, however busy the node is. In production such tasks share
    /// one thread, with their own timers, so they must do next to nothing and wait for no lock that is held long.
    pub fn spawn_punctual(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.transport.spawn_punctual(Box::pin(task));
    }

    /// Starts the task that carries a connection.
    fn spawn_for(&self, lane: Lane, task: impl Future<Output = ()> + Send + 'static) {
        match lane {
            Lane::Lease => self.spawn_punctual(task),
            _ if lane.is_apart() => self.0.transport.spawn_apart(Box::pin(task)),
            _ => drop(self.spawn(task)),
        }
    }

    /// Runs blocking work off the threads that serve requests. Never returns if the node dies.
    pub async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.0.transport.spawn_blocking(Box::new(move || _ = sender.send(work())));
        match receiver.await {
            Ok(output) => output,
            Err(_) => std::future::pending().await,
        }
    }

    /// How long a piece of work takes beyond what the clock shows. That is nothing in production,
    /// but a simulation's clock stands still while a task runs.
    pub fn hidden_work(&self) -> Duration {
        self.0.transport.hidden_work()
    }

    /// The time of day, which may differ between nodes and jump. Durations use `tokio::time`.
    pub fn wall_clock(&self) -> SystemTime {
        self.0.transport.wall_clock()
    }

    /// The time since the machine started. Unlike `tokio::time`, it runs on while the machine is suspended.
    #[inline]
    pub fn boot_clock(&self) -> Duration {
        self.0.transport.boot_clock()
    }

    /// That clock, and one that no time daemon steers, at the same moment to within a few microseconds.
    pub fn clocks(&self) -> (Duration, Duration) {
        let read = |_| {
            let (before, raw) = (self.boot_clock(), self.0.transport.raw_clock());
            (self.boot_clock() - before, (before, raw))
        };
        // The thread may lose its core between two readings, but hardly in each of several tries.
        (1..3).map(read).fold(read(0), Ord::min).1
    }

    /// Random bits: unguessable in production, drawn from the seed in simulation.
    pub fn random(&self) -> u64 {
        self.0.transport.random()
    }

    /// This node's own, even where many nodes share a process.
    pub fn metrics(&self) -> &Metrics {
        &self.0.metrics
    }

    /// Stops the node at once, as a crash would. In simulation this returns, and the calling task
    /// is dropped at its next suspension; nothing that it sends meanwhile leaves the node.
    pub fn fail(&self, reason: impl std::fmt::Display) {
        tracing::error!(node = %self.address(), %reason, "stopping");
        self.0.transport.fail(self, reason.to_string());
    }
}

impl std::fmt::Debug for Host {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Host({})", self.address())
    }
}
