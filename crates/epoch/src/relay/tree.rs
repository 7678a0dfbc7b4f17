//! The shape of the relay tree.
//!
//! Each level adds four hops to every write. So the tree is flat while the root can [afford](super::bulk) that, and otherwise
//! has two levels: about √N relays, over which the other nodes of their host or zone are dealt out evenly. The
//! sequencer's voters have work enough, so they are leaves. The top hangs from a vacant slot, which the
//! sequencer's leader fills.
//!
//! Invariant: the shape does not depend on who leads, or who is down or slow. So one failure moves
//! only its own children, and nodes that disagree about it still agree on who is nearer the top.

use std::collections::BTreeMap;

use crate::owners::elect;
use crate::{Member, Membership, NodeId, NodeState};

/// No node has this id.
const VACANT: NodeId = NodeId(0);
/// A host with this many nodes is worth a relay of its own, so that each frame reaches it once.
const CROWD: usize = 16;

/// Each node with the one above it.
pub(super) struct Tree(Vec<(NodeId, NodeId)>);

impl Tree {
    pub fn of(membership: &Membership, flat_nodes: usize) -> Tree {
        if membership.nodes().len() <= flat_nodes {
            return Tree(membership.nodes().map(|member| (member.id, VACANT)).collect());
        }
        let size = membership.nodes().len().saturating_sub(1).isqrt() + 1;
        let mut places = places(membership, size);
        let take_relays = |place: &mut Vec<NodeId>| {
            let fit = place.iter().filter(|it| !membership.is_novice(**it)).count();
            Vec::from_iter(place.drain(..place.len().div_ceil(size).min(fit)))
        };
        let relays = Vec::from_iter(places.iter_mut().map(take_relays));
        let all = relays.concat();
        let mut tree = Vec::from_iter(all.iter().map(|relay| (*relay, VACANT)));
        for (leaves, relays) in places.into_iter().zip(&relays) {
            let relays = if relays.is_empty() { &all } else { relays };
            let (passing, staying): (Vec<_>, Vec<_>) =
                leaves.into_iter().partition(|it| membership.is_cache_node(*it));
            tree.extend(staying.into_iter().zip(relays.iter().copied().cycle()));
            // By lot, so that one that comes or goes moves no other.
            let by_lot = |it: NodeId| (it, elect(it.0.into(), relays).unwrap_or(VACANT));
            tree.extend(passing.into_iter().map(by_lot));
        }
        Tree(tree)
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
        let turn = crate::ids::mix(orphan.0.into()) as usize % siblings.len().max(1);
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

/// The nodes of each host, or else of each zone, or else all of them: whichever first makes no more than
/// `most` places. Those that should relay come first, and are on different hosts if they can be.
fn places(membership: &Membership, most: usize) -> Vec<Vec<NodeId>> {
    let (mut seen, mut members) = (BTreeMap::<_, usize>::new(), Vec::from_iter(membership.nodes()));
    members.sort_by_cached_key(|member| {
        let on_host = *seen.entry(member.host()).and_modify(|count| *count += 1).or_default();
        let is_voter = membership.sequencer().replicas.contains(&member.id);
        (membership.is_novice(member.id), is_voter, !member.has_disk(), on_host)
    });
    let group = |place: fn(&Member) -> (&str, &str)| {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        members.iter().for_each(|member| places.entry(place(member)).or_default().push(member.id));
        Vec::from_iter(places.into_values())
    };
    let finest = [group(|it| (&it.zone, it.host())), group(|it| (&it.zone, ""))];
    let most = most.max(members.len() / CROWD);
    finest.into_iter().find(|it| it.len() <= most).unwrap_or_else(|| group(|_| ("", "")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Amendment, Group, Replication};

    fn member(id: u32, per_host: u32, zones: u32) -> Member {
        let host = (id - 1) / per_host;
        let (address, zone) = (format!("host{host}:{id}").into(), format!("zone{}", host % zones));
        Member::new(NodeId(id), address, zone)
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
            Tree::of(&membership, 16).parents(NodeId(2), NodeId(1), &membership)
        };
        assert_eq!(parents(&[Up, Up, Down]), [NodeId(1), NodeId(3)]);
        assert_eq!(parents(&[Up, Up, Down, Up]), [NodeId(1), NodeId(4)]);
    }

    #[test]
    fn a_frame_takes_two_hops_at_most_and_only_the_first_leaves_a_zone() {
        for (nodes, per_host, zones, most_children, most_hops) in [
            (16, 1, 3, 15, 1),
            (40, 1, 1, 8, 2),
            (40, 5, 4, 8, 2),
            (200, 200, 1, 15, 2),
            (400, 1, 3, 21, 2),
            (400, 1, 400, 20, 2),
            (1000, 100, 1, 40, 2),
            (1000, 4, 3, 33, 2),
        ] {
            let membership = membership((1..=nodes).map(|id| member(id, per_host, zones)));
            let (tree, root) = (Tree::of(&membership, 16), NodeId(1));
            let others = || membership.nodes().filter(|it| it.id != root);
            let parents: BTreeMap<_, _> =
                others().map(|it| (it.id, tree.parents(it.id, root, &membership)[0])).collect();
            let parent = |it: &Member| membership.node(parents[&it.id]).unwrap();
            for leaf in others().filter(|it| parent(it).id != root) {
                assert!(parent(leaf).zone == leaf.zone || zones == nodes);
                assert!(parent(leaf).host() == leaf.host() || per_host < 100);
            }
            for Member { id, .. } in membership.nodes() {
                let children = parents.values().filter(|parent| *parent == id).count();
                let hops = std::iter::successors(parents.get(id), |it| parents.get(it)).count();
                assert!(
                    children <= most_children && hops <= most_hops,
                    "{nodes} {per_host} {zones}"
                );
                assert!(children == 0 || id.0 > 5 || *id == root);
            }
        }
    }
}
