//! Noticing that an applier is stuck in one read of the disk.
//!
//! The log may go on syncing meanwhile, so to Raft the node is sound. But none of that applier's groups answers, so
//! the node leads nothing, and counts as no good copy, until the read has ended.
//!
//! Nothing here matters for safety.

use tributary_store::Waits;

/// No working disk takes a second for one read.
const PATIENCE_TICKS: u32 = 10;

struct Watched {
    waits: Waits,
    /// The wait that the last tick found, and how many ticks have found it since the first.
    found: (Option<u64>, u32),
}

#[derive(Default)]
pub struct Hangs(Vec<Watched>);

impl Hangs {
    pub fn watch_this_thread(&mut self) {
        self.0.push(Watched { waits: Waits::of_this_thread(), found: (None, 0) });
    }

    /// Returns whether any applier is stuck.
    pub fn tick(&mut self) -> bool {
        for Watched { waits, found } in &mut self.0 {
            let wait = waits.current();
            *found = (wait, if wait.is_some() && wait == found.0 { found.1 + 1 } else { 0 });
        }
        self.0.iter().any(|it| it.found.1 >= PATIENCE_TICKS)
    }
}
