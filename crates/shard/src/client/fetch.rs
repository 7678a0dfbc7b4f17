//! Finding a replica that can answer.
//!
//! A local replica that has caught up is called directly. Whatever it cannot answer goes out in
//! one message for each node, and to a further replica whenever those asked are slow or cannot help.
//! Fills' messages go by way of the node's [line](super::lines).
//!
//! Invariant: a node is never asked a question that it is still working on, so hedging at most
//! multiplies the load by the number of replicas. Its budget keeps it far below that.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use smallvec::SmallVec;
use tokio::time::{Instant, sleep_until};
use tributary_epoch::{Cluster, NodeId, NodeState, ShardId};
use tributary_host::{CallError, Counter, Host};

use super::changes::USUAL_ROOM;
use super::cover::{Cover, Covers};
use super::lines::{Answers, Lines};
use super::route::time_for;
use super::{Health, ReadClass, ReadError};
use crate::ReadFailure;
use crate::messages::{Answer, CALL_PATIENCE, Question, Read, Unanswered};
use crate::service::Service;

/// The first pause after every replica has been asked in vain. It doubles.
const PAUSE: Duration = Duration::from_millis(4);
/// A search still makes several passes before it gives up.
const MAX_PAUSE: Duration = Duration::from_millis(128);

#[derive(Clone, Copy)]
struct Patience {
    hedge: Duration,
    call: Duration,
    total: Duration,
}

impl Patience {
    fn brief(hedge: Duration) -> Self {
        Self { hedge, call: CALL_PATIENCE, total: Duration::from_millis(1500) }
    }
}

/// A scan or a large pull takes time of its own, so it is hedged later and waited for longer.
const BULKY: Patience = Patience {
    hedge: Duration::from_millis(200),
    call: Duration::from_secs(4),
    total: Duration::from_secs(4),
};

/// A node that is cut off never hears which replicas are down. Those that it can still reach answer sooner, and
/// a pool that waited longer for the others would have no connection left for its hits.
const ADRIFT: Patience = Patience {
    hedge: Duration::from_millis(10),
    call: Duration::from_millis(50),
    total: Duration::from_millis(50),
};

/// A question that is still open.
struct Inquiry {
    slot: usize,
    shard: ShardId,
    question: Arc<Question>,
    /// In this pass over the replicas.
    asked: SmallVec<[NodeId; 4]>,
    working: SmallVec<[NodeId; 4]>,
    /// When to ask one more.
    due: Instant,
    pause: Duration,
    /// Why this pass has failed so far, if it is not worth another.
    verdict: Option<ReadError>,
    answered: bool,
}

type Reply = (NodeId, Vec<usize>, Answers);

/// Gets answers from replicas, wherever they are. It knows nothing of what the answers mean.
pub(crate) struct Fetcher {
    pub host: Host,
    pub cluster: Cluster,
    /// This node's own replicas.
    pub service: Arc<Service>,
    pub health: Arc<Health>,
    covers: Covers,
    lines: Arc<Lines>,
    hedges: Counter,
}

impl Fetcher {
    pub fn new(host: Host, cluster: Cluster, service: Arc<Service>, health: Arc<Health>) -> Self {
        let help = "Reads repeated at a second replica because the first was slow.";
        let hedges = host.metrics().counter("tributary_hedges_total", help);
        let lines = Lines::new(host.clone());
        Self { host, cluster, service, health, covers: Covers::default(), lines, hedges }
    }

    pub(super) fn cover(&self) -> Arc<Cover> {
        self.covers.current(&self.cluster)
    }

    /// One answer for each question. Ready at once if local replicas can give them all.
    pub(crate) async fn fetch(
        &self,
        questions: impl IntoIterator<Item = (ShardId, Question)>,
        class: ReadClass,
    ) -> Result<Vec<Answer>, ReadError> {
        let (mut answers, open) = self.ask_locally(questions, class)?;
        if !open.is_empty() {
            Box::pin(Search { fetcher: self, class, open }.run(&mut answers)).await?;
        }
        Ok(answers.into_iter().map(|answer| answer.expect("every slot was filled")).collect())
    }

    fn ask_locally(
        &self,
        questions: impl IntoIterator<Item = (ShardId, Question)>,
        class: ReadClass,
    ) -> Result<(Vec<Option<Answer>>, Vec<Inquiry>), ReadError> {
        let questions = questions.into_iter();
        let mut answers = Vec::with_capacity(questions.size_hint().0);
        let mut open = Vec::new();
        for (slot, (shard, question)) in questions.enumerate() {
            match self.service.answer(shard, &question, class) {
                Ok(answer) => answers.push(Some(answer)),
                Err(unanswered) => {
                    verdict(unanswered)?;
                    answers.push(None);
                    open.push(Inquiry::new(slot, shard, question));
                }
            }
        }
        Ok((answers, open))
    }

    /// The most promising replica that has not been asked. This node comes first, where a replica
    /// that is only just behind is waited for. Then comes the cover's choice, and among the others an
    /// order of this node's own spreads the load.
    fn best_replica(&self, cover: &Cover, inquiry: &Inquiry) -> Option<NodeId> {
        let (me, membership) = (self.cluster.node_id(), &cover.membership);
        let replicas = &membership.shard(inquiry.shard)?.replication.replicas;
        let candidates = replicas.iter().copied().filter(|node| !inquiry.asked.contains(node));
        let patience = self.health.patience();
        candidates.min_by_key(|&node| {
            let member = membership.node(node);
            let state = member.map(|member| member.state);
            let order = (node.0 ^ me.0).wrapping_mul(0x9e37_79b9);
            let suspect = membership.is_slow(node)
                || !self.cluster.is_present(node)
                || member.is_some_and(|member| self.health.is_suspect(&member.address));
            let health = (!membership.is_live(node), suspect, state != Some(NodeState::Up));
            let is_jammed = member.is_some_and(|it| self.lines.is_jammed(&it.address, patience));
            (health, is_jammed, node != me, !cover.prefers(inquiry.shard, node), order)
        })
    }
}

/// An error if no replica would do better. Otherwise, the error to give if none does, which is
/// `None` if waiting may help.
fn verdict(unanswered: Unanswered) -> Result<Option<ReadError>, ReadError> {
    match unanswered {
        Unanswered::Failed(ReadFailure::Owed) => Err(ReadError::Owed),
        Unanswered::Failed(ReadFailure::Untold) => Err(ReadError::Untold),
        Unanswered::Failed(ReadFailure::Gone) => Err(ReadError::Gone),
        Unanswered::Failed(ReadFailure::Error(error)) => Err(ReadError::Sql(error)),
        Unanswered::Failed(ReadFailure::TooOld) => Ok(Some(ReadError::TooOld)),
        Unanswered::Overloaded => Ok(Some(ReadError::Overloaded)),
        Unanswered::Failed(ReadFailure::Behind) | Unanswered::Absent => Ok(None),
    }
}

impl Inquiry {
    fn new(slot: usize, shard: ShardId, question: Question) -> Self {
        Self {
            slot,
            shard,
            question: Arc::new(question),
            asked: SmallVec::new(),
            working: SmallVec::new(),
            due: Instant::now(),
            pause: PAUSE,
            verdict: None,
            answered: false,
        }
    }
}

struct Search<'a> {
    fetcher: &'a Fetcher,
    class: ReadClass,
    open: Vec<Inquiry>,
}

impl Search<'_> {
    async fn run(mut self, answers: &mut [Option<Answer>]) -> Result<(), ReadError> {
        let bulky = self.open.iter().any(|inquiry| inquiry.question.is_bulky());
        let patience = if bulky {
            self.bulky_patience()
        } else if self.fetcher.cluster.is_adrift() && self.fetcher.cluster.is_cut_off() {
            ADRIFT
        } else {
            Patience::brief(self.fetcher.health.patience())
        };
        let deadline = Instant::now() + patience.total;
        let mut calls = FuturesUnordered::new();
        loop {
            for (node, inquiries) in self.assign(patience)? {
                let (sent, call) = (Instant::now(), self.call(node, inquiries, patience));
                calls.push(call.map(move |reply| (sent, reply)));
            }
            let due = self.unanswered().map(|inquiry| inquiry.due).min().unwrap_or(deadline);
            tokio::select! {
                biased;
                Some((sent, reply)) = calls.next() => {
                    if !bulky && reply.2.is_ok() {
                        self.fetcher.health.answered(sent.elapsed());
                    }
                    self.hear(reply, answers)?;
                }
                () = sleep_until(due.min(deadline)) => {}
            }
            if self.unanswered().next().is_none() {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(ReadError::Unavailable);
            }
        }
    }

    /// An unusually large portion is neither hedged nor given up while it can still be on its way.
    fn bulky_patience(&self) -> Patience {
        let excess = |inquiry: &Inquiry| match *inquiry.question {
            Question::Portion { room, .. } if room > USUAL_ROOM => room,
            _ => 0,
        };
        let more = time_for(0, self.open.iter().map(excess).sum());
        Patience { hedge: BULKY.hedge + more, call: BULKY.call + more, total: BULKY.total + more }
    }

    fn unanswered(&self) -> impl Iterator<Item = &Inquiry> {
        self.open.iter().filter(|inquiry| !inquiry.answered)
    }

    /// Picks a node for each inquiry that is due.
    fn assign(&mut self, patience: Patience) -> Result<Vec<(NodeId, Vec<usize>)>, ReadError> {
        let (fetcher, now) = (self.fetcher, Instant::now());
        let cover = fetcher.cover();
        let membership = &cover.membership;
        let mut messages: Vec<(NodeId, Vec<usize>)> = Vec::new();
        for (index, inquiry) in self.open.iter_mut().enumerate() {
            if inquiry.answered || now < inquiry.due {
                continue;
            }
            // What is left of a shard without a majority is asked once, since it cannot catch up.
            let is_lost = fetcher.cluster.is_stopped(inquiry.shard);
            let node = fetcher.best_replica(&cover, inquiry);
            // Once the others have said why they cannot answer, one that is down is not worth a wait.
            let may_be_down = !is_lost && inquiry.verdict.is_none();
            let Some(node) = node.filter(|node| may_be_down || membership.is_live(*node)) else {
                if let Some(error) = inquiry.verdict.take() {
                    return Err(error);
                }
                if is_lost && !inquiry.working.iter().any(|node| membership.is_live(*node)) {
                    return Err(ReadError::Unavailable);
                }
                inquiry.asked.clone_from(&inquiry.working);
                inquiry.due = now + inquiry.pause;
                inquiry.pause = MAX_PAUSE.min(2 * inquiry.pause);
                continue;
            };
            // Nothing is lost by giving up on a node that is down, and a message is paid for once.
            let is_hedge = inquiry.working.iter().any(|node| membership.is_live(*node));
            if is_hedge
                && messages.iter().all(|(to, _)| *to != node)
                && !fetcher.health.take_hedge()
            {
                inquiry.due = now + patience.hedge;
                continue;
            }
            fetcher.hedges.add(u64::from(!inquiry.working.is_empty()));
            inquiry.asked.push(node);
            inquiry.working.push(node);
            inquiry.due = now + patience.hedge * inquiry.working.len().pow(2) as u32;
            // A pull is slow here because it is large, and every other replica has the same to make for its own node.
            let is_upkeep = self.class == ReadClass::Maintenance && inquiry.question.is_pull();
            if is_upkeep && node == fetcher.cluster.node_id() {
                inquiry.due = inquiry.due.max(now + patience.total / 2);
            }
            match messages.iter_mut().find(|(to, _)| *to == node) {
                Some((_, inquiries)) => inquiries.push(index),
                None => messages.push((node, vec![index])),
            }
        }
        Ok(messages)
    }

    fn call(
        &self,
        node: NodeId,
        inquiries: Vec<usize>,
        patience: Patience,
    ) -> impl Future<Output = Reply> + use<> {
        let question = |&index: &usize| (self.open[index].shard, self.open[index].question.clone());
        let read = Read { class: self.class, questions: inquiries.iter().map(question).collect() };
        let (fetcher, service) = (self.fetcher, self.fetcher.service.clone());
        if node == fetcher.cluster.node_id() {
            return async move { (node, inquiries, Ok(service.answer_soon(read).await)) }
                .left_future();
        }
        let membership = fetcher.cluster.membership();
        let call = membership.address(node).map(|to| match read.class {
            ReadClass::Fill if patience.call == CALL_PATIENCE => {
                fetcher.lines.ask(to, read.questions).left_future()
            }
            _ => fetcher.host.call(to, read, patience.call).right_future(),
        });
        let reply = async move {
            match call {
                Some(call) => (node, inquiries, call.await),
                None => (node, inquiries, Err(CallError::NotDelivered)),
            }
        };
        reply.right_future()
    }

    fn hear(&mut self, reply: Reply, answers: &mut [Option<Answer>]) -> Result<(), ReadError> {
        let (node, inquiries, results) = reply;
        let (health, membership) = (&self.fetcher.health, self.fetcher.cluster.membership());
        if let (Err(_), Some(address)) = (&results, membership.address(node)) {
            health.failed(address);
        }
        let mut results = results.into_iter().flatten();
        for index in inquiries {
            let (inquiry, result) = (&mut self.open[index], results.next());
            let overtaken = inquiry.working.iter().position(|working| *working == node);
            let overtaken = overtaken.expect("a reply is from a node that was asked");
            inquiry.working.remove(overtaken);
            match result {
                _ if inquiry.answered => {}
                Some(Ok(answer)) => {
                    let slow = inquiry.working[..overtaken].iter();
                    slow.filter_map(|it| membership.address(*it))
                        .for_each(|it| health.was_late(it));
                    inquiry.answered = true;
                    answers[inquiry.slot] = Some(answer);
                }
                Some(Err(unanswered)) => {
                    inquiry.verdict = verdict(unanswered)?.or(inquiry.verdict.take());
                    inquiry.due = Instant::now();
                }
                None => inquiry.due = Instant::now(),
            }
        }
        Ok(())
    }
}
