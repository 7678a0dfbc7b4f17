//! What the maintainer does between steps: freeing what is dead, ageing counts, and making room.
//!
//! `done` stands still while the maintainer is busy, and hits stop with it. So all work whose length
//! grows with the number of results is done here, a *slice* at a time, and a step may come between
//! any two slices.
//!
//! Invariant: no answer depends on how far this has got. What has to go is unreadable already.

use std::sync::atomic::Ordering::Relaxed;

use super::Maintainer;
use super::inventory::{Held, Inventory, Slot};
use crate::circuit::resident::parking::Quarter;
use crate::keep::Keeping;

/// Victims are the worst of this many results, from a random hash on.
const SAMPLE: usize = 12;
/// More samples are drawn while the victim would itself be let in.
const MOST_SAMPLES: usize = 4;
/// Hits wait while results are evicted, at some 5 µs each. So no more than these go after one step,
/// unless the budget itself would be passed.
const EVICTIONS_AT_ONCE: usize = 32;
/// Then this many go, and the next slice follows at once.
const EVICTIONS_OVER_BUDGET: usize = 256;
/// A step may evict so many to stay within the budget, and so many more for each result that it changes.
const VICTIMS_TO_A_STEP: usize = 4096;
const VICTIMS_TO_A_RESULT: usize = 2;
/// So many results can be looked at in the time that it takes to free one.
const VISITS_TO_A_FREEING: usize = 8;
/// And so many of the sketch's counters can be halved.
const COUNTERS_TO_A_FREEING: usize = 4096;
/// A result counts as one more freeing for each so many bytes.
const BYTES_TO_A_FREEING: usize = 4096;

/// A circuit's score is reckoned from fills with state, which cost about so many times what its program does.
const SPARE_CIRCUIT: f32 = 16.0;
/// Circuits always leave this share of the budget to pages.
const PAGES_SHARE: usize = 32;

/// Work that has been begun.
#[derive(Default)]
pub struct Chores {
    halving: Pass,
    /// The sketch's first counter that has yet to be halved.
    halving_sketch: Option<usize>,
    /// If the last slice ended over the budget: the bytes in use, and how many results it evicted.
    over_budget: Option<(usize, usize)>,
    /// How many more results the present step, or else the next, may evict.
    victims_left: usize,
    /// The bytes up to which it need not, if those are over the budget.
    tolerated: usize,
    /// Some chores are done once in each.
    quarter: u32,
}

impl Chores {
    /// No newcomer is let in meanwhile.
    pub fn is_over_budget(&self) -> bool {
        self.over_budget.is_some()
    }
}

/// A visit to each result.
#[derive(Default)]
pub struct Pass {
    next: Option<Slot>,
    is_due_again: bool,
}

impl Pass {
    /// One that is under way is finished first, or frequent starts would never reach the last slots.
    pub fn start(&mut self) {
        self.is_due_again = self.next.is_some();
        self.next.get_or_insert(0);
    }

    pub fn is_under_way(&self) -> bool {
        self.next.is_some()
    }

    pub fn advance(&mut self, inventory: &Inventory) -> Option<Slot> {
        let slot = inventory.from(self.next?).next().map(|(slot, _)| slot);
        self.next = match slot {
            Some(slot) => slot.checked_add(1),
            None => std::mem::take(&mut self.is_due_again).then_some(0),
        };
        slot
    }
}

/// The next 31 random bits.
fn draw(state: &mut u64) -> u64 {
    *state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
    *state >> 33
}

impl Maintainer {
    /// Whether [`Self::tidy`] has more to do at once.
    pub(super) fn has_chores(&self) -> bool {
        let Chores { halving, halving_sketch, over_budget, .. } = &self.chores;
        (halving.next.is_some() || halving_sketch.is_some())
            || over_budget.is_some()
            || self.keeping.pages.is_overfull()
            || self.inventory.has_leftovers()
            || self.may_go_round()
    }

    /// Drops a slice of what is no longer needed, and then of what no longer fits.
    pub(super) fn tidy(&mut self) {
        let (residents, slice) = (&self.keeping.residents, self.config.thresholds.slice);
        self.inventory.forget_before(self.keeping.cluster.floor().min(residents.done()));
        self.sweep(slice);
        self.age(slice);
        let Quarter(now) = self.keeping.residents.quarter();
        if std::mem::replace(&mut self.chores.quarter, now) != now {
            self.begin_round_if_due();
            let is_read = |hash| self.inventory.routes.is_read(hash);
            self.drop_aside(self.keeping.subplans.remove_unused(is_read));
        }
        self.cede_room();
        self.make_room();
        self.chores.victims_left = VICTIMS_TO_A_STEP;
        self.tolerate_excess();
        self.go_round(slice * VISITS_TO_A_FREEING);
    }

    /// Pages have all the room that is free. On a busy node they get that of any circuit that saves less than they do.
    /// Not under overload, when each result that went would add its readers to the flood.
    fn cede_room(&mut self) {
        for _ in 0..EVICTIONS_AT_ONCE {
            let least = self.least_of_pages();
            let is_overloaded = self.keeping.shards.admission().is_overloaded();
            let Some(least) = least.filter(|_| !is_overloaded) else { return };
            let Some((victim, _)) = self.sample_worst().filter(|it| it.1 < least) else { return };
            self.evict(victim);
        }
    }

    /// The score of their next victim, if they want more room and the node is busy.
    fn least_of_pages(&mut self) -> Option<f32> {
        let Keeping { residents, pages, .. } = &*self.keeping;
        let is_wanted = pages.is_full() && self.keeping.is_busy();
        is_wanted.then(|| pages.least_score(residents.now(), || draw(&mut self.random)))?
    }

    /// A circuit that a page could stand in for saves only what that would not.
    fn score(&self, held: &Held) -> f32 {
        let score = held.score(self.keeping.residents.now());
        if self.keeping.reassembles(&held.resident) { score / SPARE_CIRCUIT } else { score }
    }

    fn sweep(&mut self, slice: usize) {
        let mut freed = 0;
        while freed < slice
            && let Some(slot) = self.inventory.pop_dead()
        {
            freed += slot.map_or(1, |slot| self.free(slot));
        }
    }

    /// Returns how many small results could have been freed instead.
    fn free(&mut self, slot: Slot) -> usize {
        let size = self.inventory[slot].size();
        self.evict(slot);
        1 + size / BYTES_TO_A_FREEING
    }

    fn age(&mut self, slice: usize) {
        let (residents, policy) = (&self.keeping.residents, &self.keeping.policy);
        let (chores, mut now) = (&mut self.chores, residents.now());
        if policy.age(&mut now) {
            chores.halving.start();
            self.keeping.pages.age();
            chores.halving_sketch.get_or_insert(0);
        }
        residents.set_now(now);
        chores.halving_sketch = chores
            .halving_sketch
            .and_then(|from| policy.halve(from, slice * COUNTERS_TO_A_FREEING));
        let slots = std::iter::from_fn(|| chores.halving.advance(&self.inventory));
        for held in slots.take(slice * VISITS_TO_A_FREEING).map(|it| &self.inventory[it]) {
            held.steps.halve();
            held.resident.reads.count.halve();
        }
    }

    /// All but replies and pages.
    fn held(&self) -> usize {
        let Keeping { policy, residents, subplans, .. } = &*self.keeping;
        policy.fixed_size()
            + self.inventory.bytes()
            + subplans.bytes()
            + residents.foreign_bytes.load(Relaxed)
    }

    fn used(&self) -> usize {
        self.held() + self.keeping.residents.reply_bytes()
    }

    /// Leaves any present excess to slices. Newcomers were in memory before they came, so there is no hurry.
    pub(super) fn tolerate_excess(&mut self) {
        self.chores.tolerated = self.used() + self.keeping.pages.bytes();
    }

    /// Makes room for the changes that a step keeps for so many `results`.
    pub(super) fn reserve_for_step(&mut self, results: usize) {
        self.chores.victims_left += results * VICTIMS_TO_A_RESULT;
        if !self.reserve(0) {
            self.tolerate_excess();
        }
    }

    /// Within a step: evicts until so many `more` bytes fit the budget, and returns whether they do. An
    /// excess that slices are at work on is left to those, but does not grow.
    pub(super) fn reserve(&mut self, more: usize) -> bool {
        let room = self.budget_beside_stamps().max(self.chores.tolerated).saturating_sub(more);
        if self.used() + self.keeping.pages.bytes() <= room {
            return true;
        }
        self.keeping.residents.allow_replies(0);
        if self.used() > room {
            self.inventory.forget_before(self.keeping.residents.done());
        }
        while self.used() > room && self.chores.victims_left > 0 && self.free_some() {
            self.chores.victims_left -= 1;
        }
        let Some(left) = room.checked_sub(self.used()) else { return false };
        let Keeping { pages, policy, residents, .. } = &*self.keeping;
        let most = self.chores.victims_left * VISITS_TO_A_FREEING;
        pages.fit(left.min(pages.bytes()), most, (policy, residents.now()), || {
            draw(&mut self.random)
        });
        true
    }

    fn budget_beside_stamps(&self) -> usize {
        self.config.budget.saturating_sub(self.keeping.pages.fixed_size())
    }

    fn make_room(&mut self) {
        let keeping = self.keeping.clone();
        let (residents, policy, budget) = (&keeping.residents, &keeping.policy, self.config.budget);
        // What is left over is for the replies that readers keep before the next step.
        let stamps = keeping.pages.fixed_size();
        let shared = budget.saturating_sub(stamps.max(budget / 64));
        let limit = shared.saturating_sub(budget / PAGES_SHARE);
        // A post that reaches many feeds doubles them until it is settled. Having their readers
        // fill them is cheaper than evicting so many for that moment.
        if self.used() > limit && self.inventory.superseded_bytes() > budget / 8 {
            self.inventory.forget_before(residents.done());
        }
        self.evict_down_to(limit);
        // The bar moves towards the worst result. There is none to beat while there is room.
        let is_full = self.used() >= limit - limit / 32;
        let of_circuits = is_full.then(|| self.sample_worst()).flatten().map(|it| it.1);
        match self.least_of_pages().into_iter().chain(of_circuits).reduce(f32::min) {
            Some(score) => policy.move_bar(score, 0.05),
            None if !is_full => policy.move_bar(0.0, 1.0),
            None => {}
        }
        let room = shared.saturating_sub(self.used() + stamps);
        let most = EVICTIONS_OVER_BUDGET * VISITS_TO_A_FREEING;
        keeping.pages.fit(room, most, (policy, residents.now()), || draw(&mut self.random));
        let held = self.held() + stamps + keeping.pages.bytes();
        residents.allow_replies(budget.saturating_sub(held).min(budget / 4));
        self.bytes.set((held + residents.reply_bytes()) as f64);
    }

    fn evict_down_to(&mut self, limit: usize) {
        // Slices grow only while steps add more than they free, so that the excess stays bounded.
        let most = match self.chores.over_budget.take() {
            Some((used, evicted)) if self.used() > used => evicted * 2,
            _ => EVICTIONS_OVER_BUDGET,
        };
        let budget = self.budget_beside_stamps();
        for evicted in 0.. {
            if self.used() <= if evicted < EVICTIONS_AT_ONCE { limit } else { budget } {
                return;
            }
            if evicted == most {
                return self.chores.over_budget = Some((self.used(), evicted));
            }
            if !self.free_some() {
                return self.inventory.forget_before(self.keeping.residents.done());
            }
        }
    }

    /// No living result goes while there is anything else to free. Returns false if nothing is left.
    fn free_some(&mut self) -> bool {
        if let Some(slot) = self.inventory.pop_dead() {
            slot.into_iter().for_each(|slot| self.evict(slot));
            return true;
        }
        if self.inventory.forget_one() {
            return true;
        }
        let Some((victim, score)) = self.sample_worst() else { return false };
        self.keeping.policy.move_bar(score, 0.1);
        let victim = self.look_further(victim, score);
        self.evict(victim);
        true
    }

    /// Now and then a whole sample is of results that are well worth keeping.
    fn look_further(&mut self, victim: Slot, score: f32) -> Slot {
        let (mut worst, bar) = ((victim, score), self.keeping.policy.bar());
        for _ in 1..MOST_SAMPLES {
            if worst.1 <= bar {
                break;
            }
            worst = self.sample_worst().filter(|other| other.1 < worst.1).unwrap_or(worst);
        }
        worst.0
    }

    fn sample_worst(&mut self) -> Option<(Slot, f32)> {
        let first = draw(&mut self.random) << 33;
        let drawn = self.inventory.from(first).chain(self.inventory.from(0));
        let scored = drawn.map(|(slot, held)| (slot, self.score(held)));
        scored.take(SAMPLE).min_by(|a, b| a.1.total_cmp(&b.1))
    }
}
