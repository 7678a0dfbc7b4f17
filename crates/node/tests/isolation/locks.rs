//! What a row's lock keeps out besides other holders, and what counts as a change of a row.

use std::time::Duration;

use tokio::time::sleep;

use crate::stories::tell;
use crate::wire::{self, Connection};

const FOLDERS: &str = "CREATE TABLE folders (id int PRIMARY KEY, name text UNIQUE); \
    CREATE TABLE files (id int PRIMARY KEY, folder int REFERENCES folders ON DELETE CASCADE, \
    name text REFERENCES folders (name) ON DELETE CASCADE); \
    INSERT INTO folders VALUES (1, 'x'), (2, 'y')";
const LOCK: &str = "SELECT id FROM folders WHERE id = 1 FOR UPDATE";

#[tokio::test(start_paused = true)]
async fn a_locked_parent_gets_no_child_behind_the_back_of_its_holder() {
    let lock_in_a_write = "INSERT INTO entries SELECT id, 0 FROM folders WHERE id = 1 FOR UPDATE";
    let looks = [
        "SELECT FROM files",
        "SELECT FROM files WHERE folder = 1 OR name = 'x'",
        "INSERT INTO entries SELECT 7, id FROM files",
        "SAVEPOINT s; SELECT FROM files; ROLLBACK TO s",
    ];
    for (lock, told) in [(LOCK, "1"), (lock_in_a_write, "")] {
        for (look, child) in looks.iter().flat_map(|it| [(it, "1, NULL"), (it, "NULL, 'x'")]) {
            tell(&format!(
                "a {FOLDERS}
                 a BEGIN; {lock} => {told}
                 a {look}
                 b INSERT INTO files VALUES (1, {child})
                 a DELETE FROM folders WHERE id = 1
                 a COMMIT => 40001
                 a SELECT count(*) FROM files => 1"
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_child_that_changes_no_answer_costs_the_holder_no_retry() {
    for (look, child) in [("files", "2, 'y'"), ("entries", "1, 'x'"), ("files WHERE id > 9", "1")] {
        tell(&format!(
            "a {FOLDERS}
             a BEGIN; {LOCK} => 1
             a SELECT count(*) FROM {look} => 0
             b INSERT INTO files VALUES (1, {child})
             a UPDATE accounts SET balance = 0 WHERE id = 1; COMMIT"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_child_that_was_not_found_by_a_whole_key_is_noticed_too() {
    for look in ["folder = 1", "name = 'x'"] {
        tell(&format!(
            "a {FOLDERS}
             a CREATE TABLE pins (folder int PRIMARY KEY REFERENCES folders ON DELETE CASCADE, name text UNIQUE)
             a BEGIN; {LOCK} => 1
             a SELECT folder FROM pins WHERE {look}
             b INSERT INTO pins VALUES (1, 'x')
             a DELETE FROM folders WHERE id = 1; COMMIT => 40001"
        ))
        .await;
    }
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

/// A child's writer reads a balance that `other` then changes, and is `told` this at its commit.
async fn read_after_adding_a_child(add: &str, other: &str, told: &str) {
    tell(&format!(
        "a {FOLDERS}; ALTER TABLE folders ADD size int
         a CREATE TABLE tags (id int PRIMARY KEY, folder int REFERENCES folders INITIALLY DEFERRED)
         a BEGIN; {add}
         a SELECT balance FROM accounts WHERE id = 1 => 100
         b BEGIN; {other}; UPDATE accounts SET balance = 0; COMMIT
         a COMMIT => {told}"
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
            read_after_adding_a_child(add, other, "40001").await;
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
        read_after_adding_a_child("INSERT INTO files VALUES (1, 1, 'x')", other, "").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_changes_no_answer_costs_a_childs_writer_no_retry() {
    tell(&format!(
        "a {FOLDERS}
         a BEGIN; INSERT INTO files VALUES (1, 1, 'x'); SELECT count(*) FROM accounts => 2
         b BEGIN; INSERT INTO entries VALUES (1, 1); {LOCK}; COMMIT => 1
         a COMMIT; SELECT count(*) FROM files => 1"
    ))
    .await;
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
            for _ in 0..5 {
                holder
                    .ok("BEGIN; SELECT FROM folders FOR UPDATE; SELECT count(*) FROM files")
                    .await;
                sleep(Duration::from_millis(200)).await;
                if holder.query("INSERT INTO folders VALUES (3, 'z'); COMMIT").await.is_ok() {
                    return;
                }
            }
            panic!("the holder of {parents} parents keeps losing");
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
         a INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = 1 WHERE false
         a INSERT INTO entries VALUES (1, 1); COMMIT => 40001",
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
            ("id", "BEGIN; SELECT v FROM t WHERE id = 1 FOR UPDATE"),
            ("id", "BEGIN; UPDATE t SET n = 1 WHERE id = 1 RETURNING v"),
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
async fn a_unique_value_is_claimed_as_it_is_worked_out_at_the_commit() {
    tell(
        "a CREATE TABLE t (id int PRIMARY KEY, term interval, ends date UNIQUE)
         a INSERT INTO t VALUES (1, '1 mon')
         a BEGIN; UPDATE t SET ends = date '2021-02-01' + term WHERE id = 1
         b UPDATE t SET term = '30 days'
         a COMMIT; SELECT ends FROM t => 2021-03-03
         a INSERT INTO t VALUES (2, NULL, '2021-03-03') => 23505",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_child_that_gives_way_waits_though_its_statements_cannot_run_again() {
    for (meanwhile, expected) in [("SELECT 1", true), ("DELETE FROM folders WHERE id = 1", false)] {
        let (_network, nodes) = wire::start(0).await;
        let mut holder = Connection::to(&nodes[0]).await;
        let mut adder = Connection::to(&nodes[1]).await;
        holder.ok(FOLDERS).await;
        for id in 0..2 {
            sleep(Duration::from_millis(200)).await;
            holder.ok(&format!("BEGIN; {LOCK}; SELECT count(*) FROM files")).await;
            adder.ok(&format!("INSERT INTO files VALUES ({id}, 1)")).await;
            assert!(holder.query("INSERT INTO folders VALUES (3, 'z'); COMMIT").await.is_err());
        }
        adder.ok("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO files VALUES (2, 1)").await;
        holder.ok(meanwhile).await;
        assert_eq!(adder.query("COMMIT").await.is_ok(), expected);
    }
}
