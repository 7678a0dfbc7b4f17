//! The numbers that a node has: those that it holds for others, and those that a statement has been given.
//!
//! Invariant: numbers that are dropped unused go back to their holder at most once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tributary_host::{Counter, Host, Lane, Message};
use tributary_schema::SequenceId;

use super::run::{Grant, Receipt, Run};
use crate::Tenure;
use crate::node::Node;

#[derive(Default)]
pub(super) struct Line {
    /// How many numbers each wants. At most one for each statement, and for each other node.
    pub(super) waiting: Vec<(u64, oneshot::Sender<Numbers>)>,
    pub(super) is_served: bool,
    /// If this node is the holder, or was.
    pub(super) run: Option<Run>,
}

pub(crate) struct Lines {
    pub(super) lines: Mutex<BTreeMap<SequenceId, Line>>,
    pub(super) appointments: Counter,
    pub(super) requests: Counter,
}

impl Lines {
    pub fn new(host: &Host) -> Lines {
        let help = "Times that this node became the holder of a sequence.";
        let appointments = host.metrics().counter("tributary_sequence_appointments_total", help);
        let help = "Requests that this node sent to the holders of sequences.";
        let requests = host.metrics().counter("tributary_sequence_requests_total", help);
        Lines { lines: Mutex::default(), appointments, requests }
    }

    pub(super) fn with_run<T>(
        &self,
        (sequence, tenure): (SequenceId, Tenure),
        act: impl FnOnce(&mut Run) -> T,
    ) -> Option<T> {
        let mut lines = self.lines.lock();
        lines.get_mut(&sequence)?.run.as_mut().filter(|run| run.tenure == tenure).map(act)
    }

    pub(super) fn take_back(&self, sequence: SequenceId, receipt: Receipt, unused: Range<u64>) {
        self.with_run((sequence, receipt.tenure), |run| run.take_back(receipt, unused));
    }

    pub(super) fn with_served<T>(
        &self,
        sequence: SequenceId,
        act: impl FnOnce(&mut Line) -> T,
    ) -> T {
        act(self.lines.lock().get_mut(&sequence).expect("a line stays while it is served"))
    }

    /// What is not used of them goes back through these lines.
    pub(super) fn numbers(
        self: &Arc<Self>,
        node: &Arc<Node>,
        sequence: SequenceId,
        grant: Grant,
    ) -> Numbers {
        Numbers { node: node.clone(), lines: self.clone(), sequence, grant }
    }
}

/// Tells the holder of numbers that were not needed after all.
#[derive(Serialize, Deserialize)]
pub(super) struct GiveBack(pub SequenceId, pub Receipt, pub Range<u64>);

impl Message for GiveBack {
    const NAME: &str = "epoch.give_back_numbers";
    const LANE: Lane = Lane::Control;
}

/// Consecutive numbers of a sequence, which count from 0. Those that are left when it is dropped go
/// back to the holder. They leave no gap, unless it has given out others meanwhile.
pub struct Numbers {
    node: Arc<Node>,
    lines: Arc<Lines>,
    sequence: SequenceId,
    grant: Grant,
}

impl Numbers {
    /// Those that have not been used.
    pub fn left(&self) -> Range<u64> {
        self.grant.numbers.clone()
    }

    /// Uses the first that is left.
    pub fn advance(&mut self) {
        self.grant.numbers.next();
    }

    /// The same numbers, of which none will go back.
    pub fn for_good(mut self) -> Numbers {
        self.grant.receipt = None;
        self
    }

    pub(super) fn into_grant(mut self) -> Grant {
        self.grant.split_off_first(self.grant.count())
    }
}

impl Drop for Numbers {
    fn drop(&mut self) {
        let Some(receipt) = self.grant.receipt.filter(|_| self.grant.count() > 0) else { return };
        let (node, holder) = (&self.node, receipt.tenure.node);
        if holder == node.id {
            self.lines.take_back(self.sequence, receipt, self.left());
        } else if let Some(address) = node.membership.current.load().address(holder) {
            node.host.send(address, GiveBack(self.sequence, receipt, self.left()));
        }
    }
}
