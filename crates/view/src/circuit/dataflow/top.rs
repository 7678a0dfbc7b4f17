//! `ORDER BY … LIMIT`.
//!
//! Where the input has a scan in the same order, a top reads only a window at its start. It picks
//! a *cutoff*, a place in that order, and from then on maintains the query over the entries up to
//! the cutoff. Filters and joins in between need no rule of their own for this.
//!
//! Invariant: it holds exactly the input's rows from entries up to the cutoff, as far as its *last*
//! row if it has one. Either there are at least `offset + limit` of them, or there is no cutoff and
//! no last row. No unseen row can outrank a held one, so the first rows held are the first rows of
//! all. When too few are left, the window is read again around a new cutoff. When far too many have
//! gathered, it picks a last row and drops the rest, which needs no shard. So it does
//! without a window, but keeps more in [reserve](reserve_for), since it would have to read all again.

use std::ops::Range;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tributary_schema::{Blob, KeyHash, Operator, Ranking};
use tributary_value::{Expr, Scope, SqlResult, Value, row_count};

use super::bulk::Bulk;
use super::leaders::reserve_for;
use super::rows::{Bag, Rows, Sorter, consolidate, count_copies, require_present, total};
use super::trials::Trials;
use super::{Env, Opened, Sources, State, Stepping, beneath_maps};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Cutoff {
    /// `None` holds everything.
    pub through: Option<Blob>,
    /// Until it is chosen, the windowed scan sets `through` to take in this many entries.
    pub wanted: usize,
    pub is_chosen: bool,
    /// Set by a scan that found more entries within the cutoff than it was willing to read.
    pub is_crowded: bool,
    /// While two inputs compete: the most entries that a scan without a window may read.
    #[serde(skip)]
    pub ration: Option<usize>,
    /// If each instance is to have a cutoff of its own, the windowed scan puts them here.
    #[serde(skip)]
    pub apart: Option<Vec<Option<Blob>>>,
}

impl Cutoff {
    /// How many entries a key may bring into a chosen window.
    pub fn most(&self) -> usize {
        self.wanted.saturating_mul(2)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Top {
    input: State,
    /// Which of its input's [ways](Operator::ways) it runs.
    way: usize,
    cutoff: Cutoff,
    /// The rows up to the last that is shown, in order, less any that are [taken](Top::take_shown).
    head: Vec<Blob>,
    /// The rows after those, in order. They may be far more, and most changes touch only them.
    tail: Bag,
    /// Rows that rank after this one are not held.
    last: Option<Blob>,
    /// How many rows it holds in all.
    length: usize,
    shown: Range<usize>,
    /// With more rows than this, the window is narrowed.
    capacity: usize,
    /// How many rows it then keeps beyond the limit.
    spare: usize,
}

/// Rows held beyond the limit, so that a refill is needed only after several have left.
pub fn spare(needed: usize) -> usize {
    (needed / 8).max(3)
}

fn capacity_for(length: usize, needed: usize, spare: usize) -> usize {
    length.max(needed).saturating_add(spare.saturating_mul(3))
}

impl Top {
    pub fn weigh(&self, bulk: &mut Bulk) {
        bulk.bytes += size_of::<Self>() + size_of_val(&*self.head);
        bulk.add_rows(self.tail.len());
        bulk.add_state(&self.input);
    }

    pub async fn open(
        input: &Operator,
        ranking: &Ranking,
        env: &[Value],
        sources: &impl Sources,
    ) -> SqlResult<Top> {
        let shown = shown_range(ranking, env)?;
        let (envs, ways) = ([env.into()], input.ways());
        let mut trials = Trials::new(ways.len(), shown.end);
        loop {
            let (Trials { way, wanted, .. }, mut cutoff) = (&trials, trials.cutoff());
            let opened = match super::open(&ways[*way], &envs, &mut cutoff, sources).await {
                Err(_) if cutoff.is_crowded => {
                    trials.advance(0);
                    continue;
                }
                opened => opened?.remove(0),
            };
            let found = total(&opened.rows) as usize;
            if found >= shown.end || cutoff.through.is_none() {
                return Top::new(
                    (*way, &ways[*way], opened),
                    (*wanted, cutoff.through),
                    ranking,
                    env,
                );
            }
            trials.advance(found);
        }
    }

    /// Over the rows from the first `wanted` entries, which run `through` a place.
    fn new(
        (way, input, mut opened): (usize, &Operator, Opened),
        (wanted, through): (usize, Option<Blob>),
        ranking: &Ranking,
        env: &[Value],
    ) -> SqlResult<Top> {
        let (shown, mut sorter) = (shown_range(ranking, env)?, Sorter::new(&ranking.order, env));
        let (mut spare, mut last) = (spare(shown.end), None);
        if !input.is_windowed() {
            spare = spare.max(reserve_for(opened.rows.len()));
            if opened.rows.len() > capacity_for(0, shown.end, spare) {
                last = sorter.shortlist(&mut opened.rows, shown.end + spare)?;
            }
        }
        let length = total(&opened.rows) as usize;
        let (head, tail) = sorter.split(opened.rows, shown.end)?;
        let capacity = capacity_for(length, shown.end, spare);
        let cutoff = Cutoff { through, wanted, is_chosen: true, ..Cutoff::default() };
        Ok(Top {
            input: opened.state,
            way,
            cutoff,
            head,
            tail,
            last,
            length,
            shown,
            capacity,
            spare,
        })
    }

    pub fn keys(&self, input: &Operator, env: &[Value], visit: &mut impl FnMut(KeyHash)) {
        super::keys(&input.ways()[self.way], &self.input, env, visit);
    }

    /// The first half of a step, which needs none of the rows that are shown. Unless those stay as
    /// they are, it returns what is left for [`Top::finish_step`] to do.
    pub async fn start_step(
        &mut self,
        input: &Operator,
        ranking: &Ranking,
        env: &[Value],
        stepping: &mut Stepping<'_, impl Sources>,
    ) -> SqlResult<Option<Rows>> {
        let input = &input.ways()[self.way];
        let mut delta =
            super::step(input, &mut self.input, env, &mut self.cutoff, stepping).await?;
        consolidate(&mut delta);
        let mut sorter = Sorter::new(&ranking.order, env);
        if let Some(last) = &self.last {
            for (row, count) in std::mem::take(&mut delta) {
                delta.extend(sorter.compare(&row, last)?.is_le().then_some((row, count)));
            }
        }
        self.length = self.length.saturating_add_signed(total(&delta) as isize);
        if self.must_read_again() {
            return Ok(Some(Rows::new()));
        }
        let (mut ahead, mut behind) = (Rows::new(), Rows::new());
        for (row, count) in delta {
            let in_tail = match self.tail.iter().next() {
                // Copies of the tail's first row may also end the head.
                Some((first, held)) if *first == row => count.max(-held),
                Some((first, _)) if sorter.compare(&row, first)?.is_gt() => count,
                // More copies than the head has room for cannot all stay in it.
                _ => count.saturating_sub_unsigned(self.shown.end as u64).max(0),
            };
            behind.extend((in_tail != 0).then(|| (row.clone(), in_tail)));
            ahead.extend((count != in_tail).then(|| (row, count - in_tail)));
        }
        sorter.update(&mut self.tail, behind)?;
        Ok(Some(ahead).filter(|ahead| !ahead.is_empty() || self.is_long()))
    }

    pub async fn finish_step(
        &mut self,
        ahead: Rows,
        input: &Operator,
        ranking: &Ranking,
        env: &[Value],
        stepping: &mut Stepping<'_, impl Sources>,
    ) -> SqlResult<()> {
        let (is_long, sources) = (self.is_long(), stepping.sources);
        let has_window = input.ways()[self.way].is_windowed();
        let reopened = match () {
            () if self.must_read_again() => Some(Top::open(input, ranking, env, sources).await?),
            // Only a new cutoff makes the input let go of what it keeps for the rows that are dropped.
            () if is_long && has_window && !matches!(self.input, State::None) => {
                sources.attempt(Top::open(input, ranking, env, sources)).await
            }
            () => None,
        };
        if let Some(reopened) = reopened {
            self.keys(input, env, &mut |hash| stepping.reroutes.push((hash, -1)));
            *self = reopened;
            self.keys(input, env, &mut |hash| stepping.reroutes.push((hash, 1)));
            return Ok(());
        }
        let (mut sorter, end) = (Sorter::new(&ranking.order, env), self.shown.end);
        sorter.apply(&mut self.head, ahead)?;
        let overflow = self.head.drain(end.min(self.head.len())..);
        sorter.update(&mut self.tail, overflow.map(|row| (row, 1)).collect())?;
        while self.head.len() < end
            && let Some((row, copies)) = self.tail.take_first(end - self.head.len())
        {
            count_copies(row.len(), copies as i64)?;
            self.head.extend(std::iter::repeat_n(row, copies));
        }
        if is_long {
            self.length -= self.tail.truncate(self.spare);
            self.last = self.tail.iter().next_back().map(|(row, _)| row.clone());
            require_present(self.last.is_some())?;
            self.capacity = capacity_for(self.length, end, self.spare);
        }
        Ok(())
    }

    fn must_read_again(&self) -> bool {
        let is_whole = self.cutoff.through.is_none() && self.last.is_none();
        self.length < self.shown.end && !is_whole || self.cutoff.is_crowded
    }

    fn is_long(&self) -> bool {
        self.length > self.capacity
    }

    fn shown_positions(&self) -> Range<usize> {
        self.shown.start.min(self.head.len())..self.shown.end.min(self.head.len())
    }

    pub fn shown(&self) -> &[Blob] {
        &self.head[self.shown_positions()]
    }

    /// Hands the shown rows to a caller that keeps them anyway, so that they are not held twice.
    pub fn take_shown(&mut self) -> Vec<Blob> {
        let shown = self.shown_positions();
        self.head.drain(shown).collect()
    }

    pub fn restore_shown(&mut self, rows: impl IntoIterator<Item = Blob>) {
        let start = self.shown_positions().start;
        self.head.splice(start..start, rows);
    }
}

pub fn shown_range(ranking: &Ranking, env: &[Value]) -> SqlResult<Range<usize>> {
    let count = |expr: &Option<Expr>, is_offset| -> SqlResult<Option<usize>> {
        let value = expr.as_ref().map(|expr| expr.eval(&[], &Scope::new(env))).transpose()?;
        value.and_then(|value| value.as_int()).map(|n| row_count(n, is_offset)).transpose()
    };
    let offset = count(&ranking.offset, true)?.unwrap_or(0);
    let limit = count(&ranking.limit, false)?.unwrap_or(usize::MAX);
    Ok(offset..offset.saturating_add(limit))
}

fn counted(rows: &[Blob], count: i64) -> impl Iterator<Item = (Blob, i64)> {
    rows.iter().map(move |row| (row.clone(), count))
}

pub async fn open(
    input: &Operator,
    ranking: &Ranking,
    envs: &[Env],
    sources: &impl Sources,
) -> SqlResult<Vec<Opened>> {
    let mut tops = open_together(input, ranking, envs, sources).await?;
    tops.resize_with(envs.len(), || None);
    let rest = tops.iter().zip(envs).filter(|(top, _)| top.is_none());
    let opening: Vec<_> = rest.map(|(_, env)| Top::open(input, ranking, env, sources)).collect();
    let mut rest = try_join_all(opening).await?.into_iter();
    let instance = |top: Top| Opened {
        rows: counted(top.shown(), 1).collect(),
        state: State::Top(Box::new(top)),
    };
    Ok(tops.into_iter().filter_map(|top| top.or_else(|| rest.next())).map(instance).collect())
}

/// Each instance has a cutoff of its own, so in general they open side by side. But over a mere
/// scan, one lookup can read a window for each, which is enough for most.
async fn open_together(
    input: &Operator,
    ranking: &Ranking,
    envs: &[Env],
    sources: &impl Sources,
) -> SqlResult<Vec<Option<Top>>> {
    let is_scan = matches!(beneath_maps(input), Operator::Scan(scan) if scan.windowed);
    let is_fixed = ranking.limit.iter().chain(&ranking.offset).all(|it| it.as_const().is_some());
    if !(is_scan && is_fixed && envs.len() > 1) {
        return Ok(Vec::new());
    }
    let needed = shown_range(ranking, &[])?.end;
    let wanted = needed.saturating_add(spare(needed));
    let mut cutoff = Cutoff { wanted, apart: Some(Vec::new()), ..Cutoff::default() };
    let opened = super::open(input, envs, &mut cutoff, sources).await?;
    let top = |((opened, through), env): ((Opened, Option<Blob>), &Env)| {
        let is_enough = total(&opened.rows) as usize >= needed || through.is_none();
        is_enough.then(|| Top::new((0, input, opened), (wanted, through), ranking, env)).transpose()
    };
    opened.into_iter().zip(cutoff.apart.into_iter().flatten()).zip(envs).map(top).collect()
}

pub async fn step(
    top: &mut Top,
    input: &Operator,
    ranking: &Ranking,
    env: &[Value],
    stepping: &mut Stepping<'_, impl Sources>,
) -> SqlResult<Rows> {
    let Some(ahead) = top.start_step(input, ranking, env, stepping).await? else {
        return Ok(Rows::new());
    };
    let mut delta: Rows = counted(top.shown(), -1).collect();
    top.finish_step(ahead, input, ranking, env, stepping).await?;
    delta.extend(counted(top.shown(), 1));
    consolidate(&mut delta);
    Ok(delta)
}
