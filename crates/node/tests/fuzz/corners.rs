//! Places where it is easy to be nearly right: each gives PostgreSQL's bytes, or is refused.

use tributary_testkit::Postgres;

use crate::run::{Cluster, check};
use crate::script::{Role, Script, Step};

pub fn step(role: Role, sql: &str, is_binary: bool) -> Step {
    Step { role, sql: sql.into(), args: Vec::new(), is_binary, node: 0, query: None, now: None }
}

pub fn script(steps: Vec<Step>) -> Script {
    Script { seed: 0, nodes: 1, cache_memory: 64 << 20, steps }
}

pub fn change(sql: &str) -> Step {
    step(Role::Change, sql, false)
}

pub fn read(sql: &str) -> Step {
    step(Role::Read { is_ordered: sql.contains("ORDER BY") }, sql, false)
}

/// Those that make the caches, and see that they serve.
fn caches(queries: &[&str]) -> Vec<Step> {
    let steps = queries.iter().enumerate().flat_map(|(i, sql)| {
        let create = step(Role::Manage, &format!("CREATE CACHE c{i} AS {sql}"), false);
        [create, step(Role::Explain, &format!("EXPLAIN {sql}"), false)]
    });
    steps.collect()
}

pub fn compare(steps: Vec<Step>) {
    let (postgres, script) = (Postgres::start(), script(steps));
    if let Err(difference) = check(&script, postgres.port(), "corners") {
        let sql = &script.steps[difference.step].sql;
        panic!("{sql}\nPostgreSQL: {}\nTributary: {}", difference.expected, difference.got);
    }
}

const ZONES: [&str; 7] = [
    "UTC",
    "Europe/Berlin",
    "America/St_Johns",
    "UTC",
    "Australia/Lord_Howe",
    "GMT-05:45",
    "Pacific/Kiritimati",
];

#[test]
fn each_session_is_answered_in_its_own_time_zone() {
    let cached = [
        "SELECT id, at, note, ARRAY[at, NULL], at AT TIME ZONE 'Asia/Tokyo' FROM t",
        "SELECT id, at::date, at::timestamp, date_trunc('day', at) FROM t WHERE id < 4",
        "SELECT id, extract(hour FROM at), at + '1 mon', to_char(at, 'DD HH24') FROM t WHERE id < 4",
        "SELECT id FROM t WHERE at > '2024-03-30 23:00'",
        "SELECT id FROM t WHERE at > '3/30/2024 11:00 PM'",
        "SELECT id, to_timestamp('31.3.2024 ' || id, 'DD.MM.YYYY HH24') FROM t WHERE id < 4",
        "SELECT id, to_timestamp('2024 -0' || id, 'YYYY TZH'), to_char(id, 'FM00th') FROM t WHERE id < 4",
        "SELECT id FROM t WHERE at > date '2024-03-31'",
        "SELECT min(at), max(at) FROM t",
    ];
    let mut steps = vec![
        change("CREATE TABLE t (id int PRIMARY KEY, at timestamptz, note text)"),
        change(
            "INSERT INTO t VALUES (1, '2024-03-30 23:30:00.25Z', '00:00:00+00'), (2, NULL, NULL),
                (3, '2024-10-27 00:30Z', ''), (4, '0044-03-15 12:00Z BC', 'a'), (5, 'infinity', 'b'),
                (6, '1850-01-01Z', 'c'), (7, '20000-07-01Z', 'd'), (8, '20000-01-01Z', 'e')",
        ),
        change(
            "CREATE TABLE d (id int PRIMARY KEY, fixed timestamptz DEFAULT '2024-01-01',
                midnight timestamptz DEFAULT date '2024-01-01' CHECK (midnight > '2020-01-01'))",
        ),
        change("CREATE VIEW late AS SELECT id FROM t WHERE at > '2024-03-30 23:00'"),
    ];
    steps.extend(caches(&cached));
    for (i, zone) in ZONES.iter().enumerate() {
        steps.push(change(&format!("SET TIME ZONE '{zone}'")));
        for sql in cached {
            let binary = step(Role::Read { is_ordered: false }, sql, true);
            steps.extend([read(sql), read(sql), binary]);
        }
        steps.extend([
            change(&format!("ALTER TABLE d ADD c{i} timestamptz DEFAULT timestamp '2024-06-01'")),
            read(&format!("INSERT INTO d (id) VALUES ({i}) RETURNING *")),
            read("SELECT * FROM d"),
            read("SELECT * FROM late"),
            read("COPY (SELECT at, ARRAY[at] FROM t ORDER BY id) TO STDOUT"),
            change("BEGIN; DECLARE c CURSOR FOR SELECT at, at::date FROM t ORDER BY id"),
            read("FETCH ALL FROM c"),
            read("UPDATE t SET note = note RETURNING at"),
            change("COMMIT"),
        ]);
    }
    compare(steps);
}

#[test]
fn a_jsonb_number_is_equal_at_any_scale() {
    let queries = [
        "SELECT count(*) FROM (SELECT DISTINCT k, v FROM j) s",
        "SELECT k FROM (SELECT DISTINCT v, k FROM j ORDER BY k DESC LIMIT 3) s ORDER BY k",
        "SELECT DISTINCT id, v FROM j ORDER BY id DESC LIMIT 4",
        "SELECT count(*) FROM (SELECT v FROM j UNION SELECT '[1.000]') s",
        "SELECT id, v = ANY('{1.000,NULL}'), v <> ALL(ARRAY['1'::jsonb, '[1]']) FROM j",
        "SELECT id, NULLIF(v, '1'), NULLIF('1', v), v IS DISTINCT FROM '[1]', v -> 0, v ->> -1 FROM j",
        "SELECT a.id, b.id FROM j a JOIN j b USING (v) WHERE a.v IN (SELECT v FROM j WHERE id = 1)",
    ];
    let mut steps = vec![
        change("CREATE TABLE j (id int PRIMARY KEY, k int, v jsonb)"),
        change("INSERT INTO j VALUES (1, 1, '1.0'), (2, 1, '1.00'), (3, 2, '[1.0]'), (4, 2, NULL)"),
        read(
            "SELECT pg_typeof(v)::text, pg_typeof(k) = 'int4'::regtype, pg_typeof(id)::oid FROM j",
        ),
        read(
            "SELECT pg_typeof(NULL)::text, pg_typeof(pg_typeof(1))::text, pg_typeof(ARRAY[1])::text",
        ),
    ];
    steps.extend(queries.map(read));
    steps.extend(caches(&queries));
    for write in [
        "INSERT INTO j VALUES (5, 2, '[1]'), (6, 2, NULL), (7, 3, '10')",
        "DELETE FROM j WHERE id = 3",
        "UPDATE j SET v = '10.0' WHERE id = 1",
    ] {
        steps.push(change(write));
        steps.extend(queries.map(read));
    }
    compare(steps);
}

#[tokio::test(start_paused = true)]
async fn what_would_differ_is_refused() {
    let mut cluster = Cluster::start(&script(Vec::new())).await;
    let setup = "CREATE TABLE j (id int PRIMARY KEY, v jsonb, at timestamptz);
        CREATE TABLE days (at timestamptz PRIMARY KEY CHECK (extract(hour FROM at) = 0));
        ALTER TABLE days RENAME at TO day;
        INSERT INTO days VALUES ('2024-01-01');
        SET TIME ZONE 'Europe/Berlin'";
    assert_eq!(cluster.run(&change(setup)).await.error, None);
    for sql in [
        "SELECT 1 FROM j GROUP BY v",
        "SELECT DISTINCT ON (v) id FROM j",
        "SELECT DISTINCT ARRAY[v] FROM j",
        "SELECT count(DISTINCT v) FROM j",
        "SELECT v FROM j EXCEPT SELECT v FROM j",
        "SELECT ARRAY[v] @> ARRAY[v] FROM j",
        "SELECT array_position(ARRAY[v], v) FROM j",
        "CREATE TABLE u (v jsonb PRIMARY KEY)",
        "CREATE UNIQUE INDEX ON j (v)",
        "ALTER TABLE j ADD UNIQUE (v)",
        "SELECT substring('ab' FROM 'a|ab')",
        "SELECT regexp_replace('ab', 'a?(ab)?', '')",
        "SELECT 'a' ~ '\\<a'",
        "SELECT '[0:1]={1,2}'::int[]",
        "SELECT at::text FROM j",
        "SELECT 'at ' || at FROM j",
        "SELECT format('%s', at) FROM j",
        "SELECT to_jsonb(at) FROM j",
        "INSERT INTO days VALUES ('2024-01-02 00:00Z')",
        "UPDATE days SET day = '2024-01-02 00:00Z'",
        "ALTER TABLE j ADD CHECK (at > '2024-01-01')",
        "ALTER TABLE j ADD CHECK (at::date > '2024-01-01')",
        "ALTER TABLE j ALTER at SET DEFAULT '2024-01-01'",
        "CREATE VIEW late AS SELECT id FROM j WHERE at > '2024-01-01'",
    ] {
        let reply = cluster.run(&change(sql)).await;
        assert_eq!(reply.state(), Some("0A000"), "{sql}: {reply}");
    }
    let explicit = "ALTER TABLE j ADD CHECK (at > '2024-01-01Z'), ALTER at SET DEFAULT now()";
    assert_eq!(cluster.run(&change(explicit)).await.error, None);
}

/// Each query is read uncached, gets a cache, and is read again after each write.
pub fn compare_through(setup: &str, queries: &[String], writes: &[String], is_ordered: bool) {
    let reads = || queries.iter().map(|sql| step(Role::Read { is_ordered }, sql, false));
    let mut steps: Vec<Step> = [change(setup)].into_iter().chain(reads()).collect();
    steps.extend(caches(&queries.iter().map(String::as_str).collect::<Vec<_>>()));
    for write in writes {
        steps.extend(reads().chain([change(write)]));
    }
    steps.extend(reads());
    compare(steps);
}

#[test]
fn a_group_shows_a_spelling_that_one_of_its_rows_has() {
    let kinds = [
        ("numeric", "5", "5.00"),
        ("interval", "30 days", "1 mon"),
        ("float8", "0", "-0"),
        ("bpchar", "a", "a  "),
        ("numeric[]", "{1.0}", "{1}"),
    ];
    let (mut setup, mut queries, mut writes) = (String::new(), Vec::new(), Vec::new());
    for (t, (ty, one, other)) in kinds.iter().enumerate() {
        setup += &format!("CREATE TABLE s{t} (id int PRIMARY KEY, k int, v {ty});");
        setup += &format!("CREATE TABLE p{t} (v {ty}, id int, PRIMARY KEY (v, id));");
        for from in [format!("s{t} WHERE k = 1"), format!("s{t}"), format!("p{t}")] {
            let shapes = [
                format!("SELECT v, count(*) AS n, avg(id) AS m FROM {from} GROUP BY v"),
                format!("SELECT DISTINCT v, 1 AS n, 1 AS m FROM {from}"),
                format!(
                    "SELECT v, count(*) AS n, 1 AS m FROM {from} GROUP BY v ORDER BY 2 LIMIT 3"
                ),
                format!("SELECT max(v) AS v, count(*) AS n, 1 AS m FROM {from}"),
            ];
            let held = format!("ARRAY(SELECT format('%s', v) FROM {from})");
            let is_held = format!("format('%s', v) = ANY({held})");
            queries.extend(shapes.map(|sql| format!("SELECT n, m, {is_held} FROM ({sql}) x")));
            let and = if from.contains("WHERE") { "AND" } else { "WHERE" };
            queries.push(format!("SELECT count(*), sum(id) FROM {from} {and} v = '{one}'"));
        }
        for table in [format!("s{t}"), format!("p{t}")] {
            let (columns, k) =
                if table.starts_with('s') { ("id, v, k", ", 1") } else { ("id, v", "") };
            let insert = |id, v| format!("INSERT INTO {table} ({columns}) VALUES ({id}, '{v}'{k})");
            writes.push([
                insert(1, one),
                insert(2, other),
                format!("DELETE FROM {table} WHERE id = 1"),
                format!("UPDATE {table} SET v = '{one}'"),
                format!("DELETE FROM {table}; {}", insert(3, other)),
            ]);
        }
    }
    let round = |at: usize| writes.iter().map(|all| &*all[at]).collect::<Vec<_>>().join(";");
    compare_through(&setup, &queries, &Vec::from_iter((0..5).map(round)), false);
}

#[test]
fn a_cache_keeps_the_order_of_subqueries_lists_and_arrays() {
    let setup = "CREATE TABLE t (id int PRIMARY KEY, g int, v int, f float8, tags text[]);
        INSERT INTO t VALUES (1, 1, 30, 1e16, '{z,a,m}'), (2, 1, 10, 1, '{y,b}'), (3, 1, 20, -1e16, '{}')";
    let sorted = "(SELECT * FROM t WHERE g = 1 ORDER BY id DESC) s";
    let queries = [
        format!("SELECT array_agg(v), string_agg(v::text, ',') FROM {sorted}"),
        format!("SELECT g, array_agg(v) FROM {sorted} GROUP BY g"),
        format!("SELECT ARRAY(SELECT v FROM {sorted})"),
        format!("SELECT v, (SELECT count(*) FROM t WHERE t.v < s.v) FROM {sorted}"),
        format!("SELECT s.v, e FROM {sorted}, unnest(s.tags) e"),
        "SELECT sum(f) FROM (SELECT f FROM t ORDER BY abs(f) DESC, id) s".into(),
        "SELECT array_agg(v) FROM (SELECT v FROM t ORDER BY id LIMIT 3) s".into(),
        "SELECT unnest(tags) FROM t WHERE id = 1".into(),
        "SELECT id, unnest(tags) FROM t ORDER BY id DESC LIMIT 4".into(),
        "SELECT id, ARRAY(SELECT upper(e) FROM unnest(tags) e) FROM t ORDER BY id".into(),
        "SELECT string_agg(e, '') FROM t, unnest(tags) e WHERE id = 1".into(),
        "SELECT x, (SELECT v FROM t WHERE id = x) FROM (VALUES (3), (1), (2)) l (x)".into(),
        "(SELECT v FROM t ORDER BY id DESC) UNION ALL SELECT 0 UNION ALL (SELECT v FROM t ORDER BY id)"
            .into(),
    ];
    let writes =
        ["INSERT INTO t VALUES (0, 1, 25, 2, '{k,c}')", "UPDATE t SET tags = '{q,p}' WHERE id = 1"];
    compare_through(setup, &queries, &writes.map(String::from), true);
}
