//! What a broken constraint's error is about, which applications read from fields of their own.
//!
//! The names are taken from the message. Shards store errors and send them to each other, so this
//! way their format stays as it is, and every constraint's error is covered by being worded as
//! PostgreSQL's.

use tributary_schema::Catalog;
use tributary_value::SqlError;

#[derive(Default)]
pub struct Subject<'a> {
    pub table: Option<&'a str>,
    pub column: Option<&'a str>,
    pub constraint: Option<&'a str>,
}

impl<'a> Subject<'a> {
    pub fn of(error: &'a SqlError, catalog: &'a Catalog) -> Self {
        if !error.state.0.starts_with(b"23") {
            return Self::default();
        }
        let named = |nouns: &[&str]| nouns.iter().find_map(|noun| name_after(noun, &error.message));
        let constraint = named(&["constraint", "index"]);
        let table = named(&["relation", "table"]).or_else(|| table_with_key(constraint?, catalog));
        Self { table, column: named(&["column"]), constraint }
    }
}

/// The name in the last `noun "name"` of `message`.
fn name_after<'m>(noun: &str, message: &'m str) -> Option<&'m str> {
    let (_, rest) = message.rsplit_once(&format!("{noun} \""))?;
    rest.split_once("\" ").map(|(name, _)| name).or(rest.strip_suffix('"'))
}

/// No two primary or unique keys have the same name.
fn table_with_key<'c>(name: &str, catalog: &'c Catalog) -> Option<&'c str> {
    let mut tables = catalog.tables.values().filter(|table| !table.hidden);
    let found =
        tables.find(|it| it.key_name == name || it.uniques.iter().any(|it| it.name == name));
    found.map(|table| &*table.name)
}
