//! Finds out whether a wait is part of a cycle, across any shards and nodes.
//!
//! A waiter asks its shard for whom it waits, then asks their nodes the same of them, and so on. It
//! follows only waits that began before its own, so of each cycle just one member finds it: the one
//! that closed it. If somebody in the cycle only waits for its turn, that one is let past the queue.
//! If somebody is in the way only with a table that it has on some shards and awaits on others, it
//! starts again. Otherwise the finder gives up.
//!
//! Invariant: a wait fails only if a second look found every wait of the cycle still going on. A locker
//! releases nothing while it waits, so they all held at one moment between the two looks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tributary_epoch::ClusterTime;
use tributary_host as host;

use super::tenancies::{Party, Tenancies};
use crate::locks::Lock;
use crate::locks::wire::{Answer, Blockage, LockerId, Question, Stamp};

/// Most waits are over by the first look. The pause doubles after each that finds the wait in a
/// queue and in no cycle. One that a new leader has put off may yet close a cycle.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// For a waiter that holds a lock. Cycles are closed by such, and all who need its rows wait with it.
const HOLDERS_FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A node that takes longer to answer is passed over until the next look.
const TIMEOUT: Duration = Duration::from_secs(1);
/// How many lockers are asked about at once.
const BREADTH: usize = 64;

/// When a wait began. Ties go by who waits.
type Age = (ClusterTime, LockerId);

/// Asks a node for whom one of its lockers waits.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Inquiry {
    locker: LockerId,
    /// Later waits are of no interest.
    through: Age,
    /// First lets this wait pass its queue.
    promote: Option<Stamp>,
}

impl host::Message for Inquiry {
    const NAME: &str = "shard.locks.inquiry";
    const LANE: host::Lane = host::Lane::Data;
}

impl host::Request for Inquiry {
    /// A lock on a whole table is waited for at several shards.
    type Response = Vec<Blockage>;
}

/// Asks a node to have one of its lockers [give way](Tenancies::give_way).
#[derive(Serialize, Deserialize)]
struct Plea {
    locker: u64,
    lock: Lock,
}

impl host::Message for Plea {
    const NAME: &str = "shard.locks.plea";
    const LANE: host::Lane = host::Lane::Data;
}

impl host::Request for Plea {
    type Response = bool;
}

/// One locker's wait for another.
#[derive(Clone, PartialEq)]
struct Edge {
    from: LockerId,
    wait: Stamp,
    lock: Lock,
    to: LockerId,
    is_by_queue: bool,
}

pub(in crate::client) fn answer_inquiries(tenancies: &Arc<Tenancies>) {
    let this = tenancies.clone();
    tenancies.leaders.host.on_request(move |_, Plea { locker, lock }, responder| {
        responder.reply(this.give_way(locker, &lock))
    });
    let this = tenancies.clone();
    tenancies.leaders.host.on_request(move |_, inquiry: Inquiry, responder| {
        let tenancies = this.clone();
        this.leaders.host.spawn(async move { responder.reply(explain(&tenancies, inquiry).await) });
    });
}

async fn explain(tenancies: &Arc<Tenancies>, inquiry: Inquiry) -> Vec<Blockage> {
    let Inquiry { locker, through, promote } = inquiry;
    let party = Party { number: locker.number, ..Party::default() };
    let question = promote.map_or(Question::Explain, Question::Promote);
    let asked = tenancies.ask_where(&party, question, |tenancy| {
        tenancy.wait_of(locker.number).is_some_and(|wait| (wait.since, locker) <= through)
    });
    let mut blockages = Vec::new();
    for mut awaited in asked {
        if let Ok(Some((_, Answer::Blocked(blockage)))) = awaited.answer().await {
            blockages.push(blockage);
        }
    }
    blockages
}

/// Ends if the wait that `party` began at `since` has to fail.
pub(super) async fn watch(tenancies: &Arc<Tenancies>, party: &Party, since: ClusterTime) {
    let locker = tenancies.id_of(party.number);
    let holds = tenancies.least(|it| it.vouches_for(party.number).then_some(())).is_some();
    let mut pause = if holds { HOLDERS_FIRST_PAUSE } else { FIRST_PAUSE };
    let search = Search { tenancies, own: (since, locker) };
    loop {
        sleep(pause).await;
        let was_queued = party.standing.is_queued.load(SeqCst);
        let cycle = search.find_cycle().await;
        let is_quiet = was_queued && cycle.is_none();
        pause = if is_quiet { LONGEST_PAUSE.min(2 * pause) } else { FIRST_PAUSE };
        let Some(cycle) = cycle else { continue };
        if let Some(queued) = cycle.iter().find(|edge| edge.is_by_queue) {
            search.inquire(queued.from, Some(queued.wait)).await;
        } else if !search.find_way(&cycle).await && search.still_holds(&cycle).await {
            return;
        }
    }
}

struct Search<'a> {
    tenancies: &'a Tenancies,
    own: Age,
}

impl Search<'_> {
    async fn find_cycle(&self) -> Option<Vec<Edge>> {
        let (_, start) = self.own;
        let (mut reached, mut queue) = (BTreeMap::<LockerId, Edge>::new(), VecDeque::from([start]));
        while !queue.is_empty() && !reached.contains_key(&start) {
            let next = queue.drain(..BREADTH.min(queue.len()));
            let edges = join_all(next.map(|locker| self.inquire(locker, None))).await;
            for edge in edges.into_iter().flatten() {
                reached.entry(edge.to).or_insert_with(|| {
                    queue.push_back(edge.to);
                    edge
                });
            }
        }
        let before = |edge: &Edge| (edge.from != start).then(|| reached[&edge.from].clone());
        Some(std::iter::successors(Some(reached.get(&start)?.clone()), before).collect())
    }

    /// Says whether a member that waits for a whole table has given way, or may have.
    async fn find_way(&self, cycle: &[Edge]) -> bool {
        let is_wide =
            |it| cycle.iter().any(|edge| edge.from == it && edge.lock.name.shard_hash().is_none());
        for Edge { to, lock, .. } in cycle.iter().filter(|edge| is_wide(edge.to)) {
            if self.call(*to, Plea { locker: to.number, lock: lock.clone() }).await != Some(false) {
                return true;
            }
        }
        false
    }

    async fn call<R: host::Request>(&self, about: LockerId, request: R) -> Option<R::Response> {
        let leaders = &self.tenancies.leaders;
        let node = leaders.cluster.membership().address(about.node).cloned()?;
        leaders.host.call(&node, request, TIMEOUT).await.ok()
    }

    async fn still_holds(&self, cycle: &[Edge]) -> bool {
        let again = join_all(cycle.iter().map(|edge| self.inquire(edge.from, None))).await;
        cycle.iter().zip(again).all(|(edge, edges)| edges.contains(edge))
    }

    async fn inquire(&self, from: LockerId, promote: Option<Stamp>) -> Vec<Edge> {
        let inquiry = Inquiry { locker: from, through: self.own, promote };
        let blockages = self.call(from, inquiry).await.unwrap_or_default();
        let edges = blockages.into_iter().flat_map(|Blockage { wait, lock, by, is_by_queue }| {
            by.into_iter().map(move |to| Edge { from, wait, lock: lock.clone(), to, is_by_queue })
        });
        // It waits for itself only under a tenancy that is about to end.
        edges.filter(|edge| edge.to != from).collect()
    }
}
