//! The main benchmark from start to finish: load, warm up, measure, check, report.

use std::num::{NonZeroU64, NonZeroUsize};

use anyhow::{Result, ensure};

use super::Output;
use super::report::{Checks, LIMIT_MS, Measured, Report};
use super::search::Search;
use super::setup::{Setup, Stage};
use crate::client::System;
use crate::engine::{Engine, Sample, Settings};
use crate::ideal::best_hit_rate;
use crate::verify::verify;

/// Where the warm-up starts, in requests per second for each server core.
const FIRST_RATE: f64 = 1000.0;

#[derive(clap::Args)]
pub struct Options {
    /// Requests per second from this machine [default: search for the highest within the limit]
    #[arg(long, value_name = "R")]
    rate: Option<NonZeroU64>,
    /// Measure the most that the servers can answer, whatever the latency
    #[arg(long, conflicts_with = "rate")]
    saturate: bool,
    /// Seconds of the measured run
    #[arg(long, value_name = "SECONDS", default_value = "30")]
    duration: NonZeroU64,
    /// Seconds of load before anything is measured
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    warmup: u64,
    /// Seconds of each step of the search
    #[arg(long, value_name = "SECONDS", default_value = "2")]
    step: NonZeroU64,
    /// The limit on each query's p99, in milliseconds
    #[arg(long, value_name = "MS", default_value_t = LIMIT_MS)]
    limit: f64,
    /// Requests in flight on each connection. Results above 1 are not the main number
    #[arg(long, value_name = "N", default_value = "1")]
    pipeline: NonZeroUsize,
    /// Cold keys of each query to check afterwards, besides the hot, written and absent ones
    #[arg(long, value_name = "N", default_value_t = 50_000)]
    check_keys: u64,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    setup: Setup,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        ensure!(
            self.setup.part.is_none() || (self.setup.skip_load && self.rate.is_some()),
            "with --part, first run `bench load` on each machine, then pass --skip-load and --rate"
        );
        let mut stage = self.setup.start().await?;
        self.setup.load(&mut stage).await?;
        let report = self.measure(stage).await?;
        println!("\n{report}");
        self.output.emit(&report)?;
        println!("{}", report.summary());
        ensure!(
            !report.void,
            "the run is void: {} wrong answers or lost writes",
            report.checks.wrong()
        );
        Ok(())
    }

    async fn measure(&self, stage: Stage) -> Result<Report> {
        let Stage { servers, model, generator, facts } = stage;
        let settings = Settings {
            target: servers.target.clone(),
            cpus: generator,
            connections: facts.connections,
            pipeline: self.pipeline.get(),
            polls: facts.generator_polls,
        };
        servers.processes.reset_peak_memory();
        let mut search = Search {
            engine: Engine::start(settings, model.clone()).await?,
            servers: &servers,
            limit_ms: self.limit,
            // Wrong answers are what this rival is expected to give. They are counted instead.
            strict: facts.target != System::PostgresRedis,
            total: Sample::default(),
            steps: Vec::new(),
        };
        let rate = self.rate.map(|rate| rate.get() as f64);
        let first = FIRST_RATE * facts.server_cores as f64;
        let (most, seconds) = (rate.unwrap_or(f64::INFINITY), self.duration.get());
        let warm_up = if self.saturate { 0 } else { self.warmup };
        let peak = search.warm_up(warm_up, first, most).await?;
        let run = match rate {
            Some(rate) => search.run(rate, seconds, false).await?,
            None if self.saturate => search.saturate(4.0 * first, self.warmup, seconds).await?,
            None => search.highest(peak, self.step.get(), seconds).await?,
        };
        let peak_memory = servers.peak_memory(&run.counters);
        let Search { engine, total, steps, strict, .. } = search;
        drop(engine);
        let (address, used) = (&servers.target.sql[0], run.counters.cache_bytes);
        let best_hit_rate =
            match run.counters.hit_rate().filter(|_| facts.target == System::Tributary) {
                Some(_) => Some(best_hit_rate(address, &model.data, facts.zipf, used).await?),
                None => None,
            };
        eprintln!("checking");
        let verified =
            verify(&servers.target, &model, self.check_keys, facts.generator_cores).await?;
        let checks = Checks::new(model.complete, &total, &verified);
        let void = strict && checks.wrong() > 0;
        Ok(Report {
            limit_ms: self.limit,
            pipeline: self.pipeline.get(),
            searched: rate.is_none(),
            saturated: self.saturate,
            warm_up_peak: peak,
            void,
            measured: Measured::new(&facts, &run, peak_memory),
            best_hit_rate,
            setup: facts,
            checks,
            steps,
        })
    }
}
