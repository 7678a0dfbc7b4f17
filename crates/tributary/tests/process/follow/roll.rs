//! A process that the cluster has gone on without, but that runs on and still has PostgreSQL.
//!
//! It is cut off by never running while the others do.

use std::process::Stdio;
use std::time::Duration;

use rustix::process::Signal;
use tokio::time::sleep;
use tokio_postgres::Client;

use super::operations::{READ, TABLE, tool, until_forgotten};
use super::{Pair, answer, run, until};
use crate::cluster::{Ports, connect, succeed, tributary};
use crate::directories::{Running, node_on};

/// After this long, nothing more is sent to a node that is paused.
const LAST_NEWS: Duration = Duration::from_secs(4);

/// Pauses a node, and drains it by way of another.
async fn retire(pair: &Pair, node: usize) {
    let peer = pair.cluster.describe(node, "peer");
    let status = succeed(&mut tool(&pair.cluster, "status"));
    let mut rows = status.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
    let id = rows.find(|row| row.get(1) == Some(&&*peer)).unwrap()[0];
    pair.cluster.signal(node, Signal::STOP);
    sleep(LAST_NEWS).await;
    succeed(&mut tool(&pair.cluster, &format!("drain --node {id}")));
    until_forgotten(&pair.cluster, &peer).await;
}

/// A session of node 0, whose last read came from a cache after all nodes have had time for the roll.
async fn reader(pair: &Pair) -> Client {
    sleep(Duration::from_secs(2)).await;
    let reader = pair.through(0, "app").await;
    pair.expect_cached(&reader, READ, "0").await;
    reader
}

/// Commits through a process that `wake` lets run while the first three nodes do not. If they then
/// lost PostgreSQL, they would serve the outage without that commit.
async fn expect_no_acknowledgement(pair: &Pair, writer: Client, wake: impl FnOnce()) {
    let admin = pair.direct("postgres").await;
    reader(pair).await;
    (0..3).for_each(|node| pair.cluster.signal(node, Signal::STOP));
    wake();
    let said = answer(&writer, "UPDATE t SET n = 1").await;
    (0..3).for_each(|node| pair.cluster.signal(node, Signal::CONT));
    assert_eq!((&*said, &*answer(&admin, READ).await), ("08006", "1"));
}

#[tokio::test]
async fn a_node_that_is_drained_while_it_is_cut_off_acknowledges_no_commit() {
    let pair = Pair::start(4).await;
    let writer = pair.through(3, "app").await;
    run(&writer, TABLE).await;
    retire(&pair, 3).await;
    expect_no_acknowledgement(&pair, writer, || pair.cluster.signal(3, Signal::CONT)).await;
}

#[tokio::test]
async fn a_machine_that_is_replaced_while_it_is_cut_off_acknowledges_no_commit() {
    let (pair, ports) = (Pair::start(3).await, Ports::claim());
    run(&pair.through(0, "app").await, TABLE).await;
    pair.cluster.kill(2);
    let (node, _) = node_on(&ports, &pair.cluster.dir().join("replaced"));
    let [first, second, name] = [0, 1, 2].map(|node| pair.cluster.describe(node, "peer"));
    let mut command = tributary(&format!("{node} --advertise {name} --join {first},{second}"));
    let old = Running(command.stderr(Stdio::null()).spawn().unwrap());
    let url = format!("postgres://app@127.0.0.1:{}/app", ports.base);
    until("it to join", async || connect(&url).await.is_ok()).await;
    let writer = connect(&url).await.unwrap();
    run(&writer, "UPDATE t SET n = 0").await;
    old.signal(Signal::STOP);
    sleep(LAST_NEWS).await;
    pair.cluster.up();
    expect_no_acknowledgement(&pair, writer, || old.signal(Signal::CONT)).await;
}

#[tokio::test]
async fn a_roll_that_is_lost_with_the_publication_is_written_again() {
    let pair = Pair::start(4).await;
    let (writer, admin) = (pair.through(3, "app").await, pair.direct("postgres").await);
    run(&writer, TABLE).await;
    retire(&pair, 3).await;
    reader(&pair).await;
    let name = answer(&admin, "SELECT pubname FROM pg_publication").await;
    run(&admin, &format!("DROP PUBLICATION {name}")).await;
    reader(&pair).await;
    expect_no_acknowledgement(&pair, writer, || pair.cluster.signal(3, Signal::CONT)).await;
}

#[tokio::test]
async fn no_outage_is_served_without_a_node_that_could_not_be_struck_off() {
    let pair = Pair::start(4).await;
    let (writer, admin) = (pair.through(3, "app").await, pair.direct("postgres").await);
    run(&writer, TABLE).await;
    let name = answer(&admin, "SELECT pubname FROM pg_publication").await;
    let locker = pair.direct("postgres").await;
    run(&locker, &format!("BEGIN; COMMENT ON PUBLICATION {name} IS NULL")).await;
    retire(&pair, 3).await;
    let reader = reader(&pair).await;
    run(&admin, "BEGIN; LOCK pg_enum").await;
    (0..3).for_each(|node| pair.cluster.signal(node, Signal::STOP));
    pair.cluster.signal(3, Signal::CONT);
    run(&writer, "UPDATE t SET n = 1").await;
    pair.postgres.stop();
    (0..3).for_each(|node| pair.cluster.signal(node, Signal::CONT));
    sleep(Duration::from_secs(5)).await;
    assert_ne!(answer(&reader, READ).await, "0");
}

#[tokio::test]
async fn a_drain_and_a_restart_stop_neither_the_last_nodes_commits_nor_reads_in_an_outage() {
    let pair = Pair::start(4).await;
    run(&pair.through(0, "app").await, TABLE).await;
    retire(&pair, 3).await;
    pair.cluster.kill(3);
    pair.cluster.kill(2);
    let _restarted = Running(pair.cluster.start_node(2));
    let url = format!("postgres://app@127.0.0.1:{}/app", pair.cluster.port(2));
    until("it to start", async || connect(&url).await.is_ok()).await;

    let writer = pair.through(2, "app").await;
    (0..2).for_each(|node| pair.cluster.signal(node, Signal::STOP));
    let said = answer(&writer, "UPDATE t SET n = 0 RETURNING n").await;
    (0..2).for_each(|node| pair.cluster.signal(node, Signal::CONT));
    assert_eq!(said, "0");

    let reader = reader(&pair).await;
    pair.postgres.stop();
    sleep(Duration::from_secs(3)).await;
    assert_eq!(answer(&reader, READ).await, "0");
}
