//! Keeps the text of a view true when a table that it reads is altered.
//!
//! A view is bound once, so it goes on working after a rename, and its `*` never grows. But its text is
//! what `pg_dump` hands to PostgreSQL. Where that would now mean something else, each mention of the
//! table is replaced by a subquery that looks as the table did.

use std::sync::Arc;

use pg_query::protobuf::Token;
use tributary_schema::{Catalog, Query, Table};

use super::Editor;
use crate::ast::N;
use crate::bind::{Binder, Mention};
use crate::parse::{Syntax, parse, scan};
use crate::spelling::write_column;

impl Editor {
    pub(super) fn keep_view_texts(&mut self, before: &Catalog) {
        for view in before
            .views
            .values()
            .filter(|it| self.catalog.views.contains_key(&it.name))
            .collect::<Vec<_>>()
        {
            let altered = view.query.rel.tables().into_iter().find_map(|id| {
                let (old, new) = (before.tables.get(&id)?, self.catalog.tables.get(&id)?);
                (old.name != new.name || old.columns != new.columns).then_some((old, new))
            });
            let sql = altered.and_then(|tables| reworded(&view.sql, tables, before, &self.catalog));
            if let (Some(sql), Some(view)) = (sql, self.catalog.views.get_mut(&view.name)) {
                Arc::make_mut(view).sql = sql;
            }
        }
    }
}

pub(super) fn meaning(sql: &str, catalog: &Catalog) -> Option<(Query, Vec<Mention>)> {
    let parsed = parse(sql).ok()?.pop()?;
    let Syntax::Postgres(N::SelectStmt(select)) = &*parsed.syntax else { return None };
    let mut binder = Binder::new(catalog);
    Some((binder.view("", sql, select).ok()?.query, binder.into_mentions()))
}

/// `None` if `sql` means what it did, or cannot be made to.
fn reworded(
    sql: &str,
    (old, new): (&Arc<Table>, &Arc<Table>),
    before: &Catalog,
    after: &Catalog,
) -> Option<String> {
    let (meant, mut mentions) = meaning(sql, before)?;
    // A new column moves the positions in a query, even in one that does not see it.
    let unseen = (old.columns.len() < new.columns.len()).then(|| {
        let (mut table, mut catalog) = (Table::clone(new), after.clone());
        table.columns[old.columns.len()..].iter_mut().for_each(|column| column.hidden = true);
        catalog.tables.insert(table.id, Arc::new(table));
        meaning(sql, &catalog).map(|(query, _)| query).filter(|it| it.columns == meant.columns)
    });
    let is_same = |query: &Query| *query == meant || unseen.iter().flatten().any(|it| it == query);
    if meaning(sql, after).is_some_and(|(query, _)| is_same(&query)) {
        return None;
    }
    let (mut text, tokens, stand_in) = (sql.to_owned(), scan(sql).ok()?, stand_in(old, new)?);
    mentions.retain(|mention| mention.table == old.id);
    mentions.sort_by_key(|mention| mention.location);
    mentions.dedup();
    for Mention { location, has_alias, .. } in mentions.into_iter().rev() {
        let first = tokens.iter().position(|token| token.start == location)?;
        let is_qualified = tokens.get(first + 1).is_some_and(|it| it.token() == Token::Ascii46);
        let end = tokens.get(first + 2 * usize::from(is_qualified))?.end;
        let alias = if has_alias {
            String::new()
        } else {
            format!(" AS {}", write_column(&old.name).ok()?)
        };
        text.replace_range(location as usize..end as usize, &format!("{stand_in}{alias}"));
    }
    meaning(&text, after).map(|_| text)
}

/// A subquery over `new` with the columns of `old`. No view uses one that has been dropped.
fn stand_in(old: &Table, new: &Table) -> Option<String> {
    let column = |(at, was): (usize, &tributary_schema::Column)| {
        let is = &new.columns[at];
        let value = if is.hidden { "NULL".into() } else { write_column(&is.name).ok()? };
        let name = write_column(&was.name).ok()?;
        Some(if value == name { name } else { format!("{value} AS {name}") })
    };
    let columns: Vec<_> = old.visible_columns().map(column).collect::<Option<_>>()?;
    Some(format!("(SELECT {} FROM public.{})", columns.join(", "), write_column(&new.name).ok()?))
}
