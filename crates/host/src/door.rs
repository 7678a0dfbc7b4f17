//! Accepting a bounded number of connections, of which strangers cannot hold all.
//!
//! A connection is a *stranger* until its task calls [`welcome`]. When every seat is taken, a newcomer gets
//! that of the oldest stranger from the address that has the most.
//!
//! Invariant: a newcomer waits more than a moment only while no stranger has a seat, and no connection that
//! has been welcomed loses its own.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use futures::future::{AbortHandle, AbortRegistration, Abortable};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout_at};

use crate::workers::footprint;

/// A stranger is sure of its seat for this long, times the number of strangers. So a crowd of real clients
/// has time to log in, and yet a full queue of the kernel's is through in about a second.
const GRACE_FOR_EACH: Duration = Duration::from_micros(250);
/// However few there are.
const LEAST_GRACE: Duration = Duration::from_millis(100);
/// After the system has refused to accept, as for want of descriptors.
const SETBACK: Duration = Duration::from_millis(100);

/// By address, and then in the order of their coming. No address has none.
type Strangers = BTreeMap<IpAddr, BTreeMap<u64, (Instant, AbortHandle)>>;

tokio::task_local! {
    static VISIT: Arc<Visit>;
}

pub struct Door {
    listener: TcpListener,
    seats: Arc<Semaphore>,
    strangers: Arc<Mutex<Strangers>>,
    arrivals: u64,
}

/// The right to keep one connection open.
pub struct Seat(Visit, AbortRegistration);

struct Visit {
    strangers: Arc<Mutex<Strangers>>,
    key: (IpAddr, u64),
    is_welcome: AtomicBool,
    _seat: OwnedSemaphorePermit,
}

impl Door {
    pub fn new(listener: TcpListener, seats: usize) -> Door {
        let seats = Arc::new(Semaphore::new(seats));
        Door { listener, seats, strangers: Arc::default(), arrivals: 0 }
    }

    pub async fn accept(&mut self) -> (TcpStream, Seat) {
        let (stream, remote) = loop {
            match self.listener.accept().await {
                Ok(accepted) => break accepted,
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
            sleep(SETBACK).await;
        };
        let (_seat, (handle, registration)) = (self.make_room().await, AbortHandle::new_pair());
        self.arrivals += 1;
        let (strangers, key) = (self.strangers.clone(), (remote.ip(), self.arrivals));
        strangers.lock().entry(key.0).or_default().insert(key.1, (Instant::now(), handle));
        (stream, Seat(Visit { strangers, key, is_welcome: false.into(), _seat }, registration))
    }

    async fn make_room(&self) -> OwnedSemaphorePermit {
        while self.seats.available_permits() == 0
            && let Some(due) = self.turn_one_out()
        {
            _ = timeout_at(due, self.seats.acquire()).await;
        }
        self.seats.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Or says when to try again, if the one who is to go has only just come.
    fn turn_one_out(&self) -> Option<Instant> {
        let mut strangers = self.strangers.lock();
        let count: usize = strangers.values().map(BTreeMap::len).sum();
        let (address, crowd) =
            strangers.iter().max_by_key(|(_, it)| (it.len(), Reverse(it.keys().next())))?;
        let (number, (since, _)) = crowd.first_key_value()?;
        let due = *since + LEAST_GRACE.max(GRACE_FOR_EACH * count as u32);
        if Instant::now() < due {
            return Some(due);
        }
        let key = (*address, *number);
        remove(&mut strangers, key)?.abort();
        None
    }
}

fn remove(strangers: &mut Strangers, (address, number): (IpAddr, u64)) -> Option<AbortHandle> {
    let crowd = strangers.get_mut(&address)?;
    let (_, handle) = crowd.remove(&number)?;
    if crowd.is_empty() {
        strangers.remove(&address);
    }
    Some(handle)
}

impl Seat {
    /// Runs all that is done with the connection, or drops it if the seat goes to a newcomer.
    pub fn hold<F: Future>(self, serving: F) -> impl Future<Output = ()> + use<F> {
        let (visit, registration, serving) = (Arc::new(self.0), self.1, Box::pin(serving));
        async move {
            // So that the connection is closed before its seat is free.
            let mut serving = serving;
            footprint::always_touches(&*serving);
            let as_stranger = poll_fn(|context| match serving.as_mut().poll(context) {
                Poll::Pending if !visit.is_welcome.load(Relaxed) => Poll::Pending,
                polled => Poll::Ready(polled.is_pending()),
            });
            // After that its seat is safe, and no request pays for finding that out.
            let as_stranger = VISIT.scope(visit.clone(), Abortable::new(as_stranger, registration));
            if Box::pin(as_stranger).await == Ok(true) {
                serving.await;
            }
        }
    }
}

/// Called once, when the task's connection has proved who it is. It never ends if the seat is already lost.
pub async fn welcome() {
    let is_lost = VISIT.try_with(|it| {
        it.is_welcome.store(remove(&mut it.strangers.lock(), it.key).is_some(), Relaxed);
        !it.is_welcome.load(Relaxed)
    });
    // A simulated connection came through no door.
    if is_lost.unwrap_or(false) {
        std::future::pending().await
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        remove(&mut self.strangers.lock(), self.key);
    }
}
