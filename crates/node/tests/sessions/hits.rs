//! A cached read that arrives whole gets the reply of one that arrives in pieces, and is counted once.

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
