//! Taking a cut without going through PostgreSQL's catalogs.
//!
//! A *check* reads the catalogs' rows for the followed tables and for whatever has their names, in the cut's
//! own snapshot. So it shows a migration exactly when the cut does, and takes no lock on those tables.
//! Columns, functions and operators are many, so it reads them only if a *tripwire* says that one may have changed.
//! And it reads nothing while the snapshot is that of the last check, since nothing has been committed then.
//!
//! Invariant: under one version of our catalog, two checks have the same stamp only if every query of the
//! followed tables means the same at both, to every role.

use std::time::Duration;

use tokio::time::Instant;
use tributary_schema::Catalog;
use tributary_upstream::{Connection, Lsn, literal};
use tributary_value::SqlResult;

use super::backlog::Cut;
use super::start::promptly;
use crate::survey::{CODE, MEANINGS, fields};
use crate::{upstream_of, watchlist};

const CUT: &str =
    "SELECT pg_current_snapshot(), pg_current_wal_insert_lsn(), pg_current_wal_flush_lsn()";
const CHECK: &str = include_str!("../sql/check.sql");
const TABLES: &str = include_str!("../sql/check_tables.sql");
/// With `$1`, it leaves the locks alone.
const TRIPWIRE: &str = include_str!("../sql/tripwire.sql");
/// Listing this many, as during a dump, costs about what reading the functions does.
const MANY_LOCKS: u64 = 500;
/// Before they are then counted again.
const RESPITE: Duration = Duration::from_secs(1);

/// What one connection has prepared, and last found.
#[derive(Default)]
pub struct Watch {
    version: Option<u64>,
    statement: String,
    /// The stamp of functions and operators, and of the relations' definitions.
    code: String,
    /// What the [tripwire](watchlist::tripwire) of those relations last gave.
    parsed: String,
    /// Whether the last check left the wire untripped. What trips it may be too new for that check's snapshot.
    is_armed: bool,
    crowded_until: Option<Instant>,
    /// What the last check returned.
    last: Option<(Cut, String)>,
}

impl Watch {
    /// Returns a cut and its stamp.
    pub async fn check(
        &mut self,
        connection: &mut Connection,
        catalog: &Catalog,
    ) -> SqlResult<(Cut, String)> {
        if self.version.replace(catalog.version) != Some(catalog.version) {
            self.last = None;
            self.prepare(connection, catalog).await?;
        }
        if let Some((last, stamp)) = &self.last {
            let Cut { snapshot, asked, .. } = bare_cut(connection).await?;
            if snapshot == last.snapshot {
                // The log may have grown, but by no commit, so the stream need come no further.
                return Ok((Cut { snapshot, asked, ..*last }, stamp.clone()));
            }
        }
        loop {
            if let Some(checked) = self.attempt(connection).await? {
                return Ok(self.last.insert(checked).clone());
            }
        }
    }

    /// `None` if it should have read all definitions, as the next then does.
    async fn attempt(&mut self, connection: &mut Connection) -> SqlResult<Option<(Cut, String)>> {
        let asked = Instant::now();
        let is_crowded = self.crowded_until.is_some_and(|until| asked < until);
        let must_read = !std::mem::take(&mut self.is_armed) || is_crowded;
        let statement = if must_read { "whole_cut" } else { "cut" };
        // The plan is kept however much the catalogs grow.
        let sql = format!(
            "SET LOCAL enable_seqscan = off; EXECUTE {statement}({is_crowded}); EXECUTE wire"
        );
        let [cut @ .., rows, code, is_tripped, locks, parsed] =
            promptly(fields::<8>(connection, &sql)).await?;
        if must_read {
            self.code = code;
        }
        if locks.parse().is_ok_and(|locks: u64| locks > MANY_LOCKS) {
            self.crowded_until = Some(Instant::now() + RESPITE);
        }
        let is_as_parsed = std::mem::replace(&mut self.parsed, parsed) == self.parsed;
        self.is_armed = is_tripped == "f" && is_as_parsed;
        Ok((must_read || self.is_armed)
            .then_some((read_cut(cut, asked)?, rows + self.code.as_str())))
    }

    async fn prepare(&mut self, connection: &mut Connection, catalog: &Catalog) -> SqlResult<()> {
        let tables = &upstream_of(catalog)?.tables;
        let array = |oids: Vec<u32>| format!("ARRAY{oids:?}::oid[]");
        let names = Vec::from_iter(tables.keys().map(|name| literal(name))).join(",");
        let oids = Vec::from_iter(tables.values().map(|it| it.relation.oid));
        // The names go in last, so that nothing is put into them.
        let [check, followed] = [CHECK, TABLES].map(|sql| {
            sql.replace("MEANINGS", MEANINGS)
                .replace("TABLES", &array(oids.clone()))
                .replace("ENUMS", &array(catalog.enums.keys().copied().collect()))
                .replace("NAMES", &format!("ARRAY[{names}]::name[]"))
        });
        let list = &upstream_of(catalog)?.watched;
        let [defined, watched] = watchlist::stamps(&watchlist::oids(list));
        let wire = watchlist::tripwire(list.relations.keys().copied().chain(oids));
        let reading = |code: &str| {
            format!(
                "{CUT}, ROW({check}, {watched}), {code}, is_tripped OR is_news_due, locks FROM ({TRIPWIRE}) it"
            )
        };
        let statement = format!(
            "PREPARE cut (bool) AS {}; PREPARE whole_cut (bool) AS {}; PREPARE wire AS {wire}",
            reading("''"),
            reading(&format!("ROW({CODE}, {followed}, {defined})"))
        );
        if statement != self.statement {
            let free = if self.statement.is_empty() {
                ""
            } else {
                "DEALLOCATE cut; DEALLOCATE whole_cut; DEALLOCATE wire"
            };
            promptly(connection.query(&format!("{free}; {statement}"))).await?;
            self.statement = statement;
        }
        Ok(())
    }
}

/// One that says nothing of definitions.
pub async fn bare_cut(connection: &mut Connection) -> SqlResult<Cut> {
    let asked = Instant::now();
    read_cut(promptly(fields(connection, CUT)).await?, asked)
}

fn read_cut([snapshot, end, flushed]: [String; 3], asked: Instant) -> SqlResult<Cut> {
    let (end, flushed): (Lsn, Lsn) = (end.parse()?, flushed.parse()?);
    Ok(Cut { snapshot: snapshot.parse()?, end, is_flushed: flushed >= end, asked })
}
