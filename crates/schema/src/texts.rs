//! Definitions as SQL, for the tools that read a schema back.
//!
//! Invariant: no shard or view depends on anything here.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tributary_value::Direction;

use crate::{Map, TableId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Texts {
    /// By column. A `serial` or identity column has none.
    pub defaults: Map<(TableId, usize), DefaultText>,
    /// The condition of a `CHECK`, or what follows the columns that a foreign key refers to.
    pub constraints: Map<(TableId, String), String>,
    /// All that `CREATE INDEX` made, by name, even those that were not built.
    pub indexes: Map<String, IndexText>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DefaultText {
    pub sql: String,
    /// Whether each value depends on the writer's time zone, as `current_date` does.
    pub reads_zone: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexText {
    pub table: TableId,
    pub unique: bool,
    pub method: String,
    pub parts: Vec<IndexPart>,
    pub predicate: Option<String>,
    /// The columns that it is dropped with.
    pub reads: BTreeSet<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexPart {
    pub key: IndexKey,
    pub class: Option<String>,
    pub direction: Direction,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum IndexKey {
    Column(usize),
    Expression(String),
}
