//! Reads a table that the transaction has given new columns, of which the shards know nothing yet.
//!
//! No stored row has a value in such a column, so it is the same constant in all of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use tributary_schema::{Ordering, SourceId, Table, TableId};
use tributary_shard::KeyRange;
use tributary_value::{Expr, Row, SqlResult};

use super::{Batches, KeyOrder, Listed, Pages, Selection, Tables};
use crate::plan::IndexOrder;

pub(super) struct Narrowed<'a> {
    pub base: &'a dyn Tables,
    /// As the shards have them.
    pub stored: &'a BTreeMap<TableId, Arc<Table>>,
}

impl Narrowed<'_> {
    /// What to ask of the shards, if that is not `selection` itself.
    fn narrow(&self, selection: &Selection) -> Option<Selection> {
        let table = self.stored.get(&selection.table.id)?.clone();
        let width = selection.width.min(table.columns.len());
        let column = |at: usize| match at < width {
            true => Expr::Column(at),
            false => Expr::Const(selection.table.columns[at].missing.clone()),
        };
        let filter = selection.filter.clone().map(|filter| filter.replace_columns(column));
        let columns = selection.columns.range(..width).copied().collect();
        Some(Selection { table, width, filter, columns })
    }
}

fn widen(selection: &Selection, rows: &mut [Row]) {
    for row in rows {
        let added = &selection.table.columns[row.len()..selection.width];
        row.extend(added.iter().map(|column| column.missing.clone()));
    }
}

impl Tables for Narrowed<'_> {
    fn scan(&self, selection: Selection) -> Batches<'_> {
        let Some(narrow) = self.narrow(&selection) else { return self.base.scan(selection) };
        let widened = move |mut rows: Vec<Row>| {
            widen(&selection, &mut rows);
            rows
        };
        self.base.scan(narrow).map_ok(widened).boxed()
    }

    fn lookup<'a>(
        &'a self,
        selection: &'a Selection,
        order: KeyOrder,
        ranges: &'a [KeyRange],
    ) -> Pages<'a> {
        let Some(narrow) = self.narrow(selection) else {
            return self.base.lookup(selection, order, ranges);
        };
        async move {
            let mut pages = self.base.lookup(&narrow, order, ranges).await?;
            pages.iter_mut().for_each(|page| widen(selection, &mut page.rows));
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
        let Some(narrow) = self.narrow(selection) else {
            return self.base.search(selection, index, ranges);
        };
        async move { self.base.search(&narrow, index, ranges).await }.boxed()
    }
}
