//! Keeps a transaction's snapshot readable after the shards have forgotten its epoch, or have split.
//!
//! Most transactions end long before that, and cost nothing. For any other, every table is [frozen](Frozen).
//! Indexes are not, so a query reads frozen tables only once it has failed without them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use tributary_epoch::Epoch;
use tributary_schema::{Blob, Catalog, Ordering, SourceId, Table};
use tributary_shard::{KeyRange, ReadError};
use tributary_value::{Row, SqlResult, key, meter};

use super::stored::exposed_stream;
use super::{Batches, Frozen, KeyOrder, Listed, Page, Pages, Selection, Stored, Tables};
use crate::Engine;
use crate::plan::IndexOrder;

/// A snapshot is frozen at this age, which is a fraction of what the shards remember.
const FROZEN_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Lasting {
    engine: Engine,
    epoch: Epoch,
    catalog: Arc<Catalog>,
    frozen: OnceLock<Arc<Frozen>>,
}

impl Lasting {
    /// For a snapshot that has just been taken.
    pub fn new(engine: &Engine, epoch: Epoch) -> Arc<Self> {
        let (catalog, frozen) = (engine.cluster().catalog(), OnceLock::new());
        let lasting = Arc::new(Self { engine: engine.clone(), epoch, catalog, frozen });
        let weak = Arc::downgrade(&lasting);
        engine.host().spawn(async move {
            tokio::time::sleep(FROZEN_AFTER).await;
            if let Some(lasting) = weak.upgrade() {
                // A read that needs it tries again, and says why it cannot be had.
                _ = lasting.freeze().snapshot().await;
            }
        });
        lasting
    }

    pub fn freeze(&self) -> &Arc<Frozen> {
        self.frozen
            .get_or_init(|| Frozen::for_transaction(&self.engine, self.epoch, &self.catalog).into())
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
        self.newest.size(table)
    }

    fn has_index(&self, _: SourceId) -> bool {
        false
    }

    fn lacks(&self, _: &IndexOrder) {}

    fn search(&self, _: &Selection, _: (SourceId, &Ordering), _: &[KeyRange]) -> Pages<'_, Listed> {
        future::err(ReadError::TooOld.into()).boxed()
    }
}
