//! A query locks the rows that PostgreSQL's would reach, and no others.

use crate::stage::tell_both;

const JOBS: &str = "CREATE TABLE jobs (id int PRIMARY KEY, queue int); \
    INSERT INTO jobs VALUES (1, 1), (2, 1), (3, 2), (4, 2)";

/// Each case is a statement, its rows, and the jobs that it leaves free.
async fn leave(cases: &[(String, &str, &str)]) {
    let mut story = format!("a {JOBS}\n");
    for (statement, rows, free) in cases {
        story += &format!(
            "a BEGIN; {statement} => {rows}
             b SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED => {free}
             a ROLLBACK\n"
        );
    }
    tell_both(&story).await;
}

fn first_of(queue: &str) -> String {
    format!(
        "(SELECT id FROM jobs WHERE queue = {queue} ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)"
    )
}

#[tokio::test(start_paused = true)]
async fn no_condition_enters_a_with_query_that_locks() {
    let with = "WITH x AS (SELECT * FROM jobs WHERE id < 4 ORDER BY id FOR UPDATE)";
    leave(&[
        (format!("{with} SELECT count(*) FROM x WHERE id <> 1"), "2", "4"),
        (format!("{with} SELECT (SELECT queue FROM x WHERE id = 3)"), "2", "4"),
        (format!("{with} SELECT x.id FROM accounts a JOIN x USING (id) WHERE a.id = 1"), "1", "4"),
        (format!("{with} SELECT id FROM x WHERE id = (SELECT min(id) FROM x)"), "1", "4"),
        (format!("{with} SELECT id FROM x LIMIT 1"), "1", "2 3 4"),
        (format!("{with} SELECT id FROM x WHERE id > 1 LIMIT 1"), "2", "3 4"),
        (format!("{with} SELECT id FROM x ORDER BY queue + id LIMIT 1"), "1", "4"),
        (format!("{with} SELECT EXISTS (SELECT FROM x)"), "t", "2 3 4"),
    ])
    .await;
    tell_both(
        "a BEGIN; UPDATE accounts SET balance = 200 WHERE id = 1
         b WITH x AS (SELECT * FROM accounts FOR UPDATE) SELECT id FROM x WHERE balance > 100 => waits
         a COMMIT
         b … => 1",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_subquery_that_is_skipped_locks_nothing() {
    let [urgent, other, none] = ["1", "2", "9"].map(first_of);
    let take = "UPDATE jobs SET queue = 0 WHERE id =";
    leave(&[
        (format!("SELECT coalesce({urgent}, {other})"), "1", "2 3 4"),
        (format!("SELECT coalesce({none}, {other})"), "3", "1 2 4"),
        (format!("SELECT CASE WHEN random() < 2 THEN {other} ELSE {urgent} END"), "3", "1 2 4"),
        (format!("SELECT DISTINCT coalesce({urgent}, {other})"), "1", "2 3 4"),
        (format!("{take} coalesce({urgent}, {other}) RETURNING id"), "1", "2 3 4"),
        (format!("{take} coalesce({none}, {other}, {urgent}) RETURNING id"), "3", "1 2 4"),
        (format!("INSERT INTO entries VALUES (0, coalesce({urgent}, {other}))"), "", "2 3 4"),
        (format!("UPDATE accounts SET balance = coalesce(balance, {urgent})"), "", "1 2 3 4"),
        (
            format!("SELECT count(*) FROM accounts WHERE id > 0 OR balance IN {urgent}"),
            "2",
            "1 2 3 4",
        ),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_lateral_query_locks_only_for_the_rows_that_are_taken() {
    let (queues, first) = ("(SELECT id FROM accounts ORDER BY id) q", first_of("q.id"));
    let some = first.replace("LIMIT 1", "LIMIT q.id");
    leave(&[
        (format!("SELECT j.id FROM {queues}, LATERAL {first} j LIMIT 1"), "1", "2 3 4"),
        (format!("SELECT j.id FROM {queues}, LATERAL {first} j"), "1 3", "2 4"),
        (format!("SELECT j.id FROM {queues}, LATERAL {some} j"), "1 3 4", "2"),
    ])
    .await;
}
