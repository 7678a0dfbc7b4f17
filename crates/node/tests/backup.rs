//! Backups, restores and `COPY … TO` on whole nodes in memory, in simulated time, while nodes crash.

use std::cell::RefCell;
use std::io::{self, Write};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::time::{Instant, sleep, timeout};
use tributary_backup::{restore, take};
use tributary_epoch::{NodeRole, ShardId};
use tributary_fleet::Init;
use tributary_host::Host;
use tributary_host::memory::{Conditions, Network};
use tributary_node::{Config, Node};
use tributary_replica::MemoryLog;
use tributary_store::MemoryStore;
use tributary_value::{Row, SqlState, Value};

const ACCOUNTS: u64 = 60;
const BANK: &str = "
    CREATE TABLE journal (id serial PRIMARY KEY, debit int, credit int);
    CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL);
    INSERT INTO accounts SELECT n, 100 FROM generate_series(1, 60) n;
    CREATE CACHE total AS SELECT sum(balance) FROM accounts";
/// The accounts whose balances are not what the journal says.
const AUDIT: &str = "
    SELECT id FROM accounts a WHERE balance <> 100
        + (SELECT count(*) FROM journal WHERE credit = a.id)
        - (SELECT count(*) FROM journal WHERE debit = a.id)";
/// Slow enough that a backup outlasts both undo and a lease.
const TRICKLE: Option<NonZeroU64> = NonZeroU64::new(40);

struct World {
    network: Network,
    operator: Host,
    nodes: Vec<Node>,
    disks: Vec<Disk>,
}

struct File<'a>(&'a RefCell<Vec<u8>>);

impl<'a> File<'a> {
    fn create(bytes: &'a RefCell<Vec<u8>>) -> Self {
        bytes.take();
        File(bytes)
    }
}

impl Write for File<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Write::write(&mut *self.0.borrow_mut(), bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

type Disk = (Arc<MemoryStore>, Arc<MemoryLog>);

fn boot(network: &Network, node: usize, disk: &Disk) -> impl Future<Output = Node> + use<> {
    boot_as(NodeRole::Store, network, node, disk)
}

fn boot_as(
    role: NodeRole,
    network: &Network,
    node: usize,
    disk: &Disk,
) -> impl Future<Output = Node> + use<> {
    let (host, mut config) = (network.start(format!("n{node}:1")), Config::default());
    (config.cluster.role, config.cluster.join) = (role, vec!["n0:1".into()]);
    let starting = host.run(Node::start(host.clone(), disk.0.clone(), disk.1.clone(), config));
    async { starting.await.unwrap().unwrap() }
}

impl World {
    async fn start(seed: u64, nodes: usize, shards: usize) -> World {
        let network = Network::new(seed);
        let jitter = Duration::from_millis(8);
        network.set_conditions(Conditions { jitter, ..Conditions::default() });
        let disk = |_| (Arc::new(MemoryStore::new()), Arc::new(MemoryLog::new()));
        let disks = Vec::from_iter((0..nodes).map(disk));
        let starting = Vec::from_iter((0..nodes).map(|node| boot(&network, node, &disks[node])));
        let (operator, init) =
            (network.start("operator"), Init { nodes, shards: Some(shards), replicas: 3 });
        tributary_fleet::init(&operator, &"n0:1".into(), init, |_| {}).await.unwrap();
        let mut nodes = Vec::new();
        for node in starting {
            nodes.push(node.await);
        }
        World { network, operator, nodes, disks }
    }

    async fn bank(seed: u64) -> World {
        let world = World::start(seed, 3, 4).await;
        for statement in BANK.split(';') {
            world.query(statement).await;
        }
        world
    }

    async fn query(&self, sql: &str) -> Vec<Row> {
        let answer = self.nodes[0].gateway.session().execute(sql, &[]).await;
        answer.unwrap_or_else(|error| panic!("{sql}: {error}")).rows
    }

    async fn number(&self, sql: &str) -> u64 {
        let Value::Int(number) = self.query(sql).await[0][0] else { panic!("{sql}") };
        number as u64
    }

    /// Returns a count of those acknowledged.
    fn start_transfers(&self) -> Arc<AtomicU64> {
        let acknowledged = Arc::new(AtomicU64::new(0));
        for node in self.nodes.iter().chain(&self.nodes) {
            node.host.spawn(transfer(node.clone(), acknowledged.clone()));
        }
        acknowledged
    }

    async fn backup(&self, rate: Option<NonZeroU64>) -> Result<Vec<u8>, String> {
        let (file, peer) = (RefCell::default(), "n1:1".into());
        let taken = take(&self.operator, &peer, || Ok(File::create(&file)), rate, |_| {}).await;
        let file = file.take();
        assert_eq!(taken.is_ok(), tributary_backup::check(&file[..]).is_ok());
        taken.map(|_| file).map_err(|error| format!("{error:#}"))
    }

    async fn restore(&self, file: &[u8], progress: impl Fn()) -> Result<(), String> {
        let peer = "n0:1".into();
        let restored = restore(&self.operator, &peer, || Ok(file), |_, _| progress()).await;
        restored.map(drop).map_err(|error| format!("{error:#}"))
    }

    async fn crash_soon(&self, nodes: &[usize]) {
        sleep(Duration::from_secs(8)).await;
        nodes.iter().for_each(|node| self.network.kill(self.nodes[*node].host.address()));
    }

    fn holds(&self, node: usize) -> f64 {
        self.nodes[node].host.metrics().total("tributary_backups")
    }

    async fn audit(&self) {
        assert_eq!(self.number("SELECT sum(balance) FROM accounts").await, 100 * ACCOUNTS);
        assert_eq!(self.query(AUDIT).await, Vec::<Row>::new());
        assert!(self.network.failures().is_empty(), "{:?}", self.network.failures());
    }
}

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

async fn transfer(node: Node, acknowledged: Arc<AtomicU64>) {
    loop {
        let [debit, credit] = [(); 2].map(|()| 1 + node.host.random() % ACCOUNTS);
        let mut session = node.gateway.session();
        let statements = format!(
            "BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = {debit};
             UPDATE accounts SET balance = balance + 1 WHERE id = {credit};
             INSERT INTO journal (debit, credit) VALUES ({debit}, {credit}); COMMIT"
        );
        let mut is_well = true;
        for statement in statements.split(';') {
            is_well = is_well && session.execute(statement, &[]).await.is_ok();
        }
        acknowledged.fetch_add(is_well.into(), Relaxed);
        sleep(Duration::from_millis(20)).await;
    }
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

#[tokio::test(start_paused = true)]
async fn an_enum_is_restored_with_its_order() {
    let (world, other) = (World::start(0, 3, 2).await, World::start(1, 3, 2).await);
    world.query("CREATE TYPE mood AS ENUM ('sad', 'glad')").await;
    world.query("ALTER TYPE mood ADD VALUE 'ok' BEFORE 'glad'").await;
    world.query("CREATE TABLE days (m mood PRIMARY KEY)").await;
    world.query("INSERT INTO days VALUES ('glad'), ('ok')").await;
    other.restore(&world.backup(None).await.unwrap(), || {}).await.unwrap();
    other.query("ALTER TYPE mood ADD VALUE 'fine' AFTER 'ok'").await;
    other.query("INSERT INTO days VALUES ('fine'), ('sad'), ('ok') ON CONFLICT DO NOTHING").await;
    let sorted = other.query("SELECT string_agg(m::text, ' ' ORDER BY m) FROM days").await;
    assert_eq!(sorted, [[Value::text("sad ok fine glad")]]);
}

/// One backup of each format, written by the first version that had it: `first` by `93c4bed`.
const OLD_BACKUPS: [&[u8]; 5] = [
    include_bytes!("backups/first.backup"),
    include_bytes!("backups/second.backup"),
    include_bytes!("backups/third.backup"),
    include_bytes!("backups/fourth.backup"),
    include_bytes!("backups/fifth.backup"),
];
const CACHED: [&str; 4] = [
    "SELECT age FROM people WHERE mail = 'a@x'",
    "SELECT p.id, (SELECT count(*) FROM posts WHERE author = p.id) FROM people p
     WHERE p.town = 'ELY' ORDER BY 2 DESC, 1 LIMIT 2",
    "SELECT DISTINCT ON (author) author, title FROM posts WHERE author IN (-1, -2) ORDER BY author, score DESC",
    "SELECT title FROM (SELECT title FROM posts JOIN people ON people.id = author WHERE age = 30 ORDER BY title LIMIT 5) t
     UNION SELECT name FROM (VALUES ('none')) v (name) WHERE NOT EXISTS (SELECT FROM keyless WHERE note = name)",
];
const UNCACHED: &str = "
    TABLE kinds; TABLE people; TABLE posts; TABLE keyless;
    TABLE adults; TABLE everyone; TABLE thirty; TABLE computed; TABLE summed;
    EXPLAIN SELECT id FROM people WHERE age = 30; SELECT id FROM people WHERE age = 30;
    SELECT indexdef FROM pg_indexes; SELECT conname, convalidated, pg_get_constraintdef(oid) FROM pg_constraint;
    SELECT * FROM information_schema.columns WHERE table_schema = 'public';
    SELECT rolname, rolcanlogin, roleid FROM pg_roles JOIN pg_auth_members ON member = oid;
    INSERT INTO people (mail) VALUES ('d@x') RETURNING id > 1, town;
    INSERT INTO posts (author) VALUES (-1) RETURNING id > 3, title NOT IN ('post 100', 'post 95', 'post 90');
    INSERT INTO people (mail) VALUES ('a@x'); INSERT INTO people (age) VALUES (-1);
    INSERT INTO people (town) VALUES (NULL); DROP VIEW adults";

#[tokio::test(start_paused = true)]
async fn a_backup_of_every_earlier_format_restores() {
    let answers = async |world: World| {
        let mut answers = Vec::new();
        for sql in CACHED {
            let plan = world.query(&format!("EXPLAIN {sql}")).await;
            assert!(plan[0][0].as_str().unwrap().starts_with("Served by cache"), "{sql}");
        }
        for sql in CACHED.into_iter().chain(UNCACHED.split(';')) {
            let answer = world.nodes[0].gateway.session().execute(sql, &[]).await;
            let mut rows = answer.map(|answer| answer.rows).map_err(|error| error.state);
            rows.iter_mut().for_each(|rows| rows.sort());
            assert!(
                rows.is_ok() || sql.contains("INSERT") || sql.contains("DROP"),
                "{sql}: {rows:?}"
            );
            answers.push((sql, rows));
        }
        world.network.shut_down();
        answers
    };
    let fresh = World::start(0, 1, 1).await;
    // Earlier releases widened a sequence's range to take in its start.
    let contents =
        include_str!("backups/contents.sql").replace("START 100", "MAXVALUE 100 START 100");
    for statement in contents.split(';') {
        fresh.query(statement).await;
    }
    let expected = answers(fresh).await;
    for (format, file) in (1..).zip(OLD_BACKUPS) {
        let world = World::start(0, 3, 2).await;
        world.restore(file, || {}).await.unwrap();
        if format < 4 {
            validate_the_old_key(&world).await;
        }
        for (answer, expected) in answers(world).await.iter().zip(&expected) {
            assert_eq!(answer, expected);
        }
    }
}

/// An earlier release may have accepted a loss, and left claims that its rows do not make.
#[tokio::test(start_paused = true)]
async fn the_claims_in_an_earlier_releases_backup_are_mended() {
    let world = World::start(0, 3, 2).await;
    world.query("CREATE TABLE people (id int PRIMARY KEY, mail int UNIQUE)").await;
    world.query("INSERT INTO people VALUES (1, 1)").await;
    let cluster = &world.nodes[0].cluster;
    let whole = cluster.catalog().table_named("people").unwrap().clone();
    let mut bare = whole.clone();
    Arc::make_mut(&mut bare).uniques.clear();
    for (table, sql) in [(bare, "UPDATE people SET mail = 2"), (whole, "SELECT")] {
        let mut next = Arc::unwrap_or_clone(cluster.catalog());
        next.tables.insert(table.id, table);
        next.doubts.upgrade = tributary_schema::Upgrade::Due;
        cluster.swap_catalog(next.version, next).await.unwrap();
        world.query(sql).await;
    }
    let file = world.backup(None).await.unwrap();
    world.network.shut_down();

    let world = World::start(0, 3, 2).await;
    world.restore(&file, || {}).await.unwrap();
    assert_eq!(world.number("SELECT count(*) FROM people WHERE mail = 2").await, 1);
    world.query("INSERT INTO people VALUES (2, 1)").await;
    let mut session = world.nodes[0].gateway.session();
    let again = session.execute("INSERT INTO people VALUES (3, 2)", &[]).await;
    assert_eq!(again.unwrap_err().state, SqlState::UNIQUE_VIOLATION);
}

/// Its release did not enforce it, so it binds only new writes until then.
async fn validate_the_old_key(world: &World) {
    let valid = "SELECT count(*) FROM pg_constraint WHERE contype = 'f' AND convalidated";
    assert_eq!(world.number(valid).await, 0);
    let mut session = world.nodes[0].gateway.session();
    let orphan = session.execute("UPDATE posts SET author = -99", &[]).await;
    assert_eq!(orphan.unwrap_err().state, SqlState::FOREIGN_KEY_VIOLATION);
    for sql in ["BEGIN", "DELETE FROM people WHERE id = -1"] {
        session.execute(sql, &[]).await.unwrap();
    }
    let posts = session.execute("SELECT FROM posts WHERE author = -1", &[]).await.unwrap();
    assert!(posts.rows.is_empty(), "it cascades");
    session.execute("ROLLBACK", &[]).await.unwrap();
    world.query("ALTER TABLE posts VALIDATE CONSTRAINT posts_author_fkey").await;
}

#[tokio::test(start_paused = true)]
async fn a_foreign_key_is_enforced_after_a_restore() {
    let (world, other) = (World::start(0, 3, 2).await, World::start(1, 3, 2).await);
    let tree = "CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree ON DELETE CASCADE)";
    world.query(tree).await;
    world.query("INSERT INTO tree VALUES (1, 2), (2, NULL), (3, NULL)").await;
    other.restore(&world.backup(None).await.unwrap(), || {}).await.unwrap();
    other.query("DELETE FROM tree WHERE id = 2").await;
    assert_eq!(other.query("SELECT id FROM tree").await, [[Value::Int(3)]]);
}

/// A connection that reads only when it is told to.
struct Client(DuplexStream);

impl Client {
    async fn to(node: &Node) -> Client {
        let (mut stream, server) = tokio::io::duplex(4096);
        let gateway = node.gateway.clone();
        node.host.spawn(async move { gateway.serve(server).await });
        stream.write_all(b"\0\0\0\x18\0\x03\0\0user\0tributary\0\0").await.unwrap();
        let mut client = Client(stream);
        client.read(Duration::ZERO).await;
        client
    }

    async fn send(&mut self, sql: &str) {
        let length = (sql.len() as u32 + 5).to_be_bytes();
        self.0.write_all(&[b"Q", &length[..], sql.as_bytes(), b"\0"].concat()).await.unwrap();
    }

    /// The numbers that each line of `COPY` data starts with. It rests after every thousand lines.
    async fn read(&mut self, rest: Duration) -> Vec<Vec<i64>> {
        let mut lines = Vec::new();
        loop {
            let kind = self.0.read_u8().await.unwrap();
            let mut body = vec![0; self.0.read_u32().await.unwrap() as usize - 4];
            self.0.read_exact(&mut body).await.unwrap();
            let text = String::from_utf8_lossy(&body);
            match kind {
                b'd' => {
                    lines.push(text.split_whitespace().map_while(|it| it.parse().ok()).collect())
                }
                b'E' => panic!("{text}"),
                b'Z' => return lines,
                _ => {}
            }
            if kind == b'd' && lines.len() % 1000 == 0 {
                sleep(rest).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_copy_is_one_epoch_although_its_table_changes_and_a_node_crashes() {
    let world = World::bank(4).await;
    world.query("CREATE TABLE wide (id int PRIMARY KEY, version int, filler text)").await;
    world
        .query("INSERT INTO wide SELECT n, 0, repeat('x', 500) FROM generate_series(1, 10000) n")
        .await;
    let mut client = Client::to(&world.nodes[0]).await;
    client.send("COPY wide TO STDOUT; COPY (SELECT 0, 0) TO STDOUT").await;
    let changes = async {
        sleep(Duration::from_secs(1)).await;
        world.query("UPDATE wide SET version = 1 WHERE id % 2 = 0").await;
        world.query("DELETE FROM wide WHERE id % 3 = 0").await;
        world.crash_soon(&[1]).await;
        assert_eq!(world.nodes[2].host.metrics().total("tributary_exports"), 1.0, "it read ahead");
    };
    let (mut lines, ()) = tokio::join!(client.read(Duration::from_secs(5)), changes);
    lines.sort();
    assert!(lines.into_iter().eq((0..=10000).map(|id| vec![id, 0])));
    assert_eq!(world.nodes[2].host.metrics().total("tributary_exports"), 0.0);
}

#[tokio::test(start_paused = true)]
async fn tables_that_a_snapshot_has_locked_are_copied_as_they_were_however_late() {
    let world = World::bank(5).await;
    let acknowledged = world.start_transfers();
    sleep(Duration::from_secs(2)).await;
    let mut client = Client::to(&world.nodes[0]).await;
    let mut ask = async |sql| {
        client.send(sql).await;
        let lines = client.read(Duration::ZERO).await;
        sleep(Duration::from_secs(12)).await;
        lines
    };
    ask("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; LOCK accounts IN ACCESS SHARE MODE")
        .await;
    let (journal, accounts) =
        (ask("COPY journal TO STDOUT").await, ask("COPY accounts TO STDOUT").await);
    assert!(journal.len() > 10 && acknowledged.load(Relaxed) > 5 * journal.len() as u64);
    for account in accounts {
        let count = |side: usize| journal.iter().filter(|it| it[side] == account[0]).count() as i64;
        assert_eq!(account[1], 100 + count(2) - count(1));
    }
    drop(client);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(world.nodes[1].host.metrics().total("tributary_exports"), 0.0);
}

#[tokio::test(start_paused = true)]
async fn a_table_is_locked_and_kept_although_another_has_just_been_dropped_or_emptied() {
    for change in ["DROP TABLE journal", "TRUNCATE journal"] {
        let world = World::bank(6).await;
        world.query("INSERT INTO journal (debit) SELECT generate_series(1, 20000)").await;
        let mut session = world.nodes[1].gateway.session();
        let mut ask = async |sql| session.execute(sql, &[]).await.map(|answer| answer.rows);
        ask("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY").await.unwrap();
        ask("SELECT FROM accounts WHERE id = 1").await.unwrap();
        world.query(change).await;
        world.query("DELETE FROM accounts").await;
        sleep(Duration::from_millis(500)).await;
        ask("LOCK accounts IN ACCESS SHARE MODE").await.expect(change);
        sleep(Duration::from_secs(12)).await;
        assert_eq!(ask("TABLE accounts").await.unwrap().len() as u64, ACCOUNTS);
        let journal = ask("TABLE journal").await.map(|rows| rows.len()).map_err(|it| it.state);
        assert_eq!(journal, Err(SqlState::REFUSED), "{change}");
    }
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

#[tokio::test(start_paused = true)]
async fn a_restore_stores_no_default_that_was_added_after_its_row() {
    let (source, target) = (World::start(80, 3, 2).await, World::start(81, 3, 2).await);
    source.query("CREATE TABLE t (id int PRIMARY KEY)").await;
    source.query("INSERT INTO t SELECT generate_series(1, 100)").await;
    source.query("ALTER TABLE t ADD note text NOT NULL DEFAULT repeat('y', 60000)").await;
    source.query("ALTER TABLE t ALTER note SET DEFAULT 'z'").await;
    source.query("INSERT INTO t VALUES (0)").await;
    source.query("CREATE CACHE c AS SELECT id FROM t WHERE note = $1").await;
    let file = source.backup(None).await.unwrap();
    target.restore(&file, || {}).await.unwrap();
    assert_eq!(target.number("SELECT sum(length(note)) FROM t").await, 6_000_001);
    assert_eq!(target.query("SELECT id FROM t WHERE note = repeat('y', 60000)").await.len(), 100);
    assert!(target.backup(None).await.unwrap().len() < 2 * file.len());
}

#[tokio::test(start_paused = true)]
async fn a_row_that_an_added_default_takes_over_the_limit_is_restored() {
    let (source, target) = (World::start(82, 3, 1).await, World::start(83, 3, 1).await);
    source.query("CREATE TABLE t (id int PRIMARY KEY, body text)").await;
    source.query("INSERT INTO t VALUES (1, repeat('x', 64 * 1024 * 1024 - 4096))").await;
    source.query("ALTER TABLE t ADD note text DEFAULT repeat('y', 60000)").await;
    let file = source.backup(None).await.unwrap();
    source.network.shut_down();
    target.restore(&file, || {}).await.unwrap();
    assert_eq!(target.number("SELECT length(note) FROM t").await, 60_000);
}
