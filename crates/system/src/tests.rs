//! What a dump is told of definitions.

use std::sync::Arc;

use tributary_schema::{Catalog, Piece, Sql};
use tributary_sql::{Statement, Viewpoint, apply_ddl, bind, parse};
use tributary_value::{CatalogCall, Meter, Named, SqlState, meter};

use crate::functions::view_definition;
use crate::objects::relations;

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
    let catalog = Viewpoint::of(&catalog);
    let table = relations(&catalog).unwrap().into_iter().find(|it| it.name == "t").unwrap();
    let shown = table.attributes(&catalog).into_iter().map(|it| it.not_null);
    assert_eq!(Vec::from_iter(shown), [true, false]);
}

const TABLES: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, m int);
    CREATE TABLE u (id int PRIMARY KEY, k int)";

/// Of `v` as it is shown.
fn meaning(catalog: &Catalog) -> (Vec<String>, Vec<String>) {
    let shown = view_definition(&catalog.views["v"], &Viewpoint::of(catalog)).unwrap();
    describe(&apply(catalog.clone(), &format!("DROP VIEW v; CREATE VIEW v AS {shown}")))
}

/// The names of the columns of `v`, and of the tables that it reads.
fn describe(catalog: &Catalog) -> (Vec<String>, Vec<String>) {
    let query = &catalog.views["v"].query;
    let tables = query.rel.tables().into_iter().map(|id| catalog.tables[&id].name.clone());
    (query.columns.iter().map(|it| it.name.clone()).collect(), tables.collect())
}

#[test]
fn a_name_is_looked_up_however_long_the_checks_of_all_tables_are() {
    let code = "1".repeat(200_000);
    let table = |n| format!("CREATE TABLE t{n} (a text CHECK (a <> '{code}'));");
    let catalog = apply(Catalog::default(), &String::from_iter((0..12).map(table)));
    Meter::new(meter::EVALUATION_STEPS).run(|| {
        crate::call(
            CatalogCall::Lookup(Named::Relation),
            &["pg_class".into()],
            &Viewpoint::of(&catalog),
        )
        .unwrap();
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
            let shown = view_definition(&catalog.views["v"], &Viewpoint::of(&catalog)).unwrap();
            meter::spend(0).map(|()| shown.matches("'public.q'").count()).ok()
        })
    };
    assert_eq!(shown("'tributary.public.q' AS word"), Some(2000));
    assert_eq!(shown("nextval('tributary.public.q')"), Some(2001));
}

#[test]
fn a_view_depends_on_a_table_that_only_an_unused_with_query_reads() {
    let dependencies = |query: &str| {
        let script = format!("{TABLES}; CREATE SEQUENCE q; CREATE VIEW v AS {query}");
        crate::rows(
            "pg_catalog.pg_depend",
            None,
            &Viewpoint::of(&apply(Catalog::default(), &script)),
        )
        .unwrap()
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

#[test]
fn a_lost_text_fails_its_function_and_leaves_the_catalogs_readable() {
    let mut catalog =
        apply(Catalog::default(), "CREATE VIEW v AS SELECT 1; CREATE VIEW w AS SELECT 2");
    Arc::make_mut(&mut catalog.views["v"]).sql = Sql(vec![Piece::Lost("SELECT 3".into())]);
    let seen = Viewpoint::of(&catalog);
    let oid = crate::call(CatalogCall::Lookup(Named::Relation), &["v".into()], &seen).unwrap();
    let refusal = crate::call(CatalogCall::ViewDefinition, &[oid], &seen).unwrap_err();
    assert_eq!(refusal.state, SqlState::NOT_SUPPORTED);
    let rows = crate::rows("pg_catalog.pg_views", None, &seen).unwrap();
    let texts = Vec::from_iter(rows.iter().map(|row| row.last().unwrap().as_str().unwrap()));
    assert!(
        texts[0].contains("create it again") && parse(&format!("SELECT {}", texts[0])).is_err()
    );
    assert_eq!(texts[1], " SELECT 2;");
}

#[test]
fn the_rows_about_one_relation_are_found_without_the_others() {
    let script = |n| {
        format!(
            "CREATE TABLE p{n} (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, a text UNIQUE, b int DEFAULT 3);
            CREATE TABLE c{n} (id serial, p int REFERENCES p{n}, q int CHECK (q > 0), PRIMARY KEY (p, id), UNIQUE (id, p));
            CREATE INDEX by_q{n} ON c{n} (q); CREATE UNIQUE INDEX by_b{n} ON p{n} (b);
            CREATE VIEW v{n} AS SELECT q FROM c{n}; CREATE SEQUENCE s{n};"
        )
    };
    let catalog = apply(Catalog::default(), &String::from_iter((0..8).map(script)));
    let (catalog, mut searches) = (Viewpoint::of(&catalog), 0);
    for name in tributary_schema::SYSTEM_RELATIONS.iter().map(|it| it.name) {
        for column in crate::subject_columns(name) {
            let all = crate::rows(name, None, &catalog).unwrap();
            for subject in all.iter().map(|row| &row[column..=column]) {
                let some = crate::rows(name, Some(subject), &catalog).unwrap();
                assert!(some.len() <= all.len() / 4, "{name} about {subject:?}");
                let is_about = |row: &&tributary_value::Row| row[column] == subject[0];
                assert!(
                    some.iter().filter(is_about).eq(all.iter().filter(is_about)),
                    "{name} about {subject:?}"
                );
            }
            searches += usize::from(!all.is_empty());
        }
    }
    assert_eq!(searches, 14, "each subject is a column");
}
