//! The *line* to each peer, in which this node's fills wait to ask it.
//!
//! Only a few calls to one peer are in flight. Questions that come meanwhile wait here, and leave together as soon
//! as one is answered. So a peer that is slow, or much in demand, gets larger calls and not more of them, and a
//! key costs both ends less the busier they are. The queue is at the asker, who can still turn to another replica,
//! and the peer never has to refuse a call.
//!
//! Invariant: a line has questions waiting only while all its calls are in flight. A call keeps its place until it
//! is answered or times out, even if nobody wants the answer any more.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tributary_epoch::ShardId;
use tributary_host::{Address, Call, CallError, Host};

use super::ReadClass;
use crate::messages::{Answer, CALL_PATIENCE, Question, Read, Unanswered};

/// With fewer, a question would often wait for most of a round trip while the peer is idle.
const CALLS: usize = 4;
/// A call takes no more questions once it has this many keys, which are about a millisecond of work.
const KEYS: usize = 64;

pub(super) type Answers = Result<Vec<Result<Answer, Unanswered>>, CallError>;
type Questions = Vec<(ShardId, Arc<Question>)>;

pub(super) struct Lines {
    host: Host,
    /// Only those that have a call in flight.
    lines: Mutex<FxHashMap<Address, Line>>,
}

#[derive(Default)]
struct Line {
    /// When each call in flight was sent, the oldest first.
    sent: SmallVec<[Instant; CALLS]>,
    waiting: VecDeque<(Questions, oneshot::Sender<Answers>)>,
}

/// What one call asks, and whom so many of its answers are for.
#[derive(Default)]
struct Batch {
    questions: Questions,
    askers: SmallVec<[(usize, oneshot::Sender<Answers>); 1]>,
}

impl Line {
    /// Takes what has waited longest, if there is any and a call may be made.
    fn next_batch(&mut self, now: Instant) -> Option<Batch> {
        let (mut batch, mut keys) = (Batch::default(), 0);
        while self.sent.len() < CALLS
            && keys < KEYS
            && let Some((questions, asker)) = self.waiting.pop_front()
        {
            if !asker.is_closed() {
                keys += questions.iter().map(|(_, question)| question.keys()).sum::<usize>();
                batch.askers.push((questions.len(), asker));
                batch.questions.extend(questions);
            }
        }
        (!batch.askers.is_empty()).then(|| (self.sent.push(now), batch).1)
    }
}

impl Lines {
    pub fn new(host: Host) -> Arc<Self> {
        Arc::new(Self { host, lines: Mutex::default() })
    }

    /// Questions whose future is dropped before they have left are never asked.
    pub fn ask(
        self: &Arc<Self>,
        peer: &Address,
        questions: Questions,
    ) -> impl Future<Output = Answers> + use<> {
        let (asker, answers) = oneshot::channel();
        self.amend(peer, |line| line.waiting.push_back((questions, asker)));
        async move { answers.await.unwrap_or(Err(CallError::Lost)) }
    }

    /// Whether another replica would likely answer sooner: a call to this one has outlasted `patience`, or
    /// more is waiting than its next call can take.
    pub fn is_jammed(&self, peer: &Address, patience: Duration) -> bool {
        self.lines.lock().get(peer).is_some_and(|line| {
            line.waiting.len() >= KEYS
                || line.sent.first().is_some_and(|it| it.elapsed() > patience)
        })
    }

    /// Changes a line by one question or one place, and makes the call that this allows.
    fn amend(self: &Arc<Self>, peer: &Address, change: impl FnOnce(&mut Line)) {
        let mut lines = self.lines.lock();
        let (line, now) = (lines.entry(peer.clone()).or_default(), Instant::now());
        change(line);
        let batch = line.next_batch(now);
        if line.sent.is_empty() {
            lines.remove(peer);
        }
        drop(lines);
        if let Some(Batch { questions, askers }) = batch {
            let read = Read { class: ReadClass::Fill, questions };
            let call = self.host.call(peer, read, CALL_PATIENCE);
            self.host.spawn(self.clone().carry((peer.clone(), now), call, askers));
        }
    }

    async fn carry(
        self: Arc<Self>,
        (peer, sent): (Address, Instant),
        call: Call<Read>,
        askers: impl IntoIterator<Item = (usize, oneshot::Sender<Answers>)>,
    ) {
        let mut answers = call.await.map(Vec::into_iter);
        self.amend(&peer, |line| {
            let own = line.sent.iter().position(|it| *it == sent);
            line.sent.remove(own.expect("a call keeps its place"));
        });
        for (count, asker) in askers {
            _ = asker.send(match &mut answers {
                Ok(answers) => Ok(answers.take(count).collect()),
                Err(error) => Err(*error),
            });
        }
    }
}
