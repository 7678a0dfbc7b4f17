//! What locks cost a SQL client while nodes fail.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tributary_sim::{Connection, Layout};
use tributary_value::SqlState;

use crate::stage::Stage;

const HOLD_ROWS: [&str; 2] = ["BEGIN", "UPDATE t SET n = n + 1 WHERE id > 20"];
const HOLD_ADVISORY: &str = "SELECT pg_advisory_lock(g) FROM generate_series(1, 30) g";

async fn stage(layout: Layout) -> Stage {
    let stage = Stage::without_tables(layout).await;
    stage.run("CREATE TABLE t (id int PRIMARY KEY, n int)").await;
    stage.run("INSERT INTO t SELECT g, 0 FROM generate_series(1, 40) g").await;
    stage
}

async fn having_run(stage: &Stage, node: usize, statements: &[&str]) -> Connection {
    let mut connection = stage.session(node).await.unwrap();
    for sql in statements {
        connection.execute(sql, &[]).await.unwrap();
    }
    connection
}

#[tokio::test(start_paused = true)]
async fn a_dead_nodes_advisory_locks_hold_up_no_rows() {
    for dies in 0..3 {
        let (stage, other) = (stage(Layout::default()).await, (dies + 1) % 3);
        let _advisory = having_run(&stage, dies, &[HOLD_ADVISORY]).await;
        let _rows = having_run(&stage, dies, &HOLD_ROWS).await;
        stage.fleet.kill(dies);
        let write =
            async |id| stage.on(other, &format!("UPDATE t SET n = 7 WHERE id = {id}")).await;
        timeout(Duration::from_secs(2), join_all((1..=40).map(write))).await.unwrap();
        let tried = stage.try_on(other, "SELECT pg_try_advisory_lock(1)");
        let tried = timeout(Duration::from_secs(1), tried).await;
        assert!(!tried.is_ok_and(|it| it.is_ok_and(|it| it == "t")), "its lease is not over");
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_that_costs_a_node_its_rows_leaves_it_its_advisory_locks() {
    for paused in 0..3 {
        let (stage, other) = (stage(Layout::default()).await, (paused + 1) % 3);
        let mut advisory = having_run(&stage, paused, &[HOLD_ADVISORY]).await;
        let mut rows = having_run(&stage, paused, &HOLD_ROWS).await;
        stage.fleet.pause(paused);
        timeout(Duration::from_millis(2500), stage.on(other, "UPDATE t SET n = 7")).await.unwrap();
        stage.fleet.resume(paused);
        assert_eq!(rows.execute("COMMIT", &[]).await.unwrap_err().state, SqlState::REFUSED);
        sleep(Duration::from_secs(5)).await;
        advisory.execute("UPDATE t SET n = n + 1 WHERE id = 40", &[]).await.unwrap();
        let free = "SELECT count(*) FROM generate_series(1, 30) g WHERE pg_try_advisory_lock(g)";
        assert_eq!(stage.on(other, free).await, "0");
        stage.expect("SELECT sum(n) FROM t", "281").await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_time_behind_a_holder_is_left_out_of_the_default_timeout() {
    for sql in ["UPDATE t SET n = 7 WHERE id = 40", "SELECT * FROM t WHERE id = 40 FOR UPDATE"] {
        let stage = stage(Layout::default()).await;
        let _rows = having_run(&stage, 0, &HOLD_ROWS).await;
        // A `Connection` would not wait so long.
        let node = stage.fleet.node(0).unwrap();
        let mut session = Box::new(node.gateway.session());
        let running = node.host.run(async move { session.execute(sql, &[]).await.map(drop) });
        let mut waiting = std::pin::pin!(running);
        timeout(Duration::from_secs(20), &mut waiting).await.expect_err(sql);
        // No one of these outages is long enough to end a wait.
        let outages = async {
            for _ in 0..4 {
                [1, 2].into_iter().for_each(|node| stage.fleet.pause(node));
                sleep(Duration::from_secs(4)).await;
                [1, 2].into_iter().for_each(|node| stage.fleet.resume(node));
                sleep(Duration::from_secs(2)).await;
            }
        };
        tokio::select! {
            biased;
            end = waiting => assert!(end.unwrap().unwrap_err().message.contains("statement timeout")),
            () = outages => panic!("{sql} is still waiting"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiter_whose_node_is_cut_off_ends_at_the_default_timeout() {
    // Some of the rows have their leader on the waiter's node, which goes on replying until it steps down.
    for cut in 0..3 {
        let stage = stage(Layout::default()).await;
        let _rows = having_run(&stage, (cut + 1) % 3, &HOLD_ROWS).await;
        let (queued, began) = (Duration::from_millis(500), Instant::now());
        let wait = async |id| {
            let sql = format!("UPDATE t SET n = 7 WHERE id = {id}");
            assert_eq!(stage.try_on(cut, &sql).await.unwrap_err().state, SqlState::REFUSED);
            began.elapsed()
        };
        let (took, ()) = tokio::join!(join_all((21..=40).map(wait)), async {
            sleep(queued).await;
            stage.fleet.network.isolate(&stage.fleet.address(cut));
        });
        let outage = took.into_iter().max().unwrap() - queued;
        assert!(outage <= Duration::from_millis(5100), "node {cut} waited out {outage:?}");
    }
}
