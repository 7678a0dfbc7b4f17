//! Reading a table publishes it only if the operator has named it, or its owner has made a cache on it.

use tokio_postgres::Client;

use super::automatic::{PUBLISHED, earn_cache, follow_again, read, report, table};
use super::kept::{expect_kept, unnative};
use super::{Pair, answer, run, until};
use crate::cluster::{succeed, tributary};
use crate::raw::{Raw, encode};

const PARTITIONED: &str = "CREATE TABLE whole (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
    CREATE TABLE half PARTITION OF whole DEFAULT PARTITION BY RANGE (id);
    CREATE TABLE part PARTITION OF half DEFAULT; INSERT INTO whole VALUES (1, 0);";

/// Repeats `sql` until the report on the queries like `pattern` gives that reason.
pub async fn expect_reason(client: &Client, sql: &str, pattern: &str, reason: &str) {
    until(&format!("{sql} to be relayed since {reason}"), async || {
        for _ in 0..10 {
            run(client, sql).await;
        }
        report(client, "reason", pattern).await.contains(reason)
    })
    .await;
}

#[tokio::test]
async fn only_what_is_named_or_has_its_owners_cache_is_published() {
    let pair = Pair::start_with(1, &["--auto-cache=on"]).await;
    let client = pair.through(0, "app").await;
    run(&client, &[&table("t"), &table("mine"), PARTITIONED].concat()).await;
    let (url, peer) = (pair.upstream_url("follower"), pair.cluster.describe(0, "peer"));
    let mut follow = tributary(&format!("follow {url} --peer {peer} --auto-cache on"));
    let notes = String::from_utf8(follow.output().unwrap().stderr).unwrap();
    assert!(notes.contains("--include 'public.*'"), "{notes}");

    run(&client, "CREATE CACHE c AS SELECT id FROM mine WHERE n = $1").await;
    expect_reason(&client, &read("t"), "from t ", "--include public.t").await;
    expect_reason(&client, &read("whole"), "whole", "--include public.whole").await;
    earn_cache(&client, &read("mine"), "0").await;
    assert_eq!(answer(&client, PUBLISHED).await, "mine");
    run(&client, "DROP CACHE c").await;
    until("the table to be let go", async || answer(&client, PUBLISHED).await.is_empty()).await;

    succeed(follow.env("TRIBUTARY_INCLUDE", "t, whole"));
    earn_cache(&client, &read("t"), "0").await;
    expect_kept(&pair, &client, &read("whole"), "0").await;
    assert_eq!(answer(&client, PUBLISHED).await, "part;t");
}

#[tokio::test]
async fn excluding_a_table_excludes_its_partitions() {
    let pair = Pair::start_automatic(1).await;
    let client = pair.through(0, "app").await;
    run(&client, PARTITIONED).await;
    expect_kept(&pair, &client, &read("whole"), "0").await;
    earn_cache(&client, &read("part"), "0").await;
    follow_again(&pair, "--exclude whole");
    until("the partition to be let go", async || answer(&client, PUBLISHED).await.is_empty()).await;
    pair.expect_relayed(&client, &read("part"), "0", "it is excluded").await;
}

#[tokio::test]
async fn a_table_with_no_key_is_never_read_by_the_follower() {
    let pair = Pair::start_automatic(1).await;
    let client = pair.through(0, "app").await;
    run(&client, "CREATE TABLE keyless AS SELECT 1 AS id, 0 AS n").await;
    expect_reason(&client, &read("keyless"), "keyless", "not kept: public.keyless: it has no key")
        .await;
    assert_eq!(pair.cached_reads(0), 0);
}

#[tokio::test]
async fn a_query_that_its_sender_may_not_run_publishes_nothing() {
    let pair = Pair::start_automatic(1).await;
    let owner = pair.through(0, "app").await;
    let rights = "CREATE ROLE guest LOGIN; GRANT SELECT (id) ON vault, t0, t1, t2 TO guest";
    run(&owner, &(["vault", "t0", "t1", "t2"].map(table).concat() + rights)).await;
    let guest = pair.through(0, "guest").await;
    let mut describer = Raw::start(pair.cluster.port(0), "guest\0database\0app");
    // Each of these takes a study and a publication, so the refused ones have had the time for both.
    for allowed in ["t0", "t1", "t2"] {
        for columns in ["n", "vault", "id"].repeat(3) {
            let filter = if columns == "id" { "WHERE n = 0" } else { "" };
            let parse = format!("Parse | SELECT {columns} FROM vault {filter}");
            describer.send(&[&parse, "Describe S", "Sync"].map(encode).concat());
            describer.read_through("Z");
        }
        expect_kept(&pair, &guest, &unnative(&format!("SELECT id FROM {allowed}")), "(1)").await;
    }
    assert_eq!(answer(&owner, PUBLISHED).await, "t0;t1;t2");
}
