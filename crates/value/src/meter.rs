//! Counts what evaluating costs, and stops an evaluation that costs too much.
//!
//! The unit is a *step*, which is at most about a nanosecond of work. A byte that is made costs
//! [`STEPS_PER_BYTE`], so a bound on steps is a bound on memory too.
//!
//! Invariants:
//!
//! - The count depends only on the expressions and their inputs: never on a clock, the machine, or
//!   what the thread did before. So every replica reaches the same verdict.
//! - No one evaluation takes more than [`EVALUATION_STEPS`], whether or not anyone holds a
//!   [`Meter`], and no value that it makes weighs more than [`MAX_VALUE_BYTES`].
//!
//! Evaluation never suspends, so the count is kept by the thread, and costs an addition. It would
//! otherwise have to be passed through every cast, parser and operator.

use std::cell::{Cell, OnceCell};
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};

use crate::{SqlError, SqlResult, SqlState, heap};

/// The most that one expression may take for one row: about a second, or 256 MiB made.
pub const EVALUATION_STEPS: u64 = 1 << 30;
pub const STEPS_PER_BYTE: u64 = 4;
/// The most that a value may [weigh](crate::Value::weight).
pub const MAX_VALUE_BYTES: usize = 64 << 20;
/// Work is watched, and lets other tasks run, about this often.
const TURN_STEPS: u64 = 1 << 20;

struct Count {
    /// Every step that this thread has taken.
    taken: Cell<u64>,
    /// Where the running [`Meter`] is used up.
    meter_ends: Cell<u64>,
    /// Where the running evaluation is used up.
    evaluation_ends: Cell<u64>,
    /// Changes whenever a [`Meter`] starts to run.
    run: Cell<u64>,
    /// Whether the running evaluation is one that must not fail.
    is_total: Cell<bool>,
    /// Null unless the running work has a [`Watch`], and where that is next asked.
    watching: Cell<*const Watching<'static>>,
    next_look: Cell<u64>,
}

thread_local! {
    static COUNT: Count = const {
        Count {
            taken: Cell::new(0),
            meter_ends: Cell::new(u64::MAX),
            evaluation_ends: Cell::new(u64::MAX),
            run: Cell::new(0),
            is_total: Cell::new(false),
            watching: Cell::new(std::ptr::null()),
            next_look: Cell::new(u64::MAX),
        }
    };
}

/// A budget for many evaluations together, such as those of one write.
///
/// ```
/// # use tributary_value::{Meter, meter};
/// let mut meter = Meter::new(1000);
/// assert!(meter.run(|| meter::spend(600)).is_ok());
/// assert!(meter.run(|| meter::spend(600)).is_err());
/// ```
#[derive(Clone, Debug)]
pub struct Meter {
    limit: u64,
    used: u64,
}

impl Meter {
    pub fn new(limit: u64) -> Meter {
        Meter { limit, used: 0 }
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    /// Runs `work`, in which every evaluation and every [`spend`] fails with `54000` once this
    /// meter, or one that it runs inside, is used up.
    pub fn run<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let start = taken();
        let ends = start.saturating_add(self.limit.saturating_sub(self.used));
        let outer = COUNT.with(|count| {
            count.run.set(count.run.get() + 1);
            count.meter_ends.replace(ends.min(count.meter_ends.get()))
        });
        let _restore = Finally(|| COUNT.with(|count| count.meter_ends.set(outer)));
        let output = work();
        self.used += taken() - start;
        output
    }
}

/// Also runs if a test catches a panic, so that the thread's next evaluation is not affected.
pub(crate) struct Finally<F: FnMut()>(pub F);

impl<F: FnMut()> Drop for Finally<F> {
    #[inline]
    fn drop(&mut self) {
        self.0();
    }
}

/// The steps that this thread has ever taken. Only the difference across code that does not
/// suspend means anything.
#[inline]
pub fn taken() -> u64 {
    COUNT.with(|count| count.taken.get())
}

/// Counts work that cannot fail. The next [`spend`] does, if it was too much.
#[inline]
pub fn count(steps: u64) {
    COUNT.with(|count| count.taken.set(count.taken.get() + steps));
}

/// Counts work that is about to be done, or fails if it is too much. `spend(0)` only checks.
#[inline]
pub fn spend(steps: u64) -> SqlResult<()> {
    COUNT.with(|count| {
        let mark = count.meter_ends.get().min(count.evaluation_ends.get());
        let taken = count.taken.get().saturating_add(steps);
        if taken >= mark.min(count.next_look.get()) && !count.is_total.get() {
            return look(count, taken);
        }
        count.taken.set(taken);
        Ok(())
    })
}

/// [`spend`]s for so many bytes that are made.
#[inline]
pub fn make(bytes: usize) -> SqlResult<()> {
    spend(bytes as u64 * STEPS_PER_BYTE)
}

#[cold]
fn used_up(count: &Count) -> SqlError {
    let message = match count.meter_ends.get() < count.evaluation_ends.get() {
        true => "the statement takes too much time or memory",
        false => "an expression takes too much time or memory",
    };
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
}

/// Fails if a value that weighs so much may not be made.
#[inline]
pub fn check_size(bytes: usize) -> SqlResult<()> {
    if bytes > MAX_VALUE_BYTES && !COUNT.with(|count| count.is_total.get()) {
        let message = format!("a value would be larger than {} MiB", MAX_VALUE_BYTES >> 20);
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(())
}

/// Runs `work` as one evaluation, or as part of the one that is running.
#[inline]
pub(crate) fn evaluation<T>(work: impl FnOnce() -> T) -> T {
    let is_outermost = COUNT.with(|count| {
        let is_outermost = count.evaluation_ends.get() == u64::MAX;
        if is_outermost {
            count.evaluation_ends.set(count.taken.get() + EVALUATION_STEPS);
        }
        is_outermost
    });
    let _restore = Finally(|| {
        if is_outermost {
            COUNT.with(|count| count.evaluation_ends.set(u64::MAX));
        }
    });
    work()
}

/// Runs `work`, whose cost is bounded by its form, and counts it without ever stopping it.
#[inline]
pub fn total<T>(work: impl FnOnce() -> T) -> T {
    let outer = COUNT.with(|count| count.is_total.replace(true));
    let _restore = Finally(|| COUNT.with(|count| count.is_total.set(outer)));
    work()
}

/// Proof that something which the thread keeps, such as a compiled pattern, has been paid for.
///
/// Whether the thread happens to have it must not change a verdict. So each [`Meter::run`] pays for
/// it once, and each evaluation is allowed that much less each time, as if it had been made again.
#[derive(Default)]
pub(crate) struct Receipt(Option<u64>);

impl Receipt {
    pub fn pay(&mut self, steps: u64) -> SqlResult<()> {
        let run = COUNT.with(|count| count.run.get());
        if self.0 != Some(run) {
            spend(steps)?;
            self.0 = Some(run);
            return Ok(());
        }
        COUNT.with(|count| match count.evaluation_ends.get() {
            u64::MAX => {}
            ends => count.evaluation_ends.set(ends.saturating_sub(steps)),
        });
        spend(0)
    }
}

/// Is asked now and then whether work may go on, and told how many steps it has taken.
pub trait Watch: Fn(u64) -> SqlResult<()> {}

impl<F: Fn(u64) -> SqlResult<()>> Watch for F {}

/// The watch of the work that the thread is doing.
struct Watching<'a> {
    watch: &'a dyn Watch,
    /// The steps that the work took in its earlier turns, and where this turn began.
    earlier: u64,
    started: u64,
    verdict: OnceCell<SqlError>,
}

impl Meter {
    /// [`Meter::run`] for work that `watch` may also stop, for reasons that need not be the same
    /// elsewhere, such as a timeout.
    ///
    /// Once the work is stopped or the meter used up, the result is that error whatever the work
    /// made of it. So code that ignores a failed evaluation cannot turn it into a wrong answer.
    pub fn watch<T>(&mut self, watch: &dyn Watch, work: impl FnOnce() -> T) -> SqlResult<T> {
        let (earlier, started) = (self.used, taken());
        let watching = Watching { watch, earlier, started, verdict: OnceCell::new() };
        let outer = COUNT.with(|count| {
            let first_look = started + (TURN_STEPS - earlier % TURN_STEPS);
            let pointer = std::ptr::from_ref(&watching).cast();
            (count.watching.replace(pointer), count.next_look.replace(first_look))
        });
        let _restore = Finally(|| {
            COUNT.with(|count| {
                count.watching.set(outer.0);
                count.next_look.set(outer.1);
            });
        });
        self.run(|| {
            let output = work();
            spend(0).map(|()| output)
        })
    }

    /// [`Meter::watch`] for each of a future's turns. Once it is stopped it is not polled again.
    pub async fn supervise<T>(
        mut self,
        watch: impl Watch,
        work: impl Future<Output = SqlResult<T>>,
    ) -> SqlResult<T> {
        let mut work = pin!(work);
        let turn = move |context: &mut Context| {
            let poll = self.watch(&watch, || work.as_mut().poll(context));
            poll.unwrap_or_else(|error| Poll::Ready(Err(error)))
        };
        poll_fn(turn).await
    }
}

fn with_watching<T>(count: &Count, read: impl FnOnce(&Watching) -> T) -> Option<T> {
    // SAFETY: only `Meter::watch` sets this thread's pointer, to a value that outlives the setting.
    unsafe { count.watching.get().as_ref() }.map(read)
}

/// Whether work that is [supervised](Meter::supervise) should let other tasks run.
#[inline]
pub fn is_turn_over() -> bool {
    let is_over = |count: &Count| with_watching(count, |it| taken() - it.started >= TURN_STEPS);
    COUNT.with(is_over).unwrap_or(false)
}

/// Has the next [`spend`] ask the watch, if there is one.
pub(crate) fn look_soon() {
    COUNT.with(|count| with_watching(count, |_| count.next_look.set(0)));
}

/// Asks the watch now, if there is one, whatever the meter has left.
pub fn ask_watch() -> SqlResult<()> {
    look_soon();
    COUNT.with(|count| verdict(count, count.taken.get()))
}

/// The watch's. It also covers the memory of the running [account](heap::Account).
fn verdict(count: &Count, taken: u64) -> SqlResult<()> {
    let verdict = with_watching(count, |it| {
        if it.verdict.get().is_none() && taken >= count.next_look.get() {
            count.next_look.set(taken.saturating_add(TURN_STEPS));
            let used = it.earlier + (count.taken.get() - it.started);
            if let Err(error) = (it.watch)(used).and_then(|()| heap::check()) {
                _ = it.verdict.set(error);
                count.next_look.set(0);
            }
        }
        it.verdict.get().cloned()
    });
    verdict.flatten().map_or(Ok(()), Err)
}

/// The rest of [`spend`], when some mark has been reached.
#[cold]
fn look(count: &Count, taken: u64) -> SqlResult<()> {
    verdict(count, taken)?;
    let ends = count.meter_ends.get().min(count.evaluation_ends.get());
    if taken >= ends {
        // Work that is refused is not done, but all that follows must be refused too.
        count.taken.set(count.taken.get().max(ends));
        return Err(used_up(count));
    }
    count.taken.set(taken);
    Ok(())
}
