//! How a stored value becomes an entry's row: as it is, or filtered and projected from a table's.
//!
//! Invariant: a row that is older than some of its table's columns reads as having their `missing`
//! values.

use bytes::BytesMut;
use tributary_schema::{Blob, Catalog, Definition, Input, Placement, Source, Table};
use tributary_value::{Expr, Row, Scope, SqlResult, row};

use super::ops::passes;
use super::reader::{Answer, nonsense};
use crate::ReadFailure;

/// Where entries come from.
pub enum Shape<'a> {
    Stored(&'a Source),
    Table(Projection<'a>),
    /// A table that the shard has yet to hear of, and so has no rows in.
    Empty,
}

pub struct Projection<'a> {
    pub definition: &'a Definition,
    pub table: &'a Table,
}

impl<'a> Shape<'a> {
    pub fn table(definition: &'a Definition, catalog: &'a Catalog) -> Answer<Self> {
        let (Input::Table { table, width }, Placement::Table) =
            (definition.base, definition.placement)
        else {
            return Err(nonsense("a definition is not placed in its table"));
        };
        match catalog.tables.get(&table) {
            Some(table) if table.columns.len() < width => Err(ReadFailure::Behind),
            Some(table) => Ok(Shape::Table(Projection { definition, table })),
            None if table.0 > catalog.last_id => Ok(Shape::Empty),
            None => Err(ReadFailure::Gone),
        }
    }

    /// Whether one key has entries from all of the shard's hashes.
    pub fn is_shard_wide(&self) -> bool {
        match self {
            Shape::Stored(source) => source.definition.placement == Placement::Scattered,
            Shape::Table(it) => it.definition.key.is_empty(),
            Shape::Empty => false,
        }
    }

    /// The entry's row for a stored value, unless it is filtered out.
    pub fn row(&self, stored: &[u8], scratch: &mut Scratch) -> Answer<Option<Blob>> {
        match self {
            Shape::Table(it) => it.project(stored, scratch).map_err(ReadFailure::Error),
            _ => Ok(Some(scratch.arena.keep(stored))),
        }
    }
}

/// Buffers that one lookup uses for row after row.
#[derive(Default)]
pub struct Scratch {
    values: Row,
    encoded: Vec<u8>,
    arena: Arena,
}

/// Lets the long rows of a lookup share a few allocations.
#[derive(Default)]
struct Arena(BytesMut);

impl Arena {
    const CHUNK: usize = 2048;

    fn keep(&mut self, bytes: &[u8]) -> Blob {
        Blob::inline_or(bytes, || {
            if self.0.capacity() < bytes.len() {
                self.0 = BytesMut::with_capacity(bytes.len().max(Self::CHUNK));
            }
            self.0.extend_from_slice(bytes);
            self.0.split().freeze()
        })
    }
}

impl Projection<'_> {
    fn project(&self, stored: &[u8], scratch: &mut Scratch) -> SqlResult<Option<Blob>> {
        let Scratch { values, encoded, arena } = scratch;
        values.clear();
        if self.definition.filter.is_some()
            && !passes(self.definition.filter.as_ref(), self.decoded(stored, values)?)?
        {
            return Ok(None);
        }
        encoded.clear();
        encoded.reserve(stored.len());
        for expr in &self.definition.columns {
            // A bare column is copied without being decoded.
            if let Expr::Column(column) = expr
                && let Some(field) = row::fields(stored).nth(*column)
            {
                encoded.extend_from_slice(field?.encoded());
            } else {
                row::write(encoded, &expr.eval(self.decoded(stored, values)?, &Scope::default())?);
            }
        }
        Ok(Some(arena.keep(encoded)))
    }

    fn decoded<'r>(&self, stored: &[u8], values: &'r mut Row) -> SqlResult<&'r Row> {
        if values.is_empty() {
            row::decode_into(stored, values)?;
            let added = self.table.columns.iter().skip(values.len());
            values.extend(added.map(|column| column.missing.clone()));
        }
        Ok(values)
    }

    pub fn is_descending(&self) -> bool {
        self.definition.order.first().is_some_and(|sort| sort.direction.descending)
    }
}
