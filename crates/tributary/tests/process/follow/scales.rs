//! While far more is relayed than read from caches, the cached reads wait in place of the relayed results.

use std::cell::Cell;

use tokio_postgres::Client;

use super::operations::{READ, TABLE};
use super::{Pair, answer, run, until};

fn do_hits_wait(pair: &Pair) -> bool {
    pair.cluster.metric(0, "tributary_follow_hits_wait") == 1.0
}

/// Runs `sql` on many connections until the scales have tipped.
async fn tip(pair: &Pair, sql: &str, to: bool) {
    let clients = futures::future::join_all((0..16).map(|_| pair.through(0, "app"))).await;
    let repeat = async |client: &Client| {
        for _ in 0..20 {
            run(client, sql).await;
        }
    };
    until("the scales to tip", async || {
        futures::future::join_all(clients.iter().map(repeat)).await;
        do_hits_wait(pair) == to
    })
    .await;
}

#[tokio::test]
async fn nothing_relayed_is_held_and_no_hit_lacks_what_it_showed() {
    let pair = Pair::start(2).await;
    let (reader, writer) = (pair.through(0, "app").await, pair.through(1, "app").await);
    run(&reader, TABLE).await;
    pair.expect_cached(&reader, READ, "0").await;
    tip(&pair, "SELECT max(n) FROM t", true).await;
    let (mut n, held) = (0, || pair.cluster.metric(1, "tributary_follow_held_total"));
    until("a write that is not held, and then a hit", async || {
        let before = (held(), pair.cached_reads(0));
        n += 1;
        run(&writer, &format!("UPDATE t SET n = {n}")).await;
        assert_eq!(answer(&reader, READ).await, n.to_string());
        held() == before.0 && pair.cached_reads(0) > before.1
    })
    .await;

    // The follower's probe now waits, so no cache hears of the write.
    let admin = pair.direct("postgres").await;
    run(&admin, "BEGIN; LOCK pg_enum").await;
    run(&writer, "UPDATE t SET n = -1").await;
    assert_eq!(answer(&reader, READ).await, "-1");
    run(&admin, "ROLLBACK").await;
    tip(&pair, READ, false).await;
}

#[tokio::test]
async fn a_pool_never_goes_back_while_they_tip_to_and_fro() {
    let pair = Pair::start(3).await;
    let pool = futures::future::join_all((0..3).map(|node| pair.through(node, "app"))).await;
    let (direct, is_over) = (pair.direct("app").await, Cell::new(false));
    run(&pool[0], &format!("{TABLE}; INSERT INTO t VALUES (2, 0)")).await;
    pair.expect_cached(&pool[0], READ, "0").await;
    let check = async {
        for n in (1..).take_while(|_| !is_over.get()) {
            let (write, teller) = (format!("UPDATE t SET n = {n} WHERE id = 1"), &pool[n % 3]);
            if n % 2 == 0 {
                run(teller, &write).await;
            } else {
                run(&direct, &write).await;
                run(teller, "SELECT max(n) FROM t").await;
            }
            assert_eq!(answer(&pool[(n + 1) % 3], READ).await, n.to_string());
        }
    };
    let sway = async {
        for _ in 0..4 {
            tip(&pair, "SELECT count(*) FROM t", true).await;
            tip(&pair, "SELECT n FROM t WHERE id = 2", false).await;
        }
        is_over.set(true);
    };
    tokio::join!(check, sway);
}
