//! What a step makes of the [cells](crate::resident::cells).
//!
//! A cell holds a key's first entry. Changes alone keep it current, except that it is looked up when
//! the first of several entries leaves, and when a cell is made from a change that does not tell all.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::time::{Instant, timeout_at};
use tributary_epoch::{Membership, ShardId};
use tributary_schema::{Catalog, Change, Definition, Entry, Source, SourceId};

use super::changes::{Changes, Dated, Upqueries};
use super::inventory::Inventory;
use super::late_cells::LateCells;
use crate::dataflow::first_entry;
use crate::resident::cells::CellId;
use crate::resident::history::Step;

/// A key and its new first entry, or `None` if that could not be learned.
type CellUpdate = (CellId, Option<(Bytes, Option<Entry>)>);

/// A key that was looked up, and its first entry unless there was no answer.
pub type Answer = (CellId, Bytes, Option<Option<Entry>>);

#[derive(Default)]
pub struct CellSteps {
    pub known: Vec<CellUpdate>,
    pub to_look_up: Questions,
}

type Batch = Vec<(CellId, Bytes)>;

/// Keys to look up. Each shard is asked by itself, so that one that is lost costs only its own cells.
#[derive(Default)]
pub struct Questions(BTreeMap<(SourceId, ShardId), Batch>);

impl Questions {
    pub fn add(&mut self, key @ ((source, hash), _): (CellId, Bytes), membership: &Membership) {
        self.0.entry((source, membership.shard_of(hash.shard_hash()))).or_default().push(key);
    }

    pub fn batches(self, catalog: &Catalog) -> Vec<(Arc<Source>, Batch)> {
        self.0.into_iter().map(|((id, _), keys)| (catalog.sources[&id].clone(), keys)).collect()
    }

    pub async fn ask(
        self,
        catalog: &Catalog,
        upqueries: &Upqueries,
        deadline: Instant,
    ) -> Vec<Answer> {
        let ask = async |(source, keys)| look_up(&source, keys, upqueries, deadline).await;
        let lookups: Vec<_> = self.batches(catalog).into_iter().map(ask).collect();
        join_all(lookups).await.into_iter().flatten().collect()
    }
}

pub async fn look_up(
    source: &Arc<Source>,
    keys: Batch,
    upqueries: &Upqueries,
    deadline: Instant,
) -> Vec<Answer> {
    let ranges: Vec<_> = keys.iter().map(|it| first_entry(source, (&it.1).into())).collect();
    let found = timeout_at(deadline, upqueries.lookup(source, &ranges)).await;
    let mut windows = found.ok().and_then(Result::ok).into_iter().flatten();
    let mut first = || windows.next().map(|window| window.entries.into_iter().next());
    keys.into_iter().map(|(id, key)| (id, key, first())).collect()
}

/// What changes made of a key's first entry.
pub enum First {
    Untouched,
    Became(Option<Entry>),
    Unknown,
}

impl First {
    pub fn after<'a>(
        mut first: Option<Entry>,
        changes: impl Iterator<Item = &'a Change>,
        definition: &Definition,
    ) -> Self {
        let mut is_touched = false;
        for change in changes {
            if first.as_ref().is_some_and(|first| *change.place > *first.place) {
                continue;
            }
            let held = first.filter(|first| *first.place == *change.place);
            let row = definition.apply(held.as_ref().map(|held| &*held.row), change);
            if row.is_none() && !definition.order.is_empty() {
                return Self::Unknown;
            }
            first = row.map(|row| Entry { place: (&change.place).into(), row: row.into() });
            is_touched = true;
        }
        if is_touched { Self::Became(first) } else { Self::Untouched }
    }
}

impl CellSteps {
    pub fn new(
        (inventory, late): (&Inventory, &LateCells),
        step: Step,
        changes: &Changes,
        catalog: &Catalog,
        membership: &Membership,
    ) -> Self {
        let (mut steps, cells) = (Self::default(), inventory.cells());
        let guard = cells.guard();
        for (id @ (source, _), all) in watched(inventory, changes) {
            if late.contains(id) {
                continue;
            }
            let (key, cell) = (&all[0].1.key, cells.get(id, &guard));
            let is_one_key = all.iter().all(|(_, it)| it.key == key)
                && cell.is_none_or(|cell| *cell.key == **key);
            let Some(definition) = catalog.sources.get(&source).filter(|_| is_one_key) else {
                steps.known.push((id, None));
                continue;
            };
            let definition = &definition.definition;
            let first = match cell.filter(|cell| cell.overrides()) {
                Some(cell) => {
                    let new = all.iter().filter(|(epoch, _)| *epoch > step.start);
                    let place = inventory.place_of_cell(id);
                    let first = cell.row().map(|row| Entry { place, row: row.into() });
                    First::after(first, new.flat_map(|(_, it)| &it.changes), definition)
                }
                // A change to a key's only row carries it whole, unless it is an amount.
                None if definition.tally.is_none() && definition.order.is_empty() => {
                    let last = all.iter().rev().find_map(|(_, it)| it.changes.last());
                    First::after(None, last.into_iter(), definition)
                }
                None => First::Unknown,
            };
            match first {
                First::Untouched => {}
                First::Became(first) => steps.known.push((id, Some((key.clone(), first)))),
                First::Unknown => steps.to_look_up.add((id, key.clone()), membership),
            }
        }
        steps
    }
}

/// The changes, oldest first, for each cell that some page may show.
fn watched<'a>(
    inventory: &Inventory,
    changes: &'a Changes,
) -> FxHashMap<CellId, SmallVec<[&'a Dated; 1]>> {
    let mut watched = FxHashMap::<_, SmallVec<_>>::default();
    for (hash, all) in &changes.by_hash {
        for dated in all.iter().filter(|(_, it)| inventory.is_watched((it.source, *hash))) {
            watched.entry((dated.1.source, *hash)).or_default().push(dated);
        }
    }
    watched
}
