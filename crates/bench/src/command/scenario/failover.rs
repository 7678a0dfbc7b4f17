//! The failover: one node is killed, paused, stopped or throttled, while the clients of the others go on.
//!
//! A write is counted in the tenth of a second in which it ends, so a stall shows as a gap and then a spike.

use anyhow::{Result, ensure};
use rustix::process::Signal;

use super::scene::{Background, Common, Scene, TENTH};
use super::watch::Watch;
use crate::engine::{Engine, Sample};
use crate::series::{Series, brief};
use crate::servers::Hindrance;

const SHARE_OF_PEAK: f64 = 0.5;
const USUAL_STEPS: usize = 50;
/// A throttled node has this long to notice, and to hand over what it leads.
const NOTICE_STEPS: usize = 20;
const THROTTLED_SHARE: f64 = 0.8;
const QUESTIONS: &str = "tributary_lease_questions_total";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Fault {
    /// SIGKILL
    Kill,
    /// SIGSTOP, which to the others is also what a cut looks like
    Pause,
    /// SIGTERM
    Stop,
    /// Stopped for 80 ms in every 100
    Throttle,
}

#[derive(clap::Args)]
pub struct Options {
    /// What happens to the node
    #[arg(long, value_enum, default_value_t = Fault::Kill)]
    fault: Fault,
    /// Strike another node than the sequencer's leader
    #[arg(long)]
    spare_sequencer: bool,
    /// Seconds for which the fault lasts
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = clap::value_parser!(u16).range(3..))]
    duration: u16,
    #[command(flatten)]
    background: Background,
    #[command(flatten)]
    common: Common,
}

struct Trial<'a> {
    scene: Scene<'a>,
    load: Engine,
    watch: Watch,
    /// All that the watch has seen.
    resident: Sample,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let (name, signal, longest_ms) = match self.fault {
            Fault::Kill => ("failover-kill", Signal::KILL, Some(400.0)),
            Fault::Pause => ("failover-pause", Signal::STOP, Some(600.0)),
            Fault::Stop => ("failover-stop", Signal::TERM, Some(50.0)),
            Fault::Throttle => ("failover-throttle", Signal::STOP, None),
        };
        let mut scene = self.common.open(name).await?;
        ensure!(scene.facts.nodes >= 3, "it takes three nodes to lose one");
        scene.series = Series::with_step(TENTH);
        let sequencer = scene.servers.placement().await?.sequencer;
        let victim = (sequencer + usize::from(self.spare_sequencer)) % scene.facts.nodes;
        let mut watch = Watch::start(&mut scene, Some(victim)).await?;
        let all = std::mem::replace(&mut scene.servers.target.sql, watch.nodes.target.sql.clone());
        let (mut load, _) = self.background.start(&mut scene, SHARE_OF_PEAK).await?;
        scene.servers.target.sql = all;
        let leads = scene.servers.placement().await?.sequencer == victim;
        scene
            .notes
            .push(format!("it {} the sequencer", if leads { "led" } else { "did not lead" }));
        scene.second().await;
        scene.take(&mut load);
        scene.take(&mut watch.engine);

        let mut trial = Trial { scene, load, watch, resident: Sample::default() };
        let usual = trial.observe(USUAL_STEPS).await?;
        let [questions] = trial.watch.nodes.totals([QUESTIONS]).await;
        trial.scene.series.mark("fault");
        trial.scene.servers.signal(victim, signal)?;
        let pid = trial.scene.servers.processes.0[victim];
        let throttle = || Hindrance::throttle(pid, THROTTLED_SHARE);
        let throttled = (self.fault == Fault::Throttle).then(throttle).transpose()?;
        let first = trial.observe(NOTICE_STEPS).await?;
        let later = trial.observe(10 * usize::from(self.duration) - NOTICE_STEPS).await?;
        drop(throttled);

        let Trial { mut scene, load, watch, resident } = trial;
        let asked = watch.nodes.totals([QUESTIONS]).await[0] - questions;
        let usual_ms = [0.5, 1.0].map(|quantile| usual.writes.millis(quantile));
        scene.notes.push(format!(
            "before, writes took {} ms, and at most {}",
            brief(usual_ms[0]),
            brief(usual_ms[1])
        ));
        match longest_ms {
            Some(most) => {
                let longest = first.writes.millis(1.0).max(later.writes.millis(1.0));
                scene.at_most("longest wait of any write, ms", longest, most);
            }
            None => scene.at_most(
                "median write, times the usual",
                later.writes.millis(0.5) / usual_ms[0],
                2.0,
            ),
        }
        scene.at_most("times that the others' reads waited for want of a lease", asked, 0.0);
        scene.at_least("writes acknowledged from 2 s on", later.writes.count() as f64, 1.0);
        scene.insist();
        scene.stop(load).await?;
        scene.stop(watch.engine).await?;
        Watch::judge(&watch.nodes, &mut scene, resident.retries).await;
        if signal == Signal::STOP {
            scene.servers.signal(victim, Signal::CONT)?;
        }
        scene.servers.revive()?.await?;
        scene.close().await
    }
}

impl Trial<'_> {
    /// Returns what the load has seen meanwhile.
    async fn observe(&mut self, steps: usize) -> Result<Sample> {
        let mut whole = Sample::default();
        for _ in 0..steps {
            self.scene.step().await;
            let (all, resident) =
                (self.scene.take(&mut self.load), self.scene.take(&mut self.watch.engine));
            self.scene.record(&[
                ("writes/s", all.per_second(all.writes.count())),
                ("median_write_ms", all.writes.millis(0.5)),
                ("longest_write_ms", all.writes.millis(1.0)),
                ("longest_resident_read_ms", resident.slowest(1.0).1),
            ]);
            whole.add(&all);
            self.resident.add(&resident);
        }
        Ok(whole)
    }
}
