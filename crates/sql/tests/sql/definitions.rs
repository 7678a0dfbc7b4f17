//! What is printed for a definition means what that did when it was made, whatever has been altered since.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tributary_schema::Rel;
use tributary_sql::{Rebound, Statement, Viewpoint, rebind_views};
use tributary_value::{SqlResult, SqlState, Value};

use crate::database::Database;
use crate::generated;

const TABLES: &str =
    "CREATE TABLE p (a int PRIMARY KEY, b int, c int); CREATE TABLE q (a int, b int, d int)";
const ROWS: &str = "INSERT INTO p VALUES (1, 2, 5), (2, NULL, 6), (3, 2, 7);
    INSERT INTO q VALUES (1, 1, 8), (1, 3, 9), (NULL, 2, 8), (3, 2, 1), (4, NULL, 9)";

/// Each way in which a query can come to mean something else, and each spelling of a table in `FROM`.
const VIEWS: [&str; 30] = [
    "TABLE p",
    "TABLE ONLY (q) ORDER BY d",
    "SELECT * FROM p GROUP BY a",
    "SELECT p.*, count(q.d) n FROM p LEFT JOIN q ON q.a = p.a GROUP BY p.a",
    "SELECT count(*) FROM (SELECT DISTINCT * FROM q) s",
    "SELECT (SELECT max(d - c) FROM q WHERE d > b) m FROM p",
    "SELECT * FROM p NATURAL JOIN q",
    "SELECT x.c FROM p x NATURAL JOIN p y GROUP BY x.a",
    "SELECT * FROM p FULL JOIN q USING (a, b)",
    "SELECT k, m FROM (p JOIN q ON p.a = q.a) j (i, x, y, k, z, m)",
    "SELECT row_to_json(j)::text r FROM (p JOIN q USING (a, b)) j",
    "SELECT row_to_json(s)::text r FROM (SELECT c FROM p) s, q",
    "SELECT k, c FROM p AS x (k) GROUP BY k",
    "SELECT z FROM q x (i, y, z)",
    "SELECT public.p.c, public.q.* FROM public.p, ONLY q WHERE p.c = 5",
    "SELECT b + 1 AS e, count(*) FROM q GROUP BY e",
    "SELECT c AS d FROM p ORDER BY d DESC LIMIT 1",
    "SELECT count(*) FROM (SELECT DISTINCT * FROM p, q, (SELECT 1 i, 2 i) t) s",
    "SELECT count(*) FROM (SELECT DISTINCT * FROM p, q) s",
    "SELECT c FROM p WHERE EXISTS (SELECT * FROM q WHERE d = c + 3)",
    "SELECT c, s.* FROM p, LATERAL (SELECT d, p.b FROM q WHERE q.a = p.a) s",
    "WITH x AS (SELECT c FROM p), q AS (SELECT d FROM q) SELECT * FROM x, q",
    "WITH unused AS (SELECT d FROM q) SELECT c FROM p",
    "SELECT (WITH unused AS (SELECT c, d FROM q) SELECT 1) one FROM p",
    "TABLE p UNION ALL TABLE q",
    "SELECT*FROM\"p\"WHERE\"c\">5",
    "SELECT U&\"\\0063\", U&\"!0064\" UESCAPE '!' FROM U&\"\\0070\" /* é */, q * -- no more\n",
    "SELECT U&'\\0032024-01-01' /* ' */ < timestamptz '2025-01-01+00' AS x FROM p, q",
    "SELECT x FROM p, unnest(ARRAY[c, b]) x",
    "SELECT c FROM p WHERE (a, b) IN (SELECT a, b FROM q)",
];
const NAMES: [&str; 12] =
    ["a", "b", "c", "d", "e", "k", "p", "q", "s", "x", "\"select\"", "\"A \"\"b\""];

fn run(database: &mut Database, script: &str) -> SqlResult<()> {
    script.split(';').try_for_each(|sql| database.execute(&database.bind(sql)?).map(drop))
}

fn database(script: &str) -> Database {
    let mut database = Database::default();
    run(&mut database, &format!("{TABLES}; {ROWS}; {script}")).unwrap();
    database
}

/// The names of the columns, and then the rows.
fn answer(database: &mut Database, sql: &str) -> Vec<String> {
    let statement = database.bind(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
    let Statement::Select { query, .. } = &statement else { panic!("{sql}") };
    let rows = database.execute(&statement).unwrap_or_else(|error| panic!("{sql}: {error}"));
    let mut rows = Vec::from_iter(rows.iter().map(|row| format!("{row:?}")));
    rows.sort();
    query.columns.iter().map(|it| it.name.clone()).chain(rows).collect()
}

fn printed(database: &Database, path: &str) -> String {
    Viewpoint::under(&database.catalog, path).view(&database.catalog.views["v"]).unwrap()
}

fn any_change(database: &Database, random: &mut StdRng) -> String {
    let tables = Vec::from_iter(database.catalog.tables.values());
    let table = tables.choose(random).unwrap();
    let columns = Vec::from_iter(table.visible_columns().map(|(_, it)| &it.name));
    let column = columns.choose(random).map_or("a".into(), |it| tributary_sql::quoted(it));
    let name = NAMES.choose(random).unwrap();
    let change = match random.random_range(0..6) {
        0 => format!("RENAME TO {name}"),
        1 => format!("DROP {column}"),
        2 | 3 => format!("ADD {name} int DEFAULT {}", random.random_range(0..99)),
        _ => format!("RENAME {column} TO {name}"),
    };
    format!("ALTER TABLE {} {change}", tributary_sql::quoted(&table.name))
}

/// Alters the tables of the view `v` at random, and returns how many changes were taken.
fn alter_and_compare(database: &mut Database, seed: u64) -> usize {
    let (mut random, mut changes) = (StdRng::seed_from_u64(seed), Vec::new());
    let view = printed(database, "public");
    for _ in 0..12 {
        let change = any_change(database, &mut random);
        changes.extend(run(database, &change).map(|()| change));
        for sql in ["public", ""].map(|path| printed(database, path)) {
            let (found, meant) = (answer(database, &sql), answer(database, "TABLE v"));
            assert_eq!(found, meant, "{view} is {sql} after {changes:?}");
        }
        let Rebound { mended, doubtful, .. } = rebind_views(&database.catalog);
        assert!(mended.is_empty() && doubtful.is_empty(), "{view} is doubted after {changes:?}");
    }
    changes.len()
}

#[test]
fn a_printed_view_gives_the_views_rows_after_any_changes_of_its_tables() {
    let each =
        |(view, seed)| alter_and_compare(&mut database(&format!("CREATE VIEW v AS {view}")), seed);
    let made: usize =
        VIEWS.iter().flat_map(|view| (0..30).map(move |seed| (view, seed))).map(each).sum();
    assert!(made > 5_000, "only {made} changes were made");
}

#[test]
fn so_does_a_random_one() {
    let each = |seed| {
        let (mut database, setup) = (Database::default(), generated::SETUP.join(";"));
        let script = format!("{setup}; CREATE VIEW v AS {}; TABLE v", generated::query(seed));
        run(&mut database, &script).map_or(0, |()| alter_and_compare(&mut database, seed))
    };
    let made: usize = (0..300).map(each).sum();
    assert!(made > 1_000, "only {made} changes were made");
}

#[test]
fn a_view_is_printed_as_it_was_written_while_that_is_true() {
    for (view, changes, expected) in [
        (
            "select  P.b from p AS \"P\", P",
            "ALTER TABLE p ADD z int; ALTER TABLE p RENAME c TO y",
            None,
        ),
        ("SELECT b FROM p", "ALTER TABLE p DROP c", None),
        ("SELECT * FROM p", "ALTER TABLE q ADD z int", None),
        ("SELECT * FROM p", "ALTER TABLE p ADD z int", Some("SELECT p.a, p.b, p.c FROM p")),
        ("SELECT b FROM p", "ALTER TABLE p RENAME TO r", Some("SELECT b FROM public.r p")),
        ("SELECT b FROM p", "ALTER TABLE p RENAME b TO z", Some("SELECT b FROM public.p p (a, b)")),
        ("SELECT b FROM p", "ALTER TABLE p RENAME b TO z; ALTER TABLE p RENAME z TO b", None),
        (
            "SELECT now() > '2024-01-01' x, '2024-01-01' y",
            "SELECT",
            Some("SELECT now() > '2024-01-01 00:00:00+00' x, '2024-01-01' y"),
        ),
    ] {
        let database = database(&format!("CREATE VIEW v AS {view}; {changes}"));
        assert_eq!(printed(&database, "public"), expected.unwrap_or(view), "{changes}");
    }
}

#[test]
fn every_name_is_qualified_for_a_path_without_public() {
    let database = database(
        "CREATE TYPE m AS ENUM ('x'); CREATE SEQUENCE s; CREATE VIEW w AS SELECT 1 n;
        CREATE VIEW v AS SELECT 'x'::m a, m 'x' b, '{x}'::m[] c, 'm[]'::regtype::text d, nextval('s') e,
        'p'::regclass::text f, 'p'::text::regclass::text g, 'pg_class'::regclass::text h, 'p' i FROM p, w, s, pg_class",
    );
    let expected = "SELECT 'x'::public.m a, public.m 'x' b, '{x}'::public.m[] c, 'public.m[]'::regtype::text d, nextval('public.s') e,
        'public.p'::regclass::text f, 'p'::text::regclass::text g, 'pg_class'::regclass::text h, 'p' i FROM public.p, public.w, public.s, pg_class";
    assert_eq!(printed(&database, "pg_catalog"), expected);
}

/// As in PostgreSQL 15.
#[test]
fn a_view_holds_all_that_it_names_and_nothing_else() {
    let (held, free) = (Err(SqlState::DEPENDENT_OBJECTS_STILL_EXIST), Ok(()));
    for (query, change, expected) in [
        ("TABLE q", "ALTER TABLE q DROP d", held),
        ("TABLE q", "ALTER TABLE q RENAME TO r; ALTER TABLE r DROP d", held),
        ("TABLE q", "ALTER TABLE q ADD z int; ALTER TABLE q DROP z", free),
        ("TABLE q", "ALTER TABLE q ALTER d TYPE bigint", Err(SqlState::NOT_SUPPORTED)),
        ("SELECT a FROM q", "ALTER TABLE q DROP d", free),
        ("SELECT 1 FROM q x NATURAL JOIN q y", "ALTER TABLE q DROP d", held),
        ("SELECT 1 FROM q x JOIN q y USING (b)", "ALTER TABLE q DROP b", held),
        ("SELECT 1 FROM q x JOIN q y USING (b)", "ALTER TABLE q DROP d", free),
        ("SELECT c", "ALTER TABLE p DROP c", held),
        ("SELECT FROM q", "DROP TABLE q", held),
        ("SELECT FROM q", "ALTER TABLE q RENAME TO r; CREATE TABLE q (); DROP TABLE q", free),
        ("SELECT nextval('s')", "DROP SEQUENCE s", held),
        ("SELECT currval('s'::regclass)", "DROP SEQUENCE s", held),
        ("TABLE s", "DROP SEQUENCE s", held),
        ("SELECT nextval('s'::text)", "DROP SEQUENCE s", free),
        ("SELECT nextval(('s'::text)::regclass)", "DROP SEQUENCE s", free),
        ("SELECT NULL::m[]", "DROP TYPE m", held),
    ] {
        // Nothing reads the query, or only that which is read refers to the outer row.
        for view in ["SELECT (WITH w AS (?) SELECT 1) n FROM p", "SELECT EXISTS (?) n FROM p"] {
            let view = view.replace('?', query);
            let made =
                format!("CREATE SEQUENCE s; CREATE TYPE m AS ENUM (); CREATE VIEW v AS {view}");
            let mut database = database(&made);
            let outcome = run(&mut database, change).map_err(|it| it.state);
            assert_eq!(outcome, expected, "{view}, {change}");
        }
    }
}

#[test]
fn a_view_that_could_not_be_printed_once_its_table_grows_is_refused() {
    let view = "CREATE VIEW v AS SELECT count(*) FROM (SELECT * FROM p, (SELECT 1 i, 2 i) t GROUP BY 1, 4, 5) s";
    assert_eq!(run(&mut database("SELECT"), view).unwrap_err().state, SqlState::NOT_SUPPORTED);
}

/// Earlier releases stored it so, and their views' texts are recognised by binding them again.
#[test]
fn a_view_keeps_its_condition_where_it_is_written_and_its_readers_move_it() {
    let mut database = Database::default();
    let mut run = |sql| database.execute(&database.bind(sql).unwrap()).unwrap();
    run("CREATE TABLE t (id int PRIMARY KEY, price numeric)");
    run("INSERT INTO t VALUES (1, 1.0), (2, 1.00)");
    run("CREATE VIEW v AS SELECT count(*) FROM t GROUP BY price HAVING price::text = '1.00'");
    assert_eq!(run("TABLE v"), [[Value::Int(1)]]);
    let (having, _) = database.catalog.views["v"].query.rel.inputs()[0];
    assert!(matches!(having, Rel::Filter { condition, .. } if !condition.columns().is_empty()));
}
