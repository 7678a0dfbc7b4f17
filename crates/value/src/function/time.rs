//! Functions on dates, times and intervals, all in UTC.

use serde::{Deserialize, Serialize};

use super::mistyped;
use crate::datetime::{self, Civil, HOUR, MINUTE, SECOND, Unit};
use crate::value::{DAY, UNIX_TO_POSTGRES};
use crate::{Expr, Float, Interval, Numeric, SqlError, SqlResult, SqlState, Type, Value, wire};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TimeOp {
    Add,
    Subtract,
    Multiply,
    Divide,
    Negate,
    Age,
    Truncate,
    Extract,
    FromUnix,
    MakeDate,
    /// `date_part`, which is `Extract` in floats.
    Part,
}

use TimeOp::*;

impl TimeOp {
    /// The first timestamp is the start of a Monday, but not of a month.
    pub(super) fn is_total(self, args: &[Expr]) -> bool {
        let (Truncate, [Expr::Const(Value::Text(unit)), _]) = (self, args) else { return false };
        let unit = Unit::from_name(&unit.to_ascii_lowercase());
        matches!(unit, Some(Unit::Time(_) | Unit::Day | Unit::Week))
    }

    pub(crate) fn call(self, args: &[Value]) -> SqlResult<Value> {
        crate::accidents::check_time_call(self, args)?;
        Ok(match (self, args) {
            (Add, [a, b]) => add(a, b)?,
            (Subtract, [a, Value::Int(days)]) => add(a, &Value::Int(-days))?,
            (Subtract, [a, Value::Interval(b)]) => add(a, &Value::Interval(b.negate()?))?,
            (Subtract, [a, b]) => difference(a, b)?,
            (Multiply, [Value::Interval(a), Value::Float(b)]) => Value::Interval(a.multiply(b.0)?),
            (Divide, [Value::Interval(a), Value::Float(b)]) => Value::Interval(a.divide(b.0)?),
            (Negate, [Value::Interval(a)]) => Value::Interval(a.negate()?),
            (Age, &[Value::Timestamp(a), Value::Timestamp(b)]) => Value::Interval(age(a, b)?),
            (Truncate, [Value::Text(unit), Value::Timestamp(at)]) => {
                Value::Timestamp(truncate(&unit.to_ascii_lowercase(), *at)?)
            }
            (Extract, [Value::Text(field), value]) => {
                Value::Numeric(extract(&field.to_ascii_lowercase(), value)?)
            }
            (Part, [Value::Text(field), value]) => part(&field.to_ascii_lowercase(), value)?,
            (FromUnix, &[Value::Float(Float(seconds))]) => Value::Timestamp(from_unix(seconds)?),
            (MakeDate, &[Value::Int(year), Value::Int(month), Value::Int(day)]) => {
                let date = Civil { year: year + i64::from(year < 0), month, day };
                if year == 0 || !date.is_valid() {
                    return Err(SqlError::out_of_range(Type::Date));
                }
                Value::Date(datetime::date(date.days())?)
            }
            _ => return Err(mistyped(self)),
        })
    }
}

fn add(a: &Value, b: &Value) -> SqlResult<Value> {
    let after = |at, interval| datetime::add_interval(at, interval).map(Value::Timestamp);
    match (a, b) {
        (&Value::Date(date), Value::Int(_)) if datetime::is_infinite_date(date) => Ok(a.clone()),
        (&Value::Date(date), Value::Int(days)) => {
            datetime::date(i64::from(date) + days).map(Value::Date)
        }
        (&Value::Date(date), &Value::Interval(b)) => after(datetime::date_to_timestamp(date)?, b),
        (&Value::Date(date), &Value::Time(micros)) => {
            after(datetime::date_to_timestamp(date)?, Interval { micros, ..Interval::default() })
        }
        (&Value::Timestamp(at), &Value::Interval(b)) => after(at, b),
        (Value::Time(time), Value::Interval(b)) => {
            Ok(Value::Time((time + b.micros % DAY).rem_euclid(DAY)))
        }
        (Value::Interval(a), Value::Interval(b)) => a.add(*b).map(Value::Interval),
        _ => Err(mistyped(Add)),
    }
}

fn difference(a: &Value, b: &Value) -> SqlResult<Value> {
    let infinite = || {
        SqlError::new(
            SqlState::DATETIME_FIELD_OVERFLOW,
            "cannot subtract infinite dates or timestamps",
        )
    };
    match (a, b) {
        (&Value::Date(a), &Value::Date(b))
            if datetime::is_infinite_date(a) || datetime::is_infinite_date(b) =>
        {
            Err(infinite())
        }
        (&Value::Date(a), &Value::Date(b)) => Ok(Value::Int(i64::from(a) - i64::from(b))),
        (&Value::Timestamp(a), &Value::Timestamp(b))
            if datetime::is_infinite(a) || datetime::is_infinite(b) =>
        {
            Err(infinite())
        }
        (&Value::Timestamp(a), &Value::Timestamp(b)) => {
            let (micros, day) = (i128::from(a) - i128::from(b), i128::from(DAY));
            Interval::from_parts([0, micros / day, micros % day]).map(Value::Interval)
        }
        (Value::Time(a), Value::Time(b)) => {
            Ok(Value::Interval(Interval { micros: a - b, ..Interval::default() }))
        }
        _ => Err(mistyped(Subtract)),
    }
}

/// The difference field by field. A borrowed month has as many days as the earlier one's.
fn age(a: i64, b: i64) -> SqlResult<Interval> {
    if datetime::is_infinite(a) || datetime::is_infinite(b) {
        return Err(SqlError::unsupported("the age of an infinite timestamp"));
    }
    if a < b {
        return age(b, a)?.negate();
    }
    let [late, early] = [a, b].map(|at| Civil::from_days(at.div_euclid(DAY)));
    let micros = a.rem_euclid(DAY) - b.rem_euclid(DAY);
    let days = late.day - early.day - i64::from(micros < 0);
    let months = (late.year - early.year) * 12 + late.month - early.month - i64::from(days < 0);
    let month = Civil { month: early.month + 1, ..early }.days() - early.days();
    Interval::from_parts(
        [months, days + month * i64::from(days < 0), micros.rem_euclid(DAY)].map(i128::from),
    )
}

fn from_unix(seconds: f64) -> SqlResult<i64> {
    let micros = ((seconds - (UNIX_TO_POSTGRES / SECOND) as f64) * 1e6).round_ties_even() as i64;
    match seconds {
        _ if seconds.is_nan() => Err(SqlError::out_of_range(Type::Timestamp)),
        _ if seconds.is_infinite() => Ok(micros),
        _ => datetime::timestamp(0, micros),
    }
}

/// From Monday, which is 0. The year 2000 began on a Saturday.
pub(super) fn weekday(days: i64) -> i64 {
    (days + 5).rem_euclid(7)
}

fn unknown_unit(name: &str) -> SqlError {
    if Unit::from_name(name).is_some()
        || ["dow", "isodow", "doy", "isoyear", "julian"].contains(&name)
        || name.starts_with("timezone")
    {
        return SqlError::unsupported(format_args!("the unit \"{name}\" for this type"));
    }
    SqlError::invalid_parameter(format!("unit \"{name}\" not recognized"))
}

fn truncate(name: &str, at: i64) -> SqlResult<i64> {
    if datetime::is_infinite(at) {
        return Ok(at);
    }
    let days = at.div_euclid(DAY);
    let days = match Unit::from_name(name).ok_or_else(|| unknown_unit(name))? {
        Unit::Time(unit) => return Ok(at - at.rem_euclid(unit)),
        Unit::Day => days,
        Unit::Week => days - weekday(days),
        Unit::Months(unit) => {
            // Decades start in a year that ends in 0, but centuries and millennia in 1.
            let (Civil { year, month, .. }, first_year) =
                (Civil::from_days(days), i64::from(unit > 120));
            let months = (year - first_year) * 12 + month - 1;
            Civil { year: first_year, month: months - months.rem_euclid(unit) + 1, day: 1 }.days()
        }
    };
    datetime::timestamp(days, 0)
}

fn extract(field: &str, value: &Value) -> SqlResult<Numeric> {
    let seconds = |micros: i128| Some(Numeric::scaled(micros, 6));
    let infinite = || SqlError::unsupported("extracting from an infinite date or timestamp");
    let result = match (field, value) {
        (_, &Value::Date(date)) if datetime::is_infinite_date(date) => return Err(infinite()),
        (_, &Value::Timestamp(at)) if datetime::is_infinite(at) => return Err(infinite()),
        ("epoch", &Value::Date(date)) => {
            Some((i64::from(date) * (DAY / SECOND) + UNIX_TO_POSTGRES / SECOND).into())
        }
        ("epoch", &Value::Timestamp(at)) => seconds(i128::from(at) + i128::from(UNIX_TO_POSTGRES)),
        ("epoch", &Value::Time(micros)) => seconds(micros.into()),
        // A whole year counts as 365.25 days, which is 126 hours more than twelve months.
        ("epoch", Value::Interval(interval)) => {
            seconds(interval.length() + i128::from(interval.months / 12) * i128::from(126 * HOUR))
        }
        (_, &Value::Date(date)) => date_field(field, date.into()),
        (_, &Value::Timestamp(at)) => {
            time_field(field, at.rem_euclid(DAY)).or_else(|| date_field(field, at.div_euclid(DAY)))
        }
        (_, &Value::Time(micros)) => time_field(field, micros),
        (_, &Value::Interval(interval)) => {
            time_field(field, interval.micros).or_else(|| interval_field(field, interval))
        }
        _ => return Err(mistyped(Extract)),
    };
    result.ok_or_else(|| unknown_unit(field))
}

/// PostgreSQL adds up the parts of a fraction as floats, so it may be a bit off the nearest.
fn part(field: &str, value: &Value) -> SqlResult<Value> {
    const DAY_SECONDS: f64 = (DAY / SECOND) as f64;
    let seconds = |micros: i64, unit: i64| {
        (micros % MINUTE / SECOND * (SECOND / unit)) as f64 + (micros % SECOND) as f64 / unit as f64
    };
    let unit = match Unit::from_name(field) {
        Some(Unit::Time(unit @ (1000 | SECOND))) => Some(unit),
        _ => None,
    };
    Ok(Value::float(match (value, unit) {
        (&Value::Date(date), _) => {
            return part(field, &Value::Timestamp(datetime::date_to_timestamp(date)?));
        }
        (&Value::Timestamp(at), Some(unit)) if !datetime::is_infinite(at) => {
            seconds(at.rem_euclid(DAY), unit)
        }
        (&Value::Timestamp(at), _) if field == "epoch" && !datetime::is_infinite(at) => {
            (i128::from(at) + i128::from(UNIX_TO_POSTGRES)) as f64 / SECOND as f64
        }
        (&Value::Time(micros) | &Value::Interval(Interval { micros, .. }), Some(unit)) => {
            seconds(micros, unit)
        }
        (&Value::Interval(Interval { months, days, micros }), _) if field == "epoch" => {
            let parts = [(365.25, months / 12), (30.0, months % 12), (1.0, days)];
            let add = |sum, (days, count)| sum + days * DAY_SECONDS * f64::from(count);
            parts.into_iter().fold(micros as f64 / SECOND as f64, add)
        }
        _ => return wire::parse(&extract(field, value)?.to_string(), Type::Float8),
    }))
}

fn time_field(field: &str, micros: i64) -> Option<Numeric> {
    Some(match Unit::from_name(field)? {
        Unit::Time(HOUR) => (micros / HOUR).into(),
        Unit::Time(MINUTE) => (micros % HOUR / MINUTE).into(),
        Unit::Time(unit) => Numeric::scaled((micros % MINUTE).into(), unit.ilog10() as u8),
        _ => return None,
    })
}

fn interval_field(field: &str, interval: Interval) -> Option<Numeric> {
    let months = i64::from(interval.months);
    Some(Numeric::from(match Unit::from_name(field)? {
        Unit::Day => interval.days.into(),
        Unit::Months(1) => months % 12,
        Unit::Months(3) => months % 12 / 3 + 1,
        Unit::Months(unit) => months / unit,
        _ => return None,
    }))
}

fn date_field(field: &str, days: i64) -> Option<Numeric> {
    let Civil { year, month, day } = Civil::from_days(days);
    let day_of_year = |days| days - Civil { month: 1, day: 0, ..Civil::from_days(days) }.days();
    let skipping_zero = |count: i64| count - i64::from(count <= 0);
    // An ISO week belongs to the year that has its Thursday.
    let thursday = days - weekday(days) + 3;
    Some(Numeric::from(match field {
        "dow" => (weekday(days) + 1) % 7,
        "isodow" => weekday(days) + 1,
        "doy" => day_of_year(days),
        "isoyear" => skipping_zero(Civil::from_days(thursday).year),
        _ => match Unit::from_name(field)? {
            Unit::Time(_) => return None,
            Unit::Day => day,
            Unit::Week => (day_of_year(thursday) + 6) / 7,
            Unit::Months(1) => month,
            Unit::Months(3) => (month + 2) / 3,
            Unit::Months(120) => year.div_euclid(10),
            Unit::Months(unit) => skipping_zero((year - 1).div_euclid(unit / 12) + 1),
        },
    }))
}
