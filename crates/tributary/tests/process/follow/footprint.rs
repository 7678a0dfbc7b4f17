//! What the follower's own sessions and its slot leave in PostgreSQL, and whom they hold up.

use rustix::process::Signal;
use tributary_testkit::Postgres;

use super::failover::Failover;
use super::operations::{READ, TABLE, tool};
use super::{Pair, answer, run, until};
use crate::cluster::{connect, succeed};
use crate::raw::{Raw, encode};

#[tokio::test]
async fn a_followed_database_can_be_frozen() {
    let pair = Pair::start(1).await;
    let (client, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&client, TABLE).await;
    pair.expect_cached(&client, READ, "0").await;
    let now = answer(&admin, "SELECT txid_current()").await;
    let is_frozen =
        format!("SELECT datfrozenxid::text::int8 > {now} FROM pg_database WHERE datname = 'app'");
    until("the database to be frozen", async || {
        // A slot lets go of the catalogs' old rows only after a checkpoint.
        for sql in ["CHECKPOINT", "UPDATE t SET n = n + 1", "VACUUM FREEZE"] {
            run(&admin, sql).await;
        }
        answer(&admin, &is_frozen).await == "t"
    })
    .await;
}

#[tokio::test]
async fn flushing_the_log_runs_no_ddl_and_makes_no_object() {
    let pair = Pair::prepare(1, "").await;
    let admin = pair.direct("postgres").await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); ALTER TABLE t OWNER TO app;
        INSERT INTO t VALUES (1, 0);
        CREATE FUNCTION bar() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''barred''; END';
        CREATE EVENT TRIGGER bar ON ddl_command_start WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION bar()";
    run(&admin, setup).await;
    succeed(pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]));
    assert!(!pair.postgres.log().contains("barred"));
    let client = pair.through(0, "app").await;
    run(&client, &format!("CREATE CACHE c AS {READ}")).await;
    run(&client, "SET synchronous_commit = off").await;
    let next_oid = async || answer(&admin, "SELECT lo_create(0)").await.parse::<u32>().unwrap();
    let before = next_oid().await;
    for n in 1..=20 {
        run(&client, "UPDATE t SET n = n + 1").await;
        pair.expect_cached(&client, READ, &n.to_string()).await;
    }
    assert_eq!(next_oid().await, before + 1);
}

#[tokio::test]
async fn a_promoted_standby_gets_no_slot_without_a_limit() {
    let (mut pair, mut failover) = Failover::start(1).await;
    failover.copy(&pair);
    failover.other.shell("echo max_slot_wal_keep_size = -1 >> data/postgresql.auto.conf");
    pair.postgres.stop();
    failover.other.resume();
    let admin = failover.promote(&mut pair).await;
    failover.lead_to(&pair.postgres);
    until("the reason", async || {
        assert_eq!(answer(&admin, "SELECT count(*) FROM pg_replication_slots").await, "0");
        succeed(&mut tool(&pair.cluster, "status")).contains("max_slot_wal_keep_size")
    })
    .await;
    run(&admin, "ALTER SYSTEM SET max_slot_wal_keep_size = '1GB'").await;
    run(&admin, "SELECT pg_reload_conf()").await;
    pair.expect_cached(&pair.through(0, "app").await, READ, "0").await;
}

#[tokio::test]
async fn a_database_can_be_cloned_and_swapped_for_its_clone_which_is_then_followed() {
    let pair = Pair::start(1).await;
    let admin = connect(&pair.postgres.connection_string()).await.unwrap();
    run(&pair.through(0, "app").await, TABLE).await;
    run(&admin, "CREATE DATABASE saved TEMPLATE app OWNER app").await;
    run(&pair.through(0, "app").await, "UPDATE t SET n = 1").await;
    pair.expect_cached(&pair.through(0, "app").await, READ, "1").await;
    run(&admin, "ALTER DATABASE app RENAME TO broken; ALTER DATABASE saved RENAME TO app").await;
    pair.expect_cached(&pair.through(0, "app").await, READ, "0").await;
}

#[tokio::test]
async fn a_node_without_a_majority_gives_way_to_cloning_and_to_a_smart_shutdown() {
    let pair = Pair::start(3).await;
    let admin = connect(&pair.postgres.connection_string()).await.unwrap();
    (1..3).for_each(|node| pair.cluster.kill(node));
    let lookouts =
        "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'tributary lookout'";
    until("a lookout", async || answer(&admin, lookouts).await != "0").await;
    until("a clone", async || {
        admin.batch_execute("CREATE DATABASE saved TEMPLATE app").await.is_ok()
    })
    .await;
    until("a lookout", async || answer(&admin, lookouts).await != "0").await;
    drop(admin);
    let pg_ctl = Postgres::binary("pg_ctl");
    pair.postgres.shell(&format!("{} stop -D data -m smart --no-wait", pg_ctl.display()));
    until("the end", async || pair.postgres.log().contains("database system is shut down")).await;
}

#[tokio::test]
async fn a_smart_shutdown_ends() {
    let pair = Pair::start(1).await;
    let pg_ctl = Postgres::binary("pg_ctl");
    pair.postgres.shell(&format!("{} stop -D data -m smart --no-wait", pg_ctl.display()));
    until("the end", async || pair.postgres.log().contains("database system is shut down")).await;
}

#[tokio::test]
async fn a_follower_that_waits_for_its_slot_takes_up_a_new_address() {
    let (pair, other) = (Pair::start(1).await, Pair::prepare(1, "").await);
    let (admin, forgotten) = (pair.direct("postgres").await, pair.direct("app").await);
    run(&forgotten, "BEGIN; SELECT txid_current()").await;
    let name = answer(&admin, "SELECT pubname FROM pg_publication").await;
    run(&admin, &format!("DROP PUBLICATION {name}")).await;
    until("the slot to wait", async || {
        succeed(&mut tool(&pair.cluster, "status")).contains("slot waits")
    })
    .await;
    succeed(tool(&pair.cluster, "follow").arg(other.upstream_url("follower")));
    let admin = other.direct("postgres").await;
    until("a stream", async || {
        answer(&admin, "SELECT active FROM pg_replication_slots").await == "t"
    })
    .await;
}

/// With `*` as the synchronous standbys, so that the slot is moved by a query.
async fn with_any_standby() -> Pair {
    let pair = Pair::start(1).await;
    let admin = pair.direct("postgres").await;
    run(&pair.through(0, "app").await, TABLE).await;
    run(&admin, "ALTER SYSTEM SET synchronous_commit = local").await;
    run(&admin, "ALTER SYSTEM SET synchronous_standby_names = '*'").await;
    run(&admin, "SELECT pg_reload_conf()").await;
    pair
}

#[tokio::test]
async fn a_slow_advance_of_the_slot_does_not_put_off_the_next() {
    let pair = with_any_standby().await;
    let admin = pair.direct("postgres").await;
    let slow = "ALTER FUNCTION pg_replication_slot_advance RENAME TO pg_advance;
        CREATE FUNCTION pg_catalog.pg_replication_slot_advance(name, pg_lsn) RETURNS pg_lsn LANGUAGE sql
        AS 'SELECT pg_sleep(3); SELECT end_lsn FROM pg_advance($1, $2)'";
    run(&admin, slow).await;
    for _ in 0..2 {
        let end =
            answer(&admin, "UPDATE t SET n = n + 1 RETURNING pg_current_wal_insert_lsn()").await;
        let is_past = format!("SELECT confirmed_flush_lsn >= '{end}' FROM pg_replication_slots");
        until("the slot to advance", async || answer(&admin, &is_past).await == "t").await;
    }
}

/// It can fail only on PostgreSQL 17 or later.
#[tokio::test]
async fn the_follower_waits_in_no_query_for_a_standby_that_is_down() {
    let pair = with_any_standby().await;
    let admin = pair.direct("postgres").await;
    if answer(&admin, "SHOW server_version_num").await.as_str() < "17" {
        return;
    }
    run(&admin, "SELECT pg_create_physical_replication_slot('standby', true)").await;
    run(&pair.through(0, "app").await, "UPDATE t SET n = 1").await;
    run(&admin, "ALTER SYSTEM SET synchronized_standby_slots = 'standby'").await;
    // Longer than the follower leaves between advances.
    run(&admin, "SELECT pg_reload_conf(), pg_sleep(13); SET lock_timeout = '20s'").await;
    run(&admin, "CREATE INDEX CONCURRENTLY ON t (n)").await;
}

#[tokio::test]
async fn a_database_whose_queries_have_been_appraised_can_be_cloned() {
    let pair = Pair::start_automatic(1).await;
    let (client, admin) =
        (pair.through(0, "app").await, connect(&pair.postgres.connection_string()).await.unwrap());
    run(&admin, "ALTER ROLE follower SET log_statement = 'all'").await;
    run(&client, TABLE).await;
    let surveys = || pair.postgres.log().matches("translate(lower(relname)").count();
    let before = surveys();
    until("an appraisal", async || {
        run(&client, "SELECT count(*) FROM t WHERE n = 0").await;
        surveys() > before
    })
    .await;
    drop(client);
    run(&admin, "CREATE DATABASE saved TEMPLATE app").await;
}

#[tokio::test]
async fn a_followed_database_can_be_dropped_through_a_node_by_its_owner_alone() {
    let pair = Pair::start(1).await;
    let port = pair.cluster.port(0);
    let outside = async |user: &str| {
        connect(&format!("postgres://{user}@127.0.0.1:{port}/postgres")).await.unwrap()
    };
    let owner = outside("app").await;
    run(&owner, "CREATE ROLE guest LOGIN").await;
    let senders = "SELECT active_pid FROM pg_replication_slots";
    let sender = answer(&owner, senders).await;
    assert_eq!(answer(&outside("guest").await, "DROP DATABASE app").await, "42501");
    assert_eq!(answer(&owner, senders).await, sender);
    answer(&owner, "DROP DATABASE app").await;
    assert_ne!(answer(&owner, senders).await, sender, "the slot was not freed");
    until("the drop", async || answer(&owner, "DROP DATABASE IF EXISTS app").await.is_empty())
        .await;
    assert_eq!(answer(&owner, senders).await, "");
}

#[tokio::test]
async fn explanations_share_one_connection() {
    const CLIENTS: usize = 24;
    let pair = Pair::start(1).await;
    let admin = pair.direct("postgres").await;
    let clients = futures::future::join_all((0..CLIENTS).map(|_| pair.through(0, "app"))).await;
    run(&clients[0], TABLE).await;
    pair.expect_cached(&clients[0], READ, "0").await;
    let explain = async |client| {
        for _ in 0..3 {
            run(client, "EXPLAIN SELECT max(n) FROM t").await;
        }
    };
    let count = async {
        let ours = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'follower'";
        loop {
            let held: usize = answer(&admin, ours).await.parse().unwrap();
            assert!(held < CLIENTS / 2, "{held} connections");
        }
    };
    tokio::select! {
        _ = futures::future::join_all(clients.iter().map(explain)) => {}
        () = count => {}
    }
}

#[tokio::test]
async fn a_commit_in_a_pipeline_frees_its_locks_without_a_sync() {
    let pair = Pair::start(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&client, TABLE).await;
    let mut piper = Raw::start(pair.cluster.port(0), "app");
    piper.query("BEGIN; UPDATE t SET n = n + 1");
    piper.send(&encode("Run COMMIT"));
    let write = "SET lock_timeout = '10s'; UPDATE t SET n = n + 1 RETURNING n";
    assert_eq!(answer(&direct, write).await, "2");
    piper.send(&encode("Sync"));
    let tags = String::from_iter(piper.read_through("Z").iter().map(|reply| &reply[..1]));
    assert_eq!(tags, "12CZ");
}

#[tokio::test]
async fn the_servers_own_shorter_timeout_ends_a_paused_followers_stream() {
    let pair = Pair::prepare(1, "").await;
    let admin = pair.direct("postgres").await;
    run(&admin, "ALTER DATABASE app SET wal_sender_timeout = '2s'").await;
    succeed(pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]));
    run(&pair.through(0, "app").await, TABLE).await;
    pair.cluster.signal(0, Signal::STOP);
    let (paused, active) = (std::time::Instant::now(), "SELECT active FROM pg_replication_slots");
    until("the sender to end", async || answer(&admin, active).await == "f").await;
    pair.cluster.signal(0, Signal::CONT);
    assert!(paused.elapsed().as_secs() < 18);
}
