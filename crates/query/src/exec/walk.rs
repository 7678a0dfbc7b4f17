//! Reads a range of an ordering that has a piece on every shard.
//!
//! There are no statistics, so the range may turn out to be most of the table, or the filter to pass next to none
//! of it. Once a walk has cost as much as a scan would, a scan takes over from where it has got to.
//!
//! Invariant: each selected row up to `range.after` has been given once, and no later one has.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tributary_schema::{Ordering, SourceId};
use tributary_shard::KeyRange;
use tributary_value::{Row, SqlResult};

use super::read::{REQUEST_ROWS, by_key};
use super::{BATCH_ROWS, Operator};
use crate::scalar::{pick, row_size};
use crate::tables::{Batches, Page, Selection};

/// About how many rows a scan passes in the time that it takes to find one through an index.
const SCANNED_PER_ENTRY: usize = 16;

pub(super) struct Walk<'a, 'e> {
    pub operator: Operator<'a, 'e>,
    pub selection: Selection,
    pub index: (SourceId, &'a Ordering),
    pub keeps_order: bool,
    /// The entries that it has read since it last scanned.
    pub walked: usize,
    /// Of the table, once that has been asked.
    pub size: Option<usize>,
}

impl<'a> Walk<'a, '_> {
    /// The range's limit is that of the first page.
    pub fn through(self, range: KeyRange) -> Batches<'a> {
        let steps = stream::try_unfold((self, Some(range)), |(mut walk, range)| async move {
            let Some(range) = range else { return SqlResult::Ok(None) };
            let (rows, rest) = walk.step(range).await?;
            Ok(Some((rows, (walk, rest))))
        });
        steps.try_flatten().boxed()
    }

    /// The first rows of `range`, and what is left of it.
    async fn step(&mut self, range: KeyRange) -> SqlResult<(Batches<'a>, Option<KeyRange>)> {
        let tables = self.operator.execution.tables;
        if self.size.is_none() && self.walked >= BATCH_ROWS {
            self.size = Some(tables.size(&self.selection.table).await?);
        }
        let page = if self.size.is_none_or(|size| self.walked * SCANNED_PER_ENTRY <= size) {
            let ranges = std::slice::from_ref(&range);
            let page = tables.search(&self.selection, self.index, ranges).await?.remove(0);
            self.walked += page.rows.len();
            page.into_keys()
        } else if self.keeps_order {
            let count = std::mem::take(&mut self.walked).clamp(REQUEST_ROWS, 16 * REQUEST_ROWS);
            self.first_by_scan(&range, count).await?
        } else {
            return Ok((self.scan(self.selection.clone(), &range), None));
        };
        let rows = by_key(tables, self.selection.clone(), stream::iter([Ok(page.rows)]).boxed(), 0);
        let limit = REQUEST_ROWS.min(4 * range.limit);
        Ok((rows, page.boundary.map(|after| KeyRange { after: Some(after), limit, ..range })))
    }

    /// The filter keeps out the rows that are past the range's end.
    fn scan(&self, mut selection: Selection, range: &KeyRange) -> Batches<'a> {
        let (ordering, after) = (self.index.1, range.after.clone().unwrap_or_default());
        selection.columns.extend(ordering.order.iter().map(|(column, _)| column));
        let later = move |mut rows: Vec<Row>| {
            rows.retain(|row| ordering.place(row)[..] > after[..]);
            rows
        };
        self.operator.execution.tables.scan(selection).map_ok(later).boxed()
    }

    /// The keys of the first `count` selected rows of `range`.
    async fn first_by_scan(&self, range: &KeyRange, count: usize) -> SqlResult<Page> {
        let statement = self.operator.statement();
        let mut scan = self.scan(Selection { columns: [].into(), ..self.selection.clone() }, range);
        let (mut first, mut charge) = (BTreeMap::new(), statement.budget.charge());
        while let Some(rows) = scan.try_next().await? {
            statement.pace(rows.len()).await?;
            for row in rows {
                let (place, key) =
                    (self.index.1.place(&row), pick(&row, &self.selection.table.key));
                let bytes = place.len() + row_size(&key);
                first.insert(place, key);
                match first.len() > count {
                    true => drop(first.pop_last()),
                    false => charge.add(bytes)?,
                }
            }
        }
        let last = first.keys().next_back().filter(|_| first.len() == count);
        Ok(Page {
            boundary: last.map(|place| place.clone().into()),
            rows: first.into_values().collect(),
        })
    }
}
