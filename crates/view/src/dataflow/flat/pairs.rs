//! The joins of a flat fill.
//!
//! Invariant: left rows share an instance of the right side only if they have the same environment and key.

use std::hash::Hasher;
use std::ops::Range;

use rustc_hash::FxHasher;
use tributary_schema::{Join, Matching};
use tributary_value::{SqlResult, Value, meter};

use super::bench::{Bench, Envs, NULL, Table};
use crate::dataflow::join::more_than_one_row;
use crate::dataflow::rows::Decoder;

/// The instances of a join's right side.
#[derive(Clone, Copy)]
pub(super) struct Keys {
    pub envs: Envs,
    /// Where the cells start that say which of them each left row has.
    chosen: usize,
}

impl Bench {
    pub(super) fn keys(&mut self, join: &Join, left: Table, outer: Envs) -> SqlResult<Keys> {
        let (start, width) = (self.values.len(), outer.width + join.key.len());
        let (mut envs, chosen) = (Envs { start, width, len: 0 }, self.cells.len());
        self.seen.clear();
        for row in 0..left.len {
            if let Some(twin) = self.earlier_twin(join, left, row) {
                self.cells.push(self.cells[chosen + twin]);
                continue;
            }
            meter::make(64 + width * size_of::<Value>())?;
            self.values.extend_from_within(outer.values(self.env_of(left, row)));
            for column in &join.key {
                let field = self.field(left, row, *column);
                meter::make(field.encoded().len())?;
                self.values.push(field.to_value()?);
            }
            self.cells.push(envs.len as u32);
            envs.len += 1;
        }
        Ok(Keys { envs, chosen })
    }

    /// A row before this one that has its key. Keys that share a hash only cost an instance too many.
    fn earlier_twin(&mut self, join: &Join, left: Table, row: usize) -> Option<usize> {
        let mut hasher = FxHasher::with_seed(self.env_of(left, row));
        join.key.iter().for_each(|column| hasher.write(self.field(left, row, *column).encoded()));
        let first = *self.seen.entry(hasher.finish()).or_insert(row as u32) as usize;
        let is_same = |it: &usize| self.field(left, first, *it) == self.field(left, row, *it);
        let is_sibling = first < row && self.env_of(left, first) == self.env_of(left, row);
        (is_sibling && join.key.iter().all(is_same)).then_some(first)
    }

    pub(super) fn pair(
        &mut self,
        join: &Join,
        (left, keys, right): (Table, Keys, Table),
        envs: Envs,
    ) -> SqlResult<Table> {
        // Where each instance's rows start, and where the last one's end.
        let starts = self.cells.len();
        for row in 0..right.len {
            self.cells.resize(starts + self.env_of(right, row) + 1, row as u32);
        }
        self.cells.resize(starts + keys.envs.len + 1, right.len as u32);
        let (mut joined, mut decoder) =
            (self.table(left.width + right.width), Decoder::new(&join.on));
        for row in 0..left.len {
            let instance = starts + self.cells[keys.chosen + row] as usize;
            let matches = self.cells[instance] as usize..self.cells[instance + 1] as usize;
            self.pair_row((join, &mut decoder), (left, row), (right, matches), envs, &mut joined)?;
        }
        Ok(joined)
    }

    #[inline]
    fn pair_row(
        &mut self,
        (join, decoder): (&Join, &mut Decoder),
        (left, row): (Table, usize),
        (right, matches): (Table, Range<usize>),
        envs: Envs,
        joined: &mut Table,
    ) -> SqlResult<()> {
        let before = joined.len;
        for other in matches {
            let start = self.cells.len();
            self.copy_row(left, row);
            self.cells.extend_from_within(right.cells(other));
            let on =
                join.on.as_ref().map(|on| self.value((on, decoder), (*joined, joined.len), envs));
            if on.transpose()?.is_none_or(|it| it.as_bool() == Some(true)) {
                self.finish_row(joined)?;
            } else {
                self.cells.truncate(start);
                meter::spend(1 + joined.width as u64)?;
            }
        }
        match (join.matching, joined.len - before) {
            (Matching::Left | Matching::Scalar, 0) => {
                self.copy_row(left, row);
                self.cells.resize(self.cells.len() + right.width, NULL);
                self.finish_row(joined)
            }
            (Matching::Scalar, 2..) => Err(more_than_one_row()),
            _ => Ok(()),
        }
    }
}
