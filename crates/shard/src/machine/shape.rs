//! How a stored value becomes an entry's row: as it is, or filtered and projected from a table's.
//!
//! Invariant: a row that is older than some of its table's columns reads as having their `missing`
//! values.

use bytes::BytesMut;
use tributary_schema::{Blob, Catalog, Definition, Entry, Input, Source, SourceKind, Table};
use tributary_value::{Expr, Meter, Row, Scope, SqlError, SqlResult, SqlState, Value, row};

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
    /// Whether the definition is a statement's, whose filter may be anything. A source's is total.
    is_ad_hoc: bool,
}

/// A statement's filter is evaluated here only while that costs about as much as reading the rows.
/// Otherwise it fails with `54000`, and its own node filters, where it can be paced and cancelled.
const FILTER_STEPS: u64 = 1 << 21;
/// About a microsecond, which is ample for comparisons.
const FILTER_STEPS_PER_ROW: u64 = 1000;
/// And enough to go through the row's text a few times.
const FILTER_STEPS_PER_BYTE: u64 = 16;
/// The most that one lookup may return.
const MOST_BYTES: usize = 256 << 20;

impl<'a> Shape<'a> {
    /// Of a statement's own definition.
    pub fn table(definition: &'a Definition, catalog: &'a Catalog) -> Answer<Self> {
        Self::placed_in_table(definition, catalog, true)
    }

    pub fn source_in_table(source: &'a Source, catalog: &'a Catalog) -> Answer<Self> {
        Self::placed_in_table(&source.definition, catalog, false)
    }

    fn placed_in_table(
        definition: &'a Definition,
        catalog: &'a Catalog,
        is_ad_hoc: bool,
    ) -> Answer<Self> {
        let (Input::Table { table, width }, SourceKind::Table) = (definition.base, definition.kind)
        else {
            return Err(nonsense("a definition is not placed in its table"));
        };
        match catalog.tables.get(&table) {
            Some(table) if table.columns.len() < width => Err(ReadFailure::Behind),
            Some(table) => Ok(Shape::Table(Projection { definition, table, is_ad_hoc })),
            None if table.0 > catalog.last_id => Ok(Shape::Empty),
            None => Err(ReadFailure::Gone),
        }
    }

    /// Whether one key has entries from all of the shard's hashes.
    pub fn is_shard_wide(&self) -> bool {
        match self {
            Shape::Stored(source) => source.definition.kind == SourceKind::Scattered,
            Shape::Table(it) => it.definition.key.is_empty(),
            Shape::Empty => false,
        }
    }

    /// [`Shape::row`] for a caller that does not keep it.
    #[inline]
    pub fn lend_row<'r>(
        &self,
        stored: &'r [u8],
        scratch: &'r mut Scratch,
    ) -> Answer<Option<&'r [u8]>> {
        let Shape::Table(it) = self else { return Ok(Some(stored)) };
        Ok(it.project(stored, scratch).map_err(ReadFailure::Error)?.then_some(&scratch.encoded))
    }

    /// The entry's row for a stored value, unless it is filtered out.
    pub fn row(&self, stored: &[u8], scratch: &mut Scratch) -> Answer<Option<Blob>> {
        let row = match self {
            Shape::Table(it) => (it.project(stored, scratch).map_err(ReadFailure::Error)?)
                .then(|| scratch.arena.keep(&scratch.encoded)),
            _ => Some(scratch.arena.keep(stored)),
        };
        scratch.bytes += row.as_ref().map_or(0, |row| size_of::<Entry>() + row.len());
        if scratch.bytes > MOST_BYTES {
            let message = format!("one lookup would read more than {} MiB", MOST_BYTES >> 20);
            return Err(ReadFailure::Error(SqlError::new(SqlState::OUT_OF_MEMORY, message)));
        }
        Ok(row)
    }
}

/// Buffers that one lookup uses for row after row.
#[derive(Default)]
pub struct Scratch {
    values: Row,
    encoded: Vec<u8>,
    arena: Arena,
    /// Of the entries so far.
    bytes: usize,
    /// The steps that a statement's filter has been granted for the rows so far, and has taken.
    granted: u64,
    taken: u64,
}

/// Lets the long rows of a lookup share a few allocations.
#[derive(Default)]
pub struct Arena(BytesMut);

impl Arena {
    /// Many entries share one allocation, and one that is kept pins no more than this.
    const CHUNK: usize = 2048;

    #[inline]
    pub fn keep(&mut self, bytes: &[u8]) -> Blob {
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
    /// Says whether the row passes the filter, and if so leaves its entry's row in `scratch.encoded`.
    fn project(&self, stored: &[u8], scratch: &mut Scratch) -> SqlResult<bool> {
        scratch.values.clear();
        if let Some(filter) = &self.definition.filter
            && !self.passes(filter, stored, scratch)?
        {
            return Ok(false);
        }
        let Scratch { values, encoded, .. } = scratch;
        encoded.clear();
        encoded.reserve(stored.len());
        // Columns mostly come in the table's order, so each search goes on from the last.
        let (mut fields, mut passed) = (row::fields(stored), 0);
        let mut field_at = |column: usize| {
            if column < passed {
                (fields, passed) = (row::fields(stored), 0);
            }
            fields.nth(column - std::mem::replace(&mut passed, column + 1))
        };
        for expr in &self.definition.columns {
            // A bare column is copied without being decoded.
            if let Expr::Column(column) = expr
                && let Some(field) = field_at(*column)
            {
                encoded.extend_from_slice(field?.encoded());
            } else {
                row::write(encoded, &expr.eval_total(self.decoded(stored, values)?)?);
            }
            if encoded.len() > MOST_BYTES {
                break;
            }
        }
        Ok(true)
    }

    fn passes(&self, filter: &Expr, stored: &[u8], scratch: &mut Scratch) -> SqlResult<bool> {
        let row = self.decoded(stored, &mut scratch.values)?;
        if !self.is_ad_hoc {
            return Ok(filter.eval_total(row)? == Value::Bool(true));
        }
        scratch.granted += FILTER_STEPS_PER_ROW + FILTER_STEPS_PER_BYTE * stored.len() as u64;
        let mut meter = Meter::new((FILTER_STEPS + scratch.granted).saturating_sub(scratch.taken));
        let passes = meter.run(|| filter.holds(row, &Scope::default()));
        scratch.taken += meter.used();
        passes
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
