//! Matching PostgreSQL's replies with what it was sent.
//!
//! Invariant: a reply is hidden only if it answers a message that we added.

use tokio::time::Instant;
use tributary_scan::{Effects, untraced};
use tributary_value::{SqlError, SqlState};

use super::{Batch, Conversation, End, Finished, Parse, Reply, Witness};

/// The tags of statements that may have committed by the time that they complete.
const COMMITTING: &[&[u8]] = &[b"COMMIT\0", b"COMMIT PREPARED\0", b"CALL\0", b"DO\0"];
/// Those after which a transaction, or its last savepoint, has lost its locks and portals.
const ENDING: &[&[u8]] = &[b"COMMIT\0", b"ROLLBACK\0", b"PREPARE TRANSACTION\0"];
/// How the tags begin of the statements that `PREPARE` takes.
const PREPARABLE: &[&[u8]] = &[b"SELECT", b"INSERT", b"UPDATE", b"DELETE", b"MERGE"];

impl Conversation {
    /// Takes note of a message from PostgreSQL. It may be only the start of one.
    pub fn receive(&mut self, message: &[u8]) -> Reply {
        let tag = message[0];
        let is_answer = matches!(tag, b'1'..=b'3' | b'C' | b'I' | b'T' | b'n' | b's');
        if self.hidden_replies > 0 && is_answer {
            self.hidden_replies -= 1;
            return Reply::Hide;
        }
        // Such an error counts as that of the client's next message. A simple query would never be answered.
        if tag == b'E'
            && std::mem::take(&mut self.hidden_replies) > 0
            && self.batches.front().is_none_or(|it| it.unanswered == 0)
        {
            return Reply::Broken;
        }
        if tag == b'S' {
            self.note_setting(&message[5..]);
        }
        if let Some(reply) =
            self.receive_recheck(message).or_else(|| self.receive_for_copy(message))
        {
            return reply;
        }
        if tag == b'Z' {
            return Reply::Ready(self.finish(message.get(5).copied().unwrap_or(b'I')));
        }
        self.has_rolled_back |= tag == b'C' && message[5..] == *b"ROLLBACK\0";
        if tag == b'C' && ENDING.contains(&&message[5..]) {
            self.locked.clear();
            self.withheld.portal = None;
        }
        let Some(batch) = self.batches.front_mut() else { return Reply::Show };
        if tag == b'T' && batch.describing.as_ref().is_some_and(|it| it.is_outdated(&message[5..]))
        {
            let message = "cached plan must not change result type";
            return Reply::Fatal(SqlError::new(SqlState::NOT_SUPPORTED, message));
        }
        if batch.hides(message, is_answer) {
            return Reply::Hide;
        }
        self.block_has_run |=
            tag == b'C' && !matches!(&message[5..], b"BEGIN\0" | b"START TRANSACTION\0");
        let is_preparable = || PREPARABLE.iter().any(|it| message[5..].starts_with(it));
        batch.may_have_run_replacement |=
            batch.has_bound_name && (tag == b's' || (tag == b'C' && is_preparable()));
        batch.has_said_commit |= message == b"C\0\0\0\x0bCOMMIT\0";
        batch.has_said_rollback |= message == b"C\0\0\0\x0dROLLBACK\0";
        batch.has_early_commit |= tag == b'C' && COMMITTING.contains(&&message[5..]);
        let is_cancellation = || message[5..].split(|byte| *byte == 0).any(|it| it == b"C57014");
        batch.has_told |=
            matches!(tag, b'C' | b'D' | b'N' | b'd' | b's') || tag == b'E' && !is_cancellation();
        let (is_row, is_end) = (matches!(tag, b'D' | b'd'), matches!(tag, b'C' | b's' | b'E'));
        // The first row follows its statement's snapshot. A function may take later ones, so the end is held too.
        batch.has_early_result |= is_row && !batch.is_amid_rows || is_end && batch.has_told;
        batch.is_amid_rows = !is_end && (is_row || batch.is_amid_rows);
        // A procedure may have committed before it speaks, and so may an earlier statement of a query.
        batch.has_early_commit |= matches!(tag, b'E' | b'N') && batch.effects.commits;
        match tag {
            b'E' => {
                let is_of_rows = |it: &[u8]| {
                    [&b"C23"[..], b"C40", b"C25P02"].iter().any(|code| it.starts_with(code))
                };
                batch.has_failed = true;
                batch.may_be_denied |= !message[5..].split(|byte| *byte == 0).any(is_of_rows);
                batch.is_skipping |= batch.unanswered > 0;
                while self.batches[0].is_skipping && self.batches[0].end == End::Query {
                    self.extend_first();
                }
            }
            b'D' => batch.timed.iter_mut().for_each(|timed| {
                timed.bytes += message.len();
                timed.trial.iter_mut().for_each(|trial| trial.hear(message));
            }),
            _ if is_answer => batch.unanswered = batch.unanswered.saturating_sub(1),
            _ => {}
        }
        match self.batches[0].parses.pop_front_if(|_| tag == b'1') {
            Some(Parse { is_hidden: true, .. }) => {
                self.withheld.has_statement = false;
                return Reply::Hide;
            }
            Some(Parse { name, statement: Some(statement), .. }) => self.remember(&name, statement),
            _ => {}
        }
        Reply::Show
    }

    /// Whether the batch that is being answered has failed only because the witness may not be called.
    pub fn is_witness_refused(&self) -> bool {
        self.batches.front().is_some_and(|it| it.witness == Witness::Refused)
    }

    /// For when the message that ended the first batch will not be answered.
    fn extend_first(&mut self) {
        let next = self.batches.remove(1).unwrap_or_default();
        let first = &mut self.batches[0];
        first.effects |= next.effects;
        first.has_parsed_literal |= next.has_parsed_literal;
        first.has_more_than_queries = true;
        first.has_bound_name |= next.has_bound_name;
        first.parses.extend(next.parses);
        first.describes.extend(next.describes);
        first.witness = next.witness;
        (first.end, first.unanswered) = (next.end, first.unanswered + next.unanswered);
    }

    fn finish(&mut self, status: u8) -> Finished {
        let unforeseen = || Batch { effects: Effects::ANY, ..Batch::default() };
        let batch = self.batches.pop_front().unwrap_or_else(unforeseen);
        if let Some(next) = self.batches.front_mut().and_then(|it| it.timed.as_mut()) {
            // Until now it has only waited for its turn.
            next.sent = Instant::now();
        }
        let may_have_written = batch.may_have_written_unseen(status != b'I');
        self.withheld.has_leftover &= !(batch.is_translated
            && !batch.has_failed
            && self.batches.iter().all(|it| !it.is_translated));
        self.block_has_run &= status != b'I';
        let runs_code = batch.runs_code() || batch.effects.writes;
        // Nothing runs after an error, which may have been held already.
        let has_only_failed = batch.has_failed
            && !(batch.has_early_result || batch.has_early_commit || batch.effects.defines);
        let is_bare = !runs_code
            && !batch.has_failed
            && Effects { commits: false, ..batch.effects } == Effects::default();
        let has_said_rollback = batch.has_said_rollback;
        let is_void = has_only_failed || is_bare && has_said_rollback && !batch.has_said_commit;
        let is_only_queries = !batch.has_more_than_queries;
        let is_pure = batch.is_pure();
        let Batch {
            effects, has_failed, may_be_denied, has_said_commit, agreements, timed, ..
        } = batch;
        for (name, route) in agreements.into_iter().filter(|_| !has_failed) {
            if let Some(statement) =
                self.statements.get_mut(&name).filter(|it| route.is_of(&untraced(&it.definition)))
            {
                statement.agreed = Some(route);
            }
        }
        let is_inert =
            self.block == Effects::default() && !self.is_unwitnessed && (is_bare || is_pure);
        self.set_status(status);
        let has_portals = self.in_block || !self.is_idle();
        self.is_portal_unfinished &= has_portals;
        self.has_copy_portal &= has_portals;
        self.block |= effects;
        self.is_unwitnessed |= may_have_written;
        if !self.in_block || effects.commits || has_said_commit {
            self.block.writes |= std::mem::take(&mut self.is_unwitnessed);
        }
        let committed = match self.in_block {
            false => std::mem::take(&mut self.block),
            true if effects.commits || has_said_commit => self.block,
            true => Effects::default(),
        };
        self.may_have_freed |= !is_pure && (runs_code || committed.reads || committed.writes);
        Finished {
            effects,
            committed,
            undone: if has_said_rollback { self.block } else { Effects::default() },
            has_failed,
            may_be_denied,
            has_said_commit,
            is_inert,
            is_void,
            is_only_queries,
            timed,
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;
    use tributary_upstream::put_message;

    use super::*;

    /// Whether the end of a simple query is held, after a `reply` that may have been held by itself.
    fn is_end_held(
        talk: &mut Conversation,
        sql: &str,
        reply: &str,
        status: u8,
        is_apart: bool,
    ) -> bool {
        let message = |tag, body: &[u8]| {
            let mut message = BytesMut::new();
            put_message(&mut message, tag, &[body, b"\0"]);
            message
        };
        talk.send(&message(b'Q', sql.as_bytes()), true, None);
        talk.receive(&message(reply.as_bytes()[0], &reply.as_bytes()[2..]));
        if is_apart {
            assert!(talk.take_early_commit().is_some() | talk.take_early_result());
        }
        let Reply::Ready(finished) = talk.receive(&message(b'Z', &[status])) else { panic!() };
        !finished.is_void
    }

    #[test]
    fn an_error_is_held_once() {
        for sql in ["INSERT INTO t VALUES (1)", "COMMIT"] {
            let talk = &mut Conversation::default();
            assert!(is_end_held(talk, sql, "E C23505", b'I', false), "{sql}");
            assert!(!is_end_held(talk, sql, "E C23505", b'I', true), "{sql}");
        }
    }

    #[test]
    fn a_rollback_is_held_only_with_something_else() {
        for (sql, reply, is_held) in [
            ("ROLLBACK", "C ROLLBACK", false),
            ("COMMIT", "C COMMIT", true),
            ("SELECT n FROM t; ROLLBACK", "C ROLLBACK", true),
        ] {
            let talk = &mut Conversation::default();
            assert!(is_end_held(talk, "BEGIN; DELETE FROM t", "C DELETE 1", b'T', false));
            assert_eq!(is_end_held(talk, sql, reply, b'I', false), is_held, "{sql}");
        }
    }
}
