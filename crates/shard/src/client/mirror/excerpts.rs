//! Excerpts: the keys in use of the sources that this node does not have whole.
//!
//! A wide source, such as a thread's comments, is too large to mirror, and so is any source once the site is large
//! enough. But few of its keys get most of the reads. So whatever a fill fetches from another node is kept, and takes
//! the changes that ride in frames. Excerpts are to other nodes' replicas what the store's cache is to this node's.
//!
//! A change that has to be pulled only *ends* an [excerpt](super::excerpt), and so do many that nobody has read it
//! between. A lookup then rolls it forward if that was a moment ago, which spares a hot key's shard, and otherwise
//! fetches it again. One that is [held](Hold) is *renewed* so without waiting for a reader, and after a write to
//! very many keys of its source too.
//!
//! Invariant: before `heard` passes a frame, each excerpt has taken it or ended, or its source is in doubt.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use hashbrown::HashTable;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::sync::Notify;
use tributary_epoch::{Cluster, Epoch, Frame};
use tributary_host::Bug;
use tributary_schema::{Definition, KeyHash, SourceId, Window};

use super::excerpt::{Excerpt, Hearing, Holdings, MOST_USES, Taken};
use super::stretch::Stretch;
use super::{MOST_ROLLED, Mirrors};
use crate::client::Fetcher;
use crate::machine::Arena;
use crate::{Haul, Hold, KeyRange, Run, Sought};

/// Enough that none takes long to grow.
const STRIPES: usize = 256;
/// Of one key, such as its first few pages.
const MOST_STRETCHES: usize = 4;
/// Two stretches that meet become one up to this size, since a read passes over all that is before its start.
const MOST_JOINED_BYTES: usize = 16 << 10;
/// No more than this is ever lent at once.
const LARGEST_HELD: usize = 1 << 20;
/// A longer roster puts its whole source in doubt, since hearing a frame must not take long.
const LONGEST_ROSTER: usize = 4096;
/// A new excerpt that has missed more changes than these is not brought up to date.
const MOST_MISSED: usize = 16;
/// A source's held excerpts are renewed once it has not been put in doubt for this long, since a load would end them again.
const CALM: Duration = Duration::from_millis(250);
/// Eviction looks at so many places of one stripe before it goes on to the next.
const EVICTION_STEP: usize = 8;
const GENTLE_STEPS: usize = 2 * STRIPES;
/// A step looks at a quarter of a small stripe, so these outlast every use of each of its keys.
const MOST_STEPS: usize = 4 * (MOST_USES as usize + 1) * STRIPES;

#[derive(Default)]
struct Stripe {
    table: HashTable<Excerpt>,
    /// The place that eviction looks at next.
    hand: usize,
}

/// Keys with the same first value have the same upper half.
#[inline]
fn mixed(hash: KeyHash) -> u64 {
    hash.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl Stripe {
    #[inline]
    fn of(&mut self, source: SourceId, hash: KeyHash) -> impl Iterator<Item = &mut Excerpt> {
        self.table
            .iter_hash_mut(mixed(hash))
            .filter(move |it| (it.hash, it.source) == (hash, source))
    }

    /// Of those that have the first entries of what is sought, the one that starts last. One that is current goes first.
    #[inline]
    fn find(
        &mut self,
        (source, doubt): (SourceId, Epoch),
        sought: &Sought,
    ) -> Option<&mut Excerpt> {
        let suits = |it: &&mut Excerpt| {
            let parts = it.parts();
            parts.key == sought.key && parts.starts(sought.after)
        };
        let order = |a: &&mut Excerpt, b: &&mut Excerpt| {
            (a.is_current(doubt), a.parts().after).cmp(&(b.is_current(doubt), b.parts().after))
        };
        self.of(source, sought.hash).filter(suits).max_by(order)
    }

    /// The one that has to give way to a `new` one: that with the same start, or else the least used of too many.
    fn rival(&mut self, new: &Excerpt) -> Option<&mut Excerpt> {
        let parts = new.parts();
        let of_key = self.of(new.source, new.hash).filter(|it| it.parts().key == parts.key);
        let of_key: SmallVec<[_; MOST_STRETCHES]> = of_key.collect();
        let is_full = of_key.len() >= MOST_STRETCHES;
        let rivals = of_key.into_iter().filter(|it| is_full || it.parts().after == parts.after);
        rivals.min_by_key(|it| (it.parts().after != parts.after, it.is_held(), it.uses))
    }

    /// Moves the hand on by one place, and drops what is there if it has gone unused. Returns its size.
    fn evict(&mut self) -> usize {
        self.hand = (self.hand + 1) % self.table.num_buckets().max(1);
        let Ok(mut entry) = self.table.get_bucket_entry(self.hand) else { return 0 };
        let excerpt = entry.get_mut();
        if excerpt.uses > 0 || excerpt.is_held() {
            excerpt.uses = excerpt.uses.saturating_sub(1);
            return 0;
        }
        let size = entry.remove().0.size();
        if self.table.len() * 4 < self.table.capacity() {
            self.table.shrink_to_fit(|it| mixed(it.hash));
        }
        size
    }
}

pub struct Excerpts {
    stripes: Box<[Mutex<Stripe>]>,
    /// Each source that may have some, and its [doubt](Hearing::doubt).
    doubts: RwLock<FxHashMap<SourceId, Epoch>>,
    heard: AtomicU64,
    /// Those that have an earlier version, each with the epoch that replaced it, in about that order.
    changed: Mutex<VecDeque<(Epoch, SourceId, KeyHash)>>,
    to_renew: Mutex<Vec<(SourceId, KeyRange)>>,
    has_renewals: Notify,
    has_doubts: Notify,
    bytes: AtomicUsize,
    holdings: Arc<Holdings>,
    /// The most bytes of one stretch that nobody holds.
    largest: usize,
    /// Counts the steps of eviction, which go round the stripes.
    steps: AtomicUsize,
    are_wanted: Notify,
}

/// What an excerpt has of a range.
pub struct Recalled {
    pub window: Window,
    /// The epoch at which that is exact.
    pub label: Epoch,
    /// Otherwise the window is worth keeping in its place, once it has been rolled.
    pub is_current: bool,
}

impl Excerpts {
    /// Those that are held count among them up to `most_held` bytes, and their holders pay for the rest.
    pub fn new(largest: usize, most_held: usize) -> Self {
        let stripes = (0..STRIPES).map(|_| Mutex::default()).collect();
        let (doubts, heard, changed, to_renew, has_renewals, has_doubts) = Default::default();
        let (bytes, steps, are_wanted) = Default::default();
        Self {
            stripes,
            doubts,
            heard,
            changed,
            to_renew,
            has_renewals,
            has_doubts,
            bytes,
            holdings: Holdings::new(most_held),
            largest,
            steps,
            are_wanted,
        }
    }

    /// What they take, less what holders pay for.
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed).saturating_sub(self.holdings.paid())
    }

    #[inline]
    fn stripe(&self, hash: KeyHash) -> &Mutex<Stripe> {
        &self.stripes[(hash.0 >> 24) as usize % STRIPES]
    }

    /// `None` if the source has no excerpts. Any that is read afterwards can be trusted this far.
    fn hearing(&self, cluster: &Cluster, source: SourceId) -> Option<Hearing> {
        if self.bytes.load(Relaxed) == 0 {
            return None;
        }
        // It rises only after its frame has left every end and doubt, so it is read before them.
        let heard = Epoch(self.heard.load(Acquire));
        let doubt = *self.doubts.read().get(&source)?;
        // The frames after a source was dropped are silent about it. The schema is at least as new as the newest.
        cluster.schema().sources.contains_key(&source).then_some(Hearing { heard, doubt })
    }

    /// Lends a haul the keys that are exact here at `epoch`, and have all that it wants. Returns how many.
    pub fn lend(
        &self,
        cluster: &Cluster,
        (source, epoch): (SourceId, Epoch),
        haul: &mut Haul,
    ) -> usize {
        let is_known = epoch <= cluster.newest();
        let Some(hearing) = self.hearing(cluster, source).filter(|_| is_known) else { return 0 };
        let mut holds = haul.holds.take();
        let mut find = |sought: Sought| {
            let mut stripe = self.stripe(sought.hash).lock();
            let excerpt = stripe.find((source, hearing.doubt), &sought)?;
            excerpt.note_use();
            holds
                .iter_mut()
                .for_each(|holds: &mut Vec<Hold>| holds.push(excerpt.hold(&self.holdings)));
            exact(cluster, excerpt, epoch, hearing).cloned()
        };
        let found: SmallVec<[_; 8]> = haul.lacking().map(|(_, sought)| find(sought)).collect();
        haul.holds = holds;
        let mut found = found.iter();
        haul.borrow(|_| {
            let body = found.next()?.as_ref()?.parts().body;
            Some(Run { entries: body.entries, boundary: body.boundary, is_sound: |_| true })
        })
    }

    /// The first entries of a range, if they are here as of an epoch that is near enough to roll from.
    pub fn recall(
        &self,
        cluster: &Cluster,
        (source, epoch): (SourceId, Epoch),
        range: &KeyRange,
    ) -> Option<Recalled> {
        let (hearing, sought) = (self.hearing(cluster, source)?, Sought::of(source, range));
        let mut stripe = self.stripe(sought.hash).lock();
        let excerpt = stripe.find((source, hearing.doubt), &sought)?;
        excerpt.note_use();
        let (stretch, label) = excerpt.nearest(epoch, hearing);
        let (stretch, is_current) = (stretch.clone(), excerpt.is_current(hearing.doubt));
        drop(stripe);
        if label.0.abs_diff(epoch.0) > MOST_ROLLED || label < cluster.oldest() {
            return None;
        }
        // Rolling may take entries away.
        let limit = if label == epoch { range.limit } else { range.limit.saturating_mul(2) };
        let (range, mut window) = (KeyRange { limit, ..range.clone() }, Window::default());
        let is_read = stretch.parts().body.read(&range, &mut window, &mut Arena::default());
        is_read.then_some(Recalled { window, label, is_current })
    }

    /// Keeps a window that is exact at `label`, and gives a hold on it if it `is_held`. Otherwise it is kept only if it
    /// is small. The caller then [makes room](Mirrors::fit_excerpts).
    pub fn keep(
        &self,
        cluster: &Cluster,
        (source, definition): (SourceId, &Definition),
        (range, is_held): (&KeyRange, bool),
        (label, window): (Epoch, &Window),
    ) -> Option<Hold> {
        let (stretch, sought) = (Stretch::of(range, window), Sought::of(source, range));
        if stretch.len() > self.largest(is_held) || range.limit == 0 {
            return None;
        }
        if !self.doubts.read().contains_key(&source) {
            let mut doubts = self.doubts.write();
            if doubts.is_empty() {
                // Every excerpt catches up with these frames by itself.
                self.heard.store(cluster.newest().0, Release);
                self.are_wanted.notify_one();
            }
            doubts.entry(source).or_default();
        }
        let hearing = self.hearing(cluster, source);
        let doubt = hearing.map_or(Epoch(0), |it| it.doubt);
        let mut stripe = self.stripe(sought.hash).lock();
        // One that has ended is replaced, and not joined to another, since it may be held.
        let is_its_start =
            |it: &Excerpt| (it.parts().key, it.parts().after) == (sought.key, sought.after);
        let is_renewal =
            stripe.of(source, sought.hash).any(|it| !it.is_current(doubt) && is_its_start(it));
        let known =
            stripe.of(source, sought.hash).filter_map(|it| exact(cluster, it, label, hearing?));
        let mut is_left_behind = false;
        if let Some((stretch, wanted)) =
            join(known.filter(|_| !is_renewal), (stretch, range.limit), self.largest(is_held))
        {
            let mut new = Excerpt::new((source, sought.hash), (label, stretch), wanted);
            self.catch_up(cluster, &mut new, definition);
            is_left_behind = !new.is_current(Epoch(0));
            self.insert(&mut stripe, new, doubt);
        }
        let kept = stripe.find((source, doubt), &sought)?;
        let hold = is_held.then(|| kept.hold(&self.holdings));
        // That takes a frame after `label`, so renewals end when the changes do.
        if is_left_behind && kept.is_held() && !kept.is_current(doubt) {
            self.renew(kept);
        }
        hold
    }

    fn largest(&self, is_held: bool) -> usize {
        if is_held { LARGEST_HELD.max(self.largest) } else { self.largest }
    }

    /// Its stripe is locked. So a frame that is not here yet will find it, and the others may have been heard.
    fn catch_up(&self, cluster: &Cluster, new: &mut Excerpt, definition: &Definition) {
        match cluster.touches(new.source, new.hash, new.since(), cluster.newest()) {
            Ok(missed) if missed.len() <= MOST_MISSED => {
                _ = missed.iter().find(|it| self.give(new, it, definition) == Taken::End);
            }
            _ => _ = new.end_at(new.since().next()),
        }
        new.forget_before(cluster.floor());
    }

    fn insert(&self, stripe: &mut Stripe, mut new: Excerpt, doubt: Epoch) {
        let Some(old) = stripe.rival(&new) else {
            self.bytes.fetch_add(new.size(), Relaxed);
            stripe.table.insert_unique(mixed(new.hash), new, |it| mixed(it.hash));
            return;
        };
        let is_same = old.parts().after == new.parts().after;
        if !new.is_current(doubt) && (old.is_current(doubt) || old.since() > new.since()) {
            return;
        }
        if is_same {
            new.inherit(old);
        }
        self.resizing(old, |old| *old = new);
    }

    /// Its stripe is locked, or an eviction could take the count below zero.
    fn resizing<T>(&self, excerpt: &mut Excerpt, change: impl FnOnce(&mut Excerpt) -> T) -> T {
        let before = excerpt.size();
        let outcome = change(excerpt);
        self.bytes.fetch_add(excerpt.size().wrapping_sub(before), Relaxed);
        outcome
    }

    fn give(&self, excerpt: &mut Excerpt, frame: &Frame, definition: &Definition) -> Taken {
        let taken = excerpt.take(frame, definition, self.largest(excerpt.is_held()));
        if matches!(taken, Taken::Changes | Taken::Losses) {
            self.changed.lock().push_back((frame.epoch, excerpt.source, excerpt.hash));
        }
        taken
    }

    fn renew(&self, excerpt: &Excerpt) {
        self.to_renew.lock().push((excerpt.source, excerpt.range()));
        self.has_renewals.notify_one();
    }

    /// Waits until some that are held have ended or run short. Looking them up renews them.
    pub async fn renewals(&self) -> Vec<(SourceId, KeyRange)> {
        self.has_renewals.notified().await;
        std::mem::take(&mut *self.to_renew.lock())
    }

    fn hear(&self, cluster: &Cluster, frame: &Frame) {
        let (schema, floor) = (cluster.schema().clone(), cluster.floor());
        let hear_key = |source, hash, doubt| {
            let definition = schema.catalog.sources.get(&source).map(|it| &it.definition);
            let mut stripe = self.stripe(hash).lock();
            for excerpt in stripe.of(source, hash).filter(|it| it.is_current(doubt)) {
                let taken = self.resizing(excerpt, |excerpt| {
                    let taken = match definition {
                        Some(definition) => self.give(excerpt, frame, definition),
                        None => excerpt.end_at(frame.epoch),
                    };
                    excerpt.forget_before(floor);
                    taken
                });
                if matches!(taken, Taken::Losses | Taken::End) && excerpt.is_held() {
                    self.renew(excerpt);
                }
            }
        };
        let doubt_of = |source| self.doubts.read().get(&source).copied();
        for sweep in frame.digest.sweeps() {
            let Some(doubt) = doubt_of(sweep.source) else { continue };
            match sweep.roster.as_ref().filter(|it| it.hashes().len() <= LONGEST_ROSTER) {
                Some(roster) => {
                    roster.hashes().iter().for_each(|it| hear_key(sweep.source, *it, doubt))
                }
                None => {
                    self.doubts.write().insert(sweep.source, frame.epoch);
                    self.has_doubts.notify_one();
                }
            }
        }
        for column in frame.digest.columns() {
            let (Some(doubt), mut last) = (doubt_of(column.source), None) else { continue };
            let hashes =
                column.iter().map(|it| it.hash).filter(|it| last.replace(*it) != Some(*it));
            hashes.for_each(|hash| hear_key(column.source, hash, doubt));
        }
        self.forget_before(floor);
    }

    fn forget_before(&self, floor: Epoch) {
        let next = || self.changed.lock().pop_front_if(|(epoch, ..)| *epoch <= floor);
        while let Some((_, source, hash)) = next() {
            for excerpt in self.stripe(hash).lock().of(source, hash) {
                self.resizing(excerpt, |it| it.forget_before(floor));
            }
        }
    }

    /// Evicts towards the bytes that are `wanted`, and looks at only a few keys of each stripe for that. It tries
    /// harder while they take more than the `most` that the node has for them.
    pub fn fit(&self, wanted: usize, most: usize) {
        let aim = |step| if step < GENTLE_STEPS { wanted.min(most) } else { most };
        for _ in (0..MOST_STEPS).take_while(|step| self.bytes() > aim(*step)) {
            let mut stripe = self.stripes[self.steps.fetch_add(1, Relaxed) % STRIPES].lock();
            let places = EVICTION_STEP.min(stripe.table.num_buckets().div_ceil(4));
            let freed: usize = (0..places).map(|_| stripe.evict()).sum();
            self.bytes.fetch_sub(freed, Relaxed);
        }
    }
}

/// What to keep of a `new` stretch, and how many entries are wanted of it, given those that are `known` at its epoch.
/// A window that ran short is continued from its boundary, and the two are then one.
fn join<'a>(
    known: impl Iterator<Item = &'a Stretch>,
    (new, wanted): (Stretch, usize),
    largest: usize,
) -> Option<(Stretch, usize)> {
    let next = new.parts();
    let is_met = |it: &&Stretch| {
        let parts = it.parts();
        let is_within = parts.body.boundary.is_none_or(|last| Some(last) >= next.after);
        parts.key == next.key && parts.after <= next.after && is_within
    };
    let Some(first) = known.filter(is_met).max_by_key(|it| it.parts().after) else {
        return Some((new, wanted));
    };
    if first.parts().reaches(&next) {
        return None;
    }
    let most = MOST_JOINED_BYTES.max(first.len() + first.len() / 4).min(largest);
    if first.parts().after == next.after || first.len() + new.len() > most {
        return Some((new, wanted));
    }
    let joined = first.followed_by(&new);
    let wanted = joined.parts().count().max(1);
    Some((joined, wanted))
}

/// The version that is exact at `epoch`, if one is known to be. The source was there at that epoch.
#[inline]
fn exact<'a>(
    cluster: &Cluster,
    excerpt: &'a Excerpt,
    epoch: Epoch,
    hearing: Hearing,
) -> Option<&'a Stretch> {
    let (stretch, label) = excerpt.nearest(epoch, hearing);
    let is_untouched = || {
        cluster.is_untouched(excerpt.source, excerpt.hash, label.min(epoch), label.max(epoch))
            && cluster.schema().sources.contains_key(&excerpt.source)
    };
    (label == epoch || is_untouched()).then_some(stretch)
}

/// Has the held excerpts renewed that were ended all at once, with their source.
pub(super) async fn outlast_doubts(mirrors: Arc<Mirrors>) {
    let excerpts = &mirrors.excerpts;
    loop {
        excerpts.has_doubts.notified().await;
        while tokio::time::timeout(CALM, excerpts.has_doubts.notified()).await.is_ok() {}
        let doubts = excerpts.doubts.read().clone();
        let has_ended =
            |it: &Excerpt| doubts.get(&it.source).is_some_and(|doubt| *doubt > it.since());
        for stripe in &excerpts.stripes {
            stripe
                .lock()
                .table
                .iter()
                .filter(|it| it.is_held() && has_ended(it))
                .for_each(|it| excerpts.renew(it));
            tokio::task::yield_now().await;
        }
    }
}

/// Follows the frames, from the first excerpt on. A node that has every shard may never have one.
pub(super) async fn hear_frames(fetcher: Arc<Fetcher>, mirrors: Arc<Mirrors>) {
    let (Fetcher { host, cluster, .. }, excerpts) = (&*fetcher, &mirrors.excerpts);
    excerpts.are_wanted.notified().await;
    loop {
        let heard = match cluster.next_frame(Epoch(excerpts.heard.load(Relaxed))).await {
            Ok(frame) if host.has_bug(Bug::ExcerptNeverEnds) => frame.epoch,
            Ok(frame) => {
                excerpts.hear(cluster, &frame);
                frame.epoch
            }
            Err(_) => {
                let newest = cluster.newest();
                excerpts.doubts.write().values_mut().for_each(|doubt| *doubt = newest);
                excerpts.has_doubts.notify_one();
                newest
            }
        };
        excerpts.heard.store(heard.0, Release);
        mirrors.fit_excerpts();
        if heard < cluster.newest() {
            tokio::task::yield_now().await;
        }
    }
}
