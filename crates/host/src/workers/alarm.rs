//! Makes a thread offer its core to others ten times a millisecond, whatever code it is running.
//!
//! A low priority does not do that. A worker that has just had its share is not let in when it
//! wakes, and the kernel does not look again until its next tick, up to 4 ms later. Nor can the work
//! offer by itself, since a sort or a checksum has no place to. So a timer sends the thread a signal,
//! whose handler yields.
//!
//! Invariant: the timer is set again only after a yield has returned. So the thread works for a
//! whole [`STRETCH`] each time that it has the core. On a crowded machine that may be seldom, so it stops
//! offering once that has cost it [`MOST_WAITED`].

use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

/// About what a hit takes. A signal costs a few microseconds.
pub const STRETCH: Duration = Duration::from_micros(100);
/// A statement notices its timeout only while it runs, so this is how late that can make it.
const MOST_WAITED: Duration = Duration::from_millis(200);
/// Nothing else here uses it, and debuggers pass it on in silence.
const SIGNAL: libc::c_int = libc::SIGURG;

thread_local! {
    // None has a destructor, so a handler may read them.
    static TIMER: Cell<Option<libc::timer_t>> = const { Cell::new(None) };
    static IS_ON: AtomicBool = const { AtomicBool::new(false) };
    /// Nanoseconds that the running work has lost by yielding.
    static WAITED: AtomicU64 = const { AtomicU64::new(0) };
}

/// Gives this thread a timer for as long as the process lasts. If the kernel refuses, the thread is
/// only less polite.
pub fn install() {
    // SAFETY: all zeros are valid for both structures, and the handler makes only system calls.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = give_way as *const () as libc::sighandler_t;
        action.sa_flags = libc::SA_RESTART;
        let mut event: libc::sigevent = std::mem::zeroed();
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, SIGNAL);
        event.sigev_notify_thread_id = libc::gettid();
        let mut timer = null_mut();
        let is_made = libc::sigaction(SIGNAL, &raw const action, null_mut()) == 0
            && libc::timer_create(libc::CLOCK_MONOTONIC, &raw mut event, &raw mut timer) == 0;
        TIMER.set(is_made.then_some(timer));
    }
}

/// Runs `work` in stretches, if this thread has a timer.
pub fn in_stretches(work: impl FnOnce()) {
    WAITED.with(|waited| waited.store(0, SeqCst));
    IS_ON.with(|is_on| is_on.store(true, SeqCst));
    ring_after(STRETCH);
    work();
    IS_ON.with(|is_on| is_on.store(false, SeqCst));
    ring_after(Duration::ZERO);
}

/// None of its calls can fail, so the `errno` of the code that was interrupted stays as it is.
extern "C" fn give_way(_: libc::c_int) {
    if IS_ON.with(|is_on| is_on.load(SeqCst)) {
        let offered = Instant::now();
        std::thread::yield_now();
        let lost = offered.elapsed().as_nanos() as u64;
        let waited = WAITED.with(|waited| waited.fetch_add(lost, SeqCst)) + lost;
        if Duration::from_nanos(waited) < MOST_WAITED {
            ring_after(STRETCH);
        }
    }
}

/// Once, or never if `delay` is zero.
fn ring_after(delay: Duration) {
    let Some(timer) = TIMER.get() else { return };
    let time = |it: Duration| libc::timespec { tv_sec: 0, tv_nsec: it.subsec_nanos().into() };
    let setting = libc::itimerspec { it_interval: time(Duration::ZERO), it_value: time(delay) };
    // SAFETY: the timer is never deleted, and the kernel only reads the setting.
    unsafe { libc::timer_settime(timer, 0, &raw const setting, null_mut()) };
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write, pipe};

    use super::*;

    #[test]
    fn work_is_interrupted_again_and_again_but_its_reads_are_not_cut_short() {
        install();
        let (mut reader, mut writer) = pipe().unwrap();
        in_stretches(|| {
            // SAFETY: it only waits for a signal.
            (0..3).for_each(|_| _ = unsafe { libc::pause() });
            std::thread::spawn(move || {
                std::thread::sleep(100 * STRETCH);
                writer.write_all(b"x").unwrap();
            });
            assert_eq!(reader.read(&mut [0]).unwrap(), 1);
        });
    }

    #[test]
    fn work_that_has_waited_long_stops_giving_way() {
        install();
        in_stretches(|| {
            WAITED.with(|waited| waited.fetch_add(MOST_WAITED.as_nanos() as u64, SeqCst));
            ring_after(Duration::ZERO);
            give_way(SIGNAL);
            let before = WAITED.with(|waited| waited.load(SeqCst));
            std::thread::sleep(100 * STRETCH);
            assert_eq!(WAITED.with(|waited| waited.load(SeqCst)), before);
        });
    }
}
