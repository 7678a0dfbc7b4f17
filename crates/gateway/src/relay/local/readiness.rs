//! Whether a session may be served now, and what is done so that it may: vetting it, or waiting for
//! the caches.
//!
//! Invariant: a session is served only under a vetting of the route's own version of the catalog. Neither
//! that vetting nor the caches are older than a lease, or than what the session and the node both allow.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use tributary_follow::{Floor, LocalTime, Need};
use tributary_value::SqlState;

use super::{Attempt, Stop, Toll, require};
use crate::Risk;
use crate::relay::routes::{Cached, Route};
use crate::relay::vet::{self, Vetted};
use crate::relay::{Client, Ended, RelayedSession};

/// After this long it goes whether there is room or not. Caches that have been behind for so long
/// are not waiting for PostgreSQL to be spared.
const SPILL_PATIENCE: Duration = Duration::from_secs(10);
/// The same in a transaction, which may hold locks, or under a `statement_timeout`, for which PostgreSQL
/// does not count this wait.
pub(super) const TIMED_PATIENCE: Duration = Duration::from_millis(500);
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
        let is_worth_it = |_: &_| self.waste(route, None).is_none();
        let Some(cached) = route.cached.as_ref().filter(is_worth_it) else {
            self.errand.missed = Some(route.clone());
            return Err(Stop::RelayedSession);
        };
        require(self.talk.is_plain() && !self.talk.has_live_portal())?;
        // A session is vetted first if that may tell how long it can wait, or that it need not.
        let may_allow_lag = || {
            self.standing.served().is_none() && self.freshness().lag() < self.shared().max_staleness
        };
        if !self.is_fresh_enough() && self.standing.vetting().is_some() && !may_allow_lag() {
            return Err(Stop::Unready);
        }
        require(self.vetted(route)?.objection(cached).is_none())?;
        Ok(cached)
    }

    pub(in crate::relay) fn vetted(&self, route: &Route) -> Attempt<&Vetted> {
        let vetted = self.standing.trusted().filter(|it| route.suits(it.version, it.zone.as_ref()));
        let zones = route.cached.as_ref().map_or(&[][..], |cached| &cached.zones);
        match vetted.ok_or(Stop::Unvetted)? {
            vetted if vetted.covers(zones) => Ok(vetted),
            _ => Err(Stop::Zones(zones.to_vec())),
        }
    }

    /// How old the session allows an answer to be, from a node that has no lease.
    pub(in crate::relay) fn staleness(&self) -> Duration {
        let asked = self.standing.served().map(|it| it.vetted.max_staleness);
        asked.map_or(Duration::ZERO, |it| self.shared().allowed_staleness(it))
    }

    /// The same of what PostgreSQL has said of the session. While all is well, it is simply asked again.
    pub(in crate::relay) fn staleness_of_vetting(&self) -> Duration {
        let allowed = self.staleness();
        let is_strict =
            allowed.is_zero() || self.back.lost.is_none() && self.freshness().is_leased();
        if is_strict { Duration::ZERO } else { allowed }
    }

    pub(super) fn allows_lag(&self) -> bool {
        self.freshness().lag() < self.staleness()
    }

    pub(in crate::relay) fn is_fresh_enough(&self) -> bool {
        self.freshness().is_leased() || self.allows_lag()
    }

    pub(super) fn note_lapse(&mut self) {
        let (freshness, allows) = (self.freshness(), self.staleness_of_vetting());
        if let Some(served) = self.standing.served_mut() {
            served.has_lapsed = freshness.has_lapsed(served.vetted.asked, allows);
        }
    }

    /// As [`Self::vet`], but a session that allows old answers outlives the loss of PostgreSQL, for as
    /// long as its last vetting is young enough.
    async fn renew_vetting(&mut self) -> Result<bool, Ended> {
        let (freshness, allows) = (self.freshness(), self.staleness());
        let asked = self.standing.vetting().map(|it| it.asked).unwrap_or_default();
        if self.back.lost.is_some() || freshness.has_lapsed(asked, allows) {
            return self.vet().await;
        }
        tokio::select! {
            biased;
            vetted = self.vet() => if vetted.is_ok() {
                return vetted;
            },
            () = freshness.until_late() => {}
        }
        self.lose_upstream().await?;
        self.note_lapse();
        Ok(true)
    }

    /// Succeeds if a batch that has stopped is worth starting again.
    pub(super) async fn remedy(&mut self, stop: Stop, efforts: &mut Efforts) -> Attempt<()> {
        match stop {
            Stop::Unvetted if efforts.vettings < ATTEMPTS => {
                efforts.vettings += 1;
                let is_in_doubt = self.standing.doubts().has_run
                    || self.talk.may_have_freed && self.talk.has_answerable_names();
                if !is_in_doubt && self.borrow_in_turn().await || self.recheck().await? {
                    return Ok(());
                }
                let is_renewal = self.standing.served().is_some_and(|it| it.has_lapsed);
                require(if is_renewal { self.renew_vetting().await? } else { self.vet().await? })
            }
            Stop::Zones(zones) => Ok(self.vet_zones(zones).await?),
            Stop::Unheard => self.knock().await,
            Stop::Undecoded(text) => self.decode(text).await,
            Stop::Unexplained(explained) => match self.add_footnote(&explained).await {
                Ok(()) => Err(Stop::RelayedSession),
                Err(stop) => Box::pin(self.remedy(stop, efforts)).await,
            },
            Stop::Unready => {
                let since = *efforts.waiting_since.get_or_insert_with(Instant::now);
                let barrier = self.freshness().barrier(Need::Everything);
                self.await_caches(barrier, Duration::ZERO, since).await.map(drop)
            }
            stop => Err(stop),
        }
    }

    /// Succeeds if the caches are `ready` before a read that has waited `since` should go upstream instead.
    /// It takes no turn there for the first `patience`.
    pub(super) async fn await_caches<T>(
        &mut self,
        ready: impl Future<Output = T>,
        patience: Duration,
        since: Instant,
    ) -> Attempt<T> {
        let since = since.min(*self.errand.waiting_since.get_or_insert(since));
        let (freshness, spillway) = (self.freshness(), &self.shared().relaying.spillway);
        let mut limit = SPILL_PATIENCE.saturating_sub(freshness.lag());
        if self.talk.status() != b'I' || self.standing.may_have_timeout() {
            limit = limit.min(TIMED_PATIENCE);
        }
        require(self.back.lost.is_none() && since.elapsed() < limit)?;
        let turn = async {
            if !patience.is_zero() {
                sleep(patience).await;
            }
            spillway.enter().await
        };
        tokio::select! {
            biased;
            spill = turn => self.spill = Some(spill),
            outcome = ready => return Ok(outcome),
            cancelled = self.canceller.next() => return Err(Stop::Cancelled(cancelled)),
            () = sleep_until(since + limit) => {}
        }
        Err(Stop::RelayedSession)
    }

    /// Returns whether the session could be vetted.
    pub(super) async fn vet(&mut self) -> Result<bool, Ended> {
        let catalog = self.shared().cluster.catalog();
        let upstream =
            catalog.upstream.as_ref().filter(|it| Some(it.position) == self.login.following);
        let rebuffs = &self.shared().relaying.keeper.rebuffs;
        let Some(upstream) = upstream.filter(|_| !rebuffs.is_resting(&self.login.user)) else {
            return Ok(false);
        };
        let asked = self.freshness().now();
        let mut question = vet::question(&catalog, upstream) + &*self.talk.late_witness();
        // PostgreSQL copies the text of every statement to list them, so it is asked only when in doubt.
        let is_in_doubt = self.talk.may_have_freed && self.talk.has_answerable_names();
        let lists_statements = is_in_doubt && !self.talk.has_other_encoding;
        question.extend(lists_statements.then_some(vet::STATEMENTS));
        // Listing these takes about a millisecond. A new catalog may be for one that has been vouched for.
        let known =
            self.standing.vetting().filter(|it| it.version == catalog.version || it.hook.is_none());
        let is_listed = self.login.likeness.has_listed && !self.standing.doubts().may_have_loaded;
        let hook = known.filter(|_| is_listed).map(|it| it.hook.clone());
        if hook.is_none() {
            question += &vet::libraries(upstream, self.may_risk(Risk::UnseenLibraries));
        }
        self.shared().relaying.vetted.increment();
        let answer = self.inquire(&question).await?;
        self.pay(Toll::Vetting, self.freshness().now().since(asked));
        if answer.as_ref().is_err_and(|error| error.state == SqlState::INSUFFICIENT_PRIVILEGE) {
            rebuffs.note_refusal(&self.login.user);
        }
        let Ok(answer) = answer else { return Ok(false) };
        self.talk.hear_late_witness(&answer);
        self.talk.note_labels(upstream.stamp_of_labels());
        if lists_statements {
            let held = vet::statements(&answer);
            self.talk.keep_only(|name| held.contains(name));
        }
        let mut vetted =
            Vetted::new(catalog.version, upstream, [asked, self.freshness().now()], &answer);
        let has_listed = hook.is_none();
        vetted.hook = hook.unwrap_or(vetted.hook);
        self.lend(&vetted, has_listed);
        self.login.likeness.said = Some((catalog.version, asked, vetted.session.clone()));
        self.login.likeness.has_listed = true;
        self.adopt(vetted, asked);
        self.note_snapshot(&answer, asked);
        self.talk.may_have_freed = is_in_doubt && !lists_statements;
        Ok(true)
    }

    /// For a vetting of the session as it is, whose catalog this node had when it was `asked` for.
    pub(super) fn adopt(&mut self, mut vetted: Vetted, asked: LocalTime) {
        let before = self.standing.vetting();
        if let Some(same) = before.filter(|it| it.session == vetted.session) {
            vetted.confirmed = same.confirmed.clone();
        }
        // A new catalog may be ahead of the rows, and a new session should miss nothing that is done.
        // Nor should one that was not noting what it read, and now has to.
        if before.is_none_or(|before| {
            before.version != vetted.version || (vetted.is_monotonic && !before.is_monotonic)
        }) {
            self.seen = Floor { moment: asked.max(self.seen.moment), snapshot: None };
            self.reader.in_vain = 0;
        }
        self.standing.serve(vetted);
    }
}
