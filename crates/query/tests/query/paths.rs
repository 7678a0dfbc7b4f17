//! Which access paths queries get, and the limits on what they may use.

use tributary_query::MemoryTables;
use tributary_sql::Statement;

use crate::client::{Database, bind, define};
use crate::generate::SCHEMA;

const PLANS: &str = "
SELECT * FROM b WHERE id = $1 AND k < $2 ORDER BY k DESC LIMIT 5
Limit
  Look up b by key (id, k range), backwards, filtered

SELECT * FROM a WHERE id IN ($1, $2)
Look up a by key (id list)

SELECT * FROM a WHERE id BETWEEN 1 AND 100
Look up a by key (id list), filtered

SELECT * FROM a WHERE s = $1
Look up a by unique a_s_key, filtered

SELECT * FROM a WHERE x = $1 ORDER BY y LIMIT 3
Limit
  Top-k
    Look up a by index a_x, filtered

SELECT * FROM b JOIN a ON a.id = b.x WHERE b.id = $1 ORDER BY b.k LIMIT 5
Limit
  Lookup join
    Look up b by key (id)
    Look up a by key (id joined)

SELECT * FROM b, a WHERE a.id = b.id AND a.s = $1
Lookup join
  Look up a by unique a_s_key, filtered
  Look up b by key (id joined)

SELECT * FROM a LEFT JOIN (SELECT id, count(*) FROM b GROUP BY id) n USING (id) WHERE x = $1
Lookup left join
  Look up a by index a_x, filtered
  Aggregate
    Look up b by key (id joined)

SELECT * FROM a WHERE id IN (SELECT k FROM b WHERE id = $1)
Filter
  Exists
    Lookup by subquery
      Look up b by key (id)
      Look up a by key (id joined)
    Look up b by key (id, k)

SELECT * FROM a WHERE id = (SELECT max(k) FROM b WHERE id = $1)
Filter
  Scalar subquery
    Lookup by subquery
      Aggregate
        Limit
          Look up b by key (id), backwards, filtered
      Look up a by key (id joined)
    Aggregate
      Limit
        Look up b by key (id), backwards, filtered

SELECT * FROM a WHERE x = $1 AND id > $2 ORDER BY id LIMIT 3
Limit
  Look up a by index a_x (x, id range), in order, filtered

WITH top AS (SELECT * FROM a ORDER BY y LIMIT 3) SELECT id FROM top UNION ALL SELECT x FROM top
Union
  Evaluate once
    Limit
      Top-k
        Scan a on every shard
  Evaluate once
    Limit
      Top-k
        Scan a on every shard

SELECT * FROM a JOIN c ON c.k = a.y
Hash join
  Scan a on every shard
  Scan c on every shard

SELECT * FROM a WHERE EXISTS (SELECT FROM c WHERE c.k = a.y)
Filter
  Exists
    Scan a on every shard
    Filter
      Keep, hashed
        Scan c on every shard
";

#[test]
fn access_paths() {
    let catalog = define(SCHEMA);
    for case in PLANS.trim().split("\n\n") {
        let (sql, plan) = case.split_once('\n').unwrap();
        let Ok(Statement::Select { query, .. }) = bind(sql, &catalog) else { panic!("{sql}") };
        assert_eq!(MemoryTables::explain(&catalog, &query.rel).unwrap().join("\n"), plan, "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_what_is_kept_counts_against_memory() {
    let database = Database::start(0, SCHEMA).await;
    let mut client = database.connect(0);
    let wide = "SELECT repeat('x', 10000) || m || n AS s FROM generate_series(1, 200) m, generate_series(1, 200) n";
    assert_eq!(client.fails(wide).await, "53200");
    assert_eq!(client.ok(&format!("SELECT count(s) FROM ({wide}) w")).await, ["40000"]);
    assert_eq!(client.ok(&format!("{wide} ORDER BY s LIMIT 2")).await.len(), 2);
    let huge = "SELECT repeat('x', 10000000 + n) FROM generate_series(1, 100000) n";
    assert_eq!(client.fails(huge).await, "53200");
    client.ok("INSERT INTO b SELECT 1, n, 1 FROM generate_series(1, 5000) n").await;
    assert_eq!(client.fails("UPDATE b SET s = repeat('x', 10000000 + k)").await, "54000");
    let many = "INSERT INTO a (id) SELECT generate_series FROM generate_series(1, 300000)";
    assert_eq!(client.fails(&format!("{many} RETURNING id")).await, "54000");
}

#[tokio::test(start_paused = true)]
async fn a_long_query_lets_others_run_and_meets_its_deadline() {
    let database = Database::start(0, SCHEMA).await;
    let mut client = database.connect(0);
    let series = "generate_series(1, 10000)";
    let endless = format!("SELECT count(*) FROM {series} a, {series} b, {series} c");
    let clock = async {
        for _ in 0..100 {
            tokio::time::advance(std::time::Duration::from_millis(100)).await;
        }
    };
    assert_eq!(tokio::join!(client.fails(&endless), clock).0, "40001");
}

#[tokio::test(start_paused = true)]
async fn ambient_functions_and_the_cluster() {
    let schema = "CREATE TABLE t (id serial PRIMARY KEY, at timestamptz DEFAULT now(), u uuid DEFAULT gen_random_uuid())";
    let database = Database::start(0, schema).await;
    let mut client = database.connect(0);
    assert_eq!(client.fails("SELECT currval('t_id_seq')").await, "55000");
    assert_eq!(
        client.ok("BEGIN; INSERT INTO t DEFAULT VALUES; SELECT currval('t_id_seq')").await,
        ["1"]
    );
    tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    client.ok("INSERT INTO t (id) SELECT 10 + n FROM generate_series(1, 9) n; COMMIT").await;
    assert_eq!(client.ok("SELECT count(DISTINCT at), count(DISTINCT u) FROM t").await, ["1|10"]);
    client.ok("UPDATE t SET u = gen_random_uuid()").await;
    assert_eq!(
        client.ok("SELECT count(DISTINCT u), count(DISTINCT random()) FROM t").await,
        ["10|10"]
    );
    assert_eq!(client.ok("SELECT count(*) FROM tributary.nodes WHERE state = 'up'").await, ["3"]);
    let placed = "SELECT count(*) FROM t JOIN tributary.shards ON shard = tributary_shard_of(id) WHERE leader = ANY(replicas)";
    assert_eq!(client.ok(placed).await, ["10"]);
}
