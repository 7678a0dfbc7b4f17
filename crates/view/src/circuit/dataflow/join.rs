//! Joins. The left rows are grouped by key, and each group has an instance of the right side.
//!
//! ```text
//! Δ(L ⋈ R)  =  L(old) ⋈ ΔR  +  ΔL ⋈ R(new)
//! ```
//!
//! The first term is taken before the left rows are updated and the second after the right rows
//! are, so a write that reaches both sides in one step is counted once. A left row with a new key
//! opens its right side at the new epoch. An outer join is not linear in its right side, so each
//! left row counts its matches, and its padding comes or goes when that reaches or leaves zero.
//!
//! Invariant: an index, if there is one, has every source key that any group's right side reads.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tributary_schema::{Blob, Join, KeyHash, Matching, Operator};
use tributary_value::{Scope, SqlError, SqlResult, SqlState, Value, meter, row};

use super::bulk::Bulk;
use super::rows::{Bag, Builder, Decoder, Rows, consolidate, require_present};
use super::rows::{size_of_rows, write_nulls};
use super::{Cutoff, Env, Opened, Sorted, Sources, State, Stepping, beneath_maps, shared};

/// More right rows than this are not kept for one key, if they can simply be read again.
const MOST_RIGHT_ROWS: usize = if cfg!(test) { 2 } else { 32 };

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct JoinState {
    left: State,
    /// By key. None is without left rows.
    groups: Sorted<Group>,
    #[serde(skip)]
    index: Option<Index>,
}

/// How many scans of a group's right side read a source key, by that key and the group's.
type Index = BTreeMap<(KeyHash, Blob), i32>;

#[derive(Debug, Serialize, Deserialize)]
struct Group {
    key: Blob,
    /// In the order of their bytes.
    left_rows: Sorted<LeftRow>,
    right: State,
    /// If they are not [kept](keeps_right_rows), they are read again when a left row comes or goes.
    right_rows: Option<Bag>,
}

#[derive(Debug, Serialize, Deserialize)]
struct LeftRow {
    row: Blob,
    count: i64,
    /// Always zero in an inner join, which does not care.
    matches: i64,
}

/// Right rows are needed only when a left row comes or goes. A windowed side's are held by the
/// ranking downstream already. And to read many of them again costs about as much as to pair them.
fn keeps_right_rows(join: &Join, count: usize) -> bool {
    let is_plain_scan = |it: &Operator| matches!(it, Operator::Scan(_));
    let is_constant = |it: &Operator| {
        matches!(it, Operator::Values { .. } | Operator::Unnest { .. } | Operator::Numbered { .. })
    };
    !(join.right.is_windowed()
        || is_constant(beneath_maps(&join.left))
        || count > MOST_RIGHT_ROWS && is_plain_scan(beneath_maps(&join.right)))
}

pub fn right_env(env: &[Value], key: &[u8]) -> Env {
    let mut inner = Env::from(env);
    let values = row::fields(key).map(|field| field?.to_value());
    inner.extend(values.map(|it| it.expect("a key is made of fields that were just parsed")));
    inner
}

/// `rows` grouped by the join's key, in order of key.
fn by_key(join: &Join, rows: Rows) -> SqlResult<Vec<(Blob, Rows)>> {
    let mut keyed = Vec::with_capacity(rows.len());
    for (row, count) in rows {
        keyed.push((key_in(&row, &join.key)?, (row, count)));
    }
    keyed.sort_unstable_by(|a, b| a.0.cmp(&b.0));
    let mut groups: Vec<(Blob, Rows)> = Vec::with_capacity(keyed.len());
    for (key, counted) in keyed {
        match groups.last_mut() {
            Some((last, rows)) if *last == key => rows.push(counted),
            _ => groups.push((key, Rows::from_buf([counted]))),
        }
    }
    Ok(groups)
}

fn key_in(encoded: &Blob, columns: &[usize]) -> SqlResult<Blob> {
    let field =
        |column: usize| row::fields(encoded).nth(column).ok_or_else(|| SqlError::corrupt("row"))?;
    if let [column] = columns {
        return Ok(encoded.part(field(*column)?.encoded()));
    }
    let fields = columns.iter().map(|column| Ok(field(*column)?.encoded()));
    Ok(fields.collect::<SqlResult<Vec<_>>>()?.concat().into())
}

/// Equal rows are held once with a count, so a few joins of few rows could make any number.
fn product(left: i64, right: i64) -> SqlResult<i64> {
    let product = left.checked_mul(right).filter(|product| i32::try_from(*product).is_ok());
    product
        .ok_or_else(|| SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "a join has too many rows"))
}

pub fn more_than_one_row() -> SqlError {
    let message = "more than one row returned by a subquery used as an expression";
    SqlError::new(SqlState::CARDINALITY_VIOLATION, message)
}

/// Pairs rows of the two sides.
struct Pairing<'a> {
    join: &'a Join,
    decoder: Decoder,
    /// A recursion's levels keep no right rows. Each is the next level's, and its left row seldom has a twin.
    is_level: bool,
}

impl<'a> Pairing<'a> {
    fn new(join: &'a Join, is_level: bool) -> Self {
        Self { join, decoder: Decoder::new(&join.on), is_level }
    }

    /// Pairs one left row, which counts so many `times`, and returns how many rows it matched.
    fn pair<'r>(
        &mut self,
        (left, times): (&[u8], i64),
        right: impl Iterator<Item = &'r (Blob, i64)>,
        env: &[Value],
        out: &mut Builder,
    ) -> SqlResult<i64> {
        let mut matches = 0;
        for (right, count) in right {
            out.bytes.extend_from_slice(left);
            out.bytes.extend_from_slice(right);
            if self.holds(out.row(), env)? {
                matches += count;
                out.keep(product(times, *count)?)?;
            } else {
                out.discard()?;
            }
        }
        Ok(if self.join.matching == Matching::Inner { 0 } else { matches })
    }

    /// Adds a left row's padding if it has no `matches`, or takes that back if `times` is negative.
    fn pad(&self, (left, times): (&[u8], i64), matches: i64, out: &mut Builder) -> SqlResult<()> {
        require_present(matches >= 0)?;
        match (self.join.matching, matches) {
            (Matching::Left | Matching::Scalar, 0) => {
                out.bytes.extend_from_slice(left);
                write_nulls(&mut out.bytes, self.join.right.width());
                out.keep(times)
            }
            (Matching::Scalar, 2..) => Err(more_than_one_row()),
            _ => Ok(()),
        }
    }

    /// Joins a left row to all the right rows of its key.
    fn join<'r>(
        &mut self,
        (row, count): (Blob, i64),
        right: impl Iterator<Item = &'r (Blob, i64)>,
        env: &[Value],
        out: &mut Builder,
    ) -> SqlResult<LeftRow> {
        let matches = self.pair((&row, count), right, env, out)?;
        self.pad((&row, count), matches, out)?;
        Ok(LeftRow { row, count, matches })
    }

    fn holds(&mut self, joined: &[u8], env: &[Value]) -> SqlResult<bool> {
        let Some(on) = &self.join.on else { return Ok(true) };
        on.holds(self.decoder.decode(joined)?, &Scope::new(env))
    }
}

impl Group {
    fn open(
        pairing: &mut Pairing,
        (key, mut left): (Blob, Rows),
        right: Opened,
        env: &[Value],
        out: &mut Builder,
    ) -> SqlResult<Self> {
        consolidate(&mut left);
        require_present(left.iter().all(|(_, count)| *count > 0))?;
        let left_rows = left.into_iter().map(|row| pairing.join(row, right.rows.iter(), env, out));
        let left_rows = left_rows.collect::<SqlResult<_>>()?;
        let is_kept = !pairing.is_level && keeps_right_rows(pairing.join, right.rows.len());
        let right_rows = is_kept.then(|| Bag::of(right.rows)).transpose()?;
        Ok(Self { key, left_rows, right: right.state, right_rows })
    }

    /// `L(old) ⋈ ΔR`.
    fn apply_right(
        &mut self,
        pairing: &mut Pairing,
        delta: Rows,
        env: &[Value],
        out: &mut Builder,
    ) -> SqlResult<()> {
        for LeftRow { row, count, matches } in self.left_rows.iter_mut() {
            let more = pairing.pair((row, *count), delta.iter(), env, out)?;
            if more != 0 {
                pairing.pad((row, -*count), *matches, out)?;
                *matches += more;
                pairing.pad((row, *count), *matches, out)?;
            }
        }
        if let Some(rows) = &mut self.right_rows {
            rows.apply(delta)?;
        }
        self.right_rows.take_if(|rows| !keeps_right_rows(pairing.join, rows.len()));
        Ok(())
    }

    /// `ΔL ⋈ R(new)`. The right rows are either kept or have been `read` again.
    fn apply_left(
        &mut self,
        pairing: &mut Pairing,
        delta: Rows,
        read: &[(Blob, i64)],
        env: &[Value],
        out: &mut Builder,
    ) -> SqlResult<()> {
        for counted in delta {
            let right = self.right_rows.iter().flat_map(|rows| rows.iter()).chain(read);
            let new = pairing.join(counted, right, env, out)?;
            let found = self.left_rows.find(|held| held.row.cmp(&new.row));
            let count = new.count + found.map_or(0, |at| self.left_rows.get(at).count);
            require_present(count >= 0)?;
            match found {
                Ok(at) if count == 0 => drop(self.left_rows.remove(at)),
                Ok(at) => self.left_rows.get_mut(at).count = count,
                Err(gap) => self.left_rows.insert(gap, new),
            }
        }
        Ok(())
    }

    fn keys(&self, join: &Join, env: &[Value], visit: &mut impl FnMut(KeyHash)) {
        super::keys(&join.right, &self.right, &right_env(env, &self.key), visit);
    }
}

pub async fn open(
    join: &Join,
    envs: &[Env],
    cutoff: &mut Cutoff,
    sources: &impl Sources,
) -> SqlResult<Vec<Opened>> {
    let lefts = super::open(&join.left, envs, cutoff, sources).await?;
    open_with((join, false), lefts, envs, cutoff, sources).await
}

/// For left sides that have been opened already.
pub async fn open_with(
    (join, is_level): (&Join, bool),
    lefts: Vec<Opened>,
    envs: &[Env],
    cutoff: &mut Cutoff,
    sources: &impl Sources,
) -> SqlResult<Vec<Opened>> {
    let mut grouped = Vec::with_capacity(lefts.len());
    let mut inner = Vec::new();
    for (left, env) in lefts.into_iter().zip(envs) {
        let groups = by_key(join, left.rows)?;
        meter::make(groups.len() * (size_of::<Group>() + size_of_val(&env[..])))?;
        inner.extend(groups.iter().map(|(key, _)| right_env(env, key)));
        grouped.push((left.state, groups));
    }
    let mut rights = shared::open(&join.right, &inner, cutoff, sources).await?.into_iter();
    let mut pairing = Pairing::new(join, is_level);
    let mut instances = Vec::with_capacity(envs.len());
    for ((left, groups), env) in grouped.into_iter().zip(envs) {
        let matched = &rights.as_slice()[..groups.len()];
        let count = matched.iter().map(|right| right.rows.len()).sum();
        let sizes = groups.iter().zip(matched).map(|((_, left), right)| {
            size_of_rows(left) * right.rows.len() + size_of_rows(&right.rows) * left.len()
        });
        // A condition may turn away nearly all of a large product.
        let mut joined = Builder::with_capacity(count, sizes.sum::<usize>().min(1 << 20));
        let mut opened = SmallVec::with_capacity(groups.len());
        for (left, right) in groups.into_iter().zip(&mut rights) {
            opened.push(Group::open(&mut pairing, left, right, env, &mut joined)?);
        }
        let state = JoinState { left, groups: Sorted::Flat(opened), index: None };
        let mut rows = Rows::new();
        joined.finish(&mut rows);
        instances.push(Opened { state: State::Join(Box::new(state)), rows });
    }
    Ok(instances)
}

impl JoinState {
    pub fn weigh(&self, bulk: &mut Bulk) {
        bulk.bytes += size_of::<Self>();
        bulk.add_state(&self.left);
        bulk.add_list::<Group>(self.groups.len());
        let scans = bulk.scans;
        for group in self.groups.iter() {
            bulk.add_list::<LeftRow>(group.left_rows.len());
            bulk.add_rows(group.right_rows.as_ref().map_or(0, |rows| rows.len()));
            bulk.add_state(&group.right);
        }
        bulk.add_tree::<(KeyHash, Blob, i32)>(bulk.scans - scans);
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// A recursion's level is `given` the delta to its left rows, in place of stepping that side.
    pub async fn step(
        &mut self,
        join: &Join,
        given: Option<Rows>,
        env: &[Value],
        cutoff: &mut Cutoff,
        stepping: &mut Stepping<'_, impl Sources>,
    ) -> SqlResult<Rows> {
        let mut pairing = Pairing::new(join, given.is_some());
        let mut out = Builder::default();
        if stepping.is_lasting && self.index.is_none() {
            self.index = Some(self.new_index(join, env));
        }
        for key in self.touched(join, env, stepping.sources.changed()) {
            let at = self.groups.find(|group| group.key.cmp(&key));
            let group = self.groups.get_mut(at.ok().expect("only its own groups are touched"));
            let (inner, mark) = (right_env(env, &key), stepping.reroutes.len());
            let delta =
                super::step(&join.right, &mut group.right, &inner, cutoff, stepping).await?;
            if !delta.is_empty() {
                group.apply_right(&mut pairing, delta, env, &mut out)?;
            }
            self.reindex(&key, &stepping.reroutes[mark..]);
        }
        let mut delta = match given {
            Some(delta) => delta,
            None => super::step(&join.left, &mut self.left, env, cutoff, stepping).await?,
        };
        consolidate(&mut delta);
        if !delta.is_empty() {
            self.apply_left(&mut pairing, delta, env, cutoff, stepping, &mut out).await?;
        }
        let mut rows = Rows::new();
        out.finish(&mut rows);
        consolidate(&mut rows);
        Ok(rows)
    }

    async fn apply_left(
        &mut self,
        pairing: &mut Pairing<'_>,
        delta: Rows,
        env: &[Value],
        cutoff: &mut Cutoff,
        stepping: &mut Stepping<'_, impl Sources>,
        out: &mut Builder,
    ) -> SqlResult<()> {
        let join = pairing.join;
        let deltas = by_key(join, delta)?;
        let find = |groups: &Sorted<Group>, key: &Blob| groups.find(|group| group.key.cmp(key));
        let has_rows =
            |key| find(&self.groups, key).is_ok_and(|at| self.groups.get(at).right_rows.is_some());
        let lacking = deltas.iter().filter(|(key, _)| !has_rows(key));
        let inner: Vec<Env> = lacking.map(|(key, _)| right_env(env, key)).collect();
        let mut opened =
            shared::open(&join.right, &inner, cutoff, stepping.sources).await?.into_iter();
        let mut next_opened = || opened.next().expect("one instance for each key that lacks rows");
        for (key, delta) in deltas {
            let mark = stepping.reroutes.len();
            match find(&self.groups, &key) {
                Ok(at) => {
                    let group = self.groups.get_mut(at);
                    let read = group.right_rows.is_none().then(|| next_opened().rows);
                    group.apply_left(pairing, delta, &read.unwrap_or_default(), env, out)?;
                    if group.left_rows.is_empty() {
                        let gone = self.groups.remove(at);
                        gone.keys(join, env, &mut |hash| stepping.reroutes.push((hash, -1)));
                    }
                }
                Err(gap) => {
                    let new = Group::open(pairing, (key.clone(), delta), next_opened(), env, out)?;
                    new.keys(join, env, &mut |hash| stepping.reroutes.push((hash, 1)));
                    self.groups.insert(gap, new);
                }
            }
            self.reindex(&key, &stepping.reroutes[mark..]);
        }
        Ok(())
    }

    /// The keys of the groups whose right sides read any of the `changed` source keys, in order.
    fn touched(&self, join: &Join, env: &[Value], changed: &[KeyHash]) -> Vec<Blob> {
        let has_changed = |hash: &KeyHash| changed.binary_search(hash).is_ok();
        let Some(index) = &self.index else {
            let is_touched = |group: &&Group| {
                let mut is_touched = false;
                group.keys(join, env, &mut |hash| is_touched |= has_changed(&hash));
                is_touched
            };
            return self.groups.iter().filter(is_touched).map(|group| group.key.clone()).collect();
        };
        let readers = |hash: &KeyHash| {
            let (hash, from) = (*hash, index.range((*hash, Blob::default())..));
            from.map(|(entry, _)| entry).take_while(move |(read, _)| *read == hash)
        };
        // One of many small joins must not go through all of a large step's changes.
        let mut keys: Vec<Blob> = match index.len() < changed.len() {
            true => index.keys().filter(|it| has_changed(&it.0)).map(|it| it.1.clone()).collect(),
            false => changed.iter().flat_map(readers).map(|it| it.1.clone()).collect(),
        };
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    fn new_index(&self, join: &Join, env: &[Value]) -> Index {
        let mut entries = Vec::with_capacity(self.groups.len());
        for group in self.groups.iter() {
            group.keys(join, env, &mut |hash| entries.push((hash, group.key.clone())));
        }
        entries.sort_unstable();
        entries.chunk_by(|a, b| a == b).map(|same| (same[0].clone(), same.len() as i32)).collect()
    }

    fn reindex(&mut self, key: &Blob, reroutes: &[(KeyHash, i8)]) {
        let Some(index) = &mut self.index else { return };
        for (hash, sign) in reroutes {
            let scans = index.entry((*hash, key.clone())).or_default();
            *scans += i32::from(*sign);
            if *scans == 0 {
                index.remove(&(*hash, key.clone()));
            }
        }
    }

    pub fn keys(&self, join: &Join, env: &[Value], visit: &mut impl FnMut(KeyHash)) {
        super::keys(&join.left, &self.left, env, visit);
        self.right_keys(join, env, visit);
    }

    pub fn right_keys(&self, join: &Join, env: &[Value], visit: &mut impl FnMut(KeyHash)) {
        self.groups.iter().for_each(|group| group.keys(join, env, visit));
    }
}
