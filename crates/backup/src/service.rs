//! A node's part in backups and restores. It does nothing until it is asked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use tributary_epoch::{Census, Cluster, ShardId};
use tributary_host::{Host, Request};
use tributary_schema::{Catalog, Restoring};
use tributary_shard::{OnDuplicate, Op, Shards, Verb};
use tributary_value::key;

use crate::format::rows;
use crate::messages::{Install, Load, Reply, Survey, Surveyed};

/// How long any request may take.
pub const PATIENCE: Duration = Duration::from_secs(20);
/// Requests beyond this many at once are refused.
const MAX_REQUESTS: usize = 64;

#[derive(Clone)]
struct Service {
    host: Host,
    cluster: Cluster,
    shards: Shards,
    seats: Arc<Semaphore>,
}

pub fn serve(host: Host, cluster: Cluster, shards: Shards) {
    crate::archive::serve(&host, &cluster, &shards);
    let service = Service { host, cluster, shards, seats: Semaphore::new(MAX_REQUESTS).into() };
    service.answer(|this, Survey| this.survey());
    service.answer(Service::install);
    service.answer(Service::load);
}

fn explain(error: impl ToString) -> String {
    error.to_string()
}

impl Service {
    fn answer<R, T, F>(&self, handle: impl Fn(Service, R) -> F + Send + Sync + 'static)
    where
        R: Request<Response = Reply<T>>,
        T: Send + 'static,
        F: Future<Output = Reply<T>> + Send + 'static,
    {
        let this = self.clone();
        self.host.on_request(move |_, request: R, responder| {
            let Ok(seat) = this.seats.clone().try_acquire_owned() else {
                return responder.reply(Err("the node is busy".into()));
            };
            let work = timeout(PATIENCE, handle(this.clone(), request));
            this.host.spawn(async move {
                responder.reply(work.await.unwrap_or(Err("the cluster is not answering".into())));
                drop(seat);
            });
        });
    }

    /// Outlasts an election or a short cut. Each try takes time, and [`PATIENCE`] ends them.
    async fn census(&self) -> Census {
        loop {
            if let Ok(census) = self.cluster.census().await {
                return census;
            }
        }
    }

    async fn survey(self) -> Reply<Surveyed> {
        let cluster = &self.cluster;
        // This node may be behind, and only the sequencer knows by how much.
        cluster.wait_epoch(self.census().await.epoch).await;
        let (status, schema) = loop {
            let status = cluster.status();
            cluster.wait_epoch(status.newest).await;
            let schema = Arc::clone(&cluster.schema());
            if schema.epoch <= status.newest {
                break (status, schema);
            }
        };
        if schema.catalog.upstream.is_some() {
            return Err("the cluster follows a PostgreSQL, which is what to back up".into());
        }
        // Asked again, so that it counts every number that a row of that epoch holds.
        let mut drawn = self.census().await.drawn;
        drawn.retain(|sequence, _| schema.catalog.sequences.contains_key(sequence));
        Ok(Surveyed {
            cluster: status.cluster,
            epoch: status.newest,
            membership: status.membership,
            catalog: schema.catalog.clone(),
            is_built: schema.sources.values().all(|source| source.published.is_some()),
            drawn,
        })
    }

    fn belongs_to(&self, cluster: u64) -> Reply<()> {
        (self.cluster.id() == cluster).then_some(()).ok_or("it is of another cluster".into())
    }

    async fn install(self, Install { expected, catalog, drawn }: Install) -> Reply<()> {
        let census = self.cluster.census().await.map_err(explain)?;
        for (sequence, count) in drawn {
            if census.drawn.get(&sequence).is_none_or(|given| *given < count) {
                self.cluster.skip_numbers(sequence, count).await.map_err(explain)?;
            }
        }
        // The loads are in the census's epoch, but may not have settled, and a read would go back to before them.
        let catalog = Catalog { since: census.epoch.0, ..catalog };
        self.cluster.swap_catalog(expected, catalog).await.map(drop).map_err(explain)
    }

    async fn load(self, Load { cluster, backup, rows: page }: Load) -> Reply<()> {
        self.belongs_to(cluster)?;
        let (catalog, membership) =
            (self.cluster.catalog(), Arc::clone(&self.cluster.membership()));
        let is_staged = catalog.restoring == Some(Restoring::Loading(backup));
        let table = catalog.tables.get(&page.table).filter(|_| is_staged);
        let table = table.ok_or("the catalog is not the one that the restore made")?;
        let mut batches = BTreeMap::<ShardId, Vec<Op>>::new();
        for stored in &page.rows {
            let mut row = rows::decode(stored).ok_or("a row of the backup is malformed")?;
            // It stays as short as it was stored. The columns that were added later may be far larger.
            let keyed = table.columns.iter().take(table.key.iter().max().map_or(0, |it| it + 1));
            row.extend(keyed.skip(row.len()).map(|column| column.missing.clone()));
            let shard = membership.shard_of(key::shard_hash(&row[table.key[0]]));
            let insert = Verb::Insert { row, on_duplicate: OnDuplicate::Nothing };
            batches.entry(shard).or_default().push(Op { loading: true, ..Op::new(table, insert) });
        }
        let (shards, catalog) = (&self.shards, &catalog);
        let write = |ops| async move {
            let written = shards.write(catalog, ops, Instant::now() + PATIENCE).await;
            written.result.map_err(explain)?;
            if let Some(commit) = written.commit {
                shards.visible(commit).await;
            }
            Ok(())
        };
        try_join_all(batches.into_values().map(write).collect::<Vec<_>>()).await.map(drop)
    }
}
