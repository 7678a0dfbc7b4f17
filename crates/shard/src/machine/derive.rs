//! Deriving a source's changes from edits to its inputs.
//!
//! The rule is the same for every source: find the base rows that were edited or whose attachments
//! were, and take each one's entry after the edits less its entry before. A tally is one row, so
//! the cost does not depend on how many rows it counts. A tally's own entries join the edits, where
//! the sources that read it find them, so sources are derived in dependency order.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use tributary_epoch::Roster;
use tributary_schema::{Amount, Catalog, Change, Definition, Input, KeyHash, Source, SourceKind};
use tributary_store::{KeyRange, PREFIX_LEN, Result};
use tributary_value::{Direction, Expr, Meter, Row, Scope, SqlResult, Value, key, meter, row};

use super::allowance::{DERIVING, FAN_OUT_OF_ROW, FILLING_STEPS, ROW};
use super::edits::{Edit, Edits, Stored};
use super::layout::{BucketId, Layout, corrupt};
use super::ops::passes;
use super::status::Stage;
use crate::KeyChanges;

/// Room for an extended row, so that few have to grow.
const USUAL_WIDTH: usize = 16;

/// Most of an input's bytes are stepped over, which is this many times quicker than copying them.
const READ_DISCOUNT: usize = 8;

/// What naming a row's key costs apart from its bytes, as so many more bytes.
const LISTED_ROW: usize = ROW / 4;

/// The error is the key of a base row that is too much by itself.
pub(super) type Filled<T> = std::result::Result<T, Bytes>;

/// A source, with its inputs looked up in the catalog.
pub(super) struct Deriver {
    pub source: Arc<Source>,
    pub base: Relation,
    attachments: Vec<Relation>,
}

/// A table or tally, as one source reads it.
pub(super) struct Relation {
    space: u32,
    pub range: KeyRange,
    key_length: usize,
    /// One for each column that the source sees: its value in rows too short to have it.
    missing: Vec<Value>,
    /// Which of those columns the source's expressions read.
    wanted: Vec<bool>,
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
    fn new(input: Input, catalog: &Catalog, layout: &Layout) -> Option<Self> {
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
        Some(Self { space, range: layout.space(space), key_length, missing, wanted: Vec::new() })
    }

    /// Appends the stored row's columns, or nulls if there is none.
    fn extend(&self, stored: Option<&Bytes>, out: &mut Row) -> Result<()> {
        let (start, width) = (out.len(), self.missing.len());
        if let Some(stored) = stored {
            let wanted = |column| self.wanted.get(column) == Some(&true);
            row::decode_selected(stored, wanted, out).map_err(corrupt)?;
            out.extend(self.missing.iter().skip(out.len() - start).cloned());
        }
        out.resize(start + width, Value::Null);
        Ok(())
    }

    /// The key in this relation that has the first `length` values of `other`, a key in another.
    fn matching(&self, other: &[u8], length: usize) -> Vec<u8> {
        let values = &other[PREFIX_LEN..];
        let rest = key::skip(values, length).map_or(0, <[u8]>::len);
        BucketId::new(self.space, BucketId::of(other).hash())
            .key(&values[..values.len() - rest], &[])
    }
}

impl Deriver {
    /// `None` if an input is not in the catalog.
    pub fn new(source: &Arc<Source>, catalog: &Catalog, layout: &Layout) -> Option<Self> {
        let definition = &source.definition;
        let order = definition.order.iter().map(|sort| &sort.expr);
        let exprs = (definition.filter.iter().chain(&definition.key).chain(order))
            .chain(definition.columns.iter().chain(definition.tally.iter().flatten()));
        let read: BTreeSet<usize> = exprs.flat_map(Expr::columns).collect();

        let (mut relations, mut start) = (Vec::new(), 0);
        for input in inputs(definition) {
            let mut relation = Relation::new(input, catalog, layout)?;
            let columns = start..start + relation.missing.len();
            start = columns.end;
            relation.wanted = columns.map(|column| read.contains(&column)).collect();
            relations.push(relation);
        }
        Some(Self { source: source.clone(), base: relations.remove(0), attachments: relations })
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
    pub fn related<'a>(&'a self, key: &'a [u8]) -> impl Iterator<Item = Vec<u8>> + 'a {
        let Definition { key: columns, order, tally, kind, .. } = &self.source.definition;
        let own = (tally.is_some() && *kind == SourceKind::Summary)
            .then_some((self.source.id.0, columns.len() + order.len()));
        let spaces = self.inputs().map(|input| (input.space, input.key_length)).chain(own);
        spaces.filter_map(move |(space, length)| {
            let values = &key[PREFIX_LEN..];
            let start = &values[..values.len() - key::skip(values, length)?.len()];
            Some(BucketId::new(space, BucketId::of(key).hash()).key(start, &[]))
        })
    }

    /// Brings the source up to date with the edits, as far as `stage` covers them. If that takes
    /// more than is left of the meter or of `fan_out`, it changes nothing and returns `None`.
    pub fn follow(
        &self,
        stage: &Stage,
        layout: &Layout,
        edits: &mut Edits,
        fan_out: &mut usize,
    ) -> Result<Option<Vec<KeyChanges>>> {
        let Some(affected) = self.affected(stage, edits, fan_out)? else { return Ok(None) };
        let Some(changes) = self.changes(&affected, edits)? else { return Ok(None) };
        self.store(changes, layout, edits).map(Some)
    }

    /// What the edits do to the entries of some base rows, unless that is too much for the meter.
    pub fn changes(
        &self,
        affected: &[Bytes],
        edits: &mut Edits,
    ) -> Result<Option<Vec<KeyChanges>>> {
        if affected.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let mut deltas = Deltas::new(&self.source.definition);
        let (mut attached, mut row) = (Vec::new(), Row::with_capacity(USUAL_WIDTH));
        for key in affected {
            let base = edits.versions(key)?;
            self.attach(key, edits, &mut attached)?;
            if self.revise(&base, &attached, &mut row, &mut deltas)?.is_err() {
                return Ok(None);
            }
        }
        Ok(Some(deltas.finish(&self.source)))
    }

    /// The keys under which those entries were or are, and those of the `wiped` base rows. Neither places nor
    /// columns are made. Unless it `is_filtered`, rows without an entry count too.
    pub fn keys(
        &self,
        affected: &[Bytes],
        wiped: &[Stored],
        is_filtered: bool,
        edits: &mut Edits,
    ) -> Result<Option<Roster>> {
        let (mut deltas, mut hashes) = (Deltas::new(&self.source.definition), Vec::new());
        let (mut attached, mut row) = (Vec::new(), Row::with_capacity(USUAL_WIDTH));
        let versions: [fn(&Edit) -> &Option<Bytes>; 2] = [|edit| &edit.old, |edit| &edit.new];
        let wiped = wiped.iter().map(|(key, row)| (key, Some(row)));
        for (key, gone) in affected.iter().map(|key| (key, None)).chain(wiped) {
            let base = match gone {
                Some(row) => Edit { old: Some(row.clone()), new: None },
                None => edits.versions(key)?,
            };
            self.attach(key, edits, &mut attached)?;
            let read = base.bytes() + attached.iter().map(Edit::bytes).sum::<usize>();
            if meter::make(LISTED_ROW + read / READ_DISCOUNT).is_err() {
                return Ok(None);
            }
            for version in versions {
                row.clear();
                if self.join(&base, &attached, version, &mut row)? {
                    let Ok(has_entry) = deltas.locate_key(&row, is_filtered) else {
                        return Ok(None);
                    };
                    hashes.extend(has_entry.then(|| KeyHash::of(self.source.id, &deltas.scratch)));
                }
            }
        }
        Ok(Some(Roster::new(hashes)))
    }

    /// Adds the entries of the first of some base rows that the source did not cover, as many as
    /// make one short step, and says how many. One row may take `most` steps, or what an entry may.
    pub fn fill(
        &self,
        rows: &[(Bytes, Bytes)],
        most: u64,
        layout: &Layout,
        edits: &mut Edits,
    ) -> Result<Filled<(usize, Vec<KeyChanges>)>> {
        let (mut deltas, mut used) = (Deltas::new(&self.source.definition), 0);
        let (mut attached, mut row, mut filled) = (Vec::new(), Row::new(), 0);
        while let Some((key, stored)) = rows.get(filled).filter(|_| used < FILLING_STEPS) {
            self.attach(key, edits, &mut attached)?;
            let base = Edit { old: None, new: Some(stored.clone()) };
            let mut meter = Meter::new(most.min(DERIVING));
            if meter.run(|| self.revise(&base, &attached, &mut row, &mut deltas))?.is_err() {
                return Ok(Err(key.clone()));
            }
            (filled, used) = (filled + 1, used + meter.used());
        }
        Ok(Ok((filled, self.store(deltas.finish(&self.source), layout, edits)?)))
    }

    /// Takes away one base row's entry as it was, and adds it as it is. The inner error is the meter's.
    fn revise(
        &self,
        base: &Edit,
        attached: &[Edit],
        row: &mut Row,
        deltas: &mut Deltas,
    ) -> Result<SqlResult<()>> {
        let read = base.bytes() + attached.iter().map(Edit::bytes).sum::<usize>();
        let mut fits = meter::make(ROW + read / READ_DISCOUNT);
        row.clear();
        if fits.is_ok() && self.join(base, attached, |edit| &edit.old, row)? {
            fits = deltas.add(row, -1);
        }
        if base.is_change() {
            row.clear();
        }
        if fits.is_ok() && self.join(base, attached, |edit| &edit.new, row)? {
            fits = deltas.add(row, 1);
        }
        Ok(fits)
    }

    /// The keys of the covered base rows whose entries may have changed, unless they are too many.
    pub fn affected(
        &self,
        stage: &Stage,
        edits: &Edits,
        fan_out: &mut usize,
    ) -> Result<Option<Vec<Bytes>>> {
        let edited = edits.changed_in(&self.base.range);
        let mut keys: Vec<Bytes> = edited.map(|(key, _)| key.clone()).collect();
        for relation in &self.attachments {
            for (key, _) in edits.changed_in(&relation.range) {
                let prefix = self.base.matching(key, relation.key_length);
                if relation.key_length == self.base.key_length {
                    keys.push(prefix.into());
                    continue;
                }
                *fan_out += FAN_OUT_OF_ROW;
                let mut fits = true;
                edits.scan_unedited(&KeyRange::prefix(&prefix), |key, row| {
                    let is_covered = stage.covers(&key);
                    fits =
                        !is_covered || *fan_out > 0 && meter::make(key.len() + row.len()).is_ok();
                    *fan_out = fan_out.saturating_sub(1);
                    keys.push(key);
                    if fits && is_covered {
                        ControlFlow::Continue(())
                    } else {
                        ControlFlow::Break(())
                    }
                })?;
                if !fits {
                    return Ok(None);
                }
            }
        }
        keys.retain(|key| stage.covers(key));
        if !self.attachments.is_empty() {
            keys.sort_unstable();
            keys.dedup();
        }
        Ok(Some(keys))
    }

    fn attach(&self, base_key: &[u8], edits: &mut Edits, attached: &mut Vec<Edit>) -> Result<()> {
        attached.clear();
        for relation in &self.attachments {
            attached.push(edits.versions(&relation.matching(base_key, relation.key_length))?);
        }
        Ok(())
    }

    /// Builds one version of the extended row, and says whether there is one. `row` is empty, or
    /// starts with that version of the base, which is then not decoded again.
    fn join(
        &self,
        base: &Edit,
        attached: &[Edit],
        version: fn(&Edit) -> &Option<Bytes>,
        row: &mut Row,
    ) -> Result<bool> {
        let mut matches = self.source.definition.attachments.iter().zip(attached);
        if version(base).is_none()
            || matches.any(|(attachment, edit)| attachment.required && version(edit).is_none())
        {
            return Ok(false);
        }
        row.truncate(self.base.missing.len());
        if row.is_empty() {
            self.base.extend(version(base).as_ref(), row)?;
        }
        for (relation, edit) in self.attachments.iter().zip(attached) {
            relation.extend(version(edit).as_ref(), row)?;
        }
        Ok(true)
    }

    fn store(
        &self,
        changes: Vec<KeyChanges>,
        layout: &Layout,
        edits: &mut Edits,
    ) -> Result<Vec<KeyChanges>> {
        if self.is_stored_here() {
            changes.iter().try_for_each(|it| store(&self.source, it, layout, edits))?;
        }
        Ok(changes)
    }
}

/// Applies one key's changes to the stored entries of a source.
pub(super) fn store(
    source: &Source,
    KeyChanges { key, changes, .. }: &KeyChanges,
    layout: &Layout,
    edits: &mut Edits,
) -> Result<()> {
    let bucket = layout.bucket(source, key);
    if !layout.owns(bucket) {
        return Ok(());
    }
    for change in changes {
        let stored = bucket.key(key, &change.place);
        let current = match source.definition.tally {
            Some(_) => edits.versions(&stored)?.new,
            None => change.old.clone(),
        };
        let new = source.definition.apply(current.as_deref(), change);
        edits.set(stored.into(), current, new);
    }
    Ok(())
}

/// The net effect on each place of some extended rows arriving and leaving.
struct Deltas<'a> {
    definition: &'a Definition,
    /// By key and then place, concatenated.
    places: BTreeMap<Bytes, EntryEdit>,
    scratch: Vec<u8>,
}

#[derive(Default)]
struct EntryEdit {
    key_bytes: usize,
    old: Option<Bytes>,
    new: Option<Bytes>,
    amount: Amount,
}

impl<'a> Deltas<'a> {
    fn new(definition: &'a Definition) -> Self {
        Self { definition, places: BTreeMap::new(), scratch: Vec::with_capacity(256) }
    }

    /// A row leaves if `sign` is -1. After an error the deltas are of no use.
    fn add(&mut self, row: &[Value], sign: i128) -> SqlResult<()> {
        let definition = self.definition;
        let Some(key_bytes) = self.locate(row)? else { return Ok(()) };
        let delta = match self.places.get_mut(&self.scratch[..]) {
            Some(delta) => delta,
            None => (self.places.entry(Bytes::copy_from_slice(&self.scratch)))
                .or_insert(EntryEdit { key_bytes, ..EntryEdit::default() }),
        };
        let columns = &mut self.scratch;
        columns.clear();
        for expr in &definition.columns {
            row::write(columns, &*eval(expr, row)?);
        }
        match &definition.tally {
            Some(sums) => {
                let sums = sums.iter().map(|sum| eval(sum, row).map(Cow::into_owned));
                let sums: SmallVec<[Value; 4]> = sums.collect::<SqlResult<_>>()?;
                delta.amount.add_row(|| columns.clone(), sums.into_iter(), sign);
            }
            None if sign < 0 => delta.old = Some(Bytes::copy_from_slice(columns)),
            None => delta.new = Some(Bytes::copy_from_slice(columns)),
        }
        Ok(())
    }

    /// Leaves the row's key and place in `scratch` and returns the key's length, if it has an entry.
    fn locate(&mut self, row: &[Value]) -> SqlResult<Option<usize>> {
        if !self.locate_key(row, true)? {
            return Ok(None);
        }
        let key_bytes = self.scratch.len();
        for sort in &self.definition.order {
            key::write(&mut self.scratch, &*eval(&sort.expr, row)?, sort.direction);
        }
        Ok(Some(key_bytes))
    }

    /// Leaves the row's key in `scratch`, and says whether it has an entry.
    fn locate_key(&mut self, row: &[Value], is_filtered: bool) -> SqlResult<bool> {
        if is_filtered && !passes(self.definition.filter.as_ref(), row)? {
            return Ok(false);
        }
        self.scratch.clear();
        for expr in &self.definition.key {
            let value = eval(expr, row)?;
            if value.is_null() {
                return Ok(false);
            }
            key::write(&mut self.scratch, &value, Direction::default());
        }
        Ok(true)
    }

    fn finish(self, source: &Source) -> Vec<KeyChanges> {
        let mut keys: Vec<KeyChanges> = Vec::new();
        for (mut key, EntryEdit { key_bytes, old, new, amount }) in self.places {
            let place = key.split_off(key_bytes);
            let change = match self.definition.tally {
                Some(_) => amount.change(place),
                None => (old != new).then_some(Change { place, old, new }),
            };
            match (change, keys.last_mut()) {
                (None, _) => {}
                (Some(change), Some(last)) if last.key == key => last.changes.push(change),
                (Some(change), _) => {
                    keys.push(KeyChanges { source: source.id, key, changes: vec![change] });
                }
            }
        }
        keys
    }
}

/// One value of an entry, with the cost of storing it. A source's expressions fail only by costing
/// too much. Nothing may stand in for the value then, so none of the changes are kept.
fn eval<'r>(expr: &Expr, row: &'r [Value]) -> SqlResult<Cow<'r, Value>> {
    let value = match expr {
        Expr::Column(column) if *column < row.len() => Cow::Borrowed(&row[*column]),
        _ => Cow::Owned(expr.eval(row, &Scope::default())?),
    };
    meter::make(value.weight()).map(|()| value)
}
