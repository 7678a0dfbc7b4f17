//! The calls that a leader is working on, and who waits for whom when they meet locks.
//!
//! The log decides who holds a lock, so nothing here matters for safety, and all of it may be lost
//! with the leader. It is there so that everyone gets a turn:
//!
//! - When a lock is released, the writes that wait for it go first, then the prepares by age.
//! - A prepare waits only for a younger one and is otherwise refused, so waits form no cycle. A
//!   patient one waits for anyone, since nobody can be waiting for it. One that others may follow waits for nobody.
//! - A prepare that is sent again, and already has its locks, only fetches its vote and never waits.
//!   Those that it would wait for may be waiting for it.
//! - A prepare that waits has a claim on all that it will lock, to which younger ones give way.
//!   So the oldest transaction gets through, and each comes to be the oldest.
//! - A write that keeps finding one of its keys locked shuts out all prepares until it is through.

use std::collections::BTreeMap;

use tokio::time::Instant;
use tributary_epoch::{ClusterTime, Position, Revocations, ShardId, Transaction, TransactionId};
use tributary_host::Responder;

use crate::locks::wire::Pass;
use crate::messages::{Age, Ballot, Canvass, Clock, Declined, Results, Submit};
use crate::{Applied, Bar, Command, Expect, Failure, Locks, Op, Status, is_refused};

/// A write that has met locks this often is starving.
const MAX_SETBACKS: u32 = 4;
/// That of a prepare which only waits for its outcome to be logged.
const DECIDED: Age = Age { began: ClusterTime(u64::MAX), tiebreak: u64::MAX };

pub(super) enum Job {
    Write(Write),
    Vote(Candidate),
}

pub(super) struct Write {
    pub command: Command,
    catalog: u64,
    last_try: bool,
    /// How many of its writes the caller knows to have met locks.
    locked: usize,
    until: Instant,
    cutoffs: Vec<ClusterTime>,
    passes: BTreeMap<usize, Pass>,
    /// Whether the log may have it already.
    is_repeat: bool,
    /// The positions of the writes that have handed rows on, since it was last proposed.
    handing: Vec<usize>,
    watch: Watch,
    setbacks: u32,
    responder: Responder<Submit>,
}

pub(super) struct Candidate {
    /// Its prepare, until that is given up for a refusal.
    pub command: Command,
    pub transaction: Transaction,
    pub catalog: u64,
    age: Age,
    locks: Locks,
    patient: bool,
    is_sure: bool,
    /// Whether the log may have it already.
    is_repeat: bool,
    cutoff: ClusterTime,
    pass: Option<Pass>,
    /// Why it was given up, if row locks were the reason.
    bar: Option<Bar>,
    watch: Watch,
    responder: Responder<Canvass>,
}

/// Tells the time on a call's clock, which the leader need only know when it admits the call.
pub(super) struct Watch {
    pub clock: Clock,
    expires: ClusterTime,
    /// The latest that it can have been, and when.
    pub reading: Option<(ClusterTime, Instant)>,
}

impl Watch {
    /// Whether the call may have come too late to be admitted.
    pub fn has_expired(&self) -> bool {
        self.has_passed(self.expires)
    }

    fn has_passed(&self, cutoff: ClusterTime) -> bool {
        self.reading.is_none_or(|(time, at)| time + at.elapsed() >= cutoff)
    }
}

impl Job {
    pub fn write(submit: Submit, responder: Responder<Submit>) -> (ShardId, Job) {
        let Submit {
            shard,
            catalog,
            request,
            locked,
            patience,
            cutoffs,
            expires,
            clock,
            passes,
            is_repeat,
        } = submit;
        let watch = Watch { clock, expires, reading: None };
        let now = Instant::now();
        let (last_try, until) = (request.last_try, now.checked_add(patience).unwrap_or(now));
        let command = Command::Write(vec![request]);
        let write = Write {
            command,
            catalog,
            last_try,
            locked,
            until,
            cutoffs,
            passes,
            is_repeat,
            handing: Vec::new(),
            watch,
            setbacks: 0,
            responder,
        };
        (shard, Job::Write(write))
    }

    pub fn vote(canvass: Canvass, responder: Responder<Canvass>) -> (ShardId, Job) {
        let candidate = Candidate {
            transaction: canvass.prepare.transaction.clone(),
            command: Command::PrepareByTable { prepare: canvass.prepare, is_in_line: false },
            catalog: canvass.catalog,
            age: canvass.age,
            locks: canvass.locks,
            patient: canvass.patient,
            is_sure: canvass.is_sure,
            is_repeat: canvass.is_repeat,
            cutoff: canvass.cutoff,
            pass: canvass.pass,
            bar: None,
            watch: Watch { clock: canvass.clock, expires: canvass.expires, reading: None },
            responder,
        };
        (canvass.shard, Job::Vote(candidate))
    }

    /// The version of the catalog that it was planned against.
    pub fn catalog(&self) -> u64 {
        match self {
            Job::Write(write) => write.catalog,
            Job::Vote(candidate) => candidate.catalog,
        }
    }

    /// Has the log refuse each write, or the prepare, that the `screen` bars. That is also told whether the log will run
    /// the ops for the first time, with nothing to fear from another shard, and tells whether they have handed rows on.
    pub fn bar(
        &mut self,
        mut screen: impl FnMut((&[Op], Option<Pass>), bool) -> Result<bool, Bar>,
    ) {
        match self {
            Job::Write(Write {
                command: Command::Write(requests),
                passes,
                is_repeat,
                handing,
                ..
            }) => {
                let is_new = !std::mem::replace(is_repeat, true);
                handing.clear();
                let writes = requests.iter_mut().flat_map(|it| &mut it.writes).enumerate();
                for (at, ops) in writes.filter(|(_, ops)| !is_refused(ops)) {
                    match (screen((ops, passes.get(&at).copied()), is_new), ops.first_mut()) {
                        (Err(bar), Some(first)) => first.expect = Some(Expect::Barred(bar)),
                        (Ok(true), _) => handing.push(at),
                        _ => {}
                    }
                }
            }
            Job::Write(_) => {}
            Job::Vote(candidate) => {
                let Command::PrepareByTable { prepare, is_in_line } = &mut candidate.command else {
                    return;
                };
                let is_new = !std::mem::replace(&mut candidate.is_repeat, true);
                match screen((&prepare.ops, candidate.pass), is_new && candidate.is_sure) {
                    Ok(has_handed) => *is_in_line = has_handed,
                    Err(bar) => {
                        candidate.bar = Some(bar);
                        candidate.give_up();
                    }
                }
            }
        }
    }

    /// Whether a write that has handed rows on has not succeeded, by this `reply`.
    pub fn has_faltered(&self, reply: Option<&Applied>) -> bool {
        let Job::Write(Write { handing, .. }) = self else {
            return self.is_in_line()
                && !matches!(reply, Some(Applied::Voted { result: Ok(_), .. }));
        };
        let has_succeeded = |at: &usize| match reply {
            Some(Applied::Written { results, .. }) => results[0][*at].is_ok(),
            _ => false,
        };
        !handing.iter().all(has_succeeded)
    }

    pub fn is_in_line(&self) -> bool {
        matches!(self.command(), Command::PrepareByTable { is_in_line: true, .. })
    }

    /// Its transaction, if it is a prepare.
    pub fn transaction(&self) -> Option<TransactionId> {
        let Job::Vote(candidate) = self else { return None };
        Some(candidate.transaction.id)
    }

    /// What the log will keep other writes from, if it is a prepare.
    pub fn locks(&self) -> Option<&Locks> {
        let Job::Vote(candidate) = self else { return None };
        Some(&candidate.locks)
    }

    /// How many clients' writes it has. One that spans shards counts only at the first of them.
    pub fn writes(&self, shard: ShardId) -> usize {
        match self {
            Job::Write(write) => write.cutoffs.len(),
            Job::Vote(it) => (it.transaction.participants.first() == Some(&shard)).into(),
        }
    }

    pub fn command(&self) -> &Command {
        let (Job::Write(Write { command, .. }) | Job::Vote(Candidate { command, .. })) = self;
        command
    }

    pub fn watch(&mut self) -> &mut Watch {
        let (Job::Write(Write { watch, .. }) | Job::Vote(Candidate { watch, .. })) = self;
        watch
    }

    pub fn decline(self, why: Declined) {
        match self {
            Job::Write(write) => write.responder.reply(Err(why)),
            Job::Vote(candidate) => candidate.responder.reply(Err(why)),
        }
    }
}

impl Write {
    /// Has the log refuse those of its writes that are past their cutoffs, unless they have run before.
    /// So too all that were sent in ignorance of a role's having lost rights.
    pub fn refuse_late(&mut self, revocations: &Revocations) {
        let is_revoked = revocations.refuses(self.catalog);
        let Command::Write(requests) = &mut self.command else { return };
        let writes = requests.iter_mut().flat_map(|it| &mut it.writes).zip(&self.cutoffs);
        let late = writes.filter(|(_, cutoff)| is_revoked || self.watch.has_passed(**cutoff));
        late.filter_map(|(ops, _)| ops.first_mut()).for_each(|op| op.expect = Some(Expect::Late));
    }
}

impl Candidate {
    /// Whether its caller may have given up, and written again by way of another node.
    pub fn is_late(&self) -> bool {
        self.watch.has_passed(self.cutoff)
    }

    /// The log answers a refusal with the earlier vote, if there is one.
    pub fn give_up(&mut self) {
        self.command = Command::Refuse(self.transaction.clone());
    }
}

/// What has met a lock.
#[derive(Default)]
pub(super) struct Queue {
    /// With the results that name their holders.
    writes: Vec<(Write, Results)>,
    /// With the holder that each waits for, or `None` if it waits behind a claim.
    prepares: Vec<(Candidate, Option<Position>)>,
    /// Of the prepares that this leader has seen take their locks.
    ages: BTreeMap<TransactionId, Age>,
    claims: BTreeMap<TransactionId, (Age, Locks)>,
    starving: usize,
}

fn holders(results: &Results) -> impl Iterator<Item = Position> {
    results.results.iter().filter_map(|result| match result {
        Err(Failure::Locked { holder }) => Some(*holder),
        _ => None,
    })
}

impl Queue {
    pub fn len(&self) -> usize {
        self.writes.len() + self.prepares.len()
    }

    /// Returns what to propose for a prepare now, unless it has to wait for its turn.
    pub fn screen(&mut self, mut candidate: Candidate, status: &Status) -> Option<Candidate> {
        let outranks =
            |(age, locks): &(Age, Locks)| *age < candidate.age && locks.overlap(&candidate.locks);
        // A round that gave way would have all the earlier ones made again.
        let is_shut_out = self.starving > 0 && !candidate.transaction.id.is_round();
        if !is_shut_out && !self.claims.values().any(outranks) {
            return Some(candidate);
        }
        let id = candidate.transaction.id;
        if !candidate.patient || status.pending.values().any(|it| it.transaction.id == id) {
            candidate.give_up();
            return Some(candidate);
        }
        self.claim(&candidate);
        self.prepares.push((candidate, None));
        None
    }

    /// Answers or queues a write that has been applied, or returns it to be proposed again.
    /// `held` says whether a prepare would still hold its locks at the end of the log.
    pub fn written(
        &mut self,
        mut write: Write,
        results: Results,
        held: impl Fn(Position) -> bool,
    ) -> Option<Job> {
        let locked = holders(&results).count();
        if locked == 0 || locked != write.locked || write.last_try || Instant::now() >= write.until
        {
            self.answer(write, results);
            return None;
        }
        write.setbacks += 1;
        self.starving += usize::from(write.setbacks == MAX_SETBACKS);
        if !holders(&results).all(held) {
            return Some(Job::Write(write));
        }
        self.writes.push((write, results));
        None
    }

    /// Like [`Queue::written`], for a prepare or a refusal.
    pub fn voted(
        &mut self,
        mut candidate: Candidate,
        mut ballot: Ballot,
        status: &Status,
        held: impl Fn(Position) -> bool,
    ) -> Option<Job> {
        let id = candidate.transaction.id;
        let Err(Failure::Locked { holder }) = ballot.result else {
            if ballot.result.is_ok() {
                self.ages.insert(id, candidate.age);
            }
            self.claims.remove(&id);
            if let (Err(failure @ Failure::Refused), Some(bar)) =
                (&mut ballot.result, candidate.bar)
            {
                *failure = bar.into();
            }
            candidate.responder.reply(Ok(ballot));
            return None;
        };
        self.claim(&candidate);
        if let Some(pending) = status.pending.get(&holder).filter(|_| held(holder)) {
            // An equal age is an earlier attempt at the same write, which is on its way out.
            let holder_age = self.ages.get(&pending.transaction.id);
            let yields = |age: &Age| *age == DECIDED || *age >= candidate.age && !candidate.is_sure;
            if candidate.patient || holder_age.is_some_and(yields) {
                self.prepares.push((candidate, Some(holder)));
                return None;
            }
            candidate.give_up();
        }
        Some(Job::Vote(candidate))
    }

    /// What to propose right behind the entry that releases these prepares' locks, in order.
    pub fn release(&mut self, released: impl Fn(Position) -> bool) -> Vec<Job> {
        let writes = self.writes.extract_if(.., |(_, results)| holders(results).any(&released));
        let mut jobs: Vec<_> = writes.map(|(write, _)| Job::Write(write)).collect();
        self.prepares.sort_by_key(|(candidate, _)| candidate.age);
        let prepares = self.prepares.extract_if(.., |(_, holder)| holder.is_none_or(&released));
        jobs.extend(prepares.map(|(candidate, _)| Job::Vote(candidate)));
        jobs
    }

    /// Answers the writes whose callers will wait no longer, and returns the prepares that are too
    /// late or whose turn may have come.
    pub fn expire(&mut self, time: ClusterTime) -> Vec<Job> {
        let now = Instant::now();
        let writes: Vec<_> = self.writes.extract_if(.., |(write, _)| now >= write.until).collect();
        writes.into_iter().for_each(|(write, results)| self.answer(write, results));
        self.prepares.sort_by_key(|(candidate, _)| candidate.age);
        let due = |(it, holder): &mut (Candidate, Option<_>)| {
            holder.is_none() || time > it.transaction.deadline
        };
        self.prepares.extract_if(.., due).map(|(candidate, _)| Job::Vote(candidate)).collect()
    }

    /// Whether something waits for the locks of this prepare.
    pub fn waits_for(&self, prepare: Position) -> bool {
        self.writes.iter().any(|(_, results)| holders(results).any(|it| it == prepare))
            || self.prepares.iter().any(|(_, holder)| *holder == Some(prepare))
    }

    /// One that only waits for its outcome to be logged waits for nobody, so anyone may wait for it.
    pub fn note_decided(&mut self, id: TransactionId) {
        self.ages.insert(id, DECIDED);
    }

    /// Forgets the ages of prepares that no longer hold locks.
    pub fn prune(&mut self, status: &Status) {
        let pending = status.pending.values().map(|pending| pending.transaction.id);
        self.ages = pending.filter_map(|id| Some((id, *self.ages.get(&id)?))).collect();
    }

    /// For a job that ends without having been applied.
    pub fn withdraw(&mut self, job: &Job) {
        match job {
            Job::Write(write) => self.starving -= usize::from(write.setbacks >= MAX_SETBACKS),
            Job::Vote(candidate) => drop(self.claims.remove(&candidate.transaction.id)),
        }
    }

    fn claim(&mut self, Candidate { transaction, age, locks, .. }: &Candidate) {
        self.claims.entry(transaction.id).or_insert_with(|| (*age, locks.clone()));
    }

    fn answer(&mut self, write: Write, results: Results) {
        self.starving -= usize::from(write.setbacks >= MAX_SETBACKS);
        write.responder.reply(Ok(results));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;
    use tributary_schema::{Catalog, Column, Table, TableId};

    use std::sync::Arc;

    use super::*;
    use crate::testing::{Setup, TestCluster};
    use crate::{Prepare, Verb};

    #[tokio::test(start_paused = true)]
    async fn a_repeated_prepare_does_not_wait_for_one_that_waits_for_it() {
        let setup = Setup { nodes: 1, shards: 2, replicas: 1, ..Setup::default() };
        let cluster = TestCluster::start(setup).await;
        let columns = vec![Column::required("id", tributary_value::Type::Int8)];
        let table = Arc::new(Table { columns, key: vec![0], ..Table::empty(TableId(1), "t") });
        let tables = [(table.id, table.clone())].into();
        cluster.define(Catalog { last_id: 1, tables, ..Catalog::default() }).await;
        let node = cluster.node(0).await;
        let begin = || node.cluster.begin(vec![ShardId(1), ShardId(2)], Duration::from_secs(4));
        let (older, younger) = (begin(), begin());
        let canvass = |transaction: &Transaction, began| {
            let verb = Verb::Delete { key: Default::default(), filter: None };
            let ops = vec![Op::new(&table, verb)];
            let canvass = Canvass {
                shard: ShardId(1),
                catalog: node.cluster.catalog_version(),
                age: Age { began: ClusterTime(began), tiebreak: 0 },
                locks: Locks::All,
                patient: true,
                is_sure: false,
                is_repeat: false,
                prepare: Prepare { transaction: transaction.clone(), last_try: false, ops },
                cutoff: ClusterTime(u64::MAX),
                expires: ClusterTime(u64::MAX),
                clock: Clock::Sequencer(node.cluster.steady_now().0),
                pass: None,
            };
            let host = node.host.clone();
            async move {
                let reply = host.call(host.address(), canvass, Duration::from_secs(1)).await;
                matches!(reply, Ok(Ok(Ballot { result: Ok(_), .. })))
            }
        };
        assert!(canvass(younger.transaction(), 2).await);
        let waiting = tokio::spawn(canvass(older.transaction(), 1));
        sleep(Duration::from_millis(100)).await;
        assert!(!waiting.is_finished());
        assert!(canvass(younger.transaction(), 2).await);
    }
}
