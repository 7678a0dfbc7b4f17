//! Records the SQL of each definition, of which format 8 kept only a text.
//!
//! What a definition was bound to is right, and its text may be stale. The one exception is `current_schema`, which
//! `cad0be8` bound as the constant `public`. A definition with that is bound again.
//!
//! Invariant: a text that cannot be shown to mean what is stored is [lost](Piece::Lost), and is never printed.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use tributary_schema::{
    Catalog, CheckText, Column, DefaultText, IndexKey, IndexPart, IndexText, Piece, Query, Rel,
    Sql, Table, TableId, View,
};
use tributary_sql::{
    Recorded, Viewpoint, reads_column, record_check, record_default, record_index_expression,
    record_view, with_names, words,
};
use tributary_value::{AmbientCall, CatalogCall, Expr, Function, SqlResult, Type, Value, wire};

use super::past;
use super::unused::without_unused_queries;
use crate::convert::by_name;
use crate::v8;

const SCHEMAS: AmbientCall = AmbientCall::Catalog(CatalogCall::CurrentSchemas);

fn lost(text: &str, what: &str) -> Sql {
    tracing::warn!(
        "an earlier release stored the SQL of {what} wrongly, so it cannot be dumped: make it again"
    );
    Sql(vec![Piece::Lost(text.into())])
}

/// `new` must have its tables, sequences and enums.
pub(super) fn add_definitions(old: &v8::Catalog, new: &mut Catalog) -> Result<()> {
    for it in old.views.values() {
        let (name, views, reads_zone) = (it.name.clone(), it.views.clone(), it.reads_zone);
        let view =
            View { name, sql: Sql::default(), query: by_name(&it.query)?, views, reads_zone };
        new.views.insert(it.name.clone(), Arc::new(view));
    }
    record_views(old, new);
    for table in new.tables.clone().values().filter(|it| !it.hidden) {
        add_texts_of(table, old, new);
    }
    for (name, it) in &old.texts.indexes {
        let index = index(name, it, new)?;
        new.texts.indexes.insert(name.clone(), index);
    }
    Ok(())
}

fn record_views(old: &v8::Catalog, new: &mut Catalog) {
    let mut bound_again = BTreeSet::new();
    for name in new.views_in_order() {
        let (text, mut view) = (&old.views[&name].sql, View::clone(&new.views[&name]));
        let names_schema = |it: &tributary_sql::Word| it.text.starts_with("current_schema");
        let is_due = words(text).is_ok_and(|it| it.iter().any(names_schema))
            || !view.views.is_disjoint(&bound_again);
        match past::recorded(&without_unused_queries(text), &view.query, new) {
            Some(recorded) => {
                (view.views, view.sql) = (recorded.views.clone(), fitted(recorded, &view.query))
            }
            None => view.sql = lost(text, &format!("the view {name}")),
        }
        if is_due && bind_again(&mut view, new) {
            bound_again.insert(name.clone());
        }
        new.views.insert(name, Arc::new(view));
    }
}

/// With the names of the `stored` columns, and no more dependencies than that has. `bbb366f` reworded
/// some texts with subqueries that list all of a table's columns.
fn fitted(View { mut sql, query, .. }: View, stored: &Query) -> Sql {
    for piece in &mut sql.0 {
        let Piece::Table(mention) = piece else { continue };
        for column in mention.columns.iter_mut().filter(|it| it.is_used && !mention.is_keyed) {
            column.is_used = reads_column(&stored.rel, mention.table, column.at);
            mention.is_positional |= !column.is_used;
        }
    }
    let names = Vec::from_iter(stored.columns.iter().map(|it| it.name.as_str()));
    if query.columns.iter().map(|it| &it.name).eq(&names) { sql } else { with_names(sql, &names) }
}

/// Whether that has changed it. Without its SQL, a view that would ignore the search path is refused.
fn bind_again(view: &mut View, catalog: &Catalog) -> bool {
    let text = Viewpoint::of(catalog).view(view);
    let stored = view.query.rel.clone();
    view.query.rel = match text.and_then(|it| record_view(&view.name, &it, catalog)) {
        Ok(fresh) => fresh.query.rel,
        Err(_) => {
            let construct = format!("current_schema in the view {}, whose SQL is lost,", view.name);
            let refuse = Function::Ambient(AmbientCall::Catalog(CatalogCall::Refuse));
            let condition = Expr::Call(refuse, vec![Expr::Const(Value::text(construct))]);
            Rel::Filter { input: Box::new(stored.clone()), condition }
        }
    };
    view.query.rel != stored
}

fn add_texts_of(table: &Table, old: &v8::Catalog, new: &mut Catalog) {
    let id = table.id;
    for (&(_, at), text) in old.texts.defaults.range((id.0, 0)..(id.0, table.columns.len())) {
        let (text, bound_again) = default(text, &table.columns[at], new);
        new.texts.defaults.insert((id, at), text);
        if bound_again.is_some() {
            // No shard evaluates a default, so it does not matter that theirs stay as they were.
            Arc::make_mut(&mut new.tables[&id]).columns[at].default = bound_again;
        }
    }
    let text_of = |name: &String| old.texts.constraints.get(&(id.0, name.clone()));
    for check in &table.checks {
        let text = text_of(&check.name).map_or("", |it| it);
        let recorded = over_row(text, table, |table| record_check(text, table, new));
        let text = match recorded.filter(|it| columns_of(&it.bound) == columns_of(&check.condition))
        {
            Some(Recorded { sql, reads_zone, .. }) => CheckText { sql, reads_zone },
            None => {
                let is_instant = |ty: Type| ty.element().unwrap_or(ty) == Type::Timestamptz;
                let reads_zone =
                    check.condition.columns().iter().any(|at| is_instant(table.columns[*at].ty));
                CheckText { sql: lost(text, &format!("the constraint {}", check.name)), reads_zone }
            }
        };
        new.texts.checks.insert((id, check.name.clone()), text);
    }
    if let Some(place) = text_of(&table.key_name).and_then(|it| it.parse().ok()) {
        new.texts.shard_key_places.insert(id, place);
    }
}

/// With what it is to be bound to, if that is not what it was.
pub(super) fn default(
    old: &v8::DefaultText,
    column: &Column,
    catalog: &Catalog,
) -> (DefaultText, Option<Expr>) {
    let stored = column.default.as_ref();
    let (sql, bound) =
        match (record_default(&old.sql, column, catalog), stored.and_then(Expr::as_const)) {
            (Ok(it), _) if it.bound.calls(|call| call == SCHEMAS) => (it.sql, Some(it.bound)),
            (Ok(it), value) if value.zip(it.bound.as_const()).is_none_or(|(a, b)| a == b) => {
                (it.sql, None)
            }
            // Its column has been retyped since, or the text casts to an enum that is gone.
            (_, Some(value)) => {
                let literal = wire::to_text(value, column.ty)
                    .map(|it| format!("'{}'", it.replace('\'', "''")));
                (Sql::text(literal.unwrap_or("NULL".into())), None)
            }
            (_, None) => {
                (lost(&old.sql, &format!("the default of a column {}", column.name)), None)
            }
        };
    (DefaultText { sql, reads_zone: old.reads_zone }, bound)
}

/// The text may qualify a column by a name that its table no longer has.
fn over_row(
    text: &str,
    table: &Table,
    record: impl Fn(&Table) -> SqlResult<Recorded<Expr>>,
) -> Option<Recorded<Expr>> {
    record(table).ok().or_else(|| {
        let words = words(text).ok()?;
        let mut qualifiers =
            words.windows(2).filter(|it| it[1].is(".")).map(|it| it[0].text.clone());
        qualifiers.find_map(|name| record(&Table { name, ..table.clone() }).ok())
    })
}

/// In the order in which it first reads them.
fn columns_of(expr: &Expr) -> Vec<usize> {
    let mut columns = Vec::new();
    expr.visit(&mut |node| match node {
        Expr::Column(at) if !columns.contains(at) => columns.push(*at),
        _ => {}
    });
    columns
}

fn index(name: &str, old: &v8::IndexText, catalog: &Catalog) -> Result<IndexText> {
    let v8::IndexText { table, unique, method, parts, predicate, reads } = old.clone();
    let table = &catalog.tables[&TableId(table)];
    let sql = |text: String| {
        let recorded =
            over_row(&text, table, |table| record_index_expression(&text, table, catalog));
        let recorded = recorded.filter(|it| it.bound.columns().is_subset(&reads));
        recorded.map_or_else(|| lost(&text, &format!("the index {name}")), |it| it.sql)
    };
    let part = |v8::IndexPart { key, class, direction }| {
        let key = match key {
            v8::IndexKey::Column(at) => IndexKey::Column(at),
            v8::IndexKey::Expression(text) => IndexKey::Expression(sql(text)),
        };
        Ok(IndexPart { key, class, direction: by_name(&direction)? })
    };
    let (parts, predicate) =
        (parts.into_iter().map(part).collect::<Result<_>>()?, predicate.map(sql));
    Ok(IndexText { table: table.id, unique, method, parts, predicate, reads })
}
