//! Keeps a panic in one client's statement from ending the node.
//!
//! A node aborts on a panic, since what its threads share may have been left half changed. Work that
//! changes nothing but its own statement's state runs in [`contain`], which turns a panic into an
//! error. Such an error ends the client's connection, and so drops that state too.
//!
//! Invariant: a panic is contained only if the process's panic hook has [`claim`]ed it, and so has
//! logged and counted it. The simulator, the fuzzer and the tests have no such hook, so there every
//! panic is a failure.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use crate::{SqlError, SqlResult, SqlState};

const MESSAGE: &str = "the statement met a bug in Tributary, which a node has logged";

#[derive(Clone, Copy, PartialEq)]
enum Place {
    /// Shared state may be changing.
    Exposed,
    Contained,
    /// A panic is on its way to the nearest [`contain`].
    Claimed,
}

thread_local!(static PLACE: Cell<Place> = const { Cell::new(Place::Exposed) });

/// Runs `work`, which changes nothing that outlives its connection, except within [`expose`].
#[inline]
pub fn contain<T>(work: impl FnOnce() -> SqlResult<T>) -> SqlResult<T> {
    let outer = PLACE.replace(Place::Contained);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    match (outcome, PLACE.replace(outer)) {
        (Ok(result), _) => result,
        (Err(_), Place::Claimed) => Err(SqlError::internal(MESSAGE)),
        (Err(panic), _) => resume_unwind(panic),
    }
}

/// Runs `work`, which may change shared state, so that no [`contain`] around it applies.
#[inline]
pub fn expose<T>(work: impl FnOnce() -> T) -> T {
    let outer = PLACE.replace(Place::Exposed);
    let output = work();
    PLACE.set(outer);
    output
}

/// For a panic hook. Says whether this thread's panic will be contained; if not, the process must end.
pub fn claim() -> bool {
    let is_contained = PLACE.get() == Place::Contained;
    if is_contained {
        PLACE.set(Place::Claimed);
    }
    is_contained
}

impl SqlError {
    /// Whether it stands for a contained panic, here or on the node that it came from.
    pub fn is_panic(&self) -> bool {
        self.state == SqlState::INTERNAL_ERROR && self.message.starts_with(MESSAGE)
    }
}
