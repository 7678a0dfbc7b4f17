//! An operator sees what the sessions of all nodes run and lock, and stops them from any node.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_node::Node;

use crate::wire::{Connection, start};

const TABLE: &str =
    "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)";
const MOMENT: Duration = Duration::from_millis(300);

/// With its pid.
async fn named(node: &Node, name: &str) -> (Connection, String) {
    let mut connection = Connection::to(node).await;
    connection.ok(&format!("SET application_name = {name}")).await;
    let pid = connection.ok("SELECT pg_backend_pid()").await.remove(0);
    (connection, pid)
}

async fn begin(connection: &mut Connection, sql: &str) {
    connection.send(b'Q', &format!("{sql}\0")).await;
    sleep(MOMENT).await;
}

fn about(name: &str, columns: &str) -> String {
    format!("SELECT {columns} FROM pg_stat_activity WHERE application_name = '{name}'")
}

#[tokio::test(start_paused = true)]
async fn whoever_blocks_a_migration_is_found_and_ended_while_a_node_is_dead() {
    for seed in 0..4 {
        let (network, nodes) = start(seed).await;
        let [a, b, dead] = [0, 1, 2].map(|it| &nodes[(it + seed as usize) % 3]);
        let mut operator = Connection::to(b).await;
        operator.ok(TABLE).await;
        let _lost = named(dead, "lost").await;
        network.kill(dead.host.address());
        // It has yet to count as down, and costs a second.
        let began = Instant::now();
        assert!(operator.ok(&about("lost", "pid")).await.is_empty());
        assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
        sleep(Duration::from_secs(10)).await;
        let ((mut app, pid), (mut migration, _)) =
            (named(a, "app").await, named(b, "migration").await);
        let (holding, sql, modes) = match seed % 2 {
            0 => (
                "UPDATE t SET n = 1 WHERE id = 1",
                "BEGIN; LOCK TABLE t; ALTER TABLE t ADD m int; COMMIT",
                ["RowExclusive", "Exclusive"],
            ),
            _ => ("ALTER TABLE t DROP n", "ALTER TABLE t ADD m int", ["Exclusive", "RowExclusive"]),
        };
        app.ok(&format!("BEGIN; {holding}")).await;
        begin(&mut migration, sql).await;
        let waiting =
            about("migration", "state, wait_event_type, wait_event, pg_blocking_pids(pid), query");
        assert_eq!(operator.ok(&waiting).await, [format!("active|Lock|relation|{{{pid}}}|{sql}")]);
        let idle = about("app", "state, xact_start <= query_start, backend_start <= xact_start");
        assert_eq!(operator.ok(&idle).await, ["idle in transaction|t|t"]);
        let locks = "SELECT application_name, min(mode), granted FROM pg_locks JOIN pg_stat_activity USING (pid)
            WHERE relation = 't'::regclass AND (application_name = 'app' OR NOT granted) GROUP BY 1, 3 ORDER BY 1";
        assert_eq!(
            operator.ok(locks).await,
            [format!("app|{}Lock|t", modes[0]), format!("migration|{}Lock|f", modes[1])]
        );
        let end = about("migration", "pg_terminate_backend((pg_blocking_pids(pid))[1])");
        assert_eq!(operator.ok(&end).await, ["t"]);
        assert!(app.farewell().await.starts_with("57P01"));
        migration.receive(b"Z").await.unwrap();
        assert_eq!(operator.ok("SELECT n, m FROM t WHERE id = 1").await, ["0|"]);
        assert!(operator.ok(&about("app", "pid")).await.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_a_row_or_an_advisory_lock_is_listed_as_in_postgres_and_can_be_cancelled() {
    let (_network, nodes) = start(1).await;
    let ((mut holder, holder_pid), (mut waiter, pid)) =
        (named(&nodes[0], "h").await, named(&nodes[1], "w").await);
    let mut operator = Connection::to(&nodes[2]).await;
    operator.ok(TABLE).await;
    holder.ok("BEGIN; UPDATE t SET n = 1 WHERE id = 1; SELECT pg_advisory_lock(4294967298)").await;
    // More than are remembered without a look at which are still held.
    holder
        .ok("SELECT pg_advisory_lock(i, 0), pg_advisory_unlock(i, 0) FROM generate_series(1, 40) i")
        .await;
    let pairs = "SELECT w.locktype, w.classid, w.objid, w.objsubid, w.mode, h.mode, h.pid FROM pg_locks w JOIN pg_locks h
        ON w.locktype = h.locktype AND w.transactionid IS NOT DISTINCT FROM h.transactionid
            AND w.objid IS NOT DISTINCT FROM h.objid AND w.pid <> h.pid WHERE NOT w.granted";
    for (sql, pair) in [
        ("UPDATE t SET n = 2 WHERE id = 1", "transactionid||||ShareLock|ExclusiveLock"),
        ("SELECT * FROM t FOR UPDATE", "transactionid||||ShareLock|ExclusiveLock"),
        ("SELECT pg_advisory_lock_shared(4294967298)", "advisory|1|2|1|ShareLock|ExclusiveLock"),
    ] {
        begin(&mut waiter, sql).await;
        assert_eq!(operator.ok(pairs).await, [format!("{pair}|{holder_pid}")], "{sql}");
        assert_eq!(operator.ok(&format!("SELECT pg_cancel_backend({pid})")).await, ["t"]);
        assert!(waiter.receive(b"Z").await.unwrap_err().starts_with("57014"));
        assert_eq!(operator.ok(&about("w", "state, query")).await, [format!("idle|{sql}")]);
    }
    begin(&mut waiter, "SELECT pg_advisory_lock(4294967298)").await;
    operator.ok(&format!("SELECT pg_terminate_backend({holder_pid})")).await;
    waiter.receive(b"Z").await.unwrap();
    assert_eq!(operator.ok("SELECT pg_cancel_backend(1), pg_terminate_backend(-1)").await, ["f|f"]);
}

#[tokio::test(start_paused = true)]
async fn only_the_sessions_that_a_successful_statement_chose_are_ended() {
    let (_network, nodes) = start(2).await;
    let mut crowd = Vec::new();
    for nth in 0..9 {
        crowd.push(named(&nodes[nth % 3], "crowd").await);
    }
    let (mut operator, count) = (Connection::to(&nodes[0]).await, about("crowd", "count(*)"));
    let failing = about("crowd", "pg_terminate_backend(pid), 1 / (pid - pid)");
    assert!(operator.query(&failing).await.unwrap_err().starts_with("22012"));
    for (rest, left) in
        [("AND pid < 0", "9"), ("LIMIT 2", "7"), ("ORDER BY pid LIMIT 3", "4"), ("", "0")]
    {
        operator.ok(&format!("{} {rest}", about("crowd", "pg_terminate_backend(pid)"))).await;
        sleep(MOMENT).await;
        assert_eq!(operator.ok(&count).await, [left], "{rest}");
    }
    // It ends the others first.
    let mut others = [Connection::to(&nodes[1]).await, Connection::to(&nodes[2]).await];
    operator.send(b'Q', "SELECT pg_terminate_backend(pid) FROM pg_stat_activity\0").await;
    for ended in others.iter_mut().chain([&mut operator]) {
        assert!(ended.farewell().await.starts_with("57P01"));
    }
}

#[tokio::test(start_paused = true)]
async fn no_password_is_shown() {
    let (_network, nodes) = start(6).await;
    let ((mut app, _), mut operator) =
        (named(&nodes[0], "app").await, Connection::to(&nodes[1]).await);
    for (sql, shown) in [
        ("CREATE ROLE a PASSWORD 'secret'", "CREATE ROLE a PASSWORD <hidden>"),
        (
            "SELECT 1; alter/**/user a with password$$secret$$ !",
            "SELECT 1; alter/**/user a with password <hidden>",
        ),
        ("SELECT 1 AS password", "SELECT 1 AS password"),
    ] {
        _ = app.query(sql).await;
        assert_eq!(operator.ok(&about("app", "query")).await, [shown]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_hit_shows_as_its_sessions_last_query() {
    let (_network, nodes) = start(3).await;
    let ((mut app, _), mut operator) =
        (named(&nodes[0], "app").await, Connection::to(&nodes[1]).await);
    operator.ok(TABLE).await;
    operator.ok("CREATE CACHE one AS SELECT n FROM t WHERE id = $1").await;
    let sql = "SELECT n FROM t WHERE id = 1";
    app.send(b'P', &format!("one\0{sql}\0\0\0")).await;
    for round in 0..40 {
        app.ok("SELECT 1").await;
        sleep(MOMENT).await;
        app.queue_named("one").await;
        assert_eq!(app.sync().await.unwrap(), ["0"]);
        let shown = about("app", "state, query, now() - query_start < '0.2 s', xact_start");
        assert_eq!(operator.ok(&shown).await, [format!("idle|{sql}|t|")], "{round}");
    }
    assert_ne!(operator.ok("SELECT hits FROM tributary.caches").await, ["0"]);
}

#[tokio::test(start_paused = true)]
async fn sizes_count_each_shard_once_while_a_node_is_dead() {
    let (network, nodes) = start(4).await;
    let mut operator = Connection::to(&nodes[0]).await;
    operator.ok("CREATE TABLE t (id int PRIMARY KEY, name text UNIQUE, n int); CREATE INDEX by_n ON t (n)").await;
    operator.ok("CREATE CACHE sums AS SELECT count(*) FROM t WHERE n = $1").await;
    operator.ok("INSERT INTO t SELECT i, repeat('x', 100) || i, i % 100 FROM generate_series(1, 3000) i").await;
    sleep(Duration::from_secs(1)).await;
    network.kill(nodes[2].host.address());
    sleep(Duration::from_secs(5)).await;
    let sizes = "SELECT kind, bytes > 0 FROM tributary.sizes ORDER BY 1";
    assert_eq!(operator.ok(sizes).await, ["cache|t", "index|t", "index|t", "table|t"]);
    let facts = "SELECT (SELECT rows BETWEEN 2500 AND 3500 FROM tributary.sizes WHERE name = 't'),
        pg_relation_size('t') BETWEEN 300000 AND 450000,
        pg_indexes_size('t') = pg_relation_size('by_n') + pg_relation_size('t_name_key'),
        pg_total_relation_size('t') = pg_table_size('t') + pg_indexes_size('t'),
        pg_database_size(current_database()) >= pg_total_relation_size('t'), pg_relation_size(7::oid)";
    assert_eq!(operator.ok(facts).await, ["t|t|t|t|t|"]);
    let pretty = "SELECT pg_size_pretty(n::bigint) FROM unnest('{10239, 10240, -10752, 10485247, 10485248}'::int[]) n
        UNION ALL SELECT pg_size_pretty(1e15)";
    assert_eq!(
        operator.ok(pretty).await,
        ["10239 bytes", "10 kB", "-11 kB", "10239 kB", "10 MB", "909 TB"]
    );
}

#[tokio::test(start_paused = true)]
async fn explain_analyze_runs_the_statement_and_counts_each_steps_rows() {
    let (_network, nodes) = start(5).await;
    let mut client = Connection::to(&nodes[0]).await;
    client.ok(TABLE).await;
    client.ok("CREATE CACHE one AS SELECT n FROM t WHERE id = $1").await;
    let mut plan = async |sql: &str| {
        let mut lines = client.ok(sql).await;
        assert!(lines.pop().unwrap().starts_with("Execution Time: "));
        assert!(lines.pop().unwrap().starts_with("Planning Time: "));
        let counted = lines
            .iter()
            .filter_map(|it| Some((it.split_once("  (actual")?.0, it.split_once("rows=")?.1)));
        Vec::from_iter(
            counted.map(|(step, counts)| format!("{step}: {}", counts.trim_end_matches(')'))),
        )
    };
    let scan = [
        "Uncached: evaluated for each read: 1 loops=1",
        "  Aggregate: 1 loops=1",
        "    Scan t on every shard: 2 loops=1",
    ];
    assert_eq!(plan("EXPLAIN ANALYZE SELECT max(n) FROM t").await, scan);
    let cached = plan("EXPLAIN (ANALYZE, BUFFERS) SELECT n FROM t WHERE id = 2").await;
    assert_eq!(cached, ["Served by cache one: 1 loops=1"]);
    let update = ["UPDATE t: 2 loops=1"];
    assert_eq!(
        plan("EXPLAIN ANALYZE VERBOSE UPDATE t SET n = n + 1 RETURNING n").await[..1],
        update
    );
    client.ok("BEGIN; EXPLAIN ANALYZE DELETE FROM t; ROLLBACK").await;
    client
        .ok("PREPARE add(int) AS INSERT INTO t VALUES ($1, 5); EXPLAIN ANALYZE EXECUTE add(3)")
        .await;
    assert_eq!(client.ok("SELECT sum(n) FROM t").await, ["7"]);
    let refused = client.query("BEGIN READ ONLY; EXPLAIN ANALYZE DELETE FROM t").await;
    assert!(refused.unwrap_err().starts_with("25006"));
}
