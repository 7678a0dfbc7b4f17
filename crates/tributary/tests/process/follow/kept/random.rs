//! Every answer is PostgreSQL's, among random writes, migrations, grants and faults.
//!
//! The statements are in the files beside this one. A `#` in one stands for a small number, and `LONG` for
//! a value that is stored apart from its row. The stages of a migration are parted by `=>`.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use tokio_postgres::Client;

use super::{Pair, answer, hits, run, unnative, until};

const NODES: usize = 3;
/// Each with what its session sets.
const READERS: [(&str, &str); 4] = [
    ("app", "SET default_text_search_config = english"),
    (
        "ann",
        "SET app.tenant = 1; SET default_text_search_config = simple; SET TimeZone = 'Asia/Tokyo'",
    ),
    ("bob", "SET search_path = mine, public; SET default_text_search_config = english"),
    (
        "ann",
        "SET app.tenant = 2; SET default_text_search_config = simple; SET TimeZone = 'Asia/Tokyo'",
    ),
];
/// Two readers with one role share a node.
const NODE_OF: [usize; 4] = [0, 1, 2, 1];
const WRITES_BETWEEN_MIGRATIONS: usize = 10;

struct Reader {
    through: Client,
    direct: Client,
}

struct Trial {
    pair: Pair,
    seed: u64,
    rng: StdRng,
    readers: Vec<Reader>,
    /// Through each node, and then straight to PostgreSQL.
    writers: Vec<Client>,
}

fn reads() -> impl Iterator<Item = String> {
    let of_key = |line: &str, key: &str| unnative(&line.replace('#', key).replace("LONG", &long()));
    include_str!("reads.sql").lines().flat_map(move |line| ["1", "2"].map(|key| of_key(line, key)))
}

fn long() -> String {
    "long".repeat(600)
}

impl Trial {
    async fn start(seed: u64) -> Trial {
        let pair = Pair::start_automatic(NODES).await;
        let roles = "CREATE ROLE ann LOGIN; CREATE ROLE bob LOGIN; CREATE ROLE staff ROLE ann";
        run(&pair.direct("postgres").await, roles).await;
        run(&pair.direct("app").await, include_str!("schema.sql")).await;
        let rng = StdRng::seed_from_u64(seed);
        let mut trial = Trial { pair, seed, rng, readers: Vec::new(), writers: Vec::new() };
        trial.connect().await;
        trial
    }

    async fn connect(&mut self) {
        let Trial { pair, readers, writers, .. } = self;
        (*readers, *writers) = Default::default();
        for ((role, settings), node) in READERS.into_iter().zip(NODE_OF) {
            let (through, direct) = (pair.through(node, role).await, pair.direct(role).await);
            tokio::join!(run(&through, settings), run(&direct, settings));
            readers.push(Reader { through, direct });
        }
        for node in 0..NODES {
            writers.push(pair.through(node, "postgres").await);
        }
        writers.push(pair.direct("postgres").await);
    }

    async fn compare(&self, after: &str) {
        let compare = async |(at, Reader { through, direct }): (usize, &Reader)| {
            for sql in reads() {
                let (got, expected) = tokio::join!(answer(through, &sql), answer(direct, &sql));
                assert_eq!(
                    got, expected,
                    "seed {}, reader {at}: {sql:.200}, after {after:.200}",
                    self.seed
                );
            }
        };
        futures::future::join_all(self.readers.iter().enumerate().map(compare)).await;
    }

    /// So that the next change has results to end, on every node.
    async fn warm(&self, after: &str) {
        let all_hits = || std::array::from_fn::<_, NODES, _>(|node| hits(&self.pair, node));
        let mut is_warm = [false; NODES];
        until("most reads to be kept", async || {
            let before = all_hits();
            self.compare(after).await;
            for (node, hits) in all_hits().into_iter().enumerate() {
                is_warm[node] |= hits - before[node] >= reads().count() as u64 / 4;
            }
            is_warm == [true; NODES]
        })
        .await;
        self.compare(after).await;
    }

    /// A write may fail, as for a duplicate key.
    async fn change(&mut self, sql: &str) -> String {
        let writer = self.rng.random_range(0..=NODES);
        let outcome = answer(&self.writers[writer], sql).await;
        // What is done straight in PostgreSQL binds a session at once only if that has heard from PostgreSQL since.
        for reader in self.readers.iter().filter(|_| writer == NODES) {
            run(&reader.through, "SELECT random()").await;
        }
        self.compare(sql).await;
        outcome
    }

    fn some_write(&mut self) -> String {
        let writes = Vec::from_iter(include_str!("writes.sql").lines());
        let mut sql = writes.choose(&mut self.rng).unwrap().replace("LONG", &long());
        while sql.contains('#') {
            sql = sql.replacen('#', &self.rng.random_range(0..8).to_string(), 1);
        }
        sql
    }

    async fn write_without(&mut self, node: usize, is_killed: bool) {
        let cluster = &self.pair.cluster;
        if is_killed {
            cluster.kill(node)
        } else {
            cluster.signal(node, Signal::STOP)
        }
        let sql = "UPDATE users SET name = name || '.'";
        run(&self.writers[(node + 1) % NODES], sql).await;
        if is_killed {
            cluster.up();
            self.connect().await;
        } else {
            cluster.signal(node, Signal::CONT);
        }
        self.warm("a fault").await;
    }
}

#[tokio::test]
async fn kept_results_agree_with_postgresql() {
    let seed = std::env::var("SEED").map_or_else(|_| rand::random(), |it| it.parse().unwrap());
    let mut trial = Trial::start(seed).await;
    // A table with no key is only compared.
    for sql in reads().filter(|sql| !sql.contains("pairs")) {
        let (reader, pair) = (&trial.readers[0], &trial.pair);
        super::expect_kept(pair, &reader.through, &sql, &answer(&reader.direct, &sql).await).await;
    }
    trial.warm("the start").await;
    let mut migrations = Vec::from_iter(include_str!("migrations.sql").lines());
    migrations.shuffle(&mut trial.rng);
    for (turn, migration) in migrations.into_iter().enumerate() {
        for stage in migration.split(" => ") {
            assert_eq!(trial.change(stage).await, "", "{stage}");
            trial.warm(stage).await;
        }
        for _ in 0..WRITES_BETWEEN_MIGRATIONS {
            let write = trial.some_write();
            trial.change(&write).await;
        }
        // Each node is paused once, and so is the follower.
        if turn <= NODES {
            trial.write_without((turn + seed as usize % NODES) % NODES, turn == NODES).await;
        }
    }
}
