//! What all of a node's statements share, and the reads that are transactions of their own.

use std::sync::{Arc, OnceLock};

use tokio::time::Instant;
use tributary_epoch::{Cluster, Epoch};
use tributary_host::{Counter, Host};
use tributary_schema::{Catalog, Query, Rel, SourceId};
use tributary_shard::{Commit, Op, Shards, WriteError, Written};
use tributary_value::{AmbientCall, Expr, Row, Scope, SqlError, SqlResult, SqlState, Value};

use crate::ambient::{Ambience, Tape, clock};
use crate::budget::{Budget, Holdings, NODE_BYTES};
use crate::convoy::Convoys;
use crate::copy::LastWindow;
use crate::digest::Digester;
use crate::exec::Shortlists;
use crate::locks::{Locks, Moves};
use crate::orderings::Requested;
use crate::tables::{Lingering, Outlasted, Overlaid, Overlay, ReadCounters, Stored, Tables};
use crate::write::{Assurance, Draft, Enforcer, Schedule, Size, Views};
use crate::{Deadline, Environment, Isolation, Outlet, PreparedWrite, SessionState, plan};

/// One node's means of running statements. Clones are cheap.
#[derive(Clone)]
pub struct Engine(Arc<EngineParts>);

struct EngineParts {
    host: Host,
    cluster: Cluster,
    shards: Shards,
    budget: Budget<'static>,
    holdings: Holdings,
    convoys: Convoys,
    moves: Arc<Moves>,
    shortlists: Shortlists,
    requested: Requested,
    last_window: LastWindow,
    read_counters: ReadCounters,
    digester: OnceLock<Digester>,
    retries: Counter,
}

/// What a statement runs in.
pub struct Context<'a> {
    /// The catalog that the statement was bound to.
    pub catalog: &'a Catalog,
    /// The epoch to read at, which this node must hold: the session's or the settled one. A lock
    /// raises it, and the session has to follow.
    pub epoch: Epoch,
    /// The statement ends by then, if need be with `40001` or `40003`.
    pub deadline: &'a Deadline,
    /// What `now()` is outside a [`Transaction`], if an earlier statement has fixed that.
    pub started: Option<&'a Value>,
    pub session: &'a mut SessionState,
    pub environment: &'a dyn Environment,
}

/// How a statement ended. Even an error may reveal the state of a shard, so before it replies the
/// session rises to `epoch` and waits for `commit`.
#[must_use]
#[derive(Debug)]
pub struct Outcome<T> {
    pub result: SqlResult<T>,
    /// The newest epoch that the statement read at. This node holds it; it need not be settled.
    pub epoch: Epoch,
    pub commit: Option<Commit>,
}

impl<T> Outcome<T> {
    /// An outcome that no shard had a say in.
    pub(crate) fn at(epoch: Epoch, result: SqlResult<T>) -> Self {
        Self { result, epoch, commit: None }
    }

    pub(crate) fn map<U>(self, map: impl FnOnce(T) -> U) -> Outcome<U> {
        Outcome { result: self.result.map(map), epoch: self.epoch, commit: self.commit }
    }
}

/// Whether a drafted write failed only because the tables are no longer as it read them.
pub(crate) fn is_outdated(error: &WriteError) -> bool {
    match error {
        WriteError::Conflict { .. } => true,
        WriteError::Failed { error, .. } => error.state == SqlState::UNIQUE_VIOLATION,
        _ => false,
    }
}

pub(crate) fn failed_op(error: &WriteError) -> Option<usize> {
    match error {
        WriteError::Conflict { op } | WriteError::Failed { op, .. } => Some(*op),
        _ => None,
    }
}

pub(crate) fn serialization_failure() -> SqlError {
    SqlError::refused("could not serialize access due to concurrent update")
}

impl Engine {
    /// A node needs one, which all of its sessions share.
    pub fn new(host: Host, cluster: Cluster, shards: Shards) -> Self {
        let help = "Writes that were evaluated again because what they read had changed.";
        let retries = host.metrics().counter("tributary_write_retries_total", help);
        let budget = Budget::new(NODE_BYTES, None);
        Self(Arc::new(EngineParts {
            convoys: Convoys::new(host.clone(), cluster.clone(), shards.clone()),
            moves: Moves::serve(host.clone(), cluster.clone(), shards.clone()),
            read_counters: ReadCounters::new(host.metrics()),
            requested: Requested::default(),
            last_window: LastWindow::default(),
            host,
            cluster,
            shards,
            budget,
            holdings: Holdings::default(),
            shortlists: Shortlists::default(),
            digester: OnceLock::new(),
            retries,
        }))
    }

    /// Evaluates `query` at the context's epoch.
    pub async fn select(
        &self,
        query: &Query,
        params: &[Value],
        context: &mut Context<'_>,
    ) -> SqlResult<Vec<Row>> {
        let (catalog, lingering) = (context.catalog, Lingering::new(&query.rel, context));
        let tables = Stored { lingering: Some(&lingering), ..self.stored(catalog, context.epoch) };
        let ambience = self.ambience(context);
        let error = match ambience.query(&query.rel, params, &tables).await {
            Ok(rows) => return Ok(rows),
            Err(error) => error,
        };
        let again = async {
            let frozen = lingering.rescue(&error).await.ok_or(error)?;
            let tables =
                Outlasted { frozen, newest: self.stored(catalog, self.cluster().newest()) };
            ambience.query(&query.rel, params, &tables).await
        };
        Box::pin(again).await
    }

    /// The same for `COPY … TO`, which hands over its rows as they come, however long that takes.
    pub async fn export(
        &self,
        query: &Query,
        outlet: Outlet,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        let mut transaction = self.begin(Isolation::ReadCommitted, false);
        transaction.backdate(context.started.cloned());
        transaction.export(query, outlet, context).await
    }

    /// Evaluates an expression without columns.
    pub async fn constant(
        &self,
        expr: &Expr,
        params: &[Value],
        context: &mut Context<'_>,
    ) -> SqlResult<Value> {
        let ambience = self.ambience(context);
        ambience.compute(|statement| statement.eval(expr, &[], &Scope::new(params))).await
    }

    /// How `rel` would be evaluated without a cache, for `EXPLAIN`.
    pub fn explain(&self, rel: &Rel, catalog: &Catalog) -> SqlResult<Vec<String>> {
        plan::explain(rel, catalog, &|source| self.is_published(source))
    }

    /// How `write` finds its rows, for `EXPLAIN`.
    pub fn explain_write(
        &self,
        write: &PreparedWrite,
        catalog: &Catalog,
    ) -> SqlResult<Vec<String>> {
        write.explain(catalog, &|source| self.is_published(source))
    }

    fn is_published(&self, source: SourceId) -> bool {
        self.cluster().schema().published(&[source]).is_some()
    }

    /// Applies `ops` for a loader or a backfill, which holds no locks.
    pub(crate) async fn send(&self, catalog: &Catalog, ops: Vec<Op>, deadline: Instant) -> Written {
        match self.without_sending(&ops) {
            Some(written) => written,
            None => self.shards().write(catalog, ops, deadline).await,
        }
    }

    /// How a write ends that is too large, or has no ops.
    pub(crate) fn without_sending(&self, ops: &[Op]) -> Option<Written> {
        let result = match Size::default().plus(Size::of(ops)) {
            Err(error) => Err(WriteError::Failed { op: ops.len(), error }),
            Ok(_) if !ops.is_empty() => return None,
            // Nothing rests on this: a search that found no rows was made at a confirmed epoch.
            Ok(_) if self.cluster().is_cut_off() => {
                Err(WriteError::Refused("this node is cut off"))
            }
            Ok(_) => Ok(Vec::new()),
        };
        Some(Written { result, commit: None })
    }

    pub(crate) fn convoys(&self) -> &Convoys {
        &self.0.convoys
    }

    pub(crate) fn locks_of(&self, session: &mut SessionState) -> Locks {
        session.locks.get_or_insert_with(|| Locks::new(self.shards(), self.0.moves.clone())).clone()
    }

    pub(crate) fn ambience<'a>(&'a self, context: &'a mut Context<'_>) -> Ambience<'a> {
        let now = self.start_of(context);
        Ambience::new(self, context, now, Tape::default())
    }

    /// What `now()` is in a transaction that starts at this moment.
    pub fn now(&self) -> Value {
        clock(self.host())
    }

    pub(crate) fn start_of(&self, context: &Context<'_>) -> Value {
        context.started.cloned().unwrap_or_else(|| self.now())
    }

    pub(crate) fn stored<'a>(&'a self, catalog: &'a Catalog, epoch: Epoch) -> Stored<'a> {
        Stored {
            engine: self,
            catalog,
            epoch,
            drifting: false,
            frozen: None,
            later: None,
            lingering: None,
        }
    }

    pub(crate) fn host(&self) -> &Host {
        &self.0.host
    }

    pub(crate) fn cluster(&self) -> &Cluster {
        &self.0.cluster
    }

    pub(crate) fn shards(&self) -> &Shards {
        &self.0.shards
    }

    pub(crate) fn last_window(&self) -> LastWindow {
        self.0.last_window.clone()
    }

    pub(crate) fn requested(&self) -> &Requested {
        &self.0.requested
    }

    pub(crate) fn read_counters(&self) -> &ReadCounters {
        &self.0.read_counters
    }

    pub(crate) fn holdings(&self) -> &Holdings {
        &self.0.holdings
    }

    pub(crate) fn budget(&self) -> &Budget<'static> {
        &self.0.budget
    }

    pub(crate) fn shortlists(&self) -> &Shortlists {
        &self.0.shortlists
    }

    pub(crate) fn retries(&self) -> &Counter {
        &self.0.retries
    }

    pub(crate) fn digester(&self) -> &Digester {
        self.0.digester.get_or_init(|| Digester::new(self.host()))
    }
}

impl Ambience<'_> {
    pub async fn query(
        &self,
        rel: &Rel,
        params: &[Value],
        tables: &dyn Tables,
    ) -> SqlResult<Vec<Row>> {
        self.run(|statement| async move { statement.query(rel, params, tables).await }).await
    }

    /// Like [`Ambience::query`], but with an `outlet` the rows go there.
    pub async fn query_into(
        &self,
        rel: &Rel,
        params: &[Value],
        tables: &dyn Tables,
        outlet: Option<&Outlet>,
    ) -> SqlResult<Vec<Row>> {
        // What draws from a sequence, or reads one, may have to start again.
        let may_restart = rel.is_volatile()
            || rel.any(&|rel| matches!(rel, Rel::System { .. }))
            || rel.calls(|call| matches!(call, AmbientCall::BlockingPids | AmbientCall::Size(_)));
        let direct = outlet.filter(|_| !may_restart);
        let run = self.run(|it| async move { it.query_into(rel, params, tables, direct).await });
        match (run.await?, outlet) {
            (rows, Some(outlet)) => outlet.send(rows).await.map(|()| Vec::new()),
            (rows, None) => Ok(rows),
        }
    }

    /// The statement reads the first of the tables, and its foreign keys the second. See [`Views`].
    pub async fn draft(
        &self,
        write: &PreparedWrite,
        params: &[Value],
        (bases, overlay): ([&dyn Tables; 2], &Overlay),
        assurance: Assurance,
    ) -> SqlResult<Draft> {
        self.run(|statement| async move {
            let [witnessed, plain] = &bases.map(|base| Overlaid::new(base, overlay));
            write.draft(params, &statement, Views { witnessed, plain }, assurance).await
        })
        .await
    }

    pub async fn draft_checks(
        &self,
        schedule: Option<&Schedule>,
        (bases, overlay): ([&dyn Tables; 2], &Overlay),
    ) -> SqlResult<Draft> {
        self.run(|statement| async move {
            let [witnessed, plain] = &bases.map(|base| Overlaid::new(base, overlay));
            let views = Views { witnessed, plain };
            Enforcer::new(&statement, views, Assurance::Guarded).discharge(schedule).await
        })
        .await
    }
}
