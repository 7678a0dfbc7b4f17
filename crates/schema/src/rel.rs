//! The relational algebra. A [`Rel`] says what a query means, not how to compute it.
//!
//! Columns are positions and nothing here has a name, so two queries that differ only in spacing,
//! case or aliases are equal.

use serde::{Deserialize, Serialize};
use tributary_value::{AmbientCall, Direction, Expr, Type};

use crate::{Over, RowLock, TableId};

/// A `SELECT`, bound to a catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Query {
    pub rel: Rel,
    pub params: Vec<Type>,
    pub columns: Vec<Field>,
}

/// A column of a result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    pub ty: Type,
    pub modifier: i32,
}

/// A bag of rows. `Sort` gives it an order, which `Project`, `Filter`, `Limit`, `Lock`, `Subquery` and
/// `DistinctOn` keep.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Rel {
    /// The first `width` columns of a table, hidden ones included.
    Table {
        table: TableId,
        width: usize,
    },
    /// A relation of `pg_catalog`, `information_schema` or `tributary`, by qualified name.
    System {
        name: String,
        width: usize,
    },
    /// `SELECT 1` projects one row of no columns.
    Values {
        rows: Vec<Vec<Expr>>,
        width: usize,
    },
    /// One row for each element of an array: `unnest`, and other functions that return sets.
    Unnest {
        array: Expr,
    },
    Filter {
        input: Box<Rel>,
        condition: Expr,
    },
    Project {
        input: Box<Rel>,
        columns: Vec<Expr>,
    },
    /// The left columns, then the right. If `lateral`, `right` sees the left row as `Outer`.
    Join {
        kind: JoinKind,
        left: Box<Rel>,
        right: Box<Rel>,
        on: Expr,
        lateral: bool,
    },
    /// Runs `query` for each input row, which it sees as `Outer`, and appends one column.
    /// `x IN (SELECT …)` is written with `Exists`, twice if its null case matters.
    Subquery {
        kind: SubqueryKind,
        input: Box<Rel>,
        query: Box<Rel>,
    },
    /// The groups, then the aggregates. With no groups there is always exactly one row.
    /// `DISTINCT` is an aggregate that only has groups.
    Aggregate {
        input: Box<Rel>,
        groups: Vec<Expr>,
        aggregates: Vec<Aggregate>,
    },
    /// The first row for each value of `on`.
    DistinctOn {
        input: Box<Rel>,
        on: Vec<Expr>,
    },
    /// `UNION ALL`.
    Union {
        inputs: Vec<Rel>,
    },
    Sort {
        input: Box<Rel>,
        by: Vec<SortKey>,
    },
    /// `limit` and `offset` refer to no column. With neither, it is [`Rel::once`].
    Limit {
        input: Box<Rel>,
        limit: Option<Expr>,
        offset: Option<Expr>,
    },
    /// Locks the stored rows that each of its rows was made of. One that another has changed meanwhile is
    /// made again from the new row, or left out. No view or cache has one, so it is never stored.
    Lock {
        input: Box<Rel>,
        locks: Vec<RowLock>,
    },
    /// Appends a column for each call.
    Window {
        input: Box<Rel>,
        over: Over,
    },
    /// The rows of `first`, then those that `step` makes of them, and so on until it makes none. If
    /// `distinct`, a row that has come before is left out. The step is one level deeper.
    Recursive {
        first: Box<Rel>,
        step: Box<Rel>,
        distinct: bool,
    },
    /// Within a step, the rows that it starts from. `row` has an `Outer` for each of their columns,
    /// whose depth says which recursion is meant. Nothing else refers to that level.
    Working {
        row: Vec<Expr>,
    },
}

/// Whether a left row without a match is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Left,
}

/// What value a subquery's rows are turned into.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SubqueryKind {
    /// The only column of the only row, null if there is none, an error if there are more.
    Scalar,
    Exists,
}

/// One term of an `ORDER BY`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SortKey {
    pub expr: Expr,
    pub direction: Direction,
}

/// One call of an aggregate function.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    pub function: AggregateFunction,
    /// `count(*)` counts a constant.
    pub argument: Expr,
    pub argument_type: Type,
    pub distinct: bool,
    pub filter: Option<Expr>,
    pub order: Vec<SortKey>,
}

/// The aggregates that are computed. The binder writes others in terms of these.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AggregateFunction {
    Count,
    Sum,
    Avg,
    Min,
    Max,
    BoolAnd,
    BoolOr,
    Array,
    String {
        separator: String,
    },
    /// A variance, or if it `is_root` a standard deviation.
    Spread {
        of_sample: bool,
        is_root: bool,
    },
    PercentileCont,
    PercentileDisc,
    Mode,
}

impl Aggregate {
    /// All that it evaluates for a row.
    pub fn inputs(&self) -> impl Iterator<Item = &Expr> {
        let keys = self.order.iter().map(|key| &key.expr);
        [&self.argument].into_iter().chain(&self.filter).chain(keys)
    }
}

impl AggregateFunction {
    /// Whether it is written with `WITHIN GROUP`. Its values are then those of its one sort key, and its
    /// argument is the fraction, which is the same for every row.
    pub fn is_ordered_set(&self) -> bool {
        matches!(self, Self::PercentileCont | Self::PercentileDisc | Self::Mode)
    }
}

impl Rel {
    /// The same rows however often it is read, for as long as the outer rows that it refers to are
    /// the same ones. That says something only of an `input` that is volatile.
    pub fn once(input: Rel) -> Rel {
        Rel::Limit { input: Box::new(input), limit: None, offset: None }
    }

    pub fn is_once(&self) -> bool {
        matches!(self, Rel::Limit { limit: None, offset: None, .. })
    }

    /// Whether any of its expressions is.
    pub fn is_volatile(&self) -> bool {
        self.calls(AmbientCall::is_volatile)
    }

    /// Whether any of its expressions has an ambient call that passes `test`.
    pub fn calls(&self, test: impl Fn(AmbientCall) -> bool) -> bool {
        self.any(&|rel| rel.expressions().into_iter().any(|expr| expr.calls(&test)))
    }

    /// The queries of the `Subquery` operators at its top, from the last.
    pub fn subqueries(&self) -> impl Iterator<Item = &Rel> + Clone {
        fn parts(rel: &Rel) -> Option<(&Rel, &Rel)> {
            if let Rel::Subquery { input, query, .. } = rel { Some((input, query)) } else { None }
        }
        std::iter::successors(parts(self), |(input, _)| parts(input)).map(|(_, query)| query)
    }

    /// Whether it is a `Project` that runs the subqueries directly beneath it only as its columns reach
    /// them. That is what it means if [the order shows](order_shows), so nothing may be put in between.
    pub fn is_in_order(&self) -> bool {
        matches!(self, Rel::Project { input, columns } if order_shows(columns.iter(), input.subqueries()))
    }

    /// How many columns its rows have.
    pub fn width(&self) -> usize {
        match self {
            Rel::Table { width, .. } | Rel::System { width, .. } | Rel::Values { width, .. } => {
                *width
            }
            Rel::Unnest { .. } => 1,
            Rel::Project { columns, .. } => columns.len(),
            Rel::Join { left, right, .. } => left.width() + right.width(),
            Rel::Subquery { input, .. } => input.width() + 1,
            Rel::Aggregate { groups, aggregates, .. } => groups.len() + aggregates.len(),
            Rel::Union { inputs } => inputs[0].width(),
            Rel::Window { input, over } => input.width() + over.calls.len(),
            Rel::Recursive { first, .. } => first.width(),
            Rel::Working { row } => row.len(),
            Rel::Filter { input, .. }
            | Rel::DistinctOn { input, .. }
            | Rel::Sort { input, .. }
            | Rel::Lock { input, .. }
            | Rel::Limit { input, .. } => input.width(),
        }
    }
}

/// Whether a sequence, a setting or a lock could show if, or when, `columns` have their `subqueries` run.
pub fn order_shows<'a>(
    columns: impl Iterator<Item = &'a Expr> + Clone,
    mut subqueries: impl Iterator<Item = &'a Rel>,
) -> bool {
    use AmbientCall::{CurrVal, CurrentSetting, LastVal, SetConfig};
    let sets_config = |column: &Expr| column.calls(|call| call == SetConfig);
    subqueries.any(|query| {
        query.calls(|call| call.has_effect() || matches!(call, CurrVal | LastVal))
            || query.locks_rows()
            || query.calls(|call| call == CurrentSetting) && columns.clone().any(sets_config)
    })
}
