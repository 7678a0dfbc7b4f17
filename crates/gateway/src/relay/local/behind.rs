//! A read whose session has seen commits to its tables that the caches may lack: it waits, or is relayed.
//!
//! PostgreSQL answers a cheap query sooner than a barrier passes. But the session has then seen more
//! again, and on a busy table would never get back to the caches. So it is relayed only until that has
//! taken as long as one barrier does.
//!
//! Invariant: a run of cached reads loses at most about twice the time that the better choice would have.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep};
use tributary_epoch::Epoch;
use tributary_follow::{Need, Reading};

use super::read::BARRIER_PATIENCE;
use super::{Attempt, Stop};
use crate::relay::routes::Route;
use crate::relay::{Client, RelayedSession};

/// Any read waits this long. A relayed one costs PostgreSQL its witness and a recheck too, and makes the next wait.
const WORTH_A_HIT: Duration = Duration::from_millis(1);
/// That wait takes up to twice as long on a timer of milliseconds, and relaying has to halve the time.
const LEAST_BARRIER: Duration = Duration::from_millis(4);

impl<C: Client> RelayedSession<'_, C> {
    /// Returns an epoch at which `reading` lacks nothing that the session has seen.
    pub(super) async fn catch_up(
        &mut self,
        route: &Arc<Route>,
        reading: Reading<'_>,
    ) -> Attempt<Epoch> {
        let (freshness, seen) = (self.freshness(), self.seen.clone());
        let (spillway, allows_lag) =
            (&self.shared().relaying.spillway, !self.staleness().is_zero());
        let (began, may_relay) = (Instant::now(), self.is_sooner_upstream(route));
        let risen = async {
            match allows_lag {
                // An announcement would be of no use to such a session once the lease has ended.
                true => freshness.barrier(Need::Tables).await,
                false => freshness.rise_above(&seen, reading).await,
            }
        };
        let risen = async {
            tokio::select! {
                biased;
                epoch = risen => Ok(epoch),
                spill = sleep(WORTH_A_HIT).then(|()| spillway.enter()), if may_relay && !allows_lag => Err(spill),
            }
        };
        self.await_caches(risen, BARRIER_PATIENCE, began).await?.map_err(|spill| {
            (self.spill, self.errand.missed) = (Some(spill), Some(route.clone()));
            self.reader.detour += began.elapsed();
            self.reader.foresight = super::recheck::FORESIGHT;
            Stop::RelayedSession
        })
    }

    /// A query that has never been timed is tried only if primary keys lead to all its rows.
    fn is_sooner_upstream(&self, route: &Route) -> bool {
        let untried = route.cached.as_ref().filter(|it| it.goes_by_key).map(|_| Duration::ZERO);
        let usual = route.account(self.shared()).mean_time().or(untried);
        self.errand.is_lone_read
            && self.talk.status() == b'I'
            && usual.is_some_and(|usual| {
                self.reader.detour + LEAST_BARRIER + usual < self.freshness().barrier_time()
            })
    }
}
