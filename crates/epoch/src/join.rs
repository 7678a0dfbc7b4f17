//! From a process that has just started to a member of the cluster.
//!
//! Invariant: a node has a [`Cluster`] only once the sequencer has committed its request to join,
//! and starts from a state at least that new. So nothing on its disk, old or missing, can make it
//! serve the past. The one disk that could admit itself is from when its node was the sequencer's only
//! voter, so that node first hears from its `--join` peers. While it is the only voter, it admits
//! nobody else, so one of those knows if the cluster has grown. Once it has, the node refuses to run
//! without such a peer. `solo` deals with a disk and a `--join` that go back together.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, timeout};
use tributary_host::{Address, Host, Responder};
use tributary_replica::{Evidence, Goal, Replicas};
use tributary_store::Store;

use crate::charter::Registry;
use crate::fetch::{self, FetchFrames, FetchState, PAGE_WEIGHT};
use crate::node::Node;
use crate::relay::HEARTBEAT;
use crate::relay::messages::Pulse;
use crate::sequencer::command::{Answer, Request};
use crate::sequencer::service::{Sequencer, ask};
use crate::steward::Steward;
use crate::{Cluster, Config, NodeId, Refusal, admin, resume};

/// Nodes fall behind together, and each read of old frames takes a thread and megabytes.
const ARCHIVE_READERS: usize = 2;

/// A node that answers `init` and `status`, but has not yet heard from the sequencer.
pub struct Joining(oneshot::Receiver<Result<Cluster, Refusal>>);

impl Joining {
    /// Waits until the cluster is initialised and its sequencer has admitted this node.
    pub async fn joined(self) -> Result<Cluster, Refusal> {
        self.0.await.unwrap_or_else(|_| Err(Refusal("the node stopped".into())))
    }
}

/// What a node has from its first moment.
pub(crate) struct Boot {
    pub host: Host,
    pub config: Config,
    pub registry: Arc<Registry>,
    pub started: Instant,
    pub cluster: OnceLock<Cluster>,
    /// Why the sequencer last turned this node away, if it did.
    pub rebuff: Mutex<Option<String>>,
    pub replicas: Replicas,
    sequencer: Arc<Sequencer>,
    archive_readers: Arc<Semaphore>,
}

impl Cluster {
    /// Registers the peer handlers, and starts the sequencer's replica if this node holds one.
    pub fn start(
        host: Host,
        store: Arc<dyn Store>,
        replicas: Replicas,
        config: Config,
    ) -> Result<Joining, Refusal> {
        let (zone, seeds) = (config.zone.clone(), config.join.clone());
        let registry =
            Registry::start(host.clone(), store.clone(), zone, seeds, replicas.accepts_loss())?;
        let sequencer = Sequencer::start(
            host.clone(),
            store,
            replicas.clone(),
            registry.clone(),
            config.clone(),
        );
        let boot = Arc::new(Boot {
            registry,
            sequencer,
            rebuff: Mutex::default(),
            archive_readers: Arc::new(Semaphore::new(ARCHIVE_READERS)),
            host: host.clone(),
            config,
            replicas,
            started: Instant::now(),
            cluster: OnceLock::new(),
        });
        admin::serve(&boot);
        resume::serve(&boot);
        let this = boot.clone();
        host.on_request(move |_, request, responder| this.on_fetch_frames(request, responder));
        let this = boot.clone();
        host.on_request(move |_, request, responder| this.on_fetch_state(request, responder));
        let (sender, receiver) = oneshot::channel();
        host.spawn(async move { _ = sender.send(boot.join().await) });
        Ok(Joining(receiver))
    }
}

impl Boot {
    async fn join(&self) -> Result<Cluster, Refusal> {
        self.registry.check().await?;
        self.registry.confirm_solitude().await;
        let mut pause = HEARTBEAT / 8;
        loop {
            self.registry.greet_all();
            if let Some(charter) = self.registry.save().await? {
                if charter.voters.contains(self.host.address()) || self.sequencer.is_stored() {
                    let (holders, evidence) = (charter.voters.clone(), Evidence::NoVoterWasBlank);
                    let goal = Goal { holders, evidence, ..Goal::default() };
                    self.sequencer.open(charter.founders()).steer(goal);
                }
                if let Some(node) = self.ask_to_join(&charter.voters).await {
                    self.require_witness(&node)?;
                    return Ok(self.serve(charter.cluster, node));
                }
            }
            let changed = timeout(pause, self.registry.changed.notified()).await.is_ok();
            pause = if changed { HEARTBEAT / 8 } else { (pause * 5 / 4).min(2 * HEARTBEAT) };
        }
    }

    async fn ask_to_join(&self, voters: &[Address]) -> Option<Arc<Node>> {
        let (host, address) = (&self.host, self.host.address());
        // Starting from any voter spreads the load, and gets past one that is paused.
        let mut peers = voters.to_vec();
        peers.rotate_left(host.random() as usize % voters.len().max(1));
        let request = Request::Join { address: address.clone(), zone: self.config.zone.clone() };
        let reply = ask(host, &peers, &request).await?;
        self.note_rebuff((reply.answer == Answer::Unnamed).then_some(&reply.leader));
        let Answer::Done(epoch) = reply.answer else { return None };
        peers.insert(0, reply.leader.clone());
        let donated = async { fetch::donated_state(host, reply.donor.as_ref()?, epoch).await };
        let state = match donated.await {
            Some(state) => state,
            None => fetch::state(host, &peers, epoch).await?,
        };
        let id = state.membership.node_at(address)?.id;
        let root = state.membership.node_at(&reply.leader)?.id;
        let (term, now) = (reply.term, reply.now);
        let (settled, everywhere) = Default::default();
        let pulse = Pulse { term, beat: 0, root, now, settled, everywhere, lateness: 0 };
        tracing::info!(node = id.0, epoch = state.epoch.0, "joined the cluster");
        let (config, sequencer) = (self.config.clone(), self.sequencer.clone());
        Some(Node::start(host.clone(), id, config, sequencer, state, pulse))
    }

    /// The node goes on asking, since it must be running when `founder` restarts as advised.
    fn note_rebuff(&self, founder: Option<&Address>) {
        let me = self.host.address();
        let advice = founder.map(|founder| {
            format!(
                "refused: the cluster is the single node {founder}, whose --join does not name \
                 {me}. If it grew now, an old disk there could start a second history. Leave this \
                 node running, and restart {founder} with --join {founder},{me}"
            )
        });
        let earlier = std::mem::replace(&mut *self.rebuff.lock(), advice.clone());
        if let Some(advice) = advice.filter(|_| earlier.is_none()) {
            tracing::error!("{advice}");
        }
    }

    fn serve(&self, id: u64, node: Arc<Node>) -> Cluster {
        self.registry.set_admitted();
        self.host.spawn(fetch::fill_gaps(node.clone()));
        let steward = Steward::start(node.clone(), self.registry.clone(), self.replicas.clone());
        self.cluster.get_or_init(|| Cluster::new(id, node, steward)).clone()
    }

    /// The node that a cluster grew from must go on naming another, for as long as a disk from
    /// before the growth may exist. By the time that one is put back, nothing can notice.
    fn require_witness(&self, node: &Node) -> Result<(), Refusal> {
        let membership = node.membership.current.load();
        let is_founder = membership.founders() == 1 && node.id == NodeId(1);
        let second = membership.nodes().find(|member| member.id != node.id);
        match second.filter(|_| is_founder && !self.registry.names_another()) {
            None => Ok(()),
            Some(second) => Err(Refusal(format!(
                "the cluster grew from this node, but its --join names no other, so a disk from \
                 before the growth could start a second history; add {} to --join",
                second.address
            ))),
        }
    }

    fn on_fetch_frames(
        &self,
        FetchFrames { after }: FetchFrames,
        responder: Responder<FetchFrames>,
    ) {
        let recent = self.cluster.get().and_then(|cluster| {
            let timeline = cluster.node().timeline.read();
            timeline.page(after, timeline.state().epoch, PAGE_WEIGHT).ok()
        });
        if let Some(page) = recent.filter(|page| !page.is_empty()) {
            return responder.reply(Some(page));
        }
        let (sequencer, readers) = (self.sequencer.clone(), self.archive_readers.clone());
        self.host.spawn(async move {
            // Being busy is no answer at all, since `None` would say that the frames are gone.
            if let Ok(_turn) = timeout(fetch::TIMEOUT, readers.acquire()).await {
                responder.reply(sequencer.frames(after, PAGE_WEIGHT).await);
            }
        });
    }

    fn on_fetch_state(
        &self,
        FetchState { at_least }: FetchState,
        responder: Responder<FetchState>,
    ) {
        let own = self.cluster.get().map(|cluster| cluster.node().timeline.read().state().clone());
        let own = own.filter(|state| state.epoch >= at_least);
        responder.reply(own.or_else(|| self.sequencer.state(at_least)));
    }
}
