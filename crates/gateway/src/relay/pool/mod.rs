//! A node's connections to PostgreSQL, which are its *backends*, and the sessions that share them.
//!
//! Every client logs in to PostgreSQL itself, and its session keeps that backend until another needs it.
//! Sessions whose logins were alike in every way are a *family*. One that is asked for its backend gives
//! it up between transactions, if it can take its state along (`tenancy.rs`), and is then *parked*.
//!
//! Invariants: a backend serves one family for life, and one session at a time. A family with a parked
//! session is never made to close the last backend that is likely to come free, since the node may not
//! know its password.

mod backend;
mod belongings;
mod census;
mod clues;
mod state;
mod survey;

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tributary_host::{Counter, Gauge, Host};

pub use self::backend::Backend;
pub use self::belongings::{Belongings, Definition, Definitions, Settings};
pub use self::census::Census;
pub use self::clues::{Clues, names_statements};
pub use self::state::{Family, Origin};
use self::state::{Seat, State};
pub use self::survey::{STAMP, SURVEY, Survey, Trail};

/// A queue that has not moved for this long may be waiting for sessions that wait for it in turn.
pub const STANDSTILL: Duration = Duration::from_millis(500);
/// The same while others are logging in, which a client can drag out.
const SLOW_LOGIN: Duration = Duration::from_secs(5);

type Place = (Arc<Seat>, Arc<Family>);

pub struct Pool {
    host: Host,
    state: Mutex<State>,
    /// Logins wait here in order, and the first of them for `room`.
    queue: tokio::sync::Mutex<()>,
    room: Notify,
    /// By the key with which each session's client cancels.
    seats: Mutex<FxHashMap<u64, Place>>,
    backends: Gauge,
    waiting: Gauge,
    pinned: Gauge,
    handovers: Counter,
}

impl Pool {
    pub fn new(host: &Host) -> Arc<Pool> {
        let gauge = |name: &'static str, help| host.metrics().gauge(name, help);
        Arc::new(Pool {
            host: host.clone(),
            state: Mutex::default(),
            queue: Default::default(),
            room: Notify::new(),
            seats: Mutex::default(),
            backends: gauge("tributary_pool_backends", "Pooled connections to PostgreSQL."),
            waiting: gauge("tributary_pool_waiting", "Sessions that wait for a pooled connection."),
            pinned: gauge(
                "tributary_pool_pinned",
                "Sessions that could not give up their pooled connection.",
            ),
            handovers: host.metrics().counter(
                "tributary_pool_handovers_total",
                "Times that a session was given a pooled connection.",
            ),
        })
    }

    /// Makes a change, and then whatever else that allows.
    fn change<T>(self: &Arc<Pool>, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let (outcome, surplus) = (change(&mut state), state.settle());
        self.backends.set(state.open as f64);
        self.waiting.set(state.waiting() as f64);
        self.pinned.set(state.pinned as f64);
        if state.has_door() {
            self.room.notify_one();
        }
        drop(state);
        surplus.into_iter().for_each(|backend| self.close(backend));
        outcome
    }

    fn close(self: &Arc<Pool>, backend: Backend) {
        let pool = self.clone();
        self.host.spawn(async move {
            backend.close().await;
            pool.change(|state| state.closing -= 1);
        });
    }

    /// Waits until PostgreSQL may be sent one more login. `size` is the pool's, if one was chosen.
    pub async fn enter(self: &Arc<Pool>, size: Option<u32>) -> Door {
        let _first = self.queue.lock().await;
        let since = Instant::now();
        loop {
            let door = self.enter_if(|state| {
                state.chosen = size;
                let patience = if state.is_quiet() { STANDSTILL } else { SLOW_LOGIN };
                // With no size chosen, PostgreSQL itself says when it is full.
                state.has_door() || size.is_none() && since.elapsed() > patience
            });
            if let Some(door) = door {
                return door;
            }
            if timeout(STANDSTILL / 2, self.room.notified()).await.is_err() {
                self.change(State::press_all);
            }
        }
    }

    fn enter_if(self: &Arc<Pool>, may: impl FnOnce(&mut State) -> bool) -> Option<Door> {
        let mut state = self.state.lock();
        may(&mut state).then(|| {
            state.opening += 1;
            Door { pool: self.clone(), opened: state.opened }
        })
    }

    /// Cancels whatever PostgreSQL runs for the session with this key. Returns whether that is pooled here.
    pub async fn cancel(&self, key: u64) -> bool {
        let Some((seat, family)) = self.seats.lock().get(&key).cloned() else { return false };
        // Held until PostgreSQL has acted, so that the backend is not another session's by then.
        if let Some(key) = &*seat.target.lock().await {
            super::login::cancel(&family.origin.server, key).await;
        }
        true
    }
}

/// The right to have one login under way.
pub struct Door {
    pool: Arc<Pool>,
    opened: usize,
}

impl Drop for Door {
    fn drop(&mut self) {
        self.pool.change(|state| state.opening -= 1);
    }
}

impl Door {
    /// As [`Census::take`].
    pub async fn census(&mut self, backend: &mut Backend, nodes: usize) -> Option<Census> {
        self.opened = self.pool.state.lock().opened;
        Census::take(backend, nodes).await
    }

    /// For a session that has logged in, and so has a backend. `task` is its own.
    pub fn join(
        self,
        (key, task): (u64, Waker),
        (origin, password): (Origin, Option<Vec<u8>>),
        census: &Census,
    ) -> Member {
        let (pool, seat) = (self.pool.clone(), Arc::new(Seat::new(task)));
        let family = pool.change(|state| {
            let family = state.join(origin, &seat);
            state.resize(census, self.opened);
            family
        });
        *family.password.lock() = password;
        pool.seats.lock().insert(key, (seat.clone(), family.clone()));
        Member { pool, family, seat, key }
    }
}

/// One session's place in its family.
pub struct Member {
    pool: Arc<Pool>,
    pub family: Arc<Family>,
    seat: Arc<Seat>,
    key: u64,
}

impl Member {
    /// For a session that could give up its backend. It is woken if that comes to be wanted.
    pub fn rest(&self) -> bool {
        self.seat.is_resting.store(true, SeqCst);
        self.family.is_short.load(SeqCst)
    }

    pub fn stir(&self) {
        self.seat.is_resting.store(false, Relaxed);
    }

    /// Says that it may turn out to be pinned, so that its family does not count on its backend.
    pub fn cast_doubt(&self) {
        self.seat.is_doubtful.store(true, Relaxed);
    }

    pub fn is_pinned(&self) -> bool {
        self.seat.is_pinned.load(Relaxed)
    }

    pub fn pin(&self) {
        self.cast_doubt();
        self.pool.change(|state| state.set_pinned(&self.seat, true));
    }

    /// For one that has since run something which may have freed it.
    pub fn unpin(&self) {
        self.pool.change(|state| state.set_pinned(&self.seat, false));
    }

    /// Says where its cancellations go. It waits for any that is on its way.
    pub async fn aim(&self, backend: Option<&Backend>) {
        *self.seat.target.lock().await = backend.map(|it| it.key.clone());
    }

    /// With `None`, its backend is gone.
    pub fn give_up(&self, backend: Option<Backend>) {
        self.pool.change(|state| state.give_up(&self.family, &self.seat, backend));
    }

    /// Joins the queue for a backend that has no custom settings but these.
    pub fn queue(&self, settings: Arc<Settings>) -> Turn<'_> {
        self.pool.change(|state| state.queue(&self.family, &self.seat, settings));
        Turn { member: self, handovers: self.family.handovers.load(Relaxed), is_over: false }
    }

    /// For a backend that it has opened for itself.
    pub fn adopt(&self, door: Door, census: &Census) {
        self.pool.change(|state| {
            state.adopt(&self.family, &self.seat);
            state.resize(census, door.opened);
        });
    }

    /// Whether any session of its family is parked.
    pub fn has_parked(&self) -> bool {
        self.pool.state.lock().kin(&self.family).parked() > 0
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.pool.seats.lock().remove(&self.key);
        self.pool.change(|state| state.leave(&self.family, &self.seat));
    }
}

/// A place in a family's queue.
pub struct Turn<'a> {
    member: &'a Member,
    /// The family's count, when this last looked.
    handovers: u64,
    is_over: bool,
}

impl Turn<'_> {
    /// It registers no waker: the pool wakes the session's task.
    pub fn take(&mut self) -> Option<Backend> {
        let backend = self.member.seat.grant.lock().take()?;
        self.member.pool.handovers.increment();
        self.is_over = true;
        Some(backend)
    }

    /// Whether the queue has stood still since this was last asked. If so, more sessions are made to yield.
    pub fn press(&mut self) -> bool {
        let Member { pool, family, .. } = self.member;
        let before = std::mem::replace(&mut self.handovers, family.handovers.load(Relaxed));
        let is_still = before == self.handovers;
        if is_still {
            pool.change(|state| state.kin(family).press());
        }
        is_still
    }

    /// Whether the family has no backend at all.
    pub fn is_hopeless(&self) -> bool {
        self.member.pool.state.lock().kin(&self.member.family).backends() == 0
    }

    /// Leave to open another backend. If that `is_needed`, the pool may outgrow its size for a while.
    pub fn door(&self, is_needed: bool) -> Option<Door> {
        self.member.pool.enter_if(|state| {
            let is_unbounded = state.chosen.is_none() && state.is_quiet();
            state.has_room() || is_needed && (state.has_door() || is_unbounded)
        })
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let Member { pool, family, seat, .. } = self.member;
        if !self.is_over {
            pool.change(|state| state.withdraw(family, seat));
        }
    }
}
