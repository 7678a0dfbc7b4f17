//! Finding out that this node's link is far narrower than the others', so that it leads nothing meanwhile.
//!
//! A leader whose followers are slow to answer cannot tell from that whether another would do better:
//! the write may be large, or the whole network narrow. So it takes a *sounding*. It has a follower echo
//! more and more bytes until that takes long, and then has two followers time as many between themselves.
//!
//! A node that is found narrow goes on taking soundings, and gets nothing back until they differ less.
//!
//! Nothing here matters for safety.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tributary_host::{Address, Host, Responder};

use crate::shared::Node;

/// The echoes' sizes, in bytes. A link that is quick with the last is wide enough.
const SIZES: [usize; 5] = [2 << 10, 8 << 10, 32 << 10, 128 << 10, 512 << 10];
/// An echo that takes less is quick.
const LONG: Duration = Duration::from_millis(500);
/// One that takes longer may have been lost, and shows nothing.
const PATIENCE: Duration = Duration::from_secs(10);
/// How many times as long this node must take. Its echoes share the link with its work, and the others' need not.
const NARROWER: u32 = 16;
/// And to stay narrow, when it has no such work.
const STILL_NARROWER: u32 = 4;
/// Between soundings that find nothing, since they add to the load. It doubles while the trouble lasts.
const PAUSE: Duration = Duration::from_secs(5);
/// Between those of a narrow node, and the longest pause.
const PROBATION: Duration = Duration::from_secs(30);

/// Two other voters of a group that this node leads.
pub type Followers = [Address; 2];

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

/// Asks how long an echo of so many bytes from that node takes.
#[derive(Serialize, Deserialize)]
struct TimeEcho(Address, usize);

tributary_host::requests! {
    Echo("replica.echo", Soundings) -> Bytes;
    TimeEcho("replica.time_echo", Soundings) -> Option<Duration>;
}

/// `kept_waiting` asks for a sounding.
pub fn start(node: Arc<Node>, mut kept_waiting: mpsc::Receiver<Followers>) {
    let host = node.host.clone();
    node.host.on_request(|_, Echo(bytes), responder: Responder<_>| responder.reply(bytes));
    node.host.on_request(move |_, TimeEcho(peer, size), responder: Responder<_>| {
        let own = host.clone();
        host.spawn(async move { responder.reply(time_echo(&own, &peer, size).await) });
    });
    node.host.clone().spawn(async move {
        let mut pause = PAUSE;
        while let Some(followers) = kept_waiting.recv().await {
            sound(&node, &followers).await;
            _ = kept_waiting.try_recv();
            sleep(pause).await;
            let is_still_slow = kept_waiting.try_recv().is_ok();
            pause = if is_still_slow { PROBATION.min(2 * pause) } else { PAUSE };
        }
    });
}

/// Returns once the node is not narrow. It takes two soundings to change that, since one may meet a pause.
async fn sound(node: &Node, followers: &Followers) {
    let host = &node.host;
    let Some(sizes) = too_much(host, followers, &SIZES, NARROWER).await else { return };
    if too_much(host, followers, sizes, NARROWER).await.is_none() {
        return;
    }
    tracing::warn!(
        "this node's link is far narrower than others', and it hands over what it leads"
    );
    node.narrow.store(true, Relaxed);
    let is_still_narrow =
        || async { too_much(host, followers, &SIZES, STILL_NARROWER).await.is_some() };
    sleep(PROBATION).await;
    while is_still_narrow().await || is_still_narrow().await {
        sleep(PROBATION).await;
    }
    node.narrow.store(false, Relaxed);
}

/// The `sizes` from the first that takes this node long, if the followers are so many `times` as quick.
async fn too_much<'a>(
    host: &Host,
    [a, b]: &Followers,
    mut sizes: &'a [usize],
    times: u32,
) -> Option<&'a [usize]> {
    let (quicker, mut own) = tokio::select! {
        biased;
        Some(time) = time_bytes(host, a, sizes[0]) => (a, time),
        Some(time) = time_bytes(host, b, sizes[0]) => (b, time),
        else => return None,
    };
    // The other may be the narrow one, and is not to be flooded.
    while own < LONG {
        sizes = &sizes[1..];
        own = time_bytes(host, quicker, *sizes.first()?).await?;
    }
    // They keep that up for more bytes, since a narrow link that is idle may let a burst through.
    for &size in sizes.iter().take(3) {
        let theirs = host.call(a, TimeEcho(b.clone(), size), PATIENCE).await.ok()??;
        tracing::debug!(size, ?theirs, own_size = sizes[0], ?own, "sounded the link");
        if theirs.saturating_mul(times) >= own * (size / sizes[0]) as u32 {
            return None;
        }
    }
    Some(sizes)
}

/// What an echo takes for its size alone. A long way is no narrow one, and its time varies, so it is taken off twice.
async fn time_bytes(host: &Host, peer: &Address, size: usize) -> Option<Duration> {
    let empty = time_echo(host, peer, 0).await?;
    Some(time_echo(host, peer, size).await?.saturating_sub(2 * empty))
}

async fn time_echo(host: &Host, peer: &Address, size: usize) -> Option<Duration> {
    let (started, bytes) = (Instant::now(), vec![0; size.min(SIZES[SIZES.len() - 1])]);
    host.call(peer, Echo(bytes.into()), PATIENCE).await.ok().map(|_| started.elapsed())
}
