//! Restarts the shards that an accepted loss has left unable to elect a leader.
//!
//! After such a loss the placement no longer says where a shard's rows are, so every node is asked
//! what it holds. The best log that is left then goes on alone, if the seats that it remembers have
//! been given up. If it has no vote and the voters are still there, it gives them its log instead. A
//! shard of which nothing is left is founded again, empty, so that the rest can be read.
//!
//! Invariant: none of that happens without `--accept-data-loss`, nor while any node has not answered,
//! other than a drained one that the shard has left. Only voters that give way and have been resumed
//! excuse others too, since they would otherwise go on from a worse log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tributary_epoch::{Cluster, Membership, NodeId, ShardId, ShardInfo};
use tributary_host::{Host, Lane, Message, Request};
use tributary_replica::Remains;

use crate::steward::Steward;

/// Between two stock-takings, and the time for an answer.
const PAUSE: Duration = Duration::from_secs(1);
/// The membership that a node starts with may be old, until nodes that know better have been heard.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct TakeStock;

impl Message for TakeStock {
    const NAME: &str = "epoch.stock";
    const LANE: Lane = Lane::Control;
}

impl Request for TakeStock {
    type Response = Vec<(ShardId, Holding)>;
}

#[derive(Serialize, Deserialize)]
struct Holding {
    remains: Remains,
    /// See [`ShardHost::last_hash`](crate::ShardHost::last_hash).
    last_hash: Option<u32>,
    /// It goes on alone, or will unless another says so too.
    claims: bool,
}

/// What each node that answered holds.
struct Stock(BTreeMap<NodeId, BTreeMap<ShardId, Holding>>);

impl Stock {
    async fn take(host: &Host, membership: &Membership) -> Stock {
        let ask = |id, address| async move {
            Some((id, BTreeMap::from_iter(host.call(address, TakeStock, PAUSE).await.ok()?)))
        };
        let answers =
            join_all(membership.nodes_with_disks().map(|it| ask(it.id, &it.address))).await;
        Stock(answers.into_iter().flatten().collect())
    }

    fn of(&self, shard: ShardId) -> impl Iterator<Item = (NodeId, &Holding)> + Clone {
        self.0.iter().filter_map(move |(node, held)| Some((*node, held.get(&shard)?)))
    }

    /// A node that is leaving may have stopped for good. But until its replica has moved it may have the
    /// only copy, and be merely slow.
    fn is_whole(&self, membership: &Membership, shard: &ShardInfo) -> bool {
        let mut silent = membership.nodes_with_disks().filter(|it| !self.0.contains_key(&it.id));
        silent.all(|it| it.draining && !shard.replication.involves(it.id))
    }

    /// Whether `tributary resume` has reached a replica that now waits only for a better log, which has
    /// answered too. That log's own word will not do: if it is cut off, the voters go on without it.
    fn is_urged(&self, shard: ShardId) -> bool {
        let mut all = self.of(shard).map(|(_, it)| &it.remains);
        let best = all.clone().filter_map(|it| it.logged).max();
        self.has(shard) && all.any(|it| it.gives_way && it.is_trusted && it.logged < best)
    }

    fn has(&self, shard: ShardId) -> bool {
        self.of(shard).any(|(_, it)| it.remains.has_data)
    }

    /// The node that is to found a shard again, if no disk has it and no ancestor will bear it again.
    /// Even a blank replica of one may, as it catches up.
    fn founder(&self, membership: &Membership, shard: &ShardInfo) -> Option<NodeId> {
        let is_clear = |it: &Holding| it.last_hash.is_some_and(|it| it < *shard.hashes.start());
        let has_split = |ancestor: &ShardInfo| {
            self.has(ancestor.id) && self.of(ancestor.id).all(|(_, it)| is_clear(it))
        };
        let is_extinct = !self.has(shard.id)
            && membership.shards().filter(|it| it.is_ancestor_of(shard)).all(has_split);
        let able = self.of(shard.id).filter(|(_, it)| it.remains.takes_entries);
        able.map(|(node, _)| node).max().filter(|_| is_extinct)
    }

    /// The node with the best log, if nobody can be elected under the seats that it knows.
    fn stranded(&self, membership: &Membership, shard: ShardId) -> Option<NodeId> {
        let all = self.of(shard).map(|(node, it)| (node, &it.remains));
        // A replica that has yet to be opened may have a better one.
        if all.clone().any(|(_, it)| it.leads || it.has_data && it.logged.is_none()) {
            return None;
        }
        let known = all.clone().filter(|(_, it)| it.has_data && !it.voters.is_empty());
        let (best, Remains { voters, .. }) = known.max_by_key(|(node, it)| (it.logged, *node))?;
        let votes = |node| membership.address(node).is_some_and(|it| voters.contains(it));
        let able = all.filter(|(node, it)| votes(*node) && it.takes_entries);
        let longest = able.clone().map(|(_, it)| it.logged).max();
        let stands = |it: &Remains| it.has_data && Some(it.logged) == longest && !it.gives_way;
        let can_elect =
            2 * able.clone().count() > voters.len() && able.into_iter().any(|(_, it)| stands(it));
        (!can_elect).then_some(best)
    }

    /// Whether most of the voters that `node` knows of may come to elect a leader without it. If any node
    /// is still awaited, so may those that have not answered.
    fn has_heirs(&self, membership: &Membership, shard: &ShardInfo, node: NodeId) -> bool {
        let Some((_, own)) = self.of(shard.id).find(|(it, _)| *it == node) else { return false };
        let (voters, is_whole) = (&own.remains.voters, self.is_whole(membership, shard));
        let is_able = |voter: &NodeId| match self.0.get(voter) {
            Some(held) => held.get(&shard.id).is_some_and(|it| it.remains.takes_entries),
            None => !is_whole,
        };
        let nodes = voters.iter().filter_map(|it| Some(membership.node_at(it)?.id));
        let votes = nodes.clone().any(|it| it == node);
        !(votes && is_whole) && 2 * nodes.filter(is_able).count() > voters.len()
    }
}

/// Tells others what this node holds. If a loss is accepted, it also acts on what they hold.
pub(crate) fn start(
    steward: &Arc<Steward>,
    last_hash: impl Fn(ShardId) -> Option<u32> + Send + Sync + 'static,
) {
    let claims = Arc::new(Mutex::new(BTreeSet::new()));
    let (this, claimed) = (steward.clone(), claims.clone());
    steward.host.on_request(move |_, TakeStock, responder| {
        // First, so that no parent is seen to have split without the child that it bore.
        let membership = this.cluster.membership().clone();
        let ends = BTreeMap::from_iter(membership.shards().map(|it| (it.id, last_hash(it.id))));
        let Ok(groups) = this.replicas.remains() else { return };
        let holding = |(shard, remains)| {
            let claims = claimed.lock().contains(&shard);
            (shard, Holding { remains, last_hash: ends.get(&shard).copied().flatten(), claims })
        };
        responder.reply(groups.into_iter().map(|(id, it)| holding((ShardId(id.0), it))).collect());
    });
    if steward.replicas.accepts_loss() {
        let salvager = Salvager { steward: steward.clone(), claims, alone: BTreeSet::new() };
        steward.host.spawn(salvager.run());
    }
}

struct Salvager {
    steward: Arc<Steward>,
    claims: Arc<Mutex<BTreeSet<ShardId>>>,
    /// The claims that it has acted on, which are never withdrawn.
    alone: BTreeSet<ShardId>,
}

impl Salvager {
    async fn run(mut self) {
        sleep(PATIENCE).await;
        loop {
            sleep(PAUSE).await;
            if !self.steward.replicas.recovering() && self.claims.lock().is_empty() {
                continue;
            }
            let membership = self.steward.cluster.membership().clone();
            let stock = Stock::take(&self.steward.host, &membership).await;
            for shard in membership.shards() {
                self.admit_snapshots(&stock, shard);
                if stock.is_whole(&membership, shard) || stock.is_urged(shard.id) {
                    self.restart(&stock, &membership, shard);
                }
            }
        }
    }

    /// A leader that has made every split again has no snapshot that would overwrite a descendant.
    fn admit_snapshots(&self, stock: &Stock, shard: &ShardInfo) {
        let has_split = |it: &&Holding| it.last_hash.is_some_and(|it| it <= *shard.hashes.end());
        let leaders = stock.of(shard.id).map(|(_, it)| it).filter(|it| it.remains.leads);
        if let Some(logged) = leaders.filter(has_split).find_map(|it| it.remains.logged) {
            self.steward.replicas.lower_floor(shard.id.group(), logged.index);
        }
    }

    /// A claim is made one stock-taking before it is acted on, so of two claimants one sees the other.
    fn restart(&mut self, stock: &Stock, membership: &Membership, shard: &ShardInfo) {
        let Steward { cluster, replicas, .. } = &*self.steward;
        let (me, id) = (cluster.node_id(), shard.id);
        let claimants = stock.of(id).filter(|(_, it)| it.claims).map(|(node, _)| node);
        if stock.stranded(membership, id).or_else(|| stock.founder(membership, shard)) != Some(me) {
            self.claims.lock().retain(|it| *it != id || self.alone.contains(it));
        } else if stock.has(id) && stock.has_heirs(membership, shard, me) {
            // It is an election, and needs no claim.
            self.claims.lock().retain(|it| *it != id || self.alone.contains(it));
            replicas.bequeath(id.group());
        } else if !self.claims.lock().insert(id) && claimants.eq([me]) {
            let news = match stock.has(id) {
                true => "this shard goes on from this node's disk alone",
                false => "no disk has this shard, so it starts again empty",
            };
            tracing::warn!(shard = id.0, "{news}");
            self.alone.insert(id);
            replicas.go_on_alone(id.group());
        }
    }
}

/// Whether any disk has a shard whose birth its parent has lost. It waits for each of the shard's
/// nodes, except for one that is down and is the parent's too, since that is going on without it.
pub async fn has_survived(host: &Host, cluster: &Cluster, parent: ShardId, child: ShardId) -> bool {
    loop {
        let membership = cluster.membership().clone();
        let stock = Stock::take(host, &membership).await;
        let is_excused = |node: NodeId| {
            !membership.is_live(node)
                && membership.shard(parent).is_some_and(|it| it.replication.involves(node))
        };
        let mut holders =
            membership.shard(child).into_iter().flat_map(|it| &it.replication.replicas);
        if stock.has(child) || holders.all(|it| stock.0.contains_key(it) || is_excused(*it)) {
            return stock.has(child);
        }
        sleep(PAUSE / 10).await;
    }
}
