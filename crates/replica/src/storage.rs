//! One group's log as Raft sees it: what is on disk, together with what is on its way there.
//!
//! Invariant: `recent` is a suffix of the log, and holds every entry that is not yet synced.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};
use tributary_store::{Error, Result};

use crate::cuts::Cut;
use crate::leaps::LEAST_LEAP;
use crate::membership::Seating;
use crate::pedigree::{Descent, Kinship, Overlap, Pedigree};
use crate::shared::{Node, OVERHEAD_BYTES, Shared};
use crate::snapshot::Applied;
use crate::{EntryId, GroupId, Log, LogWrite, format};

/// How much of the applied log stays in memory, for followers that are a little behind.
const RECENT_BYTES: usize = 128 << 10;
/// Followers that are far behind get this many reads of the disk in a turn, and the rest is put
/// off to the next. Otherwise one could hold up the driver, and its thread, for its whole backlog.
pub const READS_PER_TURN: u8 = 2;
/// However small they are, since each is a read of its own.
const ENTRIES_PER_READ: u64 = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LogState {
    pub term: u64,
    pub vote: u64,
    /// A lower bound, which covers every membership entry but the last. A shard's is saved with each
    /// write of entries. So little is ever [set aside](crate::cuts), and a replica of another history stops.
    pub commit: u64,
    /// The last entry that was discarded. The store holds it, flushed or as a staged snapshot.
    pub base: EntryId,
    /// The founders, or what was known at the last removal. It outlives the replica, so that no
    /// survey can be answered by former members who have all forgotten their successors.
    pub membership: Seating,
    pub removed: bool,
}

impl LogState {
    pub fn read(log: &dyn Log, group: GroupId) -> Result<Self> {
        log.state(group).map_or(Ok(Self::default()), |bytes| format::decode(&bytes))
    }
}

pub fn cost(entry: &Entry) -> usize {
    entry.data.len() + OVERHEAD_BYTES
}

/// The first entry, and more until they reach `max_bytes`.
pub fn take_up_to<'a>(entries: impl Iterator<Item = &'a Entry>, max_bytes: usize) -> Vec<Entry> {
    let mut bytes = 0;
    let fits = |entry: &&Entry| {
        let first = bytes == 0;
        bytes += cost(entry);
        first || bytes <= max_bytes
    };
    entries.take_while(fits).cloned().collect()
}

pub struct Storage {
    node: Arc<Node>,
    group: GroupId,
    state: LogState,
    /// Whether the commit index goes to the disk with entries. What the sequencer loses is made up for.
    keeps_commit: bool,
    initial_conf: ConfState,
    last_index: u64,
    /// Where each term starts, the first at or before the base.
    terms: Vec<EntryId>,
    pedigree: Pedigree,
    /// As of the last save, like the pedigree. Raft may be further on with both.
    committed: u64,
    recent: VecDeque<Entry>,
    recent_bytes: usize,
    reads_left: Cell<u8>,
    /// Whether a follower's entries were not read, for lack of those.
    pub has_put_off: Cell<bool>,
    found: Found,
    /// What the writes that it has returned drop from the log. They must go to the writer in the same turn.
    pub cuts: Vec<Cut>,
}

/// What there was of a log when it was opened.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Found {
    Whole,
    /// Nothing, and the store has no state or just the one that a split gave birth to. So the log was
    /// never written, unless the node has lost others too.
    Unbegun,
    /// What had to be dropped for not meeting the store, or what an earlier boot had begun to refill.
    Lost,
}

impl Storage {
    /// Reads a group's log, given that the store holds it through `applied`, which has this pedigree.
    /// Also returns the write that brings the disk into line.
    pub fn open(
        node: Arc<Node>,
        replica: &Shared,
        state: LogState,
        &Applied { entry: applied, ref membership }: &Applied,
        pedigree: Pedigree,
    ) -> Result<(Self, LogWrite)> {
        let group = replica.id;
        let mut storage = Self {
            last_index: node.log.last_index(group).unwrap_or(0).max(state.base.index),
            terms: vec![state.base],
            pedigree,
            committed: 0,
            keeps_commit: !replica.urgent,
            initial_conf: membership.conf_state(),
            recent: VecDeque::new(),
            recent_bytes: 0,
            reads_left: Cell::new(READS_PER_TURN),
            has_put_off: Cell::new(false),
            found: Found::Whole,
            cuts: Vec::new(),
            node,
            group,
            state,
        };
        storage.find_terms()?;
        storage.state.removed = false;
        storage.state.commit = storage.state.commit.max(applied.index).min(storage.last_index);
        // A log that does not meet the store is from another time. Losing it makes an old disk.
        let mismatched =
            storage.term_at(applied.index) != Some(applied.term) || replica.needs_snapshot(applied);
        let is_newborn = applied.index > 0 && applied == membership.entry;
        let is_blank = applied.index == 0 && storage.last_index == 0;
        if storage.node.notes.is_lost(group) {
            storage.found = Found::Lost;
        } else if is_blank || is_newborn && storage.node.log.state(group).is_none() {
            storage.found = Found::Unbegun;
        } else if mismatched {
            storage.found = Found::Lost;
            if applied.index > 0 {
                storage.node.has_lost_log.store(true, Relaxed);
                storage.node.notes.set_refilling(true);
            }
        }
        if mismatched {
            // One that only stops short of the store has nothing more than that.
            if storage.last_entry() > applied || storage.last_index >= applied.index {
                storage.cut_after(storage.state.base.index, !replica.needs_snapshot(applied));
            }
            storage.reset(applied);
        }
        storage.find_reigns(applied)?;
        storage.committed = storage.state.commit;
        if storage.state.term < applied.term {
            (storage.state.term, storage.state.vote) = (applied.term, raft::INVALID_ID);
        }
        // A log on disk forgets that it discarded entries, and may have brought back some that end
        // before the base. The next entry would not follow them.
        let discard_through = Some(storage.state.base.index).filter(|base| *base > 0);
        let write = LogWrite { clear: mismatched, discard_through, ..storage.state_write() };
        Ok((storage, write))
    }

    /// Whether entries or votes that were once in this log may be gone, even if the disk is no copy.
    pub fn was_lost(&self) -> bool {
        match self.found {
            Found::Whole => false,
            Found::Unbegun => self.node.has_lost_log.load(Relaxed),
            Found::Lost => true,
        }
    }

    fn find_terms(&mut self) -> Result<()> {
        let term_on_disk = |index| self.read(index, index + 1, 0).map(|entries| entries[0].term);
        let mut terms = vec![self.state.base];
        let mut start = self.state.base.index + 1;
        while start <= self.last_index {
            let term = term_on_disk(start)?;
            terms.push(EntryId { term, index: start });
            let mut beyond = self.last_index + 1;
            while start + 1 < beyond {
                let middle = start.midpoint(beyond);
                if term_on_disk(middle)? == term { start = middle } else { beyond = middle }
            }
            start = beyond;
        }
        self.terms = terms;
        Ok(())
    }

    /// Those that began after this entry.
    fn find_reigns(&mut self, applied: EntryId) -> Result<()> {
        for first in self.terms.iter().filter(|it| it.term > applied.term) {
            let entries = self.read(first.index, first.index + 1, 0)?;
            self.pedigree.begin(*first, &entries[0].data);
        }
        Ok(())
    }

    pub fn descent(&self, overlap: Overlap) -> Descent {
        self.pedigree.descent(overlap, self.committed)
    }

    pub fn compare(&self, other: &Descent) -> (Kinship, Overlap) {
        self.pedigree.compare(self.committed, other)
    }

    pub fn overlap_in(&self, term: u64) -> Overlap {
        self.pedigree.overlap_in(term)
    }

    fn read(&self, low: u64, high: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        let high = high.min(low + 1 + (max_bytes / OVERHEAD_BYTES) as u64);
        let entries = self.node.log.read(self.group, low..high, max_bytes)?;
        match entries.first() {
            Some(first) if first.index == low => Ok(entries),
            _ => Err(Error::Corrupt(format!("{:?} lacks entry {low}", self.group))),
        }
    }

    fn term_at(&self, index: u64) -> Option<u64> {
        let held = (self.state.base.index..=self.last_index).contains(&index);
        self.terms.iter().rfind(|start| held && start.index <= index).map(|start| start.term)
    }

    fn reset(&mut self, base: EntryId) {
        (self.state.base, self.state.commit, self.last_index) = (base, base.index, base.index);
        self.terms = vec![base];
        self.recent.clear();
        self.recent_bytes = 0;
    }

    fn state_write(&self) -> LogWrite {
        LogWrite {
            group: self.group,
            clear: false,
            discard_through: None,
            entries: Vec::new(),
            state: Some(format::encode(&self.state)),
        }
    }

    pub fn known_membership(&self) -> &Seating {
        &self.state.membership
    }

    /// Takes in what Raft wants saved, and returns the write for it, if any is needed.
    pub fn save(
        &mut self,
        hard: &HardState,
        snapshot: Option<(EntryId, Pedigree)>,
        entries: Vec<Entry>,
        committed: &[Entry],
    ) -> Option<LogWrite> {
        // The commit of a membership entry is saved too. Otherwise, after a restart, an idle group
        // would survey a member that it has removed, and that may be gone for good.
        let state_matters = (hard.term, hard.vote) != (self.state.term, self.state.vote)
            || snapshot.is_some()
            || entries.iter().chain(committed).any(|entry| !entry.context.is_empty());
        self.committed = hard.commit;
        if !state_matters && entries.is_empty() {
            return None;
        }
        let clear = snapshot.is_some();
        if let Some((base, pedigree)) = snapshot {
            self.reset(base);
            self.pedigree = pedigree;
        }
        if let Some(first) = entries.first().filter(|first| first.index <= self.last_index) {
            self.cut_after(first.index - 1, self.has_leapt(first.index - 1, hard.term));
        }
        self.append(&entries);
        // The commit of a reign's first entry is what tells this history from another after a crash.
        let is_new_reign = self.term_at(hard.commit) != self.term_at(self.state.commit);
        let state_matters =
            state_matters || is_new_reign || self.keeps_commit && hard.commit > self.state.commit;
        (self.state.term, self.state.vote, self.state.commit) = (hard.term, hard.vote, hard.commit);
        let state = state_matters.then(|| format::encode(&self.state));
        Some(LogWrite { group: self.group, clear, discard_through: None, entries, state })
    }

    pub fn last_entry(&self) -> EntryId {
        EntryId { term: self.term_at(self.last_index).unwrap_or(0), index: self.last_index }
    }

    /// For before the whole log is dropped in favour of the group's, which has `theirs`. Entries through
    /// `committed` are in that too, or the replica has [stopped](crate::replica).
    pub fn give_up_after(&mut self, committed: u64, theirs: EntryId) {
        // One leader's entries are never replaced by its own.
        let last = self.last_entry();
        if last.term != theirs.term || last.index > theirs.index {
            let kept = committed.max(self.state.base.index);
            self.cut_after(kept, self.has_leapt(kept, theirs.term));
        }
    }

    /// Whether the group may have made a [leap](crate::leaps) between our entry at `index` and `term`.
    fn has_leapt(&self, index: u64, term: u64) -> bool {
        self.term_at(index).is_none_or(|ours| ours + LEAST_LEAP <= term)
    }

    fn cut_after(&mut self, kept: u64, may_lose: bool) {
        if kept < self.last_index {
            self.cuts.push(Cut { group: self.group, base: self.state.base.index, kept, may_lose });
        }
    }

    fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        while let Some(replaced) = self.recent.pop_back_if(|entry| entry.index >= first.index) {
            self.recent_bytes -= cost(&replaced);
        }
        self.terms.retain(|start| start.index < first.index);
        self.pedigree.forget_from(first.index);
        for entry in entries {
            if self.terms.last().is_none_or(|start| start.term != entry.term) {
                let start = EntryId { term: entry.term, index: entry.index };
                self.terms.push(start);
                self.pedigree.begin(start, &entry.data);
            }
            self.recent_bytes += cost(entry);
            self.recent.push_back(entry.clone());
            self.last_index = entry.index;
        }
    }

    /// Ends a turn. Entries through `applied` are synced, so they need not stay in memory.
    pub fn end_turn(&mut self, applied: u64) {
        self.reads_left.set(READS_PER_TURN);
        while self.recent_bytes > RECENT_BYTES
            && let Some(entry) = self.recent.pop_front_if(|entry| entry.index <= applied)
        {
            self.recent_bytes -= cost(&entry);
        }
    }

    /// Discards the entries through `index`, which the store must have flushed.
    pub fn truncate(&mut self, index: u64) -> Option<LogWrite> {
        let term = self.term_at(index).filter(|_| index > self.state.base.index)?;
        self.state.base = EntryId { term, index };
        self.terms.retain(|start| start.term >= term);
        Some(LogWrite { discard_through: Some(index), ..self.state_write() })
    }

    /// The write that deletes this log, leaving only the newest membership known.
    pub fn erase(&mut self, membership: Seating) -> LogWrite {
        self.reset(EntryId::default());
        (self.state.membership, self.state.removed) = (membership, true);
        LogWrite { clear: true, ..self.state_write() }
    }
}

impl raft::Storage for Storage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let LogState { term, vote, commit, .. } = self.state;
        let hard = HardState { term, vote, commit, ..HardState::default() };
        Ok(RaftState::new(hard, self.initial_conf.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.state.base.index {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_size.into().map_or(usize::MAX, |size| size as usize);
        let first_recent = self.last_index + 1 - self.recent.len() as u64;
        let recent = |low: u64| {
            self.recent.range((low - first_recent) as usize..(high - first_recent) as usize)
        };
        if low >= first_recent {
            return Ok(take_up_to(recent(low), max_bytes));
        }
        let mut end = high.min(first_recent);
        if context.can_async() {
            end = end.min(low + ENTRIES_PER_READ);
            let left = self.reads_left.get().checked_sub(1);
            self.has_put_off.set(self.has_put_off.get() || left.is_none());
            self.reads_left.set(left.ok_or(StorageError::LogTemporarilyUnavailable)?);
        }
        let mut entries = self.read(low, end, max_bytes).map_err(|error| {
            self.node.host.fail(error);
            StorageError::LogTemporarilyUnavailable
        })?;
        if max_bytes == usize::MAX && end == first_recent {
            entries.extend(recent(first_recent).cloned());
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let missing = || match index < self.state.base.index {
            true => StorageError::Compacted.into(),
            false => StorageError::Unavailable.into(),
        };
        self.term_at(index).ok_or_else(missing)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.state.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last_index)
    }

    /// Only a signal. The snapshot that is then streamed is of this entry or a later one.
    fn snapshot(&self, request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.state.base.index.max(request_index);
        snapshot.mut_metadata().term = self.state.base.term;
        Ok(snapshot)
    }
}
