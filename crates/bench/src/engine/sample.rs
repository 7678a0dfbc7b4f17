//! What happened during some stretch of load.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hdrhistogram::Histogram;
use jiff::Timestamp;

use crate::client::Effort;
use crate::job::{Query, Read};
use crate::model::Verdict;

const COMPLAINTS_KEPT: usize = 10;

/// A histogram of durations, read in milliseconds.
#[derive(Clone)]
pub struct Latencies(Histogram<u32>);

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies(Histogram::new_with_bounds(1, 600_000_000, 3).expect("the bounds are valid"))
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.0.saturating_record(latency.as_micros() as u64);
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn millis(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }

    pub fn mean_millis(&self) -> f64 {
        self.0.mean() / 1000.0
    }

    /// How many took up to each number of microseconds, in steps of at most 3%. Unlike percentiles, these add up.
    pub fn buckets(&self) -> BTreeMap<u64, u64> {
        let mut buckets = BTreeMap::new();
        for it in self.0.iter_recorded() {
            let micros = it.value_iterated_to();
            let step = (micros.next_power_of_two() >> 6).max(1);
            *buckets.entry(micros.next_multiple_of(step)).or_default() +=
                u64::from(it.count_at_value());
        }
        buckets
    }

    pub fn add(&mut self, other: &Latencies) {
        self.0.add(&other.0).expect("all histograms have the same bounds");
    }
}

#[derive(Clone, Default)]
pub struct Sample {
    pub elapsed: Duration,
    pub generator_cpu: Duration,
    /// Requests that fell due.
    pub offered: u64,
    /// Requests that found no free connection.
    pub queued: u64,
    /// Requests that were never sent, because too many were waiting or the load was stopped.
    pub dropped: u64,
    pub retries: u64,
    /// From sending a statement until its answer or refusal.
    pub longest_attempt: Duration,
    /// The retries that followed a refusal, if the mix notes them: when each was sent and refused.
    pub refused: Vec<(Read, Range<Timestamp>)>,
    /// Reads that were refused and given up, from when each was sent.
    pub refusals: Latencies,
    /// From when a request was due until the generator turned to it.
    pub lag: Latencies,
    /// In the order of `Query::ALL`.
    pub reads: [Latencies; 5],
    pub writes: Latencies,
    /// From sending a vote or a comment until another node shows it.
    pub visible: Latencies,
    /// From sending a celebrity's thread until another node shows it in a follower's feed.
    pub visible_in_feed: Latencies,
    /// Answers that lacked a write which some other client had seen acknowledged.
    pub stale: u64,
    /// Wrong answers, lost writes, and requests that failed for good.
    pub wrong: u64,
    /// The first few of those.
    pub complaints: Vec<String>,
}

impl Sample {
    pub fn read(&self, query: Query) -> &Latencies {
        &self.reads[query as usize]
    }

    pub fn read_count(&self) -> u64 {
        self.reads.iter().map(Latencies::count).sum()
    }

    pub fn per_second(&self, count: u64) -> f64 {
        count as f64 / self.elapsed.as_secs_f64()
    }

    /// Reads and writes that ended.
    pub fn answered(&self) -> u64 {
        self.read_count() + self.writes.count()
    }

    /// The query with the highest latency at this quantile, and that latency.
    pub fn slowest(&self, quantile: f64) -> (Query, f64) {
        let each = Query::ALL.map(|query| (query, self.read(query).millis(quantile)));
        each.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).expect("there are queries")
    }

    pub fn complain(&mut self, complaint: String) {
        self.wrong += 1;
        if self.complaints.len() < COMPLAINTS_KEPT {
            self.complaints.push(complaint);
        }
    }

    pub(super) fn count(&mut self, effort: Effort) {
        self.retries += u64::from(effort.retries);
        self.longest_attempt = self.longest_attempt.max(effort.longest_attempt);
    }

    pub(super) fn note(&mut self, subject: impl std::fmt::Debug, verdict: Verdict) {
        match verdict {
            Verdict::Right => {}
            Verdict::Stale => self.stale += 1,
            Verdict::Wrong(why) => self.complain(format!("{subject:?}: {why}")),
        }
    }

    /// Adds a sample of the time that followed, or one with no `elapsed` from another thread.
    pub fn add(&mut self, other: &Sample) {
        self.elapsed += other.elapsed;
        self.generator_cpu += other.generator_cpu;
        self.offered += other.offered;
        self.queued += other.queued;
        self.dropped += other.dropped;
        self.retries += other.retries;
        self.longest_attempt = self.longest_attempt.max(other.longest_attempt);
        self.refused.extend_from_slice(&other.refused);
        self.refusals.add(&other.refusals);
        self.lag.add(&other.lag);
        self.reads.iter_mut().zip(&other.reads).for_each(|(own, other)| own.add(other));
        self.writes.add(&other.writes);
        self.visible.add(&other.visible);
        self.visible_in_feed.add(&other.visible_in_feed);
        self.stale += other.stale;
        self.wrong += other.wrong;
        self.complaints.extend(other.complaints.iter().cloned());
        self.complaints.truncate(COMPLAINTS_KEPT);
    }
}
