//! Ranges and orders of indexes: that they give PostgreSQL's rows, and read few others.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tributary_testkit::Postgres;

use crate::client::{Client, Database};
use crate::differential::{compare, seeds};

const SCHEMA: &str = "
    CREATE TABLE p (id int PRIMARY KEY, g int, x int, y bigint NOT NULL, s text, d date);
    CREATE INDEX p_g ON p (g, x, y);
    CREATE INDEX p_x ON p (x DESC NULLS LAST, y);
    CREATE INDEX p_s ON p (s);
    CREATE INDEX p_d ON p (d);
    CREATE TABLE q (g int, x int, id int, y bigint NOT NULL, s text, d date, PRIMARY KEY (g, x, id), UNIQUE (y, id))";

fn load(rows: usize) -> [String; 2] {
    let rest = "n * 7 % 301, nullif('s' || n % 997, 's5'), date '2020-01-01' + n % 400";
    let series = format!("FROM generate_series(1, {rows}) n");
    [
        format!(
            "INSERT INTO p SELECT n, nullif(n % 3, 2), nullif(n * 13 % 290, 7), {rest} {series}"
        ),
        format!("INSERT INTO q SELECT n % 2, n * 13 % 290, n, {rest} {series}"),
    ]
}

struct Dice(StdRng);

impl Dice {
    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.0).unwrap()
    }

    /// Often where the length of an encoding changes.
    fn number(&mut self) -> i32 {
        let any = self.0.random_range(-3..310);
        self.pick(&[any, any, any, any, 0, 1, 63, 64, 255, 256])
    }

    fn condition(&mut self, [a, b]: [&str; 2]) -> String {
        let (n, m, k) = (self.number(), self.number(), self.number());
        let (op, strict) = (self.pick(&["<", "<=", ">", ">="]), self.pick(&["<", ">"]));
        match self.0.random_range(0..19) {
            0 => "true".into(),
            1 => format!("{a} {op} {n}"),
            2 => format!("{n} {op} {a} AND {a} {strict} {m}"),
            3 => format!("{a} BETWEEN {n} AND {n} + 9"),
            4 => format!("({a}, {b}) {op} ({n}, {m})"),
            5 => format!("({a}, {b}, id) {op} ({n}, {m}, {k})"),
            6 => format!("({a} {strict} {n} OR {a} = {n} AND {b} {op} {m})"),
            7 => format!("{a} {strict}= {n} AND ({a} {strict} {n} OR {b} {op} {m})"),
            8 => format!("{a} = {n} AND {b} {op} {m}"),
            9 => format!("{a} IS NULL AND {b} {op} {m}"),
            10 => format!("({a} {op} {n} OR {a} IS NULL)"),
            11 => format!("{a} IS NOT NULL AND id % 499 = 3"),
            12 => format!(
                "{a} {op} {n}.{}{}",
                self.pick(&[0, 4, 5, 6]),
                self.pick(&["", "::float8", "e30"])
            ),
            13 => format!("s LIKE 's{n}{}'", self.pick(&["%", "_", "", "%1"])),
            14 => format!(
                "d {op} timestamp '2020-01-01 {}:00' + interval '{n} days'",
                self.pick(&[0, 12])
            ),
            15 => format!("({a} < {n} AND {b} = {k} OR {a} > {m})"),
            16 => format!("{a} {op} NULL"),
            17 => format!("({a}, {b}) {op} ({n}, NULL)"),
            _ => format!("{a} {op} (SELECT max(x) - {n} FROM q)"),
        }
    }

    fn statement(&mut self) -> String {
        let table = self.pick(&["p", "p", "q"]);
        let columns @ [a, b] = self.pick(&[["x", "y"], ["x", "id"], ["id", "y"], ["y", "id"]]);
        let prefix = self.pick(&["", "", "g = 1 AND ", "g = 0 AND ", "g IN (0, 1) AND "]);
        let filter = format!("{prefix}{}", self.condition(columns));
        let way = self.pick(&["", "", "DESC", "DESC", "NULLS FIRST", "DESC NULLS LAST"]);
        let other = self.pick(&[way, way, way, ""]);
        let order = format!("ORDER BY {a} {way}, {b} {other}, id {other}");
        let (rows, n) = (format!("FROM {table} WHERE {filter}"), self.number());
        let page =
            format!("{rows} {order} LIMIT {}", self.pick(&["1", "7", "7 OFFSET 30", "1500"]));
        match self.0.random_range(0..14) {
            0 | 1 => format!("SELECT count(*), sum(id) {rows}"),
            2 => format!("SELECT min({a}), max({a}) {rows}"),
            3 => format!("SELECT id {rows} {order} LIMIT 3 FOR UPDATE SKIP LOCKED"),
            4 => format!("UPDATE {table} SET x = {n}, y = y + 1 WHERE {filter} AND id % 23 = 1"),
            5 => format!("DELETE FROM {table} WHERE id IN (SELECT id {rows} {order} LIMIT 2)"),
            6 => format!(
                "INSERT INTO p VALUES ({n} - 20, 1, nullif({n}, 0), {n}) ON CONFLICT (id) DO UPDATE SET x = excluded.x"
            ),
            7 => format!(
                "SELECT id, z FROM (SELECT id AS k, s AS z FROM p) o JOIN {table} ON k = y WHERE {filter} {order} LIMIT 9"
            ),
            8 => format!(
                "SELECT n, (SELECT id {rows} AND {a} > n {order} LIMIT 1) FROM generate_series(62, 65) n"
            ),
            _ => format!("SELECT id, x, y {page}"),
        }
    }
}

#[test]
fn random_ranges() {
    let postgres = Postgres::start();
    for seed in seeds().step_by(3) {
        let (mut dice, mut script) = (Dice(StdRng::seed_from_u64(seed)), load(3300).to_vec());
        for _ in 0..20 {
            script.extend((0..15).map(|_| dice.statement()));
            script.push(dice.pick(&["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"]).into());
            script.extend((0..15).map(|_| dice.statement()));
            script.push(dice.pick(&["COMMIT", "ROLLBACK"]).into());
        }
        compare(&postgres, seed, SCHEMA, &script);
    }
}

/// Runs `sql` until what it would have built is there.
async fn warm(client: &mut Client, sql: &str) {
    for _ in 0..2 {
        client.ok(sql).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_reads_about_as_many_rows_as_it_shows() {
    let database = Database::start(0, SCHEMA).await;
    let mut client = database.connect(0);
    client.ok(&load(6000).join(";")).await;
    for sql in [
        "SELECT * FROM p WHERE id > 3000 ORDER BY id LIMIT 10",
        "SELECT * FROM p WHERE id < 3000.5 ORDER BY id DESC LIMIT 10",
        "SELECT * FROM p WHERE id >= 5990::float8",
        "SELECT * FROM p WHERE x BETWEEN 100 AND 101",
        "SELECT * FROM p WHERE x BETWEEN 100 AND 200 ORDER BY x LIMIT 10",
        "SELECT * FROM p WHERE g = 1 ORDER BY x DESC LIMIT 10",
        "SELECT * FROM p WHERE g = 1 AND (x, y) > (200, 5) ORDER BY x, y LIMIT 10",
        "SELECT * FROM p WHERE x < 99 OR x = 99 AND y > 5 ORDER BY x DESC, y LIMIT 10",
        "SELECT * FROM p ORDER BY x NULLS FIRST LIMIT 10",
        "SELECT * FROM p WHERE s LIKE 's99%'",
        "SELECT * FROM p WHERE d < timestamp '2020-01-02 12:00'",
        "SELECT min(id), max(id), max(x) FROM p",
        "SELECT max(x) FROM q WHERE g = 1",
        "SELECT * FROM q WHERE y = 7 AND id < 900",
        "SELECT * FROM q WHERE (g, x, id) > (0, 200, 0) ORDER BY g, x, id LIMIT 10",
        "SELECT * FROM p o JOIN p ON o.id = p.y ORDER BY p.id DESC LIMIT 10",
        "SELECT id FROM p ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
        "UPDATE p SET y = 0 WHERE id > 5990",
        "BEGIN; DELETE FROM p WHERE id < 9; SELECT * FROM p ORDER BY id LIMIT 5 FOR UPDATE; ROLLBACK",
    ] {
        warm(&mut client, sql).await;
        let counts = |it: &Client| {
            ["scans", "rows"].map(|name| it.metric(&format!("tributary_uncached_{name}_total")))
        };
        let before = counts(&client);
        client.ok(sql).await;
        let [scans, rows] = [0, 1].map(|at| counts(&client)[at] - before[at]);
        assert!(scans == 0.0 && (1.0..150.0).contains(&rows), "{sql}: {scans} scans, {rows} rows");
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_built_for_few_rows() {
    let database = Database::start(0, SCHEMA).await;
    let (mut client, node) = (database.connect(0), database.cluster.node(0).await);
    let version = node.cluster.catalog().version;
    client.ok(&format!("{}; {}", load(3000)[0], load(500)[1])).await;
    warm(&mut client, "SELECT * FROM q ORDER BY g, x, id LIMIT 1").await;
    warm(&mut client, "SELECT * FROM p WHERE s = 's1' ORDER BY id DESC LIMIT 1").await;
    assert_eq!(node.cluster.catalog().version, version);
}

/// Each statement reads one epoch, so the two halves of these agree, however far the index lags.
#[tokio::test(start_paused = true)]
async fn a_page_is_exact_while_others_write() {
    let database = Database::start(1, SCHEMA).await;
    let (mut reader, mut writer) = (database.connect(0), database.connect(1));
    reader.ok(&load(3300)[0]).await;
    let checks = ["g = 1 AND x < 200", "x < 200"].map(|filter| {
        let page = |from| format!("(SELECT sum(id * x) FROM (SELECT * FROM {from} WHERE {filter} ORDER BY x DESC, y DESC, id DESC LIMIT 20) l)");
        format!("SELECT {} - {}", page("p"), page("(SELECT id, g + 0 AS g, x + 0 AS x, y FROM p) p"))
    });
    warm(&mut reader, &checks.join(";")).await;
    let writes = async {
        for n in 0.. {
            writer
                .ok(&format!("UPDATE p SET x = 197 + (id + {n}) % 5 WHERE id BETWEEN 1 AND 40"))
                .await;
        }
    };
    let reads = async {
        for check in checks.iter().cycle().take(200) {
            assert_eq!(reader.ok(check).await, ["0"]);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! { () = writes => {}, () = reads => {} }
}
