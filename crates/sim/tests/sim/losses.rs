//! Beyond the promises: a majority of a group's disks are lost at once.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tributary_epoch::ShardId;
use tributary_sim::Layout;
use tributary_value::Value;
use tributary_value::key::shard_hash;

use crate::stage::Stage;

const LONG: Duration = Duration::from_secs(30);
const NAMES: &str = "SELECT name FROM users ORDER BY id";

/// One shard, of whose replicas the first misses the second of two writes.
async fn write_past_a_replica(nodes: usize) -> (Stage, [usize; 3]) {
    let stage = Stage::with(Layout { nodes, shards: 1, ..Layout::default() }).await;
    let fleet = &stage.fleet;
    stage.run("INSERT INTO users VALUES (1, 'kept')").await;
    let membership = fleet.membership().unwrap();
    let replicas = &membership.shards().next().unwrap().replication.replicas;
    let holders = [0, 1, 2].map(|place| fleet.machine_of(replicas[place]).unwrap());
    sleep(Duration::from_secs(1)).await;
    fleet.network.isolate(&fleet.address(holders[0]));
    sleep(Duration::from_secs(3)).await;
    for id in 2..20 {
        stage.on(holders[1], &format!("INSERT INTO users VALUES ({id}, 'lost')")).await;
    }
    (stage, holders)
}

/// The runbook's way out. Returns what the table then holds.
async fn accept_the_loss(stage: &mut Stage) -> String {
    stage.fleet.layout.config.replicas.accepts_loss = true;
    let fleet = &stage.fleet;
    fleet.members().into_iter().for_each(|node| fleet.kill(node));
    fleet.members().into_iter().for_each(|node| fleet.boot(node));
    timeout(LONG, fleet.until_healthy()).await.unwrap();
    stage.forget_epoch();
    stage.run("INSERT INTO users VALUES (2, 'new')").await;
    stage.run(NAMES).await
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_is_behind_the_cut_stays_stopped_until_the_loss_is_accepted() {
    let (mut stage, [survivor, lost @ ..]) = write_past_a_replica(7).await;
    let fleet = &stage.fleet;
    lost.into_iter().for_each(|node| fleet.empty_disk(node));
    fleet.network.heal();
    lost.into_iter().for_each(|node| fleet.boot(node));
    sleep(LONG).await;
    for node in [survivor, lost[0]] {
        let mut connection = fleet.connect(node).unwrap();
        connection.execute("SET synchronous_commit = local", &[]).await.unwrap();
        assert!(connection.execute("INSERT INTO users VALUES (2, 'again')", &[]).await.is_err());
        assert!(stage.try_on(node, NAMES).await.is_err());
    }
    assert!(!lost.into_iter().any(|node| fleet.is_up(node)));
    assert_eq!(accept_the_loss(&mut stage).await, "kept new");
}

#[tokio::test(start_paused = true)]
async fn a_sequencer_that_is_mostly_blank_stays_stopped_until_the_loss_is_accepted() {
    let (mut stage, [_, lost @ ..]) = write_past_a_replica(3).await;
    let fleet = &stage.fleet;
    lost.into_iter().for_each(|node| fleet.empty_disk(node));
    fleet.network.heal();
    lost.into_iter().for_each(|node| fleet.boot(node));
    sleep(LONG).await;
    assert!(lost.into_iter().all(|node| fleet.node(node).is_none()));
    assert_eq!(accept_the_loss(&mut stage).await, "kept new");
}

#[tokio::test(start_paused = true)]
async fn a_shard_whose_survivor_has_every_write_needs_no_override() {
    let (stage, [_, lost @ ..]) = write_past_a_replica(7).await;
    let fleet = &stage.fleet;
    fleet.network.heal();
    sleep(Duration::from_secs(5)).await;
    lost.into_iter().for_each(|node| fleet.empty_disk(node));
    lost.into_iter().for_each(|node| fleet.boot(node));
    timeout(LONG, fleet.until_healthy()).await.unwrap();
    stage.expect("SELECT count(*) FROM users", "19").await;
}

/// Returns the replicas of the first shard, and a node that has none of it.
async fn fill_a_bank() -> (Stage, [usize; 3], usize) {
    let stage = Stage::with(Layout { nodes: 5, shards: 6, ..Layout::default() }).await;
    stage.run(&format!("CREATE CACHE c AS {BY_AUTHOR} $1")).await;
    stage.run("INSERT INTO threads SELECT i, i % 3, 0 FROM generate_series(0, 299) i").await;
    let membership = stage.fleet.membership().unwrap();
    let replicas = &membership.shards().next().unwrap().replication.replicas;
    let holders = [0, 1, 2].map(|place| stage.fleet.machine_of(replicas[place]).unwrap());
    sleep(Duration::from_secs(1)).await;
    (stage, holders, (0..5).find(|node| !holders.contains(node)).unwrap())
}

const BY_AUTHOR: &str = "SELECT count(*) FROM threads WHERE author =";

/// Every row can be read and written afterwards, and also once the flag is gone.
async fn lose_and_copy_out(mut stage: Stage, lost: [usize; 2]) {
    lost.into_iter().for_each(|node| stage.fleet.empty_disk(node));
    sleep(Duration::from_millis(500)).await;
    for accepts_loss in [true, false] {
        stage.fleet.layout.config.replicas.accepts_loss = accepts_loss;
        let fleet = &stage.fleet;
        (0..5).for_each(|node| fleet.kill(node));
        (0..5).for_each(|node| fleet.boot(node));
        let healthy = timeout(LONG, fleet.until_healthy()).await;
        assert!(healthy.is_ok(), "{:?} {:?}", fleet.ailment(), fleet.network.failures());
        stage.forget_epoch();
        stage.expect("SELECT count(*), sum(id) FROM threads", "300,44850").await;
        stage.run("UPDATE threads SET score = 7").await;
        stage.expect("SELECT sum(score) FROM threads", "2100").await;
        stage.expect(&format!("{BY_AUTHOR} 1"), "100").await;
    }
}

/// The survivor stops, and later the others, each in the middle of writes across shards.
#[tokio::test(start_paused = true)]
async fn tables_can_be_copied_out_after_losing_writes_across_shards() {
    for round in 0..6 {
        let (stage, [a, b, survivor], client) = fill_a_bank().await;
        (0..5).for_each(|node| stage.fleet.slow_disk(node, Duration::from_millis(3)));
        let write = async |first: usize| {
            for id in (first..).step_by(12) {
                let ids = format!("{}, {}", id % 300, (id * 7 + 150) % 300);
                let sql = format!("UPDATE threads SET score = score + 1 WHERE id IN ({ids})");
                _ = stage.try_on(client, &sql).await;
                sleep(Duration::from_millis(1)).await;
            }
        };
        let fail = async {
            sleep(Duration::from_millis(100 + round)).await;
            stage.fleet.kill(survivor);
            sleep(Duration::from_millis(2000 + round)).await;
        };
        tokio::select! {
            biased;
            () = fail => {}
            _ = join_all((0..12).map(write)) => {}
        }
        lose_and_copy_out(stage, [a, b]).await;
    }
}

/// The new shard's lost log is shorter or longer than its parent's, or it has split in turn.
#[tokio::test(start_paused = true)]
async fn tables_can_be_copied_out_after_losing_splits() {
    for (splits, is_written_after) in [(&[1][..], false), (&[1], true), (&[1, 7, 1], false)] {
        let (stage, [a, b, survivor], client) = fill_a_bank().await;
        let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("splitter"));
        fleet.kill(survivor);
        sleep(Duration::from_secs(2)).await;
        for shard in splits {
            tributary_fleet::split(&operator, &fleet.address(a), ShardId(*shard)).await.unwrap();
        }
        let (child_cut, mut count) = (|| fleet.node(a).unwrap().cluster.status().cut[6].1, 0);
        for id in (0..300).filter(|_| is_written_after) {
            let before = child_cut();
            stage.on(client, &format!("UPDATE threads SET score = 1 WHERE id = {id}")).await;
            while child_cut() > before && count < 100 {
                stage
                    .on(client, &format!("UPDATE threads SET score = {count} WHERE id = {id}"))
                    .await;
                count += 1;
            }
        }
        lose_and_copy_out(stage, [a, b]).await;
    }
}

/// The only disk that is left of the parent is from before the split, and the child has moved away.
#[tokio::test(start_paused = true)]
async fn a_lost_split_does_not_replace_a_shard_that_has_survived() {
    let mut stage = Stage::with(Layout { nodes: 5, shards: 1, ..Layout::default() }).await;
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("splitter"));
    stage.run("INSERT INTO threads SELECT i, i % 3, 0 FROM generate_series(0, 299) i").await;
    sleep(Duration::from_secs(1)).await;
    let holders = |shard| {
        let replicas =
            fleet.membership().unwrap().shard(shard).unwrap().replication.clone().replicas;
        Vec::from_iter(replicas.into_iter().map(|id| fleet.machine_of(id).unwrap()))
    };
    let old = Vec::from_iter(holders(ShardId(1)).into_iter().map(|it| (it, fleet.copy_disk(it))));
    let child = tributary_fleet::split(&operator, &fleet.address(0), ShardId(1)).await.unwrap();
    sleep(LONG).await;
    assert_ne!(holders(child), holders(ShardId(1)), "placement spreads the two");
    stage.run("UPDATE threads SET score = 1").await;
    let parents = holders(ShardId(1));
    let (survivor, disk) = old.into_iter().find(|(node, _)| parents.contains(node)).unwrap();
    parents.iter().for_each(|node| fleet.empty_disk(*node));
    fleet.swap_disk(survivor, disk);

    stage.fleet.layout.config.replicas.accepts_loss = true;
    let fleet = &stage.fleet;
    (0..5).for_each(|node| fleet.kill(node));
    (0..5).for_each(|node| fleet.boot(node));
    let healthy = timeout(LONG, fleet.until_healthy()).await;
    assert!(healthy.is_ok(), "{:?} {:?}", fleet.ailment(), fleet.network.failures());
    stage.forget_epoch();
    stage.expect("SELECT count(*), max(score) FROM threads", "300,1").await;
    stage.run("UPDATE threads SET score = 2").await;
    stage.expect("SELECT sum(score) FROM threads", "600").await;
}

pub fn holders(stage: &Stage, shard: ShardId) -> Vec<usize> {
    let membership = stage.fleet.membership().unwrap();
    let replicas = &membership.shard(shard).unwrap().replication.replicas;
    replicas.iter().map(|id| stage.fleet.machine_of(*id).unwrap()).collect()
}

/// Restarts every node, and again any drained one that stops on being retired.
pub async fn restart_all(stage: &mut Stage, accepts_loss: bool) {
    stage.fleet.layout.config.replicas.accepts_loss = accepts_loss;
    let fleet = &stage.fleet;
    fleet.members().into_iter().for_each(|node| fleet.kill(node));
    for _ in 0..LONG.as_secs() {
        fleet.members().into_iter().for_each(|node| fleet.boot(node));
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(fleet.ailment(), None, "{:?}", fleet.network.failures());
    stage.forget_epoch();
}

const FILL: &str = "INSERT INTO threads SELECT i, i % 3, 0 FROM generate_series(0, 299) i";

/// Once the loss is accepted, and once the flag is gone, the table has these rows and takes writes.
async fn expect_to_salvage(mut stage: Stage, kept: impl Iterator<Item = i64>) {
    restart_all(&mut stage, true).await;
    let found = stage.run("SELECT id FROM threads").await;
    kept.for_each(|id| assert!(found.split(' ').any(|it| it == id.to_string()), "{id} is gone"));
    stage.run(&format!("{FILL} ON CONFLICT DO NOTHING")).await;
    restart_all(&mut stage, false).await;
    stage.expect("SELECT count(*), sum(id) FROM threads", "300,44850").await;
}

/// The seats that it remembers are on nodes that have long given up their replicas.
#[tokio::test(start_paused = true)]
async fn a_disk_from_before_the_other_replicas_moved_is_enough_to_go_on_from() {
    for moves in [2, 3] {
        let stage = Stage::with(Layout { nodes: 8, shards: 1, ..Layout::default() }).await;
        let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("drainer"));
        stage.run(FILL).await;
        sleep(Duration::from_secs(1)).await;
        let first = holders(&stage, ShardId(1));
        let (survivor, disk) = (first[2], fleet.copy_disk(first[2]));
        for node in &first[..moves] {
            let id = fleet.node(*node).unwrap().cluster.node_id();
            tributary_fleet::drain(&operator, &fleet.address(*node), id).await.unwrap();
        }
        sleep(Duration::from_secs(3)).await;
        stage.run("UPDATE threads SET score = 1").await;
        holders(&stage, ShardId(1)).into_iter().for_each(|node| fleet.empty_disk(node));
        fleet.kill(survivor);
        fleet.swap_disk(survivor, disk);
        expect_to_salvage(stage, 0..300).await;
    }
}

/// The rows of the shards that have a replica elsewhere are kept. A parent's log may bring back more.
async fn empty_and_salvage(stage: Stage, lost: Vec<usize>) {
    let membership = stage.fleet.membership().unwrap();
    let is_kept = |id: &i64| {
        let shard = membership.shard_of(shard_hash(&Value::Int(*id)));
        holders(&stage, shard).iter().any(|node| !lost.contains(node))
    };
    let kept = Vec::from_iter((0..300).filter(is_kept));
    assert!(!kept.is_empty());
    lost.into_iter().for_each(|node| stage.fleet.empty_disk(node));
    expect_to_salvage(stage, kept.into_iter()).await;
}

/// The shard is a first one or came of a split, and it has split itself or not.
#[tokio::test(start_paused = true)]
async fn the_other_shards_can_be_copied_out_when_one_has_no_disk_left() {
    let cases = [(7, 3, 3, 0, 1), (7, 3, 1, 1, 1), (7, 3, 1, 1, 4), (5, 1, 3, 2, 2)];
    for (nodes, shards, replicas, splits, lost) in cases {
        let stage = Stage::with(Layout { nodes, shards, replicas, ..Layout::default() }).await;
        let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("splitter"));
        stage.run(FILL).await;
        for _ in 0..splits {
            tributary_fleet::split(&operator, &fleet.address(0), ShardId(1)).await.unwrap();
            sleep(LONG).await;
        }
        let lost = holders(&stage, ShardId(lost));
        empty_and_salvage(stage, lost).await;
    }
}

/// Every start under the flag takes a shard to a far later term, which blank disks know nothing of.
#[tokio::test(start_paused = true)]
async fn a_shard_that_starts_again_empty_after_earlier_losses_has_all_its_nodes_come_up() {
    let mut stage = Stage::with(Layout { nodes: 7, shards: 3, ..Layout::default() }).await;
    for accepts_loss in [true, false].repeat(4) {
        stage.fleet.layout.config.replicas.accepts_loss = accepts_loss;
        let fleet = &stage.fleet;
        fleet.members().into_iter().for_each(|node| fleet.kill(node));
        fleet.members().into_iter().for_each(|node| fleet.boot(node));
        timeout(LONG, fleet.until_healthy()).await.unwrap();
    }
    stage.forget_epoch();
    stage.run(FILL).await;
    let lost = holders(&stage, ShardId(1));
    empty_and_salvage(stage, lost).await;
}

#[tokio::test(start_paused = true)]
async fn the_last_disk_can_be_copied_out_when_the_sequencer_has_none_left() {
    let stage = Stage::with(Layout { nodes: 4, ..Layout::default() }).await;
    stage.run(FILL).await;
    sleep(Duration::from_secs(3)).await;
    let voters = stage.fleet.membership().unwrap().sequencer().replicas.clone();
    let lost = voters.into_iter().map(|id| stage.fleet.machine_of(id).unwrap()).collect();
    empty_and_salvage(stage, lost).await;
}

/// The placement says that the child lives elsewhere, but the parent's old disk has its only rows.
#[tokio::test(start_paused = true)]
async fn a_lost_split_keeps_the_rows_of_a_shard_that_has_not_survived() {
    lose_a_child_and_its_birth(false).await;
}

/// The child is born again where the placement does not have it, and nothing can correct that yet.
#[tokio::test(start_paused = true)]
async fn a_sequencer_is_rebuilt_from_a_shard_that_is_not_where_it_was_placed() {
    lose_a_child_and_its_birth(true).await;
}

async fn lose_a_child_and_its_birth(loses_sequencer: bool) {
    let stage = Stage::with(Layout { nodes: 9, shards: 1, ..Layout::default() }).await;
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("splitter"));
    stage.run(FILL).await;
    sleep(Duration::from_secs(1)).await;
    let old = holders(&stage, ShardId(1)).into_iter().map(|it| (it, fleet.copy_disk(it)));
    let old = Vec::from_iter(old);
    let child = tributary_fleet::split(&operator, &fleet.address(0), ShardId(1)).await.unwrap();
    sleep(LONG).await;
    let (parents, children) = (holders(&stage, ShardId(1)), holders(&stage, child));
    assert_ne!(parents, children, "placement spreads the two");
    let (survivor, disk) = old.into_iter().find(|(node, _)| parents.contains(node)).unwrap();
    let voters = fleet.membership().unwrap().sequencer().replicas.clone();
    let voters = voters.into_iter().filter(|_| loses_sequencer);
    let voters = Vec::from_iter(voters.map(|id| fleet.machine_of(id).unwrap()));
    parents.iter().chain(&children).chain(&voters).for_each(|node| fleet.empty_disk(*node));
    fleet.swap_disk(survivor, disk);
    expect_to_salvage(stage, 0..300).await;
}

/// Nothing is lost here. The flag was only left on the command line.
#[tokio::test(start_paused = true)]
async fn a_shard_is_not_given_up_while_the_nodes_that_it_is_leaving_are_slow() {
    for (replicas, slow) in [(1, 1), (3, 2)] {
        let layout = Layout { nodes: 9, shards: 9, replicas, ..Layout::default() };
        let mut stage = Stage::with(layout).await;
        restart_all(&mut stage, true).await;
        stage.run(FILL).await;
        let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("drainer"));
        let membership = fleet.membership().unwrap();
        let id = |node: usize| fleet.node(node).unwrap().cluster.node_id();
        let votes = |node: &usize| membership.sequencer().replicas.contains(&id(*node));
        let others = |it| Vec::from_iter(holders(&stage, it).into_iter().filter(|it| !votes(it)));
        let mut held = membership.shards().map(|it| others(it.id));
        let leaving = held.find(|it| it.len() >= slow).unwrap()[..slow].to_vec();
        let voter = fleet.address(fleet.members().into_iter().find(votes).unwrap());
        leaving.iter().for_each(|node| fleet.network.pause(&fleet.address(*node)));
        for node in &leaving {
            _ = timeout(LONG, tributary_fleet::drain(&operator, &voter, id(*node))).await;
        }
        leaving.iter().for_each(|node| fleet.network.resume(&fleet.address(*node)));
        sleep(LONG).await;
        expect_to_salvage(stage, 0..300).await;
    }
}
