//! A cache serves its query, or says why it does not.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_cache_that_one_row_keeps_from_being_built_is_refused() {
    let init = tributary_fleet::Init { nodes: 1, shards: Some(1), replicas: 1 };
    let (_network, nodes) = common::start_with(11, init).await;
    let session = &mut nodes[0].gateway.session();
    run(session, "CREATE TABLE notes (id int PRIMARY KEY, author int, body text)").await;
    run(session, "INSERT INTO notes VALUES (1, 1, repeat('x', 30000000))").await;
    let tests = String::from_iter((0..8).map(|it| format!(" AND lower(body) NOT LIKE '%{it}%'")));
    let create = format!("CREATE CACHE clean AS SELECT id FROM notes WHERE author = $1 {tests}");
    assert_eq!(failure(session, &create).await, SqlState::PROGRAM_LIMIT_EXCEEDED);
    run(session, "DELETE FROM notes").await;
    run(session, &create).await;
}

async fn of_cache(session: &mut Session, name: &str, column: usize) -> Value {
    let caches = session.execute("SHOW CACHES", &[]).await.unwrap().rows;
    caches.into_iter().find(|row| row[0] == Value::text(name)).unwrap().remove(column)
}

#[tokio::test(start_paused = true)]
async fn a_wide_row_hits_in_mixed_formats() {
    const HITS: usize = 4;
    let (_network, nodes) = start(12).await;
    let (session, mut client) = (&mut nodes[0].gateway.session(), connect(&nodes[0]).await);
    let query = format!("SELECT {} FROM votes WHERE thread =", ["voter"; 70].join(", "));
    run(session, "INSERT INTO votes VALUES (1, 7)").await;
    run(session, &format!("CREATE CACHE wide AS {query} $1")).await;
    for _ in 0..10 {
        send(&mut client, b'P', &format!("\0{query} 1\0\0\0")).await;
        send(&mut client, b'B', &format!("\0\0\0\0\0\0\0\x46{}", "\0\0\0\x01".repeat(35))).await;
        send(&mut client, b'E', "\0\0\0\0\0").await;
        send(&mut client, b'S', "").await;
        let row = format!("\0\x46{}", "\0\0\0\x017\0\0\0\x04\0\0\0\x07".repeat(35));
        assert_eq!(receive(&mut client, b"DE").await, (b'D', row));
        receive(&mut client, b"Z").await;
    }
    assert_ne!(of_cache(session, "wide", HITS).await, Value::Int(0));
}

#[tokio::test(start_paused = true)]
async fn a_cache_is_not_ready_while_reads_have_to_do_without_it() {
    const STATE: usize = 1;
    let (_network, nodes) = start(13).await;
    let session = &mut nodes[0].gateway.session();
    run(session, "INSERT INTO votes VALUES (1, 1), (1, 2), (1, 3), (3, 1), (3, 2), (4, 3)").await;
    let page = "SELECT (SELECT o.voter FROM votes o WHERE o.thread = v.voter AND o.thread > 1) \
        FROM votes v WHERE thread = $1 ORDER BY v.voter LIMIT 2";
    run(session, &format!("CREATE CACHE page AS {page}")).await;
    // A query that fails by itself says nothing about its cache.
    assert!(session.execute(page, &[Value::Int(4)]).await.is_err());
    assert_eq!(of_cache(session, "page", STATE).await, Value::text("ready"));
    assert_eq!(session.execute(page, &[Value::Int(1)]).await.unwrap().rows.len(), 2);
    let elsewhere = &mut nodes[1].gateway.session();
    assert_eq!(of_cache(elsewhere, "page", STATE).await, Value::text("bypassed"));
}
