//! Makes a process slow, as a machine's other tenants do: by stopping it in turns, or by crowding its cores.
//!
//! Invariant: once a hindrance has been dropped, the process runs freely again.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{JoinHandle, sleep};
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand_distr::Exp1;
use rustix::process::{Pid, Signal, kill_process};

use crate::machine::Cpus;

const QUOTA_PERIOD: Duration = Duration::from_millis(100);
const SHORTEST_STALL: Duration = Duration::from_millis(1);
/// The longest stall is this many times the shortest, and their logarithms are spread evenly.
const STALLS_RANGE: f64 = 100.0;

pub struct Hindrance {
    is_over: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Hindrance {
    /// Stops the process for the share `loss` of every 100 ms, as a quota on CPU does.
    pub fn throttle(pid: u32, loss: f64) -> Result<Hindrance> {
        Hindrance::stop(pid, move || [loss, 1.0 - loss].map(|share| QUOTA_PERIOD.mul_f64(share)))
    }

    /// Stops it at random for 1 to 100 ms, and for the share `loss` in all, as a crowded hypervisor does.
    pub fn stall(pid: u32, loss: f64) -> Result<Hindrance> {
        let mean_run = (STALLS_RANGE - 1.0) / STALLS_RANGE.ln() * (1.0 - loss) / loss;
        Hindrance::stop(pid, move || {
            let rng = &mut rand::rng();
            let (stall, run) = (STALLS_RANGE.powf(rng.random()), rng.sample::<f64, _>(Exp1));
            [stall, mean_run * run].map(|times| SHORTEST_STALL.mul_f64(times))
        })
    }

    /// Runs so many busy loops on each of the process's cores.
    pub fn crowd(pid: u32, loops: usize) -> Result<Hindrance> {
        let cpus = Cpus::of(Some(process(pid)?))?;
        let cores = (0..loops * cpus.len()).filter_map(|index| cpus.slice(index % cpus.len(), 1));
        let spin = |core: Cpus| {
            let mut unpinned = Some(core);
            move || _ = unpinned.take().map(|core| core.confine())
        };
        Ok(Hindrance::repeat(cores.map(spin)))
    }

    /// Each turn is how long the process is stopped, and how long it then runs.
    fn stop(pid: u32, turn: impl Fn() -> [Duration; 2] + Send + 'static) -> Result<Hindrance> {
        let pid = process(pid)?;
        Ok(Hindrance::repeat([move || {
            for (signal, time) in [Signal::STOP, Signal::CONT].into_iter().zip(turn()) {
                _ = kill_process(pid, signal);
                sleep(time);
            }
        }]))
    }

    /// Calls each again and again, on a thread of its own.
    fn repeat(turns: impl IntoIterator<Item = impl FnMut() + Send + 'static>) -> Hindrance {
        let mut hindrance = Hindrance { is_over: Arc::default(), threads: Vec::new() };
        for mut turn in turns {
            let is_over = hindrance.is_over.clone();
            hindrance.threads.push(std::thread::spawn(move || {
                while !is_over.load(Relaxed) {
                    turn();
                }
            }));
        }
        hindrance
    }
}

impl Drop for Hindrance {
    fn drop(&mut self) {
        self.is_over.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

fn process(pid: u32) -> Result<Pid> {
    Pid::from_raw(pid as i32).context("a node has no process")
}
