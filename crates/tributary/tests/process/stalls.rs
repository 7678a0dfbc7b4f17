//! A node that wakes from a pause runs nothing for the clients that left meanwhile.

use std::fs;
use std::net::Shutdown;
use std::time::Duration;

use rustix::process::Signal;

use crate::budgets::{await_connections, run, start};
use crate::cluster::Cluster;
use crate::raw::{Raw, encode};

/// Returns once every thread has stopped. On a busy machine, some run on for long after the signal.
fn pause(cluster: &Cluster) {
    cluster.signal(0, Signal::STOP);
    let threads = format!("/proc/{}/task", cluster.describe(0, "pid"));
    let runs = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| !stat.contains(") T "))
    };
    let has_stopped = |_| !fs::read_dir(&threads).unwrap().flatten().any(runs);
    let wait = |_: &u32| std::thread::sleep(Duration::from_millis(10));
    assert!((0..6000).inspect(wait).any(has_stopped));
}

/// Dropping it would send nothing while a child that another test has just forked shares the socket.
fn leave(client: Raw) {
    client.stream.shutdown(Shutdown::Both).unwrap();
}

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
    pause(&cluster);
    std::thread::sleep(Duration::from_millis(500));
    for (mut leaver, lines) in leavers.into_iter().zip(last_words) {
        lines.iter().for_each(|line| leaver.send(&encode(line)));
        leave(leaver);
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
    pause(&cluster);
    std::thread::sleep(Duration::from_millis(100));
    leaver.send(&encode("Query INSERT INTO t VALUES (1)"));
    leave(leaver);
    cluster.signal(0, Signal::CONT);
    await_connections(&cluster, 1);
    run(&mut stayer, "INSERT INTO t VALUES (1)");
}
