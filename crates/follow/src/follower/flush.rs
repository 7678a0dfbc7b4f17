//! Making PostgreSQL flush its log, which it does for a commit that has logged something.
//!
//! The stream carries only what is flushed. A transaction that is writing will usually flush it soon, and a commit of ours
//! would only queue behind that one. So beside a writer, ours waits for as long as one has lately taken.
//!
//! Invariant: a flush leaves nothing in the database, runs no code of the app's, and logs nothing that a slot's
//! consumer is sent.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tributary_upstream::Connection;
use tributary_value::SqlResult;

use super::start::promptly;

/// The least and the most time that PostgreSQL is given to flush its log by itself.
const PATIENCE: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(10)];

/// The message is logged, and then rolled back, since some consumers stop at one. Other ways leave a mark: a
/// temporary table keeps `VACUUM` from lowering the database's age, and a large object leaves dead rows in the catalogs.
pub const FLUSH: &str =
    "BEGIN; SAVEPOINT flush; SELECT pg_logical_emit_message(true, 'tributary', '');
    ROLLBACK TO flush; COMMIT";

/// Of a cut whose end the stream could not yet reach.
#[derive(Clone, Copy)]
pub struct Unflushed {
    pub since: Instant,
    pub may_have_writers: bool,
}

/// A moving mean of what ours have taken.
#[derive(Default)]
pub struct Flusher(Mutex<Duration>);

impl Flusher {
    /// When to flush the log for this cut, unless the stream has passed it by then.
    pub fn due(&self, cut: Unflushed) -> Instant {
        let usual = if cut.may_have_writers { *self.0.lock() } else { Duration::ZERO };
        cut.since + usual.clamp(PATIENCE[0], PATIENCE[1])
    }

    pub async fn flush(&self, connection: &mut Connection) -> SqlResult<()> {
        let began = Instant::now();
        promptly(connection.query(FLUSH)).await?;
        let mut usual = self.0.lock();
        *usual = (3 * *usual + began.elapsed().min(PATIENCE[1])) / 4;
        Ok(())
    }
}
