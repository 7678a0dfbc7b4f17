//! Keeps the epoch of a transaction or a long query readable after the shards have forgotten it, or have split.
//!
//! Most end long before that, and cost nothing. For any other, the tables are [frozen](Frozen).
//! Indexes are not, so a query reads frozen tables only once it has failed without them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use tokio::time::{Instant, sleep_until};
use tributary_epoch::Epoch;
use tributary_schema::{Blob, Catalog, Ordering, Rel, SourceId, Table, TableId};
use tributary_shard::{KeyRange, Purpose, ReadError};
use tributary_value::{Row, SqlError, SqlResult, key, meter};

use super::stored::exposed_stream;
use super::{Batches, Frozen, KeyOrder, Listed, Page, Pages, Selection, Stored, Tables};
use crate::plan::IndexOrder;
use crate::{Context, Engine};

/// A snapshot is frozen at this age, which is a fraction of what the shards remember.
const FROZEN_AFTER: Duration = Duration::from_secs(1);
/// A query that reads by key this often may be one of many steps. Most make fewer, and need no timer.
const MANY_READS: u32 = 8;

pub(crate) struct Lasting {
    engine: Engine,
    epoch: Epoch,
    catalog: Arc<Catalog>,
    /// Those of one query. A transaction may read any.
    tables: Option<Vec<TableId>>,
    frozen: OnceLock<Arc<Frozen>>,
}

/// Has one query's epoch last, once the query shows that it may take long.
pub(crate) struct Lingering<'a> {
    rel: &'a Rel,
    /// Of its statement. One that has had to start again is frozen the sooner.
    began: Instant,
    reads: AtomicU32,
    lasting: OnceLock<Arc<Lasting>>,
}

/// Whether a statement that began to read at that time has failed only for taking long, and so would again.
pub(crate) fn has_outlasted(error: &SqlError, began: Instant) -> bool {
    began.elapsed() > FROZEN_AFTER && *error == ReadError::TooOld.into()
}

impl<'a> Lingering<'a> {
    pub fn new(rel: &'a Rel, context: &Context<'_>) -> Self {
        Self { rel, began: context.deadline.began(), reads: 0.into(), lasting: OnceLock::new() }
    }

    pub(super) fn note_lookup(&self, stored: &Stored) {
        if self.reads.fetch_add(1, Relaxed) == MANY_READS {
            self.note_scan(stored);
        }
    }

    pub(super) fn note_scan(&self, &Stored { engine, catalog, epoch, .. }: &Stored) {
        self.lasting.get_or_init(|| {
            let mut tables = self.rel.tables();
            let uniques =
                tables.iter().flat_map(|id| catalog.tables.get(id)).flat_map(|it| &it.uniques);
            tables.extend(Vec::from_iter(uniques.map(|it| it.claims)));
            Lasting::until(engine, epoch, Some(tables), self.began + FROZEN_AFTER)
        });
    }

    /// The tables with which the query can start again at its epoch, if it has failed because that is forgotten.
    pub async fn rescue(&self, error: &SqlError) -> Option<&Frozen> {
        let frozen = self.lasting.get()?.frozen.get()?;
        let is_saved = *error == ReadError::TooOld.into() && frozen.snapshot().await.is_ok();
        is_saved.then_some(frozen)
    }
}

impl Lasting {
    /// For a snapshot that has just been taken.
    pub fn new(engine: &Engine, epoch: Epoch) -> Arc<Self> {
        Self::until(engine, epoch, None, Instant::now() + FROZEN_AFTER)
    }

    /// It is frozen when that is `due`, unless it has been dropped.
    fn until(
        engine: &Engine,
        epoch: Epoch,
        tables: Option<Vec<TableId>>,
        due: Instant,
    ) -> Arc<Self> {
        let (catalog, frozen) = (engine.cluster().catalog(), OnceLock::new());
        let lasting = Arc::new(Self { engine: engine.clone(), epoch, catalog, tables, frozen });
        let weak = Arc::downgrade(&lasting);
        engine.host().spawn(async move {
            sleep_until(due).await;
            if let Some(lasting) = weak.upgrade() {
                // A read that needs it tries again, and says why it cannot be had.
                _ = lasting.freeze().snapshot().await;
            }
        });
        lasting
    }

    pub fn freeze(&self) -> &Arc<Frozen> {
        self.frozen.get_or_init(|| {
            let (tables, purpose) = match &self.tables {
                Some(tables) => (tables.clone(), Purpose::Query),
                None => (self.catalog.tables.keys().copied().collect(), Purpose::Transaction),
            };
            Frozen::unasked(&self.engine, self.epoch, tables, purpose).into()
        })
    }

    /// If the replicas hold it.
    pub fn held(&self) -> Option<Arc<Frozen>> {
        self.frozen.get().filter(|it| it.is_held()).cloned()
    }
}

/// Frozen tables alone.
pub(crate) struct Outlasted<'a> {
    pub frozen: &'a Frozen,
    /// For estimates.
    pub newest: Stored<'a>,
}

impl Outlasted<'_> {
    fn rows(&self, selection: Selection, keys: Option<BTreeSet<Bytes>>) -> Batches<'_> {
        match self.frozen.has(selection.table.id) {
            true => exposed_stream(self.frozen.scan(selection, keys)),
            false => stream::iter([Err(ReadError::TooOld.into())]).boxed(),
        }
    }
}

impl Tables for Outlasted<'_> {
    fn scan(&self, selection: Selection) -> Batches<'_> {
        self.rows(selection, None)
    }

    /// It reads all the rows under the ranges' keys, and keeps the first of each range.
    fn lookup<'a>(
        &'a self,
        selection: &'a Selection,
        order: KeyOrder,
        ranges: &'a [KeyRange],
    ) -> Pages<'a> {
        let pages = async move {
            self.newest.check_is_not_being_mended(&selection.table)?;
            let (table, mut by_key) = (&selection.table, BTreeMap::<Bytes, Vec<usize>>::new());
            for (at, range) in ranges.iter().enumerate() {
                by_key.entry(Bytes::copy_from_slice(&range.key)).or_default().push(at);
            }
            let keys = (order.prefix > 0).then(|| by_key.keys().cloned().collect());
            let mut batches = self.rows(selection.clone(), keys);
            let mut kept = vec![(BTreeMap::<Vec<u8>, Row>::new(), false); ranges.len()];
            while let Some(rows) = batches.try_next().await? {
                for row in rows {
                    meter::spend(0)?;
                    let key = key::encode(table.key[..order.prefix].iter().map(|at| &row[*at]));
                    let place = order.place(table, &row);
                    for &at in by_key.get(&key[..]).into_iter().flatten() {
                        let (KeyRange { after, through, limit, .. }, (first, has_more)) =
                            (&ranges[at], &mut kept[at]);
                        if after.as_ref().is_none_or(|it| place[..] > it[..])
                            && through.as_ref().is_none_or(|it| place[..] <= it[..])
                        {
                            first.insert(place.clone(), row.clone());
                            *has_more |=
                                first.len() > (*limit).max(1) && first.pop_last().is_some();
                        }
                    }
                }
            }
            let page = |(first, has_more): (BTreeMap<Vec<u8>, Row>, bool)| {
                let boundary =
                    first.keys().next_back().filter(|_| has_more).map(|it| Blob::from(it.clone()));
                Page { rows: first.into_values().collect(), boundary }
            };
            Ok(kept.into_iter().map(page).collect())
        };
        pages.boxed()
    }

    fn size<'a>(&'a self, table: &'a Arc<Table>) -> BoxFuture<'a, SqlResult<usize>> {
        let epoch = self.newest.engine.cluster().newest();
        async move { Stored { epoch, ..self.newest }.size(table).await }.boxed()
    }

    fn has_index(&self, _: SourceId) -> bool {
        false
    }

    fn lacks(&self, _: &IndexOrder) {}

    fn search(&self, _: &Selection, _: (SourceId, &Ordering), _: &[KeyRange]) -> Pages<'_, Listed> {
        future::err(ReadError::TooOld.into()).boxed()
    }
}
