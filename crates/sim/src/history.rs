//! What clients asked for and were told, matched against what each epoch changed.
//!
//! A write *holds* the rows that it will change, from before it is sent until it is seen or
//! refused, so a change to a row can only be its holder's. Accounts are the exception: many writes
//! add to one at once, and each also adds a power of two of its own to the account's `marks`.
//!
//! Invariant: every change belongs to exactly one write, and all of a write's are in one epoch. So
//! a write that is refused and appears, appears twice, or appears in halves is caught at once.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{AddAssign, Range};

use rustc_hash::FxHasher;
use tributary_epoch::Epoch;
use tributary_value::{Row, Value};

use crate::Verdict;
use crate::tables::{ACCOUNTS, BALANCE, MARKS, TABLES};

/// How many writes to one account may be open.
const MARK_BITS: u32 = 40;

/// A table and a primary key.
pub type Place = (usize, Row);
pub type WriteId = usize;

#[derive(Clone, Debug)]
pub enum Effect {
    Set(Place, Option<Row>),
    Add { account: Place, amount: i64, bit: u32 },
}

#[derive(Clone, Debug)]
pub struct RowChange {
    pub table: usize,
    pub old: Option<Row>,
    pub new: Option<Row>,
}

#[derive(Debug)]
pub struct Read {
    pub machine: usize,
    pub query: usize,
    pub args: Row,
    pub epoch: Epoch,
    pub rows: Vec<Row>,
}

#[derive(Debug)]
struct Write {
    effects: Vec<Effect>,
    seen: Option<Epoch>,
    is_acknowledged: bool,
    /// Its session's epoch, once the session had to include it.
    due: Option<Epoch>,
}

/// How much a run did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub reads: usize,
    /// Reads at epochs that the observer missed.
    pub unchecked: usize,
    pub acknowledged: usize,
    pub refused: usize,
    pub unknown: usize,
    pub faults: usize,
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Counts) {
        self.reads += other.reads;
        self.unchecked += other.unchecked;
        self.acknowledged += other.acknowledged;
        self.refused += other.refused;
        self.unknown += other.unknown;
        self.faults += other.faults;
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Counts { reads, unchecked, acknowledged, refused, unknown, faults } = self;
        write!(f, "{faults} faults, {reads} reads ({unchecked} unchecked), and of the writes ")?;
        write!(f, "{acknowledged} acknowledged, {refused} refused and {unknown} unknown")
    }
}

#[derive(Default)]
pub struct History {
    /// All epochs through this one have been observed.
    pub observed: Epoch,
    /// But for these, at which the rows are not known.
    pub unobserved: Vec<Range<Epoch>>,
    pub changes: Vec<(Epoch, RowChange)>,
    /// Of the last write that any client was told had settled.
    pub acknowledged: Epoch,
    pub reads: Vec<Read>,
    pub counts: Counts,
    /// Each row as of `observed`, and when it last changed.
    rows: BTreeMap<Place, (Option<Row>, Epoch)>,
    writes: Vec<Write>,
    holders: BTreeMap<Place, WriteId>,
    /// A truncation holds its whole table.
    truncations: BTreeMap<usize, WriteId>,
    adders: BTreeMap<(Place, u32), (WriteId, i64)>,
    trace: FxHasher,
}

impl History {
    pub fn row(&self, place: &Place) -> Option<&Row> {
        self.rows.get(place)?.0.as_ref()
    }

    pub fn changed_at(&self, place: &Place) -> Epoch {
        self.rows.get(place).map_or(Epoch(0), |(_, epoch)| *epoch)
    }

    pub fn is_held(&self, place: &Place) -> bool {
        self.holders.contains_key(place) || self.truncations.contains_key(&place.0)
    }

    /// Gives a write all of a table, and returns its rows. None if it has none, or any place is held.
    pub fn hold_table(&mut self, table: usize, id: WriteId) -> Option<Vec<Place>> {
        let rows = self.rows.iter().filter(|(place, (row, _))| place.0 == table && row.is_some());
        let places: Vec<_> = rows.map(|(place, _)| place.clone()).collect();
        if places.is_empty() || self.holders.keys().any(|place| place.0 == table) {
            return None;
        }
        self.truncations.insert(table, id);
        Some(places)
    }

    /// What emptying a table would change.
    pub fn deletions(&self, table: usize) -> impl Iterator<Item = RowChange> {
        let rows =
            self.rows.iter().filter(move |(place, (row, _))| place.0 == table && row.is_some());
        rows.map(move |(_, (row, _))| RowChange { table, old: row.clone(), new: None })
    }

    pub fn free_bit(&self, account: &Place) -> Option<u32> {
        (0..MARK_BITS).find(|bit| !self.adders.contains_key(&(account.clone(), *bit)))
    }

    /// Starts a write that so far changes nothing.
    pub fn open(&mut self) -> WriteId {
        self.writes.push(Write { effects: vec![], seen: None, is_acknowledged: false, due: None });
        self.writes.len() - 1
    }

    pub fn expect(&mut self, id: WriteId, effect: Effect) {
        match effect.clone() {
            Effect::Set(place, _) => assert!(self.holders.insert(place, id).is_none()),
            Effect::Add { account, amount, bit } => {
                assert!(self.adders.insert((account, bit), (id, amount)).is_none());
            }
        }
        self.writes[id].effects.push(effect);
    }

    pub fn acknowledge(&mut self, id: WriteId) {
        self.counts.acknowledged += 1;
        self.writes[id].is_acknowledged = true;
    }

    /// The write must be visible at this epoch.
    pub fn require(&mut self, id: WriteId, epoch: Epoch) {
        self.writes[id].due = Some(epoch);
    }

    /// The client was told that nothing happened.
    pub fn refuse(&mut self, id: WriteId) -> Verdict {
        if self.writes[id].seen.is_some() {
            return Err(format!("a refused write took effect: {}", self.describe(id)));
        }
        self.counts.refused += 1;
        self.release(id);
        Ok(())
    }

    fn release(&mut self, id: WriteId) {
        self.truncations.retain(|_, holder| *holder != id);
        for effect in &self.writes[id].effects {
            match effect {
                Effect::Set(place, _) => _ = self.holders.remove(place),
                Effect::Add { account, bit, .. } => {
                    _ = self.adders.remove(&(account.clone(), *bit));
                }
            }
        }
    }

    /// Takes the next epoch's changes, at most one for each row.
    pub fn observe(&mut self, epoch: Epoch, changes: Vec<RowChange>) -> Verdict {
        let mut shown = BTreeMap::<WriteId, usize>::new();
        for change in changes {
            let row = change.old.as_ref().or(change.new.as_ref()).expect("it changes something");
            let place = (change.table, TABLES[change.table].key(row).to_vec());
            let authors = self.authors(&place, &change).ok_or_else(|| {
                let (table, was) = (TABLES[change.table].name, self.row(&place));
                format!("no write explains {change:?} in {table} at {epoch:?}, after {was:?}")
            })?;
            authors.into_iter().for_each(|id| *shown.entry(id).or_default() += 1);
            self.rows.insert(place, (change.new.clone(), epoch));
            self.changes.push((epoch, change));
        }
        for (id, effects) in shown {
            if effects != self.writes[id].effects.len() {
                return Err(format!("part of a write shows at {epoch:?}: {}", self.describe(id)));
            }
            self.writes[id].seen = Some(epoch);
            self.release(id);
        }
        self.observed = epoch;
        Ok(())
    }

    /// Takes all the rows at a later epoch. Writes in between are given the earliest epoch that
    /// they could have, and reads in between cannot be checked.
    pub fn leap(&mut self, epoch: Epoch, tables: Vec<Vec<Row>>) -> Verdict {
        let mut rows: BTreeMap<Place, _> = self.rows.keys().map(|it| (it.clone(), None)).collect();
        for (table, all) in tables.into_iter().enumerate() {
            let placed = |row: Row| ((table, TABLES[table].key(&row).to_vec()), Some(row));
            rows.extend(all.into_iter().map(placed));
        }
        rows.retain(|place, new| self.row(place) != new.as_ref());
        let change = |(place, new): (&Place, &Option<Row>)| RowChange {
            table: place.0,
            old: self.row(place).cloned(),
            new: new.clone(),
        };
        let first = self.observed.next();
        self.observe(first, rows.iter().map(change).collect())?;
        self.rows.extend(rows.into_iter().map(|(place, row)| (place, (row, epoch))));
        self.unobserved.push(first..epoch);
        self.observed = epoch;
        Ok(())
    }

    /// The open writes that add up to exactly this change.
    fn authors(&self, place: &Place, change: &RowChange) -> Option<BTreeSet<WriteId>> {
        if self.row(place) != change.old.as_ref() {
            return None;
        }
        if let (ACCOUNTS, Some(old), Some(new)) = (change.table, &change.old, &change.new) {
            let rise = |column: usize| Some(new[column].as_int()? - old[column].as_int()?);
            let marks = rise(MARKS)?;
            let bits = (0..i64::BITS).filter(|bit| marks >> bit & 1 == 1);
            let adders: Vec<_> =
                bits.map(|bit| self.adders.get(&(place.clone(), bit))).collect::<Option<_>>()?;
            let total: i64 = adders.iter().map(|(_, amount)| amount).sum();
            return (total == rise(BALANCE)?).then(|| adders.iter().map(|(id, _)| *id).collect());
        }
        let holder = *self.holders.get(place)?;
        let is_it =
            |it: &Effect| matches!(it, Effect::Set(p, new) if p == place && *new == change.new);
        self.writes[holder].effects.iter().any(is_it).then(|| BTreeSet::from([holder]))
    }

    /// For the end of a run, when all that was acknowledged has had time to be observed.
    pub fn check_acknowledged(&self) -> Verdict {
        for (id, write) in self.writes.iter().enumerate().filter(|(_, it)| it.is_acknowledged) {
            let problem = match (write.seen, write.due) {
                (None, _) => "an acknowledged write is lost",
                (Some(seen), Some(due)) if seen > due => "a session did not include its own write",
                _ => continue,
            };
            return Err(format!("{problem}: {}", self.describe(id)));
        }
        Ok(())
    }

    fn describe(&self, id: WriteId) -> String {
        let Write { effects, seen, due, .. } = &self.writes[id];
        format!("write {id}, seen {seen:?}, due {due:?}, {:?}", &effects[..effects.len().min(4)])
    }

    /// Adds to the fingerprint, by which two runs are told apart.
    pub fn note(&mut self, event: impl Hash) {
        event.hash(&mut self.trace);
    }

    pub fn fingerprint(&self) -> u64 {
        self.trace.finish()
    }
}

pub fn account(id: usize) -> Place {
    (ACCOUNTS, vec![Value::Int(id as i64)])
}
