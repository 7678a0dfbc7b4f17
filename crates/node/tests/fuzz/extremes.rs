//! What the generator stays away from: queries of extreme size, values at the ends of their types,
//! and expressions that fail. Here the uncached answer is the oracle.

use tokio::runtime::Builder;

use crate::client::Reply;
use crate::run::Cluster;
use crate::script::{Role, Script, Step};

/// What a node's workers have.
const STACK_BYTES: usize = 16 << 20;

fn list(count: usize, separator: &str, item: &str) -> String {
    let item = |i: usize| item.replace('#', &(i + 1).to_string()).replace('@', &i.to_string());
    (0..count).map(item).collect::<Vec<_>>().join(separator)
}

fn queries(n: usize) -> Vec<String> {
    let nest = |open: &str, close: &str| {
        format!("{}SELECT a, b FROM t{}", open.repeat(n), close.repeat(n))
    };
    let chain = |body: &str| {
        let steps = list(n, "", &format!(", c# AS ({body})"));
        format!("WITH c0 AS (SELECT a, b FROM t){steps} SELECT * FROM c{n}")
    };
    let joins = |join: &str| format!("SELECT t{n}.a FROM t t0 {}", list(n, " ", join));
    vec![
        nest("SELECT a, b FROM (", ") s ORDER BY b, a LIMIT 2"),
        nest("SELECT DISTINCT a, b FROM (", ") s"),
        nest("SELECT a, b + b - b AS b FROM (", ") s"),
        nest("SELECT a, max(b + b - b) AS b FROM (", ") s GROUP BY a"),
        nest("SELECT DISTINCT ON (a) a, b FROM (", ") s WHERE b > 0 ORDER BY a, b"),
        nest("SELECT a, b FROM t WHERE (a, b) IN (", ")"),
        nest("SELECT a, b FROM t WHERE (a, b) NOT IN (", ")"),
        nest("SELECT a, b FROM t o WHERE EXISTS (", " WHERE a = o.b)").replace(") WHERE", ") AND"),
        nest("SELECT t.a, s.b FROM t LEFT JOIN (", ") s ON s.a = t.b"),
        nest("", " UNION SELECT b, a FROM t"),
        nest("", " EXCEPT SELECT b, a FROM t"),
        chain("SELECT x.a, y.b FROM c@ x JOIN c@ y ON y.a = x.a"),
        chain("SELECT * FROM c@ UNION SELECT * FROM c@"),
        chain("SELECT DISTINCT a, b % 7 + b % 5 - b % 3 AS b FROM c@") + " WHERE b = 1",
        chain("SELECT a, b + b - b AS b FROM c@ UNION ALL SELECT 7, 7") + " WHERE b = 1",
        chain("SELECT a, (((((((b + 1) + 1) + 1) + 1) + 1) + 1) + 1) + 1 AS b FROM c@"),
        joins("JOIN t t# ON t#.a = t@.b"),
        joins("LEFT JOIN t t# ON t#.b = t@.a AND t#.a = t@.b") + " ORDER BY t0.b, t0.a LIMIT 1",
        joins("FULL JOIN t t# ON t#.a = t@.a"),
        format!("SELECT {} FROM t", list(n, ", ", "(SELECT min(b) + # FROM t u WHERE u.a = t.b)")),
        format!("SELECT {} FROM t", list(n, ", ", "min(b + #), max(a + #)")),
        format!("SELECT {} FROM t GROUP BY a", list(n, ", ", "count(*) FILTER (WHERE b > #)")),
        format!("SELECT a FROM t ORDER BY {}, a LIMIT 1", list(n, ", ", "b % # DESC")),
        format!("SELECT a FROM t WHERE {}", list(n, " OR ", "a = # AND b = @")),
        format!("SELECT FROM t WHERE {}", list(n, " AND ", "b + # = ANY(ARRAY[a, #, b + #])")),
        list(n, " UNION ALL ", "SELECT a + # FROM t"),
    ]
}

const EDGE_QUERIES: &[&str] = &[
    "SELECT sum(n), avg(n), min(n), max(n) FROM e WHERE k = 1",
    "SELECT k, sum(n) FROM e GROUP BY k ORDER BY 2 DESC, k LIMIT 1",
    "SELECT id, sum(n), avg(n) FROM e GROUP BY id",
    "SELECT f + 0, count(*) FROM e GROUP BY f",
    "SELECT sum(f), min(f) + 0, max(f) + 0 FROM e",
    "SELECT x.id, y.id FROM e x JOIN e y ON y.f = x.f AND y.t = x.t WHERE x.k = 1",
    "SELECT x.id, y.id FROM e x JOIN e y ON y.n = x.n + 0.0 WHERE x.k = 1",
    "SELECT id FROM e ORDER BY f DESC, t, n, id LIMIT 1",
    "SELECT k, id, n + 1 FROM e WHERE k = 1",
    "SELECT id FROM e WHERE k = 1 AND n <> 0 AND 6 / n > 1",
    "SELECT sum(6 / n) FILTER (WHERE n <> 0), max(6 / n) FILTER (WHERE n <> 0) FROM e",
    "SELECT id FROM (SELECT id, 6 / n AS r FROM e WHERE n <> 0) s WHERE r = 2 ORDER BY r, id LIMIT 2",
    "SELECT id FROM e WHERE k = 1 ORDER BY 6 / n, id LIMIT 9223372036854775807 OFFSET 1",
    "SELECT (SELECT id FROM e WHERE n = 0)",
    "SELECT id FROM e ORDER BY n + id, k, id LIMIT 1",
    "SELECT id FROM e WHERE k = 1 ORDER BY 6 / n DESC, id LIMIT 1",
    "SELECT sum(n + id), count(n * 2) FILTER (WHERE k = 2) FROM e",
    "SELECT id FROM e WHERE k = 1 OR n = 3 ORDER BY id, k LIMIT 9223372036854775807 OFFSET 1",
];
const EDGE_WRITES: &[&str] = &[
    "INSERT INTO e VALUES (1, 1, 9223372036854775807, 'NaN', 'infinity')",
    "INSERT INTO e VALUES (1, 2, 9223372036854775807, 'NaN', 'infinity'), (2, 1, 3, 0, 'epoch')",
    "INSERT INTO e VALUES (1, 3, 0, '-0', 'epoch'), (2, 2, 0, 'infinity', '-infinity')",
    "UPDATE e SET n = -n - 1, f = -f WHERE n <> 0",
    "DELETE FROM e WHERE n = 0",
    "DELETE FROM e WHERE k = 1 AND id = 1",
    "UPDATE e SET n = 3, f = 1",
];

async fn start() -> Cluster {
    Cluster::start(&Script { seed: 0, nodes: 1, cache_memory: 64 << 20, steps: Vec::new() }).await
}

async fn attempt(cluster: &mut Cluster, sql: &str) -> Reply {
    let (role, args) = (Role::Change, Vec::new());
    let step =
        Step { role, sql: sql.into(), args, is_binary: false, node: 0, query: None, now: None };
    let mut reply = cluster.run(&step).await;
    reply.rows.sort();
    reply
}

/// It may only be refused as too complex.
async fn run(cluster: &mut Cluster, sql: &str) -> Reply {
    let reply = attempt(cluster, sql).await;
    assert!(reply.state().is_none_or(|state| state.starts_with("54")), "{reply}: {sql}");
    reply
}

#[tokio::test(start_paused = true)]
async fn edge_values_and_errors_come_and_go() {
    let cluster = &mut start().await;
    let columns = "k int, id int, n bigint, f float8, t timestamp";
    run(cluster, &format!("CREATE TABLE e ({columns}, PRIMARY KEY (k, id))")).await;
    for (index, sql) in EDGE_QUERIES.iter().enumerate() {
        run(cluster, &format!("CREATE CACHE c{index} AS {sql}")).await;
    }
    for write in EDGE_WRITES {
        run(cluster, write).await;
        for sql in EDGE_QUERIES {
            let cached = attempt(cluster, sql).await;
            let uncached = attempt(cluster, &format!("SELECT * FROM ({sql}) s OFFSET 0")).await;
            let is_same = (&cached.rows, cached.state()) == (&uncached.rows, uncached.state());
            assert!(is_same, "after {write}, {sql} gives {cached} and not {uncached}");
        }
    }
}

async fn try_each_size() {
    let cluster = &mut start().await;
    run(cluster, "CREATE TABLE t (a int PRIMARY KEY, b int)").await;
    run(cluster, "INSERT INTO t VALUES (1, 1), (2, 1)").await;
    for n in [2, 7, 13, 28, 60, 120, 800] {
        for (index, sql) in queries(n).iter().enumerate() {
            if let Some((_, why)) = run(cluster, &format!("CREATE CACHE c AS {sql}")).await.error {
                assert!(n > 2, "{why}: {sql}");
                continue;
            }
            run(cluster, sql).await;
            run(cluster, "UPDATE t SET b = 3 - b WHERE a = 2").await;
            let cached = run(cluster, sql).await;
            run(cluster, "DROP CACHE c").await;
            let uncached = run(cluster, sql).await;
            assert!(
                cached.rows == uncached.rows,
                "query {index} at {n}: {cached} is not {uncached}"
            );
        }
    }
}

#[test]
fn no_size_of_query_stops_a_node() {
    let simulated = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
    thread.spawn(move || simulated.block_on(try_each_size())).unwrap().join().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_recursion_stops_at_its_limit_once_a_write_makes_a_cycle() {
    let cluster = &mut start().await;
    run(cluster, "CREATE TABLE t (id int PRIMARY KEY, parent int)").await;
    run(cluster, "INSERT INTO t VALUES (1, NULL), (2, 1)").await;
    let sql = "WITH RECURSIVE up AS (SELECT * FROM t WHERE id = 2
        UNION ALL SELECT t.* FROM t JOIN up ON t.id = up.parent) TABLE up";
    assert_eq!(run(cluster, sql).await.rows.len(), 2);
    run(cluster, "UPDATE t SET parent = 2 WHERE id = 1").await;
    let reply = attempt(cluster, sql).await.to_string();
    assert!(reply.contains("did not end within 10000 levels"), "{reply}");
}
