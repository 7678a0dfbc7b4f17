//! A shard's replicated state machine: its tables, sources, locks and change log.
//!
//! Invariants:
//! - The store's contents depend only on the entries applied, not on how they were split into
//!   turns or on restarts in between. Undo and the caches are in memory and never affect them.
//! - An entry changes tables and the sources stored with them atomically.
//! - While a prepare is pending, nothing else writes to the shard-key values that it locks, but in tables that
//!   have nothing to do with its own. So its changes commute with all that is logged meanwhile, and the cut may pass over it.
//!   Only a prepare may [follow](line) it, and is never committed or stored before it.
//! - An entry takes bounded time and memory, whatever a client has put in it ([`allowance`]).
//!
//! The machine knows nothing of epochs. A caller brings the moment or span that it wants to a
//! [`Reader`].

mod allowance;
mod apply;
mod backfill;
mod derive;
mod derivers;
mod earlier;
mod edits;
mod extract;
mod formula;
mod frozen;
mod install;
mod lapse;
mod layout;
mod line;
mod log;
mod lookup;
mod loss;
mod mend;
mod net;
mod ops;
mod pad;
mod progress;
mod pull;
mod read_ahead;
mod reader;
mod report;
mod requests;
mod run;
mod shape;
mod split;
mod status;
mod swath;
mod trail;
mod transaction;
mod transcript;
mod undo;
mod untold;
mod vacancies;
mod visit;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use tributary_epoch::{ClusterTime, Epoch, Naming, Position};
use tributary_host::{Address, Bug, Host};
use tributary_replica::{EntryId, GroupId, Haste, Machine};
use tributary_store::{Batch, KeyRange, Result, Store};
use tributary_value::panics;

use self::apply::Applier;
use self::derivers::Derivers;
pub use self::frozen::Frozen;
pub(crate) use self::layout::BucketId;
use self::layout::{Layout, Private, corrupt, encode};
use self::log::Record;
pub use self::log::{LogWork, Shelf};
pub(crate) use self::lookup::Sheet;
pub(crate) use self::loss::KnownLosses;
pub use self::mend::Mending;
pub use self::ops::{check_constraints, check_proposed, duplicate, duplicated};
use self::progress::Patches;
pub use self::reader::Reader;
use self::reader::Shared;
use self::requests::Requests;
pub(crate) use self::shape::Arena;
use self::split::Halves;
pub use self::status::{Division, Extent, Locks, Pending, Progress, Share, Stage, Status, Terms};
pub use self::trail::RowChange;
use self::trail::Trail;
pub(crate) use self::trail::{Piece, RowChanges, Spot, TrailPage};
use self::transaction::Rehearsal;
use crate::{Applied, Command};

/// What is stored and has no other reason to be public, for whoever converts a data directory.
pub mod stored {
    pub use super::Header;
    pub use super::log::{PreparedRows, Record};
    pub use super::requests::KnownGateway;
}

/// One replica of a shard: what its Raft log is applied to.
pub struct ShardMachine {
    shared: Arc<Shared>,
    state: State,
    has_planted_bug: bool,
}

/// All that the machine holds in memory, as of the last entry applied.
#[derive(Default)]
struct State {
    status: Status,
    /// The size of all records ever logged.
    log_end: u64,
    requests: Requests,
    derivers: Derivers,
    patches: Patches,
    halves: Halves,
    rehearsal: Option<Rehearsal>,
    trail: Trail,
    voters: Vec<Address>,
    /// The group that the last entry gave birth to.
    offspring: Option<GroupId>,
    /// Whether a source has lapsed since the status was last published.
    has_new_lapse: bool,
}

/// The state that is small and changes with most entries.
#[derive(Default, Serialize, Deserialize)]
pub struct Header {
    visible: Position,
    pending: Vec<Position>,
    log_floor: Position,
    log_bytes: u64,
    log_end: u64,
    votes_floor: ClusterTime,
    last_deadline: Option<ClusterTime>,
    forgotten: Option<Epoch>,
}

impl ShardMachine {
    /// A replica of the shard that owns `hashes`, unless the store says that it has split. It
    /// answers nothing until it is loaded.
    pub fn new(group: GroupId, hashes: RangeInclusive<u32>, store: Arc<dyn Store>) -> Self {
        Self::with_naming(group, hashes, store, Naming::default())
    }

    /// The same, if every replica has this `naming`.
    pub fn with_naming(
        group: GroupId,
        hashes: RangeInclusive<u32>,
        store: Arc<dyn Store>,
        naming: Naming,
    ) -> Self {
        Self::with_shelf(group, hashes, store, naming, Arc::default())
    }

    /// The same, on a node whose replicas share this `shelf`.
    pub fn with_shelf(
        group: GroupId,
        hashes: RangeInclusive<u32>,
        store: Arc<dyn Store>,
        naming: Naming,
        shelf: Arc<Shelf>,
    ) -> Self {
        let home = *hashes.start();
        let shared = Shared::new(store, Layout::new(group, hashes, home), naming, shelf);
        Self { shared: Arc::new(shared), state: State::default(), has_planted_bug: false }
    }

    /// With the bug that `host` has, if that is one of a machine's.
    pub(crate) fn with_bug_of(self, host: &Host) -> Self {
        Self { has_planted_bug: host.has_bug(Bug::NettedRowCountedTwice), ..self }
    }

    /// For other threads to read it while it applies.
    pub fn reader(&self) -> Reader {
        Reader(self.shared.clone())
    }

    fn publish(&mut self, applied: EntryId) {
        self.state.status.applied = Position(applied.index);
        self.shared.status.store(Arc::new(self.state.status.clone()));
        self.shared.open();
        self.shared.published.notify_waiters();
        if std::mem::take(&mut self.state.has_new_lapse) {
            self.shared.lapses.notify_waiters();
        }
    }
}

impl Machine for ShardMachine {
    type Command = Command;
    type Reply = Applied;

    fn load(&mut self, applied: EntryId) -> Result<()> {
        let shared = &self.shared;
        shared.close();
        self.state = State::load(shared)?;
        // No entry after `visible` wrote anything that a moment shows, and the cut need not ever
        // reach those entries.
        shared.undo.reset(self.state.status.visible);
        shared.undivided.lock().clear();
        shared.index_undo.reset(Position(applied.index));
        shared.log.reset(self.state.status.log_floor, self.state.status.visible);
        self.publish(applied);
        Ok(())
    }

    fn stands_alone(command: &Command) -> bool {
        command.prepare().is_some()
            || matches!(command, Command::Split(_) | Command::Cede(_))
            // A bookmark is between two entries.
            || matches!(command, Command::Keep { .. })
    }

    fn haste(command: &Command) -> Haste {
        match command {
            Command::Write(_) | Command::Ingest(_) | Command::Trim { .. } => Haste::Patient,
            // Whoever waits for a prepare's locks is proposed after its outcome, and takes that along.
            Command::Prepare(_) | Command::PrepareByTable { .. } | Command::Resolve(_) => {
                Haste::Patient
            }
            _ => Haste::Prompt,
        }
    }

    fn apply(
        &mut self,
        entry: EntryId,
        commands: Vec<Command>,
        batch: &mut Batch,
    ) -> Result<Vec<Applied>> {
        if commands.is_empty() {
            return Ok(Vec::new());
        }
        let position = Position(entry.index);
        let mut applier = Applier::new(&self.shared, &mut self.state, batch, position);
        applier.has_planted_bug = self.has_planted_bug;
        let replies = panics::never_contain(|| applier.run(commands))?;
        self.state.save(&self.shared.layout, batch);
        Ok(replies)
    }

    fn read_ahead(&self, commands: &[Command]) {
        read_ahead::for_commands(commands, &self.state, &*self.shared.store);
    }

    fn scribe(&self) -> Option<tributary_replica::Scribe<Vec<Command>>> {
        let shared = self.shared.clone();
        Some(Box::new(move |entries, kept| {
            transcript::transcribe(shared.status.load().catalog.clone(), entries, kept)
        }))
    }

    fn seated(&mut self, voters: Vec<Address>) {
        self.state.voters = voters;
    }

    fn take_offspring(&mut self) -> Option<GroupId> {
        self.state.offspring.take()
    }

    fn written(&mut self, applied: EntryId) {
        self.publish(applied);
    }

    fn ranges(&self) -> Vec<KeyRange> {
        std::iter::once(self.shared.layout.group.range()).chain(self.shared.spaces()).collect()
    }

    fn unload(&mut self) {
        self.shared.close();
    }

    fn status_changed(&mut self, status: &tributary_replica::Status) {
        self.shared.recovering.store(status.recovering, Ordering::Relaxed);
        self.shared.published.notify_waiters();
    }
}

impl State {
    fn load(Shared { store, layout, .. }: &Shared) -> Result<Self> {
        let store = &**store;
        let header: Header = layout.load(store, Private::Header)?.unwrap_or_default();
        let mut pending = BTreeMap::new();
        for position in header.pending {
            let record: Option<Record> = layout.load(store, Private::Record(position))?;
            let prepared = record.and_then(|record| record.prepared);
            let prepared = prepared.ok_or_else(|| corrupt("a pending prepare is missing"))?;
            let (transaction, locks) = (prepared.transaction, prepared.locks);
            let terms = match layout.load(store, Private::Terms(position))? {
                Some(terms) => terms,
                None => Terms::of_scope(layout.load(store, Private::Scope(position))?),
            };
            pending.insert(position, Arc::new(Pending { transaction, locks, terms }));
        }
        let whole =
            Extent { last: *layout.hashes().end(), home: layout.home(), ..Extent::default() };
        let extent = layout.load(store, Private::Extent)?.unwrap_or(whole);
        layout.set(extent.last, extent.home);
        let (patches, sources) = Patches::load(store, layout)?;
        let unready = sources.iter().filter(|(_, it)| !matches!(it.stage, Stage::Ready { .. }));
        let trail = Trail::load(store, layout)?;
        let status = Status {
            is_trailed: trail.is_kept(),
            applied: Position(0),
            visible: header.visible,
            catalog: Arc::new(install::load(store, layout)?),
            pending: Arc::new(pending),
            unready: Arc::new(unready.map(|(id, _)| *id).collect()),
            sources: Arc::new(sources),
            log_floor: header.log_floor,
            log_bytes: header.log_bytes,
            votes_floor: header.votes_floor,
            last_deadline: header.last_deadline,
            extent: Arc::new(extent),
            division: layout.load(store, Private::Division)?,
            lost_through: layout.load(store, Private::Loss)?.unwrap_or_default(),
            register: layout.load(store, Private::Register)?.unwrap_or_default(),
            mending: layout.load(store, Private::Mending)?.unwrap_or_default(),
        };
        Ok(Self {
            derivers: Derivers::new(&status.catalog, layout),
            halves: Halves::new(&status, layout),
            status,
            patches,
            trail,
            log_end: header.log_end,
            requests: Requests::load(store, layout, header.forgotten)?,
            ..Self::default()
        })
    }

    fn save(&mut self, layout: &Layout, batch: &mut Batch) {
        let status = &self.status;
        let header = Header {
            visible: status.visible,
            pending: status.pending.keys().copied().collect(),
            log_floor: status.log_floor,
            log_bytes: status.log_bytes,
            log_end: self.log_end,
            votes_floor: status.votes_floor,
            last_deadline: status.last_deadline,
            forgotten: self.requests.forgotten,
        };
        batch.put(layout.private(Private::Header), encode(&header));
        self.requests.save(layout, batch);
    }
}
