//! Keeps background work from holding a core for long.
//!
//! A low priority does not do that. Once the kernel has picked a thread it may leave it the core
//! until the next tick, 4 ms away. So long jobs sleep for a moment after each short stretch.

use std::ffi::CStr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rocksdb::CompactionDecision;
use rocksdb::compaction_filter::CompactionFilter;
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};

/// The longest that a request waits behind background work for its core.
const STRETCH: Duration = Duration::from_micros(250);
/// About the shortest sleep that the kernel gives. It only has to let another thread in.
const REST: Duration = Duration::from_micros(50);
/// Reading the clock costs about as much as a step.
const STEPS_BETWEEN_LOOKS: u32 = 32;
/// About a tenth of a core that a worker also wants.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

/// Set while writes would soon have to wait for background work, which then does not rest.
#[derive(Clone, Default)]
pub struct Hurry(Arc<AtomicBool>);

impl Hurry {
    pub fn set(&self, hurry: bool) {
        self.0.store(hurry, Relaxed);
    }

    pub fn is_set(&self) -> bool {
        self.0.load(Relaxed)
    }

    pub fn pace(&self) -> Pace {
        Pace { hurry: self.clone(), rested: Instant::now(), steps: 0 }
    }
}

/// The stretches of one job.
pub struct Pace {
    hurry: Hurry,
    rested: Instant,
    steps: u32,
}

impl Pace {
    /// To be called after each microsecond or so of work.
    pub fn step(&mut self) {
        self.steps = (self.steps + 1) % STEPS_BETWEEN_LOOKS;
        if self.steps == 0 {
            self.stride();
        }
    }

    /// To be called after each larger piece.
    pub fn stride(&mut self) {
        if !self.hurry.is_set() && self.rested.elapsed() >= STRETCH {
            std::thread::sleep(REST);
            self.rested = Instant::now();
        }
    }
}

/// A filter that keeps everything is our only way onto a compaction's thread.
impl CompactionFilter for Pace {
    fn filter(&mut self, _level: u32, _key: &[u8], _value: &[u8]) -> CompactionDecision {
        self.step();
        CompactionDecision::Keep
    }

    fn name(&self) -> &CStr {
        c"pace"
    }
}

impl CompactionFilterFactory for Hurry {
    type Filter = Pace;

    fn create(&mut self, _: CompactionFilterContext) -> Pace {
        self.pace()
    }

    fn name(&self) -> &CStr {
        c"pace"
    }
}

/// Lowers the calling thread's priority for good, and that of the threads that it starts.
pub fn lower_priority() {
    // Elsewhere a priority belongs to the whole process.
    #[cfg(target_os = "linux")]
    {
        _ = rustix::process::nice(NICENESS);
    }
}

/// Runs `work` on a thread of low priority, and waits for it.
pub fn at_low_priority<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| {
            lower_priority();
            work()
        });
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
