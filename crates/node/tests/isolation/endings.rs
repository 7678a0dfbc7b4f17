//! What becomes of a session that is waiting for its client when it has to end.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::wire::{self, Connection};

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn a_client_that_falls_silent_in_a_large_message_is_idle() {
    let (_network, nodes) = wire::start(0).await;
    let mut client = Connection::to(&nodes[0]).await;
    client.ok("SET idle_in_transaction_session_timeout = '1s'; BEGIN").await;
    client.send_bytes(&[&b"Q\0\x10\0\0"[..], &[b' '; 100_000]].concat()).await;
    assert!(timeout(2 * SECOND, client.farewell()).await.unwrap().starts_with("25P03"));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stops_lets_a_copy_finish() {
    let (_network, nodes) = wire::start(0).await;
    let mut client = Connection::to(&nodes[0]).await;
    client.ok("CREATE TABLE t (id int)").await;
    client.send(b'Q', "COPY t FROM STDIN; SELECT count(*) FROM t\0").await;
    sleep(SECOND).await;
    let finish = async {
        sleep(SECOND).await;
        client.send(b'd', "1\n").await;
        client.send(b'c', "").await;
        client.sync().await
    };
    assert_eq!(tokio::join!(nodes[0].gateway.shut_down(), finish).1, Ok(vec!["1".into()]));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stops_tells_its_clients_that_what_crossed_its_closing_did_not_run() {
    let (_network, nodes) = wire::start(0).await;
    let [mut late, mut open, mut other] = [
        Connection::to(&nodes[0]).await,
        Connection::to(&nodes[0]).await,
        Connection::to(&nodes[1]).await,
    ];
    late.ok("CREATE TABLE t (id int PRIMARY KEY)").await;
    open.ok("BEGIN; INSERT INTO t VALUES (1)").await;
    let cross = async {
        sleep(SECOND / 200).await;
        late.send(b'Q', "INSERT INTO t VALUES (2)\0").await;
        [late.farewell().await, open.farewell().await]
    };
    let (stopped, told) = tokio::join!(timeout(SECOND / 2, nodes[0].gateway.shut_down()), cross);
    assert!(stopped.is_ok() && told.iter().all(|it| it.starts_with("57P01")), "{told:?}");
    other.ok("INSERT INTO t VALUES (1), (2)").await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_across_shards_is_not_tried_again_once_its_session_has_gone() {
    let (network, nodes) = wire::start(0).await;
    let away = nodes.iter().position(|node| node.cluster.relay_parent().is_some()).unwrap();
    let mut other = Connection::to(&nodes[(away + 1) % 3]).await;
    other.ok("CREATE TABLE t (id int PRIMARY KEY)").await;
    let (mut leaver, session) = Connection::with_session(&nodes[away]).await;
    network.isolate(nodes[away].host.address());
    let batch = String::from_iter((1..9).map(|id| format!("INSERT INTO t VALUES ({id});")));
    leaver.send(b'Q', &format!("{batch}\0")).await;
    sleep(SECOND / 10).await;
    session.abort();
    sleep(SECOND).await;
    network.heal();
    sleep(10 * SECOND).await;
    assert_eq!(other.ok("SELECT count(*) FROM t").await, ["0"]);
}

#[tokio::test(start_paused = true)]
async fn nor_is_a_batch_of_a_copy() {
    let (network, nodes) = wire::start(0).await;
    let (mut leaver, session) = Connection::with_session(&nodes[0]).await;
    leaver.ok("CREATE TABLE t (id int)").await;
    leaver.send(b'Q', "SET tributary.copy_in_batches = on; COPY t FROM STDIN\0").await;
    sleep(SECOND).await;
    network.isolate(nodes[0].host.address());
    leaver.send(b'd', &"1\n".repeat(20)).await;
    leaver.send(b'c', "").await;
    sleep(SECOND / 10).await;
    session.abort();
    sleep(6 * SECOND).await;
    network.heal();
    sleep(10 * SECOND).await;
    assert_eq!(Connection::to(&nodes[1]).await.ok("SELECT count(*) FROM t").await, ["0"]);
}

#[tokio::test(start_paused = true)]
async fn no_batch_of_a_copy_appears_once_its_sessions_advisory_lock_has_passed_on() {
    let (_network, nodes) = wire::start(0).await;
    let mut heir = Connection::to(&nodes[1]).await;
    heir.ok("CREATE TABLE t (id int, pad text)").await;
    // Few rows are one batch, and many are a batch for each shard.
    for (rows, pad) in [(20, 1), (40, 10_000)] {
        let data = format!("1\t{}\n", "x".repeat(pad)).repeat(rows);
        for delay in 0..20 {
            let (mut leaver, session) = Connection::with_session(&nodes[0]).await;
            leaver.ok("SET tributary.copy_in_batches = on; SELECT pg_advisory_lock(1)").await;
            leaver.send(b'Q', "COPY t FROM STDIN\0").await;
            let leave = async {
                sleep(SECOND).await;
                leaver.send(b'd', &data).await;
                leaver.send(b'c', "").await;
                sleep(Duration::from_millis(delay)).await;
                session.abort();
            };
            tokio::join!(biased; heir.ok("SELECT pg_advisory_lock(1)"), leave);
            let counted = heir.ok("SELECT count(*) FROM t").await;
            sleep(SECOND).await;
            assert_eq!(heir.ok("SELECT count(*) FROM t").await, counted, "{rows}, {delay} ms");
            heir.ok("SELECT pg_advisory_unlock(1)").await;
        }
    }
}
