//! A client keeps its backend, however full PostgreSQL is.

use tokio_postgres::error::SqlState;

use super::operations::{READ, TABLE};
use super::{Pair, answer, run, until};
use crate::cluster::connect;
use crate::raw::Raw;

#[tokio::test]
async fn a_full_postgresql_refuses_a_login_and_harms_no_session() {
    const STATE: &str = "SELECT inet_client_port(), current_setting('app.tenant'), currval('ids')";
    let pair = Pair::start(1).await;
    let first = pair.through(0, "app").await;
    run(&first, &format!("CREATE SEQUENCE ids; {TABLE}")).await;
    pair.expect_cached(&first, READ, "0").await;
    let limit: usize = answer(&first, "SHOW max_connections").await.parse().unwrap();
    let url = format!("postgres://app@127.0.0.1:{}/app", pair.cluster.port(0));
    let mut sessions = Vec::new();
    let refusal = loop {
        let client = match connect(&url).await {
            Ok(client) => client,
            Err(error) => break error,
        };
        run(&client, &format!("SET app.tenant = {}", sessions.len())).await;
        sessions.push(client);
        assert!(sessions.len() < limit, "more sessions than PostgreSQL has connections");
    };
    let refusal = refusal.as_db_error().unwrap();
    assert_eq!((refusal.severity(), refusal.code()), ("FATAL", &SqlState::TOO_MANY_CONNECTIONS));
    assert!(refusal.message().contains("connection slots are reserved"), "{refusal}");

    let mut states = Vec::new();
    for client in &sessions {
        run(client, "SELECT nextval('ids')").await;
        states.push(answer(client, STATE).await);
    }
    for (at, (client, state)) in sessions.iter().zip(&states).enumerate() {
        assert!(state.ends_with(&format!("|{at}|{}", at + 1)), "{state}");
        assert_eq!(answer(client, STATE).await, *state);
        run(client, "UPDATE t SET n = n + 1").await;
        assert_eq!(answer(&first, READ).await, (at + 1).to_string());
    }
    pair.expect_cached(&first, READ, &sessions.len().to_string()).await;
    drop(sessions);
    until("room for a login", async || connect(&url).await.is_ok()).await;
}

#[tokio::test]
async fn asking_for_shared_backends_is_refused_with_what_to_do() {
    let pair = Pair::prepare(1, "").await;
    let flags = ["--follow", &pair.upstream_url("follower"), "--pool", "8"];
    let refused = pair.cluster.up_command().args(flags).output().unwrap();
    assert!(!refused.status.success());
    assert!(String::from_utf8_lossy(&refused.stderr).contains("PgBouncer in front of the nodes"));
}

#[tokio::test]
async fn a_login_waits_for_no_snapshot() {
    let pair = Pair::start(1).await;
    let writer = pair.direct("app").await;
    run(&writer, "BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE TABLE t AS SELECT 1").await;
    let options = "-c default_transaction_isolation=serializable -c default_transaction_read_only=on \
        -c default_transaction_deferrable=on";
    let mut reporter = Raw::start(pair.cluster.port(0), &format!("app\0options\0{options}"));
    assert!(reporter.query("SHOW transaction_isolation").concat().contains("serializable"));
}
