//! Mutations that become ops without reading anything. The shard evaluates their expressions as it
//! applies them, so they never conflict.

use tributary_schema::{Action, OnConflict, Rel, Upsert};
use tributary_shard::{OnDuplicate, Op, Verb};
use tributary_value::{Expr, Function, Scope, SqlResult, Value};

use super::{Kind, PreparedWrite, RowWrite, Size, delete_all, with_claims};
use crate::ambient::Draws;
use crate::exec::Statement;
use crate::plan::fixed_value;
use crate::scalar::{conjoin, conjuncts, row_size};

/// What a direct write needs that does not depend on its parameters.
#[derive(Debug)]
pub(super) struct Direct {
    /// What the key leaves of the filter.
    filter: Option<Expr>,
    draws: Draws,
}

/// The ops of a direct write.
#[derive(Default)]
pub(crate) struct Ops {
    pub ops: Vec<Op>,
    /// The positions of the ops that only keep claims.
    claims: Vec<usize>,
}

impl Ops {
    /// Splits off the ops, leaving what it takes to pick out the replies that count.
    pub fn take(&mut self) -> Vec<Op> {
        std::mem::take(&mut self.ops)
    }

    pub fn is_claim(&self, op: usize) -> bool {
        self.claims.binary_search(&op).is_ok()
    }

    pub fn counted<'r, T>(&'r self, replies: &'r [T]) -> impl Iterator<Item = &'r T> {
        let replies = replies.iter().enumerate();
        replies.filter(|(at, _)| !self.is_claim(*at)).map(|(_, reply)| reply)
    }
}

impl PreparedWrite {
    /// Whether it reads nothing when it is a transaction of its own.
    pub fn is_blind(&self) -> bool {
        !matches!(&self.0, Kind::Rows(write) if write.direct.is_none())
    }

    /// The numbers that its [`direct`](Self::direct) ops are sure to need, if they need any.
    pub(crate) fn draws(&self) -> Option<&Draws> {
        let Kind::Rows(write) = &self.0 else { return None };
        write.direct.as_ref().map(|direct| &direct.draws).filter(|draws| !draws.is_empty())
    }

    /// `None` if it has to be drafted.
    pub(crate) fn direct(&self, params: &[Value], statement: &Statement) -> SqlResult<Option<Ops>> {
        match &self.0 {
            Kind::Rows(write) => {
                write.direct.as_ref().map(|direct| write.ops(direct, params, statement)).transpose()
            }
            Kind::Truncate(tables) => {
                let tables = with_claims(tables, statement.catalog)?;
                let ops = tables.iter().map(|table| delete_all(table)).collect();
                Ok(Some(Ops { ops, claims: Vec::new() }))
            }
        }
    }
}

impl RowWrite {
    pub(super) fn analyse(&self) -> Option<Direct> {
        let target = &self.target;
        let possible = match &self.action {
            Action::Insert { rows: Rel::Values { .. }, on_conflict: None } => true,
            Action::Insert { rows: Rel::Values { rows, .. }, on_conflict: Some(on_conflict) } => {
                // Only a draft notices that two rows of an upsert are the same.
                target.settles_in_place(on_conflict)
                    && (rows.len() == 1 || on_conflict.update.is_none())
            }
            Action::Insert { .. } => false,
            Action::Update { set, .. } => {
                let moves = set.iter().any(|(column, _)| target.is_keyed_by(*column));
                self.key.is_some() && !moves && set.iter().all(|(_, expr)| is_portable(expr))
            }
            Action::Delete { .. } => self.key.is_some() && target.claims.is_empty(),
        };
        let key = target.table.key.iter().zip(self.key.iter().flatten());
        let is_key =
            |term: &Expr| key.clone().any(|(c, v)| fixed_value(*c, term).as_ref() == Some(v));
        let filter = conjoin(self.filter.iter().flat_map(conjuncts).filter(|term| !is_key(term)));
        let is_cheap = !filter.as_ref().is_some_and(Expr::may_be_costly);
        let draws = match &self.action {
            Action::Insert { rows: Rel::Values { rows, .. }, .. } => {
                Draws::of(rows.iter().flatten())
            }
            _ => Draws::default(),
        };
        (possible && is_cheap && !self.locks && self.linked.is_empty() && self.answers_late())
            .then_some(Direct { filter, draws })
    }

    fn ops(&self, direct: &Direct, params: &[Value], statement: &Statement) -> SqlResult<Ops> {
        let returning = !self.returning.is_empty();
        let mut ops = Ops::default();
        if let Action::Insert { rows: Rel::Values { rows, .. }, on_conflict } = &self.action {
            let mut size = Size::default();
            for row in rows {
                let row = statement.eval_all(row, &[], &Scope::new(params))?;
                size = size.plus(Size::new(1, row_size(&row)))?;
                let on_duplicate = on_duplicate(on_conflict.as_ref(), params, statement)?;
                let first_claim = ops.ops.len() + 1;
                self.target.insert(row, on_duplicate, returning, &mut ops.ops)?;
                ops.claims.extend(first_claim..ops.ops.len());
                Size::check(ops.ops.len())?;
            }
        } else if let Some(key) = self.named_key(params, statement)? {
            let filter = direct.filter.as_ref().map(|f| statement.resolve_for_one_row(f, params));
            let filter = filter.transpose()?;
            let verb = match &self.action {
                Action::Update { set, .. } => {
                    Verb::Update { key, filter, set: resolve_set(set, params, statement)? }
                }
                _ => Verb::Delete { key, filter },
            };
            ops.ops.push(Op { returning, ..Op::new(&self.target.table, verb) });
        }
        Ok(ops)
    }
}

/// Whether a shard can evaluate `expr` once it is resolved: no ambient call reads the row. All of a
/// shard's writes wait meanwhile, so one that may be costly is first tried in a draft. Resolving makes
/// its calls, which must have no effect, since there may turn out to be no row to make them for.
pub(super) fn is_portable(expr: &Expr) -> bool {
    !expr.may_be_costly()
        && !expr.has_effect()
        && !expr.contains(&|node| {
            matches!(node, Expr::Call(Function::Ambient(_), _)) && !node.is_row_independent()
        })
}

pub(super) fn resolve_set(
    set: &[(usize, Expr)],
    params: &[Value],
    statement: &Statement,
) -> SqlResult<Vec<(usize, Expr)>> {
    set.iter()
        .map(|(column, expr)| Ok((*column, resolve_reached(expr, params, statement)?)))
        .collect()
}

/// Resolves `expr` for one row, unless that could make a call with an effect that the row does not
/// reach. Those are left for when it is evaluated.
pub(super) fn resolve_reached(
    expr: &Expr,
    params: &[Value],
    statement: &Statement,
) -> SqlResult<Expr> {
    let may_skip_an_effect = |node: &Expr| {
        matches!(node, Expr::Case { .. } | Expr::Coalesce(_) | Expr::And(_) | Expr::Or(_))
            && node.has_effect()
    };
    match expr.has_effect() && expr.contains(&may_skip_an_effect) {
        true => statement.resolve(expr, params),
        false => statement.resolve_for_one_row(expr, params),
    }
}

pub(super) fn on_duplicate(
    on_conflict: Option<&OnConflict>,
    params: &[Value],
    statement: &Statement,
) -> SqlResult<OnDuplicate> {
    Ok(match on_conflict {
        None => OnDuplicate::Fail,
        Some(OnConflict { update: None, .. }) => OnDuplicate::Nothing,
        Some(OnConflict { update: Some(Upsert { set, condition }), .. }) => {
            let condition = condition.as_ref().map(|c| statement.resolve_for_one_row(c, params));
            let (set, condition) = (resolve_set(set, params, statement)?, condition.transpose()?);
            OnDuplicate::Update(Box::new(Upsert { set, condition }))
        }
    })
}
