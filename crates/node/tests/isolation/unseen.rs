//! Statements that depend on a table although they return none of its rows.

use crate::stage::{tell, tell_both};

#[tokio::test(start_paused = true)]
async fn a_search_whose_filter_fails_counts_as_read() {
    for scope in ["true", "id = 1"] {
        for (change, end) in [("email = '10'", "40001"), ("balance = 0", "")] {
            tell(&format!(
                "a UPDATE accounts SET email = 'ten' WHERE id = 1
                 a BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s
                 a SELECT id FROM accounts WHERE {scope} AND email::int < 0 => 22P02
                 b BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE entries
                 b UPDATE accounts SET {change} WHERE id = 1; COMMIT
                 a ROLLBACK TO s; INSERT INTO entries VALUES (1, 1); COMMIT => {end}"
            ))
            .await;
        }
    }
}

const SWAP: &str = "a CREATE TABLE t (id int)
    a BEGIN; ALTER TABLE t RENAME TO old; CREATE TABLE t (id int); INSERT INTO t VALUES (1)";

#[tokio::test(start_paused = true)]
async fn a_view_that_is_made_during_a_swap_does_not_keep_the_old_table() {
    tell_both(&format!(
        "{SWAP}\nb CREATE VIEW v AS SELECT id FROM t => waits\na COMMIT\nb …\nb TABLE v => 1"
    ))
    .await;
    tell(&format!("{SWAP}\nb BEGIN; CREATE VIEW v AS SELECT id FROM t; COMMIT => waits\na COMMIT\nb … => 40001")).await;
}
