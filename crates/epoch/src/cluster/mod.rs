//! A node's handle on the cluster: everything that the layers above may ask of it.
//!
//! This file has the node's admission and the membership. The rest is by subject: [`requests`] to the sequencer, [`time`],
//! [`tokens`] and [`writes`]. What a read may show is in [`lease::ground`](crate::lease::ground).

mod requests;
mod time;
mod tokens;
mod writes;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use arc_swap::Guard;
use tokio::time::{sleep, timeout};
use tributary_host::watch;

use crate::ceiling::Ceiling;
use crate::node::Node;
use crate::relay::HEARTBEAT;
use crate::sequencer::command::{Answer, Request};
use crate::sequencer::service::Reply;
use crate::sequences::numbers::Lines;
use crate::{Epoch, Membership, NodeId, ShardId, Status};

/// How long a node that starts waits for the shards in doubt. Those that start with it are heard by then.
const DOUBT_PATIENCE: Duration = Duration::from_secs(2);

struct Inner {
    id: u64,
    node: Arc<Node>,
    /// If the sequencer was being rebuilt: the epoch that the node began at, and its request to join.
    unanswered: Option<(Epoch, Request)>,
    /// The sequencer had yet to hear some shard when the node joined, and may not have yet.
    is_doubtful: AtomicBool,
    is_admitted: AtomicBool,
    /// The epoch at which the node joined, if it accepts a loss and there may be one. Shards note theirs only later.
    loss_accepted_at: Option<Epoch>,
    lines: Arc<Lines>,
    ceiling: Arc<Ceiling>,
}

/// A node's handle on the cluster. Cloning it is cheap. No method that waits has a deadline unless
/// it can fail, and all may be cancelled.
#[derive(Clone)]
pub struct Cluster(Arc<Inner>);

/// Whether most of each shard's nodes have caught up.
fn are_shards_up(node: &Node) -> bool {
    let membership = node.membership.current.load();
    let is_up =
        |id: &&NodeId| membership.node(**id).is_some_and(|it| it.state == crate::NodeState::Up);
    let mut shards = membership.shards().map(|it| &it.replication.replicas);
    shards.all(|it| 2 * it.iter().filter(is_up).count() > it.len())
}

impl Cluster {
    pub(crate) fn new(
        id: u64,
        node: Arc<Node>,
        unanswered: Option<(Epoch, Request)>,
        was_doubtful: bool,
    ) -> Cluster {
        let weak = Arc::downgrade(&node);
        let lag = move || weak.upgrade().map_or(0.0, |node| node.lag().as_secs_f64());
        let help = "How far behind the cluster this node's answers may be.";
        node.host.metrics().gauge_fn("tributary_lag_seconds", help, lag);
        let weak = Arc::downgrade(&node);
        let held = move || weak.upgrade().is_some_and(|node| node.lease.is_held()).into();
        let help = "Whether this node may answer reads without asking the sequencer.";
        node.host.metrics().gauge_fn("tributary_lease_held", help, held);
        let weak = Arc::downgrade(&node);
        let barred =
            move || weak.upgrade().and_then(|it| it.barred()).map_or(f64::NAN, |it| it as f64);
        let help = "Nodes that get no lease for now, since leases have kept holding writes up. NaN unless this one leads the sequencer.";
        node.host.metrics().gauge_fn("tributary_barred_nodes", help, barred);
        let is_doubtful = (was_doubtful || unanswered.is_some()).into();
        let (is_admitted, lines) = (false.into(), Arc::new(Lines::new(&node.host)));
        let may_have_lost = was_doubtful || unanswered.is_some() || !are_shards_up(&node);
        let accepts_loss = node.sequencer.replicas.accepts_loss() && may_have_lost;
        let joined_at = node.timeline.read().state().epoch;
        Cluster(Arc::new(Inner {
            loss_accepted_at: accepts_loss.then_some(joined_at),
            id,
            node,
            unanswered,
            is_doubtful,
            is_admitted,
            lines,
            ceiling: Arc::default(),
        }))
    }

    /// Waits until the node may serve clients. That is at once, unless it was started for the sake of
    /// its shards, from a state that may be old, or the sequencer has just restarted too.
    pub async fn admitted(&self) {
        self.rejoin().await;
        if self.0.is_doubtful.load(Acquire) {
            _ = timeout(DOUBT_PATIENCE, self.outlast(|it| it.is_doubtful)).await;
        }
    }

    /// Says that [that wait](Self::admitted) is over, and any other that clients have had.
    pub fn take_clients(&self) {
        self.0.is_admitted.store(true, Release);
    }

    /// Whether it [does](Self::take_clients). The sequencer may call the node up before then.
    pub fn is_admitted(&self) -> bool {
        self.0.is_admitted.load(Acquire)
    }

    /// Waits until the sequencer no longer says that it may lack acknowledged writes, and returns its
    /// newest epoch then.
    async fn outlast(&self, lacks_writes: fn(&Reply) -> bool) -> Epoch {
        loop {
            let reply = self.node().sequencer.ask(&self.node().voters(), &Request::Newest).await;
            if let Some(reply) = reply.filter(|it| !lacks_writes(it))
                && let Answer::Done(epoch) = reply.answer
            {
                self.wait_epoch(epoch).await;
                self.node().raise_floor(epoch);
                self.0.is_doubtful.fetch_and(reply.is_doubtful, Release);
                return epoch;
            }
            sleep(HEARTBEAT / 2).await;
        }
    }

    async fn rejoin(&self) {
        let Some((began, request)) = &self.0.unanswered else { return };
        self.wait_epoch(began.next()).await;
        loop {
            if let Ok((Answer::Done(epoch), term)) = self.ask_with_term(request.clone()).await {
                self.node().host.set_admitted(term, epoch.0);
                self.wait_epoch(epoch).await;
                return self.node().raise_floor(epoch);
            }
        }
    }

    pub(crate) fn node(&self) -> &Arc<Node> {
        &self.0.node
    }

    pub(crate) fn ceiling(&self) -> &Arc<Ceiling> {
        &self.0.ceiling
    }

    pub(crate) fn lines(&self) -> &Arc<Lines> {
        &self.0.lines
    }

    /// Drawn at random when the cluster was founded. Nodes and tokens of another cluster are
    /// refused.
    pub fn id(&self) -> u64 {
        self.0.id
    }

    /// The most bytes of one key's changes that should ride in its notice. Where every node has
    /// every shard, pulling them is a function call.
    pub fn inline_bytes(&self) -> usize {
        let membership = self.membership();
        match membership.nodes().len() > membership.replication_factor() {
            true => self.node().config.inline_bytes,
            false => crate::Config::INLINE_COUNT_BYTES,
        }
    }

    pub fn naming(&self) -> crate::Naming {
        self.node().config.naming
    }

    /// How much longer a write may take than in a small cluster.
    pub fn added_delay(&self) -> Duration {
        self.node().config.added_delay(self.membership().live_nodes().len())
    }

    /// How much longer than otherwise to wait before taking a delay for a failure, because the whole
    /// of a large cluster is late. Usually zero.
    pub fn leeway(&self) -> Duration {
        self.node().leeway()
    }

    /// This node's number, which it keeps across restarts if it has a disk.
    pub fn node_id(&self) -> NodeId {
        self.node().id
    }

    /// The membership as of the newest epoch, without a lock. Don't hold it across an `await`.
    pub fn membership(&self) -> Guard<Arc<Membership>> {
        self.node().membership.current.load()
    }

    /// For a task that has to act on each change of the membership.
    pub fn watch_membership(&self) -> watch::Receiver<Arc<Membership>> {
        self.node().membership.watchers.subscribe()
    }

    /// What this node knows of the cluster now.
    pub fn status(&self) -> Status {
        let (settled, lag) = (self.floor(), self.lag());
        let timeline = self.node().timeline.read();
        let state = timeline.state();
        Status {
            cluster: self.id(),
            node: self.node_id(),
            newest: state.epoch,
            settled,
            lag,
            membership: Membership::clone(&state.membership),
            cut: state.shards.iter().map(|(id, shard)| (*id, shard.position, shard.term)).collect(),
            stoppages: self.stoppages(),
            checking: Default::default(),
            unheard: Default::default(),
            broken_links: Default::default(),
        }
    }

    /// Whether the shard takes no writes until a node returns or an operator acts. Takes no lock.
    pub fn is_stopped(&self, shard: ShardId) -> bool {
        self.node().standstills.hindrance(&self.membership(), crate::Group::Shard(shard)).is_some()
    }

    /// All that is stopped, as far as this node knows.
    pub fn stoppages(&self) -> Vec<crate::Stoppage> {
        self.node().standstills.stoppages(&self.membership(), self.is_cut_off())
    }

    /// Whether a node has just renewed its lease, or said that words serve it. That is the first sign of a pause or a cut. Takes no lock.
    pub fn is_present(&self, node: NodeId) -> bool {
        node == self.node_id() || self.node().lease.is_present(node)
    }

    /// For a node that is about to stop, and leads nothing any more. It returns once no write would wait for
    /// the node, or that is not to be had. The caller bounds the wait.
    pub async fn stand_aside(&self) {
        crate::lease::aside::leave(self.node(), self.ask(Request::Drain(self.node_id()))).await
    }

    /// Whether this node has not heard from the sequencer for a couple of seconds. Takes no lock.
    pub fn is_cut_off(&self) -> bool {
        self.node().is_cut_off()
    }
}
