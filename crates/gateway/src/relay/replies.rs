//! Passing PostgreSQL's replies on to the client, and noting what they mean for the session.
//!
//! Invariant: whatever tells of a commit is [owed](super::holding) its wait before the output is next sent.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tributary_scan::{Effects, Sequel};

use super::completion::Answering;
use super::conversation::{Finished, Reply};
use super::{Client, Ended, RelayedSession, is_fatal};

impl<C: Client> RelayedSession<'_, C> {
    pub(super) fn take_replies(&mut self) -> Result<(), Ended> {
        let mut start_of_reply = None;
        self.catch_up_client();
        while self.put_off.committing.is_none()
            && self.back.replies.pass_on(&mut self.out.0)
            && let Some(message) = self.back.replies.take()?
        {
            let (tag, start) = (message[0], *start_of_reply.get_or_insert(self.out.0.len()));
            if tag == b'E'
                && (self.talk.is_idle() || self.talk.is_rechecking())
                && self.back.replies.passing == 0
                && is_fatal(&message)
            {
                self.back.last_words = Some(message);
                continue;
            }
            match tag {
                b'A' => {
                    self.seen = self.freshness().floor();
                    self.owe_what_is_shown();
                    self.holding.result = None;
                }
                b'S' => {
                    self.standing.doubt(false);
                    self.watching.watches().inspect(|watches| watches.review());
                }
                b'C' if message[5..] == *b"DISCARD ALL\0" => self.watching = Default::default(),
                b'E' if is_fatal(&message) && self.back.replies.passing == 0 => {
                    self.back.last_words = Some(Bytes::new())
                }
                b'E' => self.sparing.note_error(&message),
                b'Z' => self.hand_in_glimpses(),
                b'T' => self.note_description(&message[5..]),
                _ => {}
            }
            let answering = self.talk.answering();
            match self.talk.receive(&message) {
                Reply::Show => self.show(&message, answering),
                Reply::Hide => self.back.replies.is_dropping = true,
                Reply::Ready(finished) => {
                    let held = self.lone_result(&finished);
                    self.finish(finished, start);
                    self.holding.result = held.map(|it| it.at(start..self.out.0.len()));
                    start_of_reply = None;
                }
                Reply::Rechecked(answer) => self.take_recheck(answer),
                Reply::Fatal(error) => {
                    self.out.fatal(&error);
                    return Err(Ended);
                }
                Reply::Broken => {
                    self.back.last_words = Some(message);
                    return Err(Ended);
                }
            }
            // A client may send its next statement as soon as it has the error, before the end of this reply.
            if tag == b'E' && self.talk.is_witness_refused() {
                let refused = &self.shared().relaying.witness_refused;
                refused.fetch_max(self.back.last_sent_under, Relaxed);
            }
        }
        if self.talk.is_settled() {
            self.hand_in_glimpses();
        }
        if self.talk.is_idle() {
            self.back.note_idle();
        }
        if let Some(committed) = self.talk.take_early_commit() {
            self.acknowledge(committed, start_of_reply.unwrap_or(self.out.0.len()));
        }
        if self.talk.take_early_result() && self.standing.is_monotonic() {
            self.owe_what_is_shown();
        }
        Ok(())
    }

    /// For a reply to the client's own messages, or to a piece of them.
    fn show(&mut self, message: &[u8], answering: Option<Answering>) {
        let is_replaced =
            self.front.footnote.as_mut().is_some_and(|it| it.amend(message, &mut self.out.0));
        if is_replaced || self.script.hides(message) {
            self.back.replies.is_dropping = true;
            return;
        }
        let bracket = self.script.is_at_bracket().then_some(Answering::Translated);
        self.front.completion.show(message, bracket.or(answering), &mut self.out.0);
    }

    /// Its reply has added to the output from `start` on.
    fn finish(&mut self, finished: Finished, start: usize) {
        let was_monotonic = self.standing.is_monotonic();
        self.standing.note(&finished);
        let is_monotonic = was_monotonic || self.standing.is_monotonic();
        self.account_for(&finished);
        let Finished { effects, committed, has_failed, has_said_commit, .. } = finished;
        let freshness = self.freshness();
        (self.spill, self.front.footnote) = (None, None);
        if effects.writes || committed.writes || (effects.reads && is_monotonic) {
            self.seen = freshness.floor();
            freshness.count_result();
        }
        self.acknowledge(if finished.is_void { Effects::default() } else { committed }, start);
        if effects.reads && is_monotonic && !finished.is_void {
            self.owe_what_is_shown();
        }
        if has_said_commit && !self.put_off.edits.is_empty() {
            self.put_off.committing = Some(has_failed);
            return;
        }
        if !self.talk.in_upstream_block() {
            self.put_off.edits.clear();
        }
        self.ready(has_failed);
    }

    /// Ends the reply to a batch, unless that was only a piece of a script.
    pub(super) fn ready(&mut self, has_failed: bool) {
        self.catch_up_client();
        let sequel = self.script.end_piece(has_failed, self.talk.status());
        if sequel != Sequel::Commit {
            self.front.completion.release(&mut self.out.0);
        }
        match sequel {
            Sequel::Ready => self.out.ready(self.talk.status()),
            Sequel::Skip => self.talk.skip_to_sync(),
            Sequel::More | Sequel::Commit => {}
        }
    }
}
