//! What a rebuild makes of each state that a transaction, a split or the catalog can be left in.

use tributary_schema::{Table, TableId};

use super::*;
use crate::{NodeId, Position, ShardInfo};

const SHARDS: [ShardId; 2] = [ShardId(1), ShardId(2)];
const HALF: u32 = 1 << 31;

fn two_shards() -> (State, Evidence) {
    let (mut basis, mut evidence) = (State::default(), Evidence::default());
    for (id, hashes) in SHARDS.into_iter().zip([0..=HALF - 1, HALF..=u32::MAX]) {
        let (first_end, birth, replication) = (*hashes.end(), Position(0), Replication::default());
        let shard = ShardInfo { id, hashes, replication, first_end, birth, splitting: None };
        basis.apply_event(&Event::Membership(Amendment::Shard(shard)));
        let found =
            Findings { position: Position(9), extent: (first_end, birth), ..Findings::default() };
        evidence.shards.insert(id, found);
    }
    (basis, evidence)
}

/// Whether a transaction that is pending on so many shards commits, and whether it is named.
fn fate(
    pending_on: usize,
    is_staked: bool,
    arrange: impl FnOnce(TransactionId, &mut State, &mut Evidence),
) -> (bool, bool) {
    let (mut basis, mut evidence) = two_shards();
    let id = TransactionId::new(NodeId(1), is_staked, 0, [u64::MAX; 2]);
    let transaction = Transaction { id, participants: SHARDS.into(), deadline: ClusterTime(100) };
    for found in evidence.shards.values_mut().take(pending_on) {
        found.pending.push((Position(5), transaction.clone()));
    }
    arrange(id, &mut basis, &mut evidence);
    let Rebuilt { state, guesses, .. } = plan(basis, &evidence, 7).unwrap();
    let outcomes =
        Vec::from_iter(state.shards.values().flat_map(|it| &it.unresolved).map(|it| it.outcome));
    assert_eq!(
        outcomes,
        vec![outcomes[0]; pending_on],
        "one outcome for each prepare, and the same"
    );
    (outcomes[0] != Outcome::Aborted, !guesses.is_empty())
}

#[test]
fn a_follower_commits_only_with_what_it_follows() {
    let follow = |pending_on, is_stranded: bool| {
        let (basis, mut evidence) = two_shards();
        let [first, second] = [1, 2].map(|it| Transaction {
            id: TransactionId(it),
            participants: SHARDS.into(),
            deadline: ClusterTime(100),
        });
        for (at, found) in evidence.shards.values_mut().enumerate() {
            found.pending.extend((at < pending_on).then(|| (Position(5), first.clone())));
            found.pending.push((Position(6), second.clone()));
            found.lines.extend((at == 0).then_some((first.id, second.id)));
            found.stranded.extend((at == 0 && is_stranded).then_some(second.id));
        }
        let shards = plan(basis, &evidence, 7).unwrap().state.shards;
        Vec::from_iter(shards.values().map(|it| it.committed().contains(&Position(6))))
    };
    assert_eq!([follow(2, false), follow(0, false)], [[true; 2]; 2]);
    assert_eq!([follow(1, false), follow(0, true)], [[false; 2]; 2]);
}

#[test]
fn an_outcome_that_anyone_knows_is_kept() {
    assert_eq!(fate(1, true, |id, _, it| _ = it.committed.insert(id)), (true, false));
    assert_eq!(fate(2, false, |id, _, it| _ = it.aborted.insert(id)), (false, false));
    for outcome in [Outcome::Committed(Epoch(3)), Outcome::Aborted] {
        let decide = |transaction, basis: &mut State, _: &mut Evidence| {
            let unresolved = Unresolved { transaction, prepare: Position(5), outcome };
            basis.shards.entry(SHARDS[0]).or_default().unresolved.push(unresolved);
        };
        assert_eq!(fate(2, false, decide), (outcome != Outcome::Aborted, false));
    }
}

#[test]
fn a_transaction_that_cannot_have_committed_is_aborted() {
    assert_eq!(fate(1, false, |_, _, _| {}), (false, false));
    assert_eq!(fate(2, false, |_, _, it| it.logged_clock = ClusterTime(101)), (false, false));
}

#[test]
fn one_in_doubt_is_named_and_commits_unless_it_needs_a_lost_catalog() {
    assert_eq!(fate(2, false, |_, _, _| {}), (true, true));
    assert_eq!(fate(2, true, |_, _, _| {}), (false, true));
}

/// Whether a write in three rounds commits, of which these are pending on both shards.
fn fate_of_rounds(pending: &[usize], arrange: impl FnOnce(&[Transaction], &mut Evidence)) -> bool {
    let (basis, mut evidence) = two_shards();
    let id = TransactionId::new(NodeId(1), false, 0, [u64::MAX; 2]).in_rounds(3);
    let first = Transaction { id, participants: SHARDS.into(), deadline: ClusterTime(100) };
    let rounds = Vec::from_iter(first.rounds());
    for found in evidence.shards.values_mut() {
        found
            .pending
            .extend(pending.iter().map(|it| (Position(*it as u64 + 1), rounds[*it].clone())));
    }
    arrange(&rounds, &mut evidence);
    let state = plan(basis, &evidence, 7).unwrap().state;
    let outcomes =
        Vec::from_iter(state.shards.values().flat_map(|it| &it.unresolved).map(|it| it.outcome));
    assert_eq!(outcomes, vec![outcomes[0]; 2 * pending.len()], "all its rounds have one outcome");
    outcomes[0] != Outcome::Aborted
}

#[test]
fn the_rounds_of_a_write_have_one_fate() {
    assert!(fate_of_rounds(&[0, 1, 2], |_, _| {}));
    assert!(!fate_of_rounds(&[0, 1], |_, _| {}));
    assert!(fate_of_rounds(&[1, 2], |rounds, it| _ = it.committed.insert(rounds[0].id)));
    assert!(!fate_of_rounds(&[0, 1, 2], |rounds, it| _ = it.aborted.insert(rounds[0].id)));
}

#[test]
fn splits_that_only_the_shards_know_of_are_entered() {
    let (basis, mut evidence) = two_shards();
    let begun = Split { child: ShardId(4), at: u32::MAX - 5 };
    let made =
        Findings { extent: (99, Position(6)), children: vec![ShardId(3)], ..Findings::default() };
    evidence.shards.insert(SHARDS[0], made);
    evidence.shards.entry(SHARDS[1]).or_default().division = Some(begun);
    let state = plan(basis, &evidence, 7).unwrap().state;
    assert_eq!([99, 100].map(|hash| state.membership.shard_of(hash)), [SHARDS[0], ShardId(3)]);
    assert_eq!(state.position(ShardId(3)), Position(6));
    assert_eq!(state.membership.shard(SHARDS[1]).unwrap().splitting, Some(begun));
}

#[test]
fn a_table_that_only_the_shards_know_of_is_never_dropped() {
    let (basis, mut evidence) = two_shards();
    let mut newer = Catalog { version: 1, last_id: 5000, ..Catalog::default() };
    let table = Table::empty(TableId(5000), "t");
    newer.tables.insert(table.id, Arc::new(table));
    evidence.shards.entry(SHARDS[0]).or_default().catalog = Some(Arc::new(newer.clone()));
    assert!(plan(basis.clone(), &evidence, 7).unwrap_err().contains("runbook"));
    evidence.accepts_loss = true;
    let catalog = plan(basis, &evidence, 7).unwrap().state.schema.catalog.clone();
    assert!(catalog.tables == newer.tables && catalog.version > 1 && catalog.last_id >= 5000);
}
