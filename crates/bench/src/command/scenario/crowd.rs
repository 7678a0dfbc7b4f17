//! Overload by thousands of connections: a *crowd* that asks for several times the peak, or a *storm* that only
//! connects, prepares its statements and leaves.

use anyhow::Result;
use futures::future::{try_join, try_join_all};

use super::scene::{Background, Scene, TENTH, p99};
use super::watch::Watch;
use crate::client::connect;
use crate::engine::{Engine, Mix, Sample};
use crate::job::{Query, WRITE_SHARE};
use crate::machine::spawn_local_thread;
use crate::series::{Series, brief};

const SHARE_OF_PEAK: f64 = 0.5;
const USUAL_TENTHS: usize = 30;

/// The `mix` arrives at `times` the peak, through so many `connections`.
pub struct Crowd {
    pub mix: Mix,
    pub times: f64,
    pub connections: usize,
    pub seconds: usize,
}

impl Crowd {
    pub async fn run(self, mut scene: Scene<'_>, background: &Background) -> Result<()> {
        scene.series = Series::with_step(TENTH);
        let mut watch = Watch::start(&mut scene, None).await?;
        let (usual, peak) = background.start(&mut scene, SHARE_OF_PEAK).await?;
        scene.stop(usual).await?;
        scene.facts.connections = self.connections;
        let is_usual_mix = self.mix.write_share == WRITE_SHARE;
        let mut load = scene.engine(self.mix).await?;
        scene.take(&mut watch.engine);

        load.set_rate(if is_usual_mix { peak * SHARE_OF_PEAK } else { peak * WRITE_SHARE });
        observe(&mut scene, &mut load, USUAL_TENTHS).await;
        scene.series.mark("crowd");
        load.set_rate(peak * self.times);
        let crowded = observe(&mut scene, &mut load, self.seconds * 10).await;
        let last = scene.stop(load).await?;
        let watched = scene.take(&mut watch.engine);

        let goodput = crowded.per_second(crowded.answered());
        scene.notes.push(format!(
            "{} answered/s, {} of them writes; {} refused/s",
            brief(goodput),
            brief(crowded.per_second(crowded.writes.count())),
            brief(crowded.per_second(crowded.retries)),
        ));
        if is_usual_mix {
            scene.at_least("goodput, % of the peak", 100.0 * goodput / peak, 90.0);
        }
        let longest =
            crowded.longest_attempt.max(last.longest_attempt).max(watched.longest_attempt);
        scene.at_most("longest wait for an answer or a refusal, s", longest.as_secs_f64(), 1.0);
        watch.close(&mut scene, watched).await?;
        scene.close().await
    }
}

/// So many `connections` are opened at once, beside ordinary traffic, and then all closed at once.
pub async fn storm(
    mut scene: Scene<'_>,
    background: &Background,
    connections: usize,
) -> Result<()> {
    scene.series = Series::with_step(TENTH);
    let (core, nodes) = (scene.take_core(), scene.servers.target.sql.clone());
    let (mut load, _) = background.start(&mut scene, SHARE_OF_PEAK).await?;
    scene.second().await;
    scene.take(&mut load);
    let usual = observe(&mut scene, &mut load, USUAL_TENTHS).await;
    scene.series.mark("storm");
    let storming = tokio::spawn(spawn_local_thread(core.nth(0), async move || {
        let nodes = nodes.iter().cycle().take(connections);
        let arrivals = nodes.map(|node| tokio::task::spawn_local(arrive(node.clone())));
        try_join_all(arrivals).await?.into_iter().try_for_each(|client| client.map(drop))
    }));
    let mut stormy = Sample::default();
    while !storming.is_finished() {
        stormy.add(&observe(&mut scene, &mut load, 1).await);
    }
    storming.await??;
    let took = stormy.elapsed.as_secs_f64();
    scene.series.mark("gone");
    stormy.add(&observe(&mut scene, &mut load, 5).await);
    scene.stop(load).await?;

    let [before, during] = [&usual, &stormy].map(p99);
    let [before_ms, during_ms, took] = [before, during, took].map(brief);
    let note =
        format!("{connections} connections in {took} s; p99 {before_ms}, then {during_ms} ms");
    scene.notes.push(note);
    scene.at_most("others' p99 in the storm, times the usual", during / before, 2.0);
    scene.at_most("others' refusals", stormy.retries as f64, 0.0);
    scene.close().await
}

async fn arrive(node: String) -> Result<impl Sized> {
    let client = connect(&node).await?;
    let statements = try_join_all(Query::ALL.map(|query| client.prepare(query.sql())));
    let prepared = try_join(statements, client.batch_execute("SELECT 1")).await?;
    Ok((client, prepared))
}

/// Records so many `tenths` of a second, and returns all that happened in them.
async fn observe(scene: &mut Scene<'_>, load: &mut Engine, tenths: usize) -> Sample {
    let mut all = Sample::default();
    for _ in 0..tenths {
        scene.step().await;
        let sample = scene.take(load);
        scene.record(&[
            ("answered/s", sample.per_second(sample.answered())),
            ("refused/s", sample.per_second(sample.retries)),
            ("read_p99_ms", sample.slowest(0.99).1),
            ("longest_wait_ms", sample.longest_attempt.as_secs_f64() * 1000.0),
        ]);
        all.add(&sample);
    }
    all
}
