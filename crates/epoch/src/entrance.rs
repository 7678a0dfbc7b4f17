//! How a node gets into the flow of epochs, and what it answers of them even before that.
//!
//! Invariant: a node is [admitted](Cluster::admitted) only once the sequencer has committed its
//! request to join, and it has a state at least that new. It has a [`Cluster`] before that only while
//! the sequencer is being rebuilt, for which its shards have to run. It is then like a node that
//! has been cut off, and must serve no client.

use std::sync::{Arc, OnceLock};

use tokio::sync::Semaphore;
use tokio::time::timeout;
use tributary_host::{Address, Host, Responder};
use tributary_replica::Replicas;
use tributary_store::Store;

use crate::fetch::{self, FetchFrames, FetchState, PAGE_WEIGHT};
use crate::node::Node;
use crate::relay::messages::Pulse;
use crate::sequencer::command::{Answer, Request};
use crate::sequencer::policy::Policy;
use crate::sequencer::service::Sequencer;
use crate::{Amendment, Cluster, Config, NodeId, NodeRole, ceiling, keepers, mementos, tasks};

/// Nodes fall behind together, and each read of old frames takes a thread and megabytes.
const ARCHIVE_READERS: usize = 2;

/// Why the sequencer does not admit a node.
pub enum Rebuff<'a> {
    /// Its only voter, which is this one, does not [name](Policy::names) the node.
    Unnamed(&'a Address),
    /// See [`FORKED`](witness::FORKED).
    Forked,
    /// It is a cache node, and the cluster has only one node with a disk, or one at this address.
    Unwanted,
}

/// A node's part in the epochs from its first moment. The sequencer has to run before its own
/// nodes can join.
pub struct Entrance {
    host: Host,
    config: Config,
    sequencer: Arc<Sequencer>,
    cluster: OnceLock<Cluster>,
    archive_readers: Arc<Semaphore>,
}

impl Entrance {
    /// Registers the peer handlers. It opens no replica.
    pub fn start(
        host: Host,
        store: Arc<dyn Store>,
        replicas: Replicas,
        policy: impl Policy,
        config: Config,
    ) -> Arc<Entrance> {
        let entrance = Arc::new(Entrance {
            sequencer: Sequencer::start(
                host.clone(),
                store,
                replicas,
                Box::new(policy),
                config.clone(),
            ),
            host: host.clone(),
            config,
            cluster: OnceLock::new(),
            archive_readers: Arc::new(Semaphore::new(ARCHIVE_READERS)),
        });
        let this = entrance.clone();
        host.on_request(move |_, request, responder| this.on_fetch_frames(request, responder));
        let this = entrance.clone();
        host.on_request(move |_, request, responder| this.on_fetch_state(request, responder));
        entrance
    }

    /// For opening and removing this node's replica of it.
    pub fn sequencer(&self) -> &Arc<Sequencer> {
        &self.sequencer
    }

    /// Once the node has [entered](Self::enter).
    pub fn cluster(&self) -> Option<&Cluster> {
        self.cluster.get()
    }

    /// Proposes the first membership, which the sequencer ignores if it has one.
    pub async fn found(&self, voters: &[Address], amendments: Vec<Amendment>) {
        self.sequencer.ask(voters, &Request::Found(amendments)).await;
    }

    /// Asks the sequencer of `cluster` once. If that answers, `on_reply` is told whether it has
    /// turned this node away.
    pub async fn ask_to_join(
        &self,
        (cluster, voters): (u64, &[Address]),
        (zone, role): (&str, NodeRole),
        on_reply: impl FnOnce(Option<Rebuff>),
    ) -> Option<Cluster> {
        let (host, address) = (&self.host, self.host.address());
        // Starting from any voter spreads the load, and gets past one that is paused.
        let mut peers = voters.to_vec();
        peers.rotate_left(host.random() as usize % voters.len().max(1));
        let zone = zone.to_owned();
        let forgotten = self.config.has_lost_disk.then_some(NodeId(0));
        let request = match self.sequencer.witness.former_id(address).or(forgotten) {
            Some(former) => Request::Return { address: address.clone(), zone, former, role },
            None => Request::Join { address: address.clone(), zone, role },
        };
        let reply = self.sequencer.ask(&peers, &request).await?;
        on_reply(match reply.answer {
            Answer::Unnamed | Answer::Unwanted if role == NodeRole::Cache => Some(Rebuff::Unwanted),
            Answer::Unnamed => Some(Rebuff::Unnamed(&reply.leader)),
            Answer::Forked => Some(Rebuff::Forked),
            _ => None,
        });
        peers.insert(0, reply.leader.clone());
        let state_at = |epoch| fetch::first_state(host, reply.donor.as_ref(), &peers, epoch);
        let (state, id, unanswered) = match reply.answer {
            Answer::Done(epoch) => {
                host.set_admitted(reply.term, epoch.0);
                (state_at(epoch).await?, None, None)
            }
            Answer::Admitted(epoch, id) => (state_at(epoch).await?, Some(id), None),
            _ => (reply.basis.filter(|_| role != NodeRole::Cache)?, None, Some(request)),
        };
        host.set_members(state.membership.nodes().map(|member| member.address.clone()));
        let id = id.or_else(|| Some(state.membership.node_at(address)?.id))?;
        let root = state.membership.node_at(&reply.leader)?.id;
        let pulse = Pulse::first(reply.term, root, reply.now);
        let news = match unanswered {
            None => "joined the cluster",
            Some(_) => "starting the shards, from which the sequencer is being rebuilt",
        };
        tracing::info!(node = id.0, epoch = state.epoch.0, "{news}");
        let (config, sequencer) = (self.config.clone(), self.sequencer.clone());
        let unanswered = unanswered.map(|request| (state.epoch, request));
        let node = Node::start(host.clone(), id, config, sequencer, state, pulse);
        tasks::start(&node);
        Some(Cluster::new(cluster, node, unanswered, reply.is_doubtful))
    }

    /// For a node that has joined and will stay: from now on it fetches the frames that it misses,
    /// and gives others its own.
    pub fn enter(&self, cluster: &Cluster) {
        self.host.spawn(fetch::fill_gaps(cluster.node().clone()));
        self.host.spawn(mementos::keep_mementos(cluster.node().clone()));
        self.host.spawn(mementos::report_forks(cluster.node().clone()));
        self.host.spawn(ceiling::run(cluster.node().clone(), cluster.ceiling().clone()));
        keepers::serve(cluster.node());
        crate::sequences::serve(cluster);
        assert!(self.cluster.set(cluster.clone()).is_ok(), "a node joins once in each boot");
    }

    fn on_fetch_frames(
        &self,
        request @ FetchFrames { after, .. }: FetchFrames,
        responder: Responder<FetchFrames>,
    ) {
        let recent = self.cluster.get().and_then(|cluster| {
            let timeline = cluster.node().timeline.read();
            timeline.page(after, timeline.state().epoch, PAGE_WEIGHT).ok()
        });
        if let Some(page) = recent.filter(|page| !page.is_empty()) {
            return responder.reply(Some(request.answer(page)));
        }
        let (sequencer, readers) = (self.sequencer.clone(), self.archive_readers.clone());
        self.host.spawn(async move {
            // Being busy is no answer at all, since `None` would say that the frames are gone.
            if let Ok(_turn) = timeout(fetch::TIMEOUT, readers.acquire()).await {
                let page = sequencer.frames(after, PAGE_WEIGHT).await;
                responder.reply(page.map(|page| request.answer(page)));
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
