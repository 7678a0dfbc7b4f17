//! Counts what each operator does, for `EXPLAIN ANALYZE`.
//!
//! Invariant: the plan runs as it would otherwise. A statement that is not analyzed only pays for asking whether it is.

use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::Execution;
use crate::plan::{Plan, draw_with};
use crate::tables::Batches;

/// The lines of the plan that a statement ran last, if it has run any.
#[derive(Default)]
pub struct Analysis(Mutex<Option<Vec<String>>>);

impl Analysis {
    pub fn take(&self) -> Option<Vec<String>> {
        self.0.lock().take()
    }
}

/// Over all of an operator's runs. The time includes that of its inputs.
#[derive(Clone, Copy, Default)]
struct Count {
    runs: u64,
    rows: u64,
    time: Duration,
}

/// By the address of each part of one plan.
pub(super) struct Counts<'a> {
    analysis: &'a Analysis,
    by_plan: Mutex<FxHashMap<usize, Count>>,
}

fn address(plan: &Plan) -> usize {
    std::ptr::from_ref(plan).addr()
}

impl<'e> Counts<'e> {
    pub fn new(analysis: &'e Analysis) -> Self {
        Counts { analysis, by_plan: Mutex::default() }
    }

    /// Passes on the `rows` of one run of `plan`.
    pub fn watch<'a>(&'a self, plan: &Plan, rows: Batches<'a>) -> Batches<'a> {
        let key = address(plan);
        let next = move |(mut rows, is_first): (Batches<'a>, bool)| async move {
            let (began, batch) = (Instant::now(), rows.next().await);
            let mut counts = self.by_plan.lock();
            let count = counts.entry(key).or_default();
            count.runs += u64::from(is_first);
            count.rows += batch.iter().flatten().map(|it| it.len() as u64).sum::<u64>();
            count.time += began.elapsed();
            Some((batch?, (rows, false)))
        };
        stream::unfold((rows, true), next).fuse().boxed()
    }

    /// Once its execution has ended.
    fn describe(&self, plan: &Plan) {
        let counts = self.by_plan.lock();
        let note = |part: &Plan| match counts.get(&address(part)) {
            Some(Count { runs, rows, time }) => {
                let millis = time.as_secs_f64() * 1000.0;
                format!("  (actual time={millis:.3} rows={rows} loops={runs})")
            }
            None => String::new(),
        };
        *self.analysis.0.lock() = Some(draw_with(plan, &note));
    }
}

impl Drop for Execution<'_> {
    fn drop(&mut self) {
        self.counts.iter().for_each(|counts| counts.describe(&self.plan));
    }
}
