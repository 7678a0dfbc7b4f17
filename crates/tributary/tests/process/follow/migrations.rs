//! Caches outlive what is done to their tables, through the relay or behind its back.

use super::{Pair, answer, run, until};

const STAR: &str = "SELECT * FROM t ORDER BY 1";
const SUM: &str = "SELECT count(*), sum(n) FROM t";

#[tokio::test]
async fn columns_come_and_go() {
    let pair = Pair::start(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&pair.direct("postgres").await, "ALTER ROLE follower SET log_statement = 'all'").await;
    let tables = "CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE t (id int PRIMARY KEY, n int, m mood DEFAULT 'ok', s varchar(5));
        INSERT INTO t VALUES (1, 1), (2, 2)";
    run(&client, &format!("{tables}; CREATE CACHE star AS {STAR}; CREATE CACHE total AS {SUM}"))
        .await;
    // Each has rows in the stream from before it and after it.
    let mut id = 2;
    let mut around = |change: &str| {
        id += 2;
        format!(
            "INSERT INTO t VALUES ({id}, 3); {change}; INSERT INTO t VALUES ({id} + 1, 4); UPDATE t SET n = n + 1 WHERE id = 1"
        )
    };
    let in_place = [
        "ALTER TABLE t ADD five int NOT NULL DEFAULT 5",
        "ALTER TABLE t ALTER five SET DEFAULT 6",
        "ALTER TABLE t ADD at timestamptz DEFAULT now(), ADD tags text[] DEFAULT '{a,\"b c\"}'",
        "ALTER TABLE t DROP at",
        "ALTER TABLE t RENAME five TO six",
        "ALTER TABLE t ALTER s TYPE varchar(9)",
        "ALTER TYPE mood ADD VALUE 'sad'; CREATE INDEX ON t (n); ANALYZE t",
    ];
    for change in in_place {
        run(&client, &around(change)).await;
        pair.agree(&client, STAR).await;
        pair.agree(&client, SUM).await;
    }
    assert_eq!(pair.copies(), 1, "a table was copied again for nothing");

    let trade =
        "ALTER TYPE mood RENAME VALUE 'ok' TO 'x'; ALTER TYPE mood RENAME VALUE 'sad' TO 'ok';
        ALTER TYPE mood RENAME VALUE 'x' TO 'sad'";
    run(&client, &format!("{trade}; UPDATE t SET m = 'ok' WHERE id = 2; {trade}")).await;
    pair.agree(&client, STAR).await;

    let rewrites = [
        "ALTER TABLE t ALTER n TYPE int USING n * 10",
        "ALTER TABLE t ALTER n TYPE bigint",
        "ALTER TABLE t DROP tags, ADD tags text[] DEFAULT '{z}'",
        "ALTER TABLE t ADD r float8 DEFAULT random()",
        "ALTER TABLE t ADD gone int; INSERT INTO t VALUES (-1); ALTER TABLE t DROP gone",
        "ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'",
        "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, six)",
        "ALTER TABLE t REPLICA IDENTITY FULL; UPDATE t SET six = 0",
        "TRUNCATE t",
        "ALTER TABLE t RENAME TO old; CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 100)",
    ];
    for (turn, change) in rewrites.into_iter().enumerate() {
        if turn % 2 == 0 {
            run(&client, &around(change)).await;
        } else {
            // The cache may be old for a moment, but it is never a mixture.
            let before = answer(&direct, STAR).await;
            run(&direct, &around(change)).await;
            let after = answer(&direct, STAR).await;
            until(change, async || {
                let shown = answer(&client, STAR).await;
                assert!(shown == before || shown == after, "{change}: {shown}");
                shown == after
            })
            .await;
        }
        pair.agree(&client, STAR).await;
        pair.agree(&client, SUM).await;
    }

    run(&client, "ALTER TABLE t RENAME n TO k").await;
    assert_eq!(answer(&client, SUM).await, "42703");
    until("the cache to say why", async || {
        answer(&client, "SHOW CACHES").await.contains("upstream: column")
    })
    .await;
    run(&client, "ALTER TABLE t RENAME k TO n").await;
    pair.agree(&client, SUM).await;

    // PostgreSQL would refuse the update if the table were still published.
    run(&client, "ALTER TABLE t DROP CONSTRAINT t_pkey1").await;
    until("the update", async || answer(&client, "UPDATE t SET n = 0").await.is_empty()).await;
    run(&client, "DROP TABLE t").await;
    assert_eq!(answer(&client, SUM).await, "42P01");
    run(&client, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7)").await;
    pair.expect_cached(&client, SUM, "1|7").await;
}

#[tokio::test]
async fn only_a_primary_key_stands_for_the_other_columns_of_a_group() {
    const SPELLED: &str = "SELECT id, v FROM t GROUP BY id, v";
    const IMPLIED: [&str; 2] = [
        "SELECT id, v FROM t GROUP BY id",
        "SELECT a.id, a.v FROM t a JOIN t b ON a.id = b.id GROUP BY a.id",
    ];
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    let table = "CREATE TABLE t (id int NOT NULL, v int, other int); INSERT INTO t VALUES (1, 7, 2);
        CREATE UNIQUE INDEX identity ON t (id); ALTER TABLE t REPLICA IDENTITY USING INDEX identity";
    run(&client, &format!("{table}; CREATE CACHE spelled AS {SPELLED}")).await;
    let expect_refused = async |when: &str| {
        pair.expect_cached(&client, SPELLED, "1|7").await;
        for query in IMPLIED.repeat(10) {
            assert_eq!(answer(&client, query).await, "42803", "{when}: {query}");
        }
    };
    expect_refused("before it has had a primary key").await;

    run(&client, "ALTER TABLE t ADD PRIMARY KEY (id)").await;
    run(&client, &format!("CREATE CACHE joined AS {}", IMPLIED[1])).await;
    for change in [
        "DROP CONSTRAINT t_pkey",
        "ADD PRIMARY KEY (id) DEFERRABLE",
        "DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (other)",
        "DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, other)",
    ] {
        run(&client, &format!("ALTER TABLE t {change}")).await;
        expect_refused(change).await;
    }

    run(&client, "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id) INCLUDE (v)").await;
    for query in IMPLIED {
        pair.expect_cached(&client, query, "1|7").await;
    }
}

#[tokio::test]
async fn a_prepared_statement_keeps_the_types_of_its_parameters() {
    const READ: &str = "SELECT n FROM t WHERE id = $1 AND name = $2";
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    let table = "CREATE TABLE t (id int PRIMARY KEY, name varchar(9), n int); INSERT INTO t VALUES (0, 'a', 7)";
    run(&client, table).await;
    let (used, unused) = (client.prepare(READ).await.unwrap(), client.prepare(READ).await.unwrap());
    run(&client, &format!("CREATE CACHE c AS {READ}")).await;
    let before = pair.cached_reads(0);
    until("a cache to answer", async || {
        assert_eq!(client.query_one(&used, &[&0, &"a"]).await.unwrap().get::<_, i32>(0), 7);
        pair.cached_reads(0) > before
    })
    .await;

    // The same four bytes would make a date, or a real.
    run(&client, "ALTER TABLE t ALTER id TYPE date USING '2000-01-01'").await;
    pair.expect_cached(&client, "SELECT n FROM t WHERE id = '2000-01-01' AND name = 'a'", "7")
        .await;
    for statement in [&used, &unused, &used, &unused] {
        let refusal = client.query(statement, &[&0, &"a"]).await.unwrap_err();
        assert_eq!(refusal.code().map(|code| code.code()), Some("42883"));
    }
    run(&client, "ALTER TABLE t ALTER id TYPE real USING 1").await;
    pair.expect_cached(&client, "SELECT n FROM t WHERE id = '1' AND name = 'a'", "7").await;
    for statement in [&used, &unused, &used, &unused] {
        assert_eq!(client.query(statement, &[&1, &"a"]).await.unwrap().len(), 1);
    }
    let elsewhere = "SELECT n FROM other.public.t WHERE id = '1' AND name = 'a'";
    assert_eq!(answer(&client, elsewhere).await, "0A000");
}

#[tokio::test]
async fn a_table_is_copied_while_it_is_written() {
    let pair = Pair::start(3).await;
    let (client, writer, slow) =
        (pair.through(0, "app").await, pair.direct("app").await, pair.direct("app").await);
    run(&client, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, 0 FROM generate_series(1, 110000) g").await;
    // It wrote before the table was published, so the stream will never carry it.
    run(&slow, "BEGIN; INSERT INTO t VALUES (0, 1000)").await;
    let create = async {
        let create = format!("CREATE CACHE total AS {SUM}");
        let commit = async {
            let is_waiting = async || {
                answer(&pair.through(1, "app").await, "SHOW tributary.tables")
                    .await
                    .contains("older")
            };
            until("the copy to wait", is_waiting).await;
            run(&slow, "COMMIT").await;
        };
        tokio::join!(run(&client, &create), commit);
    };
    let write = async {
        for id in 1.. {
            let moves = format!(
                "UPDATE t SET n = n + 1 WHERE id = {id}; DELETE FROM t WHERE id = 110000 - {id}; INSERT INTO t VALUES (-{id}, -1)"
            );
            run(&writer, &moves).await;
            tokio::time::sleep(std::time::Duration::from_millis(3)).await;
        }
    };
    tokio::select! {
        () = create => {}
        () = write => {}
    }
    pair.expect_cached(&client, SUM, "110001|1000").await;

    // Too large for one write.
    run(&client, "UPDATE t SET n = n + 1").await;
    pair.expect_cached(&client, SUM, "110001|111001").await;
    run(&client, "DROP CACHE total").await;
    until("the table to leave", async || {
        answer(&writer, "SELECT count(*) FROM pg_publication_rel").await == "0"
    })
    .await;
}

#[tokio::test]
async fn caches_are_made_when_their_transaction_commits() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    let names = async || answer(&client, "SELECT name FROM tributary.caches ORDER BY 1").await;
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7)";
    for end in ["ROLLBACK", "SELECT 1 / 0", "COMMIT"] {
        assert_eq!(names().await, "");
        run(
            &client,
            &format!("BEGIN; {table}; CREATE CACHE a AS {SUM}; CREATE CACHE bad AS SELECT now()"),
        )
        .await;
        run(&client, "SAVEPOINT s").await;
        assert_eq!(answer(&client, &format!("CREATE CACHE a AS {STAR}")).await, "42710");
        run(&client, "ROLLBACK TO s").await;
        answer(&client, end).await;
        run(&client, "COMMIT").await;
    }
    assert_eq!(names().await, "a");
    pair.expect_cached(&client, SUM, "1|7").await;

    for (end, left) in [("ROLLBACK", "a"), ("COMMIT", "a;b")] {
        for statement in [
            "BEGIN",
            "DROP CACHE a",
            &format!("CREATE CACHE a AS {STAR}"),
            &format!("CREATE CACHE b AS {SUM}"),
            end,
        ] {
            client.execute(statement, &[]).await.unwrap();
        }
        assert_eq!(names().await, left);
    }
    pair.expect_cached(&client, STAR, "1|7").await;

    // As many changes as one write takes.
    run(&client, "INSERT INTO t SELECT g, 1 FROM generate_series(2, 99000) g").await;
    pair.expect_cached(&client, SUM, "99000|99006").await;
}

#[tokio::test]
async fn totals_are_right_after_a_numeric_is_widened() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    for (table, wider, value) in [("a", "numeric", "0.00123"), ("b", "numeric(30, 2)", "1e20")] {
        let read = format!("SELECT sum(n), avg(n) FROM {table} WHERE k = 1");
        let create = format!(
            "CREATE TABLE {table} (id int PRIMARY KEY, k int, n numeric(8, 2));
             INSERT INTO {table} VALUES (1, 1, 1.25); CREATE CACHE {table} AS {}",
            read.replace("= 1", "= $1")
        );
        run(&client, &create).await;
        pair.agree(&client, &read).await;
        run(&client, &format!("ALTER TABLE {table} ALTER n TYPE {wider}")).await;
        run(&client, &format!("INSERT INTO {table} VALUES (2, 1, {value})")).await;
        pair.agree(&client, &read).await;
    }
}

/// It can fail only on PostgreSQL's releases from before May 2025.
#[tokio::test]
async fn a_table_is_followed_though_a_writer_was_open_while_it_was_published() {
    let pair = Pair::start(1).await;
    let (client, writer) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&writer, "CREATE TABLE t (id int PRIMARY KEY, n int)").await;
    run(&writer, "BEGIN; INSERT INTO t VALUES (1, 1)").await;
    let (create, admin) = (format!("CREATE CACHE c AS {SUM}"), pair.direct("postgres").await);
    let write = async {
        let published = "SELECT count(*) FROM pg_publication_rel";
        until("it to be published", async || answer(&admin, published).await == "1").await;
        run(&writer, "INSERT INTO t VALUES (2, 2); COMMIT").await;
    };
    tokio::join!(run(&client, &create), write);
    pair.expect_cached(&client, SUM, "2|3").await;
    run(&client, "INSERT INTO t VALUES (3, 3)").await;
    pair.expect_cached(&client, SUM, "3|6").await;
}

#[tokio::test]
async fn a_cache_that_was_rolled_back_is_not_made_by_a_later_commit() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    run(&client, "CREATE TABLE t (id int PRIMARY KEY, n int)").await;
    let (a, b) = (format!("CREATE CACHE a AS {SUM}"), format!("CREATE CACHE b AS {STAR}"));
    for (script, left) in [
        (format!("BEGIN; {a}; ROLLBACK; BEGIN; COMMIT"), ""),
        (format!("BEGIN; {a}; SAVEPOINT s; {b}; ROLLBACK TO s; COMMIT"), "a"),
        (format!("BEGIN; SAVEPOINT s; DROP CACHE a; {b}; ROLLBACK TO s; {b}; COMMIT"), "a;b"),
    ] {
        run(&client, &script).await;
        assert_eq!(answer(&client, "SELECT name FROM tributary.caches ORDER BY 1").await, left);
    }
}

#[tokio::test]
async fn rows_that_move_while_their_table_has_another_key_are_followed() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL UNIQUE, large text);
        ALTER TABLE t ALTER large SET STORAGE EXTERNAL;
        INSERT INTO t SELECT n, n, repeat(n::text, 5000) FROM generate_series(1, 3) n";
    run(&client, &format!("{table}; CREATE CACHE star AS {STAR}")).await;
    let rekey = |key| format!("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY ({key})");
    for moves in [
        "UPDATE t SET id = 3 - id WHERE id < 3",
        "UPDATE t SET id = 2 WHERE n = 2; ALTER TABLE t REPLICA IDENTITY FULL;
         DELETE FROM t WHERE n = 1; ALTER TABLE t REPLICA IDENTITY DEFAULT",
    ] {
        pair.agree(&client, STAR).await;
        run(&client, &format!("{}; {moves}; {}", rekey("n"), rekey("id"))).await;
        pair.agree(&client, STAR).await;
    }
}
