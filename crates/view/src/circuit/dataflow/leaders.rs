//! The first rows of a group, of which a `min`, a `max` or a `DISTINCT ON` shows one.
//!
//! Invariant: every row that it has dropped ranks after all that it holds. So its first row is the first of all,
//! until it is *exhausted*: it has dropped some and holds none. Its operator then reads its input again.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use tributary_schema::Blob;
use tributary_value::SqlResult;

use super::bulk::Bulk;
use super::rows::{Bag, Rows, Sorter, require_present};

/// How many rows to keep in reserve, where making up for them means reading `all` again. That many have to leave
/// between two such reads, so the memory and the share of a read that each change causes are both its square root.
pub fn reserve_for(all: usize) -> usize {
    const LEAST: usize = if cfg!(test) { 1 } else { 32 };
    all.isqrt().max(LEAST)
}

/// Which rows lead.
pub enum Order<'a, 'b> {
    /// By their bytes.
    Least,
    Greatest,
    By(&'a mut Sorter<'b>),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Leaders {
    held: Bag,
    /// Whether `held` ends with the first row.
    is_reversed: bool,
    dropped: i64,
}

impl Leaders {
    pub fn weigh(&self, bulk: &mut Bulk) {
        bulk.add_rows(self.held.len());
    }

    pub fn first(&self) -> Option<&Blob> {
        self.end(self.is_reversed)
    }

    fn end(&self, is_back: bool) -> Option<&Blob> {
        let mut rows = self.held.iter().map(|(row, _)| row);
        if is_back { rows.next_back() } else { rows.next() }
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty() && self.dropped == 0
    }

    pub fn is_exhausted(&self) -> bool {
        self.held.is_empty() && self.dropped > 0
    }

    pub fn apply(&mut self, mut delta: Rows, mut order: Order) -> SqlResult<()> {
        self.is_reversed = matches!(order, Order::Greatest);
        if let Some(last) = self.end(!self.is_reversed).filter(|_| self.dropped > 0).cloned() {
            for (row, count) in std::mem::take(&mut delta) {
                let place = match &mut order {
                    Order::Least => row.cmp(&last),
                    Order::Greatest => last.cmp(&row),
                    Order::By(sorter) => sorter.compare(&row, &last)?,
                };
                match place {
                    Ordering::Greater => self.dropped += count,
                    _ => delta.push((row, count)),
                }
            }
            require_present(self.dropped >= 0)?;
        }
        match order {
            Order::By(sorter) => sorter.update(&mut self.held, delta),
            _ => self.held.apply(delta),
        }
    }

    /// Drops its last rows, if it has far more than its reserve.
    pub fn trim(&mut self) {
        let reserve = reserve_for(self.held.len() + self.dropped as usize);
        if self.held.len() > 2 * reserve {
            let kept =
                if self.is_reversed { self.held.len() - reserve..usize::MAX } else { 0..reserve };
            self.dropped += self.held.keep_only(kept);
        }
    }
}
