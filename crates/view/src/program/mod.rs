//! Programs: a plan compiled into steps that compute a result's rows, without the state that would keep them current.
//!
//! Most results that are filled are read once and never kept, so this is what most misses run. Every plan compiles.
//!
//! Each step does its work for all of an operator's rows, and all of its instances, at once. It reads and writes
//! *registers*. One of those is a column, which says where each row's encoded value lies, or an *index*, which
//! gives a row of some other rows for each. So joining, filtering and sorting make only indexes, and a column is
//! gathered through them only if it is used.
//!
//! ```text
//!  Plan ──compile──> steps ──Machine──> read: scans and decorations, from what is lent, or else looked up
//!                                       rows: expressions, filters and joins
//!                                       rank: rankings, whose windows widen until they have enough
//!                                       groups: aggregates and window functions
//!                                       levels: recursions
//! ```
//!
//! A program waits only for the source keys that cannot be [lent](Sources::lend). Those of one step are looked up
//! together, and it goes on from there.
//!
//! Invariant: it gives the same rows as [`Circuit::open`](crate::circuit::dataflow::Circuit::open), in the same order.

mod compile;
mod groups;
mod levels;
mod machine;
mod rank;
mod read;
mod rows;
mod steps;

use futures::FutureExt;
use tributary_schema::{Operator, Plan};
use tributary_value::{SqlResult, Value};

pub use self::machine::{Machine, Table};
use self::read::Crowded;
use self::steps::{Body, Step};
use crate::circuit::dataflow::{Sources, calls_for_checking, starts_checked};

pub struct Program {
    unchecked: Body,
    /// If the plan [presumes](tributary_schema::Presumption) anything.
    checked: Option<Body>,
}

impl Program {
    /// For a plan that takes so many `arguments`.
    pub fn of(plan: &Plan, arguments: usize) -> Self {
        let body = |is_checked| compile::body(plan, plan.body(is_checked), arguments);
        let presumes = matches!(plan.body, Operator::Presuming(_));
        Self { unchecked: body(false), checked: presumes.then(|| body(true)) }
    }

    /// What `EXPLAIN` says of it.
    pub fn describe(&self) -> String {
        let steps = self.unchecked.steps.iter().filter(|it| !matches!(it, Step::Gather(_)));
        format!("Compiled: a miss runs a program of {} step(s)", steps.count())
    }

    /// The rows that a result shows, each with its decorations. It must be the program of this `plan`.
    pub async fn run<'a>(
        &'a self,
        machine: &'a mut Machine,
        (plan, args): (&Plan, &[Value]),
        sources: &impl Sources,
    ) -> SqlResult<Table<'a>> {
        let mut body = match &self.checked {
            Some(checked) if starts_checked(plan, args)? => checked,
            _ => &self.unchecked,
        };
        machine.reads.clear();
        loop {
            let outcome = machine.run(body, args, sources).await;
            match &self.checked {
                Some(checked)
                    if !std::ptr::eq(body, checked) && calls_for_checking(plan, &outcome) =>
                {
                    body = checked
                }
                _ => return outcome.map(|()| machine.table(body)),
            }
        }
    }
}

impl Machine {
    async fn run(&mut self, body: &Body, args: &[Value], sources: &impl Sources) -> SqlResult<()> {
        self.start(body, args);
        let (mut next, mut seen) = (0, levels::Seen::default());
        while let Some(step) = body.steps.get(next) {
            next += 1;
            match step {
                Step::Scan(scan) => {
                    self.borrow(scan, sources)?;
                    let fetched = match self.haul.is_complete() {
                        true => Ok(()),
                        false => self.fetch(scan, sources).boxed().await?,
                    };
                    if let Err(Crowded) = fetched.and_then(|()| self.check_ration(scan)) {
                        next = self.try_again(&body.steps, 0);
                        continue;
                    }
                    self.finish_scan(scan)?
                }
                Step::Decorate(decorations) => {
                    let unlent = self.decorate(decorations, sources)?;
                    if !unlent.is_empty() {
                        self.fetch_decorations(unlent, sources).boxed().await?
                    }
                }
                Step::Begin(top) => next = self.begin(top, next - 1)?,
                Step::End(order) => next = self.end(order, &body.steps)?,
                Step::Gather(it) => self.gather(it)?,
                Step::Constants(it) => self.constants(it)?,
                Step::Compute(it) => self.compute(it)?,
                Step::Filter(it) => self.filter(it)?,
                Step::Distinct(it) => self.distinct(it)?,
                Step::Pair(it) => self.pair(it)?,
                Step::Union(it) => self.union(it)?,
                Step::First(it) => self.first(it)?,
                Step::Aggregate(it) => self.aggregate(it)?,
                Step::Over(it) => self.over(it)?,
                Step::Level(it) => next = self.level(it, &mut seen)?,
            }
        }
        Ok(())
    }
}
