//! Getting a parked session a backend again.
//!
//! Invariant: no wait is without end, and a session that cannot be given its state is ended, so that
//! none of its statements runs under another's.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use bytes::BytesMut;
use tokio::time::{Instant, timeout, timeout_at};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::conversation::put_statement;
use super::pool::{Backend, Door, Member, STANDSTILL, names_statements};
use super::{Client, Ended, RelayedSession, login, loss};
use crate::codec::{Body, Output, messages};
use crate::staleness;

const PATIENCE_SETTING: &str = "tributary.pool_timeout";
const PATIENCE: Duration = Duration::from_secs(30);

pub fn exhausted() -> SqlError {
    SqlError::new(SqlState::TOO_MANY_CONNECTIONS, "no connection to PostgreSQL came free in time")
        .with_hint("Others are in transactions, or pinned. Raise --pool or max_connections.")
}

impl<C: Client> RelayedSession<'_, C> {
    /// Makes sure that the session has a backend. The inner error is a cancellation or a timeout, if it `heeds` those.
    pub(super) async fn take_seat(&mut self, heeds: bool) -> Result<SqlResult<()>, Ended> {
        if self.backend.is_some() {
            return Ok(Ok(()));
        }
        let member = self.tenancy.member.clone().filter(|_| self.lost.is_none()).ok_or(Ended)?;
        match self.move_in(&member, heeds).await {
            Ok(()) if heeds => Ok(self.canceller.check_is_not_cancelled().and_then(|()| {
                let late = || {
                    SqlError::new(
                        SqlState::QUERY_CANCELED,
                        "canceling statement due to statement timeout",
                    )
                };
                self.backend.as_ref().map(drop).ok_or_else(late)
            })),
            Ok(()) => Ok(Ok(())),
            Err(error) => {
                let mut farewell = Output(BytesMut::new());
                farewell.fatal(&error);
                self.last_words = Some(farewell.0.freeze());
                Err(Ended)
            }
        }
    }

    async fn move_in(&mut self, member: &Member, heeds: bool) -> SqlResult<()> {
        while let Some(mut backend) = self.await_backend(member, heeds).await? {
            if backend.has_ended() {
                member.give_up(None);
                continue;
            }
            let mut batch = BytesMut::new();
            self.talk.move_in(std::mem::take(&mut backend.prepared), &mut batch);
            backend.put_settings(&mut batch, &self.tenancy.settings);
            match if batch.is_empty() { Ok(Ok(Vec::new())) } else { backend.run(batch).await } {
                Ok(Ok(_)) => {
                    member.aim(Some(&backend)).await;
                    self.replies.buffer.extend_from_slice(&backend.wire.input);
                    backend.wire.input.clear();
                    (self.backend, self.tenancy.seated) = (Some(backend), Some(Instant::now()));
                    break;
                }
                // As when its role has been dropped. Only a setting can be refused, and those come last.
                Ok(Err(error)) if error.state != SqlState::QUERY_CANCELED => {
                    backend.settings = backend.settings.spoiled().into();
                    backend.prepared = self.talk.back_out();
                    member.give_up(Some(backend));
                    return Err(error.with_hint(
                        "The session's settings could not be made again on a pooled connection.",
                    ));
                }
                // Nothing of the client's has been sent, so another will do.
                _ => {
                    self.talk.back_out();
                    member.give_up(None);
                }
            }
        }
        Ok(())
    }

    /// `None` if it `heeds` a cancellation or its `statement_timeout`, and either has come.
    async fn await_backend(&mut self, member: &Member, heeds: bool) -> SqlResult<Option<Backend>> {
        let (family, settings) = (&member.family, self.tenancy.settings.clone());
        let patience =
            settings.get(PATIENCE_SETTING).and_then(staleness::parse).filter(|it| !it.is_zero());
        let deadline = Instant::now() + patience.unwrap_or(PATIENCE);
        let (mut turn, mut is_still, mut may_open) = (member.queue(settings.clone()), false, true);
        let limit = settings.get("statement_timeout").and_then(staleness::parse);
        let limit = limit.filter(|it| heeds && !it.is_zero()).map(|it| Instant::now() + it);
        let canceller = self.canceller.clone();
        loop {
            let cancelled = canceller.next();
            let is_late = limit.is_some_and(|it| Instant::now() >= it);
            if is_late || heeds && canceller.check_is_not_cancelled().is_err() {
                return Ok(None);
            }
            if let Some(backend) = turn.take() {
                return Ok(Some(backend));
            }
            let (is_hopeless, can_open) = (turn.is_hopeless(), family.password.lock().is_some());
            let is_needed =
                || is_still || is_hopeless || !family.customs.lock().is_subset(&settings.customs);
            if is_hopeless && !can_open {
                return Err(loss());
            }
            if can_open
                && may_open
                && let Some(door) = turn.door(is_needed())
            {
                drop(turn);
                match Box::pin(self.open_backend(member, door)).await {
                    Ok(backend) => return Ok(Some(backend)),
                    Err(_) if is_hopeless => return Err(loss()),
                    Err(_) => (turn, may_open) = (member.queue(settings.clone()), false),
                }
                continue;
            }
            let tick = Instant::now() + STANDSTILL;
            let granted = poll_fn(|_| turn.take().map_or(Poll::Pending, Poll::Ready));
            tokio::select! {
                biased;
                granted = timeout_at(limit.map_or(tick, |it| it.min(tick)), granted) => if let Ok(backend) = granted {
                    return Ok(Some(backend));
                },
                _ = cancelled, if heeds => return Ok(None),
            }
            if Instant::now() >= deadline {
                return Err(exhausted());
            }
            (is_still, may_open) = (turn.press(), true);
        }
    }

    async fn open_backend(&mut self, member: &Member, mut door: Door) -> SqlResult<Backend> {
        let (family, shared) = (&member.family, self.shared());
        let password = family.password.lock().clone().ok_or_else(loss)?;
        let opening = async {
            let mut backend =
                login::log_in_again(&family.origin, &shared.relaying.proven, &password).await?;
            let census =
                door.census(&mut backend, shared.cluster.membership().live_nodes().len()).await;
            let unlike =
                || SqlError::new(SqlState::INVALID_AUTHORIZATION, "a login is not as it was");
            Ok((
                backend,
                census.filter(|it| it.identity == family.origin.identity).ok_or_else(unlike)?,
            ))
        };
        let opened: SqlResult<_> = timeout(PATIENCE, opening).await.map_err(|_| loss())?;
        let (backend, census) = opened.inspect_err(|error| {
            // A password that is refused again and again could lock the role out.
            if ![SqlState::TOO_MANY_CONNECTIONS, SqlState::CONNECTION_FAILURE]
                .contains(&error.state)
            {
                family.password.lock().take_if(|it| *it == password);
            }
        })?;
        member.adopt(door, &census);
        Ok(backend)
    }

    /// Whether a batch has SQL that may use a statement of which the backend has only a stub.
    pub(super) fn would_meet_stubs(&self, batch: &[u8]) -> bool {
        self.talk.moving.has_stubs()
            && messages(batch).any(|message| {
                let mut body = Body(&message[5..]);
                match message[0] {
                    b'Q' => body.name().is_ok_and(names_statements),
                    b'P' => body.name().and(body.name()).is_ok_and(names_statements),
                    _ => false,
                }
            })
    }

    /// Each in a batch of its own, since one may no longer be valid.
    pub(super) async fn fill_stubs(&mut self) -> Result<(), Ended> {
        for (name, definition) in self.talk.moving.stubs() {
            let mut aside = BytesMut::new();
            let put = |out: &mut BytesMut| put_statement(out, &name, &definition.body);
            if self.talk.status() != b'E' && self.inquire_by(put, &mut aside).await?.is_ok() {
                self.talk.moving.note_filled(&name);
            }
            self.out.0.extend_from_slice(&aside);
        }
        Ok(())
    }
}
