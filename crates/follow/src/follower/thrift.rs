//! Letting go of watched tables that cost PostgreSQL more than their kept results save.
//!
//! PostgreSQL's sender prints each changed row of a published table. Nodes say what their results of each
//! table have saved. A table that falls too far behind *rests*, unpublished, for twice as long each time.
//!
//! Invariant: it only ever ends results, so its counts may be lost or late.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tributary_schema::{Catalog, Upstream, Watching};

use crate::{Node, upstream_mut};

const PERIOD: Duration = Duration::from_secs(1);
/// In seconds of PostgreSQL's time, as are the next two.
const ROW_COST: f64 = 10e-6;
const OVERDRAFT: f64 = 1.0;
const MOST_CREDIT: f64 = 60.0;
const REST: Duration = Duration::from_secs(5);
/// No rest is longer, and a relation whose results have saved nothing for this long is forgotten.
const LONGEST_REST: Duration = Duration::from_secs(3600);

/// What each table has saved, less what it has cost, since that was last looked at.
#[derive(Default)]
pub struct Takings(Mutex<BTreeMap<u32, (Duration, usize)>>);

impl Takings {
    pub fn note_savings(&self, savings: BTreeMap<u32, Duration>) {
        let mut all = self.0.lock();
        savings.into_iter().for_each(|(table, saved)| all.entry(table).or_default().0 += saved);
    }

    pub fn note_rows(&self, rows: impl Iterator<Item = (u32, usize)>) {
        let mut all = self.0.lock();
        rows.for_each(|(table, count)| all.entry(table).or_default().1 += count);
    }
}

struct Account {
    balance: f64,
    /// When it last saved anything, or began to rest.
    since: Instant,
    rest: Duration,
}

#[derive(Default)]
struct Accounts(BTreeMap<u32, Account>);

impl Accounts {
    /// Returns the new states of relations, or `None` for those that leave the list.
    fn settle(&mut self, upstream: &Upstream, takings: &Takings) -> Vec<(u32, Option<Watching>)> {
        let (takings, now) = (std::mem::take(&mut *takings.0.lock()), Instant::now());
        self.0.retain(|oid, _| upstream.watched.relations.contains_key(oid));
        let mut changes = Vec::new();
        for (oid, watched) in &upstream.watched.relations {
            let account =
                self.0.entry(*oid).or_insert(Account { balance: 0.0, since: now, rest: REST / 2 });
            let (saved, rows) = takings.get(oid).copied().unwrap_or_default();
            // A copy needs its rows anyway.
            let is_copied = rows > 0 && upstream.tables.values().any(|it| it.relation.oid == *oid);
            let state = account.settle(&watched.state, saved, if is_copied { 0 } else { rows });
            changes.extend((state.as_ref() != Some(&watched.state)).then_some((*oid, state)));
        }
        changes
    }
}

impl Account {
    fn settle(&mut self, state: &Watching, saved: Duration, rows: usize) -> Option<Watching> {
        if *state == Watching::Resting {
            return Some(if self.since.elapsed() < self.rest {
                Watching::Resting
            } else {
                Watching::Asked
            });
        }
        self.balance = MOST_CREDIT.min(self.balance + saved.as_secs_f64() - ROW_COST * rows as f64);
        if self.balance < -OVERDRAFT {
            *self = Account {
                balance: 0.0,
                since: Instant::now(),
                rest: LONGEST_REST.min(2 * self.rest),
            };
            return Some(Watching::Resting);
        } else if !saved.is_zero() {
            self.since = Instant::now();
        }
        (self.since.elapsed() < LONGEST_REST).then(|| state.clone())
    }
}

/// It never ends.
pub async fn economise(node: Arc<Node>) {
    let mut accounts = Accounts::default();
    loop {
        sleep(PERIOD).await;
        let Some(upstream) = node.cluster.catalog().upstream.clone() else { continue };
        let changes = accounts.settle(&upstream, &node.desk.takings);
        let change = |catalog: &Catalog| {
            let mut next = catalog.clone();
            let relations = &mut upstream_mut(&mut next)?.watched.relations;
            for (oid, state) in &changes {
                match (relations.get_mut(oid), state) {
                    (Some(watched), Some(state)) => watched.state = state.clone(),
                    _ => _ = relations.remove(oid),
                }
            }
            Ok(next)
        };
        if !changes.is_empty() {
            _ = node.alter(change).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_table_rests_once_it_has_cost_more_than_it_saved() {
        let mut account = Account { balance: 0.0, since: Instant::now(), rest: REST / 2 };
        let mut settle =
            |state, saved, rows| account.settle(&state, Duration::from_secs(saved), rows);
        assert_eq!(settle(Watching::Streamed(1), 2, 250_000), Some(Watching::Streamed(1)));
        assert_eq!(settle(Watching::Streamed(1), 0, 60_000), Some(Watching::Resting));
        assert_eq!(settle(Watching::Resting, 0, 0), Some(Watching::Resting));
        tokio::time::advance(REST).await;
        assert_eq!(settle(Watching::Resting, 0, 0), Some(Watching::Asked));
        tokio::time::advance(LONGEST_REST).await;
        assert_eq!(settle(Watching::Streamed(2), 0, 0), None);
    }
}
