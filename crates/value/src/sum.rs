//! The arithmetic of `sum` and `avg`.
//!
//! Invariant: over integers, numerics and intervals, a [`Sum`] depends only on the bag of values in
//! it, and not on what was added and removed on the way. That includes the display scale, which is
//! the largest among the values present. Floats round at each step, so they cannot be removed exactly.

use bigdecimal::BigDecimal;
use serde::{Deserialize, Serialize};

use crate::numeric::weight_of;
use crate::{Interval, Numeric, Rules, SqlError, SqlResult, Type, Value, cast, meter};

/// Below that of any number.
const NAN_SCALE: i64 = -1;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sum {
    count: i64,
    total: Total,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Total {
    #[default]
    Zero,
    Int(i128),
    /// The total, and how many values have each scale, in order of scale. A NaN adds nothing, and has [`NAN_SCALE`].
    Numeric(#[serde(with = "decimal_parts")] BigDecimal, Vec<(i64, i64)>),
    /// Months, days and microseconds.
    Interval([i128; 3]),
    Float(Floats),
}

/// `sum(real)` rounds to single precision at each step, but `avg(real)` does not.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Floats {
    double: f64,
    single: f32,
    /// Whether an infinity or a NaN was added before any overflow. If not, the total must be finite.
    unbounded: bool,
}

impl Floats {
    fn of(value: f64) -> Floats {
        Floats { double: value, single: value as f32, unbounded: !value.is_finite() }
    }

    fn plus(self, other: &Floats, times: i64) -> Floats {
        Floats {
            double: self.double + other.double * times as f64,
            single: self.single + other.single * times as f32,
            unbounded: self.unbounded || (other.unbounded && self.double.is_finite()),
        }
    }

    fn finish(&self, total: f64) -> SqlResult<Value> {
        let total = if total.is_nan() && !self.unbounded { f64::INFINITY } else { total };
        cast::float(total, Type::Float8, self.unbounded, true)
    }
}

impl Sum {
    /// The type of `sum(argument)`, if there is such a function.
    pub fn sum_type(argument: Type) -> Option<Type> {
        match argument {
            Type::Int2 | Type::Int4 => Some(Type::Int8),
            Type::Int8 | Type::Numeric => Some(Type::Numeric),
            Type::Float4 | Type::Float8 | Type::Interval => Some(argument),
            _ => None,
        }
    }

    /// The type of `avg(argument)`, if there is such a function.
    pub fn avg_type(argument: Type) -> Option<Type> {
        Self::sum_type(argument).map(|sum| match sum {
            Type::Int8 => Type::Numeric,
            Type::Float4 => Type::Float8,
            other => other,
        })
    }

    /// Whether values of this type can be removed again, exactly.
    pub fn is_invertible(argument: Type) -> bool {
        Self::sum_type(argument).is_some() && !argument.is_float()
    }

    /// How many values, other than nulls, are in it.
    pub fn count(&self) -> i64 {
        self.count
    }

    /// Adds `value` so many `times`, which removes it if negative. A null is ignored; any other
    /// value that is not a number only counts.
    pub fn add(&mut self, value: &Value, times: i64) {
        let total = match value {
            Value::Null => return,
            Value::Int(value) => Total::Int((*value).into()),
            Value::Numeric(value) => match value.decimal() {
                Some(decimal) => Total::Numeric(decimal.clone(), vec![(value.scale(), 1)]),
                None => Total::Numeric(0.into(), vec![(NAN_SCALE, 1)]),
            },
            Value::Interval(value) => Total::Interval(value.parts()),
            Value::Float(value) => Total::Float(Floats::of(value.0)),
            _ => Total::Zero,
        };
        self.merge(&Sum { count: 1, total }, times);
    }

    /// Adds all that is in `other` so many `times`, which removes it if negative.
    pub fn merge(&mut self, other: &Sum, times: i64) {
        self.count += other.count * times;
        let wide = i128::from(times);
        self.total = match (std::mem::take(&mut self.total), &other.total) {
            (total, Total::Zero) => total,
            (Total::Int(a), Total::Int(b)) => Total::Int(a + b * wide),
            (_, Total::Int(b)) => Total::Int(b * wide),
            (Total::Numeric(a, scales), Total::Numeric(b, more)) => {
                merge_numeric(a, scales, b, more, times)
            }
            (_, Total::Numeric(b, more)) => merge_numeric(0.into(), Vec::new(), b, more, times),
            (Total::Interval(a), Total::Interval(b)) => {
                Total::Interval([0, 1, 2].map(|i| a[i] + b[i] * wide))
            }
            (_, Total::Interval(b)) => Total::Interval(b.map(|part| part * wide)),
            (Total::Float(a), Total::Float(b)) => Total::Float(a.plus(b, times)),
            (_, Total::Float(b)) => Total::Float(Floats::of(-0.0).plus(b, times)),
        };
        if self.count == 0 && self.total.is_zero() {
            self.total = Total::Zero;
        }
    }

    /// `sum` of values of type `argument`: null if there are none.
    pub fn sum(&self, argument: Type) -> SqlResult<Value> {
        Ok(match &self.total {
            _ if self.count == 0 => Value::Null,
            Total::Int(total) if argument != Type::Int8 => {
                Value::Int(i64::try_from(*total).map_err(|_| SqlError::out_of_range(Type::Int8))?)
            }
            Total::Float(total) if argument == Type::Float4 => total.finish(total.single.into())?,
            Total::Float(total) => total.finish(total.double)?,
            Total::Interval(parts) => Value::Interval(Interval::from_parts(*parts)?),
            _ => Value::Numeric(self.numeric()?),
        })
    }

    /// `avg`: null if there are no values.
    pub fn avg(&self) -> SqlResult<Value> {
        Ok(match &self.total {
            _ if self.count == 0 => Value::Null,
            Total::Float(total) => total.finish((total.double + 0.0) / self.count as f64)?,
            Total::Interval(parts) => {
                Value::Interval(Interval::from_parts(*parts)?.divide(self.count as f64)?)
            }
            _ => Value::Numeric(self.numeric()?.divide(&self.count.into())?),
        })
    }

    pub(crate) fn numeric(&self) -> SqlResult<Numeric> {
        match &self.total {
            Total::Int(total) => Ok(Numeric::scaled(*total, 0)),
            Total::Numeric(_, scales) if matches!(scales[..], [(NAN_SCALE, _), ..]) => {
                Ok(Numeric::NAN)
            }
            Total::Numeric(total, scales) => Numeric::new(total.clone(), largest_scale(scales)),
            _ => Err(SqlError::internal("a sum of values that are not numbers")),
        }
    }
}

impl Total {
    fn is_zero(&self) -> bool {
        match self {
            Total::Zero | Total::Float(_) => true,
            Total::Int(total) => *total == 0,
            Total::Numeric(total, scales) => scales.is_empty() && bigdecimal::Zero::is_zero(total),
            Total::Interval(parts) => *parts == [0; 3],
        }
    }
}

fn largest_scale(scales: &[(i64, i64)]) -> i64 {
    scales.last().map_or(0, |(scale, _)| *scale)
}

fn merge_numeric(
    a: BigDecimal,
    mut scales: Vec<(i64, i64)>,
    b: &BigDecimal,
    more: &[(i64, i64)],
    times: i64,
) -> Total {
    for &(scale, count) in more {
        match scales.binary_search_by_key(&scale, |(scale, _)| *scale) {
            Ok(at) => scales[at].1 += count * times,
            Err(at) => scales.insert(at, (scale, count * times)),
        }
    }
    scales.retain(|(_, count)| *count != 0);
    // One long number makes every later addition as slow, however short what is added.
    let bytes = weight_of(&a) + weight_of(b) + scales.len();
    Rules::V7.count(meter::STEPS_PER_BYTE * bytes as u64);
    Total::Numeric((a + b * BigDecimal::from(times)).normalized(), scales)
}

/// The library's own format needs a self-describing serializer.
mod decimal_parts {
    use bigdecimal::BigDecimal;
    use bigdecimal::num_bigint::BigInt;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(
        decimal: &BigDecimal,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let (units, scale) = decimal.as_bigint_and_scale();
        (units.to_signed_bytes_le(), scale).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BigDecimal, D::Error> {
        let (units, scale) = <(Vec<u8>, i64)>::deserialize(deserializer)?;
        Ok(BigDecimal::new(BigInt::from_signed_bytes_le(&units), scale))
    }
}
