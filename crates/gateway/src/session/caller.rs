//! What every statement knows of its client: its settings, how far it has got, and how long it waits.
//!
//! Invariant: `progress` is raised before a reply that depends on it is released, and every wait
//! here ends at the statement's deadline.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use tokio::time::{Instant, timeout, timeout_at};
use tributary_epoch::{Cluster, Epoch, Unreachable};
use tributary_host::{Bug, Host};
use tributary_query::{Context, Engine, Outcome, Reach, SessionState, timed_out};
use tributary_schema::Catalog;
use tributary_shard::{Commit, Shards, Suspects};
use tributary_system::backends::User;
use tributary_value::heap::Account;
use tributary_value::{Expr, SqlError, SqlResult, SqlState, Value};
use tributary_view::Served;

use super::clock::SessionClock;
use super::doubt::{Doubt, Inquiry};
use super::interrupts::Canceller;
use super::login::Actor;
use super::progress::{Progress, explain_wait};
use super::settings::{NO_TIMEOUT, Settings};
use crate::activity::peers::{Onlooker, wall_micros};
use crate::staleness;

/// Longer than a healthy sequencer takes to answer. It adds to the wait of each request on a node
/// that is cut off, so it is short.
const TOKEN_PATIENCE: Duration = Duration::from_millis(50);

/// It knows nothing of transactions, statements or output.
pub struct Caller {
    host: Host,
    /// The node's.
    max_staleness: Duration,
    /// The most by which this node has been found to lag, since the statement began and its last message came.
    assured: Option<Duration>,
    /// See [`Caller::bound`].
    pub(super) bound: Option<Epoch>,
    pub cluster: Cluster,
    pub shards: Shards,
    pub progress: Progress,
    /// Into its writes whose outcomes are unknown, and those of the sessions whose tokens it has.
    inquiry: Option<Box<Inquiry>>,
    /// The epoch that ended the last one. An earlier snapshot may lack writes that have shown since.
    pub doubt_ended: Epoch,
    /// The latest epoch at which this statement's cached answer is known to hold. The session may not rise so far.
    pub answered_at: Epoch,
    /// The rows of a hit that was not answered at once, since their last change had not settled, and the version
    /// of its catalog.
    pub unsettled: Option<Box<(Served, BytesMut, u64)>>,
    pub clock: SessionClock,
    pub locals: Locals,
    /// The same as its settings'.
    pub canceller: Arc<Canceller>,
    pub viewer: crate::queries::Viewer,
    /// The rows of `tributary.queries`, for the statement that began then. It starts again whenever the
    /// catalog changes, which may be more often than they can be made.
    pub queries: Option<(Instant, Vec<tributary_value::Row>)>,
}

/// The part of a session that the engine sees.
pub struct Locals {
    pub settings: Settings,
    pub state: SessionState,
}

impl Locals {
    pub fn context<'a>(&'a mut self, catalog: &'a Catalog, epoch: Epoch) -> Context<'a> {
        let (session, environment) = (&mut self.state, &self.settings);
        let deadline = &environment.canceller.deadline;
        Context { catalog, epoch, deadline, started: None, session, environment }
    }

    /// Binds or plans, until the statement times out, is cancelled or takes too much memory.
    pub fn plan<T>(&self, work: impl FnOnce() -> SqlResult<T>) -> SqlResult<T> {
        self.settings.canceller.plan(work)
    }
}

impl Caller {
    pub fn new(host: Host, cluster: Cluster, shards: Shards, max_staleness: Duration) -> Caller {
        let mut settings = Settings::default();
        settings.onlooker = Some(Onlooker { host: host.clone(), cluster: cluster.clone() });
        Caller {
            host,
            max_staleness,
            assured: None,
            bound: None,
            viewer: None,
            queries: None,
            cluster,
            shards,
            progress: Progress::default(),
            inquiry: None,
            doubt_ended: Epoch(0),
            answered_at: Epoch(0),
            unsettled: None,
            clock: SessionClock::default(),
            canceller: settings.canceller.clone(),
            locals: Locals { settings, state: SessionState::default() },
        }
    }

    /// For a session that runs a statement on behalf of another's client.
    pub fn share_canceller(&mut self, canceller: Arc<Canceller>) {
        self.canceller = canceller.clone();
        self.locals.settings.canceller = canceller;
    }

    /// Gives a session that has logged in its process id, under which others see it from now on.
    pub fn introduce(&mut self, pid: u32) {
        self.locals.settings.process_id = pid;
        let login = self.settings().login.as_ref();
        let user = User { name: Actor::of(login).name.into(), id: login.map(|it| it.id) };
        self.canceller.activity.introduce(pid, user, wall_micros(&self.host));
    }

    pub fn settings(&self) -> &Settings {
        &self.locals.settings
    }

    /// For a message that starts a statement.
    pub fn note_arrival(&mut self) {
        self.locals.settings.arrival = Some(tributary_query::clock(&self.host));
    }

    /// Takes in the time that a token carries.
    pub fn raise_clock(&mut self, time: i64) {
        if let Some(delay) = self.clock.raise(time, &self.host, &self.cluster) {
            self.progress.put_off(delay);
        }
    }

    /// The epoch for what writes or locks, which may not have settled and is no earlier than any bound. The session
    /// rises to it.
    pub fn read_epoch(&mut self) -> Epoch {
        self.progress.raise(self.cluster.shown());
        self.progress.epoch()
    }

    /// Discards what a statement has noted for its end, since it may have been dropped before that.
    pub fn forget_statement(&mut self) {
        self.locals.state.take_restarts();
        self.locals.settings.take_requested();
        self.locals.settings.analysis = None;
    }

    /// Before a reply which tells the client that it has given up locks.
    pub async fn flush_locks(&self) {
        if let Some(locks) = &self.locals.state.locks {
            let _shield = self.canceller.deadline.shield();
            _ = timeout_at(self.canceller.deadline.at(), locks.flush()).await;
        }
    }

    /// Starts the `statement_timeout` of whatever runs next.
    pub fn start_clock(&mut self) {
        self.locals.state.keep_advice();
        self.resume_clock(Duration::ZERO);
        self.forget_assurance();
    }

    /// For a message that may have been sent after this node was last found to be current.
    pub fn forget_assurance(&mut self) {
        (self.assured, self.bound) = (None, None);
    }

    /// The same for a statement that has `spent` some of it already.
    pub fn resume_clock(&mut self, spent: Duration) {
        let left = self.locals.settings.timeout().saturating_sub(spent);
        self.canceller.deadline.start(left, self.settings().has_chosen_timeout());
    }

    /// For what a statement has left to do after DDL or a `COPY`.
    pub fn restore_clock(&mut self) {
        self.allow(self.settings().timeout());
        self.forget_assurance();
    }

    /// For DDL or a `COPY`: leaves only a timeout that the client has chosen.
    pub fn stop_clock(&mut self) {
        self.allow(NO_TIMEOUT);
    }

    /// Gives the next step so long, within the limit.
    pub fn allow(&mut self, patience: Duration) {
        self.canceller.deadline.allow(patience);
    }

    pub fn time_spent(&self) -> Duration {
        let left = self.canceller.deadline.at() - Instant::now();
        self.locals.settings.timeout().saturating_sub(left)
    }

    pub fn is_overdue(&self) -> bool {
        self.canceller.deadline.has_passed()
    }

    /// Waits until this node holds all that the session has seen, and all that anyone had been told was
    /// written when the statement began.
    pub async fn catch_up(&mut self) -> SqlResult<()> {
        self.assure(self.allowed_staleness()).await?;
        self.catch_up_with_itself().await
    }

    /// Returns whether the node has a bound at hand. If not, only one that was found for this message still counts.
    #[inline]
    pub fn take_bound(&mut self) -> bool {
        let bound = self.cluster.bound();
        self.bound = bound.or(self.bound.filter(|_| self.assured.is_some()));
        bound.is_some()
    }

    /// How old the session's answers may be.
    pub fn allowed_staleness(&self) -> Duration {
        self.settings().max_staleness().min(self.max_staleness)
    }

    /// Waits until this node has every write and change of the catalog that was acknowledged more than
    /// `allowed` ago, and checks the session's login by that.
    pub async fn assure(&mut self, allowed: Duration) -> SqlResult<()> {
        let is_planted = allowed.is_zero() && self.host.has_bug(Bug::MinorityAcceptsWrites);
        if self.assured.is_none_or(|lag| lag > allowed) && !is_planted {
            let is_current = self.take_bound();
            if !is_current {
                let assured = Box::pin(staleness::assure(&self.cluster, allowed));
                self.bound = self.canceller.guard(assured).await.flatten()?;
            }
            self.assured = Some(if is_current { Duration::ZERO } else { allowed });
        }
        self.settings().check_login()
    }

    /// Waits only for what the session itself has seen or written.
    pub async fn catch_up_with_itself(&mut self) -> SqlResult<()> {
        let Caller { cluster, host, .. } = &*self;
        if self.progress.is_reached(cluster) || host.has_bug(Bug::SessionIgnored) {
            return Ok(());
        }
        let reached = Box::pin(self.progress.await_epoch(&self.cluster));
        self.canceller.guard(reached).await.map_err(explain_wait)?
    }

    /// After `SET tributary.token`, so that a forged one fails that and not the next user of a pooled
    /// connection. If that cannot be told at once, the next statement finds out.
    pub async fn check_token(&mut self) -> SqlResult<()> {
        let deadline = self.canceller.deadline.at().min(Instant::now() + TOKEN_PATIENCE);
        let reached = Box::pin(self.progress.await_epoch(&self.cluster));
        timeout_at(deadline, reached).await.unwrap_or(Ok(()))
    }

    /// Raises the session past every write that any node has acknowledged as visible. This node cannot
    /// tell that by itself: it may have been cut off a moment ago.
    pub async fn confirm(&mut self) -> SqlResult<Epoch> {
        let confirmed = self.canceller.guard(Box::pin(self.cluster.confirmed())).await?;
        self.rise_to(confirmed)
    }

    pub async fn confirm_within(&mut self, patience: Duration) -> SqlResult<Epoch> {
        timeout(patience, self.confirm()).await.map_err(|_| timed_out())?
    }

    /// The same for a write that reveals nothing before it is [acknowledged](Self::acknowledge). That
    /// waits for the epoch to settle, which may take seconds, so this does not.
    pub async fn confirm_unsettled(&mut self) -> SqlResult<Epoch> {
        let confirmed = Box::pin(self.cluster.confirmed_unsettled());
        let confirmed = self.canceller.guard(confirmed).await?;
        self.rise_to(confirmed)
    }

    fn rise_to(&mut self, confirmed: Result<Epoch, Unreachable>) -> SqlResult<Epoch> {
        let refused = |_| SqlError::refused("this node cannot reach the sequencer");
        self.assured = confirmed.map_or(self.assured, |_| Some(Duration::ZERO));
        confirmed.map_err(refused).inspect(|epoch| self.progress.raise(*epoch))
    }

    /// Has later statements wait for the fate of these writes too.
    pub fn add_doubt(&mut self, doubt: Doubt) {
        let doubt = self.doubt().unwrap_or_default().and(doubt);
        self.inquiry =
            Some(Box::new(Inquiry::start(doubt, &self.host, &self.cluster, &self.shards)));
    }

    /// What is still in doubt. The session rises past what no longer is.
    #[inline]
    pub fn doubt(&mut self) -> Option<Doubt> {
        let inquiry = self.inquiry.as_ref()?;
        let Some(&epoch) = inquiry.end.peek() else { return Some(inquiry.doubt) };
        self.end_doubt(epoch);
        None
    }

    fn end_doubt(&mut self, epoch: Epoch) {
        self.progress.raise(epoch);
        (self.inquiry, self.doubt_ended) = (None, epoch);
    }

    /// Before a statement that tells of the rows in its `reach`. One that `takes_snapshot` also waits for the sake of
    /// those that follow, unless that would be in vain.
    pub async fn settle_doubt_of(
        &mut self,
        takes_snapshot: bool,
        reach: impl FnOnce() -> Reach,
    ) -> SqlResult<()> {
        if self.inquiry.is_none() {
            return Ok(());
        }
        let matters = |doubt: &Doubt, cluster: &Cluster| {
            takes_snapshot && !doubt.is_stuck(cluster) || doubt.touches(&reach(), cluster)
        };
        Box::pin(self.settle_doubt(matters)).await
    }

    /// Waits until nothing is in doubt, if what is `matters`.
    pub async fn settle_doubt(
        &mut self,
        matters: impl FnOnce(&Doubt, &Cluster) -> bool,
    ) -> SqlResult<()> {
        let doubt = self.doubt().filter(|doubt| matters(doubt, &self.cluster));
        let (Some(doubt), Some(inquiry)) = (doubt, &self.inquiry) else { return Ok(()) };
        let settled = match doubt.is_stuck(&self.cluster) {
            true => Err(SqlError::refused("a shard or the sequencer cannot be reached")),
            false => self.canceller.guard(inquiry.end.clone()).await,
        };
        let why =
            "The outcome of an earlier write is still unknown, and the answer may depend on it.";
        self.end_doubt(settled.map_err(|error| error.with_detail(why))?);
        Ok(())
    }

    /// [`Caller::acknowledge`] for a client's write, which leaves that `doubt` if its outcome is unknown.
    pub async fn conclude<T>(
        &mut self,
        outcome: Outcome<T>,
        doubt: impl FnOnce() -> Doubt,
    ) -> SqlResult<T> {
        let commit = outcome.commit;
        let result = self.acknowledge(outcome).await;
        if result.as_ref().is_err_and(|error| error.state == SqlState::OUTCOME_UNKNOWN) {
            let shards = match commit {
                Some(Commit::Logged { shard, .. }) => Suspects::of([shard.0]),
                Some(Commit::Sequenced(epoch)) => {
                    self.progress.raise(epoch);
                    Suspects::default()
                }
                Some(Commit::InDoubt(shards)) => shards,
                None => Suspects::ALL,
            };
            self.add_doubt(Doubt { shards, ..doubt() });
        }
        result
    }

    /// Releases the result of a write once all that it reveals is settled, be it an error.
    ///
    /// Under `synchronous_commit = local` it only has to be in an epoch. Before that, nothing but its
    /// shard knows of it: a search elsewhere would miss it, and its loss would go unnoticed.
    pub async fn acknowledge<T>(&mut self, outcome: Outcome<T>) -> SqlResult<T> {
        let Outcome { result, epoch, commit } = outcome;
        let reveals_nothing = |error: &SqlError| {
            commit.is_none() && matches!(error.state, SqlState::REFUSED | SqlState::OUTCOME_UNKNOWN)
        };
        if result.as_ref().is_err_and(reveals_nothing) {
            return result;
        }
        let Caller { host, cluster, shards, locals, .. } = self;
        let waits_until_visible = locals.settings.waits_until_visible();
        let pretends = host.has_bug(Bug::MinorityAcceptsWrites) && cluster.is_cut_off();
        if pretends || host.has_bug(Bug::SessionIgnored) && !waits_until_visible {
            return result;
        }
        let settled = async {
            let epoch = match commit {
                Some(commit) => epoch.max(shards.visible(commit).await),
                None => epoch,
            };
            match waits_until_visible {
                true => cluster.wait_settled(epoch).await,
                false => cluster.keep_pace(epoch).await,
            }
            epoch
        };
        match (timeout_at(self.canceller.deadline.at(), settled).await.ok(), result) {
            (Some(epoch), result) => {
                self.progress.raise(epoch);
                result
            }
            (None, Err(error)) if error.state == SqlState::OUTCOME_UNKNOWN => Err(error),
            (None, Err(_)) => Err(SqlError::refused("the write had no effect, and timed out")),
            (None, Ok(_)) => Err(SqlError::new(
                SqlState::OUTCOME_UNKNOWN,
                "the write did not become visible in time: it is applied once or not at all",
            )),
        }
    }

    /// Waits while `is_locked` says that another's lease is in the way.
    pub async fn await_unlocked(&mut self, is_locked: impl Fn(&Catalog) -> bool) -> SqlResult<()> {
        let is_free = |catalog: &Catalog| catalog.leases.is_empty() || !is_locked(catalog);
        if is_free(&self.cluster.schema().catalog) {
            return Ok(());
        }
        let _pause = self.canceller.deadline.pause();
        let mut schema = self.cluster.watch_schema();
        let patience = self.locals.settings.lock_timeout().unwrap_or(2 * NO_TIMEOUT);
        let freed = Box::pin(async {
            let freed = timeout(patience, schema.wait_for(|it| is_free(&it.catalog)));
            let message = "canceling statement due to lock timeout";
            freed.await.map(drop).map_err(|_| SqlError::new(SqlState::LOCK_NOT_AVAILABLE, message))
        });
        self.canceller
            .guard(freed)
            .await
            .flatten()
            .map_err(|error| error.with_detail("A table is locked by DDL that has not committed."))
    }

    /// Evaluates expressions that refer to no column or parameter.
    pub async fn constants(
        &mut self,
        engine: &Engine,
        expressions: &[Expr],
        catalog: &Catalog,
        started: Value,
    ) -> SqlResult<Vec<Value>> {
        let context = self.locals.context(catalog, self.cluster.floor());
        let mut context = Context { started: Some(&started), ..context };
        let values = pin!(async {
            let mut values = Vec::new();
            for expression in expressions {
                values.push(engine.constant(expression, &[], &mut context).await?);
            }
            Ok(values)
        });
        Account::default().over(values).await
    }
}
