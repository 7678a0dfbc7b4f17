//! The binary format.

use bigdecimal::RoundingMode;
use bytes::Buf;

use super::{Buffer, Format};
use crate::enumeration::label_of;
use crate::inet::Inet;
use crate::value::DAY;
use crate::{Interval, Numeric, SqlError, SqlResult, SqlState, Type, Value, datetime};

const JSONB_VERSION: u8 = 1;
const NUMERIC_NEGATIVE: u16 = 0x4000;
const NUMERIC_MOST_SCALE: u16 = 0x3fff;
const NUMERIC_NAN: u16 = 0xc000;
const NUMERIC_INFINITIES: [u16; 2] = [0xd000, 0xf000];

/// Null writes nothing.
#[inline]
pub fn write(out: &mut impl Buffer, value: &Value, ty: Type) {
    match (value, ty) {
        (Value::Null, _) => {}
        (Value::Bool(value), _) => out.put_u8((*value).into()),
        (Value::Int(value), Type::Int2) => out.put_i16(*value as i16),
        (Value::Int(value), Type::Int4 | Type::Oid) => out.put_i32(*value as i32),
        (Value::Int(value) | Value::Time(value) | Value::Timestamp(value), _) => {
            out.put_i64(*value)
        }
        (Value::Float(value), Type::Float4) => out.put_f32(value.0 as f32),
        (Value::Float(value), _) => out.put_f64(value.0),
        (Value::Numeric(value), _) => write_numeric(out, value),
        (Value::Text(text), Type::Char) => out.put_u8(text.bytes().next().unwrap_or(0)),
        (Value::Text(text) | Value::Padded(text), _) => {
            if ty == Type::Jsonb {
                out.put_u8(JSONB_VERSION);
            }
            out.put_slice(text.as_bytes());
        }
        (Value::Bytes(bytes), Type::Inet) => {
            out.put_slice(&Inet::held(bytes).map(Inet::to_binary).unwrap_or_default());
        }
        (Value::Bytes(bytes), Type::Enum(_)) => out.put_slice(label_of(bytes)),
        (Value::Bytes(bytes), _) => out.put_slice(bytes),
        (Value::Date(date), _) => out.put_i32(*date),
        (Value::Interval(interval), _) => {
            out.put_i64(interval.micros);
            out.put_i32(interval.days);
            out.put_i32(interval.months);
        }
        (Value::Uuid(bytes), _) => out.put_slice(bytes),
        (Value::Failed(_), _) => unreachable!("no expression gives it"),
        (Value::Array(numbers), Type::Int2Vector) => write_array(out, numbers, Type::Int2),
        (Value::Array(elements), _) => write_array(out, elements, ty.element().unwrap_or(ty)),
    }
}

/// Digits in base 10,000, aligned at the point.
fn write_numeric(out: &mut impl Buffer, value: &Numeric) {
    let mut digits = Vec::new();
    if !value.is_zero() && !value.is_nan() {
        let (significant, exponent) = value.scientific();
        digits.resize((-exponent).rem_euclid(4) as usize, b'0');
        digits.extend_from_slice(significant.as_bytes());
        digits.resize(digits.len().next_multiple_of(4), b'0');
    }
    out.put_u16((digits.len() / 4) as u16);
    out.put_i16(value.leading_group().0 as i16);
    let sign = if value.is_negative() { NUMERIC_NEGATIVE } else { 0 };
    out.put_u16(if value.is_nan() { NUMERIC_NAN } else { sign });
    out.put_u16(value.scale() as u16);
    for group in digits.chunks(4) {
        out.put_u16(group.iter().fold(0, |high, digit| high * 10 + u16::from(digit - b'0')));
    }
}

fn write_array(out: &mut impl Buffer, elements: &[Value], ty: Type) {
    out.put_u32((!elements.is_empty()).into());
    out.put_u32(elements.iter().any(Value::is_null).into());
    out.put_u32(ty.oid());
    if !elements.is_empty() {
        out.put_u32(elements.len() as u32);
        out.put_u32(1);
    }
    elements.iter().for_each(|element| super::write_field(out, element, ty, Format::Binary));
}

#[cold]
fn malformed(ty: Type) -> SqlError {
    SqlError::new(
        SqlState::INVALID_BINARY_REPRESENTATION,
        format!("incorrect binary data format for type {ty}"),
    )
}

fn exact<const N: usize>(bytes: &[u8], ty: Type) -> SqlResult<[u8; N]> {
    bytes.try_into().map_err(|_| malformed(ty))
}

#[inline]
pub fn read(bytes: &[u8], ty: Type) -> SqlResult<Value> {
    Ok(match ty {
        Type::Bool => Value::Bool(exact(bytes, ty)? != [0]),
        Type::Int2 => Value::Int(i16::from_be_bytes(exact(bytes, ty)?).into()),
        Type::Int4 => Value::Int(i32::from_be_bytes(exact(bytes, ty)?).into()),
        Type::Int8 => Value::Int(i64::from_be_bytes(exact(bytes, ty)?)),
        Type::Oid => Value::Int(u32::from_be_bytes(exact(bytes, ty)?).into()),
        Type::Float4 => Value::float(f32::from_be_bytes(exact(bytes, ty)?).into()),
        Type::Float8 => Value::float(f64::from_be_bytes(exact(bytes, ty)?)),
        Type::Numeric => Value::Numeric(read_numeric(bytes)?),
        Type::Bytea => Value::Bytes(bytes.into()),
        Type::Inet => Inet::from_binary(bytes).ok_or_else(|| malformed(ty))?.to_value(),
        Type::Uuid => Value::Uuid(exact(bytes, ty)?),
        Type::Date => match i32::from_be_bytes(exact(bytes, ty)?) {
            date if datetime::is_infinite_date(date) => Value::Date(date),
            date => Value::Date(datetime::date(date.into())?),
        },
        Type::Time => match i64::from_be_bytes(exact(bytes, ty)?) {
            micros @ 0..=DAY => Value::Time(micros),
            _ => return Err(SqlError::out_of_range(ty)),
        },
        Type::Timestamp | Type::Timestamptz => match i64::from_be_bytes(exact(bytes, ty)?) {
            at if datetime::is_infinite(at) => Value::Timestamp(at),
            at => Value::Timestamp(datetime::timestamp(0, at)?),
        },
        Type::Interval => {
            let mut bytes = &exact::<16>(bytes, ty)?[..];
            Value::Interval(crate::accidents::check_finite(Interval {
                micros: bytes.get_i64(),
                days: bytes.get_i32(),
                months: bytes.get_i32(),
            })?)
        }
        Type::Char if exact(bytes, ty)? == [0] => "".into(),
        Type::Jsonb => super::parse(
            super::utf8(bytes.strip_prefix(&[JSONB_VERSION]).ok_or_else(|| malformed(ty))?)?,
            ty,
        )?,
        Type::Array(element) => {
            crate::meter::evaluation(|| read_array(bytes, element.into(), element.into()))?
        }
        _ => super::parse(super::utf8(bytes)?, ty)?,
    })
}

fn read_numeric(mut bytes: &[u8]) -> SqlResult<Numeric> {
    crate::meter::spend(0)?;
    if bytes.len() < 8 {
        return Err(malformed(Type::Numeric));
    }
    let (count, weight, sign, scale) =
        (bytes.get_u16(), bytes.get_i16(), bytes.get_u16(), bytes.get_u16());
    let sign = match sign {
        _ if scale > NUMERIC_MOST_SCALE => return Err(malformed(Type::Numeric)),
        0 => "",
        NUMERIC_NEGATIVE => "-",
        NUMERIC_NAN if (count, weight, bytes.len()) == (0, 0, 0) => return "NaN".parse(),
        // PostgreSQL 13 takes some of those for zero.
        NUMERIC_NAN => return Err(SqlError::unsupported("a NaN with digits or a weight")),
        _ if NUMERIC_INFINITIES.contains(&sign) => return "Infinity".parse(),
        _ => return Err(malformed(Type::Numeric)),
    };
    let digits: String =
        bytes.chunks_exact(2).map(|mut group| format!("{:04}", group.get_u16())).collect();
    if bytes.len() != 2 * usize::from(count) || digits.len() != 4 * usize::from(count) {
        return Err(malformed(Type::Numeric));
    }
    let number: Numeric =
        format!("{sign}0.{}e{}", digits.trim_end_matches('0'), 4 * (i32::from(weight) + 1))
            .parse()?;
    number.round(scale.into(), RoundingMode::Down)
}

/// Its elements must be of type `ty`, and are read as `read_as`.
pub fn read_array(mut bytes: &[u8], ty: Type, read_as: Type) -> SqlResult<Value> {
    let word = |bytes: &mut &[u8]| bytes.try_get_i32().map_err(|_| malformed(ty));
    let (dimensions, has_nulls, oid) = (word(&mut bytes)?, word(&mut bytes)?, word(&mut bytes)?);
    if !matches!(has_nulls, 0 | 1) {
        return Err(malformed(ty));
    }
    if oid as u32 != ty.oid() {
        let message = format!(
            "binary data has array element type {oid} instead of expected {} ({ty})",
            ty.oid()
        );
        return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
    }
    let (count, lower_bound) = match dimensions {
        0 => (0, 1),
        1 => (word(&mut bytes)?, word(&mut bytes)?),
        _ => return Err(super::nested_array()),
    };
    if count < 0 || count > 0 && lower_bound != 1 {
        return Err(super::array_bounds());
    }
    let array = Value::try_array((0..count).map(|_| match word(&mut bytes)? {
        -1 => Ok(Value::Null),
        length => read(bytes.split_off(..length as usize).ok_or_else(|| malformed(ty))?, read_as),
    }))?;
    if bytes.is_empty() { Ok(array) } else { Err(malformed(ty)) }
}
