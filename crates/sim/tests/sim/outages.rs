//! Scripts for bugs that seeds found.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_host::memory::Conditions;
use tributary_sim::Layout;
use tributary_value::{SqlState, Value, key};

use crate::stage::Stage;

/// Cuts one node's link to the sequencer's leader, which also leads a shard. The node's copy of that
/// shard's index then grows old, and every miss there must still be answered.
async fn read_past_a_broken_link(layout: Layout, seconds: u64) {
    let stage = Stage::with(layout).await;
    stage.run("CREATE CACHE c AS SELECT count(*) FROM votes WHERE voter = $1").await;
    // By then each node leads some shard.
    sleep(Duration::from_secs(2)).await;
    let membership = stage.fleet.membership().unwrap();
    let leader = membership.sequencer().leader.unwrap();
    let leader = stage.fleet.machine_of(leader).unwrap();
    let follower = (leader + 1) % 3;
    stage.fleet.network.partition(&[stage.fleet.address(leader)], &[stage.fleet.address(follower)]);
    sleep(Duration::from_secs(2)).await;
    let voters = 0..seconds * 10;
    for voter in voters.clone() {
        stage.on((leader + 2) % 3, &format!("INSERT INTO votes VALUES (1, {voter})")).await;
        sleep(Duration::from_millis(100)).await;
    }
    for voter in voters {
        let count = format!("SELECT count(*) FROM votes WHERE voter = {voter}");
        stage.expect(&count, "1").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_of_an_index_that_is_older_than_retention_is_passed_over() {
    read_past_a_broken_link(Layout::default(), 40).await;
}

#[tokio::test(start_paused = true)]
async fn old_frames_are_fetched_from_another_voter_if_the_first_is_out_of_reach() {
    let mut layout = Layout::default();
    layout.config.cluster.epochs.timeline_bytes = 8 << 10;
    read_past_a_broken_link(layout, 5).await;
}

#[tokio::test(start_paused = true)]
async fn a_result_that_changes_and_changes_back_within_one_step_is_right_in_between() {
    let stage = Stage::with(Layout { shards: 1, ..Layout::default() }).await;
    stage.run("INSERT INTO users VALUES (1, 'a')").await;
    stage.run("CREATE CACHE c AS SELECT name FROM users WHERE id = $1").await;
    let name = "SELECT name FROM users WHERE id = 1";
    for _ in 0..10 {
        stage.expect(name, "a").await;
    }
    let (fleet, delay) = (&stage.fleet, Duration::from_millis(1));
    fleet.network.set_conditions(Conditions { delay, ..Conditions::default() });
    sleep(Duration::from_secs(2)).await;
    let membership = fleet.membership().unwrap();
    let leaders = Vec::from_iter(membership.groups().map(|(_, it)| fleet.machine_of(it.leader?)));
    let idle = (0..3).find(|node| !leaders.contains(&Some(*node))).unwrap();
    let [mut reader, mut writer] = [idle, (idle + 1) % 3].map(|it| fleet.connect(it).unwrap());

    // The pause is short, so the settled epoch waits for the node, which then takes one step.
    fleet.pause(idle);
    writer.execute("SET synchronous_commit = local", &[]).await.unwrap();
    let mut tokens = Vec::new();
    for new in ["b", "a"] {
        writer
            .execute("UPDATE users SET name = $1 WHERE id = 1", &[Value::text(new)])
            .await
            .unwrap();
        let token = writer.execute("SHOW tributary.token", &[]).await.unwrap().rows.concat();
        tokens.push(format!("SET tributary.token = '{}'", token[0].as_str().unwrap()));
    }
    sleep(2 * delay).await;
    fleet.resume(idle);
    reader.execute(&tokens[0], &[]).await.unwrap();
    let rows = reader.execute(name, &[]).await.unwrap().rows;
    assert_eq!(rows, [[Value::text(if reader.epoch() < writer.epoch() { "b" } else { "a" })]]);
}

/// Only the first write changes anything that the result reads. What it joins to is looked up at
/// the end of the step, and is gone by then.
#[tokio::test(start_paused = true)]
async fn a_row_that_comes_and_goes_within_one_step_shows_in_between() {
    let stage = Stage::with(Layout { shards: 1, ..Layout::default() }).await;
    stage.run("INSERT INTO users VALUES (1, 'a')").await;
    let voters = "SELECT u.name FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread =";
    stage.run(&format!("CREATE CACHE c AS {voters} $1")).await;
    let voters = &format!("{voters} 7");
    for _ in 0..10 {
        stage.expect(voters, "").await;
    }
    let (fleet, delay) = (&stage.fleet, Duration::from_millis(1));
    fleet.network.set_conditions(Conditions { delay, ..Conditions::default() });
    sleep(Duration::from_secs(2)).await;
    let membership = fleet.membership().unwrap();
    let leaders = Vec::from_iter(membership.groups().map(|(_, it)| fleet.machine_of(it.leader?)));
    let idle = (0..3).find(|node| !leaders.contains(&Some(*node))).unwrap();
    let [mut reader, mut writer] = [idle, (idle + 1) % 3].map(|it| fleet.connect(it).unwrap());

    fleet.pause(idle);
    writer.execute("SET synchronous_commit = local", &[]).await.unwrap();
    let mut tokens = Vec::new();
    for write in ["INSERT INTO votes VALUES (7, 1)", "DELETE FROM users WHERE id = 1"] {
        writer.execute(write, &[]).await.unwrap();
        let token = writer.execute("SHOW tributary.token", &[]).await.unwrap().rows.concat();
        tokens.push(format!("SET tributary.token = '{}'", token[0].as_str().unwrap()));
    }
    sleep(2 * delay).await;
    fleet.resume(idle);
    reader.execute(&tokens[0], &[]).await.unwrap();
    let rows = reader.execute(voters, &[]).await.unwrap().rows;
    assert_eq!(rows.len(), usize::from(reader.epoch() < writer.epoch()));
}

#[tokio::test(start_paused = true)]
async fn a_dead_node_is_noticed_while_every_epoch_is_slow() {
    for millis in [200, 400, 800] {
        let stage = Stage::new().await;
        let fleet = &stage.fleet;
        let leader = fleet.machine_of(fleet.membership().unwrap().sequencer().leader.unwrap());
        let [leader, other, dead] = [0, 1, 2].map(|offset| (leader.unwrap() + offset) % 3);
        (0..3).for_each(|node| fleet.slow_disk(node, Duration::from_millis(millis)));
        let write = async |writer: u64| {
            let mut connection = fleet.connect(leader).unwrap();
            sleep(Duration::from_millis(50 * writer)).await;
            for voter in 0.. {
                let insert = format!("INSERT INTO votes VALUES ({writer}, {voter})");
                _ = connection.execute(&insert, &[]).await;
                sleep(Duration::from_millis(10)).await;
            }
        };
        let watch = async {
            sleep(Duration::from_secs(5)).await;
            fleet.kill(dead);
            let is_down = |node: usize| {
                let membership = fleet.membership().unwrap();
                !membership.is_live(membership.node_at(&fleet.address(node)).unwrap().id)
            };
            for _ in 0..200 {
                sleep(Duration::from_millis(100)).await;
                assert!(!is_down(leader) && !is_down(other), "with syncs of {millis} ms");
            }
            assert!(is_down(dead), "with syncs of {millis} ms");
        };
        tokio::select! {
            biased;
            () = watch => {}
            _ = futures::future::join_all((0..32).map(write)) => {}
        }
    }
}

/// A search under `SERIALIZABLE` locks whole shards, and may keep them for four seconds.
#[tokio::test(start_paused = true)]
async fn the_locks_of_a_dead_gateway_are_soon_released() {
    for (gateway, millis) in (0..3).cycle().zip((1..60).step_by(4)) {
        let stage = Stage::with(Layout { shards: 6, ..Layout::default() }).await;
        let (fleet, delay) = (&stage.fleet, Duration::from_millis(10));
        sleep(Duration::from_secs(2)).await;
        fleet.network.set_conditions(Conditions { delay, ..Conditions::default() });
        let mut doomed = fleet.connect(gateway).unwrap();
        let script = "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT name FROM users;
            INSERT INTO users VALUES (0, 'a')";
        for sql in script.split(';') {
            doomed.execute(sql, &[]).await.unwrap();
        }
        // Only some shards hear of it.
        fleet.network.partition(&[fleet.address(gateway)], &[fleet.address((gateway + 2) % 3)]);
        _ = timeout(Duration::from_millis(millis), doomed.execute("COMMIT", &[])).await;
        fleet.kill(gateway);
        let everywhere = "INSERT INTO users SELECT i, 'b' FROM generate_series(1, 60) AS s (i)";
        let write = timeout(Duration::from_secs(2), stage.on((gateway + 1) % 3, everywhere));
        assert!(write.await.is_ok(), "node {gateway} died {millis} ms into its commit");
    }
}

/// `TRUNCATE` locks whole shards too. Its attempt has four seconds, and the loss is known after one.
#[tokio::test(start_paused = true)]
async fn a_write_that_waits_for_a_lost_shard_soon_releases_the_others() {
    let stage = Stage::with(Layout { nodes: 7, shards: 7, ..Layout::default() }).await;
    let fleet = &stage.fleet;
    stage.run("CREATE TABLE swept (id int PRIMARY KEY)").await;
    sleep(Duration::from_secs(2)).await;
    let membership = fleet.node(0).unwrap().cluster.membership().clone();
    let lost = &membership.shards().last().unwrap().replication.replicas[1..];
    let is_lost = |node: &usize| lost.contains(&fleet.node(*node).unwrap().cluster.node_id());
    let (dead, alive): (Vec<_>, Vec<_>) = (0..7).partition(is_lost);
    dead.into_iter().for_each(|node| fleet.kill(node));
    let sweep = timeout(Duration::from_secs(2), stage.try_on(alive[0], "TRUNCATE swept")).await;
    assert_eq!(sweep.expect("it still waits").unwrap_err().state, SqlState::REFUSED);

    let membership = fleet.node(alive[1]).unwrap().cluster.membership().clone();
    let shard_of = |id: &i64| membership.shard_of(key::shard_hash(&Value::Int(*id)));
    for id in (1..30).filter(|id| membership.is_available(shard_of(id))) {
        let insert = format!("INSERT INTO users VALUES ({id}, 'a')");
        timeout(Duration::from_millis(500), stage.on(alive[1], &insert)).await.unwrap();
    }
}

/// The fill ends after the write's epoch and before the next, and pulling that change takes too long.
#[tokio::test(start_paused = true)]
async fn a_fill_that_cannot_learn_a_change_it_missed_is_not_kept_in_a_crowd() {
    const FEED: &str = "SELECT t.score FROM follows f JOIN threads t ON t.author = f.followee \
        WHERE f.follower = $1";
    let mut layout = Layout { replicas: 1, shards: 6, ..Layout::default() };
    (layout.config.eager_results, layout.config.lookup_memory) = (0, 0);
    layout.config.cluster.epochs.inline_bytes = 0;
    let stage = Stage::with(layout).await;
    stage.run("INSERT INTO threads SELECT n, n, 0 FROM generate_series(1, 60) n").await;
    stage.run("INSERT INTO follows SELECT n, n + 1 FROM generate_series(0, 59) n").await;
    stage.run(&format!("CREATE CACHE c AS {FEED}")).await;
    let delay = Duration::from_millis(120);
    stage.fleet.network.set_conditions(Conditions { delay, ..Conditions::default() });
    for n in 0..60 {
        let feed = FEED.replace("$1", &n.to_string());
        let write = format!("UPDATE threads SET score = 1 WHERE id = {n} + 1");
        let read = async {
            sleep(Duration::from_millis(n % 10 * 80)).await;
            stage.on(n as usize % 3, &feed).await
        };
        tokio::join!(stage.run(&write), read);
        sleep(Duration::from_secs(1)).await;
        stage.expect(&feed, "1").await;
    }
}

/// The node first has to catch up with the session, and is then cut off before it can announce.
#[tokio::test(start_paused = true)]
async fn an_eviction_counts_the_time_that_its_session_waited() {
    let stage = Stage::new().await;
    stage.run("CREATE CACHE c AS SELECT count(*) FROM votes WHERE thread = $1").await;
    let leader = stage.fleet.membership().unwrap().sequencer().leader.unwrap();
    let leader = stage.fleet.machine_of(leader).unwrap();
    let (node, network) = ((leader + 1) % 3, &stage.fleet.network);
    network.isolate(&stage.fleet.address(node));
    stage.on(leader, "INSERT INTO votes VALUES (1, 1)").await;
    let flicker = async {
        sleep(Duration::from_secs(3)).await;
        network.heal();
        let cluster = &stage.fleet.node(node).unwrap().cluster;
        cluster.wait_epoch(stage.fleet.node(leader).unwrap().cluster.newest()).await;
        network.isolate(&stage.fleet.address(node));
    };
    let evicted = timeout(Duration::from_millis(5100), stage.try_on(node, "EVICT CACHE c"));
    assert!(tokio::join!(biased; flicker, evicted).1.expect("it outlived its timeout").is_err());
}

/// What a migration is told that looks for nulls so long after its node has stopped being heard.
async fn check_unheard(delay: Duration) -> SqlState {
    let stage = Stage::with(Layout { nodes: 6, shards: 96, ..Layout::default() }).await;
    let (fleet, victim) = (&stage.fleet, 5);
    stage.on(victim, "INSERT INTO users SELECT -i, 'a' FROM generate_series(1, 99) AS s (i)").await;
    let mut migrator = fleet.connect(victim).unwrap();
    for sql in ["BEGIN", "ALTER TABLE users ADD handle text", "UPDATE users SET handle = name"] {
        migrator.execute(sql, &[]).await.unwrap();
    }
    let slow = Conditions { delay: Duration::from_millis(40), ..Conditions::default() };
    fleet.network.set_conditions(slow);
    for other in 0..victim {
        fleet.network.cut_one_way(&fleet.address(victim), &fleet.address(other));
    }
    let others = async {
        stage.on(0, "INSERT INTO users SELECT i FROM generate_series(1, 99) AS s (i)").await;
        fleet.network.heal();
    };
    let alter = async {
        sleep(delay).await;
        migrator.execute("ALTER TABLE users ALTER handle SET NOT NULL", &[]).await
    };
    match tokio::join!(biased; alter, others).0 {
        Ok(_) => migrator.execute("COMMIT", &[]).await.expect_err("it lost its locks").state,
        Err(error) => error.state,
    }
}

/// Its search stalls at a shard that is elsewhere, and goes on at a later epoch.
#[tokio::test(start_paused = true)]
async fn a_migration_that_loses_its_locks_does_not_blame_the_rows_that_came_after() {
    for millis in (600..2200).step_by(200) {
        let state = check_unheard(Duration::from_millis(millis)).await;
        assert_eq!(state, SqlState::REFUSED, "after {millis} ms");
    }
}
