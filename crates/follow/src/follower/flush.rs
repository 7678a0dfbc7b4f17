//! Making PostgreSQL flush its log, which it does for a commit that has logged something.
//!
//! Invariant: what is logged is nothing that another slot's consumer is sent. Some stop at a logical message.

use tributary_upstream::Connection;
use tributary_value::SqlResult;

use super::start::promptly;

/// Any role may. It leaves dead rows in the catalogs, so it is not the first choice for frequent use.
pub const CHANGE_CATALOGS: &str = "SELECT lo_unlink(lo_create(0))";

/// Returns a statement that flushes the log when it is run on `connection`.
pub async fn prepare(connection: &mut Connection) -> SqlResult<&'static str> {
    let may = "SELECT has_database_privilege(current_database(), 'TEMPORARY')";
    if promptly(connection.query_one(may)).await? != ["t"] {
        return Ok(CHANGE_CATALOGS);
    }
    promptly(connection.query("CREATE TEMPORARY TABLE tributary_flush ()")).await?;
    // An exclusive lock is logged, for the sake of standbys.
    Ok("BEGIN; LOCK pg_temp.tributary_flush; COMMIT")
}
