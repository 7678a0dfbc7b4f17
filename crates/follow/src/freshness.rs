//! How far behind PostgreSQL this node's caches may be.
//!
//! Each barrier that passes is a lease: the caches may be read for one second from when it was
//! *asked*. So whatever PostgreSQL commits, be it a row or a `REVOKE`, binds every node a second
//! later, even if the follower is dead. A node that is late sends its reads upstream. The one
//! exception is a PostgreSQL that most nodes cannot reach, when old answers are better than none.
//!
//! A commit's reply waits for a barrier that no node is left out of, or for every lease to end.
//! A node that is far behind waits for
//! neither, or an outage would add a second to each write. That is safe because all nodes ask equally
//! often and are answered in turn, so the others' leases have ended too. And a node whose lease has
//! ended serves again only after a *probation*, by when the others have gone back to waiting.
//!
//! Invariant: all that was committed upstream before `covered` is visible at `epoch`, which is settled.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use tributary_epoch::{Cluster, Epoch, LONGEST_DISSENT};
use tributary_host::Host;
use tributary_schema::Server;
use tributary_upstream::{Connection, is_listening};
use tributary_value::{SqlResult, SqlState};

use crate::messages::{AskReach, Barrier};

/// The most that a cached answer may lag PostgreSQL. It is the second that is promised.
pub(crate) const LEASE: Duration = Duration::from_secs(1);
const _: () = assert!(LEASE.as_millis() <= LONGEST_DISSENT.as_millis());
/// Several renewals fit in a lease, so that one may be lost.
const RENEWAL: Duration = Duration::from_millis(200);
/// With this much lag here, every node's lease has ended, unless this one is out of touch.
const ALL_LATE: Duration = Duration::from_millis(1500);
/// Time for every other node to ask for a barrier, and to be answered.
const PROBATION: Duration = Duration::from_millis(400);
/// A read would rather go upstream than wait longer for a barrier.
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

/// Who may answer this node's reads for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Current,
    /// The caches are behind, and PostgreSQL has to answer.
    Late,
    /// The caches are behind, but PostgreSQL cannot answer.
    Alone,
}

/// What a node knows of how far its caches are behind PostgreSQL. Clones are cheap.
#[derive(Clone)]
pub struct Freshness(Arc<Inner>);

/// Its times are [`LocalTime`]s, and 0 is never.
struct Inner {
    host: Host,
    cluster: Cluster,
    started: Instant,
    covered: AtomicU64,
    epoch: AtomicU64,
    /// The caches may be read once `covered` is beyond this.
    probation_end: AtomicU64,
    /// Whether the node is behind, and its last ping succeeded.
    is_reached: AtomicBool,
    /// When a ping last failed, and most nodes had no sign of PostgreSQL either, unless one has since.
    silent: AtomicU64,
    /// When a session last heard from PostgreSQL, if that was while the node was behind.
    heard: AtomicU64,
}

impl Freshness {
    pub(crate) fn new(host: Host, cluster: Cluster) -> Freshness {
        let (covered, epoch, probation_end, silent, heard) = Default::default();
        let started = Instant::now();
        Freshness(Arc::new(Inner {
            host,
            cluster,
            started,
            covered,
            epoch,
            probation_end,
            is_reached: AtomicBool::new(false),
            silent,
            heard,
        }))
    }

    /// For noting when a session last heard from PostgreSQL.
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

    /// Whether what PostgreSQL said at `moment` is now older than anything may be that a read relies on.
    pub fn has_lapsed(&self, moment: LocalTime) -> bool {
        Duration::from_nanos(self.now().0.saturating_sub(moment.0)) >= LEASE
    }

    /// The caches show every commit that is older than this.
    pub fn lag(&self) -> Duration {
        self.age(&self.0.covered).unwrap_or_else(|| self.0.started.elapsed())
    }

    fn is_leased(&self) -> bool {
        let covered = self.0.covered.load(Acquire);
        covered > self.0.probation_end.load(Acquire)
            && Duration::from_nanos(self.now().0.saturating_sub(covered)) < LEASE
    }

    /// Whether the caches may answer now.
    pub fn standing(&self) -> Standing {
        if self.is_leased() {
            Standing::Current
        } else if self.is_recent(&self.0.silent) && !self.is_recent(&self.0.heard) {
            Standing::Alone
        } else {
            Standing::Late
        }
    }

    /// Returns once PostgreSQL is known to be out of reach, which may be never.
    pub async fn until_alone(&self) {
        while self.standing() != Standing::Alone {
            sleep(RETRY).await;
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
            _ = timeout(SHORT_WAIT, self.barrier()).await;
        }
        self.epoch_after(moment)
    }

    /// Returns once no node's caches can hide what has been committed: because they show it, or
    /// because their leases have ended. A node that has long been late takes it that they all have,
    /// unless it must `be_certain`.
    pub async fn await_everywhere(&self, be_certain: bool) {
        // Earlier barriers may pass meanwhile, here and elsewhere, so the lag is looked at again.
        let all_are_late = async {
            while let Some(left) = ALL_LATE.checked_sub(self.lag()) {
                sleep(left).await;
            }
        };
        // Settling leaves behind a node that has stalled or is cut off, whose lease may still run.
        let shown_by_all = async {
            self.barrier().await;
            self.0.cluster.wait_unanimous(Epoch(self.0.epoch.load(Acquire))).await;
        };
        tokio::select! {
            biased;
            () = all_are_late, if !be_certain => {}
            _ = timeout(LEASE, shown_by_all) => {}
        }
    }

    /// Returns once the caches show all that has been committed by now, which may be never.
    pub async fn barrier(&self) {
        while !self.pass(true).await {
            sleep(RETRY).await;
        }
    }

    /// Whether a barrier passes in time, which shows that PostgreSQL is running.
    pub async fn is_flowing(&self, patience: Duration) -> bool {
        timeout(patience, self.barrier()).await.is_ok()
    }

    /// Asks for one barrier, and returns whether it passed.
    async fn pass(&self, is_urgent: bool) -> bool {
        let Inner { host, cluster, .. } = &*self.0;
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
        let Some(epoch) = answer else { return false };
        cluster.wait_settled(epoch).await;
        let is_wanted = || cluster.catalog().upstream.iter().any(|it| !it.caches.is_empty());
        if !self.is_recent(&self.0.covered) && is_wanted() {
            self.0.probation_end.fetch_max(self.now().0 + PROBATION.as_nanos() as u64, Release);
        }
        self.0.epoch.fetch_max(epoch.0, Release);
        self.0.covered.fetch_max(asked.0, Release);
        true
    }

    pub(crate) fn answer_peers(&self) {
        let freshness = self.clone();
        self.0.host.on_request(move |_, AskReach, responder| {
            responder.reply(freshness.lag() <= SUSPICIOUS || freshness.0.is_reached.load(Acquire));
        });
    }

    /// Whether, with this node, most have no sign of PostgreSQL. If the fault is only ours, the others
    /// go on acknowledging writes and revocations, which an old answer would hide.
    async fn do_peers_agree(&self) -> bool {
        let Inner { host, cluster, .. } = &*self.0;
        let membership = cluster.membership();
        let peers = membership.live_nodes().iter().filter(|id| **id != cluster.node_id());
        let ask = |address| host.call(address, AskReach, PING_PATIENCE);
        let mut answers: FuturesUnordered<_> =
            peers.filter_map(|id| membership.address(*id)).map(ask).collect();
        let mut needed = answers.len().div_ceil(2);
        while needed > 0 {
            match answers.next().await {
                Some(Ok(false)) => needed -= 1,
                Some(Err(_)) => {}
                Some(Ok(true)) | None => return false,
            }
        }
        true
    }

    /// Renews the lease, and finds out why if that fails. It never ends.
    pub(crate) async fn keep(&self) {
        let (metrics, cluster) = (self.0.host.metrics(), &self.0.cluster);
        let help = "The caches show every upstream commit that is older than this.";
        let lag = metrics.gauge("tributary_follow_lag_seconds", help);
        let renew = async {
            let (mut ticks, mut asked) = (interval(RENEWAL), FuturesUnordered::new());
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            loop {
                tokio::select! {
                    biased;
                    Some(_) = asked.next() => {}
                    _ = ticks.tick() => asked.push(timeout(2 * LEASE, self.pass(false))),
                }
            }
        };
        let watch = async {
            let mut connection = None;
            loop {
                sleep(PING_PAUSE).await;
                let upstream = cluster.catalog().upstream.clone();
                lag.set(if upstream.is_some() { self.lag().as_secs_f64() } else { 0.0 });
                let is_reached = match upstream.filter(|_| self.lag() > SUSPICIOUS) {
                    Some(upstream) => Some(is_there(&upstream.server, &mut connection).await),
                    None => {
                        connection = None;
                        None
                    }
                };
                self.0.is_reached.store(is_reached == Some(true), Release);
                let is_silent = is_reached == Some(false) && self.do_peers_agree().await;
                self.0.silent.store(if is_silent { self.now().0 } else { 0 }, Release);
            }
        };
        tokio::join!(renew, watch);
    }
}

/// A server that turns us away for any reason but being down may well serve the sessions. So may one
/// that is too busy to answer, whose machine still takes connections.
async fn is_there(server: &Server, kept: &mut Option<Connection>) -> bool {
    let ping = async {
        if let Some(mut connection) = kept.take()
            && connection.query("").await.is_ok()
        {
            return Ok(connection);
        }
        Connection::open(server).await
    };
    let knock = async {
        sleep(PING_PATIENCE / 3).await;
        if !is_listening(server).await {
            std::future::pending().await
        }
    };
    let reply: Result<SqlResult<_>, _> = tokio::select! {
        biased;
        reply = timeout(PING_PATIENCE, ping) => reply,
        () = knock => return true,
    };
    match reply {
        Ok(Ok(connection)) => kept.replace(connection).is_none(),
        Ok(Err(error)) => {
            !matches!(error.state, SqlState::CONNECTION_FAILURE | SqlState::CANNOT_CONNECT_NOW)
        }
        Err(_) => false,
    }
}
