//! Memory: whether a process grows by about its budget, when ten times that in results are read.
//!
//! The nodes are restarted after loading, since memory that loading freed would hide any growth.
//! Keys are uniform, and writes go on, so that results are admitted, maintained and evicted.

use anyhow::Result;
use bytesize::ByteSize;

use super::scene::Common;
use crate::engine::{Mix, Reads};
use crate::job::{Query, WRITE_SHARE};
use crate::series::highest;

const MEBIBYTE: f64 = (1 << 20) as f64;
const TIMES_THE_BUDGET: f64 = 10.0;

#[derive(clap::Args)]
pub struct Options {
    /// The most seconds to spend reading
    #[arg(long, value_name = "SECONDS", default_value_t = 400)]
    duration: u64,
    #[command(flatten)]
    common: Common,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let mut scene = self.common.open("memory").await?;
        scene.servers.restart().await?;
        let mean_size = |query: Query| {
            scene.model.wire_size(query) as f64 / query.keys(&scene.model.data) as f64
        };
        let sizes = Query::ALL.map(mean_size);
        let mix = Mix { write_share: WRITE_SHARE, ..Mix::reading(Reads::Uniform) };
        let mut engine = scene.engine(mix).await?;
        let start = scene.servers.counters().await;
        scene.servers.processes.reset_peak_memory();
        let (mut rate, mut read) = (2000.0, 0.0);
        for _ in 0..self.duration {
            engine.set_rate(rate);
            scene.second().await;
            let (sample, now) = (scene.take(&mut engine), scene.servers.counters().await);
            let reached = sample.per_second(sample.answered());
            rate =
                if sample.slowest(0.5).1 < 50.0 { rate * 1.2 } else { (reached * 0.8).max(500.0) };
            // The few boards and the front page are the same results over and over.
            let varied = [Query::VoteCount, Query::CommentPage, Query::Feed];
            read += varied
                .map(|it| sample.read(it).count() as f64 * sizes[it as usize])
                .iter()
                .sum::<f64>();
            scene.record(&[
                ("results_read_MiB", read / MEBIBYTE),
                ("view_state_MiB", now.cache_bytes / MEBIBYTE),
                ("RSS_MiB", now.resident_bytes / MEBIBYTE),
            ]);
            if read >= TIMES_THE_BUDGET * start.cache_budget {
                break;
            }
        }
        scene.stop(engine).await?;

        let storage = scene.facts.storage_cache_bytes * scene.facts.nodes as u64;
        let peak = scene.servers.processes.peak_memory() as f64;
        let growth = peak - start.resident_bytes - storage as f64;
        let fullest = highest(scene.series.column("view_state_MiB")) * MEBIBYTE;
        let [budget, before, peak] =
            [start.cache_budget, start.resident_bytes, peak].map(|it| ByteSize(it as u64));
        scene.notes.push(format!(
            "budget {budget}, storage caches {}, RSS {before} to {peak}",
            ByteSize(storage)
        ));
        scene.at_least(
            "results read, times the budget",
            read / start.cache_budget,
            TIMES_THE_BUDGET,
        );
        scene.at_most("most view state, times the budget", fullest / start.cache_budget, 1.0);
        scene.insist();
        scene.at_most(
            "peak growth beyond storage caches, times the budget",
            growth / start.cache_budget,
            1.3,
        );
        scene.close().await
    }
}
