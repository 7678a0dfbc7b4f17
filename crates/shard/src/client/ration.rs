//! How many ops a node sends to one shard in one request.
//!
//! A write that is in a log can no longer be refused. If a node sent all that it has to a shard that cannot keep up, every
//! write would wait there for as long as all the others take. So requests shrink while their answers are slow. The
//! excess then waits in the [outbox](super::outbox), where it can be refused in time.
//!
//! Invariant: neither one stall, however long, nor a link that is always slow shrinks them.

use std::ops::RangeInclusive;
use std::time::Duration;

/// With fewer, a request's own cost would count. With more, its entry would hold up the shard.
const OPS: RangeInclusive<usize> = 64..=4096;
/// An answer is slow if it takes this much longer than the quickest.
const SLOW: Duration = Duration::from_millis(150);
/// A stall delays the two requests that are under way, and no more.
const SLOW_IN_A_ROW: u32 = 3;
/// The quickest answer is forgotten by this much with each later one.
const FORGETTING: Duration = Duration::from_micros(100);

pub(super) struct Ration {
    pub ops: usize,
    quickest: Duration,
    slow_in_a_row: u32,
}

impl Default for Ration {
    fn default() -> Self {
        Self { ops: *OPS.end(), quickest: Duration::MAX, slow_in_a_row: 0 }
    }
}

impl Ration {
    /// A request of so many `ops` has had its first answer.
    pub fn note(&mut self, ops: usize, took: Duration) {
        self.quickest = took.min(self.quickest.saturating_add(FORGETTING));
        let is_slow = took > self.quickest + SLOW;
        self.slow_in_a_row = if is_slow { self.slow_in_a_row.saturating_add(1) } else { 0 };
        let next = match self.slow_in_a_row {
            0 => self.ops + self.ops / 4,
            SLOW_IN_A_ROW.. => self.ops.min(ops / 2),
            _ => self.ops,
        };
        self.ops = next.clamp(*OPS.start(), *OPS.end());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After full requests that were answered in so many milliseconds.
    fn ops_after(answers: &[u64]) -> usize {
        let mut ration = Ration::default();
        answers.iter().for_each(|it| ration.note(ration.ops, Duration::from_millis(*it)));
        ration.ops
    }

    #[test]
    fn only_a_shard_that_has_become_slow_and_stays_so_gets_smaller_requests() {
        assert_eq!(ops_after(&[5, 9000, 9000, 5]), 4096);
        assert_eq!(ops_after(&[400; 20]), 4096);
        assert_eq!(ops_after(&[5, 400, 400, 400, 400]), 1024);
        assert_eq!(ops_after(&[&[5][..], &[400; 20], &[5; 20]].concat()), 4096);
    }
}
