//! Answering a query that has no native cache with a [kept result](tributary_kept).
//!
//! A query is relayed the first time that it is seen. The next time its shape is [studied](study), if that
//! is still needed, and its result is [filled](fill).
//!
//! Invariant: a result is shared only by sessions with the same role and settings. It is served only once
//! this node has heard of every commit that the result or the session may show.

mod aside;
mod fill;
mod messages;
mod study;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use tokio::time::Instant;
use tributary_follow::{NOTHING_INCLUDED, Reading, admits_any};
use tributary_host::Bug;
use tributary_kept::{Keeper, Kept, Key, Recipe, Shape, Ticket, Verdict};
use tributary_scan::Lifted;
use tributary_upstream::literal;

use super::{Attempt, Draft, OrRelay, Stop, Toll, require};
use crate::relay::routes::Route;
use crate::relay::vet::Vetted;
use crate::relay::{Client, RelayedSession};

/// About how long PostgreSQL takes to describe a statement.
const DESCRIBING: Duration = Duration::from_micros(100);
const UNPAYING: &str = "they cost more to keep than they save";

/// What a client wants to know.
struct Question<'b> {
    route: Arc<Route>,
    /// As in a `Parse`, from after the name.
    definition: Bytes,
    /// As in a `Bind`, from after the names. `None` if the statement is only described.
    binding: Option<&'b [u8]>,
    /// The most rows that its `Execute` asks for, or zero for all. PostgreSQL computes no more than those.
    limit: u32,
    /// The statement's name, if it was prepared before this batch.
    prepared_as: Option<&'b [u8]>,
}

/// A question whose shape can be kept.
struct Keepable<'q> {
    question: &'q Question<'q>,
    lifted: &'q Lifted<'q>,
    shape: &'q Arc<Shape>,
    recipe: &'q Recipe,
    /// Of its parameters, and then of its literals.
    types: &'q [u32],
}

impl Question<'_> {
    fn hash(&self) -> u64 {
        tributary_kept::hash_of_question(&self.definition, self.binding.unwrap_or_default())
            ^ u64::from(self.limit)
    }
}

impl<'a, C: Client> RelayedSession<'a, C> {
    fn keeper(&self) -> &'a Keeper {
        &self.shared().relaying.keeper
    }

    /// PostgreSQL's reply: one that is kept, or a fill's.
    async fn kept(&mut self, question: &Question<'_>, draft: &mut Draft) -> Attempt<Arc<Kept>> {
        let asked = question.hash();
        (self.errand.missed, self.errand.sighted) = (Some(question.route.clone()), Some(asked));
        let is_known = self.keeper().knows(asked);
        if !is_known && question.binding.is_none() {
            // A batch that only describes is not timed.
            self.keeper().note_sighting(asked, DESCRIBING, 0);
        }
        require(is_known && self.back.lost.is_none() && self.freshness().is_leased())?;
        require(self.talk.is_plain() && !self.talk.has_live_portal())?;
        require(self.waste(&question.route, Some(asked)).is_none())?;
        let (lifted, shape) = self.shape_of(question, asked).await?;
        let Verdict::Keep(recipe, types) = &shape.verdict else {
            self.errand.is_pure = matches!(shape.verdict, Verdict::Unwatched(_))
                && question.binding.is_some()
                && self.vetted(&question.route).is_ok_and(Vetted::is_fit);
            return Err(self.decline(&question.route, shape.verdict.objection()));
        };
        let query = Keepable { question, lifted: &lifted, shape: &shape, recipe, types };
        let kept = self.hit_or_fill(&query, asked, draft).await?;
        if question.prepared_as.is_none() {
            draft.prove(shape.number, &kept);
        }
        if !question.route.is_kept.load(Relaxed) {
            question.route.is_kept.store(true, Relaxed);
            question.route.account(self.shared()).note_unkept(None);
        }
        (self.errand.missed, self.errand.sighted) = (None, None);
        Ok(kept)
    }

    fn decline(&self, route: &Route, why: &str) -> Stop {
        route.is_kept.store(false, Relaxed);
        route.account(self.shared()).note_unkept(Some(why));
        Stop::RelayedSession
    }

    /// A session is vetted for it only if that may lead to something.
    async fn shape_of<'q>(
        &mut self,
        question: &'q Question<'_>,
        asked: u64,
    ) -> Attempt<(Lifted<'q>, Arc<Shape>)> {
        let catalog = self.shared().cluster.catalog();
        let upstream = catalog.upstream.as_ref().or_relay()?;
        if !admits_any(upstream) {
            return Err(self.decline(&question.route, NOTHING_INCLUDED));
        }
        let list = &upstream.watched;
        for may_pin in [true, false] {
            let Some(lifted) = Lifted::of(&question.definition, may_pin) else { break };
            let vetted =
                self.standing.vetting().filter(|_| catalog.version == question.route.version);
            let mut name = vetted.ok_or(Stop::Unvetted)?.session.name();
            lifted.put_shape(&mut name);
            let known = self.keeper().shapes.get(&name, catalog.version, list);
            if known.as_ref().is_some_and(|it| it.is_resting()) && !self.keeper().has_result(asked)
            {
                return Err(self.decline(&question.route, UNPAYING));
            }
            if known.as_ref().is_none_or(|it| matches!(it.verdict, Verdict::Keep(..)))
                || self.standing.doubts().is_altered
            {
                require(self.vetted(&question.route)?.is_fit())?;
            }
            let shape = match known {
                Some(shape) => shape,
                None => Box::pin(self.study(&name, &lifted, list)).await?,
            };
            if !matches!(shape.verdict, Verdict::NeedsLiterals) {
                return Ok((lifted, shape));
            }
        }
        Err(self.decline(&question.route, "PostgreSQL cannot be shown it without its values"))
    }

    async fn hit_or_fill(
        &mut self,
        query: &Keepable<'_>,
        asked: u64,
        draft: &mut Draft,
    ) -> Attempt<Arc<Kept>> {
        let Keepable { question, shape, recipe, .. } = query;
        let must_lock = self.must_lock(&recipe.relations, draft)?;
        if let Some(name) = question.prepared_as {
            self.agree_on(name, query).await?;
        }
        if must_lock {
            let sure = if recipe.has_partitions { &[][..] } else { &recipe.relations };
            let query = (&question.definition[..], question.binding);
            Box::pin(self.lock(&question.route, query, sure)).await?;
        }
        if recipe.settings.iter().any(|name| self.setting(name).is_none()) {
            Box::pin(self.ask_settings(&recipe.settings)).await?;
        }
        let key = self.key(query, asked).or_relay()?;
        let ticket = match self.look_up(&key, &question.route).await? {
            Ok(kept) if self.is_timely(&kept, draft).await? => {
                self.keeper().note_hit(shape, &kept);
                if question.binding.is_some() {
                    self.charge(&question.route, kept.saves / 4).note_kept_hit(&self.login.user);
                    draft.reads += 1;
                }
                return Ok(kept);
            }
            Ok(_) => self.keeper().ticket(),
            Err(ticket) => ticket,
        };
        Box::pin(self.fill(query, key, ticket, draft)).await
    }

    fn key(&self, query: &Keepable, asked: u64) -> Option<Key> {
        let mut exact = Vec::with_capacity(64);
        for name in &query.recipe.settings {
            match self.setting(name)? {
                Some(value) => exact.extend([b"=", value.as_bytes(), b"\0"].concat()),
                None => exact.put_u8(0),
            }
        }
        exact.put_u32(query.question.limit);
        query.lifted.put_literals(&mut exact);
        exact.put_slice(query.question.binding.unwrap_or_default());
        Some(Key { asked, shape: query.shape.number, exact })
    }

    /// A result that holds at the session's floor, which it has raised to its own. It waits for no miss.
    async fn look_up(
        &mut self,
        key: &Key,
        route: &Arc<Route>,
    ) -> Attempt<Result<Arc<Kept>, Ticket>> {
        let (shared, freshness) = (self.shared(), self.freshness());
        let look_up = || {
            let is_in_touch = shared.cluster.bound().is_some() && freshness.is_leased();
            let catalog = Some(shared.cluster.catalog()).filter(|it| it.version == route.version);
            let term = catalog.ok_or(Stop::Unvetted)?.upstream.as_ref().or_relay()?.term;
            shared.relaying.keeper.look_up(key, term).filter(|_| is_in_touch).or_relay()
        };
        let kept = match look_up()? {
            Ok(kept) => kept,
            miss => return Ok(miss),
        };
        freshness.count_hit();
        self.seen.raise(&kept.floor);
        // Other nodes may not have heard of what its fill saw.
        if self.standing.is_monotonic() && freshness.epoch_after(kept.floor.moment).is_none() {
            self.owe_what_is_shown();
        }
        // No commit is pending for a kept result, since an announcement is made only once it has been heard of.
        let reading = Reading { version: route.version, tables: &[] };
        if freshness.epoch_above(&self.seen, reading).is_none()
            && !shared.host.has_bug(Bug::KeptFloorIgnored)
        {
            Box::pin(self.catch_up(route, reading)).await?;
        }
        match look_up()? {
            Ok(other) if !Arc::ptr_eq(&kept, &other) => Ok(Err(self.keeper().ticket())),
            outcome => Ok(outcome),
        }
    }

    async fn is_timely(&mut self, kept: &Kept, draft: &mut Draft) -> Attempt<bool> {
        let Some(lasts) = &kept.lasts else { return Ok(true) };
        let now = self.transaction_time(draft).await?;
        Ok(lasts.contains(now.start()) && lasts.contains(now.end()))
    }

    /// One of the application's own, which may be undefined. `None` if PostgreSQL has to be asked.
    fn setting(&self, name: &str) -> Option<Option<&str>> {
        self.standing.served()?.settings.get(name).map(Option::as_deref)
    }

    async fn ask_settings(&mut self, names: &[String]) -> Attempt<()> {
        let rows =
            names.iter().map(|it| format!("(pg_catalog.current_setting({}, true))", literal(it)));
        let question = format!("VALUES {}", Vec::from_iter(rows).join(","));
        let (began, answer) = (Instant::now(), self.inquire(&question).await?);
        self.pay(Toll::Brief, began.elapsed());
        let values = answer.or_relay()?.into_iter().flatten();
        self.standing.served_mut().or_relay()?.settings.extend(names.iter().cloned().zip(values));
        Ok(())
    }
}
