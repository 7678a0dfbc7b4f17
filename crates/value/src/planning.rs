//! Stops binding and planning that take too long or too much memory, wherever they have got to.
//!
//! Such work is hundreds of functions that walk and copy trees, and few of them can fail. But all
//! go through a few that copy a node or list its children, and those pass a [`checkpoint`]. One that
//! finds that the work must end unwinds the stack as far as [`run`], which returns the error. That is
//! no panic: no hook runs, and nothing is logged.
//!
//! Invariant: work within [`run`] changes nothing that outlives it, so it may end at any checkpoint.
//! Anywhere else a checkpoint does nothing, and none costs a step on a [`Meter`].

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use crate::heap::{self, Account};
use crate::meter::{self, Finally, Watch};
use crate::{Meter, SqlError, SqlResult, SqlState};

/// Checkpoints between looks.
const LOOK_NODES: u64 = 1 << 10;

/// What some planning may take.
#[derive(Clone, Copy)]
pub struct Limits {
    /// Visits to nodes, each of which takes some tens of nanoseconds.
    pub nodes: u64,
    pub bytes: usize,
}

/// Where the running work's limits are reached.
#[derive(Clone, Copy)]
struct Ends {
    nodes: u64,
    net: isize,
    /// The limit behind `net`.
    bytes: usize,
}

struct Progress {
    nodes: Cell<u64>,
    next_look: Cell<u64>,
    ends: Cell<Option<Ends>>,
}

thread_local! {
    static PROGRESS: Progress = const {
        Progress { nodes: Cell::new(0), next_look: Cell::new(u64::MAX), ends: Cell::new(None) }
    };
}

/// What the stack is unwound with.
struct Stop(SqlError);

/// Runs `work` until it holds more than a statement may, or the [watch](Meter::watch) or the
/// [`Account`] around it objects. Inside other planning it is part of that, and ends with it.
pub fn run<T>(work: impl FnOnce() -> SqlResult<T>) -> SqlResult<T> {
    if PROGRESS.with(|progress| progress.ends.get().is_some()) {
        return work();
    }
    within(Limits { nodes: u64::MAX, bytes: heap::STATEMENT_BYTES }, work)
}

/// [`run`], with a watch and an account of its own.
pub fn watched<T>(watch: &dyn Watch, work: impl FnOnce() -> SqlResult<T>) -> SqlResult<T> {
    Account::default().run(|| Meter::new(u64::MAX).watch(watch, || run(work)))?
}

/// [`run`] with narrower limits, and an error of its own. Those of the work around it go on applying.
pub fn within<T>(limits: Limits, work: impl FnOnce() -> SqlResult<T>) -> SqlResult<T> {
    let outer = PROGRESS.with(|progress| {
        let (nodes, bytes) = (progress.nodes.get().saturating_add(limits.nodes), limits.bytes);
        let own = Ends { nodes, net: heap::net() + bytes as isize, bytes };
        let outer = progress.ends.get().unwrap_or(own);
        let tighter = if outer.net < own.net { outer } else { own };
        progress.ends.replace(Some(Ends { nodes: nodes.min(outer.nodes), ..tighter }))
    });
    if outer.is_none() {
        PROGRESS.with(|progress| progress.next_look.set(progress.nodes.get() + LOOK_NODES));
        heap::watch_growth();
    }
    let _restore = Finally(|| PROGRESS.with(|progress| progress.ends.set(outer)));
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|payload| {
        match payload.downcast::<Stop>() {
            Ok(stop) => Err(stop.0),
            Err(panic) => resume_unwind(panic),
        }
    })
}

/// A place at which planning may end. It is to be passed for each node that is visited or made.
#[inline]
pub fn checkpoint() {
    checkpoints(1);
}

/// A [`checkpoint`] for work that takes as long as visiting so many nodes.
#[inline]
pub fn checkpoints(nodes: u64) {
    PROGRESS.with(|progress| {
        progress.nodes.set(progress.nodes.get() + nodes);
        if progress.nodes.get() >= progress.next_look.get() {
            look(progress);
        }
    });
}

/// Within planning, ends it with the error. It is for one that says nothing about the statement, and
/// that a caller must not take for an answer to what it was trying.
pub fn insist(result: SqlResult<()>) -> SqlResult<()> {
    match (result, PROGRESS.with(|progress| progress.ends.get())) {
        (Err(error), Some(_)) => resume_unwind(Box::new(Stop(error))),
        (result, _) => result,
    }
}

pub(crate) fn look_soon() {
    PROGRESS.with(|progress| progress.next_look.set(0));
}

#[cold]
fn look(progress: &Progress) {
    let Some(ends) = progress.ends.get().filter(|_| !std::thread::panicking()) else {
        return progress.next_look.set(u64::MAX);
    };
    if let Err(error) = check(progress.nodes.get(), ends) {
        // If the caller of an inner `within` carries on, its next checkpoint looks again.
        resume_unwind(Box::new(Stop(error)));
    }
    progress.next_look.set(progress.nodes.get() + LOOK_NODES);
    heap::watch_growth();
}

fn check(nodes: u64, ends: Ends) -> SqlResult<()> {
    if nodes > ends.nodes {
        let message = "the statement is too complex: it takes too long to plan";
        return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
    }
    if heap::net() > ends.net {
        return Err(heap::too_large(ends.bytes));
    }
    meter::ask_watch()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Expr;

    fn copy_for_ever() -> SqlResult<()> {
        loop {
            drop(Expr::Not(Box::new(Expr::TRUE)).clone());
        }
    }

    #[test]
    fn work_that_cannot_fail_is_stopped_by_its_limit_or_its_watch_and_only_there() {
        let limits = Limits { nodes: 10_000, bytes: 1 << 20 };
        let stopped = within(limits, || within(limits, copy_for_ever).or_else(|_| copy_for_ever()));
        assert_eq!(stopped.unwrap_err().state, SqlState::STATEMENT_TOO_COMPLEX);
        let refuse = |_| Err(SqlError::refused("no"));
        let ignored = watched(&refuse, || within(limits, copy_for_ever).or(Ok(())));
        assert_eq!(ignored.unwrap_err().message, "no");
        let before = meter::taken();
        (0..100_000).for_each(|_| checkpoint());
        assert_eq!(meter::taken(), before);
    }
}
