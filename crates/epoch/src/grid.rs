//! Which third node carries the calls of two that seldom talk.
//!
//! Every node writes to every shard, and building an index has every shard read from every other.
//! Among a thousand nodes that would be a million connections, each used once in many seconds. So
//! ids are laid out in a square, and such a call goes along a row and then a column. A node then
//! has connections to about twice the square root of their number.

use tributary_host::Address;

use crate::{Member, Membership, NodeId, NodeState};

/// `None` if the two are in line, or both corners between them are unwell.
pub(crate) fn go_between(me: NodeId, to: &Address, membership: &Membership) -> Option<Address> {
    let (from, to) = (membership.node(me)?, membership.node_at(to)?);
    let side = membership.next_node_id().0.isqrt() + 1;
    let corner =
        |row: &Member, column: &Member| NodeId(row.id.0 / side * side + column.id.0 % side);
    let corners = [corner(from, to), corner(to, from)];
    if corners.contains(&me) {
        return None;
    }
    let is_well = |it: &&Member| it.state == NodeState::Up && !membership.is_slow(it.id);
    let corners = corners.into_iter().filter_map(|id| membership.node(id)).filter(is_well);
    let best = corners.min_by_key(|it| it.zone != from.zone && it.zone != to.zone)?;
    Some(best.address.clone())
}
