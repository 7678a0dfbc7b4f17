//! The steps that take one row at a time: expressions, filters, and the two halves of a join.
//!
//! Invariant: rows share an instance of a join's right side only if they have the same owner and the same bytes in its key.

use std::hash::Hasher;

use rustc_hash::FxHasher;
use tributary_schema::{Matching, Operator};
use tributary_value::{SqlResult, Value, meter};

use super::machine::{Machine, NONE, NULL, Stored, count_rows, keep};
use super::steps::{Compute, Constants, Distinct, Filter, Gather, Pair, Union};
use crate::circuit::dataflow::{elements, more_than_one_row};

/// A search for a row's twin gives up after so many places, which only costs an instance too many.
const MOST_PROBES: usize = 16;

impl Machine {
    #[inline]
    pub(super) fn gather(&mut self, Gather { index, from, to }: &Gather) -> SqlResult<()> {
        let mut gathered = self.registers.take(*to);
        let (index, from) = (&self.registers[*index], &self.registers[*from]);
        meter::make(4 * index.len())?;
        gathered.extend(index.iter().map(|at| from.get(*at as usize).copied().unwrap_or(NULL)));
        self.registers[*to] = gathered;
        Ok(())
    }

    pub(super) fn constants(&mut self, step: &Constants) -> SqlResult<()> {
        let Self { haul, registers, decoded, .. } = self;
        let (bytes, columns) = (&mut haul.found.bytes, &step.columns);
        registers.clear(step.owners, columns);
        for instance in 0..registers[step.instances].len() {
            decoded.load(Stored { registers, bytes }, &step.inputs, instance)?;
            let mut add = |row: &mut dyn Iterator<Item = SqlResult<Value>>| {
                registers[step.owners].push(instance as u32);
                for (column, value) in columns.iter().zip(row) {
                    registers[*column].push(keep(bytes, &value?)?);
                }
                count_rows(1, columns.len())
            };
            match &step.operator {
                Operator::Values { rows } => {
                    for exprs in rows {
                        add(&mut exprs.iter().map(|expr| decoded.eval(expr)))?;
                    }
                }
                Operator::Unnest { array, distinct } => {
                    for element in elements(array, *distinct, &decoded.env)? {
                        add(&mut [Ok(element)].into_iter())?;
                    }
                }
                Operator::Numbered { array } => {
                    let array = decoded.eval(array)?;
                    for (element, at) in array.as_array().unwrap_or_default().iter().zip(1..) {
                        add(&mut [Ok(element.clone()), Ok(Value::Int(at))].into_iter())?;
                    }
                }
                _ => unreachable!("the others have an input"),
            }
        }
        Ok(())
    }

    pub(super) fn compute(&mut self, Compute { rows, columns, inputs }: &Compute) -> SqlResult<()> {
        let Self { haul, registers, decoded, .. } = self;
        let (bytes, rows) = (&mut haul.found.bytes, registers[*rows].len());
        count_rows(rows, columns.len())?;
        columns.iter().for_each(|(_, column)| registers[*column].clear());
        for row in 0..rows {
            decoded.load(Stored { registers, bytes }, inputs, row)?;
            for (expr, column) in columns {
                registers[*column].push(keep(bytes, &decoded.eval(expr)?)?);
            }
        }
        Ok(())
    }

    pub(super) fn filter(&mut self, step: &Filter) -> SqlResult<()> {
        let Self { haul, registers, decoded, .. } = self;
        let (mut kept, bytes) = (registers.take(step.kept), &haul.found.bytes);
        for row in 0..registers[step.rows].len() {
            decoded.load(Stored { registers, bytes }, &step.inputs, row)?;
            if decoded.holds(&step.condition)? {
                kept.push(row as u32);
            }
        }
        registers[step.kept] = kept;
        Ok(())
    }

    pub(super) fn distinct(&mut self, step: &Distinct) -> SqlResult<()> {
        let Self { haul, registers, scratch: table, .. } = self;
        let (mut firsts, mut kinds) = (registers.take(step.firsts), registers.take(step.kinds));
        let (stored, owners) =
            (Stored { registers, bytes: &haul.found.bytes }, &registers[step.owners]);
        meter::make(32 * owners.len())?;
        let (key, mask) =
            (|row| stored.fields(&step.columns, row), (2 * owners.len()).next_power_of_two() - 1);
        table.clear();
        table.resize(mask + 1, NONE);
        for (row, owner) in owners.iter().enumerate() {
            let mut hasher = FxHasher::with_seed(*owner as usize);
            for field in key(row) {
                meter::spend(field.len() as u64)?;
                hasher.write(field);
            }
            let is_twin = |other: usize| owners[other] == *owner && key(other).eq(key(row));
            let mut places =
                (0..MOST_PROBES).map(|at| (hasher.finish() as usize).wrapping_add(at) & mask);
            let place = places
                .find(|at| table[*at] == NONE || is_twin(firsts[table[*at] as usize] as usize));
            let mut unlisted = NONE;
            let kind = place.map_or(&mut unlisted, |at| &mut table[at]);
            if *kind == NONE {
                *kind = firsts.len() as u32;
                firsts.push(row as u32);
            }
            kinds.push(*kind);
        }
        (registers[step.firsts], registers[step.kinds]) = (firsts, kinds);
        Ok(())
    }

    pub(super) fn pair(&mut self, step: &Pair) -> SqlResult<()> {
        let Self { haul, registers, decoded, scratch, .. } = self;
        let (mut lefts, mut rights) = (registers.take(step.left), registers.take(step.right));
        let (stored, owners) =
            (Stored { registers, bytes: &haul.found.bytes }, &registers[step.right_owners]);
        // Each instance's first right row, and the next after each.
        scratch.clear();
        scratch.resize(registers[step.firsts].len() + owners.len(), NONE);
        let (heads, nexts) = scratch.split_at_mut(registers[step.firsts].len());
        for (row, owner) in owners.iter().enumerate().rev() {
            nexts[row] = std::mem::replace(&mut heads[*owner as usize], row as u32);
        }
        for (left, kind) in registers[step.kinds].iter().enumerate() {
            let (before, mut right) = (rights.len(), heads[*kind as usize]);
            if let Some((_, [of_left, _])) = step.on.as_ref().filter(|_| right != NONE) {
                decoded.load(stored, of_left, left)?;
            }
            while right != NONE {
                let is_match = match &step.on {
                    Some((on, [_, of_right])) => {
                        decoded.load(stored, of_right, right as usize)?;
                        meter::spend(4).and_then(|()| decoded.holds(on))?
                    }
                    None => true,
                };
                if is_match {
                    rights.push(right);
                }
                right = nexts[right as usize];
            }
            match (step.matching, rights.len() - before) {
                (Matching::Left | Matching::Scalar, 0) => rights.push(NONE),
                (Matching::Scalar, 2..) => return Err(more_than_one_row()),
                _ => {}
            }
            count_rows(rights.len() - before, 2)?;
            lefts.resize(rights.len(), left as u32);
        }
        (registers[step.left], registers[step.right]) = (lefts, rights);
        Ok(())
    }

    pub(super) fn union(&mut self, Union { registers: all }: &Union) -> SqlResult<()> {
        let registers = &mut self.registers;
        count_rows(all[0].0.iter().map(|part| registers[*part].len()).sum(), all.len())?;
        for (parts, whole) in all {
            let mut joined = registers.take(*whole);
            parts.iter().for_each(|part| joined.extend_from_slice(&registers[*part]));
            registers[*whole] = joined;
        }
        Ok(())
    }
}
