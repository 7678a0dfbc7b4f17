//! Ordinary statements cost in proportion to their tables. Cost is counted in steps of the meter, and not timed.

use tributary_value::meter;

use crate::corners::{change, script};
use crate::run::Cluster;

const SIZES: [usize; 2] = [200, 2000];

/// The steps of each statement, with so many `rows` for each `#`.
async fn costs(rows: usize, statements: &[String]) -> Vec<u64> {
    let mut cluster = Cluster::start(&script(Vec::new())).await;
    let setup = "CREATE TABLE a (id int PRIMARY KEY, k int, v int); CREATE TABLE b (k int, v int);
        INSERT INTO a SELECT i, i / 3, i FROM generate_series(1, #) i;
        INSERT INTO b SELECT i, nullif(i % 2, 0) * i FROM generate_series(1, # / 2) i";
    let mut costs = Vec::new();
    for sql in [setup].into_iter().chain(statements.iter().map(String::as_str)) {
        let before = meter::taken();
        let reply = cluster.run(&change(&sql.replace('#', &rows.to_string()))).await;
        assert_eq!(reply.error, None, "{sql:.200}");
        costs.push(meter::taken() - before);
    }
    cluster.shut_down();
    costs.split_off(1)
}

/// Ten times the rows may cost up to twice that much more. They must cost more, or else nothing was counted.
async fn check_linear(statements: impl Fn(usize) -> Vec<String>) {
    let [few, many] = SIZES;
    let (small, large) = (costs(few, &statements(few)).await, costs(many, &statements(many)).await);
    let all = statements(few).into_iter().zip(small.into_iter().zip(large));
    let wrong =
        Vec::from_iter(all.filter(|(_, (small, large))| !(3 * small..20 * small).contains(large)));
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test(start_paused = true)]
async fn what_stays_the_same_in_a_subquery_or_a_step_is_not_gone_through_for_each_run() {
    let walk = |edges: &str, join: &str| {
        format!(
            "WITH RECURSIVE e AS ({edges}), w (id) AS (SELECT 1 UNION ALL
            SELECT next FROM {join} USING (id) WHERE id < # / 10) SELECT count(*) FROM w"
        )
    };
    let walks = [
        walk("SELECT id, lead(id) OVER (ORDER BY id) AS next FROM a", "w JOIN e"),
        walk("SELECT v AS id, max(id) + 1 AS next FROM a GROUP BY v", "e JOIN w"),
        walk("SELECT v AS id, v + 1 AS next FROM a", "w JOIN e"),
        walk("SELECT id, id + 1 AS next FROM generate_series(1, #) id", "e JOIN w"),
    ];
    let tests = [
        "id IN (SELECT max(id) FROM a GROUP BY k)",
        "id IN (SELECT DISTINCT ON (k) id FROM a ORDER BY k, id DESC)",
        "id IN (SELECT x.v FROM b JOIN a x ON x.k = b.k)",
        "id IN (SELECT b.v FROM b JOIN a x ON x.k = b.k)",
        "v < 3 AND 0 < (SELECT count(*) FROM b x, b y WHERE x.k + 1 = id AND y.k + 1 = id)",
        "id NOT IN (SELECT k FROM b)",
        "id NOT IN (SELECT v FROM b)",
        "id NOT IN (SELECT min(id) FROM a GROUP BY k)",
        "id NOT IN (SELECT x.id FROM b JOIN a x ON x.id = b.k)",
        "id NOT IN (SELECT k FROM b UNION SELECT k FROM a)",
        "(id, v) NOT IN (SELECT k, k FROM b)",
        "id <> ALL (SELECT k FROM b)",
        "k = 1 OR id IN (SELECT k FROM b)",
    ];
    let tests = tests.map(|test| format!("SELECT count(*) FROM a WHERE {test}"));
    check_linear(|_| [&walks[..], &tests].concat()).await;
}

#[tokio::test(start_paused = true)]
async fn a_join_by_the_elements_of_an_array_does_not_try_every_pair() {
    let lists = "(SELECT ARRAY[k, v] AS ids FROM b ORDER BY k LIMIT #) l";
    let joins = [
        format!("{lists} JOIN a ON a.id = ANY(ids)"),
        format!("{lists} LEFT JOIN a ON a.v = ANY(ids)"),
        format!("a LEFT JOIN {lists} ON a.v = ANY(ids)"),
    ];
    check_linear(|_| joins.iter().map(|it| format!("SELECT count(*) FROM {it}")).collect()).await;
}

#[tokio::test(start_paused = true)]
async fn a_moving_frame_gives_its_booleans_back() {
    let frame = "OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)";
    let query = |call| format!("SELECT {call}(id % 7 = 0) {frame} FROM a");
    check_linear(|_| ["bool_or", "bool_and"].map(query).into()).await;
}

#[tokio::test(start_paused = true)]
async fn bounds_on_every_column_of_a_long_key_do_not_multiply() {
    let each = |of: fn(usize) -> String, count, by| Vec::from_iter((0..count).map(of)).join(by);
    let columns = each(|at| format!("c{at} int DEFAULT 9"), 12, ", ");
    let key = each(|at| format!("c{at}"), 12, ", ");
    let bounds = each(|at| format!("c{} >= {}", at / 5, at % 5), 60, " AND ");
    let sql = format!(
        "CREATE TABLE t ({columns}, PRIMARY KEY ({key})); INSERT INTO t DEFAULT VALUES;
        SELECT c11 FROM t WHERE c0 = 9 AND {bounds}"
    );
    let reply = Cluster::start(&script(Vec::new())).await.run(&change(&sql)).await;
    assert_eq!(reply.text(0, 0), "9", "{reply}");
}

#[tokio::test(start_paused = true)]
async fn a_long_list_is_not_gone_through_for_each_row() {
    check_linear(|rows| {
        let ids = Vec::from_iter((1..rows).map(|id| id.to_string())).join(",");
        let arms = String::from_iter((1..rows).map(|id| format!("WHEN id = {id} THEN -{id} ")));
        vec![
            format!("SELECT count(*) FROM a WHERE NOT (id IN ({ids}))"),
            format!("UPDATE a SET v = (CASE {arms} ELSE NULL END)::int WHERE id IN ({ids})"),
        ]
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_page_costs_no_more_for_what_its_transaction_has_written() {
    let write =
        "CREATE TABLE t (g int, id int, v int, PRIMARY KEY (g, id)); CREATE INDEX ON t (v, id);
        COMMIT; BEGIN; INSERT INTO t SELECT 1, i, 1 FROM generate_series(1, #) i";
    let page = |key| format!("SELECT id FROM t WHERE {key} = 1 AND id > 50 ORDER BY id LIMIT 1");
    let statements = [write.to_owned(), page("g"), page("v"), page("g"), page("v")];
    let (small, large) = (costs(SIZES[0], &statements).await, costs(SIZES[1], &statements).await);
    assert!((3..5).all(|at| large[at] < 2 * small[at]), "{small:?} {large:?}");
}
