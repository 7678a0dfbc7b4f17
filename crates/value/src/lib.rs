//! SQL values, their encodings and scalar expressions, with PostgreSQL's semantics.
//!
//! Nothing here does I/O, reads a clock, draws a random number or asks the system's mathematical
//! library, so every replica that evaluates an expression gets the same answer, to the bit, and the
//! same verdict on its cost ([`meter`]). Only calls that an older version stored still ask that
//! library ([`MathOp::SystemPower`]).
//! Text sorts as in the `C` collation and the time zone is UTC,
//! unless an expression names another.

mod accidents;
mod ambient;
mod cast;
mod datetime;
mod enumeration;
mod error;
mod eval;
mod expr;
mod function;
pub mod heap;
mod inet;
mod json;
pub mod key;
pub mod meter;
mod moments;
mod needle;
mod numeric;
pub mod panics;
pub mod planning;
pub mod resolve;
pub mod row;
mod rules;
pub mod share;
mod sum;
mod types;
mod value;
pub mod wire;

pub use ambient::{Advisory, Ambient, AmbientCall, CatalogCall, Measure, Securable, Signal};
pub use datetime::zone::{Zone, ZoneOp};
pub use enumeration::Enum;
pub use error::{Cause, SqlError, SqlResult, SqlState, Subject};
pub use eval::Scope;
pub use expr::{Comparison, Expr};
pub use function::{
    ArrayOp, CollateOp, Function, JsonOp, MathOp, PatternOp, TemplateOp, TextOp, TimeOp, row_count,
};
pub use meter::Meter;
pub use moments::Moments;
pub use needle::sorted_distinct;
pub use numeric::Numeric;
pub use rules::Rules;
pub use sum::Sum;
pub use types::{Element, Named, Type};
pub use value::{Direction, Float, Interval, Row, Value};
