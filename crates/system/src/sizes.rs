//! `tributary.sizes` and the functions that give sizes, from what the shards say that they store.
//!
//! Invariant: a table's rows are stored in order of its primary key, so that index takes no room of its own.

use std::collections::BTreeMap;

use tributary_schema::Table;
use tributary_sql::Viewpoint;
use tributary_value::{Measure, Row, SqlError, SqlResult, SqlState, Value};

use crate::DATABASE;
use crate::functions::relation;
use crate::objects::Kind;
use crate::pg_catalog::DATABASE_OID;

pub const SIZES: &str = "tributary.sizes";

/// The bytes and the rows of each table and source, by its id.
pub struct Sizes(pub BTreeMap<u32, [u64; 2]>);

/// The name of each, and the id that it is stored under.
fn indexes(table: &Table) -> impl Iterator<Item = (&str, u32)> {
    let uniques = table.uniques.iter().map(|it| (&*it.name, it.claims.0));
    uniques.chain(table.indexes.iter().map(|it| (&*it.name, it.source.0)))
}

impl Sizes {
    fn sum(&self, ids: impl IntoIterator<Item = u32>) -> [u64; 2] {
        let sizes = ids.into_iter().filter_map(|id| self.0.get(&id));
        sizes.fold([0, 0], |sum, it| [sum[0] + it[0], sum[1] + it[1]])
    }

    /// Those of [`SIZES`]. A source that several caches share counts for each.
    pub fn rows(&self, catalog: &Viewpoint) -> Vec<Row> {
        let row = |name: &str, kind: &'static str, [bytes, rows]: [u64; 2]| {
            vec![Value::text(name), kind.into(), Value::Int(bytes as i64), Value::Int(rows as i64)]
        };
        let mut rows = Vec::new();
        for table in catalog.tables.values().filter(|it| !it.hidden) {
            rows.push(row(&table.name, "table", self.sum([table.id.0])));
            rows.extend(indexes(table).map(|(name, id)| row(name, "index", self.sum([id]))));
        }
        let caches = catalog.caches.values();
        rows.extend(
            caches.map(|it| row(&it.name, "cache", self.sum(it.sources.iter().map(|id| id.0)))),
        );
        rows
    }

    /// Null for an unknown relation, and zero for one that stores nothing.
    pub fn call(&self, measure: Measure, of: &Value, catalog: &Viewpoint) -> SqlResult<Value> {
        let bytes = |ids: Vec<u32>| Value::Int(self.sum(ids)[0] as i64);
        if measure == Measure::Database {
            if of.as_str() != Some(DATABASE) && of.as_int() != Some(DATABASE_OID) {
                let message = "the database does not exist";
                return Err(SqlError::new(SqlState::INVALID_CATALOG_NAME, message));
            }
            let sources = catalog.sources.keys().map(|it| it.0);
            return Ok(bytes(catalog.tables.keys().map(|it| it.0).chain(sources).collect()));
        }
        let Some(found) = relation(of.as_int().unwrap_or_default(), catalog)? else {
            return Ok(Value::Null);
        };
        let (own, others) = match found.kind {
            Kind::Table(table, _) => (Some(table.id.0), indexes(table).map(|it| it.1).collect()),
            Kind::Index(table, _) => {
                (indexes(table).find(|it| it.0 == found.name).map(|it| it.1), Vec::new())
            }
            _ => (None, Vec::new()),
        };
        let others = others.into_iter().filter(|_| measure != Measure::Relation);
        Ok(bytes(others.chain(own.filter(|_| measure != Measure::Indexes)).collect()))
    }
}

/// `pg_size_pretty`, which goes on to the next unit from 10,240 of one.
pub(crate) fn pretty(whole: i64) -> String {
    let (sign, bytes) = (if whole < 0 { "-" } else { "" }, whole.unsigned_abs());
    if bytes < 10 << 10 {
        return format!("{whole} bytes");
    }
    let rounded = |power: u32| (bytes >> (10 * power - 1)).div_ceil(2);
    let power = (1..5).find(|power| rounded(*power) < 10 << 10).unwrap_or(5);
    format!("{sign}{} {}", rounded(power), ["kB", "MB", "GB", "TB", "PB"][power as usize - 1])
}
