//! Batch jobs beside the load: one large `UPDATE`, a `COPY`, and a `CREATE CACHE`.
//!
//! Invariant: the model hears of every row that a job writes, so the load's answers are judged throughout.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::Client;

use super::bystanders::{self, Bystanders, Stretch};
use super::scene::{Scene, execute, has_code};
use crate::client::{allow_batches, connect};
use crate::job;

const UPDATE: &str = "UPDATE threads SET title = new.title
    FROM unnest($1::bigint[], $2::text[]) AS new (id, title) WHERE threads.id = new.id";
const ROWS_IN_A_MESSAGE: usize = 4096;
const VOTES_OF_USER: &str = "SELECT count(*) FROM votes WHERE user_id = $1";
/// No cache answers this.
const VOTES_OF_SOME: &str =
    "SELECT user_id, count(*) FROM votes WHERE user_id % 101 = 0 GROUP BY user_id";

#[derive(clap::Args)]
pub struct Write {
    /// How many rows are written
    #[arg(long, value_name = "N")]
    rows: u32,
    /// Seconds for which to watch once it has ended, since nodes may still be taking it in
    #[arg(long, value_name = "SECONDS", default_value_t = 15)]
    aftermath: u64,
    #[command(flatten)]
    bystanders: bystanders::Options,
}

#[derive(clap::Args)]
pub struct Cache {
    #[command(flatten)]
    bystanders: bystanders::Options,
}

impl Write {
    pub async fn update(self) -> Result<()> {
        let scene = self.bystanders.open("large-update").await?;
        let (client, model) = (operator(&scene).await?, scene.model.clone());
        let threads = model.data.threads;
        ensure!(u64::from(self.rows) <= threads, "this --scale has only {threads} threads");
        let mut load = self.bystanders.start(scene, 0.5, None).await?;
        let writes = Vec::from_iter((1..=self.rows.into()).filter_map(|id| model.retitle(id)));
        let retitled = writes.iter().filter_map(|write| match *write {
            job::Write::EditTitle { id, title } => Some((id, title)),
            _ => None,
        });
        let (ids, titles): (Vec<_>, Vec<_>) = retitled.unzip();
        let update = async {
            loop {
                match client.execute(UPDATE, &[&ids, &titles]).await {
                    Err(error) if has_code(&error, "40001") => eprintln!("the UPDATE was refused"),
                    changed => return Ok(changed?),
                }
            }
        };
        let seconds = self.watch(&mut load, "UPDATE", &writes, update).await?;
        let is_bad =
            |it: &&Stretch| it.timely(Duration::from_millis(250)).iter().any(|it| *it < 90.0);
        let bad = seconds.iter().filter(is_bad).count() as f64;
        load.scene.at_most("seconds with under 90% of reads or writes within 250 ms", bad, 1.0);
        load.stop().await?.close().await
    }

    pub async fn copy(self) -> Result<()> {
        let scene = self.bystanders.open("bulk-load").await?;
        let (client, model) = (operator(&scene).await?, scene.model.clone());
        allow_batches(&client).await;
        let mut load = self.bystanders.start(scene, 0.7, None).await?;
        let threads = (1..=model.data.threads as i64).cycle().take(self.rows as usize);
        let votes = Vec::from_iter(threads.map(|thread| (thread, model.new_id())));
        let writes = votes.iter().map(|&(thread, user)| job::Write::Vote { thread, user });
        let writes = Vec::from_iter(writes.filter(|vote| model.claim(vote)));
        let copy = async {
            let mut sink = pin!(client.copy_in("COPY votes FROM STDIN").await?);
            for votes in votes.chunks(ROWS_IN_A_MESSAGE) {
                let lines = votes.iter().map(|(thread, user)| format!("{thread}\t{user}\n"));
                sink.send(Bytes::from(String::from_iter(lines))).await?;
            }
            Ok(sink.finish().await?)
        };
        let seconds = self.watch(&mut load, "COPY", &writes, copy).await?;
        judge_reads(&mut load.scene, &seconds[..seconds.len() - self.aftermath as usize]);
        load.stop().await?.close().await
    }

    /// `statement` makes the `writes`, and returns how many rows it changed.
    async fn watch(
        &self,
        load: &mut Bystanders<'_>,
        event: &str,
        writes: &[job::Write],
        statement: impl Future<Output = Result<u64>>,
    ) -> Result<Vec<Stretch>> {
        let model = load.scene.model.clone();
        let job = async {
            let changed = statement.await?;
            ensure!(changed == writes.len() as u64, "it wrote {changed} rows of {}", writes.len());
            writes.iter().for_each(|write| model.acknowledge(write, false));
            Ok(())
        };
        let mut seconds = load.watch(event, job).await?;
        seconds.extend(load.watch_for(self.aftermath).await);
        Ok(seconds)
    }
}

impl Cache {
    pub async fn create_cache(self) -> Result<()> {
        let scene = self.bystanders.open("new-cache").await?;
        let client = operator(&scene).await?;
        let mut load = self.bystanders.start(scene, 0.7, None).await?;
        let create = format!("CREATE CACHE votes_of_user AS {VOTES_OF_USER}");
        let seconds = load.watch("CREATE CACHE", execute(&client, &create)).await?;
        judge_reads(&mut load.scene, &seconds);
        let mut scene = load.stop().await?;

        // Some of these users first voted while the cache was being built.
        let (cached, counts) =
            (client.prepare(VOTES_OF_USER).await?, client.query(VOTES_OF_SOME, &[]).await?);
        for row in &counts {
            let (user, votes): (i64, i64) = (row.try_get(0)?, row.try_get(1)?);
            let shown: i64 = client.query_one(&cached, &[&user]).await?.try_get(0)?;
            if shown != votes {
                scene.total.complain(format!("user {user} has {votes} votes, not {shown}"));
            }
        }
        scene.at_least("keys of the new cache compared with its table", counts.len() as f64, 1.0);
        scene.insist();
        scene.close().await
    }
}

/// A connection for statements that take long.
async fn operator(scene: &Scene<'_>) -> Result<Client> {
    let client = connect(&scene.servers.target.sql[0]).await?;
    execute(&client, "SET statement_timeout = 0").await?;
    Ok(client)
}

fn judge_reads(scene: &mut Scene<'_>, seconds: &[Stretch]) {
    let [timely, _] = Stretch::of(seconds).timely(Duration::from_millis(100));
    scene.at_least("reads within 100 ms meanwhile, %", timely, 99.0);
}
