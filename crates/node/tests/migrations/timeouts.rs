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
