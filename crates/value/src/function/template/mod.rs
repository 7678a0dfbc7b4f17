//! Text from a template, and values from such text: `format`, `to_char`, `to_date` and `to_timestamp`.
//!
//! A field that PostgreSQL knows and we do not is refused, and never copied as if it were text.

mod number;
mod pieces;
mod read;
mod write;

use serde::{Deserialize, Serialize};

use super::{check_size, mistyped};
use crate::datetime;
use crate::{SqlError, SqlResult, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TemplateOp {
    Format,
    Timestamp,
    Interval,
    /// With how many digits of a float count.
    Number(Option<u8>),
    ReadDate,
    ReadTimestamp,
}

impl TemplateOp {
    pub(super) fn call(self, args: &[Value]) -> SqlResult<Value> {
        use TemplateOp::*;
        match (self, args) {
            (Format, [Value::Text(template), rest @ ..]) => format(template, rest),
            (_, [Value::Null, ..] | [_, Value::Null]) => Ok(Value::Null),
            (Timestamp | Interval, [_, Value::Text(template)]) if template.is_empty() => {
                Ok(Value::Null)
            }
            (Timestamp, [Value::Timestamp(at), _]) if datetime::is_infinite(*at) => Ok(Value::Null),
            (Timestamp, [Value::Timestamp(at), Value::Text(template)]) => {
                write::timestamp(*at, template)
            }
            (Interval, [Value::Interval(interval), Value::Text(template)]) => {
                write::interval(*interval, template)
            }
            (Number(digits), [value, Value::Text(template)]) => {
                number::write(value, digits, template)
            }
            (ReadDate, [Value::Text(text), Value::Text(template)]) => {
                datetime::date(read::moment(text, template)?.0).map(Value::Date)
            }
            (ReadTimestamp, [Value::Text(text), Value::Text(template)]) => {
                let (days, micros) = read::moment(text, template)?;
                datetime::timestamp(days, micros).map(Value::Timestamp)
            }
            _ => Err(mistyped(self)),
        }
    }

    /// Whether `to_timestamp` takes its offset from the text, and not from the session.
    pub fn reads_offset(template: &str) -> bool {
        pieces::with_rests(template).any(|(_, piece)| piece.is_some_and(|it| it.is_field("TZH")))
    }
}

fn format(template: &str, args: &[Value]) -> SqlResult<Value> {
    let (mut out, mut chars, mut args) = (String::new(), template.chars(), args.iter());
    while let Some(c) = chars.next() {
        match if c == '%' { chars.next() } else { Some('%') } {
            Some('%') => out.push(c),
            Some('s') => {
                let too_few = || SqlError::invalid_parameter("too few arguments for format()");
                out += args.next().ok_or_else(too_few)?.as_str().unwrap_or_default();
                check_size(out.len())?;
            }
            _ => return Err(SqlError::unsupported("a format() specifier other than %s")),
        }
    }
    Ok(out.into())
}

/// The suffix of the ordinal of a number with these `digits`, in upper case.
fn ordinal(digits: &str) -> &'static str {
    match digits.as_bytes() {
        [.., b'1', _] => "TH",
        [.., b'1'] => "ST",
        [.., b'2'] => "ND",
        [.., b'3'] => "RD",
        _ => "TH",
    }
}
