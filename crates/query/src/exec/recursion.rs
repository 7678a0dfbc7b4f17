//! `WITH RECURSIVE`. Each *round* runs the step once, on all the rows of the round before, so a join in
//! it makes one batch of lookups for each level of a tree.
//!
//! Invariant: a round runs only once its rows are asked for, so a `LIMIT` ends an endless recursion.

use futures::TryStreamExt;
use rustc_hash::FxHashSet;
use tributary_value::{Row, SqlError, SqlResult, SqlState, key};

use super::{Cursor, Operator, batches, deferred};
use crate::budget::Charge;
use crate::plan::Recursion;
use crate::tables::Batches;

struct Recursing<'a, 'e> {
    operator: Operator<'a, 'e>,
    recursion: &'a Recursion,
    /// `None` once it has ended.
    first: Option<Batches<'a>>,
    rounds: usize,
    /// What the next round starts from.
    working: (Vec<Row>, Charge<'a>),
    /// For a `UNION`, the keys of all rows so far.
    seen: (FxHashSet<Vec<u8>>, Charge<'a>),
}

/// The error of a recursion that still finds rows after so many `rounds`.
pub fn endless_recursion(rounds: usize) -> SqlError {
    let message = format!("WITH RECURSIVE did not end within {rounds} levels");
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint(
        "The rows may form a cycle. Bound the depth, or skip rows that are already on the path.",
    )
}

impl<'a> Operator<'a, '_> {
    pub(super) fn recursion(self, recursion: &'a Recursion) -> Batches<'a> {
        let charge = || self.statement().budget.charge();
        let (working, seen) = ((Vec::new(), charge()), (FxHashSet::default(), charge()));
        let first = Some(self.run(&recursion.first, &[]));
        batches(Recursing { operator: self, recursion, first, rounds: 0, working, seen })
    }

    pub(super) fn working(self, levels_out: usize) -> Batches<'a> {
        deferred(async move { Ok(self.run.working(levels_out).to_vec()) })
    }
}

impl Recursing<'_, '_> {
    async fn round(&mut self) -> SqlResult<Vec<Row>> {
        if self.rounds == self.recursion.most_rounds {
            return Err(endless_recursion(self.rounds));
        }
        self.rounds += 1;
        let (Operator { execution, scope, run }, working) =
            (self.operator, std::mem::take(&mut self.working.0));
        let (scope, run) = (scope.nested(&[]), execution.drawn.start(run).on(&working));
        let nested = Operator { execution, scope: &scope, run: &run };
        let rows = nested.collect(nested.run(&self.recursion.step, &[]), usize::MAX).await;
        execution.drawn.end(&run);
        self.working.1.clear();
        rows
    }
}

impl Cursor for Recursing<'_, '_> {
    async fn next(&mut self) -> SqlResult<Option<Vec<Row>>> {
        let mut rows = match &mut self.first {
            Some(first) => first.try_next().await?.unwrap_or_else(|| {
                self.first = None;
                Vec::new()
            }),
            None if self.working.0.is_empty() => return Ok(None),
            None => self.round().await?,
        };
        self.operator.statement().pace(rows.len()).await?;
        if self.recursion.distinct {
            rows.retain(|row| self.seen.0.insert(key::encode(row)));
            self.seen.1.add_rows(&rows)?;
        }
        self.working.1.add_rows(&rows)?;
        self.working.0.extend_from_slice(&rows);
        Ok(Some(rows))
    }
}
