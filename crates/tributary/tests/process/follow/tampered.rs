//! What this machine's PostgreSQL cannot be made to do, played by a proxy in front of it.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{sleep, spawn};
use std::time::Duration;

use tokio_postgres::NoTls;

use super::{Pair, answer, run, until};
use crate::cluster::succeed;
use crate::raw::{Raw, encode, message};

const READ: &str = "SELECT n FROM t WHERE id = 1";
const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)";
const CACHE: &str = "CREATE CACHE c AS SELECT n FROM t WHERE id = $1";

/// Is given the tag and the body of each message, either way. `false` cuts the connection.
type Tamper = fn(u8, &mut [u8]) -> bool;

async fn start(tamper: Tamper) -> Pair {
    start_with(tamper, &[]).await
}

async fn start_with(tamper: Tamper, options: &[&str]) -> Pair {
    start_nodes(1, tamper, options).await
}

async fn start_nodes(nodes: usize, tamper: Tamper, options: &[&str]) -> Pair {
    let pair = Pair::prepare(nodes, "").await;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (ours, theirs) = (listener.local_addr().unwrap(), pair.postgres.port());
    spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(("127.0.0.1", theirs)) else { continue };
            for (from, to, is_client) in [(&near, &far, true), (&far, &near, false)] {
                let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                spawn(move || {
                    _ = pass_on(&from, &to, is_client, tamper);
                    _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
                });
            }
        }
    });
    let url = format!("postgres://follower@{ours}/app?sslmode=disable");
    succeed(pair.cluster.up_command().args(options).args(["--follow", &url]));
    pair
}

fn pass_on(
    mut from: &TcpStream,
    mut to: &TcpStream,
    is_client: bool,
    tamper: Tamper,
) -> io::Result<()> {
    to.set_nodelay(true)?;
    // A client's first message has no tag.
    let mut start = usize::from(is_client);
    loop {
        let mut header = [0; 5];
        from.read_exact(&mut header[start..])?;
        let [tag, length @ ..] = header;
        let mut body = vec![0; u32::from_be_bytes(length) as usize - 4];
        from.read_exact(&mut body)?;
        if !tamper(tag, &mut body) {
            return Ok(());
        }
        to.write_all(&[&header[std::mem::take(&mut start)..], &body].concat())?;
    }
}

fn find(body: &[u8], text: &str) -> Option<usize> {
    body.windows(text.len()).position(|window| window == text.as_bytes())
}

/// As when the sender is killed for the memory that a value takes.
#[tokio::test]
async fn a_transaction_on_which_the_sender_dies_does_not_hold_the_log_for_ever() {
    let pair = start(|tag, body| tag != b'd' || find(body, "deadly").is_none()).await;
    let client = pair.through(0, "app").await;
    run(&client, &format!("{TABLE}; ALTER TABLE t ADD note text; {CACHE}")).await;
    run(&client, "UPDATE t SET note = 'deadly'; UPDATE t SET note = NULL, n = 1").await;
    pair.expect_cached(&client, READ, "1").await;
}

#[tokio::test]
async fn an_older_release_is_reminded_of_a_table_before_it_is_copied() {
    let pair = start(|tag, body| {
        // The reply to `SHOW server_version_num`.
        if let (b'D', [0, 1, 0, 0, 0, 6, version @ ..]) = (tag, body) {
            version.copy_from_slice(b"150012");
        }
        true
    })
    .await;
    run(&pair.direct("postgres").await, "ALTER ROLE follower SET log_statement = 'all'").await;
    let client = pair.through(0, "app").await;
    run(&client, &format!("{TABLE}; {CACHE}; UPDATE t SET n = 1")).await;
    pair.expect_cached(&client, READ, "1").await;
    let log = pair.postgres.log();
    let steps = ["ADD TABLE ONLY", "backend_xid", "FOR TABLE ONLY", "backend_xid", "TO STDOUT"];
    let rest = steps.iter().try_fold(&*log, |rest, step| Some(rest.split_once(step)?.1));
    assert!(rest.is_some(), "{log}");
}

#[tokio::test]
async fn a_table_that_version_18_could_not_update_is_not_published() {
    let pair = start(|tag, body| {
        // The survey compares the server's version with this.
        if let Some(at) = find(body, ">= 180000").filter(|_| tag == b'Q') {
            body[at..at + 9].copy_from_slice(b">= 130000");
        }
        true
    })
    .await;
    let client = pair.through(0, "app").await;
    let generated =
        "ALTER TABLE t ADD twice int GENERATED ALWAYS AS (2 * n) STORED, REPLICA IDENTITY FULL";
    run(&client, &format!("{TABLE}; {generated}; {CACHE}")).await;
    assert_eq!(answer(&client, "SELECT count(*) FROM pg_publication_rel").await, "0");
    pair.expect_relayed(&client, READ, "0", "generated column").await;
}

/// As when the setting comes to match us just after we have read it.
#[tokio::test]
async fn a_commit_that_waits_for_a_standby_is_not_confirmed_whatever_the_setting_was() {
    let pair = start(|tag, body| {
        if let Some(at) = find(body, "*, standby").filter(|_| tag == b'D') {
            body[at] = b'a';
        }
        true
    })
    .await;
    let (admin, writer) = (pair.direct("postgres").await, pair.direct("app").await);
    run(&writer, "CREATE TABLE other (n int)").await;
    run(&admin, "ALTER SYSTEM SET log_statement = 'all'").await;
    run(&admin, "ALTER SYSTEM SET synchronous_standby_names = '*, standby'").await;
    run(&admin, "SET synchronous_commit = local; SELECT pg_reload_conf()").await;
    let setting = "SELECT current_setting('synchronous_standby_names')";
    until("the setting", async || answer(&admin, setting).await == "*, standby").await;
    run(&admin, "CHECKPOINT").await;
    let watch = async {
        let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        until("the commit to wait", async || answer(&admin, waiting).await == "1").await;
        let looks = || pair.postgres.log().matches("SHOW synchronous_standby_names").count();
        let before = looks();
        until("the follower to look again", async || looks() > before + 3).await;
    };
    tokio::select! {
        () = run(&writer, "INSERT INTO other VALUES (1)") => panic!("a commit with no second copy"),
        () = watch => {}
    }
    run(&admin, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
        .await;
    let end = answer(&admin, "SELECT pg_current_wal_lsn()").await;
    let is_past = format!("SELECT confirmed_flush_lsn >= '{end}' FROM pg_replication_slots");
    until("the slot to advance", async || answer(&admin, &is_past).await == "t").await;
}

/// A driver sends its next statement as soon as that connection closes.
#[tokio::test]
async fn a_secure_node_closes_a_cancellation_only_once_it_has_been_passed_on() {
    const CANCEL: &[u8] = b"\x04\xd2\x16\x2e\0\0\0\x01\0\0\0\x02";
    static IS_PASSED_ON: AtomicBool = AtomicBool::new(false);
    let delay = |_, body: &mut [u8]| {
        if body == CANCEL {
            sleep(Duration::from_millis(500));
            IS_PASSED_ON.store(true, SeqCst);
        }
        true
    };
    let pair = start_with(delay, &["--secure"]).await;
    let mut raw = Raw::open(pair.cluster.port(0));
    raw.send(&message(0, CANCEL)[1..]);
    assert!(raw.read_through("Z").is_empty());
    assert!(IS_PASSED_ON.load(SeqCst));
}

/// PostgreSQL has nothing to cancel while the node holds a read back, and may then block on it for ever.
#[tokio::test]
async fn a_cancellation_ends_a_read_that_has_yet_to_be_relayed() {
    static MUST_HOLD: AtomicBool = AtomicBool::new(false);
    static IS_HELD: AtomicBool = AtomicBool::new(false);
    let pair = start(|tag, body| {
        if tag == 0 && body.starts_with(b"\x04\xd2\x16\x2e") {
            IS_HELD.store(false, SeqCst);
            return false;
        }
        // The node's question about the session.
        if find(body, "array_nulls").is_some() && MUST_HOLD.swap(false, SeqCst) {
            IS_HELD.store(true, SeqCst);
            while IS_HELD.load(SeqCst) {
                sleep(Duration::from_millis(5));
            }
        }
        true
    })
    .await;
    let client = pair.through(0, "app").await;
    run(&client, &format!("{TABLE}; {CACHE}")).await;
    pair.expect_cached(&client, READ, "0").await;
    // The first `BEGIN` is kept from PostgreSQL until it is needed.
    for (before, after) in [("", "1"), ("BEGIN", "25P02"), ("BEGIN; SELECT 1", "25P02")] {
        run(&client, "SET bytea_output = escape").await;
        run(&client, before).await;
        MUST_HOLD.store(true, SeqCst);
        let cancel = async {
            until("the question", async || IS_HELD.load(SeqCst)).await;
            let stream = tokio::net::TcpStream::connect(("127.0.0.1", pair.cluster.port(0))).await;
            client.cancel_token().cancel_query_raw(stream.unwrap(), NoTls).await.unwrap();
        };
        assert_eq!(tokio::join!(answer(&client, READ), cancel).0, "57014", "{before}");
        assert_eq!(answer(&client, "SELECT 1").await, after, "{before}");
        run(&client, "ROLLBACK").await;
        assert_eq!(answer(&client, READ).await, "0");
    }
}

#[tokio::test]
async fn a_cancellation_through_another_node_ends_a_read_that_has_yet_to_be_relayed() {
    static MUST_HOLD: AtomicBool = AtomicBool::new(false);
    static IS_HELD: AtomicBool = AtomicBool::new(false);
    let tamper: Tamper = |tag, body| {
        if tag == 0 && body.starts_with(b"\x04\xd2\x16\x2e") {
            IS_HELD.store(false, SeqCst);
            return false;
        }
        if find(body, "array_nulls").is_some() && MUST_HOLD.swap(false, SeqCst) {
            IS_HELD.store(true, SeqCst);
            while IS_HELD.load(SeqCst) {
                sleep(Duration::from_millis(5));
            }
        }
        true
    };
    let pair = start_nodes(3, tamper, &[]).await;
    let client = pair.through(0, "app").await;
    run(&client, &format!("{TABLE}; {CACHE}")).await;
    pair.expect_cached(&client, READ, "0").await;
    // A new session that has set something is always asked about, however late the caches are.
    let client = pair.through(0, "app").await;
    run(&client, "SET bytea_output = escape").await;
    MUST_HOLD.store(true, SeqCst);
    let cancel = async {
        until("the question", async || IS_HELD.load(SeqCst)).await;
        let stream = tokio::net::TcpStream::connect(("127.0.0.1", pair.cluster.port(1))).await;
        client.cancel_token().cancel_query_raw(stream.unwrap(), NoTls).await.unwrap();
    };
    assert_eq!(tokio::join!(answer(&client, READ), cancel).0, "57014");
    assert_eq!(answer(&client, READ).await, "0");
}

/// Whether it is of a login, of the stream or of a simple query. So once these are cut, the nodes'
/// own work is, while open sessions go on in the extended protocol.
fn is_nodes_own(tag: u8) -> bool {
    matches!(tag, 0 | b'd' | b'Q')
}

#[tokio::test]
async fn a_commit_through_the_one_link_that_is_left_ends_reads_without_a_lease() {
    static IS_CUT: AtomicBool = AtomicBool::new(false);
    let pair = start_nodes(3, |tag, _| !(IS_CUT.load(SeqCst) && is_nodes_own(tag)), &[]).await;
    let (reader, writer) = (pair.through(0, "app").await, pair.through(2, "app").await);
    run(&writer, &format!("{TABLE}; {CACHE}")).await;
    let update = writer.prepare("UPDATE t SET n = 1").await.unwrap();
    pair.expect_cached(&reader, READ, "0").await;
    IS_CUT.store(true, SeqCst);
    tokio::time::sleep(Duration::from_secs(2)).await;
    writer.execute(&update, &[]).await.unwrap();
    assert_ne!(answer(&reader, READ).await, "0");
}

#[tokio::test]
async fn a_commit_that_an_outage_catches_is_either_read_or_not_acknowledged() {
    static IS_CUT: AtomicBool = AtomicBool::new(false);
    let pair = start_nodes(3, |tag, _| !(IS_CUT.load(SeqCst) && is_nodes_own(tag)), &[]).await;
    let (reader, writer) = (pair.through(0, "app").await, pair.through(2, "app").await);
    run(&writer, &format!("{TABLE}; {CACHE}")).await;
    let update = writer.prepare("UPDATE t SET n = 1").await.unwrap();
    pair.expect_cached(&reader, READ, "0").await;
    IS_CUT.store(true, SeqCst);
    let is_acknowledged = writer.execute(&update, &[]).await.is_ok();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(answer(&reader, READ).await != "0" || !is_acknowledged);
}

/// The `statement` is answered and then our own batch behind it fails, as it would at a cancellation.
async fn commit_after(pair: &Pair, statement: &str, fails: &AtomicBool) -> String {
    let (client, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&client, &format!("{TABLE}; {CACHE}")).await;
    let mut raw = Raw::start(pair.cluster.port(0), "app");
    raw.query("BEGIN");
    pair.expect_cached(&client, READ, "0").await;
    // The follower's probe now waits, so a write's reply is held.
    run(&admin, "BEGIN; LOCK pg_enum").await;
    fails.store(true, SeqCst);
    assert_eq!(raw.query(statement).last().unwrap(), "Z T");
    raw.query("COMMIT").join(", ")
}

/// Has each description of our own statement fail, and with it the batch.
fn misname(tag: u8, body: &mut [u8], fails: &AtomicBool) -> bool {
    if tag == b'D' && body.starts_with(b"Stributary") && fails.load(SeqCst) {
        body[1] = b'x';
    }
    true
}

#[tokio::test]
async fn nothing_that_could_fail_follows_a_held_reply() {
    static FAILS: AtomicBool = AtomicBool::new(false);
    let pair = start(|tag, body| misname(tag, body, &FAILS)).await;
    assert_eq!(commit_after(&pair, "UPDATE t SET n = 1", &FAILS).await, "C COMMIT., Z I");
}

#[tokio::test]
async fn a_transaction_that_our_own_question_has_failed_does_not_seem_to_commit() {
    static FAILS: AtomicBool = AtomicBool::new(false);
    let pair = start(|tag, body| misname(tag, body, &FAILS)).await;
    assert_eq!(commit_after(&pair, "SET tcp_keepalives_idle = 9", &FAILS).await, "E FATAL 57014");
}

#[tokio::test]
async fn a_notification_that_comes_with_our_own_question_waits_for_the_caches() {
    static IS_ASKING: AtomicBool = AtomicBool::new(false);
    static MAY_GO_ON: AtomicBool = AtomicBool::new(false);
    let pair = start(|_, body| {
        while find(body, "SHOW tcp_keepalives").is_some() && !MAY_GO_ON.load(SeqCst) {
            IS_ASKING.store(true, SeqCst);
            sleep(Duration::from_millis(5));
        }
        true
    })
    .await;
    let (reader, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&reader, &format!("{TABLE}; {CACHE}")).await;
    let (mut listener, writer) =
        (Raw::start(pair.cluster.port(0), "app"), pair.direct("app").await);
    listener.query("LISTEN news");
    let lines = ["Query SET tcp_keepalives_idle = 9", "Query SHOW tributary.token"];
    listener.send(&lines.map(encode).concat());
    until("the node to ask", async || IS_ASKING.load(SeqCst)).await;
    pair.expect_cached(&reader, READ, "0").await;
    // The follower's probe now waits, so no barrier passes.
    run(&admin, "BEGIN; LOCK pg_enum").await;
    run(&writer, "UPDATE t SET n = 1; NOTIFY news").await;
    MAY_GO_ON.store(true, SeqCst);
    listener.read_through("A");
    assert_eq!(answer(&reader, READ).await, "1");
}
