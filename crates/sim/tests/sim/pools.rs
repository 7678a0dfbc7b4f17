//! A pool, which writes on one node and reads on another with no token, while other nodes fail.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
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

pub async fn stage(nodes: usize) -> Stage {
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

pub fn delay_links(fleet: &Fleet, node: usize, delay: Duration) {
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
