//! What results are charged for, and what evicts them.

use futures::future::join_all;
use tributary_value::Value;

use crate::stage::{Stage, Statistic};

#[tokio::test(start_paused = true)]
async fn a_result_is_charged_for_its_arguments() {
    const BY_NAME: &str = "SELECT id FROM users WHERE name = $1";
    const LENGTH: usize = 100_000;
    let stage = Stage::new().await;
    stage.run(&format!("CREATE CACHE c AS {BY_NAME}")).await;
    let (mut connection, name) =
        (stage.fleet.connect(0).unwrap(), [Value::text("x".repeat(LENGTH))]);
    for _ in 0..3 {
        connection.execute(BY_NAME, &name).await.unwrap();
    }
    let keys = stage.statistic(Statistic::Keys).await;
    assert!(keys > 0 && stage.statistic(Statistic::Bytes).await > keys * LENGTH as u64);
}

#[tokio::test(start_paused = true)]
async fn any_number_of_evictions_at_once_leave_other_keys_alone() {
    const VOTES: &str = "SELECT count(*) FROM votes WHERE thread = $1";
    let stage = Stage::new().await;
    stage.run(&format!("CREATE CACHE c AS {VOTES}")).await;
    for _ in 0..3 {
        stage.expect(&VOTES.replace("$1", "0"), "0").await;
    }
    let keys = stage.statistic(Statistic::Keys).await;
    let evict = async |key: usize| stage.run(&format!("EVICT CACHE c ({key})")).await;
    join_all((1..=3000).map(evict)).await;
    assert!(keys > 0);
    assert_eq!(stage.statistic(Statistic::Keys).await, keys);
}
