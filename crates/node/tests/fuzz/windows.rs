//! Window functions, `WITH RECURSIVE` and the statistical aggregates, compared with PostgreSQL after every write.

use crate::corners::{change, compare, compare_through, read};

const COMMENTS: &str = "
    CREATE TABLE c (id int PRIMARY KEY, post int, parent int, v int, n numeric, f float8, d date);
    CREATE INDEX ON c (parent);
    INSERT INTO c SELECT g, g % 3, nullif(g / 3, 0), nullif(g * 7 % 6, 4), g % 7 * 0.25, g % 5, date '2024-01-01' + g % 9
        FROM generate_series(1, 30) g";

const WRITES: [&str; 3] = [
    "UPDATE c SET v = 9, n = NULL WHERE id % 4 = 0",
    "DELETE FROM c WHERE id > 4",
    "DELETE FROM c",
];

fn compare_uncached(queries: &[String]) {
    let round = |write| [change(write)].into_iter().chain(queries.iter().map(|it| read(it)));
    compare([COMMENTS].into_iter().chain(WRITES).flat_map(round).collect());
}

#[test]
fn every_kind_of_frame_agrees_with_postgres() {
    let edges = [
        "UNBOUNDED PRECEDING",
        "2 PRECEDING",
        "1 PRECEDING",
        "CURRENT ROW",
        "1 FOLLOWING",
        "UNBOUNDED FOLLOWING",
    ];
    let aggregates = "count(*) OVER w, sum(id) FILTER (WHERE v > 0) OVER w, avg(n) OVER w, max(v) OVER w, stddev(n) OVER w";
    let values = "first_value(id) OVER w, last_value(v) OVER w, nth_value(id, 2) OVER w, json_agg(v) OVER w, sum(f) OVER w";
    let mut queries = Vec::new();
    for (start, end) in
        (0..5).flat_map(|start| (start.max(1)..6).map(move |end| (edges[start], edges[end])))
    {
        for exclusion in ["NO OTHERS", "CURRENT ROW", "GROUP", "TIES"] {
            for (unit, more) in [
                ("v, id ROWS", values),
                ("v DESC RANGE", "v"),
                ("n NULLS FIRST RANGE", "n"),
                ("v GROUPS", "v"),
            ] {
                queries.push(format!(
                    "SELECT id, {aggregates}, {more} FROM c WINDOW w AS
                        (PARTITION BY post ORDER BY {unit} BETWEEN {start} AND {end} EXCLUDE {exclusion}) ORDER BY id"
                ));
            }
        }
    }
    compare_uncached(&queries);
}

#[test]
fn windows_and_recursions_agree_with_postgres() {
    let (queries, errors) = include_str!("windows.sql").split_once("-- Errors\n").unwrap();
    compare_uncached(&Vec::from_iter(queries.lines().map(String::from)));
    compare([COMMENTS].into_iter().chain(errors.lines()).map(change).collect());
}

#[test]
fn cached_windows_and_recursions_agree_with_postgres() {
    let (queries, _) = include_str!("windows.sql").split_once("-- Errors\n").unwrap();
    // No cache takes a step that numbers its whole level.
    let queries = queries.lines().filter(|it| !it.starts_with("WITH RECURSIVE t(id, rn)"));
    let queries = Vec::from_iter(queries.map(String::from));
    compare_through(COMMENTS, &queries, &WRITES.map(String::from), true);
}

#[test]
fn cached_statistics_agree_with_postgres() {
    let lists = [
        "stddev(v), stddev_pop(n), variance(n), var_pop(id::bigint), var_samp(DISTINCT v), round(stddev(f)::numeric, 9)",
        "percentile_cont(0.3) WITHIN GROUP (ORDER BY v), percentile_disc(0.9) WITHIN GROUP (ORDER BY d DESC), count(*)",
        "mode() WITHIN GROUP (ORDER BY v) FILTER (WHERE id > 2), mode() WITHIN GROUP (ORDER BY f DESC)",
        "percentile_cont(ARRAY[0, 0.45, NULL, 1]) WITHIN GROUP (ORDER BY v * interval '1 day')",
    ];
    let shapes = |list| {
        [
            format!("SELECT {list} FROM c WHERE post = 1"),
            format!("SELECT post, {list} FROM c GROUP BY post ORDER BY post"),
            format!(
                "SELECT up, {list} FROM (SELECT id AS up FROM c) p LEFT JOIN c ON parent = up GROUP BY up ORDER BY up"
            ),
        ]
    };
    compare_through(COMMENTS, &lists.map(shapes).concat(), &WRITES.map(String::from), true);
}
