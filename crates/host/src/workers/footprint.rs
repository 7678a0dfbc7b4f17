//! The memory that a client's task is likely to touch, which its worker fetches while the task before it runs.
//!
//! Among thousands of connections, each has left the core's cache by the time of its next request. The task would then
//! miss some thirty times, one after another, and that takes longer than all its instructions (journal/footprints.md).
//!
//! Invariant: only speed depends on a footprint. Its addresses are never read through, so any may be stale.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use prefetch_index::prefetch_index;

const LINE: usize = 64;
/// They fill one line.
const REGIONS: usize = 8;

thread_local! {
    /// The regions that the running task has named in this turn, and then zeros.
    static NAMED: [Cell<usize>; REGIONS] = const { [const { Cell::new(0) }; REGIONS] };
}

/// Each region is the address of its first line plus its number of lines, or zero. Only its own task writes to it.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct Footprint([AtomicUsize; REGIONS]);

/// Says that the running client's task will touch `place` for every request, from now on.
pub fn always_touches<T: ?Sized>(place: &T) {
    NAMED.with(|named| named.iter().find(|it| it.get() == 0).map(|it| it.set(region(place))));
}

#[inline]
fn fetch(region: usize) {
    (0..region % LINE).for_each(|line| prefetch(region - region % LINE + line * LINE));
}

/// Starts to fetch `place`, which is small.
pub(super) fn fetch_now<T>(place: &T) {
    fetch(region(place));
}

fn region<T: ?Sized>(place: &T) -> usize {
    let start = std::ptr::from_ref(place).addr();
    let lines = (start % LINE + size_of_val(place)).div_ceil(LINE);
    start - start % LINE + lines.min(LINE - 1)
}

#[inline]
pub(super) fn prefetch(address: usize) {
    let nothing: &[u8] = &[];
    prefetch_index(nothing, address.wrapping_sub(nothing.as_ptr().addr()));
}

impl Footprint {
    /// Runs a client's task, and takes down what it says.
    pub fn record<F: Future>(&self, mut task: Pin<&mut F>) -> impl Future<Output = F::Output> {
        poll_fn(move |context| {
            let polled = task.as_mut().poll(context);
            if NAMED.with(|named| named[0].get() != 0) {
                self.take_down();
            }
            polled
        })
    }

    #[cold]
    fn take_down(&self) {
        let named = NAMED.with(|named| named.each_ref().map(Cell::take));
        let free = self.0.iter().filter(|slot| slot.load(Relaxed) == 0);
        free.zip(named).for_each(|(slot, region)| slot.store(region, Relaxed));
    }

    /// Starts to fetch what the task always touches.
    pub fn fetch(&self) {
        self.0.iter().for_each(|region| fetch(region.load(Relaxed)));
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use super::*;

    fn covers<T>(footprint: &Footprint, place: &T) -> bool {
        let start = std::ptr::from_ref(place).addr();
        footprint.0.iter().map(|it| it.load(Relaxed)).any(|region| {
            let first = region - region % LINE;
            first <= start && start + size_of::<T>() <= first + region % LINE * LINE
        })
    }

    #[tokio::test]
    async fn a_task_keeps_what_it_has_named_in_any_of_its_turns() {
        let (footprint, places) = (Footprint::default(), [[1_u8; 1000]; 3]);
        let task = pin!(async {
            always_touches(&places[0]);
            tokio::task::yield_now().await;
            always_touches(&places[1]);
        });
        footprint.record(task).await;
        assert_eq!(places.each_ref().map(|it| covers(&footprint, it)), [true, true, false]);
    }
}
