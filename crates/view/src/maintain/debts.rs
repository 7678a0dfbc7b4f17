//! Changes that a step went on without, because their pull was late.
//!
//! Only the results that read those keys are *owed* them. They stay in memory, parked, and put off
//! their other changes too. When the pull ends, its changes join those, under their own epochs. A
//! cell that is owed changes is [late](super::late_cells).
//!
//! Invariant: a result that is owed anything is parked, and is given no job.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use tokio::sync::mpsc;
use tributary_epoch::Epoch;
use tributary_schema::KeyHash;

use super::Maintainer;
use super::changes::{Backlog, Changes};
use super::gather::Late;
use super::inventory::Slot;
use super::step::{Arrivals, Work};
use crate::cells::CellId;
use crate::history::Step;
use crate::resident::Resident;

pub struct Debts {
    sender: mpsc::UnboundedSender<Payment>,
    /// Bounded, since a step starts at most two pulls, and each ends within seconds.
    payments: mpsc::UnboundedReceiver<Payment>,
}

/// Who is owed some late changes.
pub struct Debt {
    /// Each result and key, and the epoch through which the one has heard of the other.
    readers: BTreeMap<(Slot, KeyHash), Epoch>,
    cells: Vec<CellId>,
    late: Late,
}

struct Payment {
    claims: Vec<Claim>,
    cells: Vec<CellId>,
    /// Of the step that went on without it.
    start: Epoch,
    changes: Changes,
}

/// A result is owed the changes to one key after an epoch.
struct Claim {
    slot: Slot,
    resident: Arc<Resident>,
    hash: KeyHash,
    after: Epoch,
}

impl Default for Debts {
    fn default() -> Self {
        let (sender, payments) = mpsc::unbounded_channel();
        Self { sender, payments }
    }
}

impl Maintainer {
    /// Notes who is owed the step's own `late` changes. None of those keys has a crowd, so every
    /// reader has a route.
    pub(super) fn debt_of_step(&self, late: Late, step: Step, arrivals: &Arrivals) -> Debt {
        let mut readers = BTreeMap::new();
        for (_, hash) in &late.names {
            for slot in self.inventory.routes.readers(*hash) {
                let exact_at = arrivals.results.get(&slot).map_or(step.start, |it| it.exact_at);
                readers.insert((slot, *hash), exact_at.max(step.start));
            }
        }
        let cells = late.names.iter().copied().filter(|id| self.inventory.is_watched(*id));
        Debt { readers, cells: cells.collect(), late }
    }

    /// The same for [arrears](super::arrears), for which only these `cells` wait.
    pub(super) fn debt_of_arrears(
        &self,
        (late, cells): (Late, Vec<CellId>),
        step: Step,
        arrivals: &Arrivals,
    ) -> Debt {
        let hashes: FxHashSet<_> = late.names.iter().map(|(_, hash)| *hash).collect();
        let mut readers = BTreeMap::new();
        for (slot, arrival) in arrivals.results.iter().filter(|(_, it)| it.exact_at < step.start) {
            let Some(held) = self.inventory.results().get(*slot) else { continue };
            let keys = arrival.unheard(held).filter(|hash| hashes.contains(hash));
            readers.extend(keys.map(|hash| ((*slot, hash), arrival.exact_at)));
        }
        Debt { readers, cells, late }
    }

    /// Lets a pull go on in the background, and the step without it, on what it has `gathered`.
    pub(super) fn borrow(
        &mut self,
        Debt { readers, cells, late }: Debt,
        gathered: &Changes,
        step: Step,
        work: &mut BTreeMap<Slot, Work>,
    ) {
        let mut claims = Vec::new();
        for ((slot, hash), after) in readers {
            work.entry(slot).or_insert_with(|| Work::new(step.start));
            *self.inventory.claims_mut(slot) += 1;
            let resident = self.inventory.results()[slot].resident.clone();
            claims.push(Claim { slot, resident, hash, after });
        }
        cells.iter().for_each(|id| self.late_cells.owe(*id, gathered, &self.inventory, step));
        let (sender, inbox) = (self.debts.sender.clone(), self.keeping.inbox.clone());
        self.keeping.host.spawn(async move {
            let changes = late.changes.await;
            _ = sender.send(Payment { claims, cells, start: step.start, changes });
            inbox.is_wanted.notify_one();
        });
    }

    /// Hands over what has come since the last step. Returns the results that are now owed nothing.
    pub(super) fn repay(&mut self, step: Step) -> Vec<Slot> {
        let mut repaid = Vec::new();
        while let Ok(Payment { claims, cells, start, changes }) = self.debts.payments.try_recv() {
            cells.into_iter().for_each(|id| self.late_cells.repay(id, &changes, start));
            let lost: FxHashSet<_> = changes.lost_keys.iter().map(|(_, hash)| *hash).collect();
            for Claim { slot, resident, hash, after } in claims {
                if !self.inventory.holds(slot, &resident) {
                    continue;
                }
                if lost.contains(&hash) {
                    self.evict(slot);
                    continue;
                }
                let mut backlog = Backlog::default();
                changes.since(hash, after).for_each(|dated| backlog.push(hash, dated));
                self.inventory.park(slot, step.start, backlog);
                let claims = self.inventory.claims_mut(slot);
                *claims -= 1;
                repaid.extend((*claims == 0).then_some(slot));
            }
        }
        repaid
    }

    /// Gives the `repaid` results their turn, and takes it from those that are still owed something.
    pub(super) fn hold_back(
        &mut self,
        work: &mut BTreeMap<Slot, Work>,
        repaid: &[Slot],
        step: Step,
    ) {
        for slot in repaid {
            let Some(held) = self.inventory.results().get(*slot) else { continue };
            // Its readers asked for it while it was owed, and will not ask twice.
            work.entry(*slot).or_insert_with(|| Work::new(step.start)).is_wanted |=
                held.resident.parking.is_wanted();
        }
        let is_owed = |slot: &Slot| self.inventory.results()[*slot].claims > 0;
        let owed: Vec<_> = work.extract_if(.., |slot, _| is_owed(slot)).collect();
        owed.into_iter().for_each(|(slot, it)| self.inventory.park(slot, it.start, it.backlog));
    }
}
