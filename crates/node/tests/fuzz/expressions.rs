//! Random values, conditions and aggregates.
//!
//! Invariant: none can fail, since SQL leaves open which rows an expression is evaluated for.

use crate::dice::Kind::{self, *};
use crate::queries::{Generator, Param};

/// An expression.
#[derive(Clone)]
pub struct Term {
    pub sql: String,
    pub kind: Kind,
    /// Whether it may give equal values that print differently, like `1.5` and `1.50`.
    pub has_spellings: bool,
}

impl Term {
    pub fn new(sql: String, kind: Kind) -> Term {
        Term { sql, kind, has_spellings: kind.has_spellings() }
    }

    /// For places where SQL may pick any one of several equal values.
    pub fn pickable(self) -> Term {
        let sql = match self.kind {
            _ if !self.has_spellings => self.sql,
            Float => format!("({} + 0)", self.sql),
            Interval => format!("(extract(epoch FROM {})::float8 * interval '1 s')", self.sql),
            _ => format!("round({}, 2)", self.sql),
        };
        Term { sql, has_spellings: false, ..self }
    }
}

/// Each `#` stands for an operand of the next of the kinds.
const FORMS: &[(Kind, &str, &[Kind])] = &[
    (Int, "(# + #)", &[Int, Int]),
    (Int, "(# - #)", &[Int, Int]),
    (Int, "(#::bigint * #)", &[Int, Int]),
    (Int, "(# % 3)", &[Int]),
    (Int, "(# / 2)", &[Int]),
    (Int, "(# / nullif(#, 0))", &[Int, Int]),
    (Int, "abs(#)", &[Int]),
    (Int, "length(#)", &[Text]),
    (Int, "#::int", &[Numeric]),
    (Int, "#::int", &[Bool]),
    (Int, "(# - #)", &[Date, Date]),
    (Text, "(# || #)", &[Text, Text]),
    (Text, "lower(#)", &[Text]),
    (Text, "upper(#)", &[Text]),
    (Text, "substr(#, 2)", &[Text]),
    (Text, "left(trim(#), 1)", &[Text]),
    (Text, "replace(#, 'a', 'B')", &[Text]),
    (Text, "concat(#, #)", &[Text, Int]),
    (Text, "regexp_replace(#, '[ab]+', '<\\&>', 'g')", &[Text]),
    (Text, "format('%s-%s', #, #)", &[Text, Numeric]),
    (Text, "to_char(#, 'YYYY-MM Dy HH24')", &[Timestamp]),
    (Text, "age(#, #)::text", &[Timestamp, Timestamp]),
    (Text, "#::text", &[Int]),
    (Text, "#::text", &[Numeric]),
    (Text, "#::text", &[Date]),
    (Text, "#::text", &[Uuid]),
    (Numeric, "(# + #)", &[Numeric, Numeric]),
    (Numeric, "(# * #)", &[Numeric, Int]),
    (Numeric, "(# * 0.5)", &[Numeric]),
    (Numeric, "(# / 3.0)", &[Numeric]),
    (Numeric, "round(#, 1)", &[Numeric]),
    (Numeric, "#::numeric", &[Int]),
    (Numeric, "extract(month FROM #)", &[Date]),
    (Date, "(# + #::int)", &[Date, Int]),
    (Date, "#::date", &[Timestamp]),
    (Timestamp, "date_trunc('day', #)", &[Timestamp]),
    (Timestamp, "(# + interval '1 month')", &[Timestamp]),
    (Timestamp, "#::timestamp", &[Date]),
    (Float, "(# + #)", &[Float, Float]),
    (Float, "#::float8", &[Int]),
    (Text, "#::text", &[Float]),
    (Text, "#::text", &[Interval]),
    (Timestamp, "(# + #)", &[Timestamp, Interval]),
];

const COMPARISONS: &[&str] = &["=", "<>", "<", "<=", ">", ">="];

impl Generator<'_> {
    /// One of `scope`, or a constant if it has none of that kind.
    pub fn column(&mut self, scope: &[Term], kind: Kind) -> Term {
        let fitting: Vec<_> = scope.iter().filter(|term| term.kind == kind).collect();
        if fitting.is_empty() {
            return Term::new(format!("('{}'::{})", self.dice.value(kind), kind.name()), kind);
        }
        self.dice.pick(&fitting).clone()
    }

    /// A parameter or a constant, to be compared with something of that kind.
    pub fn argument(&mut self, kind: Kind) -> String {
        if self.dice.percent(20) {
            return self.dice.literal(kind);
        }
        match self.params.iter().position(|param| *param == Param::Typed(kind)) {
            Some(earlier) if self.dice.percent(50) => format!("${}::{}", earlier + 1, kind.name()),
            _ if self.dice.percent(20) => self.param(Param::Typed(kind)),
            _ => self.param(Param::Inferred(kind)),
        }
    }

    /// Mostly a plain column.
    pub fn any_value(&mut self, scope: &[Term], depth: usize) -> Term {
        let column = self.dice.pick(scope);
        if self.dice.percent(75) { column } else { self.computed(scope, column.kind, depth) }
    }

    pub fn value(&mut self, scope: &[Term], kind: Kind, depth: usize) -> Term {
        match self.dice.below(100) {
            0..72 => self.column(scope, kind),
            72..76 => self.column(&[], kind),
            76..78 => Term::new(format!("({})", self.param(Param::Typed(kind))), kind),
            _ => self.computed(scope, kind, depth),
        }
    }

    fn computed(&mut self, scope: &[Term], kind: Kind, depth: usize) -> Term {
        let forms: Vec<_> = FORMS.iter().filter(|form| form.0 == kind).collect();
        let (form, operands): (&str, &[Kind]) = match self.dice.below(12) {
            0..4 if depth > 0 => return self.scalar_subquery(scope, kind, depth - 1),
            _ if kind == Bool => {
                return Term::new(format!("({})", self.condition(scope, depth)), Bool);
            }
            0..8 if !forms.is_empty() => {
                let (_, form, operands) = self.dice.pick(&forms);
                (form, operands)
            }
            8 => ("CASE WHEN # THEN # ELSE # END", &[Bool, kind, kind]),
            9 => (self.dice.pick(&["nullif(#, #)", "greatest(#, #)"]), &[kind, kind]),
            _ => ("coalesce(#, #)", &[kind, kind]),
        };
        let mut sql = form.to_owned();
        for kind in operands {
            let operand = match kind {
                Bool => self.computed(scope, Bool, 0),
                _ => self.value(scope, *kind, 0),
            };
            sql = sql.replacen('#', &operand.sql, 1);
        }
        Term::new(format!("({sql})"), kind)
    }

    /// A condition of the sort that finds rows by a cache's arguments.
    pub fn search(&mut self, scope: &[Term]) -> String {
        let Term { sql, kind, .. } =
            if self.dice.percent(35) { scope[0].clone() } else { self.any_value(scope, 0) };
        match self.dice.below(100) {
            0..48 => format!("{sql} = {}", self.argument(kind)),
            48..58 => {
                let (first, second) = (self.argument(kind), self.search(scope));
                let more = if self.dice.percent(40) { self.search(scope) } else { "true".into() };
                format!("({sql} = {first} OR {second} AND {more})")
            }
            58..70 => format!("{sql} = ANY({})", self.param(Param::List(kind))),
            70..76 => format!("{sql} IN ({}, {})", self.argument(kind), self.argument(kind)),
            76..82 => format!("{sql} BETWEEN {} AND {}", self.argument(kind), self.argument(kind)),
            82..85 => format!("{sql} IS NOT DISTINCT FROM {}", self.argument(kind)),
            _ => format!("{sql} {} {}", self.dice.pick(COMPARISONS), self.argument(kind)),
        }
    }

    pub fn condition(&mut self, scope: &[Term], depth: usize) -> String {
        if depth > 0 && self.dice.percent(55) {
            return self.subquery_test(scope, depth - 1);
        }
        let Term { sql, kind, .. } = self.any_value(scope, depth);
        let (comparison, not) = (self.dice.pick(COMPARISONS), self.dice.pick(&["", "NOT "]));
        match self.dice.below(12) {
            0 | 1 => format!("{sql} IS {not}NULL"),
            2 => format!("{sql} {not}IN ({}, {})", self.dice.literal(kind), self.argument(kind)),
            3 => format!("{not}({} OR {})", self.search(scope), self.condition(scope, depth)),
            4..7 => format!("{sql} {comparison} {}", self.value(scope, kind, depth).sql),
            7..10 if kind == Text => {
                let pattern = self.dice.pick(&["'a%'", "'%b'", "'_'", "'%\\%'"]);
                format!("{sql} {not}{} {pattern}", self.dice.pick(&["LIKE", "ILIKE"]))
            }
            7 if kind == Int => {
                let other = self.dice.pick(&[Numeric, Float]);
                format!("{sql} = {}", self.column(scope, other).sql)
            }
            _ => format!("{sql} {comparison} {}", self.dice.literal(kind)),
        }
    }

    fn json_aggregate(&mut self, own: &[Term], distinct: &str, filter: &str) -> String {
        let mut value = || self.any_value(own, 0).pickable();
        let [a, b] = [value(), value()].map(|it| format!("({})::{}", it.sql, it.kind.name()));
        let call = match self.dice.below(3) {
            0 => format!("agg({distinct}{a} ORDER BY {a} DESC)"),
            1 => format!("agg(ROW({a}, {b}) ORDER BY {a}, {b})"),
            _ => format!("object_agg(coalesce({a}::text, ''), {b} ORDER BY {a}, {b})"),
        };
        format!("({}_{call}{filter})::text", self.dice.pick(&["json", "jsonb"]))
    }

    /// `own` are the columns of the query that the aggregate belongs to.
    pub fn aggregate(&mut self, own: &[Term], kind: Kind) -> Term {
        let distinct = if self.dice.percent(15) { "DISTINCT " } else { "" };
        let filter = match self.dice.percent(15) {
            true => format!(" FILTER (WHERE {})", self.condition(own, 0)),
            false => String::new(),
        };
        let (same, int) = (self.value(own, kind, 0), self.value(own, Int, 0).sql);
        let picked = same.clone().pickable().sql;
        let addend = if distinct.is_empty() { &same.sql } else { &picked };
        let (extreme, total) = (self.dice.pick(&["min", "max"]), self.dice.pick(&["sum", "avg"]));
        let sql = match (kind, self.dice.below(10)) {
            (Text, _) if self.dice.has_app_reads => self.json_aggregate(own, distinct, &filter),
            (Int, 0..4) => format!("count(*){filter}"),
            (Int, 4..7) => format!("count({distinct}{}){filter}", self.any_value(own, 0).sql),
            (Int, 7..9) => format!("sum({distinct}{int}::int){filter}"),
            (Numeric, 0..4) => format!("sum({distinct}{int}::bigint){filter}"),
            (Numeric, 4) => format!("avg({distinct}{int}){filter}"),
            (Numeric, 5..8) => format!("{total}({distinct}{addend}){filter}"),
            (Float, 0..4) => format!("sum({distinct}{addend}){filter}"),
            (Float, 4..6) => format!("floor(avg({addend}){filter} * 64)"),
            (Text, 0..3) => format!("string_agg({picked}, ',' ORDER BY {picked}){filter}"),
            (Text, 3) => format!("(array_agg({distinct}{int} ORDER BY {int}){filter})::text"),
            (Bool, _) => format!("bool_{}({picked}){filter}", self.dice.pick(&["and", "or"])),
            _ if kind.has_extremes() => format!("{extreme}({picked}){filter}"),
            _ => format!("({extreme}({picked}::text){filter})::{}", kind.name()),
        };
        Term::new(format!("({sql})"), kind)
    }
}
