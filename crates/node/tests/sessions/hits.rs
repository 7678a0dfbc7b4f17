//! A cached read that arrives whole gets the reply of one that arrives in pieces, and is counted once.

use std::sync::Arc;

use tributary_replica::MemoryLog;
use tributary_store::MemoryStore;

use super::*;

/// All that comes up to and with the next `ReadyForQuery`.
async fn reply(client: &mut DuplexStream) -> Vec<(u8, String)> {
    let mut messages: Vec<(u8, String)> = Vec::new();
    while messages.last().is_none_or(|(kind, _)| *kind != b'Z') {
        messages.push(receive(client, b"12TDCEZns").await);
    }
    messages
}

fn reads(node: &Node) -> f64 {
    let total = |name| node.host.metrics().total(name);
    total("tributary_cache_hits_total") + total("tributary_cache_misses_total")
}

#[tokio::test(start_paused = true)]
async fn a_request_gets_one_reply_however_it_arrives() {
    let (_network, nodes) = start(11).await;
    let mut client = connect(&nodes[0]).await;
    assert_eq!(state_of(&mut client, "INSERT INTO votes VALUES (1, 1), (1, 2)").await, "");
    send(&mut client, b'P', "s\0SELECT count(*) FROM votes WHERE thread = $1\0\0\0").await;
    for level in ["read committed", "repeatable read"] {
        let set = format!("SET default_transaction_isolation = '{level}'");
        assert_eq!(state_of(&mut client, &set).await, "");
        for (key, formats, describes) in [
            ("1", "\0\0", false),
            ("1", "\0\x01\0\x01", true),
            ("2", "\0\0", true),
            ("x", "\0\0", true),
            ("1", "\0\x01\0\x07", false),
        ] {
            let bind = format!("\0s\0\0\0\0\x01\0\0\0\x01{key}{formats}");
            let messages = [(b'B', &bind[..]), (b'D', "P\0"), (b'E', "\0\0\0\0\0"), (b'S', "")];
            let mut replies = Vec::new();
            for is_whole in [true, false, true] {
                let before = reads(&nodes[0]);
                for (kind, body) in messages.into_iter().filter(|it| describes || it.0 != b'D') {
                    send(&mut client, kind, body).await;
                    if !is_whole {
                        tokio::time::sleep(Duration::from_millis(1)).await;
                    }
                }
                replies.push((reply(&mut client).await, reads(&nodes[0]) - before));
            }
            assert!(replies.iter().all(|it| *it == replies[1]), "{level}, {key}: {replies:?}");
            assert_eq!(replies[2].0.last(), Some(&(b'Z', "I".into())));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_simple_query_that_hits_ends_the_unnamed_statement_like_any_other() {
    let (_network, nodes) = start(11).await;
    let (mut client, mut replies) = (connect(&nodes[0]).await, Vec::new());
    for _ in 0..4 {
        send(&mut client, b'P', "\0SELECT 1\0\0\0").await;
        send(&mut client, b'Q', &format!("{COUNT}\0")).await;
        replies.push(reply(&mut client).await);
        send(&mut client, b'B', "\0\0\0\0\0\0\0\0").await;
        send(&mut client, b'S', "").await;
        assert!(reply(&mut client).await[0].1.contains("26000"));
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(replies.iter().all(|it| *it == replies[0]), "{replies:?}");
    assert_eq!(reads(&nodes[0]), 4.0);
}

fn request_for(key: u32) -> Vec<u8> {
    let key = key.to_string();
    let bind = [b"\0s\0\0\0\0\x01", &(key.len() as u32).to_be_bytes()[..], key.as_bytes(), b"\0\0"];
    let messages = [(b'B', &bind.concat()[..]), (b'E', b"\0\0\0\0\0"), (b'S', b"")]
        .map(|(kind, body)| [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat());
    messages.concat()
}

/// A cache node's client, with the count prepared as `s`. Each thread has as many votes as its number.
async fn client_of_a_cache_node(seed: u64) -> (Network, Vec<Node>, Node, DuplexStream) {
    let (network, nodes) = start(seed).await;
    let votes = "INSERT INTO votes SELECT t, v FROM generate_series(1, 40) t, generate_series(1, 40) v WHERE v <= t";
    run(&mut nodes[0].gateway.session(), votes).await;
    let node = add_cache_node(&network, "z:1").await;
    let mut client = connect(&node).await;
    send(&mut client, b'P', "s\0SELECT count(*) FROM votes WHERE thread = $1\0\0\0").await;
    send(&mut client, b'S', "").await;
    reply(&mut client).await;
    (network, nodes, node, client)
}

#[tokio::test(start_paused = true)]
async fn a_pipeline_gets_its_replies_in_order_when_some_wait_for_a_peer_or_a_release() {
    let (_network, nodes, node, mut client) = client_of_a_cache_node(12).await;
    let mut writer = nodes[1].gateway.session();
    let writing = async {
        for voter in 2.. {
            run(&mut writer, &format!("INSERT INTO votes VALUES (1, {voter})")).await;
        }
    };
    let reading = async {
        let (before, mut hot) = (reads(&node), 1);
        for round in 0..200 {
            let keys = [2, 1, 2 + round % 39, 1, 2];
            client.write_all(&keys.map(request_for).concat()).await.unwrap();
            for key in keys {
                let reply = reply(&mut client).await;
                assert_eq!(Vec::from_iter(reply.iter().map(|it| it.0)), b"2DCZ", "{reply:?}");
                let count: u32 = reply[1].1[6..].parse().unwrap();
                assert!(if key == 1 { count >= hot } else { count == key }, "{key}: {count}");
                hot = if key == 1 { count } else { hot };
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        assert!(hot > 5 && reads(&node) - before == 1000.0, "{hot}, {}", reads(&node) - before);
    };
    tokio::select! {
        () = writing => {}
        () = reading => {}
    }
    let metrics = node.host.metrics().render();
    for waited in ["held_read_seconds_count", "statement_seconds_count{kind=\"cached_read\"}"] {
        let line = metrics.lines().find(|it| it.contains(waited)).unwrap();
        assert!(!line.ends_with(" 0"), "{line}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_miss_that_times_out_delays_no_earlier_reply_and_leaves_the_connection_sound() {
    let (network, _nodes, node, mut client) = client_of_a_cache_node(13).await;
    for setting in ["statement_timeout = 100", "tributary.max_staleness = '1h'"] {
        assert_eq!(state_of(&mut client, &format!("SET {setting}")).await, "");
    }
    for _ in 0..5 {
        client.write_all(&request_for(2)).await.unwrap();
        reply(&mut client).await;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    network.isolate(node.host.address());
    let sent = tokio::time::Instant::now();
    client.write_all(&[2, 3, 2].map(request_for).concat()).await.unwrap();
    for (kinds, millis) in [(&b"2DCZ"[..], 0..=0), (b"2EZ", 100..=102), (b"2DCZ", 100..=102)] {
        let reply = reply(&mut client).await;
        assert_eq!(Vec::from_iter(reply.iter().map(|it| it.0)), kinds, "{reply:?}");
        assert!(millis.contains(&sent.elapsed().as_millis()), "{:?}", sent.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn replies_arrive_whole_at_a_client_that_takes_a_few_bytes_at_a_time() {
    let (_network, _nodes, node, _) = client_of_a_cache_node(14).await;
    let (client, server) = tokio::io::duplex(7);
    let gateway = node.gateway.clone();
    node.host.spawn(async move { gateway.serve(server).await });
    let mut client = log_in(client).await;
    for key in [5, 5, 30, 5] {
        let query = format!("SELECT count(*) FROM votes WHERE thread = {key}\0");
        send(&mut client, b'Q', &query).await;
        let reply = reply(&mut client).await;
        assert_eq!((reply.len(), &reply[1].1[6..]), (4, &*key.to_string()), "{reply:?}");
    }
}

/// It has no replica and no room for mirrors, so each of its misses calls a peer.
async fn add_cache_node(network: &Network, address: &str) -> Node {
    let (host, mut config) = (network.start(address), Config::default());
    config.gateway.max_staleness = Duration::MAX;
    config.cluster.join = vec!["a:1".into()];
    config.cluster.role = tributary_epoch::NodeRole::Cache;
    config.lookup_memory = 0;
    let (store, log) = (Arc::new(MemoryStore::new()), Arc::new(MemoryLog::new()));
    host.run(Node::start(host.clone(), store, log, config)).await.unwrap().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_name_that_is_given_again_means_its_new_statement() {
    let (_network, _nodes, _node, mut client) = client_of_a_cache_node(15).await;
    let sums = "CREATE CACHE sums AS SELECT sum(voter) FROM votes WHERE thread = $1";
    assert_eq!(state_of(&mut client, sums).await, "");
    for (old, new) in [("4", "sum(voter)"), ("10", "count(*)"), ("4", "count(*)")] {
        for _ in 0..3 {
            client.write_all(&request_for(4)).await.unwrap();
            assert_eq!(&reply(&mut client).await[1].1[6..], old);
        }
        send(&mut client, b'C', "Ss\0").await;
        client.write_all(&request_for(4)).await.unwrap();
        assert!(reply(&mut client).await[0].1.contains("26000"));
        send(&mut client, b'P', &format!("s\0SELECT {new} FROM votes WHERE thread = $1\0\0\0"))
            .await;
        send(&mut client, b'S', "").await;
        reply(&mut client).await;
    }
}
