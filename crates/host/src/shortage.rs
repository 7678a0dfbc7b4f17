//! How long the workers wait for cores that other processes have, by the kernel's account of each thread.
//!
//! A steady shortage makes no pause that a timer would notice: a thread that sleeps gets a core as soon as it wakes.
//!
//! Invariant: waiting for this process's own threads is never counted, since that is only being busy. Nor is that of a
//! worker that only [lingers](crate::workers::linger).

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::Host;
use crate::workers::LENT;

/// A worker that is stuck is relieved by another thread, so they are looked for again this often.
const CENSUS: Duration = Duration::from_secs(10);

/// Shares of the average worker's time. Both are zero where the kernel does not say.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shortage {
    pub ran: f32,
    /// It was ready to run, and some other process had the core.
    pub waited: f32,
}

impl Host {
    /// Since the last call, so a node has one caller. It takes a few microseconds for each worker.
    pub fn shortage(&self) -> Shortage {
        self.0.transport.shortage()
    }
}

/// A thread's statistics, and the seconds for which they last said that it had run and waited.
struct Thread(File, [f64; 2]);

impl Thread {
    fn open(task: fs::DirEntry) -> Option<Thread> {
        let is_worker = fs::read(task.path().join("comm")).ok()? == b"worker\n";
        let file = is_worker.then(|| File::open(task.path().join("schedstat")))?.ok()?;
        let mut thread = Thread(file, [0.0; 2]);
        thread.advance().map(|_| thread)
    }

    /// What has been added to each.
    fn advance(&mut self) -> Option<[f64; 2]> {
        let mut text = [0; 64];
        let length = self.0.read_at(&mut text, 0).ok()?;
        let mut nanos = str::from_utf8(&text[..length]).ok()?.split(' ').map(str::parse::<f64>);
        let totals = [nanos.next()?.ok()? / 1e9, nanos.next()?.ok()? / 1e9];
        let before = std::mem::replace(&mut self.1, totals);
        Some([totals[0] - before[0], totals[1] - before[1]])
    }
}

#[derive(Default)]
pub(crate) struct Gauge {
    workers: Vec<Thread>,
    counted: Option<Instant>,
    /// When it was last read, and the whole process's time on cores by then.
    read: Option<(Instant, Duration)>,
}

impl Gauge {
    pub fn read(&mut self) -> Shortage {
        let now = Instant::now();
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let times = Vec::from_iter(self.workers.iter_mut().filter_map(Thread::advance));
        if self.counted.is_none_or(|counted| now >= counted + CENSUS) {
            let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
            (self.workers, self.counted) = (tasks.filter_map(Thread::open).collect(), Some(now));
        }
        let lent = LENT.swap(0, Relaxed) as f64 / 1e9;
        let before = self.read.replace((now, cpu)).filter(|_| !times.is_empty());
        let Some((then, cpu_then)) = before else { return Shortage::default() };
        let [ran, waited] = [0, 1].map(|at| times.iter().map(|it| it[at]).sum::<f64>());
        let own_others = (cpu.saturating_sub(cpu_then).as_secs_f64() - ran).max(0.0);
        let share = |time: f64| (time / (now - then).as_secs_f64() / times.len() as f64) as f32;
        Shortage { ran: share(ran), waited: share((waited - own_others - lent).max(0.0)) }
    }
}
