//! Reading many keys straight out of this node's mirror, without copying them.
//!
//! A feed looks at some 200 of its authors' posts to show 50. A [lookup](crate::Shards::lookup) would copy
//! them all into windows, which costs several times as much as finding them. A *loan* shows them where
//! they lie, so that the borrower copies only what it keeps.
//!
//! Invariant: a loan is made only if every key is exact at the epoch as it lies. Whatever would need
//! rolling, a call or a repair is left to a lookup.

use smallvec::SmallVec;
use tributary_epoch::Epoch;
use tributary_schema::{Blob, KeyHash, SourceId};
use tributary_value::key;

use crate::ReadClass;
use crate::client::Lookups;

/// The feeder cannot change a mirror while it is lent, so no loan is for more keys than these.
const MOST_KEYS: usize = 1024;

/// The first entries of some keys.
#[derive(Default)]
pub struct Loan<'a> {
    /// By key, and then by place.
    pub entries: Vec<Lent<'a>>,
    /// Every entry of every key up to this place is here. `None` if all are.
    pub through: Option<&'a [u8]>,
}

/// One entry, read in place in a mirror.
#[derive(Clone, Copy)]
pub struct Lent<'a> {
    /// Its key's position among those that were asked for.
    pub key: usize,
    pub place: &'a [u8],
    pub row: &'a [u8],
}

impl<'a> Loan<'a> {
    /// Adds up to `most` of the next key's `entries`, which are all that it has up to `boundary`.
    pub fn add(
        &mut self,
        key: usize,
        mut entries: impl Iterator<Item = (&'a [u8], &'a [u8])>,
        mut boundary: Option<&'a [u8]>,
        most: usize,
    ) {
        assert!(most > 0, "a key that is cut short has a last entry");
        let lent = |(place, row)| Lent { key, place, row };
        self.entries.extend(entries.by_ref().take(most).map(lent));
        if entries.next().is_some() {
            boundary = self.entries.last().map(|last| last.place);
        }
        self.through = self.through.into_iter().chain(boundary).min();
    }
}

impl Lookups {
    /// See [`Shards::lend`](crate::Shards::lend).
    pub fn lend<T>(
        &self,
        source: SourceId,
        epoch: Epoch,
        keys: &[Option<Blob>],
        most: usize,
        borrow: impl FnOnce(Loan) -> Option<T>,
    ) -> Option<T> {
        let Lookups { fetcher, mirrors, .. } = self;
        let held = mirrors.held.load();
        let mirror = held.get(&source).filter(|_| keys.len() <= MOST_KEYS)?;
        let present = || keys.iter().enumerate().filter_map(|(at, key)| Some((at, key.as_ref()?)));
        let hashes: SmallVec<[u32; 64]> =
            present().map(|(_, key)| key::shard_hash_encoded(key)).collect();
        let copy = mirror.copy.read();
        if !hashes.iter().all(|hash| copy.covers(*hash)) {
            return None;
        }
        copy.prefetch(&hashes);
        if copy.label != epoch {
            let (after, through) = (copy.label.min(epoch), copy.label.max(epoch));
            let is_untouched = |(_, key): (usize, &Blob)| {
                fetcher.cluster.is_untouched(source, KeyHash::of(source, key), after, through)
            };
            // The frames after a source was dropped are silent about it, whatever changed.
            if !present().all(is_untouched)
                || !fetcher.cluster.schema().sources.contains_key(&source)
            {
                return None;
            }
        }
        let mut loan =
            Loan { entries: Vec::with_capacity(keys.len() * most.min(4)), through: None };
        for ((at, key), hash) in present().zip(&hashes) {
            let body = copy.body(key, *hash)?;
            loan.add(at, body.entries(), body.boundary, most);
        }
        let borrowed = borrow(loan)?;
        if hashes.len() > 1 {
            mirrors.note_demand(source, hashes.len() as u64);
        }
        mirrors.meters.lookups.add(hashes.len() as u64);
        fetcher.service.count_lookups(ReadClass::Fill, hashes.len());
        Some(borrowed)
    }
}
