//! What the root does about the nodes that no relay can answer for.
//!
//! A relay that goes on without a child goes on without all below it, and a node that is changing
//! parents has nobody waiting for it. None of those has failed. So the root holds each *done* against
//! the membership, and *warns* whoever is missing from it, directly. A node that is warned
//! [trails](crate::trailing), and *pledges* to go on doing so for a while.
//!
//! Its reads wait for whatever settles without it, which [the pace](super::laggards) keeps short.
//!
//! Invariant: an epoch settles only if each live node shows it, trails, or has left a warning
//! unanswered for as long as it is waited for. That last node has itself stalled, or is cut off.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::messages::{Account, NodeSet};
use super::{HEARTBEAT, SILENCE};
use crate::{Epoch, Membership, NodeId};

/// For how long a node that has not been heard from keeps an epoch from being *unanimous*.
pub const LONGEST_DISSENT: Duration = Duration::from_secs(1);

/// How long a warning is waited on.
#[derive(Clone, Copy)]
pub(super) struct Waits {
    /// For a node that nobody has waited for yet.
    pub full: Duration,
    /// For one that has had its time. It may still be that only one link has failed.
    pub brief: Duration,
}

struct Absence {
    /// It may only be changing parents, so it is not warned before this.
    due: Instant,
    /// Whether a brief wait will do.
    is_expected: bool,
    is_returning: bool,
    warned: Option<Instant>,
    /// When the first warning that it has not answered will have been waited on.
    deadline: Option<Instant>,
    /// It trails until then. It was missed no later.
    pledged_until: Instant,
    /// When it last answered a warning, in time or not.
    answered: Option<Instant>,
}

impl Absence {
    fn new(due: Instant, is_expected: bool, now: Instant) -> Absence {
        Absence {
            due,
            is_expected,
            is_returning: is_expected,
            warned: None,
            deadline: None,
            pledged_until: now,
            answered: None,
        }
    }

    fn is_awaited(&self, now: Instant) -> bool {
        now >= self.pledged_until && self.deadline.is_none_or(|deadline| now < deadline)
    }

    /// Trailing costs its reads time, so the first warning waits for an epoch that it holds up. But it
    /// comes before the node can be marked down, and forgotten.
    fn next_warning(&self, is_pressed: bool) -> Instant {
        let latest = self.pledged_until + 2 * HEARTBEAT;
        let first = if is_pressed { self.due.min(latest) } else { latest };
        self.warned.map_or(first, |at| at + HEARTBEAT)
    }
}

#[derive(Default)]
pub(super) struct Absences {
    by_id: BTreeMap<NodeId, Absence>,
    /// By the last account.
    covered: NodeSet,
    /// Until when some node that has since been marked down keeps epochs from being unanimous.
    dissent_until: Option<Instant>,
    /// Whether most of the sequencer's voters are heard from. If not, it may be the root that is cut off,
    /// and a warning that goes unanswered shows nothing.
    is_connected: bool,
    /// Whether an epoch is waiting to settle.
    is_pressed: bool,
}

impl Absences {
    /// For a node that has lost an election, or is starting, and trails by itself if it runs at all.
    pub fn expect(&mut self, node: NodeId, now: Instant) {
        self.by_id.insert(node, Absence::new(now, true, now));
    }

    /// Holds the account of an epoch against the membership.
    ///
    /// A node that is slow to find a parent is marked down, although it runs. So one that is down counts
    /// for as long as it answers its warnings or some relay answers for it, and for a moment after.
    pub fn call_roll(
        &mut self,
        (root, membership): (NodeId, &Membership),
        account: &Account,
        patience: Duration,
        now: Instant,
    ) {
        let is_missing = |node: NodeId| node != root && !account.covers.contains(node);
        self.by_id.retain(|node, _| is_missing(*node));
        let is_gone = |node: &NodeId, absence: &mut Absence| {
            !membership.is_live(*node) && absence.pledged_until + SILENCE <= now
        };
        for (_, gone) in self.by_id.extract_if(.., is_gone) {
            self.dissent_until = self.dissent_until.max(Some(gone.pledged_until + LONGEST_DISSENT));
        }
        // Once a relay has given up on a child, those below that are not on their way to another.
        let due = if account.silent.is_empty() { now + patience } else { now };
        let counts = |node: &NodeId| membership.is_live(*node) || self.covered.contains(*node);
        for node in membership.nodes().map(|it| it.id).filter(|it| is_missing(*it)).filter(counts) {
            let absence = self.by_id.entry(node).or_insert(Absence::new(due, false, now));
            absence.is_expected |= account.silent.contains(node);
        }
        self.covered.clone_from(&account.covers);
        let has_answered = |it: &Absence| it.answered.is_some_and(|at| now < at + 2 * HEARTBEAT);
        let is_heard =
            |it: &&NodeId| !is_missing(**it) || self.by_id.get(it).is_some_and(has_answered);
        let voters = &membership.sequencer().replicas;
        self.is_connected = 2 * voters.iter().filter(is_heard).count() > voters.len();
    }

    /// Those to warn now that all others are `done`, each with whether its link to the root is suspect.
    pub fn warn(
        &mut self,
        (settled, done): (Epoch, Epoch),
        waits: Waits,
        now: Instant,
    ) -> Vec<(NodeId, bool)> {
        self.is_pressed = done > settled;
        let mut warned = Vec::new();
        for (node, absence) in &mut self.by_id {
            if absence.next_warning(self.is_pressed) <= now {
                let wait = if absence.is_expected { waits.brief } else { waits.full };
                let is_unanswered = absence.warned > absence.answered;
                let is_suspect = absence.is_expected || absence.deadline.is_some() || is_unanswered;
                absence.deadline =
                    absence.deadline.or(Some(now + wait)).filter(|_| self.is_connected);
                absence.warned = Some(now);
                warned.push((*node, is_suspect));
            }
        }
        warned
    }

    pub fn take_pledge(&mut self, node: NodeId, until: Instant, now: Instant) {
        let Some(absence) = self.by_id.get_mut(&node) else { return };
        absence.answered = Some(now);
        if until > now {
            (absence.pledged_until, absence.deadline) = (absence.pledged_until.max(until), None);
        }
    }

    /// A node that has just come back is catching up, and is not yet held to any pace.
    pub fn is_returning(&self, node: NodeId) -> bool {
        self.by_id.get(&node).is_some_and(|absence| absence.is_returning)
    }

    pub fn is_anyone_awaited(&self, now: Instant) -> bool {
        self.by_id.values().any(|absence| absence.is_awaited(now))
    }

    /// Whether every node shows the epoch, trails, or has been missed for [`LONGEST_DISSENT`].
    pub fn is_unanimous(&self, now: Instant) -> bool {
        let dissents =
            |it: &Absence| (it.pledged_until..it.pledged_until + LONGEST_DISSENT).contains(&now);
        self.dissent_until.is_none_or(|until| until <= now) && !self.by_id.values().any(dissents)
    }

    /// When a warning is next due, or a wait ends that is still running at `since`.
    pub fn next_due(&self, since: Instant) -> Option<Instant> {
        let each = self.by_id.values().flat_map(|absence| {
            let deadline = absence.deadline.map(|it| it.max(absence.pledged_until));
            [Some(absence.next_warning(self.is_pressed)), deadline.filter(|it| *it > since)]
        });
        each.flatten().min()
    }
}
