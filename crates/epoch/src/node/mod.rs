//! One node's part in the flow of epochs: it joins the relay to the network and the timeline.
//!
//! Messages are handled where they arrive, under one short lock, so an epoch crosses a node without
//! waking a task. Readers never take that lock.
//!
//! Invariant: everything about an epoch (its frame, its catalog, its membership) can be read before
//! `newest` names it, and `newest` names it before the floor does. The floor reaches an epoch before
//! `settled` does, and `shown` does before it is reported done.

mod frames;
mod root;
mod shared;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};
use tributary_host::workers::wake_at;
use tributary_host::{Address, Bug, Counter, Histogram, Host};

pub(crate) use self::frames::Gap;
use self::shared::{Shared, Watermark};
use crate::lease::Lease;
use crate::lease::catalogs::Replaced;
use crate::lease::holders::{self, Holders};
use crate::lease::length::LONGEST as LONGEST_LEASE;
use crate::line::Line;
use crate::questions::Questions;
use crate::relay::messages::{NodeSet, Parcel, Pulse, Up};
use crate::relay::{CUT_OFF, HEARTBEAT, Output, Relay};
use crate::revocations::Revocations;
use crate::schedule::timetable::Timetable;
use crate::schedule::words::Words;
use crate::sequencer::service::Sequencer;
use crate::slowness::{Judge, Reproach};
use crate::state::State;
use crate::stoppage::Standstills;
use crate::timeline::Timeline;
use crate::touched::TouchTable;
use crate::waits::{Stopwatch, Waits};
use crate::{
    ClusterTime, Config, Epoch, Frame, Membership, NodeId, Outcome, Schema, ShardId, TransactionId,
};

struct Core {
    relay: Relay,
    /// From when this node was last elected. They count only while it leads.
    holders: Option<Holders>,
    early: BTreeMap<Epoch, Arc<Frame>>,
    gap: Option<Gap>,
    lines: BTreeMap<ShardId, Weak<Line>>,
    /// When the ticker will next run by itself.
    alarm: Instant,
    /// At the root: the time of the next release.
    release: Option<Instant>,
    /// At the root: something has happened that may let an epoch settle. Finding out visits every node.
    may_settle: bool,
}

impl Core {
    fn next_alarm(&self, now: Instant) -> Instant {
        let release = self.release.filter(|_| self.relay.is_leading());
        release.into_iter().fold(self.relay.next_tick(now), Instant::min)
    }

    fn lines(&self) -> impl Iterator<Item = Arc<Line>> {
        self.lines.values().filter_map(Weak::upgrade)
    }
}

pub(crate) struct Node {
    pub host: Host,
    pub id: NodeId,
    pub config: Config,
    pub sequencer: Arc<Sequencer>,
    pub timeline: RwLock<Timeline>,
    pub touched: TouchTable,
    pub newest: Watermark,
    pub settled: Watermark,
    /// See [`Cluster::floor`](crate::Cluster::floor).
    floor: AtomicU64,
    /// See [`Cluster::shown`](crate::Cluster::shown).
    shown: AtomicU64,
    pub lease: Lease,
    pub judge: Mutex<Judge>,
    pub words: Words,
    /// Taken after the core, and by the punctual thread.
    pub timetable: Mutex<Timetable>,
    /// This node leads, and has begun to make promises.
    pub promises_wanted: Notify,
    /// That of the latest pulse.
    term: AtomicU64,
    /// The term in which this node is the root, or zero.
    term_as_root: AtomicU64,
    pub standstills: Standstills,
    /// This node leads, and has something new to tell the voters.
    pub roll_changed: Notify,
    pub confirmations: Questions<Epoch>,
    /// See [`Pulse::everywhere`].
    pub everywhere: Watermark,
    pub membership: Shared<Membership>,
    pub schema: Shared<Schema>,
    pub catalog_version: AtomicU64,
    pub revocations: Revocations,
    pub replaced: Replaced,
    /// The transactions that this node began and that no epoch has decided.
    pub undecided: Mutex<FxHashMap<TransactionId, oneshot::Sender<Outcome>>>,
    pub gap_found: Notify,
    /// Another node has offered epochs of another history.
    pub fork_found: Notify,
    /// A frame has come that calls for a new [memento](crate::witness).
    pub memorable: Notify,
    /// When the last new pulse arrived, in milliseconds after `started`.
    pulsed: AtomicU64,
    started: Instant,
    core: Mutex<Core>,
    tick_sooner: Notify,
    epochs: Counter,
    notices: Counter,
    pub waits: Waits,
    stopwatch: Mutex<Stopwatch>,
    view_delay: Histogram,
    late_views: Counter,
    struck_off: Counter,
}

impl Node {
    pub fn start(
        host: Host,
        id: NodeId,
        config: Config,
        sequencer: Arc<Sequencer>,
        state: State,
        pulse: Pulse,
    ) -> Arc<Node> {
        let (now, epoch) = (Instant::now(), state.epoch);
        sequencer.witness.note(&state);
        host.set_apart(config.is_large(&state.membership));
        let relay = Relay::new(id, &config, &state, pulse, now);
        let core = Core {
            relay,
            holders: None,
            early: BTreeMap::new(),
            gap: None,
            lines: BTreeMap::new(),
            alarm: now,
            release: None,
            may_settle: false,
        };
        let node = Arc::new(Node {
            host: host.clone(),
            id,
            touched: TouchTable::new(epoch, config.idle_timeline_bytes() / 4, now),
            config,
            sequencer,
            newest: Watermark::default(),
            settled: Watermark::default(),
            floor: AtomicU64::new(epoch.0),
            shown: AtomicU64::new(epoch.0),
            lease: Lease::new(host.clone()),
            judge: Mutex::new(Judge::new(now)),
            words: Words::new(&host),
            timetable: Mutex::default(),
            promises_wanted: Notify::new(),
            term: AtomicU64::new(0),
            term_as_root: AtomicU64::new(0),
            standstills: Standstills::default(),
            roll_changed: Notify::new(),
            confirmations: Questions::new(),
            everywhere: Watermark::default(),
            membership: Shared::new(&state.membership),
            schema: Shared::new(&state.schema),
            catalog_version: AtomicU64::new(state.schema.catalog.version),
            revocations: Revocations::default(),
            replaced: Replaced::default(),
            timeline: RwLock::new(Timeline::new(state)),
            undecided: Mutex::default(),
            gap_found: Notify::new(),
            fork_found: Notify::new(),
            memorable: Notify::new(),
            pulsed: AtomicU64::new(0),
            started: now,
            core: Mutex::new(core),
            tick_sooner: Notify::new(),
            epochs: host.metrics().counter("tributary_epochs_total", "Epochs received."),
            notices: host
                .metrics()
                .counter("tributary_notices_total", "Changed keys that epochs named."),
            view_delay: host.metrics().histogram(
                "tributary_view_delay_seconds",
                "From an epoch's arrival until this node's caches show it.",
            ),
            late_views: host.metrics().counter(
                "tributary_late_views_total",
                "Times that this node's caches caught up only after reads had passed over them.",
            ),
            struck_off: host.metrics().counter(
                "tributary_leases_ended_total",
                "Times that this node, leading the sequencer, let writes go on without another.",
            ),
            waits: Waits::new(host.metrics()),
            stopwatch: Mutex::default(),
        });
        node.newest.raise(epoch);
        let this = node.clone();
        host.on_message(move |from, down| this.on_down(from, down));
        let this = node.clone();
        host.on_message(move |from, up: Up| {
            this.pass(|core, now| core.relay.receive(from, up, now))
        });
        host.spawn_control(node.clone().tick());
        host.spawn(node.clone().sample_lateness());
        let this = node.clone();
        host.spawn(async move {
            this.standstills.watch(id, || this.sequencer.replicas.obstacles()).await
        });
        node
    }

    /// Does something to the core, and then carries out what the relay asks.
    fn act<T>(&self, action: impl FnOnce(&mut Core, Instant) -> T) -> T {
        self.pass(|core, now| {
            core.may_settle = true;
            action(core, now)
        })
    }

    /// The same for a child's message. Most bring only reports, or a *done* that is not the last.
    fn pass<T>(&self, action: impl FnOnce(&mut Core, Instant) -> T) -> T {
        let core = &mut *self.core.lock();
        let now = Instant::now();
        let news = core.holders.as_ref().map(Holders::news);
        let result = action(core, now);
        while self.flush(core, now) {
            self.tend_lines(core, true, now);
        }
        if core.relay.is_leading() && std::mem::take(&mut core.may_settle) {
            self.settle(core, news, now);
        } else if !core.relay.is_leading() && self.term_as_root().is_some() {
            self.timetable.lock().set_voters(None);
        }
        if let Some(children) = core.relay.take_new_children() {
            self.words.audience.store(children.into());
        }
        let pulse = core.relay.pulse();
        self.follow_releases(pulse.settled);
        self.term.store(pulse.term, Ordering::Relaxed);
        self.term_as_root
            .store(if core.relay.is_leading() { pulse.term } else { 0 }, Ordering::Relaxed);
        self.everywhere.raise(pulse.everywhere);
        self.host.hear_queueing(pulse.queueing.map(|it| Duration::from_micros(it.into())));
        let pulsed = (now - self.started).saturating_sub(core.relay.silence(now));
        self.pulsed.store(pulsed.as_millis() as u64, Ordering::Relaxed);
        let alarm = core.next_alarm(now);
        if alarm < core.alarm {
            core.alarm = alarm;
            self.tick_sooner.notify_one();
        }
        result
    }

    /// Returns whether there is a new path to the sequencer.
    fn flush(&self, Core { relay, holders, may_settle, .. }: &mut Core, now: Instant) -> bool {
        self.raise_floor(relay.settled());
        if relay.shown().0 > self.shown.load(Ordering::Relaxed) {
            self.shown.store(relay.shown().0, Ordering::Release);
        }
        self.host.set_tick(relay.cluster_tick());
        let mut rerouted = false;
        for output in relay.outputs() {
            *may_settle |= matches!(output, Output::Account(_) | Output::Seconded(_));
            match output {
                Output::Up(to, up) => self.host.send(&to, up),
                Output::Down(to, down) => self.host.broadcast(&to, &down),
                Output::Parcels(parcels) => self.sequencer.take_parcels(parcels, now),
                Output::Closed(wait) => self.waits.closing.observe(wait),
                Output::Attendance(attendance) => self.sequencer.take_attendance(attendance, now),
                Output::Account(account) => {
                    let membership = self.membership.current.load();
                    holders.iter_mut().for_each(|it| it.take_account(&account, &membership, now));
                }
                Output::Seconded(epoch) => holders.iter_mut().for_each(|it| it.take_second(epoch)),
                Output::Behind => self.judge.lock().note_behind(now),
                Output::Reproach(to) => self.host.broadcast(&to, &Reproach),
                Output::Rerouted => rerouted = true,
            }
        }
        rerouted
    }

    async fn tick(self: Arc<Self>) {
        loop {
            let alarm = self.act(|core, now| {
                core.relay.note_traffic(self.host.traffic());
                core.relay.promise = self.words.promise.get();
                if core.relay.tick(now) {
                    self.tend_lines(core, false, now);
                }
                if core.relay.begin_tick(now) && core.lines().all(|line| line.unanswered() == 0) {
                    core.relay.end_tick(now);
                }
                core.alarm = core.next_alarm(now);
                core.alarm
            });
            tokio::select! {
                biased;
                () = self.tick_sooner.notified() => {}
                () = wake_at(Some(alarm)) => {}
            }
        }
    }

    /// The pauses are random, or they could fall into step with a CPU quota and never overrun.
    async fn sample_lateness(self: Arc<Self>) {
        loop {
            let extra = Duration::from_millis(self.host.random() % HEARTBEAT.as_millis() as u64);
            let due = Instant::now() + HEARTBEAT / 2 + extra;
            sleep_until(due).await;
            self.act(|core, now| core.relay.sample(now - due, self.lease.is_held(), now));
        }
    }

    pub fn floor(&self) -> Epoch {
        Epoch(self.floor.load(Ordering::Acquire))
    }

    /// `epoch` must not be past `newest`.
    pub fn raise_floor(&self, epoch: Epoch) {
        if epoch > self.floor() {
            self.floor.fetch_max(epoch.0, Ordering::Release);
        }
    }

    /// Raises `settled` to what the tree has `told` or the words have, as far as the node has the frames.
    /// It waits for no lock that is held long.
    pub fn follow_releases(&self, told: Epoch) {
        let released = told.max(self.words.released()).min(self.newest.get());
        if released > self.settled.get() {
            self.raise_floor(released);
            self.settled.raise(released);
            self.replaced.forget_through(released);
            if let Some(timeline) = self.timeline.try_read() {
                let now = Instant::now();
                self.stopwatch.lock().note_settled(released, &timeline, &self.waits, now);
            }
        }
    }

    pub fn leeway(&self) -> Duration {
        self.core.lock().relay.leeway()
    }

    pub fn shown(&self) -> Epoch {
        let shown = Epoch(self.shown.load(Ordering::Acquire)).max(self.floor());
        match self.host.has_bug(Bug::SearchIgnoresWord) {
            true => shown,
            false => shown.max(self.words.last_bound().min(self.newest.get())),
        }
    }

    /// Ends once a later root than the present one has made an epoch.
    pub fn next_root(&self) -> impl Future<Output = ()> {
        let term = self.pulse().term;
        self.newest.until(move || (self.pulse().term > term).then_some(()))
    }

    /// What a question to the sequencer gives, unless a new root makes an epoch first. One that is paused or cut
    /// off would keep the question until its timeout.
    pub async fn of_this_root<T>(&self, answer: impl Future<Output = Option<T>>) -> Option<T> {
        let next_root = self.next_root();
        let replaced = async {
            next_root.await;
            // One that has handed over may have answered already.
            tokio::time::sleep(HEARTBEAT / 10).await;
        };
        tokio::select! {
            biased;
            answer = answer => answer,
            () = replaced => None,
        }
    }

    pub fn avoid_failed_parent(&self, before: &NodeSet, present: &NodeSet) {
        self.act(|core, now| core.relay.avoid_failed_parent(before, present, now));
    }

    /// See [`Relay::is_busy`].
    pub fn is_busy(&self) -> bool {
        self.core.lock().relay.is_busy()
    }

    /// Waits for an epoch that `peer` has named. The tree may not be bringing any.
    pub async fn obtain(&self, peer: &Address, epoch: Epoch) {
        self.act(|core, now| self.note_gap(core, peer, epoch, now));
        self.newest.reach(epoch).await;
    }

    pub fn parent(&self) -> Option<NodeId> {
        self.core.lock().relay.parent().map(|(id, _)| id)
    }

    /// Repeats what the shards' leaders sent and the sequencer seems not to have.
    fn tend_lines(&self, core: &mut Core, rerouted: bool, now: Instant) {
        let Core { lines, relay, .. } = core;
        lines.retain(|_, line| line.strong_count() > 0);
        for line in lines.values().filter_map(Weak::upgrade) {
            let slack =
                2 * self.config.added_delay(self.membership.current.load().live_nodes().len());
            let repeats = line.repeats(self.timeline.read().state(), slack, rerouted, now);
            repeats.into_iter().for_each(|it| relay.send(it, now));
        }
    }

    pub fn send(&self, parcel: Parcel) {
        self.act(|core, now| {
            if let Parcel::Report(it, _) = &parcel {
                self.stopwatch.lock().note_report(it.shard, it.report.through, now);
            }
            core.relay.send(parcel, now);
        });
    }

    /// A shard that this node leads has had answers to its proposals, and has reported them.
    pub fn note_answers(&self) {
        // Whatever is still queued is for the next tick.
        let is_waiting = |line: Arc<Line>| {
            let unanswered = line.unanswered();
            unanswered > 0 && unanswered > self.sequencer.replicas.queued(line.shard.group())
        };
        if self.host.tick().is_some() && !self.core.lock().lines().any(is_waiting) {
            self.act(|core, now| core.relay.end_tick(now));
        }
    }

    pub fn nudge(&self, address: &Address) {
        self.act(|core, now| core.relay.reply(address, now));
    }

    pub fn ask_respite(&self, epoch: Epoch) {
        self.act(|core, now| core.relay.ask_respite(epoch, now));
    }

    pub fn report_done(&self, epoch: Epoch) {
        self.act(|core, now| {
            let first = core.relay.done().next();
            if let Some(arrived) = self.timeline.read().arrival(first).filter(|_| first <= epoch) {
                self.view_delay.observe(now - arrived);
                let read = if core.relay.has_words() { self.floor() } else { self.shown() };
                self.late_views.add((first <= read).into());
            }
            core.relay.report_done(epoch, now);
            if self.timeline.read().has_spared() {
                self.timeline.write().release(epoch);
            }
        });
    }

    pub fn add_line(&self, shard: ShardId, line: &Arc<Line>) {
        self.core.lock().lines.insert(shard, Arc::downgrade(line));
    }

    pub fn gap(&self) -> Option<Gap> {
        self.core.lock().gap.clone()
    }

    pub fn clock(&self) -> ClusterTime {
        self.core.lock().relay.clock(Instant::now())
    }

    pub fn steady_clock(&self) -> (u64, ClusterTime) {
        self.core.lock().relay.steady_clock(Instant::now())
    }

    pub fn pulse(&self) -> Pulse {
        *self.core.lock().relay.pulse()
    }

    /// Takes no lock.
    pub fn term(&self) -> u64 {
        self.term.load(Ordering::Relaxed)
    }

    /// Takes no lock.
    pub fn term_as_root(&self) -> Option<u64> {
        Some(self.term_as_root.load(Ordering::Relaxed)).filter(|term| *term > 0)
    }

    /// How long ago this node joined.
    pub fn age(&self) -> Duration {
        self.started.elapsed()
    }

    /// Whether an epoch has been here unreleased for longer than any node is waited for.
    pub fn is_held_up(&self) -> bool {
        let arrived = self.timeline.read().arrival(self.settled.get().next());
        arrived.is_some_and(|it| it.elapsed() > holders::LONGEST_WAIT + LONGEST_LEASE)
    }

    pub fn is_cut_off(&self) -> bool {
        self.started.elapsed()
            >= Duration::from_millis(self.pulsed.load(Ordering::Relaxed)) + CUT_OFF
    }

    /// The longest of: the silence if out of touch, the age of a gap, and the age of the first
    /// epoch that the views are not done with.
    pub fn lag(&self) -> Duration {
        let (core, now) = (self.core.lock(), Instant::now());
        let silence = (!core.relay.in_touch(now)).then(|| core.relay.silence(now));
        let undone = self.timeline.read().arrival(core.relay.done().next());
        let since = undone.into_iter().chain(core.gap.as_ref().map(|gap| gap.since));
        since.map(|since| now - since).chain(silence).max().unwrap_or_default()
    }

    /// The sequencer's voters, the likeliest leader first.
    pub fn voters(&self) -> Vec<Address> {
        let root = self.core.lock().relay.pulse().root;
        let membership = self.membership.current.load();
        let mut voters = membership.sequencer().replicas.clone();
        voters.retain(|voter| *voter != root);
        voters.sort_by_key(|voter| !membership.is_live(*voter));
        let voters = std::iter::once(root).chain(voters);
        voters.filter_map(|voter| membership.address(voter)).cloned().collect()
    }

    /// The voters again, for frames that any of them has. Each node starts at another, and the leader
    /// comes last: nodes that fall behind together must not bury it.
    pub fn archives(&self) -> Vec<Address> {
        let (mut voters, membership) = (self.voters(), self.membership.current.load());
        if let followers @ 1.. = voters.len().saturating_sub(1) {
            voters[1..].rotate_left(self.id.0 as usize % followers);
            voters.rotate_left(1);
        }
        voters.sort_by_key(|it| membership.node_at(it).is_none_or(|it| !membership.is_live(it.id)));
        voters
    }
}
