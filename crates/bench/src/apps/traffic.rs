//! Many sessions serving an application's pages at once, and how long everything took.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::Rng;
use rand_distr::Exp1;
use tokio::sync::oneshot;

use super::{App, Call, Session, World};
use crate::client::Target;
use crate::engine::{EMPTY_TURN, Latencies, Timer};
use crate::machine::{Cpus, spawn_local_thread};

/// How many of each statement's latest calls a thread remembers.
const CALLS_KEPT: usize = 100;
/// A client is not told which reads hit. But a call that one thread has made this often is resident.
const HOT_FROM: u32 = 8;

#[derive(Clone, Copy)]
pub enum Pace {
    /// Each session begins a page as soon as it has finished one.
    FlatOut,
    /// Pages fall due at random, so many a second, whether or not earlier ones were served.
    Rate(f64),
}

/// What happened during some stretch of traffic.
pub struct Tally {
    /// In the application's order. Each from when it was sent.
    pub statements: Vec<Latencies>,
    /// The reads of cached queries that had been [repeated](HOT_FROM). Only of paced traffic.
    pub hot: Latencies,
    /// In the application's order. Each from when it was due.
    pub pages: Vec<Latencies>,
    pub retries: u64,
    /// Polling that found nothing to do.
    pub idle: Duration,
    /// For each statement, some of its latest calls.
    pub calls: Vec<Vec<Call>>,
}

impl Tally {
    fn new(app: &App) -> Tally {
        Tally {
            statements: vec![Latencies::default(); app.statements.len()],
            hot: Latencies::default(),
            pages: vec![Latencies::default(); app.pages.len()],
            retries: 0,
            idle: Duration::ZERO,
            calls: vec![Vec::new(); app.statements.len()],
        }
    }

    fn record(&mut self, call: Call, took: Duration) {
        let latencies = &mut self.statements[call.statement];
        let calls = &mut self.calls[call.statement];
        match calls.get_mut(latencies.count() as usize % CALLS_KEPT) {
            Some(oldest) => *oldest = call,
            None => calls.push(call),
        }
        latencies.record(took);
    }

    fn add(&mut self, other: Tally) {
        self.statements.iter_mut().zip(&other.statements).for_each(|(own, other)| own.add(other));
        self.pages.iter_mut().zip(&other.pages).for_each(|(own, other)| own.add(other));
        self.hot.add(&other.hot);
        self.retries += other.retries;
        self.idle += other.idle;
        self.calls.iter_mut().zip(other.calls).for_each(|(own, other)| own.extend(other));
    }
}

#[derive(Clone)]
pub struct Traffic {
    pub world: Arc<World>,
    pub target: Target,
    /// One thread runs on each.
    pub cpus: Cpus,
    pub connections: usize,
    pub pace: Pace,
    /// Whether its threads stay awake. Over loopback, the server pays for waking them.
    pub polls: bool,
}

/// Lets the owner of running traffic see what it does.
pub struct Meter {
    world: Arc<World>,
    threads: Vec<Arc<Mutex<Tally>>>,
    over: Arc<AtomicBool>,
}

impl Meter {
    /// Everything since this was last called.
    pub fn take(&self) -> Tally {
        let blanks: Vec<_> = self.threads.iter().map(|_| Tally::new(&self.world.app)).collect();
        let swap = |(own, blank): (&Arc<Mutex<_>>, _)| std::mem::replace(&mut *own.lock(), blank);
        let parts: Vec<_> = self.threads.iter().zip(blanks).map(swap).collect();
        let mut all = Tally::new(&self.world.app);
        parts.into_iter().for_each(|part| all.add(part));
        all
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.over.store(true, Relaxed);
    }
}

impl Traffic {
    /// Runs from when every session is open until `watch` ends, and finishes the pages then begun.
    pub async fn during<T>(&self, watch: impl AsyncFnOnce(&Meter) -> Result<T>) -> Result<T> {
        let mut meter =
            Meter { world: self.world.clone(), threads: Vec::new(), over: Arc::default() };
        let (mut threads, mut opened) = (Vec::new(), Vec::new());
        for index in 0..self.cpus.len() {
            let tally = Arc::new(Mutex::new(Tally::new(&self.world.app)));
            meter.threads.push(tally.clone());
            let (traffic, over) = (self.clone(), meter.over.clone());
            let (ready, is_ready) = oneshot::channel();
            opened.push(is_ready);
            threads.push(spawn_local_thread(self.cpus.nth(index), async move || {
                traffic.thread(index, &tally, &over, ready).await
            }));
        }
        let watched = async move {
            // A thread that fails to open its sessions says why itself.
            _ = try_join_all(opened).await;
            watch(&meter).await
        };
        Ok(tokio::try_join!(try_join_all(threads), watched)?.1)
    }

    async fn thread(
        &self,
        index: usize,
        tally: &Arc<Mutex<Tally>>,
        over: &AtomicBool,
        ready: oneshot::Sender<()>,
    ) -> Result<()> {
        let (count, addresses) = (self.connections.div_ceil(self.cpus.len()), &self.target.sql);
        let mut sessions = Vec::new();
        for number in index * count..(index + 1) * count {
            sessions.push(Session::open(&self.world, &addresses[number % addresses.len()]).await?);
        }
        if self.polls {
            tokio::task::spawn_local(poll(tally.clone()));
        }
        _ = ready.send(());
        let (next_due, repeats) = (RefCell::new(Instant::now()), RefCell::default());
        let serve = async |session: &Session| {
            let mut timer = Timer::new()?;
            while !over.load(Relaxed) {
                let due = match self.pace {
                    Pace::FlatOut => Instant::now(),
                    Pace::Rate(rate) => {
                        let due = next_due.replace_with(|due| *due + self.gap(rate));
                        timer.sleep(due.saturating_duration_since(Instant::now())).await?;
                        due
                    }
                };
                let page = self.world.page(rand::random());
                let record = |call, _: &[_], took| {
                    if self.is_hot(&call, &mut repeats.borrow_mut()) {
                        tally.lock().hot.record(took);
                    }
                    tally.lock().record(call, took);
                };
                let retries = session.serve(page, rand::random(), record).await?;
                let mut tally = tally.lock();
                tally.pages[page].record(due.elapsed());
                tally.retries += retries;
            }
            anyhow::Ok(())
        };
        try_join_all(sessions.iter().map(serve)).await.map(drop)
    }

    /// Counts a call among the thread's `repeats`, unless the generator has no time to spare.
    fn is_hot(&self, call: &Call, repeats: &mut HashMap<Call, u32>) -> bool {
        if matches!(self.pace, Pace::FlatOut) || !self.world.app.statements[call.statement].cached {
            return false;
        }
        *repeats.entry(call.clone()).and_modify(|count| *count += 1).or_default() >= HOT_FROM
    }

    /// Between two pages of one thread.
    fn gap(&self, rate: f64) -> Duration {
        let mean = self.cpus.len() as f64 / rate;
        Duration::from_secs_f64(mean * rand::rng().sample::<f64, _>(Exp1))
    }
}

/// A thread with a task that keeps yielding looks at its sockets without ever sleeping.
async fn poll(tally: Arc<Mutex<Tally>>) {
    loop {
        let turn = Instant::now();
        tokio::task::yield_now().await;
        tally.lock().idle += Some(turn.elapsed()).filter(|it| *it < EMPTY_TURN).unwrap_or_default();
    }
}
