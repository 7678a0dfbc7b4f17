//! A transaction that has lost a lock does not commit, even if it has no row to write.

use std::time::Duration;

use tokio::time::sleep;

use crate::wire::{self, Connection};

const LOCK: &str = "BEGIN; SELECT FROM t FOR UPDATE";

#[tokio::test(start_paused = true)]
async fn no_commit_succeeds_once_another_has_had_its_lock() {
    for (work, heals) in [("", false), ("CREATE VIEW v AS SELECT 1", true)] {
        let (network, nodes) = wire::start(0).await;
        let (mut first, mut second) =
            (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
        first.ok("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
        first.ok(&format!("{LOCK}; {work}; COMMIT; DROP VIEW IF EXISTS v")).await;
        first.ok(&format!("{LOCK}; {work}")).await;
        network.isolate(nodes[0].host.address());
        while second.query(&format!("ROLLBACK; {LOCK}; COMMIT")).await.is_err() {}
        if heals {
            network.heal();
            sleep(Duration::from_secs(5)).await;
        }
        let told = first.query("COMMIT").await;
        assert!(told.as_ref().is_err_and(|it| it.starts_with("40001")), "{work}: {told:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_setval_runs_once_another_has_had_its_lock() {
    let (network, nodes) = wire::start(0).await;
    let (mut first, mut second) =
        (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
    first.ok("CREATE TABLE t (id serial PRIMARY KEY)").await;
    first.ok("BEGIN; LOCK TABLE t IN EXCLUSIVE MODE; SELECT setval('t_id_seq', 5)").await;
    network.isolate(nodes[0].host.address());
    while second.query("INSERT INTO t DEFAULT VALUES").await.is_err() {}
    network.heal();
    sleep(Duration::from_secs(5)).await;
    let told = first.query("SELECT setval('t_id_seq', 1)").await;
    assert!(told.as_ref().is_err_and(|it| it.starts_with("40001")), "{told:?}");
    assert_eq!(second.ok("SELECT nextval('t_id_seq') > max(id) FROM t").await, ["t"]);
}
