//! Making sure that the stream carries a table's changes.
//!
//! Invariant: once [`await_stream`] has returned, each later commit to a published table is in the stream.

use std::time::Duration;

use tokio::time::sleep;
use tributary_schema::TableId;
use tributary_upstream::Connection;
use tributary_value::SqlResult;

/// Most transactions that have to be waited for end this soon. The pause doubles.
const POLL: Duration = Duration::from_millis(10);
/// For one that stays open, each look is a query that PostgreSQL has to answer.
const LONGEST_POLL: Duration = Duration::from_millis(250);

/// For a table, called `name` in SQL, that has just been found in the publication.
pub async fn await_stream(
    connection: &mut Connection,
    slot: &str,
    (id, name): (TableId, &str),
) -> SqlResult<()> {
    outlast_transactions(connection).await?;
    if forgets_new_members(connection.version().await?) {
        // The WAL sender forgets what it knows of a table when that joins any publication. It may have
        // skipped the changes of whatever committed before that, so the copy has to show those.
        let other = format!("{slot}_{}", id.0);
        let remind =
            format!("CREATE PUBLICATION {other} FOR TABLE ONLY {name}; DROP PUBLICATION {other}");
        connection.query(&remind).await?;
        outlast_transactions(connection).await?;
    }
    Ok(())
}

/// Before the releases of May 2025, a transaction that was open while a table was published could
/// leave the WAL sender thinking that it is not, after which it sent none of the table's changes.
pub fn forgets_new_members(version: u32) -> bool {
    let fixes = [130_021, 140_018, 150_013, 160_009, 170_005];
    fixes.iter().any(|fix| version / 10_000 == fix / 10_000 && version < *fix)
}

/// Waits for the transactions of this database that have written anything so far.
pub async fn outlast_transactions(connection: &mut Connection) -> SqlResult<()> {
    let running = "SELECT backend_xid::text FROM pg_stat_activity
            WHERE datname = current_database() AND backend_xid IS NOT NULL
        UNION ALL SELECT transaction::text FROM pg_prepared_xacts WHERE database = current_database()";
    outlast(connection, running).await
}

/// The same, and also for those of clients that have only read so far.
pub async fn outlast_clients(connection: &mut Connection) -> SqlResult<()> {
    let running = "SELECT virtualxid FROM pg_locks JOIN pg_stat_activity USING (pid)
        WHERE datname = current_database() AND virtualxid = virtualtransaction
            AND usename IS NOT NULL AND NOT starts_with(application_name, 'tributary')";
    outlast(connection, running).await?;
    outlast_transactions(connection).await
}

/// Waits until a query gives none of the rows that it does now.
async fn outlast(connection: &mut Connection, running: &str) -> SqlResult<()> {
    let (mut older, mut pause) = (connection.query(running).await?, POLL);
    while !older.is_empty() {
        sleep(pause).await;
        pause = (pause * 2).min(LONGEST_POLL);
        let now = connection.query(running).await?;
        older.retain(|xid| now.contains(xid));
    }
    Ok(())
}
