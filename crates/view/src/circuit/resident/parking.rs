//! Whether a resident result may be read, or has changes that were put off until someone wants it.
//!
//! A result is *parked* in one of two ways. The maintainer may mark it. Or a key that it reads with
//! a [crowd](crate::circuit::maintain) of others may have changed: then nobody has visited the result, and
//! it is the reader who notices.
//!
//! Invariant: a result is parked before `done` passes a change that it lacks, and stays so until
//! `done` has reached the step that applied it.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use tributary_epoch::Epoch;

use crate::circuit::dataflow::Listing;

/// The last epoch at which a crowd's key changed.
pub type Signal = Arc<AtomicU64>;

/// Set once all the results that share it have been evicted together.
pub type Doom = Arc<AtomicBool>;

/// A listing that is exact at an epoch by itself, as a fill's is.
pub type CaughtUp = (Epoch, Arc<Listing>);

/// Time, in quarters of a second. A hit reads no finer clock.
#[derive(Clone, Copy)]
pub struct Quarter(pub u32);

impl Quarter {
    pub const LENGTH: Duration = Duration::from_millis(250);
}

#[derive(Default)]
pub struct Parking {
    doom: Doom,
    last_read: AtomicU32,
    is_marked: AtomicBool,
    is_wanted: AtomicBool,
    /// Zero unless it is being caught up while epochs go on without it. Then, in microseconds, how
    /// long it is better to wait for that than to fill it.
    worth_waiting: AtomicU64,
    is_evicted: AtomicBool,
    is_spoiled: AtomicBool,
    /// Spares most hits a look at `signals`.
    is_in_crowds: AtomicBool,
    signals: ArcSwapOption<Vec<Signal>>,
    /// It has been given its crowds' changes through this epoch.
    heard: AtomicU64,
    caught_up: ArcSwapOption<CaughtUp>,
}

impl Parking {
    pub fn new(doom: Doom, Quarter(now): Quarter) -> Self {
        Self { doom, last_read: now.into(), ..Self::default() }
    }

    /// Returns whether that is the first of this quarter.
    pub fn note_read(&self, Quarter(now): Quarter) -> bool {
        self.last_read.load(Relaxed) < now && self.last_read.fetch_max(now, Relaxed) < now
    }

    /// Whether it may have been read in the last second. A write does not leave such a result behind.
    pub fn is_in_demand(&self, Quarter(now): Quarter) -> bool {
        now.saturating_sub(self.last_read.load(Relaxed)) <= 4
    }

    pub fn is_in_crowds(&self) -> bool {
        self.is_in_crowds.load(SeqCst)
    }

    /// A dead result takes no more changes, so it counts as parked for good, and as evicted.
    pub fn is_dead(&self) -> bool {
        self.doom.load(SeqCst)
    }

    /// The maintainer marks a result before it moves `heard`, so the mark must be read last.
    pub fn is_parked(&self) -> bool {
        self.has_signal() || self.is_marked.load(SeqCst) || self.is_dead()
    }

    /// Whether one of its crowds has had a change that it lacks.
    pub fn has_signal(&self) -> bool {
        if !self.is_in_crowds() {
            return false;
        }
        let (heard, signals) = (self.heard.load(SeqCst), self.signals.load());
        signals.iter().flat_map(|all| all.iter()).any(|signal| signal.load(SeqCst) > heard)
    }

    pub fn mark(&self) {
        self.is_marked.store(true, SeqCst);
    }

    pub fn unmark(&self) {
        self.is_wanted.store(false, SeqCst);
        self.is_marked.store(false, SeqCst);
        if self.caught_up.load().is_some() {
            self.caught_up.store(None);
        }
    }

    pub fn set_heard(&self, epoch: Epoch) {
        self.heard.store(epoch.0, SeqCst);
    }

    pub fn set_signals(&self, signals: Vec<Signal>) {
        let is_in_crowds = !signals.is_empty();
        self.signals.store(is_in_crowds.then(|| Arc::new(signals)));
        self.is_in_crowds.store(is_in_crowds, SeqCst);
    }

    /// Returns whether it was not wanted already.
    pub fn want(&self) -> bool {
        !self.is_wanted.swap(true, SeqCst)
    }

    pub fn is_wanted(&self) -> bool {
        self.is_wanted.load(SeqCst)
    }

    /// If a job is out for it, how long a reader should wait for that.
    pub fn away(&self) -> Option<Duration> {
        Some(Duration::from_micros(self.worth_waiting.load(SeqCst))).filter(|it| !it.is_zero())
    }

    pub fn set_away(&self, worth_waiting: Option<Duration>) {
        self.worth_waiting.store(worth_waiting.map_or(0, |it| it.as_micros() as u64 + 1), SeqCst);
        self.is_wanted.store(false, SeqCst);
    }

    /// A reader could make no answer of it, or has made a page that takes its place. Whoever wants it next has it evicted.
    pub fn spoil(&self) {
        self.is_spoiled.store(true, SeqCst);
        self.mark();
    }

    pub fn is_spoiled(&self) -> bool {
        self.is_spoiled.load(SeqCst)
    }

    pub fn is_evicted(&self) -> bool {
        self.is_evicted.load(SeqCst) || self.is_dead()
    }

    pub fn set_evicted(&self) {
        self.is_evicted.store(true, SeqCst);
    }

    /// A result that is slower than its changes is never unparked, but each time that it has caught
    /// up with some epoch, that is good enough for the readers who came before.
    pub fn hand_out(&self, caught_up: CaughtUp) {
        self.caught_up.store(Some(Arc::new(caught_up)));
    }

    pub fn handed_out(&self, at_least: Epoch) -> Option<CaughtUp> {
        self.caught_up.load().as_deref().filter(|(epoch, _)| *epoch >= at_least).cloned()
    }
}
