//! A set of nodes that is small on the wire, however many ids have been used and forgotten.
//!
//! Invariant: its words are in order and none is zero, so equal sets are equal values.

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// For each run of 64 ids that has any: its number, and a bit for each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeSet(Vec<(u32, u64)>);

fn place(NodeId(id): NodeId) -> (u32, u64) {
    (id / u64::BITS, 1 << (id % u64::BITS))
}

impl NodeSet {
    fn find(&self, run: u32) -> Result<usize, usize> {
        self.0.binary_search_by_key(&run, |(run, _)| *run)
    }

    fn add(&mut self, (run, bits): (u32, u64)) {
        match self.find(run) {
            Ok(at) => self.0[at].1 |= bits,
            Err(at) => self.0.insert(at, (run, bits)),
        }
    }

    pub fn insert(&mut self, node: NodeId) {
        self.add(place(node));
    }

    pub fn merge(&mut self, other: &NodeSet) {
        other.0.iter().for_each(|word| self.add(*word));
    }

    pub fn count(&self) -> u32 {
        self.0.iter().map(|(_, bits)| bits.count_ones()).sum()
    }

    pub fn remove(&mut self, node: NodeId) {
        let (run, bit) = place(node);
        let Ok(at) = self.find(run) else { return };
        self.0[at].1 &= !bit;
        if self.0[at].1 == 0 {
            self.0.remove(at);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().flat_map(|&(run, mut bits)| {
            std::iter::from_fn(move || {
                let lowest = bits.trailing_zeros();
                bits &= bits.checked_sub(1)?;
                Some(NodeId(run * u64::BITS + lowest))
            })
        })
    }

    pub fn contains(&self, node: NodeId) -> bool {
        let (run, bit) = place(node);
        self.find(run).is_ok_and(|at| self.0[at].1 & bit != 0)
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> NodeSet {
        let mut set = NodeSet::default();
        nodes.into_iter().for_each(|node| set.insert(node));
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_size_follows_its_members_and_not_their_ids() {
        let of = |ids: &[u32]| NodeSet::from_iter(ids.iter().copied().map(NodeId));
        let mut set = of(&[3_000_000, 63, 1, 64]);
        set.merge(&of(&[2, 3_000_001]));
        set.remove(NodeId(64));
        assert_eq!(set, of(&[1, 2, 63, 3_000_000, 3_000_001]));
        assert_eq!(Vec::from_iter(set.iter().map(|it| it.0)), [1, 2, 63, 3_000_000, 3_000_001]);
        assert_eq!((set.count(), set.0.len()), (5, 2));
        assert!(set.contains(NodeId(63)) && !set.contains(NodeId(64)));
    }
}
