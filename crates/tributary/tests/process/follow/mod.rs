//! A cluster in front of a PostgreSQL, which is also the oracle for every answer.
//!
//! On a busy machine any one read may be sent upstream, so a test that needs a cache to have
//! answered repeats the read until one has, and checks each answer on the way.

mod access;
mod automatic;
pub mod binding;
mod clock;
mod completions;
mod copying;
mod differential;
mod drivers;
mod exactness;
mod extensions;
mod failover;
mod footprint;
mod harmless;
mod hearsay;
mod history;
mod inclusion;
mod kept;
mod leaks;
mod letters;
mod likeness;
mod losses;
mod migrations;
mod minorities;
mod moves;
mod operations;
mod outage;
mod ownership;
mod parts;
mod pgbouncer;
mod pipelines;
mod pooling;
mod relay;
mod releases;
mod reruns;
mod routine;
mod scales;
#[cfg(target_os = "linux")]
mod silence;
mod sparing;
mod statements;
mod stream;
mod switches;
mod tampered;
mod thrift;
mod timeouts;
mod transitions;
mod waits;

use std::time::{Duration, Instant};

use tokio_postgres::{Client, SimpleQueryMessage};
use tributary_testkit::Postgres;

use crate::cluster::{Cluster, connect, succeed};

const PATIENCE: Duration = Duration::from_secs(120);
const TOLERANT: [&str; 2] = ["--max-staleness", "1h"];
const AUTOMATIC: [&str; 2] = ["--auto-cache=on", "--include=public.*,other.*,mine.*,s.*"];
const BLIND: [&str; 2] = ["--allow", "unseen-libraries"];
const MINORITY: [&str; 2] = ["--allow", "minority-writes"];
const TOLERATE: &str = "SET tributary.max_staleness = '1h'";

/// The database `app` belongs to the role `app`, and the cluster follows it as no superuser.
pub struct Pair {
    // Dropped first.
    pub cluster: Cluster,
    pub postgres: Postgres,
}

impl Pair {
    pub async fn start(nodes: usize) -> Pair {
        Pair::start_with(nodes, &[]).await
    }

    /// With nodes that let a session ask for old answers.
    pub async fn start_tolerant(nodes: usize) -> Pair {
        Pair::start_with(nodes, &TOLERANT).await
    }

    /// With automatic caches, which other tests have off.
    pub async fn start_automatic(nodes: usize) -> Pair {
        Pair::start_with(nodes, &AUTOMATIC).await
    }

    pub async fn start_with(nodes: usize, flags: &[&str]) -> Pair {
        let pair = Pair::prepare(nodes, "").await;
        // Several shards, so that a batch has to be made whole across them.
        let (url, shards) = (pair.upstream_url("follower"), (4 * nodes).to_string());
        succeed(
            pair.cluster.up_command().args(["--follow", &url, "--shards", &shards]).args(flags),
        );
        pair
    }

    /// With the cluster still stopped. `options` are those of `CREATE DATABASE`.
    pub async fn prepare(nodes: usize, options: &str) -> Pair {
        let postgres = Postgres::start_with("wal_level = logical\n");
        let admin = connect(&postgres.connection_string()).await.unwrap();
        run(&admin, "CREATE ROLE app LOGIN CREATEROLE PASSWORD 'app secret'").await;
        run(&admin, "CREATE ROLE follower LOGIN REPLICATION IN ROLE app PASSWORD 'secret'").await;
        run(&admin, "GRANT pg_read_all_settings TO follower").await;
        run(&admin, &format!("CREATE DATABASE app OWNER app TEMPLATE template0 {options}")).await;
        Pair { cluster: Cluster::stopped(nodes), postgres }
    }

    pub fn upstream_url(&self, user: &str) -> String {
        format!("postgres://{user}@127.0.0.1:{}/app", self.postgres.port())
    }

    pub async fn direct(&self, user: &str) -> Client {
        connect(&self.upstream_url(user)).await.unwrap()
    }

    pub async fn through(&self, node: usize, user: &str) -> Client {
        connect(&format!("postgres://{user}@127.0.0.1:{}/app", self.cluster.port(node)))
            .await
            .unwrap()
    }

    pub fn metrics(&self, node: usize) -> String {
        self.cluster.metrics(node)
    }

    /// How often PostgreSQL has been asked for a table's rows, if it logs the follower's statements.
    pub fn copies(&self) -> usize {
        self.postgres.log().matches("TO STDOUT").count()
    }

    pub fn cached_reads(&self, node: usize) -> u64 {
        let (page, name) = (self.metrics(node), "tributary_follow_reads_total{by=\"cache\"} ");
        page.lines().find_map(|line| line.strip_prefix(name)?.parse().ok()).unwrap()
    }

    /// Reads through node 0 until a cache answers. Every answer must be `expected`.
    pub async fn expect_cached(&self, client: &Client, sql: &str, expected: &str) {
        let before = self.cached_reads(0);
        until(&format!("a cache to answer {sql}"), async || {
            assert_eq!(answer(client, sql).await, expected, "{sql}");
            self.cached_reads(0) > before
        })
        .await;
    }

    /// The same, expecting what PostgreSQL says to the role `app`.
    pub async fn agree(&self, client: &Client, sql: &str) {
        self.expect_cached(client, sql, &answer(&self.direct("app").await, sql).await).await;
    }

    /// The answer must be `expected`, and `EXPLAIN` must give `reason` for its being PostgreSQL's.
    pub async fn expect_relayed(&self, client: &Client, sql: &str, expected: &str, reason: &str) {
        let before = self.cached_reads(0);
        assert_eq!(answer(client, sql).await, expected, "{sql}");
        assert_eq!(self.cached_reads(0), before, "a cache answered {sql}");
        let plan = answer(client, &format!("EXPLAIN {sql}")).await;
        assert!(plan.contains("Sent to PostgreSQL") && plan.contains(reason), "{sql}: {plan}");
    }
}

#[track_caller]
pub fn run(client: &Client, sql: &str) -> impl Future<Output = ()> {
    let caller = std::panic::Location::caller();
    async move { client.batch_execute(sql).await.unwrap_or_else(|error| panic!("{caller}: {error:?}")) }
}

/// Rows apart by `;` and fields by `|`, or else the SQLSTATE.
pub async fn answer(client: &Client, sql: &str) -> String {
    let messages = match client.simple_query(sql).await {
        Ok(messages) => messages,
        Err(error) => return error.code().map_or("closed", |code| code.code()).into(),
    };
    let line = |message: &SimpleQueryMessage| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        Some((0..row.len()).map(|at| row.get(at).unwrap_or("NULL")).collect::<Vec<_>>().join("|"))
    };
    messages.iter().filter_map(line).collect::<Vec<_>>().join(";")
}

pub async fn until(what: &str, mut is_so: impl AsyncFnMut() -> bool) {
    let started = Instant::now();
    while !is_so().await {
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
