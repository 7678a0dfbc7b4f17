//! Processes restart beside a missing node, on machines that have kept running. They go on by themselves only if no other boot can have run.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tributary_host::Bug;
use tributary_sim::{Disk, Layout};

use crate::majorities::{by_rank, insert};
use crate::stage::Stage;

const SECOND: Duration = Duration::from_secs(1);

async fn settled(nodes: usize, bug: Option<Bug>) -> Stage {
    let stage = Stage::with(Layout { nodes, bug, ..Layout::default() }).await;
    insert(&stage, 0, 0).await;
    sleep(SECOND).await;
    stage
}

async fn expect_batches(stage: &Stage, batches: usize) {
    let fleet = &stage.fleet;
    fleet.members().into_iter().for_each(|node| fleet.boot(node));
    timeout(60 * SECOND, fleet.until_healthy()).await.unwrap();
    stage.expect("SELECT count(*) FROM users", &(20 * batches).to_string()).await;
}

#[tokio::test(start_paused = true)]
async fn two_of_three_go_on_after_each_crash_of_either_process_or_both() {
    for turn in 0..3 {
        let (stage, [one, other, dead]) =
            (settled(3, None).await, [0, 1, 2].map(|it| (it + turn) % 3));
        stage.fleet.cut_power(dead);
        for (batch, crashed) in (1..).zip([&[one][..], &[one], &[other], &[one, other]]) {
            crashed.iter().for_each(|node| stage.fleet.kill(*node));
            crashed.iter().for_each(|node| stage.fleet.boot(*node));
            sleep(3 * SECOND).await;
            insert(&stage, one, batch).await;
        }
        expect_batches(&stage, 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn all_but_one_go_on_after_all_were_stopped_or_killed_together() {
    for (nodes, missing, is_clean) in
        [(3, 0, true), (3, 1, true), (3, 2, false), (5, 0, true), (5, 3, false)]
    {
        println!("{nodes} nodes, without {missing}");
        let stage = settled(nodes, None).await;
        let fleet = &stage.fleet;
        join_all((0..nodes).filter(|_| is_clean).map(|node| fleet.stop(node))).await;
        (0..nodes).for_each(|node| fleet.kill(node));
        (0..nodes).filter(|node| *node != missing).for_each(|node| fleet.boot(node));
        sleep(5 * SECOND).await;
        insert(&stage, (missing + 1) % nodes, 1).await;
        expect_batches(&stage, 2).await;
    }
}

/// A node has run on with the sequencer's leader, unknown to the survivor. Then the leader dies, and the node starts
/// on `disk`. Says whether those two wait, as they must.
async fn waits_on(stage: &Stage, [leader, node, survivor]: [usize; 3], disk: Disk) -> bool {
    let fleet = &stage.fleet;
    fleet.network.isolate(&fleet.address(survivor));
    sleep(4 * SECOND).await;
    let epoch = |node| fleet.node(node).unwrap().cluster.newest();
    assert!(epoch(leader) > epoch(survivor), "nothing was committed without the survivor");
    fleet.kill(leader);
    fleet.swap_disk(node, disk);
    sleep(SECOND).await;
    fleet.network.heal();
    for _ in 0..2 {
        fleet.kill(node);
        fleet.boot(node);
        sleep(5 * SECOND).await;
        if fleet.node(node).is_some() {
            return false;
        }
    }
    expect_batches(stage, 1).await;
    true
}

/// Each is a story that needs the rule which `broken` breaks. It is planted only if `is_planted`.
async fn waits(broken: Bug, is_planted: bool) -> bool {
    let nodes = if broken == Bug::VouchersOutliveSeats { 4 } else { 3 };
    let stage = settled(nodes, is_planted.then_some(broken)).await;
    let (fleet, cast) = (&stage.fleet, by_rank(&stage).try_into().unwrap());
    let [leader, node, survivor] = cast;
    let mut earlier = fleet.disk(node);
    match broken {
        Bug::VouchersOutliveSeats => return waits_among_other_seats(&stage, cast).await,
        Bug::VouchersBeforeRecovery => earlier = earlier.image(),
        Bug::BarrierNamesNobody => {
            fleet.network.partition(&[fleet.address(node)], &[fleet.address(survivor)])
        }
        Bug::VouchersNotGivenUp => {
            fleet.stop(node).await;
            fleet.network.isolate(&fleet.address(survivor));
        }
        _ => {}
    }
    // Another machine takes the node's place, with a copy of its disk.
    fleet.cut_power(node);
    fleet.boot(node);
    sleep(4 * SECOND).await;
    waits_on(&stage, [leader, node, survivor], earlier).await
}

async fn waits_among_other_seats(stage: &Stage, [leader, node, leaver]: [usize; 3]) -> bool {
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("drainer"));
    let (id, asked) = (fleet.node(leaver).unwrap().cluster.node_id(), fleet.address(leader));
    fleet.kill(node);
    _ = timeout(20 * SECOND, tributary_fleet::drain(&operator, &asked, id)).await;
    assert!(!by_rank(stage).contains(&leaver));
    (0..4).filter(|it| *it != leader).for_each(|it| fleet.kill(it));
    fleet.boot(node);
    sleep(10 * SECOND).await;
    fleet.node(node).is_none()
}

const RULES: [Bug; 5] = [
    Bug::VoucherOutlivesNextBoot,
    Bug::BarrierNamesNobody,
    Bug::VouchersBeforeRecovery,
    Bug::VouchersNotGivenUp,
    Bug::VouchersOutliveSeats,
];

#[tokio::test(start_paused = true)]
async fn a_node_waits_if_another_boot_of_it_may_have_run() {
    for rule in RULES {
        assert!(waits(rule, false).await, "in the story of {rule}");
    }
}

#[tokio::test(start_paused = true)]
async fn planted_bugs_in_vouchers_are_caught() {
    for bug in RULES {
        assert!(!waits(bug, true).await, "{bug} went unnoticed");
    }
}
