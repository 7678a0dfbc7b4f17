//! What no other limit counts still cannot take a node's memory, or keep a statement from stopping.

use crate::budgets::{await_connections, run, start};
use crate::cluster::Cluster;
use crate::raw::{Raw, encode};
use crate::security::{admin_url, url};

fn node() -> (Cluster, Raw) {
    let cluster = Cluster::start(1);
    let mut client = start(&cluster);
    run(&mut client, "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a')");
    (cluster, client)
}

fn times(count: usize, item: &str) -> String {
    vec![item; count].join(",")
}

/// A `WITH` whose `c{levels}` is two to that power copies of `first`.
fn doubled(first: &str, levels: usize) -> String {
    let level = |i| format!(", c{} AS (SELECT x FROM c{i} UNION ALL SELECT x FROM c{i})", i + 1);
    format!("WITH c0 AS ({first}){}", String::from_iter((0..levels).map(level)))
}

fn error(client: &mut Raw, sql: &str) -> String {
    let replies = client.query(sql).into_iter();
    replies.filter_map(|reply| Some(reply.strip_prefix("E ERROR ")?.to_owned())).collect()
}

/// Each would take well under twice the limit, and so succeeds if nothing counts it.
#[test]
fn memory_that_only_the_allocator_sees_is_counted_in_binding_planning_and_evaluating() {
    let (_cluster, mut client) = node();
    let separator = format!("SELECT string_agg('a', '{}') x", "s".repeat(1 << 20));
    let copied = format!("{} SELECT 1 FROM c9 LIMIT 1", doubled(&separator, 9));
    assert_eq!(error(&mut client, &copied), "53200");
    let (rows, list) = (doubled("SELECT id x FROM t", 11), times(18_000, "x"));
    let rows = rows.replace(" AS (", " AS NOT MATERIALIZED (");
    let pushed = format!("EXPLAIN {rows} SELECT 1 FROM c11 WHERE x = ANY (ARRAY[{list}])");
    assert_eq!(error(&mut client, &pushed), "53200");
    run(&mut client, &format!("PREPARE p ({}) AS SELECT 1", times(24, "text")));
    let arguments = times(24, "repeat('xxxxxxxxxx', 6000000)");
    assert_eq!(error(&mut client, &format!("EXECUTE p ({arguments})")), "53200");
    run(&mut client, "SELECT * FROM t");
}

#[test]
fn what_is_small_in_memory_and_huge_once_it_is_written_out_is_refused() {
    let (_cluster, mut client) = node();
    let (long, copies) = ("x".repeat(1 << 20), times(300, "c"));
    let assigned = format!("UPDATE t SET ({}) = ('{long}')", times(400, "v"));
    assert_eq!(error(&mut client, &assigned), "54001");
    let nulls = format!("COPY (SELECT {}) TO STDOUT (NULL '{long}')", times(100, "NULL"));
    assert_eq!(error(&mut client, &nulls), "54000");
    let filter = format!("SELECT 1 FROM (SELECT v, '{long}' c FROM t) s WHERE v IN ({copies})");
    assert_eq!(error(&mut client, &filter), "54000");
    let rows = "SELECT g FROM generate_series(2, 30000) g";
    let returned = format!("INSERT INTO t {rows} RETURNING {}", times(1000, "1"));
    assert_eq!(error(&mut client, &returned), "54000");
    assert!(run(&mut client, "SELECT * FROM t").contains(&"C SELECT 1.".into()));
}

#[test]
fn a_bound_that_is_cut_short_finds_the_same_rows() {
    let (_cluster, mut client) = node();
    run(&mut client, "CREATE TABLE k (a int, b text, PRIMARY KEY (a, b))");
    run(&mut client, "INSERT INTO k SELECT 1, repeat('x', 2000) || g FROM generate_series(1, 9) g");
    for order in ["ASC", "DESC"] {
        for (low, high, count) in [(">", "<", 3), (">=", "<=", 5)] {
            let bounds =
                format!("b {low} repeat('x', 2000) || 3 AND b {high} repeat('x', 2000) || 7");
            let sql =
                format!("SELECT a FROM k WHERE a = 1 AND {bounds} ORDER BY b {order} LIMIT 8");
            assert!(run(&mut client, &sql).contains(&format!("C SELECT {count}.")), "{sql}");
        }
    }
}

#[test]
fn a_query_that_is_too_much_to_plan_a_cache_for_is_declined() {
    let (_cluster, mut client) = node();
    let wider =
        String::from_iter((0..13).map(|i| format!(", a{} AS (SELECT x | x x FROM a{i})", i + 1)));
    let query = format!(
        "WITH a0 AS (SELECT id x FROM t){wider}, b AS (SELECT {} FROM a13) SELECT count(*) FROM b",
        times(1000, "x")
    );
    run(&mut client, &query);
    let advice = run(&mut client, "SHOW UNCACHED QUERIES");
    assert!(
        advice[1].contains("-- out of memory") || advice[1].contains("too complex"),
        "{advice:?}"
    );
    assert_eq!(error(&mut client, &format!("CREATE CACHE c AS {query}")), "53200");
}

#[test]
fn binding_obeys_the_timeout_and_gives_up_its_turn_with_its_client() {
    let (cluster, mut client) = node();
    let name = "a".repeat(50);
    let columns = Vec::from_iter((0..1600).map(|i| format!("1 {name}{i:04}"))).join(",");
    let joined = Vec::from_iter((0..20).map(|i| format!("w w{i}"))).join(",");
    let list = times(200_000, &format!("{name}zzzz"));
    // It would take half a minute, and then fail in another way.
    let slow = format!(
        "WITH w AS (SELECT {columns}) SELECT coalesce({list}, missing) FROM {joined}, (SELECT 1 {name}zzzz) z"
    );
    let mut leavers = [(); 2].map(|()| start(&cluster));
    leavers.iter_mut().for_each(|leaver| leaver.send(&encode(&format!("Query {slow}"))));
    drop(leavers);
    await_connections(&cluster, 1);
    run(&mut client, &format!("SELECT {} IN ({})", 1, times(20_000, "2")));
    run(&mut client, "SET statement_timeout = 100");
    // The time runs out while its 11 MB are parsed, which never counts as a turn of work.
    assert_eq!(error(&mut client, &slow), "40001");
}

#[test]
fn what_connections_keep_is_bounded_for_all_together() {
    let (cluster, mut client) = node();
    let separator = format!("SELECT string_agg('a', '{}') x", "s".repeat(1 << 20));
    let prepare = format!("PREPARE p AS {} SELECT 1 FROM c7", doubled(&separator, 7));
    let mut keepers = Vec::new();
    let refusal = (0..20).find_map(|_| {
        let refusal = error(keepers.push_mut(start(&cluster)), &prepare);
        Some(refusal).filter(|it| !it.is_empty())
    });
    assert_eq!(refusal.as_deref(), Some("40001"));
    run(&mut client, "PREPARE small AS SELECT * FROM t; EXECUTE small");
    drop(keepers);
    await_connections(&cluster, 1);
    run(&mut client, &prepare);
}

#[test]
fn a_cache_is_read_however_many_statements_others_have_prepared() {
    let (cluster, mut client) = node();
    let columns = Vec::from_iter((0..40).map(|i| format!("t.v AS c{i}"))).join(",");
    let read = format!("SELECT {columns} FROM t WHERE id =");
    run(&mut client, &format!("CREATE CACHE c AS {read} $1"));
    let separator = format!("SELECT string_agg('a', '{}') x", "s".repeat(1 << 20));
    let large = format!("{} SELECT 1 FROM c7", doubled(&separator, 7));
    let small = format!("SELECT coalesce({}) FROM t", times(300, "id"));
    let (mut keepers, mut names) = (Vec::new(), 0..);
    for sql in [large, small] {
        // Until a new connection can prepare none.
        loop {
            let keeper = keepers.push_mut(start(&cluster));
            let is_kept = |name: &u32| {
                keeper.send(
                    &[encode(&format!("Parse s{name} | {sql} -- {name}")), encode("Sync")].concat(),
                );
                keeper.read_through("Z")[0].starts_with('1')
            };
            if names.by_ref().take_while(is_kept).count() == 0 {
                break;
            }
        }
    }
    run(&mut client, &format!("{read} 1"));
    for name in 0..50 {
        client.send(&[encode(&format!("Parse s{name} | {read} $1")), encode("Sync")].concat());
        assert_eq!(client.read_through("Z"), ["1 ", "Z I"]);
    }
}

#[test]
fn a_cache_is_read_when_others_have_taken_the_reserve_too() {
    let (cluster, mut client) = node();
    let columns = Vec::from_iter((0..100).map(|i| format!("t.v AS c{i}"))).join(",");
    let read = format!("SELECT {columns} FROM t WHERE id =");
    run(&mut client, &format!("CREATE CACHE c AS {read} $1"));
    let is_kept = |keeper: &mut Raw, name: &str, sql: &str| {
        keeper.send(&[encode(&format!("Parse {name} | {sql}")), encode("Sync")].concat());
        keeper.read_through("Z")[0].starts_with('1')
    };
    assert!((0..100).all(|i| is_kept(&mut client, &format!("old{i}"), "SELECT 1")));
    let copied = |bytes: usize, levels| {
        let separator = format!("SELECT string_agg('a', '{}') x", "s".repeat(bytes));
        format!("{} SELECT 1 FROM c{levels}", doubled(&separator, levels))
    };
    let wide = wide_read(1000);
    run(&mut client, &format!("CREATE CACHE wide AS {wide}"));
    run(&mut client, "CREATE CACHE by_v AS SELECT id FROM t WHERE v = $1");
    let long = format!("SELECT id FROM t WHERE v = '{}'", "s".repeat(200_000));
    let mut keepers = Vec::new();
    let uncached = [copied(1 << 20, 7), copied(1 << 20, 3), copied(1 << 20, 0), copied(30_000, 3)];
    // Only what a cache serves is kept in the reserve.
    for sql in uncached.into_iter().chain([long, wide]) {
        // Each has a text of its own, or they would share one statement.
        let mut texts = (0..500).map(|i| format!("{sql} -- {i}"));
        assert!(texts.any(|text| !is_kept(keepers.push_mut(start(&cluster)), "", &text)));
    }
    // Nothing is refused that is so small, so these leave no room at all.
    for i in 0..40 {
        let sql = format!("{} -- {i}", copied(20_000, 0));
        assert!(is_kept(keepers.push_mut(start(&cluster)), "", &sql));
    }
    assert_eq!(error(&mut client, &copied(30_000, 3)), "40001");
    run(&mut client, &format!("{read} 1"));
    run(&mut client, &format!("BEGIN; {read} 1; COMMIT"));
    assert!(is_kept(&mut client, "", &format!("{read} $1 -- unnamed")));
    assert!(is_kept(&mut client, "new", &format!("{read} $1 -- named")));
    // It has to be bound again after DDL.
    run(&mut client, "CREATE TABLE other (id int PRIMARY KEY)");
    assert!(run(&mut client, "EXECUTE new (1)").contains(&"C SELECT 1.".into()));
    // Portals are no way to keep hundreds of such statements.
    run(&mut client, "BEGIN");
    let opens = |i: &usize| {
        let messages = [format!("Parse  | {read} 1 -- {i}"), format!("Bind p{i}"), "Sync".into()];
        client.send(&messages.map(|message| encode(&message)).concat());
        client.read_through("Z").contains(&"Z T".into())
    };
    let opened = (0..200).take_while(opens).count();
    assert!((1..50).contains(&opened), "{opened}");
}

fn wide_read(columns: usize) -> String {
    let columns = Vec::from_iter((0..columns).map(|i| format!("t.v AS c{i}"))).join(",");
    format!("SELECT {columns} FROM t WHERE id = $1")
}

#[test]
fn unnamed_statements_that_are_left_behind_keep_no_large_cached_read_out() {
    let (cluster, mut client) = node();
    let wide = wide_read(1000);
    run(&mut client, &format!("CREATE CACHE wide AS {wide}"));
    let mut keepers = Vec::new();
    for (bytes, levels) in [(1 << 20, 7), (1 << 20, 3), (1 << 20, 0), (30_000, 3)] {
        let separator = format!("SELECT string_agg('a', '{}') x", "s".repeat(bytes));
        let sql = format!("{} SELECT 1 FROM c{levels}", doubled(&separator, levels));
        assert!((0..500).any(|i| {
            let keeper = keepers.push_mut(start(&cluster));
            keeper.send(&[encode(&format!("Parse  | {sql} -- {i}")), encode("Sync")].concat());
            !keeper.read_through("Z")[0].starts_with('1')
        }));
    }
    run(&mut client, &format!("{} /* a new trace */", wide.replace("$1", "1")));
}

#[tokio::test]
async fn a_role_that_fills_a_node_leaves_others_their_shares() {
    let cluster = Cluster::start_secure(1);
    let (wide, list) = (wide_read(1000), "SELECT v FROM t WHERE id = ANY($1)");
    let admin = tributary_security::connect(&admin_url(&cluster, 0)).await.unwrap();
    let set_up = format!(
        "SET statement_timeout = 0; CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a');
         CREATE ROLE hog PASSWORD 'x'; CREATE CACHE wide AS {wide}; CREATE CACHE list AS {list}"
    );
    admin.batch_execute(&set_up).await.unwrap();
    let copied = |levels| {
        let separator = format!("SELECT string_agg('a', '{}') x", "s".repeat(1 << 20));
        format!("{} SELECT 1 FROM c{levels}", doubled(&separator, levels))
    };
    let (mut hogs, mut kept) = (Vec::new(), Vec::new());
    for sql in [copied(7), copied(3), copied(0), wide.clone()] {
        let hog = tributary_security::connect(&url(&cluster, 0, "hog", "x")).await.unwrap();
        hog.batch_execute("SET statement_timeout = 0").await.unwrap();
        while let Ok(statement) = hog.prepare(&format!("{sql} -- {}", kept.len())).await {
            kept.push(statement);
        }
        hogs.push(hog);
    }
    let refusal = hogs[0].prepare(&copied(3)).await.unwrap_err();
    assert_eq!(refusal.code().unwrap().code(), "40001");
    assert_eq!(admin.query(&format!("{wide} -- new"), &[&1]).await.unwrap().len(), 1);
    assert_eq!(admin.query(list, &[&Vec::from_iter(0..30_000)]).await.unwrap().len(), 1);
    admin.prepare(&copied(3)).await.unwrap();
}

/// Each array is stored in 2 MB, and takes 48.
#[test]
fn the_rows_of_one_lookup_are_counted_as_they_are_decoded() {
    let (_cluster, mut client) = node();
    run(&mut client, "CREATE TABLE a (k int, id int, flags bool[], PRIMARY KEY (k, id))");
    run(&mut client, "SET statement_timeout = '60s'");
    let flags = "string_to_array(repeat('t', 2000000), NULL)::bool[]";
    run(&mut client, &format!("INSERT INTO a VALUES (1, 0, {flags})"));
    for id in 1..40 {
        run(
            &mut client,
            &format!("INSERT INTO a SELECT k, {id}, flags FROM a WHERE (k, id) = (1, 0)"),
        );
    }
    assert_eq!(error(&mut client, "SELECT sum(cardinality(flags)) FROM a WHERE k = 1"), "53200");
}

#[test]
fn a_password_is_too_short_to_take_much_time_or_memory() {
    let (_cluster, mut client) = node();
    let role = |length| format!("CREATE ROLE r PASSWORD '{}'", "\u{fdfa}".repeat(length));
    assert_eq!(error(&mut client, &role(100_000)), "54000");
    run(&mut client, &role(1000));
}
