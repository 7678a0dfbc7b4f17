//! A statement that costs too much ends, and costs only its own client.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use crate::cluster::Cluster;
use crate::raw::{Raw, encode};

/// It would take days, in one expression for each of its rows.
const ENDLESS: &str = "SELECT count(*) FROM t a, t b WHERE md5(repeat(a.s || b.s, 4000)) = ''";

pub fn start(cluster: &Cluster) -> Raw {
    let mut client = Raw::start(cluster.port(0), "tributary");
    client.query("SET statement_timeout = 0");
    client
}

#[track_caller]
pub fn run(client: &mut Raw, sql: &str) -> Vec<String> {
    let replies = client.query(sql);
    assert!(!replies.iter().any(|reply| reply.starts_with('E')), "{sql}: {replies:?}");
    replies
}

/// One node, with 300 rows of 2,000 bytes.
fn node_with_rows() -> (Cluster, Raw) {
    let cluster = Cluster::start(1);
    let mut client = start(&cluster);
    run(&mut client, "CREATE TABLE t (k int, id int, s text, PRIMARY KEY (k, id))");
    let rows = "SELECT 1, g, rpad(g::text, 2000, 'a') FROM generate_series(1, 300) g";
    run(&mut client, &format!("INSERT INTO t {rows}"));
    (cluster, client)
}

fn has_connections(cluster: &Cluster, count: usize) -> bool {
    let (mut stream, mut page) =
        (TcpStream::connect(("127.0.0.1", cluster.port(0) + 2)).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut page).unwrap();
    page.lines().any(|line| line == format!("tributary_connections {count}"))
}

#[track_caller]
pub fn await_connections(cluster: &Cluster, count: usize) {
    let pause = || std::thread::sleep(Duration::from_millis(50));
    assert!((0..1200).inspect(|_| pause()).any(|_| has_connections(cluster, count)));
}

#[test]
fn an_endless_statement_stops_on_its_timeout_or_when_its_client_leaves() {
    let (cluster, mut client) = node_with_rows();
    run(&mut client, "CREATE CACHE c AS SELECT id FROM t WHERE k = 1 AND id = $1");
    let mut leavers = [(); 3].map(|()| start(&cluster));
    leavers[0].send(&encode(&format!("Query {ENDLESS}")));
    leavers[1].send(&encode(&format!("Query {ENDLESS}")));
    leavers[2].send(&encode(&format!("Query UPDATE t SET s = ({ENDLESS})::text")));
    for _ in 0..20 {
        run(&mut client, "SELECT id FROM t WHERE k = 1 AND id = 7");
    }
    drop(leavers);
    await_connections(&cluster, 1);
    let endless = [ENDLESS.into(), format!("UPDATE t SET s = ({ENDLESS})::text")];
    run(&mut client, "SET statement_timeout = 100");
    for sql in &endless {
        let replies = client.query(sql);
        let is_timeout = |it: &String| matches!(&**it, "E ERROR 40001" | "E ERROR 57014");
        assert!(replies.iter().any(is_timeout), "{sql}: {replies:?}");
    }
    // One row is one turn of work, and even a busy machine must get through several.
    run(&mut client, "SET statement_timeout = 2000");
    for sql in endless {
        check_is_too_slow(&mut client, &sql);
    }
    let slow = ["md5(repeat(s, 1000))"; 30].join(" || ");
    check_is_too_slow(&mut client, &format!("ALTER TABLE t ADD CHECK ({slow} <> '')"));
}

/// Retries as the manual says, since a busy machine may hold up any one attempt.
#[track_caller]
pub fn check_is_too_slow(client: &mut Raw, sql: &str) {
    let mut attempts = (0..20).map(|_| client.query(sql));
    let last = attempts.find(|it| !it.contains(&"E ERROR 40001".into())).unwrap_or_default();
    assert!(last.contains(&"E ERROR 57014".into()), "{sql:.80}: {last:?}");
}

#[test]
fn a_write_takes_thousands_of_advisory_locks() {
    let (_cluster, mut client) = node_with_rows();
    run(&mut client, "INSERT INTO t SELECT 2, g, '' FROM generate_series(1, 5000) g");
    run(&mut client, "SET statement_timeout = '2min'");
    // Each evaluation is slow, so there must not be one for each lock.
    let free = "k = 2 AND id <= (SELECT count(*) FROM generate_series(1, 200000)) \
        AND pg_try_advisory_xact_lock(id)";
    assert_eq!(
        run(&mut client, &format!("UPDATE t SET s = 'x' WHERE {free}"))[0],
        "C UPDATE 5000."
    );
}

#[tokio::test]
async fn a_write_can_be_cancelled_until_it_is_sent() {
    let (cluster, _) = node_with_rows();
    let client = cluster.connect(0).await;
    client.batch_execute("SET statement_timeout = 0").await.unwrap();
    let (canceller, sql) = (client.cancel_token(), format!("UPDATE t SET s = ({ENDLESS})::text"));
    let keep_cancelling = async {
        while canceller.cancel_query(tokio_postgres::NoTls).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        result = client.batch_execute(&sql) => assert_eq!(result.unwrap_err().code().unwrap().code(), "57014"),
        () = keep_cancelling => panic!("the node takes no cancellations"),
    }
}

#[test]
fn what_is_too_costly_for_a_replica_or_a_fill_is_answered_all_the_same() {
    let (_cluster, mut client) = node_with_rows();
    for rows in ["true", "k = 1"] {
        let sql = format!("SELECT count(*) FROM t WHERE {rows} AND repeat(s, 100) LIKE '17%'");
        assert!(run(&mut client, &sql)[1].ends_with("x0211"));
    }
    let join = "SELECT count(*) FROM t a JOIN t b ON b.k = a.k AND a.s <= b.s || 'b' WHERE a.k =";
    let uncached = run(&mut client, &format!("{join} 1"));
    run(&mut client, &format!("CREATE CACHE c AS {join} $1"));
    assert_eq!(run(&mut client, &format!("{join} 1")), uncached);
}

#[test]
fn a_costly_write_by_key_changes_only_the_rows_that_match() {
    let (_cluster, mut client) = node_with_rows();
    let update = "UPDATE t SET s = md5(repeat(s, 100)) WHERE k = 1 AND s ~ '^7a' AND id =";
    for (id, count) in [(7, 1), (7, 0), (8, 0), (999, 0)] {
        assert_eq!(run(&mut client, &format!("{update} {id}"))[0], format!("C UPDATE {count}."));
    }
    let same = "SELECT id FROM t WHERE s = md5(repeat(rpad('7', 2000, 'a'), 100))";
    assert!(run(&mut client, same).contains(&"C SELECT 1.".into()));
}

#[test]
fn a_statement_cannot_define_or_send_something_huge() {
    let (_cluster, mut client) = node_with_rows();
    let numbers = vec!["1e131000"; 1000].join(", ");
    let long = "a".repeat(2_000_000);
    for sql in [
        "ALTER TABLE t ADD d text DEFAULT repeat('a', 100000)".into(),
        format!("ALTER TABLE t ADD CHECK (s <> '{long}')"),
        format!("CREATE CACHE c AS SELECT s <> '{long}' FROM t WHERE k = $1"),
        "UPDATE t SET s = (s < repeat('a', 2000000))::text".into(),
        format!("SELECT {numbers}"),
    ] {
        assert!(client.query(&sql).contains(&"E ERROR 54000".into()), "{sql:.80}");
    }
}

#[test]
fn hits_that_their_clients_do_not_take_are_refused_past_the_bound() {
    let (cluster, mut client) = node_with_rows();
    let copies = vec!["s"; 100].join(", ");
    run(&mut client, &format!("CREATE CACHE wide AS SELECT {copies} FROM t WHERE k = $1"));
    // Each reply is 60 MB. Its first row shows that it was made.
    let ask = |_| {
        let mut slow = start(&cluster);
        slow.send(&encode(&format!("Query SELECT {copies} FROM t WHERE k = 1")));
        slow.read_through("T");
        (slow.read_through("").remove(0) == "E ERROR 40001", slow)
    };
    let slow: Vec<_> = (0..20).map(ask).collect();
    assert_eq!(slow.iter().filter(|(is_refused, _)| *is_refused).count(), 3);
    run(&mut client, "SELECT s FROM t WHERE k = 1");
}
