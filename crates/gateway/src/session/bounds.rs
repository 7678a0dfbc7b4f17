//! Bounds what one statement may add to the catalog, and what many may add up to.
//!
//! The catalog goes through the sequencer's log and every shard's, and every node holds it. A short
//! statement can define something huge, since constants are kept as their values.

use serde::Serialize;
use tributary_schema::{Catalog, Delta};
use tributary_value::{Meter, SqlError, SqlResult, SqlState, meter, panics, planning};

/// For a table, view, cache or source, once it is encoded. A table of 1,600 columns takes a quarter.
const MOST_BYTES: usize = 1 << 20;
/// For the default that older rows show in a new column, which each read of each row then copies.
const MOST_DEFAULT_BYTES: usize = 64 << 10;
/// For what one entry of the sequencer's log holds of a transaction's definitions, and for them all.
const MOST_DELTA_BYTES: usize = 8 << 20;
/// Every node holds the catalog, and one that joins has to be sent all of it.
const MOST_CATALOG_BYTES: usize = 64 << 20;
/// Weighing a catalog visits all of it, which a change of ordinary size is spared.
const ORDINARY_BYTES: usize = 16 << 10;
/// Other DDL waits meanwhile.
const MOST_STEPS: u64 = 1 << 28;

/// Makes a change to `catalog`, unless that costs or defines too much, or has to wait.
pub fn apply<T>(
    catalog: &Catalog,
    change: impl Fn(&Catalog) -> SqlResult<(Catalog, T)>,
) -> SqlResult<(Catalog, T)> {
    let change = || panics::contain(|| planning::run(|| change(catalog)));
    // Folding ignores a meter that is used up, so that is asked again at the end.
    let (changed, has_steps) = Meter::new(MOST_STEPS).run(|| (change(), meter::spend(0)));
    let (next, extra) = has_steps.and(changed)?;
    tributary_sql::check_finished(catalog, &next)?;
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

/// Fails if the sequencer must not be asked to replace `current` with `next`.
pub fn check_swap(current: &Catalog, next: &Catalog) -> SqlResult<()> {
    if current.is_half_restored() {
        let message = "nothing can be defined while the restore of a backup is unfinished";
        let error = SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
        return Err(error.with_hint("If it was interrupted, run it again with the same file."));
    }
    // A whole delta would be compressed.
    let delta = Delta::between(current, next);
    match size(&(delta.leases, delta.definitions)) {
        bytes if bytes > MOST_DELTA_BYTES => {
            Err(too_large("one transaction's definitions are", MOST_DELTA_BYTES))
        }
        ORDINARY_BYTES.. if next.weight() > current.weight().max(MOST_CATALOG_BYTES) => {
            Err(too_large("all definitions together would be", MOST_CATALOG_BYTES))
        }
        _ => Ok(()),
    }
}

fn size(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).unwrap_or(usize::MAX)
}

fn check_sizes(definitions: &[impl Serialize]) -> SqlResult<()> {
    match definitions.iter().all(|definition| size(definition) <= MOST_BYTES) {
        true => Ok(()),
        false => Err(too_large("a definition, with its constants, is", MOST_BYTES)),
    }
}

fn too_large(what: &str, bytes: usize) -> SqlError {
    let message = format!("{what} larger than {} KiB", bytes >> 10);
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
}
