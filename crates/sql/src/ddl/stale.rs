//! Mends the texts that an earlier release stored wrongly, as they are shown. What they were bound to is right.
//!
//! That release left some views' texts as they were when a table grew or something was renamed. A bound view knows
//! how wide its tables were, and their old names can be searched for, since the right ones bind the text to what
//! is stored. The text is then [reworded](super::view_text) as it should have been. That release also left
//! `timestamptz` literals without the offset that it had read them in.
//!
//! Invariant: a text that binds to what is stored is left alone, and so is one whose past is not found.

use std::sync::Arc;

use pg_query::protobuf::Token;
use tributary_schema::{Catalog, Query, Rel, Table, TableId, View};
use tributary_value::{SqlResult, SqlState, meter};

use super::lineage::{reads_column, reads_table};
use super::shown::BYTE_STEPS;
use super::view_text::{bind_text, meaning, reworded, with_names};
use crate::ast::{self, N};
use crate::bind::Binder;
use crate::parse::scan;
use crate::spelling::{read_expression, with_offsets};

/// The most that is bound in one search, in bytes of text. It is a quarter of what an expression may take.
const MOST_BYTES: usize = 512 << 10;
const MOST_TRIES: usize = 64;

/// The text that means under `catalog` what `view` was bound to, if that is not its own. Each try spends
/// `byte_steps` for each byte.
pub(super) fn mended_view(view: &View, catalog: &Catalog, byte_steps: u64) -> Option<String> {
    let sql = without_names(&view.sql);
    let tries = (MOST_BYTES / sql.len().max(1)).min(MOST_TRIES);
    let mut search = Search { sql: sql.to_owned(), meant: &view.query.rel, tries, byte_steps };
    let names = Vec::from_iter(view.query.columns.iter().map(|it| it.name.as_str()));
    let has_names = |query: &Query| query.columns.iter().map(|it| &it.name).eq(&names);
    let bound = search.bind(catalog)?.ok();
    if bound.as_ref() == Some(&view.query) {
        return None;
    }
    // A true text need not bind alike: it may have been reworded, and the binder has changed. It must
    // not pay for a search.
    let is_false =
        || bound.as_ref().is_none_or(|it| misses_some(&it.rel, &view.query.rel, catalog));
    let narrow = narrowed(&view.query.rel, catalog)?;
    let past = match search.bind(&narrow)? {
        Ok(query) if is_false() => search.swapped(&query.rel, &narrow).unwrap_or(narrow.clone()),
        Ok(_) => narrow.clone(),
        // It may have been reworded for one table, and not for another.
        Err(_) if is_false() => {
            without_stand_ins(sql).into_iter().chain([sql.into()]).find_map(|sql| {
                search.sql = sql;
                search.renamed(&narrow, &[])
            })?
        }
        Err(_) => return None,
    };
    let mended = carried(carried(search.sql, past, &narrow)?, narrow, catalog)?;
    if mended == sql && has_names(&meaning(&view.sql, catalog)?.0) {
        return None;
    }
    let query = meaning(&mended, catalog).filter(|it| it.0.columns.len() == names.len())?.0;
    Some(if has_names(&query) { mended } else { with_names(&mended, &names) })
}

/// What [`with_names`] was given, if `sql` is its work.
fn without_names(sql: &str) -> &str {
    let parts =
        sql.strip_prefix("SELECT * FROM (").and_then(|it| it.rsplit_once("\n) AS named (\""));
    let ends_it = |names: &str| names.strip_suffix("\")").is_some_and(|it| !it.contains(')'));
    parts.filter(|(_, names)| ends_it(names)).map_or(sql, |(inner, _)| inner)
}

/// With its table in place of each subquery that looks like one that [`reworded`] put there.
fn without_stand_ins(sql: &str) -> Option<String> {
    std::iter::successors(without_a_stand_in(sql), |it| without_a_stand_in(it))
        .take(MOST_TRIES)
        .last()
}

fn without_a_stand_in(sql: &str) -> Option<String> {
    sql.match_indices("(SELECT ").find_map(|(start, _)| {
        let length = 1 + sql[start + 1..].find(['(', ')'])?;
        let (inner, rest) = (&sql[start..start + length], sql[start + length..].strip_prefix(')')?);
        let table = inner.rsplit_once(" FROM public.").filter(|it| !it.1.contains(' '))?.1;
        Some(format!("{}public.{table}{rest}", &sql[..start]))
    })
}

/// With only the tables that `rel` reads, and the columns that they had then.
fn narrowed(rel: &Rel, catalog: &Catalog) -> Option<Catalog> {
    let mut narrow = Catalog { tables: Default::default(), ..catalog.clone() };
    for id in rel.tables() {
        let mut table = Table::clone(catalog.tables.get(&id)?);
        // A view that it reads may be older, and so have seen fewer.
        let had = |at: usize| {
            rel.any(&|it| matches!(it, Rel::Table { table, width } if *table == id && at < *width))
        };
        let width = Vec::from_iter(0..table.columns.len()).partition_point(|at| had(*at));
        table.columns.truncate(width);
        table.key.iter().all(|at| *at < width).then_some(())?;
        narrow.tables.insert(id, Arc::new(table));
    }
    Some(narrow)
}

/// Rewords `sql` as each table of `before` in turn becomes what it is `after`.
fn carried(mut sql: String, mut before: Catalog, after: &Catalog) -> Option<String> {
    let mut left = Vec::from_iter(before.tables.values().cloned());
    left.retain(|old| {
        let new = &after.tables[&old.id];
        old.name != new.name || old.columns != new.columns
    });
    while !left.is_empty() {
        // One may have taken the name of another.
        let is_free = |old: &Arc<Table>| {
            before.table_named(&after.tables[&old.id].name).is_none_or(|it| it.id == old.id)
        };
        let old = left.remove(left.iter().position(is_free)?);
        let (new, mut next) = (&after.tables[&old.id], before.clone());
        next.tables.insert(old.id, new.clone());
        sql = reworded(&sql, (&old, new), &before, &next).unwrap_or(sql);
        before = next;
    }
    Some(sql)
}

/// What has a name: a table, or one of its columns.
type Slot = (TableId, Option<usize>);

fn name_of((id, column): Slot, catalog: &Catalog) -> &str {
    let table = &catalog.tables[&id];
    column.map_or(&table.name, |at| &table.columns[at].name)
}

fn with_name((id, column): Slot, name: &str, catalog: &Catalog) -> Catalog {
    let (mut table, mut catalog) = (Table::clone(&catalog.tables[&id]), catalog.clone());
    *column.map_or(&mut table.name, |at| &mut table.columns[at].name) = name.into();
    catalog.tables.insert(id, Arc::new(table));
    catalog
}

/// The columns that `rel` reads.
fn read_by(rel: &Rel, catalog: &Catalog) -> Vec<Slot> {
    let tables = rel.tables().into_iter().filter_map(|id| catalog.tables.get(&id));
    let columns = tables.flat_map(|it| it.visible_columns().map(|(at, _)| (it.id, at)));
    columns.filter(|(id, at)| reads_column(rel, *id, *at)).map(|(id, at)| (id, Some(at))).collect()
}

/// Whether `meant` reads a table or a column that `bound` does not.
fn misses_some(bound: &Rel, meant: &Rel, catalog: &Catalog) -> bool {
    let read = read_by(bound, catalog);
    meant.tables().into_iter().any(|id| !reads_table(bound, id))
        || read_by(meant, catalog).iter().any(|it| !read.contains(it))
}

fn operators(rel: &Rel) -> usize {
    1 + rel.inputs().into_iter().map(|(input, _)| operators(input)).sum::<usize>()
}

/// For the names under which a view's text binds to what is stored.
struct Search<'a> {
    sql: String,
    meant: &'a Rel,
    tries: usize,
    byte_steps: u64,
}

impl Search<'_> {
    /// `None` once it has tried enough.
    fn bind(&mut self, catalog: &Catalog) -> Option<SqlResult<Query>> {
        self.tries = self.tries.checked_sub(1)?;
        meter::spend(self.byte_steps * self.sql.len() as u64).ok()?;
        Some(bind_text(&self.sql, &mut Binder::new(catalog)))
    }

    /// Gives each name that the text misses to whatever has not `taken` one yet.
    fn renamed(&mut self, catalog: &Catalog, taken: &[Slot]) -> Option<Catalog> {
        let error = match self.bind(catalog)? {
            Ok(bound) => return (bound.rel == *self.meant).then(|| catalog.clone()),
            Err(error) => error,
        };
        let mut slots = match error.state {
            SqlState::UNDEFINED_TABLE => catalog.tables.keys().map(|id| (*id, None)).collect(),
            SqlState::UNDEFINED_COLUMN => read_by(self.meant, catalog),
            _ => return None,
        };
        let name = name_at(&self.sql, error.position?)?;
        slots.retain(|it| !taken.contains(it));
        // What the text still names is the least likely to have been renamed.
        slots.sort_by_cached_key(|it| self.sql.contains(name_of(*it, catalog)));
        slots.into_iter().find_map(|slot| {
            self.renamed(&with_name(slot, &name, catalog), &[taken, &[slot]].concat())
        })
    }

    /// For a text that is `bound` to the same operators, but reads a column that has taken the name of another.
    fn swapped(&mut self, bound: &Rel, catalog: &Catalog) -> Option<Catalog> {
        let meant = self.meant;
        if bound == meant || operators(bound) != operators(meant) {
            return None;
        }
        let others = read_by(bound, catalog);
        for one in read_by(meant, catalog).into_iter().filter(|it| !others.contains(it)) {
            for &other in others.iter().filter(|it| it.0 == one.0 && **it != one) {
                let half = with_name(one, name_of(other, catalog), catalog);
                let swapped = with_name(other, name_of(one, catalog), &half);
                if self.bind(&swapped)?.is_ok_and(|it| it.rel == *meant) {
                    return Some(swapped);
                }
            }
        }
        None
    }
}

/// The last part of the name that starts at this byte.
fn name_at(sql: &str, location: u32) -> Option<String> {
    let tokens = scan(sql).ok()?;
    let mut last = tokens.iter().position(|it| it.start as u32 == location)?;
    while tokens.get(last + 1).is_some_and(|it| it.token() == Token::Ascii46) {
        last += 2;
    }
    let word = sql.get(tokens.get(last)?.start as usize..tokens[last].end as usize)?;
    let name = read_expression(&format!("t.{word}")).ok()?;
    let N::ColumnRef(name) = ast::kind(&name).ok()? else { return None };
    ast::names(&name.fields).get(1).map(|it| (*it).to_owned())
}

/// `sql` with an offset for each `timestamptz` literal, if one lacks it.
pub(super) fn in_any_zone<T: PartialEq>(
    sql: &str,
    catalog: &Catalog,
    bind: impl Fn(&str, &mut Binder) -> SqlResult<T>,
) -> Option<String> {
    let has_year =
        |text: &str| text.as_bytes().windows(4).any(|it| it.iter().all(u8::is_ascii_digit));
    if sql.len() > MOST_BYTES / 2 || !sql.split('\'').skip(1).any(has_year) {
        return None;
    }
    meter::spend(BYTE_STEPS * sql.len() as u64).ok()?;
    let mut binder = Binder::new(catalog);
    let meant = bind(sql, &mut binder).ok().filter(|_| binder.zone_use().literal)?;
    with_offsets(sql, |sql| bind(sql, &mut Binder::new(catalog)).is_ok_and(|it| it == meant)).ok()
}
