//! Which results deserve memory. Nothing else decides that.
//!
//! A result's *score* is the work that it saves for each byte that it takes: how often it has been
//! read of late, times what a read costs without it. A newcomer gets in only by beating the score
//! of what would have to leave, so a scan of cold keys cannot flush hotter ones. What its changes
//! cost is taken off, at prices that are measured as it is stepped. Who owns a key, and which nodes
//! are away, play no part: in a large cluster some node always is.
//!
//! [Pages](crate::page) and circuits have one budget, and are compared by that score.
//!
//! Counts saturate, so the hottest keys are read without writing to shared memory, and all are
//! halved from time to time. A key that was hot would outlast many halvings, so a result's count
//! is also believed only as far as the time since its last read bears it out.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicUsize};
use std::time::Duration;

use crate::cache::published::Published;
use crate::circuit::resident::resting::RESULT_OVERHEAD;
use crate::keep::costs::{FillCost, Price, Saving};

/// A key that has been read this often of late is surely hot, and no accident of the sketch.
pub const POPULAR: u8 = 8;
/// What is left of the greatest count once it has been halved.
pub const SATURATED: u8 = u8::MAX / 2;
/// A key must be read this often here before it gets a second copy, however much room there is.
const COPIED_FROM: u8 = 3;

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
        reads >= SATURATED || price.time() * steps.into() <= fill * reads.into()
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

pub struct Policy {
    /// A count-min sketch of the keys that are not resident here.
    sketch: Box<[Frequency]>,
    recorded: AtomicUsize,
    /// The bits of the score to beat. Zero while there is room.
    bar: AtomicU32,
    is_overloaded: AtomicBool,
}

impl Policy {
    pub fn new(budget: usize) -> Self {
        let counters = (budget / 128).clamp(1 << 10, 1 << 24);
        let sketch = std::iter::repeat_with(Frequency::default).take(counters).collect();
        let (recorded, bar, is_overloaded) = Default::default();
        Self { sketch, recorded, bar, is_overloaded }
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
    pub fn admits(&self, saving: Saving, reads: u8, bytes: usize) -> bool {
        let bar = self.bar();
        bar == 0.0 || reads >= 2 && saving.score(self.believed(reads), bytes) >= bar
    }

    /// How many of a newcomer's `reads` count.
    pub fn believed(&self, reads: u8) -> u8 {
        let least = if self.is_overloaded.load(Relaxed) { POPULAR } else { 2 };
        if reads >= least { reads - 2 } else { 0 }
    }

    /// Whether a key that has yet to be filled stands a chance, even if its result takes only half
    /// of what the cache's usually do. A popular one always does, so that its readers share a fill.
    pub fn may_admit(&self, cache: &Published, hash: u64) -> bool {
        let reads = self.estimate(hash);
        reads >= POPULAR || self.admits_usual(cache, reads)
    }

    fn admits_usual(&self, cache: &Published, reads: u8) -> bool {
        let bytes = cache.bytes.load(Relaxed).checked_div(2 * cache.keys.load(Relaxed));
        let bytes = bytes.unwrap_or_default().max(RESULT_OVERHEAD);
        self.admits(cache.fill_cost.usual_saving(), reads, bytes)
    }

    /// Whether a key's next read should try to give it a circuit, where it could be filled directly.
    pub fn is_due(&self, cache: &Published, hash: u64) -> bool {
        self.bar() == 0.0 || self.admits_usual(cache, self.estimate(hash).saturating_add(1))
    }

    /// What a copy of another node's result would save, if one should be made here. A copy takes a
    /// fill, which is worth it once asking has cost as much.
    pub fn saving_of_copy(&self, cost: &FillCost, reads: u8, reply_bytes: usize) -> Option<Saving> {
        let saving = Saving::of_hop(reply_bytes);
        let is_due = reads >= COPIED_FROM.saturating_add(cost.in_hops() as u8);
        (is_due && self.admits_copy(saving, reads, reply_bytes)).then_some(saving)
    }

    /// Judges a result that has yet to be filled by the size of its reply.
    pub fn admits_copy(&self, saving: Saving, reads: u8, reply_bytes: usize) -> bool {
        self.admits(saving, reads, RESULT_OVERHEAD + reply_bytes * 3 / 2)
    }

    pub fn set_overloaded(&self, is_overloaded: bool) {
        if self.is_overloaded.load(Relaxed) != is_overloaded {
            self.is_overloaded.store(is_overloaded, Relaxed);
        }
    }

    pub fn bar(&self) -> f32 {
        f32::from_bits(self.bar.load(Relaxed))
    }

    /// Moves the bar this `share` of the way to a `score`.
    pub fn move_bar(&self, score: f32, share: f32) {
        let bar = self.bar() * (1.0 - share) + score * share;
        self.bar.store(bar.to_bits(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_is_read_too_often_to_count_beats_far_smaller_ones() {
        let saving = Saving::of_program(Price(10.0));
        assert!(saving.score(u8::MAX, 30_000) > saving.score(20, 200));
    }

    #[test]
    fn only_a_count_that_is_known_can_fail_to_pay_for_steps() {
        let (price, fill) = (Price(100.0), Duration::from_micros(50));
        let pays = |reads, steps| Popularity::new(reads, Tick(0)).pays_for(steps, price, fill);
        assert_eq!([pays(10, 5), pays(10, 6), pays(200, 255)], [true, false, true]);
    }
}
