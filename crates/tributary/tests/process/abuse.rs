//! Whatever one client sends or fails to read, the node goes on serving the others.

use std::io::Write;
use std::net::Shutdown;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::Cluster;
use crate::raw::{Raw, encode, message};

fn start(cluster: &Cluster) -> Raw {
    Raw::start(cluster.port(0), "tributary")
}

#[track_caller]
fn assert_serving(client: &mut Raw) {
    assert_eq!(client.query("SELECT 7")[2..], ["C SELECT 1.", "Z I"]);
}

#[test]
fn bad_startups_and_frames_end_only_their_connection() {
    let cluster = Cluster::start(1);
    let mut bystander = start(&cluster);
    let startup = |body: &str| message(0, body.as_bytes())[1..].to_vec();
    for (bytes, code) in [
        (b"GET ".to_vec(), "08P01"),
        (vec![0; 4], "08P01"),
        (startup("\0\x02\0\0"), "0A000"),
        (startup("\0\x03\0\0user"), "08P01"),
        (startup("\0\x03\0\0user\0nobody\0\0"), "28000"),
        (startup("\0\x03\0\0user\0tributary\0database\0other\0\0"), "3D000"),
        (startup("\0\x03\0\0user\0tributary\0DateStyle\0German\0\0"), "0A000"),
        (startup("\0\x03\0\0user\0tributary\0TimeZone\0Asia/Nowhere\0\0"), "0A000"),
    ] {
        let mut client = Raw::open(cluster.port(0));
        client.send(&bytes);
        assert_eq!(client.read_through("Z"), [format!("E FATAL {code}")], "{bytes:?}");
    }
    for bytes in [b"?\0\0\0\x04", b"Q\0\0\0\x03", b"Q\xff\xff\xff\xff", b"Q\x7f\xff\xff\xff"] {
        let mut client = start(&cluster);
        client.send(bytes);
        assert_eq!(client.read_through("Z"), ["E FATAL 08P01"], "{bytes:?}");
    }
    assert_serving(&mut bystander);
}

#[test]
fn bad_statements_get_errors_and_change_nothing() {
    let cluster = Cluster::start(1);
    let mut client = start(&cluster);
    client
        .query("CREATE TABLE t (id int PRIMARY KEY, n smallint); INSERT INTO t VALUES (1, 32767)");
    let before = client.query("SELECT * FROM t");
    for (sql, code) in [
        ("INSERT INTO t VALUES (2, 2), (1, 1)".into(), "23505"),
        ("INSERT INTO t VALUES (2, 'two')".into(), "22P02"),
        ("INSERT INTO t VALUES (2, true)".into(), "42804"),
        ("UPDATE t SET n = n + 1".into(), "22003"),
        ("SET tributary.token = 'nonsense'".into(), "22023"),
        ("LISTEN channel".into(), "0A000"),
        (format!("SELECT {}1{}", "(1 + ".repeat(10_000), ")".repeat(10_000)), "54001"),
        (format!("SELECT 1{}", " + 1".repeat(100_000)), "54001"),
    ] {
        assert_eq!(client.query(&sql), [format!("E ERROR {code}"), "Z I".into()], "{sql:.50}");
    }
    client.send(&message(b'Q', b"SELECT '\xff'\0"));
    assert_eq!(client.read_through("Z"), ["E ERROR 22021", "Z I"]);
    assert_eq!(client.query("SELECT * FROM t"), before);
    let long = client.query(&format!("SELECT length('{}')", "x".repeat(3_000_000)));
    assert!(long[1].ends_with("3000000"), "{long:?}");
}

#[test]
fn a_batch_without_its_sync_writes_nothing() {
    let cluster = Cluster::start(1);
    let mut client = start(&cluster);
    client.query("CREATE TABLE t (id int PRIMARY KEY)");
    for ending in ["Flush", "Close P"] {
        let mut leaver = start(&cluster);
        leaver.send(&[encode("Run INSERT INTO t VALUES (1)"), encode(ending)].concat());
        leaver.stream.shutdown(Shutdown::Write).unwrap();
        leaver.read_through("Z");
    }
    assert_eq!(client.query("INSERT INTO t VALUES (1)")[0], "C INSERT 0 1.");
}

#[test]
fn a_client_that_stops_reading_is_no_longer_read_from() {
    let cluster = Cluster::start(1);
    let mut deaf = start(&cluster);
    deaf.stream.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    let query = encode(&format!("Query SELECT '{}'", "x".repeat(10_000)));
    let blocked = (0..20_000).any(|_| deaf.stream.write_all(&query).is_err());
    assert!(blocked, "the node took 200 MB of queries without their answers being read");
    assert_serving(&mut start(&cluster));
}

#[test]
fn mangled_messages_never_stop_a_node() {
    let cluster = Cluster::start(1);
    let mut bystander = start(&cluster);
    bystander.query("CREATE TABLE t (id int PRIMARY KEY, name text)");
    bystander.query("CREATE CACHE c AS SELECT name FROM t WHERE id = $1");
    let conversations =
        [include_str!("conversations/extended"), include_str!("conversations/pipelines")];
    let extra = [
        "Parse s | SELECT name FROM t WHERE id = $1",
        "Query COPY t FROM STDIN",
        "CopyData 1\\ta\\n",
        "CopyDone",
    ];
    let lines =
        conversations.iter().flat_map(|conversation| conversation.lines()).chain(extra.repeat(5));
    let sendable = |line: &&str| line.starts_with(char::is_uppercase) && !line.starts_with("Ours");
    let messages: Vec<_> = lines.filter(sendable).map(encode).collect();
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut client = start(&cluster);
        for _ in 0..60 {
            let mut bytes = messages[rng.random_range(0..messages.len())].clone();
            if bytes.len() > 5 && rng.random_bool(0.2) {
                let at = rng.random_range(5..bytes.len());
                bytes[at] = [0, 1, 0x7f, 0xff, rng.random()][rng.random_range(0..5)];
            }
            client.send(&bytes);
        }
        _ = client.stream.shutdown(Shutdown::Write);
        client.read_through("never");
        assert_serving(&mut bystander);
    }
}

#[test]
fn an_idle_client_that_asked_for_it_loses_its_connection_and_its_locks() {
    let cluster = Cluster::start(1);
    let (mut idle, mut migrator) = (start(&cluster), start(&cluster));
    migrator.query("SET idle_in_transaction_session_timeout = 50; CREATE TABLE t (id int)");
    idle.query("SET idle_session_timeout = 50");
    assert_eq!(idle.read_through("Z"), ["E FATAL 57P05"]);
    assert_eq!(migrator.query("BEGIN; DROP TABLE t").last().unwrap(), "Z T");
    assert_eq!(migrator.read_through("Z"), ["E FATAL 25P03"]);
    assert_eq!(start(&cluster).query("ALTER TABLE t ADD n int"), ["C ALTER TABLE.", "Z I"]);
}
