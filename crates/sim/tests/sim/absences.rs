//! A node that is away changes nothing in what the others find worth keeping.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tributary_sim::Layout;
use tributary_value::Value;

use crate::stage::{MISSES, Stage, Statistic};

const SECOND: Duration = Duration::from_secs(1);
const FILLS: &str = "tributary_cache_fills_total";
const READS: &str = "tributary_cache_reads_total";
const HITS: &str = "tributary_cache_hits_total";
const COOL: &str =
    "SELECT max(u.name) FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = $1";
const HOT: &str =
    "SELECT min(u.name) FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = $1";
const SURVIVORS: [usize; 2] = [0, 1];
const VICTIM: usize = 2;

struct Scene {
    stage: Stage,
    /// The threads that the victim owns.
    orphans: Vec<i64>,
}

impl Scene {
    async fn new() -> Scene {
        Scene::with(Layout::default()).await
    }

    /// Every node is full of cool keys that it owns.
    async fn with(mut layout: Layout) -> Scene {
        layout.config.cache_memory = 512 << 10;
        let stage = Stage::with(layout).await;
        stage.run("INSERT INTO users VALUES (1, 'ann')").await;
        stage.run("INSERT INTO votes SELECT n, 1 FROM generate_series(1, 3000) n").await;
        stage.run(&format!("CREATE CACHE cool AS {COOL}; CREATE CACHE hot AS {HOT}")).await;
        let mut scene = Scene { stage, orphans: Vec::new() };
        sleep(15 * SECOND).await;
        for thread in 1..=600 {
            let fills = scene.on(VICTIM, FILLS);
            scene.read(0, HOT, thread).await;
            if scene.on(VICTIM, FILLS) > fills {
                scene.orphans.push(thread);
            }
        }
        sleep(SECOND).await;
        scene.stage.run("EVICT CACHE hot").await;
        for thread in 1..=3000 {
            for node in 0..3 {
                scene.read(node, COOL, thread).await;
            }
            sleep(SECOND / 1000).await;
        }
        sleep(SECOND).await;
        for node in SURVIVORS {
            let full = scene.on(node, "tributary_cache_bytes") / f64::from(512 << 10);
            assert!(full > 0.9, "node {node} is only {full} full");
        }
        scene
    }

    fn on(&self, node: usize, metric: &str) -> f64 {
        self.stage.fleet.node(node).unwrap().host.metrics().total(metric)
    }

    async fn read(&self, node: usize, query: &str, thread: i64) {
        let mut connection = self.stage.fleet.connect(node).unwrap();
        let answer = connection.execute(query, &[Value::Int(thread)]).await.unwrap();
        assert_eq!(answer.rows, [[Value::text("ann")]]);
    }

    async fn read_on_survivors(&self, query: &str, threads: impl IntoIterator<Item = i64>) {
        for thread in threads {
            for turn in 0..16 {
                self.read(SURVIVORS[turn % 2], query, thread).await;
            }
            sleep(SECOND / 100).await;
        }
    }

    async fn read_orphans(&self) {
        self.read_on_survivors(HOT, self.orphans.iter().copied()).await
    }

    fn reads_by(&self, way: &str) -> f64 {
        let text =
            String::from_iter(self.stage.fleet.nodes().iter().map(|it| it.host.metrics().render()));
        let lines = text
            .lines()
            .filter(|it| it.starts_with(READS) && it.contains(&format!("way=\"{way}\"")));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    }

    async fn share_of_hits(&self, reading: impl Future<Output = ()>) -> f64 {
        let (hits, reads) = (self.reads_by("hit"), self.stage.total(READS));
        reading.await;
        (self.reads_by("hit") - hits) / (self.stage.total(READS) - reads) as f64
    }

    /// How many keys of a cache the running nodes hold. The victim gets no cool ones once killed.
    async fn held(&self, cache: &str) -> i64 {
        let mut connection = self.stage.fleet.connect(0).unwrap();
        let rows = connection.execute("SHOW CACHES", &[]).await.unwrap().rows;
        let row = rows.iter().find(|row| row[0] == Value::text(cache)).unwrap();
        let Value::Int(keys) = row[Statistic::Keys as usize] else { panic!("{row:?}") };
        keys
    }
}

/// A node keeps copies of hot keys whoever owns them, and which keys are hot keeps changing.
#[tokio::test(start_paused = true)]
async fn keys_that_become_hot_while_a_node_is_away_are_kept_wherever_they_are_read() {
    let scene = Scene::new().await;
    scene.stage.fleet.kill(VICTIM);
    sleep(5 * SECOND).await;
    for threads in [1001..=1200, 2001..=2200] {
        for _ in 0..3 {
            scene.read_on_survivors(HOT, threads.clone()).await;
        }
        let share = scene.share_of_hits(scene.read_on_survivors(HOT, threads)).await;
        assert!(share > 0.95, "only {share} of the reads hit on their own node");
    }
    scene.stage.assert_within_budget();
}

#[tokio::test(start_paused = true)]
async fn a_crash_and_a_return_cost_the_survivors_none_of_the_keys_that_they_are_reading() {
    let scene = Scene::new().await;
    let read_own = || scene.read_on_survivors(COOL, 1001..=1100);
    for _ in 0..3 {
        read_own().await;
    }
    let expect_hits = async |when| {
        let misses = scene.stage.total(MISSES);
        read_own().await;
        assert_eq!(scene.stage.total(MISSES), misses, "{when}");
    };
    scene.stage.fleet.kill(VICTIM);
    // The first of these come before the node is known to be down.
    for _ in 0..2 {
        scene.read_orphans().await;
        expect_hits("while it is away").await;
        assert!(scene.held("hot").await > 0);
    }
    scene.stage.fleet.boot(VICTIM);
    scene.stage.fleet.until_healthy().await;
    scene.read_orphans().await;
    expect_hits("during the hand-over").await;
    sleep(30 * SECOND).await;
    scene.stage.run("INSERT INTO users VALUES (2, 'bo')").await;
    sleep(SECOND).await;
    expect_hits("after it").await;
    scene.stage.assert_within_budget();
}

#[tokio::test(start_paused = true)]
async fn each_read_counts_once_in_one_way() {
    let scene = Scene::new().await;
    let counts = || [READS, HITS, MISSES].map(|metric| scene.stage.total(metric));
    let (before, forwarded) = (counts(), scene.reads_by("forwarded"));
    let write = async {
        for voter in 2..100 {
            scene.stage.run(&format!("INSERT INTO votes VALUES (7, {voter})")).await;
        }
    };
    let read = async {
        for turn in 0..600 {
            scene.read(turn % 3, HOT, if turn % 2 == 0 { 7 } else { 1000 + turn as i64 }).await;
            sleep(SECOND / 1000).await;
        }
    };
    tokio::join!(write, read);
    let [reads, hits, misses] = std::array::from_fn(|at| counts()[at] - before[at]);
    assert_eq!((reads, hits + misses), (600, 600));
    assert!(scene.reads_by("forwarded") > forwarded);
}

#[tokio::test(start_paused = true)]
async fn a_herd_on_an_orphan_is_coalesced_among_hotter_ones() {
    let scene = Scene::new().await;
    scene.stage.fleet.kill(VICTIM);
    sleep(5 * SECOND).await;
    scene.read_orphans().await;
    for thread in &scene.orphans[..20] {
        let fills = scene.stage.total(FILLS);
        join_all((0..100).map(|reader| scene.read(SURVIVORS[reader % 2], HOT, *thread))).await;
        sleep(SECOND).await;
        let fills = scene.stage.total(FILLS) - fills;
        assert!(fills <= 2, "{fills} fills on two nodes");
    }
}

#[tokio::test(start_paused = true)]
async fn the_keys_of_a_node_that_is_away_become_their_heirs_own() {
    let scene = Scene::new().await;
    scene.stage.fleet.kill(VICTIM);
    scene.read_orphans().await;
    sleep(5 * SECOND).await;
    for _ in 0..3 {
        scene.read_orphans().await;
    }
    let misses = scene.stage.total(MISSES);
    scene.read_orphans().await;
    let misses = scene.stage.total(MISSES) - misses;
    assert!(misses < scene.orphans.len() as u64, "{misses} of 16 reads of each key missed");
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_cold_keys_does_not_flush_hot_orphans_from_what_was_free_room() {
    let scene = Scene::new().await;
    scene.stage.run("EVICT CACHE cool").await;
    scene.stage.fleet.kill(VICTIM);
    sleep(5 * SECOND).await;
    scene.read_orphans().await;
    let hot = scene.held("hot").await;
    for thread in 3001..=6000 {
        let mut connection = scene.stage.fleet.connect(0).unwrap();
        connection.execute(COOL, &[Value::Int(thread)]).await.unwrap();
        sleep(SECOND / 1000).await;
    }
    let left = scene.held("hot").await;
    assert!(hot > 100 && left > hot * 9 / 10, "{left} of {hot} are left");
}

#[tokio::test(start_paused = true)]
async fn hot_orphans_do_not_keep_warm_keys_out_of_a_memory_that_is_full_of_cold_ones() {
    let scene = Scene::new().await;
    scene.stage.run("EVICT CACHE cool").await;
    scene.stage.fleet.kill(VICTIM);
    sleep(5 * SECOND).await;
    for _ in 0..6 {
        scene.read_orphans().await;
    }
    scene.stage.fleet.boot(VICTIM);
    scene.stage.fleet.until_healthy().await;
    sleep(30 * SECOND).await;
    for thread in 1..=2800 {
        scene.read(thread as usize % 2, COOL, thread).await;
        sleep(SECOND / 1000).await;
        if thread % 700 == 0 {
            scene.read_orphans().await;
        }
    }
    let mut fills = 0;
    for _ in 0..8 {
        let before = scene.stage.total(FILLS);
        for thread in 2901..=3000 {
            scene.read(VICTIM, COOL, thread).await;
            sleep(SECOND / 100).await;
        }
        fills = scene.stage.total(FILLS) - before;
        scene.read_orphans().await;
    }
    assert!(fills < 10, "{fills} of 100 keys were filled at their eighth read");
}

#[tokio::test(start_paused = true)]
async fn the_keys_of_a_drained_node_are_their_heirs_own_at_once() {
    let scene = Scene::with(Layout { nodes: 4, ..Layout::default() }).await;
    let (fleet, operator) = (&scene.stage.fleet, scene.stage.fleet.network.start("drainer"));
    let id = fleet.node(VICTIM).unwrap().cluster.node_id();
    tributary_fleet::drain(&operator, &fleet.address(0), id).await.unwrap();
    fleet.kill(VICTIM);
    sleep(30 * SECOND).await;
    for _ in 0..3 {
        scene.read_orphans().await;
    }
    let misses = scene.stage.total(MISSES);
    scene.read_orphans().await;
    let misses = scene.stage.total(MISSES) - misses;
    assert!(misses < scene.orphans.len() as u64, "{misses} of 16 reads of each key missed");
}
