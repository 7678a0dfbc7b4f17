//! Values that are equal but can be told apart: `5` and `5.00`, `'1 mon'` and `'30 days'`, `0` and
//! `-0`. Each is a *spelling* of the other.
//!
//! Invariant: it may find spellings where there are none, but never misses any.

use tributary_value::{CollateOp, Expr, Function, JsonOp, TimeOp, Type, Value};

use crate::{AggregateFunction, Catalog, Rel, SubqueryKind};

/// How many spellings one value of a column or an expression may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spellings {
    One,
    /// One by a declared scale or length, until it is mixed with values that may have been declared otherwise.
    Declared,
    Many,
}

impl Spellings {
    fn of_type(ty: Type, modifier: i32) -> Self {
        match (ty.has_spellings(-1), ty.has_spellings(modifier)) {
            (false, _) => Self::One,
            (_, false) => Self::Declared,
            _ => Self::Many,
        }
    }

    fn mixed(self) -> Self {
        if self == Self::One { self } else { Self::Many }
    }

    /// Those of `expr`, given those of each column.
    pub fn of(expr: &Expr, column: &impl Fn(usize) -> Self) -> Self {
        let most = |all: &[&Expr]| all.iter().map(|it| Self::of(it, column)).max();
        let among = |mut choices: Vec<&Expr>| {
            choices.retain(|choice| **choice != Expr::NULL);
            let most = most(&choices).unwrap_or(Self::One);
            if choices.iter().all(|choice| *choice == choices[0]) { most } else { most.mixed() }
        };
        match expr {
            Expr::Column(at) => column(*at),
            Expr::Const(value) if is_spelled(value) => Self::Many,
            Expr::Cast { to, modifier, .. } => Self::of_type(*to, *modifier),
            Expr::Case { arms, otherwise } => {
                among(arms.iter().map(|(_, then)| then).chain([&**otherwise]).collect())
            }
            Expr::Const(_) | Expr::Compare(..) | Expr::Any(..) | Expr::IsNull(_) => Self::One,
            Expr::And(_) | Expr::Or(_) | Expr::Not(_) => Self::One,
            Expr::Coalesce(args) | Expr::Array(args) => among(args.iter().collect()),
            Expr::Call(function, args) => match function {
                Function::Math(_, ty) | Function::Attempt(_, ty) => Self::of_type(*ty, -1),
                Function::IsDistinct | Function::Print(_) | Function::Spelling => Self::One,
                Function::Text(_) | Function::Pattern(_) => Self::One,
                Function::Collate(CollateOp::Lower | CollateOp::Upper) => Self::One,
                Function::Time(TimeOp::Truncate) => Self::One,
                Function::Json(JsonOp::Part { as_text: true } | JsonOp::GetText) => Self::One,
                Function::NullIf | Function::Subscript => {
                    most(&Vec::from_iter(args)).unwrap_or(Self::One)
                }
                Function::Greatest | Function::Least | Function::Array(_) => {
                    among(args.iter().collect())
                }
                _ => Self::Many,
            },
            Expr::Param(_) | Expr::Outer { .. } => Self::Many,
        }
    }
}

fn is_spelled(value: &Value) -> bool {
    match value {
        Value::Float(_) | Value::Numeric(_) | Value::Padded(_) | Value::Interval(_) => true,
        Value::Array(elements) => elements.iter().any(is_spelled),
        _ => false,
    }
}

impl Rel {
    /// Those of each of its columns.
    pub fn spellings(&self, catalog: &Catalog) -> Vec<Spellings> {
        let of_each = |exprs: &[Expr], row: &[Spellings]| {
            let of = |expr: &Expr| match (expr, Spellings::of(expr, &|at| row[at])) {
                (Expr::Const(_) | Expr::Param(_), most) => most.min(Spellings::Declared),
                (_, most) => most,
            };
            Vec::from_iter(exprs.iter().map(of))
        };
        let mix = |a: Vec<Spellings>, b: Vec<Spellings>| {
            Vec::from_iter(a.into_iter().zip(b).map(|(a, b)| a.max(b).mixed()))
        };
        let mut known = match self {
            Rel::Table { table, .. } => {
                let columns = catalog.tables.get(table).into_iter().flat_map(|it| &it.columns);
                columns.map(|it| Spellings::of_type(it.ty, it.modifier)).collect()
            }
            Rel::System { width, .. } => vec![Spellings::One; *width],
            Rel::Values { rows, .. } => {
                rows.iter().map(|row| of_each(row, &[])).reduce(mix).unwrap_or_default()
            }
            Rel::Unnest { array } => vec![Spellings::of(array, &|_| Spellings::Many)],
            Rel::Union { inputs } => {
                inputs.iter().map(|it| it.spellings(catalog)).reduce(mix).unwrap_or_default()
            }
            Rel::Project { input, columns } => of_each(columns, &input.spellings(catalog)),
            Rel::Aggregate { input, groups, aggregates } => {
                let totals = aggregates.iter().map(|it| match it.function {
                    AggregateFunction::Count => Spellings::One,
                    _ => Spellings::Many,
                });
                of_each(groups, &input.spellings(catalog)).into_iter().chain(totals).collect()
            }
            Rel::Join { left, right, .. } => [left, right].map(|it| it.spellings(catalog)).concat(),
            Rel::Subquery { kind: SubqueryKind::Exists, input, .. } => {
                [input.spellings(catalog), vec![Spellings::One]].concat()
            }
            Rel::Filter { input, .. }
            | Rel::Sort { input, .. }
            | Rel::Limit { input, .. }
            | Rel::Lock { input, .. }
            | Rel::Window { input, .. }
            | Rel::DistinctOn { input, .. }
            | Rel::Subquery { input, .. } => input.spellings(catalog),
            Rel::Recursive { .. } | Rel::Working { .. } => Vec::new(),
        };
        known.resize(self.width(), Spellings::Many);
        known
    }
}
