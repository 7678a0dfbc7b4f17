//! Functions on arrays. Several of them take a null array for an empty one.

use serde::{Deserialize, Serialize};

use super::{TimeOp, mistyped, text};
use crate::{Interval, SqlError, SqlResult, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ArrayOp {
    Length,
    Lower,
    Cardinality,
    Concat,
    Append,
    Remove,
    Position,
    Contains,
    Overlaps,
    /// `array_to_string`, on an array of text.
    Join,
    /// `string_to_array`.
    Split,
    /// All that `generate_series` returns.
    Series,
}

use ArrayOp::*;

impl ArrayOp {
    pub(super) fn is_total(self) -> bool {
        matches!(self, Length | Lower | Cardinality | Remove | Position | Contains | Overlaps)
    }

    pub(super) fn call(self, args: &[Value]) -> SqlResult<Value> {
        fn elements(array: &Value) -> &[Value] {
            array.as_array().unwrap_or_default()
        }
        let find =
            |array: &[Value], value: &Value| array.iter().position(|e| e.sql_cmp(value).is_eq());
        Ok(match (self, args) {
            (Concat, [Value::Null, Value::Null]) => Value::Null,
            (Concat, [a, b]) => {
                Value::try_array(elements(a).iter().chain(elements(b)).cloned().map(Ok))?
            }
            (Append, [a, b]) => Value::try_array(elements(a).iter().chain([b]).cloned().map(Ok))?,
            (Remove, [Value::Array(a), b]) => {
                Value::array(a.iter().filter(|e| e.sql_cmp(b).is_ne()).cloned())
            }
            (Position, [a, b]) => find(elements(a), b).map(|at| at as i64 + 1).into(),
            (Split, [Value::Text(text), Value::Null]) => {
                Value::try_array(text.chars().map(|c| Ok(c.to_string().into())))?
            }
            _ if args.iter().any(Value::is_null) => Value::Null,
            (Length, [Value::Array(a), Value::Int(1)]) if !a.is_empty() => {
                Value::Int(a.len() as i64)
            }
            (Lower, [Value::Array(a), Value::Int(1)]) if !a.is_empty() => Value::Int(1),
            (Length | Lower, _) => Value::Null,
            (Cardinality, [Value::Array(a)]) => Value::Int(a.len() as i64),
            (Contains, [Value::Array(a), Value::Array(b)]) => {
                b.iter().all(membership(a, b.len())).into()
            }
            (Overlaps, [Value::Array(a), Value::Array(b)]) => {
                b.iter().any(membership(a, b.len())).into()
            }
            (Join, [Value::Array(a), Value::Text(separator)]) => text::join(separator, a)?,
            (Split, [Value::Text(text), _]) if text.is_empty() => Value::array([]),
            (Split, [text, Value::Text(separator)]) if separator.is_empty() => {
                Value::array([text.clone()])
            }
            (Split, [Value::Text(text), Value::Text(separator)]) => {
                Value::try_array(text.split(&**separator).map(|part| Ok(part.into())))?
            }
            (Series, [first, last]) => series(first, last, &Value::Int(1))?,
            (Series, [first, last, step]) => series(first, last, step)?,
            _ => return Err(mistyped(self)),
        })
    }
}

/// Tells whether a value that is not null is in `array`, for so many questions.
fn membership(array: &[Value], questions: usize) -> impl Fn(&Value) -> bool {
    let mut sorted = Vec::new();
    if questions > 8 {
        sorted.extend(array);
        sorted.sort_unstable_by(|a, b| a.sql_cmp(b));
    }
    move |value| match () {
        () if value.is_null() => false,
        () if sorted.is_empty() => array.iter().any(|element| element.sql_cmp(value).is_eq()),
        () => sorted.binary_search_by(|element| element.sql_cmp(value)).is_ok(),
    }
}

fn series(first: &Value, last: &Value, step: &Value) -> SqlResult<Value> {
    let zero =
        if step.as_int().is_some() { Value::Int(0) } else { Value::Interval(Interval::default()) };
    let direction = step.sql_cmp(&zero);
    if direction.is_eq() {
        return Err(SqlError::invalid_parameter("step size cannot equal zero"));
    }
    let all = std::iter::successors(Some(Ok(first.clone())), |previous| match (previous, step) {
        (Ok(Value::Int(previous)), Value::Int(step)) => {
            Some(Ok(previous.checked_add(*step)?.into()))
        }
        (Ok(previous), _) => Some(TimeOp::Add.call(&[previous.clone(), step.clone()])),
        (Err(_), _) => None,
    });
    Value::try_array(
        all.take_while(|next| !next.as_ref().is_ok_and(|next| next.sql_cmp(last) == direction)),
    )
}
