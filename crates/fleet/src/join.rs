//! From a process that has just started to a member of the cluster.
//!
//! Invariant: a node is [admitted](Cluster::admitted) only once the sequencer has committed its request
//! to join, and it has a state at least that new. So nothing on its disk, old or missing, can make it
//! serve the past. The one disk that could admit itself is from when its node was the sequencer's only
//! voter, so that node first hears from its `--join` peers. While it is the only voter, it admits
//! nobody else, so one of those knows if the cluster has grown. Once it has, the node refuses to run
//! without such a peer. `solo` deals with a disk and a `--join` that go back together.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use tributary_epoch::steering::{Entrance, FORKED, HEARTBEAT, Placer, Policy, Rebuff};
use tributary_epoch::{Cluster, NodeId, NodeRole, Refusal};
use tributary_host::{Address, Host};
use tributary_replica::{Evidence, Goal, Replicas};
use tributary_store::Store;

use crate::balancer::Balancer;
use crate::charter::Registry;
use crate::hosting::{self, ShardHost};
use crate::steward::Steward;
use crate::{Config, admin, checking, links, resume, seats, upgrade, visit};

/// A node's part in managing the cluster that it has joined.
pub struct Fleet(Arc<Steward>);

/// A node that answers `init` and `status`, but has not yet heard from the sequencer.
pub struct Joining(oneshot::Receiver<Result<Fleet, Refusal>>);

impl Joining {
    /// Waits until the cluster is initialised and its sequencer has admitted this node.
    pub async fn joined(self) -> Result<Fleet, Refusal> {
        self.0.await.unwrap_or_else(|_| Err(Refusal("the node stopped".into())))
    }
}

/// What a node has from its first moment.
pub(crate) struct Boot {
    pub host: Host,
    pub config: Config,
    pub registry: Arc<Registry>,
    pub started: Instant,
    pub entrance: Arc<Entrance>,
    /// Why the sequencer last turned this node away, if it did.
    pub rebuff: Mutex<Option<String>>,
    pub replicas: Replicas,
}

/// The fleet's answers to the sequencer.
struct Rules {
    host: Host,
    registry: Arc<Registry>,
    config: Config,
}

impl Policy for Rules {
    fn names(&self, node: &Address) -> bool {
        self.registry.names(node)
    }

    fn is_solo(&self) -> bool {
        self.registry.is_solo()
    }

    fn voters(&self) -> Vec<Address> {
        self.registry.charter().map(|charter| charter.voters).unwrap_or_default()
    }

    fn acquaintances(&self) -> Vec<Address> {
        self.registry.callers()
    }

    fn placer(&self) -> Box<dyn Placer> {
        Box::new(Balancer::new(self.host.clone(), &self.config))
    }
}

impl Fleet {
    /// Registers the peer handlers, and starts the sequencer's replica if this node holds one.
    pub fn start(
        host: Host,
        store: Arc<dyn Store>,
        replicas: Replicas,
        config: Config,
    ) -> Result<Joining, Refusal> {
        if config.role == NodeRole::Cache {
            host.stay_unranked();
        }
        let registry = Registry::start(host.clone(), store.clone(), &config, replicas.clone())?;
        let rules =
            Rules { host: host.clone(), registry: registry.clone(), config: config.clone() };
        let entrance =
            Entrance::start(host.clone(), store, replicas.clone(), rules, config.epochs.clone());
        let boot = Arc::new(Boot {
            registry,
            entrance,
            rebuff: Mutex::default(),
            host: host.clone(),
            config,
            replicas,
            started: Instant::now(),
        });
        admin::serve(&boot);
        checking::serve(&boot);
        links::serve(&boot);
        resume::serve(&boot);
        seats::serve(&boot);
        upgrade::serve(&boot);
        let (sender, receiver) = oneshot::channel();
        host.spawn(async move { _ = sender.send(boot.join().await) });
        Ok(Joining(receiver))
    }

    /// The node's handle on the epochs.
    pub fn cluster(&self) -> &Cluster {
        &self.0.cluster
    }

    /// Starts and stops this node's shard replicas to follow the placement, from now on. The
    /// fleet also moves their voters and leaders, reports who leads, and marks this node up once
    /// they have all caught up.
    pub fn host_shards(&self, shards: impl ShardHost) {
        self.0.host.spawn(hosting::follow(self.0.clone(), shards));
    }
}

impl Boot {
    async fn join(&self) -> Result<Fleet, Refusal> {
        self.registry.check().await?;
        self.registry.confirm_solitude().await;
        let (sequencer, mut pause) = (self.entrance.sequencer(), HEARTBEAT / 8);
        loop {
            self.registry.greet_all();
            if let Some(charter) = self.registry.save().await? {
                let is_named = charter.voters.contains(self.host.address());
                if is_named && self.config.role != NodeRole::Cache || sequencer.is_stored() {
                    let (holders, evidence) = (charter.voters.clone(), Evidence::NoVoterWasBlank);
                    let goal = Goal { holders, evidence, ..Goal::default() };
                    sequencer.open(charter.founders()).steer(goal);
                }
                let (to, zone) = ((charter.cluster, &charter.voters[..]), &self.config.zone);
                let asked = self
                    .entrance
                    .ask_to_join(to, (zone, self.config.role), |it| self.note_rebuff(it));
                if let Some(cluster) = asked.await {
                    self.require_witness(&cluster)?;
                    return Ok(self.serve(cluster));
                }
            }
            let changed = timeout(pause, self.registry.changed.notified()).await.is_ok();
            pause = if changed { HEARTBEAT / 8 } else { (pause * 5 / 4).min(2 * HEARTBEAT) };
        }
    }

    /// The node goes on asking, since it must be running when the founder restarts as advised, or
    /// when the sequencer next looks for witnesses.
    fn note_rebuff(&self, rebuff: Option<Rebuff>) {
        let me = self.host.address();
        let advice = rebuff.map(|rebuff| match rebuff {
            Rebuff::Forked => format!("refused: {FORKED}"),
            Rebuff::Unwanted => format!(
                "refused: a cache node needs a cluster of at least two stores or voters, none of \
                 them at {me}. Add one, or drain the one that was here; this node goes on asking"
            ),
            Rebuff::Unnamed(founder) => format!(
                "refused: the cluster is the single node {founder}, whose --join does not name \
                 {me}. If it grew now, an old disk there could start a second history. Leave this \
                 node running, and restart {founder} with --join {founder},{me}"
            ),
        });
        let earlier = std::mem::replace(&mut *self.rebuff.lock(), advice.clone());
        if let Some(advice) = advice.filter(|_| earlier.is_none()) {
            tracing::error!("{advice}");
        }
    }

    fn serve(&self, cluster: Cluster) -> Fleet {
        self.registry.set_admitted();
        self.entrance.enter(&cluster);
        self.host.spawn(upgrade::follow(self.host.clone(), cluster.clone()));
        if self.config.role == NodeRole::Cache {
            let zone = self.config.zone.clone();
            self.host.spawn(visit::stay(self.host.clone(), cluster.clone(), zone));
        }
        if self.replicas.accepts_loss() {
            let (registry, cluster) = (self.registry.clone(), cluster.clone());
            self.host.spawn(async move { registry.acceptance.spend(&cluster).await });
        }
        Fleet(Steward::start(self, cluster))
    }

    /// The node that a cluster grew from must go on naming another, for as long as a disk from
    /// before the growth may exist. By the time that one is put back, nothing can notice.
    fn require_witness(&self, cluster: &Cluster) -> Result<(), Refusal> {
        let (membership, me) = (cluster.membership(), cluster.node_id());
        let is_founder = membership.founders() == 1 && me == NodeId(1);
        let second = membership.nodes_with_disks().find(|member| member.id != me);
        match second.filter(|_| is_founder && !self.registry.names_another()) {
            None => Ok(()),
            Some(second) => Err(Refusal(format!(
                "the cluster grew from this node, but its --join names no other, so a disk from \
                 before the growth could start a second history; add {} to --join",
                second.address
            ))),
        }
    }
}
