//! What a [`Change`] means: how it applies, undoes and combines.
//!
//! Invariant: a tally's changes are amounts, so they commute, and at any epoch its entry exists
//! exactly if it counts a row. Any other change replaces the entry, so those must apply in order.

use bytes::Bytes;
use smallvec::SmallVec;
use tributary_value::{Value, key, row};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Blob, Change, ChangeRef, Definition, Entry, KeyHash, SourceId, Window};

#[cfg(feature = "narrow-hashes")]
thread_local!(static KEPT_BITS: std::cell::Cell<u32> = const { std::cell::Cell::new(u32::MAX) });

impl KeyHash {
    /// From now on, the hashes made on this thread have only the bits of `mask` in their lower half.
    #[cfg(feature = "narrow-hashes")]
    pub fn narrow(mask: u32) {
        KEPT_BITS.set(mask);
    }

    /// Its upper half is the key's shard hash, so a notice also says where the key lives.
    pub fn of(source: SourceId, key: &[u8]) -> Self {
        let low = xxh3_64_with_seed(key, source.0.into()) as u32;
        #[cfg(feature = "narrow-hashes")]
        let low = low & KEPT_BITS.get();
        Self(u64::from(key::shard_hash_encoded(key)) << 32 | u64::from(low))
    }

    /// The shard hash of the key's first value.
    pub fn shard_hash(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

impl Change {
    /// The change that undoes this one.
    pub fn inverse(&self) -> Change {
        Change { place: self.place.clone(), old: self.new.clone(), new: self.old.clone() }
    }
}

impl Definition {
    /// The row at the change's place, given the one that was there.
    pub fn apply(&self, current: Option<&[u8]>, change: &Change) -> Option<Bytes> {
        if self.tally.is_none() {
            return change.new.clone();
        }
        self.total(current, change.into()).map(|total| total.to_bytes())
    }

    /// A tally's row after a change, given the one that was there.
    pub fn total(&self, current: Option<&[u8]>, change: ChangeRef) -> Option<Amount> {
        let mut total = Amount::default();
        total.add_encoded(self, current, 1);
        total.add_change(self, change);
        // Out of order, the count may pass through zero while the sums do not.
        (!total.is_nothing()).then_some(total)
    }

    /// Hands `found` one key's changes, as at most one for each place, in order of place.
    pub fn coalesce(&self, changes: &mut [ChangeRef], mut found: impl FnMut(ChangeRef)) {
        changes.sort_by_key(|change| change.place);
        let mut scratch = Vec::new();
        for run in changes.chunk_by(|a, b| a.place == b.place) {
            let net = ChangeRef { new: run[run.len() - 1].new, ..run[0] };
            if self.tally.is_some() {
                let mut total = Amount::default();
                run.iter().for_each(|change| total.add_change(self, *change));
                total.change(net.place, &mut scratch).map(&mut found);
            } else if net.old != net.new {
                found(net);
            }
        }
    }
}

impl Window {
    /// Ignores a change beyond the boundary. The caller must leave out those before the window's
    /// start, which it does not know.
    pub fn apply(&mut self, definition: &Definition, change: &Change) {
        if self.covers(&change.place) {
            let place = Blob::from(&change.place);
            let current = self.find(&place).ok().map(|at| &*self.entries[at].row);
            let row = definition.apply(current, change);
            self.set(place, row.map(Blob::from));
        }
    }

    /// Whether `place` is within the boundary.
    pub fn covers(&self, place: &[u8]) -> bool {
        self.boundary.as_ref().is_none_or(|boundary| place <= &boundary[..])
    }

    /// Forgets all that it holds after `place`.
    pub fn end_at(&mut self, place: Blob) {
        if self.covers(&place) {
            self.entries.truncate(self.entries.partition_point(|entry| entry.place <= place));
            self.boundary = Some(place);
        }
    }

    /// Puts `row` at `place`, or empties the place.
    pub fn set(&mut self, place: Blob, row: Option<Blob>) {
        match (self.find(&place), row) {
            (Ok(at), Some(row)) => self.entries[at].row = row,
            (Ok(at), None) => drop(self.entries.remove(at)),
            (Err(at), Some(row)) => self.entries.insert(at, Entry { place, row }),
            (Err(_), None) => {}
        }
    }

    fn find(&self, place: &Blob) -> Result<usize, usize> {
        self.entries.binary_search_by(|entry| entry.place.cmp(place))
    }
}

/// A tally's row, or a difference between two, in a form that adds.
#[derive(Clone, Debug, Default)]
pub struct Amount {
    /// The encoded `columns`.
    columns: SmallVec<[u8; 24]>,
    /// The number of rows, then each sum. Empty until something is added.
    numbers: SmallVec<[i128; 3]>,
}

impl Amount {
    /// Counts one more row, or one fewer if `sign` is -1. The first row's encoded `columns` are kept.
    pub fn add_row(&mut self, columns: &[u8], sums: &[Value], sign: i128) {
        if self.numbers.is_empty() {
            self.columns = SmallVec::from_slice(columns);
        }
        self.add_numbers(std::iter::once(1).chain(sums.iter().map(integer)), sign);
    }

    /// This amount as a change, unless it is nothing. Its count is never negative.
    pub fn change<'a>(&self, place: &'a [u8], scratch: &'a mut Vec<u8>) -> Option<ChangeRef<'a>> {
        let is_negative = self.count() < 0;
        scratch.clear();
        self.write_times(if is_negative { -1 } else { 1 }, scratch);
        let (old, new) =
            if is_negative { (Some(&scratch[..]), None) } else { (None, Some(&scratch[..])) };
        (!self.is_nothing()).then_some(ChangeRef { place, old, new })
    }

    /// Appends it as a row.
    pub fn write(&self, out: &mut Vec<u8>) {
        self.write_times(1, out);
    }

    fn to_bytes(&self) -> Bytes {
        let mut out = Vec::with_capacity(self.columns.len() + 4 * self.numbers.len());
        self.write(&mut out);
        out.into()
    }

    fn is_nothing(&self) -> bool {
        self.numbers.iter().all(|&number| number == 0)
    }

    fn count(&self) -> i128 {
        self.numbers.first().copied().unwrap_or(0)
    }

    fn add_change(&mut self, definition: &Definition, change: ChangeRef) {
        self.add_encoded(definition, change.new, 1);
        self.add_encoded(definition, change.old, -1);
    }

    fn add_encoded(&mut self, definition: &Definition, amount: Option<&[u8]>, sign: i128) {
        let Some(amount) = amount else { return };
        let mut fields = row::fields(amount).map_while(Result::ok);
        let columns = fields.by_ref().take(definition.columns.len());
        let length = columns.map(|field| field.encoded().len()).sum();
        if self.numbers.is_empty() {
            self.columns = SmallVec::from_slice(&amount[..length]);
        }
        self.add_numbers(fields.map(|field| field.to_value().map_or(0, |n| integer(&n))), sign);
    }

    fn add_numbers(&mut self, numbers: impl Iterator<Item = i128>, sign: i128) {
        for (at, number) in numbers.enumerate() {
            if at == self.numbers.len() {
                self.numbers.push(0);
            }
            self.numbers[at] = self.numbers[at].wrapping_add(number.wrapping_mul(sign));
        }
    }

    fn write_times(&self, sign: i128, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.columns);
        for number in self.numbers.iter().map(|number| number.wrapping_mul(sign)) {
            let value = i64::try_from(number).map(Value::Int).unwrap_or_else(|_| {
                Value::Numeric(number.to_string().parse().expect("an integer is a numeric"))
            });
            row::write(out, &value);
        }
    }
}

/// Null is 0. No count of rows that fits a disk takes a sum of `i64`s beyond an `i128`.
fn integer(value: &Value) -> i128 {
    match value {
        Value::Int(int) => (*int).into(),
        Value::Numeric(numeric) => numeric.to_string().parse().unwrap_or(0),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use tributary_value::Expr;

    use super::*;
    use crate::{Input, SourceKind, TableId};

    #[test]
    fn a_tallys_changes_commute_where_its_count_passes_through_zero() {
        let tally = Definition {
            base: Input::Table { table: TableId(1), width: 1 },
            attachments: Vec::new(),
            filter: None,
            key: Vec::new(),
            order: Vec::new(),
            columns: Vec::new(),
            tally: Some(vec![Expr::Column(0)]),
            kind: SourceKind::Summary,
        };
        let one_row = |sum| Some(Bytes::from(row::encode(&[Value::Int(1), Value::Int(sum)])));
        let insert = Change { place: Bytes::new(), old: None, new: one_row(7) };
        let apply = |total: Option<Bytes>, change| tally.apply(total.as_deref(), &change);
        let total = [insert.inverse(), insert].into_iter().fold(one_row(1000), apply);
        assert_eq!(total, one_row(1000));
    }
}
