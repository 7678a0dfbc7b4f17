//! Gigabytes of results from a small table, for a crash with far more in memory than Quillhouse fills.
//!
//! Each key is one page of a shelf of articles, from some cursor on. All are equally popular, which
//! is the hardest case for a full node: the dead one's keys are worth as much as its own. A sample of
//! the keys that the doomed node does not own is filled first, and each is read only once more, so no
//! result is colder. They have a cache of their own, whose hits say how many have survived.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{BoxFuture, FutureExt, try_join_all};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_postgres::{Client, Statement};

use super::scene::{Common, Scene, execute, has_code};
use crate::client::connect;
use crate::machine::spawn_local_thread;
use crate::servers::Servers;

const SHELVES: i64 = 1000;
/// On each shelf, and so in each result.
const ARTICLES: i64 = 20;
const PAGE: &str =
    "SELECT id, body FROM articles WHERE shelf = $1 AND id > $2 ORDER BY id LIMIT 20";
const SAMPLED_PAGE: &str =
    "SELECT id, body, shelf FROM articles WHERE shelf = $1 AND id > $2 ORDER BY id LIMIT 20";
const SAMPLE_COUNTERS: [&str; 2] = [
    r#"tributary_cache_hits_total{cache="sampled"}"#,
    r#"tributary_cache_misses_total{cache="sampled"}"#,
];
const READERS_PER_THREAD: usize = 12;
const GLANCE: Duration = Duration::from_millis(50);
/// Filling fails if memory has not grown for this long.
const PATIENCE: Duration = Duration::from_secs(10);

// What archive is wanted, if any.
#[derive(clap::Args)]
pub struct Order {
    /// First fill this percentage of --view-memory with pages of articles, and keep reading those too.
    /// Above 90, a node keeps no key that is read only once
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..=90))]
    archive: Option<u8>,
    /// The size of each such page
    #[arg(long, value_name = "BYTES", default_value_t = 8000)]
    archive_page: u32,
    /// Reads of them per second, on the nodes that will survive
    #[arg(long, value_name = "R", default_value_t = 10_000)]
    archive_rate: u32,
    /// How many of them are tried, to see which share of the others' keys is still resident
    #[arg(long, value_name = "N", default_value_t = 1500)]
    archive_sample: i64,
}

pub struct Archive {
    /// Of those that have not been read again.
    sample: Vec<i64>,
    survivors: Servers,
    is_over: Arc<AtomicBool>,
    reading: BoxFuture<'static, Result<()>>,
}

struct Reader(Client, Statement);

impl Reader {
    async fn open(address: &str, sql: &str) -> Result<Reader> {
        let client = connect(address).await?;
        let statement = client.prepare(sql).await?;
        Ok(Reader(client, statement))
    }

    /// Every cursor is before the shelf's first article.
    async fn read(&self, key: i64) -> Result<()> {
        let (shelf, cursor) = (key % SHELVES, -1 - key / SHELVES);
        let rows = loop {
            match self.0.query(&self.1, &[&shelf, &cursor]).await {
                Err(error) if has_code(&error, "40001") => sleep(GLANCE).await,
                rows => break rows?,
            }
        };
        let ids = rows.iter().map(|row| row.try_get::<_, i64>(0).ok());
        let expected = (shelf * ARTICLES..(shelf + 1) * ARTICLES).map(Some);
        ensure!(ids.eq(expected), "page {key} of the archive is wrong");
        Ok(())
    }
}

impl Order {
    pub fn prepare(&self, common: &mut Common) {
        if self.archive.is_some() {
            common.keep_every_key();
        }
    }

    /// The cluster must be idle. Takes one of the generator's cores for itself, if there are several.
    pub async fn start(&self, scene: &mut Scene<'_>, doomed: usize) -> Result<Option<Archive>> {
        let Some(percent) = self.archive else { return Ok(None) };
        self.create(&connect(&scene.servers.target.sql[0]).await?).await?;
        let victim = scene.servers.only(|node| node == doomed);
        let survivors = scene.servers.only(|node| node != doomed);
        let sample = filled_elsewhere(&survivors, &victim, 0..self.archive_sample).await?;
        let started = Instant::now();
        let keys = fill(scene, f64::from(percent) / 100.0).await?;
        let (bytes, seconds) = (victim.counters().await.cache_bytes, started.elapsed().as_secs());
        let gigabytes = bytes / 1e9;
        scene.notes.push(format!("{gigabytes:.1} GB on the node, {keys} pages in {seconds} s"));

        let (cpu, is_over) = (scene.take_core().nth(0), Arc::new(AtomicBool::new(false)));
        let (nodes, rate, stop) =
            (survivors.target.sql.clone(), self.archive_rate, is_over.clone());
        let reading =
            spawn_local_thread(cpu, async move || browse(&nodes, keys, rate, &stop).await);
        Ok(Some(Archive { sample, survivors, is_over, reading: reading.boxed() }))
    }

    async fn create(&self, client: &Client) -> Result<()> {
        let columns = "shelf bigint, id bigint, body text NOT NULL, PRIMARY KEY (shelf, id)";
        execute(client, &format!("CREATE TABLE articles ({columns})")).await?;
        let body = format!("repeat('x', {})", i64::from(self.archive_page) / ARTICLES);
        for first in (0..SHELVES * ARTICLES).step_by(1000) {
            let ids = format!("generate_series({first}, {}) AS id", first + 999);
            let rows = format!("SELECT id / {ARTICLES}, id, {body} FROM {ids}");
            execute(client, &format!("INSERT INTO articles {rows}")).await?;
        }
        execute(client, &format!("CREATE CACHE archive AS {PAGE}")).await?;
        execute(client, &format!("CREATE CACHE sampled AS {SAMPLED_PAGE}")).await
    }
}

impl Archive {
    /// Reads one of so many equal `parts` of what is left of the sample. Returns its percentage of hits.
    pub async fn probe(&mut self, parts: usize) -> Result<f64> {
        let keys = self.sample.split_off(self.sample.len() - self.sample.len() / parts);
        let reader = Reader::open(&self.survivors.target.sql[0], SAMPLED_PAGE).await?;
        let before = self.survivors.totals(SAMPLE_COUNTERS).await;
        for key in keys {
            reader.read(key).await?;
        }
        let after = self.survivors.totals(SAMPLE_COUNTERS).await;
        let [hits, misses] = [0, 1].map(|index| after[index] - before[index]);
        Ok(100.0 * hits / (hits + misses).max(1.0))
    }

    pub async fn stop(self) -> Result<()> {
        self.is_over.store(true, Relaxed);
        self.reading.await
    }
}

/// Reads the keys as a probe will, and returns those that the `victim` had no part in. Reading them
/// through the victim would not tell, since it fills a page itself if that is cheaper than asking.
async fn filled_elsewhere(
    survivors: &Servers,
    victim: &Servers,
    keys: Range<i64>,
) -> Result<Vec<i64>> {
    let reader = Reader::open(&survivors.target.sql[0], SAMPLED_PAGE).await?;
    let (mut sample, mut upqueries) = (Vec::new(), victim.counters().await.upqueries);
    for key in keys {
        reader.read(key).await?;
        let before = std::mem::replace(&mut upqueries, victim.counters().await.upqueries);
        sample.extend((upqueries == before).then_some(key));
    }
    ensure!(!sample.is_empty(), "the doomed node filled every page");
    Ok(sample)
}

/// Reads new keys until this share of the memory is full, and returns how many.
async fn fill(scene: &Scene<'_>, share: f64) -> Result<i64> {
    let (next, is_full) = (Arc::new(AtomicI64::new(0)), Arc::new(AtomicBool::new(false)));
    let threads = (0..scene.generator.len()).map(|thread| {
        let (nodes, next, is_full) =
            (scene.servers.target.sql.clone(), next.clone(), is_full.clone());
        spawn_local_thread(scene.generator.nth(thread), async move || {
            let read = async |address: &String| {
                let reader = Reader::open(address, PAGE).await?;
                while !is_full.load(Relaxed) {
                    reader.read(next.fetch_add(1, Relaxed)).await?;
                }
                anyhow::Ok(())
            };
            try_join_all(nodes.iter().cycle().take(READERS_PER_THREAD).map(read)).await
        })
    });
    let watch = async {
        let grown = until_full(&scene.servers, share).await;
        is_full.store(true, Relaxed);
        grown
    };
    tokio::try_join!(try_join_all(threads.collect::<Vec<_>>()), watch)?;
    Ok(next.load(Relaxed))
}

async fn until_full(servers: &Servers, share: f64) -> Result<()> {
    let (mut most, mut grown) = (0.0, Instant::now());
    loop {
        let now = servers.counters().await;
        if now.cache_bytes >= share * now.cache_budget {
            return Ok(());
        } else if now.cache_bytes > most {
            (most, grown) = (now.cache_bytes, Instant::now());
        }
        ensure!(grown.elapsed() < PATIENCE, "the nodes stopped keeping pages at {most} bytes");
        sleep(GLANCE).await;
    }
}

/// Reads keys at random. A reader that falls behind does not make up for it.
async fn browse(nodes: &[String], keys: i64, rate: u32, is_over: &AtomicBool) -> Result<()> {
    let readers = READERS_PER_THREAD * nodes.len();
    let gap = Duration::from_secs(readers as u64) / rate.max(1);
    let read = async |address: &String| {
        let (reader, mut due) = (Reader::open(address, PAGE).await?, Instant::now());
        while !is_over.load(Relaxed) {
            due = Instant::now().max(due + gap.mul_f64(rand::random_range(0.5..1.5)));
            sleep_until(due).await;
            reader.read(rand::random_range(0..keys.max(1))).await?;
        }
        anyhow::Ok(())
    };
    try_join_all(nodes.iter().cycle().take(readers).map(read)).await.map(drop)
}
