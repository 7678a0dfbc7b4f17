//! `nextval`, `setval`, `currval` and `lastval`, and a sequence as a relation.
//!
//! Invariants: a statement uses only numbers that were asked for after it began, unless the sequence
//! says `CACHE n`. `currval` and `lastval` follow from the session as the statement found it, and from
//! the numbers that this evaluation has been given. So they are never taped.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::time::timeout_at;
use tributary_epoch::{Numbers, Unreachable};
use tributary_schema::{Catalog, LeaseId, Restart, Resumption, Sequence, SequenceId};
use tributary_value::{AmbientCall, Row, SqlError, SqlResult, SqlState, Value, panics};

use super::piles::{Draws, Pile};
use super::{Ambience, SessionState, State, Want};
use crate::locks::Wait;
use crate::timed_out;

/// A larger `CACHE` counts as this, so that no number of sessions can overflow a sequence's counter.
const LARGEST_CACHE: u64 = 1 << 24;

/// What `currval` and `lastval` answer.
#[derive(Clone, Debug, Default)]
pub(crate) struct Drawn {
    /// Each with its [`Sequence::first_id`], since a new sequence has nothing to do with a dropped one of its name.
    by_sequence: BTreeMap<String, (SequenceId, Value)>,
    /// The name of the sequence that `nextval` was last called on.
    last: Option<String>,
}

impl Drawn {
    fn of(&self, sequence: &Sequence) -> Option<Value> {
        let (id, value) = self.by_sequence.get(&sequence.name)?;
        (*id == sequence.first_id).then(|| value.clone())
    }

    pub(super) fn current(&self, sequence: &Sequence) -> SqlResult<Value> {
        let undefined = || not_yet_defined(&format!("currval of sequence \"{}\"", sequence.name));
        self.of(sequence).ok_or_else(undefined)
    }

    pub(super) fn last(&self, catalog: &Catalog) -> SqlResult<Value> {
        let sequence = self.last.as_ref().and_then(|name| catalog.sequence_named(name));
        sequence.and_then(|it| self.of(it)).ok_or_else(|| not_yet_defined("lastval"))
    }
}

fn not_yet_defined(what: &str) -> SqlError {
    let message = format!("{what} is not yet defined in this session");
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}

impl SessionState {
    /// The sequences that `setval` has been called on, and where they go on. That changes the
    /// catalog, which is left to the caller.
    pub fn take_restarts(&mut self) -> BTreeMap<String, Restart> {
        std::mem::take(&mut self.restarts)
    }

    /// For `DISCARD SEQUENCES`.
    pub fn discard_sequences(&mut self) {
        (self.drawn, self.cached) = Default::default();
    }

    /// For a `nextval`, or a `setval` whose value counts as drawn.
    pub(super) fn note_drawn(
        &mut self,
        call: AmbientCall,
        name: &String,
        drawn: (SequenceId, Value),
    ) {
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

    pub(super) fn set_value(&mut self, catalog: &Catalog, args: &[Value]) -> SqlResult<Value> {
        let sequence = sequence_of(catalog, args)?;
        let [_, Value::Int(value), Value::Bool(is_called)] = *args else {
            return Err(SqlError::internal("setval has the wrong arguments"));
        };
        let (range, name) = (catalog.sequence_range(sequence), &sequence.name);
        if !range.contains(&value) {
            let (min, max) = range.into_inner();
            let message = format!(
                "setval: value {value} is out of bounds for sequence \"{name}\" ({min}..{max})"
            );
            return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
        }
        self.restarts.insert(name.clone(), Restart { value, is_called });
        Ok(Value::Int(value))
    }
}

fn dropped() -> SqlError {
    SqlError::new(SqlState::UNDEFINED_TABLE, "the sequence has been dropped")
}

pub(crate) fn sequence_of<'a>(catalog: &'a Catalog, args: &[Value]) -> SqlResult<&'a Sequence> {
    let id = args.first().and_then(Value::as_int).and_then(|id| u32::try_from(id).ok());
    let sequence = id.and_then(|id| catalog.sequences.get(&SequenceId(id)));
    sequence.map(|sequence| &**sequence).ok_or_else(dropped)
}

/// Its value for a number, which counts from 0.
pub(crate) fn nth_value(catalog: &Catalog, sequence: &Sequence, n: u64) -> SqlResult<i64> {
    let value = i128::from(sequence.start) + i128::from(n) * i128::from(sequence.increment);
    within_bounds(catalog, sequence, i64::try_from(value).ok())
}

fn within_bounds(catalog: &Catalog, sequence: &Sequence, value: Option<i64>) -> SqlResult<i64> {
    let range = catalog.sequence_range(sequence);
    value.filter(|it| range.contains(it)).ok_or_else(|| {
        let (which, end) = match sequence.increment > 0 {
            true => ("maximum", range.end()),
            false => ("minimum", range.start()),
        };
        let name = &sequence.name;
        let message = format!("nextval: reached {which} value of sequence \"{name}\" ({end})");
        SqlError::new(SqlState(*b"2200H"), message)
    })
}

/// A sequence as it is now, and the catalog that has it so.
#[derive(Clone, Copy)]
struct Current<'c> {
    catalog: &'c Catalog,
    sequence: &'c Sequence,
}

/// Where a statement finds a sequence's numbers.
#[derive(Clone, Copy)]
pub(super) struct Source {
    id: SequenceId,
    /// If it is over 1, numbers are taken so many at a time, and the session keeps what is left.
    cache: u64,
}

impl Current<'_> {
    fn source(self) -> Source {
        Source {
            id: self.sequence.id,
            cache: self.sequence.cache.unsigned_abs().min(LARGEST_CACHE),
        }
    }
}

impl State<'_> {
    fn pile(&mut self, Source { id, cache }: Source) -> &mut Pile {
        match cache {
            1 => self.piles.entry(id).or_default(),
            _ => self.session.cached.entry((id, cache)).or_default(),
        }
    }

    fn add(&mut self, source: Source, numbers: Numbers) {
        // As in PostgreSQL, what a session has cached is never given again.
        self.pile(source).add(if source.cache > 1 { numbers.for_good() } else { numbers });
    }
}

impl Ambience<'_> {
    /// Sequences are outside transactions, so a snapshot's catalog does not hold for them. Drawing from one
    /// that others have restarted since would give the same values twice.
    fn current<'c>(
        &'c self,
        sequence: &'c Sequence,
        newest: &'c Catalog,
    ) -> SqlResult<Current<'c>> {
        // Only a migration's own catalog has a version that the cluster has not reached.
        let is_private = self.catalog.version > newest.version;
        let by_id = newest.sequences.get(&sequence.id).filter(|_| !is_private);
        let successor = || newest.sequence_named(&sequence.name).filter(|it| it.id > sequence.id);
        match by_id.or_else(successor) {
            Some(sequence) => Ok(Current { catalog: newest, sequence }),
            None if is_private => Ok(Current { catalog: self.catalog, sequence }),
            None => Err(dropped()),
        }
    }

    /// The lease that keeps this session from drawing. A migration that has restarted a sequence draws
    /// the same values in private.
    fn rival(state: &State, sequence: &Sequence, newest: &Catalog) -> Option<LeaseId> {
        newest.lessee(sequence.id.lock()).filter(|it| Some(*it) != state.session.lease)
    }

    /// Drops the cached numbers of sequences that have been restarted or dropped, once for each statement.
    /// A node with no bound at hand may not have heard of that.
    fn vet_cached(&self, state: &mut State) {
        if !std::mem::replace(&mut state.has_vetted, true) && !state.session.cached.is_empty() {
            let is_current = self.engine.cluster().bound().is_some();
            let is_known = |id: &SequenceId| self.catalog.sequences.contains_key(id);
            state.session.cached.retain(|(id, _), _| is_current && is_known(id));
        }
    }

    pub(super) fn next_value(&self, state: &mut State, sequence: &Sequence) -> SqlResult<Value> {
        self.environment.check_may_move_sequences()?;
        self.vet_cached(state);
        let newest = &*self.engine.cluster().schema().catalog;
        let current @ Current { catalog, sequence } = self.current(sequence, newest)?;
        if Self::rival(state, sequence, newest).is_some() {
            state.wanted = Some(Want::Release(sequence.id, sequence.name.clone()));
            return Err(SqlError::refused("a sequence is locked"));
        }
        // The statement's own `setval` takes effect when it ends, from after these numbers.
        if let Some(restart) = state.session.restarts.get_mut(&sequence.name) {
            let value = within_bounds(catalog, sequence, restart.next(sequence))?;
            *restart = Restart { value, is_called: true };
            return Ok(Value::Int(value));
        }
        if sequence.resumption == Resumption::Spent {
            return within_bounds(catalog, sequence, None).map(Value::Int);
        }
        let source = current.source();
        if state.pile(source).top().is_none()
            && let Some(numbers) = self.engine.cluster().take_numbers_here(source.id, source.cache)
        {
            state.add(source, numbers);
        }
        let Some(numbers) = state.pile(source).top() else {
            state.wanted = Some(Want::Numbers(source));
            return Err(SqlError::refused("a sequence has no numbers at hand"));
        };
        // A number past the end goes back, and is the next if the sequence is widened.
        let value = nth_value(catalog, sequence, numbers.left().start)?;
        numbers.advance();
        Ok(Value::Int(value))
    }

    /// Takes the numbers for evaluating something so many `times`, with one request for each sequence.
    /// Whatever would stop a `nextval` is left for that to find, if it is reached.
    pub async fn provide(&self, draws: &Draws, times: u64) -> SqlResult<()> {
        for (id, count) in draws.iter() {
            if let Some((source, lack @ 1..)) = self.lack(id, count * times) {
                self.fetch(source, lack).await?;
            }
        }
        Ok(())
    }

    /// How many numbers so many calls need, beyond those on the tape and at hand.
    fn lack(&self, id: SequenceId, calls: u64) -> Option<(Source, u64)> {
        self.environment.check_may_move_sequences().ok()?;
        let state = &mut *self.state.lock();
        panics::expose(|| self.vet_cached(state));
        let newest = &*self.engine.cluster().schema().catalog;
        let current = self.current(self.catalog.sequences.get(&id)?, newest).ok()?;
        let is_set = state.session.restarts.contains_key(&current.sequence.name);
        if is_set || Self::rival(state, current.sequence, newest).is_some() {
            return None;
        }
        let (source, untaped) = (current.source(), state.tape.numbers_to_draw(id, calls));
        Some((source, untaped.saturating_sub(state.pile(source).count())))
    }

    /// For a statement that ran dry, at a call that was not sure to be made.
    pub(super) async fn refill(&self, source: Source) -> SqlResult<()> {
        let count = self.state.lock().piles.entry(source.id).or_default().next_guess();
        self.fetch(source, count).await
    }

    async fn fetch(&self, source: Source, count: u64) -> SqlResult<()> {
        let numbers = self.ask_holder(source.id, count.next_multiple_of(source.cache)).await?;
        self.state.lock().add(source, numbers);
        Ok(())
    }

    async fn ask_holder(&self, sequence: SequenceId, count: u64) -> SqlResult<Numbers> {
        let numbers = panics::expose(|| self.engine.cluster().take_numbers(sequence, count));
        self.in_time(numbers).await
    }

    async fn in_time<T>(&self, call: impl Future<Output = Result<T, Unreachable>>) -> SqlResult<T> {
        let answer = timeout_at(self.deadline.at(), call).await.map_err(|_| timed_out())?;
        answer.map_err(|_| SqlError::refused("the sequencer cannot be reached"))
    }

    /// Waits for the migration that has locked the sequence of this name.
    pub(super) async fn await_release(&self, id: SequenceId, name: &str) -> SqlResult<()> {
        let (cluster, wait) = (self.engine.cluster(), Wait::new(self.environment, self.deadline));
        let locks = self.engine.locks_of(self.state.lock().session);
        locks.await_lease(cluster, id.lock(), &wait).await?;
        cluster.catalog().sequence_named(name).map(drop).ok_or_else(dropped)
    }

    pub(super) async fn find_standing(&self, sequence: SequenceId) -> SqlResult<()> {
        let (mut drawn, cluster) =
            (self.ask_holder(sequence, 0).await?.left().start, self.engine.cluster());
        // Only the sequencer remembers how far one had got that has been restarted or dropped.
        if self.is_dump && !cluster.catalog().sequences.contains_key(&sequence) {
            let census = self.in_time(cluster.census()).await?;
            drawn = census.drawn.get(&sequence).copied().unwrap_or(drawn);
        }
        self.state.lock().standings.insert(sequence, drawn);
        Ok(())
    }

    /// `SELECT * FROM` a sequence. A dump gets the one that its rows drew from, since one that has been
    /// restarted or made again may be behind them.
    pub(super) fn sequence_row(&self, name: &str) -> SqlResult<Row> {
        let newest = &*self.engine.cluster().schema().catalog;
        let sequence = self.catalog.sequence_named(name).ok_or_else(dropped)?;
        let Current { catalog, sequence } = match self.is_dump {
            true => Current { catalog: self.catalog, sequence },
            false => self.current(sequence, newest)?,
        };
        let mut state = self.state.lock();
        let Some(&drawn) = state.standings.get(&sequence.id) else {
            state.wanted = Some(Want::Standing(sequence.id));
            return Err(SqlError::refused("the sequence's holder has not been asked"));
        };
        // Numbers may have been taken past its end, which a dump could not restore.
        let (last, is_called) = match drawn.min(catalog.sequence_length(sequence)).checked_sub(1) {
            Some(last) => (nth_value(catalog, sequence, last)?, true),
            None => sequence.value_set().map_or((sequence.start, false), |it| (it, true)),
        };
        // Or its end has been moved.
        let (min, max) = catalog.sequence_range(sequence).into_inner();
        let (last, is_called) = (last.min(max).max(min), is_called || !(min..=max).contains(&last));
        Ok(vec![Value::Int(last), Value::Int(0), Value::Bool(is_called)])
    }
}
