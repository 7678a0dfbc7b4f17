//! The cluster leaves a primary only with proof, or on the operator's word.

use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use tokio_postgres::Client;
use tributary_testkit::Postgres;

use super::failover::{Failover, expect_followed, until_each_node_relays, with_both_hosts};
use super::operations::{READ, complaint, tool};
use super::{Pair, answer, run, until};
use crate::cluster::{connect, succeed};
use crate::raw::{Raw, encode, message};

/// The URL's other host has been promoted, and the primary has since set the value to 1.
async fn forked() -> (Pair, Failover) {
    let (pair, failover) = with_both_hosts().await;
    let copy = connect(&url_of(&failover.other, "postgres")).await.unwrap();
    until("the standby to have the table", async || answer(&copy, READ).await == "0").await;
    assert_eq!(answer(&copy, "SELECT pg_promote()").await, "t");
    let client = pair.through(0, "app").await;
    run(&client, "UPDATE t SET n = 1").await;
    pair.expect_cached(&client, READ, "1").await;
    (pair, failover)
}

fn url_of(postgres: &Postgres, user: &str) -> String {
    format!("postgres://{user}@127.0.0.1:{}/app", postgres.port())
}

fn follow(pair: &Pair, url: &str) -> Command {
    tool(&pair.cluster, &format!("follow {url}"))
}

async fn shut_out_the_follower(admin: &Client) {
    run(admin, "ALTER ROLE follower CONNECTION LIMIT 0").await;
    let end = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'follower'";
    run(admin, end).await;
}

/// The cluster must stay with the pair's server, and come to say that the other has been promoted.
async fn expect_to_wait(pair: &Pair, other: &Postgres) {
    until("the operator to be told", async || {
        let status =
            String::from_utf8(tool(&pair.cluster, "status").output().unwrap().stdout).unwrap();
        assert!(!status.contains(&format!(":{}/app", other.port())), "{status}");
        let alerts = |node| pair.cluster.metric(node, "tributary_follow_awaits_operator") == 1.0;
        status.contains(&format!(":{} has been promoted", other.port())) && (0..3).any(alerts)
    })
    .await;
}

#[tokio::test]
async fn a_primary_that_has_no_room_for_the_follower_is_not_left() {
    let (pair, failover) = forked().await;
    let (admin, reader) = (pair.direct("postgres").await, pair.through(0, "app").await);
    pair.expect_cached(&reader, READ, "1").await;
    shut_out_the_follower(&admin).await;
    expect_to_wait(&pair, &failover.other).await;
    assert!(
        complaint(follow(&pair, &failover.url_of_both(&pair))).contains("too many connections")
    );
    run(&pair.through(1, "app").await, "UPDATE t SET n = n + 1").await;
    assert_eq!([answer(&reader, READ).await, answer(&admin, READ).await], ["2", "2"]);
    run(&admin, "ALTER ROLE follower CONNECTION LIMIT -1").await;
    expect_followed(&pair, "2").await;
}

#[tokio::test]
async fn a_primary_that_restarts_is_not_left_for_a_copy_that_lacks_its_writes() {
    let (pair, failover) = forked().await;
    pair.postgres.stop();
    expect_to_wait(&pair, &failover.other).await;
    let said = complaint(follow(&pair, &failover.url_of_both(&pair)));
    assert!(said.contains("may lack acknowledged writes"), "{said}");
    pair.postgres.resume();
    expect_followed(&pair, "1").await;
}

#[tokio::test]
async fn an_earlier_timeline_is_never_gone_back_to() {
    let (mut pair, mut failover) = forked().await;
    std::mem::swap(&mut pair.postgres, &mut failover.other);
    succeed(&mut follow(&pair, &pair.upstream_url("follower")));
    expect_followed(&pair, "0").await;
    pair.postgres.stop();
    assert!(complaint(follow(&pair, &failover.url_of_both(&pair))).contains("cannot reach"));
    let said = complaint(follow(&pair, &url_of(&failover.other, "follower")));
    assert!(said.contains("earlier timeline"), "{said}");
    pair.postgres.resume();
    expect_followed(&pair, "100").await;
}

#[tokio::test]
async fn a_running_primary_is_not_left_while_a_node_could_go_on_writing_to_it() {
    let (pair, failover) = forked().await;
    let url = url_of(&failover.other, "follower");
    pair.cluster.kill(2);
    let said = complaint(follow(&pair, &url));
    assert!(
        said.contains(&format!("{} is out of reach", pair.cluster.describe(2, "peer"))),
        "{said}"
    );
    pair.postgres.stop();
    succeed(&mut follow(&pair, &url));
    pair.expect_cached(&pair.through(0, "app").await, READ, "0").await;
}

#[tokio::test]
async fn a_write_that_the_old_primary_finishes_after_a_move_is_not_acknowledged() {
    let (pair, failover) = forked().await;
    let (writer, admin) = (pair.through(1, "app").await, pair.direct("postgres").await);
    run(&admin, "SELECT pg_advisory_lock(1)").await;
    let moving = async {
        let waiting = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
        until("the write to wait", async || answer(&admin, waiting).await == "1").await;
        succeed(&mut follow(&pair, &url_of(&failover.other, "follower")));
        run(&admin, "SELECT pg_advisory_unlock(1)").await;
    };
    let write = answer(&writer, "UPDATE t SET n = 7 FROM pg_advisory_lock(1) RETURNING n");
    assert_eq!(tokio::join!(write, moving).0, "57P01");
}

#[tokio::test]
async fn a_primary_that_has_become_a_standby_of_another_host_is_left_unasked() {
    rejoin_as_a_standby("").await;
}

#[tokio::test]
async fn a_primary_that_rejoins_without_its_slots_is_left_unasked() {
    rejoin_as_a_standby("rm -r data/pg_replslot/*;").await;
}

async fn rejoin_as_a_standby(preparation: &str) {
    let (mut pair, mut failover) = with_both_hosts().await;
    let standby = connect(&url_of(&failover.other, "postgres")).await.unwrap();
    until("the standby to have the table", async || answer(&standby, READ).await == "0").await;
    // It sends all its log before it stops.
    pair.postgres.stop();
    failover.promote(&mut pair).await;
    let primary = format!("primary_conninfo = '{}'", pair.postgres.connection_string());
    // The follower first sees it when it is on the new timeline.
    let is_hidden = !preparation.is_empty();
    is_hidden.then(|| pair.cluster.down());
    failover.other.shell(&format!(
        "{preparation} touch data/standby.signal; echo \"{primary}\" >> data/postgresql.auto.conf"
    ));
    failover.other.resume();
    if is_hidden {
        let rejoined = connect(&url_of(&failover.other, "postgres")).await.unwrap();
        run(&standby, "CREATE TABLE later ()").await;
        until("it to catch up", async || answer(&rejoined, "TABLE later").await.is_empty()).await;
        pair.cluster.up();
    }
    let address = format!(":{}/app", pair.postgres.port());
    until("the move", async || succeed(&mut tool(&pair.cluster, "status")).contains(&address))
        .await;
    failover.other.stop();
    until_each_node_relays(&pair).await;
    expect_followed(&pair, "0").await;
}

#[tokio::test]
async fn a_timeline_that_was_never_streamed_is_not_left_for_an_earlier_one() {
    let (pair, failover) = forked().await;
    let admin = connect(&url_of(&failover.other, "postgres")).await.unwrap();
    run(&admin, "ALTER SYSTEM SET max_slot_wal_keep_size = -1").await;
    run(&admin, "SELECT pg_reload_conf()").await;
    succeed(&mut follow(&pair, &url_of(&failover.other, "follower")));
    let said = complaint(follow(&pair, &pair.upstream_url("follower")));
    assert!(said.contains("earlier timeline"), "{said}");
}

#[tokio::test]
async fn a_primary_that_ran_on_unwatched_is_not_left_by_the_same_url() {
    let (pair, failover) = with_both_hosts().await;
    let admin = pair.direct("postgres").await;
    shut_out_the_follower(&admin).await;
    run(&admin, "UPDATE t SET n = 1").await;
    let copy = connect(&url_of(&failover.other, "postgres")).await.unwrap();
    until("the standby to pass the follower", async || answer(&copy, READ).await == "1").await;
    assert_eq!(answer(&copy, "SELECT pg_promote()").await, "t");
    run(&pair.through(0, "app").await, "UPDATE t SET n = 2").await;
    run(&copy, "ALTER ROLE follower CONNECTION LIMIT -1").await;
    let status = || succeed(&mut tool(&pair.cluster, "status"));
    until("a refusal", async || status().contains("too many connections")).await;
    pair.postgres.stop();
    let said = complaint(follow(&pair, &failover.url_of_both(&pair)));
    assert!(said.contains("may lack acknowledged writes"), "{said}");
}

#[tokio::test]
async fn a_primary_that_died_while_the_follower_heard_nothing_is_not_left_by_the_same_url() {
    let (pair, failover) = with_both_hosts().await;
    let admin = pair.direct("postgres").await;
    let pids = answer(&admin, "SELECT pid FROM pg_stat_activity WHERE usename = 'follower'").await;
    let signal = |signal| {
        let pids = pids.split(';').filter_map(|pid| Pid::from_raw(pid.parse().ok()?));
        pids.for_each(|pid| _ = kill_process(pid, signal));
    };
    signal(Signal::STOP);
    run(&admin, "UPDATE t SET n = 1").await;
    let copy = connect(&url_of(&failover.other, "postgres")).await.unwrap();
    until("the standby to pass the follower", async || answer(&copy, READ).await == "1").await;
    assert_eq!(answer(&copy, "SELECT pg_promote()").await, "t");
    run(&admin, "UPDATE t SET n = 2 FROM pg_sleep(1.5)").await;
    signal(Signal::QUIT);
    pair.postgres.shell("kill -QUIT $(head -1 data/postmaster.pid)");
    signal(Signal::CONT);
    pair.postgres.shell("while [ -e data/postmaster.pid ]; do sleep 0.05; done");
    let said = complaint(follow(&pair, &failover.url_of_both(&pair)));
    assert!(said.contains("may lack acknowledged writes"), "{said}");
}

#[tokio::test]
async fn a_node_that_is_cut_off_stops_relaying_once_it_sees_the_slot_on_a_later_primary() {
    let (pair, failover) = forked().await;
    pair.cluster.down();
    crate::cluster::succeed(pair.cluster.up_command().args(super::MINORITY));
    let (writer, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    [1, 2].into_iter().for_each(|node| pair.cluster.kill(node));
    // A promoted copy proves nothing. These take a second each.
    for _ in 0..4 {
        run(&writer, "UPDATE t SET n = 2").await;
    }
    // This is what the rest of the cluster does there, once it has been moved.
    let slot = answer(&admin, "SELECT pubname FROM pg_publication").await;
    let moved = connect(&url_of(&failover.other, "postgres")).await.unwrap();
    run(&moved, &format!("SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')")).await;
    let mut stream = Raw::open(failover.other.port());
    let startup = b"\0\x03\0\0user\0follower\0database\0app\0replication\0database\0\0";
    stream.send(&message(0, startup)[1..]);
    stream.read_through("Z");
    let options = format!("(proto_version '1', publication_names '{slot}')");
    stream.send(&encode(&format!("Query START_REPLICATION SLOT {slot} LOGICAL 0/0 {options}")));
    stream.read_through("W");

    until("a refusal", async || !answer(&writer, "UPDATE t SET n = 2").await.is_empty()).await;
    let url = format!("postgres://app@127.0.0.1:{}/app", pair.cluster.port(0));
    if let Ok(late) = connect(&url).await {
        answer(&late, "UPDATE t SET n = 3").await;
    }
    assert_eq!(answer(&admin, READ).await, "2");
}
