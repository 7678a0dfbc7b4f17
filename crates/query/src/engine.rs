//! Runs the statements that are transactions of their own.
//!
//! Invariant: a write is sent again only after a shard has said that it had no effect.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout_at};
use tributary_epoch::{Cluster, Epoch};
use tributary_host::{Counter, Host};
use tributary_schema::{Catalog, Query, Rel, SourceId};
use tributary_shard::{Commit, Op, Shards, WriteError, Written};
use tributary_value::{Expr, Row, Scope, SqlError, SqlResult, SqlState, Value};

use crate::ambient::{Ambience, Draws, Tape, clock};
use crate::budget::{Budget, Holdings, NODE_BYTES};
use crate::convoy::Convoys;
use crate::digest::Digester;
use crate::locks::{Cut, forbid_moves, forbid_references};
use crate::tables::{Later, Overlaid, Overlay, Stored, Tables};
use crate::write::{Assurance, Draft, Enforcer, Schedule, Size, Views};
use crate::{
    Affected, Environment, Isolation, Outlet, PreparedWrite, SessionState, Transaction, plan,
};

/// The longest pause before a write that keeps losing conflicts tries again.
const MAX_BACKOFF: Duration = Duration::from_millis(16);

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
    digester: OnceLock<Digester>,
    retries: Counter,
}

/// What a statement runs in.
pub struct Context<'a> {
    /// The catalog that the statement was bound to.
    pub catalog: &'a Catalog,
    /// The epoch to read at, which this node must hold: the session's or the settled one.
    pub epoch: Epoch,
    /// The statement ends by then, if need be with `40001` or `40003`.
    pub deadline: Instant,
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
            host,
            cluster,
            shards,
            budget,
            holdings: Holdings::default(),
            convoys: Convoys::default(),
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
        let tables = self.stored(context.catalog, context.epoch);
        self.ambience(context).query(&query.rel, params, &tables).await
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

    /// Runs one statement as a transaction of its own.
    pub async fn write(
        &self,
        write: &Arc<PreparedWrite>,
        params: &[Value],
        context: &mut Context<'_>,
    ) -> Outcome<Affected> {
        // Only a transaction checks deferred keys after an answer that was worked out beforehand.
        if write.locks_what_it_reads().is_some() || write.is_linked() && !write.answers_late() {
            let batch = [(write.clone(), params.to_vec())];
            let (Outcome { result, epoch, commit }, _) =
                Box::pin(Transaction::run_batch(self, &batch, context)).await;
            return Outcome { result: result.map(|mut all| all.remove(0)), epoch, commit };
        }
        let Context { catalog, epoch, deadline, .. } = *context;
        let ambience = self.ambience(context);
        if let Some(draws) = write.draws()
            && let Err(error) = Box::pin(ambience.provide(draws, 1)).await
        {
            return Outcome::at(epoch, Err(error));
        }
        let mut direct = match ambience.compute(|statement| write.direct(params, statement)).await {
            Ok(Some(direct)) => direct,
            Ok(None) => {
                let drafted =
                    self.write_drafted(write, params, &ambience, (catalog, epoch, deadline));
                return Box::pin(drafted).await;
            }
            Err(error) => return Outcome::at(epoch, Err(error)),
        };
        let Written { result, commit } = self.send(catalog, direct.take(), deadline).await;
        let answer = |replies: Vec<_>| write.answer(direct.counted(&replies), params);
        Outcome { result: result.map_err(SqlError::from).and_then(answer), epoch, commit }
    }

    async fn write_drafted(
        &self,
        write: &PreparedWrite,
        params: &[Value],
        ambience: &Ambience<'_>,
        (catalog, epoch, deadline): (&Catalog, Epoch, Instant),
    ) -> Outcome<Affected> {
        let assurance =
            if write.answers_late() { Assurance::FromReplies } else { Assurance::Guarded };
        let (mut attempts, nothing) = (Attempts::new(self, epoch, deadline), Overlay::default());
        loop {
            let epoch = match attempts.epoch_under(catalog.version) {
                Ok(epoch) => epoch,
                Err(error) => return Outcome::at(epoch, Err(error)),
            };
            let later = write.inserts_given_rows().then(Later::default);
            let stored = Stored { later: later.as_ref(), ..self.stored(catalog, epoch) };
            let mut cut = Cut::before(write, self.cluster(), epoch);
            let draft = ambience.draft(write, params, ([&stored; 2], &nothing), assurance).await;
            let epoch = later.map_or(epoch, |later| later.or(epoch));
            let Draft { mut ops, counted, affected, searched_parents, is_unchecked, .. } =
                match draft {
                    Ok(draft) => draft,
                    Err(error) => return Outcome::at(epoch, Err(error)),
                };
            if let Some(table) = write.searched_table() {
                forbid_moves(&mut ops, table, &mut cut);
            }
            let forbid = |(anchors, key): (Arc<_>, _)| forbid_references(&anchors, key, &mut cut);
            ops.extend(searched_parents.into_iter().map(forbid));
            let Written { result, commit } =
                self.send_drafted(write.is_linked(), catalog, ops, deadline).await;
            let result = match result {
                Ok(_) if assurance == Assurance::Guarded => Ok(affected),
                Ok(replies) => write.answer(counted.iter().map(|at| &replies[*at]), params),
                Err(error @ WriteError::Failed { .. }) if is_unchecked => Err(error.into()),
                Err(error) if is_outdated(&error) => match attempts.again(commit).await {
                    Ok(()) => continue,
                    Err(error) => return Outcome::at(epoch, Err(error)),
                },
                Err(error) => Err(error.into()),
            };
            return Outcome { result, epoch, commit };
        }
    }

    /// Runs statements as one write, when the client has been told nothing about any of them. An
    /// error comes with the position of the statement that caused it, or of the last.
    pub async fn write_batch(
        &self,
        batch: &[(Arc<PreparedWrite>, Vec<Value>)],
        context: &mut Context<'_>,
    ) -> (Outcome<Vec<Affected>>, usize) {
        let Context { catalog, epoch, deadline, .. } = *context;
        if let [(write, params)] = batch {
            let Outcome { result, epoch, commit } = self.write(write, params, context).await;
            return (Outcome { result: result.map(|affected| vec![affected]), epoch, commit }, 0);
        }
        if !batch.iter().all(|(write, _)| write.is_blind()) {
            return Box::pin(Transaction::run_batch(self, batch, context)).await;
        }
        let (mut ambience, mut ops, mut parts) = (self.ambience(context), Vec::new(), Vec::new());
        let (mut size, mut draws) = (Size::default(), Draws::default());
        batch.iter().filter_map(|(write, _)| write.draws()).for_each(|it| draws.add(it));
        if let Err(error) = Box::pin(ambience.provide(&draws, 1)).await {
            return (Outcome::at(epoch, Err(error)), 0);
        }
        for (at, (write, params)) in batch.iter().enumerate() {
            ambience.next_statement();
            let mut direct =
                match ambience.compute(|statement| write.direct(params, statement)).await {
                    Ok(direct) => direct.expect("every statement of the batch is direct"),
                    Err(error) => return (Outcome::at(epoch, Err(error)), at),
                };
            size = match size.plus(Size::of(&direct.ops)) {
                Ok(size) => size,
                Err(error) => return (Outcome::at(epoch, Err(error)), at),
            };
            let start = ops.len();
            ops.append(&mut direct.ops);
            parts.push((start..ops.len(), direct));
        }
        drop(ambience);
        let Written { result, commit } = Box::pin(self.commit(catalog, ops, deadline)).await;
        let failed = result.as_ref().err().and_then(failed_op);
        let at = failed.and_then(|op| parts.iter().position(|(ops, _)| ops.contains(&op)));
        let answers = |replies: Vec<_>| {
            let statements = batch.iter().zip(parts);
            statements
                .map(|((write, params), (ops, direct))| {
                    write.answer(direct.counted(&replies[ops]), params)
                })
                .collect()
        };
        let result = result.map_err(SqlError::from).and_then(answers);
        (Outcome { result, epoch, commit }, at.unwrap_or(batch.len().saturating_sub(1)))
    }

    /// The children of a hot parent would queue for its lock one by one, so a write that `is_linked` by a
    /// foreign key may go in company.
    pub(crate) async fn send_drafted(
        &self,
        is_linked: bool,
        catalog: &Catalog,
        ops: Vec<Op>,
        deadline: Instant,
    ) -> Written {
        match is_linked {
            true => Box::pin(self.commit(catalog, ops, deadline)).await,
            false => self.send(catalog, ops, deadline).await,
        }
    }

    /// Applies `ops`, of which there may be none.
    pub(crate) async fn send(&self, catalog: &Catalog, ops: Vec<Op>, deadline: Instant) -> Written {
        if let Err(error) = Size::default().plus(Size::of(&ops)) {
            return Written {
                result: Err(WriteError::Failed { op: ops.len(), error }),
                commit: None,
            };
        }
        let result = match ops.is_empty() {
            false => return self.shards().write(catalog, ops, deadline).await,
            // Nothing rests on this: a search that found no rows was made at a confirmed epoch.
            true if self.cluster().is_cut_off() => Err(WriteError::Refused("this node is cut off")),
            true => Ok(Vec::new()),
        };
        Written { result, commit: None }
    }

    fn ambience<'a>(&'a self, context: &'a mut Context<'_>) -> Ambience<'a> {
        let now = self.start_of(context);
        Ambience::new(self, context, now, Tape::default())
    }

    /// What `now()` is in a transaction that starts at this moment.
    pub fn now(&self) -> Value {
        clock(self.host())
    }

    fn start_of(&self, context: &Context<'_>) -> Value {
        context.started.cloned().unwrap_or_else(|| self.now())
    }

    pub(crate) fn stored<'a>(&'a self, catalog: &'a Catalog, epoch: Epoch) -> Stored<'a> {
        Stored {
            cluster: self.cluster(),
            shards: self.shards(),
            catalog,
            epoch,
            drifting: false,
            frozen: None,
            later: None,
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

    pub(crate) fn holdings(&self) -> &Holdings {
        &self.0.holdings
    }

    pub(crate) fn budget(&self) -> &Budget<'static> {
        &self.0.budget
    }

    pub(crate) fn convoys(&self) -> &Convoys {
        &self.0.convoys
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
        let may_restart = rel.is_volatile() || rel.any(&|rel| matches!(rel, Rel::System { .. }));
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

/// Paces a write that reads, and reads again each time that it loses a conflict.
pub(crate) struct Attempts<'a> {
    engine: &'a Engine,
    floor: Epoch,
    deadline: Instant,
    backoff: Duration,
}

impl<'a> Attempts<'a> {
    pub fn new(engine: &'a Engine, floor: Epoch, deadline: Instant) -> Self {
        Self { engine, floor, deadline, backoff: Duration::ZERO }
    }

    /// The newer the epoch that it reads at, the less likely a conflict.
    pub fn epoch(&self) -> Epoch {
        self.floor.max(self.engine.cluster().newest())
    }

    /// The same for statements that are bound to this version of the catalog. It fails if there
    /// is a later one, under which their tables' names and columns may mean something else.
    pub fn epoch_under(&self, version: u64) -> SqlResult<Epoch> {
        let epoch = self.epoch();
        match self.engine.cluster().describes(version, epoch) {
            true => Ok(epoch),
            false => Err(serialization_failure().with_detail("The catalog has changed.")),
        }
    }

    /// Waits until the state that caused a conflict can be read, and its rivals have spread out.
    pub async fn again(&mut self, conflict: Option<Commit>) -> SqlResult<()> {
        let EngineParts { host, shards, retries, .. } = &*self.engine.0;
        retries.increment();
        let pause = self.backoff.mul_f64((host.random() % 1024) as f64 / 1024.0);
        self.backoff = (self.backoff * 2).clamp(Duration::from_millis(1), MAX_BACKOFF);
        let caught_up = async {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            match conflict {
                Some(conflict) => shards.visible(conflict).await,
                None => self.floor,
            }
        };
        match timeout_at(self.deadline, caught_up).await {
            Ok(epoch) if Instant::now() < self.deadline => {
                self.floor = self.floor.max(epoch);
                Ok(())
            }
            _ => Err(serialization_failure()),
        }
    }
}
