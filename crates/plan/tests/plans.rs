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
