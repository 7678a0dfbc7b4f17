//! Builds operators from blocks. Variables become positions here, in a row or in the environment,
//! and each row is cut down to the columns that something downstream reads.

use tributary_schema::{Aggregate, Join, Matching, Operator, Plan, Ranking, Scan, SortKey};
use tributary_value::{Comparison, Expr};

use crate::access::{Conditions, Sources};
use crate::arrange::{JoinStep, arrange, push_conditions, tighten_outer_joins};
use crate::attempt::storable_order;
use crate::logic::*;
use crate::split::{expand_lists, limit_branches, split_alternatives};

pub fn lower(sources: &mut Sources, ranked: Ranked, arguments: usize) -> Plan {
    let order = ranked.whole_order();
    let Ranked { select: Select { mut block, columns }, ranking, .. } = ranked;
    let whole = Ranking { order, ..ranking.clone() };
    let env: Vec<Var> = (0..arguments).collect();
    let list = (whole == Ranking::default()).then(|| find_list(&block, &columns, &env)).flatten();
    let shown = mentions(&columns);
    let mut needed = &shown | &mentions(sorted_by(&whole.order));
    block.drop_unread(&needed, changes_no_rows);
    let decorations = peel_decorations(&mut block, &whole.order, &env);
    needed.extend(decorations.iter().flat_map(|stored| mentions(&stored.conditions)));

    // Translation numbered its variables from the other end.
    let mut lowering = Lowering { sources, names: Names(Var::MAX / 2) };
    let body = lowering.block(block, &needed, &env, window(&ranking));
    let ranking = resolve_ranking(&whole, &body.layout, &env);
    let mut layout = body.layout.clone();
    let mut decorate = |stored: &Stored| {
        let access = lowering.sources.access(stored, &shown, None);
        layout.extend(access.layout);
        resolve_scan(access.scan, &body.layout, &env)
    };
    let decorations = decorations.iter().map(&mut decorate).collect();
    let outputs = columns.iter().map(|column| resolve(column, &layout, &env)).collect();
    Plan { body: body.operator, ranking, decorations, outputs, list }
}

fn changes_no_rows(item: &Item) -> bool {
    item.matching == Matching::Left && item.is_at_most_one_row()
}

/// An argument that is read by one `= ANY` among the block's conditions, and nowhere else.
fn find_list(block: &Block, columns: &[Expr], env: &[Var]) -> Option<usize> {
    block.conditions.iter().enumerate().find_map(|(position, condition)| {
        let Expr::Any(Comparison::Eq, value, array) = condition else { return None };
        let Expr::Column(list) = **array else { return None };
        let mut rest = block.clone();
        rest.conditions[position] = (**value).clone();
        let is_read_elsewhere =
            rest.mentions().contains(&list) || mentions(columns).contains(&list);
        (env.contains(&list) && !is_read_elsewhere).then_some(list)
    })
}

/// Takes out the outer joins to at most one row that only the output reads. Such a join cannot
/// drop, repeat or reorder rows, so it can wait until after the limit.
fn peel_decorations(block: &mut Block, order: &[SortKey], env: &[Var]) -> Vec<Stored> {
    let mut peeled: Vec<Stored> = Vec::new();
    for index in (0..block.items.len()).rev() {
        let mut item = block.items.remove(index);
        let mut read = &block.mentions() | &mentions(sorted_by(order));
        read.extend(peeled.iter().flat_map(|stored| mentions(&stored.conditions)));
        let original = item.clone();
        push_conditions(&mut item, &env.iter().copied().collect());
        let is_free = !item.is_inner() && item.on.is_empty() && read.is_disjoint(&item.vars());
        let is_lookup = |stored: &&Stored| {
            stored.is_unique_under(&stored.conditions) && Conditions::of(stored).residual.is_empty()
        };
        match item.stored().filter(|_| is_free).filter(is_lookup) {
            Some(stored) => peeled.insert(0, stored.clone()),
            None => block.items.insert(index, original),
        }
    }
    peeled
}

/// The ranking, if only its first rows are wanted.
fn window(ranking: &Ranking) -> Option<&Ranking> {
    ranking.limit.is_some().then_some(ranking)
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
    names: Names,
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
        window: Option<&Ranking>,
    ) -> Lowered {
        let known = env.iter().copied().collect();
        block.drop_unread(needed, changes_no_rows);
        tighten_outer_joins(&mut block);
        split_alternatives(&mut block, &known);
        if let Some(ranking) = window {
            limit_branches(&mut block, ranking, &mut self.names);
        }
        let order = window.map(|ranking| storable_order(&ranking.order));
        let order = order.as_deref();
        expand_lists(&mut block, &known, &mut self.names);
        let steps = arrange(block, &known, order);
        let live = live_after_each(&steps, needed);
        let mut joined: Option<Lowered> = None;
        for (JoinStep { item, filter, leads }, live) in steps.into_iter().zip(live) {
            let read = &(&live | &mentions(&filter)) | &mentions(&item.on);
            let order = order.filter(|_| leads).map(|order| varying(order, &item, &known));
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
                let access = self.sources.access(&stored, needed, order);
                let operator = Operator::Scan(resolve_scan(access.scan, &[], env));
                Lowered { operator, layout: access.layout }.narrow(access.residual, needed, env)
            }
        }
    }

    /// An operator whose first columns are the form's.
    fn derived(&mut self, form: Form, width: usize, env: &[Var]) -> Operator {
        let constant = |expr: &Expr| resolve(expr, &[], env);
        match form {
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
            Form::Aggregate { input, aggregates } => self.aggregate(input, &aggregates, env),
            Form::First { input, groups, order } => {
                self.sorted(input, &order, env, None, |input, order| Operator::First {
                    input,
                    groups,
                    order,
                })
            }
            Form::Top(ranked) => {
                let (order, Ranked { select, ranking, .. }) = (ranked.whole_order(), ranked);
                let bounds =
                    resolve_ranking(&Ranking { order: Vec::new(), ..ranking.clone() }, &[], env);
                self.sorted(select, &order, env, window(&ranking), |input, order| Operator::Top {
                    input,
                    ranking: Ranking { order, ..bounds },
                })
            }
        }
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
        window: Option<&Ranking>,
        build: impl FnOnce(Box<Operator>, Vec<SortKey>) -> Operator,
    ) -> Operator {
        let width = select.columns.len();
        let order = map_order(order, |expr| column_for(&mut select.columns, expr));
        let sorted = build(Box::new(self.select(select, env, window)), order);
        map(sorted, None, (0..width).map(Expr::Column).collect())
    }

    fn select(&mut self, select: Select, env: &[Var], window: Option<&Ranking>) -> Operator {
        let rows = self.block(select.block, &mentions(&select.columns), env, window);
        let columns = select.columns.iter().map(|column| resolve(column, &rows.layout, env));
        let columns = columns.collect();
        map(rows.operator, None, columns)
    }
}

impl Lowered {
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
    Expr::Column(columns.iter().position(|column| column == expr).unwrap_or_else(|| {
        columns.push(expr.clone());
        columns.len() - 1
    }))
}

/// A map, unless it would do nothing or can be merged into one that only picks columns.
fn map(input: Operator, filter: Option<Expr>, columns: Vec<Expr>) -> Operator {
    let is_identity = columns.iter().cloned().eq((0..input.width()).map(Expr::Column));
    let only_picks = |columns: &[Expr]| columns.iter().all(|c| matches!(c, Expr::Column(_)));
    match input {
        input if filter.is_none() && is_identity => input,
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
