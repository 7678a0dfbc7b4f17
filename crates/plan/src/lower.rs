//! Builds operators from blocks. Variables become positions here, in a row or in the environment,
//! and each row is cut down to the columns that something downstream reads.

use tributary_schema::{
    Aggregate, Cut, Join, Matching, Operator, Partitions, Plan, Presumption, Ranking, Recursion,
    Scan, SortKey,
};
use tributary_value::{Comparison, Expr};

use crate::access::Sources;
use crate::arrange::{JoinStep, Lead, arrange, attach_for_ranking, tighten_outer_joins};
use crate::attempt::storable_order;
use crate::children::limit_children;
use crate::decorate::{Decoration, defer_columns, peel};
use crate::equalities::{drop_idle_tests, in_keyed_columns, name_rows_directly};
use crate::exists::drive_if_keyless;
use crate::logic::*;
use crate::partitions::limit_partition;
use crate::rivals::{by_time_or_in_order, may_be_many, rivals};
use crate::split::{expand_lists, limit_branches, split_alternatives};
use crate::summarise::{as_first_row, from_sources};

/// How many copies of blocks one body may make, for their alternatives or as rivals. Copies nest, so
/// without a limit a plan could double with each subquery.
const BRANCHES: usize = 24;

/// `times` are those of the arguments that may be times.
pub fn lower(sources: &mut Sources, mut ranked: Ranked, arguments: usize, times: &Vars) -> Plan {
    let env: Vec<Var> = (0..arguments).collect();
    let (Ranking { limit, offset, .. }, order) = (&ranked.ranking, ranked.whole_order());
    let list = limit.is_none().then(|| find_list(&ranked.select, &env)).flatten();
    let list = list.filter(|list| !mentions(sorted_by(&order).chain(offset)).contains(list));
    // Translation numbered its variables from the other end.
    let mut lowering = Lowering { sources, times, names: Names(Var::MAX / 2), branches: BRANCHES };
    let known = env.iter().copied().collect();
    let mut decorations = peel(&mut lowering.names, &mut ranked, &known);
    for table in lowering.overread(&ranked, &known) {
        decorations.extend(defer_columns(&mut lowering.names, &mut ranked, &table, &decorations));
    }
    let whole = Ranking { order: ranked.whole_order(), ..ranked.ranking.clone() };
    let Ranked { select: Select { block, columns }, ranking, ties } = ranked;
    let shown = mentions(&columns);
    let mut needed = &shown | &mentions(sorted_by(&whole.order));
    let keys: Vars = decorations.iter().flat_map(|it| mentions(&it.stored.conditions)).collect();
    needed.extend(&keys & &block.vars());

    let mut body = lowering.block(block.clone(), &needed, &env, window(&ranking, &ties));
    if decorations.iter().any(|it| it.is_required) {
        body =
            lowering.presuming(body, block, &decorations, (&needed, &env), window(&ranking, &ties));
    }
    let ranking = resolve_ranking(&whole, &body.layout, &env);
    let mut layout = body.layout.clone();
    let mut decorate = |it: &Decoration| {
        let access = lowering.sources.access(&it.stored, &shown, it.order.as_deref());
        layout.extend(access.layout);
        Scan { windowed: false, ..resolve_scan(access.scan, &body.layout, &env) }
    };
    let decorations = decorations.iter().map(&mut decorate).collect();
    let outputs = columns.iter().map(|column| resolve(column, &layout, &env)).collect();
    Plan { body: body.operator, ranking, decorations, outputs, list }
}

/// An argument that is read by one `= ANY`, and nowhere else, and whose elements each give rows
/// of their own.
fn find_list(Select { block, columns }: &Select, env: &[Var]) -> Option<usize> {
    let is_read = |list: &Var, rest: &Block| {
        rest.mentions().contains(list) || mentions(columns).contains(list)
    };
    let mut lists = lists_of(block, &|_| true).into_iter();
    lists.find(|(list, rest)| env.contains(list) && !is_read(list, rest)).map(|(list, _)| list)
}

/// Each array that some value which `suits` is looked for in, and the block without that search.
/// It may be among the conditions, or beneath a grouping or a partition by that value, since no group then has
/// the rows of two elements.
fn lists_of(block: &Block, suits: &dyn Fn(&Expr) -> bool) -> Vec<(Var, Block)> {
    let search = |(position, condition): (usize, &Expr)| {
        let Expr::Any(Comparison::Eq, value, array) = condition else { return None };
        let Expr::Column(list) = **array else { return None };
        let mut rest = block.clone();
        rest.conditions[position] = (**value).clone();
        suits(value).then_some((list, rest))
    };
    let mut lists: Vec<_> = block.conditions.iter().enumerate().filter_map(search).collect();
    for (position, item) in block.items.iter().enumerate().filter(|(_, item)| item.is_inner()) {
        let Relation::Derived { vars, form } = &item.relation else { continue };
        let (input, groups, vars) = match form {
            Form::Aggregate { input, .. } => (input, &input.columns, &vars[..]),
            Form::Over(it) => (&it.input.select, &it.over.partition, &vars[it.over.calls.len()..]),
            _ => continue,
        };
        let is_group = |value: &Expr| {
            let mut columns = input.columns.iter().zip(vars);
            groups.contains(value)
                && columns.any(|(column, var)| column == value && suits(&Expr::Column(*var)))
        };
        for (list, inner) in lists_of(&input.block, &is_group) {
            let mut rest = block.clone();
            match &mut rest.items[position].relation {
                Relation::Derived { form: Form::Aggregate { input, .. }, .. } => {
                    input.block = inner
                }
                Relation::Derived { form: Form::Over(it), .. } => it.input.select.block = inner,
                _ => unreachable!("it is a copy"),
            }
            lists.push((list, rest));
        }
    }
    lists
}

/// The ranking, if only its first rows are wanted.
fn window<'a>(ranking: &'a Ranking, ties: &'a [SortKey]) -> Option<Limited<'a>> {
    ranking.limit.is_some().then_some(Limited { ranking, ties })
}

/// `order` without the keys that the environment fixes for all the rows of a stored item.
fn varying(order: &[SortKey], item: &Item, known: &Vars) -> Vec<SortKey> {
    let (own, conditions) = (item.vars(), item.stored().into_iter().flat_map(|s| &s.conditions));
    let bindings = conditions.filter_map(|condition| binding(condition, &own));
    let fixed: Vec<_> = bindings.filter(|(_, value)| value.columns().is_subset(known)).collect();
    let varies = |key: &&SortKey| fixed.iter().all(|(inside, _)| **inside != key.expr);
    order.iter().filter(varies).cloned().collect()
}

struct Lowering<'a, 'b> {
    sources: &'a mut Sources<'b>,
    times: &'a Vars,
    names: Names,
    branches: usize,
}

/// An operator, and the variable in each of its columns.
struct Lowered {
    operator: Operator,
    layout: Vec<Var>,
}

impl Lowering<'_, '_> {
    /// The block's rows, with exactly those of its variables that are `needed`.
    fn block(
        &mut self,
        mut block: Block,
        needed: &Vars,
        env: &[Var],
        window: Option<Limited>,
    ) -> Lowered {
        let known = env.iter().copied().collect();
        let order = self.simplify(&mut block, (needed, &known), window);
        let order = order.as_deref();
        let contested = order.filter(|_| self.branches > 0);
        let both = contested.and_then(|order| {
            rivals(&mut self.names, &block, (needed, &known), order)
                .or_else(|| by_time_or_in_order(&block, (&known, self.times), order))
        });
        match both {
            None => {
                order.into_iter().for_each(|order| attach_for_ranking(&mut block, order));
                let mut steps = arrange(block, &known, order, Lead::InTurn);
                window.into_iter().for_each(|window| limit_children(&mut steps, window));
                self.steps(steps, needed, env)
            }
            Some(both) => {
                self.branches -= 1;
                // A fill tells which is the cheaper by their windows.
                let may_share = std::mem::take(&mut self.sources.may_share);
                let [first, second] = both.map(|steps| self.steps(steps, needed, env));
                self.sources.may_share = may_share;
                let ways = [first.operator, second.laid_out_as(&first.layout)];
                Lowered { operator: Operator::Either(Box::new(ways)), layout: first.layout }
            }
        }
    }

    /// The rules that need all of a block's conditions, some of which have only now reached it.
    /// Returns the order in which to read a window, if there is to be one.
    fn simplify(
        &mut self,
        block: &mut Block,
        (needed, known): (&Vars, &Vars),
        window: Option<Limited>,
    ) -> Option<Vec<SortKey>> {
        block.drop_unread(needed, Item::changes_no_rows);
        tighten_outer_joins(block);
        drop_idle_tests(block);
        name_rows_directly(block);
        drive_if_keyless(&mut self.names, block);
        block.drop_unread(needed, Item::changes_no_rows);
        split_alternatives(block, needed, window.is_some(), &mut self.branches);
        if let Some(window) = window {
            limit_branches(block, window, &mut self.names);
            limit_partition(block, window, &mut self.names);
        }
        let order = window.map(|Limited { ranking: Ranking { order, .. }, .. }| {
            storable_order(in_keyed_columns(block, order).as_ref().unwrap_or(order))
        });
        expand_lists(block, known, &mut self.names);
        order
    }

    /// The tables of which a query with a limit may read many more rows than it shows.
    fn overread(&mut self, query: &Ranked, known: &Vars) -> Vec<Stored> {
        let (mut block, needed) = (query.select.block.clone(), mentions(&query.select.columns));
        let needed = &needed | &mentions(sorted_by(&query.whole_order()));
        let order =
            self.simplify(&mut block, (&needed, known), window(&query.ranking, &query.ties));
        self.branches = BRANCHES;
        let Some(order) = order.filter(|order| !order.is_empty()) else { return Vec::new() };
        let by_keys = rivals(&mut self.names, &block, (&needed, known), &order).map(|[it, _]| it);
        let in_order =
            || by_time_or_in_order(&block, (known, self.times), &order).map(|[it, _]| it);
        let steps = match by_keys.or_else(in_order) {
            Some(steps) => steps.into_iter().filter(|step| step.leads.is_some()).collect(),
            None => {
                let mut steps = arrange(block, known, Some(&order), Lead::InTurn);
                let has_window = steps.iter().any(|step| step.leads.is_some());
                let first = steps.iter().position(|step| may_be_many(&step.item));
                steps.split_off(first.filter(|_| !has_window).unwrap_or(steps.len()))
            }
        };
        steps.iter().filter_map(|step| step.item.stored().cloned()).collect()
    }

    /// `unchecked`, which is `block`, beside the same with the required `decorations` joined to it.
    fn presuming(
        &mut self,
        unchecked: Lowered,
        mut block: Block,
        decorations: &[Decoration],
        (needed, env): (&Vars, &[Var]),
        window: Option<Limited>,
    ) -> Lowered {
        let required: Vec<_> =
            (0..decorations.len()).filter(|at| decorations[*at].is_required).collect();
        for mut stored in required.iter().map(|at| decorations[*at].stored.clone()) {
            block.conditions.append(&mut stored.conditions);
            block.items.push(Item::inner(Relation::Stored(stored)));
        }
        // It reads the columns that are shown too, so that it needs no sources of its own.
        self.branches = BRANCHES;
        let checked = self.block(block, needed, env, window).laid_out_as(&unchecked.layout);
        let presumption = Presumption { required, unchecked: unchecked.operator, checked };
        Lowered { operator: Operator::Presuming(Box::new(presumption)), layout: unchecked.layout }
    }

    fn steps(&mut self, steps: Vec<JoinStep>, needed: &Vars, env: &[Var]) -> Lowered {
        let known = env.iter().copied().collect();
        let live = live_after_each(&steps, needed);
        let mut joined: Option<Lowered> = None;
        for (JoinStep { item, filter, leads }, live) in steps.into_iter().zip(live) {
            let read = &(&live | &mentions(&filter)) | &mentions(&item.on);
            let order = leads.map(|order| varying(&order, &item, &known));
            let order = order.as_deref();
            let next = match joined {
                None => self.relation(item.relation, &read, env, order),
                Some(left) => self.join(left, item, &read, env, order),
            };
            joined = Some(next.narrow(filter, &live, env));
        }
        joined.expect("a block has at least one step")
    }

    fn join(
        &mut self,
        left: Lowered,
        item: Item,
        needed: &Vars,
        env: &[Var],
        order: Option<&[SortKey]>,
    ) -> Lowered {
        let read = item.relation.mentions();
        let key: Vec<usize> =
            (0..left.layout.len()).filter(|c| read.contains(&left.layout[*c])).collect();
        let inner: Vec<Var> =
            env.iter().copied().chain(key.iter().map(|c| left.layout[*c])).collect();
        let right =
            self.relation(item.relation, needed, &inner, order).narrow(Vec::new(), needed, &inner);
        let layout = [left.layout, right.layout].concat();
        let on = conjunction(item.on).map(|on| resolve(&on, &layout, env));
        let join =
            Join { left: left.operator, right: right.operator, key, on, matching: item.matching };
        Lowered { operator: Operator::Join(Box::new(join)), layout }
    }

    /// The relation's rows, with at least the `needed` variables.
    fn relation(
        &mut self,
        relation: Relation,
        needed: &Vars,
        env: &[Var],
        order: Option<&[SortKey]>,
    ) -> Lowered {
        match relation {
            Relation::Derived { mut vars, mut form } => {
                prune(&mut vars, &mut form, needed);
                Lowered { operator: self.derived(form, vars.len(), env), layout: vars }
            }
            Relation::Stored(stored) => {
                let shared = self.sources.shared_access(&stored, needed, order);
                let access = shared.unwrap_or_else(|| self.sources.access(&stored, needed, order));
                let operator = Operator::Scan(resolve_scan(access.scan, &[], env));
                Lowered { operator, layout: access.layout }.narrow(access.residual, needed, env)
            }
        }
    }

    /// An operator whose first columns are the form's.
    fn derived(&mut self, form: Form, width: usize, env: &[Var]) -> Operator {
        let constant = |expr: &Expr| resolve(expr, &[], env);
        match as_first_row(&form).map_or(form, Form::Top) {
            Form::Values(rows) => Operator::Values {
                rows: rows.iter().map(|row| row.iter().map(constant).collect()).collect(),
            },
            Form::Unnest { array, .. } if width == 2 => {
                Operator::Numbered { array: constant(&array) }
            }
            Form::Unnest { array, distinct } => {
                Operator::Unnest { array: constant(&array), distinct }
            }
            Form::Union(branches) => {
                let mut inputs: Vec<_> =
                    branches.into_iter().map(|b| self.select(b, env, None)).collect();
                if inputs.len() == 1 { inputs.remove(0) } else { Operator::Union { inputs } }
            }
            // A key that was pushed into it may have left few enough groups for the shards to keep.
            Form::Aggregate { input, aggregates }
                if !aggregates.is_empty()
                    && let Some(summary) = from_sources(&mut self.names, &input, &aggregates) =>
            {
                self.select(summary, env, None)
            }
            Form::Aggregate { input, aggregates } => self.aggregate(input, &aggregates, env),
            Form::First { input, groups, order } => {
                self.sorted(input, &order, env, None, |input, order| Operator::First {
                    input,
                    groups,
                    order,
                })
            }
            Form::Top(ranked) => {
                let (order, Ranked { select, ranking, ties }) = (ranked.whole_order(), ranked);
                let bounds =
                    resolve_ranking(&Ranking { order: Vec::new(), ..ranking.clone() }, &[], env);
                self.sorted(select, &order, env, window(&ranking, &ties), |input, order| {
                    Operator::Top { input, ranking: Ranking { order, ..bounds } }
                })
            }
            Form::Over(it) => self.over(*it, env),
            Form::Recursive(it) => self.recursion(*it, env),
        }
    }

    fn over(&mut self, mut it: Partitioned, env: &[Var]) -> Operator {
        let (shown, order) = (std::mem::take(&mut it.input.select.columns), it.input.whole_order());
        // A call's arguments are evaluated only where it needs them, so the rows carry their variables.
        let (own, mut columns) = (it.input.select.block.vars(), it.over.partition.clone());
        let mut carry = |expr: &Expr| {
            expr.clone().replace_columns(|var| match own.contains(&var) {
                true => column_for(&mut columns, &Expr::Column(var)),
                false => resolve(&Expr::Column(var), &[], env),
            })
        };
        let mut over = it.over.map(&mut carry);
        over.partition = (0..over.partition.len()).map(Expr::Column).collect();
        let order = map_order(&order[over.partition.len()..], &mut carry);
        let cut = it.cut.clone().map(|Cut { call, most }| Cut { call, most: carry(&most) });
        let shown = Vec::from_iter(shown.iter().map(|it| column_for(&mut columns, it)));
        let calls = (columns.len()..).take(over.calls.len()).map(Expr::Column);
        let outputs = calls.chain(shown).collect();
        it.input.select.columns = columns;
        let input = it.rows_to_read(&mut self.names);
        let input = self.select(input, env, None);
        map(Operator::Over(Box::new(Partitions { input, over, order, cut })), None, outputs)
    }

    /// The columns that its step reads come first, as its join's key.
    fn recursion(
        &mut self,
        Recursive { terms, working, distinct }: Recursive,
        env: &[Var],
    ) -> Operator {
        let read = terms[1].mentions();
        let mut places = Vec::from_iter(0..working.len());
        places.sort_by_key(|at| !read.contains(&working[*at]));
        let keyed = places.iter().map(|at| working[*at]).filter(|var| read.contains(var));
        let inner = Vec::from_iter(env.iter().copied().chain(keyed));
        let [first, step] = terms.map(|Select { block, columns }| Select {
            block,
            columns: places.iter().map(|at| columns[*at].clone()).collect(),
        });
        let (left, right) = (self.select(first, env, None), self.select(step, &inner, None));
        let key = (0..inner.len() - env.len()).collect();
        let join = Join { left, right, key, on: None, matching: Matching::Inner };
        places.push(working.len());
        let outputs =
            (0..places.len()).map(|at| resolve(&Expr::Column(at), &places, &[])).collect();
        map(Operator::Recursive(Box::new(Recursion { join, distinct })), None, outputs)
    }

    fn aggregate(&mut self, mut input: Select, aggregates: &[Aggregate], env: &[Var]) -> Operator {
        let groups = input.columns.len();
        let mut carry = |aggregate: &Aggregate| {
            // An argument must not be evaluated, and so fail, for a row that the filter rejects.
            let mut aggregate = aggregate.clone();
            if let Some(filter) = aggregate.filter.clone() {
                aggregate.argument = when(filter, aggregate.argument, Expr::NULL);
            }
            map_aggregate(&aggregate, |expr| column_for(&mut input.columns, expr))
        };
        let aggregates = aggregates.iter().map(&mut carry).collect();
        Operator::Aggregate { input: Box::new(self.select(input, env, None)), groups, aggregates }
    }

    /// `build` over the select's rows, which carry the sort keys for as long as it needs them.
    fn sorted(
        &mut self,
        mut select: Select,
        order: &[SortKey],
        env: &[Var],
        window: Option<Limited>,
        build: impl FnOnce(Box<Operator>, Vec<SortKey>) -> Operator,
    ) -> Operator {
        let width = select.columns.len();
        let order = map_order(order, |expr| column_for(&mut select.columns, expr));
        let sorted = build(Box::new(self.select(select, env, window)), order);
        map(sorted, None, (0..width).map(Expr::Column).collect())
    }

    fn select(&mut self, select: Select, env: &[Var], window: Option<Limited>) -> Operator {
        let rows = self.block(select.block, &mentions(&select.columns), env, window);
        let columns = select.columns.iter().map(|column| resolve(column, &rows.layout, env));
        let columns = columns.collect();
        map(rows.operator, None, columns)
    }
}

impl Lowered {
    /// Its operator, with only these of its variables.
    fn laid_out_as(self, layout: &[Var]) -> Operator {
        let columns = columns_of(layout).iter().map(|it| resolve(it, &self.layout, &[])).collect();
        map(self.operator, None, columns)
    }

    fn narrow(self, filter: Vec<Expr>, needed: &Vars, env: &[Var]) -> Lowered {
        let filter = conjunction(filter).map(|filter| resolve(&filter, &self.layout, env));
        let kept = self.layout.iter().enumerate().filter(|(_, var)| needed.contains(var));
        let (columns, layout) = kept.map(|(column, var)| (Expr::Column(column), *var)).unzip();
        Lowered { operator: map(self.operator, filter, columns), layout }
    }
}

/// Drops the columns that nothing reads, where they do not decide which rows there are.
fn prune(vars: &mut Vec<Var>, form: &mut Form, needed: &Vars) {
    let selects = match form {
        Form::Over(it) => {
            let mut rest = vars.split_off(it.over.calls.len());
            let mut is_needed = rest.iter().map(|var| needed.contains(var));
            it.input.select.columns.retain(|_| is_needed.next() == Some(true));
            rest.retain(|var| needed.contains(var));
            return vars.append(&mut rest);
        }
        Form::Union(branches) => &mut branches[..],
        Form::Top(top) => std::slice::from_mut(&mut top.select),
        Form::Unnest { .. } => {
            return vars.truncate(1 + usize::from(needed.contains(&vars[vars.len() - 1])));
        }
        _ => return,
    };
    for select in selects {
        let mut is_needed = vars.iter().map(|var| needed.contains(var));
        select.columns.retain(|_| is_needed.next() == Some(true));
    }
    vars.retain(|var| needed.contains(var));
}

/// For each step, the variables that are read after it.
fn live_after_each(steps: &[JoinStep], needed: &Vars) -> Vec<Vars> {
    let mut live = needed.clone();
    let mut after = |step: &JoinStep| {
        let after = live.clone();
        live.extend(step.item.mentions().into_iter().chain(mentions(&step.filter)));
        after
    };
    let mut all: Vec<Vars> = steps.iter().rev().map(&mut after).collect();
    all.reverse();
    all
}

fn column_for(columns: &mut Vec<Expr>, expr: &Expr) -> Expr {
    Expr::Column(position_in(columns, expr))
}

/// A map, unless it would do nothing or can be merged into one that only picks columns.
fn map(input: Operator, filter: Option<Expr>, columns: Vec<Expr>) -> Operator {
    let is_identity = columns.iter().cloned().eq((0..input.width()).map(Expr::Column));
    let only_picks = |columns: &[Expr]| columns.iter().all(|c| matches!(c, Expr::Column(_)));
    match input {
        input if filter.is_none() && is_identity => input,
        Operator::Either(ways) => {
            Operator::Either(Box::new(ways.map(|way| map(way, filter.clone(), columns.clone()))))
        }
        Operator::Map { input, filter: first, columns: picked } if only_picks(&picked) => {
            let compose = |expr: Expr| expr.replace_columns(|column| picked[column].clone());
            let filter = conjunction(first.into_iter().chain(filter.map(compose)).collect());
            Operator::Map { input, filter, columns: columns.into_iter().map(compose).collect() }
        }
        input => Operator::Map { input: Box::new(input), filter, columns },
    }
}

fn resolve(expr: &Expr, layout: &[Var], env: &[Var]) -> Expr {
    expr.clone().replace_columns(|var| match layout.iter().position(|v| *v == var) {
        Some(column) => Expr::Column(column),
        None => Expr::Param(env.iter().position(|v| *v == var).expect("a variable is in scope")),
    })
}

fn resolve_ranking(ranking: &Ranking, layout: &[Var], env: &[Var]) -> Ranking {
    let place = |expr: &Expr| resolve(expr, layout, env);
    Ranking {
        order: map_order(&ranking.order, place),
        limit: ranking.limit.as_ref().map(place),
        offset: ranking.offset.as_ref().map(place),
    }
}

fn resolve_scan(scan: Scan, layout: &[Var], env: &[Var]) -> Scan {
    let place = |expr: &Expr| resolve(expr, layout, env);
    Scan {
        key: scan.key.iter().map(place).collect(),
        least: scan.least.as_ref().map(place),
        greatest: scan.greatest.as_ref().map(place),
        ..scan
    }
}
