//! Runs this node's replica of the sequencer, and its leader's loop while it leads.
//!
//! Locks are taken in the order: the node's core, `leader`, `ledger`.

mod lead;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tributary_host::{AbortHandle, Address, Host, Lane, Message, Responder};
use tributary_replica::{EntryId, Group, Machine, Obstacle, Postmark, Replicas, Status};
use tributary_store::{Batch, KeyRange, Store};

use super::command::{Answer, Applied, CLOCK_LEASE, Command, Orders, Rebuilt, Request};
use super::inquest::{Inquest, Verdict};
use super::leader::Leader;
use super::ledger::{Ledger, stored_frames};
use super::local::Local;
use super::policy::Policy;
use super::rebuild::{absorb, skips_after_loss};
use super::{GROUP, voter};
use crate::lease::register::Register;
use crate::relay::HEARTBEAT;
use crate::relay::messages::{Attendance, NodeSet, Parcel};
use crate::state::State;
use crate::timeline::Frames;
use crate::witness::{Recall, Recollect, Testify, Witness};
use crate::{ClusterTime, Config, Epoch, Position, ShardId};

/// Long enough for an election to end. After it, the next voter is asked.
const ASK_TIMEOUT: Duration = Duration::from_millis(1500);

/// For how long a [`Ticket`] is good. Its caller has given up by then.
pub(crate) const TICKET_LIFE: Duration = ASK_TIMEOUT.saturating_mul(2);

/// A pulse's term, and a time that its clock has reached. A leader takes a swap of the catalog only with a recent
/// one of its own, so what the network still holds of an abandoned swap cannot land much later.
pub type Ticket = (u64, ClusterTime);

/// How long shards are waited for when nothing shows that the sequencer has lost an epoch.
const SUSPICION_PATIENCE: Duration = Duration::from_secs(10);

/// A follower passes it to its leader, so a caller needs a link to any one voter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ask {
    request: Request,
    forwarded: bool,
    /// The node that asks, and the latest epochs that it knows of.
    from: Address,
    postmarks: Vec<Postmark>,
    ticket: Option<Ticket>,
}

/// Comes only from a leader that has just committed the request, unless it says that nothing happened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Reply {
    pub answer: Answer,
    pub leader: Address,
    pub term: u64,
    pub now: ClusterTime,
    /// Where a node that has joined should first ask for its state.
    pub donor: Option<Address>,
    /// The sequencer's newest, which has whatever the request did.
    pub epoch: Epoch,
    /// With [`Answer::Rebuilding`]: a state of the past, by which the node can run its shards.
    pub basis: Option<State>,
    /// Some shard is in [doubt](super::doubt), so that epoch may lack acknowledged writes.
    pub is_doubtful: bool,
    /// Some such write is known, and is held.
    pub holds_writes: bool,
    /// If present, nothing has happened, and the request has to be repeated with this.
    ticket: Option<Ticket>,
}

impl Message for Ask {
    const NAME: &str = "epoch.ask";
    const LANE: Lane = Lane::Control;
}

impl tributary_host::Request for Ask {
    type Response = Option<Reply>;
}

/// What this replica's last inquest found, while it leads.
#[derive(Default)]
struct Ruling {
    basis: Option<State>,
    has_lost: bool,
    outvoted: BTreeSet<Address>,
    /// Why no epochs are being made.
    complaint: Option<String>,
}

struct SequencerMachine {
    store: Arc<dyn Store>,
    ledger: Arc<Mutex<Ledger>>,
    is_recovering: bool,
    term: u64,
    vetted: Arc<AtomicU64>,
    is_sound: Arc<AtomicBool>,
    applied: Arc<AtomicU64>,
}

impl Machine for SequencerMachine {
    type Command = Command;
    type Reply = Applied;
    const URGENT: bool = true;

    fn load(&mut self, _: EntryId) -> tributary_store::Result<()> {
        let loaded = Ledger::load(&*self.store)?;
        self.vetted.store(loaded.state().epoch.0, Relaxed);
        *self.ledger.lock() = loaded;
        Ok(())
    }

    fn apply(
        &mut self,
        entry: EntryId,
        commands: Vec<Command>,
        batch: &mut Batch,
    ) -> tributary_store::Result<Vec<Applied>> {
        // A leader proposes nothing before its inquest is over, and this came after our barrier.
        self.is_sound.fetch_or(!self.is_recovering && !commands.is_empty(), Relaxed);
        let mut ledger = self.ledger.lock();
        let replies: Vec<_> = commands.into_iter().map(|it| ledger.apply(it, batch)).collect();
        if !replies.is_empty() && entry.term >= self.term {
            self.vetted.store(ledger.state().epoch.0, Relaxed);
        }
        Ok(replies)
    }

    fn written(&mut self, applied: EntryId) {
        self.applied.store(applied.index, Relaxed);
    }

    fn ranges(&self) -> Vec<KeyRange> {
        vec![GROUP.range()]
    }

    /// The ledger in memory and any frame that can still be read remain true, if old.
    fn unload(&mut self) {
        self.is_sound.store(false, Relaxed);
    }

    fn status_changed(&mut self, status: &Status) {
        (self.is_recovering, self.term) = (status.recovering, status.term);
    }
}

/// This node's place in the sequencer's group, where it may or may not have a replica.
pub struct Sequencer {
    host: Host,
    store: Arc<dyn Store>,
    pub(crate) replicas: Replicas,
    policy: Box<dyn Policy>,
    config: Config,
    ledger: Arc<Mutex<Ledger>>,
    replica: Mutex<Option<(Group<SequencerMachine>, AbortHandle)>>,
    leader: Mutex<Option<Leader<Responder<Ask>>>>,
    wake: Notify,
    pub(crate) witness: Witness,
    /// The latest that this node has sent.
    pub(crate) last_ticket: Mutex<Ticket>,
    pub(super) leases: Mutex<Register>,
    /// The index of the replica's last entry that the ledger has.
    applied: Arc<AtomicU64>,
    /// No later epoch is given out. An election commits whatever ends the winner's log, and only
    /// its inquest shows whether that is of the cluster's history.
    vetted: Arc<AtomicU64>,
    /// The last term in which it has made epochs.
    led_term: AtomicU64,
    ruling: Mutex<Ruling>,
    /// A node has asked for something that knows of epochs which the ledger lacks.
    dissent: Notify,
    /// Those that have, and that the ledger did not list.
    strangers: Mutex<BTreeSet<Address>>,
    /// The sequencer has to run before its own node can join.
    node: OnceLock<std::sync::Weak<dyn Local>>,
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
            witness: Witness::new(replicas.clone()),
            last_ticket: Mutex::default(),
            leases: Mutex::new(Register::new(host.clone())),
            applied: Arc::default(),
            vetted: Arc::default(),
            led_term: AtomicU64::new(u64::MAX),
            ruling: Mutex::default(),
            dissent: Notify::new(),
            strangers: Mutex::default(),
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
        let this = sequencer.clone();
        host.on_request(move |_, Testify, responder| {
            let seated = this.replica().filter(|group| !group.status().voters.is_empty());
            let opened_at = seated.map(|group| group.opened_at());
            responder.reply(this.witness.testify(this.node().as_deref(), opened_at));
        });
        let this = sequencer.clone();
        host.on_request(move |_, Recall, responder| {
            responder.reply(this.witness.recall(this.node().as_deref()));
        });
        let this = sequencer.clone();
        host.on_request(move |_, request: Recollect, responder| {
            responder.reply(request.answer(this.node().as_deref()));
        });
        voter::serve(&host, &sequencer);
        sequencer
    }

    /// Tries each voter once.
    pub(crate) async fn ask(&self, voters: &[Address], request: &Request) -> Option<Reply> {
        for voter in voters {
            let call = async |ticket: Option<Ticket>| {
                if let Some(ticket) = ticket {
                    let mut last = self.last_ticket.lock();
                    *last = ticket.max(*last);
                }
                let postmarks = self.witness.postmarks(self.node().as_deref());
                let (request, from) = (request.clone(), self.host.address().clone());
                let ask = Ask { request, forwarded: false, from, postmarks, ticket };
                self.host.call(voter, ask, ASK_TIMEOUT).await.ok().flatten()
            };
            let reply = match call(self.node().map(|node| node.steady_clock())).await {
                Some(Reply { ticket: ticket @ Some(_), .. }) => call(ticket).await,
                reply => reply,
            };
            if reply.as_ref().is_some_and(|it| it.ticket.is_none()) {
                return reply;
            }
        }
        None
    }

    /// Why the sequencer makes no epochs although this replica leads it.
    pub fn complaint(&self) -> Option<String> {
        self.ruling.lock().complaint.clone()
    }

    /// The nodes with disks, by the latest state that this one has in memory or on its own disk.
    pub fn known_nodes(&self) -> Vec<Address> {
        let remembered = self.witness.recall(self.node().as_deref());
        let logged = self.ledger.lock().state().clone();
        let state = remembered.filter(|it| it.epoch > logged.epoch).unwrap_or(logged);
        state.membership.nodes_with_disks().map(|member| member.address.clone()).collect()
    }

    pub(crate) fn attach(&self, node: Arc<dyn Local>) {
        _ = self.node.set(Arc::downgrade(&node));
        self.wake.notify_one();
    }

    fn node(&self) -> Option<Arc<dyn Local>> {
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
            let machine = SequencerMachine {
                store: self.store.clone(),
                ledger: self.ledger.clone(),
                is_recovering: true,
                term: 0,
                vetted: self.vetted.clone(),
                applied: self.applied.clone(),
                is_sound: self.witness.is_sound.clone(),
            };
            let group = self.replicas.open(GROUP, founders, machine);
            (group.clone(), self.host.spawn_control(self.clone().run(group)))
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

    /// The last epoch that this node's replica has applied.
    pub fn epoch(&self) -> Epoch {
        self.ledger.lock().state().epoch
    }

    /// The state of this replica, which may be old.
    pub(crate) fn state(&self, at_least: Epoch) -> Option<State> {
        let ledger = self.ledger.lock();
        let wanted = at_least..=Epoch(self.vetted.load(Relaxed));
        Some(ledger.state()).filter(|state| wanted.contains(&state.epoch)).cloned()
    }

    pub(crate) async fn frames(&self, after: Epoch, limit: usize) -> Option<Frames> {
        let store = self.store.clone();
        let read = self.host.blocking(move || stored_frames(&*store, after, limit)).await;
        let mut page = read.inspect_err(|error| self.host.fail(error)).ok()??;
        page.retain(|frame| frame.epoch.0 <= self.vetted.load(Relaxed));
        (!page.is_empty()).then_some(page)
    }

    pub(crate) fn take_parcels(&self, parcels: Vec<Parcel>, now: Instant) {
        if let Some(leader) = &mut *self.leader.lock() {
            parcels.into_iter().for_each(|parcel| leader.take_parcel(parcel, now));
        }
        self.wake.notify_one();
    }

    pub(crate) fn take_aside(&self, nodes: &NodeSet, now: Instant) {
        if self.leader.lock().as_mut().is_some_and(|leader| leader.take_aside(nodes, now)) {
            self.wake.notify_one();
        }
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

    /// For a request that was not committed.
    fn turn_away(&self, answer: Answer, basis: Option<State>) -> Reply {
        let (leader, now) = (self.host.address().clone(), self.ledger.lock().clock());
        Reply {
            answer,
            leader,
            term: 0,
            now,
            donor: None,
            epoch: Epoch(0),
            basis,
            is_doubtful: false,
            holds_writes: false,
            ticket: None,
        }
    }

    /// A fresh ticket, if the request needs one and has none that is good.
    fn lacking_ticket(&self, ask: &Ask, now: ClusterTime) -> Option<Ticket> {
        let Request::SwapCatalog { .. } = ask.request else { return None };
        let term = self.ledger.lock().state().epoch.pulse_term(self.led_term.load(Relaxed));
        let is_good = |(of, time): Ticket| of == term && now < time + TICKET_LIFE;
        (!ask.ticket.is_some_and(is_good)).then_some((term, now))
    }

    fn on_ask(&self, from: &Address, ask: Ask, responder: Responder<Ask>) {
        let is_unnamed = ask.request.joiner().is_some_and(|joiner| self.must_turn_away(joiner));
        if self.policy.is_solo() && from != self.host.address() && !is_unnamed {
            return responder.reply(None);
        }
        let basis = self.ruling.lock().basis.clone();
        if basis.is_some() && ask.request.joiner().is_some() {
            return responder.reply(Some(self.turn_away(Answer::Rebuilding, basis)));
        }
        if let Some(leader) = &mut *self.leader.lock() {
            if is_unnamed {
                return responder.reply(Some(self.turn_away(Answer::Unnamed, None)));
            }
            if !ask.postmarks.iter().all(|it| self.ledger.lock().state().descends_from(*it)) {
                if self.ledger.lock().state().membership.node_at(&ask.from).is_none() {
                    self.strangers.lock().insert(ask.from.clone());
                }
                self.dissent.notify_one();
                let is_outvoted = self.ruling.lock().outvoted.contains(&ask.from);
                return responder.reply(is_outvoted.then(|| self.turn_away(Answer::Forked, None)));
            }
            if let ticket @ Some(_) = self.lacking_ticket(&ask, leader.clock(Instant::now())) {
                let refusal = self.turn_away(Answer::Rejected(Epoch(0)), None);
                return responder.reply(Some(Reply { ticket, ..refusal }));
            }
            return match leader.take_request(ask.request, responder) {
                Ok(()) => self.wake.notify_one(),
                Err(responder) => responder.reply(None),
            };
        }
        let leader = self.replica().and_then(|group| group.status().leader);
        let Some(leader) = leader.filter(|_| !ask.forwarded) else { return responder.reply(None) };
        let call = self.host.call(&leader, Ask { forwarded: true, ..ask }, ASK_TIMEOUT);
        self.host.spawn(async move { responder.reply(call.await.ok().flatten()) });
    }

    async fn run(self: Arc<Self>, group: Group<SequencerMachine>) {
        let mut status = group.watch();
        loop {
            let elected = async { status.wait_for(|it| it.leading).await.map(|it| it.term) };
            let elected = tokio::select! {
                biased;
                elected = elected => elected,
                () = self.seek_witnesses(&group) => continue,
            };
            let Ok(term) = elected else { return };
            tracing::info!(term, "leading the sequencer");
            tokio::select! {
                biased;
                _ = status.wait_for(|it| !it.leading || it.term != term) => {}
                () = self.reign(&group, term) => {}
            }
            self.resign();
        }
    }

    fn inquest(&self, group: &Group<SequencerMachine>) -> Inquest<'_> {
        let Status { mut voters, term, .. } = group.status();
        if voters.is_empty() {
            voters = self.policy.voters();
        }
        let has_lost = self.ruling.lock().has_lost;
        let (mut acquaintances, applied) =
            (self.policy.acquaintances(), self.applied.load(Relaxed));
        acquaintances.extend(self.strangers.lock().iter().cloned());
        let ledger = self.ledger.lock();
        let (state, clock, aborted) = (ledger.state().clone(), ledger.clock(), ledger.aborted());
        let decided_until = ledger.doubt().since().unwrap_or(clock);
        let (host, accepts_loss) = (&self.host, self.replicas.accepts_loss());
        Inquest {
            host,
            voters,
            acquaintances,
            applied,
            state,
            clock,
            decided_until,
            aborted,
            unheard: ledger.doubt().shards(),
            accepts_loss,
            has_lost,
            has_gone_on: self.led_term.load(Relaxed) == term,
        }
    }

    /// Voters that are mostly blank, or that miss one who has left, elect no leader, unless it will be able to rebuild the ledger.
    async fn seek_witnesses(&self, group: &Group<SequencerMachine>) {
        let mut status = group.watch();
        _ = status.wait_for(|it| it.recovering).await;
        sleep(2 * HEARTBEAT).await;
        if group.obstacle() == Some(Obstacle::Loss) && self.inquest(group).has_witnesses().await {
            group.overlook_loss();
        } else if group.status().voters.is_empty()
            && group.status().leader.is_none()
            && let Some(founders) = self.inquest(group).find_founders().await
        {
            group.found_again(founders);
        } else if matches!(group.obstacle(), Some(Obstacle::Silence(_))) {
            group.stop_waiting_for(self.inquest(group).find_leavers().await);
        }
    }

    /// Makes epochs, except while the ledger is in doubt.
    async fn reign(&self, group: &Group<SequencerMachine>, term: u64) {
        if !self.inquest(group).has_sound_majority().await {
            let is_certain = self.make_whole(group, term).await;
            let mut requests = Vec::from_iter((!is_certain).then_some(Request::Doubt));
            if self.replicas.accepts_loss() {
                tracing::warn!("a loss is accepted, so every sequence skips far ahead");
                requests.extend(skips_after_loss(self.ledger.lock().state()));
            }
            let command = Command { requests, ..Command::default() };
            while !command.requests.is_empty()
                && group.propose_in_term(term, &command).await.is_err()
            {
                sleep(HEARTBEAT).await;
            }
        }
        self.led_term.store(term, Relaxed);
        let mut origin = None;
        loop {
            self.vetted.store(self.ledger.lock().state().epoch.0, Relaxed);
            let (config, placer) = (self.config.clone(), self.policy.placer());
            let start = (self.go_on_from(&mut origin, term), self.host.random());
            *self.leader.lock() = Some(Leader::new(config, placer, start, Instant::now()));
            tokio::select! {
                biased;
                () = self.lead(group, term) => return,
                () = self.hear_dissent(group) => self.resign(),
                never = self.hear_shards(group) => match never {},
            }
            self.make_whole(group, term).await;
        }
    }

    /// Ends the [doubt](super::doubt) of each shard as soon as that has a leader.
    async fn hear_shards(&self, group: &Group<SequencerMachine>) -> Infallible {
        let shards = self.ledger.lock().doubt().shards();
        let hear = async |shard| {
            let end = self.find_end(group, shard).await;
            while self.ledger.lock().state().position(shard) < end {
                sleep(HEARTBEAT / 10).await;
            }
            self.with_leader(|leader, _| leader.note_heard(shard));
            self.wake.notify_one();
        };
        join_all(shards.into_iter().map(hear)).await;
        std::future::pending().await
    }

    /// By the word of a leader that knows of no epoch which the ledger lacks. Attempts overlap, since
    /// one that found no leader still waits for a replica that is paused.
    async fn find_end(&self, group: &Group<SequencerMachine>, shard: ShardId) -> Position {
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.push(self.inquest(group).examine(shard));
            let next = Instant::now() + HEARTBEAT;
            while let Ok(Some(found)) = timeout_at(next, attempts.next()).await {
                let Some((end, testimony)) = found else { continue };
                if testimony.postmarks().all(|it| self.ledger.lock().state().descends_from(it)) {
                    return end;
                }
                self.dissent.notify_one();
            }
            sleep_until(next).await;
        }
    }

    /// Returns if a node that was not there for the inquest shows that the ledger is not whole.
    async fn hear_dissent(&self, group: &Group<SequencerMachine>) {
        loop {
            self.dissent.notified().await;
            let inquest = || self.inquest(group);
            let Verdict::Whole { outvoted, .. } = Inquest::judge(inquest).await else { return };
            self.ruling.lock().outvoted = outvoted;
            sleep(10 * HEARTBEAT).await;
        }
    }

    /// Returns whether it is certain that the ledger now lacks no decision.
    async fn make_whole(&self, group: &Group<SequencerMachine>, term: u64) -> bool {
        let began = Instant::now();
        let lost = |why: &str| format!("the sequencer has lost the end of its log: {why}");
        loop {
            let complaint = match Inquest::judge(|| self.inquest(group)).await {
                Verdict::Whole { outvoted, is_certain } => {
                    *self.ruling.lock() = Ruling { outvoted, ..Ruling::default() };
                    return is_certain;
                }
                Verdict::Unheard(nodes) => format!(
                    "the sequencer has restarted, and is waiting to hear from {}, which may know of \
                     more than its disks do; bring them back, or see `tributary resume`",
                    Vec::from_iter(nodes.iter().map(Address::as_str)).join(" and ")
                ),
                Verdict::Stopped(why) => lost(&why),
                Verdict::Lost { base, mut basis, rival, testimonies, is_proven } => {
                    self.ruling.lock().basis = Some(basis.clone());
                    rival.iter().for_each(|rival| absorb(&mut basis, rival));
                    let drawn = self.ledger.lock().sequences().clone();
                    drawn.into_iter().for_each(|(sequence, next)| basis.draw(sequence, next));
                    self.ruling.lock().has_lost = is_proven;
                    match self.inquest(group).rebuild(basis, testimonies).await {
                        Ok(rebuilt) if !is_proven && rebuilt.guesses.is_empty() => break,
                        Ok(rebuilt) if self.install(group, term, base, &rebuilt).await => {
                            return true;
                        }
                        Err(_) if !is_proven && began.elapsed() > SUSPICION_PATIENCE => break,
                        Ok(_) => lost("it is being rebuilt"),
                        Err(why) => lost(&why),
                    }
                }
            };
            // Shards take a moment to start, so it is not worth saying at once.
            if began.elapsed() > 20 * HEARTBEAT {
                let earlier = self.ruling.lock().complaint.replace(complaint.clone());
                if earlier.as_ref() != Some(&complaint) {
                    tracing::error!("{complaint}");
                }
            }
            sleep(2 * HEARTBEAT).await;
        }
        *self.ruling.lock() = Ruling::default();
        false
    }

    async fn install(
        &self,
        group: &Group<SequencerMachine>,
        term: u64,
        base: Epoch,
        rebuilt: &Rebuilt,
    ) -> bool {
        let command = Command {
            orders: Orders { base, ..Orders::default() },
            requests: vec![Request::Rebuild(Box::new(rebuilt.clone()))],
            ..Command::default()
        };
        // Before the entry, so that no crash can keep the guesses and lose their names.
        for (transaction, commits) in &rebuilt.guesses {
            tracing::warn!(
                transaction = format_args!("{:032x}", transaction.id.0),
                node = transaction.id.gateway().0,
                shards = ?transaction.participants.iter().map(|it| it.0).collect::<Vec<_>>(),
                "the outcome of a write across shards was lost, and it is {} on all of them",
                if *commits { "committed" } else { "aborted" }
            );
        }
        let applied = group.propose_in_term(term, &command).await;
        let is_done = applied.is_ok_and(|it| matches!(it.answers[..], [Answer::Done(_)]));
        if is_done {
            *self.ruling.lock() = Ruling::default();
            tracing::warn!(
                "the sequencer had lost the end of its log, and has been rebuilt from the other \
                 nodes and the shards; indexes are now built again"
            );
        }
        is_done
    }

    /// The clock of a pulse's term runs on through a stop, as every node's idea of it does. Only a
    /// rebuild starts another. `origin` has that term, and what its clock first read, and when.
    fn go_on_from(
        &self,
        origin: &mut Option<(u64, ClusterTime, Instant)>,
        term: u64,
    ) -> ClusterTime {
        let term = self.ledger.lock().state().epoch.pulse_term(term);
        origin.take_if(|(earlier, ..)| *earlier != term);
        let (_, time, at) =
            *origin.get_or_insert_with(|| (term, self.first_clock(), Instant::now()));
        (time + at.elapsed()).max(self.ledger.lock().clock())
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
        *self.ruling.lock() = Ruling::default();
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
}
