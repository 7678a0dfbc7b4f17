//! Turns a plan's operators into steps.
//!
//! Picking a column, or carrying one through a join, makes no step. The column is only noted as lying behind an
//! index, and is gathered where a step first needs it.
//!
//! Invariant: what was gathered within one way of a ranking, or a recursion's step, is not used outside it, since that may not have run.

use std::collections::BTreeSet;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use tributary_schema::{self as schema, Join, Matching, Operator, Plan, Ranking, SortKey};
use tributary_value::{Direction, Expr};

use super::steps::*;

/// A register that may not have been made yet.
#[derive(Clone)]
enum Lazy {
    Made(Register),
    Behind(Register, Rc<Lazy>),
}

impl Lazy {
    fn behind(&self, index: Register) -> Self {
        Self::Behind(index, Rc::new(self.clone()))
    }
}

fn all_behind(columns: &[Lazy], index: Register) -> Vec<Lazy> {
    columns.iter().map(|column| column.behind(index)).collect()
}

fn all_made(registers: &[Register]) -> Vec<Lazy> {
    registers.iter().copied().map(Lazy::Made).collect()
}

/// What an operator runs for.
struct Instances {
    /// Any register with a row for each.
    all: Register,
    /// Their parameters that follow the cache's arguments.
    env: Vec<Lazy>,
    /// See [`Scan::groups`].
    groups: Option<Lazy>,
}

/// What an operator gives.
struct Rows<'p> {
    owners: Register,
    columns: Vec<Lazy>,
    window: Option<Window<'p>>,
}

/// How some rows come from a windowed scan.
struct Window<'p> {
    ranks: Lazy,
    /// The source's.
    order: &'p [SortKey],
    /// For each of the rows' columns that is one of the source's, the source's expression for it.
    origins: Vec<Option<&'p Expr>>,
    /// Whether every entry has made a row.
    is_lossless: bool,
}

impl Window<'_> {
    /// The keys that are left of an `order` which starts with all of the source's.
    fn rest_of<'o>(&self, order: &'o [SortKey]) -> Option<&'o [SortKey]> {
        let (first, rest) = order.split_at_checked(self.order.len())?;
        let is_same = |(key, own): (&SortKey, &SortKey)| {
            let is_known = key.expr.columns().iter().all(|at| self.origins[*at].is_some())
                && !key.expr.contains(&|it| matches!(it, Expr::Param(_)));
            let origin = |at: usize| self.origins[at].expect("it is known").clone();
            key.direction == own.direction
                && is_known
                && key.expr.clone().replace_columns(origin) == own.expr
        };
        first.iter().zip(self.order).all(is_same).then_some(rest)
    }
}

/// The row and the environment that some expressions are evaluated for.
#[derive(Clone, Copy)]
struct Scope<'a> {
    columns: &'a [Lazy],
    env: &'a [Lazy],
    /// Leads from the rows to the environments, unless they are the same.
    owners: Option<Register>,
}

impl Instances {
    fn scope(&self) -> Scope<'_> {
        Scope { columns: &[], env: &self.env, owners: None }
    }
}

impl Rows<'_> {
    fn new(owners: Register, columns: &[Register]) -> Self {
        Self { owners, columns: all_made(columns), window: None }
    }

    fn scope<'a>(&'a self, instances: &'a Instances) -> Scope<'a> {
        Scope { columns: &self.columns, env: &instances.env, owners: Some(self.owners) }
    }
}

struct Compiler {
    arguments: usize,
    steps: Vec<Step>,
    registers: u32,
    /// By index, and by what lies behind it.
    gathered: FxHashMap<(Register, Register), Register>,
}

pub fn body(plan: &Plan, operator: &Operator, arguments: usize) -> Body {
    let mut compiler =
        Compiler { arguments, steps: Vec::new(), registers: 1, gathered: FxHashMap::default() };
    let root = Instances { all: Register::ROOT, env: Vec::new(), groups: None };
    let mut rows = match plan.ranking == Ranking::default() && is_one_row(operator) {
        true => compiler.operator(operator, &root),
        false => compiler.top(operator, &plan.ranking, &root),
    };
    let kinds = compiler.decorate(plan, &mut rows, &root);
    let fields = compiler.make_all(&rows.columns);
    let Compiler { steps, registers, .. } = compiler;
    Body { steps, registers: registers as usize, owners: rows.owners, fields, kinds }
}

fn is_one_row(operator: &Operator) -> bool {
    match operator {
        Operator::Values { rows } => rows.len() == 1,
        Operator::Map { input, .. } => is_one_row(input),
        _ => false,
    }
}

impl Compiler {
    fn register(&mut self) -> Register {
        self.registers += 1;
        Register(self.registers - 1)
    }

    fn registers(&mut self, count: usize) -> Vec<Register> {
        (0..count).map(|_| self.register()).collect()
    }

    fn make(&mut self, lazy: &Lazy) -> Register {
        let (index, from) = match lazy {
            Lazy::Made(register) => return *register,
            Lazy::Behind(index, inner) => (*index, self.make(inner)),
        };
        if let Some(known) = self.gathered.get(&(index, from)) {
            return *known;
        }
        let to = self.register();
        self.steps.push(Step::Gather(Gather { index, from, to }));
        self.gathered.insert((index, from), to);
        to
    }

    fn make_all(&mut self, lazies: &[Lazy]) -> Vec<Register> {
        lazies.iter().map(|lazy| self.make(lazy)).collect()
    }

    /// The register that has the value of a column, or of a parameter that is no argument.
    fn stored(&mut self, expr: &Expr, scope: Scope) -> Option<Register> {
        let lazy = match expr {
            Expr::Column(at) => scope.columns.get(*at)?.clone(),
            Expr::Param(at) => {
                let param = scope.env.get(at.checked_sub(self.arguments)?)?;
                scope.owners.map_or(param.clone(), |owners| param.behind(owners))
            }
            _ => return None,
        };
        Some(self.make(&lazy))
    }

    fn inputs<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>, scope: Scope) -> Inputs {
        let (mut columns, mut params) = (BTreeSet::new(), BTreeSet::new());
        for expr in exprs {
            expr.visit(&mut |node| match node {
                Expr::Column(at) => _ = columns.insert(*at),
                Expr::Param(at) => _ = params.insert(*at),
                _ => {}
            });
        }
        let mut find = |positions: BTreeSet<usize>, leaf: fn(usize) -> Expr| {
            let stored = |at| Some((at, self.stored(&leaf(at), scope)?));
            positions.into_iter().filter_map(stored).collect()
        };
        Inputs { columns: find(columns, Expr::Column), params: find(params, Expr::Param) }
    }

    fn parts<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e Expr>,
        scope: Scope,
    ) -> (Vec<Part>, Inputs) {
        let part = |expr: &Expr| {
            self.stored(expr, scope).map_or_else(|| Part::Evaluated(expr.clone()), Part::Stored)
        };
        let parts: Vec<_> = exprs.into_iter().map(part).collect();
        let evaluated = parts.iter().filter_map(|part| match part {
            Part::Evaluated(expr) => Some(expr),
            Part::Stored(_) => None,
        });
        let inputs = self.inputs(evaluated, scope);
        (parts, inputs)
    }

    fn operator<'p>(&mut self, operator: &'p Operator, instances: &Instances) -> Rows<'p> {
        match operator {
            Operator::Scan(scan) => self.scan(scan, instances),
            Operator::Values { rows } => self.constants(operator, rows.iter().flatten(), instances),
            Operator::Unnest { array, .. } | Operator::Numbered { array } => {
                self.constants(operator, [array], instances)
            }
            Operator::Map { input, filter, columns } => {
                let mut rows = self.operator(input, instances);
                if let Some(condition) = filter {
                    rows = self.filter(rows, condition, instances);
                }
                self.map(rows, columns, instances)
            }
            Operator::Join(join) => self.join(join, instances),
            Operator::Aggregate { input, groups, aggregates } => {
                let rows = self.operator(input, instances);
                self.aggregate(&rows, (*groups, aggregates), instances)
            }
            Operator::First { input, groups, order } => {
                let rows = Rows { window: None, ..self.operator(input, instances) };
                let (order, kept) =
                    (self.order(&rows, (*groups, order), instances), self.register());
                self.steps.push(Step::First(Box::new(First { order, kept })));
                self.select(rows, kept)
            }
            Operator::Top { input, ranking } => self.top(input, ranking, instances),
            Operator::Union { inputs } => self.union(inputs, instances),
            Operator::Over(plan) => self.over(plan, instances),
            Operator::Recursive(plan) => self.recursion(plan, instances),
            Operator::Either(_) | Operator::Presuming(_) => unreachable!("its ranking has chosen"),
        }
    }

    fn scan<'p>(&mut self, scan: &'p schema::Scan, instances: &Instances) -> Rows<'p> {
        let bounds = scan.least.iter().chain(&scan.greatest);
        let has_bounds = bounds.clone().next().is_some();
        let (parts, inputs) = match has_bounds {
            true => (Vec::new(), self.inputs(scan.key.iter().chain(bounds), instances.scope())),
            false => self.parts(&scan.key, instances.scope()),
        };
        let groups = instances.groups.as_ref().filter(|_| scan.windowed).map(|it| self.make(it));
        let (owners, ranks, columns) =
            (self.register(), self.register(), self.registers(scan.width()));
        let definition = &scan.source.definition;
        let window = scan.windowed.then(|| Window {
            ranks: Lazy::Made(ranks),
            order: &definition.order,
            origins: (0..scan.width()).map(|at| definition.columns.get(at)).collect(),
            is_lossless: true,
        });
        let (rows, keys) = (
            Rows { window, ..Rows::new(owners, &columns) },
            Keys { rows: instances.all, parts, inputs },
        );
        let scan = Scan { scan: scan.clone(), keys, has_bounds, groups, owners, ranks, columns };
        self.steps.push(Step::Scan(Box::new(scan)));
        rows
    }

    fn constants<'p>(
        &mut self,
        operator: &Operator,
        exprs: impl IntoIterator<Item = &'p Expr>,
        instances: &Instances,
    ) -> Rows<'p> {
        let inputs = self.inputs(exprs, instances.scope());
        let (owners, columns) = (self.register(), self.registers(operator.width()));
        let (rows, operator, instances) =
            (Rows::new(owners, &columns), operator.clone(), instances.all);
        self.steps.push(Step::Constants(Box::new(Constants {
            operator,
            instances,
            inputs,
            owners,
            columns,
        })));
        rows
    }

    fn filter<'p>(&mut self, rows: Rows<'p>, condition: &Expr, instances: &Instances) -> Rows<'p> {
        let (inputs, kept) = (self.inputs([condition], rows.scope(instances)), self.register());
        let filter = Filter { rows: rows.owners, condition: condition.clone(), inputs, kept };
        self.steps.push(Step::Filter(Box::new(filter)));
        self.select(rows, kept)
    }

    /// The rows that an index has `kept`.
    fn select<'p>(&mut self, rows: Rows<'p>, kept: Register) -> Rows<'p> {
        let narrow =
            |it: Window<'p>| Window { ranks: it.ranks.behind(kept), is_lossless: false, ..it };
        Rows {
            owners: self.make(&Lazy::Made(rows.owners).behind(kept)),
            columns: all_behind(&rows.columns, kept),
            window: rows.window.map(narrow),
        }
    }

    fn map<'p>(&mut self, rows: Rows<'p>, exprs: &[Expr], instances: &Instances) -> Rows<'p> {
        let (mut columns, mut computed) = (Vec::new(), Vec::new());
        for expr in exprs {
            columns.push(match expr {
                Expr::Column(at) => rows.columns[*at].clone(),
                _ => Lazy::Made(self.stored(expr, rows.scope(instances)).unwrap_or_else(|| {
                    let column = self.register();
                    computed.push((expr.clone(), column));
                    column
                })),
            });
        }
        if !computed.is_empty() {
            let inputs = self.inputs(computed.iter().map(|(expr, _)| expr), rows.scope(instances));
            let compute = Compute { rows: rows.owners, columns: computed, inputs };
            self.steps.push(Step::Compute(Box::new(compute)));
        }
        let pick = |it: Window<'p>| {
            let origin =
                |expr: &Expr| if let Expr::Column(at) = expr { it.origins[*at] } else { None };
            Window { origins: exprs.iter().map(origin).collect(), ..it }
        };
        Rows { owners: rows.owners, columns, window: rows.window.map(pick) }
    }

    /// Returns the registers of its [`Distinct`].
    fn distinct(&mut self, owners: Register, columns: Vec<Register>) -> (Register, Register) {
        let (firsts, kinds) = (self.register(), self.register());
        self.steps.push(Step::Distinct(Box::new(Distinct { owners, columns, firsts, kinds })));
        (firsts, kinds)
    }

    fn join<'p>(&mut self, join: &'p Join, outer: &Instances) -> Rows<'p> {
        let lefts = self.operator(&join.left, outer);
        let key: Vec<_> = join.key.iter().map(|at| self.make(&lefts.columns[*at])).collect();
        let (firsts, kinds) = self.distinct(lefts.owners, key.clone());
        let env = [all_behind(&outer.env, lefts.owners), all_made(&key)].concat();
        let groups =
            outer.groups.as_ref().map_or(Lazy::Made(lefts.owners), |it| it.behind(lefts.owners));
        let inner = Instances {
            all: firsts,
            env: all_behind(&env, firsts),
            groups: Some(groups.behind(firsts)),
        };
        let rights = self.operator(&join.right, &inner);
        let on = join.on.as_ref().map(|on| {
            let width = lefts.columns.len();
            let of_right =
                |at: usize| Some((at, self.make(&rights.columns[at.checked_sub(width)?])));
            let columns = on.columns().into_iter().filter_map(of_right).collect();
            let of_right = Inputs { columns, params: Vec::new() };
            (on.clone(), [self.inputs([on], lefts.scope(outer)), of_right])
        });
        let (left, right, matching) = (self.register(), self.register(), join.matching);
        let pair = Pair { firsts, kinds, right_owners: rights.owners, on, matching, left, right };
        self.steps.push(Step::Pair(Box::new(pair)));
        let unknown = |rows: &Rows| vec![None; rows.columns.len()];
        let window = match (&lefts.window, &rights.window) {
            (Some(it), _) => Some(Window {
                ranks: it.ranks.behind(left),
                origins: [it.origins.clone(), unknown(&rights)].concat(),
                is_lossless: it.is_lossless && matching != Matching::Inner,
                ..*it
            }),
            (None, Some(it)) if matching == Matching::Inner => Some(Window {
                ranks: it.ranks.behind(right),
                origins: [unknown(&lefts), it.origins.clone()].concat(),
                is_lossless: it.is_lossless && join.on.is_none(),
                ..*it
            }),
            _ => None,
        };
        Rows {
            owners: self.make(&Lazy::Made(lefts.owners).behind(left)),
            columns: [all_behind(&lefts.columns, left), all_behind(&rights.columns, right)]
                .concat(),
            window,
        }
    }

    fn union<'p>(&mut self, inputs: &'p [Operator], instances: &Instances) -> Rows<'p> {
        let made = self.registers(1 + inputs[0].width());
        let mut registers: Vec<_> = made.iter().map(|it| (Vec::new(), *it)).collect();
        for input in inputs {
            let rows = self.operator(input, instances);
            let parts = [rows.owners].into_iter().chain(self.make_all(&rows.columns));
            registers.iter_mut().zip(parts).for_each(|((all, _), part)| all.push(part));
        }
        self.steps.push(Step::Union(Box::new(Union { registers })));
        Rows::new(made[0], &made[1..])
    }

    /// By so many first columns, and then by some keys.
    fn order(
        &mut self,
        rows: &Rows,
        (groups, keys): (usize, &[SortKey]),
        instances: &Instances,
    ) -> Order {
        let ranked = rows.window.as_ref().filter(|_| groups == 0);
        let (ranks, keys) = match ranked.and_then(|it| Some((it, it.rest_of(keys)?))) {
            Some((window, rest)) => (Some(self.make(&window.ranks)), rest),
            None => (None, keys),
        };
        let group = |at| SortKey { expr: Expr::Column(at), direction: Direction::ASCENDING };
        let keys: Vec<_> = (0..groups).map(group).chain(keys.iter().cloned()).collect();
        let (parts, inputs) = self.parts(keys.iter().map(|key| &key.expr), rows.scope(instances));
        let keys = parts.into_iter().zip(keys.iter().map(|key| key.direction)).collect();
        Order {
            owners: rows.owners,
            ranks,
            keys,
            groups,
            inputs,
            columns: self.make_all(&rows.columns),
        }
    }

    fn aggregate<'p>(
        &mut self,
        rows: &Rows,
        (groups, aggregates): (usize, &[schema::Aggregate]),
        instances: &Instances,
    ) -> Rows<'p> {
        let order = self.order(rows, (groups, &[]), instances);
        let inputs = self.inputs(aggregates.iter().map(|it| &it.argument), instances.scope());
        let of_rows = Scope { columns: &rows.columns, env: &[], owners: None };
        let with_inputs =
            |it: &schema::Aggregate| (it.clone(), self.inputs([&it.argument], of_rows));
        let aggregates: Vec<_> = aggregates.iter().map(with_inputs).collect();
        let (owners, columns) = (self.register(), self.registers(groups + aggregates.len()));
        let (rows, instances) = (Rows::new(owners, &columns), instances.all);
        let aggregate = Aggregate { instances, order, aggregates, inputs, owners, columns };
        self.steps.push(Step::Aggregate(Box::new(aggregate)));
        rows
    }

    fn over<'p>(&mut self, plan: &'p schema::Partitions, instances: &Instances) -> Rows<'p> {
        let rows = Rows { window: None, ..self.operator(&plan.input, instances) };
        let order = self.order(&rows, (plan.over.partition.len(), &plan.order), instances);
        let read = plan.over.expressions().into_iter().chain(plan.cut.iter().map(|it| &it.most));
        let inputs = self.inputs(read, rows.scope(instances));
        let (kept, columns) = (self.register(), self.registers(plan.over.calls.len()));
        let values = all_made(&columns);
        let over = Over { plan: plan.clone(), order, inputs, kept, columns };
        self.steps.push(Step::Over(Box::new(over)));
        let mut rows = self.select(rows, kept);
        rows.columns.extend(values);
        rows
    }

    fn recursion<'p>(&mut self, plan: &'p schema::Recursion, outer: &Instances) -> Rows<'p> {
        let (schema::Recursion { join, distinct }, width) = (plan, plan.join.left.width());
        let groups = if *distinct { width } else { 0 };
        let (depth, working) = (self.register(), self.registers(1 + join.key.len()));
        let (owners, columns) = (self.register(), self.registers(width + 1));
        let rows = Rows { window: None, ..self.operator(&join.left, outer) };
        let first = self.order(&rows, (groups, &[]), outer);
        // This keeps a place for the first level, which has to say where the step ends.
        self.steps.push(Step::Decorate(Vec::new()));
        let (start, gathered) = (self.steps.len(), self.gathered.clone());
        let env = [all_behind(&outer.env, working[0]), all_made(&working[1..])].concat();
        let rows = self.operator(&join.right, &Instances { all: working[0], env, groups: None });
        let of_rows = self.make(&Lazy::Made(working[0]).behind(rows.owners));
        let rows = Rows { owners: of_rows, columns: rows.columns, window: None };
        let next = self.order(&rows, (groups, &[]), outer);
        let (end, distinct) = (self.steps.len() + 1, *distinct);
        let level = |is_first, found| {
            let (working, columns) = (working.clone(), columns.clone());
            let it =
                Level { is_first, found, distinct, start, end, depth, working, owners, columns };
            Step::Level(Box::new(it))
        };
        self.steps[start - 1] = level(true, first);
        self.steps.push(level(false, next));
        self.gathered = gathered;
        Rows::new(owners, &columns)
    }

    fn top<'p>(&mut self, input: &'p Operator, ranking: &Ranking, outer: &Instances) -> Rows<'p> {
        let inputs = self.inputs(ranking.limit.iter().chain(&ranking.offset), outer.scope());
        let (pending, owners, columns) =
            (self.register(), self.register(), self.registers(input.width()));
        let (begin, rows, mut ways) = (self.steps.len(), Rows::new(owners, &columns), Vec::new());
        let inner = Instances { all: pending, env: all_behind(&outer.env, pending), groups: None };
        // This keeps a place for its first step, which has to say where the others are.
        self.steps.push(Step::Decorate(Vec::new()));
        for way in input.ways() {
            let (start, gathered) = (self.steps.len(), self.gathered.clone());
            let found = self.operator(way, &inner);
            let order = self.order(&found, (0, &ranking.order), &inner);
            ways.push((
                start,
                order.ranks.is_some() && found.window.is_some_and(|it| it.is_lossless),
            ));
            self.steps.push(Step::End(Box::new(order)));
            self.gathered = gathered;
        }
        let (ranking, instances, end) = (ranking.clone(), outer.all, self.steps.len());
        let top = Top { instances, ranking, inputs, pending, ways, end, owners, columns };
        self.steps[begin] = Step::Begin(Box::new(top));
        rows
    }

    /// Rows that agree in what a decoration's key reads share it. Returns their kinds.
    fn decorate(&mut self, plan: &Plan, rows: &mut Rows, root: &Instances) -> Vec<Register> {
        let (mut decorations, mut more, mut all_kinds) = (Vec::new(), Vec::new(), Vec::new());
        for (at, scan) in plan.decorations.iter().enumerate() {
            let read = self.inputs(&scan.key, rows.scope(root)).columns;
            let (firsts, kinds) =
                self.distinct(rows.owners, read.into_iter().map(|it| it.1).collect());
            let scope = Scope { columns: &all_behind(&rows.columns, firsts), ..root.scope() };
            let ((parts, inputs), columns) =
                (self.parts(&scan.key, scope), self.registers(scan.width()));
            all_kinds.push(kinds);
            more.extend(all_behind(&all_made(&columns), kinds));
            let (keys, is_required) =
                (Keys { rows: firsts, parts, inputs }, plan.required().contains(&at));
            decorations.push(Decoration { scan: scan.clone(), keys, is_required, columns });
        }
        self.steps.extend((!decorations.is_empty()).then_some(Step::Decorate(decorations)));
        rows.columns.extend(more);
        all_kinds
    }
}
