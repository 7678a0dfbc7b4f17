//! A batch ends alike however its bytes are divided among packets.

use std::time::Duration;

use tokio::time::sleep;

use crate::wire::{self, Connection};

/// In simulated time, so the node has dealt with all that came before.
const LATER: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn a_copy_commits_only_with_the_rest_of_its_batch() {
    let (_network, nodes) = wire::start(0).await;
    let mut client = Connection::to(&nodes[0]).await;
    client.ok("CREATE TABLE t (id int PRIMARY KEY CHECK (id < 9))").await;
    for (rest, left) in [(Some("INSERT INTO t VALUES (9)"), "0"), (None, "1")] {
        client.queue_unnamed("COPY t FROM STDIN").await;
        client.send(b'd', "1\n").await;
        client.send(b'c', "").await;
        sleep(LATER).await;
        if let Some(sql) = rest {
            client.queue_unnamed(sql).await;
        }
        assert_eq!(client.sync().await.is_ok(), rest.is_none());
        assert_eq!(client.ok("SELECT count(*) FROM t").await, [left]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_ends_a_batch_whose_sync_is_late() {
    let (_network, nodes) = wire::start(0).await;
    let mut client = Connection::to(&nodes[0]).await;
    client.ok("CREATE TABLE t (id int PRIMARY KEY)").await;
    client.queue_unnamed("INSERT INTO t VALUES (1)").await;
    client.queue_unnamed("SHOW tributary.token").await;
    for piece in [&b"S\0"[..], b"\0\0\x04"] {
        sleep(LATER).await;
        client.send_bytes(piece).await;
    }
    assert_eq!(client.receive(b"Z").await.map(|rows| rows.len()), Ok(1));
    assert_eq!(client.ok("SELECT id FROM t").await, ["1"]);
}
