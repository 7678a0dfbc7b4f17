//! One worker, and the loop of its thread. Times are nanoseconds since the workers started.
//!
//! A *round* looks at a worker's sockets, does its duties and those that they give rise to, gives its clients' work in
//! progress a turn and then its line, and resumes the tasks that paused. Any thread may do a round for any worker.
//!
//! Invariant: a worker falls asleep only with its queue locked and empty, and whoever adds to the
//! queue afterwards wakes it.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;

use super::aside::GOES_ASIDE;
use super::cores::Confinement;
use super::queue::{Cause, Queue};
use super::relief::Duty;
use super::socket::Sockets;
use super::timers::Timers;
use super::{DOING, Doing, GOES_LAST, LINGER, LINGERS, Queueing, Task, Workers, footprint};

/// The length of a turn. A peer's message waits for a round, and so does a write at each of its steps, so rounds are short.
pub(super) const SHARE: u64 = 200_000;
/// That of the line. It is nearly all of a busy node's round, and a held read waits for several rounds on every node.
const LINE_SHARE: u64 = 100_000;
/// Clients get at least one part in so many of what duties took, and the line as much of all that went before it.
const LINE_ONE_IN: u64 = 4;
/// A worker is helped once it is this much further behind than the one that steps in.
const PATIENCE: u64 = 200_000;
/// One part in so many of how far that one is behind comes on top. Cores differ in speed and in what else they
/// run, and the slowest worker's line is a full node's tail. But a task costs more away from its home.
const PATIENCE_ONE_IN: u64 = 4;
/// So many workers never sleep for longer than a nap, in case another is stuck.
const SENTRIES: usize = 2;
/// The longest that a stuck worker's sockets go unnoticed while there are clients.
const NAP: Duration = Duration::from_millis(20);
/// Naps are longer once no client has been served for a while, to keep an idle node cheap.
const QUIET: u64 = 2_000_000_000;
/// An idle node then wakes five times a second.
const LONG_NAP: Duration = Duration::from_millis(200);
/// The longest that giving way takes when no other thread wants the core.
const EMPTY_YIELD: u64 = 2_000;
/// The same for a whole turn that finds no work.
const EMPTY_TURN: u64 = 20_000;
/// A thread that is given the core for longer than this is one that will always take it.
const LONG_YIELD: u64 = 1_000_000;
/// The worker then sleeps rather than polls for a while, since a sleeper gets its core back at once.
const REST: u64 = 50_000_000;

/// For how long others have had the cores of lingering threads. The kernel counts that as waiting, though they would
/// otherwise have slept.
pub static LENT: AtomicU64 = AtomicU64::new(0);

#[repr(align(128))]
pub struct Worker {
    queue: Mutex<Queue>,
    pub sockets: Sockets,
    pub timers: Timers,
    pub clients: AtomicUsize,
    /// How long its thread has polled in vain.
    pub idle: AtomicU64,
    signs: Signs,
}

/// What other workers keep reading, on a cache line that changes only between rounds.
#[derive(Default)]
#[repr(align(128))]
struct Signs {
    /// [`Queue::oldest`], as of the last round.
    oldest: AtomicU64,
    /// When a round last found a request.
    requested: AtomicU64,
    is_asleep: AtomicBool,
}

impl Worker {
    pub fn new(queueing: &Queueing) -> io::Result<Worker> {
        let (queue, timers, clients, idle, signs) = Default::default();
        Ok(Worker { queue, sockets: Sockets::new(queueing.clone())?, timers, clients, idle, signs })
    }

    pub fn push(&self, task: Task, cause: Cause) {
        self.queue.lock().push(task, cause);
        self.rouse();
    }

    /// Returns whether it was asleep.
    pub fn rouse(&self) -> bool {
        let was_asleep = self.is_asleep() && self.signs.is_asleep.swap(false, Relaxed);
        if was_asleep {
            self.sockets.interrupt();
        }
        was_asleep
    }

    pub fn is_asleep(&self) -> bool {
        self.signs.is_asleep.load(Relaxed)
    }

    pub fn has_nothing_queued(&self) -> bool {
        self.queue.lock().is_empty()
    }

    fn lag(&self, now: u64) -> u64 {
        if self.is_asleep() { 0 } else { now.saturating_sub(self.signs.oldest.load(Relaxed)) }
    }

    /// Queues the tasks whose sockets are ready. If there is nothing to do, waits for up to `sleep`.
    fn look(&self, workers: &Workers, sleep: Option<Duration>) {
        // If another thread is looking, it will queue what there is.
        let Some(mut watch) = self.sockets.watch() else { return };
        let may_sleep = sleep != Some(Duration::ZERO) && self.fall_asleep();
        watch.wait(if may_sleep { self.timers.shorten(sleep) } else { Some(Duration::ZERO) });
        let now = workers.nanos();
        if may_sleep {
            self.signs.oldest.store(now, Relaxed);
            self.signs.is_asleep.store(false, Relaxed);
        }
        self.queue.lock().looked = now;
        DOING.set(Doing::Looking);
        watch.wake_ready();
        DOING.set(Doing::FiringTimers);
        self.timers.fire(workers.started + Duration::from_nanos(now));
    }

    fn next_in_line(&self, is_first: bool) -> Option<Task> {
        let mut queue = self.queue.lock();
        queue.next_in_line().inspect(|task| fetch_ahead(task, is_first, queue.coming()))
    }

    fn next_in_progress(&self, is_first: bool) -> Option<Task> {
        let queue = &mut self.queue.lock().in_progress;
        queue.pop_front().inspect(|task| fetch_ahead(task, is_first, queue.iter()))
    }

    fn fall_asleep(&self) -> bool {
        let queue = self.queue.lock();
        self.signs.is_asleep.store(queue.is_empty(), Relaxed);
        queue.is_empty()
    }
}

/// Before a `task` runs: starts to fetch the [`footprint`] of the one after it, and its own if it `is_first` of its turn.
fn fetch_ahead<'a>(task: &Task, is_first: bool, coming: impl Iterator<Item = &'a Task>) {
    // In a long line even the way to a footprint has gone cold, so each step of it is fetched a turn earlier.
    let mut coming = coming.map(Task::metadata);
    let [next, second, third] = std::array::from_fn(|_| coming.next());
    for affinity in [is_first.then(|| task.metadata()), next].into_iter().flatten() {
        affinity.footprint.as_ref().inspect(|it| it.fetch());
    }
    second.and_then(|it| it.footprint.as_deref()).inspect(|it| footprint::fetch_now(*it));
    third.inspect(|it| footprint::fetch_now(*it));
}

/// A worker's thread.
struct Thread<'a> {
    duty: &'a Duty,
    workers: &'static Workers,
    own: &'static Worker,
    others: Vec<&'static Worker>,
    /// Which of `others` to look at next.
    turn: usize,
}

/// Returns once the thread has been relieved.
pub async fn work(workers: &'static Workers, index: usize, duty: &Duty) {
    let others = workers.all[index + 1..].iter().chain(&workers.all[..index]).collect();
    let mut thread = Thread { duty, workers, own: &workers.all[index], others, turn: 0 };
    let is_sentry = index < SENTRIES && workers.count() > 1;
    let (mut sleep, mut rests_until, mut lingers_until) = (Some(Duration::ZERO), 0, 0);
    let mut confinement = Confinement::new(index, workers.count());
    while !duty.is_relieved() {
        confinement.set(workers.is_polling.load(Relaxed));
        let started = workers.nanos();
        let has_slept = sleep != Some(Duration::ZERO);
        let mut has_run = thread.round(thread.own, sleep).await;
        let now = workers.nanos();
        if LINGERS.take() && workers.may_linger.load(Relaxed) {
            lingers_until = now + LINGER.as_nanos() as u64;
        }
        let is_polling = (workers.is_polling.load(Relaxed) || now < lingers_until)
            && now >= rests_until
            && !workers.aside.is_busy();
        let has_helped = match thread.choose_whom_to_help(now, is_polling) {
            Some(other) => thread.round(other, Some(Duration::ZERO)).await,
            None => false,
        };
        has_run |= has_helped;
        sleep = match is_polling || has_helped {
            true => Some(Duration::ZERO),
            false => is_sentry.then(|| nap(workers, now)),
        };
        if is_polling && !has_run {
            let idle_since = if has_slept { now } else { started };
            let gone = thread.give_way(idle_since);
            let turn = workers.nanos() - idle_since;
            if turn > EMPTY_TURN && !workers.is_polling.load(Relaxed) {
                LENT.fetch_add(turn, Relaxed);
            }
            if gone > LONG_YIELD {
                rests_until = now + REST;
            }
        }
    }
}

pub fn nap(workers: &Workers, now: u64) -> Duration {
    let is_in_use = |worker: &Worker| now < worker.signs.requested.load(Relaxed) + QUIET;
    if workers.all.iter().any(is_in_use) { NAP } else { LONG_NAP }
}

impl Thread<'_> {
    /// Returns whether there was anything to run.
    async fn round(&self, worker: &Worker, sleep: Option<Duration>) -> bool {
        worker.look(self.workers, sleep);
        let (has_requests, duties, in_line, paused) = {
            let mut queue = worker.queue.lock();
            let has_requests = queue.in_line() > 0;
            queue.line_up_yielded();
            worker.signs.oldest.store(queue.oldest(), Relaxed);
            if queue.is_empty() {
                return false;
            }
            (has_requests, queue.duties.len(), queue.in_line(), queue.paused.len())
        };
        let started = self.workers.nanos();
        if has_requests {
            worker.signs.requested.store(started, Relaxed);
        }
        let duty = |_| worker.queue.lock().duties.pop_front();
        let (now, _) = self.turn(duty, duties, started, SHARE).await;
        let share = |now: u64| (now - started) / LINE_ONE_IN;
        let in_progress = |turn| worker.next_in_progress(turn == 0);
        let (now, is_through) = self.turn(in_progress, 0, now, share(now).max(SHARE)).await;
        let request = |turn| (turn < in_line).then(|| worker.next_in_line(turn == 0)).flatten();
        self.turn(request, 0, now, share(now).max(if is_through { LINE_SHARE } else { 0 })).await;
        for _ in 0..paused {
            let Some(task) = worker.queue.lock().paused.pop_front() else { break };
            self.run(task).await;
        }
        worker.signs.oldest.store(worker.queue.lock().oldest(), Relaxed);
        true
    }

    /// Runs the tasks that `next` gives, from `now` on: `at_least` so many, and more until the `length` of the turn is
    /// over. Returns the time, and whether there were no more.
    async fn turn(
        &self,
        next: impl Fn(usize) -> Option<Task>,
        at_least: usize,
        mut now: u64,
        length: u64,
    ) -> (u64, bool) {
        let (end, mut count) = (now + length, 0);
        while let Some(task) = next(count) {
            self.run(task).await;
            (now, count) = (self.workers.nanos(), count + 1);
            if now > end && count >= at_least {
                return (now, false);
            }
        }
        (now, true)
    }

    /// Also wakes another worker if this one is behind. A thread that will soon be here again looks
    /// at only one of the others, and one that is about to sleep looks at all.
    fn choose_whom_to_help(&mut self, now: u64, is_polling: bool) -> Option<&'static Worker> {
        let lag = if self.own.has_nothing_queued() { 0 } else { self.own.lag(now) };
        if lag > PATIENCE {
            self.others.iter().any(|other| other.rouse());
        }
        let is_behind = |other: &&Worker| other.lag(now) > lag + PATIENCE + lag / PATIENCE_ONE_IN;
        if !is_polling && lag == 0 {
            return self.others.iter().copied().find(is_behind);
        }
        let other = *self.others.get(self.turn)?;
        self.turn = (self.turn + 1) % self.others.len();
        Some(other).filter(is_behind)
    }

    /// Ends a turn that found nothing to do. Returns for how long other threads had the core.
    fn give_way(&self, idle_since: u64) -> u64 {
        let before = self.workers.nanos();
        std::thread::yield_now();
        let gone = self.workers.nanos() - before;
        let idle = before - idle_since + gone.min(EMPTY_YIELD);
        self.own.idle.store(self.own.idle.load(Relaxed) + idle, Relaxed);
        gone
    }

    async fn run(&self, task: Task) {
        DOING.set(Doing::Running { thread: self.own, home: task.metadata().home });
        GOES_LAST.set(false);
        GOES_ASIDE.set(false);
        self.duty.beat();
        task.run();
        self.duty.beat();
        // This returns at once, with a fresh budget. Tokio's channels and our sockets spend it,
        // which makes a task yield even if they always have more for it.
        tokio::task::yield_now().await;
    }
}
