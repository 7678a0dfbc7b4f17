//! A cache that is ready answers, however a driver asks. If it cannot, it says why.

use super::operations::{READ, TABLE};
use super::{Pair, answer, run, until};
use crate::raw::{Raw, encode};

const PARSE: &str = "Parse | SELECT n FROM t WHERE id = $1";

/// Repeats the rounds until a cache has answered. Each is some messages, and the tag that then ends
/// the replies, which must be PostgreSQL's own.
async fn expect_hit(pair: &Pair, first: &[&str], rounds: &[(&[&str], &str)]) {
    let mut both = [pair.cluster.port(0), pair.postgres.port()].map(|port| Raw::start(port, "app"));
    let mut say = |(lines, last): &(&[&str], &str)| {
        let [ours, theirs] = both.each_mut().map(|raw| {
            raw.send(&Vec::from_iter(lines.iter().flat_map(|line| encode(line))));
            raw.read_through(last)
        });
        assert_eq!(ours, theirs, "{lines:?}");
    };
    say(&(&[first, &["Sync"]].concat(), "Z"));
    let before = pair.cached_reads(0);
    until(&format!("a cache to answer {rounds:?}"), async || {
        rounds.iter().for_each(&mut say);
        pair.cached_reads(0) > before
    })
    .await;
}

#[tokio::test]
async fn closes_and_flushes_keep_no_read_from_its_cache() {
    let pair = Pair::start(1).await;
    run(&pair.through(0, "app").await, TABLE).await;
    // sqlx, which asks for one row where it expects no more.
    let named = ["Parse s | SELECT n FROM t WHERE id = $1"];
    expect_hit(&pair, &named, &[(&["Bind | s | 1 | 1", "Execute", "Close P", "Sync"], "Z")]).await;
    let one = ["Bind | s | 1", "Execute | 1", "Close P", "Sync"];
    let gone = ["Execute", "Sync"];
    let rounds = [(&["Query BEGIN"][..], "Z"), (&one, "Z"), (&gone, "Z"), (&["Query END"], "Z")];
    expect_hit(&pair, &named, &rounds).await;
    // postgres.js and asyncpg.
    let run = ["Bind | | 1", "Execute", "Sync"];
    expect_hit(&pair, &[], &[(&[PARSE, "Describe S", "Flush"], "T"), (&run, "Z")]).await;
    // pg8000.
    let run = ["Bind | | 1", "Flush", "Execute", "Flush", "Sync"];
    expect_hit(&pair, &[], &[(&[PARSE, "Flush", "Sync"], "Z"), (&run, "Z")]).await;
    // A pipeline that looks at one answer before it goes on, here to an error.
    let read = [PARSE, "Bind | | 1", "Execute", "Flush"];
    expect_hit(&pair, &[], &[(&read, "C"), (&["Run SELECT 1 / 0", "Sync"], "Z")]).await;
    let closing = [PARSE, "Bind | | 1", "Execute", "Close S", "Sync"];
    expect_hit(&pair, &[], &[(&closing, "Z"), (&["Bind | | 1", "Sync"], "Z")]).await;
    let (parse, after) = ([PARSE, "Describe S", "Sync"], ["Bind | | 1", "Sync"]);
    expect_hit(&pair, &[], &[(&parse, "Z"), (&closing[1..], "Z"), (&after, "Z")]).await;
    // A portal that is left open at a `Flush` goes on.
    let (bound, stopped) =
        ([PARSE, "Bind | | 1", "Flush"], [PARSE, "Bind | | 1", "Execute | 1", "Flush"]);
    let rest = ["Execute", "Run SELECT 2", "Sync"];
    expect_hit(
        &pair,
        &[],
        &[(&read, "C"), (&bound, "2"), (&rest, "Z"), (&stopped, "s"), (&rest, "Z")],
    )
    .await;
}

#[tokio::test]
async fn a_parameter_may_be_declared_an_enum_and_any_column_have_any_format() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    let kinds = [
        "int DEFAULT 7",
        "mood DEFAULT 'calm'",
        "float8 DEFAULT 0.1",
        "timestamptz DEFAULT now()",
        "text",
    ];
    let columns = String::from_iter((0..80).map(|at| format!(", c{at} {}", kinds[at % 5])));
    let sql = "SELECT * FROM wide WHERE id = $1 AND c1 = $2";
    let setup = format!(
        "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE wide (id int PRIMARY KEY{columns});
         INSERT INTO wide VALUES (1); CREATE CACHE c AS {sql}"
    );
    run(&client, &setup).await;
    let mood = answer(&client, "SELECT 'mood'::regtype::oid").await;
    let parse = format!("Parse | {sql} | 23 {mood}");
    let bind = format!("Bind | | 1 calm | {}1", "1 0 ".repeat(40));
    expect_hit(
        &pair,
        &[],
        &[(&[&parse, "Describe S", &bind, "Describe P", "Execute", "Sync"], "Z")],
    )
    .await;
}

#[tokio::test]
async fn the_reason_for_relaying_is_the_true_one() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    let setup = "CREATE EXTENSION citext; CREATE SCHEMA auth; CREATE TABLE auth.logins (id int PRIMARY KEY);
        CREATE TABLE people (id int PRIMARY KEY, email citext, seen timestamptz, likes json)";
    run(&client, setup).await;
    for (sql, reason) in [
        ("SELECT id FROM auth.logins WHERE id = $1", "outside the schema public"),
        ("SELECT id FROM people WHERE email = $1", "email is of type citext"),
        ("SELECT email::json FROM people WHERE id = $1", "email is of type citext"),
        ("SELECT stddev(id) FROM people WHERE id > $1 GROUP BY id", "never compared"),
    ] {
        pair.expect_relayed(&client, &sql.replace("$1", "'1'"), "", reason).await;
        let mut raw = Raw::start(pair.cluster.port(0), "app");
        raw.send(
            &[&format!("Parse | EXPLAIN {sql}"), "Bind | | 1", "Execute", "Sync"]
                .map(encode)
                .concat(),
        );
        let said = raw.read_through("C");
        assert!(said[said.len() - 2].contains(reason), "{said:?}");
        let shown = answer(&client, "SHOW UNCACHED QUERIES").await;
        assert!(shown.contains(reason), "{shown}");
    }
    let zoned = "SELECT seen AT TIME ZONE 'PST' FROM people";
    run(&client, &format!("CREATE CACHE zoned AS {zoned}")).await;
    pair.expect_relayed(&client, zoned, "", "a time zone that Tributary lacks").await;
    assert!(answer(&client, "SHOW CACHES").await.contains("a time zone that Tributary lacks"));

    let cast = "SELECT coalesce(json_agg(likes::json), '[]'::json) FROM people";
    run(&client, &format!("CREATE CACHE c AS {cast}")).await;
    pair.expect_cached(&client, cast, "[]").await;
}

#[tokio::test]
async fn a_withheld_statement_gives_no_other_columns_than_the_client_was_told_of() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    run(&client, TABLE).await;
    pair.expect_cached(&client, READ, "0").await;
    let mut raw = Raw::start(pair.cluster.port(0), "app");
    raw.send(&[PARSE, "Describe S", "Sync"].map(encode).concat());
    raw.read_through("Z");
    run(&client, "ALTER TABLE t ALTER n TYPE real USING 1").await;
    raw.send(&["Bind | | 1 | 1", "Execute", "Sync"].map(encode).concat());
    let said = raw.read_through("Z");
    assert!(said[0].contains("0A000"), "{said:?}");
}
