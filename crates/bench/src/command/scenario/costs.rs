//! Two costs that must not grow with popularity: a vote's with the feeds that show its thread, and
//! a miss's with the votes that it counts. The large and the small case take turns.

use std::ops::Range;
use std::time::Instant;

use anyhow::Result;
use futures::future::try_join_all;
use tokio_postgres::Client;

use super::scene::{Common, Scene, evict, execute};
use crate::client::{Link, connect};
use crate::engine::{Latencies, Mix, Reads};
use crate::job::{Query, Read};
use crate::series::{brief, median};

/// Ids from here on are in neither the data nor the model.
const FIRST_ID: i64 = 1 << 40;
const ROWS_AT_ONCE: usize = 10_000;
const TURNS: usize = 3;
const READERS: usize = 24;
/// A lookup is made again elsewhere if a node is slow, which says nothing about what a miss needs.
const REPEATS: [&str; 2] = ["tributary_hedges_total", "tributary_unanswered_forwards_total"];

#[derive(clap::Args)]
pub struct FanOut {
    /// How many feeds show the popular thread. The other is in 100
    #[arg(long, value_name = "N", default_value_t = 100_000)]
    feeds: u32,
    /// Votes per second
    #[arg(long, value_name = "R", default_value_t = 2000)]
    rate: u32,
    /// Seconds of each turn
    #[arg(long, value_name = "SECONDS", default_value_t = 4)]
    duration: u64,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
pub struct MissCost {
    /// The votes of the popular thread. The other has ten
    #[arg(long, value_name = "N", default_value_t = 1_000_000)]
    votes: u32,
    /// Misses on each
    #[arg(long, value_name = "N", default_value_t = 300)]
    misses: u32,
    #[command(flatten)]
    common: Common,
}

/// Inserts `columns` for each `id` of the range.
async fn insert(client: &Client, table: &str, columns: &str, ids: Range<i64>) -> Result<()> {
    for first in ids.clone().step_by(ROWS_AT_ONCE) {
        let last = ids.end.min(first + ROWS_AT_ONCE as i64) - 1;
        let rows = format!("SELECT {columns} FROM generate_series({first}, {last}) AS id");
        execute(client, &format!("INSERT INTO {table} {rows}")).await?;
    }
    Ok(())
}

impl FanOut {
    pub async fn run(mut self) -> Result<()> {
        self.common.keep_every_key();
        let mut scene = self.common.open("fan-out").await?;
        let client = connect(&scene.servers.target.sql[0]).await?;
        let few = FIRST_ID..FIRST_ID + 100;
        let many = few.end..few.end + i64::from(self.feeds);
        let mut cases = Vec::new();
        for (author, followers) in (0..).zip([few, many]) {
            let author = scene.model.data.active_user(author);
            insert(&client, "follows", &format!("id, {author}"), followers.clone()).await?;
            let thread = scene.model.data.threads_by(author)[0];
            read_feeds(&mut scene, thread, &followers).await?;
            cases.push((thread, followers));
        }
        for _ in 0..TURNS {
            let few = self.cost_of_vote(&mut scene, cases[0].0).await?;
            let many = self.cost_of_vote(&mut scene, cases[1].0).await?;
            scene.record(&[
                ("few_feeds_CPU_us_per_vote", few),
                ("many_feeds_CPU_us_per_vote", many),
            ]);
        }
        let before = scene.servers.counters().await;
        for (thread, followers) in &cases {
            read_feeds(&mut scene, *thread, followers).await?;
        }
        let resident = scene.servers.counters().await.since(before).hit_rate().unwrap_or(0.0);
        let [few, many] = ["few_feeds_CPU_us_per_vote", "many_feeds_CPU_us_per_vote"]
            .map(|name| median(scene.series.column(name)));
        let (rate, feeds) = (self.rate, self.feeds);
        scene.notes.push(format!(
            "{rate} votes/s: {} us each in 100 feeds, {} in {feeds}",
            brief(few),
            brief(many)
        ));
        scene.at_least("feeds still resident afterwards, %", 100.0 * resident, 99.0);
        scene.at_most("CPU of a vote, many feeds over few", many / few, 2.0);
        scene.close().await
    }

    /// In microseconds, over all nodes.
    async fn cost_of_vote(&self, scene: &mut Scene<'_>, thread: i64) -> Result<f64> {
        let mix = Mix { write_share: 1.0, voted_on: vec![thread], ..Mix::reading(Reads::Zipf) };
        let engine = scene.engine(mix).await?;
        let before = scene.servers.counters().await;
        engine.set_rate(self.rate.into());
        for _ in 0..self.duration {
            scene.second().await;
        }
        let votes = scene.stop(engine).await?.writes.count();
        Ok(1e6 * scene.servers.counters().await.since(before).cpu_seconds / votes as f64)
    }
}

/// Each feed must lead with the thread, and all of its votes.
async fn read_feeds(scene: &mut Scene<'_>, thread: i64, followers: &Range<i64>) -> Result<()> {
    let votes = scene.model.answer(Read { query: Query::VoteCount, key: thread })[0].votes;
    let target = &scene.servers.target;
    let readers = (0..READERS).map(async |reader| {
        let (link, mut wrong) = (Link::open(target, reader).await?, Vec::new());
        for key in followers.clone().skip(reader).step_by(READERS) {
            let (answer, _) = link.read(Read { query: Query::Feed, key }).await?;
            let first = answer.lines()?.first().map(|line| (line.id, line.votes));
            wrong.extend((first != Some((thread, votes))).then_some((key, first)));
        }
        anyhow::Ok(wrong)
    });
    for (key, first) in try_join_all(readers).await?.concat() {
        scene.total.complain(format!("feed {key} leads with {first:?}, not {:?}", (thread, votes)));
    }
    Ok(())
}

impl MissCost {
    pub async fn run(self) -> Result<()> {
        let mut scene = self.common.open("miss-cost").await?;
        let target = scene.servers.target.clone();
        let client = connect(&target.sql[0]).await?;
        let links =
            try_join_all((0..target.sql.len()).map(|node| Link::open(&target, node))).await?;
        let cases = [(FIRST_ID, 10), (FIRST_ID + 1, i64::from(self.votes))];
        for (thread, votes) in cases {
            insert(&client, "votes", &format!("{thread}, id"), 0..votes).await?;
        }
        let (mut times, before) = (<[Latencies; 2]>::default(), scene.servers.counters().await);
        let repeats_before = scene.servers.totals(REPEATS).await;
        // Each is read through every node in turn, so both make the hop to their owner as often.
        for link in links.iter().cycle().take(self.misses as usize) {
            for ((key, votes), times) in cases.into_iter().zip(&mut times) {
                let read = Read { query: Query::VoteCount, key };
                evict(&client, read).await?;
                let sent = Instant::now();
                let (answer, _) = link.read(read).await?;
                times.record(sent.elapsed());
                if answer.lines()?.first().map(|line| line.votes) != Some(votes) {
                    scene.total.complain(format!("thread {key} does not have its {votes} votes"));
                }
            }
        }
        let counted = scene.servers.counters().await.since(before);
        let repeats = scene.servers.totals(REPEATS).await;
        let [hedges, forwards] = [0, 1].map(|index| repeats[index] - repeats_before[index]);
        let (lookups, misses) = (counted.upqueries, counted.misses);
        scene.notes.push(format!(
            "{lookups} lookups for {misses} misses, with {hedges} hedged and {forwards} owners given up"
        ));
        let [few, many] = times.map(|times| times.millis(0.5));
        scene.notes.push(format!("median miss {few} ms with 10 votes, {many} with {}", self.votes));
        scene.at_least(
            "reads that missed, %",
            50.0 * counted.misses / f64::from(self.misses),
            95.0,
        );
        scene.at_most("key lookups for each miss", lookups / misses, 1.0);
        scene.at_most("time of a miss, many votes over ten", many / few, 1.5);
        scene.close().await
    }
}
