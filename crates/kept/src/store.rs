//! The results that a node keeps, and the commits that end them. It does no I/O.
//!
//! A commit is heard of as soon as it is in PostgreSQL's log, which may be before or after a fill that
//! does not show it. So recent commits are remembered, and a new result is tested against them.
//!
//! Invariant: no commit that has been heard of has a sign of a result here, unless that result's
//! snapshot shows the commit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use tributary_follow::{Bulletin, Floor, Imprint, Sign};
use tributary_upstream::Snapshot;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Shape;

/// What a result takes beyond its reply, its key and its signs.
const ENTRY_BYTES: usize = 512;
/// What a sign takes, in its result and in the index.
const SIGN_BYTES: usize = 48;
/// Recent commits get this share of the room. A fill that outlasts them is not kept.
const RECENT_SHARE: usize = 32;
/// More would only make each new result's test slower.
const MAX_RECENT_BYTES: usize = 4 << 20;

/// PostgreSQL's reply to one query.
#[derive(Default)]
pub struct Kept {
    /// Its `RowDescription`, after a `ParameterDescription` if the statement was only described.
    pub description: Bytes,
    /// Its `DataRow`s.
    pub rows: Bytes,
    pub count: u64,
    /// It may show anything that is under this. Only once all that has been heard of is it known to be
    /// the answer in its earlier snapshot too.
    pub floor: Floor,
    /// As in its [findings](crate::Findings).
    pub lasts: Option<Range<i64>>,
    /// How long PostgreSQL takes to give it.
    pub saves: Duration,
    /// To be credited with that.
    pub shape: Weak<Shape>,
}

/// What a result is kept under.
#[derive(Clone)]
pub struct Key {
    /// From [`hash_of_question`].
    pub asked: u64,
    /// Its shape's number.
    pub shape: u64,
    /// All that tells it from any other of that shape: its values and its settings.
    pub exact: Vec<u8>,
}

/// Of the ends of a `Parse` and a `Bind`.
pub fn hash_of_question(definition: &[u8], binding: &[u8]) -> u64 {
    xxh3_64_with_seed(binding, xxh3_64(definition))
}

/// Of two keys with one slot, only the later has a result.
type Slot = (u64, u64);

impl Key {
    fn slot(&self) -> Slot {
        (self.asked, xxh3_64_with_seed(&self.exact, self.shape))
    }
}

/// Taken before a fill is sent. PostgreSQL already showed this many commits of that follower's.
#[derive(Clone, Copy)]
pub struct Ticket {
    term: u64,
    shown: u64,
}

/// What a result rests on.
pub struct Grounds {
    /// From before its fill.
    pub snapshot: Snapshot,
    /// Sorted.
    pub signs: Vec<Sign>,
}

fn lacks(snapshot: &Snapshot, commit: &Imprint) -> bool {
    !snapshot.shows(commit.xid)
}

struct Entry {
    shape: u64,
    exact: Box<[u8]>,
    kept: Arc<Kept>,
    signs: Box<[Sign]>,
    /// Since eviction last passed it.
    is_read: AtomicBool,
}

impl Entry {
    fn bytes(&self) -> usize {
        let reply = self.kept.description.len() + self.kept.rows.len();
        ENTRY_BYTES + self.exact.len() + reply + SIGN_BYTES * self.signs.len()
    }
}

#[derive(Default)]
pub struct Store {
    room: usize,
    entries: BTreeMap<Slot, Entry>,
    by_sign: BTreeSet<(Sign, Slot)>,
    entry_bytes: usize,
    /// At least those that have a result.
    shapes: BTreeSet<u64>,
    /// Where eviction goes on from.
    hand: Slot,
    recent: Recent,
}

/// The last commits that were heard of.
#[derive(Default)]
struct Recent {
    term: u64,
    shown: u64,
    /// How many came before them.
    first: u64,
    imprints: VecDeque<Arc<Imprint>>,
    bytes: usize,
}

impl Store {
    pub fn new(room: usize) -> Store {
        Store { room, ..Store::default() }
    }

    pub fn bytes(&self) -> usize {
        self.entry_bytes + self.recent.bytes
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Of the follower that it has last heard from.
    pub fn term(&self) -> u64 {
        self.recent.term
    }

    pub fn ticket(&self) -> Ticket {
        Ticket { term: self.recent.term, shown: self.recent.shown }
    }

    /// Whether any session has a result for what hashes to this.
    pub fn has(&self, asked: u64) -> bool {
        self.any(asked).is_some()
    }

    /// One of those, which is not to be served.
    pub fn any(&self, asked: u64) -> Option<&Kept> {
        Some(&self.entries.range((asked, 0)..=(asked, u64::MAX)).next()?.1.kept)
    }

    pub fn get(&self, key: &Key) -> Option<&Arc<Kept>> {
        let entry = self
            .entries
            .get(&key.slot())
            .filter(|it| it.shape == key.shape && *it.exact == *key.exact)?;
        entry.is_read.store(true, Relaxed);
        Some(&entry.kept)
    }

    /// Whether a fill has missed no commit that has been heard of.
    pub fn is_untouched(&self, ticket: Ticket, Grounds { snapshot, signs }: &Grounds) -> bool {
        let Recent { term, first, imprints, .. } = &self.recent;
        let touches = |it: &Arc<Imprint>| {
            lacks(snapshot, it) && it.signs.iter().any(|it| signs.binary_search(it).is_ok())
        };
        let older = ticket.shown.checked_sub(*first).filter(|_| ticket.term == *term);
        older.is_some_and(|older| !imprints.iter().skip(older as usize).any(touches))
    }

    /// For a fill that is untouched.
    pub fn insert(&mut self, key: Key, kept: Arc<Kept>, Grounds { signs, .. }: Grounds) {
        let slot = key.slot();
        self.remove(slot);
        self.by_sign.extend(signs.iter().map(|sign| (*sign, slot)));
        let (exact, signs) = (key.exact.into(), signs.into());
        let entry = Entry { shape: key.shape, exact, kept, signs, is_read: false.into() };
        self.entry_bytes += entry.bytes();
        self.entries.insert(slot, entry);
        self.shapes.insert(key.shape);
        self.make_room();
    }

    /// Returns how many results it ends.
    pub fn hear(&mut self, Bulletin { term, shown, first, imprints }: Bulletin) -> usize {
        let (before, recent) = (self.len(), &self.recent);
        if (term, first) != (recent.term, recent.first + recent.imprints.len() as u64) {
            *self = Store {
                recent: Recent { term, first, ..Recent::default() },
                ..Store::new(self.room)
            };
        }
        self.recent.shown = shown;
        for imprint in imprints {
            for sign in &imprint.signs {
                let signed = self.by_sign.range((*sign, (0, 0))..=(*sign, (u64::MAX, u64::MAX)));
                // Its snapshot is not asked, since ids may have wrapped around since then.
                let ended = Vec::from_iter(signed.map(|it| it.1));
                ended.into_iter().for_each(|slot| self.remove(slot));
            }
            self.recent.bytes += imprint.bytes();
            self.recent.imprints.push_back(imprint);
        }
        while self.recent.bytes > self.room_for_recent()
            && let Some(oldest) = self.recent.imprints.pop_front()
        {
            self.recent.bytes -= oldest.bytes();
            self.recent.first += 1;
        }
        before - self.len()
    }

    /// Frees the results of all other shapes, which nobody could ask for again.
    pub fn keep_only(&mut self, shapes: &BTreeSet<u64>) {
        if !self.shapes.is_subset(shapes) {
            let orphans = self.entries.iter().filter(|it| !shapes.contains(&it.1.shape));
            Vec::from_iter(orphans.map(|it| *it.0)).into_iter().for_each(|slot| self.remove(slot));
            self.shapes.retain(|it| shapes.contains(it));
        }
    }

    fn room_for_recent(&self) -> usize {
        (self.room / RECENT_SHARE).min(MAX_RECENT_BYTES)
    }

    fn remove(&mut self, slot: Slot) {
        let Some(entry) = self.entries.remove(&slot) else { return };
        self.entry_bytes -= entry.bytes();
        entry.signs.iter().for_each(|sign| _ = self.by_sign.remove(&(*sign, slot)));
    }

    /// Goes round the results, and evicts those that were not read since it last came by.
    fn make_room(&mut self) {
        while self.entry_bytes > self.room - self.room_for_recent() {
            let mut onwards = self.entries.range(self.hand..).filter(|it| *it.0 != self.hand);
            let next = onwards.next().or(self.entries.first_key_value());
            let (slot, entry) = next.expect("only results take this room");
            self.hand = *slot;
            if !entry.is_read.swap(false, Relaxed) {
                self.remove(self.hand);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM: usize = 64 << 10;

    fn key(number: u64) -> Key {
        Key { asked: number, shape: 0, exact: number.to_be_bytes().into() }
    }

    fn sign(table: u32) -> Vec<Sign> {
        vec![Sign::ANY_ROW.within(table)]
    }

    /// Of the commit that has `first` before it.
    fn bulletin(first: u64, xid: u32, table: u32) -> Bulletin {
        let imprints = vec![Arc::new(Imprint { xid, signs: sign(table) })];
        Bulletin { term: 1, shown: first, first, imprints }
    }

    fn grounds(table: u32) -> Grounds {
        Grounds { snapshot: "5:9:5".parse().unwrap(), signs: sign(table) }
    }

    #[test]
    fn a_commit_that_a_fill_lacks_ends_it_whenever_it_is_heard_of() {
        let mut store = Store::new(ROOM);
        store.hear(bulletin(0, 5, 1));
        let ticket = store.ticket();
        store.hear(bulletin(1, 6, 2));
        store.hear(bulletin(2, 9, 3));
        let untouched = [1, 2, 3].map(|table| store.is_untouched(ticket, &grounds(table)));
        assert_eq!(untouched, [false, true, false]);
        store.insert(key(0), Arc::default(), grounds(2));
        assert_eq!(store.hear(bulletin(3, 11, 1)), 0);
        assert_eq!(store.hear(bulletin(4, 10, 2)), 1);
        assert!(store.by_sign.is_empty() && store.entry_bytes == 0);
    }

    #[test]
    fn a_commit_ends_a_result_however_many_transactions_later_it_comes() {
        let mut store = Store::new(ROOM);
        store.hear(bulletin(0, 5, 1));
        store.insert(key(0), Arc::default(), grounds(2));
        assert_eq!(store.hear(bulletin(1, 3 << 30, 2)), 1);
    }

    #[test]
    fn nothing_outlives_a_commit_that_was_missed_or_forgotten() {
        let others = [vec![bulletin(2, 1, 1)], vec![Bulletin { term: 3, ..bulletin(1, 1, 1) }]];
        for bulletins in others.into_iter().chain([(1..999).map(|it| bulletin(it, 1, 1)).collect()])
        {
            let (mut store, is_gap) = (Store::new(ROOM), bulletins.len() == 1);
            store.hear(bulletin(0, 1, 1));
            store.insert(key(0), Arc::default(), grounds(2));
            let ticket = store.ticket();
            bulletins.into_iter().for_each(|it| _ = store.hear(it));
            assert!(!store.is_untouched(ticket, &grounds(2)));
            assert_eq!(store.has(0), !is_gap);
        }
    }

    #[test]
    fn it_stays_in_its_room_and_keeps_what_is_read() {
        let mut store = Store::new(ROOM);
        for number in 0..2000_u64 {
            store.insert(key(number.reverse_bits()), Arc::default(), grounds(1));
            assert!(store.get(&key(0)).is_some() && store.bytes() <= ROOM);
        }
        assert_eq!(store.by_sign.len(), store.len());
    }
}
