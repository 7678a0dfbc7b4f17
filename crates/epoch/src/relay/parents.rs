//! Whom a node has as its parent in the tree, and when it tries another.
//!
//! Invariant: a node has at most one parent, and never stays long with one that brings no new pulse.

use std::time::Duration;

use tokio::time::Instant;
use tributary_host::Address;

use super::messages::{NodeSet, Stamp};
use super::tree::Tree;
use crate::{Membership, NodeId};

/// How long a first choice that is alive but out of touch gets to mend its own path.
const PATIENCE: Duration = Duration::from_millis(1200);
/// How often a node that has fallen back on another parent tries its first choice. It is in no
/// hurry.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Parent {
    id: NodeId,
    address: Address,
    /// Its place among the choices.
    rank: usize,
    chosen: Instant,
    heard: Option<Instant>,
    /// Of the last that was heard, until it has been echoed.
    stamp: Option<Stamp>,
    /// When to try the first choice again, if this is not it.
    next_probe: Instant,
}

impl Parent {
    pub fn new(id: NodeId, address: Address, rank: usize, now: Instant) -> Parent {
        let next_probe = now + PROBE_INTERVAL;
        Parent { id, address, rank, chosen: now, heard: None, stamp: None, next_probe }
    }
}

/// What a node should do about its parent.
pub(super) enum Mending {
    /// Take the choice of this rank.
    Choose(usize),
    /// Ask whether its first choice would do again.
    Probe(NodeId),
}

pub(super) struct Parents {
    me: NodeId,
    tree: Tree,
    /// Whom it would have under the present root, best first.
    choices: Vec<NodeId>,
    current: Option<Parent>,
}

impl Parents {
    pub fn new(me: NodeId, membership: &Membership, flat_nodes: usize) -> Parents {
        Parents { me, tree: Tree::of(membership, flat_nodes), choices: Vec::new(), current: None }
    }

    pub fn current(&self) -> Option<(NodeId, &Address)> {
        self.current.as_ref().map(|parent| (parent.id, &parent.address))
    }

    /// For when members have come or gone, or the root calls for another shape.
    pub fn reshape(&mut self, membership: &Membership, flat_nodes: usize) {
        self.tree = Tree::of(membership, flat_nodes);
    }

    /// Works out the choices again. Returns whether another is now the first.
    pub fn rank(&mut self, root: NodeId, membership: &Membership) -> bool {
        let choices = self.tree.parents(self.me, root, membership);
        std::mem::replace(&mut self.choices, choices).first() != self.choices.first()
    }

    /// The nodes whose first choice this one is when all are well.
    pub fn usual_children(&self, root: NodeId) -> Vec<NodeId> {
        self.tree.children(self.me, root)
    }

    /// Whether `node` is its first choice, and it has had to do without.
    pub fn would_rather_have(&self, node: NodeId) -> bool {
        self.current.as_ref().is_none_or(|it| it.rank > 0 && it.id != node)
            && self.choices.first() == Some(&node)
    }

    /// The rank of the best choice among some nodes.
    pub fn best_of(&self, nodes: &NodeSet) -> Option<usize> {
        self.choices.iter().position(|id| nodes.contains(*id))
    }

    /// The choice of that rank, or after the last one the first.
    pub fn candidate(&self, rank: usize, membership: &Membership, now: Instant) -> Option<Parent> {
        let rank = if rank < self.choices.len() { rank } else { 0 };
        let id = *self.choices.get(rank)?;
        Some(Parent::new(id, membership.address(id)?.clone(), rank, now))
    }

    /// Returns the node that is left for it, if that is another.
    pub fn replace(&mut self, parent: Option<Parent>) -> Option<Address> {
        let id = parent.as_ref().map(|it| it.id);
        std::mem::replace(&mut self.current, parent)
            .filter(|it| Some(it.id) != id)
            .map(|it| it.address)
    }

    /// Notes a message, and returns whether it is from the parent.
    pub fn hear(&mut self, from: NodeId, sent: Stamp, now: Instant) -> bool {
        let parent = self.current.as_mut().filter(|parent| parent.id == from);
        parent.map(|it| (it.heard, it.stamp) = (Some(now), Some(sent))).is_some()
    }

    /// Where a message goes that leaves now, and its [echo](super::messages::News::echo).
    pub fn echo(&mut self, now: Instant) -> Option<(Address, Option<Stamp>)> {
        let parent = self.current.as_mut()?;
        let echo = parent.stamp.take().zip(parent.heard).map(|(it, heard)| it.plus(now - heard));
        Some((parent.address.clone(), echo))
    }

    /// For each heartbeat. The last new pulse came at `pulsed`, and a parent may be silent for `silence`.
    pub fn review(&mut self, pulsed: Instant, silence: Duration, now: Instant) -> Option<Mending> {
        let Some(parent) = &mut self.current else { return Some(Mending::Choose(0)) };
        let alive = parent.heard.is_some_and(|heard| now < heard + silence);
        let waited = now - pulsed.max(parent.chosen);
        let deaf = !alive && now >= parent.chosen + silence;
        if deaf || waited >= if parent.rank == 0 { PATIENCE.max(2 * silence) } else { silence } {
            Some(Mending::Choose(parent.rank + 1))
        } else if parent.rank > 0 && now >= parent.next_probe {
            parent.next_probe = now + PROBE_INTERVAL;
            self.choices.first().copied().map(Mending::Probe)
        } else {
            None
        }
    }
}
