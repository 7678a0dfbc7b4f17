//! A pool, which writes on one node and reads on another with no token, while other nodes fail.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tributary_host::Lane;
use tributary_host::memory::Conditions;
use tributary_sim::{Connection, Fleet, Layout};
use tributary_value::{SqlState, Value};

use crate::stage::Stage;

pub const MS: Duration = Duration::from_millis(1);
pub const NETWORK: Conditions = Conditions { delay: MS, jitter: MS, loss: 0.0, duplication: 0.0 };
pub const WRITE: &str = "UPDATE threads SET score = score + 1 WHERE id = 1 RETURNING score";
pub const CACHED: &str = "SELECT score FROM threads WHERE id = 1";
pub const UNCACHED: &str = "SELECT score, author FROM threads WHERE id = 1";
/// The same cache, for a key that no write changes.
pub const UNCHANGED: &str = "SELECT score FROM threads WHERE id = 2";
/// The longest that a read is held for a change of its answer, even if the root has failed. A lease is longer.
pub const LONGEST_HOLD: Duration = Duration::from_millis(150);

async fn stage(nodes: usize) -> Stage {
    stage_with(Layout { nodes, shards: 1, ..Layout::default() }).await
}

pub async fn stage_with(layout: Layout) -> Stage {
    let stage = Stage::with(layout).await;
    stage.run("INSERT INTO threads VALUES (1, 0, 0)").await;
    stage.run("CREATE CACHE c AS SELECT score FROM threads WHERE id = $1").await;
    stage.fleet.network.set_conditions(NETWORK);
    for _ in 0..10 {
        stage.expect(CACHED, "0").await;
    }
    sleep(3000 * MS).await;
    stage
}

pub fn root(fleet: &Fleet) -> usize {
    fleet.machine_of(fleet.membership().unwrap().sequencer().leader.unwrap()).unwrap()
}

fn parent(fleet: &Fleet, node: usize) -> Option<usize> {
    fleet.machine_of(fleet.node(node)?.cluster.relay_parent()?)
}

/// The node above the one that is farthest from the root, and next to the root.
pub fn top_relay(fleet: &Fleet) -> usize {
    let path = |node| std::iter::successors(Some(node), |it| parent(fleet, *it)).take(8).collect();
    // While the tree is being mended it can hold a cycle.
    let paths = fleet.members().into_iter().map(path).filter(|path: &Vec<usize>| path.len() < 8);
    let longest: Vec<usize> = paths.max_by_key(Vec::len).unwrap();
    assert!(longest.len() > 2, "no node relays");
    longest[longest.len() - 2]
}

fn delay_links(fleet: &Fleet, node: usize, delay: Duration) {
    let (slow, own) = (Conditions { delay, ..NETWORK }, fleet.address(node));
    for other in fleet.members().into_iter().filter(|other| *other != node) {
        fleet.network.set_link_conditions(&own, &fleet.address(other), slow);
        fleet.network.set_link_conditions(&fleet.address(other), &own, slow);
    }
}

#[derive(Debug, Default)]
struct Record {
    writes: usize,
    /// By node.
    missed: BTreeMap<usize, usize>,
    refused: usize,
    longest_read: Duration,
}

impl Record {
    #[track_caller]
    fn assert_right(&self, longest_read: Duration) {
        let is_right = self.writes > 0 && self.missed.is_empty() && self.refused == 0;
        assert!(is_right && self.longest_read <= longest_read, "{self:?}");
    }
}

/// Each of `readers` reads as soon as a write has been acknowledged, unless it is still reading.
async fn pool(
    fleet: &Fleet,
    writer: usize,
    readers: &[usize],
    sql: &str,
    time: Duration,
) -> Record {
    let (record, end) = (&RefCell::new(Record::default()), Instant::now() + time);
    let (acknowledged, news) = (&Cell::new(0), &tokio::sync::Notify::new());
    let write = async {
        let mut connection = fleet.connect(writer).unwrap();
        while Instant::now() < end {
            if let Ok(answer) = connection.execute(WRITE, &[]).await {
                let Value::Int(score) = answer.rows[0][0] else { panic!("{:?}", answer.rows) };
                acknowledged.set(score);
                record.borrow_mut().writes += 1;
                news.notify_waiters();
            }
            sleep(10 * MS).await;
        }
    };
    let read = async |node: &usize| {
        let mut connection = fleet.connect(*node).unwrap();
        while tokio::time::timeout_at(end, news.notified()).await.is_ok() {
            let (expected, started) = (acknowledged.get(), Instant::now());
            let answer = connection.execute(sql, &[]).await;
            let record = &mut *record.borrow_mut();
            record.longest_read = record.longest_read.max(started.elapsed());
            match answer.map(|answer| answer.rows[0][0].clone()) {
                Ok(Value::Int(score)) if score >= expected => {}
                Ok(_) => *record.missed.entry(*node).or_default() += 1,
                Err(_) => record.refused += 1,
            }
        }
    };
    tokio::join!(biased; write, join_all(readers.iter().map(read)));
    record.take()
}

/// The pool uses all nodes but `victim`, to which `fault` soon happens.
async fn pool_beside(fleet: &Fleet, victim: usize, fault: impl Future<Output = ()>) -> Record {
    let others = Vec::from_iter(fleet.members().into_iter().filter(|node| *node != victim));
    let writer = Some(root(fleet)).filter(|it| *it != victim).unwrap_or(others[0]);
    let fault = async {
        sleep(200 * MS).await;
        fault.await;
    };
    tokio::join!(biased; pool(fleet, writer, &others, CACHED, 2000 * MS), fault).0
}

#[tokio::test(start_paused = true)]
async fn the_nodes_below_a_relay_that_fails_miss_nothing() {
    for (nodes, fault) in [(12, "stop"), (12, "kill"), (12, "pause"), (12, "cut"), (80, "kill")] {
        let stage = stage(nodes).await;
        let (fleet, relay) = (&stage.fleet, top_relay(&stage.fleet));
        let fail = async {
            match fault {
                "stop" => fleet.stop(relay).await,
                "kill" => fleet.kill(relay),
                "pause" => fleet.pause(relay),
                _ => fleet.network.isolate(&fleet.address(relay)),
            }
        };
        println!("{fault} on {nodes} nodes");
        pool_beside(fleet, relay, fail).await.assert_right(300 * MS);
    }
}

/// They try one dead parent after another, and are marked down meanwhile.
#[tokio::test(start_paused = true)]
async fn the_nodes_below_many_relays_that_die_together_miss_nothing() {
    let stage = stage(80).await;
    let (fleet, root) = (&stage.fleet, root(&stage.fleet));
    let depth = |node| std::iter::successors(parent(fleet, node), |it| parent(fleet, *it)).count();
    let membership = fleet.membership().unwrap();
    let is_spare = |node: usize| {
        let id = fleet.node(node).unwrap().cluster.node_id();
        membership.groups().all(|(_, group)| !group.involves(id))
    };
    let (relays, others): (Vec<_>, Vec<_>) =
        (0..80).partition(|it| depth(*it) < 3 && is_spare(*it));
    relays.into_iter().for_each(|relay| fleet.kill(relay));
    pool(fleet, root, &others, CACHED, 4000 * MS).await.assert_right(600 * MS);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_dies_between_two_writes_hides_neither() {
    for gap in (0..1000).step_by(125) {
        let stage = stage(12).await;
        let (fleet, relay) = (&stage.fleet, top_relay(&stage.fleet));
        let others = Vec::from_iter((0..12).filter(|node| *node != relay));
        fleet.kill(relay);
        sleep(gap * MS).await;
        pool(fleet, root(fleet), &others, CACHED, 1000 * MS).await.assert_right(300 * MS);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_root_waits_for_the_nodes_that_have_yet_to_find_it() {
    for nodes in [5, 12] {
        let stage = stage(nodes).await;
        let (fleet, old) = (&stage.fleet, root(&stage.fleet));
        let far = if old == nodes - 1 { nodes - 2 } else { nodes - 1 };
        let fail = async {
            delay_links(fleet, far, 20 * MS);
            fleet.kill(old);
        };
        pool_beside(fleet, old, fail).await.assert_right(300 * MS);
    }
}

/// What wakes or returns has old messages and an old role, which must mislead nobody else.
#[tokio::test(start_paused = true)]
async fn a_root_or_a_relay_that_is_away_for_any_time_hides_nothing_from_the_others() {
    let stage = stage(30).await;
    let fleet = &stage.fleet;
    for (millis, is_root) in
        [30, 60, 130, 300, 450, 900].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        for fault in ["pause", "cut", "kill"] {
            let victim = if is_root { root(fleet) } else { top_relay(fleet) };
            let fail = async {
                match fault {
                    "pause" => fleet.pause(victim),
                    "cut" => fleet.network.isolate(&fleet.address(victim)),
                    _ => fleet.kill(victim),
                }
                sleep(millis * MS).await;
                match fault {
                    "pause" => fleet.resume(victim),
                    "cut" => fleet.network.heal(),
                    _ => fleet.boot(victim),
                }
            };
            println!("{fault} for {millis} ms; of the root: {is_root}");
            pool_beside(fleet, victim, fail).await.assert_right(600 * MS);
            let healthy = timeout(20_000 * MS, fleet.until_healthy()).await;
            assert!(healthy.is_ok(), "{:?}", fleet.ailment());
            sleep(3000 * MS).await;
        }
    }
}

/// All but the root that are some node's parent.
fn relays(fleet: &Fleet) -> Vec<usize> {
    let (all, root) = (fleet.members(), root(fleet));
    let is_parent = |it: &usize| all.iter().any(|node| parent(fleet, *node) == Some(*it));
    all.iter().copied().filter(|it| *it != root && is_parent(it)).collect()
}

/// The warnings that it sent meanwhile went unanswered, but not because anyone else had failed.
#[tokio::test(start_paused = true)]
async fn a_root_that_was_cut_off_for_a_moment_warns_the_others_again() {
    // At each step of a write.
    for offset in 0..16 {
        let stage = stage(12).await;
        let (fleet, root, relay) = (&stage.fleet, root(&stage.fleet), relays(&stage.fleet)[0]);
        let others = Vec::from_iter((0..12).filter(|it| ![root, relay].contains(it)));
        let writer = *others.iter().rfind(|it| parent(fleet, **it) == Some(root)).unwrap();
        let fail_relay = async {
            sleep(500 * MS).await;
            fleet.pause(relay);
        };
        let fail_root = async {
            sleep((400 + offset) * MS).await;
            fleet.network.isolate(&fleet.address(root));
            sleep(220 * MS).await;
            fleet.network.heal();
        };
        let pool = pool(fleet, writer, &others, CACHED, 1500 * MS);
        tokio::join!(biased; pool, fail_relay, fail_root).0.assert_right(700 * MS);
    }
}

/// It has the sequencer's log, but not yet the frames that settled without it.
#[tokio::test(start_paused = true)]
async fn a_node_that_is_made_root_while_it_trails_hides_nothing() {
    let stage = stage(12).await;
    let (fleet, old, relays) = (&stage.fleet, root(&stage.fleet), relays(&stage.fleet));
    let is_orphan = |it: &usize| parent(fleet, *it).is_some_and(|it| relays.contains(&it));
    let orphans = Vec::from_iter((0..12).filter(is_orphan));
    let mut readers = Vec::from_iter(orphans.iter().map(|it| fleet.connect(*it).unwrap()));
    for reader in &mut readers {
        for _ in 0..30 {
            reader.execute(CACHED, &[]).await.unwrap();
        }
    }
    relays.iter().for_each(|relay| fleet.pause(*relay));
    stage.on(old, WRITE).await;
    let read = async {
        // Once it has resigned there is nobody to ask, so they are still asking when one is elected.
        while fleet.node(old).is_some() && parent(fleet, old).is_none() {
            sleep(MS).await;
        }
        join_all(readers.iter_mut().map(|reader| reader.execute(CACHED, &[]))).await
    };
    for answer in tokio::join!(biased; read, fleet.stop(old)).0 {
        assert_eq!(answer.unwrap().rows, [[Value::Int(1)]]);
    }
    sleep(1000 * MS).await;
    assert!(orphans.contains(&root(fleet)));
}

/// The root goes on calling on it, so it is never out of touch, and yet it can ask nobody.
#[tokio::test(start_paused = true)]
async fn a_node_that_hears_but_is_not_heard_answers_from_the_past() {
    for nodes in [3, 12] {
        let stage = stage(nodes).await;
        let (fleet, root) = (&stage.fleet, root(&stage.fleet));
        let relay = if nodes == 3 { (root + 1) % 3 } else { top_relay(fleet) };
        let is_mute = |node: &usize| *node == relay || parent(fleet, *node) == Some(relay);
        let (mute, heard): (Vec<_>, Vec<_>) = (0..nodes).partition(is_mute);
        let mut readers = Vec::from_iter(mute.iter().map(|it| fleet.connect(*it).unwrap()));
        for reader in &mut readers {
            reader.allow_staleness().await;
            for _ in 0..30 {
                reader.execute(CACHED, &[]).await.unwrap();
            }
        }
        for (from, to) in mute.iter().flat_map(|from| heard.iter().map(move |to| (from, to))) {
            fleet.network.cut_one_way(&fleet.address(*from), &fleet.address(*to));
        }
        let read = async |reader: &mut Connection| {
            let mut waited = Duration::ZERO;
            for _ in 0..50 {
                sleep(100 * MS).await;
                let started = Instant::now();
                reader.execute(CACHED, &[]).await.unwrap();
                waited += started.elapsed();
            }
            assert!(waited < 2000 * MS, "{waited:?}");
        };
        let reads = join_all(readers.iter_mut().map(read));
        tokio::join!(biased; pool(fleet, root, &[], CACHED, 7000 * MS), reads);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_link_to_its_parent_breaks_misses_nothing() {
    for nodes in [3, 12] {
        let stage = stage(nodes).await;
        let (fleet, all) = (&stage.fleet, Vec::from_iter(0..nodes));
        let is_deepest = |node: &usize| match nodes {
            3 => parent(fleet, *node).is_some(),
            _ => parent(fleet, *node) == Some(top_relay(fleet)),
        };
        let child = (0..nodes).rfind(is_deepest).unwrap();
        let above = parent(fleet, child).unwrap();
        let writer = (0..nodes).find(|node| ![child, above].contains(node)).unwrap();
        fleet.network.partition(&[fleet.address(child)], &[fleet.address(above)]);
        pool(fleet, writer, &all, CACHED, 2000 * MS).await.assert_right(500 * MS);
    }
}

/// On three nodes none is ever called slow.
#[tokio::test(start_paused = true)]
async fn a_node_behind_a_very_slow_link_waits_for_its_answer() {
    for nodes in [5, 3] {
        let stage = stage(nodes).await;
        let (fleet, writer) = (&stage.fleet, root(&stage.fleet));
        let slow = (writer + 1) % nodes;
        delay_links(fleet, slow, 30 * MS);
        sleep(10_000 * MS).await;
        delay_links(fleet, slow, 200 * MS);
        sleep(5000 * MS).await;
        let id = fleet.node(slow).unwrap().cluster.node_id();
        assert_eq!(fleet.membership().unwrap().is_slow(id), nodes == 5);
        pool(fleet, writer, &[slow], CACHED, 5000 * MS).await.assert_right(1300 * MS);
    }
}

/// The word that an epoch has settled reaches the writer's node first.
#[tokio::test(start_paused = true)]
async fn reads_that_no_resident_result_serves_start_at_what_the_node_has_reported_done() {
    let stage = stage(10).await;
    let all = Vec::from_iter(0..10);
    pool(&stage.fleet, root(&stage.fleet), &all, UNCACHED, 500 * MS).await.assert_right(50 * MS);
}

#[tokio::test(start_paused = true)]
async fn a_search_finds_the_row_of_a_local_commit() {
    let stage = Stage::with(Layout { shards: 6, ..Layout::default() }).await;
    sleep(3000 * MS).await;
    let (fleet, root) = (&stage.fleet, root(&stage.fleet));
    let [mut writer, mut deleter] = [(root + 1) % 3, root].map(|it| fleet.connect(it).unwrap());
    writer.execute("SET synchronous_commit = local", &[]).await.unwrap();
    // The shards that others lead commit without the root, and their reports to it are slow.
    let slow = Conditions { delay: 100 * MS, ..NETWORK };
    fleet.network.set_link_conditions(&fleet.address((root + 1) % 3), &fleet.address(root), slow);
    for id in 0..12 {
        writer.execute(&format!("INSERT INTO threads VALUES ({id}, 7, 0)"), &[]).await.unwrap();
        let found = deleter.execute("DELETE FROM threads WHERE author = 7 RETURNING id", &[]).await;
        assert_eq!(found.unwrap().rows, [[Value::Int(id)]]);
    }
}

/// Only what is in an epoch is missed if its shard loses it.
#[tokio::test(start_paused = true)]
async fn a_local_commit_is_not_acknowledged_while_only_its_shard_knows_of_it() {
    let stage = Stage::with(Layout { nodes: 7, shards: 7, ..Layout::default() }).await;
    sleep(3000 * MS).await;
    let (fleet, root) = (&stage.fleet, root(&stage.fleet));
    let membership = fleet.membership().unwrap();
    let voters = membership.sequencer().replicas.iter().filter_map(|it| fleet.machine_of(*it));
    let stopped = Vec::from_iter([root].into_iter().chain(voters.filter(|it| *it != root)).take(3));
    let node = (0..7).find(|node| !stopped.contains(node)).unwrap();
    let write = async |id: i64| {
        let mut writer = fleet.connect(node).unwrap();
        writer.execute("SET synchronous_commit = local", &[]).await.unwrap();
        let written = writer.execute(&format!("INSERT INTO users VALUES ({id}, 'a')"), &[]).await;
        written.map(drop).map_err(|error| error.state)
    };
    stopped.iter().for_each(|node| fleet.pause(*node));
    for outcome in join_all((0..30).map(write)).await {
        assert!(
            matches!(outcome, Err(SqlState::REFUSED | SqlState::OUTCOME_UNKNOWN)),
            "{outcome:?}"
        );
    }
}

/// A node that cannot take frames as fast as they come hears each later than the last. Returns the longest
/// time from a write's reply until that node has its epoch.
async fn longest_lag(commit: &str, writers: u32) -> Duration {
    longest_lag_on(&stage(3).await, commit, writers, 4 * writers * MS).await
}

async fn longest_lag_on(stage: &Stage, commit: &str, writers: u32, rest: Duration) -> Duration {
    let (fleet, root) = (&stage.fleet, root(&stage.fleet));
    // One that leads would hold up the writes by that alone.
    let membership = fleet.membership().unwrap();
    let leaders = Vec::from_iter(membership.groups().map(|(_, it)| fleet.machine_of(it.leader?)));
    let late = (0..3).find(|node| !leaders.contains(&Some(*node))).unwrap();
    // The backlog is its workers', and leases have a thread of their own.
    fleet.network.spare(Some(Lane::Lease));
    let backlog = &Cell::new(MS);
    let (laggard, lags) = (&fleet.node(late).unwrap().cluster, &RefCell::new(Vec::new()));
    let work_off = async {
        loop {
            sleep(MS).await;
            backlog.update(|it| it.saturating_sub(MS).max(MS));
            let conditions = Conditions { delay: backlog.get(), ..Conditions::default() };
            for from in [1, 2].map(|offset| fleet.address((late + offset) % 3)) {
                fleet.network.set_link_conditions(&from, &fleet.address(late), conditions);
            }
        }
    };
    // Each write costs it 5 ms, and one is offered every 4 to begin with.
    let write = async |id: u32| {
        let mut writer = fleet.connect(root).unwrap();
        writer.execute(&format!("SET synchronous_commit = {commit}"), &[]).await.unwrap();
        sleep(4 * id * MS).await;
        for _ in 0..12 {
            backlog.update(|it| it + 5 * MS);
            writer.execute(WRITE, &[]).await.unwrap();
            let (laggard, epoch, since) = (laggard.clone(), writer.epoch(), Instant::now());
            lags.borrow_mut().push(tokio::spawn(async move {
                laggard.wait_epoch(epoch).await;
                since.elapsed()
            }));
            sleep(rest).await;
        }
    };
    tokio::select! {
        biased;
        _ = join_all((0..writers).map(write)) => {}
        () = work_off => {}
    }
    join_all(lags.take()).await.into_iter().map(Result::unwrap).max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn writes_wait_for_a_node_that_falls_ever_further_behind() {
    for (commit, writers) in
        [100, 200, 400, 800].into_iter().flat_map(|it| [("on", it), ("local", it)])
    {
        let longest = longest_lag(commit, writers).await;
        assert!(longest < 1000 * MS, "{longest:?} with {writers} writers, {commit}");
    }
}

/// The writers fall into step, until one batch of theirs keeps the node from hearing anything for two seconds.
#[tokio::test(start_paused = true)]
async fn writes_wait_for_a_node_that_takes_seconds_over_one_batch() {
    let longest = longest_lag("on", 375).await;
    assert!(longest < 1000 * MS, "a write reached the node after {longest:?}");
}

/// Each of its batches takes it about three seconds. Once let go, it was over twenty behind.
#[tokio::test(start_paused = true)]
async fn writes_wait_for_a_node_that_takes_seconds_over_every_batch() {
    for (writers, rest) in [(550, 1000), (650, 1000), (650, 1400)] {
        let longest = longest_lag_on(&stage(3).await, "on", writers, rest * MS).await;
        assert!(longest < 1000 * MS, "{longest:?} with {writers} writers");
    }
}

/// It waited for two epochs to settle, one after the other.
#[tokio::test(start_paused = true)]
async fn a_write_that_searches_gets_through_while_each_epoch_is_held_for_seconds() {
    let (stage, failures) = (&stage(3).await, &Cell::new(0));
    stage.run("INSERT INTO threads VALUES (2, 2, 2)").await;
    let search = async {
        let mut writer = stage.fleet.connect(root(&stage.fleet)).unwrap();
        loop {
            let sql = "UPDATE threads SET score = score + 1 WHERE author = 2";
            let has_failed = writer.execute(sql, &[]).await.is_err();
            failures.update(|it| it + usize::from(has_failed));
            sleep(1000 * MS).await;
        }
    };
    tokio::select! { biased; _ = longest_lag_on(stage, "on", 750, 1000 * MS) => {} () = search => {} }
    assert!(failures.get() == 0, "{} searches timed out", failures.get());
}

/// Only a node that is still heard from is waited for after it has been marked down.
#[tokio::test(start_paused = true)]
async fn writes_soon_go_on_without_a_node_that_fails_while_it_sets_the_pace() {
    for (fault, millis) in [("kill", 1200), ("pause", 1200), ("cut", 1200), ("deafen", 4500)] {
        let stage = stage(3).await;
        let (fleet, root) = (&stage.fleet, root(&stage.fleet));
        let membership = fleet.membership().unwrap();
        let leaders =
            Vec::from_iter(membership.groups().map(|(_, it)| fleet.machine_of(it.leader?)));
        let late = (0..3).find(|node| !leaders.contains(&Some(*node))).unwrap();
        let write = async || {
            let started = Instant::now();
            stage.on(root, WRITE).await;
            started.elapsed()
        };
        for turn in 1.. {
            delay_links(fleet, late, (10 * turn).min(200) * MS);
            if write().await >= 300 * MS {
                break;
            }
            assert!(turn < 1000, "it sets no pace");
        }
        let (own, others) = (fleet.address(late), [1, 2].map(|it| fleet.address((late + it) % 3)));
        match fault {
            "kill" => fleet.kill(late),
            "pause" => fleet.pause(late),
            "cut" => fleet.network.isolate(&own),
            _ => others.iter().for_each(|other| fleet.network.cut_one_way(other, &own)),
        }
        let mut waited = Duration::ZERO;
        for _ in 0..10 {
            waited += write().await;
        }
        assert!(waited < (millis + 500) * MS, "{waited:?} after {fault}");
    }
}

/// It calls out each time, but catches up at once in between, so its turn at setting the pace runs out.
#[tokio::test(start_paused = true)]
async fn a_node_that_keeps_going_deaf_does_not_hold_up_writes_for_ever() {
    let stage = stage(3).await;
    let (fleet, root) = (&stage.fleet, root(&stage.fleet));
    let membership = fleet.membership().unwrap();
    let leaders = Vec::from_iter(membership.groups().map(|(_, it)| fleet.machine_of(it.leader?)));
    let late = (0..3).find(|node| !leaders.contains(&Some(*node))).unwrap();
    let write = async || {
        let started = Instant::now();
        stage.on(root, WRITE).await;
        started.elapsed()
    };
    for turn in 1.. {
        delay_links(fleet, late, (10 * turn).min(200) * MS);
        if write().await >= 300 * MS {
            break;
        }
        assert!(turn < 1000, "it sets no pace");
    }
    delay_links(fleet, late, MS);
    let (own, others) = (fleet.address(late), [1, 2].map(|it| fleet.address((late + it) % 3)));
    let flap = async {
        loop {
            others.iter().for_each(|other| fleet.network.cut_one_way(other, &own));
            sleep(3500 * MS).await;
            fleet.network.heal();
            sleep(300 * MS).await;
        }
    };
    let go_on = async {
        let started = Instant::now();
        while started.elapsed() < 30_000 * MS {
            let waited = write().await;
            assert!(waited < 1000 * MS || started.elapsed() < 15_000 * MS, "{waited:?}");
            sleep(20 * MS).await;
        }
    };
    tokio::select! { biased; () = go_on => {} () = flap => {} }
}

/// Three nodes, of which the sequencer's leader or one that leads nothing has `rate` bytes a second each way.
/// Returns how many writes on the others failed in each ten seconds. One in ten searches.
async fn failures_beside_a_narrow_link(is_root: bool, rate: u32, writers: u32) -> [usize; 4] {
    let stage = stage(3).await;
    stage.run("CREATE CACHE v AS SELECT count(*) FROM votes WHERE thread = $1").await;
    sleep(10_000 * MS).await;
    let (fleet, membership) = (&stage.fleet, stage.fleet.membership().unwrap());
    let leaders = Vec::from_iter(membership.groups().map(|(_, it)| fleet.machine_of(it.leader?)));
    let idle = (0..3).find(|node| !leaders.contains(&Some(*node))).unwrap();
    let narrow = if is_root { root(fleet) } else { idle };
    let (own, others) = (fleet.address(narrow), [1, 2].map(|it| (narrow + it) % 3));
    for other in others.map(|it| fleet.address(it)) {
        fleet.network.narrow_link(&other, &own, 1000 * MS / rate);
        fleet.network.narrow_link(&own, &other, 1000 * MS / rate);
    }
    let (started, failures, rows) = (Instant::now(), &RefCell::new([0; 4]), &Cell::new(0));
    let write = async |id: u32| {
        let mut writer = fleet.connect(others[id as usize % 2]).unwrap();
        sleep(1000 * MS * id / writers).await;
        while let period @ ..4 = started.elapsed().as_secs() as usize / 10 {
            let first = rows.replace(rows.get() + 40);
            let sql = match id % 10 {
                0 => format!("UPDATE threads SET score = {first} WHERE author = {id}"),
                _ => {
                    format!("INSERT INTO votes SELECT {first} + n, 0 FROM generate_series(1, 40) n")
                }
            };
            let has_failed = writer.execute(&sql, &[]).await.is_err();
            failures.borrow_mut()[period] += usize::from(has_failed);
            sleep(1000 * MS).await;
        }
    };
    join_all((0..writers).map(write)).await;
    failures.take()
}

/// Writers that timed out sent more, so a node that set the pace fell ever further behind.
#[tokio::test(start_paused = true)]
async fn writes_go_on_without_a_node_whose_link_is_too_narrow_for_them() {
    for writers in [15, 20, 30, 60] {
        let failures = failures_beside_a_narrow_link(false, 5000, writers).await;
        // One that searches waits for two epochs, so it may time out before the node is let go.
        let searchers = writers.div_ceil(10) as usize;
        assert!(failures.iter().sum::<usize>() <= searchers, "{failures:?} of {writers} writers");
    }
}

/// Its heartbeats get through, so no other is elected.
#[tokio::test(start_paused = true)]
async fn writes_go_on_without_a_leader_whose_link_is_too_narrow_for_them() {
    let failures = failures_beside_a_narrow_link(true, 5000, 30).await;
    assert!(failures[3] == 0, "writes still fail after half a minute: {failures:?}");
}

#[tokio::test(start_paused = true)]
async fn where_messages_are_lost_no_node_misses_a_write() {
    let stage = stage(3).await;
    let (fleet, mut answered) = (&stage.fleet, 0);
    let mut connections = [0, 1, 2].map(|node| fleet.connect(node).unwrap());
    fleet.network.set_conditions(Conditions { loss: 0.3, ..NETWORK });
    for turn in 0..3000 {
        sleep(MS).await;
        let Ok(written) = connections[turn % 3].execute(WRITE, &[]).await else { continue };
        for (node, reader) in connections.iter_mut().enumerate() {
            let Ok(read) = reader.execute(CACHED, &[]).await else { continue };
            assert!(read.rows >= written.rows, "node {node} in turn {turn}");
            answered += 1;
        }
    }
    assert!(answered > 3000, "{answered}");
}

/// It searches at an epoch that has not settled, and has no epoch of its own to wait for.
#[tokio::test(start_paused = true)]
async fn a_write_that_changes_nothing_tells_of_no_epoch_before_all_nodes_show_it() {
    for (sql, told) in [
        ("DELETE FROM threads WHERE author = 0 AND score = 0", "DELETE 0"),
        ("UPDATE threads SET author = 1 / (score - 1) WHERE author = 0", "22012"),
        ("INSERT INTO threads SELECT score, 0, 0 FROM threads WHERE author = 0", "23505"),
        ("UPDATE threads SET author = 0 WHERE author = 0 AND score = 1 RETURNING 1", "UPDATE 1"),
    ] {
        let stage = stage(3).await;
        let (fleet, root) = (&stage.fleet, root(&stage.fleet));
        let membership = fleet.membership().unwrap();
        let leaders =
            Vec::from_iter(membership.groups().map(|(_, it)| fleet.machine_of(it.leader?)));
        let late = (0..3).find(|node| !leaders.contains(&Some(*node))).unwrap();
        let [mut writer, mut searcher, mut reader] =
            [root, root, late].map(|it| fleet.connect(it).unwrap());
        delay_links(fleet, late, 60 * MS);
        writer.execute("SET synchronous_commit = local", &[]).await.unwrap();
        let written = writer.execute(WRITE, &[]).await.unwrap();
        let answer = searcher.execute(sql, &[]).await;
        let answer = answer.map_or_else(|error| error.to_string(), |answer| answer.tag);
        assert!(answer.starts_with(told), "{sql}: {answer}");
        assert_eq!(reader.execute(CACHED, &[]).await.unwrap().rows, written.rows, "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_pipeline_of_hits_lets_other_connections_have_turns() {
    let stage = stage(3).await;
    let hits = || stage.total("tributary_cache_hits_total");
    let (mut pipeline, mut longest_turn) = (pin!(stage.converse(&[CACHED; 400])), 0);
    let replies = poll_fn(|context| {
        let before = hits();
        let replies = pipeline.as_mut().poll(context);
        longest_turn = longest_turn.max(hits() - before);
        replies
    });
    assert_eq!(replies.await.matches("SELECT 1").count(), 400);
    assert!((1..=16).contains(&longest_turn), "{longest_turn} hits in one turn");
}

/// Reads on each of `readers` in turn, beside a writer. Returns how often the answer went back, and the longest read.
async fn read_in_turn(fleet: &Fleet, readers: &[usize], sql: &str) -> (usize, Duration) {
    let end = Instant::now() + 2000 * MS;
    let write = async {
        let mut writer = fleet.connect(readers[0]).unwrap();
        while Instant::now() < end {
            _ = writer.execute(WRITE, &[]).await;
            sleep(MS).await;
        }
    };
    let read = async {
        let mut pool = Vec::from_iter(readers.iter().map(|node| fleet.connect(*node).unwrap()));
        let (mut last, mut back, mut longest) = (0, 0, Duration::ZERO);
        while Instant::now() < end {
            for connection in &mut pool {
                // Neither may take the session beyond what it has been shown.
                for other in ["SELECT 1", UNCHANGED] {
                    connection.execute(other, &[]).await.unwrap();
                }
                let started = Instant::now();
                let score =
                    connection.execute(sql, &[]).await.unwrap().rows[0][0].as_int().unwrap();
                (back, last) = (back + usize::from(score < last), score);
                longest = longest.max(started.elapsed());
            }
            sleep(MS).await;
        }
        assert!(last > 3);
        (back, longest)
    };
    tokio::join!(write, read).1
}

#[tokio::test(start_paused = true)]
async fn reads_on_one_node_after_another_never_go_back() {
    for (sql, delay) in [(CACHED, MS), (UNCACHED, MS), (CACHED, 60 * MS), (UNCACHED, 60 * MS)] {
        let stage = stage(3).await;
        delay_links(&stage.fleet, (root(&stage.fleet) + 1) % 3, delay);
        assert_eq!(read_in_turn(&stage.fleet, &[0, 1, 2], sql).await.0, 0, "{sql}, {delay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_read_waits_out_the_lease_of_a_node_that_has_failed() {
    for case in 0..48 {
        let (sql, past_root, when) =
            ([CACHED, UNCACHED][case % 2], case / 2 % 2, 500 + case as u32 / 4);
        let stage = stage(3).await;
        let (fleet, failing) = (&stage.fleet, (root(&stage.fleet) + past_root) % 3);
        let fail = async {
            sleep(when * MS).await;
            fleet.network.isolate(&fleet.address(failing));
        };
        let readers = [(failing + 1) % 3, (failing + 2) % 3];
        let (back, longest) = tokio::join!(fail, read_in_turn(fleet, &readers, sql)).1;
        assert!(longest < LONGEST_HOLD, "{longest:?}");
        assert_eq!(back, 0);
    }
}

/// A write that two nodes show and that cannot settle for seconds, since the third keeps its lease and hears nothing
/// else. Returns the root, the other node that shows it, and that third.
async fn stage_with_unsettled_write() -> (Stage, [usize; 3]) {
    let stage = stage(3).await;
    let (fleet, root) = (&stage.fleet, root(&stage.fleet));
    let membership = fleet.membership().unwrap();
    let leaders = Vec::from_iter(membership.groups().map(|(_, it)| fleet.machine_of(it.leader?)));
    let deaf = (0..3).find(|node| !leaders.contains(&Some(*node))).unwrap();
    for node in (0..3).cycle().take(30) {
        stage.on(node, CACHED).await;
    }
    fleet.network.spare(Some(Lane::Lease));
    fleet.network.isolate(&fleet.address(deaf));
    let mut writer = fleet.connect(root).unwrap();
    for sql in ["SET synchronous_commit = local", WRITE] {
        writer.execute(sql, &[]).await.unwrap();
    }
    sleep(10 * MS).await;
    (stage, [root, 3 - root - deaf, deaf])
}

/// What the last of some statements reads.
async fn last_score(fleet: &Fleet, node: usize, statements: &[&str]) -> i64 {
    let (mut connection, mut rows) = (fleet.connect(node).unwrap(), Vec::new());
    for sql in statements {
        rows = connection.execute(sql, &[]).await.unwrap().rows;
    }
    rows[0][0].as_int().unwrap()
}

#[tokio::test(start_paused = true)]
async fn no_session_is_shown_what_the_next_read_of_its_pool_lacks() {
    let cursor = format!("DECLARE c CURSOR FOR {UNCACHED}");
    let stories: [&[&str]; _] = [
        &["BEGIN", "SELECT 1", "COMMIT", CACHED],
        &["SELECT pg_advisory_lock(1)", CACHED],
        &["SELECT pg_advisory_lock(1)", UNCACHED],
        &["SELECT score, pg_try_advisory_lock(1) FROM threads WHERE id = 1"],
        &["BEGIN", "LOCK TABLE users", CACHED],
        &["BEGIN", "SET CONSTRAINTS ALL IMMEDIATE", CACHED],
        &["BEGIN", "INSERT INTO users VALUES (9, 'ann')", "ROLLBACK", CACHED],
        &["BEGIN", "UPDATE threads SET author = 1 WHERE id = 1 RETURNING score"],
        &["BEGIN ISOLATION LEVEL SERIALIZABLE", CACHED],
        &["BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "SELECT 1", UNCACHED],
        &["BEGIN", &cursor, "FETCH c"],
    ];
    let mut went_back = Vec::new();
    for story in stories {
        let (stage, [root, ..]) = stage_with_unsettled_write().await;
        let first = last_score(&stage.fleet, root, story).await;
        if last_score(&stage.fleet, root, &[CACHED]).await < first {
            went_back.push(story);
        }
    }
    assert!(went_back.is_empty(), "{went_back:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_only_reads_does_not_make_later_hits_wait() {
    for begin in ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"] {
        let (stage, [root, ..]) = stage_with_unsettled_write().await;
        let began = Instant::now();
        let story = [begin, CACHED, UNCACHED, "COMMIT", CACHED];
        assert_eq!(last_score(&stage.fleet, root, &story).await, 0, "{begin}");
        assert!(began.elapsed() < LONGEST_HOLD, "{begin}");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_neither_go_back_nor_wait_while_the_root_is_silent() {
    for (sql, is_dead) in [(CACHED, false), (CACHED, true), (UNCACHED, false), (UNCACHED, true)] {
        let (stage, [root, ahead, deaf]) = stage_with_unsettled_write().await;
        let (fleet, began) = (&stage.fleet, Instant::now());
        if is_dead {
            fleet.kill(root)
        } else {
            fleet.network.isolate(&fleet.address(root))
        }
        let first = last_score(fleet, ahead, &[sql]).await;
        assert!(last_score(fleet, deaf, &[CACHED]).await >= first, "{sql}, {is_dead}");
        assert!(began.elapsed() < LONGEST_HOLD);
    }
}

/// The root is lost as it acknowledges, so no other node hears from it that the write has settled.
#[tokio::test(start_paused = true)]
async fn a_read_does_not_go_back_past_a_write_that_only_the_root_knew_to_have_settled() {
    for nodes in [3, 5] {
        let stage = stage(nodes).await;
        let (fleet, root) = (&stage.fleet, root(&stage.fleet));
        let written = last_score(fleet, root, &[WRITE]).await;
        fleet.network.isolate(&fleet.address(root));
        for node in (0..nodes).filter(|node| *node != root) {
            assert_eq!(last_score(fleet, node, &[CACHED]).await, written);
        }
    }
}
