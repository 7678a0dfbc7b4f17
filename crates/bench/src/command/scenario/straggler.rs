//! One node is short of CPU, and has no clients. Those of the other nodes should hardly notice.
//!
//! The bars are of the last seconds of the spell, by when the cluster has had time to notice, and a cache to drain.

use anyhow::{Result, ensure};

use super::bystanders::{self, Bystanders, Stretch};
use super::scene::p99;
use crate::series::brief;
use crate::servers::Hindrance;

const SHARE_OF_PEAK: f64 = 0.5;
const JUDGED_SECONDS: usize = 10;
const BUSY_LOOPS: usize = 2;
/// A usual p99 below this is taken to be this, since three times as much would still be noise.
const LEAST_P99_MS: f64 = 2.0;

#[derive(clap::Args)]
pub struct Options {
    /// Seconds for which the node is slow
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    duration: u64,
    #[command(flatten)]
    bystanders: bystanders::Options,
}

impl Options {
    pub async fn throttle(self) -> Result<()> {
        let (mut load, late) = self.play("slow-node", |pid| Hindrance::throttle(pid, 0.5)).await?;
        let usual = load.usual.fills_for_each_read();
        load.scene.notes.push(format!("before, {}% of reads filled", brief(100.0 * usual)));
        let times = late.fills_for_each_read() / usual;
        load.scene.at_most("the others' fills for each read, times the usual", times, 1.25);
        load.stop().await?.close().await
    }

    pub async fn crowd(self) -> Result<()> {
        let crowd = |pid| Hindrance::crowd(pid, BUSY_LOOPS);
        let (mut load, late) = self.play("noisy-neighbour", crowd).await?;
        let (Bystanders { scene, usual, .. }, late) = (&mut load, &late.sample);
        let (read, write) = (p99(&usual.sample), usual.sample.writes.millis(0.5));
        scene.notes.push(format!("before, those were {} and {} ms", brief(read), brief(write)));
        scene.at_most("read p99, times the usual", p99(late) / read.max(LEAST_P99_MS), 3.0);
        scene.at_most("median write, times the usual", late.writes.millis(0.5) / write, 3.0);
        load.stop().await?.close().await
    }

    /// Returns with the node free again, and the seconds that are judged.
    async fn play(
        &self,
        name: &'static str,
        hinder: impl FnOnce(u32) -> Result<Hindrance>,
    ) -> Result<(Bystanders<'_>, Stretch)> {
        let scene = self.bystanders.open(name).await?;
        ensure!(scene.facts.nodes >= 3, "it takes three nodes to do without one");
        let victim = (scene.servers.placement().await?.sequencer + 1) % scene.facts.nodes;
        let mut load = self.bystanders.start(scene, SHARE_OF_PEAK, Some(victim)).await?;
        load.scene.series.mark("slow");
        let hindrance = hinder(load.scene.servers.processes.0[victim])?;
        let seconds = load.watch_for(self.duration).await;
        drop(hindrance);
        let late = Stretch::of(&seconds[seconds.len().saturating_sub(JUDGED_SECONDS)..]);
        load.scene.at_least(
            "writes acknowledged meanwhile",
            late.sample.writes.count() as f64,
            1.0,
        );
        load.scene.insist();
        Ok((load, late))
    }
}
