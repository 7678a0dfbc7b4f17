//! Notices that the whole process has stood still, as it does when it is stopped or its machine is paused.
//!
//! No worker can tell by itself, since an idle one sleeps for any length of time.
//!
//! Invariant: a stall is reported from the moment that it ends, even if the thread that looks for it has yet to run.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const BEAT: Duration = Duration::from_millis(50);
/// As long as a node's lease. A busy machine has shorter ones, after which a client that has closed is only probed.
const STALL: Duration = Duration::from_millis(250);
/// What was sent to a machine while it was paused may reach it in several pieces.
const AFTERMATH: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
struct Pulse {
    last: Instant,
    woke: Option<Instant>,
}

static PULSE: LazyLock<Mutex<Pulse>> = LazyLock::new(|| {
    let beating = std::thread::Builder::new().name("pulse".into()).spawn(|| {
        loop {
            std::thread::sleep(BEAT);
            beat();
        }
    });
    beating.expect("a thread can be started");
    Mutex::new(Pulse { last: Instant::now(), woke: None })
});

fn beat() -> Pulse {
    let (mut pulse, now) = (PULSE.lock(), Instant::now());
    let woke = if now > pulse.last + STALL { Some(now) } else { pulse.woke };
    *pulse = Pulse { last: now, woke };
    *pulse
}

/// The time, from which on stalls are noticed.
pub fn watch() -> Instant {
    beat().last
}

/// Whether the process has stood still `since` then, or had only just woken.
pub fn has_stalled(since: Instant) -> bool {
    beat().woke.is_some_and(|woke| since < woke + AFTERMATH)
}
