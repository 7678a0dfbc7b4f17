//! Running a study or a fill on the client's connection, apart from the client's own work.
//!
//! Invariant: it runs read-only, in a transaction or a savepoint of its own, so whatever fails leaves the
//! session as it was. The client is told of a timeout only if its own query has met it.

use bytes::BytesMut;
use tributary_upstream::{Message, Rows, Snapshot};
use tributary_value::SqlError;

use crate::relay::asking::{RELEASE, SAVE, UNDO, is_interruption};
use crate::relay::conversation::{close_own_bearings, close_own_portal, put_own_statement};
use crate::relay::local::{Attempt, Stop};
use crate::relay::{Client, RelayedSession};

/// They take a few, on a server that is not overloaded.
const CATALOG_MILLIS: u32 = 1000;

/// An error, and how many statements had ended before it.
#[derive(Debug)]
pub struct Failure {
    pub error: SqlError,
    ended: usize,
    /// Whether it is that of the client's own query.
    pub is_the_clients: bool,
}

fn is_end(message: &Message) -> bool {
    matches!(message.tag, b'C' | b's')
}

/// What PostgreSQL said, from the first statement after the opening.
pub struct Replies(std::vec::IntoIter<Message>);

impl Replies {
    /// Those up to the end of the next statement that was run.
    pub fn next(&mut self) -> Vec<Message> {
        self.0.by_ref().take_while(|message| !is_end(message)).collect()
    }

    pub fn skip(&mut self, statements: usize) {
        (0..statements).for_each(|_| drop(self.next()));
    }

    pub fn next_rows(&mut self) -> Option<Rows> {
        rows_of(&self.next())
    }
}

pub fn rows_of(replies: &[Message]) -> Option<Rows> {
    replies.iter().filter(|it| it.tag == b'D').map(|it| it.row().ok()).collect()
}

/// Has the statements that follow give up at a lock, or after so many `millis`. Returns how many it has added.
pub fn put_limits(out: &mut BytesMut, millis: u32) -> usize {
    let limits = ["SET LOCAL lock_timeout = 5", &format!("SET LOCAL statement_timeout = {millis}")];
    limits.iter().for_each(|it| put_own_statement(out, it.as_bytes()));
    limits.len()
}

impl<C: Client> RelayedSession<'_, C> {
    /// Begins one. Returns how many statements that took.
    pub(in crate::relay::local) fn open_aside(&mut self) -> usize {
        let opening: &[_] = match self.talk.in_upstream_block() {
            true => &[SAVE, "SET LOCAL transaction_read_only = on"],
            false => &["BEGIN READ ONLY"],
        };
        opening.iter().for_each(|it| put_own_statement(&mut self.talk.to_send, it.as_bytes()));
        opening.len()
    }

    /// For a question about the catalogs, whose names must mean what is built in. Returns how many statements it has added.
    pub(in crate::relay::local) fn turn_to_catalogs(&mut self) -> usize {
        let settings = [
            "search_path = pg_catalog, pg_temp",
            "jit = off",
            "plan_cache_mode = force_generic_plan",
        ];
        for setting in settings {
            put_own_statement(&mut self.talk.to_send, format!("SET LOCAL {setting}").as_bytes());
        }
        settings.len() + put_limits(&mut self.talk.to_send, CATALOG_MILLIS)
    }

    /// Sends it. The replies to so many `opening` statements are left out. Of the rest, counting from zero, those
    /// at the places `theirs` parse or run the client's query.
    pub(in crate::relay::local) async fn close_aside(
        &mut self,
        opening: usize,
        theirs: &[usize],
    ) -> Attempt<Result<Replies, Failure>> {
        let in_block = self.talk.in_upstream_block();
        let undo: &[_] = if in_block { &[UNDO, RELEASE] } else { &["ROLLBACK"] };
        // Operators watch the count of rollbacks.
        let replies = self.end_with(if in_block { undo } else { &["COMMIT"] }).await?;
        if self.talk.status() == b'E' {
            close_own_portal(&mut self.talk.to_send);
            close_own_bearings(&mut self.talk.to_send);
            _ = self.end_with(undo).await?;
        }
        match replies {
            // The client's next statement must not run in a transaction of ours.
            _ if self.talk.in_upstream_block() != in_block => Err(Stop::Ended),
            Err(Failure { error, ended, .. }) => {
                let is_the_clients = theirs.iter().any(|at| opening + at == ended);
                if is_the_clients && is_interruption(&error) || self.talk.status() == b'E' {
                    return Err(Stop::Cancelled(error));
                }
                tracing::debug!(%error, "a study or a fill failed");
                Ok(Err(Failure { error, ended, is_the_clients }))
            }
            replies => Ok(replies.map(|replies| {
                let mut replies = Replies(replies.into_iter());
                replies.skip(opening);
                replies
            })),
        }
    }

    async fn end_with(&mut self, statements: &[&str]) -> Attempt<Result<Vec<Message>, Failure>> {
        statements.iter().for_each(|it| put_own_statement(&mut self.talk.to_send, it.as_bytes()));
        let replies = self.collect(b"CDENTst").await?;
        let failure = |error, ended| Failure { error, ended, is_the_clients: false };
        Ok(replies.map_err(|error| failure(error, 0)).and_then(|replies| {
            match replies.iter().find(|it| it.tag == b'E') {
                Some(error) => {
                    Err(failure(error.error(), replies.iter().filter(|it| is_end(it)).count()))
                }
                None => Ok(replies),
            }
        }))
    }

    /// From the replies to the session's bearings: their snapshot, if the session is as it was vetted and
    /// PostgreSQL's landmark is the `expected` one.
    pub(super) fn check_bearings(
        &mut self,
        replies: &[Message],
        expected: &str,
    ) -> Option<Snapshot> {
        let row = rows_of(replies)?.pop()?;
        let [Some(snapshot), Some(session), Some(landmark)] = &row[..] else { return None };
        self.keeper().landmark.note(landmark, self.freshness());
        if !self.standing.vetting()?.session.is(session) {
            self.standing.doubt(true);
            return None;
        }
        snapshot.parse().ok().filter(|_| landmark == expected)
    }
}
