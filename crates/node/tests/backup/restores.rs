//! A restore shows nothing until it is whole, and can be run again if it is interrupted.

use super::*;

#[tokio::test(start_paused = true)]
async fn an_interrupted_restore_shows_nothing_and_only_the_same_backup_completes_it() {
    let world = World::bank(3).await;
    let (first, second) = (world.backup(None).await.unwrap(), world.backup(None).await.unwrap());
    let (other, loading) = (World::start(3, 3, 2).await, tokio::sync::Notify::new());
    tokio::select! {
        biased;
        () = loading.notified() => {}
        _ = other.restore(&first, || loading.notify_one()) => panic!("it was to be interrupted"),
    }
    let read = other.nodes[0].gateway.session().execute("SELECT * FROM accounts", &[]).await;
    assert_eq!(read.unwrap_err().state, SqlState::UNDEFINED_TABLE);
    assert!(other.restore(&second, || {}).await.unwrap_err().contains("new cluster"));
    other.restore(&first, || {}).await.unwrap();
    other.audit().await;
    assert!(other.restore(&first, || {}).await.unwrap_err().contains("new cluster"));
}

/// Until its lease has run out, the loads do not settle, and reads go back to before them.
#[tokio::test(start_paused = true)]
async fn a_restore_shows_no_table_without_its_rows_beside_a_node_that_has_just_died() {
    let file = World::bank(80).await.backup(None).await.unwrap();
    let world = World::start(81, 3, 4).await;
    let cache = boot_as(NodeRole::Cache, &world.network, 3, &Disk::default()).await;
    sleep(Duration::from_secs(2)).await;
    world.network.set_conditions(Conditions::default());
    for node in &world.nodes {
        let (network, doomed) = (world.network.clone(), cache.host.address().clone());
        node.host.screen(move |_, name| {
            if name == "backup.load" {
                network.isolate(&doomed);
            }
            true
        });
    }
    let first_count = async {
        loop {
            let mut session = world.nodes[1].gateway.session();
            match session.execute("SELECT count(*) FROM accounts", &[]).await {
                Ok(answer) => return answer.rows[0][0].clone(),
                Err(error) => assert_eq!(error.state, SqlState::UNDEFINED_TABLE),
            }
            sleep(Duration::from_millis(1)).await;
        }
    };
    let (restored, count) = tokio::join!(world.restore(&file, || {}), first_count);
    assert_eq!((restored, count), (Ok(()), Value::Int(ACCOUNTS as i64)));
}

#[tokio::test(start_paused = true)]
async fn a_half_restored_cluster_takes_no_definition_and_gives_no_backup() {
    let file = World::bank(3).await.backup(None).await.unwrap();
    let (other, loading) = (World::start(3, 3, 2).await, tokio::sync::Notify::new());
    tokio::select! {
        biased;
        () = loading.notified() => {}
        _ = other.restore(&file, || loading.notify_one()) => panic!("it was to be interrupted"),
    }
    for script in [
        "CREATE TABLE t ()",
        "BEGIN; CREATE TABLE t ()",
        "BEGIN; CREATE VIEW v AS SELECT 1; COMMIT",
    ] {
        let (mut session, mut states) = (other.nodes[1].gateway.session(), Vec::new());
        for sql in script.split(';') {
            states.extend(session.execute(sql, &[]).await.err().map(|error| error.state));
        }
        assert_eq!(states, [SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE], "{script}");
    }
    assert!(other.backup(None).await.unwrap_err().contains("unfinished"));
    other.restore(&file, || {}).await.unwrap();
    other.audit().await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_interrupted_once_its_tables_show_can_be_run_again() {
    let world = World::bank(3).await;
    let (first, second) = (world.backup(None).await.unwrap(), world.backup(None).await.unwrap());
    let other = World::start(3, 3, 2).await;
    let mut schema = other.nodes[0].cluster.watch_schema();
    tokio::select! {
        biased;
        _ = schema.wait_for(|it| it.catalog.table_named("accounts").is_some()) => {}
        _ = other.restore(&first, || {}) => panic!("it was to be interrupted"),
    }
    other.query("CREATE TABLE later ()").await;
    other.query("INSERT INTO journal VALUES (DEFAULT)").await;
    assert!(other.restore(&second, || {}).await.unwrap_err().contains("new cluster"));
    other.restore(&first, || {}).await.unwrap();
    other.audit().await;
    assert_eq!(other.query("SELECT FROM journal LEFT JOIN later ON true").await.len(), 1);
}

/// Every one of its voters comes back on an empty disk, while the rows load.
#[tokio::test(start_paused = true)]
async fn a_restore_outlives_a_rebuild_of_the_sequencer() {
    let file = World::bank(3).await.backup(None).await.unwrap();
    for is_interrupted in [false, true] {
        let mut other = World::start(3, 12, 1).await;
        let witness = other.nodes[0].clone();
        let membership = loop {
            let membership = witness.cluster.membership().clone();
            let holders = &membership.shards().next().unwrap().replication.replicas;
            let mut shared = holders.iter().filter(|id| membership.sequencer().involves(**id));
            // Until the voters are a minority of the shard.
            let Some(id) = shared.nth(1) else { break membership };
            tributary_fleet::drain(&other.operator, witness.host.address(), *id).await.unwrap();
        };
        let voters = &membership.sequencer().replicas;
        let is_witness = |it: &&Node| {
            membership.node(it.cluster.node_id()).is_some_and(|it| !voters.contains(&it.id))
        };
        let witness = other.nodes.iter().rfind(is_witness).unwrap().clone();
        let mut schema = witness.cluster.watch_schema();
        let mut restoring = Box::pin(other.restore(&file, || {}));
        tokio::select! {
            biased;
            _ = schema.wait_for(|it| it.catalog.is_half_restored()) => {}
            _ = &mut restoring => panic!("it was to be interrupted"),
        }
        let staged = witness.cluster.catalog_version();
        for voter in voters {
            let host = other.network.start(membership.address(*voter).unwrap().clone());
            let mut config = Config::default();
            config.cluster.join = vec![witness.host.address().clone()];
            let (store, log) = (Arc::new(MemoryStore::new()), Arc::new(MemoryLog::new()));
            host.clone().spawn(async move { _ = Node::start(host, store, log, config).await });
        }
        let rebuilt = schema.wait_for(|it| it.catalog.version > staged);
        assert!(timeout(Duration::from_secs(60), rebuilt).await.is_ok());
        sleep(Duration::from_secs(5)).await;
        if is_interrupted {
            drop(restoring);
            other.restore(&file, || {}).await.unwrap();
        } else {
            restoring.await.unwrap();
        }
        other.nodes = vec![witness];
        other.audit().await;
        assert_eq!(other.number("SELECT count(*) FROM accounts").await, ACCOUNTS);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_run_again_does_not_claim_a_table_that_has_been_dropped() {
    let file = World::bank(3).await.backup(None).await.unwrap();
    let other = World::start(3, 3, 2).await;
    let mut schema = other.nodes[0].cluster.watch_schema();
    tokio::select! {
        biased;
        _ = schema.wait_for(|it| it.catalog.table_named("accounts").is_some()) => {}
        _ = other.restore(&file, || {}) => panic!("it was to be interrupted"),
    }
    other.query("DROP TABLE journal CASCADE").await;
    assert!(other.restore(&file, || {}).await.unwrap_err().contains("new cluster"));
}
