//! One node's place in the relay tree: frames and *settled* go down it, parcels and *done* go up.
//!
//! Children choose parents. A parent serves whoever has written to it lately, and a child that
//! hears no new [`Pulse`] tries its next choice. So the tree mends itself without agreement, and
//! round a cut link as well as a dead node. Nothing here can make an answer wrong: frames are
//! numbered, and the root holds each *done* against the [leases](crate::lease). `pace` says how long a
//! parent waits, `tick` when the nodes of a busy cluster act together, and `hold` when parcels go on.
//!
//! Invariant: `pulse.settled` and `pulse.everywhere` never fall.

mod bulk;
mod children;
mod closing;
mod compressed;
mod heavy;
mod hold;
pub(crate) mod messages;
mod muster;
mod pace;
mod parents;
mod steady;
mod tempo;
mod tick;
mod tree;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tributary_host::{Address, Tick, Traffic};

use self::bulk::Bulk;
use self::children::{Audience, Children};
pub(crate) use self::compressed::Bundle;
use self::heavy::InTransit;
use self::hold::Hold;
use self::messages::{Account, Attendance, Down, Hops, News, NodeSet, Parcel, Pulse, Up};
use self::muster::{Muster, Through};
use self::pace::{HEAVY_BYTES, Pace};
pub(crate) use self::pace::{LONGEST_RESPITE, leeway};
use self::parents::{Mending, Parents};
use self::steady::SteadyClock;
use self::tempo::{Strain, Tempo};
use self::tick::{Metronome, Phase};
use crate::slowness::FEWEST_TO_COMPARE;
use crate::state::State;
use crate::{ClusterTime, Config, Epoch, Membership, NodeId};

/// The pulse of an idle cluster, and the unit in which silence is judged. Several fit in the second
/// within which a dead node must be noticed.
pub const HEARTBEAT: Duration = Duration::from_millis(100);
/// After this much silence a parent or a child is given up.
const SILENCE: Duration = Duration::from_millis(350);
/// After this long without a pulse, a node is cut off, and stops guessing at the sequencer's clock.
pub(crate) const CUT_OFF: Duration = Duration::from_secs(2);
const MAX_HOPS: Hops = 12;

#[derive(Debug)]
pub(crate) enum Output {
    Up(Address, Up),
    Down(Vec<Address>, Down),
    /// For the sequencer's leader, which is this node.
    Parcels(Vec<Parcel>),
    /// The first of a tick's reports among those was kept for so long.
    Closed(Duration),
    Attendance(Attendance),
    Account(Account),
    /// A child has seconded a motion.
    Seconded(Epoch),
    /// This node has been behind its peers since the last sample.
    Behind,
    /// So have the links to these children.
    Reproach(Vec<Address>),
    /// There is a new path to the sequencer, and what was sent along the old one may be lost.
    Rerouted,
}

/// How far this node's timeline goes.
struct Reach {
    newest: Epoch,
    /// That epoch's [mark](crate::history).
    history: u64,
    /// The last epoch that changed the schema.
    schema: Epoch,
}

impl Reach {
    fn of(state: &State) -> Reach {
        Reach { newest: state.epoch, history: state.postmark().history, schema: state.schema.epoch }
    }
}

/// What was last passed on of the subtree.
#[derive(Default)]
struct Told {
    done: Epoch,
    /// How many nodes that covered.
    covered: u32,
    /// At the root, whose look at an account visits every node.
    account: Account,
    schema: Option<Epoch>,
    /// What the next message has to say at once.
    has_seconded: bool,
    through: Option<Through>,
    /// The attendance for the next heartbeat has gone already, with a message that left just before.
    is_roll_called: bool,
    /// How many nodes were in its attendance when that was last looked at.
    enrolled: u32,
}

pub(crate) struct Relay {
    me: NodeId,
    config: Config,
    membership: Arc<Membership>,
    at: Reach,
    pulse: Pulse,
    /// When `pulse` was new.
    pulsed: Instant,
    steady: SteadyClock,
    leading: bool,
    parents: Parents,
    children: Children,
    in_transit: InTransit,
    bulk: Bulk,
    pace: Pace,
    /// The length of the last word's.
    pub promise: Duration,
    /// It is called slow, and its lease has run out.
    is_excused: bool,
    metronome: Metronome,
    tempo: Tempo,
    hold: Hold,
    muster: Muster,
    /// See [`Down::motion`].
    motion: Epoch,
    told: Told,
    next_heartbeat: Instant,
    outputs: Vec<Output>,
}

impl Relay {
    pub fn new(me: NodeId, config: &Config, state: &State, pulse: Pulse, now: Instant) -> Relay {
        let mut relay = Relay {
            me,
            config: config.clone(),
            membership: state.membership.clone(),
            at: Reach::of(state),
            pulse,
            pulsed: now,
            steady: SteadyClock::new(pulse.term, pulse.now, now),
            leading: false,
            parents: Parents::new(me, &state.membership, config.most_flat(pulse.is_bulky)),
            children: Children::new(state.epoch, now),
            in_transit: InTransit::default(),
            bulk: Bulk::new(now),
            pace: Pace::default(),
            promise: Duration::ZERO,
            is_excused: false,
            metronome: Metronome::default(),
            tempo: Tempo::default(),
            hold: Hold::new(),
            muster: Muster::default(),
            motion: Epoch(0),
            told: Told::default(),
            next_heartbeat: now,
            outputs: Vec::new(),
        };
        relay.muster.follow(&state.membership, relay.is_large());
        relay.start_over(now);
        relay
    }

    pub fn pulse(&self) -> &Pulse {
        &self.pulse
    }

    /// The cluster's, while that is busy.
    pub fn cluster_tick(&self) -> Option<Tick> {
        self.metronome.tick()
    }

    pub fn done(&self) -> Epoch {
        self.pace.done().map_or(self.at.newest, |done| done.min(self.at.newest))
    }

    /// The newest epoch that this node has, and knows to have settled.
    pub fn settled(&self) -> Epoch {
        self.pulse.settled.min(self.at.newest)
    }

    /// The newest epoch that this node may have reported done, and so one that may have settled.
    pub fn shown(&self) -> Epoch {
        self.done().max(self.pace.passed().min(self.at.newest)).max(self.settled())
    }

    pub fn is_leading(&self) -> bool {
        self.leading
    }

    /// Whether a very large write is here, and has yet to settle.
    pub fn is_busy(&self) -> bool {
        self.pace.large() > self.pulse.settled
    }

    pub fn parent(&self) -> Option<(NodeId, &Address)> {
        self.parents.current()
    }

    pub fn in_touch(&self, now: Instant) -> bool {
        self.leading || now < self.pulsed + self.longest_silence()
    }

    pub fn silence(&self, now: Instant) -> Duration {
        now - self.pulsed
    }

    pub fn clock(&self, now: Instant) -> ClusterTime {
        self.pulse.now + self.silence(now).min(CUT_OFF)
    }

    pub fn steady_clock(&self, now: Instant) -> (u64, ClusterTime) {
        (self.steady.term, self.steady.read(now))
    }

    pub fn outputs(&mut self) -> impl Iterator<Item = Output> {
        self.outputs.drain(..)
    }

    /// When [`Relay::tick`] is next due.
    pub fn next_tick(&self, now: Instant) -> Instant {
        let deadline = self.children.awaited_since(self.told.done).map(|it| it + self.patience());
        let muster = self.cluster_tick().and_then(|tick| self.muster.due(self.me, tick, now));
        let due = [self.hold.due(), muster, deadline, self.pace.next_due(self.grace())];
        due.into_iter().flatten().fold(self.next_heartbeat, Instant::min)
    }

    /// This node leads the sequencer, whose clock reads `clock`. Returns whether that is new.
    pub fn lead(&mut self, term: u64, clock: ClusterTime, everywhere: Epoch, now: Instant) -> bool {
        if term < self.pulse.term {
            return false;
        }
        let elected = !self.leading || term > self.pulse.term;
        let spread = everywhere > self.pulse.everywhere;
        let beat = if term > self.pulse.term { 0 } else { self.pulse.beat };
        let everywhere = everywhere.max(self.pulse.everywhere);
        self.pulse = Pulse { term, beat, root: self.me, now: clock, everywhere, ..self.pulse };
        (self.pulsed, self.leading) = (now, true);
        self.steady.hear(term, clock, now);
        if elected {
            self.bulk = Bulk::new(now);
            self.outputs
                .extend(self.parents.replace(None).map(|it| Output::Up(it, Up::Leave(self.me))));
            self.beat(now);
            self.greet_children(now);
            self.outputs.push(Output::Rerouted);
            self.pass_up(true, now);
        } else if spread {
            self.send_down(Bundle::default(), now);
        }
        elected
    }

    /// For the root, once `epoch` is released.
    pub fn settle(&mut self, epoch: Epoch, now: Instant) {
        if epoch > self.pulse.settled {
            self.pulse.settled = epoch;
            self.beat(now);
            if !self.has_words() {
                self.tell(epoch, Audience::Untold, now);
            }
        }
    }

    /// For the root: whether a motion would reach one of the other `voters`, if there are any.
    pub fn can_move(&self, voters: &[Address]) -> bool {
        voters.len() == 1 || !self.is_large() && self.children.include(voters)
    }

    pub fn make_motion(&mut self, epoch: Epoch, voters: &[Address], now: Instant) {
        self.motion = epoch;
        self.tell(epoch, Audience::Voters(voters), now);
    }

    /// The root's motion has settled that epoch, by this node's note of it.
    pub fn second(&mut self, epoch: Epoch, now: Instant) {
        self.pulse.settled = self.pulse.settled.max(epoch);
        self.told.has_seconded = true;
        self.pass_up(false, now);
    }

    /// Returns whether a tick has begun in which this node has to say when it is [through](muster).
    pub fn begin_tick(&mut self, now: Instant) -> bool {
        self.cluster_tick().is_some_and(|tick| self.muster.begin(self.me, tick, now))
    }

    /// None of this node's shards has a proposal in flight.
    pub fn end_tick(&mut self, now: Instant) {
        let through = self.cluster_tick().and_then(|tick| self.muster.end(self.me, tick, now));
        let Some(through) = through else { return };
        match self.leading {
            true => self.hear_through(self.me, through, now),
            false => self.told.through = Some(through),
        }
        self.pass_up(false, now);
    }

    fn hear_through(&mut self, node: NodeId, through: Through, now: Instant) {
        if self.cluster_tick().is_some_and(|tick| self.muster.hear(node, through, tick, now)) {
            self.hold.close(now);
        }
    }

    fn is_large(&self) -> bool {
        self.config.is_large(&self.membership)
    }

    /// Whether the root keeps a [schedule](crate::schedule), whose words then tell of each release.
    pub fn has_words(&self) -> bool {
        self.is_large() && self.metronome.tick().is_some()
    }

    /// All the children, if one has come or gone since this was last asked.
    pub fn take_new_children(&mut self) -> Option<Vec<Address>> {
        self.children.take_new_addresses()
    }

    fn tell(&mut self, epoch: Epoch, audience: Audience, now: Instant) {
        let to = self.children.tell(epoch, audience);
        if !to.is_empty() {
            self.outputs.push(Output::Down(to, self.down(Bundle::default(), now)));
        }
    }

    pub fn resign(&mut self, now: Instant) {
        if std::mem::take(&mut self.leading) {
            self.start_over(now);
        }
    }

    /// Takes in all of a [`Down`] but its frames. The caller applies those, and then calls
    /// [`Relay::advance`] if there were any or this returned true.
    pub fn hear(&mut self, down: &Down, now: Instant) -> bool {
        if !self.parents.hear(down.from, down.sent, now) && !down.frames.frames().is_empty() {
            // It still takes this node for its child, and would hold up epochs for it.
            let former = self.membership.address(down.from);
            self.outputs.extend(former.map(|it| Output::Up(it.clone(), Up::Leave(self.me))));
        }
        self.in_transit.note_received(down.frames.frames());
        let (was_in_touch, old) = (self.in_touch(now), self.pulse);
        let fresh = (down.pulse.term, down.pulse.beat) > (old.term, old.beat);
        if fresh {
            let settled = old.settled.max(down.pulse.settled);
            let everywhere = old.everywhere.max(down.pulse.everywhere);
            self.pulse = Pulse { settled, everywhere, ..down.pulse };
            self.pulsed = now;
            self.steady.hear(down.pulse.term, down.pulse.now, now);
        }
        if down.pulse.term > old.term {
            self.metronome = Metronome::default();
        }
        if fresh {
            self.metronome.follow(down.tick, now);
        }
        let is_reshaped = self.pulse.is_bulky != old.is_bulky;
        if is_reshaped {
            self.reshape();
        }
        if down.pulse.term > old.term {
            self.leading = false;
            self.start_over(now);
            self.greet_children(now);
        } else if is_reshaped {
            self.follow_shape(now);
        } else if !self.leading && down.in_touch && self.parents.would_rather_have(down.from) {
            self.choose_parent(0, now);
        }
        if fresh && (!was_in_touch || down.pulse.term > old.term) {
            self.outputs.push(Output::Rerouted);
        }
        fresh
    }

    /// Whether the frame of `epoch` may yet come from a relay that has those `in_transit`. Only the parent
    /// has sent them here.
    pub fn expects(&self, epoch: Epoch, from: NodeId, in_transit: &[Epoch]) -> bool {
        self.parent().is_some_and(|(id, _)| id == from)
            && self.in_transit.expects(epoch, in_transit)
    }

    /// The node is now at `state`. Passes on the pulse, with whatever `frames` children may lack.
    pub fn advance(&mut self, state: &State, frames: Bundle, now: Instant) {
        if state.epoch > self.at.newest {
            self.children.arrived(state.epoch, now);
            self.pace.arrived(state.epoch, now);
            if frames.frames().iter().any(|frame| pace::is_large(frame, &state.schema)) {
                self.pace.grant_respite(state.epoch, now);
            }
            self.at = Reach::of(state);
            if self.leading {
                let longest = self.tempo.longest(self.configured_period());
                self.metronome.conduct(self.tempo.period(longest), now);
            }
        }
        if !Arc::ptr_eq(&self.membership, &state.membership) {
            self.follow_membership(&state.membership, now);
        }
        self.send_down(frames, now);
        self.pass_up(false, now);
    }

    fn follow_membership(&mut self, membership: &Arc<Membership>, now: Instant) {
        let old = std::mem::replace(&mut self.membership, membership.clone());
        if !old.shares_members(membership) || old.sequencer() != membership.sequencer() {
            self.reshape();
        }
        self.muster.follow(membership, self.is_large());
        self.follow_shape(now);
    }

    fn reshape(&mut self) {
        self.parents.reshape(&self.membership, self.config.most_flat(self.pulse.is_bulky));
    }

    /// Goes to its first choice of a parent, if that is now another.
    fn follow_shape(&mut self, now: Instant) {
        if self.parents.rank(self.pulse.root, &self.membership) && !self.leading {
            self.choose_parent(0, now);
        }
    }

    pub fn ask_respite(&mut self, epoch: Epoch, now: Instant) {
        self.pace.grant_respite(epoch.max(self.pace.large()), now);
    }

    pub fn report_done(&mut self, epoch: Epoch, now: Instant) {
        self.pace.finished(epoch, self.grace(), now);
        self.pass_up(false, now);
    }

    /// Takes how far a timer overran, about ten times a second, and tells whoever is behind.
    pub fn sample(&mut self, overrun: Duration, has_lease: bool, now: Instant) {
        let is_forgotten = self.membership.node(self.me).is_none();
        self.is_excused = (self.membership.is_slow(self.me) || is_forgotten) && !has_lease;
        let is_behind = self.pace.sample(overrun, self.usual(), now);
        // Over a very large write, those that have results to keep are behind those that have none.
        if self.membership.live_nodes().len() >= FEWEST_TO_COMPARE && !self.is_busy() {
            self.outputs.extend(is_behind.then_some(Output::Behind));
            let laggards = self.children.laggards(self.me, &self.membership);
            self.outputs.extend((!laggards.is_empty()).then_some(Output::Reproach(laggards)));
        }
    }

    /// Sends a parcel towards the sequencer, or drops it if there is no way there.
    pub fn send(&mut self, parcel: Parcel, now: Instant) {
        self.carry(0, parcel, now);
        self.pass_up(false, now);
    }

    pub fn receive(&mut self, address: &Address, up: Up, now: Instant) {
        match up {
            Up::Probe => self.reply(address, now),
            Up::Leave(child) => self.children.remove(child),
            Up::Heavy(hops, parcel) => self.carry(hops.saturating_add(1), parcel, now),
            Up::News(mut news) => {
                if self.children.hear(address, &mut news, now) {
                    self.in_transit.forget_sent();
                    self.reply(address, now);
                }
                for (hops, parcel) in news.parcels {
                    self.carry(hops.saturating_add(1), parcel, now);
                }
                if self.leading {
                    let is_news = news.settled > self.pulse.settled;
                    self.outputs.extend(is_news.then_some(Output::Seconded(news.settled)));
                    news.through.into_iter().for_each(|it| self.hear_through(news.from, it, now));
                }
            }
        }
        self.pass_up(false, now);
    }

    /// Tells one node where things stand.
    pub fn reply(&mut self, address: &Address, now: Instant) {
        self.outputs.push(Output::Down(vec![address.clone()], self.down(Bundle::default(), now)));
    }

    /// Returns whether a heartbeat was due.
    pub fn tick(&mut self, now: Instant) -> bool {
        let heartbeat = now >= self.next_heartbeat;
        if heartbeat {
            self.next_heartbeat = now + HEARTBEAT;
            self.children.drop_silent(self.longest_silence(), now);
            if self.leading {
                self.metronome.heartbeat();
                self.tempo.review(&self.attendance(now), self.is_large(), self.configured_period());
            }
            // A relay that is in touch speaks when its parent does. A busy root's last frame stands for its heartbeat.
            let has_spoken =
                self.cluster_tick().is_some_and(|it| now < self.children.told + it.period * 3 / 2);
            if self.leading && !has_spoken
                || !self.in_touch(now)
                || self.silence(now) > 2 * HEARTBEAT
            {
                self.send_down(Bundle::default(), now);
            }
            self.mend(now);
        }
        let calls_roll = heartbeat && !std::mem::take(&mut self.told.is_roll_called);
        self.pass_up(calls_roll, now);
        heartbeat
    }

    /// This node's, for its next attendance. A slow node's queue is its own trouble, and holds back no other's work.
    pub fn note_traffic(&mut self, traffic: Traffic) {
        let excused = Traffic {
            queueing: traffic.queueing.and(Some(Duration::ZERO)),
            backlog: Duration::ZERO,
            ..traffic
        };
        self.tempo.own =
            Strain::of(if self.membership.is_slow(self.me) { excused } else { traffic });
    }

    fn configured_period(&self) -> Duration {
        self.config.period(self.membership.live_nodes().len())
    }

    /// Finds its place under a new root.
    fn start_over(&mut self, now: Instant) {
        self.parents.rank(self.pulse.root, &self.membership);
        self.choose_parent(0, now);
    }

    fn mend(&mut self, now: Instant) {
        if self.leading {
            return;
        }
        match self.parents.review(self.pulsed, self.longest_silence(), now) {
            Some(Mending::Choose(rank)) => self.choose_parent(rank, now),
            Some(Mending::Probe(first)) => {
                let first = self.membership.address(first);
                self.outputs.extend(first.map(|address| Output::Up(address.clone(), Up::Probe)));
            }
            None => {}
        }
    }

    /// Goes round a parent that was renewing its lease `before`, and is no longer among those `present`. That
    /// is known well before its silence shows it, and writes are waiting. A root is replaced by an election.
    pub fn avoid_failed_parent(&mut self, before: &NodeSet, present: &NodeSet, now: Instant) {
        let parent = self.parent().map(|(id, _)| id).filter(|id| *id != self.pulse.root);
        if parent.is_some_and(|id| before.contains(id) && !present.contains(id))
            && let Some(rank) = self.parents.best_of(present)
        {
            self.choose_parent(rank, now);
        }
    }

    fn choose_parent(&mut self, rank: usize, now: Instant) {
        let Some(parent) = self.parents.candidate(rank, &self.membership, now) else { return };
        let left = self.parents.replace(Some(parent));
        self.outputs.extend(left.map(|it| Output::Up(it, Up::Leave(self.me))));
        self.pass_up(true, now);
    }

    /// A new leader's pulse goes also to those who ought to be children, and may have wandered off.
    fn greet_children(&mut self, now: Instant) {
        let usual = self.parents.usual_children(self.pulse.root).into_iter();
        let mut to: Vec<_> = usual.filter_map(|id| self.membership.address(id)).cloned().collect();
        to.extend(self.children.addresses());
        to.sort_unstable();
        to.dedup();
        self.outputs.push(Output::Down(to, self.down(Bundle::default(), now)));
    }

    fn down(&self, frames: Bundle, now: Instant) -> Down {
        let (from, pulse, newest) = (self.me, self.pulse, self.at.newest);
        Down {
            from,
            pulse,
            in_touch: self.in_touch(now),
            newest,
            history: self.at.history,
            sent: self.children.stamp(now),
            tick: self.metronome.tick().map(|it| Phase::of(it, now + self.children.usual_delay())),
            motion: Some(self.motion).filter(|it| self.leading && *it > pulse.settled),
            in_transit: self.in_transit.epochs(now),
            frames,
        }
    }

    fn beat(&mut self, now: Instant) {
        // Whole milliseconds only, so that frequent beats don't round the clock to a halt.
        let elapsed = Duration::from_millis(self.silence(now).as_millis() as u64);
        (self.pulse.now, self.pulsed) = (self.pulse.now + elapsed, self.pulsed + elapsed);
        self.pulse.beat += 1;
    }

    /// For the root: decides whether the tree needs relays for the frames' sake.
    fn weigh(&mut self, frames: &mut Bundle, now: Instant) {
        let nodes = self.membership.nodes().len();
        let has_choice = self.is_large() && nodes <= self.config.flat_nodes;
        let (was_bulky, limit) = (self.pulse.is_bulky, self.config.flat_bytes);
        self.pulse.is_bulky =
            has_choice && self.bulk.add(frames.size() * (nodes - 1), (was_bulky, limit), now);
        if self.pulse.is_bulky != was_bulky {
            tracing::info!(has_relays = self.pulse.is_bulky, "the tree changes its shape");
            self.reshape();
        }
    }

    fn send_down(&mut self, mut frames: Bundle, now: Instant) {
        if self.leading {
            self.weigh(&mut frames, now);
            self.beat(now);
        }
        if !self.children.is_empty() {
            self.in_transit.note_sent(frames.frames(), self.children.len(), now);
            self.children.told = now;
            let all = self.children.tell(self.pulse.settled, Audience::All);
            self.outputs.push(Output::Down(all, self.down(frames, now)));
        }
    }

    fn carry(&mut self, hops: Hops, parcel: Parcel, now: Instant) {
        if !self.leading {
            let parent = self.parents.current().filter(|_| hops < MAX_HOPS && self.in_touch(now));
            let Some((_, parent)) = parent else { return };
            if matches!(&parcel, Parcel::Report(it, _) if it.report.weight() >= HEAVY_BYTES) {
                return self.outputs.push(Output::Up(parent.clone(), Up::Heavy(hops, parcel)));
            }
        }
        if let (true, Parcel::Report(_, demand)) = (self.leading, &parcel) {
            self.metronome.count(demand.writes);
            // In a small cluster an extra epoch costs less than making writes wait for the next tick.
            let is_large = self.is_large();
            if let Some(tick) = self.metronome.tick()
                && (is_large || !demand.is_contested)
            {
                return self.hold.add_report((hops, parcel), tick, is_large, now);
            }
        }
        if let Some(tick) = self.cluster_tick().filter(|_| !self.leading)
            && matches!(parcel, Parcel::Ingested(..) | Parcel::Load(..))
        {
            return self.hold.add_passenger((hops, parcel), now + tick.period);
        }
        let period = self
            .cluster_tick()
            .map_or(Duration::ZERO, |it| it.period)
            .max(self.configured_period());
        let gap = if self.leading || hops == 0 { Duration::ZERO } else { period / 4 };
        self.hold.add_loose((hops, parcel), gap, now);
    }

    /// See [`leeway`].
    pub fn leeway(&self) -> Duration {
        leeway(self.membership.live_nodes().len(), self.usual())
    }

    fn longest_silence(&self) -> Duration {
        SILENCE + self.leeway()
    }

    fn unscheduled_grace(&self) -> Duration {
        pace::grace(&self.config, self.membership.live_nodes().len(), self.usual())
    }

    fn grace(&self) -> Duration {
        let grace = self.unscheduled_grace();
        if self.has_words() {
            pace::scheduled_grace(grace, self.usual(), self.promise)
        } else {
            grace
        }
    }

    /// The nodes' usual lateness.
    fn usual(&self) -> Duration {
        Duration::from_micros(self.pulse.lateness.into())
    }

    fn patience(&self) -> Duration {
        pace::patience(
            &self.config,
            self.unscheduled_grace(),
            self.children.round_trip(),
            self.children.height(),
        )
    }

    /// The newest epoch that every read in the subtree shows, but for nodes that are late or excused.
    fn account(&mut self, now: Instant) -> Account {
        self.pace.pass_overdue(self.grace(), now);
        if self.is_excused {
            return self.children.account(self.at.newest, self.patience(), now);
        }
        let mut account = self.children.account(self.shown(), self.patience(), now);
        account.covers.insert(self.me);
        account
    }

    /// A node that is out of touch stays out of attendance, so that it is marked down even if its own
    /// messages get through.
    fn attendance(&self, now: Instant) -> Attendance {
        if !self.in_touch(now) {
            return Attendance::nobody(self.at.schema);
        }
        let mut attendance =
            Attendance::of(self.me, self.at.schema, self.pace.standard(), self.tempo.own);
        self.children.rolls().for_each(|other| attendance.merge(other));
        attendance
    }

    /// A node that is back in touch is close to being marked down, and cannot wait for a heartbeat
    /// at each level. Each node counts once, so this ends even while the tree holds a cycle.
    fn has_roll_grown(&mut self, now: Instant) -> bool {
        if !self.children.take_has_new_roll() && self.in_touch(now) == (self.told.enrolled > 0) {
            return false;
        }
        let enrolled = self.attendance(now).count();
        std::mem::replace(&mut self.told.enrolled, enrolled) < enrolled
    }

    /// Whether a message that leaves now is the last of a busy cluster's before the heartbeat, and can stand for that.
    fn calls_roll_early(&mut self, now: Instant) -> bool {
        let is_near = self.metronome.tick().is_some_and(|it| now + it.period > self.next_heartbeat);
        is_near && !std::mem::replace(&mut self.told.is_roll_called, true)
    }

    /// Passes on what has changed, or with `heartbeat` everything.
    fn pass_up(&mut self, heartbeat: bool, now: Instant) {
        let account = self.account(now);
        let schema = self
            .children
            .rolls()
            .map(|attendance| attendance.schema)
            .fold(self.at.schema, Epoch::min);
        let reached = (account.done, account.covers.count());
        let progressed = reached > (self.told.done, self.told.covered);
        if progressed {
            (self.told.done, self.told.covered) = reached;
        }
        // A fall can wait for a heartbeat. If it did not, two values could chase each other round a cycle.
        let is_early = progressed && self.calls_roll_early(now);
        let call_roll =
            self.has_roll_grown(now) || heartbeat || is_early || self.told.schema < Some(schema);
        let attendance = call_roll.then(|| self.attendance(now));
        self.told.schema = Some(schema);
        if self.leading {
            self.outputs.extend(self.hold.closing_after(now).map(Output::Closed));
            let parcels = Vec::from_iter(self.hold.take(now).into_iter().map(|(_, parcel)| parcel));
            self.outputs.extend((!parcels.is_empty()).then_some(Output::Parcels(parcels)));
            if let Some(attendance) = attendance {
                self.pulse.lateness = attendance.standard.usual().as_micros() as u32;
                self.pulse.queueing = attendance.strain.queueing();
                self.outputs.push(Output::Attendance(attendance));
            }
            if heartbeat || account != self.told.account {
                self.told.account.clone_from(&account);
                self.outputs.push(Output::Account(account));
            }
            return;
        }
        let through = self.told.through.take();
        let is_due = std::mem::take(&mut self.told.has_seconded)
            || through.is_some()
            || self.hold.due().is_some_and(|due| due <= now);
        if progressed || call_roll || is_due {
            self.send_up(account, (attendance, through), now);
        }
    }

    fn send_up(
        &mut self,
        account: Account,
        (attendance, through): (Option<Attendance>, Option<Through>),
        now: Instant,
    ) {
        let (is_excused, parcels) =
            (self.is_excused && self.children.is_empty(), self.hold.take(now));
        let Some((parent, echo)) = self.parents.echo(now) else { return };
        let (from, height, settled) = (self.me, self.children.height(), self.pulse.settled);
        let news =
            News { from, account, settled, through, height, is_excused, echo, attendance, parcels };
        self.outputs.push(Output::Up(parent, Up::News(news)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn news(from: NodeId, schema: u64) -> Up {
        let attendance =
            Some(Attendance::of(from, Epoch(schema), Default::default(), Strain::default()));
        let (account, parcels) = (Account::default(), Vec::new());
        Up::News(News {
            from,
            account,
            settled: Epoch(0),
            through: None,
            height: 0,
            is_excused: false,
            echo: None,
            attendance,
            parcels,
        })
    }

    #[test]
    fn two_nodes_that_take_each_other_for_parents_fall_silent() {
        let (now, address) = (Instant::now(), Address::new("other:1"));
        let pulse = Pulse::first(1, NodeId(3), ClusterTime(0));
        let mut relays = [(1, 2), (2, 1)].map(|(me, other)| {
            let (config, state) = (Config::default(), State::default());
            let mut relay = Relay::new(NodeId(me), &config, &state, pulse, now);
            let (id, address) = (NodeId(other), address.clone());
            relay.parents.replace(Some(parents::Parent::new(id, address, 1, now)));
            relay.at.schema = Epoch(9);
            relay
        });
        let mut mail = vec![news(NodeId(2), 4), news(NodeId(2), 5)];
        for turn in 0..20 {
            let relay = &mut relays[turn % 2];
            mail.drain(..).for_each(|up| relay.receive(&address, up, now));
            mail.extend(relay.outputs().filter_map(|output| match output {
                Output::Up(_, up) => Some(up),
                _ => None,
            }));
        }
        assert!(mail.is_empty(), "{mail:?}");
    }
}
