//! `INSERT`, `UPDATE` and `DELETE`, bound to the catalog.

use serde::{Deserialize, Serialize};
use tributary_value::{AmbientCall, Expr, Type};

use crate::{Field, Rel, TableId};

/// An `INSERT`, `UPDATE` or `DELETE`, bound to a catalog.
#[derive(Clone, Debug, PartialEq)]
pub struct Mutation {
    pub table: TableId,
    pub action: Action,
    pub params: Vec<Type>,
    /// Over the row as written, or as it was for a delete. Empty without `RETURNING`.
    pub returning: Vec<(Field, Expr)>,
    /// If it has a subquery with `FOR UPDATE` or `FOR SHARE`.
    pub locks: bool,
}

impl Mutation {
    /// Whether it has an ambient call that passes `test`.
    pub fn calls(&self, test: impl Fn(AmbientCall) -> bool + Copy) -> bool {
        let in_set = |set: &[(usize, Expr)]| set.iter().any(|(_, expr)| expr.calls(test));
        let in_upsert =
            |it: &Upsert| in_set(&it.set) || it.condition.iter().any(|expr| expr.calls(test));
        let in_action = match &self.action {
            Action::Insert { rows, on_conflict } => {
                rows.calls(test) || on_conflict.iter().flat_map(|it| &it.update).any(in_upsert)
            }
            Action::Update { target, set } => target.calls(test) || in_set(set),
            Action::Delete { target } => target.calls(test),
        };
        in_action || self.returning.iter().any(|(_, expr)| expr.calls(test))
    }
}

/// Expressions that produce a column's value already hold the cast to its type.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// `rows` has the table's full width, with defaults filled in. A plain `VALUES` list is a bare
    /// [`Rel::Values`].
    Insert {
        rows: Rel,
        on_conflict: Option<OnConflict>,
    },
    /// The rows of `target` start with the table's columns, and `set` is over those rows. Without
    /// joins or subqueries, `target` is the table under at most one filter.
    Update {
        target: Rel,
        set: Vec<(usize, Expr)>,
    },
    Delete {
        target: Rel,
    },
}

/// An insert's `ON CONFLICT` clause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OnConflict {
    pub arbiter: Arbiter,
    /// `None` is `DO NOTHING`.
    pub update: Option<Upsert>,
}

/// Which constraint's conflicts such a clause deals with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arbiter {
    Any,
    PrimaryKey,
    /// A position in the table's `uniques`.
    Unique(usize),
}

/// Its expressions are over the existing row followed by the `excluded` one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upsert {
    pub set: Vec<(usize, Expr)>,
    pub condition: Option<Expr>,
}
