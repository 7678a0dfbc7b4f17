//! One result: the root of an operator tree, and the page of rows that it shows.
//!
//! A page holds each row's decorations as they were when the row entered it, and a step does not
//! revisit them. One vote may show in 100,000 pages, so what has changed since is kept once for
//! all of them, in the [cells](crate::resident::cells).
//!
//! Invariant: every row of a page has all the decorations that its plan [requires](Plan::required).
//! An unchecked body's rows include the query's, so if its first rows have them, those are the
//! query's first rows. If one does not, the result is given up, and opened again as checked.

use futures::future::FutureExt;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tributary_schema::{Blob, KeyHash, Plan, Scan, SourceId};
use tributary_value::{SqlError, SqlResult, SqlState, Value, meter, row};

use super::bulk::Bulk;
use super::computed::{Computer, is_computed};
use super::decorations::{Found, find_all};
use super::rows::{Decoder, prefix_length};
use super::top::{Top, shown_range};
use super::{Reroutes, Sources, Stepping, key_of};

/// The state of a result's operators, without the rows that its page holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct Circuit {
    top: Top,
    is_checked: bool,
}

/// What a step made of a result.
pub struct Stepped {
    /// None if it has the same rows.
    pub page: Option<Page>,
    pub reroutes: Reroutes,
}

/// The rows of a circuit, in order and as they are stored. A [page of replies](crate::page) is what a client gets.
#[derive(Debug)]
pub struct Page {
    pub rows: usize,
    /// For each row, the fields of the plan's body and then those of each decoration.
    pub fields: Blob,
    /// For each row, the source key of each decoration.
    pub slots: Box<[KeyHash]>,
    /// For each row, the [computed](super::computed) outputs of its fields. It may be empty.
    pub computed: Box<[u8]>,
}

/// The slot of a decoration whose key is null, and which therefore never has a row.
const NO_KEY: KeyHash = KeyHash(0);

/// A row of an earlier page: all of its fields, its slots, and its computed outputs.
type Decorated<'a> = (&'a [u8], &'a [KeyHash], &'a [u8]);

/// A row lacks a decoration that stands for an inner join.
pub fn unmatched() -> SqlError {
    SqlError::new(SqlState(*b"22000"), "a row that was presumed to be there is not")
}

/// Whether a fill must start with the checked body. Rows before an offset are not decorated.
pub fn starts_checked(plan: &Plan, args: &[Value]) -> SqlResult<bool> {
    Ok(!plan.required().is_empty() && shown_range(&plan.ranking, args)?.start > 0)
}

/// Whether an unchecked body may have failed only on account of a row that the query does not have.
pub fn calls_for_checking<T>(plan: &Plan, outcome: &SqlResult<T>) -> bool {
    let is_of_data = |error: &SqlError| matches!(error.state.0, [b'2', b'1' | b'2', ..]);
    !plan.required().is_empty() && outcome.as_ref().is_err_and(is_of_data)
}

impl Circuit {
    /// What it takes once it is live, if it packs into so many bytes.
    pub fn weight(&self, packed: usize) -> usize {
        let mut bulk = Bulk::default();
        self.top.weigh(&mut bulk);
        bulk.weight(packed)
    }

    pub async fn open(
        plan: &Plan,
        args: &[Value],
        sources: &impl Sources,
    ) -> SqlResult<(Self, Page)> {
        let mut is_checked = starts_checked(plan, args)?;
        loop {
            let opened = Self::open_body(plan, is_checked, args, sources).await;
            if std::mem::replace(&mut is_checked, true) || !calls_for_checking(plan, &opened) {
                return opened;
            }
        }
    }

    async fn open_body(
        plan: &Plan,
        is_checked: bool,
        args: &[Value],
        sources: &impl Sources,
    ) -> SqlResult<(Self, Page)> {
        let mut top = Top::open(plan.body(is_checked), &plan.ranking, args, sources).await?;
        let (shown, known) = (top.take_shown(), FxHashMap::default());
        // As with the operators, the box keeps this future's type out of every caller's.
        let page = decorate(plan, args, &shown, &known, sources).boxed().await?;
        Ok((Self { top, is_checked }, page))
    }

    /// Brings the circuit and its `page` to the epoch of `sources`. If the circuit `is_lasting`, and
    /// so will not be packed afterwards, it is indexed on the way.
    pub async fn step(
        &mut self,
        plan: &Plan,
        args: &[Value],
        page: &Page,
        is_lasting: bool,
        sources: &impl Sources,
    ) -> SqlResult<Stepped> {
        let (body, ranking) = (plan.body(self.is_checked), &plan.ranking);
        let mut stepping = Stepping { sources, is_lasting, reroutes: Reroutes::new() };
        let Some(ahead) = self.top.start_step(body, ranking, args, &mut stepping).await? else {
            return Ok(Stepped { page: None, reroutes: stepping.reroutes });
        };
        meter::make(page.fields.len() + page.rows * size_of::<Blob>())?;
        let (old, known): (Vec<_>, Vec<_>) = page.split(plan)?.into_iter().unzip();
        self.top.restore_shown(old.iter().cloned());
        self.top.finish_step(ahead, body, ranking, args, &mut stepping).await?;
        let (new, reroutes) = (self.top.take_shown(), stepping.reroutes);
        if new == old {
            return Ok(Stepped { page: None, reroutes });
        }
        let is_reusable = !page.slots.is_empty() || !page.computed.is_empty();
        let known = old.iter().map(|row| &row[..]).zip(known).filter(|_| is_reusable);
        let page = decorate(plan, args, &new, &known.collect(), sources).await?;
        Ok(Stepped { page: Some(page), reroutes })
    }

    /// The source keys whose changes it must be stepped for, sorted, each once for every scan of it.
    pub fn keys(&self, plan: &Plan, args: &[Value]) -> Box<[KeyHash]> {
        let mut keys = Vec::new();
        self.top.keys(plan.body(self.is_checked), args, &mut |hash| keys.push(hash));
        keys.sort_unstable();
        keys.into()
    }
}

impl Page {
    /// The source and the hash of the key in each slot.
    pub fn cells(&self, plan: &Plan) -> impl Iterator<Item = (SourceId, KeyHash)> {
        let sources = plan.decorations.iter().map(|scan| scan.source.id);
        sources.cycle().zip(self.slots.iter().copied())
    }

    /// The whole key of each slot that has this source and hash.
    pub fn keys_of(
        &self,
        id: (SourceId, KeyHash),
        plan: &Plan,
        args: &[Value],
    ) -> SqlResult<Vec<Option<Blob>>> {
        let (rows, width) = (self.split(plan)?, plan.decorations.len());
        let slots = self.cells(plan).enumerate().filter(|(_, shown)| *shown == id);
        let key = |(slot, _): (usize, _)| {
            key_of(&plan.decorations[slot % width], &row::decode(&rows[slot / width].0)?, args)
        };
        slots.map(key).collect()
    }

    /// Whether each reader has to work out some output, because that was too much to store.
    pub fn leaves_outputs(&self, plan: &Plan) -> bool {
        self.computed.is_empty() && plan.outputs.iter().any(super::is_computed)
    }

    /// The same rows with their decorations as the `sources` have them, so that it needs no cells.
    pub async fn redecorated(
        &self,
        plan: &Plan,
        args: &[Value],
        sources: &impl Sources,
    ) -> SqlResult<Page> {
        let rows: Vec<_> = self.split(plan)?.into_iter().map(|(body, _)| body).collect();
        decorate(plan, args, &rows, &FxHashMap::default(), sources).await
    }

    /// Each row's body, with the whole row.
    fn split(&self, plan: &Plan) -> SqlResult<Vec<(Blob, Decorated<'_>)>> {
        let (width, slots) = (plan.body.width(), plan.decorations.len());
        let decorations = plan.decorations.iter().map(Scan::width).sum();
        let outputs = plan.outputs.iter().filter(|it| is_computed(it)).count();
        let (mut start, mut computed) = (0, &*self.computed);
        let mut next = |row: usize| -> SqlResult<_> {
            let middle = start + prefix_length(&self.fields[start..], width)?;
            let end = middle + prefix_length(&self.fields[middle..], decorations)?;
            let own;
            (own, computed) = computed.split_at(prefix_length(computed, outputs)?);
            let whole = (&self.fields[start..end], &self.slots[row * slots..][..slots], own);
            Ok((self.fields.part(&self.fields[std::mem::replace(&mut start, end)..middle]), whole))
        };
        let mut rows = Vec::with_capacity(self.rows);
        for row in 0..self.rows {
            rows.push(next(row)?);
        }
        Ok(rows)
    }
}

/// Makes a page of `rows`, looking up the decorations of those that are not `known`.
async fn decorate(
    plan: &Plan,
    args: &[Value],
    rows: &[Blob],
    known: &FxHashMap<&[u8], Decorated<'_>>,
    sources: &impl Sources,
) -> SqlResult<Page> {
    let earlier: Vec<_> = rows.iter().map(|row| known.get(&row[..])).collect();
    let new: Vec<&Blob> =
        rows.iter().zip(&earlier).filter_map(|(row, it)| it.is_none().then_some(row)).collect();
    let key = |scan: &Scan, decoder: &mut Decoder, at: usize| {
        key_of(scan, decoder.decode(new[at])?, args)
    };
    let found = find_all(&plan.decorations, new.len(), key, sources).await?;
    require_matches(plan, &found)?;
    let mut fields = Vec::with_capacity(rows.iter().map(|row| row.len() + 16 * found.len()).sum());
    let (mut slots, mut next) = (Vec::with_capacity(rows.len() * found.len()), 0);
    let mut computer = Computer::new(plan, args);
    for (row, earlier) in rows.iter().zip(earlier) {
        if let Some((whole, hashes, computed)) = earlier {
            computer.add(whole, computed);
            fields.extend_from_slice(whole);
            slots.extend_from_slice(hashes);
            continue;
        }
        let start = fields.len();
        fields.extend_from_slice(row);
        for (scan, found) in plan.decorations.iter().zip(&found) {
            let key = found.key(next);
            slots.push(key.map_or(NO_KEY, |key| KeyHash::of(scan.source.id, key)));
            found.write(scan, next, &mut fields)?;
        }
        computer.add(&fields[start..], &[]);
        next += 1;
    }
    let (fields, computed) = (Blob::copy(&fields), computer.finish());
    Ok(Page { rows: rows.len(), fields, slots: slots.into(), computed })
}

/// Fails unless every row has each decoration that the plan requires.
fn require_matches(plan: &Plan, found: &[Found]) -> SqlResult<()> {
    plan.required().iter().all(|at| found[*at].is_complete()).then_some(()).ok_or_else(unmatched)
}
