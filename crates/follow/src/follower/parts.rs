//! The large transactions that are still open, of which PostgreSQL has sent parts.
//!
//! Invariant: what is held is bounded. A transaction that is too large for one write keeps only the list
//! of its tables, and so does the largest when all together are too large.

use std::collections::{BTreeMap, BTreeSet};

use tributary_upstream::Deed;

use super::stream::{MAX_BYTES, MAX_CHANGES};

/// Several of the largest transactions that can be applied may be open at once.
const TOTAL_BYTES: usize = 3 * MAX_BYTES;

#[derive(Default)]
pub struct Parts {
    open: BTreeMap<u32, Open>,
    bytes: usize,
}

#[derive(Default)]
struct Open {
    /// Each with the subtransaction that did it.
    deeds: Vec<(u32, Deed)>,
    /// How many of them each has done.
    counts: BTreeMap<u32, usize>,
    bytes: usize,
    /// The tables whose changes were let go, whether or not they are undone later.
    spoils: BTreeSet<u32>,
}

fn bytes(deed: &Deed) -> usize {
    match deed {
        Deed::Change(change) => change.bytes(),
        Deed::Truncate(tables) => size_of::<Deed>() + size_of_val(&**tables),
        Deed::Message => size_of::<Deed>(),
    }
}

impl Open {
    /// Returns how many bytes that frees.
    fn spoil(&mut self) -> usize {
        for (_, deed) in std::mem::take(&mut self.deeds) {
            match deed {
                Deed::Change(change) => _ = self.spoils.insert(change.layout.table),
                Deed::Truncate(tables) => self.spoils.extend(tables),
                Deed::Message => {}
            }
        }
        self.counts.clear();
        std::mem::take(&mut self.bytes)
    }
}

impl Parts {
    pub fn add(&mut self, xid: u32, by: u32, deed: Deed) {
        let open = self.open.entry(xid).or_default();
        if matches!(&deed, Deed::Change(change) if open.spoils.contains(&change.layout.table)) {
            return;
        }
        (open.bytes, self.bytes) = (open.bytes + bytes(&deed), self.bytes + bytes(&deed));
        open.deeds.push((by, deed));
        *open.counts.entry(by).or_default() += 1;
        if open.deeds.len() > MAX_CHANGES || open.bytes > MAX_BYTES {
            self.bytes -= open.spoil();
        } else if self.bytes > TOTAL_BYTES {
            self.bytes -= self.open.values_mut().max_by_key(|it| it.bytes).map_or(0, Open::spoil);
        }
    }

    /// PostgreSQL names each subtransaction that is undone, those inside another too.
    pub fn abort(&mut self, xid: u32, of: u32) {
        if xid == of {
            self.bytes -= self.open.remove(&xid).map_or(0, |it| it.bytes);
        } else if let Some(open) = self.open.get_mut(&xid)
            && let Some(count) = open.counts.remove(&of)
        {
            // They are near the end, so many rollbacks do not each go through everything.
            let mut places = (0..open.deeds.len()).rev().filter(|at| open.deeds[*at].0 == of);
            let first = places.nth(count - 1).expect("they were counted");
            let undone = open.deeds.extract_if(first.., |(by, _)| *by == of);
            let freed: usize = undone.map(|(_, deed)| bytes(&deed)).sum();
            (open.bytes, self.bytes) = (open.bytes - freed, self.bytes - freed);
        }
    }

    /// What a transaction that has committed did. A table that was let go counts as truncated.
    pub fn take(&mut self, xid: u32) -> Vec<Deed> {
        let Open { deeds, bytes, spoils, .. } = self.open.remove(&xid).unwrap_or_default();
        self.bytes -= bytes;
        let spoiled = (!spoils.is_empty()).then(|| Deed::Truncate(spoils.into_iter().collect()));
        spoiled.into_iter().chain(deeds.into_iter().map(|(_, deed)| deed)).collect()
    }
}
