//! Finds the names under which a view's text was written. What it was bound to is right, but `cad0be8` left the text as
//! it was when a table grew or something was renamed.
//!
//! A bound view knows how wide its tables were, and their old names can be guessed.
//!
//! Invariant: a guess is taken only if the text then has the [`Lineage`] of what is stored.

use std::sync::Arc;

use tributary_schema::{Catalog, Query, Rel, Table, TableId, View};
use tributary_sql::{reads_column, record_view, words};
use tributary_value::{SqlResult, SqlState};

use super::lineage::Lineage;

/// Each binds the whole text.
const MOST_TRIES: usize = 256;

/// What has a name: a table, or one of its columns.
type Slot = (TableId, Option<usize>);

/// `text` as it is recorded in a past in which it meant `stored`. Its columns may have other names.
pub(super) fn recorded(text: &str, stored: &Query, catalog: &Catalog) -> Option<View> {
    let mut search = Search { text, stored, meant: Lineage::of(&stored.rel), tries: MOST_TRIES };
    let has_names = |view: &View| {
        view.query.columns.iter().map(|it| &it.name).eq(stored.columns.iter().map(|it| &it.name))
    };
    let today = search.bind(catalog)?.ok().filter(|it| search.is_meant(it));
    let Some(narrow) =
        narrowed(&stored.rel, catalog).filter(|_| !today.as_ref().is_some_and(has_names))
    else {
        return today;
    };
    // A column of the view is usually called what the column that it shows was.
    let shown = search.meant.sources().zip(&stored.columns);
    let shown = shown.filter_map(|(it, field)| Some(((it?.0, Some(it?.1)), field.name.as_str())));
    let as_shown = with_names(shown.collect(), &narrow);
    let mut found = Vec::from_iter(today);
    for past in [&narrow, &as_shown, catalog] {
        match search.from(past, &[]) {
            Some(view) if has_names(&view) => return Some(view),
            other => found.extend(other),
        }
    }
    found.into_iter().next()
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

fn name_of((id, column): Slot, catalog: &Catalog) -> &str {
    let table = &catalog.tables[&id];
    column.map_or(&table.name, |at| &table.columns[at].name)
}

/// Whatever had one of the names gets the one that is given up for it.
fn with_names(names: Vec<(Slot, &str)>, catalog: &Catalog) -> Catalog {
    let mut catalog = catalog.clone();
    for ((id, column), name) in names {
        let holder = match column {
            None => catalog.table_named(name).map(|it| (it.id, None)),
            Some(_) => catalog.tables[&id].column_named(name).map(|at| (id, Some(at))),
        };
        let given_up = name_of((id, column), &catalog).to_owned();
        for ((id, column), name) in
            holder.map(|it| (it, &*given_up)).into_iter().chain([((id, column), name)])
        {
            let table = Arc::make_mut(&mut catalog.tables[&id]);
            *column.map_or(&mut table.name, |at| &mut table.columns[at].name) = name.into();
        }
    }
    catalog
}

struct Search<'a> {
    text: &'a str,
    stored: &'a Query,
    meant: Lineage,
    tries: usize,
}

impl Search<'_> {
    /// `None` once it has tried enough.
    fn bind(&mut self, catalog: &Catalog) -> Option<SqlResult<View>> {
        self.tries = self.tries.checked_sub(1)?;
        Some(record_view("", self.text, catalog))
    }

    fn is_meant(&self, view: &View) -> bool {
        let types = |query: &Query| Vec::from_iter(query.columns.iter().map(|it| it.ty));
        Lineage::of(&view.query.rel) == self.meant && types(&view.query) == types(self.stored)
    }

    /// Gives each name that the text misses to whatever has not `taken` one yet.
    fn from(&mut self, past: &Catalog, taken: &[Slot]) -> Option<View> {
        let error = match self.bind(past)? {
            Ok(view) if self.is_meant(&view) => return Some(view),
            Ok(view) => return self.exchanged(&view, past),
            Err(error) => error,
        };
        let tables = self.stored.rel.tables().into_iter();
        let mut slots: Vec<Slot> = match error.state {
            SqlState::UNDEFINED_TABLE => tables.map(|id| (id, None)).collect(),
            SqlState::UNDEFINED_COLUMN => {
                let of = |id| past.tables[&id].visible_columns().map(move |(at, _)| (id, at));
                let read =
                    tables.flat_map(of).filter(|it| reads_column(&self.stored.rel, it.0, it.1));
                read.map(|(id, at)| (id, Some(at))).collect()
            }
            _ => return None,
        };
        let name = name_at(self.text, error.position? as usize)?;
        slots.retain(|it| !taken.contains(it));
        // What the text still names is the least likely to have been renamed.
        slots.sort_by_cached_key(|it| self.text.contains(name_of(*it, past)));
        slots.into_iter().find_map(|slot| {
            self.from(&with_names(vec![(slot, &name)], past), &[taken, &[slot]].concat())
        })
    }

    /// For a text that reads, in some places, the tables or columns that have taken the names of others.
    fn exchanged(&mut self, wrong: &View, past: &Catalog) -> Option<View> {
        let (found, mut names) = (Lineage::of(&wrong.query.rel), Vec::new());
        for (found, meant) in found.reads().zip(self.meant.reads()) {
            if found.0 != meant.0 {
                names.push(((meant.0, None), name_of((found.0, None), past)));
            }
            if found != meant {
                names.push(((meant.0, Some(meant.1)), name_of((found.0, Some(found.1)), past)));
            }
        }
        self.bind(&with_names(names, past))?.ok().filter(|it| self.is_meant(it))
    }
}

/// The last part of the name that starts at this byte.
fn name_at(text: &str, byte: usize) -> Option<String> {
    let mut words = words(text).ok()?;
    let mut last = words.iter().position(|it| it.range.start == byte)?;
    while words.get(last + 1).is_some_and(|it| it.is(".")) {
        last += 2;
    }
    (last < words.len()).then(|| words.swap_remove(last).text)
}
