//! What real nodes do without a lease.

use rustix::process::Signal;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::cluster::{Cluster, succeed};
use crate::directories::status_of;
use crate::majorities::eventually;

const READ: &str = "SELECT n FROM t WHERE id = 1";

async fn read(client: &Client) -> Result<i32, SqlState> {
    let row = client.query_one(READ, &[]).await;
    row.map(|row| row.get(0)).map_err(|error| error.code().unwrap().clone())
}

async fn with_a_row(cluster: &Cluster) -> Client {
    let client = cluster.connect(0).await;
    let script = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)";
    client.batch_execute(script).await.unwrap();
    client.batch_execute(&format!("CREATE CACHE c AS {READ}")).await.unwrap();
    client
}

#[tokio::test]
async fn a_node_that_is_alone_answers_and_is_ready_only_as_its_flag_allows() {
    for allows in [false, true] {
        let cluster = Cluster::stopped(3);
        succeed(cluster.sharded_up_command().args(allows.then_some("--max-staleness=1h")));
        let (strict, tolerant) = (with_a_row(&cluster).await, cluster.connect(0).await);
        tolerant.batch_execute("SET tributary.max_staleness = '10min'").await.unwrap();
        assert_eq!(read(&tolerant).await, Ok(0));
        (1..3).for_each(|node| cluster.signal(node, Signal::STOP));
        // The first refusal comes once it knows that it is cut off.
        eventually(async || read(&strict).await.is_err()).await;
        let refused = Err(SqlState::T_R_SERIALIZATION_FAILURE);
        let readiness = || status_of(&cluster.describe(0, "http"), "/readyz", "localhost");
        let told = (read(&strict).await, read(&tolerant).await, readiness());
        (1..3).for_each(|node| cluster.signal(node, Signal::CONT));
        match allows {
            true => assert_eq!(told, (refused, Ok(0), Some(200))),
            false => assert_eq!(told, (refused.clone(), refused, Some(503))),
        }
        eventually(async || read(&strict).await == Ok(0) && readiness() == Some(200)).await;
    }
}

/// The read is in its socket when it wakes, beside the frames.
#[tokio::test]
async fn a_node_that_wakes_shows_what_was_written_meanwhile() {
    let cluster = Cluster::start(3);
    let (writer, reader) = (with_a_row(&cluster).await, cluster.connect(2).await);
    let prepared = reader.prepare(READ).await.unwrap();
    for n in 1..=10 {
        eventually(async || cluster.metric(2, "tributary_lease_held") == 1.0).await;
        cluster.signal(2, Signal::STOP);
        let write = format!("UPDATE t SET n = {n} WHERE id = 1");
        eventually(async || writer.batch_execute(&write).await.is_ok()).await;
        let wake = async {
            tokio::task::yield_now().await;
            cluster.signal(2, Signal::CONT);
        };
        let (row, ()) = tokio::join!(biased; reader.query_one(&prepared, &[]), wake);
        assert_eq!(row.unwrap().get::<_, i32>(0), n);
    }
}
