//! One run, from an empty cluster to a history: on local processes, or on given hosts.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::backup;
use crate::cluster::{Cluster, Config, Postgres};
use crate::fault::{Kind, Saboteur};
use crate::history::{Event, Micros, Recorder, SECOND, Span, seconds};
use crate::load::{Connection, Extras, Load, Target, Upstream};
use crate::model::traps::Trap;

/// A fault from outside is noticed late, so this much time before it is not counted as healthy.
const NOTICE: Micros = 5 * SECOND;
/// How long hosts get to come back once the time is up.
const RETURN: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub struct Options {
    /// What to do to the cluster
    #[arg(long, value_enum, default_value = "mixed")]
    pub fault: Kind,
    /// How long to go on beginning faults; there is always at least one
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// Chooses the faults, their aim and the clients' statements, though not their timing
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// How many nodes to start
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=64))]
    pub nodes: u8,
    /// How many shards to begin with [default: one for each node, and at least 6]
    #[arg(long, conflicts_with = "hosts")]
    pub shards: Option<usize>,
    /// Each node's budget for cached results
    #[arg(long, default_value = "2MiB", value_name = "SIZE")]
    pub cache_memory: String,
    /// Have the nodes repeat replies and fill parked results directly, as they do under load
    #[arg(long, conflicts_with = "hosts")]
    pub thrifty: bool,
    /// Give even a few nodes the relays and the schedule of a large cluster
    #[arg(long, conflicts_with = "hosts")]
    pub relays: bool,
    /// Use TLS and passwords everywhere, and try to get past them
    #[arg(long, conflicts_with = "hosts")]
    pub secure: bool,
    /// Take backups meanwhile, and at the end restore and read each
    #[arg(long, conflicts_with = "hosts")]
    pub backups: bool,
    /// Put the cluster in front of a PostgreSQL, to which some writers go directly
    #[arg(long, conflicts_with_all = ["hosts", "secure", "backups"])]
    pub follow: bool,
    /// Have it keep PostgreSQL's replies, and add readers that go between those, the caches and PostgreSQL
    #[arg(long, requires = "follow")]
    pub kept: bool,
    /// How many rows the one transaction of the fault huge-write changes
    #[arg(long, default_value_t = 1_000_000, value_name = "N")]
    pub huge_rows: i64,
    /// Add clients that migrate and truncate tables in transactions, and that count and insert rows
    #[arg(long, conflicts_with = "follow")]
    pub migrations: bool,
    /// Add readers of more kinds of joins, of subqueries, of a union and of a list of keys
    #[arg(long)]
    pub joins: bool,
    /// Add clients that each make one narrow kind of request: those that are named, or else all
    #[arg(long, value_enum, value_delimiter = ',', num_args = 0..=1, conflicts_with = "follow")]
    #[arg(default_missing_values = ["migrate", "truncate", "rename", "search", "sum", "constrain", "large"])]
    pub traps: Vec<Trap>,
    /// Add clients that race to write parents and children, under every kind of foreign key
    #[arg(long)]
    pub foreign_keys: bool,
    /// Add clients that take turns under row locks and advisory locks, and share a queue of jobs
    #[arg(long)]
    pub locks: bool,
    /// Add so many threads and votes that no query shows, and readers that nearly always miss
    #[arg(long, default_value_t = 0, value_name = "ROWS")]
    pub ballast: i64,
    /// Add readers that never rest, so that the nodes poll
    #[arg(long)]
    pub rush: bool,
    /// Multiplies the limits on time, for a busy machine; it loosens nothing else
    #[arg(long, default_value_t = 1.0)]
    pub slack: f64,
    /// The program to test [default: the `tributary` beside this one]
    #[arg(long, value_name = "PATH")]
    pub binary: Option<PathBuf>,
    /// Use a fresh cluster at these SQL addresses or URLs, and leave the faults to someone else
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    pub hosts: Vec<String>,
    /// Run without namespaces, and skip the faults that need a firewall
    #[arg(long)]
    pub unprivileged: bool,
}

impl Options {
    /// Proxies hide that a node has died, since they still accept its connections. So only odd
    /// seeds of a mixed run have them, and with them delays.
    fn kinds(&self) -> Result<Vec<Kind>> {
        let has_nodes = |kind: &Kind| self.nodes >= kind.least_nodes();
        let has_firewall = |kind: &Kind| !(self.unprivileged && kind.needs_firewall());
        ensure!(has_nodes(&self.fault), "this fault needs {} nodes", self.fault.least_nodes());
        ensure!(has_firewall(&self.fault), "this fault needs a firewall");
        ensure!(self.follow || !self.fault.needs_postgres(), "this fault needs --follow");
        let mixes = |kind: &Kind| match kind {
            _ if kind.needs_postgres() => self.follow && has_firewall(kind),
            Kind::None | Kind::Mixed | Kind::Grow | Kind::OldDisks | Kind::EmptyDisks => false,
            Kind::LateWitnesses | Kind::FalseResume | Kind::DyingSuccessor => false,
            // Amid other faults, the two that are left may have had no time to pledge.
            Kind::CrashBesideDead => false,
            // The others take every node to have a disk.
            Kind::Autoscale => false,
            Kind::Delay => has_nodes(kind) && self.seed % 2 == 1,
            _ => has_nodes(kind) && has_firewall(kind),
        };
        Ok(match self.fault {
            Kind::None => Vec::new(),
            Kind::Mixed => Kind::value_variants().iter().copied().filter(mixes).collect(),
            kind => vec![kind],
        })
    }

    fn extras(&self) -> Extras {
        let Self { migrations, ballast, joins, foreign_keys, locks, .. } = *self;
        let (traps, is_shared) = (self.traps.clone(), !self.hosts.is_empty());
        Extras { migrations, ballast, joins, foreign_keys, locks, traps, is_shared }
    }

    /// After this long without writes, any node that lacks one has broken the freshness promise.
    fn settling(&self) -> Duration {
        Duration::from_secs_f64(self.slack)
    }
}

/// Runs the load under faults, with the nodes' files in `dir`, and returns what happened.
pub async fn run(options: &Options, dir: PathBuf) -> Result<Vec<Event>> {
    let recorder = Arc::new(Recorder::new());
    let outside = !options.hosts.is_empty();
    let nodes = if outside { options.hosts.len() } else { options.nodes.into() };
    recorder.record(Event::Plan { nodes, faulty: options.fault != Kind::None, outside });
    match outside {
        true => on_hosts(options, &recorder).await?,
        false => on_processes(options, dir, &recorder).await?,
    }
    Ok(recorder.take())
}

async fn on_processes(options: &Options, dir: PathBuf, recorder: &Arc<Recorder>) -> Result<()> {
    let kinds = options.kinds()?;
    let beside = std::env::current_exe()?.with_file_name("tributary");
    let binary = options.binary.clone().unwrap_or(beside);
    ensure!(binary.exists(), "no {}: run `cargo build -p tributary`", binary.display());
    let config = Config {
        binary,
        certs: options.secure.then(|| dir.join("certs")),
        dir,
        nodes: options.nodes.into(),
        shards: options.shards,
        cache_memory: options.cache_memory.clone(),
        thrifty: options.thrifty,
        has_relays: options.relays,
        follows: options.follow,
        keeps_results: options.kept,
        proxied: kinds.contains(&Kind::Delay),
    };
    let mut cluster = Cluster::start(config.clone(), recorder.clone()).await?;
    let bulk_rows = if kinds.contains(&Kind::HugeWrite) { options.huge_rows } else { 1 };
    let upstream = options.follow.then(|| Upstream {
        target: Postgres::target(),
        bulk_rows,
        keeps_results: options.kept,
    });
    let load =
        Load::prepare(recorder.clone(), cluster.targets(), upstream, options.extras()).await?;
    let clients = load.start(options.seed, options.rush);
    let duration = Duration::from_secs(options.seconds);
    let backups = (options.backups)
        .then(|| tokio::spawn(backup::take_some(load.clone(), config.clone(), duration)));
    let saboteur = Saboteur::new(&mut cluster, load.clone(), options.seed);
    let ran = saboteur.run(&kinds, duration).await;
    match ran {
        Ok(()) => load.finish(clients, options.settling()).await,
        Err(error) => {
            recorder.stuck(format!("{error:#}"));
            load.abandon(clients).await;
        }
    }
    let Some(backups) = backups else { return cluster.stop().await };
    let backups = backups.await?;
    cluster.stop().await?;
    for backup in backups {
        if let Err(error) = backup::read_back(backup, &load, &config).await {
            recorder.stuck(format!("a backup to be restored: {error:#}"));
        }
    }
    Ok(())
}

async fn on_hosts(options: &Options, recorder: &Arc<Recorder>) -> Result<()> {
    let target = |(node, sql): (usize, &String)| Target { node, sql: sql.clone(), login: None };
    let targets = (1..).zip(&options.hosts).map(target).collect();
    let load = Load::prepare(recorder.clone(), targets, None, options.extras()).await?;
    let clients = load.start(options.seed, options.rush);
    eprintln!("the load is running: faults may begin in 10 s");
    watch_health(&load, Instant::now() + Duration::from_secs(options.seconds)).await;
    load.finish(clients, options.settling()).await;
    Ok(())
}

/// Records when the hosts are healthy, until the time is up and they are.
async fn watch_health(load: &Load, end: Instant) {
    let recorder = &load.recorder;
    let mut healthy_since = None;
    loop {
        let asked = recorder.now();
        let targets = load.targets();
        let answers = join_all(targets.iter().map(|target| sees_all_up(target, targets.len())));
        let is_healthy = answers.await.into_iter().all(|up| up)
            && load.has_written_since(asked.saturating_sub(2 * SECOND));
        if is_healthy != healthy_since.is_some() {
            eprintln!("{:8.2} s  {}", seconds(asked), if is_healthy { "healthy" } else { "fault" });
        }
        if is_healthy {
            let start = *healthy_since.get_or_insert(recorder.now());
            if Instant::now() >= end {
                return recorder.record(Event::Healthy(recorder.since(start)));
            }
        } else if let Some(start) = healthy_since.take() {
            let end = asked.saturating_sub(NOTICE).max(start);
            recorder.record(Event::Healthy(Span { start, end }));
        } else if Instant::now() >= end + RETURN {
            return recorder.stuck("every host to be up".into());
        }
        sleep(Duration::from_millis(200)).await;
    }
}

async fn sees_all_up(target: &Target, nodes: usize) -> bool {
    let ask = async {
        let connection = Connection::open(target).await?;
        connection.text("SELECT id FROM tributary.nodes WHERE state = 'up'").await
    };
    matches!(timeout(Duration::from_secs(1), ask).await, Ok(Ok(up)) if up.len() >= nodes)
}
