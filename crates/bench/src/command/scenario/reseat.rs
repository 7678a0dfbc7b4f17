//! The second failure: one node of five is dead, another crashes, and only that one comes back.
//!
//! A pool of clients adds to counters on all shards, beside Quillhouse's reads. While both nodes are away, the
//! shards that they share must refuse at once, so that the pool is left to the others. Afterwards they must take
//! writes again without an operator, and every counter must be right.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;
use tokio::time::sleep;
use tokio_postgres::Client;

use super::lost_shard::{choose_victims, keys_by_shard};
use super::scene::{Background, Common, Scene, TENTH, execute, has_code};
use crate::client::{PATIENCE, connect};
use crate::engine::{Engine, Mix, Reads, Sample};
use crate::series::Series;

const CLIENTS: usize = 12;
const PAUSE: Duration = Duration::from_millis(5);
const USUAL_STEPS: usize = 30;
/// After the crash, writes that were in flight keep their connections until the default timeout.
const IN_FLIGHT_STEPS: usize = 55;
const AFTER_STEPS: usize = 100;
const GAUGE: &str = "tributary_shards_without_majority";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Disk {
    Own,
    /// A copy from before the writes began
    Old,
    Empty,
}

#[derive(clap::Args)]
pub struct Options {
    /// What the second node comes back on
    #[arg(long, value_enum, default_value_t = Disk::Own)]
    disk: Disk,
    #[command(flatten)]
    background: Background,
    #[command(flatten)]
    common: Common,
}

#[derive(Default)]
struct Pool {
    /// Each counter's id, and whether its shard is one that the two nodes share.
    keys: Vec<(i64, bool)>,
    /// For each, how many additions were acknowledged, and how many may have been made.
    counts: RefCell<BTreeMap<i64, (i64, i64)>>,
    sound: RefCell<Sample>,
    shared: RefCell<Sample>,
    is_over: Cell<bool>,
}

struct Trial<'a> {
    scene: Scene<'a>,
    readers: Engine,
    pool: &'a Pool,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let mut scene = self.common.open("reseat").await?;
        scene.series = Series::with_step(TENTH);
        let (victims, lost) = choose_victims(&scene).await?;
        let survivors = scene.servers.only(|node| !victims.contains(&node)).target;
        let client = connect(&survivors.sql[0]).await?;
        execute(&client, "CREATE TABLE tallies (id bigint PRIMARY KEY, n bigint)").await?;
        let mut pool = Pool::default();
        for (shard, keys) in keys_by_shard(&client).await? {
            pool.keys.extend(keys.into_iter().map(|key| (key, lost.contains(&shard))));
        }
        pool.keys.sort_unstable();
        let disk = scene.servers.data_dir(victims[1])?;
        let spare = disk.with_extension("spare");
        match self.disk {
            Disk::Own => {}
            Disk::Old => copy_disk(&scene, victims[1], &spare).await?,
            Disk::Empty => std::fs::create_dir(&spare)?,
        }

        let (load, peak) = self.background.start(&mut scene, 0.5).await?;
        scene.stop(load).await?;
        let impatient = Mix { patient: false, ..Mix::reading(Reads::Zipf) };
        let readers = scene.engine_on(&survivors, impatient).await?;
        readers.set_rate(peak / 4.0);
        let mut trial = Trial { scene, readers, pool: &pool };
        let clients = survivors.sql.iter().cycle().take(CLIENTS).enumerate();
        let clients = try_join_all(clients.map(|(index, node)| pool.write(index, node)));
        let spare = (self.disk != Disk::Own).then_some(&*spare);
        let (_, _restarted) = tokio::try_join!(clients, trial.play(victims, spare))?;

        let Trial { mut scene, readers, .. } = trial;
        scene.stop(readers).await?;
        scene.servers.revive()?.await?;
        pool.check(&client, &mut scene.total).await?;
        scene.close().await
    }
}

async fn copy_disk(scene: &Scene<'_>, node: usize, to: &Path) -> Result<()> {
    let mut copy = tokio::process::Command::new("cp");
    copy.arg("-a").arg(scene.servers.data_dir(node)?).arg(to);
    scene.servers.signal(node, Signal::STOP)?;
    let status = copy.status().await;
    scene.servers.signal(node, Signal::CONT)?;
    ensure!(status?.success(), "cannot copy a node's directory");
    Ok(())
}

impl Trial<'_> {
    /// Returns the process of the node that has restarted, on the `spare` directory if there is one.
    async fn play(
        &mut self,
        [dead, crashed]: [usize; 2],
        spare: Option<&Path>,
    ) -> Result<tokio::process::Child> {
        self.observe(USUAL_STEPS).await;
        self.scene.series.mark("kill");
        self.scene.servers.kill(dead)?;
        self.observe(USUAL_STEPS / 2).await;
        let [usual, _] = self.observe(USUAL_STEPS).await;
        self.scene.series.mark("crash");
        self.scene.servers.kill(crashed)?;
        self.observe(IN_FLIGHT_STEPS).await;
        let [sound, shared] = self.observe(USUAL_STEPS).await;
        let rate = 100.0 * sound.writes.count() as f64 / usual.writes.count() as f64;
        self.scene.at_least("writes to sound shards, % of the usual", rate, 90.0);
        self.scene.at_most("p99 of a refusal, ms", shared.refusals.millis(0.99), 10.0);
        self.scene.at_most("writes accepted without a majority", shared.writes.count() as f64, 0.0);
        self.scene.insist();
        let [stopped] = self.scene.servers.totals([GAUGE]).await;
        self.scene.at_least("stopped shards, by the sum of the nodes' gauges", stopped, 1.0);
        self.scene.insist();

        if let Some(spare) = spare {
            let disk = self.scene.servers.data_dir(crashed)?;
            std::fs::rename(&disk, disk.with_extension("crashed"))?;
            std::fs::rename(spare, disk)?;
        }
        let restart = self.scene.series.mark("restart");
        let restarted = self.scene.servers.start_node(crashed)?;
        self.observe(AFTER_STEPS).await;
        let written = &self.scene.series.column("shared_shards'_writes/s")[restart..];
        let resumed = written.iter().position(|writes| *writes > 0.0);
        let seconds = resumed.map_or(f64::INFINITY, |steps| (steps + 1) as f64 / 10.0);
        self.scene.at_most("seconds from the restart until their writes resume", seconds, 3.0);
        self.pool.is_over.set(true);
        Ok(restarted)
    }

    /// Returns what happened meanwhile on the sound shards, and on the shared ones.
    async fn observe(&mut self, steps: usize) -> [Sample; 2] {
        let mut whole = [Sample::default(), Sample::default()];
        for _ in 0..steps {
            self.scene.step().await;
            let reads = self.scene.take(&mut self.readers);
            let (sound, shared) = (self.pool.sound.take(), self.pool.shared.take());
            self.scene.record(&[
                ("sound_shards'_writes/s", reads.per_second(sound.writes.count())),
                ("shared_shards'_writes/s", reads.per_second(shared.writes.count())),
                ("longest_refusal_ms", shared.refusals.millis(1.0)),
                ("reads_refused/s", reads.per_second(reads.refusals.count())),
            ]);
            whole[0].add(&sound);
            whole[1].add(&shared);
        }
        whole
    }
}

impl Pool {
    async fn write(&self, index: usize, node: &str) -> Result<()> {
        let client = connect(node).await?;
        let add =
            "INSERT INTO tallies VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET n = tallies.n + 1";
        let add = client.prepare(add).await?;
        let keys = self.keys.iter().cycle().skip(index * self.keys.len() / CLIENTS);
        for (key, is_shared) in keys.take_while(|_| !self.is_over.get()) {
            let (sample, sent) =
                (if *is_shared { &self.shared } else { &self.sound }, Instant::now());
            let (certain, possible) = match client.execute(&add, &[key]).await {
                Ok(_) => (1, 1),
                Err(error) if has_code(&error, "40003") => (0, 1),
                Err(error) if has_code(&error, "40001") => (0, 0),
                Err(error) => return Err(error.into()),
            };
            match certain {
                0 => sample.borrow_mut().refusals.record(sent.elapsed()),
                _ => sample.borrow_mut().writes.record(sent.elapsed()),
            }
            let (least, most) = self.counts.borrow().get(key).copied().unwrap_or_default();
            self.counts.borrow_mut().insert(*key, (least + certain, most + possible));
            sleep(PAUSE).await;
        }
        Ok(())
    }

    async fn check(&self, client: &Client, findings: &mut Sample) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        let rows = loop {
            match client.query("SELECT id, n FROM tallies", &[]).await {
                Err(error) if has_code(&error, "40001") && Instant::now() < deadline => {
                    sleep(TENTH).await
                }
                rows => break rows?,
            }
        };
        let stored: BTreeMap<i64, i64> = rows.iter().map(|row| (row.get(0), row.get(1))).collect();
        for (key, (least, most)) in self.counts.take() {
            let count = stored.get(&key).copied().unwrap_or(0);
            if !(least..=most).contains(&count) {
                findings.complain(format!("counter {key} is {count}, not {least} to {most}"));
            }
        }
        Ok(())
    }
}
