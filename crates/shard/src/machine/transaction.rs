//! Votes and outcomes: a shard's part in a write that spans shards.
//!
//! Invariant: a shard logs at most one vote for a transaction, and answers every repeat with it.
//!
//! A prepare keeps its rows aside, with the changes that they cause, and readers add those at the
//! moments that have committed it. The outcome stores the rows and derives the sources afresh, so a
//! backfill or a new catalog need not wait for locks: whatever they did meanwhile is maintained.
//! If nothing has been done meanwhile, it stores what the prepare derived, which is a [`Rehearsal`].

use std::collections::BTreeSet;
use std::sync::Arc;

use tributary_epoch::{Outcome, Position, Transaction, TransactionId, Unresolved};
use tributary_schema::TableId;
use tributary_store::Result;

use super::allowance::Effort;
use super::apply::Applier;
use super::derive::Deriver;
use super::edits::{Edited, Edits, Wipe};
use super::lapse::{Following, Missed};
use super::layout::{BucketId, Private, corrupt, encode, space_of};
use super::line::Ground;
use super::log::{Logged, PreparedRows, Record};
use super::status::{Pending, Share, Stage, Status, Terms};
use super::swath::Swath;
use super::{State, ops, trail};
use crate::{Applied, Command, Failure, Locks, Op, Prepare, WriteResult};

/// Further prepares are refused.
const MAX_PENDING: usize = 1024;
/// The same for the rounds of [long](tributary_epoch::TransactionId::is_long) writes, which are counted apart.
const MAX_LONG_PENDING: usize = 4 * TransactionId::MOST_ROUNDS;

/// How a prepare locks.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Manner {
    /// As a [`Command::Prepare`].
    Earlier,
    Alone,
    /// It may [follow](super::line) others.
    InLine,
}

/// The locks of ops that have run, in each of their tables.
fn shares(ops: &[Op], status: &Status) -> Vec<Share> {
    let tables = BTreeSet::from_iter(ops.iter().map(|op| op.table));
    let share = |&table: &TableId| {
        let own = || ops::locks(ops.iter().filter(|op| op.table == table), status);
        Share { table, locks: (tables.len() > 1).then(own) }
    };
    tables.iter().map(share).collect()
}

/// All that the last prepare would store, for as long as its outcome would derive just the same. It
/// is only in memory, and replicas need not agree on whether they have one.
pub(super) struct Rehearsal {
    prepare: Position,
    edited: Edited,
}

impl Rehearsal {
    /// Whether a command leaves alone all that a prepare reads. Outcomes see to this themselves.
    pub fn outlasts(command: &Command) -> bool {
        use Command::{Ingest, Keep, Prepare, PrepareByTable, Refuse, Register, Resolve, Trim};
        matches!(
            command,
            Prepare(_)
                | PrepareByTable { .. }
                | Refuse(_)
                | Resolve(_)
                | Ingest(_)
                | Register(_)
                | Trim { .. }
                | Keep { .. }
        )
    }
}

/// A record, from wherever it was at hand.
pub(super) enum Kept {
    Decoded(Arc<Logged>),
    Stored(Box<Record>),
}

impl std::ops::Deref for Kept {
    type Target = Record;

    fn deref(&self) -> &Record {
        match self {
            Kept::Decoded(record) => record,
            Kept::Stored(record) => record,
        }
    }
}

impl Applier<'_> {
    pub(super) fn prepare(&mut self, prepare: Prepare, manner: Manner) -> Result<Applied> {
        let Prepare { transaction, last_try, ops } = prepare;
        let (pending, is_long) = (&self.state.status.pending, transaction.id.is_long());
        let most = if is_long { MAX_LONG_PENDING } else { MAX_PENDING };
        let alike = pending.values().filter(|it| it.transaction.id.is_long() == is_long);
        if pending.len() >= most && alike.count() >= most {
            return self.refuse(transaction);
        } else if let Some(vote) = self.earlier_vote(&transaction)? {
            return Ok(vote);
        }
        let ground =
            if manner == Manner::InLine { self.ground_for(&ops)? } else { Ground::default() };
        // Whatever keeps it from following, it may yet run once they are decided.
        let wait = ground.prepares.last().map(|&holder| Failure::Locked { holder });
        let State { status, derivers, rehearsal, .. } = &mut *self.state;
        let (layout, store) = (&self.shared.layout, &*self.shared.store);
        let bucket = |op: &Op| {
            Some(BucketId::new(op.table.0, op.shard_hash(status.catalog.tables.get(&op.table)?)?))
        };
        let swath = Swath::new(store, transaction.id, ops.iter().filter_map(bucket))?;
        let below = [self.batch.over(&swath), self.batch.over(store.for_lookups())];
        let mut edits = Edits::above(&ground.rows, [&below[0], &below[1]]);
        edits.expect(ops.iter(), &status.catalog)?;
        let (company, allowance) =
            ((&transaction.participants[..], &ground.prepares[..]), &mut self.allowance);
        let result =
            ops::run(&ops, company, (status, derivers), self.shared, &mut edits, allowance)?;
        if let Err(failure) = result {
            return Ok(self.turn_down(transaction, wait.unwrap_or(failure), last_try));
        }

        let (rows, wiped) = (edits.images(), edits.wiped_tables());
        let pieces = || trail::pieces(true, wiped.clone(), edits.all_changes(), &status.catalog);
        let pieces = status.is_trailed.then(pieces).unwrap_or_default();
        let mut following =
            Following::new(status, &mut edits, &mut self.effort, self.shared.naming);
        let changes = following.follow_all(derivers, layout, |it| !it.is_filling(), |_, _| true)?;
        let is_told = following.missed.is_empty();
        let Missed { lapsed, untold, .. } = following.missed;
        if let Some(wait) = wait.filter(|_| !is_told) {
            return Ok(self.turn_down(transaction, wait, last_try));
        }
        // Otherwise the outcome has more to do than this did.
        let is_whole = is_told
            && ground.prepares.is_empty()
            && wiped.is_empty()
            && status.division.is_none()
            && !status.is_backfilling();
        *rehearsal = is_whole.then(|| Rehearsal { prepare: self.position, edited: edits.finish() });
        let locks = ops::locks(&ops, status);
        debug_assert!(
            status
                .pending
                .values()
                .all(|other| other.terms.shares.is_some() || !other.locks.overlap(&locks)),
            "two prepares never lock one key"
        );
        let is_narrow = locks != Locks::All;
        let terms = if manner == Manner::Earlier {
            let tables = || Vec::from_iter(BTreeSet::from_iter(ops.iter().map(|op| op.table)));
            let tables = (is_narrow && transaction.id.is_round()).then(tables);
            if let Some(tables) = &tables {
                self.batch.put(layout.private(Private::Scope(self.position)), encode(tables));
            }
            Terms::of_scope(tables)
        } else {
            let terms = Terms {
                shares: is_narrow.then(|| shares(&ops, status)),
                is_in_line: manner == Manner::InLine && is_narrow && is_told,
                after: ground.after,
                is_stranded: false,
            };
            self.batch.set(
                &layout.private(Private::Terms(self.position)),
                Some(&encode(&terms)),
                true,
            );
            terms
        };
        let pending = Pending { transaction: transaction.clone(), locks: locks.clone(), terms };
        Arc::make_mut(&mut status.pending).insert(self.position, Arc::new(pending));
        self.record.untold = untold;
        self.record.prepared = Some(PreparedRows {
            transaction: transaction.clone(),
            locks,
            rows,
            changes,
            wiped,
            lapsed,
        });
        self.extend_trail(pieces);
        Ok(self.vote(transaction, result))
    }

    /// One that has met a lock may be proposed again.
    fn turn_down(&mut self, transaction: Transaction, failure: Failure, last_try: bool) -> Applied {
        match failure {
            Failure::Locked { .. } if !last_try => {
                Applied::Voted { position: self.state.status.visible, result: Err(failure) }
            }
            _ => self.vote(transaction, Err(failure)),
        }
    }

    pub(super) fn refuse(&mut self, transaction: Transaction) -> Result<Applied> {
        let earlier = self.earlier_vote(&transaction)?;
        Ok(earlier.unwrap_or_else(|| self.vote(transaction, Err(Failure::Refused))))
    }

    fn earlier_vote(&self, transaction: &Transaction) -> Result<Option<Applied>> {
        let status = &self.state.status;
        let result = if transaction.deadline < status.votes_floor {
            Some(Err(Failure::Expired))
        } else {
            let below = self.batch.over(&*self.shared.store);
            self.shared.layout.load(&below, Private::Vote(transaction.deadline, transaction.id))?
        };
        Ok(result.map(|result| Applied::Voted { position: status.visible, result }))
    }

    fn vote(&mut self, transaction: Transaction, result: WriteResult) -> Applied {
        let key = self.shared.layout.private(Private::Vote(transaction.deadline, transaction.id));
        self.batch.put(key, encode(&result));
        let status = &mut self.state.status;
        status.last_deadline = status.last_deadline.max(Some(transaction.deadline));
        status.visible = self.position;
        if result.is_err() {
            self.record.refused.push(transaction);
        }
        Applied::Voted { position: self.position, result }
    }

    pub(super) fn resolve(&mut self, unresolved: &Unresolved) -> Result<()> {
        let Unresolved { transaction, prepare, outcome } = *unresolved;
        let pending = &self.state.status.pending;
        if pending.get(&prepare).is_none_or(|pending| pending.transaction.id != transaction) {
            // The sequencer lists a prepare that was lost until it hears this.
            self.record
                .resolved
                .extend((prepare <= self.state.status.lost_through).then_some(transaction));
            return Ok(());
        }
        if outcome == Outcome::Aborted {
            self.strand_followers(transaction);
        } else {
            // They have committed too, but the entry that said so may have gone astray.
            for (prepare, transaction) in self.ahead_of(prepare) {
                self.resolve(&Unresolved { transaction, prepare, outcome })?;
            }
        }
        let released = Arc::make_mut(&mut self.state.status.pending).remove(&prepare);
        self.batch.delete(self.shared.layout.private(Private::Terms(prepare)));
        if transaction.is_round() {
            self.batch.delete(self.shared.layout.private(Private::Scope(prepare)));
        }
        self.record.resolved.push(transaction);
        self.state.status.visible = self.position;
        self.trail_outcome(prepare, outcome != Outcome::Aborted);
        let rehearsal = self.state.rehearsal.take().filter(|it| it.prepare == prepare);
        if let Some(released) = released.filter(|_| outcome == Outcome::Aborted) {
            // So that the outcome can be told to a sequencer that has lost it. Aborts are the rarer.
            let note = Private::Abort(released.transaction.deadline, transaction);
            self.batch.put(self.shared.layout.private(note), encode(&true));
            return Ok(());
        }
        let (edited, missed) = match rehearsal {
            Some(Rehearsal { edited, .. }) => {
                debug_assert!(self.derive(prepare)?.0.has_same_changes(&edited));
                (edited, Missed::default())
            }
            None => self.derive(prepare)?,
        };
        self.keep(edited, Some(&self.shared.undo));
        // The prepare has told of these, in one way or another.
        _ = self.give_up(missed);
        Ok(())
    }

    pub(super) fn record_of_pending(&self, prepare: Position) -> Result<Kept> {
        let (layout, below) = (&self.shared.layout, self.batch.over(&*self.shared.store));
        let record = match self.shared.log.decoded(prepare) {
            Some(decoded) => Some(Kept::Decoded(decoded)),
            None => layout.load(&below, Private::Record(prepare))?.map(Kept::Stored),
        };
        record
            .filter(|it| it.prepared.is_some())
            .ok_or_else(|| corrupt("a pending prepare is missing"))
    }

    /// What a prepare's rows do to the shard as it is now, and the sources that cannot follow them.
    fn derive(&mut self, prepare: Position) -> Result<(Edited, Missed)> {
        let record = self.record_of_pending(prepare)?;
        let (untold, prepared) =
            (record.untold.clone(), record.prepared.as_ref().expect("it is a prepare's"));

        let State { status, derivers, halves, .. } = &mut *self.state;
        let (layout, store) = (&self.shared.layout, &*self.shared.store);
        let buckets = prepared.rows.iter().map(|(key, _)| BucketId::of(key));
        let swath = Swath::new(store, prepared.transaction.id, buckets)?;
        let mut edits = Edits::above(self.batch, [&swath, store.for_lookups()]);
        for &table in &prepared.wiped {
            edits.wipe_tentatively(Wipe { table, range: layout.space(table.0) });
        }
        edits.confirm();
        for (key, row) in &prepared.rows {
            if status.catalog.tables.contains_key(&TableId(space_of(key))) {
                edits.put(key, row.as_deref())?;
            }
        }
        // It has an effort of its own, as the prepare had, however many outcomes share the entry.
        let effort = &mut Effort::default();
        let mut following = Following::new(status, &mut edits, effort, self.shared.naming);
        following.missed = Missed { lapsed: prepared.lapsed.clone(), untold, emptied: Vec::new() };
        // The prepare has no changes for a source that was filled after it. That source is not
        // ready before this entry, so only an index, which is filled from the log, needs them.
        let told = |it: &Deriver, stage: &Stage| it.is_index() && !stage.was_filled_by(prepare);
        self.record.changes.append(following.follow_all(derivers, layout, |_| true, told)?);
        halves.follow(&mut following)?;
        // Whatever goes untold only now was told by the prepare.
        let missed = following.missed;
        Ok((edits.finish(), missed))
    }
}
