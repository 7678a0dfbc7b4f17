//! Comparing one value with many.
//!
//! Comparing a `char(n)` goes through all its trailing spaces, and comparing a numeric may convert
//! all its digits, however short the other side is. So a long one is turned into its [`key`] first,
//! and keys are compared only as far as the shorter goes.
//!
//! Invariant: the time that anything here takes is about that of one pass over each value.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use crate::{Rules, Value, key};

/// Up to this [weight](Value::weight), a comparison takes about as long as making a key.
const SHORT: usize = 256;

/// A value that is compared with many others of its type.
pub(crate) struct Needle<'a> {
    pub value: &'a Value,
    key: Option<Vec<u8>>,
}

fn is_slow_to_compare(value: &Value) -> bool {
    matches!(value, Value::Padded(_) | Value::Numeric(_) | Value::Array(_))
        && value.weight() > SHORT
        && Rules::V7.hold()
}

/// Counts the work.
pub(crate) fn key_of(value: &Value) -> Vec<u8> {
    Rules::V7.count(50 + 2 * value.weight() as u64);
    key::encode([value])
}

impl<'a> Needle<'a> {
    #[inline]
    pub fn new(value: &'a Value) -> Self {
        Needle { value, key: is_slow_to_compare(value).then(|| key_of(value)) }
    }

    pub fn is_long(&self) -> bool {
        self.key.is_some()
    }

    /// As [`Value::sql_cmp`].
    #[inline]
    pub fn compare(&self, other: &Value) -> Ordering {
        match &self.key {
            Some(key) => key.cmp(&key_of(other)),
            None => self.value.sql_cmp(other),
        }
    }

    pub fn position_in(&self, elements: &[Value]) -> Option<usize> {
        elements.iter().position(|element| self.compare(element).is_eq())
    }
}

/// The first of each set of `values` that are equal in SQL, in SQL's order.
pub fn sorted_distinct(values: &[Value]) -> Vec<&Value> {
    if values.iter().any(is_slow_to_compare) {
        let mut by_key = BTreeMap::new();
        values.iter().for_each(|value| _ = by_key.entry(key_of(value)).or_insert(value));
        return by_key.into_values().collect();
    }
    let mut values: Vec<&Value> = values.iter().collect();
    values.sort_by(|a, b| a.sql_cmp(b));
    values.dedup_by(|a, b| a.sql_cmp(b).is_eq());
    values
}
