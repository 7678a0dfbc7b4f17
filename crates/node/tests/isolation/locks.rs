//! What a row's lock keeps out besides other holders, and what counts as a change of a row.

use crate::stories::tell;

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
