//! Keeps what a lagging node has yet to hear of from deciding what a transaction writes or locks.
//!
//! A statement that searches for such rows is preceded by a question to the sequencer. That is too
//! late for a snapshot that a plain read has taken without one. `SERIALIZABLE` checks its searches
//! at the commit. Under `REPEATABLE READ` the statement is evaluated at the confirmed epoch as well,
//! and fails if that makes a difference.
//!
//! Invariant: nothing that is read for such a comparison reaches the client or the shards.

use std::collections::BTreeMap;

use tokio::time::timeout_at;
use tributary_epoch::Epoch;
use tributary_schema::{Catalog, Declaration, Rel, TableId};
use tributary_value::{Cause, Row, SqlError, SqlResult, SqlState, Value};

use super::{Isolation, Transaction};
use crate::ambient::{Ambience, Tape};
use crate::engine::serialization_failure;
use crate::tables::{Edit, Overlaid, Tables};
use crate::write::{Assurance, Draft};
use crate::{Context, PreparedWrite};

/// What is known of whether a snapshot has all that was acknowledged before it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Confirmation {
    None,
    /// The sequencer was asked before it was taken.
    InTime,
    /// The sequencer was asked afterwards, and first named this epoch.
    Late(Epoch),
}

impl Transaction {
    /// Notes that the sequencer has just confirmed `epoch`, which the session has reached.
    pub fn confirm(&mut self, epoch: Epoch) {
        if !self.is_before(epoch) {
            self.confirmation = Confirmation::InTime;
        } else if self.confirmation == Confirmation::None {
            self.confirmation = Confirmation::Late(epoch);
        }
    }

    /// Whether `write` needs no [confirmation](Self::confirm) beforehand, since it will most likely not search after all.
    pub fn confirms_by_itself(&self, write: &PreparedWrite) -> bool {
        !self.has_snapshot()
            && !self.is_alone
            && !self.overlay.holds_any()
            && write.may_skip_its_search()
    }

    /// For such a statement that has to search. It has done nothing yet.
    pub(super) async fn confirm_late(&self, context: &mut Context<'_>) -> SqlResult<()> {
        let epoch = self.confirmed(context).await?.max(context.epoch);
        context.epoch = epoch;
        let changed = || serialization_failure().because(Cause::CatalogChanged);
        self.engine
            .cluster()
            .describes(context.catalog.version, epoch)
            .then_some(())
            .ok_or_else(changed)
    }

    fn second_opinion(&self) -> Option<Epoch> {
        match (self.confirmation, self.isolation) {
            (Confirmation::Late(epoch), Isolation::RepeatableRead) => Some(epoch),
            _ => None,
        }
    }

    /// Fails if `write` made this `draft` only because the snapshot is behind.
    pub(super) async fn check_search(
        &self,
        (write, params): (&PreparedWrite, &[Value]),
        draft: &Draft,
        tape: &mut Tape,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        let Some(epoch) = self.second_opinion().filter(|_| write.searches()) else { return Ok(()) };
        let stored = self.engine.stored(context.catalog, epoch);
        let ambience = Ambience::new(&self.engine, context, self.started(), std::mem::take(tape));
        let other =
            ambience.draft(write, params, ([&stored; 2], &self.overlay), Assurance::Exact).await;
        *tape = ambience.into_tape();
        let agrees = other.is_ok_and(|other| written(&other) == written(draft));
        agrees.then_some(()).ok_or_else(serialization_failure)
    }

    /// The same for the `rows` of a `SELECT … FOR UPDATE`.
    pub(super) async fn check_locked(
        &self,
        (rel, params): (&Rel, &[Value]),
        rows: &[Row],
        tape: &mut Tape,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        let Some(epoch) = self.second_opinion() else { return Ok(()) };
        let stored = self.engine.stored(context.catalog, epoch);
        let ambience = Ambience::new(&self.engine, context, self.started(), std::mem::take(tape));
        let other = ambience.query(rel, params, &Overlaid::new(&stored, &self.overlay)).await;
        *tape = ambience.into_tape();
        let digest = |rows: &[Row]| {
            rows.iter().map(|row| self.engine.digester().of_member(row)).fold(0, u128::wrapping_add)
        };
        let agrees = other.is_ok_and(|other| digest(&other) == digest(rows));
        agrees.then_some(()).ok_or_else(serialization_failure)
    }

    /// A constraint may be broken, or a row missing, only in this node's past. Moves the context to a confirmed
    /// epoch, and says true, if a statement that found so at `read_at` should be drafted again there.
    pub(super) async fn doubts(
        &self,
        read_at: Epoch,
        context: &mut Context<'_>,
    ) -> SqlResult<bool> {
        if self.has_snapshot() {
            return Ok(false);
        }
        let (cluster, epoch) = (self.engine.cluster(), self.confirmed(context).await?);
        let is_news = epoch > read_at && cluster.describes(context.catalog.version, epoch);
        if is_news {
            context.epoch = context.epoch.max(epoch);
        }
        Ok(is_news)
    }

    /// A snapshot cannot move, and nor can a statement whose catalog has been replaced. Either may lack a
    /// parent that was acknowledged before it. Returns a confirmed epoch, if a statement that failed with
    /// `error` should be held against that. Fails if it may have broken a key that is no more.
    pub(super) async fn doubts_snapshot(
        &self,
        error: &SqlError,
        context: &Context<'_>,
    ) -> SqlResult<Option<Epoch>> {
        let (cluster, old) = (self.engine.cluster(), context.catalog);
        let breaks_key = error.state == SqlState::FOREIGN_KEY_VIOLATION;
        let is_in_doubt = match self.has_snapshot() {
            true => breaks_key && self.confirmation != Confirmation::InTime,
            false => breaks_constraint(error) && old.version != cluster.catalog_version(),
        };
        let confirmed = if is_in_doubt { Some(self.confirmed(context).await?) } else { None };
        if breaks_key && names_former_key(error, old, &cluster.catalog()) {
            return Err(serialization_failure().with_detail("A foreign key has been changed."));
        }
        Ok(confirmed.filter(|epoch| *epoch > self.snapshot.unwrap_or(context.epoch)))
    }

    /// Fails if `write` breaks a constraint only because it read before `epoch`.
    pub(super) async fn check_violation(
        &self,
        (write, params): (&PreparedWrite, &[Value]),
        (tape, epoch): (&mut Tape, Epoch),
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        let stored = self.engine.stored(context.catalog, epoch);
        let ambience = Ambience::new(&self.engine, context, self.started(), std::mem::take(tape));
        let tables: ([&dyn Tables; 2], _) = ([&stored; 2], &self.overlay);
        let other = ambience.draft(write, params, tables, Assurance::Exact).await;
        *tape = ambience.into_tape();
        other.is_err().then_some(()).ok_or_else(serialization_failure)
    }

    async fn confirmed(&self, context: &Context<'_>) -> SqlResult<Epoch> {
        let confirmed = Box::pin(self.engine.cluster().confirmed());
        let epoch = timeout_at(context.deadline.at(), confirmed).await.ok().and_then(Result::ok);
        epoch.ok_or_else(|| SqlError::refused("the sequencer cannot be reached"))
    }
}

pub(crate) fn breaks_constraint(error: &SqlError) -> bool {
    error.state.0.starts_with(b"23")
}

/// Whether `error` is about a key that `old` has, and that has been dropped or changed in `new`.
fn names_former_key(error: &SqlError, old: &Catalog, new: &Catalog) -> bool {
    let Some(subject) = &error.subject else { return false };
    let is_named = |key: &&Declaration| {
        subject.constraint.as_ref() == Some(&key.name)
            && old.tables.get(&key.table).is_some_and(|table| table.name == subject.table)
    };
    // A migration's own catalog has a higher version than any of the cluster's.
    new.version > old.version
        && old.declarations.iter().filter(is_named).any(|key| !new.declarations.contains(key))
}

fn written(draft: &Draft) -> BTreeMap<(TableId, &[u8]), &Option<Row>> {
    let rows = draft.edits.iter().filter_map(|edit| match edit {
        Edit::Row { table, key, row, .. } => Some(((*table, &key[..]), row)),
        Edit::Clear(_) | Edit::Spool(_) | Edit::Hold(_) | Edit::Defer(_) => None,
    });
    rows.collect()
}
