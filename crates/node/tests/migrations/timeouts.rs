//! DDL obeys a `statement_timeout` that its client has chosen, and not the default.

use tokio::time::Instant;

use super::*;

const CHANGES: [&str; 7] = [
    "ALTER TABLE u ADD n int",
    "ALTER TABLE u ADD n int DEFAULT 1 CHECK (n > 0), ADD UNIQUE (name)",
    "ALTER TABLE u ADD n int REFERENCES u",
    "CREATE INDEX ON u (name)",
    "DROP TABLE u",
    "BEGIN; ALTER TABLE u ADD n int; ALTER TABLE u ADD UNIQUE (name); COMMIT",
    "BEGIN; LOCK u; ALTER TABLE u ADD n int; COMMIT",
];

#[tokio::test(start_paused = true)]
async fn ddl_waits_for_a_lock_only_as_long_as_its_client_has_chosen() {
    let (_network, nodes) = start(80).await;
    let [mut holder, mut hasty] = sessions(&nodes);
    run(&mut holder, "BEGIN; LOCK u").await;
    run(&mut hasty, "SET statement_timeout = '5s'").await;
    for change in CHANGES {
        let waited = timeout(Duration::from_millis(5100), attempt(&mut hasty, change)).await;
        assert_eq!(waited, Ok(Err(SqlState::REFUSED)), "{change}");
        run(&mut hasty, "ROLLBACK").await;
    }
    assert_eq!(run(&mut hasty, ALL).await, "1 ann, 2 bob");
}

#[tokio::test(start_paused = true)]
async fn the_default_timeout_is_not_for_ddl_however_it_comes_back() {
    let (_network, nodes) = start(81).await;
    let [mut holder, mut patient] = sessions(&nodes);
    for reset in [
        "SELECT 1",
        "SET statement_timeout = 50; RESET statement_timeout",
        "SET statement_timeout = 50; RESET ALL",
        "SET statement_timeout = 50; BEGIN; SET LOCAL statement_timeout TO DEFAULT",
    ] {
        run(&mut holder, "BEGIN; LOCK u").await;
        assert_eq!(run(&mut patient, &format!("{reset}; SHOW statement_timeout")).await, "5s");
        let release = async {
            sleep(Duration::from_secs(60)).await;
            run(&mut holder, "ROLLBACK").await
        };
        tokio::join!(run(&mut patient, "ALTER TABLE u ADD CHECK (id > 0); COMMIT"), release);
    }
}

#[tokio::test(start_paused = true)]
async fn no_kind_of_ddl_has_the_default_timeout() {
    for change in CHANGES.into_iter().chain(["CREATE UNIQUE INDEX ON u (name)"]) {
        let (_network, nodes) = start(86).await;
        let [mut holder, mut patient] = sessions(&nodes);
        run(&mut holder, "BEGIN; LOCK u").await;
        let release = async {
            sleep(Duration::from_secs(20)).await;
            run(&mut holder, "ROLLBACK").await
        };
        tokio::join!(run(&mut patient, change), release);
    }
}

/// Without a majority, neither can end.
#[tokio::test(start_paused = true)]
async fn nor_has_a_new_cache_or_the_commit_of_a_migration() {
    let create = "CREATE CACHE named AS SELECT name FROM u WHERE id = $1";
    for (first, last) in
        [("SELECT 1", create), ("BEGIN; ALTER TABLE u ADD CHECK (id > 0)", "COMMIT")]
    {
        let (network, nodes) = start(87).await;
        let [mut patient] = sessions(&nodes);
        run(&mut patient, first).await;
        nodes.iter().for_each(|node| network.isolate(node.host.address()));
        let waited = timeout(Duration::from_secs(6), attempt(&mut patient, last)).await;
        assert!(waited.is_err(), "{last}: {waited:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn ddl_that_times_out_at_any_step_is_whole_or_absent_as_it_says() {
    for change in CHANGES.into_iter().filter(|change| change.contains("ADD n")) {
        let (_network, nodes) = start(82).await;
        let [mut hasty, mut other] = sessions(&nodes);
        let mut failures = 0;
        for millis in (1..).step_by(3) {
            run(&mut hasty, &format!("SET statement_timeout = {millis}")).await;
            let outcome = attempt(&mut hasty, change).await;
            run(&mut hasty, "ROLLBACK").await;
            sleep(Duration::from_secs(1)).await;
            let catalog = nodes[1].cluster.catalog();
            assert!(catalog.leases.is_empty() && catalog.unvalidated.is_empty(), "{change}");
            let is_there = attempt(&mut other, "SELECT n FROM u").await.is_ok();
            match outcome {
                Ok(_) => assert!(is_there, "{change}"),
                Err(SqlState::REFUSED) => assert!(!is_there, "{change} in {millis} ms"),
                Err(state) => assert_eq!(state, SqlState::OUTCOME_UNKNOWN),
            }
            failures += usize::from(outcome.is_err());
            if is_there {
                let duplicate = attempt(&mut other, "INSERT INTO u VALUES (3, 'ann')").await;
                assert_eq!(duplicate.is_err(), change.contains("UNIQUE"), "{change}");
                break;
            }
        }
        assert!(failures > 0, "{change}");
    }
}

#[tokio::test(start_paused = true)]
async fn ddl_on_a_node_that_is_cut_off_ends_at_the_chosen_timeout() {
    for change in CHANGES {
        let (network, nodes) = start(83).await;
        let [mut hasty] = sessions(&nodes);
        run(&mut hasty, "SET statement_timeout = 300").await;
        network.isolate(nodes[0].host.address());
        let sent = Instant::now();
        let state = attempt(&mut hasty, change).await.unwrap_err();
        assert!(matches!(state, SqlState::REFUSED | SqlState::OUTCOME_UNKNOWN), "{change}");
        assert!(sent.elapsed() < Duration::from_millis(400), "{change}: {:?}", sent.elapsed());
    }
}

/// A change that gets `40001` has left nothing, so it can be sent again at once.
#[tokio::test(start_paused = true)]
async fn a_migration_whose_commit_times_out_is_whole_or_absent_as_it_says() {
    for migration in [NEW_COLUMN, NEW_TABLE] {
        let mut outcomes = Vec::new();
        for millis in (1..).step_by(2) {
            let (_network, nodes) = start(84 + millis).await;
            let [mut hasty, mut other] = sessions(&nodes);
            run(&mut hasty, &format!("BEGIN; {migration}; INSERT INTO u VALUES (3, 'CY')")).await;
            let commit = format!("SET LOCAL statement_timeout = {millis}; COMMIT");
            let outcome = attempt(&mut hasty, &commit).await;
            sleep(Duration::from_secs(20)).await;
            assert!(nodes[1].cluster.catalog().leases.is_empty());
            match (&outcome, &*run(&mut other, ALL).await) {
                (Err(SqlState::REFUSED | SqlState::OUTCOME_UNKNOWN), "1 ann, 2 bob") => {}
                (Ok(_) | Err(SqlState::OUTCOME_UNKNOWN), "1 ANN, 2 BOB, 3 CY") => {
                    let broken = "INSERT INTO u VALUES (4, 'BOB'), (5, NULL)";
                    assert_eq!(&attempt(&mut other, broken).await.unwrap_err().0[..2], b"23");
                }
                wrong => panic!("{migration} in {millis} ms: {wrong:?}"),
            }
            if outcomes.push_mut(outcome).is_ok() {
                break;
            }
        }
        assert!(outcomes.len() > 1, "{migration}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_constraint_that_rows_break_is_never_left_by_a_timeout() {
    let (_network, nodes) = start(85).await;
    let [mut hasty, mut other] = sessions(&nodes);
    run(&mut other, "INSERT INTO u SELECT n, n::text FROM generate_series(3, 1200) n").await;
    run(&mut other, "INSERT INTO u VALUES (1201, '1200')").await;
    for constraint in ["UNIQUE (name)", "CHECK (id < 1201)"] {
        for millis in (1..).step_by(4) {
            run(&mut hasty, &format!("SET statement_timeout = {millis}")).await;
            let change = format!("ALTER TABLE u ADD {constraint}");
            let state = attempt(&mut hasty, &change).await.unwrap_err();
            sleep(Duration::from_secs(1)).await;
            run(&mut other, "INSERT INTO u VALUES (2000, '7'); DELETE FROM u WHERE id = 2000")
                .await;
            if !matches!(state, SqlState::REFUSED | SqlState::OUTCOME_UNKNOWN) {
                assert!(millis > 1 && state.0.starts_with(b"23"), "{state} in {millis} ms");
                break;
            }
        }
    }
}
