//! The catalog.
//!
//! Invariant: a table or a source is converted from itself alone, since shards store them without the rest.

use anyhow::Result;
use tributary_schema::{Catalog, Source, Table};

use super::by_name;
use crate::v8;

/// Keeps the version, and every id.
pub fn catalog(old: &v8::Catalog) -> Result<Catalog> {
    by_name(old)
}

pub fn table(old: &v8::Table) -> Result<Table> {
    by_name(old)
}

pub fn source(old: &v8::Source) -> Result<Source> {
    by_name(old)
}
