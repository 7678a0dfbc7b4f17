//! One client's state, and the running of its statements.
//!
//! A session appends the rows and notices of each statement to its output, already encoded.
//!
//! Invariants: `progress` only rises, and is raised before a reply that depends on it is released.
//! Everything between two calls of [`Session::commit_implicit`], outside `BEGIN`, is one write.

mod block;
mod bounds;
mod catalog;
mod copy;
mod cursors;
mod ddl;
mod direct;
mod interrupts;
mod migration;
mod progress;
mod read;
mod report;
mod roles;
mod settings;
mod statements;
mod write;

use std::sync::Arc;
use std::time::Duration;

use tributary_epoch::Epoch;
use tributary_host::Bug;
use tributary_query::{Context, SessionState};
use tributary_schema::Catalog;
use tributary_sql::{Parsed, Statement};
use tributary_value::wire::Format;
use tributary_value::{Expr, SqlError, SqlResult, SqlState, Value};

use crate::Shared;
use crate::prepared::Prepared;
use crate::sampler::Countdown;
use crate::wire::{Output, Tag, Unsent};
use block::Block;
pub(crate) use copy::{Copying, Export};
pub use direct::Answer;
pub(crate) use interrupts::Canceller;
use interrupts::Interrupts;
pub(crate) use migration::is_private;
use progress::Progress;
pub(crate) use report::{reads_tables, report_fields, uncached_rows};
pub use roles::verifier_of;
use settings::Settings;

pub(crate) use statements::{Held, Name};

/// A client: what it has seen, its settings, its prepared statements and its transaction.
pub struct Session {
    shared: Arc<Shared>,
    pub(crate) out: Output,
    /// Room for the large results in the output and in portals.
    pub(crate) unsent: Unsent,
    progress: Progress,
    locals: Locals,
    interrupts: Interrupts,
    named: statements::Named,
    cursors: cursors::Cursors,
    block: Option<Box<Block>>,
    /// Whether the implicit transaction has run a query, for which it needs no block.
    has_queried: bool,
    deferred: write::Deferred,
    next_sample: Countdown,
}

/// The part of a session that the engine sees.
struct Locals {
    settings: Settings,
    state: SessionState,
    /// When the current statement must end.
    deadline: tokio::time::Instant,
}

impl Locals {
    fn context<'a>(&'a mut self, catalog: &'a Catalog, epoch: Epoch) -> Context<'a> {
        let (session, environment) = (&mut self.state, &self.settings);
        Context { catalog, epoch, deadline: self.deadline, session, environment }
    }
}

/// One execution of a statement.
#[derive(Clone, Copy)]
pub(crate) struct Call<'a> {
    pub prepared: &'a Arc<Prepared>,
    pub params: &'a [Value],
    /// Of the result's columns. Those left out are text.
    pub formats: &'a [Format],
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
        let deadline = tokio::time::Instant::now();
        let settings = Settings::default();
        Session {
            interrupts: Interrupts::new(deadline, settings.canceller.clone()),
            unsent: Unsent::new(shared.connections.results.clone()),
            next_sample: shared.sampler.countdown(),
            shared,
            out: Output::default(),
            progress: Progress::default(),
            locals: Locals { settings, state: SessionState::default(), deadline },
            named: statements::Named::default(),
            cursors: cursors::Cursors::default(),
            block: None,
            has_queried: false,
            deferred: write::Deferred::default(),
        }
    }

    pub(crate) fn canceller(&self) -> &Arc<Canceller> {
        self.interrupts.canceller()
    }

    /// Starts the `statement_timeout` of whatever runs next.
    pub(crate) fn start_clock(&mut self) {
        self.resume_clock(Duration::ZERO);
    }

    /// The same for a statement that has `spent` some of it already.
    pub(crate) fn resume_clock(&mut self, spent: Duration) {
        let left = self.locals.settings.timeout().saturating_sub(spent);
        self.locals.deadline = tokio::time::Instant::now() + left;
    }

    pub(crate) fn time_spent(&self) -> Duration {
        let left = self.locals.deadline - tokio::time::Instant::now();
        self.locals.settings.timeout().saturating_sub(left)
    }

    /// Ends, with the reason, once a client that says nothing is to lose its connection. That also
    /// frees the tables that its transaction has locked.
    pub(crate) fn idled_out(&self) -> impl Future<Output = SqlError> + use<> {
        let (state, timeout) = match self.in_block() {
            true => (SqlState::IDLE_IN_TRANSACTION_TIMEOUT, "idle-in-transaction"),
            false => (SqlState::IDLE_SESSION_TIMEOUT, "idle-session"),
        };
        let limit = self.locals.settings.idle_timeout(self.in_block());
        async move {
            let Some(limit) = limit else { return std::future::pending().await };
            Box::pin(tokio::time::sleep(limit)).await;
            SqlError::new(state, format!("terminating connection due to {timeout} timeout"))
        }
    }

    /// Whether nothing has to be waited for before a statement is bound or read.
    pub(crate) fn is_at_rest(&self) -> bool {
        !self.has_deferred()
            && self.progress.is_reached(&self.shared.cluster)
            && self.is_login_current()
    }

    /// Waits until this node holds all that the session has seen or written.
    async fn catch_up(&mut self) -> SqlResult<()> {
        let Shared { cluster, host, .. } = &*self.shared;
        if self.progress.is_reached(cluster) || host.has_bug(Bug::SessionIgnored) {
            return Ok(());
        }
        let reached = Box::pin(self.progress.reach(&self.shared));
        self.interrupts.guard(self.locals.deadline, reached).await.map_err(progress::explain_wait)
    }

    /// Waits until this node holds any catalog that the session may have seen.
    pub(crate) async fn catch_up_to_bind(&mut self) -> SqlResult<()> {
        self.refresh_catalog();
        if self.progress.epoch() <= self.shared.cluster.newest() {
            return Ok(());
        }
        self.catch_up().await
    }

    /// A transaction that has failed accepts only its end.
    pub(crate) fn admit(&self, parsed: Option<&Parsed>) -> SqlResult<()> {
        if self.has_failed() && parsed.is_some_and(|parsed| !parsed.ends_failure()) {
            return Err(SqlError::new(
                SqlState::IN_FAILED_SQL_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block",
            ));
        }
        Ok(())
    }

    /// Runs a statement that was admitted. `try_hit` is false if [`Session::hit`] just failed.
    pub(crate) async fn run(&mut self, call: Call<'_>, try_hit: bool) -> SqlResult<Done> {
        self.authorize(&call.prepared.statement)?;
        loop {
            match self.bind_and_run(call, try_hit).await {
                Err(error) if catalog::is_outdated(&error) && !self.is_overdue() => {}
                result => return result,
            }
        }
    }

    fn is_overdue(&self) -> bool {
        tokio::time::Instant::now() >= self.locals.deadline
    }

    async fn bind_and_run(&mut self, call: Call<'_>, try_hit: bool) -> SqlResult<Done> {
        self.refresh_catalog();
        let rebound = self.rebound(call.prepared)?;
        let call = Call { prepared: rebound.as_ref().unwrap_or(call.prepared), ..call };
        if self.may_defer(call.prepared) {
            return self.defer(call).map(|()| Done::Deferred);
        }
        self.undefer().await?;
        match &call.prepared.statement {
            Statement::Select { query, locks } => {
                match self.select(call, query, *locks, try_hit).await {
                    Ok(rows) => Ok(Done::Complete(Tag::counted("SELECT", rows))),
                    Err(error) if !locks && self.is_outdated(call.prepared, &error) => {
                        Box::pin(self.run(call, true)).await
                    }
                    Err(error) => Err(error),
                }
            }
            _ => Box::pin(self.run_other(call)).await,
        }
    }

    /// Whether a read may have failed only because its cache or index was replaced meanwhile.
    fn is_outdated(&self, prepared: &Prepared, error: &SqlError) -> bool {
        error.state == SqlState::REFUSED
            && !self.is_current(prepared)
            && tokio::time::Instant::now() < self.locals.deadline
    }

    /// Like [`Session::run`], for a statement whose rows are wanted before its transaction ends.
    pub(crate) async fn run_now(&mut self, call: Call<'_>) -> SqlResult<Tag> {
        if call.prepared.write.is_some() {
            self.open_block();
        }
        Ok(self.run(call, true).await?.tag(call.prepared))
    }

    async fn run_other(&mut self, call: Call<'_>) -> SqlResult<Done> {
        self.block.iter_mut().try_for_each(|block| block.keep(call.prepared))?;
        let catalog = &call.prepared.catalog;
        let tag = match &call.prepared.statement {
            Statement::Select { .. } => unreachable!("the caller runs these"),
            Statement::Mutation(_) | Statement::Truncate(..) => self.write_in_block(call).await?,
            Statement::CopyFrom(copy) => return self.start_copy(copy, catalog).await,
            Statement::CopyTo { .. } => return self.start_export(call.prepared).await,
            Statement::HoldTables => self.hold_tables(catalog).await?,
            Statement::LockTables(tables) => self.run_lock(tables).await?,
            Statement::Ddl(ddl) => self.run_ddl(ddl).await?,
            Statement::Role(change) => self.change_roles(change).await?,
            Statement::CreateCache { .. } => self.create_cache(call.prepared).await?,
            Statement::DropCache { name, if_exists } => self.drop_cache(name, *if_exists).await?,
            Statement::EvictCache { cache, arguments } => {
                self.evict_cache(*cache, arguments.as_deref(), catalog).await?
            }
            Statement::ShowCaches
            | Statement::ShowUncachedQueries
            | Statement::Explain(_)
            | Statement::Show { .. } => self.report(call).await?,
            Statement::Transaction(control) => self.control(control).await?,
            Statement::Set { name, value, local } => self.set(name, value.as_deref(), *local)?,
            Statement::ResetAll => {
                self.locals.settings.reset_all();
                Tag::plain("RESET")
            }
            Statement::DiscardAll => self.discard_all()?,
            Statement::Prepare { name, statement, declared } => {
                let prepared = self.bind(Some(statement.clone()), declared).await?;
                self.name_statement(name.as_bytes(), prepared)?;
                Tag::plain("PREPARE")
            }
            Statement::Execute { name, arguments } => {
                return self.execute_named(name, arguments, call).await;
            }
            Statement::Deallocate(name) => self.deallocate_named(name.as_deref())?,
            Statement::Declare { name, query, hold } => {
                self.declare(name, query, *hold, call).await?
            }
            Statement::Fetch { name, count, skips } => self.fetch(name, *count, *skips, call)?,
            Statement::Close(name) => self.cursors.close(name.as_deref())?,
            Statement::Nothing { tag } => Tag::plain(tag),
        };
        Ok(Done::Complete(tag))
    }

    /// Adapts the rows of `call`, which the output holds from `start` on, to the session's time zone.
    fn localize(&mut self, start: usize, call: Call) {
        self.out.localize(start, call.prepared.fields(), call.formats, self.locals.settings.zone());
    }

    /// Evaluates expressions that refer to no column or parameter.
    async fn constants(
        &mut self,
        expressions: &[Expr],
        catalog: &Catalog,
    ) -> SqlResult<Vec<Value>> {
        let mut context = self.locals.context(catalog, self.shared.cluster.settled());
        let mut values = Vec::new();
        for expression in expressions {
            values.push(self.shared.engine.constant(expression, &[], &mut context).await?);
        }
        Ok(values)
    }

    /// What the session has seen stays, since going backwards is never of use to a client.
    fn discard_all(&mut self) -> SqlResult<Tag> {
        if self.block.is_some() {
            let message = "DISCARD ALL cannot run inside a transaction block";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        self.locals.settings.reset_all();
        self.locals.state = SessionState::default();
        self.cursors.close(None)?;
        self.deallocate_all();
        Ok(Tag::plain("DISCARD ALL"))
    }

    /// Reports an error, and fails the transaction that it happened in.
    pub(crate) async fn fail(&mut self, error: SqlError) {
        // Writes that came before are answered first, and one of them may fail instead.
        let error = self.undefer().await.err().unwrap_or(error);
        self.abort_block();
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
        self.has_queried = false;
        self.locals.settings.report_changes(&mut self.out);
        let status = match self.block {
            None => b'I',
            Some(_) if self.has_failed() => b'E',
            Some(_) => b'T',
        };
        self.out.ready(status);
    }
}
