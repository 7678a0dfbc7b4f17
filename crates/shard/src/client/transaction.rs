//! Writes that span shards: collecting votes, and learning what the sequencer made of them.
//!
//! An attempt that loses a conflict or runs out of time is made again under a new id, with the age
//! of the first. It queues at the shard where it lost, and asks the others once it has its turn.
//!
//! Invariant: a write is refused, or tried again, only after a logged refusal or an epoch that
//! aborts it. This node's own timeouts prove nothing.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};
use tributary_epoch::{ClusterTime, Epoch, Gone, Outcome, Pending, Position, ShardId, Transaction};
use tributary_host::Counter;
use tributary_schema::Catalog;
use tributary_value::SqlResult;

use super::rounds;
use super::route::{Leaders, Miss, Route, time_for};
use super::spool::{self, Bulk, Spooled};
use super::write::{LOST, Passes, REVOKED, Replacement, Returned, Routed};
use super::{Commit, WriteError, Written};
use crate::locks::wire::Pass;
use crate::messages::{Age, Ballot, Canvass, encoded_size};
use crate::{Failure, Locks, Op, Prepare, Reply};

/// How long an attempt may hold its locks. It doubles for the next if that was not enough.
const FIRST_TIMEOUT: Duration = Duration::from_millis(500);
/// The same for a write that goes through whole tables.
const SWEEP_TIMEOUT: Duration = Duration::from_secs(4);
/// What each further round adds: a tick, a sync and the writes that go between.
const ROUND_TIME: Duration = Duration::from_millis(100);
/// An attempt with less time than this would only end in doubt.
const MIN_TIMEOUT: Duration = Duration::from_millis(5);
/// The most time that is kept back for hearing how the last attempt ended. A busy cluster takes tens
/// of milliseconds to say, and a write that has not heard by its deadline is in doubt.
const LONGEST_HEARING: Duration = Duration::from_millis(500);
/// How long after an abort the votes that explain it are still awaited.
const GRACE: Duration = Duration::from_millis(50);

/// One shard's share of a write, or of one of its [rounds](super::rounds).
pub(super) struct Part {
    pub shard: ShardId,
    pub round: usize,
    pub ops: Vec<Op>,
    /// Of the ops, encoded.
    pub bytes: usize,
    /// The position of each op in the whole write.
    pub indexes: Vec<usize>,
    pub locks: Locks,
    pub pass: Option<Pass>,
    /// If its ops are yet to be read from the [`Spools`]: their hashes. It then stands for one op of the whole write.
    pub spooled: Option<RangeInclusive<u32>>,
}

/// A write whose ops are on the disk.
pub struct Spools<'a> {
    /// In order.
    pub all: &'a [Spooled],
    /// The ops are sent with the revisions that this has.
    pub catalog: &'a Catalog,
    /// It is asked before each round, since they can take minutes.
    pub check_is_wanted: &'a (dyn Fn() -> SqlResult<()> + Sync),
}

impl Spools<'_> {
    /// How long one attempt may take. That is far more than it should, since a second would begin at the first round.
    pub fn allowance(&self) -> Duration {
        let Bulk { ops, bytes, .. } = Bulk::of(self.all);
        SWEEP_TIMEOUT + 6 * time_for(ops, bytes)
    }

    /// A part's ops, and whether each counts.
    async fn read(
        &self,
        leaders: &Leaders,
        hashes: &RangeInclusive<u32>,
    ) -> SqlResult<(Vec<Op>, Vec<bool>)> {
        (self.check_is_wanted)()?;
        let (all, hashes) = (self.all.to_vec(), hashes.clone());
        let read = leaders.host.blocking(move || spool::read(&all, &hashes)).await?;
        let revised = |(op, counts): (Op, bool)| {
            let revision = self.catalog.tables.get(&op.table).map_or(op.revision, |it| it.revision);
            (Op { revision, ..op }, counts)
        };
        Ok(read.into_iter().map(revised).unzip())
    }
}

impl Part {
    /// The position of its first op. One that only shows a pass comes after all the others.
    fn first(&self) -> usize {
        self.indexes.first().copied().unwrap_or(usize::MAX)
    }
}

/// Whether a write may go [in line](crate::Terms::is_in_line). Only its first attempt does.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Place {
    Alone,
    InLine,
    /// It rests on rows that others have only prepared. If it does not commit at once it is given back as held, since
    /// those may have to be prepared again first.
    Behind,
}

pub(super) struct Spanning<'a> {
    pub leaders: &'a Leaders,
    /// Counts the attempts that are made again.
    pub retries: &'a Counter,
    pub catalog: u64,
    pub replacement: Option<Replacement<'a>>,
    /// No further attempt is begun once this fails.
    pub passes: Passes<'a>,
    /// In order of round, and then of shard.
    pub parts: Vec<Part>,
    pub ops: usize,
    pub spools: Option<&'a Spools<'a>>,
    pub place: Place,
    pub deadline: Instant,
}

/// The votes of one attempt, by part.
struct Poll<'a> {
    parts: &'a [Part],
    age: Age,
    /// The part that refused the attempt before.
    contested: Option<usize>,
    ballots: Vec<Option<Ballot>>,
}

/// What the calls of one attempt and the wait for its abort tell each other.
#[derive(Default)]
struct Signals {
    /// The attempt has been aborted, and only the word of some shard is still awaited.
    is_over: AtomicBool,
    /// An op has failed, and later rounds are being asked whether an earlier op would have.
    is_explaining: AtomicBool,
    /// A shard has voted, or is sure never to prepare.
    answered: Notify,
}

impl Spanning<'_> {
    pub async fn run(mut self) -> Routed {
        let Leaders { cluster, host, .. } = self.leaders;
        let age = Age { began: cluster.now(), tiebreak: host.random() };
        let sweeping = self.parts.iter().any(|part| part.locks == Locks::All);
        let first_timeout = if sweeping { SWEEP_TIMEOUT } else { FIRST_TIMEOUT };
        let bytes = self.parts.iter().map(|part| part.bytes).sum();
        let mut allowance =
            first_timeout + time_for(self.ops, bytes) + ROUND_TIME * (self.rounds() as u32 - 1);
        allowance += self.spools.map_or(Duration::ZERO, Spools::allowance);
        let hearing = LONGEST_HEARING.min(self.time_left() / 4);
        let mut contested = None;
        loop {
            let participants = self.parts.iter().take_while(|it| it.round == 0).map(|it| it.shard);
            if let Err(error) =
                participants.clone().try_for_each(|s| self.leaders.check_reachable(s))
            {
                return Ok(error.into());
            }
            if self.replacement.is_none() && cluster.revocations().refuses(self.catalog) {
                return Ok(REVOKED.into());
            }
            let (started, left) = (Instant::now(), self.time_left());
            let timeout = allowance.min(left.saturating_sub(hearing.max(left / 4)));
            if timeout < MIN_TIMEOUT {
                return Ok(WriteError::Refused("it could not lock its rows in time").into());
            }
            let pending = match self.replacement {
                Some(_) => cluster.begin_staked(participants.collect(), timeout),
                None => cluster.begin_in_rounds(participants.collect(), self.rounds(), timeout),
            };
            if let Err(error) = self.stake(pending.transaction()).await {
                return Ok(error.into());
            }
            let ballots = self.parts.iter().map(|_| None).collect();
            let mut poll = Poll { parts: &self.parts, age, contested, ballots };
            let is_behind = self.place == Place::Behind;
            match self.attempt(pending, &mut poll).await {
                Some(Written { result: Err(WriteError::Conflict { .. }), .. }) if is_behind => {}
                Some(written) => return Ok(written),
                None => {}
            }
            let has_met = |it| poll.failures().any(|(.., failure)| *failure == it);
            if has_met(Failure::Moved) || has_met(Failure::Held) || is_behind {
                let why = if has_met(Failure::Moved) { Returned::Moved } else { Returned::Held };
                if let Some(spools) = self.spools {
                    let held = poll.failures().find(|(.., failure)| **failure == Failure::Held);
                    let Some(hashes) = held.and_then(|(_, part, ..)| part.spooled.clone()) else {
                        return Err(why(Vec::new()));
                    };
                    return match spools.read(self.leaders, &hashes).await {
                        Ok((ops, _)) => Err(why(ops)),
                        Err(error) => Ok(WriteError::Failed { op: 0, error }.into()),
                    };
                }
                let ops = self.parts.into_iter().flat_map(|it| it.indexes.into_iter().zip(it.ops));
                return Err(why(ops.collect::<BTreeMap<_, _>>().into_values().collect()));
            }
            if (self.passes)().is_err() {
                return Ok(LOST.into());
            }
            (contested, self.place) = (poll.lost_at(), Place::Alone);
            self.retries.increment();
            if started.elapsed() > allowance / 2 {
                allowance *= 2;
            }
        }
    }

    fn rounds(&self) -> usize {
        self.parts.last().map_or(1, |part| part.round + 1)
    }

    fn time_left(&self) -> Duration {
        self.deadline.saturating_duration_since(Instant::now())
    }

    /// Ties the change of the catalog, if there is one, to an attempt that has not been sent yet.
    async fn stake(&self, transaction: &Transaction) -> Result<(), WriteError> {
        let (Some(replacement), cluster) = (self.replacement, &self.leaders.cluster) else {
            return Ok(());
        };
        if cluster.catalog_version() != replacement.0.version {
            return Err(WriteError::Stale);
        }
        let staked = timeout_at(self.deadline, cluster.stake(transaction, replacement)).await;
        staked.ok().and_then(Result::ok).ok_or(WriteError::Refused("the sequencer did not answer"))
    }

    /// `None` if it is certain that the attempt will never commit, and another might.
    async fn attempt(&self, mut pending: Pending, poll: &mut Poll<'_>) -> Option<Written> {
        let outcome = async {
            let outcome = self.decide(&mut pending, poll).await?;
            self.secure(&pending, poll, outcome).await;
            Ok::<_, Gone>(outcome)
        };
        match timeout_at(self.deadline, outcome).await {
            Ok(Ok(Outcome::Committed(epoch))) => Some(poll.take_replies(self.ops, epoch)),
            Ok(Ok(Outcome::Aborted)) => poll.error(),
            _ if poll.is_refused() => poll.error(),
            _ => Some(WriteError::Unknown.into()),
        }
    }

    /// A sequencer that loses its decision commits what every shard has prepared, unless that was to
    /// change the catalog. Any other outcome is told to nobody until a shard has logged it.
    async fn secure(&self, pending: &Pending, poll: &Poll<'_>, outcome: Outcome) {
        let would_recur = match outcome {
            Outcome::Committed(_) => self.replacement.is_none(),
            Outcome::Aborted => poll.failures().next().is_some(),
        };
        let votes = self.parts.iter().zip(&poll.ballots);
        let prepares = votes.filter_map(|(part, vote)| Some((part.shard, vote.as_ref()?.position)));
        let prepares: Vec<_> = prepares.filter(|_| !would_recur).collect();
        if !prepares.is_empty() {
            pending.logged(&prepares).await;
        }
    }

    async fn decide(&self, pending: &mut Pending, poll: &mut Poll<'_>) -> Result<Outcome, Gone> {
        let transaction = pending.transaction().clone();
        let (mut known, signals) = (None, Signals::default());
        let aborted = async {
            if let Ok(Outcome::Committed(_)) = known.insert(pending.outcome().await) {
                // The replies are still needed, and every shard has them.
                std::future::pending::<()>().await;
            }
            sleep(GRACE).await;
            while signals.is_explaining.load(Relaxed)
                && self.leaders.cluster.now() < transaction.deadline
            {
                sleep(GRACE).await;
            }
            // Until some shard says something, all may have prepared, and none can secure the abort.
            signals.is_over.store(true, Relaxed);
            signals.answered.notified().await;
        };
        tokio::select! {
            biased;
            () = self.collect(&transaction, poll, &signals) => {}
            () = aborted => {}
        }
        match known {
            Some(outcome) => outcome,
            None if poll.error().is_some() => Ok(Outcome::Aborted),
            // A new attempt waits for the abort, or it would meet this one's locks.
            None if poll.is_refused() || poll.failures().next().is_none() => {
                pending.outcome().await
            }
            None => pending.abort().await,
        }
    }

    async fn collect(&self, transaction: &Transaction, poll: &mut Poll<'_>, signals: &Signals) {
        let (age, contested) = (poll.age, poll.contested);
        let rounds = Vec::from_iter(transaction.rounds());
        if let Some(first) = contested {
            // The others have not been asked, so they cannot have prepared.
            signals.answered.notify_one();
            let part = &self.parts[first];
            poll.ballots[first] =
                Some(self.canvass(part, &rounds[part.round], (age, true), signals).await);
        }
        let (mut last_began, mut has_failed) = (None, poll.failures().next().is_some());
        for (round, transaction) in rounds.iter().enumerate() {
            if has_failed && poll.is_explained() {
                return;
            } else if let Some(began) = last_began {
                self.rest(transaction, Instant::now() - began, rounds.len() - round).await;
            }
            last_began = Some(Instant::now());
            let first = self.parts.partition_point(|part| part.round < round);
            let rest = (first..).zip(&self.parts[first..]).take_while(|it| it.1.round == round);
            let rest = rest.filter(|(index, _)| Some(*index) != contested);
            let vote = |(index, part)| {
                self.canvass(part, transaction, (age, false), signals).map(move |it| (index, it))
            };
            let mut votes: FuturesUnordered<_> = rest.map(vote).collect();
            while !(has_failed && poll.is_explained())
                && let Some((index, ballot)) = votes.next().await
            {
                has_failed |= ballot.result.is_err();
                signals.is_explaining.fetch_or(rounds.len() > 1 && ballot.result.is_err(), Relaxed);
                poll.ballots[index] = Some(ballot);
            }
        }
    }

    /// Waits before the `next` of so many rounds that are `left`, when one `took` so long. Only time is
    /// used that the attempt has to spare.
    async fn rest(&self, next: &Transaction, took: Duration, left: usize) {
        let time =
            Duration::from_millis(next.deadline.0.saturating_sub(self.leaders.cluster.now().0));
        let (host, spare) = (&self.leaders.host, (time / (2 * left as u32)).saturating_sub(took));
        rounds::Rest::after(host, took).at_most(spare).take(host).await;
    }

    async fn canvass(
        &self,
        part: &Part,
        transaction: &Transaction,
        terms: (Age, bool),
        signals: &Signals,
    ) -> Ballot {
        let Some((spools, hashes)) = self.spools.zip(part.spooled.as_ref()) else {
            return self.ask(part, transaction, terms, signals).await;
        };
        let (ops, counted) = match spools.read(self.leaders, hashes).await {
            Ok(read) => read,
            // No shard is asked, so this is as final as a refusal.
            Err(error) => {
                let result = Err(Failure::Error { op: 0, error });
                return Ballot { position: Position(0), result };
            }
        };
        let hash = |op: &Op| op.shard_hash(spools.catalog.tables.get(&op.table)?);
        let locks = Locks::of_sharing(ops.iter().map(|op| (hash(op), op.is_referring())));
        let (bytes, indexes) = (encoded_size(&ops), Vec::new());
        let part = Part { bytes, ops, indexes, locks, spooled: None, ..*part };
        let mut ballot = self.ask(&part, transaction, terms, signals).await;
        if let Ok(replies) = &mut ballot.result {
            let counts = replies.iter().zip(counted).filter(|it| it.1).map(|it| it.0.count);
            *replies = vec![Reply { count: counts.sum(), rows: Vec::new() }];
        }
        ballot
    }

    async fn ask(
        &self,
        part: &Part,
        transaction: &Transaction,
        (age, patient): (Age, bool),
        signals: &Signals,
    ) -> Ballot {
        let mut may_have_voted = false;
        let mut route = Route::new(self.leaders, part.shard, part.ops.len(), part.bytes);
        loop {
            let (transaction, ops) = (transaction.clone(), part.ops.clone());
            let (left, (clock, time)) = (self.time_left(), route.time());
            let canvass = Canvass {
                shard: part.shard,
                catalog: self.catalog,
                age,
                locks: part.locks.clone(),
                patient,
                is_sure: self.place != Place::Alone,
                is_repeat: may_have_voted,
                prepare: Prepare { transaction, last_try: false, ops },
                cutoff: if left.is_zero() { ClusterTime(0) } else { time + left },
                expires: time + route.validity(),
                clock,
                pass: part.pass,
            };
            match route.call(canvass).await {
                Ok(ballot) => {
                    signals.answered.notify_one();
                    return ballot;
                }
                Err(Miss::Unknown) => may_have_voted = true,
                Err(_) if may_have_voted || !signals.is_over.load(Relaxed) => {}
                // The refusal will rest on this shard's never preparing, so it is not asked again.
                Err(_) => {
                    signals.answered.notify_one();
                    return std::future::pending().await;
                }
            }
        }
    }
}

impl Poll<'_> {
    /// Each failure, with the position in the whole write of the first op that it leaves in doubt.
    fn failures(&self) -> impl Iterator<Item = (usize, &Part, &Ballot, &Failure)> {
        self.parts.iter().zip(&self.ballots).filter_map(|(part, ballot)| {
            let ballot = ballot.as_ref()?;
            let failure = ballot.result.as_ref().err()?;
            let op = match failure {
                Failure::Error { op, .. } | Failure::Conflict { op } => part.indexes.get(*op),
                _ => None,
            };
            Some((op.copied().unwrap_or(part.first()), part, ballot, failure))
        })
    }

    fn lost_at(&self) -> Option<usize> {
        let lost = |ballot: &Ballot| ballot.result == Err(Failure::Refused);
        self.ballots.iter().position(|ballot| ballot.as_ref().is_some_and(lost))
    }

    fn is_refused(&self) -> bool {
        self.failures().any(|(.., failure)| *failure != Failure::Expired)
    }

    /// Whether there is a failure, and no more votes are needed to tell what to do about it. An
    /// op's error counts only if those before it succeed.
    fn is_explained(&self) -> bool {
        let Some((first, .., failure)) = self.failures().min_by_key(|(op, ..)| *op) else {
            return false;
        };
        let mut parts = self.parts.iter().zip(&self.ballots);
        !matches!(failure, Failure::Error { .. } | Failure::Conflict { .. })
            || parts.all(|(part, ballot)| ballot.is_some() || part.first() >= first)
    }

    /// The end of the write, if its first failure is one that another attempt would meet again.
    fn error(&self) -> Option<Written> {
        let (op, part, ballot, failure) = self.failures().min_by_key(|(op, ..)| *op)?;
        let error = match failure {
            Failure::Error { error, .. } => WriteError::Failed { op, error: error.clone() },
            Failure::Conflict { .. } => WriteError::Conflict { op },
            Failure::Stale => return Some(WriteError::Stale.into()),
            Failure::LockLost => return Some(LOST.into()),
            Failure::Held
            | Failure::Locked { .. }
            | Failure::Refused
            | Failure::Expired
            | Failure::Moved => {
                return None;
            }
        };
        let commit = Commit::Logged { shard: part.shard, position: ballot.position };
        Some(Written { result: Err(error), commit: Some(commit) })
    }

    fn take_replies(&mut self, ops: usize, epoch: Epoch) -> Written {
        let mut replies = vec![Reply::default(); ops];
        for (part, ballot) in self.parts.iter().zip(self.ballots.drain(..)) {
            let Some(Ballot { result: Ok(shares), .. }) = ballot else {
                return WriteError::Unknown.into();
            };
            for (&index, share) in part.indexes.iter().zip(shares) {
                replies[index].count += share.count;
                replies[index].rows.extend(share.rows);
            }
        }
        Written { result: Ok(replies), commit: Some(Commit::Sequenced(epoch)) }
    }
}
