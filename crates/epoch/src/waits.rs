//! What this node's reads and writes wait for, as metrics.
//!
//! A write's way from its shard's report until it has settled is timed in *legs*, each on one node's clock:
//!
//! ```text
//! the shard's leader   |------------------ sequencing ------------------|------------ settling ------------|
//! the root                     |- closing -|- queueing -|- committing -|--- showing ---|- agreeing -|
//! ```
//!
//! Agreeing includes the wait for the epoch's [time](crate::schedule). The gaps at both ends are hops through the tree. The root times every epoch, and a leader one report at a time.
//!
//! Invariant: nothing depends on these but the metrics.

use std::time::Duration;

use tokio::time::Instant;
use tributary_host::{Counter, Histogram, MetricName, Metrics};

use crate::timeline::Timeline;
use crate::{Cluster, Epoch, Position, ShardId};

/// The histogram of one leg.
pub(crate) fn leg(metrics: &Metrics, name: &str) -> Histogram {
    let help = "The legs of a write, from its shard's report until every node shows it.";
    metrics.histogram(MetricName::labelled("tributary_write_leg_seconds", &[("leg", name)]), help)
}

pub(crate) struct Waits {
    held_reads: Histogram,
    gone_back: Counter,
    pub by_word: Counter,
    pub by_lease: Counter,
    pub by_voters: Counter,
    pub assurances: Histogram,
    pub questions: Histogram,
    pub freshness: Histogram,
    sequencing: Histogram,
    settling: Histogram,
    pub closing: Histogram,
    showing: Histogram,
    agreeing: Histogram,
}

impl Waits {
    pub fn new(metrics: &Metrics) -> Waits {
        let [by_word, by_lease, by_voters] = ["word", "lease", "voters"].map(|by| {
            let help = "Looks for the epoch at which a request may read, by what gave it. A statement may look more than once.";
            metrics.counter(MetricName::labelled("tributary_bounds_total", &[("by", by)]), help)
        });
        Waits {
            by_word,
            by_lease,
            by_voters,
            held_reads: metrics.histogram(
                "tributary_held_read_seconds",
                "Reads that were held because other nodes might not show their answers yet.",
            ),
            gone_back: metrics.counter(
                "tributary_held_reads_gone_back_total",
                "Those that then got an earlier answer.",
            ),
            assurances: metrics.histogram(
                "tributary_leaseless_wait_seconds",
                "Statements that had to wait before they began, since this node had neither a lease nor a word.",
            ),
            questions: metrics.histogram(
                "tributary_voter_question_seconds",
                "This node's questions to the voters of what has settled. All who wait share one.",
            ),
            freshness: metrics.histogram(
                "tributary_freshness_seconds",
                "From a shard's report of a write until every healthy node's caches show it.",
            ),
            sequencing: leg(metrics, "sequencing"),
            settling: leg(metrics, "settling"),
            closing: leg(metrics, "closing"),
            showing: leg(metrics, "showing"),
            agreeing: leg(metrics, "agreeing"),
        }
    }
}

/// What is being timed.
#[derive(Default)]
pub(crate) struct Stopwatch {
    /// A report of this node's: how far it goes, and when it was sent.
    report: Option<(ShardId, Position, Instant)>,
    /// At the root: the newest epoch that all nodes show.
    shown: Epoch,
    /// One such that has not been agreed on, and since when they do.
    unagreed: Option<(Epoch, Instant)>,
}

impl Stopwatch {
    pub fn note_report(&mut self, shard: ShardId, through: Position, now: Instant) {
        self.report.get_or_insert((shard, through, now));
    }

    /// For the root.
    pub fn note_shown(&mut self, epoch: Epoch, timeline: &Timeline, waits: &Waits, now: Instant) {
        if std::mem::replace(&mut self.shown, epoch) < epoch
            && let Some(arrived) = timeline.arrival(epoch)
        {
            waits.showing.observe(now - arrived);
            self.unagreed.get_or_insert((epoch, now));
        }
    }

    pub fn note_settled(&mut self, epoch: Epoch, timeline: &Timeline, waits: &Waits, now: Instant) {
        if let Some((_, since)) = self.unagreed.take_if(|(shown, _)| *shown <= epoch) {
            waits.agreeing.observe(now - since);
        }
        let Some((shard, through, sent)) = self.report else { return };
        let Some(covering) = timeline.covering(shard, through).filter(|it| *it <= epoch) else {
            return;
        };
        self.report = None;
        waits.freshness.observe(now - sent);
        if let Some(arrived) = timeline.arrival(covering) {
            waits.sequencing.observe(arrived - sent);
            waits.settling.observe(now - arrived);
        }
    }
}

impl Cluster {
    /// Counts a client's read that was held for the [common ground](Self::common_ground), and how that ended.
    pub fn count_held_read(&self, wait: Duration, has_gone_back: bool) {
        let waits = &self.node().waits;
        waits.held_reads.observe(wait);
        waits.gone_back.add(has_gone_back.into());
    }
}
