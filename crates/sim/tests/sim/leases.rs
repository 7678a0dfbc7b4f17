//! The lease. Each of its rules has a story in which a pool misses a write if that rule alone is broken.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tributary_epoch::NodeId;
use tributary_host::memory::Conditions;
use tributary_host::{Bug, Lane};
use tributary_sim::{Connection, Fleet, Layout};
use tributary_value::{SqlResult, SqlState, Value};

use crate::pools::{
    CACHED, LONGEST_HOLD, MS, NETWORK, UNCACHED, UNCHANGED, WRITE, root, stage_with, top_relay,
};
use crate::stage::Stage;

pub const QUESTIONS: &str = "tributary_lease_questions_total";

async fn stage(nodes: usize, bug: Option<Bug>) -> Stage {
    stage_with(Layout { nodes, shards: 1, bug, ..Layout::default() }).await
}

async fn score(connection: &mut Connection, sql: &str) -> SqlResult<i64> {
    Ok(connection.execute(sql, &[]).await?.rows[0][0].as_int().unwrap())
}

/// A session on a node where the key is resident.
async fn reader(fleet: &Fleet, node: usize) -> Connection {
    let mut reader = fleet.connect(node).unwrap();
    for _ in 0..30 {
        score(&mut reader, CACHED).await.unwrap();
        reader.execute(UNCHANGED, &[]).await.unwrap();
    }
    sleep(10 * MS).await;
    reader
}

/// Nodes that lead nothing, so that writes wait for them only on account of their leases.
pub fn bystanders(fleet: &Fleet) -> Vec<usize> {
    let membership = fleet.membership().unwrap();
    let leaders = Vec::from_iter(membership.groups().map(|(_, it)| fleet.machine_of(it.leader?)));
    fleet.members().into_iter().filter(|node| !leaders.contains(&Some(*node))).collect()
}

/// A node with no replica, whose loss costs no group anything.
pub fn outsider(fleet: &Fleet) -> usize {
    let membership = fleet.membership().unwrap();
    let is_outside = |id: &NodeId| membership.groups().all(|(_, group)| !group.involves(*id));
    // The first ones relay.
    let last = membership.nodes().map(|it| it.id).filter(is_outside).max();
    fleet.machine_of(last.unwrap()).unwrap()
}

/// Writes on one node for two seconds while `fault` happens, and reads on another all the while. Returns how
/// many reads lacked a write that had been acknowledged.
pub async fn misses(fleet: &Fleet, (writer, node): (usize, usize), fault: impl Future) -> usize {
    let (mut reader, mut writer) = (reader(fleet, node).await, fleet.connect(writer).unwrap());
    reader.execute("SET statement_timeout = 20", &[]).await.unwrap();
    let (acknowledged, mut missed) = (Cell::new(0), 0);
    let write = async {
        loop {
            acknowledged.set(score(&mut writer, WRITE).await.unwrap_or(acknowledged.get()));
            sleep(MS).await;
        }
    };
    let read = async {
        loop {
            let least = acknowledged.get();
            missed += usize::from(score(&mut reader, CACHED).await.is_ok_and(|it| it < least));
            sleep(MS).await;
        }
    };
    let story = futures::future::join(fault, sleep(2000 * MS));
    tokio::select! { biased; _ = story => {} () = write => {} () = read => {} }
    assert!(acknowledged.get() > 10, "only {} writes", acknowledged.get());
    missed
}

pub async fn assert_needs(bug: Bug, story: impl AsyncFn(Option<Bug>) -> usize) {
    assert_eq!(story(None).await, 0);
    assert!(story(Some(bug)).await > 0, "{bug} goes unnoticed");
}

/// The first of three nodes that `choose` gives is cut off, but for the lane that is `spared`.
async fn cut_off(bug: Option<Bug>, choose: fn(&Fleet) -> usize, spared: Option<Lane>) -> usize {
    let stage = stage(3, bug).await;
    let (fleet, node) = (&stage.fleet, choose(&stage.fleet));
    fleet.network.spare(spared);
    misses(fleet, ((node + 1) % 3, node), async { fleet.network.isolate(&fleet.address(node)) })
        .await
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_stops_answering() {
    let story = async |bug| cut_off(bug, |fleet| bystanders(fleet)[0], None).await;
    assert_needs(Bug::LeaseNeverRunsOut, story).await;
}

#[tokio::test(start_paused = true)]
async fn a_root_that_is_cut_off_gives_itself_no_lease() {
    assert_needs(Bug::LeaseFromMinority, async |bug| cut_off(bug, root, None).await).await;
}

/// It is paused, so it has yet to step down when it wakes, and its first read asks nobody else.
#[tokio::test(start_paused = true)]
async fn a_root_that_has_been_replaced_does_not_say_what_has_settled() {
    let story = async |bug| {
        let stage = stage(3, bug).await;
        let (fleet, old) = (&stage.fleet, root(&stage.fleet));
        let mut reader = reader(fleet, old).await;
        fleet.pause(old);
        fleet.network.isolate(&fleet.address(old));
        stage.on((old + 1) % 3, WRITE).await;
        fleet.resume(old);
        usize::from(score(&mut reader, CACHED).await.is_ok())
    };
    assert_needs(Bug::GroundFromMinority, story).await;
}

/// It hears no frame, and is marked down while its lease is running.
#[tokio::test(start_paused = true)]
async fn a_node_that_keeps_asking_loses_its_lease_and_is_waited_out() {
    for bug in [Bug::EndedLeaseExtended, Bug::LeaseNotWaitedOut] {
        let story = async |bug| cut_off(bug, |fleet| bystanders(fleet)[0], Some(Lane::Lease)).await;
        assert_needs(bug, story).await;
    }
}

/// Its first read comes before any of its timers, and before the frames that are in its sockets.
#[tokio::test(start_paused = true)]
async fn a_node_that_wakes_answers_with_what_it_slept_through() {
    let story = async |bug| {
        let stage = stage(3, bug).await;
        let (fleet, node) = (&stage.fleet, bystanders(&stage.fleet)[0]);
        let (mut reader, mut missed) = (reader(fleet, node).await, 0);
        for (written, millis) in (1..).zip([0, 100, 1000, 5000]) {
            fleet.pause(node);
            fleet.network.isolate(&fleet.address(node));
            stage.on(root(fleet), WRITE).await;
            sleep(millis * MS).await;
            fleet.network.heal();
            fleet.resume(node);
            missed += usize::from(score(&mut reader, CACHED).await.unwrap() < written);
            sleep(3000 * MS).await;
        }
        missed
    };
    assert_needs(Bug::LeaseNeverRunsOut, story).await;
}

#[tokio::test(start_paused = true)]
async fn an_extension_that_was_long_on_its_way_is_worth_nothing() {
    let story = async |bug, is_early: bool| {
        let stage = stage(3, bug).await;
        let (fleet, node) = (&stage.fleet, bystanders(&stage.fleet)[0]);
        let (own, others) = (fleet.address(node), [1, 2].map(|it| fleet.address((node + it) % 3)));
        let late = Conditions { delay: 700 * MS, ..NETWORK };
        let delay = || {
            others.iter().for_each(|other| fleet.network.set_link_conditions(other, &own, late));
            sleep(200 * MS)
        };
        let cut = is_early.then(delay);
        if is_early {
            sleep(100 * MS).await;
        }
        let fault = async {
            cut.unwrap_or_else(delay).await;
            others.iter().for_each(|other| fleet.network.cut_one_way(&own, other));
        };
        misses(fleet, (root(fleet), node), fault).await
    };
    assert_eq!(story(None, false).await, 0);
    // The bug shows only if an extension arrives before the first write does, whose readers wait for it to settle.
    assert_needs(Bug::LeaseRunsFromAnswer, async |bug| story(bug, true).await).await;
}

/// It hears no frame, so nobody tells the new root of it, but it renews its lease through the election.
#[tokio::test(start_paused = true)]
async fn a_new_root_waits_out_the_leases_of_the_last() {
    let trial = async |bug, fail: fn(&Fleet, usize)| {
        let stage = stage(9, bug).await;
        let (fleet, old, node) = (&stage.fleet, root(&stage.fleet), outsider(&stage.fleet));
        let fault = async {
            fleet.network.spare(Some(Lane::Lease));
            fleet.network.isolate(&fleet.address(node));
            fail(fleet, old);
        };
        misses(fleet, (bystanders(fleet)[0], node), fault).await
    };
    // The election is prompt after a kill, and slower after a pause.
    let story = async |bug| trial(bug, Fleet::kill).await + trial(bug, Fleet::pause).await;
    assert_needs(Bug::NewRootIgnoresLeases, story).await;
}

/// A node is cut off, and the root hands over `after` so long. From then on the node's leases get through.
async fn change_of_root(bug: Option<Bug>, after: Duration) -> usize {
    let stage = stage(9, bug).await;
    let (fleet, old, node) = (&stage.fleet, root(&stage.fleet), outsider(&stage.fleet));
    let fault = async {
        fleet.network.isolate(&fleet.address(node));
        sleep(after).await;
        fleet.network.spare(Some(Lane::Lease));
        fleet.node(old).unwrap().replicas.resign().await;
    };
    misses(fleet, (bystanders(fleet)[0], node), fault).await
}

/// The new root does not know that the node was left behind, and puts it on its roll.
#[tokio::test(start_paused = true)]
async fn a_node_gets_no_lease_before_it_has_what_settled_without_it() {
    let story = async |bug| {
        let mut missed = 0;
        // It is soon struck off again, so one of its pleas has to come just then. A root hands over only
        // at a tick, so the later times try further ticks.
        for millis in (400..480).step_by(6).chain((500..1000).step_by(100)) {
            missed += change_of_root(bug, millis * MS).await;
        }
        missed
    };
    assert_needs(Bug::LeaseBeforeItsEpoch, story).await;
}

/// The node's lease is from three of the five voters. One of those restarts, and makes a majority with the other two.
pub async fn voter_restarts(stage: &Stage, meanwhile: impl Future) -> usize {
    let (fleet, root, node) = (&stage.fleet, root(&stage.fleet), outsider(&stage.fleet));
    let voters = fleet.membership().unwrap().sequencer().replicas.clone();
    let votes = |it: &usize| voters.iter().any(|id| fleet.machine_of(*id) == Some(*it));
    let voters = Vec::from_iter(bystanders(fleet).into_iter().filter(votes));
    let (voter, unreached) = (voters[0], [root, voters[1]].map(|it| fleet.address(it)));
    fleet.network.partition(&[fleet.address(node)], &unreached);
    meanwhile.await;
    let fault = async {
        fleet.network.isolate(&fleet.address(node));
        fleet.kill(voter);
        fleet.boot(voter);
    };
    misses(fleet, (root, node), fault).await
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_restarts_allows_for_the_leases_that_it_has_forgotten() {
    let story = async |bug| {
        let mut missed = 0;
        for offset in [0, 20, 40, 60] {
            let mut layout = Layout { nodes: 8, shards: 1, bug, ..Layout::default() };
            // Or its parent would wait for it for most of its lease.
            layout.config.cluster.epochs.settle_deadline = 20 * MS;
            let stage = stage_with(layout).await;
            missed += voter_restarts(&stage, sleep((2000 + offset) * MS)).await;
        }
        missed
    };
    assert_needs(Bug::RestartedVoterForgetsLeases, story).await;
}

/// Under writes, every other node keeps its lease, and a hit waits only for its own change.
async fn assert_hits_go_on(stage: &Stage, victim: usize, fault: &str) {
    let fleet = &stage.fleet;
    let others = Vec::from_iter(fleet.members().into_iter().filter(|node| *node != victim));
    let mut readers = join_all(others.iter().map(|node| reader(fleet, *node))).await;
    let metric = |node: &usize| fleet.node(*node).unwrap().host.metrics().counter(QUESTIONS, "");
    let questions = || others.iter().map(|node| metric(node).get()).sum::<u64>();
    let (asked, acknowledged, last_write) =
        (questions(), &Cell::new(0), &Cell::new(Instant::now()));
    let write = async {
        let mut writer = fleet.connect(*others.last().unwrap()).unwrap();
        loop {
            if let Ok(written) = score(&mut writer, WRITE).await {
                acknowledged.set(written);
                last_write.set(Instant::now());
            }
        }
    };
    let read = join_all(readers.iter_mut().map(async |reader| {
        for _ in 0..100 {
            sleep(20 * MS).await;
            let (least, started) = (acknowledged.get(), Instant::now());
            assert!(score(reader, CACHED).await.unwrap() >= least);
            let held = started.elapsed();
            assert!(held < LONGEST_HOLD, "a hit took {held:?} after a {fault}");
            reader.execute(UNCHANGED, &[]).await.unwrap();
            assert_eq!(started.elapsed(), held, "a hit of an unchanged key waited after a {fault}");
        }
    }));
    let fail = async {
        sleep(200 * MS).await;
        match fault {
            "kill" => fleet.kill(victim),
            "pause" => fleet.pause(victim),
            _ => fleet.network.isolate(&fleet.address(victim)),
        }
    };
    tokio::select! { biased; _ = futures::future::join(read, fail) => {} () = write => {} }
    assert_eq!(questions(), asked, "after a {fault}");
    assert!(last_write.get().elapsed() < 200 * MS, "writes have not resumed after a {fault}");
}

#[tokio::test(start_paused = true)]
async fn no_hit_waits_through_an_election_or_the_death_of_a_relay() {
    for fault in ["kill", "pause", "cut"] {
        for (nodes, is_root) in [(3, true), (12, true), (12, false), (40, true), (40, false)] {
            let stage = stage(nodes, None).await;
            let victim = if is_root { root(&stage.fleet) } else { top_relay(&stage.fleet) };
            assert_hits_go_on(&stage, victim, fault).await;
        }
    }
}

/// The relay is also the deputy through which its neighbours renew their leases.
#[tokio::test(start_paused = true)]
async fn no_hit_waits_through_either_on_four_hundred_nodes() {
    for is_root in [true, false] {
        let stage = stage(400, None).await;
        let victim = if is_root { root(&stage.fleet) } else { top_relay(&stage.fleet) };
        assert_hits_go_on(&stage, victim, "pause").await;
    }
}

/// In a large cluster its last plea may still be waiting at its deputy, for one renewal.
#[tokio::test(start_paused = true)]
async fn writes_wait_for_a_failed_relay_no_longer_than_its_lease() {
    for (nodes, offset) in [12, 40].into_iter().flat_map(|it| [0, 25, 50, 75].map(|ms| (it, ms))) {
        let stage = stage(nodes, None).await;
        sleep(offset * MS).await;
        stage.fleet.pause(top_relay(&stage.fleet));
        let started = Instant::now();
        stage.on(root(&stage.fleet), WRITE).await;
        let most = if nodes == 12 { 300 } else { 380 };
        assert!(started.elapsed() < most * MS, "{:?} on {nodes} nodes", started.elapsed());
    }
}

async fn timed(connection: &mut Connection, sql: &str) -> (Result<(), SqlState>, Duration) {
    let started = Instant::now();
    let answer = connection.execute(sql, &[]).await;
    (answer.map(drop).map_err(|error| error.state), started.elapsed())
}

#[tokio::test(start_paused = true)]
async fn a_node_that_knows_it_is_cut_off_refuses_at_once_and_says_what_it_knows_of_the_cluster() {
    for is_deaf in [true, false] {
        let stage = stage(3, None).await;
        let (fleet, node) = (&stage.fleet, bystanders(&stage.fleet)[0]);
        stage.run("CREATE SEQUENCE s CACHE 100; CREATE VIEW one AS SELECT 1 AS n").await;
        stage.on(node, "SELECT nextval('s')").await;
        let (mut reader, own) = (reader(fleet, node).await, fleet.address(node));
        match is_deaf {
            true => fleet.network.isolate(&own),
            false => (1..3).for_each(|it| {
                fleet.network.cut_one_way(&own, &fleet.address((node + it) % 3));
            }),
        }
        stage.on(root(fleet), "CREATE TABLE later (id int PRIMARY KEY)").await;
        let (answer, time) = timed(&mut reader, CACHED).await;
        assert!(answer == Err(SqlState::REFUSED) && time < 2000 * MS, "{answer:?} after {time:?}");
        for sql in [
            CACHED,
            UNCACHED,
            "SELECT * FROM later",
            "SELECT relname FROM pg_class",
            "SELECT to_regclass('later')",
            "SELECT 'threads'::regclass",
            "SELECT nextval('s')",
            "SELECT n FROM one",
        ] {
            assert_eq!(
                timed(&mut reader, sql).await,
                (Err(SqlState::REFUSED), Duration::ZERO),
                "{sql}"
            );
        }
        for sql in ["SELECT 1", "SELECT * FROM tributary.nodes", "SET application_name = 'a'"] {
            assert_eq!(timed(&mut reader, sql).await, (Ok(()), Duration::ZERO), "{sql}");
        }
        // Its snapshot would be that of whatever followed it before a `Sync`.
        let mut other = fleet.connect(node).unwrap();
        other.execute("SET default_transaction_isolation = 'repeatable read'", &[]).await.unwrap();
        assert_eq!(timed(&mut other, "SELECT 1").await.0, Err(SqlState::REFUSED));
        fleet.network.heal();
        sleep(1000 * MS).await;
        assert_eq!(timed(&mut reader, CACHED).await, (Ok(()), Duration::ZERO));
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_answer_is_no_older_than_both_the_session_and_its_node_allow() {
    for (flag, setting, least) in [(0, 30, 0), (10, 30, 10), (30, 5, 5), (30, 0, 0)] {
        let mut layout = Layout { shards: 1, ..Layout::default() };
        layout.config.gateway.max_staleness = Duration::from_secs(flag);
        let stage = stage_with(layout).await;
        let (fleet, node) = (&stage.fleet, bystanders(&stage.fleet)[0]);
        let (mut reader, gateway) = (reader(fleet, node).await, fleet.node(node).unwrap().gateway);
        reader.execute(&format!("SET tributary.max_staleness = '{setting}s'"), &[]).await.unwrap();
        fleet.network.isolate(&fleet.address(node));
        stage.on(root(fleet), WRITE).await;
        let (acknowledged, mut age) = (Instant::now(), Duration::ZERO);
        while let Ok(answer) = reader.execute(CACHED, &[]).await {
            assert_eq!(answer.rows, [[Value::Int(0)]]);
            age = acknowledged.elapsed();
            sleep(10 * MS).await;
        }
        let allowed = Duration::from_secs(least);
        assert!(age <= allowed && age + 100 * MS >= allowed, "{age:?} with {flag} and {setting}");
        // A role that was dropped may log in for as long as the node allows.
        assert_eq!(gateway.may_answer(), flag > least);
        assert_eq!(gateway.catalog_for_login("app").await.is_ok(), flag > least);
        assert!(gateway.catalog_for_login("tributary").await.is_ok());
    }
}

/// A pool that waited for each would have no connection left for its hits.
#[tokio::test(start_paused = true)]
async fn a_miss_that_a_node_which_is_cut_off_cannot_serve_is_refused_quickly() {
    let mut layout = Layout { nodes: 5, shards: 5, ..Layout::default() };
    layout.config.lookup_memory = 0;
    let stage = stage_with(layout).await;
    let mut reader = stage.fleet.connect(4).unwrap();
    reader.allow_staleness().await;
    stage.fleet.network.isolate(&stage.fleet.address(4));
    sleep(3000 * MS).await;
    let mut refused = 0;
    for id in 2..100 {
        let sql = format!("SELECT score FROM threads WHERE id = {id}");
        let (answer, time) = timed(&mut reader, &sql).await;
        assert!(time < 200 * MS, "{answer:?} after {time:?}");
        refused += usize::from(answer == Err(SqlState::REFUSED));
    }
    assert!((1..98).contains(&refused), "{refused} were refused");
}

/// The second is a retry, or a second click, while the first still waits for a node that has just been cut off.
#[tokio::test(start_paused = true)]
async fn a_write_that_finds_its_work_done_waits_until_that_shows_everywhere() {
    const COUNT: &str = "SELECT count(*) FROM seen WHERE id = 1";
    for again in ["VALUES (1) ON CONFLICT DO NOTHING", "SELECT 1 WHERE NOT EXISTS (TABLE seen)"] {
        let stage = stage(7, None).await;
        let (fleet, far) = (&stage.fleet, outsider(&stage.fleet));
        stage.run("CREATE TABLE seen (id int PRIMARY KEY)").await;
        stage.run(&format!("CREATE CACHE sightings AS {COUNT}")).await;
        let [mut first, mut second, mut reader] =
            [root(fleet), root(fleet), far].map(|node| fleet.connect(node).unwrap());
        for _ in 0..30 {
            assert_eq!(score(&mut reader, COUNT).await, Ok(0));
            sleep(MS).await;
        }
        fleet.network.isolate(fleet.node(far).unwrap().host.address());
        let retry = async {
            sleep(50 * MS).await;
            for sql in ["BEGIN", &format!("INSERT INTO seen {again}"), "COMMIT"] {
                second.execute(sql, &[]).await.unwrap();
            }
            assert_ne!(score(&mut reader, COUNT).await, Ok(0), "{again}");
        };
        tokio::join!(first.execute("INSERT INTO seen VALUES (1)", &[]), retry).0.unwrap();
    }
}
