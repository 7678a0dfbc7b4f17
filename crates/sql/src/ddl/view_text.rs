//! Keeps the text of a view true when a table that it reads is altered.
//!
//! A view is bound once, so it goes on working after a rename, and its `*` never grows. But its text is
//! what `pg_dump` hands to PostgreSQL. Where that would now mean something else, each mention of the
//! table is replaced by a subquery that looks as the table did. A subquery has no primary key for `GROUP BY` to
//! rely on, so where that fails, the mention gets a list of the columns' old names instead.

use std::ops::Range;
use std::sync::Arc;

use pg_query::protobuf::{ScanToken, Token};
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
    mentions.retain(|mention| mention.table == old.id);
    mentions.sort_by_key(|mention| mention.location);
    mentions.dedup();
    let text = Text { sql, tokens: scan(sql).ok()? };
    let places: Vec<_> = mentions.iter().map(|it| text.place(it, old)).collect::<Option<_>>()?;
    let as_subqueries = text.with_stand_ins(&places, (old, new));
    as_subqueries.filter(|it| meaning(it, after).is_some()).or_else(|| {
        let aliased = text.with_column_lists(&places, (old, new))?;
        let (query, _) = meaning(&aliased, after)?;
        (query.columns == meant.columns).then_some(aliased)
    })
}

struct Text<'a> {
    sql: &'a str,
    tokens: Vec<ScanToken>,
}

/// A mention of a table, from any `TABLE` or `ONLY` to the end of its alias.
struct Place {
    tokens: Range<usize>,
    /// What must be written before whatever replaces it.
    lead: &'static str,
    /// What the query calls the table, and each of its visible columns.
    name: String,
    columns: Vec<String>,
}

/// Some tokens, and what to write for them.
type Edit = (Range<usize>, String);

impl Text<'_> {
    fn is(&self, at: usize, token: Token) -> bool {
        self.tokens.get(at).is_some_and(|it| it.token() == token)
    }

    fn word(&self, at: usize) -> Option<&str> {
        self.tokens.get(at).and_then(|it| self.sql.get(it.start as usize..it.end as usize))
    }

    /// Whether the token is this identifier, however either is quoted.
    fn names(&self, at: usize, name: &str) -> bool {
        let plain = |it: &str| match it.starts_with('"') {
            true => it.trim_matches('"').to_owned(),
            false => it.to_ascii_lowercase(),
        };
        self.word(at).is_some_and(|word| plain(word) == plain(name))
    }

    fn place(&self, mention: &Mention, table: &Table) -> Option<Place> {
        let first = self.tokens.iter().position(|token| token.start == mention.location)?;
        let mut start = first - usize::from(self.is(first.checked_sub(1)?, Token::Only));
        let is_whole_query = self.is(start.checked_sub(1)?, Token::Table);
        start -= usize::from(is_whole_query);
        let mut end = first + 1;
        while self.is(end, Token::Ascii46) {
            end += 2;
        }
        end += usize::from(self.is(end, Token::Ascii42));
        let mut name = write_column(&table.name).ok()?;
        let columns = table.visible_columns().map(|(_, column)| write_column(&column.name).ok());
        let mut columns: Vec<_> = columns.collect::<Option<_>>()?;
        if mention.has_alias {
            end += usize::from(self.is(end, Token::As)) + 1;
            name = self.word(end - 1)?.to_owned();
        }
        if mention.has_alias && self.is(end, Token::Ascii40) {
            let count = (0..).position(|at| !self.is(end + 2 * at + 2, Token::Ascii44))? + 1;
            for (at, column) in columns.iter_mut().take(count).enumerate() {
                *column = self.word(end + 2 * at + 1)?.to_owned();
            }
            end += 2 * count + 1;
        }
        let lead = if is_whole_query { "SELECT * FROM " } else { "" };
        Some(Place { tokens: start..end, lead, name, columns })
    }

    fn with_stand_ins(&self, places: &[Place], (old, new): (&Table, &Table)) -> Option<String> {
        let (stand_in, was) = (stand_in(old, new)?, old.visible_columns());
        let own: Vec<_> = was.map(|(_, it)| write_column(&it.name).ok()).collect::<Option<_>>()?;
        let edits = places.iter().map(|Place { tokens, lead, name, columns }| {
            let list =
                if *columns == own { String::new() } else { format!(" ({})", columns.join(", ")) };
            (tokens.clone(), format!("{lead}{stand_in} AS {name}{list}"))
        });
        self.edited(edits.collect(), old)
    }

    /// A new column gets a name that the query does not use, and `name.*` is written out if it would grow.
    fn with_column_lists(&self, places: &[Place], (old, new): (&Table, &Table)) -> Option<String> {
        let (table, mut edits) = (write_column(&new.name).ok()?, Vec::new());
        for Place { tokens, lead, name, columns } in places {
            let known = |at: usize| old.visible_columns().position(|(was, _)| was == at);
            let names = new.visible_columns().map(|(at, _)| {
                known(at).map_or_else(|| format!("\"added column {at}\""), |at| columns[at].clone())
            });
            let names = Vec::from_iter(names).join(", ");
            edits.push((tokens.clone(), format!("{lead}public.{table} AS {name} ({names})")));
            let all = Vec::from_iter(columns.iter().map(|it| format!("{name}.{it}"))).join(", ");
            let is_star = |at: &usize| {
                self.names(*at, name)
                    && self.is(at + 1, Token::Ascii46)
                    && self.is(at + 2, Token::Ascii42)
            };
            if old.columns.len() < new.columns.len() {
                // `SELECT * FROM` it.
                if tokens.start == 3 && self.is(1, Token::Ascii42) {
                    edits.push((1..2, all.clone()));
                }
                edits.extend(
                    (0..self.tokens.len()).filter(is_star).map(|at| (at..at + 3, all.clone())),
                );
            }
        }
        self.edited(edits, old)
    }

    /// Also takes the schema from `public.table.column`, which cannot name an alias.
    fn edited(&self, mut edits: Vec<Edit>, table: &Table) -> Option<String> {
        let name = write_column(&table.name).ok()?;
        let is_qualified = |at: &usize| {
            self.names(*at, "public")
                && self.names(at + 2, &name)
                && [1, 3].iter().all(|gap| self.is(at + gap, Token::Ascii46))
        };
        edits.extend(
            (0..self.tokens.len()).filter(is_qualified).map(|at| (at..at + 2, String::new())),
        );
        edits.sort_by_key(|(tokens, _)| tokens.start);
        let (mut text, mut done) = (String::new(), 0);
        edits.dedup();
        for (tokens, replacement) in edits {
            text += self.sql.get(done..self.tokens.get(tokens.start)?.start as usize)?;
            text += &replacement;
            done = self.tokens.get(tokens.end - 1)?.end as usize;
        }
        Some(text + self.sql.get(done..)?)
    }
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
