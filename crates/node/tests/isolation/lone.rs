//! A lone statement or a batch that meets a lock fares as a transaction would. PostgreSQL plays each story too.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::stage::{SETUP, tell_both};
use crate::wire::{self, Connection};

const RAISE: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";

#[tokio::test(start_paused = true)]
async fn do_nothing_waits_for_whoever_has_deleted_the_row_in_its_way() {
    for values in ["(1, 7)", "(1, 7), (3, 7)", "(3, 7, 'x')"] {
        tell_both(&format!(
            "a UPDATE accounts SET email = 'x' WHERE id = 1
             a BEGIN; DELETE FROM accounts WHERE id = 1
             b INSERT INTO accounts VALUES {values} ON CONFLICT DO NOTHING => waits
             a COMMIT
             b …
             c SELECT count(*) FROM accounts WHERE balance = 7 => {}",
            values.matches('(').count()
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_that_it_would_not_have_found_is_neither_awaited_nor_written() {
    tell_both(
        "a CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)
         a BEGIN; INSERT INTO t VALUES (2, 0); UPDATE t SET n = 1
         b DELETE FROM t WHERE id = 2
         b UPDATE t SET n = 7 WHERE id = 2
         b UPDATE t SET n = 7 WHERE id = 1 AND n = 1
         b DELETE FROM t WHERE id = 1 AND n = 1; DELETE FROM t WHERE id = 2
         a COMMIT
         c SELECT * FROM t ORDER BY id => 1|1 2|1",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn what_it_stores_was_drawn_after_its_wait() {
    for next in ["nextval('s')", "extract(epoch FROM clock_timestamp())"] {
        let bump = format!("UPDATE docs SET before = version, version = {next} WHERE id = 1");
        tell_both(&format!(
            "a CREATE SEQUENCE s; CREATE TABLE docs (id int PRIMARY KEY, version numeric, before numeric)
             a INSERT INTO docs VALUES (1)
             a BEGIN; SELECT FROM docs FOR UPDATE
             b {bump} => waits
             a {bump}; COMMIT
             b …
             c SELECT version > before FROM docs => t"
        ))
        .await;
    }
    for (lock, first) in [(RAISE, RAISE), ("LOCK TABLE events", "")] {
        tell_both(&format!(
            "a CREATE TABLE events (id serial PRIMARY KEY, who text)
             a BEGIN; {lock}
             b {first}; INSERT INTO events (who) VALUES ('b') => waits
             a INSERT INTO events (who) VALUES ('a'); COMMIT
             b …
             c SELECT who FROM events ORDER BY id => a b"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_waits_holds_its_earlier_rows() {
    tell_both(&format!(
        "a BEGIN; {RAISE}
         b UPDATE accounts SET balance = 0 WHERE id = 2; {RAISE} => waits
         c UPDATE accounts SET balance = 7 WHERE id = 2 => waits
         a COMMIT
         b …
         c …
         a SELECT balance FROM accounts ORDER BY id => 102 7"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn it_waits_at_its_clients_level() {
    for level in ["repeatable read", "serializable"] {
        tell_both(&format!(
            "b SET default_transaction_isolation = '{level}'
             a BEGIN; {RAISE}
             b {RAISE} => waits
             a COMMIT
             b … => 40001"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn skip_locked_and_nowait_do_not_wait_behind_a_child_that_waits() {
    tell_both(
        "a UPDATE accounts SET email = id; CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1)
         a CREATE TABLE notes (id int PRIMARY KEY, email text REFERENCES accounts (email), author int REFERENCES users)
         a BEGIN; SELECT FROM users FOR UPDATE
         b INSERT INTO notes VALUES (1, '1', 1) => waits
         c SELECT id FROM accounts FOR UPDATE SKIP LOCKED => 2
         c SELECT id FROM accounts FOR UPDATE NOWAIT => 55P03",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_fails_has_taken_its_advisory_lock_once() {
    tell_both(
        "a INSERT INTO accounts VALUES (3, pg_try_advisory_lock(1)::int); INSERT INTO accounts VALUES (1) => 23505
         a SELECT pg_advisory_unlock(1) => t
         b SELECT pg_try_advisory_lock(1) => t",
    )
    .await;
}

/// If each became a holder, it would keep out the next, for as long as they came.
async fn is_quick_again_after_one_lock(write: &str) {
    let (_network, nodes) = wire::start(0).await;
    let mut holder = Connection::to(&nodes[0]).await;
    holder.ok(&format!("{}; {}", SETUP[0], SETUP[4])).await;
    holder.ok("CREATE TABLE votes (id serial PRIMARY KEY)").await;
    let client = async |nth: usize| {
        let mut client = Connection::to(&nodes[nth % 3]).await;
        for _ in 0..50 {
            client.ok(write).await;
        }
    };
    let mut times = Vec::new();
    for hold in ["SELECT", RAISE] {
        holder.ok(&format!("BEGIN; {hold}")).await;
        let began = Instant::now();
        let commit = async {
            sleep(Duration::from_millis(50)).await;
            holder.ok("COMMIT").await
        };
        tokio::join!(biased; join_all((0..24).map(client)), commit);
        times.push(began.elapsed());
    }
    assert!(times[1] < 3 * times[0], "in simulated time, they took {times:?}");
    assert_eq!(holder.ok("SELECT balance FROM accounts WHERE id = 1").await, ["2501"]);
}

#[tokio::test(start_paused = true)]
async fn increments_of_a_hot_row_are_quick_again_after_one_lock() {
    is_quick_again_after_one_lock(RAISE).await;
}

#[tokio::test(start_paused = true)]
async fn batches_on_a_hot_row_are_quick_again_after_one_lock() {
    is_quick_again_after_one_lock(&format!("INSERT INTO votes DEFAULT VALUES; {RAISE}")).await;
    is_quick_again_after_one_lock(&format!("{RAISE}; INSERT INTO votes DEFAULT VALUES")).await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_waited_for_a_migrations_row_goes_on_under_its_catalog() {
    tell_both(&format!(
        "a CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 5)
         a BEGIN; {RAISE}; ALTER TABLE prices ADD cents int; UPDATE prices SET cents = 100 * amount
         a ALTER TABLE prices DROP amount; ALTER TABLE prices RENAME cents TO amount
         b {RAISE}; INSERT INTO entries SELECT id, amount FROM prices => waits
         a COMMIT
         b …
         b SELECT amount FROM entries => 500"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_waits_does_not_hold_a_row_that_it_passed_over() {
    tell_both(&format!(
        "a BEGIN; {RAISE}
         b INSERT INTO entries VALUES (1, 1)
         b INSERT INTO entries VALUES (1, 1) ON CONFLICT DO NOTHING; {RAISE} => waits
         a DELETE FROM entries; COMMIT
         b …"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_keeps_the_row_that_it_waited_for_while_it_waits_for_the_next() {
    tell_both(&format!(
        "a BEGIN; UPDATE accounts SET balance = 0 WHERE id = 2; SAVEPOINT s; {RAISE}
         b {RAISE}; UPDATE accounts SET balance = 1 WHERE id = 2 => waits
         c BEGIN; UPDATE accounts SET balance = 2 * balance WHERE id = 1 RETURNING balance => waits
         a ROLLBACK TO s
         c … => waits
         a COMMIT
         b …
         c … => 202"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn no_later_write_passes_a_batch_that_got_its_row_and_waits_again() {
    const DOUBLE: &str = "UPDATE accounts SET balance = 2 * balance WHERE id = 1";
    const ENTER: &str = "INSERT INTO entries VALUES (1, 1)";
    for (lock, next) in [
        (
            "UPDATE accounts SET balance = 0 WHERE id = 2",
            "UPDATE accounts SET balance = 1 WHERE id = 2",
        ),
        ("LOCK TABLE entries", ENTER),
    ] {
        let batch = format!("{DOUBLE}; INSERT INTO accounts VALUES (3)");
        for (later, comes_first) in [(DOUBLE, true), (&batch, true), (DOUBLE, false)] {
            let mut steps = [format!("c {later} => waits"), "a ROLLBACK TO s\nb … => waits".into()];
            steps.rotate_left(usize::from(!comes_first));
            tell_both(&format!(
                "a BEGIN; {lock}; SAVEPOINT s; {RAISE}
                 b {RAISE}; {next} => waits
                 {}
                 c … => waits
                 a COMMIT
                 b …
                 c …
                 c SELECT balance FROM accounts WHERE id = 1 => 202",
                steps.join("\n")
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn batches_that_write_in_one_order_do_not_deadlock_however_long_they_wait() {
    let own = |id| format!("UPDATE own SET n = 1 WHERE id = {id};");
    for (first, [b, c]) in [(RAISE, Default::default()), ("UPDATE own SET n = 1", [1, 2].map(own))]
    {
        let rest = format!("{RAISE}; UPDATE accounts SET balance = balance + 1 WHERE id = 2");
        tell_both(&format!(
            "a CREATE TABLE own (id int PRIMARY KEY, n int); INSERT INTO own VALUES (1), (2)
             a BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE; SAVEPOINT s; {first}
             b {b} {rest} => waits
             c {c} {rest} => waits
             a ROLLBACK TO s
             b … => waits
             c … => waits
             a COMMIT
             b …
             c …
             a SELECT balance FROM accounts => 102 102"
        ))
        .await;
    }
}
