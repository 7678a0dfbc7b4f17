//! An archive has every change, in whole transactions, whatever crashes meanwhile.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::UNIX_EPOCH;

use tributary_backup::archive::{self, News, Options, Replay, Until};
use tributary_epoch::ShardId;
use tributary_store::{KeyRange, Store};

use super::consumer::Consumer;
use super::*;

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(86_400);
const USUAL: Options = Options { max_lag: 1 << 30, backup_every: DAY, keep: DAY, rate: None };
/// A write of them all goes in rounds.
const WIDE_ROWS: usize = 12_000;

impl World {
    /// Archives during `work`, and is then killed.
    async fn archive<T>(
        &self,
        dir: &Path,
        options: &Options,
        work: impl Future<Output = T>,
    ) -> (T, Vec<News>) {
        let (news, peer) = (RefCell::new(Vec::new()), "n0:1".into());
        let done = tokio::select! {
            biased;
            failed = archive::record(&self.operator, &peer, dir, options, |it| news.borrow_mut().push(it)) => {
                panic!("{:#}", failed.unwrap_err())
            }
            done = work => done,
        };
        (done, news.take())
    }

    /// Whether it has taken effect may stay unknown.
    async fn attempt(&self, script: &str) {
        let mut session = self.nodes[0].gateway.session();
        for sql in script.split(';') {
            match session.execute(sql, &[]).await {
                Ok(_) => {}
                Err(error) if error.state.0.starts_with(b"4") => return,
                Err(error) => panic!("{sql}: {error}"),
            }
        }
    }

    async fn restored(seed: u64, replay: &Replay) -> World {
        let (world, mut file) = (World::start(seed, 3, 2).await, Vec::new());
        replay.write(&mut file).unwrap();
        world.restore(&file, || {}).await.unwrap();
        world
    }

    async fn assert_has_the_rows_of(&self, consumer: &Consumer) {
        let names = self
            .query("SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1")
            .await;
        assert_eq!(names, Vec::from_iter(consumer.tables.keys().map(|it| vec![Value::text(it)])));
        for (table, expected) in &consumer.tables {
            let rows = self
                .query(&format!("SELECT row_to_json(t)::text FROM {table} t ORDER BY id"))
                .await;
            let rows = rows.iter().map(|it| {
                serde_json::from_str::<serde_json::Map<_, _>>(it[0].as_str().unwrap()).unwrap()
            });
            assert!(rows.eq(expected.values().cloned()), "{table} at {:?}", consumer.position);
        }
    }

    fn now(&self) -> i64 {
        self.operator.wall_clock().duration_since(UNIX_EPOCH).unwrap().as_micros() as i64
    }

    /// On the first node.
    fn bytes_of_trails(&self) -> u64 {
        let shards = Vec::from_iter(self.nodes[0].cluster.membership().shards().map(|it| it.id));
        let trail = |shard: &ShardId| KeyRange::prefix(&shard.group().key(b"y"));
        self.disks[0].0.approximate_bytes(&Vec::from_iter(shards.iter().map(trail)))
    }
}

fn gaps(news: &[News]) -> usize {
    news.iter().filter(|it| matches!(it, News::Gap(..))).count()
}

/// What no part of a transaction leaves true.
fn check_is_whole(consumer: &Consumer) {
    let mut balances = BTreeMap::from_iter((1..=ACCOUNTS as i64).map(|id| (id, 100)));
    consumer.numbers("journal", "debit").for_each(|id| *balances.get_mut(&id).unwrap() -= 1);
    consumer.numbers("journal", "credit").for_each(|id| *balances.get_mut(&id).unwrap() += 1);
    assert!(
        consumer.numbers("accounts", "balance").eq(balances.into_values()),
        "{:?}",
        consumer.position
    );
    for (table, count) in [("wide", WIDE_ROWS), ("narrow", 20)] {
        let all = Vec::from_iter(consumer.numbers(table, "n"));
        assert!(
            all.is_empty() || all.len() == count && all.iter().all(|it| *it == all[0]),
            "{table}"
        );
    }
}

async fn stir(world: &World, step: u64) {
    let fill = |table: &str, rows| {
        format!("INSERT INTO {table} (id, n) SELECT i, 0 FROM generate_series(1, {rows}) i")
    };
    let script = match world.operator.random() % 8 {
        0 => "UPDATE wide SET n = n + 1".into(),
        1 => format!("BEGIN; TRUNCATE wide; {}; COMMIT", fill("wide", WIDE_ROWS)),
        2 => format!("BEGIN; TRUNCATE narrow; {}; COMMIT", fill("narrow", 20)),
        3 => format!("ALTER TABLE narrow ADD c{step} int DEFAULT {step}; UPDATE narrow SET n = n + 1"),
        4 => format!(
            "BEGIN; CREATE TABLE next (id int PRIMARY KEY, n int); {}; DROP TABLE narrow; ALTER TABLE next RENAME TO narrow; COMMIT",
            fill("next", 20)
        ),
        // The outcomes of its rounds may come after the table has gone.
        5 => "UPDATE wide SET n = n + 1; BEGIN; DROP TABLE wide; CREATE TABLE wide (id int PRIMARY KEY, n int); COMMIT".into(),
        6 => format!("{} ON CONFLICT DO NOTHING", fill("wide", WIDE_ROWS)),
        _ => {
            let shard = ShardId(world.operator.random() as u32 % 4);
            return drop(timeout(5 * SECOND, tributary_fleet::split(&world.operator, &"n0:1".into(), shard)).await);
        }
    };
    world.attempt(&script).await;
}

async fn run_under_faults(seed: u64) {
    let (mut world, dir) = (World::bank(seed).await, tempfile::tempdir().unwrap());
    world.attempt("CREATE TABLE wide (id int PRIMARY KEY, n int); CREATE TABLE narrow (id int PRIMARY KEY, n int)").await;
    let (dir, options) = (dir.path(), &Options { backup_every: Duration::ZERO, ..USUAL });
    let clients = world.nodes.iter().map(|it| it.host.spawn(transfer(it.clone(), Arc::default())));
    let (mut clients, mut consumer, mut copies) =
        (Vec::from_iter(clients), Consumer::default(), Vec::new());
    let mut news = world.archive(dir, &USUAL, sleep(3 * SECOND)).await.1;
    for round in 0..6 {
        let (victim, moment) = (1 + world.operator.random() as usize % 2, || {
            SECOND * (world.operator.random() % 1000) as u32 / 1000
        });
        let work = async {
            stir(&world, 3 * round).await;
            sleep(moment()).await;
            world.network.kill(world.nodes[victim].host.address());
            stir(&world, 3 * round + 1).await;
            sleep(3 * moment()).await;
        };
        news.extend(world.archive(dir, if round == 3 { options } else { &USUAL }, work).await.1);
        // The archive is away, for longer than frames last in one round.
        world.nodes[victim] = boot(&world.network, victim, &world.disks[victim]).await;
        clients.push(
            world.nodes[victim].host.spawn(transfer(world.nodes[victim].clone(), Arc::default())),
        );
        stir(&world, 3 * round + 2).await;
        sleep(if round == 1 { 25 * SECOND } else { 3 * SECOND }).await;
        consumer.catch_up(dir, check_is_whole).unwrap();
        copies.push(consumer.clone());
    }
    clients.iter().for_each(|it| it.abort());
    news.extend(world.archive(dir, &USUAL, sleep(20 * SECOND)).await.1);
    consumer.catch_up(dir, check_is_whole).unwrap();
    world.assert_has_the_rows_of(&consumer).await;
    assert!(gaps(&news) == 0 && consumer.transactions > 200, "{} {news:?}", consumer.transactions);
    assert!(world.bytes_of_trails() < 10_000 && world.network.failures().is_empty());
    world.network.shut_down();

    let mut late = Consumer::default();
    late.catch_up(dir, check_is_whole).unwrap();
    assert!(late.tables == consumer.tables);
    for copy in [&copies[seed as usize % copies.len()], &consumer] {
        let replay = Replay::find(dir, Until::Before(copy.position.unwrap() + 1)).unwrap();
        let restored = World::restored(seed, &replay.with_most_keys(5000)).await;
        restored.assert_has_the_rows_of(copy).await;
        restored.query("INSERT INTO journal (debit, credit) VALUES (1, 1)").await;
        restored.audit().await;
        restored.network.shut_down();
    }
}

#[test]
fn a_consumer_and_a_restore_get_whole_transactions_through_crashes_splits_and_ddl() {
    let seeds = std::env::var("ARCHIVE_SEEDS").map_or(3, |it| it.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(run_under_faults(seed));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_stops_just_before_a_bad_statement_although_the_archive_was_away() {
    let (world, dir) = (World::bank(1).await, tempfile::tempdir().unwrap());
    let (dir, began) = (dir.path(), world.now());
    world.archive(dir, &USUAL, sleep(3 * SECOND)).await;
    world
        .attempt("CREATE TABLE users (id serial PRIMARY KEY, name text UNIQUE); CREATE ROLE app")
        .await;
    let mut times = Vec::new();
    for bad in ["DELETE FROM users", "DROP TABLE users"] {
        world.query("INSERT INTO users (name) SELECT 'u' || i FROM generate_series(1, 50) i").await;
        sleep(SECOND / 4).await;
        times.push(world.now());
        world.query(bad).await;
        sleep(30 * SECOND).await;
    }
    world.archive(dir, &USUAL, sleep(3 * SECOND)).await;
    for time in times {
        let restored = World::restored(2, &Replay::find(dir, Until::Time(time)).unwrap()).await;
        assert_eq!(
            restored.number("SELECT count(*) FROM users, pg_roles WHERE rolname = 'app'").await,
            50
        );
        assert_eq!(
            restored
                .number("INSERT INTO users (name) VALUES ('new') RETURNING sign(id - 50)::int")
                .await,
            1
        );
        let mut session = restored.nodes[0].gateway.session();
        let twice = session.execute("INSERT INTO users (name) VALUES ('u7')", &[]).await;
        assert_eq!(twice.unwrap_err().state, SqlState::UNIQUE_VIOLATION);
        restored.audit().await;
    }
    assert!(Replay::find(dir, Until::Time(began)).is_err());
}

#[tokio::test(start_paused = true)]
async fn a_dead_archive_is_dropped_at_its_limit_and_then_says_that_it_has_a_gap() {
    let (world, dir) = (World::bank(3).await, tempfile::tempdir().unwrap());
    let (dir, options, mut consumer) =
        (dir.path(), &Options { max_lag: 100_000, ..USUAL }, Consumer::default());
    world.query("CREATE TABLE notes (id serial PRIMARY KEY, body text)").await;
    world.archive(dir, options, sleep(3 * SECOND)).await;
    consumer.catch_up(dir, |_| {}).unwrap();
    let (mut most, before) = (0, world.now());
    for _ in 0..20 {
        world
            .query("INSERT INTO notes (body) SELECT repeat('x', 1000) FROM generate_series(1, 40)")
            .await;
        most = most.max(world.bytes_of_trails());
    }
    sleep(SECOND).await;
    assert!((200_000..420_000).contains(&most) && world.bytes_of_trails() == 0, "{most}");
    assert!(!world.nodes[0].shards.is_trailed());
    let work = async {
        sleep(3 * SECOND).await;
        world.query("DELETE FROM notes WHERE id % 20 = 0").await;
        sleep(SECOND).await;
    };
    assert_eq!(gaps(&world.archive(dir, options, work).await.1), 1);
    assert!(consumer.catch_up(dir, |_| {}).unwrap_err().contains("has to start again"));
    let mut consumer = Consumer::default();
    consumer.catch_up(dir, |_| {}).unwrap();
    world.assert_has_the_rows_of(&consumer).await;
    assert_eq!(archive::spans(dir).unwrap().len(), 2);
    assert!(Replay::find(dir, Until::Time(before + 100_000)).unwrap().is_broken_off);
    assert!(!Replay::find(dir, Until::End).unwrap().is_broken_off);

    assert!(world.nodes[0].shards.is_trailed());
    archive::stop(&world.operator, &"n1:1".into(), dir).await.unwrap();
    sleep(SECOND).await;
    assert!(!world.nodes[0].shards.is_trailed() && world.bytes_of_trails() == 0);
}

fn files(dir: &Path, ending: &str) -> Vec<std::path::PathBuf> {
    let paths = std::fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    let mut paths =
        Vec::from_iter(paths.filter(|it| it.extension().is_some_and(|it| it == ending)));
    paths.sort();
    paths
}

#[tokio::test(start_paused = true)]
async fn a_torn_end_is_written_again_and_damage_is_never_passed_over() {
    let (world, dir) = (World::bank(4).await, tempfile::tempdir().unwrap());
    let (dir, mut consumer) = (dir.path(), Consumer::default());
    world.start_transfers();
    world.archive(dir, &USUAL, sleep(4 * SECOND)).await;
    let first = &files(dir, "changes")[0];
    let mut bytes = std::fs::read(first).unwrap();
    bytes.truncate(bytes.len() - 700);
    std::fs::write(first, &bytes).unwrap();
    consumer.catch_up(dir, check_is_whole).unwrap();
    let (early, seen) = (consumer.clone(), consumer.transactions);
    assert_eq!(gaps(&world.archive(dir, &USUAL, sleep(2 * SECOND)).await.1), 0);
    consumer.catch_up(dir, check_is_whole).unwrap();
    assert!(consumer.transactions > seen + 10);

    let middle = bytes.len() * 3 / 4;
    bytes[middle] ^= 1;
    std::fs::write(first, &bytes).unwrap();
    assert!(
        Consumer::default()
            .catch_up(dir, check_is_whole)
            .unwrap_err()
            .contains("lacks the changes")
    );
    assert!(Replay::find(dir, Until::End).unwrap().write(io::sink()).is_err());
    assert!(Replay::find(dir, Until::Before(early.position.unwrap())).unwrap().is_broken_off);
}

#[tokio::test(start_paused = true)]
async fn old_files_are_deleted_and_one_directory_has_one_writer_and_one_cluster() {
    let (world, dir) = (World::bank(5).await, tempfile::tempdir().unwrap());
    let (dir, mut consumer) = (dir.path(), Consumer::default());
    let options = &Options { backup_every: 4 * SECOND, keep: Duration::ZERO, ..USUAL };
    let refusal = async |world: &World| {
        let refused = archive::record(&world.operator, &"n0:1".into(), dir, &USUAL, drop).await;
        refused.unwrap_err().to_string()
    };
    world.start_transfers();
    let second = async {
        sleep(3 * SECOND).await;
        refusal(&world).await
    };
    assert!(world.archive(dir, options, second).await.0.contains("another process"));
    consumer.catch_up(dir, check_is_whole).unwrap();
    for _ in 0..3 {
        world.archive(dir, options, sleep(6 * SECOND)).await;
    }
    assert_eq!((files(dir, "backup").len(), files(dir, "changes").len()), (1, 1));
    assert!(consumer.catch_up(dir, check_is_whole).unwrap_err().contains("has to start again"));
    World::restored(5, &Replay::find(dir, Until::End).unwrap()).await.audit().await;
    assert!(refusal(&World::start(6, 3, 1).await).await.contains("another cluster"));
}

#[tokio::test(start_paused = true)]
async fn an_archive_ends_when_its_cluster_goes_back_to_old_disks() {
    // With few writes the cluster stays short of the archive's epoch, and with many it uses that number again.
    for (is_away, writes) in [(true, 5), (true, 300), (false, 5), (false, 300)] {
        let (world, dir) = (World::bank(7).await, tempfile::tempdir().unwrap());
        let (dir, peer) = (dir.path(), "n0:1".into());
        let note = async |node: &Node, body: &str, times| {
            let sql = format!("INSERT INTO notes (body) VALUES ('{body}')");
            for _ in 0..times {
                while node.gateway.session().execute(&sql, &[]).await.is_err() {
                    sleep(SECOND / 10).await;
                }
            }
        };
        world.query("CREATE TABLE notes (id serial PRIMARY KEY, body text)").await;
        world.archive(dir, &USUAL, sleep(3 * SECOND)).await;
        let old = Vec::from_iter(
            world
                .disks
                .iter()
                .map(|it| (Arc::new(it.0.crash_image()), Arc::new(it.1.crash_image()))),
        );
        let abandon = async {
            note(&world.nodes[0], "abandoned", 100).await;
            sleep(2 * SECOND).await;
        };
        world.archive(dir, &USUAL, abandon).await;
        let go_back = async {
            sleep(SECOND).await;
            world.nodes.iter().for_each(|it| world.network.kill(it.host.address()));
            let starting = (0..3).map(|node| boot(&world.network, node, &old[node]));
            note(&futures::future::join_all(starting).await[0], "new", writes).await;
        };
        let options = &Options { backup_every: Duration::ZERO, ..USUAL };
        let archiving =
            timeout(120 * SECOND, archive::record(&world.operator, &peer, dir, options, drop));
        let ended = match is_away {
            true => {
                go_back.await;
                archiving.await
            }
            false => tokio::join!(archiving, go_back).0,
        };
        assert!(ended.expect("it goes on").unwrap_err().to_string().contains("a new directory"));
        world.network.shut_down();
        let restored = World::restored(8, &Replay::find(dir, Until::End).unwrap()).await;
        let found = restored.query("SELECT body, count(*) FROM notes GROUP BY 1").await;
        assert_eq!(found, [["abandoned".into(), Value::Int(100)]], "{is_away} {writes}");
        restored.network.shut_down();
    }
}
