//! Admission: the one place where a read that is not a hit may be made to wait, or be refused.
//!
//! Fills, uncached statements and peers' calls for them must not crowd out hits. Three things are
//! scarce, and [`Admission::run`] takes them in this order: this node's threads, other nodes'
//! threads, and the memory of work in progress.
//!
//! Such work runs on the threads that answer hits. So it gets a *slice* of their time, after which
//! it waits at a turnstile until everything else that was ready has run. A hit therefore waits for
//! about a slice, however many fills there are, while fills still get all the time that is left. A slice that was
//! *spread* among other work has kept no hit waiting, so the next begins at once.
//! Under overload each piece of work goes behind the line by itself, and a miss costs the line only its
//! parsing. But hits alone may want all the time, and each client that met a miss would then end up
//! waiting here. So work that is *overdue* goes in slices again, and gets about half of the time.
//!
//! Work is refused only once many slices in a row have ended with more of it waiting, and then only
//! if it has waited itself. A stall counts as one slice however long it is, so a pause or a noisy
//! neighbour cannot cause a refusal. An early refusal frees the client's connection for hits, but with
//! its retry it costs as much as a small fill. So those have to be earned by work that is done, and
//! the rest wait for half a second first. Everything that waits here is a client's statement or holds a
//! place for a peer's call, which bounds the queue.
//!
//! A call for a peer's fill outranks all of that, since the fill has been let in by its own node, and this replica may
//! be serving every node's misses. Such calls have slices of their own, between which hits get a round. Their
//! callers [bound them](crate::client), so one is refused only once its caller has given up.
//!
//! A resident key that has to be filled after all is *owed* its answer. Such fills have a turnstile
//! and places of their own, for which they wait as long as it takes.
//!
//! Invariant: work is refused before it has begun, or not at all. Work that is owed never is.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};
use tributary_host::workers::go_last;
use tributary_host::{Counter, Host};

use crate::messages::CALL_PATIENCE;
use crate::{Health, ReadError};

/// For each thread. It is long enough that ordinary bursts of misses do not wait.
const SLICE: Duration = Duration::from_millis(2);
/// Under overload: about what the line gets while work [goes last](go_last).
const SHORT_SLICE: Duration = Duration::from_millis(1);
/// A slice is spread if it had at most one part in so many of the threads' time while it lasted.
const SPREAD_ONE_IN: u64 = 3;
/// Pressure rises by one for a slice that leaves more than `SHORT_QUEUE` waiting for each thread,
/// and falls by `RELIEF` for any other.
const OVERLOADED: u32 = 100;
/// This many for each thread are worked off in a moment, and are no sign of overload.
const SHORT_QUEUE: u32 = 4;
/// So pressure builds only while four slices in five end with a queue.
const RELIEF: u32 = 4;
/// How many may be past the turnstile for each thread under overload. With one, as at other times,
/// a thread would often be left without any.
const TURNS: u32 = 3;
/// Waiting before a refusal also slows the clients that retry at once.
const PATIENCE: Duration = Duration::from_millis(20);
/// Early enough that a queue which half of the time can work off causes no refusal.
const OVERDUE: Duration = Duration::from_millis(10);
/// So many nanoseconds of work earn one early refusal. Those then take a few percent of the time.
const WORK_FOR_A_REFUSAL: u64 = 1_000_000;
/// No more than this many are saved up.
const MOST_EARNED: u64 = 256;
/// Under overload nothing waits for longer than two of these. A stall can use up only one.
const LONG_PATIENCE: Duration = Duration::from_millis(250);

/// Beyond this many at once, fills are refused.
const MOST_FILLS: usize = 512;
/// Beyond this many at once, peers' calls for uncached statements are refused.
const MOST_CALLS: usize = 2048;
/// A fill is *wide* if it makes this many calls. Its work falls on other nodes, whose load this one
/// cannot see. So each thread has only so many such calls going, and further fills wait a while.
pub(crate) const WIDE_CALLS: f32 = 10.0;
/// Room for several wide fills at once.
const WIDE_CALLS_PER_THREAD: usize = 192;
/// A fill that has waited this long for room is refused, while its reader can still try again.
const WIDE_PATIENCE: Duration = Duration::from_millis(500);
/// Even so, nodes that each start another as soon as one ends keep a large cluster saturated, and its
/// heartbeats late. Beyond this usual wait for a call, a wide fill's places rest when it is over.
const CONGESTED: Duration = Duration::from_millis(40);
/// So that the places come back soon after the congestion has ended.
const LONGEST_REST: Duration = Duration::from_secs(8);

/// What a piece of work is good for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Worth {
    OneRead,
    /// It fills a key that is much in demand. Refusing
    /// it would only add to the load, so it has a turnstile of its own and is never refused early.
    ManyReads,
    /// It costs no more than making it wait would.
    Trifle,
}

/// What asks to be let in.
#[derive(Clone, Copy)]
pub enum Work<'a> {
    /// An uncached statement, or a peer's call for one.
    Read(Worth),
    /// A call for a peer's fill.
    Peer,
    Fill(Worth, Calls<'a>),
    /// The fill of a key that is resident, but not at the epoch that its reader needs.
    Owed(Worth, Calls<'a>),
}

/// What a fill is likely to ask of other nodes.
#[derive(Clone, Copy)]
pub struct Calls<'a> {
    pub count: f32,
    pub health: &'a Health,
}

/// Rations a node's time among fills and uncached reads, so that they cannot crowd out hits.
pub struct Admission {
    host: Host,
    threads: u32,
    /// Nanoseconds of this slice that are used up.
    spent: AtomicU64,
    /// When it began, in nanoseconds of the node's uptime.
    began: AtomicU64,
    /// For work that is worth one read, and for the rest.
    turnstiles: [Semaphore; 2],
    /// Early refusals that may be made.
    earned: AtomicU64,
    waiting: AtomicU32,
    pressure: AtomicU32,
    places: Places,
    owed_turnstile: Semaphore,
    owed_places: Places,
    /// Nanoseconds of the peers' slice that are used up.
    spent_on_peers: AtomicU64,
    peers_turnstile: Semaphore,
    calls: Arc<Semaphore>,
    shed: Counter,
}

/// Room for fills that are under way.
struct Places {
    wide_calls: Arc<Semaphore>,
    fills: Semaphore,
}

impl Places {
    fn new(threads: usize) -> Self {
        let wide_calls = Arc::new(Semaphore::new(WIDE_CALLS_PER_THREAD * threads));
        Self { wide_calls, fills: Semaphore::new(MOST_FILLS) }
    }
}

impl Admission {
    pub(crate) fn new(host: Host) -> Self {
        let help = "Fills, uncached statements and peers' reads that were refused for overload.";
        Self {
            threads: host.threads() as u32,
            spent: AtomicU64::new(0),
            began: AtomicU64::new(host.uptime().as_nanos() as u64),
            turnstiles: [(); 2].map(|()| Semaphore::new(TURNS as usize * host.threads())),
            earned: AtomicU64::new(0),
            waiting: AtomicU32::new(0),
            pressure: AtomicU32::new(0),
            places: Places::new(host.threads()),
            owed_turnstile: Semaphore::new(TURNS as usize * host.threads()),
            owed_places: Places::new(host.threads()),
            spent_on_peers: AtomicU64::new(0),
            peers_turnstile: Semaphore::new(host.threads()),
            calls: Arc::new(Semaphore::new(MOST_CALLS)),
            shed: host.metrics().counter("tributary_shed_reads_total", help),
            host,
        }
    }

    /// Runs `task` in its turn, unless this node has more such work than it can do.
    pub async fn run<T>(
        &self,
        work: Work<'_>,
        task: impl Future<Output = T>,
    ) -> Result<T, ReadError> {
        let refuse = || {
            self.shed.increment();
            ReadError::Overloaded
        };
        let is_trifle = matches!(
            work,
            Work::Read(Worth::Trifle) | Work::Fill(Worth::Trifle, _) | Work::Owed(Worth::Trifle, _)
        );
        match work {
            Work::Peer if self.is_peers_slice_over() => {
                let turn = Box::pin(timeout(CALL_PATIENCE, self.wait_peers_turn()));
                turn.await.map_err(|_| refuse())?
            }
            Work::Peer => {}
            _ if is_trifle || !self.must_wait() => {}
            Work::Owed(..) => Box::pin(self.wait_owed_turn()).await,
            Work::Read(worth) | Work::Fill(worth, _) => {
                Box::pin(self.wait_turn(worth)).await.ok_or_else(refuse)?
            }
        }
        let _places = match work {
            Work::Read(_) | Work::Peer => None,
            Work::Fill(_, calls) => Some(self.places_for_fill(calls).await.ok_or_else(refuse)?),
            Work::Owed(_, calls) => Box::pin(self.places_for_owed(calls)).await,
        };
        if is_trifle {
            return Ok(task.await);
        }
        // What peers take also counts against this node's own fills, which therefore give way.
        let charge = |time: Duration| {
            if matches!(work, Work::Peer) {
                self.spent_on_peers.fetch_add(time.as_nanos() as u64, Relaxed);
            }
            self.charge(time);
        };
        charge(self.host.hidden_work());
        let mut task = pin!(task);
        let timed = poll_fn(|context| {
            let started = Instant::now();
            let poll = task.as_mut().poll(context);
            charge(started.elapsed());
            poll
        });
        Ok(timed.await)
    }

    /// Lets hits have a round, unless another call has just done so.
    async fn wait_peers_turn(&self) {
        let _permit = self.peers_turnstile.acquire().await;
        if self.is_peers_slice_over() {
            tokio::task::yield_now().await;
            self.show_hidden_work().await;
            self.spent_on_peers.store(0, Relaxed);
        }
    }

    fn is_peers_slice_over(&self) -> bool {
        Duration::from_nanos(self.spent_on_peers.load(Relaxed)) >= SHORT_SLICE * self.threads
    }

    /// A place for a peer's call, to be taken before it is given a task.
    pub(crate) fn place_for_call(&self) -> Option<OwnedSemaphorePermit> {
        self.calls.clone().try_acquire_owned().inspect_err(|_| self.shed.increment()).ok()
    }

    /// The wide place comes first, or wide fills that are only waiting would leave no other place
    /// for narrow ones.
    async fn places_for_fill<'a>(
        &'a self,
        calls: Calls<'a>,
    ) -> Option<(Option<Wide<'a>>, SemaphorePermit<'a>)> {
        let wide = match calls.count >= WIDE_CALLS {
            true => {
                let places = self.places_for_calls(&self.places, calls);
                Some(Box::pin(timeout(WIDE_PATIENCE, places)).await.ok()??)
            }
            false => None,
        };
        Some((wide, self.places.fills.try_acquire().ok()?))
    }

    async fn places_for_owed<'a>(
        &'a self,
        calls: Calls<'a>,
    ) -> Option<(Option<Wide<'a>>, SemaphorePermit<'a>)> {
        let wide = match calls.count >= WIDE_CALLS {
            true => self.places_for_calls(&self.owed_places, calls).await,
            false => None,
        };
        Some((wide, self.owed_places.fills.acquire().await.ok()?))
    }

    async fn places_for_calls<'a>(
        &'a self,
        among: &Places,
        Calls { count, health }: Calls<'a>,
    ) -> Option<Wide<'a>> {
        let count = count.min(WIDE_CALLS_PER_THREAD as f32) as u32;
        let places = Some(among.wide_calls.clone().acquire_many_owned(count).await.ok()?);
        Some(Wide { host: &self.host, places, began: Instant::now(), health })
    }

    fn charge(&self, time: Duration) {
        self.spent.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    /// Counts work that did not have to wait, and that was done on the spot in this `time`.
    pub fn charge_for_work(&self, time: Duration) {
        self.charge(time + self.host.hidden_work());
    }

    /// Whether work that is no trifle has to [wait for its turn](Self::run).
    pub fn must_wait(&self) -> bool {
        if self.is_slice_over() && !self.is_contended() && self.is_slice_spread() {
            self.start_slice();
        }
        self.is_slice_over() || self.is_overloaded()
    }

    fn is_slice_spread(&self) -> bool {
        let now = self.host.uptime().as_nanos() as u64;
        let lasted = now.saturating_sub(self.began.load(Relaxed));
        self.spent.load(Relaxed) / u64::from(self.threads) <= lasted / SPREAD_ONE_IN
    }

    /// Whether misses want more time than there is, so that work of low priority would get little.
    pub fn is_contended(&self) -> bool {
        self.is_overloaded() || self.waiting.load(Relaxed) > 0
    }

    /// Whether work is waiting so long for its turn that some is refused.
    pub fn is_overloaded(&self) -> bool {
        self.pressure.load(Relaxed) >= OVERLOADED
    }

    fn is_slice_over(&self) -> bool {
        let slice = if self.is_overloaded() { SHORT_SLICE } else { SLICE };
        Duration::from_nanos(self.spent.load(Relaxed)) >= slice * self.threads
    }

    /// The permit goes to the next in line, who runs once this task's work has been charged.
    async fn wait_turn(&self, worth: Worth) -> Option<()> {
        self.waiting.fetch_add(1, Relaxed);
        let _waiting = Waiting(&self.waiting);
        let (arrived, _permit) = (Instant::now(), self.pass_turnstile(worth).await?);
        if self.is_slice_over() || self.is_overloaded() && arrived.elapsed() < OVERDUE {
            go_last().await;
            self.take_turn().await;
        }
        Some(())
    }

    async fn pass_turnstile(&self, worth: Worth) -> Option<SemaphorePermit<'_>> {
        let turnstile = &self.turnstiles[usize::from(worth != Worth::OneRead)];
        let mut passing =
            pin!(turnstile.acquire_many(if self.is_overloaded() { 1 } else { TURNS }));
        for waits in 0.. {
            let patience = if waits == 0 { PATIENCE } else { LONG_PATIENCE };
            if let Ok(permit) = timeout(patience, &mut passing).await {
                return permit.ok();
            }
            let is_refused = || waits >= 2 || worth == Worth::OneRead && self.spend_refusal();
            if self.is_overloaded() && is_refused() {
                break;
            }
        }
        None
    }

    fn spend_refusal(&self) -> bool {
        self.earned.fetch_update(Relaxed, Relaxed, |earned| earned.checked_sub(1)).is_ok()
    }

    /// It lets the hits that are waiting go first, but none of the misses.
    async fn wait_owed_turn(&self) {
        let _permit = self.owed_turnstile.acquire().await;
        tokio::task::yield_now().await;
        self.take_turn().await;
    }

    async fn take_turn(&self) {
        self.show_hidden_work().await;
        self.start_slice();
    }

    /// Nothing else would make a simulation's clock show the time that work has taken.
    async fn show_hidden_work(&self) {
        if !self.host.hidden_work().is_zero() {
            sleep(self.host.hidden_work()).await;
        }
    }

    fn start_slice(&self) {
        if self.is_slice_over() {
            self.began.store(self.host.uptime().as_nanos() as u64, Relaxed);
            let earned = self.spent.swap(0, Relaxed) / WORK_FOR_A_REFUSAL;
            self.earned.store(MOST_EARNED.min(self.earned.load(Relaxed) + earned), Relaxed);
            let pressure = match self.pressure.load(Relaxed) {
                pressure if self.waiting.load(Relaxed) > SHORT_QUEUE * self.threads => pressure + 1,
                pressure => pressure.saturating_sub(RELIEF),
            };
            self.pressure.store(pressure.min(2 * OVERLOADED), Relaxed);
        }
    }
}

/// A wide fill's places among the calls.
struct Wide<'a> {
    host: &'a Host,
    places: Option<OwnedSemaphorePermit>,
    began: Instant,
    health: &'a Health,
}

impl Drop for Wide<'_> {
    /// The rest grows much faster than the queues do, so that they stay short.
    fn drop(&mut self) {
        let took = self.began.elapsed();
        let excess = self.health.usual_wait().min(took).div_duration_f32(CONGESTED);
        if excess > 1.0 {
            let (places, rest) = (self.places.take(), took.mul_f32(excess * excess - 1.0));
            self.host.spawn(async move {
                sleep(rest.min(LONGEST_REST)).await;
                drop(places);
            });
        }
    }
}

/// Leaves the count however the wait ends.
struct Waiting<'a>(&'a AtomicU32);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use tributary_host::memory::Network;

    use super::*;

    const ONE_READ: Work = Work::Read(Worth::OneRead);
    const FILL: Duration = Duration::from_micros(200);

    /// Takes this much of the thread's time, without letting anything else run.
    async fn work(time: Duration) {
        _ = tokio::time::advance(time).now_or_never();
    }

    /// Each client makes one fill after another. Returns how many were done, and how many refused.
    async fn clients(admission: &Arc<Admission>, count: usize, fills: usize) -> (usize, usize) {
        let client = |admission: Arc<Admission>| async move {
            let mut done = 0;
            for _ in 0..fills {
                done += usize::from(admission.run(ONE_READ, work(FILL)).await.is_ok());
                tokio::task::yield_now().await;
            }
            done
        };
        let done = join_all((0..count).map(|_| tokio::spawn(client(admission.clone())))).await;
        let done: usize = done.into_iter().flatten().sum();
        (done, count * fills - done)
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_delays_other_tasks_by_a_slice_and_is_refused_until_it_ends() {
        let admission = Arc::new(Admission::new(Network::new(1).start("a:1")));
        let hits = tokio::spawn(async {
            let mut longest = Duration::ZERO;
            for _ in 0..1000 {
                let ready = Instant::now();
                tokio::task::yield_now().await;
                longest = longest.max(ready.elapsed());
            }
            longest
        });
        let popular = async {
            for _ in 0..5 {
                assert!(admission.run(Work::Read(Worth::ManyReads), work(FILL)).await.is_ok());
                tokio::time::sleep(5 * PATIENCE).await;
            }
        };
        let ((done, refused), ()) = tokio::join!(clients(&admission, 500, 20), popular);
        assert!(done > 1000 && refused > 1000, "{done} done, {refused} refused");
        let longest = hits.await.unwrap();
        assert!(longest <= 3 * SLICE, "{longest:?}");
        assert_eq!(clients(&admission, 4, 100).await.1, 0);
        assert!(!admission.is_overloaded());
    }

    #[tokio::test(start_paused = true)]
    async fn fills_wait_only_once_they_take_over_a_third_of_the_time() {
        for (hits_between, waits) in [(3 * FILL, 0..=0), (FILL, 19..=20), (Duration::ZERO, 19..=20)]
        {
            let (admission, mut waited) = (Admission::new(Network::new(1).start("a:1")), 0);
            for _ in 0..200 {
                waited += usize::from(admission.must_wait());
                admission.run(ONE_READ, work(FILL)).await.unwrap();
                work(hits_between).await;
            }
            assert!(waits.contains(&waited), "{waited} with {hits_between:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn thousands_of_clients_are_answered_or_refused_within_a_second_and_mostly_answered() {
        for (worth, count) in [(Worth::OneRead, 2000), (Worth::ManyReads, 10_000)] {
            let admission = Arc::new(Admission::new(Network::new(1).start("a:1")));
            let client = |admission: Arc<Admission>| async move {
                let sent = Instant::now();
                let outcome = admission.run(Work::Read(worth), work(FILL)).await;
                assert!(sent.elapsed() < Duration::from_secs(1), "{:?}", sent.elapsed());
                usize::from(outcome.is_ok())
            };
            let done = join_all((0..count).map(|_| tokio::spawn(client(admission.clone())))).await;
            let done: usize = done.into_iter().map(Result::unwrap).sum();
            assert!(done > 1500, "{done} of {count}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pauses_and_the_bursts_behind_them_are_not_overload() {
        let admission = Arc::new(Admission::new(Network::new(1).start("a:1")));
        for _ in 0..20 {
            let pause = admission.run(ONE_READ, work(Duration::from_secs(5)));
            assert_eq!(tokio::join!(clients(&admission, 300, 1), pause), ((300, 0), Ok(())));
            assert_eq!(clients(&admission, 2, 100).await.1, 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn wide_fills_leave_congested_peers_alone_for_most_of_the_time() {
        for (wait, expected) in [(10, 600..=700), (160, 3..=6)] {
            let (wait, health) = (Duration::from_millis(wait), Health::default());
            (0..1000).for_each(|_| health.answered(wait));
            let admission = Admission::new(Network::new(1).start("a:1"));
            let wide = Work::Fill(Worth::OneRead, Calls { count: 150.0, health: &health });
            let (end, mut done) = (Instant::now() + Duration::from_secs(20), 0);
            while Instant::now() < end {
                done += usize::from(admission.run(wide, sleep(3 * wait)).await.is_ok());
            }
            assert!(expected.contains(&done), "{done} at {wait:?}");
        }
    }
}
