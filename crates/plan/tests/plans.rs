//! The plans of each `.sql` file here, against those recorded in its `.out`.
//!
//! `RECORD=1 cargo test -p tributary-plan` records them again. Read the diff before keeping it.

use std::fmt::Write;

use tributary_schema::Catalog;
use tributary_sql::{Statement, apply_ddl, bind, parse};

#[test]
fn plans_are_as_recorded() {
    compare("plans");
}

#[test]
fn other_applications_plans_are_as_recorded() {
    compare("applications");
}

#[test]
fn plans_that_read_the_clock_are_as_recorded() {
    compare("clock");
}

#[test]
fn a_use_of_the_clock_that_cannot_be_kept_exact_needs_a_tick() {
    let table = "CREATE TABLE t (id int PRIMARY KEY, k int, at timestamptz)";
    let statement = |sql: &str, catalog: &_| bind(&parse(sql).unwrap()[0], catalog, &[]).unwrap();
    let Statement::Ddl(ddl) = statement(table, &Catalog::default()) else { panic!() };
    let catalog = apply_ddl(&Catalog::default(), &ddl).unwrap().catalog;
    let create = |sql: String| {
        let Statement::CreateCache { query, .. } = statement(&sql, &catalog) else { panic!() };
        tributary_plan::create_cache(&catalog, "c", "", query).map(drop)
    };
    for (query, why) in [
        ("SELECT now() FROM t", "not just compared"),
        ("SELECT id FROM t WHERE at = now()", "not just compared"),
        (
            "SELECT id FROM t ORDER BY k / extract(epoch FROM now() - at) LIMIT 5",
            "not just compared",
        ),
        ("SELECT count(*) FROM t GROUP BY at > now()", "grouped by it"),
        ("SELECT DISTINCT ON (k) id FROM t WHERE at > now()", "DISTINCT ON"),
        ("SELECT b.id FROM t a LEFT JOIN t b ON b.k = a.id AND b.at > now()", "LEFT JOIN matches"),
        ("SELECT count(*) FROM t a LEFT JOIN t b ON b.k = a.id AND b.at > now()", "LEFT JOIN pads"),
        ("SELECT sum(k) FROM (SELECT k FROM t WHERE at > now() LIMIT 5) s", "subquery's LIMIT"),
    ] {
        let error = create(format!("CREATE CACHE c AS {query}")).unwrap_err();
        assert!(error.state.as_str() == "0A000" && format!("{error:?}").contains(why), "{error:?}");
        create(format!("CREATE CACHE c WITH (clock_tick = '1 s') AS {query}")).unwrap();
    }
}

/// Each of these makes two copies of the subquery within it.
#[test]
fn a_plan_does_not_double_with_each_subquery() {
    let mut catalog = Catalog::default();
    let table = "CREATE TABLE t (id int PRIMARY KEY, k int, x int)";
    let Ok(Statement::Ddl(ddl)) = bind(&parse(table).unwrap()[0], &catalog, &[]) else { panic!() };
    catalog = apply_ddl(&catalog, &ddl).unwrap().catalog;
    for around in [
        "SELECT b.id FROM t a JOIN t b ON b.id = a.x JOIN (#) s ON s.id = b.x WHERE a.k = $1 ORDER BY b.x LIMIT 5",
        "SELECT DISTINCT a.id FROM t a LEFT JOIN (#) s ON s.id = a.x WHERE s.id = $1 OR s.id > a.k",
        "SELECT count(DISTINCT a.x) + count(DISTINCT b.x) AS id FROM (#) s LEFT JOIN t a ON a.k = s.id LEFT JOIN t b ON b.k = s.id",
    ] {
        let nest = |inner: &String| Some(around.replace('#', inner));
        let nested = std::iter::successors(Some("SELECT id FROM t".to_owned()), nest).take(24);
        let bound = nested.map_while(|sql| bind(&parse(&sql).ok()?[0], &catalog, &[]).ok());
        let Some((8.., Statement::Select { query, .. })) = bound.enumerate().last() else {
            panic!("{around} does not nest");
        };
        match tributary_plan::create_cache(&catalog, "c", "", query) {
            Ok(it) => {
                assert!(tributary_plan::explain(&it, it.cache_named("c").unwrap(), 8).len() < 9999)
            }
            Err(error) => assert_eq!(error.state.as_str(), "54001"),
        }
    }
}

fn compare(file: &str) {
    let path = |ending| format!("{}/tests/{file}.{ending}", env!("CARGO_MANIFEST_DIR"));
    let mut catalog = Catalog::default();
    let mut output = String::new();
    for parsed in parse(&std::fs::read_to_string(path("sql")).unwrap()).unwrap() {
        match bind(&parsed, &catalog, &[]).unwrap() {
            Statement::Ddl(ddl) => catalog = apply_ddl(&catalog, &ddl).unwrap().catalog,
            Statement::CreateCache { name, sql, query, .. } => {
                catalog = tributary_plan::create_cache(&catalog, &name, &sql, query).unwrap();
                let plan =
                    tributary_plan::explain(&catalog, catalog.cache_named(&name).unwrap(), 8);
                writeln!(output, "{sql}\n---\n{}\n", plan.join("\n")).unwrap();
            }
            other => panic!("unexpected {other:?}"),
        }
    }
    let path = &path("out");
    if std::env::var_os("RECORD").is_some() {
        std::fs::write(path, &output).unwrap();
    }
    assert!(output == std::fs::read_to_string(path).unwrap(), "the plans are now:\n{output}");

    let caches: Vec<_> = catalog.caches.keys().copied().collect();
    let emptied = caches.into_iter().fold(catalog, |all, id| tributary_plan::drop_cache(&all, id));
    assert!(emptied.sources.is_empty(), "dropping every cache frees every source");
}
