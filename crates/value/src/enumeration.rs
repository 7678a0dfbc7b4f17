//! Enums: the types of `CREATE TYPE ... AS ENUM`.
//!
//! A value is held as bytes: its rank, and then its label. So it sorts and prints without its type's
//! definition, which is needed only to read a label.
//!
//! Invariant: a label keeps its rank and its spelling for ever. A new one takes a rank between its
//! neighbours', so no stored value has to change.

use serde::{Deserialize, Serialize};

use crate::wire::{self, Format};
use crate::{Expr, Function, SqlError, SqlResult, SqlState, Type, Value, meter};

const RANK_BYTES: usize = size_of::<i64>();
/// The distance between the ranks of labels that are added at either end.
const RANK_STEP: i64 = 1 << 32;
const LONGEST_LABEL: usize = 63;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enum {
    /// An array of it has the next.
    pub oid: u32,
    pub name: String,
    /// In order, each with its rank.
    pub labels: Vec<(i64, String)>,
}

/// Of the bytes of a value.
pub(crate) fn label_of(bytes: &[u8]) -> &[u8] {
    bytes.get(RANK_BYTES..).unwrap_or_default()
}

fn value_of((rank, label): &(i64, String)) -> Value {
    Value::Bytes([&(rank ^ i64::MIN).to_be_bytes(), label.as_bytes()].concat().into())
}

/// Turns a text, or each of an array, into the value that `find` gives for it.
fn ranked(
    input: &Value,
    name: &str,
    find: &impl Fn(&str) -> SqlResult<Option<Value>>,
) -> SqlResult<Value> {
    if let Value::Array(labels) = input {
        return Value::try_array(labels.iter().map(|label| ranked(label, name, find)));
    }
    let Some(label) = input.as_str() else { return Ok(Value::Null) };
    find(label)?.ok_or_else(|| {
        let message = format!("invalid input value for enum {name}: \"{label}\"");
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    })
}

/// What the expression of [`Enum::cast`] calls.
pub(crate) fn enumerate(input: &Value, name: &str, values: &[Value]) -> SqlResult<Value> {
    ranked(input, name, &|label| {
        meter::spend(4 * values.len() as u64)?;
        let is_it =
            |value: &&Value| matches!(value, Value::Bytes(it) if label_of(it) == label.as_bytes());
        Ok(values.iter().find(is_it).cloned())
    })
}

impl Enum {
    pub fn ty(&self) -> Type {
        Type::Enum(self.oid)
    }

    pub fn position(&self, label: &str) -> Option<usize> {
        self.labels.iter().position(|(_, known)| known == label)
    }

    /// Each label with its `pg_enum.enumsortorder`.
    pub fn sort_orders(&self) -> impl Iterator<Item = (f32, &str)> {
        self.labels.iter().map(|(rank, label)| (*rank as f32 / RANK_STEP as f32, &**label))
    }

    /// Adds a label that it lacks, as the one at position `at`.
    pub fn insert(&mut self, at: usize, label: &str) -> SqlResult<()> {
        if label.len() > LONGEST_LABEL {
            return Err(SqlError::new(
                SqlState::INVALID_NAME,
                format!("invalid enum label \"{label}\""),
            ));
        }
        let rank = match (self.labels[..at].last(), self.labels.get(at)) {
            (None, None) => RANK_STEP,
            (Some((before, _)), None) => before + RANK_STEP,
            (None, Some((after, _))) => after - RANK_STEP,
            (Some((before, _)), Some((after, _))) if after - before > 1 => before.midpoint(*after),
            _ => return Err(SqlError::unsupported("adding more than 32 labels in one place")),
        };
        self.labels.insert(at, (rank, label.to_owned()));
        Ok(())
    }

    /// The value of a text, or the values of an array of them.
    pub fn value(&self, labels: &Value) -> SqlResult<Value> {
        ranked(labels, &self.name, &|label| {
            meter::spend(4 * self.labels.len() as u64)?;
            Ok(self.position(label).map(|at| value_of(&self.labels[at])))
        })
    }

    /// [`Self::value`] of what `labels` evaluates to. It knows only the labels of today.
    pub fn cast(&self, labels: Expr) -> Expr {
        let values = Value::array(self.labels.iter().map(value_of));
        let known = [Value::text(&self.name), values].map(Expr::Const);
        Expr::Call(Function::Enumerate, [labels].into_iter().chain(known).collect())
    }

    /// [`wire::read`], where `ty` is this enum or an array of it.
    pub fn read(&self, bytes: &[u8], ty: Type, format: Format) -> SqlResult<Value> {
        self.value(&wire::read_labels(bytes, ty, format)?)
    }
}
