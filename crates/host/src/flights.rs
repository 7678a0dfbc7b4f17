//! Single flight: lets all who want the same thing share one request for it.
//!
//! The first to ask for a key is the flight's *leader*, and does the work. The others *follow*.
//!
//! A flight lasts until its leader drops it, which may be long after it has an answer. So an answer
//! may be older than a passenger's question, and each passenger must check that it suits.

use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::watch;

/// Enough that a node's threads seldom want the same lock.
const STRIPES: usize = 16;

type Stripe<K, T> = Arc<Mutex<FxHashMap<K, watch::Receiver<Option<T>>>>>;

/// Lets those who want the same thing at the same time share one request for it.
pub struct Flights<K, T>([Stripe<K, T>; STRIPES]);

/// Whether a caller has to make the request, or may wait for another's.
pub enum Role<K: Hash + Eq, T> {
    Leader(Flight<K, T>),
    Passenger(Passenger<T>),
}

/// The duty to make a request. While it is held, others who want its key wait for it.
pub struct Flight<K: Hash + Eq, T> {
    stripe: Stripe<K, T>,
    key: K,
    answer: watch::Sender<Option<T>>,
}

/// A wait for another's request.
#[derive(Clone)]
pub struct Passenger<T>(watch::Receiver<Option<T>>);

impl<K, T> Default for Flights<K, T> {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Arc::default()))
    }
}

impl<K: Hash + Eq + Clone, T> Flights<K, T> {
    /// The table inside uses the low bits and the highest.
    fn stripe(&self, key: &K) -> &Stripe<K, T> {
        &self.0[(FxBuildHasher.hash_one(key) >> 32) as usize % STRIPES]
    }

    /// Whether some flight for the key has yet to end.
    pub fn contains(&self, key: &K) -> bool {
        self.stripe(key).lock().contains_key(key)
    }

    /// The first to ask for a key leads.
    pub fn join(&self, key: &K) -> Role<K, T> {
        let stripe = self.stripe(key);
        match stripe.lock().entry(key.clone()) {
            Entry::Occupied(flight) => Role::Passenger(Passenger(flight.get().clone())),
            Entry::Vacant(gap) => {
                let (answer, passenger) = watch::channel(None);
                gap.insert(passenger);
                Role::Leader(Flight { stripe: stripe.clone(), key: key.clone(), answer })
            }
        }
    }
}

impl<K: Hash + Eq, T> Role<K, T> {
    /// For a caller that would not wait for another.
    pub fn lead(self) -> Option<Flight<K, T>> {
        if let Role::Leader(flight) = self { Some(flight) } else { None }
    }
}

impl<K: Hash + Eq, T> Flight<K, T> {
    /// Wakes the passengers. Later ones get the same answer until the flight is dropped.
    pub fn answer(&self, answer: T) {
        self.answer.send_replace(Some(answer));
    }
}

impl<K: Hash + Eq, T> Drop for Flight<K, T> {
    fn drop(&mut self) {
        self.stripe.lock().remove(&self.key);
    }
}

impl<T: Clone> Passenger<T> {
    /// Whether waiting would end at once.
    pub fn is_answered(&self) -> bool {
        self.0.borrow().is_some()
    }

    /// The answer if it is `suitable`. Otherwise `None`, once the flight is over.
    pub async fn wait(mut self, suitable: impl Fn(&T) -> bool) -> Option<T> {
        let answer = self.0.wait_for(|answer| answer.as_ref().is_some_and(&suitable)).await;
        answer.ok()?.clone()
    }
}
