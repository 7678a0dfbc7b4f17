//! Who holds which locks on one shard, and who is next.
//!
//! A request waits for the holders that it conflicts with, and for earlier requests that it conflicts
//! with, so nobody starves. It passes those that wait for something which its owner holds a part of:
//! they may be waiting for that owner. As in PostgreSQL, the sharer of a row passes them too. It does so only
//! while one of the holders that they found is left, so that they do not starve.
//!
//! Invariants: no two owners are *granted* locks that clash, but for a table's turn and a row that is
//! [handed on](super::handover), and whoever waits has someone to wait for.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use super::handover::Handovers;
use super::name::{Lock, LockName, Modes, Space};
use super::register::TenancyId;
use super::wire::Stamp;

/// A locker, under one tenancy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Owner {
    pub tenancy: TenancyId,
    pub locker: u64,
}

/// A place in the queues, which are all in one order.
type Ticket = u64;
const FRONT: Ticket = 0;
const BACK: Ticket = Ticket::MAX;

#[derive(Default)]
pub(super) struct Table {
    entries: BTreeMap<LockName, Entry>,
    held: BTreeMap<Owner, BTreeSet<LockName>>,
    waits: BTreeMap<Owner, Wait>,
    last_ticket: Ticket,
    /// Locks that are held.
    count: usize,
    pub handovers: Handovers,
}

#[derive(Default)]
struct Entry {
    holders: SmallVec<[(Owner, Modes); 1]>,
    /// While there are waiters: how many of those, which come first, have passed none.
    elders: usize,
    /// In order of arrival.
    waiters: Vec<Waiter>,
}

/// A copy of what a scan of a queue needs of a [`Wait`].
struct Waiter {
    owner: Owner,
    modes: Modes,
    ticket: Ticket,
}

pub(super) struct Wait {
    pub lock: Lock,
    pub stamp: Stamp,
    /// See [`Ask::takes_over`](super::wire::Ask::takes_over).
    pub takes_over: bool,
    ticket: Ticket,
}

/// The waits that a change has ended, whose owners now hold those locks.
pub(super) type Granted = Vec<(Owner, Wait)>;

impl Table {
    /// Locks that are held or waited for.
    pub fn len(&self) -> usize {
        self.count + self.waits.len()
    }

    pub fn held_by(&self, owner: Owner) -> impl Iterator<Item = &LockName> {
        self.held.get(&owner).into_iter().flatten()
    }

    /// Those of a tenancy that hold or wait for anything. One may come twice.
    pub fn owners(&self, tenancy: TenancyId) -> impl Iterator<Item = Owner> {
        let all = Owner { tenancy, locker: 0 }..=Owner { tenancy, locker: u64::MAX };
        let holding = self.held.range(all.clone()).map(|(owner, _)| *owner);
        holding.chain(self.waits.range(all).map(|(owner, _)| *owner))
    }

    pub fn is_used(&self, space: Space, tenancy: TenancyId) -> bool {
        let whole = LockName::whole(space);
        self.owners(tenancy).any(|owner| {
            let first = self.held.get(&owner).and_then(|held| held.range(&whole..).next());
            first.is_some_and(|name| name.space() == space)
                || self.waits.get(&owner).is_some_and(|wait| wait.lock.name.space() == space)
        })
    }

    pub fn has_waiters(&self) -> bool {
        !self.waits.is_empty()
    }

    /// Those that wait for exactly this name.
    pub fn waiters(&self, name: &LockName) -> impl Iterator<Item = Owner> {
        self.entries.get(name).into_iter().flat_map(|it| &it.waiters).map(|it| it.owner)
    }

    pub fn is_covered(&self, owner: Owner, lock: &Lock) -> bool {
        let mut holders = self.entries.get(&lock.name).into_iter().flat_map(|it| &it.holders);
        holders.any(|(holder, held)| *holder == owner && held.cover(lock.modes))
    }

    /// Whether a request would be granted at once. A write may have no owner.
    pub fn is_free(&self, owner: Option<Owner>, lock: &Lock) -> bool {
        !self.is_blocked(owner, (lock, false), BACK)
    }

    /// The others that hold its rows against `owner`. If it `takes_over`, only those that have not handed them on.
    pub fn rivals(&self, owner: Owner, takes_over: bool) -> impl Iterator<Item = Owner> {
        self.held_by(owner).filter(|name| name.needs_proof()).flat_map(move |name| {
            let holders = &self.entries[name].holders;
            let own = holders.iter().find(|(holder, _)| *holder == owner);
            let opponents = own.expect("it holds what it is listed with").1.opponents();
            let clashing = holders.iter().filter(move |it| it.0 != owner && it.1.meet(opponents));
            clashing
                .map(|it| it.0)
                .filter(move |it| !(takes_over && self.handovers.is_by(name, *it)))
        })
    }

    /// Gives `owner` a lock that is free, or that it claims.
    pub fn take(&mut self, owner: Owner, Lock { name, modes }: &Lock) {
        let Entry { holders, elders, .. } = self.entries.entry(name.clone()).or_default();
        if let Some((_, held)) = holders.iter_mut().find(|(holder, _)| *holder == owner) {
            *held = held.with(*modes);
            return;
        }
        holders.push((owner, *modes));
        if holders.len() == 1 {
            *elders = 1;
        }
        self.held.entry(owner).or_default().insert(name.clone());
        self.count += 1;
    }

    /// Queues `owner`, which waits for nothing else, and grants the lock if it is free.
    pub fn wait(&mut self, owner: Owner, lock: Lock, stamp: Stamp, takes_over: bool) -> Granted {
        self.last_ticket += 1;
        let waiter = Waiter { owner, modes: lock.modes.in_queue(), ticket: self.last_ticket };
        let entry = self.entries.entry(lock.name.clone()).or_default();
        if entry.waiters.is_empty() {
            entry.elders = entry.holders.len();
        }
        entry.waiters.push(waiter);
        let wait = Wait { lock, stamp, takes_over, ticket: self.last_ticket };
        let earlier = self.waits.insert(owner, wait);
        assert!(earlier.is_none(), "an owner has one wait");
        self.grant_if_due(owner).into_iter().collect()
    }

    /// Ends the owner's wait, and takes `locks` from it, or else all that it has.
    pub fn release(&mut self, owner: Owner, locks: Option<&[Lock]>) -> Granted {
        let mut freed: Vec<_> = self.unqueue(owner).map(|it| it.lock.name).into_iter().collect();
        match locks {
            Some(locks) => {
                let frees =
                    |it: &&Lock| self.weaken(owner, &it.name, |held| held.without(it.modes));
                freed.extend(locks.iter().filter(frees).map(|lock| lock.name.clone()));
            }
            None => {
                let names = self.held.remove(&owner).into_iter().flatten();
                freed.extend(names.filter(|name| self.weaken(owner, name, |_| Modes::default())));
            }
        }
        self.grant_around(&freed)
    }

    /// Moves a wait to the front, so that only holders keep it. That of a turn is only ahead in the line.
    pub fn promote(&mut self, owner: Owner, stamp: Stamp) -> Granted {
        let Some(wait) = self.waits.get_mut(&owner).filter(|it| it.stamp == stamp) else {
            return Granted::new();
        };
        if wait.lock.name.is_turn() {
            return self.grant(owner).into_iter().collect();
        }
        wait.ticket = FRONT;
        let queue =
            self.entries.get_mut(&wait.lock.name).into_iter().flat_map(|it| &mut it.waiters);
        queue.filter(|it| it.owner == owner).for_each(|it| it.ticket = FRONT);
        // Those that were ahead of it only have one more to wait for.
        self.grant_if_due(owner).into_iter().collect()
    }

    /// The owner's wait, whom it waits for, and whether that one is only ahead in the queue. If holders
    /// keep it, they alone are named: until they go, its place does not matter.
    pub fn explain(&self, owner: Owner) -> Option<(&Wait, BTreeSet<Owner>, bool)> {
        let wait @ Wait { lock, takes_over, ticket, .. } = self.waits.get(&owner)?;
        let mut others =
            BTreeSet::from_iter(self.holders_against(Some(owner), (lock, *takes_over)));
        let is_by_queue = others.is_empty();
        if is_by_queue {
            others.extend(self.waiters_against(Some(owner), lock, *ticket).next());
        }
        Some((wait, others, is_by_queue || lock.name.is_turn()))
    }

    /// Forgets the locks of hashes past `last`, and the waits that concern any.
    pub fn shrink(&mut self, last: u32) -> Granted {
        let concerns = |wait: &Wait| wait.lock.name.shard_hash().is_none_or(|hash| hash > last);
        let waiting = self.waits.iter().filter(|(_, wait)| concerns(wait));
        for owner in waiting.map(|(owner, _)| *owner).collect::<Vec<_>>() {
            self.unqueue(owner);
        }
        let moved = self.entries.iter().filter(|(name, _)| name.shard_hash() > Some(last));
        let holds = moved.flat_map(|(name, it)| it.holders.iter().map(|it| (it.0, name.clone())));
        for (owner, name) in holds.collect::<Vec<_>>() {
            self.weaken(owner, &name, |_| Modes::default());
        }
        self.grant_among(self.waits.iter().map(|(owner, wait)| (wait.ticket, *owner)).collect())
    }

    /// The entries of names that include `name`, or that it includes.
    fn around(&self, name: &LockName) -> impl Iterator<Item = (&LockName, &Entry)> {
        let wider = name.wider().filter_map(|wider| self.entries.get_key_value(&wider));
        wider.chain(self.entries.range(name..).take_while(|(other, _)| name.includes(other)))
    }

    fn holds_part_of(&self, owner: Owner, name: &LockName) -> bool {
        self.held.get(&owner).is_some_and(|held| {
            held.range(name..).next().is_some_and(|first| name.includes(first))
                || name.wider().any(|wider| held.contains(&wider))
        })
    }

    fn holders_against(
        &self,
        owner: Option<Owner>,
        (lock, takes_over): (&Lock, bool),
    ) -> impl Iterator<Item = Owner> {
        let opponents = lock.modes.opponents();
        self.around(&lock.name).flat_map(move |(name, entry)| {
            let holders = entry.holders.iter();
            let clashing = holders.filter(move |it| it.1.meet(opponents) && Some(it.0) != owner);
            clashing
                .map(|it| it.0)
                .filter(move |it| !(takes_over && self.handovers.is_by(name, *it)))
        })
    }

    fn waiters_against(
        &self,
        owner: Option<Owner>,
        lock: &Lock,
        ticket: Ticket,
    ) -> impl Iterator<Item = Owner> {
        let queues = self.around(&lock.name).filter(move |(name, entry)| {
            let joins = || entry.elders > 0 && **name == lock.name && lock.shares_a_row();
            !entry.waiters.is_empty()
                && !joins()
                && !owner.is_some_and(|it| self.holds_part_of(it, name))
        });
        let opponents = lock.modes.opponents();
        let waiters = queues.flat_map(|(_, entry)| &entry.waiters);
        let clashing = waiters.filter(move |it| it.ticket < ticket && it.modes.meet(opponents));
        clashing.map(|waiter| waiter.owner).filter(move |waiter| Some(*waiter) != owner)
    }

    fn is_blocked(&self, owner: Option<Owner>, wanted: (&Lock, bool), ticket: Ticket) -> bool {
        self.holders_against(owner, wanted).next().is_some()
            || self.waiters_against(owner, wanted.0, ticket).next().is_some()
    }

    /// Ends the waits that only the holders of these names were keeping.
    pub fn grant_around(&mut self, freed: &[LockName]) -> Granted {
        if self.waits.is_empty() {
            return Granted::new();
        }
        let queued: BTreeMap<_, _> = freed.iter().flat_map(|name| self.around(name)).collect();
        let waiters = queued.values().flat_map(|entry| &entry.waiters);
        self.grant_among(waiters.map(|waiter| (waiter.ticket, waiter.owner)).collect())
    }

    /// One pass will do: a grant turns a waiter into a holder, and so frees nobody.
    fn grant_among(&mut self, mut waiters: Vec<(Ticket, Owner)>) -> Granted {
        waiters.sort_unstable();
        waiters.into_iter().filter_map(|(_, owner)| self.grant_if_due(owner)).collect()
    }

    fn grant_if_due(&mut self, owner: Owner) -> Option<(Owner, Wait)> {
        let Wait { lock, takes_over, ticket, .. } = &self.waits[&owner];
        if self.is_blocked(Some(owner), (lock, *takes_over), *ticket) {
            return None;
        }
        self.grant(owner)
    }

    fn grant(&mut self, owner: Owner) -> Option<(Owner, Wait)> {
        let wait = self.unqueue(owner)?;
        self.take(owner, &wait.lock);
        Some((owner, wait))
    }

    fn unqueue(&mut self, owner: Owner) -> Option<Wait> {
        let wait = self.waits.remove(&owner)?;
        let entry = self.entries.get_mut(&wait.lock.name).expect("a wait has an entry");
        entry.waiters.retain(|waiter| waiter.owner != owner);
        self.tidy(&wait.lock.name);
        Some(wait)
    }

    /// Leaves the owner with what is `left` of its modes, and says whether that may end a wait. It cannot
    /// if two others hold as much and have not handed that on, since a waiter is at most one of them.
    fn weaken(&mut self, owner: Owner, name: &LockName, left: impl FnOnce(Modes) -> Modes) -> bool {
        let Some(Entry { holders, elders, .. }) = self.entries.get_mut(name) else { return false };
        let Some(at) = holders.iter().position(|(holder, _)| *holder == owner) else {
            return false;
        };
        let had = holders[at].1;
        let mut peers = holders.iter().filter(|(it, held)| *it != owner && held.cover(had));
        let may_free = peers.nth(1).is_none() || self.handovers.get(name).is_some();
        self.handovers.note_release(name, owner);
        holders[at].1 = left(had);
        if holders[at].1.is_empty() {
            holders.remove(at);
            *elders -= usize::from(at < *elders);
            self.count -= 1;
            self.tidy(name);
            if self.held.get_mut(&owner).is_some_and(|held| held.remove(name) && held.is_empty()) {
                self.held.remove(&owner);
            }
        }
        may_free
    }

    fn tidy(&mut self, name: &LockName) {
        if self.entries.get(name).is_some_and(|it| it.holders.is_empty() && it.waiters.is_empty()) {
            self.entries.remove(name);
        }
    }
}
