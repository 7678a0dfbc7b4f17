//! A very large write over narrow links holds up other writes, but neither heartbeats nor hits.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_sim::Layout;

use crate::stage::{EVICTIONS, MISSES, Stage};

const MS: Duration = Duration::from_millis(1);
const VOTES: &str = "SELECT count(*) FROM votes WHERE thread = 1";
const ELECTIONS: &str = "tributary_raft_elections_total";

/// Each row that is written changes a key of so many `caches`. One key is resident on every node.
async fn stage(mut layout: Layout, caches: i32) -> Stage {
    layout.config.lookup_memory = 0;
    let stage = Stage::with(layout).await;
    stage.run("INSERT INTO votes VALUES (1, 0)").await;
    stage.run("CREATE CACHE c AS SELECT count(*) FROM votes WHERE thread = $1").await;
    for n in 1..caches {
        let query = format!("SELECT count(*) FROM votes WHERE thread = $1 AND voter < {n}");
        stage.run(&format!("CREATE CACHE c{n} AS {query}")).await;
    }
    sleep(12_000 * MS).await;
    for _ in 0..200 {
        stage.expect(VOTES, "1").await;
        sleep(MS).await;
    }
    stage
}

fn narrow(stage: &Stage, byte_time: Duration, is_narrow: impl Fn(usize) -> bool) {
    let (fleet, all) = (&stage.fleet, stage.fleet.members());
    for (from, to) in all.iter().flat_map(|from| all.iter().map(move |to| (*from, *to))) {
        if is_narrow(to) {
            fleet.network.narrow_link(&fleet.address(from), &fleet.address(to), byte_time);
        }
    }
}

/// Writes for other keys on the node `writer`. Returns the longest that a hit took meanwhile.
async fn longest_hit(stage: &Stage, writer: usize, rows: i32) -> Duration {
    let (before, mut longest) = ([MISSES, EVICTIONS].map(|it| stage.total(it)), Duration::ZERO);
    let readers = stage.fleet.members().into_iter().map(|it| stage.fleet.connect(it).unwrap());
    let mut readers = Vec::from_iter(readers);
    let read = async {
        loop {
            for reader in &mut readers {
                let started = Instant::now();
                reader.execute(VOTES, &[]).await.unwrap();
                longest = longest.max(started.elapsed());
            }
            sleep(10 * MS).await;
        }
    };
    let write = async {
        let insert = format!("INSERT INTO votes SELECT n, 0 FROM generate_series(2, {rows}) n");
        stage.on(writer, &format!("SET statement_timeout = 0; {insert}")).await;
        sleep(3000 * MS).await;
    };
    tokio::select! { biased; () = write => {} () = read => {} }
    assert_eq!([MISSES, EVICTIONS].map(|it| stage.total(it)), before, "hits took {longest:?}");
    longest
}

/// The rosters are 2.5 MB, which each link takes a second over.
#[tokio::test(start_paused = true)]
async fn a_large_write_over_narrow_links_causes_no_election_and_holds_up_no_hit() {
    for (nodes, shards) in [(3, 1), (5, 3)] {
        let stage = stage(Layout { nodes, shards, ..Layout::default() }, 32).await;
        narrow(&stage, Duration::from_nanos(400), |_| true);
        let elections = stage.total(ELECTIONS);
        let longest = longest_hit(&stage, 0, 10_000).await;
        assert_eq!(stage.total(ELECTIONS), elections);
        assert!(longest < 50 * MS, "{longest:?}");
    }
}

/// With the node that holds the shard. The other takes two seconds to learn the keys of 12,000 rows,
/// as if it read too many keys to say which.
async fn slow_to_ask() -> (Stage, usize) {
    let mut layout = Layout::default();
    layout.config.thresholds.sieve_bytes = 0;
    behind_a_slow_link(layout).await
}

async fn behind_a_slow_link(layout: Layout) -> (Stage, usize) {
    let mut layout = Layout { nodes: 2, replicas: 1, shards: 1, ..layout };
    layout.config.cluster.epochs.naming.listed = 100;
    let stage = stage(layout, 1).await;
    let holder = stage.fleet.membership().unwrap().shards().next().unwrap().replication.replicas[0];
    let holder = stage.fleet.machine_of(holder).unwrap();
    narrow(&stage, Duration::from_micros(15), |node| node != holder);
    (stage, holder)
}

#[tokio::test(start_paused = true)]
async fn hits_go_on_while_a_node_asks_which_keys_a_write_changed() {
    let (stage, holder) = slow_to_ask().await;
    let longest = longest_hit(&stage, holder, 12_000).await;
    assert!(longest < 50 * MS, "{longest:?}");
}

/// It would, if it were told of them all.
#[tokio::test(start_paused = true)]
async fn hits_go_on_while_a_node_takes_over_three_seconds_to_learn_the_keys() {
    let (stage, holder) = behind_a_slow_link(Layout::default()).await;
    let longest = longest_hit(&stage, holder, 32_000).await;
    assert!(longest < 50 * MS, "{longest:?}");
    stage.on(holder, "INSERT INTO votes SELECT n, 1 FROM generate_series(1, 32000) n").await;
    stage.expect_resident(VOTES, "2").await;
}

/// The writes cannot wait for as long as all their keys would take.
#[tokio::test(start_paused = true)]
async fn hits_go_on_behind_a_slow_link_on_a_node_that_reads_too_many_keys_to_say_which() {
    let (stage, holder) = slow_to_ask().await;
    let longest = longest_hit(&stage, holder, 32_000).await;
    assert!(longest < 50 * MS, "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_learned_only_of_the_keys_in_demand_is_right_about_the_others_too() {
    const SUM: &str = "SELECT sum(voter), max(voter) FROM votes WHERE thread = ";
    let (stage, holder) = slow_to_ask().await;
    stage.run(&format!("CREATE CACHE s AS {SUM} $1")).await;
    let [hot, cold] =
        [1, 2].map(|thread| [VOTES.replace('1', &thread.to_string()), format!("{SUM} {thread}")]);
    let read = async |queries: &[String], times| {
        for query in queries.iter().cycle().take(times) {
            stage.on(1 - holder, query).await;
            sleep(10 * MS).await;
        }
    };
    let evictions = stage.total(EVICTIONS);
    for round in 1..=2 {
        // So that each count has a cell, which the large write then outdates.
        stage.on(holder, &format!("INSERT INTO votes VALUES (1, -{round}), (2, -{round})")).await;
        read(&cold, 40).await;
        read(&hot, 200).await;
        let write = format!("INSERT INTO votes SELECT n, {round} FROM generate_series(1, 32000) n");
        let started = Instant::now();
        tokio::select! { biased; _ = stage.on(holder, &write) => {} () = read(&hot, usize::MAX) => {} }
        assert!(started.elapsed() < 2800 * MS, "{:?}", started.elapsed());
        for ([count, sum], votes) in [(&hot, 2 * round + 1), (&cold, 2 * round)] {
            stage.expect(count, &votes.to_string()).await;
            stage.expect(sum, &format!("0,{round}")).await;
        }
        sleep(10_000 * MS).await;
    }
    assert_eq!(stage.total(EVICTIONS), evictions);
}

/// Otherwise it would be acknowledged while the other node still answered from before it.
#[tokio::test(start_paused = true)]
async fn a_local_commit_shows_within_a_second_beside_a_write_whose_keys_are_asked_for() {
    let (stage, holder) = slow_to_ask().await;
    let mut writer = stage.fleet.connect(holder).unwrap();
    writer.execute("SET synchronous_commit = local", &[]).await.unwrap();
    let (other, mut longest) = (&stage.fleet.node(1 - holder).unwrap().cluster, Duration::ZERO);
    let write = async {
        for id in 0.. {
            writer.execute(&format!("INSERT INTO users VALUES ({id}, 'a')"), &[]).await.unwrap();
            let acknowledged = Instant::now();
            other.wait_settled(writer.epoch()).await;
            longest = longest.max(acknowledged.elapsed());
        }
    };
    tokio::select! { biased; _ = longest_hit(&stage, holder, 12_000) => {} () = write => {} }
    assert!(longest < 1000 * MS, "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_large_write_does_not_wait_long_for_a_node_that_has_failed() {
    for (fault, millis) in [("pause", 250), ("deafen", 600)] {
        let mut layout = Layout { nodes: 4, shards: 1, ..Layout::default() };
        layout.config.cluster.epochs.naming.listed = 100;
        let stage = stage(layout, 1).await;
        let (fleet, membership) = (&stage.fleet, stage.fleet.membership().unwrap());
        let leaders =
            Vec::from_iter(membership.groups().map(|(_, it)| fleet.machine_of(it.leader?)));
        let victim = (0..4).find(|node| !leaders.contains(&Some(*node))).unwrap();
        let others = Vec::from_iter((0..4).filter(|it| *it != victim));
        let deafen =
            |it: &usize| fleet.network.cut_one_way(&fleet.address(*it), &fleet.address(victim));
        match fault {
            "pause" => fleet.pause(victim),
            _ => others.iter().for_each(deafen),
        }
        let started = Instant::now();
        stage.on(others[0], "INSERT INTO votes SELECT n, 0 FROM generate_series(2, 3000) n").await;
        assert!(started.elapsed() < millis * MS, "{:?} after {fault}", started.elapsed());
    }
}

/// The node would need six seconds for each frame, so the writes would wait for nothing.
#[tokio::test(start_paused = true)]
async fn writes_wait_only_once_for_a_node_that_is_too_slow_for_any_large_one() {
    let stage = stage(Layout { nodes: 5, shards: 1, ..Layout::default() }, 32).await;
    let (fleet, membership) = (&stage.fleet, stage.fleet.membership().unwrap());
    let leaders = Vec::from_iter(membership.groups().map(|(_, it)| fleet.machine_of(it.leader?)));
    let victim = (0..5).rfind(|node| !leaders.contains(&Some(*node))).unwrap();
    narrow(&stage, Duration::from_micros(20), |node| node == victim);
    let mut waits = Vec::new();
    for first in [2000, 4000, 6000] {
        let (rows, started) = (format!("generate_series({first}, {first} + 1199)"), Instant::now());
        stage
            .on(leaders[0].unwrap(), &format!("INSERT INTO votes SELECT n, 0 FROM {rows} n"))
            .await;
        waits.push(started.elapsed());
        sleep(10_000 * MS).await;
    }
    assert!(waits[1..].iter().all(|wait| *wait < 500 * MS), "{waits:?}");
}
