//! One client's state, and the running of its statements.
//!
//! A session appends the rows and notices of each statement to its output, already encoded. It owns
//! the state, and hands each statement to a part that borrows only what it needs of that:
//!
//! | state | what it is |
//! | --- | --- |
//! | [`Caller`] | the client's settings, how far it has got, and the statement's deadline |
//! | [`Blocks`] | its transaction block, and so its catalog |
//! | [`Named`], [`Cursors`], [`Deferred`] | its prepared statements, its cursors, and the writes that wait for `Sync` |
//!
//! | part | what it runs | the other parts that it calls |
//! | --- | --- | --- |
//! | [`Binder`] | parsing and binding | |
//! | [`Controller`] | `BEGIN`, `COMMIT` and savepoints | |
//! | [`Reports`] | `SHOW` and `EXPLAIN` | |
//! | [`Migrator`](migrator::Migrator) | leases, for DDL in a block | |
//! | [`Definer`] | DDL | `Migrator` |
//! | [`Reader`], [`Writer`], [`Copier`] | queries, writes and `COPY` | the last three |
//!
//! Invariants: `progress` only rises, and is raised before a reply that depends on it is released.
//! Everything between two calls of [`Session::commit_implicit`], outside `BEGIN`, is one write.

mod analyze;
mod block;
mod bounds;
mod caller;
mod catalog;
mod clock;
mod control;
mod copy;
mod cursors;
mod ddl;
mod direct;
mod doubt;
mod ground;
mod interrupts;
mod locks;
mod login;
mod migration;
mod migrator;
mod parting;
mod portals;
mod progress;
mod read;
mod replan;
mod report;
mod roles;
mod set;
mod settings;
mod statements;
mod swap;
mod vouch;
mod watch;
mod write;

use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use tokio::time::Instant;
use tributary_epoch::Epoch;
use tributary_query::Schedule;
use tributary_schema::{Catalog, Query};
use tributary_sql::{Arguments, Ddl, Statement};
use tributary_system::backends::State;
use tributary_value::heap::Claim;
use tributary_value::wire::Format;
use tributary_value::{Cause, Expr, SqlError, SqlResult, SqlState, Value};

use self::block::Blocks;
use self::caller::Caller;
pub(crate) use self::catalog::catch_up_to_bind;
pub use self::clock::SessionClock;
use self::control::Controller;
use self::copy::Copier;
pub(crate) use self::copy::{Copying, Export};
use self::cursors::Cursors;
use self::ddl::Definer;
pub use self::direct::Answer;
pub(crate) use self::interrupts::Canceller;
use self::login::Login;
pub use self::login::verifier_of;
pub(crate) use self::migration::is_private;
pub(crate) use self::parting::part_read_caches;
pub(crate) use self::portals::{Moment, Origin, Origins};
pub(crate) use self::read::{Attempt, Begun, Reader, Unfillable};
pub(crate) use self::replan::renew_older_plans;
use self::report::Reports;
pub(crate) use self::report::{reads_tables, report_fields, text_of, uncached_rows};
use self::roles::change_roles;
pub(crate) use self::set::set_at_startup;
use self::settings::Settings;
pub(crate) use self::settings::{TOKEN, parse_millis};
use self::statements::{Binder, Named, as_told, same_result};
pub(crate) use self::statements::{Held, Name};
use self::write::{Deferred, Writer};
use crate::Shared;
use crate::codec::{Output, Tag, Unsent};
use crate::prepared::Prepared;
use crate::sampler::Countdown;
use crate::watching::Watching;

/// A client: what it has seen, its settings, its prepared statements and its transaction.
pub struct Session {
    shared: Arc<Shared>,
    pub(crate) out: Output,
    /// Room for the large results in the output and in portals.
    pub(crate) unsent: Unsent,
    pub(crate) caller: Caller,
    pub(crate) blocks: Blocks,
    pub(crate) named: Named,
    pub(crate) cursors: Cursors,
    pub(crate) watching: Watching,
    deferred: Deferred,
    next_sample: Countdown,
}

/// One execution of a statement.
#[derive(Clone, Copy)]
pub(crate) struct Call<'a> {
    pub prepared: &'a Arc<Prepared>,
    pub params: &'a [Value],
    /// Of the result's columns. Those left out are text.
    pub formats: &'a [Format],
}

impl Call<'_> {
    /// For its rows, which `out` holds from `start` on: adapts them to the session's time zone, and
    /// takes them back if they are large and too many others are unsent.
    #[inline]
    fn finish_rows(
        self,
        start: usize,
        settings: &Settings,
        out: &mut Output,
        unsent: &mut Unsent,
    ) -> SqlResult<()> {
        out.localize(start, self.prepared.fields(), self.formats, settings.style())?;
        unsent.cover(out.0.len()).inspect_err(|_| out.take_back(start))
    }
}

pub(crate) enum Done {
    Complete(Tag),
    /// A write that waits to see what else belongs to its transaction. Its rows and tag will be
    /// put into the output at this point.
    Deferred,
    CopyIn(Box<Copying>),
    CopyOut(Export),
}

impl Done {
    /// What a finished portal says if it is asked for more.
    pub fn tag(&self, prepared: &Prepared) -> Tag {
        match self {
            Done::Complete(tag) => *tag,
            Done::Deferred | Done::CopyIn(_) | Done::CopyOut(_) => write::tag(prepared, 0),
        }
    }
}

impl Session {
    pub(crate) fn new(shared: Arc<Shared>) -> Session {
        let Shared { host, cluster, shards, engine, max_staleness, .. } = &*shared;
        let caller = Caller::new(host.clone(), cluster.clone(), shards.clone(), *max_staleness);
        Session {
            blocks: Blocks::new(engine.clone(), cluster.clone(), caller.clock.clone()),
            caller,
            out: Output::default(),
            unsent: Unsent::new(shared.results.clone()),
            named: Named::default(),
            cursors: Cursors::default(),
            watching: Watching::default(),
            deferred: Deferred::default(),
            next_sample: shared.sampler.countdown(),
            shared,
        }
    }

    pub(crate) fn binder(&mut self) -> Binder<'_> {
        let Session { shared, caller, blocks, named, cursors, .. } = self;
        Binder { shared, caller, blocks, named, cursors }
    }

    pub(crate) fn reader(&mut self) -> Reader<'_> {
        let Session { shared, caller, blocks, out, unsent, next_sample, .. } = self;
        Reader { shared, caller, blocks, out, unsent, next_sample }
    }

    /// The statement of this name and a reader for it, if it matches a cache and need not be bound again.
    #[inline]
    pub(crate) fn reader_of(&mut self, name: &[u8]) -> Option<(&Arc<Prepared>, Reader<'_>)> {
        let Session { shared, caller, blocks, out, unsent, next_sample, named, .. } = self;
        let prepared = named.cached_read(name)?;
        let is_current = blocks.is_current(prepared, caller.settings());
        is_current
            .then_some((prepared, Reader { shared, caller, blocks, out, unsent, next_sample }))
    }

    pub(crate) fn writer(&mut self) -> Writer<'_> {
        let Session { shared, caller, blocks, out, unsent, deferred, .. } = self;
        Writer { shared, caller, blocks, out, unsent, deferred }
    }

    pub(crate) fn copier(&mut self) -> Copier<'_> {
        let Session { shared, caller, blocks, out, .. } = self;
        Copier { shared, caller, blocks, out }
    }

    fn definer(&mut self) -> Definer<'_> {
        let Session { shared, caller, blocks, out, .. } = self;
        Definer { shared, caller, blocks, out }
    }

    fn controller(&mut self) -> Controller<'_> {
        let Session { shared, caller, blocks, cursors, out, .. } = self;
        Controller { shared, caller, blocks, cursors, out }
    }

    pub(crate) fn canceller(&self) -> &Arc<Canceller> {
        &self.caller.canceller
    }

    pub(crate) fn has_deferred(&self) -> bool {
        !self.deferred.is_empty()
    }

    /// Makes it the session of `user`, who has proved the password that `catalog` knows.
    pub fn log_in(&mut self, user: &str, catalog: &Catalog) {
        self.caller.locals.settings.login = Login::of(user, catalog, &self.shared.cluster);
    }

    /// Takes on any new rights of its role. It fails for good if some were lost.
    pub(crate) fn renew_login(&mut self) -> SqlResult<()> {
        let Some(login) = &mut self.caller.locals.settings.login else { return Ok(()) };
        login.renew()
    }

    fn authorize(&mut self, prepared: &Prepared) -> SqlResult<()> {
        self.renew_login()?;
        self.caller.settings().actor().authorize(&prepared.statement)
    }

    async fn declare(
        &mut self,
        name: &str,
        query: &Query,
        hold: bool,
        call: Call<'_>,
    ) -> SqlResult<Tag> {
        let Session { shared, caller, blocks, out, unsent, next_sample, cursors, .. } = self;
        if hold {
            // It outlives its transaction only if that commits.
            blocks.begin_implicitly(caller.settings());
        }
        let reader = Reader { shared, caller, blocks, out, unsent, next_sample };
        cursors.declare(name, query, hold, call, reader).await
    }

    /// Ends, with the reason, once a client that says nothing is to lose its connection. That also
    /// frees the tables that its transaction has locked.
    pub(crate) fn idled_out(&self) -> impl Future<Output = SqlError> + use<> {
        let (state, timeout) = match self.blocks.is_open() {
            true => (SqlState::IDLE_IN_TRANSACTION_TIMEOUT, "idle-in-transaction"),
            false => (SqlState::IDLE_SESSION_TIMEOUT, "idle-session"),
        };
        let limit = self.caller.settings().idle_timeout(self.blocks.is_open());
        async move {
            let Some(limit) = limit else { return std::future::pending().await };
            Box::pin(tokio::time::sleep(limit)).await;
            SqlError::new(state, format!("terminating connection due to {timeout} timeout"))
        }
    }

    /// Ends, with the reason, if it may hold locks and its role loses a right. Others must not go on waiting for it.
    pub(crate) fn revoked(&self) -> impl Future<Output = SqlError> + use<> {
        let login = self.caller.settings().login.as_ref().filter(|_| self.may_hold_locks());
        let revoked = login.map(|login| Box::pin(login.revoked()));
        async move {
            let Some(revoked) = revoked else { return std::future::pending().await };
            revoked.await
        }
    }

    /// Whether neither [`Session::idled_out`] nor [`Session::revoked`] can end, and it has no watches.
    pub(crate) fn waits_only_for_its_client(&self) -> bool {
        !self.may_hold_locks()
            && self.caller.settings().idle_timeout(false).is_none()
            && self.watching.watches().is_none()
    }

    /// Whether it holds nothing, and any node would show a new session all that it has seen.
    pub(crate) fn is_free_to_move(&mut self) -> bool {
        !self.may_hold_locks()
            && self.watching.watches().is_none()
            && self.cursors.is_empty()
            && self.caller.doubt().is_none()
            && self.shared.cluster.has_settled(self.caller.progress.epoch())
    }

    fn may_hold_locks(&self) -> bool {
        self.blocks.is_open() || self.canceller().advisory.get().is_some()
    }

    /// Whether nothing has to be waited for before a statement is bound or read.
    pub(crate) fn is_at_rest(&self) -> bool {
        let (cluster, login) = (&self.shared.cluster, &self.caller.settings().login);
        !self.has_deferred()
            && self.caller.progress.is_reached(cluster)
            && login.as_ref().is_none_or(|login| login.is_current())
    }

    /// Runs a statement that was admitted. `try_hit` is false if [`Reader::hit`] just failed.
    pub(crate) async fn run(&mut self, call: Call<'_>, try_hit: bool) -> SqlResult<Done> {
        self.binder().vouch_for(call.prepared).await?;
        self.authorize(call.prepared)?;
        if !call.prepared.matches_a_cache() {
            let Caller { canceller, locals, .. } = &mut self.caller;
            canceller.activity.show_locks(|| self.shared.engine.locks(&mut locals.state));
        }
        if !locks::may_run_ahead(call.prepared) {
            locks::catch_up(&mut self.caller, &mut self.blocks).await?;
        }
        let (began, calls) = (Instant::now(), self.lasting_calls());
        loop {
            match self.bind_and_run(call, try_hit, began).await {
                Err(error)
                    if catalog::is_outdated(&error)
                        && !self.caller.is_overdue()
                        && self.lasting_calls() == calls => {}
                result => {
                    for warning in self.caller.locals.state.warnings.drain(..) {
                        self.out.warning(SqlState::WARNING, &warning);
                    }
                    return result;
                }
            }
        }
    }

    /// A statement that has added to these is never run again, since only its failure takes them back.
    fn lasting_calls(&self) -> u64 {
        self.caller.locals.state.lasting_calls
    }

    async fn bind_and_run(
        &mut self,
        call: Call<'_>,
        try_hit: bool,
        began: Instant,
    ) -> SqlResult<Done> {
        self.blocks.refresh_catalog();
        let rebound = self.binder().rebound(call.prepared)?;
        let call = Call { prepared: rebound.as_ref().unwrap_or(call.prepared), ..call };
        if self.caller.is_bound_ahead(call.prepared) && !self.reader().needs_no_lease(call.prepared)
        {
            self.caller.await_common_catalog().await?;
        }
        if let Some(error) = &call.prepared.certain_error {
            return Err(SqlError::clone(error));
        }
        if let Statement::Truncate(.., cascaded) = &call.prepared.statement {
            for table in cascaded {
                self.out.notice(&format!("truncate cascades to table \"{table}\""));
            }
        }
        if self.writer().may_defer(call.prepared) {
            let is_fresh = self.named.is_fresh;
            return self.writer().defer(call, is_fresh).map(|()| Done::Deferred);
        }
        self.writer().undefer().await?;
        match &call.prepared.statement {
            Statement::Select { query, locks, .. } => {
                let calls = self.lasting_calls();
                match self.reader().select(call, query, *locks, try_hit).await {
                    Ok(rows) => Ok(Done::Complete(Tag::counted("SELECT", rows))),
                    Err(error) if *locks || self.lasting_calls() != calls => Err(error),
                    Err(error) => Box::pin(self.recover(call, error, began)).await,
                }
            }
            _ => Box::pin(self.run_other(call)).await,
        }
    }

    /// After a plain query has failed. One that is [outdated](catalog::is_outdated) is left to the caller to run again.
    async fn recover(
        &mut self,
        call: Call<'_>,
        error: SqlError,
        began: Instant,
    ) -> SqlResult<Done> {
        if self.is_outdated(call.prepared, &error) {
            Box::pin(self.run(call, true)).await
        } else if self.is_overtaken(&error, began) {
            tokio::time::sleep(catalog::OVERTAKEN_PAUSE).await;
            Err(catalog::outdated())
        } else {
            Err(error)
        }
    }

    /// Like [`Session::run`], for a read that has just been [begun](Reader::attempt). It needs no supervision.
    pub(crate) async fn finish_read(&mut self, call: Call<'_>, begun: Begun) -> SqlResult<Tag> {
        let error = match self.reader().finish(call, begun).await {
            Ok(rows) => return Ok(Tag::counted("SELECT", rows)),
            Err(error) => error,
        };
        let again = async {
            let canceller = self.canceller().clone();
            let again = pin!(async {
                match self.recover(call, error, canceller.deadline.began()).await {
                    Err(error) if catalog::is_outdated(&error) && !self.caller.is_overdue() => {
                        self.run(call, true).await
                    }
                    done => done,
                }
            });
            canceller.supervise(again).await.flatten()
        };
        Ok(Box::pin(again).await?.tag(call.prepared))
    }

    fn warn_of_capped_staleness(&mut self) {
        let asked = self.caller.settings().max_staleness();
        let allowed = self.shared.allowed_staleness(asked);
        if allowed < asked {
            let message = format!("this node's --max-staleness allows only {allowed:?}");
            self.out.warning(SqlState::WARNING, &message);
        }
    }

    /// Whether a read may have failed only because its cache or index was replaced meanwhile.
    fn is_outdated(&self, prepared: &Prepared, error: &SqlError) -> bool {
        error.state == SqlState::REFUSED
            && !self.blocks.is_current(prepared, self.caller.settings())
            && !self.caller.is_overdue()
    }

    /// Whether a shard may have emptied a table, or given up a cache, and this node has yet to hear of
    /// it. The read can then start again, unless it has a snapshot or failed for taking so long.
    fn is_overtaken(&self, error: &SqlError, began: Instant) -> bool {
        let is_free = |block: &block::Block| block.pinned.is_none() && block.migration.is_none();
        error.is(Cause::Overtaken)
            && self.blocks.open.as_deref().is_none_or(is_free)
            && began.elapsed() < catalog::OVERTAKEN_PATIENCE
            && !self.caller.is_overdue()
    }

    /// Like [`Session::run`], for a `SHOW tributary.token` with which any implicit transaction ends.
    /// That commits first, so that the token covers it.
    pub(crate) async fn show_final_token(&mut self, call: Call<'_>) -> SqlResult<Done> {
        if !(self.has_deferred() || self.blocks.is_implicit() && self.blocks.has_writes()) {
            return self.run(call, true).await;
        }
        self.commit_implicit().await?;
        self.run(call, true).await.map_err(|error| {
            let message = "the transaction has committed, but there is no token for it yet";
            SqlError::new(SqlState::OUTCOME_UNKNOWN, message).with_detail(error.message)
        })
    }

    /// Like [`Session::run`], for a statement whose rows are wanted before its transaction ends.
    pub(crate) async fn run_now(&mut self, call: Call<'_>) -> SqlResult<Tag> {
        if call.prepared.write.is_some() {
            self.blocks.begin_implicitly(self.caller.settings());
        }
        Ok(self.run(call, true).await?.tag(call.prepared))
    }

    async fn run_other(&mut self, call: Call<'_>) -> SqlResult<Done> {
        if self.blocks.is_explicit() {
            call.prepared.check_fits_a_block()?;
        }
        self.blocks.open.iter_mut().try_for_each(|block| block.keep(call.prepared))?;
        if call.prepared.changes_catalog() {
            self.caller.stop_clock();
        }
        let catalog = &call.prepared.catalog;
        let tag = match &call.prepared.statement {
            Statement::Select { .. } => unreachable!("the caller runs these"),
            Statement::Mutation(_) | Statement::Truncate(..) => {
                self.writer().write_in_block(call).boxed().await?
            }
            Statement::CopyFrom(copy) => return self.copier().start_copy(copy, catalog).await,
            Statement::CopyTo { .. } => return self.copier().start_export(call.prepared).await,
            Statement::HoldTables => self.copier().hold_tables(catalog).await?,
            Statement::LockTables(tables) => self.controller().lock(tables, catalog).await?,
            Statement::SetConstraints { keys, is_deferred } => {
                let schedule = Schedule { keys: keys.clone(), is_deferred: *is_deferred };
                self.controller().set_constraints(schedule, catalog).await?
            }
            Statement::Ddl(ddl) => self.define(ddl).boxed().await?,
            Statement::Role(change) => change_roles(self.definer(), change).await?,
            Statement::CreateCache { .. } => self.definer().create_cache(call.prepared).await?,
            Statement::DropCache { name, if_exists } => {
                self.definer().drop_cache(name, *if_exists).await?
            }
            Statement::EvictCache { cache, arguments } => {
                self.definer().evict_cache(*cache, arguments.as_deref(), catalog).await?
            }
            Statement::Watch(watch) => self.watch(watch, call).await?,
            Statement::Explain(inner) if let Statement::Execute { name, arguments } = &**inner => {
                self.explain_named(name, arguments, call)?
            }
            Statement::Analyze { statement, .. } => Box::pin(self.analyze(statement, call)).await?,
            Statement::Show { .. } if call.prepared.shows_token() && self.blocks.has_writes() => {
                let message = "a token cannot cover writes that have not committed";
                let error = SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message);
                return Err(error.with_hint("Ask for it after the transaction has ended."));
            }
            Statement::ShowCaches
            | Statement::ShowUncachedQueries
            | Statement::Explain(_)
            | Statement::Show { .. } => {
                Reports { shared: &self.shared, caller: &mut self.caller }
                    .report(call, &mut self.out)
                    .await?
            }
            Statement::Transaction(control) => self.controller().run(control).await?,
            Statement::Set { name, value, local, tag } => {
                set::set(&mut self.caller, &mut self.blocks, name, value.as_deref(), *local)?;
                if name == settings::TOKEN {
                    self.caller.check_token().await?;
                } else if name == crate::staleness::SETTING {
                    self.warn_of_capped_staleness();
                }
                Tag::plain(tag)
            }
            Statement::ResetAll => set::reset_all(&mut self.caller, &mut self.blocks)?,
            Statement::DiscardAll => self.discard_all().await?,
            Statement::DiscardSequences => {
                self.caller.locals.state.discard_sequences();
                Tag::plain("DISCARD SEQUENCES")
            }
            Statement::Prepare { name, statement, declared } => {
                let prepared = self.binder().bind(Some(statement.clone()), declared).await?;
                self.binder().name(name.as_bytes(), prepared)?;
                Tag::plain("PREPARE")
            }
            Statement::Execute { name, arguments } => {
                return self.execute_named(name, arguments, call).await;
            }
            Statement::Deallocate(name) => self.named.deallocate(name.as_deref())?,
            Statement::Declare { name, query, hold } => {
                self.declare(name, query, *hold, call).await?
            }
            Statement::Fetch { name, count, skips } => {
                let output = (&mut self.out, &mut self.unsent);
                self.cursors.fetch(name, *count, *skips, call, self.caller.settings(), output)?
            }
            Statement::Close(name) => self.cursors.close(name.as_deref())?,
            Statement::Nothing { tag } => Tag::plain(tag),
        };
        if call.prepared.changes_catalog() {
            self.caller.restore_clock();
        }
        Ok(Done::Complete(tag))
    }

    /// DDL that is a transaction of its own has committed before its tag is sent, and within its timeout.
    async fn define(&mut self, ddl: &Ddl) -> SqlResult<Tag> {
        let (is_alone, start) = (!self.blocks.is_open(), self.out.0.len());
        let tag = self.definer().run_ddl(ddl).await?;
        if let Some(base) = self.blocks.migration().filter(|_| is_alone).map(|it| it.base_version())
            && let Err(error) = self.controller().commit_open().await
        {
            // Its client has been told nothing, so it starts over if other DDL got there first.
            let is_overtaken = error.state == SqlState::REFUSED
                && base != self.shared.cluster.catalog_version()
                && !self.caller.is_overdue();
            self.out.take_back(start);
            return Err(if is_overtaken { catalog::outdated() } else { error });
        }
        Ok(tag)
    }

    /// What the session has seen stays, since going backwards is never of use to a client.
    async fn discard_all(&mut self) -> SqlResult<Tag> {
        if self.blocks.open.is_some() {
            let message = "DISCARD ALL cannot run inside a transaction block";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        self.caller.locals.settings.reset_all();
        self.caller.locals.settings.set(settings::ROLE, None, false)?;
        if let Some(locks) = std::mem::take(&mut self.caller.locals.state).locks {
            self.caller.locals.state.locks.insert(locks).unlock_all();
            self.caller.flush_locks().await;
        }
        self.cursors.close(None)?;
        self.named.clear();
        self.watching = Watching::default();
        Ok(Tag::plain("DISCARD ALL"))
    }

    /// Reports an error, and fails the transaction that it happened in.
    pub(crate) async fn fail(&mut self, error: SqlError) {
        let error = self.caller.hold_error(error).await;
        let error = as_told(self.canceller().deadline.as_told(error), self.named.is_fresh);
        let error = self.caller.locals.state.take_back_advice(error);
        self.caller.forget_statement();
        // Writes that came before are answered first, and one of them may fail instead.
        let error = self.writer().undefer().await.err().unwrap_or(error);
        self.controller().abort();
        self.caller.flush_locks().await;
        match error.state {
            SqlState::REFUSED | SqlState::OUTCOME_UNKNOWN => {
                self.shared.metrics.refusals.increment()
            }
            _ => self.shared.metrics.errors.increment(),
        }
        self.out.error(&error);
    }

    /// Ends a reply with `ReadyForQuery`.
    pub(crate) fn ready(&mut self) {
        self.blocks.end_blockless();
        self.caller.locals.settings.report_changes(&mut self.out);
        let (status, state) = match self.blocks.open {
            None => (b'I', State::Idle),
            Some(_) if self.blocks.has_failed() => (b'E', State::Aborted),
            Some(_) => (b'T', State::InTransaction),
        };
        // An error outside any statement can fail a transaction too.
        let activity = &self.caller.canceller.activity;
        if activity.is_busy() || state == State::Aborted {
            activity.end(state, self.caller.settings().get("application_name").unwrap_or_default());
        }
        self.out.ready(status);
    }

    /// For DDL that other statements may follow in the same implicit transaction.
    pub(crate) async fn expect_more(&mut self) -> SqlResult<()> {
        self.writer().undefer().await?;
        self.blocks.begin_implicitly(self.caller.settings());
        Ok(())
    }

    /// Commits whatever was written outside `BEGIN` since the last call.
    pub(crate) async fn commit_implicit(&mut self) -> SqlResult<()> {
        if self.has_deferred() {
            Box::pin(self.writer().commit_deferred()).await?;
        } else if self.blocks.is_implicit() {
            Box::pin(self.controller().commit_open()).await?;
        }
        self.blocks.end_blockless();
        Ok(())
    }

    /// `EXPLAIN EXECUTE`. A plan does not depend on the arguments, so they are only checked.
    fn explain_named(&mut self, name: &str, arguments: &Arguments, call: Call) -> SqlResult<Tag> {
        let prepared = self.binder().statement(name.as_bytes())?.0.clone();
        self.bind_arguments(arguments, &prepared)?;
        let reports = Reports { shared: &self.shared, caller: &mut self.caller };
        reports.report_plan(&prepared.statement, &prepared.catalog, call, &mut self.out)
    }

    fn bind_arguments(&self, arguments: &Arguments, to: &Prepared) -> SqlResult<Vec<Expr>> {
        let zone = self.caller.settings().zone();
        self.caller.locals.plan(|| arguments.bind(&to.catalog, &to.params, zone))
    }

    /// SQL's `EXECUTE`.
    async fn execute_named(
        &mut self,
        name: &str,
        arguments: &Arguments,
        call: Call<'_>,
    ) -> SqlResult<Done> {
        self.binder().vouch_for_named(name.as_bytes()).await?;
        let prepared = &self.binder().statement(name.as_bytes())?.0.clone();
        if matches!(prepared.statement, Statement::Execute { .. }) {
            return Err(SqlError::unsupported("EXECUTE of an EXECUTE"));
        }
        same_result(call.prepared, prepared)?;
        let arguments = self.bind_arguments(arguments, prepared)?;
        let (engine, started) = (&self.shared.engine, self.blocks.started());
        let params = &self.caller.constants(engine, &arguments, &prepared.catalog, started).await?;
        let mut claim = Claim::default();
        claim.resize(params.iter().map(Value::heap_size).sum())?;
        let call = Call { prepared, params, formats: call.formats };
        if prepared.description.is_some() {
            return Box::pin(self.run_now(call)).await.map(Done::Complete);
        }
        Box::pin(self.run(call, true)).await
    }

    /// A connection from before `tributary follow` has none of PostgreSQL's rights. It cannot reach a
    /// cache without passing here, since it first has to prepare a statement for the new catalog.
    pub(crate) fn check_not_following(&self) -> SqlResult<()> {
        if self.shared.cluster.schema().catalog.upstream.is_none() {
            return Ok(());
        }
        let message = "the cluster now follows a PostgreSQL; connect again as one of its users";
        Err(SqlError::new(SqlState::ADMIN_SHUTDOWN, message))
    }

    /// Runs one statement, as `Parse`, `Bind`, `Execute` and `Sync` would. Each of `params` must
    /// be of the type that is inferred for it.
    ///
    /// The future must be run to its end, or the session dropped with it.
    // An `async fn` would be compiled again, with all that it reaches, in each crate that awaits it.
    #[inline(never)]
    pub fn execute<'a>(
        &'a mut self,
        sql: &'a str,
        params: &'a [Value],
    ) -> futures::future::BoxFuture<'a, SqlResult<Answer>> {
        direct::execute(self, sql, params).boxed()
    }

    /// The highest epoch that the session has read or written at. After a read outside a
    /// transaction, that read was exact at this epoch.
    pub fn epoch(&self) -> Epoch {
        self.caller.progress.epoch()
    }

    /// That read was exact from there through this epoch.
    pub fn answered_at(&self) -> Epoch {
        self.epoch().max(self.caller.answered_at)
    }
}
