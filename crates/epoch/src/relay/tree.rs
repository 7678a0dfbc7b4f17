//! The shape of the relay tree.
//!
//! Ids are laid out as a heap under a vacant slot 0, which the sequencer's leader fills. So the
//! shape does not depend on who leads or who is down, and one failure moves only its own children.

use crate::{Membership, NodeId, NodeState};

const FAN_OUT: u32 = 8;
/// With more nodes than this, the children of the root's own slot go to their uncles. That adds no
/// level to such a tree, and halves what the busiest node sends.
const ROOT_SPARED_FROM: usize = 2 * FAN_OUT as usize;

fn slot_above(slot: u32) -> u32 {
    slot.saturating_sub(1) / FAN_OUT
}

/// The slot's siblings, starting from one that depends on `turn`, so that orphans spread out.
fn siblings(slot: u32, turn: u32) -> impl Iterator<Item = u32> {
    let first = slot_above(slot) * FAN_OUT + 1;
    (0..FAN_OUT).map(move |step| first + (turn + step) % FAN_OUT).filter(move |it| *it != slot)
}

/// Whom `node` would have as its parent, best first. Up to the root, each is nearer the top than
/// `node`, so a tree of first choices has no cycle. The rest are a way round a broken link.
pub(super) fn parents(node: NodeId, root: NodeId, membership: &Membership) -> Vec<NodeId> {
    let spared = Some(root.0).filter(|_| membership.nodes().len() > ROOT_SPARED_FROM);
    let usable =
        |slot: &u32| *slot != node.0 && Some(*slot) != spared && membership.is_live(NodeId(*slot));
    let (mut slots, mut slot) = (Vec::new(), node.0);
    while slot_above(slot) > 0 {
        slot = slot_above(slot);
        slots.extend(Some(slot).filter(usable));
        slots.extend(siblings(slot, node.0).filter(usable).take(2));
    }
    slots.push(root.0);
    if slot == node.0 {
        let others = || siblings(slot, node.0).filter(|it| *it != root.0);
        slots.extend(others().filter(usable).take(3));
        if slots == [root.0] {
            // A node that cannot hear the root does not hear who has come back either.
            let may_be_back = |it: &u32| {
                membership.node(NodeId(*it)).is_some_and(|it| it.state == NodeState::Down)
            };
            slots.extend(others().filter(may_be_back).take(2));
        }
    }
    slots.into_iter().filter(|slot| *slot != node.0).map(NodeId).collect()
}

/// The nodes whose first choice `node` is when all are up.
pub(super) fn children(node: NodeId, root: NodeId) -> impl Iterator<Item = NodeId> {
    let below = |slot: u32| (1..=FAN_OUT).map(move |step| NodeId(slot * FAN_OUT + step));
    let top = below(0).filter(move |_| node == root);
    top.chain(below(node.0)).filter(move |child| *child != root)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Amendment, Member};

    fn membership(states: &[NodeState]) -> Membership {
        let mut membership = Membership::default();
        for (id, &state) in (1..).map(NodeId).zip(states) {
            let (address, zone) = (format!("n:{}", id.0).into(), String::new());
            let member = Member { id, address, zone, state, draining: false };
            membership.amend(&Amendment::Member(member));
        }
        membership
    }

    #[test]
    fn a_node_that_was_last_known_to_be_down_is_the_last_way_round_a_broken_link() {
        use NodeState::{Down, Up};
        let parents = |states| parents(NodeId(2), NodeId(1), &membership(states));
        assert_eq!(parents(&[Up, Up, Down]), [NodeId(1), NodeId(3)]);
        assert_eq!(parents(&[Up, Up, Down, Up]), [NodeId(1), NodeId(4)]);
    }
}
