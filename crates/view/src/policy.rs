//! Which results deserve memory. Nothing else decides that.
//!
//! A result's *score* is the work that it saves for each byte that it takes: how often it has been
//! read of late, times what a read costs without it. A newcomer gets in only by beating the score
//! of what would have to leave, so a scan of cold keys cannot flush hotter ones. What its changes
//! cost is taken off, at prices that are measured as it is stepped. The keys of a node that is away
//! are only *guests* (`serve/guests.rs`). They compete with each other, for the room that is left.
//!
//! Free memory is not reason enough to keep a key, or to step it, since both take time. Most keys of
//! some caches are never read again, and then a key is kept only from its second read ([`Wagers`]).
//!
//! Counts saturate, so the hottest keys are read without writing to shared memory, and all are
//! halved from time to time. A key that was hot would outlast many halvings, so a result's count
//! is also believed only as far as the time since its last read bears it out.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64, AtomicUsize};
use std::task::Context;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tributary_value::meter;

use crate::Published;
use crate::maintain::RESULT_OVERHEAD;

/// A key that has been read this often of late is surely hot, and no accident of the sketch.
pub const POPULAR: u8 = 8;
/// A key must be read this often here before it gets a second copy, however much room there is.
const COPIED_FROM: u8 = 3;

/// Of the meter's, for a direct fill: some thousands of rows, or two milliseconds of expressions.
pub const MOST_DIRECT_STEPS: u64 = 1 << 21;
/// However cheap its direct fills are, a key has a chance to be kept after so many.
const MOST_DIRECT_READS: u8 = 32;

/// Recent reads of one key. Racing increments may be lost, which does no harm.
#[derive(Default)]
pub struct Frequency(AtomicU8);

impl Frequency {
    pub fn get(&self) -> u8 {
        self.0.load(Relaxed)
    }

    fn raise_to(&self, count: u8) {
        if count > self.get() {
            self.0.store(count, Relaxed);
        }
    }

    pub fn record(&self) -> u8 {
        let count = self.get().saturating_add(1);
        self.raise_to(count);
        count
    }

    pub fn halve(&self) -> u8 {
        let count = self.get() / 2;
        self.0.store(count, Relaxed);
        count
    }
}

/// Time, counted in misses. It wraps, but only after every count has been halved away.
#[derive(Clone, Copy)]
pub struct Tick(pub u8);

/// What a miss takes outside its fill, in microseconds.
const AROUND_A_FILL: f32 = 16.0;
/// The paces of machines, and of caches whose work is their lookups, differ by less than this.
const USUAL_SPREAD: f32 = 4.0;

/// The clock by which results age is this much finer than the halving of their counts.
const TICKS_TO_A_HALVING: usize = 32;

/// Recent reads of a resident result.
#[derive(Default)]
pub struct Popularity {
    pub count: Frequency,
    last_read: AtomicU8,
    /// How many steps it has taken since it was last read.
    unread_steps: AtomicU8,
}

impl Popularity {
    /// A count, times the ticks for which a key with that count goes unread one time in thirty.
    const SUSPICIOUS: u8 = 160;

    /// A result that has taken this many steps for no reader takes no more until it has one.
    const MOST_UNREAD_STEPS: u8 = 2;

    /// Most keys that have been read only once are not read again, so those take no step unasked.
    pub fn new(count: u8, Tick(now): Tick) -> Self {
        let unread_steps = if count > 1 { 0 } else { Self::MOST_UNREAD_STEPS };
        Self {
            count: Frequency(count.into()),
            last_read: now.into(),
            unread_steps: unread_steps.into(),
        }
    }

    /// Whether its reads have kept up with its changes.
    pub fn is_recent(&self) -> bool {
        self.unread_steps.load(Relaxed) < Self::MOST_UNREAD_STEPS
    }

    /// Whether its reads, each of which spared a `fill`, have paid for so many `steps` at a `price`.
    /// A count that may have saturated since it was halved could stand for any number.
    pub fn pays_for(&self, steps: u8, price: Price, fill: Duration) -> bool {
        let reads = self.count.get();
        reads >= u8::MAX / 2 || price.time() * steps.into() <= fill * reads.into()
    }

    /// A step may be `for_a_read`, which shows that it is in use even if it is never unparked.
    pub fn count_step(&self, for_a_read: Option<Tick>) {
        match for_a_read {
            Some(now) => self.last_read.store(now.0, Relaxed),
            None => {
                self.unread_steps.store(self.unread_steps.load(Relaxed).saturating_add(1), Relaxed)
            }
        }
    }

    pub fn record(&self, Tick(now): Tick) -> u8 {
        if self.last_read.load(Relaxed) != now {
            self.last_read.store(now, Relaxed);
        }
        if self.unread_steps.load(Relaxed) != 0 {
            self.unread_steps.store(0, Relaxed);
        }
        self.count.record()
    }

    pub fn get(&self, Tick(now): Tick) -> u8 {
        let idle = now.wrapping_sub(self.last_read.load(Relaxed));
        self.count.get().min(Self::SUSPICIOUS.checked_div(idle).unwrap_or(u8::MAX))
    }
}

/// Which results one competes with for memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rank {
    Own,
    Guest,
}

impl Rank {
    pub fn of<T>(as_guest: Option<T>) -> Self {
        if as_guest.is_some() { Self::Guest } else { Self::Own }
    }
}

pub struct Policy {
    /// A count-min sketch of the keys that are not resident here.
    sketch: Box<[Frequency]>,
    recorded: AtomicUsize,
    /// The bits of the score to beat. Zero while there is room.
    bar: AtomicU32,
    /// The same among guests, and how many bytes all of them may take.
    guests_bar: AtomicU32,
    guests_room: AtomicUsize,
    is_overloaded: AtomicBool,
    pace: Slowness,
}

/// What a read of a key costs if it is not resident here, in the microseconds of a typical machine.
/// It is reckoned from counts, which unlike one fill's time do not depend on luck, and then
/// [corrected](Policy::saving_of_fill) by what such fills have really taken here.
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
struct Slowness(Average);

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
    fn in_hops(&self) -> f32 {
        self.calls.get() + self.work.get() / Saving::of_hop(0).0
    }

    /// Whether a fill is less work than asking another node, as for a count that is at hand.
    pub fn is_below_a_hop(&self) -> bool {
        self.work.get() > 0.0 && self.in_hops() < 1.0
    }
}

impl Policy {
    pub fn new(budget: usize) -> Self {
        let counters = (budget / 128).clamp(1 << 10, 1 << 24);
        let sketch = std::iter::repeat_with(Frequency::default).take(counters).collect();
        let (recorded, bar, guests_bar, is_overloaded, pace) = Default::default();
        Self { sketch, recorded, bar, guests_bar, guests_room: budget.into(), is_overloaded, pace }
    }

    pub fn fixed_size(&self) -> usize {
        size_of_val(&*self.sketch)
    }

    fn counters(&self, hash: u64) -> [&Frequency; 2] {
        let scale = |bits: u32| ((u64::from(bits) * self.sketch.len() as u64) >> 32) as usize;
        [hash as u32, (hash >> 32) as u32].map(|bits| &self.sketch[scale(bits)])
    }

    pub fn estimate(&self, hash: u64) -> u8 {
        let [a, b] = self.counters(hash);
        a.get().min(b.get())
    }

    /// Counts a read of a key that is not resident, and returns its count.
    pub fn record(&self, hash: u64) -> u8 {
        self.recorded.fetch_add(1, Relaxed);
        let count = self.estimate(hash).saturating_add(1);
        self.remember(hash, count);
        count
    }

    /// Keeps the count of a key that is leaving.
    pub fn remember(&self, hash: u64, count: u8) {
        self.counters(hash).iter().for_each(|counter| counter.raise_to(count));
    }

    /// Has a key earn its place again from nothing.
    pub fn forget(&self, hash: u64) {
        self.counters(hash).iter().for_each(|counter| counter.0.store(0, Relaxed));
    }

    /// Moves `now` on if a tick is due. Says whether it is time to halve the sketch, and the
    /// residents' counts too.
    pub fn age(&self, now: &mut Tick) -> bool {
        let tick = self.sketch.len() / TICKS_TO_A_HALVING;
        let left = TICKS_TO_A_HALVING - usize::from(now.0) % TICKS_TO_A_HALVING;
        let ticks = left.min(self.recorded.load(Relaxed) / tick);
        if ticks == 0 {
            return false;
        }
        self.recorded.store(0, Relaxed);
        now.0 = now.0.wrapping_add(ticks as u8);
        ticks == left
    }

    /// Halves so many of the sketch's counters, and returns where to go on, if any are left.
    pub fn halve(&self, from: usize, count: usize) -> Option<usize> {
        self.sketch[from..].iter().take(count).for_each(|counter| _ = counter.halve());
        Some(from + count).filter(|next| *next < self.sketch.len())
    }

    /// Once memory is full, a newcomer must be better without two of its reads. One is the read that
    /// brought it here, which says nothing of how often it is read. Another pays for letting it in and
    /// its victim out. Without that, keys near the bar would keep changing places by chance.
    ///
    /// In a flood of cold keys, many seem to have been read a few times. They would push out keys
    /// whose readers then join the flood, so under overload only a popular key displaces another
    /// on the strength of its count. One that would win even if it were never read again needs no
    /// count, or a few huge results could keep out for good the small ones that would end the overload.
    pub fn admits(&self, rank: Rank, saving: Saving, reads: u8, bytes: usize) -> bool {
        let bar = match rank {
            Rank::Own => self.bar(rank),
            Rank::Guest if bytes > self.guests_room.load(Relaxed) => return false,
            Rank::Guest => self.bar(rank).max(self.bar(Rank::Own)),
        };
        let least = if self.is_overloaded.load(Relaxed) { POPULAR } else { 2 };
        let believed = if reads >= least { reads - 2 } else { 0 };
        bar == 0.0 || reads >= 2 && saving.score(believed, bytes) >= bar
    }

    /// The work of a fill that was `reckoned` from its lookups and `took` so long. A cache whose fills
    /// take far longer for their lookups than others do, as with a large join, saves that much more.
    pub fn saving_of_fill(&self, cost: &FillCost, reckoned: Saving, took: Took) -> Saving {
        if let Some(Price(measured)) = took.measured() {
            let pace = (AROUND_A_FILL + measured) / reckoned.0;
            cost.pace.record(pace);
            self.pace.record(pace.min(USUAL_SPREAD));
        }
        let excess = (cost.pace.get() / self.pace.get() / USUAL_SPREAD).max(1.0);
        cost.unit.0.set(cost.pace.get() / excess);
        Saving(reckoned.0 * excess)
    }

    /// Whether a key that has yet to be filled stands a chance, even if its result takes only half
    /// of what the cache's usually do. A popular one always does, so that its readers share a fill.
    pub fn may_admit(&self, rank: Rank, cache: &Published, hash: u64) -> bool {
        let reads = self.estimate(hash);
        reads >= POPULAR || self.admits_usual(rank, cache, reads)
    }

    fn admits_usual(&self, rank: Rank, cache: &Published, reads: u8) -> bool {
        let bytes = cache.bytes.load(Relaxed).checked_div(2 * cache.keys.load(Relaxed));
        let bytes = bytes.unwrap_or_default().max(RESULT_OVERHEAD);
        self.admits(rank, cache.fill_cost.usual_saving(), reads, bytes)
    }

    /// Whether the read that brings a key to so many `reads` should try to keep it, where it could be filled directly.
    ///
    /// Once memory is full, and the cache has used up its [allowance](Wagers), each try has to be paid for by direct
    /// fills that cost as much. So at most half of the time goes to keys that are turned away, or not read again.
    pub fn is_due(&self, cache: &Published, reads: u8) -> bool {
        let Published { wagers, fill_cost, .. } = cache;
        let is_allowed = || wagers.place(fill_cost.usual_saving());
        if self.bar(Rank::Own) == 0.0 {
            return reads >= 2 || !wagers.are_spent() || is_allowed();
        }
        self.admits_usual(Rank::Own, cache, reads)
            && (is_allowed() || fill_cost.has_earned_a_try(reads, true))
    }

    /// Whether a key that is about to be filled has to be read again first, although there is room.
    pub fn wants_second_read(&self, cache: &Published, hash: u64) -> bool {
        if self.bar(Rank::Own) != 0.0 {
            return false;
        }
        let reads = self.estimate(hash);
        cache.wagers.count(reads);
        reads < 2 && !cache.wagers.place(cache.fill_cost.usual_saving())
    }

    /// What a copy of another node's result would save, if one should be made here. A copy takes a
    /// fill, which is worth it once asking has cost as much.
    pub fn saving_of_copy(&self, cost: &FillCost, reads: u8, reply_bytes: usize) -> Option<Saving> {
        let saving = Saving::of_hop(reply_bytes);
        let is_due = reads >= COPIED_FROM.saturating_add(cost.in_hops() as u8);
        (is_due && self.admits_copy(Rank::Own, saving, reads, reply_bytes)).then_some(saving)
    }

    /// Judges a result that has yet to be filled by the size of its reply.
    pub fn admits_copy(&self, rank: Rank, saving: Saving, reads: u8, reply_bytes: usize) -> bool {
        self.admits(rank, saving, reads, RESULT_OVERHEAD + reply_bytes * 3 / 2)
    }

    pub fn set_overloaded(&self, is_overloaded: bool) {
        if self.is_overloaded.load(Relaxed) != is_overloaded {
            self.is_overloaded.store(is_overloaded, Relaxed);
        }
    }

    fn bits_of_bar(&self, rank: Rank) -> &AtomicU32 {
        if rank == Rank::Own { &self.bar } else { &self.guests_bar }
    }

    pub fn bar(&self, rank: Rank) -> f32 {
        f32::from_bits(self.bits_of_bar(rank).load(Relaxed))
    }

    /// Moves a bar this `share` of the way to a `score`.
    pub fn move_bar(&self, rank: Rank, score: f32, share: f32) {
        let bar = self.bar(rank) * (1.0 - share) + score * share;
        self.bits_of_bar(rank).store(bar.to_bits(), Relaxed);
    }

    pub fn clear_bar(&self, rank: Rank) {
        self.bits_of_bar(rank).store(0, Relaxed);
    }

    pub fn set_guests_room(&self, bytes: usize) {
        self.guests_room.store(bytes, Relaxed);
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

    #[test]
    fn only_a_count_that_is_known_can_fail_to_pay_for_steps() {
        let (price, fill) = (Price(100.0), Duration::from_micros(50));
        let pays = |reads, steps| Popularity::new(reads, Tick(0)).pays_for(steps, price, fill);
        assert_eq!([pays(10, 5), pays(10, 6), pays(200, 255)], [true, false, true]);
    }
}
