//! DDL in transactions and beside them, on whole nodes in memory and in simulated time.

// A session's future is deep, and some are spawned here.
#![recursion_limit = "256"]

mod common;
#[path = "migrations/doubts.rs"]
mod doubts;
#[path = "migrations/fences.rs"]
mod fences;
#[path = "migrations/meanwhile.rs"]
mod meanwhile;
#[path = "migrations/timeouts.rs"]
mod timeouts;
#[path = "migrations/unfinished.rs"]
mod unfinished;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_gateway::Session;
use tributary_host::memory::Network;
use tributary_node::Node;
use tributary_value::{SqlState, Value};

const USERS: &str = "CREATE TABLE u (id int PRIMARY KEY, name text); \
    INSERT INTO u VALUES (1, 'ann'), (2, 'bob')";
const NEW_COLUMN: &str = "ALTER TABLE u ADD COLUMN handle text; UPDATE u SET handle = upper(name); \
    ALTER TABLE u DROP COLUMN name; ALTER TABLE u ALTER handle SET NOT NULL";
const NEW_TABLE: &str = "CREATE TABLE u2 (id int PRIMARY KEY, handle text); \
    INSERT INTO u2 SELECT id, upper(name) FROM u; DROP TABLE u; ALTER TABLE u2 RENAME TO u; \
    CREATE UNIQUE INDEX ON u (handle)";
const ALL: &str = "SELECT * FROM u ORDER BY id";

/// Three nodes with the table `u`.
async fn start(seed: u64) -> (Network, Vec<Node>) {
    let (network, nodes) = common::start(seed).await;
    run(&mut nodes[0].gateway.session(), USERS).await;
    sleep(Duration::from_millis(100)).await;
    (network, nodes)
}

/// Runs each statement in turn. Gives the last one's rows, as in `1 ann, 2 bob`.
async fn attempt(session: &mut Session, script: &str) -> Result<String, SqlState> {
    let mut rows = Vec::new();
    for sql in script.split("; ") {
        rows = session.execute(sql, &[]).await.map_err(|error| error.state)?.rows;
    }
    let show = |value: &Value| match value {
        Value::Int(number) => number.to_string(),
        other => other.as_str().unwrap_or("null").to_owned(),
    };
    let rows = rows.iter().map(|row| row.iter().map(show).collect::<Vec<_>>().join(" "));
    Ok(rows.collect::<Vec<_>>().join(", "))
}

async fn run(session: &mut Session, script: &str) -> String {
    attempt(session, script).await.unwrap_or_else(|state| panic!("{script}: {state}"))
}

/// Repeats it for as long as it is refused.
async fn insist(session: &mut Session, script: &str) -> String {
    for _ in 0..100 {
        match attempt(session, script).await {
            Ok(rows) => return rows,
            Err(state) => assert_eq!(state, SqlState::REFUSED, "{script}"),
        }
        run(session, "ROLLBACK").await;
        sleep(Duration::from_millis(100)).await;
    }
    panic!("{script} keeps being refused");
}

fn sessions<const N: usize>(nodes: &[Node]) -> [Session; N] {
    std::array::from_fn(|at| nodes[at % nodes.len()].gateway.session())
}

#[tokio::test(start_paused = true)]
async fn a_migration_sees_its_own_writes_and_shows_all_at_once_or_never() {
    for (seed, migration) in [(1, NEW_COLUMN), (2, NEW_TABLE)] {
        let (_network, nodes) = start(seed).await;
        let [mut migrator, mut other] = sessions(&nodes);
        for end in ["ROLLBACK", "COMMIT"] {
            run(&mut migrator, &format!("BEGIN; {migration}")).await;
            assert_eq!(run(&mut migrator, ALL).await, "1 ANN, 2 BOB");
            assert_eq!(run(&mut other, "SELECT name FROM u ORDER BY id").await, "ann, bob");
            run(&mut migrator, end).await;
        }
        assert_eq!(run(&mut other, ALL).await, "1 ANN, 2 BOB");
        assert_eq!(run(&mut other, "SELECT id FROM u WHERE handle = 'BOB'").await, "2");
        let broken = attempt(&mut other, "INSERT INTO u VALUES (3, 'BOB'), (4, NULL)").await;
        assert!(matches!(broken, Err(SqlState::UNIQUE_VIOLATION | SqlState::NOT_NULL_VIOLATION)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_constraint_is_checked_against_the_rows_as_the_transaction_has_them() {
    let (_network, nodes) = start(3).await;
    let [mut session] = sessions(&nodes);
    let unique = "CREATE UNIQUE INDEX ON u (name)";
    for level in ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"] {
        for (script, state) in [
            (format!("INSERT INTO u VALUES (3, 'ann'); {unique}"), SqlState::UNIQUE_VIOLATION),
            (format!("{unique}; INSERT INTO u VALUES (3, 'ann')"), SqlState::UNIQUE_VIOLATION),
            (
                "UPDATE u SET name = NULL; ALTER TABLE u ALTER name SET NOT NULL".into(),
                SqlState::NOT_NULL_VIOLATION,
            ),
        ] {
            let script = format!("BEGIN ISOLATION LEVEL {level}; {script}");
            assert_eq!(attempt(&mut session, &script).await, Err(state), "{script}");
            assert_eq!(run(&mut session, &format!("COMMIT; {ALL}")).await, "1 ann, 2 bob");
        }
    }
    run(&mut session, "BEGIN; INSERT INTO u VALUES (3, NULL), (4, 'ann'); TRUNCATE u").await;
    run(&mut session, "INSERT INTO u VALUES (5, NULL); UPDATE u SET name = 'eve'").await;
    run(&mut session, &format!("{unique}; ALTER TABLE u ALTER name SET NOT NULL; COMMIT")).await;
    assert_eq!(
        run(&mut session, &format!("INSERT INTO u VALUES (6, 'ann'); {ALL}")).await,
        "5 eve, 6 ann"
    );
    let again = attempt(&mut session, "INSERT INTO u VALUES (7, 'eve')").await;
    assert_eq!(again, Err(SqlState::UNIQUE_VIOLATION));
}

#[tokio::test(start_paused = true)]
async fn a_savepoint_takes_back_ddl_and_its_columns_can_be_defined_otherwise() {
    let (_network, nodes) = start(4).await;
    let [mut session, mut other] = sessions(&nodes);
    run(&mut session, "BEGIN; CREATE TABLE kept (id serial PRIMARY KEY); SAVEPOINT s").await;
    run(&mut session, "ALTER TABLE u ADD n int DEFAULT 5; UPDATE u SET n = 6 WHERE id = 1").await;
    run(&mut session, "CREATE UNIQUE INDEX ON u (name); DROP TABLE kept").await;
    let failed = attempt(&mut session, "ALTER TABLE u ADD CHECK (n > 5)").await;
    assert_eq!(failed, Err(SqlState::CHECK_VIOLATION));
    run(&mut session, "ROLLBACK TO s; INSERT INTO u VALUES (3, 'ann')").await;
    run(&mut session, "ALTER TABLE u ADD n text DEFAULT 'x'; INSERT INTO kept DEFAULT VALUES")
        .await;
    run(&mut session, "CREATE CACHE named AS SELECT id, n FROM u WHERE name = $1 ORDER BY id")
        .await;
    run(&mut session, "COMMIT").await;
    assert_eq!(
        run(&mut other, "SELECT id, n FROM u WHERE name = 'ann' ORDER BY id").await,
        "1 x, 3 x"
    );
    assert_eq!(run(&mut other, "SELECT count(*) FROM kept").await, "1");
}

#[tokio::test(start_paused = true)]
async fn no_acknowledged_write_is_left_behind_by_a_migration() {
    for seed in 0..8 {
        let (_network, nodes) = start(10 + seed).await;
        let [mut migrator, writers @ ..] = sessions::<5>(&nodes);
        let stop = Arc::new(AtomicBool::new(false));
        let mut first = 0;
        let writers = writers.map(|mut session| {
            first += 1000;
            let stop = stop.clone();
            tokio::spawn(async move {
                let mut written = 0;
                while !stop.load(Relaxed) {
                    let insert = format!("INSERT INTO u VALUES ({0}, 'n{0}')", first + written);
                    let script =
                        if first > 2000 { format!("BEGIN; {insert}; COMMIT") } else { insert };
                    insist(&mut session, &script).await;
                    written += 1;
                }
                written
            })
        });
        sleep(Duration::from_millis(100)).await;
        let migration = if seed % 2 == 0 { NEW_COLUMN } else { NEW_TABLE };
        run(&mut migrator, &format!("BEGIN; {migration}; COMMIT")).await;
        sleep(Duration::from_millis(100)).await;
        stop.store(true, Relaxed);
        let mut written = 2;
        for writer in writers {
            written += writer.await.unwrap();
        }
        sleep(Duration::from_millis(100)).await;
        let count = run(&mut migrator, "SELECT count(handle) FROM u").await;
        assert_eq!(count, written.to_string(), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_was_buffered_before_rows_moved_is_refused() {
    let alone = NEW_COLUMN.to_owned();
    let renamed =
        "BEGIN; ALTER TABLE u RENAME name TO handle; UPDATE u SET handle = upper(handle); COMMIT";
    for (seed, ddl) in (20..).zip([alone, renamed.into(), format!("BEGIN; {NEW_TABLE}; COMMIT")]) {
        let (_network, nodes) = start(seed).await;
        let [mut migrator, mut writer] = sessions(&nodes);
        run(&mut writer, "BEGIN; INSERT INTO u VALUES (3, 'eve')").await;
        run(&mut migrator, &ddl).await;
        assert_eq!(attempt(&mut writer, "COMMIT").await, Err(SqlState::REFUSED), "{ddl}");
        assert_eq!(run(&mut writer, ALL).await, "1 ANN, 2 BOB");
    }
}

#[tokio::test(start_paused = true)]
async fn a_truncate_that_was_buffered_before_a_unique_leaves_no_claims() {
    let (_network, nodes) = start(5).await;
    let [mut first, mut second] = sessions(&nodes);
    run(&mut first, "BEGIN; TRUNCATE u").await;
    let commit = async {
        sleep(Duration::from_secs(1)).await;
        run(&mut first, "COMMIT").await
    };
    tokio::join!(biased; run(&mut second, "CREATE UNIQUE INDEX ON u (name)"), commit);
    run(&mut first, "INSERT INTO u VALUES (3, 'ann')").await;
    assert_eq!(run(&mut first, "SELECT id FROM u WHERE name = 'ann'").await, "3");
}

#[tokio::test(start_paused = true)]
async fn a_migration_does_not_overwrite_what_changed_after_it_first_looked() {
    let (_network, nodes) = start(6).await;
    let [mut migrator, mut writer] = sessions(&nodes);
    run(&mut migrator, "BEGIN; UPDATE u SET name = name || '!' WHERE id = 1").await;
    let overwrite = "UPDATE u SET name = 'ada' WHERE id = 1";
    let waited = attempt(&mut writer, &format!("SET lock_timeout = 100; {overwrite}")).await;
    assert_eq!(waited, Err(SqlState::LOCK_NOT_AVAILABLE));
    run(&mut migrator, "ROLLBACK").await;
    run(&mut writer, overwrite).await;
    let late = format!("{NEW_COLUMN}; COMMIT");

    run(&mut migrator, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    run(&mut writer, "INSERT INTO u VALUES (3, 'eve')").await;
    assert_eq!(attempt(&mut migrator, &late).await, Err(SqlState::REFUSED));
    assert_eq!(run(&mut migrator, &format!("ROLLBACK; {ALL}")).await, "1 ada, 2 bob, 3 eve");
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_keeps_the_catalog_of_its_moment() {
    let unique = "CREATE UNIQUE INDEX ON u (name)".to_owned();
    let swapped = "ALTER TABLE u RENAME TO old; CREATE TABLE u (id int, name text)".to_owned();
    let moved = format!("BEGIN; {NEW_COLUMN}; ALTER TABLE u RENAME handle TO name; COMMIT");
    for (seed, ddl) in (30..).zip([unique, swapped, moved]) {
        let (_network, nodes) = start(seed).await;
        let [mut migrator, mut readers @ ..] = sessions::<4>(&nodes);
        let modes = [
            "ISOLATION LEVEL REPEATABLE READ READ ONLY",
            "ISOLATION LEVEL REPEATABLE READ",
            "ISOLATION LEVEL SERIALIZABLE",
        ];
        let ann = "SELECT id FROM u WHERE name = 'ann'";
        for (reader, mode) in readers.iter_mut().zip(modes) {
            assert_eq!(run(reader, &format!("BEGIN {mode}; {ann}")).await, "1");
        }
        run(&mut migrator, &ddl).await;
        for reader in &mut readers {
            assert_eq!(run(reader, ann).await, "1", "{ddl}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn migrations_pass_each_other_unless_they_share_a_table_or_a_name() {
    let (_network, nodes) = start(7).await;
    let [mut first, mut second, mut third] = sessions(&nodes);
    run(&mut first, "BEGIN; CREATE TABLE a (n serial UNIQUE); CREATE INDEX ON u (name)").await;
    run(&mut second, "BEGIN; CREATE TABLE b (n int); INSERT INTO b VALUES (2)").await;
    run(&mut third, "CREATE TABLE c (n int); BEGIN; CREATE TABLE a (n int)").await;
    run(&mut first, "INSERT INTO a DEFAULT VALUES; INSERT INTO c VALUES (3)").await;
    let waiting = tokio::spawn(async move {
        run(&mut second, "ALTER TABLE u ADD n int DEFAULT 4; COMMIT").await;
    });
    sleep(Duration::from_secs(60)).await;
    assert!(!waiting.is_finished());
    run(&mut first, "COMMIT").await;
    waiting.await.unwrap();
    assert_eq!(attempt(&mut third, "COMMIT").await, Err(SqlState::REFUSED));
    let all = "SELECT a.n, b.n, c.n, u.n FROM a, b, c, u WHERE name = 'bob'";
    assert_eq!(run(&mut third, all).await, "1 2 3 4");
}

#[tokio::test(start_paused = true)]
async fn the_locks_of_a_lost_session_or_node_are_released_and_it_cannot_commit() {
    let (network, nodes) = start(8).await;
    let [mut writer, mut dropped, mut stranded] = sessions(&nodes);
    run(&mut dropped, &format!("BEGIN; {NEW_COLUMN}")).await;
    run(&mut writer, "SET statement_timeout = '5s'").await;
    let blocked = attempt(&mut writer, "INSERT INTO u VALUES (3, 'eve')").await;
    assert_eq!(blocked, Err(SqlState::REFUSED));
    drop(dropped);
    run(&mut writer, "INSERT INTO u VALUES (3, 'eve')").await;

    run(&mut stranded, &format!("BEGIN; {NEW_TABLE}")).await;
    network.isolate(nodes[2].host.address());
    insist(&mut writer, "INSERT INTO u VALUES (4, 'fay')").await;
    network.heal();
    assert_eq!(attempt(&mut stranded, "COMMIT").await, Err(SqlState::REFUSED));
    assert_eq!(insist(&mut writer, ALL).await, "1 ann, 2 bob, 3 eve, 4 fay");
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_its_node_dies_in_happens_whole_or_not_at_all() {
    let mut outcomes = std::collections::BTreeSet::new();
    for delay in 0..24 {
        let (network, nodes) = start(100 + delay).await;
        let [mut survivor] = sessions(&nodes[1..]);
        let victim = &nodes[2 * (delay as usize % 2)];
        let mut migrator = victim.gateway.session();
        let migration = if delay % 4 < 2 { NEW_COLUMN } else { NEW_TABLE };
        run(&mut migrator, &format!("BEGIN; {migration}")).await;
        let commit = victim.host.run(async move { attempt(&mut migrator, "COMMIT").await });
        let told = timeout(Duration::from_millis(3 * delay), commit).await.ok().flatten();
        network.kill(victim.host.address());
        sleep(Duration::from_secs(20)).await;
        let rows = insist(&mut survivor, &format!("UPDATE u SET id = id; {ALL}")).await;
        let has_handles = attempt(&mut survivor, "SELECT handle FROM u").await.is_ok();
        assert_eq!(rows, if has_handles { "1 ANN, 2 BOB" } else { "1 ann, 2 bob" }, "{delay} ms");
        assert!(told.is_none_or(|told| told.is_ok() && has_handles));
        outcomes.insert(has_handles);
    }
    assert_eq!(outcomes.len(), 2, "the kills came both before and after the commit");
}

#[tokio::test(start_paused = true)]
async fn those_who_lock_a_table_take_turns_and_never_have_to_retry() {
    let (_network, nodes) = start(9).await;
    let turns = sessions::<6>(&nodes).map(|mut session| {
        tokio::spawn(async move {
            for _ in 0..3 {
                let next = "INSERT INTO u SELECT max(id) + 1, 'n' FROM u";
                run(&mut session, &format!("BEGIN; LOCK u; {next}; COMMIT")).await;
            }
        })
    });
    for turn in turns {
        turn.await.unwrap();
    }
    let [mut session] = sessions(&nodes);
    assert_eq!(run(&mut session, "SELECT count(*), max(id) FROM u").await, "20 20");
}

#[tokio::test(start_paused = true)]
async fn a_new_cache_has_no_counts() {
    let (_network, nodes) = start(40).await;
    let [mut hasty] = sessions(&nodes);
    let mut reader = nodes[0].gateway.session();
    let create = "CREATE CACHE named AS SELECT name FROM u WHERE id = $1";
    run(&mut hasty, create).await;
    run(&mut hasty, "EVICT CACHE named").await;
    for _ in 0..2 {
        run(&mut reader, "SELECT name FROM u WHERE id = 1; SELECT name FROM u WHERE id = 1").await;
        let shown = reader.execute("SHOW CACHES", &[]).await.unwrap();
        let counts = shown.columns.iter().zip(&shown.rows[0]);
        let reads = counts.filter(|(field, _)| matches!(&*field.name, "hits" | "misses"));
        assert_eq!(reads.filter_map(|(_, count)| count.as_int()).sum::<i64>(), 2);
        run(&mut hasty, &format!("DROP CACHE named; {create}")).await;
    }
    let metrics = nodes[0].host.metrics();
    let total = |kind| metrics.total(&format!("tributary_cache_{kind}_total"));
    assert_eq!(total("hits") + total("misses"), 4.0);
}

#[tokio::test(start_paused = true)]
async fn old_catalogs_are_let_go() {
    let (_network, nodes) = start(41).await;
    let [mut session] = sessions(&nodes);
    run(&mut session, "SELECT name FROM u; CREATE TABLE a (n int)").await;
    let old = Arc::downgrade(&nodes[0].cluster.catalog());
    run(&mut session, "SELECT n FROM a; CREATE TABLE b (n int); SELECT n FROM b").await;
    sleep(Duration::from_secs(1)).await;
    assert!(old.upgrade().is_none());
}

#[tokio::test(start_paused = true)]
async fn an_index_that_is_started_afresh_while_it_is_built_is_no_failure() {
    let (_network, nodes) = start(42).await;
    let [mut session] = sessions(&nodes);
    let creating = tokio::spawn(async move { run(&mut session, "CREATE INDEX ON u (name)").await });
    let cluster = &nodes[1].cluster;
    cluster.watch_schema().wait_for(|schema| !schema.sources.is_empty()).await.unwrap();
    let catalog = cluster.catalog();
    let sources: Vec<_> = catalog.sources.keys().copied().collect();
    let renewed = catalog.with_sources_renewed(&sources).unwrap();
    cluster.swap_catalog(catalog.version, renewed).await.unwrap();
    creating.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_transaction_may_drop_a_table_that_a_cache_has_answered_from() {
    let (_network, nodes) = start(30).await;
    let [mut migrator, mut other] = sessions(&nodes);
    let name = "SELECT name FROM u WHERE id = 1";
    run(&mut migrator, &format!("CREATE CACHE names AS {name}")).await;
    run(&mut migrator, &format!("BEGIN ISOLATION LEVEL SERIALIZABLE; {name}")).await;
    run(&mut migrator, "DROP TABLE u CASCADE; COMMIT").await;
    assert_eq!(attempt(&mut other, name).await, Err(SqlState::UNDEFINED_TABLE));
}

#[tokio::test(start_paused = true)]
async fn lock_timeout_ends_any_wait_for_a_locked_table() {
    let (_network, nodes) = start(31).await;
    let [mut migrator, mut other] = sessions(&nodes);
    run(&mut migrator, "BEGIN; ALTER TABLE u ADD a int").await;
    run(&mut other, "SET lock_timeout = 100").await;
    for sql in ["DELETE FROM u", "DROP TABLE u", "BEGIN; ALTER TABLE u ADD b int"] {
        let waited = timeout(Duration::from_secs(1), attempt(&mut other, sql)).await;
        assert_eq!(waited, Ok(Err(SqlState::LOCK_NOT_AVAILABLE)), "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn restarting_an_identity_is_a_step_of_its_transaction() {
    let (_network, nodes) = start(33).await;
    let [mut migrator] = sessions(&nodes);
    let (insert, restart) = ("INSERT INTO s DEFAULT VALUES", "TRUNCATE s RESTART IDENTITY");
    run(&mut migrator, &format!("CREATE TABLE s (id serial PRIMARY KEY); {insert}")).await;
    run(&mut migrator, &format!("BEGIN; {restart}; ROLLBACK; {insert}")).await;
    assert_eq!(run(&mut migrator, "SELECT count(*) FROM s").await, "2");
    run(&mut migrator, &format!("BEGIN; {restart}; {insert}")).await;
    run(&mut migrator, &format!("SELECT setval('s_id_seq', 70); COMMIT; {insert}")).await;
    assert_eq!(run(&mut migrator, "SELECT id FROM s ORDER BY id").await, "1, 71");
    run(&mut migrator, &format!("BEGIN; {restart}; DROP TABLE s; COMMIT")).await;
}

#[tokio::test(start_paused = true)]
async fn a_transaction_keeps_its_time_and_its_modes() {
    let (_network, nodes) = start(34).await;
    let [mut session] = sessions(&nodes);
    run(&mut session, "CREATE SEQUENCE q; BEGIN; SET default_transaction_read_only = on").await;
    run(&mut session, "SET default_transaction_isolation = serializable").await;
    assert_eq!(run(&mut session, "SHOW transaction_isolation").await, "read committed");
    sleep(Duration::from_secs(1)).await;
    run(&mut session, "ALTER TABLE u ADD at timestamptz DEFAULT now()").await;
    assert_eq!(run(&mut session, "SELECT count(*) FROM u WHERE at = now()").await, "2");
    let drawn = attempt(&mut session, "COMMIT; SELECT nextval('q')").await;
    assert_eq!(drawn, Err(SqlState::READ_ONLY_SQL_TRANSACTION));
}

#[tokio::test(start_paused = true)]
async fn definitions_cannot_add_up_to_any_size() {
    let (_network, nodes) = start(35).await;
    let [mut session] = sessions(&nodes);
    let script =
        |count, each: &dyn Fn(usize) -> String| Vec::from_iter((0..count).map(each)).join("; ");
    let table = |n| format!("CREATE TABLE t{n} (v text DEFAULT repeat('x', 1000000))");
    let view = |n| format!("CREATE VIEW v{n} AS SELECT '{}'", "x".repeat(400_000));
    for sql in [
        format!("BEGIN; {}", script(10, &table)),
        format!("BEGIN; {}; DELETE FROM u; COMMIT", script(12, &view)),
        script(70, &table),
    ] {
        assert_eq!(attempt(&mut session, &sql).await, Err(SqlState::PROGRAM_LIMIT_EXCEEDED));
        run(&mut session, "ROLLBACK").await;
    }
    assert_eq!(
        run(&mut session, &format!("DROP TABLE t0; {}; {ALL}", table(0))).await,
        "1 ann, 2 bob"
    );
}

#[tokio::test(start_paused = true)]
async fn a_transaction_keeps_none_of_its_writes_statements() {
    let (_network, nodes) = start(36).await;
    let [mut session] = sessions(&nodes);
    let long = format!("DELETE FROM u WHERE id = 9 /* {} */ AND id > 9", "x".repeat(4 << 20));
    run(&mut session, &format!("BEGIN; PREPARE long AS {long}")).await;
    run(&mut session, &["EXECUTE long"; 70].join("; ")).await;
    run(&mut session, "COMMIT").await;
}

#[tokio::test(start_paused = true)]
async fn a_unique_that_others_add_never_hides_a_buffered_row() {
    let (_network, nodes) = start(37).await;
    let [mut writer, mut other] = sessions(&nodes);
    for search in ["SELECT id FROM u WHERE name = 'cy'", "DELETE FROM u WHERE name = 'cy'"] {
        run(&mut writer, "BEGIN; INSERT INTO u VALUES (3, 'cy')").await;
        run(&mut other, "CREATE UNIQUE INDEX named ON u (name)").await;
        assert_eq!(attempt(&mut writer, search).await, Err(SqlState::REFUSED));
        run(&mut writer, "ROLLBACK; DROP INDEX named").await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_new_labels_never_share_a_rank() {
    let (_network, nodes) = start(1).await;
    let [mut first, mut second] = sessions(&nodes);
    run(&mut first, "CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (v e PRIMARY KEY)").await;
    let add = "BEGIN; ALTER TYPE e ADD VALUE 'b'; INSERT INTO t VALUES ('b')";
    run(&mut first, add).await;
    run(&mut second, "ALTER TYPE e ADD VALUE 'c'; INSERT INTO t VALUES ('c')").await;
    assert_eq!(attempt(&mut first, "COMMIT").await, Err(SqlState::REFUSED));
    insist(&mut first, &format!("{add}; COMMIT")).await;
    let found = "SELECT v::text AS label FROM t WHERE v IN ('b', 'c') ORDER BY v";
    assert_eq!(run(&mut second, found).await, "c, b");
}

#[tokio::test(start_paused = true)]
async fn a_label_never_commits_with_another_rank_than_its_rows_hold() {
    let (_network, nodes) = start(38).await;
    let [mut migrator, mut other] = sessions(&nodes);
    run(&mut other, "CREATE TYPE e AS ENUM ('a'); ALTER TABLE u ADD v e").await;
    run(&mut other, "CREATE TYPE f AS ENUM ('x', 'y')").await;
    for (mine, theirs) in [
        ("ALTER TYPE e ADD VALUE 'b'; UPDATE u SET v = 'b'", "ALTER TYPE e ADD VALUE 'c'"),
        (
            "ALTER TABLE u ADD w f; UPDATE u SET w = 'x'",
            "DROP TYPE f; CREATE TYPE f AS ENUM ('y', 'x')",
        ),
    ] {
        run(&mut migrator, &format!("BEGIN; {mine}")).await;
        run(&mut other, theirs).await;
        assert_eq!(attempt(&mut migrator, "COMMIT").await, Err(SqlState::REFUSED));
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_whose_rows_were_left_behind_never_reads_without_them() {
    for (seed, migration) in [(39, NEW_COLUMN), (42, NEW_TABLE)] {
        let (_network, nodes) = start(seed).await;
        let [mut writer, mut migrator] = sessions(&nodes);
        run(&mut writer, "BEGIN; INSERT INTO u VALUES (3, 'cy')").await;
        run(&mut migrator, &format!("BEGIN; {migration}; COMMIT")).await;
        assert_eq!(attempt(&mut writer, ALL).await, Err(SqlState::REFUSED));
    }
}
