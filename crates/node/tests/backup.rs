//! Backups, restores and `COPY … TO` on whole nodes in memory, in simulated time, while nodes crash.

#[path = "backup/archives.rs"]
mod archives;
#[path = "backup/consumer.rs"]
mod consumer;
#[path = "backup/contents.rs"]
mod contents;
#[path = "backup/exports.rs"]
mod exports;
#[path = "backup/releases.rs"]
mod releases;
#[path = "backup/restores.rs"]
mod restores;
#[path = "backup/taking.rs"]
mod taking;

use std::cell::RefCell;
use std::io::{self, Write};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tributary_backup::{restore, take};
use tributary_epoch::NodeRole;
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
