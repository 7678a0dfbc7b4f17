//! The texts of definitions as the catalogs show them, and so as `pg_dump` writes them out.
//!
//! PostgreSQL reads a [literal](super::literals) as it loads the definition, and fails if that names nothing.
//! An earlier release may have left such a one, or a dump may have brought it. Here it is looked up only when it
//! is used, so it is shown in the spelling that means that: `'name'::text::regclass`.
//!
//! Invariant: a text whose literals would all load is shown as it is stored.

use std::cell::LazyCell;

use tributary_schema::{
    Catalog, Column, DATABASE, IndexText, Table, View, public_name, qualified, schema_name,
};
use tributary_value::{Named, Type, meter};

use super::Editor;
use super::literals::{default_meaning, expressions, row_wording, string, with_literals_replaced};
use super::view_text::meaning;
use crate::bind::{Literal, Wording};

/// About what it takes to bind one byte of a text.
const BYTE_STEPS: u64 = 500;

pub fn shown_view(view: &View, catalog: &Catalog) -> String {
    let wording = |sql: &str| Some(meaning(sql, catalog)?.1);
    shown(&view.sql, catalog, wording, |_, name| name == view.name, looked_up_late)
}

/// A dump sets defaults before it loads the rows, and makes indexes after.
pub fn shown_default(sql: &str, column: &Column, catalog: &Catalog) -> String {
    let wording = |sql: &str| Some(default_meaning(sql, column, catalog)?.1);
    let is_index = |editor: &Editor, name: &str| editor.table_with_index(name).is_some();
    shown(sql, catalog, wording, is_index, looked_up_late)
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
    let wording = |sql: &str| {
        meter::spend(BYTE_STEPS * sql.len() as u64).ok()?;
        wording(sql)
    };
    with_literals_replaced(sql, wording, replacement).unwrap_or_else(|| sql.to_owned())
}
