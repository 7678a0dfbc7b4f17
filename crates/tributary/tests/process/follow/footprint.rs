//! What the follower's own sessions and its slot leave in PostgreSQL, and whom they hold up.

use super::operations::{READ, TABLE};
use super::{Pair, answer, run, until};
use crate::cluster::succeed;

#[tokio::test]
async fn a_followed_database_can_be_frozen() {
    let pair = Pair::start(1).await;
    let (client, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&client, TABLE).await;
    pair.expect_cached(&client, READ, "0").await;
    let now = answer(&admin, "SELECT txid_current()").await;
    let is_frozen =
        format!("SELECT datfrozenxid::text::int8 > {now} FROM pg_database WHERE datname = 'app'");
    until("the database to be frozen", async || {
        // A slot lets go of the catalogs' old rows only after a checkpoint.
        for sql in ["CHECKPOINT", "UPDATE t SET n = n + 1", "VACUUM FREEZE"] {
            run(&admin, sql).await;
        }
        answer(&admin, &is_frozen).await == "t"
    })
    .await;
}

#[tokio::test]
async fn flushing_the_log_runs_no_ddl_and_makes_no_object() {
    let pair = Pair::prepare(1, "").await;
    let admin = pair.direct("postgres").await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); ALTER TABLE t OWNER TO app;
        INSERT INTO t VALUES (1, 0);
        CREATE FUNCTION bar() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''barred''; END';
        CREATE EVENT TRIGGER bar ON ddl_command_start WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION bar()";
    run(&admin, setup).await;
    succeed(pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]));
    assert!(!pair.postgres.log().contains("barred"));
    let client = pair.through(0, "app").await;
    run(&client, &format!("CREATE CACHE c AS {READ}")).await;
    run(&client, "SET synchronous_commit = off").await;
    let next_oid = async || answer(&admin, "SELECT lo_create(0)").await.parse::<u32>().unwrap();
    let before = next_oid().await;
    for n in 1..=20 {
        run(&client, "UPDATE t SET n = n + 1").await;
        pair.expect_cached(&client, READ, &n.to_string()).await;
    }
    assert_eq!(next_oid().await, before + 1);
}
