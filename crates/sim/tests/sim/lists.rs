//! Lists of keys, as ORMs send them to load the children of a page's rows.

use std::time::Duration;

use crate::stage::{Stage, Statistic, UPQUERIES};

const VOTERS: &str = "SELECT thread, voter FROM votes WHERE thread = ANY($1) OFFSET $2";

async fn stage() -> Stage {
    let stage = Stage::new().await;
    stage.run("INSERT INTO votes SELECT n, n FROM generate_series(1, 100) n").await;
    stage.run(&format!("CREATE CACHE c AS {VOTERS}")).await;
    stage
}

/// The rows, sorted, and how many upqueries they took. Then lets what the read began come to its end.
async fn read(stage: &Stage, threads: &str, offset: usize) -> (String, u64) {
    let sql = VOTERS.replace("$1", &format!("'{{{threads}}}'")).replace("$2", &offset.to_string());
    let before = stage.total(UPQUERIES);
    let rows = stage.run(&sql).await;
    let upqueries = stage.total(UPQUERIES) - before;
    tokio::time::sleep(Duration::from_millis(50)).await;
    let mut rows: Vec<_> = rows.split(' ').collect();
    rows.sort_unstable();
    (rows.join(" "), upqueries)
}

#[tokio::test(start_paused = true)]
async fn only_the_elements_that_lists_share_are_kept() {
    let stage = stage().await;
    for other in 10..30 {
        let (rows, _) = read(&stage, &format!("{other},7,8,7,NULL"), 0).await;
        assert_eq!(rows, format!("{other},{other} 7,7 8,8"));
    }
    assert_eq!(stage.statistic(Statistic::Keys).await, 3);
    assert_eq!(read(&stage, "8,7,40", 0).await, ("40,40 7,7 8,8".into(), 1));
    // Enough changes to park a result that is not being read.
    for voter in 1..6 {
        stage.run(&format!("UPDATE votes SET voter = {voter} WHERE thread = 7")).await;
    }
    assert_eq!(read(&stage, "8,7,41", 0).await.0, "41,41 7,5 8,8");
    assert_eq!(read(&stage, "8,7", 0).await, ("7,5 8,8".into(), 0));
}

#[tokio::test(start_paused = true)]
async fn a_list_that_keeps_coming_back_is_kept_whole_until_it_is_evicted() {
    let stage = stage().await;
    let list = (1..=40).map(|thread| thread.to_string()).collect::<Vec<_>>().join(",");
    for _ in 0..12 {
        read(&stage, &list, 0).await;
    }
    assert_eq!(stage.statistic(Statistic::Keys).await, 1);
    stage.run("DELETE FROM votes WHERE thread > 2").await;
    assert_eq!(read(&stage, &list, 0).await, ("1,1 2,2".into(), 0));
    stage.run(&format!("EVICT CACHE c ('{{{list}}}', 0)")).await;
    stage.expect_empty().await;
}

#[tokio::test(start_paused = true)]
async fn a_list_is_a_hit_from_its_third_read() {
    let stage = stage().await;
    for _ in 0..2 {
        read(&stage, "1,2,3", 0).await;
    }
    assert_eq!(read(&stage, "1,2,3", 0).await, ("1,1 2,2 3,3".into(), 0));
    assert_eq!(stage.total("tributary_cache_hits_total"), 1);
}

#[tokio::test(start_paused = true)]
async fn an_offset_applies_to_the_whole_list() {
    let stage = stage().await;
    for _ in 0..12 {
        assert_eq!(read(&stage, "1,2,3", 1).await.0.split(' ').count(), 2);
    }
}

/// Its parts are filled, resident and behind by turns, and their rows interleave.
#[tokio::test(start_paused = true)]
async fn a_sorted_list_has_the_order_that_it_has_without_a_cache() {
    const PAGE: &str = "SELECT t.id, u.name FROM threads t LEFT JOIN users u ON u.id = t.author \
        WHERE t.author = ANY($1) ORDER BY";
    for order in ["t.score DESC, t.id", "u.name, -t.id", "array_position($1, t.author), t.id"] {
        let (stage, page) = (Stage::new().await, format!("{PAGE} {order}"));
        stage.run("INSERT INTO users SELECT n, md5(n::text) FROM generate_series(1, 8) n").await;
        let threads = "SELECT n, n % 10, nullif(n * 7 % 13, 5) FROM generate_series(1, 60) n";
        stage.run(&format!("INSERT INTO threads {threads}")).await;
        stage.run(&format!("CREATE CACHE c AS {page}")).await;
        for round in 0..40 {
            let sql = page.replace("$1", &format!("'{{7,{},NULL,9,7}}'::int[]", round % 12));
            let uncached = stage.run(&sql.replace("WHERE", "WHERE t.id > 0 AND")).await;
            stage.expect(&sql, &uncached).await;
            stage.run(&format!("UPDATE threads SET score = {round} % 13 WHERE id = {round}")).await;
            stage.run(&format!("UPDATE users SET name = md5(name) WHERE id = {round} % 8")).await;
        }
        assert!(stage.statistic(Statistic::Keys).await > 0);
    }
}
