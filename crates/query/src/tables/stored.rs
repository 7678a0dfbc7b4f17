//! The tables as the shards hold them at one epoch.
//!
//! A selection becomes a definition placed in its table, so the shard filters and projects.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream};
use tributary_epoch::{Cluster, Epoch};
use tributary_schema::{Catalog, Definition, Index, Input, Placement, SortKey, SourceId, Window};
use tributary_shard::{KeyRange, Lane, ReadError, Shards};
use tributary_value::{Direction, Expr, Row, SqlResult, Value, row};

use super::{Batches, KeyOrder, Page, Pages, Selection, Tables};

pub(crate) struct Stored<'a> {
    pub cluster: &'a Cluster,
    pub shards: &'a Shards,
    pub catalog: &'a Catalog,
    pub epoch: Epoch,
    /// Whether a scan reads each page at the newest epoch instead, so that it never grows too old.
    pub drifting: bool,
}

impl Selection {
    fn definition(&self, order: KeyOrder) -> Arc<Definition> {
        let (key, rest) = self.table.key.split_at(order.prefix);
        let direction = if order.descending { Direction::DESCENDING } else { Direction::ASCENDING };
        Arc::new(Definition {
            base: Input::Table { table: self.table.id, width: self.width },
            attachments: Vec::new(),
            filter: self.filter.clone(),
            key: key.iter().copied().map(Expr::Column).collect(),
            order: rest.iter().map(|&c| SortKey { expr: Expr::Column(c), direction }).collect(),
            columns: self.columns.iter().copied().map(Expr::Column).collect(),
            tally: None,
            placement: Placement::Table,
        })
    }

    /// Puts the columns of an entry of [`Selection::definition`] back in their places.
    fn decode(&self, entry: &[u8]) -> SqlResult<Row> {
        let mut row = vec![Value::Null; self.width];
        for (column, field) in self.columns.iter().zip(row::fields(entry)) {
            row[*column] = field?.to_value()?;
        }
        Ok(row)
    }
}

fn pages(windows: Vec<Window>, decode: impl Fn(&[u8]) -> SqlResult<Row>) -> SqlResult<Vec<Page>> {
    let page = |Window { entries, boundary }| {
        let rows = entries.iter().map(|entry| decode(&entry.row)).collect::<SqlResult<_>>()?;
        Ok(Page { rows, boundary })
    };
    windows.into_iter().map(page).collect()
}

impl Tables for Stored<'_> {
    fn scan(&self, selection: Selection) -> Batches<'_> {
        let definition = selection.definition(KeyOrder { prefix: 0, descending: false });
        let scan = self.shards.scan(definition, self.epoch);
        let batches =
            stream::try_unfold((scan, selection), move |(mut scan, selection)| async move {
                if self.drifting {
                    scan.continue_at(self.epoch.max(self.cluster.newest()));
                }
                let Some(page) = scan.next_page().await? else { return Ok(None) };
                let rows =
                    page.iter().map(|entry| selection.decode(entry)).collect::<SqlResult<_>>()?;
                Ok(Some((rows, (scan, selection))))
            });
        batches.boxed()
    }

    fn lookup<'a>(
        &'a self,
        selection: &'a Selection,
        order: KeyOrder,
        ranges: &'a [KeyRange],
    ) -> Pages<'a> {
        async move {
            let definition = selection.definition(order);
            let windows = self.shards.lookup_table(&definition, self.epoch, ranges).await?;
            pages(windows, |entry| selection.decode(entry))
        }
        .boxed()
    }

    fn has_index(&self, source: SourceId) -> bool {
        self.cluster.schema().published(&[source]).is_some_and(|from| from <= self.epoch)
    }

    fn search<'a>(&'a self, _: &Selection, index: &'a Index, ranges: &'a [KeyRange]) -> Pages<'a> {
        async move {
            let source = self.catalog.sources.get(&index.source).ok_or(ReadError::Gone)?;
            let windows = self.shards.lookup(source, self.epoch, ranges, Lane::Uncached).await?;
            pages(windows, row::decode)
        }
        .boxed()
    }
}
