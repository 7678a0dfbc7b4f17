//! What a backup says besides rows, in types of its own.
//!
//! These look like the catalog's, and are kept apart so that the catalog is free to change. They hold
//! only what users defined. Whatever is derived, such as plans and sources, is made afresh by the
//! version that restores.
//!
//! They are stored [with their names](tributary_schema::Tagged).
//!
//! Invariant: a type here may gain a variant, or a field with a default, and changes in no other way. Any other
//! change is a new format, and this one then joins the [`earlier`]. Only `Type`, `Value`, `Expr`, `Query` and `Sql` are shared
//! with the rest of the program, since only they say exactly what a definition means. The same rule holds for
//! them, and the test that restores a backup of each format holds them to it.

pub mod changes;
mod convert;
pub mod earlier;
mod keys;
pub mod rows;
mod validate;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tributary_schema::{Query, Sql, TableId};
use tributary_value::{Expr, Type, Value};

/// Of a table, a sequence or a role.
type Id = u32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Definitions {
    last_id: Id,
    tables: Vec<Table>,
    caches: Vec<Cache>,
    views: Vec<View>,
    sequences: Vec<Sequence>,
    /// For each sequence, at least as many numbers as it had given out.
    drawn: BTreeMap<Id, u64>,
    notes: Notes,
    enums: Vec<Enum>,
}

impl Definitions {
    pub fn table_ids(&self) -> impl Iterator<Item = TableId> {
        self.tables.iter().map(|table| TableId(table.id))
    }

    /// Without those that only hold the claims of a `UNIQUE`.
    pub fn visible_tables(&self) -> BTreeSet<TableId> {
        self.tables.iter().filter(|table| !table.hidden).map(|table| TableId(table.id)).collect()
    }

    pub fn cache_count(&self) -> usize {
        self.caches.len()
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Table {
    id: Id,
    name: String,
    columns: Vec<Column>,
    key: Vec<usize>,
    key_name: String,
    checks: Vec<(String, Expr)>,
    uniques: Vec<Unique>,
    hidden: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Column {
    name: String,
    ty: Type,
    modifier: i32,
    not_null: bool,
    default: Option<Expr>,
    /// The value in rows that are too short to have one.
    missing: Value,
    hidden: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Unique {
    name: String,
    columns: Vec<usize>,
    claims: Id,
    /// The values that a row claims, and the conditions on which it does.
    #[serde(default)]
    formula: Option<(Vec<Expr>, Vec<Expr>)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Cache {
    name: String,
    sql: String,
    query: Query,
}

#[derive(Clone, Serialize, Deserialize)]
struct View {
    name: String,
    sql: Sql,
    query: Query,
    views: BTreeSet<String>,
    reads_zone: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Sequence {
    id: Id,
    name: String,
    start: i64,
    first: i64,
    increment: i64,
    owner: Option<(Id, usize)>,
    identity: Option<Identity>,
    declared: Option<Type>,
    first_id: Id,
    resumption: Resumption,
    min: Option<i64>,
    max: Option<i64>,
    cache: i64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Resumption {
    Fresh,
    Called,
    Spent,
}

#[derive(Clone, Serialize, Deserialize)]
struct Enum {
    oid: u32,
    name: String,
    /// In order, each with the rank that its values hold.
    labels: Vec<(i64, String)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Identity {
    Always,
    ByDefault,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Notes {
    roles: BTreeMap<String, Role>,
    declarations: Vec<Declaration>,
    unvalidated: Vec<(Id, Constraint)>,
    /// Whether the claims of every `UNIQUE` have to be mended once they are loaded.
    are_claims_in_doubt: bool,
    may_have_duplicates: bool,
    /// By column: the text, and whether it depends on the time zone.
    defaults: BTreeMap<(Id, usize), (Sql, bool)>,
    /// Likewise, by name.
    checks: BTreeMap<(Id, String), (Sql, bool)>,
    shard_key_places: BTreeMap<Id, usize>,
    indexes: BTreeMap<String, Index>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Role {
    id: Id,
    access: Access,
    verifier: Option<String>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Access {
    ReadOnly,
    ReadWrite,
    Admin,
}

#[derive(Clone, Serialize, Deserialize)]
struct Declaration {
    table: Id,
    name: String,
    columns: Vec<usize>,
    /// The parent of a foreign key, and its columns.
    references: Option<(Id, Vec<usize>, Rules)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Rules {
    on_delete: Reaction,
    on_update: Reaction,
    set_on_delete: Vec<usize>,
    is_match_full: bool,
    is_deferrable: bool,
    is_deferred: bool,
    binds_children: bool,
    binds_parents: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Reaction {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

#[derive(Clone, Serialize, Deserialize)]
enum Constraint {
    NotNull(usize),
    Check(String),
    Unique(Id),
}

#[derive(Clone, Serialize, Deserialize)]
struct Index {
    table: Id,
    unique: bool,
    method: String,
    parts: Vec<IndexPart>,
    predicate: Option<Sql>,
    reads: BTreeSet<usize>,
}

#[derive(Clone, Serialize, Deserialize)]
struct IndexPart {
    key: IndexKey,
    class: Option<String>,
    descending: bool,
    nulls_first: bool,
}

#[derive(Clone, Serialize, Deserialize)]
enum IndexKey {
    Column(usize),
    Expression(Sql),
}
