//! Guessing which rows some commands will read, so that the disk can fetch them all at once.
//!
//! An op that names one row reads that, and then the rows that sources attach to it or count it in.
//! Those are found by the first values of its key, so none has to be read to know the next.
//!
//! Invariant: nothing here changes the machine, waits, or takes longer than applying would.

use std::collections::BTreeSet;

use tributary_schema::Table;
use tributary_store::{Reader, without_waiting};

use super::State;
use super::layout::write_row_key;
use crate::{Command, Op, Verb};

/// A few times what a disk serves at once. It bounds the work for a table that many sources read.
const MOST_KEYS: usize = 1024;

pub(super) fn for_commands(commands: &[Command], state: &State, store: &dyn Reader) {
    let mut keys = BTreeSet::new();
    // A bulk load proves a whole run of keys absent with one seek.
    for op in
        commands.iter().flat_map(Command::writes).flatten().take(MOST_KEYS).filter(|op| !op.loading)
    {
        let table = state.status.catalog.tables.get(&op.table);
        let Some(key) = table.and_then(|table| row_key(op, table)) else { continue };
        let derivers = state.derivers.reading([op.table.0]);
        let related = derivers.flat_map(|deriver| deriver.related(&key));
        keys.extend(related.take(MOST_KEYS - keys.len()));
        keys.insert(key.into());
        if keys.len() >= MOST_KEYS {
            break;
        }
    }
    keys.iter().for_each(|key| _ = without_waiting(|| store.get(key)));
}

/// Where the op's row is stored, if it names just one.
fn row_key(op: &Op, table: &Table) -> Option<Vec<u8>> {
    let value = |(at, column): (usize, &usize)| match &op.verb {
        Verb::Insert { row, .. } => row.get(*column),
        Verb::Update { key, .. }
        | Verb::Delete { key, .. }
        | Verb::Swap { key, .. }
        | Verb::Put { key, .. }
        | Verb::Vacate { key, .. }
        | Verb::Read { key, .. } => key.get(at),
    };
    let values: Vec<_> = table.key.iter().enumerate().map(value).collect::<Option<_>>()?;
    let mut key = Vec::new();
    write_row_key(&mut key, table, values);
    Some(key)
}
