//! Spares the workers of a queue from sorting every waiting job to find the next, where no index has the order.
//!
//! A node keeps the keys of the first rows of such a query, and asks the shards only which rows have been
//! written since. All that it returns is read afresh, at the statement's epoch. A list may be dropped at any time.
//!
//! Invariant: at its epoch, a list has every row that passes its filter and sorts no later than its cutoff.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tributary_epoch::Epoch;
use tributary_schema::{Rel, SortKey, TableId};
use tributary_value::{Expr, Row, SqlResult, Value};

use super::{Operator, fetch_selected, write_key};
use crate::locks::Locking;
use crate::plan::Access;
use crate::scalar::{conjoin, conjuncts, is_correlated};
use crate::tables::{Selection, encoded_key};

/// How many lists a node keeps, and how many rows each is filled with.
const MOST_LISTS: usize = 32;
const LIST_ROWS: usize = 2048;
/// With the above, this bounds them all to about 32 MiB.
const LIST_BYTES: usize = 1 << 20;

/// The last that was used comes first.
#[derive(Default)]
pub(crate) struct Shortlists(Mutex<VecDeque<(Queue, Arc<tokio::sync::Mutex<List>>)>>);

#[derive(Clone, PartialEq)]
struct Queue {
    table: (TableId, u32),
    filter: Option<Expr>,
    by: Vec<SortKey>,
}

/// A row's sort key and then its primary key, so that no two tie.
type Place = Vec<u8>;

#[derive(Default)]
struct List {
    /// `None` until it is filled.
    epoch: Option<Epoch>,
    keys: BTreeMap<Place, Vec<u8>>,
    /// `None` if it has all rows.
    cutoff: Option<Place>,
}

impl Shortlists {
    fn of(&self, queue: &Queue) -> Arc<tokio::sync::Mutex<List>> {
        let mut lists = self.0.lock();
        let known = lists.iter().position(|(it, _)| it == queue).and_then(|at| lists.remove(at));
        lists.push_front(known.unwrap_or_else(|| (queue.clone(), Arc::default())));
        lists.truncate(MOST_LISTS);
        lists[0].1.clone()
    }
}

impl List {
    /// Drops its last rows until it fits.
    fn trim(&mut self) {
        let mut bytes = 0;
        let sizes = self.keys.iter().map(|(place, key)| place.len() + key.len());
        let fitting = sizes.take(LIST_ROWS).take_while(|size| {
            bytes += size;
            bytes <= LIST_BYTES
        });
        let fitting = fitting.count();
        while self.keys.len() > fitting {
            self.keys.pop_last();
            self.cutoff = Some(self.keys.keys().next_back().cloned().unwrap_or_default());
        }
    }

    /// Moves on to `epoch`, where these are the places of all rows that were `touched` after `since`.
    fn advance(
        &mut self,
        (since, epoch): (Epoch, Epoch),
        touched: BTreeMap<Vec<u8>, Option<Place>>,
    ) {
        if self.epoch.is_none_or(|own| own < since || own >= epoch) {
            return;
        }
        self.epoch = Some(epoch);
        self.keys.retain(|_, key| !touched.contains_key(key));
        let places = touched.into_iter().filter_map(|(key, place)| Some((place?, key)));
        self.keys.extend(places.filter(|(place, _)| is_within(place, &self.cutoff)));
        self.trim();
    }
}

fn is_within(place: &Place, cutoff: &Option<Place>) -> bool {
    cutoff.as_ref().is_none_or(|cutoff| place <= cutoff)
}

/// Such as `run_at <= now()`, which is another condition at each call.
fn has_a_time(term: &Expr) -> bool {
    term.contains(&|node| matches!(node, Expr::Const(Value::Timestamp(_))))
}

impl Operator<'_, '_> {
    /// About the first `count` rows of `access` in the order `by`, and whether those are all. `None` if a list
    /// cannot tell. The tables must be just as the shards have them.
    pub(super) async fn shortlisted(
        self,
        locking: &Locking<'_>,
        (access, by): (&Access, &[SortKey]),
        count: usize,
    ) -> SqlResult<Option<(Vec<Row>, bool)>> {
        let mut expressions = by.iter().map(|key| &key.expr).chain(&access.filter);
        if count > LIST_ROWS / 2
            || expressions.any(|it| is_correlated(it) || !it.is_deterministic())
        {
            return Ok(None);
        }
        let (timed, steady): (Vec<_>, Vec<_>) =
            access.filter.iter().flat_map(conjuncts).partition(has_a_time);
        let table = (access.table.id, access.table.revision);
        let queue = Queue { table, filter: conjoin(steady), by: by.to_vec() };
        let list = locking.engine.shortlists().of(&queue);
        let Some((mut rows, bound)) =
            self.listed_rows(locking, (access, &queue), &list, count).await?
        else {
            list.lock().await.epoch = None;
            return Ok(None);
        };
        let (timed, mut head) = (Expr::all(timed), Vec::new());
        rows.retain(|place, _| is_within(place, &bound));
        for mut row in rows.into_values() {
            if self.holds(&timed, &row)? {
                let unwanted =
                    row.iter_mut().enumerate().filter(|(at, _)| !access.columns.contains(at));
                unwanted.for_each(|(_, value)| *value = Value::Null);
                head.push(row);
            }
        }
        Ok(Some((head, bound.is_none())))
    }

    /// Some rows of `queue` at the statement's epoch, which include all through the place that is returned.
    async fn listed_rows(
        self,
        locking: &Locking<'_>,
        (access, queue): (&Access, &Queue),
        list: &tokio::sync::Mutex<List>,
        count: usize,
    ) -> SqlResult<Option<(BTreeMap<Place, Row>, Option<Place>)>> {
        let (table, epoch, mut known) = (&access.table, locking.found_at, list.lock().await);
        if known.epoch.is_none() || known.cutoff.is_some() && known.keys.len() < count {
            // Without its conditions on time, the filter may meet rows that it fails on.
            let Ok(filled) = self.fill(access, queue, epoch).await else { return Ok(None) };
            *known = filled;
        }
        let (listed, mut keys) = (known.epoch.unwrap_or(epoch), BTreeSet::new());
        keys.extend(known.keys.values().take(count).cloned());
        let bound = known.keys.keys().nth(count - 1).or(known.cutoff.as_ref()).cloned();
        drop(known);

        let span = (listed.min(epoch), listed.max(epoch));
        let mut touched = BTreeMap::new();
        if listed != epoch {
            let Ok(written) = locking.engine.shards().touched(table.id, span).await else {
                return Ok(None);
            };
            touched.extend(written.into_iter().map(|key| (key.to_vec(), None)));
        }
        keys.extend(touched.keys().cloned());
        let read =
            queue.by.iter().map(|key| &key.expr).chain(&access.filter).flat_map(Expr::columns);
        let columns = read.chain(access.columns.iter().chain(&table.key).copied()).collect();
        let selection = Selection {
            table: table.clone(),
            width: access.width,
            filter: queue.filter.clone(),
            columns,
        };
        let keys = Vec::from_iter(keys);
        let Ok(found) = fetch_selected(self.execution.tables, &selection, &keys).await else {
            return Ok(None);
        };
        let mut rows = BTreeMap::new();
        for (key, row) in keys.into_iter().zip(found) {
            let Some(row) = row else { continue };
            let Ok(place) = self.place(queue, &row, &key) else { return Ok(None) };
            touched.entry(key).and_modify(|it| *it = Some(place.clone()));
            rows.insert(place, row);
        }
        list.lock().await.advance((span.0, epoch), touched);
        Ok(Some((rows, bound)))
    }

    async fn fill(self, access: &Access, queue: &Queue, epoch: Epoch) -> SqlResult<List> {
        let Access { table, width, .. } = access;
        let condition = queue.filter.clone().unwrap_or(Expr::TRUE);
        let input = Box::new(Rel::Filter {
            input: Rel::Table { table: table.id, width: *width }.into(),
            condition,
        });
        let ties = table
            .key
            .iter()
            .map(|at| SortKey { expr: Expr::Column(*at), direction: Default::default() });
        let by: Vec<_> = queue.by.iter().cloned().chain(ties).collect();
        let needed: BTreeSet<_> = by.iter().flat_map(|key| key.expr.columns()).collect();
        let column = |at| if needed.contains(&at) { Expr::Column(at) } else { Expr::NULL };
        let limit = Some(Expr::Const(Value::Int(LIST_ROWS as i64 + 1)));
        let first = Rel::Limit { input: Rel::Sort { input, by }.into(), limit, offset: None };
        let rel = Rel::Project { input: first.into(), columns: (0..*width).map(column).collect() };
        let mut list = List { epoch: Some(epoch), ..List::default() };
        for row in Box::pin(self.statement().query(&rel, &[], self.execution.tables)).await? {
            let key = encoded_key(table, &row);
            list.keys.insert(self.place(queue, &row, &key)?, key);
        }
        list.trim();
        Ok(list)
    }

    fn place(self, queue: &Queue, row: &[Value], key: &[u8]) -> SqlResult<Place> {
        let mut place = Place::new();
        for SortKey { expr, direction } in &queue.by {
            write_key(&mut place, &self.eval(expr, row)?, *direction)?;
        }
        place.extend_from_slice(key);
        Ok(place)
    }
}
