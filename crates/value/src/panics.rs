//! Keeps a panic in one client's statement from ending the node.
//!
//! A node aborts on a panic, since what its threads share may have been left half changed. Work that
//! changes nothing but its own statement's state runs in [`contain`], which turns a panic into an
//! error. Such an error ends the client's connection, and so drops that state too.
//!
//! Invariants:
//!
//! - A panic is contained only if the process's panic hook has [`claim`]ed it, and so has logged and
//!   counted it. The simulator, the fuzzer and the tests have no such hook, so there every panic is
//!   a failure.
//! - None is contained while a log's entry is applied ([`never_contain`]).

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use crate::{Cause, SqlError, SqlResult};

const MESSAGE: &str = "the statement met a bug in Tributary, which a node has logged";

#[derive(Clone, Copy, PartialEq)]
enum Place {
    /// Shared state may be changing.
    Exposed,
    Contained,
    /// A panic is on its way to the [`contain`] that catches it.
    Claimed,
    /// Within [`never_contain`].
    Vital,
}

thread_local!(static PLACE: Cell<Place> = const { Cell::new(Place::Exposed) });

/// Runs `work`, which changes nothing that outlives its connection, except within [`expose`].
///
/// Of several within one another, the outermost catches. So the code between them cannot take a panic
/// for an ordinary error and carry on, as folding would, and send the expression to a log.
#[inline]
pub fn contain<T>(work: impl FnOnce() -> SqlResult<T>) -> SqlResult<T> {
    if PLACE.get() != Place::Exposed {
        return work();
    }
    PLACE.set(Place::Contained);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    match (outcome, PLACE.replace(Place::Exposed)) {
        (Ok(result), _) => result,
        (Err(_), Place::Claimed) => Err(SqlError::internal(MESSAGE).because(Cause::Panic)),
        (Err(panic), _) => resume_unwind(panic),
    }
}

/// Runs `work`, which may change shared state, so that no [`contain`] around it applies. Nor is its
/// memory the statement's.
#[inline]
pub fn expose<T>(work: impl FnOnce() -> T) -> T {
    within(Place::Exposed, || crate::heap::apart(work))
}

/// Runs `work` so that no [`contain`] applies, around it or inside it.
///
/// It is for what every replica must do alike. Nothing shows that the others panic too, since the
/// cause may be this machine's. So an error in place of the result could make this replica differ.
pub fn never_contain<T>(work: impl FnOnce() -> T) -> T {
    within(Place::Vital, work)
}

#[inline]
fn within<T>(place: Place, work: impl FnOnce() -> T) -> T {
    let outer = PLACE.get();
    PLACE.set(if outer == Place::Vital { outer } else { place });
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
        self.is(Cause::Panic)
    }
}
