//! No statement takes a lock that it has no need of, or waits or deadlocks without cause.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::stage::{SETUP, tell, tell_both};
use crate::wire::{self, Connection};

#[tokio::test(start_paused = true)]
async fn do_nothing_keeps_no_existing_key_while_it_waits_for_the_next() {
    tell_both(
        "a BEGIN; INSERT INTO accounts VALUES (7)
         b BEGIN; INSERT INTO accounts VALUES (1), (8), (8), (7), (1) ON CONFLICT DO NOTHING RETURNING id => waits
         a INSERT INTO accounts VALUES (1) ON CONFLICT DO NOTHING; DELETE FROM accounts WHERE id = 1
         c INSERT INTO accounts VALUES (8) => waits
         a COMMIT
         b … => 8 1
         b COMMIT
         c … => 23505",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_mere_waiter_keeps_no_sharer_out() {
    tell_both(
        "a CREATE TABLE notes (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE)
         a BEGIN; SELECT FROM accounts FOR SHARE
         b DELETE FROM accounts WHERE id = 1 => waits
         c SELECT id FROM accounts ORDER BY id FOR SHARE NOWAIT => 1 2
         c SELECT id FROM accounts ORDER BY id FOR SHARE SKIP LOCKED => 1 2
         c INSERT INTO notes VALUES (1, 1)
         a COMMIT
         b …
         c SELECT count(*) FROM notes => 0",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_join_locks_row_by_row() {
    tell_both(
        "a INSERT INTO entries VALUES (1, 0), (2, 0)
         a BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE
         b SELECT id FROM entries JOIN accounts ON id = account ORDER BY id FOR UPDATE => waits
         a DELETE FROM entries WHERE account = 2; COMMIT
         b … => 1",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn two_deletes_do_not_deadlock_through_their_cascades() {
    let key = "int REFERENCES accounts ON DELETE CASCADE";
    tell(&format!(
        "c CREATE TABLE follows (who {key}, whom {key}, PRIMARY KEY (who, whom))
         c INSERT INTO follows VALUES (1, 2), (2, 1)
         c BEGIN; SELECT FROM follows FOR UPDATE
         a BEGIN; DELETE FROM accounts WHERE id = 1; COMMIT => waits
         b BEGIN; DELETE FROM accounts WHERE id = 2; COMMIT => waits
         c COMMIT
         a …
         b …
         c SELECT count(*) FROM accounts => 0"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_query_whose_table_is_swapped_has_taken_each_advisory_lock_once() {
    tell(
        "a INSERT INTO entries VALUES (1, 0), (2, 0); SELECT FROM pg_advisory_lock(2)
         b SELECT pg_advisory_lock(account) FROM entries ORDER BY account => waits
         c DROP TABLE entries; CREATE TABLE entries (account int PRIMARY KEY); INSERT INTO entries VALUES (1), (2)
         a SELECT pg_advisory_unlock(2) => t
         b … => 40001
         b SELECT pg_advisory_unlock(1), pg_advisory_unlock(2) => f|f
         a SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2) => t|t",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_query_takes_many_advisory_locks_and_only_those_that_it_reaches() {
    let tries = "FROM generate_series(1, 99) g WHERE NOT pg_try_advisory_xact_lock(g)";
    tell_both(&format!(
        "a SELECT FROM pg_advisory_lock(40)
         b BEGIN; SELECT count(*) {tries} AND pg_try_advisory_xact_lock(g + 100) => 1
         c SELECT count(*), max(g) {} => 100|140
         b COMMIT; INSERT INTO entries SELECT generate_series(101, 1100), 0
         b SELECT count(*) FROM entries WHERE pg_try_advisory_xact_lock(account) => 1000",
        tries.replace("99", "200")
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_write_locks_no_row_whose_advisory_lock_it_did_not_get() {
    tell_both(
        "a INSERT INTO entries SELECT generate_series(101, 150), 0
         a BEGIN; SELECT FROM pg_advisory_xact_lock(149)
         a SELECT FROM entries WHERE account = 149 FOR UPDATE
         b DELETE FROM entries WHERE account > 100 AND pg_try_advisory_xact_lock(account)
         b SELECT count(*), max(account) FROM entries WHERE account > 100 => 1|149",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_deadlock_across_a_broken_link_is_noticed() {
    let (network, nodes) = wire::start(0).await;
    let leader = nodes[0].cluster.membership().sequencer().leader;
    let ends = Vec::from_iter(nodes.iter().filter(|it| Some(it.cluster.node_id()) != leader));
    let (mut a, mut b) = (Connection::to(ends[0]).await, Connection::to(ends[1]).await);
    a.ok(&format!("{}; {}", SETUP[0], SETUP[4])).await;
    let [one, other] = [0, 1].map(|end| [ends[end].host.address().clone()]);
    network.partition(&one, &other);
    sleep(Duration::from_secs(5)).await;
    let [first, second] =
        [1, 2].map(|id| format!("SELECT FROM accounts WHERE id = {id} FOR UPDATE"));
    a.ok(&format!("BEGIN; {first}")).await;
    b.ok(&format!("BEGIN; {second}")).await;
    let both = async { tokio::join!(biased; a.query(&second), b.query(&first)) };
    let (a, b) = timeout(Duration::from_secs(10), both).await.expect("both hung");
    let errors = [a, b].into_iter().filter_map(|told| Some(told.err()?[..5].to_owned()));
    assert_eq!(Vec::from_iter(errors), ["40P01"]);
}

#[tokio::test(start_paused = true)]
async fn an_upsert_that_waits_for_an_insert_does_not_keep_its_inserter_from_the_row() {
    tell_both(
        "a CREATE TABLE counts (id int PRIMARY KEY, n int)
         a BEGIN; INSERT INTO counts VALUES (1, 0)
         b INSERT INTO counts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = counts.n * 10 RETURNING n => waits
         a UPDATE counts SET n = n + 2 WHERE id = 1 RETURNING n => 2
         a COMMIT
         b … => 20",
    )
    .await;
}
