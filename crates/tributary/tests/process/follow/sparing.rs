//! That a table is published unasked fails no migration through a node, no restore, and no update for long.

use std::process::Command;

use tokio_postgres::{Client, NoTls};
use tributary_testkit::Postgres;

use super::automatic::{PUBLISHED, earn_cache, follow_again, read, table};
use super::kept::{expect_kept, unnative};
use super::ownership::talk;
use super::{Pair, answer, run, until};
use crate::cluster::{connect, succeed};
use crate::raw::{Raw, encode, message};

/// It changes if the table `bystander` is ever unpublished.
const PLACE: &str = "SELECT oid FROM pg_publication_rel WHERE prrelid = 'bystander'::regclass";
const WAITING: &str = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted";

async fn publish(pair: &Pair, client: &Client, table: &str) {
    let sql = unnative(&read(table));
    expect_kept(pair, client, &sql, &answer(client, &sql).await).await;
}

/// With `t` and `bystander` published.
async fn start() -> (Pair, Client) {
    let pair = Pair::start_automatic(1).await;
    let client = pair.through(0, "app").await;
    run(&client, &["t", "bystander"].map(table).concat()).await;
    publish(&pair, &client, "t NATURAL JOIN bystander").await;
    (pair, client)
}

#[tokio::test]
async fn the_catalog_says_which_tables_a_migration_needs_unpublished() {
    let (pair, client) = start().await;
    let setup = "CREATE TABLE whole (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF whole DEFAULT; INSERT INTO whole VALUES (1, 0);
        CREATE DOMAIN code AS int; CREATE TABLE coded (k code PRIMARY KEY, id int, n int);
        CREATE PROCEDURE unlog() LANGUAGE plpgsql AS 'BEGIN ALTER TABLE called SET UNLOGGED; END';
        CREATE FUNCTION reload() RETURNS void LANGUAGE plpgsql AS 'BEGIN CALL unlog(); END'";
    run(&client, &(["called", "renamed"].map(table).concat() + setup)).await;
    let all = ["whole", "coded", "called", "renamed"].join(" NATURAL JOIN ");
    publish(&pair, &client, &all).await;
    let place = answer(&client, PLACE).await;
    for statement in [
        "SELECT reload()",
        "ALTER TABLE renamed RENAME id TO old; ALTER TABLE renamed DROP old; DELETE FROM renamed",
        "BEGIN",
        "ALTER TABLE bystander ADD extra int CONSTRAINT c CHECK (extra > 0)",
        "ALTER TABLE bystander DROP CONSTRAINT c; ALTER INDEX bystander_pkey RENAME TO key",
        "ALTER TABLE whole DROP CONSTRAINT whole_pkey",
        "UPDATE whole SET n = 1",
        "DROP DOMAIN code CASCADE; UPDATE coded SET n = 1",
        "ALTER TABLE t ADD extra int",
        "ALTER TABLE t DROP CONSTRAINT t_pkey",
        "WITH done AS (UPDATE t SET n = 1 RETURNING 1) TABLE done",
    ] {
        run(&client, statement).await;
    }
    // So the app's updates that wait for its locks will not fail either.
    assert_eq!(answer(&client, PUBLISHED).await, "bystander");
    run(&client, "COMMIT").await;
    assert_eq!(answer(&client, PLACE).await, place);
}

#[tokio::test]
async fn a_migration_is_seen_however_it_is_sent() {
    let pair = Pair::start_automatic(1).await;
    let client = pair.through(0, "app").await;
    run(&client, &["t1", "t2", "t3"].map(table).concat()).await;
    let prepared = client.prepare("ALTER TABLE t1 SET UNLOGGED").await.unwrap();
    publish(&pair, &client, "t1 NATURAL JOIN t2 NATURAL JOIN t3").await;
    client.execute(&prepared, &[]).await.unwrap();

    let mut raw = Raw::start(pair.cluster.port(0), "app");
    raw.send(
        &["Run SELECT 1", "Flush", "Run ALTER TABLE t2 SET UNLOGGED", "Sync"].map(encode).concat(),
    );
    assert!(raw.read_through("Z").contains(&"C ALTER TABLE.".into()));
    run(&client, "DO $$ BEGIN EXECUTE format('ALTER TABLE %I SET UNLOGGED', 't' || 3); END $$")
        .await;
}

#[tokio::test]
async fn a_migration_can_be_cancelled_while_its_table_is_being_unpublished() {
    let (pair, client) = start().await;
    let holder = pair.direct("app").await;
    run(&holder, "BEGIN; LOCK t IN SHARE MODE").await;
    let cancel = async {
        until("it to wait", async || answer(&holder, WAITING).await == "t").await;
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    run(&client, "SET lock_timeout = '30s'").await;
    assert_eq!(tokio::join!(answer(&client, "ALTER TABLE t SET UNLOGGED"), cancel).0, "57014");
}

#[tokio::test]
async fn a_migration_takes_its_snapshot_after_its_lock() {
    let (pair, client) = start().await;
    let writer = pair.direct("app").await;
    run(&writer, "BEGIN; INSERT INTO t VALUES (2, 0)").await;
    run(&client, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    let commit = async {
        until("it to wait", async || answer(&writer, WAITING).await == "t").await;
        run(&writer, "COMMIT").await;
    };
    let count = "LOCK t; ALTER TABLE t RENAME TO u; SELECT count(*) FROM u";
    assert_eq!(tokio::join!(answer(&client, count), commit).0, "2");
    run(&client, "ALTER TABLE u SET UNLOGGED").await;
}

#[tokio::test]
async fn a_migration_waits_for_no_other_tables() {
    let (pair, client) = start().await;
    let tenant = pair.through(0, "app").await;
    run(&tenant, "CREATE SCHEMA s; SET search_path = s; SET lock_timeout = '10s'").await;
    run(&tenant, &table("bystander")).await;
    publish(&pair, &tenant, "bystander").await;
    let place = answer(&client, PLACE).await;
    for statement in ["BEGIN", "ALTER TABLE t SET UNLOGGED", "LOCK bystander"] {
        run(&client, statement).await;
    }
    run(&tenant, "ALTER TABLE bystander SET UNLOGGED").await;
    assert_eq!(answer(&client, PLACE).await, place);
    run(&tenant, "DO $$ BEGIN EXECUTE format('ALTER TABLE %I DROP n', 'bystander'); END $$").await;
}

#[tokio::test]
async fn the_owner_of_one_table_gets_no_other_unpublished() {
    let (pair, client) = start().await;
    let setup = "CREATE ROLE guest LOGIN ROLE follower; CREATE SCHEMA mine AUTHORIZATION guest";
    run(&pair.direct("postgres").await, setup).await;
    let (guest, place) = (pair.through(0, "guest").await, answer(&client, PLACE).await);
    run(&guest, &table("mine.t")).await;
    publish(&pair, &guest, "mine.t").await;
    for statement in ["BEGIN", "LOCK mine.t", "ALTER TABLE mine.t SET UNLOGGED", "ROLLBACK"] {
        answer(&guest, statement).await;
    }
    let rename = "ALTER TABLE mine.t RENAME TO bystander";
    for statement in ["BEGIN", rename, "ALTER TABLE mine.bystander SET UNLOGGED", "COMMIT"] {
        run(&guest, statement).await;
    }
    assert_eq!(answer(&client, PLACE).await, place);
}

#[tokio::test]
async fn a_table_that_cannot_be_updated_is_unpublished_or_else_reported() {
    let (pair, client) = start().await;
    let (admin, direct) = (pair.direct("postgres").await, pair.direct("app").await);
    run(&direct, "CREATE TABLE audit (tag text CONSTRAINT strict CHECK (tag !~ 'PUBLICATION'))")
        .await;
    let trigger = "CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO audit VALUES (tg_tag); END';
        CREATE EVENT TRIGGER note ON ddl_command_end EXECUTE FUNCTION note()";
    run(&admin, trigger).await;
    run(&direct, "ALTER TABLE t DROP CONSTRAINT t_pkey").await;
    let reported = || pair.cluster.metric(0, "tributary_follow_unwritable_tables");
    until("the alert", async || reported() == 1.0).await;
    run(&direct, "ALTER TABLE audit DROP CONSTRAINT strict").await;
    until("the alert to end", async || reported() == 0.0).await;
    run(&client, "UPDATE t SET n = 1").await;
}

#[tokio::test]
async fn a_table_that_cannot_be_updated_is_freed_beside_a_concurrent_index_build() {
    let (pair, client) = start().await;
    let (direct, builder) = (pair.direct("app").await, pair.direct("app").await);
    run(&direct, "BEGIN; ALTER TABLE t DROP CONSTRAINT t_pkey").await;
    let commit = async {
        until("it to wait", async || answer(&direct, WAITING).await == "t").await;
        run(&direct, "COMMIT").await;
    };
    tokio::join!(run(&builder, "BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE"), commit);
    until("an update", async || answer(&client, "UPDATE t SET n = 1").await.is_empty()).await;
}

#[tokio::test]
async fn the_databases_owner_can_restore_its_dump() {
    let (pair, client) = start().await;
    run(&pair.direct("postgres").await, "CREATE DATABASE app2 OWNER app").await;
    let (url, dump) = (pair.upstream_url("app"), pair.cluster.dir().join("dump"));
    succeed(Command::new(Postgres::binary("pg_dump")).args([&url, "-Fc", "-f"]).arg(&dump));
    for flags in [&["-1d", &format!("{url}2")][..], &["--clean", "--if-exists", "-1d", &url]] {
        succeed(Command::new(Postgres::binary("pg_restore")).args(flags).arg(&dump));
    }
    // The follower would have made the publication again by the time that this script does.
    let name = answer(&client, "SELECT pubname FROM pg_publication").await;
    let script = [
        &format!("DROP PUBLICATION {name}"),
        "COPY (SELECT pg_sleep(3)) TO STDOUT",
        &format!("CREATE PUBLICATION {name}"),
    ];
    succeed(
        Command::new(Postgres::binary("psql")).arg(&url).args(script.map(|it| format!("-c{it}"))),
    );
    run(&client, "UPDATE t SET n = 1").await;
    expect_kept(&pair, &client, &unnative(&read("t")), "(1)").await;
}

/// A role that owns neither the database nor the tables of [`start`]. These `tables` of its own are published.
async fn guest_with(pair: &Pair, tables: &[&str]) -> Client {
    let setup = "CREATE ROLE guest LOGIN ROLE follower; GRANT CREATE ON SCHEMA public TO guest";
    run(&pair.direct("postgres").await, setup).await;
    let guest = pair.through(0, "guest").await;
    run(&guest, &String::from_iter(tables.iter().copied().map(table))).await;
    publish(pair, &guest, &tables.join(" NATURAL JOIN ")).await;
    guest
}

#[tokio::test]
async fn the_owner_of_one_table_can_take_its_key_however_it_was_locked() {
    let (pair, client) = start().await;
    let guest = guest_with(&pair, &["a", "b", "c"]).await;
    let place = answer(&client, PLACE).await;
    for (name, begin, lock) in [
        ("a", "BEGIN", "CREATE UNIQUE INDEX ON a (id, n)"),
        ("b", "BEGIN", "LOCK b"),
        ("c", "BEGIN ISOLATION LEVEL REPEATABLE READ", "COMMENT ON TABLE c IS 'new'"),
    ] {
        let unkey = format!("ALTER TABLE {name} DROP CONSTRAINT {name}_pkey");
        let rest = format!("UPDATE {name} SET n = 1; ALTER TABLE {name} SET UNLOGGED");
        for statement in [begin, lock, &unkey, &rest, "COMMIT"] {
            run(&guest, statement).await;
        }
    }
    assert_eq!(answer(&client, PLACE).await, place);
    let left = "SELECT nspname FROM pg_namespace WHERE nspname ~ 'tributary'";
    assert_eq!(answer(&client, left).await, "");
}

/// An open bug, fh10. Its fix failed the migrations of the next two tests.
#[tokio::test]
#[should_panic(expected = "it was unpublished")]
async fn the_owner_of_one_table_adds_a_column_without_its_being_unpublished() {
    let (pair, client) = start().await;
    let (guest, place) = (guest_with(&pair, &["a"]).await, PLACE.replace("bystander", "a"));
    let before = answer(&client, &place).await;
    for statement in ["BEGIN", "ALTER TABLE a ADD note text", "COMMIT"] {
        run(&guest, statement).await;
    }
    assert_eq!(answer(&client, &place).await, before, "it was unpublished");
}

#[tokio::test]
async fn the_owners_of_single_tables_can_migrate_at_once() {
    let (pair, _) = start().await;
    let first = guest_with(&pair, &["a", "b"]).await;
    let second = pair.through(0, "guest").await;
    run(&second, "SET lock_timeout = '10s'").await;
    for (guest, name) in [(&first, "a"), (&second, "b")] {
        run(guest, "BEGIN").await;
        run(guest, &format!("ALTER TABLE {name} ADD m int")).await;
        run(guest, &format!("ALTER TABLE {name} DROP CONSTRAINT {name}_pkey")).await;
        run(guest, &format!("UPDATE {name} SET m = id")).await;
    }
}

#[tokio::test]
async fn the_owner_of_one_table_can_unlog_it_in_mid_batch() {
    let (pair, _) = start().await;
    guest_with(&pair, &["a"]).await;
    let mut raw = Raw::start(pair.cluster.port(0), "guest\0database\0app");
    raw.query("BEGIN");
    raw.query("ALTER TABLE a ADD m int");
    let lines = ["Run UPDATE a SET n = 1", "Flush", "Run ALTER TABLE a SET UNLOGGED", "Sync"];
    assert!(talk(&mut raw, &lines, 1).ends_with("Z T"));
}

#[tokio::test]
async fn a_session_frees_a_table_that_the_follower_no_longer_may() {
    let (pair, _) = start().await;
    let handover = "CREATE ROLE heir LOGIN; REASSIGN OWNED BY app TO heir; ALTER TABLE t DROP CONSTRAINT t_pkey";
    run(&pair.direct("postgres").await, handover).await;
    let heir = pair.through(0, "heir").await;
    answer(&heir, "BEGIN; UPDATE t SET n = 1").await;
    for statement in ["ROLLBACK", "BEGIN", "UPDATE t SET n = 1", "COMMIT"] {
        run(&heir, statement).await;
    }
    assert_eq!(answer(&heir, PUBLISHED).await, "bystander");
}

#[tokio::test]
async fn a_restored_copy_of_the_publication_gives_way_too() {
    let (pair, client) = start().await;
    run(&pair.direct("postgres").await, "CREATE DATABASE app2 OWNER app").await;
    let (url, dump) = (pair.upstream_url("app"), pair.cluster.dir().join("dump"));
    succeed(Command::new(Postgres::binary("pg_dump")).args([&url, "-Fc", "-f"]).arg(&dump));
    succeed(Command::new(Postgres::binary("pg_restore")).arg(format!("-d{url}2")).arg(&dump));
    let url = format!("postgres://app@127.0.0.1:{}/app2", pair.cluster.port(0));
    let (copy, place) = (connect(&url).await.unwrap(), answer(&client, PLACE).await);
    run(&copy, "ALTER TABLE bystander DROP CONSTRAINT bystander_pkey; DELETE FROM bystander").await;
    for statement in ["BEGIN", "ALTER TABLE t SET UNLOGGED", "COMMIT"] {
        run(&copy, statement).await;
    }
    assert_eq!(answer(&client, PLACE).await, place);
}

#[tokio::test]
async fn a_migration_that_waits_for_its_table_is_not_idle() {
    let (pair, client) = start().await;
    let holder = pair.direct("app").await;
    run(&holder, "BEGIN; ANALYZE t").await;
    run(&client, "BEGIN").await;
    let release = async {
        let waiter =
            "SELECT usename FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE NOT granted";
        let admin = pair.direct("postgres").await;
        until("a wait", async || {
            let waiter = answer(&admin, waiter).await;
            assert_ne!(waiter, "follower", "the session's own timeouts would not see this wait");
            waiter == "app"
        })
        .await;
        run(&holder, "COMMIT").await;
    };
    tokio::join!(run(&client, "ALTER TABLE t SET UNLOGGED"), release);
}

#[tokio::test]
async fn a_table_is_unpublished_although_it_has_been_given_away() {
    let (pair, client) = start().await;
    let gift = "CREATE ROLE other; ALTER TABLE t OWNER TO other";
    run(&pair.through(0, "postgres").await, gift).await;
    follow_again(&pair, "--auto-cache off");
    until("both to leave", async || answer(&client, PUBLISHED).await.is_empty()).await;
}

#[tokio::test]
async fn a_migration_is_spared_in_more_unusual_forms() {
    let pair = Pair::start_automatic(1).await;
    let (client, holder) = (pair.through(0, "app").await, pair.direct("app").await);
    let mut outcomes = Vec::new();
    for (name, held, before, migration) in [
        ("a", "", "", r"DO E'BEGIN\nALTER TABLE a SET UNLOGGED;\nEND'"),
        ("b", "", "", "DO $$ BEGIN EXECUTE concat('ALTER TABLE b DROP CONSTRAINT b_', 'pkey'); DELETE FROM b; END $$"),
        ("c", "", "BEGIN; LOCK c; SAVEPOINT s", "ROLLBACK TO s; ALTER TABLE c SET UNLOGGED"),
        ("d", "BEGIN; ANALYZE d", "BEGIN ISOLATION LEVEL REPEATABLE READ",
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query = 'BEGIN; ANALYZE d';
             ALTER TABLE d SET UNLOGGED"),
    ] {
        run(&client, &table(name)).await;
        publish(&pair, &client, name).await;
        run(&holder, held).await;
        run(&client, before).await;
        outcomes.push(client.batch_execute(migration).await.is_ok());
        run(&client, "ROLLBACK").await;
    }
    assert_eq!(outcomes, [true; 4]);
}

#[tokio::test]
async fn a_migration_is_spared_however_long_it_reads_first() {
    let (_pair, client) = start().await;
    earn_cache(&client, &read("t"), "0").await;
    run(&client, "SELECT FROM t WHERE pg_sleep(8) IS NULL; ALTER TABLE t SET UNLOGGED").await;
}

#[tokio::test]
async fn the_owner_of_one_table_can_take_its_key_after_a_comment_or_a_flush() {
    let (pair, _) = start().await;
    guest_with(&pair, &["a", "b"]).await;
    let mut raw = Raw::open(pair.cluster.port(0));
    raw.send(&message(0, b"\0\x03\0\0user\0guest\0database\0app\0\0")[1..]);
    raw.read_through("Z");
    for lines in [
        &["Query BEGIN; ALTER TABLE a ADD m int; ALTER TABLE b ADD m int"][..],
        &["Query /* one transaction only */ ALTER TABLE a SET UNLOGGED"],
        &["Run UPDATE b SET n = 1", "Flush", "Run ALTER TABLE b DROP CONSTRAINT b_pkey", "Sync"],
        &["Query UPDATE b SET n = 2"],
    ] {
        assert!(talk(&mut raw, lines, 1).ends_with("Z T"), "{lines:?}");
    }
}
