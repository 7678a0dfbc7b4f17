//! A statement that waits ends when its client has gone, and only then.

use std::io::Write;
use std::net::Shutdown;
use std::process::Command;
use std::time::Duration;

use tributary_security::https_get;
use tributary_testkit::Postgres;

use crate::budgets::{await_connections, run, start};
use crate::cluster::Cluster;
use crate::raw::{Raw, encode};
use crate::security::{admin_url, certs_dir};

const TABLES: &str =
    "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY, n int);
    INSERT INTO b VALUES (1, 0)";
const WRITE: &str = "UPDATE b SET n = n + 1 WHERE id = 1";

/// The client has locked `b`.
fn locked() -> (Cluster, Raw) {
    let cluster = Cluster::start(1);
    let mut holder = start(&cluster);
    run(&mut holder, TABLES);
    run(&mut holder, "BEGIN; LOCK b");
    (cluster, holder)
}

#[test]
fn nothing_that_waits_outlives_its_client() {
    let (cluster, mut holder) = locked();
    let mut leavers = [(); 7].map(|()| start(&cluster));
    let query = |sql: &str| encode(&format!("Query {sql}"));
    leavers[0].send(&query(WRITE));
    leavers[1].send(&[encode(&format!("Run {WRITE}")), encode("Sync")].concat());
    leavers[2].send(&query("BEGIN; LOCK a; LOCK b"));
    leavers[3].send(&query("ALTER TABLE b ADD c int"));
    leavers[4].send(&query(&format!("{WRITE} /* {} */", "x".repeat(100_000))));
    leavers[5].send(&[query(WRITE), query("INSERT INTO a VALUES (5)")].concat());
    // The close of this one cannot arrive, since it is behind all that it has sent.
    leavers[6].send(&query(WRITE));
    leavers[6].stream.set_write_timeout(Some(Duration::from_millis(200))).unwrap();
    while leavers[6].stream.write_all(&query("INSERT INTO a VALUES (6)").repeat(999)).is_ok() {}
    drop(leavers);
    await_connections(&cluster, 1);
    run(&mut holder, "COMMIT");
    run(&mut holder, "INSERT INTO a VALUES (5), (6)");
    assert_eq!(run(&mut holder, "SELECT * FROM b")[1], r"D .\x02...\x011...\x010");
}

#[test]
fn a_client_that_has_only_finished_sending_gets_its_answers() {
    let (cluster, mut holder) = locked();
    let mut client = start(&cluster);
    let costly = "SELECT count(*) FROM generate_series(1, 300000)";
    client.send(&[WRITE, costly].map(|sql| encode(&format!("Query {sql}"))).concat());
    client.stream.shutdown(Shutdown::Write).unwrap();
    for _ in 0..2 {
        assert_eq!(client.read_through(""), ["S integer_datetimes.on."]);
    }
    run(&mut holder, "COMMIT");
    let mut replies = client.read_through("the end");
    replies.retain(|reply| reply.starts_with(['C', 'E']));
    assert_eq!(replies, ["C UPDATE 1.", "C SELECT 1."]);
}

#[tokio::test]
async fn a_client_that_is_killed_is_noticed_through_tls_too() {
    let cluster = Cluster::start_secure(1);
    let (url, http) = (admin_url(&cluster, 0), cluster.describe(0, "http"));
    let await_connections = async |count: usize| {
        let wanted = format!("tributary_connections {count}");
        for _ in 0..1200 {
            tokio::time::sleep(Duration::from_millis(50)).await;
            let page = https_get(&certs_dir(&cluster), &http, "/metrics").await.unwrap();
            if page.lines().any(|line| line == wanted) {
                return;
            }
        }
        panic!("there are never {count} connections");
    };
    let holder = tributary_security::connect(&url).await.unwrap();
    holder.batch_execute(TABLES).await.unwrap();
    holder.batch_execute("BEGIN; LOCK b").await.unwrap();
    let mut psql = Command::new(Postgres::binary("psql"));
    psql.arg(&url).args(["-Xqc", &format!("SET statement_timeout = 0; {WRITE}")]);
    let mut psql = psql.spawn().unwrap();
    await_connections(2).await;
    // If it has not sent its statement by then, the test only shows less.
    tokio::time::sleep(Duration::from_millis(300)).await;
    psql.kill().and_then(|()| psql.wait()).unwrap();
    await_connections(1).await;
    holder.batch_execute("COMMIT").await.unwrap();
    assert_eq!(holder.query_one("SELECT n FROM b", &[]).await.unwrap().get::<_, i32>(0), 0);
}
