//! A node returns with a history that the cluster has abandoned. It must stop, and harm nothing.

use std::ops::Range;
use std::time::Duration;

use futures::future::join;
use tokio::time::sleep;
use tributary_epoch::ShardId;
use tributary_sim::{Disk, Layout};
use tributary_value::SqlState;

use crate::histories::boot_all;
use crate::stage::Stage;

const SECOND: Duration = Duration::from_secs(1);
const COUNT: &str = "SELECT count(*) FROM users";

async fn stage(nodes: usize, shards: usize) -> Stage {
    let stage = Stage::with(Layout { nodes, shards, ..Layout::default() }).await;
    sleep(SECOND).await;
    stage
}

async fn insert(stage: &Stage, node: usize, ids: Range<usize>) {
    for id in ids {
        stage.on(node, &format!("INSERT INTO users VALUES ({id}, 'a')")).await;
    }
}

fn cut_power(stage: &Stage) -> Vec<Disk> {
    stage.forget_epoch();
    stage.fleet.members().into_iter().for_each(|node| stage.fleet.cut_power(node));
    stage.fleet.members().into_iter().map(|node| stage.fleet.copy_disk(node)).collect()
}

fn put_back(stage: &Stage, disks: &[Disk]) {
    disks.iter().enumerate().for_each(|(node, disk)| stage.fleet.swap_disk(node, disk.image()));
}

async fn resume(stage: &Stage, nodes: [usize; 2]) {
    nodes.into_iter().for_each(|node| stage.fleet.boot(node));
    sleep(SECOND).await;
    let inquiry = stage.fleet.resume_service(nodes[1]).await.unwrap();
    assert!(inquiry.waiting.is_empty(), "{inquiry:?}");
}

/// Nodes 0 and 1 run the script. Nodes 1 and 2 then go on without it, and without node 0.
async fn abandon(script: &str) -> Stage {
    let stage = stage(3, 2).await;
    let old = stage.fleet.copy_disk(1);
    stage.fleet.kill(2);
    sleep(3 * SECOND).await;
    stage.run(script).await;
    sleep(SECOND).await;
    cut_power(&stage);
    stage.fleet.swap_disk(1, old);
    resume(&stage, [1, 2]).await;
    stage
}

/// Starts it. It must stop or be refused, and say why, and no other node may.
pub async fn expect_kept_out(stage: &Stage, stranger: usize) {
    let (fleet, address) = (&stage.fleet, stage.fleet.address(stranger));
    fleet.boot(stranger);
    sleep(20 * SECOND).await;
    let mut reasons = fleet.network.take_failures();
    if fleet.network.is_running(&address) {
        assert!(fleet.node(stranger).is_none(), "it serves, and {reasons:?} have stopped");
        let inquiry = tributary_fleet::inquire(&fleet.network.start("inquirer"), &address).await;
        reasons.push((address.clone(), inquiry.unwrap().waiting[&address].concat()));
    }
    let is_right = |(node, why): &(_, String)| *node == address && why.contains("Two histories");
    assert!(reasons.iter().all(is_right), "{reasons:?}");
}

/// The runbook's way on.
async fn replace(stage: &Stage, stranger: usize) {
    stage.fleet.empty_disk(stranger);
    boot_all(&stage.fleet).await;
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_drop_does_not_take_the_rows_that_were_written_since() {
    for all_restart in [false, true] {
        let stage =
            abandon("DROP TABLE users; CREATE TABLE users (id int PRIMARY KEY, name text)").await;
        insert(&stage, 1, 100..150).await;
        if all_restart {
            cut_power(&stage);
            (1..3).for_each(|node| stage.fleet.boot(node));
        }
        expect_kept_out(&stage, 0).await;
        if all_restart {
            resume(&stage, [1, 2]).await;
        }
        stage.expect(COUNT, "50").await;
        replace(&stage, 0).await;
        stage.expect(COUNT, "50").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_table_does_not_take_back_later_splits() {
    let stage = abandon("CREATE TABLE other (id int PRIMARY KEY)").await;
    let operator = stage.fleet.network.start("splitter");
    for _ in 0..2 {
        tributary_fleet::split(&operator, &stage.fleet.address(1), ShardId(1)).await.unwrap();
    }
    expect_kept_out(&stage, 0).await;
    insert(&stage, 1, 100..150).await;
    stage.expect(COUNT, "50").await;
}

/// Runs the script, and rolls the whole cluster back to before that. Returns the disks as the script left them.
async fn roll_back(stage: &Stage, script: &str) -> Vec<Disk> {
    let old = cut_power(stage);
    boot_all(&stage.fleet).await;
    stage.run(script).await;
    sleep(SECOND).await;
    let later = cut_power(stage);
    put_back(stage, &old);
    boot_all(&stage.fleet).await;
    later
}

/// Both histories use the same terms. The last of four nodes is no voter of the sequencer.
#[tokio::test(start_paused = true)]
async fn a_disk_from_before_a_rollback_is_kept_out() {
    let rows = "INSERT INTO users SELECT i, 'a' FROM generate_series(1, 50) i; UPDATE users SET name = 'b'";
    for nodes in [3, 4] {
        for script in [rows, "DROP TABLE users", "CREATE ROLE intruder"] {
            let stage = stage(nodes, 4).await;
            let later = roll_back(&stage, script).await.pop().unwrap();
            insert(&stage, 0, 200..300).await;
            stage.fleet.swap_disk(nodes - 1, later);
            expect_kept_out(&stage, nodes - 1).await;
            stage.run("CREATE ROLE intruder").await;
            replace(&stage, nodes - 1).await;
            stage.expect("SELECT count(*), min(id) FROM users", "100,200").await;
        }
    }
}

/// Its sequencer was rebuilt, so its epochs are far beyond those that are served.
#[tokio::test(start_paused = true)]
async fn an_abandoned_history_does_not_win_by_its_later_era() {
    let stage = stage(4, 4).await;
    let (fleet, old) = (&stage.fleet, cut_power(&stage));
    boot_all(fleet).await;
    stage.run("CREATE SEQUENCE s").await;
    sleep(SECOND).await;
    cut_power(&stage);
    put_back(&stage, &old[..3]);
    let mut stage = stage;
    stage.fleet.layout.config.replicas.accepts_loss = true;
    boot_all(&stage.fleet).await;
    stage.run("DROP TABLE users").await;
    assert!(stage.epoch().0 > 1 << 32, "it was not rebuilt");
    sleep(SECOND).await;

    let later = cut_power(&stage).pop().unwrap();
    stage.fleet.layout.config.replicas.accepts_loss = false;
    put_back(&stage, &old);
    boot_all(&stage.fleet).await;
    insert(&stage, 0, 0..50).await;
    stage.fleet.swap_disk(3, later);
    expect_kept_out(&stage, 3).await;
    stage.expect(COUNT, "50").await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_joined_in_an_abandoned_history_is_not_erased() {
    let stage = stage(3, 1).await;
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("drainer"));
    let old = Vec::from_iter((0..3).map(|node| fleet.copy_disk(node)));
    let joiner = fleet.add();
    fleet.until_healthy().await;
    let leaver = fleet.node(0).unwrap().cluster.node_id();
    tributary_fleet::drain(&operator, &fleet.address(1), leaver).await.unwrap();
    insert(&stage, 1, 0..50).await;
    cut_power(&stage);
    fleet.network.take_failures();
    put_back(&stage, &old);
    (0..3).for_each(|node| fleet.boot(node));
    sleep(10 * SECOND).await;
    insert(&stage, 1, 200..300).await;
    expect_kept_out(&stage, joiner).await;
    assert!(fleet.copy_disk(joiner).has_log_of(ShardId(1).group()));
    stage.expect(COUNT, "100").await;
}

/// Each `resume` leaps by chance, so either history may have the later terms.
#[tokio::test(start_paused = true)]
async fn an_empty_disk_does_not_decide_between_two_histories() {
    let stage = stage(3, 1).await;
    let (fleet, old) = (&stage.fleet, cut_power(&stage));
    for (nodes, ids) in [([0, 1], 0..5), ([1, 2], 100..120)] {
        fleet.swap_disk(1, old[1].image());
        resume(&stage, nodes).await;
        insert(&stage, 1, ids).await;
        cut_power(&stage);
    }
    fleet.empty_disk(1);
    (0..3).for_each(|node| fleet.boot(node));
    sleep(30 * SECOND).await;
    assert!(fleet.nodes().is_empty(), "one history was chosen");
    let inquiry = fleet.resume_service(2).await.unwrap();
    assert!(format!("{inquiry:?}").contains("Two histories"), "{inquiry:?}");
}

#[tokio::test(start_paused = true)]
async fn a_resume_does_not_trust_a_node_that_starts_while_it_runs() {
    let stage = stage(3, 2).await;
    let (fleet, old) = (&stage.fleet, stage.fleet.copy_disk(1));
    fleet.kill(2);
    sleep(3 * SECOND).await;
    insert(&stage, 0, 0..50).await;
    cut_power(&stage);
    fleet.swap_disk(1, old);
    fleet.boot(2);
    sleep(SECOND).await;
    let start = async {
        sleep(3 * SECOND).await;
        fleet.boot(1);
    };
    let (operator, peer) = (fleet.network.start("resumer"), fleet.address(2));
    let shown = tributary_fleet::inquire(&operator, &peer).await.unwrap();
    let (inquiry, ()) = join(tributary_fleet::resume(&operator, &peer, &shown), start).await;
    assert_eq!(inquiry.unwrap().waiting.len(), 2, "an old disk was taken for current");
    boot_all(fleet).await;
    stage.expect(COUNT, "50").await;
}

#[tokio::test(start_paused = true)]
async fn a_token_of_an_abandoned_history_is_refused() {
    let stage = stage(3, 1).await;
    let kept = stage.run("INSERT INTO users VALUES (0, 'a'); SHOW tributary.token").await;
    sleep(SECOND).await;
    let old = Vec::from_iter((0..3).map(|node| stage.fleet.copy_disk(node)));
    let lost = stage.run("INSERT INTO users VALUES (1, 'a'); SHOW tributary.token").await;
    cut_power(&stage);
    put_back(&stage, &old);
    boot_all(&stage.fleet).await;
    let read = async |tokens: &[&str]| {
        let mut connection = stage.fleet.connect(0).unwrap();
        for token in tokens {
            connection.execute(&format!("SET tributary.token = '{token}'"), &[]).await?;
        }
        connection.execute(COUNT, &[]).await.map(drop)
    };
    for ids in [0..0, 100..150] {
        insert(&stage, 0, ids).await;
        let new = stage.run("SHOW tributary.token").await;
        for tokens in [&[&*lost][..], &[&new, &lost], &[&lost, &new]] {
            let state = read(tokens).await.map_err(|it| it.state);
            assert_eq!(state, Err(SqlState::INVALID_PARAMETER_VALUE));
        }
        read(&[&kept, &new]).await.unwrap();
    }
}
