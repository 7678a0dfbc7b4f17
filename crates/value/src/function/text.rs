//! Functions on strings and bytes. Positions count characters from 1, and only ASCII has case.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{check_size, mistyped};
use crate::{SqlError, SqlResult, SqlState, Type, Value, meter, wire};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TextOp {
    /// `||`, which is null if either side is.
    Append,
    Concat,
    ConcatWith,
    Lower,
    Upper,
    Length,
    OctetLength,
    Substring,
    Trim,
    TrimStart,
    TrimEnd,
    Replace,
    Position,
    Left,
    Right,
    PadStart,
    PadEnd,
    Repeat,
    Reverse,
    SplitPart,
    StartsWith,
    Ascii,
    Chr,
    Md5,
    Encode,
    Decode,
    Capitalize,
    Translate,
    Hash,
}

use TextOp::*;

impl TextOp {
    pub(super) fn is_total(self) -> bool {
        matches!(
            self,
            Lower
                | Upper
                | Length
                | OctetLength
                | Trim
                | TrimStart
                | TrimEnd
                | Position
                | Left
                | Right
                | Reverse
                | StartsWith
                | Ascii
                | Md5
        )
    }

    pub(super) fn steps_per_byte(self) -> u64 {
        match self {
            Append | Concat | ConcatWith | Lower | Upper | Length | StartsWith | Repeat => 1,
            Replace | SplitPart | Trim | TrimStart | TrimEnd | Decode => 12,
            _ => 3,
        }
    }

    pub(super) fn call(self, args: &[Value]) -> SqlResult<Value> {
        match (self, args) {
            (Append, [Value::Bytes(a), Value::Bytes(b)]) => {
                check_size(a.len() + b.len())?;
                Ok(Value::Bytes([&**a, b].concat().into()))
            }
            (Append | Concat, _) => join("", args),
            (ConcatWith, [Value::Text(separator), rest @ ..]) => join(separator, rest),
            (ConcatWith, _) => Ok(Value::Null),
            (Chr, &[Value::Int(code)]) => character(code),
            (Length | OctetLength, [Value::Bytes(bytes)]) => Ok(count(bytes.len())),
            (Md5, [Value::Bytes(bytes)]) => Ok(md5(bytes)),
            (Encode, [Value::Bytes(bytes), Value::Text(format)]) => {
                only_hex(format).map(|()| hex::encode(bytes).into())
            }
            (_, [Value::Text(text) | Value::Padded(text), rest @ ..]) => self.on_text(text, rest),
            _ => Err(mistyped(self)),
        }
    }

    fn on_text(self, text: &str, args: &[Value]) -> SqlResult<Value> {
        let length = || text.chars().count() as i64;
        Ok(match (self, args) {
            (Lower, []) => text.to_ascii_lowercase().into(),
            (Upper, []) => text.to_ascii_uppercase().into(),
            (Capitalize, []) => capitalize(text).into(),
            (Translate, [Value::Text(from), Value::Text(to)]) => {
                meter::spend(text.len() as u64 * (from.len() + to.len()) as u64)?;
                let place = |c| from.chars().position(|listed| listed == c);
                let translate = |c| place(c).map_or(Some(c), |place| to.chars().nth(place));
                text.chars().filter_map(translate).collect::<String>().into()
            }
            (Length, []) => length().into(),
            (OctetLength, []) => count(text.len()),
            (Reverse, []) => text.chars().rev().collect::<String>().into(),
            (Ascii, []) => Value::Int(text.chars().next().map_or(0, |c| u32::from(c).into())),
            (Md5, []) => md5(text.as_bytes()),
            (Hash, []) => Value::Int(super::hash::hash(text.as_bytes()).into()),
            (Trim | TrimStart | TrimEnd, []) => self.trim(text, " ").into(),
            (Trim | TrimStart | TrimEnd, [Value::Text(set)]) => self.trim(text, set).into(),
            (Substring, &[Value::Int(from)]) => split(text, from - 1).1.into(),
            (Substring, [_, Value::Int(..0)]) => {
                return Err(SqlError::new(
                    SqlState::SUBSTRING_ERROR,
                    "negative substring length not allowed",
                ));
            }
            (Substring, &[Value::Int(from), Value::Int(count)]) => {
                split(split(text, from - 1 + count).0, from - 1).1.into()
            }
            (Left, &[Value::Int(count)]) => {
                split(text, if count < 0 { length() + count } else { count }).0.into()
            }
            // PostgreSQL negates the count, which leaves this one negative, so it drops nothing.
            (Right, &[Value::Int(count)]) if count == i64::from(i32::MIN) => {
                split(text, 0).1.into()
            }
            (Right, &[Value::Int(count)]) => {
                split(text, if count < 0 { -count } else { length() - count }).1.into()
            }
            (PadStart | PadEnd, &[Value::Int(width)]) => self.pad(text, width, " ")?,
            (PadStart | PadEnd, [Value::Int(width), Value::Text(fill)]) => {
                self.pad(text, *width, fill)?
            }
            (Repeat, &[Value::Int(times)]) => {
                check_size(text.len().saturating_mul(times.max(0) as usize))?;
                text.repeat(times.max(0) as usize).into()
            }
            (Replace, [Value::Text(old), _]) if old.is_empty() => text.into(),
            (Replace, [Value::Text(old), Value::Text(new)]) => {
                check_size(text.matches(&**old).count() * new.len() + text.len())?;
                text.replace(&**old, new).into()
            }
            (Position, [Value::Text(part)]) => {
                count(text.find(&**part).map_or(0, |at| text[..at].chars().count() + 1))
            }
            (StartsWith, [Value::Text(prefix)]) => text.starts_with(&**prefix).into(),
            (SplitPart, [Value::Text(separator), Value::Int(index)]) => {
                split_part(text, separator, *index)?
            }
            (Decode, [Value::Text(format)]) => {
                only_hex(format).and_then(|()| wire::parse(&format!("\\x{text}"), Type::Bytea))?
            }
            _ => return Err(mistyped(self)),
        })
    }

    fn trim<'a>(self, text: &'a str, set: &str) -> &'a str {
        let mut sorted = BTreeSet::new();
        sorted.extend(set.chars().filter(|_| set.len() > 16));
        let is_listed = |c| if sorted.is_empty() { set.contains(c) } else { sorted.contains(&c) };
        let text = if self == TrimEnd { text } else { text.trim_start_matches(is_listed) };
        if self == TrimStart { text } else { text.trim_end_matches(is_listed) }
    }

    fn pad(self, text: &str, width: i64, fill: &str) -> SqlResult<Value> {
        check_size(width.max(0) as usize * fill.len().min(char::MAX.len_utf8()))?;
        let text = split(text, width).0;
        let padding: String =
            fill.chars().cycle().take(width.max(0) as usize - text.chars().count()).collect();
        Ok(if self == PadStart { [&padding, text] } else { [text, &padding] }.concat().into())
    }
}

fn capitalize(text: &str) -> String {
    let cased = |(c, before): (char, char)| match before.is_ascii_alphanumeric() {
        true => c.to_ascii_lowercase(),
        false => c.to_ascii_uppercase(),
    };
    text.chars().zip(" ".chars().chain(text.chars())).map(cased).collect()
}

fn count(count: usize) -> Value {
    Value::Int(count as i64)
}

/// Splits after so many characters, or as near to that as there is.
fn split(text: &str, characters: i64) -> (&str, &str) {
    text.split_at(
        text.char_indices().nth(characters.max(0) as usize).map_or(text.len(), |(at, _)| at),
    )
}

/// Nulls are left out.
pub fn join(separator: &str, parts: &[Value]) -> SqlResult<Value> {
    let parts: Vec<_> = parts.iter().filter_map(Value::as_str).collect();
    check_size(parts.iter().map(|part| part.len() + separator.len()).sum())?;
    Ok(parts.join(separator).into())
}

fn split_part(text: &str, separator: &str, index: i64) -> SqlResult<Value> {
    if index == 0 {
        return Err(SqlError::invalid_parameter("field position must not be zero"));
    }
    if separator.is_empty() {
        return Ok(if matches!(index, 1 | -1) { text } else { "" }.into());
    }
    let parts = || text.split(separator);
    let index = usize::try_from(if index < 0 { parts().count() as i64 + index } else { index - 1 });
    Ok(index.ok().and_then(|index| parts().nth(index)).unwrap_or("").into())
}

fn character(code: i64) -> SqlResult<Value> {
    if code < 0 {
        return Err(SqlError::invalid_parameter("character number must be positive"));
    }
    let character =
        char::from_u32(code as u32).filter(|c| *c != '\0').map(|c| c.to_string().into());
    character.ok_or_else(|| {
        SqlError::new(
            SqlState::PROGRAM_LIMIT_EXCEEDED,
            format!("character {code} is not permitted"),
        )
    })
}

fn md5(bytes: &[u8]) -> Value {
    hex::encode(md5::compute(bytes).0).into()
}

fn only_hex(format: &str) -> SqlResult<()> {
    if format.eq_ignore_ascii_case("hex") {
        Ok(())
    } else {
        Err(SqlError::unsupported(format_args!("the encoding \"{format}\"")))
    }
}
