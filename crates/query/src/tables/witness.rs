//! Turns reads of the stored tables into guards, which a commit checks under its locks.
//!
//! A row that was read is *pinned*: it must still be selected and read the same. Against phantoms,
//! what was searched must also hold no further selected row.
//!
//! Invariant: unless the evidence has overflowed, every read would give the same answer in any
//! state in which its guards hold.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tributary_schema::Blob;
use tributary_schema::{Ordering, SourceId, Table};
use tributary_shard::{KeyRange, Op};
use tributary_value::{Comparison, Expr, Row, SqlResult, Value, key};

use super::{Batches, Guards, KeyOrder, Listed, Page, Pages, Selection, Tables, guard};
use crate::plan::IndexOrder;
use crate::scalar::{conjoin, is_value, pick};

/// A commit checks each of them while it holds its locks.
const MAX_GUARDS: usize = 10_000;
/// A scan's guard names each row that it saw, and a shard tests every selected row against that.
const MAX_SCANNED_ROWS: usize = 1_000;

#[derive(Default)]
pub(crate) struct Evidence {
    guards: Guards,
    overflowed: bool,
}

impl Evidence {
    /// `None` if too much was read to check it.
    pub fn guards(&self) -> Option<&[Op]> {
        (!self.overflowed).then_some(&self.guards.ops)
    }

    pub fn absorb(&mut self, other: Evidence) {
        if other.overflowed { self.overflow() } else { self.record(other.guards.ops) }
    }

    pub fn record(&mut self, guards: impl IntoIterator<Item = Op>) {
        if self.overflowed
            || guards.into_iter().any(|guard| self.guards.push(guard).is_err())
            || self.guards.ops.len() > MAX_GUARDS
        {
            self.overflow();
        }
    }

    fn overflow(&mut self) {
        *self = Self { guards: Guards::default(), overflowed: true };
    }
}

pub(crate) struct Witness<'a> {
    base: &'a dyn Tables,
    /// Whether new rows matter too.
    phantoms: bool,
    evidence: Mutex<&'a mut Evidence>,
    /// Where pages have ended. A range that starts anywhere else starts where its filter does.
    boundaries: Mutex<BTreeSet<Blob>>,
}

impl<'a> Witness<'a> {
    pub fn new(base: &'a dyn Tables, phantoms: bool, evidence: &'a mut Evidence) -> Self {
        Self { base, phantoms, evidence: Mutex::new(evidence), boundaries: Mutex::default() }
    }

    fn pin(&self, selection: &Selection, rows: &[Row]) {
        self.evidence.lock().record(rows.iter().map(|row| selection.pin(row)));
    }

    /// A filter that fails tells the client something of a row that never came back. This is what to read in its place.
    fn behind_failure<T>(&self, selection: &Selection, read: &SqlResult<T>) -> Option<Selection> {
        let has_failed = read.as_ref().is_err_and(|error| error.state.0.starts_with(b"22"));
        let filter = selection.filter.as_ref().filter(|_| has_failed && self.phantoms)?;
        Some(Selection { filter: None, columns: filter.columns(), ..selection.clone() })
    }

    /// Guards the number of selected rows in the stretch of `range` that `page` covers.
    fn count(
        &self,
        (selection, order): (&Selection, KeyOrder),
        range: &KeyRange,
        page: &Page,
    ) -> SqlResult<()> {
        let table = &selection.table;
        if order.prefix == table.key.len() && !page.rows.is_empty() {
            return Ok(());
        }
        let mut boundaries = self.boundaries.lock();
        let mut terms: Vec<Expr> = selection.filter.iter().cloned().collect();
        if let Some(after) = range.after.as_ref().filter(|after| boundaries.contains(*after)) {
            terms.push(follows(table, order, after)?);
        }
        if let Some(boundary) = &page.boundary {
            terms.push(Expr::Not(Box::new(follows(table, order, boundary)?)));
            boundaries.insert(boundary.clone());
        }
        let count = page.rows.len() as u64;
        self.evidence.lock().record([guard(
            table,
            key::decode(&range.key)?,
            conjoin(terms),
            count,
        )]);
        Ok(())
    }

    /// Guards that no shard has a selected row other than those with the keys `seen`.
    fn exclude_others(&self, selection: &Selection, seen: &[Row]) {
        if seen.len() > MAX_SCANNED_ROWS {
            return self.evidence.lock().overflow();
        }
        let table = &selection.table;
        let is_row = |key: &Row| Expr::all(table.key.iter().zip(key).map(|(c, v)| is_value(*c, v)));
        let unseen = Expr::Not(Box::new(Expr::Or(seen.iter().map(is_row).collect())));
        let filter = conjoin(selection.filter.clone().into_iter().chain([unseen]));
        self.evidence.lock().record([guard(table, Vec::new(), filter, 0)]);
    }
}

/// Holds for the rows that come after `place`.
fn follows(table: &Table, order: KeyOrder, place: &[u8]) -> SqlResult<Expr> {
    let comparison = if order.descending { Comparison::Lt } else { Comparison::Gt };
    let place: Vec<(&usize, Value)> =
        table.key[order.prefix..].iter().zip(key::decode(place)?).collect();
    Ok(place.into_iter().rev().fold(Expr::FALSE, |later, (&column, value)| {
        let tied = Expr::And(vec![is_value(column, &value), later]);
        Expr::Or(vec![Expr::compare(comparison, Expr::Column(column), Expr::Const(value)), tied])
    }))
}

impl Tables for Witness<'_> {
    fn scan(&self, selection: Selection) -> Batches<'_> {
        let selection = selection.with_key();
        let state = (self.base.scan(selection.clone()), selection, Vec::new());
        // A scan that is abandoned needs only its pins: its rows could have come first anyway.
        let batches =
            stream::try_unfold(state, move |(mut scan, selection, mut seen)| async move {
                let next = scan.try_next().await;
                if let Some(unfiltered) = self.behind_failure(&selection, &next) {
                    let mut all = self.scan(unfiltered);
                    while all.try_next().await?.is_some() && !self.evidence.lock().overflowed {}
                }
                let Some(rows) = next? else {
                    if self.phantoms {
                        self.exclude_others(&selection, &seen);
                    }
                    return Ok(None);
                };
                self.pin(&selection, &rows);
                if seen.len() <= MAX_SCANNED_ROWS {
                    seen.extend(rows.iter().map(|row| pick(row, &selection.table.key)));
                }
                Ok(Some((rows, (scan, selection, seen))))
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
            let selection = selection.with_key();
            let pages = self.base.lookup(&selection, order, ranges).await;
            if let Some(unfiltered) = self.behind_failure(&selection, &pages) {
                let whole = |range: &KeyRange| KeyRange { limit: MAX_GUARDS + 1, ..range.clone() };
                self.lookup(&unfiltered, order, &Vec::from_iter(ranges.iter().map(whole))).await?;
            }
            let pages = pages?;
            for (range, page) in ranges.iter().zip(&pages) {
                self.pin(&selection, &page.rows);
                if self.phantoms {
                    self.count((&selection, order), range, page)?;
                }
            }
            Ok(pages)
        }
        .boxed()
    }

    /// An index lags its table, so a commit could not check it. Its check is a scan in any case.
    fn has_index(&self, source: SourceId) -> bool {
        !self.phantoms && self.base.has_index(source)
    }

    fn size<'a>(&'a self, table: &'a Arc<Table>) -> BoxFuture<'a, SqlResult<usize>> {
        self.base.size(table)
    }

    fn lacks(&self, ordering: &IndexOrder) {
        if !self.phantoms {
            self.base.lacks(ordering)
        }
    }

    fn search<'a>(
        &'a self,
        selection: &'a Selection,
        index: (SourceId, &'a Ordering),
        ranges: &'a [KeyRange],
    ) -> Pages<'a, Listed> {
        self.base.search(selection, index, ranges)
    }
}
