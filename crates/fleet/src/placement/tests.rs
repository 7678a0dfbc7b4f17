//! The planner, against groups that always carry out what is wanted of them.

use proptest::prelude::*;

use tributary_epoch::Load;

use super::*;
use crate::Splitting;
use crate::growth::Growth;

fn member(id: u32, zones: u32) -> Member {
    let (address, zone) = (format!("node{id}:1").into(), format!("zone{}", id % zones));
    Member::new(NodeId(id), address, zone)
}

fn founded(nodes: u32, zones: u32, shards: usize) -> Membership {
    let members: Vec<_> = (1..=nodes).map(|id| member(id, zones)).collect();
    let voters = first_voters(&members, 3).iter().map(|voter| voter.id).collect();
    let mut membership = Membership::default();
    found(&members, voters, shards, 3).iter().for_each(|amendment| membership.amend(amendment));
    membership
}

/// Plans and moves until nothing is left to do, checking each step.
fn converge(membership: &mut Membership, lost: &BTreeSet<NodeId>) {
    converge_by(membership, lost, &Weights::new());
}

fn converge_by(membership: &mut Membership, lost: &BTreeSet<NodeId>, weights: &Weights) {
    for _ in 0..10_000 {
        let amendments = plan(membership, [lost, &BTreeSet::new(), &BTreeSet::new()], weights);
        if amendments.is_empty() && membership.groups().all(|(_, it)| !it.is_moving()) {
            return;
        }
        amendments.iter().for_each(|amendment| membership.amend(amendment));
        let moving = membership.groups().filter(|(_, it)| it.is_moving());
        let moving: Vec<_> = moving.map(|(group, it)| (group, it.clone())).collect();
        let mut receivers = BTreeSet::new();
        for (group, it) in moving {
            let new: Vec<_> = it.wanted.iter().filter(|node| !it.replicas.contains(node)).collect();
            assert!(new.len() <= 1 && new.iter().all(|node| receivers.insert(**node)));
            assert!(group == Group::Sequencer || it.wanted.len() >= it.replicas.len());
            let moved = Replication { replicas: it.wanted.clone(), ..it };
            membership.amend(&Amendment::Replication(group, moved));
        }
        assert!(receivers.len() <= (membership.nodes().len() / 4).max(2));
    }
    panic!("planning does not end");
}

fn spread(membership: &Membership, holds: impl Fn(&Replication, NodeId) -> bool) -> usize {
    let count = |node| membership.shards().filter(|it| holds(&it.replication, node)).count();
    let counts: Vec<_> = membership.live_nodes().iter().map(|node| count(*node)).collect();
    counts.iter().max().unwrap() - counts.iter().min().unwrap()
}

fn zones_of(membership: &Membership, replicas: &[NodeId]) -> usize {
    replicas.iter().map(|id| &membership.node(*id).unwrap().zone).collect::<BTreeSet<_>>().len()
}

#[test]
fn a_move_that_is_called_off_counts_against_the_node_that_keeps_the_replica() {
    let mut membership = founded(3, 1, 1);
    let lost = NodeId(4);
    membership.amend(&Amendment::Member(Member { state: NodeState::Down, ..member(4, 1) }));
    let mut moving = membership.shard(ShardId(1)).unwrap().replication.clone();
    moving.wanted = vec![NodeId(1), NodeId(2), lost];
    membership.amend(&Amendment::Replication(Group::Shard(ShardId(1)), moving.clone()));
    let lost = BTreeSet::from([lost]);
    let weights = Weights::new();
    let none = BTreeSet::new();
    let mut planner = Planner::new(&membership, [&lost, &none, &none], &weights);
    planner.repair(Group::Shard(ShardId(1)), &mut moving);
    assert_eq!(Vec::from_iter(planner.load.into_values()), [UNIT, UNIT, UNIT, 0]);
}

#[test]
fn a_node_is_not_retired_while_a_group_that_may_have_seated_it_is_recovering() {
    let (mut membership, newcomer) = (founded(3, 1, 1), NodeId(4));
    let gone = Member { state: NodeState::Down, draining: true, ..member(4, 1) };
    membership.amend(&Amendment::Member(gone));
    let mut moving = membership.shard(ShardId(1)).unwrap().replication.clone();
    moving.wanted = vec![NodeId(1), NodeId(2), newcomer];
    membership.amend(&Amendment::Replication(Group::Shard(ShardId(1)), moving));
    for (state, is_kept) in [(NodeState::Recovering, true), (NodeState::Up, false)] {
        (1..=2).for_each(|id| membership.amend(&Amendment::State(NodeId(id), state)));
        for _ in 0..2 {
            let amendments = plan(
                &membership,
                [&BTreeSet::from([newcomer]), &BTreeSet::new(), &BTreeSet::new()],
                &Weights::new(),
            );
            amendments.iter().for_each(|amendment| membership.amend(amendment));
        }
        assert_eq!(membership.node(newcomer).is_some(), is_kept, "{state:?}");
    }
}

#[test]
fn a_node_is_not_retired_while_a_split_may_have_seated_it() {
    let mut membership = founded(3, 1, 1);
    let gone = Member { state: NodeState::Down, draining: true, ..member(4, 1) };
    membership.amend(&Amendment::Member(gone));
    let retires = |it: &Membership| {
        let amendments = plan(it, [&BTreeSet::new(); 3], &Weights::new());
        amendments.iter().any(|it| matches!(it, Amendment::Retire(_)))
    };
    assert!(retires(&membership));
    let split = tributary_epoch::Split { child: ShardId(2), at: 1 << 31 };
    membership.amend(&Amendment::Split(ShardId(1), split));
    assert!(!retires(&membership));
}

#[test]
fn nodes_that_lead_as_many_shards_each_replicate_with_only_two_others() {
    for (nodes, zones, each) in [(6, 1, 4), (12, 3, 4), (24, 1, 2), (48, 3, 1)] {
        let membership = founded(nodes, zones, each * nodes as usize);
        let cliques = BTreeSet::from_iter(membership.shards().map(|it| &it.replication.replicas));
        assert_eq!(cliques.len(), nodes as usize / 3);
    }
}

proptest! {
    #[test]
    fn a_new_cluster_is_spread_evenly(nodes in 1..30_u32, zones in 1..5_u32, shards in 1..99_usize) {
        let membership = founded(nodes, zones, shards);
        let mut next = 0;
        for shard in membership.shards() {
            prop_assert_eq!(u64::from(*shard.hashes.start()), next);
            next = u64::from(*shard.hashes.end()) + 1;
            prop_assert_eq!(membership.shard_of(*shard.hashes.start()), shard.id);
            prop_assert_eq!(membership.shard_of(*shard.hashes.end()), shard.id);
        }
        prop_assert_eq!(next, 1 << 32);
        for (_, it) in membership.groups() {
            let distinct = it.replicas.len().min(zones as usize);
            prop_assert_eq!(zones_of(&membership, &it.replicas), distinct);
        }
        prop_assert!(spread(&membership, |it, node| it.wanted_leader == Some(node)) <= 1);
        if zones == 1 {
            prop_assert!(spread(&membership, Replication::involves) <= 2);
        }
    }

    #[test]
    fn a_lost_node_is_replaced(nodes in 4..20_u32, zones in 1..5_u32, victim: prop::sample::Index) {
        let mut membership = founded(nodes, zones, 4 * nodes as usize);
        converge(&mut membership, &BTreeSet::new());
        let victim = NodeId(1 + victim.index(nodes as usize) as u32);
        membership.amend(&Amendment::State(victim, NodeState::Down));
        let before = membership.clone();
        converge(&mut membership, &BTreeSet::new());
        for ((_, old), (_, new)) in before.groups().zip(membership.groups()) {
            prop_assert!(!old.involves(victim) || old.replicas == new.replicas, "not yet lost");
        }
        converge(&mut membership, &BTreeSet::from([victim]));
        for (_, it) in membership.groups() {
            prop_assert!(!it.involves(victim) && it.replicas.len() >= 3);
            prop_assert!(it.wanted_leader.is_none_or(|leader| it.replicas.contains(&leader)));
        }
    }

    #[test]
    fn new_nodes_take_their_share(first in 1..6_u32, added in 1..10_u32) {
        let mut membership = founded(first, 1, 48);
        (first + 1..=first + added).for_each(|id| membership.amend(&Amendment::Member(member(id, 1))));
        converge(&mut membership, &BTreeSet::new());
        let nodes = (first + added) as usize;
        prop_assert!(membership.shards().all(|it| it.replication.replicas.len() == nodes.min(3)));
        prop_assert_eq!(membership.sequencer().replicas.len(), sequencer_size(nodes, 3));
        prop_assert!(spread(&membership, Replication::involves) <= 1);
        prop_assert!(spread(&membership, |it, node| it.wanted_leader == Some(node)) <= 3);
    }

    #[test]
    fn a_drained_node_is_retired_once_it_stops(nodes in 4..12_u32, zones in 1..4_u32) {
        let mut membership = founded(nodes, zones, 16);
        membership.amend(&Amendment::Member(Member { draining: true, ..member(1, zones) }));
        converge(&mut membership, &BTreeSet::new());
        prop_assert!(membership.groups().all(|(_, it)| !it.involves(NodeId(1))));
        prop_assert!(membership.node(NodeId(1)).is_some());
        membership.amend(&Amendment::State(NodeId(1), NodeState::Down));
        converge(&mut membership, &BTreeSet::new());
        prop_assert!(membership.node(NodeId(1)).is_none());
    }
}

#[test]
fn a_move_to_a_node_that_is_then_lost_goes_elsewhere() {
    let mut membership = founded(3, 1, 12);
    (4..=5).for_each(|id| membership.amend(&Amendment::Member(member(id, 1))));
    plan(&membership, [&BTreeSet::new(); 3], &Weights::new())
        .iter()
        .for_each(|amendment| membership.amend(amendment));
    assert!(membership.groups().any(|(_, it)| it.involves(NodeId(4))));
    membership.amend(&Amendment::State(NodeId(4), NodeState::Down));
    let lost = BTreeSet::from([NodeId(4)]);
    plan(&membership, [&lost, &BTreeSet::new(), &BTreeSet::new()], &Weights::new())
        .iter()
        .for_each(|amendment| membership.amend(amendment));
    assert!(membership.groups().all(|(_, it)| !it.involves(NodeId(4))));
    converge(&mut membership, &lost);
    assert!(spread(&membership, Replication::involves) <= 1);
}

const LIMITS: Splitting = Splitting { bytes: Some(1 << 30), operations: 10_000 };

fn elect(membership: &mut Membership) {
    for shard in membership.clone().shards() {
        let it =
            Replication { leader: shard.replication.wanted_leader, ..shard.replication.clone() };
        membership.amend(&Amendment::Replication(Group::Shard(shard.id), it));
    }
}

fn report(growth: &mut Growth, membership: &Membership, load: impl Fn(ShardId) -> Load) {
    membership
        .shards()
        .for_each(|it| growth.note(it.id, *it.hashes.end(), load(it.id), Some(LIMITS)));
}

#[test]
fn a_cluster_that_grows_comes_to_have_shards_for_every_node() {
    let (mut membership, growth) = (founded(3, 1, 2), Growth::default());
    elect(&mut membership);
    assert_eq!(growth.next_split(&membership, LIMITS), None);
    (4..=100).for_each(|id| membership.amend(&Amendment::Member(member(id, 1))));
    while let Some(Amendment::Split(parent, split)) = growth.next_split(&membership, LIMITS) {
        let parent = membership.shard(parent).unwrap().clone();
        let (hashes, first_end) = (split.at..=*parent.hashes.end(), *parent.hashes.end());
        membership.amend(&Amendment::Shard(ShardInfo {
            id: split.child,
            hashes,
            first_end,
            ..parent
        }));
    }
    converge(&mut membership, &BTreeSet::new());
    assert_eq!(membership.shards().len(), 200);
    assert!(spread(&membership, |it, node| it.replicas.contains(&node)) <= 1);
    let width = |it: &ShardInfo| u64::from(it.hashes.end() - it.hashes.start()) + 1;
    assert_eq!(membership.shards().map(width).sum::<u64>(), 1 << 32);
}

#[test]
fn only_load_that_lasts_and_stands_out_splits_a_shard() {
    let (mut membership, mut growth) = (founded(4, 1, 12), Growth::default());
    elect(&mut membership);
    let load = |operations| Load { bytes: 100 << 20, operations, ..Load::default() };
    (0..5).for_each(|_| report(&mut growth, &membership, |_| load(50_000)));
    assert_eq!(growth.next_split(&membership, LIMITS), None);

    let (mut growth, skewed) =
        (Growth::default(), |id| load(if id == ShardId(5) { 50_000 } else { 100 }));
    for _ in 0..3 {
        assert_eq!(growth.next_split(&membership, LIMITS), None);
        report(&mut growth, &membership, skewed);
    }
    assert_eq!(growth.next_split(&membership, LIMITS), membership.halve(ShardId(5)));
}

#[test]
fn a_load_that_is_spread_over_a_shard_for_each_node_splits_none() {
    let (mut membership, mut growth) = (founded(40, 1, 40), Growth::default());
    elect(&mut membership);
    let load = Load { bytes: 500 << 20, operations: 100_000, ..Load::default() };
    let end = *membership.shard(ShardId(1)).unwrap().hashes.end();
    (0..5).for_each(|_| growth.note(ShardId(1), end, load, Some(LIMITS)));
    assert_eq!(growth.next_split(&membership, LIMITS), None, "the others have not yet reported");
    (0..5).for_each(|_| report(&mut growth, &membership, |_| load));
    assert_eq!(growth.next_split(&membership, LIMITS), None);
}

/// Whether the first shard of a new cluster splits, once it alone has long had this load.
fn splits_under(membership: &Membership, load: Load) -> bool {
    let (mut membership, mut growth) = (membership.clone(), Growth::default());
    elect(&mut membership);
    let load = |id| if id == ShardId(1) { load } else { Load::default() };
    (0..5).for_each(|_| report(&mut growth, &membership, load));
    growth.next_split(&membership, Splitting { bytes: None, ..LIMITS }).is_some()
}

#[test]
fn a_cluster_begins_with_one_shard_unless_its_stores_can_share_out_more() {
    let mut members = Vec::from_iter((1..=40).map(|id| member(id, 1)));
    assert_eq!([1, 3, 4, 40].map(|count| fewest_shards(&members[..count], 3)), [1, 1, 4, 40]);
    members[3..].iter_mut().for_each(|it| it.role = NodeRole::Voter);
    assert_eq!(fewest_shards(&members[..5], 3), 1);
}

#[test]
fn a_shard_that_every_store_holds_splits_only_for_a_thread_or_when_it_is_huge() {
    let (three, five) = (founded(3, 1, 1), founded(5, 1, 5));
    let busy = Load { bytes: 1 << 30, operations: 100_000, ..Load::default() };
    let sized = |gib: u64| Load { bytes: gib << 30, ..Load::default() };
    for load in [busy, sized(3)] {
        assert!(!splits_under(&three, load) && splits_under(&five, load), "{load:?}");
    }
    assert!(splits_under(&three, sized(17)));
    assert!(splits_under(&three, Load { needs_thread: true, ..busy }));
}

#[test]
fn a_trickle_of_writes_beside_a_full_thread_splits_nothing() {
    let load = |operations| Load { operations, needs_thread: true, ..Load::default() };
    assert!(!splits_under(&founded(3, 1, 1), load(20)));
    assert!(splits_under(&founded(3, 1, 1), load(2000)));
}

#[test]
fn no_load_splits_a_shard_whose_writes_would_then_span_the_halves() {
    let load =
        |spanning| Load { bytes: 1 << 30, operations: 100_000, spanning, needs_thread: true };
    for membership in [founded(3, 1, 1), founded(5, 1, 5)] {
        assert!(splits_under(&membership, load(10_000)));
        assert!(!splits_under(&membership, load(20_000)));
    }
}

#[test]
fn nodes_that_give_a_shard_nowhere_to_go_do_not_split_it() {
    let mut membership = founded(3, 1, 1);
    membership.amend(&Amendment::Member(Member { role: NodeRole::Voter, ..member(4, 1) }));
    assert!(!splits_under(&membership, Load::default()));

    membership.amend(&Amendment::Member(member(5, 1)));
    assert!(splits_under(&membership, Load::default()));

    membership.amend(&Amendment::State(NodeId(3), NodeState::Down));
    converge(&mut membership, &BTreeSet::from([NodeId(3)]));
    assert!(!splits_under(&membership, Load::default()));
}

#[test]
fn the_sequencer_sits_on_separate_machines_and_on_voters_where_there_are_any() {
    let on_host =
        |id: u32| Member { address: format!("host{}:{id}", (id - 1) / 8).into(), ..member(id, 1) };
    let (members, mut membership) = (Vec::from_iter((1..=48).map(on_host)), Membership::default());
    let voters = first_voters(&members, 3).iter().map(|voter| voter.id).collect();
    found(&members, voters, 48, 3).iter().for_each(|amendment| membership.amend(amendment));
    let seats = |membership: &mut Membership| {
        converge(membership, &BTreeSet::new());
        let seated = membership.sequencer().replicas.iter().map(|id| membership.node(*id).unwrap());
        let hosts = BTreeSet::from_iter(seated.clone().map(Member::host)).len();
        (hosts, seated.filter(|it| it.role == NodeRole::Voter).count())
    };
    assert_eq!(seats(&mut membership), (5, 0));
    // Two of them share a machine.
    for id in [49, 50, 57, 65] {
        membership.amend(&Amendment::Member(Member { role: NodeRole::Voter, ..on_host(id) }));
    }
    assert_eq!(seats(&mut membership), (5, 3));
}

#[test]
fn heavy_shards_get_nodes_of_their_own() {
    let (mut membership, mut growth) = (founded(12, 1, 24), Growth::default());
    let heavy = [ShardId(1), ShardId(13)];
    report(&mut growth, &membership, |id| Load {
        bytes: 1 << 30,
        operations: if heavy.contains(&id) { 100_000 } else { 1000 },
        ..Load::default()
    });
    let weights = growth.weights(&membership);
    converge_by(&mut membership, &BTreeSet::new(), &weights);
    let [a, b] = heavy.map(|id| &membership.shard(id).unwrap().replication);
    assert!(a.replicas.iter().all(|node| !b.replicas.contains(node)));
    let held = |node| membership.shards().filter(|it| it.replication.involves(node)).count();
    assert!(a.replicas.iter().all(|node| held(*node) < 24 * 3 / 12));
}

#[test]
fn a_hot_key_that_moves_on_every_few_reports_moves_no_replica() {
    let (mut membership, mut growth) = (founded(40, 1, 40), Growth::default());
    elect(&mut membership);
    let load = |operations| Load { bytes: 1 << 30, operations, ..Load::default() };
    report(&mut growth, &membership, |_| load(1500));
    for turn in 0..120 {
        let hot = ShardId(1 + mix(turn / 3) as u32 % 40);
        report(&mut growth, &membership, |id| load(if id == hot { 12_000 } else { 1500 }));
        assert_eq!(plan(&membership, [&BTreeSet::new(); 3], &growth.weights(&membership)), []);
    }
}

#[test]
fn a_node_that_goes_down_hands_over_only_its_own_keys() {
    for nodes in [3, 9, 40] {
        let before = founded(nodes, 1, 1);
        let owners: Vec<_> = (0..5000).map(|hash| before.owner(hash).unwrap()).collect();
        assert_eq!(BTreeSet::from_iter(&owners).len(), nodes as usize);
        let mut after = before.clone();
        after.amend(&Amendment::State(NodeId(2), NodeState::Down));
        for (hash, owner) in (0..).zip(owners) {
            assert_eq!(after.owner(hash) == Some(owner), owner != NodeId(2));
            assert_eq!(before.owner(hash), Some(owner));
        }
    }
}

/// Five nodes. The only shard is moving from node 3 to node 4. Returns where it is wanted after two plans.
fn replan(change: impl FnOnce(&mut Membership), lost: &[u32], shunned: &[u32]) -> Vec<u32> {
    let mut membership = founded(3, 1, 1);
    (4..=5).for_each(|id| membership.amend(&Amendment::Member(member(id, 1))));
    let voters = settled_on((1..=5).map(NodeId).collect(), None);
    membership.amend(&Amendment::Replication(Group::Sequencer, voters));
    let mut moving = membership.shard(ShardId(1)).unwrap().replication.clone();
    moving.wanted = [1, 2, 4].map(NodeId).into();
    membership.amend(&Amendment::Replication(Group::Shard(ShardId(1)), moving));
    change(&mut membership);
    let sets = [lost, shunned, &[]].map(|ids| BTreeSet::from_iter(ids.iter().copied().map(NodeId)));
    for _ in 0..2 {
        let amendments = plan(&membership, sets.each_ref(), &Weights::new());
        amendments.iter().for_each(|amendment| membership.amend(amendment));
    }
    membership.shard(ShardId(1)).unwrap().replication.wanted.iter().map(|it| it.0).collect()
}

#[test]
fn a_move_to_a_node_that_is_drained_goes_elsewhere() {
    let drained = Amendment::Member(Member { draining: true, ..member(4, 1) });
    assert!(!replan(|it| it.amend(&drained), &[], &[]).contains(&4));
}

#[test]
fn a_repair_that_makes_no_progress_goes_elsewhere() {
    let dead = Amendment::Member(Member { state: NodeState::Down, ..member(3, 1) });
    assert_eq!(replan(|it| it.amend(&dead), &[3], &[]), [1, 2, 4]);
    assert_eq!(replan(|it| it.amend(&dead), &[3], &[4]), [1, 2, 5]);
}

#[test]
fn a_dead_replica_is_replaced_before_a_live_one() {
    let dead = Amendment::Member(Member { state: NodeState::Down, ..member(2, 1) });
    assert_eq!(replan(|it| it.amend(&dead), &[2], &[])[..2], [1, 3]);
}

#[test]
fn a_shunned_node_takes_a_repair_that_no_other_can() {
    let mut membership = founded(3, 1, 1);
    membership.amend(&Amendment::Member(member(4, 1)));
    membership.amend(&Amendment::Member(Member { state: NodeState::Down, ..member(3, 1) }));
    let sets = [Some(3), Some(4), None].map(|id| BTreeSet::from_iter(id.map(NodeId)));
    let amendments = plan(&membership, sets.each_ref(), &Weights::new());
    amendments.iter().for_each(|amendment| membership.amend(amendment));
    assert!(membership.sequencer().involves(NodeId(4)));
}
