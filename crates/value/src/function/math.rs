//! Arithmetic on numbers. A result that does not fit its type is an error.

use bigdecimal::RoundingMode;
use serde::{Deserialize, Serialize};

use super::{elementary, mistyped};
use crate::numeric::division_by_zero;
use crate::value::NAN;
use crate::{Expr, Float, Numeric, SqlError, SqlResult, SqlState, Type, Value, cast};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MathOp {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Negate,
    Abs,
    Sign,
    Round,
    Trunc,
    Floor,
    Ceil,
    /// This and the other `System` ones ask the system's library, and no statement is bound to them.
    /// They are in what an older version logged or defined, which has to go on giving the same bits:
    /// a later entry may expect them, and a source finds a row's entry by working them out again.
    SystemPower,
    Sqrt,
    SystemExp,
    SystemLn,
    SystemLog,
    BitAnd,
    BitOr,
    BitXor,
    BitNot,
    ShiftLeft,
    ShiftRight,
    Power,
    Exp,
    Ln,
    Log,
}

use MathOp::*;

impl MathOp {
    pub(super) fn is_total(self, ty: Type, args: &[Expr]) -> bool {
        match self {
            Sign | BitAnd | BitOr | BitXor | BitNot | ShiftLeft | ShiftRight => true,
            Negate | Abs => !ty.is_integer(),
            Round | Trunc | Floor | Ceil => ty.is_float(),
            Divide | Remainder => matches!(args, [_, Expr::Const(Value::Int(1..))]),
            _ => false,
        }
    }

    /// What a call costs, besides the digits of its numerics.
    pub(super) fn steps(self) -> u64 {
        match self {
            Power => 2 * elementary::STEPS,
            Exp | Ln | Log => elementary::STEPS,
            _ => 8,
        }
    }

    pub(super) fn call(self, ty: Type, args: &[Value]) -> SqlResult<Value> {
        match *args {
            [Value::Int(a), Value::Int(b)] => self.on_ints(a, b, ty),
            [Value::Int(a)] => self.on_ints(a, 0, ty),
            [Value::Float(Float(a)), Value::Float(Float(b))] => self.on_floats(a, b, ty),
            [Value::Float(Float(a))] => self.on_float(a),
            [Value::Numeric(ref a), Value::Numeric(ref b)] => {
                self.on_numerics(a, b).map(Value::Numeric)
            }
            [Value::Numeric(ref a), Value::Int(scale)] => {
                self.on_numeric(a, scale).map(Value::Numeric)
            }
            [Value::Numeric(ref a)] => self.on_numeric(a, 0).map(Value::Numeric),
            _ => Err(mistyped(self)),
        }
    }

    fn on_ints(self, a: i64, b: i64, ty: Type) -> SqlResult<Value> {
        let result = match self {
            Add => a.checked_add(b),
            Subtract => a.checked_sub(b),
            Multiply => a.checked_mul(b),
            Divide | Remainder if b == 0 => return Err(division_by_zero()),
            Divide => a.checked_div(b),
            Remainder => Some(a.wrapping_rem(b)),
            Negate => a.checked_neg(),
            Abs => a.checked_abs(),
            BitAnd => Some(a & b),
            BitOr => Some(a | b),
            BitXor => Some(a ^ b),
            BitNot => Some(!a),
            ShiftLeft if ty == Type::Int8 => Some(a.wrapping_shl(b as u32)),
            ShiftLeft if ty == Type::Int4 => Some((a as i32).wrapping_shl(b as u32).into()),
            ShiftLeft => Some(((a as i32).wrapping_shl(b as u32) as i16).into()),
            ShiftRight if ty == Type::Int8 => Some(a.wrapping_shr(b as u32)),
            ShiftRight => Some((a as i32).wrapping_shr(b as u32).into()),
            _ => return Err(mistyped(self)),
        };
        cast::integer(result, ty)
    }

    fn on_floats(self, a: f64, b: f64, ty: Type) -> SqlResult<Value> {
        let infinite = a.is_infinite() || b.is_infinite();
        let (result, may_be_zero) = match self {
            Add => (a + b, true),
            Subtract => (a - b, true),
            Multiply => (a * b, a == 0.0 || b == 0.0),
            Divide if b == 0.0 && !a.is_nan() => return Err(division_by_zero()),
            Divide => (a / b, a == 0.0 || infinite),
            Power | SystemPower
                if (a == 0.0 && b < 0.0) || (a < 0.0 && b.is_finite() && b.fract() != 0.0) =>
            {
                return Err(undefined_power());
            }
            Power => (elementary::power(a, b), a == 0.0 || infinite),
            SystemPower => (a.powf(b), a == 0.0 || infinite),
            _ => return Err(mistyped(self)),
        };
        cast::float(with_portable_nan(result, [a, b]), ty, infinite, may_be_zero)
    }

    fn on_float(self, a: f64) -> SqlResult<Value> {
        Ok(Value::float(match self {
            Negate => -a,
            Abs => a.abs(),
            Sign => f64::from(i8::from(a > 0.0) - i8::from(a < 0.0)),
            _ if a.is_nan() => NAN.copysign(a),
            Round => a.round_ties_even(),
            Trunc => a.trunc(),
            Floor => a.floor(),
            Ceil => a.ceil(),
            Sqrt if a < 0.0 => return Err(undefined_power()),
            Sqrt => a.sqrt(),
            Exp | SystemExp => {
                let result = if self == Exp { elementary::exp(a) } else { a.exp() };
                return cast::float(result, Type::Float8, a.is_infinite(), a.is_infinite());
            }
            Ln | Log | SystemLn | SystemLog if a <= 0.0 => {
                return Err(SqlError::new(
                    SqlState::INVALID_ARGUMENT_FOR_LOG,
                    "cannot take logarithm of zero or a negative number",
                ));
            }
            Ln => elementary::ln(a),
            Log => elementary::log10(a),
            SystemLn => a.ln(),
            SystemLog => a.log10(),
            _ => return Err(mistyped(self)),
        }))
    }

    fn on_numerics(self, a: &Numeric, b: &Numeric) -> SqlResult<Numeric> {
        match self {
            Add => a.add(b),
            Subtract => a.add(&b.negate()),
            Multiply => a.multiply(b),
            Divide => a.divide(b),
            Remainder => a.remainder(b),
            Power | SystemPower => numeric_power(a, b),
            _ => Err(mistyped(self)),
        }
    }

    fn on_numeric(self, a: &Numeric, scale: i64) -> SqlResult<Numeric> {
        match self {
            Negate => Ok(a.negate()),
            Abs => Ok(if a.is_negative() { a.negate() } else { a.clone() }),
            Sign if a.is_nan() => Ok(Numeric::NAN),
            Sign => Ok((a.sql_cmp(&0.into()) as i64).into()),
            Round => a.round(scale, RoundingMode::HalfUp),
            Trunc => a.round(scale, RoundingMode::Down),
            Floor => a.round(0, RoundingMode::Floor),
            Ceil => a.round(0, RoundingMode::Ceiling),
            Sqrt if a.is_negative() => Err(undefined_power()),
            Sqrt => a.sqrt(),
            _ => Err(only_for_floats(&format!("{self:?}").to_lowercase())),
        }
    }
}

/// The bits of a NaN that arithmetic gives depend on the processor and the compiler. This takes the
/// sign that x86 does, and so most PostgreSQLs: an operand's, or else minus.
fn with_portable_nan(result: f64, operands: [f64; 2]) -> f64 {
    if !result.is_nan() {
        return result;
    }
    NAN.copysign(operands.into_iter().find(|operand| operand.is_nan()).unwrap_or(-1.0))
}

fn numeric_power(base: &Numeric, exponent: &Numeric) -> SqlResult<Numeric> {
    let whole = exponent.to_int().filter(|whole| exponent.sql_cmp(&(*whole).into()).is_eq());
    match whole {
        None if exponent.is_nan() && base.sql_cmp(&1.into()).is_eq() => Ok(1.into()),
        None if exponent.is_nan() || base.is_nan() => Ok(Numeric::NAN),
        _ if base.is_zero() && exponent.is_negative() => Err(undefined_power()),
        Some(exponent) => base.power(exponent),
        None if base.is_negative() => Err(undefined_power()),
        None => Err(only_for_floats("a fractional power")),
    }
}

fn only_for_floats(what: &str) -> SqlError {
    SqlError::unsupported(format_args!("{what} of a numeric"))
        .with_hint("Cast it to double precision.")
}

fn undefined_power() -> SqlError {
    SqlError::new(
        SqlState::INVALID_ARGUMENT_FOR_POWER,
        "the power or root is undefined or not a real number",
    )
}
