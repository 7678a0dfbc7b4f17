//! One connection to PostgreSQL, and what its last session left there.
//!
//! Invariant: a session sends a backend nothing of its own until PostgreSQL has said that all which the
//! last one left has been replaced.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use tokio::time::timeout;
use tributary_upstream::{Rows, Wire, put_message};
use tributary_value::SqlResult;

use super::belongings::Settings;
use crate::relay::conversation::{Prepared, put_own_statement};

/// An idle backend ends long before this.
const CLOSING_PATIENCE: Duration = Duration::from_secs(5);

pub struct Backend {
    pub wire: Wire,
    /// Its process id and its secret for cancelling.
    pub key: Bytes,
    pub settings: Arc<Settings>,
    /// A session's conversation has these for as long as it has the backend.
    pub prepared: Prepared,
    /// Whether it may remember a number that it drew from a sequence.
    pub has_drawn: bool,
}

impl Backend {
    pub fn new(wire: Wire) -> Backend {
        Backend {
            wire,
            key: Bytes::new(),
            settings: Arc::default(),
            prepared: Prepared::default(),
            has_drawn: false,
        }
    }

    /// For one that nobody has been reading. PostgreSQL speaks unasked only to end it.
    pub fn has_ended(&mut self) -> bool {
        self.wire.receive().now_or_never().is_some()
    }

    /// Adds to a batch whatever gives it these settings, and no other state but statements.
    pub fn put_settings(&mut self, batch: &mut BytesMut, settings: &Arc<Settings>) {
        if std::mem::take(&mut self.has_drawn) {
            put_own_statement(batch, b"DISCARD SEQUENCES");
        }
        if self.settings != *settings {
            for statement in ["RESET ROLE", "RESET ALL", &settings.statement()] {
                put_own_statement(batch, statement.as_bytes());
            }
            self.settings = settings.clone();
        }
    }

    /// Ends a batch of ours, and returns its rows. The outer error is the loss of the connection.
    pub async fn run(&mut self, mut batch: BytesMut) -> SqlResult<SqlResult<Rows>> {
        put_message(&mut batch, b'S', &[]);
        self.wire.send(&batch).await?;
        let mut rows = Ok(Rows::new());
        loop {
            let message = self.wire.receive().await?;
            match (message.tag, &mut rows) {
                (b'Z', _) => return Ok(rows),
                (b'E', _) => rows = Err(message.error()),
                (b'D', Ok(rows)) => rows.push(message.row()?),
                _ => {}
            }
        }
    }

    /// Ends once PostgreSQL has room for another.
    pub async fn close(mut self) {
        let closing = async {
            _ = self.wire.send(b"X\0\0\0\x04").await;
            while self.wire.receive().await.is_ok() {}
        };
        _ = timeout(CLOSING_PATIENCE, closing).await;
    }
}
