//! The tries that a ranking makes, until one has read enough.
//!
//! With one input, its window widens by how many rows it has given. With [either](tributary_schema::Operator::Either) of two, each
//! in turn may read four times as much as before, and a window that nearly did gets one more try first.
//!
//! Invariant: no input has more than two tries in a row while it has a rival. So all the tries cost a small multiple
//! of what the better input would alone.

use super::top::{Cutoff, spare};

/// An input without a window may read this many times as much as its rival. Once open, it hears
/// only of its own rows, where a window over a whole table hears of every write.
const HEAD_START: usize = if cfg!(test) { 1 } else { 16 };
/// A window grows by at most this factor at once.
const MOST_GROWTH: usize = 8;

pub struct Trials {
    /// The position of the input to try.
    pub way: usize,
    /// How many entries its window is to take.
    pub wanted: usize,
    ways: usize,
    pub needed: usize,
    /// What each input's first try in this round takes.
    round: usize,
}

impl Trials {
    pub fn new(ways: usize, needed: usize) -> Self {
        let wanted = needed.saturating_add(spare(needed));
        Self { way: 0, wanted, ways, needed, round: wanted }
    }

    pub fn cutoff(&self) -> Cutoff {
        let ration = (self.ways > 1).then(|| self.wanted.saturating_mul(HEAD_START));
        Cutoff { wanted: self.wanted, ration, ..Cutoff::default() }
    }

    /// After a try that has `found` too few rows.
    pub fn advance(&mut self, found: usize) {
        let (read, most) = (self.wanted, self.wanted.saturating_mul(MOST_GROWTH));
        let at_that_rate = read
            .saturating_mul(self.needed.saturating_add(2 * spare(self.needed)))
            .checked_div(found);
        let is_promising = read == self.round && at_that_rate.is_some_and(|it| it <= most);
        if let Some(enough) = at_that_rate.filter(|_| self.ways == 1 || is_promising) {
            self.wanted = enough.clamp(read.saturating_add(read / 2), most);
            return;
        }
        self.way = (self.way + 1) % self.ways;
        if self.way == 0 {
            self.round = if self.ways == 1 { read } else { self.round }.saturating_mul(4);
        }
        self.wanted = self.round;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_that_nearly_did_tries_once_more_before_its_rival() {
        let mut trials = Trials::new(2, 40);
        let tries = [10, 30, 0, 1].map(|found| {
            trials.advance(found);
            (trials.way, trials.wanted)
        });
        assert_eq!(tries, [(0, 225), (1, 45), (0, 180), (1, 180)]);
    }
}
