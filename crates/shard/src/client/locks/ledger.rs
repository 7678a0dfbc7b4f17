//! Why one locker holds each of its locks: for its transaction, since some mark, or for its session.
//!
//! Invariant: a lock is left out of the transaction's only if an earlier one covers it, and so lasts
//! at least as long.

use std::collections::BTreeMap;

use crate::locks::{Lock, LockName, Modes, Space};

/// A point in a locker's life, to which its transaction's locks can be taken back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LockMark(u64);

#[derive(Default)]
pub(super) struct Ledger {
    next: LockMark,
    /// The transaction's, in the order in which it took them.
    taken: Vec<(LockMark, Lock)>,
    /// The sum of those.
    transaction: BTreeMap<LockName, Modes>,
    /// With how often each was taken.
    session: BTreeMap<Lock, u64>,
}

impl Ledger {
    pub fn mark(&self) -> LockMark {
        self.next
    }

    /// Of names.
    pub fn len(&self) -> usize {
        self.transaction.len() + self.session.len()
    }

    pub fn has_transaction(&self) -> bool {
        !self.taken.is_empty()
    }

    pub fn has_session(&self) -> bool {
        !self.session.is_empty()
    }

    pub fn needs_proof(&self) -> bool {
        self.has_session() || self.transaction.keys().any(LockName::needs_proof)
    }

    /// Advisory locks sort first.
    pub fn has_advisory(&self) -> bool {
        let firsts =
            [self.transaction.keys().next(), self.session.keys().next().map(|it| &it.name)];
        firsts.into_iter().flatten().any(|name| name.space() == Space::Advisory)
    }

    /// Whether it holds just this, for any reason.
    pub fn has(&self, lock: &Lock) -> bool {
        lock.modes.without(self.modes_of(&lock.name)).is_empty() || self.session.contains_key(lock)
    }

    /// Whether the transaction can take it without asking.
    pub fn covers(&self, lock: &Lock) -> bool {
        self.modes_of(&lock.name).cover(lock.modes) || self.session.contains_key(lock)
    }

    pub fn add(&mut self, lock: &Lock) {
        let modes = self.transaction.entry(lock.name.clone()).or_default();
        if !modes.cover(lock.modes) {
            *modes = modes.with(lock.modes);
            self.taken.push((self.next, lock.clone()));
            self.next.0 += 1;
        }
    }

    /// The transaction's names that `wide` includes.
    pub fn within<'a>(&'a self, wide: &'a LockName) -> impl Iterator<Item = &'a LockName> {
        self.transaction.range(wide..).map(|(name, _)| name).take_while(|it| wide.includes(it))
    }

    /// Drops those that are meant of the locks that the transaction has taken since `mark`, and returns them.
    pub fn take_back(&mut self, mark: LockMark, is_meant: impl Fn(&LockName) -> bool) -> Vec<Lock> {
        let first = self.taken.partition_point(|(at, _)| *at < mark);
        let dropped = self.taken.extract_if(first.., |(_, lock)| is_meant(&lock.name));
        let dropped: Vec<_> = dropped.map(|(_, lock)| lock).collect();
        for Lock { name, modes } in &dropped {
            match self.modes_of(name).without(*modes) {
                left if left.is_empty() => self.transaction.remove(name),
                left => self.transaction.insert(name.clone(), left),
            };
        }
        if self.taken.is_empty() {
            self.taken.shrink_to(16);
        }
        dropped
    }

    /// Takes `modes` out of the transaction's locks, each of which must have others too. Returns what has gone.
    pub fn weaken(&mut self, modes: Modes) -> Vec<Lock> {
        let mut dropped = Vec::new();
        for (_, lock) in self.taken.iter_mut().filter(|(_, lock)| lock.modes.meet(modes)) {
            lock.modes = lock.modes.without(modes);
            self.transaction.entry(lock.name.clone()).and_modify(|it| *it = it.without(modes));
            dropped.push(Lock { name: lock.name.clone(), modes });
        }
        dropped
    }

    pub fn add_for_session(&mut self, lock: Lock) {
        *self.session.entry(lock).or_default() += 1;
    }

    /// Says whether the session had it.
    pub fn take_back_from_session(&mut self, lock: &Lock) -> bool {
        let Some(count) = self.session.get_mut(lock) else { return false };
        *count -= 1;
        if *count == 0 {
            self.session.remove(lock);
        }
        true
    }

    pub fn clear_session(&mut self) -> Vec<Lock> {
        std::mem::take(&mut self.session).into_keys().collect()
    }

    /// Visits all that it holds, but of each table's rows only the first.
    pub fn outline(&self, mut visit: impl FnMut(&LockName, Modes)) {
        self.session.keys().for_each(|lock| visit(&lock.name, lock.modes));
        let mut rest = self.transaction.range::<LockName, _>(..);
        while let Some((name, modes)) = rest.next() {
            visit(name, *modes);
            if let Space::Table(table) = name.space()
                && *name < LockName::table(table)
            {
                rest = self.transaction.range(LockName::table(table)..);
            }
        }
    }

    fn modes_of(&self, name: &LockName) -> Modes {
        self.transaction.get(name).copied().unwrap_or_default()
    }
}
