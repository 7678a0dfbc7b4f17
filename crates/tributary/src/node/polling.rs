//! Keeps the workers of a busy node looking for work, instead of going to sleep between reads.
//!
//! Putting a thread to sleep and waking it costs several times as much as answering a read, above
//! all on a virtual machine, and part of that falls on whoever wakes it. A node with few reads
//! polls only for a moment, for a relayed session whose answers come that soon. A poller gives way
//! to any other thread that wants its core, and if that one keeps it for long the worker stops
//! polling for a while, since a sleeper gets the core back sooner.
//!
//! A busy node also keeps the memory that it frees for longer. To get a huge page back takes a worker
//! milliseconds, and its queue several times as long (journal/fresh-memory.md).

use std::time::Duration;

use mimalloc::sys::mi_option_purge_delay;
use tributary_host::Host;
use tributary_host::workers::Workers;

pub const SPELL: Duration = Duration::from_millis(100);
/// For each worker, in one spell.
const BUSY_READS: f64 = 300.0;
/// By default that makes a minute of the allocator's four seconds.
const BUSY_KEEPING: std::ffi::c_long = 15;

pub fn cached_reads(host: &Host) -> f64 {
    let metrics = host.metrics();
    metrics.total("tributary_cache_hits_total") + metrics.total("tributary_cache_misses_total")
}

pub async fn poll_while_busy(host: Host, workers: &'static Workers) {
    let metrics = host.metrics();
    let help = "CPU time spent looking for work and finding none. It is headroom, not load.";
    metrics.gauge_fn("tributary_polling_seconds", help, || workers.idle_time().as_secs_f64());
    workers.allow_lingering();
    let delay = mimalloc::option_get(mi_option_purge_delay);
    loop {
        let before = cached_reads(&host);
        tokio::time::sleep(SPELL).await;
        let is_busy = cached_reads(&host) - before >= BUSY_READS * workers.count() as f64;
        workers.set_polling(is_busy);
        let times = if is_busy { BUSY_KEEPING } else { 1 };
        mimalloc::option_set(mi_option_purge_delay, delay.saturating_mul(times));
    }
}
