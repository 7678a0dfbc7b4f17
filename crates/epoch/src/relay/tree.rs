//! The shape of the relay tree.
//!
//! A frame crosses to each zone a few times, to each host once, and is then passed round that host.
//! Each level's children are dealt out evenly over the level above. The sequencer's voters have
//! work enough, so they come last and are leaves. The top hangs from a vacant slot, which the
//! sequencer's leader fills.
//!
//! Invariant: the shape does not depend on who leads, or who is down or slow. So one failure moves
//! only its own children, and nodes that disagree about it still agree on who is nearer the top.

use std::collections::BTreeMap;

use crate::{Member, Membership, NodeId, NodeState};

/// A relay sends each frame to about this many. More would load it, and fewer would add hops to
/// every write: a thousand nodes need four levels.
const FAN_OUT: usize = 8;
/// No node has this id.
const VACANT: NodeId = NodeId(0);

/// Each node with the one above it.
pub(super) struct Tree(Vec<(NodeId, NodeId)>);

impl Tree {
    pub fn of(membership: &Membership) -> Tree {
        let mut tree = Tree(Vec::with_capacity(membership.nodes().len()));
        let zones = hosts_by_zone(membership);
        let (entries, mut top) = ((FAN_OUT / zones.len().max(1)).max(1), Vec::new());
        for hosts in &zones {
            let heads: Vec<_> = hosts.iter().map(|nodes| nodes[0]).collect();
            let (first, others) = heads.split_at(entries.min(heads.len()));
            top.extend(first);
            tree.hang(first, others);
            hosts.iter().for_each(|nodes| tree.hang(&nodes[..1], &nodes[1..]));
        }
        top.sort_by_key(|node| membership.sequencer().replicas.contains(node));
        tree.hang(&[VACANT], &top);
        tree
    }

    /// Puts `rest` under `level`, in as few further levels as will hold them.
    fn hang<'a>(&mut self, mut level: &'a [NodeId], mut rest: &'a [NodeId]) {
        while !rest.is_empty() {
            let (next, deeper) = rest.split_at(rest.len().min(FAN_OUT * level.len()));
            self.0.extend(next.iter().copied().zip(level.iter().copied().cycle()));
            (level, rest) = (next, deeper);
        }
    }

    fn above(&self, node: NodeId) -> NodeId {
        self.0.iter().find(|(child, _)| *child == node).map_or(VACANT, |(_, parent)| *parent)
    }

    fn below(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(move |(_, parent)| *parent == node).map(|(child, _)| *child)
    }

    /// Starting from one that depends on `orphan`, so that orphans spread out.
    fn siblings(&self, node: NodeId, orphan: NodeId) -> Vec<NodeId> {
        let mut siblings: Vec<_> = self.below(self.above(node)).filter(|it| *it != node).collect();
        let turn = crate::membership::mix(orphan.0.into()) as usize % siblings.len().max(1);
        siblings.rotate_left(turn);
        siblings
    }

    /// Whom `node` would have as its parent, best first. Up to the root, each is nearer the top than
    /// `node`, so a tree of first choices has no cycle. The rest are a way round a broken link.
    pub fn parents(&self, node: NodeId, root: NodeId, membership: &Membership) -> Vec<NodeId> {
        let usable = |it: &NodeId| *it != root && membership.is_live(*it);
        let quick = |it: &NodeId| usable(it) && !membership.is_slow(*it);
        let (mut choices, mut ancestor) = (Vec::new(), self.above(node));
        let is_at_top = ancestor == VACANT;
        while ancestor != VACANT {
            choices.extend(Some(ancestor).filter(quick));
            choices.extend(self.siblings(ancestor, node).into_iter().filter(quick).take(2));
            ancestor = self.above(ancestor);
        }
        choices.extend(Some(root).filter(|root| *root != node));
        if is_at_top {
            let others = self.siblings(node, node);
            choices.extend(others.iter().copied().filter(usable).take(3));
            if choices == [root] {
                // A node that cannot hear the root does not hear who has come back either.
                let may_be_back = |it: &NodeId| {
                    *it != root
                        && membership.node(*it).is_some_and(|it| it.state == NodeState::Down)
                };
                choices.extend(others.into_iter().filter(may_be_back).take(2));
            }
        }
        choices
    }

    /// The nodes whose first choice `node` is when all are well.
    pub fn children(&self, node: NodeId, root: NodeId) -> Vec<NodeId> {
        let parent = if node == root { VACANT } else { node };
        self.below(parent).filter(|child| *child != root).collect()
    }
}

/// For each zone its hosts, and for each host its nodes, those that should relay first.
fn hosts_by_zone(membership: &Membership) -> Vec<Vec<Vec<NodeId>>> {
    let mut members: Vec<_> = membership.nodes().collect();
    if members.len() <= FAN_OUT {
        return vec![members.iter().map(|member| vec![member.id]).collect()];
    }
    members.sort_by_key(|member| membership.sequencer().replicas.contains(&member.id));
    // On a single host there is no crossing to save, and one head would only add a level.
    let has_one_host = members.iter().all(|it| it.host() == members[0].host());
    let (mut zones, mut places) = (BTreeMap::<_, Vec<Vec<_>>>::new(), BTreeMap::new());
    for member @ Member { id, address, zone, .. } in members {
        let hosts = zones.entry(zone).or_default();
        let host = if has_one_host { address.as_str() } else { member.host() };
        let place = *places.entry((zone, host)).or_insert(hosts.len());
        hosts.resize_with(hosts.len().max(place + 1), Vec::new);
        hosts[place].push(*id);
    }
    zones.into_values().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Amendment, Group, Replication};

    fn member(id: u32, per_host: u32, zones: u32) -> Member {
        let host = (id - 1) / per_host;
        let (address, zone) = (format!("host{host}:{id}").into(), format!("zone{}", host % zones));
        Member { id: NodeId(id), address, zone, state: NodeState::Up, draining: false }
    }

    fn membership(members: impl IntoIterator<Item = Member>) -> Membership {
        let mut membership = Membership::default();
        members.into_iter().for_each(|member| membership.amend(&Amendment::Member(member)));
        let voters =
            Replication { replicas: (1..=5).map(NodeId).collect(), ..Replication::default() };
        membership.amend(&Amendment::Replication(Group::Sequencer, voters));
        membership
    }

    #[test]
    fn a_node_that_was_last_known_to_be_down_is_the_last_way_round_a_broken_link() {
        use NodeState::{Down, Up};
        let parents = |states: &[NodeState]| {
            let members =
                (1..).zip(states).map(|(id, &state)| Member { state, ..member(id, 1, 1) });
            let membership = membership(members);
            Tree::of(&membership).parents(NodeId(2), NodeId(1), &membership)
        };
        assert_eq!(parents(&[Up, Up, Down]), [NodeId(1), NodeId(3)]);
        assert_eq!(parents(&[Up, Up, Down, Up]), [NodeId(1), NodeId(4)]);
    }

    #[test]
    fn a_frame_reaches_each_host_once_and_no_node_sends_it_many_times() {
        for (nodes, per_host, zones, most_children, most_hops) in [
            (40, 1, 1, 8, 2),
            (40, 5, 4, 8, 2),
            (200, 200, 1, 8, 3),
            (400, 1, 3, 8, 4),
            (400, 1, 400, 8, 3),
            (1000, 100, 1, 9, 5),
            (1000, 4, 3, 11, 4),
        ] {
            let membership = membership((1..=nodes).map(|id| member(id, per_host, zones)));
            let (tree, root) = (Tree::of(&membership), NodeId(1));
            let others = || membership.nodes().filter(|it| it.id != root);
            let parents: BTreeMap<_, _> =
                others().map(|it| (it.id, tree.parents(it.id, root, &membership)[0])).collect();
            let parent = |it: &Member| membership.node(parents[&it.id]).unwrap();
            // The root is spared the children of its own place, so they hang from other hosts.
            let usual = || others().filter(|it| tree.above(it.id) != root);
            let crossings = usual().filter(|it| parent(it).host() != it.host()).count();
            assert!(crossings <= (nodes / per_host) as usize);
            let between_zones = usual().filter(|it| parent(it).zone != it.zone).count();
            assert!(between_zones <= FAN_OUT.max(zones as usize));
            for Member { id, .. } in membership.nodes() {
                let children = parents.values().filter(|parent| *parent == id).count();
                let hops = std::iter::successors(parents.get(id), |it| parents.get(it)).count();
                assert!(
                    children <= most_children && hops <= most_hops,
                    "{nodes} {per_host} {zones}"
                );
                assert!(children == 0 || id.0 > 5 || *id == root || per_host > 1);
            }
        }
    }
}
