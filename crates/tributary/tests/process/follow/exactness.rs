//! A cache answers only as PostgreSQL would, and otherwise `EXPLAIN` says why not.

use super::operations::{READ, TABLE};
use super::{Pair, answer, run};
use crate::cluster::succeed;

#[tokio::test]
async fn values_of_every_kind_are_copied_and_streamed() {
    const ALL: &str = "SELECT * FROM t ORDER BY id";
    const VALUES: &str =
        "true, -32768, 1.5e-7, 'NaN', 12.50, E'tab\\t \\\\ \\n é', 'ab', '\\x00ff',
        '0044-03-15 BC', '24:00', 'infinity', '2024-03-10 02:30+05:45', '1 year -2 days 3 s',
        gen_random_uuid(), '{\"b\": 1,  \"a\": 2}', '{\"b\": 1.10, \"aa\": [null]}', '{1,NULL}',
        '{\"a b\",\"\"}', 'sad', '10.0.0.1', 'fat cats', 7";
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    let tables = "CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE DOMAIN score AS int;
        CREATE TABLE t (id int PRIMARY KEY, a bool, b int2, c real, d float8, e numeric(6, 2), f text,
            g char(4), h bytea, i date, j time, k timestamp, l timestamptz, m interval, n uuid, o json,
            p jsonb, q int[], r text[], s mood, u inet, v tsvector, w score, large text);
        ALTER TABLE t ALTER large SET STORAGE EXTERNAL";
    run(&client, tables).await;
    let insert = |id| {
        format!(
            "INSERT INTO t VALUES ({id}, {VALUES}, repeat('z', 9000)); INSERT INTO t VALUES (-{id})"
        )
    };
    run(&client, &format!("{}; CREATE CACHE everything AS {ALL}", insert(1))).await;
    pair.agree(&client, ALL).await;
    // The large value is not sent again, even when its row moves.
    for write in [
        &insert(2),
        "UPDATE t SET b = 1",
        "UPDATE t SET id = 3 WHERE id = 1",
        "DELETE FROM t WHERE id = -2",
    ] {
        run(&client, write).await;
        pair.agree(&client, ALL).await;
    }

    let direct = pair.direct("app").await;
    let columns = async |client: &tokio_postgres::Client| {
        let rows = client
            .query_typed("SELECT id, g, s, w, id + 1 FROM t WHERE s = 'sad'", &[])
            .await
            .unwrap();
        format!("{:?}", rows[0].columns())
    };
    run(&client, "CREATE CACHE moods AS SELECT id, g, s, w, id + 1 FROM t WHERE s = $1").await;
    pair.agree(&client, "SELECT id, g, s, w, id + 1 FROM t WHERE s = 'ok'").await;
    assert_eq!(columns(&client).await, columns(&direct).await);
    assert_eq!(answer(&client, "SELECT id, g, s, w, id + 1 FROM t WHERE s = 'no'").await, "22P02");

    run(&client, "SET TimeZone = 'Asia/Tokyo'").await;
    run(&direct, "SET TimeZone = 'Asia/Tokyo'").await;
    pair.expect_cached(&client, ALL, &answer(&direct, ALL).await).await;
    for (setting, value) in [
        ("DateStyle", "German"),
        ("IntervalStyle", "iso_8601"),
        ("bytea_output", "escape"),
        ("extra_float_digits", "0"),
    ] {
        let set = format!("RESET ALL; SELECT set_config('{setting}', '{value}', false)");
        tokio::join!(run(&client, &set), run(&direct, &set));
        pair.expect_relayed(&client, ALL, &answer(&direct, ALL).await, setting).await;
    }

    // Only the caches that read the column go.
    tokio::join!(
        run(&client, "RESET ALL; UPDATE t SET q = '{{1},{2}}'"),
        run(&direct, "RESET ALL")
    );
    pair.agree(&client, "SELECT id, g, s, w, id + 1 FROM t WHERE s = 'ok'").await;
    pair.expect_relayed(&client, ALL, &answer(&direct, ALL).await, "column q has a value").await;
}

#[tokio::test]
async fn an_enum_keeps_its_order_as_it_gains_labels() {
    const SORTED: &str =
        "SELECT id, m FROM t WHERE m > 'sad'::public.mood OR id > 2 ORDER BY m DESC, id";
    const BOUNDED: &str = "SELECT max(m), count(*) FROM t WHERE m <= $1";
    let pair = Pair::start(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    let tables = "CREATE TYPE mood AS ENUM ('sad', 'ok', 'glad'); CREATE TABLE t (id int PRIMARY KEY, m mood);
        INSERT INTO t VALUES (0, 'sad'), (1, 'glad'), (2, 'ok')";
    run(
        &client,
        &format!("{tables}; CREATE CACHE sorted AS {SORTED}; CREATE CACHE bounded AS {BOUNDED}"),
    )
    .await;
    // So many in one place make PostgreSQL number all the labels anew.
    let crowd = (0..30).map(|n| format!("ALTER TYPE mood ADD VALUE 'm{n}' AFTER 'ok';"));
    let changes = [
        ("ALTER TYPE mood ADD VALUE 'low' BEFORE 'sad'; ALTER TYPE mood ADD VALUE 'lower' BEFORE 'low'".into(), "lower"),
        ("ALTER TYPE mood ADD VALUE 'fine' AFTER 'sad'".into(), "fine"),
        (crowd.collect::<String>(), "m7"),
    ];
    for ((change, label), id) in changes.into_iter().zip(3..) {
        pair.agree(&client, SORTED).await;
        run(&direct, &change).await;
        run(&client, &format!("INSERT INTO t VALUES ({id}, '{label}')")).await;
        pair.agree(&client, SORTED).await;
        pair.agree(&client, &BOUNDED.replace("$1", &format!("'{label}'"))).await;
    }
    let described = async |client: &tokio_postgres::Client| {
        let statement = client.prepare(BOUNDED).await.unwrap();
        format!("{:?} {:?}", statement.params(), statement.columns())
    };
    assert_eq!(described(&client).await, described(&direct).await);
}

#[tokio::test]
async fn a_type_with_meanings_of_its_own_goes_upstream() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    let tables = "CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE DOMAIN score AS int;
        CREATE TABLE t (id int PRIMARY KEY, m mood, s score); INSERT INTO t VALUES (1, 'ok', 7)";
    run(&client, tables).await;
    let cases = [
        (
            "SELECT m::text FROM t",
            "FUNCTION f(mood) RETURNS text RETURN 'mine'; CREATE CAST (mood AS text) WITH FUNCTION f",
            ["ok", "mine"],
        ),
        (
            "SELECT count(*) FROM t WHERE m > 'sad'",
            "FUNCTION f(mood, mood) RETURNS bool RETURN false;
             CREATE OPERATOR > (FUNCTION = f, LEFTARG = mood, RIGHTARG = mood)",
            ["1", "0"],
        ),
        (
            "SELECT s + s FROM t",
            "FUNCTION f(score, score) RETURNS int RETURN 0;
             CREATE OPERATOR + (FUNCTION = f, LEFTARG = score, RIGHTARG = score)",
            ["14", "0"],
        ),
        (
            "SELECT to_json(m) FROM t",
            "FUNCTION to_json(mood) RETURNS json RETURN '1'::json",
            ["\"ok\"", "1"],
        ),
        ("SELECT abs(s) FROM t", "FUNCTION abs(score) RETURNS int RETURN 0", ["7", "0"]),
    ];
    for (number, (sql, meaning, [before, after])) in cases.into_iter().enumerate() {
        run(&client, &format!("CREATE CACHE c{number} AS {sql}")).await;
        pair.expect_cached(&client, sql, before).await;
        run(&client, &format!("CREATE {meaning}")).await;
        assert_eq!(answer(&client, sql).await, after);
        pair.expect_relayed(&client, sql, after, "of its own").await;
        run(&client, "DROP FUNCTION IF EXISTS f CASCADE").await;
    }
}

#[tokio::test]
async fn built_in_types_with_meanings_of_the_databases_own_go_upstream() {
    const PLAIN: &str = "SELECT id FROM t WHERE id = 1";
    let pair = Pair::start(1).await;
    let (client, admin) = (pair.through(0, "app").await, pair.through(0, "postgres").await);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, v varchar); INSERT INTO t VALUES (1, 'a');
        CREATE CACHE plain AS SELECT id FROM t WHERE id = $1";
    run(&client, setup).await;
    let cases = [
        (
            "SELECT v || v FROM t",
            "FUNCTION f(varchar, varchar) RETURNS text RETURN 'mine';
             CREATE OPERATOR || (FUNCTION = f, LEFTARG = varchar, RIGHTARG = varchar)",
            ["aa", "mine", "an operator || of its own"],
        ),
        (
            "SELECT count(*) FROM t WHERE v IN (v)",
            "FUNCTION f(varchar, varchar) RETURNS bool RETURN false;
             CREATE OPERATOR = (FUNCTION = f, LEFTARG = varchar, RIGHTARG = varchar)",
            ["1", "0", "an operator = of its own"],
        ),
        (
            "SELECT id::text FROM t",
            "FUNCTION f(int) RETURNS text RETURN 'mine'; CREATE CAST (int AS text) WITH FUNCTION f",
            ["1", "mine", "a cast of its own from integer to text"],
        ),
    ];
    for (number, (sql, meaning, [before, after, reason])) in cases.into_iter().enumerate() {
        run(&client, &format!("CREATE CACHE c{number} AS {sql}")).await;
        pair.expect_cached(&client, sql, before).await;
        run(&admin, &format!("CREATE {meaning}")).await;
        pair.expect_relayed(&client, sql, after, reason).await;
        run(&admin, "DROP FUNCTION f CASCADE").await;
        pair.expect_cached(&client, sql, before).await;
    }

    // The cache itself is sound here. Only the way in which a query finds its argument is not.
    let arguments = [
        (
            "SELECT id FROM t WHERE id = 2::int2 % 1::int8 + 1",
            "CREATE FUNCTION f(int2, int8) RETURNS int8 RETURN 5;
             CREATE OPERATOR % (FUNCTION = f, LEFTARG = int2, RIGHTARG = int8)",
        ),
        (
            "SELECT id FROM t WHERE id = length /* of */ ('a'::varchar)",
            "ALTER FUNCTION g RENAME TO length",
        ),
    ];
    run(&client, "CREATE FUNCTION g(varchar) RETURNS int RETURN 5").await;
    for (sql, meaning) in arguments {
        assert_eq!(answer(&client, sql).await, "1");
        run(&client, meaning).await;
        pair.expect_relayed(&client, sql, "", "of its own").await;
        pair.expect_cached(&client, PLAIN, "1").await;
    }
    run(&admin, "CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION pg_trgm").await;
    pair.expect_cached(&client, PLAIN, "1").await;
}

#[tokio::test]
async fn a_built_in_that_a_superuser_has_altered_is_not_run_by_a_cache() {
    let cases = [
        (
            "SELECT abs(n) FROM t",
            "CREATE OR REPLACE FUNCTION pg_catalog.abs(int) RETURNS int RETURN 42",
            ["7", "42", "function abs(integer)"],
        ),
        (
            "SELECT n % 4 FROM t",
            "UPDATE pg_operator SET oprcode = 'int4pl'::regproc WHERE oid = '%(int,int)'::regoperator",
            ["3", "11", "operator %(integer,integer)"],
        ),
        (
            "SELECT max(n) FROM t",
            "CREATE OR REPLACE AGGREGATE pg_catalog.max(int) (SFUNC = int4pl, STYPE = int, INITCOND = 1)",
            ["7", "8", "function max(integer)"],
        ),
    ];
    let check = async |(sql, change, [before, after, reason]): (&str, &str, [&str; 3])| {
        let pair = Pair::start(1).await;
        let (client, admin) = (pair.through(0, "app").await, pair.through(0, "postgres").await);
        run(&client, "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (7)").await;
        run(&client, &format!("CREATE CACHE c AS {sql}")).await;
        pair.expect_cached(&client, sql, before).await;
        run(&admin, change).await;
        pair.expect_relayed(&client, sql, after, &format!("{reason} has been altered")).await;
    };
    for case in cases {
        check(case).await;
    }
}

#[tokio::test]
async fn what_cannot_be_exact_goes_upstream() {
    let pair = Pair::prepare(1, "LOCALE_PROVIDER icu ICU_LOCALE 'en'").await;
    succeed(pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]));
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    let tables = "CREATE TYPE size AS ENUM ('small', 'large');
        CREATE TABLE t (id int PRIMARY KEY, name text, code text COLLATE \"C\", s size, ip inet, net cidr, at point,
            twice int GENERATED ALWAYS AS (id * 2) STORED);
        INSERT INTO t VALUES (1, 'a', 'a', 'small', '10.0.0.1', '10.0.0.0/8', '(1,1)'), (2, 'É', 'B', 'large', NULL, NULL, NULL), (3, 'B', 'é', NULL, NULL, NULL, NULL);
        CREATE TABLE heap (n int); INSERT INTO heap VALUES (1);
        CREATE TABLE secret (id int PRIMARY KEY); ALTER TABLE secret ENABLE ROW LEVEL SECURITY;
        CREATE UNLOGGED TABLE scratch (id int PRIMARY KEY);
        CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child () INHERITS (parent); INSERT INTO child VALUES (1);
        CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY HASH (id); CREATE VIEW v AS SELECT id FROM t";
    run(&client, tables).await;
    let relayed = [
        ("SELECT name FROM t ORDER BY name COLLATE \"C\"", "collation"),
        ("SELECT name FROM t ORDER BY name::text || ''", "collation"),
        ("SELECT max(name) FROM t", "collation"),
        ("SELECT id FROM t ORDER BY ARRAY[name] || name", "collation"),
        ("SELECT id FROM t WHERE name < 'b' ORDER BY id", "collation"),
        ("SELECT id FROM (SELECT id, name || '' AS n FROM t) s ORDER BY n LIMIT 2", "collation"),
        ("SELECT CASE WHEN code ILIKE 'a%' THEN 'a' ELSE 'B' END FROM t ORDER BY 1", "collation"),
        ("SELECT upper(CASE WHEN code ~ 'a' THEN 'é' END) FROM t WHERE id = 1", "case"),
        ("SELECT lower(name) FROM t WHERE id = 2", "case"),
        ("SELECT id FROM t WHERE name ILIKE 'é'", "case"),
        ("SELECT rank() OVER (ORDER BY name) FROM t WHERE id = 1", "collation"),
        ("SELECT lag(net) OVER (ORDER BY id) FROM t WHERE id = 1", "cidr"),
        (
            "WITH RECURSIVE r AS (SELECT 1 AS n, 'a' AS a UNION ALL
             SELECT n + 1, name FROM r JOIN t ON id = n WHERE a < 'b') SELECT max(n) FROM r",
            "collation",
        ),
        ("SELECT array_agg(s ORDER BY id) FROM t", "enum"),
        ("SELECT net::text FROM t WHERE id = 1", "cidr"),
        ("SELECT json_agg(net) FROM t WHERE id = 1", "cidr"),
        ("SELECT row_to_json(t) FROM t WHERE id = 1", "cidr"),
        ("SELECT at FROM t WHERE id = 1", "point"),
        ("SELECT count(*) FROM t WHERE at IS NULL", "point"),
        ("SELECT twice FROM t WHERE id = 1", "generated"),
        ("SELECT n FROM heap", "no primary key"),
        ("SELECT id FROM secret", "row security"),
        ("SELECT id FROM scratch", "unlogged"),
        ("SELECT id FROM parent", "inherit"),
        ("SELECT id FROM parts", "partitioned"),
        ("SELECT count(*) FROM v", "view"),
    ];
    let cached = [
        "SELECT name, ip, net, s FROM t ORDER BY code",
        "SELECT ip::text FROM t WHERE ip << '10.0.0.0/8' ORDER BY t.ip",
        "SELECT json_agg(r) FROM (SELECT id, name, s, ip FROM t ORDER BY id) r",
        "SELECT jsonb_object_agg(name, s) FROM t",
        "SELECT id FROM t ORDER BY s",
        "SELECT id FROM t ORDER BY ARRAY[-id] || id",
        "SELECT name FROM t ORDER BY name",
        "SELECT id, s, count(*) OVER () FROM t ORDER BY id LIMIT 2",
        "SELECT id, lag(name) OVER w, rank() OVER w FROM t WINDOW w AS (ORDER BY code) ORDER BY id",
        "WITH RECURSIVE r AS (SELECT id, name FROM t WHERE id = 1 UNION
         SELECT t.id, t.name FROM r JOIN t ON t.id = r.id % 2 + 1) SELECT * FROM r ORDER BY id",
        "SELECT id FROM t WHERE name = 'É'",
        "SELECT id FROM t WHERE name LIKE 'B%'",
    ];
    for (number, sql) in relayed.iter().map(|(sql, _)| sql).chain(&cached).enumerate() {
        run(&client, &format!("CREATE CACHE c{number} AS {sql}")).await;
    }
    for sql in cached {
        pair.agree(&client, sql).await;
    }
    for (sql, reason) in relayed {
        pair.expect_relayed(&client, sql, &answer(&direct, sql).await, reason).await;
    }
    // A table without a key was not published, so the app can still update it.
    run(&client, "UPDATE heap SET n = 2; ALTER TABLE heap ADD PRIMARY KEY (n)").await;
    pair.expect_cached(&client, "SELECT n FROM heap", "2").await;

    let length = "SELECT length(name::varchar) FROM t WHERE id = 1";
    run(&client, &format!("CREATE CACHE lengths AS {length}")).await;
    pair.expect_cached(&client, length, "1").await;
    run(&client, "CREATE FUNCTION length(varchar) RETURNS int LANGUAGE sql AS 'SELECT 42'").await;
    pair.expect_relayed(&client, length, "42", "a function length of its own").await;

    run(&client, "CREATE CACHE named AS SELECT id FROM t WHERE name = $1").await;
    pair.expect_relayed(&client, "SELECT id FROM t WHERE name = upper('é')", "2", "case").await;
    assert_eq!(answer(&client, "CREATE CACHE bad AS SELECT nothing FROM t").await, "42703");
    assert_eq!(answer(&client, "CREATE CACHE bad AS SELECT now() FROM t").await, "0A000");
    assert_eq!(answer(&client, "CREATE CACHE named AS SELECT id FROM t").await, "42710");

    run(&client, "SELECT id FROM child WHERE id = 1; SELECT 1").await;
    run(&client, "SELECT code FROM t WHERE id = 3").await;
    let suggested = client.query("SHOW UNCACHED QUERIES", &[]).await.unwrap();
    let mut suggested = suggested.iter().map(|row| row.get::<_, &str>("suggestion"));
    run(
        &client,
        suggested.find(|it| it.starts_with("CREATE") && it.contains("select code")).unwrap(),
    )
    .await;
    pair.expect_cached(&client, "SELECT code FROM t WHERE id = 2", "B").await;
}

#[tokio::test]
async fn what_the_binder_takes_for_granted_is_not_taken_for_granted_upstream() {
    let pair = Pair::prepare(1, "LOCALE_PROVIDER icu ICU_LOCALE 'en'").await;
    succeed(pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]));
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    let table = "CREATE TABLE t (id int PRIMARY KEY, tenant text, c text COLLATE \"C\", net cidr, at timestamptz);
        INSERT INTO t VALUES (1, 'public', 'a', '10/8', '2020-01-01 10:00Z'), (2, 'acme', 'B', NULL, '2020-01-01 20:00Z');
        COMMENT ON COLUMN t.id IS 'the key'; CREATE SCHEMA acme;
        CREATE CACHE tenant AS SELECT id FROM t WHERE tenant = $1; CREATE CACHE nets AS SELECT net FROM t WHERE id = $1";
    run(&client, table).await;
    let oid = answer(&direct, "SELECT 't'::regclass::oid").await;
    let queries = [
        "SELECT id FROM t WHERE tenant = current_schema()::text",
        &format!("SELECT col_description({oid}, id) FROM t WHERE id = 1"),
        "SELECT id FROM t WHERE tenant = 'abs'::regproc::text",
        "SELECT net::json FROM t WHERE id = 1",
        "SELECT id FROM t ORDER BY json_build_object('a', c) ->> 'a'",
        "SELECT id FROM t ORDER BY chr(ascii(c))",
        "SELECT lower(left('Éé', ascii(c))) FROM t WHERE id = 1",
        "SELECT lower(repeat('É', cardinality(ARRAY[c]))) FROM t WHERE id = 1",
        "SELECT id FROM t ORDER BY c COLLATE \"default\"",
        "SELECT json_build_object('took', at - '2020-01-01Z') FROM t WHERE id = 1",
        "SELECT concat(at - '2020-01-01Z') FROM t WHERE id = 1",
    ];
    let settings = "SET search_path = acme, public; SET IntervalStyle = iso_8601";
    tokio::join!(run(&client, settings), run(&direct, settings));
    let mut wrong = Vec::new();
    for (number, sql) in queries.into_iter().enumerate() {
        answer(&client, &format!("CREATE CACHE c{number} AS {sql}")).await;
        pair.expect_cached(&client, "SELECT id FROM t WHERE tenant = 'acme'", "2").await;
        wrong.extend((answer(&client, sql).await != answer(&direct, sql).await).then_some(sql));
    }
    assert_eq!(wrong, [""; 0]);
}

#[tokio::test]
async fn a_change_of_settings_is_heeded_as_postgresql_heeds_it() {
    const EARLY: &str = "SELECT count(*) FROM t WHERE at < '2020-01-01 15:00'";
    let pair = Pair::start(1).await;
    let (client, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    let table = "CREATE TABLE t (at timestamptz PRIMARY KEY, b bytea); INSERT INTO t VALUES ('2020-01-01 20:00Z', 'ab');
        CREATE CACHE early AS SELECT count(*) FROM t WHERE at < $1; CREATE CACHE b AS SELECT b FROM t";
    run(&client, table).await;
    let prepared = client.prepare(EARLY).await.unwrap();
    run(&client, "SET TIME ZONE 'America/Los_Angeles'").await;
    for _ in 0..3 {
        pair.expect_cached(&client, EARLY, "1").await;
        assert_eq!(client.query_one(&prepared, &[]).await.unwrap().get::<_, i64>(0), 0);
    }

    pair.expect_cached(&client, "SELECT b FROM t", "\\x6162").await;
    run(&admin, "ALTER SYSTEM SET bytea_output = 'escape'").await;
    run(&admin, "SELECT pg_reload_conf()").await;
    super::until("the reload", async || answer(&client, "SELECT b FROM t").await == "ab").await;
}

/// Which zones differ depends on the machine's rules. Oslo's past and Vancouver's present often do.
#[tokio::test]
async fn a_time_zone_has_postgresqls_rules() {
    const ALL: &str = "SELECT at FROM t ORDER BY at";
    let pair = Pair::start(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    let table = "CREATE TABLE t (at timestamptz PRIMARY KEY);
        INSERT INTO t VALUES ('1900-01-01Z'), ('1960-07-01Z'), ('2026-12-01Z')";
    run(&client, &format!("{table}; CREATE CACHE a AS {ALL}")).await;
    run(&client, "CREATE CACHE b AS SELECT count(*) FROM t WHERE at <= $1").await;
    run(&client, "CREATE CACHE n AS SELECT count(*) FROM t").await;
    let mut wrong = Vec::new();
    for (at, zone) in ["Asia/Tokyo", "Europe/Oslo", "Canada/Pacific"].iter().enumerate() {
        let local = format!("SELECT at AT TIME ZONE '{zone}' FROM t ORDER BY at");
        let given = |time| {
            format!("SELECT count(*) FROM t WHERE at <= timestamp '{time}' AT TIME ZONE '{zone}'")
        };
        run(&client, &format!("CREATE CACHE c{at} AS {local}")).await;
        for session_zone in ["UTC", zone] {
            let set = format!("SET TIME ZONE '{session_zone}'");
            tokio::join!(run(&client, &set), run(&direct, &set));
            pair.agree(&client, "SELECT count(*) FROM t").await;
            for sql in [ALL, &local, &given("1960-07-01 01:30"), &given("2026-11-30 16:30")] {
                if *zone == "Asia/Tokyo" {
                    pair.expect_cached(&client, sql, &answer(&direct, sql).await).await;
                } else if answer(&client, sql).await != answer(&direct, sql).await {
                    wrong.push(format!("in {session_zone}: {sql}"));
                }
            }
        }
    }
    assert_eq!(wrong, [""; 0]);
}

#[tokio::test]
async fn a_built_in_that_was_vouched_for_and_then_renamed_is_not_run_by_a_cache() {
    const READ: &str = "SELECT abs(n) FROM t";
    let pair = Pair::start(1).await;
    let (client, admin) = (pair.through(0, "app").await, pair.through(0, "postgres").await);
    run(
        &client,
        &format!(
            "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (7); CREATE CACHE c AS {READ}"
        ),
    )
    .await;
    run(&admin, "GRANT EXECUTE ON FUNCTION abs(int), int4inc(int) TO PUBLIC").await;
    pair.expect_cached(&client, READ, "7").await;
    run(&admin, "ALTER FUNCTION abs(int) RENAME TO was; ALTER FUNCTION int4inc(int) RENAME TO abs")
        .await;
    pair.expect_relayed(&client, READ, "8", "has been altered").await;
}

#[tokio::test]
async fn a_cast_to_an_enum_is_relayed_where_its_name_means_another_type() {
    const CAST: &str = "SELECT id FROM t WHERE label::mood > 'ok'";
    const PLAIN: &str = "SELECT id FROM t WHERE m > 'ok'";
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    let tables = "CREATE TYPE mood AS ENUM ('ok', 'glad');
        CREATE SCHEMA other; CREATE TYPE other.mood AS ENUM ('glad', 'ok');
        CREATE TABLE t (id int PRIMARY KEY, m mood, label text); INSERT INTO t VALUES (1, 'glad', 'glad')";
    run(&client, &format!("{tables}; CREATE CACHE c AS {CAST}; CREATE CACHE d AS {PLAIN}")).await;
    pair.expect_cached(&client, CAST, "1").await;
    run(&client, "SET search_path = other, public").await;
    pair.expect_cached(&client, PLAIN, "1").await;
    pair.expect_relayed(&client, CAST, "", "means another type").await;
}

/// The follower is held up, so that the caches stay in use. So they do on a node that is cut off.
#[tokio::test]
async fn a_node_stops_calling_a_witness_that_it_has_been_refused() {
    let pair = Pair::start(1).await;
    let (client, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&client, "SET tributary.monotonic_reads = off").await;
    run(&client, TABLE).await;
    pair.expect_cached(&client, READ, "0").await;
    let locker = pair.direct("postgres").await;
    run(&locker, "BEGIN; LOCK pg_enum").await;
    run(&admin, "REVOKE EXECUTE ON FUNCTION txid_current_if_assigned() FROM PUBLIC").await;
    answer(&client, "SELECT count(*) FROM t").await;
    assert_eq!(answer(&client, "SELECT count(*) FROM t").await, "1");
    assert_eq!(answer(&pair.through(0, "app").await, "SELECT count(*) FROM t").await, "1");
}

#[tokio::test]
async fn a_revoked_witness_fails_no_monotonic_read() {
    let pair = Pair::start(1).await;
    let (client, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&client, TABLE).await;
    pair.expect_cached(&client, READ, "0").await;
    let (locker, count) = (pair.direct("postgres").await, "SELECT count(*) FROM t");
    run(&locker, "BEGIN; LOCK pg_enum").await;
    run(&admin, "REVOKE EXECUTE ON FUNCTION txid_current_if_assigned() FROM PUBLIC").await;
    for sql in ["BEGIN", count, READ, "COMMIT", count] {
        run(&client, sql).await;
    }
    client.query_one(count, &[]).await.unwrap();
}

#[tokio::test]
async fn no_cache_answers_a_query_that_backslash_quote_forbids() {
    const ESCAPED: &str = r"SELECT id FROM t WHERE label = E'it\'s'";
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    let table =
        "CREATE TABLE t (id int PRIMARY KEY, label text); INSERT INTO t VALUES (1, 'it''s');
        CREATE CACHE c AS SELECT id FROM t WHERE label = $1";
    run(&client, table).await;
    pair.expect_cached(&client, ESCAPED, "1").await;
    run(&client, "SET backslash_quote = off").await;
    pair.expect_cached(&client, "SELECT id FROM t WHERE label = 'it''s'", "1").await;
    assert_eq!(answer(&client, ESCAPED).await, "22P06");
}

#[tokio::test]
async fn a_cache_whose_constant_pattern_is_lacking_is_not_said_to_serve() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    let table = "CREATE TABLE notes (id int PRIMARY KEY, day timestamp, body text);
        INSERT INTO notes VALUES (1, '2024-01-01', 'a b'); CREATE CACHE plain AS SELECT id FROM notes";
    run(&client, table).await;
    for (name, what, expected, reason) in [
        ("a", "to_char(day, 'TMMon')", "Jan", "to_char with"),
        ("b", r"body ~ '\ya\y'", "t", "regular expression"),
        ("c", "format('%I', body)", "\"a b\"", "format() specifier"),
    ] {
        let sql = format!("SELECT {what} FROM notes WHERE id = 1");
        run(&client, &format!("CREATE CACHE {name} AS {sql}")).await;
        pair.expect_relayed(&client, &sql, expected, reason).await;
    }
}

#[tokio::test]
async fn a_constant_interval_is_printed_in_the_sessions_style() {
    const READ: &str =
        "SELECT coalesce(note, (interval '1 day 2 hours')::text) FROM t WHERE id = 1";
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    run(&client, "CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1)").await;
    run(&client, &format!("CREATE CACHE notes AS {READ}")).await;
    pair.agree(&client, READ).await;
    run(&client, "SET IntervalStyle = iso_8601").await;
    pair.expect_relayed(&client, READ, "P1DT2H", "IntervalStyle").await;
}

#[tokio::test]
async fn an_array_of_a_column_that_becomes_a_domain_is_relayed() {
    const LIST: &str = "SELECT array_agg(n) FROM t";
    const ROW: &str = "SELECT n, n + 1 FROM t WHERE id = 1";
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    run(&client, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 5)").await;
    run(&client, &format!("CREATE CACHE list AS {LIST}; CREATE CACHE one AS {ROW}")).await;
    pair.agree(&client, LIST).await;
    run(&client, "CREATE DOMAIN amount AS int; ALTER TABLE t ALTER n TYPE amount").await;
    pair.agree(&client, ROW).await;
    pair.expect_relayed(&client, LIST, "{5}", "domain").await;
}

#[tokio::test]
async fn a_plain_array_that_is_made_of_a_domain_is_cached() {
    let pair = Pair::start(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    let setup = "CREATE DOMAIN address AS text; CREATE DOMAIN amount AS int; CREATE DOMAIN labels AS text[];
        CREATE TABLE t (id int PRIMARY KEY, email address, n amount, tags labels);
        INSERT INTO t VALUES (1, 'a@b', 5, NULL)";
    run(&client, setup).await;
    let plain = [
        "array_agg(email::text)",
        "array_agg(n::bigint)",
        "array_agg(email || '!')",
        "array_agg(coalesce(n, 0))",
        "string_to_array(email, '@')",
        "coalesce(tags, '{}')",
    ];
    for (at, array) in plain.iter().enumerate() {
        run(&client, &format!("CREATE CACHE c{at} AS SELECT {array} FROM t")).await;
        pair.agree(&client, &format!("SELECT {array} FROM t")).await;
    }
    for array in ["array_agg(email)", "ARRAY[n]", "coalesce(array_agg(n), '{}')"] {
        let ty = answer(&direct, &format!("SELECT pg_typeof({array}) FROM t")).await;
        assert!(ty == "address[]" || ty == "amount[]", "{array}: {ty}");
        let create = format!("CREATE CACHE other AS SELECT {array} FROM t");
        assert_eq!(answer(&client, &create).await, "0A000", "{array}");
    }
    // It has the shape of a cache, and another type.
    pair.expect_relayed(&client, "SELECT array_agg(email) FROM t", "{a@b}", "domain").await;
}
