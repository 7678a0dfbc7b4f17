//! Beyond the promises: a majority of a group's disks are lost at once.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_sim::Layout;

use crate::stage::Stage;

const LONG: Duration = Duration::from_secs(30);
const NAMES: &str = "SELECT name FROM users ORDER BY id";

/// One shard, of whose replicas the first misses the second of two writes.
async fn write_past_a_replica(nodes: usize) -> (Stage, [usize; 3]) {
    let stage = Stage::with(Layout { nodes, shards: 1, ..Layout::default() }).await;
    let fleet = &stage.fleet;
    stage.run("INSERT INTO users VALUES (1, 'kept')").await;
    let membership = fleet.membership().unwrap();
    let replicas = &membership.shards().next().unwrap().replication.replicas;
    let holders = [0, 1, 2].map(|place| fleet.machine_of(replicas[place]).unwrap());
    sleep(Duration::from_secs(1)).await;
    fleet.network.isolate(&fleet.address(holders[0]));
    sleep(Duration::from_secs(3)).await;
    for id in 2..20 {
        stage.on(holders[1], &format!("INSERT INTO users VALUES ({id}, 'lost')")).await;
    }
    (stage, holders)
}

/// The runbook's way out. Returns what the table then holds.
async fn accept_the_loss(stage: &mut Stage) -> String {
    stage.fleet.layout.config.replicas.accepts_loss = true;
    let fleet = &stage.fleet;
    fleet.members().into_iter().for_each(|node| fleet.kill(node));
    fleet.members().into_iter().for_each(|node| fleet.boot(node));
    timeout(LONG, fleet.until_healthy()).await.unwrap();
    stage.forget_epoch();
    stage.run("INSERT INTO users VALUES (2, 'new')").await;
    stage.run(NAMES).await
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_is_behind_the_cut_stays_stopped_until_the_loss_is_accepted() {
    let (mut stage, [survivor, lost @ ..]) = write_past_a_replica(7).await;
    let fleet = &stage.fleet;
    lost.into_iter().for_each(|node| fleet.empty_disk(node));
    fleet.network.heal();
    lost.into_iter().for_each(|node| fleet.boot(node));
    sleep(LONG).await;
    for node in [survivor, lost[0]] {
        let mut connection = fleet.connect(node).unwrap();
        connection.execute("SET synchronous_commit = local", &[]).await.unwrap();
        assert!(connection.execute("INSERT INTO users VALUES (2, 'again')", &[]).await.is_err());
        assert!(stage.try_on(node, NAMES).await.is_err());
    }
    assert!(!lost.into_iter().any(|node| fleet.is_up(node)));
    assert_eq!(accept_the_loss(&mut stage).await, "kept new");
}

#[tokio::test(start_paused = true)]
async fn a_sequencer_that_is_mostly_blank_stays_stopped_until_the_loss_is_accepted() {
    let (mut stage, [_, lost @ ..]) = write_past_a_replica(3).await;
    let fleet = &stage.fleet;
    lost.into_iter().for_each(|node| fleet.empty_disk(node));
    fleet.network.heal();
    lost.into_iter().for_each(|node| fleet.boot(node));
    sleep(LONG).await;
    assert!(lost.into_iter().all(|node| fleet.node(node).is_none()));
    assert_eq!(accept_the_loss(&mut stage).await, "kept new");
}

#[tokio::test(start_paused = true)]
async fn a_shard_whose_survivor_has_every_write_needs_no_override() {
    let (stage, [_, lost @ ..]) = write_past_a_replica(7).await;
    let fleet = &stage.fleet;
    fleet.network.heal();
    sleep(Duration::from_secs(5)).await;
    lost.into_iter().for_each(|node| fleet.empty_disk(node));
    lost.into_iter().for_each(|node| fleet.boot(node));
    timeout(LONG, fleet.until_healthy()).await.unwrap();
    stage.expect("SELECT count(*) FROM users", "19").await;
}
