//! What a dump is told of the definitions that an earlier release left.

use std::sync::Arc;

use tributary_schema::Catalog;
use tributary_sql::{Statement, apply_ddl, bind, parse};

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
    let table = relations(&catalog).unwrap().into_iter().find(|it| it.name == "t").unwrap();
    let shown = table.attributes(&catalog).into_iter().map(|it| it.not_null);
    assert_eq!(Vec::from_iter(shown), [true, false]);
}

/// An open bug. An earlier release left the text as it was when the table grew.
#[test]
#[should_panic(expected = "the text means another view")]
fn a_view_whose_text_an_earlier_release_left_stale_is_shown_as_it_was_bound() {
    let text = "SELECT * FROM t GROUP BY id";
    let script = format!(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE VIEW v AS {text}; ALTER TABLE t ADD n int"
    );
    let mut catalog = apply(Catalog::default(), &script);
    Arc::make_mut(&mut catalog.views["v"]).sql = text.into();
    let shown = view_definition(&catalog.views["v"], &catalog);
    let views = apply(catalog, &format!("CREATE VIEW copy AS {shown}")).views;
    assert_eq!(
        views["copy"].query.columns, views["v"].query.columns,
        "the text means another view"
    );
}
