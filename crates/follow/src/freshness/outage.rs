//! Reading without a lease, while no node can reach PostgreSQL.
//!
//! Such a read may lack what is written straight to PostgreSQL, since nothing tells a server that has
//! stopped from one that is cut off. It must not lack a commit that a node has acknowledged. So it
//! needs a *promise* from every member, this one included: an epoch that shows all that the member has
//! acknowledged, and all that it will within a lease's time. Most members would not do. One that is
//! silent may be cut off from the rest, and acknowledging commits.
//!
//! A member that has just started, or has left, cannot answer for what it acknowledged before, and the
//! process that did may still be running. The [roll](super::roll) and a barrier settle both. A node that
//! starts in an outage can have neither, and is believed only if the promises of all still held then.
//!
//! Invariant: a commit is acknowledged only once every promise whose epoch lacks it has run out.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tributary_epoch::{Epoch, NodeId};
use tributary_schema::{Server, Upstream};
use tributary_upstream::{Connection, is_listening};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::{Freshness, Inner, LEASE, LocalTime, RETRY};
use crate::messages::{AskPromise, Promise};

/// With this much lag, PostgreSQL is pinged. The verdict is in before the lease ends.
const SUSPICIOUS: Duration = Duration::from_millis(400);
/// What is left of the lease after that, less a margin.
const PING_PATIENCE: Duration = Duration::from_millis(450);
/// Between pings, so that a PostgreSQL that is struggling gets few from each node.
const PING_PAUSE: Duration = Duration::from_millis(100);

/// The caches lack a commit, and may be read without it while PostgreSQL is lost.
#[derive(Debug)]
pub struct Withheld;

/// Its times are [`LocalTime`]s.
#[derive(Default)]
pub struct Outage {
    /// Whether the node is behind and its last ping succeeded, and whether that failed.
    is_reached: AtomicBool,
    is_lost: AtomicBool,
    /// Until when the promises of all members hold, or last held in this outage.
    agreed_until: AtomicU64,
    /// Until when PostgreSQL counts as there, because a session has heard from it although pings fail.
    heard_until: AtomicU64,
    promises: Mutex<Promises>,
}

impl Outage {
    fn is_alone(&self, now: LocalTime) -> bool {
        (self.heard_until.load(Acquire)..self.agreed_until.load(Acquire)).contains(&now.0)
    }

    fn has_sign_of_postgresql(&self, now: LocalTime) -> bool {
        self.is_reached.load(Acquire) || now.0 < self.heard_until.load(Acquire)
    }

    fn note_reply(&self, now: impl FnOnce() -> LocalTime) {
        if self.is_lost.load(Relaxed) {
            // It outlasts the wait of a commit that is in this reply.
            self.heard_until.store(now().plus(2 * LEASE).0, Release);
        }
    }

    /// Takes in whether a ping succeeded, or `None` if the caches are current and none was sent.
    async fn note_ping(&self, is_reached: Option<bool>, seek_agreement: impl Future<Output = ()>) {
        if is_reached.is_none() {
            // What was heard as one outage ended must not hold up the promises for the next.
            self.heard_until.store(0, Release);
        }
        self.is_reached.store(is_reached == Some(true), Release);
        match is_reached {
            Some(false) => seek_agreement.await,
            _ => self.agreed_until.store(0, Release),
        }
        self.is_lost.store(is_reached == Some(false), Release);
    }
}

/// Those that this node has made.
#[derive(Default)]
struct Promises {
    /// When it heard of the last commit that it has acknowledged, or is about to.
    last_commit: Option<LocalTime>,
    /// When it made the last. Its start counts as one: those from before are forgotten, and other
    /// nodes may be counting on all members' promises without having heard of a new member.
    last_made: LocalTime,
}

impl Promises {
    /// For a node whose `epoch` shows what was committed before `covered`. It gives its `uptime` if
    /// that may not be all that earlier processes of its name acknowledge.
    fn offer(&self, covered: LocalTime, epoch: Epoch, uptime: Option<Duration>) -> Option<Promise> {
        self.last_commit.is_none_or(|last| last < covered).then_some(Promise { epoch, uptime })
    }
}

impl Promise {
    /// Whether what its maker may have forgotten is shown by a node whose last promises from all ran
    /// out `unvouched` ago, if it has had any in this outage. A barrier would not do: an earlier
    /// process may have gone on after it.
    fn suffices(&self, unvouched: Option<Duration>) -> bool {
        // Clocks run at slightly different rates, which adds up in a long outage.
        self.uptime.is_none_or(|uptime| unvouched.is_some_and(|it| it < uptime - uptime / 100))
    }
}

impl Freshness {
    pub(super) fn is_alone(&self) -> bool {
        self.0.outage.is_alone(self.now())
    }

    /// A PostgreSQL that is too busy for a ping is still there.
    pub fn note_reply(&self) {
        self.0.outage.note_reply(|| self.now());
    }

    /// Returns once no promise stands in the way of acknowledging what was `committed` by then.
    ///
    /// An outage that begins under load always catches some commit on its way to the caches. To
    /// acknowledge that would stop all reads. Its session has lost PostgreSQL anyway, so it is ended.
    pub(super) async fn keep_promises(
        &self,
        committed: LocalTime,
        server: &Server,
    ) -> Result<(), Withheld> {
        let Outage { is_reached, is_lost, promises, .. } = &self.0.outage;
        let is_shown = || self.covered() > committed;
        let verdict = async {
            while !(is_shown() || is_reached.load(Acquire) || is_lost.load(Acquire)) {
                sleep(RETRY).await;
            }
        };
        _ = timeout(PING_PATIENCE, verdict).await;
        if !is_shown() && self.is_alone() {
            return Err(Withheld);
        }
        let last_made = {
            let mut promises = promises.lock();
            promises.last_commit = promises.last_commit.max(Some(committed));
            promises.last_made
        };
        let left = last_made.plus(LEASE).since(self.now());
        if !left.is_zero() {
            sleep(left).await;
        }
        if is_shown() { Ok(()) } else { self.confirm_membership(committed, server).await }
    }

    fn members(&self) -> Vec<NodeId> {
        self.0.cluster.membership().nodes().map(|member| member.id).collect()
    }

    pub(super) fn make_promises(&self) {
        let this = self.clone();
        self.0.host.on_request(move |_, AskPromise { members }, responder| {
            // A node that has not heard of every member would not ask them all.
            responder.reply((members == this.members()).then(|| this.promise()).flatten());
        });
    }

    /// None is made while there is a sign of PostgreSQL, or by a node that has no cache, and so keeps
    /// no note of its commits.
    fn promise(&self) -> Option<Promise> {
        let has_sign = self.0.outage.has_sign_of_postgresql(self.now());
        if self.lag() <= SUSPICIOUS || has_sign || !self.has_caches() {
            return None;
        }
        let mut promises = self.0.outage.promises.lock();
        // In this order, since the epoch is raised first.
        let uptime = (!self.shows_its_past()).then(|| self.0.host.uptime());
        let (covered, epoch) = (self.covered(), Epoch(self.0.epoch.load(Acquire)));
        let promise = promises.offer(covered, epoch, uptime)?;
        promises.last_made = self.now();
        Some(promise)
    }

    /// Asks every member for a promise, and takes in their epochs.
    async fn seek_agreement(&self) {
        let Inner { host, cluster, outage, .. } = &*self.0;
        let (asked, members) = (self.now(), self.members());
        if self.covered() == LocalTime::default() || !self.shows_the_retired() {
            return;
        }
        let ask = async |id: &NodeId| {
            let address = cluster.membership().address(*id).cloned().ok_or(())?;
            let question = AskPromise { members: members.clone() };
            let promise = host.call(&address, question, LEASE).await.ok().flatten();
            let agreed_until = outage.agreed_until.load(Acquire);
            let unvouched = (agreed_until > 0).then(|| self.now().since(LocalTime(agreed_until)));
            let Promise { epoch, .. } = promise.filter(|it| it.suffices(unvouched)).ok_or(())?;
            cluster.wait_settled(epoch).await;
            self.0.epoch.fetch_max(epoch.0, Release);
            Ok::<(), ()>(())
        };
        let answers: FuturesUnordered<_> = members.iter().map(ask).collect();
        // Otherwise the last promises hold until they run out. A member may only be slow, or be new.
        if let Ok(Ok(())) = timeout(PING_PATIENCE, answers.try_collect()).await {
            outage.agreed_until.store(asked.plus(LEASE).0, Release);
        }
    }

    /// Pings PostgreSQL whenever this node is behind. It never ends.
    pub(super) async fn watch_for_outages(&self) {
        let Inner { host, cluster, outage, .. } = &*self.0;
        let help = "The caches show every upstream commit that is older than this.";
        let lag = host.metrics().gauge("tributary_follow_lag_seconds", help);
        let mut connection = None;
        loop {
            sleep(PING_PAUSE).await;
            let upstream = cluster.catalog().upstream.clone();
            lag.set(if upstream.is_some() { self.lag().as_secs_f64() } else { 0.0 });
            let is_reached = match upstream.filter(|_| self.lag() > SUSPICIOUS) {
                Some(upstream) => Some(self.ping(&upstream, &mut connection).await),
                None => {
                    connection = None;
                    None
                }
            };
            outage.note_ping(is_reached, self.seek_agreement()).await;
        }
    }

    /// A server that has started since the last probe may be a standby or a snapshot, with an older roll.
    async fn ping(&self, upstream: &Upstream, kept: &mut Option<Connection>) -> bool {
        let open = async {
            let mut connection = Connection::open(&upstream.server).await?;
            if connection.incarnation().await? != upstream.incarnation() {
                self.0.roll.doubt();
            }
            Ok(connection)
        };
        is_there(&upstream.server, open, kept).await
    }
}

/// A server that turns us away for any reason but being down may well serve the sessions. So may one
/// that is too busy to answer, whose machine still takes connections.
async fn is_there(
    server: &Server,
    open: impl Future<Output = SqlResult<Connection>>,
    kept: &mut Option<Connection>,
) -> bool {
    let ping = async {
        if let Some(mut connection) = kept.take()
            && connection.query("").await.is_ok()
        {
            return Ok(connection);
        }
        open.await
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
        Ok(Err(error)) => !is_outage(&error),
        Err(_) => false,
    }
}

pub(super) fn is_outage(error: &SqlError) -> bool {
    matches!(error.state, SqlState::CONNECTION_FAILURE | SqlState::CANNOT_CONNECT_NOW)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const NEVER: LocalTime = LocalTime(0);

    #[test]
    fn a_reply_at_the_end_of_one_outage_does_not_stop_reads_in_the_next() {
        // The clock stands still, so the reply never grows old by itself.
        let (outage, now) = (Outage::default(), LocalTime(1));
        let is_served_after_ping = |is_reached| {
            let agree = async {
                if !outage.has_sign_of_postgresql(now) {
                    outage.agreed_until.store(now.plus(LEASE).0, Release);
                }
            };
            outage.note_ping(is_reached, agree).now_or_never().unwrap();
            outage.is_alone(now)
        };
        assert!(is_served_after_ping(Some(false)));
        outage.note_reply(|| now);
        // It counts for as long as the caches are behind.
        assert_eq!([false, true, false].map(Some).map(is_served_after_ping), [false; 3]);
        assert!(!is_served_after_ping(None));
        assert!(is_served_after_ping(Some(false)));
    }

    #[test]
    fn a_node_that_joins_in_an_outage_is_believed_if_the_rest_agreed_when_it_started() {
        let promise = Promises::default().offer(NEVER, Epoch(0), Some(3 * LEASE)).unwrap();
        // The last promises still hold, or ran out after it started.
        assert!(promise.suffices(Some(Duration::ZERO)) && promise.suffices(Some(2 * LEASE)));
        // Before it started, it may have acknowledged what nobody vouches for.
        assert!(!promise.suffices(Some(3 * LEASE)) && !promise.suffices(Some(4 * LEASE)));
        assert!(!promise.suffices(None));
    }

    #[test]
    fn a_node_that_answers_for_its_past_is_always_believed() {
        let promise = Promises::default().offer(NEVER, Epoch(7), None).unwrap();
        assert!(promise.suffices(Some(Duration::MAX)) && promise.suffices(None));
    }

    #[test]
    fn a_promise_needs_a_barrier_from_after_the_last_commit() {
        let promises = Promises { last_commit: Some(LocalTime(5)), ..Promises::default() };
        let epoch = |covered| promises.offer(covered, Epoch(7), None).map(|it| it.epoch);
        assert_eq!([NEVER, LocalTime(5), LocalTime(6)].map(epoch), [None, None, Some(Epoch(7))]);
    }
}
