//! What a healthy cluster does for writes, transactions and the catalog.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tributary_epoch::*;
use tributary_fleet::Config;
use tributary_schema::*;

use crate::harness::*;
use crate::shard::{Entry, SOURCE};

#[tokio::test(start_paused = true)]
async fn a_settled_write_has_reached_every_node() {
    for nodes in [1, 3, 12] {
        let harness = Harness::up(1, nodes, Config::default()).await;
        let before = harness.write(1, 1, 6).await;
        let epoch = within(30, harness.write(nodes, 2, 7)).await;
        for cluster in harness.running().into_iter().map(|node| harness.cluster(node)) {
            let touches = cluster.touches(SOURCE, KeyHash(7), before, epoch).unwrap();
            assert_eq!(touches.iter().map(|it| it.epoch).collect::<Vec<_>>(), [epoch]);
            assert!(
                cluster.touches(SOURCE, KeyHash(6), before, cluster.newest()).unwrap().is_empty()
            );
            let position = cluster.moment(ShardId(2), epoch).unwrap().position;
            let notice = touches[0].digest.column(SOURCE).of(KeyHash(7)).iter().next().unwrap();
            assert_eq!(position, touches[0].spans[notice.span].through);
            assert_eq!(cluster.parse_token(&harness.cluster(1).token(epoch)), Ok(epoch));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_cluster_makes_no_epochs_and_a_busy_one_spaces_them() {
    let config = Config {
        epochs: tributary_epoch::Config { tick: millis(20), ..Default::default() },
        ..Config::default()
    };
    let harness = &Harness::up(1, 3, config).await;
    sleep(millis(5000)).await;
    let (cluster, idle) = (harness.cluster(1), harness.cluster(1).newest());
    sleep(millis(30_000)).await;
    assert_eq!((cluster.newest(), cluster.lag(), cluster.is_cut_off()), (idle, millis(0), false));
    join_all((0..1000).map(|key| async move {
        sleep(millis(key)).await;
        within(80, harness.write(1, 1 + key as u32 % 4, key)).await
    }))
    .await;
    assert!(cluster.newest().0 - idle.0 <= 60);
}

#[tokio::test(start_paused = true)]
async fn a_transaction_commits_with_its_last_prepare_or_aborts() {
    let harness = Harness::up(1, 3, Config::default()).await;
    let (cluster, shards) = (harness.cluster(2), vec![ShardId(1), ShardId(2)]);
    let prepare = async |pending: &Pending, shard: u32| {
        let entry = Entry::Prepare(pending.transaction().clone(), KeyHash(shard.into()));
        let position = harness.append(2, ShardId(shard), entry).await.unwrap();
        (position, cluster.wait_covered(ShardId(shard), position).await)
    };
    let (start, mut pending) = (cluster.newest(), cluster.begin(shards.clone(), millis(1000)));
    let (first, passed) = prepare(&pending, 1).await;
    assert!(cluster.touches(SOURCE, KeyHash(1), start, passed).unwrap().is_empty());
    let (_, last) = prepare(&pending, 2).await;
    assert_eq!(pending.abort().await, Ok(Outcome::Committed(last)));
    assert_eq!(cluster.moment(ShardId(1), last).unwrap().committed, [first]);
    assert_eq!(cluster.touches(SOURCE, KeyHash(1), start, last).unwrap()[0].epoch, last);

    let mut forced = cluster.begin(shards.clone(), millis(1000));
    assert_eq!(within(50, forced.abort()).await, Ok(Outcome::Aborted));
    prepare(&forced, 1).await;
    prepare(&forced, 2).await;

    let abandoned = cluster.begin(shards.clone(), millis(200));
    prepare(&abandoned, 1).await;
    let id = abandoned.transaction().id;
    drop(abandoned);
    assert_eq!(
        within(400, cluster.begin(shards, millis(200)).outcome()).await,
        Ok(Outcome::Aborted)
    );
    let released = |frame: &Arc<Frame>| frame.decisions.iter().any(|it| it.transaction == id);
    until(300, "the deadline aborts", || harness.frames.lock().values().any(released)).await;
    for key in [KeyHash(1), KeyHash(2)] {
        assert!(cluster.touches(SOURCE, key, last, cluster.newest()).unwrap().is_empty());
    }
}

fn with_sources(placements: &[SourceKind]) -> Catalog {
    let mut catalog = Catalog::default();
    for &kind in placements {
        let (id, base) =
            (SourceId(catalog.next_id()), Input::Table { table: TableId(9), width: 1 });
        let definition = Definition {
            base,
            attachments: Vec::new(),
            filter: None,
            key: Vec::new(),
            order: Vec::new(),
            columns: Vec::new(),
            tally: None,
            kind,
        };
        catalog.sources.insert(id, Arc::new(Source { id, definition }));
    }
    catalog
}

#[tokio::test(start_paused = true)]
async fn sources_are_published_once_every_shard_has_built_them() {
    let harness = Harness::up(1, 4, Config::default()).await;
    let (cluster, sources) = (harness.cluster(4), [SourceId(1), SourceId(2)]);
    let catalog = with_sources(&[SourceKind::Summary, SourceKind::Index]);
    within(50, cluster.swap_catalog(0, catalog.clone())).await.unwrap();
    assert!((1..=4).all(|node| harness.cluster(node).catalog().version == 1));
    assert_eq!(harness.cluster(1).swap_catalog(0, catalog).await, Err(CatalogError::Conflict));
    for shard in (1..=4).map(ShardId) {
        sleep(millis(500)).await;
        assert!(cluster.schema().sources.values().all(|source| source.backfilled.is_none()));
        for source in sources {
            harness.append(1, shard, Entry::Backfilled(source)).await.unwrap();
        }
    }
    let epoch = within(300, cluster.wait_published(&sources)).await.unwrap();
    assert!((1..=4).all(|node| harness.cluster(node).schema().published(&sources) == Some(epoch)));
    assert!(cluster.schema().sources[&SourceId(2)].backfilled < Some(epoch));
    cluster.swap_catalog(1, Catalog::default()).await.unwrap();
    assert_eq!(cluster.wait_published(&sources).await, Err(Gone));
}

#[tokio::test(start_paused = true)]
async fn an_announcement_waits_for_a_paused_node_only_until_it_is_down() {
    let harness = Harness::up(1, 12, Config::default()).await;
    harness.network.pause(&address(12));
    let start = Instant::now();
    let epoch = within(2000, harness.cluster(2).announce("evict".into())).await.unwrap();
    assert!(start.elapsed() > millis(500) && harness.state(2, 12) == Some(NodeState::Down));
    assert!(harness.cluster(11).frame(epoch).unwrap().announcements().eq(["evict"]));
}

#[tokio::test(start_paused = true)]
async fn a_sequence_never_repeats_a_number() {
    let (harness, mut seen) = (Harness::up(1, 3, Config::default()).await, BTreeSet::new());
    for expected in 0..100 {
        let range =
            harness.cluster(1).take_numbers(SequenceId(2), 1).await.unwrap().for_good().left();
        assert_eq!(range, expected..expected + 1, "one node leaves no gaps");
    }
    for _ in 0..2 {
        for (node, count) in (1..=3).cycle().zip([1, 1, 1, 40, 1, 100_000, 5]) {
            let numbers = harness.cluster(node).take_numbers(SequenceId(1), count).await.unwrap();
            let range = numbers.for_good().left();
            assert_eq!(range.end - range.start, count);
            assert!(range.into_iter().all(|number| seen.insert(number)));
        }
        let disks = [1, 2, 3].map(|node| (node, harness.kill(node)));
        disks.into_iter().for_each(|(node, disk)| harness.start(node, disk));
        harness.all_up().await;
    }
}

#[tokio::test(start_paused = true)]
async fn old_frames_come_from_the_sequencer_until_the_horizon_passes_them() {
    let harness = Harness::up(
        1,
        3,
        Config {
            epochs: tributary_epoch::Config { timeline_bytes: 4096, ..Default::default() },
            ..Config::default()
        },
    )
    .await;
    let (cluster, start) = (harness.cluster(2), harness.cluster(2).newest());
    let mut epochs = Vec::new();
    for key in 0..100 {
        epochs.push(harness.write(2, 1, key % 50).await);
    }
    assert!(cluster.touches(SOURCE, KeyHash(3), start, epochs[99]).is_err());
    let touches = cluster.fetch_touches(SOURCE, KeyHash(3), start, epochs[99]).await.unwrap();
    assert_eq!(touches.iter().map(|it| it.epoch).collect::<Vec<_>>(), [epochs[3], epochs[53]]);
    for _ in 0..20 {
        sleep(millis(1000)).await;
        harness.write(2, 2, 0).await;
    }
    let horizon = cluster.horizon(ShardId(1));
    assert!(horizon.epoch > epochs[99] && horizon.position == cluster.status().cut[0].1);
    assert_eq!(cluster.frames(start, epochs[99]).await, Err(FetchError::Gone));
}
