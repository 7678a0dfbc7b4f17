//! What is served although an app's habits are in the way, and what is not since it would not pay.

use super::kept::{unnative, with_blog};
use super::operations::{READ, TABLE, tool};
use super::{Pair, answer, run, until};

#[tokio::test]
async fn a_tracers_comment_is_no_part_of_a_query() {
    let (pair, client) = with_blog().await;
    let (sql, mut request) = (unnative("SELECT name FROM users WHERE id = 1"), 0);
    for is_leading in [false, true] {
        until("a kept result", async || {
            request += 1;
            let (before, trace) = (pair.cached_reads(0), format!("/*request='{request}'*/"));
            let traced =
                if is_leading { format!("{trace} {sql}") } else { format!("{sql} {trace}") };
            assert_eq!(answer(&client, &traced).await, "(a)");
            pair.cached_reads(0) > before
        })
        .await;
    }
}

#[tokio::test]
async fn a_table_that_is_reloaded_is_cached_again_beside_an_open_transaction() {
    let pair = Pair::start(1).await;
    let (client, job) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&client, &format!("CREATE TABLE log (n int); {TABLE}")).await;
    pair.expect_cached(&client, READ, "0").await;
    run(&job, "BEGIN; INSERT INTO log VALUES (1)").await;
    run(&client, "TRUNCATE t; INSERT INTO t VALUES (1, 1)").await;
    pair.expect_cached(&client, READ, "1").await;
    run(&job, "UPDATE t SET n = 2; COMMIT").await;
    run(&client, "SELECT max(n) FROM t").await;
    pair.expect_cached(&client, READ, "2").await;
}

#[tokio::test]
async fn only_a_read_that_costs_more_than_its_lock_is_served_in_transactions() {
    let pair = Pair::start(1).await;
    let (client, costly) = (pair.through(0, "app").await, "SELECT count(DISTINCT n) FROM many");
    let many =
        "CREATE TABLE many (n int PRIMARY KEY); INSERT INTO many SELECT generate_series(1, 50000)";
    run(&client, &format!("{TABLE}; {many}; CREATE CACHE total AS {costly}")).await;
    let hits = async |sql, count| {
        let before = pair.cached_reads(0);
        for _ in 0..count {
            for statement in ["BEGIN", sql, "COMMIT"] {
                run(&client, statement).await;
            }
        }
        pair.cached_reads(0) - before
    };
    // PostgreSQL is timed on reads that no cache may answer.
    let time = async |sql: &str, count| {
        run(&client, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
        for _ in 0..count {
            run(&client, sql).await;
        }
        run(&client, "COMMIT").await;
    };
    time(costly, 1).await;
    let mut served = 0;
    until("more hits than it takes to judge a shape", async || {
        served += hits(costly, 20).await;
        served > 300
    })
    .await;
    until("the cheap read to be left to PostgreSQL", async || {
        time(READ, 20).await;
        hits(READ, 20).await == 0
            && answer(&client, "SELECT reason FROM tributary.queries").await.contains("its locks")
    })
    .await;
    pair.expect_cached(&client, READ, "0").await;
}

#[tokio::test]
async fn follow_prints_the_remedy_for_each_included_table_without_a_key() {
    let pair = Pair::prepare(1, "").await;
    let tables = r#"CREATE TABLE keyed (id int PRIMARY KEY); CREATE TABLE "Links" (a int, b int);
        CREATE TABLE log (n int); CREATE TABLE whole (n int); ALTER TABLE whole REPLICA IDENTITY FULL"#;
    run(&pair.direct("app").await, tables).await;
    pair.cluster.up();
    let url = pair.upstream_url("follower");
    let mut follow = tool(
        &pair.cluster,
        &format!("follow {url} --auto-cache=on --include=public.* --exclude=log"),
    );
    let notes = String::from_utf8(follow.output().unwrap().stderr).unwrap();
    let remedies = Vec::from_iter(notes.lines().filter(|it| it.contains("ALTER TABLE")));
    assert_eq!(remedies, [r#"    ALTER TABLE public."Links" REPLICA IDENTITY FULL;"#], "{notes}");
}

#[tokio::test]
async fn automatic_caches_rest_while_they_lose_but_for_costly_reads_and_those_asked_for() {
    let pair = Pair::start_automatic(1).await;
    let client = pair.through(0, "app").await;
    let setup = "CREATE TABLE small (id int PRIMARY KEY, n int); INSERT INTO small VALUES (1, 0);
        CREATE TABLE many (n int PRIMARY KEY); INSERT INTO many SELECT generate_series(1, 300000)";
    run(&client, &format!("{TABLE}; {setup}; CREATE TABLE log (n int)")).await;
    let cheap = unnative("SELECT n FROM small WHERE id = 1");
    let costly = unnative("SELECT count(DISTINCT n) FROM many");
    // A hit is credited its query's least time, which the first calls of a new backend overstate.
    run(&client, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    for _ in 0..100 {
        run(&client, &cheap).await;
    }
    run(&client, "COMMIT").await;
    pair.agree(&client, &cheap).await;
    pair.agree(&client, &costly).await;
    until("the caches to rest", async || {
        for _ in 0..50 {
            // Each waits until it is applied. With over four, the scales could leave the waiting to the one hit.
            for _ in 0..3 {
                run(&client, "UPDATE t SET n = 0").await;
            }
            run(&client, &cheap).await;
        }
        pair.cluster.metric(0, "tributary_follow_resting") == 1.0
    })
    .await;
    let before = pair.cached_reads(0);
    until("the reason to be shown", async || {
        for _ in 0..100 {
            run(&client, &cheap).await;
        }
        let losing = "SELECT reason FROM tributary.queries WHERE cost_ms > saved_ms";
        answer(&client, losing).await.contains("automatic caches rest")
    })
    .await;
    assert_eq!(pair.cached_reads(0), before);
    pair.agree(&client, &costly).await;
    pair.expect_cached(&client, READ, "0").await;
    assert_eq!(pair.cluster.metric(0, "tributary_follow_resting"), 1.0);
    let shown = "SELECT saved_ms >= 0 AND cost_ms > 0 FROM tributary.caches";
    until("a hit to bear the cost of a write", async || {
        run(&client, "INSERT INTO log VALUES (1)").await;
        pair.expect_cached(&client, READ, "0").await;
        answer(&client, shown).await == "t"
    })
    .await;
}

#[tokio::test]
async fn a_read_that_got_its_lock_at_once_shows_the_last_holders_commit() {
    let pair = Pair::start(1).await;
    let (client, holder) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&client, TABLE).await;
    pair.expect_cached(&client, READ, "0").await;
    let (mut n, before) = (0, pair.cached_reads(0));
    until("twenty hits", async || {
        n += 1;
        run(&client, "BEGIN").await;
        run(&holder, &format!("BEGIN; LOCK t; UPDATE t SET n = {n}; COMMIT")).await;
        assert_eq!(answer(&client, READ).await, n.to_string());
        assert_eq!(answer(&client, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE").await, "25001");
        run(&client, "ROLLBACK").await;
        pair.cached_reads(0) > before + 20
    })
    .await;
}

#[tokio::test]
async fn a_session_is_not_asked_again_after_a_plain_read_or_a_duplicate_key() {
    let pair = Pair::start_automatic(1).await;
    let client = pair.through(0, "app").await;
    run(&client, &format!("{TABLE}; CREATE TABLE keyless (n int)")).await;
    run(&pair.direct("postgres").await, "ALTER ROLE app SET log_statement = 'all'").await;
    let client = pair.through(0, "app").await;
    let questions = || pair.postgres.log().matches("current_schemas").count();
    let vettings = || pair.cluster.metric(0, "tributary_follow_vettings_total") as usize;
    let cases: [(_, _, &dyn Fn() -> usize); 2] = [
        ("SELECT count(*) FROM keyless", "0", &questions),
        ("INSERT INTO t VALUES (1, 0)", "23505", &vettings),
    ];
    for (sql, expected, count) in cases {
        until("a hit with no question before it", async || {
            pair.expect_cached(&client, READ, "0").await;
            let before = (count(), pair.cached_reads(0));
            assert_eq!(answer(&client, sql).await, expected);
            assert_eq!(answer(&client, READ).await, "0");
            count() == before.0 && pair.cached_reads(0) > before.1
        })
        .await;
    }
}

#[tokio::test]
async fn a_session_that_is_asked_in_vain_is_seldom_asked_until_it_has_a_hit() {
    let pair = Pair::start(1).await;
    run(&pair.direct("postgres").await, "ALTER ROLE app SET log_statement = 'all'").await;
    let client = pair.through(0, "app").await;
    run(&client, TABLE).await;
    pair.expect_cached(&client, READ, "0").await;
    let questions = || pair.postgres.log().matches("current_schemas").count();
    // No cache answers under this.
    run(&client, "SET extra_float_digits = 0").await;
    until("a hundred reads with few questions", async || {
        let before = questions();
        for _ in 0..100 {
            assert_eq!(answer(&client, READ).await, "0");
        }
        questions() < before + 10
    })
    .await;
    run(&client, "RESET extra_float_digits").await;
    pair.expect_cached(&client, READ, "0").await;
    run(&client, "UPDATE t SET n = 1").await;
    let before = questions();
    assert_eq!(answer(&client, READ).await, "1");
    assert!(questions() > before);
}

#[tokio::test]
async fn results_that_lose_while_they_grow_are_filled_unheld_and_served_once_they_stop() {
    let pair = Pair::start_automatic(1).await;
    let client = pair.through(0, "app").await;
    run(&client, "CREATE TABLE small (id int PRIMARY KEY); CREATE TABLE log (n int)").await;
    let read = |id: usize| unnative(&format!("SELECT id FROM small WHERE id = {id}"));
    pair.agree(&client, &read(0)).await;
    let metric = |name| pair.cluster.metric(0, &format!("tributary_{name}"));
    let counts = || ["kept_fills_total", "follow_held_total"].map(metric);
    let mut keys = 1..;
    until("fills while nothing is held or served", async || {
        let (before, hits) = (counts(), pair.cached_reads(0));
        for id in keys.by_ref().take(20) {
            for sql in ["INSERT INTO log VALUES (1)", &read(id), &read(id), &read(id)] {
                run(&client, sql).await;
            }
        }
        let is_unheld = counts()[1] == before[1] && pair.cached_reads(0) == hits;
        metric("follow_warming") == 1.0 && counts()[0] > before[0] && is_unheld
    })
    .await;
    pair.agree(&client, &read(0)).await;
    assert_eq!(metric("follow_resting"), 0.0);
}
