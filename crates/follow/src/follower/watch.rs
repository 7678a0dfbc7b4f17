//! Taking a cut without going through PostgreSQL's catalogs.
//!
//! A *check* reads only the catalogs' rows for the followed tables, in the cut's own snapshot. A *glance*
//! does not even read those of their columns. It has PostgreSQL say when it last parsed a statement that
//! names the tables, which it does again after any DDL on one. It is told of that just after the commit
//! shows, and before the migration lets go of its locks or is answered.
//!
//! Invariant: under one version of our catalog, two checks have the same stamp only if no followed
//! table's definition changed between them.

use tokio::time::Instant;
use tributary_schema::Catalog;
use tributary_upstream::{Connection, Lsn};
use tributary_value::{SqlError, SqlResult};

use super::backlog::Cut;
use super::start::promptly;
use crate::upstream_of;

const CUT: &str =
    "SELECT pg_current_snapshot(), pg_current_wal_insert_lsn(), pg_current_wal_flush_lsn()";
const TABLES: &str = include_str!("../sql/tables.sql");
const CHECK: &str = include_str!("../sql/check.sql");

/// What one connection has prepared. It takes either checks or glances.
#[derive(Default)]
pub struct Watch {
    version: Option<u64>,
    statements: String,
}

impl Watch {
    /// Both return a cut and its stamp.
    pub async fn check(
        &mut self,
        connection: &mut Connection,
        catalog: &Catalog,
    ) -> SqlResult<(Cut, String)> {
        let prepare = || format!("PREPARE cut AS {CUT}, ROW({TABLES}, {CHECK})");
        self.prepare(connection, catalog, "DEALLOCATE cut", prepare).await?;
        ask(connection, "EXECUTE cut").await
    }

    pub async fn glance(
        &mut self,
        connection: &mut Connection,
        catalog: &Catalog,
    ) -> SqlResult<(Cut, String)> {
        let prepare = || {
            format!(
                "PREPARE cut AS {CUT}, ROW({TABLES});
                 PREPARE parsed AS SELECT 'now'::timestamptz WHERE ARRAY[RELATIONS]::regclass[] IS NOT NULL"
            )
        };
        self.prepare(connection, catalog, "DEALLOCATE ALL", prepare).await?;
        // PostgreSQL takes in others' DDL as a transaction begins.
        ask(connection, "BEGIN; EXECUTE cut; COMMIT; EXECUTE parsed").await
    }

    async fn prepare(
        &mut self,
        connection: &mut Connection,
        catalog: &Catalog,
        free: &str,
        template: impl Fn() -> String,
    ) -> SqlResult<()> {
        if self.version.replace(catalog.version) == Some(catalog.version) {
            return Ok(());
        }
        let tables =
            || Ok::<_, SqlError>(upstream_of(catalog)?.tables.values().map(|it| it.relation.oid));
        let array = |oids: Vec<u32>| format!("ARRAY{oids:?}::oid[]");
        let relations = Vec::from_iter(tables()?.map(|oid| format!("'{oid}'::regclass")));
        let statements = template()
            .replace("TABLES", &array(tables()?.collect()))
            .replace("ENUMS", &array(catalog.enums.keys().copied().collect()))
            .replace("RELATIONS", &relations.join(","));
        if statements != self.statements {
            let free = if self.statements.is_empty() { "" } else { free };
            promptly(connection.query(&format!("{free}; {statements}"))).await?;
            self.statements = statements;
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
