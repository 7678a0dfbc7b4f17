//! Reading a cache for a relayed session.
//!
//! Invariant: the answer shows all that the session may have seen, and is of an epoch that the route's
//! catalog describes.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout, timeout_at};
use tributary_epoch::Epoch;
use tributary_follow::Reading;
use tributary_value::wire::Format;
use tributary_value::{Scope, SqlResult, SqlState, Value};
use tributary_view::{At, Request};

use super::readiness::TIMED_PATIENCE;
use super::{Attempt, Draft, OrRelay, Stop, require};
use crate::formats;
use crate::relay::routes::{Cached, Route};
use crate::relay::{Client, RelayedSession};

/// A miss that takes longer is left to PostgreSQL.
const MISS_PATIENCE: Duration = Duration::from_secs(2);
/// So is an answer that is held for longer than this, and such a miss on a node that has lost its lease.
const LATE_PATIENCE: Duration = Duration::from_millis(400);
/// A read would rather go upstream than wait longer for a barrier, if there is room there.
pub(super) const BARRIER_PATIENCE: Duration = Duration::from_millis(100);

impl<C: Client> RelayedSession<'_, C> {
    /// An epoch that has all that the session may have seen of a route's tables, their definitions included.
    pub(super) async fn reach_floor(&mut self, route: &Arc<Route>) -> Attempt<Epoch> {
        let (freshness, tables) = (self.freshness(), &route.cached.as_ref().or_relay()?.tables);
        let reading = Reading { version: route.version, tables };
        let announced =
            || freshness.epoch_above(&self.seen, reading).filter(|_| self.staleness().is_zero());
        let floor = match freshness.epoch_after(self.seen.moment).or_else(announced) {
            Some(epoch) => epoch,
            None => Box::pin(self.catch_up(route, reading)).await?,
        };
        let is_current = self.shared().cluster.catalog_version() == route.version;
        if is_current { Ok(floor) } else { Err(Stop::Unvetted) }
    }

    /// Appends the rows of a route that was permitted, and returns how many there are.
    pub(super) async fn read(
        &mut self,
        route: &Arc<Route>,
        params: &[Value],
        formats: &[Format],
        draft: &mut Draft,
    ) -> Attempt<u64> {
        let shared = self.shared();
        let Cached { prepared, admitted, .. } = route.cached.as_deref().or_relay()?;
        let is_binary = formats.iter().map(|format| *format == Format::Binary);
        let is_text_only = admitted.origins.iter().map(|it| it.is_some_and(|it| it.is_text_only));
        require(!is_binary.clone().zip(is_text_only).any(|(a, b)| a && b))?;
        let (matched, cache) = prepared.cache(&shared.views).or_relay()?;
        let args = match &matched.arguments {
            None => Cow::Borrowed(params),
            Some(arguments) => {
                let values =
                    arguments.iter().map(|argument| argument.eval(&[], &Scope::new(params)));
                Cow::Owned(values.collect::<Result<_, _>>().or_relay()?)
            }
        };
        let (args, latest) = match &matched.cache.clock {
            clock if clock.readings.is_empty() => (args, None),
            clock => {
                let (first, last) = self.transaction_time(draft).await?.into_inner();
                let at = |time| clock.arguments(&args, &Value::from_unix_micros(time)).or_relay();
                (Cow::Owned(at(first)?), Some(at(last)?))
            }
        };
        let latest = latest.as_deref();
        self.freshness().count_hit();
        let floor = self.reach_floor(route).await?;
        // Commits have not been waiting for a node without the sequencer's lease, whatever is left of this one.
        let bound = match shared.cluster.bound() {
            Some(bound) => bound,
            None if self.allows_lag() => shared.cluster.shown(),
            None => {
                let found = Box::pin(timeout(BARRIER_PATIENCE, shared.cluster.find_bound())).await;
                found.ok().and_then(Result::ok).ok_or(Stop::Unready)?
            }
        };
        let (at, start) = (self.epoch.max(floor).max(bound), self.out.0.len());
        let request =
            Request { cache, args: &args, formats: formats::of_cache(formats), at: At::Latest(at) };
        let sample = shared.sampler.start(&mut self.next_sample);
        let is_ready = at <= shared.cluster.newest();
        let hit =
            is_ready.then(|| shared.views.hit_through(&request, latest, &mut self.out.0)).flatten();
        // The results may be a moment ahead of the epoch, and so of the catalog, that readers are shown.
        let hit = hit.filter(|served| served.epoch <= shared.cluster.newest());
        if let Some(started) = sample {
            shared.sampler.record(started, hit.is_some(), &matched.cache, &args);
        }
        let mut served = match hit {
            Some(served) => served,
            None => {
                self.out.take_back(start);
                let (started, allows_lag) = (Instant::now(), self.allows_lag());
                let until = self.end_of_miss(started);
                let miss = async {
                    shared.cluster.wait_epoch(at).await;
                    let served =
                        shared.views.read_through(&request, latest, &mut self.out.0).await?;
                    // Another node may have answered from beyond a change of the catalog.
                    shared.cluster.wait_epoch(served.epoch).await;
                    SqlResult::Ok(served)
                };
                let lease_lost = async {
                    sleep(LATE_PATIENCE).await;
                    while shared.cluster.bound().is_some() || allows_lag {
                        sleep(BARRIER_PATIENCE).await;
                    }
                };
                let served = Box::pin(async {
                    tokio::select! {
                        biased;
                        served = timeout_at(until, miss) => served.ok(),
                        () = lease_lost => None,
                    }
                });
                let served = served.await;
                shared.metrics.slow_reads.observe(started.elapsed());
                match served.or_relay()? {
                    // The answer is just changing with the time, and only PostgreSQL knows whether it has.
                    Err(error) if error.state == SqlState::NOT_SUPPORTED => None.or_relay()?,
                    served => served.map_err(|_| Stop::Unready)?,
                }
            }
        };
        if !shared.cluster.has_settled(served.since) && self.staleness().is_zero() {
            self.errand.waiting_since.get_or_insert_with(Instant::now);
            // An earlier answer would not be known to hold for all the times that `now()` may be.
            let seen = if latest.is_some() { served.since } else { self.epoch.max(floor) };
            let seen = seen.max(shared.cluster.schema().epoch);
            let held = async {
                let out = (&mut self.out.0, start);
                let served = shared.views.settle(&request, (served, seen), out).await.ok()?;
                shared.cluster.await_ground(served.since).await.ok().map(|()| served)
            };
            let (began, since) = (Instant::now(), served.since);
            served = Box::pin(timeout(LATE_PATIENCE, held)).await.ok().flatten().or_relay()?;
            shared.cluster.count_held_read(began.elapsed(), served.since < since);
        }
        if !shared.cluster.describes(route.version, served.epoch) {
            return Err(Stop::Unvetted);
        }
        formats::finish(&mut self.out, start, prepared, formats).or_relay()?;
        // PostgreSQL can stream what there is no room to hold.
        self.front.unsent.cover(self.out.0.len()).or_relay()?;
        self.epoch = self.epoch.max(served.since);
        let style =
            crate::codec::Style { zone: self.standing.zone().cloned(), has_iso_intervals: false };
        self.out.localize(start, prepared.fields(), formats, &style).or_relay()?;
        self.confirm(route, matched.cache.id, start)?;
        self.charge(route, Duration::ZERO).note_cached_hit(&self.login.user, matched.cache.id);
        self.errand.waiting_since = None;
        Ok(served.rows)
    }

    /// When a miss that has just `started` is left to PostgreSQL, which needs a share of any timeout.
    fn end_of_miss(&mut self, started: Instant) -> Instant {
        let since = *self.errand.waiting_since.get_or_insert(started);
        match self.standing.vetting().map(|it| it.timeout).filter(|it| !it.is_zero()) {
            Some(timeout) => (started + MISS_PATIENCE).min(since + TIMED_PATIENCE.max(timeout / 2)),
            None => started + MISS_PATIENCE,
        }
    }
}
