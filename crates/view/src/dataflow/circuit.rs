//! One result: the root of an operator tree, and the page of rows that it shows.
//!
//! A page holds each row's decorations as they were when the row entered it, and a step does not
//! revisit them. One vote may show in 100,000 pages, so what has changed since is kept once for
//! all of them, in the [cells](crate::cells).

use futures::future::{FutureExt, try_join_all};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use tributary_schema::{Blob, KeyHash, Plan, Scan, Window};
use tributary_shard::KeyRange;
use tributary_value::{SqlResult, Value, meter};

use super::rows::{Decoder, prefix_length, write_nulls};
use super::top::Top;
use super::{Reroutes, Stepping, Upstream, key_of};

/// The state of a result's operators, without the rows that its page holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct Circuit(Top);

/// What a step made of a result.
pub struct Stepped {
    /// None if it has the same rows.
    pub page: Option<Page>,
    pub reroutes: Reroutes,
}

/// The rows of a result, in order.
#[derive(Debug)]
pub struct Page {
    pub rows: usize,
    /// For each row, the fields of the plan's body and then those of each decoration.
    pub fields: Blob,
    /// For each row, the source key of each decoration.
    pub slots: Box<[KeyHash]>,
}

/// The slot of a decoration whose key is null, and which therefore never has a row.
const NO_KEY: KeyHash = KeyHash(0);

/// A row of an earlier page: all of its fields, and its slots.
type Decorated<'a> = (&'a [u8], &'a [KeyHash]);

impl Circuit {
    pub async fn open(
        plan: &Plan,
        args: &[Value],
        upstream: &impl Upstream,
    ) -> SqlResult<(Self, Page)> {
        let mut top = Top::open(&plan.body, &plan.ranking, args, upstream).await?;
        let (shown, known) = (top.take_shown(), FxHashMap::default());
        // As with the operators, the box keeps this future's type out of every caller's.
        let page = decorate(plan, args, &shown, &known, upstream).boxed().await?;
        Ok((Self(top), page))
    }

    /// Brings the circuit and its `page` to the upstream's epoch. If the circuit `is_lasting`, and
    /// so will not be packed afterwards, it is indexed on the way.
    pub async fn step(
        &mut self,
        plan: &Plan,
        args: &[Value],
        page: &Page,
        is_lasting: bool,
        upstream: &impl Upstream,
    ) -> SqlResult<Stepped> {
        let (body, ranking) = (&plan.body, &plan.ranking);
        let mut stepping = Stepping { upstream, is_lasting, reroutes: Reroutes::new() };
        let Some(ahead) = self.0.start_step(body, ranking, args, &mut stepping).await? else {
            return Ok(Stepped { page: None, reroutes: stepping.reroutes });
        };
        meter::make(page.fields.len() + page.rows * size_of::<Blob>())?;
        let (old, known): (Vec<_>, Vec<_>) = page.split(plan)?.into_iter().unzip();
        self.0.restore_shown(old.iter().cloned());
        self.0.finish_step(ahead, body, ranking, args, &mut stepping).await?;
        let (new, reroutes) = (self.0.take_shown(), stepping.reroutes);
        if new == old {
            return Ok(Stepped { page: None, reroutes });
        }
        let known = old.iter().map(|row| &row[..]).zip(known).filter(|_| !page.slots.is_empty());
        let page = decorate(plan, args, &new, &known.collect(), upstream).await?;
        Ok(Stepped { page: Some(page), reroutes })
    }

    /// The source keys whose changes it must be stepped for, sorted, each once for every scan of it.
    pub fn keys(&self, plan: &Plan, args: &[Value]) -> Box<[KeyHash]> {
        let mut keys = Vec::new();
        super::keys(&plan.body, &self.0.input, args, &mut |hash| keys.push(hash));
        keys.sort_unstable();
        keys.into()
    }
}

impl Page {
    /// The same rows with their decorations as they are upstream, so that it needs no cells.
    pub async fn redecorated(
        &self,
        plan: &Plan,
        args: &[Value],
        upstream: &impl Upstream,
    ) -> SqlResult<Page> {
        let rows: Vec<_> = self.split(plan)?.into_iter().map(|(body, _)| body).collect();
        decorate(plan, args, &rows, &FxHashMap::default(), upstream).await
    }

    /// Each row's body, with the whole row.
    fn split(&self, plan: &Plan) -> SqlResult<Vec<(Blob, Decorated<'_>)>> {
        let (width, slots) = (plan.body.width(), plan.decorations.len());
        let decorations = plan.decorations.iter().map(Scan::width).sum();
        let mut start = 0;
        let mut next = |row: usize| -> SqlResult<_> {
            let middle = start + prefix_length(&self.fields[start..], width)?;
            let end = middle + prefix_length(&self.fields[middle..], decorations)?;
            let whole = (&self.fields[start..end], &self.slots[row * slots..][..slots]);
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
    upstream: &impl Upstream,
) -> SqlResult<Page> {
    let earlier: Vec<_> = rows.iter().map(|row| known.get(&row[..])).collect();
    let new: Vec<&Blob> =
        rows.iter().zip(&earlier).filter_map(|(row, it)| it.is_none().then_some(row)).collect();
    let found = match &plan.decorations[..] {
        [scan] => vec![look_up(scan, args, &new, upstream).await?],
        scans => {
            let lookups = scans.iter().map(|scan| look_up(scan, args, &new, upstream));
            try_join_all(lookups.collect::<Vec<_>>()).await?
        }
    };
    let mut fields = Vec::with_capacity(rows.iter().map(|row| row.len() + 16 * found.len()).sum());
    let (mut slots, mut next) = (Vec::with_capacity(rows.len() * found.len()), 0);
    for (row, earlier) in rows.iter().zip(earlier) {
        if let Some((whole, hashes)) = earlier {
            fields.extend_from_slice(whole);
            slots.extend_from_slice(hashes);
            continue;
        }
        fields.extend_from_slice(row);
        for (scan, found) in plan.decorations.iter().zip(&found) {
            let (hash, window) = found.keys[next];
            slots.push(hash);
            match window.and_then(|window| found.windows[window].entries.first()) {
                Some(entry) => {
                    meter::make(entry.row.len())?;
                    fields.extend_from_slice(&entry.row);
                }
                None => write_nulls(&mut fields, scan.width()),
            }
        }
        next += 1;
    }
    Ok(Page { rows: rows.len(), fields: Blob::copy(&fields), slots: slots.into() })
}

/// One decoration of some rows.
struct Found {
    /// For each row, its key and which window is that key's.
    keys: Vec<(KeyHash, Option<usize>)>,
    windows: Vec<Window>,
}

/// Asks once for each distinct key.
async fn look_up(
    scan: &Scan,
    args: &[Value],
    rows: &[&Blob],
    upstream: &impl Upstream,
) -> SqlResult<Found> {
    let mut decoder = Decoder::new(&scan.key);
    let (mut keys, mut ranges) = (Vec::with_capacity(rows.len()), Vec::with_capacity(rows.len()));
    let mut distinct = FxHashMap::with_capacity_and_hasher(rows.len(), FxBuildHasher);
    for row in rows {
        keys.push(key_of(scan, decoder.decode(row)?, args)?.map_or((NO_KEY, None), |key| {
            *distinct.entry(key).or_insert_with_key(|key| {
                ranges.push(KeyRange::all(key.clone()));
                (KeyHash::of(scan.source.id, key), Some(ranges.len() - 1))
            })
        }));
    }
    let windows =
        if ranges.is_empty() { Vec::new() } else { upstream.lookup(&scan.source, &ranges).await? };
    Ok(Found { keys, windows })
}
