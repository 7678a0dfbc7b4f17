//! Flattens a `Rel` into blocks.
//!
//! Projections disappear by substitution, inner joins merge, and subqueries become outer items.
//! Only what changes the number of rows in a way that a join cannot gets a relation of its own.
//!
//! Operators hold bags, so any order that a query shows without its cache has to be written out
//! here: that of a sorted subquery, a list or an array, through joins, unions and aggregates.

use tributary_schema::AggregateFunction::{self, Max, Min};
use tributary_schema::{
    Aggregate, Catalog, Column, JoinKind, Matching, Over, Ranking, Rel, SortKey, SubqueryKind,
    TableId,
};
use tributary_value::{
    Comparison, Expr, Function, JsonOp, SqlError, SqlResult, SqlState, Type, Value,
};

use crate::equalities::name_rows_directly;
use crate::exists::{add_test, drive_if_keyless};
use crate::limits::{count_after, drop_limit_of_one_row, drop_limit_of_test, take_offset_of_count};
use crate::logic::*;
use crate::ranks::{Integers, beyond, count_ranks};
use crate::regroup::determined;
use crate::spread::spreads;
use crate::stages::int;
use crate::summarise::summarise;
use crate::tally::table_of;
use crate::ties::break_ties;

/// Ordering a block's joins takes cubic time, and every node holds every plan. A view or a `WITH`
/// query counts each time it is named.
const MOST_RELATIONS: usize = 128;

pub fn translate(catalog: &Catalog, rel: &Rel, arguments: usize) -> SqlResult<Ranked> {
    if relations(rel) > MOST_RELATIONS {
        return Err(too_complex("the query reads too many tables to cache"));
    }
    let (outer, documents, integers) = Default::default();
    Translator { catalog, names: Names(arguments), outer, documents, integers }.rel(rel)
}

/// A `min` or `max` may become a relation of its own.
fn relations(rel: &Rel) -> usize {
    let inputs: usize = rel.inputs().into_iter().map(|(input, _)| relations(input)).sum();
    let Rel::Aggregate { aggregates, .. } = rel else { return inputs.max(1) };
    inputs + aggregates.iter().filter(|a| matches!(a.function, Min | Max)).count()
}

fn too_complex(message: &str) -> SqlError {
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message)
}

struct Translator<'a> {
    catalog: &'a Catalog,
    names: Names,
    /// The columns of the rows that enclosing subqueries run for, innermost last.
    outer: Vec<Vec<Expr>>,
    /// The tables' columns that are `jsonb`.
    documents: Vars,
    integers: Integers,
}

impl Translator<'_> {
    fn rel(&mut self, rel: &Rel) -> SqlResult<Ranked> {
        let select = match rel {
            Rel::Table { table, width } => self.table(*table, *width),
            Rel::System { name, .. } => {
                return Err(SqlError::unsupported(format!("caching the system relation {name}")));
            }
            Rel::Values { rows, width } => return self.values(rows, *width),
            Rel::Unnest { array } => {
                let array = self.bind(array, &[])?;
                return Ok(by_last_column(self.derive(2, Form::Unnest { array, distinct: false })));
            }
            Rel::Union { inputs } => return self.union(inputs),
            Rel::Join { kind, left, right, on, lateral } => {
                return self.join(*kind, left, right, on, *lateral);
            }
            Rel::Aggregate { input, groups, aggregates } => {
                self.aggregate(input, groups, aggregates)?
            }
            Rel::Filter { input, condition } => return self.filter(input, condition),
            Rel::Project { input, columns } => {
                let mut input = self.rel(input)?;
                input.select.columns = self.bind_all(columns, &input.select.columns)?;
                return Ok(input);
            }
            Rel::Subquery { kind, input, query } => return self.subquery(*kind, input, query),
            Rel::DistinctOn { input, on } => return self.distinct_on(input, on),
            Rel::Sort { input, by } => return self.sort(input, by),
            Rel::Window { input, over } => return self.window(input, over),
            Rel::Recursive { first, step, distinct } => {
                return self.recursion([first, step], *distinct);
            }
            Rel::Working { row } => return self.values(std::slice::from_ref(row), row.len()),
            Rel::Lock { .. } => unreachable!("no cache locks rows"),
            Rel::Limit { input, limit, offset } => {
                let mut input = self.unlimited(input)?;
                input.ranking.limit = limit.as_ref().map(|e| self.bind(e, &[])).transpose()?;
                input.ranking.offset = offset.as_ref().map(|e| self.bind(e, &[])).transpose()?;
                if !is_bare_offset(&input) {
                    break_ties(&mut self.names, &mut input);
                }
                return Ok(input);
            }
        };
        Ok(Ranked::new(select, Ranking::default()))
    }

    fn aggregate(&mut self, input: &Rel, by: &[Expr], all: &[Aggregate]) -> SqlResult<Select> {
        let mut input = self.rel(input)?;
        let offset = take_offset_of_count(&mut input.ranking, by, all);
        let input = self.enclosed(input);
        let (order, Select { block, columns }) = (input.whole_order(), input.select);
        let groups = self.bind_all(by, &columns)?;
        for expr in all.iter().flat_map(inputs_of) {
            self.bind(expr, &columns)?;
        }
        let bind = |aggregate| {
            let mut bound = map_aggregate(aggregate, |expr| self.place(expr, &columns));
            match bound.function {
                _ if bound.distinct => {}
                AggregateFunction::Array | AggregateFunction::String { .. } => {
                    bound.order.extend(order.iter().cloned().chain(primary_order(&block)));
                }
                // Floats round differently in another order.
                _ if bound.argument_type.is_float() && is_sum(&bound) => {
                    bound.order.extend(order.iter().cloned());
                }
                _ => {}
            }
            bound
        };
        let aggregates: Vec<_> = all.iter().map(bind).collect();
        let input = Select { block, columns: groups };
        let mut summary = beyond(&mut self.names, &self.integers, &input, &aggregates)
            .unwrap_or_else(|| summarise(&mut self.names, input, aggregates));
        // Some rules copy a subquery, which may itself hold copies.
        if summary.block.items.iter().map(|it| it.relation.leaves()).sum::<usize>()
            > 4 * MOST_RELATIONS
        {
            return Err(too_complex("the query's aggregates are nested too deeply to cache"));
        }
        if let Some(offset) = offset {
            summary.columns.iter_mut().for_each(|it| *it = count_after(it.clone(), offset.clone()));
        }
        Ok(summary)
    }

    /// If any branch has an order, the branches follow each other, each in its own.
    fn union(&mut self, inputs: &[Rel]) -> SqlResult<Ranked> {
        let branches = inputs.iter().map(|input| self.unlimited(input));
        let branches = branches.collect::<SqlResult<Vec<_>>>()?;
        let is_constant = |branch: &Ranked| branch.select.block.items.is_empty();
        let mut order: Vec<SortKey> = branches.iter().flat_map(Ranked::whole_order).collect();
        let is_ordered = !order.is_empty() || branches.iter().any(is_constant);
        let (mut selects, mut before) = (Vec::new(), 0);
        for (branch, number) in branches.into_iter().zip(0..) {
            let (own, mut select) = (branch.whole_order(), branch.select);
            let mut keys = vec![Expr::NULL; order.len()];
            keys.splice(before..before + own.len(), sorted_by(&own).cloned());
            before += own.len();
            select.columns.extend(is_ordered.then(|| int(number)).into_iter().chain(keys));
            selects.push(select);
        }
        order.splice(0..0, is_ordered.then(|| ascending(0)));
        let union = self.derive(inputs[0].width() + order.len(), Form::Union(selects));
        Ok(ordered_by_tail(union, &order))
    }

    /// Its rows come in the window's order.
    fn window(&mut self, input: &Rel, over: &Over) -> SqlResult<Ranked> {
        let input = self.unlimited(input)?;
        self.bind_all(
            &Vec::from_iter(over.expressions().into_iter().cloned()),
            &input.select.columns,
        )?;
        let over = over.map(|expr| self.place(expr, &input.select.columns));
        let (ties, order) = (input.whole_order(), over.whole_order());
        let mut input = Ranked { ranking: Ranking { order, ..Ranking::default() }, ties, ..input };
        break_ties(&mut self.names, &mut input);
        let (order, calls, width) =
            (input.whole_order(), over.calls.len(), input.select.columns.len());
        input.select.columns.extend(sorted_by(&order).cloned());
        let form = Form::Over(Box::new(Partitioned { input, over, cut: None }));
        let mut select = self.derive(calls + width + order.len(), form);
        select.columns[..calls + width].rotate_left(calls);
        Ok(ordered_by_tail(select, &order))
    }

    /// Its rows come level by level.
    fn recursion(&mut self, [first, step]: [&Rel; 2], distinct: bool) -> SqlResult<Ranked> {
        if !takes_each_row_alone(step, 0, distinct) {
            let construct =
                "caching WITH RECURSIVE whose step ranks, limits or unites the rows of a level";
            let hint =
                "Apply the window function, DISTINCT, LIMIT or UNION to the recursion's result.";
            return Err(SqlError::unsupported(construct).with_hint(hint));
        }
        let (first, working) = (self.unlimited(first)?.select, self.names.fresh(first.width()));
        let step = self.correlated(step, &columns_of(&working))?;
        let (width, terms) = (working.len() + 1, [first, self.enclosed(step).select]);
        let form = Form::Recursive(Box::new(Recursive { terms, working, distinct }));
        Ok(by_last_column(self.derive(width, form)))
    }

    /// `rel` with any limit enclosed in a relation, so that conditions and joins can be added.
    fn unlimited(&mut self, rel: &Rel) -> SqlResult<Ranked> {
        let ranked = self.rel(rel)?;
        Ok(self.enclosed(ranked))
    }

    fn enclosed(&mut self, mut ranked: Ranked) -> Ranked {
        drop_limit_of_one_row(&mut ranked);
        if ranked.ranking.limit.is_none() && ranked.ranking.offset.is_none() {
            return ranked;
        }
        if is_bare_offset(&ranked) {
            break_ties(&mut self.names, &mut ranked);
        }
        let (width, order) = (ranked.select.columns.len(), ranked.whole_order());
        ranked.select.columns.extend(sorted_by(&order).cloned());
        let select = self.derive(width + order.len(), Form::Top(ranked));
        ordered_by_tail(select, &order)
    }

    /// `rel`, which sees `columns` as its outer row.
    fn correlated(&mut self, rel: &Rel, columns: &[Expr]) -> SqlResult<Ranked> {
        self.outer.push(columns.to_vec());
        let ranked = self.rel(rel);
        self.outer.pop();
        ranked
    }

    fn derive(&mut self, width: usize, form: Form) -> Select {
        let vars = self.names.fresh(width);
        Select { columns: columns_of(&vars), block: Block::of(Relation::Derived { vars, form }) }
    }

    fn table(&mut self, id: TableId, width: usize) -> Select {
        let table = &self.catalog.tables[&id];
        let vars = self.names.fresh(table.columns.len());
        let at = |columns: &[usize]| columns.iter().map(|column| vars[*column]).collect();
        let columns = || vars.iter().copied().zip(&table.columns);
        let those = |test: fn(&Column) -> bool| -> Vars {
            columns().filter(|it| test(it.1)).map(|it| it.0).collect()
        };
        self.documents.append(&mut those(|it| it.ty == Type::Jsonb));
        let integers = columns().enumerate().filter(|(_, (_, it))| it.ty.is_integer());
        self.integers.extend(integers.map(|(at, (var, it))| (var, ((id, at), it.ty))));
        let uniques = table.uniques.iter().filter(|it| self.catalog.is_validated(id, it));
        let base = Base {
            table: id,
            tally: None,
            key: at(&table.key),
            uniques: uniques.filter_map(|unique| Some(at(unique.plain_key()?))).collect(),
            spreads: vars.iter().copied().zip(spreads(table)).collect(),
            texts: those(|it| matches!(it.ty, Type::Text | Type::Varchar)),
            spelled: those(|it| it.ty.has_spellings(it.modifier)),
            fitted: those(|it| it.ty.has_spellings(-1)),
            scales: columns()
                .filter_map(|(var, it)| Some((var, it.ty.fixed_scale(it.modifier)?)))
                .collect(),
            colocated: true,
            vars: vars.clone(),
        };
        let columns = columns_of(&vars[..width]);
        Select { block: Block::of(Relation::Stored(Stored::of(base))), columns }
    }

    fn values(&mut self, rows: &[Vec<Expr>], width: usize) -> SqlResult<Ranked> {
        let rows = rows.iter().map(|row| self.bind_all(row, &[]));
        let mut rows = rows.collect::<SqlResult<Vec<_>>>()?;
        let select = match rows.len() {
            0 => {
                let block = Block { items: Vec::new(), conditions: vec![Expr::FALSE] };
                Select { block, columns: vec![Expr::NULL; width] }
            }
            1 => Select { block: Block::default(), columns: rows.remove(0) },
            _ => {
                rows.iter_mut().zip(0..).for_each(|(row, number)| row.push(int(number)));
                return Ok(by_last_column(self.derive(width + 1, Form::Values(rows))));
            }
        };
        Ok(Ranked::new(select, Ranking::default()))
    }

    fn filter(&mut self, input: &Rel, condition: &Expr) -> SqlResult<Ranked> {
        let mut input = self.unlimited(input)?;
        let conditions = as_filter(self.bind(condition, &input.select.columns)?).into_conjuncts();
        // ORMs pad their conditions with the likes of `1 = 1`.
        let is_idle = |it: &Expr| !reads_any(it) && it.clone().fold() == Expr::TRUE;
        input.select.block.conditions.extend(conditions.into_iter().filter(|it| !is_idle(it)));
        count_ranks(&mut self.names, &self.integers, &mut input.select.block);
        name_rows_directly(&mut input.select.block);
        drive_if_keyless(&mut self.names, &mut input.select.block);
        Ok(input)
    }

    fn sort(&mut self, input: &Rel, by: &[SortKey]) -> SqlResult<Ranked> {
        let mut input = self.unlimited(input)?;
        for expr in sorted_by(by) {
            self.bind(expr, &input.select.columns)?;
        }
        input.ranking.order = map_order(by, |expr| self.place(expr, &input.select.columns));
        Ok(input)
    }

    fn distinct_on(&mut self, input: &Rel, on: &[Expr]) -> SqlResult<Ranked> {
        let mut input = self.unlimited(input)?;
        let order = input.whole_order();
        break_ties(&mut self.names, &mut input);
        let (complete, select) = (input.whole_order(), input.select);
        let mut columns = self.bind_all(on, &select.columns)?;
        columns.extend(select.columns.into_iter().chain(sorted_by(&order).cloned()));
        let width = columns.len();
        let input = Select { block: select.block, columns };
        let mut first =
            self.first_of_each_listed(&input, on.len(), &complete).unwrap_or_else(|| {
                self.derive(width, Form::First { input, groups: on.len(), order: complete.clone() })
            });
        first.columns.drain(..on.len());
        Ok(ordered_by_tail(first, &order))
    }

    /// `DISTINCT ON (x) … WHERE x = ANY($1)` is `LIMIT 1` for each element.
    fn first_of_each_listed(
        &mut self,
        input: &Select,
        groups: usize,
        order: &[SortKey],
    ) -> Option<Select> {
        let ([group], own) = (&input.columns[..groups], input.block.vars()) else { return None };
        let at = input.block.conditions.iter().position(|it| listed(it, &own) == Some(group))?;
        let array = input.block.conditions[at].children()[1].clone();
        let (mut each, mut select) =
            (self.derive(1, Form::Unnest { array, distinct: true }), input.clone());
        select.block.conditions[at] =
            Expr::compare(Comparison::Eq, group.clone(), each.columns.remove(0));
        let ranking = Ranking { order: order.to_vec(), limit: Some(ONE), offset: None };
        let first = self.derive(input.columns.len(), Form::Top(Ranked::new(select, ranking)));
        each.block.absorb(first.block);
        Some(Select { block: each.block, columns: first.columns })
    }

    fn join(
        &mut self,
        kind: JoinKind,
        left: &Rel,
        right: &Rel,
        on: &Expr,
        lateral: bool,
    ) -> SqlResult<Ranked> {
        let Ranked { select: mut left, ranking, mut ties } = self.unlimited(left)?;
        let right = if lateral { self.correlated(right, &left.columns)? } else { self.rel(right)? };
        let right = self.enclosed(right);
        // Each left row's own list stays together and in order.
        let is_listed =
            (lateral || is_set(&right, on) || !determined(&left.block, &[]).contains(&false))
                && !right.select.block.single().is_some_and(Item::is_at_most_one_row);
        let listed = if is_listed { right.whole_order() } else { Vec::new() };
        if !listed.is_empty() {
            ties.extend(primary_order(&left.block));
        }
        let (width, mut right) = (left.columns.len() + right.select.columns.len(), right.select);
        right.columns.extend(sorted_by(&listed).cloned());
        if kind == JoinKind::Left && !(*on == Expr::TRUE && is_one_row(&right.block)) {
            right = self.paddable(right);
            let on = self.bind(on, &[&left.columns[..], &right.columns].concat())?;
            let columns = attach(&mut left.block, right, Matching::Left, on.into_conjuncts());
            left.columns.extend(columns);
        } else {
            left.block.absorb(right.block);
            left.columns.extend(right.columns);
            left.block.conditions.extend(self.bind(on, &left.columns)?.into_conjuncts());
        }
        let mut keys = left.columns.split_off(width).into_iter();
        ties.extend(map_order(&listed, |_| keys.next().expect("one column for each key")));
        Ok(Ranked { select: left, ranking, ties })
    }

    /// A subquery adds a column but no rows, so it may go beneath a limit. It may then fail for a row
    /// that is not shown, but a query that fails through its cache is run again without.
    fn subquery(&mut self, kind: SubqueryKind, input: &Rel, query: &Rel) -> SqlResult<Ranked> {
        let mut input = self.rel(input)?;
        let mut query = self.correlated(query, &input.select.columns)?;
        if kind == SubqueryKind::Exists {
            drop_limit_of_test(&mut query.ranking);
        }
        let query = self.enclosed(query).select;
        let block = &mut input.select.block;
        let column = match kind {
            SubqueryKind::Exists => self.exists(block, query.block),
            SubqueryKind::Scalar if is_one_row(&query.block) => {
                block.absorb(query.block);
                query.columns[0].clone()
            }
            SubqueryKind::Scalar => {
                let query = self.paddable(query);
                attach(block, query, Matching::Scalar, Vec::new()).remove(0)
            }
        };
        input.select.columns.push(column);
        Ok(input)
    }

    fn exists(&mut self, block: &mut Block, query: Block) -> Expr {
        let Some(mut ways) = ways_to_be_in(&query, block) else {
            return self.probe(block, query, true);
        };
        if ways.len() == 1 {
            return self.probe(block, ways.remove(0).0, true);
        }
        let test = |(way, guard)| Expr::all([guard, self.probe(block, way, false)]);
        Expr::Or(ways.into_iter().map(test).collect())
    }

    /// Whether `query` has a row. Its variables may become the block's only if it `is_alone`.
    fn probe(&mut self, block: &mut Block, query: Block, is_alone: bool) -> Expr {
        let stored = query.single().and_then(Item::stored).filter(|_| is_alone);
        let Some(stored) = stored.filter(|stored| stored.is_unique_under(&query.conditions)) else {
            return add_test(&mut self.names, block, query);
        };
        let probe = Select { columns: columns_of(&[stored.base.witness()]), block: query };
        is_not_null(attach(block, probe, Matching::Left, Vec::new()).remove(0))
    }

    /// `select` as one relation whose columns can be told from padding.
    fn paddable(&mut self, select: Select) -> Select {
        let is_paddable = select.block.single().is_some_and(|item| {
            item.stored().is_some() || select.columns.iter().all(|c| is_var_of(c, &item.vars()))
        });
        if is_paddable {
            select
        } else {
            self.derive(select.columns.len(), Form::Union(vec![select]))
        }
    }

    fn bind_all(&self, exprs: &[Expr], columns: &[Expr]) -> SqlResult<Vec<Expr>> {
        exprs.iter().map(|expr| self.bind(expr, columns)).collect()
    }

    /// [`Self::place`], for an expression that can be cached.
    fn bind(&self, expr: &Expr, columns: &[Expr]) -> SqlResult<Expr> {
        if !expr.is_deterministic() {
            let construct = "caching a query that calls random() or the like";
            let hint = "Compute the value in the application and pass it as a parameter.";
            return Err(SqlError::unsupported(construct).with_hint(hint));
        }
        let placed = self.place(expr, columns);
        if !is_manageable(&placed) {
            return Err(too_complex("the query's expressions are too large to cache"));
        }
        Ok(placed)
    }

    /// `expr` over variables, given its input's `columns`.
    fn place(&self, expr: &Expr, columns: &[Expr]) -> Expr {
        expr.clone().transform(&mut |node| match node {
            Expr::Column(column) => columns[column].clone(),
            Expr::Outer { depth, column } => {
                self.outer[self.outer.len() - 1 - depth][column].clone()
            }
            Expr::Param(argument) => Expr::Column(argument),
            Expr::Call(Function::Json(op @ (JsonOp::Get | JsonOp::GetText)), args)
                if self.is_part(&args) =>
            {
                Expr::Call(Function::Json(JsonOp::Part { as_text: op == JsonOp::GetText }), args)
            }
            other => other,
        })
    }

    /// Whether these are a stored `jsonb` or a part of one, and one constant step into it.
    fn is_part(&self, args: &[Expr]) -> bool {
        let [document, Expr::Const(Value::Text(_) | Value::Int(_))] = args else { return false };
        match document {
            Expr::Column(var) => self.documents.contains(var),
            Expr::Call(function, _) => *function == Function::Json(JsonOp::Part { as_text: false }),
            _ => false,
        }
    }
}

const ONE: Expr = Expr::Const(Value::Int(1));

/// Whether a part of a recursion's step, so many `levels` deep in it, reads the level before, and gives for that just
/// what it gives for each of its rows. A `distinct` recursion does not mind how often it is given a row.
fn takes_each_row_alone(rel: &Rel, levels: usize, distinct: bool) -> bool {
    let through = |input, deeper| takes_each_row_alone(input, levels + deeper, distinct);
    match rel {
        Rel::Working { row } => matches!(row[0], Expr::Outer { depth, .. } if depth == levels),
        Rel::Filter { input, .. }
        | Rel::Project { input, .. }
        | Rel::Sort { input, .. }
        | Rel::Subquery { input, .. } => through(input, 0),
        Rel::Aggregate { input, groups, aggregates } => {
            distinct && !groups.is_empty() && aggregates.is_empty() && through(input, 0)
        }
        Rel::Join { kind, left, right, lateral, .. } => {
            through(left, 0) || *kind == JoinKind::Inner && through(right, usize::from(*lateral))
        }
        _ => false,
    }
}

/// An offset into rows in no order. As a whole query it has no window and no copies, so the rows'
/// bytes will do for an order, and a list among its arguments can still be taken apart.
fn is_bare_offset(ranked: &Ranked) -> bool {
    ranked.ranking.limit.is_none() && ranked.whole_order().is_empty()
}

/// Whether every left row is joined to all the elements of an array, as by a function in its `SELECT`.
fn is_set(right: &Ranked, on: &Expr) -> bool {
    let relation = right.select.block.single().map(|item| &item.relation);
    *on == Expr::TRUE
        && matches!(relation, Some(Relation::Derived { form: Form::Unnest { .. }, .. }))
}

fn is_one_row(block: &Block) -> bool {
    let adds_no_rows = |item: &Item| match &item.relation {
        _ if item.is_inner() => false,
        Relation::Stored(stored) => stored.is_unique_under(&item.on),
        Relation::Derived { form, .. } => {
            matches!(form, Form::Top(top) if top.ranking.limit == Some(ONE))
        }
    };
    block.conditions.is_empty() && block.items.iter().all(adds_no_rows)
}

/// Where only rows for which it is true are wanted, an `IN` need not tell null from false.
fn as_filter(condition: Expr) -> Expr {
    match condition {
        Expr::And(terms) => Expr::And(terms.into_iter().map(as_filter).collect()),
        Expr::Or(terms) => Expr::Or(terms.into_iter().map(as_filter).collect()),
        Expr::Case { mut arms, otherwise }
            if *otherwise == Expr::FALSE
                && arms.iter().map(|arm| &arm.1).eq([&Expr::TRUE, &Expr::NULL]) =>
        {
            arms.swap_remove(0).0
        }
        other => other,
    }
}

/// `NOT IN` asks for a row that is equal *or undecided*, which no key finds. These are the three
/// ways to have one, each with a condition on the row of `outer`, less those that keys rule out.
fn ways_to_be_in(query: &Block, outer: &Block) -> Option<Vec<(Block, Expr)>> {
    let (own, mut rest) = (query.single()?.stored().map(|_| query.vars())?, query.clone());
    let Expr::Coalesce(options) = rest.conditions.pop()? else { return None };
    let [test, otherwise] = &options[..] else { return None };
    let (inside, outside) = binding(test, &own).filter(|_| *otherwise == Expr::TRUE)?;
    let may_be_null = |expr: &Expr, block: &Block| {
        let mut tables = block.items.iter().filter(|it| it.is_inner()).filter_map(table_of);
        !tables.any(|table| columns_of(&table.key).contains(expr))
    };
    let with =
        |more: Expr| Block { conditions: [&rest.conditions[..], &[more]].concat(), ..rest.clone() };
    let mut ways = vec![(with(test.clone()), Expr::TRUE)];
    ways.extend(may_be_null(inside, query).then(|| (with(is_null(inside.clone())), Expr::TRUE)));
    ways.extend(may_be_null(outside, outer).then(|| (rest.clone(), is_null(outside.clone()))));
    Some(ways)
}

fn is_var_of(expr: &Expr, own: &Vars) -> bool {
    matches!(expr, Expr::Column(var) if own.contains(var))
}

/// `select`, whose last columns are the keys of `order`, sorted by them and without them.
fn ordered_by_tail(mut select: Select, order: &[SortKey]) -> Ranked {
    let mut keys = select.columns.split_off(select.columns.len() - order.len()).into_iter();
    let order = map_order(order, |_| keys.next().expect("one column for each key"));
    Ranked::new(select, Ranking { order, ..Ranking::default() })
}

fn by_last_column(select: Select) -> Ranked {
    ordered_by_tail(select, &[ascending(0)])
}

/// The order in which nested loops over primary keys would give the block's rows.
fn primary_order(block: &Block) -> impl Iterator<Item = SortKey> {
    let is_looked_up = |item: &&Item| item.stored().is_some_and(|it| it.is_unique_under(&item.on));
    let stored = block.items.iter().filter(move |it| !is_looked_up(it)).filter_map(Item::stored);
    stored.flat_map(|stored| stored.base.key.iter().copied().map(ascending))
}

fn is_sum(aggregate: &Aggregate) -> bool {
    matches!(
        aggregate.function,
        AggregateFunction::Sum | AggregateFunction::Avg | AggregateFunction::Spread { .. }
    )
}

/// Adds a paddable select to `block` as an outer item, and returns its padded columns.
fn attach(block: &mut Block, mut select: Select, matching: Matching, on: Vec<Expr>) -> Vec<Expr> {
    let mut item = select.block.items.remove(0);
    (item.matching, item.on) = (matching, [select.block.conditions, on].concat());
    let pad = |column: Expr| match item.stored() {
        Some(stored) => stored.padded(column),
        None => column,
    };
    let columns = select.columns.into_iter().map(pad).collect();
    block.items.push(item);
    columns
}
