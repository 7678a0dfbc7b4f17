//! A node's part in backups and restores. It does nothing until it is asked.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use tributary_epoch::{Cluster, ShardId};
use tributary_host::{Host, Request};
use tributary_shard::{OnDuplicate, Op, Page, Shards, Verb};
use tributary_value::{key, row};

use crate::freezer::Freezer;
use crate::messages::{Freeze, Install, Load, Read, Release, Renew, Reply, Survey, Surveyed};

/// How long a replica has to reach the epoch. Others can stand in for one that does not.
pub const CATCH_UP: Duration = Duration::from_secs(2);
/// How long any request may take.
pub const PATIENCE: Duration = Duration::from_secs(20);
/// A shard applies nothing else while it applies the rows of one page.
const PAGE_BYTES: usize = 128 << 10;
/// Requests beyond this many at once are refused.
const MAX_REQUESTS: usize = 64;

#[derive(Clone)]
struct Service {
    host: Host,
    cluster: Cluster,
    shards: Shards,
    freezer: Freezer,
    seats: Arc<Semaphore>,
}

pub fn serve(host: Host, cluster: Cluster, shards: Shards) {
    let (freezer, seats) = (Freezer::new(host.clone()), Semaphore::new(MAX_REQUESTS).into());
    let service = Service { host, cluster, shards, freezer, seats };
    service.answer(|this, Survey| this.survey());
    service.answer(Service::freeze);
    service.answer(async |this, Renew(backup)| this.freezer.renew(backup));
    service.answer(async |this, Release(backup)| {
        this.freezer.release(backup);
        Ok(())
    });
    service.answer(Service::read);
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

    async fn survey(self) -> Reply<Surveyed> {
        let cluster = &self.cluster;
        // This node may be behind, and only the sequencer knows by how much.
        cluster.wait_epoch(cluster.census().await.map_err(explain)?.epoch).await;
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
        let mut drawn = cluster.census().await.map_err(explain)?.drawn;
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

    async fn freeze(self, request: Freeze) -> Reply<Vec<(ShardId, RangeInclusive<u32>)>> {
        let Freeze { backup, cluster, epoch, tables } = &request;
        self.belongs_to(*cluster)?;
        let (node, membership) = (self.cluster.node_id(), Arc::clone(&self.cluster.membership()));
        let here = membership.shards().filter(|shard| shard.replication.involves(node));
        let shards = &self.shards;
        let freeze = |shard| async move {
            let frozen = timeout(CATCH_UP, shards.freeze(shard, *epoch, tables)).await.ok()??;
            Some((shard, Arc::new(frozen)))
        };
        let frozen = join_all(here.map(|shard| freeze(shard.id)).collect::<Vec<_>>()).await;
        let frozen: BTreeMap<_, _> = frozen.into_iter().flatten().collect();
        let list = frozen.iter().map(|(shard, it)| (*shard, it.hashes().clone())).collect();
        self.freezer.hold(*backup, frozen)?;
        Ok(list)
    }

    async fn read(self, Read { backup, shard, table, from }: Read) -> Reply<Page> {
        let replica = self.freezer.replica(backup, shard)?;
        let page = move || replica.page(table, from.as_deref(), PAGE_BYTES);
        self.host.blocking(page).await.map_err(explain)
    }

    async fn install(self, Install { expected, catalog, drawn }: Install) -> Reply<()> {
        let census = self.cluster.census().await.map_err(explain)?;
        for (sequence, count) in drawn {
            if census.drawn.get(&sequence).is_none_or(|given| *given < count) {
                self.cluster.allocate(sequence, count).await.map_err(explain)?;
            }
        }
        self.cluster.swap_catalog(expected, catalog).await.map(drop).map_err(explain)
    }

    async fn load(self, Load { cluster, catalog: version, rows }: Load) -> Reply<()> {
        self.belongs_to(cluster)?;
        let (catalog, membership) =
            (self.cluster.catalog(), Arc::clone(&self.cluster.membership()));
        let table = catalog.tables.get(&rows.table).filter(|_| catalog.version == version);
        let table = table.ok_or("the catalog is not the one that the restore made")?;
        let mut batches = BTreeMap::<ShardId, Vec<Op>>::new();
        for stored in &rows.rows {
            let mut row = row::decode(stored).map_err(explain)?;
            row.extend(table.columns.iter().skip(row.len()).map(|column| column.missing.clone()));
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
