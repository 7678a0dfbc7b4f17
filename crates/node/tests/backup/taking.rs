//! A backup is of one epoch, and is taken whatever nodes, links and DDL do meanwhile.

use tributary_epoch::ShardId;

use super::*;

/// Slow enough that a backup outlasts both undo and a lease.
const TRICKLE: Option<NonZeroU64> = NonZeroU64::new(40);

#[tokio::test(start_paused = true)]
async fn a_backup_has_nothing_of_a_statement_that_is_still_checking_rows() {
    let (source, target) = (World::bank(70).await, World::start(71, 3, 4).await);
    let alter =
        "ALTER TABLE accounts ADD n int CHECK (n > 0), ADD UNIQUE (balance), ADD CHECK (id > 1)";
    let (mut session, mut schema) =
        (source.nodes[0].gateway.session(), source.nodes[1].cluster.watch_schema());
    let mut altering = std::pin::pin!(session.execute(alter, &[]));
    tokio::select! {
        biased;
        _ = schema.wait_for(|it| !it.catalog.unvalidated.is_empty()) => {}
        _ = &mut altering => panic!("it ended at once"),
    }
    target.restore(&source.backup(None).await.unwrap(), || {}).await.unwrap();
    target.query("INSERT INTO accounts VALUES (0, 7), (-1, 7)").await;
    assert_eq!(target.query("SELECT * FROM accounts WHERE id = 1").await[0].len(), 2);
}

/// The seed is also the node that crashes. Node 1 is the one that the command asks first.
async fn back_up_slowly_under_transfers(seed: u64) {
    let world = World::bank(seed).await;
    let acknowledged = world.start_transfers();
    sleep(Duration::from_secs(4)).await;
    let (before, started) = (acknowledged.load(Relaxed), Instant::now());
    let doomed = [seed as usize % 3];
    // How large the file is depends on how the transfers have met, and it has to outlast a lease in any case.
    let (file, ()) = tokio::join!(world.backup(NonZeroU64::new(30)), world.crash_soon(&doomed));
    assert!(started.elapsed() > Duration::from_secs(35), "{:?}", started.elapsed());
    assert!(acknowledged.load(Relaxed) > 2 * before, "the transfers went on");
    world.network.shut_down();

    let other = World::start(seed, 5, 7).await;
    let crash = || other.network.kill(other.nodes[2].host.address());
    other.restore(&file.unwrap(), crash).await.unwrap();
    other.audit().await;
    assert!(other.number("SELECT count(*) FROM journal").await >= before);
    let last = other.number("SELECT max(id) FROM journal").await;
    assert!(other.number("INSERT INTO journal VALUES (DEFAULT) RETURNING id").await > last);
}

#[tokio::test(start_paused = true)]
async fn a_slow_backup_is_one_epoch_although_node_0_crashes() {
    back_up_slowly_under_transfers(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_backup_is_one_epoch_although_node_1_crashes() {
    back_up_slowly_under_transfers(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_backup_is_one_epoch_although_node_2_crashes() {
    back_up_slowly_under_transfers(2).await;
}

/// Each catches other transactions between their commit and their outcome on the shards.
#[tokio::test(start_paused = true)]
async fn quick_backups_are_each_one_epoch_while_shards_split() {
    let world = World::bank(7).await;
    let acknowledged = world.start_transfers();
    let mut files = Vec::new();
    let operator = world.operator.clone();
    let splits = tokio::spawn(async move {
        for shard in 1..=2 {
            tributary_fleet::split(&operator, &"n0:1".into(), ShardId(shard)).await.unwrap();
        }
    });
    while files.len() < 20 || !splits.is_finished() {
        files.push((acknowledged.load(Relaxed), world.backup(None).await.unwrap()));
    }
    splits.await.unwrap();
    world.network.shut_down();
    for (before, file) in files {
        let other = World::start(7, 1, 2).await;
        other.restore(&file, || {}).await.unwrap();
        other.audit().await;
        assert!(other.number("SELECT count(*) FROM journal").await >= before);
        other.network.shut_down();
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_loses_every_snapshot_fails() {
    let world = World::bank(1).await;
    world.query("INSERT INTO journal (debit) SELECT generate_series(1, 20000)").await;
    for table in ["a", "b", "c"] {
        world.query(&format!("CREATE TABLE {table} (id int PRIMARY KEY)")).await;
    }
    let (file, ()) =
        tokio::join!(world.backup(NonZeroU64::new(2000)), world.crash_soon(&[0, 1, 2]));
    assert!(file.unwrap_err().contains("out of reach"));
}

#[tokio::test(start_paused = true)]
async fn a_backup_outlasts_a_restart_of_every_node_in_turn() {
    let world = World::bank(1).await;
    world
        .query("INSERT INTO journal (debit, credit) SELECT 1, 1 FROM generate_series(1, 20000)")
        .await;
    for table in ["a", "b", "c"] {
        world.query(&format!("CREATE TABLE {table} (id int PRIMARY KEY)")).await;
    }
    let rolling = async {
        for node in [2, 1, 0] {
            world.crash_soon(&[node]).await;
            let node = boot(&world.network, node, &world.disks[node]).await;
            let (mut session, insert) = (node.gateway.session(), "INSERT INTO a VALUES (1)");
            _ = session.execute(insert, &[]).await;
        }
    };
    let (file, ()) = tokio::join!(world.backup(NonZeroU64::new(3000)), rolling);
    world.network.shut_down();
    let other = World::start(1, 1, 2).await;
    other.restore(&file.unwrap(), || {}).await.unwrap();
    other.audit().await;
    assert_eq!(other.number("SELECT count(*) FROM journal").await, 20000);
    assert_eq!(other.number("SELECT count(*) FROM a").await, 1, "it did not begin again");
}

#[tokio::test(start_paused = true)]
async fn a_backup_waits_for_the_node_that_it_asks_to_be_back_in_touch() {
    let world = World::bank(1).await;
    world.network.partition(&["n1:1".into()], &["n0:1".into(), "n2:1".into()]);
    let healing = async {
        sleep(Duration::from_secs(12)).await;
        world.network.heal();
    };
    tokio::join!(world.backup(None), healing).0.unwrap();
}

/// Takes backups from 30 ms away, while two statements take turns with `pause` before each.
async fn back_up_beside(statements: [&str; 2], pause: Duration) {
    let world = World::bank(4).await;
    let far = Conditions { delay: Duration::from_millis(30), ..Conditions::default() };
    for node in &world.nodes {
        world.network.set_link_conditions(world.operator.address(), node.host.address(), far);
    }
    let churning = async {
        for sql in statements.iter().cycle() {
            sleep(pause).await;
            world.query(sql).await;
        }
    };
    let backups = async {
        for _ in 0..30 {
            world.backup(None).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        () = backups => {}
        () = churning => unreachable!(),
    }
}

const EMPTYING: [&str; 2] = ["INSERT INTO journal (debit) VALUES (1)", "TRUNCATE journal"];

#[tokio::test(start_paused = true)]
async fn a_backup_begins_although_tables_keep_being_dropped() {
    let statements = ["CREATE TABLE scratch (id int PRIMARY KEY)", "DROP TABLE scratch"];
    back_up_beside(statements, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_begins_although_a_table_keeps_being_emptied() {
    back_up_beside(EMPTYING, Duration::from_millis(20)).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_begins_although_a_table_is_emptied_without_a_pause() {
    back_up_beside(EMPTYING, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn snapshots_are_let_go_when_a_backup_ends_or_is_abandoned() {
    let world = World::bank(2).await;
    world.backup(None).await.unwrap();
    assert_eq!([0, 1, 2].map(|node| world.holds(node)), [0.0; 3]);
    timeout(Duration::from_secs(2), world.backup(TRICKLE)).await.unwrap_err();
    assert_eq!([0, 1, 2].map(|node| world.holds(node)), [1.0; 3]);
    sleep(Duration::from_secs(31)).await;
    assert_eq!([0, 1, 2].map(|node| world.holds(node)), [0.0; 3]);
}

/// Two of three nodes are out of the operator's reach just as it freezes them, and the third then
/// dies.
#[tokio::test(start_paused = true)]
async fn a_backup_does_not_rest_on_one_replica_while_others_are_up() {
    let world = World::bank(3).await;
    world.query("INSERT INTO journal (debit) SELECT generate_series(1, 20000)").await;
    for table in ["a", "b", "c"] {
        world.query(&format!("CREATE TABLE {table} (id int PRIMARY KEY)")).await;
    }
    for other in [0, 2] {
        world.network.cut_one_way(world.operator.address(), world.nodes[other].host.address());
    }
    let faults = async {
        while world.holds(1) == 0.0 {
            sleep(Duration::from_millis(1)).await;
        }
        sleep(Duration::from_secs(5)).await;
        world.network.heal();
        world.crash_soon(&[1]).await;
    };
    let (file, ()) = tokio::join!(world.backup(NonZeroU64::new(2000)), faults);
    file.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_has_to_begin_again_does_not_need_the_node_that_it_asked_first() {
    let world = World::bank(3).await;
    for other in [0, 2] {
        world.network.cut_one_way(world.operator.address(), world.nodes[other].host.address());
    }
    let faults = async {
        while world.holds(1) == 0.0 {
            sleep(Duration::from_millis(1)).await;
        }
        while world.holds(1) > 0.0 {
            sleep(Duration::from_millis(1)).await;
        }
        world.network.heal();
        world.network.kill(world.nodes[1].host.address());
    };
    tokio::join!(world.backup(None), faults).0.unwrap();
}
