//! Whether a session may be served now, and what is done so that it may: vetting it, or waiting for
//! the caches.
//!
//! Invariant: a session is served only under a vetting of the route's own version of the catalog.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use tokio::time::{Instant, sleep, sleep_until};
use tributary_follow::Standing;

use super::{Attempt, Stop, require};
use crate::relay::routes::{Cached, Route};
use crate::relay::vet::{self, Vetted};
use crate::relay::{Client, Ended, RelayedSession};

/// After this long it goes whether there is room or not. Caches that have been behind for so long
/// are not waiting for PostgreSQL to be spared.
const SPILL_PATIENCE: Duration = Duration::from_secs(10);
/// The same in a transaction, which may hold locks, or under a `statement_timeout`, which does not
/// count this wait.
const TIMED_PATIENCE: Duration = Duration::from_millis(500);
/// How often a batch starts again because the catalog has changed under it.
const ATTEMPTS: usize = 3;

/// What has been tried so that one batch can be answered.
#[derive(Default)]
pub(super) struct Efforts {
    vettings: usize,
    waiting_since: Option<Instant>,
}

impl<C: Client> RelayedSession<'_, C> {
    /// Fails unless this session may be served by `route` now.
    pub(super) fn permit<'r>(&mut self, route: &'r Arc<Route>) -> Attempt<&'r Cached> {
        let Some(cached) = &route.cached else {
            self.reader.missed = Some(route.clone());
            return Err(Stop::RelayedSession);
        };
        require(self.talk.is_plain() && !self.talk.has_live_portal())?;
        // A new session is vetted first, to learn how long it may wait.
        if self.freshness().standing() == Standing::Late && self.reader.vetted.is_some() {
            return Err(Stop::Unready);
        }
        require(self.vetted(route)?.objection(cached).is_none())?;
        Ok(cached)
    }

    pub(in crate::relay) fn vetted(&self, route: &Route) -> Attempt<&Vetted> {
        let is_trusted = !self.reader.is_distrusted && !self.must_renew_vetting();
        let vetted = self.reader.vetted.as_ref().filter(|_| is_trusted);
        let vetted = vetted.filter(|it| route.suits(it.version, it.zone.as_ref()));
        let zones = route.cached.as_ref().map_or(&[][..], |cached| &cached.zones);
        match vetted.ok_or(Stop::Unvetted)? {
            vetted if vetted.covers(zones) => Ok(vetted),
            _ => Err(Stop::Zones(zones.to_vec())),
        }
    }

    /// While PostgreSQL is out of reach, the last vetting stands.
    pub(super) fn must_renew_vetting(&self) -> bool {
        self.reader.has_lapsed
            && self.reader.is_vetted()
            && self.lost.is_none()
            && self.freshness().standing() != Standing::Alone
    }

    /// As [`Self::vet`], but a session that only reads from caches outlives the loss of PostgreSQL.
    pub(super) async fn renew_vetting(&mut self) -> Result<bool, Ended> {
        let freshness = self.freshness();
        let vetted = tokio::select! {
            biased;
            vetted = self.vet() => vetted,
            () = freshness.until_alone() => Err(Ended),
        };
        if vetted.is_ok() { vetted } else { self.lose_upstream().await.map(|()| true) }
    }

    /// For a statement of ours, after which the batch could not start again for a read that follows it.
    pub(in crate::relay) async fn vet_in_mid_batch(&mut self) -> Result<(), Ended> {
        let zones = self.reader.vetted.iter().flat_map(|it| &it.zones);
        let zones = zones.map(|(zone, _)| zone.clone()).collect();
        if self.vet().await? { self.vet_zones(zones).await } else { Ok(()) }
    }

    /// Succeeds if a batch that has stopped is worth starting again.
    pub(super) async fn remedy(&mut self, stop: Stop, efforts: &mut Efforts) -> Attempt<()> {
        match stop {
            Stop::Unvetted if efforts.vettings < ATTEMPTS => {
                efforts.vettings += 1;
                let is_renewal = self.must_renew_vetting();
                require(if is_renewal { self.renew_vetting().await? } else { self.vet().await? })
            }
            Stop::Zones(zones) => Ok(self.vet_zones(zones).await?),
            Stop::Undecoded(text) => self.decode(text).await,
            Stop::Unready => {
                let since = *efforts.waiting_since.get_or_insert_with(Instant::now);
                self.await_caches(Duration::ZERO, since).await
            }
            stop => Err(stop),
        }
    }

    /// Succeeds if a barrier passes before a read that has waited `since` should go upstream instead.
    /// It takes no turn there for the first `patience`.
    pub(super) async fn await_caches(&mut self, patience: Duration, since: Instant) -> Attempt<()> {
        let (freshness, spillway) = (self.freshness(), &self.shared().relaying.spillway);
        let mut limit = SPILL_PATIENCE.saturating_sub(freshness.lag());
        if self.talk.status() != b'I' || self.reader.may_have_timeout() {
            limit = limit.min(TIMED_PATIENCE);
        }
        require(freshness.standing() != Standing::Alone && since.elapsed() < limit)?;
        let turn = async {
            if !patience.is_zero() {
                sleep(patience).await;
            }
            spillway.enter().await
        };
        tokio::select! {
            biased;
            spill = turn => self.spill = Some(spill),
            () = freshness.barrier() => return Ok(()),
            cancelled = self.canceller.next() => return Err(Stop::Cancelled(cancelled)),
            () = sleep_until(since + limit) => {}
        }
        Err(Stop::RelayedSession)
    }

    /// Returns whether the session could be vetted.
    async fn vet(&mut self) -> Result<bool, Ended> {
        let catalog = self.shared().cluster.catalog();
        let upstream = catalog.upstream.as_ref().filter(|it| Some(it.position) == self.following);
        let Some(upstream) = upstream else { return Ok(false) };
        let (mut aside, asked) = (BytesMut::new(), self.freshness().now());
        let mut question = vet::question(&catalog, upstream);
        // PostgreSQL copies the text of every statement to list them, so it is asked only when in doubt.
        let is_in_doubt = self.reader.may_have_freed && self.talk.has_answerable_names();
        let lists_statements = is_in_doubt && !self.talk.has_other_encoding;
        question.extend(lists_statements.then_some(vet::STATEMENTS));
        let answer = self.inquire(&question, &mut aside).await?;
        self.out.0.extend_from_slice(&aside);
        let Ok(answer) = answer else { return Ok(false) };
        if lists_statements {
            let held = vet::statements(&answer);
            self.talk.keep_only(|name| held.contains(name));
        }
        // A new catalog may be ahead of the rows, and a new session should miss nothing that is done.
        // Nor should one that was not noting what it read, and now has to.
        let (before, vetted) =
            (self.reader.vetted.take(), Vetted::new(catalog.version, upstream, asked, &answer));
        if before.is_none_or(|before| {
            before.version != vetted.version || (vetted.is_monotonic && !before.is_monotonic)
        }) {
            self.seen = self.freshness().now();
        }
        self.reader.vetted = Some(vetted);
        (self.reader.is_distrusted, self.reader.is_altered) = (false, false);
        self.reader.has_lapsed = false;
        self.reader.may_have_freed = is_in_doubt && !lists_statements;
        Ok(true)
    }
}
