//! Measures the node's [`Traffic`], from which the cluster chooses its tick, and the pace of background work.
//!
//! Invariant: time that workers spend polling in vain counts as idle.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;
use tributary_host::workers::Workers;
use tributary_host::{Host, Traffic};

use super::polling::{SPELL, cached_reads};

/// The count of timed requests fades by this much in each spell.
const FADING: f64 = 0.8;
/// With a lower count, which is some 40 requests a second, a node has next to no clients.
const FEWEST_TIMED: f64 = 2.5;

pub async fn measure(host: Host, workers: &'static Workers) {
    let help =
        "For one in eight of clients' requests, the time from its arrival until a worker read it.";
    host.metrics().show("tributary_request_queue_seconds", help, workers.queueing());
    let mut timed_lately = 0.0;
    let totals = || {
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let work = cpu.as_secs_f64() - workers.idle_time().as_secs_f64();
        [cached_reads(&host), host.metrics().total("tributary_writes_total"), work]
    };
    loop {
        let (started, before) = (Instant::now(), totals());
        let queued = workers.queueing().totals();
        tokio::time::sleep(SPELL).await;
        let after = totals();
        let [reads, writes, work] = std::array::from_fn(|at| (after[at] - before[at]) as f32);
        let capacity = started.elapsed().as_secs_f32() * workers.count() as f32;
        let (timed, waited) = workers.queueing().totals();
        let (timed, waited) = ((timed - queued.0) as f64, waited.saturating_sub(queued.1));
        timed_lately = FADING * timed_lately + timed;
        let queueing = (timed_lately >= FEWEST_TIMED).then(|| waited.div_f64(timed.max(1.0)));
        host.set_traffic(Traffic { reads, writes, idle: 1.0 - work / capacity, queueing });
    }
}
