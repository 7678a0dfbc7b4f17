//! Lookups that the fills of different keys have in common.
//!
//! A list that cannot be split is one key, so a herd on one of its elements is many fills. But whatever their query's
//! shape, they ask the same of the sources. So each range has a flight while it is looked up, and other fills follow that.
//!
//! Invariants: a lookup is exact at its epoch and is shared only at that epoch, so sharing changes no answer. A fill makes
//! its own lookups before it waits for another's, so no two wait for each other. An error is never shared, since it may be
//! due to a range that only its own fill asked for.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};
use tributary_epoch::Epoch;
use tributary_host::Host;
use tributary_host::flights::{Flight, Flights, Role};
use tributary_schema::{SourceId, Window};

use super::{Hold, ReadError};
use crate::KeyRange;

/// How long a window stays for stragglers, if no excerpt is sure to.
const LINGER: Duration = Duration::from_millis(500);
/// The most that such windows take together.
const MOST_LINGERING_BYTES: usize = 16 << 20;
/// What a flight takes, beside its range and its entries.
const FLIGHT_BYTES: usize = 768;
/// A lookup that takes longer may be waiting for a shard that its followers do not need.
const PATIENCE: Duration = Duration::from_millis(500);

/// What keeps a window for those who come after its lookup has ended.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Afterwards {
    /// The excerpt that it holds.
    Held,
    /// Its flight, for a moment.
    Lingers,
}

/// The last part says whether it takes over from a lookup that failed or is overdue.
type Name = (SourceId, Epoch, KeyRange, Afterwards, bool);
/// With all the holds of its lookup.
type Shared = (Window, Arc<[Hold]>);
type Found = (Vec<Window>, Vec<Hold>);

pub(super) struct Commons {
    host: Host,
    flights: Flights<Name, Shared>,
    room: Arc<Semaphore>,
}

impl Commons {
    pub fn new(host: Host) -> Self {
        let room = Arc::new(Semaphore::new(MOST_LINGERING_BYTES));
        Self { host, flights: Flights::default(), room }
    }

    /// A window for each range, from another fill or else by way of `look_up`.
    ///
    /// If another's lookup fails or is overdue, one of its followers looks up what they have in common. Only if that fails
    /// too does each ask for itself.
    pub async fn share<F: Future<Output = Result<Found, ReadError>>>(
        &self,
        (source, epoch, afterwards): (SourceId, Epoch, Afterwards),
        ranges: &[KeyRange],
        look_up: impl Fn(Vec<KeyRange>) -> F,
    ) -> Result<Found, ReadError> {
        let (mut windows, mut holds) = (vec![Window::default(); ranges.len()], Vec::new());
        let mut open = Vec::from_iter(0..ranges.len());
        for takes_over in [Some(false), Some(true), None] {
            let (mut own, mut flights, mut others) = (Vec::new(), Vec::new(), Vec::new());
            for slot in open.drain(..) {
                let name = |it| (source, epoch, ranges[slot].clone(), afterwards, it);
                match takes_over.map(|it| self.flights.join(&name(it))) {
                    Some(Role::Passenger(passenger)) => others.push((slot, passenger)),
                    role => {
                        own.push(slot);
                        flights.extend(role.and_then(Role::lead));
                    }
                }
            }
            let overdue = Instant::now() + PATIENCE;
            if !own.is_empty() {
                let found = look_up(own.iter().map(|slot| ranges[*slot].clone()).collect()).await?;
                let held: Arc<[Hold]> = found.1.into();
                for (flight, window) in flights.iter().zip(&found.0) {
                    flight.answer((window.clone(), held.clone()));
                }
                if afterwards == Afterwards::Lingers {
                    self.linger(flights, own.iter().map(|slot| &ranges[*slot]).zip(&found.0));
                } else {
                    drop(flights);
                }
                holds.push(held);
                own.into_iter().zip(found.0).for_each(|(slot, window)| windows[slot] = window);
            }
            for (slot, passenger) in others {
                let shared = match takes_over {
                    Some(true) => passenger.wait(|_| true).await,
                    _ => timeout_at(overdue, passenger.wait(|_| true)).await.ok().flatten(),
                };
                let Some((window, held)) = shared else {
                    open.push(slot);
                    continue;
                };
                windows[slot] = window;
                if !held.is_empty() && !holds.iter().any(|it| Arc::ptr_eq(it, &held)) {
                    holds.push(held);
                }
            }
            if open.is_empty() {
                break;
            }
        }
        Ok((windows, holds.iter().flat_map(|it| it.iter().cloned()).collect()))
    }

    /// Keeps flights that have been answered, if there is room.
    fn linger<'a>(
        &self,
        flights: Vec<Flight<Name, Shared>>,
        found: impl Iterator<Item = (&'a KeyRange, &'a Window)>,
    ) {
        let size = |(range, window): (&KeyRange, &Window)| {
            let bounds = range.after.iter().chain(&range.through).map(|place| place.len());
            let entries =
                window.entries.iter().map(|it| size_of_val(it) + it.place.len() + it.row.len());
            FLIGHT_BYTES + 2 * range.key.len() + bounds.chain(entries).sum::<usize>()
        };
        let bytes = found.map(size).sum::<usize>().try_into().unwrap_or(u32::MAX);
        if let Ok(room) = self.room.clone().try_acquire_many_owned(bytes) {
            self.host.spawn(async move {
                sleep(LINGER).await;
                drop((flights, room));
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use parking_lot::Mutex;
    use tributary_host::memory::Network;
    use tributary_schema::{Blob, Entry};

    use super::*;

    fn range(key: u8) -> KeyRange {
        KeyRange::all(Blob::copy(&[key]))
    }

    fn window_of(range: &KeyRange) -> Window {
        let entry = Entry { place: Blob::default(), row: range.key.clone() };
        Window { entries: [entry].into_iter().collect(), boundary: None }
    }

    #[tokio::test(start_paused = true)]
    async fn a_window_is_shared_only_at_its_epoch_and_only_for_a_moment() {
        let (commons, asked) = (Commons::new(Network::new(1).start("a:1")), Mutex::new(0));
        let look_up = async |ranges: Vec<KeyRange>| {
            *asked.lock() += ranges.len();
            Ok((ranges.iter().map(window_of).collect(), Vec::new()))
        };
        let cost = async |epoch, keys: [u8; 2]| {
            let (at, ranges) = ((SourceId(1), Epoch(epoch), Afterwards::Lingers), keys.map(range));
            let (windows, _) = commons.share(at, &ranges, look_up).await.unwrap();
            assert_eq!(windows, ranges.each_ref().map(window_of));
            std::mem::take(&mut *asked.lock())
        };
        assert_eq!(
            [cost(1, [1, 1]).await, cost(1, [2, 1]).await, cost(2, [2, 1]).await],
            [1, 1, 2]
        );
        sleep(2 * LINGER).await;
        assert_eq!(cost(2, [2, 1]).await, 2);
    }

    /// The first list also has a key whose shard is lost.
    #[tokio::test(start_paused = true)]
    async fn one_follower_takes_over_from_a_lookup_that_is_stuck_or_fails() {
        for fails_after in [PATIENCE / 10, PATIENCE * 100] {
            let (commons, asked) = (Commons::new(Network::new(1).start("a:1")), Mutex::new(0));
            let look_up = async |ranges: Vec<KeyRange>| {
                *asked.lock() += usize::from(ranges.contains(&range(0)));
                let is_lost = ranges.contains(&range(1));
                sleep(if is_lost { fails_after } else { 2 * PATIENCE }).await;
                let found = (ranges.iter().map(window_of).collect(), Vec::new());
                if is_lost { Err(ReadError::Unavailable) } else { Ok(found) }
            };
            let read = async |key| {
                let (ranges, began) = ([0, key].map(range), Instant::now());
                let at = (SourceId(1), Epoch(1), Afterwards::Held);
                let found = commons.share(at, &ranges, look_up).await;
                found.is_ok_and(|it| it.0 == ranges.each_ref().map(window_of))
                    && began.elapsed() < 5 * PATIENCE
            };
            assert!(join_all((1..20).map(read)).await[1..].iter().all(|is_right| *is_right));
            assert_eq!(*asked.lock(), 2);
        }
    }
}
