//! Being followed neither blocks nor breaks PostgreSQL.

use rustix::process::{Pid, Signal, kill_process};

use super::{Pair, answer, run, until};
use crate::cluster::{succeed, tributary};

const READ: &str = "SELECT n FROM t WHERE id = 1";
const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)";
const CACHE: &str = "CREATE CACHE c AS SELECT n FROM t WHERE id = $1";

#[tokio::test]
async fn the_follower_is_never_taken_for_a_synchronous_standby() {
    let pair = Pair::start(1).await;
    let (client, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&client, &format!("{TABLE}; CREATE TABLE other (n int); {CACHE}")).await;
    run(&admin, "SET synchronous_commit = local").await;
    run(&admin, "ALTER SYSTEM SET synchronous_standby_names = '*'").await;
    run(&admin, "SELECT pg_reload_conf()").await;
    let setting = "SHOW synchronous_standby_names";
    until("the setting", async || answer(&admin, setting).await == "*").await;
    run(&admin, "CHECKPOINT").await;

    // No standby comes. The slot moves past the commit all the same, and the caches go on.
    let watch = async {
        let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        until("the commit to wait", async || answer(&admin, waiting).await == "1").await;
        let end = answer(&admin, "SELECT pg_current_wal_lsn()").await;
        let is_past = format!("SELECT confirmed_flush_lsn >= '{end}' FROM pg_replication_slots");
        until("the slot to advance", async || answer(&admin, &is_past).await == "t").await;
        run(&admin, "UPDATE t SET n = 1").await;
        pair.expect_cached(&pair.through(0, "app").await, READ, "1").await;
        assert_eq!(answer(&admin, waiting).await, "1");
    };
    let writer = pair.direct("app").await;
    tokio::select! {
        () = run(&writer, "INSERT INTO other VALUES (1)") => panic!("a commit with no second copy"),
        () = watch => {}
    }
}

#[tokio::test]
async fn a_paused_follower_keeps_no_lock_once_another_has_taken_over() {
    let pair = Pair::start(3).await;
    let (admin, locker) = (pair.direct("postgres").await, pair.direct("app").await);
    let status =
        succeed(&mut tributary(&format!("status --peer {}", pair.cluster.describe(0, "peer"))));
    let nodes = answer(&pair.through(0, "app").await, "SELECT id, peer FROM tributary.nodes").await;
    let follows = |node: &usize| {
        let peer = format!("|{}", pair.cluster.describe(*node, "peer"));
        let id = nodes.split(';').find_map(|row| row.strip_suffix(&peer)).unwrap();
        status.contains(&format!("node {id} follows"))
    };
    let follower = (0..3).find(follows).unwrap();
    let client = pair.through((follower + 1) % 3, "app").await;
    run(&client, TABLE).await;
    run(&locker, "BEGIN; LOCK t IN SHARE MODE").await;
    let pause = async {
        let waiting = "SELECT pid FROM pg_locks WHERE relation = 't'::regclass AND NOT granted";
        until("the copy to wait", async || !answer(&admin, waiting).await.is_empty()).await;
        // It gets the lock while it is paused.
        pair.cluster.signal(follower, Signal::STOP);
        run(&locker, "COMMIT").await;
    };
    let done = async { tokio::join!(run(&client, CACHE), pause) };
    // Less than PostgreSQL itself gives a stalled copy.
    let done = tokio::time::timeout(std::time::Duration::from_secs(55), done).await;
    pair.cluster.signal(follower, Signal::CONT);
    done.expect("the paused node's lock was never freed");
}

#[tokio::test]
async fn a_table_is_unpublished_when_its_last_cache_has_been_dropped() {
    let pair = Pair::start(1).await;
    let (client, admin) = (pair.through(0, "app").await, pair.through(0, "postgres").await);
    let published = "SELECT count(*) FROM pg_publication_rel";
    run(&client, &format!("{TABLE}; {CACHE}; CREATE CACHE d AS SELECT id FROM t; DROP CACHE d"))
        .await;
    assert_eq!(answer(&admin, published).await, "1");
    run(&client, "DROP CACHE c; ALTER TABLE t SET UNLOGGED; ALTER TABLE t SET LOGGED").await;
    run(&client, CACHE).await;
    run(&admin, "ALTER TABLE t OWNER TO postgres; DROP CACHE c").await;
    assert_eq!(answer(&admin, published).await, "0");

    // One that an administrator has published stays so, for as long as that does no harm.
    let slot = answer(&admin, "SELECT pubname FROM pg_publication").await;
    run(
        &admin,
        &format!("GRANT SELECT ON t TO follower; ALTER PUBLICATION {slot} ADD TABLE t; {CACHE}"),
    )
    .await;
    pair.expect_cached(&admin, READ, "0").await;
    run(&admin, "ALTER TABLE t DROP CONSTRAINT t_pkey").await;
    until("the update", async || answer(&admin, "UPDATE t SET n = 1").await.is_empty()).await;
}

/// It can fail only on PostgreSQL 18 or later.
#[tokio::test]
async fn a_cache_does_not_stop_updates_of_a_table_with_a_generated_column() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    let generated =
        "ALTER TABLE t ADD twice int GENERATED ALWAYS AS (2 * n) STORED, REPLICA IDENTITY FULL";
    run(&client, &format!("{TABLE}; {generated}; {CACHE}; UPDATE t SET n = 1")).await;
    assert_eq!(answer(&client, READ).await, "1");
}

#[tokio::test]
async fn a_session_does_not_wait_for_a_copy_that_waits_for_the_session() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    run(&client, &format!("{TABLE}; CREATE TABLE u (id int PRIMARY KEY)")).await;
    let script = format!(
        "BEGIN; {CACHE}; COMMIT; BEGIN; ALTER TABLE u ADD n int; CREATE CACHE d AS SELECT n FROM u; COMMIT"
    );
    tokio::time::timeout(super::PATIENCE / 2, run(&client, &script)).await.expect("it hangs");
    pair.expect_cached(&client, READ, "0").await;

    run(&client, "CREATE TABLE v (id int PRIMARY KEY)").await;
    run(&client, "BEGIN; CREATE CACHE e AS SELECT id FROM v").await;
    let pipeline = async {
        tokio::join!(
            run(&client, "COMMIT"),
            run(&client, "BEGIN"),
            answer(&client, "INSERT INTO v VALUES (1) RETURNING id")
        )
    };
    assert_eq!(tokio::time::timeout(super::PATIENCE / 2, pipeline).await.expect("it hangs").2, "1");
    run(&client, "COMMIT").await;
    pair.expect_cached(&client, "SELECT id FROM v", "1").await;
}

#[tokio::test]
async fn a_transaction_that_cannot_be_sent_does_not_hold_the_log_for_ever() {
    let pair = Pair::start(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&client, &format!("{TABLE}; CREATE TABLE u (n int); {CACHE}")).await;
    let slot = answer(&direct, "SELECT pubname FROM pg_publication").await;
    // The sender fails on it each time, as it does on a value of 540 MB.
    let poison =
        format!("ALTER PUBLICATION {slot} ADD TABLE u WHERE (1 / n > 0); INSERT INTO u VALUES (0)");
    run(&direct, &poison).await;
    run(&client, "UPDATE t SET n = 1").await;
    pair.expect_cached(&client, READ, "1").await;
}

#[tokio::test]
async fn a_sender_that_is_silent_but_there_is_waited_for() {
    let pair = Pair::start(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&client, &format!("{TABLE}; {CACHE}")).await;
    let sender = "SELECT active_pid FROM pg_replication_slots";
    let pid = answer(&direct, sender).await;
    let signal =
        |signal| kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), signal).unwrap();
    // As it is while it goes through a large rewrite, and for longer than it is taken on trust.
    signal(Signal::STOP);
    tokio::time::sleep(std::time::Duration::from_secs(32)).await;
    signal(Signal::CONT);
    run(&client, "UPDATE t SET n = 1").await;
    pair.expect_cached(&client, READ, "1").await;
    assert_eq!(answer(&direct, sender).await, pid);
}
