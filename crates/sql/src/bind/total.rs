//! `count(*) OVER ()`, with which apps get a page and its total at once.
//!
//! It becomes a subquery that counts the same rows again. A cache can then keep the total as a
//! running count and the page as a few rows, where a real window would hold every row.

use pg_query::protobuf::a_const::Val;
use tributary_schema::{Aggregate, AggregateFunction, Rel, SubqueryKind};
use tributary_value::{Expr, SqlResult, Type, Value};

use super::Binder;
use super::frame::HAS_FRAME;
use super::subquery::{APPENDED, Appended};
use super::types::Typed;
use crate::ast::{N, Node, pg};
use crate::build;
use crate::reference::shift;

pub(super) fn is_total(name: &str, call: &pg::FuncCall, window: &pg::WindowDef) -> bool {
    let counts_rows = match &call.args[..] {
        [] => call.agg_star,
        [Node { node: Some(N::AConst(constant)) }] => matches!(constant.val, Some(Val::Ival(_))),
        _ => false,
    };
    let is_plain = !(call.agg_distinct || call.agg_within_group || call.func_variadic)
        && call.agg_filter.is_none()
        && call.agg_order.is_empty();
    let is_everything = window.name.is_empty()
        && window.refname.is_empty()
        && window.partition_clause.is_empty()
        && window.order_clause.is_empty()
        && window.frame_options & HAS_FRAME == 0;
    name == "count" && counts_rows && is_plain && is_everything
}

impl Binder<'_> {
    /// Reserves a subquery, which [`Self::count_window`] writes once the rows are known.
    pub(super) fn total(&mut self) -> Typed {
        let level = self.level();
        let index = *level.total.get_or_insert_with(|| {
            level.appended.push(Appended::new(Some(SubqueryKind::Scalar), build::unit()));
            level.appended.len() - 1
        });
        Typed::new(Expr::Column(APPENDED + index), Type::Int8)
    }

    /// `rows` are those that `WHERE`, `GROUP BY` and `HAVING` leave.
    pub(super) fn count_window(&mut self, rows: &Rel) -> SqlResult<()> {
        let Some(index) = self.level().total else { return Ok(()) };
        let mut input = Box::new(self.repeat_rel(rows)?);
        shift(&mut input, 1);
        let count = Aggregate {
            function: AggregateFunction::Count,
            argument: Expr::Const(Value::Int(1)),
            argument_type: Type::Int4,
            distinct: false,
            filter: None,
            order: Vec::new(),
        };
        let counted = Rel::Aggregate { input, groups: Vec::new(), aggregates: vec![count] };
        self.level().appended[index].query = build::project(counted, build::columns(0..1));
        Ok(())
    }
}
