//! Runs costly work beside the workers, on threads that any request may interrupt.
//!
//! A task that yields every millisecond still makes each request wait for up to that long, and a
//! page or a write waits so at every one of its steps. Only the kernel can interrupt sooner. So
//! such a task is handed, for one poll at a time, to a thread of low priority that an [`alarm`] makes
//! give way. A worker that wakes then has the core within a tenth of a millisecond, and the work still
//! gets a share of a core that is never idle. Workers do not poll meanwhile, which would take that core.
//!
//! Invariant: nothing queues here. If no such thread is free, the task runs on its worker as usual.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::priority::defer_to_workers;
use super::{DOING, Doing, GOES_LAST, Task, alarm, use_any_core};

/// Work that takes longer goes aside. The two changes of thread then add a hundredth to it.
pub const COSTLY: Duration = Duration::from_millis(3);
/// Threads beyond one for each worker. Together they must not outweigh the workers by much.
const SPARE_THREADS: usize = 4;

thread_local! {
    static IS_ASIDE: Cell<bool> = const { Cell::new(false) };
    /// Whether the running task is yielding in order to go aside.
    pub(super) static GOES_ASIDE: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work` aside once it has been [costly](COSTLY), counting what it is `expected` to take. Its
/// whole task moves, and stays there until it next waits. Off the workers, this only runs it.
pub async fn aside_if_costly<F: Future + Unpin>(expected: Duration, mut work: F) -> F::Output {
    let (mut taken, mut has_asked) = (expected, false);
    poll_fn(|context| {
        let is_on_worker = matches!(DOING.get(), Doing::Running { .. }) && !IS_ASIDE.get();
        if !std::mem::take(&mut has_asked) && taken >= COSTLY && is_on_worker {
            has_asked = true;
            GOES_ASIDE.set(true);
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let started = Instant::now();
        let poll = Pin::new(&mut work).poll(context);
        if poll.is_pending() {
            taken += started.elapsed();
        }
        poll
    })
    .await
}

pub struct Aside {
    runtime: Handle,
    stack_bytes: usize,
    most: usize,
    busy: AtomicUsize,
    free: Mutex<Vec<mpsc::Sender<Task>>>,
}

impl Aside {
    pub fn new(workers: usize, stack_bytes: usize) -> Aside {
        let (runtime, (busy, free)) = (Handle::current(), Default::default());
        Aside { runtime, stack_bytes, most: workers + SPARE_THREADS, busy, free }
    }

    pub fn is_busy(&self) -> bool {
        self.busy.load(Relaxed) > 0
    }

    /// Has the task polled once, or gives it back.
    pub(super) fn take(&'static self, task: Task) -> Result<(), Task> {
        let has_room = self.busy.fetch_add(1, Relaxed) < self.most;
        let free = || self.free.lock().pop();
        let taken = match has_room.then(|| free().or_else(|| self.hire())).flatten() {
            Some(thread) => thread.send(task).map_err(|unsent| unsent.0),
            None => Err(task),
        };
        taken.inspect_err(|_| _ = self.busy.fetch_sub(1, Relaxed))
    }

    fn hire(&'static self) -> Option<mpsc::Sender<Task>> {
        let (sender, tasks) = mpsc::channel::<Task>();
        let own = sender.clone();
        let serve = move || {
            IS_ASIDE.set(true);
            use_any_core();
            defer_to_workers();
            alarm::install();
            for task in tasks {
                let home = task.metadata().home;
                DOING.set(Doing::Running { thread: home, home });
                GOES_LAST.set(false);
                alarm::in_stretches(|| _ = self.runtime.block_on(async { task.run() }));
                self.free.lock().push(own.clone());
                self.busy.fetch_sub(1, Relaxed);
            }
        };
        let thread = std::thread::Builder::new().name("aside".into()).stack_size(self.stack_bytes);
        thread.spawn(serve).ok().map(|_| sender)
    }
}
