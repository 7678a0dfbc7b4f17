//! A node comes back as it was at an earlier time, and reaches only a peer that has missed all that it did since.
//! The two look like a majority with current disks, and must wait all the same.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_sim::Disk;

use crate::majorities::{by_rank, insert};
use crate::stage::Stage;

const SECOND: Duration = Duration::from_secs(1);

/// Kills all three processes. Returns the node of the story, the peer that it goes on with, and the one that misses that.
async fn stopped() -> (Stage, [usize; 3]) {
    let stage = Stage::new().await;
    insert(&stage, 0, 0).await;
    sleep(SECOND).await;
    let cast = by_rank(&stage).try_into().unwrap();
    (0..3).for_each(|node| stage.fleet.kill(node));
    (stage, cast)
}

async fn go_on_and_put_back(stage: &Stage, [node, peer, absentee]: [usize; 3], earlier: Disk) {
    let fleet = &stage.fleet;
    [node, peer].into_iter().for_each(|it| fleet.boot(it));
    sleep(SECOND).await;
    fleet.resume_service(peer).await.unwrap();
    insert(stage, peer, 1).await;

    fleet.kill(peer);
    fleet.swap_disk(node, earlier);
    [node, absentee].into_iter().for_each(|it| fleet.boot(it));
    sleep(20 * SECOND).await;
    assert!(fleet.nodes().is_empty(), "they went on without acknowledged writes");
    fleet.boot(peer);
    timeout(60 * SECOND, fleet.until_healthy()).await.unwrap();
    stage.expect("SELECT count(*) FROM users", "40").await;
}

#[tokio::test(start_paused = true)]
async fn a_machine_whose_disk_was_copied_and_resumed_elsewhere_waits() {
    let (stage, cast @ [node, ..]) = stopped().await;
    let first = stage.fleet.disk(node);
    stage.fleet.swap_disk(node, first.image());
    go_on_and_put_back(&stage, cast, first).await;
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_is_put_back_to_before_its_process_started_waits() {
    let (stage, cast @ [node, ..]) = stopped().await;
    let snapshot = stage.fleet.copy_disk(node);
    go_on_and_put_back(&stage, cast, snapshot).await;
}
