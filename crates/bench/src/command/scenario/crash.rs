//! The crash and the lost sequencer: a node is killed at 70% of the peak, and comes back cold.
//!
//! They differ in which node dies and in what is asked of the rest. The dead node's clients move to
//! the survivors, and stay there.

use anyhow::{Result, ensure};
use futures::FutureExt;

use super::archive::{self, Archive};
use super::scene::{Background, Common, Scene, p99, seconds_to_recover};
use super::watch::Watch;
use crate::engine::Engine;
use crate::series::{brief, highest, median};

const SHARE_OF_PEAK: f64 = 0.7;
const USUAL_SECONDS: usize = 10;
/// Several elections fit in it.
const AMPLE_SECONDS: usize = 10;

#[derive(clap::Args)]
pub struct Options {
    /// Seconds for which the node is away, and for which it is watched once it is restarted
    #[arg(long, value_name = "SECONDS", default_value_t = 35)]
    duration: usize,
    /// Have the dead node's clients each move to any survivor, and not all to the next
    #[arg(long)]
    spread: bool,
    /// For the crash on --hosts: a shell command that kills the last of them
    #[arg(long, value_name = "COMMAND", requires_all = ["hosts", "revive_with"])]
    kill_with: Option<String>,
    /// And one that starts it again
    #[arg(long, value_name = "COMMAND", requires = "kill_with")]
    revive_with: Option<String>,
    #[command(flatten)]
    archive: archive::Order,
    #[command(flatten)]
    background: Background,
    #[command(flatten)]
    common: Common,
}

struct Outage<'a> {
    scene: Scene<'a>,
    load: Engine,
    watch: Watch,
    /// Of the watched keys.
    refused: u64,
}

impl Options {
    pub async fn crash(mut self) -> Result<()> {
        self.archive.prepare(&mut self.common);
        let mut scene = self.play("crash", false).await?;
        let (fullness, hits) =
            (scene.series.column("memory_%"), scene.series.column("resident_hit_%"));
        let (fullness, (usual, after)) =
            (fullness[USUAL_SECONDS - 1], hits.split_at(USUAL_SECONDS));
        let fall = median(usual) - after.iter().copied().fold(100.0, f64::min);
        let (away, back) =
            scene.series.column("all_p99_ms")[USUAL_SECONDS..].split_at(self.duration);
        let [away, back] = [away, back].map(|it| seconds_to_recover(it, self.background.limit));
        scene.at_least("memory full at the kill, %", fullness, 85.0);
        judge_residents(&mut scene, 2 * self.duration);
        scene.at_most("their hit rate's worst fall, points", fall, 1.0);
        scene.at_most("seconds until all reads are within the limit", away, 30.0);
        scene.at_most("the same after the restart", back, 30.0);
        scene.close().await
    }

    pub async fn lose_sequencer(mut self) -> Result<()> {
        self.archive.prepare(&mut self.common);
        let mut scene = self.play("lost-sequencer", true).await?;
        let longest = highest(&scene.series.column("longest_write_ms")[USUAL_SECONDS..]);
        judge_residents(&mut scene, self.duration);
        scene.at_most("longest wait of any write, ms", longest, 1000.0);
        scene.close().await
    }

    async fn play(&self, name: &'static str, kills_sequencer: bool) -> Result<Scene<'_>> {
        let mut scene = self.common.open(name).await?;
        ensure!(scene.facts.nodes >= 3, "it takes three nodes to lose one");
        let victim = if self.kill_with.is_some() && !kills_sequencer {
            scene.facts.nodes - 1
        } else {
            let sequencer = scene.servers.placement().await?.sequencer;
            (sequencer + usize::from(!kills_sequencer)) % scene.facts.nodes
        };
        scene.servers.target.spreads = self.spread;
        let watched = Watch::choose(&scene, Some(victim)).await?;
        let mut archive = self.archive.start(&mut scene, victim).await?;
        let mut watch = Watch::of(&mut scene, watched, Some(victim)).await?;
        let (mut load, _) = self.background.start(&mut scene, SHARE_OF_PEAK).await?;
        scene.second().await;
        let has_moved = kills_sequencer && scene.servers.placement().await?.sequencer != victim;
        ensure!(!has_moved, "the sequencer moved before it could be killed");
        let usual = probe(&mut archive, 3).await?;
        watch.take(&mut scene).await;
        scene.take(&mut load);

        let mut outage = Outage { scene, load, watch, refused: 0 };
        outage.observe(USUAL_SECONDS).await;
        outage.scene.series.mark("kill");
        match &self.kill_with {
            Some(command) => shell(command).await?,
            None => outage.scene.servers.kill(victim)?,
        }
        let written = outage.observe(self.duration).await;
        if self.duration >= AMPLE_SECONDS {
            // The first second has some that were acknowledged before the kill.
            let written = written.iter().skip(1).sum::<u64>() as f64;
            outage.scene.at_least("writes acknowledged while it is away", written, 1.0);
            outage.scene.insist();
        }
        let away = probe(&mut archive, 2).await?;
        outage.scene.series.mark("restart");
        let revival = match &self.revive_with {
            Some(command) => shell(command).left_future(),
            None => outage.scene.servers.revive()?.right_future(),
        };
        tokio::join!(revival, outage.observe(self.duration)).0?;

        let Outage { mut scene, load, watch, refused } = outage;
        let back = probe(&mut archive, 1).await?;
        if let Some(archive) = archive {
            archive.stop().await?;
            scene.notes.push(format!("others' pages hit {usual:.1}, {away:.1}, {back:.1}%"));
            scene.at_most(
                "fall of the others' pages' hit rate, points",
                usual - away.min(back),
                1.0,
            );
        }
        scene.stop(load).await?;
        scene.stop(watch.engine).await?;
        Watch::judge(&watch.nodes, &mut scene, refused).await;
        Ok(scene)
    }
}

impl Outage<'_> {
    /// Returns how many writes were acknowledged in each second.
    async fn observe(&mut self, seconds: usize) -> Vec<u64> {
        let mut written = Vec::new();
        for _ in 0..seconds {
            self.scene.second().await;
            let all = self.scene.take(&mut self.load);
            let (resident, hits) = self.watch.take(&mut self.scene).await;
            let survivors = self.watch.nodes.counters().await;
            self.refused += resident.retries;
            written.push(all.writes.count());
            self.scene.record(&[
                ("resident_p99_ms", p99(&resident)),
                ("resident_hit_%", hits),
                ("all_p99_ms", p99(&all)),
                ("longest_write_ms", all.writes.millis(1.0)),
                ("memory_%", (100.0 * survivors.cache_bytes / survivors.cache_budget).round()),
            ]);
        }
        written
    }
}

async fn shell(command: &str) -> Result<()> {
    let status = tokio::process::Command::new("sh").args(["-c", command]).status().await?;
    ensure!(status.success(), "`{command}` ended with {status}");
    Ok(())
}

async fn probe(archive: &mut Option<Archive>, parts: usize) -> Result<f64> {
    match archive {
        Some(archive) => archive.probe(parts).await,
        None => Ok(100.0),
    }
}

/// Over this many seconds from the kill.
fn judge_residents(scene: &mut Scene, seconds: usize) {
    let (before, after) = scene.series.column("resident_p99_ms").split_at(USUAL_SECONDS);
    let (usual, noise, worst) = (median(before), highest(before), highest(&after[..seconds]));
    let over = after[..seconds].iter().filter(|p99| **p99 > 2.0 * usual).count();
    scene.notes.push(format!(
        "usual p99 {} ms, at worst {} before the kill, over twice that in {over} of {seconds} s",
        brief(usual),
        brief(noise)
    ));
    scene.at_most("resident keys' worst p99, times the usual", worst / usual, 2.0);
}
