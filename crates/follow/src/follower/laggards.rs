//! Finding the table whose changes come faster than they can be applied, as in a backfill.
//!
//! One position covers all tables, so that one would take every cache out of use. It is [detached](super::copy::Copy::detach)
//! instead. That costs a rebuild of its own caches, so a burst that has ended is applied as usual.
//!
//! Invariant: it only chooses. No answer rests on it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::freshness::LEASE;

/// Fewer rows are not what holds the follower up.
const LEAST_ROWS: usize = 10_000;

/// How many rows of each table wait to be applied, by oid.
pub type Waiting = BTreeMap<u32, usize>;

/// What waited when the follower was first found half a lease behind.
#[derive(Default)]
pub struct Laggards(Option<Waiting>);

impl Laggards {
    /// A table that has most of what waits, and more of it than half a lease ago, as the leases end.
    pub fn find(&mut self, lag: Duration, waiting: impl FnOnce() -> Waiting) -> Option<u32> {
        if lag < LEASE / 2 {
            self.0 = None;
            return None;
        } else if lag < LEASE && self.0.is_some() {
            return None;
        }
        let before = self.0.replace(waiting())?;
        let now = self.0.as_ref()?;
        let (table, rows) = now.iter().max_by_key(|it| it.1)?;
        let is_most = *rows >= LEAST_ROWS && 2 * rows > now.values().sum();
        (is_most && before.get(table) < Some(rows)).then_some(*table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(looks: &[(u64, [usize; 3])]) -> Option<u32> {
        let mut laggards = Laggards::default();
        looks.iter().find_map(|(lag, rows)| {
            laggards.find(Duration::from_millis(*lag), || (1..).zip(*rows).collect())
        })
    }

    #[test]
    fn only_a_table_that_goes_on_losing_ground_is_a_laggard() {
        assert_eq!(found(&[(600, [5, 40_000, 0]), (1100, [9, 80_000, 0])]), Some(2));
        let burst = [(600, [5, 90_000, 0]), (1100, [9, 60_000, 0]), (1600, [9, 30_000, 0])];
        let spread = [(600, [20_000; 3]), (1100, [40_000; 3])];
        let stalled = [(600, [5, 0, 0]), (5000, [900, 0, 0])];
        let recovered = [(600, [0, 20_000, 0]), (100, [0; 3]), (1100, [0, 80_000, 0])];
        for looks in [&burst[..], &spread, &stalled, &recovered] {
            assert_eq!(found(looks), None, "{looks:?}");
        }
    }
}
