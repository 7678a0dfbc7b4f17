//! Quillhouse at one rate after another, without a pause, and recorded second by second.
//!
//! A search cannot be shared among machines, but a timetable can: generators that are given the same
//! start change their rates together, and their seconds add up. Answers are judged as in the main
//! benchmark.

use std::collections::BTreeMap;
use std::num::{NonZeroU64, NonZeroUsize};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use super::Output;
use super::report::{Checks, LIMIT_MS, Measured};
use super::search::Run;
use super::setup::{Facts, Setup, Stage};
use crate::engine::{Engine, Mix, Sample, Settings};
use crate::job::{Query, WRITE_SHARE};
use crate::keys::unix_micros;
use crate::series::Series;
use crate::servers::watch_readiness;
use crate::verify::verify;

const SECOND: Duration = Duration::from_secs(1);
const COLD_KEYS_CHECKED: u64 = 1000;

#[derive(clap::Args)]
pub struct Options {
    /// Requests per second from this machine, and for how many seconds, such as 5000x10,8000x30
    #[arg(long, value_name = "RxSECONDS,...", value_delimiter = ',', required = true)]
    steps: Vec<Step>,
    /// Begin at this Unix time [default: at once]
    #[arg(long, value_name = "SECONDS")]
    at: Option<u32>,
    /// The share of requests that are writes. Any other than the default is not Quillhouse's mix
    #[arg(long, value_name = "SHARE", default_value_t = WRITE_SHARE)]
    write_share: f64,
    /// Send to only the first N of --hosts. The rest take over if those fail, and show how soon writes are visible
    #[arg(long, value_name = "N", requires = "hosts")]
    near: Option<NonZeroUsize>,
    /// The HTTP addresses of --hosts, in their order. A lost connection then goes to a node that is ready
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires = "near")]
    ready: Vec<String>,
    /// Send the driver's bytes without the driver, which costs the generator much less
    #[arg(long, conflicts_with_all = ["target", "secure", "follow"])]
    lean: bool,
    /// The limit on each query's p99, in milliseconds
    #[arg(long, value_name = "MS", default_value_t = LIMIT_MS)]
    limit: f64,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    setup: Setup,
}

#[derive(Clone, Copy)]
struct Step {
    rate: f64,
    seconds: u64,
}

impl FromStr for Step {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Step, Self::Err> {
        let parse = |(rate, seconds): (&str, &str)| {
            let (rate, seconds): (u32, NonZeroU64) = (rate.parse().ok()?, seconds.parse().ok()?);
            Some(Step { rate: rate.into(), seconds: seconds.get() })
        };
        text.split_once('x').and_then(parse).ok_or("expected a step such as 5000x10")
    }
}

#[derive(Serialize)]
struct Report {
    setup: Facts,
    write_share: f64,
    steps: Vec<Measured>,
    /// For each step, the [buckets](crate::engine::Latencies::buckets) of each query, of writes and of their showing.
    histograms: Vec<BTreeMap<&'static str, BTreeMap<u64, u64>>>,
    series: Series,
    checks: Checks,
}

struct Ramp {
    stage: Stage,
    engine: Engine,
    tick: Instant,
    series: Series,
    total: Sample,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        ensure!((0.0..=1.0).contains(&self.write_share), "--write-share is from 0 to 1");
        let matches = self.ready.is_empty() || self.ready.len() == self.setup.hosts.len();
        ensure!(matches, "--ready needs an address for each of --hosts");
        let mut ramp = self.prepare().await?;
        let (mut steps, mut histograms) = (Vec::new(), Vec::new());
        for step in &self.steps {
            let run = ramp.run(*step, self.limit).await;
            let memory = ramp.stage.servers.peak_memory(&run.counters);
            steps.push(Measured::new(&ramp.stage.facts, &run, memory));
            let reads = Query::ALL.map(|query| (query.name(), run.sample.read(query)));
            let writes =
                [("write_ack", &run.sample.writes), ("write_to_visible", &run.sample.visible)];
            let all = reads.into_iter().chain(writes);
            histograms.push(all.map(|(name, it)| (name, it.buckets())).collect());
        }
        let Ramp {
            stage: Stage { servers, model, facts, .. }, mut engine, series, mut total, ..
        } = ramp;
        engine.drain().await?;
        total.add(&engine.take());
        drop(engine);
        let threads = facts.generator_cores;
        let verified = verify(&servers.target, &model, COLD_KEYS_CHECKED, threads).await?;
        let checks = Checks::new(model.complete, &total, &verified);
        steps.iter().for_each(|step| println!("{step}"));
        print!("{checks}");
        let (wrong, write_share) = (checks.wrong(), self.write_share);
        self.output.emit(&Report {
            setup: facts,
            write_share,
            steps,
            histograms,
            series,
            checks,
        })?;
        ensure!(wrong == 0, "the run is void: {wrong} wrong answers or lost writes");
        Ok(())
    }

    /// Returns when it is time to begin.
    async fn prepare(&self) -> Result<Ramp> {
        let mut stage = self.setup.start().await?;
        self.setup.load(&mut stage).await?;
        stage.servers.target.spreads = self.near.is_some();
        stage.servers.target.lean = self.lean;
        let unready = stage.servers.target.unready.clone();
        tokio::task::spawn_local(watch_readiness(self.ready.clone(), unready));
        let (target, cpus) = (stage.servers.target.clone(), stage.generator.clone());
        let settings = Settings {
            target,
            cpus,
            connections: stage.facts.connections,
            pipeline: 1,
            polls: stage.facts.generator_polls,
        };
        let near = self.near.map_or(usize::MAX, NonZeroUsize::get);
        let mix = Mix { write_share: self.write_share, near, ..Mix::QUILLHOUSE };
        let mut engine = Engine::start_with(mix, settings, stage.model.clone()).await?;
        let early = self.at.map_or(0, |at| i64::from(at) * 1_000_000 - unix_micros());
        ensure!(early >= 0, "ready only {:.1} s after --at", early as f64 / -1e6);
        let tick = Instant::now() + Duration::from_micros(early.unsigned_abs());
        sleep_until(tick).await;
        let total = engine.take();
        Ok(Ramp { stage, engine, tick, series: Series::default(), total })
    }
}

impl Ramp {
    async fn run(&mut self, Step { rate, seconds }: Step, limit_ms: f64) -> Run {
        self.engine.set_rate(rate);
        let before = self.stage.servers.counters().await;
        let mut sample = Sample::default();
        for _ in 0..seconds {
            self.tick += SECOND;
            sleep_until(self.tick).await;
            let second = self.engine.take();
            self.series.push(&[
                ("reads/s", second.per_second(second.read_count())),
                ("writes/s", second.per_second(second.writes.count())),
                ("retries", second.retries as f64),
                ("read_p99_ms", second.slowest(0.99).1),
                ("longest_write_ms", second.writes.millis(1.0)),
            ]);
            sample.add(&second);
        }
        self.total.add(&sample);
        Run::new(rate, sample, self.stage.servers.counters().await.since(before), limit_ms)
    }
}
