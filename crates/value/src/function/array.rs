//! Functions on arrays. Several of them take a null array for an empty one.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};

use super::{TimeOp, mistyped, text};
use crate::needle::{Needle, key_of};
use crate::{Interval, Rules, SqlError, SqlResult, Value, meter};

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
        Ok(match (self, args) {
            (Concat, [Value::Null, Value::Null]) => Value::Null,
            (Concat, [a, b]) => {
                Value::try_array(elements(a).iter().chain(elements(b)).cloned().map(Ok))?
            }
            (Append, [a, b]) => Value::try_array(elements(a).iter().chain([b]).cloned().map(Ok))?,
            (Remove, [Value::Array(a), b]) => {
                let unwanted = Needle::new(b);
                Value::array(a.iter().filter(|e| unwanted.compare(e).is_ne()).cloned())
            }
            (Position, [a, b]) => {
                Needle::new(b).position_in(elements(a)).map(|at| at as i64 + 1).into()
            }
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
                b.iter().all(membership(a, b.len())?).into()
            }
            (Overlaps, [Value::Array(a), Value::Array(b)]) => {
                b.iter().any(membership(a, b.len())?).into()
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
fn membership(array: &[Value], questions: usize) -> SqlResult<impl Fn(&Value) -> bool> {
    const FEW: usize = 8;
    // A pass for each of a few questions, or hashing, which takes about as long.
    let weight: usize = array.iter().map(Value::weight_as_element).sum();
    if Rules::V7.hold() {
        meter::spend((questions.min(FEW) * weight) as u64)?;
    }
    // Nothing depends on the order of this set, which differs from one process to the next.
    let keys = (questions > FEW).then(|| array.iter().map(key_of).collect::<HashSet<_>>());
    Ok(move |value: &Value| match &keys {
        _ if value.is_null() => false,
        None => Needle::new(value).position_in(array).is_some(),
        Some(keys) => keys.contains(&key_of(value)),
    })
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
