//! The steps that read sources. Each borrows what it can, and looks up only the rest.
//!
//! Invariant: every key is noted among the machine's reads before it is read, and nothing waits unless one cannot be lent.

use futures::future::try_join_all;
use tributary_schema::{Blob, Source};
use tributary_shard::{Asker, KeyRange, Wanted};
use tributary_value::row::Field;
use tributary_value::{Direction, SqlError, SqlResult, meter};

use super::machine::{Machine, NULL, Registers, Stored, count_rows};
use super::rank::Try;
use super::steps::{Decoration, Keys, Register, Scan};
use crate::circuit::dataflow::{Sources, first_entry, scan, unmatched};

/// A scan has more entries than its ranking lets it read while it has a rival.
pub(super) struct Crowded;

/// The keys of one decoration that could not be lent, and the row that each is for.
pub(super) struct Unlent<'a> {
    decoration: &'a Decoration,
    ranges: Vec<KeyRange>,
    rows: Vec<u32>,
}

impl Registers {
    /// Points one row of some columns at the fields that are in `bytes` from `start` on.
    #[inline]
    fn split(
        &mut self,
        (columns, row): (&[Register], usize),
        bytes: &[u8],
        mut start: u32,
    ) -> SqlResult<()> {
        for column in columns {
            self[*column][row] = start;
            let field = Field::first(&bytes[start as usize..]);
            start += field.ok_or_else(|| SqlError::corrupt("row"))?.encoded().len() as u32;
        }
        Ok(())
    }

    #[inline]
    fn fill_with_nulls(&mut self, columns: &[Register], rows: usize) {
        for column in columns {
            self[*column].clear();
            self[*column].resize(rows, NULL);
        }
    }
}

impl Machine {
    fn present_try(&self) -> &Try {
        self.tries.last().expect("a scan has a ranking")
    }

    /// Has the haul ask for each row's key, unless that has a null.
    #[inline]
    fn ask(&mut self, source: &Source, keys: &Keys, groups: Option<Register>) -> SqlResult<()> {
        let Self { haul, registers, decoded, .. } = self;
        for row in 0..registers[keys.rows].len() {
            haul.ask((source.id, asker(registers, groups, row)), |bytes, key| {
                let stored = Stored { registers, bytes };
                decoded.load(stored, &keys.inputs, row)?;
                for part in &keys.parts {
                    if !decoded.write_part((stored, row), (part, Direction::ASCENDING), key)? {
                        return Ok(false);
                    }
                }
                SqlResult::Ok(true)
            })?;
        }
        Ok(())
    }

    #[inline]
    fn take_loans(&mut self, source: &Source, sources: &impl Sources) -> SqlResult<()> {
        self.reads.keys.extend(self.haul.hashes().map(|hash| (source.id, hash)));
        scan::borrow(source, &mut self.haul, sources)
    }

    pub(super) fn borrow(&mut self, step: &Scan, sources: &impl Sources) -> SqlResult<()> {
        let (Scan { scan, keys, groups, .. }, tried) = (step, self.present_try());
        self.haul.start(scan::wanted(scan, tried.window, tried.ration));
        if step.has_bounds {
            let Self { haul, registers, decoded, .. } = self;
            for row in 0..registers[keys.rows].len() {
                decoded.load(Stored { registers, bytes: &haul.found.bytes }, &keys.inputs, row)?;
                if let Some(range) = scan::range_of(scan, &decoded.env)? {
                    haul.ask_for((scan.source.id, asker(registers, *groups, row)), &range);
                }
            }
            if let (1, Some((_, only))) = (haul.hashes().len(), haul.lacking().next()) {
                let bounds =
                    [only.after, only.through].map(|it| Blob::copy(it.unwrap_or_default()));
                self.reads.bounds.push((self.reads.keys.len(), bounds));
            }
        } else {
            self.ask(&scan.source, keys, *groups)?;
        }
        self.take_loans(&scan.source, sources)
    }

    pub(super) async fn fetch(
        &mut self,
        step: &Scan,
        sources: &impl Sources,
    ) -> SqlResult<Result<(), Crowded>> {
        let mut cutoff = self.present_try().cutoff();
        match scan::complete(&step.scan, &mut self.haul, &mut cutoff, sources).await {
            Err(_) if cutoff.is_crowded => Ok(Err(Crowded)),
            completed => completed.map(Ok),
        }
    }

    pub(super) fn check_ration(&self, step: &Scan) -> Result<(), Crowded> {
        let ration = self.present_try().ration.filter(|_| !step.scan.windowed);
        let is_within = ration.is_none_or(|most| self.haul.found.entries.len() <= most);
        if is_within { Ok(()) } else { Err(Crowded) }
    }

    pub(super) fn finish_scan(&mut self, step: &Scan) -> SqlResult<()> {
        let Self { haul, registers, tries, reads, .. } = self;
        haul.finish();
        let (bytes, entries) = (&haul.found.bytes, &haul.found.entries);
        count_rows(entries.len(), step.columns.len())?;
        registers.fill_with_nulls(&step.columns, entries.len());
        for (row, entry) in entries.iter().enumerate() {
            registers.split((&step.columns, row), &bytes[..entry.end as usize], entry.row)?;
        }
        registers.clear(step.owners, &[step.ranks]);
        registers[step.owners].extend(entries.iter().map(|entry| entry.asker.number));
        if let Some(tried) = tries.last_mut().filter(|_| step.scan.windowed) {
            let ranks = &mut registers[step.ranks];
            for (rank, ties) in entries.chunk_by(|a, b| a.compare(b, bytes).is_eq()).enumerate() {
                ranks.extend(ties.iter().map(|_| rank as u32));
            }
            for group in entries.chunk_by(|a, b| a.asker.group == b.asker.group) {
                tried.pending[group[0].asker.group as usize].is_cut = group.len() >= tried.window;
            }
            if let (1, Some(last)) = (haul.hashes().len(), entries.get(tried.window - 1)) {
                let at = reads.keys.len() - 1;
                let [after, _] = reads.bounds.pop_if(|it| it.0 == at).unwrap_or_default().1;
                reads.bounds.push((at, [after, Blob::copy(last.place(bytes))]));
            }
        }
        Ok(())
    }

    pub(super) fn decorate<'a>(
        &mut self,
        decorations: &'a [Decoration],
        sources: &impl Sources,
    ) -> SqlResult<Vec<Unlent<'a>>> {
        let mut unlent = Vec::new();
        for (at, decoration @ Decoration { scan, keys, columns, is_required }) in
            (0..).zip(decorations)
        {
            let count = self.registers[keys.rows].len();
            meter::make(count * columns.len() * 8)?;
            self.haul.start(Wanted::OfEach(1));
            self.ask(&scan.source, keys, None)?;
            for (asker, sought) in self.haul.lacking() {
                self.reads.names.extend_from_slice(sought.key);
                self.reads.decorated.push([at, asker.number, self.reads.names.len() as u32]);
            }
            self.take_loans(&scan.source, sources)?;
            let Self { haul, registers, .. } = self;
            if *is_required && haul.found.entries.len() + haul.lacking().len() < count {
                return Err(unmatched());
            }
            registers.fill_with_nulls(columns, count);
            for entry in &haul.found.entries {
                let bytes = &haul.found.bytes[..entry.end as usize];
                registers.split((columns, entry.asker.number as usize), bytes, entry.row)?;
            }
            if !haul.is_complete() {
                let first = |key| first_entry(&scan.source, Blob::copy(key));
                let (rows, ranges) =
                    haul.lacking().map(|it| (it.0.number, first(it.1.key))).unzip();
                unlent.push(Unlent { decoration, ranges, rows });
            }
        }
        Ok(unlent)
    }

    /// All in one round.
    pub(super) async fn fetch_decorations(
        &mut self,
        unlent: Vec<Unlent<'_>>,
        sources: &impl Sources,
    ) -> SqlResult<()> {
        let mut lookups = Vec::with_capacity(unlent.len());
        for Unlent { decoration, ranges, .. } in &unlent {
            lookups.push(sources.lookup(&decoration.scan.source, ranges));
        }
        let (Self { haul, registers, .. }, all) = (self, try_join_all(lookups).await?);
        for (Unlent { decoration, rows, .. }, windows) in unlent.iter().zip(all) {
            for (row, window) in rows.iter().zip(windows) {
                let Some(first) = window.entries.first() else {
                    if decoration.is_required {
                        return Err(unmatched());
                    }
                    continue;
                };
                meter::make(first.row.len())?;
                let (start, bytes) = (haul.found.bytes.len() as u32, &mut haul.found.bytes);
                bytes.extend_from_slice(&first.row);
                registers.split((&decoration.columns, *row as usize), bytes, start)?;
            }
        }
        Ok(())
    }
}

#[inline]
fn asker(registers: &Registers, groups: Option<Register>, row: usize) -> Asker {
    Asker { number: row as u32, group: groups.map_or(row as u32, |it| registers[it][row]) }
}
