//! The handles through which the rest of a node uses its replicas.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tributary_host::watch;
use tributary_host::{Address, Host};
use tributary_store::{KeyRange, Store};

use crate::apply::own_keys::OwnKeys;
use crate::apply::{self, Applier, Job};
use crate::shared::{Departure, Node, ProposalResult, Proposed, Shared};
use crate::snapshot::Chunk;
use crate::storage::LogState;
use crate::{EntryId, EntryName, Evidence, Haste, Log, Machine, Obstacle, Postmark, driver, notes};

/// Names a group across the cluster, and is never reused. `u32::MAX` is reserved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

impl GroupId {
    /// A key of the group's private state: space 0, the group's id, then `suffix`.
    pub fn key(self, suffix: &[u8]) -> Vec<u8> {
        [&[0; 4], &self.0.to_be_bytes(), suffix].concat()
    }

    /// Every such key.
    pub fn range(self) -> KeyRange {
        KeyRange::prefix(&self.key(&[]))
    }
}

/// How one replica stands in its group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    pub term: u64,
    pub leader: Option<Address>,
    /// This replica leads in `term`, and has applied every entry of earlier terms.
    pub leading: bool,
    /// This replica may lack what the group committed before it was opened, or is installing a
    /// snapshot. It must not answer, and another should not be taken down.
    pub recovering: bool,
    /// Sorted, as of the entries applied here. Empty until a new replica has heard of its group.
    pub voters: Vec<Address>,
    pub learners: Vec<Address>,
}

/// Where a group should be. Its leader gets there step by step: it adds learners, promotes them
/// once caught up, and only then removes the others.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Goal {
    /// Empty to leave the voters alone, and have no learners.
    pub voters: Vec<Address>,
    /// Takes over whenever it is up and has caught up.
    pub leader: Option<Address>,
    /// Other nodes that are thought to hold a replica. A replica that believes itself alone waits
    /// to hear from them and from `voters`, and a spare one asks them for its release.
    pub holders: Vec<Address>,
    pub evidence: Evidence,
}

/// Why a command has no reply, which says whether it may have been applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// Nothing happened: retry, at the hint if there is one.
    #[error("this replica is not the leader")]
    NotLeader { hint: Option<Address> },
    /// Nothing happened: too much is waiting to be committed or applied.
    #[error("the group is too far behind")]
    Busy,
    /// The command is applied once or not at all. Never retry blindly.
    #[error("the outcome is unknown")]
    OutcomeUnknown,
}

/// How all of a node's replicas are driven.
#[derive(Clone, Debug)]
pub struct Options {
    /// How many threads the machines share.
    pub apply_threads: usize,
    /// A busy node proposes what its groups have queued once in this long, so that they share
    /// packets, syncs and wake-ups. A quiet node, and an urgent machine, never wait for that.
    pub round: Duration,
    /// The store is flushed, so that logs can be truncated, whenever the node has applied this much.
    pub flush_bytes: usize,
    /// How much flushed log the node keeps for replicas that are away. They need a snapshot after
    /// that. More is kept for one that is in touch and catching up.
    pub retained_bytes: usize,
    pub snapshot_chunk_bytes: usize,
    /// Shared by all the snapshots that the node sends. It is for simulations, where copying takes no time by itself.
    pub snapshot_bytes_per_second: Option<usize>,
    /// An operator's override: a group goes on from the best log that is left, whatever the
    /// [`Evidence`] that it is not all there.
    pub accepts_loss: bool,
    /// An operator's override: these entries are applied as if they were empty.
    /// All voters must be told the same, and none may have applied the entry.
    pub skipped: Vec<EntryName>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            apply_threads: 2,
            round: Duration::from_millis(2),
            flush_bytes: 32 << 20,
            retained_bytes: 128 << 20,
            snapshot_chunk_bytes: 512 << 10,
            snapshot_bytes_per_second: None,
            accepts_loss: false,
            skipped: Vec::new(),
        }
    }
}

/// All the replicas of one node. Cheap to clone.
#[derive(Clone)]
pub struct Replicas {
    pub(crate) node: Arc<Node>,
    appliers: Arc<[Applier]>,
}

impl Replicas {
    /// It opens no group. All that are opened later share this log, and its syncs.
    pub fn start(host: Host, store: Arc<dyn Store>, log: Arc<dyn Log>, options: Options) -> Self {
        OwnKeys::discard_unclaimed_parcels(&*store).unwrap_or_else(|error| host.fail(error));
        let node = driver::start(host, store, log, options);
        let appliers =
            (0..node.options.apply_threads.max(1)).map(|_| apply::start(&node, false)).collect();
        apply::skips::serve(&node);
        let receiver = node.clone();
        node.host.on_request(move |from, chunk: Chunk, responder| {
            if let Some(group) = receiver.groups.lock().get(&chunk.group) {
                group.enqueue(Job::Stage(from.clone(), Box::new(chunk), responder));
            }
        });
        Self { node, appliers }
    }

    /// Runs this node's replica of a group, from whatever the disk holds. It starts out recovering.
    ///
    /// `founders` are the group's **original** voters, the same on every node. If all of them
    /// turn out to be blank, they start the group afresh. So pass none once the membership has
    /// changed, or if they are not known: a blank replica then waits to be contacted.
    ///
    /// # Panics
    /// If the group is already open.
    pub fn open<M: Machine>(&self, id: GroupId, founders: &[Address], machine: M) -> Group<M> {
        self.open_from(id, founders, 0, machine)
    }

    /// Like [`Replicas::open`], for a machine whose entries through `floor` wrote to keys that are
    /// now another group's. If the store has no state for it, the replica drops whatever log it
    /// has, and starts only from a snapshot that includes those entries.
    pub fn open_from<M: Machine>(
        &self,
        id: GroupId,
        founders: &[Address],
        floor: u64,
        machine: M,
    ) -> Group<M> {
        let mut groups = self.node.groups.lock();
        let applier = match M::URGENT {
            true => apply::start(&self.node, true),
            false => least_used(&self.appliers, &groups).0.clone(),
        };
        let shared =
            Arc::new(Shared::new(id, M::URGENT, floor, applier.clone(), self.node.events.clone()));
        if let Some(scribe) = crate::cuts::scribe_of(&machine) {
            shared.scribe.get_or_init(|| scribe);
        }
        assert!(groups.insert(id, shared.clone()).is_none(), "{id:?} is already open");
        applier.open(shared.clone(), founders.to_vec(), Box::new(machine));
        Group { shared, machine: PhantomData }
    }

    /// Whether another group would be applied by a thread of its own.
    pub fn has_spare_thread(&self) -> bool {
        least_used(&self.appliers, &self.node.groups.lock()).1 == 0
    }

    /// The groups of which the store holds a state, open or not. One that another gave birth to is
    /// among them before it has a log.
    pub fn in_store(&self) -> tributary_store::Result<Vec<GroupId>> {
        OwnKeys::groups(&*self.node.store)
    }

    /// Waits until all that the machines have written is durable.
    pub async fn flush(&self) -> tributary_store::Result<()> {
        let store = self.node.store.clone();
        self.node.host.blocking(move || store.flush()).await
    }

    /// From now on, a leader that is silent for so much longer is not yet given up.
    pub fn tolerate_pauses(&self, leeway: Duration) {
        *self.node.leeway.lock() = leeway;
    }

    /// The id of the cluster whose log this node has, once that has been [set](Self::set_cluster).
    pub fn cluster(&self) -> Option<u64> {
        self.node.log.cluster()
    }

    /// Stamps the log, durably. No group may be open yet.
    pub async fn set_cluster(&self, id: u64) -> tributary_store::Result<()> {
        let log = self.node.log.clone();
        self.node.host.blocking(move || log.set_cluster(id)).await
    }

    /// The groups with a log on this disk, open or not.
    pub fn stored(&self) -> Vec<GroupId> {
        let log = &*self.node.log;
        let mut groups = notes::groups(log);
        groups.retain(|&id| !LogState::read(log, id).is_ok_and(|state| state.removed));
        groups
    }

    /// For a node that is about to stop: hands over what it leads, so that no group has to wait for
    /// an election. It returns once all have other leaders, which may be never; the caller bounds it.
    pub async fn resign(&self) {
        self.node.leaving.store(true, std::sync::atomic::Ordering::Relaxed);
        let groups: Vec<_> = self.node.groups.lock().values().cloned().collect();
        let is_relieved = |status: &Status| match &status.leader {
            Some(leader) if leader != self.node.host.address() => true,
            _ => status.voters.len() <= 1,
        };
        for group in groups {
            _ = group.status.subscribe().wait_for(is_relieved).await;
        }
    }

    /// The last thing that a node does before it stops. Its followers fall silent for good and tell
    /// their leaders, so that its next boot can help them even if another member is missing. The
    /// caller bounds the wait.
    pub async fn depart(&self) {
        let groups: Vec<_> = self.node.groups.lock().values().cloned().collect();
        groups.iter().for_each(|group| group.ask_to_depart());
        for group in groups {
            _ = group.departure.subscribe().wait_for(|it| *it == Departure::Over).await;
        }
    }

    /// Takes an operator's word that the disk is current, for the replicas that are open now. They
    /// then wait for only a majority. If it is not true, acknowledged writes can be lost.
    pub fn trust_disk(&self) {
        for group in self.node.groups.lock().values() {
            group.is_trusted.store(true, std::sync::atomic::Ordering::Relaxed);
        }
    }

    /// How many of a group's proposals are waiting for a round.
    pub fn queued(&self, group: GroupId) -> usize {
        self.node.groups.lock().get(&group).map_or(0, |it| it.queued())
    }

    /// Whether that word covers this replica.
    pub fn is_trusted(&self, group: GroupId) -> bool {
        let groups = self.node.groups.lock();
        groups
            .get(&group)
            .is_some_and(|it| it.is_trusted.load(std::sync::atomic::Ordering::Relaxed))
    }

    /// Whether this node [is late](Self::set_late), its link is far narrower than others', or it [is hung](Self::is_hung).
    pub fn is_hampered(&self) -> bool {
        self.node.is_stalling()
    }

    /// While this node is far slower than its peers, it leads only what no other can.
    pub fn set_late(&self, is_late: bool) {
        self.node.late.store(is_late, std::sync::atomic::Ordering::Relaxed);
    }

    /// Whether some groups apply nothing, since a read or write of the disk does not end.
    pub fn is_hung(&self) -> bool {
        self.node.hung.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// For a node that may be keeping others waiting: finds out whether its link is narrower than the first `peers`'.
    pub fn sound(&self, peers: Vec<Address>) {
        if peers.len() >= 2 {
            _ = self.node.kept_waiting.try_send(peers);
        }
    }

    /// Whether the log has lost writes that it had synced, and has not been [refilled](Self::set_refilled).
    pub fn is_short(&self) -> bool {
        self.node.notes.is_short()
    }

    /// Says that every replica has recovered that this node is meant to have. So a group of which a
    /// later boot finds nothing is new to it, and was not lost with a disk.
    pub fn set_refilled(&self) {
        self.node.notes.set_refilling(false);
    }

    /// For a group that is about to be opened for the first time in this boot, and that began at the
    /// entry `birth` of `parent`. If that came after this boot had recovered in the parent, no earlier
    /// one can have met the group, even if this replica has a snapshot in place of the entry.
    pub fn introduce(&self, group: GroupId, parent: GroupId, birth: u64) {
        let parent = self.node.groups.lock().get(&parent).cloned();
        if parent
            .is_some_and(|it| it.recovered_at.load(std::sync::atomic::Ordering::Relaxed) < birth)
        {
            self.node.newborn.lock().insert(group);
        }
    }

    /// The latest that this node has heard of, in this boot or by its log.
    pub fn postmark(&self) -> Postmark {
        self.node.notes.postmark()
    }

    /// Whatever is proposed here from now on is logged together with this postmark or a later one,
    /// by every replica.
    pub fn raise_postmark(&self, postmark: Postmark) {
        self.node.notes.raise(postmark);
    }

    /// Has the log keep this in place of the last, no later than any entry that comes after it.
    /// Returns its size.
    pub fn keep_memento(&self, memento: &impl Serialize) -> usize {
        self.node.notes.keep(memento)
    }

    /// Waits until the last that was kept, or a later one, has been synced.
    pub async fn sync_memento(&self) {
        self.node.notes.synced().await;
    }

    /// The last that reached the log.
    pub fn memento<T: serde::de::DeserializeOwned>(&self) -> tributary_store::Result<Option<T>> {
        notes::memento(&*self.node.log)
    }

    /// Whether an operator has accepted that acknowledged writes may be missing.
    pub fn accepts_loss(&self) -> bool {
        self.node.accepts_loss()
    }

    /// For the rest of this boot, whatever its options say.
    pub fn accept_no_loss(&self) {
        self.node.refuses_loss.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    /// The same once every group serves again. What is left to do about the last loss is still done.
    pub fn accept_no_further_loss(&self) {
        self.node.refuses_further_loss.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    /// Why each replica that has neither a leader nor its vote is waiting.
    pub fn obstacles(&self) -> Vec<(GroupId, Obstacle)> {
        let groups = self.node.groups.lock();
        groups
            .values()
            .filter_map(|group| Some((group.id, group.obstacle.lock().clone()?)))
            .collect()
    }

    /// The last entry that an open replica has synced, committed or not.
    pub fn logged(&self, group: GroupId) -> Option<EntryId> {
        Some(*self.node.groups.lock().get(&group)?.logged.lock())
    }

    /// The index of the last entry at which an open replica knows another group to have begun.
    pub fn last_birth(&self, group: GroupId) -> Option<u64> {
        Some(self.node.groups.lock().get(&group)?.births.lock().last()?.index)
    }

    /// Every node that an open replica would wait for if it restarted, or seat if it led. `None` while
    /// a change of those has yet to be synced.
    pub fn seats(&self, group: GroupId) -> Option<Vec<Address>> {
        self.node.groups.lock().get(&group)?.seats.lock().clone()
    }

    /// Whether the store is known to be sound. Until then its replicas may be no good copies.
    pub fn is_verified(&self) -> bool {
        self.node.store.is_verified()
    }

    /// Whether any open group is recovering.
    pub fn recovering(&self) -> bool {
        self.node.groups.lock().values().any(|group| group.status.borrow().recovering)
    }
}

/// The first of the appliers that have the fewest of `groups`, and how many that is.
fn least_used<'a>(
    appliers: &'a [Applier],
    groups: &BTreeMap<GroupId, Arc<Shared>>,
) -> (&'a Applier, usize) {
    let count = |it: &Applier| groups.values().filter(|group| group.applier.is(it)).count();
    let counted = appliers.iter().map(|it| (it, count(it)));
    counted.min_by_key(|(_, count)| *count).expect("a node has an applier")
}

/// This node's replica of one group. Cheap to clone; dropping it does not stop the replica.
pub struct Group<M> {
    shared: Arc<Shared>,
    machine: PhantomData<fn(M)>,
}

impl<M> Clone for Group<M> {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone(), machine: PhantomData }
    }
}

impl<M: Machine> Group<M> {
    /// Queues a command at once, after those proposed before. All that is queued when the log has
    /// room becomes one entry, so callers need not batch. Dropping the result cancels nothing.
    pub fn propose(&self, command: &M::Command) -> Proposal<M::Reply> {
        self.submit(None, command, M::haste(command))
    }

    /// Like [`Group::propose`], for a command that holds only while leading in `term`.
    pub fn propose_in_term(&self, term: u64, command: &M::Command) -> Proposal<M::Reply> {
        self.submit(Some(term), command, M::haste(command))
    }

    /// The same, when others are held up until this one is applied, whatever its kind.
    pub fn propose_promptly(&self, term: u64, command: &M::Command) -> Proposal<M::Reply> {
        self.submit(Some(term), command, Haste::Prompt)
    }

    fn submit(
        &self,
        only_in_term: Option<u64>,
        command: &M::Command,
        haste: Haste,
    ) -> Proposal<M::Reply> {
        let (waiter, outcome) = oneshot::channel();
        self.shared.propose(Proposed {
            command: postcard::to_extend(command, Vec::with_capacity(128))
                .expect("commands can be encoded"),
            stands_alone: M::stands_alone(command),
            haste,
            only_in_term,
            waiter,
        });
        Proposal { outcome, reply: PhantomData }
    }

    /// As it is now.
    pub fn status(&self) -> Status {
        self.shared.status.borrow().clone()
    }

    /// For a task that has to act when this replica gains or loses the lead.
    pub fn watch(&self) -> watch::Receiver<Status> {
        self.shared.status.subscribe()
    }

    /// Tell every replica, since any may come to lead. None ends its survey before it has been told.
    pub fn steer(&self, goal: Goal) {
        *self.shared.goal.lock() = Some(goal);
    }

    /// Lets this boot go on from the best log that is left, whatever the [`Evidence`]. It is for a
    /// machine that can make up from elsewhere for the entries that are lost.
    pub fn overlook_loss(&self) {
        self.shared.overlooks_loss.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    /// Has a replica that knows of no members start the group afresh with these. It is for a group
    /// of which every replica has been lost, and whose machine can make up for that.
    pub fn found_again(&self, founders: Vec<Address>) {
        *self.shared.founders.lock() = Some(founders);
    }

    /// Says that these members have left in entries that may be lost. It is for a machine that can tell
    /// that from elsewhere, and make up for those entries.
    pub fn stop_waiting_for(&self, leavers: Vec<Address>) {
        *self.shared.leavers.lock() = leavers;
    }

    /// How long its thread has spent applying its entries, in this boot.
    pub fn time_applying(&self) -> Duration {
        Duration::from_micros(
            self.shared.micros_applying.load(std::sync::atomic::Ordering::Relaxed),
        )
    }

    /// The last index that its log had when it was opened.
    pub fn opened_at(&self) -> u64 {
        self.shared.opened_at.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Why the replica has neither a leader nor its vote, if it is waiting for something.
    pub fn obstacle(&self) -> Option<Obstacle> {
        self.shared.obstacle.lock().clone()
    }

    /// A replica that is not wanted asks the group to release it. Returns whether that has happened,
    /// in which case it must be removed, even if it is wanted again.
    #[must_use]
    pub fn set_wanted(&self, is_wanted: bool) -> bool {
        self.shared.set_wanted(is_wanted)
    }

    /// Stops the replica and deletes its state, after which the group may be opened again. Unless it
    /// has been [released](Group::set_wanted), that is as good as losing its disk.
    pub async fn remove(&self) {
        if self.shared.close() {
            self.shared.enqueue(Job::Remove);
        }
        _ = self.shared.removed.subscribe().wait_for(|&removed| removed).await;
    }
}

/// The machine's reply, once the command is committed and applied here.
pub struct Proposal<R> {
    outcome: oneshot::Receiver<ProposalResult>,
    reply: PhantomData<fn() -> R>,
}

impl<R: 'static> Future for Proposal<R> {
    type Output = Result<R, ProposeError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.outcome).poll(context).map(|outcome| {
            let reply = outcome.unwrap_or(Err(ProposeError::OutcomeUnknown))?;
            Ok(*reply.downcast().expect("a group's replies come from its own machine"))
        })
    }
}
