//! One node's place in the relay tree: frames and *settled* go down it, parcels and *done* go up.
//!
//! Children choose parents. A parent serves whoever has written to it lately, and a child that
//! hears no new [`Pulse`] tries its next choice. So the tree mends itself without agreement, and
//! round a cut link as well as a dead node. Nothing here can make an answer wrong: frames are
//! numbered, and the root holds each *done* against the [leases](crate::lease). `pace` says how long a
//! parent waits, `tick` when the nodes of a busy cluster act together, and `hold` when parcels go on.
//!
//! This file has the state and its timers. [`downward`] and [`upward`] handle messages, [`place`] chooses the parent, and
//! [`root`] is the sequencer's leader's part.
//!
//! Invariant: `pulse.settled` and `pulse.everywhere` never fall.

mod bulk;
mod children;
mod closing;
mod compressed;
mod downward;
mod heavy;
mod hold;
pub(crate) mod messages;
mod muster;
mod pace;
mod parents;
mod place;
mod root;
mod steady;
mod tempo;
mod tick;
mod tree;
mod upward;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tributary_host::{Address, Tick, Traffic};

use self::bulk::Bulk;
use self::children::Children;
pub(crate) use self::compressed::Bundle;
use self::heavy::InTransit;
use self::hold::Hold;
use self::messages::{Account, Attendance, Down, Parcel, Pulse, Up};
use self::muster::Muster;
use self::pace::Pace;
pub(crate) use self::pace::{LONGEST_RESPITE, leeway};
use self::parents::Parents;
use self::steady::SteadyClock;
use self::tempo::{Strain, Tempo};
use self::tick::Metronome;
use self::upward::Told;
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
}
