//! The compact, self-describing encoding of stored rows.
//!
//! Invariants: a row is the concatenation of its fields with no header, so rows can be joined and
//! projected as bytes; and two rows have the same bytes exactly when they are structurally equal.

use smallvec::SmallVec;

use crate::{Interval, Row, SqlError, SqlResult, SqlState, Value};

/// The most that a row's values may [weigh](Value::weight) together.
pub const MAX_BYTES: usize = 64 << 20;

/// Returns a row's weight, unless that is too much to store or send. Values are shared, so a row
/// that is cheap to hold may be huge once it is encoded.
#[inline]
pub fn check_size<'a>(values: impl IntoIterator<Item = &'a Value>) -> SqlResult<usize> {
    values.into_iter().try_fold(0, |weight, value| {
        let weight = weight + value.weight();
        check_length(weight).map(|()| weight)
    })
}

/// Fails if a row of so many bytes is too large.
#[inline]
pub fn check_length(bytes: usize) -> SqlResult<()> {
    if bytes > MAX_BYTES {
        let message = format!("a row would be larger than {} MiB", MAX_BYTES >> 20);
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(())
}

const NULL: u8 = 0;
const FALSE: u8 = 1;
const TRUE: u8 = 2;
const FLOAT: u8 = 3;
const DATE: u8 = 4;
const TIME: u8 = 5;
const TIMESTAMP: u8 = 6;
const INTERVAL: u8 = 7;
const UUID: u8 = 8;
/// From here to `ARRAY` a four-byte length follows the tag.
const TEXT: u8 = 9;
const PADDED: u8 = 10;
const BYTES: u8 = 11;
const NUMERIC: u8 = 12;
const ARRAY: u8 = 13;
/// From here on the tag includes the length. Integers are zigzag, least significant byte first.
const INT: u8 = 16;
const LAST_INT: u8 = INT + 8;
const SHORT_NUMERIC: u8 = 32;
const SHORT_TEXT: u8 = 64;

/// Appends one field.
pub fn write(out: &mut impl Sink, value: &Value) {
    match value {
        Value::Null => out.put(&[NULL]),
        Value::Bool(value) => out.put(&[FALSE + u8::from(*value)]),
        Value::Int(value) => {
            let zigzag = (value << 1 ^ value >> 63) as u64;
            let length = 8 - zigzag.leading_zeros() as u8 / 8;
            write_fixed(out, INT + length, &zigzag.to_le_bytes()[..length.into()]);
        }
        Value::Float(value) => write_fixed(out, FLOAT, &value.0.to_le_bytes()),
        Value::Numeric(value) => match value.to_string().as_bytes() {
            text if text.len() < usize::from(SHORT_TEXT - SHORT_NUMERIC) => {
                write_fixed(out, SHORT_NUMERIC + text.len() as u8, text);
            }
            text => write_sized(out, NUMERIC, text),
        },
        Value::Text(text) if text.len() <= usize::from(u8::MAX - SHORT_TEXT) => {
            write_fixed(out, SHORT_TEXT + text.len() as u8, text.as_bytes());
        }
        Value::Text(text) => write_sized(out, TEXT, text.as_bytes()),
        Value::Padded(text) => write_sized(out, PADDED, text.as_bytes()),
        Value::Bytes(bytes) => write_sized(out, BYTES, bytes),
        Value::Date(days) => write_fixed(out, DATE, &days.to_le_bytes()),
        Value::Time(micros) => write_fixed(out, TIME, &micros.to_le_bytes()),
        Value::Timestamp(micros) => write_fixed(out, TIMESTAMP, &micros.to_le_bytes()),
        Value::Interval(Interval { months, days, micros }) => {
            write_fixed(out, INTERVAL, &months.to_le_bytes());
            out.put(&days.to_le_bytes());
            out.put(&micros.to_le_bytes());
        }
        Value::Uuid(bytes) => write_fixed(out, UUID, bytes),
        Value::Failed(_) => unreachable!("no expression gives it"),
        Value::Array(elements) => write_sized(out, ARRAY, &encode(elements.iter())),
    }
}

fn write_fixed(out: &mut impl Sink, tag: u8, bytes: &[u8]) {
    out.put(&[tag]);
    out.put(bytes);
}

fn write_sized(out: &mut impl Sink, tag: u8, bytes: &[u8]) {
    // Values weigh far less than this. If one ever did not, it would read as malformed.
    let length = u32::try_from(bytes.len()).unwrap_or(u32::MAX);
    write_fixed(out, tag, &length.to_le_bytes());
    out.put(bytes);
}

/// Appends a row.
pub fn write_all<'a>(out: &mut Vec<u8>, values: impl IntoIterator<Item = &'a Value>) {
    values.into_iter().for_each(|value| write(out, value));
}

pub fn encode<'a>(values: impl IntoIterator<Item = &'a Value>) -> Vec<u8> {
    let mut out = Vec::with_capacity(32);
    write_all(&mut out, values);
    out
}

/// A row that usually needs no allocation.
pub type Short = SmallVec<[u8; 16]>;

pub fn encode_short(values: &[Value]) -> Short {
    let mut out = Short::new();
    values.iter().for_each(|value| write(&mut out, value));
    out
}

/// What rows are appended to.
pub trait Sink {
    fn put(&mut self, bytes: &[u8]);
}

impl Sink for Vec<u8> {
    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

impl Sink for Short {
    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        self.extend(bytes.iter().copied());
    }
}

pub fn decode(row: &[u8]) -> SqlResult<Row> {
    let mut values = Vec::with_capacity(row.len().min(8));
    decode_into(row, &mut values)?;
    Ok(values)
}

/// Appends the row's values to `out`.
pub fn decode_into(row: &[u8], out: &mut Row) -> SqlResult<()> {
    for field in fields(row) {
        out.push(field?.to_value()?);
    }
    Ok(())
}

/// Like [`decode_into`], but a column that is not `wanted` is skipped, and null in `out`.
pub fn decode_selected(row: &[u8], wanted: impl Fn(usize) -> bool, out: &mut Row) -> SqlResult<()> {
    for (column, field) in fields(row).enumerate() {
        let field = field?;
        out.push(if wanted(column) { field.to_value()? } else { Value::Null });
    }
    Ok(())
}

/// One column, or `None` if the row is shorter.
pub fn column(row: &[u8], column: usize) -> SqlResult<Option<Value>> {
    let mut fields = fields(row);
    fields.by_ref().take(column).try_for_each(|field| field.map(drop))?;
    fields.next().map(|field| field?.to_value()).transpose()
}

/// The fields of a row, neither decoded nor copied. It ends after its first error.
#[inline]
pub fn fields(row: &[u8]) -> Fields<'_> {
    Fields(row)
}

#[derive(Clone, Debug)]
pub struct Fields<'a>(&'a [u8]);

impl<'a> Iterator for Fields<'a> {
    type Item = SqlResult<Field<'a>>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let row = std::mem::take(&mut self.0);
        let length = first_length(*row.first()?, row);
        let Some((field, rest)) = length.and_then(|length| row.split_at_checked(length)) else {
            return Some(Err(SqlError::corrupt("row")));
        };
        self.0 = rest;
        Some(Ok(Field(field)))
    }
}

#[inline]
fn first_length(tag: u8, row: &[u8]) -> Option<usize> {
    let body = match tag {
        SHORT_TEXT.. => tag - SHORT_TEXT,
        SHORT_NUMERIC.. => tag - SHORT_NUMERIC,
        INT..=LAST_INT => tag - INT,
        NULL | FALSE | TRUE => 0,
        DATE => 4,
        FLOAT | TIME | TIMESTAMP => 8,
        INTERVAL | UUID => 16,
        TEXT..=ARRAY => return Some(5 + u32::from_le_bytes(*row[1..].first_chunk()?) as usize),
        _ => return None,
    };
    Some(1 + usize::from(body))
}

/// One whole encoded field. [`wire::write_stored`](crate::wire::write_stored) sends it as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field<'a>(&'a [u8]);

impl<'a> Field<'a> {
    /// The one that `row` starts with, unless that is empty or malformed.
    #[inline]
    pub fn first(row: &'a [u8]) -> Option<Self> {
        row.get(..first_length(*row.first()?, row)?).map(Field)
    }

    /// Its encoding, which is also a row of one column.
    #[inline]
    pub fn encoded(self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn is_null(self) -> bool {
        self.0[0] == NULL
    }

    #[inline]
    pub fn as_int(self) -> Option<i64> {
        let [INT..=LAST_INT, body @ ..] = self.0 else { return None };
        let zigzag = body.iter().rfold(0, |high, byte| high << 8 | u64::from(*byte));
        Some((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    #[inline]
    pub(crate) fn as_timestamp(self) -> Option<i64> {
        let [TIMESTAMP, body @ ..] = self.0 else { return None };
        Some(i64::from_le_bytes(*body.first_chunk()?))
    }

    #[inline]
    pub(crate) fn as_text(self) -> Option<&'a [u8]> {
        matches!(self.0[0], TEXT | SHORT_TEXT..).then(|| self.body())
    }

    /// The [weight](Value::weight) of its value.
    #[inline]
    pub fn weight(self) -> SqlResult<usize> {
        match self.0[0] {
            TEXT | PADDED | BYTES | SHORT_TEXT.. => Ok(self.body().len()),
            NUMERIC | ARRAY | SHORT_NUMERIC.. => self.to_value().map(|value| value.weight()),
            _ => Ok(0),
        }
    }

    /// The text format, for strings and numerics, which are stored in it.
    #[inline]
    pub(crate) fn printed(self) -> Option<&'a [u8]> {
        matches!(self.0[0], TEXT | PADDED | NUMERIC | SHORT_NUMERIC..).then(|| self.body())
    }

    #[inline]
    fn body(self) -> &'a [u8] {
        &self.0[if matches!(self.0[0], TEXT..=ARRAY) { 5 } else { 1 }..]
    }

    #[inline]
    pub fn to_value(self) -> SqlResult<Value> {
        self.try_value().ok_or_else(|| SqlError::corrupt("row"))
    }

    #[inline]
    fn try_value(self) -> Option<Value> {
        let body = self.body();
        let text = || std::str::from_utf8(body).ok();
        let micros = || Some(i64::from_le_bytes(*body.last_chunk()?));
        Some(match self.0[0] {
            TEXT | SHORT_TEXT.. => Value::text(text()?),
            NUMERIC | SHORT_NUMERIC.. => Value::Numeric(text()?.parse().ok()?),
            NULL => Value::Null,
            tag @ (FALSE | TRUE) => Value::Bool(tag == TRUE),
            FLOAT => Value::float(f64::from_le_bytes(*body.first_chunk()?)),
            DATE => Value::Date(i32::from_le_bytes(*body.first_chunk()?)),
            TIME => Value::Time(micros()?),
            TIMESTAMP => Value::Timestamp(micros()?),
            INTERVAL => Value::Interval(Interval {
                months: i32::from_le_bytes(*body.first_chunk()?),
                days: i32::from_le_bytes(*body[4..].first_chunk()?),
                micros: micros()?,
            }),
            UUID => Value::Uuid(*body.first_chunk()?),
            PADDED => Value::Padded(text()?.into()),
            BYTES => Value::Bytes(body.into()),
            ARRAY => decode_array(body, true)?,
            _ => Value::Int(self.as_int()?),
        })
    }
}

/// No type's arrays nest, but a cache may gather them in one of its own. That bounds the recursion on malformed input.
fn decode_array(body: &[u8], may_nest: bool) -> Option<Value> {
    let element = |field: Field| match field.0[0] {
        ARRAY => may_nest.then(|| decode_array(field.body(), false))?,
        _ => field.try_value(),
    };
    let elements: Option<Vec<_>> = fields(body).map(|field| element(field.ok()?)).collect();
    Some(Value::Array(elements?.into()))
}
