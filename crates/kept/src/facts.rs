//! What PostgreSQL's catalogs say of the things in a [`Census`].
//!
//! Invariant: a function is admitted only if it is built in, or is on a list of those known to read nothing but
//! their arguments. The word `IMMUTABLE` on any other is its author's claim, which PostgreSQL does not check.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use tributary_follow::is_signed_type;

use crate::census::Census;

/// Asks for them. It must run with only `pg_catalog` on the `search_path`.
pub const FACTS: &str = include_str!("facts.sql");

/// Follows the parsing of a query that is about to be studied, under the same path.
pub const SECRETS: &str = include_str!("secrets.sql");

#[derive(Deserialize)]
pub struct Facts {
    /// Why the query's results cannot be kept.
    pub doubt: Option<String>,
    /// Whether each of the census's readers may read its column, and the session may call the functions.
    pub is_permitted: bool,
    /// Whether a constant or a parameter could be `'now'`.
    pub is_given_dates: bool,
    /// With their partitions, and the tables that inherit from them.
    pub relations: BTreeMap<u32, Relation>,
}

#[derive(Deserialize)]
pub struct Relation {
    /// In SQL, with its schema.
    pub name: String,
    pub has_rows: bool,
    pub is_ordinary: bool,
    /// By the session's role, all of its columns.
    pub may_read: bool,
    pub has_policies: bool,
    /// Whether an old row in the stream may have a null for a column that was added with a default, as it
    /// does in releases from before February 2024.
    pub has_false_nulls: bool,
    pub bytes: u64,
    /// Itself and all beneath it, if the query names it.
    pub family: Vec<u32>,
    /// At least those of its key, and those that were asked for.
    pub columns: BTreeMap<u32, Column>,
}

#[derive(Deserialize)]
pub struct Column {
    pub name: String,
    /// Zero if it is generated, and so is not in the stream.
    #[serde(rename = "type")]
    pub ty: u32,
    /// Whether the stream has its old value whenever that changes.
    pub is_key: bool,
    pub is_indexed: bool,
    pub rows_per_value: Option<f64>,
}

impl Relation {
    /// Whether it cannot be published.
    pub fn is_keyless(&self) -> bool {
        let key = self.columns.values().filter(|it| it.is_key);
        self.has_rows && key.map(|it| it.ty).min().unwrap_or(0) == 0
    }

    /// The columns that go into the sign of one of its rows.
    pub fn signed_key(&self) -> BTreeSet<&str> {
        let signed = self.columns.values().filter(|it| it.is_key && is_signed_type(it.ty));
        signed.map(|it| &*it.name).collect()
    }
}

impl Facts {
    /// For [`FACTS`], as text.
    pub fn arguments(census: &Census, columns: &BTreeSet<u32>, role: &str) -> Vec<String> {
        let Census { relations, functions, operators, types, given_types, parsed_types, .. } =
            census;
        let lists = [relations, functions, operators, types, given_types, parsed_types, columns];
        let readers = Vec::from_iter(
            census.readers.iter().map(|(role, it, column)| format!("{role} {it} {column}")),
        );
        let readers = format!("{{{}}}", readers.join(","));
        lists.iter().map(|list| format!("{list:?}")).chain([readers, role.into()]).collect()
    }

    /// The tables that hold the rows of one that the query names.
    pub fn leaves(&self, table: u32) -> impl Iterator<Item = (u32, &Relation)> {
        let family = self.relations.get(&table).into_iter().flat_map(|it| &it.family);
        family.filter_map(|oid| Some((*oid, self.relations.get(oid).filter(|it| it.has_rows)?)))
    }
}
