//! The lease: why a read on any node shows every write that has been acknowledged.
//!
//! A node answers by itself only while it holds a lease, and an epoch settles only once each node shows
//! it or can hold none. The sequencer's voters keep the leases, so they outlast an election.
//!
//! | part | where it runs | what it does |
//! | --- | --- | --- |
//! | [`holders`] | the root | makes the *roll* of who may hold one, and says which epoch has settled |
//! | [`register`] | each voter | extends the leases of those on the roll, and says how long the others' have left |
//! | [`renewal`] | each node | asks a majority of the voters to extend its own |
//! | [`Lease`] | each node | what a read checks, and how it does without |
//!
//! To settle an epoch without a node, the root has a majority note a roll that lacks it, and waits for as
//! long as they say. Every lease was extended by one of that majority. If that was before the note, the
//! lease has run out, since it counts from when the node asked. If it was after, the node was on a later
//! roll, and the voter made sure that it showed what had settled in between.
//!
//! Invariant: while clocks' rates differ by less than one part in [`DRIFT`], a node that holds a lease
//! shows every epoch that has settled. Nothing but that freshness rests on a clock.

pub(crate) mod holders;
pub(crate) mod register;
pub(crate) mod renewal;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::sleep;
use tributary_host::{Bug, Counter, Host};

use crate::Unreachable;
use crate::node::Node;
use crate::relay::{CUT_OFF, HEARTBEAT};

/// Writes wait this long for a node that has failed, and a node that stalls for less loses nothing.
pub(crate) const LEASE: Duration = Duration::from_millis(250);
/// Two renewals in a row may fail.
const RENEWAL: Duration = Duration::from_millis(80);
/// A node gives up one part in this many of its lease.
const DRIFT: u32 = 50;
/// A node without a lease asks the root after this long, even if no read does.
const LONGEST_QUIET: Duration = Duration::from_millis(300);

/// A length of time, or a reading of [`Host::boot_clock`], that is shared without a lock.
#[derive(Default)]
struct Time(AtomicU64);

impl Time {
    #[inline]
    fn get(&self) -> Duration {
        Duration::from_nanos(self.0.load(Acquire))
    }

    fn raise(&self, time: Duration) {
        self.0.fetch_max(time.as_nanos() as u64, Release);
    }
}

/// This node's own.
pub(crate) struct Lease {
    host: Host,
    until: Time,
    /// This node shows every epoch that had settled by then, by the root's word.
    assured: Time,
    /// For how long it has run with neither. A pause does not count, since it says nothing of the others.
    adrift: Time,
    changed: Notify,
    should_ask: Notify,
    questions: Counter,
}

impl Lease {
    pub fn new(host: Host) -> Lease {
        let help = "Times that this node had no lease, and asked the sequencer what has settled.";
        let questions = host.metrics().counter("tributary_lease_questions_total", help);
        let (until, assured, adrift, changed, should_ask) = Default::default();
        Lease { host, until, assured, adrift, changed, should_ask, questions }
    }

    /// It reads the clock, since a flag that a timer clears would still be set when a node wakes.
    #[inline]
    pub fn is_held(&self) -> bool {
        self.host.boot_clock() < self.until.get() || self.host.has_bug(Bug::LeaseNeverRunsOut)
    }

    /// See [`Cluster::staleness`](crate::Cluster::staleness).
    pub fn staleness(&self) -> Duration {
        self.host.boot_clock().saturating_sub(self.until.get().max(self.assured.get()))
    }

    /// Whether it has tried for so long that a read need not.
    pub fn is_adrift(&self) -> bool {
        self.adrift.get() >= CUT_OFF - LEASE
    }

    /// A majority has extended it, none of them before `asked`.
    fn extend(&self, asked: Duration) {
        let start = match self.host.has_bug(Bug::LeaseRunsFromAnswer) {
            true => self.host.boot_clock(),
            false => asked,
        };
        self.until.raise(start + LEASE - LEASE / DRIFT);
        self.note_running(Duration::ZERO);
    }

    /// The node has run for `time` more.
    fn note_running(&self, time: Duration) {
        if self.is_held() {
            self.adrift.0.store(0, Relaxed);
        } else {
            self.adrift.0.fetch_add(time.as_nanos() as u64, Relaxed);
        }
        if self.adrift.get() >= LONGEST_QUIET {
            self.should_ask.notify_one();
        }
        self.changed.notify_waiters();
    }

    /// Returns once the lease is held, or there is no hope.
    async fn outcome(&self) -> Result<(), Unreachable> {
        loop {
            let changed = self.changed.notified();
            if self.is_held() {
                return Ok(());
            } else if self.is_adrift() {
                return Err(Unreachable);
            }
            changed.await;
        }
    }
}

/// See [`Cluster::assure`](crate::Cluster::assure).
pub(crate) async fn assure(node: &Node) -> Result<(), Unreachable> {
    tokio::select! {
        biased;
        outcome = node.lease.outcome() => outcome,
        () = ask_root(node) => Ok(()),
    }
}

/// Raises the floor to what has settled. The answer goes through the sequencer's log, since a root that
/// has been replaced would not know what its successor has let settle.
async fn ask_root(node: &Node) {
    node.lease.questions.increment();
    loop {
        let asked = node.host.boot_clock();
        if let Ok(confirmed) = node.confirmations.next().await {
            node.obtain(&confirmed.leader, confirmed.floor).await;
            node.raise_floor(confirmed.floor);
            node.lease.assured.raise(asked);
            return node.lease.adrift.0.store(0, Relaxed);
        }
        // A node that has just woken takes itself to be cut off until it has read its sockets.
        sleep(HEARTBEAT / 10).await;
    }
}

/// Tells a node that is only slow from one that is cut off, whether or not anyone reads there.
pub(crate) async fn keep_asking(node: Arc<Node>) {
    loop {
        node.lease.should_ask.notified().await;
        if node.lease.adrift.get() >= LONGEST_QUIET {
            ask_root(&node).await;
        }
    }
}
