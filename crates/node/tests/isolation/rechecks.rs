//! A row that changed while a statement waited for it is tested against what it was first joined to.

use crate::stage::{tell, tell_both};

const FILES: &str = "CREATE TABLE folders (id int PRIMARY KEY, expired bool); \
    INSERT INTO folders VALUES (1, true), (2, true); \
    CREATE TABLE files (id int PRIMARY KEY, folder int, size int); \
    INSERT INTO files VALUES (1, 1, 0), (2, 1, 0), (3, 9, 0)";
/// File 2 stays where it is, and the others go to a folder that is renewed.
const MOVE: &str = "UPDATE folders SET expired = false WHERE id = 2; \
    UPDATE files SET size = 5, folder = CASE id WHEN 2 THEN 1 ELSE 2 END";

async fn after_the_move(cases: &[(&str, &str)]) {
    for (waiter, seen) in cases {
        tell_both(&format!(
            "a {FILES}
             a BEGIN; {MOVE}
             b BEGIN; {waiter} => waits
             a COMMIT
             b … => {seen}"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_keeps_the_partners_of_a_changed_row() {
    after_the_move(&[
        ("DELETE FROM files f USING folders d WHERE d.id = folder AND expired RETURNING f.id", "2"),
        ("UPDATE files f SET size = size + d.id FROM folders d WHERE d.id = folder RETURNING size", "6"),
        ("DELETE FROM files USING (VALUES (1), (2)) d (n) WHERE n = folder RETURNING id", "2"),
        ("DELETE FROM files USING unnest(ARRAY[1, 2]) n WHERE n >= folder AND id = 1 RETURNING id", "1"),
        ("DELETE FROM files WHERE folder IN (SELECT id FROM folders WHERE expired) RETURNING id", "2"),
        ("DELETE FROM files WHERE EXISTS (SELECT FROM folders d WHERE d.id = folder + 0) RETURNING id", "2"),
        ("UPDATE files SET size = (SELECT id FROM folders WHERE id = folder) WHERE id = 1 RETURNING size", "2"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_locking_read_keeps_the_partners_of_a_changed_row() {
    after_the_move(&[
        ("SELECT f.id + size FROM files f JOIN folders d ON d.id = folder FOR UPDATE OF f", "7"),
        ("SELECT f.id FROM folders d JOIN files f ON d.id = folder ORDER BY f.id LIMIT 1 FOR UPDATE OF f", "2"),
        ("SELECT f.id + size FROM files f JOIN folders d ON d.id = folder FOR UPDATE", "7"),
        (
            "SELECT coalesce(d.id, 0) + size FROM files f LEFT JOIN folders d ON d.id = folder ORDER BY f.id FOR UPDATE OF f",
            "5 6 5",
        ),
        (
            "SELECT f.id FROM files f JOIN (SELECT id, count(*) FROM folders GROUP BY id) d ON d.id = folder FOR UPDATE OF f",
            "2",
        ),
        (
            "SELECT f.id + n FROM files f, LATERAL (SELECT size + id AS n FROM folders WHERE id = folder) d FOR UPDATE OF f",
            "8",
        ),
        ("SELECT id FROM files WHERE folder IN (SELECT id FROM folders WHERE expired) FOR UPDATE", "2"),
        ("SELECT size FROM (SELECT * FROM files WHERE id = 1 FOR UPDATE) f FOR KEY SHARE", "5"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_correlated_in_is_evaluated_again_but_an_exists_is_not() {
    let folders = "FROM folders d WHERE d.id >= f.id";
    after_the_move(&[
        (&format!("DELETE FROM files f WHERE folder IN (SELECT d.id {folders}) RETURNING id"), "1"),
        (&format!("SELECT id FROM files f WHERE folder IN (SELECT d.id {folders}) FOR UPDATE"), "1"),
        (&format!("DELETE FROM files f WHERE EXISTS (SELECT 1 {folders} AND d.id = folder) RETURNING id"), ""),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_row_carries_only_what_is_read_of_its_partners() {
    tell_both(
        "a CREATE TABLE docs (id int PRIMARY KEY, body text); CREATE TABLE items (id int PRIMARY KEY, doc int)
         a INSERT INTO docs VALUES (1, repeat('x', 1000000)); INSERT INTO items SELECT generate_series(1, 500), 1
         a SELECT count(*) FROM (SELECT i.id FROM items i JOIN docs d ON d.id = doc ORDER BY i.id FOR UPDATE OF i) l => 500",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_sample_is_not_drawn_again_after_a_wait() {
    let sample = "SELECT id FROM t ORDER BY random() LIMIT";
    for (waiter, seen) in [
        (format!("UPDATE t SET n = n + 1 WHERE id = ({sample} 1) RETURNING n"), "2"),
        (format!("DELETE FROM t WHERE id IN ({sample} 2) RETURNING n"), "1 1"),
        (format!("DELETE FROM t USING ({sample} 2) s WHERE s.id = t.id RETURNING n"), "1 1"),
        (format!("SELECT n FROM t WHERE id = ({sample} 1) FOR UPDATE"), "1"),
        (format!("SELECT n FROM t WHERE id IN ({sample} 2) FOR UPDATE"), "1 1"),
    ] {
        tell_both(&format!(
            "a CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 500), 0
             a BEGIN; UPDATE t SET n = 1
             b BEGIN; {waiter} => waits
             a COMMIT
             b … => {seen}"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn ties_are_not_settled_again_after_a_wait() {
    let numbered = "(SELECT id, row_number() OVER (PARTITION BY list) AS n FROM t) d";
    for numbering in [
        format!("UPDATE t SET place = n FROM {numbered} WHERE d.id = t.id"),
        format!("UPDATE t SET place = (SELECT n FROM {numbered} WHERE d.id = t.id)"),
    ] {
        tell(&format!(
            "a CREATE TABLE t (id int PRIMARY KEY, list int, place int, visits int)
             a INSERT INTO t SELECT g, g % 10000, 0, 0 FROM generate_series(1, 20000) g
             a BEGIN; UPDATE t SET visits = 1 WHERE id % 3 = 0
             a INSERT INTO t SELECT -g, -g, 0, 0 FROM generate_series(1, 20000) g
             b BEGIN; {numbering} => waits
             a COMMIT
             b …
             b SELECT count(*) FROM (SELECT 1 FROM t WHERE place > 0 GROUP BY list, place) p => 20000"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lateral_query_that_is_no_plain_join_keeps_its_row() {
    let with = |rest| {
        format!(
            "SELECT n FROM files f, LATERAL (SELECT {rest}) d (n) WHERE f.id = 1 FOR UPDATE OF f"
        )
    };
    after_the_move(&[
        (&with("size + id FROM folders WHERE id = folder LIMIT 1"), "1"),
        (&with("size + id FROM folders WHERE id = folder ORDER BY id"), "1"),
        (&with("size + max(id) FROM folders WHERE id = folder HAVING count(*) > 0"), "1"),
        (&with("size + 1"), "6"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_union_all_and_a_constant_row_are_read_again() {
    let both = "(SELECT id FROM folders UNION ALL SELECT account FROM entries)";
    after_the_move(&[
        (&format!("DELETE FROM files f USING {both} d WHERE d.id = folder AND f.id = 1 RETURNING f.id"), "1"),
        (&format!("DELETE FROM files WHERE folder IN {both} AND id = 1 RETURNING id"), "1"),
        (
            &format!("DELETE FROM files WHERE folder IN {} RETURNING id", both.replace(" ALL", "")),
            "2",
        ),
        (
            "SELECT n FROM files f LEFT JOIN (SELECT 2 AS n) c ON n = folder WHERE id = 1 FOR UPDATE OF f",
            "2",
        ),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_row_that_had_no_match_is_not_given_one() {
    let unless =
        |query| format!("DELETE FROM files f WHERE NOT EXISTS ({query}) AND id = 3 RETURNING id");
    after_the_move(&[
        (&unless("SELECT FROM folders d WHERE d.id = folder"), "3"),
        (&unless("SELECT FROM folders d WHERE d.id >= folder ORDER BY id LIMIT 1"), "3"),
        (&unless("SELECT FROM folders d WHERE d.id = folder OFFSET 0"), ""),
        (&unless("SELECT WHERE folder = 2"), ""),
        ("DELETE FROM files WHERE folder NOT IN (SELECT id FROM folders) RETURNING id", ""),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_match_that_may_be_another_is_not_taken_for_the_first() {
    let waiter = |test| {
        format!(
            "DELETE FROM files f WHERE EXISTS (SELECT FROM folders d WHERE {test}) RETURNING size"
        )
    };
    after_the_move(&[
        (&waiter("d.id = f.id AND d.id <> size"), "5 5"),
        (&waiter("d.id BETWEEN folder AND folder"), "5"),
        (&waiter("d.id <= folder AND f.id < 3"), "5 5"),
    ])
    .await;
    tell(&format!(
        "a {FILES}
         a BEGIN; {MOVE}
         b BEGIN; {} => waits
         a COMMIT
         b … => 40001",
        waiter("d.id >= folder")
    ))
    .await;
}
