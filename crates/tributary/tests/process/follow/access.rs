//! A cache shows a role nothing that PostgreSQL would refuse it.

use std::process::Command;

use rustix::process::Signal;
use tributary_security::certs;
use tributary_testkit::Postgres;

use super::{Pair, answer, run, until};
use crate::cluster::{connect, succeed};

const READ: &str = "SELECT n FROM t WHERE id = 1";

#[tokio::test]
async fn privileges_and_names_are_postgresqls() {
    let pair = Pair::start(2).await;
    let (owner, direct) = (pair.through(1, "app").await, pair.direct("app").await);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7);
        CREATE ROLE readers; CREATE ROLE guest LOGIN; CREATE CACHE c AS SELECT n FROM t WHERE id = $1";
    run(&owner, setup).await;
    let guest = pair.through(0, "guest").await;
    assert_eq!(answer(&guest, READ).await, "42501");
    for sql in [
        "DROP CACHE c",
        "EVICT CACHE c",
        "CREATE CACHE d AS SELECT id FROM t",
        "EXPLAIN SELECT n FROM t WHERE id = 1",
        "SELECT n FROM t, tributary.nodes",
    ] {
        assert!(matches!(&*answer(&guest, sql).await, "42501" | "42P01"), "{sql}");
    }

    run(&owner, "GRANT SELECT ON t TO readers").await;
    let changes = [
        ("GRANT SELECT ON t TO guest", "REVOKE SELECT ON t FROM guest", "42501"),
        ("GRANT readers TO guest", "REVOKE readers FROM guest", "42501"),
        ("GRANT readers TO guest", "ALTER ROLE guest NOINHERIT", "42501"),
        ("ALTER ROLE guest INHERIT", "REVOKE USAGE ON SCHEMA public FROM PUBLIC", "42P01"),
        ("GRANT USAGE ON SCHEMA public TO PUBLIC", "ALTER TABLE t ENABLE ROW LEVEL SECURITY", ""),
        (
            "ALTER TABLE t DISABLE ROW LEVEL SECURITY",
            "CREATE SCHEMA guest; GRANT USAGE ON SCHEMA guest TO guest; CREATE TABLE guest.t (id int, n int)",
            "42501",
        ),
    ];
    for (grant, revoke, refusal) in changes {
        run(&owner, grant).await;
        pair.expect_cached(&guest, READ, "7").await;
        run(&owner, revoke).await;
        assert_eq!(answer(&guest, READ).await, refusal, "{revoke}");
    }
    run(&owner, "DROP SCHEMA guest CASCADE").await;
    pair.expect_cached(&guest, READ, "7").await;
    run(&direct, "REVOKE readers FROM guest").await;
    // The documented bound, which holds however slow the machine is.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(answer(&guest, READ).await, "42501");

    let app = pair.through(0, "app").await;
    run(&app, "GRANT guest TO app; CREATE SCHEMA other; CREATE TABLE other.t AS SELECT 1 id, 8 n")
        .await;
    for (change, expected, undo) in [
        ("SET ROLE guest", "42501", "RESET ROLE"),
        ("SELECT set_config('role', 'guest', false)", "42501", "DISCARD ALL"),
        ("BEGIN; SET LOCAL ROLE guest", "42501", "ROLLBACK"),
        ("SET search_path = other, public", "8", "RESET search_path"),
        ("CREATE TEMP TABLE t AS SELECT 1 id, 9 n", "9", "DROP TABLE t"),
    ] {
        pair.expect_cached(&app, READ, "7").await;
        run(&app, change).await;
        assert_eq!(answer(&app, READ).await, expected, "{change}");
        run(&app, undo).await;
    }
    pair.expect_cached(&app, READ, "7").await;

    let elsewhere =
        connect(&format!("postgres://postgres@127.0.0.1:{}/postgres", pair.cluster.port(0))).await;
    assert_eq!(answer(&elsewhere.unwrap(), READ).await, "42P01");
    let pid = answer(&app, "SELECT pg_backend_pid()").await;
    run(&direct, &format!("SELECT pg_terminate_backend({pid})")).await;
    until("the session to end", async || app.is_closed()).await;
}

#[tokio::test]
async fn a_revoked_built_in_function_is_not_run_by_a_cache() {
    let pair = Pair::start(1).await;
    let (app, admin) = (pair.through(0, "app").await, pair.through(0, "postgres").await);
    run(&app, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7)").await;
    let cases = [
        ("SELECT abs(n) FROM t", "7", "abs(integer)"),
        ("SELECT n * n FROM t", "49", "int4mul(integer,integer)"),
        ("SELECT max(n) FROM t", "7", "max(integer)"),
    ];
    for (number, (sql, expected, function)) in cases.into_iter().enumerate() {
        run(&app, &format!("CREATE CACHE c{number} AS {sql}")).await;
        pair.expect_cached(&app, sql, expected).await;
        run(&admin, &format!("REVOKE EXECUTE ON FUNCTION {function} FROM PUBLIC")).await;
        assert_eq!(answer(&app, sql).await, "42501", "{function}");
        pair.expect_relayed(&admin, sql, expected, function).await;
        run(&admin, &format!("GRANT EXECUTE ON FUNCTION {function} TO PUBLIC")).await;
        pair.expect_cached(&app, sql, expected).await;
    }
}

#[tokio::test]
async fn a_role_that_is_changed_out_of_sight_is_noticed() {
    let pair = Pair::start(1).await;
    let app = pair.through(0, "app").await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7);
        CREATE ROLE guest; GRANT guest TO app;
        CREATE FUNCTION demote() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SET ROLE guest; RETURN NULL; END';
        CREATE TABLE at_once (n int); CREATE TRIGGER d AFTER INSERT ON at_once EXECUTE FUNCTION demote();
        CREATE TABLE later (n int); CREATE CONSTRAINT TRIGGER d AFTER INSERT ON later
            INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION demote();
        CREATE VIEW demoting AS SELECT set_config('role', 'guest', false);
        CREATE VIEW promoting AS SELECT set_config('role', 'app', false); GRANT SELECT ON promoting TO guest;
        CREATE FUNCTION f(int) RETURNS text RETURN set_config('role', 'guest', false);
        CREATE OPERATOR ### (FUNCTION = f, RIGHTARG = int);
        CREATE CACHE c AS SELECT n FROM t WHERE id = $1";
    run(&app, setup).await;
    let changes: [&[&str]; 4] = [
        &["INSERT INTO at_once VALUES (1)"],
        &["BEGIN", "INSERT INTO later VALUES (1)", "COMMIT"],
        &["SELECT * FROM demoting"],
        &["SELECT ### 1"],
    ];
    for statements in changes {
        run(&app, "RESET ROLE").await;
        pair.expect_cached(&app, READ, "7").await;
        for sql in statements {
            run(&app, sql).await;
        }
        assert_eq!(answer(&app, READ).await, "42501", "{statements:?}");
    }
    // A rollback undoes such a change, and that is as hard to see.
    run(&app, "BEGIN").await;
    run(&app, "SELECT * FROM promoting").await;
    pair.expect_cached(&app, READ, "7").await;
    run(&app, "ROLLBACK").await;
    assert_eq!(answer(&app, READ).await, "42501");
}

#[tokio::test]
async fn a_session_sees_what_a_view_wrote_for_it() {
    let pair = Pair::start(1).await;
    let app = pair.through(0, "app").await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7);
        CREATE FUNCTION raise() RETURNS int LANGUAGE sql AS 'UPDATE t SET n = n + 1 RETURNING n';
        CREATE VIEW raising AS SELECT raise(); CREATE CACHE c AS SELECT n FROM t WHERE id = $1";
    run(&app, setup).await;
    pair.expect_cached(&app, READ, "7").await;
    run(&app, "BEGIN").await;
    run(&app, "SELECT * FROM raising").await;
    pair.expect_relayed(&app, READ, "8", "has written").await;
    run(&app, "COMMIT").await;
    pair.expect_cached(&app, READ, "8").await;
}

#[tokio::test]
async fn a_pool_sees_what_a_query_wrote_out_of_sight() {
    let pair = Pair::start(1).await;
    let (reader, writer) = (pair.through(0, "app").await, pair.through(0, "app").await);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0);
        CREATE FUNCTION raise(int) RETURNS bool LANGUAGE sql AS 'UPDATE t SET n = n + 1 RETURNING true';
        CREATE VIEW raising AS SELECT raise(1); CREATE OPERATOR ### (FUNCTION = raise, RIGHTARG = int);
        CREATE TABLE guarded AS SELECT 1 AS n; CREATE POLICY p ON guarded USING (raise(n));
        ALTER TABLE guarded ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE FUNCTION lower(int) RETURNS bool RETURN raise(1);
        CREATE CACHE c AS SELECT n FROM t WHERE id = $1";
    run(&writer, setup).await;
    let mut n = 0;
    let mut is_seen = async || {
        n += 1;
        pair.expect_cached(&reader, READ, &n.to_string()).await;
    };
    for query in ["TABLE raising", "SELECT ### 1", "SELECT n FROM guarded", "SELECT lower(1)"] {
        let scripts: [&[&str]; 5] = [
            &[query],
            &["BEGIN", query, "SELECT count(*) FROM pg_am", "COMMIT"],
            &[&format!("BEGIN; {query}; COMMIT")],
            &["BEGIN", &format!("{query}; SAVEPOINT s; SELECT 1 / 0"), "ROLLBACK TO s", "COMMIT"],
            &["BEGIN", &format!("DECLARE d CURSOR FOR {query}"), "FETCH d", "COMMIT"],
        ];
        for script in scripts {
            for sql in script {
                answer(&writer, sql).await;
            }
            is_seen().await;
        }
        writer.query_typed(query, &[]).await.unwrap();
        is_seen().await;
        let prepared = writer.prepare(query).await.unwrap();
        writer.query(&prepared, &[]).await.unwrap();
        is_seen().await;
    }
}

#[tokio::test]
async fn logins_are_postgresqls_with_or_without_tls() {
    for (is_secure, is_upstream_secure) in [(false, true), (true, false), (true, true)] {
        let pair = Pair::prepare(1, "").await;
        let (postgres, dir) = (&pair.postgres, tempfile::tempdir().unwrap());
        certs::make(dir.path(), &[]).unwrap();
        for (theirs, ours) in [("server.crt", "node.crt"), ("server.key", "node.key")] {
            postgres.write(theirs, &certs::read(dir.path(), ours).unwrap());
        }
        postgres
            .write("pg_hba.conf", "host all postgres all trust\nhost all all all scram-sha-256");
        postgres.stop();
        postgres.write(
            "postgresql.auto.conf",
            &format!("wal_level = logical\nssl = {is_upstream_secure}"),
        );
        postgres.resume();
        let mut url = pair.upstream_url("follower:secret");
        if is_upstream_secure {
            url += &format!(
                "?sslmode=verify-full&sslrootcert={}",
                dir.path().join(certs::CA_CERTIFICATE).display()
            );
        }
        succeed(
            pair.cluster
                .up_command()
                .args(is_secure.then_some("--secure"))
                .args(["--follow", &url]),
        );

        let psql = |login: &str, sql: &str| {
            let url = format!("postgres://{login}@127.0.0.1:{}/app", pair.cluster.port(0));
            let output = Command::new(Postgres::binary("psql"))
                .args([&url, "-XwqAtc", sql])
                .output()
                .unwrap();
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
        };
        let script = format!(
            "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7); CREATE CACHE c AS {READ};
             SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid(); {READ}"
        );
        let said = psql("app:app%20secret", &script);
        assert!(said.starts_with(if is_upstream_secure { "t\n7\n" } else { "f\n7\n" }), "{said}");
        assert!(psql("app:wrong", READ).contains("password authentication failed"));
        assert_eq!(psql("postgres", READ).contains("asked for no password"), is_secure);
        let log = std::fs::read_to_string(pair.cluster.dir().join("node1.log")).unwrap();
        assert!(!log.contains("secret"));
    }
}

#[tokio::test]
async fn no_function_of_a_user_is_run_as_the_clusters_role() {
    let pair = Pair::start(1).await;
    let app = pair.through(0, "app").await;
    let setup = "CREATE FUNCTION trap(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            RAISE LOG 'sprung by %', current_user; RETURN 1; END $$;
        CREATE DOMAIN d AS int CHECK (trap(VALUE) = 1); CREATE ROLE guest LOGIN;
        CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7);
        CREATE INDEX ON t ((n + trap(1)))";
    run(&app, setup).await;
    let guest = pair.through(0, "guest").await;
    for (begin, end) in [("", ""), ("BEGIN", "COMMIT"), ("BEGIN; CREATE TEMP TABLE x ()", "COMMIT")]
    {
        for sql in [begin, "CREATE CACHE x AS SELECT '{1}'::d[]", end] {
            answer(&guest, sql).await;
        }
    }
    run(&app, &format!("CREATE CACHE c AS {READ}")).await;
    pair.expect_cached(&app, READ, "7").await;
    assert!(!pair.postgres.log().contains("sprung by follower"));

    // Having PostgreSQL read the query leaves the session as it was, whatever it finds.
    run(&app, "BEGIN; SET LOCAL search_path = elsewhere; INSERT INTO public.t VALUES (2)").await;
    run(&app, "SAVEPOINT a").await;
    assert_eq!(answer(&app, "CREATE CACHE d AS SELECT missing FROM t").await, "42703");
    run(&app, "ROLLBACK TO a").await;
    run(&app, "CREATE CACHE d AS SELECT count(*) FROM t").await;
    assert_eq!(answer(&app, "SHOW search_path").await, "elsewhere");
    run(&app, "COMMIT").await;
    pair.expect_cached(&app, "SELECT count(*) FROM t", "2").await;
}

#[tokio::test]
async fn a_right_that_the_follower_never_saw_ends_too() {
    let pair = Pair::start(1).await;
    let (app, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7);
        CREATE ROLE readers; GRANT SELECT ON t TO readers; CREATE ROLE guest LOGIN;
        CREATE CACHE c AS SELECT n FROM t WHERE id = $1";
    run(&app, setup).await;
    let (guest, locker) = (pair.through(0, "guest").await, pair.direct("postgres").await);
    pair.expect_cached(&app, READ, "7").await;
    assert_eq!(answer(&guest, READ).await, "42501");
    assert_eq!(answer(&guest, READ).await, "42501");
    // Any probe that begins meanwhile waits, and sees the catalogs as they are before or after.
    run(&locker, "BEGIN; LOCK pg_publication_rel").await;
    run(&admin, "GRANT readers TO guest").await;
    let revoke = async {
        let vetted = "SELECT count(*) FROM pg_stat_activity, pg_locks l WHERE usename = 'guest'
            AND query LIKE 'VALUES%' AND state = 'idle' AND l.mode = 'AccessExclusiveLock'";
        let began = std::time::Instant::now();
        // A read that is late goes upstream instead, which does no harm.
        until("the vetting", async || {
            answer(&admin, vetted).await != "0" || began.elapsed().as_secs() > 1
        })
        .await;
        run(&admin, "REVOKE readers FROM guest").await;
        run(&locker, "COMMIT").await;
    };
    tokio::join!(answer(&guest, READ), revoke);
    // The documented bound, which holds however slow the machine is.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    pair.expect_cached(&app, READ, "7").await;
    assert_eq!(answer(&guest, READ).await, "42501");
}

#[tokio::test]
async fn uncached_queries_are_shown_only_to_roles_that_could_have_sent_them() {
    let pair = Pair::start(1).await;
    let (app, admin) = (pair.through(0, "app").await, pair.through(0, "postgres").await);
    run(&app, "CREATE TABLE t (id int PRIMARY KEY, n int)").await;
    run(&admin, "SELECT 'hidden' AS hidden, n FROM t").await;
    run(&app, "SELECT n AS mine FROM t").await;
    let shown = answer(&app, "SHOW UNCACHED QUERIES").await;
    assert!(shown.contains("mine") && !shown.contains("hidden"), "{shown}");
    let shown = answer(&admin, "SHOW UNCACHED QUERIES").await;
    assert!(shown.contains("mine") && shown.contains("hidden"), "{shown}");
}

#[tokio::test]
async fn a_query_that_is_sent_with_its_begin_is_suggested_before_any_cache_exists() {
    let pair = Pair::start(1).await;
    let app = pair.through(0, "app").await;
    run(&app, "CREATE TABLE t (id int PRIMARY KEY, n int)").await;
    // As in JDBC, the query does not wait for the reply to `BEGIN`.
    tokio::join!(run(&app, "BEGIN"), run(&app, "SELECT n AS earliest FROM t"));
    run(&app, "COMMIT").await;
    let shown = answer(&app, "SHOW UNCACHED QUERIES").await;
    assert!(shown.contains("earliest"), "{shown}");
}

#[tokio::test]
async fn a_node_does_not_decide_by_itself_that_postgresql_is_gone() {
    let pair = Pair::start(3).await;
    let client = pair.through(0, "app").await;
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7)";
    run(&client, &format!("{table}; CREATE CACHE c AS {READ}")).await;
    pair.expect_cached(&client, READ, "7").await;
    // For all that it knows, the others go on with PostgreSQL, and acknowledge a REVOKE.
    let signal = |signal| (1..3).for_each(|node| pair.cluster.signal(node, signal));
    signal(Signal::STOP);
    pair.postgres.stop();
    // Beyond the documented bound, which holds however slow the machine is.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    let late = answer(&client, READ).await;
    signal(Signal::CONT);
    assert_ne!(late, "7");
}

#[tokio::test]
async fn a_right_ends_in_an_open_transaction_too() {
    let pair = Pair::start(1).await;
    let owner = pair.through(0, "app").await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7);
        CREATE ROLE guest LOGIN; CREATE CACHE c AS SELECT n FROM t WHERE id = $1";
    run(&owner, setup).await;
    // A read that is sent upstream would lock the table, and PostgreSQL might then miss the change too.
    until("a transaction whose read a cache answers", async || {
        run(&owner, "GRANT SELECT ON t TO guest").await;
        let guest = pair.through(0, "guest").await;
        pair.expect_cached(&guest, READ, "7").await;
        run(&guest, "BEGIN").await;
        run(&guest, "SELECT 1").await;
        let before = pair.cached_reads(0);
        assert_eq!(answer(&guest, READ).await, "7");
        if pair.cached_reads(0) == before {
            return false;
        }
        run(&owner, "REVOKE SELECT ON t FROM guest").await;
        assert_eq!(answer(&guest, READ).await, "42501");
        true
    })
    .await;
}

#[tokio::test]
async fn most_nodes_do_not_decide_that_postgresql_is_gone_while_one_is_silent() {
    let pair = Pair::start(3).await;
    let client = pair.through(0, "app").await;
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7)";
    run(&client, &format!("{table}; CREATE CACHE c AS {READ}")).await;
    // For all that they know, it goes on with PostgreSQL, and acknowledges commits.
    pair.cluster.signal(2, Signal::STOP);
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    pair.expect_cached(&client, READ, "7").await;
    pair.postgres.stop();
    // Beyond the documented bound, which holds however slow the machine is.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    let late = answer(&client, READ).await;
    pair.cluster.signal(2, Signal::CONT);
    assert_ne!(late, "7");
}
