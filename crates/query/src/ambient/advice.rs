//! A statement's calls about advisory locks, which its evaluation cannot wait for.
//!
//! The evaluation notes a call and stops, the call is made, and the evaluation starts again with that answer on
//! its tape. So that thousands of calls do not take as many evaluations, it may go on with a *guess*, and note more.
//!
//! Invariant: a call is made only if all guesses before it were right. Nothing else is done or drawn after a guess.

use tributary_value::{Advisory, AmbientCall, Row, SqlError, SqlResult, Value};

use super::{Ambience, State, Want};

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
                self.watch()?;
            }
            let answer = locking.advise(call, &key).await?;
            let State { session, tape, guess, .. } = &mut *self.state.lock();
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
