//! Cache nodes that come and go under their clients.

use anyhow::Result;
use rustix::process::Signal;

use super::{Saboteur, both_ways};
use crate::cluster::network;
use crate::history::Effect;

/// It has a disk, and nothing here harms it.
const WITNESS: usize = 1;

impl Saboteur<'_> {
    pub(super) async fn autoscale(&mut self) -> Result<()> {
        let mut nodes = [0; 2];
        for node in &mut nodes {
            *node = self.cluster.add().await?;
            self.cluster.node(*node).is_cache = true;
            self.cluster.launch(*node)?;
        }
        self.load.retarget(self.cluster.targets());
        let [first, second] = nodes;
        self.begin("pause", first).await?;
        self.cluster.signal(first, Signal::STOP)?;
        self.hold_until_forgotten(first, Effect::Paused).await?;
        self.cluster.signal(first, Signal::CONT)?;

        self.begin("isolate", second).await?;
        network::drop_packets(&both_ways(&[second], &self.cluster.members()), 100).await?;
        self.hold_until_forgotten(second, Effect::CutOff).await?;
        network::drop_packets(&[], 0).await?;

        self.begin("kill", first).await?;
        self.cluster.remove(first).await?;
        self.hold_until_forgotten(first, Effect::Dead).await?;
        self.load.retarget(self.cluster.targets());

        self.begin("terminate", second).await?;
        self.terminate(second).await?;
        self.cluster.remove(second).await?;
        self.load.retarget(self.cluster.targets());
        Ok(())
    }

    async fn begin(&mut self, what: &str, node: usize) -> Result<()> {
        self.recover().await?;
        self.end_health();
        self.name = format!("{what} of cache node {node}");
        Ok(())
    }

    async fn hold_until_forgotten(&mut self, node: usize, effect: Effect) -> Result<()> {
        let start = self.now();
        self.wait_for("a cache node to be forgotten", WITNESS, |it| !it.lists(node)).await?;
        self.record(&[node], self.load.recorder.since(start), effect, true);
        Ok(())
    }
}
