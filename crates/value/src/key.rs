//! An encoding whose bytes sort as SQL sorts the values.
//!
//! Invariants:
//! - Values that are equal in SQL encode equally, so `1.0` and `1.00` decode alike.
//! - No value's encoding is a prefix of another's, so a tuple is a concatenation.
//! - The complement of an encoding is the encoding for [`Direction::reversed`].
//! - A value opens with a tag, below `0x80` if ascending. So it can be skipped or decoded without
//!   knowing its direction. No tag is `0x00` or `0xff`: a prefix followed by `0xff` is above every
//!   key that extends it.

use xxhash_rust::xxh3::xxh3_64;

use crate::row::Field;
use crate::value::DAY;
use crate::{Direction, Interval, Numeric, SqlError, SqlResult, Value};

const END: u8 = 0x00;
const ESCAPE: u8 = 0x01;

const NULL_LOW: u8 = 0x01;
const FALSE: u8 = 0x02;
const TRUE: u8 = 0x03;
/// The eight tags below `ZERO` and above `LAST_SMALL` give the length of a larger integer.
const FIRST_INT: u8 = ZERO - 8;
const ZERO: u8 = 0x10;
const LAST_SMALL: u8 = 0x4f;
const LAST_INT: u8 = LAST_SMALL + 8;
const FLOAT: u8 = 0x58;
const NUMERIC_NEGATIVE: u8 = 0x59;
const NUMERIC_ZERO: u8 = 0x5a;
const NUMERIC_POSITIVE: u8 = 0x5b;
const TEXT: u8 = 0x5c;
const PADDED: u8 = 0x5d;
const BYTES: u8 = 0x5e;
const DATE: u8 = 0x5f;
const TIME: u8 = 0x60;
const TIMESTAMP: u8 = 0x61;
const INTERVAL: u8 = 0x62;
const UUID: u8 = 0x63;
const ARRAY: u8 = 0x64;
const NULL_HIGH: u8 = 0x7e;

/// A numeric NaN is written with no digits, and an exponent that no number has.
const NAN_EXPONENT: i32 = i32::MAX;

/// Appends one value.
#[inline]
pub fn write(out: &mut Vec<u8>, value: &Value, direction: Direction) {
    let start = out.len();
    match value {
        Value::Null if direction.nulls_first != direction.descending => out.push(NULL_LOW),
        _ => write_ascending(out, value),
    }
    if direction.descending {
        complement(&mut out[start..]);
    }
}

/// [`write`] for a field of an encoded row, without allocating for the common types.
#[inline]
pub fn write_stored(out: &mut Vec<u8>, field: Field, direction: Direction) -> SqlResult<()> {
    let start = out.len();
    if let Some(number) = field.as_int() {
        write_int(out, number)
    } else if let Some(text) = field.as_text() {
        write_string(out, TEXT, text)
    } else {
        return field.to_value().map(|value| write(out, &value, direction));
    }
    if direction.descending {
        complement(&mut out[start..]);
    }
    Ok(())
}

/// Appends a tuple, ascending.
pub fn write_all<'a>(out: &mut Vec<u8>, values: impl IntoIterator<Item = &'a Value>) {
    values.into_iter().for_each(|value| write_ascending(out, value));
}

/// A tuple, ascending.
pub fn encode<'a>(values: impl IntoIterator<Item = &'a Value>) -> Vec<u8> {
    let mut out = Vec::with_capacity(16);
    write_all(&mut out, values);
    out
}

/// Reverses the direction of every value in `key`.
pub fn complement(key: &mut [u8]) {
    key.iter_mut().for_each(|byte| *byte = !*byte);
}

fn write_ascending(out: &mut Vec<u8>, value: &Value) {
    match value {
        Value::Null => out.push(NULL_HIGH),
        Value::Bool(value) => out.push(FALSE + u8::from(*value)),
        Value::Int(value) => write_int(out, *value),
        Value::Float(value) => {
            let bits = flip_negative(value.canonical().to_bits() as i64);
            write_fixed(out, FLOAT, &(bits ^ i64::MIN).to_be_bytes());
        }
        Value::Numeric(value) => write_numeric(out, value),
        Value::Text(text) => write_string(out, TEXT, text.as_bytes()),
        Value::Padded(text) => write_string(out, PADDED, text.trim_end_matches(' ').as_bytes()),
        Value::Bytes(bytes) => write_string(out, BYTES, bytes),
        Value::Date(days) => write_fixed(out, DATE, &(days ^ i32::MIN).to_be_bytes()),
        Value::Time(micros) => write_fixed(out, TIME, &(micros ^ i64::MIN).to_be_bytes()),
        Value::Timestamp(micros) => write_fixed(out, TIMESTAMP, &(micros ^ i64::MIN).to_be_bytes()),
        Value::Interval(value) => {
            write_fixed(out, INTERVAL, &(value.length() ^ i128::MIN).to_be_bytes())
        }
        Value::Uuid(bytes) => write_fixed(out, UUID, bytes),
        Value::Failed(_) => unreachable!("no expression gives it"),
        Value::Array(elements) => {
            out.push(ARRAY);
            write_all(out, elements.iter());
            out.push(END);
        }
    }
}

/// Makes the bits of a float sort as a signed integer, and back.
fn flip_negative(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

fn write_fixed(out: &mut Vec<u8>, tag: u8, bytes: &[u8]) {
    out.push(tag);
    out.extend_from_slice(bytes);
}

#[inline]
fn write_int(out: &mut Vec<u8>, value: i64) {
    if (0..=i64::from(LAST_SMALL - ZERO)).contains(&value) {
        return out.push(ZERO + value as u8);
    }
    let magnitude = if value < 0 { !value } else { value };
    let length = 8 - (magnitude | 1).leading_zeros() as u8 / 8;
    let tag = if value < 0 { ZERO - length } else { LAST_SMALL + length };
    write_fixed(out, tag, &value.to_be_bytes()[usize::from(8 - length)..]);
}

/// `END` ends a string, so the bytes 0 and 1 are written as `ESCAPE` and themselves plus one.
fn write_string(out: &mut Vec<u8>, tag: u8, mut bytes: &[u8]) {
    out.push(tag);
    while let Some(at) = bytes.iter().position(|byte| *byte <= ESCAPE) {
        out.extend_from_slice(&bytes[..at]);
        out.extend_from_slice(&[ESCAPE, bytes[at] + 1]);
        bytes = &bytes[at + 1..];
    }
    out.extend_from_slice(bytes);
    out.push(END);
}

/// The exponent and then the significant digits, all complemented if the number is negative.
fn write_numeric(out: &mut Vec<u8>, value: &Numeric) {
    if value.is_zero() {
        return out.push(NUMERIC_ZERO);
    }
    let (digits, exponent) =
        if value.is_nan() { (String::new(), NAN_EXPONENT) } else { value.scientific() };
    out.push(if value.is_negative() { NUMERIC_NEGATIVE } else { NUMERIC_POSITIVE });
    let start = out.len();
    out.extend_from_slice(&(exponent ^ i32::MIN).to_be_bytes());
    out.extend_from_slice(digits.as_bytes());
    out.push(END);
    if value.is_negative() {
        complement(&mut out[start..]);
    }
}

/// What to XOR a value's bytes with to get its ascending encoding.
fn mask_of(tag: u8) -> u8 {
    if tag < 0x80 { 0 } else { 0xff }
}

/// The length of the first value, or `None` if `key` does not start with one.
fn first_length(key: &[u8]) -> Option<usize> {
    let mask = mask_of(*key.first()?);
    let through = |from: usize, end: u8| {
        Some(from + key.get(from..)?.iter().position(|byte| byte ^ mask == end)? + 1)
    };
    let length = match key[0] ^ mask {
        NULL_LOW | NULL_HIGH | FALSE | TRUE | NUMERIC_ZERO | ZERO..=LAST_SMALL => 1,
        tag @ FIRST_INT..ZERO => 1 + usize::from(ZERO - tag),
        tag @ ZERO..=LAST_INT => 1 + usize::from(tag - LAST_SMALL),
        DATE => 5,
        FLOAT | TIME | TIMESTAMP => 9,
        INTERVAL | UUID => 17,
        NUMERIC_NEGATIVE => through(5, !END)?,
        NUMERIC_POSITIVE => through(5, END)?,
        TEXT | PADDED | BYTES => through(1, END)?,
        ARRAY => {
            let mut at = 1;
            while key.get(at)? ^ mask != END {
                if key[at] ^ mask == ARRAY || mask_of(key[at]) != mask {
                    return None;
                }
                at += first_length(&key[at..])?;
            }
            at + 1
        }
        _ => return None,
    };
    (length <= key.len()).then_some(length)
}

/// The encoding of the first value, and what follows it. `None` if `key` is empty or malformed.
pub fn split_first(key: &[u8]) -> Option<(&[u8], &[u8])> {
    Some(key.split_at(first_length(key)?))
}

/// What follows the first `count` values.
pub fn skip(key: &[u8], count: usize) -> Option<&[u8]> {
    (0..count).try_fold(key, |key, _| Some(split_first(key)?.1))
}

/// Takes one value off the front of `key`. It is equal in SQL to the one that was written.
pub fn read(key: &mut &[u8]) -> SqlResult<Value> {
    let (first, rest) = split_first(key).ok_or_else(|| SqlError::corrupt("key"))?;
    *key = rest;
    let value = if mask_of(first[0]) == 0 {
        read_ascending(first)
    } else {
        read_ascending(&flipped(first))
    };
    value.ok_or_else(|| SqlError::corrupt("key"))
}

/// Every value of a tuple.
pub fn decode(mut key: &[u8]) -> SqlResult<Vec<Value>> {
    let mut values = Vec::new();
    while !key.is_empty() {
        values.push(read(&mut key)?);
    }
    Ok(values)
}

fn flipped(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().map(|byte| !byte).collect()
}

fn read_ascending(encoded: &[u8]) -> Option<Value> {
    let (&tag, body) = encoded.split_first()?;
    let signed = || Some(i64::from_be_bytes(body.try_into().ok()?) ^ i64::MIN);
    let extend = |sign: i64| body.iter().fold(sign, |high, byte| high << 8 | i64::from(*byte));
    let string = || Some(String::from_utf8(unescape(body)?).ok()?.into());
    Some(match tag {
        NULL_LOW | NULL_HIGH => Value::Null,
        FALSE | TRUE => Value::Bool(tag == TRUE),
        FIRST_INT..ZERO => Value::Int(extend(-1)),
        ZERO..=LAST_SMALL => Value::Int(i64::from(tag - ZERO)),
        FLOAT => Value::float(f64::from_bits(flip_negative(signed()?) as u64)),
        NUMERIC_NEGATIVE => Value::Numeric(read_numeric(&flipped(body))?.negate()),
        NUMERIC_ZERO => Value::Numeric(0.into()),
        NUMERIC_POSITIVE => Value::Numeric(read_numeric(body)?),
        TEXT => Value::Text(string()?),
        PADDED => Value::Padded(string()?),
        BYTES => Value::Bytes(unescape(body)?.into()),
        DATE => Value::Date(i32::from_be_bytes(body.try_into().ok()?) ^ i32::MIN),
        TIME => Value::Time(signed()?),
        TIMESTAMP => Value::Timestamp(signed()?),
        INTERVAL => {
            Value::Interval(interval_of(i128::from_be_bytes(body.try_into().ok()?) ^ i128::MIN)?)
        }
        UUID => Value::Uuid(body.try_into().ok()?),
        ARRAY => Value::array(decode(body.split_last()?.1).ok()?),
        _ => Value::Int(extend(0)),
    })
}

fn unescape(terminated: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = terminated.split_last()?.1.iter();
    let mut out = Vec::with_capacity(terminated.len());
    while let Some(&byte) = bytes.next() {
        out.push(if byte == ESCAPE { bytes.next()?.checked_sub(1)? } else { byte });
    }
    Some(out)
}

fn read_numeric(body: &[u8]) -> Option<Numeric> {
    let (exponent, digits) = body.split_last()?.1.split_first_chunk()?;
    let exponent = i32::from_be_bytes(*exponent) ^ i32::MIN;
    if exponent == NAN_EXPONENT {
        return Some(Numeric::NAN);
    }
    format!("0.{}e{exponent}", std::str::from_utf8(digits).ok()?).parse().ok()
}

/// An interval of this length, in days and time where those suffice.
fn interval_of(length: i128) -> Option<Interval> {
    let day = i128::from(DAY);
    let clamp = |count: i128| count.clamp(i32::MIN.into(), i32::MAX.into());
    let all_days = length / day;
    let months = if clamp(all_days) == all_days { 0 } else { clamp(all_days / 30) };
    let days = clamp(all_days - months * 30);
    let micros = (length - (months * 30 + days) * day).try_into().ok()?;
    Some(Interval { months: months as i32, days: days as i32, micros })
}

/// The hash that places a value on a shard. It is part of the disk format.
pub fn shard_hash(value: &Value) -> u32 {
    hash_ascending(&encode([value]))
}

/// [`shard_hash`] of the first value of `key`, in any direction. An empty key has a hash too.
pub fn shard_hash_encoded(key: &[u8]) -> u32 {
    let first = split_first(key).map_or(key, |(first, _)| first);
    match *first {
        [tag] if tag ^ mask_of(tag) == NULL_LOW => hash_ascending(&[NULL_HIGH]),
        [tag, ..] if mask_of(tag) != 0 => hash_ascending(&flipped(first)),
        _ => hash_ascending(first),
    }
}

fn hash_ascending(encoded: &[u8]) -> u32 {
    (xxh3_64(encoded) >> 32) as u32
}
