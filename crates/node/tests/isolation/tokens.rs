//! A client that moves between connections neither misses its writes nor has them overtaken.

use std::time::Duration;

use tokio::time::sleep;
use tributary_epoch::Epoch;
use tributary_host::memory::{Conditions, Network};
use tributary_node::Node;

use crate::stage::tell;
use crate::told::sessions;
use crate::wire::Connection;

const SHOW: &str = "SHOW tributary.token";
const COUNT: &str = "SELECT count(*) FROM sessions";

fn delayed(millis: u64) -> Conditions {
    Conditions { delay: Duration::from_millis(millis), ..Conditions::default() }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_timed_out_does_not_land_on_a_later_one() {
    let (network, nodes) = sessions().await;
    let (mut near, mut far) = (Connection::to(&nodes[0]).await, Connection::to(&nodes[2]).await);
    near.ok("INSERT INTO sessions SELECT g, 0 FROM generate_series(1, 8) g").await;
    far.ok("SET statement_timeout = 200").await;
    let slow_down = |millis| {
        for node in &nodes[..2] {
            let (from, to) = (nodes[2].host.address(), node.host.address());
            network.set_link_conditions(from, to, delayed(millis));
        }
    };
    let mut in_doubt = 0;
    // Some of these rows have their leaders on other nodes.
    for id in 1..=8 {
        let set = |owner| format!("UPDATE sessions SET owner = {owner} WHERE id = {id}");
        slow_down(500);
        in_doubt += usize::from(far.query(&set(1)).await.is_err_and(|it| it.starts_with("40003")));
        near.ok(&set(2)).await;
        slow_down(0);
        sleep(Duration::from_secs(5)).await;
    }
    assert!(in_doubt > 0);
    assert_eq!(near.ok("SELECT DISTINCT owner FROM sessions").await, ["2"]);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_hears_everything_late_still_knows_that_a_write_is_too_late() {
    write_past_a_leader_that_lags(sessions().await, Duration::from_millis(600)).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_has_heard_everything_late_for_minutes_knows_it_too() {
    write_past_a_leader_that_lags(sessions().await, Duration::from_secs(100)).await;
}

/// That usually lasts one round trip, which is stretched here by dropping the question.
#[tokio::test(start_paused = true)]
async fn a_leader_that_lags_knows_it_before_a_new_sequencer_has_told_it_the_time() {
    let (network, nodes) = sessions().await;
    nodes.iter().for_each(|node| node.host.screen(|_, name| name != "epoch.time"));
    let leader = nodes[0].cluster.membership().sequencer().leader;
    let leader = nodes.iter().find(|it| Some(it.cluster.node_id()) == leader).unwrap();
    network.pause(leader.host.address());
    sleep(Duration::from_secs(3)).await;
    network.resume(leader.host.address());
    sleep(Duration::from_secs(10)).await;
    write_past_a_leader_that_lags((network, nodes), Duration::from_secs(100)).await;
}

async fn write_past_a_leader_that_lags((network, nodes): (Network, Vec<Node>), since: Duration) {
    let mut in_doubt = 0;
    Connection::to(&nodes[0]).await.ok("INSERT INTO sessions SELECT generate_series(1, 8)").await;
    // Each of these nodes may lead the row's shard.
    for (late, id) in [1, 2].into_iter().flat_map(|late| (1..=8).map(move |id| (late, id))) {
        let slow_down = |millis| {
            for node in [0, 3 - late] {
                let (from, to) = (nodes[node].host.address(), nodes[late].host.address());
                network.set_link_conditions(from, to, delayed(millis));
            }
        };
        let (mut first, mut second) =
            (Connection::to(&nodes[0]).await, Connection::to(&nodes[late]).await);
        first.ok("SET statement_timeout = 100").await;
        let set = |owner| format!("UPDATE sessions SET owner = {owner} WHERE id = {id}");
        slow_down(250);
        sleep(since).await;
        in_doubt +=
            usize::from(first.query(&set(1)).await.is_err_and(|it| it.starts_with("40003")));
        second.ok(&set(2)).await;
        slow_down(0);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(second.ok(&format!("SELECT owner FROM sessions WHERE id = {id}")).await, ["2"]);
    }
    assert!(in_doubt > 0);
}

#[tokio::test(start_paused = true)]
async fn a_token_covers_the_writes_before_it_or_is_refused() {
    let (_network, nodes) = sessions().await;
    let mut client = Connection::to(&nodes[0]).await;
    let epoch = |token: &[String]| {
        nodes[0].cluster.parse_token(token[0].split('.').next().unwrap()).unwrap()
    };
    let shown = client.ok(&format!("INSERT INTO sessions VALUES (1); {SHOW}")).await;
    assert_eq!(epoch(&shown), epoch(&client.ok(SHOW).await));
    for script in [
        format!("INSERT INTO sessions VALUES (2); {SHOW}; SELECT 1"),
        format!("BEGIN; INSERT INTO sessions VALUES (2); {SHOW}"),
        format!("BEGIN; CREATE TABLE t (id int PRIMARY KEY); {SHOW}"),
    ] {
        assert!(client.query(&script).await.is_err_and(|it| it.starts_with("25001")), "{script}");
        client.ok("ROLLBACK").await;
    }
    client.ok(&format!("BEGIN; {COUNT}; {SHOW}; COMMIT")).await;
}

#[tokio::test(start_paused = true)]
async fn a_token_that_is_later_than_the_snapshot_fails_the_transaction() {
    let (_network, nodes) = sessions().await;
    let (mut writer, mut reader) =
        (Connection::to(&nodes[0]).await, Connection::to(&nodes[2]).await);
    let begin = format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {COUNT}");
    reader.ok(&begin).await;
    writer.ok("INSERT INTO sessions VALUES (1)").await;
    let token = writer.ok(SHOW).await.remove(0);
    let set = format!("SELECT set_config('tributary.token', '{token}', false)");
    reader.ok(&set).await;
    assert!(reader.query(COUNT).await.is_err_and(|it| it.starts_with("40001")));
    reader.ok(&format!("ROLLBACK; {begin}; {set}")).await;
    assert_eq!(reader.ok(COUNT).await, ["1"]);
}

#[tokio::test(start_paused = true)]
async fn a_forged_token_costs_one_statement() {
    let (_network, nodes) = sessions().await;
    let mut client = Connection::to(&nodes[2]).await;
    let forged = nodes[0].cluster.token(Epoch(1 << 40));
    for script in [
        format!("SET tributary.token = '{forged}'"),
        format!("SELECT set_config('tributary.token', '{forged}', false); {COUNT}"),
    ] {
        assert!(client.query(&script).await.is_err_and(|it| it.starts_with("22023")), "{script}");
        assert_eq!(client.ok(COUNT).await, ["0"]);
    }
}

#[tokio::test(start_paused = true)]
async fn read_committed_sees_each_commit_even_if_it_is_read_only() {
    for read in ["balance", "balance + 0"] {
        tell(&format!(
            "a BEGIN READ ONLY; SELECT {read} FROM accounts WHERE id = 1 => 100
             b UPDATE accounts SET balance = 7
             a SELECT {read} FROM accounts WHERE id = 1; COMMIT => 7"
        ))
        .await;
    }
}
