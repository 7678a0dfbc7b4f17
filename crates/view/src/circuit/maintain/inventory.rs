//! What only the maintainer knows of the resident results: their operators' state, which source
//! keys lead to them, and what all of it weighs.
//!
//! Invariant: a result is [routed](super::routes) from each source key that its circuit reads.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Index;
use std::sync::Arc;

use tributary_epoch::Epoch;
use tributary_schema::{Cache, KeyHash, SourceId};

use super::changes::Weight;
use super::cohorts::Cohorts;
use super::feed::{Cursor, Cursors, News, Run, Standing};
use super::job::Update;
use super::routes::Routes;
use crate::circuit::dataflow::{Reroutes, Sorted};
use crate::circuit::maintain::inbox::Candidate;
use crate::circuit::resident::history::{History, Step, Version};
use crate::circuit::resident::parking::Parking;
use crate::circuit::resident::resting::{Resting, least_size, size_of_result};
use crate::circuit::resident::{HOT, Resident, Residents, Shown};
use crate::keep::costs::{Price, Saving};
use crate::keep::policy::{Frequency, Popularity, Tick};

/// About this many changed rows cost a step as much as all else that it does.
const ROWS_TO_A_STEP: f32 = 8.0;
/// Packing, or unpacking and indexing, in microseconds. It only has to tell large from small.
const PRICE_OF_A_BYTE: f32 = 0.02;
/// A result that has of late taken this many steps is busy.
const BUSY: u8 = 8;
/// So many versions are dropped at once, and as many more as have been made since the last time.
const FORGOTTEN_AT_ONCE: usize = 1024;

/// A result's [hash](crate::key::Key::hash). Of two keys that share one, only one is held.
pub type Slot = u64;

pub struct Inventory {
    residents: Arc<Residents>,
    /// A hash table would move all that it holds when it grows, while every write waits.
    results: BTreeMap<Slot, Box<Held>>,
    cohorts: Cohorts,
    pub routes: Routes,
    /// Versions whose predecessors are still readable, oldest first.
    superseding: VecDeque<Arc<Version<Shown>>>,
    /// How many of them are new since any were last dropped.
    newly_superseding: usize,
    /// No read before this epoch needs an answer.
    horizon: Epoch,
    bytes: usize,
    /// Of earlier versions of listings, which `bytes` leaves out.
    superseded_bytes: usize,
}

pub struct Held {
    pub resident: Arc<Resident>,
    /// Absent while it is being stepped.
    pub state: Option<Resting>,
    /// Once for each scan that reads it.
    keys: Sorted<KeyHash>,
    /// Those of `keys` whose crowds it is in, each with its cursor.
    crowds: Vec<(KeyHash, Epoch)>,
    lag: Option<Box<Lag>>,
    /// If it is [stale](super::stale): the first epoch at which it is worth computing afresh.
    pub stale_since: Option<Epoch>,
    saving: Saving,
    /// Its recent steps, and what one for a single row takes, once it has had any.
    pub steps: Frequency,
    price: Option<Price>,
    /// Of its state, its routes and its latest listing.
    size: usize,
}

/// How far a result is behind its routes.
#[derive(Default)]
struct Lag {
    cursors: Cursors,
    /// If it is parked: the epoch at which it was last exact.
    parked_at: Option<Epoch>,
}

impl Held {
    pub fn score(&self, now: Tick) -> f32 {
        // Others may be behind the same changes, but any of them may be the last.
        let size = self.size + self.put_off().bytes;
        let reads = self.resident.reads.get(now);
        self.saving.less_upkeep(reads, self.steps.get(), self.price_of_one()).score(reads, size)
    }

    /// Until it or another result of its cache has been stepped, a guess from what its fill took.
    fn price_of_one(&self) -> Price {
        let known = self.price.or(self.resident.cache.upkeep.typical());
        known.unwrap_or_else(|| Price(self.price_without().0 / ROWS_TO_A_STEP))
    }

    /// What a step for so many changed rows is expected to take.
    pub fn price_of(&self, state: &Resting, rows: usize) -> Price {
        let unusual = state.unusual_bytes() as f32 * PRICE_OF_A_BYTE;
        Price(self.price_of_one().0 * weight_of(rows) + unusual)
    }

    /// Whether a read would rather pay this than do without the result.
    pub fn is_worth(&self, price: Price) -> bool {
        price <= self.price_without()
    }

    /// What a read would take without it.
    pub fn price_without(&self) -> Price {
        self.saving.price()
    }

    /// Whether it is read often enough to take steps that no reader has asked for.
    pub fn is_in_use(&self) -> bool {
        let Resident { reads, parking, cache, .. } = &*self.resident;
        let fill = || self.price_without().time().max(cache.fill_cost.usual());
        !parking.is_parked()
            && (reads.is_recent() || cache.is_only_decorations)
            && reads.pays_for(self.steps.get(), self.price_of_one(), fill())
    }

    pub fn is_busy(&self) -> bool {
        self.steps.get() >= BUSY
    }

    /// The changes that it has yet to take, but for its crowds'.
    pub fn put_off(&self) -> Weight {
        self.lag.as_ref().map_or_else(Weight::default, |lag| lag.cursors.weight)
    }

    pub fn parked_at(&self) -> Option<Epoch> {
        self.lag.as_ref()?.parked_at
    }

    fn pinned(&self) -> impl Iterator<Item = Cursor> + Clone {
        self.lag.iter().flat_map(|lag| lag.cursors.iter())
    }

    /// All of them, its crowds' too.
    pub fn cursors(&self) -> impl Iterator<Item = Cursor> + Clone {
        self.pinned().chain(self.crowds.iter().map(|(hash, at)| ((Run::CURRENT, *hash), *at)))
    }

    /// The keys whose crowds it is in.
    pub fn crowds(&self) -> impl Iterator<Item = KeyHash> {
        self.crowds.iter().map(|(hash, _)| *hash)
    }

    pub fn reads_source(&self, source: SourceId) -> bool {
        self.resident.cache.definition.sources.contains(&source)
    }

    /// The source keys that it reads, some of them more than once, in order.
    pub fn keys(&self) -> impl Iterator<Item = &KeyHash> {
        self.keys.iter()
    }

    fn publish_signals(&self, routes: &Routes) {
        let signal =
            |(hash, _): &(KeyHash, Epoch)| routes.feed.signal(*hash).expect("it has joined");
        let signals = self.crowds.iter().map(signal).cloned();
        self.resident.parking.set_signals(signals.collect());
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// About what it would weigh after an update, and how much more the inventory then would.
    pub fn size_after(&self, update: &Update) -> (usize, usize) {
        let old = &self.resident.history.latest().value.listing;
        let listing = update.listing.as_ref().unwrap_or(old);
        let routed = update.reroutes.iter().map(|it| isize::from(it.1)).sum();
        let keys = update.afresh.as_ref().map_or(self.keys.len(), |(keys, _)| keys.len());
        let keys = keys.saturating_add_signed(routed);
        let size = size_of_result(&self.resident.key, &update.state, keys, listing);
        let superseded = if update.listing.is_some() { least_size(old) } else { 0 };
        (size, with_holes((size + superseded).saturating_sub(self.size)))
    }
}

/// A step for so many rows, as a multiple of one for a single row.
fn weight_of(rows: usize) -> f32 {
    1.0 + rows.saturating_sub(1) as f32 / ROWS_TO_A_STEP
}

/// With a seventh more for the holes that eviction leaves in the allocator's pages.
fn with_holes(bytes: usize) -> usize {
    bytes + bytes / 7
}

/// Each of some sorted keys, once.
pub fn distinct<'a>(keys: impl Iterator<Item = &'a KeyHash>) -> impl Iterator<Item = KeyHash> {
    let mut last = None;
    keys.copied().filter(move |hash| last.replace(*hash) != Some(*hash))
}

impl Index<Slot> for Inventory {
    type Output = Held;

    fn index(&self, slot: Slot) -> &Held {
        &self.results[&slot]
    }
}

fn held_in(results: &mut BTreeMap<Slot, Box<Held>>, slot: Slot) -> &mut Held {
    results.get_mut(&slot).expect("only a result that is held is changed")
}

impl Inventory {
    pub fn new(residents: Arc<Residents>, routes: Routes) -> Self {
        Self {
            residents,
            results: BTreeMap::new(),
            cohorts: Cohorts::default(),
            routes,
            superseding: VecDeque::new(),
            newly_superseding: 0,
            horizon: Epoch(0),
            bytes: 0,
            superseded_bytes: 0,
        }
    }

    pub fn bytes(&self) -> usize {
        with_holes(self.bytes + self.superseded_bytes + self.routes.feed.bytes())
    }

    pub fn superseded_bytes(&self) -> usize {
        self.superseded_bytes
    }

    /// Whether anything here may depend on a source.
    pub fn uses(&self, source: SourceId) -> bool {
        self.cohorts.sources.contains(&source)
    }

    /// Makes some caches' results [dead](super::cohorts), and returns how many they were.
    pub fn kill(&mut self, is_doomed: impl Fn(&Cache) -> bool) -> usize {
        self.cohorts.kill(is_doomed)
    }

    /// A dead result to be removed, or `Some(None)` if the next one has been removed already.
    pub fn pop_dead(&mut self) -> Option<Option<Slot>> {
        let slot = self.cohorts.pop_dead()?;
        Some(self.get(slot).filter(|held| held.resident.parking.is_dead()).map(|_| slot))
    }

    /// Whether there are dead results, or versions that nobody needs.
    pub fn has_leftovers(&self) -> bool {
        self.cohorts.has_dead()
            || self.superseding.front().is_some_and(|it| it.step.end <= self.horizon)
    }

    /// Whether it was read in the last second.
    pub fn is_in_demand(&self, held: &Held) -> bool {
        held.resident.parking.is_in_demand(self.residents.quarter())
    }

    pub fn get(&self, slot: Slot) -> Option<&Held> {
        self.results.get(&slot).map(|held| &**held)
    }

    /// The results from a slot on.
    pub fn from(&self, slot: Slot) -> impl Iterator<Item = (Slot, &Held)> {
        self.results.range(slot..).map(|(slot, held)| (*slot, &**held))
    }

    /// Whether a result is still in the slot that it had.
    pub fn holds(&self, slot: Slot, resident: &Arc<Resident>) -> bool {
        self.get(slot).is_some_and(|held| Arc::ptr_eq(&held.resident, resident))
    }

    pub fn take_state(&mut self, slot: Slot) -> Option<Resting> {
        held_in(&mut self.results, slot).state.take()
    }

    /// For a stale result, whose state is only kept for its size.
    pub fn put_state(&mut self, slot: Slot, state: Resting) {
        held_in(&mut self.results, slot).state = Some(state);
    }

    pub fn set_stale(&mut self, slot: Slot, since: Option<Epoch>) {
        held_in(&mut self.results, slot).stale_since = since;
    }

    /// Has a result that is exact at `after`, or is behind on that key already, [follow](super::feed::Feed::follow) it.
    pub fn follow(&mut self, slot: Slot, news: &News, hash: KeyHash, after: Epoch) -> bool {
        let has_news = news.has_after(hash, after);
        if has_news {
            let lag = held_in(&mut self.results, slot).lag.get_or_insert_default();
            self.routes.feed.follow(&mut lag.cursors, news, hash, after);
        }
        has_news
    }

    /// Weighs again what a result has put off, since a hole in that has been filled. Returns whether it is behind.
    pub fn weigh_again(&mut self, slot: Slot) -> bool {
        let Some(lag) = &mut held_in(&mut self.results, slot).lag else { return false };
        lag.cursors.weight = self.routes.feed.read(lag.cursors.iter()).weight();
        true
    }

    /// That of the changes which a result has put off. Its crowds' are looked at only when it catches up.
    pub fn standing(&self, slot: Slot) -> Standing {
        let (held, feed) = (&self[slot], &self.routes.feed);
        match feed.has_holes() {
            true => feed.standing(held.pinned(), |source| held.reads_source(source)),
            false => Standing::Known,
        }
    }

    /// Leaves a result behind its cursors. It was last exact at `exact_at`, unless it was parked before.
    pub fn park(&mut self, slot: Slot, exact_at: Epoch) {
        let held = held_in(&mut self.results, slot);
        let parked_at = &mut held.lag.get_or_insert_default().parked_at;
        *parked_at = Some(parked_at.map_or(exact_at, |before| before.min(exact_at)));
        held.resident.parking.mark();
    }

    /// Moves all of a result's cursors to `end`, and returns whether it was parked. Readers go on taking it for
    /// that until they are told otherwise.
    pub fn catch_up(&mut self, slot: Slot, end: Epoch) -> bool {
        let held = held_in(&mut self.results, slot);
        let parking = &held.resident.parking;
        let was_parked = held.parked_at().is_some() || parking.has_signal();
        if was_parked {
            parking.mark();
        }
        parking.set_heard(end);
        held.lag.take().into_iter().for_each(|lag| self.routes.feed.release(lag.cursors));
        held.crowds.iter_mut().for_each(|(_, cursor)| *cursor = end);
        // A member of a crowd waits to be woken after each change, which a hot result should not.
        if !held.crowds.is_empty() && held.resident.reads.get(self.residents.now()) >= HOT {
            held.crowds.drain(..).for_each(|(hash, _)| self.routes.single_out(hash, slot));
            held.publish_signals(&self.routes);
        }
        was_parked
    }

    /// Notes what a step took. If it was for nothing but so many `rows`, the next will take as much.
    pub fn charge(&mut self, slot: Slot, spent: Price, rows: Option<usize>) {
        let held = held_in(&mut self.results, slot);
        // A thread that loses its core in the middle of a step makes it seem far dearer than it is.
        let measured =
            rows.map(|rows| (spent.0 / weight_of(rows)).min(held.price_of_one().0 * 8.0));
        let price = measured.map(|new| Price(held.price.map_or(new, |old| old.0.midpoint(new))));
        held.price = price.or(held.price);
        held.steps.record();
        held.resident.cache.upkeep.record(spent, price);
    }

    /// Routes changes to a candidate. Readers do not see it until it is inserted in the table, which
    /// must wait for the end of `step`.
    pub fn add(&mut self, candidate: Candidate, reads: u8, step: Step, is_needed: bool) {
        let Candidate { cache, key, state, keys, listing, saving, epoch, .. } = candidate;
        let size = size_of_result(&key, &state, keys.len(), &listing);
        let slot = key.hash;
        let heard = epoch.max(step.start);
        let crowds = distinct(keys.iter()).filter(|hash| self.routes.add(*hash, slot));
        let crowds = crowds.map(|hash| (hash, heard)).collect();
        self.bytes += size;
        let parking = Parking::new(self.cohorts.join(&cache, slot, size), self.residents.quarter());
        let history = History::new(step, Shown::new(listing));
        let reads = Popularity::new(reads, self.residents.now());
        parking.set_heard(heard);
        let (is_needed, is_costly, came) = (is_needed.into(), saving.is_costly(), step.end);
        let resident = Resident { cache, key, reads, history, parking, is_needed, is_costly, came };
        let held = Held {
            resident: Arc::new(resident),
            state: Some(state),
            keys: Sorted::Flat(keys.into_vec().into()),
            crowds,
            lag: None,
            stale_since: None,
            saving,
            steps: Frequency::default(),
            price: None,
            size,
        };
        if !held.crowds.is_empty() {
            held.publish_signals(&self.routes);
        }
        assert!(self.results.insert(slot, Box::new(held)).is_none(), "its rival has been evicted");
    }

    /// Records what a step made of a result, and returns the keys that it did not read before. It follows
    /// those from `heard`, the last epoch that the feed has heard of.
    pub fn update(&mut self, slot: Slot, step: Step, update: Update, heard: Epoch) -> Vec<KeyHash> {
        let resident = self[slot].resident.clone();
        if let Some(listing) = update.listing {
            self.superseded_bytes += least_size(&resident.history.latest().value.listing);
            self.superseding.push_back(resident.history.push(step, Shown::new(listing)));
            self.newly_superseding += 1;
        }
        let mut reroutes = update.reroutes;
        if let Some((keys, saving)) = update.afresh {
            let held = held_in(&mut self.results, slot);
            reroutes.extend(held.keys().map(|hash| (*hash, -1)));
            reroutes.extend(keys.iter().map(|hash| (*hash, 1)));
            held.saving = saving;
        }
        let new = self.reroute(slot, reroutes, heard);
        let held = held_in(&mut self.results, slot);
        let listing = &resident.history.latest().value.listing;
        let size = size_of_result(&resident.key, &update.state, held.keys.len(), listing);
        self.bytes = self.bytes + size - held.size;
        self.cohorts.resize(&resident, held.size, size);
        (held.state, held.size) = (Some(update.state), size);
        new
    }

    fn reroute(&mut self, slot: Slot, mut reroutes: Reroutes, heard: Epoch) -> Vec<KeyHash> {
        let (held, mut new, mut crowds_differ) =
            (held_in(&mut self.results, slot), Vec::new(), false);
        // A window that is read again leaves most of its keys and takes them up anew.
        reroutes.sort_unstable();
        for same in reroutes.chunk_by(|a, b| a.0 == b.0) {
            let (hash, more) = (same[0].0, same.iter().map(|it| isize::from(it.1)).sum::<isize>());
            let find = |keys: &Sorted<KeyHash>| keys.find(|held| held.cmp(&hash));
            let was_read = more != 0 && find(&held.keys).is_ok();
            for _ in 0..more.abs() {
                match find(&held.keys) {
                    Ok(at) | Err(at) if more > 0 => held.keys.insert(at, hash),
                    Ok(at) => _ = held.keys.remove(at),
                    Err(_) => debug_assert!(false, "only a key that is read is left"),
                }
            }
            if more > 0 && !was_read {
                new.push(hash);
                if self.routes.add(hash, slot) {
                    held.crowds.push((hash, heard));
                    crowds_differ = true;
                }
            } else if was_read && find(&held.keys).is_err() {
                if self.routes.remove(hash, slot) {
                    held.crowds.retain(|(other, _)| *other != hash);
                    crowds_differ = true;
                } else if let Some(lag) = &mut held.lag {
                    self.routes.feed.release_key(&mut lag.cursors, hash);
                }
            }
        }
        if crowds_differ {
            held.publish_signals(&self.routes);
            self.residents.list_if_member(&held.resident);
        }
        new
    }

    pub fn remove(&mut self, slot: Slot) -> Arc<Resident> {
        let Held { resident, keys, size, lag, .. } =
            *self.results.remove(&slot).expect("it is held");
        lag.into_iter().for_each(|lag| self.routes.feed.release(lag.cursors));
        self.residents.remove(&resident);
        distinct(keys.iter()).for_each(|hash| _ = self.routes.remove(hash, slot));
        resident.parking.set_evicted();
        self.bytes -= size;
        self.cohorts.leave(&resident, slot, size);
        resident
    }

    /// Drops the versions that no read at `epoch` or later needs, or a slice of them if they are
    /// many. It must not be past `done`.
    pub fn forget_before(&mut self, epoch: Epoch) {
        assert!(epoch <= self.residents.done(), "readers still need the versions at `done`");
        self.horizon = self.horizon.max(epoch);
        let most = FORGOTTEN_AT_ONCE + std::mem::take(&mut self.newly_superseding);
        (0..most).take_while(|_| self.forget_one()).for_each(drop);
    }

    /// Drops the oldest version, unless a read may need it. Returns whether it did.
    pub fn forget_one(&mut self) -> bool {
        let Some(version) = self.superseding.pop_front_if(|it| it.step.end <= self.horizon) else {
            return false;
        };
        let earlier = version.forget_earlier().expect("it superseded one");
        self.superseded_bytes -= least_size(&earlier.value.listing);
        true
    }
}
