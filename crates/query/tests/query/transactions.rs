//! What each isolation level gives when clients overlap, as `docs/transactions.md` states it.

use std::time::Duration;

use futures::future::join_all;

use crate::client::{Client, Database};

const BANK: &str = "
    CREATE TABLE a (id int PRIMARY KEY, n int CHECK (n >= 0), owner text UNIQUE, kind int);
    CREATE TABLE log (id int, at int, n int, PRIMARY KEY (id, at))";
const ROWS: &str = "INSERT INTO a VALUES (1, 1000, 'p', 0), (2, 1000, 'q', 0), (3, 1000, 'r', 1), (4, 1000, 's', 1)";

async fn bank(seed: u64) -> Database {
    let database = Database::start(seed, BANK).await;
    database.connect(0).ok(ROWS).await;
    database
}

/// Runs `mine` in a transaction, then `theirs` elsewhere, and commits. Returns the commit's SQLSTATE,
/// whether `theirs` waited for it and its own SQLSTATE if it failed, and then every balance.
async fn race(level: &str, mine: &str, theirs: &str) -> String {
    let database = bank(0).await;
    let (mut me, mut them) = (database.connect(0), database.connect(1));
    me.ok(&format!("BEGIN ISOLATION LEVEL {level}; {mine}")).await;
    let mut rival = std::pin::pin!(them.run(theirs));
    let early = tokio::time::timeout(Duration::from_secs(1), &mut rival).await.ok();
    let mut state =
        me.run("COMMIT").await.map_or_else(|error| error.state.to_string(), |_| "ok".into());
    match early {
        Some(answer) => _ = answer.unwrap(),
        None => {
            state +=
                &rival.await.map_or_else(|it| format!(" waits {}", it.state), |_| " waits".into())
        }
    }
    tokio::time::sleep(Duration::from_millis(100)).await;
    let balances = database.connect(2).ok("SELECT n FROM a ORDER BY id").await;
    format!("{state} {}", balances.join(" "))
}

/// Each case is a transaction, a rival's write, and the result under each level.
const RACES: &str = "
UPDATE a SET n = n - 1 WHERE id = 1
UPDATE a SET n = n + 10 WHERE id = 1
ok waits 1009 1000 1000 1000 / same / same

UPDATE a SET n = n - 1 WHERE id = 1 RETURNING id, kind
UPDATE a SET n = n + 10 WHERE id = 1
ok waits 1009 1000 1000 1000 / same / same

UPDATE a SET n = n - 1 WHERE id = 1 RETURNING n
UPDATE a SET n = n + 10 WHERE id = 1
ok waits 1009 1000 1000 1000 / same / same

UPDATE a SET n = n - 1 WHERE id = 1; SELECT n FROM a WHERE id = 1
UPDATE a SET n = n + 10 WHERE id = 1
ok waits 1009 1000 1000 1000 / same / same

UPDATE a SET n = n - 1 WHERE id = 1; SELECT count(*) FROM a WHERE n < 10
UPDATE a SET n = 5 WHERE id = 1
ok waits 5 1000 1000 1000 / same / same

UPDATE a SET n = n - 600 WHERE id = 1 AND n >= 600
UPDATE a SET n = n - 600 WHERE id = 1
ok waits 23514 400 1000 1000 1000 / same / same

UPDATE a SET n = n - 600 WHERE id = 1
UPDATE a SET n = n - 600 WHERE id = 1
ok waits 23514 400 1000 1000 1000 / same / same

UPDATE a SET n = 0 WHERE id = 5; UPDATE a SET n = 0 WHERE id = 1
INSERT INTO a VALUES (5, 5)
ok 0 1000 1000 1000 5 / 40001 1000 1000 1000 1000 5 / same

INSERT INTO a VALUES (5, 5, 'new')
INSERT INTO a VALUES (6, 6, 'new')
ok waits 23505 1000 1000 1000 1000 5 / same / same

SELECT id FROM a WHERE id = 1 FOR UPDATE; UPDATE a SET n = 0 WHERE id = 2
UPDATE a SET n = n + 10 WHERE id = 1
ok waits 1010 0 1000 1000 / same / same

SELECT n FROM a WHERE id = 1; UPDATE a SET n = 999 WHERE id = 1
UPDATE a SET n = n + 10 WHERE id = 1
ok waits 1009 1000 1000 1000 / same / same

SELECT sum(n) FROM a WHERE kind = 0; UPDATE a SET n = 0 WHERE id = 1
UPDATE a SET n = 0 WHERE id = 2
ok 0 0 1000 1000 / 40001 1000 0 1000 1000 / same

SELECT count(*) FROM a WHERE kind = 0; UPDATE a SET n = 0 WHERE id = 1
INSERT INTO a VALUES (5, 5, 't', 0)
ok 0 1000 1000 1000 5 / same / 40001 1000 1000 1000 1000 5

SELECT count(*) FROM a WHERE kind = 0; UPDATE a SET n = 0 WHERE id = 1
INSERT INTO a VALUES (5, 5, 't', 1)
ok 0 1000 1000 1000 5 / same / same

SELECT count(*) FROM log WHERE id = 1; UPDATE a SET n = 0 WHERE id = 1
INSERT INTO log VALUES (1, 1, 1)
ok 0 1000 1000 1000 / same / 40001 1000 1000 1000 1000

SELECT 1 FROM a WHERE owner = 'new'; UPDATE a SET n = 0 WHERE id = 1
UPDATE a SET owner = 'new' WHERE id = 2
ok 0 1000 1000 1000 / same / 40001 1000 1000 1000 1000

UPDATE a SET id = 9 WHERE id = 1
UPDATE a SET n = 7 WHERE id = 1
ok waits 1000 1000 1000 1000 / same / same

UPDATE a SET n = n + 1 WHERE id = 1; INSERT INTO a (id, n) SELECT 5, n FROM a WHERE id = 1
UPDATE a SET n = 7 WHERE id = 1
ok waits 7 1000 1000 1000 1001 / same / same

UPDATE a SET n = 0 WHERE owner = 'p'
UPDATE a SET owner = CASE id WHEN 1 THEN 'q' ELSE 'p' END WHERE id < 3
ok waits 0 1000 1000 1000 / same / same

SAVEPOINT p; SELECT n FROM a WHERE id = 1; ROLLBACK TO p; UPDATE a SET n = 0 WHERE id = 2
UPDATE a SET n = 7 WHERE id = 1
ok 7 0 1000 1000 / 40001 7 1000 1000 1000 / same

SAVEPOINT p; DELETE FROM a WHERE id = 1; ROLLBACK TO p; UPDATE a SET n = 0 WHERE id = 2
DELETE FROM a WHERE id = 1
ok 0 1000 1000 / same / 40001 1000 1000 1000

SELECT * FROM a
UPDATE a SET n = 7
ok 7 7 7 7 / same / same
";

#[tokio::test(start_paused = true)]
async fn a_rival_waits_for_what_was_written_and_fails_the_commit_only_by_what_was_read() {
    for case in RACES.trim().split("\n\n") {
        let [mine, theirs, results] = case.lines().collect::<Vec<_>>()[..] else {
            panic!("{case}")
        };
        let levels = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"];
        let mut expected = "";
        for (level, result) in levels.into_iter().zip(results.split(" / ")) {
            expected = if result == "same" { expected } else { result };
            assert_eq!(race(level, mine, theirs).await, expected, "{level}: {mine}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_stays_and_read_committed_moves_on() {
    let database = bank(0).await;
    let levels = [
        ("", "7"),
        ("READ ONLY", "7"),
        ("ISOLATION LEVEL REPEATABLE READ", "1000"),
        ("ISOLATION LEVEL REPEATABLE READ READ ONLY", "1000"),
    ];
    for (level, expected) in levels {
        database.connect(0).ok("UPDATE a SET n = 1000").await;
        let mut me = database.connect(0);
        me.ok(&format!("BEGIN {level}; SELECT n FROM a WHERE id = 1")).await;
        database.connect(1).ok("UPDATE a SET n = 7").await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(me.ok("SELECT n FROM a WHERE id = 2").await, [expected], "{level}");
    }
    let mut me = database.connect(0);
    me.ok("BEGIN; SELECT n FROM a WHERE id = 1").await;
    database.connect(1).ok("UPDATE a SET n = 8").await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(
        me.ok("SELECT n FROM a; SET TRANSACTION READ ONLY; SELECT max(n) FROM a").await,
        ["8"]
    );
    assert_eq!(me.fails("DELETE FROM a").await, "25006");
}

#[tokio::test(start_paused = true)]
async fn past_its_limit_repeatable_read_checks_only_what_it_writes() {
    let database = bank(0).await;
    database.connect(0).ok("INSERT INTO log SELECT 1, n, n FROM generate_series(1, 11000) n").await;
    let cases = [
        ("REPEATABLE READ", "n = n WHERE id = 1", Some("40001")),
        ("REPEATABLE READ", "n = n + 1 WHERE id = 2", None),
        ("SERIALIZABLE", "n = n + 1 WHERE id = 2", Some("54000")),
    ];
    for (level, rival, expected) in cases {
        let mut me = database.connect(0);
        me.ok(&format!("BEGIN ISOLATION LEVEL {level}; SELECT sum(n) FROM log")).await;
        me.ok("SELECT n FROM a WHERE id < 3").await;
        database.connect(1).ok(&format!("UPDATE a SET {rival}")).await;
        me.ok("UPDATE a SET n = 5 WHERE id = 1").await;
        let state = me.run("COMMIT").await.err().map(|error| error.state.to_string());
        assert_eq!(state.as_deref(), expected, "{level}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_expression_is_not_kept_for_every_row() {
    let database = bank(0).await;
    let mut me = database.connect(0);
    me.ok("INSERT INTO log SELECT 1, n, n FROM generate_series(1, 1500) n").await;
    let long = format!("(n > 0 OR n::text = '{}')", "x".repeat(100_000));
    let many = Vec::from_iter((0..3000).map(|n| format!("n > {n}"))).join(" OR ");
    me.ok(&format!("UPDATE log SET n = CASE WHEN {many} THEN n + 1 END WHERE id = 1")).await;
    let count = format!("SELECT count(*) FROM log WHERE {long}");
    me.ok(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {count}; DELETE FROM a; COMMIT")).await;

    let upsert = "INSERT INTO log SELECT * FROM log ON CONFLICT (id, at) DO UPDATE SET n = 1";
    let long = long.replace("n > 0 OR n", "log.n > 0 OR log.n");
    for sql in [count, format!("{upsert} WHERE NOT {long}")] {
        me.ok("BEGIN; UPDATE log SET n = n + 1 WHERE id = 1").await;
        me.ok(&format!("{sql}; ROLLBACK")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn long_values_cannot_pile_up_in_a_batch_or_in_what_is_returned() {
    let database = bank(0).await;
    let mut me = database.connect(0);
    let long = "UPDATE log SET n = 1 WHERE id = 1 AND at = 1 AND n::text < repeat('x', 40000000)";
    assert_eq!(me.batch(&[long; 5].join(";")).await, Err(("54000".into(), 2)));
    let update = "UPDATE a SET n = n + 1";
    let returning = "RETURNING repeat('x', 40000000 + id)";
    assert_eq!(me.fails(&format!("{update} {returning}")).await, "54000");
    let one = format!("{update} WHERE id = 1 {returning}");
    // A transaction does not keep what it has returned.
    me.ok(&format!("BEGIN; {one}; {one}; {one}; COMMIT")).await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_one_write() {
    let database = bank(0).await;
    let mut client = database.connect(0);
    let debit = "UPDATE a SET n = n - 600 WHERE id = 1; UPDATE a SET n = n + 600 WHERE id = 2";
    assert_eq!(client.batch(debit).await, Ok(vec![1, 1]));
    assert_eq!(client.batch(debit).await, Err(("23514".into(), 0)));
    let taken = "INSERT INTO a VALUES (5, 5, 't'); INSERT INTO a VALUES (6, 6, 'p'); DELETE FROM log WHERE id = 1 AND at = 1";
    assert_eq!(client.batch(taken).await, Err(("23505".into(), 1)));
    let searched = "DELETE FROM a WHERE owner = 'p'; INSERT INTO a VALUES (6, 6, 'p'); UPDATE a SET n = 0 WHERE kind = 1";
    assert_eq!(client.batch(searched).await, Ok(vec![1, 1, 2]));
    assert_eq!(
        client.batch(&format!("{searched}; UPDATE a SET owner = 'q' WHERE id = 6")).await,
        Err(("23505".into(), 3))
    );
    assert_eq!(client.ok("SELECT id, n FROM a ORDER BY id").await, ["2|1600", "3|0", "4|0", "6|6"]);
}

#[tokio::test(start_paused = true)]
async fn writes_outlast_a_new_check_but_no_change_of_columns() {
    let database = bank(0).await;
    let (mut me, mut them) = (database.connect(0), database.connect(0));
    me.ok("BEGIN; INSERT INTO log VALUES (1, 1, 1); UPDATE a SET id = 9 WHERE id = 1").await;
    me.ok("INSERT INTO log VALUES (1, 1, 5) ON CONFLICT (id, at) DO UPDATE SET n = log.n + excluded.n").await;
    them.ok("ALTER TABLE log ADD CHECK (n > 0)").await;
    assert_eq!(me.ok("UPDATE log SET n = n + 7; COMMIT; SELECT * FROM log").await, ["1|1|13"]);
    assert_eq!(me.ok("SELECT n FROM a WHERE id = 9").await, ["1000"]);

    me.ok("BEGIN; INSERT INTO log VALUES (2, 2, 6)").await;
    them.ok("ALTER TABLE log ADD m int DEFAULT 7").await;
    assert_eq!(me.fails("COMMIT").await, "40001");

    me.ok("BEGIN; INSERT INTO log VALUES (2, 2, 6)").await;
    them.ok("ALTER TABLE log ADD UNIQUE (n)").await;
    assert_eq!(me.fails("COMMIT").await, "40001");
}

fn transfer(from: usize, to: usize) -> String {
    format!(
        "BEGIN; UPDATE a SET n = n - 1 WHERE id = {from}; UPDATE a SET n = n + 1 WHERE id = {to}"
    )
}

#[tokio::test(start_paused = true)]
async fn transfers_between_hot_rows_need_no_retries() {
    let database = bank(0).await;
    let transfers = (0..32).map(|nth| {
        let mut client = database.connect(nth);
        async move {
            for round in 0..12 {
                let (from, to) = (1 + (nth + round) % 4, 1 + (nth / 4 + round) % 4);
                // As in PostgreSQL, rows have to be locked in one order.
                let lock =
                    format!("SELECT FROM a WHERE id IN ({from}, {to}) ORDER BY id FOR UPDATE");
                client.ok(&transfer(from, to).replace("BEGIN", &format!("BEGIN; {lock}"))).await;
                assert_eq!(client.ok("COMMIT; SELECT sum(n) FROM a").await, ["4000"]);
            }
        }
    });
    join_all(transfers).await;
    assert_eq!(database.connect(0).ok("SELECT DISTINCT n FROM a").await, ["1000"]);
}

/// Batches and transactions that queue for one row must still succeed or fail one by one.
#[tokio::test(start_paused = true)]
async fn an_account_is_drained_exactly() {
    let database = bank(0).await;
    let withdrawals = (0..30).map(|nth| {
        let mut client = database.connect(nth);
        let log = format!("INSERT INTO log VALUES ({nth}, 0, 0), ({}, 1, 0)", nth + 100);
        let debit = "UPDATE a SET n = n - 70 WHERE id = 1";
        async move {
            if nth % 2 == 0 {
                return client
                    .batch(&format!("{log}; {debit}"))
                    .await
                    .map_err(|error| assert_eq!(error, ("23514".into(), 1)))
                    .is_ok();
            }
            client.ok(&format!("BEGIN; {log}")).await;
            let debited = client.run(debit).await;
            client.ok(if debited.is_ok() { "COMMIT" } else { "ROLLBACK" }).await;
            debited.map_err(|error| assert_eq!(error.state.as_str(), "23514")).is_ok()
        }
    });
    let succeeded = join_all(withdrawals).await.into_iter().enumerate().filter(|(_, ok)| *ok);
    let succeeded: Vec<_> = succeeded.map(|(nth, _)| nth.to_string()).collect();
    let mut client = database.connect(0);
    assert_eq!(
        client.ok("SELECT n, (SELECT count(*) FROM log) FROM a WHERE id = 1").await,
        ["20|28"]
    );
    assert_eq!(client.ok("SELECT id FROM log WHERE at = 0 ORDER BY id").await, succeeded);
}

#[tokio::test(start_paused = true)]
async fn no_path_loses_an_increment() {
    const INCREMENTS: [&str; 7] = [
        "UPDATE a SET n = n + 1 WHERE id = 1",
        "UPDATE a SET n = n + 1 WHERE owner = 'p' RETURNING n",
        "UPDATE a SET n = n + 1, owner = 'p' WHERE kind = 0 AND id < 2",
        "UPDATE a SET n = (SELECT n + 1 FROM a WHERE id = 1) WHERE id = 1",
        "UPDATE a SET n = a.n + b.kind FROM a b WHERE a.id = 1 AND b.id = 3 RETURNING a.n / 2",
        "INSERT INTO a VALUES (9, 1, 'p') ON CONFLICT (owner) DO UPDATE SET n = a.n + excluded.n",
        "BEGIN; INSERT INTO a VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = a.n + 1; COMMIT",
    ];
    let database = bank(0).await;
    let clients = (0..21).map(|nth| {
        let mut client = database.connect(nth / 7);
        async move {
            for _ in 0..10 {
                client.ok(INCREMENTS[nth % 7]).await;
            }
        }
    });
    join_all(clients).await;
    assert_eq!(database.connect(0).ok("SELECT n FROM a WHERE id = 1").await, ["1210"]);
}

#[tokio::test(start_paused = true)]
async fn a_wide_update_misses_no_row_that_still_passes_its_filter() {
    let database = bank(0).await;
    database
        .connect(0)
        .ok("INSERT INTO a SELECT n, 0, NULL, 2 FROM generate_series(10, 109) n")
        .await;
    let kinds: Vec<_> = (2..100).map(|kind| kind.to_string()).collect();
    let listed = format!("UPDATE a SET n = n + 1 WHERE kind IN ({})", kinds.join(", "));
    let scripts = [
        &listed,
        "UPDATE a SET n = n + 1 WHERE kind > 1",
        "UPDATE a SET kind = kind + 1 WHERE id = 10",
    ];
    let clients = scripts.into_iter().enumerate().map(|(nth, sql)| {
        let mut client = database.connect(nth);
        async move { client.ok(&[sql; 10].join(";")).await }
    });
    join_all(clients).await;
    assert_eq!(database.connect(0).ok("SELECT DISTINCT n FROM a WHERE kind > 1").await, ["20"]);
}

/// Transfers, and logs that it did. Returns the attempts that committed, and those that may have.
async fn transfer_and_log(mut client: Client, nth: usize) -> (Vec<String>, Vec<String>) {
    let (mut committed, mut unknown) = (Vec::new(), Vec::new());
    for round in 0..40 {
        let script = format!(
            "{}; INSERT INTO log VALUES ({nth}, {round}, 1); COMMIT",
            transfer(1, 2 + round % 3)
        );
        let mut result = Ok(());
        for sql in script.split(';') {
            if result.is_ok() {
                result = client.run(sql).await.map(drop);
            }
        }
        match result.map_err(|error| error.state.to_string()).as_ref().map_err(String::as_str) {
            Ok(()) => committed.push(format!("{nth}|{round}")),
            Err("40003") => unknown.push(format!("{nth}|{round}")),
            Err(state) => assert_eq!(state, "40001"),
        }
        client.ok("ROLLBACK").await;
        match client.run("SELECT sum(n) FROM a").await {
            Ok(answer) => assert_eq!(answer.rows, ["4000"]),
            Err(error) => assert_eq!(error.state.as_str(), "40001"),
        }
        tokio::time::sleep(Duration::from_millis(150)).await;
    }
    (committed, unknown)
}

#[tokio::test(start_paused = true)]
async fn transactions_are_whole_and_kept_while_other_nodes_restart() {
    for seed in 0..4 {
        let mut database = bank(seed).await;
        let clients = join_all((0..8).map(|nth| transfer_and_log(database.connect(0), nth)));
        let faults = async {
            for node in [1, 2, 1] {
                tokio::time::sleep(Duration::from_millis(300 + 70 * seed)).await;
                database.cluster.restart(node);
                database.cluster.wait_up().await;
            }
        };
        let (histories, ()) = tokio::join!(clients, faults);
        tokio::time::sleep(Duration::from_secs(10)).await;
        let mut client = database.connect(0);
        let logged = client.ok("SELECT id, at FROM log").await;
        let (committed, unknown): (Vec<_>, Vec<_>) = histories.into_iter().unzip();
        let (committed, unknown) = (committed.concat(), unknown.concat());
        assert!(
            committed.len() > 160 && committed.iter().all(|it| logged.contains(it)),
            "seed {seed}"
        );
        assert!(
            logged.iter().all(|it| committed.contains(it) || unknown.contains(it)),
            "seed {seed}"
        );
        let debited = client.ok("SELECT 1000 - n FROM a WHERE id = 1").await;
        assert_eq!(debited, [logged.len().to_string()], "seed {seed}");
    }
}
