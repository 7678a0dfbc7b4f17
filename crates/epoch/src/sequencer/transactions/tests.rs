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
                all.vote(SHARDS[at], &Vote { transaction, choice: prepare.into() }, &[], now);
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

/// Three transactions prepare on each shard in these orders, each following the last that is unresolved there. Says in
/// which epoch each is committed, if it is. After the moves, all doubt ends and the deadline passes.
fn fates_in_line(orders: [&[usize]; 2], moves: &[Move]) -> [Option<usize>; 3] {
    let nth = |at: usize| Transaction {
        id: TransactionId((at as u128) << 64),
        participants: SHARDS.into(),
        deadline: DEADLINE,
    };
    let (mut all, mut now, batch) = (Transactions::default(), ClusterTime(0), &mut Batch::new());
    let (mut voted, mut unresolved, mut fates) = ([0; 2], [Vec::new(), Vec::new()], [None; 3]);
    let end = [Move::Hear(0), Move::Hear(1), Move::Wait(DEADLINE.0 + 1)];
    let mut followed = Vec::<(usize, usize, Option<usize>)>::new();
    for (epoch, step) in moves.iter().chain(&end).enumerate() {
        match *step {
            Move::Vote(at, is_for) => {
                let Some(&next) = orders[at].get(voted[at]) else { continue };
                let prepare =
                    Prepare { position: Position(next as u64), digest: Digest::default() };
                let last = followed.iter().rfind(|(shard, ..)| *shard == at).map(|it| it.1);
                let choice = match (is_for, last) {
                    (false, _) => Choice::Against,
                    (true, None) => Choice::For(prepare),
                    (true, Some(last)) => Choice::After(prepare, vec![nth(last).id]),
                };
                followed.extend(is_for.then_some((at, next, last)));
                voted[at] += 1;
                all.vote(
                    SHARDS[at],
                    &Vote { transaction: nth(next), choice },
                    &unresolved[at],
                    now,
                );
            }
            Move::Abort => all.abort(&nth(0), now),
            Move::Doubt(at) => all.doubt.add(SHARDS[at], now),
            Move::Hear(at) => all.hear(SHARDS[at], now, batch),
            Move::Wait(millis) => now.0 += millis,
        }
        for decision in all.decide(now, 0, batch).decisions {
            let (transaction, outcome) = (decision.transaction, decision.outcome(crate::Epoch(1)));
            if decision.committed {
                fates[(transaction.0 >> 64) as usize] = Some(epoch);
            }
            for (shard, prepare) in decision.prepares {
                unresolved[shard.0 as usize - 1].push(Unresolved { transaction, prepare, outcome });
            }
        }
    }
    assert_eq!((all.open, all.lines), Default::default(), "nothing is remembered for good");
    assert_eq!(unresolved.concat().len(), followed.len(), "each prepare has one outcome");
    for (_, follower, earlier) in followed {
        if let (Some(epoch), Some(earlier)) = (fates[follower], earlier) {
            assert!(
                fates[earlier].is_some_and(|it| it <= epoch),
                "{follower} has passed {earlier}"
            );
        }
    }
    fates
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn no_follower_commits_before_what_it_follows(
        order in Just(vec![0, 1, 2]).prop_shuffle(),
        moves in prop::collection::vec(step(), 0..20),
    ) {
        fates_in_line([&[0, 1, 2], &order], &moves);
    }
}

#[test]
fn two_that_follow_each_other_commit_together() {
    let votes = [0, 0, 1, 1].map(|at| Move::Vote(at, true));
    assert_eq!(fates_in_line([&[0, 1], &[0, 1]], &votes), [Some(2), Some(3), None]);
    assert_eq!(fates_in_line([&[0, 1], &[1, 0]], &votes), [Some(3), Some(3), None]);
}

/// A lost epoch may have committed both, and only the first has a part on the shard that is heard last.
#[test]
fn a_follower_is_held_for_as_long_as_what_it_follows() {
    let transaction = |id, participants: &[ShardId]| Transaction {
        id: TransactionId(id),
        participants: participants.into(),
        deadline: DEADLINE,
    };
    let (first, second) = (transaction(1, &SHARDS), transaction(2, &SHARDS[..1]));
    let (mut all, batch) = (Transactions::default(), &mut Batch::new());
    let prepare = |at| Prepare { position: Position(at), digest: Digest::default() };
    SHARDS.iter().for_each(|shard| all.doubt.add(*shard, ClusterTime(0)));
    let (after, mut now) = (Choice::After(prepare(2), vec![first.id]), DEADLINE);
    let vote = Vote { transaction: first, choice: Choice::For(prepare(1)) };
    SHARDS.iter().for_each(|shard| all.vote(*shard, &vote, &[], now));
    all.vote(SHARDS[0], &Vote { transaction: second, choice: after }, &[], now);
    let mut commits = Vec::new();
    for shard in SHARDS {
        now.0 += 1000;
        assert_eq!(all.decide(now, 0, batch).decisions, []);
        all.hear(shard, now, batch);
        commits.push(Vec::from_iter(
            all.decide(now, 0, batch).decisions.iter().map(|it| it.committed),
        ));
    }
    assert_eq!(commits, [vec![], vec![true, true]]);
}
