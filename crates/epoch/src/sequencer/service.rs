//! Runs this node's replica of the sequencer, and its leader's loop while it leads.
//!
//! Locks are taken in the order: the node's core, `leader`, `ledger`.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};
use tributary_host::{AbortHandle, Address, Host, Lane, Message, Responder};
use tributary_replica::{EntryId, Group, Machine, Replicas};
use tributary_store::{Batch, KeyRange, Store};

use super::GROUP;
use super::command::{Answer, Applied, Command, Request};
use super::leader::{CLOCK_LEASE, Leader};
use super::ledger::{Ledger, stored_frames};
use crate::node::Node;
use crate::relay::messages::{Attendance, Parcel};
use crate::state::State;
use crate::steering::Policy;
use crate::timeline::Frames;
use crate::{ClusterTime, Config, Epoch, NodeId};

/// Nodes that join together copy the state down a tree this wide, and not all from the sequencer.
const COPIES_BY_EACH: u32 = 8;
/// Long enough for an election to end. After it, the next voter is asked.
const ASK_TIMEOUT: Duration = Duration::from_millis(1500);

/// A follower passes it to its leader, so a caller needs a link to any one voter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ask {
    request: Request,
    forwarded: bool,
}

/// Comes only from a leader that has just committed the request, unless it is [`Answer::Unnamed`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Reply {
    pub answer: Answer,
    pub leader: Address,
    pub term: u64,
    pub now: ClusterTime,
    /// Where a node that has joined should first ask for its state.
    pub donor: Option<Address>,
}

impl Message for Ask {
    const NAME: &str = "epoch.ask";
    const LANE: Lane = Lane::Control;
}

impl tributary_host::Request for Ask {
    type Response = Option<Reply>;
}

/// Tries each voter once.
pub(crate) async fn ask(host: &Host, voters: &[Address], request: &Request) -> Option<Reply> {
    for voter in voters {
        let ask = Ask { request: request.clone(), forwarded: false };
        if let Ok(Some(reply)) = host.call(voter, ask, ASK_TIMEOUT).await {
            return Some(reply);
        }
    }
    None
}

struct SequencerMachine {
    store: Arc<dyn Store>,
    ledger: Arc<Mutex<Ledger>>,
}

impl Machine for SequencerMachine {
    type Command = Command;
    type Reply = Applied;
    const URGENT: bool = true;

    fn load(&mut self, _: EntryId) -> tributary_store::Result<()> {
        let loaded = Ledger::load(&*self.store)?;
        *self.ledger.lock() = loaded;
        Ok(())
    }

    fn apply(
        &mut self,
        _: EntryId,
        commands: Vec<Command>,
        batch: &mut Batch,
    ) -> tributary_store::Result<Vec<Applied>> {
        let mut ledger = self.ledger.lock();
        Ok(commands.into_iter().map(|command| ledger.apply(command, batch)).collect())
    }

    fn written(&mut self, _: EntryId) {}

    fn ranges(&self) -> Vec<KeyRange> {
        vec![GROUP.range()]
    }

    /// The ledger in memory and any frame that can still be read remain true, if old.
    fn unload(&mut self) {}
}

/// This node's place in the sequencer's group, where it may or may not have a replica.
pub struct Sequencer {
    host: Host,
    store: Arc<dyn Store>,
    replicas: Replicas,
    policy: Box<dyn Policy>,
    config: Config,
    ledger: Arc<Mutex<Ledger>>,
    replica: Mutex<Option<(Group<SequencerMachine>, AbortHandle)>>,
    leader: Mutex<Option<Leader<Responder<Ask>>>>,
    wake: Notify,
    /// The sequencer has to run before its own node can join.
    node: OnceLock<std::sync::Weak<Node>>,
}

impl Sequencer {
    pub(crate) fn start(
        host: Host,
        store: Arc<dyn Store>,
        replicas: Replicas,
        policy: Box<dyn Policy>,
        config: Config,
    ) -> Arc<Self> {
        let sequencer = Arc::new(Sequencer {
            host: host.clone(),
            store,
            replicas,
            policy,
            config,
            ledger: Arc::default(),
            replica: Mutex::new(None),
            leader: Mutex::new(None),
            wake: Notify::new(),
            node: OnceLock::new(),
        });
        let this = sequencer.clone();
        host.on_request(move |from, ask, responder| this.on_ask(from, ask, responder));
        sequencer
    }

    pub(crate) fn attach(&self, node: &Arc<Node>) {
        _ = self.node.set(Arc::downgrade(node));
        self.wake.notify_one();
    }

    fn node(&self) -> Option<Arc<Node>> {
        self.node.get()?.upgrade()
    }

    /// The replica, if it is open.
    pub fn replica(&self) -> Option<Group<impl Machine + use<>>> {
        self.replica.lock().as_ref().map(|(group, _)| group.clone())
    }

    /// Whether the disk has a replica, open or not.
    pub fn is_stored(&self) -> bool {
        self.replicas.stored().contains(&GROUP)
    }

    /// Opens the replica, unless it is open.
    pub fn open(self: &Arc<Self>, founders: &[Address]) -> Group<impl Machine + use<>> {
        let mut replica = self.replica.lock();
        let (group, _) = replica.get_or_insert_with(|| {
            let machine =
                SequencerMachine { store: self.store.clone(), ledger: self.ledger.clone() };
            let group = self.replicas.open(GROUP, founders, machine);
            (group.clone(), self.host.spawn(self.clone().run(group)))
        });
        group.clone()
    }

    /// Erases the replica, which its group must have released.
    pub async fn remove(&self) {
        let Some((group, task)) = self.replica.lock().take() else { return };
        task.abort();
        self.resign();
        group.remove().await;
    }

    /// The state of this replica, which may be old.
    pub(crate) fn state(&self, at_least: Epoch) -> Option<State> {
        Some(self.ledger.lock().state()).filter(|state| state.epoch >= at_least).cloned()
    }

    pub(crate) async fn frames(&self, after: Epoch, limit: usize) -> Option<Frames> {
        let store = self.store.clone();
        let read = self.host.blocking(move || stored_frames(&*store, after, limit)).await;
        read.inspect_err(|error| self.host.fail(error)).ok()?
    }

    pub(crate) fn take_parcel(&self, parcel: Parcel, now: Instant) {
        if let Some(leader) = &mut *self.leader.lock() {
            leader.take_parcel(parcel, now);
        }
        self.wake.notify_one();
    }

    pub(crate) fn take_attendance(&self, attendance: Attendance, now: Instant) {
        if let Some(leader) = &mut *self.leader.lock() {
            leader.take_attendance(attendance, now);
        }
        self.wake.notify_one();
    }

    /// Whether admitting this node would let a disk of today fork the cluster later.
    ///
    /// A disk on which this node is the only voter starts a sequencer by itself, once the `--join`
    /// peers know no better. Only the command line outlives a disk, so the second voter must be on
    /// it. That voter records the growth before it takes part, and is asked at every such start.
    fn must_turn_away(&self, joiner: &Address) -> bool {
        let me = self.host.address();
        let is_alone = self.replica().is_some_and(|group| group.status().voters == [me.clone()]);
        is_alone && joiner != me && !self.policy.names(joiner)
    }

    fn on_ask(&self, from: &Address, Ask { request, forwarded }: Ask, responder: Responder<Ask>) {
        let is_unnamed =
            matches!(&request, Request::Join { address, .. } if self.must_turn_away(address));
        if self.policy.is_solo() && from != self.host.address() && !is_unnamed {
            return responder.reply(None);
        }
        if let Some(leader) = &mut *self.leader.lock() {
            if is_unnamed {
                let (leader, now) = (self.host.address().clone(), leader.clock(Instant::now()));
                return responder.reply(Some(Reply {
                    answer: Answer::Unnamed,
                    donor: None,
                    leader,
                    term: 0,
                    now,
                }));
            }
            return match leader.take_request(request, responder) {
                Ok(()) => self.wake.notify_one(),
                Err(responder) => responder.reply(None),
            };
        }
        let leader = self.replica().and_then(|group| group.status().leader);
        let Some(leader) = leader.filter(|_| !forwarded) else { return responder.reply(None) };
        let call = self.host.call(&leader, Ask { request, forwarded: true }, ASK_TIMEOUT);
        self.host.spawn(async move { responder.reply(call.await.ok().flatten()) });
    }

    async fn run(self: Arc<Self>, group: Group<SequencerMachine>) {
        let mut status = group.watch();
        loop {
            let Ok(term) = status.wait_for(|it| it.leading).await.map(|it| it.term) else { return };
            tracing::info!(term, "leading the sequencer");
            let clock = self.first_clock();
            *self.leader.lock() =
                Some(Leader::new(self.config.clone(), self.policy.placer(), clock, Instant::now()));
            tokio::select! {
                biased;
                _ = status.wait_for(|it| !it.leading || it.term != term) => {}
                () = self.lead(&group, term) => {}
            }
            self.resign();
        }
    }

    /// Carries on from the last leader's clock, or failing that from past where it can have got.
    fn first_clock(&self) -> ClusterTime {
        let heard = self.node().filter(|node| !node.is_cut_off()).map(|node| node.clock());
        let logged = self.ledger.lock().clock();
        heard.map_or(logged + 2 * CLOCK_LEASE, |heard| heard.max(logged))
    }

    fn resign(&self) {
        let leader = self.leader.lock().take();
        drop(leader);
        if let Some(node) = self.node() {
            node.resign();
        }
    }

    fn with_leader<T>(
        &self,
        act: impl FnOnce(&mut Leader<Responder<Ask>>, &Ledger) -> T,
    ) -> Option<T> {
        self.leader.lock().as_mut().map(|leader| act(leader, &self.ledger.lock()))
    }

    /// Epochs are self-clocked: the next starts when the last is out and there is something to say.
    async fn lead(&self, group: &Group<SequencerMachine>, term: u64) {
        let mut is_root = false;
        loop {
            let Some(next_epoch) = self.with_leader(|leader, _| leader.next_epoch()) else {
                return;
            };
            if Instant::now() < next_epoch {
                sleep_until(next_epoch).await;
            }
            let now = Instant::now();
            let step = self.with_leader(|leader, ledger| {
                let reviewing = now >= leader.next_review() || !is_root;
                let command = leader.command(ledger, now);
                let state = ledger.state();
                let news =
                    reviewing.then(|| (leader.clock(now), leader.everywhere(state), state.epoch));
                (command, news, leader.next_review())
            });
            let Some((command, news, next_review)) = step else { return };
            if let Some(((clock, everywhere, newest), node)) = news.zip(self.node()) {
                node.lead(term, clock, everywhere, newest);
                is_root = true;
            }
            let Some((command, callers)) = command else {
                _ = timeout_at(next_review, self.wake.notified()).await;
                continue;
            };
            match group.propose_in_term(term, &command).await {
                Ok(applied) => self.publish(applied, &command, callers, term),
                Err(_) => sleep_until(next_review).await,
            }
        }
    }

    fn publish(
        &self,
        applied: Applied,
        command: &Command,
        callers: Vec<Responder<Ask>>,
        term: u64,
    ) {
        if let Some(frame) = applied.frame {
            for member in frame.admitted() {
                self.with_leader(|leader, _| leader.note_joined(member, Instant::now()));
            }
            if let Some(node) = self.node() {
                node.publish(frame);
            }
        }
        let answered = callers.into_iter().zip(applied.answers).zip(&command.requests);
        for ((caller, answer), request) in answered {
            let (leader, donor) = (self.host.address().clone(), self.donor(request));
            caller.reply(Some(Reply { answer, leader, term, now: command.now, donor }));
        }
    }

    /// The state grows with the cluster, and all of a new cluster's nodes want it at once. So most
    /// get it from one with a lower id, and none hands out more than a few dozen copies.
    fn donor(&self, request: &Request) -> Option<Address> {
        let Request::Join { address, .. } = request else { return None };
        let membership = self.ledger.lock().state().membership.clone();
        let donor = NodeId(membership.node_at(address)?.id.0 / COPIES_BY_EACH);
        let is_fit = donor.0 >= COPIES_BY_EACH && membership.is_live(donor);
        membership.address(donor).filter(|_| is_fit).cloned()
    }
}
