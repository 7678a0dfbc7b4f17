//! What a backup says besides rows, in types of its own.
//!
//! These look like the catalog's, and are kept apart so that the catalog is free to change. They hold
//! only what users defined. Whatever is derived, such as plans and sources, is made afresh by the
//! version that restores.
//!
//! Invariant: no type here ever changes. A new format is a new module beside [`first`], which turns
//! into the newest. Only `Type`, `Value`, `Expr` and `Query` are shared with the rest of the program,
//! because a definition's text may name what has since been renamed. They may only gain variants at
//! their ends, and the test that restores a backup of each format holds them to that.

mod convert;
pub mod first;
mod keys;
pub mod rows;
pub mod second;
mod validate;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tributary_schema::{Query, TableId};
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
    sql: String,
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
    provisional: Vec<(Id, usize)>,
    /// By column: the text, and whether it depends on the time zone.
    defaults: BTreeMap<(Id, usize), (String, bool)>,
    constraints: BTreeMap<(Id, String), String>,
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
    references: References,
}

/// The first two are encoded as the `Option` that was here before foreign keys were enforced.
#[derive(Clone, Serialize, Deserialize)]
enum References {
    Nothing,
    Unenforced(Id, Vec<usize>),
    Enforced(Id, Vec<usize>, Rules),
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
    predicate: Option<String>,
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
    Expression(String),
}
