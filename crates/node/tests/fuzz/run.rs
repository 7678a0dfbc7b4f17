//! Runs a script on PostgreSQL, then on whole nodes in memory and in simulated time, and compares.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use tokio::io::DuplexStream;
use tokio::net::TcpStream;
use tokio::runtime::Builder;
use tributary_fleet::Init;
use tributary_host::memory::Network;
use tributary_host::{Bug, Host};
use tributary_node::{Config, Node};
use tributary_replica::MemoryLog;
use tributary_store::MemoryStore;
use tributary_value::Value;
use tributary_view::Thresholds;

use crate::client::{Client, Reply};
use crate::cost::Cost;
use crate::script::{Role, Script, Step};

/// In simulated time, so only a statement that is stuck can take this long.
const PATIENCE: Duration = Duration::from_secs(120);

/// Plans that only some queries get, and how `EXPLAIN` shows them.
pub const PLAN_FEATURES: [(&str, &str); 7] = [
    ("plans with a window", "windowed"),
    ("plans with a range", "by range"),
    ("plans with a tally", "totals of"),
    ("plans ranked by a tally", "with totals of"),
    ("plans with decorations", "Looked up for"),
    ("plans with first rows in cells", "the first row of each key"),
    ("plans that presume a join", "joins them for itself"),
];

/// What was done, by name.
pub type Counts = BTreeMap<&'static str, usize>;

pub struct Passed {
    pub counts: Counts,
    pub costs: Vec<Cost>,
}

pub struct Difference {
    pub step: usize,
    pub expected: String,
    pub got: Reply,
}

/// `schema` is a name that no other run on that PostgreSQL is using.
pub fn check(script: &Script, postgres: u16, schema: &str) -> Result<Passed, Box<Difference>> {
    check_with(script, Default::default(), postgres, schema)
}

pub fn check_with(
    script: &Script,
    setup: (Option<Bug>, Thresholds),
    postgres: u16,
    schema: &str,
) -> Result<Passed, Box<Difference>> {
    on_both(script, setup, (postgres, schema), async |cluster, expected| {
        cluster.compare(script, expected).await
    })
}

/// Every step that differs, and not just the first.
pub fn differences(script: &Script, postgres: u16) -> Vec<String> {
    on_both(script, Default::default(), (postgres, "alike"), async |cluster, expected| {
        let mut found = Vec::new();
        for (step, mut expected) in script.steps.iter().zip(expected) {
            let mut got = cluster.run(step).await;
            if !agrees(step, &mut expected, &mut got) {
                found.push(format!("{}\n  PostgreSQL: {expected}\n  Tributary: {got}", step.sql));
            }
        }
        found
    })
}

/// Has `judge` run a cluster beside PostgreSQL's replies.
fn on_both<T>(
    script: &Script,
    setup: (Option<Bug>, Thresholds),
    (postgres, schema): (u16, &str),
    judge: impl AsyncFnOnce(&mut Cluster, Vec<Reply>) -> T,
) -> T {
    let real_time = Builder::new_current_thread().enable_io().build().unwrap();
    let expected = real_time.block_on(ask_postgres(script, postgres, schema)).unwrap();
    let simulated = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    simulated.block_on(async {
        let mut cluster = Cluster::start_with(script, setup).await;
        let outcome = judge(&mut cluster, expected).await;
        cluster.shut_down();
        outcome
    })
}

async fn ask_postgres(script: &Script, port: u16, schema: &str) -> io::Result<Vec<Reply>> {
    let stream = TcpStream::connect(("127.0.0.1", port)).await?;
    let mut client = Client::start(stream, "postgres").await?;
    client.simple(&format!("CREATE SCHEMA {schema}; SET search_path = {schema}")).await?;
    let mut replies = Vec::new();
    for step in &script.steps {
        replies.push(match (step.role, step.now) {
            (Role::Manage | Role::Explain | Role::Refused, _) => Reply::default(),
            (_, Some([_, now])) => {
                client
                    .run(&Step { sql: crate::clocks::as_of(&step.sql, now), ..step.clone() })
                    .await?
            }
            _ => client.run(step).await?,
        });
    }
    client.simple(&format!("DROP SCHEMA {schema} CASCADE")).await?;
    Ok(replies)
}

pub struct Cluster {
    network: Network,
    hosts: Vec<Host>,
    clients: Vec<Client<DuplexStream>>,
    /// The node that made the last change, and the nodes that have been given its token.
    writer: usize,
    informed: BTreeSet<usize>,
    /// Of the last step that has had one.
    time: Option<i64>,
}

impl Cluster {
    pub async fn start(script: &Script) -> Cluster {
        Self::start_with(script, Default::default()).await
    }

    async fn start_with(script: &Script, (bug, thresholds): (Option<Bug>, Thresholds)) -> Cluster {
        let network = Network::new(script.seed);
        let start = |index| {
            let host = network.start(format!("n{index}:1").as_str());
            bug.into_iter().for_each(|bug| host.plant(bug));
            let mut config = Config { cache_memory: script.cache_memory, ..Config::default() };
            config.thresholds = thresholds;
            config.cluster.join = vec!["n0:1".into()];
            let (store, log) = (Arc::new(MemoryStore::new()), Arc::new(MemoryLog::new()));
            host.run(Node::start(host.clone(), store, log, config))
        };
        let starting: Vec<_> = (0..script.nodes).map(start).collect();
        let init = Init { nodes: script.nodes as _, shards: Some(3), replicas: script.nodes as _ };
        let operator = network.start("operator");
        tributary_fleet::init(&operator, &"n0:1".into(), init, |_| {}).await.unwrap();
        let (mut hosts, mut clients) = (Vec::new(), Vec::new());
        for node in starting {
            let Node { host, gateway, .. } = node.await.unwrap().unwrap();
            let (near, far) = tokio::io::duplex(1 << 16);
            host.spawn(async move { gateway.serve(far).await });
            hosts.push(host);
            clients.push(Client::start(near, "tributary").await.unwrap());
        }
        Cluster { network, hosts, clients, writer: 0, informed: BTreeSet::new(), time: None }
    }

    pub fn shut_down(self) {
        self.network.shut_down();
    }

    async fn compare(
        &mut self,
        script: &Script,
        expected: Vec<Reply>,
    ) -> Result<Passed, Box<Difference>> {
        let mut counts = Counts::new();
        let mut count = |name, amount| *counts.entry(name).or_default() += amount;
        // PostgreSQL cannot run every full join.
        let refused = script.steps.iter().zip(&expected).filter(|(_, reply)| {
            reply
                .error
                .as_ref()
                .is_some_and(|(_, message)| message.starts_with("FULL JOIN is only"))
        });
        let refused: BTreeSet<_> = refused.filter_map(|(step, _)| step.query).collect();
        let mut costs = BTreeMap::<_, Cost>::new();
        let mut changed_rows = 0;
        for (index, (step, mut expected)) in script.steps.iter().zip(expected).enumerate() {
            if step.query.is_some_and(|query| refused.contains(&query)) {
                continue;
            }
            if let Some(cache) = step.sql.strip_prefix("DROP CACHE ") {
                let [hits, misses] = self.hits_and_misses(cache).await;
                count("hits", hits);
                count("misses", misses);
                let cost = costs.entry(step.query).or_default();
                [cost.keys, cost.bytes, cost.upkeep_steps, cost.fill_micros] =
                    self.costs(cache).await;
                cost.changed_rows = changed_rows - cost.changed_rows;
            }
            let mut got = self.run(step).await;
            if !agrees(step, &mut expected, &mut got) {
                let expected = expected.to_string();
                return Err(Box::new(Difference { step: index, expected, got }));
            }
            if let Role::Read { .. } = step.role {
                let first = || Cost { sql: step.sql.clone(), changed_rows, ..Cost::default() };
                let cost = costs.entry(step.query).or_insert_with(first);
                cost.reads += 1;
                cost.answer_rows += got.rows.len();
                cost.answer_bytes +=
                    got.rows.iter().flatten().flatten().map(Vec::len).sum::<usize>();
                count("reads", 1);
                count("reads with rows", usize::from(!got.rows.is_empty()));
            }
            if step.role == Role::Explain {
                let plan = got.to_string();
                for (name, sign) in PLAN_FEATURES {
                    count(name, usize::from(plan.contains(sign)));
                }
                count("plans that slide", usize::from(plan.contains("Slides with time")));
                let lines: Vec<_> = (0..got.rows.len()).map(|row| got.text(row, 0)).collect();
                costs.entry(step.query).or_default().plan = lines.join("\n");
            }
            let written =
                got.tags.iter().filter_map(|tag| tag.rsplit(' ').next()?.parse::<usize>().ok());
            changed_rows += written.filter(|_| step.role == Role::Change).sum::<usize>();
            count("changes", usize::from(step.role == Role::Change && got.error.is_none()));
        }
        count("queries", costs.len());
        Ok(Passed { counts, costs: costs.into_values().collect() })
    }

    pub async fn run(&mut self, step: &Step) -> Reply {
        let reply = tokio::time::timeout(PATIENCE, self.run_after_last_change(step)).await;
        match (self.network.failures().first(), reply) {
            (Some((_, failure)), _) => Reply::failed(failure.clone()),
            (None, Ok(reply)) => reply.unwrap_or_else(|error| Reply::failed(error.to_string())),
            (None, Err(_)) => Reply::failed("no answer".into()),
        }
    }

    async fn run_after_last_change(&mut self, step: &Step) -> io::Result<Reply> {
        if self.informed.insert(step.node) && step.node != self.writer {
            let token = self.clients[self.writer].simple("SHOW tributary.token").await?.text(0, 0);
            self.clients[step.node].simple(&format!("SET tributary.token = '{token}'")).await?;
        }
        if step.role == Role::Change {
            self.writer = step.node;
            self.informed.clear();
        }
        if let Some([now, _]) = step.now {
            self.set_time(step.node, now).await?;
        }
        let reply = self.clients[step.node].run(step).await;
        // The step has waited for its node's clock, which would take the next one's session past that time.
        self.leave_clocks_behind();
        reply
    }

    fn leave_clocks_behind(&self) {
        let Some(unix_micros) = self.time else { return };
        for host in &self.hosts {
            self.network.set_clock_offset(host.address(), 0);
            let unset = host.wall_clock().duration_since(UNIX_EPOCH).unwrap().as_millis() as i64;
            self.network.set_clock_offset(host.address(), unix_micros / 1000 - unset - 400);
        }
    }

    /// A statement takes time, so the node's clock is left a little behind, and a token brings the very microsecond.
    async fn set_time(&mut self, node: usize, unix_micros: i64) -> io::Result<()> {
        let Value::Timestamp(time) = Value::from_unix_micros(unix_micros) else { unreachable!() };
        let token = self.clients[node].simple("SHOW tributary.token").await?.text(0, 0);
        let token = token.split('.').next().unwrap();
        self.time = Some(unix_micros);
        self.leave_clocks_behind();
        self.clients[node]
            .simple(&format!("SET tributary.token = '{token}.{time:x}'"))
            .await
            .map(drop)
    }

    async fn costs(&mut self, cache: &str) -> [usize; 4] {
        let columns =
            "keys, bytes, (upkeep_ms * 1e6)::bigint, (saved_ms * 1e3 / greatest(hits, 1))::bigint";
        let sql = format!("SELECT {columns} FROM tributary.caches WHERE name = '{cache}'");
        let reply = self.clients[0].simple(&sql).await.unwrap_or_default();
        [0, 1, 2, 3].map(|column| reply.text(0, column).parse().unwrap_or(0))
    }

    async fn hits_and_misses(&mut self, cache: &str) -> [usize; 2] {
        let mut totals = [0; 2];
        for client in &mut self.clients {
            let caches = client.simple("SHOW CACHES").await.unwrap_or_default();
            for row in (0..caches.rows.len()).filter(|row| caches.text(*row, 0) == cache) {
                totals[0] += caches.text(row, 4).parse::<usize>().unwrap();
                totals[1] += caches.text(row, 5).parse::<usize>().unwrap();
            }
        }
        totals
    }
}

fn agrees(step: &Step, expected: &mut Reply, got: &mut Reply) -> bool {
    match step.role {
        Role::Manage => got.error.is_none(),
        Role::Fail => got.error.is_some() && got.state() == expected.state(),
        Role::Refused => got.state() == Some("0A000"),
        Role::Explain => got.text(0, 0).starts_with("Served by cache"),
        Role::Change => {
            got.state() == expected.state() && (got.error.is_some() || got.tags == expected.tags)
        }
        Role::Read { is_ordered } => {
            if !is_ordered {
                expected.rows.sort();
                got.rows.sort();
            }
            let is_answered = got.error.is_none() && expected.error.is_none();
            is_answered
                && got.columns == expected.columns
                && got.bound_columns == expected.bound_columns
                && got.rows == expected.rows
        }
    }
}
