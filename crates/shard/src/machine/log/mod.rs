//! The change log: what each entry did that others need to hear of.
//!
//! Its [`Record`]s are in the store, one value each. A replica *lists* in memory which positions have one, so
//! that a reader need not scan for them. The newest small ones stay decoded beside that list. Large ones, and
//! older ones that somebody has read, are on the node's [`Shelf`]. All are [indexed by key](keyed).
//!
//! Invariant: a record is decoded once for all who read it while it stays on the shelf, and a read that
//! [must not wait](tributary_store::without_waiting) decodes only a little.

mod keyed;
mod prepares;
mod record;
mod shelf;

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use tributary_epoch::Position;
use tributary_store::{Order, need_thread};

pub(super) use self::keyed::{Keyed, Logged, Mention, Name, Reach};
pub(super) use self::prepares::{Member, Prepares};
use self::prepares::{Outline, Remembered};
pub(super) use self::record::Untold;
pub use self::record::{PreparedRows, Record};
use self::shelf::LogId;
pub use self::shelf::{LogWork, Shelf};
use super::layout::{Private, corrupt, decode};
use super::reader::{Answer, Shared};
use crate::ReadFailure;

/// How much of a replica's newest records is kept decoded, counted by their stored size, which is several times
/// less. A single record beyond this is *large*. Decoding so much takes a fraction of a millisecond.
const RECENT_BYTES: usize = 128 << 10;

pub(super) struct ChangeLog {
    shelf: Arc<Shelf>,
    listing: RwLock<Listing>,
    remembered: Remembered,
    /// Moves before the store loses the records through it.
    floor: AtomicU64,
    /// The earliest position that a reader has begun after, since the last release.
    wanted_after: AtomicU64,
    /// Held while much is read from the store, so that others who want the same wait for it.
    loading: Mutex<()>,
}

#[derive(Default)]
struct Listing {
    log: LogId,
    /// Every record after this position is listed.
    after: Position,
    listed: VecDeque<Listed>,
    /// Some of those, in order.
    recent: VecDeque<(Listed, Arc<Logged>)>,
    recent_bytes: usize,
    /// Of the rounds above the floor that it has applied or read.
    outlines: BTreeMap<Position, Arc<Outline>>,
}

/// Where a record is, and its stored size.
#[derive(Clone, Copy)]
pub(super) struct Listed {
    pub position: Position,
    pub bytes: usize,
}

/// The records of a run of the log.
struct Found {
    log: LogId,
    records: Vec<(Listed, Option<Arc<Logged>>)>,
}

impl ChangeLog {
    pub fn new(shelf: Arc<Shelf>) -> Self {
        let (listing, remembered, floor, loading) = Default::default();
        Self { shelf, listing, remembered, floor, wanted_after: AtomicU64::new(u64::MAX), loading }
    }

    /// Starts again with a store that has no record after `last`, and has lost those through `floor`.
    pub fn reset(&self, floor: Position, last: Position) {
        let log = self.shelf.new_log();
        *self.listing.write() = Listing { log, after: last, ..Listing::default() };
        self.set_floor(floor);
    }

    pub fn set_floor(&self, floor: Position) {
        self.floor.store(floor.0, Ordering::SeqCst);
        self.listing.write().outlines.retain(|position, _| *position > floor);
    }

    /// Adds the newest record, which is stored in so many bytes.
    pub fn push(&self, record: Record, bytes: usize) {
        let (new, record) =
            (Listed { position: record.position, bytes }, Arc::new(Logged::new(record)));
        let outline = Outline::of(&record, bytes);
        let mut listing = self.listing.write();
        listing.outlines.extend(outline.map(|it| (new.position, Arc::new(it))));
        let last = listing.listed.back().map_or(listing.after, |it| it.position);
        assert!(last < new.position, "an entry leaves one record, after all earlier ones");
        listing.listed.push_back(new);
        if bytes > RECENT_BYTES {
            let log = listing.log;
            drop(listing);
            return self.shelf.put(log, record, bytes);
        }
        while listing.recent_bytes > RECENT_BYTES {
            listing.pop_recent();
        }
        listing.recent_bytes += bytes;
        listing.recent.push_back((new, record));
    }

    /// Frees what serves only readers who begin before `through`, but goes on listing for any that just did.
    pub fn release(&self, through: Position) {
        let wanted = Position(self.wanted_after.swap(u64::MAX, Ordering::Relaxed));
        let (mut listing, mut released) = (self.listing.write(), Vec::new());
        while listing.recent.front().is_some_and(|(it, _)| it.position <= through) {
            released.push(listing.pop_recent());
        }
        while let Some(old) = listing.listed.pop_front_if(|it| it.position <= through.min(wanted)) {
            listing.after = old.position;
        }
        let room = 4 * listing.listed.len().max(256);
        listing.listed.shrink_to(room);
        // The lock goes first, so that apply does not wait while the records are freed.
        drop(listing);
    }

    /// The record at `position`, if it is in memory. That counts as a use of it.
    pub fn decoded(&self, position: Position) -> Option<Arc<Logged>> {
        let listing = self.listing.read();
        match listing.recent.binary_search_by_key(&position, |(it, _)| it.position) {
            Ok(at) => Some(listing.recent[at].1.clone()),
            Err(_) => self.shelf.get(listing.log, position),
        }
    }

    /// The prepares at these positions, which are to be found anew only if they have not been lately.
    pub fn prepares(
        &self,
        positions: &[Position],
        find: impl FnOnce() -> Answer<Prepares>,
    ) -> Answer<Prepares> {
        self.remembered.get_or(|| self.listing.read().log, positions, find)
    }

    /// Before each sweep of the shelf: keeps the `pending` prepares and those that have been read, and no others.
    pub fn tidy(&self, pending: impl Iterator<Item = Position>) {
        let read = self.remembered.take();
        let read = read.iter().flat_map(Prepares::positions);
        read.chain(pending).for_each(|position| _ = self.decoded(position));
    }

    /// For [`LogWork::changes_read`].
    pub fn count_read(&self, changes: usize) {
        self.shelf.changes_read.add(changes as u64);
    }

    /// The records in `(after, through]`, unless some are not listed.
    fn find(&self, after: Position, through: Position) -> Option<Found> {
        if after.0 < self.wanted_after.load(Ordering::Relaxed) {
            self.wanted_after.fetch_min(after.0, Ordering::Relaxed);
        }
        let Listing { log, after: listed_after, listed, recent, .. } = &*self.listing.read();
        let recent = recent.range(recent.partition_point(|(it, _)| it.position <= after)..);
        let listed = listed.range(listed.partition_point(|it| it.position <= after)..);
        let mut recent = recent.peekable();
        let records = listed.take_while(|it| it.position <= through).map(|listed| {
            let decoded = recent.next_if(|(it, _)| it.position == listed.position);
            (*listed, decoded.map(|(_, record)| record.clone()))
        });
        (after >= *listed_after).then(|| Found { log: *log, records: records.collect() })
    }

    /// Fails if what has just been read of the store may lack some records after this position.
    fn check_kept(&self, after: Position) -> Answer<()> {
        if after.0 < self.floor.load(Ordering::SeqCst) { Err(ReadFailure::TooOld) } else { Ok(()) }
    }
}

impl Listing {
    fn pop_recent(&mut self) -> Arc<Logged> {
        let (listed, record) = self.recent.pop_front().expect("only records take up bytes");
        self.recent_bytes -= listed.bytes;
        record
    }
}

impl Shared {
    /// Shows `visit` the records in `(after, through]`, which have all reached the store, until it breaks.
    pub(super) fn visit_records(
        &self,
        after: Position,
        through: Position,
        visit: impl FnMut(Arc<Logged>) -> ControlFlow<()>,
    ) -> Answer<()> {
        self.visit(self.find_records(after, through)?, visit)
    }

    /// Those of them that are not prepares.
    pub(super) fn plain_records(
        &self,
        after: Position,
        through: Position,
    ) -> Answer<Vec<Arc<Logged>>> {
        let (mut found, mut plain) = (self.find_records(after, through)?, Vec::new());
        let listing = self.log.listing.read();
        found.records.retain(|(it, _)| !listing.outlines.contains_key(&it.position));
        drop(listing);
        self.visit(found, |record| {
            plain.extend(Some(record).filter(|it| it.prepared.is_none()));
            ControlFlow::Continue(())
        })?;
        Ok(plain)
    }

    /// The prepare at `position`, if there is one.
    pub(super) fn prepare_at(&self, position: Position) -> Answer<Option<Member>> {
        let outlined = || self.log.listing.read().outlines.get(&position).cloned();
        if let Some(outline) = outlined() {
            return Ok(Some(Member::Round(outline)));
        }
        let mut found = self.log.decoded(position);
        if found.is_none() {
            self.visit_records(Position(position.0.saturating_sub(1)), position, |record| {
                found = Some(record);
                ControlFlow::Break(())
            })?;
        }
        let whole = found.filter(|record| record.prepared.is_some()).map(Member::Whole);
        Ok(whole.map(|whole| outlined().map_or(whole, Member::Round)))
    }

    pub(super) fn record_of(&self, prepare: &Member) -> Answer<Arc<Logged>> {
        let listed = match prepare {
            Member::Whole(record) => return Ok(record.clone()),
            Member::Round(outline) => outline.listed,
        };
        if let Some(record) = self.log.decoded(listed.position) {
            return Ok(record);
        }
        need_thread()?;
        let log = self.log.listing.read().log;
        self.load_record(log, listed)
    }

    fn visit(
        &self,
        Found { log, records }: Found,
        mut visit: impl FnMut(Arc<Logged>) -> ControlFlow<()>,
    ) -> Answer<()> {
        let mut decoded = 0;
        for (listed, record) in records {
            let record = match record.or_else(|| self.log.shelf.get(log, listed.position)) {
                Some(record) => record,
                None => {
                    decoded += listed.bytes;
                    if decoded > RECENT_BYTES {
                        need_thread()?;
                    }
                    self.load_record(log, listed)?
                }
            };
            if visit(record).is_break() {
                break;
            }
        }
        Ok(())
    }

    /// The same records, of which none is read.
    ///
    /// A round is older than what is listed by the time that its write commits, and listing it again would read
    /// all the rounds after it.
    pub(super) fn list_records(&self, after: Position, through: Position) -> Answer<Vec<Listed>> {
        let outlined = self.log.listing.read().outlines.get(&through).map(|it| it.listed);
        if let Some(round) = outlined.filter(|_| after.0 + 1 == through.0) {
            return Ok(vec![round]);
        }
        Ok(self.find_records(after, through)?.records.into_iter().map(|(it, _)| it).collect())
    }

    fn find_records(&self, after: Position, through: Position) -> Answer<Found> {
        if after >= through {
            return Ok(Found { log: LogId::default(), records: Vec::new() });
        }
        loop {
            match self.log.find(after, through) {
                Some(found) => return Ok(found),
                None => self.list_back_to(after)?,
            }
        }
    }

    /// Lists the records after a position, unless a release or a load of the store comes between.
    fn list_back_to(&self, after: Position) -> Answer<()> {
        self.log.check_kept(after)?;
        // There is no telling beforehand how large they are.
        need_thread()?;
        let _loading = self.log.loading.lock();
        let ends = |listing: &Listing| (listing.log, listing.after);
        let (log, through) = ends(&self.log.listing.read());
        if through <= after {
            return Ok(());
        }
        let (range, mut older) = (self.layout.records(after, through), Vec::new());
        self.store.scan(&range.start, &range.end, Order::Forward, &mut |_, record| {
            let start = decode::<(u64, Position)>(record);
            older.push(start.map(|(_, position)| Listed { position, bytes: record.len() }));
            ControlFlow::Continue(())
        })?;
        self.log.check_kept(after)?;
        let older: Vec<_> = older.into_iter().collect::<Result<_, _>>()?;
        let mut listing = self.log.listing.write();
        if ends(&listing) == (log, through) {
            older.into_iter().rev().for_each(|it| listing.listed.push_front(it));
            listing.after = after;
        }
        Ok(())
    }

    fn load_record(&self, log: LogId, Listed { position, bytes }: Listed) -> Answer<Arc<Logged>> {
        let ChangeLog { shelf, loading, .. } = &self.log;
        let loading = (bytes > RECENT_BYTES).then(|| loading.lock());
        if let Some(record) = loading.as_ref().and_then(|_| shelf.get(log, position)) {
            return Ok(record);
        }
        let Some(record) = self.layout.load(&*self.store, Private::Record(position))? else {
            self.log.check_kept(Position(position.0 - 1))?;
            return Err(corrupt("a record of the change log is missing").into());
        };
        shelf.decoded_bytes.add(bytes as u64);
        let record = Arc::new(Logged::new(record));
        shelf.put(log, record.clone(), bytes);
        if let Some(outline) = Outline::of(&record, bytes) {
            let mut listing = self.log.listing.write();
            if listing.log == log {
                listing.outlines.entry(position).or_insert_with(|| Arc::new(outline));
            }
        }
        Ok(record)
    }
}
