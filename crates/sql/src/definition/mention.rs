//! Prints a table in `FROM` so that the query around it sees what it saw when it was bound.
//!
//! A table or a column that has been renamed gets its old name as an alias. A new column gets an alias too, if the query
//! could take it for something else. Where the query would notice it all the same, a subquery stands in for the table.
//!
//! Invariant: each column that the query uses has its old name, and no other has a name that could be mistaken.

use std::collections::BTreeSet;

use tributary_schema::{Mention, MentionedColumn, Table};

use crate::spelling::quoted;

/// All that a new column's name could be confused with.
#[derive(Default)]
pub(super) struct Vocabulary {
    pub words: BTreeSet<String>,
    /// Any name would do to be paired by one.
    pub has_natural_join: bool,
}

/// A mention, and its table as that is now.
pub(super) struct Seen<'a> {
    mention: &'a Mention,
    table: &'a Table,
    /// For each visible column, its own name and the one that the query has to see.
    names: Vec<(&'a str, String)>,
    /// Whether the written mention gives those.
    is_as_written: bool,
    has_grown: bool,
}

impl<'a> Seen<'a> {
    /// `number` tells it from the query's other mentions. Few need the `vocabulary`.
    pub fn new<'v>(
        (number, mention): (usize, &'a Mention),
        table: &'a Table,
        vocabulary: impl Fn() -> &'v Vocabulary,
    ) -> Self {
        let is_harmless = |name: &str| {
            mention.columns.iter().all(|it| it.name != name) && !vocabulary().words.contains(name)
        };
        let mut seen =
            Seen { mention, table, names: Vec::new(), is_as_written: true, has_grown: false };
        for (position, (at, column)) in table.visible_columns().enumerate() {
            let alias = mention.columns[..mention.aliased].get(position);
            let given = alias.map_or(&column.name, |it| &it.name);
            let old = seen.old(at);
            let name = match old {
                Some(old) if old.is_used || old.name == *given || mention.is_positional => {
                    old.name.clone()
                }
                _ if is_harmless(given) && !vocabulary().has_natural_join => given.clone(),
                Some(old) => old.name.clone(),
                None => {
                    let mut names =
                        (0..).map(|more| format!("added{}_{number}_{at}", "_".repeat(more)));
                    let is_free = |it: &String| is_harmless(it) && table.column_named(it).is_none();
                    names.find(is_free).expect("a text has only so many words")
                }
            };
            seen.is_as_written &= name == *given;
            seen.has_grown |= old.is_none();
            seen.names.push((&column.name, name));
        }
        let has_same_columns = !seen.has_grown && seen.names.len() == mention.columns.len();
        seen.is_as_written &= table.name == mention.table_name
            && mention.aliased <= seen.names.len()
            && (has_same_columns || !(mention.is_positional || mention.is_whole_query));
        seen
    }

    fn old(&self, at: usize) -> Option<&'a MentionedColumn> {
        let columns = &self.mention.columns;
        columns.binary_search_by_key(&at, |it| it.at).ok().map(|found| &columns[found])
    }

    /// Whether a `*` over it, or a name with its schema, may no longer mean what it did.
    pub fn has_changed(&self) -> bool {
        self.has_grown || !self.is_as_written
    }

    pub fn print(&self, finds_public: bool) -> String {
        let Mention { written, alias, is_whole_query, is_positional, .. } = self.mention;
        if self.is_as_written && finds_public {
            return written.clone();
        }
        let table = format!("public.{}", quoted(&self.table.name));
        let source = match !self.is_as_written && *is_positional {
            true => format!("(SELECT {} FROM {table}) {}", self.stand_ins(), quoted(alias)),
            false => table + &self.aliases(),
        };
        if !is_whole_query {
            return source;
        }
        let columns = Vec::from_iter(self.mention.columns.iter().map(|it| quoted(&it.name)));
        format!("SELECT {} FROM {source}", columns.join(", "))
    }

    /// What has to follow the table's name.
    fn aliases(&self) -> String {
        let alias = format!(" {}", quoted(&self.mention.alias));
        match self.names.iter().rposition(|(own, name)| own != name) {
            None if self.mention.alias == self.table.name => String::new(),
            None => alias,
            Some(last) => {
                let names = Vec::from_iter(self.names[..=last].iter().map(|it| quoted(&it.1)));
                format!("{alias} ({})", names.join(", "))
            }
        }
    }

    /// A select list with the columns that it had. The query uses none that has been dropped.
    fn stand_ins(&self) -> String {
        let stand_in = |old: &MentionedColumn| {
            let (now, name) = (&self.table.columns[old.at], quoted(&old.name));
            let value = if now.hidden { "NULL".into() } else { quoted(&now.name) };
            if value == name { name } else { format!("{value} AS {name}") }
        };
        Vec::from_iter(self.mention.columns.iter().map(stand_in)).join(", ")
    }
}
