//! An archive's changes for a consumer, such as a search engine or a warehouse, one batch at a time.
//!
//! The consumer remembers the epoch of the last batch that it has taken whole, and nobody else has to. One that
//! has none is first given every row.
//!
//! Invariant: a batch is given only once it is on disk, so its epoch is one to go on from after any crash.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tributary_schema::{Catalog, TableId};

use super::debezium::{Op, Transaction};
use super::directory::{Directory, Kind};
use super::log::{Gap, Log};
use super::replay::{Replay, first_cut};
use crate::format::changes::Change;

#[derive(Clone, Default)]
pub struct FeedOptions {
    /// The epoch of the last batch that the consumer has.
    pub after: Option<u64>,
    /// By their names at the time. If there are none, all.
    pub tables: Vec<String>,
    /// Leaves out the ends of transactions, and changes of definitions.
    pub rows_only: bool,
}

pub struct Feed {
    directory: Directory,
    options: FeedOptions,
    /// `None` until there is a backup to begin with. With the tables where it stands.
    reading: Option<(Log, Catalog)>,
}

const START_AGAIN: &str = "the consumer has to start again, without --after";

impl Feed {
    pub fn open(path: &Path, options: FeedOptions) -> Result<Feed> {
        let directory = Directory::open(path)?;
        let resume = |after| {
            let log = Log::last_where(&directory, |it| it.epoch <= after)?;
            let log = log.ok_or(Gap(after)).context(START_AGAIN)?;
            ensure!(log.epoch() == after, "no transaction of this archive ends at {after}");
            let tables = log.standing.definitions.tables();
            Ok((log, tables))
        };
        Ok(Feed { reading: options.after.map(resume).transpose()?, directory, options })
    }

    /// Writes the next transaction, which may turn out to have nothing for the consumer. Says false if there is none yet.
    pub fn next(&mut self, out: &mut impl Write) -> Result<bool> {
        let Some((log, tables)) = &mut self.reading else { return self.begin(out) };
        let before = log.standing.definitions.clone();
        let explain = |error: anyhow::Error| {
            if error.is::<Gap>() { error.context(START_AGAIN) } else { error }
        };
        let Some(batch) = log.next().map_err(explain)? else { return Ok(false) };
        log.sync()?;
        let is_altered = !Arc::ptr_eq(&before, &log.standing.definitions);
        let earlier =
            is_altered.then(|| std::mem::replace(tables, log.standing.definitions.tables()));
        let mut transaction = Transaction::new(out, &log.standing, tables, &self.options);
        earlier.iter().try_for_each(|it| transaction.define(it))?;
        for table in batch.truncated() {
            transaction.row(TableId(table), Op::Truncate, None, None)?;
        }
        log.changes(&batch, |Change { table, old, new }| {
            let op = match (&old, &new) {
                (None, _) => Op::Create,
                (_, None) => Op::Delete,
                _ => Op::Update,
            };
            transaction.row(TableId(table), op, old.as_deref(), new.as_deref())
        })?;
        transaction.end().map(|()| true)
    }

    /// Writes every row as of the newest backup.
    fn begin(&mut self, out: &mut impl Write) -> Result<bool> {
        let Some(backup) = self.directory.epochs(Kind::Backup)?.pop() else { return Ok(false) };
        let Some(mut log) = first_cut(&self.directory, backup)? else { return Ok(false) };
        // After a gap, the backup to begin with is on its way.
        if Log::last_where(&self.directory, |_| true)?.is_some_and(|it| it.unbroken_since > backup)
        {
            return Ok(false);
        }
        log.sync()?;
        let tables = log.standing.definitions.tables();
        let mut transaction = Transaction::new(out, &log.standing, &tables, &self.options);
        transaction.begin()?;
        transaction.define(&Catalog::default())?;
        Replay::at(&self.directory, &log)?
            .rows(|table, row| transaction.row(table, Op::Read, None, Some(&row)))?;
        transaction.end()?;
        self.reading = Some((log, tables));
        Ok(true)
    }
}
