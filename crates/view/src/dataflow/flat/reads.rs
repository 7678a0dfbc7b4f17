//! The scans and the decorations of a flat fill. Each borrows what it can, and looks up only the rest.
//!
//! Invariant: a fill does not wait, or allocate for a lookup, unless some key cannot be lent.

use futures::FutureExt;
use futures::future::try_join_all;
use tributary_schema::{Blob, Plan, Scan};
use tributary_shard::Lacking;
use tributary_value::{SqlResult, key, meter};

use super::bench::{Bench, Envs, NULL, Table};
use crate::dataflow::decorations::first_rows;
use crate::dataflow::haul::Wanted;
use crate::dataflow::rows::Decoder;
use crate::dataflow::top::Cutoff;
use crate::dataflow::{Sources, first_entry, scan, unmatched};

/// The keys of one decoration that could not be lent, and the first cell that each is for.
struct Unlent {
    decoration: usize,
    keys: Vec<Blob>,
    cells: Vec<usize>,
}

impl Bench {
    pub(super) async fn scan(
        &mut self,
        scan: &Scan,
        envs: Envs,
        cutoff: &mut Cutoff,
        sources: &impl Sources,
    ) -> SqlResult<Table> {
        let each = (0..envs.len).map(|env| &self.values[envs.values(env)]);
        let lacking = scan::borrow(scan, each, cutoff, &mut self.haul, sources)?;
        if !lacking.is_empty() {
            self.look_up(scan, lacking, cutoff, sources).boxed().await?;
        }
        scan::conclude(scan, &mut self.haul, cutoff)?;
        let table = Table { len: self.haul.entries.len(), ..self.table(scan.width()) };
        meter::make(table.len * (64 + table.width * 8))?;
        self.cells.resize(table.cells(table.len).start - 1, NULL);
        for row in 0..table.len {
            let entry = self.haul.entries[row];
            self.cells[table.cells(row).start - 1] = entry.asker;
            self.split(entry.row..entry.end, table.cells(row))?;
        }
        Ok(table)
    }

    /// The first entries of the lacking keys alone include all that those have among the first of every key.
    async fn look_up(
        &mut self,
        scan: &Scan,
        lacking: Lacking,
        cutoff: &mut Cutoff,
        sources: &impl Sources,
    ) -> SqlResult<()> {
        let ranges = lacking.iter().map(|slot| Some(self.haul.ranges[*slot].clone())).collect();
        for (slot, entries) in lacking.iter().zip(scan::read(scan, ranges, cutoff, sources).await?)
        {
            entries.iter().try_for_each(|entry| self.haul.add(*slot, &entry.place, &entry.row))?;
        }
        Ok(())
    }

    pub(super) async fn decorate(
        &mut self,
        plan: &Plan,
        body: Table,
        root: Envs,
        sources: &impl Sources,
    ) -> SqlResult<Table> {
        if plan.decorations.is_empty() || body.len == 0 {
            return Ok(body);
        }
        let more: usize = plan.decorations.iter().map(Scan::width).sum();
        let table = Table { len: body.len, ..self.table(body.width + more) };
        meter::make(table.len * table.width * 4)?;
        for row in 0..body.len {
            self.copy_row(body, row);
            self.cells.resize(table.cells(row).end, NULL);
        }
        let (mut column, mut unlent) = (body.width, Vec::new());
        for (decoration, scan) in plan.decorations.iter().enumerate() {
            self.ask_for(scan, body, root)?;
            let lacking = self.haul.borrow(&scan.source, sources)?;
            let cell = |row: u32| table.cells(row as usize).start + column;
            if self.haul.entries.len() + lacking.len() < body.len {
                may_lack(plan, decoration)?;
            }
            for at in 0..self.haul.entries.len() {
                let entry = self.haul.entries[at];
                self.split(
                    entry.row..entry.end,
                    cell(entry.asker)..cell(entry.asker) + scan.width(),
                )?;
            }
            if !lacking.is_empty() {
                let of =
                    |it: &usize| (self.haul.ranges[*it].key.clone(), cell(self.haul.askers[*it]));
                let (keys, cells) = lacking.iter().map(of).unzip();
                unlent.push(Unlent { decoration, keys, cells });
            }
            column += scan.width();
        }
        if !unlent.is_empty() {
            self.look_up_decorations(plan, unlent, sources).boxed().await?;
        }
        Ok(table)
    }

    /// Has the haul ask for one decoration of each row, unless its key has a null.
    fn ask_for(&mut self, scan: &Scan, body: Table, root: Envs) -> SqlResult<()> {
        let mut decoder = Decoder::new(&scan.key);
        self.haul.start(Wanted::OfEach(1));
        'rows: for row in 0..body.len {
            self.keys.clear();
            for part in &scan.key {
                let value = self.value((part, &mut decoder), (body, row), root)?;
                if value.is_null() {
                    continue 'rows;
                }
                meter::make(value.weight())?;
                key::write_all(&mut self.keys, [&value]);
            }
            self.haul.ask(row, first_entry(&scan.source, Blob::copy(&self.keys)));
        }
        Ok(())
    }

    /// All in one round.
    async fn look_up_decorations(
        &mut self,
        plan: &Plan,
        unlent: Vec<Unlent>,
        sources: &impl Sources,
    ) -> SqlResult<()> {
        let mut lookups = Vec::with_capacity(unlent.len());
        for Unlent { decoration, keys, .. } in &unlent {
            lookups.push(first_rows(&plan.decorations[*decoration], keys, sources));
        }
        for (Unlent { decoration, cells, .. }, rows) in
            unlent.iter().zip(try_join_all(lookups).await?)
        {
            for (cell, row) in cells.iter().zip(rows) {
                let Some(row) = row else {
                    may_lack(plan, *decoration)?;
                    continue;
                };
                meter::make(row.len())?;
                let start = self.haul.bytes.len() as u32;
                self.haul.bytes.extend_from_slice(&row);
                let width = plan.decorations[*decoration].width();
                self.split(start..start + row.len() as u32, *cell..cell + width)?;
            }
        }
        Ok(())
    }
}

/// Fails if every row must have the decoration.
fn may_lack(plan: &Plan, decoration: usize) -> SqlResult<()> {
    if plan.required().contains(&decoration) { Err(unmatched()) } else { Ok(()) }
}
