//! What a dump is told of the definitions that an earlier release left.

use std::sync::Arc;

use tributary_schema::Catalog;
use tributary_sql::{Statement, apply_ddl, bind, parse};
use tributary_value::{CatalogCall, Meter, Named, SqlState, meter};

use crate::functions::view_definition;
use crate::objects::{Kind, relations};

/// No older rows are checked, as if each statement had lost its node.
fn apply(catalog: Catalog, script: &str) -> Catalog {
    parse(script).unwrap().iter().fold(catalog, |catalog, parsed| {
        let Ok(Statement::Ddl(ddl)) = bind(parsed, &catalog, &[]) else { panic!("it is no DDL") };
        apply_ddl(&catalog, &ddl).unwrap().catalog
    })
}

#[test]
fn a_half_built_not_null_is_not_shown() {
    let script = "CREATE TABLE t (a int NOT NULL, b int); ALTER TABLE t ALTER b SET NOT NULL";
    let catalog = apply(Catalog::default(), script);
    let table = relations(&catalog).unwrap().into_iter().find(|it| it.name == "t").unwrap();
    let shown = table.attributes(&catalog).into_iter().map(|it| it.not_null);
    assert_eq!(Vec::from_iter(shown), [true, false]);
}

const TABLES: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, m int);
    CREATE TABLE u (id int PRIMARY KEY, k int)";

/// With a view `v` whose text is left as it was by `changes`.
fn with_stale_view(text: &str, changes: &str) -> Catalog {
    let script = format!("{TABLES}; CREATE VIEW v AS {text}; {changes}");
    let mut catalog = apply(Catalog::default(), &script);
    Arc::make_mut(&mut catalog.views["v"]).sql = text.into();
    catalog
}

/// Of `v` as it is shown.
fn meaning(catalog: &Catalog) -> (Vec<String>, Vec<String>) {
    let shown = view_definition(&catalog.views["v"], catalog);
    describe(&apply(catalog.clone(), &format!("DROP VIEW v; CREATE VIEW v AS {shown}")))
}

/// The names of the columns of `v`, and of the tables that it reads.
fn describe(catalog: &Catalog) -> (Vec<String>, Vec<String>) {
    let query = &catalog.views["v"].query;
    let tables = query.rel.tables().into_iter().map(|id| catalog.tables[&id].name.clone());
    (query.columns.iter().map(|it| it.name.clone()).collect(), tables.collect())
}

#[test]
fn a_view_whose_text_an_earlier_release_left_stale_is_shown_as_it_was_bound() {
    // Each has a part of what is to be shown.
    for (text, changes, part) in [
        ("SELECT * FROM t GROUP BY id", "ALTER TABLE t ADD j int", "SELECT t.id, t.n, t.m FROM"),
        ("SELECT * FROM t GROUP BY id", "ALTER TABLE t RENAME n TO j", r#"("id", "n", "m")"#),
        ("TABLE t", "ALTER TABLE t RENAME TO old; CREATE TABLE t (j int)", "FROM public.old"),
        (
            "SELECT count(*) FROM (SELECT DISTINCT * FROM u) d",
            "ALTER TABLE u ADD j int",
            "SELECT id, k FROM",
        ),
        ("SELECT (SELECT n FROM u) FROM t", "ALTER TABLE u ADD n int", "SELECT id, k FROM"),
        (
            "SELECT n, t.m, sum(k) FROM t JOIN u ON u.id = t.id GROUP BY t.id",
            "ALTER TABLE t RENAME n TO a; ALTER TABLE t RENAME m TO b; ALTER TABLE t ADD n int;
            ALTER TABLE t RENAME TO w",
            "public.w AS t (id, n, m, ",
        ),
        (
            "SELECT n, k FROM ONLY t, ONLY u",
            "ALTER TABLE u RENAME TO w; ALTER TABLE t RENAME TO u",
            "FROM public.u) AS t",
        ),
        (
            "SELECT n FROM t GROUP BY id",
            "ALTER TABLE t RENAME n TO old; ALTER TABLE t RENAME m TO n; ALTER TABLE t ADD j int",
            "t (id, n, old)",
        ),
        ("SELECT now() > '2024-01-01' a, '2024-01-01' b", "", "00:00+00' a, '2024-01-01' b"),
    ] {
        let catalog = with_stale_view(text, changes);
        let shown = view_definition(&catalog.views["v"], &catalog);
        assert!(shown.contains(part), "{text} is shown as {shown}");
        assert_eq!(meaning(&catalog), describe(&catalog), "{shown}");
        let altered = apply(catalog, "ALTER TABLE u ADD z int; ALTER TABLE IF EXISTS t ADD z int");
        assert_eq!(meaning(&altered), describe(&altered), "{shown}");
    }
}

#[test]
fn a_stale_text_is_mended_though_it_was_reworded_in_part() {
    let text = "SELECT n, count(k) FROM t, u GROUP BY t.id";
    let mut catalog =
        with_stale_view(text, "ALTER TABLE t RENAME n TO a; ALTER TABLE u RENAME k TO b");
    let reworded = text.replace(", u", ", (SELECT id, b AS k FROM public.u) AS u");
    Arc::make_mut(&mut catalog.views["v"]).sql =
        format!("SELECT * FROM ({reworded}\n) AS named (\"n\")");
    assert_eq!(meaning(&catalog), describe(&catalog));
}

#[test]
fn a_text_that_is_true_is_shown_as_it_is_stored() {
    let views = "CREATE VIEW a AS TABLE t; CREATE VIEW b AS SELECT * FROM t GROUP BY id;
        CREATE VIEW c (x) AS SELECT n, '2024-01-01'::timestamp FROM t WHERE EXISTS (TABLE u);
        ALTER TABLE t ADD j int; CREATE VIEW d AS WITH unused AS (TABLE u) SELECT j FROM a, t";
    let mut catalog = apply(Catalog::default(), &format!("{TABLES}; {views}"));
    for change in ["u ADD i int", "t RENAME n TO o", "t ADD n int", "t RENAME TO w", "w ADD p int"]
    {
        catalog = apply(catalog, &format!("ALTER TABLE {change}"));
        for view in catalog.views.values() {
            assert_eq!(view_definition(view, &catalog), format!(" {};", view.sql), "{change}");
        }
    }
}

#[test]
fn an_earlier_releases_defaults_and_checks_are_shown_with_offsets_and_parentheses() {
    let (day, local, check) = ("'2030-01-01'", "now() AT TIME ZONE 'utc'", "a > '2024-01-01'");
    let script = format!(
        "CREATE TABLE t (a timestamptz DEFAULT {day} CONSTRAINT c CHECK ({check}), b timestamp DEFAULT ({local}))"
    );
    let mut catalog = apply(Catalog::default(), &script);
    let id = catalog.table_named("t").unwrap().id;
    catalog.texts.defaults[&(id, 0)].sql = day.into();
    catalog.texts.defaults[&(id, 1)].sql = local.into();
    catalog.texts.checks.insert((id, "c".into()), check.into());
    let table = relations(&catalog).unwrap().into_iter().find(|it| it.name == "t").unwrap();
    let defaults = Vec::from_iter(table.attributes(&catalog).into_iter().flat_map(|it| it.default));
    assert_eq!(defaults, ["'2030-01-01 00:00:00+00'".into(), format!("({local})")]);
    let Kind::Table(table, constraints) = table.kind else { panic!("it is a table") };
    assert_eq!(constraints[0].definition(table, &catalog), "CHECK (a > '2024-01-01 00:00:00+00')");
}

#[test]
fn a_name_is_looked_up_however_long_the_checks_of_all_tables_are() {
    let code = "1".repeat(200_000);
    let table = |n| format!("CREATE TABLE t{n} (a text CHECK (a <> '{code}'));");
    let catalog = apply(Catalog::default(), &String::from_iter((0..12).map(table)));
    Meter::new(meter::EVALUATION_STEPS).run(|| {
        crate::call(CatalogCall::Lookup(Named::Relation), &["pg_class".into()], &catalog).unwrap();
        meter::spend(0).unwrap();
    });
}

#[test]
fn a_view_is_reworded_for_a_table_that_only_an_unused_with_query_reads() {
    let view = "CREATE VIEW v AS WITH unused AS (SELECT k FROM u) SELECT n FROM t";
    let mut catalog = apply(Catalog::default(), &format!("{TABLES}; {view}"));
    for change in ["u RENAME k TO j", "u RENAME TO w", "t RENAME n TO o", "w RENAME TO x"] {
        catalog = apply(catalog, &format!("ALTER TABLE {change}"));
        assert_eq!(meaning(&catalog), describe(&catalog), "{change}");
    }
}

#[test]
fn a_view_with_thousands_of_literals_is_shown_within_what_an_expression_may_take() {
    let shown = |more: &str| {
        let literals = vec!["'tributary.public.q'::regclass::text"; 2000].join(", ");
        let script =
            format!("CREATE SEQUENCE q; CREATE VIEW v AS SELECT ARRAY[{literals}], {more}");
        let catalog = apply(Catalog::default(), &script);
        Meter::new(meter::EVALUATION_STEPS).run(|| {
            let shown = view_definition(&catalog.views["v"], &catalog);
            meter::spend(0).map(|()| shown.matches("'public.q'").count()).ok()
        })
    };
    assert_eq!(shown("'tributary.public.q' AS word"), Some(2000));
    // This string takes no mark, so each has to be tried by itself, and only some are.
    assert!(shown("nextval('tributary.public.q')").is_some());
}

#[test]
fn a_view_depends_on_a_table_that_only_an_unused_with_query_reads() {
    let dependencies = |query: &str| {
        let script = format!("{TABLES}; CREATE SEQUENCE q; CREATE VIEW v AS {query}");
        crate::rows("pg_catalog.pg_depend", &apply(Catalog::default(), &script)).unwrap()
    };
    for query in [
        "TABLE u",
        "SELECT id, k FROM u GROUP BY id",
        "SELECT nextval('q')",
        "TABLE q",
        "SELECT 'u'::regclass::text",
    ] {
        let unused = format!("WITH unused AS ({query}) SELECT 1");
        assert_eq!(dependencies(&unused), dependencies(query), "{query}");
    }
}

#[test]
fn what_only_an_unused_with_query_reads_is_dropped_with_its_view_or_not_at_all() {
    for (query, change) in [
        ("TABLE u", "DROP TABLE u"),
        ("SELECT k + 1 FROM u", "ALTER TABLE u DROP k"),
        ("TABLE base", "DROP VIEW base"),
        ("TABLE base", "DROP TABLE t"),
        ("TABLE base", "ALTER TABLE t DROP n"),
        ("SELECT nextval('q')", "DROP SEQUENCE q"),
    ] {
        let script = format!(
            "{TABLES}; CREATE SEQUENCE q; CREATE VIEW base AS SELECT n FROM t;
            CREATE VIEW v AS WITH unused AS ({query}) SELECT 1; CREATE VIEW above AS TABLE v"
        );
        let catalog = apply(Catalog::default(), &script);
        let Ok(Statement::Ddl(ddl)) = bind(&parse(change).unwrap()[0], &catalog, &[]) else {
            panic!("it is no DDL")
        };
        let refusal = apply_ddl(&catalog, &ddl).err().map(|it| it.state);
        assert_eq!(refusal, Some(SqlState::DEPENDENT_OBJECTS_STILL_EXIST), "{change}");
        let views = apply(catalog, &format!("{change} CASCADE")).views;
        assert!(views.keys().all(|name| name == "base"), "{change}");
    }
}

#[test]
fn an_unused_with_query_holds_nothing_that_it_does_not_need() {
    let text = "WITH unused AS (SELECT id FROM u), whole AS (TABLE t) SELECT 1 AS one";
    for changes in [
        "ALTER TABLE u DROP k",
        "ALTER TABLE u RENAME TO w; ALTER TABLE w DROP k",
        "ALTER TABLE t ADD o int; ALTER TABLE t DROP o",
        "ALTER TABLE u RENAME TO w; CREATE TABLE u (id int); DROP TABLE u",
    ] {
        let script = format!("{TABLES}; CREATE VIEW v AS {text}; {changes}");
        let catalog = apply(Catalog::default(), &script);
        assert_eq!(meaning(&catalog), describe(&catalog), "{changes}");
    }
    let changes = "ALTER TABLE u RENAME TO w; CREATE TABLE u (id int, k int)";
    apply(with_stale_view("WITH c AS (TABLE u) TABLE c", changes), "DROP TABLE u");
}

/// An open bug. Only the stale text says what that query read.
#[test]
#[should_panic(expected = "view v")]
fn a_stale_unused_with_query_does_not_hold_the_table_that_took_its_name() {
    let changes = "ALTER TABLE u RENAME TO w; CREATE TABLE u (id int, k int)";
    apply(with_stale_view("WITH unused AS (TABLE u) SELECT 1 AS one", changes), "DROP TABLE u");
}

#[test]
fn a_view_is_reworded_though_a_cascade_changes_a_table_that_it_only_seems_to_name() {
    let script = "CREATE TABLE t (n int); CREATE TABLE u (id int, k int, s serial);
        ALTER TABLE t ALTER n SET DEFAULT nextval('u_s_seq');
        CREATE VIEW v AS WITH c AS (SELECT a FROM u AS x (a, b, d)) TABLE c;
        ALTER TABLE u DROP s CASCADE";
    let catalog = apply(Catalog::default(), script);
    assert_eq!(meaning(&catalog), describe(&catalog));
}

/// An open bug. The text binds, and reads the same columns.
#[test]
#[should_panic(expected = "the text means another view")]
fn a_stale_text_is_mended_though_three_columns_have_taken_each_others_names() {
    let text = "SELECT id, n, m FROM t GROUP BY id";
    let renames = ["id TO spare", "n TO id", "m TO n", "spare TO m"];
    let catalog =
        with_stale_view(text, &renames.map(|it| format!("ALTER TABLE t RENAME {it};")).concat());
    let shown = view_definition(&catalog.views["v"], &catalog);
    assert_ne!(shown, format!(" {text};"), "the text means another view");
}
