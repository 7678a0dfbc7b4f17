//! A gateway's wait for the verdict on a transaction that it began.
//!
//! Invariant: the waiter is registered before any prepare is sent, and frames are applied in order.
//! So it sees the first decision for any of its rounds, which is the true one, or learns that it skipped some.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::node::Node;
use crate::relay::HEARTBEAT;
use crate::relay::messages::Parcel;
use crate::{Gone, Outcome, Position, ShardId, Transaction, TransactionId};

const LONGEST: Duration = Duration::from_secs(60);
/// The sequencer gives such a write up far sooner, if its rounds stop coming.
const LONGEST_IN_ROUNDS: Duration = Duration::from_secs(2 * 3600);

/// A transaction that this node began.
pub struct Pending {
    node: Arc<Node>,
    transaction: Transaction,
    /// When next to ask for an abort.
    give_up: Instant,
    verdict: oneshot::Receiver<Outcome>,
    outcome: Option<Result<Outcome, Gone>>,
}

impl Pending {
    pub(crate) fn new(
        node: Arc<Node>,
        mut participants: Vec<ShardId>,
        timeout: Duration,
        is_staked: bool,
        rounds: usize,
    ) -> Pending {
        participants.sort_unstable();
        participants.dedup();
        let mark = node.timeline.read().state().postmark().history;
        let id =
            TransactionId::new(node.id, is_staked, mark, [node.host.random(), node.host.random()])
                .in_rounds(rounds);
        let (sender, verdict) = oneshot::channel();
        node.undecided.lock().insert(id, sender);
        let timeout = timeout.min(if rounds > 1 { LONGEST_IN_ROUNDS } else { LONGEST });
        let transaction = Transaction { id, participants, deadline: node.clock() + timeout };
        Pending { node, transaction, give_up: Instant::now() + timeout, verdict, outcome: None }
    }

    /// What each prepare of its first round has to carry.
    pub fn transaction(&self) -> &Transaction {
        &self.transaction
    }

    /// Waits for the epoch that decides it. Past the deadline, this asks for an abort by itself.
    /// `Gone` means that this node skipped epochs, and cannot tell.
    pub async fn outcome(&mut self) -> Result<Outcome, Gone> {
        loop {
            if let Some(outcome) = self.outcome {
                return outcome;
            }
            match timeout_at(self.give_up, &mut self.verdict).await {
                Ok(verdict) => self.outcome = Some(verdict.map_err(|_| Gone)),
                Err(_) => self.ask_for_abort(),
            }
        }
    }

    /// Asks the sequencer to abort it, even if nobody voted, and waits for the verdict, which may
    /// still be a commit.
    pub async fn abort(&mut self) -> Result<Outcome, Gone> {
        if self.outcome.is_none() && self.verdict.is_empty() {
            self.ask_for_abort();
        }
        self.outcome().await
    }

    /// Once it is decided, waits until one of these shards has logged the outcome, which then no
    /// longer rests on the sequencer's disks. Each comes with a position at or after its prepare.
    pub async fn logged(&self, prepares: &[(ShardId, Position)]) {
        let is_logged = |(shard, prepare): &(ShardId, Position)| {
            self.node.timeline.read().state().shards.get(shard).is_some_and(|shard| {
                shard.position >= *prepare
                    && shard
                        .unresolved
                        .iter()
                        .all(|it| it.transaction.write() != self.transaction.id)
            })
        };
        self.node.newest.until(|| prepares.iter().any(is_logged).then_some(())).await;
    }

    fn ask_for_abort(&mut self) {
        self.node.send(Parcel::Abort(self.transaction.clone()));
        self.give_up = Instant::now() + HEARTBEAT;
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        // The rounds that are prepared would keep their locks for a minute.
        if self.transaction.id.is_round() && self.outcome.is_none() && self.verdict.is_empty() {
            self.ask_for_abort();
        }
        self.node.undecided.lock().remove(&self.transaction.id);
    }
}
