//! An index that has fallen past what is kept is mended from a spare, while its caches' keys stay.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_sim::Layout;

use crate::stage::{EVICTIONS, Stage};

const MS: Duration = Duration::from_millis(1);
const AUTHORS: usize = 24;
const QUERIES: [&str; 2] = [
    "SELECT id FROM threads WHERE author = $1 ORDER BY id DESC LIMIT 3",
    "SELECT count(*) FROM threads WHERE author = $1",
];

/// The threads, with their authors.
struct Forum {
    stage: Stage,
    threads: BTreeMap<usize, usize>,
    writes: usize,
}

impl Forum {
    /// Each node has two of the shards. A spare has more entries on each than one step copies.
    async fn new() -> Forum {
        Forum::with(Layout { nodes: 3, replicas: 1, shards: 6, ..Layout::default() }).await
    }

    async fn with(mut layout: Layout) -> Forum {
        layout.config.lookup_memory = 0;
        layout.config.cluster.epochs.retained_bytes = 1;
        layout.config.cluster.epochs.timeline_bytes = 64 << 10;
        let stage = Stage::with(layout).await;
        let threads = format!("SELECT n, n % {AUTHORS}, 0 FROM generate_series(0, 39999) n");
        stage.run(&format!("INSERT INTO threads {threads}")).await;
        stage.run("CREATE INDEX ON threads (author, id DESC)").await;
        for (n, query) in QUERIES.iter().enumerate() {
            stage.run(&format!("CREATE CACHE c{n} AS {query}")).await;
        }
        Forum { stage, threads: (0..40_000).map(|id| (id, id % AUTHORS)).collect(), writes: 0 }
    }

    /// Adds a thread, and deletes an old one, unless their shards are missing.
    async fn write(&mut self) {
        self.writes += 1;
        let (new, old) = (40_000 + self.writes, self.writes * 37 % 30_000);
        let insert = format!("INSERT INTO threads VALUES ({new}, {}, 0)", new % AUTHORS);
        if self.stage.try_on(0, &insert).await.is_ok() {
            self.threads.insert(new, new % AUTHORS);
        }
        if self.stage.try_on(0, &format!("DELETE FROM threads WHERE id = {old}")).await.is_ok() {
            self.threads.remove(&old);
        }
    }

    /// Returns whether both queries were answered. They must be right if so.
    async fn read(&self, author: usize) -> bool {
        let ids = self.threads.iter().rev().filter(|it| *it.1 == author).map(|it| it.0);
        let newest = Vec::from_iter(ids.clone().take(3).map(ToString::to_string)).join(" ");
        let mut is_answered = true;
        for (query, expected) in QUERIES.iter().zip([newest, ids.count().to_string()]) {
            match self.stage.try_on(0, &query.replace("$1", &author.to_string())).await {
                Ok(shown) => assert_eq!(shown, expected, "{query} of {author}"),
                Err(_) => is_answered = false,
            }
        }
        is_answered
    }

    /// The even authors are resident on the first node, and the last node is back from a long absence.
    async fn after_outage() -> Forum {
        let mut forum = Forum::new().await;
        for author in (0..AUTHORS).step_by(2).flat_map(|author| [author; 30]) {
            assert!(forum.read(author).await);
            sleep(MS).await;
        }
        forum.stage.fleet.kill(2);
        sleep(2000 * MS).await;
        for _ in 0..300 {
            forum.write().await;
            sleep(50 * MS).await;
        }
        forum.stage.fleet.boot(2);
        forum
    }

    fn spares(&self) -> usize {
        self.stage.fleet.node(0).unwrap().cluster.catalog().spares().len()
    }

    async fn until_spare(&self) {
        while self.spares() == 0 || self.stage.fleet.ailment().is_some() {
            sleep(MS).await;
        }
    }

    /// Ten seconds of writes and reads.
    async fn go_on(&mut self) {
        for turn in 0..100 {
            self.write().await;
            self.read(turn % AUTHORS).await;
            sleep(100 * MS).await;
        }
    }

    /// What the shards store of the indexes is right, and the table's index is the cache's again.
    async fn expect_mended(&self) {
        let catalog = self.stage.fleet.node(0).unwrap().cluster.catalog();
        assert_eq!(self.spares(), 0);
        let mut indexes = catalog.tables.values().flat_map(|table| &table.indexes);
        assert!(indexes.all(|index| catalog.sources.contains_key(&index.source)));
        self.stage.run("EVICT CACHE c0; EVICT CACHE c1").await;
        for author in 0..AUTHORS {
            assert!(self.read(author).await);
            let ids = self.threads.iter().rev().filter(|it| *it.1 == author).map(|it| it.0);
            let all = QUERIES[0].replace("$1", &author.to_string()).replace("LIMIT 3", "");
            let expected = Vec::from_iter(ids.map(ToString::to_string)).join(" ");
            // Each node asks its own replica, if it has one.
            for node in self.stage.fleet.members() {
                let shown = self.stage.on(node, &all).await;
                assert!(shown == expected, "the threads of {author} on node {node}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn resident_keys_follow_writes_while_their_index_is_mended() {
    let mut forum = Forum::after_outage().await;
    let (evictions, mut has_had_spare) = (forum.stage.total(EVICTIONS), false);
    for turn in 0..1000 {
        sleep(10 * MS).await;
        has_had_spare |= forum.spares() > 0;
        if forum.stage.fleet.ailment().is_none() || has_had_spare {
            forum.write().await;
        }
        let author = turn % AUTHORS;
        assert!(forum.read(author).await || author % 2 == 1, "{author} was refused");
    }
    assert!(has_had_spare);
    assert_eq!(forum.stage.total(EVICTIONS), evictions);
    forum.expect_mended().await;
}

#[tokio::test(start_paused = true)]
async fn missing_keys_are_read_uncached_while_their_index_is_mended() {
    let forum = Forum::after_outage().await;
    let is_mending = || {
        let Some(node) = forum.stage.fleet.node(2) else { return false };
        let catalog = node.cluster.catalog();
        catalog.spares().iter().any(|(_, it)| node.cluster.schema().published(&[*it]).is_none())
    };
    timeout(20_000 * MS, async {
        while !is_mending() || forum.stage.fleet.ailment().is_some() {
            sleep(MS).await;
        }
    })
    .await
    .unwrap();
    for author in (1..AUTHORS).step_by(2) {
        assert!(forum.read(author).await, "{author} was refused");
    }
}

#[tokio::test(start_paused = true)]
async fn mending_outlasts_ddl_and_a_restart_at_any_point() {
    for millis in [0, 40, 150, 400] {
        let mut forum = Forum::after_outage().await;
        while forum.spares() == 0 {
            sleep(MS).await;
        }
        forum.stage.run("CREATE TABLE passing (id int PRIMARY KEY); DROP TABLE passing").await;
        sleep(millis * MS).await;
        forum.stage.fleet.kill(2);
        sleep(3000 * MS).await;
        forum.stage.fleet.boot(2);
        sleep(3000 * MS).await;
        for _ in 0..100 {
            forum.write().await;
            sleep(100 * MS).await;
        }
        forum.expect_mended().await;
    }
}

/// Two equal indexes would both be derived from every write, for ever.
fn has_equal_sources(stage: &Stage) -> bool {
    let catalog = stage.fleet.node(0).unwrap().cluster.catalog();
    let definitions = Vec::from_iter(catalog.sources.values().map(|it| &it.definition));
    definitions.iter().enumerate().any(|(at, it)| definitions[..at].contains(it))
}

#[tokio::test(start_paused = true)]
async fn mending_outlasts_ddl_on_its_own_table_and_leaves_no_spare() {
    let [c0, c1] = [0, 1].map(|n| format!("CREATE CACHE c{n} AS {}", QUERIES[n]));
    let index = "CREATE INDEX again ON threads (author, id DESC)";
    for script in [
        format!("DROP CACHE c0; DROP CACHE c1; {c0}; {c1}"),
        format!("{index}; DROP CACHE c0; DROP CACHE c1; {c0}; {c1}"),
        "DROP INDEX threads_author_id_idx".into(),
        format!("BEGIN; ALTER TABLE threads RENAME score TO s; DROP CACHE c1; {c1}; COMMIT"),
        format!("TRUNCATE threads; CREATE CACHE c2 AS {} OFFSET 1", QUERIES[0]),
    ] {
        let mut forum = Forum::after_outage().await;
        forum.until_spare().await;
        forum.stage.run(&script).await;
        if script.starts_with("TRUNCATE") {
            forum.threads.clear();
        }
        forum.go_on().await;
        assert!(!has_equal_sources(&forum.stage), "{script}");
        forum.expect_mended().await;
    }
}

#[tokio::test(start_paused = true)]
async fn both_halves_of_a_shard_that_splits_meanwhile_are_mended() {
    let mut forum = Forum::after_outage().await;
    forum.until_spare().await;
    let fleet = &forum.stage.fleet;
    let (membership, peer) = (fleet.membership().unwrap(), fleet.address(0));
    let operator = fleet.network.start("splitter:1");
    for shard in membership.shards() {
        if fleet.machine_of(shard.replication.replicas[0]) == Some(2) {
            tributary_fleet::split(&operator, &peer, shard.id).await.unwrap();
        }
    }
    forum.go_on().await;
    assert_eq!(forum.stage.fleet.membership().unwrap().shards().count(), 8);
    forum.expect_mended().await;
}

/// A shard is without its majority for long. Its third replica then loses its disk, and is sent a snapshot.
#[tokio::test(start_paused = true)]
async fn every_replica_is_mended_alike_although_one_starts_from_a_snapshot() {
    let mut forum = Forum::with(Layout { nodes: 6, shards: 6, ..Layout::default() }).await;
    let (fleet, membership) = (&forum.stage.fleet, forum.stage.fleet.membership().unwrap());
    let machines = |ids: &[_]| Vec::from_iter(ids.iter().map(|id| fleet.machine_of(*id).unwrap()));
    let voters = machines(&membership.sequencer().replicas);
    let mut shards = membership.shards().map(|shard| machines(&shard.replication.replicas));
    let mut held = shards.find(|held| !held.contains(&0) && *held != voters).unwrap();
    held.sort_by_key(|node| voters.contains(node));
    held[..2].iter().for_each(|node| fleet.kill(*node));
    sleep(2000 * MS).await;
    for _ in 0..300 {
        forum.write().await;
        sleep(50 * MS).await;
    }
    let fleet = &forum.stage.fleet;
    held[..2].iter().for_each(|node| fleet.boot(*node));
    timeout(20_000 * MS, forum.until_spare()).await.unwrap();
    fleet.kill(held[2]);
    fleet.empty_disk(held[2]);
    fleet.boot(held[2]);
    sleep(3000 * MS).await;
    forum.go_on().await;
    forum.stage.fleet.until_healthy().await;
    forum.expect_mended().await;
}

#[tokio::test(start_paused = true)]
async fn an_index_that_no_cache_reads_is_replaced_instead() {
    let mut forum = Forum::new().await;
    forum.stage.run("DROP CACHE c0; DROP CACHE c1").await;
    let sources = |stage: &Stage| stage.fleet.node(0).unwrap().cluster.catalog().sources.clone();
    let before = sources(&forum.stage);
    forum.stage.fleet.kill(2);
    sleep(2000 * MS).await;
    for _ in 0..600 {
        forum.write().await;
        sleep(50 * MS).await;
    }
    forum.stage.fleet.boot(2);
    sleep(10_000 * MS).await;
    let after = sources(&forum.stage);
    assert!(after.len() == 1 && after != before);
    for author in 0..AUTHORS {
        assert!(forum.read(author).await);
    }
}

/// The cache's index is just what `CREATE INDEX` asks for. It comes before the spare does, or after.
#[tokio::test(start_paused = true)]
async fn an_index_that_is_created_during_the_mending_can_be_searched_at_once() {
    const INDEX: &str = "CREATE INDEX ON threads (author, id DESC)";
    const LOAD: &str = "INSERT INTO threads SELECT n, n, 0 FROM generate_series(1, 30000) n";
    for (within, after) in [(INDEX, "SELECT 1"), ("SELECT 1", INDEX)] {
        let stage = Stage::with(Layout { shards: 2, ..Layout::default() }).await;
        stage.run(&format!("{LOAD}; CREATE CACHE c AS {}", QUERIES[0])).await;
        stage.run(&format!("BEGIN; TRUNCATE threads; {LOAD}; {within}; COMMIT")).await;
        while after == INDEX && !has_equal_sources(&stage) {
            sleep(MS).await;
        }
        stage.run(after).await;
        for n in (1..100).map(|n| n.to_string()) {
            let update = format!("UPDATE threads SET score = 1 WHERE author = {n} RETURNING id");
            let patience = if after == INDEX { 100 * MS } else { 1000 * MS };
            timeout(patience, stage.expect(&update, &n)).await.expect("it waited for the mending");
            stage.expect(&format!("SELECT id * score FROM threads WHERE author = {n}"), &n).await;
            stage.expect(&QUERIES[0].replace("$1", &n), &n).await;
        }
        sleep(5000 * MS).await;
        assert!(!has_equal_sources(&stage));
    }
}
