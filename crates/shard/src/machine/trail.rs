//! The *trail*: what each entry did to the rows of tables, kept for readers outside the cluster.
//!
//! A shard leaves one only while it has a [`Bookmark`]. Each says how far its reader has got, and how many bytes may
//! pile up after that. One that is further behind is dropped, so a reader that has died holds up nobody.
//!
//! A transaction's rows are written when it prepares, since an epoch may show them long before its outcome is logged.
//!
//! Invariant: the trail is whole after every bookmark, and every replica has the same bytes under the same keys.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use tributary_epoch::{Moment, Position};
use tributary_schema::{Catalog, TableId};
use tributary_store::{self as store, Batch, KeyRange, Order, Result};

use super::apply::Applier;
use super::edits::Edit;
use super::layout::{Layout, Private, corrupt, encode, space_of};
use super::reader::{Answer, Reader};
use crate::{Keep, ReadFailure};

/// More readers are not taken on.
const MOST_BOOKMARKS: usize = 8;
/// A large write is stored in pieces of about this size,
const PIECE_BYTES: usize = 64 << 10;
/// and a reader is sent about this much at once.
const PAGE_BYTES: usize = 512 << 10;

/// Stored as it is, so a change here is a change of format.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Trail {
    bookmarks: BTreeMap<u64, Bookmark>,
    /// The size of all pieces so far, trimmed or not. As it is stored, it lacks those since a bookmark last changed.
    end: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Bookmark {
    after: Position,
    /// The size of all pieces through there.
    offset: u64,
    most_bytes: u64,
}

/// Where a piece is: its entry, and the size of all pieces before it.
pub type Spot = (Position, u64);

/// A part of what one entry did. It is stored as a tag and then the rest, and may only gain tags.
#[derive(Clone, Debug, PartialEq)]
pub enum Piece {
    Written(RowChanges),
    /// They count only if the entry's transaction commits.
    Prepared(RowChanges),
    /// Of the prepare at that position.
    Committed(Position),
    Aborted(Position),
}

const WRITTEN: u8 = 0;
const PREPARED: u8 = 1;
const COMMITTED: u8 = 2;
const ABORTED: u8 = 3;

/// Each is stored as its table, a byte that says which rows it has, and those with their lengths.
#[derive(Clone, Debug, PartialEq)]
pub struct RowChanges(Bytes);

/// Rows are as the store has them. With neither, the table has lost all its rows on this shard.
pub struct RowChange {
    pub table: TableId,
    pub old: Option<Bytes>,
    pub new: Option<Bytes>,
}

/// A run of the trail.
#[derive(Serialize, Deserialize)]
pub struct TrailPage {
    pub pieces: Vec<(Position, Bytes)>,
    /// Where the next begins. Nothing before that is missing.
    pub next: Spot,
}

impl Piece {
    pub fn decode(mut stored: Bytes) -> Option<Piece> {
        Some(match stored.try_get_u8().ok()? {
            WRITTEN => Piece::Written(RowChanges(stored)),
            PREPARED => Piece::Prepared(RowChanges(stored)),
            COMMITTED => Piece::Committed(Position(stored.try_get_u64().ok()?)),
            ABORTED => Piece::Aborted(Position(stored.try_get_u64().ok()?)),
            _ => return None,
        })
    }
}

impl RowChanges {
    fn take(&mut self) -> Option<RowChange> {
        let (table, has) = (TableId(self.0.try_get_u32().ok()?), self.0.try_get_u8().ok()?);
        let mut row = |bit: u8| {
            if has & bit == 0 {
                return Some(None);
            }
            let length = self.0.try_get_u32().ok()? as usize;
            (length <= self.0.len()).then(|| Some(self.0.split_to(length)))
        };
        Some(RowChange { table, old: row(1)?, new: row(2)? })
    }
}

impl Iterator for RowChanges {
    type Item = Result<RowChange>;

    fn next(&mut self) -> Option<Result<RowChange>> {
        let damaged = || corrupt("a piece of the trail is cut short");
        (!self.0.is_empty()).then(|| self.take().ok_or_else(damaged))
    }
}

/// The pieces for some edits, of which only those of tables count.
pub(super) fn pieces<'a>(
    is_prepared: bool,
    wiped: impl IntoIterator<Item = TableId>,
    edits: impl Iterator<Item = (&'a [u8], Edit<'a>)>,
    catalog: &Catalog,
) -> Vec<Bytes> {
    let is_row = |key: &[u8]| catalog.tables.contains_key(&TableId(space_of(key)));
    let mut rows = Vec::from_iter(edits.filter(|(key, _)| is_row(key)));
    rows.sort_unstable_by_key(|(key, _)| *key);
    let wipes = wiped.into_iter().map(|table| (table.0, Edit { old: None, new: None }));
    let mut pieces = Vec::<Vec<u8>>::new();
    for (table, edit) in wipes.chain(rows.into_iter().map(|(key, edit)| (space_of(key), edit))) {
        if pieces.last().is_none_or(|it| it.len() >= PIECE_BYTES) {
            pieces.push(vec![if is_prepared { PREPARED } else { WRITTEN }]);
        }
        let piece = pieces.last_mut().expect("one was just added");
        piece.put_u32(table);
        piece.put_u8(u8::from(edit.old.is_some()) | u8::from(edit.new.is_some()) << 1);
        for row in [edit.old, edit.new].into_iter().flatten() {
            piece.put_u32(row.len().try_into().expect("a row came in one message"));
            piece.put_slice(row);
        }
    }
    pieces.into_iter().map(Bytes::from).collect()
}

fn spot_of(key: &[u8]) -> Spot {
    let mut end = &key[key.len() - 2 * size_of::<u64>()..];
    (Position(end.get_u64()), end.get_u64())
}

/// The keys of the pieces from `first` on, through the entry at `last`.
fn range(layout: &Layout, first: Spot, last: Position) -> KeyRange {
    let key = |(position, offset): Spot| layout.private(Private::Piece(position, offset)).to_vec();
    KeyRange::new(key(first), key((last, u64::MAX)))
}

fn just_after(position: Position) -> Spot {
    (Position(position.0 + 1), 0)
}

impl Trail {
    pub fn load(store: &dyn store::Reader, layout: &Layout) -> Result<Trail> {
        let mut trail: Trail = layout.load(store, Private::Trail)?.unwrap_or_default();
        if let Some(floor) = trail.floor() {
            let all = range(layout, just_after(floor), Position(u64::MAX));
            store.scan(&all.start, &all.end, Order::Reverse, &mut |key, piece| {
                trail.end = spot_of(key).1 + piece.len() as u64;
                ControlFlow::Break(())
            })?;
        }
        Ok(trail)
    }

    pub fn is_kept(&self) -> bool {
        !self.bookmarks.is_empty()
    }

    /// No piece is left through here.
    fn floor(&self) -> Option<Position> {
        self.bookmarks.values().map(|it| it.after).min()
    }

    /// A shard that splits off at `birth` has the same readers, and leaves what came before to its parent.
    pub fn bequeath(&self, child: &Layout, birth: Position, batch: &mut Batch) {
        let anew = |(id, it): (&u64, &Bookmark)| (*id, Bookmark { after: birth, offset: 0, ..*it });
        let trail = Trail { bookmarks: self.bookmarks.iter().map(anew).collect(), end: 0 };
        if trail.is_kept() {
            batch.put(child.private(Private::Trail), encode(&trail));
        }
    }
}

impl Applier<'_> {
    pub(super) fn extend_trail(&mut self, pieces: Vec<Bytes>) {
        if pieces.is_empty() {
            return;
        }
        let end = self.state.trail.end + pieces.iter().map(|it| it.len() as u64).sum::<u64>();
        let is_near = |it: &Bookmark| end - it.offset <= it.most_bytes;
        if !self.state.trail.bookmarks.values().all(is_near) {
            self.change_bookmarks(|all| all.retain(|_, it| is_near(it)));
        }
        let trail = &mut self.state.trail;
        for piece in pieces.into_iter().filter(|_| !trail.bookmarks.is_empty()) {
            let key = self.shared.layout.private(Private::Piece(self.position, trail.end));
            trail.end += piece.len() as u64;
            self.batch.put(key, piece);
        }
    }

    pub(super) fn trail_outcome(&mut self, prepare: Position, is_committed: bool) {
        if self.state.status.is_trailed {
            let tag = if is_committed { COMMITTED } else { ABORTED };
            self.extend_trail(vec![[&[tag][..], &prepare.0.to_be_bytes()].concat().into()]);
        }
    }

    pub(super) fn keep_trail(&mut self, reader: u64, keep: Keep) -> Result<()> {
        let Trail { bookmarks, end } = &self.state.trail;
        let (known, end) = (bookmarks.get(&reader).copied(), *end);
        let bookmark = match (keep, known) {
            (Keep::FromNow { most_bytes }, None) if bookmarks.len() < MOST_BOOKMARKS => {
                // No later entry has changed a row, and an idle shard's place in the cut goes no further.
                Some(Bookmark { after: self.state.status.visible, offset: end, most_bytes })
            }
            (Keep::After { position, most_bytes }, Some(known)) => {
                let after = position.clamp(known.after, self.position);
                let (rest, mut offset) =
                    (range(&self.shared.layout, just_after(after), Position(u64::MAX)), end);
                let below = self.batch.over(&*self.shared.store);
                store::Reader::scan(
                    &below,
                    &rest.start,
                    &rest.end,
                    Order::Forward,
                    &mut |key, _| {
                        offset = spot_of(key).1;
                        ControlFlow::Break(())
                    },
                )?;
                Some(Bookmark { after, offset, most_bytes })
            }
            (Keep::Nothing, Some(_)) => None,
            _ => return Ok(()),
        };
        self.change_bookmarks(|all| match bookmark {
            Some(bookmark) => drop(all.insert(reader, bookmark)),
            None => drop(all.remove(&reader)),
        });
        Ok(())
    }

    /// Deletes what no bookmark needs any more.
    fn change_bookmarks(&mut self, change: impl FnOnce(&mut BTreeMap<u64, Bookmark>)) {
        let (trail, layout) = (&mut self.state.trail, &self.shared.layout);
        let before = trail.floor();
        change(&mut trail.bookmarks);
        let now = trail.floor().unwrap_or(self.position);
        if let Some(before) = before.filter(|before| *before < now) {
            self.batch.delete_range(range(layout, just_after(before), now));
        }
        self.batch.put(layout.private(Private::Trail), encode(trail));
        self.state.status.is_trailed = trail.is_kept();
    }
}

impl Reader {
    /// After which entry the trail is kept for `reader`, if it is.
    pub(crate) fn bookmark(&self, reader: u64) -> Result<Option<Position>> {
        self.bookmark_in(&*self.0.store, reader)
    }

    fn bookmark_in(&self, store: &dyn store::Reader, reader: u64) -> Result<Option<Position>> {
        let trail: Option<Trail> = self.0.layout.load(store, Private::Trail)?;
        Ok(trail.and_then(|it| Some(it.bookmarks.get(&reader)?.after)))
    }

    /// The trail `from` there up to `moment`, for a `reader` that relies on all after `since`.
    /// `TooOld` if some of that is no longer kept, or has been lost. It may block.
    pub(crate) fn trail(
        &self,
        (reader, since): (u64, Position),
        from: Spot,
        moment: &Moment,
    ) -> Answer<TrailPage> {
        self.serve(moment.position.max(since), |status| {
            self.check_sound(moment, status)?;
            // The bookmark and the pieces are read together, since one entry may take both away.
            let store = self.0.store.snapshot();
            let is_kept = self.bookmark_in(&*store, reader)?.is_some_and(|it| it < from.0);
            if !is_kept || status.lost_through > since {
                return Err(ReadFailure::TooOld);
            }
            // What comes later may yet be lost with the disks, and be replaced by other entries.
            let last = moment.position.max(from.0);
            let mut page =
                TrailPage { pieces: Vec::new(), next: just_after(moment.position).max(from) };
            let (keys, mut bytes) = (range(&self.0.layout, from, last), 0);
            store.scan(&keys.start, &keys.end, Order::Forward, &mut |key, piece| {
                let spot = spot_of(key);
                if spot.0 > moment.position {
                    return ControlFlow::Break(());
                } else if bytes >= PAGE_BYTES {
                    page.next = spot;
                    return ControlFlow::Break(());
                }
                bytes += key.len() + piece.len();
                page.pieces.push((spot.0, Bytes::copy_from_slice(piece)));
                ControlFlow::Continue(())
            })?;
            Ok(page)
        })
    }
}
