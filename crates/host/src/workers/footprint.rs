//! The memory that a client's task is likely to touch, which its worker fetches while the task before it runs.
//!
//! Among thousands of connections, each has left the core's cache by the time of its next request. The task would then
//! miss some thirty times, one after another, and that takes longer than all its instructions (journal/footprints.md).
//!
//! Invariant: only speed depends on a footprint. Its addresses are never read through, so any may be stale.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use prefetch_index::prefetch_index;

const LINE: usize = 64;
/// With its count of changes, a footprint takes three lines itself.
const LASTING: usize = 7;
const PASSING: usize = 16;

thread_local! {
    static RUNNING: RefCell<Option<Arc<Footprint>>> = const { RefCell::new(None) };
}

/// Each region is the address of its first line plus its number of lines, or zero. Only its own task writes to it.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct Footprint {
    lasting: [AtomicUsize; LASTING],
    changes: AtomicUsize,
    passing: [AtomicUsize; PASSING],
}

/// Says that the running client's task will touch `place` for every request, from now on.
pub fn always_touches<T: ?Sized>(place: &T) {
    let is_free = |slot: &&AtomicUsize| slot.load(Relaxed) == 0;
    with_running(|it| it.lasting.iter().find(is_free).map(|it| it.store(region(place), Relaxed)));
}

/// Says that it has touched `place`, and may again. Only the latest few are remembered.
#[inline]
pub fn touches<T: ?Sized>(place: &T) {
    let region = region(place);
    with_running(|Footprint { changes, passing, .. }| {
        if passing.iter().all(|slot| slot.load(Relaxed) != region) {
            passing[changes.fetch_add(1, Relaxed) % PASSING].store(region, Relaxed);
        }
    });
}

/// Starts to fetch what the running task has touched lately. Before a system call, that costs next to nothing.
pub(super) fn fetch_passing() {
    with_running(|it| fetch(&it.passing));
}

fn fetch(regions: &[AtomicUsize]) {
    for region in regions.iter().map(|it| it.load(Relaxed)) {
        (0..region % LINE).for_each(|line| prefetch(region - region % LINE + line * LINE));
    }
}

/// Starts to fetch `place`, which is small.
pub(super) fn fetch_now<T>(place: &T) {
    fetch(&[region(place).into()]);
}

fn with_running<T>(act: impl FnOnce(&Footprint) -> T) {
    RUNNING.with_borrow(|running| running.as_deref().map(act));
}

fn region<T: ?Sized>(place: &T) -> usize {
    let start = std::ptr::from_ref(place).addr();
    let lines = (start % LINE + size_of_val(place)).div_ceil(LINE);
    start - start % LINE + lines.min(LINE - 1)
}

fn prefetch(address: usize) {
    let nothing: &[u8] = &[];
    prefetch_index(nothing, address.wrapping_sub(nothing.as_ptr().addr()));
}

impl Footprint {
    /// Runs a client's task, and takes down what it says.
    pub fn record<F: Future>(
        self: Arc<Self>,
        mut task: Pin<&mut F>,
    ) -> impl Future<Output = F::Output> {
        let (mut own, mut is_new) = (Some(self), true);
        poll_fn(move |context| {
            RUNNING.set(own.take());
            if std::mem::take(&mut is_new) {
                always_touches(&*task);
                always_touches(&own);
            }
            let polled = task.as_mut().poll(context);
            own = RUNNING.take();
            polled
        })
    }

    /// Starts to fetch what the task always touches.
    pub fn fetch(&self) {
        fetch(&self.lasting);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    fn covers<T>(regions: &[AtomicUsize], place: &T) -> bool {
        let start = std::ptr::from_ref(place).addr();
        regions.iter().map(|it| it.load(Relaxed)).any(|region| {
            let first = region - region % LINE;
            first <= start && start + size_of::<T>() <= first + region % LINE * LINE
        })
    }

    #[test]
    fn a_task_keeps_what_it_always_touches_and_the_latest_of_the_rest() {
        let (footprint, session, statements) =
            (Arc::<Footprint>::default(), [1_u8; 1000], [[2_u8; 2 * LINE]; PASSING + 1]);
        let task = pin!(async {
            always_touches(&session);
            statements.iter().for_each(touches);
            (0..PASSING).for_each(|_| touches(&statements[PASSING]));
        });
        footprint.clone().record(task).now_or_never().unwrap();
        touches(&statements[0]);
        assert!(covers(&footprint.lasting, &session));
        assert!(!covers(&footprint.passing, &statements[0]));
        assert!(statements[1..].iter().all(|it| covers(&footprint.passing, it)));
    }
}
