//! A row's rank among many, as a sum of a few hundred running counts.
//!
//! The rows beyond an integer are counted on a *ladder* of [tallies](crate::tally). Its lowest rung has a count for each
//! value, the next for each run of 128 values, and so on. A read sums, on each rung, the counts beyond the integer that
//! the next rung does not cover. A write changes two counts on each rung at most, however many ranks it moves.
//!
//! Invariant: a row beyond the integer is counted on exactly one rung, the highest on which their runs differ.

use std::collections::BTreeMap;

use tributary_schema::{Aggregate, Ranking, SortKey, TableId, WindowFunction as F};
use tributary_value::{Comparison, Expr, Function, MathOp, Type};

use crate::logic::*;
use crate::regroup::divide;
use crate::rename::renamed;
use crate::stages::{combine, count_all, int, partials};
use crate::summarise::summarise;
use crate::tally::{table_of, tally};

/// Each key of a rank's order may take a ladder.
const MOST_KEYS: usize = 3;

/// For each variable that is a table's integer column: which column, and its type.
pub type Integers = BTreeMap<Var, ((TableId, usize), Type)>;

/// How many low bits each rung ignores. Most scores are small, so the higher rungs are wider.
fn rungs(ty: Type) -> &'static [i64] {
    match ty {
        Type::Int2 => &[0, 7],
        Type::Int4 => &[0, 7, 14, 22],
        _ => &[0, 7, 14, 22, 31, 41, 52],
    }
}

/// The `totals` of those `rows` whose `column` compares so with a `value`, in parts that have yet to be added up.
fn ladder(
    names: &mut Names,
    rows: &Block,
    (column, ty): (&Expr, Type),
    (comparison, value): (Comparison, &Expr),
    totals: &[Aggregate],
) -> Option<Select> {
    use Comparison::{Ge, Gt, Lt};
    let run = |of: &Expr, bits: i64| match bits {
        0 => of.clone(),
        _ => {
            Expr::Call(Function::Math(MathOp::ShiftRight, Type::Int8), vec![of.clone(), int(bits)])
        }
    };
    let (strictly, mut branches) =
        (if matches!(comparison, Gt | Ge) { Gt } else { Lt }, Vec::new());
    for (at, bits) in rungs(ty).iter().copied().enumerate() {
        let (mut block, next) = (rows.clone(), rungs(ty).get(at + 1));
        let how = if at == 0 { comparison } else { strictly };
        block.conditions.extend(next.map(|next| equal(run(column, *next), run(value, *next))));
        block.conditions.push(Expr::compare(how, run(column, bits), run(value, bits)));
        let mut rung = tally(names, &Select { block, columns: vec![run(column, bits)] }, totals)?;
        rung.columns.remove(0);
        branches.push(rung);
    }
    let vars = names.fresh(totals.len());
    let columns = columns_of(&vars);
    Some(Select {
        block: Block::of(Relation::Derived { vars, form: Form::Union(branches) }),
        columns,
    })
}

/// The aggregates of a table's rows beyond an integer, if that is another row's, or if no key makes them few.
pub fn beyond(
    names: &mut Names,
    integers: &Integers,
    input: &Select,
    all: &[Aggregate],
) -> Option<Select> {
    let totals = partials(all).filter(|it| !it.is_empty() && input.columns.is_empty())?;
    let items = &input.block.items;
    (0..items.len()).find_map(|at| {
        let is_kept = Vec::from_iter((0..items.len()).map(|other| other != at));
        let (mut others, mut rows) = match items.len() {
            1 => (Block::default(), input.block.clone()),
            _ => divide(&input.block, &is_kept)?,
        };
        let (own, table) = (rows.vars(), table_of(rows.single()?)?.clone());
        let integer = |it: &Expr| if let Expr::Column(var) = it { integers.get(var) } else { None };
        let is_range = |it: &Expr| {
            bound(it, &own).is_some_and(|(how, column, value)| {
                !matches!(how, Comparison::Eq | Comparison::Ne)
                    && integer(column).is_some()
                    && reads_any(value)
            })
        };
        let range = rows.conditions.remove(rows.conditions.iter().position(is_range)?);
        let (comparison, column, value) = bound(&range, &own)?;
        // The rows past some identifier, as past the last that was read, are usually few.
        let is_rank = integer(value) == integer(column) && !columns_of(&table.key).contains(column);
        if !is_rank && (rows.has_key() || items.len() > 1) {
            return None;
        }
        let parts =
            ladder(names, &rows, (column, integer(column)?.1), (comparison, value), &totals)?;
        others.absorb(parts.block);
        Some(combine(names, Select { block: others, columns: Vec::new() }, parts.columns, all))
    })
}

/// Where `block` picks rows of a table by their keys, their ranks are counted, and no partition is read.
pub fn count_ranks(names: &mut Names, integers: &Integers, block: &mut Block) {
    let has_key = block.has_key();
    let (all, Block { items, conditions }) = (block.vars(), block);
    for item in items {
        let (own, tests) = (item.vars(), [&conditions[..], &item.on].concat());
        let Relation::Derived { vars, form } = &mut item.relation else { continue };
        let Form::Over(it) = &*form else { continue };
        let named = |test| match binding(test, &own) {
            Some((inside, value)) => {
                (has_key || value.columns().is_disjoint(&all)).then_some(inside)
            }
            None => listed(test, &own),
        };
        let inside =
            |named| substitute(named, &vars[it.over.calls.len()..], &it.input.select.columns);
        let named = Vec::from_iter(tests.iter().filter_map(named).map(inside));
        if let Some(counted) = counted(names, integers, it, named) {
            *form = Form::Union(vec![counted]);
        }
    }
}

/// The same columns, if all its calls are ranks and what is `named` of its input picks a row.
fn counted(
    names: &mut Names,
    integers: &Integers,
    Partitioned { input, over, .. }: &Partitioned,
    mut named: Vec<Expr>,
) -> Option<Select> {
    let (rows, own) = (&input.select.block, input.select.block.vars());
    let primary = columns_of(&table_of(rows.single()?)?.key);
    let fixed = rows.conditions.iter().filter_map(|it| Some(binding(it, &own)?.0.clone()));
    let fixed = Vec::from_iter(fixed);
    named.extend(fixed.iter().cloned());
    if !primary.iter().all(|key| named.contains(key)) || primary.iter().all(|it| fixed.contains(it))
    {
        return None;
    }
    let mut counted = Select { block: rows.clone(), columns: Vec::new() };
    for call in &over.calls {
        let order = match call.function {
            F::Rank => over.order.clone(),
            F::RowNumber => input.whole_order(),
            _ => return None,
        };
        let mut same = over.partition.clone();
        same.retain(|it| !fixed.contains(it));
        let (partition, mut rank) = (same.len(), int(1));
        for key in order.iter().filter(|key| !fixed.contains(&key.expr)) {
            if same.contains(&key.expr) {
                continue;
            }
            let Expr::Column(var) = key.expr else { return None };
            let ty = integers.get(&var).map(|(_, ty)| *ty);
            if same.len() == partition + MOST_KEYS || ty.is_none() && same.len() == partition {
                return None;
            }
            for count in rows_before(names, rows, &same, (key, ty), &named)? {
                counted.block.absorb(count.block);
                let terms = [rank].into_iter().chain(count.columns).collect();
                rank = Expr::Call(Function::Math(MathOp::Add, Type::Int8), terms);
            }
            same.push(key.expr.clone());
        }
        counted.columns.push(rank);
    }
    counted.columns.extend(input.select.columns.iter().cloned());
    Some(counted)
}

/// Counts that add up to the `rows` which have the `same` values as one of them, and come before it by `key`.
/// That one has no null among its `present` values.
fn rows_before(
    names: &mut Names,
    rows: &Block,
    same: &[Expr],
    (key, ty): (&SortKey, Option<Type>),
    present: &[Expr],
) -> Option<Vec<Select>> {
    let columns = same.iter().chain([&key.expr]).cloned().collect();
    let copy = Ranked::new(Select { block: rows.clone(), columns }, Ranking::default());
    let Select { mut block, mut columns } = renamed(names, copy).select;
    let (theirs, own) = (columns.pop()?, &key.expr);
    // Arrays are equal even if their elements are null.
    let is_same = |(theirs, own): (Expr, &Expr)| match present.contains(own) {
        true => equal(theirs, own.clone()),
        false => equal(Expr::Array(vec![theirs]), Expr::Array(vec![own.clone()])),
    };
    block.conditions.extend(columns.into_iter().zip(same).map(is_same));
    let count = |names: &mut Names, condition| {
        let mut block = block.clone();
        block.conditions.push(condition);
        summarise(names, Select { block, columns: Vec::new() }, vec![count_all()])
    };
    let before = if key.direction.descending { Comparison::Gt } else { Comparison::Lt };
    let mut counts = vec![match ty {
        Some(ty) => {
            let Select { block, columns } =
                ladder(names, &block, (&theirs, ty), (before, own), &[count_all()])?;
            combine(names, Select { block, columns: Vec::new() }, columns, &[count_all()])
        }
        None => count(names, Expr::compare(before, theirs.clone(), own.clone())),
    }];
    if !present.contains(own) {
        let [first, last]: [fn(Expr) -> Expr; 2] =
            if key.direction.nulls_first { [is_null, is_not_null] } else { [is_not_null, is_null] };
        let mut ahead = count(names, first(theirs));
        ahead.columns[0] = when(last(own.clone()), ahead.columns[0].clone(), int(0));
        counts.push(ahead);
    }
    Some(counts)
}
