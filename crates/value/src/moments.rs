//! The arithmetic of `variance` and `stddev`.
//!
//! Invariant: over integers and numerics, [`Moments`] depend only on the bag of values in them, as a
//! [`Sum`] does. Floats round as PostgreSQL's would in the same order, and cannot be removed.

use serde::{Deserialize, Serialize};

use crate::value::NAN;
use crate::{Numeric, SqlResult, Sum, Type, Value, cast};

/// What has to be known of some numbers to say how far they are spread.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Moments {
    values: Sum,
    squares: Sum,
    /// Of floats: their sum, and that of their squared distances from the mean.
    floats: Option<(f64, f64)>,
}

impl Moments {
    /// Adds `value` so many `times`, which removes it if negative. A float is added just once.
    pub fn add(&mut self, value: &Value, times: i64) -> SqlResult<()> {
        let number = match value {
            Value::Int(number) => Numeric::from(*number),
            Value::Numeric(number) => number.clone(),
            Value::Float(number) => return self.add_float(number.0),
            _ => return Ok(()),
        };
        self.squares.add(&Value::Numeric(number.multiply(&number)?), times);
        self.values.add(&Value::Numeric(number), times);
        Ok(())
    }

    /// The method of Youngs and Cramer, which never subtracts two large sums of squares.
    fn add_float(&mut self, number: f64) -> SqlResult<()> {
        self.values.add(&Value::Bool(true), 1);
        let Some((before, squares)) = self.floats else {
            self.floats = Some((number, if number.is_finite() { 0.0 } else { NAN }));
            return Ok(());
        };
        let (count, sum) = (self.values.count() as f64, before + number);
        let distance = number * count - sum;
        let squares = squares + distance * distance / (count * (count - 1.0));
        if sum.is_infinite() || squares.is_infinite() {
            let was_infinite = before.is_infinite() || number.is_infinite();
            cast::float(f64::INFINITY, Type::Float8, was_infinite, true)?;
        }
        self.floats = Some((sum, if squares.is_finite() { squares } else { NAN }));
        Ok(())
    }

    /// The variance, or its root. Null if there are too few values.
    pub fn spread(&self, of_sample: bool, is_root: bool) -> SqlResult<Value> {
        let count = self.values.count();
        let freedom = count - i64::from(of_sample);
        if freedom <= 0 {
            return Ok(Value::Null);
        }
        if let Some((_, squares)) = self.floats {
            let variance = squares / freedom as f64;
            let spread = if is_root { variance.sqrt() } else { variance };
            return Ok(Value::float(if spread.is_nan() { NAN } else { spread }));
        }
        let (sum, count) = (self.values.numeric()?, Numeric::from(count));
        let excess =
            self.squares.numeric()?.multiply(&count)?.add(&sum.multiply(&sum)?.negate())?;
        if excess.is_zero() || excess.is_negative() {
            return Ok(Value::Numeric(0.into()));
        }
        let variance = excess.divide(&count.multiply(&freedom.into())?)?;
        Ok(Value::Numeric(if is_root { variance.sqrt_at(variance.scale())? } else { variance }))
    }
}
