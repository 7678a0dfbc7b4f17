//! When each source key last changed, in a table of fixed size.
//!
//! A bucket has the last few keys that changed among those that fall in it, and the latest epoch of any that it
//! has forgotten. With one epoch for each bucket, a reply of a hundred keys would nearly always seem stale.
//!
//! Invariant: only the maintainer writes, and before `done` passes a change, its key has a stamp at least as
//! late, or its bucket, its source or the whole table has.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use tributary_epoch::{Epoch, Frame, Roster};
use tributary_schema::{KeyHash, SourceId};

/// An entry is an epoch, and then so many bits of a key's [`Mark`].
const TAG_BITS: u32 = 20;
const TAG: u64 = (1 << TAG_BITS) - 1;
/// Sources that share a slot only cost each other some fills.
const SOURCES: usize = 64;
/// A longer roster stamps its whole source, since a step must not take long over it.
const LONGEST_ROSTER: usize = 4096;

/// A short hash of a source key.
pub type Mark = [u8; 4];

#[inline]
pub fn mark_of(KeyHash(hash): KeyHash) -> Mark {
    ((hash ^ hash >> 32) as u32).to_le_bytes()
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
}

impl Stamps {
    pub fn new(bytes: usize) -> Self {
        let buckets = (0..bytes / size_of::<Bucket>() + 1).map(|_| Bucket::default()).collect();
        Self { buckets, sources: [0; SOURCES].map(AtomicU64::new), all: AtomicU64::new(0) }
    }

    pub fn size(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    #[inline]
    fn find(&self, mark: Mark) -> (&Bucket, u64) {
        let mark = u64::from(u32::from_le_bytes(mark));
        (&self.buckets[((mark * self.buckets.len() as u64) >> 32) as usize], mark & TAG)
    }

    fn of_source(&self, source: SourceId) -> &AtomicU64 {
        &self.sources[source.0 as usize % SOURCES]
    }

    /// Epochs must come in order.
    pub fn hear(&self, Frame { digest, epoch, .. }: &Frame) {
        for column in digest.columns() {
            column.iter().for_each(|notice| self.stamp(notice.hash, *epoch));
        }
        digest
            .sweeps()
            .iter()
            .for_each(|it| self.stamp_many(it.source, it.roster.as_ref(), *epoch));
    }

    /// Without a roster, any key may have changed.
    fn stamp_many(&self, source: SourceId, roster: Option<&Roster>, epoch: Epoch) {
        match roster.map(Roster::hashes).filter(|hashes| hashes.len() <= LONGEST_ROSTER) {
            Some(hashes) => hashes.iter().for_each(|hash| self.stamp(*hash, epoch)),
            None => self.of_source(source).store(epoch.0, Release),
        }
    }

    fn stamp(&self, hash: KeyHash, Epoch(epoch): Epoch) {
        assert!(epoch.leading_zeros() >= TAG_BITS, "that is centuries of epochs");
        let (bucket, tag) = self.find(mark_of(hash));
        let order = |entry: &&AtomicU64| (entry.load(Relaxed) & TAG != tag, entry.load(Relaxed));
        let entry = bucket.entries.iter().min_by_key(order).expect("a bucket has entries");
        if let (true, old) = order(&entry) {
            bucket.forgotten.store(old >> TAG_BITS, Release);
        }
        entry.store(epoch << TAG_BITS | tag, Release);
    }

    /// Anything may have changed by `epoch`.
    pub fn stamp_all(&self, epoch: Epoch) {
        self.all.fetch_max(epoch.0, Release);
    }

    /// Whatever was read before this epoch is stale.
    pub fn horizon(&self) -> Epoch {
        Epoch(self.all.load(Acquire))
    }

    /// A key's stamp, or zero if its bucket has none.
    #[inline]
    fn last(&self, mark: Mark) -> (u64, &Bucket) {
        let (bucket, tag) = self.find(mark);
        let own = |entry: u64| if entry & TAG == tag { entry } else { 0 };
        (bucket.entries.iter().fold(0, |last, it| last | own(it.load(Acquire))) >> TAG_BITS, bucket)
    }

    /// Whether one of these keys is known to have changed, and not merely in doubt.
    pub fn have_changed(&self, marks: &[Mark], since: Epoch) -> bool {
        marks.iter().any(|mark| self.last(*mark).0 > since.0)
    }

    /// `true` proves that none of these keys of these sources has changed after `since`, through the epoch
    /// that was done before this call.
    pub fn are_unchanged(&self, sources: &[SourceId], marks: &[Mark], Epoch(since): Epoch) -> bool {
        let is_unchanged = |mark: &Mark| {
            let (last, bucket) = self.last(*mark);
            // An entry is replaced only after `forgotten` has risen, so that must be read last.
            last.max(bucket.forgotten.load(Acquire)) <= since
        };
        self.horizon().0 <= since
            && sources.iter().all(|source| self.of_source(*source).load(Acquire) <= since)
            && marks.iter().all(is_unchanged)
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
        stamps.are_unchanged(&[SOURCE], &[mark_of(hash(key))], Epoch(since))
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
