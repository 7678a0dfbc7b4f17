//! The threads that run a real node's tasks: one for each core, with its own queue and sockets.
//!
//! Most of a request's cost is the kernel's, and that doubles if its socket was last touched on
//! another core. So every task has a *home*, and its sockets are watched there. Another worker
//! steps in only when the home is behind: overloaded, in a long task, or robbed of its core. A thread
//! that stays in one task for milliseconds is replaced (`relief`), and work that is known to be
//! costly runs on other threads (`aside`). Busy workers keep off each other's cores (`cores`).
//!
//! Tasks may use `tokio::time` and `tokio::sync`. The runtime that is current at the start drives
//! their timers, and any of tokio's own sockets.
//!
//! Invariant: no task waits for one particular thread, unless that thread is running it or is
//! in the middle of a look at its socket.

mod alarm;
mod arrival;
mod aside;
mod cores;
pub mod footprint;
mod priority;
mod queue;
mod relief;
mod socket;
mod stalls;
mod timers;
mod worker;

use std::cell::Cell;
use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use async_task::{Builder, ScheduleInfo, WithInfo};

pub use self::arrival::Queueing;
use self::aside::{Aside, GOES_ASIDE};
pub use self::aside::{COSTLY, aside_if_costly};
pub use self::cores::use_any_core;
use self::footprint::Footprint;
pub use self::priority::interrupt_workers;
use self::queue::Cause;
pub use self::relief::is_one_too_many;
pub use self::socket::{HangUp, Presence, Socket};
pub(crate) use self::worker::LENT;
use self::worker::Worker;

/// A client that joins a busy node is a latecomer for this long, as long as a dead node is waited for.
const PROBATION: Duration = Duration::from_secs(300);

/// A few times what it takes to fall asleep and be woken (journal/lingering.md).
pub const LINGER: Duration = Duration::from_micros(250);

type Task = async_task::Runnable<Affinity>;

struct Affinity {
    home: &'static Worker,
    aside: &'static Aside,
    /// Only a client's task has one.
    footprint: Option<Arc<Footprint>>,
    /// Until then it waits in the [latecomers' line](queue).
    latecomer_until: u64,
}

/// What a worker's thread is doing.
#[derive(Clone, Copy)]
enum Doing {
    NotAWorker,
    Looking,
    FiringTimers,
    Running { thread: &'static Worker, home: &'static Worker },
}

thread_local! {
    static DOING: Cell<Doing> = const { Cell::new(Doing::NotAWorker) };
    /// Whether the running task has called [`go_last`].
    static GOES_LAST: Cell<bool> = const { Cell::new(false) };
    /// Whether a task of this round has called [`linger`].
    static LINGERS: Cell<bool> = const { Cell::new(false) };
}

/// For a task that expects to be woken within [`LINGER`]. Its thread looks for work for that long before it sleeps.
#[inline]
pub fn linger() {
    LINGERS.set(true);
}

/// Returns once every request that has arrived for this task's worker has had its turn, or they
/// have had about a millisecond. Tasks that wait here go one at a time. On other threads it yields.
pub async fn go_last() {
    GOES_LAST.set(true);
    tokio::task::yield_now().await;
}

/// For a wait that is short and frequent. A worker [times it itself](timers), and on other threads
/// tokio does. `None` waits for ever.
pub async fn wake_at(due: Option<tokio::time::Instant>) {
    match (due, DOING.get()) {
        (None, _) => std::future::pending().await,
        (Some(due), Doing::Running { thread, .. }) => {
            thread.timers.sleep_until(due.into_std(), || _ = thread.rouse()).await;
        }
        (Some(due), _) => tokio::time::sleep_until(due).await,
    }
}

/// They last as long as the process.
pub struct Workers {
    all: Box<[Worker]>,
    aside: Aside,
    started: Instant,
    next_home: AtomicUsize,
    is_polling: AtomicBool,
    may_linger: AtomicBool,
    queueing: Queueing,
}

impl Workers {
    /// The threads run until the process ends.
    pub fn start(count: NonZeroUsize, stack_bytes: usize) -> io::Result<&'static Workers> {
        let queueing = Queueing::default();
        let workers: &Workers = Box::leak(Box::new(Workers {
            all: (0..count.get()).map(|_| Worker::new(&queueing)).collect::<io::Result<_>>()?,
            aside: Aside::new(count.get(), stack_bytes),
            started: Instant::now(),
            next_home: AtomicUsize::new(0),
            is_polling: AtomicBool::new(false),
            may_linger: AtomicBool::new(false),
            queueing,
        }));
        relief::start(workers, stack_bytes)?;
        Ok(workers)
    }

    /// How many workers there are, without their spares.
    pub fn count(&self) -> usize {
        self.all.len()
    }

    /// A task that nothing can wake any more is dropped.
    pub fn spawn(&'static self, task: impl Future<Output = ()> + Send + 'static) {
        let home = &self.all[self.next_home.fetch_add(1, Relaxed) % self.all.len()];
        start(Affinity { home, aside: &self.aside, footprint: None, latecomer_until: 0 }, task);
    }

    /// Starts a client's task on the worker that has the fewest. What arrives on its [`Socket`]
    /// waits behind the work that has already begun.
    pub fn spawn_client(&'static self, task: impl Future<Output = ()> + Send + 'static) {
        let emptiest = self.all.iter().min_by_key(|worker| worker.clients.load(Relaxed));
        let home = emptiest.expect("there is a worker");
        home.clients.fetch_add(1, Relaxed);
        let is_busy = self.is_polling.load(Relaxed);
        let latecomer_until = if is_busy { self.nanos() + PROBATION.as_nanos() as u64 } else { 0 };
        let footprint = Arc::<Footprint>::default();
        let placement = Affinity {
            home,
            aside: &self.aside,
            footprint: Some(footprint.clone()),
            latecomer_until,
        };
        start(placement, async move {
            let task = std::pin::pin!(task);
            let recorded = std::pin::pin!(footprint.record(task));
            footprint::always_touches(&*recorded);
            recorded.await;
            home.clients.fetch_sub(1, Relaxed);
        });
    }

    /// Whether workers with nothing to do keep looking for work, rather than sleep.
    pub fn set_polling(&self, is_polling: bool) {
        self.is_polling.store(is_polling, Relaxed);
    }

    /// Until this is called, [`linger`] does nothing.
    pub fn allow_lingering(&self) {
        self.may_linger.store(true, Relaxed);
    }

    /// The CPU time that polling has used without finding work.
    pub fn idle_time(&self) -> Duration {
        Duration::from_nanos(self.all.iter().map(|worker| worker.idle.load(Relaxed)).sum())
    }

    /// How long what has arrived for them has waited.
    pub fn queueing(&self) -> &Queueing {
        &self.queueing
    }

    fn nanos(&self) -> u64 {
        self.started.elapsed().as_nanos() as u64
    }
}

fn start(placement: Affinity, task: impl Future<Output = ()> + Send + 'static) {
    let (task, handle) = Builder::new().metadata(placement).spawn(|_| task, WithInfo(schedule));
    handle.detach();
    task.schedule();
}

fn schedule(task: Task, info: ScheduleInfo) {
    let Affinity { home, aside, ref footprint, .. } = *task.metadata();
    let is_client = footprint.as_ref().inspect(|it| footprint::fetch_now(&***it)).is_some();
    let woken = if is_client { Cause::Progress } else { Cause::Duty };
    match DOING.get() {
        Doing::Looking if is_client => home.push(task, Cause::Request),
        _ if info.woken_while_running && GOES_ASIDE.take() => {
            aside.take(task).unwrap_or_else(|task| home.push(task, Cause::Pause));
        }
        _ if info.woken_while_running && GOES_LAST.get() => home.push(task, Cause::Last),
        _ if info.woken_while_running && is_client => home.push(task, Cause::Yield),
        _ if info.woken_while_running => home.push(task, Cause::Pause),
        // Waking a thread costs more than most tasks do.
        Doing::Running { thread, .. } if home.is_asleep() && thread.has_nothing_queued() => {
            thread.push(task, woken);
        }
        _ => home.push(task, woken),
    }
}

#[cfg(test)]
mod tests;
