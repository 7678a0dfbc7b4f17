//! Pages by keyset are right while their orderings are built, shards split and nodes fail.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;
use tributary_host::Bug;
use tributary_sim::Layout;

use crate::stage::Stage;

const ROWS: usize = 3000;
const SCANS: &str = "tributary_uncached_scans_total";

/// Returns how many pages were wrong.
async fn page_through_faults(bug: Option<Bug>) -> usize {
    let stage = Stage::with(Layout { nodes: 4, shards: 6, bug, ..Layout::default() }).await;
    let rows = format!("SELECT n, n % 2, n FROM generate_series(0, {ROWS} - 1) n");
    stage.run(&format!("INSERT INTO threads {rows}")).await;
    stage.run("CREATE INDEX ON threads (score); CREATE INDEX ON threads (author, score)").await;
    // The first rows are all on one shard, which is then asked for too few of them.
    let crowded = "UPDATE threads SET score = 5000 WHERE tributary_shard_of(id) = tributary_shard_of(0) RETURNING id";
    let (mut scores, mut wrong, fleet) = (Vec::from_iter(0..ROWS), 0, &stage.fleet);
    stage.run(crowded).await.split(' ').for_each(|id| scores[id.parse::<usize>().unwrap()] = 5000);
    let insist = async |node: usize, sql: &str| {
        for _ in 0..100 {
            match stage.try_on(node, sql).await {
                Ok(shown) => return shown,
                Err(error) => assert!(error.state.as_str().starts_with("40"), "{sql}: {error}"),
            }
            sleep(Duration::from_millis(100)).await;
        }
        panic!("{sql} is never answered")
    };
    let mut scans = 0;
    for turn in 0..200 {
        match turn {
            1 | 80 => fleet.kill(2),
            30 | 110 => fleet.boot(2),
            90 => fleet.empty_disk(2),
            60 => {
                let (operator, membership) =
                    (fleet.network.start("splitter:1"), fleet.membership().unwrap());
                for shard in membership.shards().take(2) {
                    tributary_fleet::split(&operator, &fleet.address(0), shard.id).await.unwrap();
                }
            }
            150 => fleet.pause(3),
            170 => fleet.resume(3),
            180 => scans = stage.total(SCANS),
            _ => {}
        }
        let (id, score) = (turn * 37 % ROWS, turn * 15);
        insist(turn % 2, &format!("UPDATE threads SET score = {score} WHERE id = {id}")).await;
        scores[id] = score;
        let all = BTreeSet::from_iter(scores.iter().copied().zip(0..));
        for (author, from) in [(None, score + 5), (Some(id % 2), score + 5), (None, 5000)] {
            let filter = author.map_or("true".into(), |it| format!("author = {it}"));
            let rest =
                format!("(score, id) < ({from}, {id}) ORDER BY score DESC, id DESC LIMIT 30");
            let shown =
                insist(1 - turn % 2, &format!("SELECT id FROM threads WHERE {filter} AND {rest}"))
                    .await;
            let ids = all.range(..(from, id)).rev().map(|it| it.1);
            let ids = ids.filter(|id| author.is_none_or(|it| id % 2 == it)).take(30);
            wrong += usize::from(shown != Vec::from_iter(ids.map(|it| it.to_string())).join(" "));
        }
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(fleet.membership().unwrap().shards().count(), 8);
    assert_eq!(stage.total(SCANS), scans, "the orderings are not in use");
    wrong
}

#[tokio::test(start_paused = true)]
async fn every_page_is_right() {
    assert_eq!(page_through_faults(None).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_walk_that_ends_early_is_caught() {
    assert!(page_through_faults(Some(Bug::WalkEndsEarly)).await > 0);
}
