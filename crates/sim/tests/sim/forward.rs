//! No read of a pool shows less than the one before it, on whichever node.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_host::Lane;
use tributary_sim::Fleet;

use crate::leases::bystanders;
use crate::pools::{
    CACHED, LONGEST_HOLD, MS, UNCACHED, UNCHANGED, WRITE, delay_links, root, stage,
};
use crate::stage::Stage;

/// Reads on each of `readers` in turn, beside a writer. Returns how often the answer went back, and the longest read.
async fn read_in_turn(fleet: &Fleet, readers: &[usize], sql: &str) -> (usize, Duration) {
    let end = Instant::now() + 2000 * MS;
    let write = async {
        let mut writer = fleet.connect(readers[0]).unwrap();
        while Instant::now() < end {
            _ = writer.execute(WRITE, &[]).await;
            sleep(MS).await;
        }
    };
    let read = async {
        let mut pool = Vec::from_iter(readers.iter().map(|node| fleet.connect(*node).unwrap()));
        let (mut last, mut back, mut longest) = (0, 0, Duration::ZERO);
        while Instant::now() < end {
            for connection in &mut pool {
                // Neither may take the session beyond what it has been shown.
                for other in ["SELECT 1", UNCHANGED] {
                    connection.execute(other, &[]).await.unwrap();
                }
                let started = Instant::now();
                let score =
                    connection.execute(sql, &[]).await.unwrap().rows[0][0].as_int().unwrap();
                (back, last) = (back + usize::from(score < last), score);
                longest = longest.max(started.elapsed());
            }
            sleep(MS).await;
        }
        assert!(last > 3);
        (back, longest)
    };
    tokio::join!(write, read).1
}

#[tokio::test(start_paused = true)]
async fn reads_on_one_node_after_another_never_go_back() {
    for (sql, delay) in [(CACHED, MS), (UNCACHED, MS), (CACHED, 60 * MS), (UNCACHED, 60 * MS)] {
        let stage = stage(3).await;
        delay_links(&stage.fleet, (root(&stage.fleet) + 1) % 3, delay);
        assert_eq!(read_in_turn(&stage.fleet, &[0, 1, 2], sql).await.0, 0, "{sql}, {delay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_read_waits_out_the_lease_of_a_node_that_has_failed() {
    for case in 0..48 {
        let (sql, past_root, when) =
            ([CACHED, UNCACHED][case % 2], case / 2 % 2, 500 + case as u32 / 4);
        let stage = stage(3).await;
        let (fleet, failing) = (&stage.fleet, (root(&stage.fleet) + past_root) % 3);
        let fail = async {
            sleep(when * MS).await;
            fleet.network.isolate(&fleet.address(failing));
        };
        let readers = [(failing + 1) % 3, (failing + 2) % 3];
        let (back, longest) = tokio::join!(fail, read_in_turn(fleet, &readers, sql)).1;
        assert!(longest < LONGEST_HOLD, "{longest:?}");
        assert_eq!(back, 0);
    }
}

/// Nothing can settle for seconds, since a node keeps its lease and hears nothing else. Returns the root, the other
/// node that hears, and the deaf one.
async fn stage_with_deaf_node() -> (Stage, [usize; 3]) {
    let stage = stage(3).await;
    let (fleet, root) = (&stage.fleet, root(&stage.fleet));
    let deaf = bystanders(fleet)[0];
    for node in (0..3).cycle().take(30) {
        stage.on(node, CACHED).await;
    }
    fleet.network.spare(Some(Lane::Lease));
    fleet.network.isolate(&fleet.address(deaf));
    (stage, [root, 3 - root - deaf, deaf])
}

/// The same, with a write that the first two show.
async fn stage_with_unsettled_write() -> (Stage, [usize; 3]) {
    let (stage, nodes) = stage_with_deaf_node().await;
    let mut writer = stage.fleet.connect(nodes[0]).unwrap();
    for sql in ["SET synchronous_commit = local", WRITE] {
        writer.execute(sql, &[]).await.unwrap();
    }
    sleep(10 * MS).await;
    (stage, nodes)
}

/// What the last of some statements reads.
async fn last_score(fleet: &Fleet, node: usize, statements: &[&str]) -> i64 {
    let (mut connection, mut rows) = (fleet.connect(node).unwrap(), Vec::new());
    for sql in statements {
        rows = connection.execute(sql, &[]).await.unwrap().rows;
    }
    rows[0][0].as_int().unwrap()
}

#[tokio::test(start_paused = true)]
async fn no_session_is_shown_what_the_next_read_of_its_pool_lacks() {
    let cursor = format!("DECLARE c CURSOR FOR {UNCACHED}");
    let stories: [&[&str]; _] = [
        &["BEGIN", "SELECT 1", "COMMIT", CACHED],
        &["SELECT pg_advisory_lock(1)", CACHED],
        &["SELECT pg_advisory_lock(1)", UNCACHED],
        &["SELECT score, pg_try_advisory_lock(1) FROM threads WHERE id = 1"],
        &["BEGIN", "LOCK TABLE users", CACHED],
        &["BEGIN", "SET CONSTRAINTS ALL IMMEDIATE", CACHED],
        &["BEGIN", "INSERT INTO users VALUES (9, 'ann')", "ROLLBACK", CACHED],
        &["BEGIN", "UPDATE threads SET author = 1 WHERE id = 1 RETURNING score"],
        &["BEGIN ISOLATION LEVEL SERIALIZABLE", CACHED],
        &["BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "SELECT 1", UNCACHED],
        &["BEGIN", &cursor, "FETCH c"],
    ];
    let mut went_back = Vec::new();
    for story in stories {
        let (stage, [root, ..]) = stage_with_unsettled_write().await;
        let first = last_score(&stage.fleet, root, story).await;
        if last_score(&stage.fleet, root, &[CACHED]).await < first {
            went_back.push(story);
        }
    }
    assert!(went_back.is_empty(), "{went_back:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_only_reads_does_not_make_later_hits_wait() {
    for begin in ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"] {
        let (stage, [root, ..]) = stage_with_unsettled_write().await;
        let began = Instant::now();
        let story = [begin, CACHED, UNCACHED, "COMMIT", CACHED];
        assert_eq!(last_score(&stage.fleet, root, &story).await, 0, "{begin}");
        assert!(began.elapsed() < LONGEST_HOLD, "{begin}");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_neither_go_back_nor_wait_while_the_root_is_silent() {
    for (sql, is_dead) in [(CACHED, false), (CACHED, true), (UNCACHED, false), (UNCACHED, true)] {
        let (stage, [root, ahead, deaf]) = stage_with_unsettled_write().await;
        let (fleet, began) = (&stage.fleet, Instant::now());
        if is_dead {
            fleet.kill(root)
        } else {
            fleet.network.isolate(&fleet.address(root))
        }
        let first = last_score(fleet, ahead, &[sql]).await;
        assert!(last_score(fleet, deaf, &[CACHED]).await >= first, "{sql}, {is_dead}");
        assert!(began.elapsed() < LONGEST_HOLD);
    }
}

/// The root is lost as it acknowledges, so no other node hears from it that the write has settled.
#[tokio::test(start_paused = true)]
async fn a_read_does_not_go_back_past_a_write_that_only_the_root_knew_to_have_settled() {
    for nodes in [3, 5] {
        let stage = stage(nodes).await;
        let (fleet, root) = (&stage.fleet, root(&stage.fleet));
        let written = last_score(fleet, root, &[WRITE]).await;
        fleet.network.isolate(&fleet.address(root));
        for node in (0..nodes).filter(|node| *node != root) {
            assert_eq!(last_score(fleet, node, &[CACHED]).await, written);
        }
    }
}

/// The root, and a node that leads nothing and whose links now take 30 ms.
async fn near_and_far(fleet: &Fleet) -> [usize; 2] {
    let far = bystanders(fleet)[0];
    delay_links(fleet, far, 30 * MS);
    sleep(2000 * MS).await;
    [root(fleet), far]
}

#[tokio::test(start_paused = true)]
async fn no_read_goes_back_across_ddl() {
    let stage = stage(3).await;
    let (fleet, mut went_back) = (&stage.fleet, Vec::new());
    let [near, far] = near_and_far(fleet).await;
    let read = async |node, sql| {
        let answer = fleet.connect(node).unwrap().execute(sql, &[]).await;
        answer.map(|it| it.rows).map_err(|error| error.state)
    };
    for (ddl, sql) in [
        ("ALTER TABLE threads RENAME score TO s", "SELECT s FROM threads WHERE id = 1"),
        ("ALTER TABLE threads RENAME s TO score", "SELECT s FROM threads WHERE id = 1"),
        ("CREATE TABLE u (id int)", "SELECT count(*) FROM pg_class WHERE relname = 'u'"),
        ("DROP TABLE u", "SELECT * FROM u"),
        ("CREATE TABLE u (id int)", "SELECT * FROM u"),
        ("CREATE VIEW v AS SELECT 1", "SELECT * FROM v"),
        ("CREATE SEQUENCE s", "SELECT to_regclass('s') IS NULL"),
    ] {
        let old = read(near, sql).await;
        let watch = async {
            while read(near, sql).await == old {
                sleep(MS).await;
            }
            read(far, sql).await
        };
        if tokio::join!(biased; stage.on(near, ddl), watch).1 == old {
            went_back.push(ddl);
        }
    }
    assert!(went_back.is_empty(), "{went_back:#?}");
}

#[tokio::test(start_paused = true)]
async fn no_read_waits_for_ddl_on_another_table() {
    let (stage, [root, ..]) = stage_with_deaf_node().await;
    let (fleet, version) =
        (&stage.fleet, || stage.fleet.node(root).unwrap().cluster.catalog_version());
    let (before, began) = (version(), Instant::now());
    let reads = async {
        while version() == before {
            sleep(MS).await;
        }
        for sql in [CACHED, UNCACHED, "SELECT 0"] {
            assert_eq!(last_score(fleet, root, &[sql]).await, 0, "{sql}");
        }
    };
    tokio::select! {
        biased;
        _ = stage.on(root, "CREATE TABLE u (id int)") => panic!("it has settled"),
        () = reads => assert!(began.elapsed() < 2 * LONGEST_HOLD),
    }
}

#[tokio::test(start_paused = true)]
async fn set_constraints_tells_of_no_row_that_the_next_read_lacks() {
    let stage = stage(3).await;
    let key = "REFERENCES threads DEFERRABLE INITIALLY DEFERRED";
    stage.run(&format!("CREATE TABLE children (parent int {key})")).await;
    let [near, far] = near_and_far(&stage.fleet).await;
    let mut checker = stage.fleet.connect(near).unwrap();
    for sql in ["BEGIN", "INSERT INTO children VALUES (5)"] {
        checker.execute(sql, &[]).await.unwrap();
    }
    let check = async {
        sleep(15 * MS).await;
        checker.execute("SET CONSTRAINTS ALL IMMEDIATE", &[]).await.unwrap();
        last_score(&stage.fleet, far, &["SELECT count(*) FROM threads WHERE id = 5"]).await
    };
    let write = stage.on(near, "INSERT INTO threads VALUES (5, 0, 0)");
    assert_eq!(tokio::join!(biased; write, check).1, 1);
}
