//! The open-loop load: requests fall due at a set rate, whether or not earlier ones were answered.
//!
//! The engine runs until it is stopped. Its owner changes the rate and takes samples whenever it
//! likes, so a search for the highest rate, a demo and a time series across a fault are all loops
//! around the same three calls. Latency runs from when a request was due, retries included, and is
//! counted in the sample during which the request ends.

mod mix;
mod probe;
mod sample;
mod timer;
mod worker;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;

pub use self::mix::{Mix, Reads};
pub use self::sample::{Latencies, Sample};
pub use self::timer::Timer;
pub use self::worker::EMPTY_TURN;
use crate::client::{PATIENCE, Target};
use crate::machine::{Cpus, own_cpu_time, spawn_local_thread};
use crate::model::Model;

pub struct Settings {
    pub target: Target,
    /// One thread generates load on each.
    pub cpus: Cpus,
    pub connections: usize,
    /// Requests in flight on one connection.
    pub pipeline: usize,
    /// Whether its threads stay awake under load. Over loopback, the server pays for waking them.
    pub polls: bool,
}

struct Shared {
    settings: Settings,
    mix: Mix,
    model: Arc<Model>,
    /// Requests per second, over all threads.
    rate: AtomicU64,
    stopped: AtomicBool,
    /// Nanoseconds of polling that found nothing to do, since the last sample.
    idle: AtomicU64,
}

/// What one thread shows to the engine's owner.
#[derive(Default)]
struct Gauges {
    sample: Mutex<Sample>,
    /// Requests that have fallen due and not ended.
    outstanding: AtomicUsize,
}

pub struct Engine {
    shared: Arc<Shared>,
    threads: Vec<Arc<Gauges>>,
    /// When the last sample was taken, and the CPU time used by then.
    taken: (Instant, Duration),
}

impl Engine {
    /// Returns once every connection is ready. The rate starts at zero.
    pub async fn start(settings: Settings, model: Arc<Model>) -> Result<Engine> {
        Engine::start_with(Mix::QUILLHOUSE, settings, model).await
    }

    /// Several engines may share a model, each with traffic of its own.
    pub async fn start_with(mix: Mix, settings: Settings, model: Arc<Model>) -> Result<Engine> {
        let threads = settings.cpus.len() + usize::from(mix.probed);
        let (rate, stopped, idle) = Default::default();
        let shared = Arc::new(Shared { settings, mix, model, rate, stopped, idle });
        let mut engine =
            Engine { shared, threads: Vec::new(), taken: (Instant::now(), Duration::ZERO) };
        let mut starting = Vec::new();
        for index in 0..threads {
            let (shared, gauges) = (engine.shared.clone(), Arc::new(Gauges::default()));
            engine.threads.push(gauges.clone());
            let cpu = shared.settings.cpus.nth(index);
            let (ready, is_ready) = tokio::sync::oneshot::channel();
            let ended = spawn_local_thread(cpu, async move || match cpu {
                Some(_) => worker::run(index, shared, gauges, ready).await,
                None => probe::run(shared, gauges, ready).await,
            });
            starting.push((is_ready, ended));
        }
        for (is_ready, ended) in starting {
            if is_ready.await.is_err() {
                ended.await?;
            }
        }
        engine.take();
        Ok(engine)
    }

    /// Reads and writes per second. Zero also drops the requests that wait for a connection.
    pub fn set_rate(&self, rate: f64) {
        self.shared.rate.store(rate.round() as u64, Relaxed);
    }

    /// Everything that happened since the last sample.
    pub fn take(&mut self) -> Sample {
        let blanks: Vec<_> = self.threads.iter().map(|_| Sample::default()).collect();
        let swap = |(gauges, blank): (&Arc<Gauges>, _)| {
            std::mem::replace(&mut *gauges.sample.lock(), blank)
        };
        let parts: Vec<_> = self.threads.iter().zip(blanks).map(swap).collect();
        let now = (Instant::now(), own_cpu_time());
        let (then, cpu_then) = std::mem::replace(&mut self.taken, now);
        let idle = Duration::from_nanos(self.shared.idle.swap(0, Relaxed));
        let generator_cpu = (now.1 - cpu_then).saturating_sub(idle);
        let mut sample = Sample { elapsed: now.0 - then, generator_cpu, ..Sample::default() };
        parts.iter().for_each(|part| sample.add(part));
        sample
    }

    /// Sets the rate to zero, and waits for every request that was sent.
    pub async fn drain(&self) -> Result<()> {
        self.set_rate(0.0);
        let deadline = Instant::now() + PATIENCE * 2;
        loop {
            // By now every thread has seen the rate.
            tokio::time::sleep(worker::LONGEST_SLEEP * 3).await;
            let left: usize = self.threads.iter().map(|t| t.outstanding.load(Relaxed)).sum();
            if left == 0 {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "{left} requests were never answered");
        }
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.shared.stopped.store(true, Relaxed);
    }
}
