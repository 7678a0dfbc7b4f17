//! When a leader logs the outcomes of a large write's [rounds](crate::client::rounds).
//!
//! Storing one takes about as long as preparing it did, and readers do without it meanwhile. So they go one at a
//! time, with other writes between them.
//!
//! Invariant: the next is due after a bounded rest, and at once if somebody waits for its locks.

use tokio::time::Instant;
use tributary_epoch::{Outcome, Position, Unresolved};
use tributary_host::Host;

use crate::client::rounds::rest_after;

#[derive(Default)]
pub(super) struct Rounds {
    /// The one whose outcome is proposed, and since when.
    proposed: Option<(Position, Instant)>,
    /// When the rest after the last one ends.
    rested: Option<Instant>,
    /// Whether some have been put off.
    are_left: bool,
}

impl Rounds {
    /// Takes out of `outcomes` those that have to wait, and returns them.
    pub fn put_off(
        &mut self,
        outcomes: &mut Vec<Unresolved>,
        is_awaited: impl Fn(Position) -> bool,
    ) -> Vec<Unresolved> {
        let is_long =
            |it: &mut Unresolved| it.transaction.is_round() && it.outcome != Outcome::Aborted;
        let mut later = Vec::from_iter(outcomes.extract_if(.., is_long));
        if self.proposed.is_none() && !later.is_empty() {
            let now = Instant::now();
            let awaited = later.iter().position(|it| is_awaited(it.prepare));
            if let Some(next) = awaited.or(self.rested.is_none_or(|it| it <= now).then_some(0)) {
                self.proposed = Some((later[next].prepare, now));
                outcomes.push(later.remove(next));
            }
        }
        self.are_left = !later.is_empty();
        later
    }

    /// The entry with the outcomes of these prepares has been applied, or has failed.
    pub fn note_reply(&mut self, prepares: &[Position], host: &Host) {
        if let Some((_, since)) = self.proposed.take_if(|(it, _)| prepares.contains(it)) {
            self.rested = Some(Instant::now() + rest_after(host, since.elapsed()));
        }
    }

    /// When to look at the outcomes again, unless there is news first.
    pub fn due(&self) -> Option<Instant> {
        self.rested.filter(|_| self.are_left && self.proposed.is_none())
    }
}
