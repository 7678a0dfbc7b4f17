//! Sessions that are alike share what PostgreSQL has said of one of them, and no others do.

use std::time::Duration;

use tokio::time::sleep;
use tokio_postgres::Client;

use super::operations::{READ, TABLE};
use super::{Pair, answer, run, until};

/// Whatever is done straight in PostgreSQL binds every node by then.
const BOUND: Duration = Duration::from_millis(1050);

async fn start() -> (Pair, Client, Client) {
    let pair = Pair::start(1).await;
    let (lender, borrower) = (pair.through(0, "app").await, pair.through(0, "app").await);
    run(&pair.through(0, "app").await, TABLE).await;
    (pair, lender, borrower)
}

/// Until a cache answers `sql` for the `borrower` with no vetting, right after it has for the `lender`.
async fn until_borrowed(
    pair: &Pair,
    lender: &Client,
    borrower: impl AsyncFn() -> String,
    sql: &str,
) {
    let vettings = || pair.cluster.metric(0, "tributary_follow_vettings_total");
    let expected = answer(&pair.direct("app").await, sql).await;
    until("a hit with no vetting", async || {
        pair.expect_cached(lender, sql, &expected).await;
        let before = (vettings(), pair.cached_reads(0));
        assert_eq!(borrower().await, expected);
        vettings() == before.0 && pair.cached_reads(0) > before.1
    })
    .await;
}

#[tokio::test]
async fn a_new_session_and_one_that_seldom_reads_are_not_vetted() {
    let (pair, lender, idle) = start().await;
    until_borrowed(
        &pair,
        &lender,
        async || answer(&pair.through(0, "app").await, READ).await,
        READ,
    )
    .await;
    run(&idle, READ).await;
    let seldom = async || {
        sleep(BOUND).await;
        let before = pair.cluster.metric(0, "tributary_follow_vettings_total");
        pair.expect_cached(&lender, READ, "0").await;
        let after = pair.cluster.metric(0, "tributary_follow_vettings_total");
        assert!(after > before, "a vetting outlasted its second");
        assert_eq!(answer(&idle, READ).await, "0");
        pair.cluster.metric(0, "tributary_follow_vettings_total") == after
    };
    until("an idle session to borrow", seldom).await;
}

#[tokio::test]
async fn a_session_that_has_changed_borrows_only_from_its_new_like() {
    let (pair, lender, _) = start().await;
    run(&lender, "CREATE ROLE guest ROLE app").await;
    for (change, expected) in [
        ("SET ROLE guest", "42501"),
        ("SET search_path = ''", "42P01"),
        ("CREATE TEMP TABLE t AS SELECT 1 id, 5 n", "5"),
    ] {
        let borrower = pair.through(0, "app").await;
        pair.expect_cached(&lender, READ, "0").await;
        run(&borrower, change).await;
        assert_eq!(answer(&borrower, READ).await, expected, "{change}");
    }
    run(&lender, "SET lc_time = 'POSIX'; SET xmloption = document").await;
    let set_alike = async || {
        let borrower = pair.through(0, "app").await;
        run(&borrower, "SET lc_time = 'POSIX'; SET xmloption = document").await;
        answer(&borrower, READ).await
    };
    until_borrowed(&pair, &lender, set_alike, READ).await;
}

/// Both sessions have the same state at first, but only the borrower's gives way.
#[tokio::test]
async fn a_new_schema_or_a_reload_parts_sessions_that_ran_nothing() {
    let (pair, lender, borrower) = start().await;
    let (admin, bytes) = (pair.direct("postgres").await, "SELECT v FROM b");
    let setup = "CREATE TABLE b (v bytea PRIMARY KEY); INSERT INTO b VALUES ('a')";
    run(&pair.through(0, "app").await, &format!("{setup}; CREATE CACHE b AS {bytes}")).await;
    run(&lender, "SET search_path = public; SET bytea_output = hex").await;
    let shadow = "CREATE SCHEMA app AUTHORIZATION app CREATE VIEW t AS SELECT 1 id, 5 n";
    let reload = ["ALTER SYSTEM SET bytea_output = escape", "SELECT pg_reload_conf()"];
    for (sql, change, old, new, undo) in [
        (READ, &[shadow][..], "0", "5", "DROP SCHEMA app CASCADE"),
        (bytes, &reload, "\\x61", "a", ""),
    ] {
        until("the schema to be gone", async || answer(&borrower, READ).await == "0").await;
        until_borrowed(&pair, &lender, async || answer(&borrower, sql).await, sql).await;
        for statement in change {
            run(&admin, statement).await;
        }
        sleep(BOUND).await;
        pair.expect_cached(&lender, sql, old).await;
        assert_eq!(answer(&borrower, sql).await, new);
        run(&admin, undo).await;
    }
}

#[tokio::test]
async fn sessions_that_find_a_vetting_lapsed_together_renew_it_once() {
    let (pair, lender, _) = start().await;
    pair.expect_cached(&lender, READ, "0").await;
    let crowd = futures::future::join_all((0..20).map(|_| pair.through(0, "app"))).await;
    let vettings = || pair.cluster.metric(0, "tributary_follow_vettings_total");
    until("twenty hits with one vetting", async || {
        sleep(BOUND).await;
        let before = (vettings(), pair.cached_reads(0));
        futures::future::join_all(crowd.iter().map(|it| run(it, READ))).await;
        vettings() == before.0 + 1.0 && pair.cached_reads(0) == before.1 + 20
    })
    .await;
}
