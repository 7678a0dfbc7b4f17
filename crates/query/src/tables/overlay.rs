//! A transaction's own writes, laid over the tables.
//!
//! A row that the shard will compute again at commit, such as the result of `n = n + 1`, is only
//! *provisional* here. Whoever reads one gets a guard, an op that fails the commit unless the real
//! row would have read the same.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tributary_schema::{Index, SourceId, Table, TableId};
use tributary_shard::{Expect, KeyRange, Op, Verb};
use tributary_value::{Row, Scope, SqlResult, Value, key};

use super::narrowed::Narrowed;
use super::{Batches, Guards, KeyOrder, Page, Pages, Selection, Tables, encoded_key, guard};
use crate::scalar::pick;
use crate::write::{Deferral, Deferrals};

#[derive(Clone, Debug)]
pub(crate) enum Edit {
    Row {
        table: TableId,
        key: Vec<u8>,
        row: Option<Row>,
        provisional: bool,
    },
    Clear(TableId),
    /// Nobody else writes this table from now on. It is as the shards have it.
    Hold(Arc<Table>),
    Defer(Deferral),
}

impl Edit {
    pub fn table(&self) -> Option<TableId> {
        match self {
            Edit::Row { table, .. } | Edit::Clear(table) => Some(*table),
            Edit::Hold(table) => Some(table.id),
            Edit::Defer(_) => None,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Overlay {
    tables: BTreeMap<TableId, Layer>,
    held: BTreeMap<TableId, Arc<Table>>,
    deferrals: Deferrals,
}

#[derive(Clone, Debug, Default)]
struct Layer {
    /// Whether nothing below shows through.
    opaque: bool,
    rows: BTreeMap<Vec<u8>, Version>,
}

#[derive(Clone, Debug)]
struct Version {
    /// `None` if it was deleted.
    row: Option<Row>,
    provisional: bool,
}

impl Overlay {
    pub fn apply(&mut self, edits: &[Edit]) {
        for edit in edits {
            match edit.clone() {
                Edit::Row { table, key, row, provisional } => {
                    let layer = self.tables.entry(table).or_default();
                    layer.rows.insert(key, Version { row, provisional });
                }
                Edit::Clear(table) => {
                    self.tables.insert(table, Layer { opaque: true, rows: BTreeMap::new() });
                }
                Edit::Hold(table) => _ = self.held.insert(table.id, table),
                Edit::Defer(deferral) => self.deferrals.apply(deferral),
            }
        }
    }

    /// Makes the rows of `edits` exact, in both places, once something else checks them.
    pub fn make_exact(&mut self, edits: &mut [Edit]) {
        for edit in edits {
            if let Edit::Row { table, key, provisional, .. } = edit
                && std::mem::take(provisional)
                && let Some(version) =
                    self.tables.get_mut(table).and_then(|it| it.rows.get_mut(key))
            {
                version.provisional = false;
            }
        }
    }

    pub fn held(&self, table: TableId) -> Option<&Arc<Table>> {
        self.held.get(&table)
    }

    pub fn deferrals(&self) -> &Deferrals {
        &self.deferrals
    }

    pub fn touches(&self, table: TableId) -> bool {
        self.tables.contains_key(&table)
    }

    /// Whether the row with this key has been written.
    pub fn hides(&self, table: TableId, key: &[u8]) -> bool {
        self.tables.get(&table).is_some_and(|layer| layer.hides(key))
    }

    pub fn holds_any(&self) -> bool {
        !self.held.is_empty()
    }

    /// Adds the edits that start to hold `table`, and the guards that make its provisional rows exact.
    pub fn hold(&self, table: &Arc<Table>, guards: &mut Vec<Op>, edits: &mut Vec<Edit>) {
        edits.push(Edit::Hold(table.clone()));
        let rows = self.tables.get(&table.id).into_iter().flat_map(|layer| layer.under(&[]));
        let whole = Selection::whole(table);
        for row in rows.filter(|(_, provisional)| *provisional).map(|(row, _)| widen(&whole, row)) {
            let read = Op::new(table, Verb::Read { key: pick(&row, &table.key), filter: None });
            guards.push(Op { expect: Some(Expect::Rows(vec![row.clone()])), ..read });
            let key = encoded_key(table, &row);
            edits.push(Edit::Row { table: table.id, key, row: Some(row), provisional: false });
        }
    }
}

impl Layer {
    fn hides(&self, key: &[u8]) -> bool {
        self.opaque || self.rows.contains_key(key)
    }

    /// The rows whose keys start with `prefix`, and whether each is provisional.
    fn under<'a>(&'a self, prefix: &'a [u8]) -> impl Iterator<Item = (&'a Row, bool)> {
        let rows = self.rows.range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded));
        rows.take_while(move |(key, _)| key.starts_with(prefix))
            .filter_map(|(_, version)| Some((version.row.as_ref()?, version.provisional)))
    }
}

/// How far a statement's reads went.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    #[default]
    Nothing,
    /// Only to rows that the transaction has written, each by its key.
    OwnRows,
    OtherRows,
}

pub(crate) struct Overlaid<'a> {
    base: Narrowed<'a>,
    overlay: &'a Overlay,
    guards: Mutex<Guards>,
    reach: Mutex<Reach>,
    searched: Mutex<BTreeSet<TableId>>,
}

impl<'a> Overlaid<'a> {
    pub fn new(base: &'a dyn Tables, overlay: &'a Overlay) -> Self {
        let base = Narrowed { base, stored: &overlay.held };
        let (guards, reach, searched) = Default::default();
        Self { base, overlay, guards, reach, searched }
    }

    /// The same tables, for reads whose guards are not wanted.
    pub fn twin(&self) -> Self {
        Self::new(self.base.base, self.overlay)
    }

    pub fn deferrals(&self) -> &'a Deferrals {
        &self.overlay.deferrals
    }

    pub fn reach(&self) -> Reach {
        *self.reach.lock()
    }

    /// The tables that have been read other than by whole keys that have rows. A new row may change the answer.
    pub fn searched(&self) -> Vec<TableId> {
        self.searched.lock().iter().copied().collect()
    }

    fn extend_reach(&self, to: Reach) {
        let mut reach = self.reach.lock();
        *reach = to.max(*reach);
    }

    /// The guards on the provisional rows that have been read since the last call.
    pub fn take_guards(&self) -> Vec<Op> {
        std::mem::take(&mut *self.guards.lock()).ops
    }

    /// For one of those: a guard that the whole row is as it is here, its key, and the row.
    pub fn exact(&self, guard: &Op) -> Option<(Op, Vec<u8>, Row)> {
        let Verb::Read { key: values, .. } = &guard.verb else { return None };
        let key = key::encode(values);
        let row = self.overlay.tables.get(&guard.table)?.rows.get(&key)?.row.clone()?;
        let verb = Verb::Read { key: values.clone(), filter: None };
        let expect = Some(Expect::Rows(vec![row.clone()]));
        Some((Op { verb, expect, ..guard.clone() }, key, row))
    }

    /// One of the overlay's rows, if it is selected.
    fn read(&self, selection: &Selection, row: &Row, provisional: bool) -> SqlResult<Option<Row>> {
        let row = widen(selection, row);
        let selected = selection.filter.as_ref().map(|f| f.holds(&row, &Scope::default()));
        let selected = selected.transpose()?.unwrap_or(true);
        if provisional {
            let Selection { table, filter, .. } = selection;
            self.guards.lock().push(match selected {
                true => selection.pin(&row),
                false => guard(table, pick(&row, &table.key), filter.clone(), 0),
            })?;
        }
        Ok(selected.then_some(row))
    }

    fn merge(
        &self,
        layer: &Layer,
        (selection, order): (&Selection, KeyOrder),
        range: &KeyRange,
        page: &mut Page,
    ) -> SqlResult<()> {
        let table = &selection.table;
        page.rows.retain(|row| !layer.hides(&encoded_key(table, row)));
        let through = page.boundary.as_ref().or(range.through.as_ref());
        for (row, provisional) in layer.under(&range.key) {
            let place = order.place(table, row);
            if range.after.as_ref().is_none_or(|after| place[..] > after[..])
                && through.is_none_or(|through| place[..] <= through[..])
            {
                page.rows.extend(self.read(selection, row, provisional)?);
            }
        }
        page.rows.sort_by_cached_key(|row| order.place(table, row));
        Ok(())
    }
}

/// `row` with the selection's width, which differs if columns were added since it was written.
fn widen(selection: &Selection, row: &[Value]) -> Row {
    let columns = selection.table.columns.iter().take(selection.width).enumerate();
    columns.map(|(at, column)| row.get(at).unwrap_or(&column.missing).clone()).collect()
}

impl Tables for Overlaid<'_> {
    fn scan(&self, selection: Selection) -> Batches<'_> {
        self.extend_reach(Reach::OtherRows);
        self.searched.lock().insert(selection.table.id);
        let Some(layer) = self.overlay.tables.get(&selection.table.id) else {
            return self.base.scan(selection);
        };
        let own =
            layer.under(&[]).map(|(row, provisional)| self.read(&selection, row, provisional));
        let own = stream::iter([own.filter_map(Result::transpose).collect()]);
        if layer.opaque {
            return own.boxed();
        }
        let shown = self.base.scan(selection.with_key()).map_ok(move |mut rows| {
            rows.retain(|row| !layer.hides(&encoded_key(&selection.table, row)));
            rows
        });
        shown.chain(own).boxed()
    }

    fn lookup<'a>(
        &'a self,
        selection: &'a Selection,
        order: KeyOrder,
        ranges: &'a [KeyRange],
    ) -> Pages<'a> {
        let layer = self.overlay.tables.get(&selection.table.id);
        let is_own = |range: &KeyRange| layer.is_some_and(|layer| layer.hides(&range.key));
        self.extend_reach(if ranges.iter().all(is_own) {
            Reach::OwnRows
        } else {
            Reach::OtherRows
        });
        let note_misses = move |pages: &Vec<Page>| {
            let is_whole = order.prefix >= selection.table.key.len();
            if !is_whole || pages.iter().any(|page| page.rows.is_empty()) {
                self.searched.lock().insert(selection.table.id);
            }
        };
        let Some(layer) = layer else {
            return self.base.lookup(selection, order, ranges).inspect_ok(note_misses).boxed();
        };
        async move {
            let mut pages = match layer.opaque {
                true => ranges.iter().map(|_| Page::default()).collect(),
                false => self.base.lookup(&selection.with_key(), order, ranges).await?,
            };
            for (range, page) in ranges.iter().zip(&mut pages) {
                self.merge(layer, (selection, order), range, page)?;
            }
            note_misses(&pages);
            Ok(pages)
        }
        .boxed()
    }

    fn has_index(&self, source: SourceId) -> bool {
        self.base.has_index(source)
    }

    fn search<'a>(
        &'a self,
        selection: &'a Selection,
        index: &'a Index,
        ranges: &'a [KeyRange],
    ) -> Pages<'a> {
        self.extend_reach(Reach::OtherRows);
        self.searched.lock().insert(selection.table.id);
        let Some(layer) = self.overlay.tables.get(&selection.table.id) else {
            return self.base.search(selection, index, ranges);
        };
        async move {
            let mut pages = self.base.search(selection, index, ranges).await?;
            for page in &mut pages {
                page.rows.retain(|row_key| !layer.hides(&key::encode(row_key)));
            }
            // The overlay's rows all go in a range's first page.
            let starts = ranges.iter().enumerate().filter(|(_, range)| range.after.is_none());
            let starts: BTreeMap<&[u8], usize> = starts.map(|(at, r)| (&r.key[..], at)).collect();
            let column = index.columns[0];
            let indexed = Selection { filter: None, columns: [column].into(), ..selection.clone() };
            for (row, provisional) in layer.under(&[]) {
                let Some(row) = self.read(&indexed, row, provisional)? else { continue };
                if let Some(at) = starts.get(&key::encode([&row[column]])[..]) {
                    pages[*at].rows.push(pick(&row, &selection.table.key));
                }
            }
            Ok(pages)
        }
        .boxed()
    }
}
