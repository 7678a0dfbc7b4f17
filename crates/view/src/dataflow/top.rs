//! `ORDER BY … LIMIT`.
//!
//! Where the input has a scan in the same order, a top reads only a window at its start. It picks
//! a *horizon*, a place in that order, and from then on maintains the query over the entries up to
//! the horizon. Filters and joins in between need no rule of their own for this.
//!
//! Invariant: `rows` is exactly the input's rows from entries up to the horizon, and either there
//! are at least `offset + limit` of them or there is no horizon. No unseen row can outrank a held
//! one, so the first rows held are the first rows of all. When too few are left, or far too many
//! have gathered, the window is read again around a new horizon.

use std::ops::Range;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tributary_schema::{Blob, Operator, Ranking};
use tributary_value::{Expr, Scope, SqlError, SqlResult, SqlState, Value};

use super::rows::{Rows, Sorter, consolidate};
use super::{Env, Opened, State, Upstream};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Horizon {
    /// `None` holds everything.
    pub through: Option<Blob>,
    /// Until it is chosen, the windowed scan sets `through` to take in this many entries.
    pub wanted: usize,
    pub is_chosen: bool,
    /// Set by a scan that found more entries within the horizon than it was willing to read.
    pub is_crowded: bool,
}

impl Horizon {
    /// How many entries a key may bring into a chosen window.
    pub fn most(&self) -> usize {
        self.wanted.saturating_mul(2)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Top {
    pub input: State,
    horizon: Horizon,
    /// In order, except while a caller has [taken](Top::take_shown) some.
    rows: Vec<Blob>,
    shown: Range<usize>,
    /// With more rows than this, the window is narrowed.
    capacity: usize,
}

/// Rows held beyond the limit, so that a refill is needed only after several have left.
fn spare(needed: usize) -> usize {
    (needed / 8).max(3)
}

impl Top {
    pub async fn open(
        input: &Operator,
        ranking: &Ranking,
        env: &[Value],
        upstream: &impl Upstream,
    ) -> SqlResult<Top> {
        let shown = shown_range(ranking, env)?;
        let needed = shown.end;
        let mut wanted = needed.saturating_add(spare(needed));
        let envs = [env.into()];
        loop {
            let mut horizon = Horizon { wanted, ..Horizon::default() };
            let opened = super::open(input, &envs, &mut horizon, upstream).await?.remove(0);
            let rows = Sorter::new(&ranking.order, env).sort(opened.rows)?;
            if rows.len() >= needed || horizon.through.is_none() {
                horizon.is_chosen = true;
                let capacity =
                    rows.len().max(needed).saturating_add(spare(needed).saturating_mul(3));
                return Ok(Top { input: opened.state, horizon, rows, shown, capacity });
            }
            wanted = wanted.saturating_mul(4);
        }
    }

    pub async fn step(
        &mut self,
        input: &Operator,
        ranking: &Ranking,
        env: &[Value],
        upstream: &impl Upstream,
    ) -> SqlResult<()> {
        let delta = super::step(input, &mut self.input, env, &mut self.horizon, upstream).await?;
        if !self.horizon.is_crowded {
            if delta.is_empty() {
                return Ok(());
            }
            Sorter::new(&ranking.order, env).apply(&mut self.rows, delta)?;
        }
        let is_short = self.rows.len() < self.shown.end && self.horizon.through.is_some();
        let is_long = self.rows.len() > self.capacity && input.is_windowed();
        if is_short || is_long || self.horizon.is_crowded {
            *self = Top::open(input, ranking, env, upstream).await?;
        }
        Ok(())
    }

    fn shown_positions(&self) -> Range<usize> {
        self.shown.start.min(self.rows.len())..self.shown.end.min(self.rows.len())
    }

    pub fn shown(&self) -> &[Blob] {
        &self.rows[self.shown_positions()]
    }

    /// Hands the shown rows to a caller that keeps them anyway, so that they are not held twice.
    pub fn take_shown(&mut self) -> Vec<Blob> {
        let shown = self.shown_positions();
        self.rows.drain(shown).collect()
    }

    pub fn restore_shown(&mut self, rows: impl IntoIterator<Item = Blob>) {
        let start = self.shown_positions().start;
        self.rows.splice(start..start, rows);
    }
}

fn shown_range(ranking: &Ranking, env: &[Value]) -> SqlResult<Range<usize>> {
    let count = |expr: &Option<Expr>, clause: &str, state: [u8; 5]| -> SqlResult<Option<usize>> {
        let value = expr.as_ref().map(|expr| expr.eval(&[], &Scope::new(env))).transpose()?;
        let negative = |_| SqlError::new(SqlState(state), format!("{clause} must not be negative"));
        value
            .and_then(|value| value.as_int())
            .map(|n| usize::try_from(n).map_err(negative))
            .transpose()
    };
    let offset = count(&ranking.offset, "OFFSET", *b"2201X")?.unwrap_or(0);
    let limit = count(&ranking.limit, "LIMIT", *b"2201W")?.unwrap_or(usize::MAX);
    Ok(offset..offset.saturating_add(limit))
}

fn counted(rows: &[Blob], count: i64) -> impl Iterator<Item = (Blob, i64)> {
    rows.iter().map(move |row| (row.clone(), count))
}

/// Each instance has a horizon of its own, so they open side by side and not as a batch.
pub async fn open(
    input: &Operator,
    ranking: &Ranking,
    envs: &[Env],
    upstream: &impl Upstream,
) -> SqlResult<Vec<Opened>> {
    let opening: Vec<_> = envs.iter().map(|env| Top::open(input, ranking, env, upstream)).collect();
    let instance = |top: Top| Opened {
        rows: counted(top.shown(), 1).collect(),
        state: State::Top(Box::new(top)),
    };
    Ok(try_join_all(opening).await?.into_iter().map(instance).collect())
}

pub async fn step(
    top: &mut Top,
    input: &Operator,
    ranking: &Ranking,
    env: &[Value],
    upstream: &impl Upstream,
) -> SqlResult<Rows> {
    let mut delta: Rows = counted(top.shown(), -1).collect();
    top.step(input, ranking, env, upstream).await?;
    delta.extend(counted(top.shown(), 1));
    consolidate(&mut delta);
    Ok(delta)
}
