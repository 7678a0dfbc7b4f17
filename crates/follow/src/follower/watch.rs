//! Taking a cut without going through PostgreSQL's catalogs.
//!
//! A *check* reads only the catalogs' rows for the followed tables, in the cut's own snapshot. So it shows
//! a migration exactly when the cut does, and takes no lock on those tables.
//!
//! Invariant: under one version of our catalog, two checks have the same stamp only if no followed
//! table's definition changed between them.

use tokio::time::Instant;
use tributary_schema::Catalog;
use tributary_upstream::{Connection, Lsn};
use tributary_value::SqlResult;

use super::backlog::Cut;
use super::start::promptly;
use crate::upstream_of;

const CUT: &str =
    "SELECT pg_current_snapshot(), pg_current_wal_insert_lsn(), pg_current_wal_flush_lsn()";
const CHECK: &str = include_str!("../sql/check.sql");

/// What one connection has prepared.
#[derive(Default)]
pub struct Watch {
    version: Option<u64>,
    statement: String,
}

impl Watch {
    /// Returns a cut and its stamp.
    pub async fn check(
        &mut self,
        connection: &mut Connection,
        catalog: &Catalog,
    ) -> SqlResult<(Cut, String)> {
        if self.version.replace(catalog.version) != Some(catalog.version) {
            self.prepare(connection, catalog).await?;
        }
        ask(connection, "EXECUTE cut").await
    }

    async fn prepare(&mut self, connection: &mut Connection, catalog: &Catalog) -> SqlResult<()> {
        let tables = upstream_of(catalog)?.tables.values().map(|it| it.relation.oid);
        let array = |oids: Vec<u32>| format!("ARRAY{oids:?}::oid[]");
        let statement = format!("PREPARE cut AS {CUT}, ROW({CHECK})")
            .replace("TABLES", &array(tables.collect()))
            .replace("ENUMS", &array(catalog.enums.keys().copied().collect()));
        if statement != self.statement {
            let free = if self.statement.is_empty() { "" } else { "DEALLOCATE cut" };
            promptly(connection.query(&format!("{free}; {statement}"))).await?;
            self.statement = statement;
        }
        Ok(())
    }
}

/// One that says nothing of definitions.
pub async fn bare_cut(connection: &mut Connection) -> SqlResult<Cut> {
    Ok(ask(connection, CUT).await?.0)
}

async fn ask(connection: &mut Connection, sql: &str) -> SqlResult<(Cut, String)> {
    let asked = Instant::now();
    let mut fields = promptly(connection.query(sql)).await?.into_iter().flatten().flatten();
    let mut next = || fields.next().unwrap_or_default();
    let (snapshot, end, flushed): (_, Lsn, Lsn) =
        (next().parse()?, next().parse()?, next().parse()?);
    Ok((Cut { snapshot, end, is_flushed: flushed >= end, asked }, fields.collect()))
}
