//! What a read may show, so that it shows every acknowledged write and no later read on any node shows less.
//!
//! Nodes cannot switch to an epoch at one instant. So an answer that has a change is held until that has settled.
//! If the news is late, the read [asks the voters](super::canvass) how far settling has come, and goes back to
//! there: the *ground*. A node without a lease asks them before it reads at all. Neither needs the root.
//!
//! Invariant: the ground is no earlier than any answer or acknowledgement that was released before it was asked for.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use tributary_host::Bug;
use tributary_host::workers::wake_at;

use super::{LONGEST_QUIET, Lease};
use crate::node::Node;
use crate::{Cluster, Epoch, Unreachable};

/// In a flat tree, settling usually takes less, and is cheaper to wait for than going back.
const LATE: Duration = Duration::from_millis(5);
/// An answer that cannot go back gains by asking only if the news has been lost, as when the root has failed.
const LOST: Duration = Duration::from_millis(40);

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
        // Under relays, settling takes several round trips and the slowest of many nodes.
        let is_deep = self.node().config.is_deep(&self.membership());
        self.ground_after(if is_deep { Duration::ZERO } else { LATE }, epoch).await
    }

    /// For an answer that cannot go back: waits until the [common ground](Self::common_ground) has reached `epoch`.
    pub async fn await_ground(&self, epoch: Epoch) -> Result<(), Unreachable> {
        while self.ground_after(LOST, epoch).await? < epoch {
            _ = timeout(LOST, self.wait_settled(epoch)).await;
        }
        Ok(())
    }

    /// It asks once the first epoch that has not settled has been here for `patience`.
    async fn ground_after(&self, patience: Duration, epoch: Epoch) -> Result<Epoch, Unreachable> {
        if self.has_settled(epoch) {
            return Ok(epoch);
        }
        let node = self.node();
        let ask = async {
            if !patience.is_zero() {
                let arrival = node.timeline.read().arrival(node.settled.get().next());
                if let Some(due) = arrival.map(|it| it + patience).filter(|it| *it > Instant::now())
                {
                    wake_at(Some(due)).await;
                }
            }
            node.lease.questions.next().await
        };
        tokio::select! {
            biased;
            () = node.wait_settled(epoch) => Ok(epoch),
            () = node.lease.until(Lease::is_adrift) => Err(Unreachable),
            ground = ask => Ok(ground?.min(epoch)),
        }
    }

    /// A *bound* for a request that has arrived, if the node has one at hand: an epoch of this node's after which none
    /// had settled by then. A read there or later shows every acknowledged write, and this node's catalog has every
    /// acknowledged change. It need not have settled itself. Ask before looking at anything else. It reads the clock.
    #[inline]
    pub fn bound(&self) -> Option<Epoch> {
        self.holds_lease().then(|| self.shown())
    }

    /// The same, from the voters if need be. It is then [shown](Self::shown) too. It fails once the node
    /// [is adrift](Self::is_adrift).
    pub async fn find_bound(&self) -> Result<Epoch, Unreachable> {
        if let Some(bound) = self.bound() {
            return Ok(bound);
        }
        let (node, began) = (self.node(), Instant::now());
        let outcome = tokio::select! {
            biased;
            outcome = node.lease.regained() => outcome.map(|()| self.shown()),
            outcome = reach_ground(node) => outcome,
        };
        node.waits.assurances.observe(began.elapsed());
        outcome
    }
}

async fn reach_ground(node: &Node) -> Result<Epoch, Unreachable> {
    node.lease.asked.increment();
    let asked = node.host.boot_clock();
    let ground = node.lease.questions.next().await?;
    if node.host.has_bug(Bug::BoundWithoutFrames) {
        return Ok(ground.min(node.newest.get()));
    }
    // Its frames are usually in this node's sockets already.
    if node.newest.get() < ground && timeout(LATE, node.newest.reach(ground)).await.is_err() {
        node.obtain(node.archives().first().ok_or(Unreachable)?, ground).await;
    }
    node.raise_floor(ground);
    node.lease.note_assured(asked);
    Ok(ground)
}

/// Tells a node that is only slow from one that is cut off, whether or not anyone reads there.
pub(crate) async fn keep_asking(node: Arc<Node>) {
    loop {
        node.lease.should_ask.notified().await;
        if node.lease.adrift.get() >= LONGEST_QUIET {
            tokio::select! {
                biased;
                () = node.lease.until(Lease::is_held) => {}
                _ = reach_ground(&node) => {}
            }
        }
    }
}
