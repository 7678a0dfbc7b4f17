//! What the sequencer's leader asks, for one term, about where things should be.
//!
//! It joins [`Growth`], which says when to split, to the [`placement`], which says what to move.
//! All of it may be lost with the term.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tributary_epoch::steering::Placer;
use tributary_epoch::{Amendment, Load, Membership, NodeId, ShardId};
use tributary_host::Host;

use crate::growth::Growth;
use crate::moves::Moves;
use crate::{Config, Splitting, placement};

/// How often placement is reconsidered for what shards weigh, and a split may start.
const WEIGH_INTERVAL: Duration = Duration::from_secs(1);
/// How long a drained node may be down before it is retired, which ends it and its clients' sessions.
/// One that is running has by then come back, or knows that it is cut off.
const RETIRE_AFTER: Duration = Duration::from_millis(1500);
/// How long a voter is slow before it gives up its seat. One that stands aside to stop has gone by then.
const RELIEVE_AFTER: Duration = Duration::from_secs(10);

pub(crate) struct Balancer {
    rebuild_after: Duration,
    splitting: Option<Splitting>,
    growth: Growth,
    moves: Moves,
    /// The last input for which the placement found nothing to do.
    planned: Option<(Arc<Membership>, BTreeSet<NodeId>)>,
    next_weighing: Instant,
    /// Since when the membership has shown each node as down. Before that it could not object.
    shown_down: BTreeMap<NodeId, Instant>,
    slow_since: BTreeMap<NodeId, Instant>,
}

impl Balancer {
    pub fn new(host: Host, &Config { rebuild_after, splitting, .. }: &Config) -> Balancer {
        let (growth, next_weighing) = (Growth::default(), Instant::now());
        let (shown_down, moves) = (BTreeMap::new(), Moves::new(host, rebuild_after));
        Balancer {
            rebuild_after,
            splitting,
            growth,
            moves,
            planned: None,
            next_weighing,
            shown_down,
            slow_since: BTreeMap::new(),
        }
    }

    fn relieve_voter(
        &mut self,
        membership: &Membership,
        lost: &BTreeSet<NodeId>,
        now: Instant,
    ) -> Option<Amendment> {
        self.slow_since.retain(|node, _| membership.is_slow(*node));
        let is_tired =
            |node: &NodeId| now >= *self.slow_since.entry(*node).or_insert(now) + RELIEVE_AFTER;
        let tired = Some(BTreeSet::from_iter(membership.slow_nodes().filter(is_tired)))
            .filter(|it| !it.is_empty())?;
        let unfit = [lost, &self.moves.shunned(), &self.moves.estranged()];
        placement::relieve_voter(membership, &tired, unfit, &self.growth.weights(membership))
    }
}

impl Placer for Balancer {
    fn weigh(&mut self, shard: ShardId, end: u32, load: Load) {
        self.growth.note(shard, end, load, self.splitting);
    }

    fn amend(
        &mut self,
        membership: &Arc<Membership>,
        down_since: &BTreeMap<NodeId, Instant>,
        now: Instant,
    ) -> Vec<Amendment> {
        self.shown_down.retain(|node, shown| down_since.get(node).is_some_and(|it| it <= shown));
        down_since.keys().for_each(|node| _ = self.shown_down.entry(*node).or_insert(now));
        let lost = down_since.iter().filter(|(_, since)| now - **since >= self.rebuild_after);
        let lost: BTreeSet<_> = lost.map(|(node, _)| *node).collect();
        if now >= self.next_weighing {
            (self.next_weighing, self.planned) = (now + WEIGH_INTERVAL, None);
            self.moves.watch(membership, &lost, now);
            if let Some(amendment) = self.relieve_voter(membership, &lost, now) {
                tracing::info!(?amendment, "relieving a slow voter");
                return vec![amendment];
            }
            if let Some(split) =
                self.splitting.and_then(|it| self.growth.next_split(membership, it))
            {
                tracing::info!(?split, "splitting");
                return vec![split];
            }
        }
        if self.planned.as_ref().is_some_and(|it| Arc::ptr_eq(&it.0, membership) && it.1 == lost) {
            return Vec::new();
        }
        let mut amendments = placement::plan(
            membership,
            [&lost, &self.moves.shunned(), &self.moves.estranged()],
            &self.growth.weights(membership),
        );
        self.planned = amendments.is_empty().then(|| (membership.clone(), lost));
        let is_gone = |node| self.shown_down.get(&node).is_some_and(|it| now - *it >= RETIRE_AFTER);
        amendments.retain(|it| !matches!(*it, Amendment::Retire(node) if !is_gone(node)));
        amendments.iter().for_each(|amendment| tracing::info!(?amendment, "placement"));
        amendments
    }
}
