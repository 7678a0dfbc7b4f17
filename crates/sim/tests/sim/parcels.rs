//! A node that the logs no longer reach is sent its replicas as files, and things go wrong meanwhile.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_host::Bug;
use tributary_sim::{Disk, Layout};
use tributary_store::Store;

use crate::stage::Stage;

const MS: Duration = Duration::from_millis(1);
const LONG: Duration = Duration::from_secs(30);
const TOTAL: &str = "SELECT sum(score) FROM threads";

/// Returns with node 0 dead, and its disk.
async fn leave_a_node_behind(bug: Option<Bug>) -> (Stage, Disk) {
    let mut layout = Layout { shards: 2, bug, ..Layout::default() };
    let replicas = &mut layout.config.replicas;
    (replicas.retained_bytes, replicas.flush_bytes, replicas.snapshot_chunk_bytes) =
        (0, 1024, 8192);
    replicas.snapshot_bytes_per_second = Some(4 << 20);
    let mut stage = Stage::with(layout).await;
    stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(1, 300) i").await;
    stage.fleet.cut_power(0);
    sleep(3000 * MS).await;
    for _ in 0..10 {
        stage.on(1, "UPDATE threads SET score = score + 1").await;
        sleep(100 * MS).await;
    }
    // Nothing but a snapshot makes that node flush.
    stage.fleet.layout.config.replicas.flush_bytes = usize::MAX;
    let disk = stage.fleet.copy_disk(0);
    (stage, disk)
}

fn boot_on(stage: &Stage, disk: &Disk) {
    disk.set_latency(3 * MS);
    stage.fleet.swap_disk(0, disk.clone());
    stage.fleet.boot(0);
}

/// A node reads from its own replicas.
async fn expect_a_good_copy(stage: &Stage) {
    let fleet = &stage.fleet;
    timeout(LONG, fleet.until_healthy()).await.unwrap();
    assert_eq!(fleet.copy_disk(0).store().parcels().unwrap(), []);
    assert_eq!(stage.on(0, TOTAL).await, "3000");
}

/// Says whether the node came through each of them.
async fn survives_power_cuts(bug: Option<Bug>) -> bool {
    let (stage, behind) = leave_a_node_behind(bug).await;
    for millis in 0..25 {
        let disk = behind.image();
        boot_on(&stage, &disk);
        while disk.store().parcels().unwrap().is_empty() {
            sleep(MS).await;
        }
        sleep(millis * MS).await;
        boot_on(&stage, &disk.image());
        sleep(3000 * MS).await;
        if !stage.fleet.network.take_failures().is_empty() {
            return false;
        }
        expect_a_good_copy(&stage).await;
    }
    true
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_at_any_moment_of_installing_leaves_a_good_copy_and_no_files() {
    assert!(survives_power_cuts(None).await);
}

#[tokio::test(start_paused = true)]
async fn files_that_are_discarded_too_early_are_noticed() {
    assert!(!survives_power_cuts(Some(Bug::ParcelDiscardedEarly)).await);
}

#[tokio::test(start_paused = true)]
async fn a_node_with_no_room_for_a_replica_keeps_running_and_takes_it_once_there_is() {
    let (stage, disk) = leave_a_node_behind(None).await;
    disk.store().set_nearly_full(true);
    boot_on(&stage, &disk);
    sleep(LONG).await;
    stage.fleet.check_alive().unwrap();
    assert!(!stage.fleet.is_up(0));
    assert_eq!(stage.on(0, TOTAL).await, "3000");
    disk.store().set_nearly_full(false);
    expect_a_good_copy(&stage).await;
}
