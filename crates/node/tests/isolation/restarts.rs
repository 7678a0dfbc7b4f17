//! A statement that has waited for a lock leaves alone what was committed meanwhile, even where it cannot go on at its epoch.

use crate::stage::{tell, tell_both};

const HOLD: &str = "a BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1";

#[tokio::test(start_paused = true)]
async fn a_lone_write_that_reads_its_table_twice_leaves_later_rows_alone() {
    for write in ["UPDATE accounts SET balance = 0", "DELETE FROM accounts"] {
        tell_both(&format!(
            "{HOLD}
             b {write} WHERE id IN (SELECT id FROM accounts WHERE balance >= 100) RETURNING id => waits
             c INSERT INTO accounts VALUES (3, 100)
             a COMMIT
             b … => ~1 2
             c SELECT balance FROM accounts WHERE id = 3 => 100"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_subqueries_of_a_lone_write_see_nothing_that_was_committed_while_it_waited() {
    for (subquery, told) in [
        ("SELECT sum(balance) FROM accounts", "200"),
        ("SELECT balance FROM accounts WHERE id = 2", "100"),
        ("SELECT count(*) FROM accounts JOIN entries ON account = id WHERE id = 1", "0"),
    ] {
        tell_both(&format!(
            "{HOLD}
             b UPDATE accounts SET balance = ({subquery}) WHERE id = 1 RETURNING balance => waits
             c UPDATE accounts SET balance = 7 WHERE id = 2; INSERT INTO entries VALUES (1, 5)
             a COMMIT
             b … => {told}"
        ))
        .await;
    }
}

/// `waiter` waits for so long, beside writes to every shard, that they forget its epoch.
async fn outlast(waiter: &str, meanwhile: &str, told: &str) {
    outlast_behind(HOLD, waiter, meanwhile, told).await;
}

async fn outlast_behind(hold: &str, waiter: &str, meanwhile: &str, told: &str) {
    let write = |nth| {
        format!(
            "c INSERT INTO noise SELECT {nth}00 + g FROM generate_series(1, 40) g\nb … => waits\n"
        )
    };
    let writes = String::from_iter((1..=8).map(write));
    tell(&format!(
        "a CREATE TABLE noise (id int PRIMARY KEY); INSERT INTO entries VALUES (1, 5)
         {hold}
         b {waiter} => waits
         c {meanwhile}
         {writes} a COMMIT
         b … => {told}"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_long_wait_ends_with_the_rows_that_were_found_or_with_40001() {
    let (rich, later) =
        ("FROM accounts WHERE balance >= 100", "INSERT INTO accounts VALUES (3, 100)");
    let select = format!("SELECT id, balance {rich} ORDER BY id FOR UPDATE");
    outlast(&select, "SELECT", "1|101 2|100").await;
    outlast(&select, later, "40001").await;
    outlast("SELECT balance FROM accounts WHERE id = 1 FOR UPDATE", later, "101").await;
    outlast("UPDATE accounts SET balance = 0 WHERE balance >= 100 RETURNING id", later, "~1 2")
        .await;
    let join = "SELECT amount FROM accounts JOIN entries ON account = id WHERE id = 1 FOR UPDATE OF accounts";
    outlast(join, "INSERT INTO entries VALUES (1, 6)", "40001").await;
}

#[tokio::test(start_paused = true)]
async fn an_insert_takes_a_key_that_is_freed_after_a_long_wait() {
    let insert = "BEGIN; INSERT INTO accounts VALUES (1, 5) RETURNING balance";
    for free in ["DELETE FROM accounts", "UPDATE accounts SET id = 7"] {
        outlast_behind(&format!("a BEGIN; {free} WHERE id = 1"), insert, "SELECT", "5").await;
    }
}
