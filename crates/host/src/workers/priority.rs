//! Tells the kernel which of a node's threads go before its workers, and which after.
//!
//! Invariant: only speed depends on it, so what the kernel refuses is ignored. None of it takes a privilege.

use std::time::Duration;

use super::alarm;

/// About a quarter of the weight of a worker. With much less, other programs could starve the work.
const NICENESS: i32 = 6;
/// The shortest that the kernel allows.
const SHORT_TURN: Duration = Duration::from_micros(100);

/// For a thread that does little at a time. From Linux 6.12 on, it then gets a busy worker's core as soon as it wakes,
/// and not when the worker's turn is over. Its share of the core stays the same.
pub fn interrupt_workers() {
    // SAFETY: it only asks about this thread.
    let is_ordinary = unsafe { libc::sched_getscheduler(0) } == libc::SCHED_OTHER;
    if let Some(niceness) = rustix::process::nice(0).ok().filter(|_| is_ordinary) {
        set(libc::SCHED_OTHER, libc::SCHED_FLAG_RESET_ON_FORK, niceness, SHORT_TURN);
    }
}

/// For a thread that does costly work. It may forfeit the rest of its turn when it yields, so that is short.
pub fn defer_to_workers() {
    let niceness = rustix::process::nice(NICENESS).unwrap_or(NICENESS);
    set(libc::SCHED_BATCH, 0, niceness, alarm::STRETCH);
}

fn set(policy: i32, flags: i32, niceness: i32, turn: Duration) {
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
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
