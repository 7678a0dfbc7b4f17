//! What the executor reads from: every table, in one consistent state.
//!
//! The implementations stack. [`Stored`] is the shards at an epoch, [`Witness`] notes what was read
//! from that so that a commit can check it, and [`Overlaid`] lays a transaction's writes on top.

mod frozen;
mod lasting;
mod layer;
mod memory;
mod narrowed;
mod overlay;
mod stored;
mod witness;

use std::collections::BTreeSet;
use std::sync::Arc;

pub(crate) use frozen::Frozen;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
pub(crate) use lasting::{Lasting, Lingering, Outlasted, has_outlasted};
pub use memory::MemoryTables;
pub(crate) use overlay::{Edit, Overlaid, Overlay, spooled};
use rustc_hash::FxHashSet;
pub(crate) use stored::{Later, ReadCounters, Stored};
use tributary_schema::Blob;
use tributary_schema::{Catalog, Ordering, SourceId, Table, TableId};
use tributary_shard::{Expect, KeyRange, Op, Verb};
use tributary_value::{Direction, Expr, Row, SqlError, SqlResult, SqlState, Value, key};
pub(crate) use witness::{Evidence, Witness};

use crate::plan::IndexOrder;
use crate::scalar::{conjoin, is_exactly, may_change, pick};
use crate::write::Size;

/// Rows, some at a time. A batch may be empty.
pub(crate) type Batches<'a> = BoxStream<'a, SqlResult<Vec<Row>>>;
pub(crate) type Pages<'a, T = Row> = BoxFuture<'a, SqlResult<Vec<Page<T>>>>;
/// An entry of an index: its place, and its row's primary key.
pub(crate) type Listed = (Blob, Row);

pub(crate) trait Tables: Sync {
    /// Every selected row, in no useful order.
    fn scan(&self, selection: Selection) -> Batches<'_>;

    /// A page of selected rows for each range. Its key is a prefix of the table's, and its places
    /// are the rest.
    fn lookup<'a>(
        &'a self,
        selection: &'a Selection,
        order: KeyOrder,
        ranges: &'a [KeyRange],
    ) -> Pages<'a>;

    /// About how many rows a scan of `table` would go through.
    fn size<'a>(&'a self, table: &'a Arc<Table>) -> BoxFuture<'a, SqlResult<usize>>;

    fn has_index(&self, source: SourceId) -> bool;

    /// Notes that a statement reads many rows for want of `ordering`.
    fn lacks(&self, ordering: &IndexOrder);

    /// A page of entries for each range of `index`. They include every selected row's.
    fn search<'a>(
        &'a self,
        selection: &'a Selection,
        index: (SourceId, &'a Ordering),
        ranges: &'a [KeyRange],
    ) -> Pages<'a, Listed>;
}

/// The rows of a table that pass a filter.
#[derive(Clone)]
pub(crate) struct Selection {
    pub table: Arc<Table>,
    pub width: usize,
    /// It refers to nothing but the row.
    pub filter: Option<Expr>,
    /// The others may be null.
    pub columns: BTreeSet<usize>,
}

impl Selection {
    pub fn whole(table: &Arc<Table>) -> Self {
        let width = table.columns.len();
        Self { table: table.clone(), width, filter: None, columns: (0..width).collect() }
    }

    fn with_key(&self) -> Self {
        let columns = self.columns.iter().chain(&self.table.key).copied().collect();
        Self { columns, ..self.clone() }
    }

    /// Holds while `row` is still selected, and the same in the selected columns.
    pub fn pin(&self, row: &[Value]) -> Op {
        let columns = self.columns.iter().filter(|column| may_change(&self.table, **column));
        let same = columns.map(|column| is_exactly(&self.table, *column, &row[*column]));
        let filter = conjoin(same.chain(self.filter.clone()));
        guard(&self.table, pick(row, &self.table.key), filter, 1)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct KeyOrder {
    /// How many columns of the primary key a range's key holds.
    pub prefix: usize,
    pub descending: bool,
}

impl KeyOrder {
    pub fn whole(table: &Table) -> Self {
        Self { prefix: table.key.len(), descending: false }
    }

    /// Those that follow the prefix.
    pub fn columns(self, table: &Table) -> Vec<(usize, Direction)> {
        let way = if self.descending { Direction::DESCENDING } else { Direction::ASCENDING };
        table.key[self.prefix..].iter().map(|column| (*column, way)).collect()
    }

    fn place(self, table: &Table, row: &[Value]) -> Vec<u8> {
        let mut place = key::encode(table.key[self.prefix..].iter().map(|column| &row[*column]));
        if self.descending {
            key::complement(&mut place);
        }
        place
    }
}

/// The first rows of a range, in order.
#[derive(Default)]
pub(crate) struct Page<T = Row> {
    pub rows: Vec<T>,
    /// If there may be more, they follow this place.
    pub boundary: Option<Blob>,
}

impl Page<Listed> {
    pub fn into_keys(self) -> Page {
        Page { rows: self.rows.into_iter().map(|(_, key)| key).collect(), boundary: self.boundary }
    }
}

/// Guards on one state of the tables, each kept once however often its rows are read.
#[derive(Default)]
struct Guards {
    ops: Vec<Op>,
    seen: FxHashSet<(TableId, Row, Option<Expr>)>,
    size: Size,
}

impl Guards {
    /// Fails once they are more than a write can hold. Each repeats its query's filter.
    fn push(&mut self, guard: Op) -> SqlResult<()> {
        let Verb::Read { key, filter } = &guard.verb else { unreachable!("a guard only reads") };
        if self.seen.insert((guard.table, key.clone(), filter.clone())) {
            self.size = self.size.plus(Size::of(std::slice::from_ref(&guard)))?;
            self.ops.push(guard);
        }
        Ok(())
    }
}

/// An op that fails its write unless `count` rows under `key` pass `filter`.
pub(crate) fn guard(table: &Table, key: Row, filter: Option<Expr>, count: u64) -> Op {
    Op { expect: Some(Expect::Count(count)), ..Op::new(table, Verb::Read { key, filter }) }
}

pub(crate) fn encoded_key(table: &Table, row: &[Value]) -> Vec<u8> {
    key::encode(table.key.iter().map(|column| &row[*column]))
}

pub(crate) fn table_of(catalog: &Catalog, id: TableId) -> SqlResult<&Arc<Table>> {
    let dropped = || SqlError::new(SqlState::UNDEFINED_TABLE, "the table has been dropped");
    catalog.tables.get(&id).ok_or_else(dropped)
}
