//! [`Shards`], through which everything above reads and writes the durable half.
//!
//! It only hands each call to one of its parts. Each knows those below it, and no other.
//!
//! ```text
//!  Lookups ──> Mirrors ──> Fetcher <── changes, fence, Scan       Writer ──> Outboxes, Spanning
//!                            │                                                    │
//!                            └───────> Health, this node's Service <────────── Leaders
//! ```
//!
//! A [`Fetcher`] finds a replica that can answer. [`Lookups`] turns its answers, and [`Mirrors`]',
//! into windows that are exact at one epoch, and [`changes`] turns notices into deltas. A [`Writer`]
//! goes by way of an [`outbox`] if a write stays on one shard, and otherwise makes it a
//! [`transaction`]. [`Leaders`] finds whom to send it to. A [`Locker`] writes that way too, and has [`locks`].
//!
//! Invariant: an answer is exact at the epoch asked for, whichever replica gave it.

pub(crate) mod changes;
mod commons;
mod cover;
mod doubt;
mod epochs;
mod error;
mod fence;
mod fetch;
mod gather;
mod haul;
mod health;
mod lines;
mod locks;
mod lookup;
mod mirror;
mod nearby;
mod outbox;
mod planted;
mod ration;
pub(crate) mod rounds;
mod route;
mod scan;
mod spool;
mod touched;
mod transaction;
mod write;

use std::sync::Arc;

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tributary_epoch::{Epoch, Span};
use tributary_fleet::Fleet;
use tributary_host::Host;
use tributary_replica::Replicas;
use tributary_schema::{Catalog, Definition, KeyHash, Source, SourceId, TableId, Window};
use tributary_store::Store;

pub(crate) use self::changes::Trail;
use self::commons::{Afterwards, Commons};
pub use self::doubt::Suspects;
pub use self::error::{LockError, ReadError, WriteError};
pub(crate) use self::fetch::Fetcher;
use self::gather::Gatherer;
pub use self::haul::{Asker, Haul, Run, Sought, Wanted, prefix};
pub use self::health::Health;
use self::locks::Tenancies;
pub use self::locks::{Listed, ListedWait, LockMark, Locked, Locker, Released, Takeover};
use self::lookup::Lookups;
use self::mirror::Mirrors;
pub use self::mirror::{Hold, MirrorConfig};
use self::route::Leaders;
pub use self::scan::Scan;
pub use self::spool::{Bulk, Spool, Spooled};
pub use self::transaction::Spools;
use self::write::{Claims, Extra, Replacement, Writer};
pub use self::write::{Commit, Held, Written};
use crate::service::{self, Admission, Service};
use crate::{Abridged, KeyChanges, KeyRange, Op, Selection, Sieve};

/// Who a read is for, which decides how it is counted and whether it may be shed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadClass {
    /// An upquery for a key that a reader missed.
    Fill,
    /// Keeping resident keys or indexes current. Never shed.
    Maintenance,
    /// A statement that no cache serves.
    Uncached,
}

/// One node's handle on all the shards of the cluster. Clones are cheap.
#[derive(Clone)]
pub struct Shards(Arc<Parts>);

struct Parts {
    fetcher: Arc<Fetcher>,
    lookups: Arc<Lookups>,
    commons: Commons,
    writer: Arc<Writer>,
    tenancies: Arc<Tenancies>,
}

impl Shards {
    /// Also starts serving the replicas that the placement gives to this node.
    pub fn start(
        host: Host,
        fleet: &Fleet,
        store: Arc<dyn Store>,
        replicas: Replicas,
        mirrors: MirrorConfig,
    ) -> Self {
        let cluster = fleet.cluster();
        let service = Service::start(host.clone(), cluster.clone());
        let health = Arc::new(Health::default());
        health::answer_pings(&host);
        let fetcher = Fetcher::new(host.clone(), cluster.clone(), service.clone(), health.clone());
        let fetcher = Arc::new(fetcher);
        let leaders = Leaders {
            host: host.clone(),
            cluster: cluster.clone(),
            service: service.clone(),
            health,
        };
        let writer = Arc::new(Writer::new(leaders));
        let tenancies = Tenancies::new(writer.leaders.clone());
        locks::answer_inquiries(&tenancies);
        let mirrors = Mirrors::start(mirrors, store.clone(), &fetcher);
        let lookups = Arc::new(Lookups::new(fetcher.clone(), mirrors, store.clone()));
        host.spawn(lookups.clone().renew_excerpts());
        Gatherer::start(lookups.clone());
        let commons = Commons::new(host.clone());
        crate::trail::serve(&host, cluster, service.clone());
        crate::sizes::serve(&host, service.clone(), store.clone());
        crate::snapshot::serve(host, cluster.clone(), service.clone());
        fleet.host_shards(service::Hosting { service, fetcher: fetcher.clone(), store, replicas });
        Shards(Arc::new(Parts { fetcher, lookups, commons, writer, tenancies }))
    }

    /// Where this node's fills and uncached reads wait for their turn.
    pub fn admission(&self) -> &Admission {
        &self.0.fetcher.service.admission
    }

    /// Whether this node has the mirrors that it should have before clients come, or is not getting them. One that
    /// has every shard needs none. It becomes true without any traffic, and then stays so.
    pub fn is_warm(&self) -> bool {
        self.0.lookups.mirrors.is_warm(&self.0.fetcher)
    }

    /// Whether any of this node's replicas leaves a [trail](crate::trail).
    pub fn is_trailed(&self) -> bool {
        self.0.fetcher.service.is_trailed()
    }

    /// Which peers are slow, for anyone who has a choice of them.
    pub fn health(&self) -> &Arc<Health> {
        &self.0.fetcher.health
    }

    /// One window for each of `ranges`, exact at `epoch`, at which `source` must be published.
    ///
    /// A window has the first `limit` entries of its range, or all if there are fewer. Its boundary
    /// is its last place if there may be more. When every shard asked has a replica on this node
    /// that has caught up, and no window has thousands of entries, the future is ready at its first
    /// poll. No step waits for long.
    pub fn lookup(
        &self,
        source: &Source,
        epoch: Epoch,
        ranges: &[KeyRange],
        class: ReadClass,
    ) -> impl Future<Output = Result<Vec<Window>, ReadError>> {
        self.0.lookups.lookup(source, epoch, ranges, class)
    }

    /// A fill's [`Shards::lookup`], with a hold on each key that it fetched from another node. Those are kept
    /// however little memory there is for them. Fills that want a key at the same time share its fetch.
    pub async fn lookup_and_hold(
        &self,
        source: &Source,
        epoch: Epoch,
        ranges: &[KeyRange],
    ) -> Result<(Vec<Window>, Vec<Hold>), ReadError> {
        let Parts { lookups, commons, .. } = &*self.0;
        // A lone key's is shared further down, and between epochs too.
        if let [_] = ranges {
            return lookups.lookup_and_hold(source, epoch, ranges).await;
        }
        let own = |own: Vec<_>| async move { lookups.lookup_and_hold(source, epoch, &own).await };
        Box::pin(commons.share((source.id, epoch, Afterwards::Held), ranges, own)).await
    }

    /// A fill's [`Shards::lookup`], of ranges that other fills are likely to want now or in a moment. Only one looks up each.
    pub async fn lookup_in_common(
        &self,
        source: &Source,
        epoch: Epoch,
        ranges: &[KeyRange],
    ) -> Result<Vec<Window>, ReadError> {
        let own = |own: Vec<_>| async move {
            Ok((self.lookup(source, epoch, &own, ReadClass::Fill).await?, Vec::new()))
        };
        Ok(self.0.commons.share((source.id, epoch, Afterwards::Lingers), ranges, own).await?.0)
    }

    /// [`Shards::lookup`] for a definition placed in its table, which need not be in the catalog.
    pub fn lookup_table(
        &self,
        definition: &Arc<Definition>,
        epoch: Epoch,
        ranges: &[KeyRange],
    ) -> impl Future<Output = Result<Vec<Window>, ReadError>> {
        self.0.lookups.lookup_table(definition, epoch, ranges)
    }

    /// [`Shards::lookup`], if this node can make it by itself and without waiting. A key that
    /// its mirror or an excerpt has at another epoch is rolled with what the frames carry.
    pub fn lookup_at_once(
        &self,
        source: &Source,
        epoch: Epoch,
        ranges: &[KeyRange],
        class: ReadClass,
    ) -> Option<Vec<Window>> {
        self.0.lookups.lookup_at_once(source, epoch, ranges, class)
    }

    /// Gives a fill's `haul` the keys that this node's mirrors and excerpts have, exact at `epoch`.
    pub fn lend(&self, source: &Source, epoch: Epoch, haul: &mut Haul) {
        self.0.lookups.lend(source, epoch, haul, ReadClass::Fill)
    }

    /// The same from this node's replicas too. `None` once one of those needs the disk or a wait.
    pub fn lend_nearby(
        &self,
        source: &Source,
        epoch: Epoch,
        haul: &mut Haul,
        class: ReadClass,
    ) -> Option<()> {
        self.0.lookups.lend_nearby(source, epoch, haul, class)
    }

    /// How many other nodes a lookup of this many keys calls, on average.
    pub fn calls_for(&self, source: SourceId, keys: usize) -> f32 {
        self.0.lookups.mirrors.calls_for(source, keys, &self.0.fetcher)
    }

    /// Every row of a definition placed in its table, in pages and in no useful order.
    pub fn scan(&self, definition: Arc<Definition>, epoch: Epoch) -> Scan {
        Scan::new(self.0.fetcher.clone(), definition, epoch)
    }

    /// The start of a range of a scattered source. It may end short of the limit, at a boundary.
    pub async fn first_of(
        &self,
        source: &Source,
        epoch: Epoch,
        range: &KeyRange,
    ) -> Result<Window, ReadError> {
        scan::first_of(&self.0.lookups, source, epoch, range).await
    }

    /// The encoded keys of at least those rows of `table` that differ between two epochs, the earlier first.
    pub async fn touched(
        &self,
        table: TableId,
        epochs: (Epoch, Epoch),
    ) -> Result<Vec<bytes::Bytes>, ReadError> {
        touched::touched(&self.0.fetcher, table, epochs).await
    }

    /// Asks which keys of `source` may differ across `span`, of those that pass `among`. Some may be named twice.
    pub fn changed_keys(
        &self,
        span: &Span,
        source: SourceId,
        among: Sieve,
    ) -> impl Future<Output = Result<Vec<KeyHash>, ReadError>> {
        changes::keys(&self.0.fetcher, span, source, among)
    }

    /// Pulls what `span` changed of `selection`, without looking at notices.
    pub async fn changes(
        &self,
        span: &Span,
        selection: Selection,
    ) -> Result<Vec<KeyChanges>, ReadError> {
        Ok(Abridged::from(changes::pull(&self.0.fetcher, span, selection, false).await?).changes)
    }

    /// The same for a caller that can read a key again.
    pub async fn abridged_changes(
        &self,
        span: &Span,
        selection: Selection,
    ) -> Result<Abridged, ReadError> {
        changes::pull(&self.0.fetcher, span, selection, true).await.map(Abridged::from)
    }

    /// An epoch that shows every write that any shard took before it had `catalog`. This waits for
    /// as long as a shard is out of reach, so the caller bounds it.
    pub async fn fence(&self, catalog: &Catalog) -> Epoch {
        fence::fence(&self.0.fetcher, catalog, false).boxed().await
    }

    /// The same for the shards that have a majority.
    pub async fn fence_available(&self, catalog: &Catalog) -> Epoch {
        fence::fence(&self.0.fetcher, catalog, true).boxed().await
    }

    /// For one session. It costs nothing until it takes a lock.
    pub fn locker(&self) -> Locker {
        Locker::new(self.0.tenancies.clone(), self.0.writer.clone())
    }

    /// Applies `ops`, which were planned against `catalog`, in order and all or nothing.
    ///
    /// An op with an empty key runs on every shard: its reply is their sum, and its `expect` must
    /// hold on each. The call ends by `deadline`. Dropping it leaves the outcome unknown.
    ///
    /// It waits its turn for row locks, so the holder of any must use [`Locker::write`] instead.
    pub fn write(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        deadline: Instant,
    ) -> impl Future<Output = Written> {
        self.write_in_turn(catalog, ops, None, Claims::Trusted, deadline)
    }

    /// For a write that is too large for memory, and already has so much in other spools. See [`Locker::write_spools`].
    pub fn spool(&self, earlier: Bulk) -> Spool {
        Spool::new(self.0.writer.leaders.host.clone(), self.0.lookups.store.clone(), earlier)
    }

    /// Like [`Shards::write`], on behalf of others who may leave. It waits for no row lock, and across shards it is
    /// refused, rather than tried again, unless it `is_wanted`.
    pub async fn write_while(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        is_wanted: impl Fn() -> bool + Sync,
        deadline: Instant,
    ) -> Result<Written, Held> {
        let passes = || is_wanted().then(Vec::new).ok_or(LockError::Lost);
        self.0.writer.write(catalog, ops, Extra::None, (Claims::Trusted, &passes), deadline).await
    }

    /// Like [`Shards::write`], for ops that make claims agree with their rows.
    pub fn mend(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        deadline: Instant,
    ) -> impl Future<Output = Written> {
        self.write_in_turn(catalog, ops, None, Claims::Mended, deadline)
    }

    /// Like [`Shards::write`] of at least one op, but the epoch that commits it also makes the
    /// `replacement`. It is `Stale` if the catalog is changed first.
    pub fn write_with(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        replacement: Replacement<'_>,
        deadline: Instant,
    ) -> impl Future<Output = Written> {
        self.write_in_turn(catalog, ops, Some(replacement), Claims::Trusted, deadline)
    }

    async fn write_in_turn(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        replacement: Option<Replacement<'_>>,
        claims: Claims,
        deadline: Instant,
    ) -> Written {
        let no_passes = || Ok(Vec::new());
        match self
            .0
            .writer
            .write(catalog, ops, replacement.into(), (claims, &no_passes), deadline)
            .await
        {
            Ok(written) => written,
            Err(held) => {
                Box::pin(self.locker().write_in_turn(catalog, held, replacement, claims, deadline))
                    .await
            }
        }
    }

    /// Waits until this node holds an epoch at which `commit` is visible, and returns it. That
    /// epoch need not be settled yet. The caller bounds the wait.
    pub async fn visible(&self, commit: Commit) -> Epoch {
        match commit {
            Commit::Logged { shard, position } => {
                self.0.fetcher.cluster.wait_covered(shard, position).await
            }
            Commit::Sequenced(epoch) => epoch,
            Commit::InDoubt(shards) => doubt::settle(&self.0, shards).boxed().await,
        }
    }
}
