//! The table of every operator and function: its names, its types and the expression it stands for.
//!
//! One that takes any type, or any array, is offered at the types of the call in hand.

mod catalog;

use std::collections::BTreeSet;

use super::{Coercion, Signature};
use crate::Type::*;
use crate::function::{ArrayOp, JsonOp, MathOp, PatternOp, TemplateOp, TextOp, TimeOp};
use crate::inet::InetOp;
use crate::{AmbientCall, Comparison, Element, Expr, Function, Type, Value, ZoneOp};

const TEXTS: Type = Array(Element::Text);
const INTEGERS: &[Type] = &[Int2, Int4, Int8];
const EXACT: &[Type] = &[Int2, Int4, Int8, Numeric];
const NUMBERS: &[Type] = &[Int2, Int4, Int8, Numeric, Float4, Float8];
const FRACTIONAL: &[Type] = &[Numeric, Float8];
const COMPARABLE: &[Type] = &[
    Bool,
    Int2,
    Int4,
    Int8,
    Oid,
    Float4,
    Float8,
    Numeric,
    Text,
    Bpchar,
    Name,
    Char,
    Bytea,
    Date,
    Time,
    Timestamp,
    Timestamptz,
    Interval,
    Uuid,
    Inet,
];

/// How to make an expression of the arguments.
#[derive(Clone, Debug)]
pub enum Recipe {
    Call(Function),
    Swapped(Function),
    Negated(Function),
    /// The call gives this type, which is cast to the result's.
    Converted(Function, Type),
    /// The arguments first go through their text format.
    Printed(Function),
    /// The arguments are first cast to text, or to arrays of it.
    AsText(Function),
    Json(JsonOp),
    Compare(Comparison),
    CompareJson(Comparison),
    /// Of a `jsonb` and a position.
    JsonElement(JsonOp),
    Prepend,
    Argument,
    Constant(Value),
    /// For the few that fit no pattern.
    Custom(fn(Vec<Expr>) -> Expr),
}

fn converted(input: Expr, from: Type, to: Type) -> Expr {
    if crate::cast::is_identity(from, to) {
        return input;
    }
    Expr::Cast { input: Box::new(input), from, to, modifier: -1, explicit: false }
}

impl Recipe {
    pub fn build(&self, mut args: Vec<Expr>, signature: &Signature) -> Expr {
        let typed = |args: Vec<Expr>| args.into_iter().zip(signature.args.iter().copied());
        let print =
            |(arg, ty)| if ty == Text { arg } else { Expr::Call(Function::Print(ty), vec![arg]) };
        match *self {
            Recipe::Call(function) => Expr::Call(function, args),
            Recipe::Swapped(function) => Expr::Call(function, args.into_iter().rev().collect()),
            Recipe::Negated(function) => Expr::Not(Box::new(Expr::Call(function, args))),
            Recipe::Converted(function, ty) => {
                converted(Expr::Call(function, args), ty, signature.result)
            }
            Recipe::Printed(function) => Expr::Call(function, typed(args).map(print).collect()),
            Recipe::AsText(function) => {
                let keep_array = matches!(function, Function::Array(_));
                let as_text = |(arg, ty): (Expr, Type)| match ty.element().filter(|_| keep_array) {
                    // Elements are printed, and for these a cast gives another text.
                    Some(Bool | Inet | Bpchar) => converted(print((arg, ty)), Text, TEXTS),
                    Some(_) => converted(arg, ty, TEXTS),
                    None => converted(arg, ty, Text),
                };
                Expr::Call(function, typed(args).map(as_text).collect())
            }
            Recipe::Json(op) => {
                let part = |(arg, ty)| Expr::Call(Function::Json(JsonOp::From(ty)), vec![arg]);
                let parts = typed(args).map(part).collect();
                converted(Expr::Call(Function::Json(op), parts), Json, signature.result)
            }
            Recipe::Compare(comparison) => {
                Expr::compare(comparison, args.remove(0), args.remove(0))
            }
            Recipe::CompareJson(comparison) => {
                let mut side = || super::comparable(args.remove(0), Jsonb);
                Expr::compare(comparison, side(), side())
            }
            Recipe::JsonElement(op) => {
                let document =
                    Expr::Call(Function::Json(JsonOp::Subscriptable), vec![args.remove(0)]);
                Expr::Call(Function::Json(op), vec![document.fold(), args.remove(0)])
            }
            Recipe::Prepend => {
                args[0] = Expr::Array(vec![args[0].clone()]);
                Expr::Call(Function::Array(ArrayOp::Concat), args)
            }
            Recipe::Argument => args.remove(0),
            Recipe::Custom(build) => build(args),
            Recipe::Constant(ref value) => Expr::Const(value.clone()),
        }
    }
}

macro_rules! recipes {
    ($($op:ident => $family:ident),*) => {$(
        impl From<$op> for Recipe {
            fn from(op: $op) -> Recipe {
                Recipe::Call(Function::$family(op))
            }
        }
    )*};
}
recipes!(TextOp => Text, PatternOp => Pattern, TimeOp => Time, ArrayOp => Array, JsonOp => Json, InetOp => Inet, AmbientCall => Ambient);

/// The overloads of one name.
struct Table<'a> {
    name: &'a str,
    args: &'a [Type],
    found: Vec<Signature>,
    /// If asked for, every name that is offered for such arguments and asks nothing of the session.
    listed: Option<BTreeSet<String>>,
}

pub fn operators(name: &str, args: &[Type]) -> Vec<Signature> {
    let mut table = Table { name, args, found: Vec::new(), listed: None };
    if let Some(comparison) = Comparison::from_symbol(name) {
        table.comparisons(comparison);
    } else {
        table.other_operators();
    }
    table.found
}

pub fn functions(name: &str, args: &[Type]) -> Vec<Signature> {
    let mut table = Table { name, args, found: Vec::new(), listed: None };
    table.value_functions();
    table.session_functions();
    table.catalog_functions();
    table.found
}

/// The functions and operators whose results follow from their arguments, other than comparisons.
pub fn computed_names() -> BTreeSet<String> {
    // Some are offered only for certain arguments.
    let offered = |args| {
        let mut table = Table { name: "", args, found: Vec::new(), listed: Some(BTreeSet::new()) };
        table.other_operators();
        table.value_functions();
        table.listed
    };
    [&[Text][..], &[TEXTS], &[Inet]].into_iter().filter_map(offered).flatten().collect()
}

impl Table<'_> {
    fn other_operators(&mut self) {
        self.number_operators();
        self.text_operators();
        self.time_operators();
        self.array_operators();
        self.json_operators();
        self.inet_operators();
    }

    fn value_functions(&mut self) {
        self.number_functions();
        self.text_functions();
        self.time_functions();
        self.array_functions();
        self.json_functions();
        self.inet_functions();
    }

    /// `names` are separated by spaces.
    fn add(&mut self, names: &str, args: &[Type], result: Type, recipe: impl Into<Recipe>) {
        if let Some(listed) = &mut self.listed {
            use Recipe::{Call, Converted};
            if !matches!(
                recipe.into(),
                Call(Function::Ambient(_)) | Converted(Function::Ambient(_), _)
            ) {
                listed.extend(names.split(' ').map(String::from));
            }
        } else if args.len() == self.args.len() && names.split(' ').any(|name| name == self.name) {
            let returns_set = matches!(
                self.name,
                "generate_series" | "generate_subscripts" | "pg_partition_ancestors" | "unnest"
            );
            self.found.push(Signature {
                args: args.to_vec(),
                result,
                returns_set,
                recipe: recipe.into(),
            });
        }
    }

    /// For each of `types`, an overload from `arity` of it to it.
    fn math(&mut self, names: &str, arity: usize, types: &[Type], op: MathOp) {
        for &ty in types {
            self.add(names, &[ty; 2][..arity], ty, Recipe::Call(Function::Math(op, ty)));
        }
    }

    /// The call's own types, with text for those that are unknown.
    fn given(&self) -> Vec<Type> {
        self.args.iter().map(|&ty| if ty == Unknown { Text } else { ty }).collect()
    }

    /// If the call has an array: the array and element types that suit all of its arguments.
    fn array_types(&self) -> Option<(Type, Type)> {
        self.args.iter().find_map(|ty| ty.element())?;
        let elements: Vec<_> = self.args.iter().map(|&ty| ty.element().unwrap_or(ty)).collect();
        let element = super::common_type("array", &elements).ok()?;
        Some((element.array()?, element))
    }

    fn comparisons(&mut self, comparison: Comparison) {
        let equality = matches!(comparison, Comparison::Eq | Comparison::Ne);
        let array = self.array_types().map(|(array, _)| array).filter(|array| array.is_ordered());
        let enumeration = self.args.iter().copied().find(|ty| matches!(ty, Enum(_)));
        let same = COMPARABLE.iter().copied().chain(array).chain(enumeration);
        if equality {
            self.add(self.name, &[Jsonb, Jsonb], Bool, Recipe::CompareJson(comparison));
        }
        for args in same.map(|ty| [ty, ty]).chain([[Float4, Float8], [Float8, Float4]]) {
            self.add(self.name, &args, Bool, Recipe::Compare(comparison));
        }
    }

    fn number_operators(&mut self) {
        use MathOp::*;
        for (name, op) in [("+", Add), ("-", Subtract), ("*", Multiply), ("/", Divide)] {
            self.math(name, 2, NUMBERS, op);
            for args in [[Float4, Float8], [Float8, Float4]] {
                self.add(name, &args, Float8, Recipe::Call(Function::Math(op, Float8)));
            }
        }
        self.math("%", 2, EXACT, Remainder);
        self.math("^", 2, FRACTIONAL, Power);
        self.math("-", 1, NUMBERS, Negate);
        self.math("@", 1, NUMBERS, Abs);
        self.math("&", 2, INTEGERS, BitAnd);
        self.math("|", 2, INTEGERS, BitOr);
        self.math("#", 2, INTEGERS, BitXor);
        self.math("~", 1, INTEGERS, BitNot);
        for &ty in NUMBERS {
            self.add("+", &[ty], ty, Recipe::Argument);
        }
        for &ty in INTEGERS {
            self.add("<<", &[ty, Int4], ty, Recipe::Call(Function::Math(ShiftLeft, ty)));
            self.add(">>", &[ty, Int4], ty, Recipe::Call(Function::Math(ShiftRight, ty)));
        }
    }

    fn number_functions(&mut self) {
        use MathOp::*;
        self.math("abs", 1, NUMBERS, Abs);
        self.math("mod", 2, EXACT, Remainder);
        self.math("power pow", 2, FRACTIONAL, Power);
        let unary = [
            ("sign", Sign),
            ("round", Round),
            ("trunc", Trunc),
            ("floor", Floor),
            ("ceil ceiling", Ceil),
            ("sqrt", Sqrt),
            ("exp", Exp),
            ("ln", Ln),
            ("log log10", Log),
        ];
        for (names, op) in unary {
            self.math(names, 1, FRACTIONAL, op);
        }
        self.add("round", &[Numeric, Int4], Numeric, Recipe::Call(Function::Math(Round, Numeric)));
        self.add("trunc", &[Numeric, Int4], Numeric, Recipe::Call(Function::Math(Trunc, Numeric)));
        self.add("pi", &[], Float8, Recipe::Constant(Value::float(std::f64::consts::PI)));
    }

    fn text_operators(&mut self) {
        use PatternOp::*;
        let patterns = [
            ("~~", "!~~", Like),
            ("~~*", "!~~*", LikeAnyCase),
            ("~", "!~", Matches),
            ("~*", "!~*", MatchesAnyCase),
        ];
        for (name, negated, op) in patterns {
            for ty in [Text, Bpchar] {
                self.add(name, &[ty, Text], Bool, op);
                self.add(negated, &[ty, Text], Bool, Recipe::Negated(Function::Pattern(op)));
            }
        }
        self.add("^@", &[Text, Text], Bool, TextOp::StartsWith);
        self.add("||", &[Bytea, Bytea], Bytea, TextOp::Append);
        let textual = |ty: &Type| super::can_cast(*ty, Text, Coercion::Implicit);
        // Two `jsonb`s would be merged, not joined as text.
        let merges = self.args.contains(&Jsonb) && self.args.contains(&Unknown);
        if self.args.iter().any(textual)
            && self.args.iter().all(|ty| ty.element().is_none())
            && !merges
        {
            self.add("||", &self.given(), Text, Recipe::AsText(Function::Text(TextOp::Append)));
        }
    }

    fn text_functions(&mut self) {
        use TextOp::*;
        self.add("lower", &[Text], Text, Lower);
        self.add("upper", &[Text], Text, Upper);
        self.add("length char_length character_length", &[Text], Int4, Length);
        self.add("length", &[Bytea], Int4, Length);
        for ty in [Text, Bpchar, Bytea] {
            self.add("octet_length", &[ty], Int4, OctetLength);
        }
        self.add("substring substr", &[Text, Int4], Text, Substring);
        self.add("substring substr", &[Text, Int4, Int4], Text, Substring);
        self.add("substring", &[Text, Text], Text, PatternOp::Extract);
        self.add("substring", &[Text; 3], Text, PatternOp::ExtractSimilar);
        self.add("like_escape", &[Text, Text], Text, PatternOp::LikeEscape);
        for (name, op) in [("btrim", Trim), ("ltrim", TrimStart), ("rtrim", TrimEnd)] {
            self.add(name, &[Text], Text, op);
            self.add(name, &[Text, Text], Text, op);
        }
        for (name, op) in [("lpad", PadStart), ("rpad", PadEnd)] {
            self.add(name, &[Text, Int4], Text, op);
            self.add(name, &[Text, Int4, Text], Text, op);
        }
        self.add("replace", &[Text, Text, Text], Text, Replace);
        self.add("translate", &[Text, Text, Text], Text, Translate);
        self.add("initcap", &[Text], Text, Capitalize);
        self.add("regexp_replace", &[Text; 3], Text, PatternOp::Substitute);
        self.add("regexp_replace", &[Text; 4], Text, PatternOp::Substitute);
        self.add("position strpos", &[Text, Text], Int4, Position);
        self.add("left", &[Text, Int4], Text, Left);
        self.add("right", &[Text, Int4], Text, Right);
        self.add("repeat", &[Text, Int4], Text, Repeat);
        self.add("reverse", &[Text], Text, Reverse);
        self.add("split_part", &[Text, Text, Int4], Text, SplitPart);
        self.add("starts_with", &[Text, Text], Bool, StartsWith);
        self.add("ascii", &[Text], Int4, Ascii);
        self.add("chr", &[Int4], Text, Chr);
        self.add("md5", &[Text], Text, Md5);
        self.add("hashtext", &[Text], Int4, TextOp::Hash);
        self.add("md5", &[Bytea], Text, Md5);
        self.add("encode", &[Bytea, Text], Text, Encode);
        self.add("decode", &[Text, Text], Bytea, Decode);
        if let [_, rest @ ..] = &self.given()[..] {
            self.add("concat", &self.given(), Text, Recipe::Printed(Function::Text(Concat)));
            let format = Recipe::Printed(Function::Template(TemplateOp::Format));
            self.add("format", &[&[Text], rest].concat(), Text, format);
            self.add(
                "concat_ws",
                &[&[Text], rest].concat(),
                Text,
                Recipe::Printed(Function::Text(ConcatWith)),
            );
        }
    }

    fn time_operators(&mut self) {
        use TimeOp::*;
        let shifts = [
            (Date, Int4, Date),
            (Date, Interval, Timestamp),
            (Time, Interval, Time),
            (Timestamp, Interval, Timestamp),
            (Timestamptz, Interval, Timestamptz),
        ];
        for (start, shift, result) in shifts {
            self.add("+", &[start, shift], result, Add);
            self.add("+", &[shift, start], result, Recipe::Swapped(Function::Time(Add)));
            self.add("-", &[start, shift], result, Subtract);
        }
        self.add("+", &[Date, Time], Timestamp, Add);
        self.add("+", &[Time, Date], Timestamp, Recipe::Swapped(Function::Time(Add)));
        self.add("+", &[Interval, Interval], Interval, Add);
        self.add("-", &[Date, Date], Int4, Subtract);
        for ty in [Time, Timestamp, Timestamptz, Interval] {
            self.add("-", &[ty, ty], Interval, Subtract);
        }
        self.add("-", &[Interval], Interval, Negate);
        self.add("*", &[Interval, Float8], Interval, Multiply);
        self.add("*", &[Float8, Interval], Interval, Recipe::Swapped(Function::Time(Multiply)));
        self.add("/", &[Interval, Float8], Interval, Divide);
    }

    fn time_functions(&mut self) {
        use TimeOp::*;
        for ty in [Date, Time, Timestamp, Timestamptz, Interval] {
            self.add("extract", &[Text, ty], Numeric, Extract);
            self.add("date_part", &[Text, ty], Float8, Part);
        }
        for (ty, other) in [(Timestamp, Timestamptz), (Timestamptz, Timestamp)] {
            self.add("age", &[ty, ty], Interval, Age);
            let template = Recipe::Call(Function::Template(TemplateOp::Timestamp));
            self.add("to_char", &[ty, Text], Text, template);
            self.add("date_trunc", &[Text, ty], ty, Truncate);
            let op = if other == Timestamp { ZoneOp::ToLocal } else { ZoneOp::FromLocal };
            self.add("timezone", &[Text, ty], other, Recipe::Call(Function::Zone(op)));
        }
        let template = |op| Recipe::Call(Function::Template(op));
        self.add("to_char", &[Interval, Text], Text, template(TemplateOp::Interval));
        for (ty, digits) in
            [(Int4, None), (Int8, None), (Numeric, None), (Float4, Some(6)), (Float8, Some(15))]
        {
            self.add("to_char", &[ty, Text], Text, template(TemplateOp::Number(digits)));
        }
        self.add("to_date", &[Text, Text], Date, template(TemplateOp::ReadDate));
        self.add("to_timestamp", &[Text, Text], Timestamptz, template(TemplateOp::ReadTimestamp));
        self.add("to_timestamp", &[Float8], Timestamptz, FromUnix);
        self.add("make_date", &[Int4, Int4, Int4], Date, MakeDate);
        self.add("now current_timestamp transaction_timestamp", &[], Timestamptz, AmbientCall::Now);
        self.add("statement_timestamp", &[], Timestamptz, AmbientCall::StatementTimestamp);
        self.add("clock_timestamp", &[], Timestamptz, AmbientCall::ClockTimestamp);
        for (name, ty) in
            [("current_date", Date), ("localtime", Time), ("localtimestamp", Timestamp)]
        {
            self.add(
                name,
                &[],
                ty,
                Recipe::Converted(Function::Ambient(AmbientCall::Now), Timestamptz),
            );
        }
    }

    fn array_operators(&mut self) {
        let Some((array, element)) = self.array_types() else { return };
        self.add("||", &[array, array], array, ArrayOp::Concat);
        self.add("||", &[array, element], array, ArrayOp::Append);
        self.add("||", &[element, array], array, Recipe::Prepend);
        self.add("@>", &[array, array], Bool, ArrayOp::Contains);
        self.add("<@", &[array, array], Bool, Recipe::Swapped(Function::Array(ArrayOp::Contains)));
        self.add("&&", &[array, array], Bool, ArrayOp::Overlaps);
    }

    fn array_functions(&mut self) {
        use ArrayOp::*;
        self.add("string_to_array", &[Text, Text], TEXTS, Split);
        for (ty, step) in
            [(Int4, Int4), (Int8, Int8), (Timestamp, Interval), (Timestamptz, Interval)]
        {
            self.add("generate_series", &[ty, ty, step], ty, Series);
        }
        self.add("generate_series", &[Int4, Int4], Int4, Series);
        self.add("generate_series", &[Int8, Int8], Int8, Series);
        if let Some(&array @ Array(element)) = self.args.first() {
            self.add("array_length array_upper", &[array, Int4], Int4, Length);
            self.add("array_lower", &[array, Int4], Int4, Lower);
            self.add("cardinality", &[array], Int4, Cardinality);
            self.add(
                "array_to_string",
                &[array, Text],
                Text,
                Recipe::AsText(Function::Array(Join)),
            );
            self.add("unnest", &[array], element.into(), Recipe::Argument);
        }
        if let Some((array, element)) = self.array_types() {
            self.add("array_cat", &[array, array], array, Concat);
            self.add("array_append", &[array, element], array, Append);
            self.add("array_prepend", &[element, array], array, Recipe::Prepend);
            self.add("array_remove", &[array, element], array, Remove);
            self.add("array_position", &[array, element], Int4, Position);
        }
    }

    fn json_operators(&mut self) {
        for ty in [Json, Jsonb] {
            for (get, get_text, step) in
                [("->", "->>", Text), ("->", "->>", Int4), ("#>", "#>>", TEXTS)]
            {
                let recipe = |op: JsonOp| match (ty, step) {
                    (Jsonb, Int4) => Recipe::JsonElement(op),
                    _ => op.into(),
                };
                self.add(get, &[ty, step], ty, recipe(JsonOp::Get));
                self.add(get_text, &[ty, step], Text, recipe(JsonOp::GetText));
            }
        }
        self.add("@>", &[Jsonb, Jsonb], Bool, JsonOp::Contains);
        self.add("<@", &[Jsonb, Jsonb], Bool, Recipe::Swapped(Function::Json(JsonOp::Contains)));
        self.add("?", &[Jsonb, Text], Bool, JsonOp::HasKey);
        self.add("?|", &[Jsonb, TEXTS], Bool, JsonOp::HasAnyKey);
        self.add("?&", &[Jsonb, TEXTS], Bool, JsonOp::HasAllKeys);
        self.add("||", &[Jsonb, Jsonb], Jsonb, JsonOp::Merge);
        self.add("-", &[Jsonb, Text], Jsonb, JsonOp::Remove);
    }

    fn json_functions(&mut self) {
        let given = self.given();
        if let [array @ Array(_)] = *self.args {
            self.add("array_to_json", &given, Json, JsonOp::From(array));
        }
        for ty in [Json, Jsonb] {
            self.add(&format!("{ty}_typeof"), &[ty], Text, JsonOp::Kind);
            self.add(&format!("{ty}_array_length"), &[ty], Int4, JsonOp::ArrayLength);
            if given.iter().step_by(2).all(|key| !matches!(key, Json | Jsonb | Array(_))) {
                self.add(
                    &format!("{ty}_build_object"),
                    &given,
                    ty,
                    Recipe::Json(JsonOp::BuildObject),
                );
            }
            self.add(&format!("{ty}_build_array"), &given, ty, Recipe::Json(JsonOp::BuildArray));
            if let [from] = *self.args
                && from != Unknown
            {
                self.add(
                    &format!("to_{ty}"),
                    &given,
                    ty,
                    Recipe::Converted(Function::Json(JsonOp::From(from)), Json),
                );
            }
        }
    }

    fn inet_operators(&mut self) {
        for (name, swapped, op) in
            [("<<", ">>", InetOp::Inside), ("<<=", ">>=", InetOp::InsideOrSame)]
        {
            self.add(name, &[Inet, Inet], Bool, op);
            self.add(swapped, &[Inet, Inet], Bool, Recipe::Swapped(Function::Inet(op)));
        }
        if self.args.contains(&Inet) {
            self.add("&&", &[Inet, Inet], Bool, InetOp::Overlaps);
        }
    }

    fn inet_functions(&mut self) {
        self.add("host", &[Inet], Text, InetOp::Host);
        self.add("family", &[Inet], Int4, InetOp::Family);
        self.add("masklen", &[Inet], Int4, InetOp::PrefixLength);
    }

    fn advisory_functions(&mut self) {
        use crate::Advisory::{Lock, Unlock, UnlockAll};
        const NAMES: [[&str; 2]; 5] = [
            ["pg_advisory_lock", "pg_advisory_lock_shared"],
            ["pg_advisory_xact_lock", "pg_advisory_xact_lock_shared"],
            ["pg_try_advisory_lock", "pg_try_advisory_lock_shared"],
            ["pg_try_advisory_xact_lock", "pg_try_advisory_xact_lock_shared"],
            ["pg_advisory_unlock", "pg_advisory_unlock_shared"],
        ];
        self.add("pg_advisory_unlock_all", &[], Void, AmbientCall::Advisory(UnlockAll));
        for is_shared in [false, true] {
            let lock = |for_session, waits| Lock { is_shared, for_session, waits };
            let (waiting, trying) = (|it| (lock(it, true), Void), |it| (lock(it, false), Bool));
            let unlock = (Unlock { is_shared }, Bool);
            let calls = [waiting(true), waiting(false), trying(true), trying(false), unlock];
            for (names, (call, result)) in NAMES.iter().zip(calls) {
                let name = names[usize::from(is_shared)];
                self.add(name, &[Int8], result, AmbientCall::Advisory(call));
                self.add(name, &[Int4, Int4], result, AmbientCall::Advisory(call));
            }
        }
    }

    fn session_functions(&mut self) {
        use AmbientCall::*;
        self.add("random", &[], Float8, Random);
        self.add("gen_random_uuid", &[], Uuid, RandomUuid);
        self.add("current_user current_role user", &[], Name, CurrentUser);
        self.add("current_database current_catalog", &[], Name, CurrentDatabase);
        self.add("current_setting", &[Text], Text, CurrentSetting);
        self.add("current_setting", &[Text, Bool], Text, CurrentSetting);
        self.add("set_config", &[Text, Text, Bool], Text, SetConfig);
        self.add("version", &[], Text, Version);
        self.add("pg_backend_pid", &[], Int4, BackendPid);
        self.add("lastval", &[], Int8, LastVal);
        self.advisory_functions();
        if let [ty] = self.given()[..] {
            self.add("tributary_shard_of", &[ty], Int4, ShardOf);
            let oid = Recipe::Constant(Value::Int(self.args[0].oid().into()));
            self.add("pg_typeof", &[ty], Reg(crate::Named::Type), oid);
        }
    }
}
