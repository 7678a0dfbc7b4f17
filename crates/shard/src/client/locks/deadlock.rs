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

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tributary_epoch::{ClusterTime, NodeId};

use super::inquiry::{Age, Matter, inquire};
use super::tenancies::{Party, Tenancies};
use crate::locks::Lock;
use crate::locks::wire::{Blockage, LockerId, Stamp};

/// Most waits are over by the first look. The pause doubles after each that finds the wait in a
/// queue and in no cycle. One that a new leader has put off may yet close a cycle.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// For a waiter that holds a lock. Cycles are closed by such, and all who need its rows wait with it.
const HOLDERS_FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A search that has reached more lockers than this is *wide*. Thousands of waiters may each find thousands of
/// holders, so a node's wide searches take turns,
const NARROW: usize = 64;
/// and each is followed by a rest of so long for each locker.
const REST: Duration = Duration::from_micros(10);

/// One locker's wait for another.
#[derive(Clone, PartialEq)]
struct Edge {
    from: LockerId,
    wait: Stamp,
    lock: Lock,
    to: LockerId,
    is_by_queue: bool,
}

/// Ends if the wait that `party` began at `since` has to fail.
pub(super) async fn watch(tenancies: &Arc<Tenancies>, party: &Party, since: ClusterTime) {
    let locker = tenancies.id_of(party.number);
    let holds = tenancies.least(|it| it.vouches_for(party.number).then_some(())).is_some();
    let mut pause = if holds { HOLDERS_FIRST_PAUSE } else { FIRST_PAUSE };
    let search =
        Search { tenancies, own: (since, locker), turns: &tenancies.searches[usize::from(holds)] };
    loop {
        sleep(pause).await;
        // Whoever held the row has gone. If the new holder closes a cycle, that one's wait is the later.
        if party.standing.has_moved_up.swap(false, SeqCst) {
            continue;
        }
        let was_queued = party.standing.is_queued.load(SeqCst);
        let cycle = search.find_cycle().await;
        let is_quiet = was_queued && cycle.is_none();
        pause = if is_quiet { LONGEST_PAUSE.min(2 * pause) } else { FIRST_PAUSE };
        let Some(cycle) = cycle else { continue };
        if let Some(queued) = cycle.iter().find(|edge| edge.is_by_queue) {
            let LockerId { node, number } = queued.from;
            inquire(&tenancies.leaders, node, Matter::Promote(number, queued.wait)).await;
        } else if !search.find_way(&cycle).await && search.still_holds(&cycle).await {
            return;
        }
    }
}

struct Search<'a> {
    tenancies: &'a Tenancies,
    own: Age,
    turns: &'a tokio::sync::Mutex<()>,
}

impl Search<'_> {
    async fn find_cycle(&self) -> Option<Vec<Edge>> {
        let (_, start) = self.own;
        let (mut reached, mut next, mut turn) =
            (BTreeMap::<LockerId, Edge>::new(), vec![start], None);
        while !next.is_empty() && !reached.contains_key(&start) {
            if reached.len() > NARROW && turn.is_none() {
                // It begins again, since what it has found would take memory and grow old meanwhile.
                (reached, next) = (BTreeMap::new(), vec![start]);
                turn = Some(self.turns.lock().await);
            }
            for edge in self.edges_from(std::mem::take(&mut next)).await {
                reached.entry(edge.to).or_insert_with(|| {
                    next.push(edge.to);
                    edge
                });
            }
        }
        if turn.is_some() {
            sleep(REST * reached.len() as u32).await;
        }
        let before = |edge: &Edge| (edge.from != start).then(|| reached[&edge.from].clone());
        Some(std::iter::successors(Some(reached.get(&start)?.clone()), before).collect())
    }

    /// Says whether a member that waits for a whole table has given way, or may have.
    async fn find_way(&self, cycle: &[Edge]) -> bool {
        let is_wide =
            |it| cycle.iter().any(|edge| edge.from == it && edge.lock.name.shard_hash().is_none());
        for Edge { to, lock, .. } in cycle.iter().filter(|edge| is_wide(edge.to)) {
            let plea = Matter::GiveWay(to.number, lock.clone());
            if inquire(&self.tenancies.leaders, to.node, plea).await.is_none_or(|it| it.gives_way) {
                return true;
            }
        }
        false
    }

    async fn still_holds(&self, cycle: &[Edge]) -> bool {
        let again = self.edges_from(cycle.iter().map(|edge| edge.from).collect()).await;
        cycle.iter().all(|edge| again.contains(edge))
    }

    /// Asks each node once.
    async fn edges_from(&self, lockers: Vec<LockerId>) -> Vec<Edge> {
        let mut by_node = BTreeMap::<NodeId, BTreeSet<u64>>::new();
        lockers
            .into_iter()
            .for_each(|it| _ = by_node.entry(it.node).or_default().insert(it.number));
        join_all(by_node.into_iter().map(|(node, numbers)| self.edges_at(node, numbers)))
            .await
            .concat()
    }

    async fn edges_at(&self, node: NodeId, lockers: BTreeSet<u64>) -> Vec<Edge> {
        let finding = inquire(&self.tenancies.leaders, node, Matter::Explain(lockers, self.own));
        let blockages = finding.await.unwrap_or_default().blockages.into_iter();
        let edges = blockages.flat_map(|(number, Blockage { wait, lock, by, is_by_queue })| {
            let from = LockerId { node, number };
            by.into_iter().map(move |to| Edge { from, wait, lock: lock.clone(), to, is_by_queue })
        });
        // It waits for itself only under a tenancy that is about to end.
        edges.filter(|edge| edge.to != edge.from).collect()
    }
}
