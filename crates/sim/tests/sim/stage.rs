//! A cluster for a script to drive, whose statements each see all that came before.

use std::cell::Cell;
use std::time::Duration;

use tributary_epoch::Epoch;
use tributary_gateway::Answer;
use tributary_host::memory::Conditions;
use tributary_sim::{Connection, Fleet, Layout};
use tributary_value::{Row, SqlResult, Type, wire};

pub const UPQUERIES: &str = "tributary_upqueries_total";
pub const MISSES: &str = "tributary_cache_misses_total";
pub const EVICTIONS: &str = "tributary_evictions_total";

const TABLES: &str = "
    CREATE TABLE users (id int PRIMARY KEY, name text);
    CREATE TABLE threads (id int PRIMARY KEY, author int, score int);
    CREATE TABLE votes (thread int, voter int, PRIMARY KEY (thread, voter));
    CREATE TABLE follows (follower int, followee int, PRIMARY KEY (follower, followee))";

pub struct Stage {
    pub fleet: Fleet,
    epoch: Cell<Epoch>,
}

impl Stage {
    pub async fn new() -> Stage {
        Stage::with(Layout::default()).await
    }

    pub async fn with_budget(bytes: usize) -> Stage {
        let mut layout = Layout::default();
        layout.config.cache_memory = bytes;
        Stage::with(layout).await
    }

    /// Each shard is on one node only, so most upqueries cross the network and take their time.
    pub async fn spread_out() -> Stage {
        Stage::spread_out_from(Layout::default()).await
    }

    pub async fn spread_out_from(layout: Layout) -> Stage {
        let stage = Stage::with(Layout { replicas: 1, shards: 6, ..layout }).await;
        let (delay, jitter) = (Duration::from_millis(1), Duration::from_millis(6));
        stage.fleet.network.set_conditions(Conditions { delay, jitter, ..Conditions::default() });
        stage
    }

    pub async fn with(layout: Layout) -> Stage {
        let stage = Stage::without_tables(layout).await;
        stage.run(TABLES).await;
        stage
    }

    /// With `RUST_LOG` set, the nodes' logs are printed.
    pub async fn without_tables(layout: Layout) -> Stage {
        if let Ok(filter) = tracing_subscriber::EnvFilter::try_from_default_env() {
            _ = tracing_subscriber::fmt().with_env_filter(filter).without_time().try_init();
        }
        Stage { fleet: Fleet::start(1, layout).await.unwrap(), epoch: Cell::default() }
    }

    /// A session that sees all that came before.
    pub async fn session(&self, node: usize) -> SqlResult<Connection> {
        let mut connection = self.fleet.connect(node).expect("the node is serving");
        let token = self.fleet.node(node).unwrap().cluster.token(self.epoch.get());
        connection.execute(&format!("SET tributary.token = '{token}'"), &[]).await?;
        Ok(connection)
    }

    /// Statements with semicolons between them, in one session. Returns the last one's rows, with
    /// spaces between them and commas between their values.
    pub async fn try_on(&self, node: usize, script: &str) -> SqlResult<String> {
        let mut connection = self.session(node).await?;
        let mut shown = String::new();
        for sql in script.split(';') {
            shown = show_all(&connection.execute(sql, &[]).await?);
        }
        self.epoch.update(|epoch| epoch.max(connection.epoch()));
        Ok(shown)
    }

    /// What the first node says to a client that sends these queries, and then leaves.
    pub async fn converse(&self, queries: &[&str]) -> String {
        self.converse_with(queries, b"").await
    }

    /// The same, with `more` bytes after them.
    pub async fn converse_with(&self, queries: &[&str], more: &[u8]) -> String {
        let mut sent = b"\0\0\0\x18\0\x03\0\0user\0tributary\0\0".to_vec();
        for query in queries {
            sent.extend(
                [b"Q", &(query.len() as u32 + 5).to_be_bytes()[..], query.as_bytes(), b"\0"]
                    .concat(),
            );
        }
        sent.extend(more);
        let mut replies = Vec::new();
        self.fleet.node(0).unwrap().gateway.serve(tokio::io::join(&sent[..], &mut replies)).await;
        String::from_utf8_lossy(&replies).into_owned()
    }

    /// One that shows all that came before.
    pub fn epoch(&self) -> Epoch {
        self.epoch.get()
    }

    /// Later statements need not see the earlier ones.
    pub fn forget_epoch(&self) {
        self.epoch.take();
    }

    pub async fn on(&self, node: usize, script: &str) -> String {
        self.try_on(node, script).await.unwrap_or_else(|error| panic!("{script}: {error}"))
    }

    pub async fn run(&self, script: &str) -> String {
        self.on(0, script).await
    }

    /// [`Stage::run`] for statements that may take any time.
    pub async fn run_at_length(&self, script: &str) -> String {
        let node = self.fleet.node(0).unwrap();
        let (mut session, mut shown) = (Box::new(node.gateway.session()), String::new());
        let token = format!("SET tributary.token = '{}'", node.cluster.token(self.epoch.get()));
        for sql in [&*token].into_iter().chain(script.split(';')) {
            let answer = session.execute(sql, &[]).await;
            shown = show_all(&answer.unwrap_or_else(|error| panic!("{sql}: {error}")));
        }
        self.epoch.update(|epoch| epoch.max(session.epoch()));
        shown
    }

    /// Every running node must give this answer.
    pub async fn expect(&self, sql: &str, expected: &str) {
        for node in self.running() {
            assert_eq!(self.on(node, sql).await, expected, "{sql} on node {node}");
        }
    }

    /// Like [`Stage::expect`], and from a result that is already in memory.
    pub async fn expect_resident(&self, sql: &str, expected: &str) {
        let misses = self.total(MISSES);
        let hits = self.total("tributary_cache_hits_total");
        self.expect(sql, expected).await;
        assert!(self.total("tributary_cache_hits_total") > hits, "no cache serves {sql}");
        assert_eq!(self.total(MISSES), misses, "{sql} missed");
    }

    /// How many upqueries a miss takes.
    pub async fn cost_of_miss(&self, sql: &str, expected: &str) -> u64 {
        let (misses, upqueries) = (self.total(MISSES), self.total(UPQUERIES));
        assert_eq!(self.run(sql).await, expected);
        assert_eq!(self.total(MISSES), misses + 1, "{sql} did not miss");
        self.total(UPQUERIES) - upqueries
    }

    /// A column of `SHOW CACHES`, for the only cache.
    pub async fn statistic(&self, column: Statistic) -> u64 {
        // Simulated time passes only once every task is idle, so recent fills will have been let in.
        tokio::time::sleep(Duration::from_millis(50)).await;
        self.statistic_now(column).await
    }

    async fn statistic_now(&self, column: Statistic) -> u64 {
        self.run("SHOW CACHES").await.split(',').nth(column as usize).unwrap().parse().unwrap()
    }

    /// The only cache must hold nothing, both at once and after any fill has had time to land.
    pub async fn expect_empty(&self) {
        assert_eq!(self.statistic_now(Statistic::Keys).await, 0);
        assert_eq!(self.statistic_now(Statistic::Bytes).await, 0);
        assert_eq!(self.statistic(Statistic::Keys).await, 0);
    }

    pub fn total(&self, metric: &str) -> u64 {
        self.fleet.nodes().iter().map(|node| node.host.metrics().total(metric) as u64).sum()
    }

    pub fn assert_within_budget(&self) {
        for node in self.fleet.nodes() {
            let total = |metric| node.host.metrics().total(metric);
            assert!(total("tributary_cache_bytes") <= total("tributary_cache_budget_bytes"));
        }
    }

    fn running(&self) -> Vec<usize> {
        self.fleet.members().into_iter().filter(|node| self.fleet.node(*node).is_some()).collect()
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.fleet.check_alive().unwrap();
        }
    }
}

#[derive(Clone, Copy)]
pub enum Statistic {
    Keys = 2,
    Bytes = 3,
}

fn show_all(answer: &Answer) -> String {
    let types: Vec<Type> = answer.columns.iter().map(|field| field.ty).collect();
    Vec::from_iter(answer.rows.iter().map(|row| show(row, &types))).join(" ")
}

fn show(row: &Row, types: &[Type]) -> String {
    let texts = row.iter().zip(types).map(|(value, ty)| wire::to_text(value, *ty));
    texts.map(|text| text.unwrap_or("null".into())).collect::<Vec<_>>().join(",")
}
