//! What all scenarios share: a loaded cluster, engines, a clock of seconds, bars and the report.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};
use tokio_postgres::Client;

use crate::client::{PATIENCE, System, Target};
use crate::command::Output;
use crate::command::report::LIMIT_MS;
use crate::command::search::Search;
use crate::command::setup::{Facts, Setup, Stage};
use crate::engine::{Engine, Mix, Sample, Settings};
use crate::job::Read;
use crate::machine::Cpus;
use crate::model::Model;
use crate::series::{Series, brief};
use crate::servers::Servers;
use crate::verify::verify;

const SECOND: Duration = Duration::from_secs(1);
/// The step of the series in which a failover is to be seen.
pub const TENTH: Duration = Duration::from_millis(100);
const COLD_KEYS_CHECKED: u64 = 1000;
/// The compact series and the bars together are no longer than this.
const LAST_WORDS: usize = 1500;

#[derive(clap::Args)]
pub struct Common {
    /// Write the series here, as NAME.csv and NAME.svg
    #[arg(long, value_name = "DIR", default_value = "target/scenarios")]
    out: PathBuf,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    pub(super) setup: Setup,
}

/// Quillhouse's traffic, at a share of the most that the cluster can serve.
#[derive(clap::Args)]
pub struct Background {
    /// The highest rate within the limit, as `tributary bench` finds it [default: a short search]
    #[arg(long, value_name = "R")]
    peak: Option<NonZeroU64>,
    /// Seconds of load before anything is measured
    #[arg(long, value_name = "SECONDS", default_value_t = 15)]
    warmup: u64,
    /// The limit on each query's p99, in milliseconds
    #[arg(long, value_name = "MS", default_value_t = LIMIT_MS)]
    pub limit: f64,
}

#[derive(Serialize)]
struct Bar {
    what: String,
    measured: f64,
    wanted: String,
    met: bool,
}

pub struct Scene<'a> {
    name: &'static str,
    common: &'a Common,
    pub servers: Servers,
    pub model: Arc<Model>,
    pub generator: Cpus,
    pub facts: Facts,
    pub series: Series,
    /// Everything that any engine did.
    pub total: Sample,
    /// Conditions and figures that have no bar.
    pub notes: Vec<String>,
    bars: Vec<Bar>,
    /// The bars that were missed, of those that fail the command.
    broken: Vec<String>,
    tick: Instant,
}

impl Common {
    /// For a scenario that needs many keys to be resident, each after a read or two.
    pub fn keep_every_key(&mut self) {
        self.setup.variable = Some(("TRIBUTARY_THRIFT", "never"));
    }

    pub async fn open(&self, name: &'static str) -> Result<Scene<'_>> {
        ensure!(self.setup.target == System::Tributary, "scenarios are only for Tributary");
        let is_fresh_or_remote = !self.setup.skip_load || !self.setup.hosts.is_empty();
        ensure!(is_fresh_or_remote, "a scenario needs fresh data, to check its answers");
        std::fs::create_dir_all(&self.out)
            .with_context(|| format!("cannot make {}", self.out.display()))?;
        let mut stage = self.setup.start().await?;
        self.setup.load(&mut stage).await?;
        let Stage { servers, model, generator, facts } = stage;
        let (series, total, notes, bars, broken) = Default::default();
        let (common, tick) = (self, Instant::now());
        Ok(Scene {
            name,
            common,
            servers,
            model,
            generator,
            facts,
            series,
            total,
            notes,
            bars,
            broken,
            tick,
        })
    }
}

impl Background {
    /// Returns a warm engine that is running at `share` of the peak, and the peak.
    pub async fn start(&self, scene: &mut Scene<'_>, share: f64) -> Result<(Engine, f64)> {
        self.start_with(Mix::QUILLHOUSE, scene, share).await
    }

    pub async fn start_with(
        &self,
        mix: Mix,
        scene: &mut Scene<'_>,
        share: f64,
    ) -> Result<(Engine, f64)> {
        let mut search = Search {
            engine: scene.engine(mix).await?,
            servers: &scene.servers,
            limit_ms: self.limit,
            strict: true,
            total: Sample::default(),
            steps: Vec::new(),
        };
        let first = 1000.0 * scene.facts.server_cores as f64;
        let given = self.peak.map(|peak| peak.get() as f64);
        let most = given.map_or(f64::INFINITY, |peak| peak * share);
        let reached = search.warm_up(self.warmup, first, most).await?;
        let peak = match given {
            Some(peak) => peak,
            None => search.highest(reached, 2, 5).await?.rate,
        };
        scene.total.add(&search.total);
        scene.notes.push(format!("{:.0}% of a peak of {peak:.0}/s", share * 100.0));
        search.engine.set_rate(peak * share);
        Ok((search.engine, peak))
    }
}

impl Scene<'_> {
    pub async fn engine(&self, mix: Mix) -> Result<Engine> {
        self.engine_on(&self.servers.target, mix).await
    }

    pub async fn engine_on(&self, target: &Target, mix: Mix) -> Result<Engine> {
        let (target, cpus) = (target.clone(), self.generator.clone());
        let settings = Settings {
            target,
            cpus,
            connections: self.facts.connections,
            pipeline: 1,
            polls: self.facts.generator_polls,
        };
        Engine::start_with(mix, settings, self.model.clone()).await
    }

    /// One of the generator's cores, which later engines leave alone unless it is the last.
    pub fn take_core(&mut self) -> Cpus {
        let core = self.generator.slice(0, 1).expect("there is a core");
        self.generator = self.generator.slice(1, usize::MAX).unwrap_or(core.clone());
        core
    }

    /// Waits for the end of this second. After a long interruption, a new one starts.
    pub async fn second(&mut self) {
        if self.tick.elapsed() > SECOND / 2 {
            self.tick = Instant::now();
        }
        self.tick += SECOND;
        sleep_until(self.tick).await;
    }

    /// The same for a step of the series.
    pub async fn step(&mut self) {
        self.tick = (self.tick + self.series.step()).max(Instant::now() + self.series.step() / 2);
        sleep_until(self.tick).await;
    }

    pub fn take(&mut self, engine: &mut Engine) -> Sample {
        let sample = engine.take();
        self.total.add(&sample);
        sample
    }

    pub fn record(&mut self, values: &[(&str, f64)]) {
        self.series.push(values);
        let values = values.iter().map(|(name, value)| format!("  {name} {}", brief(*value)));
        let time = self.series.step() * self.series.len() as u32;
        eprintln!("{:>4} s{}", brief(time.as_secs_f64()), values.collect::<String>());
    }

    /// Returns what happened since the engine's last sample.
    pub async fn stop(&mut self, mut engine: Engine) -> Result<Sample> {
        engine.drain().await?;
        Ok(self.take(&mut engine))
    }

    pub fn at_most(&mut self, what: &str, measured: f64, most: f64) {
        let wanted = format!("<= {}", brief(most));
        self.bars.push(Bar { what: what.into(), measured, wanted, met: measured <= most });
    }

    pub fn at_least(&mut self, what: &str, measured: f64, least: f64) {
        let wanted = format!(">= {}", brief(least));
        self.bars.push(Bar { what: what.into(), measured, wanted, met: measured >= least });
    }

    /// Makes the last bar fail the command. It must be one that a slow machine meets too.
    pub fn insist(&mut self) {
        self.broken.extend(self.bars.last().filter(|bar| !bar.met).map(|bar| bar.what.clone()));
    }

    /// Checks the results against the model, and reports. Every engine must have been stopped.
    pub async fn close(mut self) -> Result<()> {
        eprintln!("checking");
        let (target, threads) = (&self.servers.target, self.generator.len());
        self.total.add(&verify(target, &self.model, COLD_KEYS_CHECKED, threads).await?.findings);
        self.at_most("wrong answers or lost writes", self.total.wrong as f64, 0.0);
        self.total.complaints.iter().for_each(|complaint| println!("wrong: {complaint}"));
        if self.series.len() > 0 {
            let file = self.common.out.join(self.name);
            std::fs::write(file.with_extension("csv"), self.series.csv())?;
            std::fs::write(file.with_extension("svg"), self.series.svg(self.name))?;
        }
        self.common.output.emit(&serde_json::json!({
            "setup": self.facts, "notes": self.notes, "bars": self.bars, "series": self.series
        }))?;
        let verdict = self.verdict();
        println!("{}{verdict}", self.series.compact(LAST_WORDS.saturating_sub(verdict.len() + 1)));
        ensure!(self.total.wrong == 0, "the run is void");
        ensure!(self.broken.is_empty(), "a promise was broken: {}", self.broken.join("; "));
        Ok(())
    }

    fn verdict(&self) -> String {
        let line = |Bar { what, measured, wanted, met }: &Bar| {
            let outcome = if *met { "met" } else { "MISSED" };
            format!("{outcome}: {what}: {} ({wanted})\n", brief(*measured))
        };
        let Facts { scale, nodes, server_cores, .. } = self.facts;
        format!(
            "{}{}: {} of {} bars met (scale {scale}, {nodes} nodes, {server_cores} cores; {})",
            self.bars.iter().map(line).collect::<String>(),
            self.name,
            self.bars.iter().filter(|bar| bar.met).count(),
            self.bars.len(),
            self.notes.join("; ")
        )
    }
}

/// Runs a statement, again for as long as it is refused.
pub async fn execute(client: &Client, sql: &str) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match client.batch_execute(sql).await {
            Err(error) if has_code(&error, "40001") && Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            outcome => return outcome.with_context(|| sql.to_string()),
        }
    }
}

pub fn has_code(error: &tokio_postgres::Error, wanted: &str) -> bool {
    error.code().is_some_and(|code| code.code() == wanted)
}

pub async fn evict(client: &Client, Read { query, key }: Read) -> Result<()> {
    let argument = if query.sql().contains("$1") { format!("({key})") } else { String::new() };
    execute(client, &format!("EVICT CACHE {} {argument}", query.name())).await
}

/// How many seconds passed before the values came within the limit, to stay there for five.
pub fn seconds_to_recover(values: &[f64], limit: f64) -> f64 {
    let is_calm = |values: &[f64]| values.iter().all(|value| *value <= limit);
    let mut windows = values.windows(values.len().clamp(1, 5));
    windows.position(is_calm).map_or(f64::INFINITY, |seconds| seconds as f64)
}

/// The p99 of the slowest query. A second in which nothing was answered took at least that second.
pub fn p99(sample: &Sample) -> f64 {
    if sample.read_count() == 0 { 1000.0 } else { sample.slowest(0.99).1 }
}
