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

use super::start::promptly;
use crate::Node;
use crate::failover::leads_onward;

/// Between logins, which alone show a smart shutdown or a moved address.
pub const KNOCK: Duration = Duration::from_secs(10);
/// Between looks at what a login may be waiting for.
pub const LOOK: Duration = Duration::from_secs(1);

/// Returns why the follower must leave its server: that is shutting down, or its address has been moved.
pub async fn until_unwanted(node: &Node) -> SqlError {
    loop {
        sleep(KNOCK).await;
        // Until it has looked, the catalog tells of an earlier server.
        let has_looked = node.desk.looked.lock().is_some();
        let Some(upstream) = node.cluster.catalog().upstream.clone() else { continue };
        let found =
            async { promptly(Connection::open(&upstream.server).await?.incarnation()).await };
        match found.await {
            Err(error) if error.state == SqlState::CANNOT_CONNECT_NOW => return error,
            Ok(other)
                if has_looked
                    && other != upstream.incarnation()
                    && leads_onward(&upstream).await =>
            {
                return SqlError::refused("PostgreSQL's address now leads to another primary");
            }
            _ => {}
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
            Err(_) => promptly(check_database(first)).await?,
        }
    }
}
