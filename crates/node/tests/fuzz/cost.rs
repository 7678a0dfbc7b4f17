//! What each random query cost to keep, beside the size of its answers and of its changes.
//!
//! Time is simulated, so upkeep is a count of the meter's steps, and the same on any machine.

use std::fmt::Write;

/// What any result takes beside its rows and state.
const OVERHEAD: f64 = 512.0;

#[derive(Clone, Default)]
pub struct Cost {
    pub sql: String,
    pub reads: usize,
    pub answer_bytes: usize,
    /// Rows written to any table while it was cached.
    pub changed_rows: usize,
    /// When the cache was dropped.
    pub keys: usize,
    pub bytes: usize,
    pub upkeep_steps: usize,
}

impl Cost {
    /// A key's memory, as a multiple of the least that its answer could take.
    fn state(&self) -> f64 {
        let answer = self.answer_bytes as f64 / self.reads as f64;
        self.bytes as f64 / self.keys as f64 / (OVERHEAD + answer)
    }

    /// Steps for each key and changed row.
    fn work(&self) -> f64 {
        self.upkeep_steps as f64 / self.keys as f64 / self.changed_rows.max(1) as f64
    }
}

/// The median, the 99th percentile and the worst queries, by each measure.
pub fn report(mut costs: Vec<Cost>) -> String {
    costs.retain(|cost| cost.keys > 0);
    let mut text = String::new();
    let measures = [
        ("memory, in answers", Cost::state as fn(&Cost) -> f64),
        ("steps for a changed row", Cost::work),
    ];
    for (name, measure) in measures.into_iter().filter(|_| !costs.is_empty()).collect::<Vec<_>>() {
        costs.sort_by(|a, b| measure(a).total_cmp(&measure(b)));
        let at = |percent: usize| measure(&costs[(costs.len() - 1) * percent / 100]);
        writeln!(text, "{name}: median {:.1}, p90 {:.1}, p99 {:.1}", at(50), at(90), at(99))
            .unwrap();
        for cost in costs.iter().rev().take(3) {
            writeln!(text, "    {:.1}: {}", measure(cost), cost.sql).unwrap();
        }
    }
    text
}
