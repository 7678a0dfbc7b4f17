//! A lone statement that is checking the older rows of a table, and those who meet it.

use std::pin::{Pin, pin};

use super::*;

const UNIQUE: &str = "CREATE UNIQUE INDEX IF NOT EXISTS once ON u (name)";
const DUPLICATE: &str = "INSERT INTO u VALUES (3, 'ann')";

/// Runs `statement` only until `node` has heard of its lease. It checks no row before every
/// node has.
async fn begin(statement: Pin<&mut impl Future>, node: &Node) {
    let mut schema = node.cluster.watch_schema();
    tokio::select! {
        biased;
        _ = schema.wait_for(|it| !it.catalog.leases.is_empty()) => {}
        _ = statement => panic!("it ended at once"),
    }
    sleep(Duration::from_millis(100)).await;
}

/// Has `meanwhile` run for a second before `statement` goes on.
async fn overlap<A, B>(
    statement: impl Future<Output = A>,
    meanwhile: impl Future<Output = B>,
) -> (A, B) {
    let later = async {
        sleep(Duration::from_secs(1)).await;
        statement.await
    };
    tokio::join!(biased; later, meanwhile)
}

#[tokio::test(start_paused = true)]
async fn an_upsert_does_not_rely_on_an_index_that_is_being_built() {
    let (_network, nodes) = start(60).await;
    let [mut builder, mut writer] = sessions(&nodes);
    let mut building = pin!(run(&mut builder, UNIQUE));
    begin(building.as_mut(), &nodes[1]).await;
    let upsert = format!("{DUPLICATE} ON CONFLICT (name) DO UPDATE SET id = 4");
    assert_eq!(attempt(&mut writer, &upsert).await, Err(SqlState::INVALID_COLUMN_REFERENCE));
    // Nor is a row silently left out for the sake of a constraint that may yet fail.
    let twice =
        "INSERT INTO u VALUES (5, 'cy'); INSERT INTO u VALUES (6, 'cy') ON CONFLICT DO NOTHING";
    assert_eq!(attempt(&mut writer, twice).await, Err(SqlState::UNIQUE_VIOLATION));
    building.await;
    assert_eq!(run(&mut writer, &format!("{upsert}; {ALL}")).await, "2 bob, 4 ann, 5 cy");
}

#[tokio::test(start_paused = true)]
async fn a_statement_whose_session_or_node_is_lost_leaves_nothing() {
    let lone = "ALTER TABLE u ADD n int DEFAULT 1 CHECK (n > 0), ADD UNIQUE (name), \
        ALTER name SET NOT NULL, ADD CHECK (id < 3)";
    let locking = &*format!("{lone}, ALTER name SET DEFAULT 'anon'");
    for (all, is_killed) in [(lone, false), (lone, true), (locking, false), (locking, true)] {
        let (network, nodes) = start(61).await;
        let [mut other, _, mut builder] = sessions(&nodes);
        let mut building = Box::pin(async move { attempt(&mut builder, all).await });
        begin(building.as_mut(), &nodes[0]).await;
        if is_killed {
            network.kill(nodes[2].host.address());
        } else {
            drop(building);
        }
        sleep(Duration::from_secs(20)).await;
        run(&mut other, &format!("{DUPLICATE}; INSERT INTO u VALUES (4)")).await;
        assert_eq!(run(&mut other, ALL).await, "1 ann, 2 bob, 3 ann, 4 null");
    }
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_was_undone_while_its_node_was_away_does_not_succeed() {
    let (network, nodes) = start(62).await;
    let [mut other, _, mut builder] = sessions(&nodes);
    let mut building = pin!(attempt(&mut builder, "ALTER TABLE u ADD CHECK (id <> 3)"));
    begin(building.as_mut(), &nodes[2]).await;
    network.isolate(nodes[2].host.address());
    sleep(Duration::from_secs(10)).await;
    network.heal();
    sleep(Duration::from_secs(3)).await;
    assert!(matches!(building.await, Err(SqlState::REFUSED | SqlState::OUTCOME_UNKNOWN)));
    run(&mut other, DUPLICATE).await;
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_has_lost_its_lease_is_refused_although_its_check_passes() {
    let (_network, nodes) = start(66).await;
    let [mut builder] = sessions(&nodes);
    let mut building = pin!(attempt(&mut builder, "ALTER TABLE u ADD CHECK (id <> 3)"));
    begin(building.as_mut(), &nodes[1]).await;
    let current = nodes[1].cluster.catalog();
    let mut next = Arc::unwrap_or_clone(current.clone());
    next.end_lease(*current.unfinished.keys().next().unwrap());
    nodes[1].cluster.swap_catalog(current.version, next).await.unwrap();
    assert_eq!(building.await, Err(SqlState::REFUSED));
}

#[tokio::test(start_paused = true)]
async fn if_not_exists_waits_to_see_whether_the_index_will_exist() {
    for retry in [UNIQUE.to_owned(), format!("BEGIN; {UNIQUE}; COMMIT")] {
        let (_network, nodes) = start(63).await;
        let [mut builder, mut other] = sessions(&nodes);
        run(&mut builder, DUPLICATE).await;
        let mut building = pin!(attempt(&mut builder, UNIQUE));
        begin(building.as_mut(), &nodes[1]).await;
        let failed = Err(SqlState::UNIQUE_VIOLATION);
        assert_eq!(overlap(building, attempt(&mut other, &retry)).await, (failed.clone(), failed));
    }
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_fails_undoes_nothing_of_anothers() {
    let (_network, nodes) = start(64).await;
    let [mut failing, mut other] = sessions(&nodes);
    let required = "ALTER TABLE u ALTER name SET NOT NULL";
    let both = format!("{required}, ADD CHECK (id > 1)");
    let mut checking = pin!(attempt(&mut failing, &both));
    begin(checking.as_mut(), &nodes[1]).await;
    let migration = format!("BEGIN; LOCK u; {required}; COMMIT");
    let (failed, _) = overlap(checking, run(&mut other, &migration)).await;
    assert_eq!(failed, Err(SqlState::CHECK_VIOLATION));
    let null = attempt(&mut other, "INSERT INTO u VALUES (3, NULL)").await;
    assert_eq!(null, Err(SqlState::NOT_NULL_VIOLATION));
}

#[tokio::test(start_paused = true)]
async fn no_cache_is_made_on_a_column_that_may_yet_be_removed() {
    let (_network, nodes) = start(65).await;
    let [mut failing, mut other] = sessions(&nodes);
    let mut checking = pin!(attempt(&mut failing, "ALTER TABLE u ADD n int NOT NULL"));
    begin(checking.as_mut(), &nodes[1]).await;
    let create = attempt(&mut other, "CREATE CACHE ns AS SELECT n FROM u WHERE id = $1");
    assert_eq!(overlap(checking, create).await.1, Err(SqlState::UNDEFINED_COLUMN));
}

#[tokio::test(start_paused = true)]
async fn a_new_cache_or_view_waits_for_the_columns_that_are_being_added() {
    for (create, read) in [
        ("CREATE VIEW v AS SELECT * FROM u", "SELECT * FROM v WHERE id = 1"),
        ("CREATE CACHE c AS SELECT * FROM u WHERE id = $1", "SELECT * FROM u WHERE id = 1"),
    ] {
        let (_network, nodes) = start(70).await;
        let [mut builder, mut other] = sessions(&nodes);
        let mut checking =
            pin!(run(&mut builder, "ALTER TABLE u ADD n int DEFAULT 7 CHECK (n > 0)"));
        begin(checking.as_mut(), &nodes[1]).await;
        let began = tokio::time::Instant::now();
        let waiting = async { (run(&mut other, create).await, began.elapsed()) };
        assert!(overlap(checking, waiting).await.1.1 >= Duration::from_secs(1), "{create}");
        assert_eq!(run(&mut other, read).await, "1 ann 7");
    }
}

#[tokio::test(start_paused = true)]
async fn the_default_of_a_statement_that_fails_gets_into_no_row() {
    let (_network, nodes) = start(67).await;
    let [mut failing, mut other] = sessions(&nodes);
    run(&mut other, "CREATE SEQUENCE s; ALTER TABLE u ADD n int").await;
    run(&mut other, "ALTER TABLE u ALTER n SET DEFAULT nextval('s')").await;
    let alter = "ALTER TABLE u ALTER n SET DEFAULT 0, ADD CHECK (id > 1)";
    let mut checking = pin!(attempt(&mut failing, alter));
    begin(checking.as_mut(), &nodes[1]).await;
    let meanwhile = run(&mut other, "INSERT INTO u VALUES (3); SELECT setval('s', 100)");
    assert_eq!(overlap(checking, meanwhile).await.0, Err(SqlState::CHECK_VIOLATION));
    let script = "INSERT INTO u VALUES (4); SELECT id, n FROM u WHERE id > 2 ORDER BY id";
    assert_eq!(run(&mut other, script).await, "3 1, 4 101");
}

#[tokio::test(start_paused = true)]
async fn nobody_sees_what_a_statement_may_yet_take_back() {
    let (_network, nodes) = start(68).await;
    let [mut builder, mut other] = sessions(&nodes);
    let alter = "ALTER TABLE u ADD n int DEFAULT 7, ADD CHECK (id > 0), ADD UNIQUE (id, name)";
    let mut checking = pin!(run(&mut builder, alter));
    begin(checking.as_mut(), &nodes[1]).await;
    let constraints = "SELECT pg_get_constraintdef(oid) FROM pg_constraint \
        WHERE conrelid = 'u'::regclass AND contype IN ('c', 'u') ORDER BY 1";
    let columns = "SELECT count(*) FROM information_schema.columns WHERE table_name = 'u'";
    assert_eq!(run(&mut other, constraints).await, "");
    assert_eq!(run(&mut other, columns).await, "2");
    assert_eq!(run(&mut other, "INSERT INTO u VALUES (3, 'cy') RETURNING *").await, "3 cy");
    assert_eq!(run(&mut other, ALL).await, "1 ann, 2 bob, 3 cy");
    assert_eq!(attempt(&mut other, "SELECT n FROM u").await, Err(SqlState::UNDEFINED_COLUMN));
    checking.await;
    assert_eq!(run(&mut other, constraints).await, "CHECK (id > 0), UNIQUE (id, name)");
    assert_eq!(run(&mut other, columns).await, "3");
    assert_eq!(run(&mut other, ALL).await, "1 ann 7, 2 bob 7, 3 cy 7");
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_fails_drops_no_sequence_of_anothers() {
    let (_network, nodes) = start(69).await;
    let [mut failing, mut other] = sessions(&nodes);
    run(&mut other, "CREATE SEQUENCE s").await;
    let mut checking = pin!(attempt(&mut failing, "ALTER TABLE u ADD n int NOT NULL"));
    begin(checking.as_mut(), &nodes[1]).await;
    let own = attempt(&mut other, "ALTER SEQUENCE s OWNED BY u.n");
    assert_eq!(overlap(checking, own).await.1, Err(SqlState::UNDEFINED_COLUMN));
    assert_eq!(run(&mut other, "SELECT nextval('s')").await, "1");
}

#[tokio::test(start_paused = true)]
async fn the_check_of_a_column_that_is_being_added_stops_no_writer_outside_utc() {
    let (_network, nodes) = start(71).await;
    let [mut builder, mut other] = sessions(&nodes);
    let alter = "ALTER TABLE u ADD seen timestamptz CHECK (seen > '2000-01-01 00:00+00')";
    let mut checking = pin!(run(&mut builder, alter));
    begin(checking.as_mut(), &nodes[1]).await;
    run(&mut other, "SET timezone = 'Asia/Tokyo'; INSERT INTO u VALUES (3, 'cy')").await;
    checking.await;
}
