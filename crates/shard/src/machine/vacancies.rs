//! Proving many keys absent with few reads of the store.
//!
//! An insert has to know that its key is free, and a search for an absent key asks every file. But the inserts of one
//! entry often share a shard key, and their ids are often among the latest that it has. So for each bucket that gets several,
//! whichever writes they are in, one scan goes along them for as long as it meets few other rows. The rest are searched
//! for together, so that each file is asked once for many.
//!
//! Invariant: the store has no row under a vacant key. Which are known changes only how long applying takes.

use std::ops::ControlFlow;

use tributary_schema::{Catalog, Stretch, Strip};
use tributary_store::{Order, PREFIX_LEN, Reader, Result, successor};

use super::layout::{BucketId, write_row_key};
use super::pad::Pad;
use crate::{OnDuplicate, Op, Verb};

/// Fewer inserts are as quickly searched for one by one.
const SEVERAL: usize = 4;
/// For this many, one seek is cheaper than their part of a search.
const MANY: usize = 16;
/// So many keys are searched for at once.
const SEARCHED: usize = 64;
/// Searching ends once it has found so many rows, since each insert reads its row again and is charged for that.
const MOST_FOUND: usize = 8;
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
        keys.sort_unstable_by_key(|it| (it.bucket, &pad.strip[it.key]));
        keys.dedup_by(|a, b| pad.strip[a.key] == pad.strip[b.key]);
        let mut open = Vec::new();
        for mut run in keys.chunk_by(|a, b| a.bucket == b.bucket) {
            if run.len() >= MANY {
                run = scan_along(run, &pad.strip, store, &mut vacant)?;
            }
            open.extend(run.iter().filter(|it| !it.may_update).map(|it| it.key));
        }
        if open.len() >= SEVERAL {
            search(&open, &pad.strip, store, &mut vacant)?;
        }
        vacant.into_iter().for_each(|key| _ = pad.push(key, ()));
        Ok(Self((pad.len() > 0).then_some(pad)))
    }

    pub fn contain(&self, key: &[u8]) -> bool {
        self.0.as_ref().is_some_and(|pad| pad.find(key).is_some())
    }
}

struct Inserted {
    bucket: u64,
    key: Stretch,
    /// Then its row is as likely to be there as not.
    may_update: bool,
}

fn inserted_key(op: &Op, catalog: &Catalog, strip: &mut Strip) -> Option<Inserted> {
    let Verb::Insert { row, on_duplicate } = &op.verb else { return None };
    let table = catalog.tables.get(&op.table).filter(|table| table.columns.len() == row.len())?;
    let key = strip.write(|out| write_row_key(out, table, table.key.iter().map(|&at| &row[at])));
    let may_update = matches!(on_duplicate, OnDuplicate::Update(_));
    Some(Inserted { bucket: BucketId::of(&strip[key]).0, key, may_update })
}

/// Adds the `vacant` ones among the first of a `run` of keys, which are of one bucket and in strict order. Returns
/// those that it did not get to.
fn scan_along<'r>(
    mut run: &'r [Inserted],
    strip: &Strip,
    store: &dyn Reader,
    vacant: &mut Vec<Stretch>,
) -> Result<&'r [Inserted]> {
    let (first, mut rows_left) = (&strip[run[0].key], ROWS_ON_TRUST * run.len());
    store.scan(first, &successor(&first[..PREFIX_LEN]), Order::Forward, &mut |stored, _| {
        while let Some((next, rest)) = run.split_first().filter(|it| strip[it.0.key] <= *stored) {
            vacant.extend((strip[next.key] != *stored).then_some(next.key));
            (run, rows_left) = (rest, rows_left + ROWS_EARNED);
        }
        rows_left -= 1;
        match rows_left > 0 && !run.is_empty() {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        }
    })?;
    // If it was not given up, it has come to the end of the bucket.
    if rows_left > 0 {
        vacant.extend(std::mem::take(&mut run).iter().map(|it| it.key));
    }
    Ok(run)
}

/// Adds the `vacant` ones among the first of any `keys`.
fn search(
    keys: &[Stretch],
    strip: &Strip,
    store: &dyn Reader,
    vacant: &mut Vec<Stretch>,
) -> Result<()> {
    let mut found = 0;
    for keys in keys.chunks(SEARCHED) {
        let rows = store.multi_get(&Vec::from_iter(keys.iter().map(|key| &strip[*key])))?;
        vacant.extend(keys.iter().zip(&rows).filter(|(_, row)| row.is_none()).map(|(key, _)| *key));
        found += rows.iter().flatten().count();
        if found >= MOST_FOUND {
            break;
        }
    }
    Ok(())
}
