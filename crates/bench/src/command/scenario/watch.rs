//! Readers of keys that are known to be resident, beside whatever else is going on.
//!
//! A client cannot tell a hit from a miss, so these keys belong to a twin of `comment_page` that
//! nobody else reads. It competes for the same memory, and its counters are theirs alone.

use anyhow::Result;

use super::residency::Residency;
use super::scene::{Scene, execute};
use crate::client::{Link, Target, connect, twin_sql};
use crate::engine::{Engine, Mix, Reads, Sample, Settings};
use crate::job::{Query, Read};
use crate::servers::Servers;

const KEYS: usize = 300;
const RATE: f64 = 1500.0;
const CONNECTIONS: usize = 64;
const COUNTERS: [&str; 2] = [
    r#"tributary_cache_hits_total{cache="watched"}"#,
    r#"tributary_cache_misses_total{cache="watched"}"#,
];

pub struct Watch {
    pub engine: Engine,
    pub nodes: Servers,
    counted: [f64; 2],
}

impl Watch {
    /// Reads from every node but `doomed`, and only keys that it does not own. The cluster must be
    /// idle. Takes one of the generator's cores for itself, if there are several.
    pub async fn start(scene: &mut Scene<'_>, doomed: Option<usize>) -> Result<Watch> {
        let reads = Watch::choose(scene, doomed).await?;
        Watch::of(scene, reads, doomed).await
    }

    /// The first half of [`Watch::start`], and the one for which the cluster must be idle.
    pub async fn choose(scene: &Scene<'_>, doomed: Option<usize>) -> Result<Vec<Read>> {
        let client = connect(&scene.servers.target.sql[0]).await?;
        execute(&client, &format!("CREATE CACHE watched AS {}", twin_sql())).await?;
        let pages = (1..).map(|key| Read { query: Query::CommentPage, key });
        Ok(match doomed {
            Some(doomed) => owned_elsewhere(&scene.servers.only(|it| it == doomed), pages).await?,
            None => pages.take(KEYS).collect(),
        })
    }

    pub async fn of(
        scene: &mut Scene<'_>,
        reads: Vec<Read>,
        doomed: Option<usize>,
    ) -> Result<Watch> {
        let nodes = scene.servers.only(|node| Some(node) != doomed);
        let cpus = scene.take_core();
        let settings = Settings {
            target: twin(&nodes),
            cpus,
            connections: CONNECTIONS,
            pipeline: 1,
            polls: false,
        };
        let mix = Mix { notes_refusals: true, ..Mix::reading(Reads::Among(reads)) };
        let engine = Engine::start_with(mix, settings, scene.model.clone()).await?;
        engine.set_rate(RATE);
        Ok(Watch { engine, nodes, counted: [0.0; 2] })
    }

    /// States the bar on refusals. If memory has been short, those keys may have been evicted first.
    pub async fn judge(nodes: &Servers, scene: &mut Scene<'_>, refused: u64) {
        scene.at_most("reads of resident keys refused", refused as f64, 0.0);
        if nodes.counters().await.evictions == 0.0 {
            scene.insist();
        }
    }

    /// Stops, and [judges](Watch::judge) the refusals of keys that the nodes' logs show to have been resident.
    /// `watched` is what has been taken so far.
    pub async fn close(self, scene: &mut Scene<'_>, mut watched: Sample) -> Result<()> {
        watched.add(&scene.stop(self.engine).await?);
        let mut excused = 0;
        if self.nodes.counters().await.evictions > 0.0 {
            let residency = Residency::of(&scene.servers.logs()?)?;
            excused = watched.refused.iter().filter(|it| residency.excuses(it)).count() as u64;
            scene.notes.push(format!("{excused} refused while on no node"));
        }
        // A read that never ended has had its refusals noted, but not its retries.
        let refused = watched.retries.max(watched.refused.len() as u64) - excused;
        Watch::judge(&self.nodes, scene, refused).await;
        Ok(())
    }

    /// What happened since the last call, and the percentage of hits.
    pub async fn take(&mut self, scene: &mut Scene<'_>) -> (Sample, f64) {
        let sample = scene.take(&mut self.engine);
        let before = std::mem::replace(&mut self.counted, self.nodes.totals(COUNTERS).await);
        let [hits, misses] = [0, 1].map(|index| self.counted[index] - before[index]);
        (sample, 100.0 * hits / (hits + misses).max(1.0))
    }
}

fn twin(nodes: &Servers) -> Target {
    Target { twin: true, ..nodes.target.clone() }
}

/// A key's owner fills it, from its own replicas if it has them.
async fn owned_elsewhere(node: &Servers, pages: impl Iterator<Item = Read>) -> Result<Vec<Read>> {
    let link = Link::open(&twin(node), 0).await?;
    let (mut reads, mut upqueries) = (Vec::new(), node.counters().await.upqueries);
    for read in pages.take(KEYS * 3 / 2) {
        link.read(read).await?;
        let before = std::mem::replace(&mut upqueries, node.counters().await.upqueries);
        reads.extend((upqueries == before).then_some(read));
    }
    anyhow::ensure!(!reads.is_empty(), "no other node owns any key");
    Ok(reads)
}
