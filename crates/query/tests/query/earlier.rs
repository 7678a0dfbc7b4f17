//! Views as an earlier release bound them, under the search path `pg_catalog, public`.

use std::sync::Arc;

use tributary_value::{AmbientCall, CatalogCall, Expr, Function};

use crate::client::{Database, define};

/// What a view of `call` gives, if `rebind` has edited each part of what that is bound to.
async fn answer(call: &str, rebind: impl Fn(&mut Expr)) -> Vec<String> {
    let ddl = format!("CREATE VIEW v AS SELECT {call}");
    let (database, mut catalog) = (Database::start(0, &ddl).await, define(&ddl));
    let rel = &mut Arc::make_mut(&mut catalog.views["v"]).query.rel;
    rel.each_expression_mut(0, &mut |expr, _| expr.visit_mut(&mut |node| rebind(node)));
    database.cluster.define(catalog).await;
    database.connect(0).ok("TABLE v").await
}

#[tokio::test(start_paused = true)]
async fn current_schemas_follows_the_path_though_it_was_bound_without_it() {
    const SCHEMAS: AmbientCall = AmbientCall::Catalog(CatalogCall::CurrentSchemas);
    let without_path = |node: &mut Expr| {
        if let Expr::Call(Function::Ambient(SCHEMAS), args) = node {
            args.truncate(1);
        }
    };
    assert_eq!(answer("current_schemas(false)", without_path).await, ["{pg_catalog,public}"]);
}

/// An open bug. Nothing tells that constant from any other.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the path is ignored")]
async fn current_schema_follows_the_path_though_it_was_bound_as_a_constant() {
    let found = answer("current_schema", |node| *node = Expr::Const("public".into())).await;
    assert_eq!(found, ["pg_catalog"], "the path is ignored");
}
