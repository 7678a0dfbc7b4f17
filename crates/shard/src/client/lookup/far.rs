//! The part of a lookup that this node's mirrors and replicas could not answer.
//!
//! A key is taken from the first of these that has it: an excerpt, a fetch that is already on its way, the pod, its
//! shard. What had to be fetched is kept as an excerpt.
//!
//! Invariant: each of those says at which epoch its window is exact. One that cannot be rolled from there is
//! thrown away, and the next is asked.

use std::sync::Arc;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tributary_epoch::Epoch;
use tributary_host::flights::{self, Role};
use tributary_schema::{KeyHash, SourceId, SourceKind, Window};
use tributary_value::key;

use super::{Lookup, Lookups, pick, put_back};
use crate::client::mirror::{Probed, Prober};
use crate::client::{Fetcher, ReadClass, ReadError};
use crate::{KeyRange, Target};

/// A key is busy if one of this many epochs has changed it.
const BUSY_EPOCHS: u64 = 8;
/// A lookup of more keys than this is no page's, and would push out those that are.
const MOST_KEPT: usize = 1024;
/// So many excerpts are renewed side by side.
const RENEWALS_AT_ONCE: usize = 64;

/// The lone keys that fills are fetching, each with the epoch that it was asked at.
pub type Flights = flights::Flights<(SourceId, KeyRange), Result<(Epoch, Window), ReadError>>;

impl Lookups {
    /// Runs for as long as the node does.
    pub async fn renew_excerpts(self: Arc<Self>) {
        let renew = async |(source, range)| {
            let cluster = &self.fetcher.cluster;
            let Some(source) = cluster.catalog().sources.get(&source).cloned() else { return };
            // Holding it lets it be kept whatever its size.
            let (lookup, holds) =
                (self.of(&source, cluster.newest(), ReadClass::Maintenance), Mutex::default());
            _ = Lookup { holds: Some(&holds), ..lookup }.run(&[range]).await;
        };
        loop {
            let renewals =
                Vec::from_iter(self.mirrors.excerpts.renewals().await.into_iter().map(renew));
            stream::iter(renewals).buffer_unordered(RENEWALS_AT_ONCE).count().await;
        }
    }
}

impl Lookup<'_> {
    pub(super) async fn read_far(&self, ranges: &[KeyRange]) -> Result<Vec<Window>, ReadError> {
        let Target::Source(source) = self.target else { return self.ask_shards(ranges).await };
        let Probed { mut windows, open, .. } = self.recall(source, ranges).await?;
        let found = match &pick(ranges, &open)[..] {
            [] => return Ok(windows),
            _ if !self.may_call && !self.is_scattered() => return Err(ReadError::Unavailable),
            [range] if self.class == ReadClass::Fill && self.may_call => {
                self.share(source, range).await?
            }
            rest => self.fetch_and_keep(source, rest).await?,
        };
        put_back(&mut windows, &open, found);
        Ok(windows)
    }

    fn is_scattered(&self) -> bool {
        self.definition.kind == SourceKind::Scattered
    }

    async fn recall(&self, source: SourceId, ranges: &[KeyRange]) -> Result<Probed, ReadError> {
        let (mut probed, mut ended) = (Probed::nothing(ranges.len()), Vec::new());
        let mirrors = &self.lookups.mirrors;
        probed.open.retain(|slot| {
            let recalled =
                mirrors.excerpts.recall(self.cluster(), (source, self.epoch), &ranges[*slot]);
            let Some(recalled) = recalled else { return true };
            probed.windows[*slot] = recalled.window;
            if recalled.label != self.epoch {
                probed.elsewhen.push((*slot, recalled.label));
                ended
                    .extend((!recalled.is_current && recalled.label < self.epoch).then_some(*slot));
            }
            false
        });
        self.bring_to_epoch(source, ranges, &mut probed).await?;
        self.lookups.fetcher.service.count_lookups(self.class, ranges.len() - probed.open.len());
        ended.retain(|slot| !probed.open.contains(slot));
        self.keep(source, ended.iter().map(|slot| (&ranges[*slot], &probed.windows[*slot])));
        Ok(probed)
    }

    /// Fetches a key once for all the fills that want it now, whatever their epochs.
    async fn share(&self, source: SourceId, range: &KeyRange) -> Result<Vec<Window>, ReadError> {
        let ranges = std::slice::from_ref(range);
        match self.lookups.flights.join(&(source, range.clone())) {
            Role::Leader(flight) => {
                let found = self.fetch_and_keep(source, ranges).await;
                flight.answer(
                    found.as_ref().map(|it| (self.epoch, it[0].clone())).map_err(Clone::clone),
                );
                return found;
            }
            Role::Passenger(passenger) => match passenger.wait(|_| true).await {
                Some(Ok((label, window))) => {
                    let mut windows = vec![window];
                    if self.roll(&[(0, label)], ranges, &mut windows).await.is_ok() {
                        self.lookups.fetcher.service.count_lookups(self.class, 1);
                        if self.holds.is_some() && self.is_worth_keeping(source, range, true) {
                            self.keep(source, std::iter::once((range, &windows[0])));
                        }
                        return Ok(windows);
                    }
                }
                Some(Err(error @ (ReadError::Unavailable | ReadError::Overloaded))) => {
                    return Err(error);
                }
                // The other errors may be of its epoch alone.
                Some(Err(_)) | None => {}
            },
        }
        Box::pin(self.fetch_and_keep(source, ranges)).await
    }

    async fn fetch_and_keep(
        &self,
        source: SourceId,
        ranges: &[KeyRange],
    ) -> Result<Vec<Window>, ReadError> {
        let Lookups { fetcher, mirrors, .. } = self.lookups;
        let windows = match mirrors.of(source) {
            _ if self.is_scattered() => Box::pin(self.gather(source, ranges)).await?,
            None => self.ask_shards(ranges).await?,
            Some(mirror) => {
                let (prober, mut probed) =
                    (Prober { fetcher, mirrors }, Probed::nothing(ranges.len()));
                let (epoch, class) = (self.epoch, self.class);
                Box::pin(prober.probe_pod((source, &mirror), epoch, ranges, class, &mut probed))
                    .await;
                self.bring_to_epoch(source, ranges, &mut probed).await?;
                let found = Box::pin(self.ask_shards(&pick(ranges, &probed.open))).await?;
                put_back(&mut probed.windows, &probed.open, found);
                probed.windows
            }
        };
        if ranges.len() <= MOST_KEPT {
            let is_lone = ranges.len() == 1;
            let found = ranges.iter().zip(&windows);
            self.keep(
                source,
                found.filter(|(range, _)| self.is_worth_keeping(source, range, is_lone)),
            );
        }
        Ok(windows)
    }

    /// Where a replica is here, the store's cache has the quiet keys.
    fn is_worth_keeping(&self, source: SourceId, range: &KeyRange, is_lone: bool) -> bool {
        let (Fetcher { cluster, service, .. }, epoch) = (&*self.lookups.fetcher, self.epoch);
        let membership = cluster.membership();
        let is_far = match self.is_scattered() {
            true => membership.shards().any(|shard| !service.has_replica(shard.id)),
            false => !service.has_replica(membership.shard_of(key::shard_hash_encoded(&range.key))),
        };
        let since = Epoch(epoch.0.saturating_sub(BUSY_EPOCHS));
        let is_busy =
            || !cluster.is_untouched(source, KeyHash::of(source, &range.key), since, epoch);
        is_far && self.class != ReadClass::Uncached
            || is_lone && (is_far || !self.is_scattered()) && is_busy()
    }

    fn keep<'a>(&self, source: SourceId, found: impl Iterator<Item = (&'a KeyRange, &'a Window)>) {
        let (mirrors, mut found) = (&self.lookups.mirrors, found.peekable());
        if found.peek().is_some() {
            for (range, window) in found {
                let (source, range) = ((source, self.definition), (range, self.holds.is_some()));
                let hold =
                    mirrors.excerpts.keep(self.cluster(), source, range, (self.epoch, window));
                self.holds.inspect(|holds| holds.lock().extend(hold));
            }
            mirrors.fit_excerpts();
        }
    }
}
