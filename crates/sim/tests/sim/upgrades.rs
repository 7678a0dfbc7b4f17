//! The first start on what an earlier release has left, which may have accepted a loss and kept no record.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tributary_schema::{Catalog, Doubts, Table, Upgrade};
use tributary_sim::Layout;
use tributary_value::{SqlState, Value};

use crate::losses::{holders, restart_all};
use crate::stage::Stage;

const SECOND: Duration = Duration::from_secs(1);
const IN_TEAM: &str = "SELECT count(*) FROM people WHERE team =";
const WITH_EMAIL: &str = "SELECT DISTINCT id, email FROM people WHERE email =";

async fn populate(layout: Layout) -> Stage {
    let stage = Stage::with(layout).await;
    let ddl = format!(
        "CREATE TABLE people (id int PRIMARY KEY, email int UNIQUE);
         INSERT INTO people SELECT i, i FROM generate_series(0, 59) i;
         ALTER TABLE people ADD team int DEFAULT 0; CREATE INDEX ON people (team);
         CREATE CACHE teams AS {IN_TEAM} $1; CREATE CACHE emails AS {WITH_EMAIL} $1"
    );
    stage.run(&ddl).await;
    sleep(SECOND).await;
    stage
}

fn catalog(stage: &Stage) -> Arc<Catalog> {
    stage.fleet.node(0).unwrap().cluster.catalog()
}

/// Changes the table behind the back of all that is derived from it, in a catalog like an earlier release's.
async fn tamper(stage: &Stage, change: impl FnOnce(&mut Table)) {
    let mut next = Catalog::clone(&catalog(stage));
    let id = next.table_named("people").unwrap().id;
    change(Arc::make_mut(&mut next.tables[&id]));
    next.doubts = Doubts { upgrade: Upgrade::Due, ..Doubts::default() };
    stage.fleet.node(0).unwrap().cluster.swap_catalog(next.version, next).await.unwrap();
}

/// Returns as soon as the first node takes clients.
async fn upgrade(stage: &Stage) {
    let fleet = &stage.fleet;
    fleet.members().into_iter().for_each(|node| fleet.kill(node));
    fleet.members().into_iter().for_each(|node| fleet.boot(node));
    while fleet.node(0).is_none() {
        sleep(SECOND / 1000).await;
    }
}

async fn failure_of(stage: &Stage, sql: &str) -> Option<SqlState> {
    stage.try_on(0, sql).await.err().map(|error| error.state)
}

#[tokio::test(start_paused = true)]
async fn an_index_that_an_earlier_release_left_wrong_is_never_read() {
    let stage = populate(Layout::default()).await;
    tamper(&stage, |table| table.columns[2].missing = Value::Int(1)).await;
    assert_eq!(stage.run(&format!("{IN_TEAM} 1")).await, "0", "it is wrong to begin with");
    upgrade(&stage).await;
    for _ in 0..20 {
        assert_eq!(stage.run(&format!("{IN_TEAM} 0")).await, "0");
        assert_eq!(stage.run(&format!("{IN_TEAM} 1")).await, "60");
        assert_eq!(stage.run("SELECT count(id) FROM people WHERE team = 1").await, "60");
        sleep(SECOND / 20).await;
    }
}

#[tokio::test(start_paused = true)]
async fn claims_that_an_earlier_release_left_wrong_are_never_read() {
    let (stage, mut uniques) = (populate(Layout::default()).await, Vec::new());
    tamper(&stage, |table| uniques = std::mem::take(&mut table.uniques)).await;
    stage.run("UPDATE people SET email = 100 WHERE id = 1").await;
    stage.run("UPDATE people SET email = 3 WHERE id = 2").await;
    tamper(&stage, |table| table.uniques = uniques).await;
    upgrade(&stage).await;
    assert_eq!(stage.run(&format!("{WITH_EMAIL} 100")).await, "1,100");
    assert_eq!(stage.run("SELECT count(*) FROM people WHERE email = 3").await, "2");
    assert_eq!(failure_of(&stage, "INSERT INTO people VALUES (70, 1)").await, None);
    let again = failure_of(&stage, "INSERT INTO people VALUES (71, 100)").await;
    assert_eq!(again, Some(SqlState::UNIQUE_VIOLATION));
}

#[tokio::test(start_paused = true)]
async fn the_clients_of_a_sound_cluster_notice_nothing_of_an_upgrade() {
    let stage = populate(Layout::default()).await;
    let plans = async || {
        let explain = async |query| stage.run(&format!("EXPLAIN {query} 1")).await;
        let plans = [explain(IN_TEAM).await, explain(WITH_EMAIL).await];
        plans.map(|plan| plan.replace(char::is_numeric, ""))
    };
    let before = plans().await;
    tamper(&stage, |_| {}).await;
    upgrade(&stage).await;
    stage.run("INSERT INTO people VALUES (70, 1) ON CONFLICT (email) DO UPDATE SET team = 1").await;
    assert_eq!(stage.run(&format!("{IN_TEAM} 1")).await, "1");
    sleep(SECOND).await;
    assert_eq!(plans().await, before);
    assert!(catalog(&stage).unvalidated.is_empty());
}

/// Not even if the first table came of a transaction.
#[tokio::test(start_paused = true)]
async fn only_the_first_start_after_an_upgrade_builds_anything_again() {
    let mut stage = Stage::without_tables(Layout::default()).await;
    let table = "CREATE TABLE people (id int PRIMARY KEY, email int UNIQUE, team int)";
    stage.run(&format!("BEGIN; {table}; COMMIT; CREATE INDEX ON people (team)")).await;
    for is_earlier in [false, true, false] {
        if is_earlier {
            tamper(&stage, |_| {}).await;
        }
        let before = catalog(&stage);
        restart_all(&mut stage, false).await;
        assert_eq!(catalog(&stage).sources != before.sources, is_earlier);
    }
}

/// Claims cannot be mended while a shard has lost its majority, and clients are not kept out for that long.
#[tokio::test(start_paused = true)]
async fn an_upgrade_that_cannot_end_yet_refuses_only_what_needs_it() {
    let stage = populate(Layout { nodes: 9, shards: 3, ..Layout::default() }).await;
    let (fleet, membership) = (&stage.fleet, stage.fleet.membership().unwrap());
    let voters = membership.sequencer().replicas.iter().map(|id| fleet.machine_of(*id).unwrap());
    let voters = Vec::from_iter(voters.chain([0]));
    let mut replicas = membership.shards().flat_map(|shard| holders(&stage, shard.id));
    let missing = replicas.find(|node| !voters.contains(node)).unwrap();
    tamper(&stage, |_| {}).await;
    fleet.members().into_iter().for_each(|node| fleet.cut_power(node));
    fleet.members().into_iter().filter(|it| *it != missing).for_each(|node| fleet.boot(node));
    sleep(30 * SECOND).await;
    let insert = "INSERT INTO people VALUES (70, 70)";
    assert_eq!(failure_of(&stage, "SELECT 1").await, None);
    assert_eq!(failure_of(&stage, insert).await, Some(SqlState::REFUSED));
    fleet.boot(missing);
    sleep(30 * SECOND).await;
    assert_eq!(failure_of(&stage, insert).await, None);
}

/// Only after a clean stop can it help a shard of which another replica is dead.
#[tokio::test(start_paused = true)]
async fn a_node_stops_cleanly_while_an_upgrade_keeps_its_clients_waiting() {
    let stage = populate(Layout { nodes: 9, shards: 3, ..Layout::default() }).await;
    let (fleet, membership) = (&stage.fleet, stage.fleet.membership().unwrap());
    let voters = membership.sequencer().replicas.iter().map(|id| fleet.machine_of(*id).unwrap());
    let voters = Vec::from_iter(voters.chain([0]));
    let shards = Vec::from_iter(membership.shards().map(|shard| holders(&stage, shard.id)));
    let missing = *shards.iter().flatten().find(|node| !voters.contains(node)).unwrap();
    let other = shards.iter().find(|it| !it.contains(&missing) && !it.contains(&0)).unwrap();
    let (dead, stopped) = (other[0], other[1]);
    tamper(&stage, |_| {}).await;
    fleet.members().into_iter().for_each(|node| fleet.cut_power(node));
    fleet.members().into_iter().filter(|it| *it != missing).for_each(|node| fleet.boot(node));
    sleep(5 * SECOND).await;
    fleet.kill(dead);
    sleep(2 * SECOND).await;
    assert!(fleet.node(stopped).is_none(), "it is still waiting");
    fleet.stop(stopped).await;
    fleet.boot(stopped);
    fleet.boot(missing);
    sleep(30 * SECOND).await;
    assert_eq!(failure_of(&stage, "UPDATE people SET team = 1").await, None);
}

/// A batch of whole rows could be gigabytes. Here they would take too long to send.
#[tokio::test(start_paused = true)]
async fn an_upgrade_reads_only_the_columns_that_claims_are_made_of() {
    let stage = populate(Layout { nodes: 9, shards: 3, ..Layout::default() }).await;
    stage.run("ALTER TABLE people ADD photo text").await;
    for id in 0..60 {
        stage.run(&format!("UPDATE people SET photo = repeat('x', 200000) WHERE id = {id}")).await;
    }
    tamper(&stage, |_| {}).await;
    sleep(SECOND).await;
    stage.fleet.network.set_byte_time(Duration::from_micros(4));
    upgrade(&stage).await;
    assert_eq!(failure_of(&stage, "INSERT INTO people VALUES (70, 70)").await, None);
}
