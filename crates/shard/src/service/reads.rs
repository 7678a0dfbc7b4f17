//! Answering questions from this node's replicas.
//!
//! Invariants: a recovering replica answers nothing, and maintenance is never shed.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use tributary_epoch::ShardId;
use tributary_host::{Counter, Metrics, Responder};
use tributary_value::SqlState;

use super::{Replica, Service, Work, Worth};
use crate::messages::{Answer, Question, Read, Unanswered};
use crate::{Lane, ReadFailure, Reader, Status};

/// How long a call waits for a replica that is just behind.
const CATCH_UP: Duration = Duration::from_millis(25);
const PAGE_ROWS: usize = 1024;

pub(super) struct ReadCounters {
    fills: Counter,
    maintenance: Counter,
    uncached: Counter,
    pulls: Counter,
}

impl ReadCounters {
    pub fn new(metrics: &Metrics) -> Self {
        let lookups = |name, help| metrics.counter(&format!("tributary_{name}_total"), help);
        Self {
            fills: lookups("upqueries", "Key lookups that this node's shards answered for fills."),
            maintenance: lookups("maintenance_lookups", "Key lookups that kept views current."),
            uncached: lookups("uncached_lookups", "Key lookups and pages for uncached statements."),
            pulls: lookups("pulls", "Pulls from change logs that this node's shards answered."),
        }
    }

    fn lookups(&self, lane: Lane) -> &Counter {
        match lane {
            Lane::Fill => &self.fills,
            Lane::Maintenance => &self.maintenance,
            Lane::Uncached => &self.uncached,
        }
    }

    fn count(&self, question: &Question, lane: Lane) {
        let lookups = self.lookups(lane);
        match question {
            Question::Lookup { ranges, .. } | Question::Index { ranges, .. } => {
                lookups.add(ranges.len() as u64);
            }
            Question::Scan { .. } => lookups.increment(),
            Question::Changes { .. } => self.pulls.increment(),
            Question::Fence { .. } => {}
        }
    }
}

impl Service {
    pub fn replica_count(&self) -> usize {
        self.replicas.load().len()
    }

    /// Answers on the calling thread, if a replica here can without waiting.
    pub fn answer(
        &self,
        shard: ShardId,
        question: &Question,
        lane: Lane,
    ) -> Result<Answer, Unanswered> {
        let replicas = self.replicas.load();
        self.answer_from(replicas.get(&shard).ok_or(Unanswered::Absent)?, question, lane)
    }

    /// Has the replica here, if there is one, look up this many keys. To learn why it could not,
    /// [ask](Self::answer) it.
    pub fn look_up<T>(
        &self,
        shard: ShardId,
        lane: Lane,
        keys: usize,
        read: impl FnOnce(&Reader) -> Option<T>,
    ) -> Option<T> {
        let replicas = self.replicas.load();
        let replica = replicas.get(&shard)?;
        let found = read(&replica.reader)?;
        self.counters.lookups(lane).add(keys as u64);
        replica.lookups.fetch_add(keys as u64, Relaxed);
        Some(found)
    }

    fn answer_from(
        &self,
        replica: &Replica,
        question: &Question,
        lane: Lane,
    ) -> Result<Answer, Unanswered> {
        let answer = ask(&replica.reader, question).map_err(|failure| match failure {
            ReadFailure::Behind if replica.status.borrow().recovering => Unanswered::Absent,
            // These are this disk's troubles, so the caller should try another.
            ReadFailure::Error(error) if error.state == SqlState::REFUSED => Unanswered::Absent,
            ReadFailure::Error(error) if error.state == SqlState::DATA_CORRUPTED => {
                self.host.fail(error.message);
                Unanswered::Absent
            }
            failure => Unanswered::Failed(failure),
        })?;
        self.counters.count(question, lane);
        if let Question::Lookup { ranges, .. } | Question::Index { ranges, .. } = question {
            replica.lookups.fetch_add(ranges.len() as u64, Relaxed);
        }
        Ok(answer)
    }

    pub(super) fn on_read(self: &Arc<Self>, read: Read, responder: Responder<Read>) {
        let (count, may_shed) = (read.questions.len(), read.lane != Lane::Maintenance);
        let shed = move || (0..count).map(|_| Err(Unanswered::Overloaded)).collect();
        let permit = may_shed.then(|| self.admission.place_for_call());
        if let Some(None) = permit {
            return responder.reply(shed());
        }
        // A task of its own, so that one connection's reads are spread over the threads.
        let service = self.clone();
        // A fill was let in by the node that makes it. To refuse one of its calls would waste all
        // the others, and if each node refused a few, no wide fill would ever end.
        let worth = if read.lane == Lane::Fill { Worth::ManyReads } else { Worth::OneRead };
        self.host.spawn(async move {
            let answering = service.answer_all(&read);
            responder.reply(match may_shed {
                true => service
                    .admission
                    .run(Work::Read(worth), answering)
                    .await
                    .unwrap_or_else(|_| shed()),
                false => answering.await,
            });
            drop(permit);
        });
    }

    async fn answer_all(&self, read: &Read) -> Vec<Result<Answer, Unanswered>> {
        let now = Instant::now();
        let mut answers = Vec::with_capacity(read.questions.len());
        for (shard, question) in &read.questions {
            // Without a majority, a replica has no leader to catch up with.
            let may_catch_up = self.cluster.membership().is_available(*shard);
            let until = if may_catch_up { now + CATCH_UP } else { now };
            answers.push(self.answer_by(until, *shard, question, read.lane).await);
        }
        answers
    }

    async fn answer_by(
        &self,
        until: Instant,
        shard: ShardId,
        question: &Question,
        lane: Lane,
    ) -> Result<Answer, Unanswered> {
        let replica = self.replicas.load().get(&shard).cloned().ok_or(Unanswered::Absent)?;
        loop {
            let progress = replica.reader.progress();
            let answer = self.answer_from(&replica, question, lane);
            let behind = matches!(answer, Err(Unanswered::Failed(ReadFailure::Behind)));
            if !behind || Instant::now() >= until || timeout_at(until, progress).await.is_err() {
                return answer;
            }
        }
    }
}

fn ask(reader: &Reader, question: &Question) -> Result<Answer, ReadFailure> {
    match question {
        Question::Lookup { target, moment, ranges } => {
            reader.lookup(target, moment, ranges).map(Answer::Lookup)
        }
        Question::Index { source, floor, ranges } => match reader.lookup_index(*source, ranges)? {
            labelled if labelled.label < *floor => Err(ReadFailure::Behind),
            labelled => Ok(Answer::Index(labelled)),
        },
        Question::Scan { definition, moment, from } => {
            reader.scan(definition, moment, from.as_ref(), PAGE_ROWS).map(Answer::Scan)
        }
        Question::Changes { span, selection } => {
            reader.changes(span, selection).map(Answer::Changes)
        }
        Question::Fence { catalog, through } => {
            let Status { applied, visible, catalog: known, pending, .. } = &*reader.status();
            let resolved = applied >= through && pending.range(..=through).next().is_none();
            let fence = Answer::Fence { applied: *applied, visible: *visible };
            (known.version >= *catalog && resolved).then_some(fence).ok_or(ReadFailure::Behind)
        }
    }
}
