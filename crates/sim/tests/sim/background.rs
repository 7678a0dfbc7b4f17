//! Background work beside clients whose requests queue. The simulator has no queues, so each test says how long they are.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tributary_host::memory::Conditions;
use tributary_host::{Bug, Traffic};
use tributary_sim::Layout;

use crate::stage::Stage;

const ROWS: usize = 12_000;
const SECOND: Duration = Duration::from_secs(1);
const LONG_QUEUE: Option<Duration> = Some(Duration::from_millis(20));

async fn set_queueing(stage: &Stage, node: usize, queueing: Option<Duration>) {
    stage.fleet.node(node).unwrap().host.set_traffic(Traffic { queueing, ..Traffic::default() });
    sleep(SECOND).await;
}

/// What the first node says to a load of users with these ids, and how long it took.
async fn load(stage: &Stage, ids: impl Iterator<Item = usize>) -> (String, Duration) {
    let rows: String = ids.map(|id| format!("{id}\tuser {id}\n")).collect();
    let data = [b"d", &(rows.len() as u32 + 4).to_be_bytes()[..], rows.as_bytes(), b"c\0\0\0\x04"];
    let queries = ["SET tributary.copy_in_batches = on", "COPY users FROM STDIN"];
    let began = Instant::now();
    (stage.converse_with(&queries, &data.concat()).await, began.elapsed())
}

/// How long a load takes, with and without a queue on a node that neither takes it nor stores any of it.
async fn times_of_loads(bug: Option<Bug>) -> [Duration; 2] {
    let stage = Stage::with(Layout { bug, ..Layout::default() }).await;
    let reader = stage.fleet.add_cache_node();
    stage.fleet.until_healthy().await;
    let mut times = [Duration::ZERO; 2];
    for (round, queueing) in [LONG_QUEUE, None].into_iter().enumerate() {
        set_queueing(&stage, reader, queueing).await;
        let (said, took) = load(&stage, round * ROWS..(round + 1) * ROWS).await;
        assert!(said.contains(&format!("COPY {ROWS}")), "{said}");
        times[round] = took;
    }
    stage.expect("SELECT count(*) FROM users", &(2 * ROWS).to_string()).await;
    times
}

#[tokio::test(start_paused = true)]
async fn a_load_gives_way_to_the_readers_of_any_node_and_still_ends() {
    let [beside_readers, alone] = times_of_loads(None).await;
    assert!((2 * SECOND..4 * SECOND).contains(&beside_readers), "{beside_readers:?}");
    assert!(alone < SECOND / 4, "{alone:?}");
}

#[tokio::test(start_paused = true)]
async fn a_load_that_heeds_only_its_own_node_is_noticed() {
    let [beside_readers, _] = times_of_loads(Some(Bug::FarQueuesUnheard)).await;
    assert!(beside_readers < SECOND, "{beside_readers:?}");
}

#[tokio::test(start_paused = true)]
async fn a_load_gives_way_to_one_nodes_backlog_only_while_another_has_clients() {
    let stage = Stage::new().await;
    let traffic = Traffic { backlog: SECOND, ..Traffic::default() };
    stage.fleet.node(1).unwrap().host.set_traffic(traffic);
    for (round, queueing) in [Some(Duration::ZERO), None].into_iter().enumerate() {
        set_queueing(&stage, 2, queueing).await;
        let (_, took) = load(&stage, round * ROWS..(round + 1) * ROWS).await;
        assert_eq!(took > 2 * SECOND, queueing.is_some(), "{took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn work_that_goes_one_step_at_a_time_gets_its_least_share_across_a_slow_network() {
    let stage = Stage::with(Layout { shards: 1, ..Layout::default() }).await;
    let delay = Duration::from_millis(10);
    stage.fleet.network.set_conditions(Conditions { delay, ..Conditions::default() });
    set_queueing(&stage, 0, LONG_QUEUE).await;
    let (said, took) = load(&stage, 0..ROWS).await;
    assert!(said.contains(&format!("COPY {ROWS}")) && took < 4 * SECOND, "{took:?}: {said}");
    let building = stage.run("CREATE UNIQUE INDEX ON users (name)");
    timeout(7 * SECOND, building).await.expect("it has 2,500 rows a second");
}

#[tokio::test(start_paused = true)]
async fn a_load_of_under_one_batch_is_all_or_nothing_however_small_the_budget() {
    let stage = Stage::new().await;
    set_queueing(&stage, 0, LONG_QUEUE).await;
    let (said, _) = load(&stage, (0..1000).chain([0])).await;
    assert!(said.contains("23505") && said.contains(" 0 rows were loaded"), "{said}");
    stage.expect("SELECT count(*) FROM users", "0").await;
}

#[tokio::test(start_paused = true)]
async fn caches_and_constraints_are_built_at_the_pace_that_readers_allow() {
    let stage = Stage::new().await;
    load(&stage, 0..ROWS).await;
    let changes = [
        ("CREATE CACHE c AS SELECT id FROM users WHERE name = $1", "DROP CACHE c"),
        ("ALTER TABLE users ADD CONSTRAINT u UNIQUE (name)", "ALTER TABLE users DROP CONSTRAINT u"),
    ];
    for (change, undo) in changes {
        let mut times = Vec::new();
        for queueing in [LONG_QUEUE, None] {
            set_queueing(&stage, 2, queueing).await;
            let began = Instant::now();
            timeout(30 * SECOND, stage.run(change)).await.expect("it makes progress");
            times.push(began.elapsed());
            stage.expect("SELECT id FROM users WHERE name = 'user 7777'", "7777").await;
            stage.run(undo).await;
        }
        assert!(times[0] > (5 * times[1]).max(SECOND / 5), "{change}: {times:?}");
    }
}
