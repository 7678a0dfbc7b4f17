//! One result: the root of an operator tree, and the *listing* of the rows that it shows.
//!
//! The keys of its rows' [decorations](super::decorations) are among those that it reads, and change it like any other.
//!
//! Invariant: every row of a listing has all the decorations that its plan [requires](Plan::required).
//! An unchecked body's rows include the query's, so if its first rows have them, those are the
//! query's first rows. If one does not, the result is given up, and opened again as checked.

use futures::future::FutureExt;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tributary_schema::{Blob, KeyHash, Plan, Scan};
use tributary_value::{SqlError, SqlResult, SqlState, Value, meter};

use super::bulk::Bulk;
use super::decorations::{Decorated, decorate};
use super::rows::prefix_length;
use super::top::{Top, shown_range};
use super::{Reroutes, Sources, Stepping};

/// The state of a result's operators, without the rows that its listing holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct Circuit {
    top: Top,
    is_checked: bool,
}

/// What a step made of a result.
pub struct Stepped {
    /// None if it has the same rows.
    pub listing: Option<Listing>,
    pub reroutes: Reroutes,
}

/// The rows of a circuit, in order and as they are stored. A [page](crate::page) has what a client gets.
#[derive(Debug, PartialEq)]
pub struct Listing {
    pub rows: usize,
    /// For each row, the fields of the plan's body and then those of each decoration.
    pub fields: Blob,
    /// For each row, the source key of each decoration.
    pub slots: Box<[KeyHash]>,
}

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
    ) -> SqlResult<(Self, Listing)> {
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
    ) -> SqlResult<(Self, Listing)> {
        let mut top = Top::open(plan.body(is_checked), &plan.ranking, args, sources).await?;
        let (shown, known) = (top.take_shown(), FxHashMap::default());
        // As with the operators, the box keeps this future's type out of every caller's.
        let listing = decorate((plan, args), &shown, &known, sources).boxed().await?;
        Ok((Self { top, is_checked }, listing))
    }

    /// Brings the circuit and its `listing` to the epoch of `sources`. If the circuit `is_lasting`, and
    /// so will not be packed afterwards, it is indexed on the way.
    pub async fn step(
        &mut self,
        plan: &Plan,
        args: &[Value],
        listing: &Listing,
        is_lasting: bool,
        sources: &impl Sources,
    ) -> SqlResult<Stepped> {
        let (body, ranking) = (plan.body(self.is_checked), &plan.ranking);
        let mut stepping = Stepping { sources, is_lasting, reroutes: Reroutes::new() };
        let ahead = self.top.start_step(body, ranking, args, &mut stepping).await?;
        let has_changed = |slot| sources.changed().binary_search(slot).is_ok();
        let is_redecorated = listing.slots.iter().any(has_changed);
        if ahead.is_none() && !is_redecorated {
            return Ok(Stepped { listing: None, reroutes: stepping.reroutes });
        }
        meter::make(listing.fields.len() + listing.rows * size_of::<Blob>())?;
        let ((old, known), mut rows) = (listing.split(plan)?, None);
        if let Some(ahead) = ahead {
            self.top.restore_shown(old.iter().cloned());
            self.top.finish_step(ahead, body, ranking, args, &mut stepping).await?;
            rows = Some(self.top.take_shown()).filter(|new| *new != old);
        }
        let mut reroutes = stepping.reroutes;
        if rows.is_none() && !is_redecorated {
            return Ok(Stepped { listing: None, reroutes });
        }
        let known = old.iter().map(|row| &row[..]).zip(known).filter(|_| !listing.slots.is_empty());
        let (rows, known) = (rows.as_ref().unwrap_or(&old), known.collect());
        let new = decorate((plan, args), rows, &known, sources).boxed().await?;
        if new.slots != listing.slots {
            reroutes.extend(listing.slots.iter().map(|slot| (*slot, -1)));
            reroutes.extend(new.slots.iter().map(|slot| (*slot, 1)));
        }
        Ok(Stepped { listing: Some(new).filter(|new| new != listing), reroutes })
    }

    /// The source keys whose changes it must be stepped for, sorted, each once for every scan or slot of it.
    pub fn keys(&self, plan: &Plan, args: &[Value], listing: &Listing) -> Box<[KeyHash]> {
        let mut keys = listing.slots.to_vec();
        self.top.keys(plan.body(self.is_checked), args, &mut |hash| keys.push(hash));
        keys.sort_unstable();
        keys.into()
    }
}

impl Listing {
    /// Each row's body, and its decorations.
    fn split(&self, plan: &Plan) -> SqlResult<(Vec<Blob>, Vec<Decorated<'_>>)> {
        let (width, slots) = (plan.body.width(), plan.decorations.len());
        let (decorations, mut rest) =
            (plan.decorations.iter().map(Scan::width).sum(), &*self.fields);
        let next = |row: usize| {
            let (body, own);
            (body, rest) = rest.split_at(prefix_length(rest, width)?);
            (own, rest) = rest.split_at(prefix_length(rest, decorations)?);
            Ok((self.fields.part(body), (own, &self.slots[row * slots..][..slots])))
        };
        (0..self.rows).map(next).collect()
    }
}
