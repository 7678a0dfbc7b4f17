//! What a read may show, so that it shows every acknowledged write and no later read on any node shows less.
//!
//! Nodes cannot switch to an epoch at one instant. So an answer that has a change is held until that has settled.
//! Meanwhile the read finds out how far settling has come, and goes back to there: the *ground*. A
//! [word](crate::schedule) says so at once. Failing that it [asks the voters](super::canvass), as a node without a
//! lease then does before it reads at all. That does not need the root.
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
use crate::schedule::words;
use crate::waits::Waits;
use crate::{Cluster, Epoch, Unreachable};

/// In a small cluster, settling usually takes less, and is cheaper to wait for than going back.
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
        let node = self.node();
        if self.has_settled(epoch) || !node.config.is_large(&self.membership()) {
            return self.ground_after(LATE, epoch).await;
        }
        let by_word = async {
            node.settled.reach(words::next_bound(node).await.min(epoch)).await;
            node.settled.get().min(epoch)
        };
        let by_voters = async {
            // In a large cluster, settling takes several round trips and the slowest of many nodes. So only a word is worth a wait.
            if words::is_in_force(node) {
                wake_at(Some(Instant::now() + LATE)).await;
            }
            self.ground_after(Duration::ZERO, epoch).await
        };
        tokio::select! {
            biased;
            ground = by_word => Ok(ground),
            ground = by_voters => ground,
        }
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
            () = node.settled.reach(epoch) => Ok(epoch),
            () = node.lease.until(Lease::is_adrift) => Err(Unreachable),
            ground = ask => Ok(ground?.min(epoch)),
        }
    }

    /// A *bound* for a request that has arrived, if the node has one at hand: an epoch of this node's after which none
    /// had settled by then. A read there or later shows every acknowledged write, and this node's catalog has every
    /// acknowledged change. It need not have settled itself. Ask before looking at anything else. It reads the clock.
    ///
    /// By a word it is the epoch that was last released, or within the doubt the next. By the lease it is what the node
    /// [shows](Self::shown). So it can fall, but never below the [floor](Self::floor).
    #[inline]
    pub fn bound(&self) -> Option<Epoch> {
        let (node, now) = (self.node(), self.node().host.boot_clock());
        let (bound, count) = match words::bound(node, now) {
            Some(bound) => (bound, &node.waits.by_word),
            None if node.lease.is_held_at(now) => (node.shown(), &node.waits.by_lease),
            None => return None,
        };
        count.increment();
        Some(bound)
    }

    /// The same, from the next word or the voters if need be. It is then [shown](Self::shown) too. It fails once the node
    /// [is adrift](Self::is_adrift).
    pub async fn find_bound(&self) -> Result<Epoch, Unreachable> {
        if let Some(bound) = self.bound() {
            return Ok(bound);
        }
        let (node, began) = (self.node(), Instant::now());
        let by_word = async { obtain(node, words::next_bound(node).await).await };
        let Waits { by_word: word, by_lease, by_voters, .. } = &node.waits;
        let (outcome, count) = tokio::select! {
            biased;
            outcome = node.lease.regained() => (outcome.map(|()| self.shown()), by_lease),
            outcome = by_word => (outcome.map(|bound| bound.max(node.floor())), word),
            outcome = reach_ground(node), if !words::is_in_force(node) => (outcome, by_voters),
        };
        count.add(outcome.is_ok().into());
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
    obtain(node, ground).await?;
    node.raise_floor(ground);
    node.lease.note_assured(asked);
    Ok(ground)
}

/// Returns a bound once the node has its frame, which is usually in its sockets already.
async fn obtain(node: &Node, bound: Epoch) -> Result<Epoch, Unreachable> {
    if node.newest.get() < bound && timeout(LATE, node.newest.reach(bound)).await.is_err() {
        node.obtain(node.archives().first().ok_or(Unreachable)?, bound).await;
    }
    Ok(bound)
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
