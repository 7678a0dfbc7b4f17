//! Matching PostgreSQL's replies with what it was sent.
//!
//! Invariant: a reply is hidden only if it answers a message that we added.

use tokio::time::Instant;

use super::{Batch, Conversation, End, Finished, Parse, Reply, Witness};
use crate::relay::scan::Effects;

/// The tags of statements that may have committed by the time that they complete.
const COMMITTING: &[&[u8]] = &[b"COMMIT\0", b"COMMIT PREPARED\0", b"CALL\0", b"DO\0"];
/// How the tags begin of the statements that `PREPARE` takes.
const PREPARABLE: &[&[u8]] = &[b"SELECT", b"INSERT", b"UPDATE", b"DELETE", b"MERGE"];

impl Conversation {
    /// Takes note of a message from PostgreSQL. It may be only the start of one.
    pub fn receive(&mut self, message: &[u8]) -> Reply {
        let tag = message[0];
        let is_answer = matches!(tag, b'1'..=b'3' | b'C' | b'I' | b'T' | b'n' | b's');
        if self.hidden_replies > 0 && (is_answer || tag == b'E') {
            self.hidden_replies -= 1;
            return if is_answer { Reply::Hide } else { Reply::Broken };
        }
        if tag == b'S' {
            self.note_setting(&message[5..]);
        }
        if let Some(reply) = self.receive_recheck(message) {
            return reply;
        }
        if tag == b'Z' {
            return Reply::Ready(self.finish(message.get(5).copied().unwrap_or(b'I')));
        }
        self.has_rolled_back |= tag == b'C' && message[5..] == *b"ROLLBACK\0";
        let Some(batch) = self.batches.front_mut() else { return Reply::Show };
        if tag == b'T' && batch.describing.as_ref().is_some_and(|it| it.is_outdated(&message[5..]))
        {
            return Reply::Outdated;
        }
        if batch.hides(message, is_answer) {
            return Reply::Hide;
        }
        let is_preparable = || PREPARABLE.iter().any(|it| message[5..].starts_with(it));
        batch.may_have_run_replacement |=
            batch.has_bound_name && (tag == b's' || (tag == b'C' && is_preparable()));
        batch.has_said_commit |= message == b"C\0\0\0\x0bCOMMIT\0";
        batch.has_early_commit |= tag == b'C' && COMMITTING.contains(&&message[5..]);
        match tag {
            b'E' => {
                (batch.has_failed, self.is_copying_in) = (true, false);
                batch.is_skipping |= batch.unanswered > 0;
                while self.batches[0].is_skipping && self.batches[0].end == End::Query {
                    self.extend_first();
                }
            }
            b'G' if batch.unanswered > 0 => self.begin_copy(),
            b'D' => batch.timed.iter_mut().for_each(|timed| timed.bytes += message.len()),
            _ if is_answer => batch.unanswered = batch.unanswered.saturating_sub(1),
            _ => {}
        }
        match self.batches[0].parses.pop_front_if(|_| tag == b'1') {
            Some(Parse { is_hidden: true, .. }) => {
                self.is_unnamed_withheld = false;
                return Reply::Hide;
            }
            // A later message may already have replaced the unnamed one.
            Some(Parse { name, statement: Some(statement), .. })
                if !name.is_empty() || !self.replaces_unnamed() =>
            {
                self.remember(&name, statement)
            }
            _ => {}
        }
        Reply::Show
    }

    /// For a `COPY` in the extended protocol. PostgreSQL ignores every `Sync` until its data ends,
    /// which the client may or may not have sent by now.
    fn begin_copy(&mut self) {
        while self.batches[0].early_copy_ends[0] == 0 && self.batches[0].end == End::Sync {
            self.extend_first();
        }
        match &mut self.batches[0].early_copy_ends[0] {
            0 => self.is_copying_in = true,
            ends => *ends -= 1,
        }
    }

    fn replaces_unnamed(&mut self) -> bool {
        self.batches.iter().any(|batch| batch.end == End::Query || batch.is_translated)
            || self.pending_parses().any(|parse| parse.name.is_empty())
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
        let [before, after] = next.early_copy_ends;
        first.early_copy_ends = [first.early_copy_ends.iter().sum::<usize>() + before, after];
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
        let is_witness_refused = batch.witness == Witness::Refused;
        let runs_code = batch.runs_code() || batch.effects.writes;
        let Batch { effects, has_failed, has_said_commit, agreements, timed, .. } = batch;
        for (name, route) in agreements.into_iter().filter(|_| !has_failed) {
            if let Some(statement) =
                self.statements.get_mut(&name).filter(|it| route.is_of(&it.definition))
            {
                statement.agreed = Some(route);
            }
        }
        let is_outside = self.block == Effects::default() && status == b'I';
        let is_inert = is_outside
            && !runs_code
            && !has_failed
            && Effects { commits: false, ..effects } == Effects::default();
        self.set_status(status);
        self.is_portal_unfinished &= self.in_block || !self.is_idle();
        self.block |= Effects { writes: effects.writes || may_have_written, ..effects };
        let committed = match self.in_block {
            false => std::mem::take(&mut self.block),
            true if effects.commits || has_said_commit => self.block,
            true => Effects::default(),
        };
        self.may_have_freed |= runs_code || committed.reads || committed.writes;
        Finished {
            effects,
            committed,
            has_failed,
            has_said_commit,
            is_witness_refused,
            is_inert,
            timed,
        }
    }
}
