//! What a commit has touched, as hashes.
//!
//! A *sign* stands for some rows of a table: those with a value in a column, the one with a key, or any.
//! A commit's *imprint* has the signs of every row that it wrote, as it is now and as far as the stream
//! says what it was. A kept result has the signs of the rows that it may depend on.
//!
//! Invariant: the same rows have the same sign on every node. Two that collide only end a result early.

use std::iter::Sum;

use serde::{Deserialize, Serialize};
use tributary_upstream::{Cell, Change};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The rows of a larger commit are not told apart.
const MAX_CHANGES: usize = 2000;

/// The signs of a key's values add up to that of its row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sign(u64);

/// Integers, `text`, `varchar` and `uuid`, whose values print the same under any settings.
pub fn is_signed_type(oid: u32) -> bool {
    matches!(oid, 20 | 21 | 23 | 25 | 1043 | 2950)
}

impl Sign {
    /// Every change of a table has it.
    pub const ANY_ROW: Sign = Sign(1);
    /// A change has it in place of its rows' signs, as a `TRUNCATE` does.
    pub const UNTOLD_ROWS: Sign = Sign(2);

    pub fn of_value(column: &str, text: &[u8]) -> Sign {
        Sign(xxh3_64_with_seed(text, xxh3_64(column.as_bytes())))
    }

    /// For a large value that an update left as it was, which the stream leaves out.
    pub fn of_untold_value(column: &str) -> Sign {
        Sign::of_value(column, b"\0")
    }

    /// Only this is ever compared.
    pub fn within(self, table: u32) -> Sign {
        Sign(self.0.wrapping_add(xxh3_64(&table.to_le_bytes())))
    }
}

impl Sum for Sign {
    fn sum<I: Iterator<Item = Sign>>(signs: I) -> Sign {
        Sign(signs.fold(0, |sum, sign| sign.0.wrapping_add(sum)))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Imprint {
    pub xid: u32,
    pub signs: Vec<Sign>,
}

impl Imprint {
    /// `untold` are the tables whose changes are not among `changes`.
    pub(crate) fn new(
        xid: u32,
        changes: &[Change],
        untold: impl Iterator<Item = u32>,
        is_watched: impl Fn(u32) -> bool,
    ) -> Imprint {
        let whole = |table| [Sign::ANY_ROW, Sign::UNTOLD_ROWS].map(|sign| sign.within(table));
        let (mut signs, mut last_untold) = (Vec::from_iter(untold.flat_map(whole)), None);
        for change in changes {
            let table = change.layout.table;
            if changes.len() <= MAX_CHANGES && is_watched(table) {
                signs.extend(signs_of(change).map(|sign| sign.within(table)));
            } else if last_untold.replace(table) != Some(table) {
                signs.extend(whole(table));
            }
        }
        signs.sort_unstable();
        signs.dedup();
        signs.shrink_to_fit();
        Imprint { xid, signs }
    }

    /// Roughly what it takes in memory.
    pub fn bytes(&self) -> usize {
        80 + size_of_val(&*self.signs)
    }
}

fn signs_of(Change { layout, old, new, .. }: &Change) -> impl Iterator<Item = Sign> {
    let sign = |at: usize, cell: &Cell| {
        let (name, _) = Some(&layout.columns[at]).filter(|it| is_signed_type(it.1))?;
        match cell {
            Cell::Text(text) => Some(Sign::of_value(name, text)),
            Cell::Unchanged => Some(Sign::of_untold_value(name)),
            Cell::Null => None,
        }
    };
    // An update that has no old row has kept its key.
    let before = old.as_ref().or(new.as_ref());
    let key =
        || before.into_iter().flat_map(|row| layout.identity.iter().map(|at| (*at, &row[*at])));
    let row = match key().any(|(_, cell)| *cell == Cell::Unchanged) {
        true => Sign::UNTOLD_ROWS,
        false => key().filter_map(|(at, cell)| sign(at, cell)).sum(),
    };
    let cells = old.iter().chain(new).flat_map(|row| row.iter().enumerate());
    cells.filter_map(move |(at, cell)| sign(at, cell)).chain([Sign::ANY_ROW, row])
}
