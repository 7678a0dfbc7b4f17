//! Rows that tie under a `LIMIT`. Any of them may be taken, but it must be the same ones throughout.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tributary_schema::Catalog;

use crate::stage::Stage;

fn words(rows: &str) -> Vec<&str> {
    rows.split_whitespace().collect()
}

#[tokio::test(start_paused = true)]
async fn the_best_two_of_a_group_stay_two_through_writes() {
    let stage = Stage::new().await;
    let subqueries = [
        "SELECT id FROM threads WHERE author = t.author ORDER BY score DESC LIMIT 2",
        "SELECT id FROM threads WHERE author = t.author AND score > -1 - t.author LIMIT 2",
        "SELECT b.id FROM threads b JOIN users u ON u.id = b.author WHERE u.id = t.author \
         ORDER BY b.score DESC LIMIT 2",
        "SELECT id FROM threads WHERE author = t.author OR score = t.author + 1 \
         ORDER BY score DESC LIMIT 2",
    ];
    let queries =
        subqueries.map(|it| format!("SELECT id FROM threads t WHERE author = $1 AND id IN ({it})"));
    for (number, query) in queries.iter().enumerate() {
        stage.run(&format!("CREATE CACHE c{number} AS {query}")).await;
    }
    for author in 1..6 {
        stage.run(&format!("INSERT INTO users VALUES ({author}, '')")).await;
        let (mut rng, mut present) = (StdRng::seed_from_u64(author), BTreeSet::new());
        for _ in 0..25 {
            let id = 100 * author + rng.random_range(1..=12);
            match present.insert(id) || !present.remove(&id) {
                true => stage.run(&format!("INSERT INTO threads VALUES ({id}, {author}, 0)")).await,
                false => stage.run(&format!("DELETE FROM threads WHERE id = {id}")).await,
            };
            for query in &queries {
                let rows = stage.run(&query.replace("$1", &author.to_string())).await;
                assert_eq!(words(&rows).len(), present.len().min(2), "{query}: {rows}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn pages_of_tied_rows_show_each_once() {
    let stage = Stage::new().await;
    stage.run("INSERT INTO threads SELECT n, 1 + n % 2, 0 FROM generate_series(1, 60) n").await;
    stage.run("INSERT INTO follows VALUES (1, 1), (1, 2)").await;
    stage
        .run(
            "INSERT INTO votes SELECT n, v FROM generate_series(1, 60) n, unnest('{1,2}'::int[]) v",
        )
        .await;
    for (rows, count) in [
        ("SELECT id FROM threads WHERE author = $1 ORDER BY score DESC", 30),
        ("SELECT id FROM threads WHERE author = $1 OR author = $1 + 1 ORDER BY score DESC", 60),
        (
            "SELECT t.id FROM follows f JOIN threads t ON t.author = f.followee \
             WHERE f.follower = $1 ORDER BY t.score DESC",
            60,
        ),
        (
            "SELECT t.id, v.voter FROM threads t JOIN votes v ON v.thread = t.id \
             WHERE t.author = $1 ORDER BY t.score DESC",
            60,
        ),
        (
            "SELECT id FROM threads t WHERE author = $1 \
             ORDER BY (SELECT count(*) FROM votes WHERE thread = t.id) DESC",
            30,
        ),
        (
            "SELECT id, score FROM threads WHERE author = $1 \
             UNION ALL SELECT id, score FROM threads WHERE author = $1 + 1 ORDER BY score DESC",
            60,
        ),
        (
            "SELECT score, id FROM threads WHERE author = $1 \
             UNION SELECT score, id FROM threads WHERE author = $1 + 1 ORDER BY score DESC",
            60,
        ),
    ] {
        stage.run(&format!("CREATE CACHE c AS {rows} LIMIT 5 OFFSET $2")).await;
        let mut seen = BTreeSet::new();
        for offset in (0..count).step_by(5) {
            let page = format!("{rows} LIMIT 5 OFFSET $2");
            let args = [1, offset as i64].map(tributary_value::Value::Int);
            seen.extend(stage.fleet.connect(0).unwrap().execute(&page, &args).await.unwrap().rows);
        }
        assert_eq!(seen.len(), count, "{rows}");
        stage.run("DROP CACHE c").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_subquery_that_is_read_twice_has_the_same_rows_both_times() {
    const PAGE: &str =
        "SELECT id, author, words FROM posts WHERE board = $1 ORDER BY score DESC LIMIT 3";
    const BY_VOTES: &str = "SELECT p.id, p.author FROM posts p LEFT JOIN votes v ON v.thread = p.id \
        WHERE board = $1 GROUP BY p.id ORDER BY count(v.voter) DESC LIMIT 3";
    const UNION: &str = "SELECT * FROM (SELECT id, author FROM posts WHERE board = $1 \
        UNION ALL SELECT id, author FROM posts WHERE board = $1 + 1) both_boards LIMIT 3";
    const AUTHORS: &str = "SELECT count(u.name) = 3 AND min(top.id) > 0 FROM top LEFT JOIN \
        (SELECT * FROM users WHERE id IN (SELECT author FROM top)) u ON u.id = top.author";
    const SAME_BEST: &str =
        "SELECT (SELECT max(id) FROM best) = (SELECT id FROM best WHERE board = $1)";
    let stage = Stage::new().await;
    stage
        .run(
            "CREATE TABLE posts (id int PRIMARY KEY, board int, author int, score int, words int);
             CREATE INDEX ON posts (board);
             INSERT INTO users SELECT n, 'name' FROM generate_series(1, 9) n;
             INSERT INTO votes SELECT n, 1 FROM generate_series(1, 9) n;
             INSERT INTO posts SELECT n, 1, 10 - n, 0, 100 - n FROM generate_series(1, 9) n",
        )
        .await;
    let best = "WITH best AS (SELECT DISTINCT ON (board) board, id FROM posts";
    let mut wrong = Vec::new();
    for query in [
        format!("WITH top AS ({PAGE}) {AUTHORS}"),
        format!("WITH top AS ({BY_VOTES}) {AUTHORS}"),
        format!("WITH top AS ({UNION}) {AUTHORS}"),
        format!("WITH top AS (SELECT id, author FROM posts WHERE board = $1 OFFSET 6) {AUTHORS}"),
        format!(
            "SELECT count(*) = coalesce(max(total), 0) FROM \
             (SELECT id, count(*) OVER () AS total FROM ({PAGE}) page WHERE words > 93) counted WHERE id > 0"
        ),
        format!("SELECT count(*) = 9 FROM ({PAGE}) page FULL JOIN posts p ON p.words = page.words"),
        format!("{best} ORDER BY board, score DESC) {SAME_BEST}"),
        format!("{best}) {SAME_BEST}"),
        // Each outer row has a `top` of its own.
        "SELECT bool_and((WITH top AS (SELECT id FROM posts WHERE id >= p.id ORDER BY id LIMIT 2) \
         SELECT min(id) = p.id AND (SELECT min(id) FROM top) = p.id FROM top)) \
         FROM posts p WHERE board = $1"
            .into(),
    ] {
        let read = query.replace("$1", "1");
        let uncached = stage.run(&read).await;
        let cached = stage.run(&format!("CREATE CACHE c AS {query}; {read}")).await;
        stage.run("DROP CACHE c").await;
        wrong.extend((uncached != "t" || cached != "t").then_some((query, uncached, cached)));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_limit_that_a_plan_runs_again_takes_the_same_rows() {
    // The order of this join's rows depends on how its scan is cut into batches.
    const JOBS: &str = "SELECT j.id FROM jobs j JOIN users u ON u.id = j.owner";
    let stage = Stage::new().await;
    stage
        .run(
            "CREATE TABLE jobs (id int PRIMARY KEY, owner int, queue int);
             INSERT INTO users SELECT n, 'name' FROM generate_series(1, 3000) n;
             INSERT INTO jobs SELECT n, 1 + n * 7 % 3000, 0 FROM generate_series(1, 3000) n",
        )
        .await;
    let mut wrong = Vec::new();
    for query in [
        format!("SELECT count(*) = 10 FROM jobs WHERE id IN ({JOBS} LIMIT 10)"),
        format!("SELECT count(*) = 10 FROM jobs WHERE id IN ({JOBS} ORDER BY queue LIMIT 10)"),
        format!(
            "SELECT count(DISTINCT (SELECT max(id) FROM ({JOBS} WHERE queue = n / 99 LIMIT 10) few)) = 1 \
             FROM generate_series(1, 12) n"
        ),
        String::from(
            "SELECT count(DISTINCT (SELECT id FROM (SELECT DISTINCT ON (queue) j.id, queue FROM jobs j \
             JOIN users u ON u.id = j.owner) best WHERE queue + id > -n)) = 1 FROM generate_series(1, 4) n",
        ),
        format!(
            "SELECT (SELECT count(few.id) = 10 FROM generate_series(1, 3000) n LEFT JOIN \
             (users p JOIN ({JOBS} LIMIT 10) few ON few.id = p.id) ON p.id = n)"
        ),
    ] {
        let answer = stage.run(&query).await;
        wrong.extend((answer != "t").then_some((query, answer)));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
    stage.run(&format!("DELETE FROM jobs WHERE id IN ({JOBS} LIMIT 10)")).await;
    stage.expect("SELECT count(*) FROM jobs", "2990").await;
}

#[tokio::test(start_paused = true)]
async fn a_limit_that_is_kept_holds_only_what_is_read_of_it() {
    let stage = Stage::new().await;
    // Its bodies are more than a statement may hold.
    stage
        .run(
            "CREATE TABLE posts (owner int, id int, PRIMARY KEY (owner, id));
             INSERT INTO users SELECT n, 'name' FROM generate_series(1, 16) n;
             INSERT INTO posts SELECT 1 + n % 16, n FROM generate_series(1, 8000) n",
        )
        .await;
    stage.run("ALTER TABLE posts ADD body text DEFAULT repeat('x', 60000)").await;
    let mut wrong = Vec::new();
    for query in [
        "SELECT count(*) = 16 FROM users WHERE id IN (SELECT owner FROM posts LIMIT 8000)",
        "SELECT count(*) = 16 FROM users WHERE id IN \
         (SELECT DISTINCT ON (owner) id FROM posts ORDER BY owner, id)",
        "SELECT count(few.id) = 8000 FROM generate_series(1, 16) n LEFT JOIN \
         (users u JOIN (SELECT * FROM posts LIMIT 8000) few ON few.owner = u.id) ON u.id = n",
        // Each copy reads another column.
        "WITH few AS (SELECT * FROM posts LIMIT 8000) \
         SELECT (SELECT count(owner) FROM few) + (SELECT count(id) FROM few) = 16000",
    ] {
        let answer = stage.run(query).await;
        wrong.extend((answer != "t").then_some((query, answer)));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_distinct_on_agree_among_equal_values_that_print_differently() {
    let (stage, mut wrong) = (Stage::new().await, Vec::new());
    // With the second key, one copy meets its rows in the order that it wants.
    for key in ["id", "shop, price, id"] {
        stage
            .run(&format!(
                "CREATE TABLE offers (id int, shop int, price numeric, fee float8, term interval,
                     PRIMARY KEY ({key}));
                 CREATE INDEX ON offers (shop);
                 INSERT INTO offers SELECT n, n % 5, round(1.0, 12 - n / 5),
                     (CASE WHEN n / 5 % 2 = 0 THEN '-0' ELSE '0' END)::float8,
                     (CASE WHEN n / 5 % 2 = 0 THEN '1 day' ELSE '24 hours' END)::interval
                 FROM generate_series(0, 59) n"
            ))
            .await;
        for (column, shop) in ["price", "fee", "term"].iter().flat_map(|it| [(it, 0), (it, 3)]) {
            let query = format!(
                "WITH best AS (SELECT DISTINCT ON (shop) * FROM offers ORDER BY shop) \
                 SELECT (SELECT {column}::text FROM best WHERE shop + 0 = {shop}) \
                 = (SELECT {column}::text FROM best WHERE shop = {shop})"
            );
            let answer = stage.run(&query).await;
            wrong.extend((answer != "t").then_some((key, query, answer)));
        }
        stage.run("DROP TABLE offers").await;
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_correlated_limit_over_a_join_holds_few_wide_rows() {
    let stage = Stage::new().await;
    stage
        .run(
            "CREATE TABLE posts (owner int, id int, PRIMARY KEY (owner, id));
             INSERT INTO users VALUES (1, 'name');
             INSERT INTO posts SELECT 1, n FROM generate_series(1, 1024) n",
        )
        .await;
    let query = "SELECT length((SELECT body FROM (SELECT id, repeat('x', 300000) body FROM posts \
                 WHERE owner = n) p JOIN users u ON u.id = p.id LIMIT 1)) FROM generate_series(1, 1) n";
    stage.expect(query, "300000").await;
}

#[tokio::test(start_paused = true)]
async fn a_cache_with_an_older_versions_plan_is_planned_again() {
    const TOP: &str = "SELECT id FROM users WHERE name = $1 ORDER BY id LIMIT 2";
    const COUNT: &str = "SELECT count(*) FROM users WHERE name = $1";
    let stage = Stage::new().await;
    stage.run("INSERT INTO users SELECT n, 'a' FROM generate_series(1, 9) n").await;
    stage.run(&format!("CREATE CACHE top AS {TOP}; CREATE CACHE total AS {COUNT}")).await;
    let cluster = stage.fleet.node(0).unwrap().cluster;
    let mut older = Catalog::clone(&cluster.catalog());
    let total = older.cache_named("total").unwrap().id;
    let top = older.cache_named("top").unwrap().id;
    Arc::make_mut(older.caches.get_mut(&top).unwrap()).plan.ranking.offset =
        Some(tributary_value::Expr::Const(tributary_value::Value::Int(1)));
    older.doubts.planned_by = 0;
    cluster.swap_catalog(older.version, older).await.unwrap();

    for _ in 0..20 {
        stage.expect(&TOP.replace("$1", "'a'"), "1 2").await;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    stage.expect("SELECT hits > 0 FROM tributary.caches WHERE name = 'top'", "t").await;
    assert_eq!(cluster.catalog().cache_named("total").unwrap().id, total, "it was right as it was");
}

#[tokio::test(start_paused = true)]
async fn of_the_plans_that_knew_no_nan_only_those_that_total_numerics_are_made_again() {
    let stage = Stage::new().await;
    stage.run("CREATE TABLE sales (id int PRIMARY KEY, shop int, price numeric(9,2))").await;
    stage.run("INSERT INTO sales VALUES (1, 1, 2.5)").await;
    for total in ["sum", "count"] {
        let query = format!("SELECT {total}(price) FROM sales WHERE shop = $1");
        stage.run(&format!("CREATE CACHE by_{total} AS {query}")).await;
    }
    let cluster = stage.fleet.node(0).unwrap().cluster;
    let mut older = Catalog::clone(&cluster.catalog());
    let [sum, count] = ["by_sum", "by_count"].map(|name| older.cache_named(name).unwrap().id);
    for id in [sum, count] {
        Arc::make_mut(older.caches.get_mut(&id).unwrap()).plan.ranking.offset =
            Some(tributary_value::Expr::Const(tributary_value::Value::Int(0)));
    }
    older.doubts.planned_by = 1;
    cluster.swap_catalog(older.version, older).await.unwrap();

    stage.run("INSERT INTO sales VALUES (2, 1, 'NaN')").await;
    for _ in 0..20 {
        stage.expect("SELECT sum(price) FROM sales WHERE shop = 1", "NaN").await;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    stage.expect("SELECT hits > 0 FROM tributary.caches WHERE name = 'by_sum'", "t").await;
    assert_ne!(cluster.catalog().cache_named("by_sum").unwrap().id, sum);
    assert_eq!(cluster.catalog().cache_named("by_count").unwrap().id, count);
}
