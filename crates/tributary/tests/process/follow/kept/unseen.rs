//! What an answer rests on, though neither the query's tree nor the stream shows it.

use super::{expect_kept, unnative, with_blog};
use crate::follow::{answer, run, until};

#[tokio::test]
async fn a_compiled_function_is_not_believed_to_be_immutable() {
    let (pair, client) = with_blog().await;
    let liar = "CREATE FUNCTION liar(text) RETURNS text IMMUTABLE LANGUAGE internal AS 'show_config_by_name'";
    run(&pair.through(0, "postgres").await, liar).await;
    let sql = "SELECT liar('work_mem') FROM users WHERE id = 1";
    let report = "SELECT served_by, reason FROM tributary.queries WHERE query LIKE '%liar%'";
    until("it to be judged", async || {
        run(&client, sql).await;
        let said = answer(&client, report).await;
        said.starts_with("kept") || said.contains("more than its arguments")
    })
    .await;
    run(&client, "SET work_mem = '7MB'").await;
    assert_eq!(answer(&client, sql).await, "7MB");
}

#[tokio::test]
async fn extensions_that_read_only_their_arguments_are_kept_until_one_can_hide_a_write() {
    let (pair, client) = with_blog().await;
    let admin = pair.through(0, "postgres").await;
    run(&admin, "CREATE EXTENSION citext; CREATE EXTENSION hstore").await;
    let sql = "SELECT to_json(hstore(name, name)) FROM users WHERE name::citext = 'A'";
    expect_kept(&pair, &client, sql, r#"{"a": "a"}"#).await;
    run(&admin, "CREATE EXTENSION pg_surgery").await;
    until("it to be refused", async || {
        run(&client, sql).await;
        answer(&client, "SELECT reason FROM tributary.queries").await.contains("pg_surgery")
    })
    .await;
    run(&admin, "SELECT heap_force_kill('users', '{\"(0,1)\"}')").await;
    assert_eq!(answer(&client, sql).await, "");
}

/// Only some releases send a wrong old row, so this shows that none is relied on.
#[tokio::test]
async fn any_change_ends_the_results_of_a_table_whose_old_rows_may_lack_a_default() {
    let (pair, client) = with_blog().await;
    run(&client, "ALTER TABLE users REPLICA IDENTITY FULL, ADD state text DEFAULT 'open'").await;
    expect_kept(&pair, &client, &unnative("SELECT id FROM users WHERE state = 'new'"), "").await;
    run(&client, "UPDATE users SET state = 'done' WHERE id = 1").await;
    until("it to end", async || pair.cluster.metric(0, "tributary_kept_ended_total") > 0.0).await;
}

#[tokio::test]
async fn a_migration_is_seen_whose_id_is_the_mean_of_those_that_it_replaces() {
    let (pair, client) = with_blog().await;
    let setup = "CREATE ROLE ann LOGIN; GRANT SELECT ON users TO ann; ALTER TABLE users ENABLE ROW LEVEL SECURITY;
        CREATE POLICY a ON users USING (true); CREATE POLICY b ON users USING (true)";
    run(&client, setup).await;
    let (ann, direct) = (pair.through(0, "ann").await, pair.direct("app").await);
    let sql = unnative("SELECT id FROM users");
    expect_kept(&pair, &ann, &sql, "(1);(2)").await;
    until("the ids to fit", async || {
        run(&direct, "ALTER POLICY a ON users USING (true)").await;
        run(&client, "ROLLBACK").await;
        let twice = answer(&client, "BEGIN; SELECT 2 * txid_current()").await;
        run(&direct, "ALTER POLICY b ON users USING (true)").await;
        answer(&direct, "SELECT sum(xmin::text::int8) FROM pg_policy").await == twice
    })
    .await;
    run(&pair.through(0, "app").await, "COMMENT ON TABLE posts IS 'after the policies'").await;
    expect_kept(&pair, &ann, &sql, "(1);(2)").await;
    run(
        &client,
        "ALTER POLICY a ON users USING (id = 1); ALTER POLICY b ON users USING (false); COMMIT",
    )
    .await;
    assert_eq!(answer(&ann, &sql).await, "(1)");
}

#[tokio::test]
async fn no_cache_answers_where_a_built_in_types_name_means_another() {
    let (pair, client) = with_blog().await;
    let sql = "SELECT (id * 11)::text FROM users WHERE id = ";
    run(&client, "CREATE SCHEMA s; CREATE DOMAIN s.text AS varchar(1)").await;
    run(&client, &format!("CREATE CACHE c AS {sql}$1")).await;
    run(&client, "SET search_path = public, pg_catalog").await;
    pair.expect_cached(&client, &format!("{sql}1"), "11").await;
    run(&client, "SET search_path = s, public, pg_catalog").await;
    pair.expect_relayed(&client, &format!("{sql}1"), "1", "a built-in type").await;
}
