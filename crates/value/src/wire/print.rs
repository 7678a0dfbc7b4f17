//! The text format, outward.

use std::fmt::{Display, LowerExp};
use std::str::FromStr;

use super::Buffer;
use crate::datetime::text as datetime;
use crate::enumeration::label_of;
use crate::inet::Inet;
use crate::{Rules, Type, Value, meter};

/// Null writes nothing.
#[inline]
pub fn write(out: &mut impl Buffer, value: &Value, ty: Type) {
    match value {
        Value::Null => {}
        Value::Bool(value) => out.put_u8(if *value { b't' } else { b'f' }),
        Value::Int(value) => out.put_slice(itoa::Buffer::new().format(*value).as_bytes()),
        Value::Float(value) => out.put_slice(float(value.0, ty).as_bytes()),
        Value::Numeric(value) => out.put_slice(value.to_string().as_bytes()),
        Value::Text(text) | Value::Padded(text) => out.put_slice(text.as_bytes()),
        Value::Bytes(bytes) if ty == Type::Inet => {
            out.put_slice(Inet::held(bytes).map(Inet::printed).unwrap_or_default().as_bytes());
        }
        Value::Bytes(bytes) if matches!(ty, Type::Enum(_)) => out.put_slice(label_of(bytes)),
        Value::Bytes(bytes) => {
            out.put_slice(b"\\x");
            write_hex(out, bytes);
        }
        Value::Date(date) => datetime::write_date(out, *date),
        Value::Time(micros) => datetime::write_time(out, micros.unsigned_abs()),
        Value::Timestamp(at) => {
            datetime::write_timestamp(out, *at, (ty == Type::Timestamptz).then_some(0))
        }
        Value::Interval(interval) => datetime::write_interval(out, *interval),
        Value::Failed(_) => unreachable!("no expression gives it"),
        Value::Uuid(bytes) => {
            write_hex(out, &bytes[..4]);
            for group in [4..6, 6..8, 8..10, 10..16] {
                out.put_u8(b'-');
                write_hex(out, &bytes[group]);
            }
        }
        Value::Array(numbers) if ty == Type::Int2Vector => {
            let numbers = numbers.iter().filter_map(|number| super::to_text(number, Type::Int2));
            out.put_slice(numbers.collect::<Vec<_>>().join(" ").as_bytes())
        }
        Value::Array(elements) => {
            out.put_slice(array(elements, ty.element().unwrap_or(ty)).as_bytes())
        }
    }
}

fn write_hex(out: &mut impl Buffer, bytes: &[u8]) {
    let start = out.len();
    out.put_bytes(0, 2 * bytes.len());
    hex::encode_to_slice(bytes, &mut out[start..]).expect("there are two digits for each byte");
}

/// The fewest digits that read back exactly, with an exponent where C's `%g` would use one.
fn float(value: f64, ty: Type) -> String {
    if !value.is_finite() {
        return if value.is_nan() {
            "NaN"
        } else if value > 0.0 {
            "Infinity"
        } else {
            "-Infinity"
        }
        .into();
    }
    let single = value as f32;
    match ty {
        Type::Float4 if single.abs() >= 16_777_216.0 => {
            large(single, [single.next_down(), single.next_up()], 6)
        }
        Type::Float4 => finite(single, 6),
        _ if value.abs() >= 9_007_199_254_740_992.0 => {
            large(value, [value.next_down(), value.next_up()], 15)
        }
        _ => finite(value, 15),
    }
}

/// Once floats are more than 1 apart, the fewest digits may be just halfway to one of the value's
/// `neighbours`. Such digits do read back, but PostgreSQL prints more.
fn large<F>(value: F, neighbours: [F; 2], sure: i32) -> String
where
    F: Display + LowerExp + FromStr + PartialEq + Copy + Into<f64>,
{
    // Beyond this, a halfway point has far more digits than a float is printed with.
    const LARGEST: f64 = 1e41;
    const STEPS: u64 = 1000;
    let shortest = finite(value, sure);
    // All are whole numbers, and far nearer to each other than 2^128. So their low bits decide.
    let low_bits = |float: F| (float.into().abs() % u128::MAX as f64) as u128;
    let is_halfway = |text: &str| {
        let mirrored = low_bits_of(text).wrapping_mul(2).wrapping_sub(low_bits(value));
        neighbours.map(low_bits).contains(&mirrored)
    };
    if value.into().abs() > LARGEST || !Rules::V7.hold() || !is_halfway(&shortest) {
        return shortest;
    }
    meter::count(STEPS);
    // Of those with no more than `sure` digits, only the shortest reads back.
    let mut longer = (sure as usize..17).map(|decimals| format!("{value:.decimals$e}"));
    let found = longer.find(|text| text.parse().ok() == Some(value) && !is_halfway(text));
    let parts = found.as_ref().and_then(|text| text.split_once('e'));
    parts.map_or(shortest, |(mantissa, exponent)| format!("{mantissa}e+{exponent:0>2}"))
}

/// The magnitude of a whole number such as `-1.5e+20`, modulo 2^128.
fn low_bits_of(text: &str) -> u128 {
    let (mantissa, exponent) = text.split_once('e').unwrap_or_default();
    let digits = mantissa.chars().filter_map(|letter| letter.to_digit(10));
    let (units, count) =
        digits.fold((0, 0), |(units, count), digit| (units * 10 + u128::from(digit), count + 1));
    let zeros = (exponent.parse::<u32>().unwrap_or(0) + 1).saturating_sub(count);
    10_u128.wrapping_pow(zeros).wrapping_mul(units)
}

/// `sure` is how many digits the type always keeps.
fn finite<F: Display + LowerExp + FromStr + PartialEq>(value: F, sure: i32) -> String {
    let shortest = format!("{value:e}");
    let (mantissa, exponent) = shortest.split_once('e').expect("the format has an exponent");
    let exponent: i32 = exponent.parse().expect("an exponent is a number");
    let decimals = mantissa.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let plain = (-4..sure).contains(&exponent);
    // Of two candidates that are equally near, Rust's shortest form takes the larger and PostgreSQL
    // the even one, as formatting to a given precision does.
    if decimals as i32 >= sure {
        let even = if plain {
            format!("{value:.*}", (decimals as i32 - exponent) as usize)
        } else {
            format!("{}e{exponent:+03}", &format!("{value:.decimals$e}")[..mantissa.len()])
        };
        if even.parse().ok().as_ref() == Some(&value) {
            return even;
        }
    }
    if plain { value.to_string() } else { format!("{mantissa}e{exponent:+03}") }
}

fn array(elements: &[Value], ty: Type) -> String {
    let special = |c: char| matches!(c, '{' | '}' | ',' | '"' | '\\' | ' ' | '\t'..='\r');
    let element = |element| match super::to_text(element, ty) {
        None => "NULL".to_owned(),
        Some(text)
            if text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(special) =>
        {
            format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
        }
        Some(text) => text,
    };
    format!("{{{}}}", elements.iter().map(element).collect::<Vec<_>>().join(","))
}
