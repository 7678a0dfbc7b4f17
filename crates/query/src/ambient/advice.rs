//! A statement's calls about advisory locks, which its evaluation cannot wait for.
//!
//! The evaluation notes a call and stops, the call is made, and the evaluation starts again with that answer on
//! its tape. So that thousands of calls do not take as many evaluations, it may go on with a *guess*, and note more.
//!
//! Invariant: a call is made only if all guesses before it were right. Nothing else is done or drawn after a guess.

use tributary_value::{Advisory, AmbientCall, Row, SqlError, SqlResult, SqlState, Value};

use super::{Ambience, SessionState, State, Want};

#[derive(Default)]
pub(super) struct Guess {
    /// Whether the last call said false.
    is_no: bool,
    /// How many guesses in a row have been right. So many more are risked.
    streak: usize,
}

impl Guess {
    fn at(&self, call: Advisory) -> Value {
        match call {
            Advisory::Lock { waits: true, .. } | Advisory::UnlockAll => Value::text(""),
            _ => Value::Bool(!self.is_no),
        }
    }
}

/// What the latest statement has done to its session's locks, while it may yet fail.
#[derive(Clone, Debug, Default)]
pub(super) struct Untold {
    /// The key of each that it has taken, and whether that is shared.
    taken: Vec<(Row, bool)>,
    has_released: bool,
}

impl Untold {
    fn note(&mut self, call: Advisory, key: &[Value], answer: &Value) {
        match call {
            _ if *answer == Value::Bool(false) => {}
            Advisory::Lock { for_session: false, .. } => {}
            Advisory::Lock { is_shared, .. } => self.taken.push((key.to_vec(), is_shared)),
            Advisory::Unlock { is_shared } => {
                match self.taken.iter().rposition(|it| it.0 == key && it.1 == is_shared) {
                    Some(at) => drop(self.taken.remove(at)),
                    None => self.has_released = true,
                }
            }
            // It is harmless to do this again.
            Advisory::UnlockAll => self.taken.clear(),
        }
    }
}

impl SessionState {
    /// The client may now rely on what the latest statement did to its advisory locks.
    pub fn keep_advice(&mut self) {
        self.untold = Untold::default();
    }

    /// After the latest statement, or its implicit commit, has failed with `error`. If that says that nothing
    /// happened, its advisory locks are given back. A release cannot be undone, and makes the outcome unknown.
    pub fn take_back_advice(&mut self, error: SqlError) -> SqlError {
        let Untold { taken, has_released } = std::mem::take(&mut self.untold);
        if let (SqlState::REFUSED | SqlState::QUERY_CANCELED, Some(locks)) =
            (error.state, &self.locks)
        {
            taken.iter().for_each(|(key, is_shared)| locks.give_back(key, *is_shared));
        }
        match has_released && error.state == SqlState::REFUSED {
            true => SqlError { state: SqlState::OUTCOME_UNKNOWN, ..error },
            false => error,
        }
    }
}

pub(super) fn unasked() -> SqlError {
    SqlError::refused("the lock's leader has not been asked")
}

impl State<'_> {
    /// Notes a call that the tape has no answer for.
    pub(super) fn put_off(&mut self, call: Advisory, key: &[Value]) -> SqlResult<Value> {
        let Want::Advice(calls) = self.wanted.get_or_insert(Want::Advice(Vec::new())) else {
            return Err(unasked());
        };
        let guesses = self.guess.streak;
        if calls.len() <= guesses {
            calls.push((call, key.to_vec()));
        }
        if calls.len() <= guesses { Ok(self.guess.at(call)) } else { Err(unasked()) }
    }
}

impl Ambience<'_> {
    /// Makes `calls`, and puts their answers on the tape for the next evaluation.
    pub(super) async fn advise(&self, calls: Vec<(Advisory, Row)>) -> SqlResult<()> {
        let outside = || SqlError::unsupported("an advisory lock outside a query or a write");
        let locking = self.locking.ok_or_else(outside)?;
        locking.note_guessing(false);
        self.state.lock().session.locks.iter().for_each(|it| self.environment.watch_advisory(it));
        for (nth, (call, key)) in calls.into_iter().enumerate() {
            if nth > 0 {
                self.watch(u64::MAX)?;
            }
            let answer = locking.advise(call, &key).await?;
            let State { session, tape, guess, .. } = &mut *self.state.lock();
            session.untold.note(call, &key, &answer);
            session.lasting_calls +=
                u64::from(!matches!(call, Advisory::Lock { for_session: false, .. }));
            if let (Advisory::Unlock { is_shared }, Value::Bool(false)) = (call, &answer) {
                let kind = if is_shared { "ShareLock" } else { "ExclusiveLock" };
                session.warnings.push(format!("you don't own a lock of type {kind}"));
            }
            let was_right = answer == guess.at(call);
            tape.tracks.entry((AmbientCall::Advisory(call), key)).or_default().answers.push(answer);
            if !was_right {
                (guess.is_no, guess.streak) = (!guess.is_no, 0);
                break;
            }
            guess.streak += 1;
        }
        Ok(())
    }
}
