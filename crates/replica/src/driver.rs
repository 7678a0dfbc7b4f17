//! The loop that runs Raft for all of a node's groups, and the one that writes their log.
//!
//! A turn takes in all that is waiting, lets each group that was touched act, and then makes one
//! write and sends one packet to each peer. All groups tick together, so a pair of nodes exchanges
//! one packet of heartbeats however many groups they share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, MissedTickBehavior, interval_at};
use tributary_host::workers::wake_at;
use tributary_host::{Address, Host, Responder, Vitals};
use tributary_store::{Result, Store};

use crate::cuts::{self, Cut};
use crate::notes::Notes;
use crate::recovery::Report;
use crate::replica::Replica;
use crate::rounds::Rounds;
use crate::shared::{Metrics, Node, Shared};
use crate::snapshot::{CONCURRENT_TRANSFERS, Chunk, Summary};
use crate::storage::LogState;
use crate::wire::{Body, Bundle, Envelope, Standing};
use crate::{GroupId, Log, LogWrite, Options, lookout, soundings};

/// Leaders send a heartbeat on every tick.
const TICK: Duration = Duration::from_millis(100);
/// Stands for the boot of a replica that has been erased, which has none.
const REMOVED_BOOT: u64 = u64::MAX;
/// Past this, packets are dropped, and Raft sends again.
const MAX_WAITING_BUNDLES: usize = 4096;

/// News from within the node. Each is the result of work that is itself bounded.
pub enum Event {
    Opened(Box<Replica>, LogWrite),
    Proposed(GroupId),
    /// The writes of every turn up to this one are durable.
    Synced(u64),
    /// The store is durable through these indexes.
    Flushed(Vec<(Arc<Shared>, u64)>),
    /// And past this entry, which no replica is to be sent.
    Passed(Arc<Shared>, u64),
    Staged {
        group: Arc<Shared>,
        from: Address,
        term: u64,
        summary: Box<Summary>,
        responder: Responder<Chunk>,
    },
    SnapshotSent {
        group: GroupId,
        to: u64,
        transfer: u64,
        arrived: bool,
    },
    /// The store no longer holds anything of a group that is being removed.
    Emptied(GroupId),
    /// The next turn to succeed a leader that the [`lookout`] has given up.
    Lost(Address, Vitals),
}

/// What the replicas have to say and to save in one turn.
pub struct Turn {
    pub number: u64,
    pub writes: Vec<LogWrite>,
    /// What those drop from the ends of logs.
    pub cuts: Vec<Cut>,
    pub rounds: Rounds,
    /// Handed to the appliers since the last flush began.
    pub unflushed_bytes: usize,
    /// The groups whose appliers have new entries. One that was woken for each would take the
    /// driver's core as many times.
    pub fed: Vec<Arc<Shared>>,
    bundles: BTreeMap<Address, Vec<Envelope>>,
}

impl Turn {
    pub fn send(&mut self, to: Address, envelope: Envelope) {
        self.bundles.entry(to).or_default().push(envelope);
    }
}

/// A turn's number, and what it has for the log.
type Turnout = (u64, Vec<LogWrite>, Vec<Cut>);

struct Driver {
    node: Arc<Node>,
    replicas: BTreeMap<GroupId, Box<Replica>>,
    turn: Turn,
    /// The groups that may have something to do.
    touched: BTreeSet<GroupId>,
    /// By turn, the groups that wait for the log.
    syncing: VecDeque<(u64, GroupId)>,
    erasing: VecDeque<(u64, GroupId)>,
    writer: mpsc::UnboundedSender<Turnout>,
    /// While the turn's writes wait for more: until when.
    gathering: Option<Instant>,
    flushing: bool,
}

pub fn start(host: Host, store: Arc<dyn Store>, log: Arc<dyn Log>, options: Options) -> Arc<Node> {
    let (events, event_receiver) = mpsc::unbounded_channel();
    let (bundles, packet_receiver) = mpsc::channel(MAX_WAITING_BUNDLES);
    let (writer, writes) = mpsc::unbounded_channel();
    let (kept_waiting, slow_groups) = mpsc::channel(1);
    host.on_message(move |from, bundle: Bundle| _ = bundles.try_send((from.clone(), bundle)));
    let (doubts, doubted) = mpsc::channel(lookout::MOST_DOUBTS);
    let notes = Notes::load(&*log);
    let (help, aside) = ("Files of writes that may have been acknowledged and lost.", log.clone());
    let lost = move || cuts::count_lost(&*aside).map_or(f64::NAN, |count| count as f64);
    host.metrics().gauge_fn("tributary_set_aside_files", help, lost);
    let node = Arc::new(Node {
        metrics: Metrics::new(&host),
        groups: Mutex::default(),
        leaving: false.into(),
        refuses_loss: false.into(),
        refuses_further_loss: false.into(),
        late: false.into(),
        narrow: false.into(),
        hangs: Mutex::default(),
        hung: false.into(),
        kept_waiting,
        doubts,
        leeway: Mutex::default(),
        has_lost_log: notes.is_refilling().into(),
        notes,
        notary: Default::default(),
        newborn: Mutex::default(),
        snapshot_permits: Semaphore::new(CONCURRENT_TRANSFERS),
        host,
        store,
        log,
        options,
        events,
    });
    let driver = Driver {
        node: node.clone(),
        replicas: BTreeMap::new(),
        turn: Turn {
            number: 0,
            writes: Vec::new(),
            cuts: Vec::new(),
            rounds: Rounds::new(node.options.round, Instant::now()),
            unflushed_bytes: 0,
            fed: Vec::new(),
            bundles: BTreeMap::new(),
        },
        touched: BTreeSet::new(),
        syncing: VecDeque::new(),
        erasing: VecDeque::new(),
        writer,
        gathering: None,
        flushing: false,
    };
    soundings::start(node.clone(), slow_groups);
    lookout::start(node.clone(), doubted);
    let (driving, writing) = (node.clone(), node.clone());
    node.host.spawn_control(async move {
        driving.supervise(driver.run(event_receiver, packet_receiver)).await
    });
    node.host
        .spawn_brief("log", async move { writing.supervise(write_log(&writing, writes)).await });
    node
}

async fn write_log(node: &Node, mut turns: mpsc::UnboundedReceiver<Turnout>) -> Result<()> {
    let mut noted_bytes = 0;
    loop {
        let (mut number, mut writes, mut cuts) = tokio::select! {
            biased;
            turn = turns.recv() => match turn {
                Some((number, writes, cuts)) => (Some(number), writes, cuts),
                None => return Ok(()),
            },
            () = node.notes.is_due.notified() => (None, Vec::new(), Vec::new()),
        };
        while let Ok((later, more, more_cuts)) = turns.try_recv() {
            number = Some(later);
            writes.extend(more);
            cuts.extend(more_cuts);
        }
        cuts.into_iter().try_for_each(|cut| cuts::set_aside(node, cut))?;
        let kept = node.notes.kept();
        noted_bytes += node.notes.add_to(&mut writes);
        if writes.is_empty() {
            node.notes.set_synced(kept);
            continue;
        }
        let truncates = writes.iter().any(|write| write.discard_through.is_some())
            || noted_bytes >= node.options.flush_bytes;
        let started = Instant::now();
        node.log.write(writes).await?;
        node.metrics.log_writes.observe(started.elapsed());
        node.notes.set_synced(kept);
        number.into_iter().for_each(|number| _ = node.events.send(Event::Synced(number)));
        if truncates {
            noted_bytes = 0;
            let (host, log) = (node.host.clone(), node.log.clone());
            node.host.spawn(async move {
                host.blocking(move || log.reclaim()).await.unwrap_or_else(|error| host.fail(error));
            });
        }
    }
}

impl Driver {
    async fn run(
        mut self,
        mut events: mpsc::UnboundedReceiver<Event>,
        mut bundles: mpsc::Receiver<(Address, Bundle)>,
    ) -> Result<()> {
        let phase = Duration::from_millis(self.node.host.random() % TICK.as_millis() as u64);
        let mut ticks = interval_at(Instant::now() + phase, TICK);
        // However long this node stood still, it counts one tick: the silence may be its own.
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let mut ticked = false;
            let due = self.gathering.into_iter().chain(self.turn.rounds.due()).min();
            tokio::select! {
                biased;
                _ = ticks.tick() => ticked = true,
                Some(event) = events.recv() => self.handle(event),
                Some((from, bundle)) = bundles.recv() => self.receive(&from, bundle),
                () = wake_at(due) => {}
                () = tokio::task::yield_now(), if !self.touched.is_empty() => {}
            }
            for _ in 0..events.len() {
                events.try_recv().into_iter().for_each(|event| self.handle(event));
            }
            for _ in 0..bundles.len() {
                bundles
                    .try_recv()
                    .into_iter()
                    .for_each(|(from, bundle)| self.receive(&from, bundle));
            }
            if ticked {
                self.look_for_hangs();
                self.replicas.values_mut().for_each(|replica| replica.tick(&mut self.turn));
                self.touched.extend(self.replicas.keys());
            }
            self.finish_turn()?;
        }
    }

    fn look_for_hangs(&self) {
        let is_hung = self.node.hangs.lock().tick();
        if !self.node.hung.swap(is_hung, Relaxed) && is_hung {
            tracing::warn!(
                "a read or write of this node's disk does not end, so it hands over what it leads"
            );
        }
    }

    fn receive(&mut self, from: &Address, bundle: Bundle) {
        let Bundle(envelopes, postmark) = bundle;
        for envelope in envelopes {
            if self.replicas.contains_key(&envelope.group) {
                self.with(envelope.group, |replica, turn| {
                    replica.receive(from, envelope, postmark, turn)
                });
            } else if let Body::Survey(_) = envelope.body {
                self.report_for_absent(from, &envelope);
            }
        }
    }

    /// A removed replica still reports, as a blank one would. The others may have restarted before
    /// they durably knew that it had left, and would wait for it forever. So does one that was
    /// given a seat while its node was away, and is no longer wanted by the time it is back.
    fn report_for_absent(&mut self, to: &Address, survey: &Envelope) {
        let Envelope { group, from_boot: to_boot, .. } = *survey;
        if let Ok(LogState { removed, term, membership, .. }) =
            LogState::read(&*self.node.log, group)
            && (removed || self.node.log.state(group).is_none())
        {
            let body = Body::Report(Report { term, membership, ..Report::default() });
            let (from_boot, standing, descent) =
                (REMOVED_BOOT, Standing::Surveying, Some(Default::default()));
            self.turn
                .send(to.clone(), Envelope { group, from_boot, to_boot, standing, descent, body });
        }
    }

    fn with(&mut self, id: GroupId, action: impl FnOnce(&mut Replica, &mut Turn)) {
        if let Some(replica) = self.replicas.get_mut(&id) {
            action(replica, &mut self.turn);
            self.touched.insert(id);
        }
    }

    /// Like [`Driver::with`], unless the group has been removed and opened again.
    fn with_same(&mut self, group: &Arc<Shared>, action: impl FnOnce(&mut Replica, &mut Turn)) {
        if self.replicas.get(&group.id).is_some_and(|replica| Arc::ptr_eq(&replica.group, group)) {
            self.with(group.id, action);
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Opened(replica, write) => {
                let id = write.group;
                self.turn.writes.push(write);
                self.replicas.insert(id, replica);
                self.with(id, Replica::survey);
            }
            Event::Proposed(id) => self.with(id, |_, _| {}),
            Event::Synced(number) => self.synced(number),
            Event::Flushed(groups) => {
                self.flushing = false;
                for (group, index) in groups {
                    self.with_same(&group, |replica, turn| replica.flushed(index, turn));
                }
            }
            Event::Passed(group, index) => {
                self.with_same(&group, |replica, turn| replica.discard_through(index, turn));
            }
            Event::Staged { group, from, term, summary, responder } => {
                self.with_same(&group, |replica, _| replica.offer_snapshot(&from, term, *summary));
                responder.reply(true);
            }
            Event::SnapshotSent { group, to, transfer, arrived } => {
                self.with(group, |replica, _| replica.snapshot_sent(to, transfer, arrived));
            }
            Event::Lost(peer, vitals) => {
                let heirs = self.replicas.iter_mut();
                self.touched
                    .extend(heirs.filter_map(|(id, it)| it.succeed(&peer, vitals).then_some(id)));
            }
            Event::Emptied(id) => {
                let replica =
                    self.replicas.remove(&id).expect("a group opens before it is removed");
                replica.erase(&mut self.turn);
                self.erasing.push_back((self.turn.number, id));
            }
        }
    }

    fn synced(&mut self, number: u64) {
        while let Some((_, id)) = self.syncing.pop_front_if(|(turn, _)| *turn <= number) {
            self.with(id, |replica, turn| replica.synced(number, turn));
        }
        while let Some((_, id)) = self.erasing.pop_front_if(|(turn, _)| *turn <= number) {
            let group = self.node.groups.lock().remove(&id);
            group.expect("a group is listed until it is erased").removed.send_replace(true);
        }
    }

    fn act(&mut self, groups: BTreeSet<GroupId>) -> Result<()> {
        for id in groups {
            if let Some(replica) = self.replicas.get_mut(&id)
                && replica.act(&mut self.turn)?
            {
                self.touched.insert(id);
            }
        }
        Ok(())
    }

    fn finish_turn(&mut self) -> Result<()> {
        let tick = self.node.host.tick();
        self.touched.append(&mut self.turn.rounds.begin_turn(tick, Instant::now()));
        let touched = std::mem::take(&mut self.touched);
        self.act(touched)?;
        let latecomers = self.turn.rounds.latecomers();
        self.act(latecomers)?;
        let Turn { number, writes, cuts, bundles, rounds, .. } = &mut self.turn;
        self.gathering = rounds.gathering().filter(|_| !writes.is_empty());
        if !writes.is_empty() && self.gathering.is_none() {
            self.syncing.extend(writes.iter().map(|write| (*number, write.group)));
            _ = self.writer.send((*number, std::mem::take(writes), std::mem::take(cuts)));
            *number += 1;
        }
        for (to, envelopes) in std::mem::take(bundles) {
            self.node.host.send(&to, Bundle(envelopes, self.node.notes.postmark()));
        }
        self.turn.fed.drain(..).for_each(|group| group.applier.wake());
        if !self.flushing && self.turn.unflushed_bytes >= self.node.options.flush_bytes {
            (self.flushing, self.turn.unflushed_bytes) = (true, 0);
            let groups = self.replicas.values().map(|replica| &replica.group);
            let written = groups.map(|group| (group.clone(), group.written.load(Acquire)));
            self.node.after_flush(Event::Flushed(written.collect()));
        }
        Ok(())
    }
}
