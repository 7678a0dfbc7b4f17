//! Aggregates, window functions and `DISTINCT ON`: the rows are sorted, and taken one group at a time.
//!
//! Invariant: a circuit's own [`Accumulator`]s finish every aggregate, so both round and spell it alike.

use tributary_schema::{self as schema, AggregateFunction, Blob};
use tributary_value::{Scope, SqlResult, Value, meter, row};

use super::machine::{Decoded, Machine, Stored, count_rows, keep};
use super::rank::Ranked;
use super::steps::{Aggregate, First, Inputs, Over, Register};
use crate::circuit::dataflow::{Accumulator, extended};

impl Machine {
    pub(super) fn first(&mut self, First { order, kept }: &First) -> SqlResult<()> {
        self.list(order)?;
        self.sort(order, usize::MAX);
        let Self { registers, ranked, keys, .. } = self;
        let groups = ranked.chunk_by(|a, b| a.is_in_group_of(b, keys));
        registers[*kept].clear();
        registers[*kept].extend(groups.map(|group| group[0].row));
        Ok(())
    }

    pub(super) fn over(&mut self, step: &Over) -> SqlResult<()> {
        self.list(&step.order)?;
        self.sort(&step.order, usize::MAX);
        let Self { haul, registers, decoded, ranked, keys, .. } = self;
        let (bytes, width) = (&mut haul.found.bytes, step.order.columns.len());
        registers.clear(step.kept, &step.columns);
        for rows in ranked.chunk_by(|a, b| a.is_in_group_of(b, keys)) {
            let stored = Stored { registers, bytes };
            decoded.load(stored, &step.inputs, rows[0].row as usize)?;
            let env = decoded.env.clone();
            let sorted = rows.iter().map(|it| {
                decoded.load(stored, &step.inputs, it.row as usize)?;
                Ok(decoded.row.iter().take(width).cloned().collect())
            });
            for (values, it) in extended(&step.plan, sorted, &env)?.iter().zip(rows) {
                registers[step.kept].push(it.row);
                for (column, value) in step.columns.iter().rev().zip(values.iter().rev()) {
                    registers[*column].push(keep(bytes, value)?);
                }
            }
        }
        Ok(())
    }

    pub(super) fn aggregate(
        &mut self,
        step @ Aggregate { order, .. }: &Aggregate,
    ) -> SqlResult<()> {
        self.list(order)?;
        if order.groups > 0 || !self.ranked.is_sorted_by_key(|it| it.owner) {
            self.sort(order, usize::MAX);
        }
        let Self { haul, registers, decoded, ranked, keys, .. } = self;
        let (bytes, (shared, computed)) =
            (&mut haul.found.bytes, step.columns.split_at(order.groups));
        let mut groups = ranked.chunk_by(|a, b| a.is_in_group_of(b, keys)).peekable();
        registers.clear(step.owners, &step.columns);
        for instance in 0..registers[step.instances].len() {
            decoded.load(Stored { registers, bytes }, &step.inputs, instance)?;
            // An aggregate without groups has a row even when its input has none.
            let mut is_due = order.groups == 0;
            while let Some(rows) = (groups.next_if(|rows| rows[0].owner as usize == instance))
                .or(is_due.then_some(&[]))
            {
                is_due = false;
                count_rows(1, step.columns.len())?;
                registers[step.owners].push(instance as u32);
                for (from, to) in order.columns.iter().zip(shared) {
                    let value = registers[*from][rows[0].row as usize];
                    registers[*to].push(value);
                }
                for (aggregate, column) in step.aggregates.iter().zip(computed) {
                    let input = (Stored { registers, bytes }, &order.columns[..], rows);
                    let value = accumulate(aggregate, input, decoded)?;
                    registers[*column].push(keep(bytes, &value)?);
                }
            }
        }
        Ok(())
    }
}

fn accumulate(
    (aggregate, inputs): &(schema::Aggregate, Inputs),
    (stored, columns, rows): (Stored, &[Register], &[Ranked]),
    decoded: &mut Decoded,
) -> SqlResult<Value> {
    let (mut accumulator, rows) =
        (Accumulator::new(aggregate), rows.iter().map(|it| it.row as usize));
    let mut argument = |row| {
        decoded.load(stored, inputs, row)?;
        let value = decoded.eval(&aggregate.argument)?;
        meter::spend(20 + value.weight() as u64).map(|()| value)
    };
    let mut needed = Vec::new();
    match &mut accumulator {
        Accumulator::Total(sum) => {
            for row in rows {
                Accumulator::add_to(sum, aggregate, &argument(row)?, 1);
            }
        }
        Accumulator::Sorted(_) => needed = extremes(aggregate, rows, argument)?,
        _ => needed.extend(rows),
    }
    let whole = |row| {
        let encoded: Vec<u8> = stored.fields(columns, row).flatten().copied().collect();
        let values = row::decode(&encoded)?;
        meter::make(64 + encoded.len() + size_of_val(&values[..]))?;
        Ok((Blob::from(encoded), values, 1))
    };
    let needed: SqlResult<Vec<_>> = needed.into_iter().map(whole).collect();
    accumulator.apply(aggregate, &needed?, &Scope::new(&decoded.env))?;
    accumulator.finish(aggregate)
}

/// A row for each spelling of the least or the greatest argument, whichever the aggregate wants.
fn extremes(
    aggregate: &schema::Aggregate,
    rows: impl Iterator<Item = usize>,
    mut argument: impl FnMut(usize) -> SqlResult<Value>,
) -> SqlResult<Vec<usize>> {
    let is_least =
        matches!(aggregate.function, AggregateFunction::Min | AggregateFunction::BoolAnd);
    let (mut best, mut found) = (Value::Null, Vec::new());
    for row in rows {
        let value = argument(row)?;
        if value.is_null() || value == best {
            continue;
        }
        match (!best.is_null()).then(|| value.sql_cmp(&best)) {
            Some(order) if order.is_eq() => {}
            Some(order) if order.is_lt() != is_least => continue,
            _ => found.clear(),
        }
        found.push(row);
        best = value;
    }
    Ok(found)
}
