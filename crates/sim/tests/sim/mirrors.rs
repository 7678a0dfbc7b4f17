//! Mirrors through everything that could make one wrong.

use std::time::Duration;

use tokio::time::sleep;
use tributary_epoch::ShardId;
use tributary_host::memory::Conditions;
use tributary_sim::Layout;

use crate::stage::Stage;

const FEED: &str = "SELECT t.id, u.name, coalesce(v.votes, 0) FROM follows f
    JOIN threads t ON t.author = f.followee LEFT JOIN users u ON u.id = t.author
    LEFT JOIN (SELECT thread, count(*) votes FROM votes GROUP BY thread) v ON v.thread = t.id
    WHERE f.follower = $1 ORDER BY t.id DESC LIMIT 20";
const NODES: usize = 12;
const FOLLOWERS: usize = 6;
const WHOLE: usize = 4 << 20;
/// Each node has room for about a third of the three sources.
const SLICED: usize = 48 << 10;

/// Nothing stays resident, so every read is a fill.
async fn cached(mut layout: Layout, memory: usize) -> Stage {
    let config = &mut layout.config;
    (config.cache_memory, config.lookup_memory) = (4 << 10, memory);
    config.survey_every = Duration::from_millis(100);
    config.keys_in_a_turn = 1;
    let stage = Stage::with(layout).await;
    stage
        .run(
            "INSERT INTO users SELECT n, 'user ' || n FROM generate_series(1, 1000) n;
             INSERT INTO threads SELECT n, n % 500, 0 FROM generate_series(1, 2000) n;
             INSERT INTO votes SELECT n % 2000, n FROM generate_series(1, 3000) n;
             INSERT INTO follows SELECT a, b FROM generate_series(0, 5) a, generate_series(1, 240) b
             WHERE b % 6 = a",
        )
        .await;
    stage.run(&format!("CREATE CACHE c AS {FEED}")).await;
    stage
}

async fn mirrored(memory: usize) -> Stage {
    let stage = cached(Layout { nodes: NODES, shards: NODES, ..Layout::default() }, memory).await;
    until_mirrored(&stage).await;
    stage
}

/// Holds every feed, on every node, against the same query in a shape that no cache serves.
async fn check(stage: &Stage) {
    for follower in 0..FOLLOWERS {
        let expected = stage.run(&FEED.replace("$1", &format!("{follower} AND 1 = 1 + 0"))).await;
        stage.expect(&FEED.replace("$1", &follower.to_string()), &expected).await;
    }
    assert_eq!(stage.total("tributary_mirror_corrupt_total"), 0);
}

async fn until_mirrored(stage: &Stage) {
    for _ in 0..200 {
        let before = stage.total("tributary_mirror_lookups_total");
        check(stage).await;
        let is_used = stage.total("tributary_mirror_lookups_total") > before + 1000;
        if is_used && stage.total("tributary_mirror_missing_blocks") == 0 {
            return;
        }
        sleep(Duration::from_millis(200)).await;
    }
    panic!("the mirrors are never complete");
}

pub fn calls(stage: &Stage, name: &str) -> u64 {
    let line = format!("tributary_peer_received_total{{type=\"{name}\"}} ");
    let count =
        |text: String| text.lines().find_map(|it| it.strip_prefix(&line)?.parse::<u64>().ok());
    stage.fleet.nodes().iter().filter_map(|node| count(node.host.metrics().render())).sum()
}

#[tokio::test(start_paused = true)]
async fn a_fill_calls_no_shard_and_only_its_pod() {
    for (memory, has_pods) in [(WHOLE, false), (SLICED, true)] {
        let stage = mirrored(memory).await;
        // No node has fetched these authors' keys yet.
        stage.run("INSERT INTO follows SELECT n % 6, n FROM generate_series(470, 499) n").await;
        let before = ["shard.read", "mirror.probe"].map(|name| calls(&stage, name));
        for follower in 0..FOLLOWERS {
            stage.run(&FEED.replace("$1", &follower.to_string())).await;
        }
        let probes = calls(&stage, "mirror.probe") - before[1];
        assert!(calls(&stage, "shard.read") - before[0] <= u64::from(has_pods) * FOLLOWERS as u64);
        assert!((probes > 0) == has_pods && probes <= 12 * FOLLOWERS as u64, "{probes}");
        let most = stage
            .fleet
            .nodes()
            .into_iter()
            .map(|it| it.host.metrics().total("tributary_mirror_bytes"));
        assert!(most.fold(0.0, f64::max) <= memory as f64);
    }
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_change_shows_at_once() {
    for memory in [WHOLE, SLICED] {
        let stage = mirrored(memory).await;
        for change in [
            "INSERT INTO votes VALUES (1740, 0)",
            // Too large to ride in its notice, and then too large to be kept.
            "UPDATE users SET name = repeat('x', 3000) WHERE id = 240",
            "UPDATE users SET name = repeat('y', 20000) WHERE id = 239",
            "UPDATE users SET name = 'short again' WHERE id IN (239, 240)",
            "BEGIN; DELETE FROM threads WHERE id > 1735; DELETE FROM users WHERE id = 235; COMMIT",
            // One key outgrows its block, and then loses all of it that is kept.
            "INSERT INTO threads SELECT n, 7, 0 FROM generate_series(3000, 5000) n",
            "DELETE FROM threads WHERE author = 7 AND id > 3010",
            // So many keys that one notice stands for the whole source.
            "INSERT INTO votes SELECT n, -1 FROM generate_series(1, 20000) n",
            "ALTER TABLE users ADD COLUMN age int DEFAULT 5; UPDATE users SET name = 'aged' WHERE id < 234",
            "TRUNCATE votes",
            "BEGIN; TRUNCATE users; INSERT INTO users VALUES (233, 'alone'); COMMIT",
        ] {
            stage.run(change).await;
            check(&stage).await;
        }
        stage
            .run(&format!("DROP CACHE c; UPDATE users SET name = 'new'; CREATE CACHE c AS {FEED}"))
            .await;
        until_mirrored(&stage).await;
    }
}

#[tokio::test(start_paused = true)]
async fn splits_deaths_and_gaps_in_the_frames_cost_only_time() {
    let stage = mirrored(SLICED).await;
    let mut round = 0;
    let mut write_and_check = async || {
        round += 1;
        let votes =
            format!("INSERT INTO votes SELECT n, -{round} FROM generate_series(1700, 1740) n");
        stage.run(&format!("{votes}; UPDATE users SET name = 'in {round}' WHERE id % 3 = 0")).await;
        check(&stage).await;
    };
    let (operator, peer) = (stage.fleet.node(0).unwrap().host, stage.fleet.address(1));
    tributary_fleet::split(&operator, &peer, ShardId(3)).await.unwrap();
    write_and_check().await;

    stage.fleet.cut_power(4);
    sleep(Duration::from_secs(3)).await;
    write_and_check().await;
    stage.fleet.boot(4);
    stage.fleet.until_healthy().await;

    // For longer than frames are kept.
    stage.fleet.pause(5);
    for second in 0..15 {
        sleep(Duration::from_secs(1)).await;
        _ = stage.try_on(0, &format!("UPDATE users SET name = 'at {second}' WHERE id = 240")).await;
    }
    stage.fleet.resume(5);
    sleep(Duration::from_secs(3)).await;
    stage.fleet.until_healthy().await;
    write_and_check().await;
    until_mirrored(&stage).await;
}

#[tokio::test(start_paused = true)]
async fn a_restart_of_the_node_that_plans_them_takes_no_other_nodes_mirrors_away() {
    let stage = mirrored(WHOLE).await;
    let root = stage.fleet.machine_of(tributary_epoch::NodeId(1)).unwrap();
    let other = stage.fleet.node((root + 1) % NODES).unwrap();
    let held = || other.host.metrics().total("tributary_mirror_bytes");
    let before = held();
    stage.fleet.cut_power(root);
    for tenth in 0..80 {
        sleep(Duration::from_millis(100)).await;
        if tenth == 30 {
            stage.fleet.boot(root);
        }
        if tenth % 4 == 0 {
            _ = stage
                .try_on((root + 1) % NODES, &FEED.replace("$1", &(tenth % FOLLOWERS).to_string()))
                .await;
        }
        assert_eq!(held(), before, "after {tenth} tenths of a second");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_cluster_mirrors_an_index_soon_after_building_it_on_however_many_shards() {
    let stage = cached(Layout { nodes: 42, shards: 168, ..Layout::default() }, WHOLE).await;
    sleep(Duration::from_secs(1)).await;
    let (seeds, bytes) = (calls(&stage, "seed.share"), stage.total("tributary_mirror_bytes"));
    sleep(Duration::from_secs(4)).await;
    assert!(seeds >= 3 * 41, "{seeds}");
    assert_eq!(
        (calls(&stage, "seed.share"), stage.total("tributary_mirror_bytes")),
        (seeds, bytes)
    );
}

#[tokio::test(start_paused = true)]
async fn a_large_mirror_gets_over_a_mebibyte_from_its_donor_in_one_round_trip() {
    const ROUND_TRIP: Duration = Duration::from_millis(24);
    let stage = cached(Layout::default(), 16 << 20).await;
    stage.run("UPDATE users SET name = repeat(name, 300)").await;
    until_mirrored(&stage).await;
    let machine = stage.fleet.machine_of(tributary_epoch::NodeId(3)).unwrap();
    stage.fleet.cut_power(machine);
    let delay = ROUND_TRIP / 2;
    stage.fleet.network.set_conditions(Conditions { delay, ..Conditions::default() });
    stage.fleet.boot(machine);
    let bytes =
        |it: tributary_node::Node| it.host.metrics().total("tributary_mirror_bytes") as usize;
    let (mut held, mut most) = (0, 0);
    for _ in 0..200 {
        sleep(ROUND_TRIP).await;
        let now = stage.fleet.node(machine).map_or(0, bytes);
        most = most.max(now.saturating_sub(std::mem::replace(&mut held, now)));
    }
    assert!(most > 1 << 20, "{most} of {held} bytes");
    check(&stage).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_restarts_is_warm_once_it_has_its_mirrors_again() {
    for (id, is_emptied, away) in [(6, false, 0), (6, true, 3), (1, false, 0), (1, true, 3)] {
        let stage = mirrored(WHOLE).await;
        let machine = stage.fleet.machine_of(tributary_epoch::NodeId(id)).unwrap();
        stage.fleet.cut_power(machine);
        if is_emptied {
            stage.fleet.empty_disk(machine);
        }
        // No client comes to it meanwhile, but another node's keep the mirrors wanted.
        let reading = async {
            for follower in (0..FOLLOWERS).cycle().take(100) {
                let feed = FEED.replace("$1", &follower.to_string());
                _ = stage.try_on((machine + 1) % NODES, &feed).await;
                sleep(Duration::from_millis(100)).await;
            }
        };
        let returning = async {
            sleep(Duration::from_secs(away)).await;
            stage.fleet.boot(machine);
            loop {
                sleep(Duration::from_millis(5)).await;
                if let Some(node) = stage.fleet.node(machine).filter(|it| it.shards.is_warm()) {
                    break node;
                }
            }
        };
        let node = tokio::select! {
            biased;
            node = returning => node,
            () = reading => panic!("it is never warm"),
        };
        let total = |name| node.host.metrics().total(name);
        assert_eq!(total("tributary_mirror_missing_blocks"), 0.0, "{id} {is_emptied}");
        assert!(total("tributary_mirror_bytes") > 50_000.0, "{id} {is_emptied}");
    }
}
