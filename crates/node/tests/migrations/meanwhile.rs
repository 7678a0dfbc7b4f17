//! What becomes of the transactions, reads and logins that are under way when the catalog changes.

use tributary_fleet::Init;
use tributary_host::memory::Conditions;

use super::*;

const REFUSED: Result<String, SqlState> = Err(SqlState::REFUSED);
const OTHER: &str = "CREATE TABLE other (id int PRIMARY KEY, name text)";
const SWAP: &str = "BEGIN; LOCK u; INSERT INTO other SELECT * FROM u; \
    ALTER TABLE u RENAME TO retired; ALTER TABLE other RENAME TO u";
const PRICES: &str = "CREATE TABLE items (id int PRIMARY KEY, price int); \
    INSERT INTO items VALUES (1, 5)";
const TO_CENTS: &str =
    "BEGIN; ALTER TABLE items RENAME price TO cents; UPDATE items SET cents = cents * 100; COMMIT";
const FROM_CENTS: &str =
    "BEGIN; ALTER TABLE items RENAME cents TO price; UPDATE items SET price = price / 100; COMMIT";

#[tokio::test(start_paused = true)]
async fn a_buffered_write_outlasts_no_change_of_names_or_columns() {
    let changes = [
        &format!("{}; COMMIT", SWAP.replace("LOCK u;", "")),
        "ALTER TABLE u RENAME TO retired",
        "ALTER TABLE u RENAME name TO handle",
        "ALTER TABLE u RENAME TO away; ALTER TABLE away RENAME TO u",
        "ALTER TABLE u ADD n int",
        "ALTER TABLE u DROP name",
        "ALTER TABLE u ALTER name SET DEFAULT 'anon'",
    ];
    // A migration commits by another path than a plain transaction.
    let ends = ["COMMIT", "CREATE VIEW v AS SELECT 1; COMMIT"];
    for (change, end) in changes.iter().flat_map(|change| ends.map(|end| (change, end))) {
        let (_network, nodes) = start(50).await;
        let [mut migrator, mut writer] = sessions(&nodes);
        run(&mut migrator, OTHER).await;
        run(&mut writer, "BEGIN; INSERT INTO u VALUES (3, 'eve')").await;
        run(&mut migrator, change).await;
        assert_eq!(attempt(&mut writer, end).await, REFUSED, "{change}; {end}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_buffered_write_outlasts_what_moves_no_rows() {
    let (_network, nodes) = start(51).await;
    let [mut migrator, mut writer] = sessions(&nodes);
    run(&mut migrator, "CREATE UNIQUE INDEX once ON u (name); ALTER TABLE u ADD n int").await;
    run(&mut migrator, "CREATE SEQUENCE q; ALTER TABLE u ALTER n SET DEFAULT nextval('q')").await;
    run(&mut writer, "BEGIN; INSERT INTO u VALUES (3, 'eve'); SELECT setval('q', 9)").await;
    run(&mut migrator, "CREATE INDEX ON u (name); ALTER TABLE u ADD CHECK (id > 0)").await;
    run(&mut migrator, "DROP INDEX once; BEGIN; ALTER TABLE u ADD m int; ROLLBACK").await;
    assert_eq!(run(&mut writer, "COMMIT; SELECT count(*) FROM u").await, "3");
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_cannot_write_to_a_table_under_its_old_name() {
    let (_network, nodes) = start(52).await;
    let [mut migrator, mut writer] = sessions(&nodes);
    run(&mut writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    run(&mut migrator, "ALTER TABLE u RENAME TO retired").await;
    assert_eq!(attempt(&mut writer, "INSERT INTO u VALUES (3, 'eve'); COMMIT").await, REFUSED);
}

#[tokio::test(start_paused = true)]
async fn a_lock_that_had_to_wait_is_on_the_table_that_has_the_name_by_then() {
    for lock in ["LOCK u", "TRUNCATE u"] {
        let (_network, nodes) = start(53).await;
        let [mut migrator, mut locker, mut writer] = sessions(&nodes);
        run(&mut migrator, &format!("{OTHER}; {SWAP}")).await;
        let commit = async {
            sleep(Duration::from_secs(1)).await;
            run(&mut migrator, "COMMIT").await
        };
        let begin = format!("BEGIN; {lock}");
        tokio::join!(biased; run(&mut locker, &begin), commit);
        run(&mut writer, "SET statement_timeout = '5s'; INSERT INTO retired VALUES (3, 'eve')")
            .await;
        assert_eq!(attempt(&mut writer, "INSERT INTO u VALUES (3, 'eve')").await, REFUSED);
    }
}

#[tokio::test(start_paused = true)]
async fn a_truncate_erases_no_write_that_was_acknowledged_after_it() {
    for level in ["READ COMMITTED", "REPEATABLE READ"] {
        let (_network, nodes) = start(54).await;
        let [mut emptier, mut writer] = sessions(&nodes);
        run(&mut writer, OTHER).await;
        run(&mut emptier, &format!("BEGIN ISOLATION LEVEL {level}; TRUNCATE u")).await;
        // Only the table that it emptied is locked.
        run(&mut emptier, "INSERT INTO u SELECT * FROM other").await;
        run(&mut writer, "INSERT INTO other VALUES (9, 'ivy')").await;
        let commit = async {
            sleep(Duration::from_secs(1)).await;
            run(&mut emptier, "COMMIT").await
        };
        tokio::join!(biased; run(&mut writer, "INSERT INTO u VALUES (3, 'eve')"), commit);
        assert_eq!(run(&mut writer, ALL).await, "3 eve", "{level}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cached_read_sees_a_migrations_rows_only_with_its_names() {
    let (network, mut nodes) = start(55).await;
    nodes.sort_by_key(|node| node.cluster.relay_parent().is_some());
    let [mut migrator, mut reader] = sessions(&nodes);
    let price = "SELECT price FROM items WHERE id = 1";
    run(&mut migrator, &format!("{PRICES}; CREATE CACHE price AS {price}")).await;
    let delay_frames = |millis| {
        let late = Conditions { delay: Duration::from_millis(millis), ..Conditions::default() };
        for from in [&nodes[0], &nodes[2]] {
            network.set_link_conditions(from.host.address(), nodes[1].host.address(), late);
        }
    };
    let mut waited = 0;
    for id in 3..23 {
        sleep(Duration::from_secs(1)).await;
        delay_frames(600);
        run(&mut migrator, &format!("INSERT INTO u VALUES ({id})")).await;
        delay_frames(0);
        // The read is bound, and then waits to hear what has settled, since its node was left behind.
        let mut read = std::pin::pin!(attempt(&mut reader, price));
        waited += usize::from(!nodes[1].cluster.holds_lease());
        if futures::poll!(read.as_mut()).is_pending() {
            run(&mut migrator, TO_CENTS).await;
            let answer = read.await;
            assert!(
                [Ok("5".into()), Err(SqlState::UNDEFINED_COLUMN)].contains(&answer),
                "{answer:?}"
            );
            run(&mut migrator, FROM_CENTS).await;
        }
    }
    assert!(waited > 0);
}

#[tokio::test(start_paused = true)]
async fn a_write_is_not_drafted_again_over_rows_that_a_migration_has_changed() {
    let (_network, nodes) = start(56).await;
    let [mut migrator, mut writer] = sessions(&nodes);
    run(&mut migrator, &format!("{PRICES}; ALTER TABLE u ADD paid int")).await;
    let pay = "UPDATE u SET paid = (SELECT price FROM items WHERE id = 1) WHERE name = 'ann'";
    run(&mut migrator, "BEGIN; UPDATE u SET id = 7 WHERE id = 1").await;
    let (pay, commit) = (format!("BEGIN; {pay}"), async {
        sleep(Duration::from_secs(1)).await;
        run(&mut migrator, TO_CENTS).await
    });
    assert_eq!(tokio::join!(biased; attempt(&mut writer, &pay), commit).0, REFUSED);
}

#[tokio::test(start_paused = true)]
async fn a_role_that_is_dropped_commits_nothing_that_it_had_begun() {
    for (statement, trace) in [
        ("INSERT INTO u VALUES (3, 'eve')", "SELECT count(*) FROM u WHERE id = 3"),
        ("ALTER TABLE u ADD n int", "SELECT count(*) FROM pg_attribute WHERE attname = 'n'"),
    ] {
        let (_network, nodes) = start(57).await;
        let [mut admin, mut doomed] = sessions(&nodes);
        run(&mut admin, "CREATE ROLE x IN ROLE admin").await;
        doomed.log_in("x", &nodes[1].cluster.catalog());
        run(&mut admin, "BEGIN; LOCK u").await;
        let replace = async {
            sleep(Duration::from_secs(1)).await;
            run(&mut admin, "DROP ROLE x; CREATE ROLE x IN ROLE admin; COMMIT").await
        };
        let (told, _) = tokio::join!(biased; attempt(&mut doomed, statement), replace);
        assert_eq!(told, Err(SqlState::INVALID_AUTHORIZATION), "{statement}");
        assert_eq!(run(&mut admin, trace).await, "0");
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_of_a_role_is_not_applied_to_another_of_its_name() {
    let (_network, nodes) = start(58).await;
    let [mut first, mut second] = sessions(&nodes);
    run(&mut first, "CREATE ROLE x; BEGIN; GRANT admin TO x").await;
    run(&mut second, "DROP ROLE x; CREATE ROLE x").await;
    assert_eq!(attempt(&mut first, "COMMIT").await, REFUSED);
    run(&mut first, "BEGIN; CREATE ROLE y; GRANT admin TO y").await;
    run(&mut second, "CREATE ROLE z").await;
    run(&mut first, "COMMIT").await;
}

/// Delays all that goes to or from `slow`.
pub fn slow_down(network: &Network, nodes: &[Node], slow: &Node) {
    let conditions = Conditions { delay: Duration::from_millis(60), ..Conditions::default() };
    for node in nodes.iter().filter(|node| node.host.address() != slow.host.address()) {
        network.set_link_conditions(node.host.address(), slow.host.address(), conditions);
        network.set_link_conditions(slow.host.address(), node.host.address(), conditions);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_does_not_wait_for_a_lone_rename_to_return_misses_no_row() {
    let copy = "INSERT INTO other SELECT * FROM retired";
    let snapshot = format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {copy}; COMMIT");
    for (slow, copy) in (0..3).flat_map(|slow| [(slow, copy), (slow, &snapshot)]) {
        let (network, nodes) = start(70).await;
        let quick = &nodes[(slow + 1) % 3];
        let [mut renamer, mut copier] = [(); 2].map(|()| quick.gateway.session());
        run(&mut renamer, OTHER).await;
        slow_down(&network, &nodes, &nodes[slow]);
        let writes = (10..110).map(async |id| {
            sleep(Duration::from_millis(2 * id)).await;
            let insert = format!("INSERT INTO u VALUES ({id})");
            drop(attempt(&mut nodes[slow].gateway.session(), &insert).await);
        });
        let rename = async {
            sleep(Duration::from_millis(100)).await;
            run(&mut renamer, "ALTER TABLE u RENAME TO retired").await
        };
        let copying = async {
            let mut schema = quick.cluster.watch_schema();
            drop(schema.wait_for(|it| it.catalog.table_named("retired").is_some()).await);
            insist(&mut copier, copy).await
        };
        tokio::join!(biased; futures::future::join_all(writes), rename, copying);
        let missed = "SELECT id FROM retired WHERE id NOT IN (SELECT id FROM other)";
        assert_eq!(run(&mut renamer, missed).await, "", "{slow}: {copy}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_shard_refuses_a_change_of_columns_but_holds_up_no_write_or_search_of_other_shards()
{
    let init = Init { nodes: 5, shards: Some(10), replicas: 3 };
    let (network, nodes) = common::start_with(71, init).await;
    let mut session = nodes[0].gateway.session();
    run(&mut session, "CREATE TABLE t (k int, id int, PRIMARY KEY (k, id))").await;
    run(&mut session, "INSERT INTO t SELECT k, 1 FROM generate_series(1, 20) k").await;
    run(&mut session, "ALTER TABLE t ADD n int; CREATE ROLE x").await;
    nodes[3..].iter().for_each(|node| network.kill(node.host.address()));
    sleep(Duration::from_secs(5)).await;
    let mut reachable = Vec::new();
    for k in 1..=20 {
        let written = attempt(&mut session, &format!("INSERT INTO t VALUES ({k}, 2)")).await;
        reachable.extend(written.map(|_| k));
    }
    assert!((1..20).contains(&reachable.len()), "{reachable:?}");
    let others = async {
        sleep(Duration::from_secs(1)).await;
        for (k, level) in reachable.iter().zip(["REPEATABLE READ", "READ COMMITTED"]) {
            let fill = format!("BEGIN ISOLATION LEVEL {level}; UPDATE t SET n = 1 WHERE k = {k}");
            run(&mut session, &format!("{fill}; COMMIT")).await;
        }
        run(&mut session, "DROP ROLE x; CREATE TABLE new (id int)").await;
    };
    let mut changer = nodes[1].gateway.session();
    let change = attempt(&mut changer, "ALTER TABLE t ADD m int");
    let ends = tokio::join!(biased; change, timeout(Duration::from_secs(2), others));
    assert_eq!(ends, (REFUSED, Ok(())));
    assert_eq!(attempt(&mut changer, "SELECT m FROM t").await, Err(SqlState::UNDEFINED_COLUMN));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_not_heard_that_a_role_is_dropped_commits_nothing_for_it() {
    let many = "INSERT INTO u VALUES (3), (4), (5), (6), (7), (8)";
    for (away, write) in (0..3).flat_map(|at| [(at, "INSERT INTO u VALUES (3)"), (at, many)]) {
        let (network, nodes) = start(72).await;
        let [mut admin, mut doomed] = [away + 1, away].map(|at| nodes[at % 3].gateway.session());
        run(&mut admin, "CREATE ROLE x IN ROLE admin").await;
        doomed.log_in("x", &nodes[away].cluster.catalog());
        network.isolate(nodes[away].host.address());
        sleep(Duration::from_millis(1200)).await;
        insist(&mut admin, "DROP ROLE x").await;
        let heal = async {
            sleep(Duration::from_millis(10)).await;
            network.heal()
        };
        let (told, ()) = tokio::join!(biased; attempt(&mut doomed, write), heal);
        sleep(Duration::from_secs(5)).await;
        let count = run(&mut admin, "SELECT count(*) FROM u").await;
        assert_eq!(count, "2", "{away}: {write}: {told:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_truncate_in_a_transaction_and_its_commit_keep_to_the_timeout() {
    let (network, nodes) = start(73).await;
    let [mut emptier, mut holder] = sessions(&nodes);
    let in_time = async |session: &mut Session, script| {
        let told = timeout(Duration::from_millis(600), attempt(session, script)).await;
        assert!(matches!(told, Ok(Err(SqlState::REFUSED | SqlState::OUTCOME_UNKNOWN))), "{script}");
    };
    run(&mut holder, "BEGIN; LOCK u").await;
    run(&mut emptier, "SET statement_timeout = 500; BEGIN").await;
    in_time(&mut emptier, "TRUNCATE u").await;
    run(&mut holder, "ROLLBACK").await;
    run(&mut emptier, "ROLLBACK; BEGIN; TRUNCATE u; INSERT INTO u VALUES (3, 'eve')").await;
    nodes[1..].iter().for_each(|node| network.pause(node.host.address()));
    in_time(&mut emptier, "COMMIT").await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_commit_is_not_starved_by_ddl_on_other_tables() {
    for change in ["TRUNCATE u", "ALTER TABLE u ADD n int; UPDATE u SET n = 1"] {
        let (network, nodes) = start(74).await;
        let [mut migrator, mut other] = sessions(&nodes);
        run(&mut migrator, &format!("BEGIN; {change}")).await;
        let conditions = Conditions { delay: Duration::from_millis(10), ..Conditions::default() };
        network.set_conditions(conditions);
        let churn = async {
            loop {
                insist(&mut other, "CREATE VIEW v AS SELECT 1").await;
                insist(&mut other, "DROP VIEW v").await;
            }
        };
        tokio::select! {
            biased;
            _ = churn => {}
            told = timeout(Duration::from_secs(4), attempt(&mut migrator, "COMMIT")) => {
                assert_eq!(told, Ok(Ok(String::new())), "{change}")
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_migration_neither_drops_nor_draws_from_what_took_a_name_meanwhile() {
    let (_network, nodes) = start(90).await;
    let [mut migrator, mut other] = sessions(&nodes);
    let table = "CREATE TABLE o (id int DEFAULT nextval('s')); INSERT INTO o DEFAULT VALUES";
    for (own, others) in [
        ("DROP VIEW IF EXISTS v", "CREATE VIEW v AS SELECT 1"),
        ("DROP VIEW v", "DROP VIEW v; CREATE VIEW v AS SELECT 2"),
        ("DROP CACHE IF EXISTS c", "CREATE CACHE c AS SELECT name FROM u WHERE id = $1"),
        ("DROP TYPE IF EXISTS e", "CREATE TYPE e AS ENUM ('a')"),
        ("DROP SEQUENCE IF EXISTS s", "CREATE SEQUENCE s"),
        ("DROP SEQUENCE s", "DROP SEQUENCE s; CREATE SEQUENCE s"),
        (table, "DROP SEQUENCE s; CREATE SEQUENCE s"),
    ] {
        run(&mut migrator, &format!("BEGIN; {own}")).await;
        run(&mut other, others).await;
        assert_eq!(attempt(&mut migrator, "COMMIT").await, Err(SqlState::REFUSED), "{own}");
    }
    // A sequence that is only set is still the same one.
    for own in [table, "DROP TABLE o; DROP SEQUENCE IF EXISTS none"] {
        run(&mut migrator, &format!("BEGIN; {own}")).await;
        let others = if own == table { "SELECT setval('s', 100)" } else { "DROP VIEW v" };
        run(&mut other, others).await;
        run(&mut migrator, "COMMIT").await;
    }
    run(&mut migrator, "BEGIN; DROP SEQUENCE s").await;
    run(&mut other, "SELECT setval('s', 200)").await;
    run(&mut migrator, "COMMIT").await;
}

#[tokio::test(start_paused = true)]
async fn others_wait_for_a_sequence_that_a_migration_has_restarted() {
    let restart = "ALTER SEQUENCE s RESTART";
    for (own, others, end, answer, next) in [
        (restart, "SELECT (nextval('s') > 1)::text", "COMMIT", "true", "true"),
        (restart, "SELECT (nextval('s') = 1)::text", "ROLLBACK", "true", "true"),
        (restart, "SELECT setval('s', 5000)", "COMMIT", "5000", "false"),
        (restart, "BEGIN; ALTER SEQUENCE s RESTART 5000; COMMIT", "COMMIT", "", "false"),
        (
            "DROP SEQUENCE s; CREATE SEQUENCE s",
            "SELECT setval('s', 5000)",
            "COMMIT",
            "5000",
            "false",
        ),
    ] {
        let (_network, nodes) = start(91).await;
        let [mut migrator, mut other] = sessions(&nodes);
        run(&mut other, "CREATE SEQUENCE s").await;
        run(&mut migrator, &format!("BEGIN; {own}")).await;
        let finish = async {
            sleep(Duration::from_millis(300)).await;
            assert_eq!(run(&mut migrator, "SELECT nextval('s')").await, "1", "{others}");
            run(&mut migrator, end).await;
        };
        let began = tokio::time::Instant::now();
        let waiting = async { (run(&mut other, others).await, began.elapsed()) };
        let ((given, waited), ()) = tokio::join!(waiting, finish);
        assert_eq!(given, answer, "{others}");
        assert!(waited >= Duration::from_millis(300), "{others}");
        assert_eq!(
            run(&mut migrator, "SELECT (nextval('s') < 5000)::text").await,
            next,
            "{others}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_migration_does_not_wait_for_a_sequence_that_it_has_locked_itself() {
    let (_network, nodes) = start(92).await;
    let [mut migrator, mut other] = sessions(&nodes);
    run(&mut other, "CREATE SEQUENCE s; CREATE SEQUENCE free; SET statement_timeout = '5s'").await;
    run(&mut migrator, "BEGIN; SAVEPOINT p; ALTER SEQUENCE s RESTART 50").await;
    assert_eq!(attempt(&mut other, "SELECT nextval('s')").await, REFUSED);
    assert_eq!(run(&mut other, "SELECT nextval('free')").await, "1");
    assert_eq!(run(&mut migrator, "SELECT nextval('s')").await, "50");
    run(&mut migrator, "ROLLBACK TO p").await;
    assert_eq!(run(&mut migrator, "SELECT nextval('s')").await, "1");
    assert_eq!(run(&mut other, "SELECT nextval('s')").await, "2");
    run(&mut migrator, "SELECT setval('s', 7)").await;
    run(&mut migrator, "COMMIT").await;
    assert_eq!(run(&mut other, "SELECT nextval('s')").await, "8");
}

#[tokio::test(start_paused = true)]
async fn migrations_that_draw_from_each_others_sequences_do_not_wait_for_ever() {
    let (_network, nodes) = start(94).await;
    let [mut first, mut second] = sessions(&nodes);
    run(&mut first, "CREATE SEQUENCE a; CREATE SEQUENCE b").await;
    run(&mut first, "SET statement_timeout = 0; BEGIN; ALTER SEQUENCE a RESTART").await;
    run(&mut second, "SET statement_timeout = 0; BEGIN; ALTER SEQUENCE b RESTART").await;
    let both = async {
        tokio::join!(
            attempt(&mut first, "SELECT nextval('b')"),
            attempt(&mut second, "SELECT nextval('a')")
        )
    };
    let ended = tokio::time::timeout(Duration::from_secs(20), both).await;
    let (one, other) = ended.expect("the deadlock ends");
    let deadlock = Err(SqlState::DEADLOCK_DETECTED);
    assert!(one == deadlock && other.is_ok() || one.is_ok() && other == deadlock);
}

#[tokio::test(start_paused = true)]
async fn a_migrations_view_reads_nothing_that_took_a_name_meanwhile() {
    let swap = "ALTER TABLE u RENAME TO retired; ALTER TABLE other RENAME TO u";
    let columns = "ALTER TABLE u RENAME name TO was; ALTER TABLE u ADD name text";
    for (query, others, commits) in [
        ("SELECT name FROM u", swap, false),
        ("SELECT count(*) FROM u", swap, false),
        ("SELECT name FROM u", columns, false),
        ("SELECT * FROM u", "ALTER TABLE u ADD n int", false),
        ("SELECT * FROM w", "CREATE OR REPLACE VIEW w AS SELECT 2 AS n", false),
        ("SELECT nextval('s')", "DROP SEQUENCE s; CREATE SEQUENCE s", false),
        ("SELECT name FROM u", "ALTER TABLE u ADD n int; CREATE INDEX ON u (name)", true),
        ("SELECT nextval('s') FROM w", "SELECT setval('s', 9)", true),
    ] {
        let (_network, nodes) = start(93).await;
        let [mut migrator, mut other] = sessions(&nodes);
        run(&mut other, &format!("{OTHER}; CREATE VIEW w AS SELECT 1 AS n; CREATE SEQUENCE s"))
            .await;
        run(&mut migrator, &format!("BEGIN; CREATE VIEW v AS {query}")).await;
        run(&mut other, others).await;
        let expected = if commits { Ok(String::new()) } else { REFUSED };
        assert_eq!(attempt(&mut migrator, "COMMIT").await, expected, "{query}; {others}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_ordering_that_a_query_asks_for_fails_no_migration_with_a_snapshot() {
    let greatest = "SELECT max(id) FROM big";
    let after_a_write = "INSERT INTO big VALUES (4000); SELECT max(id) FROM big";
    for (others, ddl, expected) in [
        (after_a_write, "CREATE TABLE x (id int)", Ok("3000".into())),
        (after_a_write, "LOCK TABLE u", Ok("3000".into())),
        (greatest, "ALTER TABLE big ADD m int", Ok("3000".into())),
        ("CREATE INDEX ON big (id)", "CREATE TABLE x (id int)", REFUSED),
    ] {
        let (_network, nodes) = start(94).await;
        let [mut migrator, mut other] = sessions(&nodes);
        run(&mut other, "CREATE TABLE big (id int PRIMARY KEY)").await;
        run(&mut other, "INSERT INTO big SELECT generate_series(1, 3000)").await;
        run(&mut migrator, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM u").await;
        run(&mut other, others).await;
        sleep(Duration::from_secs(2)).await;
        assert_eq!(nodes[0].cluster.catalog().sources.len(), 1);
        let outcome = attempt(&mut migrator, &format!("{ddl}; {greatest}")).await;
        assert_eq!(outcome, expected, "{others}; {ddl}");
        let newest = if others == after_a_write { "4000" } else { "3000" };
        assert_eq!(run(&mut migrator, &format!("COMMIT; {greatest}")).await, newest);
    }
}
