//! A process that the cluster has gone on without, but that runs on and still has PostgreSQL.
//!
//! It is cut off by never running while the others do.

use std::fs::{read_dir, read_to_string};
use std::ops::Range;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use tokio::time::sleep;
use tokio_postgres::Client;

use super::failover::Failover;
use super::operations::{READ, TABLE, tool, until_forgotten};
use super::{Pair, answer, run, until};
use crate::cluster::{Ports, connect, succeed, tributary};
use crate::directories::{Running, node_on};

/// This long after a paused node is marked down, nothing more is sent to it.
const LAST_NEWS: Duration = Duration::from_secs(3);

/// Returns once none of their threads runs. On a busy machine, some go on for a while after the signal.
async fn pause(pair: &Pair, nodes: Range<usize>) {
    nodes.clone().for_each(|node| pair.cluster.signal(node, Signal::STOP));
    for node in nodes {
        let threads = format!("/proc/{}/task", pair.cluster.describe(node, "pid"));
        until("the node to stop", async || {
            let threads = read_dir(&threads).into_iter().flatten().flatten();
            let mut states = threads.flat_map(|it| read_to_string(it.path().join("stat")));
            states.all(|it| it.contains(") T "))
        })
        .await;
    }
}

/// The fields of a node's line in the status, which begins with its id.
fn status_of(pair: &Pair, node: usize) -> Option<Vec<String>> {
    let peer = pair.cluster.describe(node, "peer");
    let status = String::from_utf8(tool(&pair.cluster, "status").output().ok()?.stdout).ok()?;
    let mut rows = status.lines().map(|line| line.split_whitespace().map(String::from).collect());
    rows.find(|row: &Vec<_>| row.get(1) == Some(&peer))
}

fn id_of(pair: &Pair, node: usize) -> String {
    status_of(pair, node).expect("it is a member").swap_remove(0)
}

/// For a node that has been paused. Returns its id.
async fn until_left_out(pair: &Pair, node: usize) -> String {
    let mut row = Vec::new();
    until("the node to be down", async || {
        row = status_of(pair, node).unwrap_or_default();
        row.contains(&"down".into())
    })
    .await;
    sleep(LAST_NEWS).await;
    row.swap_remove(0)
}

/// Pauses a node, and drains it by way of another.
async fn retire(pair: &Pair, node: usize) {
    pair.cluster.signal(node, Signal::STOP);
    let id = until_left_out(pair, node).await;
    succeed(&mut tool(&pair.cluster, &format!("drain --node {id}")));
    until_forgotten(&pair.cluster, &pair.cluster.describe(node, "peer")).await;
}

/// Puts another machine in the place of node 2, and pauses it. Returns it, and a session of it.
async fn stand_in(pair: &Pair, ports: &Ports) -> (Running, Client) {
    let before = until_all_are_entered(pair, 3).await;
    pair.cluster.kill(2);
    let (node, _) = node_on(ports, &pair.cluster.dir().join("replaced"));
    let [first, second, name] = [0, 1, 2].map(|node| pair.cluster.describe(node, "peer"));
    let mut command = tributary(&format!("{node} --advertise {name} --join {first},{second}"));
    let old = Running(command.stderr(Stdio::null()).spawn().unwrap());
    let writer = once_started(ports.base).await;
    run(&writer, "UPDATE t SET n = 0").await;
    until_roll(pair, |roll| *roll != before).await;
    old.signal(Signal::STOP);
    (old, writer)
}

/// Brings back the first machine of node 2. The other nodes restart, or else the news of that might
/// reach the stand-in on a connection that it had to them.
fn replace_the_stand_in(pair: &Pair) {
    (0..2).for_each(|node| pair.cluster.kill(node));
    pair.cluster.up();
}

async fn once_started(port: u16) -> Client {
    let url = format!("postgres://app@127.0.0.1:{port}/app");
    until("it to start", async || connect(&url).await.is_ok()).await;
    connect(&url).await.unwrap()
}

/// Returns the roll, once it `is_so`.
async fn until_roll(pair: &Pair, is_so: impl Fn(&Value) -> bool) -> Value {
    let sql = "SELECT description FROM pg_description WHERE classoid = 'pg_publication'::regclass";
    let (admin, mut roll) = (pair.direct("postgres").await, Value::Null);
    until("the roll", async || {
        roll = serde_json::from_str(&answer(&admin, sql).await).unwrap_or_default();
        is_so(&roll)
    })
    .await;
    roll
}

async fn until_all_are_entered(pair: &Pair, nodes: usize) -> Value {
    until_roll(pair, |roll| roll["started"].as_object().is_some_and(|it| it.len() == nodes)).await
}

fn has_retired(roll: &Value) -> bool {
    !roll["retired"][0].is_null()
}

fn has_started(roll: &Value, id: &str) -> bool {
    !roll["started"][id].is_null()
}

async fn publication(admin: &Client) -> String {
    answer(admin, "SELECT pubname FROM pg_publication").await
}

/// A session whose last read came from a cache. Since it is new, that took a barrier.
async fn reader(pair: &Pair, node: usize) -> Client {
    let (reader, before) = (pair.through(node, "app").await, pair.cached_reads(node));
    until("a cache to answer", async || {
        assert_eq!(answer(&reader, READ).await, "0");
        pair.cached_reads(node) > before
    })
    .await;
    reader
}

/// Commits through a process that `wake` lets run while the first three nodes do not. If they then
/// lost PostgreSQL, they would serve the outage without that commit.
async fn expect_no_acknowledgement(pair: &Pair, writer: Client, wake: impl FnOnce()) {
    let admin = pair.direct("postgres").await;
    reader(pair, 0).await;
    pause(pair, 0..3).await;
    wake();
    let said = answer(&writer, "UPDATE t SET n = 1").await;
    (0..3).for_each(|node| pair.cluster.signal(node, Signal::CONT));
    assert_eq!((&*said, &*answer(&admin, READ).await), ("08006", "1"));
}

/// Commits through node 2 while no other is running.
async fn expect_acknowledgement(pair: &Pair, writer: &Client) {
    pause(pair, 0..2).await;
    // It then holds no lease, and no voter's word.
    sleep(Duration::from_secs(1)).await;
    let said = answer(writer, "UPDATE t SET n = 0 RETURNING n").await;
    (0..2).for_each(|node| pair.cluster.signal(node, Signal::CONT));
    assert_eq!(said, "0");
}

/// For a process that could not be struck off. Has it commit, and then stops PostgreSQL.
async fn expect_no_outage_served(pair: &Pair, writer: Client, wake: impl FnOnce()) {
    let admin = pair.direct("postgres").await;
    let readers = [reader(pair, 0).await, reader(pair, 2).await];
    run(&admin, "BEGIN; LOCK pg_enum").await;
    pause(pair, 0..3).await;
    wake();
    run(&writer, "UPDATE t SET n = 1").await;
    pair.postgres.stop();
    (0..3).for_each(|node| pair.cluster.signal(node, Signal::CONT));
    // Time to agree, if they would. A busy machine can only make them refuse.
    sleep(Duration::from_secs(5)).await;
    for reader in readers {
        assert_ne!(answer(&reader, READ).await, "0");
    }
}

/// No node can write the roll while the session that is returned lives.
async fn hold_the_roll(pair: &Pair) -> Client {
    let locker = pair.direct("postgres").await;
    let name = publication(&locker).await;
    run(&locker, &format!("BEGIN; COMMENT ON PUBLICATION {name} IS NULL")).await;
    locker
}

#[tokio::test]
async fn a_node_that_is_drained_while_it_is_cut_off_acknowledges_no_commit() {
    let pair = Pair::start(4).await;
    let writer = pair.through(3, "app").await;
    run(&writer, TABLE).await;
    retire(&pair, 3).await;
    until_roll(&pair, has_retired).await;
    expect_no_acknowledgement(&pair, writer, || pair.cluster.signal(3, Signal::CONT)).await;
}

#[tokio::test]
async fn a_machine_that_is_replaced_while_it_is_cut_off_acknowledges_no_commit() {
    let (pair, ports) = (Pair::start(3).await, Ports::claim());
    run(&pair.through(0, "app").await, TABLE).await;
    let (old, writer) = stand_in(&pair, &ports).await;
    let before = until_roll(&pair, |_| true).await;
    replace_the_stand_in(&pair);
    let id = id_of(&pair, 2);
    until_roll(&pair, |roll| roll["started"][&id] != before["started"][&id]).await;
    expect_no_acknowledgement(&pair, writer, || old.signal(Signal::CONT)).await;
}

#[tokio::test]
async fn a_machine_that_is_replaced_between_two_followings_acknowledges_no_commit() {
    let (pair, ports) = (Pair::start(3).await, Ports::claim());
    run(&pair.through(0, "app").await, TABLE).await;
    let (old, writer) = stand_in(&pair, &ports).await;
    let id = until_left_out(&pair, 2).await;
    succeed(&mut tool(&pair.cluster, "unfollow"));
    replace_the_stand_in(&pair);
    succeed(&mut tool(&pair.cluster, &format!("follow {}", pair.upstream_url("follower"))));
    run(&pair.through(0, "app").await, TABLE.split_once('\n').unwrap().1).await;
    until_roll(&pair, |roll| has_started(roll, &id)).await;
    expect_no_acknowledgement(&pair, writer, || old.signal(Signal::CONT)).await;
}

/// `loss` is given the name of the publication.
async fn lose_the_roll(loss: impl FnOnce(&str) -> String) {
    let pair = Pair::start(4).await;
    let (writer, admin) = (pair.through(3, "app").await, pair.direct("postgres").await);
    run(&writer, TABLE).await;
    retire(&pair, 3).await;
    until_roll(&pair, has_retired).await;
    reader(&pair, 0).await;
    run(&admin, &loss(&publication(&admin).await)).await;
    until_roll(&pair, has_retired).await;
    expect_no_acknowledgement(&pair, writer, || pair.cluster.signal(3, Signal::CONT)).await;
}

#[tokio::test]
async fn a_roll_that_is_lost_with_the_publication_is_written_again() {
    lose_the_roll(|name| format!("DROP PUBLICATION {name}")).await;
}

#[tokio::test]
async fn a_roll_that_is_lost_to_another_comment_is_written_again() {
    lose_the_roll(|name| format!("COMMENT ON PUBLICATION {name} IS 'for the caches'")).await;
}

#[tokio::test]
async fn a_node_that_is_struck_off_acknowledges_no_commit_while_the_roll_is_lost() {
    let pair = Pair::start(4).await;
    let admin = pair.direct("postgres").await;
    run(&pair.through(0, "app").await, TABLE).await;
    let (name, old) = (publication(&admin).await, until_all_are_entered(&pair, 4).await);
    let comment = format!("COMMENT ON PUBLICATION {name} IS");
    let mut losses = Vec::new();
    for loss in [
        format!("{comment} 'for the caches'"),
        format!("ALTER PUBLICATION {name} OWNER TO postgres"),
        format!("DROP PUBLICATION {name}"),
        // As from a dump.
        format!("SET ROLE follower; CREATE PUBLICATION {name}; {comment} '{old}'"),
    ] {
        losses.push((loss, pair.through(3, "app").await));
    }
    retire(&pair, 3).await;
    until_roll(&pair, has_retired).await;
    reader(&pair, 0).await;
    pause(&pair, 0..3).await;
    pair.cluster.signal(3, Signal::CONT);
    let mut said = Vec::new();
    for (loss, writer) in losses {
        run(&admin, &loss).await;
        said.push(answer(&writer, "UPDATE t SET n = n + 1").await);
    }
    (0..3).for_each(|node| pair.cluster.signal(node, Signal::CONT));
    assert_eq!(said, ["08006"; 4]);
}

#[tokio::test]
async fn the_last_node_commits_after_a_loss_of_the_roll_and_with_a_roll_that_it_cannot_write() {
    let pair = Pair::start(3).await;
    let (writer, admin) = (pair.through(2, "app").await, pair.direct("postgres").await);
    run(&writer, TABLE).await;
    until_all_are_entered(&pair, 3).await;
    expect_acknowledgement(&pair, &writer).await;

    reader(&pair, 0).await;
    let name = publication(&admin).await;
    let erase = format!("COMMENT ON PUBLICATION {name} IS NULL");
    run(&admin, &erase).await;
    until_all_are_entered(&pair, 3).await;
    expect_acknowledgement(&pair, &writer).await;

    run(&admin, &format!("ALTER PUBLICATION {name} OWNER TO postgres; {erase}")).await;
    let log = pair.cluster.describe(2, "data_dir") + ".log";
    let has_seen = || read_to_string(&log).unwrap().contains("it belongs to another role");
    until("the node to see that", async || has_seen()).await;
    expect_acknowledgement(&pair, &writer).await;
}

/// The follower cannot start there, so no new term tells the nodes to check the roll.
#[tokio::test]
async fn a_strike_that_a_promoted_standby_lacks_is_written_again_once_a_member_reaches_it() {
    let (mut pair, mut failover) = Failover::start(4).await;
    until_all_are_entered(&pair, 4).await;
    failover.copy(&pair);
    retire(&pair, 3).await;
    until_roll(&pair, has_retired).await;
    reader(&pair, 0).await;
    pair.postgres.stop();
    failover.other.resume();
    let admin = failover.promote(&mut pair).await;
    run(&admin, "ALTER ROLE follower NOREPLICATION").await;
    failover.lead_to(&pair.postgres);
    until_roll(&pair, has_retired).await;

    pause(&pair, 0..3).await;
    pair.cluster.signal(3, Signal::CONT);
    let said = answer(&pair.through(3, "app").await, "UPDATE t SET n = 1").await;
    (0..3).for_each(|node| pair.cluster.signal(node, Signal::CONT));
    assert_eq!(said, "08006");
}

#[tokio::test]
async fn the_last_node_commits_to_a_standby_that_was_promoted_without_the_rest() {
    let (mut pair, mut failover) = Failover::start(3).await;
    until_all_are_entered(&pair, 3).await;
    failover.copy(&pair);
    (0..2).for_each(|node| pair.cluster.kill(node));
    pair.postgres.stop();
    failover.other.resume();
    failover.promote(&mut pair).await;
    failover.lead_to(&pair.postgres);
    let writer = pair.through(2, "app").await;
    assert_eq!(answer(&writer, "UPDATE t SET n = 1 RETURNING n").await, "1");
    assert_eq!(answer(&writer, READ).await, "1");
}

#[tokio::test]
async fn no_outage_is_served_without_a_node_that_could_not_be_struck_off() {
    let pair = Pair::start(4).await;
    let writer = pair.through(3, "app").await;
    run(&writer, TABLE).await;
    until_all_are_entered(&pair, 4).await;
    let _locker = hold_the_roll(&pair).await;
    retire(&pair, 3).await;
    expect_no_outage_served(&pair, writer, || pair.cluster.signal(3, Signal::CONT)).await;
}

#[tokio::test]
async fn no_outage_is_served_by_a_machine_that_could_not_strike_off_the_one_it_replaced() {
    let (pair, ports) = (Pair::start(3).await, Ports::claim());
    run(&pair.through(0, "app").await, TABLE).await;
    let (old, writer) = stand_in(&pair, &ports).await;
    let _locker = hold_the_roll(&pair).await;
    replace_the_stand_in(&pair);
    expect_no_outage_served(&pair, writer, || old.signal(Signal::CONT)).await;
}

#[tokio::test]
async fn a_session_that_outlives_the_following_commits_through_the_last_node() {
    let pair = Pair::start(3).await;
    let writer = pair.through(2, "app").await;
    run(&writer, TABLE).await;
    succeed(&mut tool(&pair.cluster, "unfollow"));
    until("the news", async || connect(&pair.cluster.url(2)).await.is_ok()).await;
    expect_acknowledgement(&pair, &writer).await;
}

/// Such is the roll of a cluster whose disks have been put back.
#[tokio::test]
async fn a_member_is_not_held_to_the_roll_of_a_history_that_is_lost() {
    let pair = Pair::start(3).await;
    let admin = pair.direct("postgres").await;
    run(&pair.through(0, "app").await, TABLE).await;
    let (id, name) = (id_of(&pair, 2), publication(&admin).await);
    pair.cluster.kill(2);
    let lost = format!(r#"{{"retired":[{id}],"started":{{"{id}":1000000}}}}"#);
    run(&admin, &format!("COMMENT ON PUBLICATION {name} IS '{lost}'")).await;
    pair.cluster.up();
    until_roll(&pair, |roll| !has_retired(roll)).await;
    expect_acknowledgement(&pair, &pair.through(2, "app").await).await;
}

#[tokio::test]
async fn a_drain_and_a_restart_stop_neither_the_last_nodes_commits_nor_reads_in_an_outage() {
    let pair = Pair::start(4).await;
    run(&pair.through(0, "app").await, TABLE).await;
    let ids = [0, 1, 2].map(|node| id_of(&pair, node));
    retire(&pair, 3).await;
    let is_whole = |roll: &Value| has_retired(roll) && ids.iter().all(|id| has_started(roll, id));
    let before = until_roll(&pair, is_whole).await;
    pair.cluster.kill(3);
    pair.cluster.kill(2);
    let _restarted = Running(pair.cluster.start_node(2));
    let writer = once_started(pair.cluster.port(2)).await;
    until_roll(&pair, |roll| *roll != before).await;
    expect_acknowledgement(&pair, &writer).await;

    reader(&pair, 2).await;
    let mut readers = Vec::new();
    for _ in 0..30 {
        readers.push(reader(&pair, 0).await);
    }
    pair.postgres.stop();
    // Every lease has then ended. One that reads before the nodes have agreed loses its session.
    sleep(Duration::from_secs(3)).await;
    while answer(&readers.pop().expect("one should be served"), READ).await != "0" {
        sleep(Duration::from_secs(1)).await;
    }
}

/// The follower is held up before its first look, so it never sees the comment that is erased.
#[tokio::test]
async fn a_roll_that_is_lost_before_the_follower_has_seen_it_is_written_again() {
    let pair = Pair::start(1).await;
    let (admin, locker) = (pair.direct("postgres").await, pair.direct("postgres").await);
    run(&pair.through(0, "app").await, TABLE).await;
    let before = until_all_are_entered(&pair, 1).await;
    pair.cluster.kill(0);
    run(&locker, "BEGIN; LOCK pg_enum").await;
    let _restarted = Running(pair.cluster.start_node(0));
    until_roll(&pair, |roll| *roll != before).await;
    // Time for the check that the new term brings. A busy machine can only hide the fault.
    sleep(Duration::from_secs(2)).await;
    let name = publication(&admin).await;
    run(&admin, &format!("COMMENT ON PUBLICATION {name} IS NULL")).await;
    run(&locker, "COMMIT").await;
    until_all_are_entered(&pair, 1).await;
}

#[tokio::test]
async fn the_last_node_commits_if_the_owner_of_the_publication_may_not_comment() {
    let pair = Pair::prepare(3, "").await;
    let bar = "CREATE FUNCTION bar() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''barred''; END';
        CREATE EVENT TRIGGER bar ON ddl_command_start WHEN TAG IN ('COMMENT') EXECUTE FUNCTION bar()";
    run(&pair.direct("postgres").await, bar).await;
    succeed(pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]));
    let writer = pair.through(2, "app").await;
    run(&writer, TABLE).await;
    let log = pair.cluster.describe(2, "data_dir") + ".log";
    until("the refusal", async || read_to_string(&log).unwrap().contains("barred")).await;
    expect_acknowledgement(&pair, &writer).await;
}
