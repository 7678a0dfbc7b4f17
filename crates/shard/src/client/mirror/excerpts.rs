//! Excerpts: windows that were fetched from other nodes, each a mirror of one key.
//!
//! A wide source, such as a thread's comments, is too large to mirror, but few of its keys get most of the reads.
//! With those at hand, a node of a large cluster fills a page as one of three does, without a call. Excerpts are
//! to other nodes' replicas what the store's cache is to this node's, and take their memory from it.
//!
//! No change is applied to an excerpt. A frame that names its key only *ends* it. A lookup then rolls it forward
//! if that was a moment ago, which spares a hot key's shard, and otherwise fetches it again.
//!
//! Invariant: an excerpt is exact at its label. Unless its source has been in doubt since then, it is also exact
//! at every epoch before its end, or if it has none, through the last that has been heard.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::sync::Notify;
use tributary_epoch::{Cluster, Epoch, Frame};
use tributary_host::Bug;
use tributary_schema::{Blob, Entry, KeyHash, SourceId, Window, varint};

use super::copy::Size;
use super::{MOST_ROLLED, Mirrors};
use crate::client::Fetcher;
use crate::client::epochs::is_unchanged;
use crate::{Haul, KeyRange, Run};

/// A key is busy if one of this many epochs has changed it.
const BUSY_EPOCHS: u64 = 8;
/// They may always take one part in this many of the mirrors' memory, and more only while half of that is free.
const SURE_SHARE: usize = 16;
/// Enough that none takes long to grow.
const STRIPES: usize = 256;
/// Of one key, such as its first few pages.
const MOST_RANGES: usize = 4;
/// A longer roster puts its whole source in doubt, since hearing a frame must not take long.
const LONGEST_ROSTER: usize = 4096;

struct Excerpt {
    source: SourceId,
    /// Its limit says nothing.
    range: KeyRange,
    boundary: Option<Blob>,
    /// Each one's place and row, after their lengths.
    entries: Box<[u8]>,
    label: Epoch,
    /// The first later epoch that may have changed its key.
    end: Option<Epoch>,
}

impl Excerpt {
    /// It copies everything, or it would keep alive the buffers that the rows arrived in.
    fn new(source: SourceId, range: &KeyRange, label: Epoch, window: &Window) -> Self {
        let parts = window.entries.iter().flat_map(|it| [&it.place, &it.row]);
        let mut entries = Vec::with_capacity(parts.clone().map(|it| it.len() + 2).sum());
        parts.for_each(|part| varint::put(&mut entries, part));
        let copy = |place: &Option<Blob>| place.as_deref().map(Blob::copy);
        let (after, through) = (copy(&range.after), copy(&range.through));
        let range = KeyRange { key: Blob::copy(&range.key), after, through, limit: range.limit };
        let (boundary, entries) = (copy(&window.boundary), entries.into());
        Self { source, range, boundary, entries, label, end: None }
    }

    fn is_of(&self, source: SourceId, KeyRange { key, after, through, .. }: &KeyRange) -> bool {
        let own = &self.range;
        (self.source, &own.key, &own.after, &own.through) == (source, key, after, through)
    }

    /// Whether it goes as far as another window of its range, at an epoch where both are exact.
    fn covers(&self, other: &Window) -> bool {
        self.boundary.is_none() || other.boundary.is_some() && other.boundary <= self.boundary
    }

    fn entries(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rest = &self.entries[..];
        std::iter::from_fn(move || Some((varint::take(&mut rest)?, varint::take(&mut rest)?)))
    }

    /// With its place in a table that is half full, and what the allocator adds.
    fn size(&self) -> usize {
        let KeyRange { key, after, through, .. } = &self.range;
        let blobs = after.iter().chain(through).chain(&self.boundary).chain([key]);
        let bytes = self.entries.len() + blobs.map(|it| it.len()).sum::<usize>();
        2 * size_of::<(KeyHash, OfKey)>() + bytes + bytes / 8
    }
}

/// The excerpts of the keys with one hash, oldest first.
#[derive(Default)]
struct OfKey {
    excerpts: SmallVec<[Excerpt; 1]>,
    /// Since it last came to the front of the queue.
    was_used: AtomicBool,
}

#[derive(Default)]
struct Stripe {
    keys: FxHashMap<KeyHash, OfKey>,
    /// Each of those once, in the order in which they are considered for eviction.
    queue: VecDeque<KeyHash>,
}

impl Stripe {
    fn find(&self, hash: KeyHash, source: SourceId, range: &KeyRange) -> Option<&Excerpt> {
        let OfKey { excerpts, was_used } = self.keys.get(&hash)?;
        was_used.store(true, Relaxed);
        excerpts.iter().find(|it| it.is_of(source, range))
    }

    /// Returns the size of the one that it has replaced.
    fn insert(&mut self, hash: KeyHash, new: Excerpt) -> usize {
        let excerpts = &mut self.keys.entry(hash).or_default().excerpts;
        if excerpts.is_empty() {
            self.queue.push_back(hash);
        }
        let same = excerpts.iter().position(|it| it.is_of(new.source, &new.range));
        let old = same.or((excerpts.len() == MOST_RANGES).then_some(0));
        let freed = old.map_or(0, |at| excerpts.remove(at).size());
        excerpts.push(new);
        freed
    }

    /// Drops the next key and returns its size, unless it has been used in the last round.
    fn evict(&mut self) -> Option<usize> {
        let hash = self.queue.pop_front()?;
        if self.keys[&hash].was_used.swap(false, Relaxed) {
            self.queue.push_back(hash);
            return None;
        }
        Some(self.keys.remove(&hash)?.excerpts.iter().map(Excerpt::size).sum())
    }
}

pub struct Excerpts {
    stripes: Box<[RwLock<Stripe>]>,
    /// Each source that may have some, and the last epoch that left it in doubt which of its keys had changed.
    doubts: RwLock<FxHashMap<SourceId, Epoch>>,
    heard: AtomicU64,
    bytes: AtomicUsize,
    /// Counts the evictions, which go round the stripes.
    hand: AtomicUsize,
    are_wanted: Notify,
}

impl Default for Excerpts {
    fn default() -> Self {
        let stripes = (0..STRIPES).map(|_| RwLock::default()).collect();
        let (doubts, heard, bytes, hand, are_wanted) = Default::default();
        Self { stripes, doubts, heard, bytes, hand, are_wanted }
    }
}

impl Excerpts {
    fn stripe(&self, hash: KeyHash) -> &RwLock<Stripe> {
        &self.stripes[hash.0 as usize % STRIPES]
    }

    /// Shows `reader` the excerpt of a range, with the epochs at which it is known to be exact.
    fn read<T>(
        &self,
        cluster: &Cluster,
        (source, range): (SourceId, &KeyRange),
        reader: impl FnOnce(&Excerpt, RangeInclusive<Epoch>) -> T,
    ) -> Option<T> {
        if self.bytes.load(Relaxed) == 0 {
            return None;
        }
        // It rises only after its frame has left every end and doubt, so it is read before them.
        let (heard, hash) = (Epoch(self.heard.load(Acquire)), KeyHash::of(source, &range.key));
        // The frames after a source was dropped are silent about it, whatever changed.
        let doubt = cluster.schema().epoch.max(*self.doubts.read().get(&source)?);
        let stripe = self.stripe(hash).read();
        let excerpt = stripe.find(hash, source, range)?;
        let last = excerpt.end.map_or(heard, |end| heard.min(Epoch(end.0 - 1)));
        let last = if doubt > excerpt.label { excerpt.label } else { last.max(excerpt.label) };
        Some(reader(excerpt, excerpt.label..=last))
    }

    fn hear(&self, Frame { digest, epoch, .. }: &Frame) {
        let sources = Vec::from_iter(self.doubts.read().keys().copied());
        for source in sources {
            digest.column(source).iter().for_each(|notice| self.end(notice.hash, *epoch));
            for sweep in digest.sweeps_of(source) {
                match sweep.roster.as_ref().filter(|it| it.hashes().len() <= LONGEST_ROSTER) {
                    Some(roster) => roster.hashes().iter().for_each(|it| self.end(*it, *epoch)),
                    None => _ = self.doubts.write().insert(source, *epoch),
                }
            }
        }
    }

    fn end(&self, hash: KeyHash, epoch: Epoch) {
        let mut stripe = self.stripe(hash).write();
        let excerpts = stripe.keys.get_mut(&hash).into_iter().flat_map(|it| &mut it.excerpts);
        excerpts.filter(|it| it.label < epoch).for_each(|it| _ = it.end.get_or_insert(epoch));
    }
}

fn nearest(exact: RangeInclusive<Epoch>, epoch: Epoch) -> Epoch {
    epoch.clamp(*exact.start(), *exact.end())
}

/// Follows the frames, from the first excerpt on. A node that has every shard may never have one.
pub(super) async fn hear_frames(fetcher: Arc<Fetcher>, mirrors: Arc<Mirrors>) {
    let (Fetcher { host, cluster, .. }, excerpts) = (&*fetcher, &mirrors.excerpts);
    excerpts.are_wanted.notified().await;
    loop {
        let heard = match cluster.next_frame(Epoch(excerpts.heard.load(Relaxed))).await {
            Ok(frame) if host.has_bug(Bug::ExcerptNeverEnds) => frame.epoch,
            Ok(frame) => {
                excerpts.hear(&frame);
                frame.epoch
            }
            Err(_) => {
                let newest = cluster.newest();
                excerpts.doubts.write().values_mut().for_each(|doubt| *doubt = newest);
                newest
            }
        };
        excerpts.heard.store(heard.0, Release);
        if heard < cluster.newest() {
            tokio::task::yield_now().await;
        }
    }
}

impl Mirrors {
    /// Lends a haul the excerpt of its only key, if that is exact and has all that it wants. Returns how many it lent.
    pub(in crate::client) fn lend_excerpt(
        &self,
        cluster: &Cluster,
        (source, epoch): (SourceId, Epoch),
        haul: &mut Haul,
    ) -> usize {
        let Some(range) = haul.lacking().next().map(|(_, it)| it.to_range()) else { return 0 };
        let lend = |Excerpt { entries, boundary, .. }: &Excerpt, exact| {
            let is_exact =
                is_unchanged(cluster, source, &range.key, (nearest(exact, epoch), epoch));
            let run = || Run { entries, boundary: boundary.as_deref(), is_sound: |_| true };
            haul.borrow(|_| is_exact.then(run))
        };
        let lent = self.excerpts.read(cluster, (source, &range), lend).unwrap_or(0);
        self.meters.excerpt_loans.add(lent as u64);
        lent
    }

    /// A window of `range` with an epoch at which it is exact, if that is near enough to `epoch` to roll from.
    pub(in crate::client) fn recall(
        &self,
        cluster: &Cluster,
        source: SourceId,
        range: &KeyRange,
        epoch: Epoch,
    ) -> Option<(Epoch, Window)> {
        let (label, window) = self.excerpts.read(cluster, (source, range), |excerpt, exact| {
            let entry = |(place, row)| Entry { place: Blob::copy(place), row: Blob::copy(row) };
            let (entries, boundary) = (excerpt.entries().map(entry), excerpt.boundary.clone());
            (nearest(exact, epoch), Window { entries: entries.collect(), boundary })
        })?;
        let is_heard = cluster.schema().sources.contains_key(&source);
        let is_near = label.0.abs_diff(epoch.0) <= MOST_ROLLED && label >= cluster.oldest();
        (is_heard && is_near).then_some((label, window))
    }

    /// Keeps a window that is exact at `label`, if it `is_far` or its key is busy.
    pub(in crate::client) fn remember(
        &self,
        cluster: &Cluster,
        (source, range): (SourceId, &KeyRange),
        (label, window): (Epoch, &Window),
        is_far: bool,
    ) {
        let (excerpts, hash) = (&self.excerpts, KeyHash::of(source, &range.key));
        let since = Epoch(label.0.saturating_sub(BUSY_EPOCHS));
        let is_as_good = |old: &Excerpt, exact: RangeInclusive<Epoch>| {
            old.label > label || exact.contains(&label) && old.covers(window)
        };
        if !is_far && cluster.is_untouched(source, hash, since, label)
            || excerpts.read(cluster, (source, range), is_as_good) == Some(true)
        {
            return;
        }
        let mut excerpt = Excerpt::new(source, range, label, window);
        let size = excerpt.size();
        if size > self.config.memory / SURE_SHARE / SURE_SHARE {
            return;
        }
        if !excerpts.doubts.read().contains_key(&source) {
            excerpts.doubts.write().entry(source).or_default();
            excerpts.are_wanted.notify_one();
        }
        // A frame that is not here yet will find both the source and the excerpt. The others may have been heard.
        let mut stripe = excerpts.stripe(hash).write();
        if !cluster.is_untouched(source, hash, label, cluster.newest()) {
            excerpt.end = Some(label.next());
        }
        let replaced = stripe.insert(hash, excerpt);
        // Before anyone can evict it, or the count could fall below zero.
        excerpts.bytes.fetch_add(size.wrapping_sub(replaced), Relaxed);
        self.account(Size { bytes: replaced, missing: 0 }, Size { bytes: size, missing: 0 });
        drop(stripe);
        self.fit_excerpts();
    }

    /// Evicts towards their share, which shrinks as mirrors grow. It looks at only a few keys of each stripe.
    pub(super) fn fit_excerpts(&self) {
        let (Excerpts { stripes, bytes, hand, .. }, memory) = (&self.excerpts, self.config.memory);
        let is_over = || bytes.load(Relaxed) > memory / SURE_SHARE && self.room() < memory / 2;
        for _ in (0..4 * STRIPES).take_while(|_| is_over()) {
            let freed = stripes[hand.fetch_add(1, Relaxed) % STRIPES].write().evict().unwrap_or(0);
            bytes.fetch_sub(freed, Relaxed);
            self.account(Size { bytes: freed, missing: 0 }, Size::default());
        }
    }
}
