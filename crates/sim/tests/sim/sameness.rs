//! Queries that must give the same with a cache as without.

use crate::stage::Stage;

/// The rows, or the error's code.
async fn outcome(stage: &Stage, sql: &str) -> String {
    stage.try_on(0, sql).await.unwrap_or_else(|error| error.state.as_str().into())
}

/// The `writes` are made once the cache is.
async fn expect(stage: &Stage, (sql, argument): (&str, &str), writes: &str, expected: &str) {
    let read = format!("PREPARE p AS {sql}; EXECUTE p({argument})");
    stage.run(&format!("CREATE CACHE c AS {sql}; {writes}")).await;
    let misses = stage.total(crate::stage::MISSES);
    assert_eq!(outcome(stage, &read).await, expected, "cached: {read}");
    assert!(stage.total(crate::stage::MISSES) > misses, "no cache serves {read}");
    stage.run("DROP CACHE c").await;
    assert_eq!(outcome(stage, &read).await, expected, "uncached: {read}");
}

#[tokio::test(start_paused = true)]
async fn a_set_in_a_select_list_keeps_its_order() {
    let stage = Stage::new().await;
    stage.run("CREATE TABLE posts (id int PRIMARY KEY, tags text[])").await;
    stage.run("INSERT INTO posts VALUES (1, '{Zeta,Alpha,Mid}')").await;
    for (sql, expected) in [
        ("SELECT ARRAY(SELECT lower(unnest(tags))) FROM posts WHERE id = $1", "{zeta,alpha,mid}"),
        ("SELECT (SELECT unnest(tags) LIMIT 1) FROM posts WHERE id = $1", "Zeta"),
        ("SELECT ARRAY(SELECT unnest(tags) OFFSET 1) FROM posts WHERE id = $1", "{Alpha,Mid}"),
        ("SELECT generate_series(3, $1, -1)", "3 2 1"),
        ("SELECT unnest('{3,1,2}'::int[]) FROM posts WHERE id = $1", "3 1 2"),
    ] {
        expect(&stage, (sql, "1"), "SELECT 1", expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_stored_group_is_spelled_as_one_of_its_rows() {
    let stage = Stage::new().await;
    let columns = "sale numeric(8,2), list numeric(10,4), short char(4), long char(6)";
    stage
        .run(&format!("CREATE TABLE offers (shop int, id int, {columns}, PRIMARY KEY (shop, id))"))
        .await;
    let respell = "DELETE FROM offers; INSERT INTO offers VALUES (1, 1, 5, NULL, 'x', NULL);
        INSERT INTO offers VALUES (1, 2, NULL, 5, NULL, 'x'); DELETE FROM offers WHERE id = 1";
    for (group, expected) in [
        ("coalesce(sale, list)", "5.0000,1"),
        ("greatest(sale, list)", "5.0000,1"),
        ("CASE WHEN sale IS NULL THEN list ELSE sale END", "5.0000,1"),
        ("coalesce(short, long)", "x     ,1"),
    ] {
        let sql = format!("SELECT {group}, count(*) FROM offers WHERE shop = $1 GROUP BY 1");
        expect(&stage, (&sql, "1"), respell, expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_min_or_max_take_the_same_spelling() {
    let stage = Stage::new().await;
    stage.run("CREATE TABLE o (id int PRIMARY KEY, shop int, v numeric)").await;
    for rows in ["(1, 3, 1.0), (2, 3, 1.00)", "(1, 3, 1.00), (2, 3, 1.0)"] {
        for columns in ["max(v) v", "min(v) v", "max(v) v, min(v) w, count(*)"] {
            let of = |shop| format!("(SELECT v::text FROM b WHERE {shop} = $1)");
            let with = format!("WITH b AS (SELECT shop, {columns} FROM o GROUP BY shop)");
            let sql =
                format!("{with} SELECT {} = {} FROM o WHERE shop = $1", of("shop + 0"), of("shop"));
            expect(
                &stage,
                (&sql, "3"),
                &format!("DELETE FROM o; INSERT INTO o VALUES {rows}"),
                "t t",
            )
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_cache_adds_no_error_and_loses_none() {
    let stage = Stage::new().await;
    stage.run("INSERT INTO threads SELECT n, 1, n FROM generate_series(1, 8) n").await;
    stage
        .run(
            "INSERT INTO users VALUES (5, 'ann'); INSERT INTO votes VALUES (1, 10), (5, 0), (5, 1)",
        )
        .await;
    let page = |column| {
        format!(
            "SELECT id, (SELECT {column} FROM votes WHERE thread = t.id) FROM threads t \
             WHERE author = $1 ORDER BY id LIMIT 2"
        )
    };
    let by_name_or_id =
        "SELECT id FROM users WHERE name = $1 OR ($1 ~ '^[0-9]+$' AND id = $1::int)";
    let unseen_sum = "SELECT CASE WHEN count(*) < 3 THEN sum(score * 500000000) END FROM threads WHERE author = $1";
    for (read, expected) in [
        ((&*page("voter"), "1"), "1,10 2,null"),
        ((&*page("max(100 / voter)"), "1"), "1,10 2,null"),
        ((by_name_or_id, "'ann'"), "5"),
        ((unseen_sum, "1"), "22003"),
    ] {
        expect(&stage, read, "SELECT 1", expected).await;
    }
}
