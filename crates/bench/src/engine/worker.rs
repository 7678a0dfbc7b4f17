//! One thread's share of the load: a Poisson clock, and a pool of connections to every node.
//!
//! Requests go to the nodes in turn, whatever their keys. Reads and writes share connections, as
//! in an application, but writes may hold only half of them, so slow writes never queue a read.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use tokio::sync::{Notify, oneshot};

use super::timer::Timer;
use super::{Gauges, Shared};
use crate::client::Link;
use crate::job::Read;
use crate::model::Verdict;

/// Requests that fall due within this time are sent together, which saves system calls. Their
/// latency still runs from when each was due.
const SHORTEST_SLEEP: Duration = Duration::from_micros(40);
/// How soon a change of rate is noticed.
pub const LONGEST_SLEEP: Duration = Duration::from_millis(10);
/// A turn of the scheduler that was over this soon had nothing to do.
pub const EMPTY_TURN: Duration = Duration::from_micros(4);
/// Requests beyond this many waiting ones are dropped.
const QUEUE_CAPACITY: usize = 200_000;
/// The clock lets answers be handled after this many requests, however far behind it is.
const BURST: usize = 256;
/// Each takes several round trips, and over a network there may be thousands.
const OPENED_AT_ONCE: usize = 32;
/// One list in this many has every row judged.
const THOROUGH_ONE_IN: u32 = 32;

#[derive(Clone, Copy)]
struct Request {
    due: Instant,
    /// `None` is a write, which is chosen only when it is about to be sent.
    read: Option<Read>,
}

/// Room for one request in flight.
#[derive(Default)]
struct Seat {
    request: Cell<Option<Request>>,
    taken: Notify,
}

#[derive(Default)]
struct Pool {
    /// For each node, the most recently used last.
    free: Vec<Vec<Rc<Seat>>>,
    turn: usize,
    reads: VecDeque<Request>,
    writes: VecDeque<Request>,
    /// How many more writes may be in flight.
    write_room: usize,
}

impl Pool {
    fn free_seat(&mut self) -> Option<Rc<Seat>> {
        (0..self.free.len()).find_map(|_| {
            self.turn = (self.turn + 1) % self.free.len();
            self.free[self.turn].pop()
        })
    }

    /// The oldest request that may be sent.
    fn next_waiting(&mut self) -> Option<Request> {
        let is_older = |write: &Request| self.reads.front().is_none_or(|read| write.due < read.due);
        if self.write_room > 0 && self.writes.front().is_some_and(is_older) {
            self.write_room -= 1;
            return self.writes.pop_front();
        }
        self.reads.pop_front()
    }
}

struct Worker {
    shared: Arc<Shared>,
    gauges: Arc<Gauges>,
    pool: RefCell<Pool>,
    rng: RefCell<SmallRng>,
}

pub(super) async fn run(
    index: usize,
    shared: Arc<Shared>,
    gauges: Arc<Gauges>,
    ready: oneshot::Sender<()>,
) -> Result<()> {
    let settings = &shared.settings;
    let nodes = settings.target.sql.len().min(shared.mix.near);
    let count = settings.connections.div_ceil(settings.cpus.len()).max(2);
    let pool = Pool {
        free: vec![Vec::new(); nodes.min(count)],
        write_room: count * settings.pipeline / 2,
        ..Pool::default()
    };
    let rng = RefCell::new(SmallRng::from_os_rng());
    let worker = Rc::new(Worker { shared: shared.clone(), gauges, pool: pool.into(), rng });
    let open = |connection| Link::open(&settings.target, (index * count + connection) % nodes);
    let mut links = stream::iter(0..count).map(open).buffered(OPENED_AT_ONCE).enumerate();
    while let Some((connection, link)) = links.next().await {
        let link = Rc::new(link?);
        for _ in 0..settings.pipeline {
            tokio::task::spawn_local(worker.clone().serve(link.clone(), connection % nodes));
        }
    }
    if settings.polls {
        tokio::task::spawn_local(poll(shared.clone()));
    }
    let timer = Timer::new()?;
    _ = ready.send(());
    worker.keep_time(timer).await
}

/// A thread with a task that keeps yielding looks at its sockets without ever sleeping.
async fn poll(shared: Arc<Shared>) {
    loop {
        let (started, mut idle) = (Instant::now(), Duration::ZERO);
        let mut turn = started;
        while turn - started < LONGEST_SLEEP {
            match shared.rate.load(Relaxed) {
                0 => tokio::time::sleep(LONGEST_SLEEP).await,
                _ => tokio::task::yield_now().await,
            }
            let took = turn.elapsed();
            (turn, idle) = (turn + took, if took < EMPTY_TURN { idle + took } else { idle });
        }
        shared.idle.fetch_add(idle.as_nanos() as u64, Relaxed);
    }
}

impl Worker {
    async fn keep_time(&self, mut timer: Timer) -> Result<()> {
        let (mut rate, mut due) = (0, Instant::now());
        while !self.shared.stopped.load(Relaxed) {
            let now = Instant::now();
            let wanted = self.shared.rate.load(Relaxed);
            if wanted == 0 {
                self.drop_waiting();
                rate = 0;
                timer.sleep(LONGEST_SLEEP).await?;
                continue;
            }
            if wanted != std::mem::replace(&mut rate, wanted) {
                due = now + self.gap(rate);
            }
            for _ in 0..BURST {
                if due > now {
                    break;
                }
                self.offer(due, now);
                due += self.gap(rate);
            }
            let until_due = due.saturating_duration_since(now);
            timer.sleep(until_due.clamp(SHORTEST_SLEEP, LONGEST_SLEEP)).await?;
        }
        Ok(())
    }

    fn gap(&self, rate: u64) -> Duration {
        let mean = self.shared.settings.cpus.len() as f64 / rate as f64;
        Duration::from_secs_f64(mean * self.rng.borrow_mut().sample::<f64, _>(Exp1))
    }

    fn offer(&self, due: Instant, now: Instant) {
        let (model, rng) = (&self.shared.model, &mut *self.rng.borrow_mut());
        let read = self.shared.mix.read(model, rng);
        let (pool, mut sample) = (&mut *self.pool.borrow_mut(), self.gauges.sample.lock());
        sample.offered += 1;
        sample.lag.record(now - due);
        if pool.reads.len() + pool.writes.len() >= QUEUE_CAPACITY {
            sample.dropped += 1;
            return;
        }
        self.gauges.outstanding.fetch_add(1, Relaxed);
        let request = Request { due, read };
        if let Some(seat) =
            (read.is_some() || pool.write_room > 0).then(|| pool.free_seat()).flatten()
        {
            pool.write_room -= usize::from(read.is_none());
            seat.request.set(Some(request));
            return seat.taken.notify_one();
        }
        sample.queued += 1;
        if read.is_some() { &mut pool.reads } else { &mut pool.writes }.push_back(request);
    }

    fn drop_waiting(&self) {
        let pool = &mut *self.pool.borrow_mut();
        let dropped = pool.reads.drain(..).chain(pool.writes.drain(..)).count();
        self.gauges.sample.lock().dropped += dropped as u64;
        self.gauges.outstanding.fetch_sub(dropped, Relaxed);
    }

    async fn serve(self: Rc<Self>, link: Rc<Link>, node: usize) {
        let seat = Rc::new(Seat::default());
        loop {
            let waiting = self.pool.borrow_mut().next_waiting();
            let request = match waiting {
                Some(request) => request,
                None => {
                    self.pool.borrow_mut().free[node].push(seat.clone());
                    seat.taken.notified().await;
                    seat.request.take().expect("a seat is taken by a request")
                }
            };
            let outcome = match request.read {
                Some(read) => self.read(&link, read, request.due).await,
                None => self.write(&link, request.due).await,
            };
            if let Err(error) = outcome {
                self.gauges.sample.lock().complain(format!("{error:#}"));
            }
            self.pool.borrow_mut().write_room += usize::from(request.read.is_none());
            self.gauges.outstanding.fetch_sub(1, Relaxed);
            link.renew().await;
        }
    }

    async fn read(&self, link: &Link, read: Read, due: Instant) -> Result<()> {
        let model = &self.shared.model;
        let before = model.before(read);
        let sent = Instant::now();
        let outcome = match self.shared.mix.patient {
            true if self.shared.mix.notes_refusals => {
                let note = |time| self.gauges.sample.lock().refused.push((read, time));
                link.read_noting(read, note).await.map(Some)
            }
            true => link.read(read).await.map(Some),
            false => link.read_unless_refused(read).await,
        };
        let Some((answer, effort)) = outcome.map_err(|e| e.context(format!("{read:?}")))? else {
            self.gauges.sample.lock().refusals.record(sent.elapsed());
            return Ok(());
        };
        let latency = due.elapsed();
        let thorough = self.rng.borrow_mut().random_ratio(1, THOROUGH_ONE_IN);
        let verdict = model.judge(before, &answer.lines()?, thorough);
        let mut sample = self.gauges.sample.lock();
        sample.reads[read.query as usize].record(latency);
        sample.count(effort);
        sample.note(read, verdict);
        Ok(())
    }

    async fn write(&self, link: &Link, due: Instant) -> Result<()> {
        let model = &self.shared.model;
        let write = self.shared.mix.write(model, &mut *self.rng.borrow_mut());
        let (changed, effort) =
            link.write(&write).await.map_err(|error| error.context(format!("{write:?}")))?;
        let latency = due.elapsed();
        model.acknowledge(&write, effort.in_doubt);
        let mut sample = self.gauges.sample.lock();
        sample.writes.record(latency);
        sample.count(effort);
        if !changed && !effort.in_doubt && model.knows(write.row()) {
            sample.note(write, Verdict::Wrong("it changed no row".into()));
        }
        Ok(())
    }
}
