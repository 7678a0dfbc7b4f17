//! Having published tables taken out of the way of a migration that is about to be relayed.
//!
//! The session itself is asked if it is idle, since only it sees what its transaction has done. Otherwise, as
//! in the middle of a batch, a connection of Tributary's is.
//!
//! Invariant: the client's transaction is left as it was, but for the tables that have left the publication.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::BytesMut;
use tributary_follow::Migration;
use tributary_sql::Peril;

use super::{Attempt, Stop};
use crate::codec::messages;
use crate::relay::asking::is_interruption;
use crate::relay::commands::{self, has_word};
use crate::relay::conversation::put_own_statement;
use crate::relay::scan::{Token, Tokens};
use crate::relay::{Client, RelayedSession};

/// For a table's lock. It is longer than the second after which PostgreSQL stops an autovacuum that is in the way.
const PATIENCE: Duration = Duration::from_millis(1200);
/// The same once the statement has been queued, since a cancellation meanwhile would find nothing to cancel.
const HASTE: Duration = Duration::from_millis(20);
/// Of the texts that one session has held for it.
const MAX_PREPARED: usize = 64;

#[derive(Default)]
pub struct Sparing {
    /// The session's process id in PostgreSQL.
    backend: u32,
    /// Unsent texts that a published table could be in the way of, with a zero byte after each.
    suspects: Vec<u8>,
    /// The statements that have been prepared from such texts, by name.
    prepared: BTreeMap<Vec<u8>, Vec<u8>>,
    /// Whether the batch being sent has been dealt with as a whole.
    pub is_cleared: bool,
}

impl Sparing {
    /// For the session that has this key for cancellations.
    pub fn new(key: u64) -> Sparing {
        Sparing { backend: (key >> 32) as u32, ..Sparing::default() }
    }

    pub fn is_due(&self) -> bool {
        !self.suspects.is_empty()
    }
}

impl<C: Client> RelayedSession<'_, C> {
    /// For each message that is about to be relayed. It is asked of every statement, so it is cheap.
    pub(in crate::relay) fn note_suspect(&mut self, message: &[u8]) {
        if self.sparing.is_cleared || !matches!(message[0], b'B' | b'P' | b'Q') {
            return;
        }
        // The last may be cut short.
        let mut strings = message[5..].split(|byte| *byte == 0);
        let [first, second] = [(); 2].map(|()| strings.next().unwrap_or_default());
        match (message[0], first, second) {
            (b'Q', text, _) if self.is_suspect(text) => {
                self.sparing.suspects.extend(text.iter().chain(&[0]))
            }
            (b'P', name, text) => {
                self.sparing.prepared.remove(name);
                if self.is_suspect(text) {
                    if self.sparing.prepared.len() == MAX_PREPARED {
                        self.sparing.prepared.pop_first();
                    }
                    self.sparing.prepared.insert(name.into(), [text, &[0]].concat());
                }
            }
            (b'B', _, name) => {
                self.sparing.suspects.extend(self.sparing.prepared.get(name).into_iter().flatten());
            }
            _ => {}
        }
    }

    fn is_suspect(&self, text: &[u8]) -> bool {
        has_word(text, "alter") || has_word(text, "drop") || self.calls_a_routine(text)
    }

    /// Whether it may call one that alters tables, be it from a `DO`.
    fn calls_a_routine(&self, text: &[u8]) -> bool {
        let catalog = self.shared().cluster.catalog();
        let routines = catalog.upstream.as_ref().map(|it| &it.routines).filter(|it| !it.is_empty());
        routines.is_some_and(|routines| {
            let text = String::from_utf8_lossy(text).to_ascii_lowercase();
            text.split(|it: char| !it.is_alphanumeric() && it != '_')
                .any(|it| routines.contains(it))
        })
    }

    fn suspects_in(&mut self, batch: &[u8]) -> Vec<u8> {
        let earlier = self.sparing.suspects.len();
        messages(batch).for_each(|message| self.note_suspect(message));
        self.sparing.suspects.split_off(earlier)
    }

    /// Whether a batch had better wait until the session can be asked.
    pub(in crate::relay) fn may_migrate(&mut self, batch: &[u8]) -> bool {
        self.following.is_some() && !self.suspects_in(batch).is_empty()
    }

    /// `None` if nothing could have to be spared for it.
    async fn migration(&mut self, text: &[u8]) -> Option<Migration> {
        let drops = self.put_off.iter().filter(|(edit, ..)| edit.sql.is_none());
        let dropped = Vec::from_iter(drops.map(|(edit, ..)| edit.name.clone()));
        let upstream = self.shared().cluster.catalog().upstream.clone()?;
        let is_automatic = upstream.automatic.is_on && !upstream.automatic.included.is_empty();
        if !is_automatic && dropped.is_empty() {
            return None;
        }
        let routines =
            if self.calls_a_routine(text) { self.follow().routines().await } else { None };
        let mut threats = commands::threats(text, &routines.unwrap_or_default()).all;
        let may_last = self.talk.in_upstream_block() || has_word(text, "begin");
        threats.retain(|it| it.peril != Peril::Locked || may_last);
        let (sender, backend) = (self.user.clone(), self.sparing.backend);
        (!threats.is_empty()).then_some(Migration { threats, sender, backend, dropped })
    }

    /// For a batch that is about to be relayed, while PostgreSQL is idle.
    pub(super) async fn clear_way(&mut self, batch: &[u8]) -> Attempt<()> {
        let text = self.suspects_in(batch);
        self.sparing.is_cleared = text.is_empty() || Box::pin(self.spare(&text, batch)).await?;
        Ok(())
    }

    /// Returns false if the session could not be asked.
    async fn spare(&mut self, text: &[u8], batch: &[u8]) -> Attempt<bool> {
        let Some(migration) = self.migration(text).await else { return Ok(true) };
        // A question would fix the snapshot of a transaction that has yet to choose its level.
        let is_early = self.talk.in_upstream_block() && has_word(batch, "isolation");
        if is_early
            || self.talk.status() == b'E'
            || self.talk.has_other_encoding
            || self.lost.is_some()
        {
            return Ok(false);
        }
        let (follow, opening) = (self.follow(), self.open_aside());
        put_own_statement(&mut self.talk.to_send, b"SET LOCAL search_path = pg_catalog, pg_temp");
        put_own_statement(&mut self.talk.to_send, b"SET LOCAL jit = off");
        put_own_statement(&mut self.talk.to_send, follow.question_for(&migration).as_bytes());
        let replies = self.close_aside(opening + 2, &[]).await?;
        let Some(answer) = replies.ok().and_then(|mut it| it.next_rows()) else { return Ok(false) };
        let mut left = Vec::new();
        for obstacle in follow.obstacles(&migration, answer).await {
            self.canceller.check_is_not_cancelled().map_err(Stop::Cancelled)?;
            if !(obstacle.is_removable && self.attempt(&follow.removal(&obstacle)).await?) {
                left.push(obstacle);
            }
        }
        if !left.is_empty() {
            tokio::select! {
                () = follow.give_way(&migration, Some(left), PATIENCE) => {}
                cancelled = self.canceller.next() => return Err(Stop::Cancelled(cancelled)),
            }
        }
        Ok(true)
    }

    /// Returns whether it succeeded. It waits only for a lock that the client's own statement needs too.
    async fn attempt(&mut self, statement: &str) -> Attempt<bool> {
        let mut aside = BytesMut::new();
        let outcome = self.inquire(statement, &mut aside).await?;
        self.out.0.extend_from_slice(&aside);
        match outcome {
            Err(error) if is_interruption(&error) => Err(Stop::Cancelled(error)),
            outcome => Ok(outcome.is_ok()),
        }
    }

    /// For the statements that have been queued without that.
    pub(in crate::relay) async fn give_way(&mut self) {
        let text = std::mem::take(&mut self.sparing.suspects);
        if !self.is_in_database {
            if drops_database(&text, &self.server.database) {
                self.follow().vacate(&self.login_name).await;
            }
        } else if let Some(migration) = self.migration(&text).await {
            self.follow().give_way(&migration, None, HASTE).await;
        }
    }
}

fn drops_database(text: &[u8], database: &str) -> bool {
    let words =
        Vec::from_iter(Tokens::new(text, false).filter(|it| !it.is("if") && !it.is("exists")));
    let is_it = |name: Token| name.is(database) || name == Token::Quoted(database.as_bytes());
    words.windows(3).any(|it| it[0].is("drop") && it[1].is("database") && is_it(it[2]))
}
