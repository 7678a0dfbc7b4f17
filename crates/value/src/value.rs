//! Values and their two orders.
//!
//! `Eq`, `Hash` and `Ord` are structural: they tell `1.0` from `1.00`, which print differently.
//! [`Value::sql_cmp`] is SQL's order, in which those are equal.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Numeric, Rules, SqlError, SqlResult, meter};

/// A value does not know its exact type: all integer widths are `Int`, most strings are `Text`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    #[default]
    Null,
    Bool(bool),
    Int(i64),
    /// A `real` is widened, which is exact.
    Float(Float),
    Numeric(Numeric),
    /// Also `json`, as it was written, and `jsonb`, in its normal form.
    Text(Arc<str>),
    /// `char(n)`, whose trailing spaces print but do not compare.
    Padded(Arc<str>),
    Bytes(Arc<[u8]>),
    /// Days since 2000-01-01. The extremes are the infinities.
    Date(i32),
    /// Microseconds since midnight.
    Time(i64),
    /// Microseconds since 2000-01-01 UTC, with or without time zone. The extremes are the infinities.
    Timestamp(i64),
    Interval(Interval),
    Uuid([u8; 16]),
    Array(Arc<[Value]>),
    /// Stands for a subquery's answer within one uncached evaluation. An expression that reads it
    /// fails with this error, so it is never a result, and is never stored or sent.
    #[serde(skip)]
    Failed(Arc<SqlError>),
}

const _: () = assert!(size_of::<Value>() <= 24);

pub type Row = Vec<Value>;

/// Microseconds from 1970 to 2000.
pub(crate) const UNIX_TO_POSTGRES: i64 = 946_684_800_000_000;
pub(crate) const DAY: i64 = 86_400_000_000;
/// Rust does not promise the bits of `f64::NAN`.
pub(crate) const NAN: f64 = f64::from_bits(0x7ff8 << 48);

impl Value {
    pub fn text(text: impl AsRef<str>) -> Value {
        Value::Text(text.as_ref().into())
    }

    pub fn float(float: f64) -> Value {
        Value::Float(Float(float))
    }

    pub fn array(elements: impl IntoIterator<Item = Value>) -> Value {
        Value::Array(elements.into_iter().collect())
    }

    /// The timestamp so many microseconds after 1970.
    pub fn from_unix_micros(micros: i64) -> Value {
        Value::Timestamp(micros.saturating_sub(UNIX_TO_POSTGRES))
    }

    /// The version 4 UUID made of these random bits.
    pub fn random_uuid(bits: u128) -> Value {
        let mut bytes = bits.to_be_bytes();
        bytes[6] = bytes[6] & 0x0f | 0x40;
        bytes[8] = bytes[8] & 0x3f | 0x80;
        Value::Uuid(bytes)
    }

    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    pub fn as_bool(&self) -> Option<bool> {
        if let Value::Bool(value) = self { Some(*value) } else { None }
    }

    pub fn as_int(&self) -> Option<i64> {
        if let Value::Int(value) = self { Some(*value) } else { None }
    }

    pub fn as_str(&self) -> Option<&str> {
        if let Value::Text(text) | Value::Padded(text) = self { Some(text) } else { None }
    }

    pub fn as_array(&self) -> Option<&[Value]> {
        if let Value::Array(elements) = self { Some(elements) } else { None }
    }

    /// The bytes that it keeps alive beyond its own, counted as if nothing shared them.
    pub fn heap_size(&self) -> usize {
        const COUNTS: usize = 2 * size_of::<usize>();
        match self {
            Value::Text(text) | Value::Padded(text) => COUNTS + text.len(),
            Value::Bytes(bytes) => COUNTS + bytes.len(),
            Value::Numeric(numeric) => COUNTS + numeric.heap_size(),
            Value::Failed(error) => COUNTS + size_of::<SqlError>() + error.message.len(),
            Value::Array(elements) => {
                COUNTS + elements.iter().map(|e| size_of::<Value>() + e.heap_size()).sum::<usize>()
            }
            _ => 0,
        }
    }

    /// What limits and the [`meter`](crate::meter) take for its size in bytes. It is the same on
    /// every machine, and more than its memory for a long number, which is slow to read and print.
    #[inline]
    pub fn weight(&self) -> usize {
        match self {
            Value::Text(text) | Value::Padded(text) => text.len(),
            Value::Bytes(bytes) => bytes.len(),
            Value::Numeric(numeric) => numeric.weight(),
            Value::Array(elements) => elements.iter().map(Value::weight_as_element).sum(),
            _ => 0,
        }
    }

    pub(crate) fn weight_as_element(&self) -> usize {
        24 + self.weight()
    }

    /// An array that fails as soon as it weighs too much.
    pub fn try_array(elements: impl Iterator<Item = SqlResult<Value>>) -> SqlResult<Value> {
        let (mut array, mut weight) = (Vec::new(), 0);
        for element in elements {
            let element = element?;
            weight += element.weight_as_element();
            meter::check_size(weight)?;
            meter::spend(32)?;
            array.push(element);
        }
        Ok(Value::Array(array.into()))
    }

    /// The order of `ORDER BY`, for two values of one type. Nulls are equal, and last.
    ///
    /// It counts on the [`meter`] what it does beyond a pass over the shorter of them.
    #[inline]
    pub fn sql_cmp(&self, other: &Value) -> Ordering {
        match (self, other) {
            (Value::Int(a), Value::Int(b)) => a.cmp(b),
            (Value::Null, _) | (_, Value::Null) => self.is_null().cmp(&other.is_null()),
            (Value::Float(a), Value::Float(b)) => a.canonical().total_cmp(&b.canonical()),
            (Value::Numeric(a), Value::Numeric(b)) => a.sql_cmp(b),
            (Value::Padded(a), Value::Padded(b)) => {
                let (bare_a, bare_b) = (a.trim_end_matches(' '), b.trim_end_matches(' '));
                Rules::V7.count((a.len() - bare_a.len() + b.len() - bare_b.len()) as u64);
                bare_a.cmp(bare_b)
            }
            (Value::Interval(a), Value::Interval(b)) => a.length().cmp(&b.length()),
            (Value::Array(a), Value::Array(b)) => cmp_elements(a, b),
            _ => self.cmp(other),
        }
    }
}

fn cmp_elements(a: &[Value], b: &[Value]) -> Ordering {
    let first_difference = a.iter().zip(b).map(|(a, b)| a.sql_cmp(b)).find(|order| order.is_ne());
    first_difference.unwrap_or(a.len().cmp(&b.len()))
}

impl From<bool> for Value {
    fn from(value: bool) -> Value {
        Value::Bool(value)
    }
}

impl From<i64> for Value {
    fn from(value: i64) -> Value {
        Value::Int(value)
    }
}

impl From<&str> for Value {
    fn from(value: &str) -> Value {
        Value::text(value)
    }
}

impl From<String> for Value {
    fn from(value: String) -> Value {
        Value::text(value)
    }
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Value {
        value.map_or(Value::Null, Into::into)
    }
}

/// A float that is equal only to the same bits.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Float(pub f64);

impl Float {
    /// SQL has one zero and one NaN, which sorts last.
    pub(crate) fn canonical(self) -> f64 {
        if self.0.is_nan() { NAN } else { self.0 + 0.0 }
    }
}

impl Ord for Float {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.total_cmp(&other.0)
    }
}

impl PartialOrd for Float {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Float {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Float {}

impl Hash for Float {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.to_bits().hash(state);
    }
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    /// In microseconds, with months of 30 days: what comparisons go by.
    pub(crate) fn length(self) -> i128 {
        let days = i128::from(self.months) * 30 + i128::from(self.days);
        days * i128::from(DAY) + i128::from(self.micros)
    }
}

/// The default is ascending with nulls last, as in SQL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Direction {
    pub descending: bool,
    pub nulls_first: bool,
}

impl Direction {
    pub const ASCENDING: Self = Self { descending: false, nulls_first: false };
    pub const DESCENDING: Self = Self { descending: true, nulls_first: true };

    /// Exactly the opposite order.
    pub fn reversed(self) -> Self {
        Self { descending: !self.descending, nulls_first: !self.nulls_first }
    }

    pub fn compare(self, a: &Value, b: &Value) -> Ordering {
        let reverse = if a.is_null() || b.is_null() { self.nulls_first } else { self.descending };
        if reverse { b.sql_cmp(a) } else { a.sql_cmp(b) }
    }
}
