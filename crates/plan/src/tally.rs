//! Counts and exact sums of one table as a *tally*: running totals that the shards keep.
//!
//! A tally adds integers and cannot fail. So money is summed in its smallest unit beside a count of its NaNs, `bool_or` is two
//! counts, and arithmetic that may overflow is [attempted](crate::attempt) and its failures counted.

use tributary_schema::{Aggregate, AggregateFunction, Matching};
use tributary_value::resolve;
use tributary_value::{Comparison, Expr, Function, Numeric, Type, Value};

use crate::attempt::{attempt, overflow};
use crate::logic::*;
use crate::spelling::{has_spellings, has_spellings_if_mixed, spelling_of};
use crate::stages::{combine, count_all, int, numeric, partials, quotient, unless_empty};

pub fn table_of(item: &Item) -> Option<&Base> {
    item.stored().map(|stored| &stored.base).filter(|base| base.tally.is_none())
}

fn is_storable(expr: &Expr, own: &Vars) -> bool {
    expr.is_total() && expr.columns().is_subset(own)
}

fn can_tally(aggregate: &Aggregate, table: &Base, own: &Vars) -> bool {
    use AggregateFunction::{Avg, BoolAnd, BoolOr, Count, Sum};
    let is_additive = match aggregate.function {
        Count | BoolAnd | BoolOr => true,
        Sum | Avg => aggregate.argument_type.is_integer() || scale_of(aggregate, table).is_some(),
        _ => false,
    };
    is_additive && !aggregate.distinct && inputs_of(aggregate).all(|e| is_storable(e, own))
}

fn scale_of(aggregate: &Aggregate, table: &Base) -> Option<u8> {
    let Expr::Column(var) = &aggregate.argument else { return None };
    table.scales.get(var).copied()
}

/// The columns of `input` are the groups. Those of the result are the groups, then the aggregates.
pub fn tally(names: &mut Names, input: &Select, aggregates: &[Aggregate]) -> Option<Select> {
    let (mut totals, mut failures, mut ty) = (aggregates.to_vec(), Vec::new(), None);
    for total in totals.iter_mut().filter(|it| it.argument_type.is_integer()) {
        if let Some(it) = attempt(&total.argument).filter(|it| it.only_overflows) {
            failures.extend(conjunction(total.filter.iter().cloned().chain([it.fails]).collect()));
            (total.argument, ty) = (it.value, Some(total.argument_type));
        }
    }
    let Some(ty) = ty else { return tally_in_parts(names, input, &totals) };
    let filter = if failures.len() == 1 { failures.pop() } else { Some(Expr::Or(failures)) };
    totals.push(Aggregate { filter, ..count_all() });
    let mut tally = tally_in_parts(names, input, &totals)?;
    let failed = tally.columns.pop()?;
    // A group's aggregates are all worked out before any is looked at, so they fail together.
    for column in &mut tally.columns[input.columns.len()..] {
        let has_failed = Expr::compare(Comparison::Gt, failed.clone(), int(0));
        *column = when(has_failed, overflow(ty, failed.clone()), column.clone());
    }
    Some(tally)
}

/// A tally with finer groups where the query needs them, whose entries are added up in memory: one
/// for each [spelling](crate::spelling), and for each value that a list or `<>` chooses among.
fn tally_in_parts(names: &mut Names, input: &Select, aggregates: &[Aggregate]) -> Option<Select> {
    let (table, own) = (table_of(input.block.single()?)?, input.block.vars());
    let lifted: Vec<_> =
        input.block.conditions.iter().filter(|c| !is_storable(c, &own)).cloned().collect();
    let mut finer = Select { block: input.block.clone(), columns: input.columns.clone() };
    let known = tally_groups(table, input, &lifted);
    let chosen = lifted.iter().filter_map(|condition| chosen_by(condition, &own));
    finer.columns.extend(chosen.filter(|it| !known.contains(it)).cloned());
    let groups = tally_groups(table, &finer, &lifted);
    if groups.len() > known.len() && columns_of(&table.key).iter().all(|it| groups.contains(it)) {
        return None;
    }
    let spelled = groups.iter().filter(|group| has_spellings(group, &input.block));
    finer.columns.extend(spelled.map(spelling_of));
    if finer.columns.len() == input.columns.len() {
        return plain_tally(names, input, aggregates);
    }
    let mut parts = plain_tally(names, &finer, &partials(aggregates)?)?;
    let totals = parts.columns.split_off(finer.columns.len());
    parts.columns.truncate(input.columns.len());
    Some(combine(names, parts, totals, aggregates))
}

/// What `x = ANY($1)` or `x <> $1` tests. Either suggests that it has few values.
fn chosen_by<'a>(condition: &'a Expr, own: &Vars) -> Option<&'a Expr> {
    let unequal = bound(condition, own).filter(|(comparison, ..)| *comparison == Comparison::Ne);
    listed(condition, own).or(unequal.map(|(_, inside, _)| inside))
}

fn plain_tally(names: &mut Names, input: &Select, aggregates: &[Aggregate]) -> Option<Select> {
    let table = table_of(input.block.single()?)?;
    let own = input.block.vars();
    let storable = |expr: &Expr| is_storable(expr, &own);
    if !aggregates.iter().all(|a| can_tally(a, table, &own)) || !input.columns.iter().all(storable)
    {
        return None;
    }
    let (filter, lifted): (Vec<_>, Vec<_>) =
        input.block.conditions.iter().cloned().partition(storable);
    let groups = tally_groups(table, input, &lifted);
    let key = names.fresh(groups.len());
    let regroup = |expr: &Expr| {
        let regrouped = replace_groups(expr.clone(), &groups, &key);
        regrouped.columns().is_disjoint(&own).then_some(regrouped)
    };
    let conditions = lifted.iter().map(regroup).collect::<Option<Vec<_>>>()?;
    let mut columns = input.columns.iter().map(regroup).collect::<Option<Vec<_>>>()?;

    let is_grouped = !columns.is_empty();
    let mut sums = Sums { table, rows: names.fresh(1)[0], names, sums: Vec::new(), is_grouped };
    columns.extend(aggregates.iter().map(|aggregate| sums.finish(aggregate)));
    let those = |test: fn(&Expr, &Block) -> bool| {
        key.iter().zip(&groups).filter(|it| test(it.1, &input.block)).map(|it| *it.0).collect()
    };
    let (spelled, fitted) = (those(has_spellings), those(has_spellings_if_mixed));
    let base = Base { spelled, fitted, ..sums.into_base(key, &groups, conjunction(filter)) };
    let relation = Relation::Stored(Stored::of(base));
    let block = match is_grouped {
        true => Block { items: vec![Item::inner(relation)], conditions },
        false => optional(relation, conditions),
    };
    Some(Select { block, columns })
}

/// The query's groups, and what it compares with a value from outside; the shard key first.
fn tally_groups(table: &Base, input: &Select, lifted: &[Expr]) -> Vec<Expr> {
    let own = input.block.vars();
    let compared = lifted.iter().filter_map(|c| binding(c, &own)).map(|(inside, _)| inside);
    let mut groups: Vec<Expr> = Vec::new();
    for group in compared.filter(|inside| inside.is_total()).chain(&input.columns) {
        if !groups.contains(group) {
            groups.push(group.clone());
        }
    }
    groups.sort_by_key(|group| *group != Expr::Column(table.key[0]));
    groups
}

fn replace_groups(mut expr: Expr, groups: &[Expr], vars: &[Var]) -> Expr {
    if let Some(position) = groups.iter().position(|group| *group == expr) {
        return Expr::Column(vars[position]);
    }
    for child in expr.children_mut() {
        *child = replace_groups(std::mem::replace(child, Expr::NULL), groups, vars);
    }
    expr
}

/// A block of exactly one row: the relation's only one, or padding.
pub fn optional(relation: Relation, on: Vec<Expr>) -> Block {
    Block { items: vec![Item { relation, matching: Matching::Left, on }], conditions: Vec::new() }
}

/// Collects the sums that a tally must keep.
struct Sums<'a> {
    table: &'a Base,
    names: &'a mut Names,
    rows: Var,
    sums: Vec<(Expr, Var)>,
    is_grouped: bool,
}

impl Sums<'_> {
    /// The aggregate, as an expression over the tally's row.
    fn finish(&mut self, aggregate: &Aggregate) -> Expr {
        let count = self.count(aggregate);
        let value = match aggregate.function {
            AggregateFunction::Count if self.is_grouped => return count,
            AggregateFunction::Count => return Expr::Coalesce(vec![count, int(0)]),
            AggregateFunction::BoolOr => {
                Expr::compare(Comparison::Gt, self.trues(aggregate), int(0))
            }
            AggregateFunction::BoolAnd => {
                Expr::compare(Comparison::Eq, self.trues(aggregate), count.clone())
            }
            AggregateFunction::Sum => self.total(aggregate),
            _ => quotient(self.total(aggregate), aggregate.argument_type, count.clone()),
        };
        unless_empty(count, value)
    }

    fn trues(&mut self, aggregate: &Aggregate) -> Expr {
        self.count_where(aggregate, aggregate.argument.clone())
    }

    /// How many of the aggregate's rows meet a condition.
    fn count_where(&mut self, aggregate: &Aggregate, condition: Expr) -> Expr {
        let holds = aggregate.filter.iter().cloned().chain([condition]);
        self.sum(when(Expr::all(holds), int(1), int(0)))
    }

    /// The sum of the argument, of the type that `sum` gives.
    fn total(&mut self, aggregate: &Aggregate) -> Expr {
        let (argument, scale) = (aggregate.argument.clone(), scale_of(aggregate, self.table));
        let term =
            if scale.is_some() { Expr::Call(Function::Units, vec![argument]) } else { argument };
        let sum = self.sum(match aggregate.filter.clone() {
            Some(filter) => when(filter, term, int(0)),
            None => term,
        });
        match (aggregate.argument_type, scale) {
            (Type::Int2 | Type::Int4, _) => sum,
            (_, None) => numeric(sum),
            (_, Some(scale)) => {
                let unit = format!("1e-{scale}").parse().expect("it is a numeric");
                let total = resolve::operator("*", Some(Type::Numeric), Type::Numeric)
                    .expect("numerics can be multiplied")
                    .build(vec![numeric(sum), Expr::Const(Value::Numeric(unit))]);
                let nan = Expr::Const(Value::Numeric(Numeric::NAN));
                let nans =
                    self.count_where(aggregate, equal(aggregate.argument.clone(), nan.clone()));
                when(Expr::compare(Comparison::Gt, nans, int(0)), nan, total)
            }
        }
    }

    /// How many rows the aggregate takes in. Only key columns are trusted to stay `NOT NULL`.
    fn count(&mut self, aggregate: &Aggregate) -> Expr {
        let is_never_null = match &aggregate.argument {
            Expr::Const(value) => !value.is_null(),
            Expr::Column(var) => self.table.key.contains(var),
            _ => false,
        };
        let present = (!is_never_null).then(|| is_not_null(aggregate.argument.clone()));
        match conjunction(aggregate.filter.iter().cloned().chain(present).collect()) {
            Some(counted) => self.sum(when(counted, int(1), int(0))),
            None => Expr::Column(self.rows),
        }
    }

    fn sum(&mut self, term: Expr) -> Expr {
        let known = self.sums.iter().find(|(known, _)| *known == term).map(|(_, var)| *var);
        Expr::Column(known.unwrap_or_else(|| {
            let var = self.names.fresh(1)[0];
            self.sums.push((term, var));
            var
        }))
    }

    fn into_base(self, key: Vec<Var>, groups: &[Expr], filter: Option<Expr>) -> Base {
        let by_position = |expr: &Expr| expr.clone().map_columns(|var| var - self.table.vars[0]);
        let tally = Tally {
            filter: filter.as_ref().map(by_position),
            groups: groups.iter().map(by_position).collect(),
            sums: self.sums.iter().map(|(term, _)| by_position(term)).collect(),
        };
        let spreads =
            key.iter().zip(groups).map(|(var, it)| (*var, self.table.spread_of(it))).collect();
        let totals = [self.rows].into_iter().chain(self.sums.iter().map(|(_, var)| *var));
        Base {
            table: self.table.table,
            tally: Some(tally),
            vars: key.iter().copied().chain(totals).collect(),
            key,
            uniques: Vec::new(),
            spreads,
            texts: Vars::new(),
            spelled: Vars::new(),
            fitted: Vars::new(),
            scales: Default::default(),
            colocated: groups.first() == Some(&Expr::Column(self.table.key[0])),
        }
    }
}
