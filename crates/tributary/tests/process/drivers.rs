//! Stock clients work against any node.

use std::process::Command;

use bytes::Bytes;
use futures::SinkExt;
use futures::future::try_join_all;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls};
use tributary_testkit::Postgres;

use crate::cluster::{Cluster, succeed};

const COUNT: &str = "SELECT count(*) FROM votes WHERE thread = $1";

async fn token(client: &Client) -> String {
    client.query_one("SHOW tributary.token", &[]).await.unwrap().get(0)
}

#[test]
fn psql_and_pgbench() {
    for nodes in [1, 3] {
        let cluster = Cluster::start(nodes);
        succeed(Command::new(Postgres::binary("pgbench")).args([
            "--initialize",
            "--quiet",
            &cluster.url(0),
        ]));
        for mode in ["simple", "prepared"] {
            let run = ["-n", "-M", mode, "-c4", "-t25", "--max-tries=100", &cluster.url(nodes - 1)];
            let report = succeed(Command::new(Postgres::binary("pgbench")).args(run));
            assert!(report.contains("actually processed: 100/100"), "{report}");
        }
        let balanced = "SELECT count(*), sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts)
                          AND sum(delta) = (SELECT sum(bbalance) FROM pgbench_branches)
                        FROM pgbench_history";
        let psql = ["-XAtc", balanced, &cluster.url(nodes - 1)];
        assert_eq!(succeed(Command::new(Postgres::binary("psql")).args(psql)), "200|t\n");
    }
}

#[tokio::test]
async fn a_cache_follows_writes_across_nodes() {
    let cluster = Cluster::start(3);
    let (writer, reader) = (cluster.connect(0).await, cluster.connect(1).await);
    let create = "CREATE TABLE votes (thread bigint, voter bigint, PRIMARY KEY (thread, voter))";
    writer.batch_execute(create).await.unwrap();
    let count = reader.prepare(COUNT).await.unwrap();

    let mut sink = std::pin::pin!(writer.copy_in("COPY votes FROM STDIN").await.unwrap());
    let rows: String = (0..10_000).map(|voter| format!("{}\t{voter}\n", voter % 100)).collect();
    sink.send(Bytes::from(rows)).await.unwrap();
    assert_eq!(sink.finish().await.unwrap(), 10_000);
    writer.batch_execute(&format!("CREATE CACHE votes_for AS {COUNT}")).await.unwrap();
    let plan = reader.query(&format!("EXPLAIN {}", COUNT.replace("$1", "7")), &[]).await.unwrap();
    assert_eq!(plan[0].get::<_, &str>(0), "Served by cache votes_for");

    for round in 1..=20_i64 {
        let vote = async |thread: i64| {
            writer.execute("INSERT INTO votes VALUES ($1, $2)", &[&thread, &-round]).await
        };
        try_join_all((0..10).map(vote)).await.unwrap();
        reader
            .batch_execute(&format!("SET tributary.token = '{}'", token(&writer).await))
            .await
            .unwrap();
        let read = async |thread: i64| reader.query_one(&count, &[&thread]).await;
        for row in try_join_all((0..10).map(read)).await.unwrap() {
            assert_eq!(row.get::<_, i64>(0), 100 + round);
        }
        if round % 5 == 0 {
            writer.batch_execute("EVICT CACHE votes_for").await.unwrap();
        }
    }
    let caches = reader.query_one("SHOW CACHES", &[]).await.unwrap();
    assert_eq!((caches.get("name"), caches.get("state")), ("votes_for", "ready"));

    writer.batch_execute("DROP CACHE votes_for").await.unwrap();
    assert_eq!(reader.query_one(&count, &[&0_i64]).await.unwrap().get::<_, i64>(0), 120);
    let uncached = reader.query_one("SHOW UNCACHED QUERIES", &[]).await.unwrap();
    reader.batch_execute(uncached.get("suggestion")).await.unwrap();
    assert!(reader.query("SHOW UNCACHED QUERIES", &[]).await.unwrap().is_empty());
}

#[tokio::test]
async fn a_long_read_times_out_or_is_cancelled() {
    const ENDLESS: &str = "SELECT count(*) FROM t a, t b, t c WHERE a.id + b.id + c.id < 0";
    let cluster = Cluster::start(1);
    let client = cluster.connect(0).await;
    let rows: Vec<_> = (0..1500).map(|id| format!("({id})")).collect();
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    client.batch_execute(&format!("INSERT INTO t VALUES {}", rows.join(","))).await.unwrap();

    client.batch_execute("SET statement_timeout = 20").await.unwrap();
    // A busy machine may hold up any one attempt.
    for attempt in 0.. {
        let error = client.simple_query(ENDLESS).await.unwrap_err();
        if error.code() != Some(&SqlState::T_R_SERIALIZATION_FAILURE) || attempt == 200 {
            assert_eq!(error.code(), Some(&SqlState::QUERY_CANCELED), "{error:?}");
            break;
        }
    }

    client.batch_execute("SET statement_timeout = 0").await.unwrap();
    let canceller = client.cancel_token();
    let keep_cancelling = async { while canceller.cancel_query(NoTls).await.is_ok() {} };
    tokio::select! {
        result = client.simple_query(ENDLESS) => {
            assert_eq!(result.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
        }
        () = keep_cancelling => panic!("the node stopped listening"),
    }
}

#[tokio::test]
async fn a_statement_is_cancelled_through_any_node() {
    let cluster = Cluster::start(3);
    let client = cluster.connect(0).await;
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    client.batch_execute("INSERT INTO t SELECT generate_series(1, 3000)").await.unwrap();
    client.batch_execute("SET statement_timeout = 60000").await.unwrap();
    let canceller = client.cancel_token();
    let keep_cancelling = async {
        loop {
            let stream = tokio::net::TcpStream::connect(("127.0.0.1", cluster.port(1))).await;
            canceller.cancel_query_raw(stream.unwrap(), NoTls).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    let endless = "SELECT count(*) FROM t a, t b, t c WHERE a.id + b.id + c.id < 0";
    tokio::select! {
        result = client.simple_query(endless) => {
            assert_eq!(result.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
        }
        () = keep_cancelling => {}
    }
}
