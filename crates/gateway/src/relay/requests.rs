//! Cutting a client's input into batches, each of which is answered here or sent upstream.
//!
//! Invariant: a batch is answered here only once PostgreSQL has answered all before it.

use std::future::poll_fn;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use tributary_scan::{Kind, Script, Traits};

use super::buffers::{poll_drain, size_of_message};
use super::conversation::Turn;
use super::local::Outcome;
use super::{BACKLOG_BYTES, Client, Ended, HELD_BYTES, RelayedSession};
use crate::codec::{Body, messages};

/// How long a statement waits for the end of its batch, without which no cache can answer it.
const PAUSE: Duration = Duration::from_millis(50);

/// What the client's input starts with.
enum Next {
    Incomplete,
    /// The start of a batch, with an `Execute` that ends here.
    Unended(usize),
    /// A batch of this size, or the part of one that a `Flush` ends.
    Whole(usize),
    /// A message that can only be relayed.
    Foreign,
}

impl<C: Client> RelayedSession<'_, C> {
    pub(super) async fn take_requests(&mut self) -> Result<(), Ended> {
        let mut until = self.front.unended.take().map(|it| it.1);
        if !self.front.requests.buffer.is_empty() {
            // The next batch may wait for a lock, whose holder waits for these replies.
            let (client, out) = (&mut self.front.stream, &mut self.out.0);
            let is_unflushed = &mut self.front.is_unflushed;
            _ = poll_fn(|context| Poll::Ready(poll_drain(client, (out, is_unflushed), context)))
                .await;
        }
        while self.out.0.len() < BACKLOG_BYTES && self.talk.to_send.len() < BACKLOG_BYTES {
            if !self.front.requests.pass_on(&mut self.talk.to_send) {
                break;
            }
            self.talk.mark_failed_copy();
            let may_answer = self.talk.is_idle() && self.back.replies.passing == 0;
            if may_answer && let Some(piece) = self.script.next(self.talk.status()) {
                self.answer_or_forward(&piece).await?;
                continue;
            }
            let is_next = self.script.is_empty() || self.talk.is_copying();
            let Some(message) = self.front.requests.peek()?.filter(|_| is_next) else { break };
            match self.talk.turn_of(message) {
                Turn::Now => {}
                Turn::Later => break,
                Turn::Never => {
                    self.front.added_flushes = 0;
                    self.front.requests.take()?;
                    self.front.requests.is_dropping = true;
                    continue;
                }
            }
            match self.next_batch()? {
                Next::Incomplete => break,
                Next::Unended(size) => {
                    self.front.unended =
                        Some((size, until.unwrap_or_else(|| Instant::now() + PAUSE)));
                    break;
                }
                _ if self.must_wait_for_commit() => break,
                Next::Whole(size) if may_answer => {
                    let batch = self.front.requests.buffer.split_to(size);
                    let used = self.answer_or_forward(&batch).await?;
                    self.front.requests.put_back(batch, used);
                }
                Next::Whole(size) => {
                    let buffer = std::mem::take(&mut self.front.requests.buffer);
                    let is_worth_waiting =
                        self.may_be_answered(&buffer[..size]) || self.may_migrate(&buffer[..size]);
                    self.front.requests.buffer = buffer;
                    if is_worth_waiting {
                        break;
                    }
                    let batch = self.front.requests.buffer.split_to(size);
                    let used = self.forward_batch(&batch)?;
                    self.front.requests.put_back(batch, used);
                }
                Next::Foreign => {
                    let Some(message) = self.front.requests.take()? else { break };
                    self.forward(&message, self.front.requests.passing == 0)?;
                }
            }
            until = None;
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    /// PostgreSQL runs each `Execute` as it arrives, so a client need not send the rest of its batch
    /// soon. A `Flush` after the first `size` bytes has them run, and changes nothing else.
    pub(super) async fn exchange_unended(
        &mut self,
        (size, until): (usize, Instant),
    ) -> Result<bool, Ended> {
        if Instant::now() >= until {
            let rest = self.front.requests.buffer.split_off(size);
            self.front.requests.buffer.extend(b"H\0\0\0\x04".iter().chain(&rest));
            self.front.added_flushes += 1;
            return Ok(true);
        }
        if self.is_listening() {
            self.tell_due_news().await?;
        }
        timeout_at(until, self.exchange()).await.unwrap_or(Ok(true))
    }

    /// What is put off needs the connection for itself at the commit, so nothing is pipelined
    /// behind a batch that may be that commit. The messages of a `COPY` are not held up.
    fn must_wait_for_commit(&self) -> bool {
        !(self.put_off.edits.is_empty() || self.talk.is_idle() || self.talk.is_mid_batch())
            && match self.front.requests.buffer.first() {
                Some(b'S' | b'X') => !self.talk.is_copying(),
                tag => matches!(tag, Some(b'B'..=b'F' | b'P' | b'Q')),
            }
    }

    fn next_batch(&self) -> Result<Next, Ended> {
        let (buffer, mut at, mut is_bound) = (&self.front.requests.buffer, 0, false);
        let mut so_far = Next::Incomplete;
        while let Some(size) = size_of_message(&buffer[at..])? {
            let (tag, end) = (buffer[at], at + size);
            if self.talk.is_mid_batch()
                || self.talk.is_copying()
                || end > HELD_BYTES
                || !matches!(tag, b'B'..=b'E' | b'H' | b'P' | b'Q' | b'S')
            {
                return Ok(Next::Foreign);
            }
            if end > buffer.len() {
                return Ok(so_far);
            }
            if tag == b'E' {
                so_far = Next::Unended(end);
            }
            is_bound = tag == b'B' || (is_bound && tag != b'E');
            // The client does not wait at a `Flush` if it has begun to send what ends the batch or the portal.
            let goes_on = || match buffer[end..] {
                [b'S', ..] => true,
                [b'E', 0, 0, 0, 9, _, _, _, _, _, b'H' | b'S', ..] => is_bound,
                _ => false,
            };
            if matches!(tag, b'Q' | b'S') || (tag == b'H' && !goes_on()) {
                return Ok(Next::Whole(end));
            }
            at = end;
        }
        Ok(if buffer.len() >= HELD_BYTES { Next::Foreign } else { so_far })
    }

    /// Returns how much of the batch it has dealt with.
    async fn answer_or_forward(&mut self, batch: &[u8]) -> Result<usize, Ended> {
        if !self.put_off.edits.is_empty() {
            Box::pin(self.commit_ahead_of(batch)).await?;
        }
        match self.answer(batch).await? {
            Outcome::Answered(used) => {
                if used == batch.len() {
                    self.front.added_flushes = 0;
                }
                return Ok(used);
            }
            Outcome::Unbegun(until) => {
                let used = self.forward_messages(&batch[..until])?;
                // Inside a transaction, a `Sync` changes nothing.
                if used == until {
                    self.forward(b"S\0\0\0\x04", true)?;
                    self.script = Script::opening();
                }
                return Ok(used);
            }
            Outcome::Unanswered => {}
        }
        if !self.has_caches() {
            // A `BEGIN` then goes upstream at once, before any query behind it has been looked at.
            self.may_be_answered(batch);
        }
        self.forward_batch(batch)
    }

    /// Also times it, if it has a query.
    fn forward_batch(&mut self, batch: &[u8]) -> Result<usize, Ended> {
        let timed = self.begin_timing(batch);
        let used = self.forward_messages(batch)?;
        self.sparing.is_cleared = false;
        timed.into_iter().for_each(|timed| self.talk.time_last_batch(timed));
        self.recheck_ahead();
        Ok(used)
    }

    /// Returns how many bytes came before the first whose turn it is not.
    fn forward_messages(&mut self, batch: &[u8]) -> Result<usize, Ended> {
        let mut used = 0;
        for message in messages(batch) {
            if self.talk.turn_of(message) != Turn::Now {
                break;
            }
            self.forward(message, true)?;
            used += message.len();
        }
        Ok(used)
    }

    fn forward(&mut self, message: &[u8], is_whole: bool) -> Result<(), Ended> {
        if self.back.lost.is_some() {
            return Err(Ended);
        }
        let (tag, mut body) = (message[0], Body(&message[5..]));
        let mut agreed = None;
        if tag == b'P' && is_whole {
            let text = body.name().and_then(|_| Body(body.0).name());
            if let Ok(Traits { kind: Kind::Select, effects, .. }) = text.map(Traits::of) {
                agreed = self.route(body.0);
                // The client may be told of columns that the caches do not have yet.
                let has_cache = agreed.as_ref().is_some_and(|route| route.cached.is_some());
                if has_cache || (effects.reads && self.standing.is_monotonic()) {
                    self.seen = self.freshness().floor();
                }
            }
        } else if tag == b'B'
            && let Ok(name) = body.name().and(body.name())
        {
            self.seek_agreement(name);
        }
        if matches!(tag, b'Q' | b'S') {
            self.back.last_sent_under = self.shared().cluster.catalog_version();
            // Not for caches that have just gone, which may be because the witness is forbidden.
            self.talk.calls_witnesses = self.login.following.is_some()
                && self.shared().relaying.witness_refused.load(Relaxed) < self.back.last_sent_under
                && self.freshness().do_results_wait();
            self.talk.holds_reads =
                self.standing.is_monotonic() && self.owes_what_is_shown() && !self.doubts_writes();
        }
        self.reader.portal = None;
        self.note_suspect(message);
        if matches!(tag, b'P' | b'Q') {
            self.front.keepalives.note(message);
            self.holding.note(message);
        }
        if self.talk.is_idle() && !self.talk.in_upstream_block() {
            self.back.transaction_sent = Instant::now();
        }
        self.back.note_sent(message.len());
        let (sent, is_first) = (self.talk.to_send.len(), self.talk.has_no_commit_under_way());
        let kind = self.talk.send(message, is_whole, agreed);
        if matches!(tag, b'B' | b'F' | b'Q')
            && kind != Kind::End("ROLLBACK")
            && self.talk.may_write()
            && self.refuses_writes()
        {
            self.talk.to_send.truncate(sent);
            return Err(self.refuse_write(is_first && self.script.is_empty()));
        }
        match tag {
            b'H' if self.front.added_flushes > 0 => {
                self.front.added_flushes -= 1;
                self.talk.note_our_flush();
            }
            b'H' if self.talk.note_flush() => self.front.completion.flush(&mut self.out.0),
            b'S' => self.front.added_flushes = 0,
            b'Q' => self.glimpse_query(Body(&message[5..])),
            b'B' => self.glimpse_bind(Body(&message[5..])),
            _ => {}
        }
        if matches!(kind, Kind::Own | Kind::Script) {
            // PostgreSQL takes a token for any setting. This covers all that one could stand for.
            self.seen = self.freshness().floor();
        }
        if kind == Kind::Select {
            self.shared().relaying.relayed_reads.increment();
        }
        self.holding.has_said_goodbye |= tag == b'X';
        if tag == b'X' && (self.talk.is_idle() || self.talk.is_rechecking()) {
            Err(Ended)
        } else {
            Ok(())
        }
    }
}
