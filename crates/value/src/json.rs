//! JSON, which is kept as text: `json` as it was written, and `jsonb` as PostgreSQL prints it.
//!
//! Documents are read one level at a time, so numbers keep their digits and `json` its spacing.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

use crate::{Numeric, SqlError, SqlResult, SqlState, Type, Value, meter};

const MAX_DEPTH: usize = 200;

/// The top level of a document, with what is inside it still as text.
pub enum Json<'a> {
    Object(BTreeMap<String, &'a RawValue>),
    Array(Vec<&'a RawValue>),
    String(String),
    Number(&'a str),
    /// `true`, `false` or `null`.
    Word(&'a str),
}

fn read<'a, T: serde::Deserialize<'a>>(text: &'a str) -> SqlResult<T> {
    meter::spend(50 + 3 * text.len() as u64)?;
    serde_json::from_str(text).map_err(|error| {
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
            .with_detail(error.to_string())
    })
}

/// Members take far more memory than their text, so they are paid for before they are read.
fn read_members<'a, T: serde::Deserialize<'a>>(text: &'a str, steps_each: u64) -> SqlResult<T> {
    let (mut depth, mut commas, mut is_quoted, mut bytes) = (0_i64, 0, false, text.bytes());
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_quoted = !is_quoted,
            _ if is_quoted => {}
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth -= 1,
            b',' if depth == 1 => commas += 1,
            _ => {}
        }
    }
    meter::spend((commas + 1) * steps_each)?;
    read(text)
}

pub fn quote(text: &str) -> String {
    match text.bytes().all(|byte| byte >= b' ' && byte != b'"' && byte != b'\\') {
        true => ["\"", text, "\""].concat(),
        false => serde_json::Value::from(text).to_string(),
    }
}

/// `text` as a value of `ty`, which is `json` or `jsonb`.
pub fn parse(text: &str, ty: Type) -> SqlResult<Value> {
    meter::evaluation(|| {
        let document = read::<&RawValue>(text)?.get();
        Ok(if ty == Type::Json { text.into() } else { normalize(document, 0)?.into() })
    })
}

fn normalize(text: &str, depth: usize) -> SqlResult<String> {
    if depth > MAX_DEPTH {
        let message = format!("a jsonb value is nested more than {MAX_DEPTH} deep");
        return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
    }
    if is_plain_scalar(text) {
        return Ok(text.to_owned());
    }
    let inner = |raw: &RawValue| normalize(raw.get(), depth + 1);
    let normal = match Json::read(text)? {
        Json::Object(members) => {
            let mut members: Vec<_> = members.into_iter().collect();
            members.sort_by_key(|(key, _)| key.len());
            let members = members
                .iter()
                .map(|(key, raw)| Ok(format!("{}: {}", normal_string(key)?, inner(raw)?)));
            format!("{{{}}}", join(members)?)
        }
        Json::Array(elements) => format!("[{}]", join(elements.into_iter().map(inner))?),
        Json::String(string) => normal_string(&string)?,
        Json::Number(number) => number.parse::<Numeric>()?.to_string(),
        Json::Word(word) => word.to_owned(),
    };
    Ok(normal)
}

/// Whether a document is a string without escapes or a whole number, and so in normal form.
fn is_plain_scalar(text: &str) -> bool {
    match text.as_bytes() {
        [b'"', inside @ .., b'"'] => !inside.contains(&b'\\'),
        digits => (1..=18).contains(&digits.len()) && digits.iter().all(u8::is_ascii_digit),
    }
}

/// Bounded as it goes, since a short number such as `1e9999` is long once normalized.
fn join(parts: impl Iterator<Item = SqlResult<String>>) -> SqlResult<String> {
    let mut out = String::new();
    for part in parts {
        out.push_str(if out.is_empty() { "" } else { ", " });
        out.push_str(&part?);
        meter::check_size(out.len())?;
        meter::spend(100)?;
    }
    Ok(out)
}

pub fn without_nul(string: &str) -> SqlResult<&str> {
    if string.contains('\0') {
        return Err(SqlError::new(
            SqlState::UNTRANSLATABLE_CHARACTER,
            "\\u0000 cannot be converted to text",
        ));
    }
    Ok(string)
}

fn normal_string(string: &str) -> SqlResult<String> {
    without_nul(string).map(quote)
}

impl<'a> Json<'a> {
    /// `text` is known to be a document.
    pub fn read(text: &'a str) -> SqlResult<Json<'a>> {
        let text = text.trim_ascii();
        Ok(match text.bytes().next() {
            Some(b'{') => Json::Object(read_members(text, 300)?),
            Some(b'[') => Json::Array(read_members(text, 64)?),
            Some(b'"') => Json::String(read(text)?),
            Some(b't' | b'f' | b'n') => Json::Word(text),
            _ => Json::Number(text),
        })
    }

    pub fn kind(&self) -> &'static str {
        match self {
            Json::Object(_) => "object",
            Json::Array(_) => "array",
            Json::String(_) => "string",
            Json::Number(_) => "number",
            Json::Word("null") => "null",
            Json::Word(_) => "boolean",
        }
    }

    /// A member by name, or an element by position, from the end if that is negative.
    pub fn get(&self, step: &Value) -> Option<&'a str> {
        match (self, step) {
            (Json::Object(members), Value::Text(key)) => members.get(&**key).map(|raw| raw.get()),
            (Json::Array(elements), &Value::Int(index)) => {
                let index = if index < 0 { index + elements.len() as i64 } else { index };
                elements.get(usize::try_from(index).ok()?).map(|raw| raw.get())
            }
            _ => None,
        }
    }
}

/// `@>` on two normal forms.
pub fn contains(outer: &str, inner: &str) -> SqlResult<bool> {
    match (Json::read(outer)?, Json::read(inner)?) {
        (Json::Array(_), Json::String(_) | Json::Number(_) | Json::Word(_)) => {
            contains_alike(outer, &format!("[{inner}]"))
        }
        _ => contains_alike(outer, inner),
    }
}

fn contains_alike(outer: &str, inner: &str) -> SqlResult<bool> {
    meter::spend(30)?;
    let any_contains = |candidates: &[&RawValue], inner: &RawValue| {
        let mut found = candidates.iter().map(|outer| contains_alike(outer.get(), inner.get()));
        found.find(|found| *found != Ok(false)).unwrap_or(Ok(false))
    };
    let first_miss = match (Json::read(outer)?, Json::read(inner)?) {
        (Json::Object(outer), Json::Object(inner)) => inner
            .iter()
            .map(|(key, inner)| any_contains(outer.get(key).copied().as_slice(), inner))
            .find(|found| *found != Ok(true)),
        (Json::Array(outer), Json::Array(inner)) => {
            inner.iter().map(|inner| any_contains(&outer, inner)).find(|found| *found != Ok(true))
        }
        (Json::Number(a), Json::Number(b)) => {
            return Ok(a.parse::<Numeric>()?.sql_cmp(&b.parse()?).is_eq());
        }
        _ => return Ok(outer == inner),
    };
    first_miss.unwrap_or(Ok(true))
}

fn object(members: BTreeMap<String, &RawValue>) -> SqlResult<String> {
    let members = members.iter().map(|(key, raw)| Ok(format!("{}: {raw}", quote(key))));
    normalize(&format!("{{{}}}", join(members)?), 0)
}

fn array<'a>(elements: impl Iterator<Item = &'a str>) -> SqlResult<String> {
    normalize(&format!("[{}]", join(elements.map(|element| Ok(element.to_owned())))?), 0)
}

/// `||` on two normal forms. Unless both are objects, what is not an array becomes one.
pub fn merge(left: &str, right: &str) -> SqlResult<String> {
    fn elements<'a>(text: &'a str, json: Json<'a>) -> Vec<&'a str> {
        match json {
            Json::Array(elements) => elements.into_iter().map(RawValue::get).collect(),
            _ => vec![text],
        }
    }
    match (Json::read(left)?, Json::read(right)?) {
        (Json::Object(left), Json::Object(right)) => {
            object(left.into_iter().chain(right).collect())
        }
        (first, second) => array(elements(left, first).into_iter().chain(elements(right, second))),
    }
}

/// A normal form without the member, or the string elements, called `key`.
pub fn remove(document: &str, key: &str) -> SqlResult<String> {
    match Json::read(document)? {
        Json::Object(mut members) => {
            members.remove(key);
            object(members)
        }
        Json::Array(elements) => {
            let key = quote(key);
            array(elements.into_iter().map(RawValue::get).filter(|element| *element != key))
        }
        _ => Err(SqlError::invalid_parameter("cannot delete from scalar")),
    }
}

/// A normal form with `1.50` as `1.5`.
pub fn trim_scale(document: &str) -> SqlResult<String> {
    Ok(match Json::read(document)? {
        _ if !document.contains('.') => document.to_owned(),
        Json::Object(members) => {
            let members = members
                .iter()
                .map(|(key, raw)| Ok(format!("{}: {}", quote(key), trim_scale(raw.get())?)));
            normalize(&format!("{{{}}}", join(members)?), 0)?
        }
        Json::Array(elements) => {
            format!("[{}]", join(elements.iter().map(|raw| trim_scale(raw.get())))?)
        }
        Json::Number(number) => number.trim_end_matches('0').trim_end_matches('.').to_owned(),
        Json::String(_) | Json::Word(_) => document.to_owned(),
    })
}
