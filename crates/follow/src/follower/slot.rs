//! Moving the slot on, so that PostgreSQL can forget its log.
//!
//! The usual way is to confirm a position on the stream. But PostgreSQL takes that for a standby's
//! acknowledgement if `synchronous_standby_names` matches us, as `*` does. There the stream is
//! stopped now and then instead, and the slot is advanced by a query.
//!
//! The setting can change at any moment, also between our reading it and confirming. So while it names
//! any standby, a position is confirmed only once no commit before it can still be waiting.
//!
//! Invariant: no commit is ever acknowledged on our word, and none waits for it.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tributary_upstream::{Connection, Lsn, Replication, Rows};
use tributary_value::SqlResult;

use super::backlog::Mark;
use super::start::{free_slot, open_beside, promptly};
use super::stream::Stream;
use crate::{Node, slot_name, upstream_of};

/// The shortest time between two stops of the stream.
const PERIOD: Duration = Duration::from_secs(10);
/// A stop reads the log from where the oldest open transaction began, and frees none while that stays open. The
/// stream then runs for this many times as long as the last stop took.
const RUN_PER_STOP: u32 = 100;
/// An advance keeps a snapshot, which holds up `VACUUM`. It reads tens of gigabytes of log in this time.
const ADVANCE_PATIENCE: &str = "5min";

pub struct Slot {
    advanced: Lsn,
    next_stop: Instant,
    /// The transactions that were open at the last stop, and until when any of them puts off the next.
    pinned: (Rows, Instant),
    /// A position, and those of the transactions that were open once it was reached that still are.
    unconfirmed: Option<(Lsn, Rows)>,
}

impl Slot {
    pub fn new() -> Slot {
        let now = Instant::now();
        Slot {
            advanced: Lsn(0),
            next_stop: now + PERIOD,
            pinned: (Rows::new(), now),
            unconfirmed: None,
        }
    }

    /// For a mark that the shards hold. It may return a stream that begins there, to replace `stream`.
    pub async fn release(
        &mut self,
        node: &Arc<Node>,
        connection: &mut Connection,
        stream: &Stream,
        mark: &Mark,
    ) -> SqlResult<Option<Stream>> {
        let position = mark.needed();
        // This is asked after the position was reached, so it holds for any commit that still waits.
        let [standbys] = promptly(connection.query_one("SHOW synchronous_standby_names")).await?;
        if standbys.is_empty() {
            self.unconfirmed = None;
            stream.release(position);
            return Ok(None);
        }
        if !standbys.contains('*') && !standbys.to_lowercase().contains("tributary") {
            self.confirm_later(connection, stream, position).await?;
            return Ok(None);
        }
        self.unconfirmed = None;
        let began = Instant::now();
        if began < self.next_stop || position <= self.advanced {
            return Ok(None);
        }
        let open = open_transactions(connection).await?;
        let is_pinned = began < self.pinned.1 && self.pinned.0.iter().any(|xid| open.contains(xid));
        if is_pinned || !standbys_have(connection, position).await? {
            return Ok(None);
        }
        let stream = reopen(node, connection, stream, mark.lsn, Some(position)).await?;
        let now = Instant::now();
        (self.advanced, self.next_stop) = (position, now + PERIOD);
        self.pinned = (open, now + began.elapsed() * RUN_PER_STOP);
        Ok(Some(stream))
    }

    /// A commit that waits counts as open. So does a long transaction, but PostgreSQL keeps its log
    /// for that whatever we confirm.
    async fn confirm_later(
        &mut self,
        connection: &mut Connection,
        stream: &Stream,
        position: Lsn,
    ) -> SqlResult<()> {
        let open = open_transactions(connection).await?;
        if let Some((_, older)) = &mut self.unconfirmed {
            older.retain(|xid| open.contains(xid));
        }
        if let Some((earlier, _)) = self.unconfirmed.take_if(|(_, older)| older.is_empty()) {
            stream.release(earlier);
        }
        self.unconfirmed.get_or_insert((position, open));
        Ok(())
    }
}

/// Stops `stream`, and returns one with a new sender that begins at `from`. In between, it may advance the slot.
pub async fn reopen(
    node: &Arc<Node>,
    connection: &mut Connection,
    stream: &Stream,
    from: Lsn,
    advance: Option<Lsn>,
) -> SqlResult<Stream> {
    let (name, catalog) = (slot_name(node.cluster.id()), node.cluster.catalog());
    let replication = open_beside(connection, &upstream_of(&catalog)?.server).await?;
    stream.stop();
    node.desk.report.lock().log_end = None;
    promptly(free_slot(connection, &name)).await?;
    if let Some(position) = advance {
        let sql = format!(
            "SET LOCAL statement_timeout = '{ADVANCE_PATIENCE}';
             SELECT pg_replication_slot_advance('{name}', '{position}')"
        );
        connection.query(&sql).await?;
    }
    let replication = promptly(Replication::start(replication, &name, from)).await?;
    Ok(Stream::start(node, replication, Lsn(0), stream.ledger.clone()))
}

async fn open_transactions(connection: &mut Connection) -> SqlResult<Rows> {
    let sql = "SELECT backend_xid::text FROM pg_stat_activity WHERE backend_xid IS NOT NULL
        UNION ALL SELECT transaction::text FROM pg_prepared_xacts";
    promptly(connection.query(sql)).await
}

/// From PostgreSQL 17, an advance waits until the standbys that keep a copy of the slot have the log up to there.
async fn standbys_have(connection: &mut Connection, position: Lsn) -> SqlResult<bool> {
    let lagging = format!(
        "SELECT FROM regexp_matches(lower(current_setting('synchronized_standby_slots', true)), '\\w+', 'g') AS name
         WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = name[1] AND restart_lsn >= '{position}')"
    );
    Ok(promptly(connection.query(&lagging)).await?.is_empty())
}
