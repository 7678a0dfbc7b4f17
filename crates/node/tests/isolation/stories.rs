//! Particular meetings of two transactions, each of which once ended wrongly or might.

use futures::future::join_all;

use crate::history::Level;
use crate::stage::{SETUP, tell, tell_both};
use crate::wire::{self, Connection};

#[tokio::test(start_paused = true)]
async fn a_write_keeps_the_rows_that_it_read_for_update() {
    tell_both(
"a BEGIN
         a UPDATE accounts SET balance = balance + (SELECT balance FROM accounts WHERE id = 2 FOR UPDATE) WHERE id = 1
         b UPDATE accounts SET balance = balance + 50 WHERE id = 2 => waits
         a UPDATE accounts SET balance = 0 WHERE id = 2; COMMIT
         b …
         a SELECT balance FROM accounts ORDER BY id => 200 50"
).await;
}

#[tokio::test(start_paused = true)]
async fn a_locked_row_is_a_mutex_even_if_it_is_left_unchanged() {
    let locks = [
        "SELECT FROM accounts WHERE id = 1 FOR UPDATE",
        "UPDATE accounts SET balance = balance WHERE id = 1",
        "UPDATE accounts SET balance = balance + 1 WHERE id = 1",
    ];
    for (ours, theirs) in locks.iter().flat_map(|ours| locks.map(|theirs| (ours, theirs))) {
        tell_both(&format!(
            "a BEGIN; {ours}
             a SELECT count(*) FROM entries WHERE account = 1 => 0
             b BEGIN; {theirs}; SELECT count(*) FROM entries => waits
             a INSERT INTO entries VALUES (1, 2); COMMIT
             b … => 1"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_parent_is_not_deleted_from_under_a_new_child() {
    tell_both(
        "a BEGIN; DELETE FROM accounts WHERE id = 1; DELETE FROM entries WHERE account = 1
         b BEGIN; SELECT id FROM accounts WHERE id = 1 FOR KEY SHARE => waits
         a COMMIT
         b …",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn another_holder_costs_no_retry() {
    tell_both(
        "a BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1
         a SELECT balance FROM accounts WHERE id = 2 => 100
         b BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1 => waits
         a UPDATE accounts SET balance = 0 WHERE id = 2; COMMIT
         b …
         b COMMIT; SELECT balance FROM accounts ORDER BY id => 102 0",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_lock_protects_what_is_read_even_if_nothing_is_written() {
    tell_both(
        "a BEGIN; SELECT balance FROM accounts WHERE id = 1 FOR SHARE => 100
         b UPDATE accounts SET balance = balance + 10 * (3 - 2 * id) => waits
         a SELECT balance FROM accounts WHERE id = 2; COMMIT => 100
         b …",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn what_was_read_of_an_own_write_outlasts_a_savepoint() {
    tell_both(
        "a BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1
         a SAVEPOINT p; SELECT balance FROM accounts WHERE id = 1; ROLLBACK TO p => 101
         b UPDATE accounts SET balance = balance + 50 WHERE id = 1 RETURNING balance => waits
         a UPDATE accounts SET balance = 202 WHERE id = 1; COMMIT
         b … => 252",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn repeatable_read_never_writes_a_row_that_has_changed() {
    for write in [
        "DELETE FROM accounts WHERE id = 1",
        "UPDATE accounts SET balance = 0 WHERE id = 1",
        "UPDATE accounts SET email = 'new' WHERE id < 2",
        "INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = 0",
    ] {
        tell(&format!(
            "a BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 => 1
             b UPDATE accounts SET balance = balance + 50 WHERE id = 1
             a {write}; COMMIT => 40001"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn repeatable_read_notices_a_row_that_was_written_and_is_as_it_was() {
    let ours = [
        "UPDATE accounts SET balance = balance WHERE id = 1",
        "DELETE FROM accounts WHERE id = 1",
        "SELECT FROM accounts WHERE id = 1 FOR UPDATE",
    ];
    // Some of these are on one shard, and some on several.
    let theirs = [
        "UPDATE accounts SET balance = 100 WHERE id = 1",
        "UPDATE accounts SET balance = balance",
        "INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = 100",
        "UPDATE accounts SET balance = 0 WHERE id = 1\nb UPDATE accounts SET balance = 100 WHERE id = 1",
        "DELETE FROM accounts WHERE id = 1\nb INSERT INTO accounts VALUES (1, 100)",
    ];
    for (ours, theirs) in ours.iter().flat_map(|ours| theirs.map(|theirs| (ours, theirs))) {
        let seat = "INSERT INTO entries VALUES (1, 2); COMMIT";
        tell(&format!(
            "a BEGIN ISOLATION LEVEL REPEATABLE READ
             a SELECT count(*) FROM entries WHERE account = 1 => 0
             b INSERT INTO entries VALUES (1, 1); {theirs}
             a {ours}; {seat} => 40001
             a ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; {ours}
             b UPDATE accounts SET balance = 0 WHERE id = 2; INSERT INTO entries VALUES (1, 3)
             b BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1 AND balance < 0; COMMIT
             a {seat}"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn of_many_that_rewrite_one_row_and_commit_together_only_one_gets_through() {
    let (_network, nodes) = wire::start(0).await;
    let mut first = Connection::to(&nodes[0]).await;
    for sql in SETUP {
        first.ok(sql).await;
    }
    // Their other rows are on several shards, and sometimes another has been there first.
    for (account, spoiled) in (3..19).zip([false, true].into_iter().cycle()) {
        first.ok(&format!("INSERT INTO accounts VALUES ({account}, 0)")).await;
        let mut clients = Vec::new();
        for seat in 0..6 {
            let mut client = Connection::to(&nodes[0]).await;
            client.ok("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
            client.ok(&format!("INSERT INTO entries VALUES ({seat}, {account})")).await;
            clients.push(client);
        }
        if spoiled {
            first.ok(&format!("UPDATE accounts SET balance = balance WHERE id = {account}")).await;
        }
        let end = format!("UPDATE accounts SET balance = balance WHERE id = {account}; COMMIT");
        let commits = join_all(clients.iter_mut().map(|client| client.query(&end))).await;
        assert_eq!(commits.iter().flatten().count(), usize::from(!spoiled), "{commits:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_pipeline_is_one_transaction_from_its_first_read() {
    for level in &Level::ALL[1..] {
        tell(&format!(
            "a SET default_transaction_isolation = '{}'
             a | SELECT balance FROM accounts WHERE id = 1 => 100
             b UPDATE accounts SET balance = 150
             a | SELECT balance FROM accounts WHERE id = 2 => 100
             a | UPDATE accounts SET balance = 101 WHERE id = 1 => 40001",
            level.name()
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_hit_after_ddl_that_was_rolled_back_goes_by_the_newest_names() {
    let read = "a | SELECT balance FROM accounts WHERE id = 1";
    let reads = format!("{read} => 100\n").repeat(20);
    tell(&format!(
        "a BEGIN; SAVEPOINT s; CREATE TABLE accounts (id int) => 42P07
         a ROLLBACK TO s
         {reads} b ALTER TABLE accounts RENAME balance TO cents; UPDATE accounts SET cents = 10000
         {read} => 42703"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_truncates_and_searches_locks_the_table() {
    // A write between its search and its commit would be erased.
    tell_both(
        "a BEGIN; SELECT FROM accounts FOR UPDATE
         b TRUNCATE entries; INSERT INTO entries SELECT id, 1 FROM accounts; DELETE FROM accounts => waits
         c INSERT INTO entries VALUES (7, 7) => waits
         a COMMIT
         b …
         c …
         a SELECT account FROM entries ORDER BY 1 => 1 2 7",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn the_level_cannot_change_once_it_could_have_mattered() {
    tell(
        "a BEGIN; SELECT balance FROM accounts WHERE id = 1 => 100
          a SET TRANSACTION ISOLATION LEVEL SERIALIZABLE => 25001
          a ROLLBACK; SELECT 1; BEGIN ISOLATION LEVEL SERIALIZABLE => 25001
          a ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT p
          a SET TRANSACTION ISOLATION LEVEL READ COMMITTED => 25001
          a ROLLBACK; SELECT 1; COMMIT; BEGIN ISOLATION LEVEL SERIALIZABLE => 1",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn read_only_ends_with_the_savepoint_under_which_it_was_set() {
    for end in ["ROLLBACK TO p", "RELEASE p"] {
        tell(&format!(
            "a BEGIN; SAVEPOINT p; SET TRANSACTION READ ONLY; SAVEPOINT q
             a SET TRANSACTION READ WRITE => 25001
             a ROLLBACK TO q; DELETE FROM accounts => 25006
             a ROLLBACK TO q; SELECT balance FROM accounts WHERE id = 2 => 100
             b UPDATE accounts SET balance = 7 WHERE id = 2
             a {end}; SHOW transaction_read_only => off
             a DELETE FROM accounts WHERE id = 1; SELECT balance FROM accounts => 7
             a COMMIT; BEGIN READ ONLY; SAVEPOINT p; {end}; DELETE FROM accounts => 25006"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_cursor_ends_with_the_savepoint_that_is_rolled_back_and_no_other() {
    tell(
        "a BEGIN; SAVEPOINT p; DECLARE early CURSOR FOR SELECT 1; RELEASE p
          a SAVEPOINT q; UPDATE accounts SET balance = 0
          a DECLARE late CURSOR WITH HOLD FOR SELECT balance FROM accounts
          a ROLLBACK TO q; FETCH late => 34000
          a ROLLBACK TO q; FETCH early => 1",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn what_was_read_while_read_only_is_checked_if_a_write_follows() {
    tell(
        "a BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT p; SET TRANSACTION READ ONLY
          a SELECT balance FROM accounts WHERE id = 2; ROLLBACK TO p => 100
          b UPDATE accounts SET balance = 0 WHERE id = 2
          a UPDATE accounts SET balance = 0 WHERE id = 1; COMMIT => 40001",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_search_is_still_checked_when_its_index_is_gone() {
    tell(
        "a BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT id FROM accounts WHERE email = 'x'
          a INSERT INTO accounts VALUES (3, 0, 'x')
          b DROP INDEX emails
          b INSERT INTO accounts VALUES (4, 0, 'x')
          a COMMIT => 40001",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn what_cannot_be_honoured_is_refused() {
    tell(
        "a SELECT FROM (SELECT DISTINCT email FROM accounts) e FOR UPDATE => 0A000
          a COPY (SELECT * FROM accounts FOR UPDATE) TO STDOUT => 0A000
          a SET search_path = tenant => 0A000
          a SET search_path = tenant, public",
    )
    .await;
}
