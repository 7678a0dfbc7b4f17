//! Whether a query over the copies gives exactly what PostgreSQL would.
//!
//! The binder already refuses what Tributary lacks, and says what a query [needs](Needs) of the
//! server's release. What it cannot know is how the upstream columns differ from ours: in their
//! collations, and in being of types that are only [held](Holding) here.
//!
//! Invariant: in doubt, a query is refused. Any function that is not listed may return text.

use std::collections::BTreeSet;

use tributary_schema::{
    Aggregate, AggregateFunction, Attribute, Catalog, Collation, Over, Rel, Upstream, WindowCall,
    WindowFunction,
};
use tributary_sql::Needs;
use tributary_value::planning::{self, Limits};
use tributary_value::{
    ArrayOp, Comparison, Expr, Function, PatternOp, SqlState, TextOp, Type, Value, Zone,
};

use crate::holding::{Holding, limitation, stored_type};
use crate::letters::{Letters, own_sort};

/// What a session has to know to serve a query.
#[derive(Debug, Default)]
pub struct Admitted {
    /// For each column of the result that is a table's.
    pub origins: Vec<Option<Origin>>,
    pub letters: Letters,
}

/// A column as PostgreSQL describes it to a client.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Origin {
    pub table: u32,
    pub number: i16,
    pub ty: u32,
    pub size: i16,
    pub modifier: i32,
    /// Whether we lack its binary format.
    pub is_text_only: bool,
}

/// Any role can have a query examined, and there is no timeout for that. No cache is so large.
pub const BINDING: Limits = Limits { nodes: 1 << 24, bytes: 64 << 20 };

/// Why a query has to be sent upstream.
type Checked<T> = Result<T, String>;

/// Such a reason. It is also given where a domain may have been cast away.
pub const ARRAY_OF_DOMAIN: &str = "it returns an array of a domain";

/// Operators that a query can use without writing them, as by `IN`, `BETWEEN`, `USING` or `LIKE`.
const IMPLIED: &[&str] = &["=", "<>", "<", "<=", ">", ">=", "~~", "!~~", "~~*", "!~~*", "~", "!~"];

/// The binder makes constants of these, from a catalog and a search path that are not PostgreSQL's.
const BOUND_HERE: &[&str] = &[
    "acldefault",
    "col_description",
    "current_schema",
    "obj_description",
    "regclass",
    "regnamespace",
    "regproc",
    "regtype",
    "shobj_description",
];

/// Of the tables that `sql` reads, and of the functions and operators that it may call.
pub fn check_names(sql: &str, tables: &BTreeSet<String>, upstream: &Upstream) -> Checked<()> {
    let is_name = |c: char| c.is_alphanumeric() || c == '_';
    let sql = sql.to_lowercase();
    let mut words = sql.split(|c| !is_name(c));
    if let Some(name) = words.clone().find(|word| upstream.overloaded.contains(*word)) {
        return Err(format!("the database has a function {name} of its own"));
    }
    let mut operators = upstream.overloaded.iter().filter(|name| !name.contains(is_name));
    if let Some(symbol) = operators.find(|it| IMPLIED.contains(&it.as_str()) || sql.contains(*it)) {
        return Err(format!("the database has an operator {symbol} of its own"));
    }
    if let Some(name) = words.clone().find(|word| BOUND_HERE.contains(word)) {
        return Err(format!("{name} depends on PostgreSQL's catalogs"));
    }
    if sql.contains("u&\"") {
        return Err("it spells a name with escapes".into());
    }
    // Nothing tells who may run these.
    if let Some(name) = words.find(|word| word.starts_with("pg_") && *word != "pg_catalog") {
        return Err(format!("{name} may be one of PostgreSQL's own functions or catalogs"));
    }
    // What puts the whole database in doubt is recorded as an obstacle of each table.
    if tables.is_empty() {
        return Err("it reads no table".into());
    }
    let mut obstacles = tables.iter().filter_map(|name| upstream.obstacles.get_key_value(name));
    obstacles
        .next()
        .map_or(Ok(()), |(name, why)| Err(format!("table {name} is not followed: {why}")))
}

/// Whether a query means here what it means in PostgreSQL, so that a cache may answer it.
/// Its client has `declared` those types of parameters, and is in `zone` or else in UTC.
pub fn admit(
    sql: &str,
    declared: &[Option<Type>],
    zone: Option<&Zone>,
    catalog: &Catalog,
) -> Checked<Admitted> {
    let upstream = crate::upstream_of(catalog).map_err(|error| error.message)?;
    let needs = || tributary_sql::needs_of_query(sql, catalog, declared, zone);
    let needs = planning::within(BINDING, needs).map_err(|error| error.message)?;
    if let Some(feature) = needs.lacking(upstream.release) {
        return Err(feature.objection(upstream.release));
    }
    let Needs { query, names_collation, .. } = needs;
    let (sort, (rows, letters)) =
        (own_sort(&query.rel).filter(|_| !names_collation), Default::default());
    let mut tracer = Tracer { upstream, params: &query.params, rows, sort, letters };
    let row = tracer.rel(&query.rel)?;
    if query.columns.iter().any(|field| is_array_of_enum(field.ty)) {
        return Err("it returns an array of an enum".into());
    }
    let origins = row.iter().zip(&query.columns).map(|(trace, field)| {
        let Some((table, attribute)) = trace.column else {
            let is_foreign = trace.has_domain && field.ty.element().is_some();
            return if is_foreign { Err(ARRAY_OF_DOMAIN.into()) } else { Ok(None) };
        };
        let (holding, is_itself) = (Holding::of(attribute), field.ty == stored_type(attribute));
        if holding == Holding::Nothing || (holding == Holding::Printed && !is_itself) {
            return Err(refusal(attribute));
        }
        let Attribute { number, base: ty, size, modifier, .. } = *attribute;
        let is_text_only = holding == Holding::Printed;
        let is_itself = is_itself && (holding != Holding::Value || field.modifier == modifier);
        Ok(is_itself.then_some(Origin { table, number, ty, size, modifier, is_text_only }))
    });
    Ok(Admitted { origins: origins.collect::<Checked<_>>()?, letters: tracer.letters })
}

/// Its oid upstream is not known here.
pub fn is_array_of_enum(ty: Type) -> bool {
    matches!(ty.element(), Some(Type::Enum(_)))
}

pub fn refusal(attribute: &Attribute) -> String {
    format!("column {} {}", attribute.name, limitation(attribute))
}

/// What is known of a value.
#[derive(Clone, Copy, Default, PartialEq)]
struct Trace<'a> {
    /// The column that it is, and its table's oid.
    column: Option<(u32, &'a Attribute)>,
    is_text: bool,
    /// Whether PostgreSQL may give it the type of a domain.
    is_domain: bool,
    /// The same for its elements.
    has_domain: bool,
    /// The least faithful collation among the columns that it is made from.
    collation: Option<Collation>,
}

impl Trace<'_> {
    fn of_type(ty: Type) -> Self {
        Trace { is_text: ty.element().unwrap_or(ty).is_string(), ..Trace::default() }
    }

    /// Something computed from both.
    fn with(self, other: Trace) -> Self {
        let collation =
            self.collation.into_iter().chain(other.collation).reduce(|a, b| Collation {
                equality: a.equality && b.equality,
                order: a.order && b.order,
                case: a.case && b.case,
                is_default: a.is_default && b.is_default,
            });
        Trace {
            column: None,
            is_text: self.is_text || other.is_text,
            is_domain: self.is_domain || other.is_domain,
            has_domain: self.has_domain || other.has_domain,
            collation,
        }
    }

    /// An array of such values.
    fn gathered(self) -> Self {
        Trace { is_domain: false, has_domain: self.is_domain || self.has_domain, ..self }
    }

    /// An element of such an array.
    fn element(self) -> Self {
        Trace { is_domain: self.has_domain, has_domain: false, ..self }
    }

    /// Fails unless it is a value that can be computed with.
    fn operand(self) -> Checked<Self> {
        match self.column {
            Some((_, it)) if Holding::of(it) != Holding::Value => Err(refusal(it)),
            _ => Ok(self),
        }
    }
}

struct Tracer<'a> {
    upstream: &'a Upstream,
    params: &'a [Type],
    /// The rows that an expression can see. The last is its own.
    rows: Vec<Vec<Trace<'a>>>,
    /// The one whose keys may go by `letters`.
    sort: Option<&'a Rel>,
    letters: Letters,
}

impl<'a> Tracer<'a> {
    fn rel(&mut self, rel: &Rel) -> Checked<Vec<Trace<'a>>> {
        if let Rel::Recursive { first, step, .. } = rel {
            return self.recursion(first, step);
        }
        let mut inputs: Vec<Vec<Trace>> = Vec::new();
        for (input, deeper) in rel.inputs() {
            self.rows.extend((deeper > 0).then(|| inputs.concat()));
            inputs.push(self.rel(input)?);
            self.rows.truncate(self.rows.len() - deeper);
        }
        self.rows.push(inputs.concat());
        let made = self.operator(rel, &inputs);
        self.rows.pop();
        made
    }

    /// What is known of a column can pass to another with each level.
    fn recursion(&mut self, first: &Rel, step: &Rel) -> Checked<Vec<Trace<'a>>> {
        let mut row =
            self.rel(first)?.into_iter().map(|it| combine([it])).collect::<Checked<Vec<_>>>()?;
        loop {
            self.rows.push(row.clone());
            let made = self.rel(step);
            self.rows.pop();
            let both = row.iter().zip(made?).map(|(known, made)| combine([*known, made]));
            let both = both.collect::<Checked<Vec<_>>>()?;
            if std::mem::replace(&mut row, both) == row {
                return Ok(row);
            }
        }
    }

    fn window(&mut self, over: &Over) -> Checked<Vec<Trace<'a>>> {
        use WindowFunction::{FirstValue, Lag, LastValue, Lead, NthValue};
        over.expressions().into_iter().try_for_each(|it| self.operands([it]).map(drop))?;
        // Partitions come in no order that PostgreSQL promises.
        over.order.iter().try_for_each(|key| self.ordered([&key.expr]).map(drop))?;
        let call = |call: &WindowCall| match &call.function {
            WindowFunction::Aggregate(aggregate) => self.aggregate(aggregate),
            Lag | Lead | FirstValue | LastValue | NthValue => {
                self.either(call.arguments.iter().step_by(2))
            }
            _ => Ok(Trace::default()),
        };
        over.calls.iter().map(call).collect()
    }

    fn operator(&mut self, rel: &Rel, inputs: &[Vec<Trace<'a>>]) -> Checked<Vec<Trace<'a>>> {
        match rel {
            Rel::Table { table, width } => {
                let followed = self.upstream.tables.values().find(|it| it.id == *table);
                let followed = followed.ok_or("it reads a table that is not followed")?;
                let trace = |attribute: &'a Attribute| Trace {
                    column: Some((followed.relation.oid, attribute)),
                    collation: attribute.collation,
                    is_domain: attribute.declared != attribute.base,
                    ..Trace::of_type(stored_type(attribute))
                };
                Ok((0..*width)
                    .map(|at| followed.attribute(at).map(trace).unwrap_or_default())
                    .collect())
            }
            Rel::Window { over, .. } => Ok([inputs.concat(), self.window(over)?].concat()),
            Rel::Recursive { .. } => unreachable!("its step reads its own rows"),
            Rel::System { .. } => Err("it reads a system catalog".into()),
            Rel::Project { columns, .. } | Rel::Working { row: columns } => {
                columns.iter().map(|column| self.expr(column)).collect()
            }
            Rel::Aggregate { groups, aggregates, .. } => {
                let groups = groups.iter().map(|group| self.expr(group)?.operand());
                let mut row = groups.collect::<Checked<Vec<_>>>()?;
                for aggregate in aggregates {
                    row.push(self.aggregate(aggregate)?);
                }
                Ok(row)
            }
            Rel::Subquery { kind, .. } => {
                let made = match kind {
                    tributary_schema::SubqueryKind::Exists => Trace::default(),
                    _ => combine(inputs[1].iter().copied().take(1))?,
                };
                Ok([&inputs[0][..], &[made]].concat())
            }
            Rel::Union { .. } => {
                (0..rel.width()).map(|at| combine(inputs.iter().map(|row| row[at]))).collect()
            }
            Rel::Sort { by, .. } => {
                let is_own = self.sort.is_some_and(|own| std::ptr::eq(own, rel));
                for key in by {
                    let alphabet = self.alphabet_of(&key.expr)?.filter(|_| is_own);
                    if alphabet.is_none() {
                        self.ordered([&key.expr])?;
                    }
                    self.letters.0.extend(is_own.then_some(alphabet));
                }
                Ok(inputs.concat())
            }
            Rel::Values { rows, width } => {
                (0..*width).map(|at| self.operands(rows.iter().map(|row| &row[at]))).collect()
            }
            Rel::Unnest { array } => Ok(vec![self.operands([array])?.element()]),
            Rel::Lock { .. } => Ok(inputs.concat()),
            Rel::Filter { .. } | Rel::Join { .. } | Rel::DistinctOn { .. } | Rel::Limit { .. } => {
                self.operands(rel.expressions())?;
                Ok(inputs.concat())
            }
        }
    }

    fn aggregate(&mut self, aggregate: &Aggregate) -> Checked<Trace<'a>> {
        use AggregateFunction::{Avg, BoolAnd, BoolOr, Count, Max, Min, Sum};
        self.operands(&aggregate.filter)?;
        aggregate.order.iter().try_for_each(|key| self.ordered([&key.expr]).map(drop))?;
        let argument = [&aggregate.argument];
        let trace = match aggregate.function {
            Count | Sum | Avg | BoolAnd | BoolOr => {
                self.operands(argument).map(|_| Trace::default())
            }
            Min | Max => self.ordered(argument),
            // PostgreSQL sorts to find the distinct values, and a list shows it.
            _ if aggregate.distinct => self.ordered(argument),
            _ => self.operands(argument),
        }?;
        Ok(match aggregate.function {
            AggregateFunction::Array => trace.gathered(),
            Min | Max | AggregateFunction::String { .. } => Trace { is_domain: false, ..trace },
            _ => trace,
        })
    }

    /// One of these. Beside a constant, a domain gives way to its base.
    fn either<'e>(&mut self, exprs: impl Iterator<Item = &'e Expr> + Clone) -> Checked<Trace<'a>> {
        let has_constant = exprs.clone().any(|it| it.as_const().is_some() && *it != Expr::NULL);
        let trace = self.operands(exprs)?;
        Ok(Trace { is_domain: trace.is_domain && !has_constant, ..trace })
    }

    fn operands<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> Checked<Trace<'a>> {
        combine(exprs.into_iter().map(|expr| self.expr(expr)).collect::<Checked<Vec<_>>>()?)
    }

    fn collation(&self, trace: Trace) -> Collation {
        trace.collation.unwrap_or(self.upstream.collation)
    }

    /// The database's alphabet, if `key` is a column that sorts by that and not by its bytes.
    fn alphabet_of(&mut self, key: &Expr) -> Checked<Option<String>> {
        let Some((_, attribute)) = self.expr(key)?.operand()?.column else { return Ok(None) };
        let applies =
            matches!((key, stored_type(attribute)), (Expr::Column(_), Type::Text | Type::Varchar))
                && attribute.collation.is_some_and(|it| it.is_default && !it.order);
        Ok(self.upstream.alphabet.clone().filter(|_| applies))
    }

    fn ordered<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> Checked<Trace<'a>> {
        let trace = self.operands(exprs)?;
        if trace.is_text && !self.collation(trace).order {
            return Err("it orders text whose collation is not C".into());
        }
        Ok(trace)
    }

    fn expr(&mut self, expr: &Expr) -> Checked<Trace<'a>> {
        use Comparison::{Eq, Ne};
        let plain = |_| Trace::default();
        let column = |reach: usize, column: usize| {
            let found = self.rows.iter().rev().nth(reach).and_then(|row| row.get(column));
            found.copied().ok_or_else(|| "it could not be analysed".to_owned())
        };
        match expr {
            Expr::Column(at) => column(0, *at),
            Expr::Outer { depth, column: at } => column(depth + 1, *at),
            Expr::Param(at) => Ok(Trace::of_type(self.params[*at])),
            Expr::Const(value) => {
                let mut values = value.as_array().unwrap_or(std::slice::from_ref(value)).iter();
                Ok(Trace { is_text: values.any(|it| it.as_str().is_some()), ..Trace::default() })
            }
            Expr::IsNull(input) => match self.expr(input)?.column {
                Some((_, it)) if Holding::of(it) == Holding::Nothing => Err(refusal(it)),
                _ => Ok(Trace::default()),
            },
            Expr::Compare(Eq | Ne, ..) | Expr::Any(Eq | Ne, ..) => {
                self.operands(expr.children()).map(plain)
            }
            Expr::Compare(..) | Expr::Any(..) => self.ordered(expr.children()).map(plain),
            Expr::And(_) | Expr::Or(_) | Expr::Not(_) => self.operands(expr.children()).map(plain),
            // It changes nothing, unless that type only stands in for the column's.
            Expr::Cast { input, from: Type::Json, to: Type::Json, .. } => {
                self.expr(input)?.operand()
            }
            Expr::Cast { input, from, to, .. } => {
                let (input, made) = (self.operands([&**input])?, Trace::of_type(*to));
                let is_kept = made.is_text && Trace::of_type(*from).is_text;
                Ok(Trace { collation: input.collation.filter(|_| is_kept), ..made })
            }
            Expr::Coalesce(choices) => self.either(choices.iter()),
            Expr::Array(_) => self.operands(expr.children()).map(Trace::gathered),
            Expr::Case { arms, otherwise } => {
                self.operands(arms.iter().map(|(condition, _)| condition))?;
                self.either(arms.iter().map(|(_, result)| result).chain([&**otherwise]))
            }
            Expr::Call(function, args) => self.call(*function, args),
        }
    }

    fn call(&mut self, function: Function, args: &[Expr]) -> Checked<Trace<'a>> {
        use PatternOp::{Like, LikeAnyCase, LikeEscape, Matches, MatchesAnyCase};
        use TextOp::{
            Ascii, Capitalize, Chr, Decode, Encode, Hash, Length, Lower, OctetLength, Position,
            StartsWith, Upper,
        };
        if matches!(function, Function::Greatest | Function::Least) {
            return self.ordered(args);
        }
        check_pattern(function, args)?;
        let trace = self.operands(args)?;
        // Only a function that takes any type can give back a domain.
        let trace = match function {
            Function::Subscript => trace.element(),
            Function::NullIf
            | Function::Array(ArrayOp::Concat | ArrayOp::Append | ArrayOp::Remove) => {
                Trace { is_domain: false, ..trace }
            }
            _ => Trace { is_domain: false, has_domain: false, ..trace },
        };
        match function {
            Function::Pattern(Like) => Ok(Trace::default()),
            Function::Pattern(LikeEscape) | Function::NullIf | Function::Subscript => Ok(trace),
            Function::Text(Lower | Upper | Capitalize) | Function::Pattern(_)
                if !self.collation(trace).case =>
            {
                Err("it depends on the case or class of letters, in a locale that is not C".into())
            }
            Function::Zone(_) if args.first().and_then(Expr::as_const).is_none() => {
                Err("its time zone is not a constant, so its rules may not be PostgreSQL's".into())
            }
            Function::Zone(_) if args.first().and_then(zone_named).is_none() => {
                Err("it names a time zone that Tributary lacks".into())
            }
            Function::Math(..) | Function::Time(_) | Function::Zone(_) | Function::IsDistinct => {
                Ok(Trace::default())
            }
            Function::Enumerate | Function::Text(Length | OctetLength | Position) => {
                Ok(Trace::default())
            }
            // These give no text, so no collation of their arguments reaches what is made of them.
            Function::Text(Ascii | StartsWith | Hash | Decode)
            | Function::Pattern(LikeAnyCase | Matches | MatchesAnyCase)
            | Function::Array(
                ArrayOp::Length
                | ArrayOp::Lower
                | ArrayOp::Cardinality
                | ArrayOp::Position
                | ArrayOp::Contains
                | ArrayOp::Overlaps,
            ) => Ok(Trace::default()),
            // An array of numbers stays one, as a comment's path does.
            Function::Array(ArrayOp::Concat | ArrayOp::Append | ArrayOp::Remove) => Ok(trace),
            Function::Print(ty) if ty.is_string() => Ok(trace),
            // A collation does not pass through a value of another type, so it may be the default.
            Function::Json(_)
            | Function::Print(_)
            | Function::Template(_)
            | Function::Inet(_)
            | Function::Text(Chr | Encode) => {
                let collation = Some(self.upstream.collation);
                Ok(trace.with(Trace { is_text: true, collation, ..Trace::default() }))
            }
            _ => Ok(Trace { is_text: true, ..trace }),
        }
    }
}

/// A pattern or a template that Tributary lacks is refused only when a row reaches it, so it is tried on a blank one.
fn check_pattern(function: Function, args: &[Expr]) -> Checked<()> {
    if !matches!(function, Function::Pattern(_) | Function::Template(_)) {
        return Ok(());
    }
    // A blank of the wrong type fails in another way.
    for blank in [Value::text(""), Value::Timestamp(0)] {
        let values = args.iter().map(|arg| Expr::Const(arg.as_const().unwrap_or(&blank).clone()));
        if let Err(error) = Expr::Call(function, values.collect()).eval(&[], &Default::default())
            && error.state == SqlState::NOT_SUPPORTED
        {
            return Err(error.message);
        }
    }
    Ok(())
}

fn zone_named(name: &Expr) -> Option<Zone> {
    Zone::named(name.as_const()?.as_str()?).ok()
}

fn combine<'a>(traces: impl IntoIterator<Item = Trace<'a>>) -> Checked<Trace<'a>> {
    traces.into_iter().try_fold(Trace::default(), |all, trace| Ok(all.with(trace.operand()?)))
}

#[cfg(test)]
mod tests {
    use tributary_schema::{Relation, Wanted};

    use super::*;
    use crate::catalog::{Findings, begin, reconcile};
    use crate::survey::Survey;

    fn survey(release: u32) -> Survey {
        let (name, base) = ("n".into(), Type::Numeric.oid());
        let attributes =
            vec![Attribute { number: 1, name, base, modifier: -1, ..Default::default() }];
        let (name, key, membership) = ("t".into(), vec![1], Some(1));
        let table =
            Relation { name, key, membership, attributes, last_number: 1, ..Default::default() };
        let mut survey = Survey::default();
        (survey.release, survey.relations) = (release, [("t".into(), table)].into());
        survey
    }

    #[test]
    fn caches_come_and_go_as_postgresql_is_upgraded() {
        let server = tributary_upstream::parse_url("postgres://app@127.0.0.1/app").unwrap();
        let mut catalog = begin(&Catalog::default(), server);
        for (name, sql) in [
            ("plain", "SELECT n + 1 FROM t"),
            ("power", "SELECT n FROM t WHERE n ^ 2 > 1"),
            ("unnamed", "SELECT n FROM (TABLE t)"),
        ] {
            let wanted = Wanted {
                sql: sql.into(),
                tables: ["t".into()].into(),
                problem: None,
                motive: None,
                tick: None,
            };
            crate::upstream_mut(&mut catalog).unwrap().caches.insert(name.into(), wanted);
        }
        catalog = reconcile(&catalog, &survey(15), &Findings::default()).unwrap();
        let copied = [(catalog.table_named("t").unwrap().id, 1)].into();
        let findings = Findings { copied, ..Default::default() };
        for (release, in_use) in [(15, "plain power"), (18, "plain unnamed"), (19, "plain")] {
            catalog = reconcile(&catalog, &survey(release), &findings).unwrap();
            let names = Vec::from_iter(catalog.caches.values().map(|cache| &*cache.name));
            assert_eq!(names.join(" "), in_use);
        }
        let problem = crate::upstream_of(&catalog).unwrap().caches["power"].problem.as_deref();
        assert!(problem.unwrap().ends_with("this release is not known"));
    }
}
