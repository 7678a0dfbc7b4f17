//! Functions on `json` and `jsonb`. A part of a normal form is in normal form, so most serve both.

use serde::{Deserialize, Serialize};

use super::{check_size, mistyped};
use crate::json::{self, Json};
use crate::{Rules, SqlError, SqlResult, Type, Value, meter, wire};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JsonOp {
    /// `->`, or with an array of steps `#>`.
    Get,
    /// `->>` or `#>>`.
    GetText,
    Contains,
    HasKey,
    Kind,
    ArrayLength,
    /// `to_json` of a value of this type.
    From(Type),
    /// Of scalar `json` keys and `json` values, in turn.
    BuildObject,
    /// Of `json` values.
    BuildArray,
    HasAnyKey,
    HasAllKeys,
    /// `||`.
    Merge,
    /// `-` of a key.
    Remove,
    /// The `jsonb` without trailing zeros in its numbers, which do not count in a comparison.
    TrimScale,
    /// A `jsonb` scalar as an array of one element, which is how a subscript sees it.
    Subscriptable,
    /// `row_to_json`, of an array of names and a `json` for each.
    BuildRow,
    /// `json_agg`, of an array. PostgreSQL starts a line for each row or array in it.
    List {
        of: Type,
        on_lines: bool,
    },
    /// A scalar `json` key and a `json` value as part of an object, or null if the key is null. It
    /// does not fail, since the row may be one that a `FILTER` leaves out.
    Member,
    /// `json_object_agg`, of an array of members.
    Object,
    /// `->` or `->>` of a `jsonb`, by one step. Unlike a `json`, that holds nothing which could make
    /// it fail. Only planners call it.
    Part {
        as_text: bool,
    },
}

use JsonOp::*;

impl JsonOp {
    pub(super) fn call(self, args: &[Value]) -> SqlResult<Value> {
        Ok(match (self, args) {
            (BuildObject | BuildArray, _) => self.build(args)?.into(),
            (BuildRow, [Value::Array(names), values @ ..]) => row(names, values)?.into(),
            (Member, [key, value]) => key.as_str().map(|key| member(key, text_of(value))).into(),
            _ if args.iter().any(Value::is_null) => Value::Null,
            (List { of, on_lines }, [Value::Array(all)]) => list(all, of, on_lines)?.into(),
            (Object, [Value::Array(members)]) => object(members)?.into(),
            (From(ty), [value]) => to_json(value, ty).into(),
            (Get, [Value::Text(document), step]) => get(document, step)?.into(),
            (GetText, [Value::Text(document), step]) => {
                get(document, step)?.map_or(Ok(Value::Null), unquote)?
            }
            (Part { as_text }, _) => if as_text { GetText } else { Get }.call(args)?,
            (Contains, [Value::Text(outer), Value::Text(inner)]) => {
                json::contains(outer, inner)?.into()
            }
            (HasKey, [Value::Text(document), Value::Text(key)]) => match Json::read(document)? {
                Json::Object(members) => members.contains_key(&**key).into(),
                _ => json::contains(document, &json::quote(key))?.into(),
            },
            (HasAnyKey | HasAllKeys, [document, Value::Array(keys)]) => {
                let keys = keys.iter().filter(|key| !key.is_null());
                let found = keys.map(|key| HasKey.call(&[document.clone(), key.clone()]));
                let found = found.collect::<SqlResult<Vec<_>>>()?;
                match self {
                    HasAnyKey => found.contains(&true.into()),
                    _ => !found.contains(&false.into()),
                }
                .into()
            }
            (Merge, [Value::Text(left), Value::Text(right)]) => json::merge(left, right)?.into(),
            (Remove, [Value::Text(document), Value::Text(key)]) => {
                json::remove(document, key)?.into()
            }
            (TrimScale, [Value::Text(document)]) => json::trim_scale(document)?.into(),
            (Subscriptable, [whole @ Value::Text(document)]) => {
                if document.starts_with(['[', '{']) {
                    whole.clone()
                } else {
                    format!("[{document}]").into()
                }
            }
            (Kind, [Value::Text(document)]) => Json::read(document)?.kind().into(),
            (ArrayLength, [Value::Text(document)]) => match Json::read(document)? {
                Json::Array(elements) => Value::Int(elements.len() as i64),
                _ => {
                    return Err(SqlError::invalid_parameter(
                        "cannot get array length of a non-array",
                    ));
                }
            },
            _ => return Err(mistyped(self)),
        })
    }

    fn build(self, args: &[Value]) -> SqlResult<String> {
        let texts: Vec<_> = args.iter().map(text_of).collect();
        check_size(texts.iter().map(|text| text.len()).sum())?;
        if self == BuildArray {
            return Ok(format!("[{}]", texts.join(", ")));
        }
        if !args.len().is_multiple_of(2) || args.iter().step_by(2).any(Value::is_null) {
            return Err(SqlError::invalid_parameter(
                "arguments must be pairs of a key, which is not null, and a value",
            ));
        }
        let members: Vec<_> = texts.chunks(2).map(|pair| member(pair[0], pair[1])).collect();
        Ok(format!("{{{}}}", members.join(", ")))
    }
}

fn text_of(json: &Value) -> &str {
    json.as_str().unwrap_or("null")
}

fn member(key: &str, value: &str) -> String {
    let key = if key.starts_with('"') { key.to_owned() } else { json::quote(key) };
    format!("{key} : {value}")
}

fn row(names: &[Value], values: &[Value]) -> SqlResult<String> {
    let mut out = String::from("{");
    for (name, value) in names.iter().zip(values) {
        let comma = if out.len() > 1 { "," } else { "" };
        out.extend([comma, &json::quote(text_of(name)), ":", text_of(value)]);
        check_size(out.len())?;
    }
    Ok(out + "}")
}

fn list(elements: &[Value], ty: Type, on_lines: bool) -> SqlResult<String> {
    let mut out = String::from("[");
    for (at, element) in elements.iter().enumerate() {
        if at > 0 {
            out.push_str(if on_lines && !element.is_null() { ", \n " } else { ", " });
        }
        out.push_str(&to_json(element, ty));
        check_size(out.len())?;
        meter::spend(50)?;
    }
    Ok(out + "]")
}

fn object(members: &[Value]) -> SqlResult<String> {
    let members = members.iter().map(Value::as_str).collect::<Option<Vec<_>>>();
    let members =
        members.ok_or_else(|| SqlError::invalid_parameter("field name must not be null"))?;
    Ok(format!("{{ {} }}", members.join(", ")))
}

fn get<'a>(mut document: &'a str, step: &Value) -> SqlResult<Option<&'a str>> {
    let Some(path) = step.as_array() else { return Ok(Json::read(document)?.get(step)) };
    for step in path {
        let level = Json::read(document)?;
        let index = || {
            let text = step.as_str()?;
            let digits = if !Rules::V7.hold() { text } else { text.trim_ascii_start() };
            level.get(&Value::Int(digits.parse::<i32>().ok()?.into()))
        };
        let Some(inner) = level.get(step).or_else(index) else { return Ok(None) };
        document = inner;
    }
    Ok(Some(document.trim_ascii()))
}

fn unquote(document: &str) -> SqlResult<Value> {
    Ok(match Json::read(document)? {
        Json::String(string) => json::without_nul(&string)?.into(),
        Json::Word("null") => Value::Null,
        _ => document.into(),
    })
}

fn to_json(value: &Value, ty: Type) -> String {
    let text = || wire::to_text(value, ty).unwrap_or_default();
    match value {
        Value::Null => "null".into(),
        Value::Bool(value) => value.to_string(),
        Value::Int(_) if ty != Type::Oid => text(),
        Value::Numeric(number) if !number.is_nan() => text(),
        Value::Float(float) if float.0.is_finite() => text(),
        Value::Text(_) if matches!(ty, Type::Json | Type::Jsonb) => text(),
        Value::Timestamp(_) => json::quote(&text().replacen(' ', "T", 1).replace("+00", "+00:00")),
        Value::Array(elements) => {
            let elements: Vec<_> =
                elements.iter().map(|e| to_json(e, ty.element().unwrap_or(ty))).collect();
            format!("[{}]", elements.join(","))
        }
        _ => json::quote(&text()),
    }
}
