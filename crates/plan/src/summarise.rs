//! Moves aggregates to the shards, so that a fill reads a count and not the rows behind it.
//!
//! The rules, in the order in which they are tried:
//!
//! - Counts and integer sums of one table become a *tally*.
//! - Without groups, `min` and `max` of one table each become the first row of an ordering.
//! - An aggregate of one table joined to rows that are each a group of their own becomes a
//!   correlated aggregate of that table, to which the rules above then apply.
//!
//! Whatever is left is aggregated in memory.

use tributary_schema::{Aggregate, AggregateFunction, Matching, Ranking, SortKey};
use tributary_value::{Comparison, Direction, Expr, Type};

use crate::logic::*;
use crate::spelling::{has_spellings, spelling_of};
use crate::stages::{combine, int, numeric, partials, quotient, unless_empty};

/// The columns of `input` are the groups. Those of the result are the groups, then the aggregates.
pub fn summarise(names: &mut Names, input: Select, aggregates: Vec<Aggregate>) -> Select {
    let summary = tally(names, &input, &aggregates)
        .or_else(|| extremes(names, &input, &aggregates))
        .or_else(|| group_join(names, &input, &aggregates));
    summary.unwrap_or_else(|| {
        let vars = names.fresh(input.columns.len() + aggregates.len());
        let columns = columns_of(&vars);
        let form = Form::Aggregate { input, aggregates };
        Select { block: Block::of(Relation::Derived { vars, form }), columns }
    })
}

fn table_of(item: &Item) -> Option<&Base> {
    item.stored().map(|stored| &stored.base).filter(|base| base.tally.is_none())
}

fn is_storable(expr: &Expr, own: &Vars) -> bool {
    expr.is_total() && expr.columns().is_subset(own)
}

fn can_tally(aggregate: &Aggregate, own: &Vars) -> bool {
    let is_additive = match aggregate.function {
        AggregateFunction::Count => true,
        AggregateFunction::Sum | AggregateFunction::Avg => aggregate.argument_type.is_integer(),
        _ => false,
    };
    is_additive && !aggregate.distinct && inputs_of(aggregate).all(|e| is_storable(e, own))
}

/// A tally, with an entry for each [spelling](crate::spelling) of a group if it can have several.
fn tally(names: &mut Names, input: &Select, aggregates: &[Aggregate]) -> Option<Select> {
    let (table, own) = (table_of(input.block.single()?)?, input.block.vars());
    let lifted = input.block.conditions.iter().filter(|c| !is_storable(c, &own));
    let groups = tally_groups(table, input, &lifted.cloned().collect::<Vec<_>>());
    let spelled = groups.iter().filter(|group| has_spellings(group, &input.block));
    let finer: Vec<Expr> = input.columns.iter().cloned().chain(spelled.map(spelling_of)).collect();
    if finer.len() == input.columns.len() {
        return plain_tally(names, input, aggregates);
    }
    let (width, by_spelling) = (finer.len(), Select { block: input.block.clone(), columns: finer });
    let mut parts = plain_tally(names, &by_spelling, &partials(aggregates)?)?;
    let totals = parts.columns.split_off(width);
    parts.columns.truncate(input.columns.len());
    Some(combine(names, parts, totals, aggregates))
}

fn plain_tally(names: &mut Names, input: &Select, aggregates: &[Aggregate]) -> Option<Select> {
    let table = table_of(input.block.single()?)?;
    let own = input.block.vars();
    let storable = |expr: &Expr| is_storable(expr, &own);
    if !aggregates.iter().all(|a| can_tally(a, &own)) || !input.columns.iter().all(storable) {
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
    let spelled = key.iter().zip(&groups).filter(|(_, group)| has_spellings(group, &input.block));
    let spelled = spelled.map(|(var, _)| *var).collect();
    let base = Base { spelled, ..sums.into_base(key, &groups, conjunction(filter)) };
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
fn optional(relation: Relation, on: Vec<Expr>) -> Block {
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
        if aggregate.function == AggregateFunction::Count {
            return if self.is_grouped { count } else { Expr::Coalesce(vec![count, int(0)]) };
        }
        let sum = self.sum(match aggregate.filter.clone() {
            Some(filter) => when(filter, aggregate.argument.clone(), int(0)),
            None => aggregate.argument.clone(),
        });
        let value = match (&aggregate.function, aggregate.argument_type) {
            (AggregateFunction::Sum, Type::Int2 | Type::Int4) => sum,
            (AggregateFunction::Sum, _) => numeric(sum),
            _ => quotient(sum, count.clone()),
        };
        unless_empty(count, value)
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
        let totals = [self.rows].into_iter().chain(self.sums.iter().map(|(_, var)| *var));
        Base {
            table: self.table.table,
            tally: Some(tally),
            vars: key.iter().copied().chain(totals).collect(),
            key,
            spelled: Vars::new(),
            colocated: groups.first() == Some(&Expr::Column(self.table.key[0])),
        }
    }
}

fn extremes(names: &mut Names, input: &Select, aggregates: &[Aggregate]) -> Option<Select> {
    table_of(input.block.single()?)?;
    let direction = |aggregate: &Aggregate| match aggregate.function {
        AggregateFunction::Min => Some(Direction::ASCENDING),
        AggregateFunction::Max => Some(Direction::DESCENDING),
        _ => None,
    };
    let others: Vec<_> = aggregates.iter().filter(|a| direction(a).is_none()).cloned().collect();
    if !input.columns.is_empty() || others.len() == aggregates.len() {
        return None;
    }
    let Select { mut block, columns } =
        if others.is_empty() { Select::default() } else { tally(names, input, &others)? };
    let mut tallied = columns.into_iter();
    let mut column = |aggregate: &Aggregate| {
        let Some(direction) = direction(aggregate) else { return tallied.next() };
        let vars = names.fresh(1);
        let column = Expr::Column(vars[0]);
        let form = Form::Top(first_value(&input.block, aggregate, direction));
        block.absorb(optional(Relation::Derived { vars, form }, Vec::new()));
        Some(column)
    };
    let columns = aggregates.iter().map(&mut column).collect::<Option<_>>()?;
    Some(Select { block, columns })
}

fn first_value(block: &Block, aggregate: &Aggregate, direction: Direction) -> Ranked {
    let expr = aggregate.argument.clone();
    let mut block = block.clone();
    block.conditions.extend(aggregate.filter.iter().cloned().chain([is_not_null(expr.clone())]));
    let order = vec![SortKey { expr: expr.clone(), direction }];
    let ranking = Ranking { order, limit: Some(int(1)), offset: None };
    Ranked::new(Select { block, columns: vec![expr] }, ranking)
}

fn group_join(names: &mut Names, input: &Select, aggregates: &[Aggregate]) -> Option<Select> {
    if input.columns.is_empty() || input.block.items.len() < 2 {
        return None;
    }
    (0..input.block.items.len())
        .rev()
        .find_map(|many| aggregate_item(names, input, many, aggregates))
}

/// The aggregate as the other items, each row of which has the aggregates of its rows of `many`.
fn aggregate_item(
    names: &mut Names,
    input: &Select,
    many: usize,
    aggregates: &[Aggregate],
) -> Option<Select> {
    let mut rest = input.block.clone();
    let item = rest.items.remove(many);
    let (own, others) = (item.vars(), rest.vars());
    table_of(&item).filter(|_| item.matching != Matching::Scalar)?;
    let mut conditions = item.on.clone();
    if item.is_inner() {
        conditions.extend(rest.conditions.extract_if(.., |c| !c.columns().is_disjoint(&own)));
    }
    // With a key of its own, `many` is the better side to start from.
    let is_reached_through_rest = mentions(&conditions).is_subset(&(&own | &others));
    let is_only_aggregated = (&rest.mentions() | &mentions(&input.columns)).is_disjoint(&own);
    let fits = |aggregate: &Aggregate| {
        let ignores_padding =
            matches!(aggregate.argument, Expr::Column(_)) || is_count_all(aggregate);
        mentions(inputs_of(aggregate)).is_subset(&own) && (item.is_inner() || ignores_padding)
    };
    let is_sound = is_only_aggregated && aggregates.iter().all(fits);
    if !(is_reached_through_rest && is_sound && has_one_row_per_group(&rest, &input.columns)) {
        return None;
    }

    let counted = [aggregates, &[count_all()]].concat();
    let block = Block { items: vec![Item::inner(item.relation.clone())], conditions };
    let rows = Select { block, columns: Vec::new() };
    let mut each = tally(names, &rows, &counted).or_else(|| extremes(names, &rows, &counted))?;
    let has_rows = Expr::compare(Comparison::Gt, each.columns.pop()?, int(0));
    rest.absorb(each.block);
    if item.is_inner() {
        rest.conditions.push(has_rows.clone());
    }
    let count_padding = |(aggregate, column): (&Aggregate, Expr)| {
        let counts_padding = !item.is_inner() && is_count_all(aggregate);
        if counts_padding { when(has_rows.clone(), column, int(1)) } else { column }
    };
    let totals = aggregates.iter().zip(each.columns).map(count_padding);
    Some(Select { block: rest, columns: input.columns.iter().cloned().chain(totals).collect() })
}

fn count_all() -> Aggregate {
    Aggregate {
        function: AggregateFunction::Count,
        argument: int(1),
        argument_type: Type::Int4,
        distinct: false,
        filter: None,
        order: Vec::new(),
    }
}

fn is_count_all(aggregate: &Aggregate) -> bool {
    aggregate.function == AggregateFunction::Count
        && !aggregate.distinct
        && aggregate.filter.is_none()
        && aggregate.argument.as_const().is_some_and(|value| !value.is_null())
}

/// Whether the groups determine the key of every item, by way of equalities and other keys.
fn has_one_row_per_group(block: &Block, groups: &[Expr]) -> bool {
    let mut unknown = block.vars();
    unknown.retain(|var| !groups.contains(&Expr::Column(*var)));
    let mut open: Vec<&Item> = block.items.iter().collect();
    loop {
        let before = (unknown.len(), open.len());
        for condition in &block.conditions {
            if let Some((Expr::Column(var), _)) = binding(condition, &unknown) {
                unknown.remove(var);
            }
        }
        open.retain(|item| {
            let Some(stored) = item.stored() else { return true };
            let has_known_key =
                item.is_inner() && stored.base.key.iter().all(|v| !unknown.contains(v));
            let is_looked_up = !item.is_inner()
                && stored.is_unique_under(&item.on)
                && (&mentions(&item.on) - &item.vars()).is_disjoint(&unknown);
            if has_known_key || is_looked_up {
                unknown = &unknown - &item.vars();
            }
            !(has_known_key || is_looked_up)
        });
        if open.is_empty() || before == (unknown.len(), open.len()) {
            return open.is_empty();
        }
    }
}
