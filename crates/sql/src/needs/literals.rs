//! What casts need, and so the reading of literals and parameters.
//!
//! Invariant: a text that is not known until the query runs needs all that any text could.

use tributary_value::{Expr, Type};

use super::{Feature, Notes};

/// Earlier releases count each field of an interval in 32 bits. No field this short overflows them.
const SHORT_FIELD: usize = 6;

/// Whether `expr` may be a text for which `test` holds.
pub(super) fn may_be(expr: &Expr, test: impl Fn(&str) -> bool) -> bool {
    let Some(value) = expr.as_const() else { return true };
    let mut values = value.as_array().unwrap_or(std::slice::from_ref(value)).iter();
    values.any(|value| value.as_str().is_some_and(&test))
}

impl Notes {
    pub fn cast(&mut self, input: &Expr, from: Type, to: Type) {
        let [from, to] = [from, to].map(|ty| ty.element().unwrap_or(ty));
        self.add_if((from, to) == (Type::Char, Type::Bpchar), Feature::PaddedChar);
        if from != to && (from == Type::Unknown || from.is_string()) {
            self.read(input, to);
        }
    }

    /// Its client may have declared its type, and then it is never cast.
    pub fn param(&mut self, ty: Type) {
        self.read(&Expr::Param(0), ty.element().unwrap_or(ty));
    }

    fn read(&mut self, input: &Expr, ty: Type) {
        let is_intricate = |text: &str| {
            let mut fields = text.split(|c: char| !c.is_ascii_digit());
            text.contains('.') || fields.any(|digits| digits.len() > SHORT_FIELD)
        };
        let is_escaped = |text: &str| text.contains('\\');
        self.add_if(ty == Type::Interval && may_be(input, is_intricate), Feature::IntervalInput);
        let is_octal = |text: &str| text.trim().trim_start_matches(['+', '-']).starts_with('0');
        self.add_if(ty == Type::Oid && may_be(input, is_octal), Feature::DecimalOid);
        self.add_if(ty == Type::Char && may_be(input, is_escaped), Feature::CharInput);
    }

    /// A type as it is written, with the `numbers` in its parentheses.
    pub fn modifier(&mut self, ty: Type, numbers: &[i32]) {
        use Type::{Interval, Numeric, Time, Timestamp, Timestamptz};
        match (ty.element().unwrap_or(ty), numbers) {
            (Time | Timestamp | Timestamptz | Interval, [.., 7..=i32::MAX]) => {
                self.add(Feature::ReducedPrecision)
            }
            (Numeric, &[precision, scale]) if !(0..=precision).contains(&scale) => {
                self.add(Feature::OuterScale);
            }
            _ => {}
        }
    }
}
