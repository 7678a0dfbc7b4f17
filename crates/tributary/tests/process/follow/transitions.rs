//! A change is applied only under a definition that is certain.

use super::parts::with_sender_behind;
use super::{Pair, answer, run, until};

const ROWS: &str = "SELECT * FROM t ORDER BY id";

async fn with_table() -> Pair {
    let pair = Pair::start(1).await;
    let table = "CREATE TABLE t (id int PRIMARY KEY, state text); INSERT INTO t VALUES (1, 'old')";
    run(&pair.through(0, "app").await, &format!("{table}; CREATE CACHE c AS {ROWS}")).await;
    pair
}

#[tokio::test]
async fn a_column_that_is_filled_under_a_dropped_ones_name_has_its_values() {
    let fill = "ALTER TABLE t ADD state text DEFAULT 'unpaid'; UPDATE t SET state = 'paid';
        ALTER TABLE t RENAME state TO status";
    let drop = "ALTER TABLE t DROP state";
    for steps in [[drop, fill], ["", &format!("{drop}; {fill}")]] {
        let pair = with_table().await;
        let client = pair.through(0, "app").await;
        for step in steps {
            run(&client, step).await;
            pair.agree(&client, ROWS).await;
        }
    }
}

#[tokio::test]
async fn a_name_that_is_used_again_costs_no_copy() {
    let pair = with_table().await;
    run(&pair.direct("postgres").await, "ALTER ROLE follower SET log_statement = 'all'").await;
    let client = pair.through(0, "app").await;
    let states = "SELECT id, state FROM t ORDER BY id";
    run(&client, &format!("CREATE CACHE states AS {states} DESC")).await;
    let changes = [
        "ALTER TABLE t ADD note text DEFAULT 'first'",
        "ALTER TABLE t DROP note",
        "ALTER TABLE t ADD note int DEFAULT 2",
        "ALTER TABLE t DROP note",
        "ALTER TABLE t ADD note text DEFAULT 'third'",
        "ALTER TABLE t RENAME note TO x; ALTER TABLE t RENAME state TO note; ALTER TABLE t RENAME x TO state",
        "ALTER TABLE t RENAME state TO former; ALTER TABLE t ADD state text DEFAULT 'new'",
        "ALTER TABLE t DROP state; ALTER TABLE t RENAME note TO state",
    ];
    for (turn, change) in changes.into_iter().enumerate() {
        let insert = |id| format!("INSERT INTO t (id, state) VALUES ({id}{turn}, '{id}{turn}')");
        let update = "UPDATE t SET state = state || '+' WHERE id = 1";
        run(&client, &format!("{}; {change}; {}; {update}", insert(1), insert(2))).await;
        pair.agree(&client, ROWS).await;
        pair.agree(&client, &format!("{states} DESC")).await;
    }
    assert_eq!(pair.copies(), 0);
}

#[tokio::test]
async fn a_new_follower_gives_no_old_value_to_a_column_that_took_its_name() {
    let pair = with_table().await;
    let (admin, client) = (pair.direct("postgres").await, pair.through(0, "app").await);
    // Whether this can be bound shows which definition the catalog has.
    run(&client, "CREATE CACHE named AS SELECT state FROM t").await;
    let has_state = async || !answer(&client, "SHOW CACHES").await.contains("upstream: column");
    let migrate = async {
        run(&admin, "INSERT INTO t VALUES (2, 'revoked')").await;
        run(&admin, "ALTER TABLE t RENAME state TO spare").await;
        until("the name to go", async || !has_state().await).await;
        run(&admin, "ALTER TABLE t ADD state text").await;
        until("the name to return", &has_state).await;
        pair.cluster.down();
        run(&admin, "ALTER TABLE t DROP spare").await;
    };
    with_sender_behind(&pair, migrate).await;
    pair.cluster.up();
    pair.expect_cached(&pair.through(0, "app").await, ROWS, "1|NULL;2|NULL").await;
}

/// It can fail only on a release from before May 2025.
#[tokio::test]
async fn labels_that_are_renamed_beside_an_open_transaction_do_not_stay_in_the_stream() {
    let pair = Pair::start(1).await;
    let (client, open) = (pair.through(0, "app").await, pair.direct("app").await);
    let table =
        "CREATE TYPE plan AS ENUM ('basic', 'pro'); CREATE TABLE t (id int PRIMARY KEY, plan plan)";
    run(&client, &format!("{table}; CREATE CACHE c AS {ROWS}")).await;
    run(&open, "BEGIN; INSERT INTO t VALUES (1, 'pro')").await;
    run(&client, "ALTER TYPE plan RENAME VALUE 'pro' TO 'top'; ALTER TYPE plan RENAME VALUE 'basic' TO 'pro'").await;
    run(&open, "COMMIT").await;
    pair.expect_cached(&pair.through(0, "app").await, ROWS, "1|top").await;
    run(&client, "INSERT INTO t VALUES (2, 'top')").await;
    pair.expect_cached(&client, ROWS, "1|top;2|top").await;
}

#[tokio::test]
async fn new_labels_that_trade_names_after_a_write_keep_their_rows() {
    let pair = with_table().await;
    let trade = |a: &str, b: &str| {
        let steps = [(a, "spare"), (b, a), ("spare", b)];
        let renames =
            steps.map(|(from, to)| format!("ALTER TYPE plan RENAME VALUE '{from}' TO '{to}'"));
        format!("UPDATE t SET plan = '{a}'; {}", renames.join(";"))
    };
    let client = pair.through(0, "app").await;
    let add = "CREATE TYPE plan AS ENUM ('a', 'b'); ALTER TABLE t ADD plan plan";
    run(&client, &format!("{add}; {}", trade("a", "b"))).await;
    pair.expect_cached(&client, ROWS, "1|old|b").await;

    pair.cluster.down();
    let direct = pair.direct("app").await;
    run(&direct, "ALTER TYPE plan ADD VALUE 'c'; ALTER TYPE plan ADD VALUE 'd'").await;
    run(&direct, &trade("c", "d")).await;
    pair.cluster.up();
    pair.expect_cached(&pair.through(0, "app").await, ROWS, "1|old|d").await;
}

#[tokio::test]
async fn a_prepared_statement_keeps_the_value_that_its_label_had() {
    let pair = Pair::start_automatic(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    let setup =
        "CREATE TYPE plan AS ENUM ('pro', 'free'); CREATE TABLE t (id int PRIMARY KEY, v plan);
        INSERT INTO t VALUES (1, 'pro'), (2, 'free')";
    let native = "SELECT id FROM t WHERE v = 'pro'";
    run(&client, &format!("{setup}; CREATE CACHE c AS {native}")).await;
    let swap = [("pro", "x"), ("free", "pro"), ("x", "free")]
        .map(|(from, to)| format!("ALTER TYPE plan RENAME VALUE '{from}' TO '{to}';"));
    for sql in [native, "SELECT id, stddev(id) OVER () FROM t WHERE v = 'pro'"] {
        pair.agree(&client, sql).await;
        let prepared = client.prepare(sql).await.unwrap();
        run(&client, &swap.concat()).await;
        pair.expect_cached(&client, sql, &answer(&direct, sql).await).await;
        // PostgreSQL parses it again only if a table's definition happens to change, so only it can answer.
        let before = pair.cached_reads(0);
        for _ in 0..30 {
            client.query_one(&prepared, &[]).await.unwrap();
        }
        assert_eq!(pair.cached_reads(0), before, "{sql}");
    }
}
