//! Giving way: what keeps our locks on the app's tables from making anyone wait.
//!
//! A *guard* is a loop that runs inside PostgreSQL, on a connection of its own, and ends a group of our
//! sessions as soon as another session waits for one of them. It needs no word from this node, so it
//! acts just the same while the node is paused or cut off.
//!
//! Invariant: the guard has been sent before its sessions ask for a lock, and it ends only after they
//! have, or else they are closed.

use tributary_schema::Server;
use tributary_upstream::{Connection, literal};
use tributary_value::{SqlError, SqlResult};

/// Longer than the second after which PostgreSQL stops an autovacuum that is in the way.
const LOCK_PATIENCE: &str = "2s";
/// PostgreSQL ends a session that has stalled for this long, and so frees its snapshot. It is longer
/// than a batch may wait for the shards.
const STALL: &str = "60s";

pub struct Guard(Connection);

/// Adds a session to the group that is called `name`.
pub async fn join(server: &Server, name: &str) -> SqlResult<Connection> {
    let mut connection = Connection::open(server).await?;
    let settings = format!(
        "SET application_name = {}; SET lock_timeout = '{LOCK_PATIENCE}';
         SET tcp_user_timeout = '{STALL}'; SET idle_in_transaction_session_timeout = '{STALL}'",
        literal(name)
    );
    connection.query(&settings).await?;
    Ok(connection)
}

impl Guard {
    /// For a group that has a session already.
    pub async fn post(server: &Server, name: &str) -> SqlResult<Guard> {
        let mut connection = Connection::open(server).await?;
        connection.start(&include_str!("sql/guard.sql").replace("$1", &literal(name))).await?;
        Ok(Guard(connection))
    }

    /// Runs `work`, unless the guard fails first. After an error, the group's connections must be closed.
    pub async fn during<T, E: From<SqlError>>(
        &mut self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        tokio::select! {
            biased;
            // If it has only ended the sessions, what they had sent is still worth reading.
            Err(error) = self.0.next_line() => Err(error.into()),
            done = work => done,
        }
    }
}
