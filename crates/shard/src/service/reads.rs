//! Answering questions from this node's replicas.
//!
//! A question is first tried on the calling thread, from memory. If it needs the disk or is much work, it is asked
//! again on a thread that can wait, and so are many others at once. A page of a scan gets a task of its
//! own: it may wait for locks in RocksDB, and a statement's timeout cannot end a task that is running.
//!
//! Invariants: a recovering replica answers nothing, maintenance is never shed, and the threads that
//! answer hits never wait for the disk.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};
use tributary_epoch::ShardId;
use tributary_host::{Counter, Metrics, Responder};
use tributary_store::{while_wanted, without_waiting};
use tributary_value::SqlState;

use super::{LocalReplica, Service, Work, Worth};
use crate::messages::{Answer, Question, Read, Unanswered};
use crate::{Pulled, ReadClass, ReadFailure, Reader, Status};

/// How long a call waits for a replica that is just behind.
const CATCH_UP: Duration = Duration::from_millis(25);
/// So many keys take less time to look up than to hand to another thread.
const FEW_KEYS: usize = 4;
/// About a millisecond of a scan, for which the thread does nothing else.
const PAGE_ROWS: usize = 1024;
/// How many threads may be waiting for the disk, for maintenance and for all else. Each holds some
/// megabytes, and few are needed: a read that is refused still starts, so the disk is also working
/// for the questions that have no thread yet.
const DISK_READERS: usize = 8;
/// After waiting this long for one of them, a question is refused, since its caller is giving up.
const DISK_PATIENCE: Duration = Duration::from_millis(500);

/// Maintenance has threads of its own, since it must not queue behind a flood of misses.
pub(super) struct DiskReaders {
    maintenance: Arc<Semaphore>,
    /// Its pulls are mostly computing, so more of them at once would only take the cores from hits.
    pulls: Arc<Semaphore>,
    others: Arc<Semaphore>,
}

impl DiskReaders {
    pub fn new(cores: usize) -> Self {
        let threads = |count| Arc::new(Semaphore::new(count));
        Self {
            maintenance: threads(DISK_READERS),
            pulls: threads(cores),
            others: threads(DISK_READERS),
        }
    }

    async fn turn(
        &self,
        question: &Question,
        class: ReadClass,
    ) -> Result<OwnedSemaphorePermit, Unanswered> {
        let turn = match class {
            ReadClass::Maintenance if question.is_pull() => {
                Ok(self.pulls.clone().acquire_owned().await)
            }
            ReadClass::Maintenance => Ok(self.maintenance.clone().acquire_owned().await),
            _ => timeout(DISK_PATIENCE, self.others.clone().acquire_owned()).await,
        };
        turn.ok().and_then(Result::ok).ok_or(Unanswered::Overloaded)
    }
}

pub(super) struct ReadCounters {
    fills: Counter,
    maintenance: Counter,
    uncached: Counter,
    pulls: Counter,
    from_disk: Counter,
}

impl ReadCounters {
    pub fn new(metrics: &Metrics) -> Self {
        let lookups = |name, help| metrics.counter(&format!("tributary_{name}_total"), help);
        Self {
            fills: lookups("upqueries", "Key lookups that this node's shards answered for fills."),
            maintenance: lookups("maintenance_lookups", "Key lookups that kept views current."),
            uncached: lookups("uncached_lookups", "Key lookups and pages for uncached statements."),
            pulls: lookups("pulls", "Pulls from change logs that this node's shards answered."),
            from_disk: lookups(
                "disk_reads",
                "Batches of lookups that had to wait for the disk, or were too long for a worker.",
            ),
        }
    }

    fn lookups(&self, class: ReadClass) -> &Counter {
        match class {
            ReadClass::Fill => &self.fills,
            ReadClass::Maintenance => &self.maintenance,
            ReadClass::Uncached => &self.uncached,
        }
    }

    fn count(&self, question: &Question, class: ReadClass) {
        let lookups = self.lookups(class);
        match question {
            Question::Lookup { ranges, .. } | Question::Index { ranges, .. } => {
                lookups.add(ranges.len() as u64);
            }
            Question::Scan { .. } | Question::Touched { .. } => lookups.increment(),
            Question::Changes { .. }
            | Question::Places { .. }
            | Question::Portion { .. }
            | Question::Keys { .. } => self.pulls.increment(),
            Question::Extract { .. } | Question::Fence { .. } => {}
        }
    }
}

impl Service {
    pub fn replica_count(&self) -> usize {
        self.replicas.load().len()
    }

    pub fn has_replica(&self, shard: ShardId) -> bool {
        self.replicas.load().contains_key(&shard)
    }

    /// For keys that something here other than a replica looked up.
    pub fn count_lookups(&self, class: ReadClass, keys: usize) {
        self.counters.lookups(class).add(keys as u64);
    }

    /// Answers on the calling thread, if a replica here can without waiting.
    pub fn answer(
        &self,
        shard: ShardId,
        question: &Question,
        class: ReadClass,
    ) -> Result<Answer, Unanswered> {
        let replicas = self.replicas.load();
        let replica = replicas.get(&shard).ok_or(Unanswered::Absent)?;
        let answer = match question {
            Question::Scan { .. } => None,
            _ => while_wanted(is_wanted, || ask(&replica.reader, question)),
        };
        self.account(replica, question, class, answer.unwrap_or(Err(ReadFailure::Behind)))
    }

    /// Has the replica here, if there is one, look up this many keys without waiting. If it could
    /// not, ask it as any other node would.
    pub fn look_up<T>(
        &self,
        shard: ShardId,
        class: ReadClass,
        keys: usize,
        read: impl FnOnce(&Reader) -> Option<T>,
    ) -> Option<T> {
        let replicas = self.replicas.load();
        let replica = replicas.get(&shard)?;
        let found = while_wanted(is_wanted, || read(&replica.reader))??;
        self.counters.lookups(class).add(keys as u64);
        Some(found)
    }

    /// Counts an answer, or says what a failure means to the caller.
    fn account(
        &self,
        replica: &LocalReplica,
        question: &Question,
        class: ReadClass,
        answer: Result<Answer, ReadFailure>,
    ) -> Result<Answer, Unanswered> {
        let answer = answer.map_err(|failure| match failure {
            ReadFailure::Behind if replica.status.borrow().recovering => Unanswered::Absent,
            // These are this disk's troubles, so the caller should try another.
            ReadFailure::Error(error) if error.state == SqlState::REFUSED => Unanswered::Absent,
            ReadFailure::Error(error) if error.state == SqlState::DATA_CORRUPTED => {
                self.host.fail(error.message);
                Unanswered::Absent
            }
            failure => Unanswered::Failed(failure),
        })?;
        self.counters.count(question, class);
        Ok(answer)
    }

    pub(super) fn on_read(self: &Arc<Self>, read: Read, responder: Responder<Read>) {
        let count = read.questions.len();
        let shed = move || (0..count).map(|_| Err(Unanswered::Overloaded)).collect();
        let (work, place) = match read.class {
            ReadClass::Maintenance => (None, None),
            ReadClass::Fill => (Some(Work::Peer), None),
            ReadClass::Uncached => match self.admission.place_for_call() {
                None => return responder.reply(shed()),
                place => (Some(Work::Read(Worth::OneRead)), place),
            },
        };
        let keys: usize = read.questions.iter().map(|(_, question)| question.keys()).sum();
        let is_brief = read.class == ReadClass::Fill && keys <= FEW_KEYS && !read.is_bulky();
        let service = self.clone();
        let mut task = Box::pin(async move {
            let answering = service.answer_all(&read);
            responder.reply(match work {
                Some(work) => {
                    service.admission.run(work, answering).await.unwrap_or_else(|_| shed())
                }
                None => answering.await,
            });
            drop(place);
        });
        // A task of its own spreads one connection's reads over the threads.
        if !is_brief || (&mut task).now_or_never().is_none() {
            self.host.spawn(task);
        }
    }

    /// For this node's own questions, which it could not answer at once. They belong to work that has
    /// been admitted already, so they wait for one round of the worker and not for a turn. By then
    /// the disk has often delivered.
    pub(crate) async fn answer_soon(
        self: Arc<Self>,
        read: Read,
    ) -> Vec<Result<Answer, Unanswered>> {
        let (host, class) = (self.host.clone(), read.class);
        let answering = async move { self.answer_all(&read).await };
        if class == ReadClass::Uncached {
            return host.run(answering).await.unwrap_or_default();
        }
        tokio::task::yield_now().await;
        answering.await
    }

    async fn answer_all(&self, read: &Read) -> Vec<Result<Answer, Unanswered>> {
        let now = Instant::now();
        let answers = read.questions.iter().map(|(shard, question)| {
            // Without a majority, a replica has no leader to catch up with.
            let may_catch_up = !self.cluster.is_stopped(*shard);
            let until = if may_catch_up { now + CATCH_UP } else { now };
            self.answer_by(until, *shard, question, read.class)
        });
        join_all(answers).await
    }

    async fn answer_by(
        &self,
        until: Instant,
        shard: ShardId,
        question: &Arc<Question>,
        class: ReadClass,
    ) -> Result<Answer, Unanswered> {
        let replica = self.replicas.load().get(&shard).cloned().ok_or(Unanswered::Absent)?;
        loop {
            let progress = replica.reader.progress();
            let answer = match without_waiting(|| ask(&replica.reader, question)) {
                Some(answer) => answer,
                None => Box::pin(self.ask_disk(&replica.reader, question, class)).await?,
            };
            let answer = self.account(&replica, question, class, answer);
            let behind = matches!(answer, Err(Unanswered::Failed(ReadFailure::Behind)));
            if !behind || Instant::now() >= until || timeout_at(until, progress).await.is_err() {
                return answer;
            }
        }
    }

    async fn ask_disk(
        &self,
        reader: &Reader,
        question: &Arc<Question>,
        class: ReadClass,
    ) -> Result<Result<Answer, ReadFailure>, Unanswered> {
        let turn = self.disk_readers.turn(question, class).await?;
        self.counters.from_disk.increment();
        let (reader, question) = (reader.clone(), question.clone());
        // The turn lasts as long as the thread is taken, even if the caller gives up.
        Ok(self.host.blocking(move || (ask(&reader, &question), turn).0).await)
    }
}

/// For a read on its statement's own task, where no timer can end it.
fn is_wanted() -> bool {
    tributary_value::meter::ask_watch().is_ok()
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
        Question::Touched { table, since, moment } => {
            reader.touched(*table, *since, moment).map(Answer::Scan)
        }
        Question::Extract { source, moment, floor, hashes } => {
            match reader.extract(*source, moment.as_ref(), hashes)? {
                (label, _) if label < *floor => Err(ReadFailure::Behind),
                (label, extract) => Ok(Answer::Extract(label, extract)),
            }
        }
        Question::Changes { span, selection, may_abridge: true } => {
            reader.abridged_changes(span, selection).map(Answer::Changes)
        }
        Question::Changes { span, selection, may_abridge: false } => {
            let changes = reader.changes(span, selection)?.into();
            Ok(Answer::Changes(Pulled { changes, left_out: Vec::new() }))
        }
        Question::Places { span, source, ranges } => {
            reader.changes_in(span, *source, ranges).map(Answer::Places)
        }
        Question::Portion { span, selection, bytes, room } => {
            match reader.first_portion(span, *bytes)? {
                (bytes, ..) if bytes > *room => Ok(Answer::Oversized(bytes)),
                (_, first, rest) => Ok(Answer::Portion(reader.changes(&first, selection)?, rest)),
            }
        }
        Question::Keys { span, source, among } => {
            reader.changed_keys(span, *source, among).map(Answer::Keys)
        }
        Question::Fence { catalog, through } => {
            let Status { applied, visible, catalog: known, pending, .. } = &*reader.status();
            let resolved = applied >= through && pending.range(..=through).next().is_none();
            let fence = Answer::Fence { applied: *applied, visible: *visible };
            (known.version >= *catalog && resolved).then_some(fence).ok_or(ReadFailure::Behind)
        }
    }
}
