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
    stops_on_its_return_after(stage, late, 1).await
}

async fn stops_on_its_return_after(stage: &Stage, late: usize, writes: u32) -> bool {
    let (fleet, others) = (&stage.fleet, Vec::from_iter((0..4).filter(|it| *it != late)));
    stage.forget_epoch();
    others.iter().for_each(|node| fleet.boot(*node));
    sleep(40 * SECOND).await;
    fleet.resume_service(others[0]).await.unwrap();
    sleep(20 * SECOND).await;
    for score in 1..=writes {
        stage.on(others[0], &format!("UPDATE threads SET score = {score}")).await;
    }
    assert_eq!(stage.on(others[0], "SELECT count(*) FROM threads").await, "1");
    fleet.boot(late);
    sleep(20 * SECOND).await;
    fleet.network.take_failures().iter().any(|(_, why)| why.starts_with("group 1 went on"))
}

/// As a node sets it aside, whatever its entry.
fn is_insert_of(id: u32, line: &str) -> bool {
    let row = format!(
        r#""op":"insert","row":{{"author":"0","id":"{id}","score":"0"}},"table":"threads"}}"#
    );
    line.ends_with(&row)
}

/// What becomes of writes that only one disk has. A later one is better.
#[derive(Debug, PartialEq, PartialOrd)]
enum Fate {
    Erased,
    /// All are in a transcript, and the operator is told so.
    SetAside,
    /// The node stops, with its log as it was.
    Untouched,
}

/// The power is cut `pause` after some more writes, and all disks but one go back to before them.
async fn fate_after_old_disks(writes: u32, pause: Duration, rebuild_after: Duration) -> Fate {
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
    if stops_on_its_return(&stage, late).await {
        return Fate::Untouched;
    }
    let (files, lost) = ("tributary_set_aside_files", fleet.copy_disk(late).writes_aside("lost-"));
    let is_aside = fleet.node(late).unwrap().host.metrics().total(files) == 1.0
        && (1..=writes).all(|id| lost.iter().any(|line| is_insert_of(id, line)));
    if is_aside { Fate::SetAside } else { Fate::Erased }
}

/// It returns as a voter, or after its replica has been rebuilt elsewhere.
#[tokio::test(start_paused = true)]
async fn a_late_log_is_kept_after_a_power_cut_and_a_resume_on_old_disks() {
    for rebuild_after in [900 * SECOND, 2 * SECOND] {
        // A second entry takes to the disk the news that the first is committed.
        for (writes, pause, least) in
            [(1, SECOND / 5, Fate::SetAside), (2, Duration::ZERO, Fate::Untouched)]
        {
            let fate = fate_after_old_disks(writes, pause, rebuild_after).await;
            assert!(fate >= least, "{writes} writes were {fate:?}, with {rebuild_after:?}");
        }
    }
}

/// The disks are as in [`stops_for_a_write_that_nobody_was_told_of`].
#[tokio::test(start_paused = true)]
async fn a_late_log_is_kept_for_a_write_that_was_acknowledged_just_as_the_power_failed() {
    for rebuild_after in [900 * SECOND, 2 * SECOND] {
        let fate = fate_after_old_disks(1, Duration::ZERO, rebuild_after).await;
        assert!(fate >= Fate::SetAside, "the only copy was erased, with {rebuild_after:?}");
    }
}

/// Its log is then dropped whole, for a snapshot.
#[tokio::test(start_paused = true)]
async fn a_late_log_is_set_aside_though_the_others_have_discarded_theirs() {
    let mut stage = stage(900 * SECOND).await;
    let replicas = &mut stage.fleet.layout.config.replicas;
    (replicas.flush_bytes, replicas.retained_bytes) = (4 << 10, 4 << 10);
    let (fleet, late) = (&stage.fleet, holders(&stage, ShardId(1))[2]);
    let old = Vec::from_iter((0..4).filter(|it| *it != late).map(|it| (it, fleet.copy_disk(it))));
    stage.run("INSERT INTO threads VALUES (1, 0, 0)").await;
    fleet.cut_power(late);
    old.into_iter().for_each(|(node, disk)| fleet.swap_disk(node, disk));
    assert!(!stops_on_its_return_after(&stage, late, 300).await);

    let snapshots =
        fleet.node(late).unwrap().host.metrics().total("tributary_raft_snapshots_total");
    assert!(snapshots > 0.0 && fleet.is_up(late));
    assert!(fleet.copy_disk(late).writes_aside("lost-").iter().any(|line| is_insert_of(1, line)));
}

/// With no `resume`, no client can have been told of them. So the operator is not troubled.
#[tokio::test(start_paused = true)]
async fn a_deposed_leaders_last_writes_are_set_aside_quietly() {
    let stage = stage(900 * SECOND).await;
    let (fleet, late) = (&stage.fleet, log_a_write_that_reaches_no_other(&stage).await);
    sleep(5 * SECOND).await;
    fleet.network.heal();
    sleep(10 * SECOND).await;
    let disk = fleet.copy_disk(late);
    assert!(disk.writes_aside("dropped-").iter().any(|line| is_insert_of(1, line)));
    assert_eq!(fleet.node(late).unwrap().host.metrics().total("tributary_set_aside_files"), 0.0);
}

/// For whole rows, the runbook has this: a copy from before its return, among empty nodes under an accepted loss.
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

/// Cuts off the shard's leader, which it returns.
async fn log_a_write_that_reaches_no_other(stage: &Stage) -> usize {
    let (fleet, membership) = (&stage.fleet, stage.fleet.membership().unwrap());
    let leader = membership.shard(ShardId(1)).unwrap().replication.leader.unwrap();
    let late = fleet.machine_of(leader).unwrap();
    fleet.network.isolate(&fleet.address(late));
    let write = stage.try_on(late, "INSERT INTO threads VALUES (1, 0, 0)");
    timeout(SECOND / 5, write).await.unwrap_err();
    late
}

/// The shard's leader logs a write that reaches no other, and then the power is cut. No disk is old.
async fn stops_for_a_write_that_nobody_was_told_of(accepts_loss: bool) -> bool {
    let mut stage = stage(900 * SECOND).await;
    stage.fleet.layout.config.replicas.accepts_loss = accepts_loss;
    let (fleet, late) = (&stage.fleet, log_a_write_that_reaches_no_other(&stage).await);
    (0..4).for_each(|node| fleet.cut_power(node));
    fleet.network.heal();
    stops_on_its_return(&stage, late).await
}

#[tokio::test(start_paused = true)]
async fn a_dead_leader_comes_back_by_itself_after_a_resume_on_current_disks() {
    assert!(!stops_for_a_write_that_nobody_was_told_of(false).await);
}

#[tokio::test(start_paused = true)]
async fn a_dead_leader_comes_back_by_itself_after_a_resume_under_a_needless_flag() {
    assert!(!stops_for_a_write_that_nobody_was_told_of(true).await, "it stopped for nothing");
}
