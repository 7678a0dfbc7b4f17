//! Keeps the rows of a [`Shared`] node, and finds those that a run wants.
//!
//! Invariant: keeping them changes no outcome. If they are too many, or one fails, each run computes its own.

use std::sync::atomic::{AtomicBool, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;
use tributary_value::{Row, SqlResult, SqlState, key};

use super::apply::is_about_values;
use super::{BATCH_ROWS, Operator};
use crate::budget::{Charge, STATEMENT_BYTES};
use crate::plan::{Shared, Sought};
use crate::tables::Batches;

/// Past this, a shared input is computed again each time instead.
const KEPT_BYTES: usize = STATEMENT_BYTES / 2;

pub(super) type KeptBytes<'a> = Mutex<Charge<'a>>;

/// The state of one [`Shared`] node.
#[derive(Default)]
pub(super) struct Slot {
    asked: AtomicBool,
    /// `None` if the rows could not be kept.
    rows: OnceCell<Option<Hashed>>,
}

#[derive(Default)]
struct Hashed {
    rows: Vec<Row>,
    by_key: FxHashMap<Vec<u8>, Vec<usize>>,
    /// The rows with a null in their key.
    undecided: Vec<usize>,
}

type Places<'a> = Box<dyn Iterator<Item = usize> + Send + 'a>;

impl Hashed {
    fn with(&self, key: &[u8]) -> &[usize] {
        self.by_key.get(key).map_or(&[], Vec::as_slice)
    }
}

/// Two ascending lists as one.
fn merged<'a>(mut a: &'a [usize], mut b: &'a [usize]) -> Places<'a> {
    Box::new(std::iter::from_fn(move || {
        let is_in_a = b.first().is_none_or(|b| a.first().is_some_and(|a| a < b));
        if is_in_a { a.split_off_first() } else { b.split_off_first() }.copied()
    }))
}

/// `None` for an error that the run itself may never come to.
fn unless_failed<T>(outcome: SqlResult<Option<T>>) -> SqlResult<Option<T>> {
    let is_avoidable = |state| is_about_values(state) || state == SqlState::PROGRAM_LIMIT_EXCEEDED;
    outcome.or_else(|error| if is_avoidable(error.state) { Ok(None) } else { Err(error) })
}

impl<'a> Operator<'a, '_> {
    pub(super) fn shared(self, shared: &'a Shared, probe: &[Row]) -> Batches<'a> {
        let slot = &self.execution.slots[shared.slot];
        if !shared.is_steady && !slot.asked.swap(true, Ordering::Relaxed) {
            return self.run(&shared.input, &[]);
        }
        let joined = probe.iter().take_while(|_| matches!(shared.sought, Sought::Joined));
        let joined = joined.map(key::encode).collect();
        let rows = async move {
            let keep = async || unless_failed(self.keep(shared).await);
            let kept = slot.rows.get_or_try_init(keep).await?.as_ref();
            let places = kept.map(|kept| self.seek(kept, &shared.sought, joined)).transpose();
            let Some((kept, mut places)) = kept.zip(unless_failed(places)?) else {
                return Ok(self.run(&shared.input, &[]));
            };
            // Many a run takes only its first row.
            let sizes = std::iter::successors(Some(2), |size| Some(BATCH_ROWS.min(size * 8)));
            let batches = sizes.map(move |size| {
                Vec::from_iter(places.by_ref().take(size).map(|at| kept.rows[at].clone()))
            });
            let paced = move |rows: Vec<Row>| async move {
                self.statement().pace(rows.len()).await.map(|()| rows)
            };
            SqlResult::Ok(stream::iter(batches.take_while(|it| !it.is_empty())).then(paced).boxed())
        };
        stream::once(rows).try_flatten().boxed()
    }

    fn seek(
        self,
        kept: &'a Hashed,
        sought: &Sought,
        mut joined: Vec<Vec<u8>>,
    ) -> SqlResult<Places<'a>> {
        let mut key = Vec::new();
        Ok(match sought {
            Sought::Equal(values) => {
                self.encode(values, &[], &mut key)?;
                merged(kept.with(&key), &[])
            }
            Sought::NotUnequal(values) if self.encode(values, &[], &mut key)? => {
                merged(kept.with(&key), &kept.undecided)
            }
            Sought::NotUnequal(_) => Box::new(0..kept.rows.len()),
            Sought::Joined => {
                joined.sort_unstable();
                joined.dedup();
                let mut places =
                    Vec::from_iter(joined.iter().flat_map(|it| kept.with(it)).copied());
                places.sort_unstable();
                Box::new(places.into_iter())
            }
        })
    }

    async fn keep(self, shared: &'a Shared) -> SqlResult<Option<Hashed>> {
        let (mut input, mut charge) =
            (self.run(&shared.input, &[]), self.statement().budget.charge());
        let (mut kept, mut key) = (Hashed::default(), Vec::new());
        while let Some(rows) = input.try_next().await? {
            let fits = charge.add_rows(&rows).is_ok();
            if !fits || charge.bytes() + self.execution.kept.lock().bytes() > KEPT_BYTES {
                return Ok(None);
            }
            for row in rows {
                match self.encode(&shared.keys, &row, &mut key)? {
                    true => kept.by_key.entry(key.clone()).or_default().push(kept.rows.len()),
                    false => kept.undecided.push(kept.rows.len()),
                }
                charge.add(key.len() + size_of::<usize>())?;
                kept.rows.push(row);
            }
        }
        let bytes = charge.bytes();
        charge.clear();
        self.execution.kept.lock().add(bytes)?;
        Ok(Some(kept))
    }
}
