//! How cache nodes come and go. It does no I/O.
//!
//! Each start of one is a new member, with an id that was never used. It is a *novice* until it has been
//! up for a minute, and is forgotten when it says goodbye or has been down for a few seconds. To every
//! other part, one that is forgotten is one that is down. So if it was only paused or cut off, it may come back
//! under its id.
//!
//! Invariant: no two processes ever have one cache node's id, even if they have one address. Leases and
//! locks go by id, so a cache node needs no [rank](tributary_host::Host::stay_unranked), which would outlast it.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::{Amendment, Config, Member, Membership, NodeId, NodeState};

/// Each change of the owners moves keys, so a novice waits up to this much longer for others to go with it.
const TOGETHER: Duration = Duration::from_secs(1);

/// What admits a cache node, under the next id or one that it had. `None` if it cannot be.
pub(crate) fn admit(membership: &Membership, member: Member) -> Option<Vec<Amendment>> {
    let is_new = member.id == membership.next_node_id();
    let holder = membership.node_at(&member.address).filter(|it| it.id != member.id);
    // The later process gets the address. A request that was repeated late leaves a holder that never comes up.
    let gives_way = |it: &Member| !it.has_disk() && (is_new || it.state == NodeState::Down);
    // A cluster of one keeps to itself when it restarts, since nobody can vouch for its disk.
    let may_join = membership.nodes_with_disks().nth(1).is_some()
        && holder.is_none_or(gives_way)
        && membership
            .node(member.id)
            .is_none_or(|it| it.address == member.address && !it.has_disk());
    let ousted = holder.map(|it| Amendment::Retire(it.id));
    may_join.then(|| ousted.into_iter().chain([Amendment::Member(member)]).collect())
}

/// What the sequencer's leader knows of the novices. A new leader counts from its election.
#[derive(Default)]
pub(crate) struct Turnover {
    since: BTreeMap<NodeId, (NodeState, Instant)>,
}

impl Turnover {
    /// One that is down is a novice again, so this covers all that may be forgotten.
    pub fn review(
        &mut self,
        membership: &Membership,
        config: &Config,
        now: Instant,
    ) -> Vec<Amendment> {
        let before = std::mem::take(&mut self.since);
        for Member { id, state, .. } in membership.nodes().filter(|it| membership.is_novice(it.id))
        {
            let known = before.get(id).filter(|(known, _)| known == state);
            self.since.insert(*id, known.copied().unwrap_or((*state, now)));
        }
        let having_been = |state, time| {
            let all = self.since.iter();
            all.filter(move |(_, it)| it.0 == state && now >= it.1 + time).map(|(id, _)| *id)
        };
        let is_due = having_been(NodeState::Up, config.novitiate + TOGETHER).next().is_some();
        let proven = having_been(NodeState::Up, config.novitiate).filter(|_| is_due);
        let gone = having_been(NodeState::Down, config.forget_after).map(Amendment::Retire);
        gone.chain(proven.map(Amendment::Proven)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeRole;

    fn member(id: u32, address: &str, role: NodeRole) -> Member {
        Member { role, ..Member::new(NodeId(id), address.into(), String::new()) }
    }

    /// The members' ids afterwards, if it is admitted.
    fn ask(membership: &mut Membership, id: u32, address: &str) -> Option<Vec<u32>> {
        let amendments = admit(membership, member(id, address, NodeRole::Cache))?;
        amendments.iter().for_each(|it| membership.amend(it));
        Some(membership.nodes().map(|it| it.id.0).collect())
    }

    #[test]
    fn an_address_goes_to_its_latest_cache_node_and_never_from_a_store() {
        let membership = &mut Membership::default();
        membership.amend(&Amendment::Member(member(1, "a:1", NodeRole::Store)));
        assert_eq!(ask(membership, 2, "c:1"), None);
        membership.amend(&Amendment::Member(member(2, "b:1", NodeRole::Voter)));
        assert_eq!(ask(membership, 3, "a:1"), None);
        assert_eq!(ask(membership, 3, "c:1"), Some(vec![1, 2, 3]));
        assert_eq!(ask(membership, 4, "c:1"), Some(vec![1, 2, 4]));
        assert_eq!(ask(membership, 3, "c:1"), None);
        assert_eq!(ask(membership, 4, "d:1"), None);
        membership.amend(&Amendment::State(NodeId(4), NodeState::Down));
        assert_eq!(ask(membership, 3, "c:1"), Some(vec![1, 2, 3]));
    }
}
