//! The orders that are built for a table's statements, as sessions and DDL meet them.

use std::time::Duration;

use crate::stage::Stage;

#[tokio::test(start_paused = true)]
async fn an_ordering_disturbs_no_transaction_and_goes_with_its_index() {
    let mut stage = Stage::cluster(0).await;
    let mut ask = async |who, sql: &str| stage.step(who, sql, false).await;
    for sql in [
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int CONSTRAINT by_c UNIQUE, d int)",
        "CREATE INDEX by_a ON t (a)",
        "CREATE UNIQUE INDEX by_b ON t (b)",
        "CREATE INDEX by_d ON t (d)",
        "INSERT INTO t SELECT n, n, n, n, n FROM generate_series(1, 2000) n",
    ] {
        assert_eq!(ask('a', sql).await, "");
    }
    for (column, removal) in [
        ("a", "DROP INDEX by_a"),
        ("b", "DROP INDEX by_b"),
        ("c", "ALTER TABLE t DROP CONSTRAINT by_c"),
        ("d", "ALTER TABLE t DROP d, ADD d int"),
    ] {
        let page = format!("SELECT id FROM t WHERE {column} < 9 ORDER BY {column} DESC LIMIT 1");
        assert_eq!(
            ask('b', "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t SET a = a WHERE id = 99")
                .await,
            ""
        );
        assert_eq!(ask('b', &page).await, "8");
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert_eq!(ask('b', &format!("{page}; COMMIT")).await, "8");
        let plan = ask('a', &format!("EXPLAIN {page}")).await;
        assert!(plan.contains(&format!("by index by_{column} ({column} range)")), "{plan}");
        let own = format!("BEGIN; DELETE FROM t WHERE id = 8; {page}; ROLLBACK");
        assert_eq!(ask('a', &own).await, "7");
        assert_eq!(ask('a', removal).await, "");
        assert!(ask('a', &format!("EXPLAIN {page}")).await.contains("Scan t"));
        assert_eq!(ask('a', &format!("UPDATE t SET {column} = 500 WHERE id IN (1, 2)")).await, "");
    }
    assert_eq!(ask('a', "SELECT max(id) FROM t").await, "2000");
    tokio::time::sleep(Duration::from_secs(2)).await;
    let emptied = "BEGIN; TRUNCATE t; INSERT INTO t VALUES (5); SELECT max(id) FROM t; COMMIT";
    assert_eq!(ask('a', emptied).await, "5");
    assert_eq!(ask('b', "SELECT max(id) FROM t").await, "5");
}
