//! Proving many keys absent with one read of the store.
//!
//! An insert has to know that its key is free, and a search for an absent key asks every file. But the inserts of one
//! entry often share a shard key, and their ids are often among the latest that it has. So for each bucket that gets several,
//! whichever writes they are in, one scan goes along them for as long as it meets few other rows.
//!
//! Invariant: the store has no row under a vacant key. Which are known changes only how long applying takes.

use std::ops::ControlFlow;

use tributary_schema::{Catalog, Stretch, Strip};
use tributary_store::{Order, PREFIX_LEN, Reader, Result, successor};

use super::layout::{BucketId, write_row_key};
use super::pad::Pad;
use crate::{Op, Verb};

/// For this many inserts, one seek is cheaper than a search for each.
const SEVERAL: usize = 4;
/// A scan may step over this many rows for each of its keys. That is what it wastes if they are far apart.
const ROWS_ON_TRUST: usize = 2;
/// And over this many more for each key that it has reached, which is still cheaper than a search.
const ROWS_EARNED: usize = 8;

#[derive(Default)]
pub(super) struct Vacancies(Option<Pad<()>>);

impl Vacancies {
    /// Of some of the keys that `ops` insert.
    pub fn find<'o>(
        ops: impl Iterator<Item = &'o Op> + Clone,
        catalog: &Catalog,
        store: &dyn Reader,
    ) -> Result<Self> {
        if ops.clone().nth(SEVERAL - 1).is_none() {
            return Ok(Self(None));
        }
        let (mut pad, mut vacant) = (Pad::default(), Vec::new());
        let mut keys =
            Vec::from_iter(ops.filter_map(|op| inserted_key(op, catalog, &mut pad.strip)));
        keys.sort_unstable_by_key(|(bucket, key)| (*bucket, &pad.strip[*key]));
        for run in keys.chunk_by(|a, b| a.0 == b.0).filter(|run| run.len() >= SEVERAL) {
            scan_along(run, &pad.strip, store, &mut vacant)?;
        }
        vacant.into_iter().for_each(|key| _ = pad.push(key, ()));
        Ok(Self((pad.len() > 0).then_some(pad)))
    }

    pub fn contain(&self, key: &[u8]) -> bool {
        self.0.as_ref().is_some_and(|pad| pad.find(key).is_some())
    }
}

/// With its bucket.
fn inserted_key(op: &Op, catalog: &Catalog, strip: &mut Strip) -> Option<(u64, Stretch)> {
    let Verb::Insert { row, .. } = &op.verb else { return None };
    let table = catalog.tables.get(&op.table).filter(|table| table.columns.len() == row.len())?;
    let key = strip.write(|out| write_row_key(out, table, table.key.iter().map(|&at| &row[at])));
    Some((BucketId::of(&strip[key]).0, key))
}

/// Adds the `vacant` ones among the first of a `run` of keys, which are of one bucket and in order.
fn scan_along(
    run: &[(u64, Stretch)],
    strip: &Strip,
    store: &dyn Reader,
    vacant: &mut Vec<Stretch>,
) -> Result<()> {
    let (first, mut rows_left) = (&strip[run[0].1], ROWS_ON_TRUST * run.len());
    let distinct = run.chunk_by(|a, b| strip[a.1] == strip[b.1]).map(|same| same[0].1);
    let mut keys = distinct.peekable();
    store.scan(first, &successor(&first[..PREFIX_LEN]), Order::Forward, &mut |stored, _| {
        while let Some(key) = keys.next_if(|key| strip[*key] <= *stored) {
            vacant.extend((strip[key] != *stored).then_some(key));
            rows_left += ROWS_EARNED;
        }
        rows_left -= 1;
        match rows_left > 0 && keys.peek().is_some() {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        }
    })?;
    // If it was not given up, it has come to the end of the bucket.
    vacant.extend(keys.filter(|_| rows_left > 0));
    Ok(())
}
