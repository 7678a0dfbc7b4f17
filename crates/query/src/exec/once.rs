//! Keeps the rows of a volatile query that a subquery reads again and again, or of a `LIMIT` that is named twice.
//!
//! They belong to one [`Run`]: that of the innermost subquery whose outer row the query reads, or the
//! statement's. Two outer rows with the same values are still two runs, and each draws for itself.
//!
//! Invariant: within its run, everyone who reads a [`Once`] gets the same rows, in the same order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tributary_value::{Row, SqlResult};

use super::recheck::Given;
use super::{BATCH_ROWS, Operator};
use crate::budget::Charge;
use crate::plan::Once;
use crate::tables::Batches;

/// One evaluation of a subquery, for one outer row.
pub(super) struct Run<'a> {
    id: u64,
    outer: Option<&'a Run<'a>>,
    /// If it is a round of a recursion, the rows that it starts from.
    working: &'a [Row],
    given: &'a Given,
}

impl<'a> Run<'a> {
    pub const STATEMENT: Self = Run { id: 0, outer: None, working: &[], given: &Given::new() };

    /// The same run, for a recheck.
    pub fn over(&self, given: &'a Given) -> Self {
        Run { given, ..*self }
    }

    pub fn given(&self) -> &'a Given {
        self.given
    }

    pub fn on(self, working: &'a [Row]) -> Self {
        Run { working, ..self }
    }

    pub fn working(&self, levels_out: usize) -> &'a [Row] {
        let round = std::iter::successors(Some(self), |run| run.outer).nth(levels_out);
        round.expect("working rows are read only within their step").working
    }
}

type Kept<'e> = Arc<OnceCell<(Vec<Row>, Charge<'e>)>>;

#[derive(Default)]
pub(super) struct Drawn<'e> {
    runs: AtomicU64,
    /// By run, and then by slot.
    kept: Mutex<BTreeMap<u64, BTreeMap<usize, Kept<'e>>>>,
}

impl<'e> Drawn<'e> {
    pub fn start<'a>(&self, outer: &'a Run<'a>) -> Run<'a> {
        Run {
            id: self.runs.fetch_add(1, Ordering::Relaxed) + 1,
            outer: Some(outer),
            working: &[],
            given: outer.given,
        }
    }

    pub fn end(&self, run: &Run) {
        self.kept.lock().remove(&run.id);
    }

    fn of(&self, once: &Once, run: &Run) -> Kept<'e> {
        let outer = std::iter::successors(run.outer, |run| run.outer);
        let owner = outer.take(once.levels_out).last().unwrap_or(run);
        self.kept.lock().entry(owner.id).or_default().entry(once.slot).or_default().clone()
    }
}

impl<'a, 'e> Operator<'a, 'e> {
    pub(super) fn once(self, once: &'a Once) -> Batches<'a> {
        let kept = self.execution.drawn.of(once, self.run);
        let batch = move |start: usize| {
            let kept = kept.clone();
            async move {
                let (rows, _) = kept.get_or_try_init(|| self.draw(once)).await?;
                let batch: Vec<Row> = rows[start..].iter().take(BATCH_ROWS).cloned().collect();
                self.statement().pace(batch.len()).await?;
                let next = start + batch.len();
                SqlResult::Ok((!batch.is_empty()).then_some((batch, next)))
            }
        };
        stream::try_unfold(0, batch).boxed()
    }

    async fn draw(self, once: &'a Once) -> SqlResult<(Vec<Row>, Charge<'e>)> {
        let (mut input, mut charge) =
            (self.run(&once.input, &[]), self.statement().budget.charge());
        let mut rows = Vec::new();
        while let Some(batch) = input.try_next().await? {
            charge.add_rows(&batch)?;
            self.statement().pace(batch.len()).await?;
            rows.extend(batch);
        }
        Ok((rows, charge))
    }
}
