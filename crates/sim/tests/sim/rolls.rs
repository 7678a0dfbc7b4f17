//! What was read at one epoch and is brought to another takes all the changes between, in order.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tokio::join;
use tokio::time::sleep;
use tributary_host::memory::Conditions;
use tributary_schema::SourceKind;
use tributary_shard::{KeyRange, ReadClass};
use tributary_sim::Layout;
use tributary_value::Value;

use crate::stage::Stage;

const USERS: i64 = 1000;

#[tokio::test(start_paused = true)]
async fn a_fill_that_joins_a_crowd_takes_its_older_changes_first() {
    const SUM: &str = "SELECT sum(p.amount) FROM follows f JOIN payments p ON p.team = f.followee \
        WHERE f.follower = $1";
    // With no mirrors and one replica, most fills outlast an epoch. Crowds start small.
    let mut layout = Layout { replicas: 1, shards: 6, ..Layout::default() };
    (layout.config.lookup_memory, layout.config.eager_results) = (0, 4);
    let stage = Stage::with(layout).await;
    let (delay, jitter) = (Duration::from_millis(1), Duration::from_millis(3));
    stage.fleet.network.set_conditions(Conditions { delay, jitter, ..Default::default() });
    stage.run("CREATE TABLE payments (team int, id int, amount int, PRIMARY KEY (team, id))").await;
    stage.run(&format!("INSERT INTO follows SELECT n, 1 FROM generate_series(1, {USERS}) n")).await;
    stage.run(&format!("INSERT INTO payments VALUES (1, 0, 1000); CREATE CACHE c AS {SUM}")).await;
    let read_all = async |allowed: &[i64]| {
        let read = async |first: i64| {
            let mut connection = stage.fleet.connect(0).unwrap();
            for user in (first..=USERS).step_by(8) {
                let answer = connection.execute(SUM, &[Value::Int(user)]).await.unwrap();
                let sum = answer.rows[0][0].as_int();
                assert!(sum.is_some_and(|it| allowed.contains(&it)), "{sum:?} for user {user}");
            }
        };
        join_all((1..=8).map(read)).await;
    };
    for _ in 0..4 {
        stage.run("EVICT CACHE c").await;
        let is_over = Cell::new(false);
        let write = async {
            let mut connection = stage.fleet.connect(1).unwrap();
            connection.execute("SET synchronous_commit = off", &[]).await.unwrap();
            while !is_over.get() {
                connection.execute("INSERT INTO payments VALUES (1, 1, 7)", &[]).await.unwrap();
                connection
                    .execute("DELETE FROM payments WHERE team = 1 AND id = 1", &[])
                    .await
                    .unwrap();
            }
        };
        join!(write, async {
            read_all(&[1000, 1007]).await;
            is_over.set(true);
        });
        sleep(Duration::from_millis(200)).await;
        read_all(&[1000]).await;
    }
}

/// Among ten nodes, the second lookup is handed the window of the first.
#[tokio::test(start_paused = true)]
async fn a_gathered_window_is_not_rolled_past_the_drop_of_its_source() {
    let stage = Stage::with(Layout { nodes: 10, shards: 1, ..Layout::default() }).await;
    stage.run("INSERT INTO threads VALUES (1, 0, 1), (2, 0, 2)").await;
    stage.run("CREATE CACHE c AS SELECT id FROM threads ORDER BY score DESC, id LIMIT 1").await;
    let node = stage.fleet.node(0).unwrap();
    let catalog = node.cluster.catalog();
    let ranking = catalog.sources.values().find(|it| it.definition.kind == SourceKind::Scattered);
    let look_up = async || {
        let (shards, source) = (node.shards.clone(), ranking.unwrap().clone());
        let (epoch, range) = (node.cluster.newest(), KeyRange::all(Default::default()));
        let ranges = [KeyRange { limit: 1, ..range }];
        let lookup = async move { shards.lookup(&source, epoch, &ranges, ReadClass::Fill).await };
        node.host.run(lookup).await.unwrap()
    };
    let before = look_up().await.unwrap();
    stage.run("DROP CACHE c; UPDATE threads SET score = 9 WHERE id = 1").await;
    assert_ne!(look_up().await.ok(), Some(before));
}
