//! Tells the kernel which of a node's threads go before its workers, and which after.
//!
//! Invariant: only speed depends on it, so what the kernel refuses is ignored.

use std::time::Duration;

use rustix::process::{getpid, getpriority_process};

use super::alarm;

/// About a quarter of the weight of a worker. With much less, other programs could starve the work.
const NICENESS: i32 = 6;
/// About nine times the weight of a worker.
const URGENCY: i32 = 10;
/// The shortest that the kernel allows.
const SHORT_TURN: Duration = Duration::from_micros(100);

/// For a thread that does little at a time, so that it gets a busy worker's core as it wakes, and not at the kernel's next
/// tick. A short turn does that from Linux 6.12 on, unless the thread has just had more than its share. So its share is
/// raised too, if the process may: as root, or within its limit on niceness.
pub fn interrupt_workers() {
    // SAFETY: it only asks about this thread.
    let is_ordinary = unsafe { libc::sched_getscheduler(0) } == libc::SCHED_OTHER;
    let of_process = getpriority_process(Some(getpid())).ok().filter(|_| is_ordinary);
    let set =
        |niceness| set(libc::SCHED_OTHER, libc::SCHED_FLAG_RESET_ON_FORK, niceness, SHORT_TURN);
    _ = of_process.is_some_and(|it| set(it - URGENCY) || set(it));
}

/// For a thread that does costly work. It may forfeit the rest of its turn when it yields, so that is short.
pub fn defer_to_workers() {
    let niceness = rustix::process::nice(NICENESS).unwrap_or(NICENESS);
    set(libc::SCHED_BATCH, 0, niceness, alarm::STRETCH);
}

/// Returns whether the kernel agreed.
fn set(policy: i32, flags: i32, niceness: i32, turn: Duration) -> bool {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: flags as u64,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: turn.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads the attributes, which state their own size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) == 0 }
}
