//! Measures three replicas in one process, over loopback TCP, RocksDB and a synced log.
//!
//! `cargo run --release -p tributary-replica --example load -- GROUPS CLIENTS RATE ROUND_MS SECONDS`
//!
//! Commands are 64-byte inserts. Each client proposes one after another, and `RATE` more arrive each
//! second whatever happens. With neither, this measures idle cost.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::net::TcpListener;
use tributary_host::{Address, Host, tcp};
use tributary_replica::{DiskLog, EntryId, Goal, Group, GroupId, Machine, Options, Replicas};
use tributary_store::{Batch, KeyRange, Reader, Result, RocksStore};

/// Inserts keys that are absent.
struct Table(GroupId, Arc<RocksStore>);

impl Machine for Table {
    type Command = (u64, Bytes);
    type Reply = bool;

    fn load(&mut self, _applied: EntryId) -> Result<()> {
        Ok(())
    }

    fn apply(
        &mut self,
        _: EntryId,
        rows: Vec<(u64, Bytes)>,
        batch: &mut Batch,
    ) -> Result<Vec<bool>> {
        let insert = |(key, row): (u64, Bytes)| {
            let key = self.0.key(&key.to_be_bytes());
            let absent = batch.over(&*self.1).get(&key)?.is_none();
            if absent {
                batch.put(key, row);
            }
            Ok(absent)
        };
        rows.into_iter().map(insert).collect()
    }

    fn written(&mut self, _applied: EntryId) {}

    fn ranges(&self) -> Vec<KeyRange> {
        vec![self.0.range()]
    }

    fn unload(&mut self) {}
}

/// Starts one node's replicas, and returns those that it should lead.
fn start_node(
    host: &Host,
    dir: &Path,
    nodes: &[Address],
    groups: usize,
    options: &Options,
) -> Vec<Group<Table>> {
    let store = Arc::new(RocksStore::open(&dir.join("store"), 64 << 20).unwrap());
    let log = Arc::new(DiskLog::open(&dir.join("log")).unwrap());
    let replicas = Replicas::start(host.clone(), store.clone(), log, options.clone());
    let open = |number: usize| {
        let (id, leader) = (GroupId(number as u32), &nodes[number % nodes.len()]);
        let group = replicas.open(id, nodes, Table(id, store.clone()));
        group.steer(Goal {
            voters: nodes.to_vec(),
            leader: Some(leader.clone()),
            ..Goal::default()
        });
        (leader == host.address()).then_some(group)
    };
    (0..groups).filter_map(open).collect()
}

async fn insert(group: Group<Table>) -> Option<Duration> {
    let started = Instant::now();
    group.propose(&(rand::random(), Bytes::from_static(&[7; 64]))).await.ok()?;
    Some(started.elapsed())
}

async fn client(group: Group<Table>, until: Instant) -> Vec<Duration> {
    let mut latencies = Vec::new();
    while Instant::now() < until {
        latencies.extend(insert(group.clone()).await);
    }
    latencies
}

/// Sleeps on its own thread, since the runtime's timers would bunch arrivals by the millisecond.
async fn arrivals(groups: Vec<Group<Table>>, rate: usize, seconds: usize) -> Vec<Duration> {
    let started = Instant::now();
    let arrive = move |number: usize| {
        let due = started + Duration::from_secs_f64(number as f64 / rate as f64);
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        tokio::spawn(insert(groups[rand::random_range(0..groups.len())].clone()))
    };
    let inserts =
        tokio::task::spawn_blocking(move || Vec::from_iter((0..rate * seconds).map(arrive)));
    let mut latencies = Vec::new();
    for insert in inserts.await.unwrap() {
        latencies.extend(insert.await.unwrap());
    }
    latencies
}

/// The process's user and system time. Linux only.
fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let arguments: Vec<usize> =
        std::env::args().skip(1).map(|word| word.parse().unwrap()).collect();
    let [groups, clients, rate, round_ms, seconds] = arguments[..] else {
        panic!("usage: GROUPS CLIENTS RATE ROUND_MS SECONDS")
    };
    let (dir, mut hosts, mut leaders) = (tempfile::tempdir().unwrap(), Vec::new(), Vec::new());
    for _ in 0..3 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string().into();
        hosts.push(tcp::serve(listener, address).unwrap());
    }
    let options = Options { round: Duration::from_millis(round_ms as u64), ..Options::default() };
    let nodes: Vec<_> = hosts.iter().map(|host| host.address().clone()).collect();
    for (number, host) in hosts.iter().enumerate() {
        leaders.extend(start_node(
            host,
            &dir.path().join(number.to_string()),
            &nodes,
            groups,
            &options,
        ));
    }
    for group in &leaders {
        group.watch().wait_for(|status| status.leading).await.unwrap();
    }

    let total = |name| hosts.iter().map(|host| host.metrics().total(name)).sum::<f64>();
    let counts = || {
        [
            total("tributary_raft_elections_total"),
            total("tributary_raft_sync_seconds"),
            cpu_seconds(),
        ]
    };
    let (before, until) = (counts(), Instant::now() + Duration::from_secs(seconds as u64));
    let spawn = |group: &Group<Table>| tokio::spawn(client(group.clone(), until));
    let clients: Vec<_> = leaders.iter().cycle().take(clients).map(spawn).collect();
    let mut latencies = arrivals(leaders, rate, seconds).await;
    for client in clients {
        latencies.extend(client.await.unwrap());
    }
    tokio::time::sleep_until(until.into()).await;
    let [elections, syncs, cpu] = std::array::from_fn(|n| counts()[n] - before[n]);
    latencies.sort_unstable();
    let percentile =
        |p: usize| latencies.get(latencies.len() * p / 100).copied().unwrap_or_default();
    println!(
        "{} commands/s, p50 {:.2?}, p99 {:.2?}; per node {:.0} syncs/s, {:.3} cores; {elections} elections",
        latencies.len() / seconds,
        percentile(50),
        percentile(99),
        syncs / 3.0 / seconds as f64,
        cpu / 3.0 / seconds as f64,
    );
}
