//! The numbers that a holder has left, from the blocks of one tenure. No I/O.
//!
//! Invariant: each grant is above every number that an earlier one may yet use.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Tenure};

/// Blocks start small, so that a change of holder leaves a small gap, and grow with what has been used.
const FIRST_BLOCK: u64 = 32;
const LARGEST_BLOCK: u64 = 1 << 13;
/// A block is worth no more than one in this many of the numbers that the sequence has left.
const BLOCK_SHARE: u64 = 64;

/// Names one grant among all that were ever made of its sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Receipt {
    pub tenure: Tenure,
    turn: u64,
}

/// A holder's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Grant {
    pub numbers: Range<u64>,
    /// `None` if there is nothing to give back.
    pub receipt: Option<Receipt>,
    /// The last change of the schema that the holder knew of, which may have restarted the sequence.
    pub schema: Epoch,
}

impl Grant {
    pub fn count(&self) -> u64 {
        self.numbers.end - self.numbers.start
    }

    pub fn split_off_first(&mut self, count: u64) -> Grant {
        assert!(count <= self.count(), "a grant has numbers for all whom it was asked for");
        self.numbers.start += count;
        Grant { numbers: self.numbers.start - count..self.numbers.start, ..*self }
    }
}

pub(super) struct Run {
    pub tenure: Tenure,
    left: Range<u64>,
    /// Counts what it has given and taken back.
    turn: u64,
    /// Of the last block, without what was being waited for.
    block: u64,
    /// Whether the next block has been asked for ahead of need.
    pub is_restocking: bool,
}

/// How many numbers to take beyond those that are needed now. The holder has `used` so many in its
/// tenure, and the sequence has `room` for so many more.
pub(super) fn block_size(used: u64, room: u64) -> u64 {
    used.clamp(FIRST_BLOCK, LARGEST_BLOCK).min(room / BLOCK_SHARE).max(1)
}

impl Run {
    pub fn new(tenure: Tenure) -> Run {
        Run { tenure, left: tenure.first..tenure.first, turn: 0, block: 0, is_restocking: false }
    }

    pub fn used(&self) -> u64 {
        self.left.start - self.tenure.first
    }

    pub fn is_low(&self) -> bool {
        self.left.end - self.left.start < self.block / 2
    }

    /// Adds a block that ends at `end`. Every number between is of this tenure too, even if the answer
    /// that brought it was lost.
    pub fn extend(&mut self, end: u64, block: u64) {
        (self.left.end, self.block) = (self.left.end.max(end), block);
    }

    pub fn give(&mut self, count: u64, schema: Epoch) -> Option<Grant> {
        let end = self.left.start.checked_add(count).filter(|end| *end <= self.left.end)?;
        let numbers = std::mem::replace(&mut self.left.start, end)..end;
        self.turn += 1;
        let receipt = Some(Receipt { tenure: self.tenure, turn: self.turn });
        Some(Grant { numbers, receipt, schema })
    }

    /// Only the end of the last grant can be given again, since nobody has seen anything above it.
    pub fn take_back(&mut self, receipt: Receipt, unused: Range<u64>) {
        let last = Receipt { tenure: self.tenure, turn: self.turn };
        if receipt == last && unused.end == self.left.start {
            self.left.start = unused.start;
            self.turn += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    fn run_of(numbers: Range<u64>) -> Run {
        let mut run = Run::new(Tenure { node: NodeId(1), first: numbers.start });
        run.extend(numbers.end, FIRST_BLOCK);
        run
    }

    fn give(run: &mut Run, count: u64) -> (Range<u64>, Receipt) {
        let grant = run.give(count, Epoch(0)).unwrap();
        (grant.numbers, grant.receipt.unwrap())
    }

    #[test]
    fn only_the_end_of_the_last_grant_is_taken_back_and_only_once() {
        let mut run = run_of(100..200);
        let (_, first) = give(&mut run, 10);
        run.take_back(first, 102..105);
        run.take_back(first, 106..110);
        let (numbers, second) = give(&mut run, 4);
        assert_eq!(numbers, 106..110);
        run.take_back(first, 106..110);
        assert_eq!(give(&mut run, 0).0, 110..110);
        run.take_back(second, 108..110);
        assert_eq!(give(&mut run, 1).0, 110..111, "where it stands has been seen");
    }

    #[test]
    fn blocks_may_arrive_in_any_order() {
        let mut run = run_of(0..10);
        assert!(run.give(11, Epoch(0)).is_none());
        run.extend(30, FIRST_BLOCK);
        run.extend(20, FIRST_BLOCK);
        assert_eq!(give(&mut run, 30).0, 0..30);
    }

    #[test]
    fn a_block_grows_with_use_and_spares_a_short_sequence() {
        let sizes = [(0, u64::MAX), (500, u64::MAX), (1 << 40, u64::MAX), (9000, 6400), (0, 5)];
        assert_eq!(sizes.map(|(used, room)| block_size(used, room)), [32, 500, 8192, 100, 1]);
    }
}
