//! Keeps a busy node's workers on different cores.
//!
//! The kernel often wakes a thread on its waker's core, and in a virtual machine it does so even if
//! another core is idle. Two workers then take turns of a tick or two, 4 to 8 ms, until it moves one.
//! A node that needs one core hardly notices. One that has taken over a dead node's clients needs
//! both, and builds up a queue each time. So the process's cores are dealt out among its workers,
//! and a worker that polls keeps to its own. A quiet node leaves the choice to the kernel.
//!
//! Invariant: only workers are confined. A new thread inherits the cores of the one that starts it,
//! so any that a worker may start begins with [`use_any_core`]. A relieved thread is [`release`]d.

use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Whether one worker's thread keeps to its own cores. It ceases to when this is dropped.
pub struct Confinement {
    worker: usize,
    workers: usize,
    is_on: bool,
}

impl Confinement {
    pub fn new(worker: usize, workers: usize) -> Self {
        Self { worker, workers, is_on: false }
    }

    /// Calls the kernel only for a change.
    pub fn set(&mut self, is_on: bool) {
        if std::mem::replace(&mut self.is_on, is_on) != is_on {
            move_to(None, |all| if is_on { deal(all, self.worker, self.workers) } else { all });
        }
    }
}

impl Drop for Confinement {
    fn drop(&mut self) {
        self.set(false);
    }
}

/// Lets this thread run on all the cores of the process, even if a busy worker has started it.
pub fn use_any_core() {
    move_to(None, |all| all);
}

/// Lets a worker's thread that is stuck in a task leave its cores to the one that replaces it.
pub fn release(thread: Pid) {
    move_to(Some(thread), |all| all);
}

/// The main thread is never confined, so it tells which cores the process has at present. If the
/// kernel refuses, the thread only stays where it was allowed before.
fn move_to(thread: Option<Pid>, choose: impl FnOnce(CpuSet) -> CpuSet) {
    _ = sched_getaffinity(Some(getpid())).and_then(|all| sched_setaffinity(thread, &choose(all)));
}

/// One worker's share. Where there are not enough to go round, all share all.
fn deal(all: CpuSet, worker: usize, workers: usize) -> CpuSet {
    if (all.count() as usize) < workers {
        return all;
    }
    let (cores, mut share) = ((0..CpuSet::MAX_CPU).filter(|core| all.is_set(*core)), CpuSet::new());
    cores.skip(worker).step_by(workers).for_each(|core| share.set(core));
    share
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(cores: &[usize]) -> CpuSet {
        let mut set = CpuSet::new();
        cores.iter().for_each(|core| set.set(*core));
        set
    }

    #[test]
    fn every_core_goes_to_one_worker_unless_there_are_too_few() {
        let all = set(&[2, 3, 8, 9, 70]);
        assert_eq!([0, 1].map(|worker| deal(all, worker, 2)), [set(&[2, 8, 70]), set(&[3, 9])]);
        assert_eq!(deal(all, 4, 5), set(&[70]));
        assert_eq!(deal(all, 0, 6), all);
    }
}
