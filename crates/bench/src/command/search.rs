//! Finds the highest rate at which every query meets its latency limit.
//!
//! A ramp warms the caches and finds roughly where the servers saturate. Short steps then close in
//! on the limit, and long runs confirm it (see `rates`). Only a long run is ever reported, and
//! every step is listed, so a lucky step cannot become the result.

use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use super::rates::{Bracket, LEAST_RATE, Staircase};
use crate::engine::{Engine, Sample};
use crate::servers::{Counters, Servers};

const SECOND: Duration = Duration::from_secs(1);
/// How often a run checks whether it can still pass.
const GLANCE: Duration = Duration::from_millis(500);
/// A run whose p99 is within this share of the limit suggests that a higher rate would pass.
const ROOM: f64 = 0.6;
/// To stay saturated, servers are offered this many times what they have been answering.
const EXCESS: f64 = 1.5;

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
        if !give_up {
            eprintln!("measuring for {seconds} s");
        }
        let mut sample = Sample::default();
        let glances = (SECOND * seconds as u32).div_duration_f64(GLANCE) as u64;
        for glance in 1..=glances {
            tokio::time::sleep(GLANCE).await;
            sample.add(&self.take());
            // Were every read from now on in time, this quantile would end up as the p99.
            let quantile = 1.0 - 0.01 * glances as f64 / glance as f64;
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

    /// The long run at the highest rate that passed, or else one that shows why none did.
    pub async fn highest(&mut self, peak: f64, step_seconds: u64, seconds: u64) -> Result<Run> {
        let mut stairs = Staircase::from(peak * 0.7);
        while let Some(rate) = stairs.next().filter(|_| !self.is_void()) {
            stairs.record(self.run(rate, step_seconds, true).await?.passed);
        }
        let mut best = None;
        if let Some(mut bracket) = stairs.estimate().map(Bracket::from) {
            while let Some(rate) = bracket.next().filter(|_| !self.is_void()) {
                let run = self.run(rate, seconds, true).await?;
                bracket.record(rate, run.passed, run.sample.slowest(0.99).1 < ROOM * self.limit_ms);
                best = Some(run).filter(|run| run.passed).or(best);
            }
        }
        match best {
            Some(best) => Ok(best),
            // A moderate load says more than a trickle would.
            None => self.run((peak * 0.3).max(LEAST_RATE), seconds, false).await,
        }
    }

    /// Offers more than the servers can answer, so that every connection is always busy.
    pub async fn saturate(&mut self, first: f64, warm_up: u64, seconds: u64) -> Result<Run> {
        let (mut rate, mut sample, mut before) = (first, Sample::default(), Counters::default());
        for second in 0..warm_up + seconds {
            if second == warm_up {
                (sample, before) = (Sample::default(), self.servers.counters().await);
                self.take();
            }
            self.engine.set_rate(rate);
            tokio::time::sleep(SECOND).await;
            let latest = self.take();
            rate = rate.max(latest.per_second(latest.answered()) * EXCESS);
            sample.add(&latest);
        }
        let counters = self.servers.counters().await.since(before);
        self.engine.drain().await?;
        self.take();
        let run = Run::new(rate, sample, counters, self.limit_ms);
        self.log(&run);
        Ok(run)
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
