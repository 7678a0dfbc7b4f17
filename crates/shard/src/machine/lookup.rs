//! Reading entries as they were at one moment.
//!
//! A read takes a run of entries from the live store, puts back what later entries overwrote, and
//! then adds the transactions that the moment has committed but whose outcomes lie beyond it. Both
//! corrections are confined to the places that the run covers, so a run is always a true
//! [`Window`]. Usually there is nothing to correct, and finding that out is one atomic load.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;
use tributary_epoch::Position;
use tributary_schema::{Blob, Catalog, Definition, Entry, Input, Placement, Source, Table, Window};
use tributary_store::{Order, PREFIX_LEN, successor};
use tributary_value::{Expr, Row, Scope, SqlResult, key, row};

use super::layout::Bucket;
use super::log::Record;
use super::ops::passes;
use super::reader::{Answer, Shared, nonsense};
use super::undo::Undo;
use crate::{KeyRange, ReadFailure};

/// A run ends after this many stored rows or bytes, however few of them passed the filter.
const RUN_ROWS: usize = 4096;
const RUN_BYTES: usize = 1 << 20;
/// Room for this many is made as soon as a run has two.
const USUAL_ENTRIES: usize = 16;
/// The length of a space, which is all that the keys of a whole table share.
const SPACE_LEN: usize = 4;

/// A stored key, or part of one.
type Key = SmallVec<[u8; 48]>;

/// Where entries come from.
pub(super) enum Shape<'a> {
    Stored(&'a Source),
    Table(Projection<'a>),
    /// A table that the shard has yet to hear of, and so has no rows in.
    Empty,
}

pub(super) struct Projection<'a> {
    definition: &'a Definition,
    table: &'a Table,
}

impl<'a> Shape<'a> {
    pub fn table(definition: &'a Definition, catalog: &'a Catalog) -> Answer<Self> {
        let (Input::Table { table, width }, Placement::Table) =
            (definition.base, definition.placement)
        else {
            return Err(nonsense("a definition is not placed in its table"));
        };
        match catalog.tables.get(&table) {
            Some(table) if table.columns.len() < width => Err(ReadFailure::Behind),
            Some(table) => Ok(Shape::Table(Projection { definition, table })),
            None if table.0 > catalog.last_id => Ok(Shape::Empty),
            None => Err(ReadFailure::Gone),
        }
    }

    /// Whether one key has entries from all of the shard's hashes.
    pub fn is_shard_wide(&self) -> bool {
        match self {
            Shape::Stored(source) => source.definition.placement == Placement::Scattered,
            Shape::Table(it) => it.definition.key.is_empty(),
            Shape::Empty => false,
        }
    }

    /// The entry's row for a stored value, unless it is filtered out.
    fn row(&self, stored: &[u8], scratch: &mut Scratch) -> Answer<Option<Blob>> {
        match self {
            Shape::Table(it) => it.project(stored, scratch).map_err(ReadFailure::Error),
            _ => Ok(Some(scratch.arena.keep(stored))),
        }
    }
}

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

#[derive(Default)]
struct Scratch {
    values: Row,
    encoded: Vec<u8>,
    arena: Arena,
}

/// Lets the long rows of a lookup share a few allocations.
#[derive(Default)]
struct Arena(BytesMut);

impl Arena {
    const CHUNK: usize = 2048;

    fn keep(&mut self, bytes: &[u8]) -> Blob {
        Blob::inline_or(bytes, || {
            if self.0.capacity() < bytes.len() {
                self.0 = BytesMut::with_capacity(bytes.len().max(Self::CHUNK));
            }
            self.0.extend_from_slice(bytes);
            self.0.split().freeze()
        })
    }
}

impl Projection<'_> {
    fn project(&self, stored: &[u8], scratch: &mut Scratch) -> SqlResult<Option<Blob>> {
        let Scratch { values, encoded, arena } = scratch;
        values.clear();
        if self.definition.filter.is_some()
            && !passes(self.definition.filter.as_ref(), self.decoded(stored, values)?)?
        {
            return Ok(None);
        }
        encoded.clear();
        encoded.reserve(stored.len());
        for expr in &self.definition.columns {
            // A bare column is copied without being decoded.
            if let Expr::Column(column) = expr
                && let Some(field) = row::fields(stored).nth(*column)
            {
                encoded.extend_from_slice(field?.encoded());
            } else {
                row::write(encoded, &expr.eval(self.decoded(stored, values)?, &Scope::default())?);
            }
        }
        Ok(Some(arena.keep(encoded)))
    }

    fn decoded<'r>(&self, stored: &[u8], values: &'r mut Row) -> SqlResult<&'r Row> {
        if values.is_empty() {
            row::decode_into(stored, values)?;
            let added = self.table.columns.iter().skip(values.len());
            values.extend(added.map(|column| column.missing.clone()));
        }
        Ok(values)
    }

    fn is_descending(&self) -> bool {
        self.definition.order.first().is_some_and(|sort| sort.direction.descending)
    }
}

/// The stored keys under one prefix, seen as places.
struct Run<'a> {
    prefix: Key,
    /// Whether `prefix` is a whole key, whose place is empty.
    single: bool,
    /// Whether a place is the complement of what follows the prefix.
    descending: bool,
    after: Option<Blob>,
    through: Option<&'a Blob>,
}

impl Run<'_> {
    fn place(&self, key: &[u8]) -> Blob {
        let rest = &key[self.prefix.len()..];
        if self.descending { Blob::copy(&complement(rest)) } else { Blob::copy(rest) }
    }

    fn starts_before(&self, place: &Blob) -> bool {
        self.after.as_ref().is_none_or(|after| after < place)
    }

    fn reaches(&self, place: &Blob) -> bool {
        self.through.is_none_or(|through| place <= through)
    }

    fn includes(&self, place: &Blob) -> bool {
        self.starts_before(place) && self.reaches(place)
    }

    /// Whether a stored key is in the run, and no further than `boundary`. It does not allocate,
    /// since it is asked of many keys while apply waits.
    fn holds(&self, key: &[u8], boundary: Option<&Blob>) -> bool {
        let flip = if self.descending { 0xff } else { 0 };
        let place = key[self.prefix.len()..].iter().map(|byte| byte ^ flip);
        let passes = |bound: &Blob| place.clone().gt(bound.iter().copied());
        self.after.as_ref().is_none_or(passes) && !boundary.or(self.through).is_some_and(passes)
    }

    /// Stored keys that take in at least the run's places. A caller's bounds are any bytes, and
    /// complementing does not reverse the order of two strings if one is a prefix of the other.
    fn keys(&self) -> (Key, Key) {
        let joined = |parts: [&[u8]; 2]| {
            let mut key = self.prefix.clone();
            parts.into_iter().for_each(|part| key.extend_from_slice(part));
            key
        };
        let past = |key: &Key| match key.split_last() {
            Some((last @ ..=0xfe, rest)) => rest.iter().copied().chain([last + 1]).collect(),
            _ => successor(key).into(),
        };
        let after = self.after.as_deref().unwrap_or_default();
        if self.descending {
            return (self.prefix.clone(), past(&joined([&complement(after), &[]])));
        }
        let end = self.through.map(|through| joined([through, &[0]]));
        (joined([after, &[]]), end.unwrap_or_else(|| past(&self.prefix)))
    }
}

fn complement(bytes: &[u8]) -> Key {
    let mut flipped = Key::from_slice(bytes);
    key::complement(&mut flipped);
    flipped
}

/// A replica as it was at one position, plus some committed prepares.
pub(super) struct View<'a> {
    shared: &'a Shared,
    undo: &'a Undo,
    position: Position,
    committed: Vec<Arc<Record>>,
}

impl<'a> View<'a> {
    pub fn new(
        shared: &'a Shared,
        undo: &'a Undo,
        position: Position,
        committed: Vec<Arc<Record>>,
    ) -> Self {
        Self { shared, undo, position, committed }
    }

    /// Fills in the windows at `slots`, which must be empty. After an error they are of no use.
    pub fn fill_in(
        &self,
        shape: &Shape,
        Sheet { ranges, most, windows, scratch }: &mut Sheet,
        mut slots: impl Iterator<Item = usize>,
    ) -> Answer<()> {
        slots.try_for_each(|slot| {
            let limit = ranges[slot].limit.min(*most);
            self.window(shape, &ranges[slot], limit, &mut windows[slot], scratch)
        })
    }

    fn window(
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
        let (bucket, definition, descending) = match shape {
            Shape::Empty => return Ok(()),
            Shape::Stored(source) => {
                (self.shared.layout.bucket(source, &range.key), &source.definition, false)
            }
            Shape::Table(it) if it.definition.key.is_empty() => {
                *window = self.whole_table(shape, it.is_descending(), range, limit)?;
                return Ok(());
            }
            Shape::Table(it) => {
                let bucket = Bucket::new(it.table.id.0, key::shard_hash_encoded(&range.key));
                (bucket, it.definition, it.is_descending())
            }
        };
        if !self.shared.layout.owns(bucket) {
            // The caller has yet to hear of a split.
            return Err(ReadFailure::TooOld);
        }
        let single = match shape {
            Shape::Table(it) => definition.key.len() >= it.table.key.len(),
            _ => definition.order.is_empty(),
        };
        let (after, through) = (range.after.clone(), range.through.as_ref());
        let mut prefix = Key::from_slice(&bucket.0.to_be_bytes());
        prefix.extend_from_slice(&range.key);
        let mut run = Run { prefix, single, descending, after, through };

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
    fn read(
        &self,
        shape: &Shape,
        run: &Run,
        limit: usize,
        window: &mut Window,
        scratch: &mut Scratch,
    ) -> Answer<()> {
        match run.single {
            true => self.get(shape, run, window, scratch)?,
            false => self.scan(shape, run, limit, window, scratch)?,
        }
        let covered = |key: &[u8]| run.holds(key, window.boundary.as_ref());
        if let Some(images) = self.undo.images(&run.prefix, self.position, covered)? {
            for (key, stored) in images {
                patch(window, shape, run, &key, stored.as_ref(), scratch)?;
            }
        }
        self.redo(window, shape, run, scratch)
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
        scratch: &mut Scratch,
    ) -> Answer<()> {
        for prepared in self.committed.iter().flat_map(|record| &record.prepared) {
            if let Shape::Stored(source) = shape {
                let key = &run.prefix[PREFIX_LEN..];
                let keys = prepared.changes.iter();
                let keys = keys.filter(|it| it.source == source.id && it.key == key);
                let changes =
                    keys.flat_map(|it| &it.changes).filter(|it| run.includes(&(&it.place).into()));
                changes.for_each(|change| window.apply(&source.definition, change));
                continue;
            }
            let start = prepared.rows.partition_point(|(key, _)| key[..] < run.prefix[..]);
            let rows = prepared.rows[start..].iter();
            for (key, stored) in rows.take_while(|(key, _)| key.starts_with(&run.prefix)) {
                patch(window, shape, run, key, stored.as_ref(), scratch)?;
            }
        }
        Ok(())
    }
}

/// Makes the window show `stored` under `key`, if it covers that place.
fn patch(
    window: &mut Window,
    shape: &Shape,
    run: &Run,
    key: &[u8],
    stored: Option<&Bytes>,
    scratch: &mut Scratch,
) -> Answer<()> {
    if run.holds(key, window.boundary.as_ref()) {
        let row = stored.map(|stored| shape.row(stored, scratch)).transpose()?.flatten();
        window.set(run.place(key), row);
    }
    Ok(())
}

fn truncate(window: &mut Window, limit: usize) {
    if window.entries.len() > limit || window.boundary.is_some() {
        window.entries.truncate(limit);
        window.boundary = window.entries.last().map(|entry| entry.place.clone());
    }
}
