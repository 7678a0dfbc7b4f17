//! Which results are only guests on this node, and so must not take the place of its own.
//!
//! When a node is away, the others get its keys and its clients. Many of those keys are hotter than
//! some that they hold, so by score alone one failure would cost hits all over the cluster, and
//! again when the node returned. So meanwhile a node keeps as its own only the keys that it would own
//! if nobody were away. Any other newcomer is a *guest*, and gets only the room that is left.
//!
//! Invariant: no one absence is waited out for ever, so the keys of one that never returns become their
//! heirs' own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arc_swap::{ArcSwapOption, Guard};
use tokio::time::{Instant, sleep_until};
use tributary_epoch::{Amendment, Cluster, Membership, NodeId, NodeState};

use crate::owners::RAMP;

/// A node that has been down, recovering or slow for this long is no longer waited for.
const LONGEST_ABSENCE: Duration = Duration::from_secs(300);

/// The membership as it would be if nobody were away, while somebody is.
#[derive(Default)]
pub struct Absences(ArcSwapOption<Membership>);

impl Absences {
    pub fn whole(&self) -> Guard<Option<Arc<Membership>>> {
        self.0.load()
    }

    pub async fn follow(self: Arc<Self>, cluster: Cluster) {
        let (mut memberships, mut away) = (cluster.watch_membership(), Away::default());
        loop {
            let membership = memberships.borrow_and_update().clone();
            away.hear(&membership);
            let (whole, next) = away.restored(&membership, Instant::now()).unzip();
            self.0.store(whole.map(Arc::new));
            tokio::select! {
                biased;
                changed = memberships.changed() => if changed.is_err() { return },
                () = sleep_until(next.unwrap_or_else(Instant::now)), if next.is_some() => {}
            }
        }
    }
}

/// Until when each node counts as away.
#[derive(Default)]
struct Away {
    /// Those that have been seen fit. Any other is only starting, and has left no keys behind.
    known: BTreeSet<NodeId>,
    unfit: BTreeMap<NodeId, Instant>,
    /// These are fit again, and are being handed their keys.
    returning: BTreeMap<NodeId, Instant>,
}

impl Away {
    fn hear(&mut self, membership: &Membership) {
        let (now, before) = (Instant::now(), std::mem::take(&mut self.unfit));
        let is_staying = |id: &NodeId| membership.node(*id).is_some_and(|it| !it.draining);
        self.returning.retain(|id, until| *until > now && is_staying(id));
        self.known.retain(is_staying);
        for member in membership.nodes_with_disks().filter(|member| !member.draining) {
            let until = before.get(&member.id).copied();
            if member.state == NodeState::Up && !membership.is_slow(member.id) {
                self.known.insert(member.id);
                self.returning.extend(until.map(|_| (member.id, now + RAMP)));
            } else if self.known.contains(&member.id) {
                self.unfit.insert(member.id, until.unwrap_or(now + LONGEST_ABSENCE));
            }
        }
    }

    fn awaited(&self, now: Instant) -> impl Iterator<Item = (NodeId, Instant)> {
        let all = self.unfit.iter().chain(&self.returning);
        all.map(|(id, until)| (*id, *until)).filter(move |(_, until)| *until > now)
    }

    /// The membership with all who are awaited, and until when that holds. Both are as of the same
    /// moment, or a wait that ended between the two would have nobody wake up for its end.
    fn restored(&self, membership: &Membership, now: Instant) -> Option<(Membership, Instant)> {
        let until = self.awaited(now).map(|(_, until)| until).min()?;
        let mut whole = membership.clone();
        for (id, _) in self.awaited(now) {
            whole.amend(&Amendment::State(id, NodeState::Up));
            whole.amend(&Amendment::Slow(id, false));
        }
        Some((whole, until))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;
    use tributary_epoch::Member;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_wait_that_ends_while_it_is_being_looked_at_is_not_overslept() {
        let (mut membership, mut away, id) = (Membership::default(), Away::default(), NodeId(1));
        let (address, zone) = ("n:1".to_owned().into(), String::new());
        let member = Member::new(id, address, zone);
        for amendment in [Amendment::Member(member), Amendment::State(id, NodeState::Down)] {
            membership.amend(&amendment);
            away.hear(&membership);
        }
        let end = Instant::now() + LONGEST_ABSENCE;
        advance(LONGEST_ABSENCE - Duration::from_millis(1)).await;
        let looked = Instant::now();
        advance(Duration::from_millis(2)).await;

        let (whole, until) = away.restored(&membership, looked).expect("it was still awaited");
        assert!(whole.is_live(id));
        assert_eq!(until, end);
        assert!(away.restored(&membership, until).is_none());
    }
}
