//! Joins. The left rows are grouped by key, and each group has an instance of the right side.
//!
//! ```text
//! Δ(L ⋈ R)  =  L(old) ⋈ ΔR  +  ΔL ⋈ R(new)
//! ```
//!
//! The first term is taken before the left rows are updated and the second after the right rows
//! are, so a write that reaches both sides in one step is counted once. A left row with a new key
//! opens its right side at the new epoch. An outer join is not linear in its right side, so there
//! the first term is the difference between the group's old and new output.

use serde::{Deserialize, Serialize};
use tributary_schema::{Blob, Join, KeyHash, Matching};
use tributary_value::{Scope, SqlError, SqlResult, SqlState, Value, meter, row};

use super::rows::{Bag, Builder, Decoder, Rows, consolidate, size_of_rows, write_nulls};
use super::{Env, Horizon, Opened, State, Upstream};

#[derive(Debug, Serialize, Deserialize)]
pub struct JoinState {
    left: State,
    /// By key. None is without left rows.
    groups: Vec<Group>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Group {
    key: Blob,
    left_rows: Bag,
    right: State,
    /// Empty unless the join [`keeps_right_rows`].
    right_rows: Bag,
}

/// A windowed right side's rows are held by the ranking downstream. Rather than hold them twice,
/// the join upqueries for them when a left row comes or goes.
fn keeps_right_rows(join: &Join) -> bool {
    !join.right.is_windowed()
}

fn right_env(env: &[Value], key: &[u8]) -> Env {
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

/// Pairs rows of the two sides.
struct Pairing<'a> {
    join: &'a Join,
    decoder: Decoder,
}

impl<'a> Pairing<'a> {
    fn new(join: &'a Join) -> Self {
        Self { join, decoder: Decoder::new(&join.on) }
    }

    /// Unless the join is inner, `right` must be all the right rows and not a delta.
    fn pair(
        &mut self,
        left: &[(Blob, i64)],
        right: &[(Blob, i64)],
        env: &[Value],
        out: &mut Builder,
    ) -> SqlResult<()> {
        for (left, times) in left {
            let mut matches = 0;
            for (right, count) in right {
                out.bytes.extend_from_slice(left);
                out.bytes.extend_from_slice(right);
                if self.holds(out.row(), env)? {
                    matches += count;
                    out.keep(product(*times, *count)?)?;
                } else {
                    out.discard()?;
                }
            }
            if matches == 0 && self.join.matching != Matching::Inner {
                out.bytes.extend_from_slice(left);
                write_nulls(&mut out.bytes, self.join.right.width());
                out.keep(*times)?;
            } else if matches > 1 && self.join.matching == Matching::Scalar {
                let message = "more than one row returned by a subquery used as an expression";
                return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message));
            }
        }
        Ok(())
    }

    fn holds(&mut self, joined: &[u8], env: &[Value]) -> SqlResult<bool> {
        let Some(on) = &self.join.on else { return Ok(true) };
        on.holds(self.decoder.decode(joined)?, &Scope::new(env))
    }
}

impl Group {
    fn new(join: &Join, key: Blob, left_rows: Rows, right: Opened) -> SqlResult<Self> {
        let right_rows = if keeps_right_rows(join) { Bag::of(right.rows)? } else { Bag::default() };
        Ok(Self { key, left_rows: Bag::of(left_rows)?, right: right.state, right_rows })
    }

    /// `L(old) ⋈ ΔR`.
    fn apply_right(
        &mut self,
        pairing: &mut Pairing,
        delta: Rows,
        env: &[Value],
        out: &mut Builder,
    ) -> SqlResult<()> {
        if pairing.join.matching == Matching::Inner {
            pairing.pair(&self.left_rows, &delta, env, out)?;
            if keeps_right_rows(pairing.join) {
                self.right_rows.apply(delta)?;
            }
            return Ok(());
        }
        let leaving: Rows =
            self.left_rows.iter().map(|(row, count)| (row.clone(), -count)).collect();
        pairing.pair(&leaving, &self.right_rows, env, out)?;
        self.right_rows.apply(delta)?;
        pairing.pair(&self.left_rows, &self.right_rows, env, out)
    }
}

pub async fn open(
    join: &Join,
    envs: &[Env],
    horizon: &mut Horizon,
    upstream: &impl Upstream,
) -> SqlResult<Vec<Opened>> {
    let lefts = super::open(&join.left, envs, horizon, upstream).await?;
    let mut grouped = Vec::with_capacity(lefts.len());
    let mut inner = Vec::new();
    for (left, env) in lefts.into_iter().zip(envs) {
        let groups = by_key(join, left.rows)?;
        meter::make(groups.len() * (size_of::<Group>() + size_of_val(&env[..])))?;
        inner.extend(groups.iter().map(|(key, _)| right_env(env, key)));
        grouped.push((left.state, groups));
    }
    let mut rights = super::open(&join.right, &inner, horizon, upstream).await?.into_iter();
    let mut pairing = Pairing::new(join);
    let mut instances = Vec::with_capacity(envs.len());
    for ((left, groups), env) in grouped.into_iter().zip(envs) {
        let mut state = JoinState { left, groups: Vec::with_capacity(groups.len()) };
        let matched = &rights.as_slice()[..groups.len()];
        let count = matched.iter().map(|right| right.rows.len()).sum();
        let sizes = groups.iter().zip(matched).map(|((_, left), right)| {
            size_of_rows(left) * right.rows.len() + size_of_rows(&right.rows) * left.len()
        });
        // A condition may turn away nearly all of a large product.
        let mut joined = Builder::with_capacity(count, sizes.sum::<usize>().min(1 << 20));
        for ((key, left_rows), right) in groups.into_iter().zip(&mut rights) {
            pairing.pair(&left_rows, &right.rows, env, &mut joined)?;
            state.groups.push(Group::new(join, key, left_rows, right)?);
        }
        let mut rows = Rows::new();
        joined.finish(&mut rows);
        instances.push(Opened { state: State::Join(Box::new(state)), rows });
    }
    Ok(instances)
}

impl JoinState {
    pub async fn step(
        &mut self,
        join: &Join,
        env: &[Value],
        horizon: &mut Horizon,
        upstream: &impl Upstream,
    ) -> SqlResult<Rows> {
        let mut pairing = Pairing::new(join);
        let mut out = Builder::default();
        for group in &mut self.groups {
            let inner = right_env(env, &group.key);
            let mut is_touched = false;
            super::keys(&join.right, &group.right, &inner, &mut |hash| {
                is_touched |= upstream.may_have_changed(hash);
            });
            if is_touched {
                let delta = super::step(&join.right, &mut group.right, &inner, horizon, upstream);
                let delta = delta.await?;
                group.apply_right(&mut pairing, delta, env, &mut out)?;
            }
        }
        let mut delta = super::step(&join.left, &mut self.left, env, horizon, upstream).await?;
        consolidate(&mut delta);
        self.apply_left(&mut pairing, delta, env, horizon, upstream, &mut out).await?;
        let mut rows = Rows::new();
        out.finish(&mut rows);
        consolidate(&mut rows);
        Ok(rows)
    }

    /// `ΔL ⋈ R(new)`.
    async fn apply_left(
        &mut self,
        pairing: &mut Pairing<'_>,
        delta: Rows,
        env: &[Value],
        horizon: &mut Horizon,
        upstream: &impl Upstream,
        out: &mut Builder,
    ) -> SqlResult<()> {
        let join = pairing.join;
        let deltas = by_key(join, delta)?;
        let lacks_rows = |key: &Blob| !keeps_right_rows(join) || self.find(key).is_err();
        let lacking = deltas.iter().filter(|(key, _)| lacks_rows(key));
        let inner: Vec<Env> = lacking.map(|(key, _)| right_env(env, key)).collect();
        let mut opened = super::open(&join.right, &inner, horizon, upstream).await?.into_iter();
        let mut next_opened = || opened.next().expect("one instance for each key that lacks rows");
        for (key, delta) in deltas {
            match self.find(&key) {
                Ok(position) => {
                    let group = &mut self.groups[position];
                    match keeps_right_rows(join) {
                        true => pairing.pair(&delta, &group.right_rows, env, out)?,
                        false => pairing.pair(&delta, &next_opened().rows, env, out)?,
                    }
                    group.left_rows.apply(delta)?;
                    if group.left_rows.is_empty() {
                        self.groups.remove(position);
                    }
                }
                Err(gap) => {
                    let right = next_opened();
                    pairing.pair(&delta, &right.rows, env, out)?;
                    self.groups.insert(gap, Group::new(join, key, delta, right)?);
                }
            }
        }
        Ok(())
    }

    fn find(&self, key: &Blob) -> Result<usize, usize> {
        self.groups.binary_search_by(|group| group.key.cmp(key))
    }

    pub fn keys(&self, join: &Join, env: &[Value], visit: &mut impl FnMut(KeyHash)) {
        super::keys(&join.left, &self.left, env, visit);
        for group in &self.groups {
            super::keys(&join.right, &group.right, &right_env(env, &group.key), visit);
        }
    }
}
