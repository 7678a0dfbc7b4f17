//! The second format, which had no enums.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::{Cache, Definitions, Id, Notes, Sequence, Table, View};

#[derive(Deserialize)]
pub struct Contents {
    last_id: Id,
    tables: Vec<Table>,
    caches: Vec<Cache>,
    views: Vec<View>,
    sequences: Vec<Sequence>,
    drawn: BTreeMap<Id, u64>,
    notes: Notes,
}

impl From<Contents> for Definitions {
    fn from(
        Contents { last_id, tables, caches, views, sequences, drawn, notes }: Contents,
    ) -> Self {
        Self { last_id, tables, caches, views, sequences, drawn, notes, enums: Vec::new() }
    }
}
