//! Giving up a session's backend, between transactions or at its end.
//!
//! Invariant: a backend is given up only when all that the session has left there is known, and can be
//! both undone there and made again elsewhere. In any doubt the session is *pinned*, and keeps it.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::time::{Instant, timeout, timeout_at};
use tributary_upstream::{Message, Rows, put_message};

use super::conversation::{Finished, put_own_statement};
use super::pool::{
    Belongings, Clues, Definition, Family, Member, STANDSTILL, SURVEY, Settings, Survey,
};
use super::{Client, Ended, RelayedSession};
use crate::session::Name;

/// About a hundred times as long as PostgreSQL takes to list a session's state.
const BRIEF_STAY: Duration = Duration::from_millis(100);

/// A session's dealings with the pool.
#[derive(Default)]
pub struct Tenancy {
    /// `None` if its backend is its own for life.
    pub member: Option<Arc<Member>>,
    /// As they were last found.
    pub settings: Arc<Settings>,
    /// Whether it was found to be pinned, and has run nothing since that could change that.
    is_stuck: bool,
    /// Whether any statement at all could.
    is_in_doubt: bool,
    /// Whether its backend may remember a number that it drew from a sequence.
    has_drawn: bool,
    is_asked: bool,
    /// Its share of [`Family::unlisted`].
    unlisted: Option<Arc<()>>,
    /// Whether it may have run any on its present backend.
    has_run_code: bool,
    /// When it was given its backend, unless that is the one it logged in with.
    pub seated: Option<Instant>,
}

impl Tenancy {
    pub fn of(member: Option<Member>) -> Tenancy {
        Tenancy { member: member.map(Arc::new), ..Tenancy::default() }
    }

    /// For a session that could be parked. Returns whether its backend is wanted.
    pub fn rest(&mut self) -> bool {
        self.is_asked = self.member.as_ref().is_some_and(|it| it.rest());
        self.is_asked
    }

    /// Ends any rest, and returns the same.
    pub fn stir(&mut self) -> bool {
        self.member.iter().for_each(|it| it.stir());
        std::mem::take(&mut self.is_asked)
    }
}

impl<C: Client> RelayedSession<'_, C> {
    /// For a batch that PostgreSQL has answered.
    pub(super) fn note_trail(&mut self, finished: &Finished) {
        let (trail, tenancy) = (&mut self.talk.trail, &mut self.tenancy);
        let Some(member) = &tenancy.member else { return };
        trail.has_run |= !finished.is_inert;
        tenancy.has_run_code |= !finished.is_inert;
        trail.clues.is_opaque |= finished.effects.defines;
        if tenancy.is_stuck && !trail.clues.is_opaque && (trail.has_lingered || tenancy.is_in_doubt)
        {
            tenancy.is_stuck = false;
            member.unpin();
        }
        if trail.has_lingered && tenancy.settings.lack_any(&trail.clues.customs) {
            tenancy.unlisted = Some(member.family.unlisted.clone());
        }
        if trail.clues.recalls {
            member.family.recalls.store(true, Relaxed);
        }
        if trail.has_lingered
            || trail.clues.is_opaque
            || trail.has_written && member.family.recalls.load(Relaxed)
        {
            member.cast_doubt();
        }
    }

    /// Whether it is between transactions, and not known to need its backend.
    pub(super) fn could_park(&self) -> bool {
        let Some(member) = self.tenancy.member.as_ref().filter(|_| !self.tenancy.is_stuck) else {
            return false;
        };
        // It may be the first of its family to ask for `currval`, so others go first.
        let would_rather_not = self.tenancy.has_drawn || self.talk.trail.has_written;
        self.is_between_batches()
            && !self.talk.in_upstream_block()
            && (!would_rather_not || member.family.is_pressed.load(SeqCst))
    }

    fn is_between_batches(&self) -> bool {
        self.backend.is_some()
            && self.talk.is_idle()
            && self.talk.to_send.is_empty()
            && self.replies.buffer.is_empty()
            && self.requests.passing + self.replies.passing == 0
            && self.last_words.is_none()
            && !self.is_asking
    }

    /// Gives up the backend, unless the session turns out to need it.
    pub(super) async fn park(&mut self) -> Result<(), Ended> {
        let Some(member) = self.tenancy.member.clone() else { return Ok(()) };
        self.tenancy.is_in_doubt = false;
        // A late cancellation would have found the backend idle, and must not hit a question of ours.
        member.aim(None).await;
        let is_movable = self.pack(&member.family).await?;
        // One that has just made custom settings of its own would be kept for the other's sake, and that for its.
        let is_wary = self.tenancy.unlisted.take().is_none();
        if !is_movable || self.needs_what_cannot_be_listed(&member.family, is_wary) {
            self.tenancy.is_stuck = true;
            member.pin();
        } else if self.could_park() {
            self.vacate(&member);
            return Ok(());
        }
        member.aim(self.backend.as_ref()).await;
        Ok(())
    }

    fn needs_what_cannot_be_listed(&self, family: &Family, is_wary: bool) -> bool {
        // It could be left with no backend that lacks a custom setting which it lacks.
        let is_choosy = || {
            is_wary && Arc::strong_count(&family.unlisted) > 1
                || !family.customs.lock().is_subset(&self.tenancy.settings.customs)
        };
        self.tenancy.has_drawn && family.recalls.load(Relaxed)
            || is_choosy() && family.password.lock().is_none()
    }

    fn vacate(&mut self, member: &Member) {
        let Some(mut backend) = self.backend.take() else { return };
        backend.settings = self.tenancy.settings.clone();
        self.talk.trail.has_gap = false;
        // So that keeping one session's role and settings from the next rests on no reading of code.
        if std::mem::take(&mut self.tenancy.has_run_code) {
            backend.settings = backend.settings.spoiled().into();
        }
        backend.has_drawn = std::mem::take(&mut self.tenancy.has_drawn);
        backend.prepared = self.talk.move_out();
        member.give_up(Some(backend));
    }

    /// Finds out the session's state. Returns whether it can be moved.
    async fn pack(&mut self, family: &Family) -> Result<bool, Ended> {
        let talk = &self.talk;
        if talk.trail.clues.is_opaque || talk.has_other_encoding || talk.has_outdated_literals() {
            return Ok(false);
        }
        let Some(mut clues) = self.suspicions(family).await? else { return Ok(false) };
        self.tenancy.has_drawn |= clues.draws;
        if clues.recalls {
            family.recalls.store(true, Relaxed);
        }
        if clues.is_opaque {
            self.talk.trail.clues.is_opaque = true;
            return Ok(false);
        }
        // Listing costs little beside so long a stay, and finds what no survey can.
        let is_brief = self.tenancy.seated.is_some_and(|it| it.elapsed() < BRIEF_STAY);
        self.talk.trail.has_gap |= self.talk.trail.has_run && !is_brief;
        clues.leaves |= self.talk.trail.has_gap;
        if clues.leaves {
            clues.customs.extend(family.customs.lock().iter().cloned());
            clues.customs.extend(self.tenancy.settings.names().cloned());
        }
        let customs = clues.leaves.then_some(&clues.customs);
        let must_list = clues.leaves || self.talk.moving.has_changed;
        let is_movable = !must_list || Box::pin(self.list_belongings(family, customs)).await?;
        if !is_movable {
            // The code that these came from may be gone by the next time.
            self.talk.trail.clues.add(&Clues { draws: false, ..clues });
        }
        if !self.tenancy.is_in_doubt {
            let trail = &mut self.talk.trail;
            (trail.has_lingered, trail.has_run, trail.has_written) = (false, false, false);
        }
        Ok(is_movable)
    }

    /// What the session may have been left with. All who wait here together share one look at the stamp.
    async fn suspicions(&mut self, family: &Family) -> Result<Option<Clues>, Ended> {
        if !self.talk.trail.has_run && !self.talk.trail.has_lingered {
            return Ok(Some(Clues::default()));
        }
        let since = Instant::now();
        let Ok(mut survey) = timeout(STANDSTILL, family.survey.lock()).await else {
            // The backend that was asked may never answer.
            let survey = Box::pin(self.survey(None)).await?;
            return Ok(survey.map(|it| it.judge(&mut self.talk.trail)));
        };
        if survey.as_ref().is_none_or(|it| it.checked <= since) {
            *survey = Box::pin(self.survey(survey.take())).await?;
        }
        Ok(survey.as_ref().map(|it| it.judge(&mut self.talk.trail)))
    }

    async fn survey(&mut self, last: Option<Survey>) -> Result<Option<Survey>, Ended> {
        let asked = Instant::now();
        self.talk.ask_stamp();
        let Some(stamp) = self.rows_of(&[""; 0]).await? else { return Ok(None) };
        if let Some(mut last) = last.filter(|it| it.still_holds(&stamp)) {
            last.checked = asked;
            return Ok(Some(last));
        }
        let ours = "SELECT pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true),
            pg_catalog.set_config('jit', 'off', true)";
        let answer = self.rows_of(&[ours, SURVEY]).await?;
        Ok(answer.and_then(|rows| Survey::new(stamp, rows.get(1..)?, asked)))
    }

    async fn list_belongings(
        &mut self,
        family: &Family,
        customs: Option<&BTreeSet<String>>,
    ) -> Result<bool, Ended> {
        let answer = self.rows_of(&Belongings::question(customs)).await?;
        let Some(Belongings { settings, statements }) = answer.and_then(Belongings::read) else {
            return Ok(false);
        };
        if customs.is_some() {
            family.customs.lock().extend(settings.customs.iter().cloned());
            self.tenancy.settings = Arc::new(settings);
        }
        match self.talk.moving.reconcile(statements) {
            Some(new) => self.describe_statements(new).await,
            None => Ok(false),
        }
    }

    /// PostgreSQL refuses this for a statement whose columns are no longer those that it was prepared with.
    async fn describe_statements(&mut self, new: Vec<(Name, Bytes)>) -> Result<bool, Ended> {
        new.iter().for_each(|it| put_message(&mut self.talk.to_send, b'D', &[b"S", &it.0, b"\0"]));
        let described =
            if new.is_empty() { Some(Vec::new()) } else { self.replies_to_ours(b"Tn").await? };
        let Some(described) = described else { return Ok(false) };
        let settings = &self.tenancy.settings;
        self.talk.moving.learn(new.into_iter().zip(described).map(
            |((name, body), description)| {
                let columns =
                    (description.tag == b'T').then(|| Bytes::copy_from_slice(&description.body));
                let settings = body.contains(&b'\'').then(|| settings.clone());
                (name, Arc::new(Definition { body, columns, settings }))
            },
        ));
        Ok(true)
    }

    async fn rows_of(&mut self, statements: &[impl AsRef<str>]) -> Result<Option<Rows>, Ended> {
        statements
            .iter()
            .for_each(|it| put_own_statement(&mut self.talk.to_send, it.as_ref().as_bytes()));
        let rows = self.replies_to_ours(b"D").await?;
        Ok(rows.and_then(|rows| rows.iter().map(|it| it.row().ok()).collect()))
    }

    /// `None` if the batch has failed.
    pub(super) async fn replies_to_ours(
        &mut self,
        tags: &[u8],
    ) -> Result<Option<Vec<Message>>, Ended> {
        let mut aside = BytesMut::new();
        let replies = self.collect(tags, &mut aside).await?.ok();
        self.out.0.extend_from_slice(&aside);
        if replies.is_none() {
            // A function may have freed one.
            self.talk.lasting.clear();
            self.tenancy.is_in_doubt = true;
        }
        Ok(replies)
    }

    /// For a session that has ended: leaves its backend to any that are parked, who may have no other.
    pub(super) async fn bequeath(&mut self) -> Result<(), Ended> {
        let Some(member) = self.tenancy.member.clone().filter(|it| it.has_parked()) else {
            return Ok(());
        };
        // PostgreSQL may be waiting for the rest of a `COPY`, or have a long query to give up.
        let deadline = Instant::now() + 2 * STANDSTILL;
        while self.talk.will_be_answered() && self.requests.passing == 0 {
            let wire = &mut self.backend.as_mut().ok_or(Ended)?.wire;
            wire.send(&self.talk.to_send.split()).await.map_err(|_| Ended)?;
            let filled = poll_fn(|context| self.replies.poll_fill(&mut wire.stream, context));
            timeout_at(deadline, filled)
                .await
                .ok()
                .filter(|_| Instant::now() < deadline)
                .ok_or(Ended)??;
            self.take_replies()?;
            self.out.0.clear();
        }
        member.aim(None).await;
        if !self.is_between_batches() || self.talk.trail.clues.is_opaque {
            return Ok(());
        }
        if self.talk.in_upstream_block() {
            self.rows_of(&["ROLLBACK"]).await?.ok_or(Ended)?;
        }
        let mut is_clean = !member.is_pinned() && self.pack(&member.family).await?;
        if !is_clean {
            self.rows_of(&["DISCARD ALL"]).await?.ok_or(Ended)?;
            self.talk.note_discarded();
            is_clean = self.pack(&member.family).await?;
        }
        if is_clean && self.is_between_batches() {
            self.vacate(&member);
        }
        Ok(())
    }
}
