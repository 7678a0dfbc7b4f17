//! Small statements that need a whole session, each with what PostgreSQL 15 answers or our refusal.

use crate::stage::Stage;

/// Each script runs in a session of its own, and must end with these rows or this SQLSTATE.
pub async fn expect_all(cases: &[(&str, &str)]) {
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
async fn an_error_gives_whole_names_whatever_they_hold() {
    let stage = Stage::new().await;
    stage.run(r#"CREATE TABLE "p"" q" (id int PRIMARY KEY); INSERT INTO "p"" q" VALUES (1)"#).await;
    let table = r#"CREATE TABLE "a"" b" (id int CONSTRAINT "k"" table ""x" PRIMARY KEY,
        u int CONSTRAINT "u"" v" UNIQUE, "n"" m" int NOT NULL CONSTRAINT "c"" d" CHECK ("n"" m" > 0),
        p int CONSTRAINT "f"" g" REFERENCES "p"" q")"#;
    stage.run(table).await;
    stage.run(r#"INSERT INTO "a"" b" VALUES (1, 1, 1, 1), (2, NULL, 1, 1)"#).await;
    for (sql, field) in [
        (r#"INSERT INTO "a"" b" VALUES (1, 3, 1)"#, r#"nk" table "x"#),
        (r#"INSERT INTO "a"" b" VALUES (3, 1, 1)"#, r#"nu" v"#),
        (r#"INSERT INTO "a"" b" SELECT 3, u, 1 FROM "a"" b" WHERE id = 1"#, r#"nu" v"#),
        (r#"INSERT INTO "a"" b" VALUES (3, 3, NULL)"#, r#"cn" m"#),
        (r#"INSERT INTO "a"" b" VALUES (3, 3, 0)"#, r#"nc" d"#),
        (r#"INSERT INTO "a"" b" VALUES (3, 3, 1, 9)"#, r#"nf" g"#),
        (r#"DELETE FROM "p"" q""#, r#"nf" g"#),
        (r#"ALTER TABLE "a"" b" ALTER u SET NOT NULL"#, "cu"),
        (r#"ALTER TABLE "a"" b" ADD "x"" y" int NOT NULL"#, r#"cx" y"#),
        (r#"ALTER TABLE "a"" b" ADD CONSTRAINT "x"" y" CHECK (id > 1)"#, r#"nx" y"#),
        (r#"ALTER TABLE "a"" b" ADD CONSTRAINT "x"" y" UNIQUE (p)"#, r#"nx" y"#),
        (r#"SELECT 1; ALTER TABLE "a"" b" ADD CONSTRAINT "x"" y" UNIQUE (p)"#, r#"nx" y"#),
    ] {
        let replies = stage.converse(&[sql]).await;
        let fields = format!("\0spublic\0ta\" b\0{field}\0\0Z");
        assert!(replies.contains(&fields), "{sql}: {replies:?}");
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
    ])
    .await;
}
