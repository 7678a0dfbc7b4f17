//! The stories that break plain Raft once a disk forgets, each shown to break ours without its rule.

use std::panic::catch_unwind;
use std::sync::Arc;

use tokio::time::{Instant, sleep, sleep_until};
use tributary_host::memory::Conditions;

use super::WAIVED;
use super::cluster::{Cluster, Disk, HEALTHY, MS, SECOND, simulate};
use crate::membership::Seating;
use crate::recovery::Rule;
use crate::storage::LogState;
use crate::{EntryId, Evidence, GroupId, Log, LogWrite, Obstacle, Replicas, format};

fn holds_only_with(rule: Rule, story: fn(u64)) {
    (0..20).for_each(story);
    WAIVED.set(Some(rule));
    let failure = |seed| catch_unwind(|| story(seed)).err()?.downcast::<String>().ok();
    assert!((0..20).filter_map(failure).any(|why| why.starts_with("unsafe")), "{rule:?} is idle");
}

/// Two replicas commit writes that the third lacks, and one of the two then forgets them.
/// Returns the one that remembers, the one that forgets (and is down), and the one that never knew.
async fn forget_writes(seed: u64) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::settled(seed, 3).await;
    let [keeper, forgetful, ignorant] = cluster.roles();
    let old =
        if seed.is_multiple_of(2) { cluster.nodes[forgetful].disk.image() } else { Disk::empty() };
    cluster.network.isolate(cluster.address(ignorant));
    cluster.write(5).await;
    cluster.crash(forgetful);
    cluster.nodes[forgetful].disk = old;
    (cluster, [keeper, forgetful, ignorant])
}

#[test]
fn a_forgetful_replica_elects_nobody_while_another_is_missing() {
    holds_only_with(Rule::NoVoteWhileSurveying, |seed| {
        simulate(async {
            let (mut cluster, [keeper, forgetful, _]) = forget_writes(seed).await;
            cluster.crash(keeper);
            cluster.network.heal();
            cluster.start(forgetful);
            assert!(!cluster.write_within(0, 5 * SECOND).await);
            assert!(cluster.recovering(forgetful));
            cluster.start(keeper);
            cluster.settle().await;
        });
    });
}

#[test]
fn after_everyone_restarts_only_the_best_log_wins() {
    holds_only_with(Rule::SupportOnlyTheBestLog, |seed| {
        simulate(async {
            let (mut cluster, nodes) = forget_writes(seed).await;
            cluster.network.heal();
            nodes.into_iter().for_each(|node| cluster.start(node));
            cluster.settle().await;
        });
    });
}

#[test]
fn a_forgetful_replica_does_not_prop_up_a_deposed_leader() {
    holds_only_with(Rule::NoAcknowledgementWhileSurveying, |seed| {
        simulate(async {
            let mut cluster = Cluster::settled(seed, 3).await;
            let [deposed, forgetful, keeper] = cluster.roles();
            let old = cluster.nodes[forgetful].disk.image();
            cluster.network.isolate(cluster.address(deposed));
            sleep(10 * MS).await;
            cluster.network.pause(cluster.address(deposed));
            cluster.write(5).await;
            sleep(SECOND).await;
            cluster.network.heal();
            cluster.network.isolate(cluster.address(keeper));
            cluster.restart_on(forgetful, old);
            cluster.network.resume(cluster.address(deposed));
            assert!(!cluster.write_within(0, 5 * SECOND).await);
            cluster.network.heal();
            cluster.settle().await;
        });
    });
}

#[test]
fn a_deposed_leader_does_not_hide_that_the_others_have_lost_their_disks() {
    holds_only_with(Rule::BlankLogsWaitForTheBarrier, |seed| {
        simulate(async {
            let mut cluster = Cluster::settled(seed, 3).await;
            cluster.set_evidence(Evidence::NoVoterWasBlank);
            // Until the founders are logged, the group counts as new.
            sleep(SECOND).await;
            // After many writes, the leader has only a snapshot to give.
            cluster.write(if seed.is_multiple_of(2) { 1 } else { 200 }).await;
            let [deposed, emptied @ ..] = cluster.roles::<3>();
            cluster.network.isolate(cluster.address(deposed));
            sleep(10 * MS).await;
            cluster.network.pause(cluster.address(deposed));
            cluster.write(5).await;
            emptied.into_iter().for_each(|node| cluster.restart_on(node, Disk::empty()));
            cluster.network.heal();
            cluster.network.resume(cluster.address(deposed));
            for _ in 0..2 {
                assert!(!cluster.write_within(0, 5 * SECOND).await, "seed {seed}");
                for node in emptied {
                    let obstacles = cluster.running(node).replicas.obstacles();
                    assert_eq!(obstacles, [(GroupId(0), Obstacle::Loss)], "seed {seed}");
                }
                // Nor does a restart hide it.
                emptied.into_iter().for_each(|node| cluster.start(node));
            }
        });
    });
}

#[test]
fn a_blank_replica_that_can_end_no_survey_is_filled_by_a_leader_with_a_majority() {
    for (seed, writes) in (0..10).zip([1, 200].into_iter().cycle()) {
        simulate(async {
            let mut cluster = Cluster::settled(seed, 3).await;
            cluster.set_evidence(Evidence::NoVoterWasBlank);
            cluster.write(writes).await;
            let [_, emptied, unheard] = cluster.roles();
            cluster
                .network
                .partition(&cluster.addresses(&[emptied]), &cluster.addresses(&[unheard]));
            cluster.restart_on(emptied, Disk::empty());
            cluster.settle().await;
        });
    }
}

#[test]
fn acknowledgements_that_outlive_their_boot_do_no_harm() {
    for seed in 0..20 {
        simulate(async {
            let mut cluster = Cluster::settled(seed, 3).await;
            let [leader, forgetful, _] = cluster.roles();
            let late = Conditions { jitter: SECOND, duplication: 0.5, ..HEALTHY };
            cluster.network.set_link_conditions(
                cluster.address(forgetful),
                cluster.address(leader),
                late,
            );
            cluster.write(50).await;
            cluster.restart_on(forgetful, Disk::empty());
            cluster.network.set_conditions(HEALTHY);
            cluster.write(150).await;
            cluster.settle().await;
        });
    }
}

#[test]
fn a_group_comes_back_whichever_replicas_restart() {
    for (size, restarted) in
        [1, 2, 3].into_iter().flat_map(|size| (1..1 << size).map(move |set| (size, set)))
    {
        simulate(async {
            let mut cluster = Cluster::settled(restarted, size).await;
            cluster.write(100).await;
            // Once a group has begun, it needs no reminder of who founded it.
            cluster.founders.clear();
            (0..size)
                .filter(|node| restarted >> node & 1 == 1)
                .for_each(|node| cluster.start(node));
            assert!(cluster.write_within(0, 2 * SECOND).await);
            cluster.settle().await;
        });
    }
}

#[test]
fn a_restarted_replica_of_five_recovers_while_another_is_down() {
    simulate(async {
        let mut cluster = Cluster::settled(1, 5).await;
        let [_, down, emptied, _, _] = cluster.roles();
        cluster.crash(down);
        cluster.restart_on(emptied, Disk::empty());
        cluster.until("recovery", |cluster| !cluster.recovering(emptied)).await;
    });
}

#[test]
fn a_group_is_founded_only_by_all_of_its_founders() {
    simulate(async {
        let mut cluster = Cluster::new(1, 3, 0, 1);
        (0..2).for_each(|node| cluster.start(node));
        assert!(!cluster.write_within(0, 5 * SECOND).await);
        cluster.start(2);
        cluster.settle().await;
    });
}

#[test]
fn former_founders_do_not_found_the_group_again() {
    simulate(async {
        let mut cluster = Cluster::new(1, 3, 3, 1);
        (0..6).for_each(|node| cluster.start(node));
        cluster.steer(&[3, 4, 5], None);
        cluster.settle().await;
        for node in 0..3 {
            cluster.recycle(node, 0).await;
        }
        (3..6).for_each(|node| cluster.crash(node));
        assert!(!cluster.write_within(0, 5 * SECOND).await);
    });
}

#[test]
fn a_disk_from_when_it_was_alone_rejoins_the_group() {
    for seed in 0..10 {
        simulate(async {
            let mut cluster = Cluster::new(seed, 1, 2, 1);
            (0..3).for_each(|node| cluster.start(node));
            cluster.settle().await;
            let old = cluster.nodes[0].disk.image();
            cluster.steer(&[0, 1, 2], Some(0));
            cluster.settle().await;
            cluster.restart_on(0, old);
            cluster.write(10).await;
            cluster.settle().await;
        });
    }
}

#[test]
fn a_disk_from_when_it_was_alone_waits_for_those_that_it_is_told_of() {
    simulate(async {
        let mut cluster = Cluster::new(1, 1, 2, 1);
        (0..3).for_each(|node| cluster.start(node));
        cluster.settle().await;
        let old = cluster.nodes[0].disk.image();
        cluster.steer(&[0, 1, 2], Some(0));
        cluster.settle().await;
        cluster.network.isolate(cluster.address(0));
        cluster.restart_on(0, old);
        sleep(10 * SECOND).await;
        assert!(cluster.recovering(0));
        cluster.write(10).await;
        cluster.network.heal();
        cluster.settle().await;
    });
}

#[test]
fn a_spare_is_released_only_by_a_membership_that_is_as_new_as_its_log() {
    simulate(async {
        let mut cluster = Cluster::new(1, 3, 1, 1);
        (0..4).for_each(|node| cluster.start(node));
        cluster.settle().await;
        sleep(SECOND).await;
        // It will go on knowing only of a group without the newcomer.
        cluster.network.isolate(cluster.address(2));
        cluster.steer(&[0, 1, 3], None);
        cluster.settle().await;
        cluster.network.heal();
        cluster.network.partition(&cluster.addresses(&[0, 1]), &cluster.addresses(&[2, 3]));
        cluster.steer(&[0, 1, 2], None);
        let is_released = |cluster: &Cluster| cluster.running(3).groups[0].set_wanted(false);
        assert!(!is_released(&cluster));
        sleep(20 * SECOND).await;
        assert!(!is_released(&cluster));
        cluster.network.heal();
        cluster.until("its release", is_released).await;
        cluster.recycle(3, 0).await;
        cluster.settle().await;
    });
}

#[test]
fn a_store_and_a_log_from_different_times_are_an_old_disk() {
    simulate(async {
        let mut cluster = Cluster::settled(1, 3).await;
        let old = cluster.nodes[0].disk.image();
        cluster.write(200).await;
        let store = cluster.nodes[0].disk.store.crash_image();
        cluster.restart_on(0, Disk { store, log: old.log });
        cluster.settle().await;
        cluster.write(200).await;
        let log = cluster.nodes[0].disk.log.crash_image();
        cluster.restart_on(0, Disk { store: old.store, log });
        cluster.settle().await;
    });
}

/// Stops a node and edits its log's state, to stage what takes a storm thousands of seeds.
async fn restage(cluster: &mut Cluster, node: usize, edit: impl FnOnce(&mut LogState)) {
    cluster.crash(node);
    let (log, group) = (&cluster.nodes[node].disk.log, GroupId(0));
    let mut state = LogState::read(log, group).unwrap();
    edit(&mut state);
    let state = Some(format::encode(&state));
    let write = LogWrite { group, clear: false, discard_through: None, entries: Vec::new(), state };
    log.write(vec![write]).await.unwrap();
}

#[test]
fn the_best_log_wins_even_if_it_is_terms_behind() {
    simulate(async {
        let mut cluster = Cluster::settled(1, 3).await;
        let [best, others @ ..] = cluster.roles::<3>();
        cluster.network.isolate(cluster.address(best));
        drop(cluster.propose(best, 0));
        for node in others {
            restage(&mut cluster, node, |state| state.term += 3).await;
        }
        sleep(2 * SECOND).await;
        cluster.network.heal();
        others.into_iter().for_each(|node| cluster.start(node));
        cluster.settle().await;
    });
}

#[test]
fn a_learner_with_the_best_log_finds_out_that_it_was_promoted() {
    simulate(async {
        let mut cluster = Cluster::new(1, 3, 1, 1);
        (0..4).for_each(|node| cluster.start(node));
        cluster.steer(&[0, 1, 2, 3], Some(0));
        cluster.settle().await;
        let log = &cluster.nodes[0].disk.log;
        let entries = log.read(GroupId(0), 1..u64::MAX, usize::MAX).unwrap();
        let promotion = entries.iter().rfind(|entry| !entry.context.is_empty()).unwrap();
        let entry = EntryId { term: promotion.term, index: promotion.index };
        let membership = Seating { entry, seats: format::decode(&promotion.context).unwrap() };

        cluster.network.partition(&cluster.addresses(&[0, 3]), &cluster.addresses(&[1, 2]));
        drop(cluster.propose(0, 0));
        sleep(50 * MS).await;
        for node in 1..4 {
            restage(&mut cluster, node, |state| state.commit = entry.index - 1).await;
        }
        cluster.nodes[0].disk = Disk::empty();
        restage(&mut cluster, 0, |state| state.membership = membership).await;
        cluster.network.heal();
        (0..4).for_each(|node| cluster.start(node));
        cluster.settle().await;
    });
}

#[test]
fn a_removed_replica_reports_to_those_who_forgot_that_it_left() {
    simulate(async {
        let mut cluster = Cluster::new(1, 4, 0, 1);
        (0..4).for_each(|node| cluster.start(node));
        cluster.settle().await;
        cluster.steer(&[0, 1, 2], None);
        cluster.settle().await;
        cluster.running(3).groups[0].remove().await;
        for node in 0..3 {
            restage(&mut cluster, node, |state| state.commit -= 1).await;
        }
        restage(&mut cluster, 3, |state| state.membership = Seating::default()).await;
        let (host, Disk { store, log }) =
            (cluster.network.start(cluster.address(3)), cluster.nodes[3].disk.clone());
        let _none_open =
            Replicas::start(host, Arc::new(store), Arc::new(log), cluster.options.clone());
        (0..3).for_each(|node| cluster.start(node));
        cluster.settle().await;
    });
}

#[test]
fn a_learner_that_never_opened_its_replica_does_not_hold_up_a_restart() {
    simulate(async {
        let mut cluster = Cluster::new(1, 3, 1, 1);
        (0..3).for_each(|node| cluster.start(node));
        cluster.settle().await;
        cluster.steer(&[0, 1, 2, 3], None);
        let is_seated = |cluster: &Cluster| {
            (0..3).all(|node| cluster.status(node, 0).is_some_and(|it| !it.learners.is_empty()))
        };
        cluster.until("the learner has a seat", is_seated).await;
        (0..3).for_each(|node| cluster.crash(node));
        cluster.steer(&[0, 1, 2], None);
        let (host, Disk { store, log }) =
            (cluster.network.start(cluster.address(3)), Disk::empty());
        let _none_open =
            Replicas::start(host, Arc::new(store), Arc::new(log), cluster.options.clone());
        (0..3).for_each(|node| cluster.start(node));
        cluster.settle().await;
    });
}

#[test]
fn a_replica_that_said_farewell_helps_again_on_any_disk_while_another_is_dead() {
    for (seed, pause) in (0..12).zip([MS, 10 * SECOND].into_iter().cycle()) {
        simulate(async {
            let mut cluster = Cluster::settled(seed, 3).await;
            let [_, restarted, dead] = cluster.roles();
            let old = cluster.nodes[restarted].disk.image();
            cluster.crash(dead);
            cluster.write(5).await;
            cluster.stop(restarted).await;
            sleep(pause).await;
            let own = cluster.nodes[restarted].disk.image();
            cluster.restart_on(restarted, [own, old, Disk::empty()][seed as usize % 3].clone());
            cluster.write(5).await;
            cluster.start(dead);
            cluster.settle().await;
        });
    }
}

/// The replica that said farewell to `witness` has come back. It commits writes with the third
/// replica alone, forgets them, and is then left with `witness`.
async fn forget_after_farewell(mut cluster: Cluster, [witness, forgetful, keeper]: [usize; 3]) {
    cluster.until("recovery", |cluster| !cluster.recovering(forgetful)).await;
    let old = cluster.nodes[forgetful].disk.image();
    cluster.network.heal();
    cluster.network.isolate(cluster.address(witness));
    cluster.write(5).await;
    cluster.crash(keeper);
    cluster.restart_on(forgetful, old);
    cluster.network.heal();
    assert!(!cluster.write_within(0, 5 * SECOND).await);
    cluster.start(keeper);
    cluster.settle().await;
}

#[test]
fn a_farewell_serves_only_the_next_boot() {
    holds_only_with(Rule::VouchOnlyForTheNextBoot, |seed| {
        simulate(async {
            let mut cluster = Cluster::settled(seed, 3).await;
            let roles @ [_, forgetful, _] = cluster.roles();
            cluster.stop(forgetful).await;
            cluster.start(forgetful);
            forget_after_farewell(cluster, roles).await;
        });
    });
}

#[test]
fn a_farewell_does_not_outlive_a_boot_that_only_another_leader_met() {
    holds_only_with(Rule::VouchOnlyForTheNextBoot, |seed| {
        simulate(async {
            let mut cluster = Cluster::settled(seed, 3).await;
            let roles @ [witness, forgetful, keeper] = cluster.roles();
            cluster.stop(forgetful).await;
            cluster.steer(&[0, 1, 2], Some(keeper));
            cluster.until("the hand-over", |cluster| cluster.leader(0) == Some(keeper)).await;
            cluster
                .network
                .partition(&cluster.addresses(&[witness]), &cluster.addresses(&[forgetful]));
            cluster.start(forgetful);
            forget_after_farewell(cluster, roles).await;
        });
    });
}

#[test]
fn a_farewell_that_a_later_boot_has_overtaken_is_not_taken() {
    holds_only_with(Rule::FarewellsEchoTheLatestMeeting, |seed| {
        simulate(async {
            let mut cluster = Cluster::settled(seed, 3).await;
            // Only a connection from a lower address replaces one that the leader has dialled.
            let roles @ [witness, forgetful, _] = [2, 0, 1];
            cluster.steer(&[0, 1, 2], Some(witness));
            cluster.until("the hand-over", |cluster| cluster.leader(0) == Some(witness)).await;
            sleep(SECOND).await;
            let set_link = |cluster: &Cluster, conditions| {
                let (from, to) = (cluster.address(forgetful), cluster.address(witness));
                cluster.network.set_link_conditions(from, to, conditions);
            };
            let arrival = Instant::now() + 3 * SECOND;
            set_link(&cluster, Conditions { delay: 3 * SECOND, ..HEALTHY });
            // The leader would otherwise find the connection closed, and drop what is still in it.
            cluster.network.cut_one_way(cluster.address(witness), cluster.address(forgetful));
            cluster.stop(forgetful).await;
            sleep(10 * MS).await;
            set_link(&cluster, HEALTHY);
            cluster.start(forgetful);
            sleep(200 * MS).await;
            cluster.network.heal();
            sleep_until(arrival - 50 * MS).await;
            assert!(!cluster.recovering(forgetful));
            // The farewell is the last that the leader hears of either boot.
            set_link(&cluster, Conditions { loss: 1.0, ..HEALTHY });
            sleep_until(arrival + 250 * MS).await;
            set_link(&cluster, HEALTHY);
            forget_after_farewell(cluster, roles).await;
        });
    });
}

/// Three of five commit writes, and one of them forgets those while the other two are down.
async fn forget_among_five(
    mut cluster: Cluster,
    [first, second, forgetful, keepers @ ..]: [usize; 5],
) {
    let old = cluster.nodes[forgetful].disk.image();
    [first, second].into_iter().for_each(|node| cluster.network.isolate(cluster.address(node)));
    cluster.write(5).await;
    keepers.into_iter().for_each(|node| cluster.crash(node));
    cluster.restart_on(forgetful, old);
    cluster.network.heal();
    assert!(!cluster.write_within(0, 5 * SECOND).await);
    keepers.into_iter().for_each(|node| cluster.start(node));
    cluster.settle().await;
}

#[test]
fn a_forgetful_replica_of_five_makes_no_majority_with_two_that_never_knew() {
    holds_only_with(Rule::NoVoteWhileSurveying, |seed| {
        simulate(async {
            let cluster = Cluster::settled(seed, 5).await;
            let roles = cluster.roles();
            forget_among_five(cluster, roles).await;
        });
    });
}

#[test]
fn a_farewell_is_not_for_five_who_can_go_on_without_its_leader() {
    holds_only_with(Rule::FarewellsAreForSmallGroups, |seed| {
        simulate(async {
            let mut cluster = Cluster::settled(seed, 5).await;
            let roles @ [witness, _, forgetful, ..] = cluster.roles::<5>();
            cluster.stop(forgetful).await;
            cluster.network.isolate(cluster.address(witness));
            cluster.start(forgetful);
            cluster.until("recovery", |cluster| !cluster.recovering(forgetful)).await;
            forget_among_five(cluster, roles).await;
        });
    });
}

/// The leader stands still while the others elect another and write. One of those is then missing, and
/// an operator vouches for the other's old disk, which follows the first leader when that wakes.
#[test]
fn a_deposed_leader_does_not_go_on_in_its_term_on_an_operators_word() {
    for seed in 0..20 {
        simulate(async {
            let mut cluster = Cluster::settled(seed, 3).await;
            let [deposed, forgetful, late] = cluster.roles();
            let old = cluster.nodes[forgetful].disk.image();
            cluster.network.isolate(cluster.address(deposed));
            cluster.network.pause(cluster.address(deposed));
            cluster.write(5).await;
            sleep(SECOND).await;
            cluster.crash(late);
            cluster.restart_on(forgetful, old);
            cluster.running(forgetful).replicas.trust_disk();
            sleep(3 * SECOND).await;
            cluster.network.heal();
            cluster.network.resume(cluster.address(deposed));
            // An election after a leap may take five seconds.
            sleep(10 * SECOND).await;
            // The oracle objects to the loss, so it is not asked.
            _ = cluster.propose(deposed, 0);
            _ = cluster.propose(forgetful, 0);
            sleep(SECOND).await;
            cluster.start(late);
            sleep(10 * SECOND).await;
            let stopped = Vec::from_iter(cluster.network.failures().into_iter().map(|it| it.0));
            assert_eq!(stopped, [cluster.address(late).clone()], "seed {seed}");
        });
    }
}

#[test]
fn a_trusted_disk_needs_only_a_majority_unless_it_is_plainly_not_current() {
    simulate(async {
        let mut cluster = Cluster::settled(1, 3).await;
        cluster.write(5).await;
        (0..3).for_each(|node| cluster.crash(node));
        let good = cluster.nodes[1].disk.image();
        cluster.start(0);
        cluster.restart_on(1, Disk::empty());
        (0..2).for_each(|node| cluster.running(node).replicas.trust_disk());
        assert!(!cluster.write_within(0, 10 * SECOND).await);
        assert_eq!(cluster.running(1).replicas.obstacles(), [(GroupId(0), Obstacle::Damage)]);

        // The operator's word was for that boot only.
        cluster.restart_on(1, good);
        assert!(!cluster.write_within(0, 10 * SECOND).await);
        cluster.running(1).replicas.trust_disk();
        cluster.write(5).await;
        cluster.start(2);
        cluster.settle().await;
    });
}
