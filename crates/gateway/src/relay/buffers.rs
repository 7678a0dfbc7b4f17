//! Moving bytes between a relay's sockets and its buffers.
//!
//! Invariant: no more of a message is taken than [`HELD_BYTES`]. The rest is passed on as it arrives.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::AsyncReadExt;

use super::{Client, Ended, HELD_BYTES};

/// Enough for a usual batch of messages, and little for an idle connection to hold.
const READ_BYTES: usize = 8 << 10;

/// Bytes that have been read and not yet dealt with.
#[derive(Default)]
pub struct Inbound {
    pub buffer: BytesMut,
    /// How many more belong to a large message whose start has been passed on.
    pub passing: usize,
    /// Whether its start was dropped instead.
    pub is_dropping: bool,
}

impl Inbound {
    /// Returns whether a message starts next.
    pub fn pass_on(&mut self, out: &mut BytesMut) -> bool {
        let length = self.passing.min(self.buffer.len());
        if !self.is_dropping {
            out.extend_from_slice(&self.buffer[..length]);
        }
        self.buffer.advance(length);
        self.passing -= length;
        self.passing == 0
    }

    /// The next message, or as much of a large one as is ever held.
    pub fn peek(&self) -> Result<Option<&[u8]>, Ended> {
        Ok(size_of_message(&self.buffer)?.and_then(|size| self.buffer.get(..size.min(HELD_BYTES))))
    }

    pub fn take(&mut self) -> Result<Option<Bytes>, Ended> {
        let Some(held) = self.peek()?.map(<[u8]>::len) else { return Ok(None) };
        (self.passing, self.is_dropping) =
            (size_of_message(&self.buffer)?.unwrap_or(held) - held, false);
        Ok(Some(self.buffer.split_to(held).freeze()))
    }

    /// For a `batch` that was split off, and of which only so much was `used`.
    pub fn put_back(&mut self, mut batch: BytesMut, used: usize) {
        if used < batch.len() {
            batch.advance(used);
            batch.unsplit(std::mem::take(&mut self.buffer));
            self.buffer = batch;
        }
    }

    pub fn poll_fill(
        &mut self,
        stream: &mut impl Client,
        context: &mut Context,
    ) -> Poll<Result<(), Ended>> {
        self.buffer.reserve(READ_BYTES);
        let read = ready!(pin!(stream.read_buf(&mut self.buffer)).poll(context));
        Poll::Ready(read.ok().filter(|length| *length > 0).map(drop).ok_or(Ended))
    }
}

pub fn size_of_message(bytes: &[u8]) -> Result<Option<usize>, Ended> {
    let Some([_, length @ ..]) = bytes.first_chunk::<5>() else { return Ok(None) };
    let length = i32::from_be_bytes(*length);
    if length < 4 { Err(Ended) } else { Ok(Some(1 + length as usize)) }
}

/// Sends as much as the stream will take.
pub fn poll_drain(
    stream: &mut impl Client,
    (buffer, is_unflushed): (&mut BytesMut, &mut bool),
    context: &mut Context,
) -> Poll<io::Result<()>> {
    while !buffer.is_empty() {
        match ready!(Pin::new(&mut *stream).poll_write(context, buffer))? {
            0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
            length if length == buffer.len() => buffer.clear(),
            length => buffer.advance(length),
        }
        *is_unflushed = true;
    }
    if *is_unflushed {
        ready!(Pin::new(stream).poll_flush(context))?;
        *is_unflushed = false;
    }
    Poll::Ready(Ok(()))
}
