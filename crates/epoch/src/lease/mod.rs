//! The lease: why a read on any node shows every write that has been acknowledged.
//!
//! A node answers by itself only while it holds a lease or a [word](crate::schedule), and an epoch settles only once
//! each node shows it or can hold no lease. The sequencer's voters keep the leases, so they outlast an election.
//!
//! | part | where it runs | what it does |
//! | --- | --- | --- |
//! | [`holders`] | the root | makes the *roll* of who may hold one, and says which epoch is ready to settle |
//! | [`bars`] | the root | keeps those off it who have held up a large cluster |
//! | [`register`] | each voter | extends the leases of those on the roll, and says how long the others' have left |
//! | [`motion`] | three voters | agree on what has settled, without a call of the roll |
//! | [`renewal`] | each node | asks a majority of the voters to extend its own |
//! | [`length`] | each node | says for how long, by the tick and the network's delay |
//! | [`Lease`] | each node | what a read checks |
//! | [`ground`] | a node without one, or with a read that is held | says what a read may show |
//! | [`canvass`] | the same | asks the voters what has settled |
//! | [`aside`] | a node that would hold writes up | asks to do without one |
//!
//! To settle an epoch without a node, the root has a majority note a roll that lacks it, and waits for as
//! long as they say. Every lease was extended by one of that majority. If that was before the note, the
//! lease has run out, since it counts from when the node asked. If it was after, the node was on a later
//! roll, and the voter made sure that it showed what had settled in between.
//!
//! Invariant: while clocks' rates differ by less than one part in [`DRIFT`], a node that holds a lease
//! shows every epoch that has settled. Nothing but that freshness rests on a clock.

pub(crate) mod aside;
pub(crate) mod bars;
pub(crate) mod canvass;
pub(crate) mod catalogs;
pub(crate) mod distance;
pub(crate) mod ground;
pub(crate) mod holders;
pub(crate) mod length;
pub(crate) mod motion;
pub(crate) mod register;
pub(crate) mod renewal;
pub(crate) mod rolls;

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use arc_swap::ArcSwap;
use tokio::sync::Notify;
use tributary_host::{Bug, Counter, Host};

use crate::questions::Questions;
use crate::relay::CUT_OFF;
use crate::relay::messages::NodeSet;
use crate::{Epoch, NodeId, Unreachable};

/// The shortest and usual [`length`]. Writes wait this long for a node that has failed, and a node that stalls for less loses nothing.
pub const LEASE: Duration = Duration::from_millis(250);
/// Two renewals in a row may fail.
const RENEWAL: Duration = Duration::from_millis(80);
/// A node gives up one part in this many of its lease.
pub(crate) const DRIFT: u32 = 50;
/// A node without a lease asks the voters after this long, even if no read does.
const LONGEST_QUIET: Duration = Duration::from_millis(300);

/// So long on this node's clock is no longer than `time` on another's.
pub(crate) fn at_most(time: Duration) -> Duration {
    time - time / DRIFT
}

/// And this is no shorter.
pub(crate) fn at_least(time: Duration) -> Duration {
    time + time / (DRIFT - 1)
}

/// A length of time, or a reading of [`Host::boot_clock`], that is shared without a lock.
#[derive(Default)]
pub(crate) struct Time(AtomicU64);

impl Time {
    pub const NEVER: Duration = Duration::from_nanos(u64::MAX);

    #[inline]
    pub fn get(&self) -> Duration {
        Duration::from_nanos(self.0.load(Acquire))
    }

    pub fn set(&self, time: Duration) {
        self.0.store(time.as_nanos() as u64, Release);
    }

    pub fn raise(&self, time: Duration) {
        self.0.fetch_max(time.as_nanos() as u64, Release);
    }
}

/// This node's own.
pub(crate) struct Lease {
    host: Host,
    until: Time,
    /// What it last asked for, which also sets how patient the node is with the network.
    length: Time,
    /// How long a majority of the voters usually take to answer.
    round_trip: Time,
    /// This node shows every epoch that had settled by then, or will have, as the voters or a word have said.
    assured: Time,
    /// For how long it has run with neither. A pause does not count, since it says nothing of the others.
    adrift: Time,
    is_leaving: AtomicBool,
    /// See [`distance`].
    is_far: AtomicBool,
    is_timing_links: AtomicBool,
    /// See [`register::Extension::present`].
    present: ArcSwap<NodeSet>,
    changed: Notify,
    should_ask: Notify,
    /// See [`canvass`].
    questions: Questions<Epoch>,
    /// The latest answer to those.
    ground: AtomicU64,
    asked: Counter,
}

impl Lease {
    pub fn new(host: Host) -> Lease {
        let help = "Times that this node had no lease, and asked the voters what has settled.";
        let asked = host.metrics().counter("tributary_lease_questions_total", help);
        let (until, length, assured, adrift, changed, should_ask) = Default::default();
        Lease {
            host,
            until,
            length,
            round_trip: Time::default(),
            assured,
            adrift,
            is_leaving: false.into(),
            is_far: false.into(),
            is_timing_links: false.into(),
            present: ArcSwap::default(),
            changed,
            should_ask,
            questions: Questions::new(),
            ground: 0.into(),
            asked,
        }
    }

    /// It reads the clock, since a flag that a timer clears would still be set when a node wakes.
    #[inline]
    pub fn is_held(&self) -> bool {
        self.is_held_at(self.host.boot_clock())
    }

    #[inline]
    fn is_held_at(&self, now: Duration) -> bool {
        now < self.until.get() || self.host.has_bug(Bug::LeaseNeverRunsOut)
    }

    pub fn left(&self) -> Duration {
        self.until.get().saturating_sub(self.host.boot_clock())
    }

    /// See [`Cluster::staleness`](crate::Cluster::staleness).
    pub fn staleness(&self) -> Duration {
        self.host.boot_clock().saturating_sub(self.until.get().max(self.assured.get()))
    }

    /// Whether the node has begun to [stand aside](aside::leave) for good.
    pub fn is_leaving(&self) -> bool {
        self.is_leaving.load(Relaxed)
    }

    /// Whether it has tried for so long that a read need not.
    pub fn is_adrift(&self) -> bool {
        self.adrift.get() >= CUT_OFF - LEASE
    }

    /// See [`Cluster::is_present`](crate::Cluster::is_present).
    pub fn is_present(&self, node: NodeId) -> bool {
        self.present.load().contains(node)
    }

    pub fn length(&self) -> Duration {
        self.length.get().max(LEASE)
    }

    /// A majority has extended it by at least `length`, none of them before `asked`.
    fn extend(&self, asked: Duration, length: Duration) {
        let start = match self.host.has_bug(Bug::LeaseRunsFromAnswer) {
            true => self.host.boot_clock(),
            false => asked,
        };
        self.until.raise(start + at_most(length));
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

    /// This node now shows all that settles before `time`.
    pub fn note_assured(&self, time: Duration) {
        self.assured.raise(time);
        self.adrift.0.store(0, Relaxed);
    }

    /// Waits until it is held, unless the node is adrift first.
    async fn regained(&self) -> Result<(), Unreachable> {
        loop {
            self.until(|it| it.is_held() || it.is_adrift()).await;
            if self.is_held() {
                return Ok(());
            } else if self.is_adrift() {
                return Err(Unreachable);
            }
        }
    }

    async fn until(&self, is_so: fn(&Lease) -> bool) {
        loop {
            let changed = self.changed.notified();
            if is_so(self) {
                return;
            }
            changed.await;
        }
    }
}
