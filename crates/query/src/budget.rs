//! Bounds the memory that statements hold, each and together.
//!
//! Invariant: a [`Charge`] or a [`Hold`] gives back all that it took when it is dropped.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tributary_value::{Row, SqlError, SqlResult, SqlState};

use crate::scalar::row_size;

/// What one statement may hold for its result, sorts, groups and joins. Nothing spills to disk.
pub(crate) const STATEMENT_BYTES: usize = 256 << 20;
/// For all of a node's statements: four of the largest.
pub(crate) const NODE_BYTES: usize = 1 << 30;
/// For open transactions and writes on their way to the shards.
const WRITE_BYTES: usize = 1 << 30;
/// A charge tells its budgets only once it has grown by this much, so a small one costs nothing.
const STEP_BYTES: usize = 32 << 10;

pub(crate) struct Budget<'a> {
    limit: usize,
    used: AtomicUsize,
    within: Option<&'a Budget<'a>>,
}

impl<'a> Budget<'a> {
    pub fn new(limit: usize, within: Option<&'a Budget<'a>>) -> Self {
        Self { limit, used: AtomicUsize::new(0), within }
    }

    pub fn charge(&'a self) -> Charge<'a> {
        Charge { budget: self, bytes: 0, taken: 0 }
    }

    fn levels(&self) -> impl Iterator<Item = &Budget<'a>> {
        std::iter::successors(Some(self), |budget| budget.within)
    }
}

pub(crate) struct Charge<'a> {
    budget: &'a Budget<'a>,
    bytes: usize,
    /// How much of that the budgets know of.
    taken: usize,
}

impl Charge<'_> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add_rows(&mut self, rows: &[Row]) -> SqlResult<()> {
        self.add(rows.iter().map(|row| row_size(row)).sum())
    }

    pub fn add(&mut self, bytes: usize) -> SqlResult<()> {
        self.bytes += bytes;
        let bytes = self.bytes - self.taken;
        if bytes < STEP_BYTES {
            return Ok(());
        }
        self.taken = self.bytes;
        let mut exceeded = None;
        for budget in self.budget.levels() {
            if budget.used.fetch_add(bytes, Ordering::Relaxed) + bytes > budget.limit {
                exceeded.get_or_insert(budget);
            }
        }
        match exceeded {
            None => Ok(()),
            Some(budget) if !std::ptr::eq(budget, self.budget) => {
                Err(SqlError::refused("uncached statements are holding too much memory"))
            }
            Some(budget) => Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
                .with_detail(format!("An uncached statement may hold {} MiB.", budget.limit >> 20))
                .with_hint("Add a LIMIT, or read the rows in pages.")),
        }
    }

    pub fn clear(&mut self) {
        self.bytes = 0;
        let bytes = std::mem::take(&mut self.taken);
        for budget in self.budget.levels().filter(|_| bytes > 0) {
            budget.used.fetch_sub(bytes, Ordering::Relaxed);
        }
    }
}

impl Drop for Charge<'_> {
    fn drop(&mut self) {
        self.clear();
    }
}

/// The memory that all of a node's writes hold.
#[derive(Default)]
pub(crate) struct Holdings(Arc<AtomicUsize>);

/// One write's part of it. Small writes are not counted, so large ones cannot get them refused.
pub(crate) struct Hold {
    total: Arc<AtomicUsize>,
    bytes: usize,
}

impl Holdings {
    /// Makes `hold` this large, or else leaves it as it was.
    pub fn resize(&self, hold: &mut Option<Hold>, bytes: usize) -> Result<(), &'static str> {
        let held = hold.as_ref().map_or(0, |hold| hold.bytes);
        let bytes = if bytes < 8 * STEP_BYTES { 0 } else { bytes };
        if bytes != held {
            let resized = |total| Some(total - held + bytes).filter(|it| *it <= WRITE_BYTES);
            let updated = self.0.try_update(Ordering::Relaxed, Ordering::Relaxed, resized);
            updated.map_err(|_| "large writes are holding too much memory")?;
            hold.get_or_insert_with(|| Hold { total: self.0.clone(), bytes }).bytes = bytes;
        }
        Ok(())
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_writes_are_refused_until_another_lets_go_and_small_ones_never() {
        let (holdings, [mut first, mut second]) = (Holdings::default(), [None, None]);
        holdings.resize(&mut first, WRITE_BYTES / 2).unwrap();
        holdings.resize(&mut first, WRITE_BYTES).unwrap();
        holdings.resize(&mut second, 1000).unwrap();
        holdings.resize(&mut second, 1 << 20).unwrap_err();
        drop(first);
        holdings.resize(&mut second, WRITE_BYTES).unwrap();
    }

    #[test]
    fn only_a_statement_that_is_too_large_by_itself_must_not_be_retried() {
        let node = Budget::new(3 << 20, None);
        let [a, b] = [(); 2].map(|()| Budget::new(2 << 20, Some(&node)));
        assert_eq!(a.charge().add(5 << 20).unwrap_err().state, SqlState::OUT_OF_MEMORY);
        let mut held = a.charge();
        held.add(2 << 20).unwrap();
        assert_eq!(b.charge().add(2 << 20).unwrap_err().state, SqlState::REFUSED);
    }
}
