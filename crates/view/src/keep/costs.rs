//! What fills and steps cost on this node, as reckoned from counts and from the clock.
//!
//! Invariant: no answer depends on these figures, so racing updates may be lost.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::task::Context;
use std::time::Duration;

use tokio::time::Instant;
use tributary_value::meter;

use crate::keep::policy::{POPULAR, SATURATED};

/// Of the meter's, for a direct fill: some thousands of rows, or two milliseconds of expressions.
pub const MOST_DIRECT_STEPS: u64 = 1 << 21;

/// However cheap its direct fills are, a key has a chance to be kept after so many.
const MOST_DIRECT_READS: u8 = 32;

/// What a miss takes outside its fill, in microseconds.
const AROUND_A_FILL: f32 = 16.0;

/// The meter's steps tell a fill's time to within this factor.
const USUAL_SPREAD: f32 = 4.0;

/// What a read of a key costs if it is not resident here, in microseconds. It is reckoned from counts, which unlike one
/// fill's time do not depend on luck.
#[derive(Clone, Copy, Debug, Default)]
pub struct Saving(f32);

impl Saving {
    /// For the key's owner, which would have to fill it.
    pub fn of_fill(lookups: usize, bytes_read: usize) -> Self {
        // The first few lookups go to different shards, and find their code and data cold.
        let first = lookups.min(12) as f32;
        Self(AROUND_A_FILL + 6.0 * first + 1.2 * lookups as f32 + bytes_read as f32 / 400.0)
    }

    /// For a node that would have to run its program, at this `price`.
    pub fn of_program(Price(price): Price) -> Self {
        Self(price)
    }

    /// For any other node, which would have to ask the owner.
    pub fn of_hop(reply_bytes: usize) -> Self {
        Self(28.0 + reply_bytes as f32 / 1000.0)
    }

    /// Past the first lookups, which a fill makes however short its list is.
    fn of_part(lookups: usize, bytes_read: usize) -> Self {
        Self(Self::of_fill(100 + lookups, bytes_read).0 - Self::of_fill(100, 0).0)
    }

    /// Whether it is far more than any bookkeeping that could spare a second such fill.
    pub fn is_costly(self) -> bool {
        self.0 > 10.0 * Self::of_hop(0).0
    }

    /// What is left for each of so many `reads` after so many `steps` at a `price` each. A result
    /// that is not read is not stepped, so no more steps count than reads.
    pub fn less_upkeep(self, reads: u8, steps: u8, price: Price) -> Self {
        let share = (f32::from(steps) / f32::from(reads.max(1))).min(1.0);
        Self((self.0 - share * price.0).max(self.0 / 16.0))
    }

    pub fn price(self) -> Price {
        Price(self.0)
    }

    /// A count that may have saturated since it was halved could stand for any number, so it counts for far more.
    pub fn score(self, reads: u8, bytes: usize) -> f32 {
        (f32::from(reads) + if reads >= SATURATED { 4096.0 } else { 0.25 }) * self.0 / bytes as f32
    }
}

/// Microseconds of this node's CPU.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Price(pub f32);

impl Price {
    pub fn time(self) -> Duration {
        Duration::from_micros(self.0 as u64)
    }
}

/// What some work took while it was not waiting.
#[derive(Clone, Copy, Default)]
pub struct Took {
    time: Duration,
    /// The meter's.
    pub steps: u64,
}

impl Took {
    pub fn by<T>(work: impl FnOnce() -> T) -> (T, Self) {
        let (started, taken) = (Instant::now(), meter::taken());
        (work(), Self { time: started.elapsed(), steps: meter::taken() - taken })
    }

    pub fn time(self) -> Duration {
        self.time
    }

    /// A simulation's clock stands still while anything runs, so there each step is taken for a nanosecond.
    pub fn price(self) -> Price {
        Price(
            if self.time.is_zero() { self.steps } else { self.time.as_nanos() as u64 } as f32
                / 1000.0,
        )
    }
}

pub async fn timed<T>(work: impl Future<Output = T>) -> (T, Took) {
    let (mut work, mut took) = (pin!(work), Took::default());
    let turn = |context: &mut Context| {
        let (poll, turn) = Took::by(|| work.as_mut().poll(context));
        took = Took { time: took.time + turn.time, steps: took.steps + turn.steps };
        poll
    };
    (poll_fn(turn).await, took)
}

/// What a cache's changes cost on this node.
#[derive(Default)]
pub struct Upkeep {
    /// For one result to take one changed row.
    typical: Average,
    spent_nanos: AtomicU64,
    /// Of the changes that its pages' readers have met, the share that took a run and not just a patch.
    rerun_share: Average,
}

impl Upkeep {
    /// None until some result has been stepped.
    pub fn typical(&self) -> Option<Price> {
        Some(Price(self.typical.get())).filter(|price| price.0 > 0.0)
    }

    /// Whether a run of the program at this `price` is the cheaper way to take a change. A step also has to wake the
    /// maintainer, and is taken for changes that nobody reads, and for those that a patch would do for.
    pub fn exceeds(&self, price: Price) -> bool {
        let (around, share) =
            (Saving::of_hop(0).0, Some(self.rerun_share.get()).filter(|it| *it > 0.0));
        price.0 * share.unwrap_or(1.0)
            <= 2.0 * (around + self.typical().map_or(around, |step| step.0))
    }

    pub fn record_change(&self, took_a_run: bool) {
        self.rerun_share.record(if took_a_run { 1.0 } else { 0.01 });
    }

    pub fn record(&self, spent: Price, typical: Option<Price>) {
        self.spent_nanos.fetch_add((spent.0 * 1000.0) as u64, Relaxed);
        typical.into_iter().for_each(|price| self.typical.record(price.0));
    }

    pub fn spent(&self) -> Duration {
        Duration::from_nanos(self.spent_nanos.load(Relaxed))
    }
}

/// Moving averages of what a cache's fills cost: the work, and the calls to other nodes.
#[derive(Default)]
pub struct FillCost {
    work: Average,
    calls: Average,
    /// What one more element of its list adds to the work.
    part: Average,
    /// In microseconds. Unlike `work`, it knows at once of a join that makes a million pairs.
    time: Average,
    /// The same for direct fills, their steps, and the share of them that fail.
    direct_time: Average,
    direct_steps: Average,
    failed_share: Average,
}

#[derive(Default)]
struct Average(AtomicU32);

impl Average {
    fn get(&self) -> f32 {
        f32::from_bits(self.0.load(Relaxed))
    }

    fn record(&self, value: f32) {
        let average = self.get();
        let next = if average == 0.0 { value } else { average + (value - average) / 64.0 };
        self.set(next);
    }

    /// Most fills leave the cache line alone.
    fn set(&self, value: f32) {
        if (value - self.get()).abs() > value / 1000.0 {
            self.0.store(value.to_bits(), Relaxed);
        }
    }
}

impl FillCost {
    /// Returns the whole cost of a fill. One that works far more than its lookups say, as for a large join, saves that much.
    pub fn record(&self, Saving(reckoned): Saving, took: Took, calls: f32) -> Saving {
        let work = reckoned.max(took.steps as f32 / 1000.0 / USUAL_SPREAD);
        self.work.record(work);
        self.calls.record(calls);
        // Mirrors have come, and fills that are no longer wide must not go on queueing as if they were.
        if calls < self.calls.get() / 16.0 && self.calls.get() > 16.0 {
            self.calls.set(self.calls.get() / 2.0);
        }
        Saving(work + calls * Saving::of_hop(0).0)
    }

    /// A fill is about to have made this many calls. Until one has ended, that is all that admission
    /// has to go by, and a cold cluster that let them all in might never see one end.
    pub fn expect_calls(&self, calls: f32) {
        if self.work.get() == 0.0 && calls > self.calls.get() {
            self.calls.set(calls);
        }
    }

    pub fn record_parts(&self, parts: usize, lookups: usize, bytes_read: usize) {
        self.part.record(Saving::of_part(lookups, bytes_read).0 / parts.max(1) as f32);
    }

    pub fn usual_saving(&self) -> Saving {
        Saving(self.in_hops() * Saving::of_hop(0).0)
    }

    /// Whether asking an element's owner is less work than adding the element to a fill.
    pub fn has_costly_parts(&self) -> bool {
        self.part.get() > Saving::of_hop(0).0
    }

    /// Whether a list's elements are cheap and need no call, so that each can be run on the spot.
    pub fn has_only_local_parts(&self) -> bool {
        self.part.get() > 0.0
            && !self.has_costly_parts()
            && self.calls() < 0.01
            && self.may_be_direct()
    }

    /// For a list that would have to be read as so many `parts`.
    pub fn saving_of_parts(&self, parts: usize) -> Saving {
        Saving(AROUND_A_FILL / 2.0 + parts as f32 * (1.0 + self.part.get()))
    }

    /// What a fill takes, here and on the nodes that it calls. A cache that has only pages knows only of direct ones.
    pub fn usual(&self) -> Duration {
        let general = self.usual_saving().0;
        Duration::from_secs_f32(general.max(self.direct().0) / 1e6)
    }

    /// By the clock, with no allowance for bad luck, and whether or not the fill succeeded.
    pub fn record_time(&self, took: Took) {
        self.time.record(took.price().0);
        // A direct fill would have taken no more, and nothing else can show that the keys are small again.
        if !self.may_be_direct() {
            self.direct_steps.record(took.steps.min(MOST_DIRECT_STEPS) as f32);
        }
    }

    /// Notes a direct fill, and returns its price. That goes by its steps, which unlike its time do not depend on luck.
    pub fn record_direct(&self, took: Took) -> Price {
        self.record_way(true);
        self.record_steps(took);
        // One that has lost its core must not move the average far.
        self.direct_time.record(took.price().0.min(AROUND_A_FILL + 8.0 * self.direct_time.get()));
        Price(self.direct_time.get() * took.steps as f32 / self.direct_steps.get().max(1.0))
    }

    /// Of an attempt at one.
    pub fn record_steps(&self, took: Took) {
        self.direct_steps.record(took.steps as f32);
    }

    /// Notes whether a miss that tried to be direct could be.
    pub fn record_way(&self, was_direct: bool) {
        // Never zero, which an average takes for having no samples.
        self.failed_share.record(if was_direct { 0.01 } else { 1.0 });
    }

    /// False if most attempts would use up their steps for nothing.
    pub fn may_be_direct(&self) -> bool {
        self.direct_steps.get() <= 0.75 * MOST_DIRECT_STEPS as f32
    }

    /// Whether most misses are filled directly, so that no other node has reason to keep a key for this one. They are
    /// taken to be until some have been tried.
    pub fn is_at_hand(&self) -> bool {
        self.failed_share.get() < 0.5 && self.may_be_direct()
    }

    /// The same for nearly all of them.
    pub fn is_always_at_hand(&self) -> bool {
        self.failed_share.get() < 0.15 && self.may_be_direct()
    }

    pub fn direct(&self) -> Price {
        Price(self.direct_time.get())
    }

    /// What it takes a typical machine to fill a key with its state and let it in.
    pub fn of_keeping(&self) -> Duration {
        Price(self.work.get() + Saving::of_fill(1, 0).0).time()
    }

    /// Whether a key's so many direct `fills` have once more taken as long as it does to build a circuit and let it in.
    pub fn repays_a_circuit(&self, fills: u8) -> bool {
        let keeping = self.time.get() + Saving::of_fill(1, 0).0;
        let every =
            ((keeping / self.direct_time.get()) as u8).clamp(POPULAR / 2, MOST_DIRECT_READS);
        fills == u8::MAX || fills.is_multiple_of(every)
    }

    pub fn usual_time(&self) -> Duration {
        Price(self.time.get()).time()
    }

    /// How many other nodes a fill calls.
    pub fn calls(&self) -> f32 {
        self.calls.get()
    }

    /// How many times asking the owner costs as much as one fill.
    pub fn in_hops(&self) -> f32 {
        self.calls.get() + self.work.get() / Saving::of_hop(0).0
    }

    /// Whether a fill is less work than asking another node, as for a count that is at hand.
    pub fn is_below_a_hop(&self) -> bool {
        self.work.get() > 0.0 && self.in_hops() < 1.0
    }
}
