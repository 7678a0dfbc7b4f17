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

use std::cell::Cell;

use crate::{SqlError, SqlResult, SqlState};

/// The most that one expression may take for one row: about a second, or 256 MiB made.
pub const EVALUATION_STEPS: u64 = 1 << 30;
pub const STEPS_PER_BYTE: u64 = 4;
/// The most that a value may [weigh](crate::Value::weight).
pub const MAX_VALUE_BYTES: usize = 64 << 20;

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
}

thread_local! {
    static COUNT: Count = const {
        Count {
            taken: Cell::new(0),
            meter_ends: Cell::new(u64::MAX),
            evaluation_ends: Cell::new(u64::MAX),
            run: Cell::new(0),
            is_total: Cell::new(false),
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
struct Finally<F: FnMut()>(F);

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
        let ends = count.meter_ends.get().min(count.evaluation_ends.get());
        let taken = count.taken.get().saturating_add(steps);
        if taken >= ends && !count.is_total.get() {
            // Work that is refused is not done, but all that follows must be refused too.
            count.taken.set(count.taken.get().max(ends));
            return Err(used_up(count));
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
