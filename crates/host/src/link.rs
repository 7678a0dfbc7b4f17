//! One end of one connection: its packets, its bounded outgoing queue and its unanswered calls.
//!
//! Invariant: a response travels on the link that carried its request, and call ids mean nothing
//! elsewhere. A link never reconnects, so an answer meant for an earlier connection or boot cannot
//! be taken for a later one's.

use std::collections::BTreeMap;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::{Address, CallError, Histogram, Lane};

/// Past this many queued bytes, messages are dropped and calls refused.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// Bounds the memory for a peer that reads and never answers. It is far more than a node has
/// clients.
const MAX_PENDING_CALLS: usize = 1 << 17;
/// Above any message that is sent, so a greater length means that the stream is garbage.
const MAX_FRAME_BYTES: usize = 1 << 30;
/// Length (4), kind (1), tag (4) and call id (8).
const HEADER_BYTES: usize = 17;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Message,
    Request,
    Response,
    /// The request reached no handler.
    Refused,
    /// The handler did not answer.
    Abandoned,
    /// A request that [goes by way of a third node](crate::onward).
    Onward,
    /// [Who the sender is](crate::boots::Tidings). An empty one says nothing, and serves to wake
    /// the connection's writer.
    Tidings,
    /// Other packets, [compressed](crate::squeeze).
    Squeezed,
}

#[derive(Clone)]
pub(crate) struct Packet {
    pub kind: Kind,
    pub tag: u32,
    pub id: u64,
    pub body: Bytes,
}

impl Packet {
    /// Takes the first packet off `input`, if it is all there.
    pub fn take(input: &mut BytesMut) -> std::io::Result<Option<Packet>> {
        const KINDS: [Kind; 8] = [
            Kind::Message,
            Kind::Request,
            Kind::Response,
            Kind::Refused,
            Kind::Abandoned,
            Kind::Onward,
            Kind::Tidings,
            Kind::Squeezed,
        ];
        let Some(mut header) = input.get(..HEADER_BYTES) else { return Ok(None) };
        let length = header.get_u32_le() as usize;
        let kind = KINDS.get(usize::from(header.get_u8())).filter(|_| length <= MAX_FRAME_BYTES);
        let kind = *kind.ok_or_else(|| std::io::Error::other("malformed frame"))?;
        let (tag, id) = (header.get_u32_le(), header.get_u64_le());
        if input.len() < HEADER_BYTES + length {
            return Ok(None);
        }
        input.advance(HEADER_BYTES);
        Ok(Some(Packet { kind, tag, id, body: input.split_to(length).freeze() }))
    }
}

pub(crate) fn encode(body: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(body, out).expect("message types can be encoded");
}

pub(crate) type Answer = Result<Bytes, CallError>;

pub(crate) struct Link {
    pub peer: Address,
    pub lane: Lane,
    /// Whether this end opened it.
    pub is_dialled: bool,
    state: Mutex<State>,
    earlier_deadline: Notify,
}

struct Unanswered {
    caller: oneshot::Sender<Answer>,
    sent: Instant,
    deadline: Instant,
    /// Of the calls of its type, unless this one is only passed on.
    times: Option<Histogram>,
}

impl Unanswered {
    /// It is timed even if its caller has had an answer from elsewhere meanwhile.
    fn end(self, answer: Answer) {
        self.times.inspect(|times| times.observe(self.sent.elapsed()));
        _ = self.caller.send(answer);
    }
}

#[derive(Default)]
struct State {
    queue: Vec<u8>,
    writer: Option<Waker>,
    calls: BTreeMap<u64, Unanswered>,
    next_id: u64,
    /// No call expires before this. One timer serves all calls, and most never move it.
    next_deadline: Option<Instant>,
    /// Whether anything may have reached the peer.
    established: bool,
    /// The [boot](crate::boots) at the other end, once it has spoken.
    boot: Option<u64>,
    closed: bool,
    used: bool,
    /// See [`Link::progress`].
    progress: u64,
}

impl State {
    fn push(&mut self, kind: Kind, tag: u32, id: u64, body: impl FnOnce(&mut Vec<u8>)) -> bool {
        if self.closed || self.queue.len() > MAX_QUEUED_BYTES {
            return false;
        }
        let fits = frame(&mut self.queue, kind, tag, id, body);
        self.used |= fits;
        fits
    }
}

/// Appends a packet to `out`, unless it is too long.
pub(crate) fn frame(
    out: &mut Vec<u8>,
    kind: Kind,
    tag: u32,
    id: u64,
    body: impl FnOnce(&mut Vec<u8>),
) -> bool {
    let start = out.len();
    out.extend_from_slice(&[0, 0, 0, 0, kind as u8]);
    out.extend_from_slice(&tag.to_le_bytes());
    out.extend_from_slice(&id.to_le_bytes());
    body(out);
    let length = out.len() - start - HEADER_BYTES;
    if length > MAX_FRAME_BYTES {
        out.truncate(start);
        return false;
    }
    out[start..start + 4].copy_from_slice(&(length as u32).to_le_bytes());
    true
}

impl Link {
    pub fn dialled(peer: Address, lane: Lane) -> Link {
        Link { is_dialled: true, ..Link::accepted(peer, lane) }
    }

    pub fn accepted(peer: Address, lane: Lane) -> Link {
        let (state, earlier_deadline) = Default::default();
        Link { peer, lane, is_dialled: false, state, earlier_deadline }
    }

    /// Queues a packet, unless the link is closed or full.
    pub fn send(&self, kind: Kind, tag: u32, id: u64, body: &impl Serialize) -> bool {
        self.send_with(kind, tag, id, |queue| encode(body, queue))
    }

    /// Like [`Link::send`], with a `body` that appends itself.
    pub fn send_with(
        &self,
        kind: Kind,
        tag: u32,
        id: u64,
        body: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        let mut state = self.state.lock();
        let queued = state.push(kind, tag, id, body);
        let writer = state.writer.take();
        drop(state);
        writer.into_iter().for_each(Waker::wake);
        queued
    }

    pub fn call(
        &self,
        kind: Kind,
        tag: u32,
        body: impl FnOnce(&mut Vec<u8>),
        timeout: Duration,
        times: Option<Histogram>,
    ) -> Option<oneshot::Receiver<Answer>> {
        let ((caller, receiver), sent) = (oneshot::channel(), Instant::now());
        let deadline = sent + timeout.min(Duration::from_secs(u32::MAX.into()));
        let mut state = self.state.lock();
        let id = state.next_id;
        if state.calls.len() >= MAX_PENDING_CALLS || !state.push(kind, tag, id, body) {
            return None;
        }
        state.next_id += 1;
        state.calls.insert(id, Unanswered { caller, sent, deadline, times });
        if state.next_deadline.is_none_or(|next| deadline < next) {
            state.next_deadline = Some(deadline);
            self.earlier_deadline.notify_one();
        }
        let writer = state.writer.take();
        drop(state);
        writer.into_iter().for_each(Waker::wake);
        Some(receiver)
    }

    pub fn complete(&self, id: u64, answer: Answer) {
        let call = self.state.lock().calls.remove(&id);
        if let Some(call) = call {
            call.end(answer);
        }
    }

    /// Waits until there is something to send. Returns whether it had to.
    pub async fn queued(&self) -> bool {
        let mut has_waited = false;
        std::future::poll_fn(|context| {
            let mut state = self.state.lock();
            if state.queue.is_empty() {
                (state.writer, has_waited) = (Some(context.waker().clone()), true);
                return Poll::Pending;
            }
            Poll::Ready(has_waited)
        })
        .await
    }

    /// Exchanges the queue for an empty buffer.
    pub fn take_queue(&self, buffer: &mut Vec<u8>) {
        buffer.clear();
        std::mem::swap(&mut self.state.lock().queue, buffer);
    }

    /// Fails calls as their deadlines pass. Never returns.
    pub async fn expire_calls(&self) {
        loop {
            let deadline = self.state.lock().next_deadline;
            let Some(deadline) = deadline else {
                self.earlier_deadline.notified().await;
                continue;
            };
            if tokio::time::timeout_at(deadline, self.earlier_deadline.notified()).await.is_err() {
                let now = Instant::now();
                let mut state = self.state.lock();
                for (_, call) in state.calls.extract_if(.., |_, call| call.deadline <= now) {
                    call.end(Err(CallError::TimedOut));
                }
                state.next_deadline = state.calls.values().map(|call| call.deadline).min();
            }
        }
    }

    /// Must precede the first byte sent: from here on, a failed call may have been handled.
    pub fn establish(&self) {
        self.state.lock().established = true;
    }

    /// Says whether this is its first word.
    pub fn set_boot(&self, boot: u64) -> bool {
        self.state.lock().boot.replace(boot).is_none()
    }

    /// A peer that was dialled need never speak.
    pub fn may_lead_to(&self, boot: u64) -> bool {
        self.state.lock().boot.is_none_or(|it| it == boot)
    }

    /// Something has arrived, or a part of a long write has left, so the other end is using the link.
    pub fn note_use(&self) {
        let mut state = self.state.lock();
        (state.used, state.progress) = (true, state.progress + 1);
    }

    /// A number that changes with each [use](Link::note_use).
    pub fn progress(&self) -> u64 {
        self.state.lock().progress
    }

    /// Whether the link has had nothing to do since this was last asked.
    pub fn was_idle(&self) -> bool {
        let mut state = self.state.lock();
        !std::mem::take(&mut state.used) && state.calls.is_empty()
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().closed
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.closed = true;
        state.queue = Vec::new();
        let error = if state.established { CallError::Lost } else { CallError::NotDelivered };
        for Unanswered { caller, .. } in std::mem::take(&mut state.calls).into_values() {
            _ = caller.send(Err(error));
        }
    }
}
