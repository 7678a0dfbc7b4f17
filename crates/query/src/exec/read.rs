//! Reads a table along its planned path, in pages.
//!
//! Invariant: one range's rows come in order, and no key is looked up twice.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use tributary_schema::{Ordering, SourceId, Table};
use tributary_shard::KeyRange;
use tributary_value::{Expr, Row, SqlResult, Value, key, meter};

use super::walk::Walk;
use super::{BATCH_ROWS, Cursor, Operator, batches};
use crate::orderings::WORTH_ORDERING;
use crate::plan::{Access, Bounds, Part, Path};
use crate::tables::{Batches, KeyOrder, Page, Selection, Tables};

/// How many ranges one request names, and about how many rows it may bring back.
const REQUEST_RANGES: usize = 512;
/// For keys that are all known beforehand, so that no request depends on another's answer.
const REQUESTS_AT_ONCE: usize = 2;
/// Enough to spread a call's cost, and few enough not to hold a replica's thread for long.
pub(super) const REQUEST_ROWS: usize = 4096;

/// The rows of `table` with these encoded keys.
pub(crate) async fn fetch(
    tables: &dyn Tables,
    table: &Arc<Table>,
    keys: &[Vec<u8>],
) -> SqlResult<Vec<Option<Row>>> {
    fetch_selected(tables, &Selection::whole(table), keys).await
}

/// The same for only some of their columns.
pub(crate) async fn fetch_selected(
    tables: &dyn Tables,
    selection: &Selection,
    keys: &[Vec<u8>],
) -> SqlResult<Vec<Option<Row>>> {
    let (table, mut rows) = (&selection.table, Vec::with_capacity(keys.len()));
    for keys in keys.chunks(REQUESTS_AT_ONCE * REQUEST_RANGES) {
        let ranges: Vec<_> = keys.iter().map(|key| KeyRange::all(key.clone().into())).collect();
        let ask = |ranges| tables.lookup(selection, KeyOrder::whole(table), ranges);
        let requests = Vec::from_iter(ranges.chunks(REQUEST_RANGES).map(ask));
        let pages = try_join_all(requests).await?.into_iter().flatten();
        rows.extend(pages.map(|mut page| page.rows.pop()));
    }
    Ok(rows)
}

#[derive(Clone, Copy)]
enum Through<'a> {
    Key(KeyOrder),
    /// The rows are primary keys.
    Index((SourceId, &'a Ordering)),
}

struct Ranges<'a> {
    tables: &'a dyn Tables,
    selection: Selection,
    through: Through<'a>,
    pending: VecDeque<KeyRange>,
    /// The most rows to ask of one range. It grows, since a range that went on may well go on again.
    page: usize,
}

impl<'a> Ranges<'a> {
    fn new(
        tables: &'a dyn Tables,
        selection: Selection,
        through: Through<'a>,
        keys: impl IntoIterator<Item = Vec<u8>>,
    ) -> Self {
        let pending = keys.into_iter().map(|key| KeyRange::all(key.into())).collect();
        Self { tables, selection, through, pending, page: BATCH_ROWS }
    }

    /// Gives each range the places of `like`, and its limit for the first page.
    fn within(mut self, like: KeyRange) -> Self {
        for range in &mut self.pending {
            (range.after, range.through) = (like.after.clone(), like.through.clone());
        }
        Self { page: like.limit, ..self }
    }
}

impl Cursor for Ranges<'_> {
    async fn next(&mut self) -> SqlResult<Option<Vec<Row>>> {
        let count = self.pending.len().min(REQUEST_RANGES);
        let Some(share) = REQUEST_ROWS.checked_div(count) else { return Ok(None) };
        let limit = self.page.min(share.max(32));
        self.page = REQUEST_ROWS.min(self.page * 4);
        let ranges = self.pending.drain(..count).map(|range| KeyRange { limit, ..range });
        let ranges: Vec<KeyRange> = ranges.collect();
        let pages = match self.through {
            Through::Key(order) => self.tables.lookup(&self.selection, order, &ranges).await?,
            Through::Index(index) => {
                let pages = self.tables.search(&self.selection, index, &ranges).await?;
                pages.into_iter().map(Page::into_keys).collect()
            }
        };
        let mut rows = Vec::new();
        for (range, page) in ranges.into_iter().zip(pages) {
            rows.extend(page.rows);
            if page.boundary.is_some() {
                self.pending.push_front(KeyRange { after: page.boundary, ..range });
            }
        }
        Ok(Some(rows))
    }
}

impl<'a> Operator<'a, '_> {
    pub(super) fn read(self, access: &'a Access, probe: &[Row]) -> SqlResult<Batches<'a>> {
        let tables = self.execution.tables;
        let filter = access.filter.as_ref().map(|it| self.without_outer_rows(it)).transpose()?;
        // Copies of a constant share its memory only until the filter is sent to a shard.
        meter::check_size(filter.as_ref().map_or(0, Expr::weight) / 4)?;
        let (table, columns) = (access.table.clone(), access.columns.clone());
        let selection = Selection { table, width: access.width, filter, columns };
        let rows = match &access.path {
            Path::Scan => {
                // The shards do not say how many rows their filter has passed over.
                self.note_read(WORTH_ORDERING);
                tables.scan(selection)
            }
            Path::Key { prefix, bounds, descending } => {
                let order = KeyOrder { prefix: prefix.len(), descending: *descending };
                let ranges =
                    Ranges::new(tables, selection, Through::Key(order), self.keys(prefix, probe)?);
                batches(ranges.within(self.first_range(access, bounds)))
            }
            Path::Unique { claims, values, .. } => {
                let (claims, through) = (Selection::whole(claims), KeyOrder::whole(claims));
                let found =
                    Ranges::new(tables, claims, Through::Key(through), self.keys(values, probe)?);
                by_key(tables, selection, batches(found), values.len())
            }
            Path::Index { index, value, bounds } => {
                let index =
                    (index.source.expect("a plan that runs lacks nothing"), &index.ordering);
                let (range, keeps_order) = (self.first_range(access, bounds), access.is_ordered);
                if value.is_some() {
                    let keys = self.keys(value.as_slice(), probe)?;
                    let found = Ranges::new(tables, selection.clone(), Through::Index(index), keys);
                    by_key(tables, selection, batches(found.within(range)), 0)
                } else {
                    Walk { operator: self, selection, index, keeps_order, walked: 0, size: None }
                        .through(range)
                }
            }
        };
        let paced = move |rows: Vec<Row>| async move {
            self.note_read(rows.len());
            self.statement().pace(rows.len()).await.map(|()| rows)
        };
        Ok(rows.and_then(paced).boxed())
    }

    /// Asks for the orderings that the plan lacks, once it has read enough to show that they would help.
    fn note_read(self, rows: usize) {
        let before = self.execution.rows_read.fetch_add(rows, Relaxed);
        if before < WORTH_ORDERING && before + rows >= WORTH_ORDERING {
            self.execution.lacking.iter().for_each(|it| self.execution.tables.lacks(it));
        }
    }

    fn without_outer_rows(self, filter: &Expr) -> SqlResult<Expr> {
        let (mut filter, mut outcome) = (filter.clone(), Ok(()));
        filter.visit_mut(&mut |node| {
            if outcome.is_ok() && matches!(node, Expr::Outer { .. }) {
                outcome = self.eval(node, &[]).map(|value| *node = Expr::Const(value));
            }
        });
        outcome.map(|()| filter)
    }

    /// The distinct keys that `parts` spell. Null equals nothing, so a key with one is left out.
    fn keys(self, parts: &[Part], probe: &[Row]) -> SqlResult<BTreeSet<Vec<u8>>> {
        let (mut count, mut fixed) = (1, Vec::with_capacity(parts.len()));
        for part in parts {
            let value = match part {
                Part::One(expr) | Part::AnyOf(expr) => self.eval(expr, &[])?,
                Part::Probe(_) => Value::Null,
            };
            count = match part {
                Part::One(_) => count,
                Part::AnyOf(_) => value.as_array().map_or(0, <[Value]>::len),
                Part::Probe(_) => probe.len(),
            };
            fixed.push(value);
        }
        let key = |nth: usize| {
            let values = parts.iter().zip(&fixed).map(move |(part, fixed)| match (part, fixed) {
                (Part::Probe(component), _) => &probe[nth][*component],
                (Part::AnyOf(_), Value::Array(list)) => &list[nth],
                _ => fixed,
            });
            values.clone().all(|value| !value.is_null()).then(|| key::encode(values))
        };
        let mut charge = self.statement().budget.charge();
        let charged = |key: Vec<u8>| charge.add(size_of::<KeyRange>() + key.len()).map(|()| key);
        (0..count).filter_map(key).map(charged).collect()
    }

    /// With an empty key.
    fn first_range(self, access: &Access, bounds: &Bounds) -> KeyRange {
        let order = access.path.order(&access.table);
        let (after, through) = bounds.places(&order, &|expr| self.eval(expr, &[]).ok());
        // One more than is wanted, so that a short range is seen to end.
        let limit = access.rows.map_or(BATCH_ROWS, |rows| rows.clamp(1, BATCH_ROWS) + 1);
        KeyRange { after, through, limit, ..KeyRange::all(Default::default()) }
    }
}

/// The selected rows among those whose primary keys are in `found`, from its column `start`.
pub(super) fn by_key<'a>(
    tables: &'a dyn Tables,
    selection: Selection,
    found: Batches<'a>,
    start: usize,
) -> Batches<'a> {
    let through = Through::Key(KeyOrder::whole(&selection.table));
    let rows = move |found: Vec<Row>| {
        let keys = found.iter().map(|row| key::encode(&row[start..]));
        batches(Ranges::new(tables, selection.clone(), through, keys))
    };
    found.map_ok(rows).try_flatten().boxed()
}
