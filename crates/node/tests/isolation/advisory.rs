//! The `pg_advisory_` functions, as PostgreSQL has them.

use std::time::Duration;

use tokio::time::timeout;

use crate::stage::{tell, tell_both};
use crate::wire::{self, Connection};

const TRY: &str = "SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock_shared(1)";

#[tokio::test(start_paused = true)]
async fn a_sessions_lock_is_counted_and_outlasts_its_transactions() {
    tell_both(&format!(
        "a BEGIN; SELECT pg_advisory_lock(1); ROLLBACK
         a SELECT pg_try_advisory_lock(1) => t
         b {TRY} => f|f
         b SELECT pg_advisory_unlock(1), pg_try_advisory_lock(0, 1), pg_try_advisory_lock(NULL) => f|t|
         a SELECT pg_advisory_unlock_shared(1), pg_advisory_unlock(1) => f|t
         b SELECT pg_advisory_lock_shared(1) => waits
         a INSERT INTO entries VALUES (1, 1)
         a SELECT pg_advisory_unlock(1), pg_advisory_unlock(1) => t|f
         b …
         b SELECT count(*) FROM entries => 1
         a {TRY} => f|t"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_sessions_locks_end_all_at_once() {
    for end in ["SELECT pg_advisory_unlock_all()", "DISCARD ALL", "hangs up"] {
        tell_both(&format!(
            "a SELECT count(pg_advisory_lock(g % 2)) FROM generate_series(1, 4) g => 4
             b SELECT pg_advisory_lock(1) => waits
             a {end}
             b …
             b SELECT pg_advisory_lock(0)"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_transactions_lock_ends_with_it_or_with_its_savepoint() {
    tell_both(&format!(
        "a BEGIN READ ONLY; SELECT pg_advisory_xact_lock_shared(1)
         a SAVEPOINT s; SELECT pg_advisory_xact_lock(1)
         a SELECT pg_advisory_unlock(1), pg_advisory_unlock_all() => f|
         b {TRY} => f|f
         a ROLLBACK TO s
         b {TRY} => f|t
         a COMMIT
         b {TRY} => t|t
         a INSERT INTO entries SELECT 1, 1 WHERE pg_try_advisory_xact_lock(1) RETURNING amount => 1
         b {TRY} => t|t"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_limit_spares_the_other_rows_their_locks() {
    let next = "SELECT g FROM generate_series(1, 9) g WHERE pg_try_advisory_lock(g) LIMIT 1";
    tell_both(&format!("a {next} => 1\nb {next} => 2\nc {next} => 3")).await;
}

#[tokio::test(start_paused = true)]
async fn a_lock_may_be_named_by_the_hash_of_a_text() {
    let texts = "SELECT sum(hashtext(left('a job of some läter day, at noon', g))) FROM generate_series(0, 32) g";
    tell_both(&format!(
        "a {texts} => -8168871407
         a SELECT pg_advisory_lock(hashtext('job'))
         b SELECT pg_try_advisory_lock(hashtext('job')) => f"
    ))
    .await;
}

/// Rails, Flyway, Prisma, golang-migrate and sqlx each hold one of these around their migrations.
#[tokio::test(start_paused = true)]
async fn migration_tools_take_turns() {
    for key in ["7123456789012345678", "-1", "'1486364155'", "72707369", "1::int, 2::int"] {
        tell_both(&format!(
            "a SELECT pg_try_advisory_lock({key}) => t
             b | SELECT pg_catalog.pg_advisory_lock({key}) => waits
             a BEGIN; CREATE TABLE versions (n int); INSERT INTO versions VALUES (1); COMMIT
             a SELECT pg_advisory_unlock({key}) => t
             b …
             b |
             b TABLE versions => 1"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_session_that_loses_its_lock_is_ended_before_another_has_it() {
    let (network, nodes) = wire::start(0).await;
    let (mut holder, mut waiter) =
        (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
    holder.ok("SELECT pg_advisory_lock(1)").await;
    network.isolate(nodes[0].host.address());
    let granted = async { while waiter.query("SELECT pg_advisory_lock(1)").await.is_err() {} };
    timeout(Duration::from_secs(30), granted).await.expect("the lock outlived its node");
    let farewell = timeout(Duration::ZERO, holder.farewell()).await.expect("it has not been told");
    assert!(farewell.starts_with("57P01"), "{farewell}");
}

#[tokio::test(start_paused = true)]
async fn a_session_that_loses_its_lock_is_ended_in_the_middle_of_a_statement_too() {
    let (lock, write) = ("SELECT pg_advisory_lock(1)", "INSERT INTO t VALUES (1)");
    for (first, second) in [(lock, write), ("", &format!("{lock}; {write}"))] {
        let (network, nodes) = wire::start(0).await;
        let (mut holder, mut waiter) =
            (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
        let mut blocker = Connection::to(&nodes[2]).await;
        blocker.ok("CREATE TABLE t (id int PRIMARY KEY)").await;
        blocker.ok("BEGIN; LOCK t").await;
        holder.ok(&format!("SET statement_timeout = '1min'; {first}")).await;
        holder.send(b'Q', &format!("{second}\0")).await;
        let granted = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            network.isolate(nodes[0].host.address());
            while waiter.query(lock).await.is_err() {}
        };
        tokio::select! {
            biased;
            told = holder.farewell() => assert!(told.starts_with("57P01")),
            () = granted => panic!("two have the lock during {second}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_gives_way_in_a_cascade_keeps_its_advisory_lock() {
    tell(
        "a CREATE TABLE steps (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE)
         a INSERT INTO steps VALUES (1, 1), (2, 1), (3, 1)
         c BEGIN; SELECT FROM steps WHERE id = 2 FOR UPDATE
         b BEGIN; SELECT FROM steps WHERE id = 3 FOR UPDATE
         a BEGIN; DELETE FROM accounts WHERE id < 2 AND pg_try_advisory_xact_lock(id) RETURNING id => waits
         b SELECT FROM steps WHERE id = 1 FOR UPDATE; COMMIT => waits
         c COMMIT
         b …
         a … => 1
         c SELECT pg_try_advisory_xact_lock(1) => f",
    )
    .await;
}
