//! Lets the delete of a parent, or a holder of its lock, through a steady stream of new children.
//!
//! That write fails if a child has come since it searched for them, and so might fail for ever. Once it has
//! failed twice, new references to its row fail instead, for about as long as it needs to try again.
//! Holders in turn give way to a child's writer that keeps failing because of them.
//!
//! Nothing here matters for safety: a write that fails either way is drafted again.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use tributary_schema::TableId;

/// Enough for an attempt on an idle cluster.
const SHORTEST: Duration = Duration::from_millis(20);
/// Well within the time that a child's write may take. Failures that are further apart are unrelated.
const LONGEST: Duration = Duration::from_secs(2);

/// A row, by the hash of its key.
type Parent = (TableId, u64);

/// Who it is that others give way to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Owed {
    Remover,
    /// It has selected the parent `FOR UPDATE`.
    Holder,
    /// It has added a child, and read on. Holders give way to it, and children to the other two.
    Adder,
}

#[derive(Default)]
pub(super) struct Courtesy(FxHashMap<(Parent, Owed), Setback>);

struct Setback {
    at: Instant,
    bars_until: Instant,
}

impl Courtesy {
    /// A write has failed because of a new child of `parent`, or else of a holder.
    pub fn note_setback(&mut self, parent: Parent, owed: Owed) {
        let (at, key) = (Instant::now(), (parent, owed));
        let last = self.0.get(&key);
        let attempt = last.map(|last| at - last.at).filter(|it| *it < LONGEST);
        let bar = attempt.map_or(Duration::ZERO, |it| (2 * it).clamp(SHORTEST, LONGEST));
        // An attempt that has waited for a lock is judged again at once, which is no sign that it is quick.
        let bars_until = last.map_or(at, |last| last.bars_until).max(at + bar);
        self.0.insert(key, Setback { at, bars_until });
    }

    pub fn note_success(&mut self, parent: Parent, owed: Owed) {
        self.0.remove(&(parent, owed));
    }

    /// Whether a new child has to wait. Holders insert children too, and must not bar themselves.
    pub fn bars(&self, parent: Parent, is_holder: bool) -> bool {
        self.is_owed(parent, Owed::Remover) || !is_holder && self.is_owed(parent, Owed::Holder)
    }

    /// Whether a holder has to wait. It never does for a child that is waiting itself.
    pub fn bars_holders(&self, parent: Parent) -> bool {
        self.is_owed(parent, Owed::Adder) && !self.bars(parent, false)
    }

    fn is_owed(&self, parent: Parent, owed: Owed) -> bool {
        self.0.get(&(parent, owed)).is_some_and(|it| Instant::now() < it.bars_until)
    }

    pub fn prune(&mut self) {
        self.0.retain(|_, it| it.at.elapsed() < LONGEST);
    }
}
