//! The decorations of a circuit's rows: at most one source row each, such as a name or a count.
//!
//! A row that was shown before keeps them, and they take their keys' changes. Only the first of a key's several
//! entries has to be looked up again, since the rest are not held.
//!
//! Invariant: all that cannot be lent is looked up in one round, and each distinct key once.

use futures::future::try_join_all;
use rustc_hash::FxHashMap;
use tributary_schema::{Blob, KeyHash, Plan, Scan, Source};
use tributary_shard::{Asker, Haul, KeyRange, Wanted};
use tributary_value::{SqlResult, Value, meter, row};

use super::rows::{Decoder, prefix_length, write_nulls};
use super::scan::borrow;
use super::{Listing, Sources, key_of, unmatched};

/// The slot of a decoration whose key is null, and which therefore never has a row.
const NO_KEY: KeyHash = KeyHash(0);

/// The fields of a row's decorations, and their slots.
pub type Decorated<'a> = (&'a [u8], &'a [KeyHash]);

/// What a decoration has of a key.
pub fn first_entry(source: &Source, key: Blob) -> KeyRange {
    let limit = if source.definition.order.is_empty() { usize::MAX } else { 1 };
    KeyRange { limit, ..KeyRange::all(key) }
}

/// Lists `rows` with their decorations. Those that are `known` are as of the start of the step.
pub async fn decorate(
    (plan, args): (&Plan, &[Value]),
    rows: &[Blob],
    known: &FxHashMap<&[u8], Decorated<'_>>,
    sources: &impl Sources,
) -> SqlResult<Listing> {
    let mut earlier = Vec::from_iter(rows.iter().map(|row| known.get(&row[..]).copied()));
    let mut all = Vec::with_capacity(plan.decorations.len());
    for (at, scan) in plan.decorations.iter().enumerate() {
        let (mut column, mut decoder) = (Column::new(scan), Decoder::new(&scan.key));
        for (row, earlier) in rows.iter().zip(&mut earlier) {
            let mut own = None;
            if let Some((fields, slots)) = earlier {
                let length = prefix_length(fields, scan.width())?;
                own = fields.split_off(..length).map(|it| (it, slots[at]));
            }
            column.add(own, || key_of(scan, decoder.decode(row)?, args), sources)?;
        }
        all.push(column);
    }
    let finding: Vec<_> = all.iter_mut().map(|column| column.find(sources)).collect();
    try_join_all(finding).await?;
    if plan.required().iter().any(|at| all[*at].rows.contains(&None)) {
        return Err(unmatched());
    }
    let mut fields = Vec::with_capacity(rows.iter().map(|row| row.len() + 16 * all.len()).sum());
    let mut slots = Vec::with_capacity(rows.len() * all.len());
    for (at, row) in rows.iter().enumerate() {
        fields.extend_from_slice(row);
        for column in &all {
            slots.push(column.slots[at]);
            match &column.rows[at] {
                Some(row) => meter::make(row.len()).map(|()| fields.extend_from_slice(row))?,
                None => write_nulls(&mut fields, column.scan.width()),
            }
        }
    }
    Ok(Listing { rows: rows.len(), fields: Blob::copy(&fields), slots: slots.into() })
}

/// One decoration of all the rows.
struct Column<'a> {
    scan: &'a Scan,
    rows: Vec<Option<Blob>>,
    slots: Vec<KeyHash>,
    /// The keys that have to be read, each with the rows that show it.
    wanted: Vec<(Blob, Vec<usize>)>,
    positions: FxHashMap<Blob, usize>,
}

impl<'a> Column<'a> {
    fn new(scan: &'a Scan) -> Self {
        let (rows, slots, wanted, positions) = Default::default();
        Self { scan, rows, slots, wanted, positions }
    }

    fn add(
        &mut self,
        earlier: Option<(&[u8], KeyHash)>,
        key: impl FnOnce() -> SqlResult<Option<Blob>>,
        sources: &impl Sources,
    ) -> SqlResult<()> {
        let (source, definition) = (self.scan.source.id, &self.scan.source.definition);
        let unchanged = earlier.filter(|(_, slot)| sources.changed().binary_search(slot).is_err());
        let (row, slot) = match (unchanged, unchanged.map_or_else(key, |_| Ok(None))?, earlier) {
            (Some((fields, slot)), ..) => (Some(Blob::copy(fields)), slot),
            (_, None, _) => (None, NO_KEY),
            (_, Some(key), Some((fields, slot))) if definition.order.is_empty() => {
                // A tally's row has a count, so only one that is not there is all nulls.
                let is_there = definition.tally.is_none()
                    || row::fields(fields).flatten().any(|field| !field.is_null());
                let mut row = is_there.then(|| Blob::copy(fields));
                for change in sources.changes(source, &key) {
                    row = definition.apply(row.as_deref(), change).map(Blob::from);
                }
                (row, slot)
            }
            (_, Some(key), _) => {
                let at = *self.positions.entry(key.clone()).or_insert(self.wanted.len());
                self.wanted.extend((at == self.wanted.len()).then(|| (key.clone(), Vec::new())));
                self.wanted[at].1.push(self.rows.len());
                (None, KeyHash::of(source, &key))
            }
        };
        self.rows.push(row);
        self.slots.push(slot);
        Ok(())
    }

    async fn find(&mut self, sources: &impl Sources) -> SqlResult<()> {
        let (Self { scan, rows, wanted, .. }, mut haul) = (self, Haul::default());
        let mut give = |Asker { number, .. }, row: Blob| {
            wanted[number as usize].1.iter().for_each(|at| rows[*at] = Some(row.clone()))
        };
        haul.start(Wanted::OfEach(1));
        for (number, (key, _)) in (0..).zip(wanted.iter()) {
            haul.ask_for((scan.source.id, Asker { number, group: 0 }), &KeyRange::all(key.clone()));
        }
        borrow(&scan.source, &mut haul, sources)?;
        for entry in &haul.found.entries {
            give(entry.asker, Blob::copy(entry.row(&haul.found.bytes)));
        }
        let lacking =
            haul.lacking().map(|it| (it.0, first_entry(&scan.source, Blob::copy(it.1.key))));
        let (askers, ranges): (Vec<_>, Vec<_>) = lacking.unzip();
        if !ranges.is_empty() {
            let windows = askers.into_iter().zip(sources.lookup(&scan.source, &ranges).await?);
            windows.for_each(|(asker, it)| {
                _ = it.entries.first().map(|it| give(asker, it.row.clone()))
            });
        }
        Ok(())
    }
}
