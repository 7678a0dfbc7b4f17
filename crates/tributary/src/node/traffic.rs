//! Measures the node's [`Traffic`], from which the cluster chooses its tick, and the pace of background work.
//!
//! Invariant: time that workers spend polling in vain counts as idle.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;
use tributary_host::workers::{Queueing, Workers};
use tributary_host::{Histogram, Host, Traffic};

use super::polling::{SPELL, cached_reads};

/// The count of timed requests fades by this much in each spell.
const FADING: f64 = 0.8;
/// With a lower count, which is some 40 requests a second, a node has next to no clients.
const FEWEST_TIMED: f64 = 2.5;
/// A peer's message may wait so many times as long as a request. They come in bursts, and most requests need none.
const PEERS_PATIENCE: u32 = 2;
/// And an entry of the log so many. A write takes that long in any case.
const ENTRIES_PATIENCE: u32 = 20;

pub async fn measure(host: Host, workers: &'static Workers) {
    let help =
        "For one in eight of clients' requests, the time from its arrival until a worker read it.";
    let Queueing { clients, peers } = workers.queueing();
    host.metrics().show("tributary_request_queue_seconds", help, clients);
    host.metrics().show("tributary_peer_queue_seconds", "The same for peers' messages.", peers);
    let queues = || [clients, peers, host.apply_queueing()].map(Histogram::totals);
    let mut timed_lately = 0.0;
    let totals = || {
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let work = cpu.as_secs_f64() - workers.idle_time().as_secs_f64();
        [cached_reads(&host), host.metrics().total("tributary_writes_total"), work]
    };
    loop {
        let (started, before) = (Instant::now(), totals());
        let queued = queues();
        tokio::time::sleep(SPELL).await;
        let after = totals();
        let [reads, writes, work] = std::array::from_fn(|at| (after[at] - before[at]) as f32);
        let capacity = started.elapsed().as_secs_f32() * workers.count() as f32;
        let since = queues();
        let timed = |at: usize| (since[at].0 - queued[at].0) as f64;
        let mean = |at: usize| since[at].1.saturating_sub(queued[at].1).div_f64(timed(at).max(1.0));
        let [of_clients, of_peers, of_entries] = std::array::from_fn(mean);
        timed_lately = FADING * timed_lately + timed(0);
        let queueing = (timed_lately >= FEWEST_TIMED).then_some(of_clients);
        tributary_store::note_clients(queueing.is_some());
        let backlog = (of_peers / PEERS_PATIENCE).max(of_entries / ENTRIES_PATIENCE);
        host.set_traffic(Traffic { reads, writes, idle: 1.0 - work / capacity, queueing, backlog });
    }
}
