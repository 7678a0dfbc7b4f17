//! What the scenarios share in which something is done beside the usual load, whose clients should hardly notice.
//!
//! Invariant: timeliness is counted against the requests that fell due, so one that is never answered is late.

use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;

use super::scene::{Background, Common, Scene, p99};
use crate::engine::{Engine, Latencies, Sample};
use crate::servers::Servers;

const USUAL_SECONDS: u64 = 10;

#[derive(clap::Args)]
#[group(id = "bystanders")]
pub struct Options {
    #[command(flatten)]
    background: Background,
    #[command(flatten)]
    common: Common,
}

/// The load, and what it has seen.
pub struct Bystanders<'a> {
    pub scene: Scene<'a>,
    /// Before anything was done.
    pub usual: Stretch,
    load: Engine,
    /// The nodes that it goes to, and their fills so far.
    nodes: Servers,
    fills: f64,
}

/// One second, or the sum of several.
#[derive(Default)]
pub struct Stretch {
    pub sample: Sample,
    fills: f64,
}

impl Stretch {
    pub fn of(seconds: &[Stretch]) -> Stretch {
        let mut sum = Stretch::default();
        for second in seconds {
            sum.sample.add(&second.sample);
            sum.fills += second.fills;
        }
        sum
    }

    pub fn fills_for_each_read(&self) -> f64 {
        self.fills / self.sample.read_count() as f64
    }

    /// The percentages of the reads, and of the writes, that were answered in time. The generator does not count
    /// the two kinds apart as they fall due, so what it still owes is late for both.
    pub fn timely(&self, limit: Duration) -> [f64; 2] {
        let Sample { reads, writes, offered, .. } = &self.sample;
        let answered = (self.sample.answered() as f64 / *offered as f64).min(1.0);
        [&reads[..], std::slice::from_ref(writes)].map(|kind| {
            let buckets = kind.iter().flat_map(Latencies::buckets);
            let timely = buckets.filter(|it| it.0 <= limit.as_micros() as u64).map(|it| it.1);
            let all: u64 = kind.iter().map(Latencies::count).sum();
            100.0 * answered * timely.sum::<u64>() as f64 / all.max(1) as f64
        })
    }
}

impl Options {
    pub async fn open(&self, name: &'static str) -> Result<Scene<'_>> {
        self.common.open(name).await
    }

    /// Sends `share` of the peak to every node but `victim`, and returns once it knows what is usual.
    pub async fn start<'a>(
        &self,
        mut scene: Scene<'a>,
        share: f64,
        victim: Option<usize>,
    ) -> Result<Bystanders<'a>> {
        let nodes = scene.servers.only(|node| Some(node) != victim);
        let all = std::mem::replace(&mut scene.servers.target.sql, nodes.target.sql.clone());
        let (load, _) = self.background.start(&mut scene, share).await?;
        scene.servers.target.sql = all;
        let mut this = Bystanders { scene, usual: Stretch::default(), load, nodes, fills: 0.0 };
        this.second().await;
        this.usual = Stretch::of(&this.watch_for(USUAL_SECONDS).await);
        Ok(this)
    }
}

impl<'a> Bystanders<'a> {
    /// Returns each second that `trouble` lasts.
    pub async fn watch(
        &mut self,
        event: &str,
        trouble: impl Future<Output = Result<()>>,
    ) -> Result<Vec<Stretch>> {
        self.scene.series.mark(event);
        let (began, mut trouble, mut seconds) = (Instant::now(), pin!(trouble), Vec::new());
        let took = loop {
            let mut second = pin!(self.record());
            tokio::select! {
                second = &mut second => seconds.push(second),
                outcome = &mut trouble => {
                    let took = outcome.map(|()| began.elapsed())?;
                    seconds.push(second.await);
                    break took;
                }
            }
        };
        self.scene.notes.push(format!("the {event} took {:.1} s", took.as_secs_f64()));
        self.scene.series.mark("over");
        Ok(seconds)
    }

    pub async fn watch_for(&mut self, count: u64) -> Vec<Stretch> {
        let mut seconds = Vec::new();
        for _ in 0..count {
            seconds.push(self.record().await);
        }
        seconds
    }

    async fn second(&mut self) -> Stretch {
        self.scene.second().await;
        let sample = self.scene.take(&mut self.load);
        let [fills] = self.nodes.totals(["tributary_cache_fills_total"]).await;
        Stretch { sample, fills: fills - std::mem::replace(&mut self.fills, fills) }
    }

    async fn record(&mut self) -> Stretch {
        let second = self.second().await;
        let sample = &second.sample;
        self.scene.record(&[
            ("reads/s", sample.per_second(sample.read_count())),
            ("read_p99_ms", p99(sample)),
            ("median_write_ms", sample.writes.millis(0.5)),
            ("fills/s", sample.per_second(second.fills as u64)),
        ]);
        second
    }

    pub async fn stop(mut self) -> Result<Scene<'a>> {
        self.scene.stop(self.load).await?;
        Ok(self.scene)
    }
}
