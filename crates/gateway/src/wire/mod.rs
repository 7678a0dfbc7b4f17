//! The PostgreSQL protocol, version 3.0, over any byte stream.
//!
//! This file moves bytes, and `protocol` decides what they mean. Replies collect in one buffer,
//! which is written when the input runs dry, so a cache hit costs one read and one write.
//!
//! Invariant: nothing more is read from a client until it has taken what it was sent.

mod ahead;
mod connections;
pub(crate) mod departure;
mod hit;
mod login;
mod portal;
mod protocol;
mod rows;
mod spare;
mod startup;

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout};
use tributary_host::workers::{HangUp, Socket, footprint};
use tributary_value::heap::Claim;
use tributary_value::share;
use tributary_value::{SqlError, SqlState};

use crate::codec::{HEADER_BYTES, LARGE_MESSAGE_BYTES, Room, message_size};
use crate::session::Canceller;
use crate::{Gateway, Shared};
pub use connections::Connections;
pub use departure::attend;
use hit::Waiting;
pub use login::encrypt;
use protocol::Protocol;
use spare::Use;
pub use startup::{CANCEL_REQUEST, refuse, say_farewell, startup_packet};

/// Enough for a usual batch of messages, and little for an idle connection to hold.
const READ_BYTES: usize = 8 << 10;
/// Replies are written once this much has collected.
const SEND_BYTES: usize = 128 << 10;
/// A pipeline lets other connections go first after this many statements. Behind thousands of whole
/// pipelines, a read would take longer than a write has to show in.
const STATEMENTS_PER_TURN: usize = 16;
/// A larger message is read into a buffer of its own.
const BUFFER_BYTES: usize = 64 << 10;
/// For each piece of a large result. A client that takes none for this long is holding room that
/// others need.
const LARGE_RESULT_PATIENCE: Duration = Duration::from_secs(60);
/// How long a client has for a result that found no room, and how much longer for each mebibyte.
const OVERDRAWN_PATIENCE: Duration = Duration::from_secs(1);
/// That is 40 MiB a second, which any client that is reading at all keeps up on a local network.
const OVERDRAWN_MEBIBYTE: Duration = Duration::from_millis(25);
/// A connection is not moved in its first seconds, nor after it has only prepared a statement. A pool takes an error
/// there for a failure to connect, which few retry.
const SETTING_UP: Duration = Duration::from_secs(5);
/// Between a last reply and the error that ends its connection, unless a request comes. If both are read together,
/// libpq takes the error for a notice, and fails the next statement without its code.
const PARTING_PAUSE: Duration = Duration::from_millis(20);
/// Long enough for a reply to arrive although a packet of it is lost.
const PARTING_PATIENCE: Duration = Duration::from_secs(1);

/// Why a connection ends.
enum Closed {
    ByClient,
    /// By the node, between two requests. The client is told, and whatever it sends meanwhile is ignored.
    SeenOff(SqlError),
    /// The client is told.
    Fatal(SqlError),
}

impl From<io::Error> for Closed {
    fn from(_: io::Error) -> Closed {
        Closed::ByClient
    }
}

impl From<SqlError> for Closed {
    fn from(error: SqlError) -> Closed {
        Closed::Fatal(error)
    }
}

impl Gateway {
    /// Serves one client until it leaves. An open transaction is then rolled back.
    pub async fn serve(&self, stream: impl AsyncRead + AsyncWrite + Unpin + Send + Sync) {
        self.serve_stream(stream, None).await;
    }

    /// The same, and a statement that waits or takes long stops if its client disconnects.
    pub async fn serve_socket(&self, socket: Socket) {
        let hang_up = socket.hang_up();
        self.serve_stream(socket, Some(hang_up)).await;
    }

    /// The future is boxed because its type is too deep for other crates to prove that it is `Send`.
    fn serve_stream<'a>(
        &'a self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + Sync + 'a,
        hang_up: Option<HangUp>,
    ) -> Pin<Box<dyn Future<Output = ()> + Send + 'a>> {
        let serving = Box::pin(async move {
            share::of_connection(pin!(self.secure_and_serve(stream, hang_up))).await
        });
        footprint::always_touches(&*serving);
        serving
    }

    async fn secure_and_serve(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        hang_up: Option<HangUp>,
    ) {
        if let Some(upstream) = self.0.cluster.catalog().upstream.clone() {
            return Box::pin(crate::relay::serve(self, upstream, stream, hang_up)).await;
        }
        let Some(secrets) = &self.0.secrets else {
            return self.serve_session(stream, hang_up).await;
        };
        let encrypted = async {
            let cancel = |key: Vec<u8>| async move { crate::cancel::anywhere(&self.0, &key).await };
            if let Some(stream) = login::encrypt(stream, secrets, cancel).await {
                self.serve_session(stream, hang_up).await;
            }
        };
        let encrypted = Box::pin(encrypted);
        footprint::always_touches(&*encrypted);
        encrypted.await;
    }

    async fn serve_session(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        hang_up: Option<HangUp>,
    ) {
        let mut protocol = Protocol::new(self.session());
        _ = hang_up.map(|hang_up| protocol.session.canceller().hang_up.set(hang_up));
        let mut listing = None;
        let served = async {
            listing =
                Some(Box::pin(startup::accept(&self.0, &mut stream, &mut protocol.session)).await?);
            let canceller = protocol.session.canceller().clone();
            footprint::always_touches(&*canceller);
            canceller
                .while_it_has_its_locks(pin!(converse(&self.0, &mut stream, &mut protocol)))
                .await?
        };
        let closed = served.await;
        let is_seen_off = matches!(closed, Err(Closed::SeenOff(_)));
        if is_seen_off {
            _ = Box::pin(timeout(PARTING_PAUSE, stream.read_u8())).await;
        }
        if let Err(Closed::Fatal(error) | Closed::SeenOff(error)) = closed
            && !protocol.is_sending
        {
            tracing::debug!(%error, "closing a client's connection");
            Box::pin(startup::say_farewell(&mut stream, protocol.sendable(), &error)).await;
        }
        // Thousands may leave at once, and freeing each takes as long as several hits.
        drop(listing);
        Box::pin(self.0.connections.make_way()).await;
        if is_seen_off {
            drop(protocol);
            // To close the socket on an unread request would reset the connection, which could take the last reply with it.
            let mut ignored = tokio::io::sink();
            _ = Box::pin(timeout(PARTING_PATIENCE, tokio::io::copy(&mut stream, &mut ignored)))
                .await;
        }
    }

    /// Lets each connection finish the statements that it has received, and then ends it with `57P01`. The
    /// caller bounds the wait.
    pub async fn shut_down(&self) {
        self.0.connections.close_all().await;
    }
}

async fn converse(
    shared: &Shared,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    protocol: &mut Protocol,
) -> Result<(), Closed> {
    let mut input = BytesMut::new();
    let (mut is_new, mut is_loading, mut statements) = (true, false, 0);
    let (canceller, began) = (protocol.session.canceller().clone(), Instant::now());
    loop {
        while protocol.is_copying_out() {
            let revoked = protocol.session.revoked();
            Box::pin(unless(revoked, protocol.copy_out(stream))).await?;
        }
        let size = message_size(&input)?;
        let is_ready = |size: &usize| {
            input.get(*size..).is_some_and(|later| {
                input.len() > BUFFER_BYTES
                    || !protocol.awaits_next(input[0], &input[HEADER_BYTES..*size], later)
            })
        };
        let Some(size) = size.filter(is_ready) else {
            let has_run_one = input.is_empty() && std::mem::take(&mut statements) > 0;
            if has_run_one
                && shared.balance.has_tickets()
                && began.elapsed() >= SETTING_UP
                && protocol.is_free_to_move()
                && let Some(error) = shared.balance.take_ticket()
            {
                Box::pin(send(stream, protocol)).await?;
                return Err(Closed::SeenOff(error));
            }
            let is_plain = input.is_empty() && protocol.waits_only_for_its_client();
            if is_plain && poll_fn(|it| Poll::Ready(send_at_once(it, stream, protocol))).await? {
                protocol.session.caller.forget_assurance();
                spare::give(Use::Output, &mut protocol.session.out.0);
                poll_fn(|context| match shared.connections.is_closing() {
                    true => Poll::Ready(Err(stopping())),
                    false => poll_receive(context, stream, &mut input),
                })
                .await?;
                spare::take(Use::Output, &mut protocol.session.out.0);
            } else {
                Box::pin(exchange(shared, stream, protocol, &mut input, size)).await?;
            }
            if !input.is_empty() && input.len() == input.capacity() {
                // More is waiting, and a client that always has more must not keep the thread.
                tokio::task::yield_now().await;
            }
            continue;
        };
        canceller.check_has_its_locks()?;
        let (tag, body) = (input[0], &input[HEADER_BYTES..size]);
        is_new &= tag != protocol::BIND;
        let is_statement = matches!(tag, protocol::QUERY | protocol::EXECUTE);
        if statements >= STATEMENTS_PER_TURN && (is_statement || tag == protocol::BIND) {
            statements = 0;
            tokio::task::yield_now().await;
        }
        if is_new && tag == protocol::PARSE {
            // A driver may send all of its statements at once, and they take as long as dozens of hits.
            Box::pin(shared.connections.make_way()).await;
        }
        let taken = protocol.answer_hit(&input, size);
        statements += usize::from(is_statement || taken.is_some());
        // Each box is memory that the core has just used for another, where the connection's own would be cold.
        if let Some((length, waiting)) = taken {
            input.advance(length);
            if let Some(waiting) = waiting {
                spare::give(Use::Input, &mut input);
                Box::pin(finish(stream, protocol, &canceller, waiting)).await?;
            }
        } else {
            if !protocol.handle_at_once(tag, body) {
                Box::pin(handle(stream, protocol, &canceller, &input, size)).await?;
            }
            input.advance(size);
        }
        if protocol.is_copying_in() != is_loading {
            is_loading = !is_loading;
            canceller.hang_up.get().inspect(|it| it.set_loading(is_loading));
        }
        if protocol.sendable().len() >= SEND_BYTES {
            Box::pin(send(stream, protocol)).await?;
            tokio::task::yield_now().await;
        }
    }
}

/// Sends what has collected, and waits for more `input` or whatever else comes first. That has the start of a message
/// of `size` bytes, if this is known.
async fn exchange(
    shared: &Shared,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    protocol: &mut Protocol,
    input: &mut BytesMut,
    size: Option<usize>,
) -> Result<(), Closed> {
    if protocol.is_listening() && protocol.session.has_news() {
        protocol.session.tell_news()?;
    }
    send(stream, protocol).await?;
    protocol.session.caller.forget_assurance();
    if let Some(size) = size.filter(|size| *size > BUFFER_BYTES) {
        Box::pin(receive_large(shared, stream, protocol, input, size)).await?;
        input.clear();
        return Ok(());
    }
    spare::give(Use::Output, &mut protocol.session.out.0);
    tokio::select! {
        biased;
        () = shared.connections.closing(), if !protocol.is_copying_in() => return Err(stopping()),
        received = poll_fn(|context| poll_receive(context, stream, input)) => received?,
        () = protocol.session.watching.due(), if protocol.is_listening() => {}
        error = protocol.session.idled_out(), if protocol.is_idle() => return Err(error.into()),
        error = protocol.session.revoked() => give_up_locks(protocol, error)?,
    }
    spare::take(Use::Output, &mut protocol.session.out.0);
    Ok(())
}

#[cold]
fn stopping() -> Closed {
    let message = "terminating connection because this node is stopping";
    let hint = "Connect again. Nothing that was sent since the last reply has taken effect, nor has an open transaction.";
    Closed::SeenOff(SqlError::new(SqlState::ADMIN_SHUTDOWN, message).with_hint(hint))
}

/// Sends as much as the client takes without a wait, and returns whether that was all. [`send`] sends the rest.
#[inline]
fn send_at_once(
    context: &mut Context,
    stream: &mut (impl AsyncWrite + Unpin),
    protocol: &mut Protocol,
) -> io::Result<bool> {
    let (mut stream, out) = (Pin::new(stream), &mut protocol.session.out.0);
    if out.is_empty() {
        return Ok(true);
    }
    protocol.is_sending = true;
    let Poll::Ready(sent) = stream.as_mut().poll_write(context, out)? else { return Ok(false) };
    if sent < out.len() || stream.poll_flush(context)?.is_pending() {
        out.advance(sent);
        return Ok(false);
    }
    protocol.mark_sent();
    Ok(true)
}

/// Ends the reply to a cached read that has to wait.
async fn finish(
    stream: &mut (impl AsyncWrite + Unpin),
    protocol: &mut Protocol,
    canceller: &Canceller,
    mut waiting: Box<Waiting>,
) -> Result<(), Closed> {
    // Finished statements of a pipeline should not wait for this one.
    if protocol.has_finished_reply() {
        let own = protocol.session.out.0.split_off(waiting.earlier);
        Box::pin(send(stream, protocol)).await?;
        protocol.session.out.0.extend_from_slice(&own);
        waiting.begun.start -= std::mem::take(&mut waiting.earlier);
    }
    let finished = pin!(protocol.finish(&waiting));
    attend(stream, canceller, false, finished).await?
}

/// Deals with the message of `size` bytes that `input` starts with, whatever it takes.
async fn handle(
    stream: &mut (impl AsyncWrite + Unpin),
    protocol: &mut Protocol,
    canceller: &Canceller,
    input: &[u8],
    size: usize,
) -> Result<(), Closed> {
    // Finished statements of a pipeline should not wait for this one.
    if protocol.has_finished_reply() {
        send(stream, protocol).await?;
    }
    let (tag, body) = (input[0], &input[HEADER_BYTES..size]);
    if protocol::may_write(tag) {
        departure::check_is_there(stream, canceller).await?;
    }
    let handled = pin!(protocol.handle(tag, body, &input[size..]));
    attend(stream, canceller, tag == protocol::COPY_DATA, handled).await?
}

/// For a session that has been [revoked](crate::Session::revoked). Its next message ends it, which lets a driver
/// report why. But the holder of an advisory lock has to be told before another gets that.
fn give_up_locks(protocol: &mut Protocol, why: SqlError) -> Result<(), Closed> {
    if protocol.session.canceller().advisory.get().is_some() {
        return Err(why.into());
    }
    protocol.session.blocks.open = None;
    Ok(())
}

#[inline]
fn poll_receive(
    context: &mut Context,
    stream: &mut (impl AsyncRead + Unpin),
    input: &mut BytesMut,
) -> Poll<Result<(), Closed>> {
    spare::take(Use::Input, input);
    // Asking for all of it goes back to its start, which is the likeliest to be in the CPU's cache.
    input.reserve(if input.is_empty() { READ_BYTES } else { READ_BYTES / 2 });
    let read = pin!(stream.read_buf(input)).poll(context);
    spare::give(Use::Input, input);
    Poll::Ready(if ready!(read)? == 0 { Err(Closed::ByClient) } else { Ok(()) })
}

/// Reads and handles a message of `size` bytes, of which `start` has arrived, in a buffer of its own.
async fn receive_large(
    shared: &Shared,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    protocol: &mut Protocol,
    start: &[u8],
    size: usize,
) -> Result<(), Closed> {
    let mut message = start.to_vec();
    let mut room = Room::new(shared.connections.large_messages.clone());
    let mut first_piece = Claim::default();
    let too_many =
        || SqlError::new(SqlState::OUT_OF_MEMORY, "too many large messages are arriving at once");
    while message.len() < size {
        // Room is claimed as bytes arrive, so announcing a huge message takes none from others.
        let is_large = message.len() >= LARGE_MESSAGE_BYTES;
        if is_large {
            room.grow(1).map_err(|_| too_many())?;
        } else {
            first_piece.resize(message.len()).map_err(|_| too_many())?;
        }
        let piece = if is_large { LARGE_MESSAGE_BYTES } else { BUFFER_BYTES };
        let wanted = piece.min(size - message.len());
        let mut piece = (&mut *stream).take(wanted as u64);
        let received = tokio::select! {
            biased;
            received = piece.read_to_end(&mut message) => received?,
            error = protocol.session.idled_out(), if protocol.is_idle() => return Err(error.into()),
            error = protocol.session.revoked() => return Err(error.into()),
        };
        if received < wanted {
            return Err(Closed::ByClient);
        }
    }
    let canceller = protocol.session.canceller().clone();
    if protocol::may_write(message[0]) {
        departure::check_is_there(stream, &canceller).await?;
    }
    let mut handled = Box::pin(protocol.handle(message[0], &message[HEADER_BYTES..], &[]));
    attend(stream, &canceller, message[0] == protocol::COPY_DATA, handled.as_mut()).await?
}

/// A client that does not read must not keep the locks of a role that has been `revoked`.
async fn unless<E: Into<Closed>>(
    revoked: impl Future<Output = SqlError>,
    sending: impl Future<Output = Result<(), E>>,
) -> Result<(), Closed> {
    tokio::select! {
        biased;
        sent = sending => sent.map_err(E::into),
        error = revoked => Err(error.into()),
    }
}

async fn send(
    stream: &mut (impl AsyncWrite + Unpin),
    protocol: &mut Protocol,
) -> Result<(), Closed> {
    unless(protocol.session.revoked(), write_out(stream, protocol)).await
}

async fn write_out(
    stream: &mut (impl AsyncWrite + Unpin),
    protocol: &mut Protocol,
) -> io::Result<()> {
    if protocol.is_sending || !protocol.sendable().is_empty() {
        protocol.is_sending = true;
        let bytes = protocol.sendable();
        let mut claim = Claim::default();
        if bytes.len() < LARGE_MESSAGE_BYTES && claim.resize(bytes.len()).is_ok() {
            stream.write_all(bytes).await?;
        } else {
            Box::pin(send_large(stream, protocol)).await?;
        }
        stream.flush().await?;
        protocol.mark_sent();
        spare::shrink(&mut protocol.session.out.0);
    }
    Ok(())
}

/// A client that sits on room which others need loses its connection.
async fn send_large(
    stream: &mut (impl AsyncWrite + Unpin),
    protocol: &mut Protocol,
) -> io::Result<()> {
    let has_room = protocol.session.unsent.cover_or_overdraw(protocol.sendable().len());
    let bytes = protocol.sendable();
    // A smaller one is here because the node had no room for it.
    if !has_room || bytes.len() < LARGE_MESSAGE_BYTES {
        let patience = OVERDRAWN_PATIENCE + OVERDRAWN_MEBIBYTE * (bytes.len() >> 20) as u32;
        return timeout(patience, stream.write_all(bytes)).await?;
    }
    for piece in bytes.chunks(BUFFER_BYTES) {
        timeout(LARGE_RESULT_PATIENCE, stream.write_all(piece)).await??;
    }
    Ok(())
}
