//! A shard that cannot take writes refuses them at once, and every node says why.

use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::{Group, Hindrance};
use tributary_sim::Layout;
use tributary_value::SqlState;

use crate::pools::{MS, WRITE, stage_with};
use crate::stage::Stage;

/// Five nodes, and those three of them that have the only shard.
async fn stage() -> (Stage, [usize; 3]) {
    let stage = stage_with(Layout { nodes: 5, shards: 1, ..Layout::default() }).await;
    let membership = stage.fleet.membership().unwrap();
    let replicas = &membership.shards().next().unwrap().replication.replicas;
    let replicas = [0, 1, 2].map(|at| stage.fleet.machine_of(replicas[at]).unwrap());
    (stage, replicas)
}

async fn assert_stopped(stage: &Stage, hindrances: &[Hindrance], awaited: &[usize]) {
    let fleet = &stage.fleet;
    for node in fleet.members().into_iter().filter(|node| !awaited.contains(node)) {
        let stoppages = fleet.node(node).unwrap().cluster.status().stoppages;
        let [stoppage] = &stoppages[..] else { panic!("node {node} says {stoppages:?}") };
        assert!(hindrances.contains(&stoppage.hindrance), "{stoppage}");
        let named = stoppage.awaited.iter().map(|(id, _)| fleet.machine_of(*id).unwrap());
        assert!(named.len() == awaited.len() && named.into_iter().all(|it| awaited.contains(&it)));
        assert!(stoppage.to_string().contains(fleet.address(awaited[0]).as_str()));
        let mut writer = fleet.connect(node).unwrap();
        for sql in [WRITE, "INSERT INTO votes VALUES (1, 1)"] {
            let sent = Instant::now();
            assert_eq!(writer.execute(sql, &[]).await.unwrap_err().state, SqlState::REFUSED);
            assert!(sent.elapsed() < 10 * MS, "{sql} took {:?}", sent.elapsed());
        }
    }
}

/// The node that stays away is the only one left with the last write, so nothing but its return helps.
#[tokio::test(start_paused = true)]
async fn a_shard_that_waits_for_a_node_says_for_which_and_refuses_at_once() {
    let (stage, [dead, restarted, laggard]) = stage().await;
    let fleet = &stage.fleet;
    fleet.network.isolate(&fleet.address(laggard));
    stage.on(dead, WRITE).await;
    [dead, restarted].into_iter().for_each(|node| fleet.kill(node));
    fleet.network.heal();
    sleep(3000 * MS).await;
    assert_stopped(&stage, &[Hindrance::NoMajority], &[dead, restarted]).await;
    fleet.empty_disk(restarted);
    fleet.boot(restarted);
    sleep(5000 * MS).await;
    assert_stopped(&stage, &[Hindrance::Restarted, Hindrance::Loss], &[dead]).await;
    fleet.boot(dead);
    fleet.until_healthy().await;
    assert_eq!(stage.on(laggard, WRITE).await, "2");
    assert!(fleet.nodes().iter().all(|node| node.cluster.stoppages().is_empty()));
}

#[tokio::test(start_paused = true)]
async fn one_node_that_crashes_and_returns_stops_nothing() {
    let (stage, replicas) = stage().await;
    for (node, away) in replicas.into_iter().zip([0, 20, 200]) {
        stage.fleet.kill(node);
        for step in 0..500 {
            if step == away {
                stage.fleet.boot(node);
            }
            sleep(10 * MS).await;
            assert!(stage.fleet.nodes().iter().all(|it| it.cluster.stoppages().is_empty()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sequencer_without_its_majority_is_named() {
    let (stage, _) = stage().await;
    (0..3).for_each(|node| stage.fleet.kill(node));
    sleep(3500 * MS).await;
    for node in stage.fleet.nodes() {
        let stoppage = &node.cluster.stoppages()[0];
        assert_eq!(
            (stoppage.group, stoppage.hindrance),
            (Group::Sequencer, Hindrance::Unreachable)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn ddl_beside_a_shard_that_waits_for_a_node_holds_up_no_other() {
    let stage = stage_with(Layout { nodes: 5, shards: 5, ..Layout::default() }).await;
    stage.run("CREATE ROLE app; INSERT INTO users SELECT generate_series(1, 20), ''").await;
    let (fleet, dead, emptied) = (&stage.fleet, 3, 4);
    [dead, emptied].into_iter().for_each(|node| fleet.kill(node));
    fleet.empty_disk(emptied);
    fleet.boot(emptied);
    sleep(5000 * MS).await;
    let stoppages = fleet.node(0).unwrap().cluster.stoppages();
    assert_eq!(stoppages[0].hindrance, Hindrance::Restarted);

    let run = async |sql: &str| fleet.connect(0).unwrap().execute(sql, &[]).await.map(drop);
    let writes = async {
        let mut written = 0;
        for id in 1..=20 {
            sleep(100 * MS).await;
            let write = format!("UPDATE users SET name = 'new' WHERE id = {id}");
            written += usize::from(timeout(500 * MS, run(&write)).await.unwrap().is_ok());
        }
        written
    };
    let (altered, written) = tokio::join!(run("ALTER TABLE users DROP name"), writes);
    assert!(altered.is_err() && written > 0);
    timeout(3000 * MS, run("DROP ROLE app")).await.unwrap().unwrap();
}
