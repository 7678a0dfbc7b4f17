//! `tributary bench writes`: what idling, loading and writing cost, on Tributary or a rival.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use tokio_postgres::{Client, Statement};

use super::Output;
use super::saturate::{Pressure, Throughput, Work};
use super::setup::{Facts, Setup, Stage};
use crate::client::{Link, System, Target, connect};
use crate::engine::{Engine, Mix, Reads, Settings};
use crate::job::{Query, Read, Write};
use crate::model::Model;
use crate::verify::verify;

const SETTLE: Duration = Duration::from_secs(2);
const COLD_KEYS_CHECKED: u64 = 1000;
const THE_THREAD: i64 = 1;
const READS_PER_SECOND: f64 = 2000.0;

#[derive(clap::Args)]
pub struct Options {
    /// Seconds of each measurement
    #[arg(long, value_name = "SECONDS", default_value = "5")]
    duration: NonZeroU64,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    setup: Setup,
}

#[derive(Serialize)]
struct Report {
    setup: Facts,
    /// Before anything is loaded.
    idle_cores_busy: f64,
    idle_memory_bytes: u64,
    /// Into a table that no cache reads.
    lone_inserts: Throughput,
    inserts: Throughput,
    /// With the caches filled by the read mix.
    hot_votes: Throughput,
    uniform_votes: Throughput,
    /// While its count and the front page are read.
    votes_on_one: Throughput,
    wrong: u64,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let mut stage = self.setup.start().await?;
        let (idle_cores_busy, idle_memory_bytes) = self.idle(&stage).await;
        self.setup.load(&mut stage).await?;
        let Stage { servers, model, generator, facts } = &stage;
        let (target, seconds) = (&servers.target, self.duration.get());
        let many =
            Pressure { servers, generator, connections: facts.connections, depth: 1, seconds };
        let traffic = |kind| Traffic { target: target.clone(), model: model.clone(), kind };

        let client = connect(&target.sql[0]).await?;
        client
            .batch_execute("CREATE TABLE bench_writes (id bigint PRIMARY KEY, body text NOT NULL)")
            .await?;
        let lone_inserts =
            Pressure { connections: 1, ..many }.apply(Inserts(target.clone())).await?;
        let inserts = many.apply(Inserts(target.clone())).await?;
        client.batch_execute("DROP TABLE bench_writes").await?;

        many.apply(traffic(Kind::Reads)).await?;
        let hot_votes = many.apply(traffic(Kind::HotVotes)).await?;
        let uniform_votes = many.apply(traffic(Kind::UniformVotes)).await?;
        let mut readers = start_readers(&stage).await?;
        let votes_on_one = many.apply(traffic(Kind::VotesOnOne)).await?;
        readers.drain().await?;
        let mut findings =
            verify(target, model, COLD_KEYS_CHECKED, generator.len()).await?.findings;
        findings.add(&readers.take());
        findings.complaints.iter().for_each(|complaint| println!("wrong: {complaint}"));

        let (setup, wrong) = (facts.clone(), findings.wrong);
        let report = Report {
            setup,
            idle_cores_busy,
            idle_memory_bytes,
            lone_inserts,
            inserts,
            hot_votes,
            uniform_votes,
            votes_on_one,
            wrong,
        };
        report.print_table();
        self.output.emit(&report)?;
        report.print_summary();
        ensure!(wrong == 0 || facts.target == System::PostgresRedis, "the run is void");
        Ok(())
    }

    async fn idle(&self, Stage { servers, .. }: &Stage) -> (f64, u64) {
        tokio::time::sleep(SETTLE).await;
        servers.processes.reset_peak_memory();
        let before = servers.counters().await;
        tokio::time::sleep(Duration::from_secs(self.duration.get())).await;
        let counters = servers.counters().await.since(before);
        (counters.cpu_seconds / self.duration.get() as f64, servers.peak_memory(&counters))
    }
}

/// Of what shows [`THE_THREAD`]'s votes. Their answers are judged.
async fn start_readers(Stage { servers, model, generator, .. }: &Stage) -> Result<Engine> {
    let reads = [(Query::VoteCount, THE_THREAD), (Query::FrontPage, 1)];
    let mix = Mix::reading(Reads::Among(reads.map(|(query, key)| Read { query, key }).into()));
    let (target, cpus) = (servers.target.clone(), generator.slice(0, 1).expect("there is a core"));
    let settings = Settings { target, cpus, connections: 24, pipeline: 1, polls: false };
    let readers = Engine::start_with(mix, settings, model.clone()).await?;
    readers.set_rate(READS_PER_SECOND);
    Ok(readers)
}

impl Report {
    fn copied_per_second(&self) -> f64 {
        self.setup.load.map_or(0.0, |load| load.rows as f64 / load.copy_seconds)
    }

    fn print_table(&self) {
        println!("\n{}\n", self.setup);
        println!("                    writes/s  per core  cores busy   p50 ms   p99 ms");
        for (name, row) in [
            ("lone inserts", &self.lone_inserts),
            ("inserts", &self.inserts),
            ("votes, Zipf", &self.hot_votes),
            ("votes, uniform", &self.uniform_votes),
            ("votes, one thread", &self.votes_on_one),
        ] {
            let Throughput { per_second, server_cores_busy, p50_ms, p99_ms, .. } = row;
            let per_core = per_second / self.setup.server_cores as f64;
            println!(
                "{name:<17}{per_second:>11.0} {per_core:>9.0} {server_cores_busy:>11.2} \
                 {p50_ms:>8.2} {p99_ms:>8.2}"
            );
        }
        println!("{:<17}{:>11.0}", "COPY", self.copied_per_second());
        let (percent, memory) = (self.idle_cores_busy * 100.0, ByteSize(self.idle_memory_bytes));
        println!("idle and empty, all servers together: {percent:.1}% of a core, {memory}\n");
    }

    fn print_summary(&self) {
        println!(
            "writes {}: {:.0} votes/s/core (lone p50 {:.2} ms, {:.0} inserts/s, COPY {:.0} rows/s, {} wrong)",
            self.setup.target.name(),
            self.hot_votes.per_second / self.setup.server_cores as f64,
            self.lone_inserts.p50_ms,
            self.inserts.per_second,
            self.copied_per_second(),
            self.wrong
        );
    }
}

struct Inserts(Target);

impl Work for Inserts {
    type Connection = (Client, Statement);

    async fn connect(&self, index: usize) -> Result<Self::Connection> {
        let client = connect(&self.0.sql[index % self.0.sql.len()]).await?;
        let statement = client.prepare("INSERT INTO bench_writes VALUES ($1, $2)").await?;
        Ok((client, statement))
    }

    async fn request(&self, (client, statement): &Self::Connection) -> Result<()> {
        let id: i64 = rand::random();
        let body = crate::prose::text(id as u64, 100);
        loop {
            match client.execute(statement, &[&id, &body]).await {
                Err(error) if error.code().is_some_and(|code| code.code() == "40001") => {}
                outcome => return Ok(outcome.map(drop)?),
            }
        }
    }
}

#[derive(Clone, Copy)]
enum Kind {
    Reads,
    HotVotes,
    UniformVotes,
    VotesOnOne,
}

struct Traffic {
    target: Target,
    model: Arc<Model>,
    kind: Kind,
}

impl Work for Traffic {
    type Connection = Link;

    async fn connect(&self, index: usize) -> Result<Link> {
        Link::open(&self.target, index).await
    }

    async fn request(&self, link: &Link) -> Result<()> {
        let (Model { data, keys, .. }, rng) = (&*self.model, &mut rand::rng());
        let thread = match self.kind {
            Kind::Reads => return link.read(keys.read(data, rng)).await.map(drop),
            Kind::HotVotes => keys.draw(data, Query::VoteCount, rng),
            Kind::VotesOnOne => THE_THREAD,
            Kind::UniformVotes => rand::random_range(1..=data.threads as i64),
        };
        let vote = Write::Vote { thread, user: self.model.new_id() };
        self.model.claim(&vote);
        let (_, effort) = link.write(&vote).await?;
        self.model.acknowledge(&vote, effort.in_doubt);
        Ok(())
    }
}
