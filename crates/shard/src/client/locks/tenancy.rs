//! All of one [`Kind`] that this node holds and has asked at one shard, and its end of
//! [the stream](crate::locks::wire). It does no I/O.
//!
//! Invariant: the claims and questions that it would send to a new leader say all that the steps so far
//! have said. So the steps can be thrown away at any time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use tributary_epoch::{Epoch, LEASE as READ_LEASE, NodeId, ShardId};
use tributary_schema::TableId;

use crate::client::LockError;
use crate::locks::wire::{
    Answer, Ask, Exchange, Heard, LEASE, LINGER, MAX_LOCKS_PER_STEP, Question, Rank, Reign,
    Release, Stamp, Step,
};
use crate::locks::{Lock, LockName, Modes, Space, TenancyId};

/// How long this node counts on a lease. The rest allows for clocks' rates, and for ending a session.
const TRUSTED: Duration = LEASE.saturating_sub(Duration::from_millis(400));
/// A lease with advisory locks is renewed when it is this old.
const RENEWAL: Duration = Duration::from_millis(400);
/// Questions fail once no leader has been heard for this long.
const PATIENCE: Duration = Duration::from_secs(5);
/// A leader replies well within this, even if it has nothing to say.
const OVERDUE: Duration = Duration::from_millis(400);
/// Several for each session that a node can have.
const MAX_STEPS: usize = 100_000;

/// Each has a tenancy of its own, so that a lost node's rows need not wait for its advisory locks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Rows,
    Advisory,
}

impl Kind {
    pub fn of(name: &LockName) -> Self {
        if name.space() == Space::Advisory { Kind::Advisory } else { Kind::Rows }
    }
}

/// What a locker learns without asking.
#[derive(Default)]
pub(super) struct Standing {
    pub has_lost_rows: AtomicBool,
    pub has_lost_advisory: AtomicBool,
    /// See [`Locker::is_queued`](super::Locker::is_queued).
    pub is_queued: AtomicBool,
    /// See [`Locker::has_waited`](super::Locker::has_waited).
    pub has_waited: AtomicBool,
    /// Whether the row that it waits for has lately been taken over by another of this node's lockers.
    pub has_moved_up: AtomicBool,
    /// See [`Locker::take_misjudged`](super::Locker::take_misjudged).
    pub misjudged: Mutex<Duration>,
    /// When a loss is set, and when the locker takes an advisory lock.
    pub changed: Notify,
}

/// It is dropped unanswered if the question has to be asked again.
pub(super) type Asker = oneshot::Sender<Outcome>;
pub(super) type Outcome = Result<(ShardId, Answer), LockError>;

pub(super) struct Tenancy {
    shard: ShardId,
    kind: Kind,
    /// The shard's last hash, as far as this node knows.
    pub last: u32,
    pub id: Option<TenancyId>,
    /// Of the leader that the stream is for. Its term is 0 while there is none.
    reign: Reign,
    holdings: BTreeMap<u64, Holding>,
    /// For each table that a locker has had whole here, this node's epoch when the last one let go.
    reopened: BTreeMap<TableId, Epoch>,
    asked: BTreeMap<Stamp, Asked>,
    /// How many steps the leader has taken. The others are in `steps`.
    taken: u64,
    steps: VecDeque<Step>,
    heard: u64,
    /// Each is dropped once so many steps are taken.
    receipts: VecDeque<(u64, oneshot::Sender<()>)>,
    /// The tenancy stood at some time after this.
    confirmed: Option<Instant>,
    last_contact: Instant,
    /// This node's [staleness](tributary_epoch::Cluster::staleness) at the last tick.
    staleness: Duration,
    /// Whether the stream's leader has replied, and has put off no question for the sake of claims.
    is_served: bool,
    last_use: Instant,
    /// For the tasks that make its calls.
    pub stirred: Arc<Notify>,
}

#[derive(Clone)]
struct Holding {
    standing: Arc<Standing>,
    since: Stamp,
    rank: Rank,
    locks: BTreeMap<LockName, Modes>,
}

struct Asked {
    ask: Ask,
    at: Instant,
    standing: Arc<Standing>,
    asker: Asker,
}

/// The stream that a call belongs to. A reply to one of an earlier stream is ignored.
pub(super) type StreamId = (Option<TenancyId>, Reign);

impl Standing {
    fn mark_lost(&self, kind: Kind) {
        match kind {
            Kind::Rows => self.has_lost_rows.store(true, SeqCst),
            Kind::Advisory => self.has_lost_advisory.store(true, SeqCst),
        }
        self.changed.notify_waiters();
    }
}

impl Tenancy {
    pub fn new(now: Instant, (shard, kind): (ShardId, Kind), last: u32) -> Self {
        Self {
            shard,
            kind,
            last,
            id: None,
            reign: Reign::default(),
            holdings: BTreeMap::new(),
            reopened: BTreeMap::new(),
            asked: BTreeMap::new(),
            taken: 0,
            steps: VecDeque::new(),
            heard: 0,
            receipts: VecDeque::new(),
            confirmed: None,
            last_contact: now,
            staleness: Duration::ZERO,
            is_served: false,
            last_use: now,
            stirred: Arc::default(),
        }
    }

    /// Whether so many steps wait for a leader that no question should be added.
    pub fn is_clogged(&self) -> bool {
        self.steps.len() >= MAX_STEPS
    }

    pub fn holds_for(&self, locker: u64) -> bool {
        self.holdings.contains_key(&locker)
    }

    /// Whether the locker has a lock here that [needs proof](LockName::needs_proof).
    pub fn vouches_for(&self, locker: u64) -> bool {
        self.holdings.get(&locker).is_some_and(|it| it.locks.keys().any(LockName::needs_proof))
    }

    pub fn has_taken_over(&self, locker: u64) -> bool {
        self.holdings.get(&locker).is_some_and(|it| it.rank > Rank(0))
    }

    /// Until when nobody else can be granted the locker's advisory locks here, if it has any.
    pub fn advisory_until(&self, locker: u64) -> Option<Instant> {
        let holds = self.kind == Kind::Advisory && self.holds_for(locker);
        self.confirmed.filter(|_| holds).map(|confirmed| confirmed + TRUSTED)
    }

    /// Whether a new advisory lock would have time for its renewal, even through an election.
    pub fn is_freshly_confirmed(&self, now: Instant) -> bool {
        self.confirmed.is_some_and(|confirmed| now < confirmed + 2 * RENEWAL)
    }

    /// The locker's wait here.
    pub fn wait_of(&self, locker: u64) -> Option<&Ask> {
        self.waits().find(|ask| ask.locker == locker)
    }

    pub fn waits(&self) -> impl Iterator<Item = &Ask> {
        self.asked
            .values()
            .map(|asked| &asked.ask)
            .filter(|ask| matches!(ask.question, Question::Wait(_)))
    }

    /// Whether the locker holds anything here that keeps out `other`, apart from the lock `but`.
    pub fn keeps_out(&self, locker: u64, other: &Lock, but: &Lock) -> bool {
        let held = self.holdings.get(&locker).into_iter().flat_map(|holding| &holding.locks);
        held.filter(|(name, _)| name.includes(&other.name) || other.name.includes(name)).any(
            |(name, modes)| {
                let modes = if *name == but.name { modes.without(but.modes) } else { *modes };
                modes.meet(other.modes.opponents())
            },
        )
    }

    pub fn ask(&mut self, now: Instant, ask: Ask, standing: Arc<Standing>, asker: Asker) {
        self.last_use = now;
        standing.is_queued.store(self.is_queuing(now), SeqCst);
        *standing.misjudged.lock() = Duration::ZERO;
        self.push(Step::Ask(ask.clone()));
        self.asked.insert(ask.stamp, Asked { ask, at: now, standing, asker });
    }

    /// Whether only other lockers can keep its questions waiting. A lost node's advisory locks count as
    /// held for the rest of their lease, and whoever stands by for one has to outlast every election.
    ///
    /// A leader's replies are not enough: one that is cut off with this node gives them until it steps down.
    fn is_queuing(&self, now: Instant) -> bool {
        let silence = self.staleness.max(now - self.last_contact);
        self.kind == Kind::Advisory || self.is_served && silence < OVERDUE
    }

    /// Tells those who wait whether they are queued, and if not, how long ago the trouble began.
    fn judge_waits(&self, now: Instant) {
        let is_queuing = self.is_queuing(now);
        // A node's lease outlasts the renewal that last showed it to be in touch.
        let adrift =
            if self.staleness.is_zero() { Duration::ZERO } else { self.staleness + READ_LEASE };
        let trouble = adrift.max(now - self.last_contact);
        for Asked { standing, at, .. } in self.asked.values() {
            if standing.is_queued.swap(is_queuing, SeqCst) && !is_queuing {
                *standing.misjudged.lock() = trouble.min(now - *at);
            }
        }
    }

    /// Gives up on an answer. Whatever it may grant must then be released.
    pub fn forget(&mut self, ask: Stamp) {
        self.asked.remove(&ask);
    }

    /// The receipt ends when the leader has heard.
    pub fn release(&mut self, now: Instant, release: Release) -> oneshot::Receiver<()> {
        self.last_use = now;
        if let Some(holding) = self.holdings.get_mut(&release.locker) {
            holding.since = release.stamp;
            let tables = match &release.locks {
                Some(locks) => Vec::from_iter(locks.iter().filter_map(|it| it.name.whole_table())),
                None => Vec::from_iter(holding.locks.keys().filter_map(LockName::whole_table)),
            };
            self.reopened.extend(tables.into_iter().map(|table| (table, release.epoch)));
            for Lock { name, modes } in release.locks.iter().flatten() {
                match holding.locks.get(name).map_or(Modes::default(), |it| it.without(*modes)) {
                    left if left.is_empty() => holding.locks.remove(name),
                    left => holding.locks.insert(name.clone(), left),
                };
            }
            if release.locks.is_none() || holding.locks.is_empty() {
                self.holdings.remove(&release.locker);
            }
        }
        self.push(Step::Release(release));
        let (sender, receipt) = oneshot::channel();
        self.receipts.push_back((self.taken + self.steps.len() as u64, sender));
        receipt
    }

    /// The tenancy that a child of this shard has inherited, with the locks and waits that are now its own.
    pub fn bequeath(&mut self, now: Instant, child: ShardId, hashes: &RangeInclusive<u32>) -> Self {
        let has_moved = |name: &LockName| name.shard_hash().is_some_and(|it| hashes.contains(&it));
        let moves = |ask: &Ask| matches!(&ask.question, Question::Wait(it) if has_moved(&it.name));
        self.note_lost_waits();
        let mut asked: BTreeMap<_, _> = self.asked.extract_if(.., |_, it| moves(&it.ask)).collect();
        asked.values_mut().for_each(|it| it.ask.last = *hashes.end());
        let mut holdings = BTreeMap::new();
        self.holdings.retain(|locker, holding| {
            let mut locks: BTreeMap<_, _> =
                holding.locks.extract_if(.., |name, _| has_moved(name)).collect();
            let everywhere = holding.locks.iter().filter(|(name, _)| name.shard_hash().is_none());
            locks.extend(everywhere.map(|(name, modes)| (name.clone(), *modes)));
            if !locks.is_empty() {
                let standing = holding.standing.clone();
                holdings.insert(*locker, Holding { standing, locks, ..*holding });
            }
            !holding.locks.is_empty()
        });
        let (id, confirmed, reopened) = (self.id, self.confirmed, self.reopened.clone());
        Self {
            id,
            confirmed,
            reopened,
            holdings,
            asked,
            ..Self::new(now, (child, self.kind), *hashes.end())
        }
    }

    /// After all has been bequeathed that is past `last`.
    pub fn shrink(&mut self, last: u32) {
        self.last = last;
        self.asked.retain(|_, asked| asked.ask.question.reach() <= last);
    }

    /// Whether its lease should be confirmed again now.
    pub fn needs_renewal(&self, now: Instant) -> bool {
        self.confirmed.is_none_or(|confirmed| now >= confirmed + RENEWAL)
            && self.has_advisory()
            && !self.asked.values().any(|it| matches!(it.ask.question, Question::Confirm))
    }

    /// Gives up on what has waited too long for a leader, and leaves if it has long had no use.
    /// Returns whether there is still a reason to make calls.
    pub fn tick(&mut self, now: Instant, staleness: Duration) -> bool {
        self.staleness = staleness;
        self.judge_waits(now);
        let is_out_of_touch = now >= self.last_contact + PATIENCE;
        if is_out_of_touch {
            for (_, asked) in self.asked.extract_if(.., |_, it| now >= it.at + PATIENCE) {
                _ = asked.asker.send(Err(LockError::Unavailable));
            }
        }
        if !self.holdings.is_empty() || !self.asked.is_empty() {
            self.last_use = now;
            return true;
        }
        let is_idle = now >= self.last_use + LINGER;
        if is_idle && self.steps.is_empty() {
            self.push(Step::Leave);
        }
        self.id.is_some() && !(is_idle && is_out_of_touch)
    }

    /// The next call that brings steps to the leader, or else that `listens` for answers.
    pub fn next_call(&self, node: NodeId, listens: bool) -> Option<Exchange> {
        let is_open = self.reign.term > 0;
        let is_due = match (listens, self.id) {
            (true, _) => is_open,
            (false, Some(_)) => !is_open || !self.steps.is_empty(),
            (false, None) => !self.asked.is_empty(),
        };
        let mut weight = 0;
        let fits = |step: &&Step| {
            let before = weight;
            weight += step.weight();
            is_open && !listens && before < MAX_LOCKS_PER_STEP
        };
        let steps = self.steps.iter().take_while(fits).cloned().collect();
        let Self { shard, last, id: tenancy, reign, taken: first, heard, .. } = *self;
        is_due.then_some(Exchange {
            shard,
            last,
            node,
            tenancy,
            reign,
            first,
            steps,
            heard,
            listens,
        })
    }

    pub fn hear(&mut self, now: Instant, stream: StreamId, heard: Heard) {
        if stream != (self.id, self.reign) {
            return;
        }
        self.last_contact = now;
        match heard {
            Heard::Opened { reign, tenancy } => self.restart(Some(tenancy), reign),
            Heard::NewReign(reign) => self.restart(self.id, reign),
            Heard::Ended => self.lose_all(),
            Heard::Answers { taken, first, answers, is_deferring } => {
                self.is_served = !is_deferring;
                self.steps.drain(..taken.saturating_sub(self.taken) as usize);
                self.taken = self.taken.max(taken);
                while self.receipts.pop_front_if(|(needed, _)| *needed <= taken).is_some() {}
                let known =
                    self.heard.checked_sub(first).expect("a leader keeps what is not heard");
                for (ask, answer) in answers.into_iter().skip(known as usize) {
                    self.heard += 1;
                    self.take_answer(now, ask, answer);
                }
            }
        }
    }

    fn has_advisory(&self) -> bool {
        self.kind == Kind::Advisory && !self.holdings.is_empty()
    }

    fn take_answer(&mut self, now: Instant, ask: Stamp, answer: Answer) {
        let Some(Asked { ask, at, standing, asker }) = self.asked.remove(&ask) else { return };
        match (&ask.question, &answer) {
            (Question::Confirm, _) => self.confirmed = self.confirmed.max(Some(at)),
            (Question::Wait(_) | Question::Try(_), Answer::Locks { busy, handed, .. }) => {
                // A lease that nobody needed has not been renewed, which is no sign of a loss.
                if self.confirmed.is_some()
                    && !self.is_freshly_confirmed(now)
                    && !self.has_advisory()
                {
                    self.confirmed = None;
                }
                let locks = ask.question.locks().iter().enumerate();
                for (_, lock) in locks.filter(|(at, _)| busy.binary_search(at).is_err()) {
                    let (standing, locks) = (standing.clone(), BTreeMap::new());
                    let first = Holding { standing, since: ask.stamp, rank: Rank(0), locks };
                    let holding = self.holdings.entry(ask.locker).or_insert(first);
                    holding.rank = handed.iter().map(|it| it.rank).fold(holding.rank, Rank::max);
                    let modes = holding.locks.entry(lock.name.clone()).or_default();
                    *modes = modes.with(lock.modes);
                }
            }
            _ => {}
        }
        if let (Question::Wait(granted), true) = (&ask.question, ask.takes_over) {
            let is_behind =
                |it: &&Asked| matches!(&it.ask.question, Question::Wait(lock) if lock == granted);
            self.asked
                .values()
                .filter(is_behind)
                .for_each(|it| it.standing.has_moved_up.store(true, SeqCst));
        }
        standing.is_queued.store(false, SeqCst);
        _ = asker.send(Ok((self.shard, answer)));
    }

    /// Those who held nothing here go on waiting, under a new tenancy.
    fn lose_all(&mut self) {
        let lost = std::mem::take(&mut self.holdings);
        lost.values().for_each(|holding| holding.standing.mark_lost(self.kind));
        for (_, asked) in self.asked.extract_if(.., |_, it| lost.contains_key(&it.ask.locker)) {
            _ = asked.asker.send(Err(LockError::Lost));
        }
        self.confirmed = None;
        self.receipts.clear();
        self.restart(None, Reign::default());
    }

    /// The next leader will not know whether this one had queued them.
    fn note_lost_waits(&self) {
        let waits = self.asked.values().filter(|it| matches!(it.ask.question, Question::Wait(_)));
        waits
            .filter(|_| self.reign.term > 0)
            .for_each(|it| it.standing.has_waited.store(true, SeqCst));
    }

    fn restart(&mut self, id: Option<TenancyId>, reign: Reign) {
        self.note_lost_waits();
        (self.id, self.reign, self.taken, self.heard) = (id, reign, 0, 0);
        self.is_served = false;
        self.steps.clear();
        for (&locker, &Holding { since, rank, ref locks, .. }) in &self.holdings {
            let locks = locks.iter().map(|(name, &modes)| Lock { name: name.clone(), modes });
            let locks: Vec<_> = locks.collect();
            let claim = |locks: &[Lock]| Step::Claim { locker, since, rank, locks: locks.into() };
            self.steps.extend(locks.chunks(MAX_LOCKS_PER_STEP).map(claim));
        }
        // The leader puts them off until the last node has claimed, and then goes by their ages.
        self.steps.extend(self.asked.values().map(|asked| Step::Ask(asked.ask.clone())));
        self.push(Step::Claimed(self.reopened.iter().map(|(table, at)| (*table, *at)).collect()));
        self.receipts.iter_mut().for_each(|(needed, _)| *needed = self.steps.len() as u64);
    }

    fn push(&mut self, step: Step) {
        self.steps.push_back(step);
        self.stirred.notify_waiters();
    }
}
