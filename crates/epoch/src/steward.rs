//! Makes this node's replicas follow the placement, and the membership follow what they do.
//!
//! Invariant: a replica is removed only once its group has released it. The placement decides no
//! more than that it asks, since what a leader last reported can be behind.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tributary_host::Address;
use tributary_host::watch;
use tributary_replica::{Evidence, Goal, Replicas, Status};

use crate::charter::{Charter, Registry};
use crate::node::Node;
use crate::relay::HEARTBEAT;
use crate::relay::messages::{Correction, Parcel};
use crate::{Group, Membership, NodeId, NodeState, Replication, ShardId};

/// How many nodes that are down the sequencer's leader calls on at each heartbeat.
const INVITATIONS: usize = 4;

pub(crate) struct Steward {
    pub node: Arc<Node>,
    registry: Arc<Registry>,
    pub replicas: Replicas,
    /// Of every open replica.
    statuses: Mutex<BTreeMap<Group, watch::Receiver<Status>>>,
    status_changed: Notify,
}

/// What the steward's loop remembers.
#[derive(Default)]
struct Notes {
    revision: u64,
    /// The groups whose voters include this node.
    voting: Vec<Group>,
    down: Vec<Address>,
    invited: usize,
}

impl Steward {
    pub fn start(node: Arc<Node>, registry: Arc<Registry>, replicas: Replicas) -> Arc<Steward> {
        let (statuses, status_changed) = (Mutex::default(), Notify::new());
        let steward = Arc::new(Steward { node, registry, replicas, statuses, status_changed });
        steward.node.host.spawn(steward.clone().follow_sequencer());
        steward.node.host.spawn(steward.clone().report());
        steward
    }

    pub fn term(&self, shard: ShardId) -> u64 {
        self.statuses.lock().get(&Group::Shard(shard)).map_or(0, |status| status.borrow().term)
    }

    pub fn track(self: &Arc<Self>, group: Group, mut status: watch::Receiver<Status>) {
        if self.statuses.lock().insert(group, status.clone()).is_none() {
            let this = self.clone();
            self.node.host.spawn(async move {
                this.status_changed.notify_one();
                while status.changed().await.is_ok() {
                    this.status_changed.notify_one();
                }
            });
        }
    }

    pub fn untrack(&self, group: Group) {
        self.statuses.lock().remove(&group);
    }

    async fn follow_sequencer(self: Arc<Self>) {
        let (node, sequencer) = (&self.node, &self.node.sequencer);
        let mut memberships = node.membership.watchers.subscribe();
        loop {
            memberships.mark_unchanged();
            let (epoch, membership) = {
                let timeline = node.timeline.read();
                (timeline.state().epoch, timeline.state().membership.clone())
            };
            if membership.node(node.id).is_none() {
                return node.host.fail("this node was drained and retired; start it to join anew");
            }
            let replication = membership.sequencer();
            // First, so that after a restart a new voter can learn that the others wait for it.
            let holders = membership.nodes().filter(|member| replication.involves(member.id));
            let voters = holders.map(|member| member.address.clone()).collect();
            let outdated = |own: &Charter| own.voters != voters || !own.founders().is_empty();
            if let Some(own) = self.registry.charter().filter(outdated) {
                self.registry.adopt(Charter { voters, epoch, ..own });
            }
            if let Err(error) = self.registry.save().await {
                return node.host.fail(error);
            }
            let is_wanted = replication.involves(node.id);
            if sequencer.replica().is_some_and(|group| group.set_wanted(is_wanted)) {
                self.untrack(Group::Sequencer);
                sequencer.remove().await;
            }
            if is_wanted {
                sequencer.open(&[]);
            }
            if let Some(group) = sequencer.replica() {
                self.track(Group::Sequencer, group.watch());
                group.steer(goal(&membership, replication, Evidence::NoVoterWasBlank));
            }
            if !is_wanted && sequencer.replica().is_some() {
                _ = timeout(HEARTBEAT, memberships.changed()).await;
            } else if memberships.changed().await.is_err() {
                return;
            }
        }
    }

    /// Tells the sequencer whatever the membership has wrong about this node, until it is right.
    async fn report(self: Arc<Self>) {
        let (mut notes, mut next_call) = (Notes::default(), Instant::now());
        let mut membership = Arc::default();
        loop {
            let latest = self.node.membership.current.load_full();
            if !Arc::ptr_eq(&membership, &latest) {
                membership = latest;
                let voting =
                    membership.groups().filter(|(_, it)| it.replicas.contains(&self.node.id));
                notes.voting = voting.map(|(group, _)| group).collect();
                let down = membership.nodes().filter(|member| member.state == NodeState::Down);
                notes.down = down.map(|member| member.address.clone()).collect();
            }
            for parcel in self.corrections(&membership, &mut notes) {
                self.node.send(parcel);
            }
            if Instant::now() >= next_call {
                next_call = Instant::now() + 2 * HEARTBEAT;
                self.call_on_absentees(&mut notes);
            }
            _ = timeout(2 * HEARTBEAT, self.status_changed.notified()).await;
        }
    }

    fn corrections(&self, membership: &Membership, notes: &mut Notes) -> Vec<Parcel> {
        let (me, behind) = (self.node.id, self.node.gap().is_some_and(|gap| gap.is_old()));
        let statuses = self.statuses.lock();
        let caught_up = |group| statuses.get(group).is_some_and(|it| !it.borrow().recovering);
        let up = !behind && notes.voting.iter().all(caught_up);
        let state = if up { NodeState::Up } else { NodeState::Recovering };
        let wrong = membership.node(me).is_some_and(|member| member.state != state);
        let mut parcels = Vec::from_iter(wrong.then_some(Parcel::Presence(me, state)));
        for (group, status) in statuses.iter() {
            let status = status.borrow();
            let Some(voters) = unreported_voters(membership, *group, &status) else { continue };
            notes.revision += 1;
            let (term, revision) = (status.term, notes.revision);
            parcels.push(Parcel::Correction(Correction {
                group: *group,
                leader: me,
                term,
                revision,
                voters,
            }));
        }
        parcels
    }

    /// A node that lost its disk may know of no other node, and must be told where it belongs.
    fn call_on_absentees(&self, notes: &mut Notes) {
        if self.node.is_cut_off() {
            return self.registry.greet_all();
        }
        if self.statuses.lock().get(&Group::Sequencer).is_some_and(|it| it.borrow().leading) {
            for _ in 0..notes.down.len().min(INVITATIONS) {
                notes.invited += 1;
                let address = &notes.down[notes.invited % notes.down.len()];
                self.registry.invite(address.clone());
                self.node.nudge(address);
            }
        }
    }
}

/// The voters of a group that this node leads, if the membership does not have them or its term.
/// A voter leaves by way of a learner's seat, and counts until it has lost that too, since
/// restarted replicas wait to hear from every seat.
fn unreported_voters(
    membership: &Membership,
    group: Group,
    status: &Status,
) -> Option<Vec<NodeId>> {
    let known = membership.replication(group).filter(|_| status.leading)?;
    let known_voters = addresses(membership, &known.replicas);
    let leaving = status.learners.iter().filter(|learner| known_voters.contains(learner));
    let mut voters: Vec<_> = status.voters.iter().chain(leaving).cloned().collect();
    voters.sort_unstable();
    if known.term > status.term || (known.term == status.term && voters == known_voters) {
        return None;
    }
    let ids = voters.iter().map(|voter| Some(membership.node_at(voter)?.id));
    let mut ids = ids.collect::<Option<Vec<_>>>()?;
    ids.sort_unstable();
    Some(ids)
}

pub(crate) fn addresses(membership: &Membership, nodes: &[NodeId]) -> Vec<Address> {
    let mut addresses: Vec<_> =
        nodes.iter().filter_map(|id| membership.address(*id)).cloned().collect();
    addresses.sort_unstable();
    addresses
}

pub(crate) fn goal(membership: &Membership, replication: &Replication, evidence: Evidence) -> Goal {
    let up = |id: &NodeId| membership.node(*id).is_some_and(|it| it.state == NodeState::Up);
    let leader = replication.wanted_leader.filter(up).and_then(|id| membership.address(id));
    Goal {
        voters: addresses(membership, &replication.wanted),
        leader: leader.cloned(),
        holders: addresses(membership, &replication.replicas),
        evidence,
    }
}
