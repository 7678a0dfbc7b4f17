//! The text format, inward.

use std::num::IntErrorKind;

use crate::datetime::text as datetime;
use crate::inet::Inet;
use crate::{Rules, SqlError, SqlResult, SqlState, Type, Value, accidents, cast, json, meter};

const NAME_BYTES: usize = 63;

/// Reads the text format.
pub fn parse(text: &str, ty: Type) -> SqlResult<Value> {
    let invalid = || SqlError::invalid_text(ty, text);
    Ok(match ty {
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => integer(text, ty)?,
        Type::Reg(_) | Type::Int2Vector => {
            return Err(SqlError::unsupported(format_args!("a value of type {ty}")));
        }
        Type::Text | Type::Varchar | Type::Unknown => text.into(),
        Type::Bpchar => Value::Padded(text.into()),
        Type::Name => text[..text.floor_char_boundary(NAME_BYTES)].into(),
        Type::Char => one_byte(text)?,
        Type::Void => "".into(),
        Type::Bool => boolean(text).ok_or_else(invalid)?.into(),
        Type::Float4 | Type::Float8 => Value::float(float(text, ty)?),
        Type::Numeric => Value::Numeric(meter::spend(0).and_then(|()| text.parse())?),
        Type::Bytea => {
            let bytes = bytea(text)?;
            accidents::check_spelling(text, ty)?;
            Value::Bytes(bytes.into())
        }
        Type::Date => Value::Date(datetime::parse_date(text)?),
        Type::Time => Value::Time(datetime::parse_time(text)?),
        Type::Timestamp | Type::Timestamptz => {
            Value::Timestamp(datetime::parse_timestamp(text, ty)?)
        }
        Type::Interval => Value::Interval(datetime::parse_interval(text)?),
        Type::Uuid => Value::Uuid(uuid(text).ok_or_else(invalid)?),
        Type::Enum(_) => return Err(SqlError::unsupported("reading an enum here")),
        Type::Inet => Inet::parse(text)?.to_value(),
        Type::Json | Type::Jsonb => json::parse(text, ty)?,
        Type::Array(element) => meter::evaluation(|| array(text, element.into()))?,
    })
}

/// As C has it, which unlike Rust counts the vertical tab.
fn is_space(letter: char) -> bool {
    letter.is_ascii_whitespace() || letter == '\x0b' && Rules::V7.hold()
}

/// The first byte, or the one that is written as in `\101`.
fn one_byte(text: &str) -> SqlResult<Value> {
    let byte = match *text.as_bytes() {
        [b'\\', a @ b'0'..=b'7', b @ b'0'..=b'7', c @ b'0'..=b'7'] if Rules::V7.hold() => {
            (a & 3) << 6 | (b & 7) << 3 | c & 7
        }
        [first, ..] => first,
        [] => 0,
    };
    match byte {
        0 => Ok("".into()),
        1..0x80 => Ok(char::from(byte).to_string().into()),
        _ => Err(SqlError::unsupported("a \"char\" that is not ASCII")),
    }
}

fn out_of_range(text: &str, ty: Type) -> SqlError {
    SqlError::new(
        SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
        format!("value \"{text}\" is out of range for type {ty}"),
    )
}

fn integer(text: &str, ty: Type) -> SqlResult<Value> {
    match text.trim_matches(is_space).parse::<i64>() {
        Ok(value @ -0x8000_0000..0) if ty == Type::Oid => Ok(Value::Int((value as u32).into())),
        Ok(value) => cast::integer(Some(value), ty).map_err(|_| out_of_range(text, ty)),
        Err(error)
            if matches!(error.kind(), IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) =>
        {
            Err(out_of_range(text, ty))
        }
        Err(_) => Err(SqlError::invalid_text(ty, text)),
    }
}

fn boolean(text: &str) -> Option<bool> {
    match text.trim_matches(is_space).to_ascii_lowercase().as_str() {
        "" => None,
        "1" | "on" => Some(true),
        "0" | "of" | "off" => Some(false),
        word if "true".starts_with(word) || "yes".starts_with(word) => Some(true),
        word => ("false".starts_with(word) || "no".starts_with(word)).then_some(false),
    }
}

fn float(text: &str, ty: Type) -> SqlResult<f64> {
    let number = text.trim_matches(is_space);
    let value =
        if ty == Type::Float4 { number.parse::<f32>().map(f64::from) } else { number.parse() };
    let value = value.map_err(|_| SqlError::invalid_text(ty, text))?;
    let mut mantissa = number.bytes().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    if (value == 0.0 || value.is_infinite()) && mantissa.any(|byte| matches!(byte, b'1'..=b'9')) {
        return Err(out_of_range(text, ty));
    }
    Ok(value)
}

fn bytea(text: &str) -> SqlResult<Vec<u8>> {
    if let Some(digits) = text.strip_prefix("\\x") {
        let digits: String = digits.split_ascii_whitespace().collect();
        return hex::decode(digits).map_err(|error| {
            SqlError::invalid_parameter(format!("invalid hexadecimal data: {error}"))
        });
    }
    let (mut out, mut rest) = (Vec::new(), text.as_bytes());
    loop {
        let (byte, length) = match *rest {
            [] => return Ok(out),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', ..] => {
                ((a & 7) << 6 | (b & 7) << 3 | c & 7, 4)
            }
            [b'\\', ..] => return Err(SqlError::invalid_text(Type::Bytea, text)),
            [byte, ..] => (byte, 1),
        };
        out.push(byte);
        rest = &rest[length..];
    }
}

/// A hyphen may follow any group of four digits but the last.
fn uuid(text: &str) -> Option<[u8; 16]> {
    let bare = text.strip_prefix('{').and_then(|text| text.strip_suffix('}')).unwrap_or(text);
    let mut bytes = [0; 16];
    hex::decode_to_slice(bare.replace('-', ""), &mut bytes).ok()?;
    bare.split('-').all(|group| !group.is_empty() && group.len() % 4 == 0).then_some(bytes)
}

fn array(text: &str, ty: Type) -> SqlResult<Value> {
    let malformed = || {
        SqlError::new(
            SqlState::INVALID_TEXT_REPRESENTATION,
            format!("malformed array literal: \"{text}\""),
        )
    };
    if text.trim_start_matches(is_space).starts_with('[') && text.contains('=') {
        return Err(super::array_bounds());
    }
    let inner =
        text.trim_matches(is_space).strip_prefix('{').and_then(|text| text.strip_suffix('}'));
    let mut rest = inner.ok_or_else(malformed)?.trim_start_matches(is_space);
    if rest.starts_with('{') {
        return Err(super::nested_array());
    }
    let mut has_more = !rest.is_empty();
    let mut next = || {
        let (element, after) = array_element(rest).ok_or_else(malformed)?;
        let element = element.map_or(Ok(Value::Null), |text| parse(&text, ty))?;
        if !after.is_empty() {
            rest = after.strip_prefix(',').ok_or_else(malformed)?.trim_start_matches(is_space);
        }
        Ok((element, !after.is_empty()))
    };
    Value::try_array(std::iter::from_fn(|| {
        has_more.then(|| {
            let element;
            (element, has_more) = next()?;
            Ok(element)
        })
    }))
}

/// The first element, unless it is null, and what follows it.
fn array_element(text: &str) -> Option<(Option<String>, &str)> {
    let quoted = text.starts_with('"');
    let mut chars = text[usize::from(quoted)..].chars();
    let (mut element, mut protected) = (String::new(), 0);
    let rest = loop {
        let before = chars.as_str();
        match chars.next() {
            Some('\\') => {
                element.push(chars.next()?);
                protected = element.len();
            }
            Some('"') if quoted => {
                return Some((Some(element), chars.as_str().trim_start_matches(is_space)));
            }
            None | Some(',') if !quoted => break before,
            Some('"' | '{' | '}') if !quoted => return None,
            next => element.push(next?),
        }
    };
    element.truncate(element.trim_end_matches(is_space).len().max(protected));
    let null = protected == 0 && element.eq_ignore_ascii_case("null");
    (!element.is_empty()).then(|| ((!null).then_some(element), rest))
}
