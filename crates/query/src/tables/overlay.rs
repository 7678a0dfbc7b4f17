//! A transaction's own writes, laid over the tables.
//!
//! Invariant: a row here is exactly what the commit will store, since the transaction has locked it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tributary_schema::{Ordering, SourceId, Table, TableId};
use tributary_shard::KeyRange;
use tributary_value::{Row, Scope, SqlError, SqlResult, SqlState, Value, key};

use super::layer::Layer;
use super::narrowed::Narrowed;
use super::{Batches, KeyOrder, Listed, Page, Pages, Selection, Tables, encoded_key};
use crate::plan::IndexOrder;
use crate::scalar::pick;
use crate::write::{Deferral, Deferrals};

#[derive(Clone, Debug)]
pub(crate) enum Edit {
    Row {
        table: TableId,
        key: Vec<u8>,
        row: Option<Row>,
    },
    Clear(TableId),
    /// What it has done to this table is on the disk, and cannot be read.
    Spool(TableId),
    /// Nobody else writes this table from now on. It is as the shards have it.
    Hold(Arc<Table>),
    Defer(Deferral),
}

impl Edit {
    pub fn table(&self) -> Option<TableId> {
        match self {
            Edit::Row { table, .. } | Edit::Clear(table) | Edit::Spool(table) => Some(*table),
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

impl Overlay {
    pub fn apply(&mut self, edits: &[Edit]) {
        for edit in edits {
            match edit.clone() {
                Edit::Row { table, key, row } => {
                    self.tables.entry(table).or_default().write(key, row);
                }
                Edit::Clear(table) => {
                    self.tables.insert(table, Layer::cleared());
                }
                Edit::Spool(table) => _ = self.tables.insert(table, Layer::spooled()),
                Edit::Hold(table) => _ = self.held.insert(table.id, table),
                Edit::Defer(deferral) => self.deferrals.apply(deferral),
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

    pub fn is_spooled(&self, table: TableId) -> bool {
        self.tables.get(&table).is_some_and(|layer| layer.is_spooled)
    }

    /// Whether the row with this key has been written.
    pub fn hides(&self, table: TableId, key: &[u8]) -> bool {
        self.tables.get(&table).is_some_and(|layer| layer.hides(key))
    }

    pub fn holds_any(&self) -> bool {
        !self.held.is_empty()
    }
}

/// For a statement that needs the rows of a table that is [spooled](Edit::Spool).
pub(crate) fn spooled() -> SqlError {
    let message = "the transaction has written too much of a table to read it again";
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint("Commit first.")
}

pub(crate) struct Overlaid<'a> {
    base: Narrowed<'a>,
    overlay: &'a Overlay,
}

impl<'a> Overlaid<'a> {
    pub fn new(base: &'a dyn Tables, overlay: &'a Overlay) -> Self {
        Self { base: Narrowed { base, stored: &overlay.held }, overlay }
    }

    pub fn deferrals(&self) -> &'a Deferrals {
        &self.overlay.deferrals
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
        if order.prefix == table.key.len() {
            let own = layer.row(&range.key).filter(|_| page.covers(range, &[]));
            page.rows.extend(own.map_or(Ok(None), |row| selected(selection, row))?);
            return Ok(());
        }
        let by = (&**table, &table.key[..order.prefix], &order.columns(table)[..]);
        let own = layer.rows_on(by, range, page);
        page.rows
            .truncate(page.rows.partition_point(|it| page.covers(range, &order.place(table, it))));
        for (_, row) in own {
            page.rows.extend(selected(selection, row)?);
        }
        page.rows.sort_by_cached_key(|row| order.place(table, row));
        Ok(())
    }
}

/// One of the overlay's rows, if it is selected.
fn selected(selection: &Selection, row: &Row) -> SqlResult<Option<Row>> {
    let row = widen(selection, row);
    let passes = selection.filter.as_ref().map_or(Ok(true), |it| it.holds(&row, &Scope::default()));
    Ok(passes?.then_some(row))
}

/// `row` with the selection's width, which differs if columns were added since it was written.
fn widen(selection: &Selection, row: &[Value]) -> Row {
    let columns = selection.table.columns.iter().take(selection.width).enumerate();
    columns.map(|(at, column)| row.get(at).unwrap_or(&column.missing).clone()).collect()
}

impl Tables for Overlaid<'_> {
    fn scan(&self, selection: Selection) -> Batches<'_> {
        let Some(layer) = self.overlay.tables.get(&selection.table.id) else {
            return self.base.scan(selection);
        };
        if layer.is_spooled {
            return stream::iter([Err(spooled())]).boxed();
        }
        let own = layer.rows().map(|row| selected(&selection, row));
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
        let Some(layer) = self.overlay.tables.get(&selection.table.id) else {
            return self.base.lookup(selection, order, ranges);
        };
        async move {
            let mut pages = match layer.opaque {
                true if layer.is_spooled => return Err(spooled()),
                true => ranges.iter().map(|_| Page::default()).collect(),
                false => self.base.lookup(&selection.with_key(), order, ranges).await?,
            };
            for (range, page) in ranges.iter().zip(&mut pages) {
                self.merge(layer, (selection, order), range, page)?;
            }
            Ok(pages)
        }
        .boxed()
    }

    fn has_index(&self, source: SourceId) -> bool {
        self.base.has_index(source)
    }

    fn size<'a>(&'a self, table: &'a Arc<Table>) -> BoxFuture<'a, SqlResult<usize>> {
        self.base.size(table)
    }

    fn lacks(&self, ordering: &IndexOrder) {
        self.base.lacks(ordering)
    }

    fn search<'a>(
        &'a self,
        selection: &'a Selection,
        index: (SourceId, &'a Ordering),
        ranges: &'a [KeyRange],
    ) -> Pages<'a, Listed> {
        let Some(layer) = self.overlay.tables.get(&selection.table.id) else {
            return self.base.search(selection, index, ranges);
        };
        async move {
            let mut pages = match layer.opaque {
                true if layer.is_spooled => return Err(spooled()),
                true => ranges.iter().map(|_| Page::default()).collect(),
                false => self.base.search(selection, index, ranges).await?,
            };
            let (table, Ordering { key, order }) = (&*selection.table, index.1);
            for (range, page) in ranges.iter().zip(&mut pages) {
                let own = layer.rows_on((table, key.as_slice(), order), range, page);
                page.rows.truncate(page.rows.partition_point(|it| page.covers(range, &it.0)));
                page.rows.retain(|(_, row_key)| !layer.hides(&key::encode(row_key)));
                page.rows
                    .extend(own.into_iter().map(|(at, row)| (at.into(), pick(row, &table.key))));
                page.rows.sort_by(|a, b| a.0.cmp(&b.0));
            }
            Ok(pages)
        }
        .boxed()
    }
}
