//! When a statement starts.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_statement_starts_when_it_arrives_and_the_first_starts_its_transaction() {
    let (_network, nodes) = start(11).await;
    let (holder, client) = (&mut nodes[0].gateway.session(), &mut connect(&nodes[0]).await);
    run(holder, "CREATE TABLE t (id int PRIMARY KEY, sent interval)").await;
    run(holder, "INSERT INTO t VALUES (1)").await;
    for (begin, seconds) in [("", 0), ("BEGIN", 1)] {
        run(holder, "BEGIN").await;
        run(holder, "UPDATE t SET sent = NULL").await;
        assert_eq!(state_of(client, begin).await, "");
        tokio::time::sleep(Duration::from_secs(1)).await;
        let update = "UPDATE t SET sent = statement_timestamp() - now(); SELECT 1; COMMIT";
        let release = async {
            tokio::time::sleep(Duration::from_secs(2)).await;
            run(holder, "COMMIT").await
        };
        assert_eq!(tokio::join!(state_of(client, update), release).0, "");
        let sent = run(holder, "SELECT extract(epoch FROM sent)::int FROM t").await;
        assert_eq!(sent, Value::Int(seconds), "{begin}");
    }
    assert_eq!(run(holder, "SELECT now() = statement_timestamp()").await, Value::Bool(true));
}
