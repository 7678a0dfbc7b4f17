//! Makes this node's replicas follow the placement, and the membership follow what they do.
//!
//! Invariant: a replica is removed only once its group has released it. The placement decides no
//! more than that it asks, since what a leader last reported can be behind.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tributary_epoch::steering::{Correction, HEARTBEAT, Sequencer};
use tributary_epoch::{
    Cluster, Epoch, Group, Membership, NodeId, NodeRole, NodeState, Position, Replication,
};
use tributary_host::watch;
use tributary_host::{Address, Host};
use tributary_replica::{EntryId, Evidence, Goal, Replicas, Status};

use crate::charter::{Charter, Registry};
use crate::join::Boot;
use crate::lag::{Lag, Mark};

/// How many nodes that are down the sequencer's leader calls on at each heartbeat.
const INVITATIONS: usize = 4;

const RETIRED: &str = "this node was drained and retired, and may be stopped for good. It takes \
    replicas again only if it is started with an empty data directory";

pub(crate) struct Steward {
    pub host: Host,
    pub cluster: Cluster,
    sequencer: Arc<Sequencer>,
    registry: Arc<Registry>,
    pub replicas: Replicas,
    /// Of every open replica.
    statuses: Mutex<BTreeMap<Group, watch::Receiver<Status>>>,
    status_changed: Notify,
}

/// What the steward's loop remembers.
struct Notes {
    revision: u64,
    lag: Lag,
    /// Whether this boot has been up, and so has all that an earlier one was given.
    has_been_up: bool,
    /// The groups whose voters include this node.
    voting: Vec<Group>,
    /// Those that it is joining. Their leaders may have made it a voter, and not yet said so.
    joining: Vec<Group>,
    down: Vec<Address>,
    invited: usize,
}

impl Notes {
    fn new(now: Instant) -> Notes {
        let (voting, joining, down) = Default::default();
        Notes {
            revision: 0,
            lag: Lag::new(now),
            has_been_up: false,
            voting,
            joining,
            down,
            invited: 0,
        }
    }

    fn follow(&mut self, membership: &Membership, me: NodeId) {
        let involved = membership.groups().filter(|(_, it)| it.involves(me));
        let groups = |votes| {
            let groups = involved.clone().filter(|(_, it)| it.replicas.contains(&me) == votes);
            groups.map(|(group, _)| group).collect()
        };
        (self.voting, self.joining) = (groups(true), groups(false));
        let down = membership.nodes_with_disks().filter(|member| member.state == NodeState::Down);
        self.down = down.map(|member| member.address.clone()).collect();
    }
}

impl Steward {
    pub fn start(boot: &Boot, cluster: Cluster) -> Arc<Steward> {
        let steward = Arc::new(Steward {
            host: boot.host.clone(),
            cluster,
            sequencer: boot.entrance.sequencer().clone(),
            registry: boot.registry.clone(),
            replicas: boot.replicas.clone(),
            statuses: Mutex::default(),
            status_changed: Notify::new(),
        });
        let Steward { host, cluster, replicas, .. } = &*steward;
        host.spawn(crate::notary::run(host.clone(), cluster.clone(), replicas.clone()));
        steward.host.spawn(steward.clone().follow_sequencer(boot.config.role));
        steward.host.spawn(steward.clone().report());
        steward
    }

    pub fn track(self: &Arc<Self>, group: Group, mut status: watch::Receiver<Status>) {
        if self.statuses.lock().insert(group, status.clone()).is_none() {
            let this = self.clone();
            self.host.spawn(async move {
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

    async fn follow_sequencer(self: Arc<Self>, role: NodeRole) {
        let (me, sequencer) = (self.cluster.node_id(), &self.sequencer);
        let mut memberships = self.cluster.watch_membership();
        loop {
            memberships.mark_unchanged();
            let (epoch, membership) = self.cluster.steering().dated_membership();
            if membership.node(me).is_none() && role != NodeRole::Cache {
                return self.host.fail(RETIRED);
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
                return self.host.fail(error);
            }
            let is_wanted = replication.involves(me);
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
        let (mut notes, mut next_call) = (Notes::new(Instant::now()), Instant::now());
        let mut membership = Arc::default();
        loop {
            let (epoch, latest) = self.cluster.steering().dated_membership();
            if !Arc::ptr_eq(&membership, &latest) {
                membership = latest;
                notes.follow(&membership, self.cluster.node_id());
            }
            self.measure_lag(epoch, &mut notes);
            let has_corrected = self.correct(&membership, &mut notes);
            // A write waits this long anyway, and every node has to hear of each change of leader.
            self.replicas.tolerate_pauses(self.cluster.added_delay() + self.cluster.leeway());
            if Instant::now() >= next_call {
                next_call = Instant::now() + 2 * HEARTBEAT;
                self.call_on_absentees(&mut notes);
            }
            // What was sent to a root that has failed is lost, and writes wait to hear of new leaders.
            tokio::select! {
                biased;
                _ = timeout(2 * HEARTBEAT, self.status_changed.notified()) => {}
                () = self.cluster.steering().next_root(), if has_corrected => {}
            }
        }
    }

    /// The sequencer's log is measured in epochs.
    fn measure_lag(&self, epoch: Epoch, Notes { lag, voting, .. }: &mut Notes) {
        let end = |group: &Group| match *group {
            Group::Sequencer => Some((*group, EntryId { term: 0, index: epoch.0 })),
            Group::Shard(shard) => Some((*group, self.cluster.steering().reached(shard)?)),
        };
        let holds = |group: Group, end: EntryId| {
            let logged = match group {
                Group::Sequencer => EntryId { term: 0, index: self.sequencer.epoch().0 },
                Group::Shard(_) => self.replicas.logged(group.id()).unwrap_or_default(),
            };
            logged.term >= end.term && logged.index >= end.index || !voting.contains(&group)
        };
        lag.look(
            Instant::now(),
            Mark { epoch, ends: voting.iter().filter_map(end).collect() },
            holds,
        );
    }

    fn is_up(&self, membership: &Membership, notes: &Notes) -> bool {
        let has_recovered = |group: &Group| {
            self.statuses.lock().get(group).is_some_and(|it| !it.borrow().recovering)
        };
        // This boot may be on an emptied disk, and lack a replica that the membership does not show.
        let has_all = || {
            let bore_in_secret = |group: &Group| {
                let birth = self.replicas.last_birth(group.id());
                birth.is_some_and(|birth| is_unreported(membership, *group, Position(birth)))
            };
            notes.joining.iter().all(has_recovered)
                && !notes.voting.iter().chain(&notes.joining).any(bore_in_secret)
        };
        !self.cluster.steering().is_behind()
            && !notes.lag.is_lagging
            && !self.replicas.is_hung()
            && notes.voting.iter().all(has_recovered)
            && (notes.has_been_up || has_all())
    }

    /// Returns whether the membership has a group wrong.
    fn correct(&self, membership: &Membership, notes: &mut Notes) -> bool {
        let (steering, me) = (self.cluster.steering(), self.cluster.node_id());
        let up = self.is_up(membership, notes);
        if up {
            notes.has_been_up = true;
            self.replicas.set_refilled();
        }
        let statuses = self.statuses.lock();
        let state = if up { NodeState::Up } else { NodeState::Recovering };
        let wrong = membership.node(me).is_some_and(|member| member.state != state);
        let mut corrections = Vec::new();
        for (group, status) in statuses.iter() {
            let status = status.borrow();
            let Some(voters) = unreported_voters(membership, *group, &status) else { continue };
            notes.revision += 1;
            let (term, revision) = (status.term, notes.revision);
            corrections.push(Correction { group: *group, leader: me, term, revision, voters });
        }
        drop(statuses);
        if wrong {
            steering.report_state(state, notes.lag.reached);
        }
        let has_corrected = !corrections.is_empty();
        corrections.into_iter().for_each(|correction| steering.report_group(correction));
        has_corrected
    }

    /// A node that lost its disk may know of no other node, and must be told where it belongs.
    fn call_on_absentees(&self, notes: &mut Notes) {
        if self.cluster.is_cut_off() {
            return self.registry.greet_all();
        }
        if self.statuses.lock().get(&Group::Sequencer).is_some_and(|it| it.borrow().leading) {
            for _ in 0..notes.down.len().min(INVITATIONS) {
                notes.invited += 1;
                let address = &notes.down[notes.invited % notes.down.len()];
                self.registry.invite(address.clone());
                self.cluster.steering().nudge(address);
            }
        }
    }
}

/// Whether a shard has split at this entry, and the membership has yet to hear of it.
fn is_unreported(membership: &Membership, group: Group, birth: Position) -> bool {
    let Group::Shard(parent) = group else { return false };
    membership.shard(parent).filter(|it| it.splitting.is_some()).is_some_and(|parent| {
        !membership.shards().any(|it| it.birth == birth && parent.is_ancestor_of(it))
    })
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
    let fit = |id: &NodeId| up(id) && !membership.is_slow(*id);
    // A slow node stays the wanted leader, so that it gets its groups back as one that was down does.
    let stand_in = || {
        let slow = replication.leader.filter(|id| membership.is_slow(*id))?;
        replication.wanted.iter().copied().filter(fit).min_by_key(|id| id.0.wrapping_sub(slow.0))
    };
    let leader = replication
        .wanted_leader
        .filter(fit)
        .or_else(stand_in)
        .and_then(|id| membership.address(id));
    Goal {
        voters: addresses(membership, &replication.wanted),
        leader: leader.cloned(),
        holders: addresses(membership, &replication.replicas),
        evidence,
    }
}
