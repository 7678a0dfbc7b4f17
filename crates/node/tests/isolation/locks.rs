//! What a row's lock keeps out besides other holders, and what counts as a change of a row.

use std::time::Duration;

use tokio::time::sleep;

use crate::stage::{tell, tell_both};
use crate::wire::{self, Connection};

const FOLDERS: &str = "CREATE TABLE folders (id int PRIMARY KEY, name text UNIQUE); \
    CREATE TABLE files (id int PRIMARY KEY, folder int REFERENCES folders ON DELETE CASCADE, \
    name text REFERENCES folders (name) ON DELETE CASCADE); \
    INSERT INTO folders VALUES (1, 'x'), (2, 'y')";
const LOCK: &str = "SELECT id FROM folders WHERE id = 1 FOR UPDATE";

#[tokio::test(start_paused = true)]
async fn a_locked_parent_gets_no_child_behind_the_back_of_its_holder() {
    let lock_in_a_write = "INSERT INTO entries SELECT id, 0 FROM folders WHERE id = 1 FOR UPDATE";
    let rename = "UPDATE folders SET code = 1 WHERE id = 1";
    for (lock, told) in [(LOCK, "1"), (lock_in_a_write, ""), (rename, "")] {
        for (begin, child) in
            ["", "BEGIN;"].iter().flat_map(|it| [(it, "1, NULL"), (it, "NULL, 'x'")])
        {
            tell_both(&format!(
                "a {FOLDERS}; ALTER TABLE folders ADD code int UNIQUE
                 a BEGIN; {lock} => {told}
                 b {begin} INSERT INTO files VALUES (1, {child}) => waits
                 a SELECT count(*) FROM files => 0
                 a DELETE FROM folders WHERE id = 1; COMMIT
                 b … => 23503"
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_child_that_has_waited_costs_nobody_a_retry() {
    for begin in ["", "BEGIN;"] {
        tell_both(&format!(
            "a {FOLDERS}; ALTER TABLE folders ADD size int
             a BEGIN; {LOCK}; SELECT count(*) FROM files => 1 0
             c INSERT INTO files VALUES (2, 2, 'y')
             b {begin} INSERT INTO files VALUES (1, 1, 'x') => waits
             a UPDATE folders SET size = 1; COMMIT
             b …
             b COMMIT; SELECT count(*) FROM files => 2"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_cascade_locks_the_children_that_it_changes() {
    for begin in ["", "BEGIN;"] {
        tell_both(&format!(
            "a {FOLDERS}; INSERT INTO files VALUES (1, 1), (2, 1)
             a BEGIN; UPDATE files SET folder = 2 WHERE id = 1
             b {begin} DELETE FROM folders WHERE id = 1 => waits
             a COMMIT
             b …
             c SELECT id FROM files WHERE id = 2 FOR KEY SHARE SKIP LOCKED
             b COMMIT; SELECT id FROM files => 1"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn each_parents_keys_run_before_the_next_parents() {
    let events = [("DELETE", "DELETE FROM users"), ("UPDATE", "UPDATE users SET id = -id")];
    let mut story = String::new();
    for ((event, statement), check) in
        events.iter().flat_map(|it| [(it, "RESTRICT"), (it, "NO ACTION")])
    {
        for (message, is_deleted) in [("2, 1", false), ("1, 2", true), ("1, 1", true)] {
            let told = if is_deleted && *event == "DELETE" { "" } else { "23503" };
            story += &format!(
                "a CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1), (2)
                 a CREATE TABLE messages (sender int REFERENCES users ON {event} CASCADE, reviewer int REFERENCES users ON {event} {check})
                 a INSERT INTO messages VALUES ({message})
                 a {statement} => {told}
                 a DROP TABLE messages, users\n"
            );
        }
    }
    // Two keys on one column, and two actions on one child.
    for (message, told) in [(1, "23503"), (2, "23503")] {
        story += &format!(
            "a CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1), (2)
             a CREATE TABLE messages (n int REFERENCES users ON UPDATE RESTRICT REFERENCES users ON UPDATE CASCADE)
             a INSERT INTO messages VALUES ({message}); UPDATE users SET id = -id => {told}
             a DROP TABLE messages, users\n"
        );
    }
    for (message, told) in [("2, 1", "23502"), ("1, 2", "")] {
        story += &format!(
            "a CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1), (2)
             a CREATE TABLE messages (x int REFERENCES users ON DELETE CASCADE, y int NOT NULL REFERENCES users ON DELETE SET NULL)
             a INSERT INTO messages VALUES ({message}); DELETE FROM users => {told}
             a DROP TABLE messages, users\n"
        );
    }
    tell_both(&story).await;
}

const WEAK: [&str; 3] = ["SHARE", "KEY SHARE", "NO KEY UPDATE"];

#[tokio::test(start_paused = true)]
async fn the_weaker_locks_let_children_in() {
    for strength in WEAK {
        tell(&format!(
            "a {FOLDERS}
             a BEGIN; SELECT id FROM folders WHERE id = 1 FOR {strength} => 1
             a SELECT count(*) FROM files => 0
             b INSERT INTO files VALUES (1, 1, 'x')
             a INSERT INTO entries VALUES (1, 1); COMMIT"
        ))
        .await;
    }
}

/// A child's writer reads a balance that `other` goes on to change, unless that `waits`.
async fn read_after_adding_a_child(add: &str, other: &str, waits: bool) {
    let (told, balance, then) = if waits { ("waits", 100, "b …") } else { ("", 0, "b SELECT") };
    tell_both(&format!(
        "a {FOLDERS}; ALTER TABLE folders ADD size int
         a CREATE TABLE tags (id int PRIMARY KEY, folder int REFERENCES folders INITIALLY DEFERRED)
         a BEGIN; {add}
         b BEGIN; {other}; UPDATE accounts SET balance = 0; COMMIT => {told}
         a SELECT balance FROM accounts WHERE id = 1; COMMIT => {balance}
         {then}"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn what_a_childs_writer_reads_is_kept_from_a_holder_of_the_parent() {
    let lock = "SELECT FROM folders WHERE id = 1 FOR UPDATE";
    let in_a_write = "INSERT INTO entries SELECT id, 0 FROM folders WHERE id = 1 FOR UPDATE";
    for add in [
        "INSERT INTO files VALUES (1, 1, NULL)",
        "INSERT INTO files VALUES (1, NULL, 'x')",
        "INSERT INTO files VALUES (1); UPDATE files SET folder = 1",
        "INSERT INTO tags VALUES (1, 1); SET CONSTRAINTS ALL IMMEDIATE",
    ] {
        for other in [
            lock,
            &format!("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; {lock}"),
            &format!("SELECT FROM folders WHERE id = 1 FOR SHARE; {in_a_write}"),
            in_a_write,
            "DELETE FROM folders WHERE id = 1; INSERT INTO folders VALUES (1, 'x')",
        ] {
            read_after_adding_a_child(add, other, true).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_childs_writer_fails_for_nothing_that_postgresql_would_have_let_past() {
    let weak = WEAK.map(|strength| format!("SELECT FROM folders WHERE id = 1 FOR {strength}"));
    for other in weak.iter().map(String::as_str).chain([
        "UPDATE folders SET size = 1",
        "INSERT INTO folders VALUES (1) ON CONFLICT (id) DO UPDATE SET size = 1 WHERE false",
        "INSERT INTO files VALUES (2, 1, 'x')",
        "SELECT FROM folders WHERE id = 2 FOR UPDATE",
    ]) {
        read_after_adding_a_child("INSERT INTO files VALUES (1, 1, 'x')", other, false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_gets_through_a_steady_stream_of_children() {
    for parents in [1, 1000] {
        let (_network, nodes) = wire::start(0).await;
        let mut holder = Connection::to(&nodes[0]).await;
        let mut adder = Connection::to(&nodes[1]).await;
        holder.ok(FOLDERS).await;
        holder
            .ok(&format!("INSERT INTO folders SELECT -n FROM generate_series(1, {parents}) n"))
            .await;
        sleep(Duration::from_millis(100)).await;
        let add = async {
            for id in 0.. {
                adder.ok(&format!("INSERT INTO files VALUES ({id}, -{})", 1 + id % parents)).await;
            }
        };
        let hold = async {
            sleep(Duration::from_millis(200)).await;
            let count = "SELECT count(*) FROM files";
            let before =
                holder.ok(&format!("BEGIN; SELECT FROM folders FOR UPDATE; {count}")).await.pop();
            sleep(Duration::from_millis(200)).await;
            let end = format!("INSERT INTO folders VALUES (3, 'z'); {count}; COMMIT");
            assert_eq!(holder.ok(&end).await.pop(), before);
        };
        tokio::select! { biased; () = add => {}, () = hold => {} }
    }
}

#[tokio::test(start_paused = true)]
async fn a_migration_may_lock_a_parent_and_look_at_its_children() {
    let alter = "ALTER TABLE folders ADD size int";
    for (before, after) in [(alter, "SET TIME ZONE 'UTC'"), ("SET TIME ZONE 'UTC'", alter)] {
        tell(&format!(
            "a {FOLDERS}
             a BEGIN; {before}; {LOCK} => 1
             a SELECT count(*) FROM files => 0
             a {after}; INSERT INTO files VALUES (1, 1, 'x'); COMMIT"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn repeatable_read_notices_a_write_to_a_row_that_an_upsert_only_locks() {
    tell(
        "a BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 => 1
         b UPDATE accounts SET balance = 0 WHERE id = 1
         a INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = 1 WHERE false => 40001",
    )
    .await;
}

/// Each with a value, and another that is equal to it.
const SPELLINGS: [(&str, &str, &str); 5] = [
    ("interval", "1 mon", "30 days"),
    ("numeric", "1.0", "1.00"),
    ("float8", "0", "-0"),
    ("numeric[]", "{1.0}", "{1.00}"),
    ("real[]", "{0}", "{-0}"),
];

#[tokio::test(start_paused = true)]
async fn a_value_that_is_only_spelled_anew_has_changed() {
    for (ty, old, new) in SPELLINGS {
        for (key, read) in [
            ("id", "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT v FROM t WHERE id = 1"),
            ("id, v", "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT v FROM t WHERE id = 1"),
        ] {
            tell(&format!(
                "a CREATE TABLE t (id int, v {ty}, n int, PRIMARY KEY ({key}))
                 a INSERT INTO t VALUES (1, '{old}')
                 a {read} => {old}
                 b UPDATE t SET v = '{new}'
                 a INSERT INTO entries VALUES (1, 1); COMMIT => 40001
                 a {read} => {new}
                 a INSERT INTO entries VALUES (1, 1); COMMIT"
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_value_that_is_spelled_anew_during_a_wait_is_read_again() {
    for (ty, old, new) in SPELLINGS {
        for read in ["SELECT v FROM t FOR UPDATE", "UPDATE t SET n = 1 RETURNING v"] {
            tell(&format!(
                "a CREATE TABLE t (id int PRIMARY KEY, v {ty}, n int); INSERT INTO t VALUES (1, '{old}')
                 b BEGIN; UPDATE t SET v = '{new}'
                 a BEGIN; {read} => waits
                 b COMMIT
                 a … => {new}"
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_unique_value_is_claimed_as_it_is_worked_out_after_the_wait() {
    tell(
        "a CREATE TABLE t (id int PRIMARY KEY, term interval, ends date UNIQUE)
         a INSERT INTO t VALUES (1, '1 mon')
         b BEGIN; UPDATE t SET term = '30 days'
         a BEGIN; UPDATE t SET ends = date '2021-02-01' + term WHERE id = 1 => waits
         b COMMIT
         a …
         a COMMIT; SELECT ends FROM t => 2021-03-03
         a INSERT INTO t VALUES (2, NULL, '2021-03-03') => 23505",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_insert_waits_for_whoever_has_updated_the_row_in_its_way() {
    for begin in ["", "BEGIN;"] {
        for row in ["(1, 0, 'y')", "(3, 0, 'x')"] {
            for clause in ["", "ON CONFLICT DO NOTHING"] {
                tell_both(&format!(
                    "a UPDATE accounts SET email = 'x' WHERE id = 1
                     a BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1
                     b {begin} INSERT INTO accounts VALUES {row} {clause} RETURNING balance => waits
                     a DELETE FROM accounts WHERE id = 1; COMMIT
                     b … => 0"
                ))
                .await;
            }
        }
    }
}
