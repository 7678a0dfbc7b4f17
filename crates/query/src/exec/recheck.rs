//! Makes rows again from the new versions of the stored rows in them. See [`Recheck`].
//!
//! Invariant: a recheck belongs to the run that found the rows, so it shares all that was evaluated once there.

use std::collections::BTreeMap;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use tributary_value::{Row, SqlResult, Value};

use super::{Operator, deferred};
use crate::plan::{Plan, Recheck, Source};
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

    /// What has become of each of the `stale` rows. They have the first locked table's key in `key`.
    pub(super) async fn recheck(
        self,
        (plan, recheck): (&'a Plan, &Recheck),
        key: &[usize],
        stale: &[Stale<'_>],
    ) -> SqlResult<Vec<Option<Row>>> {
        // Rows that differ only in that table cannot be mixed up, so one run makes them all.
        let (mut runs, mut charge) =
            (BTreeMap::<Given, Vec<usize>>::new(), self.statement().budget.charge());
        for (at, Stale { row, versions }) in stale.iter().enumerate() {
            let partners = recheck.partners.iter().map(|partner| {
                let row = pick(row, &partner.columns);
                (partner.slot, Some(row).filter(|row| row.last() != Some(&Value::Null)))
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
                let encoded = |row: &[Value]| tributary_value::key::encode(&pick(row, key));
                let made = BTreeMap::from_iter(made.into_iter().map(|row| (encoded(&row), row)));
                for &at in members {
                    if let Some(row) = made.get(&encoded(stale[at].row))
                        && self.links(recheck, row)? == self.links(recheck, stale[at].row)?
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

    fn links(self, recheck: &Recheck, row: &[Value]) -> SqlResult<Vec<u8>> {
        let mut links = Vec::new();
        self.encode(&recheck.links, row, &mut links).map(|_| links)
    }
}
