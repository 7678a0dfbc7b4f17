//! The aggregates and the `DISTINCT ON` of a flat fill: it sorts the rows, and takes one run of them at a time.
//!
//! Invariant: a circuit's own [`Accumulator`]s finish every aggregate, so both round and spell it alike.

use std::ops::Range;

use tributary_schema::{Aggregate, AggregateFunction, Blob, SortKey};
use tributary_value::row::{self, Field};
use tributary_value::{Scope, SqlResult, Value, meter};

use super::bench::{Bench, Envs, Table};
use crate::dataflow::aggregate::{Accumulator, Input};
use crate::dataflow::rows::{Decoder, count_row};

impl Bench {
    pub(super) fn firsts(
        &mut self,
        input: Table,
        (groups, order): (usize, &[SortKey]),
        envs: Envs,
    ) -> SqlResult<Table> {
        let sorted = self.sorted(input, (groups, order), envs, 0..input.len)?;
        let (mut output, mut row) = (self.table(input.width), 0);
        while row < sorted.len {
            self.copy_row(sorted, row);
            self.finish_row(&mut output)?;
            row = self.group_from(sorted, row, groups)?.end;
        }
        Ok(output)
    }

    pub(super) fn aggregate(
        &mut self,
        mut input: Table,
        (groups, aggregates): (usize, &[Aggregate]),
        envs: Envs,
    ) -> SqlResult<Table> {
        if groups > 0 {
            input = self.sorted(input, (groups, &[]), envs, 0..input.len)?;
        }
        let (mut output, mut next) = (self.table(groups + aggregates.len()), 0);
        for env in 0..envs.len {
            let has_more =
                |bench: &Self, next| next < input.len && bench.env_of(input, next) == env;
            // An aggregate without groups has a row even when its input has none.
            let mut is_due = groups == 0;
            while std::mem::take(&mut is_due) || has_more(self, next) {
                self.cells.push(env as u32);
                let mut rows = next..next;
                if has_more(self, next) {
                    let first = input.cells(next).start;
                    self.cells.extend_from_within(first..first + groups);
                    rows = self.group_from(input, next, groups)?;
                }
                for aggregate in aggregates {
                    let value = self.accumulate(aggregate, (input, rows.clone()), (envs, env))?;
                    self.push(&value)?;
                }
                self.finish_row(&mut output)?;
                next = rows.end;
            }
        }
        Ok(output)
    }

    /// The rows of a sorted table that are in the group which starts at `first`.
    fn group_from(&mut self, table: Table, first: usize, groups: usize) -> SqlResult<Range<usize>> {
        let mut end = first + 1;
        while end < table.len && self.is_same_group(table, (first, end), groups)? {
            end += 1;
        }
        Ok(first..end)
    }

    /// Values that SQL calls equal, such as 1.0 and 1.00, may differ in their bytes but not in their keys.
    fn is_same_group(
        &mut self,
        table: Table,
        (a, b): (usize, usize),
        groups: usize,
    ) -> SqlResult<bool> {
        if self.env_of(table, a) != self.env_of(table, b) {
            return Ok(false);
        }
        if self.fields(table, a).take(groups).eq(self.fields(table, b).take(groups)) {
            return Ok(true);
        }
        self.keys.clear();
        self.write_group(table, a, groups)?;
        let middle = self.keys.len();
        self.write_group(table, b, groups)?;
        Ok(self.keys[..middle] == self.keys[middle..])
    }

    fn accumulate(
        &self,
        aggregate: &Aggregate,
        (table, rows): (Table, Range<usize>),
        (envs, env): (Envs, usize),
    ) -> SqlResult<Value> {
        let (mut accumulator, mut decoder) =
            (Accumulator::new(aggregate), Decoder::new([&aggregate.argument]));
        let mut argument = |row| {
            let value = self.value((&aggregate.argument, &mut decoder), (table, row), envs)?;
            meter::spend(20 + value.weight() as u64).map(|()| value)
        };
        let mut inputs = Vec::new();
        match &mut accumulator {
            Accumulator::Total(sum) => {
                for row in rows {
                    Accumulator::add_to(sum, aggregate, &argument(row)?, 1);
                }
            }
            Accumulator::Sorted(_) => inputs = extremes(aggregate, rows, argument)?,
            _ => inputs.extend(rows),
        }
        let inputs: SqlResult<Vec<_>> = inputs.iter().map(|row| self.whole(table, *row)).collect();
        accumulator.apply(aggregate, &inputs?, &Scope::new(self.env(envs, env)))?;
        accumulator.finish(aggregate)
    }

    fn whole(&self, table: Table, row: usize) -> SqlResult<Input> {
        let encoded: Vec<u8> = self.fields(table, row).flat_map(Field::encoded).copied().collect();
        let decoded = row::decode(&encoded)?;
        count_row(encoded.len() + size_of_val(&decoded[..]))?;
        Ok((Blob::from(encoded), decoded, 1))
    }
}

/// A row for each spelling of the least or the greatest argument, whichever the aggregate wants.
fn extremes(
    aggregate: &Aggregate,
    rows: Range<usize>,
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
