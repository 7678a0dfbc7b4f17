//! Recursions. The steps of one run again for each level, on all of that level's rows at once.
//!
//! Invariant: it keeps the rows that a [circuit](crate::circuit::dataflow) would, at the same levels.

use rustc_hash::{FxHashMap, FxHashSet};
use tributary_value::{SqlResult, Value, meter};

use super::machine::{Machine, count_rows, keep};
use super::steps::{Level, Register};
use crate::circuit::dataflow::check_level;

/// For each distinct recursion, the owner and the key of every row so far.
pub(super) type Seen = FxHashMap<Register, FxHashSet<(u32, Vec<u8>)>>;

impl Machine {
    /// Returns the step to go on with.
    pub(super) fn level(&mut self, step: &Level, seen: &mut Seen) -> SqlResult<usize> {
        if step.is_first {
            self.registers.clear(step.owners, &step.columns);
            self.registers[step.depth].clear();
            seen.remove(&step.depth);
        }
        self.list_new(step, seen)?;
        let Self { haul, registers, scratch: new, .. } = self;
        if new.is_empty() {
            return Ok(step.end);
        }
        let level = registers[step.depth].len();
        check_level(level)?;
        count_rows(new.len(), 2 * step.columns.len())?;
        registers[step.depth].push(0);
        let before = registers[step.owners].len();
        let from = [&step.found.owners].into_iter().chain(&step.found.columns);
        let mut working = step.working.iter();
        for (from, to) in from.zip([&step.owners].into_iter().chain(&step.columns)) {
            let mut all = std::mem::take(&mut registers[*to]);
            all.extend(new.iter().map(|row| registers[*from][*row as usize]));
            if let Some(newest) = working.next() {
                registers[*newest].clear();
                registers[*newest].extend_from_slice(&all[before..]);
            }
            registers[*to] = all;
        }
        let number = keep(&mut haul.found.bytes, &Value::Int(level as i64))?;
        registers[step.columns[step.found.columns.len()]].resize(before + new.len(), number);
        Ok(step.start)
    }

    /// Leaves the rows that belong to the level in the scratch list.
    fn list_new(&mut self, step: &Level, seen: &mut Seen) -> SqlResult<()> {
        self.scratch.clear();
        if !step.distinct {
            self.scratch.extend(0..self.registers[step.found.owners].len() as u32);
            return Ok(());
        }
        self.list(&step.found)?;
        self.sort(&step.found, usize::MAX);
        meter::make(self.keys.len() + 48 * self.ranked.len())?;
        let seen = seen.entry(step.depth).or_default();
        let new =
            self.ranked.iter().filter(|it| seen.insert((it.owner, it.group(&self.keys).into())));
        self.scratch.extend(new.map(|it| it.row));
        Ok(())
    }
}
