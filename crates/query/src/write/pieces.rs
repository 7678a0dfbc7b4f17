//! Drafts a statement that is too large for memory, a *piece* of its rows at a time.
//!
//! No piece knows what the others have done. So each takes it that its new keys are free, and the shards find out. A statement
//! whose rows could have more to do with each other than that stays whole, and so keeps the limit of what fits in memory.
//!
//! Invariant: if the ops of all the pieces succeed, they do what the statement would have done whole.

use tributary_schema::{Action, OnConflict, Rel};
use tributary_shard::{OnDuplicate, Op, check_constraints};
use tributary_value::{AmbientCall, Expr, Row, Scope, SqlResult, Value};

use super::draft::{Assurance, Draft};
use super::enforce::{Enforcer, Views};
use super::writer::Writer;
use super::{Deferrals, Kind, PreparedWrite, RowWrite, Target};
use crate::ambient::Draws;
use crate::exec::Statement;

/// A statement that can be drafted in pieces.
#[derive(Clone)]
pub(crate) struct Pieces<'a> {
    write: &'a RowWrite,
    /// What gives the rows. It need never start again, so they can be taken as they come.
    pub source: &'a Rel,
    /// What is left to be made of each, in this order.
    projections: Vec<&'a [Expr]>,
}

fn has_to_do_with_the_session(call: AmbientCall) -> bool {
    call.has_effect() || matches!(call, AmbientCall::CurrVal | AmbientCall::LastVal)
}

impl PreparedWrite {
    /// `None` if it has to be whole. Only one that `is_alone` can wait for its count until it commits.
    pub(crate) fn in_pieces(&self, deferrals: &Deferrals, is_alone: bool) -> Option<Pieces<'_>> {
        let Kind::Rows(write) = &self.0 else { return None };
        let (mut source, mut projections) = (write.rows(), Vec::new());
        while let Rel::Project { input, columns } = source
            && self.inserts()
            && source.calls(has_to_do_with_the_session)
            && !source.is_in_order()
        {
            projections.insert(0, &columns[..]);
            source = input;
        }
        let target = &write.target;
        let skips =
            |it: &OnConflict| is_alone && it.update.is_none() && target.settles_in_place(it);
        let has_free_parents = target.parents.iter().all(|link| {
            link.parent.id != target.table.id
                && !deferrals.is_deferred(&link.key_name(), link.rules.timing)
        });
        let is_fit = write.key.is_none()
            && write.returning.is_empty()
            && !write.locks
            && !write.changes_session
            && write.on_conflict().is_none_or(skips)
            && (!self.is_linked() || has_free_parents)
            && (self.inserts() || !self.searches_for_children())
            && !source.calls(has_to_do_with_the_session)
            && !source.any(&|rel| matches!(rel, Rel::System { .. }));
        is_fit.then_some(Pieces { write, source, projections })
    }
}

impl Pieces<'_> {
    pub fn target(&self) -> &Target {
        &self.write.target
    }

    pub fn inserts(&self) -> bool {
        matches!(self.write.action, Action::Insert { .. })
    }

    /// Whether it reads the rows' parents.
    pub fn is_linked(&self) -> bool {
        !self.write.linked.is_empty()
    }

    /// Whether it changes a key or a reference, of which ops cannot keep all others out.
    pub fn changes_keys(&self) -> bool {
        let Action::Update { set, .. } = &self.write.action else { return false };
        set.iter().any(|(column, _)| self.target().is_keyed_by(*column))
    }

    /// Whether the source may give one row of the table twice, which is to be changed once.
    pub fn may_repeat_rows(&self) -> bool {
        let mut rel = self.source;
        while let Rel::Filter { input, .. } | Rel::Subquery { input, .. } = rel {
            rel = input;
        }
        !self.inserts() && !matches!(rel, Rel::Table { .. })
    }

    /// The numbers that each row is sure to take from sequences.
    pub fn draws(&self) -> Draws {
        let set = if let Action::Update { set, .. } = &self.write.action { &set[..] } else { &[] };
        Draws::of(self.projections.iter().copied().flatten().chain(set.iter().map(|it| &it.1)))
    }

    /// For some `rows` of the source.
    pub async fn draft(
        &self,
        (mut rows, params): (Vec<Row>, &[Value]),
        statement: &Statement<'_>,
        views: Views<'_>,
    ) -> SqlResult<Draft> {
        for columns in &self.projections {
            for row in &mut rows {
                *row = statement.eval_all(*columns, row, &Scope::new(params))?;
                statement.pace(1).await?;
            }
        }
        if self.inserts() && !self.is_linked() {
            statement.pace(rows.len()).await?;
            return self.insert(rows);
        }
        let assurance = Assurance::FromReplies;
        let mut writer = Writer::new(self.write, params, statement, views, assurance);
        writer.is_piece = true;
        match &self.write.action {
            Action::Insert { .. } => {
                let arrivals = rows.iter().flat_map(|row| writer.with_claims(row)).collect();
                writer.admit(arrivals).await?
            }
            Action::Update { set, .. } => writer.change_found(rows, Some(set)).await?,
            Action::Delete { .. } => writer.change_found(rows, None).await?,
        }
        if !self.is_linked() {
            return Ok(writer.draft);
        }
        let enforcer = Enforcer::new(statement, views, assurance);
        enforcer.follow(self.write.target.clone(), writer.draft, false).await
    }

    /// Most large writes are loads, and need no [`Writer`].
    fn insert(&self, rows: Vec<Row>) -> SqlResult<Draft> {
        let (mut ops, mut counted) = (Vec::<Op>::with_capacity(rows.len()), Vec::new());
        let skips = self.write.on_conflict().is_some();
        for row in rows {
            check_constraints(&self.target().table, &row)?;
            counted.push(ops.len());
            let on_duplicate = if skips { OnDuplicate::Nothing } else { OnDuplicate::Fail };
            self.target().insert(row, on_duplicate, false, &mut ops)?;
        }
        Ok(Draft { ops, counted, ..Draft::default() })
    }
}
