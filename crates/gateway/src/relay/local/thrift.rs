//! What serving a session costs PostgreSQL, and leaving it the reads that would not repay that.
//!
//! A question is charged the least time that one of its kind has taken, as a hit is credited the least of its query.
//! An overloaded PostgreSQL makes all of them slow, just when reads must not be sent to it.
//!
//! Invariant: each cost is charged once, to the next hit.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tributary_follow::Entry;

use crate::Account;
use crate::relay::routes::Route;
use crate::relay::{Client, RelayedSession};

/// A read that takes this long repays a vetting, a lock and a barrier of its own. So it is served while others rest.
const COSTLY: Duration = Duration::from_millis(10);
/// No hit is charged more for the questions before it.
const MOST_OWED: Duration = Duration::from_millis(20);

/// A kind of question.
#[derive(Clone, Copy)]
pub enum Toll {
    Brief,
    Lock,
    Recheck,
    Vetting,
    /// The quickest is nearly all for what it runs beside its query.
    Fill,
}

/// The least time of each on this node, in nanoseconds, or zero.
#[derive(Default)]
pub struct Tolls([AtomicU64; 5]);

impl<C: Client> RelayedSession<'_, C> {
    /// For a question that has taken this `time`, or zero if it was not timed. Returns what it is charged.
    pub(in crate::relay) fn pay(&mut self, toll: Toll, time: Duration) -> Duration {
        let (least, time) =
            (&self.shared().relaying.tolls.0[toll as usize], time.as_nanos() as u64);
        if time > 0 && !(1..=time).contains(&least.load(Relaxed)) {
            least.store(time, Relaxed);
        }
        let price = Duration::from_nanos(least.load(Relaxed));
        self.reader.owed = MOST_OWED.min(self.reader.owed + price);
        price
    }

    /// The account of a hit that has saved this `time`, or its shape's price if that is more.
    pub(super) fn charge<'r>(&mut self, route: &'r Route, time: Duration) -> &'r Account {
        let (shared, freshness) = (self.shared(), self.freshness());
        let account = route.account(shared);
        let (asked, waited) = (std::mem::take(&mut self.reader.owed), freshness.take_waits());
        if !(asked + waited).is_zero() {
            account.note_overhead(asked + waited);
        }
        let saved = price_of(route, account).max(time);
        self.reader.block.opener.iter().for_each(|it| it.account(shared).note_hit_in_block(saved));
        if !route.is_asked_for() {
            freshness.enter_hit(Entry { saved, asked, waited });
        }
        account
    }

    /// Why a read had better be relayed. It is known to need only these `relations`.
    pub(super) fn why_wasteful(
        &self,
        route: &Route,
        relations: Option<&[u32]>,
    ) -> Option<&'static str> {
        let account = || route.account(self.shared());
        let is_locked = |all: &[u32]| all.iter().all(|oid| self.talk.locked.contains(oid));
        let is_cheap = || !route.is_asked_for() && price_of(route, account()) < COSTLY;
        let would_open = self.talk.in_upstream_block() && self.reader.block.opener.is_none();
        if self.freshness().is_resting() && is_cheap() && self.staleness().is_zero() {
            Some(
                "automatic caches rest, since they have lately cost PostgreSQL more than they saved",
            )
        } else if would_open
            && self.staleness().is_zero()
            && !relations.is_some_and(is_locked)
            && account().is_cheaper_than_locking()
        {
            Some("in a transaction, its locks would cost PostgreSQL more than it does")
        } else {
            None
        }
    }
}

/// Whoever has asked for a cache of a query that was never timed is taken at their word.
fn price_of(route: &Route, account: &Account) -> Duration {
    let untimed = || route.cached.as_ref().map(|it| it.usual.unwrap_or(COSTLY));
    account.price().or_else(untimed).unwrap_or_default()
}
