//! Definitions as the catalogs show them, and so as `pg_dump` writes them out.
//!
//! PostgreSQL reads a `regclass` literal as it loads the definition, and fails if that names nothing yet. Such a one
//! is shown in the spelling that is looked up only when it is used: `'name'::text::regclass`.
//!
//! Invariant: what is printed finds its relations and types under the reader's search path.

use std::cell::LazyCell;
use std::ops::Deref;

use tributary_schema::{Catalog, Mention, Piece, Sql, Table, View, no_relation};
use tributary_value::{Named, SqlError, SqlResult, SqlState, meter};

use super::literals::{looked_up_late, string};
use super::mention::{Seen, Vocabulary};
use super::words::words;
use crate::ddl::{is_relation, table_with_index};
use crate::spelling::quoted;

/// About what it takes to print one piece.
const PIECE_STEPS: u64 = 100;

/// A catalog, as a session with some search path is shown it.
#[derive(Clone, Copy)]
pub struct Viewpoint<'a> {
    catalog: &'a Catalog,
    /// Whether the path has `public`. That of `pg_dump` has not.
    finds_public: bool,
}

impl Deref for Viewpoint<'_> {
    type Target = Catalog;

    fn deref(&self) -> &Catalog {
        self.catalog
    }
}

/// What some SQL belongs to.
#[derive(Clone, Copy)]
enum Owner<'a> {
    View(&'a str),
    Default(&'a Table, usize),
    Check(&'a Table, &'a str),
    Index(&'a Table, &'a str),
}

impl<'a> Viewpoint<'a> {
    /// Under the default path.
    pub fn of(catalog: &'a Catalog) -> Self {
        Self { catalog, finds_public: true }
    }

    pub fn under(catalog: &'a Catalog, search_path: &str) -> Self {
        let mut schemas = tributary_schema::identifiers(search_path, ',').flatten();
        Self { catalog, finds_public: schemas.any(|it| it == "public") }
    }

    /// Of something in `public`, as SQL.
    pub fn name(&self, name: &str) -> String {
        if self.finds_public { quoted(name) } else { format!("public.{}", quoted(name)) }
    }

    /// The literal that names that relation.
    pub fn literal(&self, name: &str) -> String {
        string(&self.name(name))
    }

    pub fn view(&self, view: &View) -> SqlResult<String> {
        self.print(&view.sql, Owner::View(&view.name))
    }

    pub fn default(&self, sql: &Sql, table: &Table, column: usize) -> SqlResult<String> {
        self.print(sql, Owner::Default(table, column))
    }

    pub fn check(&self, sql: &Sql, table: &Table, name: &str) -> SqlResult<String> {
        self.print(sql, Owner::Check(table, name))
    }

    pub fn index_expression(&self, sql: &Sql, table: &Table, name: &str) -> SqlResult<String> {
        self.print(sql, Owner::Index(table, name))
    }

    fn print<'s>(&'s self, sql: &'s Sql, owner: Owner) -> SqlResult<String> {
        meter::count(PIECE_STEPS * sql.0.len() as u64);
        let vocabulary = LazyCell::new(|| vocabulary(sql));
        // After an accepted loss, the tables may be newer than the views.
        let see = |(number, it): (usize, &'s Mention)| {
            let table = self.tables.get(&it.table).ok_or_else(|| no_relation(&it.table_name))?;
            Ok(Seen::new((number, it), table, || &*vocabulary))
        };
        let mentions = sql.mentions().enumerate().map(see).collect::<SqlResult<Vec<_>>>()?;
        let has_changed = mentions.iter().any(Seen::has_changed);
        let (mut mentions, mut text) = (mentions.iter(), String::new());
        for piece in &sql.0 {
            let printed = match piece {
                Piece::Text(text) => text.clone(),
                Piece::Column(at) => owner.column(*at),
                Piece::Table(_) => mentions.next().expect("each was seen").print(self.finds_public),
                Piece::Shorthand { spelled, .. } if has_changed => spelled.clone(),
                Piece::RelationLiteral { written, name } => self.relation(written, name, owner),
                Piece::Relation { name, .. } if !self.finds_public => self.name(name),
                Piece::Enum { oid, .. } if !self.finds_public => self.name(&self.enums[oid].name),
                Piece::EnumLiteral { oid, is_array, .. } if !self.finds_public => {
                    string(&(self.name(&self.enums[oid].name) + if *is_array { "[]" } else { "" }))
                }
                Piece::Shorthand { written, .. }
                | Piece::Relation { written, .. }
                | Piece::Enum { written, .. }
                | Piece::EnumLiteral { written, .. } => written.clone(),
                Piece::Lost(stored) => return Err(owner.lost(stored)),
            };
            append(&mut text, &printed);
        }
        Ok(text)
    }

    /// A dump makes a view before its name is there, and sets defaults before it makes indexes.
    fn relation(&self, written: &str, name: &str, owner: Owner) -> String {
        let exists = is_relation(self, name);
        match owner {
            // PostgreSQL lets no index look a name up. Nothing here evaluates these, so it gets the oid of nothing.
            Owner::Index(..) if !exists => string("0"),
            _ if !exists => looked_up_late(written, Named::Relation),
            Owner::View(view) if view == name => looked_up_late(written, Named::Relation),
            Owner::Default(..)
                if self.sequence_named(name).is_none()
                    && table_with_index(self, name).is_some() =>
            {
                looked_up_late(written, Named::Relation)
            }
            _ if self.finds_public => written.into(),
            _ => self.literal(name),
        }
    }
}

impl Owner<'_> {
    fn column(self, at: usize) -> String {
        match self {
            Owner::Check(table, _) | Owner::Index(table, _) => quoted(&table.columns[at].name),
            Owner::View(_) | Owner::Default(..) => unreachable!("these have no row of their own"),
        }
    }

    fn lost(self, stored: &str) -> SqlError {
        let (what, remedy) = match self {
            Owner::View(name) => (format!("view {name}"), "Drop the view, and create it again."),
            Owner::Default(table, at) => (
                format!("the default of {}.{}", table.name, table.columns[at].name),
                "Set the default again.",
            ),
            Owner::Check(table, name) => (
                format!("constraint {name} of table {}", table.name),
                "Drop the constraint, and add it again.",
            ),
            Owner::Index(_, name) => {
                (format!("index {name}"), "Drop the index, and create it again.")
            }
        };
        let message = format!(
            "the SQL of {what} cannot be shown, since an earlier release stored it wrongly"
        );
        SqlError::new(SqlState::NOT_SUPPORTED, message)
            .with_detail(format!("Under the names of that time, it was: {stored}"))
            .with_hint(remedy)
    }
}

/// Of all but the mentions, whose own words no column can be taken for.
fn vocabulary(sql: &Sql) -> Vocabulary {
    let mut vocabulary = Vocabulary::default();
    for piece in &sql.0 {
        let text = match piece {
            Piece::Text(text) | Piece::Shorthand { spelled: text, .. } => text,
            // A lone name may stand for a whole row.
            Piece::Relation { name, .. } => {
                vocabulary.words.insert(name.clone());
                continue;
            }
            _ => continue,
        };
        // Only want of memory can fail this. With a `NATURAL JOIN`, every new name is avoided.
        for word in
            words(text).inspect_err(|_| vocabulary.has_natural_join = true).unwrap_or_default()
        {
            vocabulary.has_natural_join |= word.is("natural");
            vocabulary.words.insert(word.text);
        }
    }
    vocabulary
}

/// What was replaced may have needed no space around it, as in `FROM"t"WHERE`.
fn append(text: &mut String, more: &str) {
    let is_wordy = |it: char| !it.is_ascii() || it.is_alphanumeric() || "_$".contains(it);
    let runs_on = |quote| text.ends_with(quote) && more.starts_with(quote);
    if text.ends_with(is_wordy) && more.starts_with(is_wordy) || runs_on('"') {
        text.push(' ');
    }
    *text += more;
}
