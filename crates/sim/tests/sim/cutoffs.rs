//! A write that its client has given up on neither lands on a later one, nor keeps its locks.

use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::{Group, ShardId};
use tributary_host::memory::Conditions;
use tributary_shard::{OnDuplicate, Op, Verb};
use tributary_sim::{Fleet, Layout};
use tributary_value::key::shard_hash;
use tributary_value::{Expr, SqlResult, SqlState, Value};

use crate::stage::Stage;

const SECOND: Duration = Duration::from_secs(1);
const SCORES: &str = "SELECT DISTINCT score FROM threads";

fn leader(fleet: &Fleet, group: Group) -> usize {
    let id = fleet.membership().unwrap().replication(group).unwrap().leader;
    fleet.machine_of(id.unwrap()).unwrap()
}

fn row_of(fleet: &Fleet, shard: ShardId) -> i64 {
    let membership = fleet.membership().unwrap();
    (1..=20).find(|id| membership.shard_of(shard_hash(&Value::Int(*id))) == shard).unwrap()
}

/// Also returns a node that has no replica of anything.
async fn with_an_onlooker(shards: usize) -> (Stage, usize) {
    let stage = Stage::with(Layout { nodes: 12, shards, ..Layout::default() }).await;
    stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(1, 20) i").await;
    sleep(10 * SECOND).await;
    let membership = stage.fleet.membership().unwrap();
    let mut nodes = membership.nodes().map(|it| it.id);
    let idle = nodes.find(|id| membership.groups().all(|(_, it)| !it.involves(*id)));
    let onlooker = stage.fleet.machine_of(idle.unwrap()).unwrap();
    (stage, onlooker)
}

fn delay(fleet: &Fleet, from: usize, to: usize, delay: Duration) {
    let conditions = Conditions { delay, ..Conditions::default() };
    fleet.network.set_link_conditions(&fleet.address(from), &fleet.address(to), conditions);
}

/// For however long it takes.
async fn write(fleet: &Fleet, node: usize, patience: Duration, sql: &str) -> SqlResult<()> {
    let (node, sql) = (fleet.node(node).unwrap(), sql.to_owned());
    let mut session = node.gateway.session();
    let running = node.host.run(async move {
        session.execute(&format!("SET statement_timeout = {}", patience.as_millis()), &[]).await?;
        session.execute(&sql, &[]).await.map(drop)
    });
    running.await.unwrap()
}

/// The same for `threads`, straight to the shards. No session would begin a write on a node in this state, but
/// one that began it just before may get this far only now.
async fn send(fleet: &Fleet, node: usize, patience: Duration, verbs: Vec<Verb>) -> SqlResult<()> {
    let node = fleet.node(node).unwrap();
    let (shards, catalog) = (node.shards.clone(), node.cluster.catalog());
    let threads = catalog.table_named("threads").unwrap();
    let ops = verbs.into_iter().map(|verb| Op::new(threads, verb)).collect();
    let sent = async move { shards.write(&catalog, ops, Instant::now() + patience).await.result };
    Ok(node.host.run(sent).await.unwrap().map(drop)?)
}

/// All nodes but the writer's stand still, and the sequencer's leader is lost meanwhile. The clock of
/// the next one goes on from the last that it heard. Only then does the write arrive.
async fn write_across_a_change_of_clocks(shards: usize) {
    let rows = (101..=120).map(|id| [id, 0, 1].map(Value::Int).to_vec());
    let inserts =
        Vec::from_iter(rows.map(|row| Verb::Insert { row, on_duplicate: OnDuplicate::Fail }));
    for arrival in (24..36).map(|quarters| quarters * SECOND / 4) {
        let (stage, far) = with_an_onlooker(shards).await;
        let (fleet, root) = (&stage.fleet, leader(&stage.fleet, Group::Sequencer));
        let others = || (0..12).filter(|it| ![far, root].contains(it));
        others().for_each(|node| fleet.pause(node));
        sleep(SECOND / 4).await;
        fleet.kill(root);
        sleep(SECOND * 5 / 4).await;
        others().for_each(|node| delay(fleet, far, node, arrival));
        let error = send(fleet, far, 5 * SECOND, inserts.clone()).await.unwrap_err();
        assert_eq!(error.state, SqlState::OUTCOME_UNKNOWN, "{error}");
        others().for_each(|node| fleet.resume(node));
        let near = others().next().unwrap();
        while write(fleet, near, 5 * SECOND, "DELETE FROM threads WHERE id = 101").await.is_err() {
            sleep(SECOND / 100).await;
        }
        sleep(20 * SECOND).await;
        assert_eq!(
            stage.on(near, &format!("{SCORES} WHERE id = 101")).await,
            "",
            "after {arrival:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_timed_out_stays_late_although_a_new_sequencers_clock_is_behind() {
    write_across_a_change_of_clocks(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_across_shards_that_timed_out_stays_late_too() {
    write_across_a_change_of_clocks(2).await;
}

/// No node hears from the new leader of the sequencer what time it is.
async fn withhold_the_time(fleet: &Fleet) {
    let root = leader(fleet, Group::Sequencer);
    fleet.nodes().iter().for_each(|node| node.host.screen(|_, name| name != "epoch.time"));
    fleet.pause(root);
    sleep(3 * SECOND).await;
    fleet.resume(root);
    sleep(20 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_lags_by_seconds_and_was_never_told_the_time_takes_no_late_write() {
    let stage = Stage::with(Layout { nodes: 4, shards: 4, ..Layout::default() }).await;
    let fleet = &stage.fleet;
    stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(1, 20) i").await;
    withhold_the_time(fleet).await;
    let root = leader(fleet, Group::Sequencer);
    let shard = (1..=4).map(ShardId).find(|it| leader(fleet, Group::Shard(*it)) != root).unwrap();
    let late = leader(fleet, Group::Shard(shard));
    // By degrees, so that it is never cut off.
    for step in 1..=40 {
        (0..4).filter(|it| *it != late).for_each(|it| delay(fleet, it, late, step * SECOND / 10));
        sleep(SECOND).await;
    }
    sleep(70 * SECOND).await;
    assert_eq!(leader(fleet, Group::Shard(shard)), late);
    let row = format!("WHERE id = {}", row_of(fleet, shard));
    let set = |score| format!("UPDATE threads SET score = {score} {row}");
    let error = write(fleet, root, 3 * SECOND, &set(1)).await.unwrap_err();
    assert_eq!(error.state, SqlState::OUTCOME_UNKNOWN, "{error}");
    let (key, set) =
        (vec![Value::Int(row_of(fleet, shard))], vec![(2, Expr::Const(Value::Int(2)))]);
    send(fleet, late, 60 * SECOND, vec![Verb::Update { key, filter: None, set }]).await.unwrap();
    fleet.network.set_conditions(Conditions::default());
    sleep(20 * SECOND).await;
    assert_eq!(stage.on(root, &format!("{SCORES} {row}")).await, "2");
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_was_never_told_the_time_takes_hurried_writes_and_those_beside_them() {
    let (stage, far) = with_an_onlooker(1).await;
    withhold_the_time(&stage.fleet).await;
    let write = async |id: u32| {
        let sql = format!("UPDATE threads SET score = 1 WHERE id = {id}");
        write(&stage.fleet, far, SECOND * (1 + id % 2 * 4), &sql).await.unwrap();
    };
    join_all((1..=20).map(write)).await;
}

/// One shard has prepared it, and the other has not been reached. Nobody asks for its abort, as nobody
/// would if its node had died, so this takes until its deadline.
#[tokio::test(start_paused = true)]
async fn a_commit_whose_session_is_dropped_gives_up_its_locks() {
    let (stage, far) = with_an_onlooker(2).await;
    let fleet = &stage.fleet;
    let deaf = fleet.node(leader(fleet, Group::Shard(ShardId(2)))).unwrap();
    assert_ne!(leader(fleet, Group::Shard(ShardId(1))), leader(fleet, Group::Shard(ShardId(2))));
    deaf.host.screen(|_, name| !name.starts_with("shard.canvass"));
    let node = fleet.node(far).unwrap();
    let mut session = node.gateway.session();
    let leaving = node.host.run(async move {
        timeout(SECOND / 10, session.execute("UPDATE threads SET score = 1", &[])).await.is_err()
    });
    let next = async {
        sleep(SECOND / 20).await;
        let sql = format!("UPDATE threads SET score = 2 WHERE id = {}", row_of(fleet, ShardId(1)));
        write(fleet, far, SECOND, &sql).await
    };
    let (has_left, written) = join(leaving, next).await;
    assert_eq!((has_left, written), (Some(true), Ok(())));
}
