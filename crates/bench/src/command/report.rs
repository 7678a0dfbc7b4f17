//! A run's results, as a table, as JSON and as one line.

use std::collections::BTreeMap;
use std::fmt;

use bytesize::ByteSize;
use serde::Serialize;

use super::search::{Run, Step};
use super::setup::Facts;
use crate::engine::{Latencies, Sample};
use crate::job::Query;
use crate::verify::Verified;

/// The job's limit on each query's p99.
pub const LIMIT_MS: f64 = 5.0;
/// Beyond either of these, the generator may have been what held the rate down.
const GENERATOR_LAG_MS: f64 = 1.0;
const GENERATOR_BUSY: f64 = 0.9;

#[derive(Serialize)]
pub struct Report {
    pub setup: Facts,
    pub limit_ms: f64,
    pub pipeline: usize,
    /// Whether the rate was searched for, or given.
    pub searched: bool,
    /// Whether the servers were offered more than they could answer, so that no limit applies.
    pub saturated: bool,
    /// The most requests that were answered in one second of the warm-up.
    pub warm_up_peak: f64,
    pub void: bool,
    #[serde(flatten)]
    pub measured: Measured,
    /// Of the best fixed choice of keys for the same view memory.
    pub best_hit_rate: Option<f64>,
    pub checks: Checks,
    pub steps: Vec<Step>,
}

#[derive(Serialize)]
pub struct Measured {
    within_limit: bool,
    seconds: f64,
    offered_per_second: f64,
    reads_per_second: f64,
    reads_per_second_per_core: f64,
    writes_per_second: f64,
    reads: BTreeMap<&'static str, Percentiles>,
    write_ack: Percentiles,
    write_to_visible: Percentiles,
    celebrity_to_feed: Percentiles,
    retries: u64,
    hit_rate: Option<f64>,
    evictions_per_second: f64,
    upqueries_per_second: f64,
    cache_bytes: u64,
    cache_budget_bytes: u64,
    server_cores_busy: f64,
    server_cores_polling: f64,
    disk_read_bytes_per_second: f64,
    peak_memory_bytes: u64,
    generator: Generator,
}

#[derive(Serialize)]
struct Generator {
    busy: f64,
    lag_p99_ms: f64,
    /// The share of requests that waited for a connection.
    queued: f64,
    bottleneck: bool,
}

#[derive(Serialize)]
struct Percentiles {
    count: u64,
    p50_ms: f64,
    p90_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
}

/// These cover the warm-up and the search too.
#[derive(Serialize)]
pub struct Checks {
    /// Whether the generator knew every write since the data was loaded.
    complete: bool,
    reads_under_load: u64,
    stale_under_load: u64,
    wrong_under_load: u64,
    results_afterwards: usize,
    rows_afterwards: usize,
    wrong_afterwards: u64,
    complaints: Vec<String>,
}

impl Checks {
    pub fn new(complete: bool, total: &Sample, verified: &Verified) -> Checks {
        Checks {
            complete,
            reads_under_load: total.read_count(),
            stale_under_load: total.stale,
            wrong_under_load: total.wrong,
            results_afterwards: verified.results,
            rows_afterwards: verified.rows,
            wrong_afterwards: verified.findings.wrong,
            complaints: [&total.complaints[..], &verified.findings.complaints].concat(),
        }
    }

    pub fn wrong(&self) -> u64 {
        self.wrong_under_load + self.wrong_afterwards
    }
}

impl From<&Latencies> for Percentiles {
    fn from(latencies: &Latencies) -> Percentiles {
        let [p50_ms, p90_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.9, 0.99, 0.999, 1.0].map(|quantile| latencies.millis(quantile));
        Percentiles { count: latencies.count(), p50_ms, p90_ms, p99_ms, p999_ms, max_ms }
    }
}

impl Measured {
    pub fn new(facts: &Facts, run: &Run, peak_memory_bytes: u64) -> Measured {
        let Run { rate, sample, counters, passed } = run;
        let seconds = sample.elapsed.as_secs_f64();
        let busy = sample.generator_cpu.as_secs_f64() / seconds / facts.generator_cores as f64;
        let lag_p99_ms = sample.lag.millis(0.99);
        let reads_per_second = sample.per_second(sample.read_count());
        Measured {
            within_limit: *passed,
            seconds,
            offered_per_second: *rate,
            reads_per_second,
            reads_per_second_per_core: reads_per_second / facts.server_cores as f64,
            writes_per_second: sample.per_second(sample.writes.count()),
            reads: Query::ALL.map(|query| (query.name(), sample.read(query).into())).into(),
            write_ack: (&sample.writes).into(),
            write_to_visible: (&sample.visible).into(),
            celebrity_to_feed: (&sample.visible_in_feed).into(),
            retries: sample.retries,
            hit_rate: counters.hit_rate(),
            evictions_per_second: counters.evictions / seconds,
            upqueries_per_second: counters.upqueries / seconds,
            cache_bytes: counters.cache_bytes as u64,
            cache_budget_bytes: counters.cache_budget as u64,
            server_cores_busy: counters.cpu_seconds / seconds,
            server_cores_polling: counters.polling_seconds / seconds,
            disk_read_bytes_per_second: counters.disk_read_bytes / seconds,
            peak_memory_bytes,
            generator: Generator {
                busy,
                lag_p99_ms,
                queued: sample.queued as f64 / sample.offered.max(1) as f64,
                bottleneck: facts.cores_shared
                    || busy > GENERATOR_BUSY
                    || lag_p99_ms > GENERATOR_LAG_MS,
            },
        }
    }
}

impl Report {
    /// The main number is zero for a run that is void or over the limit.
    pub fn summary(&self) -> String {
        let m = &self.measured;
        let is_over = !m.within_limit && !self.saturated;
        let counts = !is_over && !self.void;
        let notes = [
            (self.void, " VOID"),
            (is_over, " OVER-LIMIT"),
            (self.saturated, " SATURATED"),
            (self.setup.on_disk, " ON-DISK"),
            (m.generator.bottleneck, " GENERATOR-BOUND"),
            (!self.searched, " FIXED-RATE"),
            (self.limit_ms != LIMIT_MS, " OTHER-LIMIT"),
            (self.pipeline > 1, " PIPELINED"),
            (!self.checks.complete, " PARTLY-CHECKED"),
        ];
        format!(
            "quillhouse {}: {:.0} reads/s/core ({:.0} reads/s on {} cores, p99 {:.2} ms, \
             ack p99 {:.1} ms, visible p99 {:.1} ms, peak {} MiB, {} stale, {} wrong){}",
            self.setup.target.name(),
            if counts { m.reads_per_second_per_core } else { 0.0 },
            m.reads_per_second,
            self.setup.server_cores,
            m.reads.values().map(|read| read.p99_ms).fold(0.0, f64::max),
            m.write_ack.p99_ms,
            m.write_to_visible.p99_ms.max(m.celebrity_to_feed.p99_ms),
            m.peak_memory_bytes >> 20,
            self.checks.stale_under_load,
            self.checks.wrong(),
            notes.iter().filter(|(holds, _)| *holds).map(|(_, note)| *note).collect::<String>(),
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}\n\n{}", self.setup, self.measured)?;
        if let Some(best) = self.best_hit_rate {
            writeln!(f, "ideal      {:.2}% hits with the best fixed choice of keys", best * 100.0)?;
        }
        write!(f, "{}", self.checks)
    }
}

impl fmt::Display for Measured {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<19}{:>11}      p50      p90      p99    p99.9      max", "ms", "count")?;
        let reads = Query::ALL.map(|query| (query.name(), &self.reads[query.name()]));
        let writes = [
            ("write ack", &self.write_ack),
            ("write to visible", &self.write_to_visible),
            ("celebrity to feed", &self.celebrity_to_feed),
        ];
        for (name, row) in reads.into_iter().chain(writes) {
            write!(f, "{name:<19}{:>11}", row.count)?;
            for millis in [row.p50_ms, row.p90_ms, row.p99_ms, row.p999_ms, row.max_ms] {
                write!(f, " {millis:>8.2}")?;
            }
            writeln!(f)?;
        }
        writeln!(
            f,
            "\nload       {:.0} reads/s and {:.0} writes/s for {:.0} s, {} retries",
            self.reads_per_second, self.writes_per_second, self.seconds, self.retries
        )?;
        if let Some(hit_rate) = self.hit_rate {
            writeln!(
                f,
                "cache      {:.2}% hits, {} of {} used, {:.0} evictions/s, {:.0} upqueries/s",
                hit_rate * 100.0,
                ByteSize(self.cache_bytes),
                ByteSize(self.cache_budget_bytes),
                self.evictions_per_second,
                self.upqueries_per_second
            )?;
        }
        let memory = ByteSize(self.peak_memory_bytes);
        let (busy, polling) = (self.server_cores_busy, self.server_cores_polling);
        writeln!(
            f,
            "servers    {busy:.2} cores busy ({polling:.2} only polling), {memory} at peak, \
             {}/s from disk",
            ByteSize(self.disk_read_bytes_per_second as u64)
        )?;
        writeln!(
            f,
            "generator  {:.0}% busy, p99 lag {:.2} ms, {:.2}% of requests waited for a connection",
            self.generator.busy * 100.0,
            self.generator.lag_p99_ms,
            self.generator.queued * 100.0
        )
    }
}

impl fmt::Display for Checks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "checked    {} reads under load: {} stale, {} wrong; {} results and {} rows afterwards: {} wrong",
            self.reads_under_load,
            self.stale_under_load,
            self.wrong_under_load,
            self.results_afterwards,
            self.rows_afterwards,
            self.wrong_afterwards
        )?;
        self.complaints.iter().try_for_each(|complaint| writeln!(f, "wrong      {complaint}"))
    }
}
