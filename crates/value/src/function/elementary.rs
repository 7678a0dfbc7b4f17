//! `exp`, logarithms and powers of floats, with the same bits on every machine.
//!
//! Each replica evaluates a write for itself, and the system's routines differ in the last bit from
//! one processor or release to the next. These use only the four operations that IEEE 754 defines
//! exactly, which Rust never fuses or reorders.
//!
//! The crate `libm` is as portable, but often a bit off where PostgreSQL is not, as for `exp(1)`. So
//! it only gives a first guess and the special cases. The rest is worked out to some 70 bits and
//! rounded once, which nearly always gives the float nearest to the true value.

use std::f64::consts::{LN_2, LOG2_E, LOG10_E};
use std::ops::{Add, Mul};

/// What one call costs, in the meter's steps.
pub(super) const STEPS: u64 = 400;

/// An unevaluated sum, whose second part is below the last bit of its first.
#[derive(Clone, Copy)]
struct Wide(f64, f64);

const WIDE_LN_2: Wide = Wide(LN_2, 2.3190468138462996e-17);
const WIDE_LOG10_E: Wide = Wide(LOG10_E, 1.098319650216765e-17);

pub(super) fn exp(x: f64) -> f64 {
    let guess = libm::exp(x);
    if guess.is_normal() { wide_exp(x.into()) } else { guess }
}

pub(super) fn ln(x: f64) -> f64 {
    let guess = libm::log(x);
    if guess.is_normal() { wide_ln(x).0 } else { guess }
}

pub(super) fn log10(x: f64) -> f64 {
    let guess = libm::log10(x);
    if guess.is_normal() { (wide_ln(x) * WIDE_LOG10_E).0 } else { guess }
}

pub(super) fn power(base: f64, exponent: f64) -> f64 {
    let guess = libm::pow(base, exponent);
    match guess {
        _ if exponent == 2.0 => base * base,
        // Past this the base is neither 0, 1 nor infinite, so the exponent is not huge.
        _ if !guess.is_normal() || guess.abs() == 1.0 => guess,
        _ => wide_exp(wide_ln(base.abs()) * exponent.into()).copysign(guess),
    }
}

/// `x` is within about 710 of zero.
fn wide_exp(x: Wide) -> f64 {
    let (fraction, twos) = exp_in_parts(x);
    libm::scalbn((fraction + 1.0.into()).0, twos)
}

/// `x` is positive and finite. One step of Newton's method doubles the bits of the guess.
fn wide_ln(x: f64) -> Wide {
    let guess = libm::log(x);
    let (fraction, twos) = exp_in_parts((-guess).into());
    // `x / exp(guess) - 1`, in an order that loses nothing when `x` is near 1.
    let scaled = libm::scalbn(x, twos);
    Wide::sum(scaled, -1.0) + fraction * scaled.into() + guess.into()
}

/// `exp(x)` as `1 + fraction`, times two to the power of `twos`.
fn exp_in_parts(x: Wide) -> (Wide, i32) {
    const HALVINGS: u32 = 6;
    let twos = (x.0 * LOG2_E).round_ties_even();
    let small = (x + WIDE_LN_2 * (-twos).into()).times(1.0 / f64::from(1 << HALVINGS));
    // From its third term on, the series is too small to need more than a float.
    let factorials = [40320.0, 5040.0, 720.0, 120.0, 24.0, 6.0];
    let tail = factorials.iter().fold(0.0, |tail, factorial| tail * small.0 + 1.0 / factorial);
    let series = small + small * small * Wide::sum(0.5, tail * small.0);
    let squared = |fraction: Wide, _| fraction.times(2.0) + fraction * fraction;
    ((0..HALVINGS).fold(series, squared), twos as i32)
}

impl Wide {
    /// Exact, by Knuth's method.
    fn sum(a: f64, b: f64) -> Wide {
        let sum = a + b;
        let of_b = sum - a;
        Wide(sum, (a - (sum - of_b)) + (b - of_b))
    }

    /// Exact, by Dekker's method: halves of 26 bits multiply without rounding.
    fn product(a: f64, b: f64) -> Wide {
        let halves = |whole: f64| {
            let spread = whole * 134_217_729.0;
            let high = spread - (spread - whole);
            (high, whole - high)
        };
        let (product, (a_high, a_low), (b_high, b_low)) = (a * b, halves(a), halves(b));
        Wide(product, a_high * b_high - product + a_high * b_low + a_low * b_high + a_low * b_low)
    }

    /// Exact for a power of two.
    fn times(self, factor: f64) -> Wide {
        Wide(self.0 * factor, self.1 * factor)
    }
}

impl From<f64> for Wide {
    fn from(value: f64) -> Wide {
        Wide(value, 0.0)
    }
}

impl Add for Wide {
    type Output = Wide;

    fn add(self, other: Wide) -> Wide {
        let Wide(sum, error) = Wide::sum(self.0, other.0);
        Wide::sum(sum, error + self.1 + other.1)
    }
}

impl Mul for Wide {
    type Output = Wide;

    fn mul(self, other: Wide) -> Wide {
        let Wide(product, error) = Wide::product(self.0, other.0);
        Wide::sum(product, error + (self.0 * other.1 + self.1 * other.0))
    }
}
