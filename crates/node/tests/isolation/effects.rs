//! What a statement leaves behind in sequences, settings and cursors, as it does in PostgreSQL.

use crate::stage::{tell, tell_both};

#[tokio::test(start_paused = true)]
async fn no_number_comes_twice_after_a_setval() {
    tell(
        "a CREATE SEQUENCE q
         a SELECT setval('q', 7, false), nextval('q'), nextval('q') => 7|7|8
         a SELECT nextval('q') => 9",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_draws_from_a_sequence_as_it_is_now() {
    tell(
        "a CREATE SEQUENCE q
         a BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 => 1
         b SELECT setval('q', 500) => 500
         a SELECT nextval('q') => 501",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_snapshots_setval_is_not_rolled_back_and_does_not_stop_its_ddl() {
    tell(
        "a CREATE SEQUENCE q
         a BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT setval('q', 500) => 500
         a SELECT nextval('q'); ROLLBACK; SELECT nextval('q') => 501 502
         a BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT setval('q', 900) => 900
         a CREATE TABLE later (n int); COMMIT",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_sequence_keeps_to_its_range() {
    tell(
        "a CREATE SEQUENCE q AS smallint START 32767
         a SELECT nextval('q') => 32767
         a SELECT nextval('q') => 2200H
         a SELECT setval('q', 40000) => 22003
         a SELECT setval('q', -5) => 22003
         a ALTER SEQUENCE q AS bigint
         a SELECT setval('q', 40000) => 40000",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_name_in_another_database_is_refused() {
    tell(
        "a DROP TABLE staging.public.entries => 0A000
         a DELETE FROM staging.public.entries => 0A000
         a TABLE staging.public.entries => 0A000
         a TABLE tributary.public.entries; DROP TABLE tributary.public.entries",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_alter_table_drops_before_it_adds() {
    tell(
        "a ALTER TABLE entries ADD CONSTRAINT c CHECK (amount > 0) NOT VALID, DROP CONSTRAINT IF EXISTS c
         a INSERT INTO entries VALUES (1, -1) => 23514",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_setting_is_taken_back_with_the_simple_query_that_fails() {
    tell(
        "a SET application_name = 'kept'
         a SET application_name = 'x'; SELECT 1 / 0 => 22012
         a RESET ALL; INSERT INTO accounts VALUES (1) => 23505
         a SET application_name = 'x'; BEGIN; ROLLBACK
         a SHOW application_name => kept
         a SET application_name = 'y'; COMMIT; SELECT 1 / 0 => 22012
         a SHOW application_name => y",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_held_cursor_ends_with_the_simple_query_that_fails() {
    tell(
        "a DECLARE kept CURSOR WITH HOLD FOR SELECT 1
         a DECLARE c CURSOR WITH HOLD FOR SELECT 1; SELECT 1 / 0 => 22012
         a FETCH c => 34000
         a FETCH kept => 1",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn reset_all_leaves_a_transaction_read_only() {
    tell(
        "a SET default_transaction_read_only = on
         a BEGIN; RESET ALL; DROP TABLE entries => 25006",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn now_is_the_same_throughout_a_transaction_that_has_no_begin() {
    let is_same = "now()::text = current_setting('my.start')";
    let insert = format!("INSERT INTO t VALUES ({is_same})");
    for (next, told) in [
        (format!("|SELECT {is_same}"), "t"),
        (format!("|{insert} RETURNING same"), "t"),
        (format!("BEGIN; SELECT {is_same}; COMMIT"), "t"),
        (format!("{insert}; COMMIT; TABLE t"), "t"),
        (format!("COMMIT; SELECT {is_same}"), "f"),
    ] {
        tell(&format!(
            "a CREATE TABLE t (same bool)
             a |SELECT set_config('my.start', now()::text, false) = '' => f
             a {next} => {told}
             a |
             a SELECT {is_same} => f"
        ))
        .await;
    }
    tell(
        "a PREPARE p (timestamptz) AS SELECT $1 = now()
         a BEGIN
         a EXECUTE p(now()) => t",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn writes_that_follow_a_query_in_its_batch_have_its_now() {
    let (_network, nodes) = crate::wire::start(0).await;
    let mut client = crate::wire::Connection::to(&nodes[0]).await;
    client.ok("CREATE TABLE t (id int PRIMARY KEY, at timestamptz DEFAULT now())").await;
    let (first, second) = ("INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)");
    for writes in
        [first.to_owned(), format!("{first}; {second}"), format!("{first}; UPDATE t SET id = 3")]
    {
        let started = client.pipe("SELECT now()").await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        client.ok(&writes).await;
        assert_eq!(client.ok("SELECT DISTINCT at FROM t").await, started, "{writes}");
        client.ok("DELETE FROM t").await;
    }
}

#[tokio::test(start_paused = true)]
async fn what_postgresql_keeps_out_of_a_transaction_is_refused_in_one() {
    let (create, drop) =
        ("CREATE INDEX CONCURRENTLY i ON entries (amount)", "DROP INDEX CONCURRENTLY IF EXISTS i");
    for sql in ["VACUUM", create, drop] {
        tell(&format!(
            "a DELETE FROM accounts; {sql} => 25001
             a BEGIN; ANALYZE
             a {sql} => 25001
             a ROLLBACK
             a SELECT count(*) FROM accounts => 2
             a |{sql}
             a |
             a {drop}
             a {sql};;"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_constant_that_postgresql_always_works_out_fails_without_a_row() {
    tell(
        "a CREATE TABLE t (id int PRIMARY KEY, name varchar(2), n smallint)
         a UPDATE t SET name = 'too long' WHERE id = 9 => 22001
         a UPDATE t SET name = 'ok' WHERE id = 9
         a UPDATE t SET n = 40000 => 22003
         a DELETE FROM accounts; SELECT id, 1 / 0 FROM t => 22012
         a SELECT count(*) FROM accounts => 2
         a SELECT abs(1 / 0) FROM t => 22012
         a SELECT (id + 1 / 0)::text FROM t => 22012
         a PREPARE p AS SELECT 1 / 0 FROM t
         a EXECUTE p => 22012
         a SELECT id FROM (SELECT id, 1 / 0 FROM t) unused WHERE EXISTS (SELECT 1 / 0 FROM t)
         a UPDATE t SET name = concat('too', 'long'), n = CASE WHEN false THEN 1 / 0 END",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_sequence_takes_no_end_that_it_has_passed() {
    tell_both(
        "a CREATE SEQUENCE up; CREATE SEQUENCE down INCREMENT -1000
         a SELECT max(nextval('up')), min(nextval('down')) FROM generate_series(1, 100) => 100|-99001
         b ALTER SEQUENCE up MAXVALUE 99 => 22023
         b ALTER SEQUENCE down AS smallint => 22023
         b BEGIN; ALTER SEQUENCE down MINVALUE -50 => 22023
         c ALTER SEQUENCE up MAXVALUE 101
         c SELECT nextval('up') => 101",
    )
    .await;
}
