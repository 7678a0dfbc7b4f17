//! Answers `now()`, `random()`, `nextval` and their kin for a statement.
//!
//! A statement may be evaluated more than once: after a conflict, or because a sequence ran dry,
//! which evaluation cannot wait for. So its answers go on a [`Tape`], and are given again.
//!
//! Invariant: `currval` and `lastval` follow from the session as the statement found it, and from the
//! numbers that this evaluation has been given. So they are never taped.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::ops::Range;
use std::pin::{Pin, pin};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout_at};
use tributary_host::Host;
use tributary_host::workers::aside_if_costly;
use tributary_schema::{Catalog, LeaseId, Restart, SEQUENCE_PREFIX, Sequence, SequenceId};
use tributary_value::heap::Account;
use tributary_value::{
    Advisory, AmbientCall, CatalogCall, Meter, Row, SqlError, SqlResult, SqlState, Type, Value,
    key, meter, panics,
};

use crate::budget::{Budget, STATEMENT_BYTES};
use crate::exec::{Statement, timed_out};
use crate::locks::{Locking, Locks, Patience};
use crate::{Context, Engine, system};

/// Later answers are not kept, and are drawn afresh if the statement is evaluated again.
const MAX_TAPED: usize = 1 << 18;
/// An answer counts as one more for each so many bytes.
const TAPED_BYTES: usize = 256;
/// The fewest numbers to take from a sequence at once.
const MIN_DRAW: u64 = 64;
/// A `smallint` sequence has too few numbers for more of them to be left unused.
const MOST_SMALL_DRAW: u64 = 512;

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

    fn patience(&self) -> Patience {
        Patience::default()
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
    /// The last that it has taken, whose locks are its own.
    pub lease: Option<LeaseId>,
    /// From its first write or lock on.
    pub locks: Option<Locks>,
    /// Whether it has ever called for an advisory lock.
    pub is_advised: bool,
    /// What its client has yet to be told.
    pub warnings: Vec<String>,
}

/// What `currval` and `lastval` answer.
#[derive(Clone, Debug, Default)]
pub(crate) struct Drawn {
    /// Each with its [`Catalog::first_id`], since a new sequence has nothing to do with a dropped one of its name.
    by_sequence: BTreeMap<String, (SequenceId, Value)>,
    /// The name of the sequence that `nextval` was last called on.
    last: Option<String>,
}

impl Drawn {
    fn current(&self, catalog: &Catalog, sequence: &Sequence) -> Option<Value> {
        let (id, value) = self.by_sequence.get(&sequence.name)?;
        (*id == catalog.first_id(sequence)).then(|| value.clone())
    }

    fn last(&self, catalog: &Catalog) -> Option<Value> {
        self.current(catalog, catalog.sequence_named(self.last.as_ref()?)?)
    }
}

impl SessionState {
    /// The sequences that `setval` has been called on, and where they go on. That changes the
    /// catalog, which is left to the caller.
    pub fn take_restarts(&mut self) -> BTreeMap<String, Restart> {
        std::mem::take(&mut self.restarts)
    }

    /// For a `nextval`, or a `setval` whose value counts as drawn.
    fn note_drawn(&mut self, call: AmbientCall, name: &String, drawn: (SequenceId, Value)) {
        let Drawn { by_sequence, last } = Arc::make_mut(&mut self.drawn);
        match by_sequence.get_mut(name) {
            Some(known) => {
                last.take_if(|last| known.0 != drawn.0 && last == name);
                *known = drawn;
            }
            None => _ = by_sequence.insert(name.clone(), drawn),
        }
        if call == AmbientCall::NextVal && last.as_ref() != Some(name) {
            *last = Some(name.clone());
        }
    }

    fn set_value(&mut self, catalog: &Catalog, args: &[Value]) -> SqlResult<Value> {
        let sequence = sequence_of(catalog, args)?;
        let [_, Value::Int(value), Value::Bool(is_called)] = *args else {
            return Err(SqlError::internal("setval has the wrong arguments"));
        };
        if !catalog.sequence_range(sequence).contains(&value) {
            let name = &sequence.name;
            let message = format!("setval: value {value} is out of bounds for sequence \"{name}\"");
            return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
        }
        self.restarts.insert(sequence.name.clone(), Restart { value, is_called });
        Ok(Value::Int(value))
    }
}

/// All that an evaluation may ask, other than tables.
pub(crate) trait World: Sync {
    fn call(&self, call: AmbientCall, args: &[Value]) -> SqlResult<Value>;
    fn relation(&self, name: &str) -> SqlResult<Vec<Row>>;

    fn locking(&self) -> Option<&Locking<'_>> {
        None
    }
}

/// The numbers that a node has taken from sequences and not yet used.
pub(crate) type Reserves = Mutex<BTreeMap<SequenceId, Reserve>>;

/// Those of one sequence. They only rise, which clients rely on to match ids to rows.
#[derive(Default)]
pub(crate) struct Reserve {
    blocks: VecDeque<Range<u64>>,
    /// Of the highest block that it has had.
    end: u64,
}

impl Reserve {
    /// Sessions that ran dry together may bring their blocks in any order. One that comes behind a
    /// later one is left as a gap.
    fn add(&mut self, block: Range<u64>) {
        if block.start >= self.end {
            self.end = block.end;
            self.blocks.push_back(block);
        }
    }

    fn take(&mut self) -> Option<u64> {
        loop {
            if let Some(number) = self.blocks.front_mut()?.next() {
                return Some(number);
            }
            self.blocks.pop_front();
        }
    }
}

#[derive(Default)]
pub(crate) struct Tape {
    tracks: FxHashMap<(AmbientCall, Row), Track>,
    length: usize,
    started: Option<Value>,
    /// The session as the first evaluation found it.
    before: Option<Arc<Drawn>>,
    /// Whether that has been asked about.
    reads_session: bool,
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
    /// See [`Ambience::deadline`].
    first_deadline: Instant,
    locking: Option<&'a Locking<'a>>,
    now: Value,
    state: Mutex<State<'a>>,
}

struct State<'a> {
    session: &'a mut SessionState,
    tape: Tape,
    wanted: Option<Want>,
    /// How many numbers each sequence has given out, once that has been asked.
    census: Option<BTreeMap<SequenceId, u64>>,
}

/// What an evaluation had to stop for, since it comes from the sequencer.
enum Want {
    Numbers(SequenceId),
    Census,
    Advisory(Advisory, Row),
    /// The end of a lease that has locked a sequence.
    Release(LeaseId),
}

pub(crate) fn clock(host: &Host) -> Value {
    let micros = host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
    Value::from_unix_micros(micros as i64)
}

pub(crate) fn sequence_of<'a>(catalog: &'a Catalog, args: &[Value]) -> SqlResult<&'a Sequence> {
    let id = args.first().and_then(Value::as_int).and_then(|id| u32::try_from(id).ok());
    let sequence = id.and_then(|id| catalog.sequences.get(&SequenceId(id)));
    let dropped = || SqlError::new(SqlState::UNDEFINED_TABLE, "the sequence has been dropped");
    sequence.map(|sequence| &**sequence).ok_or_else(dropped)
}

pub(crate) fn nth_value(sequence: &Sequence, n: u64) -> SqlResult<i64> {
    let value = i128::from(sequence.start) + i128::from(n) * i128::from(sequence.increment);
    i64::try_from(value).map_err(|_| exhausted(sequence))
}

fn exhausted(sequence: &Sequence) -> SqlError {
    let message = format!("nextval: reached the last value of sequence \"{}\"", sequence.name);
    SqlError::new(SqlState(*b"2200H"), message)
}

/// An evaluation changes only its own state and its session's, but for the sequences' reserves and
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
        let state =
            Mutex::new(State { session: context.session, tape, wanted: None, census: None });
        Self {
            engine,
            catalog,
            shown: OnceLock::new(),
            environment,
            first_deadline: deadline,
            locking: None,
            now,
            state,
        }
    }

    pub fn with_locking(self, locking: Option<&'a Locking<'a>>) -> Self {
        Self { locking, ..self }
    }

    /// Waits for locks put it off.
    fn deadline(&self) -> Instant {
        self.locking.map_or(self.first_deadline, |locking| locking.wait.deadline())
    }

    /// What the system relations and their functions describe: nothing that may yet be taken back.
    fn shown_catalog(&self) -> &Catalog {
        self.shown.get_or_init(|| Box::new(tributary_system::without_unfinished(self.catalog)))
    }

    pub fn into_tape(self) -> Tape {
        let mut tape = self.state.into_inner().tape;
        tape.before.take_if(|_| !tape.reads_session);
        tape
    }

    /// Starts an evaluation, from the beginning of the tape.
    pub fn statement(&self) -> Statement<'_> {
        let State { session, tape, .. } = &mut *self.state.lock();
        tape.tracks.values_mut().for_each(|track| track.played = 0);
        session.drawn = tape.before.get_or_insert_with(|| session.drawn.clone()).clone();
        let budget = Budget::new(STATEMENT_BYTES, Some(self.engine.budget()));
        Statement::new(self.catalog, self, budget, Some(self.deadline()))
    }

    /// Evaluates what cannot wait, again if a sequence runs dry.
    pub async fn compute<T>(&self, attempt: impl Fn(&Statement) -> SqlResult<T>) -> SqlResult<T> {
        loop {
            let mut meter = Meter::new(meter::EVALUATION_STEPS);
            let attempt = || panics::contain(|| attempt(&self.statement()));
            let watched = || meter.watch(&|_| self.watch(), attempt).flatten();
            let result = Account::default().run(watched);
            let Some(want) = self.take_want() else { return result };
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
                pin!(Meter::new(u64::MAX).supervise(|_| self.watch(), contained(attempt)));
            let counted = pin!(Account::default().over(watched));
            let mut evaluation = pin!(aside_if_costly(Duration::ZERO, counted));
            let result = loop {
                match timeout_at(self.deadline(), &mut evaluation).await {
                    Ok(result) => break result,
                    Err(_) if Instant::now() >= self.deadline() => return Err(timed_out()),
                    Err(_) => {}
                }
            };
            let Some(want) = self.take_want() else { return result };
            self.supply(want).await?;
        }
    }

    /// Whether an evaluation that is taking long may go on. It has had no effect yet.
    fn watch(&self) -> SqlResult<()> {
        self.environment.check_is_wanted()?;
        if Instant::now() >= self.deadline() {
            return Err(timed_out());
        }
        if tributary_host::workers::is_one_too_many() {
            return Err(SqlError::refused("too many costly statements are running"));
        }
        Ok(())
    }

    fn take_want(&self) -> Option<Want> {
        self.state.lock().wanted.take()
    }

    async fn supply(&self, want: Want) -> SqlResult<()> {
        match want {
            Want::Numbers(sequence) => self.refill(sequence).await,
            Want::Census => self.take_census().await,
            Want::Advisory(call, key) => Box::pin(self.advise(call, key)).await,
            Want::Release(lease) => Box::pin(self.await_release(lease)).await,
        }
    }

    async fn await_release(&self, lease: LeaseId) -> SqlResult<()> {
        /// How often it looks whether the statement is still wanted.
        const GLANCE: Duration = Duration::from_millis(100);
        /// How long it waits if it holds locks itself, since the other may be waiting for those.
        const PATIENCE: Duration = Duration::from_secs(15);
        let own = self.state.lock().session.lease;
        let own = own.and_then(|id| self.engine.cluster().catalog().leases.get(&id).cloned());
        let deadline = match own.is_some_and(|it| !it.locked.is_empty()) {
            true => self.deadline().min(Instant::now() + PATIENCE),
            false => self.deadline(),
        };
        let mut schema = self.engine.cluster().watch_schema();
        while Instant::now() < deadline {
            self.environment.check_is_wanted()?;
            let ended = schema.wait_for(|it| !it.catalog.leases.contains_key(&lease));
            match timeout_at(deadline.min(Instant::now() + GLANCE), ended).await {
                Ok(Ok(_)) => return Ok(()),
                Ok(Err(_)) => break,
                Err(_) => {}
            }
        }
        Err(timed_out().with_detail("A transaction that has not committed restarts the sequence."))
    }

    /// Makes the call, and puts its answer on the tape for the next evaluation.
    async fn advise(&self, call: Advisory, key: Row) -> SqlResult<()> {
        let outside = || SqlError::unsupported("an advisory lock outside a query or a write");
        let locking = self.locking.ok_or_else(outside)?;
        self.state.lock().session.is_advised = true;
        let answer = locking.advise(call, &key).await?;
        let State { session, tape, .. } = &mut *self.state.lock();
        if let (Advisory::Unlock { is_shared }, Value::Bool(false)) = (call, &answer) {
            let kind = if is_shared { "ShareLock" } else { "ExclusiveLock" };
            session.warnings.push(format!("you don't own a lock of type {kind}"));
        }
        tape.tracks.entry((AmbientCall::Advisory(call), key)).or_default().answers.push(answer);
        Ok(())
    }

    async fn take_census(&self) -> SqlResult<()> {
        let census = timeout_at(self.deadline(), self.engine.cluster().census());
        let census = census.await.map_err(|_| timed_out())?;
        let census = census.map_err(|_| SqlError::refused("the sequencer cannot be reached"))?;
        self.state.lock().census = Some(census.drawn);
        Ok(())
    }

    /// `SELECT * FROM` a sequence. Its last value is the last that any node has taken, used or not.
    fn sequence_row(&self, name: &str) -> SqlResult<Row> {
        let dropped = || SqlError::new(SqlState::UNDEFINED_TABLE, "the sequence has been dropped");
        let (sequence, mut state) =
            (self.catalog.sequence_named(name).ok_or_else(dropped)?, self.state.lock());
        let Some(census) = &state.census else {
            state.wanted = Some(Want::Census);
            return Err(SqlError::refused("the sequencer has not been asked"));
        };
        let drawn = census.get(&sequence.id).copied().unwrap_or(0);
        // Nodes may have reserved numbers past its end, which a dump could not restore.
        let range = self.catalog.sequence_range(sequence);
        let end = *if sequence.increment > 0 { range.end() } else { range.start() };
        let set = self.catalog.value_set(sequence).filter(|it| drawn == 0 && range.contains(it));
        let last = set.or(nth_value(sequence, drawn.saturating_sub(1)).ok());
        let last = last.filter(|it| range.contains(it));
        let is_called = drawn > 0 || set.is_some() || last.is_none();
        Ok(vec![Value::Int(last.unwrap_or(end)), Value::Int(0), Value::Bool(is_called)])
    }

    /// Takes as many numbers as the statement has used, so that it starts again only a few times.
    async fn refill(&self, sequence: SequenceId) -> SqlResult<()> {
        let used = self.state.lock().tape.tracks.values().map(|track| track.played).max();
        let ty = self.catalog.sequences.get(&sequence).map(|it| self.catalog.usable_type(it));
        let most = if ty == Some(Type::Int2) { MOST_SMALL_DRAW } else { u64::MAX };
        let count = MIN_DRAW.max(used.unwrap_or(0) as u64).min(most);
        let numbers = self.engine.cluster().allocate_in_blocks(sequence, count, most);
        let numbers = timeout_at(self.deadline(), numbers);
        let numbers = numbers.await.map_err(|_| timed_out())?;
        let numbers = numbers.map_err(|_| SqlError::refused("the sequencer cannot be reached"))?;
        let mut reserves = self.engine.reserves().lock();
        reserves
            .retain(|id, _| id.0 > self.catalog.last_id || self.catalog.sequences.contains_key(id));
        reserves.entry(sequence).or_default().add(numbers);
        Ok(())
    }

    fn draw(&self, state: &mut State, call: AmbientCall, args: &[Value]) -> SqlResult<Value> {
        let host = self.engine.host();
        match call {
            AmbientCall::ClockTimestamp => Ok(clock(host)),
            AmbientCall::Random => Ok(Value::float((host.random() >> 11) as f64 / 2f64.powi(53))),
            AmbientCall::RandomUuid => {
                Ok(Value::random_uuid(u128::from(host.random()) << 64 | u128::from(host.random())))
            }
            AmbientCall::NextVal => {
                panics::expose(|| self.next_value(state, sequence_of(self.catalog, args)?))
            }
            AmbientCall::CurrVal => {
                let sequence @ Sequence { name, .. } = sequence_of(self.catalog, args)?;
                state.session.drawn.current(self.catalog, sequence).ok_or_else(|| {
                    let message = format!(
                        "currval of sequence \"{name}\" is not yet defined in this session"
                    );
                    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                })
            }
            AmbientCall::LastVal => state.session.drawn.last(self.catalog).ok_or_else(|| {
                let message = "lastval is not yet defined in this session";
                SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            }),
            AmbientCall::SetVal => {
                self.environment.check_may_move_sequences()?;
                state.session.set_value(self.catalog, args)
            }
            AmbientCall::Advisory(call) => {
                state.wanted.get_or_insert_with(|| Want::Advisory(call, args.to_vec()));
                Err(SqlError::refused("the lock's leader has not been asked"))
            }
            _ => self.environment.call(call, args),
        }
    }

    fn next_value(&self, state: &mut State, sequence: &Sequence) -> SqlResult<Value> {
        self.environment.check_may_move_sequences()?;
        let newest = &*self.engine.cluster().schema().catalog;
        let (catalog, sequence) = match successor(sequence, newest) {
            Some(successor) => (newest, successor),
            None => (self.catalog, sequence),
        };
        // A migration that has restarted it draws the same numbers in private.
        let lessee = newest.lessee(sequence.id.lock());
        if let Some(lease) = lessee.filter(|it| Some(*it) != state.session.lease) {
            state.wanted = Some(Want::Release(lease));
            return Err(SqlError::refused("a sequence is locked"));
        }
        let in_range = |value: Option<i64>| {
            let value = value.filter(|it| self.catalog.sequence_range(sequence).contains(it));
            value.ok_or_else(|| exhausted(sequence))
        };
        Ok(Value::Int(match state.session.restarts.get_mut(&sequence.name) {
            // The statement's own `setval` takes effect when it ends, from after these numbers.
            Some(restart) => {
                *restart = Restart { value: in_range(restart.next(sequence))?, is_called: true };
                restart.value
            }
            None if catalog.is_spent(sequence) => return Err(exhausted(sequence)),
            None => in_range(nth_value(sequence, self.take_number(state, sequence)?).ok())?,
        }))
    }

    fn take_number(&self, state: &mut State, sequence: &Sequence) -> SqlResult<u64> {
        let number = self.engine.reserves().lock().entry(sequence.id).or_default().take();
        number.ok_or_else(|| {
            state.wanted = Some(Want::Numbers(sequence.id));
            SqlError::refused("a sequence has no numbers at hand")
        })
    }
}

/// What others have restarted `sequence` as since a statement's catalog, which may be a snapshot's.
/// Drawing from both would give the same numbers twice.
fn successor<'a>(sequence: &Sequence, newest: &'a Catalog) -> Option<&'a Sequence> {
    if newest.sequences.contains_key(&sequence.id) {
        return None;
    }
    newest.sequence_named(&sequence.name).map(|it| &**it).filter(|it| it.id > sequence.id)
}

impl World for Ambience<'_> {
    fn locking(&self) -> Option<&Locking<'_>> {
        self.locking
    }

    fn call(&self, call: AmbientCall, args: &[Value]) -> SqlResult<Value> {
        match (call, args) {
            (AmbientCall::Now, _) => return Ok(self.now.clone()),
            // As an earlier release bound it, without the path.
            (AmbientCall::Catalog(CatalogCall::CurrentSchemas), [with_implicit]) => {
                let path = self.call(AmbientCall::CurrentSetting, &["search_path".into()])?;
                return self.call(call, &[with_implicit.clone(), path]);
            }
            (AmbientCall::Catalog(call), _) => {
                return tributary_system::call(call, args, self.shown_catalog());
            }
            (AmbientCall::StatementTimestamp, _) => {
                let started = &mut self.state.lock().tape.started;
                return Ok(started.get_or_insert_with(|| clock(self.engine.host())).clone());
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
        let answer = answer?;
        // Also for an answer from the tape.
        if let (AmbientCall::NextVal, _) | (AmbientCall::SetVal, [.., Value::Bool(true)]) =
            (call, args)
        {
            let sequence = sequence_of(self.catalog, args)?;
            let drawn = (self.catalog.first_id(sequence), answer.clone());
            state.session.note_drawn(call, &sequence.name, drawn);
        }
        Ok(answer)
    }

    fn relation(&self, name: &str) -> SqlResult<Vec<Row>> {
        if let Some(sequence) = name.strip_prefix(SEQUENCE_PREFIX) {
            return Ok(vec![self.sequence_row(sequence)?]);
        }
        let cluster = system::relation(name, &self.engine.cluster().membership());
        match cluster {
            Some(rows) => Ok(rows),
            None if name == "pg_catalog.pg_settings" => Ok(self.environment.settings()),
            None => tributary_system::rows(name, self.shown_catalog()),
        }
    }
}

impl Tape {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sequence_never_goes_back_when_its_blocks_arrive_out_of_order() {
        let mut reserve = Reserve::default();
        reserve.add(10..12);
        assert_eq!(reserve.take(), Some(10));
        reserve.add(0..10);
        reserve.add(20..21);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| reserve.take())), [11, 20]);
        reserve.add(12..20);
        assert_eq!(reserve.take(), None);
    }
}
