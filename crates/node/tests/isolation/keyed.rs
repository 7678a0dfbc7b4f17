//! The short ways of statements that name one row, and of rows that have no key, end as the long ways do.

use tributary_fleet::Init;
use tributary_value::key::shard_hash;

use crate::common::start_with;
use crate::stage::tell_both;
use crate::wire::Connection;

const EMAILS: &str = "a UPDATE accounts SET email = 'e' || id";
const RAISE: &str = "b BEGIN; UPDATE accounts SET balance = balance + 5 WHERE email = 'e1'";
const BALANCES: &str = "c SELECT id, balance FROM accounts ORDER BY id";

#[tokio::test(start_paused = true)]
async fn an_update_by_a_unique_value_keeps_to_the_row_that_it_has_waited_for() {
    for (change, balances) in [
        ("UPDATE accounts SET balance = 1 WHERE email = 'e1'", "1|6 2|100"),
        ("UPDATE accounts SET id = 7 WHERE id = 1", "2|100 7|105"),
        (
            "UPDATE accounts SET email = 'x' WHERE id = 1; UPDATE accounts SET email = 'e1' WHERE id = 2",
            "1|100 2|100",
        ),
        (
            "DELETE FROM accounts WHERE id = 1; INSERT INTO accounts VALUES (1, 50, 'e1')",
            "1|50 2|100",
        ),
        (
            "DELETE FROM accounts WHERE id = 1; INSERT INTO accounts VALUES (3, 50, 'e1')",
            "2|100 3|50",
        ),
    ] {
        tell_both(&format!(
            "{EMAILS}
             a BEGIN; {change}
             {RAISE} => waits
             a COMMIT
             b …
             b COMMIT
             {BALANCES} => {balances}"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_by_a_unique_value_finds_the_row_that_has_just_taken_it() {
    tell_both(&format!(
        "{EMAILS}
         a UPDATE accounts SET email = 'x' WHERE id = 1; UPDATE accounts SET email = 'e1' WHERE id = 2
         {RAISE}
         b UPDATE accounts SET email = 'y' WHERE id = 2; INSERT INTO accounts VALUES (3, 0, 'e1')
         b UPDATE accounts SET balance = balance + 1 WHERE email = 'e1'; COMMIT
         {BALANCES} => 1|100 2|105 3|1"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn hot_rows_are_handed_on_by_a_primary_key_that_was_added_later() {
    let (_network, nodes) = start_with(1, Init { nodes: 3, shards: Some(1), replicas: 3 }).await;
    let mut client = Connection::to(&nodes[0]).await;
    client.ok("CREATE TABLE t (id int, n int); CREATE TABLE log (n int)").await;
    client.ok("INSERT INTO t VALUES (1, 0), (2, 0)").await;
    client.ok("ALTER TABLE t ADD PRIMARY KEY (id)").await;
    let clients = nodes.iter().cycle().take(9).map(async |node| {
        let mut client = Connection::to(node).await;
        for _ in 0..20 {
            for sql in [
                "BEGIN",
                "UPDATE t SET n = n + 1 WHERE id = 1",
                "INSERT INTO log VALUES (1)",
                "COMMIT",
            ] {
                client.ok(sql).await;
            }
        }
    });
    futures::future::join_all(clients).await;
    assert_eq!(
        client.ok("SELECT n, (SELECT sum(n) FROM log) FROM t WHERE id = 1").await,
        ["180|180"]
    );
    let takeovers = nodes.iter().map(|it| it.host.metrics().total("tributary_takeovers_total"));
    assert!(takeovers.sum::<f64>() > 90.0);
}

#[tokio::test(start_paused = true)]
async fn a_row_with_no_key_does_not_make_its_transaction_span_shards() {
    let (_network, nodes) = start_with(2, Init { nodes: 3, shards: Some(4), replicas: 3 }).await;
    let (mut client, cluster) = (Connection::to(&nodes[0]).await, &nodes[0].cluster);
    client.ok("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE log (id int)").await;
    client.ok("INSERT INTO t SELECT g, 0 FROM generate_series(1, 20) g").await;
    let mut shards = std::collections::BTreeSet::new();
    for id in 1..=20 {
        let since = cluster.newest().0;
        client.ok(&format!("BEGIN; UPDATE t SET n = 1 WHERE id = {id}; INSERT INTO log VALUES ({id}), ({id}); COMMIT")).await;
        let mut frames =
            (since + 1..=cluster.newest().0).map(|it| cluster.frame(tributary_epoch::Epoch(it)));
        assert!(frames.all(|it| it.unwrap().decisions.is_empty()), "{id}");
        shards.insert(cluster.membership().shard_of(shard_hash(&tributary_value::Value::Int(id))));
    }
    assert_eq!(shards.len(), 4);
    assert_eq!(client.ok("SELECT count(*), sum(id) FROM log").await, ["40|420"]);
}

#[tokio::test(start_paused = true)]
async fn a_read_by_key_gives_what_its_plan_would() {
    let (_network, nodes) = start_with(3, Init { nodes: 3, shards: Some(2), replicas: 3 }).await;
    let mut client = Connection::to(&nodes[0]).await;
    client.ok("CREATE TABLE t (a int, b numeric, c char(3), v text, PRIMARY KEY (a, b, c))").await;
    client.ok("INSERT INTO t SELECT g % 3, g % 2 * 1.50, 'x' || g % 5, g FROM generate_series(1, 20) g").await;
    client.ok("ALTER TABLE t ADD w int DEFAULT 7").await;
    client
        .ok("BEGIN; DELETE FROM t WHERE v = '3'; UPDATE t SET v = 'own', w = 8 WHERE a = 1")
        .await;
    let mut found = 0;
    for a in ["0", "1", "2::bigint", "5000000000", "1.0", "NULL"] {
        for b in ["0", "1.5", "1.500", "1.5::float"] {
            for (c, rest) in [
                ("'x1'", ""),
                ("'x3 '", "LIMIT 1"),
                ("'x4'::text", "LIMIT 21"),
                ("'x1'", "LIMIT 0"),
            ] {
                let sql = |more| {
                    format!(
                        "SELECT w, v, b, v, c FROM t WHERE c = {c} AND a = {a} AND b = {b} {more} {rest}"
                    )
                };
                let rows = client.ok(&sql("")).await;
                assert_eq!(rows, client.ok(&sql("AND w > 0")).await, "{}", sql(""));
                found += rows.len();
            }
        }
    }
    assert!(found > 20, "{found}");
}
