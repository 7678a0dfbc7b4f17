//! The constants that PostgreSQL works out while it plans a statement, so that it fails though no row is read.
//!
//! Invariant: it does so under every plan. That holds for the outermost select list and `SET`, and for
//! literals and arithmetic. These are told by their syntax, since more than that is folded here.

use tributary_value::{Expr, SqlError, SqlState, Value};

use super::Binder;
use super::scope::{Clause, Scope};
use crate::ast::{self, N, Node, pg};

/// Those of one statement.
#[derive(Default)]
pub struct Constants(Vec<Expr>);

impl Constants {
    /// The error that it gets when it is run with these values for literals. Without `params`, what has one passes.
    pub fn error(&self, params: &[Value]) -> Option<SqlError> {
        const OF_VALUES: [SqlState; 3] = [
            SqlState::STRING_DATA_RIGHT_TRUNCATION,
            SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
            SqlState::DIVISION_BY_ZERO,
        ];
        let scope = tributary_value::Scope::new(params);
        let mut errors = self.0.iter().filter_map(|expr| expr.eval(&[], &scope).err());
        errors.find(|error| OF_VALUES.contains(&error.state))
    }

    fn add(&mut self, expr: &Expr) {
        if !matches!(expr, Expr::Const(_) | Expr::Param(_)) {
            self.0.push(expr.clone());
        }
    }
}

fn is_arithmetic(node: &Node) -> bool {
    match &node.node {
        Some(N::AConst(_) | N::ParamRef(_)) => true,
        Some(N::AExpr(it)) => {
            it.kind() == pg::AExprKind::AexprOp
                && matches!(ast::names(&it.name)[..], ["+" | "-" | "*" | "/" | "%"])
                && it.lexpr.iter().chain(&it.rexpr).all(|operand| is_arithmetic(operand))
        }
        _ => false,
    }
}

/// The value of an entry of a select list or of `SET`.
fn value_of(target: &Node) -> Option<&Node> {
    let Some(N::ResTarget(target)) = &target.node else { return None };
    target.val.as_deref()
}

/// The arithmetic on literals that `node` is, or that it has among the operands of its operators, calls
/// and casts. PostgreSQL works out all of those, unlike the arms of a `CASE`.
fn arithmetic_in(node: &Node) -> Vec<&Node> {
    let operands: Vec<&Node> = match &node.node {
        Some(N::AExpr(_)) if is_arithmetic(node) => return vec![node],
        Some(N::AExpr(it)) if it.kind() == pg::AExprKind::AexprOp => {
            it.lexpr.iter().chain(&it.rexpr).map(|operand| &**operand).collect()
        }
        Some(N::FuncCall(call)) => call.args.iter().collect(),
        Some(N::TypeCast(cast)) => cast.arg.as_deref().into_iter().collect(),
        _ => Vec::new(),
    };
    operands.into_iter().flat_map(arithmetic_in).collect()
}

impl Binder<'_> {
    /// For a statement's own select `list`, once it is bound.
    pub(super) fn note_selected_constants(&mut self, list: &[Node]) {
        for node in list.iter().filter_map(value_of).flat_map(arithmetic_in) {
            let bound = self.within(Scope::default(), Clause::SELECT, |binder| binder.expr(node));
            bound.iter().for_each(|(value, _)| self.constants.add(&value.expr));
        }
    }

    /// For an update's `list`, and the `set` that it was bound to.
    pub(super) fn note_assigned_constants(&mut self, list: &[Node], set: &[(usize, Expr)]) {
        let constants =
            list.iter().zip(set).filter(|(target, _)| value_of(target).is_some_and(is_arithmetic));
        constants.for_each(|(_, (_, value))| self.constants.add(value));
    }
}
