//! The rounds of one write, under every order of votes, aborts, doubts and delays.

use proptest::prelude::*;

use super::*;
use crate::NodeId;

const SHARDS: [ShardId; 2] = [ShardId(1), ShardId(2)];
const ROUNDS: usize = 3;
const DEADLINE: ClusterTime = ClusterTime(30_000);

#[derive(Clone, Debug)]
enum Move {
    /// The next vote of a shard.
    Vote(usize, bool),
    Abort,
    Doubt(usize),
    Hear(usize),
    Wait(u64),
}

fn step() -> impl Strategy<Value = Move> {
    prop_oneof![
        30 => (0..2_usize, prop::bool::weighted(0.96)).prop_map(|(at, is_for)| Move::Vote(at, is_for)),
        1 => Just(Move::Abort),
        3 => (0..2_usize).prop_map(Move::Doubt),
        4 => (0..2_usize).prop_map(Move::Hear),
        3 => (0..20_000_u64).prop_map(Move::Wait),
    ]
}

/// The decisions of each epoch that has any. After the moves, all doubt ends and the deadline passes.
fn decisions(moves: &[Move]) -> Vec<Vec<Decision>> {
    let id = TransactionId::new(NodeId(1), false, 0, [u64::MAX; 2]).in_rounds(ROUNDS);
    let first = Transaction { id, participants: SHARDS.into(), deadline: DEADLINE };
    let (mut all, mut now, batch) = (Transactions::default(), ClusterTime(0), &mut Batch::new());
    let (mut unvoted, mut epochs) = ([first.rounds(), first.rounds()], Vec::new());
    for step in moves.iter().chain(&[Move::Hear(0), Move::Hear(1), Move::Wait(DEADLINE.0 + 1)]) {
        match *step {
            Move::Vote(at, is_for) => {
                let Some(transaction) = unvoted[at].next() else { continue };
                let position = Position((ROUNDS - unvoted[at].len()) as u64);
                let prepare = is_for.then(|| Prepare { position, digest: Digest::default() });
                all.vote(SHARDS[at], &Vote { transaction, prepare }, now);
            }
            Move::Abort => all.abort(&first, now),
            Move::Doubt(at) => all.doubt.add(SHARDS[at], now),
            Move::Hear(at) => all.hear(SHARDS[at], now, batch),
            Move::Wait(millis) => now.0 += millis,
        }
        epochs.push(all.decide(now, 0, batch).decisions);
    }
    assert_eq!(all.open, BTreeMap::new(), "nothing is remembered for good");
    epochs.retain(|decisions| !decisions.is_empty());
    epochs
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn the_first_decision_on_a_write_holds_for_each_of_its_prepares(moves in prop::collection::vec(step(), 0..20)) {
        let epochs = decisions(&moves);
        let is_committed = epochs.first().is_some_and(|first| first[0].committed);
        let named = |epochs: &[Vec<Decision>], committed| {
            let decisions = epochs.iter().flatten().filter(|it| it.committed == committed);
            decisions.map(|it| it.prepares.len()).sum::<usize>()
        };
        let prepared = |at| {
            let votes = moves.iter().filter(move |it| matches!(it, Move::Vote(shard, _) if *shard == at));
            votes.take(ROUNDS).filter(|it| matches!(it, Move::Vote(_, true))).count()
        };
        prop_assert_eq!(named(&epochs, is_committed), prepared(0) + prepared(1));
        prop_assert_eq!(named(&epochs, !is_committed), 0);
        prop_assert!(!is_committed || named(&epochs[..1], true) == 2 * ROUNDS);
    }
}

#[test]
fn rounds_may_take_longer_than_one_transaction_and_follow_an_abort_at_once() {
    let round = [Move::Vote(0, true), Move::Vote(1, true), Move::Wait(12_000)];
    let slow = decisions(&[round.clone(), round.clone(), round.clone()].concat());
    assert!(slow.len() == 1 && slow[0].iter().all(|it| it.committed));

    let refused = decisions(&[Move::Vote(0, false), Move::Vote(1, true), Move::Vote(1, true)]);
    assert_eq!(Vec::from_iter(refused.iter().map(|it| it[0].prepares.len())), [0, 1, 1]);
}
