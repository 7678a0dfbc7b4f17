//! How a backup writes a row: its fields one after another, each a tag and then its bytes.
//!
//! The store happened to use the same encoding when this was fixed. The store's may change, and this
//! may only gain tags.

use tributary_value::{Interval, Row, Value};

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

pub fn encode(row: &[Value]) -> Vec<u8> {
    let mut out = Vec::new();
    row.iter().for_each(|value| write(&mut out, value));
    out
}

fn write(out: &mut Vec<u8>, value: &Value) {
    let mut put = |tag: u8, bytes: &[u8]| {
        out.push(tag);
        if let TEXT..=ARRAY = tag {
            let length = u32::try_from(bytes.len()).expect("a value came in one message");
            out.extend(length.to_le_bytes());
        }
        out.extend_from_slice(bytes);
    };
    match value {
        Value::Null => put(NULL, &[]),
        Value::Bool(value) => put(FALSE + u8::from(*value), &[]),
        Value::Int(value) => {
            let zigzag = (value << 1 ^ value >> 63) as u64;
            let length = 8 - zigzag.leading_zeros() as u8 / 8;
            put(INT + length, &zigzag.to_le_bytes()[..length.into()]);
        }
        Value::Float(value) => put(FLOAT, &value.0.to_le_bytes()),
        Value::Numeric(value) => put(NUMERIC, value.to_string().as_bytes()),
        Value::Text(text) if text.len() <= usize::from(u8::MAX - SHORT_TEXT) => {
            put(SHORT_TEXT + text.len() as u8, text.as_bytes());
        }
        Value::Text(text) => put(TEXT, text.as_bytes()),
        Value::Padded(text) => put(PADDED, text.as_bytes()),
        Value::Bytes(bytes) => put(BYTES, bytes),
        Value::Date(days) => put(DATE, &days.to_le_bytes()),
        Value::Time(micros) => put(TIME, &micros.to_le_bytes()),
        Value::Timestamp(micros) => put(TIMESTAMP, &micros.to_le_bytes()),
        Value::Interval(Interval { months, days, micros }) => {
            put(
                INTERVAL,
                &[&months.to_le_bytes()[..], &days.to_le_bytes(), &micros.to_le_bytes()].concat(),
            );
        }
        Value::Uuid(bytes) => put(UUID, bytes),
        Value::Failed(_) => unreachable!("no expression gives it"),
        Value::Array(elements) => put(ARRAY, &encode(elements)),
    }
}

pub fn decode(row: &[u8]) -> Option<Row> {
    read_all(row, true)
}

/// Arrays do not nest, which also bounds the recursion.
fn read_all(mut input: &[u8], has_arrays: bool) -> Option<Row> {
    let mut row = Row::new();
    while let Some(&tag) = input.split_off_first() {
        let length = match tag {
            SHORT_TEXT.. => usize::from(tag - SHORT_TEXT),
            SHORT_NUMERIC.. => usize::from(tag - SHORT_NUMERIC),
            INT..=LAST_INT => usize::from(tag - INT),
            NULL | FALSE | TRUE => 0,
            DATE => 4,
            FLOAT | TIME | TIMESTAMP => 8,
            INTERVAL | UUID => 16,
            ARRAY if !has_arrays => return None,
            TEXT..=ARRAY => u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?) as usize,
            _ => return None,
        };
        row.push(read(tag, input.split_off(..length)?)?);
    }
    Some(row)
}

fn read(tag: u8, body: &[u8]) -> Option<Value> {
    let text = || std::str::from_utf8(body).ok();
    let micros = || Some(i64::from_le_bytes(*body.last_chunk()?));
    Some(match tag {
        TEXT | SHORT_TEXT.. => Value::text(text()?),
        NUMERIC | SHORT_NUMERIC.. => Value::Numeric(text()?.parse().ok()?),
        NULL => Value::Null,
        FALSE | TRUE => Value::Bool(tag == TRUE),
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
        ARRAY => Value::array(read_all(body, false)?),
        _ => {
            let zigzag = body.iter().rfold(0, |high, byte| high << 8 | u64::from(*byte));
            Value::Int((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
        }
    })
}
