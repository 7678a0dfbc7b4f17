//! What becomes of the node that was missing during a `tributary resume`, when it returns after a power cut.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_epoch::ShardId;
use tributary_sim::Layout;

use crate::losses::{holders, restart_all};
use crate::stage::Stage;

const SECOND: Duration = Duration::from_secs(1);

/// One shard with a row, whose stores are never flushed.
async fn stage(rebuild_after: Duration) -> Stage {
    let mut layout = Layout { nodes: 4, shards: 1, ..Layout::default() };
    layout.config.replicas.flush_bytes = 32 << 20;
    layout.config.cluster.rebuild_after = rebuild_after;
    let stage = Stage::with(layout).await;
    stage.run("INSERT INTO threads VALUES (0, 0, 0)").await;
    sleep(SECOND).await;
    stage
}

/// Resumes all nodes but `late`, writes, and then starts that. Says whether it stops for the shard.
async fn stops_on_its_return(stage: &Stage, late: usize) -> bool {
    let (fleet, others) = (&stage.fleet, Vec::from_iter((0..4).filter(|it| *it != late)));
    stage.forget_epoch();
    others.iter().for_each(|node| fleet.boot(*node));
    sleep(40 * SECOND).await;
    fleet.resume_service(others[0]).await.unwrap();
    sleep(20 * SECOND).await;
    stage.on(others[0], "UPDATE threads SET score = 1").await;
    assert_eq!(stage.on(others[0], "SELECT count(*) FROM threads").await, "1");
    fleet.boot(late);
    sleep(20 * SECOND).await;
    fleet.network.take_failures().iter().any(|(_, why)| why.starts_with("group 1 went on"))
}

/// The power is cut `pause` after some more writes, and all disks but one go back to before them.
async fn is_kept_after_old_disks(writes: u32, pause: Duration, rebuild_after: Duration) -> bool {
    let stage = stage(rebuild_after).await;
    let (fleet, late) = (&stage.fleet, holders(&stage, ShardId(1))[2]);
    let old = Vec::from_iter((0..4).filter(|it| *it != late).map(|it| (it, fleet.copy_disk(it))));
    for id in 1..=writes {
        stage.run(&format!("INSERT INTO threads VALUES ({id}, 0, 0)")).await;
    }
    if !pause.is_zero() {
        sleep(pause).await;
    }
    fleet.cut_power(late);
    old.into_iter().for_each(|(node, disk)| fleet.swap_disk(node, disk));
    stops_on_its_return(&stage, late).await
}

/// It returns as a voter, or after its replica has been rebuilt elsewhere.
#[tokio::test(start_paused = true)]
async fn a_late_log_is_kept_after_a_power_cut_and_a_resume_on_old_disks() {
    for rebuild_after in [900 * SECOND, 2 * SECOND] {
        for (writes, pause) in [(1, SECOND / 5), (2, Duration::ZERO)] {
            let is_kept = is_kept_after_old_disks(writes, pause, rebuild_after).await;
            assert!(is_kept, "{writes} writes were erased, with {rebuild_after:?}");
        }
    }
}

/// An open bug, in the README's known issues. The disks are as in [`stops_for_a_write_that_nobody_was_told_of`].
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the only copy was erased")]
async fn a_late_log_is_kept_for_a_write_that_was_acknowledged_just_as_the_power_failed() {
    let is_kept = is_kept_after_old_disks(1, Duration::ZERO, 900 * SECOND).await;
    assert!(is_kept, "the only copy was erased");
}

/// The runbook's way round that: a copy from before its return, among empty nodes under an accepted loss.
#[tokio::test(start_paused = true)]
async fn a_copy_of_the_late_disk_gives_back_the_write_that_was_overwritten() {
    let mut stage = stage(900 * SECOND).await;
    let (fleet, late) = (&stage.fleet, holders(&stage, ShardId(1))[2]);
    let old = Vec::from_iter((0..4).filter(|it| *it != late).map(|it| (it, fleet.copy_disk(it))));
    stage.run("INSERT INTO threads VALUES (1, 0, 0)").await;
    fleet.cut_power(late);
    let copy = fleet.copy_disk(late);
    old.into_iter().for_each(|(node, disk)| fleet.swap_disk(node, disk));
    stops_on_its_return(&stage, late).await;

    (0..4).for_each(|node| fleet.empty_disk(node));
    fleet.swap_disk(late, copy);
    restart_all(&mut stage, true).await;
    stage.expect("SELECT count(*), sum(score) FROM threads", "2,0").await;
}

/// The shard's leader logs a write that reaches no other, and then the power is cut. No disk is old.
async fn stops_for_a_write_that_nobody_was_told_of(accepts_loss: bool) -> bool {
    let mut stage = stage(900 * SECOND).await;
    stage.fleet.layout.config.replicas.accepts_loss = accepts_loss;
    let (fleet, membership) = (&stage.fleet, stage.fleet.membership().unwrap());
    let leader = membership.shard(ShardId(1)).unwrap().replication.leader.unwrap();
    let late = fleet.machine_of(leader).unwrap();
    fleet.network.isolate(&fleet.address(late));
    let write = stage.try_on(late, "INSERT INTO threads VALUES (1, 0, 0)");
    timeout(SECOND / 5, write).await.unwrap_err();
    (0..4).for_each(|node| fleet.cut_power(node));
    fleet.network.heal();
    stops_on_its_return(&stage, late).await
}

#[tokio::test(start_paused = true)]
async fn a_dead_leader_comes_back_by_itself_after_a_resume_on_current_disks() {
    assert!(!stops_for_a_write_that_nobody_was_told_of(false).await);
}

/// An open bug, in the README's known issues. The flag says that the other disks may be old.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it stopped for nothing")]
async fn a_dead_leader_comes_back_by_itself_after_a_resume_under_a_needless_flag() {
    assert!(!stops_for_a_write_that_nobody_was_told_of(true).await, "it stopped for nothing");
}
