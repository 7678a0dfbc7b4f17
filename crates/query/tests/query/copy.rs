//! `COPY` in each format, and what it leaves behind when it fails.

use crate::client::Database;

const SCHEMA: &str = "
    CREATE TABLE t (id int PRIMARY KEY, s text, n numeric);
    CREATE TABLE u (id serial PRIMARY KEY, v int UNIQUE)";

fn lines(numbers: impl Iterator<Item = u32>) -> Vec<u8> {
    numbers.flat_map(|n| format!("{n}\n").into_bytes()).collect()
}

#[tokio::test(start_paused = true)]
async fn every_format_reads_what_it_writes() {
    let database = Database::start(0, SCHEMA).await;
    let mut client = database.connect(0);
    client.ok(r#"INSERT INTO t VALUES (1, E'a\t"b",\r\n\\N', 1.50), (2, '', NULL), (3, NULL, -1), (4, '\.', 0)"#).await;
    let rows = client.ok("SELECT * FROM t ORDER BY id").await;
    let csv = client
        .copy_out("COPY (SELECT * FROM t WHERE id < 4 ORDER BY id) TO STDOUT CSV HEADER")
        .await;
    assert_eq!(csv, b"id,s,n\n1,\"a\t\"\"b\"\",\r\n\\N\",1.50\n2,\"\",\n3,,-1\n");
    for options in [
        "FORMAT text",
        "FORMAT binary",
        "FORMAT csv, HEADER",
        r"FORMAT csv, ESCAPE '\', DELIMITER '|'",
    ] {
        let data = client.copy_out(&format!("COPY t TO STDOUT ({options})")).await;
        client.ok("TRUNCATE t").await;
        assert_eq!(client.copy_in(&format!("COPY t FROM STDIN ({options})"), &data).await, Ok(4));
        assert_eq!(client.ok("SELECT * FROM t ORDER BY id").await, rows, "{options}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_error_names_its_line_and_counts_what_was_loaded() {
    let database = Database::start(0, SCHEMA).await;
    let mut client = database.connect(0);
    let error = client.copy_in("COPY t (id) FROM STDIN", b"1\n2\nx\n").await.unwrap_err();
    assert!(error.message.ends_with("(COPY t, line 3, column id; 0 rows were loaded)"), "{error}");
    let error =
        client.copy_in("COPY t (id) FROM STDIN", &lines((1..50).chain([7]))).await.unwrap_err();
    assert!(error.message.ends_with("(COPY t, line 50; 0 rows were loaded)"), "{error}");

    let data = lines((1..=30_000).chain([5]).chain(30_001..40_000));
    let error = client.copy_in("COPY t (id) FROM STDIN", &data).await.unwrap_err();
    let loaded = &client.ok("SELECT count(*) FROM t").await[0];
    assert_eq!(error.state.as_str(), "23505");
    assert!(error.message.ends_with(&format!("line 30001; {loaded} rows were loaded)")), "{error}");
}

#[tokio::test(start_paused = true)]
async fn defaults_and_claims_are_written() {
    let database = Database::start(0, SCHEMA).await;
    let mut client = database.connect(0);
    assert_eq!(client.copy_in("COPY u (v) FROM STDIN", &lines(1..=10_000)).await, Ok(10_000));
    assert_eq!(client.ok("SELECT count(*) FROM u WHERE id = v").await, ["10000"]);
    assert_eq!(client.fails("INSERT INTO u (v) VALUES (9999)").await, "23505");
}

#[tokio::test(start_paused = true)]
async fn in_a_transaction_it_is_part_of_one_write() {
    let database = Database::start(0, SCHEMA).await;
    let mut client = database.connect(0);
    client.ok("BEGIN").await;
    assert_eq!(client.copy_in("COPY t (id) FROM STDIN", &lines(1..=5000)).await, Ok(5000));
    assert_eq!(client.ok("SELECT count(*) FROM t").await, ["5000"]);
    assert_eq!(database.connect(1).ok("SELECT count(*) FROM t").await, ["0"]);
    assert_eq!(client.ok("COMMIT; SELECT count(*) FROM t").await, ["5000"]);
    client.ok("BEGIN").await;
    let error = client.copy_in("COPY t (id) FROM STDIN", b"0\n-1\n77\n").await.unwrap_err();
    assert!(error.message.contains("line 3;"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn rows_need_their_parents_by_the_end_of_their_copy_or_batch() {
    let tree = "CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree)";
    let database = Database::start(0, tree).await;
    let (mut client, copy) = (database.connect(0), "COPY tree FROM STDIN");
    let under = |ids: std::ops::RangeInclusive<u32>, up: fn(u32) -> u32| -> Vec<u8> {
        ids.flat_map(|id| format!("{id}\t{}\n", up(id)).into_bytes()).collect()
    };
    client.ok("BEGIN").await;
    let error = client.copy_in(copy, &under(1..=3000, |_| 3001)).await.unwrap_err();
    assert_eq!(error.state.as_str(), "23503");
    client.ok("ROLLBACK; BEGIN").await;
    assert_eq!(client.copy_in(copy, &under(1..=3000, |_| 3000)).await, Ok(3000));
    client.ok("COMMIT").await;

    let data = under(3001..=12_000, |id| if id == 12_000 { 0 } else { id - 1 });
    let error = client.copy_in(copy, &data).await.unwrap_err();
    let loaded = &client.ok("SELECT count(*) FROM tree WHERE id > 3000").await[0];
    assert_eq!(error.state.as_str(), "23503");
    assert!(loaded != "0" && error.message.ends_with(&format!("; {loaded} rows were loaded)")));
    assert_eq!(client.ok("SELECT count(*) FROM tree WHERE up = 0").await, ["0"]);
}
