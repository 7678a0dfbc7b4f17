//! Noticing that PostgreSQL waits for the follower's sessions to end, which it never tells them.
//!
//! The follower then fails, which closes them. PostgreSQL itself keeps out the next attempt until it is done.
//!
//! Invariant: they keep no server from shutting down, and no database from being cloned or renamed.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_schema::Server;
use tributary_upstream::Connection;
use tributary_value::{SqlError, SqlResult, SqlState};

use crate::Node;

/// Between logins, which alone show a smart shutdown.
const KNOCK: Duration = Duration::from_secs(10);
/// Between looks at what a login may be waiting for.
const LOOK: Duration = Duration::from_secs(1);

/// Returns PostgreSQL's error once it is shutting down.
pub async fn until_shutdown(node: &Node) -> SqlError {
    loop {
        sleep(KNOCK).await;
        if let Some(upstream) = &node.cluster.catalog().upstream
            && let Err(error) = Connection::open(&upstream.server).await
            && error.state == SqlState::CANNOT_CONNECT_NOW
        {
            return error;
        }
    }
}

/// Fails while a statement needs the database to itself. That waits five seconds, under this lock.
pub async fn check_database(connection: &mut Connection) -> SqlResult<()> {
    let claims = "SELECT FROM pg_locks JOIN pg_database d ON (classid, objid) = (d.tableoid, d.oid)
        WHERE locktype = 'object' AND datname = current_database() AND mode IN ('ShareLock', 'AccessExclusiveLock')";
    if connection.query(claims).await?.is_empty() {
        return Ok(());
    }
    Err(SqlError::refused("another session needs the database to itself"))
}

/// Opens a connection for replication. Its login waits behind such a statement, which waits for the `first`.
pub async fn open_second(first: &mut Connection, server: &Server) -> SqlResult<Connection> {
    let mut login = std::pin::pin!(Connection::open_for_replication(server));
    loop {
        match timeout(LOOK, &mut login).await {
            Ok(opened) => return opened,
            Err(_) => super::start::promptly(check_database(first)).await?,
        }
    }
}
