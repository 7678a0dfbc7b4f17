//! Finding out that this node's link is far narrower than the others', so that it leads nothing meanwhile.
//!
//! A leader whose followers are slow to answer cannot tell from that whether another would do better:
//! the write may be large, or the whole network narrow. So it takes a *sounding*. It has a peer echo
//! more and more bytes until that takes long, and then has that peer time as many with others. Every node does
//! the same while epochs are slow to settle.
//!
//! A node that is found narrow goes on taking soundings, and gets nothing back until they differ less.
//!
//! Nothing here matters for safety.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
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
/// Two of them are wide and running, even beside one that is narrow and one that is down.
const MOST_PEERS: usize = 4;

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
pub fn start(node: Arc<Node>, mut kept_waiting: mpsc::Receiver<Vec<Address>>) {
    let host = node.host.clone();
    node.host.on_request(|_, Echo(bytes), responder: Responder<_>| responder.reply(bytes));
    node.host.on_request(move |_, TimeEcho(peer, size), responder: Responder<_>| {
        let own = host.clone();
        host.spawn(async move { responder.reply(time_echo(&own, &peer, size).await) });
    });
    node.host.clone().spawn(async move {
        let mut pause = PAUSE;
        while let Some(peers) = kept_waiting.recv().await {
            sound(&node, &widen(&node, peers)).await;
            _ = kept_waiting.try_recv();
            sleep(pause).await;
            let is_still_slow = kept_waiting.try_recv().is_ok();
            pause = if is_still_slow { PROBATION.min(2 * pause) } else { PAUSE };
        }
    });
}

/// Returns once the node is not narrow. It takes two soundings to change that, since one may meet a pause.
async fn sound(node: &Node, peers: &[Address]) {
    let host = &node.host;
    let Some(sizes) = too_much(host, peers, &SIZES, NARROWER).await else { return };
    if too_much(host, peers, sizes, NARROWER).await.is_none() {
        return;
    }
    tracing::warn!(
        "this node's link is far narrower than others', and it hands over what it leads"
    );
    node.narrow.store(true, Relaxed);
    let is_still_narrow =
        || async { too_much(host, peers, &SIZES, STILL_NARROWER).await.is_some() };
    sleep(PROBATION).await;
    while is_still_narrow().await || is_still_narrow().await {
        sleep(PROBATION).await;
    }
    node.narrow.store(false, Relaxed);
}

/// Those that were named, and then other voters of this node's groups.
fn widen(node: &Node, mut peers: Vec<Address>) -> Vec<Address> {
    for group in node.groups.lock().values() {
        for voter in &group.status.borrow().voters {
            if voter != node.host.address() && !peers.contains(voter) {
                peers.push(voter.clone());
            }
        }
    }
    peers.truncate(MOST_PEERS);
    peers
}

/// The `sizes` from the first that takes this node long, if two of the peers are so many `times` as quick.
async fn too_much<'a>(
    host: &Host,
    peers: &[Address],
    sizes: &'a [usize],
    times: u32,
) -> Option<&'a [usize]> {
    let time = |peer| async move { Some((peer, time_bytes(host, peer, sizes[0]).await?)) };
    let timed = FuturesUnordered::from_iter(peers.iter().map(time)).filter_map(std::future::ready);
    // The slowest may be narrow, and are not to be flooded. But to a narrow node all look alike.
    let quickest: Vec<_> = timed.take(if peers.len() > 2 { 2 } else { 1 }).collect().await;
    for (peer, mut own) in quickest {
        let mut sizes = sizes;
        while own < LONG {
            sizes = &sizes[1..];
            own = time_bytes(host, peer, *sizes.first()?).await?;
        }
        // The pair includes the peer that was slow to echo, or the fault might be that one's.
        let mut trials = FuturesUnordered::new();
        for other in peers.iter().filter(|other| *other != peer) {
            trials.push(are_quicker(host, [peer, other], sizes, own / times));
        }
        while let Some(is_quicker) = trials.next().await {
            if is_quicker {
                return Some(sizes);
            }
        }
    }
    None
}

/// Whether the two echo the first of `sizes` within `limit`. They have to keep that up for more bytes, since a
/// narrow link that is idle may let a burst through.
async fn are_quicker(host: &Host, [a, b]: [&Address; 2], sizes: &[usize], limit: Duration) -> bool {
    for &size in sizes.iter().take(3) {
        let theirs = host.call(a, TimeEcho(b.clone(), size), PATIENCE).await.ok().flatten();
        tracing::debug!(size, ?theirs, own_size = sizes[0], ?limit, "sounded the link");
        if theirs.is_none_or(|theirs| theirs >= limit * (size / sizes[0]) as u32) {
            return false;
        }
    }
    true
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
