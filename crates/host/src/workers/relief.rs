//! Gives a worker a new thread when its own is stuck in one task.
//!
//! Tasks should yield often, but one expression, sort or plan cannot always be cut short. Other
//! workers help for a while, until each has such a task too. So an overseer looks at the threads,
//! and one that it finds in the same task twice is *relieved*: it finishes its round while a spare
//! thread takes over its worker, and then becomes a spare itself, for a while. The kernel shares the cores
//! between them, so requests wait for some milliseconds and not for the task.
//!
//! Invariant: every worker has one thread that is not relieved.

use std::cell::RefCell;
use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::thread::{Pid, gettid};
use tokio::runtime::Handle;

use super::{Workers, cores, worker};

/// The overseer looks this often for a while after it has relieved a thread, and otherwise naps.
const ALERT_PERIOD: Duration = Duration::from_millis(3);
/// A statement that has stuck once is likely to be sent again soon.
const ALERT_FOR: Duration = Duration::from_secs(10);
/// No more are relieved, however many are stuck.
const MOST_RELIEVED: usize = 64;
/// A spare that is not needed for this long ends, which gives back the memory that it has freed.
const SPARE_FOR: Duration = Duration::from_secs(10);

thread_local! {
    static DUTY: RefCell<Option<Arc<Duty>>> = const { RefCell::new(None) };
}

/// Whether the running task has kept its thread for long, when enough others already had.
///
/// Work that can be refused should then be, since each such task takes a share of the cores from
/// requests, and may hold much memory. Only tasks that ask this count as others. The node's own work
/// on one large write can keep several threads, and is no reason to refuse a client's only statement.
pub fn is_one_too_many() -> bool {
    DUTY.with_borrow(|duty| duty.as_deref().is_some_and(Duty::is_one_too_many))
}

/// One thread's turn at one worker.
#[repr(align(128))]
pub struct Duty {
    crew: &'static Crew,
    worker: usize,
    /// Known before its first task.
    thread: OnceLock<Pid>,
    /// Odd while the thread is in a task.
    beat: AtomicU64,
    /// The beat of the last task that could be refused.
    asked: AtomicU64,
    is_relieved: AtomicBool,
    /// Whether it is among the crew's `refusable`.
    is_counted: AtomicBool,
    is_surplus: AtomicBool,
}

impl Duty {
    /// Marks the start or the end of a task.
    #[inline]
    pub fn beat(&self) {
        self.beat.store(self.beat.load(Relaxed) + 1, Relaxed);
    }

    pub fn is_relieved(&self) -> bool {
        self.is_relieved.load(Acquire)
    }

    fn is_one_too_many(&self) -> bool {
        self.asked.store(self.beat.load(Relaxed), Relaxed);
        if self.is_relieved() {
            self.count();
        }
        self.is_surplus.load(Relaxed) && self.crew.is_crowded()
    }

    fn count(&self) {
        if !self.is_counted.swap(true, Relaxed) {
            self.crew.refusable.fetch_add(1, Relaxed);
            self.is_surplus.store(self.crew.is_crowded(), Relaxed);
        }
    }

    fn uncount(&self) {
        self.crew.refusable.fetch_sub(self.is_counted.swap(false, Relaxed).into(), Relaxed);
        self.is_surplus.store(false, Relaxed);
    }
}

/// All the threads of the workers.
struct Crew {
    workers: &'static Workers,
    runtime: Handle,
    stack_bytes: usize,
    /// The last to come is the first to go, so that those which are too many stay idle.
    spares: Mutex<Vec<(ThreadId, mpsc::Sender<Arc<Duty>>)>>,
    relieved: AtomicUsize,
    /// Those of them whose task [could be refused](is_one_too_many).
    refusable: AtomicUsize,
}

pub fn start(workers: &'static Workers, stack_bytes: usize) -> io::Result<()> {
    let (runtime, (spares, relieved, refusable)) = (Handle::current(), Default::default());
    let crew = Crew { workers, runtime, stack_bytes, spares, relieved, refusable };
    let crew = &*Box::leak(Box::new(crew));
    let duties =
        (0..workers.count()).map(|worker| crew.staff(worker)).collect::<io::Result<_>>()?;
    std::thread::Builder::new().name("overseer".into()).spawn(|| crew.oversee(duties)).map(drop)
}

impl Crew {
    fn is_crowded(&self) -> bool {
        self.refusable.load(Relaxed) > self.workers.count() + 2
    }

    /// Puts a spare thread, or a new one, to work.
    fn staff(&'static self, worker: usize) -> io::Result<Arc<Duty>> {
        let (thread, beat, asked, is_relieved, is_counted, is_surplus) = Default::default();
        let duty = Arc::new(Duty {
            crew: self,
            worker,
            thread,
            beat,
            asked,
            is_relieved,
            is_counted,
            is_surplus,
        });
        let spare = self.spares.lock().pop().map(|(_, thread)| thread);
        let thread = spare.map_or_else(|| self.hire(), Ok)?;
        thread.send(duty.clone()).map_err(io::Error::other)?;
        Ok(duty)
    }

    fn hire(&'static self) -> io::Result<mpsc::Sender<Arc<Duty>>> {
        let (sender, duties) = mpsc::channel::<Arc<Duty>>();
        let own = sender.clone();
        let serve = move || {
            crate::recycling::recycle();
            while let Some(duty) = self.await_duty(&duties) {
                duty.thread.get_or_init(gettid);
                DUTY.set(Some(duty.clone()));
                self.runtime.block_on(worker::work(self.workers, duty.worker, &duty));
                self.spares.lock().push((std::thread::current().id(), own.clone()));
                duty.uncount();
                self.relieved.fetch_sub(1, Relaxed);
            }
            crate::recycling::stop();
        };
        let thread = std::thread::Builder::new().name("worker".into()).stack_size(self.stack_bytes);
        thread.spawn(serve).map(|_| sender)
    }

    /// `None` tells the thread to end. It does so only if it has taken itself off the list of spares:
    /// if another has, a duty is on its way.
    fn await_duty(&self, duties: &mpsc::Receiver<Arc<Duty>>) -> Option<Arc<Duty>> {
        duties.recv_timeout(SPARE_FOR).ok().or_else(|| {
            let own = std::thread::current().id();
            let is_unwanted = self.spares.lock().extract_if(.., |(id, _)| *id == own).count() > 0;
            if is_unwanted { None } else { duties.recv().ok() }
        })
    }

    fn oversee(&'static self, mut duties: Vec<Arc<Duty>>) {
        let (mut seen, mut alert_until) = (vec![0; duties.len()], Instant::now());
        loop {
            std::thread::sleep(match Instant::now() < alert_until {
                true => ALERT_PERIOD,
                false => worker::nap(self.workers, self.workers.nanos()),
            });
            for (duty, seen) in duties.iter_mut().zip(&mut seen) {
                let beat = duty.beat.load(Relaxed);
                if std::mem::replace(seen, beat) == beat && beat % 2 == 1 && self.relieve(duty) {
                    (*seen, alert_until) = (0, Instant::now() + ALERT_FOR);
                }
            }
        }
    }

    fn relieve(&'static self, duty: &mut Arc<Duty>) -> bool {
        if self.relieved.load(Relaxed) >= MOST_RELIEVED {
            return false;
        }
        self.relieved.fetch_add(1, Relaxed);
        // Before its thread can end the duty, which takes it out of the count.
        if duty.asked.load(Relaxed) == duty.beat.load(Relaxed) {
            duty.count();
        }
        let Ok(next) = self.staff(duty.worker) else {
            duty.uncount();
            self.relieved.fetch_sub(1, Relaxed);
            return false;
        };
        let stuck = std::mem::replace(duty, next);
        stuck.is_relieved.store(true, std::sync::atomic::Ordering::SeqCst);
        stuck.thread.get().copied().into_iter().for_each(cores::release);
        // It may have just finished, and gone to sleep on the sockets that the other now needs.
        self.workers.all[stuck.worker].sockets.interrupt();
        true
    }
}
