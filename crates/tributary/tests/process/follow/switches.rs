//! Going from PostgreSQL to a cache: what that must notice, and what it must not cost.

use std::time::Instant;

use super::operations::{READ, TABLE};
use super::{Pair, answer, run, until};
use crate::cluster::succeed;

const OTHER: &str =
    "CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other VALUES (1, 0)";
const RELAYED: &str = "SELECT n FROM other";

/// Each change comes with one to another table, which the session then reads upstream.
#[tokio::test]
async fn a_cache_lacks_nothing_that_came_with_what_postgresql_has_shown() {
    const ROW: &str = "SELECT n, m FROM t WHERE id = 1";
    let pair = Pair::start(2).await;
    let (direct, oracle) = (pair.direct("app").await, pair.direct("app").await);
    let setup = "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (id int PRIMARY KEY, n int, k int, m mood);
        INSERT INTO t VALUES (1, 0, -1, 'calm')";
    run(&direct, &format!("{setup}; {OTHER}; SET synchronous_commit = off")).await;
    let client = pair.through(0, "app").await;
    run(&client, &format!("CREATE CACHE c AS {ROW}")).await;
    let swap =
        "ALTER TABLE t RENAME n TO x; ALTER TABLE t RENAME k TO n; ALTER TABLE t RENAME x TO k";
    let changes = [
        ("UPDATE t SET n = n + 1", ""),
        ("TRUNCATE t", "INSERT INTO t VALUES (1, 0, -1, 'calm')"),
        ("ALTER TABLE t ALTER n TYPE int USING n + 1", ""),
        (swap, ""),
        (
            "ALTER TYPE mood RENAME VALUE 'calm' TO 'cross'",
            "ALTER TYPE mood RENAME VALUE 'cross' TO 'calm'",
        ),
        ("REVOKE SELECT ON t FROM app", "GRANT SELECT ON t TO app"),
    ];
    for (change, undo) in changes.repeat(3) {
        pair.agree(&client, ROW).await;
        for _ in 0..5 {
            run(&client, RELAYED).await;
            assert_eq!(answer(&client, ROW).await, answer(&oracle, ROW).await);
        }
        run(&direct, &format!("{change}; UPDATE other SET n = n + 1")).await;
        run(&client, RELAYED).await;
        assert_eq!(answer(&client, ROW).await, answer(&oracle, ROW).await, "{change}");
        run(&client, undo).await;
    }
}

const MEANT: &str = "SELECT abs(n), n + 1, 'calm'::mood::text FROM t WHERE id = 1";
/// Each changes what that query means, and touches neither its table nor its enum.
const MEANINGS: [(&str, &str); 9] = [
    ("CREATE FUNCTION s.abs(int) RETURNS int LANGUAGE sql AS 'SELECT 7'", "DROP FUNCTION s.abs"),
    ("ALTER FUNCTION s.spare RENAME TO abs", "ALTER FUNCTION s.abs RENAME TO spare"),
    (
        "CREATE OPERATOR s.+ (FUNCTION = int4mi, LEFTARG = int, RIGHTARG = int)",
        "DROP OPERATOR s.+ (int, int)",
    ),
    (
        "REVOKE EXECUTE ON FUNCTION abs(int) FROM PUBLIC",
        "GRANT EXECUTE ON FUNCTION abs(int) TO PUBLIC",
    ),
    ("CREATE CAST (mood AS text) WITH FUNCTION s.word", "DROP CAST (mood AS text)"),
    ("CREATE VIEW s.t AS SELECT 1 id, 8 n", "DROP VIEW s.t"),
    ("CREATE DOMAIN s.mood AS varchar(2)", "DROP DOMAIN s.mood"),
    ("GRANT USAGE ON SCHEMA shut TO app", "REVOKE USAGE ON SCHEMA shut FROM app"),
    ("ALTER SCHEMA aside RENAME TO ahead", "ALTER SCHEMA ahead RENAME TO aside"),
];

/// Returns a client of node 0 that would notice each of [`MEANINGS`].
async fn with_meanings(pair: &Pair) -> tokio_postgres::Client {
    let client = pair.through(0, "app").await;
    let setup =
        "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (id int PRIMARY KEY, n int, m mood);
        INSERT INTO t VALUES (1, 0); SET search_path = s, shut, ahead, public, pg_catalog";
    run(&client, &format!("{OTHER}; {setup}; CREATE CACHE c AS {MEANT}")).await;
    let setup = "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO app;
        CREATE SCHEMA s; CREATE SCHEMA shut; CREATE SCHEMA aside; GRANT USAGE ON SCHEMA s, aside TO app;
        CREATE VIEW shut.t AS SELECT 1 id, 5 n; CREATE VIEW aside.t AS SELECT 1 id, 6 n;
        CREATE FUNCTION s.spare(int) RETURNS int LANGUAGE sql AS 'SELECT 9';
        CREATE FUNCTION s.word(mood) RETURNS text LANGUAGE sql AS 'SELECT 4::text';
        CREATE FUNCTION act() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.sql; RETURN NULL; END';
        CREATE TABLE acts (sql text); CREATE CONSTRAINT TRIGGER act AFTER INSERT ON acts
        INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION act()";
    run(&pair.direct("postgres").await, setup).await;
    client
}

#[tokio::test]
async fn a_session_that_has_seen_a_query_change_its_meaning_never_gets_the_old_one() {
    let pair = Pair::start(2).await;
    let client = with_meanings(&pair).await;
    let (admin, oracle) = (pair.direct("postgres").await, pair.direct("app").await);
    run(&oracle, "SET search_path = s, shut, ahead, public, pg_catalog").await;
    // The follower has other ways to look while there are many locks, or no statistics.
    let circumstances = [
        "",
        "SELECT count(pg_advisory_lock(n)) FROM generate_series(1, 2000) n",
        "SELECT pg_advisory_unlock_all(), pg_reload_conf()",
    ];
    run(&admin, "ALTER SYSTEM SET track_counts = off").await;
    for circumstance in circumstances {
        run(&admin, circumstance).await;
        for (change, undo) in MEANINGS {
            for _ in 0..5 {
                run(&admin, "UPDATE other SET n = n + 1").await;
                run(&client, RELAYED).await;
                pair.expect_cached(&client, MEANT, "0|1|calm").await;
            }
            run(&admin, &format!("{change}; UPDATE other SET n = n + 1")).await;
            run(&client, RELAYED).await;
            let (got, meant) = (answer(&client, MEANT).await, answer(&oracle, MEANT).await);
            assert!(got == meant && meant != "0|1|calm", "{change}: {got}, and not {meant}");
            run(&admin, undo).await;
        }
    }
}

#[tokio::test]
async fn a_meaning_that_a_trigger_changes_holds_everywhere_once_its_commit_is_answered() {
    let pair = Pair::start(2).await;
    let (client, admin) = (with_meanings(&pair).await, pair.through(1, "postgres").await);
    for (change, undo) in MEANINGS {
        for _ in 0..3 {
            run(&admin, "UPDATE other SET n = n + 1").await;
            pair.expect_cached(&client, MEANT, "0|1|calm").await;
        }
        run(&admin, &format!("INSERT INTO acts VALUES ($${change}$$)")).await;
        assert_ne!(answer(&client, MEANT).await, "0|1|calm", "{change}");
        run(&admin, undo).await;
    }
}

/// PostgreSQL lets a function have 100 arguments.
#[tokio::test]
async fn a_check_covers_over_a_hundred_tables() {
    let pair = Pair::start(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&client, &format!("{OTHER}; {TABLE}")).await;
    for cache in 0..11 {
        let names = Vec::from_iter((0..10).map(|table| format!("t{cache}_{table}")));
        let tables = names.iter().map(|name| format!("CREATE TABLE {name} (id int PRIMARY KEY);"));
        let reads = Vec::from_iter(names.iter().map(|name| format!("SELECT id FROM {name}")));
        run(&client, &String::from_iter(tables)).await;
        run(&client, &format!("CREATE CACHE c{cache} AS {}", reads.join(" UNION ALL "))).await;
    }
    let ready = "SELECT count(*) FROM tributary.caches WHERE state = 'ready'";
    assert_eq!(answer(&client, ready).await, "12");
    run(&client, "UPDATE t SET n = 1").await;
    pair.expect_cached(&client, READ, "1").await;
    run(&direct, "ALTER TABLE t RENAME n TO k; UPDATE other SET n = 1").await;
    run(&client, RELAYED).await;
    assert_eq!(answer(&client, READ).await, "42703");
    assert!(!pair.postgres.log().contains("arguments to a function"));
}

#[tokio::test]
async fn what_a_trigger_revokes_holds_everywhere_once_its_commit_is_answered() {
    let pair = Pair::start(2).await;
    let owner = pair.through(1, "app").await;
    let setup = "CREATE ROLE readers; CREATE ROLE guest LOGIN IN ROLE readers; GRANT SELECT ON t TO readers;
        CREATE FUNCTION act() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.sql; RETURN NULL; END';
        CREATE TABLE acts (sql text); CREATE TRIGGER act AFTER INSERT ON acts FOR EACH ROW EXECUTE FUNCTION act()";
    run(&owner, &format!("{TABLE}; {setup}")).await;
    let guest = pair.through(0, "guest").await;
    for (revoke, refusal, grant) in [
        ("REVOKE SELECT ON t FROM readers", "42501", "GRANT SELECT ON t TO readers"),
        ("REVOKE readers FROM guest", "42501", "GRANT readers TO guest"),
        ("ALTER ROLE guest NOINHERIT", "42501", "ALTER ROLE guest INHERIT"),
        (
            "REVOKE USAGE ON SCHEMA public FROM PUBLIC",
            "42P01",
            "GRANT USAGE ON SCHEMA public TO PUBLIC",
        ),
        ("ALTER TABLE t RENAME n TO k", "42703", "ALTER TABLE t RENAME k TO n"),
    ] {
        pair.expect_cached(&guest, READ, "0").await;
        run(&owner, &format!("INSERT INTO acts VALUES ('{revoke}')")).await;
        assert_eq!(answer(&guest, READ).await, refusal, "{revoke}");
        run(&owner, grant).await;
    }
}

#[tokio::test]
async fn a_session_that_alternates_is_still_seen_to_change() {
    const BYTES: &str = "SELECT b FROM bytes";
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    let setup = "CREATE TABLE bytes (b bytea PRIMARY KEY); INSERT INTO bytes VALUES ('a');
        CREATE SCHEMA s; CREATE TABLE s.bytes AS SELECT 's' b; CREATE ROLE guest ROLE app;
        CREATE FUNCTION act(sql text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; RETURN 1; END';
        CREATE OPERATOR ### (FUNCTION = act, RIGHTARG = text); CREATE TEMP TABLE scratch ()";
    run(&client, &format!("{setup}; {OTHER}; CREATE CACHE c AS {BYTES}")).await;
    for (change, expected, undo) in [
        ("SET bytea_output = escape", "a", "RESET ALL"),
        ("SET search_path = s, public", "s", "RESET ALL"),
        // It shows only once the transaction has ended.
        ("SET ROLE guest; SET LOCAL ROLE app", "42501", "RESET ROLE"),
        ("CREATE TEMP TABLE bytes AS SELECT 7 b", "7", "DROP TABLE bytes"),
    ] {
        for _ in 0..5 {
            run(&client, RELAYED).await;
            pair.expect_cached(&client, BYTES, r"\x61").await;
        }
        run(&client, &format!("SELECT ### '{change}'")).await;
        assert_eq!(answer(&client, BYTES).await, expected, "{change}");
        run(&client, undo).await;
        // That frees a statement of ours, which no client is told.
        pair.expect_cached(&client, BYTES, r"\x61").await;
        for sql in
            ["BEGIN", RELAYED, BYTES, "SELECT ### 'DEALLOCATE ALL'", BYTES, RELAYED, "COMMIT"]
        {
            run(&client, sql).await;
        }
    }
}

/// Both are also repeated as time passes, which is allowed for.
#[tokio::test]
async fn neither_a_switch_nor_a_commit_costs_a_vetting_or_a_scan_of_the_catalogs() {
    let pair = Pair::prepare(1, "").await;
    run(&pair.direct("postgres").await, "ALTER DATABASE app SET log_statement = 'all'").await;
    succeed(pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]));
    let client = pair.through(0, "app").await;
    run(&client, &format!("{OTHER}; {TABLE}")).await;
    let ping =
        client.prepare_typed("SELECT $1", &[tokio_postgres::types::Type::INT4]).await.unwrap();
    pair.expect_cached(&client, READ, "0").await;
    let counts = || {
        let log = pair.postgres.log();
        ["pg_relation_size", "EXECUTE probe", "current_schemas(true)"]
            .map(|it| log.matches(it).count())
    };
    let (began, before) = (Instant::now(), counts());
    for _ in 0..100 {
        client.query(&ping, &[&1]).await.unwrap();
        assert_eq!(answer(&client, READ).await, "0");
    }
    let questions = counts()[2] - before[2];
    assert!(questions <= 4 + 2 * began.elapsed().as_secs() as usize, "{questions}");
    for n in 1..=100 {
        for sql in ["UPDATE t SET n = n + 1", RELAYED] {
            run(&client, sql).await;
            assert_eq!(answer(&client, READ).await, n.to_string());
        }
    }
    let (after, tenths) = (counts(), began.elapsed().as_millis() as usize / 100);
    assert!(after[0] - before[0] <= 4 + tenths / 10, "{before:?} {after:?} in {tenths}");
    assert!(after[1] - before[1] <= 10 + 2 * tenths, "{before:?} {after:?} in {tenths}");
}

#[tokio::test]
async fn a_session_gets_back_to_the_cache_of_a_busy_table_and_never_goes_back() {
    let pair = Pair::start(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&client, TABLE).await;
    let write = "DO $$ BEGIN LOOP UPDATE t SET n = n + 1; COMMIT; PERFORM pg_sleep(0.001); END LOOP; END $$";
    let read = async {
        for _ in 0..20 {
            let mut last: u64 = answer(&client, "SELECT max(n) FROM t").await.parse().unwrap();
            let before = pair.cached_reads(0);
            until("a cache to answer", async || {
                for _ in 0..10 {
                    let earlier =
                        std::mem::replace(&mut last, answer(&client, READ).await.parse().unwrap());
                    assert!(earlier <= last);
                }
                pair.cached_reads(0) > before
            })
            .await;
        }
    };
    tokio::select! {
        () = read => {}
        () = run(&direct, write) => unreachable!("it has no end"),
    }
}
