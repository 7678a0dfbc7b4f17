//! The task that gives a node's [table](super::table) of watches its frames, its catalogs, its time and its looks.
//!
//! It runs only while there are watches. No write waits for it, and however much changes, all but the costly looks
//! share its one thread.
//!
//! Invariant: news is posted only once its epoch has settled, so that a read on any node shows it.

use std::collections::BTreeSet;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};
use tributary_epoch::{Epoch, Gone};
use tributary_host::workers::COSTLY;
use tributary_host::{Bug, Counter, Gauge};
use tributary_schema::{Cache, Catalog};
use tributary_value::{Row, SqlError, SqlResult, SqlState, Value};

use super::look::{Looker, Sight};
use super::mailbox::{Mailbox, TextKey, Topic, WatchId};
use super::queue::Pace;
use super::table::{Errand, Now, Successor, Table};
use crate::cache::Caches;
use crate::keep::Keeping;
use crate::keep::costs::Took;

/// That are under way at once, as they may have to wait for other nodes.
const MOST_LOOKS: usize = 1024;
/// Other tasks get to run after this many looks, or after a costly one.
const TURN: usize = 32;
/// After a costly look, its key rests for so many times as long as that took.
const REST: u32 = 4;
/// How often the lease is checked, which is how long one lasts.
const LEASE_CHECK: Duration = Duration::from_millis(250);

pub struct Watcher {
    keeping: Arc<Keeping>,
    caches: Arc<Caches>,
    pub(super) table: Mutex<Table>,
    /// How far the clock of `now()` is ahead of this node's, in microseconds.
    pub(super) clock_lead: AtomicI64,
    /// It changes only under the table's lock.
    is_running: AtomicBool,
    has_newcomers: Notify,
    watches: Gauge,
    looks: Counter,
    posted: Counter,
}

/// A cache that is rebuilt, or whose table is altered, gets a new id and keeps its name.
fn successor(cache: &Cache, catalog: &Catalog) -> Successor {
    if let Some(named) = catalog.cache_named(&cache.name) {
        return (named.id != cache.id).then(|| Ok((named.clone(), Epoch(catalog.since))));
    }
    let wanted = catalog.upstream.as_ref().and_then(|it| it.caches.get(&cache.name));
    let fate = match wanted {
        // Without a problem, its tables are being copied again.
        Some(wanted) => format!("is out of use: {}", wanted.problem.as_ref()?),
        None => "has been dropped".into(),
    };
    let message = format!("watched cache \"{}\" {fate}", cache.name);
    Some(Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message)))
}

impl Watcher {
    pub fn new(keeping: Arc<Keeping>, caches: Arc<Caches>) -> Self {
        let metrics = keeping.host.metrics();
        Self {
            watches: metrics.gauge("tributary_watches", "Keys watched, summed over connections."),
            looks: metrics.counter(
                "tributary_watch_checks_total",
                "Times that a watched key was computed, to see whether it had changed.",
            ),
            posted: metrics.counter(
                "tributary_watch_notifications_total",
                "Notifications made, before those for a slow client are merged.",
            ),
            table: Mutex::default(),
            clock_lead: 0.into(),
            is_running: false.into(),
            has_newcomers: Notify::new(),
            keeping,
            caches,
        }
    }

    pub(super) fn own_time(&self) -> i64 {
        let Value::Timestamp(time) = tributary_query::clock(&self.keeping.host) else {
            unreachable!("a clock shows a time")
        };
        time
    }

    fn now(&self) -> Now {
        Now { instant: Instant::now(), time: self.own_time() + self.clock_lead.load(Relaxed) }
    }

    pub(super) fn add(
        self: &Arc<Self>,
        topic: Topic,
        (cache, params): (&Arc<Cache>, Row),
        since: (Epoch, Option<Value>),
        client: &Arc<Mailbox>,
    ) -> SqlResult<(WatchId, Arc<Topic>)> {
        let (Keeping { host, cluster, .. }, now) = (&*self.keeping, self.now());
        let mut table = self.table.lock();
        let (id, topic) = table.add(topic, (cache, params), (since, now), client)?;
        // The task may have dealt with a later catalog than the statement's already.
        table.follow_cache(id, successor(cache, &cluster.schema().catalog), now);
        if !self.is_running.swap(true, Relaxed) {
            table.heard = cluster.newest();
            host.spawn(self.clone().run());
        }
        self.has_newcomers.notify_one();
        Ok((id, topic))
    }

    pub(super) fn doubt(&self, cache: &str, keys: Option<BTreeSet<TextKey>>) {
        self.table.lock().doubt_keys(cache, keys, self.now());
        self.has_newcomers.notify_one();
    }

    async fn run(self: Arc<Self>) {
        tokio::select! {
            biased;
            () = self.mind_lease() => {}
            () = self.mind_table() => {}
        }
    }

    /// Silence must mean that nothing has changed. So watches end just when reads would be refused.
    async fn mind_lease(&self) {
        loop {
            sleep(LEASE_CHECK).await;
            self.table.lock().widen_stuck_lanes();
            self.has_newcomers.notify_one();
            if self.keeping.cluster.find_bound().await.is_err() {
                let message = "this node has lost its lease, and cannot tell what changes";
                self.table.lock().end_all(&SqlError::refused(message));
            }
        }
    }

    /// Returns once there are no watches.
    async fn mind_table(&self) {
        let (cluster, looker) =
            (&self.keeping.cluster, Arc::new(Looker::new(self.keeping.clone())));
        let (mut looks, mut found) = (FuturesUnordered::new(), Vec::<Outcome>::new());
        let (mut version, mut settled, mut turn) = (0, Epoch(0), 0);
        let mut timer = pin!(sleep_until(Instant::now()));
        loop {
            let (heard, awaited, alarm) = {
                let (table, now) = (&mut *self.table.lock(), self.now());
                self.watches.set(table.watches() as f64);
                if table.watches() == 0 {
                    table.free();
                    return self.is_running.store(false, Relaxed);
                }
                self.posted.add(table.post(settled) as u64);
                found.drain(..).for_each(|found| self.conclude(table, found, now));
                self.catch_up(table, &mut version, now);
                table.ring_alarms(now);
                let handle_of = |cache| self.caches.handle_of(cache);
                let errands = std::iter::from_fn(|| table.next_errand(handle_of, now));
                looks.extend(
                    errands.take(MOST_LOOKS - looks.len()).map(|it| self.run_errand(&looker, it)),
                );
                let soon = now.instant + LEASE_CHECK;
                (table.heard, table.awaited(), table.next_alarm().map_or(soon, |it| it.min(soon)))
            };
            if timer.is_elapsed() || alarm < timer.deadline() {
                timer.as_mut().reset(alarm);
            }
            tokio::select! {
                biased;
                epoch = self.settling_of(awaited) => settled = epoch,
                Some(first) = looks.next() => {
                    let more = std::iter::from_fn(|| looks.next().now_or_never().flatten());
                    found.extend(std::iter::once(first).chain(more).take(TURN));
                }
                () = cluster.wait_epoch(heard.next()) => {}
                () = self.has_newcomers.notified() => {}
                () = &mut timer => {}
            }
            turn += found
                .iter()
                .map(|it| if it.pace == Pace::Costly { TURN } else { 1 })
                .sum::<usize>();
            if turn >= TURN {
                turn = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    async fn settling_of(&self, epoch: Option<Epoch>) -> Epoch {
        let Some(epoch) = epoch else { return pending().await };
        self.keeping.cluster.wait_settled(epoch).await;
        epoch
    }

    /// With the frames, and with the catalog if it is not of that `version`.
    fn catch_up(&self, table: &mut Table, version: &mut u64, now: Now) {
        // The epoch is read first, so that the catalog is at least as new. A dropped source has no notices.
        let Keeping { cluster, .. } = &*self.keeping;
        let (newest, catalog) = (cluster.newest(), &cluster.schema().catalog);
        if newest > table.heard {
            match cluster.frames_for_views(table.heard, newest) {
                Ok(frames) => frames.iter().for_each(|frame| table.hear(frame, now)),
                Err(Gone) => table.doubt_all(now),
            }
            table.heard = newest;
        }
        if std::mem::replace(version, catalog.version) != catalog.version {
            table.follow_caches(|cache| successor(cache, catalog), now);
        }
    }

    async fn run_errand(&self, looker: &Arc<Looker>, errand: Errand) -> Outcome {
        let (looker, is_a_trial) = (looker.clone(), errand.is_a_trial());
        self.looks.increment();
        let looking = Box::pin(async move { carry_out(&looker, errand).await });
        if is_a_trial {
            return looking.await;
        }
        let (task, outcome) = looking.remote_handle();
        self.keeping.host.spawn(task);
        outcome.await
    }

    fn conclude(&self, table: &mut Table, outcome: Outcome, now: Now) {
        let Outcome { errand, sight, pace, took } = outcome;
        let Some(sight) = sight else { return table.give_up(errand, now) };
        let (Keeping { host, cluster, .. }, epoch) = (&*self.keeping, errand.look.epoch);
        let since = match epoch >= table.heard || host.has_bug(Bug::WatchDeafWhileLooking) {
            true => Some(Vec::new()),
            false => cluster.frames_for_views(epoch, table.heard).ok(),
        };
        let rest = if pace == Pace::Costly { took * REST } else { Duration::ZERO };
        table.conclude(errand, since.map(|since| (sight, since)), (pace, rest), now);
    }
}

/// What came of an errand.
struct Outcome {
    errand: Errand,
    /// None if it was given up.
    sight: Option<Sight>,
    pace: Pace,
    /// Without its waits.
    took: Duration,
}

/// A look pauses after each turn of work. There a trial that has become costly is dropped, with all that it holds.
async fn carry_out(looker: &Looker, errand: Errand) -> Outcome {
    let (mut took, mut pace) = (Duration::ZERO, Pace::Quick);
    let sight = {
        let mut looking = pin!(looker.look(&errand.look));
        let turn = |context: &mut Context| {
            let (polled, turn) = Took::by(|| looking.as_mut().poll(context));
            took += turn.price().time();
            if took >= COSTLY {
                pace = Pace::Costly;
            } else if polled.is_pending() {
                pace = Pace::Waiting;
            }
            match polled {
                Poll::Pending if pace == Pace::Costly && errand.is_a_trial() => Poll::Ready(None),
                polled => polled.map(Some),
            }
        };
        poll_fn(turn).await
    };
    Outcome { errand, sight, pace, took }
}
