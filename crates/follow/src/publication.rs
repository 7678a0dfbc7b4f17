//! Taking a table out of the publication.
//!
//! That needs a lock on the table. Dropping the whole publication needs none, but has every table copied again.
//! A session that has the lock, and not the right, can be *lent* a function that unpublishes that one table.
//!
//! Invariant: it is dropped only for the sake of a role that could have dropped all its tables.

use std::time::Duration;

use tributary_upstream::Connection;
use tributary_value::SqlResult;

use crate::senders::any_may;

/// For a lock on something of our own.
const PATIENCE: Duration = Duration::from_millis(500);

/// A query for the tables that are locked against being unpublished. More conditions may follow.
pub const LOCKED: &str = "SELECT relation FROM pg_locks WHERE locktype = 'relation' AND granted
    AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')";

/// SQL for whether a sender may drop the table `c`, which is joined with its schema.
pub fn owns_table(sender: &str) -> String {
    any_may([sender], "r.oid IN (c.relowner, nspowner)")
}

/// The same for all the tables of the publication `p`.
pub fn owns_all(sender: &str) -> String {
    format!(
        "NOT EXISTS (SELECT FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid
            JOIN pg_namespace n ON n.oid = c.relnamespace WHERE prpubid = p.oid AND NOT {})",
        any_may([sender], "r.oid IN (c.relowner, nspowner, p.pubowner)")
    )
}

pub fn removal(slot: &str, table: &str) -> String {
    format!("ALTER PUBLICATION {slot} DROP TABLE ONLY {table}")
}

/// It waits for the table's lock for so much `patience`.
pub async fn remove(
    connection: &mut Connection,
    slot: &str,
    table: &str,
    patience: Duration,
) -> SqlResult<()> {
    run(connection, &removal(slot, table), patience).await
}

/// Drops the publication, if `table` is still in it and the `sender` owns all that is. Returns whether it did.
pub async fn drop_for(
    connection: &mut Connection,
    slot: &str,
    table: u32,
    sender: &str,
) -> SqlResult<bool> {
    let question = format!(
        "SELECT FROM pg_publication p WHERE pubname = '{slot}'
            AND p.oid IN (SELECT prpubid FROM pg_publication_rel WHERE prrelid = {table}) AND {}",
        owns_all(sender)
    );
    let is_due = !connection.query(&question).await?.is_empty();
    if is_due {
        run(connection, &format!("DROP PUBLICATION {slot}"), PATIENCE).await?;
        tracing::warn!(
            "dropped the publication, which a table could not leave; all will be copied again"
        );
    }
    Ok(is_due)
}

/// Lets the session of this `backend` unpublish a table, and returns the statement with which it does.
pub async fn lend(
    connection: &mut Connection,
    slot: &str,
    table: u32,
    backend: u32,
) -> SqlResult<String> {
    let schema = format!("{slot}_{backend}_{table}");
    let function = format!("{schema}.unpublish()");
    // It runs with our rights, so it calls nothing that a user could have defined.
    let create = format!(
        "CREATE SCHEMA {schema};
         CREATE FUNCTION {function} RETURNS void LANGUAGE plpgsql SECURITY DEFINER
            SET search_path = pg_catalog, public, pg_temp AS $$ BEGIN
            IF pg_catalog.int4eq(pg_catalog.pg_backend_pid(), {backend}) THEN
                EXECUTE pg_catalog.format('{}', '{table}'::pg_catalog.regclass);
            END IF; END $$;
         GRANT USAGE ON SCHEMA {schema} TO PUBLIC; GRANT EXECUTE ON FUNCTION {function} TO PUBLIC",
        removal(slot, "%s")
    );
    run(connection, &create, PATIENCE).await.map(|()| format!("SELECT {function}"))
}

/// Drops what was lent to each `backend` of which this `test` in SQL holds.
pub async fn take_back(connection: &mut Connection, slot: &str, test: &str) -> SqlResult<()> {
    let lent = format!(
        "SELECT nspname FROM pg_namespace, substring(nspname, '^{slot}_([0-9]+)_[0-9]+$') AS backend
         WHERE backend IS NOT NULL AND pg_get_userbyid(nspowner) = current_user AND {test}"
    );
    for schema in connection.query(&lent).await?.into_iter().flatten().flatten() {
        run(connection, &format!("DROP SCHEMA {schema} CASCADE"), PATIENCE).await?;
    }
    Ok(())
}

/// An event trigger, which only a superuser can make, may name tables as it could in the app's sessions.
async fn run(connection: &mut Connection, statement: &str, patience: Duration) -> SqlResult<()> {
    let sql = format!(
        "SET LOCAL search_path = pg_catalog, public; SET LOCAL lock_timeout = {}; {statement}",
        patience.as_millis()
    );
    connection.query(&sql).await.map(drop)
}
