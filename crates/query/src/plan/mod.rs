//! Chooses how to evaluate a [`Rel`] without a cache.
//!
//! A [`Demand`] flows down the tree: what the operators above will throw away, and what they would
//! like. Each operator passes on the part that commutes with it and applies the rest itself, so
//! that a table sees as much as possible when it picks its [`Path`].
//!
//! Invariant: a plan applies every filter of its demand. All else in a demand is only a wish, and
//! the plan says which wishes it granted.

mod access;
mod bounds;
mod copies;
mod explain;
mod filter;
mod join;
mod lock;
mod orderings;
mod recheck;
mod recursion;
mod seed;
mod shared;
mod system;
mod ties;
mod window;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use access::{Access, IndexOrder, Part, Path};
pub(crate) use bounds::{Bounds, fixed_value};
pub use explain::scans_a_table;
pub(crate) use explain::{draw_with, explain, may_stop_among_ties};
pub(crate) use lock::Lock;
pub(crate) use recheck::{Link, Recheck, Source};
pub(crate) use recursion::Recursion;
pub(crate) use shared::{Shared, Sought};
use tributary_schema::{
    Aggregate, AggregateFunction, Catalog, JoinKind, Over, Rel, SortKey, SourceId, SubqueryKind,
};
use tributary_value::{AmbientCall, Comparison, Direction, Expr, SqlResult, Value, planning};

use self::copies::Copies;
use crate::bisect::bisected;
use crate::scalar::{conjuncts, is_correlated, outer_references};

pub(crate) struct Plan {
    pub node: PlanNode,
    traits: Traits,
}

#[derive(Clone, Copy)]
struct Traits {
    /// The rows come in the demanded order.
    ordered: bool,
    /// Only rows near the probe are read.
    probed: bool,
    /// It has few rows, as far as can be told: they are not those of a whole table.
    narrow: bool,
    /// The rows may differ from one run to the next: they depend on an outer row, or are volatile.
    correlated: bool,
}

pub(crate) enum PlanNode {
    Read(Access),
    System {
        name: String,
        /// A stored view knows only the columns that the relation had when the view was made.
        width: usize,
        /// The oids or names of the relations whose rows are wanted, unless that is all of them.
        subjects: Option<Part>,
    },
    Values {
        rows: Vec<Vec<Expr>>,
    },
    Unnest {
        array: Expr,
    },
    Filter {
        input: Box<Plan>,
        condition: Expr,
    },
    /// A filter that reads no column. Unless it holds, `input` is not run.
    Guard {
        input: Box<Plan>,
        condition: Expr,
    },
    Project {
        input: Box<Plan>,
        columns: Vec<Expr>,
    },
    /// A projection that [is in order](Rel::is_in_order). So many [`Apply`]s are at the top of its input.
    InOrder {
        input: Box<Plan>,
        subqueries: usize,
        columns: Vec<Expr>,
    },
    Join(Box<Join>),
    Apply(Box<Apply>),
    /// Runs `input` with the rows of `values` as its probe. They stand one level deeper.
    Seeded {
        values: Box<Plan>,
        input: Box<Plan>,
    },
    Aggregate {
        input: Box<Plan>,
        groups: Vec<Expr>,
        aggregates: Vec<Aggregate>,
        /// See [`copies::chooses_values`].
        chooses: bool,
    },
    DistinctOn {
        input: Box<Plan>,
        on: Vec<Expr>,
    },
    Union {
        inputs: Vec<Plan>,
    },
    Sort {
        input: Box<Plan>,
        by: Vec<SortKey>,
        /// Columns that break ties as they are written: `1.0` is not `1.00`. Never with `keep`.
        exact: Vec<usize>,
        keep: Option<usize>,
    },
    Limit {
        input: Box<Plan>,
        limit: Option<Expr>,
        offset: Option<Expr>,
    },
    /// Its input is in the [whole order](Over::whole_order).
    Window {
        input: Box<Plan>,
        over: Over,
        /// Whether it gives rows before their partition has ended, which that of a recursion may never do.
        is_eager: bool,
    },
    Recursion(Box<Recursion>),
    /// The rows that a round starts from. 0 stands for the step that it is directly in.
    Working {
        levels_out: usize,
    },
    Shared(Box<Shared>),
    Once(Box<Once>),
    Lock(Box<Lock>),
    Source(Box<Source>),
}

/// Hashes a block of the driver's rows, and streams the other side past it.
pub(crate) struct Join {
    pub driver: Plan,
    pub other: Plan,
    /// Pairs that must be equal, over a driver's row and over the other's.
    pub driver_keys: Vec<Expr>,
    pub other_keys: Vec<Expr>,
    /// Whether each side has one key, and one of those is an array whose every element counts as a key.
    pub by_element: bool,
    /// Whether the driver's columns come last.
    pub swapped: bool,
    /// For a left join, how many nulls stand in for a missing match.
    pub padding: Option<usize>,
    pub condition: Option<Expr>,
    pub keeps_order: bool,
    /// Whether all of the driver must be one block, since the other side would not be the same again.
    pub reads_once: bool,
    /// Whether its blocks must be the same in each run, since the order of its rows follows them.
    pub is_steady: bool,
}

/// Runs `query` for each input row.
pub(crate) struct Apply {
    pub input: Plan,
    pub query: Plan,
    /// The input columns that it reads.
    pub arguments: Vec<usize>,
    /// Whether the same arguments give the same answer.
    pub is_stable: bool,
    pub has_effect: bool,
    /// Whether it locks rows, and so must not run for a row that may never be asked for.
    pub locks: bool,
    pub combine: Combine,
    /// How many subqueries enclose it.
    pub depth: usize,
}

pub(crate) enum Combine {
    Column(SubqueryKind),
    Lateral { on: Expr, padding: Option<usize> },
}

/// A volatile or [copied](copies) `input` that is run once, and gives the same rows to all who ask. Unlike [`Shared`],
/// this is what the query means, so rows that are too many to keep are an error.
pub(crate) struct Once {
    pub slot: usize,
    pub input: Plan,
    /// It is run again for each run of the subquery so many levels out; 0 is the one that it is in.
    /// The statement itself is the outermost, and stands for any level beyond.
    pub levels_out: usize,
}

#[derive(Clone, Default)]
struct Demand {
    filters: Vec<Expr>,
    /// The other columns, unless a filter reads them, may be null.
    columns: BTreeSet<usize>,
    order: Vec<(usize, Direction)>,
    /// About how many rows will be taken.
    rows: Option<usize>,
    /// If whoever takes the rows may stop, how many it takes at least. Further ones are locked one at a time.
    fewest: Option<usize>,
    /// Whether only the first rows in that order will be taken, though it may not be known how many.
    stops_early: bool,
    /// A join will supply tuples, and only wants rows that equal one: this is the column that each
    /// component is compared with.
    probe: Vec<Option<usize>>,
    /// Only of a sort: columns in which it must also order equal values that print differently.
    exact: Vec<usize>,
}

impl Demand {
    fn all(rel: &Rel) -> Self {
        Self { columns: (0..rel.width()).collect(), ..Self::default() }
    }

    fn reading<'a>(mut self, exprs: impl IntoIterator<Item = &'a Expr>) -> Self {
        self.columns.extend(exprs.into_iter().flat_map(Expr::columns));
        self
    }

    /// Restates the order and the probe in an input's columns, dropping what it lacks.
    fn rename(&mut self, source: impl Fn(usize) -> Option<usize>) {
        let order = self.order.iter().map(|&(column, way)| Some((source(column)?, way)));
        self.order = order.collect::<Option<_>>().unwrap_or_default();
        self.probe.iter_mut().for_each(|column| *column = column.and_then(&source));
    }
}

impl Plan {
    pub fn is_probed(&self) -> bool {
        self.traits.probed
    }

    fn leaf(node: PlanNode, rel: &Rel) -> Self {
        let correlated = rel.expressions().into_iter().any(varies);
        Self { node, traits: Traits { ordered: false, probed: false, narrow: true, correlated } }
    }

    /// Puts the operator of `rel`, which keeps the order of its input, on top of this.
    fn under(self, rel: &Rel, node: impl FnOnce(Box<Plan>) -> PlanNode) -> Self {
        let mut traits = self.traits;
        traits.correlated |= rel.expressions().into_iter().any(varies);
        Self { node: node(Box::new(self)), traits }
    }

    fn union(inputs: Vec<Plan>) -> Self {
        let traits = Traits {
            ordered: false,
            probed: inputs.iter().any(|input| input.traits.probed),
            narrow: inputs.iter().all(|input| input.traits.narrow),
            correlated: inputs.iter().any(|input| input.traits.correlated),
        };
        Self { node: PlanNode::Union { inputs }, traits }
    }

    fn unordered(mut self) -> Self {
        self.traits.ordered = false;
        self
    }
}

pub(crate) struct Planned {
    pub plan: Plan,
    pub recheck: Recheck,
    /// How many [`Shared`] and [`Once`] nodes there may be.
    pub slots: usize,
    /// The orderings that would have made for a better plan.
    pub lacking: Vec<IndexOrder>,
}

impl Planned {
    /// `published` says which indexes may be read. If it `is_target`, the first table's rows will be locked.
    pub fn new(
        rel: &Rel,
        is_target: bool,
        catalog: &Catalog,
        published: &dyn Fn(SourceId) -> bool,
    ) -> SqlResult<Self> {
        let best = Self::supposing(true, (rel, is_target), catalog, published)?;
        let reads = best.plan.reads().into_iter();
        let lacking = Vec::from_iter(reads.filter_map(|access| access.path.lacking().cloned()));
        if lacking.is_empty() {
            return Ok(best);
        }
        drop(best);
        Ok(Self { lacking, ..Self::supposing(false, (rel, is_target), catalog, published)? })
    }

    fn supposing(
        supposes: bool,
        (rel, is_target): (&Rel, bool),
        catalog: &Catalog,
        published: &dyn Fn(SourceId) -> bool,
    ) -> SqlResult<Self> {
        let (mut copies, is_steady, depth, slots) = Default::default();
        planning::run(|| {
            loop {
                let mut planner = Planner {
                    catalog,
                    published,
                    supposes,
                    copies,
                    is_steady,
                    depth,
                    slots,
                    sources: BTreeMap::new(),
                    alternatives: 64,
                };
                planner.copies.add_written_twice(rel, catalog, &mut planner.slots);
                let (plan, recheck) = match is_target {
                    true => planner.target(rel)?,
                    false => (planner.plan(rel, Demand::all(rel))?, Recheck::default()),
                };
                match planner.copies.for_another_pass() {
                    Some(wider) => copies = wider,
                    None => {
                        return Ok(Self {
                            plan,
                            recheck,
                            slots: planner.slots,
                            lacking: Vec::new(),
                        });
                    }
                }
            }
        })
    }
}

struct Planner<'a> {
    catalog: &'a Catalog,
    published: &'a dyn Fn(SourceId) -> bool,
    /// Whether it plans as if every index were stored in whatever order suits.
    supposes: bool,
    copies: Copies,
    /// Whether each run must give its rows in the same order. See [`Planner::alike`].
    is_steady: bool,
    /// How many subqueries enclose the operator being planned.
    depth: usize,
    slots: usize,
    /// The slot of each [`Source`] of the query being planned for a recheck, by its operator's address.
    sources: BTreeMap<usize, usize>,
    /// How many more times a join may plan a side again, which is otherwise exponential.
    alternatives: usize,
}

impl Planner<'_> {
    fn new_slot(&mut self) -> usize {
        self.slots += 1;
        self.slots - 1
    }

    fn operator(&mut self, rel: &Rel, mut demand: Demand) -> SqlResult<Plan> {
        planning::checkpoint();
        let leaf = match rel {
            Rel::System { name, width } => return Ok(self.system(name, *width, demand)),
            Rel::Values { rows, .. } => PlanNode::Values { rows: rows.clone() },
            Rel::Unnest { array } => PlanNode::Unnest { array: array.clone() },
            Rel::Working { .. } => {
                let nearest = outer_references(rel).pop_first();
                PlanNode::Working { levels_out: nearest.expect("a recursion has columns").0 }
            }
            Rel::Recursive { first, step, distinct } => {
                return self.recursion(rel, [first, step], *distinct, demand.filters);
            }
            Rel::Window { input, over } => {
                return self.choice(rel, demand, |it, demand| it.window(rel, input, over, demand));
            }
            Rel::Table { table, width } => return self.table(*table, *width, demand),
            Rel::Filter { input, condition } => {
                // Its input is kept whole for the other outer rows.
                demand.fewest.take_if(|_| is_correlated(condition));
                return self.guarded(condition, |planner, rest| {
                    demand.filters.splice(..0, rest);
                    planner.plan(input, demand)
                });
            }
            Rel::Project { input, columns } => return self.project(rel, input, columns, demand),
            Rel::Join { kind: kind @ JoinKind::Inner, left, right, on, lateral: false } => {
                return self.guarded(on, |it, on| it.join(*kind, [left, right], on, demand));
            }
            Rel::Join { kind, left, right, on, lateral: false } => {
                return self.join(*kind, [left, right], conjuncts(on), demand);
            }
            Rel::Join { kind, left, right, on, lateral: true } => {
                let padding = (*kind == JoinKind::Left).then(|| right.width());
                let combine = Combine::Lateral { on: on.clone(), padding };
                return self.apply(left, right, combine, demand.reading([on]));
            }
            Rel::Subquery { kind, input, query } => {
                let kept = with_first_settings(query);
                let query = kept.as_ref().unwrap_or(query);
                return self.apply(input, query, Combine::Column(*kind), demand);
            }
            Rel::Aggregate { input, groups, aggregates } => {
                let Some(slot) = self.copies.slot_of(rel) else {
                    return self.aggregate(rel, input, groups, aggregates, demand);
                };
                let whole = self.aggregate(rel, input, groups, aggregates, Demand::all(rel))?;
                return Ok(self.copy(rel, slot, whole, demand));
            }
            Rel::DistinctOn { input, on } => {
                let Some(slot) = self.copies.slot_of(rel) else {
                    return self.alike(rel, |it| it.distinct_on(rel, input, on, demand));
                };
                let columns = self.copies.columns_of(rel, &demand);
                // Without ties, each copy can still be narrowed to the keys that are wanted of it.
                // But a condition on a key could tell its spellings apart.
                if let Some(sorted) = sorted_completely(input, &columns)
                    && !copies::chooses_values(rel, self.catalog)
                {
                    demand.exact = columns.into_iter().collect();
                    return self.distinct_on(rel, &sorted, on, demand);
                }
                let all = Demand { columns, ..Demand::default() };
                let whole = self.alike(rel, |it| it.distinct_on(rel, input, on, all))?;
                return Ok(self.copy(rel, slot, whole, demand));
            }
            Rel::Union { inputs } => return self.union(inputs, demand),
            Rel::Sort { input, by } => return self.sort(rel, input, by, demand),
            Rel::Lock { input, locks } => return self.lock(input, locks, demand),
            Rel::Limit { input, .. } if rel.is_once() => return self.once(rel, input, demand),
            _ if let Some(input) = rel.fenced() => return self.fence(input, demand),
            Rel::Limit { input, limit, offset } => {
                // Where the rows are only counted, any of them will do.
                if demand.columns.is_empty() && demand.filters.is_empty() {
                    return self.limit(rel, input, limit, offset, demand);
                }
                return self
                    .choice(rel, demand, |it, all| it.limit(rel, input, limit, offset, all));
            }
        };
        Ok(self.filtered(Plan::leaf(leaf, rel), demand.filters))
    }

    fn once(&mut self, rel: &Rel, input: &Rel, mut demand: Demand) -> SqlResult<Plan> {
        let nearest = outer_references(input).first().map(|(depth, _)| *depth);
        let levels_out = nearest.unwrap_or(self.depth);
        // Nothing volatile is run twice in one run of its own subquery. But no filter may spare a row
        // its effects or its lock, as none does below a limit. To lock a row again does nothing.
        if levels_out == 0 || input.locks_rows() && !input.is_volatile() {
            return match input.calls(AmbientCall::has_effect) || input.locks_rows() {
                true => self.limit(rel, input, &None, &None, demand),
                false => self.fence(input, demand),
            };
        }
        let held = std::mem::take(&mut demand.filters);
        let below = Demand { columns: demand.columns, ..Demand::default() };
        let input = self.plan(input, below.reading(&held))?;
        let traits = Traits { ordered: false, correlated: nearest.is_some(), ..input.traits };
        let once = Once { slot: self.new_slot(), input, levels_out };
        Ok(self.filtered(Plan { node: PlanNode::Once(Box::new(once)), traits }, held))
    }

    /// Plans a choice among rows, which outer rows with the same values must make alike. So the
    /// order in which it meets them must not depend on where a page or a batch happens to end.
    fn alike(
        &mut self,
        rel: &Rel,
        plan: impl FnOnce(&mut Self) -> SqlResult<Plan>,
    ) -> SqlResult<Plan> {
        self.steadily(self.depth > 0 && !outer_references(rel).is_empty(), plan)
    }

    fn steadily(
        &mut self,
        is_steady: bool,
        plan: impl FnOnce(&mut Self) -> SqlResult<Plan>,
    ) -> SqlResult<Plan> {
        let before = std::mem::replace(&mut self.is_steady, is_steady);
        let plan = plan(self);
        self.is_steady = before;
        plan
    }

    /// Plans an operator whose rows depend on how ties fall, so that all its [copies] agree.
    fn choice(
        &mut self,
        rel: &Rel,
        demand: Demand,
        plan: impl FnOnce(&mut Self, Demand) -> SqlResult<Plan>,
    ) -> SqlResult<Plan> {
        let Some(slot) = self.copies.slot_of(rel) else {
            return self.alike(rel, |it| plan(it, demand));
        };
        let all = Demand { columns: self.copies.columns_of(rel, &demand), ..Demand::default() };
        let whole = self.alike(rel, |it| plan(it, all))?;
        Ok(self.copy(rel, slot, whole, demand))
    }

    /// One of the [copies] of `rel`. Whichever is asked first runs its `input` for them all.
    fn copy(&mut self, rel: &Rel, slot: usize, input: Plan, demand: Demand) -> Plan {
        let levels_out = outer_references(rel).first().map_or(usize::MAX, |(depth, _)| *depth);
        let traits = Traits { correlated: levels_out != usize::MAX, ..input.traits };
        let node = PlanNode::Once(Box::new(Once { slot, input, levels_out }));
        self.filtered(Plan { node, traits }, demand.filters)
    }

    fn project(
        &mut self,
        rel: &Rel,
        input: &Rel,
        outputs: &[Expr],
        mut demand: Demand,
    ) -> SqlResult<Plan> {
        // The columns from `known` on are of subqueries that run only when an output reads them.
        let subqueries = if rel.is_in_order() { input.subqueries().count() } else { 0 };
        let known = if subqueries > 0 { input.width() - subqueries } else { usize::MAX };
        let runs_one = |expr: &Expr| expr.contains(&|it| bare_column(it) >= Some(known));
        // Only bare columns and constants are substituted, so that no expression can grow.
        let held = demand.hold_back(|c| {
            matches!(outputs[c], Expr::Column(_) | Expr::Const(_)) && !runs_one(&outputs[c])
        });
        let effects = if subqueries > 0 { columns_with_effects(input) } else { BTreeSet::new() };
        let has_effect = |expr: &Expr| {
            expr.has_effect() || runs_one(expr) && !expr.columns().is_disjoint(&effects)
        };
        let kept = |(column, expr): (usize, &Expr)| {
            let is_needed = demand.columns.contains(&column) || has_effect(expr);
            if is_needed { bisected(expr.clone()) } else { Expr::NULL }
        };
        let columns: Vec<Expr> = outputs.iter().enumerate().map(kept).collect();
        demand
            .filters
            .iter_mut()
            .for_each(|f| *f = f.clone().replace_columns(|c| outputs[c].clone()));
        demand.rename(|column| bare_column(&outputs[column]));
        demand.columns.clear();
        demand.rows = demand.rows.filter(|_| held.is_empty());
        let input = self.plan(input, demand.reading(&columns))?;
        let node = |input| match subqueries {
            0 => PlanNode::Project { input, columns },
            _ => PlanNode::InOrder { input, subqueries, columns },
        };
        Ok(self.filtered(input.under(rel, node), held))
    }

    fn apply(
        &mut self,
        input: &Rel,
        query: &Rel,
        combine: Combine,
        mut demand: Demand,
    ) -> SqlResult<Plan> {
        let width = input.width();
        let references = outer_references(query);
        let arguments = references.iter().filter(|(depth, _)| *depth == 0).map(|(_, c)| *c);
        let arguments: Vec<usize> = arguments.collect();
        let held = demand.hold_back(|column| column < width);
        demand.rename(|column| (column < width).then_some(column));
        let appended = demand.columns.split_off(&width).into_iter().map(|column| column - width);
        demand.columns.extend(&arguments);
        demand.rows =
            demand.rows.filter(|_| held.is_empty() && matches!(combine, Combine::Column(_)));
        let seed = match combine {
            Combine::Column(kind) => seed::Seed::find(kind, query, width, &held),
            Combine::Lateral { .. } => None,
        };
        if seed.is_some() || !references.is_empty() || matches!(combine, Combine::Lateral { .. }) {
            self.copies.add_of_subquery(query, &mut self.slots);
        }
        let input = self.seeded(input, demand, seed)?;

        let (wanted, on) = match &combine {
            Combine::Column(SubqueryKind::Exists) => {
                (Demand { rows: Some(1), fewest: Some(1), ..Demand::default() }, None)
            }
            Combine::Column(SubqueryKind::Scalar) => (Demand::all(query), None),
            Combine::Lateral { on, .. } => {
                (Demand { columns: appended.collect(), ..Demand::default() }, Some(on))
            }
        };
        let mut stable = true;
        query.each_expression(0, &mut |expr, _| stable &= expr.is_deterministic());
        let is_once = arguments.is_empty() && on.is_none();
        let is_volatile = !is_once && query.is_volatile();
        let has_effect = !stable && query.calls(AmbientCall::has_effect);
        let locks = query.locks_rows();
        self.depth += 1;
        let query = self.plan(query, wanted)?;
        self.depth -= 1;

        let mut traits = input.traits;
        traits.correlated |= references.iter().any(|(depth, _)| *depth > 0);
        traits.correlated |= on.is_some_and(varies) || is_volatile;
        let node = PlanNode::Apply(Box::new(Apply {
            input,
            query,
            arguments,
            is_stable: stable || is_once,
            has_effect,
            locks,
            combine,
            depth: self.depth,
        }));
        Ok(self.filtered(Plan { node, traits }, held))
    }

    fn aggregate(
        &mut self,
        rel: &Rel,
        input: &Rel,
        groups: &[Expr],
        aggregates: &[Aggregate],
        mut demand: Demand,
    ) -> SqlResult<Plan> {
        let source = |column: usize| groups.get(column).and_then(bare_column);
        // Without groups there is a row even if there is no input, so not even `false` may move.
        let held = match groups {
            [] => std::mem::take(&mut demand.filters),
            _ => demand.hold_back_from_groups(rel, self.catalog, |at| source(at).is_some()),
        };
        demand.rename(source);
        let Demand { filters, columns: read, probe, .. } = demand.reading(&held);
        let filters = filters.into_iter().map(|f| f.replace_columns(|c| groups[c].clone()));
        let below = Demand { filters: filters.collect(), probe, ..Demand::default() };
        let extremes = match groups {
            [] => self.extremes(input, aggregates, &below.clone().reading(rel.expressions()))?,
            _ => None,
        };
        let aggregates = aggregates.iter().zip(groups.len()..);
        let aggregates = Vec::from_iter(aggregates.map(|(it, at)| if_read(it, read.contains(&at))));
        let below = below.reading(groups).reading(aggregates.iter().flat_map(Aggregate::inputs));
        let (chooses, columns) = (copies::chooses_values(rel, self.catalog), below.columns.clone());
        let input = match extremes {
            Some(extremes) => extremes,
            // A condition on its keys may have it run for each outer row.
            None if chooses => {
                let rows = self.steadily(self.depth > 0, |it| it.plan(input, below))?;
                rows.settled(input, &[], columns)
            }
            None => self.plan(input, below)?,
        };
        let (single, groups) = (groups.is_empty(), groups.to_vec());
        let mut plan =
            input.under(rel, |input| PlanNode::Aggregate { input, groups, aggregates, chooses });
        plan.traits.narrow |= single;
        Ok(self.filtered(plan.unordered(), held))
    }

    fn distinct_on(
        &mut self,
        rel: &Rel,
        input: &Rel,
        on: &[Expr],
        mut demand: Demand,
    ) -> SqlResult<Plan> {
        let is_key = |column| on.contains(&Expr::Column(column));
        let held = demand.hold_back(is_key);
        demand.order.clear();
        demand.rename(|column| is_key(column).then_some(column));
        demand.rows = None;
        let demand = demand.reading(on);
        let columns = demand.columns.clone();
        let input = self.plan(input, demand)?.settled(input, &[], columns);
        let plan = input.under(rel, |input| PlanNode::DistinctOn { input, on: on.to_vec() });
        Ok(self.filtered(plan.unordered(), held))
    }

    fn union(&mut self, inputs: &[Rel], mut demand: Demand) -> SqlResult<Plan> {
        demand.order.clear();
        let inputs = inputs.iter().map(|input| self.plan(input, demand.clone()));
        Ok(Plan::union(inputs.collect::<SqlResult<_>>()?))
    }

    /// A demand's `rows` is exact here: every operator that may drop rows clears it on the way.
    fn sort(
        &mut self,
        rel: &Rel,
        input: &Rel,
        by: &[SortKey],
        mut demand: Demand,
    ) -> SqlResult<Plan> {
        let (keep, exact) = (demand.rows, std::mem::take(&mut demand.exact));
        let order = by.iter().map(|key| Some((bare_column(&key.expr)?, key.direction)));
        demand.order = order.collect::<Option<_>>().unwrap_or_default();
        (demand.stops_early, demand.fewest) = (keep.is_some(), None);
        // Below, it only sizes the first page of an ordered read.
        demand.rows = keep.filter(|_| !demand.order.is_empty() && !sorts(input));
        let (demand, unsorted) = (demand.reading(rel.expressions()), input);
        let columns = demand.columns.clone();
        let mut input = self.plan(input, demand)?;
        if input.is_probed() && keep.is_none() && exact.is_empty() {
            input.traits.correlated |= rel.expressions().into_iter().any(varies);
            return Ok(input.settled(unsorted, by, columns).unordered());
        }
        if input.traits.ordered && (exact.is_empty() || !explain::leaves_ties(&input)) {
            return Ok(input.unordered());
        }
        let by = by.to_vec();
        Ok(input.under(rel, |input| PlanNode::Sort { input, by, exact, keep }).unordered())
    }

    fn limit(
        &mut self,
        rel: &Rel,
        input: &Rel,
        limit: &Option<Expr>,
        offset: &Option<Expr>,
        mut demand: Demand,
    ) -> SqlResult<Plan> {
        let held = std::mem::take(&mut demand.filters);
        let count = |expr: &Expr| match expr {
            Expr::Const(Value::Int(count)) => usize::try_from(*count).ok(),
            _ => None,
        };
        let skipped = offset.as_ref().map_or(Some(0), count);
        let rows = limit.as_ref().and_then(count).and_then(|taken| taken.checked_add(skipped?));
        let own = rows.or(limit.as_ref().filter(|it| **it != Expr::NULL).map(|_| 1));
        let fewest = own.into_iter().chain(demand.fewest).min();
        let below = Demand { columns: demand.columns, rows, fewest, ..Demand::default() };
        let input = self.plan(input, below.reading(&held))?;
        let (limit, offset) = (limit.clone(), offset.clone());
        let mut plan = input.under(rel, |input| PlanNode::Limit { input, limit, offset });
        plan.traits.narrow |= rows.is_some();
        Ok(self.filtered(plan.unordered(), held))
    }
}

/// An aggregate that nothing reads must not fail, so it gives way to one that counts nothing.
fn if_read(aggregate: &Aggregate, is_read: bool) -> Aggregate {
    if is_read || aggregate.inputs().any(Expr::has_effect) {
        return aggregate.clone();
    }
    let (function, argument, order) = (AggregateFunction::Count, Expr::NULL, Vec::new());
    Aggregate { function, argument, distinct: false, filter: None, order, ..*aggregate }
}

/// The columns of the subqueries at the top of `rel` that have an effect, or read one that has.
fn columns_with_effects(rel: &Rel) -> BTreeSet<usize> {
    let Rel::Subquery { input, query, .. } = rel else { return BTreeSet::new() };
    let mut columns = columns_with_effects(input);
    let reads_one = |(depth, column): &(usize, usize)| *depth == 0 && columns.contains(column);
    if query.calls(AmbientCall::has_effect) || outer_references(query).iter().any(reads_one) {
        columns.insert(input.width());
    }
    columns
}

/// A subquery that reads nothing of its row keeps its first answer, as in PostgreSQL, even if it reads
/// a setting that the statement goes on to change. Two rows decide any subquery's answer.
fn with_first_settings(query: &Rel) -> Option<Rel> {
    let needs_keeping = query.calls(|call| call == AmbientCall::CurrentSetting)
        && !query.is_volatile()
        && outer_references(query).iter().all(|(depth, _)| *depth > 0);
    let limit = Some(Expr::Const(Value::Int(2)));
    needs_keeping
        .then(|| Rel::once(Rel::Limit { input: query.clone().into(), limit, offset: None }))
}

/// Whether `expr` may give another value for the same row in the next run of its operator.
fn varies(expr: &Expr) -> bool {
    is_correlated(expr) || expr.is_volatile()
}

/// The same sort, with `columns` to break its ties. Rows that still tie are equal to who reads only those.
fn sorted_completely(rel: &Rel, columns: &BTreeSet<usize>) -> Option<Rel> {
    let Rel::Sort { input, by } = rel else { return None };
    let key = |column| SortKey { expr: Expr::Column(column), direction: Direction::ASCENDING };
    let by = by.iter().cloned().chain(columns.iter().copied().map(key)).collect();
    Some(Rel::Sort { input: input.clone(), by })
}

fn sorts(rel: &Rel) -> bool {
    rel.any(&|rel| matches!(rel, Rel::Sort { .. }))
}

fn bare_column(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Column(column) => Some(*column),
        _ => None,
    }
}

/// Whether `expr` has one value throughout a run of its operator.
fn is_fixed(expr: &Expr) -> bool {
    expr.columns().is_empty() && expr.is_deterministic()
}

/// The sides of an equality, if one suits `first` and the other `second`.
fn equality(
    filter: &Expr,
    first: impl Fn(&Expr) -> bool,
    second: impl Fn(&Expr) -> bool,
) -> Option<(Expr, Expr)> {
    let Expr::Compare(Comparison::Eq, a, b) = filter else { return None };
    let sides = [(a, b), (b, a)].into_iter().find(|(a, b)| first(a) && second(b));
    sides.map(|(a, b)| (Expr::clone(a), Expr::clone(b)))
}
