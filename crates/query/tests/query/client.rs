//! The least session that can drive an engine with SQL text.
//!
//! Unlike a real one, its transaction outlives an error.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tributary_epoch::Epoch;
use tributary_query::{
    Context, CopyOut, Deadline, Engine, Environment, Isolation, Outcome, PreparedWrite, Savepoint,
    SessionState, Transaction,
};
use tributary_schema::{Catalog, Field};
use tributary_shard::testing::{Setup, TestCluster, TestNode};
use tributary_shard::{OnDuplicate, Op, Verb};
use tributary_sql::{Control, Ddl, Statement, Task};
use tributary_value::{AmbientCall, Row, SqlError, SqlResult, Value, wire};

/// A statement's count, and its rows as text.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answer {
    pub count: u64,
    pub rows: Vec<String>,
}

impl Answer {
    pub fn new<'a>(
        count: u64,
        rows: &[Row],
        fields: impl Iterator<Item = &'a Field> + Clone,
    ) -> Self {
        let text = |row: &Row| {
            let texts =
                row.iter().zip(fields.clone()).map(|(value, it)| wire::to_text(value, it.ty));
            texts.map(|text| text.unwrap_or("NULL".into())).collect::<Vec<_>>().join("|")
        };
        Self { count, rows: rows.iter().map(text).collect() }
    }
}

pub fn bind(sql: &str, catalog: &Catalog) -> SqlResult<Statement> {
    tributary_sql::bind(&tributary_sql::parse(sql)?[0], catalog, &[])
}

/// The catalog that `ddl` defines, when there are no rows.
pub fn define(ddl: &str) -> Catalog {
    ddl.split(';').fold(Catalog::default(), |catalog, sql| {
        let Ok(Statement::Ddl(ddl)) = bind(sql, &catalog) else { panic!("not DDL: {sql}") };
        let applied = tributary_sql::apply_ddl(&catalog, &ddl).unwrap();
        applied.follow_up.map_or(applied.catalog.clone(), |it| it.confirm(&applied.catalog))
    })
}

pub struct Database {
    pub cluster: TestCluster,
    engines: Vec<(Engine, TestNode)>,
}

impl Database {
    pub async fn start(seed: u64, ddl: &str) -> Self {
        let cluster = TestCluster::start(Setup { seed, ..Setup::default() }).await;
        cluster.define(define(ddl)).await;
        let mut engines = Vec::new();
        for node in 0..Setup::default().nodes {
            let node = cluster.node(node).await;
            let TestNode { host, cluster, shards } = node.clone();
            engines.push((Engine::new(host, cluster, shards), node));
        }
        Self { cluster, engines }
    }

    /// Connections are spread over the nodes.
    pub fn connect(&self, nth: usize) -> Client {
        let (engine, node) = self.engines[nth % self.engines.len()].clone();
        let epochs = self.engines.iter().map(|(_, node)| node.cluster.newest());
        let (session, transaction, savepoints, leeway) = Default::default();
        let epoch = epochs.max().unwrap();
        Client { engine, node, epoch, session, transaction, savepoints, leeway }
    }
}

const TIMEOUT: Duration = Duration::from_secs(5);

struct NoEnvironment;

impl Environment for NoEnvironment {
    fn settings(&self) -> Vec<Row> {
        Vec::new()
    }

    fn call(&self, call: AmbientCall, args: &[Value]) -> SqlResult<Value> {
        if call == AmbientCall::CurrentSetting && args == ["search_path".into()] {
            return Ok("pg_catalog, public".into());
        }
        Err(SqlError::unsupported(format!("{call:?}")))
    }
}

fn context<'a>(
    catalog: &'a Catalog,
    epoch: Epoch,
    (session, deadline): &'a mut (SessionState, Deadline),
) -> Context<'a> {
    deadline.start(TIMEOUT, false);
    Context { catalog, epoch, deadline, started: None, session, environment: &NoEnvironment }
}

pub struct Client {
    engine: Engine,
    node: TestNode,
    epoch: Epoch,
    session: (SessionState, Deadline),
    transaction: Option<Transaction>,
    savepoints: Vec<(String, Savepoint)>,
    /// How much longer than usual a write may take.
    pub leeway: Duration,
}

impl Client {
    /// The rows of the last statement of `script`, all of which must succeed.
    pub async fn ok(&mut self, script: &str) -> Vec<String> {
        let mut rows = Vec::new();
        for sql in script.split(';') {
            rows = self.run(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}")).rows;
        }
        rows
    }

    /// The SQLSTATE of a statement that must fail.
    pub async fn fails(&mut self, sql: &str) -> String {
        self.run(sql).await.expect_err(sql).state.to_string()
    }

    /// Gives the shards a row for each table, in the order of their ids, past the engine's checks.
    pub async fn store(&mut self, rows: Vec<Row>) {
        let catalog = self.catch_up().await;
        let insert = |row| Verb::Insert { row, on_duplicate: OnDuplicate::Fail };
        let ops = catalog.tables.values().zip(rows).map(|(table, row)| Op::new(table, insert(row)));
        let deadline = Instant::now() + Duration::from_secs(5);
        let written = self.node.shards.write(&catalog, ops.collect(), deadline).await;
        written.result.unwrap();
        self.epoch = self.node.shards.visible(written.commit.unwrap()).await;
    }

    pub fn retries(&self) -> f64 {
        self.metric("tributary_write_retries_total")
    }

    pub fn metric(&self, name: &str) -> f64 {
        self.node.host.metrics().total(name)
    }

    async fn catch_up(&mut self) -> Arc<Catalog> {
        self.node.cluster.wait_epoch(self.epoch).await;
        self.epoch = self.node.cluster.floor().max(self.epoch);
        self.node.cluster.catalog()
    }

    async fn acknowledge<T>(&mut self, outcome: Outcome<T>) -> SqlResult<T> {
        self.epoch = self.epoch.max(outcome.epoch);
        if let Some(commit) = outcome.commit {
            self.epoch = self.epoch.max(self.node.shards.visible(commit).await);
        }
        outcome.result
    }

    pub async fn run(&mut self, sql: &str) -> SqlResult<Answer> {
        let catalog = self.catch_up().await;
        let mut context = context(&catalog, self.epoch, &mut self.session);
        match bind(sql, &catalog)? {
            Statement::Select { query, locks } => {
                let rows = match &mut self.transaction {
                    Some(transaction) => {
                        transaction.select(&query, &[], locks, false, &mut context).await
                    }
                    None => self.engine.select(&query, &[], &mut context).await,
                }?;
                self.epoch = context.epoch;
                Ok(Answer::new(rows.len() as u64, &rows, query.columns.iter()))
            }
            Statement::Mutation(mutation) => {
                let write = PreparedWrite::new(mutation.clone(), &catalog)?;
                let affected = self.write(&write, &catalog).await?;
                let fields = mutation.returning.iter().map(|(field, _)| field);
                Ok(Answer::new(affected.count, &affected.rows, fields))
            }
            Statement::Truncate(deletes, ..) => {
                let write = PreparedWrite::truncate(deletes.iter().map(|it| it.table).collect());
                self.write(&write, &catalog).await.map(|_| Answer::default())
            }
            Statement::Transaction(control) => {
                self.control(control, &catalog).await.map(|()| Answer::default())
            }
            Statement::Ddl(ddl) => self.alter(&ddl, &catalog).await.map(|()| Answer::default()),
            other => panic!("this client cannot run {other:?}"),
        }
    }

    async fn write(
        &mut self,
        write: &Arc<PreparedWrite>,
        catalog: &Catalog,
    ) -> SqlResult<tributary_query::Affected> {
        let mut context = context(catalog, self.epoch, &mut self.session);
        context.deadline.allow(TIMEOUT + self.leeway);
        if let Some(transaction) = &mut self.transaction {
            let affected = transaction.write(write, &[], &mut context).await;
            self.epoch = context.epoch;
            return affected;
        }
        let outcome = self.engine.write(write, &[], &mut context).await;
        self.acknowledge(outcome).await
    }

    /// Runs the statements of `script` as one write. An error comes with its statement's position.
    pub async fn batch(&mut self, script: &str) -> Result<Vec<u64>, (String, usize)> {
        let catalog = self.catch_up().await;
        let prepare = |sql| match bind(sql, &catalog) {
            Ok(Statement::Mutation(it)) => (PreparedWrite::new(it, &catalog).unwrap(), Vec::new()),
            other => panic!("not a write: {other:?}"),
        };
        let batch: Vec<_> = script.split(';').map(prepare).collect();
        let mut context = context(&catalog, self.epoch, &mut self.session);
        context.deadline.allow(TIMEOUT + self.leeway);
        let (outcome, at) = self.engine.write_batch(&batch, &mut context).await;
        match self.acknowledge(outcome).await {
            Ok(answers) => Ok(answers.iter().map(|affected| affected.count).collect()),
            Err(error) => Err((error.state.to_string(), at)),
        }
    }

    async fn control(&mut self, control: Control, catalog: &Catalog) -> SqlResult<()> {
        match (control, self.transaction.as_mut()) {
            (Control::Begin(modes), None) => {
                let isolation = modes.isolation.and_then(|name| Isolation::from_name(&name));
                let read_only = modes.read_only.unwrap_or(false);
                self.transaction =
                    Some(self.engine.begin(isolation.unwrap_or_default(), read_only));
            }
            (Control::Savepoint(name), Some(it)) => self.savepoints.push((name, it.savepoint())),
            (Control::RollbackTo(name), Some(transaction)) => {
                let (_, savepoint) = self.savepoints.iter().rfind(|(it, _)| *it == name).unwrap();
                transaction.rollback_to(*savepoint);
            }
            (Control::Set(modes), Some(it)) => it.set_mode(None, modes.read_only)?,
            (Control::Rollback, _) => self.transaction = None,
            (Control::Commit, Some(_)) => {
                let mut context = context(catalog, self.epoch, &mut self.session);
                let outcome = self.transaction.take().unwrap().commit(&mut context).await;
                return self.acknowledge(outcome).await;
            }
            (other, _) => panic!("this client cannot run {other:?} now"),
        }
        Ok(())
    }

    async fn install(&mut self, catalog: Catalog) -> Arc<Catalog> {
        let cluster = &self.node.cluster;
        self.epoch = cluster.swap_catalog(cluster.catalog().version, catalog).await.unwrap();
        self.catch_up().await
    }

    async fn alter(&mut self, ddl: &Ddl, catalog: &Catalog) -> SqlResult<()> {
        let applied = tributary_sql::apply_ddl(catalog, ddl)?;
        let catalog = self.install(applied.catalog).await;
        let Some(follow_up) = applied.follow_up else { return Ok(()) };
        self.epoch = self.node.shards.fence(&catalog).await;
        let mut result = Ok(());
        for task in &follow_up.tasks {
            let mut context = context(&catalog, self.epoch, &mut self.session);
            result = result.and(match task {
                Task::Validate { violations, error } => {
                    let found = self.engine.finds_any(violations, &mut context).await.result;
                    found.and_then(|found| if found { Err(error.clone()) } else { Ok(()) })
                }
                Task::FindParents { table, name } => {
                    self.engine.find_parents((*table, name), &context).await.result
                }
                Task::BuildClaims { table, claims } => {
                    self.engine.build_claims(*table, *claims, &mut context).await.result
                }
            });
        }
        let next =
            if result.is_ok() { follow_up.confirm(&catalog) } else { follow_up.undo(&catalog) };
        self.install(next).await;
        result
    }

    /// Runs a `COPY … FROM STDIN`, with `data` in chunks of an awkward size.
    pub async fn copy_in(&mut self, sql: &str, data: &[u8]) -> SqlResult<u64> {
        let catalog = self.catch_up().await;
        let Statement::CopyFrom(copy) = bind(sql, &catalog)? else { panic!("not a COPY FROM") };
        let mut copy = self.engine.copy_in(copy, catalog.clone())?;
        let mut context = context(&catalog, self.epoch, &mut self.session);
        for chunk in data.chunks(data.len() / 7 + 1) {
            if !copy.feed(chunk, self.transaction.as_mut(), &mut context).await {
                break;
            }
        }
        copy.finish(self.transaction.as_mut(), &mut context).await;
        let outcome = copy.conclude(&mut context).await;
        self.acknowledge(outcome).await
    }

    pub async fn copy_out(&mut self, sql: &str) -> Vec<u8> {
        let catalog = self.catch_up().await;
        let Ok(Statement::CopyTo { query, options }) = bind(sql, &catalog) else { panic!("{sql}") };
        let mut context = context(&catalog, self.epoch, &mut self.session);
        let rows = self.engine.select(&query, &[], &mut context).await.unwrap();
        let mut data = Vec::new();
        let mut send = |message: &[u8]| data.extend_from_slice(message);
        let mut copy = CopyOut::start(&query.columns, &options, &mut send);
        rows.iter().for_each(|row| copy.row(row, &mut send));
        copy.finish(send);
        data
    }
}
