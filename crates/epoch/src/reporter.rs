//! What a shard's leader tells the sequencer, and hears back from it.
//!
//! Invariant: a report is sent only once its [`Line`] has it, so one that is lost is repeated.

use std::sync::Arc;

use tokio::time::Instant;

use crate::line::Line;
use crate::node::Node;
use crate::relay::messages::{Demand, Parcel};
use crate::sequencer::command::ShardReport;
use crate::{Ingestion, Load, Position, Report, ShardId, Transaction, Unresolved};

/// A shard leader's line to the sequencer. It pipelines reports, and repeats them until a cut
/// covers them.
pub struct Reporter {
    node: Arc<Node>,
    term: u64,
    line: Arc<Line>,
    /// For the next report.
    demand: Demand,
}

impl Reporter {
    pub(crate) fn new(node: Arc<Node>, shard: ShardId, term: u64) -> Reporter {
        let line = Arc::new(Line::new(shard, Instant::now()));
        node.add_line(shard, &line);
        Reporter { node, term, line, demand: Demand::default() }
    }

    fn cut(&self) -> Position {
        self.node.timeline.read().state().position(self.line.shard)
    }

    /// Where the next report must start: the end of the last one, or the shard's place in the cut
    /// if another leader's report got in first. `None` while too many are in flight.
    pub fn next_after(&mut self) -> Option<Position> {
        self.line.next_after(self.cut(), Instant::now())
    }

    /// Says that so many more writes are waiting for the next report, from which the root judges whether
    /// the cluster is busy. One that `is_contested` holds up others, and need not wait for the tick.
    pub fn note_demand(&mut self, writes: usize, is_contested: bool) {
        self.demand.writes =
            self.demand.writes.saturating_add(writes.try_into().unwrap_or(u8::MAX));
        self.demand.is_contested |= is_contested;
    }

    /// Those writes changed nothing, so they need no report.
    pub fn forget_demand(&mut self) {
        self.demand = Demand::default();
    }

    /// `report.after` must be what [`next_after`](Self::next_after) just returned. If that has
    /// changed meanwhile, the report is dropped, and [`changed`](Self::changed) returns.
    pub fn send(&mut self, report: Report) {
        assert!(report.after < report.through, "a report covers at least one entry");
        let report = Arc::new(ShardReport { shard: self.line.shard, term: self.term, report });
        if self.line.extend(self.cut(), &report, Instant::now()) {
            self.node.send(Parcel::Report(report, std::mem::take(&mut self.demand)));
        }
    }

    /// Says that so many proposals have no answer yet, and that the rest are reported. The root makes a tick's epoch
    /// as soon as no leader has one in flight.
    pub fn note_unanswered(&mut self, proposals: usize) {
        if proposals < self.line.set_unanswered(proposals) {
            self.node.note_answers();
        }
    }

    /// Says how far each index has got here. Costs no epoch, and may be called as often as liked.
    pub fn ingested(&mut self, indexes: Vec<Ingestion>) {
        let parcel = self.line.ingested(indexes, &self.node.schema.current.load());
        parcel.into_iter().for_each(|parcel| self.node.send(parcel));
    }

    /// A way to say later what the shard weighs, now that its hashes stop at `end`. Costs no epoch.
    pub fn weighs(&self, end: u32) -> impl FnOnce(Load) + use<> {
        let (node, shard) = (self.node.clone(), self.line.shard);
        move |load| node.send(Parcel::Load(shard, end, load))
    }

    /// Asks the sequencer, once, to abort a transaction that has prepared here, unless that has committed.
    pub fn abort(&self, transaction: Transaction) {
        self.node.send(Parcel::Abort(transaction));
    }

    /// The outcomes that the shard must log, unless it already has.
    pub fn unresolved(&self) -> Vec<Unresolved> {
        let timeline = self.node.timeline.read();
        let shard = timeline.state().shards.get(&self.line.shard);
        shard.map(|shard| shard.unresolved.clone()).unwrap_or_default()
    }

    /// Waits until the shard's place in the cut or its unresolved outcomes have changed since this
    /// last returned.
    pub async fn changed(&mut self) {
        self.line.changed().await;
    }

    /// Whether the shard should refuse writes, which could only time out in doubt: it has not been sequenced for a
    /// couple of seconds, or epochs have long since stopped settling.
    pub fn is_stalled(&self) -> bool {
        self.line.is_stalled(self.cut(), Instant::now())
            || self.node.is_cut_off()
            || self.node.is_held_up()
    }
}
