//! How a session wants times printed.
//!
//! Invariant: rows are encoded in the default style, so that all sessions can share the cached ones. Only
//! what is about to be sent is printed in another.

use tributary_value::{Type, Value, Zone};

use super::is_instant;

/// `TimeZone` and `IntervalStyle`.
#[derive(Clone, Default)]
pub struct Style {
    /// `None` for UTC.
    pub zone: Option<Zone>,
    pub has_iso_intervals: bool,
}

impl Style {
    #[inline]
    pub fn is_default(&self) -> bool {
        self.zone.is_none() && !self.has_iso_intervals
    }

    /// Whether it prints such a value otherwise than the default does.
    pub fn changes(&self, ty: Type) -> bool {
        self.zone.is_some() && is_instant(ty) || self.has_iso_intervals && ty.has_intervals()
    }

    /// As text, for a type that it [changes](Self::changes).
    pub fn print(&self, value: &Value) -> Value {
        match (value, &self.zone) {
            (Value::Array(elements), _) => Value::array(elements.iter().map(|it| self.print(it))),
            (Value::Interval(interval), _) => interval.iso_8601().into(),
            (_, Some(zone)) => zone.print(value),
            (_, None) => value.clone(),
        }
    }
}
