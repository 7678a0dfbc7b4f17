//! A sum of floats from which any can be taken out again.
//!
//! Adding floats rounds, so subtracting one does not undo it. But the error of each addition is
//! itself a float, and keeping those loses nothing. A handful of parts is usually enough.
//!
//! Invariant: unless it is spoiled, its parts add up to exactly the sum. They are in order of
//! magnitude, and no two have a binary digit in common.

use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FloatSum {
    parts: Vec<f64>,
    /// By an infinity, a NaN or an overflow, for good.
    is_spoiled: bool,
}

impl FloatSum {
    /// Takes `value` out if `times` is negative.
    pub fn add(&mut self, value: f64, times: i64) {
        // To double a float is exact, where another multiple may not be.
        let bits = (0..64).filter(|bit| times.unsigned_abs() >> bit & 1 == 1);
        bits.for_each(|bit| self.add_once(value * (1_u64 << bit) as f64 * times.signum() as f64));
    }

    fn add_once(&mut self, mut carried: f64) {
        self.parts.retain_mut(|part| {
            (carried, *part) = with_error(carried, *part);
            *part != 0.0
        });
        self.parts.extend(Some(carried).filter(|it| *it != 0.0));
        if !carried.is_finite() || self.is_spoiled {
            *self = Self { parts: Vec::new(), is_spoiled: true };
        }
    }

    /// The float nearest to it, so that it depends only on what is in it.
    pub fn value(&self) -> Option<f64> {
        let (mut parts, mut total) = (self.parts.iter().rev(), 0.0);
        while let Some(part) = parts.next() {
            let (sum, error) = with_error(total, *part);
            total = sum;
            if error != 0.0 {
                // If that was halfway between two floats, the rest says which is nearer.
                let leans = parts.next().is_some_and(|rest| rest.signum() == error.signum());
                let other = total + 2.0 * error;
                total = if leans && other - total == 2.0 * error { other } else { total };
                break;
            }
        }
        Some(total).filter(|total| total.is_finite() && !self.is_spoiled)
    }
}

/// The rounded sum, and exactly what rounding took from it.
fn with_error(a: f64, b: f64) -> (f64, f64) {
    let (large, small) = if a.abs() < b.abs() { (b, a) } else { (a, b) };
    let sum = large + small;
    (sum, small - (sum - large))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_is_the_exact_sum_rounded_once_whatever_came_and_went() {
        let rng = &mut StdRng::seed_from_u64(0);
        let (mut sum, mut exact, mut held) = (FloatSum::default(), 0_i128, Vec::new());
        for _ in 0..20_000 {
            let (value, times) = match rng.random_range(0..held.len() + 4).checked_sub(4) {
                Some(at) => held.swap_remove(at),
                None => {
                    let value = i128::from(rng.random_range(-9..9)) << rng.random_range(0..110);
                    let times = rng.random_range(1..7_i64);
                    held.push((value, -times));
                    (value, times)
                }
            };
            sum.add(value as f64, times);
            exact += value * i128::from(times);
            assert_eq!(sum.value(), Some(exact as f64));
        }
        sum.add(f64::INFINITY, 1);
        assert_eq!(sum.value(), None);
    }
}
