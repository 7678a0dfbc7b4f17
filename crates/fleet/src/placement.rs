//! Where replicas and leaders should be: pure functions of the membership and the weights.
//!
//! The planner only changes what is *wanted*. A group's leader gets there by itself, and reports
//! when it has.
//!
//! Invariants: a group is given one new replica at a time, and a shard never fewer than it had, a node
//! receives one at a time, and only so many groups move at once. Every move either replaces a lost
//! or draining replica, adds a missing one, drops a spare voter of the sequencer, spreads a group over more zones, gives the sequencer
//! better seats or evens out the load, so planning comes to an end.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tributary_epoch::steering::mix;
use tributary_epoch::{
    Amendment, Group, Member, Membership, NodeId, NodeRole, NodeState, Position, Replication,
    ShardId, ShardInfo, need_keepers,
};

use crate::growth::{UNIT, Weights};

/// Five voters outlive the loss of any shard's majority of three, and the sequencer never survives
/// fewer failures than a shard does. Beyond two the number is odd: four survive no more failures than
/// three, and cannot take a clean restart beside one.
pub(crate) fn sequencer_size(nodes: usize, factor: usize) -> usize {
    let most = nodes.min((factor | 1).max(5));
    if most > 2 { (most - 1) | 1 } else { most }
}

/// Whether every group has as many replicas as those of the `nodes` that are staying can give it.
pub fn is_replicated(membership: &Membership, nodes: &[NodeId]) -> bool {
    let factor = membership.replication_factor();
    membership.groups().all(|(group, it)| {
        let members = nodes.iter().filter_map(|id| membership.node(*id));
        let nodes = members.filter(|node| node.may_hold(group) && !node.draining).count();
        let size = if group == Group::Sequencer { sequencer_size(nodes, factor) } else { factor };
        it.replicas.len() >= size.min(nodes)
    })
}

/// Orders nodes so that neighbours are in different zones.
fn interleave_zones(members: &[Member]) -> Vec<&Member> {
    let mut seen = BTreeMap::<&str, usize>::new();
    let mut ranked = Vec::new();
    for member in members {
        let rank = seen.entry(&member.zone).or_default();
        *rank += 1;
        ranked.push((*rank, member));
    }
    ranked.sort_by_key(|(rank, member)| (*rank, &member.zone));
    ranked.into_iter().map(|(_, member)| member).collect()
}

pub(crate) fn first_voters(members: &[Member], factor: usize) -> Vec<&Member> {
    let mut voters = interleave_zones(members);
    voters.truncate(sequencer_size(members.len(), factor));
    voters
}

fn settled_on(mut replicas: Vec<NodeId>, wanted_leader: Option<NodeId>) -> Replication {
    replicas.sort_unstable();
    Replication { wanted: replicas.clone(), replicas, wanted_leader, ..Replication::default() }
}

/// How many shards a new cluster needs. If every store holds them all, a second would only cost. Otherwise each store
/// leads one, which spreads the replicas evenly over any number of stores, and a lost store's over several others.
pub(crate) fn fewest_shards(members: &[Member], factor: usize) -> usize {
    let stores = members.iter().filter(|member| member.role == NodeRole::Store).count();
    if stores > factor { stores } else { 1 }
}

/// The amendments that make a new cluster of `members`.
pub(crate) fn found(
    members: &[Member],
    voters: Vec<NodeId>,
    shards: usize,
    factor: usize,
) -> Vec<Amendment> {
    let mut amendments: Vec<_> = members.iter().cloned().map(Amendment::Member).collect();
    amendments.push(Amendment::ReplicationFactor(factor));
    amendments.push(Amendment::Replication(Group::Sequencer, settled_on(voters, None)));
    let mut order = interleave_zones(members);
    order.retain(|member| member.role == NodeRole::Store);
    let mut load = vec![0_usize; order.len()];
    (0..shards).for_each(|shard| load[shard % order.len()] += 1);
    let boundary = |shard: usize| ((shard as u64) << 32) / shards as u64;
    // If each node leads as many shards, neighbours hold each other's. A lookup of many keys then needs
    // one node of each such clique, and a tick's writes to all of its shards share packets and syncs.
    let cliques =
        if shards.is_multiple_of(order.len()) { (order.len() / factor).max(1) } else { 1 };
    let clique = |at: usize| (at / factor).min(cliques - 1);
    for shard in 0..shards {
        let mut chosen = vec![shard % order.len()];
        let cost = |at: usize, chosen: &[usize], load: &[usize]| {
            let crowding = chosen.iter().filter(|it| order[**it].zone == order[at].zone).count();
            let is_stranger = clique(at) != clique(chosen[0]);
            (crowding, is_stranger, load[at], mix(((shard as u64) << 32) | at as u64))
        };
        while chosen.len() < factor.min(order.len()) {
            let others = (0..order.len()).filter(|at| !chosen.contains(at));
            let best = others.min_by_key(|at| cost(*at, &chosen, &load)).expect("a node is left");
            load[best] += 1;
            chosen.push(best);
        }
        let replicas: Vec<_> = chosen.into_iter().map(|at| order[at].id).collect();
        let leader = replicas.first().copied();
        let end = (boundary(shard + 1) - 1) as u32;
        amendments.push(Amendment::Shard(ShardInfo {
            id: ShardId(shard as u32 + 1),
            hashes: boundary(shard) as u32..=end,
            first_end: end,
            birth: Position(0),
            splitting: None,
            replication: settled_on(replicas, leader),
        }));
    }
    amendments
}

/// The next steps towards a healthy, even placement. `lost` nodes have been down for too long, `shunned`
/// ones have lately failed to take a replica, and `estranged` ones are the ends of broken links.
pub(crate) fn plan(
    membership: &Membership,
    [lost, shunned, estranged]: [&BTreeSet<NodeId>; 3],
    weights: &Weights,
) -> Vec<Amendment> {
    let mut planner = Planner::new(membership, [lost, shunned, estranged], weights);
    let mut groups: Vec<_> = membership.groups().map(|(group, it)| (group, it.clone())).collect();
    groups.sort_by_key(|(group, _)| (*group != Group::Sequencer, Reverse(weigh(weights, *group))));
    for step in [Planner::repair, Planner::balance, Planner::choose_leader] {
        groups.iter_mut().for_each(|(group, replication)| step(&mut planner, *group, replication));
    }
    let changed =
        groups.into_iter().filter(|(group, it)| membership.replication(*group) != Some(it));
    let mut amendments: Vec<_> =
        changed.map(|(group, replication)| Amendment::Replication(group, replication)).collect();
    let gone = |member: &&Member| member.draining && member.state == NodeState::Down;
    let idle = |member: &&Member| {
        membership.groups().all(|(_, it)| !it.involves(member.id)) && !may_hide_seats(membership)
    };
    amendments.extend(
        membership.nodes_with_disks().filter(gone).filter(idle).map(|m| Amendment::Retire(m.id)),
    );
    amendments
}

/// Gives the sequencer's seat of one of the `tired` nodes to one that is not slow, if that is as safe a place.
pub(crate) fn relieve_voter(
    membership: &Membership,
    tired: &BTreeSet<NodeId>,
    unfit: [&BTreeSet<NodeId>; 3],
    weights: &Weights,
) -> Option<Amendment> {
    let (mut planner, mut it) =
        (Planner::new(membership, unfit, weights), membership.sequencer().clone());
    if !planner.may_move(Group::Sequencer, &it) || !it.replicas.iter().all(|it| planner.is_up(*it))
    {
        return None;
    }
    let successor = |&from: &NodeId| {
        let suits = |node| !membership.is_slow(node) && !planner.shunned.contains(&node);
        let (crowding, _, to) = planner.best_of(suits, &it.replicas, Some(from))?;
        let is_as_safe = crowding <= planner.crowding(&it.replicas, Some(from), planner.zone(from))
            && !planner.risks_keepers(&it.replicas, from, to);
        is_as_safe.then_some((from, to))
    };
    let (from, to) = it.replicas.iter().filter(|it| tired.contains(it)).find_map(successor)?;
    planner.start_move(Group::Sequencer, &mut it, Some(from), to);
    Some(Amendment::Replication(Group::Sequencer, it))
}

/// Whether a node may have a seat that the membership does not show, and which restarted replicas
/// would wait to hear from. A split gives the new shard its parent's voters, and is reported later.
/// A move that was called off leaves a learner, until a group that is mostly up removes it.
pub(crate) fn may_hide_seats(membership: &Membership) -> bool {
    let is_up = |id: &&NodeId| membership.node(**id).is_some_and(|it| it.state == NodeState::Up);
    let is_stopped =
        |it: &Replication| 2 * it.replicas.iter().filter(is_up).count() <= it.replicas.len();
    membership.shards().any(|it| it.splitting.is_some())
        || membership.groups().any(|(_, it)| is_stopped(it))
}

struct Planner<'a> {
    membership: &'a Membership,
    lost: &'a BTreeSet<NodeId>,
    shunned: &'a BTreeSet<NodeId>,
    estranged: &'a BTreeSet<NodeId>,
    weights: &'a Weights,
    /// The weight of the shard replicas, and of the leaders, that are wanted on each node.
    load: BTreeMap<NodeId, usize>,
    leading: BTreeMap<NodeId, usize>,
    /// By zone, the nodes that may receive a replica now, least loaded first.
    free: BTreeMap<&'a str, Vec<NodeId>>,
    /// For each node, the weight of the heaviest of its groups that is moving.
    unsettled: BTreeMap<NodeId, usize>,
    moves_left: usize,
    /// How many nodes there are to hold replicas.
    holders: usize,
}

impl<'a> Planner<'a> {
    fn new(
        membership: &'a Membership,
        [lost, shunned, estranged]: [&'a BTreeSet<NodeId>; 3],
        weights: &'a Weights,
    ) -> Planner<'a> {
        let mut load: BTreeMap<_, _> =
            membership.nodes_with_disks().map(|member| (member.id, 0)).collect();
        let (mut leading, mut receiving) = (load.clone(), BTreeSet::new());
        for (group, replication) in membership.groups() {
            let weight = weigh(weights, group);
            replication.wanted.iter().for_each(|node| *load.entry(*node).or_default() += weight);
            if let Some(leader) = replication.wanted_leader {
                *leading.entry(leader).or_default() += weight;
            }
            // A group without a majority cannot finish its move, and must not hold up others.
            if has_majority(membership, replication) {
                let new = replication.wanted.iter().filter(|it| !replication.replicas.contains(it));
                receiving.extend(new.copied().filter(|node| membership.is_live(*node)));
            }
        }
        let mut free = BTreeMap::<_, Vec<_>>::new();
        for member in membership.nodes_with_disks() {
            if member.state == NodeState::Up && !member.draining && !receiving.contains(&member.id)
            {
                free.entry(member.zone.as_str()).or_default().push(member.id);
            }
        }
        free.values_mut().for_each(|nodes| nodes.sort_by_key(|node| load[node]));
        let holders =
            membership.nodes_with_disks().filter(|m| !m.draining && !lost.contains(&m.id)).count();
        let moves_left = (holders / 4).max(2).saturating_sub(receiving.len());
        let unsettled = BTreeMap::new();
        Planner {
            membership,
            lost,
            shunned,
            estranged,
            weights,
            load,
            leading,
            free,
            unsettled,
            moves_left,
            holders,
        }
    }

    fn is_leaving(&self, node: NodeId) -> bool {
        self.lost.contains(&node) || self.membership.node(node).is_none_or(|it| it.draining)
    }

    fn may_hold(&self, node: NodeId, group: Group) -> bool {
        self.membership.node(node).is_some_and(|member| member.may_hold(group))
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.membership.node(node).is_some_and(|member| member.state == NodeState::Up)
    }

    fn zone(&self, node: NodeId) -> &'a str {
        self.membership.node(node).map_or("", |member| &member.zone)
    }

    /// The sequencer grows first. Until it has, one disk can take the whole cluster back in time,
    /// whatever the shards' other replicas hold.
    fn may_move(&self, group: Group, replication: &Replication) -> bool {
        self.moves_left > 0
            && (group == Group::Sequencer || self.membership.sequencer().replicas.len() > 1)
            && !replication.is_moving()
            && has_majority(self.membership, replication)
    }

    /// How many of a group's replicas, apart from `without`, are in a zone.
    fn crowding(&self, replicas: &[NodeId], without: Option<NodeId>, zone: &str) -> usize {
        replicas.iter().filter(|it| Some(**it) != without && self.zone(**it) == zone).count()
    }

    /// The best node to join a group in place of `without`, after its crowding and its load.
    fn target(
        &self,
        group: Group,
        replicas: &[NodeId],
        without: Option<NodeId>,
    ) -> Option<(usize, usize, NodeId)> {
        let suits = |node| self.may_hold(node, group) && !self.shunned.contains(&node);
        self.best_of(suits, replicas, without)
    }

    fn best_of(
        &self,
        suits: impl Fn(NodeId) -> bool,
        replicas: &[NodeId],
        without: Option<NodeId>,
    ) -> Option<(usize, usize, NodeId)> {
        let best_in_zone = |(zone, nodes): (&&str, &Vec<NodeId>)| {
            let node = *nodes.iter().find(|it| !replicas.contains(it) && suits(**it))?;
            Some((self.crowding(replicas, without, zone), self.load[&node], node))
        };
        self.free.iter().filter_map(best_in_zone).min()
    }

    fn start_move(&mut self, group: Group, it: &mut Replication, from: Option<NodeId>, to: NodeId) {
        it.wanted.retain(|node| Some(*node) != from);
        it.wanted.push(to);
        it.wanted.sort_unstable();
        self.moves_left -= 1;
        self.free.entry(self.zone(to)).or_default().retain(|node| *node != to);
        let weight = weigh(self.weights, group);
        *self.load.entry(to).or_default() += weight;
        from.into_iter().for_each(|from| *self.load.entry(from).or_default() -= weight);
    }

    /// Whether a move cannot end, would end sooner elsewhere, or keeps a dead replica from being replaced.
    fn must_call_off(&self, group: Group, it: &Replication) -> bool {
        let is_live = |node: &NodeId| self.membership.is_live(*node);
        let is_unfit = |node: &NodeId| {
            self.is_leaving(*node)
                || self.shunned.contains(node) && self.target(group, &it.replicas, None).is_some()
        };
        it.wanted.iter().filter(|node| !it.replicas.contains(node)).any(is_unfit)
            || it.wanted.iter().any(|node| self.is_leaving(*node) && !is_live(node))
                && it.replicas.iter().filter(|node| !it.wanted.contains(node)).any(is_live)
    }

    /// Replaces a replica that is lost or draining, or adds one that is missing.
    fn repair(&mut self, group: Group, it: &mut Replication) {
        if self.must_call_off(group, it) {
            let weight = weigh(self.weights, group);
            it.replicas.iter().for_each(|node| *self.load.entry(*node).or_default() += weight);
            it.wanted.iter().for_each(|node| *self.load.entry(*node).or_default() -= weight);
            it.wanted.clone_from(&it.replicas);
            return;
        }
        if !self.may_move(group, it) {
            return;
        }
        let factor = self.membership.replication_factor();
        let size = match group {
            Group::Sequencer => sequencer_size(self.holders, factor),
            Group::Shard(_) => factor,
        };
        let usual_size = if group == Group::Sequencer { size.max(3) } else { size };
        let leaving = it
            .replicas
            .iter()
            .copied()
            .filter(|it| self.is_leaving(*it) || !self.may_hold(*it, group));
        let from = leaving.min_by_key(|node| self.membership.is_live(*node));
        let has_spare = group == Group::Sequencer && it.replicas.len() > usual_size;
        let from = from.or_else(|| self.least_needed(it).filter(|_| has_spare));
        if from.is_none() && it.replicas.len() >= size {
            return;
        }
        // A node that has failed once is better than none.
        let last_resort = || self.best_of(|node| self.may_hold(node, group), &it.replicas, from);
        let target = self.target(group, &it.replicas, from).or_else(last_resort);
        if it.replicas.len() > usual_size {
            it.wanted.retain(|node| Some(*node) != from);
        } else if let Some((_, _, to)) = target {
            self.start_move(group, it, from, to);
        }
    }

    /// The voter that a group can best do without.
    fn least_needed(&self, it: &Replication) -> Option<NodeId> {
        it.replicas.iter().copied().max_by_key(|&node| {
            let crowding = self.crowding(&it.replicas, Some(node), self.zone(node));
            (!self.is_up(node), crowding, it.leader != Some(node))
        })
    }

    /// A heavy group leaves a clique one replica at a time. Lighter ones stay meanwhile, or they would
    /// fill the nodes that it is making for.
    fn balance(&mut self, group: Group, it: &mut Replication) {
        if !it.replicas.iter().all(|node| self.is_up(*node)) {
            return;
        }
        self.even_out(group, it);
        if group == Group::Sequencer {
            self.seat_store(it);
            self.improve_seats(it);
        }
        for node in it.replicas.iter().filter(|_| it.is_moving()) {
            let heaviest = self.unsettled.entry(*node).or_default();
            *heaviest = weigh(self.weights, group).max(*heaviest);
        }
    }

    /// Moves a replica of a healthy group to an emptier zone, or to an emptier node.
    fn even_out(&mut self, group: Group, it: &mut Replication) {
        if !self.may_move(group, it) {
            return;
        }
        let gain = |&from: &NodeId| {
            let (crowding, load, to) = self.target(group, &it.replicas, Some(from))?;
            let spread =
                self.crowding(&it.replicas, Some(from), self.zone(from)).checked_sub(crowding)?;
            let margin = margin(weigh(self.weights, group));
            let evened = self.load[&from].saturating_sub(load + margin);
            let stays = self.unsettled.get(&from).is_some_and(|heaviest| *heaviest > margin);
            let worthwhile = spread > 0 || (evened > 0 && group != Group::Sequencer && !stays);
            worthwhile.then_some((spread, evened, from, to))
        };
        if let Some((_, _, from, to)) = it.replicas.iter().filter_map(gain).max() {
            self.start_move(group, it, Some(from), to);
        }
    }

    /// While the sequencer has room for every store, a voter makes way for one, if it then [needs no
    /// keepers](need_keepers). Among so few stores, those cannot be had once a shard has lost its majority.
    fn seat_store(&mut self, it: &mut Replication) {
        let is_store =
            |node| self.membership.node(node).is_some_and(|it| it.role == NodeRole::Store);
        let stores = self.load.keys().filter(|it| is_store(**it) && !self.is_leaving(**it)).count();
        if stores >= it.replicas.len()
            || !self.may_move(Group::Sequencer, it)
            || !need_keepers(&it.replicas, self.membership)
        {
            return;
        }
        let gain = |&from: &NodeId| {
            let suits = |node| is_store(node) && !self.shunned.contains(&node);
            let (crowding, _, to) = self.best_of(suits, &it.replicas, Some(from))?;
            let spread =
                self.crowding(&it.replicas, Some(from), self.zone(from)).checked_sub(crowding)?;
            let seats =
                Vec::from_iter(it.replicas.iter().map(|&it| if it == from { to } else { it }));
            let suffices = !need_keepers(&seats, self.membership);
            suffices.then_some((spread, it.leader != Some(from), from, to))
        };
        let voters = it.replicas.iter().filter(|node| !is_store(**node));
        if let Some((.., from, to)) = voters.filter_map(gain).max() {
            self.start_move(Group::Sequencer, it, Some(from), to);
        }
    }

    /// Moves a seat of the sequencer off a machine that has another, or among many stores to a node that is only a voter and so has
    /// no other work. It is never at the price of a zone, or of [keepers that may be lacking](Self::risks_keepers).
    fn improve_seats(&mut self, it: &mut Replication) {
        if !self.may_move(Group::Sequencer, it) {
            return;
        }
        let (membership, spares_stores) = (self.membership, !self.has_few_stores(&it.replicas));
        let seated = Vec::from_iter(it.replicas.iter().filter_map(|id| membership.node(*id)));
        let cost = |node: &Member, without: NodeId| {
            let others = || seated.iter().filter(|it| it.id != without);
            let in_zone = others().filter(|it| it.zone == node.zone).count();
            let on_host = others().filter(|it| it.host() == node.host()).count();
            (in_zone, on_host, spares_stores && node.role != NodeRole::Voter)
        };
        let suits = |id: &&NodeId| {
            !it.replicas.contains(id) && !membership.is_slow(**id) && !self.shunned.contains(id)
        };
        let spare =
            self.free.values().flatten().filter(suits).filter_map(|id| membership.node(*id));
        let mut moves = Vec::new();
        for to in spare {
            for from in seated.iter().filter(|from| cost(to, from.id) < cost(from, from.id)) {
                moves.push((cost(to, from.id), it.leader == Some(from.id), from.id, to.id));
            }
        }
        moves.sort_unstable();
        let is_as_safe =
            |&(.., from, to): &(_, _, _, _)| !self.risks_keepers(&it.replicas, from, to);
        if let Some((.., from, to)) = moves.into_iter().find(is_as_safe) {
            self.start_move(Group::Sequencer, it, Some(from), to);
        }
    }

    /// Whether keepers may not be had once a shard has lost its majority, so that stores are worth their `seats`.
    fn has_few_stores(&self, seats: &[NodeId]) -> bool {
        let stores = self
            .membership
            .nodes()
            .filter(|it| it.role == NodeRole::Store && !self.is_leaving(it.id));
        stores.count() <= seats.len().max(2 * self.membership.replication_factor())
    }

    /// Whether moving a seat would make the sequencer [need keepers](need_keepers), among few stores.
    fn risks_keepers(&self, seats: &[NodeId], from: NodeId, to: NodeId) -> bool {
        let moved = Vec::from_iter(seats.iter().map(|&it| if it == from { to } else { it }));
        self.has_few_stores(seats)
            && need_keepers(&moved, self.membership)
            && !need_keepers(seats, self.membership)
    }

    fn choose_leader(&mut self, group: Group, it: &mut Replication) {
        let is_slow = |node: NodeId| self.membership.is_slow(node);
        // Only its leader can bring a replica up to date.
        let is_split = self.estranged.iter().filter(|node| it.involves(**node)).count() > 1;
        let holds_up = |node: NodeId| is_split && self.estranged.contains(&node);
        let fit =
            |node: &NodeId| it.wanted.contains(node) && !self.is_leaving(*node) && !holds_up(*node);
        let candidates = it.replicas.iter().copied().filter(|node| fit(node) && self.is_up(*node));
        let best = candidates.filter(|node| !is_slow(*node)).min_by_key(|node| self.leading[node]);
        if group == Group::Sequencer {
            // Any voter will do, so it is only ever asked to get away from one that is in the way.
            it.wanted_leader =
                best.filter(|_| it.leader.is_some_and(|node| is_slow(node) || holds_up(node)));
            return;
        }
        let Some(best) = best else { return };
        let (current, weight) = (it.wanted_leader.filter(fit), weigh(self.weights, group));
        if current
            .is_none_or(|current| self.leading[&current] > self.leading[&best] + margin(weight))
        {
            *self.leading.entry(best).or_default() += weight;
            if let Some(former) = it.wanted_leader.replace(best) {
                *self.leading.entry(former).or_default() -= weight;
            }
        }
    }
}

fn weigh(weights: &Weights, group: Group) -> usize {
    match group {
        Group::Sequencer => 0,
        Group::Shard(shard) => weights.get(&shard).copied().unwrap_or(UNIT),
    }
}

/// Two nodes must differ by more than this for a shard to move between them. Its own weight would
/// do, but then noise in the weights would move it back.
fn margin(weight: usize) -> usize {
    weight * 3 / 2
}

fn has_majority(membership: &Membership, replication: &Replication) -> bool {
    let live = replication.replicas.iter().filter(|node| membership.is_live(**node));
    2 * live.count() > replication.replicas.len()
}

#[cfg(test)]
mod tests;
