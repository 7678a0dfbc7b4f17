//! What a statement is told when a migration that it waited for has changed the columns that it returns.

use std::time::Duration;

use tokio::time::sleep;

use crate::wire::{Answer, Connection, start};

const UPDATE: &str = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING *";

/// The SQLSTATE that `statement` ends with, if it begins during a migration.
async fn beside_a_migration(statement: impl AsyncFnOnce(&mut Connection) -> Answer) -> String {
    let (_network, nodes) = start(1).await;
    let (mut migrator, mut client) =
        (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
    migrator.ok("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)").await;
    client.ok(&format!("PREPARE named AS {UPDATE}")).await;
    migrator.ok("BEGIN; ALTER TABLE t ADD m int DEFAULT 7").await;
    let commit = async {
        sleep(Duration::from_secs(1)).await;
        migrator.ok("COMMIT").await
    };
    let (answer, _) = tokio::join!(biased; statement(&mut client), commit);
    assert_eq!(client.ok(&format!("ROLLBACK; {UPDATE}")).await, ["1|1|7"]);
    answer.unwrap_err()[..5].to_owned()
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_was_not_prepared_beforehand_may_be_tried_again() {
    assert_eq!(beside_a_migration(async |it| it.query(UPDATE).await).await, "40001");
    let unnamed = async |it: &mut Connection| it.run_unnamed(UPDATE).await;
    assert_eq!(beside_a_migration(unnamed).await, "40001");
}

/// Both writes wait for `Sync`, by when the unnamed one is no longer the statement under way.
#[tokio::test(start_paused = true)]
async fn so_may_one_that_a_named_statement_follows() {
    for next in ["INSERT INTO t VALUES (2, 0)", "SELECT 1"] {
        let pipeline = async |it: &mut Connection| {
            it.ok(&format!("PREPARE next AS {next}")).await;
            it.queue_unnamed(UPDATE).await;
            it.queue_named("next").await;
            it.sync().await
        };
        assert_eq!(beside_a_migration(pipeline).await, "40001", "{next}");
    }
}

/// Drivers know this error, and prepare the statement again.
#[tokio::test(start_paused = true)]
async fn a_named_statement_is_told_what_postgresql_tells_it() {
    let afterwards = async |it: &mut Connection| {
        sleep(Duration::from_secs(2)).await;
        it.query("SELECT 1; EXECUTE named").await
    };
    assert_eq!(beside_a_migration(afterwards).await, "0A000");
}
