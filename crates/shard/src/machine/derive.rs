//! Deriving a source's changes from edits to its inputs.
//!
//! The rule is the same for every source: find the base rows that were edited or whose attachments
//! were, and take each one's entry after the edits less its entry before. A tally is one row, so
//! the cost does not depend on how many rows it counts. A tally's own entries join the edits, where
//! the sources that read it find them, so sources are derived in dependency order.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use tributary_epoch::Roster;
use tributary_schema::{
    Blob, Catalog, ChangeList, ChangeRef, Definition, Input, KeyHash, Source, SourceKind,
};
use tributary_store::{KeyRange, PREFIX_LEN, Result};
use tributary_value::{Meter, Row, Value, key, meter};

use super::allowance::{DERIVING, FAN_OUT_OF_ROW, FILLING_STEPS};
use super::edits::{Edit, Edits, Fetched, Stored};
use super::formula::{Formula, Scratch};
use super::layout::Layout;
use super::net::Net;
use super::run::Key;
use super::status::Stage;

/// Room for what an entry of a few ordinary writes changes.
const USUAL_CHANGES: usize = 10;

/// The error is the key of a base row that is too much by itself.
pub(super) type Filled<T> = std::result::Result<T, Bytes>;

/// Of rows in the store.
type Keys = SmallVec<[Blob; 8]>;

/// A source, with its inputs looked up in the catalog.
pub(super) struct Deriver {
    pub source: Arc<Source>,
    pub base: Relation,
    attachments: Vec<Relation>,
    formula: Formula,
}

/// The changes that sources have derived, and the buffers that they use one after another.
pub(super) struct Derivation {
    pub changes: ChangeList,
    pub net: Net,
    scratch: Scratch,
}

impl Default for Derivation {
    fn default() -> Self {
        Self {
            changes: ChangeList::with_capacity(USUAL_CHANGES),
            net: Net::default(),
            scratch: Scratch::default(),
        }
    }
}

/// A table or tally, as one source reads it.
pub(super) struct Relation {
    space: u32,
    pub range: KeyRange,
    key_length: usize,
}

pub(super) fn inputs(definition: &Definition) -> impl Iterator<Item = Input> {
    let attached = definition.attachments.iter().map(|attachment| attachment.input);
    std::iter::once(definition.base).chain(attached)
}

pub(super) fn tallies(definition: &Definition) -> impl Iterator<Item = tributary_schema::SourceId> {
    inputs(definition).filter_map(|input| match input {
        Input::Tally(source) => Some(source),
        Input::Table { .. } => None,
    })
}

impl Relation {
    /// Also returns, for each column that the source sees, its value in rows too short to have it.
    fn new(input: Input, catalog: &Catalog, layout: &Layout) -> Option<(Self, Row)> {
        let (space, key_length, missing) = match input {
            Input::Table { table, width } => {
                let table = catalog.tables.get(&table)?;
                let missing = table.columns.get(..width)?.iter().map(|it| it.missing.clone());
                (table.id.0, table.key.len(), missing.collect())
            }
            Input::Tally(source) => {
                let tally = &catalog.sources.get(&source)?.definition;
                let width = tally.columns.len() + 1 + tally.tally.as_ref()?.len();
                (source.0, tally.key.len() + tally.order.len(), vec![Value::Null; width])
            }
        };
        Some((Self { space, range: layout.space(space), key_length }, missing))
    }

    /// The key in this relation that has the first `length` values of `other`, a key in another.
    fn matching(&self, other: &[u8], length: usize) -> Key {
        moved(other, key::skip(&other[PREFIX_LEN..], length).unwrap_or_default(), self.space)
    }
}

/// A key without the `rest` at its end, in another space.
fn moved(key: &[u8], rest: &[u8], space: u32) -> Key {
    let mut key = Key::from_slice(&key[..key.len() - rest.len()]);
    key[..size_of::<u32>()].copy_from_slice(&space.to_be_bytes());
    key
}

impl Deriver {
    /// `None` if an input is not in the catalog.
    pub fn new(source: &Arc<Source>, catalog: &Catalog, layout: &Layout) -> Option<Self> {
        let inputs = inputs(&source.definition).map(|input| Relation::new(input, catalog, layout));
        let (mut relations, missing): (Vec<_>, Vec<_>) = inputs.collect::<Option<_>>()?;
        let (base, formula) = (relations.remove(0), Formula::new(&source.definition, missing));
        Some(Self { source: source.clone(), base, attachments: relations, formula })
    }

    pub fn is_index(&self) -> bool {
        self.source.definition.kind == SourceKind::Index
    }

    /// Whether its entries lie with its base rows, and change with them.
    pub fn is_stored_here(&self) -> bool {
        matches!(self.source.definition.kind, SourceKind::Summary | SourceKind::Scattered)
    }

    pub fn inputs(&self) -> impl Iterator<Item = &Relation> {
        std::iter::once(&self.base).chain(&self.attachments)
    }

    /// The keys that a change to the row at `key` is likely to read: the rows of the inputs that
    /// share the start of its key, and its entry, if the source is a tally by that start.
    pub fn related<'a>(&'a self, key: &'a [u8]) -> impl Iterator<Item = Key> + 'a {
        let Definition { key: columns, order, tally, kind, .. } = &self.source.definition;
        let own = (tally.is_some() && *kind == SourceKind::Summary)
            .then_some((self.source.id.0, columns.len() + order.len()));
        let spaces = self.inputs().map(|input| (input.space, input.key_length)).chain(own);
        spaces.filter_map(move |(space, length)| {
            Some(moved(key, key::skip(&key[PREFIX_LEN..], length)?, space))
        })
    }

    /// Brings the source up to date with the edits, as far as `stage` covers them. If that takes
    /// more than is left of the meter or of `fan_out`, it changes nothing and returns `false`.
    pub fn follow(
        &self,
        stage: &Stage,
        layout: &Layout,
        edits: &mut Edits,
        into: &mut Derivation,
        fan_out: &mut usize,
    ) -> Result<bool> {
        let Some(affected) = self.affected(stage, edits, fan_out)? else { return Ok(false) };
        let first = into.changes.len();
        let fits = self.derive(&affected, edits, into)?;
        self.store(&into.changes, first, layout, edits).map(|()| fits)
    }

    /// Adds what the edits do to the entries of some base rows, and says so, unless that is too much for the meter.
    pub fn derive(
        &self,
        affected: &[Blob],
        edits: &mut Edits,
        into: &mut Derivation,
    ) -> Result<bool> {
        let Derivation { changes, net, scratch } = into;
        for key in affected {
            if self.formula.revise(&self.join(key, None, edits)?, scratch, net)?.is_err() {
                net.clear();
                return Ok(false);
            }
        }
        net.drain_into(self.source.id, changes);
        Ok(true)
    }

    /// The keys under which those entries were or are, and those of the `wiped` base rows. Neither places nor
    /// columns are made. Unless it `is_filtered`, rows without an entry count too.
    pub fn keys(
        &self,
        affected: &[Blob],
        wiped: &[Stored],
        is_filtered: bool,
        edits: &mut Edits,
    ) -> Result<Option<Roster>> {
        let (mut scratch, mut hashes) = (Scratch::default(), Vec::new());
        let wiped =
            wiped.iter().map(|(key, row)| (&key[..], Some(Edit { old: Some(row), new: None })));
        for (key, gone) in affected.iter().map(|key| (&key[..], None)).chain(wiped) {
            let found = |key: &[u8]| hashes.push(KeyHash::of(self.source.id, key));
            let rows = self.join(key, gone, edits)?;
            if self.formula.keys(&rows, is_filtered, &mut scratch, found)?.is_err() {
                return Ok(None);
            }
        }
        Ok(Some(Roster::new(hashes)))
    }

    /// Adds the entries of the first of some base rows that the source did not cover, as many as
    /// make one short step, and says how many. One row may take `most` steps, or what an entry may.
    pub fn fill<'a>(
        &self,
        mut rows: impl Iterator<Item = (&'a [u8], &'a [u8])>,
        most: u64,
        layout: &Layout,
        edits: &mut Edits,
    ) -> Result<Filled<(usize, ChangeList)>> {
        let Derivation { mut changes, mut net, mut scratch } = Derivation::default();
        let (mut filled, mut used) = (0, 0);
        while let Some((key, stored)) = rows.next().filter(|_| used < FILLING_STEPS) {
            let rows = self.join(key, Some(Edit { old: None, new: Some(stored) }), edits)?;
            let mut meter = Meter::new(most.min(DERIVING));
            if meter.run(|| self.formula.revise(&rows, &mut scratch, &mut net))?.is_err() {
                return Ok(Err(Bytes::copy_from_slice(key)));
            }
            (filled, used) = (filled + 1, used + meter.used());
        }
        net.drain_into(self.source.id, &mut changes);
        self.store(&changes, 0, layout, edits)?;
        Ok(Ok((filled, changes)))
    }

    /// The keys of the covered base rows whose entries may have changed, in order, unless they are too many.
    pub fn affected(
        &self,
        stage: &Stage,
        edits: &Edits,
        fan_out: &mut usize,
    ) -> Result<Option<Keys>> {
        let mut keys: Keys = edits.changed_in(&self.base.range).map(Blob::copy).collect();
        for relation in &self.attachments {
            let prefix = |key| Blob::copy(&self.base.matching(key, relation.key_length));
            let prefixes = edits.changed_in(&relation.range).map(prefix);
            if relation.key_length == self.base.key_length {
                keys.extend(prefixes);
            } else if !fan(prefixes.collect(), stage, edits, fan_out, &mut keys)? {
                return Ok(None);
            }
        }
        keys.retain(|key| stage.covers(key));
        keys.sort_unstable();
        keys.dedup();
        Ok(Some(keys))
    }

    /// The keys of the base rows that share their shard key with a changed row of these `tables`, unless they
    /// are too many. They include all that are [affected](Self::affected), and no tally is read to find them.
    pub fn neighbours(
        &self,
        tables: impl Iterator<Item = KeyRange>,
        edits: &Edits,
        fan_out: &mut usize,
    ) -> Result<Option<Keys>> {
        let (mut keys, mut prefixes) = (Keys::new(), BTreeSet::new());
        for table in tables {
            let changed = edits.changed_in(&table);
            prefixes.extend(changed.map(|key| Blob::copy(&self.base.matching(key, 1))));
        }
        keys.extend(edits.changed_in(&self.base.range).map(Blob::copy));
        Ok(fan(prefixes.into_iter().collect(), Stage::WHOLE, edits, fan_out, &mut keys)?
            .then_some(keys))
    }

    /// The row of each input for the base row at `key`, which is read unless it is given.
    fn join<'a>(
        &self,
        key: &[u8],
        base: Option<Edit<'a>>,
        edits: &'a mut Edits,
    ) -> Result<SmallVec<[Edit<'a>; 4]>> {
        edits.make_room();
        let mut fetched = SmallVec::<[Fetched; 4]>::new();
        if base.is_none() {
            fetched.push(edits.fetch(key)?);
        }
        for relation in &self.attachments {
            fetched.push(edits.fetch(&relation.matching(key, relation.key_length))?);
        }
        Ok(base.into_iter().chain(fetched.iter().map(|row| edits.versions(*row))).collect())
    }

    fn store(
        &self,
        changes: &ChangeList,
        first: usize,
        layout: &Layout,
        edits: &mut Edits,
    ) -> Result<()> {
        let mut keys = changes.iter_from(first).take_while(|_| self.is_stored_here());
        keys.try_for_each(|it| store(&self.source, it.key, it.changes(), layout, edits))
    }
}

/// Adds the `keys` of the base rows that have these prefixes, and says so, unless they are too many.
fn fan(
    mut prefixes: Keys,
    stage: &Stage,
    edits: &Edits,
    fan_out: &mut usize,
    keys: &mut Keys,
) -> Result<bool> {
    // Each adds to what the later ones may have, so the order decides.
    prefixes.sort_unstable();
    for prefix in prefixes {
        *fan_out += FAN_OUT_OF_ROW;
        let mut fits = true;
        edits.scan_unedited(&KeyRange::prefix(&prefix), |key, row| {
            let is_covered = stage.covers(key);
            fits = !is_covered || *fan_out > 0 && meter::make(key.len() + row.len()).is_ok();
            *fan_out = fan_out.saturating_sub(1);
            keys.push(Blob::copy(key));
            if fits && is_covered { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        if !fits {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Applies one key's changes to the stored entries of a source.
pub(super) fn store<'a>(
    source: &Source,
    key: &[u8],
    changes: impl Iterator<Item = ChangeRef<'a>>,
    layout: &Layout,
    edits: &mut Edits,
) -> Result<()> {
    let bucket = layout.bucket(source, key);
    if !layout.owns(bucket) {
        return Ok(());
    }
    for change in changes {
        let parts = [&bucket.0.to_be_bytes()[..], key, change.place];
        let stored =
            edits.strip().write(|out| parts.iter().for_each(|it| out.extend_from_slice(it)));
        let [current, new] = if source.definition.tally.is_some() {
            let current = edits.get_hot(stored)?;
            let total = source.definition.total(current.map(|row| &edits[row]), change);
            [current, total.map(|total| edits.strip().write(|out| total.write(out)))]
        } else {
            [change.old, change.new].map(|row| row.map(|row| edits.strip().copy(row)))
        };
        edits.set(stored, current, new);
    }
    Ok(())
}
