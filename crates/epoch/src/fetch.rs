//! Getting frames that the tree did not bring, or a state to resume from when they are gone.
//!
//! Frames and states are committed facts, so any peer's copy will do, however stale the peer. The
//! node checks that they are of its own [history](crate::history).
//!
//! A frame's [rosters](crate::Roster) may be more than a link carries in the time that a fetch has. They
//! only spare a question to a shard, so whoever has failed to get them does without.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use tributary_host::{Address, Host, Lane, Message, Request};

use crate::node::Node;
use crate::relay::HEARTBEAT;
use crate::state::State;
use crate::timeline::Frames;
use crate::{Epoch, FetchError, Frame, LEASE};

/// Old frames are sent in pages of about this size, so that no one reply holds a link for long.
pub(crate) const PAGE_WEIGHT: usize = 1 << 20;
/// Longer than a voter takes to read a page from its disk. A peer that is slower is passed over.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(1);
/// After this long the next peer is asked too, or one broken link would outlast every caller.
const HEDGE: Duration = Duration::from_millis(100);
/// A node that has joined must be in attendance soon after this.
const DONOR_PATIENCE: Duration = Duration::from_millis(500);
/// Beyond this many epochs, starting again is cheaper than taking the views through them all.
const MAX_REPLAY: u64 = 1 << 13;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FetchFrames {
    pub after: Epoch,
    pub wants_rosters: bool,
}

impl FetchFrames {
    /// What to send of the frames that were found.
    pub fn answer(self, mut page: Frames) -> Frames {
        let is_listing = |frame: &Frame| frame.digest.listed_weight() > 0;
        for frame in page.iter_mut().filter(|it| !self.wants_rosters && is_listing(it)) {
            Arc::make_mut(frame).digest = frame.digest.without_rosters();
        }
        page
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FetchState {
    pub at_least: Epoch,
}

impl Message for FetchFrames {
    const NAME: &str = "epoch.fetch_frames";
    const LANE: Lane = Lane::Data;
}

impl Request for FetchFrames {
    type Response = Option<Frames>;
}

/// A thousand nodes may join at once. On this lane each uses the connection that it joined by, and
/// its answer leaves before the next is encoded.
impl Message for FetchState {
    const NAME: &str = "epoch.fetch_state";
    const LANE: Lane = Lane::Control;
}

impl Request for FetchState {
    type Response = Option<State>;
}

/// For a node that has just joined.
pub(crate) async fn first_state(
    host: &Host,
    donor: Option<&Address>,
    peers: &[Address],
    at_least: Epoch,
) -> Option<State> {
    match async { donated_state(host, donor?, at_least).await }.await {
        Some(state) => Some(state),
        None => state(host, peers, at_least).await,
    }
}

async fn state(host: &Host, peers: &[Address], at_least: Epoch) -> Option<State> {
    for peer in peers {
        if let Ok(Some(state)) = host.call(peer, FetchState { at_least }, 3 * TIMEOUT).await {
            return Some(state);
        }
    }
    None
}

/// Asks one node, which may itself be joining, for a little while.
async fn donated_state(host: &Host, donor: &Address, at_least: Epoch) -> Option<State> {
    let ask = async {
        loop {
            match host.call(donor, FetchState { at_least }, DONOR_PATIENCE).await.ok()? {
                Some(state) => return Some(state),
                None => tokio::time::sleep(HEARTBEAT / 5).await,
            }
        }
    };
    timeout(DONOR_PATIENCE, ask).await.ok()?
}

/// The first frames that are asked for. `Gone` if some peer answered, and none had them.
pub(crate) async fn frames(
    node: &Node,
    peers: &[Address],
    request: FetchFrames,
) -> Result<Frames, FetchError> {
    // Pages are large, and the next peers are the sequencer's voters, whom everyone is waiting for.
    // If the network is what makes one late, asking for more copies would make it later.
    let leeway = node.leeway() + 4 * (node.lease.length() - LEASE);
    let (host, mut error) = (&node.host, FetchError::Unreachable);
    let (mut peers, mut calls) = (peers.iter(), FuturesUnordered::new());
    loop {
        calls.extend(peers.next().map(|peer| host.call(peer, request, TIMEOUT + 2 * leeway)));
        match timeout(HEDGE + leeway, calls.next()).await {
            Ok(Some(Ok(Some(page)))) => return Ok(page),
            Ok(Some(Ok(None))) => error = FetchError::Gone,
            Ok(Some(Err(_))) | Err(_) => {}
            Ok(None) => return Err(error),
        }
    }
}

pub(crate) async fn fill_gaps(node: Arc<Node>) {
    let mut failed_after = None;
    loop {
        let Some(gap) = node.gap() else {
            node.gap_found.notified().await;
            continue;
        };
        let (after, mut peers) = (node.newest.get(), node.archives());
        peers.retain(|voter| *voter != gap.peer);
        peers.insert(0, gap.peer);
        let request = FetchFrames { after, wants_rosters: failed_after != Some(after) };
        let fetched = match gap.through.0.saturating_sub(after.0) {
            0 => continue,
            1..=MAX_REPLAY => frames(&node, &peers, request).await,
            _ => Err(FetchError::Gone),
        };
        match fetched {
            Ok(page) => node.fill(page),
            // Those who have the frames may only have been slow to send their rosters.
            Err(FetchError::Gone) if request.wants_rosters => failed_after = Some(after),
            Err(FetchError::Gone) if node.newest.get() == after => {
                match state(&node.host, &peers, gap.through).await {
                    Some(state) => node.resume(state),
                    None => tokio::time::sleep(HEARTBEAT).await,
                }
            }
            Err(FetchError::Gone) => {}
            Err(FetchError::Unreachable) => {
                failed_after = Some(after);
                tokio::time::sleep(HEARTBEAT).await;
            }
        }
    }
}
