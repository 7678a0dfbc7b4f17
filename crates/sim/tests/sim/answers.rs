//! Small statements that need a whole session, each with what PostgreSQL 15 answers or our refusal.

use crate::stage::Stage;

/// Each script runs in a session of its own, and must end with these rows or this SQLSTATE.
async fn expect_all(cases: &[(&str, &str)]) {
    let (stage, mut wrong) = (Stage::new().await, Vec::new());
    for (script, expected) in cases {
        let answer = stage.try_on(0, script).await.unwrap_or_else(|error| error.state.to_string());
        wrong.extend((answer != *expected).then(|| format!("{script} gave {answer}")));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_name_is_read_in_one_pass() {
    expect_all(&[
        ("SELECT to_regtype('int' || repeat(' []', 2000))", "integer[]"),
        ("SELECT to_regclass(repeat('.', 100000) || 'a')", "42602"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_call_with_an_effect_is_made_though_its_value_is_not_read() {
    expect_all(&[
        ("CREATE SEQUENCE a; WITH x AS (SELECT setval('a', 800)) SELECT 1 FROM x; SELECT nextval('a')", "801"),
        ("CREATE SEQUENCE b; SELECT count(*) FROM (SELECT nextval('b') FROM generate_series(1, 9)) x; SELECT lastval()", "9"),
        ("CREATE SEQUENCE c; WITH x AS (SELECT n, nextval('c') v FROM generate_series(1, 9) n) SELECT v FROM x WHERE n = 5", "5"),
        ("WITH x AS (SELECT set_config('app.a', '5', false)) SELECT 1 FROM x; SELECT current_setting('app.a', true)", "5"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_sequence_moves_only_where_its_call_is_reached() {
    let upsert =
        "INSERT INTO users VALUES (1, 'a') ON CONFLICT (id) DO UPDATE SET name = nextval('s')";
    expect_all(&[
        (&format!("CREATE SEQUENCE s; {upsert}; SELECT nextval('s')"), "1"),
        (&format!("{upsert} WHERE users.name = 'b'; SELECT nextval('s')"), "2"),
        (&format!("{upsert} RETURNING name"), "3"),
        ("UPDATE users SET name = coalesce(name, nextval('s')::text) WHERE id = 1; SELECT nextval('s')", "4"),
        ("UPDATE users SET name = nextval('s') WHERE id = 2; SELECT nextval('s')", "5"),
        ("BEGIN; UPDATE users SET name = CASE WHEN id = 1 THEN nextval('s') END; COMMIT; SELECT name FROM users", "6"),
        ("SELECT CASE WHEN id = 2 THEN (SELECT setval('s', 1)) END IS NULL FROM users", "t"),
        ("SELECT CASE WHEN id = 1 THEN 1 WHEN (SELECT setval('s', 1)) > 0 THEN 2 END FROM users", "1"),
        ("SELECT CASE id WHEN 1 THEN 1 WHEN (SELECT setval('s', 1)) THEN 2 END FROM users", "1"),
        ("SELECT coalesce(name, (SELECT set_config('app.u', 'ann', false))), current_setting('app.u', true) IS NULL FROM users", "6,t"),
        ("SELECT CASE WHEN id = 2 THEN setval('s', (SELECT 1)) END IS NULL FROM users", "t"),
        ("SELECT coalesce((SELECT setval('s', nextval('s'))), 0)", "7"),
        ("SELECT CASE WHEN (SELECT setval('s', 9)) = 9 THEN 1 WHEN true THEN 2 END", "1"),
        ("SELECT CASE (SELECT setval('s', 9)) WHEN 8 THEN 1 WHEN 9 THEN 2 END", "2"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_subquery_that_is_skipped_has_no_effect() {
    let (next, set) = ("(SELECT nextval('s'))", "(SELECT setval('s', 50))");
    let cases = [
        (format!("SELECT coalesce((SELECT 1), {next})"), "1 1"),
        (format!("SELECT coalesce(NULL, NULL, {next}, {next})"), "1 2"),
        (format!("SELECT n > 5 AND {set} > 0 FROM t"), "f f f 1"),
        (format!("SELECT n < 5 OR {set} > 0 FROM t"), "t t t 1"),
        (format!("SELECT count(NULL AND {set} < 0) FROM t"), "3 51"),
        (format!("SELECT count(*) FROM t WHERE n > 5 AND {set} > n"), "0 1"),
        (format!("SELECT CASE WHEN n > 1 THEN {next} ELSE 0 END FROM t ORDER BY n"), "0 1 1 2"),
        (format!("SELECT CASE WHEN n > 0 THEN 0 ELSE {set} END FROM t GROUP BY n"), "0 0 0 1"),
        (format!("SELECT CASE WHEN count(*) = 0 THEN {set} ELSE 7 END FROM t"), "7 1"),
        (format!("SELECT CASE WHEN false THEN sum({next}) ELSE 7 END FROM t"), "7 2"),
        (format!("SELECT CASE WHEN true THEN 1 ELSE CASE WHEN true THEN {set} END END"), "1 1"),
        (format!("SELECT CASE WHEN EXISTS (TABLE t) THEN 1 ELSE {set} END"), "1 1"),
        (format!("SELECT true OR EXISTS (SELECT WHERE {set} > 0)"), "t 1"),
        (format!("SELECT CASE WHEN random() < 0 THEN {set} END"), "null 1"),
        (format!("SELECT max(CASE WHEN random() < 0 THEN {set} END)"), "null 1"),
        (format!("SELECT max(CASE WHEN random() < 0 THEN {next} END)"), "0A000 1"),
        ("SELECT max(CASE n WHEN 2 THEN (SELECT nextval('s') + n) END) FROM t".into(), "3 2"),
        (format!("SELECT n BETWEEN 9 AND {set} FROM t"), "f f f 1"),
        (format!("SELECT n BETWEEN SYMMETRIC 2 AND {next} FROM t ORDER BY n"), "t t f 2"),
        (format!("SELECT count({set}) FILTER (WHERE n > 9), sum({next}) FILTER (WHERE n > 1) FROM t"), "0,2 2"),
        (format!("SELECT n IN (n, {set}) FROM t"), "0A000 1"),
        (format!("SELECT (n, 1) = (9, {set}) FROM t"), "0A000 1"),
        (format!("SELECT (n, {set}) < (9, 1) FROM t"), "0A000 1"),
        (format!("SELECT (n, 1) IS DISTINCT FROM (9, {set}) FROM t"), "0A000 1"),
        (format!("SELECT EXISTS (SELECT {set}, (SELECT 1))"), "0A000 1"),
        (format!("SELECT EXISTS (SELECT DISTINCT {set})"), "0A000 1"),
        (format!("SELECT nextval('s') FROM t ORDER BY {next}"), "0A000 1"),
        (format!("SELECT NULL + {set}"), "0A000 1"),
        (format!("SELECT {set} > 0 OR true"), "0A000 1"),
        (format!("SELECT cardinality(array_agg(n ORDER BY {set}) FILTER (WHERE n > 9)) IS NULL FROM t"), "t 1"),
        (format!("SELECT CASE WHEN max(n) IS NULL THEN {set} ELSE setval('s', max(n)) END FROM t"), "3 4"),
        (format!("SELECT {next} IN (1, 2), ({next}, 1) = (2, 1)"), "t,t 3"),
        (format!("UPDATE t SET n = coalesce(n, {next})"), "1"),
        ("SELECT setval('s', coalesce((SELECT max(n) FROM t), 1), (SELECT max(n) IS NOT NULL FROM t))".into(), "3 4"),
    ];
    let mut steps = vec![(
        "CREATE SEQUENCE s; CREATE TABLE t (n int); INSERT INTO t VALUES (1), (2), (3)".to_owned(),
        "",
    )];
    // Each has its own rows, and then the next number.
    for (sql, expected) in cases {
        let (rows, number) = expected.rsplit_once(' ').unwrap_or(("", expected));
        steps.push((format!("ALTER SEQUENCE s RESTART; COMMIT; {sql}"), rows));
        steps.push(("SELECT nextval('s')".into(), number));
    }
    expect_all(&Vec::from_iter(steps.iter().map(|(sql, rows)| (sql.as_str(), *rows)))).await;
}

#[tokio::test(start_paused = true)]
async fn setval_is_rolled_back_only_with_the_sequence_itself() {
    expect_all(&[
        ("CREATE TABLE t (id serial PRIMARY KEY); CREATE SEQUENCE q", ""),
        ("BEGIN; TRUNCATE t; SELECT setval('q', 50); ROLLBACK; SELECT nextval('q')", "51"),
        ("BEGIN; TRUNCATE t; SELECT setval('t_id_seq', 50); INSERT INTO t DEFAULT VALUES; COMMIT; TABLE t", "51"),
        ("BEGIN; ALTER TABLE t ADD n int; SELECT setval('t_id_seq', 60); INSERT INTO t (n) VALUES (1) RETURNING id; ROLLBACK; SELECT nextval('t_id_seq')", "62"),
        ("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; ALTER TABLE t ADD n int; SAVEPOINT a; SELECT setval('t_id_seq', 70); ROLLBACK TO a;
          INSERT INTO t (n) VALUES (1); COMMIT; SELECT id FROM t WHERE n = 1", "71"),
        ("BEGIN; CREATE TABLE u (n int DEFAULT nextval('q')); SELECT setval('q', 80); INSERT INTO u DEFAULT VALUES; COMMIT; TABLE u", "81"),
        ("SELECT setval('q', 85); BEGIN; ALTER SEQUENCE q RESTART; SELECT setval('q', 90); ROLLBACK; SELECT nextval('q')", "86"),
        ("BEGIN; CREATE SEQUENCE r; SELECT setval('r', 5), setval('q', 6); COMMIT; SELECT nextval('r'), nextval('q')", "6,7"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_subquery_is_not_seen_to_run_before_what_is_written_earlier() {
    expect_all(&[
        ("CREATE SEQUENCE s; CREATE SEQUENCE r; CREATE TABLE t (n bigint, m bigint)", ""),
        ("SELECT current_setting('a.c', true), (SELECT set_config('A.c', '1', true))", "null,1"),
        ("SELECT set_config('a.c', '1', true) || (SELECT current_setting('a.c', true))", "11"),
        ("SELECT nextval('s'), (SELECT nextval('s'))", "1,2"),
        ("SELECT (SELECT nextval('s') + n), currval('s') FROM t", ""),
        ("INSERT INTO t VALUES (nextval('s'), (SELECT lastval())) RETURNING *", "3,3"),
        ("DELETE FROM t; COMMIT; ALTER SEQUENCE s RESTART", ""),
        ("SELECT WHERE current_setting('a.c', true) = (SELECT set_config('A.c', '1', true))", "0A000"),
        ("SELECT WHERE set_config('a.c', '1', true) = (SELECT current_setting('a.c', true))", "0A000"),
        ("SELECT DISTINCT nextval('s'), (SELECT nextval('s'))", "0A000"),
        ("SELECT FROM t WHERE (SELECT nextval('s') + n) = currval('s')", "0A000"),
        ("INSERT INTO t VALUES (nextval('s'), (SELECT lastval())), (0, 0)", "0A000"),
        ("SELECT (SELECT nextval('s')), nextval('s'), nextval('r'), (SELECT 7)", "1,2,1,7"),
        ("SELECT nextval('r'), (SELECT nextval('s'))", "2,3"),
        ("SELECT (SELECT currval('s')) WHERE nextval('s') > 0", "4"),
        ("SELECT setval('s', (SELECT nextval('s') + 1)), setval('r', (SELECT count(*) + 1 FROM t))", "6,1"),
        ("INSERT INTO t VALUES (0, 0); SELECT 1 / n, (SELECT setval('s', 1)) FROM t", "22012"),
        ("SELECT nextval('s')", "7"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_subquery_may_read_the_serial_of_another_table() {
    expect_all(&[
        ("CREATE TABLE p (id serial); CREATE TABLE c (id serial, p bigint)", ""),
        ("INSERT INTO p DEFAULT VALUES; INSERT INTO c (p) VALUES ((SELECT currval(pg_get_serial_sequence('public.P', 'id')))) RETURNING p", "1"),
        ("INSERT INTO c (p) VALUES ((SELECT currval(pg_get_serial_sequence('c', 'id')))) RETURNING *", "2,2"),
        ("INSERT INTO p DEFAULT VALUES; INSERT INTO c (p) VALUES (0), ((SELECT currval(pg_get_serial_sequence('p', 'id')))) RETURNING p", "0 2"),
        ("INSERT INTO c (p) VALUES (0), ((SELECT currval(pg_get_serial_sequence('c', 'id'))))", "0A000"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn setval_outlasts_the_failure_of_its_statement() {
    expect_all(&[
        ("CREATE SEQUENCE s; CREATE TABLE t (n int); INSERT INTO t VALUES (0)", ""),
        ("SELECT setval('s', 50), 1 / n FROM t", "22012"),
        ("SELECT nextval('s')", "51"),
        ("SELECT 1 / n, setval('s', 5) FROM t", "22012"),
        ("SELECT setval('s', 5), 1 / 0 FROM t", "22012"),
        ("SELECT nextval('s')", "52"),
        ("BEGIN; LOCK t; SELECT setval('s', 60), nextval('s'), setval('s', 0)", "22003"),
        ("ROLLBACK; SELECT nextval('s')", "62"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_sequence_is_named_as_any_relation_is() {
    expect_all(&[
        (
            r#"CREATE SEQUENCE s; CREATE SEQUENCE "public.s" START 50; SELECT nextval('PUBLIC.s')"#,
            "1",
        ),
        (r#"SELECT nextval('"public"."s"')"#, "2"),
        (r#"SELECT nextval('"public.s"')"#, "50"),
        (r#"CREATE SEQUENCE "a""b"; SELECT setval(' "a""b" ', 7)"#, "7"),
        ("SELECT nextval('other.s')", "3F000"),
        ("CREATE TABLE t (id int); ALTER SEQUENCE s OWNED BY other.t.id", "3F000"),
    ])
    .await;
}

/// Earlier releases took this, and the texts that they stored are bound again.
#[tokio::test(start_paused = true)]
async fn a_dot_in_a_sequences_name_needs_no_quotes() {
    expect_all(&[
        (r#"CREATE SEQUENCE "my.seq"; SELECT nextval('my.seq')"#, "1"),
        ("SELECT nextval('public.My.Seq')", "2"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_role_cannot_be_given_an_option_twice() {
    expect_all(&[
        ("CREATE ROLE a SUPERUSER NOSUPERUSER", "42601"),
        ("CREATE ROLE b; ALTER ROLE b PASSWORD NULL PASSWORD 'x'", "42601"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn rare_forms_are_read_as_in_postgresql() {
    expect_all(&[
        ("CREATE TABLE c (id int); ALTER TABLE c ADD CHECK (n > 0), ADD UNIQUE (n), ADD n int", ""),
        ("INSERT INTO c VALUES (1, 0)", "23514"),
        ("CREATE SEQUENCE s; SELECT nextval('public . s'), nextval('tributary.public.s')", "1,2"),
        ("SELECT oid::regclass IN ('c', 's') FROM pg_class WHERE relname = 'c'", "t"),
        (r#"SELECT '[1, 2]'::jsonb #> '{" 1"}'"#, "2"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn added_columns_keep_their_written_order() {
    expect_all(&[
        ("CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id int)", ""),
        ("ALTER TABLE c ADD a int REFERENCES p, ADD b int DEFAULT 7", ""),
        ("INSERT INTO c (id) VALUES (1)", ""),
        ("INSERT INTO c VALUES (2, NULL, 8)", ""),
        ("SELECT sum(b) FROM c", "15"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn the_commands_of_an_alter_table_run_in_passes() {
    expect_all(&[
        ("CREATE TABLE f (id int PRIMARY KEY, x real); ALTER TABLE f ADD CHECK (n > 0), ADD n int REFERENCES f", ""),
        ("INSERT INTO f VALUES (1, 0, 2)", "23503"),
        ("ALTER TABLE f ADD a int REFERENCES f (b), ADD b int UNIQUE", ""),
        ("ALTER TABLE f VALIDATE CONSTRAINT k, ADD c int CONSTRAINT k REFERENCES f", ""),
        ("ALTER TABLE f ALTER x TYPE float8, ADD y float8 CHECK (y > x + x), ADD FOREIGN KEY (c) REFERENCES f", ""),
        ("ALTER TABLE f ADD d int, ALTER d TYPE bigint", "42703"),
        ("ALTER TABLE f ADD d int, DROP d", "42703"),
        ("ALTER TABLE f ADD d int NOT NULL, ALTER d DROP NOT NULL", "42703"),
        ("ALTER TABLE f ADD d int DEFAULT 1, ALTER d DROP DEFAULT", "42703"),
        ("ALTER TABLE f ADD CONSTRAINT l CHECK (id > 0), DROP CONSTRAINT l", "42704"),
        ("ALTER TABLE f ALTER d SET NOT NULL, ALTER d SET DEFAULT 1, ADD d int", ""),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_sequence_shows_what_setval_was_given() {
    let show = "SELECT last_value, is_called FROM s";
    expect_all(&[
        (&format!("CREATE SEQUENCE s INCREMENT -2; SELECT setval('s', -9); {show}"), "-9,t"),
        (&format!("SELECT setval('s', -9, false); {show}"), "-9,f"),
        (&format!("SELECT setval('s', -9, false), nextval('s'); {show}"), "-9,t"),
        (&format!("ALTER SEQUENCE s RESTART -5; {show}"), "-5,f"),
        (
            &format!("SELECT setval('s', -9); DROP SEQUENCE s; CREATE SEQUENCE s START 7; {show}"),
            "7,f",
        ),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn currval_outlives_a_restart_but_not_another_sessions_drop() {
    let stage = Stage::new().await;
    stage.run("CREATE SEQUENCE s").await;
    for (others, is_kept) in [
        ("SELECT setval('s', 50); ALTER SEQUENCE s RESTART", true),
        ("DROP SEQUENCE s; CREATE SEQUENCE s", false),
        ("DROP SEQUENCE s; CREATE SEQUENCE s; SELECT setval('s', 50)", false),
    ] {
        let mut own = stage.session(0).await.unwrap();
        let drawn = own.execute("SELECT nextval('s')", &[]).await.unwrap().rows;
        stage.on(0, others).await;
        for sql in ["SELECT currval('s')", "SELECT lastval()"] {
            let answer = own.execute(sql, &[]).await.map(|it| it.rows);
            let expected = if is_kept { Ok(drawn.clone()) } else { Err("55000".into()) };
            assert_eq!(answer.map_err(|error| error.state.to_string()), expected, "{others}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sequence_keeps_its_type_when_it_gets_an_owner() {
    expect_all(&[
        ("CREATE SEQUENCE s; CREATE TABLE t (a int DEFAULT nextval('s'), b int); ALTER SEQUENCE s OWNED BY t.a", ""),
        ("SELECT setval('s', 3000000000)", "3000000000"),
        ("CREATE SEQUENCE q; ALTER SEQUENCE q OWNED BY t.b; ALTER TABLE t ALTER b SET DEFAULT nextval('q')", ""),
        ("SELECT setval('q', 3000000000)", "3000000000"),
        ("CREATE SEQUENCE r; CREATE TABLE u (n smallint DEFAULT nextval('r')); ALTER SEQUENCE r OWNED BY u.n", ""),
        // Few of the column's numbers are reserved in vain.
        ("SELECT count(nextval('r')) FROM generate_series(1, 17000); SELECT last_value < 20000 FROM r", "t"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn what_postgresql_cannot_read_is_rejected_alike() {
    expect_all(&[
        ("SELECT 'a' ~ '^*'", "2201B"),
        ("SELECT 'a' ~ 'a${2}'", "2201B"),
        (r"SELECT 'a' ~ '(^)*[$]?\^*a'", "t"),
        ("SELECT '1-13'::interval", "22015"),
        ("SELECT '2020-13-02'::interval", "22015"),
        ("SELECT '2020-11-02'::interval", "22007"),
        ("SELECT 'no.s'::regclass", "3F000"),
        ("SELECT nextval('pg_catalog.s')", "42P01"),
        ("SELECT nextval('')", "42602"),
        ("SELECT nextval('users')", "42809"),
        ("SELECT '1 day 2:61'::interval", "22015"),
        ("SELECT '99999999999 days'::interval", "22015"),
        ("SELECT set_config('a b.c', '1', false)", "42602"),
        ("SET \"a..b\" = 1", "42602"),
        ("SELECT set_config('_é.b$1.c', '1', false)", "1"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn the_current_schema_is_the_first_of_the_path() {
    expect_all(&[
        ("SELECT current_schema, current_schemas(true)", "public,{pg_catalog,public}"),
        ("SET search_path = ''; SELECT current_schema IS NULL", "t"),
        ("SET search_path = tributary, public; SELECT current_schema", "public"),
        ("SET search_path = no, pg_catalog, public; SELECT current_schema()", "pg_catalog"),
        ("ALTER TABLE users ADD s text DEFAULT current_schema CHECK (s = current_schema)", ""),
        ("CREATE CACHE c AS SELECT id FROM users WHERE s = current_schema AND id = $1", ""),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_identity_is_widened_with_its_column() {
    expect_all(&[
        ("CREATE TABLE t (id int GENERATED BY DEFAULT AS IDENTITY, n serial); ALTER SEQUENCE t_id_seq AS int; ALTER SEQUENCE t_n_seq AS int", ""),
        ("ALTER TABLE t ALTER id TYPE bigint, ALTER n TYPE bigint; SELECT setval('t_id_seq', 3000000000)", "3000000000"),
        ("SELECT setval('t_n_seq', 3000000000)", "22003"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_subquery_is_refused_for_its_place_before_its_names_are_looked_up() {
    let insert = "WITH w AS (SELECT 'a' AS n) INSERT INTO users VALUES (1, 'a')";
    expect_all(&[
        (&format!("{insert} RETURNING (SELECT n FROM w)"), "0A000"),
        (&format!("{insert} ON CONFLICT (id) DO UPDATE SET name = (SELECT n FROM w)"), "0A000"),
        ("WITH w AS (SELECT 7 AS n) DELETE FROM users RETURNING id IN (TABLE w)", "0A000"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_similar_substring_of_a_long_text_takes_one_pass() {
    let of = |pattern| {
        format!("SELECT substring(repeat('a', 50000) || 'b12c' SIMILAR '{pattern}' ESCAPE '#')")
    };
    expect_all(&[
        (&of(r#"%#"b#"%"#), "b"),
        (&of(r#"%#"[0-9]+#"%"#), "12"),
        (&of(r#"a{2,}b?#"[b-c0-9]{1,3}#"(c|2c)"#), "b12"),
        (&of(r#"%#"(b|b1|x)#"%"#), "b1"),
        (&of(r#"(aa|a)+b?#"([0-9]|b[0-9]){1,2}#"%"#), "b12"),
        (&of(r#"(a|b)*#"(#d+?c?)*#"_"#), "12"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_group_show_one_spelling() {
    let mut cases = vec![(
        "CREATE TABLE o (id int PRIMARY KEY, shop int, v numeric); CREATE INDEX ON o (shop);
         INSERT INTO o SELECT n, n % 5, CASE WHEN n / 5 % 2 = 0 THEN 1.00 ELSE 1.0 END FROM generate_series(0, 59) n".to_owned(),
        "",
    )];
    for with in ["DISTINCT ON (v) v FROM o ORDER BY v", "DISTINCT v FROM o", "v FROM o GROUP BY v"]
    {
        let count = |test| format!("(SELECT count(*) FROM b WHERE v::text {test} '1.00')");
        cases.push((
            format!("WITH b AS (SELECT {with}) SELECT {} + {}", count("="), count("<>")),
            "1",
        ));
    }
    for with in [
        "shop, max(v) v FROM o GROUP BY 1",
        "DISTINCT shop, v FROM o",
        "shop, array_agg(id) v FROM o GROUP BY 1",
    ] {
        let of = |shop| format!("(SELECT v::text FROM b WHERE {shop} = 3)");
        cases.push((
            format!("WITH b AS (SELECT {with}) SELECT {} = {}", of("shop + 0"), of("shop")),
            "t",
        ));
    }
    expect_all(&Vec::from_iter(cases.iter().map(|(sql, rows)| (sql.as_str(), *rows)))).await;
}

#[tokio::test(start_paused = true)]
async fn the_database_claims_and_takes_no_locale_but_c() {
    expect_all(&[
        ("SELECT current_setting('lc_ctype'), current_setting('lc_collate'), datcollate, datctype FROM pg_database", "C,C,C,C"),
        ("SELECT lower('É'), upper('é' COLLATE \"C\"), 'É' ILIKE 'é'", "É,é,f"),
        ("SET lc_ctype = 'en_US.UTF-8'", "55P02"),
        ("SELECT lower('É' COLLATE \"en_US\")", "0A000"),
        ("SELECT lower('É' COLLATE \"C.utf8\")", "0A000"),
        ("CREATE TABLE t (a text COLLATE \"und-x-icu\")", "0A000"),
        ("ALTER TABLE users ADD a text COLLATE \"en_US\"", "0A000"),
        ("ALTER TABLE users ALTER name TYPE text COLLATE \"en_US\"", "0A000"),
        ("CREATE INDEX ON users (name COLLATE \"en_US\")", "0A000"),
        ("CREATE INDEX ON users USING gin (lower(name) COLLATE \"en_US\")", "0A000"),
        ("CREATE UNIQUE INDEX ON users (lower(name COLLATE \"en_US\"))", "0A000"),
        ("CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false)", "0A000"),
        ("CREATE DATABASE other LC_CTYPE 'en_US.UTF-8'", "0A000"),
        ("CREATE EXTENSION IF NOT EXISTS citext", "0A000"),
        ("CREATE TABLE t (a citext)", "42704"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_effect_shows_to_what_is_evaluated_next() {
    expect_all(&[
        ("CREATE SEQUENCE s; SELECT n, currval('s') FROM (SELECT nextval('s') n FROM generate_series(1, 3)) x", "1,1 2,2 3,3"),
        ("SELECT n, lastval() FROM (VALUES (nextval('s')), (nextval('s'))) x (n)", "4,4 5,5"),
        ("CREATE TABLE u (id serial PRIMARY KEY, v int); INSERT INTO u (v) VALUES (1) RETURNING currval('u_id_seq')", "1"),
        ("INSERT INTO u (v) VALUES (1), (2) RETURNING currval('u_id_seq')", "0A000"),
        ("SELECT nextval('s'); INSERT INTO u (v) VALUES (1), (2) RETURNING currval('s')", "6 6"),
        ("SELECT current_setting('app.u', true) IS NULL, set_config('app.u', 'ann', false), current_setting('app.u')", "t,ann,ann"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn volatile_aggregates_are_apart_unless_one_is_sorted_by() {
    let groups = "FROM generate_series(1, 3) n GROUP BY n";
    expect_all(&[
        ("CREATE SEQUENCE s; SELECT sum(nextval('s')), sum(nextval('s')) FROM generate_series(1, 2)", "4,6"),
        (&format!("SELECT sum(nextval('s')) {groups} ORDER BY sum(nextval('s')) DESC"), "7 6 5"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn small_answers_are_postgresqls() {
    expect_all(&[
        ("SET TIME ZONE 'America/New_York'; SELECT date_part('epoch', date '2024-02-29')", "1709164800"),
        ("SELECT date_part('hour', date '2024-02-29'), date_part('second', time '00:00:01.337708')", "0,1.3377080000000001"),
        ("SELECT array_to_string(ARRAY[true, NULL, false], '|'), array_to_string('{::1}'::inet[], '')", "t|f,::1"),
        ("SELECT array_to_string('{a,b}'::char(3)[], '|')", "a  |b  "),
        ("SELECT row_to_json(r) FROM (SELECT (SELECT * FROM (SELECT 1 AS total) x)::text) r", r#"{"total":"1"}"#),
        ("SELECT substring('abc', '1', '1') IS NULL", "t"),
        ("SELECT substring('abc', '2', 1), substr('abc', '2', '1')", "b,b"),
        ("SELECT 57472088::real, 1e23::float8, 1e22::float8", "5.7472088e+07,9.999999999999999e+22,1e+22"),
        ("SELECT ('{a' || chr(11) || '}')::text[], (chr(11) || '1')::int", "{a},1"),
        (r#"SELECT '\101'::"char""#, "A"),
        ("SELECT 'a' ~ 'a{ 1 }'", "0A000"),
        (r"SELECT E'a\v'", "0A000"),
        (r"SELECT E'a\\v', 'a\v'", r"a\v,a\v"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_prepared_literal_keeps_the_zone_that_it_was_written_in() {
    let prepare = "PREPARE p AS SELECT extract(epoch FROM timestamptz '2024-01-01')::int, \
        extract(hour FROM timestamptz '2024-01-01')";
    let (tokyo, utc) = ("SET TIME ZONE 'Asia/Tokyo'", "SET TIME ZONE 'UTC'");
    expect_all(&[
        (&format!("{prepare}; {tokyo}; EXECUTE p"), "1704067200,9"),
        (&format!("{tokyo}; {prepare}; EXECUTE p"), "1704034800,0"),
        (&format!("{tokyo}; {prepare}; {utc}; EXECUTE p"), "1704034800,15"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn definitions_mean_what_they_do_in_postgresql() {
    let indexes =
        |table| format!("SELECT indexname FROM pg_indexes WHERE tablename = '{table}' ORDER BY 1");
    expect_all(&[
        (
            "CREATE TABLE d (id int PRIMARY KEY, v int DEFAULT 1); \
             ALTER TABLE d ALTER v SET DEFAULT 2, ALTER v DROP DEFAULT; INSERT INTO d VALUES (1) RETURNING v",
            "2",
        ),
        (
            &format!(
                "CREATE TABLE r (id int PRIMARY KEY UNIQUE, v int UNIQUE, w int UNIQUE, UNIQUE (v), \
                 CONSTRAINT named UNIQUE (w)); {}",
                indexes("r")
            ),
            "named r_pkey r_v_key",
        ),
        (
            &format!(
                "CREATE INDEX ON users (lower(name)); CREATE INDEX ON users (id, (id + 1), (id + 2)) INCLUDE (name); {}",
                indexes("users")
            ),
            "users_id_expr_expr1_name_idx users_lower_idx users_pkey",
        ),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn what_postgresql_rejects_is_rejected() {
    expect_all(&[
        ("SELECT interval '2024-01-31'", "22007"),
        ("SELECT timestamp '2024-01-01' + '2024-01-31 10:00'", "22007"),
        ("SELECT timestamptz '2024-01-31 10:00+05:99'", "22009"),
        ("SELECT timestamptz '2024-01-31 10:00+0599'", "22009"),
        ("SELECT date '2024-001-02'", "22007"),
        ("SELECT timestamptz '2024-01-05-08'", "22007"),
        ("SELECT date '2024-01-05 -08', date '2024-01-05+08'", "2024-01-05,2024-01-05"),
        ("CREATE SEQUENCE up; SELECT setval('up', 0, false)", "22003"),
        ("ALTER SEQUENCE up RESTART WITH -5", "22023"),
        ("CREATE SEQUENCE down INCREMENT -1; SELECT setval('down', 0)", "22003"),
        ("SELECT setval('up', 1, false), setval('down', -1, false)", "1,-1"),
        (
            "CREATE TABLE p (id int PRIMARY KEY, code int CONSTRAINT one UNIQUE); \
             CREATE TABLE c (code int REFERENCES p (code)); ALTER TABLE p DROP CONSTRAINT one",
            "2BP01",
        ),
        ("ALTER TABLE p DROP CONSTRAINT one CASCADE; SELECT count(*) FROM pg_constraint WHERE contype = 'f'", "0"),
        ("CREATE UNIQUE INDEX i ON p (code); ALTER TABLE c ADD FOREIGN KEY (code) REFERENCES p (code); DROP INDEX i", "2BP01"),
        ("SELECT CASE WHEN false THEN generate_series(1, 3) ELSE 0 END", "0A000"),
        ("SELECT coalesce(1, generate_series(1, 3))", "0A000"),
        ("SELECT 'aa' ~ 'a++'", "2201B"),
        ("SELECT 'aa' ~ 'a{1}{2}'", "2201B"),
        (r"SELECT 'aa' ~ 'a+?', 'a+' ~ '^(?:a\++)*$', '{' ~ '[{]{1,2}?'", "t,t,t"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_error_names_its_constraint() {
    let stage = Stage::new().await;
    stage.run("CREATE TABLE t (id int PRIMARY KEY, mail text UNIQUE, age int NOT NULL CHECK (age > 0))").await;
    stage.run("INSERT INTO t VALUES (1, 'a', 1); ALTER TABLE t RENAME mail TO email").await;
    for (row, fields) in [
        ("(1, 'b', 1)", "spublic tt nt_pkey"),
        ("(2, 'a', 1)", "DKey (email)=(a) already exists. spublic tt nt_mail_key"),
        ("(2, 'b', 0)", "spublic tt nt_age_check"),
        ("(2, 'b', NULL)", "spublic tt cage"),
    ] {
        let replies = stage.converse(&[&format!("INSERT INTO t VALUES {row}")]).await;
        assert!(replies.replace('\0', " ").contains(&format!(" {fields}  Z")), "{replies:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn substring_takes_two_untyped_arguments_for_a_pattern_and_its_escape() {
    expect_all(&[
        ("SELECT substring('abc', NULL, NULL) IS NULL, substring('abc', '1', NULL) IS NULL", "t,t"),
        ("SELECT substring('abc' FROM 'a_c' FOR '#'), substring('a.c', 'a.%', '')", "abc,a.c"),
        (r#"SELECT substring('foobar' FROM '%#"o_b#"%' FOR '#')"#, "oob"),
        (r#"SELECT substring('foobar' FROM '#"o_b#"%' FOR '#') IS NULL"#, "t"),
        (r#"SELECT substring('abcdefg', 'a*#"%#"g*', '#')"#, "abcdefg"),
        (r#"SELECT substring('abcdefg', 'a|b#"%#"g', '#')"#, "bcdef"),
        (r#"SELECT substring('éab', '_#"(a|ab)', '#'), substring('_%', '[_]#%', '#')"#, "ab,_%"),
        (r#"SELECT substring('abc', 'a#"b#"c#"', '#')"#, "2200C"),
        ("SELECT substring('abc', '1', '10')", "22025"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_set_config_fails_leaves_nothing() {
    let stage = Stage::new().await;
    for call in ["'app.a', repeat('x', 100000)", "'tributary.token', 'nonsense'"] {
        let call = format!("set_config({call}, false)");
        for write in [
            format!("INSERT INTO users VALUES (1, left({call}, 1))"),
            format!("INSERT INTO users SELECT 1, left({call}, 1)"),
            format!("INSERT INTO users VALUES (1, 'a') RETURNING length({call})"),
        ] {
            assert!(stage.converse(&[&write]).await.contains("ERROR"), "{write}");
            stage.expect("SELECT count(*) FROM users", "0").await;
        }
    }
    let write = "INSERT INTO users VALUES (1, set_config('app.a', 'b', false))";
    assert_eq!(stage.run(&format!("{write}; SELECT current_setting('app.a')")).await, "b");
    stage.expect("SELECT name FROM users", "b").await;
}

#[tokio::test(start_paused = true)]
async fn reset_ends_the_modes_of_a_transaction() {
    let insert = "INSERT INTO users VALUES (1, 'a') RETURNING id";
    expect_all(&[
        (&format!("BEGIN READ ONLY; RESET transaction_read_only; {insert}"), "1"),
        ("BEGIN READ ONLY; SET transaction_read_only TO DEFAULT; SHOW transaction_read_only", "off"),
        ("BEGIN READ ONLY; SELECT 1 FROM users; RESET transaction_read_only", "25001"),
        (
            "BEGIN ISOLATION LEVEL SERIALIZABLE; RESET transaction_isolation; SHOW transaction_isolation",
            "read committed",
        ),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_char_above_127_is_refused_and_not_cut_short() {
    expect_all(&[(r#"SELECT '\310'::"char""#, "0A000")]).await;
}

#[tokio::test(start_paused = true)]
async fn keys_count_in_the_size_of_a_write() {
    let stage = Stage::new().await;
    stage.run("CREATE TABLE k (id text PRIMARY KEY, n int)").await;
    for verb in ["DELETE FROM k", "UPDATE k SET n = 1"] {
        let write = format!("{verb} WHERE id = repeat('x', 34000000);");
        assert!(stage.converse(&[&write.repeat(3)]).await.contains("54000"), "{verb}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_subquery_that_is_skipped_raises_no_error() {
    let (name, many) =
        ("(SELECT name FROM users WHERE id = 10 / t.author)", "(SELECT id FROM users)");
    let guarded = format!("CASE WHEN t.author <> 0 THEN {name} END");
    let cases = [
        ("INSERT INTO users VALUES (1, 'ann'), (2, 'bob'); INSERT INTO threads VALUES (1, 0), (2, 5)".into(), ""),
        (format!("SELECT {guarded} FROM threads t ORDER BY id"), "null bob"),
        (format!("SELECT {name} FROM threads t"), "22012"),
        (format!("SELECT id FROM threads t WHERE author = 0 OR {name} = 'ann'"), "1"),
        (format!("SELECT id FROM threads t WHERE author = 5 OR {name} = 'ann'"), "22012"),
        (format!("SELECT author <> 0 AND EXISTS {name} FROM threads t ORDER BY id"), "f t"),
        (format!("SELECT coalesce(author, {many}) FROM threads ORDER BY 1"), "0 5"),
        (format!("SELECT coalesce(score, {many}) FROM threads"), "21000"),
        (format!("SELECT id FROM threads t ORDER BY {guarded}"), "2 1"),
        (format!("SELECT max({guarded}), min({name}) FILTER (WHERE author > 0) FROM threads t"), "bob,bob"),
        (format!("SELECT author = 0 OR {name} IN (SELECT name FROM users) FROM threads t"), "t t"),
        (format!("SELECT {name} IN (SELECT name FROM users) FROM threads t"), "22012"),
        (format!("SELECT CASE WHEN id > 5 THEN (SELECT {many}) ELSE 0 END FROM threads"), "0 0"),
        (format!("UPDATE threads t SET score = length({name})"), "22012"),
        (format!("UPDATE threads t SET score = length({guarded}); SELECT score FROM threads ORDER BY id"), "null 3"),
        (format!("DELETE FROM threads t WHERE author = 0 OR {name} = 'ann' RETURNING id"), "1"),
    ];
    expect_all(&Vec::from_iter(cases.iter().map(|(sql, rows)| (sql.as_str(), *rows)))).await;
}

#[tokio::test(start_paused = true)]
async fn a_cached_query_skips_a_subquery_that_comes_to_fail() {
    let stage = Stage::new().await;
    let query = "SELECT coalesce(score, (SELECT id FROM users)) FROM threads WHERE id =";
    stage
        .run("INSERT INTO users VALUES (1); INSERT INTO threads VALUES (1, 0, 7), (2, 0, NULL)")
        .await;
    stage.run(&format!("CREATE CACHE c AS {query} $1")).await;
    stage.expect(&format!("{query} 1"), "7").await;
    stage.expect(&format!("{query} 2"), "1").await;
    stage.run("INSERT INTO users VALUES (2)").await;
    stage.expect(&format!("{query} 1"), "7").await;
    let error = stage.try_on(0, &format!("{query} 2")).await.unwrap_err();
    assert_eq!(error.state.as_str(), "21000");
}

#[tokio::test(start_paused = true)]
async fn a_select_list_runs_a_subquery_where_it_reaches_it() {
    let (next, set) = ("(SELECT nextval('s'))", "(SELECT setval('s', 50))");
    let cases = [
        ("CREATE SEQUENCE s; CREATE TABLE t (n bigint, m bigint); INSERT INTO t VALUES (1), (2)".into(), ""),
        ("SELECT set_config('a.x', (SELECT max(n)::text FROM t), true)".into(), "2"),
        ("SELECT set_config('a.x', '1', true), (SELECT n FROM t WHERE n = current_setting('a.x')::int)".into(), "1,1"),
        ("SELECT set_config('a.n' || n, 'v', true), (SELECT current_setting('a.n2', true)) FROM generate_series(1, 2) n".into(), "v,null v,null"),
        ("SELECT nextval('s'), (SELECT currval('s')) FROM t ORDER BY n".into(), "0A000"),
        ("SELECT current_setting('a.c', true), (SELECT set_config('A.c', '1', true))".into(), "null,1"),
        ("SET a.f = 1; SELECT (SELECT current_setting('a.f')), set_config('a.f', '2', true), (SELECT current_setting('a.f'))".into(), "1,2,2"),
        ("SET a.f = 1; SELECT (SELECT set_config('a.f', (SELECT current_setting('a.f')) || n, true)) FROM t ORDER BY n".into(), "11 12"),
        ("SELECT CASE WHEN current_setting('a.d', true) IS NULL THEN set_config('a.d', '1', true) || (SELECT set_config('a.e', '2', true)) END".into(), "12"),
        (format!("SELECT nextval('s'), {next}, nextval('s') + {next} FROM t"), "1,2,7 5,2,10"),
        ("SELECT (SELECT nextval('s') + 0 * n), currval('s') FROM t".into(), "7,7 8,8"),
        (format!("SELECT CASE WHEN random() < 0 THEN {set} END, nextval('s')"), "null,9"),
        (format!("SELECT CASE WHEN nextval('s') > 0 THEN {set} ELSE 0 END, nextval('s')"), "50,51"),
        (format!("SELECT CASE WHEN count(*) = 0 THEN setval('s', 1) ELSE {set} END FROM t"), "50"),
        (format!("SELECT CASE WHEN false THEN {set} ELSE 1 END IN (SELECT n FROM t), nextval('s')"), "t,51"),
        ("INSERT INTO t VALUES (nextval('s'), (SELECT lastval())) RETURNING *".into(), "52,52"),
        (format!("INSERT INTO t (m, n) SELECT {next}, {next} RETURNING *"), "54,53"),
        (format!("SELECT count(*) FROM (SELECT {next} FROM t) x; SELECT nextval('s')"), "56"),
        (format!("SELECT n FROM t WHERE CASE WHEN random() < 0 THEN {set} > 0 END; SELECT nextval('s')"), "57"),
        (format!("SELECT n FROM t WHERE CASE WHEN random() < 0 THEN {next} > 0 END"), "0A000"),
        ("SELECT EXISTS (SELECT nextval('s'), (SELECT currval('s')))".into(), "0A000"),
    ];
    expect_all(&Vec::from_iter(cases.iter().map(|(sql, rows)| (sql.as_str(), *rows)))).await;
}

#[tokio::test(start_paused = true)]
async fn a_failed_statement_keeps_the_setval_that_it_had_reached() {
    let mut steps = vec![(
        "CREATE SEQUENCE s; CREATE TABLE t (n int); INSERT INTO t VALUES (1), (1)".to_owned(),
        "",
    )];
    for (rest, state, next) in [
        ("setval('s', 50), (SELECT n FROM t)", "21000", "51"),
        ("(SELECT n FROM t), setval('s', 50)", "21000", "1"),
        ("(SELECT setval('s', 50)), 1 / (n - 1) FROM t", "22012", "51"),
        ("1 / (n - 1), (SELECT setval('s', 50)) FROM t", "22012", "1"),
        ("(SELECT setval('s', 50) FROM t)", "21000", "51"),
        ("setval('s', 10 * n) FROM generate_series(1, 5) n WHERE 1 / (3 - n) >= 0", "22012", "21"),
        ("setval('s', n), (SELECT 1 / (3 - n)) FROM generate_series(1, 5) n", "22012", "4"),
        ("n FROM t WHERE 1 / (n - 1) = (SELECT setval('s', 50))", "22012", "1"),
        ("n FROM t WHERE n < (SELECT setval('s', n + 9)) AND 1 / (n - 1) > 0", "22012", "1"),
        ("(SELECT setval('s', 50)) + 1 / (n - 1), generate_series(1, 2) FROM t", "22012", "51"),
        ("* FROM (VALUES ((SELECT setval('s', 50))), ((SELECT n FROM t))) v", "21000", "51"),
        (
            "sum((SELECT setval('s', 50)) + 1 / (n - 1)) FILTER (WHERE random() < 2) FROM t",
            "22012",
            "51",
        ),
        ("random() FROM t ORDER BY (SELECT setval('s', 50)) + 1 / (n - 1)", "22012", "51"),
        ("1 / (n - 1) FROM t WHERE (SELECT setval('s', 50)) > 0", "22012", "51"),
        ("n FROM t WHERE (SELECT setval('s', 50)) = 1 / (n - 1)", "22012", "51"),
        ("n FROM t WHERE n < (SELECT setval('s', 50)) AND 1 / (n - 1) > 0", "22012", "51"),
        ("sum((SELECT setval('s', 50)) + 1 / (n - 1)) FROM t", "22012", "51"),
        ("sum(1 / (n - 1)), sum((SELECT setval('s', 50))) FROM t", "22012", "1"),
        (
            "sum((SELECT setval('s', 50))) FILTER (WHERE n > 1), sum(1 / (n - 1)) FROM t",
            "22012",
            "1",
        ),
        ("DISTINCT (SELECT setval('s', 50)) + 1 / (n - 1) FROM t", "22012", "51"),
        ("DISTINCT 1 / (n - 1), (SELECT setval('s', 50)) FROM t", "22012", "1"),
        ("n FROM t ORDER BY (SELECT setval('s', 50)) + 1 / (n - 1)", "22012", "51"),
        ("1 / (n - 1) FROM t ORDER BY (SELECT setval('s', 50)) + n", "22012", "1"),
        ("count(*) FROM t GROUP BY (SELECT setval('s', 50)) + 1 / (n - 1)", "22012", "51"),
        ("n FROM t GROUP BY n HAVING (SELECT setval('s', 50)) > 1 / (count(*) - 2)", "22012", "51"),
    ] {
        steps.push((format!("ALTER SEQUENCE s RESTART; SELECT {rest}"), state));
        steps.push(("SELECT nextval('s')".into(), next));
    }
    expect_all(&Vec::from_iter(steps.iter().map(|(sql, rows)| (sql.as_str(), *rows)))).await;
}

#[tokio::test(start_paused = true)]
async fn a_cached_sum_of_floats_keeps_nothing_of_a_value_that_has_left() {
    let (stage, query) = (Stage::new().await, "SELECT sum(x), avg(x) FROM f WHERE k = 1");
    stage.run("CREATE TABLE f (k int, n int, x float8, PRIMARY KEY (k, n))").await;
    stage.run("INSERT INTO f SELECT 1, n, 0.25 FROM generate_series(1, 400) n").await;
    stage.run(&format!("CREATE CACHE c AS {}", query.replace('1', "$1"))).await;
    stage.expect(query, "100,0.25").await;
    for (value, sum) in
        [("1e20", "1e+20"), ("1e308", "1e+308"), ("Infinity", "Infinity"), ("NaN", "NaN")]
    {
        stage.run(&format!("INSERT INTO f VALUES (1, 0, '{value}')")).await;
        assert!(stage.run(query).await.starts_with(&format!("{sum},")), "{value}");
        stage.run("DELETE FROM f WHERE n = 0").await;
        stage.expect_resident(query, "100,0.25").await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_query_of_an_insert_recalls_a_number_before_its_row_draws_one() {
    expect_all(&[
        ("CREATE TABLE p (id serial); CREATE TABLE c (id serial, p bigint); ALTER SEQUENCE p_id_seq RESTART 70", ""),
        ("INSERT INTO p DEFAULT VALUES; INSERT INTO c (p) SELECT lastval() RETURNING *", "1,70"),
        ("SELECT nextval('c_id_seq'); INSERT INTO c (p) SELECT currval('c_id_seq') FROM generate_series(1, 2) RETURNING *", "3,2 4,3"),
        ("INSERT INTO c (p) VALUES (lastval()) RETURNING *", "5,5"),
        ("SELECT nextval('p_id_seq'); INSERT INTO c (p) VALUES (lastval()), (lastval()) RETURNING *", "6,71 7,6"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_column_that_nobody_reads_is_evaluated_only_for_an_effect() {
    let from = |columns| format!("FROM (SELECT n, {columns} FROM t) x; SELECT nextval('s')");
    let cases = [
        ("CREATE SEQUENCE s; CREATE TABLE t (n int); INSERT INTO t VALUES (0)".into(), ""),
        (format!("SELECT n {}", from("(SELECT nextval('s')), 1 / n + (SELECT 1)")), "2"),
        (format!("SELECT n {}", from("(SELECT nextval('s')), (SELECT 1 / n)")), "4"),
        (format!("SELECT n {}", from("(SELECT nextval('s')) IN (SELECT n FROM t)")), "6"),
        ("SELECT EXISTS (SELECT (SELECT current_setting('a.b', true)), nextval('s'))".into(), "t"),
    ];
    expect_all(&Vec::from_iter(cases.iter().map(|(sql, rows)| (sql.as_str(), *rows)))).await;
}

#[tokio::test(start_paused = true)]
async fn lastval_follows_a_setval_of_the_sequence_that_was_last_drawn_from() {
    expect_all(&[
        (
            "CREATE SEQUENCE s; CREATE SEQUENCE r; COMMIT; SELECT setval('s', 5); SELECT lastval()",
            "55000",
        ),
        (
            "SELECT nextval('s'); SELECT setval('s', 50); SELECT setval('s', 60); SELECT lastval()",
            "60",
        ),
        ("SELECT nextval('s'); SELECT setval('r', 70); SELECT lastval()", "61"),
        ("SELECT nextval('r'); SELECT setval('r', 90, false); SELECT lastval()", "71"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_session_recalls_no_number_of_a_sequence_that_was_dropped() {
    let drawn = "DROP SEQUENCE IF EXISTS s; CREATE SEQUENCE s; SELECT nextval('s')";
    expect_all(&[
        (&format!("{drawn}; DROP SEQUENCE s; SELECT lastval()"), "55000"),
        (&format!("{drawn}; DROP SEQUENCE s; CREATE SEQUENCE s; SELECT lastval()"), "55000"),
        (&format!("{drawn}; DROP SEQUENCE s; CREATE SEQUENCE s; SELECT currval('s')"), "55000"),
        (
            &format!("{drawn}; BEGIN; DROP SEQUENCE s; ROLLBACK; SELECT currval('s'), lastval()"),
            "1,1",
        ),
        (&format!("{drawn}; ALTER SEQUENCE s RESTART 9; SELECT currval('s'), lastval()"), "1,1"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_setting_of_the_application_is_empty_after_its_transaction() {
    let read = "SELECT current_setting('app.a') = ''";
    expect_all(&[
        (&format!("BEGIN; SET LOCAL app.a = '7'; COMMIT; {read}"), "t"),
        (&format!("BEGIN; SELECT set_config('app.a', '7', false); ROLLBACK; {read}"), "t"),
        (&format!("SET app.a = '7'; RESET ALL; {read}"), "t"),
        (read, "42704"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_index_goes_with_any_column_that_it_names() {
    expect_all(&[
        ("CREATE TABLE t (a int, b int, c int); CREATE UNIQUE INDEX one ON t (a) INCLUDE (b)", ""),
        ("CREATE INDEX part ON t (c) WHERE b > 0; CREATE TABLE child (a int REFERENCES t (a))", ""),
        ("ALTER TABLE t DROP b", "2BP01"),
        ("ALTER TABLE t DROP b CASCADE; INSERT INTO t VALUES (1), (1) RETURNING a", "1 1"),
        ("CREATE INDEX part ON t (c); INSERT INTO child VALUES (2)", ""),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn set_config_with_a_null_resets() {
    let (set, read) = ("SET app.a = '7'", "SELECT current_setting('app.a') || '.'");
    expect_all(&[
        (&format!("{set}; SELECT set_config('app.a', NULL, false); {read}"), "."),
        (&format!("{set}; {read} FROM (SELECT set_config('app.a', NULL, true)) x"), "."),
        (&format!("{set}; BEGIN; SELECT set_config('app.a', NULL, true); COMMIT; {read}"), "7."),
        (&format!("SELECT set_config('app.a', '8', NULL); {read}"), "8."),
        (
            &format!(
                "SELECT set_config('app.a', '1', false), set_config('app.a', '2', true); {read}"
            ),
            "1.",
        ),
        ("SET TIME ZONE 'Asia/Tokyo'; SELECT set_config('timezone', NULL, false)", "UTC"),
        ("SELECT set_config(NULL, '1', false)", "22004"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_row_beyond_the_limit_does_not_fail_its_query() {
    let rows = "generate_series(1, 5) n";
    expect_all(&[
        (&format!("SELECT n FROM {rows} WHERE 10 / (3 - n) > 0 LIMIT 2"), "1 2"),
        (&format!("SELECT n FROM {rows} WHERE 10 / (3 - n) > 0 LIMIT 3"), "22012"),
        (&format!("SELECT * FROM (SELECT 10 / (3 - n) FROM {rows}) x LIMIT 2"), "5 10"),
        (&format!("SELECT EXISTS (SELECT FROM {rows} WHERE 10 / (3 - n) > 0)"), "t"),
        (&format!("SELECT count(*) FROM {rows} WHERE 10 / (5 - n) > 0"), "22012"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_regclass_literal_follows_a_rename() {
    expect_all(&[
        ("CREATE TABLE old (n int); CREATE INDEX i ON old (n)", ""),
        ("CREATE VIEW early AS SELECT 'old' AS word, 'OLD'::regclass::text, 'i'::regclass::text AS i", ""),
        ("CREATE VIEW above AS TABLE early; CREATE VIEW top AS TABLE above", ""),
        ("CREATE VIEW late AS SELECT 'old'::text::regclass::text", ""),
        ("CREATE TABLE log (name text DEFAULT 'public.old'::regclass::text)", ""),
        ("BEGIN; ALTER TABLE old RENAME TO undone; ROLLBACK; TABLE top", "old,old,i"),
        ("ALTER TABLE old RENAME TO \"it's\"; CREATE TABLE old (n int); TABLE top", "old,\"it's\",i"),
        ("ALTER TABLE \"it's\" RENAME TO new; ALTER INDEX i RENAME TO j; TABLE top", "old,new,j"),
        ("ALTER TABLE old RENAME n TO m; TABLE late", "old"),
        ("INSERT INTO log DEFAULT VALUES RETURNING name", "new"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn only_the_literal_follows_where_a_definition_has_both_spellings() {
    expect_all(&[
        ("CREATE TABLE a (n int); CREATE VIEW v AS SELECT 'a'::text::regclass::text AS late, 'a'::regclass::text", ""),
        ("CREATE VIEW u AS SELECT 'a'::text::regclass::text AS own, * FROM v", ""),
        ("CREATE TABLE log (name text DEFAULT 'a'::regclass::text || 'a'::text::regclass::text)", ""),
        ("CREATE VIEW note AS SELECT obj_description('a'::regclass); CREATE INDEX i ON log (name) WHERE 'a'::regclass::oid > 0", ""),
        ("CREATE VIEW merged AS SELECT max('a'::text::regclass::text) AS late, max('a'::regclass::text)", ""),
        ("ALTER TABLE a RENAME TO b; CREATE TABLE a (n int); TABLE u", "a,a,b"),
        ("TABLE merged", "a,b"),
        ("INSERT INTO log DEFAULT VALUES RETURNING name", "ba"),
        ("SELECT pg_get_viewdef('note'::regclass) || pg_get_indexdef('i'::regclass) ~ 'public.b.*public.b'", "t"),
        ("DROP TABLE a", ""),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_regclass_literal_depends_on_what_it_names() {
    let mut cases = Vec::new();
    for (name, drop) in [
        ("t", "DROP TABLE t"),
        ("i", "DROP INDEX i"),
        ("i", "DROP TABLE t"),
        ("i", "ALTER TABLE t DROP n"),
        ("u", "ALTER TABLE t DROP n"),
        ("t_n_key", "ALTER TABLE t DROP CONSTRAINT t_n_key"),
        ("t_id_seq", "DROP TABLE t"),
        ("s", "DROP SEQUENCE s"),
        ("v", "DROP VIEW v"),
    ] {
        let all = "BEGIN; CREATE TABLE t (id serial, n int UNIQUE); CREATE INDEX i ON t (n); CREATE SEQUENCE s;
            CREATE UNIQUE INDEX u ON t (n, id); CREATE VIEW v AS SELECT 1; CREATE TABLE log (name text)";
        let left = "SELECT count(*) FROM pg_class, pg_attribute WHERE attrelid = oid
            AND (relname IN ('x', 'y', 'z') OR relname = 'log' AND atthasdef)";
        for user in [
            format!(
                "CREATE VIEW x AS SELECT '{name}'::regclass::text; CREATE VIEW y AS TABLE x; CREATE VIEW z AS SELECT 'y'::regclass::text"
            ),
            format!("ALTER TABLE log ALTER name SET DEFAULT '{name}'::regclass::text"),
            format!("CREATE INDEX x ON log (name) WHERE '{name}'::regclass::oid > 0"),
        ] {
            cases.push((format!("{all}; {user}; {drop}"), "2BP01"));
            cases.push((format!("{all}; {user}; {drop} CASCADE; {left}"), "0"));
        }
    }
    let mut cases = Vec::from_iter(cases.iter().map(|(script, answer)| (&**script, *answer)));
    cases.extend([
        ("CREATE TABLE a (name text DEFAULT 'a'::regclass::text); DROP TABLE a", ""),
        ("CREATE TABLE a (n int); CREATE TABLE b (name text DEFAULT 'a'::regclass::text); DROP TABLE a, b", ""),
        ("CREATE VIEW c AS SELECT 1; CREATE VIEW d AS SELECT 'c'::regclass::text; DROP VIEW c, d", ""),
        ("CREATE SEQUENCE e; CREATE VIEW f AS SELECT last_value FROM e; DROP SEQUENCE e", "2BP01"),
    ]);
    expect_all(&cases).await;
}

#[tokio::test(start_paused = true)]
async fn a_regclass_literal_has_to_name_something() {
    expect_all(&[
        ("CREATE VIEW v AS SELECT 'no'::regclass::text", "42P01"),
        ("CREATE VIEW v AS SELECT 'v'::regclass::text", "42P01"),
        ("CREATE VIEW v AS SELECT 'no.users'::regclass::text", "3F000"),
        ("CREATE VIEW v AS SELECT ''::regclass::text", "42602"),
        ("CREATE TABLE t (name text DEFAULT 'no'::regclass::text)", "42P01"),
        ("CREATE TABLE t (name text DEFAULT 't'::regclass::text)", ""),
        ("CREATE TABLE u (name text DEFAULT 'u_id_seq'::regclass::text, id serial)", ""),
        ("ALTER TABLE t ALTER name SET DEFAULT 'pg_no'::regclass::text", "42P01"),
        ("CREATE INDEX ON t (name) WHERE 'no'::regclass::oid > 0", "42P01"),
        ("CREATE VIEW v AS SELECT 'pg_class'::regclass::text AS a, 'information_schema.tables'::regclass::text AS b,
            '1259'::regclass::text AS c, 'users_pkey'::regclass::text AS d, 'no'::text::regclass::text AS e", ""),
        // A dump of an earlier release may name what it makes later.
        ("SET check_function_bodies = false; CREATE VIEW early AS SELECT 'late'::regclass::text, name FROM t;
            ALTER TABLE t ALTER name SET DEFAULT 'late'::regclass::text", ""),
        ("ALTER TABLE t RENAME name TO word; ALTER TABLE t ADD n int; CREATE VIEW w AS TABLE early", ""),
        ("CREATE TABLE late (n int); INSERT INTO t DEFAULT VALUES; TABLE w", "late,late"),
    ])
    .await;
}
