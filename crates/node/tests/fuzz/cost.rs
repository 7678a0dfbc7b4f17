//! What each random query cost to fill and to keep, beside the size of its answers and of its changes.
//!
//! Time is simulated, so every figure is made of counts, and is the same on any machine.

use std::collections::BTreeMap;
use std::fmt::Write;

/// What any result takes beside its rows and state.
const OVERHEAD: f64 = 512.0;

type Shape = (&'static str, fn(&str) -> bool);

/// The shapes that docs/caches.md names as expensive, and how `EXPLAIN` shows each. The first applies.
const EXPENSIVE: [Shape; 4] = [
    ("a whole table", |line| line.contains("asks all") && !line.contains("windowed")),
    ("a limit with no window", |line| line.contains("of all input rows")),
    ("groups in memory", |line| line.contains("> Aggregate") || line.contains("> First of")),
    ("a join or filter on many", |line| {
        line.contains("> Filter") || line.contains("oin (partial)") || line.contains("> Scalar")
    }),
];
const CHEAP: &str = "any other";

type Measure = (&'static str, fn(&Cost) -> f64);
const MEASURES: [Measure; 3] = [
    ("a miss, in answers", Cost::miss),
    ("memory, in answers", Cost::state),
    ("steps for a changed row", Cost::work),
];

#[derive(Clone, Default)]
pub struct Cost {
    pub sql: String,
    pub plan: String,
    pub reads: usize,
    pub answer_rows: usize,
    pub answer_bytes: usize,
    /// Rows written to any table while it was cached.
    pub changed_rows: usize,
    /// When the cache was dropped.
    pub keys: usize,
    pub bytes: usize,
    pub upkeep_steps: usize,
    /// What the node reckons that a fill takes, from its lookups and the bytes that they bring.
    pub fill_micros: usize,
}

impl Cost {
    /// A fill, as a multiple of one that makes a lookup for each row of its answer.
    fn miss(&self) -> f64 {
        self.fill_micros as f64 / (24.0 + 2.0 * self.answer_rows as f64 / self.reads as f64)
    }

    /// A key's memory, as a multiple of the least that its answer could take.
    fn state(&self) -> f64 {
        let answer = self.answer_bytes as f64 / self.reads as f64;
        self.bytes as f64 / self.keys as f64 / (OVERHEAD + answer)
    }

    /// Steps for each key and changed row.
    fn work(&self) -> f64 {
        self.upkeep_steps as f64 / self.keys as f64 / self.changed_rows.max(1) as f64
    }

    fn shape(&self) -> &'static str {
        let shape = EXPENSIVE.iter().find(|(_, shows)| self.plan.lines().any(shows));
        shape.map_or(CHEAP, |(name, _)| name)
    }
}

fn by_shape(costs: Vec<Cost>) -> BTreeMap<&'static str, Vec<Cost>> {
    let mut shapes = BTreeMap::<_, Vec<_>>::new();
    for cost in costs.into_iter().filter(|cost| cost.keys > 0) {
        shapes.entry(cost.shape()).or_default().push(cost);
    }
    shapes
}

/// For each shape and measure: the median, the 99th percentile and the worst queries.
pub fn report(costs: Vec<Cost>) -> String {
    let mut text = String::new();
    for (shape, mut costs) in by_shape(costs) {
        writeln!(text, "{shape}: {} queries", costs.len()).unwrap();
        for (name, measure) in MEASURES {
            costs.sort_by(|a, b| measure(a).total_cmp(&measure(b)));
            let [median, p90, p99] =
                [50, 90, 99].map(|at| measure(&costs[(costs.len() - 1) * at / 100]));
            writeln!(text, "  {name}: median {median:.1}, p90 {p90:.1}, p99 {p99:.1}").unwrap();
            for cost in costs.iter().rev().take(2) {
                writeln!(text, "      {:.1}: {}", measure(cost), cost.sql).unwrap();
            }
        }
    }
    text
}

/// A query of none of the expensive shapes costs a few times its answer at most.
pub fn check(costs: Vec<Cost>) {
    assert!(costs.iter().any(|cost| cost.plan.contains("Either")), "no plan has rivals");
    let cheap = by_shape(costs).remove(CHEAP).unwrap_or_default();
    assert!(cheap.len() >= 10, "only {} queries have a cheap plan", cheap.len());
    for cost in cheap {
        let (miss, state) = (cost.miss(), cost.state());
        assert!(miss <= 8.0 && state <= 8.0, "{miss:.1} and {state:.1} answers: {}", cost.sql);
    }
}
