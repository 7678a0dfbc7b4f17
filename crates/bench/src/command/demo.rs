//! `tributary demo`: a small cluster under Quillhouse's traffic, to watch and to poke at.

use std::collections::BTreeSet;
use std::io::{IsTerminal, Write};
use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use super::setup::{Setup, Stage};
use super::until_interrupted;
use crate::client::connect;
use crate::data::Data;
use crate::engine::{Engine, Latencies, Sample, Settings};
use crate::job::Query;
use crate::keys::Season;
use crate::model::Model;
use crate::servers::Counters;

/// Requests a second that PostgreSQL can bear by itself, until every query has a cache.
const GENTLE: f64 = 80.0;

#[derive(clap::Args)]
pub struct Demo {
    /// End after this many seconds of traffic [default: at Ctrl-C]
    #[arg(long, value_name = "N")]
    seconds: Option<u64>,
    /// Requests per second
    #[arg(long, value_name = "R", default_value = "10000")]
    rate: NonZeroU64,
    /// The size of the data; 1 is 60 million users. With --follow the default is 0.0002
    #[arg(long, default_value_t = 0.001, default_value_if("follow", "true", "0.0002"))]
    scale: f64,
    /// Start a PostgreSQL with the site's tables, and put the nodes in front of it
    #[arg(long)]
    follow: bool,
    /// The three nodes take nine ports from here on, and a PostgreSQL the tenth
    #[arg(long, value_name = "P", default_value_t = 7500)]
    base_port: u16,
}

impl Demo {
    pub fn run(self) -> Result<()> {
        until_interrupted(self.show())?;
        println!("\nThe cluster is stopped, and its data removed.");
        Ok(())
    }

    async fn show(self) -> Result<()> {
        let setup = Setup {
            scale: self.scale,
            base_port: self.base_port,
            follow: self.follow,
            automatic: self.follow,
            // Each is a process of PostgreSQL's.
            connections: NonZeroUsize::new(48).filter(|_| self.follow),
            generator_cores: NonZeroUsize::new(1 + self.rate.get() as usize / 30_000),
            ..Setup::default()
        };
        let mut stage = setup.start().await?;
        setup.load(&mut stage).await?;
        invite(&stage);
        let Stage { servers, generator, facts, .. } = stage;
        // Whoever takes up the invitation writes behind the model's back.
        let model =
            Arc::new(Model::new(Data::new(facts.seed, facts.scale)?, facts.zipf, 0, false)?);
        let (target, connections) = (servers.target.clone(), facts.connections);
        let settings = Settings { target, cpus: generator, connections, pipeline: 1, polls: false };
        let mut engine = Engine::start(settings, model).await?;
        let full = self.rate.get() as f64;
        engine.set_rate(if self.follow { GENTLE.min(full) } else { full });
        let mut before = servers.counters().await;
        let (watcher, mut known) = (connect(&servers.target.sql[0]).await?, BTreeSet::new());
        for _ in 0..self.seconds.unwrap_or(u64::MAX) {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let (sample, counters) = (engine.take(), servers.counters().await);
            ensure!(sample.wrong == 0, "{}", sample.complaints.join("\n"));
            if self.follow {
                print_new_caches(&watcher, &mut known).await;
                let answered = sample.per_second(sample.reads.iter().map(Latencies::count).sum());
                if known.len() >= Query::ALL.len() {
                    engine.set_rate((2.0 * answered).max(GENTLE).min(full));
                }
            }
            print_line(&sample, counters.since(std::mem::replace(&mut before, counters)))?;
        }
        Ok(())
    }
}

fn invite(Stage { servers, model, .. }: &Stage) {
    let psql = |node: usize| {
        let (host, port) = servers.target.sql[node].rsplit_once(':').unwrap_or_default();
        format!("psql -h {host} -p {port} -U tributary -c")
    };
    let thread = model.keys.ranked(&model.data, Query::VoteCount, 0, Season::now());
    let (first, dashboard) = (psql(0), &servers.http[0]);
    let (whose, there, second) = match &servers.upstream {
        Some(url) => {
            (" from in front of its PostgreSQL", "behind their backs", format!("psql {url} -c"))
        }
        None => ("", "on another node", psql(1)),
    };
    let report = match servers.upstream {
        Some(_) => {
            "SELECT served_by, cache, calls, spent_ms, saved_ms, reason FROM tributary.queries"
        }
        None => "SHOW CACHES",
    };
    println!(
        "
Three nodes are serving a discussion site{whose}. The dashboard is at http://{dashboard}/

Watch the votes come in, cast one {there}, and see what is cached:
  {first} 'SELECT count(*) AS votes FROM votes WHERE thread_id = {thread}'
  {second} 'INSERT INTO votes VALUES ({thread}, 0)'
  {first} '{report}'

Ctrl-C stops everything.
"
    );
}

/// Whoever has stopped that node, to see what happens, hears of no more.
async fn print_new_caches(client: &Client, known: &mut BTreeSet<String>) {
    let ready = client.query("SELECT name FROM tributary.caches WHERE state = 'ready'", &[]).await;
    for name in ready.unwrap_or_default().iter().map(|row| row.get::<_, String>(0)) {
        if known.insert(name.clone()) {
            println!("{:80}", format!("A cache has appeared: {name}"));
        }
    }
}

fn print_line(sample: &Sample, counters: Counters) -> Result<()> {
    let mut reads = Latencies::default();
    sample.reads.iter().for_each(|query| reads.add(query));
    let mut out = std::io::stdout();
    write!(
        out,
        "{:>7.0} reads/s {:>5.0} writes/s   hits {:>5.1}%   p99 {:>6.2} ms   fresh in {:>5.1} ms{}",
        sample.per_second(reads.count()),
        sample.per_second(sample.writes.count()),
        counters.hit_rate().unwrap_or(0.0) * 100.0,
        reads.millis(0.99),
        sample.visible.millis(0.99),
        if out.is_terminal() { " \r" } else { "\n" }
    )?;
    Ok(out.flush()?)
}
