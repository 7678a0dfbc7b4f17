//! Beginning and ending, and the failures that an operator meets.

use std::process::Command;

use rustix::process::Signal;
use tributary_testkit::Postgres;

use super::{Pair, TOLERANT, TOLERATE, answer, run, until};
use crate::cluster::{Cluster, connect, succeed, tributary};
use crate::raw::{Raw, encode};

pub const READ: &str = "SELECT n FROM t WHERE id = 1";
pub const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0);
    CREATE CACHE c AS SELECT n FROM t WHERE id = $1";

pub fn tool(cluster: &Cluster, arguments: &str) -> Command {
    tributary(&format!("{arguments} --peer {}", cluster.describe(0, "peer")))
}

pub fn complaint(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{command:?} succeeded");
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn following_says_what_is_missing_and_unfollowing_leaves_nothing() {
    let pair = Pair::prepare(1, "").await;
    let (cluster, unready) = (&pair.cluster, Postgres::start());
    cluster.up();
    run(&connect(&unready.connection_string()).await.unwrap(), "CREATE ROLE weak LOGIN").await;
    let said = complaint(tool(
        cluster,
        &format!("follow postgres://weak@127.0.0.1:{}/postgres", unready.port()),
    ));
    for remedy in
        ["SET wal_level = logical", "ALTER ROLE weak REPLICATION", "GRANT CREATE ON DATABASE"]
    {
        assert!(said.contains(remedy), "{said}");
    }

    let (earlier, follow) =
        (cluster.connect(0).await, format!("follow {}", pair.upstream_url("follower")));
    run(&earlier, "CREATE TABLE own (id int PRIMARY KEY)").await;
    assert!(complaint(tool(cluster, &follow)).contains("tables of its own"));
    run(&earlier, "DROP TABLE own").await;
    succeed(&mut tool(cluster, &follow));
    succeed(&mut tool(cluster, &follow));
    let (client, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&client, TABLE).await;
    pair.expect_cached(&client, READ, "0").await;
    assert_eq!(answer(&earlier, READ).await, "57P01");
    assert!(
        complaint(tool(cluster, &format!("backup {}/b", cluster.dir().display())))
            .contains("follows")
    );
    assert!(succeed(&mut tool(cluster, "status")).contains("followed"));
    until("the gauge", async || {
        pair.metrics(0).contains("tributary_follow_table{table=\"t\",state=\"followed\"} 1")
    })
    .await;

    run(&admin, "CREATE TABLE theirs (id int PRIMARY KEY)").await;
    run(&pair.through(0, "postgres").await, "CREATE CACHE d AS SELECT id FROM theirs").await;
    assert!(
        answer(&client, "SHOW tributary.tables")
            .await
            .contains("GRANT SELECT ON public.theirs TO follower")
    );

    // A quiet table must not hold the log back.
    run(&admin, "INSERT INTO theirs SELECT generate_series(1, 1000)").await;
    let end = answer(&admin, "SELECT pg_current_wal_lsn()").await;
    let is_past = format!("SELECT confirmed_flush_lsn >= '{end}' FROM pg_replication_slots");
    until("the slot to advance", async || answer(&admin, &is_past).await == "t").await;

    succeed(&mut tool(cluster, "unfollow"));
    let left =
        "SELECT slot_name FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication";
    assert_eq!(answer(&admin, left).await, "");
    run(&admin, "UPDATE t SET n = 1").await;
    assert_eq!(answer(&client, READ).await, "1");
    run(&cluster.connect(0).await, "CREATE TABLE t (id int PRIMARY KEY)").await;
}

#[tokio::test]
async fn a_new_following_needs_a_limit_on_the_slot_or_the_flag() {
    let pair = Pair::prepare(1, "").await;
    let (cluster, admin) = (&pair.cluster, pair.direct("postgres").await);
    run(&admin, "ALTER SYSTEM SET max_slot_wal_keep_size = -1").await;
    run(&admin, "SELECT pg_reload_conf()").await;
    until("that", async || answer(&admin, "SHOW max_slot_wal_keep_size").await == "-1").await;
    let url = pair.upstream_url("follower");
    let mut up = cluster.up_command();
    up.args(["--follow", &url]);
    assert!(complaint(up).contains("--unlimited-slot"));
    cluster.up();
    let follow = format!("follow {url}");
    assert!(complaint(tool(cluster, &follow)).contains("SET max_slot_wal_keep_size"));
    assert_eq!(answer(&admin, "SELECT count(*) FROM pg_replication_slots").await, "0");

    succeed(tool(cluster, &follow).arg("--unlimited-slot"));
    // It follows already.
    succeed(&mut tool(cluster, &follow));
    succeed(&mut tool(cluster, "unfollow"));
    succeed(cluster.up_command().args(["--follow", &url, "--unlimited-slot"]));
}

#[tokio::test]
async fn create_cache_says_why_nothing_is_streamed_and_does_not_wait_for_ever() {
    let pair = Pair::start(1).await;
    let admin = pair.direct("postgres").await;
    let name = answer(&admin, "SELECT pubname FROM pg_publication").await;
    let bar = "CREATE FUNCTION bar() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''barred''; END';
        CREATE EVENT TRIGGER bar ON ddl_command_start WHEN TAG IN ('CREATE PUBLICATION') EXECUTE FUNCTION bar()";
    run(&admin, &format!("{bar}; DROP PUBLICATION {name}")).await;
    let url = format!("postgres://app@127.0.0.1:{}/app", pair.cluster.port(0));
    let mut psql = Command::new("timeout");
    psql.arg("100").arg(Postgres::binary("psql")).args([&url, "-Xc", TABLE]);
    let said = String::from_utf8(psql.output().unwrap().stderr).unwrap();
    assert!(said.contains("nothing is being streamed: barred"), "{said}");
    run(&admin, "DROP EVENT TRIGGER bar").await;
    pair.expect_cached(&pair.through(0, "app").await, READ, "0").await;
}

#[tokio::test]
async fn a_postgresql_that_is_only_slow_is_not_taken_for_gone() {
    let pair = Pair::start(1).await;
    let (client, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    let writer = pair.direct("app").await;
    run(&client, TABLE).await;
    pair.expect_cached(&client, READ, "0").await;
    // The follower's probe now waits, and so does every login, the node's pings among them.
    run(&admin, "BEGIN; LOCK pg_db_role_setting, pg_enum").await;
    run(&writer, "UPDATE t SET n = 1").await;
    // Beyond the documented bound, which holds however slow the machine is.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert_eq!(answer(&client, READ).await, "1");
    run(&admin, "COMMIT").await;
    pair.expect_cached(&client, READ, "1").await;
}

/// Or else a session that a node gave up while cut off would hold its locks for hours.
#[tokio::test]
async fn postgresql_probes_the_connections_of_the_nodes() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    for (setting, value) in [("idle", "5"), ("interval", "1"), ("count", "10")] {
        assert_eq!(answer(&client, &format!("SHOW tcp_keepalives_{setting}")).await, value);
    }
}

#[tokio::test]
async fn caches_come_back_after_each_loss() {
    let pair = Pair::start_tolerant(3).await;
    run(&pair.through(0, "app").await, TABLE).await;
    let mut n = 0;
    let mut recovers = async || {
        n += 1;
        run(&pair.direct("app").await, "UPDATE t SET n = n + 1").await;
        let client = pair.through(0, "app").await;
        run(&client, TOLERATE).await;
        pair.expect_cached(&client, READ, &n.to_string()).await;
        client
    };

    // Sessions that are logged in are served until PostgreSQL is back.
    let client = recovers().await;
    pair.postgres.stop();
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert_eq!(answer(&client, READ).await, "1");
    let lag =
        answer(&client, "SHOW CACHES").await.split('|').nth(7).unwrap().parse::<f64>().unwrap();
    assert!(lag >= 2.0, "{lag}");
    pair.postgres.resume();
    until("the old session to end", async || client.is_closed()).await;
    recovers().await;

    let admin = pair.direct("postgres").await;
    let slot = answer(&admin, "SELECT slot_name FROM pg_replication_slots").await;
    let losses = [
        format!(
            "SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots; UPDATE t SET n = n; SELECT pg_drop_replication_slot('{slot}')"
        ),
        format!("DROP PUBLICATION {slot}"),
        format!("ALTER PUBLICATION {slot} SET (publish = 'insert')"),
        format!("ALTER PUBLICATION {slot} DROP TABLE t"),
    ];
    for loss in losses {
        until(&loss, async || answer(&admin, &loss).await.len() != 5).await;
        recovers().await;
    }

    for node in 0..3 {
        pair.cluster.kill(node);
        run(&admin, "INSERT INTO t SELECT max(id) + 1, 0 FROM t").await;
        pair.cluster.up();
        recovers().await;
    }
    pair.cluster.down();
    run(&admin, "UPDATE t SET n = n").await;
    pair.cluster.up();
    recovers().await;
}

/// Settling leaves such a node behind long before its lease has ended.
#[tokio::test]
async fn a_commit_waits_out_the_lease_of_a_node_that_has_stalled() {
    let pair = Pair::start(3).await;
    run(&pair.through(0, "app").await, TABLE).await;
    for n in 1..=6 {
        let stalled = n % 3;
        let (writer, reader) =
            (pair.through((n + 1) % 3, "app").await, pair.through(stalled, "app").await);
        let before = pair.cached_reads(stalled);
        until("a cache to answer", async || {
            assert_eq!(answer(&reader, READ).await, (n - 1).to_string());
            pair.cached_reads(stalled) > before + 10
        })
        .await;
        pair.cluster.signal(stalled, Signal::STOP);
        run(&writer, &format!("UPDATE t SET n = {n}")).await;
        // The read is waiting in its socket when the node wakes.
        let wake = async {
            tokio::task::yield_now().await;
            pair.cluster.signal(stalled, Signal::CONT);
        };
        assert_eq!(tokio::join!(biased; answer(&reader, READ), wake).0, n.to_string());
    }
}

/// Its lag is then long, as it would be if every node's lease had ended.
#[tokio::test]
async fn a_node_that_alone_is_late_waits_out_the_leases_of_the_others() {
    let pair = Pair::start(3).await;
    let (reader, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&reader, TABLE).await;
    let writer = pair.through(2, "app").await;
    run(&writer, "UPDATE t SET n = 1").await;
    pair.cluster.signal(2, Signal::STOP);
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    pair.expect_cached(&reader, READ, "1").await;
    // The follower's probe now waits, so no barrier passes.
    run(&admin, "BEGIN; LOCK pg_enum").await;
    pair.cluster.signal(2, Signal::CONT);
    run(&writer, "UPDATE t SET n = 2").await;
    assert_eq!(answer(&reader, READ).await, "2");
}

#[tokio::test]
async fn an_outage_does_not_hide_a_commit_that_was_acknowledged_before_it() {
    let pair = Pair::start(1).await;
    let (reader, writer) = (pair.through(0, "app").await, pair.through(0, "app").await);
    run(&writer, TABLE).await;
    pair.expect_cached(&reader, READ, "0").await;
    let admin = pair.direct("postgres").await;
    run(&admin, "BEGIN; LOCK pg_enum").await;
    run(&writer, "UPDATE t SET n = 1").await;
    pair.postgres.stop();
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert_ne!(answer(&reader, READ).await, "0");
}

#[tokio::test]
async fn a_node_that_has_acknowledged_nothing_does_not_stop_reads_in_an_outage() {
    let pair = Pair::prepare(3, "").await;
    succeed(pair.cluster.up_command().args(TOLERANT));
    // So it is never told how far the caches have come.
    pair.cluster.signal(2, Signal::STOP);
    let (url, peer) = (pair.upstream_url("follower"), pair.cluster.describe(0, "peer"));
    let follow = format!("follow {url} --peer {peer}");
    until("following", async || tributary(&follow).output().unwrap().status.success()).await;
    run(&pair.through(0, "app").await, TABLE).await;
    let mut readers = Vec::new();
    for _ in 0..30 {
        readers.push(pair.through(0, "app").await);
        run(&readers[readers.len() - 1], TOLERATE).await;
        pair.expect_cached(&readers[readers.len() - 1], READ, "0").await;
    }
    pair.postgres.stop();
    pair.cluster.signal(2, Signal::CONT);
    let second = std::time::Duration::from_secs(1);
    tokio::time::sleep(second).await;
    while answer(&readers.pop().expect("one should be served"), READ).await != "0" {
        tokio::time::sleep(second).await;
    }
}

#[tokio::test]
async fn only_a_session_that_asks_may_go_back_and_never_behind_its_own_write() {
    let pair = Pair::start(1).await;
    let (strict, lax) = (pair.through(0, "app").await, pair.through(0, "app").await);
    let (admin, direct) = (pair.direct("postgres").await, pair.direct("app").await);
    run(&strict, TABLE).await;
    run(&lax, "SET tributary.monotonic_reads = off").await;
    let requests = [
        "SELECT 1",
        "SET tributary.monotonic_reads = off; RESET ALL",
        "BEGIN; SET LOCAL tributary.monotonic_reads = off; COMMIT",
        "SET tributary.monotonic_reads = 'perhaps'",
    ];
    for (n, request) in requests.into_iter().enumerate() {
        run(&strict, request).await;
        // In this order, or the lax one might see PostgreSQL's answer and then an older one.
        for client in [&strict, &lax] {
            until("the last write", async || answer(client, READ).await == n.to_string()).await;
            pair.expect_cached(client, READ, &n.to_string()).await;
        }
        // The caches now stand still, with most of their lease left.
        run(&admin, "BEGIN; LOCK pg_enum").await;
        run(&direct, "UPDATE t SET n = n + 1").await;
        for sql in ["SELECT max(n) FROM t", READ] {
            assert_eq!(answer(&strict, sql).await, (n + 1).to_string(), "{request}");
        }
        run(&admin, "COMMIT").await;
    }
    run(&admin, "BEGIN; LOCK pg_enum").await;
    run(&lax, "UPDATE t SET n = 9").await;
    assert_eq!(answer(&lax, READ).await, "9");
}

/// What waits in its sockets when it wakes makes it seem to be in touch.
#[tokio::test]
async fn a_node_that_has_not_heard_of_the_first_cache_holds_its_commits() {
    let pair = Pair::start_with(3, &super::MINORITY).await;
    let (reader, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    let writer = pair.through(2, "app").await;
    let (table, cache) = TABLE.split_once('\n').unwrap();
    run(&writer, table).await;
    pair.cluster.signal(2, Signal::STOP);
    // By then nothing more is sent to it.
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    run(&reader, cache).await;
    pair.expect_cached(&reader, READ, "0").await;
    // No barrier passes now, and nobody tells it the news.
    run(&admin, "BEGIN; LOCK pg_enum").await;
    (0..2).for_each(|node| pair.cluster.signal(node, Signal::STOP));
    pair.cluster.signal(2, Signal::CONT);
    tokio::time::sleep(std::time::Duration::from_millis(30)).await;
    run(&writer, "UPDATE t SET n = 1").await;
    (0..2).for_each(|node| pair.cluster.signal(node, Signal::CONT));
    assert_eq!(answer(&reader, READ).await, "1");
}

/// Has the last node acknowledge a commit that the caches lack, does `forget`, and stops PostgreSQL.
async fn read_after_a_commit_is_forgotten(nodes: usize, forget: impl AsyncFnOnce(&Cluster)) {
    let pair = Pair::start(nodes).await;
    let (reader, writer) = (pair.through(0, "app").await, pair.through(nodes - 1, "app").await);
    run(&writer, TABLE).await;
    pair.expect_cached(&reader, READ, "0").await;
    let admin = pair.direct("postgres").await;
    run(&admin, "BEGIN; LOCK pg_enum").await;
    run(&writer, "UPDATE t SET n = 1").await;
    forget(&pair.cluster).await;
    pair.postgres.stop();
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert_ne!(answer(&reader, READ).await, "0");
}

#[tokio::test]
async fn an_outage_does_not_hide_the_commit_of_a_node_that_has_restarted() {
    read_after_a_commit_is_forgotten(3, async |cluster| {
        cluster.kill(2);
        cluster.up();
    })
    .await;
}

#[tokio::test]
async fn an_outage_does_not_hide_the_commit_of_a_node_that_has_left() {
    read_after_a_commit_is_forgotten(4, async |cluster| {
        let peer = cluster.describe(3, "peer");
        succeed(&mut tributary(&format!("drain --peer {peer}")));
        cluster.kill(3);
        until_forgotten(cluster, &peer).await;
    })
    .await;
}

async fn until_forgotten(cluster: &Cluster, peer: &str) {
    until("the node to be forgotten", async || {
        let status = tool(cluster, "status").output().unwrap();
        status.status.success() && !String::from_utf8_lossy(&status.stdout).contains(peer)
    })
    .await;
}

/// It is cut off by never running while the others do.
#[tokio::test]
async fn an_outage_does_not_hide_the_commit_of_a_drained_node_that_is_cut_off() {
    let pair = Pair::start(4).await;
    let (writer, admin) = (pair.through(3, "app").await, pair.direct("postgres").await);
    let peer = pair.cluster.describe(3, "peer");
    run(&writer, TABLE).await;
    succeed(&mut tributary(&format!("drain --peer {peer}")));
    // It acknowledges commits for as long as it is in touch, even if the caches are behind.
    run(&admin, "BEGIN; LOCK pg_enum").await;
    run(&writer, "UPDATE t SET n = 0").await;
    run(&admin, "COMMIT").await;
    pair.cluster.signal(3, Signal::STOP);
    until_forgotten(&pair.cluster, &peer).await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let reader = pair.through(0, "app").await;
    pair.expect_cached(&reader, READ, "0").await;
    run(&admin, "BEGIN; LOCK pg_enum").await;
    (0..3).for_each(|node| pair.cluster.signal(node, Signal::STOP));
    pair.cluster.signal(3, Signal::CONT);
    let is_acknowledged = writer.batch_execute("UPDATE t SET n = 1").await.is_ok();
    pair.postgres.stop();
    (0..3).for_each(|node| pair.cluster.signal(node, Signal::CONT));
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    assert!(answer(&reader, READ).await != "0" || !is_acknowledged);
}

/// Node 2 is stopped, and stands for one that is cut off as the last cache goes. A commit through node 1
/// has to wait until its lease has ended, and its next read has to show that commit.
async fn commit_as_the_last_cache_goes(has_slept: bool) {
    let pair = Pair::start(5).await;
    let (owner, writer) = (pair.through(0, "app").await, pair.through(1, "app").await);
    let pause = |milliseconds| tokio::time::sleep(std::time::Duration::from_millis(milliseconds));
    let (table, cache) = TABLE.split_once('\n').unwrap();
    run(&writer, table).await;
    if has_slept {
        pair.cluster.signal(1, Signal::STOP);
        // By then nothing more is sent to it.
        pause(4000).await;
    }
    run(&owner, cache).await;
    let mut reader = Raw::start(pair.cluster.port(2), "app");
    let mut direct = Raw::start(pair.postgres.port(), "app");
    // By then it is a hit on that node.
    until("cached reads", async || {
        assert_eq!(reader.query(READ), direct.query(READ));
        pair.cached_reads(2) > 10
    })
    .await;
    pair.cluster.signal(2, Signal::STOP);
    let write = async {
        pause(50).await;
        pair.cluster.signal(1, Signal::CONT);
        run(&writer, "UPDATE t SET n = 1").await;
        // It is there when the node wakes, together with the news.
        reader.send(&encode(&format!("Query {READ}")));
        pair.cluster.signal(2, Signal::CONT);
    };
    // Whether the drop is answered makes no difference.
    tokio::join!(answer(&owner, "DROP CACHE c"), write);
    assert_eq!(reader.read_through("Z"), direct.query(READ));
}

#[tokio::test]
async fn a_commit_waits_out_the_leases_although_the_last_cache_has_just_gone() {
    commit_as_the_last_cache_goes(false).await;
}

#[tokio::test]
async fn a_node_that_slept_through_the_last_cache_waits_out_the_leases() {
    commit_as_the_last_cache_goes(true).await;
}
