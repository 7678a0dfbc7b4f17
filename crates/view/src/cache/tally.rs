//! How each client's read of a cache was answered.
//!
//! Invariant: a read counts once, on the node that its client asked, however many keys, nodes and tries it took.

use tributary_host::Counter;
use tributary_value::SqlResult;

use crate::request::Served;

/// Where a read's rows came from, from the cheapest to the dearest. Of a read's several keys, the dearest counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// A page or a circuit on this node.
    #[default]
    Hit,
    /// A fill of what this node has at hand.
    Filled,
    /// A fill that waited for source keys from other nodes.
    Fetched,
    /// Another node's result, or its fill.
    Forwarded,
}

impl Way {
    /// In the order of the variants.
    pub const LABELS: [&str; 4] = ["hit", "filled", "fetched", "forwarded"];
}

/// A read's answer.
pub struct Answer {
    pub served: Served,
    /// Whether its key was, on whichever node answered.
    pub was_resident: bool,
    pub way: Way,
}

impl Answer {
    pub fn hit(served: Served) -> Self {
        Self { served, was_resident: true, way: Way::Hit }
    }
}

/// One cache's counts. Hits and misses add up to its reads, and so do the ways and the failures.
#[derive(Clone, Default)]
pub struct Tally {
    pub hits: Counter,
    pub misses: Counter,
    pub ways: [Counter; Way::LABELS.len()],
    pub failures: Counter,
    /// Hits that took a fill all the same.
    pub reruns: Counter,
}

impl Tally {
    #[inline]
    pub fn count(&self, Answer { served, was_resident, way }: Answer) -> Served {
        (if was_resident { &self.hits } else { &self.misses }).increment();
        self.ways[way as usize].increment();
        if was_resident && matches!(way, Way::Filled | Way::Fetched) {
            self.reruns.increment();
        }
        served
    }

    pub fn count_outcome(&self, outcome: SqlResult<Answer>) -> SqlResult<Served> {
        let failed =
            |_: &_| [&self.misses, &self.failures].into_iter().for_each(Counter::increment);
        outcome.map(|answer| self.count(answer)).inspect_err(failed)
    }
}
