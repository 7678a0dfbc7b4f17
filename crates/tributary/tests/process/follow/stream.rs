//! What the stream carries: large transactions in parts, and nothing of ours to other slots.

use super::operations::{READ, TABLE};
use super::{Pair, answer, run, until};
use crate::cluster::succeed;

#[tokio::test]
async fn open_transactions_come_in_parts_and_count_only_as_they_commit() {
    const SUM: &str = "SELECT count(*), sum(n) FROM t";
    let pair = Pair::prepare(1, "").await;
    let admin = pair.direct("postgres").await;
    let settings = "ALTER ROLE follower SET logical_decoding_work_mem = '64kB'";
    run(&admin, settings).await;
    succeed(pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]));
    let client = pair.through(0, "app").await;
    run(&client, &format!("CREATE TABLE other (n int); {TABLE}; CREATE CACHE s AS {SUM}")).await;
    let writers = [pair.direct("app").await, pair.direct("app").await];
    let rows = |block: u32| {
        format!("INSERT INTO t SELECT generate_series({block}0000, {block}2000), {block}")
    };
    for (writer, sql) in [
        (
            0,
            format!(
                "BEGIN; {}; SAVEPOINT a; {}; SAVEPOINT b; {}; RELEASE b",
                rows(1),
                rows(2),
                rows(3)
            ),
        ),
        (1, format!("BEGIN; {}", rows(4))),
        (0, format!("{}; ROLLBACK TO a; UPDATE t SET n = n + 1; {}", rows(5), rows(2))),
        (1, "ROLLBACK; INSERT INTO other SELECT generate_series(1, 9000)".into()),
        (0, "COMMIT".into()),
        (
            1,
            format!(
                "BEGIN; SAVEPOINT a; ALTER TABLE t ADD never int; {}; SELECT pg_sleep(0.3); ROLLBACK TO a; {}; COMMIT",
                rows(6),
                rows(7)
            ),
        ),
        (1, format!("ALTER TABLE t ADD more int; {}", rows(8))),
        (0, "UPDATE t SET n = 9 WHERE id = 1".into()),
    ] {
        run(&writers[writer], &sql).await;
        pair.agree(&pair.through(0, "app").await, SUM).await;
    }
    run(&admin, "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots").await;
    pair.agree(&pair.through(0, "app").await, SUM).await;
    let streamed = "SELECT stream_txns > 0 FROM pg_stat_replication_slots";
    until("PostgreSQL to have sent parts", async || answer(&admin, streamed).await == "t").await;
}

#[tokio::test]
async fn another_slot_is_sent_no_message_and_a_lost_copy_is_still_found_out() {
    let pair = Pair::prepare(1, "").await;
    let admin = pair.direct("postgres").await;
    run(&admin, "SELECT pg_create_logical_replication_slot('theirs', 'test_decoding')").await;
    succeed(pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]));
    let client = pair.through(0, "app").await;
    run(&client, TABLE).await;
    run(&client, "SET synchronous_commit = off; UPDATE t SET n = 1").await;
    pair.expect_cached(&client, READ, "1").await;
    let sent =
        answer(&admin, "SELECT data FROM pg_logical_slot_peek_changes('theirs', NULL, NULL)").await;
    assert!(sent.contains("UPDATE") && !sent.contains("tributary"), "{sent}");

    // Neither rewrite streams a row, and both give the table the same new storage.
    let rewrite = async |restore: &str, factor: u32| {
        pair.cluster.down();
        pair.postgres.stop();
        pair.postgres.shell(restore);
        pair.postgres.resume();
        let admin = pair.direct("postgres").await;
        run(&admin, &format!("ALTER TABLE t ALTER n TYPE int USING n * {factor}")).await;
        for _ in 2..factor {
            run(&admin, "SELECT pg_switch_wal()").await;
        }
        pair.cluster.up();
        pair.expect_cached(&pair.through(0, "app").await, READ, &factor.to_string()).await;
    };
    rewrite("cp -a data snapshot", 2).await;
    rewrite("rm -r data && mv snapshot data", 3).await;
}
