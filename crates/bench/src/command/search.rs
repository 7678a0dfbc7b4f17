//! Finds the highest rate at which every query meets its latency limit.
//!
//! A ramp warms the caches and finds roughly where the servers saturate. Short steps then close in
//! on the limit, and a long run confirms it. Only a long run is ever reported, and every step is
//! listed, so a lucky step cannot become the result.

use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use crate::engine::{Engine, Sample};
use crate::servers::{Counters, Servers};

const SECOND: Duration = Duration::from_secs(1);
/// The search ends when the rates that passed and failed are this close.
const PRECISION: f64 = 0.04;
const MOST_STEPS: usize = 14;
/// After a long run fails, the next is tried at these shares of the rate before.
const RETREATS: [f64; 5] = [0.92, 0.88, 0.8, 0.7, 0.6];
/// Below this, a step has too few reads for a p99.
const LEAST_RATE: f64 = 1000.0;

/// A stretch of load at one rate.
pub struct Run {
    pub rate: f64,
    pub sample: Sample,
    pub counters: Counters,
    pub passed: bool,
}

impl Run {
    pub fn new(rate: f64, sample: Sample, counters: Counters, limit_ms: f64) -> Run {
        let kept_up = sample.dropped * 1000 <= sample.offered
            && sample.per_second(sample.answered()) >= 0.9 * rate;
        let passed = kept_up && sample.slowest(0.99).1 <= limit_ms;
        Run { rate, sample, counters, passed }
    }
}

/// One point of latency against load.
#[derive(Serialize)]
pub struct Step {
    seconds: f64,
    rate: f64,
    reads_per_second: f64,
    slowest_query: &'static str,
    slowest_p99_ms: f64,
    write_p99_ms: f64,
    hit_rate: Option<f64>,
    passed: bool,
}

pub struct Search<'a> {
    pub engine: Engine,
    pub servers: &'a Servers,
    pub limit_ms: f64,
    /// Whether a wrong answer makes going on pointless.
    pub strict: bool,
    /// Everything since the engine started.
    pub total: Sample,
    pub steps: Vec<Step>,
}

impl Search<'_> {
    fn is_void(&self) -> bool {
        self.strict && self.total.wrong > 0
    }

    pub fn take(&mut self) -> Sample {
        let sample = self.engine.take();
        self.total.add(&sample);
        sample
    }

    /// Runs as fast as the servers can follow, up to `most`. Returns the highest rate they reached.
    pub async fn warm_up(&mut self, seconds: u64, first: f64, most: f64) -> Result<f64> {
        let (mut rate, mut peak) = (first.min(most), 0.0_f64);
        for _ in 0..seconds {
            self.take();
            self.engine.set_rate(rate);
            tokio::time::sleep(SECOND).await;
            let sample = self.take();
            let reached = sample.per_second(sample.answered());
            peak = peak.max(reached);
            if reached >= 0.95 * rate && sample.slowest(0.5).1 <= self.limit_ms {
                rate = (rate * 1.6).min(most);
            } else {
                self.engine.drain().await?;
                rate = (reached * 0.9).max(LEAST_RATE).min(most);
            }
        }
        eprintln!("warmed up, reaching {peak:.0} requests/s");
        Ok(peak)
    }

    /// With `give_up`, ends as soon as the run can no longer pass.
    pub async fn run(&mut self, rate: f64, seconds: u64, give_up: bool) -> Result<Run> {
        self.engine.drain().await?;
        self.engine.set_rate(rate);
        tokio::time::sleep(SECOND / 2).await;
        let before = self.servers.counters().await;
        self.take();
        let mut sample = Sample::default();
        for second in 1..=seconds {
            tokio::time::sleep(SECOND).await;
            sample.add(&self.take());
            // Were every read from now on in time, this quantile would end up as the p99.
            let quantile = 1.0 - 0.01 * seconds as f64 / second as f64;
            let is_lost = quantile > 0.0 && sample.slowest(quantile).1 > self.limit_ms;
            if self.is_void() || (give_up && is_lost) {
                break;
            }
        }
        self.engine.set_rate(0.0);
        let counters = self.servers.counters().await.since(before);
        // Requests still in flight belong to the run, though the time to finish them does not.
        self.engine.drain().await?;
        sample.add(&Sample { elapsed: Duration::ZERO, ..self.take() });
        let run = Run::new(rate, sample, counters, self.limit_ms);
        self.log(&run);
        Ok(run)
    }

    /// The last long run, which is at the highest rate that passed if any did.
    pub async fn highest(&mut self, peak: f64, step_seconds: u64, seconds: u64) -> Result<Run> {
        let (mut passed, mut failed) = (None, None);
        let mut rate = (peak * 0.6).max(LEAST_RATE);
        for _ in 0..MOST_STEPS {
            // One hiccup can fail a short step, and must not end the climb.
            let ok = self.run(rate, step_seconds, true).await?.passed
                || self.run(rate, step_seconds, true).await?.passed;
            *(if ok { &mut passed } else { &mut failed }) = Some(rate);
            rate = match (passed, failed) {
                _ if self.is_void() => break,
                (Some(low), Some(high)) if high - low <= high * PRECISION => break,
                (Some(low), Some(high)) => f64::midpoint(low, high),
                (Some(low), None) => low * 1.3,
                (None, _) if rate <= LEAST_RATE => break,
                (None, _) => (rate / 2.0).max(LEAST_RATE),
            };
        }
        // If nothing passed, a moderate load says more about why than a trickle would.
        let Some(mut rate) = passed else {
            return self.run((peak * 0.3).max(LEAST_RATE), seconds, false).await;
        };
        for retreat in RETREATS {
            let run = self.run(rate, seconds, true).await?;
            if run.passed || self.is_void() {
                return Ok(run);
            }
            rate *= retreat;
        }
        self.run(rate, seconds, false).await
    }

    fn log(&mut self, Run { rate, sample, counters, passed }: &Run) {
        let (query, p99) = sample.slowest(0.99);
        let step = Step {
            seconds: sample.elapsed.as_secs_f64(),
            rate: *rate,
            reads_per_second: sample.per_second(sample.read_count()),
            slowest_query: query.name(),
            slowest_p99_ms: p99,
            write_p99_ms: sample.writes.millis(0.99),
            hit_rate: counters.hit_rate(),
            passed: *passed,
        };
        eprintln!(
            "{rate:>9.0}/s for {:>3.0} s: {} p99 {p99:.2} ms ({}), writes {:.1} ms, lag {:.2} ms, \
             {:.2} server cores at work{}",
            step.seconds,
            if *passed { "pass" } else { "FAIL" },
            step.slowest_query,
            step.write_p99_ms,
            sample.lag.millis(0.99),
            (counters.cpu_seconds - counters.polling_seconds) / step.seconds,
            step.hit_rate.map_or(String::new(), |rate| format!(", {:.1}% hits", rate * 100.0)),
        );
        self.steps.push(step);
    }
}
