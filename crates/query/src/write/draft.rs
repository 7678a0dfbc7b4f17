//! Runs a mutation against one state of the tables, giving its answer there and ops that repeat it.
//!
//! A transaction has locked the rows that it writes, so its ops say just what each was and becomes. A lone
//! statement has not, so its ops say as little as they can. `n = n + 1` goes to the shard as that
//! expression, under the statement's own filter, and so commutes with other writers. A column is *pinned*
//! to the value that was read only if something else was worked out from it: a claim or a joined row.

use std::sync::Arc;

use tributary_schema::{Action, Table, TableId};
use tributary_shard::Op;
use tributary_value::{Row, SqlResult, Value};

use super::enforce::{Changes, Enforcer, Views};
use super::writer::Writer;
use super::{Affected, Kind, PreparedWrite, Size, delete_all, with_claims};
use crate::exec::Statement;
use crate::locks::Inherited;
use crate::scalar::row_size;
use crate::tables::Edit;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Assurance {
    /// The answer is given before the commit, so [`Draft::affected`] and [`Draft::edits`] are what the ops do.
    Guarded,
    /// Even a delete fails unless its row is still as it was read, in every column.
    Exact,
    /// The ops go out at once, and the answer is in their replies. So one of many rows that no
    /// longer passes the filter is just left out.
    FromReplies,
}

#[derive(Default)]
pub(crate) struct Draft {
    pub ops: Vec<Op>,
    /// The positions of the ops that write the rows that the statement counts.
    pub counted: Vec<usize>,
    pub edits: Vec<Edit>,
    pub affected: Affected,
    /// Whether it has to keep out more than its ops would, which only a transaction can.
    pub needs_locks: bool,
    /// Whether a row that it found was deleted before it had the lock.
    pub saw_deletion: bool,
    /// The row that it updates, if that was handed on.
    pub inherited: Option<Inherited>,
    /// Whether its answer was true at a settled epoch.
    pub is_early: bool,
    /// What foreign keys have yet to see.
    pub changes: Changes,
    /// The anchors of the parents whose children it searched for. Each needs an op that says when.
    pub searched_parents: Vec<(Arc<Table>, Row)>,
    /// Whether only the shards will tell if its keys are taken, so that a duplicate there is its answer.
    pub is_unchecked: bool,
    /// Of the rows that it writes, and of those that it returns.
    pub(super) bytes: usize,
    pub(super) returned: usize,
}

impl Draft {
    /// Adds a row that is known to be new and valid, for a table that is held.
    pub fn add_row(&mut self, table: TableId, key: Vec<u8>, row: Row) -> SqlResult<()> {
        self.bytes += key.len() + row_size(&row);
        self.edits.push(Edit::Row { table, key, row: Some(row) });
        Size::new(self.edits.len(), self.bytes).plus(Size::default()).map(drop)
    }

    /// Counts what its edits hold besides rows.
    pub fn keep(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// What is left no longer counts it.
    pub fn take_answer(&mut self) -> Affected {
        self.returned = 0;
        std::mem::take(&mut self.affected)
    }

    /// Adds a later part of the same statement.
    pub fn append(&mut self, other: Draft) {
        self.counted.extend(other.counted.iter().map(|at| at + self.ops.len()));
        self.ops.extend(other.ops);
        self.edits.extend(other.edits);
        self.needs_locks |= other.needs_locks;
        self.saw_deletion |= other.saw_deletion;
        self.affected.count += other.affected.count;
        self.affected.rows.extend(other.affected.rows);
        self.bytes += other.bytes;
        self.returned += other.returned;
    }

    pub fn size(&self) -> Size {
        let sent = Size::of(&self.ops).bytes;
        Size::new(self.ops.len(), self.bytes.max(sent).max(self.returned))
    }
}

impl PreparedWrite {
    pub(crate) async fn draft(
        &self,
        params: &[Value],
        statement: &Statement<'_>,
        views: Views<'_>,
        assurance: Assurance,
    ) -> SqlResult<Draft> {
        let write = match &self.0 {
            Kind::Rows(write) => write,
            Kind::Truncate(tables) => {
                let tables = with_claims(tables, statement.catalog)?;
                let (ops, edits) =
                    tables.iter().map(|t| (delete_all(t), Edit::Clear(t.id))).unzip();
                return Ok(Draft { ops, edits, ..Draft::default() });
            }
        };
        let mut writer = Writer::new(write, params, statement, views, assurance);
        match &write.action {
            Action::Insert { rows, on_conflict } => {
                writer.insert(rows, on_conflict.as_ref()).await?
            }
            Action::Update { target, set } => writer.change_all(target, Some(set)).await?,
            Action::Delete { target } => writer.change_all(target, None).await?,
        }
        writer.pace().await?;
        if write.linked.is_empty() {
            return Ok(writer.draft);
        }
        let enforcer = Enforcer::new(statement, views, assurance);
        Box::pin(enforcer.follow(write.target.clone(), writer.draft, write.is_partial)).await
    }
}
