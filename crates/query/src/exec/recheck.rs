//! Makes rows again from the new versions of the stored rows in them. See [`Recheck`].
//!
//! Invariant: a recheck belongs to the run that found the rows, so it shares all that was evaluated once there.

use std::collections::BTreeMap;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use tributary_schema::Rel;
use tributary_value::{Expr, Row, SqlResult, Value, key};

use super::{Operator, deferred};
use crate::engine::serialization_failure;
use crate::plan::{Link, Plan, Recheck, Source};
use crate::scalar::pick;
use crate::tables::Batches;

/// How many runs are in flight, since each may wait for a subquery.
const CONCURRENT_RUNS: usize = 16;

/// The rows that stand in for each [`Source`], by its slot.
pub(super) type Given = BTreeMap<usize, Vec<Row>>;

/// A row that a plan gave, and how each of its locked tables has it now: `None` where it never had one.
pub(super) struct Stale<'r> {
    pub row: &'r [Value],
    pub versions: Vec<Option<Row>>,
}

impl<'a> Operator<'a, '_> {
    pub(super) fn source(self, source: &'a Source, probe: &[Row]) -> Batches<'a> {
        let Some(rows) = self.run.given().get(&source.slot) else {
            return self.run(&source.input, probe);
        };
        let rows =
            deferred(async { Ok(rows.iter().map(|it| it[..source.width].to_vec()).collect()) });
        self.each(rows, move |row| Ok(self.holds(&source.condition, &row)?.then_some(row)))
    }

    /// Whether `plan` is being run for a recheck.
    pub(super) fn rechecks(self, plan: &Plan) -> bool {
        let given = self.run.given();
        !given.is_empty() && plan.sources().any(|source| given.contains_key(&source.slot))
    }

    /// What has become of each of the `stale` rows. They have the first locked table's key in `key`, and its
    /// versions in `stored_key`.
    pub(super) async fn recheck(
        self,
        (plan, recheck): (&'a Plan, &Recheck),
        [key, stored_key]: [&[usize]; 2],
        stale: &[Stale<'_>],
    ) -> SqlResult<Vec<Option<Row>>> {
        // Rows that differ only in that table cannot be mixed up, so one run makes them all.
        let (mut runs, mut charge) =
            (BTreeMap::<Given, Vec<usize>>::new(), self.statement().budget.charge());
        for (at, Stale { row, versions }) in stale.iter().enumerate() {
            let partners = recheck.partners.iter().map(|partner| {
                let row = pick(row, &partner.columns);
                (partner.slot, Some(row).filter(|row| row.last().is_some_and(|it| !it.is_null())))
            });
            let locked = recheck.locked.iter().copied().zip(versions.iter().cloned()).skip(1);
            let given: Given =
                locked.chain(partners).map(|(slot, row)| (slot, Vec::from_iter(row))).collect();
            if !runs.contains_key(&given) {
                given.values().try_for_each(|rows| charge.add_rows(rows))?;
            }
            runs.entry(given).or_default().push(at);
        }
        let (runs, mut remade) = (Vec::from_iter(runs), vec![None; stale.len()]);
        let at_once = if self.execution.effects.has_any { 1 } else { CONCURRENT_RUNS };
        for runs in runs.chunks(at_once) {
            let made = runs.iter().map(|(given, members)| {
                let keyed =
                    members.iter().map(|at| (pick(stale[*at].row, key), &stale[*at].versions[0]));
                let first = BTreeMap::from_iter(keyed).into_values().flatten().cloned().collect();
                self.run_over(
                    plan,
                    given.clone().into_iter().chain([(recheck.locked[0], first)]).collect(),
                )
            });
            for ((_, members), made) in runs.iter().zip(try_join_all(Vec::from_iter(made)).await?) {
                let encoded = |row: &[Value], key| key::encode(&pick(row, key));
                let made =
                    BTreeMap::from_iter(made.into_iter().map(|row| (encoded(&row, key), row)));
                for &at in members {
                    let now = stale[at].versions[0].as_ref().map(|it| encoded(it, stored_key));
                    if let Some(row) = made.get(&now.unwrap_or_else(|| encoded(stale[at].row, key)))
                        && self.keeps_matches(&recheck.links, [stale[at].row, row]).await?
                    {
                        remade[at] = Some(row.clone());
                    }
                }
            }
            self.statement().pace(runs.len()).await?;
        }
        Ok(remade)
    }

    fn run_over(self, plan: &'a Plan, given: Given) -> BoxFuture<'a, SqlResult<Vec<Row>>> {
        async move {
            let run = self.run.over(&given);
            let operator = Operator { run: &run, ..self };
            operator.collect(operator.run(plan, &[]), usize::MAX).await
        }
        .boxed()
    }

    /// For the old and the new `versions` of a row, which both have a match by each of `links`.
    async fn keeps_matches(self, links: &[Link], versions: [&[Value]; 2]) -> SqlResult<bool> {
        let mut is_sure = true;
        for link in links {
            match self.keeps_match(link, versions.map(|row| pick(row, &link.columns))).await? {
                Some(false) => return Ok(false),
                kept => is_sure &= kept.is_some(),
            }
        }
        let why =
            "A row changed while the statement waited, and may have lost its match in a subquery.";
        if is_sure { Ok(true) } else { Err(serialization_failure().with_detail(why)) }
    }

    /// `None` if that may depend on which of its matches PostgreSQL would have met first.
    async fn keeps_match(self, link: &Link, [old, new]: [Row; 2]) -> SqlResult<Option<bool>> {
        let encoded = |row| self.eval_all(&link.equal, row).map(|it| key::encode(&it));
        if encoded(&old)? != encoded(&new)? {
            return Ok(Some(false));
        } else if self.eval_all(&link.compared, &old)? == self.eval_all(&link.compared, &new)? {
            return Ok(Some(true));
        }
        let Some((rows, test)) = &link.search else { return Ok(None) };
        let test_for = |row: &Row| {
            test.clone().transform(&mut |node| match node {
                Expr::Outer { column, .. } => Expr::Const(row[column].clone()),
                other => other,
            })
        };
        let input = Box::new(Rel::Filter { input: rows.clone().into(), condition: test_for(&old) });
        let groups = vec![Expr::Coalesce(vec![test_for(&new), Expr::FALSE])];
        let fates = Rel::Aggregate { input, groups, aggregates: Vec::new() };
        let fates = self.statement().query(&fates, &[], self.execution.tables).boxed().await?;
        Ok((fates.len() == 1).then(|| fates[0] == [Value::Bool(true)]))
    }
}
