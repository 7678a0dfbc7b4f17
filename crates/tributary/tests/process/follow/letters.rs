//! In an English database, a cache sorts text exactly as PostgreSQL does, or leaves the read to it.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Pair, answer, run};
use crate::cluster::succeed;

const QUERIES: [&str; 6] = [
    "SELECT id, tag FROM t ORDER BY n DESC, tag, id LIMIT 4",
    "SELECT id, tag FROM t ORDER BY n, tag DESC, id LIMIT 2 OFFSET 3",
    "SELECT id FROM t WHERE n = 1 ORDER BY tag NULLS FIRST, id",
    "SELECT id FROM t ORDER BY tag DESC NULLS LAST, name, id LIMIT 3",
    "SELECT tag, count(*) AS c FROM t GROUP BY tag ORDER BY c DESC, tag LIMIT 3",
    "SELECT DISTINCT name FROM t ORDER BY name LIMIT 1",
];

#[tokio::test]
async fn ties_are_broken_as_the_databases_collation_breaks_them() {
    let pair = Pair::prepare(1, "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'").await;
    succeed(pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]));
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int, tag text, name varchar);
        INSERT INTO t VALUES (1, 1, 'b', 'Émile'), (2, 1, 'C', 'a_b'), (3, 1, 'a z', 'a1'), (4, 1, 'éa', 'F')";
    run(&client, table).await;
    for (number, sql) in QUERIES.iter().enumerate() {
        run(&client, &format!("CREATE CACHE c{number} AS {sql}")).await;
        pair.agree(&client, sql).await;
    }
    let rng = &mut StdRng::seed_from_u64(0);
    let pieces = ["a", "A", "á", "b", "B", "s", "z", "1", "_", "-", " ", "ß", "я", "\u{301}"];
    for _ in 0..200 {
        let [tag, name] = [(); 2].map(|()| match rng.random_range(0..12) {
            0 => "NULL".into(),
            _ => format!("'{}'", String::from_iter((0..2).map(|_| *pieces.choose(rng).unwrap()))),
        });
        let (id, n) = (rng.random_range(1..12), rng.random_range(0..3));
        let write = format!(
            "INSERT INTO t VALUES ({id}, {n}, {tag}, {name}) ON CONFLICT (id) DO UPDATE SET n = {n}, tag = {tag}, name = {name};
             UPDATE t SET tag = (SELECT tag FROM t WHERE id = {id}) WHERE id = 3 * {id}"
        );
        run(&client, &write).await;
        for sql in QUERIES {
            assert_eq!(
                answer(&client, sql).await,
                answer(&direct, sql).await,
                "{sql} after {write}"
            );
        }
    }

    run(&client, "DELETE FROM t; INSERT INTO t VALUES (1, 1, 'a'), (2, 1, 'B')").await;
    pair.expect_cached(&client, QUERIES[2], &answer(&direct, QUERIES[2]).await).await;
    run(&client, "ALTER TABLE t ALTER tag TYPE text COLLATE \"C\"").await;
    pair.agree(&client, QUERIES[2]).await;
}
