//! Reading entries as they were at one moment.
//!
//! A read takes a run of entries from the live store, puts back what later entries overwrote, and
//! then adds the transactions that the moment has committed but whose outcomes lie beyond it. Both
//! corrections are confined to the places that the run covers, so a run is always a true
//! [`Window`]. Usually there is nothing to correct, and finding that out is one atomic load.
//!
//! Invariant: a run takes corrections in proportion to its limit. If a large write has made more, it ends early.

use std::ops::ControlFlow;

use bytes::Bytes;
use tributary_epoch::Position;
use tributary_schema::{
    Blob, Change, Entry, KeyChangesRef, KeyHash, Source, SourceId, TableId, Window,
};
use tributary_store::{Order, PREFIX_LEN, read_each};
use tributary_value::key;

use super::layout::{BucketId, space_of};
use super::log::{Keyed, Member, PreparedRows, Prepares, Reach};
use super::pull::names_within;
use super::reader::{Answer, Shared};
use super::run::{Key, Run};
use super::shape::{Scratch, Shape};
use super::undo::Undo;
use crate::{KeyChanges, KeyRange, ReadFailure};

/// A run ends after this many stored rows or bytes, however few of them passed the filter.
const RUN_ROWS: usize = 4096;
/// The same for wide rows.
const RUN_BYTES: usize = 1 << 20;
/// Room for this many is made as soon as a run has two.
const USUAL_ENTRIES: usize = 16;
/// The length of a space, which is all that the keys of a whole table share.
const SPACE_LEN: usize = 4;

/// Ranges and their windows. One replica after another may fill in its part, which spares each
/// the buffers of its own.
pub struct Sheet<'a> {
    pub ranges: &'a [KeyRange],
    /// No window is longer, whatever its range's limit.
    most: usize,
    pub windows: Vec<Window>,
    scratch: Scratch,
}

impl<'a> Sheet<'a> {
    pub fn new(ranges: &'a [KeyRange], most: usize) -> Self {
        let windows = std::iter::repeat_with(Window::default).take(ranges.len()).collect();
        Self { ranges, most, windows, scratch: Scratch::default() }
    }
}

/// A replica as it was at one position, plus some committed prepares.
pub(super) struct AsOf<'a> {
    shared: &'a Shared,
    undo: &'a Undo,
    position: Position,
    committed: Prepares,
}

impl<'a> AsOf<'a> {
    pub fn new(
        shared: &'a Shared,
        undo: &'a Undo,
        position: Position,
        committed: Prepares,
    ) -> Self {
        Self { shared, undo, position, committed }
    }

    /// Whether a committed prepare empties the table.
    fn is_wiped(&self, table: TableId) -> bool {
        self.committed.unusual().flat_map(|it| &it.prepared).any(|it| it.wiped.contains(&table))
    }

    /// The committed prepares that may have changed a run, each with the first shard hash at which it may have.
    fn committed_to(&self, shape: &Shape, run: &Run) -> impl Iterator<Item = (&Member, u32)> {
        let hashes = match run.prefix.len() >= PREFIX_LEN && !shape.is_shard_wide() {
            true => (BucketId::of(&run.prefix).hash(), BucketId::of(&run.prefix).hash()),
            false => (hash_of_place(shape, run, run.after.as_ref()).unwrap_or(0), u32::MAX),
        };
        let space = space_of(&run.prefix);
        self.committed.with_hashes().filter_map(move |(prepare, own)| {
            let meets = *own.start() <= hashes.1 && hashes.0 <= *own.end();
            (meets && prepare.may_change(space)).then(|| (prepare, *own.start()))
        })
    }

    /// Fails if a transaction that has committed lacks the changes to the source's stored entries.
    pub fn check_derived(&self, source: SourceId, shape: &Shape) -> Answer<()> {
        let untold = self.committed.unusual().flat_map(|record| &record.untold).map(|(id, _)| id);
        let prepared = self.committed.unusual().flat_map(|record| &record.prepared);
        let mut lacking = untold.chain(prepared.flat_map(|prepared| &prepared.lapsed));
        if matches!(shape, Shape::Stored(_)) && lacking.any(|id| *id == source) {
            Err(ReadFailure::Untold)
        } else {
            Ok(())
        }
    }

    /// Fills in the windows at `slots`, which must be empty. After an error they are of no use.
    pub fn fill_in(
        &self,
        shape: &Shape,
        Sheet { ranges, most, windows, scratch }: &mut Sheet,
        slots: impl Iterator<Item = usize>,
    ) -> Answer<()> {
        read_each(slots, |slot| {
            let limit = ranges[slot].limit.min(*most);
            self.window(shape, &ranges[slot], limit, &mut windows[slot], scratch)
        })
    }

    pub fn window(
        &self,
        shape: &Shape,
        range: &KeyRange,
        limit: usize,
        window: &mut Window,
        scratch: &mut Scratch,
    ) -> Answer<()> {
        if limit == 0 {
            window.boundary = Some(range.after.clone().unwrap_or_default());
            return Ok(());
        }
        let (after, through) = (range.after.clone(), range.through.as_ref());
        let Some(mut run) = self.run_of(shape, &range.key, after, through)? else {
            if let Shape::Table(it) = shape {
                *window = self.whole_table(shape, it.is_descending(), range, limit)?;
            }
            return Ok(());
        };
        self.read(shape, &run, limit, window, scratch)?;
        while window.entries.len() < limit && window.boundary.is_some() {
            run.after = window.boundary.take();
            let mut more = Window::default();
            self.read(shape, &run, limit - window.entries.len(), &mut more, scratch)?;
            window.entries.extend(more.entries);
            window.boundary = more.boundary;
        }
        truncate(window, limit);
        Ok(())
    }

    /// Where a source key's entries are stored, if they lie together in order.
    pub fn run_of<'r>(
        &self,
        shape: &Shape,
        key: &[u8],
        after: Option<Blob>,
        through: Option<&'r Blob>,
    ) -> Answer<Option<Run<'r>>> {
        let (bucket, single, descending) = match shape {
            Shape::Stored(source) => {
                (self.shared.layout.bucket(source, key), source.definition.order.is_empty(), false)
            }
            Shape::Table(it) if !it.definition.key.is_empty() => {
                let bucket = BucketId::new(it.table.id.0, key::shard_hash_encoded(key));
                (bucket, it.definition.key.len() >= it.table.key.len(), it.is_descending())
            }
            Shape::Table(_) | Shape::Empty => return Ok(None),
        };
        if !self.shared.layout.owns(bucket) {
            // The caller has yet to hear of a split.
            return Err(ReadFailure::TooOld);
        }
        let mut prefix = Key::from_slice(&bucket.0.to_be_bytes());
        prefix.extend_from_slice(key);
        Ok(Some(Run { prefix, single, descending, after, through }))
    }

    /// The live store, which has a run as it was then if it [needs no correction](Self::needs_correction).
    pub fn store(&self) -> &dyn tributary_store::Reader {
        self.shared.store.for_lookups()
    }

    /// Whether what has been read of the run from the live store may differ from how it was.
    pub fn needs_correction(&self, shape: &Shape, run: &Run) -> Answer<bool> {
        for (prepare, _) in self.committed_to(shape, run) {
            let record = self.shared.record_of(prepare)?;
            let is_redone = match shape {
                Shape::Stored(source) => record.prepared_changes().is_some_and(|list| {
                    let (key, reach) = (&run.prefix[PREFIX_LEN..], reach(run, None, 1));
                    let mut found =
                        list.of_key((source.id, KeyHash::of(source.id, key)), key, reach);
                    found.any(|(it, _)| it.changes().len() > 0)
                }),
                Shape::Table(table) => (record.prepared.iter())
                    .any(|it| it.wiped.contains(&table.table.id) || !rows_in(it, run).is_empty()),
                Shape::Empty => false,
            };
            if is_redone {
                return Ok(true);
            }
        }
        let undone = self.undo.images(&run.prefix, self.position, |key| run.holds(key, None))?;
        Ok(undone.is_some_and(|images| !images.is_empty()))
    }

    /// A run of a whole table in stored order, in which a place is a shard hash and a primary key.
    pub fn page(&self, shape: &Shape, after: Option<&Blob>, limit: usize) -> Answer<Window> {
        let Shape::Table(it) = shape else { return Ok(Window::default()) };
        let space = self.shared.layout.space(it.table.id.0);
        let first = Blob::copy(&space.start[SPACE_LEN..]);
        // No primary key starts with 0xff.
        let last =
            Blob::from([&self.shared.layout.hashes().end().to_be_bytes()[..], &[0xff]].concat());
        let run = Run {
            prefix: space.start[..SPACE_LEN].into(),
            single: false,
            descending: false,
            after: Some(after.unwrap_or(&first).max(&first).clone()),
            through: Some(&last),
        };
        let mut window = Window::default();
        self.read(shape, &run, limit.max(1), &mut window, &mut Scratch::default())?;
        Ok(window)
    }

    /// See [`Reader::touched`](super::Reader::touched). Past a run of them, the table is better read anew.
    pub fn touched(&self, table: TableId, since: Position) -> Answer<Vec<Bytes>> {
        let space = &self.shared.layout.space(table.0).start[..SPACE_LEN];
        let applied = self.undo.images(space, since, |_| true)?.into_iter().flatten();
        let mut stored = Vec::from_iter(applied.map(|(key, _)| key).take(RUN_ROWS));
        for prepare in self.committed.all().filter(|it| it.may_change(table.0)) {
            if stored.len() < RUN_ROWS {
                let record = self.shared.record_of(prepare)?;
                let keys = record.prepared.iter().flat_map(|it| &it.rows).map(|(key, _)| key);
                stored.extend(keys.filter(|key| key.starts_with(space)).take(RUN_ROWS).cloned());
            }
        }
        let keys: Vec<_> =
            stored.iter().take(RUN_ROWS).map(|key| key.slice(PREFIX_LEN..)).collect();
        let is_many =
            keys.len() == RUN_ROWS || keys.iter().map(Bytes::len).sum::<usize>() > RUN_BYTES;
        match is_many || self.is_wiped(table) {
            true => Err(ReadFailure::TooOld),
            false => Ok(keys),
        }
    }

    /// A table is stored by hash, so its first rows by key can be anywhere.
    fn whole_table(
        &self,
        shape: &Shape,
        descending: bool,
        range: &KeyRange,
        limit: usize,
    ) -> Answer<Window> {
        let (after, through) = (range.after.clone(), range.through.as_ref());
        let hash = Key::from_elem(0, PREFIX_LEN - SPACE_LEN);
        let by_key = Run { prefix: hash, single: false, descending, after, through };
        let (mut window, mut next) = (Window::default(), None);
        loop {
            let page = self.page(shape, next.as_ref(), usize::MAX)?;
            let entries = page.entries.into_iter();
            let entries = entries.map(|it| Entry { place: by_key.place(&it.place), row: it.row });
            window.entries.extend(entries.filter(|entry| by_key.includes(&entry.place)));
            next = page.boundary;
            if next.is_none() || window.entries.len() / 2 > limit {
                window.entries.sort_unstable_by(|a, b| a.place.cmp(&b.place));
                truncate(&mut window, limit);
            }
            if next.is_none() {
                return Ok(window);
            }
        }
    }

    /// The start of `run`: about `limit` entries, and a boundary past `run.after` if there is one.
    pub fn read(
        &self,
        shape: &Shape,
        run: &Run,
        limit: usize,
        window: &mut Window,
        scratch: &mut Scratch,
    ) -> Answer<()> {
        // A row that moves is two changes.
        let most = 2 * limit.clamp(1, RUN_ROWS);
        if let Shape::Table(it) = shape
            && self.is_wiped(it.table.id)
        {
            // The prepare locks the whole shard, so its rows are all that the table has.
            return self.redo(window, shape, run, most, scratch);
        }
        match run.single {
            true => self.get(shape, run, window, scratch)?,
            false => self.scan(shape, run, limit, window, scratch)?,
        }
        let covered = |key: &[u8]| run.holds(key, window.boundary.as_ref());
        if let Some(images) = self.undo.images(&run.prefix, self.position, covered)? {
            patch(window, shape, run, images.iter(), most, scratch)?;
        }
        self.redo(window, shape, run, most, scratch)
    }

    fn get(
        &self,
        shape: &Shape,
        run: &Run,
        window: &mut Window,
        scratch: &mut Scratch,
    ) -> Answer<()> {
        let mut row = Ok(None);
        if run.includes(&Blob::default()) {
            let mut visit = |stored: &[u8]| row = shape.row(stored, scratch);
            self.shared.store.for_lookups().peek(&run.prefix, &mut visit)?;
        }
        if let Some(row) = row? {
            window.entries.push(Entry { place: Blob::default(), row });
        }
        Ok(())
    }

    fn scan(
        &self,
        shape: &Shape,
        run: &Run,
        limit: usize,
        window: &mut Window,
        scratch: &mut Scratch,
    ) -> Answer<()> {
        let (start, end) = run.keys();
        if start >= end {
            return Ok(());
        }
        let order = if run.descending { Order::Reverse } else { Order::Forward };
        let (mut rows, mut bytes, mut failure) = (0, 0, None);
        self.shared.store.for_lookups().scan(&start, &end, order, &mut |key, stored| {
            let place = run.place(key);
            if !run.starts_before(&place) {
                return ControlFlow::Continue(());
            } else if !run.reaches(&place) {
                return ControlFlow::Break(());
            }
            let Ok(row) = shape.row(stored, scratch).map_err(|error| failure = Some(error)) else {
                return ControlFlow::Break(());
            };
            (rows, bytes) = (rows + 1, bytes + stored.len());
            let entries = window.entries.len() + usize::from(row.is_some());
            if entries >= limit || rows >= RUN_ROWS || bytes >= RUN_BYTES {
                window.boundary = Some(place.clone());
            }
            if let Some(row) = row {
                if window.entries.len() == 1 {
                    window.entries.reserve(limit.min(USUAL_ENTRIES) - 1);
                }
                window.entries.push(Entry { place, row });
            }
            window.boundary.as_ref().map_or(ControlFlow::Continue(()), |_| ControlFlow::Break(()))
        })?;
        failure.map_or(Ok(()), Err)
    }

    fn redo(
        &self,
        window: &mut Window,
        shape: &Shape,
        run: &Run,
        most: usize,
        scratch: &mut Scratch,
    ) -> Answer<()> {
        for (prepare, first) in self.committed_to(shape, run) {
            // Each may have ended the window earlier.
            if hash_of_place(shape, run, window.boundary.as_ref()).is_some_and(|last| last < first)
            {
                continue;
            }
            let record = self.shared.record_of(prepare)?;
            let read = match (shape, record.prepared_changes(), &record.prepared) {
                (Shape::Stored(source), Some(list), _) => {
                    redo_changes(window, source, run, list, most)
                }
                (_, _, Some(prepared)) => {
                    let rows = rows_in(prepared, run).iter().map(|(key, row)| (key, row));
                    patch(window, shape, run, rows, most, scratch)?
                }
                _ => 0,
            };
            self.shared.log.count_read(read);
        }
        Ok(())
    }
}

/// The shard hash that a place begins with, if the run is a [page](AsOf::page) of a table.
fn hash_of_place(shape: &Shape, run: &Run, place: Option<&Blob>) -> Option<u32> {
    let is_page =
        matches!(shape, Shape::Table(_)) && run.prefix.len() == SPACE_LEN && !run.descending;
    place.filter(|_| is_page)?.first_chunk().copied().map(u32::from_be_bytes)
}

/// At least those that the run holds.
fn rows_in<'p>(prepared: &'p PreparedRows, run: &Run) -> &'p [(Bytes, Option<Bytes>)] {
    let (start, end) = run.keys();
    let rest = &prepared.rows[prepared.rows.partition_point(|(key, _)| key[..] < start[..])..];
    &rest[..rest.partition_point(|(key, _)| key[..] < end[..])]
}

fn reach<'r>(run: &'r Run, boundary: Option<&'r Blob>, most: usize) -> Reach<'r> {
    let through = boundary.or(run.through).map(|it| &it[..]);
    Reach { after: run.after.as_deref(), through, most }
}

/// Applies those of a prepare's changes that fall in the run, which is of one key or of a whole space. Returns
/// how many it went through.
fn redo_changes(
    window: &mut Window,
    source: &Source,
    run: &Run,
    list: Keyed,
    most: usize,
) -> usize {
    let (boundary, mut count) = (window.boundary.clone(), 0);
    let reach = reach(run, boundary.as_ref(), most);
    let mut redo = |window: &mut Window, start: &[u8], changed: KeyChangesRef| {
        count += changed.changes().len();
        for change in KeyChanges::from(changed).changes {
            let change = Change { place: [start, &change.place[..]].concat().into(), ..change };
            if run.includes(&(&change.place).into()) {
                window.apply(&source.definition, &change);
            }
        }
    };
    if let Some(key) = run.prefix.get(PREFIX_LEN..) {
        for (changed, end) in list.of_key((source.id, KeyHash::of(source.id, key)), key, reach) {
            end.into_iter().for_each(|end| window.end_at(Blob::copy(end)));
            redo(window, &[], changed);
        }
    } else {
        let hash = |place: Option<&[u8]>| Some(u32::from_be_bytes(*place?.first_chunk()?));
        let hashes = hash(reach.after).unwrap_or(0)..=hash(reach.through).unwrap_or(u32::MAX);
        for mention in list.mentions(&[names_within(source.id, &hashes)]) {
            let ((_, hash), changed) = (mention.name, mention.open());
            redo(window, &[&hash.shard_hash().to_be_bytes(), changed.key].concat(), changed);
        }
    }
    count
}

/// Makes the window show those of `rows` whose places it covers, or ends it after the `most` first. They are in
/// order of key. Returns how many it took.
fn patch<'r>(
    window: &mut Window,
    shape: &Shape,
    run: &Run,
    mut rows: impl DoubleEndedIterator<Item = (&'r Bytes, &'r Option<Bytes>)>,
    most: usize,
    scratch: &mut Scratch,
) -> Answer<usize> {
    let (mut count, mut last) = (0, None);
    while let Some((key, stored)) = if run.descending { rows.next_back() } else { rows.next() } {
        let place = run.place(key);
        if !run.starts_before(&place) {
            continue;
        } else if !run.holds(key, window.boundary.as_ref()) {
            break;
        } else if let Some(last) = last.take_if(|_| count == most) {
            window.end_at(last);
            break;
        }
        let row = stored.as_ref().map(|stored| shape.row(stored, scratch)).transpose()?.flatten();
        window.set(place.clone(), row);
        (count, last) = (count + 1, Some(place));
    }
    Ok(count)
}

fn truncate(window: &mut Window, limit: usize) {
    if window.entries.len() > limit || window.boundary.is_some() {
        window.entries.truncate(limit);
        window.boundary = window.entries.last().map(|entry| entry.place.clone());
    }
}
