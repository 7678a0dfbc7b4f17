//! Subplans that several results share.
//!
//! A join's right side may read or hold much for a few rows, as the greatest of an organization's amounts does. Once two keys of a
//! cache have opened the same such instance, its state moves to the node's [`Subplans`], and each result keeps a
//! [`Share`]: the rows, and the source keys. So each still hears of every change. The first to take a change steps the
//! instance with it, and the others only compare rows. One that finds it gone, or further on, opens it again.
//!
//! Invariant: a share's rows are exact at its result's epoch, and none of its keys has changed between that and its own.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use futures::FutureExt;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tributary_epoch::Epoch;
use tributary_schema::{Blob, Cache, KeyHash, Operator, SortKey};
use tributary_value::meter::STEPS_PER_BYTE;
use tributary_value::{Expr, SqlResult, Value, meter, row};
use xxhash_rust::xxh3::xxh3_64;

use super::bulk::Bulk;
use super::rows::{Rows, consolidate, size_of_rows};
use super::{Cutoff, Env, Opened, Sources, State, Stepping, beneath_maps};
use crate::circuit::dataflow::subplans::{self, Instance, Name};
use crate::keep::costs::timed;

pub type Subplans = subplans::Subplans<Held>;

/// An entry of the table, and an instance with no state.
const OVERHEAD: usize = 512;
/// So many of the meter's steps to open an instance speak for sharing it as much as a byte of its state does.
const WORK_TO_A_BYTE: usize = 64;

/// What an open or a step needs in order to share.
#[derive(Clone, Copy)]
pub struct Sharing<'a> {
    pub subplans: &'a Subplans,
    pub cache: &'a Arc<Cache>,
    /// What the cache's instances weigh.
    pub bytes: &'a Arc<AtomicUsize>,
    /// The one that the sources are at.
    pub epoch: Epoch,
}

/// What a result holds of an instance.
#[derive(Debug, Serialize, Deserialize)]
pub struct Share {
    pub(super) rows: Rows,
    pub keys: Vec<KeyHash>,
    epoch: Epoch,
}

/// The rest of it.
pub struct Held {
    opened: Opened,
    /// What it weighed when it was last packed, and all that its steps have made since.
    weighed: usize,
    made_since: usize,
}

impl Held {
    /// Packing frees the buffers that its rows keep alive.
    fn new(Opened { state, rows }: &Opened) -> Self {
        let packed = postcard::to_stdvec(&(state, rows)).expect("a state is plain data");
        let (state, rows) = postcard::from_bytes(&packed).expect("it was just packed");
        let (opened, mut bulk) = (Opened { state, rows }, Bulk::default());
        bulk.add_state(&opened.state);
        bulk.add_rows(opened.rows.len());
        Self { opened, weighed: bulk.weight(packed.len()), made_since: 0 }
    }

    fn size(&self, name: &Name) -> usize {
        OVERHEAD + name.1.len() + self.weighed + self.made_since
    }
}

fn share_of(Instance { state, keys, epoch, .. }: &Instance<Held>) -> Opened {
    let rows: Rows =
        state.opened.rows.iter().map(|(row, count)| (Blob::copy(row), *count)).collect();
    let share = Share { rows: rows.clone(), keys: keys.clone(), epoch: *epoch };
    Opened { state: State::Shared(Box::new(share)), rows }
}

fn keys_of(operator: &Operator, state: &State, env: &[Value]) -> Vec<KeyHash> {
    let mut keys = Vec::new();
    super::keys(operator, state, env, &mut |hash| keys.push(hash));
    keys.sort_unstable();
    keys
}

/// Adds every expression of an operator and of its inputs.
fn find_exprs<'a>(operator: &'a Operator, all: &mut Vec<&'a Expr>) {
    let of_order = |order: &'a [SortKey]| order.iter().map(|key| &key.expr);
    match operator {
        Operator::Scan(it) => all.extend(it.key.iter().chain(&it.least).chain(&it.greatest)),
        Operator::Values { rows } => all.extend(rows.iter().flatten()),
        Operator::Unnest { array, distinct: _ } | Operator::Numbered { array } => all.push(array),
        Operator::Map { input, filter, columns } => {
            all.extend(filter.iter().chain(columns));
            find_exprs(input, all);
        }
        Operator::Join(join) => {
            all.extend(&join.on);
            [&join.left, &join.right].into_iter().for_each(|side| find_exprs(side, all));
        }
        Operator::Aggregate { input, aggregates, groups: _ } => {
            for it in aggregates {
                all.extend(of_order(&it.order).chain(&it.filter).chain([&it.argument]));
            }
            find_exprs(input, all);
        }
        Operator::First { input, order, groups: _ } => {
            all.extend(of_order(order));
            find_exprs(input, all);
        }
        Operator::Top { input, ranking } => {
            all.extend(of_order(&ranking.order).chain(&ranking.limit).chain(&ranking.offset));
            find_exprs(input, all);
        }
        Operator::Union { inputs } => inputs.iter().for_each(|input| find_exprs(input, all)),
        Operator::Over(it) => {
            all.extend(it.over.expressions().into_iter().chain(of_order(&it.order)));
            all.extend(it.cut.iter().map(|cut| &cut.most));
            find_exprs(&it.input, all);
        }
        Operator::Recursive(it) => {
            [&it.join.left, &it.join.right].into_iter().for_each(|side| find_exprs(side, all));
        }
        Operator::Either(ways) => ways.iter().for_each(|way| find_exprs(way, all)),
        Operator::Presuming(_) => unreachable!("it is only ever a plan's body"),
    }
}

/// Instances with one name have the same rows, whatever else their environments hold.
fn namer(operator: &Operator) -> impl Fn(&[Value]) -> Name + use<> {
    let (mut exprs, mut params) = (Vec::new(), Vec::new());
    find_exprs(operator, &mut exprs);
    for expr in exprs {
        expr.visit(&mut |node| {
            if let Expr::Param(param) = node
                && !params.contains(param)
            {
                params.push(*param);
            }
        });
    }
    let place = std::ptr::from_ref(operator).addr();
    // Any others are added by the joins within it.
    move |env| (place, row::encode(params.iter().filter_map(|param| env.get(*param))))
}

/// [Opens](super::open) a join's right side. Only an operator that reads no cutoff from downstream can be shared.
pub(super) fn open<'a>(
    operator: &'a Operator,
    envs: &'a [Env],
    cutoff: &'a mut Cutoff,
    sources: &'a impl Sources,
) -> BoxFuture<'a, SqlResult<Vec<Opened>>> {
    use Operator::{Aggregate, First, Top};
    let is_whole = matches!(beneath_maps(operator), Top { .. } | Aggregate { .. } | First { .. });
    let Some(sharing) = sources.sharing().filter(|_| is_whole && cutoff.ration.is_none()) else {
        return super::open(operator, envs, cutoff, sources);
    };
    async move {
        let found = sharing.borrow_all(operator, envs);
        let lacking = envs.iter().zip(&found).filter(|(_, found)| found.is_none());
        let lacking = Vec::from_iter(lacking.map(|(env, _)| env.clone()));
        let (opened, took) = timed(super::open(operator, &lacking, cutoff, sources)).await;
        let (opened, work) = (opened?, took.steps as usize / WORK_TO_A_BYTE / lacking.len().max(1));
        let mut own = opened
            .into_iter()
            .zip(&lacking)
            .map(|(it, env)| sharing.offer(operator, env, it, work));
        Ok(found.into_iter().filter_map(|found| found.or_else(|| own.next())).collect())
    }
    .boxed()
}

impl Sharing<'_> {
    /// A fill waits for no step.
    fn borrow_all(self, operator: &Operator, envs: &[Env]) -> Vec<Option<Opened>> {
        let name = (self.subplans.bytes() > 0).then(|| namer(operator));
        let borrow = |env: &Env| {
            let seat = self.subplans.find(&name.as_ref()?(env))?;
            self.borrow(&mut *seat.try_lock().ok()?)
        };
        envs.iter().map(borrow).collect()
    }

    fn borrow(self, held: &mut Option<Instance<Held>>) -> Option<Opened> {
        let instance = held.as_mut()?;
        self.subplans.is_exact(self.cache, instance, self.epoch).then(|| share_of(instance))
    }

    /// Gives up a new instance for a share of it, if another key wants it, and it is heavy or took much `work`.
    fn offer(self, operator: &Operator, env: &[Value], opened: Opened, work: usize) -> Opened {
        let counter = postcard::ser_flavors::Size::default();
        let size = postcard::serialize_with_flavor(&opened.state, counter).expect("it only counts");
        if size.max(work) < self.subplans.least_bytes * (1 + size_of_rows(&opened.rows) / 1024) {
            return opened;
        }
        let (name, key) = (namer(operator)(env), &env[..self.cache.query.params.len()]);
        let is_wanted = self.subplans.find(&name).is_some()
            || self.subplans.is_wanted_by_two(&name, xxh3_64(&row::encode(key)));
        let seat = is_wanted.then(|| self.subplans.seat(self.cache, name.clone()));
        match seat.as_ref().and_then(|seat| seat.try_lock().ok()) {
            Some(mut held) => self.seat((operator, env, &name), opened, &mut held),
            None => opened,
        }
    }

    /// Puts a new instance in place of an older one, if there is room. Returns what its result is to hold.
    fn seat(
        self,
        (operator, env, name): (&Operator, &[Value], &Name),
        opened: Opened,
        held: &mut Option<Instance<Held>>,
    ) -> Opened {
        let (epoch, keys) = (self.epoch, keys_of(operator, &opened.state, env));
        if held.as_ref().is_some_and(|it| it.epoch >= epoch) {
            let share = Share { rows: opened.rows.clone(), keys, epoch };
            return Opened { state: State::Shared(Box::new(share)), ..opened };
        }
        *held = None;
        let state = Held::new(&opened);
        match self.subplans.charge(self.bytes, state.size(name)) {
            Some(charge) => {
                share_of(held.insert(Instance { state, epoch, through: epoch, keys, charge }))
            }
            None => opened,
        }
    }
}

/// Brings a share to the epoch of the sources. If there is no room for its instance, `state` becomes that.
pub(super) async fn step(
    operator: &Operator,
    state: &mut State,
    env: &[Value],
    stepping: &mut Stepping<'_, impl Sources>,
) -> SqlResult<Rows> {
    let State::Shared(old) = std::mem::take(state) else { unreachable!("it is a share") };
    let (sources, name) = (stepping.sources, namer(operator)(env));
    let sharing = sources.sharing().expect("sources that open shares also step them");
    let seat = sharing
        .subplans
        .find(&name)
        .unwrap_or_else(|| sharing.subplans.seat(sharing.cache, name.clone()));
    let mut held = seat.lock().await;
    let new = match sharing.borrow(&mut held) {
        Some(new) => new,
        None => {
            // This result has heard of all that its keys have had since, and so of all that the instance lacks.
            let is_heard = |it: &mut Instance<Held>| {
                (old.epoch..sharing.epoch).contains(&it.through)
                    && it.keys.iter().all(|hash| old.keys.binary_search(hash).is_ok())
            };
            match held.take_if(is_heard) {
                Some(it) => {
                    let mut it = advance((operator, env), it, sources).await?;
                    match sharing.subplans.recharge(&mut it.charge, it.state.size(&name)) {
                        true => share_of(held.insert(it)),
                        false => it.state.opened,
                    }
                }
                None => {
                    let (envs, mut cutoff) = ([env.into()], Cutoff::default());
                    let opened =
                        super::open(operator, &envs, &mut cutoff, sources).await?.remove(0);
                    sharing.seat((operator, env, &name), opened, &mut held)
                }
            }
        }
    };
    if !matches!(new.state, State::Shared(_)) {
        // Its result is charged by the meter.
        meter::make(Held::new(&new).weighed)?;
    }
    *state = new.state;
    stepping.reroutes.extend(old.keys.iter().map(|hash| (*hash, -1)));
    super::keys(operator, state, env, &mut |hash| stepping.reroutes.push((hash, 1)));
    let mut delta = new.rows;
    delta.extend(old.rows.into_iter().map(|(row, count)| (row, -count)));
    consolidate(&mut delta);
    Ok(delta)
}

/// Steps an instance with those of one result's changes that it lacks.
async fn advance(
    (operator, env): (&Operator, &[Value]),
    Instance { state: mut held, through, charge, .. }: Instance<Held>,
    sources: &impl Sources,
) -> SqlResult<Instance<Held>> {
    let epoch = sources.sharing().expect("it has been asked").epoch;
    let sources = &sources.after(through).expect("the changes of a step that shares are dated");
    let (mut stepping, mut cutoff) =
        (Stepping { sources, is_lasting: true, reroutes: Vec::new() }, Cutoff::default());
    let (delta, took) =
        timed(super::step(operator, &mut held.opened.state, env, &mut cutoff, &mut stepping)).await;
    held.opened.rows.extend(delta?);
    consolidate(&mut held.opened.rows);
    held.made_since += (took.steps / STEPS_PER_BYTE) as usize;
    if held.made_since > held.weighed / 2 {
        held = Held::new(&held.opened);
    }
    let keys = keys_of(operator, &held.opened.state, env);
    Ok(Instance { state: held, epoch, through: epoch, keys, charge })
}
