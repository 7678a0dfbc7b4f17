//! Where an import builds, until it shows everything at once.
//!
//! Tables have names that no program uses. An enum or a sequence cannot be renamed, so it has its
//! own name from the start, and is made together with such a table that holds it.
//!
//! Invariant: however an import ends before its commit, all that it has made can be found from those
//! names. Imports take turns, so whatever has such a name when one begins is abandoned.

use anyhow::{Context, Result};
use tokio_postgres::Client;

use crate::Progress;
use crate::define::{demand, refusal};
use crate::source::Table;

/// The advisory lock that an import holds: "tributar" in ASCII.
const TURN: i64 = 0x7472_6962_7574_6172;
const SEQUENCES_TO_A_TABLE: usize = 32;
/// Each table of any stage, and the enum that it holds, if that is its job. Those come last.
const STAGED: &str = "
    SELECT relname::text, (
        SELECT format_type(atttypid, NULL) FROM pg_attribute
        WHERE attrelid = c.oid AND attnum = 1 AND relname::text ~ '_type$')
    FROM pg_class c WHERE relkind = 'r' AND relname::text ~ '^tributary_import_[0-9a-f]{16}_'
    ORDER BY 2 NULLS FIRST";

pub struct Stage {
    /// It is random, so that the last rows of an import that has lost its turn reach no other's table.
    prefix: String,
}

impl Stage {
    /// Waits for its turn, which lasts as long as the connection does.
    pub async fn enter(target: &Client, progress: impl Fn(Progress)) -> Result<Stage> {
        if !target.query_one("SELECT pg_try_advisory_lock($1)", &[&TURN]).await?.get::<_, bool>(0) {
            progress(Progress::Waiting);
            target.execute("SELECT pg_advisory_lock($1)", &[&TURN]).await?;
        }
        clear(target).await.context("cannot drop what an interrupted import has left")?;
        Ok(Stage { prefix: format!("tributary_import_{:016x}", rand::random::<u64>()) })
    }

    pub fn name_of(&self, table: &Table) -> String {
        format!("{}_{}", self.prefix, table.oid)
    }

    /// It is made under its own name, after which the cluster names an identity's sequence.
    pub fn create_table(&self, table: &Table, clauses: &str) -> String {
        let (name, staged) = (&table.name, self.name_of(table));
        format!("CREATE TABLE {name} ({clauses}); ALTER TABLE {name} RENAME TO {staged}")
    }

    pub fn create_enum(&self, number: usize, name: &str, labels: &str) -> String {
        let holder = format!("{}_{number}_type", self.prefix);
        format!("CREATE TYPE {name} AS ENUM ({labels}); CREATE TABLE {holder} (held public.{name})")
    }

    /// A column can own only one.
    pub fn create_sequence(&self, number: usize, name: &str, options: &str) -> String {
        let holder = format!("{}_{}_sequences", self.prefix, number / SEQUENCES_TO_A_TABLE);
        let columns = Vec::from_iter((0..SEQUENCES_TO_A_TABLE).map(|at| format!("held{at} int")));
        let (columns, at) = (columns.join(", "), number % SEQUENCES_TO_A_TABLE);
        format!(
            "CREATE TABLE IF NOT EXISTS {holder} ({columns}); \
             CREATE SEQUENCE {name} {options} OWNED BY {holder}.held{at}"
        )
    }
}

/// Drops the tables that only hold something, once all others have their names, and no sequence is theirs.
pub async fn leave(target: &Client) -> Result<()> {
    for row in target.query(STAGED, &[]).await? {
        target.batch_execute(&format!("DROP TABLE {}", row.get::<_, &str>(0))).await?;
    }
    Ok(())
}

/// Drops all that is staged.
pub async fn clear(target: &Client) -> Result<()> {
    for row in target.query(STAGED, &[]).await? {
        let drop = format!("DROP TABLE {}", row.get::<_, &str>(0));
        // An enum stays if somebody has begun to use it.
        if let Some(held) = row.get::<_, Option<&str>>(1)
            && refusal(target, &format!("{drop}; DROP TYPE {held}")).await?.is_none()
        {
            continue;
        }
        demand(target, &drop).await?;
    }
    Ok(())
}
