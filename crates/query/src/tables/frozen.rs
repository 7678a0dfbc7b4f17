//! Tables held still at one epoch, so that a scan of them may take any time.
//!
//! That involves every node, so it is put off until the first scan. The replicas let go when this is
//! dropped, or a lease after this node has died.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{OnceCell, oneshot};
use tributary_epoch::Epoch;
use tributary_schema::TableId;
use tributary_shard::{Purpose, Snapshot};
use tributary_value::{AmbientCall, SqlError, SqlResult, key, row};

use super::stored::passing;
use super::{Batches, Selection};
use crate::{Engine, Environment};

pub(crate) struct Frozen {
    engine: Engine,
    epoch: Epoch,
    tables: Vec<TableId>,
    purpose: Purpose,
    lease: OnceCell<Renewal>,
}

struct Renewal {
    snapshot: Arc<Snapshot>,
    /// Dropping it ends the task that keeps the lease.
    _keeper: oneshot::Sender<()>,
}

impl Frozen {
    pub fn new(
        engine: &Engine,
        epoch: Epoch,
        tables: Vec<TableId>,
        client: &dyn Environment,
    ) -> Self {
        let role = client.call(AmbientCall::CurrentSetting, &["session_authorization".into()]);
        let purpose = Purpose::Export(role.map_or(0, |name| key::shard_hash(&name)));
        Self { engine: engine.clone(), epoch, tables, purpose, lease: OnceCell::new() }
    }

    /// For a transaction or a query that may go on reading for long, and has not asked for it.
    pub fn unasked(engine: &Engine, epoch: Epoch, tables: Vec<TableId>, purpose: Purpose) -> Self {
        Self { engine: engine.clone(), epoch, tables, purpose, lease: OnceCell::new() }
    }

    pub fn is_held(&self) -> bool {
        self.lease.initialized()
    }

    pub fn has(&self, table: TableId) -> bool {
        self.tables.contains(&table)
    }

    /// The first call must come while the shards still remember the epoch.
    pub async fn snapshot(&self) -> SqlResult<&Snapshot> {
        Ok(&self.lease.get_or_try_init(|| self.freeze()).await?.snapshot)
    }

    async fn freeze(&self) -> SqlResult<Renewal> {
        let (host, cluster) = (self.engine.host(), self.engine.cluster());
        let (membership, time) = (Arc::clone(&cluster.membership()), (cluster.id(), self.epoch));
        let taken = Snapshot::take(host, &membership, time, self.tables.clone(), self.purpose);
        let snapshot = Arc::new(taken.await.map_err(SqlError::refused)?);
        let ((_keeper, dropped), kept) = (oneshot::channel(), snapshot.clone());
        host.spawn(async move {
            tokio::select! {
                biased;
                _ = dropped => kept.release().await,
                never = kept.keep_leases() => match never {},
            }
        });
        Ok(Renewal { snapshot, _keeper })
    }

    /// The selected rows, or only those whose encoded keys start with one of `keys`.
    pub fn scan(&self, selection: Selection, keys: Option<BTreeSet<Bytes>>) -> Batches<'_> {
        let Selection { table, width, filter, .. } = selection;
        let (id, filter) = (table.id, Arc::new(filter));
        let pages = async move {
            let snapshot = self.snapshot().await?;
            let pages =
                keys.map_or_else(|| snapshot.rows(vec![id]), |it| snapshot.rows_under(id, it));
            SqlResult::Ok(pages.map_err(SqlError::refused))
        };
        let decode = move |stored: &Bytes| {
            let mut row = row::decode(stored)?;
            row.extend(table.columns.iter().skip(row.len()).map(|column| column.missing.clone()));
            row.truncate(width);
            Ok(row)
        };
        let pass = move |rows| {
            let filter = filter.clone();
            async move { passing(rows, Option::as_ref(&filter)).await }
        };
        let pages = stream::once(pages).try_flatten();
        pages
            .map(move |page| page?.1.iter().map(&decode).collect::<SqlResult<_>>())
            .and_then(pass)
            .boxed()
    }
}
