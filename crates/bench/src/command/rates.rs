//! Which rate a search tries next. Any one step can fail by chance, so none of them is final.

/// Below this, a step has too few reads for a p99.
pub const LEAST_RATE: f64 = 1000.0;
/// Strides are natural logarithms of the ratio between two rates.
const LONGEST_STRIDE: f64 = 0.24;
/// Also how close the long runs that passed and failed have to be.
const SHORTEST_STRIDE: f64 = 0.06;
const STEPS: usize = 8;
const MOST_STEPS: usize = 16;
const MOST_RUNS: usize = 10;

/// Short steps, up after a pass and down after a failure. The stride halves at each turn and grows
/// again on a straight, so the search climbs back past a rate that failed by chance.
pub struct Staircase {
    rate: f64,
    stride: f64,
    outcomes: Vec<bool>,
    highest_passed: Option<f64>,
}

impl Staircase {
    pub fn from(rate: f64) -> Staircase {
        let rate = rate.max(LEAST_RATE);
        Staircase { rate, stride: LONGEST_STRIDE, outcomes: Vec::new(), highest_passed: None }
    }

    /// `None` once it has had enough steps, and has just turned.
    pub fn next(&self) -> Option<f64> {
        let has_turned = matches!(self.outcomes[..], [.., a, b] if a != b);
        let steps = self.outcomes.len();
        (steps < if has_turned { STEPS } else { MOST_STEPS }).then_some(self.rate)
    }

    pub fn record(&mut self, passed: bool) {
        if passed {
            self.highest_passed = Some(self.highest_passed.unwrap_or(0.0).max(self.rate));
        }
        self.outcomes.push(passed);
        self.stride = match self.outcomes[..] {
            [.., a, b] if a != b => (self.stride / 2.0).max(SHORTEST_STRIDE),
            [.., a, b, _] if a == b => (self.stride * 2.0).min(LONGEST_STRIDE),
            _ => self.stride,
        };
        let stride = if passed { self.stride } else { -self.stride };
        self.rate = (self.rate * stride.exp()).max(LEAST_RATE);
    }

    /// Where it has come to, unless nothing passed.
    pub fn estimate(&self) -> Option<f64> {
        self.highest_passed.map(|highest| highest.min(self.rate))
    }
}

/// Long runs, which close in on the limit from both sides.
pub struct Bracket {
    first: f64,
    passed: Option<f64>,
    failed: Option<f64>,
    /// Whether the last run that passed was far inside the limit.
    had_room: bool,
    runs: usize,
}

impl Bracket {
    pub fn from(rate: f64) -> Bracket {
        Bracket { first: rate, passed: None, failed: None, had_room: false, runs: 0 }
    }

    pub fn next(&self) -> Option<f64> {
        // Two short strides, and then longer ones. What those skip is made up by halving.
        let stride = SHORTEST_STRIDE * self.runs.div_ceil(2) as f64;
        match (self.passed, self.failed) {
            _ if self.runs == MOST_RUNS => None,
            (None, None) => Some(self.first),
            (None, Some(high)) => (high > LEAST_RATE).then(|| LEAST_RATE.max(high / stride.exp())),
            // Short steps have failed just above the first run, which is enough if it was close.
            (Some(low), None) => self.had_room.then(|| low * stride.exp()),
            (Some(low), Some(high)) => {
                ((high / low).ln() > 1.1 * SHORTEST_STRIDE).then(|| (low * high).sqrt())
            }
        }
    }

    pub fn record(&mut self, rate: f64, passed: bool, had_room: bool) {
        self.runs += 1;
        match passed {
            true => (self.passed, self.had_room) = (Some(rate), had_room),
            false => self.failed = Some(rate),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_that_fail_by_chance_do_not_cap_the_staircase() {
        for (start, unlucky) in
            [(60e3, 0..0), (60e3, 0..2), (60e3, 0..4), (20e3, 2..4), (4e5, 0..0)]
        {
            let (mut stairs, mut step) = (Staircase::from(start), 0);
            while let Some(rate) = stairs.next() {
                stairs.record(rate <= 100e3 && !unlucky.contains(&step));
                step += 1;
            }
            let found = stairs.estimate().unwrap();
            assert!((80e3..=100e3).contains(&found), "{found} from {start}, {unlucky:?}");
        }
    }

    #[test]
    fn long_runs_end_within_a_short_stride_of_the_limit_however_far_off_they_begin() {
        for limit in [35e3, 50e3, 70e3, 90e3, 99e3, 101e3, 150e3] {
            let (mut bracket, mut best) = (Bracket::from(100e3), 0.0);
            while let Some(rate) = bracket.next() {
                bracket.record(rate, rate <= limit, rate < 0.95 * limit);
                best = if rate <= limit { rate } else { best };
            }
            assert!((0.93 * limit..=limit).contains(&best), "{best} for {limit}");
        }
    }
}
