//! Sequences, and when a call with an effect is made, as in PostgreSQL 15.

use crate::answers::expect_all;
use crate::stage::Stage;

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

#[tokio::test(start_paused = true)]
async fn a_dot_in_a_sequences_name_needs_no_quotes() {
    expect_all(&[
        (r#"CREATE SEQUENCE "my.seq"; SELECT nextval('my.seq')"#, "1"),
        ("SELECT nextval('public.My.Seq')", "2"),
        ("CREATE VIEW v AS SELECT nextval('my.seq'); TABLE v", "3"),
        (
            r#"SET search_path = ''; SELECT pg_get_viewdef('public.v'::regclass)"#,
            r#" SELECT nextval('public."my.seq"');"#,
        ),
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
async fn an_identity_is_widened_with_its_column() {
    expect_all(&[
        ("CREATE TABLE t (id int GENERATED BY DEFAULT AS IDENTITY, n serial); ALTER SEQUENCE t_id_seq AS int; ALTER SEQUENCE t_n_seq AS int", ""),
        ("ALTER TABLE t ALTER id TYPE bigint, ALTER n TYPE bigint; SELECT setval('t_id_seq', 3000000000)", "3000000000"),
        ("SELECT setval('t_n_seq', 3000000000)", "22003"),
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
