//! Who has waited for a row follows it to its new key, and sees no row that came meanwhile. PostgreSQL plays the stories too.

use crate::stage::{tell, tell_both};

const CARTS: &str = "a CREATE TABLE t (id int PRIMARY KEY, cart int, n int); INSERT INTO t VALUES (1, 7, 0), (2, 7, 0), (20, 8, 0)";
const CHANGES: [&str; 2] =
    ["DELETE FROM t WHERE # RETURNING id", "UPDATE t SET n = n + 1 WHERE # RETURNING id"];
const LOCKS: &str = "SELECT id FROM t WHERE # ORDER BY id FOR UPDATE";

/// Each kind of statement, alone and in a transaction, waits for the rows that pass `filter`.
async fn wait_for(holder: &str, filter: &str, meanwhile: &str, told: &str) {
    let mut story = String::new();
    for waiter in CHANGES.into_iter().chain([LOCKS]).map(|it| it.replace('#', filter)) {
        for (begin, end) in [("", "SELECT"), ("BEGIN;", "COMMIT")] {
            story += &format!(
                "{CARTS}
                 a BEGIN; {holder}
                 b {begin} {waiter} => waits
                 a {meanwhile}; COMMIT
                 b … => ~{told}
                 b {end}; DROP TABLE t\n"
            );
        }
    }
    tell_both(&story).await;
}

#[tokio::test(start_paused = true)]
async fn a_row_is_followed_and_no_later_row_is_seen() {
    const MOVE: &str = "UPDATE t SET id = 5 WHERE id = 2";
    for (meanwhile, told) in [
        ("INSERT INTO t VALUES (3, 7, 0)", "1 5"),
        ("INSERT INTO t VALUES (2, 7, 0)", "1 5"),
        ("UPDATE t SET id = 6 WHERE id = 5; INSERT INTO t VALUES (5, 7, 0)", "1 6"),
        ("UPDATE t SET id = 2 WHERE id = 5; UPDATE t SET cart = 7 WHERE id = 20", "1 2"),
        ("UPDATE t SET cart = 15 - cart WHERE id > 2", "1"),
        ("DELETE FROM t WHERE id = 5; INSERT INTO t VALUES (5, 7, 0)", "1"),
        ("UPDATE t SET id = 2, cart = 7 WHERE id = 20", "1 5"),
    ] {
        wait_for(MOVE, "cart = 7", meanwhile, told).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_take_each_others_keys_are_told_apart() {
    let shift = "UPDATE t SET id = 3 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 1";
    wait_for(shift, "cart = 7", "INSERT INTO t VALUES (1, 7, 0)", "2 3").await;
    wait_for(shift, "id = 2", "SELECT", "").await;
}

#[tokio::test(start_paused = true)]
async fn a_row_that_comes_back_to_its_key_is_still_found_by_that() {
    let back = "UPDATE t SET id = 2 WHERE id = 5";
    wait_for("UPDATE t SET id = 5 WHERE id = 2", "id = 2", back, "2").await;
}

/// In PostgreSQL the two waiters race for the row's new version.
#[tokio::test(start_paused = true)]
async fn a_row_is_followed_from_one_mover_to_the_next() {
    tell(&format!(
        "{CARTS}; UPDATE t SET n = id
         a BEGIN; UPDATE t SET id = id + 10 WHERE n = 2
         c BEGIN; UPDATE t SET id = id + 10 WHERE n = 2 => waits
         b DELETE FROM t WHERE cart = 7 AND id > 1 RETURNING id => waits
         a INSERT INTO t VALUES (3, 7, 0); COMMIT
         c …
         b … => waits
         c COMMIT
         b … => 22"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_long_wait_beside_other_writes_shows_no_later_row() {
    for (holder, told) in [("n = 1", "1 2"), ("id = 5", "1 5")] {
        let busy = "c UPDATE accounts SET balance = balance + 1\nb … => waits\n".repeat(12);
        tell_both(&format!(
            "{CARTS}; UPDATE t SET id = -id; UPDATE t SET id = -id
             a BEGIN; UPDATE t SET {holder} WHERE id = 2
             b DELETE FROM t WHERE cart = 7 RETURNING id => waits
             {busy}a INSERT INTO t VALUES (3, 7, 0); COMMIT
             b … => ~{told}"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_write_with_a_join_or_a_subquery_sees_no_later_row() {
    for waiter in [
        "DELETE FROM t USING accounts a WHERE a.id = 1 AND cart = 7 RETURNING t.id",
        "UPDATE t SET n = 9 WHERE cart IN (SELECT id + 6 FROM accounts WHERE id = 1) RETURNING id",
    ] {
        tell_both(&format!(
            "{CARTS}
             a BEGIN; UPDATE t SET n = 1 WHERE id = 2
             b {waiter} => waits
             a INSERT INTO t VALUES (3, 7, 0); COMMIT
             b … => ~1 2"
        ))
        .await;
    }
}
