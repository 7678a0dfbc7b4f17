//! Quillhouse's five caches on five nodes that are short of memory, against PostgreSQL.
//!
//! The benchmark supplies the data and the traffic, and checks the rows that it wrote. The tables
//! are then copied to PostgreSQL, and every key is read from both: hot, cold and absent.

use futures::TryStreamExt;
use futures::future::join_all;
use futures::sink::SinkExt;
use serde_json::Value;
use tokio_postgres::{Client, SimpleQueryMessage};
use tributary_testkit::Postgres;

use crate::cluster::{Cluster, connect, succeed, tributary};
use crate::cores::Cores;

const SCHEMA: &str = include_str!("../../../bench/quillhouse.sql");
const NODES: usize = 5;
const LOAD: &str = "--scale 0.00005 --seed 3 --connections 40 --generator-cores 2 --check-keys 0 \
    --rate 12000 --warmup 0 --duration 8 --json";

/// For each cache, a query for all of its keys that have rows.
const KEYS: [(&str, &str); 5] = [
    ("front_page", "SELECT 0"),
    ("top_threads", "SELECT DISTINCT board_id FROM threads"),
    ("vote_count", "SELECT id FROM threads UNION SELECT thread_id FROM votes"),
    ("feed", "SELECT DISTINCT follower_id FROM follows"),
    ("comment_page", "SELECT id FROM threads UNION SELECT thread_id FROM comments"),
];
const ABSENT: [&str; 3] = ["-1", "0", "2147483647"];

async fn rows(client: &Client, sql: &str) -> Vec<Vec<String>> {
    let messages = client.simple_query(sql).await.unwrap_or_else(|e| panic!("{sql}: {e:?}"));
    let fields = |message: &SimpleQueryMessage| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        let field = |(i, column): (usize, &tokio_postgres::SimpleColumn)| {
            format!("{}={}", column.name(), row.get(i).unwrap_or("NULL"))
        };
        Some(row.columns().iter().enumerate().map(field).collect())
    };
    messages.iter().filter_map(fields).collect()
}

async fn copy_tables(from: &Client, to: &Client) {
    to.batch_execute(&SCHEMA[..SCHEMA.find("\nCREATE CACHE").unwrap()]).await.unwrap();
    for table in ["users", "threads", "comments", "votes", "follows"] {
        let source = from.copy_out(&format!("COPY {table} TO STDOUT")).await.unwrap();
        let data: Vec<bytes::Bytes> = source.try_collect().await.unwrap();
        let mut sink = Box::pin(to.copy_in(&format!("COPY {table} FROM STDIN")).await.unwrap());
        sink.send(bytes::Bytes::from(data.concat())).await.unwrap();
        assert!(sink.as_mut().finish().await.unwrap() > 0);
    }
    to.batch_execute("CREATE INDEX ON threads (author_id); ANALYZE").await.unwrap();
}

/// A counter of `SHOW CACHES`, over all nodes.
async fn total(nodes: &[Client], cache: &str, counter: &str) -> usize {
    let shown = join_all(nodes.iter().map(|node| rows(node, "SHOW CACHES"))).await.concat();
    let fields = shown.iter().filter(|row| row[0] == format!("name={cache}")).flatten();
    fields
        .filter_map(|field| field.strip_prefix(counter)?.strip_prefix('=')?.parse::<usize>().ok())
        .sum()
}

#[tokio::test]
async fn the_five_caches_agree_with_postgresql_under_writes_and_eviction() {
    let cluster = Cluster::stopped(NODES);
    succeed(cluster.sharded_up_command().args(["--cache-memory", "2MiB"]));
    let addresses = |offset| {
        let address = |node| format!("127.0.0.1:{}", cluster.port(node) + offset);
        (0..NODES).map(address).collect::<Vec<_>>().join(",")
    };
    let bench = format!("bench --hosts {} --http {} {LOAD}", addresses(0), addresses(2));
    let cores = Cores::for_generator();
    let printed = succeed(&mut tributary(&format!("{bench} {cores}")));
    drop(cores);
    let report: Value = serde_json::from_str(printed.lines().nth_back(1).unwrap()).unwrap();
    assert!(report["write_ack"]["count"].as_u64() > Some(100), "{printed}");
    assert!(report["evictions_per_second"].as_f64() > Some(0.0), "{printed}");

    let postgres = Postgres::start();
    let url = postgres.connection_string();
    let oracles = join_all((0..NODES).map(async |_| connect(&url).await.unwrap())).await;
    let nodes = join_all((0..NODES).map(|node| cluster.connect(node))).await;
    copy_tables(&nodes[0], &oracles[0]).await;
    for (cache, keys) in KEYS {
        let (_, rest) = SCHEMA.split_once(&format!("CREATE CACHE {cache} AS")).unwrap();
        let select = rest.split(';').next().unwrap();
        let keys = rows(&oracles[0], keys).await.concat();
        let keys = keys.iter().map(|key| key.split_once('=').unwrap().1).chain(ABSENT);
        let reads: Vec<_> = keys.map(|key| select.replace("$1", key)).collect();
        let hits = total(&nodes, cache, "hits").await;
        let compare = async |node: usize| {
            for sql in reads.iter().skip(node).step_by(NODES) {
                let (got, expected) = (rows(&nodes[node], sql), rows(&oracles[node], sql));
                let (got, expected) = tokio::join!(got, expected);
                assert_eq!(got, expected, "on node {node}: {sql}");
            }
        };
        join_all((0..NODES).map(compare)).await;
        let was_hot = total(&nodes, cache, "hits").await > hits;
        assert!(was_hot, "no result of {cache} was still in memory from the load");
    }
}
