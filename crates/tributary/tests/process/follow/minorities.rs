//! A node without a majority cannot know which primary the others follow, so it acknowledges no write.

use super::hearsay::WRITING_VIEW;
use super::operations::{READ, TABLE};
use super::{Pair, answer, run, until};
use crate::raw::{Raw, encode};

const REFUSED: &str = "40001";
const LONGEST_LEASE: std::time::Duration = std::time::Duration::from_millis(800);

#[tokio::test]
async fn it_relays_reads_and_no_writes_until_it_is_back_in_touch() {
    let pair = Pair::start(3).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&client, &format!("{TABLE}; {WRITING_VIEW}")).await;
    let [mut open, mut slow] = [(); 2].map(|()| Raw::start(pair.cluster.port(0), "app"));
    open.query("BEGIN; INSERT INTO t VALUES (2, 0)");
    run(&direct, "SELECT pg_advisory_lock(1)").await;
    slow.send(&encode("Query INSERT INTO t SELECT 3, 0 FROM pg_advisory_xact_lock(1)"));
    (1..3).for_each(|node| pair.cluster.kill(node));
    let write = async |sql| answer(&pair.through(0, "app").await, sql).await;
    until("a refusal", async || write("DELETE FROM t WHERE false").await == REFUSED).await;

    assert_eq!(answer(&client, READ).await, "0");
    assert_eq!(write("UPDATE t SET n = 5").await, REFUSED);
    assert_eq!(open.query("COMMIT"), [format!("E FATAL {REFUSED}")]);
    assert_eq!(answer(&direct, "SELECT * FROM t").await, "1|0");
    // These two reach PostgreSQL, and only their replies can be kept back.
    run(&direct, "SELECT pg_advisory_unlock(1)").await;
    assert_eq!(slow.read_through("Z"), ["E FATAL 40003"]);
    assert_eq!(write("SELECT * FROM v").await, "40003");

    pair.cluster.up();
    until("a write", async || write("UPDATE t SET n = 7").await.is_empty()).await;
    pair.expect_cached(&client, READ, "7").await;
}

/// The others can settle a move as soon as its lease has ended, which is well before it counts as cut off.
#[tokio::test]
async fn it_acknowledges_no_write_once_its_lease_has_ended() {
    let pair = Pair::start(3).await;
    let [writer, reader] = [pair.through(0, "app").await, pair.through(0, "app").await];
    run(&writer, TABLE).await;
    (1..3).for_each(|node| pair.cluster.kill(node));
    tokio::time::sleep(LONGEST_LEASE).await;
    let (written, read) =
        tokio::join!(answer(&writer, "UPDATE t SET n = n"), answer(&reader, READ));
    assert!([REFUSED, "40003"].contains(&&*written), "the write gave {written:?}");
    assert_eq!(read, "0");
}

#[tokio::test]
async fn a_write_behind_one_that_may_have_committed_is_not_called_refused() {
    let pair = Pair::start(3).await;
    run(&pair.through(0, "app").await, &format!("{TABLE}; {WRITING_VIEW}")).await;
    (1..3).for_each(|node| pair.cluster.kill(node));
    let write = async |sql| answer(&pair.through(0, "app").await, sql).await;
    until("a refusal", async || write("DELETE FROM t WHERE false").await == REFUSED).await;
    let mut raw = Raw::start(pair.cluster.port(0), "app");
    raw.send(&["Query SELECT * FROM v", "Query DELETE FROM t"].map(encode).concat());
    assert_eq!(raw.read_through("Z"), ["E FATAL 40003"]);
}
