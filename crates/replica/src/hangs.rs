//! Noticing that an applier is stuck in one read or write of the store.
//!
//! The log may go on syncing meanwhile, so to Raft the node is sound. But none of that applier's groups answers, so
//! the node leads nothing, and counts as no good copy, until the wait has ended.
//!
//! Nothing here matters for safety.

use tributary_store::{Wait, Waits};

/// No working disk takes a second for one read. A write may have to wait for a flush, or for a compaction.
fn patience_ticks(kind: Wait) -> u32 {
    match kind {
        Wait::Read => 10,
        Wait::Write => 50,
    }
}

struct Watched {
    waits: Waits,
    kind: Wait,
    /// The wait that the last tick found, and how many ticks have found it since the first.
    found: (Option<u64>, u32),
}

#[derive(Default)]
pub struct Hangs(Vec<Watched>);

impl Hangs {
    pub fn watch_this_thread(&mut self) {
        let watch = |kind| Watched { waits: Waits::of_this_thread(), kind, found: (None, 0) };
        self.0.extend([Wait::Read, Wait::Write].map(watch));
    }

    /// Returns whether any applier is stuck.
    pub fn tick(&mut self) -> bool {
        for Watched { waits, kind, found } in &mut self.0 {
            let wait = waits.current(*kind);
            *found = (wait, if wait.is_some() && wait == found.0 { found.1 + 1 } else { 0 });
        }
        self.0.iter().any(|it| it.found.1 >= patience_ticks(it.kind))
    }
}
