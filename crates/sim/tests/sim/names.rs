//! Names in strings and in the search path, and the far ends of sequences and patterns. Each statement
//! has what PostgreSQL 15 answers, unless a comment says otherwise.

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
async fn a_regtype_or_regnamespace_literal_has_to_name_something() {
    let view = |list: &str| format!("CREATE VIEW v AS SELECT {list}");
    expect_all(&[
        (&view("'no'::regtype::text"), "42704"),
        (&view("'no.int4'::regtype::text"), "3F000"),
        (&view("'pg_catalog.integer'::regtype::text"), "42704"),
        (&view("'a.b.c'::regtype::text"), "0A000"),
        (&view("'int) + (1'::regtype::text"), "42601"),
        (&view("''::regtype::text"), "42601"),
        (&view("coalesce(pg_typeof(1), 'no')::text"), "42704"),
        (&view("'no'::regnamespace::text"), "3F000"),
        (&view("'no.public'::regnamespace::text"), "42602"),
        ("CREATE TABLE t (name text DEFAULT 'no'::regtype::text)", "42704"),
        ("CREATE INDEX ON users (name) WHERE 'no'::regnamespace::oid > 0", "3F000"),
        (&view("'character varying(3)[]'::regtype::text a, '23'::regtype::text b, 'PUBLIC'::regnamespace::text c"), ""),
        ("SELECT 'float(3)'::regtype, 'int ARRAY'::regtype", "real,integer[]"),
        ("TABLE v", "character varying[],integer,public"),
        ("CREATE VIEW w AS SELECT 'no'::text::regtype::text a, to_regtype('no')::text b, 'inet'::regtype::text c", ""),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_enum_is_kept_by_each_definition_that_names_it() {
    let definitions = [
        "CREATE VIEW v AS SELECT 'mood'::regtype::text",
        "CREATE VIEW v AS SELECT (regtype 'public.MOOD[]')::text",
        "CREATE VIEW v AS SELECT 'ok'::mood::text",
        "ALTER TABLE users ALTER name SET DEFAULT 'mood'::regtype::text",
        "ALTER TABLE users ALTER name SET DEFAULT 'ok'::mood::text",
        "ALTER TABLE users ADD CONSTRAINT c CHECK (name <> 'ok'::mood::text)",
        "CREATE INDEX i ON users (name) WHERE 'mood'::regtype::oid > 0",
    ];
    let left = "SELECT (SELECT count(*) FROM pg_class WHERE relname IN ('v', 'i')) + (SELECT count(*) FROM pg_attrdef
        WHERE adbin LIKE '%mood%') + (SELECT count(*) FROM pg_constraint WHERE conname = 'c')";
    let create = "CREATE TYPE mood AS ENUM ('ok')";
    let steps = |definition| {
        [(create, ""), (definition, ""), ("DROP TYPE mood", "2BP01"), (left, "1")]
            .into_iter()
            .chain([("DROP TYPE mood CASCADE", ""), (left, "0")])
    };
    let late = "CREATE VIEW w AS SELECT 'mood'::text::regtype::text a, 'mood' b; DROP TYPE mood";
    let cases = definitions.into_iter().flat_map(steps).chain([(create, ""), (late, "")]);
    expect_all(&Vec::from_iter(cases)).await;
}

#[tokio::test(start_paused = true)]
async fn a_literal_has_to_name_something_under_the_settings_of_a_dump_too() {
    let loaded = |sql| format!("SET check_function_bodies = off; {sql}");
    expect_all(&[
        (&loaded("CREATE VIEW v AS SELECT 'missing'::regclass::text"), "42P01"),
        (&loaded("CREATE VIEW v AS SELECT 'missing'::regtype::text"), "42704"),
        (&loaded("ALTER TABLE users ALTER name SET DEFAULT 'missing'::regclass::text"), "42P01"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_sequence_that_a_definition_names_as_a_text_is_looked_up_each_time() {
    expect_all(&[
        ("CREATE SEQUENCE q; CREATE TABLE t (n int DEFAULT nextval('q'::text))", ""),
        ("CREATE VIEW v AS SELECT nextval(('q'::text)::regclass)", ""),
        ("INSERT INTO t DEFAULT VALUES RETURNING n", "1"),
        ("TABLE v", "2"),
        ("DROP SEQUENCE q", ""),
        ("TABLE v", "42P01"),
        ("INSERT INTO t DEFAULT VALUES", "42P01"),
        ("CREATE SEQUENCE q START 50", ""),
        ("INSERT INTO t VALUES (DEFAULT), (DEFAULT) RETURNING n", "50 51"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn the_catalogs_qualify_a_name_that_the_path_would_not_find() {
    let dumping = |sql| {
        format!(
            "SELECT set_config('search_path', '', false); SET synchronize_seqscans = off; SELECT {sql}"
        )
    };
    expect_all(&[
        ("CREATE TYPE m AS ENUM (); CREATE TABLE t (id serial PRIMARY KEY, up int REFERENCES t, m m[])", ""),
        (&dumping("current_schemas(false)"), "{}"),
        (&dumping("'public.t'::regclass, 'pg_class'::regclass, 'public.m[]'::regtype"), "public.t,pg_class,public.m[]"),
        (&dumping("pg_get_expr(adbin, adrelid) FROM pg_attrdef"), "nextval('public.t_id_seq'::regclass)"),
        (
            &dumping("pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 't_up_fkey'"),
            "FOREIGN KEY (up) REFERENCES public.t(id)",
        ),
        ("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef", "nextval('t_id_seq'::regclass)"),
    ])
    .await;
}

/// The catalog's encoding has a limit of its own on depth.
#[tokio::test(start_paused = true)]
async fn the_deepest_definition_that_binds_is_stored_and_read_back() {
    let mut stage = Stage::new().await;
    stage.run(&format!("CREATE VIEW v0 AS SELECT id{} AS n FROM users", " + id".repeat(40))).await;
    let above = |depth| format!("CREATE VIEW v{} AS SELECT n FROM v{depth}", depth + 1);
    let mut deepest = 0;
    while stage.try_on(0, &above(deepest)).await.is_ok() {
        deepest += 1;
    }
    assert!(deepest > 100, "{deepest}");
    crate::losses::restart_all(&mut stage, false).await;
    let shown = stage.run(&format!("SELECT pg_get_viewdef('v{deepest}'::regclass)")).await;
    assert_eq!(shown, format!(" SELECT n FROM v{};", deepest - 1));
    // A query is deeper than what it reads.
    assert_eq!(stage.run(&format!("SELECT count(n) FROM v{}", deepest - 2)).await, "0");
}

#[tokio::test(start_paused = true)]
async fn a_name_has_at_most_three_parts_and_is_of_this_database() {
    expect_all(&[
        ("SELECT nextval('a.b.c')", "0A000"),
        ("SELECT to_regclass('a.public.users')", "0A000"),
        ("SELECT 'a.b.c'::regtype", "0A000"),
        ("SELECT 'no.int4'::regtype", "3F000"),
        ("SELECT 'tributary.a.public.users'::regclass", "42601"),
        ("SELECT '.users'::regclass", "42602"),
        (r#"SELECT to_regclass('"".users') IS NULL"#, "t"),
        ("SELECT 'no.public'::regnamespace", "42602"),
        ("DROP TABLE a.tributary.public.users", "42601"),
        ("CREATE SEQUENCE s; ALTER SEQUENCE s OWNED BY a.public.users.id", "0A000"),
        ("CREATE TYPE tributary.public.mood AS ENUM (); DROP TYPE tributary.public.mood", ""),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_search_path_is_a_list_of_identifiers() {
    expect_all(&[
        ("SET search_path = 'public, x'; SELECT current_schema IS NULL", "t"),
        ("SET search_path = 'public, x'; SHOW search_path", "\"public, x\""),
        (
            "SET search_path = '$user', 'a\"b', '', public; SHOW search_path",
            r#""$user", "a""b", "", public"#,
        ),
        ("SET search_path = 1, '2', -1.5, public; SHOW search_path", r#"1, "2", -1.5, public"#),
        ("SET search_path = 'PG_CATALOG', 'x,pg_catalog', public; SELECT current_schema", "public"),
        ("SELECT set_config('search_path', 'x , PUBLIC', false); SELECT current_schema", "public"),
        (
            "SELECT set_config('search_path', 'x.pg_catalog,public', false); SELECT current_schema",
            "public",
        ),
        ("SELECT set_config('search_path', 'public,', false)", "22023"),
        ("SELECT set_config('search_path', 'a b, public', false)", "22023"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn current_schemas_follows_the_path() {
    let under = |path| {
        format!("SET search_path = {path}; SELECT current_schemas(false), current_schemas(true)")
    };
    expect_all(&[
        (&under("DEFAULT"), "{public},{pg_catalog,public}"),
        (&under("''"), "{},{pg_catalog}"),
        (&under("pg_catalog"), "{pg_catalog},{pg_catalog}"),
        (&under("no, public, pg_catalog, public"), "{public,pg_catalog},{public,pg_catalog}"),
        ("SELECT current_schemas(NULL) IS NULL", "t"),
        (
            "CREATE VIEW v AS SELECT current_schemas(false); SET search_path = ''; TABLE public.v",
            "{}",
        ),
    ])
    .await;
}

/// PostgreSQL takes these. But an earlier release's log may hold such a write, which failed and must fail again.
#[tokio::test(start_paused = true)]
async fn a_write_whose_pattern_says_how_it_is_to_be_read_still_fails() {
    expect_all(&[
        ("CREATE TABLE t (id int PRIMARY KEY, pattern text CHECK ('a' ~ pattern))", ""),
        ("INSERT INTO t VALUES (1, '***=a')", "0A000"),
        ("INSERT INTO t VALUES (1, '***:a')", "0A000"),
        ("INSERT INTO t VALUES (1, '***a')", "2201B"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_sequence_can_be_set_to_its_last_value() {
    let (last, least) = (&i64::MAX.to_string(), &i64::MIN.to_string());
    expect_all(&[
        (&format!("CREATE SEQUENCE a; SELECT setval('a', {last})"), last),
        ("SELECT nextval('a')", "2200H"),
        ("SELECT last_value, is_called FROM a", &format!("{last},t")),
        (&format!("SELECT setval('a', {last}, false); SELECT nextval('a')"), last),
        (&format!("SELECT setval('a', {last}, false), nextval('a')"), &format!("{last},{last}")),
        ("SELECT nextval('a')", "2200H"),
        ("ALTER SEQUENCE a RESTART; SELECT nextval('a')", "1"),
        (
            &format!("CREATE SEQUENCE b INCREMENT -5; SELECT setval('b', {least} + 4)"),
            &(i64::MIN + 4).to_string(),
        ),
        ("SELECT nextval('b')", "2200H"),
        (&format!("DROP SEQUENCE b; CREATE SEQUENCE b START {last}; SELECT nextval('b')"), last),
    ])
    .await;
}
