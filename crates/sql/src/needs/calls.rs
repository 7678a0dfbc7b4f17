//! What the calls of functions, operators and aggregates need.
//!
//! Invariant: a name is listed only if the survey calls it, which it does for all that are listed.

use tributary_value::{Expr, Type, Value};

use super::literals::may_be;
use super::{Feature, Notes};

pub const SURVEYED_OPERATORS: &str = "= <> < <= > >= + - * / % ^ @ & | # ~ << >> <<= >>= || ~~ !~~ ~~* !~~* !~ ~* !~* ^@ @> <@ && \
     -> ->> #> #>> ? ?| ?&";

pub const SURVEYED_FUNCTIONS: &str = "abs age array_agg array_append array_cat array_length array_lower array_position array_prepend \
     array_remove array_to_json array_to_string array_upper ascii avg bool_and bool_or btrim \
     cardinality ceil ceiling char_length character_length chr concat concat_ws count date_part \
     date_trunc decode encode every exp extract family floor format generate_series host initcap \
     json_agg json_array_length json_build_array json_build_object json_object_agg json_typeof \
     jsonb_agg jsonb_array_length jsonb_build_array jsonb_build_object jsonb_object_agg jsonb_typeof \
     left length like_escape ln log log10 lower lpad ltrim make_date masklen max md5 min mod \
     octet_length pi position pow power regexp_replace repeat replace reverse right round rpad rtrim \
     sign split_part sqrt starts_with string_agg string_to_array strpos substr substring sum timezone \
     to_char to_date to_json to_jsonb to_timestamp translate trunc unnest upper";

/// No survey can compare these. They are all the start of the transaction, which is asked of PostgreSQL itself.
const CLOCKS: [&str; 6] = [
    "now",
    "current_timestamp",
    "transaction_timestamp",
    "current_date",
    "localtime",
    "localtimestamp",
];

fn is_surveyed(name: &str) -> bool {
    SURVEYED_OPERATORS.split(' ').chain(SURVEYED_FUNCTIONS.split(' ')).any(|it| it == name)
}

/// Whether PostgreSQL finds no such call, or finds several, or gives it another type. It has overloads for
/// types that we lack, and converts no array to suit another that it is compared with.
fn is_loose(name: &str, given: &[Type]) -> bool {
    use Type::{Char, Name, Unknown};
    match (name, given) {
        ("||" | "concat_ws", [_]) | ("-", [Unknown, Unknown]) => true,
        ("trunc" | "unnest", [Unknown])
        | ("to_char", [Unknown, _])
        | ("date_trunc", [_, Unknown]) => true,
        ("||", _) => given.contains(&Char),
        ("nullif", [a, b]) if a != b && given.contains(&Name) => !given.contains(&Unknown),
        (_, [a, b]) => is_comparison(name) && a.element().and(b.element()).is_some() && a != b,
        _ => false,
    }
}

fn is_comparison(name: &str) -> bool {
    matches!(name, "=" | "<>" | "<" | "<=" | ">" | ">=" | "@>" | "<@" | "&&" | "nullif")
}

/// Whether `expr` may be other than a number for which `is_safe` holds.
fn may_not_be(expr: &Expr, is_safe: impl Fn(f64) -> bool) -> bool {
    let number = match expr.as_const() {
        Some(Value::Int(number)) => Some(*number as f64),
        Some(Value::Float(number)) => Some(number.0),
        Some(Value::Numeric(number)) => number.to_string().parse().ok(),
        _ => None,
    };
    !number.is_some_and(is_safe)
}

impl Notes {
    /// The arguments were written with the types `given`, and are to be converted to those `taken`.
    pub fn call(&mut self, name: &str, given: &[Type], taken: &[Type], args: &[Expr]) {
        use Type::{Bytea, Float4, Float8, Interval, Numeric, Text, Unknown};
        self.add_if(
            name != "nullif" && !CLOCKS.contains(&name) && !is_surveyed(name),
            Feature::Unsurveyed,
        );
        self.add_if(is_loose(name, given), Feature::LooseTypes);
        self.add_if(name == "extract", Feature::Extract);
        match (name, taken) {
            ("^" | "pow" | "power", [Numeric, _]) => self.add(Feature::NumericPower),
            ("^" | "pow" | "power" | "exp", [Float8, ..]) => self.add(Feature::FloatLimits),
            ("/", [Float4 | Float8, _]) => {
                self.add_if(may_not_be(&args[1], f64::is_normal), Feature::FloatLimits);
            }
            ("split_part", _) => {
                self.add_if(may_not_be(&args[2], |at| at > 0.0), Feature::NegativePart);
            }
            ("to_char", [Type::Int4 | Type::Int8 | Numeric | Float4 | Float8, _]) => {
                let is_local =
                    |template: &str| template.to_ascii_uppercase().contains(['D', 'G', 'L', 'S']);
                self.add_if(may_be(&args[1], is_local), Feature::LocalNumber);
            }
            ("min" | "max", [Bytea]) => self.add(Feature::ExtremeBytes),
            ("extract" | "date_part", [_, Interval]) => {
                let is_quarter = |unit: &str| unit.starts_with(['q', 'Q']);
                self.add_if(may_be(&args[0], is_quarter), Feature::IntervalQuarter);
            }
            ("~" | "!~" | "~*" | "!~*" | "substring" | "regexp_replace", [_, Text, ..]) => {
                let has_class = |pattern: &str| {
                    pattern.split_once('[').is_some_and(|(_, rest)| rest.contains(['\\', ':']))
                };
                // A `SIMILAR` pattern has an escape of its own.
                let is_similar = name == "substring" && taken.len() == 3;
                self.add_if(is_similar || may_be(&args[1], has_class), Feature::ClassEscape);
            }
            ("||" | "array_append" | "array_prepend" | "array_cat", _)
            | ("array_position" | "array_remove", _) => {
                let is_array = taken.iter().any(|ty| ty.element().is_some());
                let is_cast = given.iter().zip(taken).any(|(a, b)| a != b && *a != Unknown);
                self.add_if(is_array && is_cast, Feature::MixedArray);
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tributary_value::resolve;

    use super::*;
    use crate::bind::AGGREGATE_NAMES;

    /// To pass, add the name to a list above, and run `tests/releases/` against every release.
    #[test]
    fn all_that_a_cache_could_call_is_surveyed() {
        let names = resolve::computed_names();
        assert!(names.contains("array_remove") && names.contains("?|") && !names.contains("now"));
        let names = names.iter().map(String::as_str).chain(AGGREGATE_NAMES.concat());
        // That one depends on the server's byte order, so no survey can vouch for it, and it is always relayed.
        assert_eq!(Vec::from_iter(names.filter(|name| !is_surveyed(name))), ["hashtext"]);
    }
}
