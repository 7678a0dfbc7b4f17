//! The operators. They know nothing of threads or peers, and only [`shared`] knows of epochs.
//!
//! Each resident result has its own instance of its cache's operator tree, and an operator has
//! three rules:
//!
//! - **open**: the rows of an instance at one epoch, and the state that it needs to maintain them.
//!   Sibling instances open in one batch, so a fill makes one round of upqueries for each level of
//!   the plan and not one for each row.
//! - **step**: the delta to an instance's rows, from the changes to the source keys that it reads.
//! - **keys**: which source keys those are. A step also says which it has begun or ceased to read.
//!
//! A step costs in proportion to its changes and to the deltas that they cause, not to the state.
//! The exceptions are a window that must be read again, the aggregates that keep whole inputs, and
//! window functions that need a whole partition.
//!
//! Invariant: all that [`Sources`] answer during one open or step is exact at one epoch, the one
//! that the instance is being brought to. State of different epochs is therefore never combined,
//! and there is no race between a fill and a write to reason about.
//!
//! Operators count what they read and make on the [`meter`], and fail once it is used up. Whoever
//! opens or steps them [supervises](tributary_value::Meter::supervise) that.

mod aggregate;
mod bulk;
mod circuit;
mod decorations;
mod float_sum;
mod join;
mod leaders;
mod map;
mod over;
mod recursion;
mod rows;
pub mod scan;
pub mod shared;
mod sorted;
mod subplans;
#[cfg(test)]
pub mod tests;
mod top;
mod trials;

use std::sync::Arc;

use futures::future::{BoxFuture, FutureExt};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tributary_epoch::Epoch;
use tributary_schema::{Change, KeyHash, Operator, Source, SourceId, Window};
use tributary_shard::{Haul, KeyRange};
use tributary_value::{SqlResult, Value, meter};

pub use self::aggregate::Accumulator;
pub use self::circuit::{Circuit, Listing, calls_for_checking, starts_checked, unmatched};
pub use self::decorations::first_entry;
pub use self::join::more_than_one_row;
pub use self::map::elements;
pub use self::over::extended;
pub use self::recursion::check_level;
use self::rows::Rows;
pub use self::rows::evaluate;
pub use self::scan::key_of;
use self::shared::{Share, Sharing};
pub use self::sorted::Sorted;
pub use self::top::{Cutoff, shown_range};
pub use self::trials::Trials;

/// How many times larger a live list of short rows is than a packed one. No state is taken to grow less.
pub const INFLATION: usize = 12;

/// What an instance's expressions read as their parameters.
type Env = SmallVec<[Value; 3]>;

/// The sources, at the epoch that an open or a step leads to.
pub trait Sources: Send + Sync + Sized {
    fn lookup(
        &self,
        source: &Arc<Source>,
        ranges: &[KeyRange],
    ) -> impl Future<Output = SqlResult<Vec<Window>>> + Send;

    /// Spares a lookup for the keys that can be [lent](tributary_shard::Shards::lend).
    fn lend(&self, _source: &Source, _haul: &mut Haul) -> SqlResult<()> {
        Ok(())
    }

    /// Does `work` whose lookups can be done without, unless they fail or are slow.
    fn attempt<T>(
        &self,
        work: impl Future<Output = SqlResult<T>> + Send,
    ) -> impl Future<Output = Option<T>> + Send {
        async { work.await.ok() }
    }

    /// What has happened to a key since the epoch that the step starts from, in order.
    fn changes(&self, source: SourceId, key: &[u8]) -> impl Iterator<Item = &Change>;

    /// The hashes of all the keys that have [`changes`](Self::changes), in order. A fill has none.
    fn changed(&self) -> &[KeyHash] {
        &[]
    }

    /// With only the changes after an epoch. Those that are stepped with [`Self::sharing`] must have that.
    fn after(&self, _epoch: Epoch) -> Option<Self> {
        None
    }

    fn sharing(&self) -> Option<Sharing<'_>> {
        None
    }
}

/// The source keys that instances have begun (1) or ceased (-1) to read, in the order that they did.
pub type Reroutes = Vec<(KeyHash, i8)>;

/// One step of one circuit.
struct Stepping<'a, U> {
    sources: &'a U,
    /// Whether the state stays unpacked, so that an index of it will be used again.
    is_lasting: bool,
    reroutes: Reroutes,
}

/// Counts what a lookup has brought, and returns about how many bytes that is.
pub fn count_read(windows: &[Window]) -> SqlResult<usize> {
    let entries = windows.iter().flat_map(|window| &window.entries);
    let bytes = entries.map(|entry| entry.place.len() + entry.row.len() + 32).sum();
    meter::make(bytes + size_of_val(windows)).map(|()| bytes)
}

/// What one instance of an operator remembers. A map has its input's.
#[derive(Debug, Default, Serialize, Deserialize)]
enum State {
    #[default]
    None,
    Tally(scan::Totals),
    Join(Box<join::JoinState>),
    Groups(Box<aggregate::Groups>),
    Top(Box<top::Top>),
    Union(Vec<State>),
    /// Of a join's whole right side.
    Shared(Box<Share>),
    Over(Box<over::Partitioned>),
    Recursive(Box<recursion::Levels>),
}

/// A new instance.
#[derive(Default)]
struct Opened {
    state: State,
    rows: Rows,
}

fn beneath_maps(operator: &Operator) -> &Operator {
    if let Operator::Map { input, .. } = operator { beneath_maps(input) } else { operator }
}

/// Opens one instance for each environment.
fn open<'a>(
    operator: &'a Operator,
    envs: &'a [Env],
    cutoff: &'a mut Cutoff,
    sources: &'a impl Sources,
) -> BoxFuture<'a, SqlResult<Vec<Opened>>> {
    match operator {
        _ if envs.is_empty() => async { Ok(Vec::new()) }.boxed(),
        Operator::Scan(scan) => scan::open(scan, envs, cutoff, sources).boxed(),
        Operator::Values { rows } => async { map::values(rows, envs) }.boxed(),
        Operator::Unnest { array, distinct } => {
            async { map::unnest(array, *distinct, envs) }.boxed()
        }
        Operator::Numbered { array } => async { map::numbered(array, envs) }.boxed(),
        Operator::Map { input, filter, columns } => async move {
            let mut opened = open(input, envs, cutoff, sources).await?;
            let mut map = map::Map::new(filter.as_ref(), columns);
            for (instance, env) in opened.iter_mut().zip(envs) {
                map.apply(&mut instance.rows, env)?;
            }
            Ok(opened)
        }
        .boxed(),
        Operator::Join(join) => join::open(join, envs, cutoff, sources).boxed(),
        Operator::Aggregate { input, .. } | Operator::First { input, .. } => {
            aggregate::open(operator, input, envs, cutoff, sources).boxed()
        }
        Operator::Top { input, ranking } => top::open(input, ranking, envs, sources).boxed(),
        Operator::Union { inputs } => open_union(inputs, envs, cutoff, sources).boxed(),
        Operator::Over(plan) => over::open(plan, envs, cutoff, sources).boxed(),
        Operator::Recursive(plan) => recursion::open(plan, envs, cutoff, sources).boxed(),
        Operator::Either(_) | Operator::Presuming(_) => unreachable!("its ranking has chosen"),
    }
}

async fn open_union(
    inputs: &[Operator],
    envs: &[Env],
    cutoff: &mut Cutoff,
    sources: &impl Sources,
) -> SqlResult<Vec<Opened>> {
    let mut instances: Vec<(Vec<State>, Rows)> = envs.iter().map(|_| Default::default()).collect();
    for input in inputs {
        let opened = open(input, envs, cutoff, sources).await?;
        for ((states, rows), branch) in instances.iter_mut().zip(opened) {
            states.push(branch.state);
            rows.extend(branch.rows);
        }
    }
    let union = |(states, rows)| Opened { state: State::Union(states), rows };
    Ok(instances.into_iter().map(union).collect())
}

/// Brings an instance to the epoch of the `sources`, and returns how its rows changed.
/// After an error the state is of no use.
fn step<'a>(
    operator: &'a Operator,
    state: &'a mut State,
    env: &'a [Value],
    cutoff: &'a mut Cutoff,
    stepping: &'a mut Stepping<'_, impl Sources>,
) -> BoxFuture<'a, SqlResult<Rows>> {
    async move {
        match (operator, state) {
            (_, state @ State::Shared(_)) => {
                shared::step(operator, state, env, stepping).boxed().await
            }
            (Operator::Scan(scan), state) => scan::step(scan, state, env, cutoff, stepping.sources),
            (Operator::Values { .. } | Operator::Unnest { .. } | Operator::Numbered { .. }, _) => {
                Ok(Rows::new())
            }
            (Operator::Map { input, filter, columns }, state) => {
                let mut delta = step(input, state, env, cutoff, stepping).await?;
                if !delta.is_empty() {
                    map::Map::new(filter.as_ref(), columns).apply(&mut delta, env)?;
                }
                Ok(delta)
            }
            (Operator::Join(join), State::Join(state)) => {
                state.step(join, None, env, cutoff, stepping).await
            }
            (
                Operator::Aggregate { input, .. } | Operator::First { input, .. },
                State::Groups(groups),
            ) => groups.step(operator, input, env, stepping).await,
            (Operator::Top { input, ranking }, State::Top(top)) => {
                top::step(top, input, ranking, env, stepping).await
            }
            (Operator::Over(plan), State::Over(it)) => it.step(plan, env, stepping).await,
            (Operator::Recursive(plan), State::Recursive(it)) => {
                it.step(plan, env, stepping).boxed().await
            }
            (Operator::Union { inputs }, State::Union(states)) => {
                let mut delta = Rows::new();
                for (input, state) in inputs.iter().zip(states) {
                    delta.extend(step(input, state, env, cutoff, stepping).await?);
                }
                Ok(delta)
            }
            _ => unreachable!("a state has the shape of its operator"),
        }
    }
    .boxed()
}

/// Visits the hash of every source key that an instance reads, once for each scan that does.
fn keys(operator: &Operator, state: &State, env: &[Value], visit: &mut impl FnMut(KeyHash)) {
    match (operator, state) {
        (_, State::Shared(share)) => share.keys.iter().for_each(|hash| visit(*hash)),
        (Operator::Scan(scan), _) => {
            // The key was evaluated without an error when the instance was opened.
            if let Ok(Some(key)) = key_of(scan, &[], env) {
                visit(KeyHash::of(scan.source.id, &key));
            }
        }
        (Operator::Values { .. } | Operator::Unnest { .. } | Operator::Numbered { .. }, _) => {}
        (Operator::Map { input, .. }, state) => keys(input, state, env, visit),
        (Operator::Join(join), State::Join(state)) => state.keys(join, env, visit),
        (
            Operator::Aggregate { input, .. } | Operator::First { input, .. },
            State::Groups(groups),
        ) => {
            keys(input, &groups.input, env, visit);
        }
        (Operator::Top { input, .. }, State::Top(top)) => top.keys(input, env, visit),
        (Operator::Over(plan), State::Over(it)) => keys(&plan.input, &it.input, env, visit),
        (Operator::Recursive(plan), State::Recursive(it)) => it.keys(plan, env, visit),
        (Operator::Union { inputs }, State::Union(states)) => {
            inputs.iter().zip(states).for_each(|(input, state)| keys(input, state, env, visit));
        }
        _ => unreachable!("a state has the shape of its operator"),
    }
}
