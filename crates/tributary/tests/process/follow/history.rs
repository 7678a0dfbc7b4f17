//! The copies hold one prefix of one history, whatever becomes of the follower or of PostgreSQL.

use std::fs;
use std::process::Command;

use tokio_postgres::SimpleQueryMessage;
use tributary_testkit::Postgres;

use super::{Pair, TOLERATE, answer, run, until};
use crate::cluster::{succeed, tributary};

const READ: &str = "SELECT id, n FROM t ORDER BY id";

async fn with_table() -> Pair {
    let pair = Pair::start_tolerant(1).await;
    run(&pair.direct("postgres").await, "ALTER ROLE follower SET log_statement = 'all'").await;
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2)";
    run(&pair.through(0, "app").await, &format!("{table}; CREATE CACHE c AS {READ}")).await;
    pair
}

/// A new session's first cached read waits for a barrier, and so for the follower to be back.
async fn agree(pair: &Pair) {
    pair.agree(&pair.through(0, "app").await, READ).await;
}

#[tokio::test]
async fn a_follower_that_starts_just_after_a_copy_applies_nothing_to_it_twice() {
    let pair = with_table().await;
    let (client, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    for _ in 0..4 {
        run(
            &client,
            "UPDATE t SET n = 5 WHERE id = 1; ALTER TABLE t ALTER n TYPE int USING n * 10",
        )
        .await;
        pair.agree(&client, READ).await;
        run(&admin, "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots")
            .await;
        agree(&pair).await;
    }
}

#[tokio::test]
async fn a_postgresql_that_is_put_back_is_copied_again_and_one_that_restarts_is_not() {
    let pair = with_table().await;
    let postgres = &pair.postgres;
    for write in [
        "UPDATE t SET n = n + 1",
        "SELECT pg_logical_emit_message(true, 'x', repeat('y', 99999))",
        "",
    ] {
        run(&pair.through(0, "app").await, write).await;
        agree(&pair).await;
        postgres.stop();
        postgres.resume();
        agree(&pair).await;
    }
    assert_eq!(pair.copies(), 1, "a restart cost a new copy");

    let times = |factor| format!("ALTER TABLE t ALTER n TYPE int USING n * {factor}");
    let histories = [
        ("INSERT INTO t VALUES (3, 3)", ""),
        ("CREATE TABLE other AS SELECT generate_series(1, 1000)", "UPDATE t SET n = 0"),
        // Neither streams a row, and both give the table the same new storage.
        (&times(10), &times(100)),
    ];
    for (undone, instead) in histories {
        postgres.stop();
        postgres.shell("cp -a data snapshot");
        postgres.resume();
        run(&pair.through(0, "app").await, undone).await;
        let admin = pair.direct("postgres").await;
        let end = answer(&admin, "SELECT pg_current_wal_lsn()").await;
        let is_past = format!("SELECT confirmed_flush_lsn >= '{end}' FROM pg_replication_slots");
        until("the position to be stored", async || answer(&admin, &is_past).await == "t").await;
        agree(&pair).await;

        pair.cluster.down();
        postgres.stop();
        postgres.shell("rm -r data && mv snapshot data");
        postgres.resume();
        let admin = pair.direct("postgres").await;
        run(&admin, instead).await;
        run(&admin, "SELECT pg_switch_wal()").await;
        pair.cluster.up();
        agree(&pair).await;
    }
}

/// Each node has the only replicas of its shards, and goes back in turn. The position is not on all.
#[tokio::test]
async fn a_shard_that_has_lost_writes_is_copied_again() {
    const SUM: &str = "SELECT sum(n) FROM t";
    let pair = Pair::prepare(3, "").await;
    let (cluster, url) = (&pair.cluster, pair.upstream_url("follower"));
    succeed(cluster.up_command().args(["--follow", &url, "--shards", "6", "--replicas", "1"]));
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 0);
                 INSERT INTO t SELECT generate_series(1, 100)";
    run(&pair.through(0, "app").await, &format!("{table}; CREATE CACHE c AS {SUM}")).await;
    pair.agree(&pair.through(0, "app").await, SUM).await;
    for node in 0..3 {
        let disk = cluster.describe(node, "data_dir");
        cluster.down();
        succeed(Command::new("cp").args(["-a", &disk, &format!("{disk}.old")]));
        cluster.up();
        run(&pair.direct("app").await, "UPDATE t SET n = n + 1").await;
        pair.agree(&pair.through(0, "app").await, SUM).await;

        cluster.down();
        fs::remove_dir_all(&disk).and_then(|()| fs::rename(format!("{disk}.old"), &disk)).unwrap();
        succeed(cluster.up_command().env("TRIBUTARY_ACCEPT_DATA_LOSS", "true"));
        pair.agree(&pair.through(0, "app").await, SUM).await;
        // Removes the flag, or the next copy would be of a disk on which that is spent.
        cluster.down();
        cluster.up();
    }
}

/// Moves the log on by whole files, with commits that the stream does not carry.
async fn move_on(pair: &Pair, files: usize) {
    let admin = pair.direct("postgres").await;
    for _ in 0..files {
        run(&admin, "SELECT pg_switch_wal()").await;
        run(&admin, "CREATE TABLE other (n int); DROP TABLE other").await;
    }
}

#[tokio::test]
async fn a_postgresql_that_is_put_back_and_then_forward_is_copied_again() {
    let pair = with_table().await;
    let on_disk = |command| {
        pair.postgres.stop();
        pair.postgres.shell(command);
        pair.postgres.resume();
    };
    on_disk("cp -a data older");
    run(&pair.through(0, "app").await, "UPDATE t SET n = 7").await;
    agree(&pair).await;
    pair.cluster.down();
    move_on(&pair, 2).await;
    // As the follower would leave it, after a time in which no cached table was written.
    let admin = pair.direct("postgres").await;
    let active = "SELECT active FROM pg_replication_slots";
    until("the slot to be free", async || answer(&admin, active).await == "f").await;
    let advance = "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn())";
    run(&admin, &format!("{advance} FROM pg_replication_slots")).await;

    on_disk("mv data newer && mv older data");
    pair.cluster.up();
    agree(&pair).await;
    pair.cluster.down();
    move_on(&pair, 3).await;
    let admin = pair.direct("postgres").await;
    let end = answer(&admin, "SELECT pg_current_wal_lsn()").await;
    pair.cluster.up();
    let is_past = format!("SELECT confirmed_flush_lsn >= '{end}' FROM pg_replication_slots");
    until("the position to be stored", async || answer(&admin, &is_past).await == "t").await;

    pair.cluster.down();
    on_disk("rm -r data && mv newer data");
    move_on(&pair, 3).await;
    pair.cluster.up();
    agree(&pair).await;
}

#[tokio::test]
async fn a_new_address_ends_the_old_sessions_and_names_the_old_slot() {
    let (pair, other) = (with_table().await, Postgres::start_with("wal_level = logical"));
    let old = pair.through(0, "app").await;
    pair.agree(&old, READ).await;
    let admin = crate::cluster::connect(&other.connection_string()).await.unwrap();
    run(&admin, "CREATE DATABASE app").await;
    let (port, peer) = (other.port(), pair.cluster.describe(0, "peer"));
    let mut follow =
        tributary(&format!("follow postgres://postgres@127.0.0.1:{port}/app --peer {peer}"));
    let said = String::from_utf8(follow.output().unwrap().stderr).unwrap();
    let slot =
        answer(&pair.direct("postgres").await, "SELECT slot_name FROM pg_replication_slots").await;
    assert!(said.contains(&format!("pg_drop_replication_slot('{slot}')")), "{said}");
    assert_eq!(answer(&old, "UPDATE t SET n = 7").await, "57P01");

    // A new password is no reason to end one.
    let new = pair.through(0, "postgres").await;
    succeed(&mut tributary(&format!(
        "follow postgres://postgres:x@127.0.0.1:{port}/app --peer {peer}"
    )));
    assert_eq!(answer(&new, "SELECT 1").await, "1");
}

#[tokio::test]
async fn a_commit_that_stalls_is_passed_as_in_postgresql_also_by_the_next_follower() {
    let pair = with_table().await;
    let (admin, writer) = (pair.direct("postgres").await, pair.direct("app").await);
    run(&admin, "ALTER DATABASE app SET synchronous_commit = local").await;
    run(&admin, "ALTER SYSTEM SET synchronous_standby_names = 'nobody'").await;
    run(&admin, "SET synchronous_commit = local; SELECT pg_reload_conf()").await;
    let setting = "SHOW synchronous_standby_names";
    until("the setting", async || answer(&admin, setting).await == "nobody").await;
    run(&admin, "CHECKPOINT").await;
    let copies = pair.copies();
    let pass = async {
        let waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        let count = format!("SELECT count(*) {waiting}");
        until("the commit to wait", async || answer(&admin, &count).await == "1").await;
        for id in [4, 5] {
            run(&admin, &format!("INSERT INTO t VALUES ({id}, 0)")).await;
            agree(&pair).await;
            run(&admin, "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots")
                .await;
            agree(&pair).await;
        }
        run(&admin, &format!("SELECT pg_cancel_backend(pid) {waiting}")).await;
    };
    tokio::join!(run(&writer, "INSERT INTO t VALUES (3, 3)"), pass);
    pair.expect_cached(&pair.through(0, "app").await, READ, "1|1;2|2;3|3;4|0;5|0").await;
    assert_eq!(pair.copies(), copies);
}

#[tokio::test]
async fn a_backlog_that_is_too_long_for_one_write_needs_no_new_copy() {
    let pair = with_table().await;
    let (app, count) = (pair.direct("app").await, "SELECT count(*) FROM t");
    run(&pair.through(0, "app").await, &format!("CREATE CACHE d AS {count}")).await;
    pair.cluster.down();
    for part in 1..=4 {
        let rows = format!("SELECT {part}00000 + n, n FROM generate_series(1, 30000) n");
        run(&app, &format!("INSERT INTO t {rows}")).await;
    }
    pair.cluster.up();
    pair.expect_cached(&pair.through(0, "app").await, count, "120002").await;
    assert_eq!(pair.copies(), 1);
}

#[tokio::test]
async fn no_session_reads_on_alone_from_a_backlog_that_is_half_applied() {
    let pair = with_table().await;
    let (admin, count) = (pair.direct("postgres").await, "SELECT count(*) FROM t");
    let reader = pair.through(0, "app").await;
    run(&reader, &format!("CREATE CACHE d AS {count}; {TOLERATE}")).await;
    pair.expect_cached(&reader, count, "2").await;
    // The follower cannot look meanwhile, so it finds all the rows at once.
    let blocker = pair.direct("postgres").await;
    run(&blocker, "BEGIN; LOCK pg_enum").await;
    run(&admin, "SELECT pg_current_xact_id()").await;
    let waiting = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted";
    until("the follower to wait", async || answer(&admin, waiting).await == "t").await;
    for part in 1..=15 {
        let rows = format!("SELECT {part}00000 + n, n FROM generate_series(1, 10000) n");
        run(&admin, &format!("INSERT INTO t {rows}")).await;
    }
    let applied = || {
        let page = pair.metrics(0);
        let name = "tributary_follow_transactions_total ";
        page.lines().find_map(|line| line.strip_prefix(name)).map(str::to_owned)
    };
    let before = applied();
    run(&blocker, "COMMIT").await;
    until("the first piece", async || applied() != before).await;
    pair.postgres.stop();
    // By then the lease has ended. If the read fails, that is right too.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    for message in reader.simple_query(count).await.unwrap_or_default() {
        if let SimpleQueryMessage::Row(row) = message {
            assert_eq!(row.get(0), Some("150002"));
        }
    }
    pair.postgres.resume();
    pair.expect_cached(&pair.through(0, "app").await, count, "150002").await;
    assert_eq!(pair.copies(), 1);
}

#[tokio::test]
async fn a_row_that_is_too_large_is_not_sent_to_the_shards() {
    let pair = with_table().await;
    let client = pair.through(0, "app").await;
    run(&client, "ALTER TABLE t ADD body text; UPDATE t SET body = repeat('xxxxxxxxxx', 7000000) WHERE id = 1").await;
    let tables = async || answer(&client, "SHOW tributary.tables").await;
    // A shard that was sent the row would say so in other words.
    until("the copy to refuse it", async || tables().await.contains("a row is over 64 MiB")).await;
    assert_eq!(answer(&client, READ).await, "1|1;2|2");
    run(&client, "UPDATE t SET body = NULL").await;
    pair.expect_cached(&client, READ, "1|1;2|2").await;
}

/// PostgreSQL makes a slot in steps, each of which waits for the transactions that were open at the
/// last. Its decoding overlooks a migration that is made during the first, and commits in the second.
async fn migrate_while_a_slot_is_made(pair: Pair, migration: &str) {
    let (admin, older) = (pair.direct("postgres").await, pair.direct("app").await);
    let (migrator, newer) = (pair.direct("app").await, pair.direct("app").await);
    run(&admin, "CREATE TABLE other (n int); GRANT ALL ON other TO app").await;
    pair.cluster.down();
    let drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
    until("the slot to be dropped", async || admin.batch_execute(drop).await.is_ok()).await;
    let before = pair.postgres.log().len();
    let step =
        async |what| until(what, async || pair.postgres.log()[before..].contains(what)).await;

    run(&older, "BEGIN; INSERT INTO other VALUES (1)").await;
    pair.cluster.up();
    step("found initial starting point").await;
    run(&migrator, &format!("BEGIN; {migration}")).await;
    run(&older, "COMMIT").await;
    step("found initial consistent point").await;
    run(&newer, "BEGIN; INSERT INTO other VALUES (2)").await;
    let commit = async {
        let waiting =
            "SELECT count(*) FROM pg_locks WHERE relation = 't'::regclass AND NOT granted";
        until("the insert to wait", async || answer(&admin, waiting).await == "1").await;
        run(&migrator, "COMMIT").await;
    };
    tokio::join!(run(&newer, "INSERT INTO t VALUES (3, 3)"), commit);
    let is_made = "SELECT count(*) FROM pg_stat_activity WHERE starts_with(query, 'CREATE_REPL') AND state = 'active'";
    until("the slot to be made", async || answer(&admin, is_made).await == "0").await;
    // Only these files, since a temporary one beside them may vanish meanwhile.
    pair.postgres
        .shell("cd data/pg_replslot && mkdir ../../slots && cp -a --parents */state ../../slots");
    run(&newer, "COMMIT").await;
    agree(&pair).await;
    run(&pair.direct("app").await, "UPDATE t SET n = 7").await;
    agree(&pair).await;
    // A crash can take the slot back to where it was made.
    pair.postgres.stop();
    pair.postgres.shell("rm -r data/pg_replslot && mv slots data/pg_replslot");
    pair.postgres.resume();
    run(&pair.direct("app").await, "UPDATE t SET n = 8").await;
    agree(&pair).await;
    assert!(!pair.postgres.log().contains("could not map"), "{}", pair.postgres.log());
}

#[tokio::test]
async fn a_column_that_is_replaced_while_a_slot_is_made_is_followed() {
    migrate_while_a_slot_is_made(with_table().await, "ALTER TABLE t DROP n, ADD n int").await;
}

#[tokio::test]
async fn a_slot_is_made_as_safely_for_a_publication_of_another_role() {
    let pair = with_table().await;
    let admin = pair.direct("postgres").await;
    let name = answer(&admin, "SELECT pubname FROM pg_publication").await;
    run(&admin, &format!("ALTER PUBLICATION {name} OWNER TO postgres")).await;
    agree(&pair).await;
    migrate_while_a_slot_is_made(pair, "ALTER TABLE t DROP n, ADD n int").await;
}

#[tokio::test]
async fn a_table_that_is_rewritten_while_a_slot_is_made_can_be_decoded() {
    migrate_while_a_slot_is_made(with_table().await, "TRUNCATE t").await;
}
