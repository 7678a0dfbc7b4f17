//! The replicas that a node holds frozen for snapshots.
//!
//! A frozen replica keeps the store from reclaiming what is overwritten. Invariant: it is let go
//! within a lease of the last word from its reader. That can fail the reader, and never misleads it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};
use tributary_epoch::{Cluster, Epoch, ShardId};
use tributary_host::{Host, Request};
use tributary_schema::TableId;

use super::{Failure, Freeze, Purpose, Read, Release, Renew, Reply};
use crate::service::Service;
use crate::{Frozen, Page, ReadFailure};

/// A frozen replica keeps the store from freeing what is overwritten, so a holder that has died
/// must not keep it for long.
pub(super) const LEASE: Duration = Duration::from_secs(30);
/// How long a replica has to reach the epoch. Others can stand in for one that does not.
pub(super) const CATCH_UP: Duration = Duration::from_secs(2);
/// A restore applies one page at a time, and its shard applies nothing else meanwhile.
const PAGE_BYTES: usize = 128 << 10;
/// Of all roles together: four times what one may have.
const MOST_EXPORTS: usize = 256;
/// How many pages a node reads at once. The others wait, and are few: see [`Purpose::limit`].
const READS: usize = 8;

struct Freezing {
    purpose: Purpose,
    replicas: BTreeMap<ShardId, Arc<Frozen>>,
    until: Instant,
}

#[derive(Clone)]
struct Freezer {
    host: Host,
    cluster: Cluster,
    service: Arc<Service>,
    holds: Arc<Mutex<BTreeMap<u64, Freezing>>>,
    reads: Arc<Semaphore>,
}

fn count(holds: &BTreeMap<u64, Freezing>, is_counted: impl Fn(Purpose) -> bool) -> usize {
    holds.values().filter(|hold| is_counted(hold.purpose)).count()
}

pub(crate) fn serve(host: Host, cluster: Cluster, service: Arc<Service>) {
    let (holds, reads) = (Arc::default(), Semaphore::new(READS).into());
    let freezer = Freezer { host, cluster, service, holds, reads };
    for (are_clients, name, help) in [
        (false, "tributary_backups", "Backups for which this node holds snapshots."),
        (true, "tributary_exports", "Clients for which this node holds snapshots."),
    ] {
        let holds = freezer.holds.clone();
        let held = move || count(&holds.lock(), |it| (it != Purpose::Backup) == are_clients) as f64;
        freezer.host.metrics().gauge_fn(name, help, held);
    }
    freezer.answer(Freezer::freeze);
    freezer.answer(Freezer::read);
    freezer.answer(async |this, Renew(id)| {
        this.holds.lock().get_mut(&id).ok_or(Failure::NotHeld)?.until = Instant::now() + LEASE;
        Ok(())
    });
    freezer.answer(async |this, Release(id)| {
        this.holds.lock().remove(&id);
        Ok(())
    });
}

impl Freezer {
    /// This node's replica of a shard as it was at a recent epoch, if it has one that still knows.
    /// The caller bounds the wait for a replica that is behind.
    async fn freeze_replica(
        &self,
        shard: ShardId,
        epoch: Epoch,
        tables: &[TableId],
    ) -> Option<Frozen> {
        self.cluster.wait_epoch(epoch).await;
        let (reader, moment) =
            (self.service.reader(shard)?, self.cluster.moment(shard, epoch).ok()?);
        loop {
            let progress = reader.progress();
            match reader.freeze(&moment, tables) {
                Err(ReadFailure::Behind) => progress.await,
                frozen => return frozen.ok(),
            }
        }
    }

    fn answer<R: Request, F>(&self, handle: impl Fn(Freezer, R) -> F + Send + Sync + 'static)
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        let this = self.clone();
        self.host.on_request(move |_, request: R, responder| {
            let work = handle(this.clone(), request);
            this.host.spawn(async move { responder.reply(work.await) });
        });
    }

    async fn freeze(self, request: Freeze) -> Reply<Vec<(ShardId, RangeInclusive<u32>)>> {
        let Freeze { id, purpose, cluster, epoch, ref tables } = request;
        if self.cluster.id() != cluster {
            return Err(Failure::Other("it is of another cluster".into()));
        }
        self.reserve(id, purpose)?;
        let (node, membership) = (self.cluster.node_id(), Arc::clone(&self.cluster.membership()));
        let here = membership.shards().filter(|shard| shard.replication.involves(node));
        let this = &self;
        let freeze = |shard| async move {
            let frozen =
                timeout(CATCH_UP, this.freeze_replica(shard, epoch, tables)).await.ok()??;
            // A client may never read the tables that are gone.
            let is_useful = purpose != Purpose::Backup || frozen.gone().is_empty();
            is_useful.then(|| (shard, Arc::new(frozen)))
        };
        let frozen = join_all(here.map(|shard| freeze(shard.id)).collect::<Vec<_>>()).await;
        let frozen: BTreeMap<_, _> = frozen.into_iter().flatten().collect();
        let list = frozen.iter().map(|(shard, it)| (*shard, it.hashes().clone())).collect();
        self.holds.lock().get_mut(&id).ok_or(Failure::NotHeld)?.replicas = frozen;
        Ok(list)
    }

    fn reserve(&self, id: u64, purpose: Purpose) -> Reply<()> {
        let mut holds = self.holds.lock();
        let (limit, readers) = purpose.limit();
        if count(&holds, |it| it == purpose) >= limit {
            return Err(Failure::Other(format!("{limit} {readers} are already running")));
        }
        if purpose.is_export() && count(&holds, Purpose::is_export) >= MOST_EXPORTS {
            return Err(Failure::Other(format!("{MOST_EXPORTS} exports are already running")));
        }
        holds.insert(
            id,
            Freezing { purpose, replicas: BTreeMap::new(), until: Instant::now() + LEASE },
        );
        self.host.spawn(self.clone().expire(id));
        Ok(())
    }

    async fn expire(self, id: u64) {
        let until = || self.holds.lock().get(&id).map(|hold| hold.until);
        while let Some(until) = until().filter(|until| *until > Instant::now()) {
            sleep_until(until).await;
        }
        self.holds.lock().remove(&id);
    }

    async fn read(self, Read { id, shard, table, keys, from }: Read) -> Reply<Page> {
        let _turn = self.reads.acquire().await;
        let replica = self.holds.lock().get(&id).and_then(|it| it.replicas.get(&shard).cloned());
        let replica = replica.ok_or(Failure::NotHeld)?;
        if replica.gone().contains(&table) {
            return Err(Failure::Gone);
        }
        let page = move || replica.page((table, &keys), from.as_deref(), PAGE_BYTES);
        self.host.blocking(page).await.map_err(|error| Failure::Other(error.to_string()))
    }
}
