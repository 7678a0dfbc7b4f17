//! Entering a relayed query in the ledger.
//!
//! Invariant: a call counts as having lacked a cache only if nothing else is known that would have kept one
//! from answering it.

use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tributary_follow::{Service, sender_of};
use tributary_scan::{Effects, Kind, Traits, untraced};
use tributary_upstream::INCARNATION;

use super::thrift::Waste;
use crate::codec::{Body, messages};
use crate::relay::conversation::{Finished, Timed, put_own_statement};
use crate::relay::login::parameters;
use crate::relay::routes::Route;
use crate::relay::vet::{MONOTONIC, SessionState, is_off, session_state, setting};
use crate::relay::{Client, Ended, RelayedSession};

/// Of all that tells a call from others of its shape. Names differ from one connection to the next.
fn hash_of_arguments(batch: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    for message in messages(batch) {
        let mut body = Body(&message[5..]);
        let Some(names) = b"QPB".iter().position(|tag| *tag == message[0]) else { continue };
        (0..names).for_each(|_| _ = body.name());
        hasher.write(&if names < 2 { untraced(body.0) } else { body.0.into() });
    }
    hasher.finish()
}

/// Whether it parses and binds no statement but one.
fn names_one_statement(batch: &[u8]) -> bool {
    let mut names = messages(batch).filter_map(|message| {
        let mut body = Body(&message[5..]);
        match message[0] {
            b'P' => body.name().ok(),
            b'B' => body.name().and(body.name()).ok(),
            _ => None,
        }
    });
    let first = names.next();
    names.all(|name| Some(name) == first)
}

impl<C: Client> RelayedSession<'_, C> {
    /// Asks which role has logged in, before the client can run anything.
    pub(in crate::relay) async fn identify(&mut self, startup: &[u8]) -> Result<(), Ended> {
        self.login.user = format!("unknown {}", self.shared().host.random());
        if self.login.following.is_none() {
            return Ok(());
        }
        let oid = "pg_catalog.to_regrole(pg_catalog.quote_ident(SESSION_USER))::pg_catalog.oid";
        // At the role's own level it could wait for a safe snapshot.
        put_own_statement(&mut self.talk.to_send, b"SET transaction_isolation = 'read committed'");
        let may_hit = self.has_caches() && self.freshness().service() == Service::Serving;
        let state = if may_hit { session_state() } else { "NULL".into() };
        let question =
            format!("SELECT {}, {}, {INCARNATION}, {state}", setting(MONOTONIC), sender_of(oid));
        let version = self.shared().cluster.catalog_version();
        let (asked, rows) = (self.freshness().now(), self.ask(&question).await?);
        let row = rows.ok().and_then(|mut rows| <[_; 4]>::try_from(rows.pop()?).ok());
        if let Some([monotonic, Some(sender), Some(server), state]) = row {
            self.holding.may_opt_out = monotonic.is_some_and(|it| is_off(&it));
            let settings = parameters(startup).filter(|it| it.0 != b"application_name");
            let login = [(sender.as_bytes(), server.as_bytes())].into_iter().chain(settings);
            self.login.likeness.login =
                login.flat_map(|it| [it.0, b"\0", it.1, b"\0"].concat()).collect();
            self.login.likeness.said = state.map(|it| (version, asked, SessionState(it)));
            self.login.user = sender;
        }
        Ok(())
    }

    /// For a batch that is about to be relayed. `None` if it runs no query.
    pub(in crate::relay) fn begin_timing(&mut self, batch: &[u8]) -> Option<Timed> {
        let route = self.errand.missed.take().or_else(|| self.first_query(batch))?;
        self.note_no_hit();
        let count = |tags: &[u8]| messages(batch).filter(|it| tags.contains(&it[0])).count();
        if self.talk.is_idle() && count(b"DQ") == 1 && count(b"EQ") <= 1 {
            self.reader.undescribed = Some(route.clone());
        }
        let (arguments, asked) = (hash_of_arguments(batch), self.errand.sighted.take());
        let is_alone = count(b"BQ") == 1 && count(b"EQ") == 1 && count(b"SQ") == 1;
        let trial = self.errand.trial.take();
        let is_limited = || messages(batch).any(|it| it[0] == b'E' && !it.ends_with(&[0; 4]));
        let trial = trial.and_then(|it| it.in_batch(is_alone, is_limited()));
        let is_alone = is_alone && names_one_statement(batch);
        let is_pure = std::mem::take(&mut self.errand.is_pure)
            && is_alone
            && self.talk.is_idle()
            && !self.talk.in_upstream_block()
            && messages(batch).skip(1).all(|it| it[0] != b'P');
        (count(b"EQ") > 0).then(|| Timed {
            is_pure,
            route,
            sent: Instant::now(),
            waited: self.errand.waiting_since.take().map(|it| it.elapsed()).unwrap_or_default(),
            is_alone,
            arguments,
            asked,
            trial,
            bytes: 0,
        })
    }

    fn first_query(&mut self, batch: &[u8]) -> Option<Arc<Route>> {
        messages(batch).find_map(|message| {
            let mut body = Body(&message[5..]);
            let is_query = |text: &[u8]| Traits::of(text).kind == Kind::Select;
            match (message[0], body.name().ok()?) {
                (b'Q', text) if is_query(text) => {
                    Some(self.route_query(str::from_utf8(text).ok()?)?.0)
                }
                (b'P', _) if is_query(Body(body.0).name().ok()?) => self.route(body.0),
                // The unnamed statement may be one that this batch replaces.
                (b'B', _) if body.0.first() != Some(&0) || batch[0] == b'B' => {
                    self.route_statement(body.name().ok()?)
                }
                _ => None,
            }
        })
    }

    /// For the body of a `RowDescription` of PostgreSQL's.
    pub(in crate::relay) fn note_description(&mut self, body: &[u8]) {
        if let Some(route) = self.reader.undescribed.take() {
            route.account(self.shared()).note_description(body);
        }
    }

    pub(in crate::relay) fn account_for(&mut self, finished: &Finished) {
        let Effects { writes, isolates, alters_session, .. } = finished.effects;
        let reader = &mut self.reader;
        reader.block.is_spoiled |= writes || isolates || alters_session;
        if !self.talk.in_upstream_block() {
            reader.block = Default::default();
        }
        (reader.undescribed, reader.heard) = (None, Some(Instant::now()));
        if !finished.is_inert {
            let has_cache = finished.timed.as_ref().filter(|it| it.route.cached.is_some());
            reader.detour =
                has_cache.map_or(Duration::ZERO, |it| reader.detour + it.sent.elapsed());
        }
        if let Some(Timed { asked: Some(asked), sent, bytes, .. }) =
            finished.timed.as_ref().filter(|_| !finished.has_failed)
        {
            self.shared().relaying.keeper.note_sighting(*asked, sent.elapsed(), *bytes);
        }
        let timed =
            finished.timed.as_ref().filter(|_| finished.effects.reads && !finished.has_failed);
        let Some(Timed { route, sent, arguments, asked, bytes, trial, .. }) = timed else { return };
        let waste = self.waste(route, *asked);
        waste.inspect(|_| self.freshness().count_forgone());
        self.reader.block.is_left |= waste == Some(Waste::Locks);
        let account = route.account(self.shared());
        self.freshness().enter_relayed(sent.elapsed());
        // A rest fills no results, so any that could be there is taken to be.
        let would_hit = match waste {
            Some(Waste::Resting) if account.has_been_kept() => true,
            Some(Waste::Resting | Waste::Warming) => self.is_at_hand(route, *asked),
            _ => false,
        };
        if let Some(asked) = asked.filter(|_| waste == Some(Waste::Warming)) {
            self.shared().relaying.keeper.note_forgone(asked);
        }
        if would_hit {
            self.freshness().enter_forgone(account.price().unwrap_or_default());
        }
        match self.hindrance(route, finished, waste) {
            Some(reason) => account.note_hindered(&self.login.user, reason, sent.elapsed()),
            None => {
                account.note_sender(&self.login.user);
                account.note_uncached(*arguments, sent.elapsed(), *bytes);
            }
        }
        trial.iter().for_each(|trial| self.conclude_trial(route, trial));
    }

    fn hindrance<'r>(
        &'r self,
        route: &'r Route,
        finished: &Finished,
        waste: Option<Waste>,
    ) -> Option<&'r str> {
        if finished.effects.writes || finished.effects.isolates {
            return Some("it, or what it was sent with, may write or take locks");
        }
        // While there is no cache there is no witness, and so every read seems to have written.
        if self.reader.block.is_spoiled || self.talk.calls_witnesses && !self.talk.is_plain() {
            return Some(
                "its transaction has written, locked or set something, or is above READ COMMITTED",
            );
        }
        // While results are warmed, a shape earns a cache as if it had none.
        if let Some(waste) = waste.filter(|it| *it != Waste::Warming || route.cached.is_some()) {
            return Some(waste.reason());
        }
        let objection = self.standing.vetting().filter(|it| it.version == route.version);
        let Some(cached) = &route.cached else {
            return route.objection.as_deref().or_else(|| objection?.hook.as_deref());
        };
        let cache = cached.prepared.cache(&self.shared().views).map(|it| it.0.cache.id);
        Some(
            match objection
                .and_then(|it| it.objection(cached).or_else(|| it.doubts(cached, cache?)))
            {
                Some(objection) => objection,
                None if cache.is_none() => "its cache was being built",
                None if self.spill.is_some() || !self.is_fresh_enough() => "its cache was behind",
                None => {
                    "it was sent with something that is not cached, or in a form that no cache answers"
                }
            },
        )
    }
}
