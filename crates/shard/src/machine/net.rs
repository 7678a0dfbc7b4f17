//! The net effect on a source of many rows arriving and leaving.
//!
//! All of an entry's writes are netted before anything is stored. So a thousand votes for one thread change its
//! count once, and move it once in each ranking.
//!
//! Invariant: it gives each key once and in order, with at most one change for each place, and none that does nothing.

use smallvec::SmallVec;
use tributary_schema::{Amount, ChangeList, ChangeRef, SourceId, Stretch};
use tributary_value::Value;

use super::edits::Version;
use super::pad::Pad;

#[derive(Default)]
pub(super) struct Net {
    /// By key and then place, concatenated.
    places: Pad<Delta>,
    /// One for each of those, if the source is a tally.
    amounts: Vec<Amount>,
    scratch: Vec<u8>,
    /// See [`Bug::NettedRowCountedTwice`](tributary_host::Bug).
    pub has_planted_bug: bool,
}

struct Delta {
    key_length: usize,
    /// By [`Version`].
    rows: [Option<Stretch>; 2],
}

/// The entry that one version of a base row has.
pub(super) struct Derived<'a> {
    pub version: Version,
    pub key_and_place: &'a [u8],
    pub key_length: usize,
    pub columns: &'a [u8],
    /// What it adds to a tally.
    pub sums: Option<&'a [Value]>,
}

impl Net {
    pub fn add(&mut self, Derived { version, key_and_place, key_length, columns, sums }: Derived) {
        let known = self.places.find(key_and_place);
        let slot = known.unwrap_or_else(|| {
            let key = self.places.strip.copy(key_and_place);
            self.amounts.extend(sums.map(|_| Amount::default()));
            self.places.push(key, Delta { key_length, rows: [None; 2] })
        });
        let Some(sums) = sums else {
            let row = self.places.strip.copy(columns);
            return self.places.get_mut(slot).rows[version as usize] = Some(row);
        };
        let times = match version {
            Version::Old => -1,
            Version::New => 1 + i128::from(self.has_planted_bug && known.is_some()),
        };
        self.amounts[slot].add_row(columns, sums, times);
    }

    pub fn drain_into(&mut self, source: SourceId, list: &mut ChangeList) {
        let places = &self.places;
        let order = (0..places.len()).map(|slot| (places.get(slot).0, slot));
        let (mut order, mut open) = (SmallVec::<[_; 16]>::from_iter(order), None);
        order.sort_unstable_by_key(|(key_and_place, _)| *key_and_place);
        for (key_and_place, slot) in order {
            let Delta { key_length, rows } = places.get(slot).1;
            let (key, place) = key_and_place.split_at(*key_length);
            let [old, new] = rows.map(|row| row.map(|row| &places.strip[row]));
            let change = match self.amounts.get(slot) {
                Some(amount) => amount.change(place, &mut self.scratch),
                None => (old != new).then_some(ChangeRef { place, old, new }),
            };
            let Some(change) = change else { continue };
            if open.replace(key) != Some(key) {
                list.open(source, key);
            }
            list.push(change);
        }
        self.clear();
    }

    pub fn clear(&mut self) {
        self.places.clear();
        self.amounts.clear();
    }
}
