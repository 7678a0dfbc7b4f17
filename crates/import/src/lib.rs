//! Copies a schema of a PostgreSQL database into a cluster. docs/backup.md is the guide.
//!
//! It is a client of both, and has no list of what Tributary supports: it offers each definition,
//! and notes the refusals. Tables come first, on a [`stage`], then [`rows`], then all that is built on them.
//!
//! Invariants: the source is only read, and all rows and definitions are from one snapshot of it.
//! Whatever is not taken as it was is in the [`Report`]. The cluster shows all the tables at once or none,
//! if one transaction can define them.

mod define;
mod drift;
mod generated;
mod rest;
mod retyped;
mod rows;
mod source;
mod stage;

use std::fmt;

use anyhow::{Result, anyhow, ensure};
use tokio_postgres::{Client, Row};

use crate::define::Definer;
use crate::drift::Labels;
use crate::source::{Sequence, Table};
use crate::stage::Stage;

/// A connection to the source, and one to the cluster.
pub struct Lane {
    pub source: Client,
    pub target: Client,
}

#[derive(Clone, Copy, Debug)]
pub enum Progress {
    /// For another import into the same cluster.
    Waiting,
    /// The estimate is by the source's statistics, which may be old or missing.
    Copying { rows: u64, estimated_rows: u64 },
    /// The definitions are more than one transaction may have.
    InParts,
    /// The tables are about to appear, and an interruption would no longer drop them.
    Committing,
}

#[derive(Debug, Default)]
pub struct Report {
    /// The tables that were copied, with their numbers of rows.
    pub copied: Vec<(String, u64)>,
    /// How many were not.
    pub lost_tables: usize,
    pub omissions: Vec<Omission>,
}

/// The context of a failure that came when the tables may have appeared, with what they then lack.
#[derive(Debug)]
pub struct CutShort(pub Report);

impl fmt::Display for CutShort {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(
            "the tables may have appeared, as listed. If any is missing, drop the others and run this again",
        )
    }
}

/// Something that was left out, or that behaves differently now.
#[derive(Debug)]
pub struct Omission {
    pub what: String,
    pub why: String,
}

impl From<&Row> for Omission {
    fn from(row: &Row) -> Self {
        Omission { what: row.get(0), why: row.get(1) }
    }
}

impl fmt::Display for Omission {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.what, self.why)
    }
}

impl Report {
    fn omit(&mut self, what: impl Into<String>, why: impl Into<String>) {
        self.omissions.push(Omission { what: what.into(), why: why.into() });
    }
}

/// Copies the tables of `schema`, on all the `lanes` at once. No table or sequence may be there already.
/// It may `connect` to the source once more. If it fails or is `interrupted`, it drops what it has made,
/// unless it is [`CutShort`].
pub async fn import(
    lanes: &[Lane],
    connect: impl AsyncFnOnce() -> Result<Client>,
    schema: &str,
    progress: impl Fn(Progress),
    interrupted: impl Future<Output = ()>,
) -> Result<Report> {
    let (target, mut has_turn) = (&lanes.first().expect("there is a lane").target, false);
    let work = async {
        for lane in lanes {
            lane.source.batch_execute(source::SETTINGS).await?;
            let settings = "SET tributary.copy_in_batches = on; SET statement_timeout = 0";
            lane.target.batch_execute(settings).await?;
        }
        let stage = Stage::enter(target, &progress).await?;
        has_turn = true;
        import_on(&stage, lanes, connect, schema, &progress).await
    };
    let outcome = tokio::select! {
        outcome = work => outcome,
        () = interrupted => Err(anyhow!("interrupted")),
    };
    // If this fails too, the next import does it.
    if outcome.is_err() && has_turn && target.batch_execute("ROLLBACK").await.is_ok() {
        _ = stage::clear(target).await;
    }
    outcome
}

async fn import_on(
    stage: &Stage,
    lanes: &[Lane],
    connect: impl AsyncFnOnce() -> Result<Client>,
    schema: &str,
    progress: impl Fn(Progress),
) -> Result<Report> {
    let Lane { source, target } = &lanes[0];
    source::share_snapshot(lanes, schema).await?;
    // Only the tables are locked, so the rest is read before it has had time to change.
    let definitions = source::definitions(source, schema).await?;
    let tables = source::tables(source, schema).await?;
    let rest = rest::list(source, schema).await?;
    let mistakable = source::mistakable(&lanes[0], schema).await?;
    drift::check_names(source, schema).await?;
    let labels = Labels::read(source, schema).await?;
    let sequences = source::sequences(source, schema).await?;
    check_free(target, &tables, &sequences).await?;

    let needs_spare = tables.iter().flat_map(|it| &it.parts).any(|part| part.recipe.is_some());
    let spare = if needs_spare { Some(connect().await?) } else { None };
    if let Some(spare) = &spare {
        spare.batch_execute(source::SETTINGS).await?;
    }

    let (retyped, report) = Default::default();
    let mut definer = Definer { target, stage, mistakable, retyped, report };
    for (number, (name, labels)) in source::enums(source, schema).await?.iter().enumerate() {
        definer.offer(format!("type {name}"), &stage.create_enum(number, name, labels)).await?;
    }
    let mut made = definer.create_sequences(&sequences).await?;
    let tables = definer.create_tables(tables, &sequences).await?;
    let (misread, changed) = retyped::judge(source, schema, &definer.retyped).await?;
    definer.mistakable.extend(misread);
    definer.report.omissions.extend(changed);

    let counts = rows::copy(lanes, spare.as_ref(), stage, &tables, &progress).await?;
    for lane in lanes {
        lane.source.batch_execute("COMMIT").await?;
    }
    labels.check(source).await?;

    let tables = definer.keep_copied(tables, counts).await?;
    definer.complete_sequences(&tables, &sequences, &mut made).await?;
    let held =
        Vec::from_iter(sequences.iter().filter(|it| !it.is_identity && made.contains(&it.name)));
    let mut all = Vec::from_iter(held.iter().filter_map(|it| it.ownership()));
    all.extend(definer.defaults(&tables, &made));
    all.extend(definitions);
    let ending = definer.show((&tables, &held), &all, progress).await?;
    definer.report.omissions.extend(rest);
    match ending {
        Ok(()) => Ok(definer.report),
        Err(error) => Err(error.context(CutShort(definer.report))),
    }
}

async fn check_free(target: &Client, tables: &[Table], sequences: &[Sequence]) -> Result<()> {
    for table in tables {
        let probe = target.prepare(&format!("SELECT 1 FROM {}", table.name)).await;
        ensure!(probe.is_err(), "the cluster already has a table {}", table.name);
    }
    let mut taken = Vec::new();
    for sequence in sequences.iter().filter(|sequence| !sequence.is_identity) {
        let probe = target.prepare(&format!("SELECT 1 FROM {}", sequence.name)).await;
        taken.extend(probe.is_ok().then_some(&*sequence.name));
    }
    // Going on would leave their columns without defaults.
    ensure!(
        taken.is_empty(),
        "the cluster already uses the names of these sequences: {}. Nothing was changed",
        taken.join(", ")
    );
    Ok(())
}

/// The server's own words, if it had any.
fn reason(error: &tokio_postgres::Error) -> String {
    error.as_db_error().map_or_else(|| error.to_string(), |error| error.message().into())
}
