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
