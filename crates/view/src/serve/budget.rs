//! Bounds what fills cost, each and together.
//!
//! A fill holds all its rows until it ends, so what it has read and made is what it holds.
//!
//! Invariant: a fill gives back its share when it is dropped. A small one never takes any, so large
//! ones cannot get it refused.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tributary_host::workers::is_one_too_many;
use tributary_value::{Cause, Meter, SqlError, SqlResult, meter};

/// For one fill: about a second, or 256 MiB. Past it, the fill fails with `54000`.
const MOST_STEPS: u64 = 1 << 30;
/// For all of a node's fills: four of the largest.
const MOST_BYTES_IN_ALL: usize = 1 << 30;
/// One more, for resident keys alone, so that misses cannot keep those waiting.
const RESERVED_BYTES: usize = 1 << 28;

/// The bytes that a node's large fills hold.
#[derive(Default)]
pub struct FillBudget(AtomicUsize);

impl FillBudget {
    pub async fn run<T>(
        &self,
        is_owed: bool,
        fill: impl Future<Output = SqlResult<T>>,
    ) -> SqlResult<T> {
        let most = MOST_BYTES_IN_ALL + if is_owed { RESERVED_BYTES } else { 0 };
        let share = Share { all: &self.0, most, own: AtomicUsize::new(0) };
        Meter::new(MOST_STEPS).supervise(|steps| share.grow(steps), fill).await
    }
}

struct Share<'a> {
    all: &'a AtomicUsize,
    most: usize,
    own: AtomicUsize,
}

impl Share<'_> {
    /// Lets a fill that has taken so many steps go on, unless too many others are as costly.
    fn grow(&self, steps: u64) -> SqlResult<()> {
        let bytes = (steps / meter::STEPS_PER_BYTE) as usize;
        let more = bytes - self.own.swap(bytes, Relaxed);
        if self.all.fetch_add(more, Relaxed) + more > self.most || is_one_too_many() {
            let refusal = SqlError::refused("too many large keys are being filled");
            return Err(refusal.because(Cause::NoRoomToFill));
        }
        Ok(())
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        if let own @ 1.. = *self.own.get_mut() {
            self.all.fetch_sub(own, Relaxed);
        }
    }
}
