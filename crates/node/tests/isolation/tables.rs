//! The locks of whole tables, and the waits for a migration. PostgreSQL plays most stories too.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::stage::{SETUP, tell, tell_both};
use crate::wire::{self, Connection};

const RAISE: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
const NOTES: &str = "UPDATE accounts SET email = id; CREATE TABLE notes \
    (id int PRIMARY KEY, account int REFERENCES accounts, email text REFERENCES accounts (email))";
/// Each keeps the writers of `entries` out.
const KEEPERS: [&str; 3] =
    ["LOCK TABLE entries", "TRUNCATE entries", "ALTER TABLE entries ADD note text"];

#[tokio::test(start_paused = true)]
async fn the_modes_conflict_as_in_postgresql() {
    let lock = |mode| format!("LOCK TABLE accounts IN {mode} MODE");
    let takers = [
        ("SELECT FROM accounts WHERE id = 9 FOR UPDATE SKIP LOCKED".to_owned(), "....x"),
        ("DELETE FROM accounts WHERE id = 9".to_owned(), "..xxx"),
        (lock("SHARE"), ".x.xx"),
        (lock("SHARE ROW EXCLUSIVE"), ".xxxx"),
        (lock("EXCLUSIVE"), "xxxxx"),
    ];
    let mut story = String::new();
    for (holder, conflicts) in &takers {
        for ((taker, _), conflict) in takers.iter().zip(conflicts.chars()) {
            let (told, end) = if conflict == 'x' { ("waits", "b …\n") } else { ("", "") };
            story += &format!(
                "a BEGIN; {holder}\nb BEGIN; {taker} => {told}\na COMMIT\n{end}b COMMIT\n"
            );
        }
    }
    tell_both(&story).await;
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_would_find_no_row_waits_and_then_finds_it() {
    for keeper in KEEPERS {
        for waiter in [
            "UPDATE entries SET amount = 2 WHERE amount = 1 RETURNING account",
            "DELETE FROM entries WHERE account = 7 AND amount = 1 RETURNING account",
            "SELECT account FROM entries FOR UPDATE SKIP LOCKED",
        ] {
            for begin in ["BEGIN;", ""] {
                tell_both(&format!(
                    "a BEGIN; {keeper}; INSERT INTO entries VALUES (7, 1)
                     b {begin} {waiter} => waits
                     a COMMIT
                     b … => 7
                     b COMMIT"
                ))
                .await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn share_mode_lets_children_and_lockers_of_rows_pass_and_exclusive_mode_does_not() {
    let mut story = format!("a {NOTES}\n");
    for sql in [
        "SELECT FROM accounts FOR SHARE NOWAIT",
        "INSERT INTO notes VALUES (1, 1)",
        "INSERT INTO notes VALUES (1, NULL, '1')",
        "BEGIN; INSERT INTO notes VALUES (1, 1, '1'); COMMIT",
    ] {
        story += &format!(
            "a BEGIN; LOCK TABLE accounts IN SHARE MODE
             b {sql}
             b DELETE FROM notes
             a LOCK TABLE accounts IN EXCLUSIVE MODE
             b {sql} => waits
             a COMMIT
             b …
             b DELETE FROM notes\n"
        );
    }
    tell_both(&story).await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_truncate_waits_for_open_inserts() {
    tell_both(
        "a BEGIN; INSERT INTO entries VALUES (1, 1)
         b TRUNCATE entries => waits
         c INSERT INTO entries VALUES (3, 3) => waits
         a INSERT INTO entries SELECT g, 2 FROM generate_series(1, 9) g; COMMIT
         b …
         c …
         a SELECT * FROM entries => 3|3",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_deadlock_through_a_table_and_an_advisory_lock_is_noticed() {
    for keeper in KEEPERS {
        tell_both(&format!(
            "a BEGIN; {keeper}
             b SELECT FROM pg_advisory_lock(1)
             b INSERT INTO entries VALUES (1, 1) => waits
             a SELECT FROM pg_advisory_xact_lock(1) => 40P01
             b …"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_migrations_that_cross_are_a_deadlock_and_a_long_wait_is_none() {
    tell_both(
        "a BEGIN; ALTER TABLE accounts ADD x int
         b BEGIN; ALTER TABLE entries ADD y int
         a ALTER TABLE entries ADD x int => waits
         a … => waits
         a … => waits
         b ALTER TABLE accounts ADD y int => 40P01
         a …
         a COMMIT",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn the_holder_of_a_table_waits_for_a_row_as_long_as_it_takes() {
    for keeper in KEEPERS {
        tell_both(&format!(
            "a BEGIN; {RAISE}
             b BEGIN; {keeper}; {RAISE} => waits
             b … => waits
             b … => waits
             a COMMIT
             b …
             b COMMIT"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn rollback_to_frees_a_table() {
    for keeper in &KEEPERS[..2] {
        tell_both(&format!(
            "a INSERT INTO entries VALUES (1, 0)
             a BEGIN; SAVEPOINT s; {keeper}; ROLLBACK TO s
             b BEGIN; UPDATE entries SET amount = amount + 1
             a UPDATE entries SET amount = amount + 10 => waits
             b COMMIT
             a …
             a COMMIT; SELECT amount FROM entries => 11"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn ddl_waits_for_the_holder_of_its_table() {
    for ddl in ["CREATE UNIQUE INDEX ON entries (amount)", "DROP TABLE entries", KEEPERS[2]] {
        for keeper in &KEEPERS[..2] {
            tell_both(&format!(
                "a BEGIN; {keeper}; INSERT INTO entries VALUES (1, 1)
                 b {ddl} => waits
                 a COMMIT
                 b …"
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_wait_for_a_migration_ends_at_the_clients_timeout() {
    let mut story = "a CREATE TABLE t (id serial PRIMARY KEY)
         a BEGIN; ALTER TABLE t ADD n int; ALTER SEQUENCE t_id_seq RESTART
         b SET statement_timeout = 1000\n"
        .to_owned();
    for waiter in [
        "BEGIN; CREATE TABLE copied (id int PRIMARY KEY); INSERT INTO copied SELECT id FROM t",
        "TRUNCATE t RESTART IDENTITY",
        "SELECT setval('t_id_seq', 100)",
        "SELECT nextval('t_id_seq')",
    ] {
        story += &format!("b {waiter} => 40001\nb ROLLBACK\n");
    }
    tell(&story).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_in_batches_waits_like_any_write() {
    let (_network, nodes) = wire::start(0).await;
    let (mut holder, mut loader) =
        (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
    holder.ok(&format!("{}; INSERT INTO entries VALUES (1, 1)", SETUP[1])).await;
    loader.ok("SET tributary.copy_in_batches = on").await;
    for hold in ["DELETE FROM entries", "TRUNCATE entries"] {
        holder.ok(&format!("BEGIN; {hold}")).await;
        loader.ok("SET lock_timeout = 300").await;
        let told = loader.copy("COPY entries FROM STDIN", "1\t1\n").await;
        assert!(told.as_ref().is_err_and(|it| it.starts_with("55P03")), "{hold}: {told:?}");
        loader.ok("SET lock_timeout = 0").await;
        let commit = async {
            sleep(Duration::from_secs(40)).await;
            holder.ok("COMMIT").await
        };
        let (told, _) =
            tokio::join!(biased; loader.copy("COPY entries FROM STDIN", "1\t1\n"), commit);
        assert_eq!(told, Ok(Vec::new()), "{hold}");
        assert_eq!(holder.ok("SELECT * FROM entries").await, ["1|1"]);
    }
}

#[tokio::test(start_paused = true)]
async fn truncates_and_updates_of_every_row_take_turns() {
    let (_network, nodes) = wire::start(0).await;
    Connection::to(&nodes[0]).await.ok(SETUP[0]).await;
    let fill = "INSERT INTO accounts SELECT generate_series(1, 50), 0 ON CONFLICT DO NOTHING";
    let kinds = [["BEGIN; UPDATE accounts SET balance = 1", "COMMIT"], ["TRUNCATE accounts", fill]];
    let client = async |nth: usize| {
        let mut client = Connection::to(&nodes[nth % 3]).await;
        for sql in kinds[nth % 2].repeat(30) {
            timeout(Duration::from_secs(2), client.ok(sql)).await.expect(sql);
        }
    };
    join_all((0..6).map(client)).await;
}

#[tokio::test(start_paused = true)]
async fn do_nothing_waits_for_the_table_even_if_only_a_unique_value_is_in_its_way() {
    for keeper in ["TRUNCATE accounts", "LOCK TABLE accounts IN SHARE MODE"] {
        tell_both(&format!(
            "a UPDATE accounts SET email = id
             a BEGIN; {keeper}
             b INSERT INTO accounts VALUES (7, 0, '1') ON CONFLICT DO NOTHING RETURNING id => waits
             a DELETE FROM accounts; COMMIT
             b … => 7"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_has_waited_loads_the_table_that_has_the_name_by_then() {
    let (_network, nodes) = wire::start(0).await;
    let (mut holder, mut loader) =
        (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
    holder.ok(SETUP[1]).await;
    for batches in ["off", "on"] {
        loader.ok(&format!("SET tributary.copy_in_batches = {batches}")).await;
        holder.ok("BEGIN; LOCK TABLE entries").await;
        let swap = async {
            sleep(Duration::from_secs(6)).await;
            holder.ok(&format!("DROP TABLE entries; {}; COMMIT", SETUP[1])).await
        };
        let (told, _) =
            tokio::join!(biased; loader.copy("COPY entries FROM STDIN", "1\t1\n"), swap);
        assert_eq!(told, Ok(Vec::new()), "{batches}");
        assert_eq!(holder.ok("SELECT * FROM entries").await, ["1|1"]);
    }
}

#[tokio::test(start_paused = true)]
async fn ddl_that_is_rolled_back_to_a_savepoint_frees_its_table() {
    tell_both(
        "a BEGIN; ALTER TABLE entries ADD kept int; UPDATE accounts SET balance = 1 WHERE id = 1
         a SAVEPOINT s; ALTER TABLE accounts ADD undone int
         b UPDATE accounts SET balance = 2 WHERE id = 2 => waits
         c INSERT INTO entries VALUES (1, 1) => waits
         a ROLLBACK TO s
         b …
         c … => waits
         b BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 2
         a COMMIT
         c …
         b COMMIT; SELECT balance FROM accounts ORDER BY id => 1 3
         a BEGIN; SAVEPOINT s; DROP TABLE accounts CASCADE; ROLLBACK TO s
         b UPDATE accounts SET balance = 4 WHERE id = 2
         a ALTER TABLE accounts ADD CHECK (balance < 4) => 23514
         a ROLLBACK TO s; ALTER TABLE accounts ADD CHECK (balance < 5)
         b UPDATE accounts SET balance = 5 WHERE id = 2 => waits
         a COMMIT
         b … => 23514",
    )
    .await;
}
