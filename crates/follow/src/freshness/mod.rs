//! How far behind PostgreSQL this node's caches may be.
//!
//! Each barrier for everything is a lease: the caches may be read for one second from when it was
//! *asked*. So whatever PostgreSQL commits, be it a row or a `REVOKE`, binds every node a second
//! later, even if the follower is dead. A node that is late sends its reads upstream, but for those
//! of a session that has asked for older answers.
//!
//! A commit's reply waits for a barrier that no node is left out of, or for every lease to end. That
//! takes a second, unless the [`register`] or a follower's [`absence`] shows that none is held. A node's own lag
//! shows nothing, since it may be the only one that is late. Where little is read from the caches, the [`scales`]
//! have those reads wait instead.
//!
//! Invariant: all that was committed upstream before `covered` is visible at `epoch`, which is settled.

mod absence;
mod balance;
mod floor;
mod hearing;
mod orphans;
mod register;
mod scales;

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use tributary_epoch::{Cluster, Epoch};
use tributary_host::{Counter, Host, Request};
use tributary_schema::Catalog;
use tributary_upstream::Connection;
use tributary_value::SqlState;

use self::absence::Absence;
pub(crate) use self::absence::FOLLOWERS_AGE;
pub(crate) use self::balance::Balance;
pub use self::balance::Entry;
use self::balance::Till;
use self::floor::Announcements;
pub use self::floor::{Floor, Reading};
use self::register::Register;
use self::scales::Counts;
pub(crate) use self::scales::Scales;
use crate::messages::{AskMerges, Barrier, Merges, Need, Orphaned};

/// The most that a cached answer may lag PostgreSQL. It is the second that is promised.
pub const LEASE: Duration = Duration::from_secs(1);
/// Several renewals fit in a lease, so that one may be lost.
const RENEWAL: Duration = Duration::from_millis(200);
/// A read would rather go upstream than wait longer for a barrier.
const SHORT_WAIT: Duration = Duration::from_millis(100);
/// While readers are waiting for a barrier that has failed.
const RETRY: Duration = Duration::from_millis(20);

/// A time on this node's clock. The default is before any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LocalTime(u64);

impl LocalTime {
    fn plus(self, time: Duration) -> LocalTime {
        LocalTime(self.0 + time.as_nanos() as u64)
    }

    /// Zero if `earlier` is not.
    pub fn since(self, earlier: LocalTime) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

fn is_watching(catalog: &Catalog) -> bool {
    catalog.upstream.as_ref().is_some_and(|it| it.watched.may_have_results())
}

fn has_caches(catalog: &Catalog) -> bool {
    !catalog.caches.is_empty() || is_watching(catalog)
}

/// What a node knows of how far its caches are behind PostgreSQL. Clones are cheap.
#[derive(Clone)]
pub struct Freshness(Arc<Inner>);

struct Inner {
    host: Host,
    cluster: Cluster,
    started: Instant,
    /// A [`LocalTime`].
    covered: AtomicU64,
    /// The same for what was done to the followed tables.
    caught_up: AtomicU64,
    /// The same for the last news of an [orphan](orphans).
    orphaned: AtomicU64,
    epoch: AtomicU64,
    /// In nanoseconds, a moving mean over those that somebody waited for.
    barrier_time: AtomicU64,
    announcements: Announcements,
    absence: Absence,
    register: Register,
    counts: Counts,
    till: Till,
    held: Counter,
    orphans: Counter,
    is_left_behind: AtomicBool,
}

impl Freshness {
    pub(crate) fn new(host: Host, cluster: Cluster) -> Freshness {
        let (covered, caught_up, epoch, barrier_time, announcements, register) = Default::default();
        let counter = |name, help| host.metrics().counter(name, help);
        let inner = Inner {
            held: counter(
                "tributary_follow_held_total",
                "Relayed replies that waited for the caches.",
            ),
            orphans: counter(
                "tributary_follow_orphans_total",
                "News of any node's clients that left before a reply.",
            ),
            till: Till::new(&host),
            host,
            cluster,
            started: Instant::now(),
            absence: Absence::default(),
            covered,
            caught_up,
            orphaned: 0.into(),
            epoch,
            barrier_time,
            announcements,
            register,
            counts: Counts::default(),
            is_left_behind: false.into(),
        };
        Freshness(Arc::new(inner))
    }

    /// For noting when a session last heard from PostgreSQL.
    pub fn now(&self) -> LocalTime {
        LocalTime(1 + self.0.started.elapsed().as_nanos() as u64)
    }

    fn covered(&self) -> LocalTime {
        LocalTime(self.0.covered.load(Acquire))
    }

    /// Whether what PostgreSQL said at `moment` is too old to rely on, for a read that `allows` answers
    /// of that age.
    pub fn has_lapsed(&self, moment: LocalTime, allows: Duration) -> bool {
        self.now().since(moment) >= LEASE.max(allows)
    }

    /// The caches show every commit that is older than this.
    pub fn lag(&self) -> Duration {
        self.now().since(self.covered())
    }

    /// Returns once a lease's time has passed, and this node holds none. That may be never.
    pub async fn until_late(&self) {
        sleep(LEASE).await;
        while self.is_leased() {
            sleep(RETRY).await;
        }
    }

    /// Whether the rest of the cluster has been seen to follow another server.
    pub fn is_left_behind(&self) -> bool {
        self.0.is_left_behind.load(Acquire)
    }

    pub(crate) fn set_left_behind(&self, is_so: bool) {
        self.0.is_left_behind.store(is_so, Release);
    }

    /// Whether this node can give current answers: from its caches, or else by relaying. A node that is
    /// only behind must stay in service, since every other is too.
    pub async fn can_serve(&self) -> bool {
        let catalog = self.0.cluster.catalog();
        let Some(upstream) = catalog.upstream.as_ref().filter(|_| !self.is_leased()) else {
            return true;
        };
        match timeout(LEASE, Connection::open(&upstream.server)).await {
            _ if self.is_left_behind() => false,
            // It may turn our own role away, and still serve the app's.
            Ok(Err(error)) => {
                !matches!(error.state, SqlState::CONNECTION_FAILURE | SqlState::CANNOT_CONNECT_NOW)
            }
            opened => opened.is_ok(),
        }
    }

    /// An epoch that shows all that was committed to the followed tables by `moment`, if one is known.
    pub fn epoch_after(&self, moment: LocalTime) -> Option<Epoch> {
        (self.0.caught_up.load(Acquire) > moment.0).then(|| Epoch(self.0.epoch.load(Acquire)))
    }

    /// The same, with a short wait for a barrier if need be.
    pub async fn catch_up(&self, moment: LocalTime) -> Option<Epoch> {
        if self.epoch_after(moment).is_none() && self.is_leased() {
            _ = timeout(SHORT_WAIT, self.barrier(Need::Tables)).await;
        }
        self.epoch_after(moment)
    }

    /// Whether this node's catalog agrees with a probe that began after `moment`.
    pub fn is_probed_since(&self, moment: LocalTime) -> bool {
        self.covered() > moment
    }

    /// Whether this node knows of one that is built, or of a relation whose results may be kept.
    pub fn has_caches(&self) -> bool {
        has_caches(&self.0.cluster.schema().catalog)
    }

    /// Whether a cache on any node could lack what has been committed by now.
    ///
    /// That this node knows of no cache does not settle it. The first is read only under a barrier that
    /// was asked after its catalog had settled, and the last may be read until the catalog without it has.
    pub fn may_hide_commits(&self) -> bool {
        self.may_be_so(has_caches)
    }

    /// False only if `is_so` fails for the last catalog that has settled, and this node knows of no later one.
    /// With a bound, it has every catalog that has settled.
    fn may_be_so(&self, is_so: impl FnOnce(&Catalog) -> bool) -> bool {
        let cluster = &self.0.cluster;
        let (is_in_touch, schema) = (cluster.bound().is_some(), cluster.schema());
        !is_in_touch || is_so(&schema.catalog) || !cluster.has_settled(schema.epoch)
    }

    /// Returns once no node can hide what has been committed: because its caches show it, because its
    /// lease has ended, or because there is no cache.
    pub async fn await_everywhere(&self, need: Need) {
        self.0.held.increment();
        let began = self.now();
        let cacheless = async {
            while self.may_hide_commits() && !self.0.absence.has_outlasted_leases(self.now()) {
                sleep(RETRY).await;
            }
        };
        tokio::select! {
            biased;
            _ = timeout(LEASE, self.barrier(need)) => {}
            () = self.until_no_lease_is_held() => {}
            () = cacheless => {}
        }
        self.note_wait(began);
    }

    /// Returns a settled epoch that shows what has been committed by now, which may be never.
    pub async fn barrier(&self, need: Need) -> Epoch {
        loop {
            match self.pass(need).await {
                Some(epoch) => return epoch,
                None => sleep(RETRY).await,
            }
        }
    }

    /// Of all that has been committed by now. It may never return.
    pub async fn merges(&self) -> Merges {
        loop {
            self.barrier(Need::Tables).await;
            if let Some(merges) = self.ask_follower(AskMerges, LEASE).await {
                return merges;
            }
        }
    }

    /// How long a barrier for [`Need::Tables`] has lately taken.
    pub fn barrier_time(&self) -> Duration {
        Duration::from_nanos(self.0.barrier_time.load(Acquire))
    }

    /// Whether a barrier passes in time, which shows that PostgreSQL is running.
    pub async fn is_flowing(&self, patience: Duration) -> bool {
        timeout(patience, self.barrier(Need::Everything)).await.is_ok()
    }

    /// Asks for one barrier.
    async fn pass(&self, need: Need) -> Option<Epoch> {
        let asked = self.now();
        let epoch = self.ask_follower(Barrier { need }, LEASE).await?;
        self.0.cluster.wait_settled(epoch).await;
        self.0.epoch.fetch_max(epoch.0, Release);
        self.0.caught_up.fetch_max(asked.0, Release);
        if need == Need::Tables {
            let mean = (7 * self.barrier_time() + self.now().since(asked)) / 8;
            self.0.barrier_time.store(mean.as_nanos() as u64, Release);
        } else {
            self.0.covered.fetch_max(asked.0, Release);
            self.extend_lease();
        }
        Some(epoch)
    }

    /// `None` if it does not answer in time, or is replaced meanwhile.
    pub async fn ask_follower<R: Request>(
        &self,
        request: R,
        patience: Duration,
    ) -> Option<R::Response> {
        let Inner { host, cluster, .. } = &*self.0;
        let follower = crate::follower_of(cluster);
        let address = cluster.membership().address(follower?)?.clone();
        // A follower that is paused neither answers nor hangs up.
        let mut membership = cluster.watch_membership();
        tokio::select! {
            biased;
            answer = host.call(&address, request, patience) => answer.ok(),
            _ = membership.wait_for(|_| crate::follower_of(cluster) != follower) => None,
        }
    }

    pub(crate) fn answer_peers(&self) {
        self.keep_register();
        let this = self.clone();
        self.0.host.on_request(move |_, Orphaned, responder| {
            this.note_orphan();
            responder.reply(());
        });
    }

    /// Renews the lease. It never ends.
    pub(crate) async fn keep(&self) {
        let renew = async {
            let (mut ticks, mut asked) = (interval(RENEWAL), FuturesUnordered::new());
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            loop {
                tokio::select! {
                    biased;
                    Some(_) = asked.next() => {}
                    _ = ticks.tick() => asked.push(timeout(2 * LEASE, self.renew())),
                }
            }
        };
        tokio::join!(
            renew,
            self.gauge_lag(),
            self.fetch_announcements(),
            self.watch_for_absence(),
            self.tell_traffic()
        );
    }

    async fn gauge_lag(&self) {
        let Inner { host, cluster, .. } = &*self.0;
        let help = "The caches show every upstream commit that is older than this.";
        let lag = host.metrics().gauge("tributary_follow_lag_seconds", help);
        loop {
            sleep(RENEWAL / 2).await;
            lag.set(cluster.catalog().upstream.as_ref().map_or(0.0, |_| self.lag().as_secs_f64()));
        }
    }

    async fn renew(&self) {
        // Until there is a cache, an entry holds up no commit. Made ahead, it spares the first a wait.
        if self
            .0
            .cluster
            .catalog()
            .upstream
            .iter()
            .all(|it| it.caches.is_empty() && !it.watched.may_have_results())
        {
            tokio::join!(self.enter(self.now().plus(LEASE)), self.pass(Need::Renewal));
        } else if self.pass(Need::Renewal).await.is_some() {
            // Not only for what is left of this lease. Slow barriers would then leave gaps between
            // entries, in which commits are not held, and so keep the follower behind.
            self.enter(self.now().plus(LEASE)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tributary_host::Lane;
    use tributary_schema::{Server, Tls, Wanted};
    use tributary_shard::testing::{Setup, TestCluster, TestNode};

    use super::*;

    fn nowhere() -> Server {
        let (host, port, database, user, password, standbys) = Default::default();
        Server {
            host,
            port,
            database,
            user,
            password,
            standbys,
            tls: Tls::Disable,
            is_bound: false,
        }
    }

    fn with_a_cache(catalog: &Catalog) -> Catalog {
        let mut catalog = crate::catalog::begin(catalog, nowhere());
        let (sql, tables, problem, motive) = Default::default();
        let upstream = Arc::make_mut(catalog.upstream.as_mut().unwrap());
        upstream.caches.insert("c".into(), Wanted { sql, tables, problem, motive, tick: None });
        let query = crate::catalog::bind_cache("SELECT 1", &catalog).unwrap();
        tributary_plan::create_cache(&catalog, "c", "SELECT 1", query).unwrap()
    }

    /// Renews its lease, and plays a follower that passes barriers while it `is_flowing`.
    fn start(TestNode { host, cluster, .. }: TestNode, is_flowing: Arc<AtomicBool>) -> Freshness {
        let node = Freshness::new(host.clone(), cluster);
        node.answer_peers();
        host.on_request(move |_, Barrier { .. }, responder| {
            if is_flowing.load(Acquire) {
                responder.reply(Epoch(0));
            }
        });
        let renewing = node.clone();
        host.spawn(async move { renewing.keep().await });
        node
    }

    #[tokio::test(start_paused = true)]
    async fn commits_do_not_wait_out_leases_that_nobody_holds() {
        let cluster = TestCluster::start(Setup::default()).await;
        cluster.define(with_a_cache(&cluster.node(0).await.cluster.catalog())).await;
        let (is_flowing, mut nodes) = (Arc::new(AtomicBool::new(true)), Vec::new());
        for node in 0..3 {
            nodes.push(start(cluster.node(node).await, is_flowing.clone()));
        }
        sleep(2 * LEASE).await;
        assert!(nodes.iter().all(Freshness::is_leased));
        cluster.network.kill(&TestCluster::address(2));
        is_flowing.store(false, Release);
        sleep(5 * LEASE).await;

        let began = Instant::now();
        nodes[0].await_everywhere(Need::Tables).await;
        assert!(began.elapsed().as_millis() < 900, "{:?}", began.elapsed());
    }

    /// The reader keeps the sequencer's lease, and hears nothing else. The writer never knew the cache,
    /// and the follower has yet to hear that it has gone.
    #[tokio::test(start_paused = true)]
    async fn commits_are_held_while_any_node_could_read_the_last_cache() {
        drop_the_last_cache(false).await;
    }

    /// The writer then reports the drop done without them, which does not make it settle.
    #[tokio::test(start_paused = true)]
    async fn commits_are_held_for_the_last_cache_although_the_writers_views_are_late() {
        drop_the_last_cache(true).await;
    }

    async fn drop_the_last_cache(has_late_views: bool) {
        let cluster = TestCluster::start(Setup::default()).await;
        let with = cluster.define(with_a_cache(&cluster.node(0).await.cluster.catalog())).await;
        let without = tributary_plan::drop_cache(&with, with.cache_named("c").unwrap().id);
        let mut nodes = Vec::new();
        for node in 0..3 {
            nodes.push((cluster.node(node).await, TestCluster::address(node)));
        }
        let follower = crate::follower_of(&nodes[0].0.cluster);
        nodes.sort_by_key(|(it, _)| {
            it.cluster.relay_parent().is_none() || Some(it.cluster.node_id()) == follower
        });
        cluster.network.spare(Some(Lane::Lease));
        cluster.network.isolate(&nodes[0].1);
        let [reader, writer] = [0, 1].map(|node| nodes[node].0.cluster.clone());
        if has_late_views {
            writer.report_done(writer.newest());
        }
        let dropped = writer.swap_catalog(writer.catalog_version(), without);
        let watch = async {
            sleep(RETRY).await;
            let is_flowing = Arc::new(AtomicBool::new(true));
            let flowing = |(node, _)| start(node, is_flowing.clone());
            let nodes = Vec::from_iter(nodes.into_iter().map(flowing));
            assert!(!nodes[1].has_caches() && nodes[0].has_caches() && reader.holds_lease());
            while !nodes[1].is_leased() {
                assert!(nodes[1].may_hide_commits());
                sleep(Duration::from_millis(1)).await;
            }
            assert!(reader.holds_lease());
            // From now on no barrier passes, as none would before the drop has settled.
            is_flowing.store(false, Release);
            while reader.holds_lease() {
                assert!(nodes[1].may_hide_commits());
                // The reader's lease from the follower could have begun as late as the writer's.
                nodes[1].await_everywhere(Need::Tables).await;
                assert!(!reader.holds_lease() || nodes[1].lag() >= LEASE);
                sleep(Duration::from_millis(1)).await;
            }
            sleep(2 * LEASE).await;
            assert!(!nodes[1].may_hide_commits());
        };
        tokio::join!(dropped, watch).0.unwrap();
    }
}
