//! Keeps the text of a view true when a table that it reads is altered.
//!
//! A view is bound once, so it goes on working after a rename, and its `*` never grows. But its text is
//! what `pg_dump` hands to PostgreSQL. Where that would now mean something else, each mention of the
//! table is replaced by a subquery that looks as the table did. A subquery has no primary key for `GROUP BY` to
//! rely on, so where that fails, the mention gets a list of the columns' old names instead, and every `*` is written out.

use std::ops::Range;
use std::sync::Arc;

use pg_query::protobuf::{ScanToken, Token};
use tributary_schema::{Catalog, Query, Table, View};
use tributary_value::SqlResult;

use super::Editor;
use super::lineage::reads_table;
use super::stale::mended_view;
use crate::ast::{N, required};
use crate::bind::{Binder, Mention, Star, Wording};
use crate::error::unsupported;
use crate::parse::{Syntax, parse, scan};
use crate::spelling::write_column;

impl Editor {
    pub(super) fn keep_view_texts(&mut self, before: &Catalog) {
        let changed = Vec::from_iter(before.tables.values().filter_map(|old| {
            let new = self.catalog.tables.get(&old.id)?;
            (old.name != new.name || old.columns != new.columns).then(|| (old, new.clone()))
        }));
        for view in before
            .views
            .values()
            .filter(|it| self.catalog.views.contains_key(&it.name))
            .collect::<Vec<_>>()
        {
            let altered = Vec::from_iter(changed.iter().filter(|(old, _)| may_name(view, old)));
            let sql = altered.first().and_then(|_| {
                // Or else a stale text would be made to keep its wrong meaning.
                let mended = mended_view(view, before, 0);
                let sql = mended.as_ref().unwrap_or(&view.sql);
                // A cascade changes other tables too, and the text may only seem to name them.
                let text = altered.iter().find_map(|(old, new)| {
                    reworded(sql, (old, new), before, &self.catalog).filter(|it| it != sql)
                });
                text.or(mended)
            });
            if let (Some(sql), Some(view)) = (sql, self.catalog.views.get_mut(&view.name)) {
                Arc::make_mut(view).sql = sql;
            }
        }
    }
}

/// A `WITH` query that nothing reads is in the text alone.
fn may_name(view: &View, table: &Table) -> bool {
    let text = view.sql.to_ascii_lowercase();
    let name = table.name.replace('"', "\"\"").to_ascii_lowercase();
    reads_table(&view.query.rel, table.id) || text.contains("with") && text.contains(&name)
}

pub(super) fn meaning(sql: &str, catalog: &Catalog) -> Option<(Query, Wording)> {
    let mut binder = Binder::new(catalog);
    Some((bind_text(sql, &mut binder).ok()?, binder.into_wording()))
}

pub(super) fn bind_text(sql: &str, binder: &mut Binder) -> SqlResult<Query> {
    let parsed = parse(sql)?.pop();
    let Syntax::Postgres(N::SelectStmt(select)) = &*required(&parsed)?.syntax else {
        return unsupported("a view that is no query");
    };
    Ok(binder.view("", sql, select)?.query)
}

/// A text whose columns have these names.
pub(super) fn with_names(sql: &str, names: &[&str]) -> String {
    let names = Vec::from_iter(names.iter().map(|it| format!("\"{}\"", it.replace('"', "\"\""))));
    format!("SELECT * FROM ({sql}\n) AS named ({})", names.join(", "))
}

/// `None` if `sql` means what it did, or cannot be made to.
pub(super) fn reworded(
    sql: &str,
    (old, new): (&Arc<Table>, &Arc<Table>),
    before: &Catalog,
    after: &Catalog,
) -> Option<String> {
    let (meant, Wording { mentions, stars, .. }) = meaning(sql, before)?;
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
    let text = Text { sql, tokens: scan(sql).ok()? };
    let as_subqueries = text.with_stand_ins(&text.places(mentions, old)?, (old, new));
    as_subqueries.filter(|it| meaning(it, after).is_some()).or_else(|| {
        let means_the_same = |sql: &str| meaning(sql, before).is_some_and(|(it, _)| it == meant);
        let sql =
            text.without_stars(if unseen.is_some() { &stars } else { &[] }, means_the_same)?;
        let text = Text { sql: &sql, tokens: scan(&sql).ok()? };
        let places = text.places(meaning(&sql, before)?.1.mentions, old)?;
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
    /// Whether it is `TABLE name`, so that what replaces it needs a select list.
    is_whole_query: bool,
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

    fn places(&self, mut mentions: Vec<Mention>, table: &Table) -> Option<Vec<Place>> {
        mentions.retain(|mention| mention.table == table.id);
        mentions.sort_by_key(|mention| mention.location);
        mentions.dedup();
        mentions.iter().map(|it| self.place(it, table)).collect()
    }

    fn place(&self, mention: &Mention, table: &Table) -> Option<Place> {
        let first = self.tokens.iter().position(|token| token.start == mention.location)?;
        let is_enclosed = self.is(first.checked_sub(1)?, Token::Ascii40)
            && self.is(first.wrapping_sub(2), Token::Only);
        let mut start = first - usize::from(is_enclosed);
        start -= usize::from(self.is(start.checked_sub(1)?, Token::Only));
        let is_whole_query = self.is(start.checked_sub(1)?, Token::Table);
        start -= usize::from(is_whole_query);
        let mut end = first + 1;
        while self.is(end, Token::Ascii46) {
            end += 2;
        }
        end += usize::from(is_enclosed || self.is(end, Token::Ascii42));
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
        Some(Place { tokens: start..end, is_whole_query, name, columns })
    }

    fn with_stand_ins(&self, places: &[Place], (old, new): (&Table, &Table)) -> Option<String> {
        let (stand_in, was) = (stand_in(old, new)?, old.visible_columns());
        let own: Vec<_> = was.map(|(_, it)| write_column(&it.name).ok()).collect::<Option<_>>()?;
        let edits = places.iter().map(|Place { tokens, is_whole_query, name, columns }| {
            let lead = if *is_whole_query { "SELECT * FROM " } else { "" };
            let list =
                if *columns == own { String::new() } else { format!(" ({})", columns.join(", ")) };
            (tokens.clone(), format!("{lead}{stand_in} AS {name}{list}"))
        });
        self.edited(edits.collect(), old)
    }

    /// Leaves a star whose columns cannot be told apart by name. Those are a subquery's, and do not grow.
    fn without_stars(
        &self,
        stars: &[Star],
        means_the_same: impl Fn(&str) -> bool,
    ) -> Option<String> {
        let mut edits = Vec::from_iter(stars.iter().filter_map(|it| self.written_out(it)));
        if !means_the_same(&self.spliced(edits.clone())?) {
            edits.retain(|it| {
                self.spliced(vec![it.clone()]).is_some_and(|sql| means_the_same(&sql))
            });
        }
        self.spliced(edits)
    }

    fn written_out(&self, star: &Star) -> Option<Edit> {
        let first = self.tokens.iter().position(|token| token.start == star.location)?;
        let last = (first..self.tokens.len()).find(|at| self.is(*at, Token::Ascii42))?;
        let column = |(owner, name): &(Option<String>, String)| {
            let parts = owner.iter().chain([name]).map(|it| write_column(it).ok());
            Some(parts.collect::<Option<Vec<_>>>()?.join("."))
        };
        let columns: Vec<_> = star.columns.iter().map(column).collect::<Option<_>>()?;
        Some((first..last + 1, columns.join(", ")))
    }

    /// A new column gets a name that the query does not use, and that no `NATURAL JOIN` can pair.
    fn with_column_lists(&self, places: &[Place], (old, new): (&Table, &Table)) -> Option<String> {
        let (table, mut edits) = (write_column(&new.name).ok()?, Vec::new());
        for (number, Place { tokens, is_whole_query, name, columns }) in (1..).zip(places) {
            let known = |at: usize| old.visible_columns().position(|(was, _)| was == at);
            let added = |at: usize| format!("\"added column {}.{at}.{number}\"", new.id.0);
            let names = new
                .visible_columns()
                .map(|(at, _)| known(at).map_or_else(|| added(at), |at| columns[at].clone()));
            let names = Vec::from_iter(names).join(", ");
            let lead = is_whole_query.then(|| format!("SELECT {} FROM ", columns.join(", ")));
            let lead = lead.unwrap_or_default();
            edits.push((tokens.clone(), format!("{lead}public.{table} AS {name} ({names})")));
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
        self.spliced(edits)
    }

    fn spliced(&self, mut edits: Vec<Edit>) -> Option<String> {
        edits.sort_by_key(|(tokens, _)| tokens.start);
        let (mut text, mut done) = (String::new(), 0);
        edits.dedup();
        for (tokens, replacement) in edits {
            append(&mut text, self.sql.get(done..self.tokens.get(tokens.start)?.start as usize)?);
            append(&mut text, &replacement);
            done = self.tokens.get(tokens.end - 1)?.end as usize;
        }
        append(&mut text, self.sql.get(done..)?);
        Some(text)
    }
}

/// What was replaced may have needed no space around it, as in `FROM"t"WHERE`.
fn append(text: &mut String, more: &str) {
    let is_wordy = |it: char| !it.is_ascii() || it.is_alphanumeric() || "_$\"".contains(it);
    if text.ends_with(is_wordy) && more.starts_with(is_wordy) {
        text.push(' ');
    }
    *text += more;
}

pub(super) fn has_stand_in(sql: &str, table: &Table) -> bool {
    write_column(&table.name).is_ok_and(|name| sql.contains(&format!(" FROM public.{name}) AS ")))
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
