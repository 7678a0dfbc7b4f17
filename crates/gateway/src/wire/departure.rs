//! Notices that a client has gone while its statement waits or works.
//!
//! A client that has closed its socket looks the same as one that has only finished sending and
//! awaits its answers, as `nc` does. And the close of one that had sent more than we have taken
//! never arrives. But a closed socket answers any data with a reset. So such a client is sent a
//! message that the protocol allows at any time, and that tells it nothing new.
//!
//! Invariant: the work is given up only when the connection has been reset, or was closed while this node stood
//! still. Its session is then dropped with it. To the cluster that is like the death of the node, for that one transaction.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout, timeout_at};
use tributary_host::workers::{HangUp, Presence};

use crate::session::Canceller;

/// A `ParameterStatus` that repeats one from the start of the session.
pub const PROBE: &[u8] = b"S\0\0\0\x19integer_datetimes\0on\0";
/// How long a reset may take to come back, and how long a statement that has begun runs unasked.
pub const GRACE: Duration = Duration::from_millis(250);
/// How often a client that is still there is asked again.
const PERIOD: Duration = Duration::from_secs(1);

/// Before a message that may write: fails if the client has closed its socket, since it may have done the same by
/// way of another node by now, and more. One that has only finished sending is held up, once.
pub async fn check_is_there(
    client: &mut (impl AsyncWrite + Unpin),
    canceller: &Canceller,
) -> io::Result<()> {
    let Some(hang_up) = canceller.hang_up.get() else { return Ok(()) };
    if hang_up.presence() < Presence::Finished || canceller.is_still_reading.swap(true, Relaxed) {
        return Ok(());
    }
    client.write_all(PROBE).await?;
    client.flush().await?;
    match Box::pin(timeout(GRACE, hang_up.passes(Presence::Finished))).await {
        Ok(()) => Err(io::ErrorKind::ConnectionReset.into()),
        Err(_) => Ok(()),
    }
}

/// Runs `work`, unless the client is found to have gone. What it has been sent must end with a whole
/// message.
///
/// A client that `is_copying` in is expected to be ahead of us, and is not asked for that reason. Some
/// drivers take any message for an error then, and each wait for its rows is short.
pub async fn attend<F: Future>(
    client: &mut (impl AsyncWrite + Unpin),
    canceller: &Canceller,
    is_copying: bool,
    work: Pin<&mut F>,
) -> io::Result<F::Output> {
    let Some(hang_up) = canceller.hang_up.get() else { return Ok(work.await) };
    let (started, mut unsent) = (Instant::now(), &[][..]);
    let departure = async {
        hang_up.passes(Presence::Quiet).await;
        let asking = async {
            let mut asking = pin!(ask(client, hang_up, is_copying, started, &mut unsent));
            poll_fn(|context| {
                canceller.note_asking();
                asking.as_mut().poll(context)
            })
            .await
        };
        Box::pin(asking).await
    };
    let output = tokio::select! {
        biased;
        Err(error) = departure => return Err(error),
        output = work => output,
    };
    if !unsent.is_empty() {
        client.write_all(unsent).await?;
    }
    Ok(output)
}

/// `unsent` is left as the rest of a probe that has been begun.
async fn ask(
    client: &mut (impl AsyncWrite + Unpin),
    hang_up: &HangUp,
    is_copying: bool,
    started: Instant,
    unsent: &mut &[u8],
) -> io::Result<std::convert::Infallible> {
    _ = timeout_at(started + GRACE, hang_up.passes(Presence::Finished)).await;
    loop {
        let presence = hang_up.presence();
        if presence == Presence::Gone {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        if presence == Presence::Finished || !is_copying && hang_up.is_backed_up() {
            let written = client.write(PROBE).await?;
            *unsent = &PROBE[written..];
            client.write_all_buf(unsent).await?;
            client.flush().await?;
        }
        _ = timeout(PERIOD, hang_up.passes(presence)).await;
    }
}
