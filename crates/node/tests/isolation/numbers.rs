//! A sequence's numbers beside the locks of tables, and beside savepoints.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::stage::{tell, tell_both};
use crate::wire::{self, Connection};

const EVENTS: &str = "CREATE TABLE events (id serial PRIMARY KEY, v int); CREATE SEQUENCE gate";
/// Each draws its id, and then stalls for as long as another is restarting `gate`.
const STALLING: [&str; 4] = [
    "INSERT INTO events (v) VALUES (nextval('gate')) RETURNING id",
    "INSERT INTO events SELECT nextval('events_id_seq'), nextval('gate') RETURNING id",
    "INSERT INTO events (v) VALUES (nextval('gate')) ON CONFLICT DO NOTHING RETURNING id",
    "INSERT INTO events (v) VALUES (nextval('gate')) RETURNING id; INSERT INTO entries VALUES (1, 1)",
];

/// PostgreSQL would have the lock wait for the insert. Here the insert comes after the lock, with a new id.
#[tokio::test(start_paused = true)]
async fn no_id_that_was_drawn_before_a_lock_of_its_table_commits_after_it() {
    for insert in STALLING {
        for end in ["COMMIT", "ROLLBACK"] {
            tell(&format!(
                "a {EVENTS}
                 a BEGIN; ALTER SEQUENCE gate RESTART
                 b {insert} => waits
                 c BEGIN; LOCK TABLE events IN SHARE MODE; SELECT last_value, is_called FROM events_id_seq => 1|t
                 c {end}
                 a ROLLBACK
                 b … => 2"
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_insert_keeps_its_id_if_only_another_table_was_locked() {
    for insert in STALLING {
        tell_both(&format!(
            "a {EVENTS}
             a BEGIN; ALTER SEQUENCE gate RESTART
             b {insert} => waits
             c BEGIN; LOCK TABLE accounts; COMMIT
             a ROLLBACK
             b … => 1"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_insert_right_after_a_lock_skips_no_id() {
    let (_network, nodes) = wire::start(0).await;
    let mut holder = Connection::to(&nodes[0]).await;
    holder.ok(EVENTS).await;
    for node in &nodes {
        let mut writer = Connection::to(node).await;
        for (id, hold) in (1..).zip([
            "TRUNCATE events RESTART IDENTITY",
            "BEGIN; LOCK TABLE events; COMMIT",
            "BEGIN; LOCK TABLE events IN SHARE MODE; ROLLBACK",
            "BEGIN; SAVEPOINT x; LOCK TABLE events; ROLLBACK TO x; COMMIT",
            "BEGIN; LOCK TABLE events; DELETE FROM events; COMMIT",
            "TRUNCATE events; SELECT",
            "BEGIN; LOCK TABLE events; ALTER TABLE events ALTER v SET DEFAULT 1; COMMIT",
        ]) {
            holder.ok(hold).await;
            let ids = writer.ok("INSERT INTO events (v) VALUES (0) RETURNING id").await;
            assert_eq!(ids, [id.to_string()], "after {hold}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lock_waits_for_a_copy_that_draws_ids() {
    for reference in ["", "REFERENCES parents"] {
        let (_network, nodes) = wire::start(0).await;
        let (mut loader, mut holder) =
            (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
        loader
            .ok("CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (0)")
            .await;
        loader.ok(&format!("CREATE TABLE t (id serial, v int {reference})")).await;
        loader.ok("INSERT INTO t (v) VALUES (0)").await;
        loader.send(b'Q', "COPY t (v) FROM STDIN\0").await;
        loader.receive(b"G").await.unwrap();
        loader.send(b'd', "0\n0\n").await;
        sleep(Duration::from_secs(1)).await;
        let reset = "BEGIN; LOCK TABLE t; SELECT setval('t_id_seq', max(id)) FROM t; COMMIT\0";
        holder.send(b'Q', reset).await;
        assert!(timeout(Duration::from_secs(6), holder.receive(b"Z")).await.is_err());
        loader.send(b'c', "").await;
        loader.receive(b"Z").await.unwrap();
        assert_eq!(holder.receive(b"Z").await.unwrap(), ["3"]);
        loader.copy("COPY t (v) FROM STDIN", "0\n").await.unwrap();
        holder.ok("BEGIN; LOCK TABLE t; COMMIT").await;
        assert_eq!(holder.ok("SELECT id FROM t ORDER BY id").await, ["1", "2", "3", "4"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_setval_outlasts_a_savepoint_if_its_sequence_does() {
    const TABLE: &str = "CREATE TABLE t (id serial PRIMARY KEY)";
    for (before, own) in [
        ("", TABLE),
        (TABLE, "ALTER SEQUENCE t_id_seq RESTART"),
        (TABLE, "TRUNCATE t RESTART IDENTITY"),
        (TABLE, "ALTER SEQUENCE t_id_seq MAXVALUE 1000"),
    ] {
        tell_both(&format!(
            "a SELECT; {before}
             a BEGIN; {own}; SAVEPOINT x
             a CREATE TABLE u (id int DEFAULT nextval('t_id_seq')); SAVEPOINT y
             a SELECT setval('t_id_seq', 10) => 10
             a SELECT setval('t_id_seq', 20) => 20
             a SELECT nextval('t_id_seq') => 21
             a ROLLBACK TO y
             a INSERT INTO u DEFAULT VALUES RETURNING id => 22
             a SELECT 1 / 0 => 22012
             a ROLLBACK TO x
             a ROLLBACK TO x
             a INSERT INTO t DEFAULT VALUES RETURNING id => 23
             a COMMIT
             b INSERT INTO t DEFAULT VALUES RETURNING id => 24
             b SELECT id FROM t ORDER BY id => 23 24"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_setval_goes_with_what_was_done_to_its_sequence_under_the_savepoint() {
    for (step, next) in [
        ("ALTER SEQUENCE s RESTART 50", 11),
        ("ALTER SEQUENCE s MAXVALUE 1000", 11),
        ("DROP SEQUENCE s; CREATE SEQUENCE s", 11),
        ("ALTER SEQUENCE s OWNED BY NONE", 21),
    ] {
        tell_both(&format!(
            "a BEGIN; CREATE SEQUENCE s; SAVEPOINT x
             a SELECT setval('s', 10) => 10
             a {step}
             a SELECT setval('s', 20) => 20
             a ROLLBACK TO x; COMMIT
             b SELECT nextval('s') => {next}"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn nobody_draws_behind_a_setval_that_has_outlasted_its_savepoint() {
    tell_both(
        "a CREATE SEQUENCE s
         a BEGIN; ALTER SEQUENCE s MAXVALUE 1000; SAVEPOINT x
         a SELECT setval('s', 10) => 10
         a ROLLBACK TO x
         b SELECT nextval('s') => waits
         a COMMIT
         b … => 11",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_setval_goes_with_an_alter_that_changed_nothing() {
    for (before, end) in [
        ("ALTER SEQUENCE s MINVALUE 0;", "ROLLBACK TO x; COMMIT"),
        ("", "ROLLBACK TO x; COMMIT"),
        ("", "ROLLBACK"),
    ] {
        for option in ["MAXVALUE 1000", "AS bigint", "NO CYCLE"] {
            tell_both(&format!(
                "a CREATE SEQUENCE s MAXVALUE 1000
                 a SELECT setval('s', 10) => 10
                 a BEGIN; {before} SAVEPOINT x
                 a ALTER SEQUENCE s {option}; SAVEPOINT y
                 a SELECT setval('s', 1) => 1
                 a ROLLBACK TO y
                 a SELECT nextval('s') => 2
                 a {end}
                 b SELECT nextval('s') => 11"
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_setval_goes_with_an_identitys_type_that_was_only_restated() {
    for (before, end) in [
        ("ALTER TABLE t ALTER g TYPE int;", "ROLLBACK TO x; COMMIT"),
        ("", "ROLLBACK TO x; COMMIT"),
        ("", "ROLLBACK"),
    ] {
        // That of a `serial` is left as it is, and so keeps what was set.
        tell_both(&format!(
            "a CREATE TABLE t (g int GENERATED BY DEFAULT AS IDENTITY, h int GENERATED ALWAYS AS IDENTITY, s serial)
             a SELECT setval('t_g_seq', 10) + setval('t_h_seq', 10) + setval('t_s_seq', 10) => 30
             a BEGIN; {before} SAVEPOINT x
             a ALTER TABLE t ALTER g TYPE int, ALTER h TYPE int, ALTER s TYPE int
             a SELECT setval('t_g_seq', 1) + setval('t_h_seq', 1) + setval('t_s_seq', 1) => 3
             a {end}
             b SELECT nextval('t_g_seq') => 11
             b SELECT nextval('t_h_seq') => 11
             b SELECT nextval('t_s_seq') => 2"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_setval_outlasts_a_new_owner() {
    for (before, end) in [
        ("", "ROLLBACK TO x; COMMIT"),
        ("", "ROLLBACK"),
        ("", "COMMIT"),
        ("ALTER SEQUENCE s RESTART;", "ROLLBACK TO x; COMMIT"),
    ] {
        for table in ["old", "new"] {
            tell_both(&format!(
                "a CREATE SEQUENCE s; CREATE TABLE old (id int DEFAULT nextval('s'))
                 a BEGIN; {before} SAVEPOINT x
                 a CREATE TABLE new (id int DEFAULT nextval('s'))
                 a ALTER SEQUENCE s OWNED BY {table}.id
                 a SELECT setval('s', 5) => 5
                 a INSERT INTO {table} DEFAULT VALUES RETURNING id => 6
                 a {end}
                 b SELECT nextval('s') => 7"
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_insert_after_a_lock_that_was_given_up_skips_no_id() {
    let (_network, nodes) = wire::start(0).await;
    let mut asker = Connection::to(&nodes[0]).await;
    asker.ok(EVENTS).await;
    asker.ok("SET lock_timeout = 50").await;
    let asks = ["BEGIN; LOCK TABLE events", "TRUNCATE events"];
    for (id, ask) in (1..).zip(asks.repeat(nodes.len())) {
        let mut holder = Connection::to(&nodes[(id - 1) / asks.len()]).await;
        holder.ok("BEGIN; DELETE FROM events WHERE id = -1").await;
        asker.send(b'Q', &format!("{ask}\0")).await;
        asker.receive(b"Z").await.unwrap_err();
        asker.ok("ROLLBACK").await;
        holder.ok("COMMIT").await;
        let ids = asker.ok("INSERT INTO events (v) VALUES (0) RETURNING id").await;
        assert_eq!(ids, [id.to_string()], "after {ask}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_copy_that_has_kept_its_table_needs_no_snapshot() {
    // The first row has to go to another shard than the one that has the copy's lock.
    let levels = ["repeatable read", "serializable"];
    for (first, level) in (1..).zip(levels.repeat(3)) {
        let (_network, nodes) = wire::start(0).await;
        let (mut loader, mut other) =
            (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
        loader.ok(&format!("{EVENTS}; ALTER SEQUENCE events_id_seq RESTART {first}")).await;
        loader.ok(&format!("SET default_transaction_isolation = '{level}'")).await;
        loader.send(b'Q', "COPY events (v) FROM STDIN\0").await;
        loader.receive(b"G").await.unwrap();
        loader.send(b'd', &"1\n".repeat(100)).await;
        sleep(Duration::from_secs(1)).await;
        other.send(b'Q', "BEGIN; SET LOCAL lock_timeout = 50; LOCK TABLE events\0").await;
        other.receive(b"Z").await.unwrap_err();
        other.ok("ROLLBACK").await;
        for _ in 0..180 {
            other.ok("INSERT INTO events (v) VALUES (0)").await;
            sleep(Duration::from_millis(50)).await;
        }
        loader.send(b'c', "").await;
        loader.receive(b"Z").await.unwrap();
        assert_eq!(loader.ok("SELECT count(*) FROM events WHERE v = 1").await, ["100"]);
    }
}
