//! What a shard's replica does for as long as it leads in one term.
//!
//! It proposes writes and prepares, reports what they changed, and logs what epochs decide: the
//! outcomes of transactions, the catalog and splits. In between it fills new sources and trims the log.
//!
//! Invariant: every entry that is worth a report is proposed by this task, which takes the replies
//! in the order of the log. So it needs no other signal to report, and a write that met a lock is
//! queued before the reply to that lock's release is seen.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tributary_epoch::{
    ClusterTime, Ingestion, Load, NodeId, Outcome, Position, Reporter, ShardId, Split, Unresolved,
};
use tributary_host::{Bug, watch};
use tributary_replica::{Proposal, ProposeError};
use tributary_schema::{Catalog, Delta};

use super::backfill::Backfill;
use super::ingest::Ingester;
use super::locking::{LockCall, Locking};
use super::loss::{is_untold, lost_split, make_known};
use super::orphans::Orphans;
use super::queue::{Candidate, Job, Queue, Write};
use super::renew::renew_lapsed;
use super::rewrites::Rewrites;
use super::rounds::Rounds;
use super::scales::Scales;
use super::spares::drop_spares;
use super::{Context, Task};
use crate::locks::{Input, Reopenings};
use crate::messages::{Ballot, Clock, Declined, Results};
use crate::{Applied, Command, Locks, Op, ReadFailure};

/// Calls that are proposed or queued on locks. More are declined.
const MAX_JOBS: usize = 8192;
/// Between turns the leader takes replies and reports, which a flood of calls must not put off.
const JOBS_PER_TURN: usize = 64;
/// How soon to look again while something is waiting.
const TICK: Duration = Duration::from_millis(10);
/// How long the outcome of a commit waits for an entry to ride with. Readers do without it, so it need cost no sync and no epoch.
const RIDE: Duration = Duration::from_millis(20);
/// That is only for a prepare of so many keys. Doing without a larger one's would cost readers more.
const MOST_RIDING: usize = 64;
/// A trim deletes ranges, and each of those slows the store's reads until it is compacted.
const TRIM_INTERVAL: Duration = Duration::from_secs(10);
/// A larger change log stops waiting for the indexes that lag, which are then rebuilt.
const MAX_LOG_BYTES: u64 = 2 << 30;
/// How long past its deadline a gateway may still ask for a vote that it missed.
const VOTE_MEMORY_MILLIS: u64 = 30_000;

/// Why a command was proposed.
#[expect(clippy::large_enum_variant, reason = "nearly every proposal is of a job")]
enum Purpose {
    Job {
        job: Job,
        is_contested: bool,
    },
    Resolve(Vec<Position>),
    /// With the version that it leads to.
    Catalog(u64),
    Backfill,
    Trim,
    Split,
    WriteOff,
    Register,
}

pub(super) struct Leader<'a> {
    context: &'a Context,
    term: u64,
    reporter: Reporter,
    proposals: VecDeque<(Proposal<Applied>, Purpose)>,
    queue: Queue,
    rewrites: Rewrites,
    locking: Locking<'a>,
    /// The prepares whose outcomes are proposed or put off, and not yet known to be applied.
    resolving: BTreeSet<Position>,
    /// Those of them that wait for the next proposal, and until when.
    riding: Option<(Vec<Unresolved>, Instant)>,
    orphans: Orphans,
    rounds: Rounds,
    /// The newest catalog that is logged or proposed.
    catalog: Arc<Catalog>,
    /// Whether a change has gone astray, so that the log may end with another catalog than that.
    doubts_catalog: bool,
    backfill: Backfill,
    next_trim: Instant,
    /// The split that the shard has been told to make.
    order: Option<Split>,
    /// Whether a step of it is proposed.
    splitting: bool,
    /// For each child of a lost split, whether it has survived.
    searches: BTreeMap<ShardId, (Arc<OnceLock<bool>>, Task)>,
    /// Whether a write-off has been proposed, and not yet applied.
    writing_off: bool,
    /// See [`make_known`].
    telling: Option<Task>,
    /// The zero of its [own clock](Clock::Leader).
    started: Instant,
    scales: Scales,
    /// Whether a duty has failed, and is to be tried again at the next tick.
    remiss: bool,
}

impl<'a> Leader<'a> {
    pub fn new(context: &'a Context, term: u64, reopenings: &'a mut Reopenings) -> Self {
        let now = Instant::now();
        Self {
            context,
            term,
            reporter: context.cluster.reporter(context.shard.id, term),
            proposals: VecDeque::new(),
            queue: Queue::default(),
            rewrites: Rewrites::new(context.shard.id, context.reader.status().visible),
            locking: Locking::new(context, term, reopenings),
            resolving: BTreeSet::new(),
            riding: None,
            orphans: Orphans::new(),
            rounds: Rounds::default(),
            catalog: context.reader.status().catalog.clone(),
            doubts_catalog: false,
            backfill: Backfill::default(),
            next_trim: now + TRIM_INTERVAL,
            order: None,
            splitting: false,
            searches: BTreeMap::new(),
            writing_off: false,
            telling: None,
            started: now,
            scales: Scales::new(context),
            remiss: false,
        }
    }

    /// Dropping this tells the callers of unfinished jobs that their outcomes are unknown.
    pub async fn run(
        mut self,
        jobs: &mut mpsc::Receiver<Job>,
        lock_calls: &mut mpsc::Receiver<LockCall>,
    ) {
        let (labels, mut ingested) = watch::channel(Vec::new());
        let ingester = Ingester { context: self.context.clone(), term: self.term, labels };
        let _ingesting = Task(self.context.host.spawn(ingester.run()));
        let _renewing = Task(self.context.host.spawn(renew_lapsed(self.context.clone())));
        let _tidying = Task(self.context.host.spawn(drop_spares(self.context.clone())));
        let mut schema = self.context.cluster.watch_schema();
        let mut membership = self.context.cluster.watch_membership();
        self.write_off();
        let mut arrived = Vec::new();
        let mut alarm = pin!(sleep_until(Instant::now()));
        loop {
            tokio::select! {
                biased;
                () = &mut alarm => {
                    self.tick();
                    alarm.as_mut().reset(self.next_trim);
                }
                () = self.reporter.changed() => self.resolve(),
                Some(gateway) = self.orphans.next_gone() => self.abort_all_of(gateway),
                Ok(()) = schema.changed() => self.install_catalog(),
                Ok(()) = membership.changed() => self.take_order(),
                Ok(()) = ingested.changed() => self.pass_on(&ingested.borrow()),
                replies = next_replies(&mut self.proposals) => {
                    replies.into_iter().for_each(|(reply, purpose)| self.on_reply(reply, purpose));
                }
                rows = self.backfill.step() => {
                    self.scales.note_backfill();
                    self.propose(&Command::Backfill { rows }, Purpose::Backfill);
                }
                count = jobs.recv_many(&mut arrived, JOBS_PER_TURN) => match count {
                    0 => return,
                    _ => arrived.drain(..).for_each(|job| self.admit(job)),
                },
                Some(call) = lock_calls.recv() => self.locking.on_call(call),
            }
            // They come last above, so that they cannot keep writes waiting. Nor may writes keep them.
            let waiting = std::iter::from_fn(|| lock_calls.try_recv().ok());
            waiting.take(JOBS_PER_TURN).for_each(|call| self.locking.on_call(call));
            let due = self.follow_up();
            if due < alarm.deadline() {
                alarm.as_mut().reset(due);
            }
        }
    }

    fn propose(&mut self, command: &Command, purpose: Purpose) {
        self.log_outcomes();
        self.proposals.push_back((self.context.group.propose_in_term(self.term, command), purpose));
    }

    /// The cut ends at an entry that was worth a report. If the shard has none that late, it has lost
    /// some. This is a leader's first command, so no other hides that before it is logged.
    fn write_off(&mut self) {
        let Context { cluster, shard, reader, accepts_loss, .. } = self.context;
        let cut = cluster.steering().reached(shard.id).unwrap_or_default();
        let kept = reader.status().visible.0;
        if *accepts_loss && kept < cut.index {
            let (shard, first, last) = (shard.id.0, kept + 1, cut.index);
            tracing::error!(
                "shard {shard} goes on without its last writes, the log entries {first} to {last}. \
                 Rows whose tributary_shard_of(key) is {shard} may be missing, old or back from deletion"
            );
            self.writing_off = true;
            self.propose(&Command::WriteOff(self.reporter.unresolved()), Purpose::WriteOff);
        } else {
            self.tell_of_loss();
        }
    }

    fn tell_of_loss(&mut self) {
        if self.context.reader.status().lost_through > Position(0) {
            self.telling = Some(Task(self.context.host.spawn(make_known(self.context.clone()))));
        }
    }

    fn admit(&mut self, mut job: Job) {
        job.transaction().inspect(|id| self.orphans.hear(id.gateway(), self.context));
        let watch = job.watch();
        watch.reading = self.latest_on(watch.clock).map(|time| (time, Instant::now()));
        if job.catalog() > self.catalog.version {
            self.install_catalog();
        }
        if self.reporter.is_stalled() {
            job.decline(Declined::Stalled);
        } else if job.catalog() > self.catalog.version
            || self.proposals.len() + self.queue.len() > MAX_JOBS
            || self.writing_off
            || self.telling.is_some() && is_untold(self.context)
        {
            job.decline(Declined::Busy);
        } else if job.watch().has_expired() {
            job.decline(Declined::OtherClock(Clock::Leader(self.term), self.own_time()));
        } else {
            self.scales.note(job.command(), &self.catalog, self.context);
            self.propose_job(job, false);
        }
    }

    /// The latest that it can be on a caller's clock, if this leader can tell.
    fn latest_on(&self, clock: Clock) -> Option<ClusterTime> {
        match clock {
            Clock::Sequencer(term) => self.context.cluster.latest_in(term),
            Clock::Leader(term) => (term == self.term).then(|| self.own_time()),
        }
    }

    fn own_time(&self) -> ClusterTime {
        ClusterTime(0) + self.started.elapsed()
    }

    /// A prepare shares the tick with other writes, unless its rows are fought over: locks pass from
    /// one transaction to the next only as fast as each is prepared.
    fn propose_job(&mut self, job: Job, has_waited: bool) {
        self.log_outcomes();
        let is_contested = matches!(job, Job::Vote(_)) && (has_waited || self.queue.len() > 0);
        let mut job = match job {
            Job::Vote(mut candidate) if self.is_doomed(&candidate) || self.is_draining() => {
                candidate.give_up();
                Job::Vote(candidate)
            }
            Job::Vote(candidate) => {
                match self.queue.screen(candidate, &self.context.reader.status()) {
                    Some(candidate) => Job::Vote(candidate),
                    None => return,
                }
            }
            Job::Write(mut write) => {
                write.refuse_late(self.context.cluster.revocations());
                Job::Write(write)
            }
        };
        let prepare = job.transaction();
        let way = Way {
            context: self.context,
            catalog: &self.catalog,
            proposals: &self.proposals,
            queue: &self.queue,
            is_leaving: &|it| self.resolving.contains(&it) && !self.rounds.is_put_off(it),
        };
        job.bar(|write, is_new| {
            let will_run = || is_new && way.is_clear(write.0, prepare.is_some());
            self.locking.screen(write, &self.catalog, (self.splitting, prepare), will_run)
        });
        self.locking.tell(Input::Proposed);
        let (Job::Write(Write { command, .. }) | Job::Vote(Candidate { command, .. })) = &mut job;
        self.rewrites.propose(command, &self.catalog);
        let proposal = match is_contested {
            true => self.context.group.propose_promptly(self.term, command),
            false => self.context.group.propose_in_term(self.term, command),
        };
        self.proposals.push_back((proposal, Purpose::Job { job, is_contested }));
    }

    /// Whether a prepare could only hold its locks until it is aborted.
    fn is_doomed(&self, candidate: &Candidate) -> bool {
        let Candidate { transaction, catalog, .. } = candidate;
        let (cluster, mut shards) = (&self.context.cluster, transaction.participants.iter());
        let membership = cluster.membership();
        cluster.now() > transaction.deadline
            || candidate.is_late()
            || cluster.revocations().refuses(*catalog)
            || !shards.all(|shard| membership.is_available(*shard))
    }

    fn on_reply(&mut self, reply: Result<Applied, ProposeError>, purpose: Purpose) {
        match purpose {
            Purpose::Job { job, is_contested } => {
                self.reporter.note_demand(job.writes(self.context.shard.id), is_contested);
                return self.on_job_reply(reply, job);
            }
            Purpose::Resolve(prepares) => {
                prepares.iter().for_each(|prepare| _ = self.resolving.remove(prepare));
                self.queue.prune(&self.context.reader.status());
                if self.rounds.note_reply(&prepares, self.context) && reply.is_ok() {
                    self.resolve();
                }
            }
            Purpose::Catalog(version) => {
                let logged = self.context.reader.status().catalog.clone();
                if logged.version < version {
                    (self.catalog, self.doubts_catalog, self.remiss) = (logged, true, true);
                }
            }
            Purpose::Backfill => {
                self.reporter.note_demand(1, false);
                self.backfill.note_reply(reply.is_ok());
            }
            Purpose::Split => {
                self.splitting = false;
                self.locking.tell(Input::Shrunk(self.context.reader.status().extent.last));
                self.take_order();
            }
            // Outcomes may have come meanwhile.
            Purpose::WriteOff => {
                (self.remiss, self.writing_off) = (true, false);
                self.tell_of_loss();
            }
            Purpose::Register => {
                let visible = self.context.reader.status().visible;
                self.locking.tell(Input::Logged(reply.is_ok().then_some(visible)));
            }
            Purpose::Trim => {}
        }
        self.remiss |= reply.is_err();
    }

    fn on_job_reply(&mut self, reply: Result<Applied, ProposeError>, job: Job) {
        if job.has_faltered(reply.as_ref().ok()) {
            match job.transaction() {
                Some(id) => self.locking.tell(Input::Ended(&|it| (it == id).then_some(false))),
                None => self.locking.tell(Input::Faltered),
            }
        }
        let (reader, resolving) = (&self.context.reader, &self.resolving);
        let is_proposed = |it| resolving.contains(&it) && !self.rounds.is_put_off(it);
        let held = |it| !is_proposed(it) && reader.status().pending.contains_key(&it);
        self.locking.tell(Input::Replied(match reply {
            Ok(Applied::Written { position, .. } | Applied::Voted { position, .. }) => {
                Some(position)
            }
            _ => None,
        }));
        let again = match (reply, job) {
            (Ok(Applied::Written { position, mut results }), Job::Write(write)) => {
                let results = results.pop().expect("the command held one request");
                self.rewrites.replied(position, &results);
                self.queue.written(write, Results { position, results }, held)
            }
            (Ok(Applied::Voted { position, result }), Job::Vote(candidate)) => {
                self.queue.voted(candidate, Ballot { position, result }, &reader.status(), held)
            }
            (Ok(other), _) => unreachable!("{other:?} does not answer its command"),
            (Err(error), job) => {
                self.queue.withdraw(&job);
                match (&job, &error) {
                    (Job::Write(_), ProposeError::OutcomeUnknown) => self.rewrites.lost(),
                    (Job::Write(_), _) => self.rewrites.replied(Position(0), &[]),
                    (Job::Vote(_), _) => {}
                }
                match error {
                    ProposeError::NotLeader { hint } => job.decline(Declined::NotLeader(hint)),
                    ProposeError::Busy => job.decline(Declined::Busy),
                    ProposeError::OutcomeUnknown => drop(job),
                }
                None
            }
        };
        again.into_iter().for_each(|job| self.propose_job(job, true));
    }

    /// Takes the outcomes that epochs have decided. They are logged at once if somebody may be waiting for that.
    fn resolve(&mut self) {
        let status = self.context.reader.status();
        let mut outcomes = self.reporter.unresolved();
        outcomes.retain(|it| {
            let is_owed =
                status.pending.contains_key(&it.prepare) || it.prepare <= status.lost_through;
            is_owed && self.resolving.insert(it.prepare)
        });
        for unresolved in &outcomes {
            self.rewrites.resolve(unresolved);
            if let Outcome::Committed(epoch) = unresolved.outcome {
                self.locking.tell(Input::Committed(epoch));
            }
        }
        let bugs = [Bug::AbortedRowHandedOn, Bug::FollowerOvertakes];
        if !outcomes.is_empty() && !bugs.into_iter().any(|it| self.context.host.has_bug(it)) {
            let fate = |it: &Unresolved| (it.transaction, it.outcome != Outcome::Aborted);
            let fates = BTreeMap::from_iter(outcomes.iter().map(fate));
            self.locking.tell(Input::Ended(&|id| fates.get(&id).copied()));
        }
        let (catalog, host) = (self.catalog.version, &self.context.host);
        for later in outcomes.extract_if(.., |it| self.rounds.put_off(it, catalog, self.context)) {
            self.queue.note_decided(later.transaction);
        }
        // A split waits for all prepares, and refuses others meanwhile. A new source only becomes ready later.
        let are_awaited = self.order.is_some();
        outcomes.extend(
            self.rounds.next((catalog, host), |it| are_awaited || self.queue.waits_for(it)),
        );
        // A gateway tells of no other outcome until some shard has logged it.
        let may_ride = |Unresolved { transaction, outcome, prepare }: &Unresolved| {
            *outcome != Outcome::Aborted
                && !transaction.is_staked()
                && !transaction.is_round()
                && status.pending.get(prepare).is_some_and(|it| it.locks.count() <= MOST_RIDING)
        };
        let is_urgent = are_awaited || self.queue.len() > 0 || !outcomes.iter().all(may_ride);
        if !outcomes.is_empty() {
            let (riding, _) = self.riding.get_or_insert((Vec::new(), Instant::now() + RIDE));
            riding.append(&mut outcomes);
        }
        let is_due = |(_, until): &&(_, Instant)| is_urgent || Instant::now() >= *until;
        let Some((due, _)) = self.riding.as_ref().filter(is_due) else { return };
        let released = self.queue.release(|holder| due.iter().any(|it| it.prepare == holder));
        self.log_outcomes();
        released.into_iter().for_each(|job| self.propose_job(job, true));
    }

    /// Proposes those that ride. Nothing is queued on them, since whoever meets their locks is proposed again at once.
    fn log_outcomes(&mut self) {
        let Some((mut outcomes, _)) = self.riding.take() else { return };
        outcomes.sort_unstable_by_key(|it| it.prepare);
        let prepares = outcomes.iter().map(|outcome| outcome.prepare).collect();
        self.propose(&Command::Resolve(outcomes), Purpose::Resolve(prepares));
    }

    fn abort_all_of(&mut self, gateway: NodeId) {
        let status = self.context.reader.status();
        let open = status.pending.iter().filter(|(at, _)| !self.resolving.contains(at));
        let mut own = open.map(|(_, it)| &it.transaction).filter(|it| it.id.gateway() == gateway);
        // One round's abort is that of them all.
        let mut writes = BTreeSet::new();
        while let Some(it) = own.find(|it| writes.insert(it.id.write())) {
            self.reporter.abort(it.clone());
        }
    }

    fn install_catalog(&mut self) {
        let catalog = self.context.cluster.catalog();
        if catalog.version <= self.catalog.version {
            return;
        }
        let old = std::mem::replace(&mut self.catalog, Arc::new(catalog.for_shards()));
        let command = match std::mem::take(&mut self.doubts_catalog) {
            true => Command::Catalog(self.catalog.clone()),
            false => {
                let delta = Arc::new(Delta::between(&old, &self.catalog));
                Command::Amend { after: old.version, delta }
            }
        };
        self.propose(&command, Purpose::Catalog(catalog.version));
    }

    fn tick(&mut self) {
        self.remiss = false;
        self.take_order();
        self.install_catalog();
        self.resolve();
        self.orphans.look(self.context, |it| self.resolving.contains(&it));
        for job in self.queue.expire(self.context.cluster.now()) {
            self.propose_job(job, true);
        }
        if Instant::now() >= self.next_trim {
            self.next_trim = Instant::now() + TRIM_INTERVAL;
            self.trim();
            self.rewrites.prune(self.context.cluster.now(), &self.context.reader.status());
            self.weigh();
        }
    }

    fn weigh(&mut self) {
        let Context { host, reader, .. } = self.context;
        let load = self.scales.read(self.context);
        let (reader, report) = (reader.clone(), self.reporter.weighs(reader.status().extent.last));
        // The size comes from the files' indexes, which may be on the disk.
        let waiting = host.clone();
        host.spawn(async move {
            let bytes = waiting.blocking(move || reader.approximate_bytes()).await;
            report(Load { bytes, ..load });
        });
    }

    /// Until the sequencer knows of a child, the parent's labels also have to speak for that.
    fn pass_on(&mut self, labels: &[Ingestion]) {
        let Context { cluster, shard, reader, .. } = self.context;
        let known = cluster.membership().shard(shard.id).map(|info| *info.hashes.end());
        if known == Some(reader.status().extent.last) {
            self.reporter.ingested(labels.to_vec());
        }
    }

    fn take_order(&mut self) {
        self.locking.look_for_announcement();
        let membership = self.context.cluster.membership();
        let (info, status) =
            (membership.shard(self.context.shard.id), self.context.reader.status());
        let lost = info.and_then(|info| lost_split(&membership, info, &status));
        self.order = lost.or(info.and_then(|info| info.splitting));
    }

    /// Whether a split waits only for locks, so that no more should be taken. A large write that has begun may finish, and
    /// others need not wait for that.
    fn is_draining(&self) -> bool {
        self.order.is_some() && {
            let status = self.context.reader.status();
            status.division.is_some()
                && !status.awaits_halves()
                && !status.pending.values().any(|it| it.transaction.id.is_round())
        }
    }

    /// Proposes the start of the split that is ordered, or its end.
    fn split(&mut self) {
        let Some(order) = self.order.filter(|_| !self.splitting && !self.remiss) else { return };
        let status = self.context.reader.status();
        let ready = status.pending.is_empty() && !status.awaits_halves();
        if order.at <= status.extent.last && (status.division.is_none() || ready) {
            let is_again = status.lost_through > Position(0)
                && self.context.cluster.membership().shard(order.child).is_some();
            let command = match if is_again { self.has_survived(order.child) } else { Some(false) }
            {
                // It has later rows than this shard, and a second birth would replace them.
                Some(true) => Command::Cede(order),
                Some(false) => Command::Split(order),
                None => return self.remiss = true,
            };
            self.splitting = true;
            self.propose(&command, Purpose::Split);
        }
    }

    /// Whether some disk has a child whose birth this shard has lost. `None` until the nodes have said.
    fn has_survived(&mut self, child: ShardId) -> Option<bool> {
        let (answer, _) = self.searches.entry(child).or_insert_with(|| {
            let (context, answer) = (self.context.clone(), Arc::new(OnceLock::new()));
            let found = answer.clone();
            let search = self.context.host.spawn(async move {
                let Context { host, cluster, shard, .. } = &context;
                _ = found.set(tributary_fleet::has_survived(host, cluster, shard.id, child).await);
            });
            (answer, Task(search))
        });
        answer.get().copied()
    }

    fn trim(&mut self) {
        let Context { cluster, shard, reader, .. } = self.context;
        let (status, mut log) = (reader.status(), cluster.horizon(shard.id).position);
        if status.log_bytes > MAX_LOG_BYTES
            && let Ok(settled) = cluster.moment(shard.id, cluster.floor())
        {
            // A moment reads the prepares that it has committed.
            let before = settled.committed.iter().map(|prepare| Position(prepare.0 - 1));
            log = log.max(before.fold(settled.position, Position::min));
        }
        let votes = ClusterTime(cluster.now().0.saturating_sub(VOTE_MEMORY_MILLIS));
        if (log > status.log_floor && status.log_bytes > 0)
            || (votes > status.votes_floor && status.last_deadline >= Some(status.votes_floor))
        {
            self.propose(&Command::Trim { log, votes }, Purpose::Trim);
        }
    }

    /// Does what any event may have made possible, and says when to look again at the latest.
    fn follow_up(&mut self) -> Instant {
        self.split();
        if let Some(command) = self.locking.follow_up(&self.resolving, &self.rewrites) {
            self.propose(&command, Purpose::Register);
        }
        let reported = self.report();
        self.reporter.note_unanswered(self.proposals.len());
        let mut due = self.locking.next_tick().map_or(self.next_trim, |it| it.min(self.next_trim));
        due = self.rounds.due(&self.context.host).map_or(due, |it| it.min(due));
        due = self.riding.as_ref().map_or(due, |(_, until)| due.min(*until));
        due = self.orphans.due(&self.context.reader.status()).map_or(due, |it| it.min(due));
        if self.remiss || self.queue.len() > 0 {
            due = due.min(Instant::now() + TICK);
        }
        // A backfill must not run ahead of the sequencer, or its changes would pile up unseen.
        if reported && self.context.reader.status().is_backfilling() {
            self.backfill.want_step(&self.context.host);
        }
        due
    }

    /// Says whether everything has been reported.
    fn report(&mut self) -> bool {
        while let Some(after) = self.reporter.next_after() {
            let Context { reader, cluster, .. } = self.context;
            match reader.report(after, cluster.inline_bytes(), cluster.naming()) {
                Ok(Some(mut report)) => {
                    if self.context.host.has_bug(Bug::FollowerCommitsAlone) {
                        report
                            .votes
                            .iter_mut()
                            .for_each(|it| it.choice = it.choice.prepare().cloned().into());
                    }
                    self.reporter.send(report)
                }
                Ok(None) => {
                    self.reporter.forget_demand();
                    return true;
                }
                Err(ReadFailure::Error(error)) => {
                    self.context.host.fail(error.message);
                    break;
                }
                Err(_) => {
                    self.remiss = true;
                    break;
                }
            }
        }
        false
    }
}

/// The prepares that are earlier in the log than the next proposal.
struct Way<'a> {
    context: &'a Context,
    catalog: &'a Catalog,
    proposals: &'a VecDeque<(Proposal<Applied>, Purpose)>,
    queue: &'a Queue,
    /// Whether one's outcome is proposed.
    is_leaving: &'a dyn Fn(Position) -> bool,
}

impl Way<'_> {
    /// Whether `ops` will not find their keys locked, and so be proposed again. If they `may_follow`, those that are in
    /// line are no obstacle, unless somebody waits for them: a line would never end for that one.
    fn is_clear(&self, ops: &[Op], may_follow: bool) -> bool {
        let status = self.context.reader.status();
        let may_follow = may_follow && status.takes_lines();
        let proposed = self.proposals.iter().filter_map(|(_, purpose)| match purpose {
            Purpose::Job { job, .. } if !(may_follow && job.is_in_line()) => job.locks(),
            _ => None,
        });
        let pending = status.pending.iter().filter(|(at, it)| {
            !(may_follow && it.terms.is_in_line && !self.queue.waits_for(**at)
                || (self.is_leaving)(**at))
        });
        let own = LazyCell::new(|| {
            Locks::of(ops.iter().map(|op| op.shard_hash(self.catalog.tables.get(&op.table)?)))
        });
        !pending.map(|(_, it)| &it.locks).chain(proposed).any(|locks| locks.overlap(&own))
            || self.context.host.has_bug(Bug::HandedOnPastPrepare)
    }
}

/// Waits for the oldest proposal, and takes with it those behind it that are also done.
async fn next_replies(
    proposals: &mut VecDeque<(Proposal<Applied>, Purpose)>,
) -> Vec<(Result<Applied, ProposeError>, Purpose)> {
    poll_fn(|context| {
        let mut replies = Vec::new();
        while let Some((proposal, _)) = proposals.front_mut()
            && let Poll::Ready(reply) = Pin::new(proposal).poll(context)
        {
            replies.extend(proposals.pop_front().map(|(_, purpose)| (reply, purpose)));
        }
        if replies.is_empty() { Poll::Pending } else { Poll::Ready(replies) }
    })
    .await
}
