//! Finding the decorations of a page's rows: at most one source row each, such as a name or a count.
//!
//! Invariant: all that cannot be lent is looked up in one round, and each distinct key once.

use std::ops::Range;

use futures::FutureExt;
use futures::future::try_join_all;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tributary_schema::{Blob, Scan, Source};
use tributary_shard::{Asker, Haul, KeyRange, Wanted};
use tributary_value::{SqlResult, meter};

use super::Sources;
use super::rows::{Decoder, write_nulls};
use super::scan::borrow;

/// One decoration of some rows.
pub struct Found {
    /// Each row's, unless it is null.
    keys: Vec<Option<Blob>>,
    /// Where in `bytes` each row's decoration is, if it has one.
    spans: Vec<Option<Range<u32>>>,
    bytes: Vec<u8>,
}

/// What a decoration or a cell has of a key.
pub fn first_entry(source: &Source, key: Blob) -> KeyRange {
    let limit = if source.definition.order.is_empty() { usize::MAX } else { 1 };
    KeyRange { limit, ..KeyRange::all(key) }
}

/// Each of the `scans` for so many `rows`, whose keys `key_of` gives by position.
pub async fn find_all(
    scans: &[Scan],
    rows: usize,
    key_of: impl Fn(&Scan, &mut Decoder, usize) -> SqlResult<Option<Blob>>,
    sources: &impl Sources,
) -> SqlResult<SmallVec<[Found; 2]>> {
    let mut all = SmallVec::<[Found; 2]>::new();
    for scan in scans {
        let (mut decoder, mut keys) = (Decoder::new(&scan.key), Vec::with_capacity(rows));
        for row in 0..rows {
            keys.push(key_of(scan, &mut decoder, row)?);
        }
        all.push(Found { keys, spans: Vec::new(), bytes: Vec::new() });
    }
    let mut lookups = Vec::new();
    for (scan, found) in scans.iter().zip(&mut all) {
        let lacking = found.borrow(scan, sources)?;
        if !lacking.is_empty() {
            lookups.push(found.look_up(scan, lacking, sources).boxed());
        }
    }
    if !lookups.is_empty() {
        try_join_all(std::mem::take(&mut lookups)).await?;
    }
    drop(lookups);
    Ok(all)
}

/// The first row of each of the `keys`.
async fn first_rows(
    scan: &Scan,
    keys: &[Blob],
    sources: &impl Sources,
) -> SqlResult<Vec<Option<Blob>>> {
    let (mut ranges, mut distinct) = (Vec::new(), FxHashMap::default());
    let choose = |key: &Blob| {
        *distinct.entry(key.clone()).or_insert_with(|| {
            ranges.push(first_entry(&scan.source, key.clone()));
            ranges.len() - 1
        })
    };
    let chosen: Vec<_> = keys.iter().map(choose).collect();
    let windows = sources.lookup(&scan.source, &ranges).await?;
    Ok(chosen.into_iter().map(|at| Some(windows[at].entries.first()?.row.clone())).collect())
}

impl Found {
    /// Returns the rows whose decorations could not be lent.
    fn borrow(&mut self, scan: &Scan, sources: &impl Sources) -> SqlResult<Vec<usize>> {
        let mut haul = Haul::default();
        haul.start(Wanted::OfEach(1));
        for (number, key) in (0..).zip(&self.keys) {
            let asker = (scan.source.id, Asker { number, group: 0 });
            key.iter().for_each(|key| haul.ask_for(asker, &KeyRange::all(key.clone())));
        }
        borrow(&scan.source, &mut haul, sources)?;
        self.spans.resize(self.keys.len(), None);
        for entry in &haul.found.entries {
            self.spans[entry.asker.number as usize] = Some(entry.row..entry.end);
        }
        self.bytes = std::mem::take(&mut haul.found.bytes);
        Ok(haul.lacking().map(|(asker, _)| asker.number as usize).collect())
    }

    async fn look_up(
        &mut self,
        scan: &Scan,
        rows: Vec<usize>,
        sources: &impl Sources,
    ) -> SqlResult<()> {
        let keys: Vec<_> = rows.iter().filter_map(|row| self.keys[*row].clone()).collect();
        for (row, first) in rows.iter().zip(first_rows(scan, &keys, sources).await?) {
            meter::make(first.as_ref().map_or(0, |first| first.len()))?;
            self.spans[*row] = first.map(|first| keep(&mut self.bytes, &first));
        }
        Ok(())
    }

    pub fn is_complete(&self) -> bool {
        !self.spans.contains(&None)
    }

    pub fn key(&self, row: usize) -> Option<&Blob> {
        self.keys[row].as_ref()
    }

    /// Appends one row's decoration.
    pub fn write(&self, scan: &Scan, row: usize, fields: &mut Vec<u8>) -> SqlResult<()> {
        match &self.spans[row] {
            Some(span) => {
                meter::make(span.len())?;
                fields.extend_from_slice(&self.bytes[span.start as usize..span.end as usize]);
            }
            None => write_nulls(fields, scan.width()),
        }
        Ok(())
    }
}

/// The meter has counted the row, and ends a fill long before its position overflows.
fn keep(bytes: &mut Vec<u8>, row: &[u8]) -> Range<u32> {
    bytes.extend_from_slice(row);
    (bytes.len() - row.len()) as u32..bytes.len() as u32
}
