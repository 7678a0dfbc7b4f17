//! The herd: everyone reads one feed, and it is evicted every second.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio_postgres::Client;

use super::scene::{Common, evict, p99};
use crate::client::{Link, connect};
use crate::engine::{Mix, Reads};
use crate::job::{Query, Read, WRITE_SHARE};
use crate::series::{highest, median};

const FILLS: [&str; 1] = [r#"tributary_cache_fills_total{cache="feed"}"#];
/// A node with few readers may never want a copy of its own.
const COPYING: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Options {
    /// Reads per second
    #[arg(long, value_name = "R", default_value_t = 50_000)]
    rate: u32,
    /// Seconds, with one eviction in each
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    duration: u64,
    #[command(flatten)]
    common: Common,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let mut scene = self.common.open("herd").await?;
        let (data, target) = (&scene.model.data, scene.servers.target.clone());
        // The more authors a feed has, the longer its fill, and the more readers pile up behind it.
        let users = (0..data.active.min(100)).map(|index| data.active_user(index));
        let key = users.max_by_key(|user| data.followees(*user).len()).expect("there are users");
        let read = Read { query: Query::Feed, key };
        let before = scene.servers.counters().await;
        Link::open(&target, 0).await?.read(read).await?;
        let source_keys = scene.servers.counters().await.since(before).upqueries;

        let voted_on = scene.model.answer(read).iter().map(|line| line.id).collect();
        let mix =
            Mix { write_share: WRITE_SHARE, voted_on, ..Mix::reading(Reads::Among(vec![read])) };
        let (mut engine, client) = (scene.engine(mix).await?, connect(&target.sql[0]).await?);
        engine.set_rate(f64::from(self.rate) / (1.0 - WRITE_SHARE));
        scene.second().await;
        until_everywhere(&client, scene.facts.nodes).await?;
        scene.take(&mut engine);
        let [mut filled] = scene.servers.totals(FILLS).await;
        let (mut before, mut failed) = (scene.servers.counters().await, 0);
        for _ in 0..self.duration {
            tokio::join!(evict(&client, read), scene.second()).0?;
            until_everywhere(&client, scene.facts.nodes).await?;
            let [fills] = scene.servers.totals(FILLS).await;
            let (sample, now) = (scene.take(&mut engine), scene.servers.counters().await);
            let counted = now.since(std::mem::replace(&mut before, now));
            failed += sample.retries + sample.dropped;
            scene.record(&[
                ("reads/s", sample.per_second(sample.read_count())),
                ("p99_ms", p99(&sample)),
                ("misses", counted.misses),
                ("fills", fills - std::mem::replace(&mut filled, fills)),
                ("upqueries_per_source_key", counted.upqueries / source_keys),
            ]);
        }
        scene.stop(engine).await?;

        let upqueries = scene.series.column("upqueries_per_source_key");
        let (most, usual) = (highest(upqueries), median(upqueries));
        let rate = median(scene.series.column("reads/s"));
        scene.notes.push(format!("a lone fill makes {source_keys} upqueries"));
        scene.at_least("reads/s", rate, 0.98 * f64::from(self.rate));
        scene.at_least("upqueries per source key, usual eviction", usual, 1.0);
        scene.at_most("upqueries per source key, worst eviction", most, scene.facts.nodes as f64);
        // This count is exact, and includes the fills that were begun and abandoned.
        let fills = scene.series.column("fills");
        let (most, usual) = (highest(fills), median(fills));
        scene.at_least("fills, usual eviction", usual, 1.0);
        scene.at_most("fills, worst eviction", most, scene.facts.nodes as f64);
        scene.at_most("requests refused or dropped", failed as f64, 0.0);
        scene.close().await
    }
}

/// Waits for every node to hold the feed, so that no late fill is blamed on the next eviction.
async fn until_everywhere(client: &Client, nodes: usize) -> Result<()> {
    let copies = "SELECT keys::int8 FROM tributary.caches WHERE name = 'feed'";
    let deadline = Instant::now() + COPYING;
    while client.query_one(copies, &[]).await?.try_get::<_, i64>(0)? < nodes as i64
        && Instant::now() < deadline
    {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}
