//! Overload: on top of ordinary traffic come more cold keys and writes than the cluster can take,
//! and clients that ask for much and read none of it. Then they all go away. The overloads that take
//! thousands of connections are in [`crowd`](super::crowd).

use anyhow::Result;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::crowd::{Crowd, storm};
use super::residency::LOG_FILTER;
use super::scene::{Background, Common, Scene, p99, seconds_to_recover};
use super::watch::Watch;
use crate::engine::{Engine, Mix, Reads, Sample};
use crate::job::Query;
use crate::series::{brief, highest, median};

const SHARE_OF_PEAK: f64 = 0.3;
const USUAL_SECONDS: usize = 8;
const AFTER_SECONDS: usize = 15;
const FLOOD_WRITE_SHARE: f64 = 0.05;
/// Their answers come to about a gigabyte.
const UNREAD_QUERIES: usize = 200_000;

#[derive(clap::Args)]
pub struct Options {
    /// Seconds of overload
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u16).range(4..))]
    duration: u16,
    /// What there is too much of
    #[arg(long, value_enum, default_value = "misses")]
    by: Excess,
    /// Requests per second of the flood, as a multiple of the peak [default: 0.5 for misses, or else 5]
    #[arg(long, value_name = "X")]
    flood: Option<f64>,
    /// How many connections the flood has, unless it is of misses
    #[arg(long, value_name = "N", default_value_t = 10_000)]
    crowd: usize,
    #[command(flatten)]
    background: Background,
    #[command(flatten)]
    common: Common,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Excess {
    /// Uniform keys on top of ordinary traffic, and clients that read no answers
    Misses,
    /// Ordinary traffic
    Requests,
    /// Only the writes of ordinary traffic
    Writes,
    /// Clients that all connect at once, prepare their statements and leave
    Connections,
}

struct Overload<'a> {
    scene: Scene<'a>,
    load: Engine,
    flood: Engine,
    watch: Watch,
    /// All that happened to the watched keys.
    watched: Sample,
    /// The most view state that was seen, as a share of the budget.
    fullest: f64,
}

impl Options {
    pub async fn run(mut self) -> Result<()> {
        self.common.setup.variable = Some(("TRIBUTARY_LOG", LOG_FILTER));
        let (name, mix) = match self.by {
            Excess::Misses => return self.flood_with_misses().await,
            Excess::Connections => {
                let scene = self.common.open("overload-connections").await?;
                return storm(scene, &self.background, self.crowd).await;
            }
            Excess::Requests => ("overload-requests", Mix { probed: false, ..Mix::QUILLHOUSE }),
            Excess::Writes => {
                ("overload-writes", Mix { write_share: 1.0, ..Mix::reading(Reads::Zipf) })
            }
        };
        let (times, seconds) = (self.flood.unwrap_or(5.0), self.duration.into());
        let crowd = Crowd { mix, times, connections: self.crowd, seconds };
        crowd.run(self.common.open(name).await?, &self.background).await
    }

    async fn flood_with_misses(&self) -> Result<()> {
        let mut scene = self.common.open("overload").await?;
        let mut watch = Watch::start(&mut scene, None).await?;
        let cold =
            Mix { write_share: FLOOD_WRITE_SHARE, patient: false, ..Mix::reading(Reads::Uniform) };
        let flood = scene.engine(cold).await?;
        let (mut load, peak) = self.background.start(&mut scene, SHARE_OF_PEAK).await?;
        scene.second().await;
        watch.take(&mut scene).await;
        scene.take(&mut load);

        let mut overload =
            Overload { scene, load, flood, watch, watched: Sample::default(), fullest: 0.0 };
        overload.observe(USUAL_SECONDS).await;
        overload.scene.series.mark("flood");
        overload.flood.set_rate(peak * self.flood.unwrap_or(0.5));
        let nodes = overload.scene.servers.target.sql.clone();
        tokio::select! {
            biased;
            () = overload.observe(self.duration.into()) => {}
            failure = futures::future::try_join_all(nodes.iter().map(never_read)) => drop(failure?),
        }
        overload.scene.series.mark("end");
        overload.flood.set_rate(0.0);
        overload.observe(AFTER_SECONDS).await;
        overload.judge(self.duration.into(), self.background.limit).await
    }
}

impl Overload<'_> {
    async fn observe(&mut self, seconds: usize) {
        for _ in 0..seconds {
            self.scene.second().await;
            let (load, flood) = (self.scene.take(&mut self.load), self.scene.take(&mut self.flood));
            let (resident, _) = self.watch.take(&mut self.scene).await;
            let counters = self.scene.servers.counters().await;
            self.watched.add(&resident);
            self.fullest = self.fullest.max(counters.cache_bytes / counters.cache_budget);
            let refused = flood.refusals.count() + flood.retries + load.retries + resident.retries;
            self.scene.record(&[
                ("hit_p99_ms", p99(&resident)),
                ("all_p99_ms", p99(&load)),
                ("flood_served/s", flood.answered() as f64),
                ("refused/s", refused as f64),
                ("write_p99_ms", load.writes.millis(0.99)),
                ("RSS_MiB", counters.resident_bytes / f64::from(1 << 20)),
            ]);
        }
    }

    async fn judge(self, seconds: usize, limit: f64) -> Result<()> {
        let Overload { mut scene, load, flood, watch, watched, fullest } = self;
        for engine in [flood, load] {
            scene.stop(engine).await?;
        }
        watch.close(&mut scene, watched).await?;
        scene.at_most("most view state, times the budget", fullest, 1.0);
        scene.insist();
        let phases = |name| {
            let (before, rest) = scene.series.column(name).split_at(USUAL_SECONDS);
            [before, &rest[..seconds], &rest[seconds..]].map(<[f64]>::to_vec)
        };
        let [refused, hits, memory, all, served] =
            ["refused/s", "hit_p99_ms", "RSS_MiB", "all_p99_ms", "flood_served/s"].map(phases);
        let (early, late) = memory[1].split_at(seconds / 2);
        scene.notes.push(format!(
            "hit p99 {} ms before, {} at worst; {} of the flood served/s; RSS {} to {} MiB",
            brief(median(&hits[0])),
            brief(highest(&hits[1])),
            brief(median(&served[1])),
            brief(highest(&memory[0])),
            brief(highest(&memory[1])),
        ));
        scene.at_most("refusals before the flood", refused[0].iter().sum(), 0.0);
        scene.at_least("refusals/s in the flood", median(&refused[1]), 1.0);
        scene.at_most("hits' p99 in its median second, ms", median(&hits[1]), limit);
        scene.at_most(
            "RSS in its second half, times the first",
            highest(late) / highest(early),
            1.1,
        );
        scene.at_most(
            "seconds until all reads are within the limit",
            seconds_to_recover(&all[2], limit),
            5.0,
        );
        scene.at_most("refusals from 2 s after it", refused[2][2..].iter().sum(), 0.0);
        scene.close().await
    }
}

/// Sends queries for as long as the node takes them. No driver can be made to leave answers unread.
async fn never_read(node: &String) -> Result<()> {
    let message =
        |tag: &[u8], body: &[u8]| [tag, &(body.len() as u32 + 4).to_be_bytes(), body].concat();
    let mut stream = TcpStream::connect(node).await?;
    stream.write_all(&message(b"", b"\0\x03\0\0user\0tributary\0database\0tributary\0\0")).await?;
    let query = message(b"Q", format!("{}\0", Query::FrontPage.sql()).as_bytes());
    for _ in 0..UNREAD_QUERIES {
        stream.write_all(&query).await?;
    }
    std::future::pending().await
}
