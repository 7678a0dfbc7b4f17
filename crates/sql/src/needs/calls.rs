//! What the calls of functions, operators and aggregates need.
//!
//! Invariant: a name is listed only if the survey calls it, which it does for all that are listed.

use tributary_value::{Expr, Type};

use super::{Feature, Notes};

pub const SURVEYED_OPERATORS: &str =
    "= <> < <= > >= + - * / % ^ @ & | # ~ << >> <<= >>= || ~~ !~~ ~~* !~~* !~ ~* !~* ^@ @> <@ && \
     -> ->> #> #>> ? ?| ?&";

pub const SURVEYED_FUNCTIONS: &str =
    "abs age array_agg array_append array_cat array_length array_lower array_position array_prepend \
     array_remove array_to_json array_to_string array_upper ascii avg bool_and bool_or btrim \
     cardinality ceil ceiling char_length character_length chr concat concat_ws count date_part \
     date_trunc decode encode every exp extract family floor format generate_series host initcap \
     json_agg json_array_length json_build_array json_build_object json_object_agg json_typeof \
     jsonb_agg jsonb_array_length jsonb_build_array jsonb_build_object jsonb_object_agg jsonb_typeof \
     left length like_escape ln log log10 lower lpad ltrim make_date masklen max md5 min mod \
     octet_length pi position pow power regexp_replace repeat replace reverse right round rpad rtrim \
     sign split_part sqrt starts_with string_agg string_to_array strpos substr substring sum timezone \
     to_char to_json to_jsonb to_timestamp translate trunc unnest upper";

fn is_surveyed(name: &str) -> bool {
    SURVEYED_OPERATORS.split(' ').chain(SURVEYED_FUNCTIONS.split(' ')).any(|it| it == name)
}

impl Notes {
    /// The arguments were written with the types `given`, and are converted to `taken`.
    pub fn call(&mut self, name: &str, given: &[Type], taken: &[Type], args: &[Expr]) {
        use Type::Numeric;
        let _ = (given, args);
        self.add_if(!is_surveyed(name), Feature::Unsurveyed);
        match (name, taken) {
            ("^" | "pow" | "power", [Numeric, _]) => self.add_if(true, Feature::NumericPower),
            _ => {}
        }
    }
}
