//! Exact decimals, with the scales that PostgreSQL gives to results.
//!
//! Invariant: the scale of the inner decimal is the display scale, so it is never negative, and a
//! number fits PostgreSQL's limits. There is no infinity. NaN equals itself, is above every number, and is what arithmetic on it gives.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::str::FromStr;
use std::sync::Arc;

use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, RoundingMode, Signed, ToPrimitive, Zero};
use serde::{Deserialize, Serialize};

use crate::types::precision_and_scale;
use crate::{Rules, SqlError, SqlResult, SqlState, Type, meter};

const MAX_WHOLE_DIGITS: i64 = 131_072;
const MAX_SCALE: i64 = 16_383;
/// A quotient has at least this many significant digits, and at most this scale.
const QUOTIENT_DIGITS: i64 = 16;
const MAX_QUOTIENT_SCALE: i64 = 1000;
/// The decimal digits that 64 bits hold.
const WORD_DIGITS: usize = 19;

#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Numeric(Option<Arc<BigDecimal>>);

fn overflow() -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format")
}

pub(crate) fn division_by_zero() -> SqlError {
    SqlError::new(SqlState::DIVISION_BY_ZERO, "division by zero")
}

/// The [weight](crate::Value::weight) of a number.
pub(crate) fn weight_of(decimal: &BigDecimal) -> usize {
    let (units, scale) = decimal.as_bigint_and_scale();
    weight_of_words(
        units.bits().div_ceil(64) as usize + scale.unsigned_abs() as usize / WORD_DIGITS,
    )
}

/// Converting between bases takes time that is quadratic in the length.
fn weight_of_words(words: usize) -> usize {
    24 + 20 * words + words * words / 4
}

/// Cut off after `scale` digits.
fn quotient(dividend: &BigDecimal, divisor: &BigDecimal, scale: i64) -> SqlResult<BigDecimal> {
    if divisor.is_zero() {
        return Err(division_by_zero());
    }
    let common = dividend.fractional_digit_count().max(divisor.fractional_digit_count());
    let whole = |number: &BigDecimal, scale| number.with_scale(scale).into_bigint_and_scale().0;
    Ok(BigDecimal::new(whole(dividend, common + scale) / whole(divisor, common), scale))
}

impl Numeric {
    pub const NAN: Numeric = Numeric(None);

    /// `decimal` shown at `scale`, which must lose none of its digits.
    pub(crate) fn new(decimal: BigDecimal, scale: i64) -> SqlResult<Numeric> {
        let whole_digits = decimal.digits() as i64 - decimal.fractional_digit_count();
        if scale > MAX_SCALE || (whole_digits > MAX_WHOLE_DIGITS && !decimal.is_zero()) {
            return Err(overflow());
        }
        Ok(Numeric::of(decimal.with_scale(scale.max(0))))
    }

    fn of(decimal: BigDecimal) -> Numeric {
        Numeric(Some(Arc::new(decimal)))
    }

    /// None for NaN.
    pub(crate) fn decimal(&self) -> Option<&BigDecimal> {
        self.0.as_deref()
    }

    pub fn is_nan(&self) -> bool {
        self.0.is_none()
    }

    /// How many digits it shows after the point.
    pub fn scale(&self) -> i64 {
        self.decimal().map_or(0, BigDecimal::fractional_digit_count)
    }

    pub fn is_zero(&self) -> bool {
        self.decimal().is_some_and(Zero::is_zero)
    }

    pub fn is_negative(&self) -> bool {
        self.decimal().is_some_and(Signed::is_negative)
    }

    pub(crate) fn heap_size(&self) -> usize {
        let bits = self.decimal().map_or(0, |it| it.as_bigint_and_scale().0.bits());
        let digits = bits.div_ceil(64) as usize * 8;
        // Whoever holds it will print it, and `1e-16000` is short only until then.
        (size_of::<BigDecimal>() + digits).max(self.weight())
    }

    pub(crate) fn weight(&self) -> usize {
        self.decimal().map_or(weight_of_words(0), weight_of)
    }

    pub(crate) fn sql_cmp(&self, other: &Numeric) -> Ordering {
        // At unlike scales, all but small numbers are compared by their decimal digits.
        if self.scale() != other.scale() {
            Rules::V7.count((self.weight() + other.weight()) as u64);
        }
        self.is_nan().cmp(&other.is_nan()).then_with(|| self.decimal().cmp(&other.decimal()))
    }

    /// The digits of its magnitude, without the point. NaN has none.
    pub(crate) fn digits(&self) -> String {
        let digits = |it: &BigDecimal| it.as_bigint_and_scale().0.magnitude().to_string();
        self.decimal().map(digits).unwrap_or_default()
    }

    /// Its magnitude as `0.digits` times ten to the exponent, without trailing zeros.
    pub(crate) fn scientific(&self) -> (String, i32) {
        let mut digits = self.digits();
        let exponent = digits.len() as i64 - self.scale();
        digits.truncate(digits.trim_end_matches('0').len());
        (digits, exponent as i32)
    }

    pub(crate) fn negate(&self) -> Numeric {
        self.decimal().map_or(Self::NAN, |it| Self::of(-it))
    }

    pub(crate) fn add(&self, other: &Numeric) -> SqlResult<Numeric> {
        let (Some(a), Some(b)) = (self.decimal(), other.decimal()) else { return Ok(Self::NAN) };
        Self::new(a + b, self.scale().max(other.scale()))
    }

    pub(crate) fn multiply(&self, other: &Numeric) -> SqlResult<Numeric> {
        let (Some(a), Some(b)) = (self.decimal(), other.decimal()) else { return Ok(Self::NAN) };
        let scale = (self.scale() + other.scale()).min(MAX_SCALE);
        Self::new((a * b).with_scale_round(scale, RoundingMode::HalfUp), scale)
    }

    pub(crate) fn remainder(&self, other: &Numeric) -> SqlResult<Numeric> {
        let (Some(a), Some(b)) = (self.decimal(), other.decimal()) else { return Ok(Self::NAN) };
        Self::new(a - quotient(a, b, 0)? * b, self.scale().max(other.scale()))
    }

    /// PostgreSQL picks the scale from an estimate of the quotient's size in base 10,000.
    pub(crate) fn divide(&self, other: &Numeric) -> SqlResult<Numeric> {
        let (Some(a), Some(b)) = (self.decimal(), other.decimal()) else { return Ok(Self::NAN) };
        let ((weight, first), (other_weight, other_first)) =
            (self.leading_group(), other.leading_group());
        let weight = weight - other_weight - i64::from(first <= other_first);
        let scale = (QUOTIENT_DIGITS - 4 * weight).max(self.scale()).max(other.scale());
        let scale = scale.min(MAX_QUOTIENT_SCALE);
        Self::rounded(quotient(a, b, scale + 1)?, scale)
    }

    /// Exact, and then rounded as PostgreSQL 15 does.
    pub(crate) fn power(&self, exponent: i64) -> SqlResult<Numeric> {
        let Some(base) = self.decimal() else {
            return Ok(if exponent == 0 { 1.into() } else { Self::NAN });
        };
        let (units, scale) = base.as_bigint_and_scale();
        let size = (base.digits() + scale as u64).saturating_mul(exponent.unsigned_abs());
        if size > MAX_WHOLE_DIGITS as u64 {
            return Err(SqlError::unsupported("so large a power of a numeric"));
        }
        // The exact power may be far longer than the arguments and the result, which are paid for.
        if Rules::V7.hold() {
            meter::make(weight_of_words(size as usize / WORD_DIGITS))?;
        }
        let units = units.pow(exponent.unsigned_abs() as u32);
        let exact = BigDecimal::new(units, scale * exponent.abs());
        let scale = scale.clamp(QUOTIENT_DIGITS, MAX_QUOTIENT_SCALE);
        if exponent >= 0 {
            return Self::rounded(exact, scale);
        }
        Self::rounded(quotient(&1.into(), &exact, scale + 1)?, scale)
    }

    /// It must not be negative.
    pub(crate) fn sqrt(&self) -> SqlResult<Numeric> {
        let scale = (QUOTIENT_DIGITS - 2 * self.leading_group().0 - 1).max(self.scale());
        self.sqrt_at(scale.min(MAX_QUOTIENT_SCALE))
    }

    pub(crate) fn sqrt_at(&self, scale: i64) -> SqlResult<Numeric> {
        let Some(square) = self.decimal() else { return Ok(Self::NAN) };
        let (units, _) = square.with_scale(2 * (scale + 1)).into_bigint_and_scale();
        Self::rounded(BigDecimal::new(units.sqrt(), scale + 1), scale)
    }

    fn rounded(decimal: BigDecimal, scale: i64) -> SqlResult<Numeric> {
        Self::new(decimal.with_scale_round(scale, RoundingMode::HalfUp), scale)
    }

    /// The position and value of its first digit in base 10,000.
    pub(crate) fn leading_group(&self) -> (i64, u32) {
        if self.is_zero() || self.is_nan() {
            return (0, 0);
        }
        let (digits, exponent) = self.scientific();
        let top = i64::from(exponent) - 1;
        let group = digits.bytes().chain([b'0'; 3]).take(top.rem_euclid(4) as usize + 1);
        (top.div_euclid(4), group.fold(0, |high, digit| high * 10 + u32::from(digit - b'0')))
    }

    /// A negative `scale` rounds to tens, hundreds and so on.
    pub(crate) fn round(&self, scale: i64, mode: RoundingMode) -> SqlResult<Numeric> {
        let scale = scale.clamp(-MAX_WHOLE_DIGITS - 1, MAX_SCALE);
        self.decimal()
            .map_or(Ok(Self::NAN), |it| Self::new(it.with_scale_round(scale, mode), scale))
    }

    /// Fits it to `numeric(precision, scale)`.
    pub(crate) fn fit(&self, modifier: i32) -> SqlResult<Numeric> {
        let (precision, scale) = precision_and_scale(modifier);
        let rounded = self.round(scale, RoundingMode::HalfUp)?;
        if rounded.is_zero()
            || rounded.is_nan()
            || i64::from(rounded.scientific().1) <= precision - scale
        {
            return Ok(rounded);
        }
        Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow").with_detail(format!(
            "A field with precision {precision}, scale {scale} must round to an absolute value less than 10^{}.",
            precision - scale
        )))
    }

    /// Its digits without the point, if they fit.
    pub(crate) fn units(&self) -> Option<i64> {
        self.decimal()?.as_bigint_and_scale().0.to_i64()
    }

    /// The nearest integer, if it fits.
    pub(crate) fn to_int(&self) -> Option<i64> {
        self.decimal()?.with_scale_round(0, RoundingMode::HalfUp).to_i64()
    }

    /// `units` times ten to the minus `scale`.
    pub(crate) fn scaled(units: i128, scale: u8) -> Numeric {
        Numeric::of(BigDecimal::new(units.into(), scale.into()))
    }
}

impl From<i64> for Numeric {
    fn from(value: i64) -> Numeric {
        Numeric::scaled(value.into(), 0)
    }
}

impl FromStr for Numeric {
    type Err = SqlError;

    fn from_str(text: &str) -> SqlResult<Numeric> {
        let invalid = || SqlError::invalid_text(Type::Numeric, text);
        let signed = text.trim_ascii();
        let unsigned = signed.strip_prefix(['+', '-']).unwrap_or(signed);
        if ["nan", "inf", "infinity"].iter().any(|word| unsigned.eq_ignore_ascii_case(word)) {
            return match Rules::V10.hold() {
                false => Err(SqlError::unsupported("a numeric that is NaN or infinite")),
                true if signed.eq_ignore_ascii_case("nan") => Ok(Self::NAN),
                true if unsigned.eq_ignore_ascii_case("nan") => Err(invalid()),
                true => Err(SqlError::unsupported("an infinite numeric")),
            };
        }
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [whole, fraction].concat();
        if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(invalid());
        }
        let exponent: i64 = exponent.parse().map_err(|_| invalid())?;
        let scale = (fraction.len() as i64).saturating_sub(exponent);
        // Checked before any big number is built, since that takes quadratic time.
        let limit = MAX_WHOLE_DIGITS + MAX_SCALE;
        if digits.len() as i64 > limit + 1 || !(-limit..=limit).contains(&scale) {
            return Err(overflow());
        }
        let units: BigInt = digits.parse().map_err(|_| invalid())?;
        let units = if signed.starts_with('-') { -units } else { units };
        let number = Self::new(BigDecimal::new(units, scale), scale)?;
        // A long one is made by raising ten to a power, and its digits are counted by another.
        let weight = number.weight() as u64;
        meter::count(weight * if weight < 1000 { meter::STEPS_PER_BYTE } else { 12 });
        Ok(number)
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_nan() {
            return f.write_str("NaN");
        }
        let (digits, scale) = (self.digits(), self.scale() as usize);
        let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale));
        let sign = if self.is_negative() { "-" } else { "" };
        write!(f, "{sign}{whole:0>1}")?;
        if scale > 0 { write!(f, ".{fraction:0>scale$}") } else { Ok(()) }
    }
}

impl fmt::Debug for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl From<Numeric> for String {
    fn from(numeric: Numeric) -> String {
        numeric.to_string()
    }
}

impl TryFrom<String> for Numeric {
    type Error = SqlError;

    fn try_from(text: String) -> SqlResult<Numeric> {
        text.parse()
    }
}

impl Ord for Numeric {
    fn cmp(&self, other: &Self) -> Ordering {
        self.sql_cmp(other).then(self.scale().cmp(&other.scale()))
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    fn eq(&self, other: &Self) -> bool {
        let parts = BigDecimal::as_bigint_and_scale;
        self.decimal().map(parts) == other.decimal().map(parts)
    }
}

impl Eq for Numeric {}

impl Hash for Numeric {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.decimal().iter().for_each(|it| it.as_bigint_and_scale().hash(state));
    }
}
