//! What each message from a client does: simple queries, the extended protocol and `COPY`.
//!
//! [`Protocol::handle`] deals with any message. [`Protocol::handle_at_once`] is a shortcut for those
//! that need no waiting, and [`Protocol::answer_hit`] for the commonest requests as a whole.
//!
//! Invariant: a message that the shortcut declines has had no effect that the client can see, so
//! errors, like everything unusual, are dealt with in one place.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::AsyncWrite;
use tokio::time::Instant;
use tributary_query::Isolation;
use tributary_sql::{Control, Parsed, Statement};
use tributary_value::{Meter, SqlError, SqlResult, SqlState, Value, meter, panics};

use super::Closed;
use super::ahead::{catch_up, read_ahead, run_aside};
use super::hit::{self, Outcome, Waiting};
use super::portal::{Portals, Stage};
use super::rows::Rows;
use crate::Session;
use crate::codec::{Body, Signal, Tag, message_size, violation};
use crate::prepared::Prepared;
use crate::session::{Call, Copying, Done, Export, Name, catch_up_to_bind};

pub(super) const BIND: u8 = b'B';
const CLOSE: u8 = b'C';
const DESCRIBE: u8 = b'D';
pub(super) const EXECUTE: u8 = b'E';
const FUNCTION_CALL: u8 = b'F';
const FLUSH: u8 = b'H';
pub(super) const PARSE: u8 = b'P';
pub(super) const QUERY: u8 = b'Q';
const SYNC: u8 = b'S';
const TERMINATE: u8 = b'X';
const COPY_DONE: u8 = b'c';
pub(super) const COPY_DATA: u8 = b'd';
const COPY_FAIL: u8 = b'f';

pub struct Protocol {
    pub session: Session,
    portals: Portals,
    mode: Mode,
    /// The statements that a simple query has yet to run. `None` outside one.
    script: Option<VecDeque<Parsed>>,
    /// Whether the unsent output holds a `ReadyForQuery`.
    finished_reply: bool,
    /// How long the earlier messages of the statement under way have taken of its timeout.
    spent: Duration,
    /// Whether the request under way has already been [declined](Outcome::Declined).
    has_missed: bool,
    /// The statement that it has parsed last. Describing that is not refused, since its client would take it
    /// that the name is still free.
    parsed: Option<Name>,
    /// Whether the client may have been sent half a message, so that it can be told nothing else.
    pub is_sending: bool,
}

enum Mode {
    Normal,
    /// After an error in the extended protocol, until `Sync`.
    Skipping,
    CopyIn(Box<Copying>),
    /// No message is read until [`Protocol::copy_out`] has run.
    CopyOut(Export),
}

/// Whether `input` has a `Sync` before anything else that would run. `None` if only more input can tell, and
/// the client has not asked for its replies.
fn syncs_next(mut input: &[u8]) -> Option<bool> {
    let mut flushes = false;
    while let Some(size) = message_size(input).transpose() {
        match (input[0], size.map(|size| input.get(size..))) {
            (SYNC, Ok(_)) => return Some(true),
            (tag @ (CLOSE | DESCRIBE | FLUSH), Ok(Some(rest))) => {
                (input, flushes) = (rest, flushes || tag == FLUSH)
            }
            (CLOSE | DESCRIBE | FLUSH, Ok(None)) => break,
            _ => return Some(false),
        }
    }
    flushes.then_some(false)
}

/// Whether a message of this kind may begin a write, or commit one.
pub(super) fn may_write(tag: u8) -> bool {
    matches!(tag, QUERY | EXECUTE | SYNC | COPY_DONE)
}

fn cannot_run(portal: &[u8]) -> SqlError {
    let message = format!("portal \"{}\" cannot be run", portal.escape_ascii());
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}

impl Protocol {
    pub fn new(session: Session) -> Protocol {
        let portals = Portals::default();
        Protocol {
            session,
            portals,
            mode: Mode::Normal,
            script: None,
            finished_reply: false,
            spent: Duration::ZERO,
            has_missed: false,
            parsed: None,
            is_sending: false,
        }
    }

    /// Nothing is sent while writes are deferred, since their results belong in the middle.
    pub fn sendable(&self) -> &[u8] {
        if self.session.has_deferred() { &[] } else { &self.session.out.0 }
    }

    /// Whether the client is between statements.
    pub fn is_idle(&self) -> bool {
        matches!(self.mode, Mode::Normal) && !self.session.has_deferred()
    }

    /// Whether it has watches, and may be told of them now.
    #[inline]
    pub fn is_listening(&self) -> bool {
        self.session.watching.watches().is_some()
            && self.is_idle()
            && !self.session.blocks.is_open()
    }

    pub fn has_finished_reply(&self) -> bool {
        self.finished_reply
    }

    pub fn mark_sent(&mut self) {
        (self.finished_reply, self.is_sending) = (false, false);
        self.session.out.0.clear();
        self.session.unsent.sent(|| self.portals.bytes_of_rows());
    }

    /// Whether a message commits its batch if it is the last, and what has arrived `later` does not tell that yet.
    #[inline]
    pub fn awaits_next(&mut self, tag: u8, body: &[u8], later: &[u8]) -> bool {
        let is_implicit = |it: &Session| it.has_deferred() || it.blocks.is_implicit();
        let may_commit = match (tag, &self.mode) {
            (COPY_DONE, Mode::CopyIn(_)) => self.script.is_none() && is_implicit(&self.session),
            (EXECUTE, Mode::Normal) if is_implicit(&self.session) => {
                let portal = Body(body).name().and_then(|name| self.portals.get(name));
                portal.is_ok_and(|portal| portal.statement.0.shows_token())
            }
            _ => false,
        };
        may_commit && syncs_next(later).is_none()
    }

    /// Whether, with all of its replies sent, nothing but its client or the node's end can give it anything to do.
    #[inline]
    pub fn waits_only_for_its_client(&self) -> bool {
        self.is_idle() && self.session.waits_only_for_its_client()
    }

    /// Whether it has just answered a request, and the client would lose nothing by going on elsewhere.
    pub fn is_free_to_move(&mut self) -> bool {
        self.finished_reply
            && self.is_idle()
            && self.session.out.0.ends_with(b"Z\0\0\0\x05I")
            && self.session.is_free_to_move()
    }

    /// Takes a whole request, if `input` starts with a [cached read](hit), and returns its length. Its first message has
    /// `size` bytes. One that is waiting has to be [finished](Self::finish) next.
    pub fn answer_hit(
        &mut self,
        input: &[u8],
        size: usize,
    ) -> Option<(usize, Option<Box<Waiting>>)> {
        // The lease first, since only what is looked at afterwards is sure to be current.
        let may_answer = matches!(input[0], BIND | QUERY)
            && self.session.caller.is_vouched_for()
            && matches!(self.mode, Mode::Normal)
            && self.portals.are_closed()
            && !self.session.blocks.is_open()
            // At any other level a read begins a transaction.
            && self.session.caller.settings().isolation() == Isolation::ReadCommitted
            && self.session.is_at_rest();
        if !may_answer {
            return None;
        }
        match hit::answer(&mut self.session, input, size)? {
            (Outcome::Answered, length) => {
                self.say_ready();
                Some((length, None))
            }
            (Outcome::Waits(waiting), length) => Some((length, Some(waiting))),
            (Outcome::Declined, _) => {
                self.has_missed = true;
                None
            }
        }
    }

    /// Ends the reply to a request that had to wait.
    pub(super) async fn finish(&mut self, waiting: &Waiting) -> Result<(), Closed> {
        self.begin(BIND);
        self.session.canceller().activity.note_wait(&waiting.call().prepared.label, Instant::now());
        let read = self.session.finish_read(waiting.call(), waiting.begun).await;
        self.session.canceller().activity.note_answer();
        match read {
            Ok(tag) => self.session.out.complete(tag),
            Err(error) => Box::pin(self.fail(error)).await?,
        }
        self.session.caller.forget_assurance();
        // If it was bound again, it may have become anything.
        if self.session.blocks.is_open() {
            return Box::pin(self.sync()).await;
        }
        self.say_ready();
        Ok(())
    }

    /// Returns false if the message is left for [`Protocol::handle`].
    pub fn handle_at_once(&mut self, tag: u8, body: &[u8]) -> bool {
        // First, since only what is looked at afterwards is sure to be current.
        let may_be_stale = !matches!(tag, CLOSE | SYNC) && !self.session.caller.is_vouched_for();
        if may_be_stale || !matches!(self.mode, Mode::Normal) || !self.session.is_at_rest() {
            return false;
        }
        match tag {
            BIND => self.bind(Body(body)).is_ok(),
            DESCRIBE => self.describe(Body(body)).is_ok(),
            EXECUTE => self.execute_hit(Body(body)).map(|()| self.spent = Duration::ZERO).is_some(),
            PARSE => self.parse_known(Body(body)).is_some(),
            CLOSE => self.close(Body(body)).is_ok(),
            SYNC if !self.session.blocks.is_implicit() && !self.keeps_unread() => {
                self.ready();
                true
            }
            _ => false,
        }
    }

    /// Whether a query that has only been bound would outlive a `Sync`.
    fn keeps_unread(&self) -> bool {
        self.session.blocks.is_explicit() && self.portals.has_unread(None)
    }

    /// Before `statement` runs, in the portal `own` if it has one.
    async fn make_way(&mut self, statement: &Statement, own: Option<&[u8]>) -> SqlResult<()> {
        let ends_all =
            matches!(statement, Statement::Transaction(Control::Commit | Control::Rollback));
        if !ends_all && self.portals.has_unread(own) {
            Box::pin(read_ahead(&mut self.portals, &mut self.session)).await?;
        }
        Ok(())
    }

    /// Starts the clocks for a message that may have to wait.
    fn begin(&mut self, tag: u8) {
        let spent = std::mem::take(&mut self.spent);
        let spent =
            if matches!(tag, BIND | DESCRIBE | EXECUTE | SYNC) { spent } else { Duration::ZERO };
        if !self.is_copying_in() {
            self.session.canceller().clear();
            self.session.caller.resume_clock(spent);
        }
        // Only an implicit commit still belongs to the statement before it.
        if !matches!(tag, SYNC | CLOSE) {
            self.session.caller.locals.state.keep_advice();
        }
        if matches!(tag, QUERY | BIND | EXECUTE) {
            self.session.caller.note_arrival();
        }
    }

    /// `later` is what has arrived after this message.
    pub(super) async fn handle(
        &mut self,
        tag: u8,
        body: &[u8],
        later: &[u8],
    ) -> Result<(), Closed> {
        self.session.renew_login()?;
        self.session.check_not_following()?;
        self.begin(tag);
        let canceller = self.session.canceller().clone();
        let result = match (&self.mode, tag) {
            (_, TERMINATE) => return Err(Closed::ByClient),
            (Mode::CopyIn(_), _) => {
                canceller.supervise(Box::pin(self.copy(tag, body, later)).as_mut()).await.flatten()
            }
            (_, SYNC) => {
                self.sync().await?;
                Ok(())
            }
            (Mode::Skipping, _) => Ok(()),
            (Mode::CopyOut(_), _) => unreachable!("the copy comes before the next message"),
            (Mode::Normal, _) => {
                canceller.supervise(pin!(self.dispatch(tag, Body(body), later))).await.flatten()
            }
        };
        if let Err(error) = result {
            self.fail(error).await?;
            self.mode = Mode::Skipping;
        } else if matches!(tag, PARSE | BIND | DESCRIBE)
            || tag == EXECUTE && self.session.has_deferred()
        {
            self.spent = self.session.caller.time_spent();
        }
        self.end_script().await?;
        // The messages of one statement that came together need only one question to the sequencer.
        if !matches!(tag, PARSE | BIND | DESCRIBE) && !self.session.has_deferred() {
            self.session.caller.forget_assurance();
        }
        Ok(())
    }

    /// After a panic the session's own state cannot be trusted, and a write may have committed. So
    /// the connection ends, as it would if the node had died. Nor is anything run that a client sent
    /// before it disconnected.
    async fn fail(&mut self, error: SqlError) -> Result<(), Closed> {
        self.session.canceller().check_has_its_locks()?;
        if error.is_panic() || error.state == SqlState::CONNECTION_FAILURE {
            return Err(Closed::Fatal(error));
        }
        Box::pin(self.session.fail(error)).await;
        Ok(())
    }

    pub fn is_copying_in(&self) -> bool {
        matches!(self.mode, Mode::CopyIn(_))
    }

    pub fn is_copying_out(&self) -> bool {
        matches!(self.mode, Mode::CopyOut(_))
    }

    /// Sends the rows of a `COPY … TO`, and goes on with the simple query that it may be part of.
    pub(super) async fn copy_out(
        &mut self,
        client: &mut (impl AsyncWrite + Unpin),
    ) -> Result<(), Closed> {
        let Mode::CopyOut(export) = std::mem::replace(&mut self.mode, Mode::Normal) else {
            unreachable!("only called during COPY")
        };
        self.is_sending = true;
        let copied = self.session.copier().copy_to(export, client).await?;
        self.is_sending = false;
        let result = match copied {
            Ok(tag) => {
                self.session.out.complete(tag);
                let canceller = self.session.canceller().clone();
                canceller.supervise(pin!(self.run_script())).await.flatten()
            }
            Err(error) => Err(error),
        };
        if let Err(error) = result {
            self.fail(error).await?;
            self.mode = Mode::Skipping;
        }
        self.end_script().await
    }

    /// Ends a simple query, if one has nothing left to do.
    async fn end_script(&mut self) -> Result<(), Closed> {
        let finished = |script: &VecDeque<Parsed>| match self.mode {
            Mode::Normal => script.is_empty(),
            Mode::Skipping => true,
            Mode::CopyIn(_) | Mode::CopyOut(_) => false,
        };
        if self.script.as_ref().is_some_and(finished) {
            Box::pin(self.sync()).await?;
        }
        Ok(())
    }

    async fn dispatch(&mut self, tag: u8, body: Body<'_>, later: &[u8]) -> SqlResult<()> {
        self.session.writer().limit_deferred().await?;
        match tag {
            QUERY => Box::pin(self.query(body)).await,
            PARSE => Box::pin(self.parse(body)).await,
            BIND => {
                catch_up_to_bind(&mut self.session.caller, &mut self.session.blocks).await?;
                let mut names = Body(body.0);
                let (_portal, statement) = (names.name()?, names.name()?);
                self.session.binder().vouch_for_named(statement).await?;
                self.bind(body)
            }
            DESCRIBE => {
                if let [b'S', name @ ..] = body.0
                    && let name = Body(name).name()?
                    && self.parsed.as_deref() != Some(name)
                {
                    self.session.binder().vouch_for_named(name).await?;
                }
                self.describe(body)
            }
            EXECUTE => self.execute(body, later).await,
            CLOSE => {
                if body.0.first() == Some(&b'S') {
                    self.session.writer().undefer().await?;
                }
                self.close(body)
            }
            FLUSH if later.is_empty() && self.portals.has_unread(None) => {
                Box::pin(read_ahead(&mut self.portals, &mut self.session)).await
            }
            FLUSH => self.session.writer().undefer().await,
            FUNCTION_CALL => {
                self.script = Some(VecDeque::new());
                Err(SqlError::unsupported("the function call protocol"))
            }
            // What a client still sends of a COPY that failed.
            _ => Ok(()),
        }
    }

    async fn sync(&mut self) -> Result<(), Closed> {
        self.script = None;
        self.mode = Mode::Normal;
        let result = match self.keeps_unread() {
            true => {
                self.session.caller.locals.state.keep_advice();
                let canceller = self.session.canceller().clone();
                let mut reading = Box::pin(read_ahead(&mut self.portals, &mut self.session));
                canceller.supervise(reading.as_mut()).await.flatten()
            }
            false => self.session.commit_implicit().await,
        };
        if let Err(error) = result {
            self.fail(error).await?;
        }
        self.ready();
        Ok(())
    }

    fn ready(&mut self) {
        if !self.session.blocks.is_open() {
            self.portals.close_all();
        }
        self.say_ready();
    }

    fn say_ready(&mut self) {
        self.session.caller.locals.state.keep_advice();
        self.session.ready();
        (self.session.named.is_fresh, self.parsed) = (false, None);
        (self.finished_reply, self.spent, self.has_missed) = (true, Duration::ZERO, false);
    }

    async fn query(&mut self, mut body: Body<'_>) -> SqlResult<()> {
        self.script = Some(VecDeque::new());
        self.portals.close(b"");
        self.session.named.remove(b"");
        let text = body.text()?;
        body.end()?;
        self.session.canceller().activity.begin(text);
        if let Some(prepared) = self.session.binder().known(text, &[]).await? {
            return self.run_simple(&prepared, &[]).await;
        }
        if let Some((prepared, params)) = self.session.binder().templated(text).await {
            return self.run_simple(&prepared, &params).await;
        }
        let mut statements = self.session.binder().parse(text).await?;
        if statements.len() > 1 {
            self.script = Some(statements.into());
            return self.run_script().await;
        }
        let prepared = self.session.binder().bind_and_share(text, statements.pop(), &[]).await?;
        self.run_simple(&prepared, &[]).await
    }

    async fn run_script(&mut self) -> SqlResult<()> {
        while matches!(self.mode, Mode::Normal)
            && let Some(parsed) = self.script.as_mut().and_then(VecDeque::pop_front)
        {
            // Each of a hundred thousand statements may be too short to look for itself.
            self.session.canceller().check_is_not_cancelled()?;
            // Nothing is sent until the last has run.
            if !self.session.has_deferred() {
                self.session.unsent.cover(self.session.out.0.len())?;
            }
            self.session.caller.start_clock();
            self.session.writer().limit_deferred().await?;
            let prepared = self.session.binder().bind(Some(parsed), &[]).await?;
            prepared.check_fits_a_block()?;
            if prepared.changes_catalog() && self.script.as_ref().is_some_and(|it| !it.is_empty()) {
                self.session.expect_more().await?;
            }
            self.run_simple(&prepared, &[]).await?;
            if self.script.as_ref().is_some_and(|it| !it.is_empty()) {
                self.session.caller.locals.state.keep_advice();
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    async fn run_simple(&mut self, prepared: &Arc<Prepared>, params: &[Value]) -> SqlResult<()> {
        if prepared.params.len() != params.len() {
            return Err(SqlError::new(SqlState::UNDEFINED_PARAMETER, "there is no parameter $1"));
        }
        self.session.blocks.admit(prepared.parsed.as_ref())?;
        self.make_way(&prepared.statement, None).await?;
        self.session.named.is_fresh = true;
        if let Some(description) = &prepared.description {
            self.session.out.describe(Some(description), &[]);
        }
        let call = Call { prepared, params, formats: &[] };
        let done = match prepared.shows_token() && self.script.iter().all(VecDeque::is_empty) {
            true => Box::pin(self.session.show_final_token(call)).await?,
            false if let Some(name) = self.portals.named_by(&prepared.statement) => {
                Done::Complete(Box::pin(self.steer(name, &prepared.statement)).await?)
            }
            false => self.session.run(call, !self.has_missed).await?,
        };
        if let Statement::Transaction(control) = &prepared.statement {
            self.portals.follow(control, self.session.blocks.depth(), None);
        }
        self.conclude(done);
        Ok(())
    }

    fn conclude(&mut self, done: Done) {
        match done {
            Done::Complete(tag) => self.session.out.complete(tag),
            Done::Deferred => {}
            Done::CopyIn(copying) => self.mode = Mode::CopyIn(copying),
            Done::CopyOut(export) => self.mode = Mode::CopyOut(export),
        }
    }

    fn parse_known(&mut self, mut body: Body) -> Option<()> {
        let (name, text) = (body.name().ok()?, body.text().ok()?);
        let declared = body.declared_types().ok()?;
        body.end().ok()?;
        let prepared = self.session.binder().common().get(text, &declared)?;
        self.session.binder().name(name, prepared).ok()?;
        self.parsed = Some(name.into());
        self.session.out.signal(Signal::ParseComplete);
        Some(())
    }

    async fn parse(&mut self, mut body: Body<'_>) -> SqlResult<()> {
        let (name, text, declared) = (body.name()?, body.text()?, body.declared_types()?);
        body.end()?;
        if name.is_empty() {
            self.session.named.remove(name);
        } else {
            // If an earlier write fails, the client takes it that this name was never made.
            self.session.writer().undefer().await?;
        }
        let prepared = self.session.binder().prepare(text, &declared).await?;
        self.session.binder().name(name, prepared)?;
        self.parsed = Some(name.into());
        self.session.out.signal(Signal::ParseComplete);
        Ok(())
    }

    fn bind(&mut self, mut body: Body) -> SqlResult<()> {
        let (portal, statement) = (body.name()?, body.name()?);
        let depth = self.session.blocks.depth();
        let statement = self.session.binder().statement(statement)?;
        // A short parameter can be a large value, and there may be thousands.
        let bind = || panics::contain(|| self.portals.bind(portal, statement, depth, body));
        Meter::new(meter::EVALUATION_STEPS).run(bind)?;
        self.session.out.signal(Signal::BindComplete);
        Ok(())
    }

    fn describe(&mut self, mut body: Body) -> SqlResult<()> {
        let (kind, name) = (body.byte()?, body.name()?);
        body.end()?;
        match kind {
            b'P' => match self.portals.get(name) {
                Ok(portal) => self
                    .session
                    .out
                    .describe(portal.statement.0.description.as_ref(), &portal.formats),
                Err(_) if self.session.cursors.describe(name, &mut self.session.out) => {}
                Err(error) => return Err(error),
            },
            b'S' => {
                let statement = self.session.binder().statement(name)?.clone();
                self.session.out.describe_params(&statement.0.params);
                self.session.out.describe(statement.0.description.as_ref(), &[]);
            }
            _ => return Err(violation(format!("invalid DESCRIBE message subtype {kind}"))),
        }
        Ok(())
    }

    fn close(&mut self, mut body: Body) -> SqlResult<()> {
        let (kind, name) = (body.byte()?, body.name()?);
        body.end()?;
        match kind {
            b'P' => self.portals.close(name),
            b'S' => _ = self.session.named.remove(name),
            _ => return Err(violation(format!("invalid CLOSE message subtype {kind}"))),
        }
        self.session.out.signal(Signal::CloseComplete);
        Ok(())
    }

    fn execute_hit(&mut self, mut body: Body) -> Option<()> {
        let name = body.name().ok().filter(|name| !self.portals.has_unread(Some(name)))?;
        let portal = self.portals.get(name).ok()?;
        if body.0 != [0; 4] || !matches!(portal.stage, Stage::Bound) {
            return None;
        }
        let hit = if self.has_missed { None } else { self.session.reader().hit(portal.call()) };
        let Some(tag) = hit else {
            portal.stage = Stage::Missed;
            return None;
        };
        portal.stage = Stage::Ran(Rows::none(tag));
        self.session.out.complete(tag);
        Some(())
    }

    async fn execute(&mut self, mut body: Body<'_>, later: &[u8]) -> SqlResult<()> {
        let (name, limit) = (body.name()?, body.int()?);
        body.end()?;
        let is_declared = |name| self.session.cursors.description(name).is_some();
        let statement = match self.portals.get(name) {
            Err(_) if str::from_utf8(name).is_ok_and(is_declared) => {
                let error = SqlError::unsupported("an Execute message for a cursor of DECLARE");
                return Err(error.with_hint("Use FETCH."));
            }
            portal => portal?.statement.clone(),
        };
        self.session.canceller().activity.begin(statement.0.text());
        self.session.blocks.admit(statement.0.parsed.as_ref())?;
        self.make_way(&statement.0.statement, Some(name)).await?;
        if let Some(other) = self.portals.named_by(&statement.0.statement) {
            let tag = Box::pin(self.steer(other, &statement.0.statement)).await?;
            self.portals.get(name)?.stage = Stage::Ran(Rows::none(tag));
            self.session.out.complete(tag);
            return Ok(());
        }
        let portal = self.portals.get(name)?;
        let returns_rows = portal.statement.0.description.is_some();
        let limit = usize::try_from(limit).ok().filter(|limit| *limit > 0 && returns_rows);
        if matches!(portal.stage, Stage::Ran(_) | Stage::Overtaken(_) | Stage::Failed) {
            if !returns_rows {
                return Err(cannot_run(name));
            }
            return Box::pin(self.fetch(name, limit.unwrap_or(usize::MAX))).await;
        }
        if portal.statement.0.changes_catalog() && syncs_next(later) != Some(true) {
            self.session.expect_more().await?;
        }
        let Some(limit) = limit else {
            let try_hit = matches!(portal.stage, Stage::Bound);
            let done = match portal.statement.0.shows_token() && syncs_next(later) == Some(true) {
                true => Box::pin(self.session.show_final_token(portal.call())).await?,
                false => self.session.run(portal.call(), try_hit).await?,
            };
            portal.stage = Stage::Ran(Rows::none(done.tag(&portal.statement.0)));
            if let Statement::Transaction(control) = &portal.statement.0.statement {
                let control = control.clone();
                self.portals.follow(&control, self.session.blocks.depth(), Some(name));
            }
            self.conclude(done);
            return Ok(());
        };
        Box::pin(self.fetch(name, limit)).await
    }

    /// Runs a `statement` on the portal that it takes for a cursor, as PostgreSQL lets it.
    async fn steer(&mut self, name: &[u8], statement: &Statement) -> SqlResult<Tag> {
        self.session.writer().undefer().await?;
        let has_rows = self.portals.get(name)?.statement.0.description.is_some();
        match *statement {
            Statement::Close(_) => {
                self.portals.close(name);
                Ok(Tag::plain("CLOSE CURSOR"))
            }
            Statement::Fetch { count, skips: true, .. } if has_rows => {
                let skip = |rows: &mut Rows, session: &mut Session| {
                    rows.advance(count, session.blocks.transaction(), |_| {})
                };
                Ok(Tag::counted("MOVE", self.with_rows(name, skip).await? as u64))
            }
            _ => Err(SqlError::unsupported("FETCH from a portal of a Bind message")
                .with_hint("Send an Execute message.")),
        }
    }

    /// Sends up to `limit` of a portal's rows.
    async fn fetch(&mut self, name: &[u8], limit: usize) -> SqlResult<()> {
        let send = |rows: &mut Rows, session: &mut Session| {
            rows.fetch(limit, session.blocks.transaction(), &mut session.out)
        };
        self.with_rows(name, send).await
    }

    /// Keeps those of a portal's rows that `take` leaves. It runs first, if it has not.
    async fn with_rows<T>(
        &mut self,
        name: &[u8],
        take: impl FnOnce(&mut Rows, &mut Session) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let (portal, session) = (self.portals.get(name)?, &mut self.session);
        session.writer().undefer().await?;
        let stage = std::mem::replace(&mut portal.stage, Stage::Failed);
        let is_new = !matches!(stage, Stage::Ran(_));
        let mut rows = match stage {
            Stage::Ran(rows) => rows,
            Stage::Overtaken(ahead) => catch_up(portal, *ahead, session).await?,
            Stage::Bound | Stage::Missed => run_aside(portal, session).await?,
            Stage::Failed => return Err(cannot_run(name)),
        };
        if is_new {
            session.unsent.hold(self.portals.bytes_of_rows() + rows.bytes())?;
        }
        let taken = take(&mut rows, session)?;
        self.portals.get(name)?.stage = Stage::Ran(rows);
        Ok(taken)
    }

    async fn copy(&mut self, tag: u8, body: &[u8], later: &[u8]) -> SqlResult<()> {
        let Mode::CopyIn(mut copying) = std::mem::replace(&mut self.mode, Mode::Normal) else {
            unreachable!("only called during COPY")
        };
        let has_next = matches!((later, message_size(later)), ([COPY_DATA, ..], Ok(Some(size))) if size <= later.len());
        let failure = match tag {
            COPY_DATA if !self.session.copier().copy_data(&mut copying, body, has_next).await => {
                None
            }
            COPY_DATA | FLUSH | SYNC => {
                self.mode = Mode::CopyIn(copying);
                return Ok(());
            }
            COPY_DONE => None,
            COPY_FAIL => Some(Body(body).text().unwrap_or_default().to_owned()),
            _ => Some(format!("unexpected message type 0x{tag:02X}")),
        };
        // Drivers take the tag for success and read no further, so a `COPY` with which its implicit
        // transaction ends commits first.
        let is_last = match &self.script {
            Some(script) => script.is_empty(),
            None => syncs_next(later) == Some(true),
        };
        let tag = self.session.copier().end_copy(*copying, failure.as_deref(), is_last).await?;
        if is_last {
            self.session.commit_implicit().await?;
        }
        self.session.out.complete(tag);
        self.run_script().await
    }
}
