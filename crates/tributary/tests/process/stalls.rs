//! A node that wakes from a pause runs nothing for the clients that left meanwhile.

use std::time::Duration;

use rustix::process::Signal;

use crate::budgets::{await_connections, run, start};
use crate::cluster::Cluster;
use crate::raw::encode;

#[test]
fn a_node_that_wakes_writes_only_for_the_clients_that_still_wait() {
    let cluster = Cluster::start(1);
    let mut stayer = start(&cluster);
    run(&mut stayer, "CREATE TABLE t (id int PRIMARY KEY)");
    let long = format!("Query INSERT INTO t VALUES (4) /* {} */", "x".repeat(20_000));
    let last_words = [
        &["Query COMMIT"][..],
        &["Query INSERT INTO t VALUES (2)"],
        &["Run INSERT INTO t VALUES (3)", "Sync"],
        &[&long],
        &["Query DROP TABLE t"],
    ];
    let mut leavers = last_words.map(|_| start(&cluster));
    run(&mut leavers[0], "BEGIN; INSERT INTO t VALUES (1)");
    cluster.signal(0, Signal::STOP);
    std::thread::sleep(Duration::from_millis(500));
    for (mut leaver, lines) in leavers.into_iter().zip(last_words) {
        lines.iter().for_each(|line| leaver.send(&encode(line)));
    }
    stayer.send(&encode("Query BEGIN"));
    std::thread::sleep(Duration::from_millis(200));
    cluster.signal(0, Signal::CONT);
    assert_eq!(stayer.read_through("Z"), ["C BEGIN.", "Z T"]);
    await_connections(&cluster, 1);
    run(&mut stayer, "INSERT INTO t SELECT generate_series(1, 4); COMMIT");
}

#[test]
fn no_write_begins_for_a_client_that_is_known_to_have_left() {
    let cluster = Cluster::start(1);
    let mut stayer = start(&cluster);
    run(&mut stayer, "CREATE TABLE t (id int PRIMARY KEY)");
    let mut leaver = start(&cluster);
    cluster.signal(0, Signal::STOP);
    std::thread::sleep(Duration::from_millis(100));
    leaver.send(&encode("Query INSERT INTO t VALUES (1)"));
    drop(leaver);
    cluster.signal(0, Signal::CONT);
    await_connections(&cluster, 1);
    run(&mut stayer, "INSERT INTO t VALUES (1)");
}
