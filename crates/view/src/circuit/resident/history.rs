//! A value's recent versions, readable without a lock.
//!
//! Maintenance moves in *steps*, each from one epoch to a later one, and all of a node's state
//! takes the same steps. A value that changed in a step is known at its two ends but not between
//! them, so a read that falls inside the step moves up to its end.
//!
//! Invariant: only the maintainer writes, and a version is unlinked only once the next one is at
//! or before the settled epoch, or under pressure the done one.

use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption, Guard};
use tributary_epoch::Epoch;

/// From `start`, at which all resident state is exact, to `end`. They are equal when a step only
/// brings new results up to date.
#[derive(Clone, Copy, Debug, Default)]
pub struct Step {
    pub start: Epoch,
    pub end: Epoch,
}

pub struct History<T>(ArcSwap<Version<T>>);

pub struct Version<T> {
    /// The step that made it. It is exact from that step's end to the next version's start.
    pub step: Step,
    pub value: T,
    earlier: ArcSwapOption<Version<T>>,
}

impl<T> History<T> {
    pub fn new(step: Step, value: T) -> Self {
        Self(ArcSwap::from_pointee(Version { step, value, earlier: ArcSwapOption::empty() }))
    }

    pub fn latest(&self) -> Arc<Version<T>> {
        self.0.load_full()
    }

    pub fn push(&self, step: Step, value: T) -> Arc<Version<T>> {
        let latest = self.latest();
        assert!(latest.step.end <= step.end, "versions are in order of epoch");
        let earlier = ArcSwapOption::new(Some(latest));
        let version = Arc::new(Version { step, value, earlier });
        self.0.store(version.clone());
        version
    }

    /// The version that is exact at `epoch`, or else the first one after it that is still held.
    pub fn at(&self, epoch: Epoch) -> Guard<Arc<Version<T>>> {
        let mut version = self.0.load();
        while version.step.start >= epoch && version.step.end > epoch {
            // A fill that the step which admitted it had to change was never exact at that step.
            let earlier = version.earlier.load_full().filter(|it| it.step.end < version.step.end);
            let Some(earlier) = earlier else { break };
            version = Guard::from_inner(earlier);
        }
        version
    }
}

impl<T> Version<T> {
    /// Unlinks and returns the version before this one.
    pub fn forget_earlier(&self) -> Option<Arc<Version<T>>> {
        self.earlier.swap(None)
    }
}

impl<T> Drop for Version<T> {
    /// Without recursion, since a chain grows for as long as the settled epoch stands still.
    fn drop(&mut self) {
        let mut next = self.forget_earlier();
        while let Some(version) = next.and_then(Arc::into_inner) {
            next = version.forget_earlier();
        }
    }
}
