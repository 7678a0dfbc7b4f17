//! Reads and commits while a node has no lease.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use tokio::time::sleep;
use tokio_postgres::Client;

use super::failover::Failover;
use super::operations::{READ, TABLE, tool};
use super::{Pair, answer, run, until};
use crate::cluster::{connect, succeed};
use crate::directories::status_of;

/// Beyond the documented bound, which holds however slow the machine is.
const LAPSE: Duration = Duration::from_millis(1100);

/// A session of node 0 whose last read came from a cache.
async fn reader(pair: &Pair, user: &str, staleness: &str) -> Client {
    let reader = pair.through(0, user).await;
    run(&reader, &format!("SET tributary.max_staleness = '{staleness}'")).await;
    pair.expect_cached(&reader, READ, "0").await;
    reader
}

fn is_ready(pair: &Pair) -> bool {
    status_of(&pair.cluster.describe(0, "http"), "/readyz", "localhost") == Some(200)
}

#[tokio::test]
async fn without_a_lease_only_a_session_that_allows_it_is_answered() {
    let pair = Pair::start_tolerant(3).await;
    run(&pair.through(0, "app").await, TABLE).await;
    let mut strict = vec![pair.through(0, "app").await];
    pair.expect_cached(&strict[0], READ, "0").await;
    for staleness in ["0", "soon", "1s"] {
        strict.push(reader(&pair, "app", staleness).await);
    }
    let tolerant = reader(&pair, "app", "1h").await;
    assert!(is_ready(&pair));
    pair.postgres.stop();
    sleep(LAPSE).await;
    for reader in &strict {
        assert_ne!(answer(reader, READ).await, "0");
    }
    assert_eq!(answer(&tolerant, READ).await, "0");
    assert!(!is_ready(&pair));
    pair.postgres.resume();
    until("the node to be ready", async || is_ready(&pair)).await;
}

#[tokio::test]
async fn a_session_is_allowed_no_more_than_its_node() {
    for (flag, limit) in [("0", LAPSE), ("3s", Duration::from_secs(3))] {
        let pair = Pair::start_with(1, &["--max-staleness", flag]).await;
        run(&pair.through(0, "app").await, TABLE).await;
        let reader = reader(&pair, "app", "1h").await;
        pair.postgres.stop();
        let stopped = Instant::now();
        until("the answers to stop", async || {
            let (age, is_answered) = (stopped.elapsed(), answer(&reader, READ).await == "0");
            assert!(!is_answered || age < limit, "an answer was {age:?} old");
            !is_answered
        })
        .await;
    }
}

#[tokio::test]
async fn a_revoke_is_no_later_than_an_answer_may_be() {
    let pair = Pair::start_tolerant(1).await;
    let (app, admin) = (pair.direct("app").await, pair.direct("postgres").await);
    run(&pair.through(0, "app").await, TABLE).await;
    run(&app, "CREATE ROLE guest LOGIN; GRANT SELECT ON t TO guest").await;
    let (strict, tolerant) =
        (reader(&pair, "guest", "0").await, reader(&pair, "guest", "2s").await);
    // The follower's probe now waits, so no barrier passes.
    run(&admin, "BEGIN; LOCK pg_enum").await;
    run(&app, "REVOKE SELECT ON t FROM guest").await;
    for reader in [strict, tolerant] {
        sleep(LAPSE).await;
        assert_eq!(answer(&reader, READ).await, "42501");
    }
    // It can relay, so it stays in service.
    assert!(is_ready(&pair));
}

#[tokio::test]
async fn a_session_that_allows_old_answers_still_only_moves_forward() {
    let pair = Pair::start_tolerant(1).await;
    run(&pair.through(0, "app").await, TABLE).await;
    let [idle, writer, looker, heir] = [(); 4].map(|()| reader(&pair, "app", "1h"));
    let (idle, writer, looker, heir) = (idle.await, writer.await, looker.await, heir.await);
    let admin = pair.direct("postgres").await;
    run(&admin, "BEGIN; LOCK pg_enum").await;
    run(&writer, "UPDATE t SET n = 1").await;
    assert_eq!(answer(&idle, READ).await, "0");
    assert_eq!(answer(&looker, "SELECT max(n) FROM t").await, "1");
    let token = answer(&writer, "SHOW tributary.token").await;
    run(&heir, &format!("SET tributary.token = '{token}'")).await;
    for client in [writer, looker, heir] {
        assert_eq!(answer(&client, READ).await, "1");
    }
}

#[tokio::test]
async fn a_node_that_is_left_alone_answers_a_session_that_allows_it() {
    let pair = Pair::start_tolerant(3).await;
    run(&pair.through(0, "app").await, TABLE).await;
    let tolerant = reader(&pair, "app", "1h").await;
    // By then it is a hit on this node.
    for _ in 0..10 {
        pair.expect_cached(&tolerant, READ, "0").await;
    }
    pair.postgres.stop();
    (1..3).for_each(|node| pair.cluster.kill(node));
    sleep(3 * LAPSE).await;
    assert_eq!(answer(&tolerant, READ).await, "0");
}

/// Commits through node 2 while no other is running.
async fn expect_acknowledgement(pair: &Pair, writer: &Client) {
    (0..2).for_each(|node| pair.cluster.signal(node, Signal::STOP));
    // It then holds no lease, and no voter's word.
    sleep(LAPSE).await;
    let said = answer(writer, "UPDATE t SET n = 0 RETURNING n").await;
    (0..2).for_each(|node| pair.cluster.signal(node, Signal::CONT));
    assert_eq!(said, "0");
}

#[tokio::test]
async fn the_last_node_commits_while_following_and_in_a_session_that_outlives_that() {
    let pair = Pair::start_with(3, &super::MINORITY).await;
    let writer = pair.through(2, "app").await;
    run(&writer, TABLE).await;
    expect_acknowledgement(&pair, &writer).await;
    pair.expect_cached(&pair.through(0, "app").await, READ, "0").await;
    succeed(&mut tool(&pair.cluster, "unfollow"));
    until("the news", async || connect(&pair.cluster.url(2)).await.is_ok()).await;
    expect_acknowledgement(&pair, &writer).await;
}

#[tokio::test]
async fn the_last_node_commits_to_a_standby_that_was_promoted_without_the_rest() {
    let (mut pair, mut failover) = Failover::start(3).await;
    pair.cluster.down();
    succeed(pair.cluster.up_command().args(super::MINORITY));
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
async fn an_owner_that_allows_old_answers_needs_no_word_from_a_lost_postgresql() {
    let pair = Pair::start_with(1, &[super::TOLERANT, super::BLIND].concat()).await;
    let (client, count) = (pair.through(0, "app").await, "SELECT count(*) FROM t");
    run(&pair.direct("postgres").await, "REVOKE pg_read_all_settings FROM follower").await;
    run(&client, &format!("{TABLE}; CREATE CACHE total AS {count}")).await;
    let reader = reader(&pair, "app", "1h").await;
    pair.postgres.stop();
    sleep(LAPSE).await;
    assert_eq!(answer(&reader, count).await, "1");
}
