//! Pages: replies that are ready to copy, each with a mark for every source key that its program read.
//!
//! No write visits a page. Writes only leave [stamps], and a page's first reader in each epoch checks its marks against those.
//!
//! ```text
//!  no mark is stamped         ──> copy the reply
//!  only some slots' marks are ──> patch: read those keys again, and write their fields anew
//!  a mark of its body is      ──> run its program again, unless the change is outside its [`Window`]
//! ```
//!
//! A reader at an earlier epoch than the page's does the same, so no earlier version is kept.
//!
//! So a page takes little more than its bytes, and costs nothing while nobody reads it. Readers keep pages and displace
//! each other's. The maintainer only says how much room they have. A stripe is locked only to find, check, copy or swap a
//! page, and never while a source is read.
//!
//! A page [holds](Hold) the source keys that it read from other nodes, and may pay for them. Frames keep those current, so its program
//! can be run again while their shards are gone.
//!
//! Invariant: a page is exact at every epoch from its `since` through the one that it has been `checked` for.

mod patch;
mod sheet;
mod shelf;
mod stamps;
#[cfg(test)]
mod tests;
mod window;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use bytes::BytesMut;
use hashbrown::HashTable;
use parking_lot::RwLock;
use smallvec::SmallVec;
use tributary_epoch::Epoch;
use tributary_shard::Hold;
use tributary_value::{Row, row};

pub use self::patch::{Patterns, patch};
pub use self::sheet::Sheet;
pub use self::shelf::{Shelf, Shelves};
use self::stamps::{Stamps, Stretch, mark_of};
pub use self::window::{Past, Window};
use crate::cache::published::{CacheHandle, Published};
use crate::keep::costs::Saving;
use crate::keep::policy::{Policy, Popularity, Tick};
use crate::key::Key;
use crate::program::Table;
use crate::request::{Formats, Request, Served};

/// This share of the budget is for the stamps, up to so many bytes.
const STAMPS_SHARE: usize = 32;
const MOST_STAMP_BYTES: usize = 8 << 20;
/// No page takes more than this share of the budget.
const LARGEST_SHARE: usize = 16;
/// There is a stripe for so many bytes of the budget, so that none takes long to grow or to sweep.
const STRIPE_BYTES: usize = 128 << 10;
const MOST_STRIPES: usize = 1 << 14;
/// A victim is the worst of so many pages.
const SAMPLE: usize = 6;
/// A reader gives up making room after so many tries.
const MOST_VICTIMS: usize = 256;

struct Page {
    hash: u64,
    shelf: Arc<Shelf>,
    formats: Formats,
    since: Epoch,
    checked: AtomicU64,
    reads: Popularity,
    saving: Saving,
    /// A [`Sheet`].
    bytes: Arc<[u8]>,
    holds: Holds,
}

/// On the keys that it read from other nodes, with their bytes. Most pages of a small cluster have none.
type Holds = Option<Box<(Box<[Hold]>, usize)>>;

impl Page {
    /// With its place in a table that is two thirds full, and what the allocator adds.
    fn size_for(bytes: usize) -> usize {
        size_of::<Self>() * 3 / 2 + 16 + bytes + bytes / 8
    }

    fn size(&self) -> usize {
        Self::size_for(self.bytes.len()) + self.holds.as_ref().map_or(0, |it| it.1)
    }

    fn score(&self, now: Tick) -> f32 {
        if self.shelf.is_cleared() {
            0.0
        } else {
            self.saving.score(self.reads.get(now), self.size())
        }
    }

    #[inline]
    fn is_of(&self, request: &Request, key: &Key) -> bool {
        (self.hash, self.formats) == (key.hash, request.formats)
            && self.shelf.is_of(request.cache)
            && *Sheet::of(&self.bytes).args == *key.args
    }
}

/// By [`Key::hash`].
type Stripe = HashTable<Page>;

/// The position and the score of the worst of a few neighbours, which a `random` number picks.
fn sample_worst(stripe: &Stripe, random: u64, now: Tick) -> Option<(usize, f32)> {
    let places = (0..stripe.num_buckets())
        .map(|at| at.wrapping_add(random as usize) & (stripe.num_buckets() - 1));
    let scores = places.filter_map(|at| Some((at, stripe.get_bucket(at)?.score(now))));
    scores.take(SAMPLE).min_by(|a, b| a.1.total_cmp(&b.1))
}

/// What a look for a page has come to.
pub enum Found {
    /// Its reply has been appended.
    Exact(Served),
    Doubted(Doubted),
    /// Its program has to be run.
    Stale,
    Absent,
}

/// Positions among a page's, in order.
type Slots = SmallVec<[u32; 16]>;

/// A page that is exact but for some of its slots.
pub struct Doubted {
    bytes: Arc<[u8]>,
    pub slots: Slots,
    /// The epochs at which it is exact, once those have been patched.
    pub since: Epoch,
    through: Epoch,
}

impl Doubted {
    pub fn sheet(&self) -> Sheet<'_> {
        Sheet::of(&self.bytes)
    }
}

/// A program's reply.
pub struct Made<'a, 't> {
    pub served: Served,
    pub table: &'a Table<'t>,
    pub reply: &'a [u8],
    pub saving: Saving,
    pub holds: Vec<Hold>,
}

pub struct Pages {
    stripes: Box<[RwLock<Stripe>]>,
    pub stamps: Stamps,
    largest: usize,
    bytes: AtomicUsize,
    room: AtomicUsize,
    /// What the next sweep has to do.
    has_dead: AtomicBool,
    is_halving_due: AtomicBool,
}

impl Pages {
    pub fn new(budget: usize) -> Self {
        let stripes = (budget / STRIPE_BYTES).min(MOST_STRIPES).next_power_of_two();
        let stripes = (0..stripes).map(|_| RwLock::default()).collect();
        let stamps = Stamps::new((budget / STAMPS_SHARE).min(MOST_STAMP_BYTES));
        let (bytes, has_dead, is_halving_due) = Default::default();
        let (largest, room) = (budget / LARGEST_SHARE, AtomicUsize::new(budget / 2));
        Self { stripes, stamps, largest, bytes, room, has_dead, is_halving_due }
    }

    pub fn fixed_size(&self) -> usize {
        self.stamps.size() + size_of_val(&*self.stripes)
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// Whether a key is worth a page from its first read.
    pub fn is_roomy(&self) -> bool {
        self.bytes() < self.room.load(Relaxed) / 4 * 3
    }

    pub fn is_full(&self) -> bool {
        self.bytes() + self.largest / 4 > self.room.load(Relaxed)
    }

    pub fn is_overfull(&self) -> bool {
        self.bytes() > self.room.load(Relaxed)
    }

    #[inline]
    fn stripe(&self, hash: u64) -> &RwLock<Stripe> {
        &self.stripes[(hash >> 32) as usize & (self.stripes.len() - 1)]
    }

    /// In any format.
    pub fn has_hash(&self, hash: u64) -> bool {
        let is_it = |page: &Page| page.hash == hash && !page.shelf.is_cleared();
        self.bytes() > 0 && self.stripe(hash).read().find(hash, is_it).is_some()
    }

    /// Looks for a reply that is exact at `at`.
    #[inline]
    pub fn read(
        &self,
        (request, key): (&Request, &Key),
        (at, now): (Epoch, Tick),
        past: &impl Past,
        out: &mut BytesMut,
    ) -> Found {
        let stripe = self.stripe(key.hash).read();
        let Some(page) = stripe.find(key.hash, |page| page.is_of(request, key)) else {
            return Found::Absent;
        };
        page.reads.record(now);
        let (sheet, mut since) = (Sheet::of(&page.bytes), page.since);
        let nearest = at.clamp(since, Epoch(page.checked.load(Relaxed)));
        if nearest != at {
            let Some((slots, steady)) = self.check(request.cache, sheet, (nearest, at), past)
            else {
                return Found::Stale;
            };
            let (first, through) = steady.into_inner();
            if !slots.is_empty() {
                return Found::Doubted(Doubted {
                    bytes: page.bytes.clone(),
                    slots,
                    since: first,
                    through,
                });
            }
            page.checked.fetch_max(through.0, Relaxed);
            since = since.min(first);
        }
        out.extend_from_slice(sheet.reply);
        Found::Exact(Served { epoch: at, since, rows: sheet.rows as u64 })
    }

    /// For a page that is exact at one epoch: the slots that may differ `at` another, and when the reply is as it is there.
    /// `None` if its body may differ.
    fn check(
        &self,
        cache: &Published,
        sheet: Sheet,
        (exact, at): (Epoch, Epoch),
        past: &impl Past,
    ) -> Option<(Slots, Stretch)> {
        let (stamps, between) = (&self.stamps, exact.min(at)..=exact.max(at));
        let mut steady = Some(stamps.clear_around(&cache.definition.sources, cache.published, at))
            .filter(|it| it.contains(&exact))?;
        [sheet.body, sheet.slot_marks].into_iter().for_each(|marks| stamps.prefetch(marks));
        // Equal bytes would not prove that nothing has changed in between, so only the stamps say since when.
        let mut is_same = |own: Stretch| {
            steady = *steady.start().max(own.start())..=*steady.end().min(own.end());
            own.contains(&exact)
        };
        let of_window = |window: Window| match stamps.steady_around(mark_of(window.hash), at) {
            own if own.contains(&exact) => own,
            _ if past.spares(window, *between.start(), *between.end()) => between.clone(),
            own => own,
        };
        let body = sheet.body.iter().map(|mark| stamps.steady_around(*mark, at));
        if !body.chain(sheet.windows().map(of_window)).all(&mut is_same) {
            return None;
        }
        let slots =
            (0..).zip(sheet.slot_marks).filter(|(_, it)| !is_same(stamps.steady_around(**it, at)));
        let slots = slots.map(|(slot, _)| slot).collect();
        Some((slots, steady))
    }

    pub fn stripes(&self) -> usize {
        self.stripes.len()
    }

    /// One stripe's pages of these `caches` whose bodies may have changed by `at`, and all of each cache that is marked.
    pub fn neglected<'a>(
        &self,
        stripe: usize,
        caches: &'a [(CacheHandle, bool)],
        at: Epoch,
        past: &impl Past,
    ) -> Vec<(&'a CacheHandle, Row, Formats)> {
        let if_neglected = |page: &Page| {
            let (cache, is_marked) = caches.iter().find(|it| page.shelf.is_of(&it.0))?;
            let (sheet, checked) = (Sheet::of(&page.bytes), Epoch(page.checked.load(Relaxed)));
            if !is_marked
                && let Some((slots, steady)) =
                    self.check(cache, sheet, (checked, at.max(checked)), past)
            {
                // Or the stamps would forget in time that it has not changed.
                page.checked.fetch_max(if slots.is_empty() { steady.end().0 } else { 0 }, Relaxed);
                return None;
            }
            Some((cache, row::decode(sheet.args).ok()?, page.formats))
        };
        self.stripes[stripe].read().iter().filter_map(if_neglected).collect()
    }

    /// Gives a page its patched `reply`, unless another reader has been quicker.
    pub fn mend(&self, hash: u64, doubted: Doubted, reply: &[u8]) {
        let Doubted { bytes: old, since, through, .. } = doubted;
        let head = old.len() - Sheet::of(&old).reply.len();
        let resized = (head + reply.len() != old.len()).then(|| [&old[..head], reply].concat());
        let mut stripe = self.stripe(hash).write();
        let is_it =
            |it: &Page| Arc::ptr_eq(&it.bytes, &old) && it.checked.load(Relaxed) < through.0;
        let Some(page) = stripe.find_mut(hash, is_it) else { return };
        drop(old);
        match resized {
            None => Arc::make_mut(&mut page.bytes)[head..].copy_from_slice(reply),
            Some(resized) => {
                let old = page.size();
                let new = old - Page::size_for(page.bytes.len()) + Page::size_for(resized.len());
                if !self.charge(new.saturating_sub(old)) {
                    return;
                }
                self.bytes.fetch_sub(old.saturating_sub(new), Relaxed);
                page.shelf.resize(old, new);
                page.bytes = resized.into();
            }
        }
        (page.since, page.checked) = (since, through.0.into());
    }

    /// Keeps a reply in place of its key's last, if there is room or it is worth more than what has to go. A key without
    /// a page has had so many `reads`. Returns whether the key has a page.
    pub fn keep(
        &self,
        (request, key): (&Request, &Key),
        Made { served, table, reply, saving, holds }: Made,
        (policy, now): (&Policy, Tick),
        reads: Option<u8>,
    ) -> bool {
        let is_last = |page: &Page| page.is_of(request, key);
        // One that is no newer still takes over if it holds more, as when a mirror has gone.
        let count = holds.len();
        let is_outdone = |last: &Page| {
            let holds_fewer = last.holds.as_ref().map_or(0, |it| it.0.len()) < count;
            last.checked.load(Relaxed) < served.epoch.0 || last.since <= served.epoch && holds_fewer
        };
        let (believed, freed) = match reads {
            Some(reads) => (policy.believed(reads), 0),
            None => match self.stripe(key.hash).read().find(key.hash, is_last) {
                Some(last) if is_outdone(last) => (last.reads.get(now), last.size()),
                last => return last.is_some(),
            },
        };
        // Its sheet is written only once it has been let in.
        let held: usize = holds.iter().map(Hold::bytes).sum();
        let most = Page::size_for(Sheet::size(&key.args, table, reply)) + held;
        let (charged, score) = (most.saturating_sub(freed), saving.score(believed, most));
        let is_admitted =
            most <= self.largest && reads.is_none_or(|it| policy.admits(saving, it, most));
        if !is_admitted || !self.make_room(charged, (score, key.hash), (policy, now)) {
            self.remove_if(key.hash, |page| freed > 0 && is_last(page));
            return false;
        }
        let mut page = Page {
            hash: key.hash,
            shelf: request.cache.shelves.current(),
            formats: request.formats,
            since: served.since,
            checked: served.epoch.0.into(),
            reads: Popularity::new(believed, now),
            saving,
            bytes: Sheet::write(request, &key.args, table, reply).into(),
            holds: (!holds.is_empty()).then(|| Box::new((holds.into(), held))),
        };
        let mut stripe = self.stripe(key.hash).write();
        let (size, freed) = match stripe.find_mut(key.hash, is_last) {
            Some(last) if !is_outdone(last) => (0, 0),
            Some(last) => {
                let freed = last.size();
                // A key that had to be rolled to the epoch gives no hold.
                (page.holds, page.shelf) =
                    (page.holds.or_else(|| last.holds.take()), last.shelf.clone());
                page.shelf.resize(freed, page.size());
                *last = page;
                (last.size(), freed)
            }
            None => {
                page.shelf.add(&key.args, page.size());
                (stripe.insert_unique(key.hash, page, |page| page.hash).get().size(), 0)
            }
        };
        self.bytes.fetch_add(size.wrapping_sub(freed + charged), Relaxed);
        true
    }

    fn charge(&self, size: usize) -> bool {
        let charge = |held: usize| Some(held + size).filter(|it| *it <= self.room.load(Relaxed));
        size == 0 || self.bytes.try_update(Relaxed, Relaxed, charge).is_ok()
    }

    /// Charges so many bytes, for which it evicts pages that are worse than a `score`. Returns whether it could.
    fn make_room(&self, size: usize, (score, seed): (f32, u64), aging: (&Policy, Tick)) -> bool {
        let mut random = seed ^ self.bytes() as u64;
        for _ in 0..MOST_VICTIMS {
            if self.charge(size) {
                return true;
            }
            random = random.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29) ^ seed;
            if self.bytes() == 0 || !self.evict_below(score, random, aging) {
                break;
            }
        }
        false
    }

    /// Returns false if the worst page that it has found is no worse than a `score`.
    fn evict_below(&self, score: f32, random: u64, (policy, now): (&Policy, Tick)) -> bool {
        let mut stripe = self.stripe(random).write();
        let Some((at, worst)) = sample_worst(&stripe, random, now) else { return true };
        let victim = stripe.get_bucket_entry(at).ok().filter(|_| worst < score);
        let Some(victim) = victim.map(|it| it.remove().0) else { return false };
        if stripe.len() < stripe.num_buckets() / 8 {
            stripe.shrink_to_fit(|page| page.hash);
        }
        drop(stripe);
        policy.remember(victim.hash, victim.reads.get(now));
        self.release(victim);
        true
    }

    fn release(&self, page: Page) {
        self.bytes.fetch_sub(page.size(), Relaxed);
        page.shelf.remove(Sheet::of(&page.bytes).args, page.size());
    }

    /// In every format.
    pub fn remove(&self, hash: u64) {
        self.remove_if(hash, |page| page.hash == hash);
    }

    fn remove_if(&self, hash: u64, is_it: impl Fn(&Page) -> bool) {
        if self.stripe(hash).read().find(hash, &is_it).is_some() {
            let mut stripe = self.stripe(hash).write();
            while let Ok(entry) = stripe.find_entry(hash, &is_it) {
                self.release(entry.remove().0);
            }
        }
    }

    /// Evicts all of a cache's pages, in a time that does not depend on how many they are. Returns that number.
    pub fn clear(&self, shelves: &Shelves) -> usize {
        let pages = shelves.clear();
        self.has_dead.fetch_or(pages > 0, Relaxed);
        pages
    }

    /// Has the next sweep halve the counts of reads.
    pub fn age(&self) {
        self.is_halving_due.store(true, Relaxed);
    }

    /// Does that, and frees the pages that have been cleared, a stripe at a time.
    pub async fn sweep(&self) {
        let [has_dead, halves] =
            [&self.has_dead, &self.is_halving_due].map(|flag| flag.swap(false, Relaxed));
        for stripe in self.stripes.iter().filter(|it| !it.read().is_empty()) {
            if halves {
                stripe.read().iter().for_each(|page| _ = page.reads.count.halve());
            }
            if has_dead {
                let mut stripe = stripe.write();
                stripe.extract_if(|page| page.shelf.is_cleared()).for_each(|it| self.release(it));
                stripe.shrink_to_fit(|page| page.hash);
            }
            match halves || has_dead {
                true => tokio::task::yield_now().await,
                false => return,
            }
        }
    }

    /// Gives the pages so many bytes, and makes up to `most` tries to evict one that no longer fits.
    pub fn fit(
        &self,
        room: usize,
        most: usize,
        aging: (&Policy, Tick),
        mut random: impl FnMut() -> u64,
    ) {
        self.room.store(room, Relaxed);
        for _ in (0..most).take_while(|_| self.is_overfull()) {
            self.evict_below(f32::INFINITY, random() << 32 | random(), aging);
        }
    }

    /// That of the next victim.
    pub fn least_score(&self, now: Tick, mut random: impl FnMut() -> u64) -> Option<f32> {
        Some(sample_worst(&self.stripe(random() << 32).read(), random(), now)?.1)
    }
}
