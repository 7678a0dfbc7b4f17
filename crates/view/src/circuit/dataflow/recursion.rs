//! `WITH RECURSIVE`. Each level is a [join](super::join) of its rows to the step, and what that puts out is the next level.
//!
//! A delta goes down the levels in turn, so a reply to a comment costs one lookup and a moved comment costs its subtree.
//! No level feeds itself, so rows that form a cycle cannot keep each other alive.
//!
//! Invariant: a distinct recursion shows each row at the first level that finds it, in the least of its spellings there.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tributary_schema::{Blob, KeyHash, Recursion};
use tributary_value::{SqlResult, Value, key, row};

use super::bulk::Bulk;
use super::join::{self, JoinState};
use super::rows::{Builder, Rows, consolidate, count_row, prefix_length, require_present};
use super::{Cutoff, Env, Opened, Sources, State, Stepping};

/// A deeper recursion fails here, and is run without its cache. Each level may wait for another node.
const MOST_LEVELS: usize = 1000;

pub fn check_level(level: usize) -> SqlResult<()> {
    (level < MOST_LEVELS).then_some(()).ok_or_else(|| tributary_query::endless_recursion(level))
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Levels {
    first: State,
    /// Their left rows are only the columns that the step reads.
    joins: Vec<JoinState>,
    /// If it is distinct, by each row's key encoding.
    finds: BTreeMap<Vec<u8>, Finds>,
}

/// The ways to one row of a distinct recursion.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Finds {
    /// How often each level finds it in each spelling, in order.
    all: Vec<(Find, i64)>,
    /// The first of those. While it moves up, the deeper level has it too, until a step gets there.
    shown: Vec<Find>,
}

/// A level and a row.
type Find = (usize, Blob);

/// For each deeper level, the rows that it may now be the first to find, or may no longer be.
type Doubts = BTreeMap<usize, Vec<Vec<u8>>>;

pub async fn open(
    plan: &Recursion,
    envs: &[Env],
    cutoff: &mut Cutoff,
    sources: &impl Sources,
) -> SqlResult<Vec<Opened>> {
    let (mut all, mut found) = (Vec::new(), Vec::new());
    for Opened { state, rows } in super::open(&plan.join.left, envs, cutoff, sources).await? {
        all.push((Levels { first: state, ..Levels::default() }, Builder::default()));
        found.push((found.len(), rows));
    }
    for level in 0.. {
        let (mut growing, mut lefts) = (Vec::new(), Vec::new());
        for (at, rows) in std::mem::take(&mut found) {
            let (levels, out) = &mut all[at];
            let rows = levels.admit(plan, (level, rows), &mut Doubts::new(), out)?;
            if !rows.is_empty() {
                growing.push(at);
                lefts.push(Opened { state: State::None, rows });
            }
        }
        if growing.is_empty() {
            break;
        }
        let envs = Vec::from_iter(growing.iter().map(|at| envs[*at].clone()));
        let joined = join::open_with((&plan.join, true), lefts, &envs, cutoff, sources).await?;
        for (at, Opened { state, rows }) in growing.into_iter().zip(joined) {
            let State::Join(state) = state else { unreachable!("it opens as a join") };
            all[at].0.joins.push(*state);
            found.push((at, right_sides(plan, rows)?));
        }
    }
    let instance = |(levels, out): (Levels, Builder)| {
        let mut rows = Rows::new();
        out.finish(&mut rows);
        Opened { state: State::Recursive(Box::new(levels)), rows }
    };
    Ok(all.into_iter().map(instance).collect())
}

fn right_sides(plan: &Recursion, joined: Rows) -> SqlResult<Rows> {
    let right = |(row, count): (Blob, i64)| {
        Ok((row.part(&row[prefix_length(&row, plan.join.key.len())?..]), count))
    };
    joined.into_iter().map(right).collect()
}

impl Levels {
    pub fn weigh(&self, bulk: &mut Bulk) {
        bulk.bytes += size_of::<Self>();
        bulk.add_state(&self.first);
        self.joins.iter().for_each(|join| join.weigh(bulk));
        bulk.add_map(&self.finds);
        bulk.bytes += self.finds.values().map(|it| 2 * size_of_val(&*it.all)).sum::<usize>();
    }

    pub fn keys(&self, plan: &Recursion, env: &[Value], visit: &mut impl FnMut(KeyHash)) {
        super::keys(&plan.join.left, &self.first, env, visit);
        self.joins.iter().for_each(|join| join.right_keys(&plan.join, env, visit));
    }

    pub async fn step(
        &mut self,
        plan: &Recursion,
        env: &[Value],
        stepping: &mut Stepping<'_, impl Sources>,
    ) -> SqlResult<Rows> {
        let (cutoff, join) = (&mut Cutoff::default(), &plan.join);
        let mut found = super::step(&join.left, &mut self.first, env, cutoff, stepping).await?;
        let (mut level, mut doubts, mut out) = (0, Doubts::new(), Builder::default());
        while level < self.joins.len() || !found.is_empty() || !doubts.is_empty() {
            let delta = self.admit(plan, (level, found), &mut doubts, &mut out)?;
            if level == self.joins.len() {
                self.joins.push(JoinState::default());
            }
            let joined = self.joins[level].step(join, Some(delta), env, cutoff, stepping);
            (found, level) = (right_sides(plan, joined.await?)?, level + 1);
        }
        while self.joins.pop_if(|last| last.is_empty()).is_some() {}
        let mut rows = Rows::new();
        out.finish(&mut rows);
        Ok(rows)
    }

    /// Takes a change in what a level finds. Puts out how the level's rows change, and returns that for its join.
    fn admit(
        &mut self,
        plan: &Recursion,
        (level, mut delta): (usize, Rows),
        doubts: &mut Doubts,
        out: &mut Builder,
    ) -> SqlResult<Rows> {
        consolidate(&mut delta);
        if plan.distinct {
            delta = self.first_finds(level, delta, doubts)?;
        }
        let mut read = Rows::with_capacity(delta.len());
        for (row, count) in delta {
            check_level(level)?;
            out.bytes.extend_from_slice(&row);
            row::write(&mut out.bytes, &Value::Int(level as i64));
            out.keep(count)?;
            read.push((Blob::copy(&row[..prefix_length(&row, plan.join.key.len())?]), count));
        }
        Ok(read)
    }

    /// The levels before this one are up to date, so it is known which rows it is the first to find.
    fn first_finds(&mut self, level: usize, delta: Rows, doubts: &mut Doubts) -> SqlResult<Rows> {
        let (mut doubted, mut out) = (doubts.remove(&level).unwrap_or_default(), Rows::new());
        for (row, count) in delta {
            count_row(3 * row.len())?;
            let key = key::encode(&row::decode(&row)?);
            self.finds.entry(key.clone()).or_default().add((level, Blob::copy(&row)), count)?;
            doubted.push(key);
        }
        doubted.sort_unstable();
        doubted.dedup();
        for key in doubted {
            let Some(Finds { all, shown }) = self.finds.get_mut(&key) else { continue };
            let first = all.first().map(|(find, _)| find);
            let (is_here, is_deeper) = (|it: &&Find| it.0 == level, |it: &&Find| it.0 > level);
            for (at, _) in first.into_iter().chain(&*shown).filter(is_deeper) {
                doubts.entry(*at).or_default().push(key.clone());
            }
            out.extend(shown.extract_if(.., |it| it.0 == level).map(|(_, row)| (row, -1)));
            out.extend(first.filter(is_here).map(|(_, row)| (row.clone(), 1)));
            shown.extend(first.filter(is_here).cloned());
            if all.is_empty() && shown.is_empty() {
                self.finds.remove(&key);
            }
        }
        consolidate(&mut out);
        Ok(out)
    }
}

impl Finds {
    fn add(&mut self, find: Find, count: i64) -> SqlResult<()> {
        let at = self.all.binary_search_by(|(held, _)| held.cmp(&find)).unwrap_or_else(|gap| {
            self.all.insert(gap, (find, 0));
            gap
        });
        self.all[at].1 += count;
        require_present(self.all[at].1 >= 0)?;
        self.all.retain(|(_, count)| *count > 0);
        Ok(())
    }
}
