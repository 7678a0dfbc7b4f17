//! Constraints under concurrent writes, and added to tables that have rows.

use std::cell::Cell;

use futures::future::join_all;
use tributary_value::Value;

use crate::client::Database;

#[tokio::test(start_paused = true)]
async fn errors_name_their_constraints() {
    let schema =
        "CREATE TABLE t (id int PRIMARY KEY, mail text NOT NULL UNIQUE, n int CHECK (n > 0))";
    let database = Database::start(0, schema).await;
    let mut client = database.connect(0);
    client.ok("INSERT INTO t VALUES (1, 'p', 1), (2, 'q', 1)").await;
    let cases = [
        ("INSERT INTO t VALUES (1, 'r', 1)", "23505", "\"t_pkey\""),
        (
            "INSERT INTO t VALUES (3, 'p', 1)",
            "23505",
            "\"t_mail_key\" Key (mail)=(p) already exists.",
        ),
        ("UPDATE t SET mail = 'p' WHERE id = 2", "23505", "\"t_mail_key\""),
        ("UPDATE t SET mail = NULL WHERE id = 2", "23502", "column \"mail\""),
        ("UPDATE t SET n = n - 1", "23514", "\"t_n_check\""),
        ("UPDATE t SET n = 2 WHERE id = 1 RETURNING 1 / (n - 2)", "22012", "division"),
        (
            "INSERT INTO t VALUES (3, 'r', 1), (4, 'r', 1) ON CONFLICT (mail) DO UPDATE SET n = 2",
            "21000",
            "second time",
        ),
        ("SELECT (SELECT id FROM t)", "21000", "more than one row"),
    ];
    for block in ["ROLLBACK", "BEGIN"] {
        client.ok(block).await;
        for (sql, state, words) in cases {
            let error = client.run(sql).await.expect_err(sql);
            let text = format!("{} {}", error.message, error.detail.unwrap_or_default());
            assert!(error.state.as_str() == state && text.contains(words), "{sql}: {text}");
        }
        assert_eq!(client.ok("SELECT * FROM t ORDER BY id").await, ["1|p|1", "2|q|1"]);
    }
}

/// An earlier release had no limit on the length of such a value.
#[tokio::test(start_paused = true)]
async fn a_row_that_has_a_very_long_unique_value_can_still_be_changed() {
    let database =
        Database::start(0, "CREATE TABLE t (id int PRIMARY KEY, v text UNIQUE, n int)").await;
    let mut client = database.connect(0);
    let (id, long) = (Value::Int(1), Value::from("x".repeat(300_000).as_str()));
    client.store(vec![vec![id.clone(), long.clone(), Value::Null], vec![long, id]]).await;
    client.ok("UPDATE t SET n = 1; UPDATE t SET id = 2; BEGIN; UPDATE t SET id = 3; COMMIT").await;
    assert_eq!(client.ok("SELECT id, n FROM t WHERE v = repeat('x', 300000)").await, ["3|1"]);
    assert_eq!(client.fails("UPDATE t SET v = v || 'y'").await, "54000");
    assert_eq!(client.run("DELETE FROM t").await.unwrap().count, 1);
}

#[tokio::test(start_paused = true)]
async fn of_rivals_for_a_value_one_wins() {
    let database =
        Database::start(0, "CREATE TABLE t (id int PRIMARY KEY, v int UNIQUE, n int)").await;
    let clients = (0..12).map(|nth| {
        let mut client = database.connect(nth);
        async move {
            for v in 0..10 {
                let insert = format!("INSERT INTO t VALUES ({}, {v}, 1)", 100 * nth + v);
                client.ok(&format!("{insert} ON CONFLICT (v) DO UPDATE SET n = t.n + 1")).await;
            }
        }
    });
    join_all(clients).await;
    assert_eq!(
        database.connect(0).ok("SELECT count(*), min(n), max(n) FROM t").await,
        ["10|12|12"]
    );
}

#[tokio::test(start_paused = true)]
async fn existing_rows_are_validated() {
    let database = Database::start(0, "CREATE TABLE t (id int PRIMARY KEY, v int)").await;
    let mut client = database.connect(0);
    client.ok("INSERT INTO t SELECT n, nullif(n % 1500, 7) FROM generate_series(1, 1501) n").await;
    assert_eq!(client.fails("ALTER TABLE t ADD UNIQUE (v)").await, "23505");
    assert_eq!(client.fails("ALTER TABLE t ADD CHECK (v < 1499)").await, "23514");
    assert_eq!(client.fails("ALTER TABLE t ALTER v SET NOT NULL").await, "23502");
    client.ok("DELETE FROM t WHERE id IN (7, 1499, 1501); ALTER TABLE t ADD UNIQUE (v)").await;
    client.ok("ALTER TABLE t ADD CHECK (v < 1499); ALTER TABLE t ALTER v SET NOT NULL").await;
    assert_eq!(client.ok("SELECT id FROM t WHERE v = 0").await, ["1500"]);
    client.ok("TRUNCATE t; INSERT INTO t VALUES (1, 0)").await;
}

#[tokio::test(start_paused = true)]
async fn claims_are_built_while_writes_go_on() {
    let database = Database::start(0, "CREATE TABLE t (id int PRIMARY KEY, v int)").await;
    database.connect(0).ok("INSERT INTO t SELECT n, n FROM generate_series(0, 2999) n").await;
    let built = Cell::new(false);
    let writers = (0..6).map(|nth| {
        let (mut client, built) = (database.connect(nth), &built);
        async move {
            for round in (0..).take_while(|_| !built.get()) {
                let id = (round * 37 * 6 + nth) % 3000;
                let sql = match round % 3 {
                    0 => format!("UPDATE t SET v = v + 3000 WHERE id = {id}"),
                    1 => format!("DELETE FROM t WHERE id = {id}"),
                    _ => format!("UPDATE t SET id = id + 3000 WHERE id = {id}"),
                };
                if let Err(error) = client.run(&sql).await {
                    assert_eq!(error.state.as_str(), "40001", "{error}");
                }
            }
        }
    });
    let build = async {
        database.connect(0).ok("ALTER TABLE t ADD UNIQUE (v)").await;
        built.set(true);
    };
    tokio::join!(join_all(writers), build);
    let mut client = database.connect(0);
    let rows = client.ok("SELECT count(*) FROM t").await;
    assert_eq!(client.ok("SELECT count(*) FROM t JOIN t u ON u.v = t.v").await, rows);
    // A claim that outlived its row would refuse one of these.
    client.ok("DELETE FROM t; INSERT INTO t SELECT n, n FROM generate_series(0, 8999) n").await;
}
