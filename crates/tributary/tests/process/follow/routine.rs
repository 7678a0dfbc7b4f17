//! Routine work in PostgreSQL takes no cache away that it does not touch.

use std::time::Duration;

use super::kept::{expect_kept, unnative, with_blog};
use super::operations::{READ, TABLE};
use super::{Pair, answer, run, until};
use crate::cluster::succeed;

async fn with_logged_follower() -> Pair {
    let pair = Pair::prepare(1, "").await;
    run(&pair.direct("postgres").await, "ALTER ROLE follower SET log_statement = 'all'").await;
    succeed(pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]));
    pair
}

/// Each of its rows is in sixteen indexes here and in one in PostgreSQL, so it is far slower to follow than to write.
#[tokio::test]
async fn a_flooded_table_is_detached_and_comes_back_right_with_no_new_copy() {
    let pair = with_logged_follower().await;
    let (client, job) = (pair.through(0, "app").await, pair.direct("app").await);
    let columns = String::from_iter((0..16).map(|it| format!(", c{it} int DEFAULT 0")));
    let setup = format!("CREATE TABLE wide (id int PRIMARY KEY{columns}); {TABLE}");
    run(&client, &setup).await;
    run(&client, "INSERT INTO wide SELECT generate_series(1, 2000)").await;
    for it in 0..16 {
        run(&client, &format!("CREATE CACHE c{it} AS SELECT * FROM wide WHERE c{it} = $1")).await;
    }
    let total = "SELECT count(*), sum(id), sum(c0), sum(c15) FROM wide";
    run(&client, &format!("CREATE CACHE total AS {total}")).await;
    let copies = pair.copies();
    let changes = String::from_iter((0..16).map(|it| format!(", c{it} = c{it} + id % 7 + 1")));
    let flood = async {
        for n in 1.. {
            let moves = format!(
                "DELETE FROM wide WHERE id = {n}; INSERT INTO wide VALUES ({n} + 2000);
                 UPDATE wide SET id = CASE id WHEN {n} + 100 THEN -id ELSE id END{changes}"
            );
            run(&job, &moves).await;
            tokio::time::sleep(Duration::from_millis(60)).await;
        }
    };
    let watch = async {
        let tables = async || answer(&client, "SHOW tributary.tables").await;
        until("it to be detached", async || tables().await.contains("flood")).await;
        pair.expect_cached(&client, READ, "0").await;
    };
    tokio::select! {
        () = flood => {}
        () = watch => {}
    }
    // This waits for a statement that was left under way.
    run(&job, "").await;
    pair.agree(&client, total).await;
    assert_eq!(pair.copies(), copies);
}

#[tokio::test]
async fn small_tables_are_copied_by_the_same_sessions() {
    let pair = with_logged_follower().await;
    let client = pair.through(0, "app").await;
    let tables = (0..12).map(|it| format!("CREATE TABLE t{it} (id int PRIMARY KEY);"));
    let reads = Vec::from_iter((0..12).map(|it| format!("SELECT id FROM t{it}")));
    run(&client, &String::from_iter(tables)).await;
    run(&client, &format!("CREATE CACHE c AS {}", reads.join(" UNION ALL "))).await;
    let guards = pair.postgres.log().matches("DO $guard$").count();
    assert!(pair.copies() >= 12 && guards < 12, "{guards}");
}

#[tokio::test]
async fn a_role_or_a_schema_that_comes_or_goes_ends_no_kept_result() {
    let (pair, client) = with_blog().await;
    let (sql, mut n) = (unnative("SELECT name FROM users WHERE id = 1"), 0);
    let fills = || pair.cluster.metric(0, "tributary_kept_fills_total");
    let other = pair.through(0, "app").await;
    until("a result to outlast them", async || {
        expect_kept(&pair, &client, &sql, "(a)").await;
        let before = fills();
        n += 1;
        for change in [
            format!("CREATE ROLE lease{n} LOGIN IN ROLE pg_monitor; CREATE SCHEMA tenant{n}"),
            format!("CREATE FUNCTION pg_temp.f{n}() RETURNS int LANGUAGE sql AS 'SELECT 1'"),
            format!("DROP ROLE lease{n}; DROP SCHEMA tenant{n}"),
        ] {
            run(&other, &change).await;
            expect_kept(&pair, &client, &sql, "(a)").await;
        }
        fills() == before
    })
    .await;
}

#[tokio::test]
async fn a_new_role_of_an_old_name_gets_none_of_its_results() {
    let (pair, client) = with_blog().await;
    let setup = "CREATE ROLE staff; GRANT SELECT ON users TO PUBLIC; CREATE ROLE lease LOGIN IN ROLE staff;
        ALTER TABLE users ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON users TO staff USING (true)";
    run(&client, setup).await;
    let sql = unnative("SELECT name FROM users WHERE id = 1");
    expect_kept(&pair, &pair.through(0, "lease").await, &sql, "(a)").await;
    run(&client, "DROP ROLE lease").await;
    run(&client, "CREATE ROLE lease LOGIN").await;
    expect_kept(&pair, &pair.through(0, "lease").await, &sql, "").await;
}
