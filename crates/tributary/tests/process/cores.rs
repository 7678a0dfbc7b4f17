//! Cores for one benchmark. Left to itself, each pins its servers and its polling generator to the
//! machine's first cores, so that those which run side by side starve each other however idle the rest.

use std::fmt;
use std::sync::{Condvar, Mutex};

use rustix::thread::{CpuSet, sched_getaffinity};

static BOOKED: Mutex<Vec<usize>> = Mutex::new(Vec::new());
static FREED: Condvar = Condvar::new();

/// No other benchmark gets these while this lives. It displays as the flag that names them.
pub struct Cores(Vec<usize>);

impl Cores {
    /// Waits for two for the generator, and two for each node that the benchmark starts.
    /// A smaller machine is booked whole.
    pub fn for_nodes(nodes: usize) -> Cores {
        let allowed = sched_getaffinity(None).unwrap();
        let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu)).collect();
        let count = (2 + 2 * nodes).min(all.len());
        let is_full = |booked: &mut Vec<_>| booked.len() + count > all.len();
        let mut booked = FREED.wait_while(BOOKED.lock().unwrap(), is_full).unwrap();
        let mine: Vec<_> =
            all.into_iter().filter(|cpu| !booked.contains(cpu)).take(count).collect();
        booked.extend(&mine);
        Cores(mine)
    }

    /// For a benchmark of a cluster that is running already.
    pub fn for_generator() -> Cores {
        Cores::for_nodes(0)
    }
}

impl fmt::Display for Cores {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let cpus: Vec<_> = self.0.iter().map(usize::to_string).collect();
        write!(out, "--cpus {}", cpus.join(","))
    }
}

impl Drop for Cores {
    fn drop(&mut self) {
        BOOKED.lock().unwrap().retain(|cpu| !self.0.contains(cpu));
        FREED.notify_all();
    }
}
