//! Keeps background work from holding a core for long.
//!
//! A low priority does not do that. Once the kernel has picked a thread it may leave it the core
//! until the next tick, 4 ms away. So long jobs sleep for a moment after each short stretch. They are *batch*
//! threads, which on waking wait for a worker to be idle, or each sleep would end with their taking its core.
//!
//! Nor can a priority be raised again, and at the lowest a job on saturated cores never ends. So all
//! of them have one that gets a tenth of a core, and a compaction that can wait takes less by itself.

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
/// A rest that lasts longer than this has ended in a queue for the core.
const CONTENDED: Duration = Duration::from_millis(1);
/// A job that can wait then rests so many times as long again, up to a limit.
const MODESTY: u32 = 3;
/// That limit, so that a busy machine cannot stop the job.
const LONGEST_REST: Duration = Duration::from_millis(10);
/// Reading the clock costs about as much as a step.
const STEPS_BETWEEN_LOOKS: u32 = 32;
/// About a tenth of a core that a worker also wants.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

/// It is the process's, as its cores are.
static HAS_CLIENTS: AtomicBool = AtomicBool::new(true);

/// Says whether clients' requests are coming to this process. While none are, background work does not rest. Its workers
/// then sleep between peers' messages, and so get a core back as soon as they wake.
pub fn note_clients(has_clients: bool) {
    HAS_CLIENTS.store(has_clients, Relaxed);
}

/// How soon background work is needed.
#[derive(Clone, Default)]
pub struct Hurry(Arc<Needs>);

#[derive(Default)]
struct Needs {
    /// Writes would soon have to wait, so no job rests.
    is_set: AtomicBool,
    /// Either of these has compactions take their whole share of a core.
    is_overdue: AtomicBool,
    is_reclaiming: AtomicBool,
}

impl Hurry {
    pub fn set(&self, hurry: bool) {
        self.0.is_set.store(hurry, Relaxed);
    }

    pub fn is_set(&self) -> bool {
        self.0.is_set.load(Relaxed)
    }

    pub fn set_overdue(&self, is_overdue: bool) {
        self.0.is_overdue.store(is_overdue, Relaxed);
    }

    pub fn set_reclaiming(&self, is_reclaiming: bool) {
        self.0.is_reclaiming.store(is_reclaiming, Relaxed);
    }

    fn can_compactions_wait(&self) -> bool {
        !self.0.is_overdue.load(Relaxed) && !self.0.is_reclaiming.load(Relaxed)
    }

    pub fn pace(&self) -> Pace {
        Pace { hurry: self.clone(), is_compaction: false, rested: Instant::now(), steps: 0 }
    }
}

/// The stretches of one job.
pub struct Pace {
    hurry: Hurry,
    is_compaction: bool,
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
        if !self.hurry.is_set() && HAS_CLIENTS.load(Relaxed) && self.rested.elapsed() >= STRETCH {
            let paused = Instant::now();
            std::thread::sleep(REST);
            let rest = paused.elapsed();
            if rest > CONTENDED && self.is_compaction && self.hurry.can_compactions_wait() {
                std::thread::sleep(LONGEST_REST.min(MODESTY * rest));
            }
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
        Pace { is_compaction: true, ..self.pace() }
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
        // SAFETY: it only reads its argument, in which all zeros are valid.
        unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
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
