//! What a node is told about its views.
//!
//! Invariant: no answer depends on any of it.

use std::time::Duration;

/// How much a node keeps in memory, and how much of that it keeps current at once.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// In bytes. It covers all view state on this node.
    pub budget: usize,
    /// How many results each thread steps at once without their having been asked for. With none,
    /// all maintenance is in the background.
    pub eager_results: usize,
    pub thresholds: Thresholds,
}

/// Where maintenance turns to its rarer ways. No answer depends on these, so a simulation lowers them.
#[derive(Clone, Copy, Debug)]
pub struct Thresholds {
    /// So many times [`Config::eager_results`] may have routes from one key. The rest form a crowd.
    pub routes_per_eager: usize,
    /// A member of a crowd that is more changes behind than these is filled again.
    pub longest_log: usize,
    /// A result may always put off this many changes. After that, only while they cost less than a fill.
    pub few_put_off: usize,
    /// With this many, it takes them in the background.
    pub most_put_off: usize,
    /// About so many evicted results are freed at once, and then the maintainer pauses for so long.
    pub slice: usize,
    pub between_slices: Duration,
    /// A step waits this long for a pull, and then goes on without it.
    pub pull_patience: Duration,
    /// If it has not come after this much longer, the results that need it are evicted.
    pub longest_debt: Duration,
    /// A result whose changes take more of the meter's steps than these while a write waits for
    /// them, or eight times as many otherwise, is computed afresh.
    pub most_steps: u64,
    /// The most that a node sends of the keys that it reads, when it asks which of them a write changed.
    pub sieve_bytes: usize,
    /// A subplan may be shared if its state packs into so many bytes, for each kibibyte of its rows.
    pub least_shared: usize,
    /// How long each thread may spend at once on circuits, before the node is [busy](crate::keep).
    pub keeping_burst: Duration,
    /// The same for catching up results that nobody reads. With none, they wait for a reader.
    pub spare_burst: Duration,
    /// A test holds the maintainer still for so long before each step.
    pub before_steps: Duration,
}

impl Default for Thresholds {
    fn default() -> Self {
        Self {
            routes_per_eager: 8,
            longest_log: 256,
            few_put_off: 64,
            most_put_off: 4096,
            slice: 128,
            between_slices: Duration::ZERO,
            pull_patience: Duration::from_millis(40),
            longest_debt: Duration::from_secs(4),
            most_steps: 1 << 25,
            sieve_bytes: 128 << 10,
            least_shared: 4 << 10,
            keeping_burst: Duration::from_secs(1),
            spare_burst: Duration::from_millis(250),
            before_steps: Duration::ZERO,
        }
    }
}
