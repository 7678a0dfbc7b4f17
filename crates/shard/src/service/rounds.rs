//! When a leader logs the outcomes of a large write's [rounds](crate::client::rounds).
//!
//! Storing one takes about as long as preparing it did, and readers do without it meanwhile. So they go one at a
//! time, with other writes between them, and leave the cores to the indexes and results that are taking the write.
//!
//! Invariant: the next is due after a bounded rest, and at once if somebody waits for it.

use std::collections::VecDeque;

use tokio::time::Instant;
use tributary_epoch::{Outcome, Position, Unresolved};
use tributary_host::Host;

use super::Context;
use crate::client::rounds::Rest;

#[derive(Default)]
pub(super) struct Rounds {
    /// Committed, and yet to be proposed.
    put_off: VecDeque<Unresolved>,
    /// The shard's catalog when the first of those was put off. Whoever changes it may be waiting for them.
    catalog: u64,
    /// The one whose outcome is proposed, and since when.
    proposed: Option<(Position, Instant)>,
    /// Before the next.
    rest: Option<Rest>,
}

impl Rounds {
    /// Keeps an outcome for later, and says so, if it is one that takes long to store.
    pub fn put_off(&mut self, it: &Unresolved, catalog: u64, context: &Context) -> bool {
        let is_long = it.transaction.is_round() && it.outcome != Outcome::Aborted;
        if is_long && self.put_off.is_empty() {
            let rounds = it.transaction.rounds().len();
            let rest = Rest::after_commit(&context.host, rounds, context.replica_count());
            (self.catalog, self.rest) = (catalog, Some(rest));
        }
        self.put_off.extend(is_long.then_some(*it));
        is_long
    }

    pub fn is_put_off(&self, prepare: Position) -> bool {
        self.put_off.iter().any(|it| it.prepare == prepare)
    }

    /// The one to propose now, if any.
    pub fn next(
        &mut self,
        (catalog, host): (u64, &Host),
        is_awaited: impl Fn(Position) -> bool,
    ) -> Option<Unresolved> {
        if self.proposed.is_some() || self.put_off.is_empty() {
            return None;
        }
        let (now, awaited) =
            (Instant::now(), self.put_off.iter().position(|it| is_awaited(it.prepare)));
        let is_due =
            catalog != self.catalog || self.rest.and_then(|it| it.lasts_until(host)).is_none();
        let next = self.put_off.remove(awaited.or(is_due.then_some(0))?)?;
        self.proposed = Some((next.prepare, now));
        Some(next)
    }

    /// The entry with the outcomes of these prepares has been applied, or has failed. Says whether one was a round's.
    pub fn note_reply(&mut self, prepares: &[Position], context: &Context) -> bool {
        let Some((_, since)) = self.proposed.take_if(|(it, _)| prepares.contains(it)) else {
            return false;
        };
        self.rest = Some(Rest::in_turn(&context.host, since.elapsed(), context.replica_count()));
        true
    }

    /// When to ask for the [next](Self::next), unless somebody comes to wait for one first.
    pub fn due(&self, host: &Host) -> Option<Instant> {
        let rest = self.rest.filter(|_| !self.put_off.is_empty() && self.proposed.is_none())?;
        Some(rest.lasts_until(host).unwrap_or_else(Instant::now))
    }
}
