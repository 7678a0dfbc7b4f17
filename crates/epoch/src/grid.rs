//! Which third node carries the calls of two that seldom talk.
//!
//! Every node writes to every shard, and building an index has every shard read from every other.
//! Among a thousand nodes that would be a million connections, each used once in many seconds. So
//! the nodes stand in *rows* of about the square root of their number, and each member of a row
//! looks after a share of all the other nodes. A call goes to the member of the caller's row who
//! looks after its target, so a node has connections to about twice that root.
//!
//! A row is whole hosts of one zone where it can be. So the extra hop seldom crosses a zone, and
//! where many nodes share a machine it does not touch the network.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use rustc_hash::FxHashMap;
use tributary_host::Address;

use crate::{Member, Membership, NodeId, NodeState};

/// How many more peers a node connects to if no other shares its machine's sockets.
const ROOM_ALONE: usize = 4;

pub(crate) struct Grid {
    me: NodeId,
    fully_connected: usize,
    rows: ArcSwapOption<Rows>,
}

struct Rows {
    /// Stays the same for as long as the members do.
    census: (NodeId, usize),
    rows: Vec<Vec<NodeId>>,
    places: FxHashMap<Address, Square>,
    /// This node's, unless it connects to everyone.
    own: Option<Square>,
}

#[derive(Clone, Copy)]
struct Square {
    row: usize,
    /// Among all the nodes.
    rank: usize,
}

fn census(membership: &Membership) -> (NodeId, usize) {
    (membership.next_node_id(), membership.nodes().len())
}

impl Grid {
    pub fn new(me: NodeId, fully_connected: usize) -> Grid {
        Grid { me, fully_connected, rows: ArcSwapOption::empty() }
    }

    /// `None` if the call should go directly.
    pub fn go_between(&self, to: &Address, membership: &Membership) -> Option<Address> {
        if membership.nodes().len() <= self.fully_connected {
            return None;
        }
        let known = self.rows.load_full().filter(|rows| rows.census == census(membership));
        let rows = known.unwrap_or_else(|| {
            let rows = Arc::new(self.lay_out(membership));
            self.rows.store(Some(rows.clone()));
            rows
        });
        let (from, to) = (rows.own?, *rows.places.get(to)?);
        let corner = |near: Square, far: Square| {
            let row = &rows.rows[near.row];
            row[far.rank % row.len()]
        };
        let is_well = |it: &&Member| it.state == NodeState::Up && !membership.is_slow(it.id);
        let corners = [corner(from, to), corner(to, from)].map(|id| membership.node(id));
        let best = corners.into_iter().flatten().find(is_well)?;
        let is_third = best.id != self.me && rows.places.get(&best.address)?.rank != to.rank;
        (from.row != to.row && is_third).then(|| best.address.clone())
    }

    fn lay_out(&self, membership: &Membership) -> Rows {
        let mut members: Vec<_> = membership.nodes().collect();
        members.sort_by_key(|it| (&it.zone, it.host()));
        let side = members.len().isqrt() + 1;
        let (mut rows, mut places, mut own) = (vec![Vec::new()], FxHashMap::default(), None);
        for host in members.chunk_by(|a, b| a.host() == b.host()) {
            let room = self.fully_connected * if host.len() == 1 { ROOM_ALONE } else { 1 };
            for part in host.chunks(host.len().div_ceil(host.len().div_ceil(side))) {
                if rows.last().is_some_and(|row| row.len() + part.len() > side) {
                    rows.push(Vec::new());
                }
                for member in part {
                    let place = Square { row: rows.len() - 1, rank: places.len() };
                    rows[place.row].push(member.id);
                    places.insert(member.address.clone(), place);
                    own = own.or((member.id == self.me && members.len() > room).then_some(place));
                }
            }
        }
        // A short last row would give each of its members many nodes to look after.
        if let [.., before, last] = &mut rows[..]
            && last.len() < side / 2
        {
            before.append(last);
            let row = rows.len() - 2;
            places.values_mut().chain(&mut own).for_each(|place| place.row = place.row.min(row));
        }
        Rows { census: census(membership), rows, places, own }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Amendment;

    fn membership(nodes: u32, hosts: u32) -> Membership {
        let mut membership = Membership::default();
        for id in (1..=nodes).map(NodeId) {
            let (address, zone) = (format!("h{}:{}", id.0 % hosts, id.0).into(), String::new());
            let member = Member::new(id, address, zone);
            membership.amend(&Amendment::Member(member));
        }
        membership
    }

    /// Whom a node calls in order to reach everyone.
    fn peers(membership: &Membership, me: u32) -> BTreeSet<Address> {
        let grid = Grid::new(NodeId(me), 128);
        let first_hop =
            |to: &Member| grid.go_between(&to.address, membership).unwrap_or(to.address.clone());
        membership.nodes().map(first_hop).collect()
    }

    #[test]
    fn a_node_has_few_peers_and_its_go_betweens_share_its_machine() {
        let crowded = membership(1000, 40);
        let peers_of_7 = peers(&crowded, 7);
        let far = peers_of_7.iter().filter(|it| !it.as_str().starts_with("h7:")).count();
        assert_eq!((peers_of_7.len() - far, far), (25, 39));
        for (nodes, hosts) in [(1000, 1000), (1000, 1), (600, 7), (130, 3)] {
            let membership = membership(nodes, hosts);
            let most = (1..=nodes).step_by(13).map(|me| peers(&membership, me).len()).max();
            assert!(most <= Some(3 * nodes.isqrt() as usize), "{nodes} on {hosts}: {most:?}");
        }
        assert_eq!(peers(&membership(400, 400), 7).len(), 400);
    }
}
