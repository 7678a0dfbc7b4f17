//! A link is broken or slow between two nodes that both look well.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tributary_host::memory::Conditions;
use tributary_sim::Layout;

use crate::stage::Stage;

const MS: Duration = Duration::from_millis(1);

#[tokio::test(start_paused = true)]
async fn the_node_that_joins_the_other_two_is_not_safe_to_stop() {
    for middle in 0..3 {
        let stage = Stage::with(Layout { shards: 1, ..Layout::default() }).await;
        let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("asker"));
        let [asked, one, other] = [0, 1, 2].map(|at| fleet.address((middle + at) % 3));
        let safe = async || {
            tributary_fleet::status_with_links(&operator, &asked).await.unwrap().safe_to_stop()
        };
        let mut ends = safe().await;
        assert!(ends.remove(&fleet.node(middle).unwrap().cluster.node_id()) && ends.len() == 2);
        fleet.network.cut_one_way(&one, &other);
        assert_eq!(safe().await, ends);
    }
}

fn pairs(nodes: usize) -> impl Iterator<Item = [usize; 2]> {
    (0..nodes).flat_map(|one| (0..one).map(move |other| [one, other]))
}

#[tokio::test(start_paused = true)]
async fn a_drain_ends_whichever_link_is_broken() {
    for (ends, leaver) in pairs(4).flat_map(|ends| [(ends, 0), (ends, 3)]) {
        let Stage { fleet, .. } = &Stage::with(Layout { nodes: 4, ..Layout::default() }).await;
        let (operator, [one, other]) =
            (fleet.network.start("asker"), ends.map(|it| fleet.address(it)));
        fleet.network.partition(&[one], &[other]);
        sleep(3000 * MS).await;
        let (peer, id) = (fleet.address(leaver), fleet.node(leaver).unwrap().cluster.node_id());
        let drained = timeout(30_000 * MS, tributary_fleet::drain(&operator, &peer, id)).await;
        assert!(matches!(drained, Ok(Ok(_))), "node {leaver} stays, with {ends:?} apart");
        assert!(fleet.membership().unwrap().groups().all(|(_, it)| !it.involves(id)));
    }
}

fn delay_links(stage: &Stage, links: &[[usize; 2]], delay: Duration) {
    let (fleet, conditions) = (&stage.fleet, Conditions { delay, ..Conditions::default() });
    for [one, other] in links.iter().map(|ends| ends.map(|it| fleet.address(it))) {
        fleet.network.set_link_conditions(&one, &other, conditions);
        fleet.network.set_link_conditions(&other, &one, conditions);
    }
}

/// Writes for ten seconds, and returns how long the last write took. Every node must show each without a token.
async fn time_writes(Stage { fleet, .. }: &Stage, node: usize) -> Duration {
    let (mut writer, end) = (fleet.connect(node).unwrap(), Instant::now() + 10_000 * MS);
    let write = "INSERT INTO threads VALUES (1, 1, 1) \
        ON CONFLICT (id) DO UPDATE SET score = threads.score + 1 RETURNING score";
    loop {
        let began = Instant::now();
        let (written, took) = (writer.execute(write, &[]).await.unwrap().rows, began.elapsed());
        for mut reader in fleet.members().into_iter().filter_map(|it| fleet.connect(it)) {
            let read = reader.execute("SELECT score FROM threads WHERE id = 1", &[]).await;
            assert_eq!(read.unwrap().rows, written);
        }
        if began > end {
            return took;
        }
        sleep(20 * MS).await;
    }
}

async fn assert_writes_pass(nodes: usize, zones: usize, links: &[[usize; 2]], writer: usize) {
    let stage = Stage::with(Layout { nodes, zones, ..Layout::default() }).await;
    delay_links(&stage, links, 100 * MS);
    let took = time_writes(&stage, writer).await;
    assert!(took < 50 * MS, "a write takes {took:?}, beside {links:?}");
    delay_links(&stage, links, Duration::ZERO);
    // Among five it has also been complained of, and is on probation.
    sleep(if nodes < 5 { 5000 } else { 40_000 } * MS).await;
    assert_eq!(stage.fleet.membership().unwrap().slow_nodes().len(), 0);
}

#[tokio::test(start_paused = true)]
async fn writes_do_not_wait_for_the_one_of_a_few_nodes_whose_links_are_slow() {
    for (nodes, zones) in [(3, 3), (4, 1), (5, 1)] {
        for slow in 0..nodes {
            let links = Vec::from_iter(pairs(nodes).filter(|ends| ends.contains(&slow)));
            assert_writes_pass(nodes, zones, &links, (slow + 1) % nodes).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn writes_do_not_wait_for_a_slow_link_between_two_other_nodes() {
    for writer in 0..3 {
        assert_writes_pass(3, 1, &[[(writer + 1) % 3, (writer + 2) % 3]], writer).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_only_node_of_a_distant_zone_is_not_called_slow() {
    let stage = Stage::with(Layout { zones: 2, ..Layout::default() }).await;
    delay_links(&stage, &[[1, 0], [1, 2]], 40 * MS);
    time_writes(&stage, 0).await;
    assert_eq!(stage.fleet.membership().unwrap().slow_nodes().len(), 0);
}

/// On a busy machine, each message either passes at once or waits for a core.
#[tokio::test(start_paused = true)]
async fn no_node_is_called_slow_while_all_links_stall_by_chance() {
    let stage = Stage::with(Layout::default()).await;
    let host = stage.fleet.node(0).unwrap().host.clone();
    let stall = async {
        loop {
            for link in pairs(3) {
                delay_links(&stage, &[link], u32::from(!host.random().is_multiple_of(3)) * 15 * MS);
            }
            sleep(40 * MS).await;
            assert_eq!(stage.fleet.membership().unwrap().slow_nodes().len(), 0);
        }
    };
    let write = async {
        for _ in 0..4 {
            time_writes(&stage, 0).await;
        }
    };
    tokio::select! { () = stall => {}, () = write => {} }
}
