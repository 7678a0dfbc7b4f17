//! One application on one system: what is done to it, and in what order.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::time::sleep;
use tokio_postgres::{Client, SimpleQueryMessage};

use super::Options;
use super::report::{Change, Measured, Stretch, Timing};
use crate::apps::{self, Call, Pace, Session, Traffic, World};
use crate::client::{System, connect};
use crate::engine::Latencies;
use crate::machine::{Cpus, own_cpu_time};
use crate::random::hash;
use crate::servers::Servers;

/// By then every acknowledged write shows on every node.
const REST: Duration = Duration::from_secs(1);
/// The sessions of an application that runs beside the one that is measured.
const NEIGHBOURS: usize = 6;

pub struct Trial<'a> {
    pub options: &'a Options,
    pub seed: u64,
    pub world: Arc<World>,
    pub servers: Servers,
    pub generator: Cpus,
    pub connections: usize,
    pub polls: bool,
}

impl Trial<'_> {
    pub async fn measure(self) -> Result<Measured> {
        let load_seconds = self.load(&self.world, self.is_tributary()).await?;
        let session = self.session(0).await?;
        let replayed = self.replay(&session).await?;
        let alone = self.time_alone(&session, replayed.iter().map(|(call, _)| call)).await?;
        let (saturated, _) = self.stretch(Pace::FlatOut, self.options.warmup).await?;
        let (paced, calls) = self.stretch(self.moderate(), 1).await?;
        let (checked, wrong) = match self.is_tributary() && !self.options.keep {
            true => self.check(&calls).await?,
            false => (0, Vec::new()),
        };
        let replayed = replayed.iter().map(|(call, digest)| (call.describe(&self.world), *digest));
        let replayed = replayed.collect();
        Ok(Measured { load_seconds, alone, saturated, paced, checked, wrong, replayed })
    }

    /// Runs without caches, makes every one that any node suggests, and runs again.
    pub async fn take_advice(self) -> Result<Change> {
        self.load(&self.world, false).await?;
        let (before, _) = self.stretch(self.moderate(), self.options.warmup).await?;
        let mut made = Vec::new();
        for address in &self.servers.target.sql {
            let client = connect(address).await?;
            for suggestion in suggestions(&client).await? {
                client.batch_execute(&suggestion).await.with_context(|| suggestion.clone())?;
                made.push(format!("{suggestion:.100}"));
            }
        }
        self.servers.settle(REST).await;
        let (after, _) = self.stretch(self.moderate(), self.options.warmup).await?;
        Ok(Change { app: self.world.app.name.clone(), made, before, after })
    }

    /// Runs alone, and then while another application's sessions go flat out on tables of its own.
    pub async fn beside(self, other: Arc<World>) -> Result<Change> {
        self.load(&self.world, true).await?;
        self.load(&other, true).await?;
        self.stretch(Pace::FlatOut, self.options.warmup).await?;
        let (before, _) = self.stretch(self.moderate(), 1).await?;
        let (made, cpus) = (vec![other.app.name.clone()], self.generator.slice(0, 1));
        let cpus = cpus.expect("there is a core");
        let neighbour = Traffic {
            world: other,
            cpus,
            connections: NEIGHBOURS,
            polls: false,
            ..self.traffic(Pace::FlatOut)
        };
        let measure = async |_: &_| self.stretch(self.moderate(), self.options.warmup).await;
        let (after, _) = neighbour.during(measure).await?;
        Ok(Change { app: self.world.app.name.clone(), made, before, after })
    }

    fn is_tributary(&self) -> bool {
        self.servers.target.system == System::Tributary
    }

    fn moderate(&self) -> Pace {
        let usual = 200 * self.options.server_cores();
        Pace::Rate(self.options.rate.map_or(usual, |rate| rate.get()) as f64)
    }

    async fn session(&self, node: usize) -> Result<Session<'_>> {
        let addresses = &self.servers.target.sql;
        Session::open(&self.world, &addresses[node % addresses.len()]).await
    }

    fn traffic(&self, pace: Pace) -> Traffic {
        let (world, target) = (self.world.clone(), self.servers.target.clone());
        let (cpus, connections, polls) = (self.generator.clone(), self.connections, self.polls);
        Traffic { world, target, cpus, connections, pace, polls }
    }

    /// With the application's caches, or else its indexes. Returns the seconds that it took.
    async fn load(&self, world: &Arc<World>, cached: bool) -> Result<f64> {
        let started = Instant::now();
        let rows = apps::fill(&self.servers.target, world).await?;
        let (copying, client) = (started.elapsed(), connect(&self.servers.target.sql[0]).await?);
        match cached {
            true => apps::create_caches(&client, &world.app).await?,
            false => apps::create_indexes(&client, &world.app).await?,
        }
        if !self.is_tributary() {
            client.batch_execute("CHECKPOINT").await?;
        }
        let seconds = started.elapsed().as_secs_f64();
        eprintln!("copied {rows} rows in {copying:.1?}, and was ready in {seconds:.1} s");
        self.servers.settle((copying / 3).min(REST)).await;
        Ok(seconds)
    }

    /// Serves the seed's first pages one at a time, and returns every call with its answer's digest.
    async fn replay(&self, session: &Session<'_>) -> Result<Vec<(Call, u64)>> {
        let mut answers = Vec::new();
        for number in 0..self.options.replay {
            let dice = hash(!self.seed, number);
            let record = |call: Call, rows: &[_], _| {
                let digest = call.digest(&self.world, rows);
                answers.push((call, digest));
            };
            session.serve(self.world.page(dice), hash(dice, u64::MAX), record).await?;
        }
        Ok(answers)
    }

    /// For each cached query, the first few different calls.
    fn samples<'c>(&self, calls: impl Iterator<Item = &'c Call>) -> Vec<Vec<&'c Call>> {
        let statements = &self.world.app.statements;
        let (mut samples, mut seen) = (vec![Vec::new(); statements.len()], HashSet::new());
        for call in calls.filter(|call| statements[call.statement].cached) {
            if samples[call.statement].len() < self.options.samples && seen.insert(call) {
                samples[call.statement].push(call);
            }
        }
        samples
    }

    /// What each query takes on idle servers when its cache, if it has one, is empty.
    async fn time_alone(
        &self,
        session: &Session<'_>,
        calls: impl Iterator<Item = &Call>,
    ) -> Result<Vec<Timing>> {
        let mut timings = Vec::new();
        for (query, calls) in self.world.app.statements.iter().zip(self.samples(calls)) {
            let mut latencies = Latencies::default();
            for call in calls.iter().cycle().take(self.options.samples) {
                if self.is_tributary() {
                    session.client.batch_execute(&format!("EVICT CACHE {}", query.name)).await?;
                }
                // Neither system is timed while its cores are still awake from the last call.
                sleep(Duration::from_millis(1)).await;
                let sent = Instant::now();
                session.call(call).await.with_context(|| call.describe(&self.world))?;
                latencies.record(sent.elapsed());
            }
            timings.push(Timing::of(&query.name, &latencies));
        }
        Ok(timings)
    }

    /// Measures traffic after so many seconds of it. Also returns some of its last calls.
    async fn stretch(&self, pace: Pace, warmup: u64) -> Result<(Stretch, Vec<Call>)> {
        let traffic = self.traffic(pace);
        let measured = traffic.during(async |meter| {
            sleep(Duration::from_secs(warmup)).await;
            let counters = self.servers.counters().await;
            let (started, cpu, _) = (Instant::now(), own_cpu_time(), meter.take());
            sleep(Duration::from_secs(self.options.duration)).await;
            let (seconds, cpu, tally) = (started.elapsed(), own_cpu_time() - cpu, meter.take());
            let counters = self.servers.counters().await.since(counters);
            let busy = cpu.saturating_sub(tally.idle).div_duration_f64(seconds)
                / self.generator.len() as f64;
            let stretch = Stretch::of(&self.world.app, &tally, seconds, counters, busy);
            eprintln!("{stretch}");
            Ok((stretch, tally.calls.concat()))
        });
        measured.await
    }

    /// Reads what the caches hold after all the writes, drops them, and asks again. Returns the
    /// number of answers compared, and the calls whose answers differed.
    async fn check(&self, calls: &[Call]) -> Result<(usize, Vec<String>)> {
        sleep(REST).await;
        let (calls, mut cached) = (self.samples(calls.iter()).concat(), Vec::new());
        for node in 0..self.servers.target.sql.len() {
            cached.push(self.digests(node, &calls).await?);
        }
        let client = connect(&self.servers.target.sql[0]).await?;
        apps::create_indexes(&client, &self.world.app).await?;
        for query in self.world.app.statements.iter().filter(|query| query.cached) {
            client.batch_execute(&format!("DROP CACHE {}", query.name)).await?;
        }
        let uncached = self.digests(0, &calls).await?;
        let differs = |index: &usize| cached.iter().any(|node| node[*index] != uncached[*index]);
        let complain = |index: usize| {
            format!("{} differs without its cache", calls[index].describe(&self.world))
        };
        Ok((calls.len() * cached.len(), (0..calls.len()).filter(differs).map(complain).collect()))
    }

    async fn digests(&self, node: usize, calls: &[&Call]) -> Result<Vec<u64>> {
        let (session, mut digests) = (self.session(node).await?, Vec::new());
        for call in calls {
            let rows = session.call(call).await.with_context(|| call.describe(&self.world))?;
            digests.push(call.digest(&self.world, &rows));
        }
        Ok(digests)
    }
}

/// The statements that a node suggests, but for those that it has made into comments.
async fn suggestions(client: &Client) -> Result<Vec<String>> {
    let suggestion = |message: &SimpleQueryMessage| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        let mut fields = (0..row.len()).filter_map(|index| row.get(index));
        fields.find(|field| field.starts_with("CREATE CACHE")).map(str::to_owned)
    };
    Ok(client.simple_query("SHOW UNCACHED QUERIES").await?.iter().filter_map(suggestion).collect())
}
