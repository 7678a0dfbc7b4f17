//! What a foreign key may rest on is locked as a key, and what it told a transaction stays true.

use crate::stage::{tell, tell_both};

const TENANTS: &str = "a CREATE TABLE p (id int PRIMARY KEY, tenant int, UNIQUE (id, tenant))
    a CREATE TABLE c (p int, tenant int, FOREIGN KEY (p, tenant) REFERENCES p (id, tenant))
    a INSERT INTO p VALUES (1, 1)";

#[tokio::test(start_paused = true)]
async fn a_child_and_a_change_of_a_unique_that_extends_the_primary_key_wait_for_each_other() {
    for change in [
        "UPDATE p SET tenant = 2 WHERE id = 1",
        "INSERT INTO p VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET tenant = 2",
    ] {
        tell_both(&format!(
            "{TENANTS}
             b BEGIN; INSERT INTO c VALUES (1, 1)
             a {change} => waits
             b COMMIT
             a … => 23503
             a DELETE FROM c
             a BEGIN; {change}
             b INSERT INTO c VALUES (1, 1) => waits
             a COMMIT
             b … => 23503"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_lone_write_changes_a_unique_value_of_a_row_that_is_held_for_key_share() {
    let upsert = "INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET code = 0";
    for unique in ["code", "id, code"] {
        for change in ["UPDATE t SET code = -id", "UPDATE t SET code = 0 WHERE id = 1", upsert] {
            tell_both(&format!(
                "a CREATE TABLE t (id int PRIMARY KEY, code int, UNIQUE ({unique}))
                 a INSERT INTO t SELECT g, g FROM generate_series(1, 100) g
                 a BEGIN; SELECT id FROM t WHERE code = 1 FOR KEY SHARE => 1
                 b {change} => waits
                 a SELECT code FROM t WHERE id = 1; COMMIT => 1
                 b …"
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_foreign_key_allowed_under_a_savepoint_counts_as_read() {
    for (question, change) in [
        ("DELETE FROM p WHERE id = 1", "INSERT INTO c VALUES (1, 1)"),
        ("INSERT INTO c VALUES (1, 1)", "DELETE FROM p WHERE id = 1"),
    ] {
        for (change, end) in [(change, "40001"), ("INSERT INTO p VALUES (2, 2)", "")] {
            tell(&format!(
                "{TENANTS}
                 a BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s; {question}
                 a INSERT INTO p VALUES (3, 3); INSERT INTO c VALUES (3, 3); ROLLBACK TO s
                 b BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE entries; {change}; COMMIT
                 a INSERT INTO entries VALUES (1, 1); COMMIT => {end}"
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_changes_unique_values_runs_at_its_sessions_level() {
    for level in ["repeatable read", "serializable"] {
        tell_both(&format!(
            "a BEGIN; UPDATE accounts SET balance = 1
             b SET default_transaction_isolation = '{level}'
             b UPDATE accounts SET email = 'x' WHERE id = 1 AND balance = 1; \
               UPDATE accounts SET email = balance::text WHERE id = 2 => waits
             a COMMIT
             b … => 40001"
        ))
        .await;
    }
}
