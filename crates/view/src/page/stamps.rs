//! When each source key last changed, in a table of fixed size.
//!
//! A bucket has the last few keys that changed among those that fall in it, and the latest epoch of any that it
//! has forgotten. With one epoch for each bucket, a page of a hundred keys would nearly always be in doubt.
//!
//! Reads are a few epochs behind the frames. So an entry also says how long its key had been left alone before that
//! change, or each read until then would have to doubt it.
//!
//! The stamps follow the frames by themselves, so a page is never kept waiting by the circuits' steps.
//!
//! Invariant: one thread writes at a time. Before `heard` passes a change, its key has a stamp at least as late, or its
//! bucket, its source or the whole table has.

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use parking_lot::Mutex;
use prefetch_index::prefetch_index;
use tributary_epoch::{Cluster, Epoch, Frame, Roster};
use tributary_host::{Bug, Host};
use tributary_schema::{KeyHash, SourceId};

/// An entry is an epoch's low bits, how many epochs at least its key's change before that is older, and some bits of its [`Mark`].
const EPOCH_SHIFT: u32 = 20;
/// No entry is so much later than an epoch that is read.
const FURTHEST_AHEAD: u64 = 1 << (63 - EPOCH_SHIFT);
const TAG_BITS: u32 = 16;
const LONGEST_GAP: u64 = (1 << (EPOCH_SHIFT - TAG_BITS)) - 1;
const TAG: u64 = (1 << TAG_BITS) - 1;
/// Sources that share a slot only cost each other some fills.
const SOURCES: usize = 64;
/// A longer roster stamps its whole source, since hearing a frame must not take long.
const LONGEST_ROSTER: usize = 4096;

/// Epochs at all of which something is the same.
pub type Stretch = RangeInclusive<Epoch>;

/// A short hash of a source key.
pub type Mark = [u8; 4];

#[inline]
pub fn mark_of(KeyHash(hash): KeyHash) -> Mark {
    ((hash ^ hash >> 32) as u32).to_le_bytes()
}

/// The latest epoch up to a `limit` that has an entry's bits. Each rebuild of the sequencer skips 2^40, so they do wrap.
/// An entry that is that old seems later than it is, which only casts doubt.
#[inline]
fn epoch_of(entry: u64, limit: u64) -> u64 {
    let age =
        (limit << EPOCH_SHIFT).wrapping_sub(entry >> EPOCH_SHIFT << EPOCH_SHIFT) >> EPOCH_SHIFT;
    if entry == 0 { 0 } else { limit.saturating_sub(age) }
}

/// One line of the processor's cache.
#[derive(Default)]
#[repr(align(64))]
struct Bucket {
    entries: [AtomicU64; 7],
    forgotten: AtomicU64,
}

pub struct Stamps {
    buckets: Box<[Bucket]>,
    sources: [AtomicU64; SOURCES],
    all: AtomicU64,
    heard: AtomicU64,
    writing: Mutex<()>,
}

impl Stamps {
    pub fn new(bytes: usize) -> Self {
        let buckets = (0..bytes / size_of::<Bucket>() + 1).map(|_| Bucket::default()).collect();
        let (all, heard, writing) = Default::default();
        Self { buckets, sources: [0; SOURCES].map(AtomicU64::new), all, heard, writing }
    }

    pub fn size(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    /// Only an empty entry has a tag of zero.
    #[inline]
    fn find(&self, mark: Mark) -> (&Bucket, u64) {
        let mark = u64::from(u32::from_le_bytes(mark));
        (&self.buckets[((mark * self.buckets.len() as u64) >> 32) as usize], (mark & TAG).max(1))
    }

    fn of_source(&self, source: SourceId) -> &AtomicU64 {
        &self.sources[source.0 as usize % SOURCES]
    }

    /// The stamps that are read after this call are complete through this epoch.
    #[inline]
    pub fn heard(&self) -> Epoch {
        Epoch(self.heard.load(Acquire))
    }

    /// Goes on to the newest epoch, unless another thread is doing so. Without `details`, it only doubts everything.
    pub fn catch_up(&self, host: &Host, cluster: &Cluster, details: bool) {
        let Some(_writing) = self.writing.try_lock() else { return };
        let newest = cluster.newest();
        // The frames after a source was dropped are silent about it. The catalog is at least as new as they are.
        self.all.fetch_max(cluster.schema().catalog.since, Release);
        let is_heard = |epoch: u64| !(host.has_bug(Bug::StampsMissed) && epoch.is_multiple_of(2));
        match details.then(|| cluster.frames_for_views(self.heard(), newest)) {
            Some(Ok(all)) => {
                all.iter().filter(|it| is_heard(it.epoch.0)).for_each(|it| self.hear(it))
            }
            _ => _ = self.all.fetch_max(newest.0, Release),
        }
        self.heard.store(newest.0, Release);
    }

    #[cfg(test)]
    pub fn hear_of(&self, changed: &[KeyHash], epoch: Epoch) {
        changed.iter().for_each(|hash| self.stamp(*hash, epoch));
        self.heard.store(epoch.0, Release);
    }

    fn hear(&self, Frame { digest, epoch, .. }: &Frame) {
        for column in digest.columns() {
            column.iter().for_each(|notice| self.stamp(notice.hash, *epoch));
        }
        for sweep in digest.sweeps() {
            self.stamp_many(sweep.source, sweep.roster.as_ref(), *epoch);
        }
    }

    /// Without a roster, any key may have changed.
    fn stamp_many(&self, source: SourceId, roster: Option<&Roster>, epoch: Epoch) {
        match roster.map(Roster::hashes).filter(|hashes| hashes.len() <= LONGEST_ROSTER) {
            Some(hashes) => hashes.iter().for_each(|hash| self.stamp(*hash, epoch)),
            None => self.of_source(source).store(epoch.0, Release),
        }
    }

    fn stamp(&self, hash: KeyHash, Epoch(epoch): Epoch) {
        let (bucket, tag) = self.find(mark_of(hash));
        let order = |entry: &&AtomicU64| {
            (entry.load(Relaxed) & TAG != tag, epoch_of(entry.load(Relaxed), epoch))
        };
        let entry = bucket.entries.iter().min_by_key(order).expect("a bucket has entries");
        let gap = match order(&entry) {
            (true, last) => {
                bucket.forgotten.fetch_max(last, Release);
                LONGEST_GAP
            }
            (_, last) if last == epoch => return,
            (_, last) => LONGEST_GAP.min(epoch - last),
        };
        entry.store(epoch << EPOCH_SHIFT | gap << TAG_BITS | tag, Release);
    }

    /// A page's marks each miss the processor's cache, and can all do so at once.
    #[inline]
    pub fn prefetch(&self, marks: &[Mark]) {
        marks.iter().for_each(|it| prefetch_index(std::slice::from_ref(self.find(*it).0), 0));
    }

    /// The epochs around `at` that have been heard, and between which it is known which keys of these sources changed.
    /// The frames are silent about a source until it has been `published`.
    #[inline]
    pub fn clear_around(&self, sources: &[SourceId], published: Epoch, at: Epoch) -> Stretch {
        let heard = self.heard();
        let each = sources.iter().map(|source| self.of_source(*source).load(Acquire));
        let doubt = Epoch(each.fold(self.all.load(Acquire), u64::max)).max(published);
        if (doubt..=heard).contains(&at) { doubt..=heard } else { at..=at }
    }

    /// Of [those](Self::clear_around), the ones at which a key is as it is `at` one.
    #[inline]
    pub fn steady_around(&self, mark: Mark, at: Epoch) -> Stretch {
        let (bucket, tag) = self.find(mark);
        let own = |entry: u64| if entry & TAG == tag { entry } else { 0 };
        let entry = bucket.entries.iter().fold(0, |last, it| last.max(own(it.load(Acquire))));
        let (since, through) = match epoch_of(entry, at.0 + FURTHEST_AHEAD) {
            last if last <= at.0 => (last, u64::MAX),
            last => (last.saturating_sub(entry >> TAG_BITS & LONGEST_GAP), last - 1),
        };
        // An entry is replaced only after `forgotten` has risen, so that must be read last.
        let since = Epoch(since.max(bucket.forgotten.load(Acquire)));
        if since <= at { since..=Epoch(through) } else { at..=at }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const SOURCE: SourceId = SourceId(1);

    fn hash(key: usize) -> KeyHash {
        KeyHash::of(SOURCE, &key.to_be_bytes())
    }

    fn is_unchanged(stamps: &Stamps, key: usize, since: u64) -> bool {
        let at = Epoch(1 << 20);
        stamps.hear_of(&[], at);
        stamps.clear_around(&[SOURCE], Epoch(0), at).contains(&Epoch(since))
            && stamps.steady_around(mark_of(hash(key)), at).contains(&Epoch(since))
    }

    #[test]
    fn no_change_is_forgotten_and_few_are_imagined() {
        let (stamps, mut rng) = (Stamps::new(64 << 10), SmallRng::seed_from_u64(1));
        let mut last = vec![0; 20_000];
        for epoch in 1..=100_000 {
            let key = rng.random_range(0..last.len());
            stamps.stamp(hash(key), Epoch(epoch));
            last[key] = epoch;
        }
        let changed = || last.iter().copied().enumerate().filter(|(_, epoch)| *epoch > 0);
        assert!(changed().all(|(key, epoch)| !is_unchanged(&stamps, key, epoch - 1)));
        let idle = changed().filter(|(_, epoch)| *epoch <= 98_000);
        assert!(idle.filter(|(key, _)| !is_unchanged(&stamps, *key, 98_000)).count() < 100);
    }

    #[test]
    fn a_change_does_not_hide_the_quiet_before_it() {
        let stamps = Stamps::new(1 << 10);
        let steady = |at| stamps.steady_around(mark_of(hash(1)), Epoch(at));
        [90, 100, 100].into_iter().for_each(|epoch| stamps.stamp(hash(1), Epoch(epoch)));
        let expected = [(89, 89), (90, 99), (90, 99), (100, u64::MAX)];
        assert_eq!([89, 90, 99, 100].map(steady), expected.map(|it| Epoch(it.0)..=Epoch(it.1)));
    }

    #[test]
    fn changes_are_told_apart_however_often_the_sequencer_is_rebuilt() {
        let stamps = Stamps::new(1 << 10);
        for (era, key) in (0..40_u64).flat_map(|era| (0..200).map(move |key| (era, key))) {
            let epoch = (era << 40) + 100 + key as u64;
            stamps.stamp(hash(key), Epoch(epoch));
            let steady = |at| stamps.steady_around(mark_of(hash(key)), Epoch(at));
            assert_eq!(steady(epoch + 1), Epoch(epoch)..=Epoch(u64::MAX));
            assert_eq!(*steady(epoch - 1).end(), Epoch(epoch - 1));
        }
    }

    #[test]
    fn a_roster_stamps_its_keys_or_if_it_is_long_its_source() {
        let stamps = Stamps::new(1 << 20);
        for (epoch, length) in [(1, LONGEST_ROSTER), (2, LONGEST_ROSTER + 1)] {
            let roster = Roster::new((1..=length).map(hash).collect());
            stamps.stamp_many(SOURCE, Some(&roster), Epoch(epoch));
            assert_eq!(
                [0, length].map(|key| is_unchanged(&stamps, key, epoch - 1)),
                [epoch == 1, false]
            );
        }
        stamps.stamp_many(SOURCE, None, Epoch(3));
        assert_eq!([2, 3].map(|since| is_unchanged(&stamps, 0, since)), [false, true]);
    }
}
