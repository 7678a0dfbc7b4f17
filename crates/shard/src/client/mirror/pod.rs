//! Who mirrors which slice of a source. It does no I/O.
//!
//! The nodes of a zone stand in a line, by id, and take the slices in turn. Each run of as many
//! nodes as there are slices is a *pod*. Zones too small for a pod share one line.
//!
//! Nodes that are down keep their places, so that a failure moves nobody's slice. Two nodes that
//! disagree about any of this only cost each other a call.
//!
//! Cache nodes come and go, so they stand in no line, and nobody relies on their mirrors. Each goes by the
//! pod of one node that does.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use tributary_epoch::steering::mix;
use tributary_epoch::{Member, Membership, NodeId};

/// How many mirrors are seeded from one.
const FAN_OUT: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pod {
    pub own: usize,
    /// For each slice, its holder in this pod and then a stand-in from another.
    holders: Vec<SmallVec<[NodeId; 2]>>,
    /// Whom to seed from: its donor, or failing that the donor's, and so on. The last resort is the shards.
    pub donors: Vec<NodeId>,
}

impl Pod {
    /// `None` if `me` is no longer a member.
    pub fn new(membership: &Membership, me: NodeId, slices: usize) -> Option<Pod> {
        if let Some(member) = membership.node(me).filter(|it| !it.has_disk()) {
            return Self::borrowed(membership, member, slices);
        }
        let mut zones = BTreeMap::<&str, usize>::new();
        membership.nodes_with_disks().for_each(|node| *zones.entry(&node.zone).or_default() += 1);
        let line_of = |node| Self::line_of(node, &zones, slices.max(FAN_OUT));
        let (mut lines, mut numbers) = (Vec::<Vec<NodeId>>::new(), BTreeMap::new());
        for node in membership.nodes_with_disks() {
            let number = *numbers.entry(line_of(node)).or_insert(lines.len());
            lines.resize_with(numbers.len(), Vec::new);
            lines[number].push(node.id);
        }
        let ours = numbers[&line_of(membership.node(me)?)];
        let line = &lines[ours];
        let rank = line.binary_search(&me).ok()?;
        let (pod, own) = (rank / slices, rank % slices);
        let holders = |slice: usize| -> SmallVec<_> {
            // The last pod may lack some slices, and borrows those from the one before.
            let pods = (line.len() + slices - 1 - slice) / slices;
            let near = pod.min(pods.saturating_sub(1));
            // Each member has another stand-in, so that a dead node's load is spread.
            let other = (pods > 1).then(|| (near + 1 + own % (pods - 1)) % pods);
            let pods = [near].into_iter().chain(other);
            pods.filter_map(|pod| line.get(pod * slices + slice).copied()).collect()
        };
        let nearer = |(line, pod): &(usize, usize)| match pod.checked_sub(1) {
            Some(before) => Some((*line, before / FAN_OUT)),
            // The first pods of the lines form a tree too, so only one pod reads the shards.
            None => Some((line.checked_sub(1)? / FAN_OUT, 0)),
        };
        let above = std::iter::successors(nearer(&(ours, pod)), nearer);
        let donors = above.filter_map(|(line, pod)| lines[line].get(pod * slices + own).copied());
        Some(Pod { own, holders: (0..slices).map(holders).collect(), donors: donors.collect() })
    }

    /// That of a live node as near as can be, which is also the first donor.
    fn borrowed(membership: &Membership, me: &Member, slices: usize) -> Option<Pod> {
        let live = membership.nodes_with_disks().filter(|it| membership.is_live(it.id));
        let lot = |it: &Member| mix(u64::from(me.id.0) << 32 | u64::from(it.id.0));
        let lender = live.max_by_key(|it| (it.zone == me.zone, it.host() == me.host(), lot(it)))?;
        let mut pod = Pod::new(membership, lender.id, slices)?;
        pod.donors.insert(0, lender.id);
        Some(pod)
    }

    fn line_of<'a>(
        node: &'a Member,
        zones: &BTreeMap<&str, usize>,
        least: usize,
    ) -> Option<&'a str> {
        (zones[&*node.zone] >= least).then_some(&node.zone)
    }

    pub fn holders(&self, slice: usize) -> &[NodeId] {
        &self.holders[slice]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tributary_epoch::Amendment;

    use super::*;

    fn membership(nodes: u32, zones: u32) -> Membership {
        let mut membership = Membership::default();
        for id in (1..=nodes).map(NodeId) {
            let (address, zone) = (format!("n:{}", id.0).into(), format!("z{}", id.0 % zones));
            let member = Member::new(id, address, zone);
            membership.amend(&Amendment::Member(member));
        }
        membership
    }

    #[test]
    fn a_pod_has_every_slice_in_its_zone_and_no_node_serves_many_others() {
        for (nodes, zones, slices) in [(400, 1, 12), (100, 3, 12), (40, 40, 3), (9, 2, 1)] {
            let membership = membership(nodes, zones);
            let pod = |id| Pod::new(&membership, id, slices).unwrap();
            let (mut callers, mut seeded) = (BTreeMap::<_, BTreeSet<_>>::new(), 0);
            for me in membership.nodes() {
                let ours = pod(me.id);
                for slice in 0..slices {
                    for holder in ours.holders(slice) {
                        assert_eq!(pod(*holder).own, slice);
                        assert!(
                            zones == nodes || membership.node(*holder).unwrap().zone == me.zone
                        );
                    }
                    callers.entry(ours.holders(slice)[0]).or_default().insert(me.id);
                }
                assert!(ours.donors.iter().all(|it| *it < me.id && pod(*it).own == ours.own));
                seeded += usize::from(ours.donors.is_empty());
            }
            assert!(callers.values().all(|callers| callers.len() < 2 * slices));
            assert!(seeded <= slices);
        }
    }
}
