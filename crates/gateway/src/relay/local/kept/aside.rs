//! Running a study or a fill on the client's connection, apart from the client's own work.
//!
//! Invariant: it runs read-only, in a transaction or a savepoint of its own, so whatever fails leaves the
//! session as it was.

use bytes::BytesMut;
use tributary_upstream::{Message, Rows, Snapshot};
use tributary_value::SqlResult;

use crate::relay::asking::{RELEASE, SAVE, UNDO, is_interruption};
use crate::relay::conversation::{close_own_portal, put_own_statement};
use crate::relay::local::{Attempt, Stop};
use crate::relay::{Client, RelayedSession};

/// What PostgreSQL said, from the first statement after the opening.
pub struct Replies(std::vec::IntoIter<Message>);

impl Replies {
    /// Those up to the end of the next statement that was run.
    pub fn next(&mut self) -> Vec<Message> {
        self.0.by_ref().take_while(|message| message.tag != b'C').collect()
    }

    pub fn next_rows(&mut self) -> Option<Rows> {
        rows_of(&self.next())
    }
}

pub fn rows_of(replies: &[Message]) -> Option<Rows> {
    replies.iter().filter(|it| it.tag == b'D').map(|it| it.row().ok()).collect()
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

    /// Sends it. `opening` is what [`Self::open_aside`] returned.
    pub(in crate::relay::local) async fn close_aside(
        &mut self,
        opening: usize,
    ) -> Attempt<SqlResult<Replies>> {
        let in_block = self.talk.in_upstream_block();
        let undo: &[_] = if in_block { &[UNDO, RELEASE] } else { &["ROLLBACK"] };
        // Operators watch the count of rollbacks.
        let replies = self.end_with(if in_block { undo } else { &["COMMIT"] }).await?;
        if self.talk.status() == b'E' {
            close_own_portal(&mut self.talk.to_send);
            _ = self.end_with(undo).await?;
        }
        match replies {
            // The client's next statement must not run in a transaction of ours.
            _ if self.talk.in_upstream_block() != in_block => Err(Stop::Ended),
            Err(error) if is_interruption(&error) || self.talk.status() == b'E' => {
                Err(Stop::Cancelled(error))
            }
            replies => Ok(replies.map(|replies| {
                let mut replies = Replies(replies.into_iter());
                (0..opening).for_each(|_| drop(replies.next()));
                replies
            })),
        }
    }

    async fn end_with(&mut self, statements: &[&str]) -> Attempt<SqlResult<Vec<Message>>> {
        statements.iter().for_each(|it| put_own_statement(&mut self.talk.to_send, it.as_bytes()));
        let mut unshown = std::mem::replace(&mut self.reader.unshown, BytesMut::new());
        let replies = self.collect(b"CDNTt", &mut unshown).await?;
        self.reader.unshown = unshown;
        Ok(replies)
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
        if !self.reader.vetted.as_ref()?.session.is(session) {
            self.reader.distrust(true);
            return None;
        }
        snapshot.parse().ok().filter(|_| landmark == expected)
    }
}
