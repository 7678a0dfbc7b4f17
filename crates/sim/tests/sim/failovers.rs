//! What the clients of other nodes notice of one that fails, stops or is slow, by the simulator's clock.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tributary_epoch::ShardId;
use tributary_host::memory::Stalls;
use tributary_sim::{Fleet, Layout};

use crate::narrows::set_byte_time;
use crate::pools::{CACHED, LONGEST_HOLD, MS, UNCHANGED, WRITE, root, stage_with};
use crate::stage::Stage;

const ELECTIONS: &str = "tributary_raft_elections_total";
const ROWS: usize = 12;

async fn stage(nodes: usize) -> Stage {
    let stage = stage_with(Layout { nodes, shards: nodes.min(6), ..Layout::default() }).await;
    stage.run("CREATE TABLE t (id int PRIMARY KEY, n int)").await;
    stage.run("CREATE TABLE events (id serial PRIMARY KEY, n int)").await;
    stage.run("INSERT INTO t SELECT g, 0 FROM generate_series(0, 99) g").await;
    stage.run("INSERT INTO users VALUES (1, 'ann')").await;
    for _ in 0..10 {
        stage.expect(UNCHANGED, "").await;
    }
    (0..nodes).for_each(|node| stage.fleet.slow_disk(node, MS));
    sleep(10_000 * MS).await;
    stage
}

/// One for each of some rows on every shard.
fn plain_writes() -> Vec<String> {
    (0..ROWS).map(|id| format!("UPDATE t SET n = n + 1 WHERE id = {id}")).collect()
}

/// With one across shards, one that searches, and one that draws from a sequence.
fn all_writes() -> Vec<String> {
    let others = [
        "INSERT INTO t VALUES (50, 0), (51, 0), (52, 0), (53, 0) ON CONFLICT DO NOTHING",
        "UPDATE users SET name = name WHERE name = 'ann'",
        "INSERT INTO events (n) VALUES (0)",
    ];
    plain_writes().into_iter().chain(others.map(String::from)).collect()
}

/// Has clients of all nodes but the `victims` repeat `writes` until `story` ends, and returns how long each took,
/// longest last. None may fail. No hit on those nodes may be refused, lack an acknowledged write, or wait
/// but for its own change.
async fn waits(
    fleet: &Fleet,
    victims: &[usize],
    writes: &[String],
    story: impl Future<Output = ()>,
) -> Vec<(Duration, String)> {
    let others = Vec::from_iter(fleet.members().into_iter().filter(|it| !victims.contains(it)));
    let (is_over, acknowledged, waits) = (Cell::new(false), Cell::new(0), RefCell::new(Vec::new()));
    let write = async |(sql, node): (&str, &usize)| {
        let mut writer = fleet.connect(*node).unwrap();
        while !is_over.get() {
            let sent = Instant::now();
            let answer = writer.execute(sql, &[]).await.unwrap_or_else(|it| panic!("{sql}: {it}"));
            answer.rows.iter().for_each(|row| acknowledged.set(row[0].as_int().unwrap()));
            waits.borrow_mut().push((sent.elapsed(), sql.to_owned()));
            sleep(7 * MS).await;
        }
    };
    let read = async |node: &usize| {
        let mut reader = fleet.connect(*node).unwrap();
        while !is_over.get() {
            let (least, sent) = (acknowledged.get(), Instant::now());
            let score = reader.execute(CACHED, &[]).await.unwrap().rows[0][0].as_int().unwrap();
            let held = sent.elapsed();
            assert!(score >= least && held < LONGEST_HOLD, "a hit took {held:?}");
            reader.execute(UNCHANGED, &[]).await.unwrap();
            assert_eq!(sent.elapsed(), held, "a hit of an unchanged key waited");
            sleep(5 * MS).await;
        }
    };
    let writers = writes.iter().map(String::as_str).chain([WRITE]).zip(others.iter().cycle());
    let story = async {
        story.await;
        is_over.set(true);
    };
    tokio::join!(biased; story, join_all(writers.map(write)), join_all(others.iter().map(read)));
    let mut waits = waits.take();
    waits.sort_unstable();
    waits
}

/// Each of the first nodes and the sequencer's leader suffers `fault`, each at another phase of the timers.
async fn assert_stalls_less(limit: Duration, fault: impl AsyncFn(&Fleet, usize)) {
    let mut stalls = Vec::new();
    for nodes in [3, 5, 12] {
        for turn in 0..5 {
            let stage = stage(nodes).await;
            let (fleet, victim) = (&stage.fleet, if turn < 3 { turn } else { root(&stage.fleet) });
            // It then holds the sequence.
            stage.on(victim, "INSERT INTO events (n) VALUES (0)").await;
            let story = async {
                sleep((300 + 37 * turn as u32) * MS).await;
                fault(fleet, victim).await;
                sleep(1500 * MS).await;
            };
            let longest = waits(fleet, &[victim], &all_writes(), story).await.pop().unwrap();
            stalls.push((longest, nodes, victim));
        }
    }
    println!("{}", Vec::from_iter(stalls.iter().map(|it| format!("{it:?}"))).join("\n"));
    assert!(stalls.iter().all(|((stall, _), ..)| *stall < limit));
}

#[tokio::test(start_paused = true)]
async fn a_kill_stalls_writes_for_under_400_ms() {
    assert_stalls_less(400 * MS, async |fleet, node| fleet.kill(node)).await;
}

#[tokio::test(start_paused = true)]
async fn a_pause_stalls_writes_for_under_600_ms() {
    assert_stalls_less(600 * MS, async |fleet, node| fleet.pause(node)).await;
}

#[tokio::test(start_paused = true)]
async fn a_cut_stalls_writes_for_under_600_ms() {
    assert_stalls_less(600 * MS, async |fleet, node| fleet.network.isolate(&fleet.address(node)))
        .await;
}

/// A write takes tens of milliseconds here in any case, so this counts what the stop adds.
#[tokio::test(start_paused = true)]
async fn a_clean_stop_stalls_writes_for_under_50_ms() {
    let stage = stage(12).await;
    let usual = waits(&stage.fleet, &[], &all_writes(), sleep(1000 * MS)).await.pop().unwrap();
    println!("{usual:?} with no fault");
    assert_stalls_less(usual.0 + 50 * MS, async |fleet, node| fleet.stop(node).await).await;
}

async fn median_write(fleet: &Fleet, victims: &[usize], writes: &[String]) -> Duration {
    let waits = waits(fleet, victims, writes, sleep(2000 * MS)).await;
    waits[waits.len() / 2].0
}

#[tokio::test(start_paused = true)]
async fn a_throttled_node_of_three_at_most_doubles_the_median_write() {
    for victim in 0..3 {
        let stage = stage(3).await;
        let (fleet, victims) = (&stage.fleet, [victim]);
        let usual = median_write(fleet, &victims, &plain_writes()).await;
        let throttle = async {
            loop {
                fleet.pause(victim);
                sleep(80 * MS).await;
                fleet.resume(victim);
                sleep(20 * MS).await;
            }
        };
        let throttled = async {
            median_write(fleet, &victims, &plain_writes()).await;
            let median = median_write(fleet, &victims, &plain_writes()).await;
            let written = stage.on((victim + 1) % 3, WRITE).await;
            stage.forget_epoch();
            assert_eq!(stage.on(victim, CACHED).await, written);
            median
        };
        let median =
            tokio::select! { biased; median = throttled => median, never = throttle => never };
        println!("{median:?} against {usual:?}");
        assert!(median <= 2 * usual);
        fleet.resume(victim);
        sleep(7000 * MS).await;
        assert!(fleet.node(victim).unwrap().cluster.holds_lease());
    }
}

/// Whether most replicas of the shard that has this key are on other nodes than the `victims`.
async fn is_spared(stage: &Stage, key: usize, victims: &[usize]) -> bool {
    let shard = stage.run(&format!("SELECT tributary_shard_of({key})")).await.parse().unwrap();
    let membership = stage.fleet.membership().unwrap();
    let replicas = membership.shard(ShardId(shard)).unwrap().replication.replicas.iter();
    replicas.filter(|id| victims.contains(&stage.fleet.machine_of(**id).unwrap())).count() < 2
}

/// A shard that is on both can only go at their pace.
#[tokio::test(start_paused = true)]
async fn two_narrow_links_of_five_at_most_double_the_median_write_to_other_shards() {
    let mut trials = 0;
    for offsets in [[0, 1], [0, 2], [1, 3], [1, 4]] {
        let stage = stage(5).await;
        let fleet = &stage.fleet;
        let victims = offsets.map(|it| (root(fleet) + it) % 5);
        // That is the row which the readers watch.
        if !is_spared(&stage, 1, &victims).await {
            continue;
        }
        let mut writes = Vec::new();
        for (key, sql) in plain_writes().into_iter().enumerate() {
            writes.extend(is_spared(&stage, key, &victims).await.then_some(sql));
        }
        let usual = median_write(fleet, &victims, &writes).await;
        victims.iter().for_each(|it| set_byte_time(fleet, *it, Duration::from_micros(200)));
        let wide = Vec::from_iter((0..5).filter(|it| !victims.contains(it)));
        // The first that is found may have hidden the second.
        let noticed = Instant::now() + 15_000 * MS;
        while Instant::now() < noticed {
            join_all(writes.iter().map(|sql| stage.try_on(wide[0], sql))).await;
        }
        for node in wide.iter().cycle().take(30) {
            stage.on(*node, CACHED).await;
        }
        let median = median_write(fleet, &victims, &writes).await;
        println!("{median:?} against {usual:?}");
        assert!(median <= 2 * usual);
        trials += 1;
    }
    assert!(trials >= 2);
}

/// First the leader's workers are silent for longer than it takes to give up one that has stopped. Then all
/// nodes' workers are always late.
#[tokio::test(start_paused = true)]
async fn a_leader_that_is_only_busy_is_not_given_up() {
    let stage = stage(3).await;
    let (fleet, before) = (&stage.fleet, stage.total(ELECTIONS));
    fleet.network.spare(Some(tributary_host::Lane::Lease));
    for _ in 0..20 {
        fleet.network.isolate(&fleet.address(root(fleet)));
        sleep(390 * MS).await;
        fleet.network.heal();
        sleep(517 * MS).await;
    }
    assert_eq!(stage.total(ELECTIONS), before);
    fleet.network.set_stalls(Stalls { probability: 0.5, longest: 60 * MS, ..Stalls::default() });
    for _ in 0..50 {
        sleep(100 * MS).await;
        assert_eq!(fleet.membership().unwrap().slow_nodes().len(), 0);
    }
}
