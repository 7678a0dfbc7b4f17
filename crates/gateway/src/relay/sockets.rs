//! A session's two connections, and moving bytes on both until there is more to deal with.
//!
//! Invariant: nothing is sent to the client while it is [owed](super::holding) a wait, and neither side is read
//! while the other has a backlog.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};
use tributary_follow::LocalTime;
use tributary_host::workers::{LINGER, Presence, linger};
use tributary_scan::Effects;
use tributary_upstream::{Wire, is_listening};
use tributary_value::{SqlError, SqlState};

use super::buffers::{Inbound, poll_drain};
use super::completion::Completion;
use super::explain::Footnote;
use super::keepalives::Keepalives;
use super::{BACKLOG_BYTES, Client, Ended, HELD_BYTES, LOGIN_PATIENCE, RelayedSession};
use crate::codec::Unsent;
use crate::wire::departure::{GRACE, PROBE};

/// PostgreSQL's machine takes this much even while the server reads nothing.
const SURELY_RECEIVED: usize = 16 << 10;
/// For this long, a large request may make no progress, and then a new connection go unanswered.
const STALL: Duration = Duration::from_millis(1200);
/// PostgreSQL ends all its connections within this long of being told to stop.
const STOPPING: Duration = Duration::from_millis(50);
/// After a connection to PostgreSQL is lost, how long to look for signs that PostgreSQL itself is
/// still there.
const LOSS_CHECK: Duration = Duration::from_millis(250);

/// The client's side.
pub struct Front<C> {
    pub stream: C,
    pub is_unflushed: bool,
    pub keepalives: Keepalives,
    pub requests: Inbound,
    /// How much of them could run, but waits for the end of its batch, and until when it will.
    pub unended: Option<(usize, Instant)>,
    /// How many of the first `Flush`es among them we have put there.
    pub added_flushes: usize,
    /// Whether its input has ended before PostgreSQL had answered it.
    pub has_finished: bool,
    pub unsent: Unsent,
    pub completion: Completion,
    /// For the plan that PostgreSQL is about to send.
    pub footnote: Option<Footnote>,
    /// Notifications and changes of settings that came during a question of ours, when the output may yet be taken back.
    pub unshown: BytesMut,
    pace: Pace,
}

/// A bit for each of the last few waits for one side, which is set if that was brief. The node does not sleep through
/// one that is likely to be, since waking it would delay the answer, and cost whoever sends that.
#[derive(Default)]
struct Pace(u8);

impl<C> Front<C> {
    pub fn new(stream: C, unsent: Unsent) -> Front<C> {
        let (is_unflushed, keepalives, requests, unended, added_flushes) = Default::default();
        let (has_finished, completion, footnote, unshown, pace) = Default::default();
        Front {
            stream,
            is_unflushed,
            keepalives,
            requests,
            unended,
            added_flushes,
            has_finished,
            unsent,
            completion,
            footnote,
            unshown,
            pace,
        }
    }
}

/// PostgreSQL's side.
pub struct Back {
    /// `None` once it is lost.
    pub wire: Option<Wire>,
    pub is_unflushed: bool,
    pub replies: Inbound,
    /// The most bytes that PostgreSQL may not have read yet.
    unread: usize,
    /// The version of the catalog when the last batch was sent.
    pub last_sent_under: u64,
    /// No snapshot that the session has in PostgreSQL is older.
    pub transaction_sent: Instant,
    /// An error that PostgreSQL sent unasked, as it does before it closes a connection. Empty if the client
    /// has been shown it as a reply.
    pub last_words: Option<Bytes>,
    /// When it was lost. Only a session that allows old answers outlives that.
    pub lost: Option<LocalTime>,
    pace: Pace,
}

impl Back {
    pub fn new(mut wire: Wire) -> Back {
        Back {
            replies: Inbound { buffer: std::mem::take(&mut wire.input), ..Inbound::default() },
            wire: Some(wire),
            is_unflushed: false,
            unread: 0,
            last_sent_under: 0,
            transaction_sent: Instant::now(),
            last_words: None,
            lost: None,
            pace: Pace::default(),
        }
    }

    pub fn note_sent(&mut self, bytes: usize) {
        if self.unread <= SURELY_RECEIVED && self.unread + bytes > SURELY_RECEIVED {
            self.mind_silence(false);
        }
        self.unread += bytes;
    }

    /// For when PostgreSQL has answered all that it was sent.
    pub fn note_idle(&mut self) {
        if std::mem::take(&mut self.unread) > SURELY_RECEIVED {
            self.mind_silence(true);
        }
    }

    fn mind_silence(&self, minds: bool) {
        self.wire.iter().for_each(|it| it.stream.mind_silence(minds));
    }
}

fn loss() -> SqlError {
    SqlError::new(SqlState::CONNECTION_FAILURE, "the connection to PostgreSQL was lost")
}

impl<C: Client> RelayedSession<'_, C> {
    /// Sends what it can, until either side has said more or something is due.
    pub(super) async fn await_input(&mut self) -> Result<(), Ended> {
        let has_input = match (self.front.unended, self.back.lost) {
            (Some(unended), _) => Box::pin(self.exchange_unended(unended)).await?,
            _ if self.front.has_finished => Box::pin(self.exchange_last()).await?,
            _ if self.is_listening() => Box::pin(self.exchange_news()).await?,
            (_, Some(lost)) => Box::pin(self.exchange_alone(lost)).await?,
            _ if self.back.unread > SURELY_RECEIVED => Box::pin(self.exchange_much()).await?,
            _ => {
                let (began, is_idle) = (Instant::now(), self.talk.is_idle());
                if self.pace(is_idle).0 & 0b111 != 0 {
                    linger();
                }
                let has_input = self.exchange().await?;
                let Pace(bits) = self.pace(is_idle);
                *bits = *bits << 1 | u8::from(began.elapsed() < LINGER);
                has_input
            }
        };
        if !has_input {
            Box::pin(self.lose_upstream()).await?;
        }
        Ok(())
    }

    fn pace(&mut self, of_client: bool) -> &mut Pace {
        if of_client { &mut self.front.pace } else { &mut self.back.pace }
    }

    /// Sends what it can, until there is more to deal with. Returns false if PostgreSQL has gone.
    pub(super) async fn exchange(&mut self) -> Result<bool, Ended> {
        self.catch_up_client();
        self.await_owed().await;
        if self.holding.has_stopped_timer && self.has_chores() {
            return Ok(true);
        }
        let is_resting = self.talk.is_idle() && self.script.is_empty();
        let mut closing = pin!(self.shared().connections.closing());
        let backlogs = |relay: &Self| {
            [relay.out.0.len(), relay.talk.to_send.len()].map(|it| it >= BACKLOG_BYTES)
        };
        let before = backlogs(self);
        // What a client has sent before it left still gets its turn.
        let will_move =
            before.contains(&true) || !(self.talk.is_settled() || self.talk.is_copying());
        let is_all_sent = self.front.requests.buffer.is_empty() && self.script.is_empty();
        let has_waiting = will_move && (!is_all_sent || !self.put_off.edits.is_empty());
        let is_owed_replies = !self.talk.is_idle();
        poll_fn(|context| {
            let (to_client, to_upstream) =
                (&mut self.front.is_unflushed, &mut self.back.is_unflushed);
            let sent = poll_drain(&mut self.front.stream, (&mut self.out.0, to_client), context)
                .map_err(|_| Ended)?;
            if sent.is_ready() {
                self.front.unsent.sent(|| 0);
                self.out.take_back(0);
            }
            // If this fails, what PostgreSQL last said is still to be read.
            if let Some(backend) = &mut self.back.wire
                && let Poll::Ready(Err(_)) =
                    poll_drain(&mut backend.stream, (&mut self.talk.to_send, to_upstream), context)
            {
                self.talk.to_send.clear();
            }
            let [is_client_behind, _] = backlogs(self);
            let mut has_news = backlogs(self) != before;
            if !is_client_behind
                && self.back.replies.buffer.len() < HELD_BYTES
                && let Some(backend) = &mut self.back.wire
            {
                match self.back.replies.poll_fill(&mut backend.stream, context) {
                    Poll::Ready(Err(Ended)) => return Poll::Ready(Ok(false)),
                    read => has_news |= read.is_ready(),
                }
            }
            if is_resting && sent.is_ready() && closing.as_mut().poll(context).is_ready() {
                return Poll::Ready(Err(Ended));
            }
            if self.front.requests.buffer.len() < HELD_BYTES {
                match self.front.requests.poll_fill(&mut self.front.stream, context) {
                    // It may only have finished sending. PostgreSQL is shown the same, and judges for itself.
                    Poll::Ready(Err(Ended)) if has_waiting || is_owed_replies => {
                        has_news |= !std::mem::replace(&mut self.front.has_finished, true);
                        let backend = self.back.wire.as_mut().ok_or(Ended)?;
                        if !has_waiting && self.talk.to_send.is_empty() {
                            _ = Pin::new(&mut backend.stream).poll_shutdown(context);
                        }
                    }
                    read => has_news |= read?.is_ready(),
                }
            }
            has_news |= self.is_listening()
                && self.has_room_for_news()
                && self.watching.poll_due(context).is_ready();
            if has_news { Poll::Ready(Ok(true)) } else { Poll::Pending }
        })
        .await
    }

    /// Silence is not minded once much has been sent, since PostgreSQL may only be slow to read. It is
    /// again for as long as its machine takes no new connection either. Otherwise a cut of seconds
    /// would leave TCP backing off for minutes.
    async fn exchange_much(&mut self) -> Result<bool, Ended> {
        if let Ok(exchanged) = timeout(STALL, self.exchange()).await {
            return exchanged;
        }
        let server = self.login.server;
        let mut knock = pin!(async {
            while !is_listening(server).await {
                sleep(STALL).await;
            }
        });
        tokio::select! {
            biased;
            exchanged = self.exchange() => return exchanged,
            () = &mut knock => return self.exchange().await,
            () = sleep(STALL) => {}
        }
        self.back.mind_silence(true);
        let exchanged = tokio::select! {
            biased;
            exchanged = self.exchange() => exchanged,
            () = knock => Ok(true),
        };
        self.back.mind_silence(false);
        exchanged
    }

    /// For a client whose input has ended. Only one that has closed its socket answers a probe with a reset.
    async fn exchange_last(&mut self) -> Result<bool, Ended> {
        let canceller = self.canceller.clone();
        let Some(hang_up) = canceller.hang_up.get() else { return self.exchange().await };
        tokio::select! {
            biased;
            exchanged = self.exchange() => return exchanged,
            () = hang_up.passes(Presence::Finished) => return Err(Ended),
            () = sleep(GRACE) => {}
        }
        if self.back.replies.passing == 0 {
            self.out.0.extend_from_slice(PROBE);
        }
        Ok(true)
    }

    async fn exchange_alone(&mut self, lost: LocalTime) -> Result<bool, Ended> {
        let exchanged = timeout(LOSS_CHECK, self.exchange()).await.unwrap_or(Ok(true));
        if self.freshness().epoch_after(lost).is_some() { Err(Ended) } else { exchanged }
    }

    /// Ends the session as PostgreSQL did, unless that is out of reach and the session allows old answers.
    pub(super) async fn lose_upstream(&mut self) -> Result<(), Ended> {
        self.back.wire = None;
        if self.front.has_finished {
            return Err(Ended);
        }
        self.back.lost = Some(self.freshness().now());
        if !self.talk.is_idle()
            || !self.talk.is_block_blank()
            || !self.put_off.edits.is_empty()
            || self.staleness().is_zero()
        {
            return Err(Ended);
        }
        sleep(STOPPING).await;
        self.back.lost = Some(self.freshness().now());
        if self.freshness().is_flowing(LOSS_CHECK).await { Err(Ended) } else { Ok(()) }
    }

    pub(super) async fn close(mut self) {
        // The client will look elsewhere for whatever it was not told of.
        let is_in_doubt = !self.talk.is_idle() && !self.talk.is_rechecking();
        self.owe(if is_in_doubt { Effects::ANY } else { Effects::default() });
        // PostgreSQL must hear of a client's leaving at once, since a barrier may be waiting for its locks.
        if self.back.wire.is_none() {
            self.await_owed().await;
        } else if is_in_doubt {
            self.freshness().tell_of_orphan();
        }
        match self.back.last_words.clone() {
            Some(last_words) => self.out.0.extend_from_slice(&last_words),
            None if self.back.lost.is_some() && self.back.replies.passing == 0 => {
                self.out.fatal(&loss())
            }
            None => {}
        }
        let farewell = async {
            _ = self.front.stream.write_all(&self.out.0).await;
            _ = self.front.stream.shutdown().await;
            if let Some(wire) = &mut self.back.wire {
                // The client may have left without waiting for its last requests to be answered.
                _ = wire.stream.write_all(&self.talk.to_send).await;
                _ = wire.stream.shutdown().await;
            }
        };
        _ = timeout(LOGIN_PATIENCE, farewell).await;
        // What PostgreSQL is still running may commit yet. It ends the session at once after that.
        let freshness = self.freshness().clone();
        if let Some(wire) = self.back.wire.take().filter(|_| is_in_doubt && self.talk.may_write()) {
            self.shared().host.spawn(async move {
                let (mut rest, mut nowhere) =
                    (wire.stream.take(HELD_BYTES as u64), tokio::io::sink());
                _ = timeout(LOGIN_PATIENCE, tokio::io::copy(&mut rest, &mut nowhere)).await;
                freshness.tell_of_orphan();
            });
        }
    }

    pub(super) fn end_for(&mut self, error: SqlError) -> Ended {
        if self.back.replies.passing == 0 {
            self.out.fatal(&error);
        }
        Ended
    }
}
