//! The lost shard: two nodes are killed that hold the majority of one shard, under writes that
//! cross shards.
//!
//! Three kinds of client carry on. Some vote on and count threads of the other shards. Some read
//! all of Quillhouse, and give up when refused. The rest each insert rows in pairs, on two shards at
//! once, and watch for them on another node; for some of them one of the two is the lost one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::time::sleep;
use tokio_postgres::Client;

use super::scene::{Background, Common, Scene, execute, has_code};
use crate::client::{PATIENCE, connect};
use crate::engine::{Engine, Mix, Reads, Sample};
use crate::job::{Query, Read, WRITE_SHARE};
use crate::series::{brief, highest, median};

const USUAL_SECONDS: usize = 5;
const AFTER_SECONDS: usize = 20;
/// The other shards that the dead nodes led hold elections meanwhile.
const ELECTION_SECONDS: usize = 2;
const KEYS: i64 = 500;
const PAIRS: usize = 24;
const PAUSE: Duration = Duration::from_millis(20);
const COUNT: &str = "SELECT count(*) FROM pairs WHERE id = $1";

#[derive(clap::Args)]
pub struct Options {
    /// Seconds for which the shard has no majority
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    duration: usize,
    #[command(flatten)]
    background: Background,
    #[command(flatten)]
    common: Common,
}

/// The clients that insert pairs.
#[derive(Default)]
struct Pairs {
    independent: RefCell<Sample>,
    dependent: RefCell<Sample>,
    is_over: Cell<bool>,
}

struct Loss<'a> {
    scene: Scene<'a>,
    independent: Engine,
    readers: Engine,
    /// How long the readers' refusals took.
    refused: Sample,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let mut scene = self.common.open("lost-shard").await?;
        let (victims, lost) = choose_victims(&scene).await?;
        let survivors = scene.servers.only(|node| !victims.contains(&node)).target;
        let client = connect(&survivors.sql[0]).await?;
        execute(&client, "CREATE TABLE pairs (id bigint, n bigint, PRIMARY KEY (id, n))").await?;
        execute(&client, &format!("CREATE CACHE pair_count AS {COUNT}")).await?;
        let mut keys = keys_by_shard(&client).await?;
        let lost_keys: Vec<_> =
            lost.iter().filter_map(|shard| keys.remove(shard)).flatten().collect();
        let sound: Vec<_> = keys.into_values().collect();
        ensure!(sound.len() >= 2, "too few shards would be left");

        let (load, peak) = self.background.start(&mut scene, 0.5).await?;
        scene.stop(load).await?;
        let voted_on = sound.concat();
        let counts = voted_on.iter().map(|&key| Read { query: Query::VoteCount, key }).collect();
        let voting =
            Mix { write_share: 2.0 * WRITE_SHARE, voted_on, ..Mix::reading(Reads::Among(counts)) };
        let independent = scene.engine_on(&survivors, voting).await?;
        let impatient = Mix { patient: false, ..Mix::reading(Reads::Zipf) };
        let readers = scene.engine_on(&survivors, impatient).await?;
        [&independent, &readers].iter().for_each(|engine| engine.set_rate(peak / 4.0));

        let (pairs, nodes) = (Pairs::default(), &survivors.sql);
        let clients = (0..PAIRS).map(|i| {
            let key = |side: usize| sound[(i + side) % sound.len()][2 * i + side];
            let ends = [i, i + 1].map(|node| &nodes[node % nodes.len()]);
            match i % 3 {
                0 => pairs.insert([key(0), lost_keys[i]], ends, &pairs.dependent),
                _ => pairs.insert([key(0), key(1)], ends, &pairs.independent),
            }
        });
        let mut loss = Loss { scene, independent, readers, refused: Sample::default() };
        tokio::try_join!(try_join_all(clients), loss.play(victims, self.duration, &pairs))?;
        loss.scene.notes.push(format!(
            "{} of {} shards lost for {} s",
            lost.len(),
            lost.len() + sound.len(),
            self.duration
        ));
        loss.judge(self.duration, &pairs).await
    }
}

/// The two nodes whose death takes the majority of the fewest shards, and those shards.
pub async fn choose_victims(scene: &Scene<'_>) -> Result<([usize; 2], Vec<i64>)> {
    ensure!(scene.facts.nodes >= 5, "with fewer than five nodes, the sequencer would be lost too");
    let shards = scene.servers.placement().await?.shards;
    let pairs = (0..scene.facts.nodes).flat_map(|a| (0..a).map(move |b| [a, b]));
    let losses = pairs.map(|pair| {
        let lost = shards.iter().filter(|(_, nodes)| pair.iter().all(|it| nodes.contains(it)));
        (pair, lost.map(|(shard, _)| *shard).collect::<Vec<_>>())
    });
    let losses = losses.filter(|(_, lost)| !lost.is_empty());
    losses.min_by_key(|(_, lost)| lost.len()).context("no shard has two replicas")
}

pub async fn keys_by_shard(client: &Client) -> Result<BTreeMap<i64, Vec<i64>>> {
    let statement = client.prepare("SELECT tributary_shard_of($1::bigint)::bigint").await?;
    let mut keys = BTreeMap::<i64, Vec<i64>>::new();
    for key in 1.. {
        keys.entry(client.query_one(&statement, &[&key]).await?.get(0)).or_default().push(key);
        if key >= KEYS && keys.values().all(|keys| keys.len() > 2 * PAIRS) {
            break;
        }
    }
    Ok(keys)
}

impl Loss<'_> {
    async fn play(&mut self, victims: [usize; 2], seconds: usize, pairs: &Pairs) -> Result<()> {
        self.observe(USUAL_SECONDS, pairs).await;
        self.scene.series.mark("kill");
        victims.into_iter().try_for_each(|node| self.scene.servers.kill(node))?;
        self.observe(seconds, pairs).await;
        self.scene.series.mark("restart");
        tokio::join!(self.scene.servers.revive()?, self.observe(AFTER_SECONDS, pairs)).0?;
        pairs.is_over.set(true);
        Ok(())
    }

    async fn observe(&mut self, seconds: usize, pairs: &Pairs) {
        for _ in 0..seconds {
            self.scene.second().await;
            let mut independent = self.scene.take(&mut self.independent);
            let readers = self.scene.take(&mut self.readers);
            let (crossing, dependent) = (pairs.independent.take(), pairs.dependent.take());
            [&crossing, &dependent].iter().for_each(|sample| self.scene.total.add(sample));
            independent.add(&crossing);
            self.refused.add(&readers);
            let visible =
                if crossing.visible.count() == 0 { 1000.0 } else { crossing.visible.millis(0.99) };
            self.scene.record(&[
                ("other_write_p99_ms", independent.writes.millis(0.99)),
                ("other_visible_p99_ms", visible),
                ("other_refusals", independent.retries as f64),
                ("its_writes/s", dependent.writes.count() as f64),
                ("any_reads_refused/s", readers.refusals.count() as f64),
            ]);
        }
    }

    async fn judge(self, seconds: usize, pairs: &Pairs) -> Result<()> {
        let Loss { mut scene, independent, readers, refused } = self;
        scene.stop(independent).await?;
        scene.stop(readers).await?;
        [&pairs.independent, &pairs.dependent].iter().for_each(|it| scene.total.add(&it.take()));
        let (lost, back) = (USUAL_SECONDS + ELECTION_SECONDS, USUAL_SECONDS + seconds);
        let since = |name, second: usize| scene.series.column(name)[second..].to_vec();
        let visible = since("other_visible_p99_ms", lost);
        let refusals = since("other_refusals", lost).iter().sum();
        let accepted = since("its_writes/s", lost).iter().take(back.saturating_sub(lost)).sum();
        let resumed = since("its_writes/s", back).iter().position(|writes| *writes > 0.0);
        let writes = since("other_write_p99_ms", 0);
        scene.notes.push(format!(
            "others' write p99 {} ms before, {} at the kill, {} after; {} reads refused, p99 {} ms",
            brief(median(&writes[..USUAL_SECONDS])),
            brief(highest(&writes[USUAL_SECONDS..lost])),
            brief(median(&writes[lost..])),
            refused.refusals.count(),
            brief(refused.refusals.millis(0.99)),
        ));
        scene.at_most(
            "others' worst write-to-visible p99 from 2 s on, ms",
            highest(&visible),
            999.0,
        );
        scene.at_most("others' requests refused from 2 s on", refusals, 0.0);
        scene.at_most("writes accepted without a majority", accepted, 0.0);
        let resumed = resumed.map_or(f64::INFINITY, |seconds| seconds as f64 + 1.0);
        scene.at_most("seconds until its writes resume", resumed, AFTER_SECONDS as f64);
        scene.close().await
    }
}

impl Pairs {
    /// Adds a row under both ids at once, again and again. Both counts must follow exactly.
    async fn insert(
        &self,
        ids: [i64; 2],
        nodes: [&String; 2],
        sample: &RefCell<Sample>,
    ) -> Result<()> {
        let (writer, reader) = (connect(nodes[0]).await?, connect(nodes[1]).await?);
        let insert = writer.prepare("INSERT INTO pairs VALUES ($1, $3), ($2, $3)").await?;
        let count = reader.prepare(COUNT).await?;
        let may_retry = |error: &_| has_code(error, "40001") || has_code(error, "40003");
        let retry = async |error: tokio_postgres::Error| {
            ensure!(may_retry(&error) && !self.is_over.get(), anyhow::Error::from(error));
            sample.borrow_mut().retries += 1;
            sleep(PAUSE).await;
            Ok(())
        };
        for n in (1..).take_while(|_| !self.is_over.get()) {
            let sent = Instant::now();
            // A duplicate shows that an attempt whose outcome was unknown went through.
            while let Err(error) = writer.execute(&insert, &[&ids[0], &ids[1], &n]).await
                && !has_code(&error, "23505")
            {
                retry(error).await?;
            }
            sample.borrow_mut().writes.record(sent.elapsed());
            let (mut shown, acknowledged) = (0, Instant::now());
            while shown < ids.len() {
                match reader.query_one(&count, &[&ids[shown]]).await.map(|row| row.get::<_, i64>(0))
                {
                    Ok(rows) if rows == n => shown += 1,
                    Ok(rows)
                        if rows == n - 1 && shown == 0 && acknowledged.elapsed() < PATIENCE =>
                    {
                        sleep(PAUSE / 10).await
                    }
                    Ok(rows) => {
                        sample.borrow_mut().complain(format!("{ids:?} have {n} rows, not {rows}"));
                        return Ok(());
                    }
                    Err(error) => retry(error).await?,
                }
            }
            sample.borrow_mut().visible.record(sent.elapsed());
            sleep(PAUSE).await;
        }
        Ok(())
    }
}
