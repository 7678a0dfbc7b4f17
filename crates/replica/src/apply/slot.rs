//! One machine on its applier: opening it, feeding it entries, and replacing or removing its state.
//!
//! Invariant: between turns, unless a snapshot is being [installed](incoming), the store holds the machine's
//! state at exactly `applied`.

mod incoming;

use std::collections::{BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};

use tokio::time::Instant;
use tributary_host::Address;
use tributary_store::{Batch, Error, Result};

use self::incoming::Incoming;
use super::own_keys::{OwnKeys, Record};
use super::replay::{EntryName, Replay};
use super::{AnyMachine, Job, Role, skips};

use crate::driver::Event;
use crate::leaps::Leap;
use crate::membership::{Seat, Seating};
use crate::pedigree::Pedigree;
use crate::replica::Replica;
use crate::shared::{Node, Shared};
use crate::snapshot::{Applied, Summary};
use crate::storage::{LogState, Storage};
use crate::{EntryId, GroupId, Status, cuts};

/// A turn ends after about this much, and its writes become one batch.
const TURN_BYTES: usize = 64 << 10;

pub struct Slot {
    node: Arc<Node>,
    group: Arc<Shared>,
    own_keys: OwnKeys,
    machine: Box<dyn AnyMachine>,
    applied: Applied,
    /// Of the entries that have been applied.
    pedigree: Pedigree,
    role: Role,
    jobs: VecDeque<Job>,
    incoming: Incoming,
    replay: Replay,
    /// The last entry that the other voters were asked about skipping, and whether they have agreed.
    skip: Option<(EntryName, bool)>,
}

impl Slot {
    /// Loads the machine and the log, and hands the replica to the driver.
    pub fn open(
        node: Arc<Node>,
        group: Arc<Shared>,
        founders: Vec<Address>,
        machine: Box<dyn AnyMachine>,
    ) -> Result<Self> {
        let mut state = LogState::read(&*node.log, group.id)?;
        state.membership.learn(&Seating::founded_by(founders));
        let mut slot = Self {
            own_keys: OwnKeys(group.id),
            applied: Applied::default(),
            pedigree: Pedigree::default(),
            role: Role::default(),
            jobs: VecDeque::new(),
            incoming: Incoming::Nothing,
            replay: Replay::start(node.clone(), group.id)?,
            skip: None,
            node,
            group,
            machine,
        };
        *slot.group.births.lock() = slot.own_keys.births(&*slot.node.store)?;
        *slot.group.leaps.lock() = slot.own_keys.leaps(&*slot.node.store)?;
        slot.load(&mut state)?;
        slot.seat();

        if !state.membership.is_logged() {
            slot.applied.membership.learn(&state.membership);
        }
        slot.group.written.store(slot.applied.entry.index, Release);
        slot.publish_status();

        let (node, Applied { entry, membership }) = (&slot.node, slot.applied.clone());
        let (storage, write) =
            Storage::open(node.clone(), &slot.group, state, &slot.applied, slot.pedigree.clone())?;
        let replica = Replica::new(node.clone(), slot.group.clone(), storage, entry, membership);
        _ = node.events.send(Event::Opened(Box::new(replica), write));
        Ok(slot)
    }

    /// Brings the machine up to the start of its log at least, if the disk allows.
    fn load(&mut self, log: &mut LogState) -> Result<()> {
        let store = self.node.store.clone();
        let staged = self.own_keys.manifest(&*store)?;
        let Record::Applied(applied) = self.own_keys.record(&*store)? else {
            let lost = || Error::Corrupt(format!("{:?} has lost its snapshot", self.group.id));
            return self.install_at_once(staged.ok_or_else(lost)?);
        };
        self.machine.load(applied.entry)?;
        self.pedigree = self.own_keys.pedigree(&*store, &applied)?;
        self.applied = applied;
        self.incoming = staged.clone().map_or(Incoming::Nothing, Incoming::Staged);
        if self.applied.entry.index >= log.base.index {
            self.recall_reign(log.base)?;
            return self.discard_staging();
        }
        if let Some(manifest) = staged.filter(|it| it.applied.entry.index >= log.base.index) {
            self.make_room()?;
            return self.install_at_once(manifest);
        }
        tracing::warn!(group = ?self.group.id, "the store is older than the log, which is dropped");
        if !log.membership.is_logged() {
            log.membership = Seating::default();
        }
        self.discard_staging()
    }

    /// A release without marks may have applied the entry that began the state's last reign, and not have noted it.
    fn recall_reign(&mut self, base: EntryId) -> Result<()> {
        let (log, id, applied) = (&self.node.log, self.group.id, self.applied.entry);
        let has_entry = base.term < applied.term
            && base.index < applied.index
            && log.last_index(id) >= Some(applied.index);
        if !has_entry || !self.pedigree.is_unmarked() {
            return Ok(());
        }
        let read = |index| log.read(id, index..index + 1, 0).map(|mut it| it.remove(0));
        let (mut before, mut first) = (base.index, applied.index);
        while first - before > 1 {
            let middle = before.midpoint(first);
            *if read(middle)?.term < applied.term { &mut before } else { &mut first } = middle;
        }
        let (entry, mut recalled) = (read(first)?, Pedigree::default());
        recalled.begin(EntryId { term: entry.term, index: first }, &entry.data);
        if entry.term != applied.term || recalled.is_unmarked() {
            return Ok(());
        }
        let mut batch = Batch::new();
        self.own_keys.put_pedigree(&recalled, &mut batch);
        self.pedigree = recalled;
        self.node.store.write(&batch)
    }

    pub fn push(&mut self, job: Job) {
        match job {
            Job::Installed | Job::Skip(_) => self.jobs.push_front(job),
            _ => self.jobs.push_back(job),
        }
    }

    pub fn has_work(&self) -> bool {
        let is_held = self.is_installing() || matches!(self.skip, Some((_, false)));
        self.jobs
            .front()
            .is_some_and(|job| !is_held || matches!(job, Job::Installed | Job::Skip(_)))
    }

    /// Whether the next entry is to be skipped, and the other voters have yet to agree. If so, they are asked.
    fn lacks_consent(&mut self) -> bool {
        let Some(Job::Apply(job)) = self.jobs.front() else { return false };
        if !self.replay.skips(job.entry.index, &job.commands) {
            return false;
        }
        let entry = self.replay.name(job.entry.index, &job.commands);
        if self.skip == Some((entry, true)) {
            return false;
        }
        tracing::warn!(%entry, "waiting for the shard's other nodes to be given --skip-entry too");
        self.skip = Some((entry, false));
        let voters = self.applied.membership.with(Seat::Voter).cloned().collect();
        self.node.host.spawn(skips::seek_consent(
            self.node.clone(),
            self.group.clone(),
            entry,
            voters,
        ));
        true
    }

    /// For the entries of the next turn.
    pub fn read_ahead(&self) {
        let (mut jobs, mut bytes) = (self.jobs.iter(), 0);
        while bytes < TURN_BYTES
            && let Some(Job::Apply(job)) = jobs.next()
        {
            if !self.replay.skips(job.entry.index, &job.commands) {
                self.machine.read_ahead(&job.commands);
            }
            bytes += job.cost;
        }
    }

    /// Does a bounded amount of work. Breaks once the replica is removed.
    pub fn turn(&mut self) -> Result<ControlFlow<()>> {
        let started = Instant::now();
        self.apply_entries()?;
        self.group.micros_applying.fetch_add(started.elapsed().as_micros() as u64, Relaxed);
        match self.jobs.pop_front_if(|job| !matches!(job, Job::Apply(_))) {
            None | Some(Job::Apply(_)) => {}
            Some(Job::Announce(role)) => {
                if matches!(self.incoming, Incoming::Packing { term, .. } if term < role.term) {
                    self.discard_staging()?;
                }
                self.role = role;
                self.publish_status();
            }
            Some(Job::Capture(reply)) => {
                _ = reply.send((self.summary(), self.node.store.snapshot()))
            }
            Some(Job::Stage(from, chunk, responder)) => self.stage(from, chunk, responder),
            Some(Job::Arrive(arrival)) => self.claim(*arrival)?,
            Some(Job::Installed) => self.finish_installing()?,
            Some(Job::Settle { install: true }) => self.start_installing()?,
            Some(Job::Settle { install: false }) => self.discard_staging()?,
            Some(Job::Skip(entry)) => self.skip = Some((entry, true)),
            Some(Job::Remove) => return self.remove().map(ControlFlow::Break),
        }
        Ok(ControlFlow::Continue(()))
    }

    fn apply_entries(&mut self) -> Result<()> {
        let (mut batch, mut answers, mut bytes) = (Batch::new(), Vec::new(), 0);
        let (membership_before, mut skipped) = (self.applied.membership.entry, Vec::new());
        while bytes < TURN_BYTES
            && !self.lacks_consent()
            && let Some(Job::Apply(job)) =
                self.jobs.pop_front_if(|job| matches!(job, Job::Apply(_)))
        {
            assert_eq!(
                job.entry.index,
                self.applied.entry.index + 1,
                "entries are applied in turn"
            );
            if self.replay.skips(job.entry.index, &job.commands) {
                self.own_keys.put_skipped(job.entry.index, &mut batch);
                skipped.push((job.entry, job.commands.clone()));
            }
            job.due.inspect(|due| self.node.host.apply_queueing().observe(due.elapsed()));
            let wanted = !job.waiters.is_empty();
            let commands = self.replay.begin(job.entry.index, &job.commands)?;
            let (count, replies) = self.machine.apply(job.entry, commands, &mut batch, wanted)?;
            self.node.metrics.commands.add(count as u64);
            answers.extend(job.waiters.into_iter().zip(replies));
            bytes += job.cost;
            // What the sequencer loses is made up for.
            if let Some(leap) = Leap::between(self.applied.entry, job.entry)
                && !self.group.urgent
            {
                let mut leaps = self.group.leaps.lock();
                leaps.push(leap);
                self.own_keys.put_leaps(&leaps, &mut batch);
            }
            if job.entry.term != self.applied.entry.term {
                self.pedigree.begin(job.entry, &job.commands);
                self.own_keys.put_pedigree(&self.pedigree, &mut batch);
            }
            self.applied.entry = job.entry;
            if let Some(membership) = job.membership {
                self.applied.membership = membership;
                self.seat();
            }
            if let Some(offspring) = self.machine.take_offspring() {
                self.bear(offspring, &mut batch);
            }
        }
        if bytes == 0 {
            return Ok(());
        }
        // A disk that fails is no fault of the entry's.
        self.write_with_record(batch).inspect_err(|_| _ = self.replay.end())?;
        for (entry, commands) in skipped {
            // First, since whatever is fatal about the entry may be so to its scribe too.
            self.node.store.flush()?;
            cuts::set_skipped_aside(&*self.node.log, &self.group, entry, commands)
                .unwrap_or_else(|error| tracing::warn!(%error, "cannot list what was skipped"));
        }
        self.replay.end()?;
        self.machine.written(self.applied.entry);
        self.group.backlog.fetch_sub(bytes, Relaxed);
        for (waiter, reply) in answers {
            _ = waiter.send(Ok(reply));
        }
        if self.applied.membership.entry != membership_before {
            self.publish_status();
        }
        Ok(())
    }

    fn summary(&self) -> Summary {
        let mut ranges = self.machine.ranges();
        ranges.push(self.own_keys.range_of_history());
        ranges.sort_unstable_by(|a, b| a.start.cmp(&b.start));
        let (leaps, births) = (self.group.leaps.lock().clone(), self.group.births.lock().clone());
        Summary {
            applied: self.applied.clone(),
            ranges,
            leaps,
            pedigree: self.pedigree.clone(),
            births,
        }
    }

    fn seat(&mut self) {
        let membership = &self.applied.membership;
        let voters = membership.with(Seat::Voter).filter(|_| membership.is_logged());
        self.machine.seated(voters.cloned().collect());
    }

    /// Makes the entry just applied the start of another group, as a snapshot would.
    fn bear(&mut self, offspring: GroupId, batch: &mut Batch) {
        let Applied { entry, mut membership } = self.applied.clone();
        membership.entry = entry;
        membership.seats.retain(|_, seat| *seat == Seat::Voter);
        OwnKeys(offspring).put_record(&Record::Applied(Applied { entry, membership }), batch);
        self.note_births(&[entry].into(), batch);
        // The entry follows this boot's barrier, so no earlier boot can have met the group.
        if !self.role.recovering {
            self.node.newborn.lock().insert(offspring);
        }
    }

    fn note_births(&self, news: &BTreeSet<EntryId>, batch: &mut Batch) {
        let mut births = self.group.births.lock();
        if !births.is_superset(news) {
            births.extend(news);
            self.own_keys.put_births(&births, batch);
        }
    }

    fn write_with_record(&mut self, mut batch: Batch) -> Result<()> {
        self.own_keys.put_record(&Record::Applied(self.applied.clone()), &mut batch);
        self.node.store.write(&batch)?;
        self.group.written.store(self.applied.entry.index, Release);
        Ok(())
    }

    fn publish_status(&mut self) {
        let Role { term, leader, leading, recovering } = self.role.clone();
        let seated = |seat| self.applied.membership.with(seat).cloned().collect();
        let status = Status {
            term,
            leader,
            leading,
            recovering: recovering || self.is_installing(),
            voters: seated(Seat::Voter),
            learners: seated(Seat::Learner),
        };
        if *self.group.status.borrow() != status {
            self.machine.status_changed(&status);
            self.group.status.send_replace(status);
        }
    }

    /// Shuts readers out, and returns the batch that deletes the machine's state.
    fn unload(&mut self) -> Batch {
        let mut batch = Batch::new();
        self.machine.ranges().into_iter().for_each(|range| batch.delete_range(range));
        self.own_keys.delete_history(&mut batch);
        self.machine.unload();
        batch
    }

    /// The store goes first: while the log remains, the group is still listed as stored.
    fn remove(&mut self) -> Result<()> {
        self.role = Role { term: self.role.term, ..Role::default() };
        self.publish_status();
        let mut batch = self.unload();
        self.own_keys.delete_record(&mut batch);
        self.write_without_staging(batch)?;
        self.node.after_flush(Event::Emptied(self.group.id));
        Ok(())
    }
}
