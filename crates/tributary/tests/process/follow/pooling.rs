//! Sessions that share backends mean what they would with one each.
//!
//! Most of these use SCRAM, so that a node cannot open a backend by itself, and sessions have to share.

use futures::future::join_all;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls};

use super::{Pair, answer, run, until};
use crate::cluster::{connect, succeed};
use crate::raw::{Raw, encode};

const SCHEMA: &str = "CREATE TABLE t (id serial PRIMARY KEY, n int); INSERT INTO t (n) VALUES (0);
    CREATE ROLE clerk ROLE app; GRANT SELECT ON t TO clerk";

impl Pair {
    async fn pooled(nodes: usize, size: &str) -> Pair {
        let pair = Pair::start_with(nodes, &["--pool", size, "--auto-cache", "on"]).await;
        run(&pair.direct("app").await, SCHEMA).await;
        pair
    }

    async fn with_passwords(self) -> Pair {
        self.postgres.write("pg_hba.conf", "host all app all md5\nhost all all all trust");
        run(&self.direct("postgres").await, "SELECT pg_reload_conf()").await;
        until("a password to be needed", async || {
            connect(&self.upstream_url("app")).await.is_err()
        })
        .await;
        self
    }

    async fn log_in(&self) -> Result<Client, tokio_postgres::Error> {
        connect(&format!("postgres://app:app%20secret@127.0.0.1:{}/app", self.cluster.port(0)))
            .await
    }

    /// Returns once they have been left with so many `backends`.
    async fn sharing<const N: usize>(&self, backends: u64) -> [Client; N] {
        let clients = join_all((0..N).map(async |_| self.log_in().await.unwrap())).await;
        self.until_pool_has("backends", backends).await;
        clients.try_into().unwrap()
    }

    fn pool(&self, name: &str) -> u64 {
        let (page, name) = (self.metrics(0), format!("tributary_pool_{name} "));
        page.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok()).unwrap()
    }

    async fn until_pool_has(&self, name: &str, count: u64) {
        until(&format!("{count} {name}"), async || self.pool(name) == count).await;
    }

    async fn as_owner(&self, sql: &str) {
        run(&self.direct("postgres").await, &format!("SET ROLE app; {sql}")).await;
    }
}

#[tokio::test]
async fn settings_go_with_their_session_however_they_were_made() {
    const SHOW: &str =
        "SELECT current_user, current_setting('work_mem'), current_setting('TimeZone'),
        current_setting('app.tenant')";
    let pair = Pair::pooled(1, "1").await.with_passwords().await;
    let [one, other] = pair.sharing(1).await;
    // A setting that one lacks would keep the two apart.
    drop(one);
    run(&other, "SET app.tenant = 'other'").await;
    let one = pair.log_in().await.unwrap();
    run(&one, "SET app.tenant = ''").await;
    pair.until_pool_has("backends", 1).await;
    let check = async |expected: &str| {
        let before = pair.pool("handovers_total");
        assert_eq!(answer(&other, SHOW).await, "app|4MB|UTC|other");
        assert_eq!(answer(&one, SHOW).await, expected);
        assert!(pair.pool("handovers_total") >= before + 2);
    };
    run(&one, "SET work_mem = '7MB'; SET TIME ZONE 'Asia/Tokyo'; SET ROLE clerk").await;
    check("clerk|7MB|Asia/Tokyo|").await;
    run(&one, "BEGIN; SET work_mem = '9MB'; ROLLBACK; RESET ROLE; RESET timezone").await;
    check("app|7MB|UTC|").await;
    one.execute("SELECT set_config($2, $1, false)", &[&"it's é\\", &"app.tenant"]).await.unwrap();
    check("app|7MB|UTC|it's é\\").await;
    run(&one, "DISCARD ALL").await;
    check("app|4MB|UTC|").await;

    // The node is told of none of this code, and no statement shows what it does.
    for (code, sql, expected) in [
        (
            "CREATE FUNCTION inner_most(size text) RETURNS text LANGUAGE sql
                AS $$ SELECT set_config('work_mem', size, false) $$;
             CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN inner_most('5MB'); END $$",
            "SELECT f()",
            "app|5MB|UTC|",
        ),
        (
            "CREATE FUNCTION g() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET app.tenant = 'g'; RETURN NULL; END $$;
             CREATE TRIGGER g AFTER UPDATE ON t EXECUTE FUNCTION g()",
            "UPDATE t SET n = 1",
            "app|5MB|UTC|g",
        ),
        ("CREATE VIEW v AS SELECT inner_most('6MB')", "SELECT * FROM v", "app|6MB|UTC|g"),
    ] {
        pair.as_owner(code).await;
        run(&one, sql).await;
        check(expected).await;
    }

    // Nor need that code still be there when the session moves.
    run(&one, "SELECT f()").await;
    pair.as_owner("DROP FUNCTION f, inner_most CASCADE").await;
    check("app|5MB|UTC|g").await;
    let passing = "CREATE FUNCTION h() RETURNS void LANGUAGE sql AS $$ SET work_mem = '3MB' $$";
    pair.as_owner(passing).await;
    run(&one, "SELECT h(), pg_sleep(0.1)").await;
    pair.as_owner("DROP FUNCTION h").await;
    check("app|3MB|UTC|g").await;

    run(&one, "SET work_mem = '6MB'; SET ROLE clerk").await;
    check("clerk|6MB|UTC|g").await;
    pair.as_owner("REVOKE ALL ON t FROM clerk; DROP ROLE clerk").await;
    assert_eq!(answer(&other, SHOW).await, "app|4MB|UTC|other");
    assert_eq!(answer(&one, SHOW).await, "22023");
    assert_eq!(answer(&other, SHOW).await, "app|4MB|UTC|other");
}

#[tokio::test]
async fn a_custom_setting_stays_null_for_a_session_that_has_not_made_it() {
    const SHOW: &str = "SELECT current_setting('app.tenant', true), random() < 2";
    let pair = Pair::pooled(1, "1").await;
    let [one, other] = pair.sharing(1).await;
    one.execute("SELECT set_config($1, 'one', false)", &[&"app.tenant"]).await.unwrap();
    for _ in 0..3 {
        assert_eq!(answer(&other, SHOW).await, "NULL|t");
        assert_eq!(answer(&one, SHOW).await, "one|t");
    }
}

#[tokio::test]
async fn what_cannot_be_moved_pins_its_session() {
    let pair = Pair::pooled(1, "1").await.with_passwords().await;
    let code = "CREATE FUNCTION lock() RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_lock(1)';
        CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'";
    pair.as_owner(code).await;
    for (sql, question, own, others) in [
        ("LISTEN news", "SELECT pg_listening_channels()", "news", ""),
        ("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)", "t", "f"),
        ("SELECT lock()", "SELECT pg_advisory_unlock(1)", "t", "f"),
        ("CREATE TEMP TABLE mine AS SELECT 1", "TABLE mine", "1", "42P01"),
        ("EXPLAIN ANALYZE CREATE TEMP TABLE mine AS SELECT 1", "TABLE mine", "1", "42P01"),
        (r#"SET U&"\0061".d = 1"#, "SHOW a.d", "1", "42704"),
        ("DECLARE c CURSOR WITH HOLD FOR SELECT 1", "FETCH c", "1", "34000"),
        ("PREPARE p AS SELECT 1", "EXECUTE p", "1", "26000"),
        ("SELECT run('SET a.b = 1')", "SHOW a.b", "1", "42704"),
        ("SELECT set_config('a.' || 'c', '1', false)", "SHOW a.c", "1", "42704"),
        (
            "INSERT INTO t (n) VALUES (0); SELECT lastval()",
            "SELECT currval('t_id_seq')",
            "2",
            "55000",
        ),
    ] {
        let one = pair.log_in().await.unwrap();
        run(&one, sql).await;
        let [busy, other] = pair.sharing(2).await;
        run(&busy, "BEGIN; LOCK t").await;
        let (said, ()) = tokio::join!(answer(&other, question), async {
            pair.until_pool_has("pinned", 1).await;
            run(&busy, "COMMIT").await;
        });
        assert_eq!([answer(&one, question).await, said], [own, others], "{sql}");
        drop((one, busy, other));
        pair.until_pool_has("backends", 0).await;
    }
}

#[tokio::test]
async fn prepared_statements_are_answered_as_by_a_backend_of_their_own() {
    let pair = Pair::pooled(1, "1").await;
    let ports = [pair.cluster.port(0), pair.postgres.port()];
    let mut sessions = [(); 2].map(|()| ports.map(|port| Raw::start(port, "app")));
    pair.until_pool_has("backends", 1).await;
    let rounds: &[&[&str]] = &[
        &["Parse s | SELECT WHO + $1 FROM t", "Parse same | SELECT n FROM t", "Sync"],
        &["Bind | s | 10", "Execute", "Bind | same", "Execute", "Bind | s | 20", "Execute", "Sync"],
        &["Describe S | s", "Sync"],
        &["Parse s | SELECT 0", "Sync"],
        &["Run SELECT 1 / 0", "Bind | s | 10", "Execute", "Sync"],
        &["Close P", "Bind | s | 10", "Execute", "Close S | same", "Sync"],
        &[
            "Parse same | UPDATE t SET n = 0 RETURNING WHO",
            "Parse | UPDATE t SET n = $1 RETURNING WHO",
            "Describe S",
            "Sync",
        ],
        &["Bind | | 0", "Execute", "Bind | same", "Execute", "Sync"],
        &["Query DEALLOCATE same"],
        &["Query DEALLOCATE same"],
        &["Describe S", "Sync"],
        &[
            "Parse a | SELECT WHO",
            "Parse b | SELECT 1",
            "Parse c | COPY (SELECT WHO) TO STDOUT",
            "Sync",
        ],
        &["Query DEALLOCATE a; DEALLOCATE b"],
        &["Bind | c", "Execute", "Bind | s | 1", "Execute", "Sync"],
        &["Query DEALLOCATE ALL"],
        &["Parse s | SELECT WHO - $1", "Sync"],
        &["Query EXECUTE s (5)"],
    ];
    for lines in rounds {
        for (who, both) in sessions.iter_mut().enumerate() {
            let lines = Vec::from_iter(lines.iter().map(|it| it.replace("WHO", &who.to_string())));
            let [ours, theirs] = both.each_mut().map(|raw| {
                raw.send(&Vec::from_iter(lines.iter().flat_map(|line| encode(line))));
                raw.read_through("Z")
            });
            assert_eq!(ours, theirs, "{lines:?}");
        }
    }
    assert!(pair.pool("handovers_total") > 0);
}

#[tokio::test]
async fn a_cancellation_reaches_only_its_own_session_and_no_wait_is_endless() {
    let pair = Pair::pooled(2, "1").await.with_passwords().await;
    let ([one, other], admin) = (pair.sharing(1).await, pair.direct("postgres").await);
    let cancel = async |client: &Client| {
        let node = tokio::net::TcpStream::connect(("127.0.0.1", pair.cluster.port(1))).await;
        client.cancel_token().cancel_query_raw(node.unwrap(), NoTls).await.unwrap();
    };
    let sleepers = async || {
        answer(&admin, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'").await
    };
    for (sleeper, waiter) in [(&one, &other), (&other, &one)] {
        let (slept, ()) = tokio::join!(answer(sleeper, "SELECT 1; SELECT pg_sleep(600)"), async {
            until("a sleeper", async || sleepers().await == "1").await;
            let (waited, ()) = tokio::join!(answer(waiter, "UPDATE t SET n = 1"), async {
                pair.until_pool_has("waiting", 1).await;
                cancel(waiter).await;
            });
            assert_eq!([waited, sleepers().await], ["57014", "1"]);
            cancel(sleeper).await;
        });
        assert_eq!(slept, "57014");
    }
    run(&other, "SET statement_timeout = '2s'").await;
    run(&one, "BEGIN; LOCK t IN ACCESS SHARE MODE").await;
    assert_eq!(answer(&other, "UPDATE t SET n = 1").await, "57014");
    run(&one, "COMMIT").await;
    run(&other, "RESET statement_timeout; SET tributary.pool_timeout = '1s'").await;
    run(&one, "BEGIN; LOCK t").await;
    assert_eq!(answer(&other, "UPDATE t SET n = 1").await, "53300");
    assert_eq!(answer(&one, "SELECT n FROM t").await, "0");
}

#[tokio::test]
async fn a_parked_session_outlives_others_and_its_password_but_not_postgresql() {
    const COUNT: &str = "UPDATE t SET n = n + 1 RETURNING n";
    let pair = Pair::pooled(1, "1").await.with_passwords().await;
    let [parked, leaver, listener] = pair.sharing(1).await;
    pair.as_owner("ALTER ROLE app PASSWORD 'another'").await;
    assert_eq!(pair.log_in().await.unwrap_err().code(), Some(&SqlState::INVALID_PASSWORD));
    run(&leaver, "BEGIN; UPDATE t SET n = 100").await;
    drop(leaver);
    assert_eq!(answer(&parked, COUNT).await, "1");
    run(&listener, "LISTEN news; SELECT pg_advisory_lock(1)").await;
    drop(listener);
    let left = "SELECT count(*), pg_advisory_unlock(1) FROM pg_listening_channels()";
    assert_eq!(answer(&parked, left).await, "0|f");

    // A later login gets the role's new defaults, and an earlier one keeps the old.
    pair.as_owner("ALTER ROLE app PASSWORD 'app secret'; ALTER ROLE app SET work_mem = '8MB'")
        .await;
    let [later, last] = pair.sharing(2).await;
    for (client, expected) in [(&later, "8MB"), (&parked, "4MB"), (&last, "8MB")] {
        assert_eq!(answer(client, "SHOW work_mem").await, expected);
    }

    pair.postgres.stop();
    pair.postgres.resume();
    assert_eq!(answer(&later, COUNT).await, "08006");
    assert_eq!(answer(&pair.log_in().await.unwrap(), COUNT).await, "2");
}

#[tokio::test]
async fn a_backend_that_dies_is_replaced_if_the_node_can_log_in() {
    let pair = Pair::pooled(1, "1").await;
    let [parked, victim] = pair.sharing(1).await;
    run(&parked, "SET work_mem = '7MB'").await;
    assert_eq!(answer(&victim, "SELECT pg_terminate_backend(pg_backend_pid())").await, "57P01");
    assert_eq!(answer(&parked, "SHOW work_mem").await, "7MB");
}

#[tokio::test]
async fn by_default_clients_share_only_once_postgresql_is_nearly_full() {
    let pair = Pair::prepare(1, "").await;
    succeed(pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]));
    pair.as_owner(SCHEMA).await;
    let pair = pair.with_passwords().await;
    let few: [Client; 80] = pair.sharing(80).await;
    join_all(few.iter().map(|client| run(client, "BEGIN; LOCK t IN ACCESS SHARE MODE"))).await;
    join_all(few.iter().map(|client| run(client, "COMMIT"))).await;
    assert_eq!(pair.pool("handovers_total"), 0);

    let more = join_all((0..120).map(async |_| pair.log_in().await.unwrap())).await;
    let work = async |(at, client): (usize, &Client)| {
        run(client, &format!("SET lock_timeout = '{}s'", 601 + 60 * at)).await;
        run(client, "BEGIN").await;
        run(client, "INSERT INTO t (n) VALUES (1)").await;
        run(client, "COMMIT").await;
        assert_eq!(answer(client, "SHOW lock_timeout").await, format!("{}s", 601 + 60 * at));
    };
    join_all(few.iter().chain(&more).enumerate().map(work)).await;
    assert_eq!(answer(&few[0], "SELECT sum(n) FROM t").await, "200");
}
