//! What serving a session costs PostgreSQL, and leaving it the reads that would not repay that.
//!
//! A question is charged the least time that one of its kind has taken, as a hit is credited the least of its query.
//! An overloaded PostgreSQL makes all of them slow, just when reads must not be sent to it.
//!
//! Invariants: each cost is charged once, to the next hit. A session whose questions lead to none is seldom asked.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tributary_follow::{Entry, Service};

use crate::Account;
use crate::relay::routes::Route;
use crate::relay::{Client, RelayedSession};

/// A read that takes this long repays a vetting, a lock and a barrier of its own. So it is served while others rest.
const COSTLY: Duration = Duration::from_millis(10);
/// No hit is charged more for the questions before it.
const MOST_OWED: Duration = Duration::from_millis(20);
/// Once so many of a session's reads in a row have been relayed after a question, only one in so many more gets one.
/// That is a prime, so that it falls on each read of a page in turn.
const IN_VAIN: (u32, u32) = (32, 61);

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

/// Why a hit would not pay.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Waste {
    Resting,
    Warming,
    Locks,
    Questions,
}

impl Waste {
    pub fn reason(self) -> &'static str {
        match self {
            Waste::Resting => {
                "automatic caches rest, since they have lately cost PostgreSQL more than they saved"
            }
            Waste::Warming => "automatic caches were warming up",
            Waste::Locks => "in a transaction, its locks would cost PostgreSQL more than it does",
            Waste::Questions => "checks of its session had lately led to no hit",
        }
    }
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
        self.errand.is_in_vain = true;
        price
    }

    /// For a hit, a study or a fill. The last two have limits of their own.
    pub(super) fn note_progress(&mut self) {
        (self.reader.in_vain, self.errand.is_in_vain) = (0, false);
    }

    /// For a read that is about to be relayed. While the caches are only behind, reads go on taking turns for that.
    pub(super) fn note_no_hit(&mut self) {
        let was_asked = std::mem::take(&mut self.errand.is_in_vain) && self.spill.is_none();
        let is_in_vain = was_asked || self.is_left_unasked();
        self.reader.in_vain = self.reader.in_vain.wrapping_add(is_in_vain.into());
    }

    fn is_left_unasked(&self) -> bool {
        let (in_vain, version) = (self.reader.in_vain, self.shared().cluster.catalog_version());
        in_vain >= IN_VAIN.0
            && !in_vain.is_multiple_of(IN_VAIN.1)
            && self.standing.trusted().is_none()
            && self.standing.vetting().is_some_and(|it| it.version == version)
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
        self.reader
            .block
            .opener
            .iter()
            .for_each(|it| it.account(shared).note_hit_in_block(saved, waited));
        if !route.is_asked_for() {
            freshness.enter_hit(Entry { saved, asked, waited });
        }
        account
    }

    /// Whether it has a cache or a kept result.
    pub(super) fn is_at_hand(&self, route: &Route, asked: Option<u64>) -> bool {
        route.cached.is_some()
            || asked.is_some_and(|it| self.shared().relaying.keeper.has_result(it))
    }

    /// Why a read had better be relayed. `asked` is as in the key of its kept result, unless it has a cache.
    pub(super) fn waste(&self, route: &Route, asked: Option<u64>) -> Option<Waste> {
        let (shared, block) = (self.shared(), &self.reader.block);
        let is_cheap = || price_of(route, route.account(shared)) < COSTLY;
        let is_spared = || !route.is_asked_for() && is_cheap();
        let keeper = &shared.relaying.keeper;
        let needs_no_fill = || keeper.are_caches_coming() || self.is_at_hand(route, asked);
        let is_unpaying =
            || block.is_left && is_cheap() || route.account(shared).is_cheaper_than_locking();
        let waste = match self.freshness().service() {
            Service::Resting if is_spared() => Waste::Resting,
            Service::Warming if is_spared() && needs_no_fill() => Waste::Warming,
            _ if self.talk.in_upstream_block() && block.opener.is_none() && is_unpaying() => {
                Waste::Locks
            }
            _ if self.is_left_unasked() && is_cheap() => Waste::Questions,
            _ => return None,
        };
        // Such a session may have to do without PostgreSQL.
        self.staleness().is_zero().then_some(waste)
    }
}

/// Whoever has asked for a cache of a query that was never timed is taken at their word.
fn price_of(route: &Route, account: &Account) -> Duration {
    let untimed = || route.cached.as_ref().map(|it| it.usual.unwrap_or(COSTLY));
    account.price().or_else(untimed).unwrap_or_default()
}
