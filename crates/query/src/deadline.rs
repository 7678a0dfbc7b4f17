//! The one deadline of a session's statement, which all of its steps share.
//!
//! A timeout that the client has chosen is the *limit*, which no step puts off. The default timeout is there
//! for a cluster in trouble. So it stands still behind other lockers, and DDL and `COPY` allow each step its own time.
//!
//! A statement is *too slow* only if most of its timeout went to *turns*: counted amounts of its own work, each timed
//! without its waits. The longest turn is left out, since its process may have been paused in that.
//!
//! Invariant: a statement may be dropped at any wait, unless it is [shielded](Deadline::shield). Whatever waits
//! under a shield ends by the deadline itself.

use std::future::poll_fn;
use std::pin::Pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tributary_shard::{WriteError, Written};
use tributary_value::{SqlError, SqlResult, SqlState};

/// When a statement has to end.
pub struct Deadline(Mutex<Clock>);

struct Clock {
    /// Where it would end if it had never stood still.
    end: Instant,
    limit: Option<Instant>,
    stopped: Duration,
    stopped_since: Option<Instant>,
    began: Instant,
    turns: Turns,
    is_shielded: bool,
}

/// What the turns since it began have taken.
#[derive(Default)]
struct Turns {
    longest: Duration,
    others: Duration,
    /// Of the one under way, apart from the time since it is `running`.
    unfinished: Duration,
    running: Option<Instant>,
    /// Whether the work is about to let others run, with nothing to wait for.
    gives_way: bool,
}

impl Turns {
    fn add(&mut self, turn: Duration) {
        self.others += turn.min(self.longest);
        self.longest = turn.max(self.longest);
    }

    fn stop(&mut self) {
        self.unfinished += self.running.take().map_or(Duration::ZERO, |since| since.elapsed());
    }
}

impl Clock {
    fn new(timeout: Duration, is_chosen: bool) -> Clock {
        let now = Instant::now();
        Clock {
            end: now + timeout,
            limit: is_chosen.then_some(now + timeout),
            stopped: Duration::ZERO,
            stopped_since: None,
            began: now,
            turns: Turns::default(),
            is_shielded: false,
        }
    }

    fn within_limit(&self, time: Instant) -> Instant {
        self.limit.map_or(time, |limit| limit.min(time))
    }

    fn at(&self, now: Instant) -> Instant {
        self.within_limit(self.end + self.stopped + (now - self.stopped_since.unwrap_or(now)))
    }

    fn is_spent_on_work(&self, now: Instant) -> bool {
        let allowed = self.limit.unwrap_or(self.end) - self.began;
        now >= self.limit.unwrap_or(self.at(now)) && 2 * self.turns.others > allowed
    }
}

/// One that has passed.
impl Default for Deadline {
    fn default() -> Self {
        Self(Mutex::new(Clock::new(Duration::ZERO, false)))
    }
}

impl Deadline {
    /// Begins the next statement.
    pub fn start(&self, timeout: Duration, is_chosen: bool) {
        *self.0.lock() = Clock::new(timeout, is_chosen);
    }

    /// As things stand. A wait for a lock may put it off.
    pub fn at(&self) -> Instant {
        self.0.lock().at(Instant::now())
    }

    /// Tells one statement from the next.
    pub fn began(&self) -> Instant {
        self.0.lock().began
    }

    /// Whether the statement has to end now.
    pub fn has_passed(&self) -> bool {
        let now = Instant::now();
        now >= self.0.lock().at(now)
    }

    /// Fails if it has passed.
    pub fn check(&self) -> SqlResult<()> {
        if self.has_passed() { Err(timed_out()) } else { Ok(()) }
    }

    /// The time after `patience`, or the limit if that comes first.
    pub fn within_limit(&self, patience: Duration) -> Instant {
        self.0.lock().within_limit(Instant::now() + patience)
    }

    /// Gives the next step so long, within the limit.
    pub fn allow(&self, patience: Duration) {
        let (clock, now) = (&mut *self.0.lock(), Instant::now());
        (clock.end, clock.stopped) = (now + patience, Duration::ZERO);
        if clock.limit.is_none() {
            (clock.began, clock.turns) = (now, Turns::default());
        }
    }

    /// Leaves at least `grace` before the limit, for taking back what the statement has done.
    pub fn leave(&self, grace: Duration) {
        let limit = &mut self.0.lock().limit;
        *limit = limit.map(|limit| limit.max(Instant::now() + grace));
    }

    /// Stops the clock, though not the limit, until the result is dropped.
    pub fn pause(&self) -> Pause<'_> {
        self.0.lock().stopped_since = Some(Instant::now());
        Pause(self)
    }

    /// Keeps the statement from being dropped while it may be taking effect.
    pub fn shield(&self) -> Shield<'_> {
        Shield { deadline: self, stays: std::mem::replace(&mut self.0.lock().is_shielded, true) }
    }

    /// See [`Deadline::shield`].
    pub fn is_shielded(&self) -> bool {
        self.0.lock().is_shielded
    }

    /// Notes a turn of work that cannot wait, and so times itself.
    pub fn note_turn(&self, took: Duration) {
        self.0.lock().turns.add(took);
    }

    /// Times the turns of `work`, which has to [end](Self::end_turn) them.
    pub(crate) async fn time_turns<F: Future>(&self, mut work: Pin<&mut F>) -> F::Output {
        self.0.lock().turns.running = None;
        poll_fn(|context| {
            self.0.lock().turns.running.get_or_insert_with(Instant::now);
            let poll = work.as_mut().poll(context);
            let turns = &mut self.0.lock().turns;
            if !std::mem::take(&mut turns.gives_way) || poll.is_ready() {
                turns.stop();
            }
            poll
        })
        .await
    }

    /// The work has got through another turn. If it now `gives_way` to other tasks, that is no wait.
    pub(crate) fn end_turn(&self, gives_way: bool) {
        let (turns, now) = (&mut self.0.lock().turns, Instant::now());
        let Some(since) = &mut turns.running else { return };
        let took = std::mem::take(&mut turns.unfinished) + (now - std::mem::replace(since, now));
        turns.add(took);
        turns.gives_way |= gives_way;
    }

    /// For how long the work has neither waited nor ended a turn.
    pub(crate) fn running_for(&self) -> Duration {
        self.0.lock().turns.running.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// What to tell the client of a statement that failed with `error`. One whose time went mostly to its own
    /// work would time out again, so it must not be invited to retry.
    pub fn as_told(&self, error: SqlError) -> SqlError {
        if error.state != SqlState::REFUSED || !self.0.lock().is_spent_on_work(Instant::now()) {
            return error;
        }
        SqlError { state: SqlState::QUERY_CANCELED, ..error }
            .with_hint("It needs more time than statement_timeout allows.")
    }
}

/// See [`Deadline::pause`].
pub struct Pause<'a>(&'a Deadline);

impl Pause<'_> {
    /// Settles whether the time since the last call `is_excused`, and takes back earlier time that was `misjudged`.
    pub(crate) fn account(&self, is_excused: bool, misjudged: Duration) {
        let (clock, now) = (&mut *self.0.0.lock(), Instant::now());
        let since = clock.stopped_since.replace(now).filter(|_| is_excused);
        clock.stopped = clock.stopped.saturating_sub(misjudged) + (now - since.unwrap_or(now));
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        self.account(true, Duration::ZERO);
        self.0.0.lock().stopped_since = None;
    }
}

/// Dropping it leaves the statement as it was before, unless it has been kept.
#[must_use]
pub struct Shield<'a> {
    deadline: &'a Deadline,
    stays: bool,
}

impl Shield<'_> {
    /// If so, it lasts as long as the statement, or as a shield that it is under.
    pub fn keep_if(mut self, may_have_effect: bool) {
        self.stays |= may_have_effect;
    }

    pub(crate) fn keep_for(self, written: Option<&Written>) {
        self.keep_if(
            written.is_some_and(|it| matches!(it.result, Ok(_) | Err(WriteError::Unknown))),
        );
    }
}

impl Drop for Shield<'_> {
    fn drop(&mut self) {
        self.deadline.0.lock().is_shielded = self.stays;
    }
}

/// The error of a statement whose deadline has passed. See [`Deadline::as_told`].
pub fn timed_out() -> SqlError {
    SqlError::refused("canceling statement due to statement timeout")
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::time::{advance, sleep};

    use super::*;

    const TURN: Duration = Duration::from_millis(10);

    async fn state_after(work: impl AsyncFn(&Deadline)) -> SqlState {
        let deadline = Deadline::default();
        deadline.start(10 * TURN, true);
        let work = async {
            while !deadline.has_passed() {
                work(&deadline).await;
            }
        };
        deadline.time_turns(pin!(work)).await;
        deadline.as_told(timed_out()).state
    }

    #[tokio::test(start_paused = true)]
    async fn no_wait_counts_as_work() {
        let waiting = async |deadline: &Deadline| {
            sleep(TURN).await;
            deadline.end_turn(false);
        };
        assert_eq!(state_after(waiting).await, SqlState::REFUSED);
    }

    #[tokio::test(start_paused = true)]
    async fn many_turns_are_work_but_one_may_be_a_pause() {
        for (turn, state) in [(TURN, SqlState::QUERY_CANCELED), (9 * TURN, SqlState::REFUSED)] {
            let working = async |deadline: &Deadline| {
                let turn = if deadline.began().elapsed().is_zero() { turn } else { TURN };
                deadline.end_turn(true);
                advance(turn).await;
            };
            assert_eq!(state_after(working).await, state);
        }
    }
}
