//! One run from start to verdict, and many side by side.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use futures::stream::{FuturesUnordered, TryStreamExt};
use tokio::time::{Instant, sleep, timeout};
use tributary_host::memory::Stalls;
use tributary_host::{Bug, Traffic, watch};
use tributary_schema::KeyHash;

use crate::client::Client;
use crate::dice::Dice;
use crate::faults::{self, Cue, Damage, Track};
use crate::history::{Counts, History};
use crate::observer::{self, Observer};
use crate::queries::{self, Query};
use crate::scenario::Scenario;
use crate::tables::{ACCOUNTS, MEMBERS, TABLES};
use crate::{Connection, Contest, Fleet, Verdict, calm, faltering, oracle, recoveries};

/// In real time. A run that takes longer is taken to be in a loop that never waits.
const WATCHDOG: Duration = Duration::from_secs(300);
const STACK_BYTES: usize = 32 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub seed: u64,
    pub verdict: Verdict,
    pub counts: Counts,
    /// Of every answer that any client got, and how long it took.
    pub fingerprint: u64,
}

impl Report {
    pub(crate) fn failed(seed: u64, why: &str) -> Report {
        Report { seed, verdict: Err(why.into()), counts: Counts::default(), fingerprint: 0 }
    }

    /// What went wrong, and the command that makes it happen again.
    pub fn failure(&self) -> Option<String> {
        let (seed, why) = (self.seed, self.verdict.as_ref().err()?);
        let replay = format!("cargo run --release -p tributary-sim -- --seeds {seed} --verbose");
        Some(format!("seed {seed}: {why}\n  replay: {replay}"))
    }
}

/// What the actors of one run share.
pub(crate) struct World {
    pub scenario: Scenario,
    pub fleet: Fleet,
    pub queries: Vec<Query>,
    pub history: RefCell<History>,
    pub cues: watch::Sender<Option<Cue>>,
}

impl World {
    pub fn cue(&self, cue: Cue) {
        self.cues.send_replace(Some(cue));
    }

    /// Makes a machine's disk sound, and starts it if it has stopped.
    pub fn repair(&self, index: usize) {
        let disk = self.fleet.machine(index).disk.borrow().clone();
        disk.set_full(false, false);
        disk.set_latency(self.scenario.sync_latency);
        self.fleet.boot(index);
    }
}

/// Runs the seeds on this many threads, and hands over each report as it comes.
pub fn run_all(seeds: Range<u64>, bug: Option<Bug>, threads: usize, mut take: impl FnMut(Report)) {
    let (seeds, (sender, reports)) = (&Mutex::new(seeds), mpsc::sync_channel(threads));
    let next = || seeds.lock().expect("nothing panics with it").next();
    thread::scope(|scope| {
        for sender in vec![sender; threads] {
            scope.spawn(move || {
                std::iter::from_fn(next).try_for_each(|it| sender.send(run(it, bug)))
            });
        }
        reports.into_iter().for_each(&mut take);
    });
}

/// On a thread of its own, which is named after the seed so that a panic says which it was.
pub fn run(seed: u64, bug: Option<Bug>) -> Report {
    let (sender, report) = mpsc::channel();
    let simulate = move || {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().expect("it needs no I/O");
        let report = runtime.block_on(simulate(seed, bug));
        drop(runtime);
        _ = sender.send(report);
    };
    let thread = thread::Builder::new().name(format!("seed {seed}")).stack_size(STACK_BYTES);
    thread.spawn(simulate).expect("there is room for a thread");
    report.recv_timeout(WATCHDOG).unwrap_or_else(|error| match error {
        RecvTimeoutError::Timeout => Report::failed(seed, "the run does not end"),
        RecvTimeoutError::Disconnected => Report::failed(seed, "the run panicked"),
    })
}

async fn simulate(seed: u64, bug: Option<Bug>) -> Report {
    if seed >= recoveries::FIRST_SEED {
        return recoveries::simulate(seed, bug).await;
    }
    let mut dice = Dice::new(seed);
    let mut scenario = Scenario::draw(seed, &mut dice);
    scenario.layout.bug = bug;
    KeyHash::narrow(scenario.hash_mask);
    tracing::info!("{scenario:?}");
    let fleet = match timeout(calm::PATIENCE, Fleet::start(seed, scenario.layout.clone())).await {
        Ok(Ok(fleet)) => fleet,
        Ok(Err(why)) => return Report::failed(seed, &why),
        Err(_) => return Report::failed(seed, "the cluster does not start"),
    };
    let (queries, history, cues) =
        (queries::all(scenario.limit, scenario.has_sums), Default::default(), Default::default());
    let world = World { scenario, fleet, queries, history, cues };
    let verdict = judge(&world, &mut dice).await;
    if verdict.is_err() {
        world.fleet.nodes().iter().for_each(|node| tracing::info!("{:?}", node.cluster.status()));
    }
    let history = world.history.borrow();
    let verdict = world.fleet.check_alive().and(verdict).and(world.fleet.check_consistent());
    Report { seed, verdict, counts: history.counts, fingerprint: history.fingerprint() }
}

async fn judge(world: &World, dice: &mut Dice) -> Verdict {
    let mut connection = world.fleet.connect(0).ok_or("the first node has stopped")?;
    for table in &TABLES {
        define(&mut connection, &table.create()).await?;
        define(&mut connection, &observer::create_cache(table)).await?;
    }
    if world.scenario.faltering > 0.0 {
        define(&mut connection, faltering::TABLE).await?;
    }
    let catalog = connection.node.cluster.catalog();
    let observer = Observer::new(world, &catalog, connection.epoch());
    let phases = async {
        populate(world, &mut connection, dice).await?;
        let contest = match world.scenario.contenders {
            0 => None,
            _ => Some(Contest::open(&world.fleet).await?),
        };
        storm(world, contest.as_ref(), dice).await?;
        tracing::info!("the faults are over");
        calm::check(world, dice).await?;
        match contest {
            Some(contest) => contest.judge(&world.fleet).await.map(|it| tracing::info!("{it:?}")),
            None => Ok(()),
        }
    };
    tokio::select! {
        biased;
        verdict = observer.run() => verdict?,
        verdict = phases => verdict?,
    }
    let mut history = world.history.borrow_mut();
    history.check_acknowledged()?;
    oracle::check_reads(&mut history, &catalog, &world.queries)
}

async fn define(connection: &mut Connection, sql: &str) -> Verdict {
    connection.execute(sql, &[]).await.map(drop).map_err(|error| format!("{sql}: {error}"))
}

/// Loads the first rows, and makes the caches on top of them.
async fn populate(world: &World, connection: &mut Connection, dice: &mut Dice) -> Verdict {
    let mut client = Client::new(world, dice.fork(), 0)?;
    client.write(|drafter| drafter.open_accounts()).await?;
    for table in 0..ACCOUNTS {
        let rows = if table == MEMBERS { 3 } else { world.scenario.scale.threads * 2 };
        client.write(|drafter| drafter.insert_many(table, rows)).await?;
    }
    for &query in &world.scenario.queries {
        define(connection, &world.queries[query].create_cache()).await?;
    }
    // The other clients take the accounts for granted.
    while world.fleet.nodes().iter().any(|node| node.cluster.floor() < connection.epoch()) {
        sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

fn set_queueing(fleet: &Fleet, queueing: Option<Duration>) {
    for node in fleet.nodes() {
        node.host.set_traffic(Traffic { queueing, ..node.host.traffic() });
    }
}

/// Clients and faults, side by side. It ends with every fault undone.
async fn storm(world: &World, contest: Option<&Contest>, dice: &mut Dice) -> Verdict {
    let World { scenario, fleet, .. } = world;
    fleet.network.set_conditions(scenario.conditions);
    fleet.network.set_stalls(scenario.stalls);
    // Where tasks wait for a core, so do requests, and background work gives way to them.
    set_queueing(fleet, (scenario.stalls.probability > 0.0).then_some(scenario.stalls.longest));
    fleet.members().into_iter().for_each(|index| world.repair(index));
    let (until, damage) = (Instant::now() + scenario.duration, &Damage::default());
    let actors = FuturesUnordered::<LocalBoxFuture<Verdict>>::new();
    for _ in 0..scenario.clients {
        actors.push(Client::new(world, dice.fork(), 0)?.work(until).boxed_local());
    }
    actors.push(Client::new(world, dice.fork(), 0)?.administer(until).boxed_local());
    for contest in contest.into_iter().cycle().take(scenario.contenders) {
        let goes_on = move || Instant::now() < until;
        actors.push(contest.contend(fleet, (dice.seed(), None), goes_on).boxed_local());
    }
    for _ in 0..scenario.lanes {
        actors.push(Track { world, fleet, damage, dice: dice.fork() }.run(until).boxed_local());
    }
    if scenario.faltering > 0.0 {
        actors.push(faltering::run(world, dice.fork(), until).boxed_local());
    }
    actors.push(faults::split_shards(world, dice.fork(), until).map(Ok).boxed_local());
    let ended = timeout(2 * scenario.duration + calm::PATIENCE, actors.try_collect::<()>()).await;
    ended.map_err(|_| format!("a drain does not end: {:?}", fleet.ailment()))??;
    fleet.network.set_stalls(Stalls::default());
    set_queueing(fleet, None);
    fleet.members().into_iter().for_each(|index| world.repair(index));
    Ok(())
}
