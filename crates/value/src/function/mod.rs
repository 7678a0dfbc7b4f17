//! Functions and operators, by family. Which names and types they go by is in `resolve`.
//!
//! The order of the variants here and in each family is part of the disk format: append.

mod array;
mod collate;
mod elementary;
mod hash;
mod json;
mod like;
mod math;
mod middle;
mod pattern;
mod regex;
mod similar;
mod template;
mod text;
mod time;

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

pub use self::array::ArrayOp;
pub use self::collate::CollateOp;
pub use self::json::JsonOp;
pub use self::math::MathOp;
pub use self::pattern::PatternOp;
pub use self::template::TemplateOp;
pub use self::text::TextOp;
pub use self::time::TimeOp;
use crate::inet::InetOp;
use crate::meter::{self, check_size};
use crate::needle::Needle;
use crate::{Ambient, AmbientCall, Expr, SqlError, SqlResult, SqlState, Type, Value, wire};

/// One overload of a function or operator. Get one from [`resolve`](crate::resolve).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    Ambient(AmbientCall),
    /// `IS DISTINCT FROM`, on arguments coerced as for `=`.
    IsDistinct,
    /// On arguments coerced as for `=`.
    NullIf,
    /// On arguments of their common type.
    Greatest,
    Least,
    /// `array[integer]`.
    Subscript,
    /// The text format of a value of this type.
    Print(Type),
    /// With the type of its result.
    Math(MathOp, Type),
    Text(TextOp),
    Pattern(PatternOp),
    Time(TimeOp),
    Template(TemplateOp),
    Array(ArrayOp),
    Json(JsonOp),
    Zone(crate::ZoneOp),
    /// A value's row encoding, as bytes, which tell `5` from `5.00`. Only planners call it.
    Spelling,
    /// Arithmetic on integers or floats that gives null where it would fail. Likewise.
    Attempt(MathOp, Type),
    /// A numeric's digits without its point, as a `bigint`, or null if they do not fit. Likewise.
    Units,
    Inet(InetOp),
    /// See [`Enum::cast`](crate::Enum::cast).
    Enumerate,
    /// The value of a `LIMIT` or an `OFFSET`, which fails as that would. Only planners call it.
    RowCount {
        is_offset: bool,
    },
    /// A text before, or past, all that match a `LIKE` pattern. Null if there is none. Likewise.
    LikeBound {
        is_past: bool,
    },
    Collate(CollateOp),
}

impl Function {
    /// Whether it cannot fail on these arguments, for any row.
    pub(crate) fn is_total(self, args: &[Expr]) -> bool {
        match self {
            Function::IsDistinct | Function::NullIf | Function::Greatest | Function::Least => true,
            Function::Subscript | Function::Spelling | Function::LikeBound { .. } => true,
            Function::Attempt(..) | Function::Units | Function::Inet(_) => true,
            Function::Collate(_) => true,
            Function::Print(ty) => ty.element().is_none(),
            Function::Math(op, ty) => op.is_total(ty, args),
            Function::Text(op) => op.is_total(),
            Function::Pattern(op) => op.is_total(args),
            Function::Template(_) | Function::Enumerate | Function::RowCount { .. } => false,
            Function::Array(op) => op.is_total(),
            Function::Time(op) => op.is_total(args),
            Function::Json(JsonOp::Part { .. }) => true,
            Function::Ambient(_) | Function::Json(_) | Function::Zone(_) => false,
        }
    }

    /// Whether it can take or make far more than its arguments weigh.
    pub(crate) fn may_be_costly(self, args: &[Expr]) -> bool {
        use TextOp::{PadEnd, PadStart, Repeat, Replace, Translate};
        match self {
            Function::Text(op) => matches!(op, Repeat | PadStart | PadEnd | Replace | Translate),
            Function::Pattern(PatternOp::Like | PatternOp::LikeAnyCase) => !self.is_total(args),
            Function::Array(op) => matches!(op, ArrayOp::Split | ArrayOp::Join | ArrayOp::Series),
            Function::Math(op, Type::Numeric) => {
                matches!(op, MathOp::Power | MathOp::SystemPower | MathOp::Sqrt)
            }
            Function::Pattern(_) | Function::Template(_) | Function::Json(JsonOp::Contains) => true,
            _ => false,
        }
    }

    /// The steps that it takes for each call, and for each byte of its arguments. One that can take
    /// longer than that counts the rest itself.
    fn price(self) -> (u64, u64) {
        match self {
            Function::Subscript | Function::Text(TextOp::OctetLength) => (0, 0),
            Function::RowCount { .. } => (0, 0),
            Function::Array(ArrayOp::Length | ArrayOp::Lower | ArrayOp::Cardinality) => (0, 0),
            Function::IsDistinct | Function::NullIf | Function::Greatest | Function::Least => {
                (0, 1)
            }
            Function::Math(op, _) | Function::Attempt(op, _) => (op.steps(), 8),
            Function::Units => (8, 8),
            Function::Text(op) => (50, op.steps_per_byte()),
            Function::Pattern(_) | Function::Json(_) => (50, 2),
            Function::Print(_) | Function::Array(_) => (100, 8),
            Function::Template(TemplateOp::Format) => (100, 4),
            Function::Template(_) => (100, 600),
            Function::Time(TimeOp::Part) => (500, 8),
            Function::Time(_) | Function::Inet(_) => (100, 8),
            Function::Zone(_) | Function::Ambient(_) => (500, 8),
            Function::Spelling | Function::LikeBound { .. } => (0, 1),
            Function::Enumerate | Function::Collate(_) => (50, 0),
        }
    }

    pub(crate) fn call(self, args: &[Value], ambient: &mut dyn Ambient) -> SqlResult<Value> {
        let (each_call, each_byte) = self.price();
        meter::count(each_call);
        for arg in args.iter().filter(|_| each_byte > 0) {
            meter::spend(each_byte * arg.weight() as u64)?;
        }
        made(self.compute(args, ambient)?)
    }

    fn compute(self, args: &[Value], ambient: &mut dyn Ambient) -> SqlResult<Value> {
        match (self, args) {
            (Function::IsDistinct, [a, b]) => Ok(a.sql_cmp(b).is_ne().into()),
            (Function::NullIf, [a, b]) => {
                Ok(if a.sql_cmp(b).is_eq() { Value::Null } else { a.clone() })
            }
            (Function::Greatest, _) => Ok(extreme(args, Ordering::Less)),
            (Function::Least, _) => Ok(extreme(args, Ordering::Greater)),
            (Function::Text(op @ (TextOp::Concat | TextOp::ConcatWith)), _) => op.call(args),
            (Function::Template(op), _) => op.call(args),
            (Function::Array(op), _) => op.call(args),
            (
                Function::Json(op @ (JsonOp::Get | JsonOp::GetText)),
                [Value::Text(document), step],
            ) if !step.is_null() => {
                crate::accidents::check_strings(document).and_then(|()| op.call(args))
            }
            (Function::Json(op), _) => op.call(args),
            (Function::Ambient(call @ crate::AmbientCall::SetConfig), _) => {
                ambient.call(call, args)
            }
            _ if args.iter().any(Value::is_null) => Ok(Value::Null),
            (Function::Ambient(call), _) => ambient.call(call, args),
            (Function::Subscript, [Value::Array(elements), Value::Int(index)]) => {
                let index = usize::try_from(*index).ok().and_then(|index| index.checked_sub(1));
                Ok(index.and_then(|index| elements.get(index)).cloned().unwrap_or_default())
            }
            (Function::Spelling, [value]) => Ok(Value::Bytes(crate::row::encode([value]).into())),
            (Function::Print(ty), [value]) => Ok(wire::to_text(value, ty).into()),
            (Function::Math(op, ty), _) => op.call(ty, args),
            (Function::Attempt(op, ty), _) => Ok(op.call(ty, args).unwrap_or_default()),
            (Function::Units, [Value::Numeric(number)]) => Ok(number.units().into()),
            (Function::RowCount { is_offset }, [Value::Int(count)]) => {
                row_count(*count, is_offset).map(|_| Value::Int(*count))
            }
            (Function::LikeBound { is_past }, [Value::Text(pattern)]) => {
                Ok(like::bound(pattern, is_past).into())
            }
            (Function::Text(op), _) => op.call(args),
            (Function::Pattern(op), _) => op.call(args),
            (Function::Time(op), _) => op.call(args),
            (Function::Enumerate, [labels, Value::Text(name), Value::Array(values)]) => {
                crate::enumeration::enumerate(labels, name, values)
            }
            (Function::Collate(op), [Value::Text(text), Value::Text(how)]) => op.call(text, how),
            (Function::Inet(op), _) => op.call(args),
            (Function::Zone(op), _) => op.call(args),
            _ => Err(mistyped(self)),
        }
    }
}

/// The value, other than null, that is `worse` than no other. Of equal values the first wins.
fn extreme(values: &[Value], worse: Ordering) -> Value {
    let mut present = values.iter().filter(|value| !value.is_null());
    let Some(first) = present.next() else { return Value::Null };
    let best = present.fold(Needle::new(first), |best, value| {
        if best.compare(value) == worse { Needle::new(value) } else { best }
    });
    best.value.clone()
}

/// The value of a `LIMIT`, or of an `OFFSET`.
pub fn row_count(count: i64, is_offset: bool) -> SqlResult<usize> {
    let (clause, state) = match is_offset {
        true => ("OFFSET", SqlState::INVALID_ROW_COUNT_IN_OFFSET),
        false => ("LIMIT", SqlState::INVALID_ROW_COUNT_IN_LIMIT),
    };
    usize::try_from(count)
        .map_err(|_| SqlError::new(state, format!("{clause} must not be negative")))
}

#[cold]
pub(crate) fn mistyped(function: impl std::fmt::Debug) -> SqlError {
    SqlError::internal(format!("{function:?} was called with arguments of the wrong types"))
}

/// Counts a value that was just made, and fails if it weighs too much.
#[inline]
pub(crate) fn made(value: Value) -> SqlResult<Value> {
    let weight = value.weight();
    check_size(weight)?;
    meter::make(weight).map(|()| value)
}
