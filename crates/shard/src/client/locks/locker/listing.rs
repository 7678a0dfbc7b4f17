//! What lockers hold and wait for, as an operator is shown it.
//!
//! Invariant: looking changes no lock, and takes no longer for a locker that holds many rows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use tributary_epoch::NodeId;
use tributary_schema::{TableId, TableMode};

use super::Locker;
use crate::locks::wire::{Answer, LockerId};
use crate::locks::{LockName, Mode, Modes, Space, Want};

/// A wait whose leader takes longer to explain it is listed without those who are in its way.
const PATIENCE: Duration = Duration::from_millis(500);

/// What a lock is of.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Locked {
    Table(TableId, TableMode),
    /// Any, of any table.
    Rows,
    /// With whether it is shared.
    Advisory(LockName, bool),
}

/// One locker.
pub struct Listed {
    pub id: (NodeId, u64),
    pub held: BTreeSet<Locked>,
    pub wait: Option<ListedWait>,
}

pub struct ListedWait {
    pub lock: Locked,
    pub lasted: Duration,
    /// The holders that it conflicts with, or else one who is ahead in the queue.
    pub blockers: BTreeSet<(NodeId, u64)>,
}

fn locked(name: &LockName, modes: Modes) -> Vec<Locked> {
    let has = |mode| modes.meet(Modes::held(mode));
    let Space::Table(table) = name.space() else {
        let held = [(Mode::Share, true), (Mode::Update, false)].into_iter().filter(|it| has(it.0));
        return held.map(|(_, is_shared)| Locked::Advisory(name.clone(), is_shared)).collect();
    };
    if name.is_lease() || name.is_turn() {
        // A lease is shared only by writers that wait for its end.
        let mode = if has(Mode::Update) { TableMode::Exclusive } else { TableMode::RowExclusive };
        return vec![Locked::Table(table, mode)];
    } else if name.as_table().is_none() {
        return vec![Locked::Rows];
    }
    let of_table = |mode| match mode {
        Mode::Table(it) if has(mode) => Some(Locked::Table(table, it)),
        _ => None,
    };
    Mode::ALL.into_iter().filter_map(of_table).collect()
}

impl Locker {
    /// Each of `lockers`, which are all one node's, in their order.
    pub async fn list(lockers: &[&Locker]) -> Vec<Listed> {
        let Some(first) = lockers.first() else { return Vec::new() };
        let tenancies = &first.0.tenancies;
        let (now, deadline) = (tenancies.leaders.cluster.now(), Instant::now() + PATIENCE);
        let mut waits = BTreeMap::<u64, ListedWait>::new();
        for (ask, mut awaited) in tenancies.explain_waits() {
            let blockers = match timeout_at(deadline, awaited.answer()).await {
                Ok(Ok(Some((_, Answer::Blocked(it))))) => it.by,
                // The request has only been on its way.
                Ok(_) => continue,
                Err(_) => Vec::new(),
            };
            let lock = &ask.question.locks()[0];
            let Some(lock) = locked(&lock.name, lock.modes).pop() else { continue };
            let lasted = Duration::from_millis(now.0.saturating_sub(ask.since.0));
            let wait = ListedWait { lock, lasted, blockers: BTreeSet::new() };
            let others = blockers.into_iter().filter(|it| *it != tenancies.id_of(ask.locker));
            let wait = waits.entry(ask.locker).or_insert(wait);
            wait.blockers.extend(others.map(|it| (it.node, it.number)));
        }
        lockers.iter().map(|it| it.listed(waits.remove(&it.0.party.number))).collect()
    }

    /// Whether it has this advisory lock, in any mode and for any reason.
    pub fn holds_name(&self, name: &LockName) -> bool {
        let has = |mode| self.0.book.lock().ledger.has(&Want { name: name.clone(), mode }.held());
        has(Mode::Share) || has(Mode::Update)
    }

    fn listed(&self, wait: Option<ListedWait>) -> Listed {
        let mut held = BTreeSet::new();
        // A turn is only a place in the line for its table.
        self.0.book.lock().ledger.outline(|name, modes| {
            held.extend(locked(name, modes).into_iter().filter(|_| !name.is_turn()))
        });
        let LockerId { node, number } = self.0.tenancies.id_of(self.0.party.number);
        Listed { id: (node, number), held, wait }
    }
}
