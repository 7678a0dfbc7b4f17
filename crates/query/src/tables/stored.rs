//! The tables as the shards hold them at one epoch.
//!
//! A selection becomes a definition placed in its table, so the shard filters and projects. A
//! filter that is large, or that a replica finds costly, is evaluated here instead: replicas serve
//! everyone, and only this node knows when the statement times out or is cancelled.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use tokio::time::timeout;
use tributary_epoch::Epoch;
use tributary_host::{Counter, Metrics};
use tributary_schema::{
    BEING_MENDED, Catalog, Definition, Entry, Input, Ordering, SortKey, SourceId, SourceKind,
    Table, Window,
};
use tributary_shard::{KeyRange, ReadClass, ReadError};
use tributary_value::{Expr, Row, Scope, SqlError, SqlResult, SqlState, Value, meter, panics, row};

use super::{Batches, Frozen, KeyOrder, Lingering, Listed, Page, Pages, Selection, Tables};
use crate::Engine;
use crate::plan::IndexOrder;

/// A larger filter is not sent to the shards.
const MOST_FILTER_BYTES: usize = 256 << 10;
/// How long a shard may take to find that it cannot catch an index up, and to ask for a spare.
const SPARE_PATIENCE: Duration = Duration::from_secs(1);
/// That of a scan.
const ORDER: KeyOrder = KeyOrder { prefix: 0, descending: false };

pub(crate) struct Stored<'a> {
    pub engine: &'a Engine,
    pub catalog: &'a Catalog,
    pub epoch: Epoch,
    /// Whether a scan reads each page at the newest epoch instead, so that it never grows too old.
    pub drifting: bool,
    /// At the same epoch. Scans of its tables read these instead, and so never grow too old either.
    pub frozen: Option<&'a Frozen>,
    /// If reads may go on at a later epoch.
    pub later: Option<&'a Later>,
    /// If its reader can start again with frozen tables.
    pub lingering: Option<&'a Lingering<'a>>,
}

/// The epoch that reads have moved on to, if any: that of a lock, or a newer one than the shards have
/// forgotten. It is for looking up duplicates, parents and children, which PostgreSQL too takes as they
/// are by then. The session must be raised to it.
#[derive(Default)]
pub(crate) struct Later(AtomicU64);

impl Later {
    pub fn or(&self, first: Epoch) -> Epoch {
        first.max(Epoch(self.0.load(Relaxed)))
    }

    pub fn raise(&self, epoch: Epoch) {
        self.0.fetch_max(epoch.0, Relaxed);
    }
}

pub(crate) struct ReadCounters {
    scans: Counter,
    rows: Counter,
}

impl ReadCounters {
    pub fn new(metrics: &Metrics) -> Self {
        Self {
            scans: metrics.counter(
                "tributary_uncached_scans_total",
                "Scans of a whole table that this node began.",
            ),
            rows: metrics.counter(
                "tributary_uncached_rows_total",
                "Rows and index entries that this node's statements got by key.",
            ),
        }
    }
}

impl Stored<'_> {
    /// Whether its scans may take any time, which a walk through an index may not.
    fn outlasts_epochs(&self) -> bool {
        self.drifting || self.frozen.is_some()
    }

    pub(super) fn check_is_not_being_mended(&self, table: &Table) -> SqlResult<()> {
        if self.catalog.is_being_mended(table.id) {
            Err(SqlError::refused(BEING_MENDED))
        } else {
            Ok(())
        }
    }

    fn count(&self, windows: &[Window]) {
        self.lingering.inspect(|it| it.note_lookup(self));
        self.engine
            .read_counters()
            .rows
            .add(windows.iter().map(|it| it.entries.len() as u64).sum());
    }

    fn current(&self) -> Epoch {
        self.later.map_or(self.epoch, |later| later.or(self.epoch))
    }

    async fn lookup_table(
        &self,
        definition: &Arc<Definition>,
        ranges: &[KeyRange],
    ) -> Result<Vec<Window>, ReadError> {
        let epoch = self.current();
        let answer = self.engine.shards().lookup_table(definition, epoch, ranges).await;
        let (Err(ReadError::TooOld), Some(later)) = (&answer, self.later) else { return answer };
        let newest = self.engine.cluster().newest();
        if newest <= epoch || !self.engine.cluster().describes(self.catalog.version, newest) {
            return answer;
        }
        later.raise(newest);
        Box::pin(self.engine.shards().lookup_table(definition, newest, ranges)).await
    }
}

impl Selection {
    fn definition(&self, order: KeyOrder) -> Arc<Definition> {
        let key = &self.table.key[..order.prefix];
        let sort_key = |(column, direction)| SortKey { expr: Expr::Column(column), direction };
        Arc::new(Definition {
            base: Input::Table { table: self.table.id, width: self.width },
            attachments: Vec::new(),
            filter: self.filter.clone(),
            key: key.iter().copied().map(Expr::Column).collect(),
            order: order.columns(&self.table).into_iter().map(sort_key).collect(),
            columns: self.columns.iter().copied().map(Expr::Column).collect(),
            tally: None,
            kind: SourceKind::Table,
        })
    }

    fn is_fit_to_send(&self) -> bool {
        self.filter.as_ref().is_none_or(|filter| filter.weight() <= MOST_FILTER_BYTES)
    }

    fn was_too_costly<T>(&self, answer: &Result<T, ReadError>) -> bool {
        let too_costly = SqlState::PROGRAM_LIMIT_EXCEEDED;
        self.filter.is_some() && matches!(answer, Err(ReadError::Sql(it)) if it.state == too_costly)
    }

    /// Takes the filter out, and adds the columns that it needs.
    fn take_filter(&mut self) -> Option<Expr> {
        self.columns.extend(self.filter.iter().flat_map(Expr::columns));
        self.filter.take()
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

pub(super) async fn passing(rows: Vec<Row>, filter: Option<&Expr>) -> SqlResult<Vec<Row>> {
    let Some(filter) = filter else { return Ok(rows) };
    let mut passed = Vec::new();
    for row in rows {
        passed.extend(filter.holds(&row, &Scope::default())?.then_some(row));
        if meter::is_turn_over() {
            tokio::task::yield_now().await;
        }
    }
    Ok(passed)
}

/// A row can be dozens of times larger than its entry, and slow to make. So the statement's memory and time
/// are looked at for each, and this must not be [`exposed`].
fn pages<T>(
    windows: Vec<Window>,
    decode: impl Fn(&Entry) -> SqlResult<T>,
) -> SqlResult<Vec<Page<T>>> {
    let page = |Window { entries, boundary }| {
        let rows = entries.iter().map(|entry| meter::spend(0).and_then(|()| decode(entry)));
        Ok(Page { rows: rows.collect::<SqlResult<_>>()?, boundary })
    };
    windows.into_iter().map(page).collect()
}

/// The shards' client changes what the whole node shares, so a panic in it must not be contained.
fn exposed<F: Future>(mut call: Pin<&mut F>) -> impl Future<Output = F::Output> {
    poll_fn(move |context| panics::expose(|| call.as_mut().poll(context)))
}

pub(super) fn exposed_stream(mut batches: Batches<'_>) -> Batches<'_> {
    stream::poll_fn(move |context| panics::expose(|| batches.poll_next_unpin(context))).boxed()
}

impl Tables for Stored<'_> {
    fn scan(&self, mut selection: Selection) -> Batches<'_> {
        self.engine.read_counters().scans.increment();
        if let Some(frozen) = self.frozen.filter(|frozen| frozen.has(selection.table.id)) {
            return exposed_stream(frozen.scan(selection, None));
        }
        self.lingering.inspect(|it| it.note_scan(self));
        let kept = if selection.is_fit_to_send() { None } else { selection.take_filter() };
        let state = (
            self.engine.shards().scan(selection.definition(ORDER), self.current()),
            selection,
            kept,
        );
        let batches =
            stream::try_unfold(state, move |(mut scan, mut selection, mut kept)| async move {
                if self.drifting {
                    scan.continue_at(self.epoch.max(self.engine.cluster().newest()));
                }
                let mut page = scan.next_page().await;
                if selection.was_too_costly(&page) {
                    kept = selection.take_filter();
                    scan.redefine(selection.definition(ORDER));
                    page = scan.next_page().await;
                }
                let Some(page) = page? else { return Ok(None) };
                let rows =
                    page.iter().map(|entry| selection.decode(entry)).collect::<SqlResult<_>>()?;
                Ok(Some((passing(rows, kept.as_ref()).await?, (scan, selection, kept))))
            });
        exposed_stream(batches.boxed())
    }

    fn lookup<'a>(
        &'a self,
        selection: &'a Selection,
        order: KeyOrder,
        ranges: &'a [KeyRange],
    ) -> Pages<'a> {
        let pages = async move {
            self.check_is_not_being_mended(&selection.table)?;
            let ask = async |selection: &Selection| {
                let definition = selection.definition(order);
                exposed(pin!(self.lookup_table(&definition, ranges)))
                    .await
                    .inspect(|windows| self.count(windows))
            };
            if selection.is_fit_to_send() {
                let windows = ask(selection).await;
                if !selection.was_too_costly(&windows) {
                    return pages(windows?, |entry| selection.decode(&entry.row));
                }
            }
            let mut selection = selection.clone();
            let kept = selection.take_filter();
            let mut pages =
                pages(Box::pin(ask(&selection)).await?, |it| selection.decode(&it.row))?;
            for page in &mut pages {
                page.rows = passing(std::mem::take(&mut page.rows), kept.as_ref()).await?;
            }
            Ok(pages)
        };
        pages.boxed()
    }

    fn has_index(&self, source: SourceId) -> bool {
        let is_keyed =
            self.catalog.sources.get(&source).is_none_or(|it| !it.definition.key.is_empty());
        (is_keyed || !self.outlasts_epochs())
            && self
                .engine
                .cluster()
                .schema()
                .published(&[source])
                .is_some_and(|from| from <= self.epoch)
    }

    fn lacks(&self, ordering: &IndexOrder) {
        if !self.outlasts_epochs() {
            panics::expose(|| self.engine.request(ordering));
        }
    }

    fn size<'a>(&'a self, table: &'a Arc<Table>) -> BoxFuture<'a, SqlResult<usize>> {
        let selection = Selection { columns: [].into(), ..Selection::whole(table) };
        let scan = self.engine.shards().scan(selection.definition(ORDER), self.current());
        async move { Ok(exposed(pin!(scan.estimate())).await?) }.boxed()
    }

    fn search<'a>(
        &'a self,
        _: &Selection,
        index: (SourceId, &'a Ordering),
        ranges: &'a [KeyRange],
    ) -> Pages<'a, Listed> {
        let pages = async move {
            let source = self.catalog.sources.get(&index.0).ok_or(ReadError::Gone)?;
            let windows = pin!(async {
                let (shards, epoch) = (self.engine.shards(), self.current());
                match (index.1.key, ranges) {
                    (None, [range]) => {
                        Box::pin(shards.first_of(source, epoch, range)).await.map(|it| vec![it])
                    }
                    _ => shards.lookup(source, epoch, ranges, ReadClass::Uncached).await,
                }
            });
            let windows = exposed(windows).await.inspect(|windows| self.count(windows));
            if matches!(windows, Err(ReadError::Untold)) {
                // It was only a cache's when a write was too much for it. The table is about to get
                // another, and with a new catalog the statement starts again.
                let mut schema = self.engine.cluster().watch_schema();
                let changed = schema.wait_for(|it| it.catalog.version != self.catalog.version);
                _ = Box::pin(timeout(SPARE_PATIENCE, changed)).await;
            }
            pages(windows?, |entry| Ok((entry.place.clone(), row::decode(&entry.row)?)))
        };
        pages.boxed()
    }
}
