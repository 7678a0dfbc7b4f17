//! Copies a schema of a PostgreSQL database into a cluster. docs/backup.md is the guide.
//!
//! It is a client of both, and has no list of what Tributary supports: it offers each definition,
//! and notes the refusals. Tables come first, then [`rows`], then all that is built on them.
//!
//! Invariants: the source is only read, and all rows are from one snapshot of it. Whatever is not
//! taken as it was is in the [`Report`].

mod define;
mod generated;
mod rows;
mod source;

use std::fmt;

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use crate::define::Definer;
pub use crate::rows::Progress;

/// A connection to the source, and one to the cluster.
pub struct Lane {
    pub source: Client,
    pub target: Client,
}

#[derive(Debug, Default)]
pub struct Report {
    /// The tables that were copied, with their numbers of rows.
    pub copied: Vec<(String, u64)>,
    /// How many were not.
    pub lost_tables: usize,
    pub omissions: Vec<Omission>,
}

/// Something that was left out, or that behaves differently now.
#[derive(Debug)]
pub struct Omission {
    pub what: String,
    pub why: String,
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
/// It may `connect` to the source once more.
pub async fn import(
    lanes: &[Lane],
    connect: impl AsyncFnOnce() -> Result<Client>,
    schema: &str,
    progress: impl Fn(Progress),
) -> Result<Report> {
    let Lane { source, target } = lanes.first().expect("there is a lane");
    for lane in lanes {
        lane.target.batch_execute("SET tributary.copy_in_batches = on").await?;
    }
    source::share_snapshot(lanes, schema).await?;
    let tables = source::tables(source, schema).await?;
    let sequences = source::sequences(source, schema).await?;
    for table in &tables {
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
        "the cluster already uses the names of these sequences: {}. If an import was interrupted, \
         drop them too",
        taken.join(", ")
    );

    let needs_spare = tables.iter().flat_map(|it| &it.parts).any(|part| part.recipe.is_some());
    let spare = if needs_spare { Some(connect().await?) } else { None };
    if let Some(spare) = &spare {
        spare.batch_execute(source::SETTINGS).await?;
    }

    let mistakable = source::mistakable(&lanes[0], schema).await?;
    let mut definer = Definer { target, mistakable, report: Report::default() };
    for (name, create) in source::enums(source, schema).await? {
        definer.offer(format!("type {name}"), &create).await?;
    }
    let made = definer.create_sequences(&sequences).await?;
    let tables = definer.create_tables(tables, &sequences).await?;
    let counts = rows::copy(lanes, spare.as_ref(), &tables, progress).await;
    let tables = definer.keep_copied(tables, counts).await?;
    let mut definitions = definer.complete_columns(&tables, &sequences, made).await?;
    definitions.extend(source::definitions(source, schema).await?);
    definer.add(definitions).await?;
    definer.report.omissions.extend(source::unportable(source, schema).await?);
    Ok(definer.report)
}

/// The server's own words, if it had any.
fn reason(error: &tokio_postgres::Error) -> String {
    error.as_db_error().map_or_else(|| error.to_string(), |error| error.message().into())
}
