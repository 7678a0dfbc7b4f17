//! Definitions as SQL, for the tools that read a schema back.
//!
//! Invariant: no shard, and no plan, depends on anything here.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tributary_value::Direction;

use crate::{Map, Sql, TableId};

/// The SQL of definitions, for dumps and for tools that inspect a schema.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Texts {
    /// By column. A `serial` or identity column has none.
    pub defaults: Map<(TableId, usize), DefaultText>,
    /// The conditions of `CHECK`s, by name.
    pub checks: Map<(TableId, String), CheckText>,
    /// For each primary key that was not written with its shard key first, where that stood in it.
    pub shard_key_places: Map<TableId, usize>,
    /// All that `CREATE INDEX` made, by name, even those that were not built.
    pub indexes: Map<String, IndexText>,
}

impl Texts {
    /// Whether the table's check of this name is no constraint, but evaluates the expressions of the index of that name.
    pub fn is_check_of_index(&self, table: TableId, name: &str) -> bool {
        self.indexes.get(name).is_some_and(|index| index.table == table && !index.unique)
            && !self.checks.contains_key(&(table, name.to_owned()))
    }
}

/// A column's default.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DefaultText {
    pub sql: Sql,
    /// Whether each value depends on the writer's time zone, as `current_date` does.
    pub reads_zone: bool,
}

/// The condition of a `CHECK`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckText {
    pub sql: Sql,
    /// Whether it would mean something else outside UTC, which is where shards evaluate it.
    pub reads_zone: bool,
}

/// An index as it was declared, whatever was built for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexText {
    pub table: TableId,
    pub unique: bool,
    pub method: String,
    /// Its keys, and then the columns of its `INCLUDE`.
    pub parts: Vec<IndexPart>,
    pub predicate: Option<Sql>,
    /// The columns that it is dropped with.
    pub reads: BTreeSet<usize>,
}

impl IndexText {
    pub fn keys(&self) -> &[IndexPart] {
        &self.parts[..self.parts.partition_point(|part| part.class.as_deref() != Some(""))]
    }

    pub fn included(&self) -> &[IndexPart] {
        &self.parts[self.keys().len()..]
    }

    /// Those among its parts, and its predicate.
    pub fn expressions(&self) -> impl Iterator<Item = &Sql> {
        let keys = self.parts.iter().filter_map(|part| match &part.key {
            IndexKey::Column(_) => None,
            IndexKey::Expression(sql) => Some(sql),
        });
        keys.chain(&self.predicate)
    }

    pub fn expressions_mut(&mut self) -> impl Iterator<Item = &mut Sql> {
        let keys = self.parts.iter_mut().filter_map(|part| match &mut part.key {
            IndexKey::Column(_) => None,
            IndexKey::Expression(sql) => Some(sql),
        });
        keys.chain(&mut self.predicate)
    }
}

/// One of its terms.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexPart {
    pub key: IndexKey,
    /// `None` for the default. It is empty for a column that is only included, since that has none.
    pub class: Option<String>,
    pub direction: Direction,
}

/// What such a term sorts by.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum IndexKey {
    Column(usize),
    Expression(Sql),
}
