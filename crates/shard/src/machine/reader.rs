//! [`Reader`], through which any thread reads a replica while it applies.
//!
//! A read takes the published [`Status`], then reads the live store, which may be further on, then
//! corrects what it found from the undo log. Deleting a whole range leaves no undo, so it moves a
//! generation counter instead, and a read that straddles it is thrown away.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use arc_swap::ArcSwap;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tributary_epoch::{Epoch, Moment, Naming, Position, Report, Transaction, TransactionId};
use tributary_schema::{Blob, Definition, KeyHash, Source, SourceId, SourceKind, Window};
use tributary_store::{self as store, Store};
use tributary_value::{SqlError, SqlState};

use super::frozen::Undivided;
use super::layout::{Layout, Private};
use super::log::{ChangeLog, Prepares, Shelf};
use super::lookup::{AsOf, Sheet};
use super::loss::KnownLosses;
use super::report::ReportMaker;
use super::shape::Shape;
use super::status::{Stage, Status};
use super::undo::Undo;
use crate::{Debt, KeyRange, Labelled, Page, ReadFailure, Target, WriteResult};

/// Bounds a replica's undo under a bulk write. Ordinary writes are let go by age long before.
const UNDO_BYTES: usize = 32 << 20;
/// An index is read at its newest label, so its undo need only outlast one lookup.
const INDEX_UNDO_BYTES: usize = 256 << 10;

pub(super) type Answer<T> = Result<T, ReadFailure>;

/// What the machine shares with its readers.
pub(super) struct Shared {
    pub store: Arc<dyn Store>,
    pub layout: Layout,
    pub naming: Naming,
    pub status: ArcSwap<Status>,
    pub undo: Undo,
    pub index_undo: Undo,
    pub undivided: Mutex<Vec<Undivided>>,
    pub log: ChangeLog,
    pub recovering: AtomicBool,
    /// Told of each new `status`.
    pub published: Notify,
    /// Told when that has a source that has newly lapsed.
    pub lapses: Notify,
    /// See [`Reader::suspect_loss_before`].
    pub suspect_before: AtomicU64,
    pub known_losses: Mutex<KnownLosses>,
    /// Odd while the store may disagree with `status` in ways that undo does not cover.
    generation: AtomicU64,
}

impl Shared {
    pub fn new(store: Arc<dyn Store>, layout: Layout, naming: Naming, shelf: Arc<Shelf>) -> Self {
        Self {
            store,
            layout,
            naming,
            status: ArcSwap::default(),
            undo: Undo::new(UNDO_BYTES),
            index_undo: Undo::new(INDEX_UNDO_BYTES),
            undivided: Mutex::default(),
            log: ChangeLog::new(shelf),
            recovering: AtomicBool::new(false),
            published: Notify::new(),
            lapses: Notify::new(),
            suspect_before: AtomicU64::new(0),
            known_losses: Mutex::default(),
            generation: AtomicU64::new(1),
        }
    }

    /// The shard's part of every table and source, in order.
    pub fn spaces(&self) -> Vec<store::KeyRange> {
        let status = self.status.load();
        let tables = status.catalog.tables.keys().map(|table| table.0);
        let mut spaces: Vec<u32> = tables.chain(status.sources.keys().map(|it| it.0)).collect();
        spaces.sort_unstable();
        spaces.into_iter().map(|space| self.layout.space(space)).collect()
    }

    /// Fails the reads in progress, and all others until [`Shared::open`].
    pub fn close(&self) {
        self.generation.fetch_or(1, Ordering::SeqCst);
    }

    pub fn open(&self) {
        let generation = self.generation.load(Ordering::SeqCst);
        if generation % 2 == 1 {
            self.generation.store(generation + 1, Ordering::SeqCst);
        }
    }
}

/// A handle on one replica. Its calls block only on the store. Clones are cheap.
#[derive(Clone)]
pub struct Reader(pub(super) Arc<Shared>);

impl Reader {
    /// As of the last entry whose writes have reached the store.
    pub fn status(&self) -> Arc<Status> {
        self.0.status.load_full()
    }

    /// The last hash that the replica owns in the store, unless that is being replaced.
    pub fn last_hash(&self) -> Option<u32> {
        self.consistently(|status| Ok(status.extent.last)).ok()
    }

    /// Its part of every table and source.
    pub(crate) fn spaces(&self) -> Vec<store::KeyRange> {
        self.0.spaces()
    }

    /// Roughly how much room its tables and sources take.
    pub fn approximate_bytes(&self) -> u64 {
        self.0.store.approximate_bytes(&self.0.spaces())
    }

    /// Ends when the replica next applies something, counting from this call.
    pub fn progress(&self) -> impl Future<Output = ()> {
        self.0.published.notified()
    }

    /// Waits until some sources have lapsed, and names them.
    pub async fn lapsed(&self) -> Vec<SourceId> {
        loop {
            let (news, status) = (self.0.lapses.notified(), self.status());
            let lapsed = status.sources.iter().filter(|(_, it)| it.stage == Stage::Lapsed);
            let lapsed: Vec<SourceId> = lapsed.map(|(id, _)| *id).collect();
            if !lapsed.is_empty() {
                return lapsed;
            }
            drop(status);
            news.await;
        }
    }

    /// One window for each range, exact at `moment`. Not for an index.
    ///
    /// A window has the first `limit` entries of its range, or all if there are fewer. Its boundary
    /// is its last place if there may be more.
    pub fn lookup(
        &self,
        target: &Target,
        moment: &Moment,
        ranges: &[KeyRange],
    ) -> Answer<Vec<Window>> {
        let mut sheet = Sheet::new(ranges, usize::MAX);
        self.fill_in(target, moment, &mut sheet, 0..ranges.len())?;
        Ok(sheet.windows)
    }

    /// [`Reader::lookup`] for some of a sheet's ranges.
    pub(crate) fn fill_in(
        &self,
        target: &Target,
        moment: &Moment,
        sheet: &mut Sheet,
        slots: impl Iterator<Item = usize>,
    ) -> Answer<()> {
        self.read_at(target, moment, |replica, shape| replica.fill_in(shape, sheet, slots))
    }

    /// Hands `read` the replica as it was at `moment`, if `target` can be read there.
    pub(super) fn read_at(
        &self,
        target: &Target,
        moment: &Moment,
        read: impl FnOnce(&AsOf, &Shape) -> Answer<()>,
    ) -> Answer<()> {
        self.serve(moment.position, |status| {
            let shape = match target {
                Target::Table(definition) => Shape::table(definition, &status.catalog)?,
                Target::Source(id) => shape_at(*id, moment.position, status)?,
            };
            if shape.is_shard_wide() {
                check_whole(moment, status)?;
            }
            let replica = self.as_of(moment, status)?;
            if let Target::Source(id) = target {
                replica.check_derived(*id, &shape)?;
            }
            read(&replica, &shape)
        })
    }

    /// The next rows of a definition that is placed in its table, whose key and order are ignored.
    pub fn scan(
        &self,
        definition: &Definition,
        moment: &Moment,
        from: Option<&Bytes>,
        limit: usize,
    ) -> Answer<Page> {
        self.serve(moment.position, |status| {
            let shape = Shape::table(definition, &status.catalog)?;
            check_whole(moment, status)?;
            let Window { entries, boundary } =
                self.as_of(moment, status)?.page(&shape, from.map(Blob::from).as_ref(), limit)?;
            let rows = entries.into_iter().map(|entry| entry.row.into()).collect();
            Ok(Page { rows, next: boundary.map(Bytes::from) })
        })
    }

    /// The keys of at least those rows of `table` that were written after `since`, and by `moment`.
    pub fn touched(
        &self,
        table: tributary_schema::TableId,
        since: Position,
        moment: &Moment,
    ) -> Answer<Page> {
        self.serve(moment.position, |status| {
            check_whole(moment, status)?;
            Ok(Page { rows: self.as_of(moment, status)?.touched(table, since)?, next: None })
        })
    }

    /// [`Reader::lookup`] for an index, at the label that this replica has reached.
    pub fn lookup_index(&self, source: SourceId, ranges: &[KeyRange]) -> Answer<Labelled> {
        let (mut sheet, mut owed) = (Sheet::new(ranges, usize::MAX), Vec::new());
        let keys = ranges.iter().map(|range| &range.key[..]);
        let label = self.read_index(source, keys, Some(&mut owed), |replica, shape| {
            replica.fill_in(shape, &mut sheet, 0..ranges.len())
        })?;
        // A shard's changes carry on from its ancestors', which have lower ids.
        owed.sort_by_key(|debt| debt.span.shard);
        Ok(Labelled { label, windows: sheet.windows, owed })
    }

    /// [`Reader::lookup_index`] for some of a sheet's ranges, if they are owed nothing. Returns their label.
    pub(crate) fn fill_in_index(
        &self,
        source: SourceId,
        sheet: &mut Sheet,
        slots: impl Iterator<Item = usize> + Clone,
    ) -> Answer<Epoch> {
        let ranges = sheet.ranges;
        let keys = slots.clone().map(|slot| &ranges[slot].key[..]);
        self.read_index(source, keys, None, |replica, shape| replica.fill_in(shape, sheet, slots))
    }

    /// Hands `read` an index at its label, if these keys of it can be read. Returns the label. What they
    /// are `owed` is a failure, unless the caller takes note of it.
    pub(super) fn read_index<'k>(
        &self,
        source: SourceId,
        keys: impl Iterator<Item = &'k [u8]> + Clone,
        mut owed: Option<&mut Vec<Debt>>,
        read: impl FnOnce(&AsOf, &Shape) -> Answer<()>,
    ) -> Answer<Epoch> {
        self.serve(Position(0), |status| {
            let (index, layout) = (known(source, status)?, &self.0.layout);
            if !keys.clone().all(|key| layout.owns(layout.bucket(index, key))) {
                // The caller has yet to hear of a split, and waiting here would not help it.
                return Err(ReadFailure::TooOld);
            }
            let (shape, progress) = (Shape::Stored(index), &status.sources[&source]);
            if progress.is_broken() {
                return Err(ReadFailure::Untold);
            }
            for Debt { epoch, span, keys: named } in &progress.debts {
                let is_named = |named: &[KeyHash], key| named.contains(&KeyHash::of(source, key));
                if named.as_ref().is_none_or(|named| keys.clone().any(|key| is_named(named, key))) {
                    let debt = Debt { epoch: *epoch, span: span.clone(), keys: None };
                    owed.as_mut().ok_or(ReadFailure::Owed)?.push(debt);
                }
            }
            let replica =
                AsOf::new(&self.0, &self.0.index_undo, status.applied, Prepares::default());
            match read(&replica, &shape) {
                // Ingestion overtook this call, and the next will start from a newer label.
                Err(ReadFailure::TooOld) => Err(ReadFailure::Behind),
                filled => filled.map(|()| progress.label),
            }
        })
    }

    /// The next report after a position that is not behind the cut, or `None` if nothing there is
    /// worth an epoch. It stops short of [`Status::visible`] rather than grow very large.
    /// A key's changes ride in its notice if they take at most `inline` bytes.
    pub fn report(&self, after: Position, inline: usize, naming: Naming) -> Answer<Option<Report>> {
        self.consistently(|status| {
            if status.visible <= after {
                return Ok(None);
            }
            let mut reporter = ReportMaker::new(after, status.visible);
            self.0.visit_records(after, status.visible, |record| reporter.add(record))?;
            Ok(Some(reporter.finish(status, inline, naming)))
        })
    }

    /// Those of these that the shard remembers having prepared, and has not aborted.
    pub(crate) fn unaborted(&self, transactions: &[Transaction]) -> Answer<Vec<TransactionId>> {
        let (layout, store) = (&self.0.layout, &*self.0.store);
        self.consistently(|_| {
            let mut found = Vec::new();
            for &Transaction { id, deadline, .. } in transactions {
                let abort: Option<bool> = layout.load(store, Private::Abort(deadline, id))?;
                let vote: Option<WriteResult> = layout.load(store, Private::Vote(deadline, id))?;
                found.extend((abort.is_none() && matches!(vote, Some(Ok(_)))).then_some(id));
            }
            Ok(found)
        })
    }

    /// Frees the memory that only serves moments before `position`. Every replica should call it
    /// now and then, with the shard's place in the cut of a few seconds ago.
    pub fn release_undo(&self, position: Position) {
        self.0.undo.release(position);
        self.0.undivided.lock().retain(|it| *it.positions.end() >= position);
        self.0.log.release(position);
    }

    /// To be called before each sweep of the [`Shelf`].
    pub(crate) fn tidy_log(&self) {
        self.0.log.tidy(self.0.status.load().pending.keys().copied());
    }

    pub(super) fn serve<T>(
        &self,
        needed: Position,
        read: impl FnOnce(&Status) -> Answer<T>,
    ) -> Answer<T> {
        self.consistently(|status| {
            if status.applied < needed || self.0.recovering.load(Ordering::Relaxed) {
                return Err(ReadFailure::Behind);
            }
            read(status)
        })
    }

    fn consistently<T>(&self, read: impl FnOnce(&Status) -> Answer<T>) -> Answer<T> {
        let generation = self.0.generation.load(Ordering::SeqCst);
        if generation % 2 == 1 {
            return Err(ReadFailure::Behind);
        }
        let answer = read(&self.0.status.load());
        if self.0.generation.load(Ordering::SeqCst) != generation {
            return Err(ReadFailure::Behind);
        }
        answer
    }

    pub(super) fn as_of(&self, moment: &Moment, status: &Status) -> Answer<AsOf<'_>> {
        self.check_sound(moment, status)?;
        Ok(AsOf::new(&self.0, &self.0.undo, moment.position, self.prepares(&moment.committed)?))
    }

    pub(super) fn prepares(&self, positions: &[Position]) -> Answer<Prepares> {
        let prepare = |position: &Position| {
            let found = self.0.prepare_at(*position)?;
            let status = self.0.status.load();
            match found {
                None if *position <= status.lost_through => Ok(None),
                // A loss has yet to be written off.
                None if *position > status.visible => Err(ReadFailure::Behind),
                None => Err(nonsense("a position names no prepare")),
                found => Ok(found),
            }
        };
        let all = positions.iter().map(prepare).filter_map(Result::transpose);
        self.0.log.prepares(positions, || all.collect::<Answer<_>>().map(Prepares::new))
    }
}

/// At a moment before a split, the caller counts on this shard for hashes that it has given up.
pub(super) fn check_whole(moment: &Moment, status: &Status) -> Answer<()> {
    if moment.position < status.extent.since { Err(ReadFailure::TooOld) } else { Ok(()) }
}

pub(super) fn known(id: SourceId, status: &Status) -> Answer<&Source> {
    match status.catalog.sources.get(&id) {
        Some(source) => Ok(source),
        None if id.0 > status.catalog.last_id => Err(ReadFailure::Behind),
        None => Err(ReadFailure::Gone),
    }
}

pub(super) fn shape_at(id: SourceId, position: Position, status: &Status) -> Answer<Shape<'_>> {
    let source = known(id, status)?;
    match (source.definition.kind, &status.sources[&id].stage) {
        (_, Stage::Lapsed) => Err(ReadFailure::Behind),
        (SourceKind::Table, _) => Shape::source_in_table(source, &status.catalog),
        (SourceKind::Index, _) => Err(nonsense("an index cannot be read at a moment")),
        (_, Stage::Ready { at }) if *at <= position => Ok(Shape::Stored(source)),
        (_, Stage::Filling { .. } | Stage::Filled { .. }) => Err(ReadFailure::TooOld),
        (_, Stage::Ready { .. } | Stage::Refilling { .. } | Stage::Stuck { .. }) => {
            Err(ReadFailure::Untold)
        }
    }
}

pub(super) fn nonsense(message: &str) -> ReadFailure {
    ReadFailure::Error(SqlError::internal(message))
}

impl From<store::Error> for ReadFailure {
    fn from(error: store::Error) -> Self {
        let state = match error {
            store::Error::Io(_) => SqlState::REFUSED,
            store::Error::Corrupt(_) => SqlState::DATA_CORRUPTED,
        };
        ReadFailure::Error(SqlError::new(state, error.to_string()))
    }
}
