//! How a node gets into the flow of epochs, and what it answers of them even before that.
//!
//! Invariant: a node has a [`Cluster`] only once the sequencer has committed its request to join,
//! and starts from a state at least that new.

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
use crate::sequencer::service::{Sequencer, ask};
use crate::steering::Policy;
use crate::{Amendment, Cluster, Config};

/// Nodes fall behind together, and each read of old frames takes a thread and megabytes.
const ARCHIVE_READERS: usize = 2;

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
        ask(&self.host, voters, &Request::Found(amendments)).await;
    }

    /// Asks the sequencer of `cluster` once. If that answers, `on_reply` is told which node, if any,
    /// has turned this one away because it does not [name](Policy::names) it.
    pub async fn ask_to_join(
        &self,
        (cluster, voters): (u64, &[Address]),
        zone: &str,
        on_reply: impl FnOnce(Option<&Address>),
    ) -> Option<Cluster> {
        let (host, address) = (&self.host, self.host.address());
        // Starting from any voter spreads the load, and gets past one that is paused.
        let mut peers = voters.to_vec();
        peers.rotate_left(host.random() as usize % voters.len().max(1));
        let request = Request::Join { address: address.clone(), zone: zone.to_owned() };
        let reply = ask(host, &peers, &request).await?;
        on_reply((reply.answer == Answer::Unnamed).then_some(&reply.leader));
        let Answer::Done(epoch) = reply.answer else { return None };
        host.set_admitted(epoch.0);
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
        Some(Cluster::new(cluster, Node::start(host.clone(), id, config, sequencer, state, pulse)))
    }

    /// For a node that has joined and will stay: from now on it fetches the frames that it misses,
    /// and gives others its own.
    pub fn enter(&self, cluster: &Cluster) {
        self.host.spawn(fetch::fill_gaps(cluster.node().clone()));
        assert!(self.cluster.set(cluster.clone()).is_ok(), "a node joins once in each boot");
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
