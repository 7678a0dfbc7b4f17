//! The rebuild: at 70% of the peak a node dies, its replicas are copied to the others, and it returns and is given some again.
//!
//! The plot has a row for every 100 ms, and the bars judge whole seconds.

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use super::scene::{Background, Common, Scene, TENTH, p99};
use super::watch::Watch;
use crate::client::connect;
use crate::engine::{Engine, Mix, Sample};
use crate::series::{Series, brief, highest, median};

const SHARE_OF_PEAK: f64 = 0.7;
const USUAL_SECONDS: usize = 10;
/// A node that has returned gets its keys back in ten.
const RETURN_SECONDS: usize = 12;
const COUNTERS: [&str; 3] = [
    "tributary_cache_hits_total",
    "tributary_cache_misses_total",
    "tributary_raft_snapshot_bytes_total",
];

#[derive(clap::Args)]
pub struct Options {
    /// Seconds for which the node is dead before its replicas are rebuilt
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    rebuild_after: u64,
    /// The most seconds that the rebuild may take, and the return
    #[arg(long, value_name = "SECONDS", default_value_t = 1800)]
    patience: usize,
    #[command(flatten)]
    background: Background,
    #[command(flatten)]
    common: Common,
}

struct Trial<'a> {
    scene: Scene<'a>,
    load: Engine,
    /// It reads from the survivors.
    watch: Watch,
    /// Their [`COUNTERS`], a second ago.
    counted: [f64; 3],
    /// At a survivor.
    client: Client,
    victim_id: u32,
    seconds: Vec<Second>,
}

#[derive(Clone, Copy, Default)]
struct Second {
    p99: f64,
    refused: usize,
    resident_refused: u64,
    /// The survivors', in percent: of all reads, and of those of resident keys.
    hits: f64,
    resident_hits: f64,
    copied_mib: f64,
    /// How many replicas the victim had at its end.
    held: usize,
}

impl Options {
    pub async fn run(mut self) -> Result<()> {
        self.common.setup.rebuild_after = Some(self.rebuild_after);
        let mut scene = self.common.open("rebuild").await?;
        ensure!(scene.facts.nodes >= 4, "it takes a fourth node to rebuild on");
        (scene.series, scene.servers.target.spreads) = (Series::with_step(TENTH), true);
        let victim = (scene.servers.placement().await?.sequencer + 1) % scene.facts.nodes;
        let (watch, victim_id) =
            (Watch::start(&mut scene, Some(victim)).await?, scene.servers.id(victim)?);
        let client = connect(&watch.nodes.target.sql[0]).await?;
        let mix = Mix { notes_refusals: true, ..Mix::QUILLHOUSE };
        let (load, _) = self.background.start_with(mix, &mut scene, SHARE_OF_PEAK).await?;
        let (counted, seconds) = Default::default();
        let mut trial = Trial { scene, load, watch, counted, client, victim_id, seconds };

        let held = trial.begin().await;
        let usual = trial.observe(USUAL_SECONDS, USUAL_SECONDS, |_| true).await;
        trial.scene.series.mark("kill");
        trial.scene.servers.kill(victim)?;
        let away = trial.observe(2, self.patience, |left| left == 0).await;
        trial.scene.series.mark("return");
        let reviving = trial.scene.servers.revive()?;
        let back = trial.observe(RETURN_SECONDS, self.patience, |given| 2 * given >= held);
        let (revived, back) = tokio::join!(reviving, back);
        revived?;

        let Trial { mut scene, load, watch, .. } = trial;
        let last = |seconds: &[Second]| seconds.last().map_or(0, |it| it.held) as f64;
        scene.at_most("replicas that were not rebuilt", last(&away), 0.0);
        scene.insist();
        scene.at_least("replicas that were given back", last(&back), held as f64 / 2.0);
        scene.insist();
        judge(&mut scene, &usual, &away, &back);
        scene.stop(load).await?;
        scene.stop(watch.engine).await?;
        let refused = away.iter().chain(&back).map(|it| it.resident_refused).sum();
        Watch::judge(&watch.nodes, &mut scene, refused).await;
        scene.close().await
    }
}

fn judge(scene: &mut Scene, usual: &[Second], away: &[Second], back: &[Second]) {
    let each = |seconds: &[Second], of: fn(&Second) -> f64| Vec::from_iter(seconds.iter().map(of));
    let (later, before) = ([&away[1..], back].concat(), each(usual, |it| it.p99));
    let (p99s, usual_p99) = (each(&later, |it| it.p99), median(&before));
    let copied = each(away, |it| it.copied_mib);
    scene.notes.push(format!(
        "usual p99 {} ms, at worst {} before the kill, over twice that in {} of {} s; {} MiB rebuilt in {} s",
        brief(usual_p99),
        brief(highest(&before)),
        p99s.iter().filter(|p99| **p99 > 2.0 * usual_p99).count(),
        later.len(),
        brief(copied.iter().sum()),
        copied.iter().skip_while(|mib| **mib == 0.0).count(),
    ));
    scene.at_most("worst p99 after 1 s, times the usual", highest(&p99s) / usual_p99, 2.0);
    let refused = away.iter().chain(back).map(|it| it.refused).sum::<usize>();
    scene.at_most("reads refused", refused as f64, 0.0);
    let fall =
        |hits| median(&each(usual, hits)) - each(&later, hits).into_iter().fold(100.0, f64::min);
    scene.at_most("worst fall of hits, points", fall(|it| it.hits), 1.0);
    scene.at_most("the same for resident keys", fall(|it| it.resident_hits), 1.0);
}

impl Trial<'_> {
    /// Forgets the warm-up, and returns how many replicas the victim has.
    async fn begin(&mut self) -> usize {
        while self.seconds.last().is_none_or(|it| it.held == 0) {
            self.scene.second().await;
            let sample = self.scene.take(&mut self.load);
            self.end_second(&sample).await;
        }
        self.latest().held
    }

    fn latest(&self) -> Second {
        self.seconds.last().copied().unwrap_or_default()
    }

    /// For between `least` and `most` seconds, until the number of the victim's replicas `is_reached`.
    async fn observe(
        &mut self,
        least: usize,
        most: usize,
        is_reached: impl Fn(usize) -> bool,
    ) -> Vec<Second> {
        let start = self.seconds.len();
        for passed in 1..=most.max(least) {
            let mut whole = Sample::default();
            for _ in 0..10 {
                whole.add(&self.step().await);
            }
            self.end_second(&whole).await;
            if passed >= least && is_reached(self.latest().held) {
                break;
            }
        }
        self.seconds[start..].to_vec()
    }

    async fn step(&mut self) -> Sample {
        self.scene.step().await;
        let (sample, Second { hits, copied_mib, held, .. }) =
            (self.scene.take(&mut self.load), self.latest());
        self.scene.record(&[
            ("p99_ms", p99(&sample)),
            ("hit_%", hits),
            ("copied_MiB/s", copied_mib),
            ("its_replicas", held as f64),
        ]);
        sample
    }

    async fn end_second(&mut self, sample: &Sample) {
        let before = std::mem::replace(&mut self.counted, self.watch.nodes.totals(COUNTERS).await);
        let [hits, misses, copied] = [0, 1, 2].map(|at| self.counted[at] - before[at]);
        let sql = format!(
            "SELECT count(*) FROM tributary.shards WHERE {} = ANY(replicas)",
            self.victim_id
        );
        let held = self.client.query_one(&sql, &[]).await.map(|row| row.get::<_, i64>(0) as usize);
        let (resident, resident_hits) = self.watch.take(&mut self.scene).await;
        self.seconds.push(Second {
            resident_hits,
            resident_refused: resident.retries,
            p99: p99(sample),
            refused: sample.refused.len(),
            hits: 100.0 * hits / (hits + misses).max(1.0),
            copied_mib: copied / f64::from(1 << 20),
            held: held.unwrap_or(self.latest().held),
        });
    }
}
