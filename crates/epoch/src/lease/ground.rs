//! What a read may show, so that no later read on any node shows less.
//!
//! Nodes cannot switch to an epoch at one instant. So an answer that has a change is held until that has settled.
//! If the news is late, the read asks the voters how far settling has come, and goes back to there. It needs no root
//! for that, since the root tells a majority of them before it tells anyone else.
//!
//! Invariant: a majority of the voters know of every epoch that any node takes to have settled. So the ground is no
//! earlier than any answer or acknowledgement that was released before it was asked for.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tributary_host::{Address, Bug};

use super::register::{Ground, Settled};
use crate::node::Node;
use crate::{Cluster, Epoch, Unreachable, confirm};

/// Settling usually takes a round trip or two. After this long, a node has probably failed or fallen behind.
const LATE: Duration = Duration::from_millis(40);

impl Cluster {
    /// Whether this node knows that every node which may answer shows `epoch`. Two atomic loads at most.
    #[inline]
    pub fn has_settled(&self, epoch: Epoch) -> bool {
        let node = self.node();
        epoch <= node.settled.get() || epoch.0 <= node.lease.ground.load(Relaxed)
    }

    /// The latest epoch, up to one that this node has, that a read which has begun may show. It fails once the node
    /// [is adrift](Self::is_adrift).
    pub async fn common_ground(&self, epoch: Epoch) -> Result<Epoch, Unreachable> {
        if self.has_settled(epoch) {
            return Ok(epoch);
        }
        let node = self.node();
        let ask = async {
            let arrival = node.timeline.read().arrival(node.settled.get().next());
            sleep_until(arrival.map_or(Instant::now(), |it| it + LATE + node.leeway())).await;
            node.lease.ground_questions.next().await
        };
        tokio::select! {
            biased;
            () = node.wait_settled(epoch) => Ok(epoch),
            ground = ask => Ok(ground?.min(epoch)),
        }
    }

    /// For an answer that cannot go back: waits until the [common ground](Self::common_ground) has reached `epoch`.
    pub async fn await_ground(&self, epoch: Epoch) -> Result<(), Unreachable> {
        while self.common_ground(epoch).await? < epoch {
            _ = timeout(LATE, self.wait_settled(epoch)).await;
        }
        Ok(())
    }
}

/// Asks the voters on behalf of all the reads that are waiting here.
pub(crate) async fn answer_reads(node: Arc<Node>) {
    let ask = || async {
        // The wait would hide this bug.
        let planted = || node.host.has_bug(Bug::LeaseNeverRunsOut).then(|| node.shown());
        let ground = find(&node).await.or_else(planted);
        match ground {
            Some(ground) => _ = node.lease.ground.fetch_max(ground.0, Relaxed),
            None => sleep(LATE).await,
        }
        ground
    };
    confirm::share(&node.lease.ground_questions, || node.lease.is_adrift(), ask).await
}

async fn find(node: &Node) -> Option<Epoch> {
    let (least, most) = tell_voters(node, node.settled.get()).await?;
    // The root may have got no further than one voter, whom the next read does not ask.
    if least < most {
        tell_voters(node, most).await?;
    }
    Some(most)
}

/// Returns the least and the most that some majority of them then know to have settled.
async fn tell_voters(node: &Node, settled: Epoch) -> Option<(Epoch, Epoch)> {
    let tell = |voter: Address| node.host.call(&voter, Settled(settled), 2 * node.lease.length());
    let mut calls = FuturesUnordered::from_iter(node.voters().into_iter().map(tell));
    let mut answers: Vec<Ground> = Vec::new();
    while let Some(answer) = calls.next().await {
        let Ok(Some(answer)) = answer else { continue };
        let alike = answers.iter().chain([&answer]).filter(|it| it.voters == answer.voters);
        let epochs = Vec::from_iter(alike.map(|it| it.settled));
        if 2 * epochs.len() > answer.voters.len() {
            return Some((*epochs.iter().min()?, *epochs.iter().max()?));
        }
        answers.push(answer);
    }
    None
}
