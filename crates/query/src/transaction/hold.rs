//! What a transaction does with the tables that its DDL has a lease on.
//!
//! Nobody else writes such a table, so the transaction knows each of its rows exactly. From the
//! moment that it *holds* the table, its statements are checked here, against its private catalog,
//! and only the resulting rows go to the shards. They never need to know a definition that may yet
//! be rolled back, and no row is judged by a constraint that came after it was overwritten.
//!
//! Invariant: a table that is held gets only such rows, and takes no row locks.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use tokio::time::Instant;
use tributary_epoch::Epoch;
use tributary_schema::{Catalog, LEASED, Query, Table, TableId};
use tributary_shard::{Commit, OnDuplicate, Op, Verb, WriteError, Written, duplicated};
use tributary_value::{Row, SqlError, SqlResult, key};

use super::Transaction;
use super::commit::as_told;
use crate::ambient::{Ambience, Tape};
use crate::backfill::{BATCH_ROWS, BATCH_TIME};
use crate::cut::Cut;
use crate::digest::Digester;
use crate::engine::{is_outdated, serialization_failure};
use crate::tables::{Edit, Overlaid, Selection, Stored, Tables, encoded_key};
use crate::write::{Draft, Target, check_key, delete_all};
use crate::{Context, Outcome};

/// How an attempt to commit together with a change of the catalog ended, if not with an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Amended {
    Committed(Epoch),
    /// Nothing happened, since the catalog had changed. It may be tried again with the new one.
    Overtaken,
    /// Nothing happened, since there is nothing to write and no lock to prove.
    Needless,
}

impl Transaction {
    /// Takes `now` as the snapshot, if it needs one and has none. Says whether it has one.
    pub fn take_snapshot(&mut self, now: Epoch) -> bool {
        if self.has_snapshot() {
            self.epoch(now);
        }
        self.snapshot.is_some()
    }

    /// Whether nobody else can write the table, since its DDL has a lease on that.
    pub fn holds(&self, table: TableId) -> bool {
        self.overlay.held(table).is_some()
    }

    pub(super) fn own_ops(&self) -> impl Iterator<Item = &Op> {
        self.steps.iter().flat_map(|step| &step.ops)
    }

    /// The tables that its commit would write or check, some more than once.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.own_ops()
            .map(|op| op.table)
            .chain(self.spools().flat_map(|it| it.tables()).map(|(table, _)| table))
            .chain(self.tables_owed())
            .chain(self.revisions.tables_locked())
    }

    /// Starts to hold `tables`, which are as the shards have them. `epoch` must show the last write
    /// that anyone else can make to them.
    pub async fn hold(
        &mut self,
        tables: &[Arc<Table>],
        catalog: &Catalog,
        epoch: Epoch,
    ) -> SqlResult<()> {
        self.revisions.check_overlay(&self.overlay, catalog)?;
        self.check_has_no_spools()?;
        let mut draft = Draft::default();
        for table in tables {
            // Rows that it computed from an outdated snapshot would overwrite others' writes.
            if let Some(snapshot) = self.snapshot.filter(|_| catalog.tables.contains_key(&table.id))
            {
                let now = Stored { drifting: true, ..self.engine.stored(catalog, epoch) };
                let then = self.engine.stored(catalog, snapshot);
                let digester = self.engine.digester();
                if digest(&then, table, digester).await? != digest(&now, table, digester).await? {
                    return Err(serialization_failure());
                }
            }
            draft.edits.push(Edit::Hold(table.clone()));
            self.revisions.note(table);
        }
        self.queried = true;
        self.push(draft, false)
    }

    /// Makes `draft` fail if a parent whose children it searched for has had another since the `cut`.
    pub(super) fn forbid_new_children(&self, draft: &mut Draft, cut: &mut Cut) {
        for (anchors, key) in std::mem::take(&mut draft.searched_parents) {
            // Nobody can refer to a held table, but a snapshot may be from before it was held.
            let revision = if self.holds(anchors.id) { LEASED } else { anchors.revision };
            draft.ops.push(Op { revision, ..cut.forbid_references(&anchors, key) });
        }
    }

    /// Replaces what `draft` would have the shards compute for held tables by its results.
    pub(super) fn settle(&self, draft: &mut Draft) {
        if !self.overlay.holds_any() {
            return;
        }
        draft.ops.retain(|op| !self.holds(op.table) || op.revision == LEASED);
        for edit in &draft.edits {
            let Some(table) = edit.table().and_then(|id| self.overlay.held(id)) else { continue };
            let op = match edit {
                Edit::Row { key, row, .. } => {
                    let key = key::decode(key).expect("the draft encoded it");
                    Op::new(table, Verb::Put { key, row: row.clone() })
                }
                Edit::Clear(_) => delete_all(table),
                Edit::Spool(_) | Edit::Hold(_) | Edit::Defer(_) => continue,
            };
            draft.ops.push(Op { revision: LEASED, ..op });
        }
    }

    /// Whether `violations`, a filter on one held table, finds a row.
    pub async fn finds_any(
        &self,
        violations: &Query,
        context: &mut Context<'_>,
    ) -> SqlResult<bool> {
        let stored =
            Stored { drifting: true, ..self.engine.stored(context.catalog, context.epoch) };
        let ambience = Ambience::new(&self.engine, context, self.started.clone(), Tape::default());
        let tables = Overlaid::new(&stored, &self.overlay);
        Ok(!ambience.query(&violations.rel, &[], &tables).await?.is_empty())
    }

    /// [`Engine::find_parents`](crate::Engine::find_parents), for the rows as it sees them.
    pub async fn find_parents(&self, key: (TableId, &str), context: &Context<'_>) -> SqlResult<()> {
        self.engine.find_parents_under(Some(&self.overlay), key, context).await
    }

    /// Gives every row of `table` its claim in the empty table `claims`. Both must be held. Returns
    /// an epoch at which the claims can be read.
    ///
    /// They go to the shards at once, and so may be more than one write can hold: nobody else can
    /// see that table, and it is dropped if this statement or any before it is rolled back.
    pub async fn build_claims(
        &mut self,
        table: TableId,
        claims: TableId,
        context: &Context<'_>,
    ) -> SqlResult<Epoch> {
        let target = Target::new(table, context.catalog)?;
        let found = target.uniques().find(|(unique, _)| unique.claims == claims);
        let (unique, claims) = found.ok_or_else(|| SqlError::internal("no such constraint"))?;
        let columns = unique.columns.iter().chain(&target.table.key).copied().collect();
        let stored =
            Stored { drifting: true, ..self.engine.stored(context.catalog, context.epoch) };
        let tables = Overlaid::new(&stored, &self.overlay);
        let mut scan = tables.scan(Selection { columns, ..Selection::whole(&target.table) });
        let (mut epoch, mut buffered, mut taken) =
            (context.epoch, Draft::default(), BTreeSet::new());
        while let Some(rows) = scan.try_next().await? {
            let rows: Vec<Row> = rows.iter().filter_map(|row| target.claim(unique, row)).collect();
            rows.iter().try_for_each(|claim| check_key(claims, claim))?;
            if self.snapshot.is_none() {
                for rows in rows.chunks(BATCH_ROWS) {
                    epoch = epoch.max(self.store_claims(&target.table, claims, rows).await?);
                }
                continue;
            }
            // Its snapshot would not show what is stored now.
            for claim in rows {
                let key = encoded_key(claims, &claim);
                if !taken.insert(key.clone()) {
                    return Err(duplicated(&target.table, claims, &claim));
                }
                buffered.add_row(claims.id, key, claim)?;
            }
        }
        drop(scan);
        self.settle(&mut buffered);
        self.push(buffered, false)?;
        Ok(epoch)
    }

    async fn store_claims(&self, table: &Table, claims: &Table, rows: &[Row]) -> SqlResult<Epoch> {
        let insert = |row: &Row| Verb::Insert { row: row.clone(), on_duplicate: OnDuplicate::Fail };
        let ops = rows.iter().map(|row| Op { revision: LEASED, ..Op::new(claims, insert(row)) });
        let catalog = self.engine.cluster().catalog().for_shards();
        let deadline = Instant::now() + BATCH_TIME;
        let unfinished = || SqlError::refused("the unique index could not be built in time");
        match self.engine.send(&catalog, ops.collect(), deadline).await {
            Written { result: Ok(_), commit: Some(commit) } => {
                let visible = self.engine.shards().visible(commit);
                tokio::time::timeout_at(deadline, visible).await.map_err(|_| unfinished())
            }
            Written { result: Err(error @ WriteError::Failed { op, .. }), .. } => {
                Err(if is_outdated(&error) {
                    duplicated(table, claims, &rows[op])
                } else {
                    error.into()
                })
            }
            // Whatever did arrive will never be seen.
            _ => Err(unfinished()),
        }
    }

    /// Commits in the same epoch in which `next` replaces `current`, the cluster's catalog.
    pub async fn commit_with(
        &mut self,
        (current, next): (&Arc<Catalog>, &Catalog),
        context: &mut Context<'_>,
    ) -> Outcome<Amended> {
        let checked = self.check_deferred(context).await.and(self.check_has_no_spools());
        let epoch = context.epoch;
        if let Err(error) = checked {
            return Outcome::at(epoch, Err(error));
        }
        let stored = Catalog { rewritten: current.rewritten.clone(), ..current.for_shards() };
        let (locks, replacement) = (self.locks(context), Some((&**current, next)));
        // What a cache answered is read again as it was then, before any of its DDL.
        let before = &mut Context { catalog: current, session: context.session, ..*context };
        let ops = match self.final_ops(&stored, before).await {
            Ok(ops) if ops.is_empty() && !locks.locker.has_any_to_prove() => {
                return Outcome::at(epoch, Ok(Amended::Needless));
            }
            Ok(ops) => ops,
            Err(error) => return Outcome::at(epoch, Err(error)),
        };
        let Written { result, commit } = self.send((&stored, ops), replacement, context).await;
        let is_overtaken = self.engine.cluster().catalog().version != current.version;
        let result = match (result, commit) {
            (Ok(_), Some(Commit::Sequenced(epoch))) => Ok(Amended::Committed(epoch)),
            (Ok(_), _) => unreachable!("only the sequencer changes the catalog"),
            (Err(WriteError::Stale), _) if is_overtaken => Ok(Amended::Overtaken),
            (Err(error), _) => Err(as_told(error)),
        };
        Outcome { result, epoch, commit }
    }
}

/// The same for equal sets of rows.
async fn digest(tables: &dyn Tables, table: &Arc<Table>, digester: &Digester) -> SqlResult<u128> {
    let add = async |sum: u128, rows: Vec<Row>| {
        Ok(rows.iter().fold(sum, |sum, row| sum.wrapping_add(digester.of_member(row))))
    };
    tables.scan(Selection::whole(table)).try_fold(0, add).await
}
