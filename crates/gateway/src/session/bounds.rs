//! Bounds what one statement may add to the catalog.
//!
//! The catalog goes through the sequencer's log and every shard's, and every node holds it. A short
//! statement can define something huge, since constants are kept as their values.

use serde::Serialize;
use tributary_schema::{Catalog, Delta};
use tributary_value::{Meter, SqlError, SqlResult, SqlState};

/// For a table, view, cache or source, once it is encoded. A table of 1,600 columns takes a quarter.
const MOST_BYTES: usize = 1 << 20;
/// For the default that older rows show in a new column, which each read of each row then copies.
const MOST_DEFAULT_BYTES: usize = 64 << 10;
/// Other DDL waits meanwhile.
const MOST_STEPS: u64 = 1 << 28;

/// Makes a change to `catalog`, unless that costs or defines too much.
pub fn apply<T>(
    catalog: &Catalog,
    change: impl Fn(&Catalog) -> SqlResult<(Catalog, T)>,
) -> SqlResult<(Catalog, T)> {
    let (next, extra) = Meter::new(MOST_STEPS).watch(&|_| Ok(()), || change(catalog))??;
    let changed = Delta::between(catalog, &next).definitions;
    let mut columns = changed.tables.iter().flat_map(|(_, table)| table).flat_map(|it| &it.columns);
    if let Some(column) = columns.find(|column| column.missing.weight() > MOST_DEFAULT_BYTES) {
        let what = format!("the default of column \"{}\" is", column.name);
        return Err(too_large(&what, MOST_DEFAULT_BYTES));
    }
    check_sizes(&changed.tables)?;
    check_sizes(&changed.views)?;
    check_sizes(&changed.caches)?;
    check_sizes(&changed.sources)?;
    Ok((next, extra))
}

fn check_sizes(definitions: &[impl Serialize]) -> SqlResult<()> {
    let size = |it| postcard::experimental::serialized_size(it).unwrap_or(usize::MAX);
    match definitions.iter().all(|definition| size(definition) <= MOST_BYTES) {
        true => Ok(()),
        false => Err(too_large("a definition, with its constants, is", MOST_BYTES)),
    }
}

fn too_large(what: &str, bytes: usize) -> SqlError {
    let message = format!("{what} larger than {} KiB", bytes >> 10);
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
}
