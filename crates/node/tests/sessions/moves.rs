//! An overloaded node ends connections so that their clients go elsewhere, but only those that can.

use tokio::time::sleep;
use tributary_host::Traffic;
use tributary_host::memory::Conditions;

use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn set_waits(nodes: &[Node], millis: [u64; 3]) {
    for (node, millis) in nodes.iter().zip(millis) {
        let queueing = Some(Duration::from_millis(millis));
        node.host.set_traffic(Traffic { queueing, idle: 0.5, ..Traffic::default() });
    }
}

fn start_probing(node: &Node) {
    let gateway = node.gateway.clone();
    node.host.spawn(async move {
        loop {
            gateway.weight();
            sleep(SECOND).await;
        }
    });
}

/// Sends `sql(turn)` ten times a second. Returns how many succeeded, if the node then ended the connection.
async fn ended_after(mut client: DuplexStream, sql: impl Fn(u32) -> String) -> Option<u32> {
    for turn in 0..300 {
        send(&mut client, b'Q', &format!("{}\0", sql(turn))).await;
        if let (b'E', error) = receive(&mut client, b"EZ").await {
            assert!(error.contains("FATAL") && error.contains("57P01"), "{error}");
            assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
            return Some(turn);
        }
        sleep(SECOND / 10).await;
    }
    None
}

#[tokio::test(start_paused = true)]
async fn only_sessions_that_hold_nothing_are_ended_and_what_they_send_next_is_not_run() {
    let (_network, nodes) = start(21).await;
    let holding = async |sql: &str| {
        let mut client = connect(&nodes[0]).await;
        assert_eq!(state_of(&mut client, sql).await, "");
        client
    };
    let reading = |client| ended_after(client, |_| COUNT.into());
    let holders = [
        holding("BEGIN").await,
        holding("SELECT pg_advisory_lock(1)").await,
        holding("DECLARE c CURSOR WITH HOLD FOR SELECT 1").await,
        holding("WATCH CACHE votes_for (1)").await,
    ]
    .map(reading);
    let reader = reading(holding("SET idle_session_timeout = '1h'").await);
    let vote = |voter| format!("INSERT INTO votes VALUES (2, {voter})");
    let writer = ended_after(connect(&nodes[0]).await, vote);
    set_waits(&nodes, [20, 0, 0]);
    nodes.iter().for_each(start_probing);
    let (holders, reader, writer) =
        tokio::join!(futures::future::join_all(holders), reader, writer);
    assert_eq!((holders, reader.is_some()), (vec![None; 4], true));
    let count = run(&mut nodes[1].gateway.session(), UNCACHED_COUNT).await;
    assert_eq!(count, Value::Int(writer.unwrap().into()));
    assert_eq!([0, 1].map(|at| nodes[at].gateway.weight()), [0, 100]);
    set_waits(&nodes, [0, 0, 0]);
    sleep(8 * SECOND).await;
    assert!((1..100).contains(&nodes[0].gateway.weight()));
}

#[tokio::test(start_paused = true)]
async fn none_is_ended_when_all_are_overloaded_or_a_balancer_is_missing() {
    for (waits, probed) in [([20, 20, 20], 0..3), ([20, 0, 0], 1..3), ([20, 0, 0], 0..1)] {
        let (_network, nodes) = start(22).await;
        set_waits(&nodes, waits);
        nodes[probed].iter().for_each(start_probing);
        assert_eq!(ended_after(connect(&nodes[0]).await, |_| COUNT.into()).await, None);
        assert_eq!(nodes[0].gateway.weight(), 100);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_too_slow_for_a_lease_moves_its_clients_although_no_request_lies_in_a_socket()
 {
    let (network, nodes) = start(23).await;
    set_waits(&nodes, [0, 0, 0]);
    nodes.iter().for_each(start_probing);
    let client = connect(&nodes[2]).await;
    let far = Conditions { delay: SECOND / 5, ..Conditions::default() };
    for other in &nodes[..2] {
        let (slow, other) = (nodes[2].host.address(), other.host.address());
        network.set_link_conditions(slow, other, far);
        network.set_link_conditions(other, slow, far);
    }
    assert!(ended_after(client, |_| COUNT.into()).await.is_some());
    // Nor does it ask for more once it has none.
    for _ in 0..20 {
        assert_eq!([0, 1, 2].map(|at| nodes[at].gateway.weight()), [100, 100, 0]);
        sleep(SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_is_not_ended_while_its_pool_sets_it_up() {
    let (_network, nodes) = start(24).await;
    let mut preparing = connect(&nodes[0]).await;
    set_waits(&nodes, [20, 0, 0]);
    nodes.iter().for_each(start_probing);
    for turn in 0..100 {
        send(&mut preparing, b'P', &format!("s{turn}\0{COUNT}\0\0\0")).await;
        send(&mut preparing, b'S', "").await;
        assert_eq!(receive(&mut preparing, b"EZ").await.0, b'Z');
        sleep(SECOND / 10).await;
    }
    assert_eq!(nodes[0].gateway.weight(), 0);
    let answered = ended_after(connect(&nodes[0]).await, |_| COUNT.into()).await;
    assert!(answered.is_some_and(|it| it >= 45), "{answered:?}");
}
