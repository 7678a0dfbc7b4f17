//! What fills and steps cost on this node, as reckoned from counts and corrected by the clock.
//!
//! Invariant: no answer depends on these figures, so racing updates may be lost.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::task::Context;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tributary_value::meter;

/// Of the meter's, for a direct fill: some thousands of rows, or two milliseconds of expressions.
pub const MOST_DIRECT_STEPS: u64 = 1 << 21;

/// However cheap its direct fills are, a key has a chance to be kept after so many.
const MOST_DIRECT_READS: u8 = 32;

/// What a miss takes outside its fill, in microseconds.
const AROUND_A_FILL: f32 = 16.0;

/// The paces of machines, and of caches whose work is their lookups, differ by less than this.
const USUAL_SPREAD: f32 = 4.0;

/// What a read of a key costs if it is not resident here, in the microseconds of a typical machine.
/// It is reckoned from counts, which unlike one fill's time do not depend on luck, and then
/// [corrected](FillCost::corrected) by what such fills have really taken here.
#[derive(Clone, Copy, Debug, Default)]
pub struct Saving(f32);

impl Saving {
    /// For the key's owner, which would have to fill it.
    pub fn of_fill(lookups: usize, bytes_read: usize) -> Self {
        // The first few lookups go to different shards, and find their code and data cold.
        let first = lookups.min(12) as f32;
        Self(AROUND_A_FILL + 6.0 * first + 1.2 * lookups as f32 + bytes_read as f32 / 400.0)
    }

    /// For any other node, which would have to ask the owner.
    pub fn of_hop(reply_bytes: usize) -> Self {
        Self(28.0 + reply_bytes as f32 / 1000.0)
    }

    /// For a node that has all of a list's `parts`, and would have to read each.
    pub fn of_parts(parts: usize) -> Self {
        Self(AROUND_A_FILL / 2.0 + parts as f32)
    }

    pub fn shared_by(self, parts: usize) -> Self {
        Self(self.0 / parts.max(1) as f32)
    }

    pub fn times(self, share: f32) -> Self {
        Self(self.0 * share)
    }

    /// Each part's share in the cost of a fill, from its lookups and the bytes that they brought.
    pub fn shares(parts: impl Iterator<Item = (usize, usize)>) -> Vec<f32> {
        let mut weights: Vec<_> =
            parts.map(|(lookups, bytes)| 1.0 + Self::of_part(lookups, bytes).0).collect();
        let total: f32 = weights.iter().sum();
        weights.iter_mut().for_each(|weight| *weight /= total);
        weights
    }

    /// Past the first lookups, which a fill makes however short its list is.
    fn of_part(lookups: usize, bytes_read: usize) -> Self {
        Self(Self::of_fill(100 + lookups, bytes_read).0 - Self::of_fill(100, 0).0)
    }

    /// Whether it is far more than any bookkeeping that could spare a second such fill.
    pub fn is_costly(self) -> bool {
        self.0 > 10.0 * Self::of_hop(0).0
    }

    /// Whether so many reads have lost as much as it takes to fill a small key and let it in.
    pub fn repays_keeping(self, reads: u8) -> bool {
        reads >= 2 && f32::from(reads) * self.0 >= 2.0 * Self::of_fill(1, 0).0
    }

    /// What is left for each of so many `reads` after so many `steps` at a `price` each. A result
    /// that is not read is not stepped, so no more steps count than reads.
    pub fn less_upkeep(self, reads: u8, steps: u8, price: Saving) -> Self {
        let share = (f32::from(steps) / f32::from(reads.max(1))).min(1.0);
        Self((self.0 - share * price.0).max(self.0 / 16.0))
    }

    pub fn score(self, reads: u8, bytes: usize) -> f32 {
        (f32::from(reads) + 0.25) * self.0 / bytes as f32
    }
}

impl std::ops::Add for Saving {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

/// Microseconds of this node's CPU.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Price(pub f32);

impl Price {
    pub fn time(self) -> Duration {
        Duration::from_micros(self.0 as u64)
    }

    /// What sparing it saves for each byte. Two of the `reads` are not believed, or a scan of cold keys would count.
    pub fn worth(self, reads: u8, bytes: usize) -> f32 {
        f32::from(reads.saturating_sub(2)) * self.0 / bytes as f32
    }
}

/// What it last took to fill a resident key directly.
#[derive(Default)]
pub struct Reassembly(Average);

impl Reassembly {
    /// What an attempt that has failed is taken to cost.
    const FAILURE: Price = Price(10_000.0);

    pub fn get(&self) -> Option<Price> {
        Some(Price(self.0.get())).filter(|price| price.0 > 0.0)
    }

    pub fn record(&self, price: Option<Price>) {
        self.0.set(price.unwrap_or(Self::FAILURE).0);
    }

    /// That may have been bad luck, so each step that is taken instead brings another try nearer.
    pub fn fade(&self) {
        self.0.set(self.0.get() * 0.9);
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

    /// None in a simulation, whose clock stands still while anything runs.
    fn measured(self) -> Option<Price> {
        (!self.time.is_zero()).then_some(Price(self.time.as_nanos() as f32 / 1000.0))
    }

    /// Without a clock, each step is taken for a nanosecond.
    pub fn price(self) -> Price {
        self.measured().unwrap_or(Price(self.steps as f32 / 1000.0))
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

/// How many microseconds this node really takes for each one that [`Saving::of_fill`] reckons.
#[derive(Default)]
pub struct Slowness(Average);

impl Slowness {
    fn get(&self) -> f32 {
        Some(self.0.get()).filter(|pace| *pace > 0.0).unwrap_or(1.0)
    }

    /// No one fill moves it far, since any may have lost its core or found nothing in memory.
    fn record(&self, pace: f32) {
        self.0.record(pace.clamp(self.get() / 4.0, self.get() * 4.0));
    }
}

/// What a cache's changes cost on this node.
#[derive(Default)]
pub struct Upkeep {
    /// For one result to take one changed row.
    typical: Average,
    spent_nanos: AtomicU64,
}

impl Upkeep {
    /// None until some result has been stepped.
    pub fn typical(&self) -> Option<Price> {
        Some(Price(self.typical.get())).filter(|price| price.0 > 0.0)
    }

    /// Whether a step, with waking the maintainer for it, costs more than a `fill`.
    pub fn exceeds(&self, fill: Price) -> bool {
        let around = Saving::of_hop(0).0;
        fill.0 <= around + self.typical().map_or(around, |step| step.0)
    }

    pub fn record(&self, spent: Price, typical: Option<Price>) {
        self.spent_nanos.fetch_add((spent.0 * 1000.0) as u64, Relaxed);
        typical.into_iter().for_each(|price| self.typical.record(price.0));
    }

    pub fn spent(&self) -> Duration {
        Duration::from_nanos(self.spent_nanos.load(Relaxed))
    }
}

/// Whether it pays to keep a cache's keys from their first read.
///
/// That wins a fill if the key is read again, and otherwise loses what keeping it took. Every key is
/// counted as if it had been kept, so the account recovers when keys begin to come back.
///
/// It is also charged for each read that is shared, forwarded or kept where a direct fill would have done.
#[derive(Default)]
pub struct Wagers {
    /// Second reads that are not yet in the account. A hit may add one, so this takes no lock.
    won: AtomicU32,
    /// The microseconds that have been lost, and as of when.
    account: Mutex<(f32, Option<Instant>)>,
    /// Whether the last key was turned down.
    is_losing: AtomicBool,
}

impl Wagers {
    /// A cache may lose this many microseconds at once, which is some thousands of small keys.
    const STAKE: f32 = 100_000.0;
    /// And so many each second, half a percent of a core. So a quiet node keeps every key.
    const ALLOWANCE: f32 = 5_000.0;

    /// Notes that some key has now had so many `reads`.
    pub fn count(&self, reads: u8) {
        if reads == 2 {
            self.won.fetch_add(1, Relaxed);
        }
    }

    /// Whether new keys come faster than the allowance pays for.
    pub fn are_spent(&self) -> bool {
        self.is_losing.load(Relaxed)
    }

    /// Notes a key's first read, or another that could have been filled directly, and says whether to keep it.
    pub fn place(&self, Saving(fill): Saving) -> bool {
        // Letting it in takes about as long as the smallest fill, and building state a third more.
        let keeping = Saving::of_fill(1, 0).0 + fill / 3.0;
        let (now, (lost, then)) = (Instant::now(), &mut *self.account.lock());
        let allowed = then.replace(now).map_or(0.0, |then| (now - then).as_secs_f32());
        let won = self.won.swap(0, Relaxed) as f32 * (fill + keeping);
        *lost = (*lost + keeping - won - allowed * Self::ALLOWANCE).clamp(0.0, 2.0 * Self::STAKE);
        self.is_losing.store(*lost > Self::STAKE, Relaxed);
        *lost <= Self::STAKE
    }
}

/// Moving averages of what a cache's fills cost: the work, and the calls to other nodes.
#[derive(Default)]
pub struct FillCost {
    work: Average,
    calls: Average,
    pace: Slowness,
    /// That pace, less what has been added to this cache's savings for it.
    unit: Slowness,
    /// What one more element of its list adds to the work.
    part: Average,
    /// In microseconds. Unlike `work`, it knows at once of a join that makes a million pairs.
    time: Average,
    /// The same for direct fills, their steps, and the share of them that succeed.
    direct_time: Average,
    direct_steps: Average,
    direct_share: Average,
    /// The share of the reads of lukewarm keys' memos that find them stale.
    stale_share: Average,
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
    /// Returns the whole cost of this fill.
    pub fn record(&self, Saving(work): Saving, calls: f32) -> Saving {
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
        self.part.record(Saving::of_part(lookups, bytes_read).shared_by(parts).0);
    }

    pub fn usual_saving(&self) -> Saving {
        Saving(self.in_hops() * Saving::of_hop(0).0)
    }

    /// Whether asking an element's owner is less work than adding the element to a fill.
    pub fn has_costly_parts(&self) -> bool {
        self.part.get() > Saving::of_hop(0).0
    }

    /// Whether a list's elements are cheap and need no call, so that filling them together would save nothing.
    pub fn has_only_local_parts(&self) -> bool {
        self.part.get() > 0.0
            && !self.has_costly_parts()
            && self.calls() < 0.01
            && self.may_be_direct()
    }

    pub fn saving_of_part(&self) -> Saving {
        Saving(self.part.get())
    }

    /// What a fill takes, here and on the nodes that it calls.
    pub fn usual(&self) -> Duration {
        Duration::from_secs_f32(self.price_of(Saving::of_hop(0)).0 * self.in_hops() / 1e6)
    }

    /// By the clock, with no allowance for bad luck, and whether or not the fill succeeded.
    pub fn record_time(&self, took: Took) {
        self.time.record(took.price().0);
        // A direct fill would have taken no more, and nothing else can show that the keys are small again.
        if !self.may_be_direct() {
            self.direct_steps.record(took.steps.min(MOST_DIRECT_STEPS) as f32);
        }
    }

    /// Notes an attempt at a direct fill.
    pub fn record_direct(&self, has_succeeded: bool, took: Took) {
        self.direct_share.record(f32::from(u8::from(has_succeeded)));
        self.direct_steps.record(took.steps as f32);
        if has_succeeded {
            // One that has lost its core must not move the average far.
            self.direct_time
                .record(took.price().0.min(AROUND_A_FILL + 8.0 * self.direct_time.get()));
        }
    }

    /// False if most attempts would use up their steps for nothing.
    pub fn may_be_direct(&self) -> bool {
        self.direct_steps.get() <= 0.75 * MOST_DIRECT_STEPS as f32
    }

    /// Whether most misses are filled directly, so that no other node has reason to keep a key for this one.
    pub fn is_at_hand(&self) -> bool {
        self.direct_share.get() > 0.5 && self.may_be_direct()
    }

    /// The same for nearly all of them.
    pub fn is_always_at_hand(&self) -> bool {
        self.direct_share.get() > 0.85 && self.may_be_direct()
    }

    pub fn direct(&self) -> Price {
        Price(self.direct_time.get())
    }

    pub fn record_memo(&self, is_stale: bool) {
        // Never zero, which an average takes for having no samples.
        self.stale_share.record(if is_stale { 1.0 } else { 0.01 });
    }

    /// What a memo saves a read, and how much more a resident result does. That is never taken for little, since
    /// only a resident key is sure of an answer.
    pub fn savings(&self) -> (Price, Price) {
        let (direct, stale) = (self.direct_time.get(), self.stale_share.get());
        (Price(direct * (1.0 - stale)), Price(direct * (0.25 + 0.75 * stale)))
    }

    /// What it takes a typical machine to fill a key with its state and let it in.
    pub fn of_keeping(&self) -> Duration {
        Price(self.work.get() + Saving::of_fill(1, 0).0).time()
    }

    /// Whether a key that has had so many `reads` should try to become resident, though its node is thrifty.
    /// Each try has been paid for: by many reads, or by fills where a step `would_have_done` for less.
    pub fn has_earned_a_try(&self, reads: u8, would_have_done: bool) -> bool {
        let every = if would_have_done { self.reads_to_repay() } else { MOST_DIRECT_READS };
        reads == u8::MAX || reads.is_multiple_of(every)
    }

    /// How many direct fills take as long as it does to fill a key with its state and let it in.
    fn reads_to_repay(&self) -> u8 {
        match self.direct_time.get() {
            0.0 => 2,
            direct => {
                let keeping = self.time.get() + Saving::of_fill(1, 0).0;
                ((keeping / direct) as u8).clamp(2, MOST_DIRECT_READS)
            }
        }
    }

    pub fn usual_time(&self) -> Duration {
        Price(self.time.get()).time()
    }

    pub fn price_of(&self, saving: Saving) -> Price {
        Price(saving.0 * self.unit.get())
    }

    pub fn as_saving(&self, price: Price) -> Saving {
        Saving(price.0 / self.unit.get())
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

    /// The work of a fill that was `reckoned` from its lookups and `took` so long. A cache whose fills
    /// take far longer for their lookups than others do, as with a large join, saves that much more.
    pub fn corrected(&self, reckoned: Saving, took: Took, of_node: &Slowness) -> Saving {
        if let Some(Price(measured)) = took.measured() {
            let pace = (AROUND_A_FILL + measured) / reckoned.0;
            self.pace.record(pace);
            of_node.record(pace.min(USUAL_SPREAD));
        }
        let excess = (self.pace.get() / of_node.get() / USUAL_SPREAD).max(1.0);
        self.unit.0.set(self.pace.get() / excess);
        Saving(reckoned.0 * excess)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 20,000 new keys are kept, if one in `returning` is read again.
    async fn kept(wagers: &Wagers, returning: usize, gap: Duration) -> usize {
        let mut kept = 0;
        for key in 1..=20_000_usize {
            kept += usize::from(wagers.place(Saving(60.0)));
            wagers.count(if key.is_multiple_of(returning) { 2 } else { 3 });
            tokio::time::advance(gap).await;
        }
        kept
    }

    #[tokio::test(start_paused = true)]
    async fn keys_are_kept_from_their_first_read_while_they_come_back_or_are_few() {
        let (wagers, busy) = (Wagers::default(), Duration::from_micros(100));
        assert!((2000..4000).contains(&kept(&wagers, 10, busy).await));
        assert!(kept(&wagers, 1, busy).await > 18_000);
        assert_eq!(kept(&wagers, usize::MAX, 100 * busy).await, 20_000);
    }
}
