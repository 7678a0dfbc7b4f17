//! Applying one log entry: plain writes, ingestion and trimming, and what every command shares.
//!
//! Invariant: an entry's undo and record are in memory before its batch can reach the store.

use std::ops::ControlFlow;
use std::sync::Arc;

use tributary_epoch::{ClusterTime, Position, TransactionId};
use tributary_schema::{Map, SourceId, SourceKind};
use tributary_store::{Batch, KeyRange, Order, Reader, Result};

use super::allowance::{Allowance, Effort};
use super::derive::{self, Deriver};
use super::edits::{Edit, Edited, Edits};
use super::lapse::Following;
use super::layout::{Private, decode, encode};
use super::log::Record;
use super::reader::Shared;
use super::status::{Progress, Stage};
use super::transaction::{Manner, Rehearsal};
use super::undo::Undo;
use super::{State, earlier, ops, trail};
use crate::{Applied, Command, Ingest, Op, Registration, Request, TenancyId, WriteResult};

/// An index that would owe more spans than this stops ingesting until it has repaid some.
const MAX_DEBTS: usize = 4096;

/// One entry being applied.
pub(super) struct Applier<'a> {
    pub shared: &'a Shared,
    pub state: &'a mut State,
    pub batch: &'a mut Batch,
    pub position: Position,
    pub record: Record,
    pub allowance: Allowance,
    pub effort: Effort,
    pub has_planted_bug: bool,
    changed_sources: Vec<SourceId>,
}

impl<'a> Applier<'a> {
    pub fn new(
        shared: &'a Shared,
        state: &'a mut State,
        batch: &'a mut Batch,
        position: Position,
    ) -> Self {
        let record = Record { position, offset: state.log_end, ..Record::default() };
        let (allowance, effort) = Default::default();
        Self {
            shared,
            state,
            batch,
            position,
            record,
            allowance,
            effort,
            has_planted_bug: false,
            changed_sources: Vec::new(),
        }
    }

    pub fn run(mut self, commands: Vec<Command>) -> Result<Vec<Applied>> {
        let alone = commands.len() == 1;
        let mut replies = Vec::with_capacity(commands.len());
        let mut commands = commands.into_iter().peekable();
        while let Some(command) = commands.next() {
            self.state.rehearsal.take_if(|_| !Rehearsal::outlasts(&command));
            match command {
                Command::Write(first) => {
                    let mut writes = vec![first];
                    let is_write = |next: &Command| matches!(next, Command::Write(_));
                    while let Some(Command::Write(next)) = commands.next_if(is_write) {
                        writes.push(next);
                    }
                    replies.extend(self.write(&writes)?);
                }
                Command::Prepare(prepare) => {
                    assert!(alone, "a prepare is named by its entry");
                    replies.push(self.prepare(prepare, Manner::Earlier)?);
                }
                Command::PrepareByTable { prepare, is_in_line } => {
                    assert!(alone, "a prepare is named by its entry");
                    let manner = if is_in_line { Manner::InLine } else { Manner::Alone };
                    replies.push(self.prepare(prepare, manner)?);
                }
                Command::Split(split) | Command::Cede(split) => {
                    assert!(alone, "a split ends a report, and starts a log");
                    let has_child = matches!(command, Command::Split(_));
                    replies.push(self.split(split, has_child).map(|()| Applied::Done)?);
                }
                Command::Refuse(transaction) => replies.push(self.refuse(transaction)?),
                other => replies.push(self.housekeep(other).map(|()| Applied::Done)?),
            }
        }
        self.finish();
        Ok(replies)
    }

    fn housekeep(&mut self, command: Command) -> Result<()> {
        match command {
            Command::Resolve(outcomes) => outcomes.iter().try_for_each(|it| self.resolve(it)),
            Command::WriteOff(known) => self.write_off(&known),
            Command::Catalog(catalog) => self.install(&catalog),
            Command::Amend { after, delta } => self.amend(after, &delta),
            Command::Backfill { rows } => self.backfill(rows),
            Command::Ingest(ingests) => ingests.into_iter().try_for_each(|it| self.ingest(it)),
            Command::Mend(mend) => self.mend(mend),
            Command::Register(changes) => {
                self.register(changes);
                Ok(())
            }
            Command::Keep { reader, keep } => self.keep_trail(reader, keep),
            Command::Trim { log, votes } => {
                self.trim_votes(votes);
                self.trim_log(log)
            }
            Command::Write(_)
            | Command::Prepare(_)
            | Command::PrepareByTable { .. }
            | Command::Refuse(_)
            | Command::Split(_)
            | Command::Cede(_) => {
                unreachable!("these are dispatched by themselves")
            }
        }
    }

    fn finish(mut self) {
        self.announce_backfills();
        let (layout, status) = (&self.shared.layout, &mut self.state.status);
        if !self.changed_sources.is_empty() {
            self.state.patches.save((&status.sources, &self.changed_sources), layout, self.batch);
        }
        if self.record.is_empty() {
            return;
        }
        let stored = encode(&self.record);
        status.visible = self.position;
        let size = earlier::record_size(stored.len());
        status.log_bytes += size;
        self.state.log_end += size;
        self.shared.log.push(self.record, stored.len());
        self.batch.put(layout.private(Private::Record(self.position)), stored);
    }

    /// The writes of one entry become visible together, so sources are derived once for them all.
    fn write(&mut self, commands: &[Vec<Request>]) -> Result<Vec<Applied>> {
        let State { status, requests, derivers, halves, .. } = &mut *self.state;
        let layout = &self.shared.layout;
        let mut edits = Edits::new(self.batch, &*self.shared.store);
        let writes = commands.iter().flatten().flat_map(|request| &request.writes);
        edits.expect(writes.clone().flatten(), &status.catalog)?;
        let mut run = |it: &[Op]| {
            ops::run(
                it,
                (&[], &[]),
                (status, derivers),
                self.shared,
                &mut edits,
                &mut self.allowance,
            )
        };
        let mut answer = |request| requests.answer(request, self.position, &mut run);
        let results = commands.iter().map(|command| command.iter().map(&mut answer).collect());
        let results: Vec<Vec<_>> = results.collect::<Result<_>>()?;
        let mut following =
            Following::new(status, &mut edits, &mut self.effort, self.shared.naming);
        following.derivation.net.has_planted_bug = self.has_planted_bug;
        // Nobody reads a source that is filling, except that an index is filled from the log.
        let told = |it: &Deriver, stage: &Stage| it.is_index() || !stage.is_filling();
        self.record.changes.append(following.follow_all(derivers, layout, |_| true, told)?);
        halves.follow(&mut following)?;
        let mut missed = following.missed;
        self.record.untold.append(&mut missed.untold);
        self.record.loading |= writes.clone().any(|ops| ops.first().is_some_and(|op| op.loading));
        let edits = edits.finish();
        if self.state.status.is_trailed {
            let (wiped, catalog) =
                (edits.wiped.iter().map(|it| it.table), &self.state.status.catalog);
            self.extend_trail(trail::pieces(false, wiped, edits.changes(), catalog));
        }
        // A write that leaves its row as it was is still one that earlier snapshots have missed. So
        // it needs a position of its own, which later ones have.
        let mut outcomes = writes.zip(results.iter().flatten().flatten());
        if self.keep(edits, Some(&self.shared.undo)) || outcomes.any(disturbs_a_row) {
            self.state.status.visible = self.position;
        }
        let unnamed = self.give_up(missed);
        self.record.lapsed.extend(unnamed);
        let position = self.state.status.visible;
        Ok(results.into_iter().map(|results| Applied::Written { position, results }).collect())
    }

    /// Moves edits into the batch, and says whether they changed anything.
    pub fn keep(&mut self, edited: Edited, undo: Option<&Undo>) -> bool {
        for wipe in &edited.wiped {
            self.shared.undo.wipe(wipe.table.0, self.position);
            self.batch.delete_range(wipe.range.clone());
        }
        if edited.changes().next().is_none() {
            return !edited.wiped.is_empty();
        }
        if let Some(undo) = undo {
            undo.record(self.position, edited.changes().map(|(key, edit)| (key, edit.old)));
        }
        for (key, Edit { old, new }) in edited.changes() {
            self.batch.set(key, new, old.is_none());
        }
        true
    }

    /// To change the entry of `source`, and no other.
    pub fn sources_mut(&mut self, source: SourceId) -> &mut Map<SourceId, Progress> {
        self.changed_sources.push(source);
        Arc::make_mut(&mut self.state.status.sources)
    }

    fn ingest(&mut self, ingest: Ingest) -> Result<()> {
        let status = &self.state.status;
        let source = status.catalog.sources.get(&ingest.source);
        let Some(source) = source.filter(|it| it.definition.kind == SourceKind::Index) else {
            return Ok(());
        };
        let progress @ Progress { label, debts, .. } = &status.sources[&source.id];
        if progress.is_broken()
            || *label != ingest.after
            || ingest.through < ingest.after
            || !ingest.repaid.iter().all(|span| debts.iter().any(|debt| debt.span == *span))
            || debts.len() + ingest.owed.len() > MAX_DEBTS + ingest.repaid.len()
        {
            return Ok(());
        }
        if !ingest.changes.is_empty() {
            let mut edits = Edits::new(self.batch, &*self.shared.store);
            for it in ingest.changes.iter().filter(|it| it.source == source.id) {
                let changes = it.changes.iter().map(Into::into);
                derive::store(source, &it.key, changes, &self.shared.layout, &mut edits)?;
            }
            let edits = edits.finish();
            self.repeat_for_mending(ingest.source, &edits)?;
            self.keep(edits, Some(&self.shared.index_undo));
        }
        let progress =
            self.sources_mut(ingest.source).get_mut(&ingest.source).expect("it was there above");
        progress.label = ingest.through;
        progress.debts.retain(|debt| !ingest.repaid.contains(&debt.span));
        progress.debts.extend(ingest.owed);
        Ok(())
    }

    fn register(&mut self, changes: Vec<(TenancyId, Option<Registration>)>) {
        if changes.is_empty() {
            return;
        }
        let register = Arc::make_mut(&mut self.state.status.register);
        for (tenancy, registration) in changes {
            match registration {
                Some(registration) => register.insert(tenancy, registration),
                None => register.remove(&tenancy),
            };
        }
        self.batch.put(self.shared.layout.private(Private::Register), encode(register));
    }

    fn trim_votes(&mut self, floor: ClusterTime) {
        let status = &mut self.state.status;
        if floor > status.votes_floor && status.last_deadline >= Some(status.votes_floor) {
            let first =
                |time| self.shared.layout.private(Private::Vote(time, TransactionId(0))).to_vec();
            self.batch.delete_range(KeyRange::new(first(status.votes_floor), first(floor)));
        }
        status.votes_floor = status.votes_floor.max(floor);
    }

    fn trim_log(&mut self, through: Position) -> Result<()> {
        let (layout, status) = (&self.shared.layout, &mut self.state.status);
        // A pending prepare's record is the only copy of its rows.
        let kept = status.pending.keys().next().unwrap_or(&self.position);
        let through = through.min(Position(kept.0 - 1));
        if through <= status.log_floor {
            return Ok(());
        }
        let (rest, mut start) = (layout.records(through, self.position), Ok(self.state.log_end));
        let below = self.batch.over(&*self.shared.store);
        below.scan(&rest.start, &rest.end, Order::Forward, &mut |_, record| {
            start = decode(record);
            ControlFlow::Break(())
        })?;
        let bytes = self.state.log_end - start?;
        self.shared.log.set_floor(through);
        if bytes < status.log_bytes {
            self.batch.delete_range(layout.records(status.log_floor, through));
        }
        (status.log_floor, status.log_bytes) = (through, bytes);
        Ok(())
    }
}

fn disturbs_a_row((ops, result): (&Vec<Op>, &WriteResult)) -> bool {
    let mut replies = ops.iter().zip(result.iter().flatten());
    replies.any(|(op, reply)| {
        op.disturbance(reply.count > 0).is_some() || earlier::stands_for_a_lock(op)
    })
}
