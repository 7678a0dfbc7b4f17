//! Which automatic caches pay, in PostgreSQL's time. It does no I/O.
//!
//! Each table has a *debt*. Before it is copied, that is the price of the copy, and is paid off by what the
//! shapes that need it have cost. Afterwards it is paid by what their caches save. Either way, each change of
//! a row adds to it, since that has to be decoded. So does each further copy.
//!
//! Invariant: a table is copied only once its debt is paid, and is let go before that is much over its price.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use tributary_follow::{Appraisal, Circumstances};
use tributary_schema::{TableId, Upstream, Wanted};

/// Seconds to decode one change. It is about 3 µs in bulk, and 40 with a commit of its own.
const UPKEEP: f64 = 10e-6;
/// Seconds of debt beyond its price for which a table is let go.
const SLACK: f64 = 2.0;
/// Seconds that a table may have in hand, as for a batch of writes at night.
const MOST_CREDIT: f64 = 600.0;
const LONGEST_UNREAD: Duration = Duration::from_secs(24 * 60 * 60);
const MOST_CACHES: usize = 500;
/// A copy and its indexes are taken to be so many times as large as PostgreSQL's table.
const GROWTH: u64 = 2;
/// Copying takes up to nine, and the application must not lack any for that.
const LEAST_FREE_CONNECTIONS: u64 = 15;

/// A shape that could have a cache.
pub struct Bid {
    pub shape: String,
    pub tables: BTreeSet<String>,
    /// What one would have saved since its last bid.
    pub gain: Duration,
}

#[derive(Default)]
pub struct Outcome {
    /// Each shape, with why it gets no cache yet.
    pub bids: Vec<(String, Option<String>)>,
    /// Each cache, with why.
    pub dropped: BTreeMap<String, &'static str>,
}

#[derive(Default)]
pub struct Market {
    tables: BTreeMap<String, Standing>,
    /// For each automatic cache, when it was last read, and what it has saved since the last settlement.
    caches: BTreeMap<String, (Instant, f64)>,
}

#[derive(Default)]
struct Standing {
    appraisal: Appraisal,
    /// In seconds, without the price of a first copy.
    debt: f64,
    /// What it owed when it was let go, which it has to make good first.
    arrears: f64,
    is_held: bool,
    copy: Option<TableId>,
    /// In all, which ranks it when the disk is full.
    saved: f64,
}

impl Standing {
    fn price(&self) -> f64 {
        self.appraisal.price.as_secs_f64()
    }

    /// What is yet to be paid before it is copied.
    fn outstanding(&self) -> f64 {
        if self.is_held { 0.0 } else { (self.debt + self.price()).max(0.0) }
    }

    fn update(&mut self, appraisal: Appraisal, is_held: bool, copy: Option<(TableId, bool)>) {
        let upkeep = appraisal.changes.saturating_sub(self.appraisal.changes) as f64 * UPKEEP;
        if is_held != self.is_held {
            self.arrears = if is_held { 0.0 } else { self.debt.max(0.0) };
            (self.debt, self.copy, self.saved) = (self.arrears, None, 0.0);
        }
        (self.appraisal, self.is_held) = (appraisal, is_held);
        if !is_held {
            // Only the present rate of changes is held against it, since none has been decoded.
            self.debt = self.debt.min(self.arrears + upkeep) + upkeep;
        } else if let Some((id, is_copied)) = copy {
            let is_another = self.copy.replace(id).is_some_and(|last| last != id);
            self.debt += f64::from(is_another) * self.price() + f64::from(is_copied) * upkeep;
        }
    }
}

fn automatic(upstream: &Upstream) -> impl Iterator<Item = (&String, &Wanted)> {
    upstream.caches.iter().filter(|(_, wanted)| wanted.motive.is_some())
}

impl Market {
    pub fn note_saving(&mut self, cache: &str, saving: Duration) {
        let (read, saved) = self.caches.entry(cache.into()).or_insert((Instant::now(), 0.0));
        (*read, *saved) = (Instant::now(), *saved + saving.as_secs_f64());
    }

    pub fn settle(
        &mut self,
        upstream: &Upstream,
        now: &Circumstances,
        mut bids: Vec<Bid>,
    ) -> Outcome {
        let mut outcome = Outcome::default();
        self.charge_tables(upstream, now);
        self.credit_savings(upstream, &mut outcome);
        let mut room = self.let_go(upstream, now.free_disk, &mut outcome);
        let mut count = automatic(upstream).count();
        bids.sort_by_key(|bid| Reverse(bid.gain));
        bids.iter().for_each(|bid| self.pay(bid));
        for Bid { shape, tables, .. } in bids {
            let delay = match count < MOST_CACHES {
                true => self.acquire(&tables, &mut room, now.free_connections).err(),
                false => Some(format!("there are {MOST_CACHES} automatic caches already")),
            };
            count += usize::from(delay.is_none());
            outcome.bids.push((shape, delay));
        }
        outcome
    }

    fn charge_tables(&mut self, upstream: &Upstream, now: &Circumstances) {
        self.tables.retain(|name, it| now.tables.contains_key(name) || it.arrears > 0.0);
        let held = BTreeSet::from_iter(upstream.caches.values().flat_map(|it| &it.tables));
        for (name, &appraisal) in &now.tables {
            let new = || Standing { appraisal, ..Standing::default() };
            let copy = upstream.tables.get(name).map(|it| (it.id, it.is_copied));
            let standing = self.tables.entry(name.clone()).or_insert_with(new);
            standing.update(appraisal, held.contains(name), copy);
        }
    }

    fn credit_savings(&mut self, upstream: &Upstream, outcome: &mut Outcome) {
        self.caches.retain(|name, _| upstream.caches.contains_key(name));
        // A deploy must not have to wait a day for the room that the last one's caches take.
        let is_full = automatic(upstream).count() >= MOST_CACHES;
        let patience = if is_full { Duration::from_secs(600) } else { LONGEST_UNREAD };
        for (name, wanted) in automatic(upstream) {
            let (read, saved) = self.caches.entry(name.clone()).or_insert((Instant::now(), 0.0));
            if read.elapsed() >= patience {
                outcome.dropped.insert(name.clone(), "it is no longer read");
            }
            let saved = std::mem::take(saved);
            for table in &wanted.tables {
                let Some(it) = self.tables.get_mut(table) else { continue };
                (it.debt, it.saved) = ((it.debt - saved).max(-MOST_CREDIT), it.saved + saved);
            }
        }
    }

    /// Drops the caches of tables that do not pay, or do not fit. Returns how many more bytes would.
    fn let_go(&mut self, upstream: &Upstream, free_disk: u64, outcome: &mut Outcome) -> u64 {
        let by_hand = upstream.caches.values().filter(|it| it.motive.is_none());
        let asked_for = BTreeSet::from_iter(by_hand.flat_map(|it| &it.tables));
        let is_ours = |name: &String, it: &Standing| it.is_held && !asked_for.contains(name);
        let mut ours =
            Vec::from_iter(self.tables.iter_mut().filter(|(name, it)| is_ours(name, it)));
        let size = |it: &Standing| GROWTH * it.appraisal.bytes;
        let is_copied = |name: &String| upstream.tables.get(name).is_some_and(|it| it.is_copied);
        // A copy that is under way may have taken all of its room, or none. So it counts as
        // stored for what may stay, and as yet to be stored for what may be added.
        let all: u64 = ours.iter().map(|(_, it)| size(it)).sum();
        let coming: u64 = ours.iter().filter(|it| !is_copied(it.0)).map(|(_, it)| size(it)).sum();
        let mut room = (free_disk + all) / 2;
        let worth = |it: &Standing| it.saved / size(it).max(1) as f64;
        ours.sort_by(|(_, a), (_, b)| worth(b).total_cmp(&worth(a)));
        for (table, it) in ours {
            let why = match room.checked_sub(size(it)) {
                _ if it.debt > it.price() + SLACK => "following its table costs more than it saves",
                None => "its table saves least for its room on disk",
                Some(left) => {
                    room = left;
                    continue;
                }
            };
            // With interest, so that most of the time is spent without it.
            it.debt = 10.0 * (it.price() + SLACK);
            it.update(it.appraisal, false, None);
            let doomed = automatic(upstream).filter(|(_, wanted)| wanted.tables.contains(table));
            outcome.dropped.extend(doomed.map(|(name, _)| (name.clone(), why)));
        }
        room.saturating_sub(coming / 2)
    }

    /// Shares a gain among the tables that it needs, by what each owes.
    fn pay(&mut self, Bid { tables, gain, .. }: &Bid) {
        let owed: f64 =
            tables.iter().filter_map(|it| self.tables.get(it)).map(Standing::outstanding).sum();
        let left = if gain.as_secs_f64() < owed { 1.0 - gain.as_secs_f64() / owed } else { 0.0 };
        for table in tables {
            if let Some(it) = self.tables.get_mut(table).filter(|it| !it.is_held) {
                it.debt = it.outstanding() * left - it.price();
            }
        }
    }

    /// Takes on those of `tables` that are not held yet, or says why not.
    fn acquire(
        &mut self,
        tables: &BTreeSet<String>,
        room: &mut u64,
        connections: u64,
    ) -> Result<(), String> {
        let mut size = 0;
        for name in tables {
            let it = self.tables.get(name).ok_or(format!("table {name} does not exist"))?;
            if it.is_held {
                continue;
            }
            size += GROWTH * it.appraisal.bytes;
            if size > *room {
                return Err(format!(
                    "with table {name}, copies would take over half of the free disk"
                ));
            } else if it.debt > 0.0 {
                return Err(format!(
                    "following the changes of table {name} would cost more than it saves"
                ));
            } else if it.outstanding() > 0.0 {
                return Err(format!("it has not yet cost as much as copying table {name} would"));
            } else if connections < LEAST_FREE_CONNECTIONS {
                return Err("PostgreSQL has too few connections left to copy a table".into());
            }
        }
        *room -= size;
        for it in self.tables.iter_mut().filter(|it| tables.contains(it.0)).map(|it| it.1) {
            it.update(it.appraisal, true, None);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
