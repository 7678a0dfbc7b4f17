//! Writes wait for a node that falls behind, and go on without one that would hold them up for good.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tributary_host::Lane;
use tributary_host::memory::Conditions;

use crate::pools::{MS, WRITE, delay_links, root, stage};
use crate::stage::Stage;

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
