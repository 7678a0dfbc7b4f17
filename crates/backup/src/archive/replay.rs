//! The rows at one cut of an archive, from the last backup before it and the batches since.
//!
//! It finds the last change of each key, and then gives the rows that no change has replaced. It holds only hashes of
//! the keys that changed, and if even those are too many, takes a part of them at a time.
//!
//! Invariant: it gives every row of that cut once, or fails.

use std::collections::{BTreeMap, HashMap};
use std::io::{BufReader, Write};
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tributary_schema::{Catalog, Table, TableId};
use tributary_value::key;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::directory::{Directory, Kind};
use super::log::{Batch, Gap, Log, Standing};
use crate::file::{Manifest, Reader, Rows, Totals, Writer};
use crate::format::changes::{Change, Cut};
use crate::format::rows;

/// They take about 500 MiB.
const MOST_KEYS: usize = 14 << 20;
/// As in a backup, a restore loads one record at a time.
const RECORD_BYTES: usize = 128 << 10;

/// Where to stop.
#[derive(Clone, Copy, Debug)]
pub enum Until {
    End,
    /// In microseconds since 1970. No write that began later counts.
    Time(i64),
    /// Just before the batch that ends at this epoch, or has it.
    Before(u64),
}

/// A cut.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Point {
    pub epoch: u64,
    /// In microseconds since 1970.
    pub time: i64,
}

impl Point {
    fn of(cut: &Cut) -> Point {
        Point { epoch: cut.epoch, time: cut.time }
    }
}

pub struct Replay {
    directory: Directory,
    backup: u64,
    standing: Standing,
    /// Whether the archive is damaged just after the cut, has a gap there, or was left in mid-write.
    pub is_broken_off: bool,
    most_keys: usize,
}

/// For some of the keys' hashes, which changes count.
struct Latest {
    hashes: RangeInclusive<u128>,
    /// The number of each key's last change.
    changes: HashMap<u128, u64>,
    /// For a table, the number of the first change since it was last emptied.
    truncations: BTreeMap<u32, u64>,
}

fn hash_of_key(table: &Table, stored: &[u8]) -> Result<u128> {
    let row = rows::decode(stored).context("a row of the archive is malformed")?;
    let values = table.key.iter().map(|at| row.get(*at).unwrap_or(&table.columns[*at].missing));
    Ok(xxh3_128_with_seed(&key::encode(values), table.id.0.into()))
}

/// `None` if the table is gone by the end.
fn hash_of_change(change: &Change, catalog: &Catalog) -> Result<Option<u128>> {
    let row = change.new.as_ref().or(change.old.as_ref()).context("a change has no row")?;
    catalog.tables.get(&TableId(change.table)).map(|it| hash_of_key(it, row)).transpose()
}

/// At the last cut that is no later than a backup, if the log goes back that far.
fn log_at(directory: &Directory, backup: u64) -> Result<Log> {
    Log::last_where(directory, |it| it.epoch <= backup)?.ok_or_else(|| Gap(backup).into())
}

/// At the first cut that a backup can be restored to, if the log has got there.
pub(super) fn first_cut(directory: &Directory, backup: u64) -> Result<Option<Log>> {
    let mut log = log_at(directory, backup)?;
    Ok((log.epoch() == backup || log.next()?.is_some()).then_some(log))
}

/// Reads a whole archive, and gives the first and the last cut of each run that can be restored.
pub fn spans(path: &Path) -> Result<Vec<(Point, Point)>> {
    let (directory, mut spans) = (Directory::open(path)?, Vec::<(Point, Point)>::new());
    let unless_gap = |error: anyhow::Error| error.downcast::<Gap>();
    for backup in directory.epochs(Kind::Backup)? {
        let name = || format!("in {}", directory.path(Kind::Backup, backup).display());
        crate::check(BufReader::new(directory.read(Kind::Backup, backup)?)).with_context(name)?;
        if spans.last().is_some_and(|(_, last)| last.epoch >= backup) {
            continue;
        }
        let found = first_cut(&directory, backup).or_else(|it| unless_gap(it).map(|_| None));
        let Some(mut log) = found? else { continue };
        let first = Point::of(&log.standing.cut);
        while log.next().or_else(|it| unless_gap(it).map(|_| None))?.is_some() {}
        spans.push((first, Point::of(&log.standing.cut)));
    }
    Ok(spans)
}

impl Replay {
    /// Of the last cut that the archive has by then.
    pub fn find(path: &Path, until: Until) -> Result<Replay> {
        let directory = Directory::open(path)?;
        let is_early = |it: &Cut| match until {
            Until::End => true,
            Until::Time(time) => it.time <= time,
            Until::Before(epoch) => it.epoch < epoch,
        };
        let log = Log::last_where(&directory, is_early)?;
        let mut log = log.context("the archive does not go back that far")?;
        let mut replay = Replay::at(&directory, &log)?;
        replay.is_broken_off = match log.is_broken_off().and_then(|is| Ok((is, log.next()?))) {
            Ok((is_broken_off, next)) => is_broken_off && next.is_none(),
            Err(error) => error.downcast::<Gap>().map(|_| true)?,
        };
        Ok(replay)
    }

    /// Of the cut at which `log` stands.
    pub(super) fn at(directory: &Directory, log: &Log) -> Result<Replay> {
        let leads_there = |it: &u64| (log.unbroken_since..=log.epoch()).contains(it);
        let backup = directory.epochs(Kind::Backup)?.into_iter().rfind(leads_there);
        let backup = backup.context(
            "the archive has no backup from which to get there; `check-backup` says what it has",
        )?;
        let (directory, standing) = (directory.clone(), log.standing.clone());
        Ok(Replay { directory, backup, standing, is_broken_off: false, most_keys: MOST_KEYS })
    }

    /// To hold fewer keys at once than usual.
    pub fn with_most_keys(self, most_keys: usize) -> Replay {
        Replay { most_keys, ..self }
    }

    pub fn point(&self) -> Point {
        Point::of(&self.standing.cut)
    }

    fn open_backup(&self) -> Result<Reader<BufReader<std::fs::File>>> {
        let reader = Reader::open(BufReader::new(self.directory.read(Kind::Backup, self.backup)?))?;
        ensure!(reader.manifest.epoch == self.backup, "a backup of the archive has been renamed");
        Ok(reader)
    }

    /// Writes a backup of the cut. That of one cut is always taken for the same, so a restore of it can be carried on.
    pub fn write(&self, out: impl Write) -> Result<Totals> {
        let (earlier, Standing { cut, definitions, drawn }) =
            (self.open_backup()?.manifest, self.standing.clone());
        let id = xxh3_64(&[earlier.cluster.to_be_bytes(), cut.epoch.to_be_bytes()].concat());
        let definitions = Arc::unwrap_or_clone(definitions)
            .after(&earlier.definitions, Arc::unwrap_or_clone(drawn));
        let mut writer = Writer::start(
            out,
            &Manifest { id, cluster: earlier.cluster, epoch: cut.epoch, definitions },
        )?;
        let mut unwritten = BTreeMap::<TableId, (Vec<Bytes>, usize)>::new();
        self.rows(|table, row| {
            let (rows, bytes) = unwritten.entry(table).or_default();
            *bytes += row.len();
            rows.push(row);
            if *bytes < RECORD_BYTES {
                return Ok(());
            }
            writer.add(Rows { table, rows: unwritten.remove(&table).unwrap_or_default().0 })
        })?;
        unwritten
            .into_iter()
            .try_for_each(|(table, (rows, _))| writer.add(Rows { table, rows }))?;
        writer.finish()
    }

    /// In no useful order.
    pub(super) fn rows(&self, mut visit: impl FnMut(TableId, Bytes) -> Result<()>) -> Result<()> {
        let (catalog, mut first) = (self.standing.definitions.tables(), Some(0));
        while let Some(from) = first {
            let latest = self.latest(from, &catalog)?;
            self.unchanged_rows(&latest, &catalog, &mut visit)?;
            let mut numbers = 0..;
            self.each_batch(|log, batch| {
                log.changes(batch, |change| {
                    let number = numbers.next();
                    let last =
                        hash_of_change(&change, &catalog)?.and_then(|it| latest.changes.get(&it));
                    let counts = last.copied() == number
                        && number >= latest.truncations.get(&change.table).copied();
                    change
                        .new
                        .filter(|_| counts)
                        .map_or(Ok(()), |row| visit(TableId(change.table), row))
                })
            })?;
            first = latest.hashes.end().checked_add(1);
        }
        Ok(())
    }

    /// For as many hashes `from` that one on as there is room for.
    fn latest(&self, from: u128, catalog: &Catalog) -> Result<Latest> {
        let (changes, truncations) = Default::default();
        let (mut latest, mut number) =
            (Latest { hashes: from..=u128::MAX, changes, truncations }, 0);
        self.each_batch(|log, batch| {
            latest.truncations.extend(batch.truncated().into_iter().map(|table| (table, number)));
            log.changes(batch, |change| {
                let hash =
                    hash_of_change(&change, catalog)?.filter(|it| latest.hashes.contains(it));
                latest.changes.extend(hash.map(|hash| (hash, number)));
                number += 1;
                if latest.changes.len() > self.most_keys {
                    latest.hashes = from..=from.midpoint(*latest.hashes.end());
                    latest.changes.retain(|hash, _| latest.hashes.contains(hash));
                }
                Ok(())
            })
        })?;
        Ok(latest)
    }

    fn unchanged_rows(
        &self,
        latest: &Latest,
        catalog: &Catalog,
        visit: &mut impl FnMut(TableId, Bytes) -> Result<()>,
    ) -> Result<()> {
        let mut reader = self.open_backup()?;
        while let Some(Rows { table, rows }) = reader.next()? {
            let table =
                catalog.tables.get(&table).filter(|it| !latest.truncations.contains_key(&it.id.0));
            let Some(table) = table else { continue };
            for row in rows {
                let hash = hash_of_key(table, &row)?;
                if latest.hashes.contains(&hash) && !latest.changes.contains_key(&hash) {
                    visit(table.id, row)?;
                }
            }
        }
        Ok(())
    }

    fn each_batch(&self, mut visit: impl FnMut(&mut Log, &Batch) -> Result<()>) -> Result<()> {
        let mut log = log_at(&self.directory, self.backup)?;
        ensure!(
            log.cluster == self.open_backup()?.manifest.cluster,
            "the archive has another cluster's files"
        );
        while log.epoch() < self.standing.cut.epoch {
            let batch = log.next()?.ok_or(Gap(log.epoch()))?;
            visit(&mut log, &batch)?;
        }
        Ok(())
    }
}
