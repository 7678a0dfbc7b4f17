//! Which casts exist, and what they do to a value.

use crate::accidents::check_room;
use crate::inet::Inet;
use crate::resolve::Coercion;
use crate::types::MODIFIER_BIAS;
use crate::value::{DAY, NAN};
use crate::{
    Interval, Numeric, Rules, SqlError, SqlResult, SqlState, Type, Value, datetime, json::Json,
    wire,
};

/// A number converts implicitly to any type later in this list.
const NUMBERS: [Type; 6] =
    [Type::Int2, Type::Int4, Type::Int8, Type::Numeric, Type::Float4, Type::Float8];

fn rank(ty: Type) -> Option<usize> {
    NUMBERS.iter().position(|number| *number == ty)
}

/// The least that it takes to make a `to` of a `from`.
pub fn coercion(from: Type, to: Type) -> Option<Coercion> {
    use Coercion::*;
    use Type::*;
    if let (Some(from), Some(to)) = (rank(from), rank(to)) {
        return Some(if from <= to { Implicit } else { Assignment });
    }
    Some(match (from, to) {
        _ if from == to || from == Unknown => Implicit,
        (Array(from), Array(to)) => coercion(from.into(), to.into())?,
        (Int2 | Int4 | Int8 | Oid, Reg(_)) | (Reg(_), Oid) => Implicit,
        (Text | Varchar | Name, Reg(crate::Named::Relation)) => Implicit,
        (Reg(_), Int4 | Int8) => Assignment,
        (_, Int2Vector) => return None,
        (Int2 | Int4 | Int8, Oid)
        | (Date | Timestamp, Timestamp | Timestamptz)
        | (Time, Interval) => Implicit,
        (Text | Varchar | Bpchar, Text | Varchar | Bpchar | Name) | (Name | Char, Text) => Implicit,
        (Oid, Int4 | Int8)
        | (Timestamp | Timestamptz, Date | Time | Timestamp)
        | (Interval, Time) => Assignment,
        (Json, Jsonb) | (Jsonb, Json) | (Text | Varchar | Bpchar, Char) => Assignment,
        (Int4, Bool)
        | (Bool, Int4)
        | (Jsonb, Bool | Int2 | Int4 | Int8 | Float4 | Float8 | Numeric) => Explicit,
        _ if to.is_string() => Assignment,
        _ if from.is_string() => Explicit,
        _ => return None,
    })
}

/// Whether every value of `from` is already that value of `to`.
pub fn is_identity(from: Type, to: Type) -> bool {
    use Type::*;
    match (from, to) {
        (Array(from), Array(to)) => is_identity(from.into(), to.into()),
        (Oid, Reg(_)) | (Reg(_), Oid | Int8) => true,
        (Int2, Int4) | (Int2 | Int4 | Oid, Int8) | (Float4, Float8) | (Jsonb, Json) => true,
        (Timestamp, Timestamptz) | (Timestamptz, Timestamp) => true,
        (Unknown | Text | Varchar | Name | Char | Json | Jsonb, Text | Varchar) => true,
        _ => from == to,
    }
}

/// Whether it can make a value far longer than the one that it is given.
pub fn pads_much(to: Type, modifier: i32) -> bool {
    const MUCH: i32 = 1024;
    to.element().unwrap_or(to) == Type::Bpchar && modifier > MUCH + MODIFIER_BIAS
}

pub fn is_total(from: Type, to: Type, modifier: i32, explicit: bool) -> bool {
    let always_fits = modifier < 0 || (explicit && to.is_string() && !pads_much(to, modifier));
    let always_converts = is_identity(from, to)
        // Printing an array escapes its elements, so doing it again and again doubles their size.
        || (to.is_string() && from.element().is_none())
        || (from.is_integer() && (to == Type::Numeric || to.is_float()))
        || matches!((from, to), (Type::Bool, Type::Int4) | (Type::Int4, Type::Bool))
        || matches!((from, to), (Type::Timestamp | Type::Timestamptz, Type::Date | Type::Time));
    always_fits && always_converts
}

pub fn apply(
    value: Value,
    from: Type,
    to: Type,
    modifier: i32,
    explicit: bool,
) -> SqlResult<Value> {
    let value = if is_identity(from, to) { value } else { convert(&value, from, to)? };
    constrain(value, modifier, explicit)
}

/// Fits a value to a column's modifier, as storing it does.
pub fn fit(value: Value, ty: Type, modifier: i32) -> SqlResult<Value> {
    apply(value, ty, ty, modifier, false)
}

/// An integer of type `ty`; `None` stands for one that overflowed already.
#[inline]
pub fn integer(value: Option<i64>, ty: Type) -> SqlResult<Value> {
    let fits = |value: &i64| match ty {
        Type::Int2 => i16::try_from(*value).is_ok(),
        Type::Int4 => i32::try_from(*value).is_ok(),
        Type::Oid => u32::try_from(*value).is_ok(),
        _ => true,
    };
    value.filter(fits).map(Value::Int).ok_or_else(|| SqlError::out_of_range(ty))
}

/// `value` rounded to `ty`, unless it is infinite or zero only for lack of range.
pub fn float(value: f64, ty: Type, may_be_infinite: bool, may_be_zero: bool) -> SqlResult<Value> {
    let value = match ty {
        // What narrowing leaves of a NaN's bits depends on the processor.
        _ if value.is_nan() => NAN.copysign(value),
        Type::Float4 => f64::from(value as f32),
        _ => value,
    };
    let problem = match value {
        _ if value.is_infinite() && !may_be_infinite => "overflow",
        0.0 if !may_be_zero => "underflow",
        _ => return Ok(Value::float(value)),
    };
    Err(SqlError::new(
        SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
        format!("value out of range: {problem}"),
    ))
}

fn map_elements(elements: &[Value], f: impl Fn(&Value) -> SqlResult<Value>) -> SqlResult<Value> {
    Value::try_array(elements.iter().map(f))
}

fn convert(value: &Value, from: Type, to: Type) -> SqlResult<Value> {
    Ok(match (value, to) {
        (Value::Null, _) => Value::Null,
        (Value::Array(elements), Type::Array(to)) => map_elements(elements, |element| {
            convert(element, from.element().unwrap_or(from), to.into())
        })?,
        (Value::Padded(text), _) if to.is_string() => wire::parse(text.trim_end_matches(' '), to)?,
        (Value::Text(text), _) if from == Type::Jsonb && !to.is_string() => from_jsonb(text, to)?,
        (Value::Text(text) | Value::Padded(text), _) => wire::parse(text, to)?,
        (Value::Bytes(bytes), Type::Text | Type::Varchar | Type::Bpchar) if from == Type::Inet => {
            wire::parse(&Inet::held(bytes).map(Inet::with_prefix).unwrap_or_default(), to)?
        }
        (Value::Bool(value), Type::Int4) => Value::Int((*value).into()),
        (Value::Bool(value), Type::Text | Type::Varchar | Type::Bpchar) => {
            wire::parse(&value.to_string(), to)?
        }
        (Value::Int(value), _) if !to.is_string() => from_int(*value, from, to)?,
        (Value::Float(value), _) if !to.is_string() => from_float(value.0, from, to)?,
        (Value::Numeric(value), _) if to.is_integer() && value.is_nan() => {
            return Err(SqlError::new(
                SqlState::NOT_SUPPORTED,
                format!("cannot convert NaN to {to}"),
            ));
        }
        (Value::Numeric(value), _) if to.is_integer() => integer(value.to_int(), to)?,
        (Value::Date(date), Type::Timestamp | Type::Timestamptz) => {
            Value::Timestamp(datetime::date_to_timestamp(*date)?)
        }
        (Value::Timestamp(at), Type::Date) => Value::Date(datetime::timestamp_to_date(*at)),
        (Value::Timestamp(at), Type::Time) if datetime::is_infinite(*at) => Value::Null,
        (Value::Timestamp(at), Type::Time) => Value::Time(at.rem_euclid(DAY)),
        (Value::Interval(it), Type::Time) => Value::Time(check_room(it.micros)?.rem_euclid(DAY)),
        (&Value::Time(micros), Type::Interval) => {
            Value::Interval(Interval { micros, ..Interval::default() })
        }
        _ => wire::parse(&wire::to_text(value, from).unwrap_or_default(), to)?,
    })
}

fn from_int(value: i64, from: Type, to: Type) -> SqlResult<Value> {
    Ok(match (from, to) {
        (_, Type::Bool) => Value::Bool(value != 0),
        (_, Type::Numeric) => Value::Numeric(value.into()),
        (_, Type::Float4) => Value::float((value as f32).into()),
        (_, Type::Float8) => Value::float(value as f64),
        (Type::Int2 | Type::Int4, Type::Oid) => Value::Int((value as u32).into()),
        (Type::Oid, Type::Int4) => Value::Int((value as i32).into()),
        _ => integer(Some(value), to)?,
    })
}

fn from_float(value: f64, from: Type, to: Type) -> SqlResult<Value> {
    if to.is_float() {
        return float(value, to, value.is_infinite(), value == 0.0);
    }
    if to.is_integer() {
        let rounded = value.round_ties_even();
        return integer(
            (i64::MIN as f64..i64::MAX as f64).contains(&rounded).then_some(rounded as i64),
            to,
        );
    }
    // Only the digits that the type is sure of are kept.
    let decimals = if from == Type::Float4 { 5 } else { 14 };
    let text = format!("{value:.decimals$e}");
    let (mantissa, exponent) = text.split_once('e').unwrap_or((&text, ""));
    let text = if value.is_finite() {
        format!("{}e{exponent}", mantissa.trim_end_matches('0'))
    } else {
        text
    };
    text.parse::<Numeric>().map(Value::Numeric)
}

fn from_jsonb(text: &str, to: Type) -> SqlResult<Value> {
    match Json::read(text)? {
        Json::Word(word @ ("true" | "false")) if to == Type::Bool => wire::parse(word, to),
        Json::Number(number) if to != Type::Bool => {
            convert(&Value::Numeric(number.parse()?), Type::Numeric, to)
        }
        other => Err(SqlError::invalid_parameter(format!(
            "cannot cast jsonb {} to type {to}",
            other.kind()
        ))),
    }
}

fn constrain(value: Value, modifier: i32, explicit: bool) -> SqlResult<Value> {
    let length = (modifier - MODIFIER_BIAS).max(0) as usize;
    let cut = |text, ty: Type| {
        truncate(text, length, explicit).ok_or_else(|| {
            let message = format!("value too long for type {}", ty.with_modifier(modifier));
            SqlError::new(SqlState::STRING_DATA_RIGHT_TRUNCATION, message)
        })
    };
    Ok(match &value {
        _ if modifier < 0 => value,
        Value::Text(text) if text.len() > length => cut(text, Type::Varchar)?.into(),
        Value::Padded(text) => {
            let text = cut(text, Type::Bpchar)?;
            Value::Padded([text, &" ".repeat(length - text.chars().count())].concat().into())
        }
        Value::Numeric(number) => Value::Numeric(number.fit(modifier)?),
        Value::Time(micros) => Value::Time(datetime::round_micros(*micros, modifier)),
        Value::Timestamp(at) if !Rules::V7.hold() => {
            Value::Timestamp(datetime::round_micros(*at, modifier))
        }
        Value::Timestamp(at) if !datetime::is_infinite(*at) => {
            Value::Timestamp(datetime::timestamp(0, datetime::round_micros(*at, modifier))?)
        }
        Value::Interval(interval) => Value::Interval(Interval {
            micros: datetime::round_micros(check_room(interval.micros)?, modifier & 0xffff),
            ..*interval
        }),
        Value::Array(elements) => {
            map_elements(elements, |element| constrain(element.clone(), modifier, explicit))?
        }
        _ => value,
    })
}

/// The first `length` characters. Only an explicit cast may drop more than spaces.
fn truncate(text: &str, length: usize, explicit: bool) -> Option<&str> {
    let (kept, dropped) =
        text.split_at(text.char_indices().nth(length).map_or(text.len(), |(at, _)| at));
    (explicit || dropped.bytes().all(|byte| byte == b' ')).then_some(kept)
}
