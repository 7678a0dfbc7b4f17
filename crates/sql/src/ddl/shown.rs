//! The texts of definitions as the catalogs show them, and so as `pg_dump` writes them out.
//!
//! PostgreSQL reads a [literal](super::literals) as it loads the definition, and fails if that names nothing.
//! An earlier release may have left such a one, or a dump may have brought it. Here it is looked up only when it
//! is used, so it is shown in the spelling that means that: `'name'::text::regclass`.
//!
//! Invariant: a text whose literals would all load is shown as it is stored, unless it is [stale](super::stale).

use std::cell::{Cell, LazyCell};

use tributary_schema::{
    Catalog, Column, DATABASE, IndexText, Rel, Table, TableId, View, public_name, qualified,
    schema_name,
};
use tributary_value::{Named, Type, meter};

use super::Editor;
use super::literals::{default_meaning, expressions, row_wording, string, with_literals_replaced};
use super::stale::{in_any_zone, mended_view};
use super::view_text::{bind_text, meaning};
use crate::bind::{Binder, Literal, Wording};
use crate::spelling::{fits_default, read_expression};

/// About what it takes to bind one byte of a text.
pub(super) const BYTE_STEPS: u64 = 500;
/// The most that is bound for the literals of one text. With more, the expression that shows it would
/// fail, and so would the whole dump.
const MOST_BYTES: usize = 1 << 20;

pub fn shown_view(view: &View, catalog: &Catalog) -> String {
    let wording = |sql: &str| Some(meaning(sql, catalog)?.1);
    let sql = mended_view(view, catalog, BYTE_STEPS).unwrap_or_else(|| view.sql.clone());
    let sql = in_any_zone(&sql, catalog, bind_text).unwrap_or(sql);
    shown(&sql, catalog, wording, |_, name| name == view.name, looked_up_late)
}

/// The tables that have to be there for its text to load, and the `WITH` queries that are in the text alone.
pub fn needs_of(view: &View, catalog: &Catalog) -> (Vec<TableId>, Vec<Rel>) {
    let has_with = view.sql.to_ascii_lowercase().contains("with");
    let bound = has_with.then(|| meaning(&view.sql, catalog)).flatten();
    let Wording { mentions, unused, .. } = bound.map(|it| it.1).unwrap_or_default();
    let named = mentions.into_iter().map(|it| it.table);
    (view.query.rel.tables().into_iter().chain(named).collect(), unused)
}

/// A dump sets defaults before it loads the rows, and makes indexes after.
pub fn shown_default(sql: &str, column: &Column, catalog: &Catalog) -> String {
    let wording = |sql: &str| Some(default_meaning(sql, column, catalog)?.1);
    let is_index = |editor: &Editor, name: &str| editor.table_with_index(name).is_some();
    let bind =
        |sql: &str, binder: &mut Binder| binder.column_default(&read_expression(sql)?, column);
    let zoned = in_any_zone(sql, catalog, bind);
    let sql = shown(zoned.as_deref().unwrap_or(sql), catalog, wording, is_index, looked_up_late);
    // An earlier release left the parentheses out.
    if sql.contains(' ') && !fits_default(&sql) { format!("({sql})") } else { sql }
}

pub fn shown_check(sql: &str, table: &Table, catalog: &Catalog) -> String {
    let bind = |sql: &str, binder: &mut Binder| binder.check(&read_expression(sql)?, table);
    in_any_zone(sql, catalog, bind).unwrap_or_else(|| sql.to_owned())
}

/// PostgreSQL lets no index look a name up. Nothing here evaluates these expressions, so it gets the oid of nothing.
pub fn shown_index(index: &IndexText, table: &Table, catalog: &Catalog) -> IndexText {
    let mut index = index.clone();
    for sql in expressions(&mut index) {
        let wording = |sql: &str| row_wording(sql, table, catalog);
        *sql = shown(sql, catalog, wording, |_, _| false, |_| string("0"));
    }
    index
}

fn looked_up_late(Literal { named, text }: &Literal) -> String {
    // With parentheses it also fits `regclass 'name'`, which becomes a call.
    format!("({}::text::{})", string(text), Type::Reg(*named))
}

/// A literal gets its `stand_in` if it names nothing, a relation that `comes_later` in a dump, or
/// the schema `tributary`, which is not dumped.
fn shown(
    sql: &str,
    catalog: &Catalog,
    wording: impl Fn(&str) -> Option<Wording>,
    comes_later: impl Fn(&Editor, &str) -> bool,
    stand_in: impl Fn(&Literal) -> String,
) -> String {
    let editor = LazyCell::new(|| Editor::new(catalog));
    let replacement = |literal @ Literal { named, text }: &Literal| {
        let is_absent = match (named, qualified(text)) {
            (Named::Relation, Ok((Some(schema), _))) if schema == "tributary" => true,
            (Named::Relation, _) => public_name(text).is_some_and(|it| comes_later(&editor, &it)),
            (Named::Schema, Ok((_, name))) => name == "tributary",
            _ => false,
        };
        if is_absent || editor.check_literal(literal).is_err() {
            return Some(stand_in(literal));
        }
        // The database that loads it may have another name.
        let (first, rest) = text.split_once('.')?;
        schema_name(first).is_ok_and(|it| it == DATABASE).then(|| string(rest))
    };
    // Each try binds the whole text, and the statement must notice its timeout.
    let bytes_left = Cell::new(MOST_BYTES);
    let wording = |sql: &str| {
        bytes_left.set(bytes_left.get().checked_sub(sql.len())?);
        meter::spend(BYTE_STEPS * sql.len() as u64).ok()?;
        wording(sql)
    };
    with_literals_replaced(sql, wording, replacement).unwrap_or_else(|| sql.to_owned())
}
