//! Two resumes from the same old disks. Each leaps by chance, so the first may have reached the later term.

use tokio::time::sleep;

use super::cluster::{Cluster, MS, SECOND, simulate};

/// The oracle objects to the loss, so it is not asked.
async fn resume_and_write(cluster: &Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|node| cluster.running(*node).replicas.trust_disk());
    sleep(15 * SECOND).await;
    let leader = cluster.leader(0).expect("a resume elects one");
    cluster.propose(leader, 0).await.unwrap().unwrap();
    sleep(SECOND).await;
}

/// Node 0 takes part in the first and misses the second. Says who has stopped after it has returned.
async fn stopped_after_two_resumes(seed: u64, size: usize, restarts_all: bool) -> Vec<usize> {
    let mut cluster = Cluster::settled(seed, size).await;
    let old = Vec::from_iter(cluster.nodes.iter().map(|node| node.disk.image()));
    for nodes in [Vec::from_iter(0..size - 1), Vec::from_iter(1..size)] {
        (0..size).for_each(|node| cluster.crash(node));
        nodes.iter().for_each(|node| cluster.restart_on(*node, old[*node].image()));
        resume_and_write(&cluster, &nodes).await;
    }
    (0..if restarts_all { size } else { 1 }).for_each(|node| cluster.start(node));
    sleep(20 * SECOND).await;
    let failures = cluster.network.failures();
    (0..size).filter(|node| failures.iter().any(|it| it.0 == *cluster.address(*node))).collect()
}

#[test]
fn a_late_node_does_not_stop_those_that_went_on_after_a_second_resume() {
    for (seed, size) in (0..30).flat_map(|seed| [(seed, 3), (seed, 5)]) {
        let stopped = simulate(stopped_after_two_resumes(seed, size, false));
        assert_eq!(stopped, [0], "seed {seed}, of {size}");
    }
}

#[test]
fn a_late_node_does_not_stop_those_of_a_second_resume_that_restart_with_it() {
    for seed in 0..30 {
        let stopped = simulate(stopped_after_two_resumes(seed, 3, true));
        assert_eq!(stopped, [0], "the others stopped, with seed {seed}");
    }
}

/// A replica that has missed an election, and one that has restarted since, are all that is left.
#[test]
fn an_old_resume_does_not_hold_up_a_restarted_replica_that_alone_can_lead() {
    let mut needed = 0;
    for (seed, pause) in (0..3).flat_map(|seed| (0..12).map(move |pause| (seed, pause * MS))) {
        simulate(async {
            let mut cluster = Cluster::settled(seed, 3).await;
            (0..3).for_each(|node| cluster.crash(node));
            (0..2).for_each(|node| cluster.start(node));
            resume_and_write(&cluster, &[0, 1]).await;
            cluster.start(2);
            cluster.settle().await;

            let [behind, a, b] = cluster.roles();
            cluster.network.isolate(cluster.address(behind));
            cluster.until("an election", |it| it.leader(0).is_some_and(|it| it != behind)).await;
            cluster.write(1).await;
            let (leader, restarted) = if cluster.leader(0) == Some(a) { (a, b) } else { (b, a) };
            cluster.network.heal();
            cluster.network.partition(&cluster.addresses(&[leader]), &cluster.addresses(&[behind]));
            cluster.start(restarted);
            sleep(pause).await;
            cluster.crash(leader);
            let is_recovering = cluster.recovering(restarted);

            // One whose survey has not ended waits for the dead leader, resume or no resume.
            let is_prompt = cluster.write_within(0, 2 * SECOND).await;
            let is_late = !is_prompt && cluster.write_within(0, 20 * SECOND).await;
            assert!(!is_late, "writes were late, with seed {seed} and {pause:?}");
            needed += usize::from(is_prompt && is_recovering);
        });
    }
    assert!(needed > 0, "no recovering replica had to lead");
}
