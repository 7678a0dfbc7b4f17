//! How far behind PostgreSQL this node's caches may be.
//!
//! Each barrier that passes is a lease: the caches may be read for one second from when it was
//! *asked*. So whatever PostgreSQL commits, be it a row or a `REVOKE`, binds every node a second
//! later, even if the follower is dead. A node that is late sends its reads upstream. The one
//! exception is a PostgreSQL that cannot be reached, when old answers are better than none.
//!
//! Invariant: all that was committed upstream before `covered` is visible at `epoch`, which is settled.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout};
use tributary_epoch::{Cluster, Epoch};
use tributary_host::Host;
use tributary_schema::Server;
use tributary_upstream::Connection;
use tributary_value::{SqlResult, SqlState};

use crate::messages::Barrier;

/// The most that a cached answer may lag PostgreSQL. It is the second that is promised.
const LEASE: Duration = Duration::from_secs(1);
/// Several renewals fit in a lease, so that one may be lost.
const RENEWAL: Duration = Duration::from_millis(200);
/// With this much lag here, a follower that has stopped has let every node's lease end.
const ALL_LATE: Duration = Duration::from_millis(1500);
const SHORT_WAIT: Duration = Duration::from_millis(100);
/// With this much lag, PostgreSQL is pinged. The verdict is in before the lease ends.
const SUSPICIOUS: Duration = Duration::from_millis(400);
/// What is left of the lease after that, less a margin.
const PING_PATIENCE: Duration = Duration::from_millis(450);
/// Between pings, so that a PostgreSQL that is struggling gets few from each node.
const PING_PAUSE: Duration = Duration::from_millis(100);
/// While readers are waiting for a barrier that has failed.
const RETRY: Duration = Duration::from_millis(20);

/// A time on this node's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LocalTime(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Current,
    /// The caches are behind, and PostgreSQL has to answer.
    Late,
    /// The caches are behind, but PostgreSQL cannot answer.
    Alone,
}

#[derive(Clone)]
pub struct Freshness(Arc<Inner>);

/// Its times are [`LocalTime`]s, and 0 is never.
struct Inner {
    host: Host,
    cluster: Cluster,
    started: Instant,
    covered: AtomicU64,
    epoch: AtomicU64,
    /// When a ping last failed, unless one has succeeded since.
    silent: AtomicU64,
    /// When a session last heard from PostgreSQL, if that was while the node was behind.
    heard: AtomicU64,
}

impl Freshness {
    pub(crate) fn new(host: Host, cluster: Cluster) -> Freshness {
        let (covered, epoch, silent, heard) = Default::default();
        let started = Instant::now();
        Freshness(Arc::new(Inner { host, cluster, started, covered, epoch, silent, heard }))
    }

    pub fn now(&self) -> LocalTime {
        LocalTime(1 + self.0.started.elapsed().as_nanos() as u64)
    }

    fn age(&self, moment: &AtomicU64) -> Option<Duration> {
        let moment = Some(moment.load(Acquire)).filter(|moment| *moment > 0)?;
        Some(Duration::from_nanos(self.now().0.saturating_sub(moment)))
    }

    fn is_recent(&self, moment: &AtomicU64) -> bool {
        self.age(moment).is_some_and(|age| age < LEASE)
    }

    /// The caches show every commit that is older than this.
    pub fn lag(&self) -> Duration {
        self.age(&self.0.covered).unwrap_or_else(|| self.0.started.elapsed())
    }

    pub fn standing(&self) -> Standing {
        if self.is_recent(&self.0.covered) {
            Standing::Current
        } else if self.is_recent(&self.0.silent) && !self.is_recent(&self.0.heard) {
            Standing::Alone
        } else {
            Standing::Late
        }
    }

    /// A PostgreSQL that is too busy for a ping is still there.
    pub fn note_reply(&self) {
        if self.0.silent.load(Relaxed) > 0 {
            self.0.heard.store(self.now().0, Release);
        }
    }

    /// An epoch that shows all that was committed by `moment`, if one is known.
    pub fn epoch_after(&self, moment: LocalTime) -> Option<Epoch> {
        (self.0.covered.load(Acquire) > moment.0).then(|| Epoch(self.0.epoch.load(Acquire)))
    }

    /// The same, with a short wait for a barrier if need be.
    pub async fn catch_up(&self, moment: LocalTime) -> Option<Epoch> {
        if self.epoch_after(moment).is_none() && self.standing() == Standing::Current {
            _ = timeout(SHORT_WAIT, self.pass(true)).await;
        }
        self.epoch_after(moment)
    }

    /// Returns once no node's caches can hide what has been committed: because they show it, or
    /// because their leases have ended. A node that has long been late takes it that they all have,
    /// unless it must `be_certain`.
    pub async fn await_everywhere(&self, be_certain: bool) {
        let patience =
            if be_certain { LEASE } else { ALL_LATE.saturating_sub(self.lag()).min(LEASE) };
        if !patience.is_zero() {
            _ = timeout(patience, self.pass(true)).await;
        }
    }

    /// Returns once the caches show all that has been committed by now, which may be never.
    pub async fn barrier(&self) {
        self.pass(true).await;
    }

    /// Whether a barrier passes in time, which shows that PostgreSQL is running.
    pub async fn is_flowing(&self, patience: Duration) -> bool {
        timeout(patience, self.pass(true)).await.is_ok()
    }

    async fn pass(&self, is_urgent: bool) {
        let Inner { host, cluster, .. } = &*self.0;
        loop {
            let (asked, follower) = (self.now(), crate::follower_of(cluster));
            let address = follower.and_then(|id| cluster.membership().address(id).cloned());
            let ask = async { host.call(&address?, Barrier { is_urgent }, LEASE).await.ok() };
            // A follower that is paused neither answers nor hangs up.
            let mut membership = cluster.watch_membership();
            let answer = tokio::select! {
                biased;
                answer = ask => answer,
                _ = membership.wait_for(|_| crate::follower_of(cluster) != follower) => None,
            };
            if let Some(epoch) = answer {
                cluster.wait_settled(epoch).await;
                self.0.epoch.fetch_max(epoch.0, Release);
                self.0.covered.fetch_max(asked.0, Release);
                return;
            }
            sleep(if is_urgent { RETRY } else { RENEWAL }).await;
        }
    }

    /// Renews the lease, and finds out why if that fails. It never ends.
    pub(crate) async fn keep(&self) {
        let (metrics, cluster) = (self.0.host.metrics(), &self.0.cluster);
        let help = "The caches show every upstream commit that is older than this.";
        let lag = metrics.gauge("tributary_follow_lag_seconds", help);
        let renew = async {
            loop {
                crate::until_following(cluster).await;
                let next = Instant::now() + RENEWAL;
                _ = timeout(2 * LEASE, self.pass(false)).await;
                sleep_until(next).await;
            }
        };
        let watch = async {
            let mut connection = None;
            loop {
                sleep(PING_PAUSE).await;
                let upstream = cluster.catalog().upstream.clone();
                lag.set(if upstream.is_some() { self.lag().as_secs_f64() } else { 0.0 });
                let is_silent = match upstream.filter(|_| self.lag() > SUSPICIOUS) {
                    Some(upstream) => !is_there(&upstream.server, &mut connection).await,
                    None => {
                        connection = None;
                        false
                    }
                };
                self.0.silent.store(if is_silent { self.now().0 } else { 0 }, Release);
            }
        };
        tokio::join!(renew, watch);
    }
}

/// A server that turns us away for any reason but being down may well serve the sessions.
async fn is_there(server: &Server, kept: &mut Option<Connection>) -> bool {
    let ping = async {
        if let Some(mut connection) = kept.take()
            && connection.query("").await.is_ok()
        {
            return Ok(connection);
        }
        Connection::open(server).await
    };
    let reply: Result<SqlResult<_>, _> = timeout(PING_PATIENCE, ping).await;
    match reply {
        Ok(Ok(connection)) => kept.replace(connection).is_none(),
        Ok(Err(error)) => {
            !matches!(error.state, SqlState::CONNECTION_FAILURE | SqlState::CANNOT_CONNECT_NOW)
        }
        Err(_) => false,
    }
}
