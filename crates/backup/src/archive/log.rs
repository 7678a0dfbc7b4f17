//! Reads an archive's batches in order, across its segments, also while they are being written.
//!
//! Nothing is ever cut off a segment. A writer that starts again begins a new one after the last whole batch, so
//! whatever follows that in the old one means nothing.
//!
//! Invariant: a batch is given only if it is whole, and begins exactly where the one before ended.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufReader;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};

use super::directory::{Directory, Kind};
use crate::format::Definitions;
use crate::format::changes::{Change, Cut, Drawn, FORMAT, Header, MAGIC, Record};
use crate::records::{Broken, Place, Records};

/// The archive goes on after an epoch, but not from there.
#[derive(Debug, thiserror::Error)]
#[error("the archive lacks the changes after epoch {0}")]
pub struct Gap(pub u64);

/// The cluster at a cut, but for its rows.
#[derive(Clone)]
pub struct Standing {
    pub cut: Cut,
    pub definitions: Arc<Definitions>,
    pub drawn: Arc<Drawn>,
}

pub struct Log {
    directory: Directory,
    /// The epoch at which the open segment begins.
    segment: u64,
    records: Records<BufReader<File>>,
    /// After the last whole batch.
    end: Place,
    /// So much of the segment is known to be on disk.
    synced: u64,
    pub cluster: u64,
    pub unbroken_since: u64,
    pub standing: Standing,
}

/// The one that ends where its [`Log`] stands.
pub struct Batch {
    start: Place,
    /// For a table and a shard, the place of the last record that empties it there.
    wipes: BTreeMap<(u32, u32), u64>,
}

impl Batch {
    /// The tables that lose all their earlier rows, each once.
    pub fn truncated(&self) -> Vec<u32> {
        let mut tables = Vec::from_iter(self.wipes.keys().map(|(table, _)| *table));
        tables.dedup();
        tables
    }
}

impl Log {
    /// At the beginning of a segment.
    pub fn open(directory: &Directory, segment: u64) -> Result<Log> {
        let file = BufReader::new(directory.read(Kind::Segment, segment)?);
        let read = || {
            let mut records =
                Records::open(file, MAGIC)?.context("it has no changes of Tributary's")?;
            let format: String = records.next()?;
            ensure!(format == FORMAT, "it is in format {format}, which needs a later Tributary");
            let Header { cluster, unbroken_since, cut, definitions, drawn } = records.next()?;
            ensure!(cut.epoch == segment, "it has been renamed");
            definitions.0.validate()?;
            let standing = Standing { cut, definitions: definitions.0.into(), drawn: drawn.into() };
            let (directory, end) = (directory.clone(), records.place);
            Ok(Log {
                directory,
                segment,
                records,
                end,
                synced: 0,
                cluster,
                unbroken_since,
                standing,
            })
        };
        read().with_context(|| format!("in {}", directory.path(Kind::Segment, segment).display()))
    }

    /// At the last cut of which `is_early` holds, if there is one. It must hold of all before that too.
    pub fn last_where(
        directory: &Directory,
        is_early: impl Fn(&Cut) -> bool,
    ) -> Result<Option<Log>> {
        let segments = directory.epochs(Kind::Segment)?;
        for segment in segments.into_iter().rev() {
            let mut log = Log::open(directory, segment)?;
            if !is_early(&log.standing.cut) {
                continue;
            }
            loop {
                let (end, standing) = (log.end, log.standing.clone());
                if log.next_in_segment()?.is_none() || !is_early(&log.standing.cut) {
                    (log.end, log.standing) = (end, standing);
                    return Ok(Some(log));
                }
            }
        }
        Ok(None)
    }

    pub fn epoch(&self) -> u64 {
        self.standing.cut.epoch
    }

    /// Moves past the next batch. `None` if there is none yet, and a [`Gap`] if there never will be.
    pub fn next(&mut self) -> Result<Option<Batch>> {
        loop {
            if let Some(batch) = self.next_in_segment()? {
                return Ok(Some(batch));
            }
            let segments = self.directory.epochs(Kind::Segment)?;
            // This one is complete by the time that a later one exists.
            if let Some(batch) = self.next_in_segment()? {
                return Ok(Some(batch));
            }
            let epoch = self.epoch();
            if segments.contains(&epoch) {
                // If that is the name of the open one, it may have been replaced.
                let (next, is_same) = (Log::open(&self.directory, epoch)?, epoch == self.segment);
                ensure!(next.cluster == self.cluster, "the archive has another cluster's files");
                ensure!(next.unbroken_since == self.unbroken_since, Gap(epoch));
                let standing = std::mem::replace(self, next).standing;
                self.standing = standing;
                if !is_same {
                    continue;
                } else if let Some(batch) = self.next_in_segment()? {
                    return Ok(Some(batch));
                }
            }
            ensure!(segments.last().is_none_or(|last| *last <= epoch), Gap(epoch));
            return Ok(None);
        }
    }

    fn next_in_segment(&mut self) -> Result<Option<Batch>> {
        self.records.go_to(self.end)?;
        let (mut batch, mut next) =
            (Batch { start: self.end, wipes: BTreeMap::new() }, self.standing.clone());
        loop {
            match self.records.next() {
                Ok(Record::Rows { .. }) => {}
                Ok(Record::Wipe { shard, table }) => {
                    batch.wipes.insert((table, shard), self.records.place.offset);
                }
                Ok(Record::Definitions(it)) => {
                    it.0.validate()?;
                    next.definitions = it.0.into();
                }
                Ok(Record::Drawn(drawn)) => next.drawn = drawn.into(),
                Ok(Record::End(cut)) => {
                    (self.standing, self.end) = (Standing { cut, ..next }, self.records.place);
                    return Ok(Some(batch));
                }
                Err(error) if error.is::<Broken>() => return Ok(None),
                Err(error) => return Err(error),
            }
        }
    }

    /// Whether the open segment has more than whole batches after here. It is then damaged, or was left in mid-write.
    pub fn is_broken_off(&mut self) -> Result<bool> {
        let (end, standing) = (self.end, self.standing.clone());
        let has_batch = self.next_in_segment()?.is_some();
        (self.end, self.standing) = (end, standing);
        Ok(!has_batch && self.records.input.get_ref().metadata()?.len() > end.offset)
    }

    /// Makes sure that what has been read outlasts a loss of power, which its writer may not have done yet.
    pub fn sync(&mut self) -> Result<()> {
        if self.end.offset <= self.synced {
            return Ok(());
        }
        let file = self.records.input.get_ref();
        self.synced = file.metadata()?.len();
        match file.sync_data() {
            Err(error) if error.kind() == std::io::ErrorKind::ReadOnlyFilesystem => Ok(()),
            synced => Ok(synced?),
        }
    }

    /// Visits the changes of the batch that was given last, but for those that its own wipes undo. A key's are in order.
    pub fn changes(
        &mut self,
        batch: &Batch,
        mut visit: impl FnMut(Change) -> Result<()>,
    ) -> Result<()> {
        self.records.go_to(batch.start)?;
        while self.records.place != self.end {
            let Record::Rows { shard, changes } = self.records.next()? else { continue };
            for change in postcard::from_bytes::<Vec<Change>>(&changes)? {
                let wipe = batch.wipes.get(&(change.table, shard));
                if wipe.is_none_or(|at| *at < self.records.place.offset) {
                    visit(change)?;
                }
            }
        }
        Ok(())
    }
}
