//! How often a subquery that calls a volatile function is evaluated.
//!
//! A fresh UUID for each evaluation shows that without any luck: two are never the same.

use crate::client::{Client, Database};

async fn coupons() -> (Database, Client) {
    let ddl = "CREATE TABLE coupons (id int PRIMARY KEY, owner int, batch uuid)";
    let database = Database::start(1, ddl).await;
    let mut client = database.connect(0);
    client.ok("INSERT INTO coupons SELECT generate_series(1, 50)").await;
    (database, client)
}

/// Each statement must return so many different rows.
async fn expect_distinct(client: &mut Client, cases: &[(&str, usize)]) {
    let mut wrong = Vec::new();
    for (sql, expected) in cases {
        let mut rows = client.ok(sql).await;
        rows.sort();
        rows.dedup();
        wrong.extend((rows.len() != *expected).then_some((sql, rows.len())));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_random_sample_is_drawn_once() {
    let (_database, mut client) = coupons().await;
    let pick = "SELECT id FROM coupons ORDER BY random() LIMIT 3";
    let with = format!("WITH pick AS ({pick})");
    let update = "UPDATE coupons SET owner = 7";
    let cases = [
        (format!("{update} WHERE id IN ({pick}) RETURNING id"), 3),
        (format!("{with} {update} WHERE id IN (SELECT id FROM pick) RETURNING id"), 3),
        (format!("SELECT id FROM coupons WHERE id NOT IN ({pick})"), 47),
        (format!("SELECT id FROM coupons WHERE id = ANY({pick})"), 3),
        (format!("{with} SELECT id FROM coupons c WHERE EXISTS (SELECT FROM pick WHERE id = c.id)"), 3),
        (format!("SELECT id FROM coupons c WHERE EXISTS (SELECT FROM ({pick}) p WHERE id = c.id)"), 3),
        (format!("SELECT id FROM coupons c WHERE EXISTS (SELECT FROM ({pick}) p WHERE id = c.id LIMIT 1)"), 3),
        (format!("SELECT id FROM coupons c, LATERAL (SELECT FROM ({pick}) p WHERE id = c.id) x"), 3),
        ("SELECT id FROM coupons WHERE id IN (SELECT 1 + floor(random() * 50)::int)".into(), 1),
        // All the rows ask for the same one, which has passed or has not.
        (
            "SELECT count(*) % 50 FROM coupons WHERE id - id + 1 IN (SELECT id FROM coupons WHERE random() < 0.5) \
             UNION SELECT 0".into(),
            1,
        ),
    ];
    let cases: Vec<_> = cases.iter().map(|(sql, count)| (&**sql, *count)).collect();
    for _ in 0..5 {
        expect_distinct(&mut client, &cases).await;
    }
}

#[tokio::test(start_paused = true)]
async fn what_reads_no_outer_row_is_evaluated_once() {
    let (_database, mut client) = coupons().await;
    let cases = [
        (
            "WITH b AS (SELECT gen_random_uuid() id) \
             UPDATE coupons c SET batch = (SELECT b.id FROM b WHERE c.id > 0) RETURNING batch",
            1,
        ),
        (
            "WITH b AS (SELECT gen_random_uuid() id) \
             SELECT x.id FROM coupons c, LATERAL (SELECT b.id, c.owner FROM b) x",
            1,
        ),
        ("SELECT (SELECT (SELECT gen_random_uuid()) WHERE c.id > 0) FROM coupons c", 1),
        ("SELECT (SELECT u FROM gen_random_uuid() u WHERE c.id > 0) FROM coupons c", 1),
        // Once for each of the rows that it does read, though they are alike.
        (
            "SELECT y.id FROM generate_series(1, 3), LATERAL (SELECT NULL::int none, generate_series) g, \
             LATERAL (WITH b AS (SELECT gen_random_uuid() id, g.none) \
             SELECT (SELECT b.id FROM b WHERE c.id > 0) id FROM coupons c) y",
            3,
        ),
        // A join reads its other side again for each batch of the first.
        (
            "SELECT x.u FROM generate_series(1, 3000) n \
             LEFT JOIN (SELECT id, gen_random_uuid() u FROM coupons) x ON x.id = n - n + 1",
            1,
        ),
        (
            "SELECT count(*) FROM (SELECT floor(random() * 20) g FROM generate_series(1, 3000) GROUP BY 1) x \
             GROUP BY g",
            1,
        ),
    ];
    expect_distinct(&mut client, &cases).await;
}

#[tokio::test(start_paused = true)]
async fn what_reads_an_outer_row_is_evaluated_for_each() {
    let (_database, mut client) = coupons().await;
    let cases = [
        ("SELECT (SELECT gen_random_uuid() WHERE c.owner IS NULL) FROM coupons c", 50),
        ("SELECT x.u FROM coupons c, LATERAL (SELECT gen_random_uuid() u, c.owner) x", 50),
        ("SELECT (SELECT u FROM (SELECT gen_random_uuid() u) x WHERE c.id > 0) FROM coupons c", 50),
        (
            "SELECT (SELECT u FROM (SELECT gen_random_uuid()::text u) x WHERE u <> c.id::text) FROM coupons c",
            50,
        ),
        (
            "SELECT (SELECT gen_random_uuid() FROM coupons WHERE id <> c.id ORDER BY random() LIMIT 1) FROM coupons c",
            50,
        ),
        ("SELECT u FROM coupons c, concat(gen_random_uuid(), c.owner) u", 50),
        ("SELECT unnest(ARRAY[gen_random_uuid()]) FROM coupons", 50),
    ];
    expect_distinct(&mut client, &cases).await;
}
