//! The state from which a sequencer goes on that has lost the end of its log. No I/O.
//!
//! It starts from the *basis*, the latest state that any node has. The cut moves to the end of every
//! shard's log in one step, and every prepare that is pending there is given an outcome. No epoch is
//! being made meanwhile, so no shard learns anything new of a transaction, and it does not matter
//! that the shards were asked at different moments.
//!
//! Invariant: the new epoch holds every write that any shard holds, and whole. It begins a new era,
//! so that it is later than every token, and so that nodes skip to it and forget what they had derived.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tributary_replica::Postmark;
use tributary_schema::{Catalog, Delta, LEASED, Sequence, SourceId};
use tributary_value::Type;

use super::command::{CLOCK_LEASE, Rebuilt, Request};
use super::lines::Lines;
use crate::history::Lineage;
use crate::state::{ShardState, State};
use crate::witness::Findings;
use crate::{
    Amendment, ClusterTime, Epoch, Event, Group, Outcome, Replication, ShardId, Split, Transaction,
    TransactionId, Unresolved,
};

/// Added to the catalog's version, so that none is used twice that only a missing node has seen.
const SPARE_VERSIONS: u64 = 1 << 20;
/// The same for the ids of tables and sources.
const SPARE_IDS: u32 = 256;
/// A sequence skips as many numbers as it had given out, within these bounds, if the basis is not
/// the last epoch. That matters only if more disks are lost than the [keepers](crate::keepers) allow for.
const SPARE_NUMBERS: (u64, u64) = (1 << 10, 1 << 16);
/// So it is not worth more than one in this many of the numbers that are left.
const SPARE_SHARE: u64 = 64;
/// After an accepted loss it skips one in so many of the numbers that it has room for.
const LOST_SHARE: u64 = 8;
/// More than a shard's clock can have been ahead of the votes that it still takes.
const VOTE_MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Evidence {
    /// The latest epoch that anyone has heard of.
    pub reached: u64,
    /// The ledger has decided every transaction whose deadline is before this.
    pub logged_clock: ClusterTime,
    pub heard_clock: ClusterTime,
    /// See [`Rebuilt::shared`].
    pub shared: Epoch,
    /// Of every shard of the basis.
    pub shards: BTreeMap<ShardId, Findings>,
    /// Those of the pending transactions, and of their writes' other rounds, that some shard has committed.
    pub committed: BTreeSet<TransactionId>,
    /// Those that the ledger, or the node that began them, knows to have been aborted.
    pub aborted: BTreeSet<TransactionId>,
    pub accepts_loss: bool,
    /// What the witnesses of the basis's history have heard of. `None` if the shards may lack what the epochs
    /// after the basis covered.
    pub made_up_for: Option<Vec<Postmark>>,
}

/// Adds to `basis` what a state of another history has given out or decided.
pub(super) fn absorb(basis: &mut State, other: &State) {
    other.drawn.iter().for_each(|(sequence, next)| basis.draw(*sequence, *next));
    for (id, shard) in &mut basis.shards {
        shard.unresolved.extend(other.shards.get(id).into_iter().flat_map(|it| &it.unresolved));
    }
}

/// Fails, with a reason for the operator, if the shards know of more than can be made up for.
pub(super) fn plan(basis: State, evidence: &Evidence, mark: u64) -> Result<Rebuilt, String> {
    let epoch = Epoch(evidence.reached.max(basis.epoch.0)).next_era();
    let mut lineage = lineage_of(&basis, evidence);
    lineage.begin(epoch, mark);
    let mut state = State { epoch, horizon: epoch, lineage: Arc::new(lineage), ..basis.clone() };
    // A lost epoch may have replaced any of them.
    state.holders = Arc::default();
    let (mut guesses, outcomes) = (BTreeMap::new(), known_outcomes(&basis, evidence));
    for (&id, found) in &evidence.shards {
        let unresolved = found.pending.iter().map(|(prepare, transaction)| {
            let is_committed = outcomes[&transaction.id.write()].unwrap_or_else(|| {
                // Committing keeps a write that may have been acknowledged, but not a lost catalog.
                let guess = !transaction.id.is_staked();
                guesses.insert(transaction.id, (transaction.clone(), guess));
                guess
            });
            let outcome = if is_committed { Outcome::Committed(epoch) } else { Outcome::Aborted };
            Unresolved { transaction: transaction.id, prepare: *prepare, outcome }
        });
        let (position, term, unresolved) = (found.position, found.term, unresolved.collect());
        state.shards.insert(id, ShardState { position, term, unresolved, ..ShardState::default() });
        follow_splits(&mut state, id, found)?;
    }
    let catalog = next_catalog(&basis, evidence)?;
    if basis.epoch.0 < evidence.reached {
        for (id, sequence) in catalog.sequences.iter() {
            let next = state.drawn.get(id).copied().unwrap_or_default();
            state.draw(*id, next.saturating_add(spare_numbers(&catalog, sequence, next)));
        }
    }
    state.apply_event(&Event::Catalog(Arc::new(Delta::between(&basis.schema.catalog, &catalog))));
    // Its Raft terms have gone back, and its leader could not correct a later one.
    let sequencer = Replication { term: 0, revision: 0, ..basis.membership.sequencer().clone() };
    state.apply_event(&Event::Membership(Amendment::Replication(Group::Sequencer, sequencer)));
    let floors = evidence.shards.values().map(|found| found.votes_floor + VOTE_MEMORY);
    let clock = floors.fold(evidence.logged_clock.max(evidence.heard_clock), ClusterTime::max);
    let (clock, guesses) = (clock + 2 * CLOCK_LEASE, guesses.into_values().collect());
    Ok(Rebuilt { state, clock, shared: evidence.shared, guesses })
}

/// The marks whose tokens are still good. The last one's leader may have made more epochs than anyone knows of.
fn lineage_of(basis: &State, evidence: &Evidence) -> Lineage {
    let mut lineage = Lineage::clone(&basis.lineage);
    let end = [Postmark { time: basis.epoch.next().0, history: 0 }];
    let heard = evidence.made_up_for.as_deref().unwrap_or(&end);
    let later = BTreeMap::from_iter(heard.iter().map(|it| (Epoch(it.time), it.history)));
    for (&epoch, &mark) in later.range(basis.epoch.next()..) {
        if lineage.mark_at(epoch) != Some(mark) {
            lineage.begin(epoch, mark);
        }
    }
    lineage
}

/// Moves each sequence past the numbers that only lost disks may have known of.
pub(super) fn skips_after_loss(state: &State) -> Vec<Request> {
    let catalog = &state.schema.catalog;
    let skips = catalog.sequences.iter().map(|(id, sequence)| {
        let drawn = state.drawn.get(id).copied().unwrap_or_default();
        let left = catalog.usable_length(sequence).saturating_sub(drawn);
        // Whatever its own type, its numbers may go into an `integer`, unless they are at or past the end of that.
        let room = match sequence.length_as(Type::Int4).saturating_sub(drawn) {
            0 => i32::MAX as u64,
            integers => integers.max(LOST_SHARE * SPARE_NUMBERS.1),
        };
        Request::Allocate { sequence: *id, count: room.max(drawn).min(left) / LOST_SHARE }
    });
    skips.collect()
}

fn spare_numbers(catalog: &Catalog, sequence: &Sequence, drawn: u64) -> u64 {
    let all = catalog.usable_length(sequence);
    drawn.clamp(SPARE_NUMBERS.0, SPARE_NUMBERS.1).min(all.saturating_sub(drawn) / SPARE_SHARE)
}

/// The [`known_outcome`] of each write that is pending somewhere. None has committed that follows one which has not.
fn known_outcomes(basis: &State, evidence: &Evidence) -> BTreeMap<TransactionId, Option<bool>> {
    let (mut outcomes, mut lines, shards) = (BTreeMap::new(), Lines::default(), &evidence.shards);
    for (_, it) in shards.values().flat_map(|found| &found.pending) {
        outcomes.entry(it.id.write()).or_insert_with(|| known_outcome(it, basis, evidence));
    }
    shards.values().flat_map(|it| &it.lines).for_each(|it| lines.add(it.0, it.1));
    let stranded = BTreeSet::from_iter(shards.values().flat_map(|it| &it.stranded).copied());
    let behind =
        lines.behind(|id| stranded.contains(&id) || outcomes.get(&id) == Some(&Some(false)));
    for id in stranded.into_iter().chain(behind) {
        outcomes.entry(id).and_modify(|known| *known = known.or(Some(false)));
    }
    outcomes
}

/// Whether a transaction that is pending somewhere has committed. `None` if every participant has prepared
/// every round of its write and none has heard more: a lost epoch may have done either, and told its client.
fn known_outcome(transaction: &Transaction, basis: &State, evidence: &Evidence) -> Option<bool> {
    transaction.rounds().filter_map(|round| outcome_of_round(&round, basis, evidence)).max()
}

/// What one round shows by itself. That it has committed is proof, and outweighs any other's being missing.
fn outcome_of_round(transaction: &Transaction, basis: &State, evidence: &Evidence) -> Option<bool> {
    let unresolved = basis.shards.values().flat_map(|shard| &shard.unresolved);
    let mut decisions = unresolved.filter(|it| it.transaction == transaction.id).peekable();
    let is_decided = decisions.peek().is_some() || evidence.aborted.contains(&transaction.id);
    if evidence.committed.contains(&transaction.id)
        || decisions.any(|it| it.outcome != Outcome::Aborted)
    {
        return Some(true);
    }
    let is_pending = |shard| {
        let mut pending = evidence.shards.get(shard).into_iter().flat_map(|it| &it.pending);
        pending.any(|(_, it)| it.id == transaction.id)
    };
    let is_open = !is_decided && transaction.deadline >= evidence.logged_clock;
    (!is_open || !transaction.participants.iter().all(is_pending)).then_some(false)
}

/// Enters a split that the shard has begun or made, and that the state does not have.
fn follow_splits(state: &mut State, id: ShardId, found: &Findings) -> Result<(), String> {
    let membership = state.membership.clone();
    let unknown: Vec<_> =
        found.children.iter().filter(|it| membership.shard(**it).is_none()).collect();
    match (&unknown[..], membership.shard(id)) {
        ([], _) => {}
        ([child], Some(parent)) => {
            let (last, since) = found.extent;
            let split = Split { child: **child, at: last + 1 };
            let child = parent.offspring(split, parent.replication.replicas.clone(), since);
            state.apply_event(&Event::Membership(Amendment::Shard(child)));
        }
        _ => {
            return Err(format!(
                "shard {} has split more often than any node knows; start the missing nodes",
                id.0
            ));
        }
    }
    if let Some(split) = found.division {
        state.apply_event(&Event::Membership(Amendment::Split(id, split)));
    }
    Ok(())
}

/// The basis's catalog, with new ids for the sources that have to be filled again: indexes, since the
/// frames that they follow are gone, and whatever was still being filled.
fn next_catalog(basis: &State, evidence: &Evidence) -> Result<Catalog, String> {
    let mut catalog = Catalog::clone(&basis.schema.catalog);
    let newer = evidence.shards.values().filter_map(|found| found.catalog.as_ref());
    let newest = newer.max_by_key(|it| it.version);
    if let Some(newest) = newest {
        if newest.tables != catalog.for_shards().tables {
            if !evidence.accepts_loss {
                return Err("the shards have tables that no running node has the definitions of. \
                     Start the missing nodes, or see \"Two histories\" in the runbook"
                    .into());
            }
            take_tables(&mut catalog, newest);
        }
        (catalog.version, catalog.last_id) = (newest.version, newest.last_id.max(catalog.last_id));
    }
    catalog.version += SPARE_VERSIONS;
    catalog.last_id += SPARE_IDS;
    // The new cut hides how far a shard has gone back, so its leader may never learn of that.
    if evidence.accepts_loss {
        return Ok(catalog.after_loss());
    }
    // A shard with a newer catalog may have dropped any source.
    let is_lost = |source: &SourceId| {
        newest.is_some()
            || basis.schema.is_index(*source)
            || basis.schema.published(&[*source]).is_none()
    };
    let lost: Vec<_> = catalog.sources.keys().copied().filter(is_lost).collect();
    Ok(catalog.with_sources_renewed(&lost).unwrap_or(catalog))
}

/// Keeps every row, at the price of the caches. Shards know nothing but tables and sources.
fn take_tables(catalog: &mut Catalog, newest: &Catalog) {
    let known = std::mem::take(&mut catalog.tables);
    let tables = newest.tables.iter().filter_map(|(id, table)| {
        Some((*id, if table.revision == LEASED { known.get(id)? } else { table }.clone()))
    });
    catalog.tables = tables.collect();
    catalog.sources = newest.sources.clone();
    catalog.caches = Default::default();
}

#[cfg(test)]
mod tests;
