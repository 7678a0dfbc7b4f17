//! The options of `CREATE SEQUENCE`, `ALTER SEQUENCE` and an identity column, checked as PostgreSQL does.
//!
//! Invariant: a sequence that they make starts, and restarts, within its bounds.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tributary_schema::{Catalog, Sequence, range_of};
use tributary_value::{SqlResult, Type};

use crate::ast::{self, N, Node, each, option_flag, option_text, pg, required};
use crate::bind::type_named;
use crate::error::{bail, error, unsupported};

/// By name.
pub(super) struct SequenceOptions<'a>(BTreeMap<&'a str, &'a pg::DefElem>);

impl<'a> SequenceOptions<'a> {
    pub fn read(options: &'a [Node]) -> SqlResult<Self> {
        let mut all = BTreeMap::new();
        for option in each!(DefElem, options) {
            match option.defname.as_str() {
                "as" | "cache" | "increment" | "maxvalue" | "minvalue" => {}
                "owned_by" | "restart" | "start" => {}
                "cycle" if !option_flag(option)? => {}
                other => {
                    return unsupported(format_args!("a sequence with {}", other.to_uppercase()));
                }
            }
            if all.insert(option.defname.as_str(), &**option).is_some() {
                bail!(SYNTAX_ERROR, "conflicting or redundant options");
            }
        }
        Ok(Self(all))
    }

    pub fn get(&self, name: &str) -> Option<&'a pg::DefElem> {
        self.0.get(name).copied()
    }

    /// `Some(None)` if the option is given without one, as in `NO MINVALUE` or a bare `RESTART`.
    pub fn number(&self, name: &str) -> SqlResult<Option<Option<i64>>> {
        let parse = |option: &pg::DefElem| {
            let out_of_range = |_| error!(NUMERIC_VALUE_OUT_OF_RANGE, "{name} must be a bigint");
            option
                .arg
                .as_ref()
                .map(|_| option_text(option)?.parse().map_err(out_of_range))
                .transpose()
        };
        self.get(name).map(parse).transpose()
    }

    pub fn declared_type(&self, catalog: &Catalog) -> SqlResult<Option<Type>> {
        let Some(option) = self.get("as") else { return Ok(None) };
        let ty = match ast::kind(required(&option.arg)?)? {
            N::TypeName(name) => Some(type_named(name, catalog)?.0),
            _ => None,
        };
        if !ty.is_some_and(Type::is_integer) {
            bail!(INVALID_PARAMETER_VALUE, "sequence type must be smallint, integer, or bigint");
        }
        Ok(ty)
    }

    /// Sets the bounds and the cache of a sequence of this type. Returns the values that it may give.
    pub fn set_limits(&self, sequence: &mut Sequence, ty: Type) -> SqlResult<RangeInclusive<i64>> {
        let whole = range_of(ty);
        sequence.min = self.number("minvalue")?.unwrap_or(sequence.min);
        sequence.max = self.number("maxvalue")?.unwrap_or(sequence.max);
        // A far end that is its type's own follows the type, if that changes.
        sequence.min.take_if(|min| sequence.increment < 0 && min == whole.start());
        sequence.max.take_if(|max| sequence.increment > 0 && max == whole.end());
        for (name, bound) in [("MAXVALUE", sequence.max), ("MINVALUE", sequence.min)] {
            if let Some(bound) = bound.filter(|bound| !whole.contains(bound)) {
                bail!(
                    INVALID_PARAMETER_VALUE,
                    "{name} ({bound}) is out of range for sequence data type {ty}"
                );
            }
        }
        let (min, max) = sequence.range_as(ty).into_inner();
        if min >= max {
            bail!(INVALID_PARAMETER_VALUE, "MINVALUE ({min}) must be less than MAXVALUE ({max})");
        }
        sequence.cache = self.number("cache")?.flatten().unwrap_or(sequence.cache);
        if sequence.cache < 1 {
            bail!(INVALID_PARAMETER_VALUE, "CACHE ({}) must be greater than zero", sequence.cache);
        }
        Ok(min..=max)
    }
}

/// For the value of a `START` or a `RESTART`.
pub(super) fn check_within(option: &str, value: i64, range: &RangeInclusive<i64>) -> SqlResult<()> {
    let (than, bound) = match value {
        _ if value < *range.start() => ("less than MINVALUE", range.start()),
        _ if value > *range.end() => ("greater than MAXVALUE", range.end()),
        _ => return Ok(()),
    };
    bail!(INVALID_PARAMETER_VALUE, "{option} value ({value}) cannot be {than} ({bound})")
}
