//! DDL that few nodes have seen, since a shard had no majority, outlives old disks under the sequencer.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_epoch::NodeId;
use tributary_sim::Layout;

use crate::histories::boot_all;
use crate::stage::Stage;

const SECOND: Duration = Duration::from_secs(1);

/// The machines of each group, the sequencer's first.
fn groups(stage: &Stage) -> Vec<Vec<usize>> {
    let membership = stage.fleet.membership().unwrap();
    let shards = membership.shards().map(|it| &it.replication);
    let machine = |id: &NodeId| stage.fleet.machine_of(*id).unwrap();
    let all = [membership.sequencer()].into_iter().chain(shards);
    all.map(|it| it.replicas.iter().map(machine).collect()).collect()
}

/// Runs DDL with only the `losers` and the `others` running. The former then go back, and all start but the first
/// of the latter. Returns whether it was acknowledged, in which case no node may deny it.
async fn outlive_old_disks(stage: &Stage, losers: &[usize], others: &[usize]) -> bool {
    let (fleet, all) = (&stage.fleet, stage.fleet.members());
    sleep(SECOND).await;
    let old = Vec::from_iter(losers.iter().map(|node| (*node, fleet.copy_disk(*node))));
    let absent = all.iter().filter(|it| !losers.contains(it) && !others.contains(it));
    absent.for_each(|node| fleet.kill(*node));
    sleep(5 * SECOND).await;
    let made = timeout(20 * SECOND, stage.try_on(losers[0], "CREATE ROLE clerk")).await;
    if !made.is_ok_and(|it| it.is_ok()) {
        return false;
    }
    all.iter().for_each(|node| fleet.cut_power(*node));
    old.into_iter().for_each(|(node, disk)| fleet.swap_disk(node, disk));
    all.iter().filter(|it| others.first() != Some(it)).for_each(|node| fleet.boot(*node));
    sleep(30 * SECOND).await;
    stage.forget_epoch();
    if fleet.node(losers[0]).is_some() {
        let roles = stage.on(losers[0], "SELECT count(*) FROM pg_roles WHERE rolname = 'clerk'");
        assert_eq!(roles.await, "1", "it serves without the role");
    }
    boot_all(fleet).await;
    stage.run("DROP ROLE clerk").await;
    true
}

/// Most of the voters and one node of the first shard, which together are a minority of every shard.
fn losers(groups: &[Vec<usize>]) -> Vec<usize> {
    let among = |set: &[usize], group: &[usize]| group.iter().filter(|it| set.contains(it)).count();
    let mut sets =
        (0..1 << 12).map(|bits| Vec::from_iter((0..12).filter(|it| bits >> it & 1 == 1)));
    let suits = |set: &Vec<usize>| {
        among(set, &groups[0]) == 3
            && among(set, &groups[1]) == 1
            && groups[1..].iter().all(|shard| among(set, shard) < 2)
    };
    sets.find(suits).unwrap()
}

#[tokio::test(start_paused = true)]
async fn ddl_beside_a_lost_shard_is_acknowledged_only_if_all_of_another_have_it() {
    for is_whole in [false, true] {
        let stage = Stage::with(Layout { nodes: 12, shards: 2, ..Layout::default() }).await;
        let groups = groups(&stage);
        let losers = losers(&groups);
        let mut others =
            Vec::from_iter(groups[1].iter().copied().filter(|it| !losers.contains(it)));
        others.sort_by_key(|it| groups[0].contains(it) || groups[2].contains(it));
        others.truncate(1 + usize::from(is_whole));
        assert_eq!(outlive_old_disks(&stage, &losers, &others).await, is_whole);
    }
}

#[tokio::test(start_paused = true)]
async fn ddl_is_not_acknowledged_while_no_shard_can_keep_it() {
    let stage = Stage::with(Layout { nodes: 12, shards: 2, ..Layout::default() }).await;
    assert!(!outlive_old_disks(&stage, &losers(&groups(&stage)), &[]).await);
}

#[tokio::test(start_paused = true)]
async fn four_stores_and_two_voters_draw_numbers_and_run_ddl_beside_lost_shards() {
    let stage = Stage::with(Layout { nodes: 5, voters: 2, shards: 8, ..Layout::default() }).await;
    let newcomer = stage.fleet.add();
    sleep(60 * SECOND).await;
    stage.fleet.until_healthy().await;
    stage.run("CREATE SEQUENCE numbers").await;
    let shards = &groups(&stage)[1..];
    let dead = |shard: &Vec<usize>| shard.iter().filter(|it| **it < 2).count();
    assert!(shards.iter().any(|it| dead(it) == 1) && shards.iter().any(|it| dead(it) == 2));
    (0..2).for_each(|node| stage.fleet.kill(node));
    sleep(5 * SECOND).await;
    let draw = "SELECT count(nextval('numbers')) FROM generate_series(1, 5000)";
    assert_eq!(stage.on(newcomer, draw).await, "5000");
    stage.on(newcomer, "CREATE ROLE clerk").await;
}
