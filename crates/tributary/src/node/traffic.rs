//! Measures the node's [`Traffic`], from which the cluster chooses its tick.
//!
//! Invariant: time that workers spend polling in vain counts as idle.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;
use tributary_host::workers::Workers;
use tributary_host::{Host, Traffic};

use super::polling::{SPELL, cached_reads};

pub async fn measure(host: Host, workers: &'static Workers) {
    let totals = || {
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let work = cpu.as_secs_f64() - workers.idle_time().as_secs_f64();
        [cached_reads(&host), host.metrics().total("tributary_writes_total"), work]
    };
    loop {
        let (started, before) = (Instant::now(), totals());
        tokio::time::sleep(SPELL).await;
        let after = totals();
        let [reads, writes, work] = std::array::from_fn(|at| (after[at] - before[at]) as f32);
        let capacity = started.elapsed().as_secs_f32() * workers.count() as f32;
        host.set_traffic(Traffic { reads, writes, idle: 1.0 - work / capacity });
    }
}
