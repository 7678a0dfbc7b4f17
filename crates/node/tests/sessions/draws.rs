//! What is drawn under a row's lock is drawn in the order of the commits.

use tokio::time::sleep;
use tributary_host::memory::Conditions;

use super::*;

/// Nine clients of three nodes send `sql` at about the same time, each with its own number for the `$`.
/// Returns what the query `verdict` says afterwards.
async fn race(sql: &str, verdict: &str) -> Value {
    let (network, nodes) = start(32).await;
    let mut session = nodes[0].gateway.session();
    run(&mut session, "CREATE TABLE streams (id int PRIMARY KEY, log text, at timestamptz)").await;
    run(&mut session, "CREATE TABLE events (id serial PRIMARY KEY, client int)").await;
    run(&mut session, "INSERT INTO streams VALUES (1, '', now())").await;
    let slow = Conditions { delay: Duration::from_millis(10), ..Conditions::default() };
    for (from, to) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        network.set_link_conditions(nodes[from].host.address(), nodes[to].host.address(), slow);
    }
    let mut clients = tokio::task::JoinSet::new();
    for number in 0..9 {
        let mut client = connect(&nodes[number % 3]).await;
        let sql = sql.replace('$', &number.to_string());
        clients.spawn(async move {
            for _ in 0..5 {
                sleep(Duration::from_millis(number as u64)).await;
                assert_eq!(state_of(&mut client, &sql).await, "", "{sql}");
            }
        });
    }
    clients.join_all().await;
    run(&mut session, verdict).await
}

#[tokio::test(start_paused = true)]
async fn a_batch_draws_its_id_after_it_has_the_row_that_it_updates_first() {
    let sql =
        "UPDATE streams SET log = log || '$' WHERE id = 1; INSERT INTO events (client) VALUES ($)";
    let verdict =
        "SELECT log = (SELECT string_agg(client::text, '' ORDER BY id) FROM events) FROM streams";
    assert_eq!(race(sql, verdict).await, Value::Bool(true));
}

#[tokio::test(start_paused = true)]
async fn a_lone_update_reads_the_clock_after_it_has_its_row() {
    let sql = "UPDATE streams SET at = clock_timestamp(), \
               log = log || CASE WHEN clock_timestamp() < at THEN 'back' ELSE '' END WHERE id = 1";
    assert_eq!(race(sql, "SELECT log FROM streams").await, Value::text(""));
}
