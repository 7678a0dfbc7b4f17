//! Flat fills: a result's rows, without the state that would keep them current.
//!
//! Most results that are filled are read once and never kept. Such a fill runs its plan an operator at a time,
//! for all of that operator's instances at once, on a [`Bench`] of a few buffers. Joining, picking columns
//! and sorting copy no values. It waits only for the keys that cannot be [lent](super::Sources::lend).
//!
//! Invariant: it gives the same rows as [`Circuit::open`](super::Circuit::open), in the same order.

mod bench;
mod groups;
mod pairs;
mod reads;

use futures::FutureExt;
use futures::future::BoxFuture;
use tributary_schema::{Operator, Plan, Ranking};
use tributary_value::{SqlResult, Value};

use self::bench::Envs;
pub use self::bench::{Bench, Table};
use super::circuit::{calls_for_checking, starts_checked};
use super::top::{Cutoff, shown_range};
use super::trials::Trials;
use super::{Page, Sources};

/// Whether a flat fill makes as few rounds of lookups as a circuit. It ranks one instance after another.
pub fn is_batched(operator: &Operator) -> bool {
    fn is_so(operator: &Operator, is_repeated: bool) -> bool {
        match operator {
            Operator::Scan(_) | Operator::Values { .. } => true,
            Operator::Unnest { .. } | Operator::Numbered { .. } => true,
            Operator::Top { input, .. } => !is_repeated && is_so(input, false),
            Operator::Map { input, .. }
            | Operator::Aggregate { input, .. }
            | Operator::First { input, .. } => is_so(input, is_repeated),
            Operator::Join(it) => {
                is_so(&it.left, is_repeated) && is_so(&it.right, is_repeated || !it.key.is_empty())
            }
            Operator::Union { inputs } => inputs.iter().all(|it| is_so(it, is_repeated)),
            Operator::Either(ways) => ways.iter().all(|it| is_so(it, is_repeated)),
            Operator::Presuming(it) => is_so(&it.unchecked, false) && is_so(&it.checked, false),
        }
    }
    is_so(operator, false)
}

/// The page has no slots, so it cannot be kept.
pub async fn fill(plan: &Plan, args: &[Value], sources: &impl Sources) -> SqlResult<Page> {
    let mut bench = Bench::take();
    let page = bench.fill(plan, args, sources).await.and_then(|table| bench.page(table));
    bench.put_back();
    page
}

impl Bench {
    /// The rows that a result shows, each with its decorations.
    pub async fn fill(
        &mut self,
        plan: &Plan,
        args: &[Value],
        sources: &impl Sources,
    ) -> SqlResult<Table> {
        let mut is_checked = starts_checked(plan, args)?;
        loop {
            let root = self.start(args);
            let filled = match self.top(plan.body(is_checked), &plan.ranking, root, sources).await {
                Ok(shown) => self.decorate(plan, shown, root, sources).await,
                failed => failed,
            };
            if std::mem::replace(&mut is_checked, true) || !calls_for_checking(plan, &filled) {
                return filled;
            }
        }
    }

    /// The rows that one instance of a ranking shows. Its window widens as a [circuit's](super::top) does.
    async fn top(
        &mut self,
        input: &Operator,
        ranking: &Ranking,
        env: Envs,
        sources: &impl Sources,
    ) -> SqlResult<Table> {
        let (shown, ways) = (shown_range(ranking, self.env(env, 0))?, input.ways());
        let (mut trials, mark) = (Trials::new(ways, shown.end), self.mark());
        loop {
            self.go_back(mark);
            let mut cutoff = trials.cutoff();
            match self.evaluate(&ways[trials.way], env, &mut cutoff, sources).await {
                Err(_) if cutoff.is_crowded => trials.advance(0),
                Ok(table) if table.len < shown.end && cutoff.through.is_some() => {
                    trials.advance(table.len)
                }
                table => return self.sorted(table?, (0, &ranking.order), env, shown),
            }
        }
    }

    /// The rows of an instance for each environment, in the order of those.
    async fn evaluate(
        &mut self,
        operator: &Operator,
        envs: Envs,
        cutoff: &mut Cutoff,
        sources: &impl Sources,
    ) -> SqlResult<Table> {
        match operator {
            _ if envs.len == 0 => Ok(self.table(operator.width())),
            Operator::Scan(scan) => self.scan(scan, envs, cutoff, sources).await,
            Operator::Values { .. } | Operator::Unnest { .. } | Operator::Numbered { .. } => {
                self.constants(operator, envs)
            }
            Operator::Map { input, filter, columns } => {
                let input = self.input(input, envs, cutoff, sources).await?;
                self.map(input, filter.as_ref(), columns, envs)
            }
            Operator::Join(join) => {
                let left = self.input(&join.left, envs, cutoff, sources).await?;
                let keys = self.keys(join, left, envs)?;
                let right = self.input(&join.right, keys.envs, cutoff, sources).await?;
                self.pair(join, (left, keys, right), envs)
            }
            Operator::Aggregate { input, groups, aggregates } => {
                let input = self.input(input, envs, cutoff, sources).await?;
                self.aggregate(input, (*groups, aggregates), envs)
            }
            Operator::First { input, groups, order } => {
                let input = self.input(input, envs, cutoff, sources).await?;
                self.firsts(input, (*groups, order), envs)
            }
            Operator::Top { input, ranking } => self.tops(input, ranking, envs, sources).await,
            Operator::Union { inputs } => {
                let mut parts = Vec::with_capacity(inputs.len());
                for input in inputs {
                    parts.push((self.input(input, envs, cutoff, sources).await?, 0));
                }
                let all = self.concatenate(operator.width(), &parts)?;
                if envs.len > 1 { self.sorted(all, (0, &[]), envs, 0..all.len) } else { Ok(all) }
            }
            Operator::Either(_) | Operator::Presuming(_) => unreachable!("its ranking has chosen"),
        }
    }

    /// [`Self::evaluate`], in the box that recursion needs.
    fn input<'a>(
        &'a mut self,
        operator: &'a Operator,
        envs: Envs,
        cutoff: &'a mut Cutoff,
        sources: &'a impl Sources,
    ) -> BoxFuture<'a, SqlResult<Table>> {
        self.evaluate(operator, envs, cutoff, sources).boxed()
    }

    fn tops<'a>(
        &'a mut self,
        input: &'a Operator,
        ranking: &'a Ranking,
        envs: Envs,
        sources: &'a impl Sources,
    ) -> BoxFuture<'a, SqlResult<Table>> {
        Box::pin(async move {
            let mut parts = Vec::with_capacity(envs.len);
            for env in 0..envs.len {
                parts.push((self.top(input, ranking, envs.only(env), sources).await?, env));
            }
            self.concatenate(input.width(), &parts)
        })
    }
}
