//! The nodes that the root keeps off the roll, because they have held writes up. No I/O.
//!
//! A lease that has to be ended delays every write for up to a second. Among a thousand nodes, of which each does that
//! once a minute, no write would ever be quick. But while there are [words](crate::schedule), a node can do without a
//! lease. So one that has been struck off is *barred* until it has been steady for a *term*, which grows with the cluster.
//! Once a quarter keep faltering, the rest would only take their turns. The trouble is then *general*, and all are barred.
//!
//! Invariant: nobody is barred in a small cluster, or in one that has been quiet for seconds. Only speed depends on it.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::LEASE;
use crate::node_set::NodeSet;
use crate::relay::CUT_OFF;
use crate::{Config, Membership, NodeId, NodeState};

/// The trouble is general once one node in the first of these has faltered within a term, and until one in the second has.
const GENERAL: (usize, usize) = (4, 8);

#[derive(Default)]
struct Bar {
    /// When the tree last answered for the node, unless it has yet to come back.
    covered: Option<Instant>,
    /// When it last came back. One that is down does not, and so does not count as faltering.
    faltered: Option<Instant>,
}

pub(crate) struct Bars {
    config: Config,
    by_id: BTreeMap<NodeId, Bar>,
    /// Zero while nobody may be barred.
    term: Duration,
    is_general: bool,
    /// When there last were words. An election stops them for a moment.
    worded: Option<Instant>,
}

impl Bars {
    /// For a root that has just been elected. It takes those to be barred whom the roll lacks that it had `noted` as a voter.
    pub fn new(
        config: &Config,
        noted: Option<NodeSet>,
        membership: &Membership,
        now: Instant,
    ) -> Bars {
        let (by_id, term) = (BTreeMap::new(), config.term_of_bars(membership));
        let mut bars =
            Bars { config: config.clone(), by_id, term, is_general: false, worded: None };
        let is_left_out = |node: &&NodeId| noted.as_ref().is_some_and(|it| !it.contains(**node));
        membership.live_nodes().iter().filter(is_left_out).for_each(|node| bars.add(*node));
        bars.worded = (!bars.by_id.is_empty()).then_some(now);
        bars
    }

    pub fn are_in_use(&self) -> bool {
        !self.term.is_zero()
    }

    pub fn count(&self) -> usize {
        self.by_id.len()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.by_id.contains_key(&node)
    }

    /// For a node that has been struck off by its own fault.
    pub fn add(&mut self, node: NodeId) {
        if self.are_in_use() {
            self.by_id.insert(node, Bar::default());
        }
    }

    /// Returns whether a node that has done nothing wrong has to leave the roll with all the others.
    pub fn sweeps(&mut self, node: NodeId, now: Instant) -> bool {
        if self.is_general {
            self.by_id.entry(node).or_insert(Bar { covered: Some(now), faltered: None });
        }
        self.is_general
    }

    /// The tree has answered for a node that is off the roll. Returns whether it may come back.
    pub fn admits(&mut self, node: NodeId, now: Instant) -> bool {
        let is_swept = self.sweeps(node, now);
        let Some(bar) = self.by_id.get_mut(&node) else { return true };
        if bar.covered.replace(now).is_none_or(|last| now > last + LEASE) {
            bar.faltered = Some(now);
        }
        let is_steady = bar.faltered.is_none_or(|it| now >= it + self.term);
        is_steady && !is_swept && self.by_id.remove(&node).is_some()
    }

    /// A node that is recovering may have been restarted, and starts afresh.
    pub fn review(&mut self, membership: &Membership, has_words: bool, now: Instant) {
        self.worded = if has_words { Some(now) } else { self.worded };
        let is_busy = self.worded.is_some_and(|it| now < it + CUT_OFF);
        self.term = if is_busy { self.config.term_of_bars(membership) } else { Duration::ZERO };
        let stays =
            |node| membership.node(node).is_some_and(|it| it.state != NodeState::Recovering);
        self.by_id.retain(|node, _| !self.term.is_zero() && stays(*node));
        let is_faltering = |bar: &&Bar| bar.faltered.is_some_and(|it| now < it + self.term);
        let one_in = if self.is_general { GENERAL.1 } else { GENERAL.0 };
        let is_general = one_in * self.by_id.values().filter(is_faltering).count()
            > membership.live_nodes().len();
        if std::mem::replace(&mut self.is_general, is_general) != is_general {
            match is_general {
                true => {
                    tracing::warn!("many nodes keep holding writes up, so all do without leases")
                }
                false => tracing::info!("the nodes that are steady get leases again"),
            }
        }
    }
}
