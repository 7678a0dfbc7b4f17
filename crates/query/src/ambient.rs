//! Answers `now()`, `random()`, `nextval` and their kin for a statement.
//!
//! A statement may be evaluated more than once: after a conflict, or because a sequence ran dry,
//! which evaluation cannot wait for. So its answers go on a [`Tape`], and are given again.
//!
//! Invariant: a call is drawn only if the tape has no answer left for it.

mod advice;
mod piles;
mod sequences;
mod survey;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, UNIX_EPOCH};

use futures::FutureExt;
use futures::future::{self, BoxFuture};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::timeout_at;
use tributary_epoch::Epoch;
use tributary_host::Host;
use tributary_host::workers::aside_if_costly;
use tributary_schema::{Catalog, LeaseId, Restart, SEQUENCE_PREFIX, SequenceId};
use tributary_system::backends::{Backend, Backends};
use tributary_value::heap::Account;
use tributary_value::{
    Advisory, AmbientCall, Meter, Row, Signal, SqlError, SqlResult, Value, key, meter, panics,
};

use self::advice::{Guess, unasked};
pub(crate) use self::piles::Draws;
use self::piles::Pile;
use self::sequences::{Drawn, Source};
pub(crate) use self::sequences::{nth_value, sequence_of};
use crate::budget::{Budget, STATEMENT_BYTES};
use crate::exec::{Analysis, Statement};
use crate::locks::{Locking, Locks};
use crate::{Context, Deadline, Engine, Isolation, system};

/// Later answers are not kept, and are drawn afresh if the statement is evaluated again.
const MAX_TAPED: usize = 1 << 18;
/// An answer counts as one more for each so many bytes.
const TAPED_BYTES: usize = 256;

/// What only the session can answer.
pub trait Environment: Send + Sync {
    /// The rows of `pg_settings`.
    fn settings(&self) -> Vec<Row>;

    /// Answers `CurrentUser`, `CurrentDatabase`, `CurrentSetting`, `SetConfig`, `Version` and
    /// `BackendPid`.
    fn call(&self, call: AmbientCall, args: &[Value]) -> SqlResult<Value>;

    /// Fails if the session may not move a sequence, which even a `SELECT` can do.
    fn check_may_move_sequences(&self) -> SqlResult<()> {
        Ok(())
    }

    /// What the [`clock`] showed when the statement's message came.
    fn arrival(&self) -> Option<Value> {
        None
    }

    /// The level of a transaction that begins now.
    fn isolation(&self) -> Isolation {
        Isolation::ReadCommitted
    }

    /// How long a statement may wait for a lock.
    fn lock_timeout(&self) -> Option<Duration> {
        None
    }

    /// The session is about to call for an advisory lock, whose loss has to end it.
    fn watch_advisory(&self, _locks: &Locks) {}

    /// The cluster's sessions, or at least the one with this pid, and a warning for each node that did not answer.
    fn backends(&self, _only: Option<i64>) -> BoxFuture<'_, SqlResult<(Backends, Vec<String>)>> {
        future::ok((Backends::new([], None), Vec::new())).boxed()
    }

    /// Cancels or ends some of those.
    fn signal(&self, _signals: Vec<(Signal, Backend)>) -> BoxFuture<'_, SqlResult<()>> {
        future::ok(()).boxed()
    }

    /// Where the plans that run are to be described, during an `EXPLAIN ANALYZE`.
    fn analysis(&self) -> Option<&Analysis> {
        None
    }

    /// Fails if the client has cancelled the statement, gone, or lost its rights.
    fn check_is_wanted(&self) -> SqlResult<()> {
        Ok(())
    }
}

/// What one connection's statements leave behind for its later ones, such as `currval`.
#[derive(Debug, Default)]
pub struct SessionState {
    pub(crate) drawn: Arc<Drawn>,
    restarts: BTreeMap<String, Restart>,
    /// The numbers that it keeps of each sequence that says `CACHE n`, under that `n`.
    cached: BTreeMap<(SequenceId, u64), Pile>,
    /// The last that it has taken, whose locks are its own.
    pub lease: Option<LeaseId>,
    /// From its first write or lock on.
    pub locks: Option<Locks>,
    /// How many calls it has made about advisory locks that outlast its transactions.
    pub lasting_calls: u64,
    untold: advice::Untold,
    /// What its client has yet to be told.
    pub warnings: Vec<String>,
}

/// All that an evaluation may ask, other than tables.
pub(crate) trait World: Sync {
    fn call(&self, call: AmbientCall, args: &[Value]) -> SqlResult<Value>;
    /// See [`tributary_system::rows`].
    fn relation(&self, name: &str, subjects: Option<&[Value]>) -> SqlResult<Vec<Row>>;

    fn locking(&self) -> Option<&Locking<'_>> {
        None
    }

    fn analysis(&self) -> Option<&Analysis> {
        None
    }

    /// Gets ready for these calls of `nextval`, so many `times` over.
    fn expect<'a>(&'a self, _draws: &'a Draws, _times: usize) -> BoxFuture<'a, SqlResult<()>> {
        future::ok(()).boxed()
    }
}

#[derive(Default)]
pub(crate) struct Tape {
    tracks: FxHashMap<(AmbientCall, Row), Track>,
    length: usize,
    /// The session as the first evaluation found it.
    before: Option<Arc<Drawn>>,
    /// Whether that has been asked about.
    reads_session: bool,
    /// If it has a sequence's numbers: an epoch that this node had before it asked for any.
    pub drawn_at: Option<Epoch>,
}

#[derive(Default)]
struct Track {
    answers: Vec<Value>,
    played: usize,
}

/// One statement's view of its node and its session.
pub(crate) struct Ambience<'a> {
    engine: &'a Engine,
    catalog: &'a Catalog,
    /// See [`Ambience::shown_catalog`].
    shown: OnceLock<Box<Catalog>>,
    environment: &'a dyn Environment,
    deadline: &'a Deadline,
    locking: Option<&'a Locking<'a>>,
    /// Whether its transaction only reads, and holds the tables as they were whatever DDL has run since.
    is_dump: bool,
    now: Value,
    /// The newest epoch when it was made.
    began: Epoch,
    state: Mutex<State<'a>>,
}

struct State<'a> {
    session: &'a mut SessionState,
    tape: Tape,
    wanted: Option<Want>,
    guess: Guess,
    piles: BTreeMap<SequenceId, Pile>,
    /// Whether it has looked over the session's cached numbers.
    has_vetted: bool,
    /// How many numbers each sequence has given out, once that has been asked.
    standings: BTreeMap<SequenceId, u64>,
    findings: Option<Box<survey::Findings>>,
}

/// What an evaluation had to stop for, since it comes from another node.
enum Want {
    Numbers(Source),
    Standing(SequenceId),
    /// The end of a lease that has locked the sequence of this name.
    Release(SequenceId, String),
    /// These calls, in order.
    Advice(Vec<(Advisory, Row)>),
    Survey(survey::Topic),
}

/// What this node's clock shows.
pub fn clock(host: &Host) -> Value {
    let micros = host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
    Value::from_unix_micros(micros as i64)
}

/// An evaluation changes only its own state and its session's, but for the sequences' lines and
/// what the shards' client does, which are [exposed](panics::expose). So a panic in it is an error.
fn contained<T>(
    mut work: Pin<&mut impl Future<Output = SqlResult<T>>>,
) -> impl Future<Output = SqlResult<T>> {
    poll_fn(move |context| {
        let poll = panics::contain(|| Ok(work.as_mut().poll(context)));
        poll.unwrap_or_else(|error| Poll::Ready(Err(error)))
    })
}

impl<'a> Ambience<'a> {
    /// `now` is the start of the transaction.
    pub fn new(engine: &'a Engine, context: &'a mut Context<'_>, now: Value, tape: Tape) -> Self {
        let Context { catalog, environment, deadline, .. } = *context;
        let (session, (wanted, guess, piles, standings)) =
            (&mut *context.session, Default::default());
        let state = Mutex::new(State {
            session,
            tape,
            wanted,
            guess,
            piles,
            has_vetted: false,
            standings,
            findings: None,
        });
        Self {
            engine,
            catalog,
            shown: OnceLock::new(),
            environment,
            deadline,
            locking: None,
            is_dump: false,
            now,
            began: engine.cluster().newest(),
            state,
        }
    }

    pub fn with_locking(self, locking: Option<&'a Locking<'a>>) -> Self {
        Self { locking, ..self }
    }

    pub fn for_dump(self, is_dump: bool) -> Self {
        Self { is_dump, ..self }
    }

    /// What the system relations and their functions describe: nothing that may yet be taken back.
    fn shown_catalog(&self) -> SqlResult<tributary_system::Viewpoint<'_>> {
        let catalog =
            self.shown.get_or_init(|| Box::new(tributary_system::without_unfinished(self.catalog)));
        let path = self.environment.call(AmbientCall::CurrentSetting, &["search_path".into()])?;
        Ok(tributary_system::Viewpoint::under(catalog, path.as_str().unwrap_or_default()))
    }

    pub fn into_tape(self) -> Tape {
        let mut tape = self.state.into_inner().tape;
        tape.before.take_if(|_| !tape.reads_session);
        tape
    }

    /// Goes on to the next statement of a batch, which has the numbers that this one has left.
    pub fn next_statement(&mut self) {
        let tape = &mut self.state.get_mut().tape;
        *tape = Tape { drawn_at: tape.drawn_at, ..Tape::default() };
    }

    /// Starts an evaluation, from the beginning of the tape.
    pub fn statement(&self) -> Statement<'_> {
        let State { session, tape, .. } = &mut *self.state.lock();
        tape.tracks.values_mut().for_each(|track| track.played = 0);
        session.drawn = tape.before.get_or_insert_with(|| session.drawn.clone()).clone();
        let budget = Budget::new(STATEMENT_BYTES, Some(self.engine.budget()));
        Statement::new(self.catalog, self, budget, Some(self.deadline))
    }

    /// Evaluates what cannot wait, again if a sequence runs dry.
    pub async fn compute<T>(&self, attempt: impl Fn(&Statement) -> SqlResult<T>) -> SqlResult<T> {
        loop {
            let mut meter = Meter::new(meter::EVALUATION_STEPS);
            let attempt = || panics::contain(|| attempt(&self.statement()));
            let watched = || meter.watch(&|steps| self.watch(steps), attempt).flatten();
            let result = Account::default().run(watched);
            let Some(want) = self.take_want() else { return self.send_signals(result).await };
            Box::pin(self.supply(want)).await?;
        }
    }

    /// Evaluates by the deadline, again if a sequence runs dry.
    pub async fn run<'s, T, F>(&'s self, attempt: impl Fn(Statement<'s>) -> F) -> SqlResult<T>
    where
        F: Future<Output = SqlResult<T>>,
    {
        loop {
            let attempt = pin!(attempt(self.statement()));
            let watched =
                pin!(Meter::new(u64::MAX).supervise(|steps| self.watch(steps), contained(attempt)));
            let counted = pin!(Account::default().over(watched));
            let timed = pin!(self.deadline.time_turns(counted));
            let mut evaluation = pin!(aside_if_costly(Duration::ZERO, timed));
            let result = loop {
                match timeout_at(self.deadline.at(), &mut evaluation).await {
                    Ok(result) => break result,
                    Err(_) => self.deadline.check()?,
                }
            };
            let Some(want) = self.take_want() else { return self.send_signals(result).await };
            self.supply(want).await?;
        }
    }

    /// Whether an evaluation that is taking long may go on. It has had no effect yet.
    fn watch(&self, steps: u64) -> SqlResult<()> {
        /// One that has taken fewer is asked only for its plan or its memory, and keeps no thread for long.
        const CHEAP_STEPS: u64 = 1 << 16;
        self.environment.check_is_wanted()?;
        self.deadline.end_turn(false);
        self.deadline.check()?;
        if steps > CHEAP_STEPS && tributary_host::workers::is_one_too_many() {
            return Err(SqlError::refused("too many costly statements are running"));
        }
        Ok(())
    }

    fn take_want(&self) -> Option<Want> {
        self.state.lock().wanted.take()
    }

    async fn supply(&self, want: Want) -> SqlResult<()> {
        match want {
            Want::Advice(calls) => Box::pin(self.advise(calls)).await,
            Want::Survey(topic) => Box::pin(self.survey(topic)).await,
            Want::Numbers(source) => self.refill(source).await,
            Want::Standing(sequence) => self.find_standing(sequence).await,
            Want::Release(id, name) => Box::pin(self.await_release(id, &name)).await,
        }
    }

    fn draw(&self, state: &mut State, call: AmbientCall, args: &[Value]) -> SqlResult<Value> {
        let host = self.engine.host();
        match call {
            _ if call.is_volatile() && matches!(state.wanted, Some(Want::Advice(_))) => {
                Err(unasked())
            }
            AmbientCall::ClockTimestamp => Ok(clock(host)),
            AmbientCall::Random => Ok(Value::float((host.random() >> 11) as f64 / 2f64.powi(53))),
            AmbientCall::RandomUuid => {
                Ok(Value::random_uuid(u128::from(host.random()) << 64 | u128::from(host.random())))
            }
            AmbientCall::NextVal => {
                panics::expose(|| self.next_value(state, sequence_of(self.catalog, args)?))
            }
            AmbientCall::CurrVal => state.session.drawn.current(sequence_of(self.catalog, args)?),
            AmbientCall::LastVal => state.session.drawn.last(self.catalog),
            AmbientCall::SetVal => {
                self.environment.check_may_move_sequences()?;
                state.session.set_value(self.catalog, args)
            }
            AmbientCall::Advisory(_) => Err(unasked()),
            AmbientCall::Signal(signal) => state.signal(signal, args),
            _ => self.environment.call(call, args),
        }
    }
}

impl World for Ambience<'_> {
    fn locking(&self) -> Option<&Locking<'_>> {
        self.locking
    }

    fn analysis(&self) -> Option<&Analysis> {
        self.environment.analysis()
    }

    fn call(&self, call: AmbientCall, args: &[Value]) -> SqlResult<Value> {
        match (call, args) {
            (AmbientCall::Now, _) => return Ok(self.now.clone()),
            (AmbientCall::Catalog(call), _) => {
                return tributary_system::call(call, args, &self.shown_catalog()?);
            }
            (AmbientCall::BlockingPids | AmbientCall::Size(_), _) => {
                return self.surveyed_value(call, args);
            }
            (AmbientCall::StatementTimestamp, _) => {
                // A transaction starts with its first statement, though it reads the clock a little later.
                let arrival = self.environment.arrival().filter(|it| it.sql_cmp(&self.now).is_gt());
                return Ok(arrival.unwrap_or_else(|| self.now.clone()));
            }
            (AmbientCall::ShardOf, [value]) => {
                let shard = self.engine.cluster().membership().shard_of(key::shard_hash(value));
                return Ok(Value::Int(shard.0.into()));
            }
            _ => {}
        }
        let mut state = self.state.lock();
        let mut tape = std::mem::take(&mut state.tape);
        let answer = tape.play(call, args, || self.draw(&mut state, call, args));
        state.tape = tape;
        if let (AmbientCall::Advisory(call), Err(_)) = (call, &answer) {
            self.locking.inspect(|it| it.note_guessing(true));
            return state.put_off(call, args);
        }
        let answer = answer?;
        // Also for an answer from the tape.
        if let (AmbientCall::NextVal, _) | (AmbientCall::SetVal, [.., Value::Bool(true)]) =
            (call, args)
        {
            let sequence = sequence_of(self.catalog, args)?;
            state.tape.drawn_at.get_or_insert(self.began);
            let drawn = (sequence.first_id, answer.clone());
            state.session.note_drawn(call, &sequence.name, drawn);
        }
        Ok(answer)
    }

    fn expect<'a>(&'a self, draws: &'a Draws, times: usize) -> BoxFuture<'a, SqlResult<()>> {
        self.provide(draws, times as u64).boxed()
    }

    fn relation(&self, name: &str, subjects: Option<&[Value]>) -> SqlResult<Vec<Row>> {
        if let Some(sequence) = name.strip_prefix(SEQUENCE_PREFIX) {
            return Ok(vec![self.sequence_row(sequence)?]);
        }
        let cluster = system::relation(name, &self.engine.cluster().membership());
        match cluster {
            Some(rows) => Ok(rows),
            None if survey::is_surveyed(name) => self.surveyed_rows(name),
            None if name == "pg_catalog.pg_settings" => Ok(self.environment.settings()),
            None => tributary_system::rows(name, subjects, &self.shown_catalog()?),
        }
    }
}

impl Tape {
    /// Has the next evaluation draw afresh.
    pub fn erase(&mut self) {
        (self.tracks, self.length, self.drawn_at) = Default::default();
    }

    /// How many of the next so many `calls` of a sequence's `nextval` will draw a number.
    fn numbers_to_draw(&self, sequence: SequenceId, calls: u64) -> u64 {
        let track = self.tracks.get(&(AmbientCall::NextVal, vec![Value::Int(sequence.0.into())]));
        let taped = track.map_or(0, |track| track.answers.len().saturating_sub(track.played));
        calls.saturating_sub(taped as u64)
    }

    /// The next answer to this call, which is drawn if there is none.
    fn play(
        &mut self,
        call: AmbientCall,
        args: &[Value],
        draw: impl FnOnce() -> SqlResult<Value>,
    ) -> SqlResult<Value> {
        if matches!(call, AmbientCall::CurrVal | AmbientCall::LastVal) {
            self.reads_session = true;
            return draw();
        }
        // Only a setting's name or value can be long, and until the statement ends, the session
        // answers the same each time.
        let full = self.length >= MAX_TAPED;
        let key = args.iter().all(|arg| arg.weight() <= 256).then(|| (call, args.to_vec()));
        let Some(key) = key.filter(|key| !full || self.tracks.contains_key(key)) else {
            return draw();
        };
        let track = self.tracks.entry(key).or_default();
        let answer = track.answers.get(track.played).cloned().map_or_else(draw, Ok)?;
        if !full && track.played == track.answers.len() {
            track.answers.push(answer.clone());
            self.length += 1 + answer.weight() / TAPED_BYTES;
        }
        track.played += 1;
        Ok(answer)
    }
}
