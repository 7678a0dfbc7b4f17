//! A shard goes on from its best log, and erases no better one that returns late.

use crate::losses::{holders, restart_all};
use crate::stage::Stage;
use futures::future::{join, join_all};
use std::cell::Cell;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::ShardId;
use tributary_host::memory::Conditions;
use tributary_replica::GroupId;
use tributary_sim::{Disk, Layout};

const SECOND: Duration = Duration::from_secs(1);

/// Drains a replica of the only shard, and returns its node, with its disk as it was `ticks` after it had
/// become a learner. By then it may have lost that seat too.
async fn move_a_replica(stage: &Stage, ticks: u32) -> (usize, Disk) {
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("drainer"));
    let leaver = holders(stage, ShardId(1))[2];
    let (node, address) = (fleet.node(leaver).unwrap(), fleet.address(leaver));
    let votes = || {
        let remains = node.replicas.remains().unwrap();
        remains.get(&ShardId(1).group()).is_some_and(|it| it.voters.contains(&address))
    };
    let copy = async {
        while votes() {
            sleep(SECOND / 1000).await;
        }
        let mut disk = fleet.copy_disk(leaver);
        for _ in 0..ticks * 25 {
            sleep(SECOND / 1000).await;
            if node.replicas.remains().unwrap().contains_key(&ShardId(1).group()) {
                disk = fleet.copy_disk(leaver);
            }
        }
        disk
    };
    let drain = tributary_fleet::drain(&operator, &address, node.cluster.node_id());
    let (disk, drained) = tokio::join!(copy, drain);
    drained.unwrap();
    (leaver, disk)
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_was_being_moved_away_is_enough_to_go_on_from() {
    for ticks in 0..8 {
        let mut stage = Stage::with(Layout { nodes: 9, shards: 1, ..Layout::default() }).await;
        stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(1, 300) i").await;
        let (leaver, disk) = move_a_replica(&stage, ticks).await;
        holders(&stage, ShardId(1)).into_iter().for_each(|node| stage.fleet.empty_disk(node));
        stage.fleet.swap_disk(leaver, disk);
        restart_all(&mut stage, true).await;
        assert_eq!(stage.run("SELECT count(*) FROM threads").await, "300", "after {ticks}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_was_being_moved_away_is_preferred_to_a_voter_with_an_older_disk() {
    for ticks in 0..8 {
        let mut stage = Stage::with(Layout { nodes: 9, shards: 1, ..Layout::default() }).await;
        stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(1, 300) i").await;
        sleep(SECOND).await;
        let voter = holders(&stage, ShardId(1))[0];
        let older = stage.fleet.copy_disk(voter);
        stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(301, 600) i").await;
        let (leaver, disk) = move_a_replica(&stage, ticks).await;
        holders(&stage, ShardId(1)).into_iter().for_each(|node| stage.fleet.empty_disk(node));
        stage.fleet.swap_disk(voter, older);
        stage.fleet.swap_disk(leaver, disk);
        restart_all(&mut stage, true).await;
        assert_eq!(stage.run("SELECT count(*) FROM threads").await, "600", "after {ticks}");
    }
}

/// The only shard has 600 rows on the disk of a node that it has left, and 300 on a voter's. Returns the
/// voter and that node, with all nodes stopped.
async fn leave_the_best_log_without_a_vote(ticks: u32) -> (Stage, [usize; 2]) {
    leave_the_best_log_in(Layout::default(), 0, ticks).await
}

async fn leave_the_best_log_in(layout: Layout, updates: u32, ticks: u32) -> (Stage, [usize; 2]) {
    let mut stage = Stage::with(Layout { nodes: 9, shards: 1, ..layout }).await;
    stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(1, 300) i").await;
    sleep(SECOND).await;
    let voter = holders(&stage, ShardId(1))[0];
    let older = stage.fleet.copy_disk(voter);
    stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(301, 600) i").await;
    for _ in 0..updates {
        stage.run("UPDATE threads SET score = score + 1").await;
        sleep(SECOND / 10).await;
    }
    let (leaver, disk) = move_a_replica(&stage, ticks).await;
    holders(&stage, ShardId(1)).into_iter().for_each(|node| stage.fleet.empty_disk(node));
    stage.fleet.swap_disk(voter, older);
    stage.fleet.swap_disk(leaver, disk);
    stage.fleet.layout.config.replicas.accepts_loss = true;
    stage.fleet.members().into_iter().for_each(|node| stage.fleet.kill(node));
    stage.forget_epoch();
    (stage, [voter, leaver])
}

/// Also those that stop by themselves meanwhile.
async fn run_all_but(stage: &Stage, missing: Option<usize>) {
    for _ in 0..40 {
        let nodes = stage.fleet.members().into_iter().filter(|it| Some(*it) != missing);
        nodes.for_each(|node| stage.fleet.boot(node));
        sleep(SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_was_being_moved_away_is_preferred_although_its_node_starts_late() {
    for ticks in 0..8 {
        let (stage, [_, leaver]) = leave_the_best_log_without_a_vote(ticks).await;
        run_all_but(&stage, Some(leaver)).await;
        run_all_but(&stage, None).await;
        let rows = stage.run("SELECT count(*) FROM threads").await;
        assert_eq!(rows, "600", "the best log was passed over, after {ticks}");
    }
}

/// Voters that give way wait for every node, and here one never returns.
#[tokio::test(start_paused = true)]
async fn a_shard_that_is_resumed_without_a_node_still_goes_on_from_the_best_log() {
    for (ticks, turn) in (0..8).zip(0..) {
        let (stage, [voter, leaver]) = leave_the_best_log_without_a_vote(ticks).await;
        let others = (0..9).filter(|it| ![voter, leaver].contains(it));
        let missing = others.cycle().nth(turn);
        run_all_but(&stage, missing).await;
        stage.fleet.resume_service(voter).await.unwrap();
        run_all_but(&stage, missing).await;
        stage.on(voter, "INSERT INTO threads VALUES (1000, 0, 0)").await;
        assert_eq!(stage.on(voter, "SELECT count(*) FROM threads").await, "601", "after {ticks}");
    }
}

/// Cuts off the best log's node this long after a resume, or as soon as it leads. If the voters then
/// take a write without it, it must not lead too.
async fn cut_off_the_best_log(delay: Duration) {
    let (stage, [voter, leaver]) = leave_the_best_log_without_a_vote(0).await;
    let (fleet, missing) = (&stage.fleet, (0..9).find(|it| ![voter, leaver].contains(it)));
    let leads = || {
        let remains = fleet.node(leaver).map(|node| node.replicas.remains().unwrap());
        remains.is_some_and(|all| all.get(&ShardId(1).group()).is_some_and(|it| it.leads))
    };
    run_all_but(&stage, missing).await;
    let cut = async {
        let end = Instant::now() + delay;
        while Instant::now() < end && !leads() {
            sleep(SECOND / 1000).await;
        }
        fleet.network.isolate(&fleet.address(leaver));
    };
    _ = join(fleet.resume_service(voter), cut).await;
    run_all_but(&stage, missing).await;
    let is_taken = stage.try_on(voter, "INSERT INTO threads VALUES (1000, 0, 0)").await.is_ok();
    assert!(is_taken || leads(), "the shard has no leader, after {delay:?}");
    assert!(!(is_taken && leads()), "the shard has two leaders, after {delay:?}");
}

#[tokio::test(start_paused = true)]
async fn a_better_log_that_is_cut_off_after_a_resume_does_not_go_on_alone() {
    for seconds in 1..4 {
        cut_off_the_best_log(seconds * SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_better_log_that_is_cut_off_just_as_it_goes_on_alone_is_the_only_leader() {
    cut_off_the_best_log(30 * SECOND).await;
}

/// The cut comes at each stage from its election on. What the voters take meanwhile outlasts its return,
/// and it is not erased unless they have its rows.
#[tokio::test(start_paused = true)]
async fn voters_outlast_a_better_log_that_is_cut_off_while_it_gives_them_its_entries() {
    let by_entries = [0, 2, 8, 50, 200, 800].map(|millis| (false, millis));
    for (by_snapshot, millis) in
        by_entries.into_iter().chain([0, 1000, 2000, 3000, 5000].map(|it| (true, it)))
    {
        let mut layout = Layout::default();
        if by_snapshot {
            (layout.config.replicas.retained_bytes, layout.config.replicas.flush_bytes) = (0, 1024);
        }
        let (mut stage, [voter, leaver]) =
            leave_the_best_log_in(layout, if by_snapshot { 20 } else { 0 }, 0).await;
        let replicas = &mut stage.fleet.layout.config.replicas;
        (replicas.snapshot_chunk_bytes, replicas.snapshot_bytes_per_second) = (512, Some(8192));
        let (fleet, missing) = (&stage.fleet, (0..9).find(|it| ![voter, leaver].contains(it)));
        run_all_but(&stage, missing).await;
        let logged = || fleet.node(leaver)?.replicas.logged(ShardId(1).group());
        let cut = async {
            // Its first entry as leader is in a far later term.
            while logged().is_none_or(|last| last.term < 1000) {
                sleep(SECOND / 1000).await;
            }
            sleep(Duration::from_millis(millis)).await;
            fleet.network.isolate(&fleet.address(leaver));
        };
        _ = timeout(60 * SECOND, join(fleet.resume_service(voter), cut)).await.unwrap();
        run_all_but(&stage, missing).await;
        let remains = fleet.node(leaver).unwrap().replicas.remains().unwrap();
        let leads = remains.get(&ShardId(1).group()).is_some_and(|it| it.leads);
        assert!(!leads, "it leads while it is cut off, after {millis} ms");
        stage.on(voter, "INSERT INTO threads VALUES (1000, 0, 0)").await;
        fleet.network.heal();
        sleep(20 * SECOND).await;
        let failures = fleet.network.take_failures();
        assert!(failures.iter().all(|(node, _)| *node == fleet.address(leaver)), "{failures:?}");
        let rows = stage.on(voter, "SELECT count(*) FROM threads").await;
        let has_stopped = failures.iter().any(|(_, why)| why.contains("Two histories"));
        assert_eq!(rows, if has_stopped { "301" } else { "601" }, "after {millis} ms");
    }
}

/// The voters survey until they have it, which takes far longer than a leader may go without a majority.
#[tokio::test(start_paused = true)]
async fn a_better_log_reaches_the_voters_by_a_slow_snapshot() {
    let mut layout = Layout { nodes: 9, shards: 1, ..Layout::default() };
    (layout.config.replicas.retained_bytes, layout.config.replicas.flush_bytes) = (0, 1024);
    let mut stage = Stage::with(layout).await;
    stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(1, 300) i").await;
    for _ in 0..20 {
        stage.run("UPDATE threads SET score = score + 1").await;
        sleep(SECOND / 10).await;
    }
    let (leaver, disk) = move_a_replica(&stage, 0).await;
    holders(&stage, ShardId(1)).into_iter().for_each(|node| stage.fleet.empty_disk(node));
    stage.fleet.swap_disk(leaver, disk);
    let replicas = &mut stage.fleet.layout.config.replicas;
    (replicas.snapshot_chunk_bytes, replicas.snapshot_bytes_per_second) = (512, Some(4096));
    restart_all(&mut stage, true).await;
    assert_eq!(stage.run("SELECT count(*) FROM threads").await, "300");
}

/// The shard goes on without the best log, and takes some writes before that returns.
async fn expect_a_late_log_to_be_kept(layout: Layout, writes: usize) {
    for ticks in 0..8 {
        let (mut stage, [voter, leaver]) = leave_the_best_log_without_a_vote(ticks).await;
        stage.fleet.layout.config.replicas = layout.config.replicas.clone();
        stage.fleet.layout.config.replicas.accepts_loss = true;
        run_all_but(&stage, Some(leaver)).await;
        stage.fleet.resume_service(voter).await.unwrap();
        run_all_but(&stage, Some(leaver)).await;
        assert_eq!(stage.on(voter, "SELECT count(*) FROM threads").await, "300");
        for _ in 0..writes {
            stage.on(voter, "UPDATE threads SET score = score + 1").await;
            sleep(SECOND).await;
        }
        stage.fleet.boot(leaver);
        sleep(20 * SECOND).await;
        let failures = stage.fleet.network.take_failures();
        let has_stopped = failures.iter().any(|(_, why)| why.contains("Two histories"));
        let is_kept = has_stopped
            || stage.fleet.node(leaver).is_none_or(|node| {
                node.replicas.remains().unwrap().contains_key(&ShardId(1).group())
            });
        assert!(is_kept, "the only copy was erased, after {ticks}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_better_log_that_returns_after_the_shard_went_on_without_it_is_not_erased() {
    let mut layout = Layout::default();
    layout.config.replicas.retained_bytes = 128 << 20;
    expect_a_late_log_to_be_kept(layout, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_better_log_is_not_erased_although_the_shard_has_discarded_that_part_of_its_own() {
    let mut layout = Layout::default();
    (layout.config.replicas.retained_bytes, layout.config.replicas.flush_bytes) = (0, 1024);
    expect_a_late_log_to_be_kept(layout, 20).await;
}

/// The shard goes on from the older disk of one voter, and discards its log, before the two others return.
/// One has the lost rows. The other is older still, and so has nothing to stop for.
#[tokio::test(start_paused = true)]
async fn a_snapshot_replaces_a_late_voter_only_if_that_has_nothing_that_the_shard_lost() {
    for has_lost_rows in [true, false] {
        let mut layout = Layout { nodes: 5, shards: 1, ..Layout::default() };
        (layout.config.replicas.retained_bytes, layout.config.replicas.flush_bytes) = (0, 1024);
        let mut stage = Stage::with(layout).await;
        let [voter, blank, late] = holders(&stage, ShardId(1))[..] else { panic!("it has three") };
        let mut disks = Vec::new();
        for first in [1, 301, 601] {
            let rows = format!("generate_series({first}, {first} + 299)");
            stage.run(&format!("INSERT INTO threads SELECT i, 0, 0 FROM {rows} i")).await;
            sleep(SECOND).await;
            disks.push([voter, late].map(|node| stage.fleet.copy_disk(node)));
        }
        stage.fleet.empty_disk(blank);
        stage.fleet.swap_disk(voter, disks[1][0].image());
        stage.fleet.swap_disk(late, disks[if has_lost_rows { 2 } else { 0 }][1].image());
        stage.fleet.layout.config.replicas.accepts_loss = true;
        stage.fleet.members().into_iter().for_each(|node| stage.fleet.kill(node));
        stage.forget_epoch();
        run_all_but(&stage, Some(late)).await;
        stage.fleet.resume_service(voter).await.unwrap();
        assert_eq!(stage.on(voter, "SELECT count(*) FROM threads").await, "600");
        for _ in 0..20 {
            stage.on(voter, "UPDATE threads SET score = score + 1").await;
            sleep(SECOND).await;
        }
        // What shows the loss outlives the flag, and a restart.
        stage.fleet.layout.config.replicas.accepts_loss = false;
        stage.fleet.members().into_iter().for_each(|node| stage.fleet.kill(node));
        run_all_but(&stage, Some(late)).await;
        stage.fleet.resume_service(voter).await.unwrap();
        stage.fleet.boot(late);
        sleep(20 * SECOND).await;
        let failures = stage.fleet.network.take_failures();
        let has_stopped = failures.iter().any(|(_, why)| why.contains("Two histories"));
        assert_eq!((has_stopped, failures.len()), (has_lost_rows, has_lost_rows.into()));
        assert_eq!(stage.on(voter, "SELECT count(*) FROM threads").await, "600");
    }
}

/// A power cut has taken its store back, so only its log has the lost rows, and not that they were committed.
/// It returns as a voter, or after its replica has been rebuilt elsewhere.
#[tokio::test(start_paused = true)]
async fn a_late_log_is_kept_although_it_has_forgotten_what_it_committed() {
    for is_replaced in [false, true] {
        let mut layout = Layout { nodes: 5, shards: 1, ..Layout::default() };
        layout.config.replicas.flush_bytes = 32 << 20;
        layout.config.cluster.rebuild_after = if is_replaced { 2 * SECOND } else { 900 * SECOND };
        let mut stage = Stage::with(layout).await;
        let [voter, blank, late] = holders(&stage, ShardId(1))[..] else { panic!("it has three") };
        stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(1, 300) i").await;
        sleep(SECOND).await;
        let older = stage.fleet.copy_disk(voter);
        stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(301, 600) i").await;
        sleep(SECOND).await;
        stage.fleet.members().into_iter().for_each(|node| stage.fleet.cut_power(node));
        stage.fleet.empty_disk(blank);
        stage.fleet.swap_disk(voter, older);
        stage.fleet.layout.config.replicas.accepts_loss = true;
        stage.forget_epoch();
        run_all_but(&stage, Some(late)).await;
        stage.fleet.resume_service(voter).await.unwrap();
        run_all_but(&stage, Some(late)).await;
        assert_eq!(stage.on(voter, "SELECT count(*) FROM threads").await, "300");
        assert_eq!(holders(&stage, ShardId(1)).contains(&late), !is_replaced);
        stage.fleet.boot(late);
        sleep(20 * SECOND).await;
        let failures = stage.fleet.network.take_failures();
        assert!(failures.iter().any(|(_, why)| why.contains("Two histories")), "{is_replaced}");
    }
}

/// A restarted replica may hear every report before the leader's first entries, and then deposes it.
/// No disk is old, so the entries that only that leader has mean nothing.
#[tokio::test(start_paused = true)]
async fn crashes_under_load_stop_no_node_although_the_flag_was_left_on() {
    for (jitter, loss) in [(SECOND / 40, 0.0), (SECOND / 20, 0.05)] {
        let mut layout = Layout { shards: 8, ..Layout::default() };
        layout.config.replicas.accepts_loss = true;
        let stage = Stage::with(layout).await;
        let (fleet, next) = (&stage.fleet, Cell::new(0));
        fleet.network.set_conditions(Conditions { jitter, loss, ..Conditions::default() });
        let write = async |node: usize| loop {
            let id = next.replace(next.get() + 1);
            if let Some(mut connection) = fleet.connect(node % 3) {
                let sql = format!("INSERT INTO threads VALUES ({id}, 0, 0)");
                _ = timeout(SECOND, connection.execute(&sql, &[])).await;
            }
            sleep(SECOND / 50).await;
        };
        let crash = async {
            for round in 0..30 {
                fleet.kill(round % 3);
                sleep(SECOND / 20 * (round as u32 % 10)).await;
                fleet.boot(round % 3);
                sleep(2 * SECOND).await;
                assert_eq!(fleet.network.take_failures(), [], "in round {round}");
            }
        };
        tokio::select! {
            biased;
            () = crash => {}
            _ = join_all((0..12).map(write)) => {}
        }
    }
}

/// No loss is accepted: an operator says that an old disk is current, and the sequencer's are old too.
/// The shard discards its log before the node returns, as a voter or after its replica was rebuilt elsewhere.
#[tokio::test(start_paused = true)]
async fn a_late_log_is_kept_long_after_a_resume_on_an_old_disk() {
    for is_replaced in [false, true] {
        let mut layout = Layout { nodes: 4, shards: 1, ..Layout::default() };
        (layout.config.replicas.retained_bytes, layout.config.replicas.flush_bytes) = (0, 1024);
        layout.config.cluster.rebuild_after = if is_replaced { 2 * SECOND } else { 900 * SECOND };
        let stage = Stage::with(layout).await;
        let fleet = &stage.fleet;
        let [voter, _, late] = holders(&stage, ShardId(1))[..] else { panic!("it has three") };
        stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(1, 300) i").await;
        sleep(SECOND).await;
        let old =
            Vec::from_iter((0..4).filter(|it| *it != late).map(|it| (it, fleet.copy_disk(it))));
        stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(301, 600) i").await;
        sleep(SECOND).await;
        fleet.kill(late);
        old.into_iter().for_each(|(node, disk)| fleet.swap_disk(node, disk));
        stage.forget_epoch();
        run_all_but(&stage, Some(late)).await;
        fleet.resume_service(voter).await.unwrap();
        for _ in 0..20 {
            stage.on(voter, "UPDATE threads SET score = score + 1").await;
            sleep(SECOND).await;
        }
        assert_eq!(stage.on(voter, "SELECT count(*) FROM threads").await, "300");
        assert_eq!(holders(&stage, ShardId(1)).contains(&late), !is_replaced);
        fleet.boot(late);
        sleep(20 * SECOND).await;
        let failures = fleet.network.take_failures();
        let has_stopped = failures.iter().any(|(_, why)| why.starts_with("group 1 went on"));
        assert!(has_stopped, "{is_replaced}: {failures:?}");
    }
}

/// The shard and its child go back to before the split, which is then made again. The late node has
/// a child of the same name, and of another birth.
#[tokio::test(start_paused = true)]
async fn a_late_child_of_a_split_that_was_lost_is_not_erased() {
    let mut layout = Layout { nodes: 7, shards: 1, ..Layout::default() };
    (layout.config.replicas.retained_bytes, layout.config.replicas.flush_bytes) = (0, 1024);
    layout.config.cluster.rebuild_after = 2 * SECOND;
    let mut stage = Stage::with(layout).await;
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("splitter"));
    stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(1, 300) i").await;
    sleep(SECOND).await;
    let old = Vec::from_iter((0..7).map(|it| fleet.copy_disk(it)));
    let child = tributary_fleet::split(&operator, &fleet.address(0), ShardId(1)).await.unwrap();
    sleep(30 * SECOND).await;
    stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(301, 600) i").await;
    sleep(SECOND).await;
    let (parents, children) = (holders(&stage, ShardId(1)), holders(&stage, child));
    let late = *children.iter().find(|it| !parents.contains(it)).unwrap();
    let better = fleet.copy_disk(late);
    parents.iter().chain(&children).for_each(|node| fleet.swap_disk(*node, old[*node].image()));
    restart_all(&mut stage, true).await;
    let fleet = &stage.fleet;
    fleet.swap_disk(late, better);
    sleep(10 * SECOND).await;
    for _ in 0..20 {
        stage.on(parents[0], "UPDATE threads SET score = score + 1").await;
        sleep(SECOND).await;
    }
    assert_eq!(stage.on(parents[0], "SELECT count(*) FROM threads").await, "300");
    assert!(!holders(&stage, child).contains(&late));
    fleet.network.take_failures();
    fleet.boot(late);
    sleep(20 * SECOND).await;
    let [(stopped, why)] = &fleet.network.take_failures()[..] else { panic!("one is to stop") };
    assert!(*stopped == fleet.address(late) && why.starts_with("group 2 went on"), "{why}");
    assert!(fleet.copy_disk(late).has_log_of(child.group()));
    stage.expect("SELECT count(*) FROM threads", "300").await;
}

/// Its rows are all in the log that the shard went on from, though that has been discarded since.
#[tokio::test(start_paused = true)]
async fn a_late_spare_that_has_nothing_that_the_shard_lost_is_released() {
    let mut layout = Layout { nodes: 9, shards: 1, ..Layout::default() };
    (layout.config.replicas.retained_bytes, layout.config.replicas.flush_bytes) = (0, 1024);
    let mut stage = Stage::with(layout).await;
    stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(1, 300) i").await;
    let (leaver, disk) = move_a_replica(&stage, 0).await;
    let [voter, a, b] = holders(&stage, ShardId(1))[..] else { panic!("it has three") };
    sleep(SECOND).await;
    let older = stage.fleet.copy_disk(voter);
    stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(301, 600) i").await;
    [a, b].into_iter().for_each(|node| stage.fleet.empty_disk(node));
    stage.fleet.swap_disk(voter, older);
    stage.fleet.swap_disk(leaver, disk);
    stage.fleet.layout.config.replicas.accepts_loss = true;
    stage.fleet.members().into_iter().for_each(|node| stage.fleet.kill(node));
    stage.forget_epoch();
    run_all_but(&stage, Some(leaver)).await;
    stage.fleet.resume_service(voter).await.unwrap();
    for _ in 0..20 {
        stage.on(voter, "UPDATE threads SET score = score + 1").await;
        sleep(SECOND).await;
    }
    stage.fleet.boot(leaver);
    sleep(20 * SECOND).await;
    let failures = stage.fleet.network.take_failures();
    assert!(failures.iter().all(|(_, why)| why.contains("retired")), "{failures:?}");
    let remains = stage.fleet.node(leaver).unwrap().replicas.remains().unwrap();
    assert!(!remains.contains_key(&ShardId(1).group()));
}

/// The leader of the sequencer, or else of the only shard, dies, and its replica is rebuilt elsewhere.
/// Returns its node, the group's replicas, and every disk as it was before the first write.
async fn replace_a_leader(of_sequencer: bool) -> (Stage, usize, Vec<usize>, Vec<Disk>) {
    let mut layout = Layout { nodes: 10, shards: 1, ..Layout::default() };
    layout.config.cluster.rebuild_after = 2 * SECOND;
    layout.config.replicas.retained_bytes = 128 << 20;
    let stage = Stage::with(layout).await;
    let fleet = &stage.fleet;
    let old = Vec::from_iter((0..10).map(|it| fleet.copy_disk(it)));
    stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(1, 300) i").await;
    let group = || match (fleet.membership().unwrap(), of_sequencer) {
        (membership, true) => membership.sequencer().clone(),
        (membership, false) => membership.shard(ShardId(1)).unwrap().replication.clone(),
    };
    let spare = fleet.machine_of(group().leader.unwrap()).unwrap();
    fleet.network.isolate(&fleet.address(spare));
    _ = timeout(SECOND, stage.try_on(spare, "UPDATE threads SET score = 1")).await;
    fleet.kill(spare);
    fleet.network.heal();
    sleep(25 * SECOND).await;
    let members = Vec::from_iter(group().replicas.iter().map(|id| fleet.machine_of(*id).unwrap()));
    assert!(!members.contains(&spare));
    (stage, spare, members, old)
}

async fn expect_release(stage: &Stage, spare: usize, group: GroupId) {
    run_all_but(stage, Some(spare)).await;
    stage.fleet.boot(spare);
    sleep(20 * SECOND).await;
    assert_eq!(stage.fleet.network.take_failures(), []);
    assert!(!stage.fleet.node(spare).unwrap().replicas.remains().unwrap().contains_key(&group));
    stage.forget_epoch();
    assert_eq!(stage.on(spare, "SELECT count(*) FROM threads").await, "300");
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_missed_a_harmless_resume_is_released() {
    let (stage, spare, members, _) = replace_a_leader(false).await;
    let fleet = &stage.fleet;
    let others = || (0..10).filter(|it| *it != spare);
    others().for_each(|node| fleet.cut_power(node));
    others().filter(|it| *it != members[0]).for_each(|node| fleet.boot(node));
    sleep(5 * SECOND).await;
    fleet.resume_service(members[1]).await.unwrap();
    expect_release(&stage, spare, ShardId(1).group()).await;
}

/// Its entries are lost to the group, but the shards and the nodes have made up for them.
#[tokio::test(start_paused = true)]
async fn a_spare_of_a_sequencer_that_has_been_rebuilt_is_released() {
    let (stage, spare, members, old) = replace_a_leader(true).await;
    members.iter().for_each(|node| stage.fleet.swap_disk(*node, old[*node].image()));
    members.iter().for_each(|node| stage.fleet.boot(*node));
    sleep(8 * SECOND).await;
    _ = stage.fleet.resume_service(members[1]).await;
    expect_release(&stage, spare, GroupId(0)).await;
}
