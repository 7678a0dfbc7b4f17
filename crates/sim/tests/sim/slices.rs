//! Many results go a slice at a time, and steps and hits go on in between.
//!
//! Here the maintainer pauses for so long between slices that only its steps bring one about.

use std::time::Duration;

use tokio::time::sleep;
use tributary_host::memory::Conditions;
use tributary_sim::Layout;
use tributary_value::Value;

use crate::stage::{EVICTIONS, Stage};

const KEYS: u64 = 2000;
const BYTES: &str = "tributary_cache_bytes";
const PAGE: &str =
    "SELECT t.score, u.name FROM threads t LEFT JOIN users u ON u.id = t.author WHERE t.id = $1";
const COUNT: &str = "SELECT count(*) FROM votes WHERE thread = 1";

fn held_still(mut layout: Layout) -> Layout {
    let thresholds = &mut layout.config.thresholds;
    (thresholds.slice, thresholds.between_slices) = (1, Duration::from_secs(3600));
    layout
}

fn alone() -> Layout {
    held_still(Layout { nodes: 1, replicas: 1, ..Layout::default() })
}

fn page(id: u64) -> String {
    PAGE.replace("$1", &id.to_string())
}

/// Every thread's page is resident, and all show one user.
async fn with_pages(layout: Layout) -> Stage {
    let stage = Stage::with(layout).await;
    stage
        .run(&format!("INSERT INTO threads SELECT n, 1, 0 FROM generate_series(1, {KEYS}) n"))
        .await;
    stage.run(&format!("INSERT INTO users VALUES (1, 'ann'); CREATE CACHE pages AS {PAGE}")).await;
    let mut connection = stage.fleet.connect(0).unwrap();
    for id in (1..=KEYS as i64).flat_map(|id| [id, id]) {
        connection.execute(PAGE, &[Value::Int(id)]).await.unwrap();
    }
    sleep(Duration::from_millis(50)).await;
    stage
}

#[tokio::test(start_paused = true)]
async fn writes_and_hits_go_on_while_a_large_cache_is_freed() {
    for statement in ["EVICT CACHE pages", "DROP CACHE pages"] {
        let stage = with_pages(alone()).await;
        stage.run(&format!("CREATE CACHE counts AS {}", COUNT.replace('1', "$1"))).await;
        stage.expect(COUNT, "0").await;
        let full = stage.total(BYTES);
        stage.run(statement).await;
        assert_eq!(stage.total(EVICTIONS), KEYS);
        for votes in 1..=20 {
            stage.run(&format!("INSERT INTO votes VALUES (1, {votes})")).await;
            stage.expect_resident(COUNT, &votes.to_string()).await;
        }
        assert!(stage.total(BYTES) > full - KEYS * 100, "{statement} freed them in one piece");
        for voter in 0..KEYS {
            stage.run(&format!("INSERT INTO votes VALUES (2, {voter})")).await;
        }
        assert!(stage.total(BYTES) < full - KEYS * 500);
        assert_eq!(stage.total(EVICTIONS), KEYS);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_result_is_not_read_and_makes_way_for_its_successor() {
    let stage = with_pages(alone()).await;
    stage.run("EVICT CACHE pages").await;
    stage.expect_empty().await;
    stage.run("UPDATE threads SET score = 1 WHERE id = 1; UPDATE users SET name = 'bo'").await;
    stage.cost_of_miss(&page(1), "1,bo").await;
    stage.cost_of_miss(&page(2), "0,bo").await;
    stage.run("UPDATE users SET name = 'cy'").await;
    stage.expect_resident(&page(1), "1,cy").await;
    stage.expect_resident(&page(2), "0,cy").await;
}

/// The change takes too long to pull, and most of the results that show it are in a crowd, which no step visits.
#[tokio::test(start_paused = true)]
async fn no_result_is_read_past_a_lost_change_while_it_is_still_held() {
    let mut layout = held_still(Layout { replicas: 1, shards: 6, ..Layout::default() });
    (layout.config.lookup_memory, layout.config.cluster.epochs.inline_bytes) = (0, 0);
    layout.config.thresholds.longest_debt = Duration::ZERO;
    let stage = with_pages(layout).await;
    let expect_all = async |name: &str| {
        for id in (1..=KEYS).step_by(40).flat_map(|id| [id, id]) {
            stage.expect(&page(id), &format!("0,{name}")).await;
        }
    };
    stage.run("UPDATE users SET name = 'bo'").await;
    expect_all("bo").await;
    let delay = Duration::from_millis(120);
    stage.fleet.network.set_conditions(Conditions { delay, ..Conditions::default() });
    stage.run("UPDATE users SET name = 'cy'").await;
    sleep(Duration::from_secs(1)).await;
    stage.fleet.network.set_conditions(Conditions::default());
    assert!((1..KEYS).contains(&stage.total(EVICTIONS)), "{}", stage.total(EVICTIONS));
    expect_all("cy").await;
    stage.run("UPDATE users SET name = 'di'").await;
    expect_all("di").await;
}

#[tokio::test(start_paused = true)]
async fn a_value_that_every_result_shows_grows_within_the_budget() {
    const BUDGET: u64 = 2 << 20;
    let mut layout = alone();
    layout.config.cache_memory = BUDGET as usize;
    let stage = with_pages(layout).await;
    stage.run(&format!("UPDATE users SET name = repeat('x', {})", BUDGET / 8)).await;
    stage.assert_within_budget();
    for id in (1..=KEYS).step_by(100) {
        assert_eq!(stage.run(&page(id)).await.len() as u64, 2 + BUDGET / 8);
    }
    assert!(stage.total(EVICTIONS) > 0);
    for voter in 0..20 {
        stage.run(&format!("INSERT INTO votes VALUES (2, {voter})")).await;
    }
    stage.assert_within_budget();
}
