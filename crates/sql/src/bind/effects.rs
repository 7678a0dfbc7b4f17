//! Refuses a subquery where it would show that it runs before the expression that has it.
//!
//! That shows only through a sequence or a setting: if PostgreSQL might not have run the subquery at
//! all, or if it would overtake a call that is about the same one, and either changes it.
//! A select list seldom comes to this, since it can be [evaluated in order](Rel::is_in_order).

use tributary_schema::{Catalog, Rel, public_name};
use tributary_value::{AmbientCall, CatalogCall, Expr, Function, SqlError, SqlResult, Value};

use super::Binder;
use super::subquery::{APPENDED, Stage};
use crate::reference::correlated_columns;

/// By the expressions that have been placed over the same rows.
#[derive(Default)]
pub(super) struct Touched {
    /// By their own calls, which are made only after any further subquery has run.
    late: Vec<Touch>,
    /// By their subqueries that run for each row, and for many rows before anything else does.
    early: Vec<Touch>,
}

impl Touched {
    pub fn is_empty(&self) -> bool {
        self.late.is_empty() && self.early.is_empty()
    }
}

/// A call that reads or changes a sequence or a setting.
struct Touch {
    is_setting: bool,
    /// Which one, if that is known yet.
    target: Option<Value>,
    changes: bool,
}

impl Touch {
    fn of(expr: &Expr, catalog: &Catalog) -> Option<Touch> {
        use AmbientCall::{CurrVal, CurrentSetting, LastVal, NextVal, SetConfig, SetVal};
        let Expr::Call(Function::Ambient(call), args) = expr else { return None };
        let is_setting = matches!(call, CurrentSetting | SetConfig);
        if !is_setting && !matches!(call, NextVal | CurrVal | LastVal | SetVal) {
            return None;
        }
        let plain =
            |it: &Value| it.as_str().map_or(it.clone(), |it| Value::text(it.to_lowercase()));
        let target =
            args.first().and_then(|it| it.as_const().map(plain).or_else(|| serial(it, catalog)));
        Some(Touch { is_setting, target, changes: call.has_effect() })
    }

    fn all_in(rel: &Rel, catalog: &Catalog) -> Vec<Touch> {
        let inputs = rel.inputs().into_iter();
        let mut all = Vec::from_iter(inputs.flat_map(|(input, _)| Touch::all_in(input, catalog)));
        for expr in rel.expressions() {
            expr.visit(&mut |it| all.extend(Touch::of(it, catalog)));
        }
        all
    }

    fn commutes_with(&self, other: &Touch) -> bool {
        let are_apart =
            self.target.as_ref().zip(other.target.as_ref()).is_some_and(|(a, b)| a != b);
        are_apart || self.is_setting != other.is_setting || !(self.changes || other.changes)
    }
}

/// The id of the sequence, if `expr` is only `pg_get_serial_sequence` of constants.
fn serial(expr: &Expr, catalog: &Catalog) -> Option<Value> {
    let Expr::Call(Function::Ambient(AmbientCall::Catalog(call)), args) = expr else { return None };
    match (call, &args[..]) {
        (CatalogCall::SequenceId | CatalogCall::Lookup(_), [name]) => serial(name, catalog),
        (CatalogCall::SerialSequence, [table, column]) => {
            let table = catalog.table_named(&public_name(table.as_const()?.as_str()?)?)?;
            let column = table.column_named(column.as_const()?.as_str()?)?;
            Some(Value::Int(catalog.sequence_of(table.id, column)?.id.0.into()))
        }
        _ => None,
    }
}

/// The operands that PostgreSQL may drop while it plans, since a constant decides without them.
fn folded_away(expr: &Expr) -> Vec<&Expr> {
    let operands = expr.children();
    let decisive = match expr {
        Expr::And(_) => Expr::FALSE,
        Expr::Or(_) => Expr::TRUE,
        Expr::Call(..) | Expr::Compare(..) if operands.contains(&&Expr::NULL) => return operands,
        _ => return Vec::new(),
    };
    let at = operands.iter().position(|it| **it == decisive);
    operands.into_iter().take(at.unwrap_or(0)).collect()
}

fn refusal(construct: &str) -> SqlError {
    SqlError::unsupported(construct).with_hint("Make that call in a statement of its own.")
}

impl Binder<'_> {
    /// Goes through `expr` in the order of its evaluation, before its subqueries are placed.
    pub(super) fn check_overtaking(&mut self, stage: &mut Stage, expr: &Expr) -> SqlResult<()> {
        expr.children().into_iter().try_for_each(|child| self.check_overtaking(stage, child))?;
        self.refuse_effects(folded_away(expr))?;
        let catalog = self.catalog;
        let appended = match *expr {
            Expr::Column(column @ APPENDED..) if !stage.placed.contains_key(&column) => {
                self.level().appended.get(column - APPENDED).filter(|it| it.kind.is_some())
            }
            _ => None,
        };
        let (own, is_subquery) = match appended {
            Some(subquery) => (Touch::all_in(&subquery.query, catalog), true),
            None => (Vec::from_iter(Touch::of(expr, catalog)), false),
        };
        if own.is_empty() {
            return Ok(());
        }
        let is_for_each_row = appended.is_some_and(|it| {
            !correlated_columns(&it.query).is_empty() && !it.query.any(&Rel::is_once)
        });
        let Touched { late, early } = &mut stage.touched;
        let overtaken = late.iter().filter(|_| is_subquery).chain(&*early);
        self.charge(own.len() * overtaken.clone().count())?;
        if !overtaken.into_iter().all(|it| own.iter().all(|own| it.commutes_with(own))) {
            return Err(refusal("a subquery beside another use of its sequence or setting"));
        }
        if is_for_each_row {
            early.extend(own);
        } else if !is_subquery {
            late.extend(own);
        }
        Ok(())
    }

    /// For the parts of `expr` that a constant decides.
    pub(super) fn refuse_folded_effects(&mut self, expr: &Expr) -> SqlResult<()> {
        expr.children().into_iter().try_for_each(|child| self.refuse_folded_effects(child))?;
        self.refuse_effects(folded_away(expr))
    }

    /// For `values` of which PostgreSQL's plan may skip any.
    pub(super) fn refuse_effects<'e>(
        &mut self,
        values: impl IntoIterator<Item = &'e Expr>,
    ) -> SqlResult<()> {
        let has_one = values.into_iter().any(|value| !self.effects_of(value).is_empty());
        if has_one { Err(may_be_skipped()) } else { Ok(()) }
    }
}

pub(super) fn may_be_skipped() -> SqlError {
    refusal("a subquery that locks rows or changes a sequence or a setting, and may be skipped,")
}

/// For the rows of an `EXISTS`, whose select list and order PostgreSQL may drop.
pub(super) fn refuse_unread_effects(rows: &Rel) -> SqlResult<()> {
    match rows {
        Rel::Project { columns, .. }
            if rows.is_in_order() && columns.iter().any(Expr::has_effect) =>
        {
            Err(may_be_skipped())
        }
        Rel::Subquery { query, .. } if query.calls(AmbientCall::has_effect) => {
            Err(may_be_skipped())
        }
        Rel::Subquery { input, .. }
        | Rel::Aggregate { input, .. }
        | Rel::Project { input, .. }
        | Rel::Sort { input, .. }
        | Rel::Limit { input, .. }
        | Rel::Lock { input, .. }
        | Rel::DistinctOn { input, .. } => refuse_unread_effects(input),
        _ => Ok(()),
    }
}
