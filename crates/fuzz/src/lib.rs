//! The targets of `scripts/fuzz`: each gives arbitrary bytes to one way into a node.
//!
//! A target fails only by panicking, hanging or running out of memory. Whether answers are right is
//! for the differential tests.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tributary_fleet::Init;
use tributary_host::memory::Network;
use tributary_node::{Config, Node};
use tributary_query::PreparedWrite;
use tributary_replica::MemoryLog;
use tributary_schema::Catalog;
use tributary_security::scram::{BOUND_MECHANISM, Exchange, MECHANISM, Verifier};
use tributary_sql::Statement;
use tributary_store::MemoryStore;

const SETUP: &str = include_str!("../setup.sql");
/// Clients change the node, so it is replaced before they have dropped all that is of interest.
const CLIENTS_PER_NODE: usize = 200;
const STARTUP: &[u8] = b"\0\0\0\x18\0\x03\0\0user\0tributary\0\0";

/// Returns whether some of the input was accepted.
type Target = fn(&World, &[u8]) -> bool;

pub struct Fuzzer {
    target: Target,
    world: World,
    /// How many inputs a world takes, and how many this one has taken.
    lifetime: usize,
    runs: usize,
}

impl Fuzzer {
    pub fn new(target: &str) -> Option<Fuzzer> {
        let (target, lifetime): (Target, _) = match target {
            "client" => (client, CLIENTS_PER_NODE),
            "sql" => (sql, usize::MAX),
            "token" => (token, usize::MAX),
            "peer" => (peer, usize::MAX),
            _ => return None,
        };
        Some(Fuzzer { target, world: World::start(), lifetime, runs: 0 })
    }

    pub fn run(&mut self, input: &[u8]) {
        if self.runs == self.lifetime {
            (self.world, self.runs) = (World::start(), 0);
        }
        self.runs += 1;
        (self.target)(&self.world, input);
    }
}

/// A cluster of one node, in memory and in simulated time.
struct World {
    node: Node,
    network: Network,
    verifier: Verifier,
    runtime: Runtime,
}

impl World {
    fn start() -> World {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("the system allows a runtime");
        let (network, node) = runtime.block_on(async {
            let network = Network::new(1);
            let (host, operator) = (network.start("node:1"), network.start("operator"));
            let (store, log) = (Arc::new(MemoryStore::new()), Arc::new(MemoryLog::new()));
            let node = host.run(Node::start(host.clone(), store, log, Config::default()));
            let init = Init { nodes: 1, shards: Some(2), replicas: 1 };
            tributary_fleet::init(&operator, host.address(), init, |_| {}).await.expect("init");
            let node = node.await.and_then(Result::ok).expect("the node starts");
            for statement in SETUP.split_terminator(";\n") {
                node.gateway.session().execute(statement, &[]).await.expect(statement);
            }
            (network, node)
        });
        World { node, network, verifier: Verifier::new("password", [0; 16]), runtime }
    }
}

impl Drop for World {
    fn drop(&mut self) {
        let _context = self.runtime.enter();
        self.network.shut_down();
    }
}

/// One connection. After `!` the bytes are sent as they are, and after `?` they follow a startup
/// packet. Otherwise each line is a message's tag and body, so that most mutations leave it framed.
fn client(world: &World, input: &[u8]) -> bool {
    let frame = |line: &[u8]| match line {
        [tag, body @ ..] => [&[*tag][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat(),
        [] => Vec::new(),
    };
    let bytes = match input {
        [b'!', raw @ ..] => raw.to_vec(),
        [b'?', raw @ ..] => [STARTUP, raw].concat(),
        lines => {
            [STARTUP.into(), lines.split(|byte| *byte == b'\n').flat_map(frame).collect::<Vec<_>>()]
                .concat()
        }
    };
    let mut replies = Vec::new();
    world.runtime.block_on(async {
        let served = world.node.gateway.serve(tokio::io::join(&bytes[..], &mut replies));
        // DDL has no timeout of its own, but nothing takes this long on a healthy node.
        tokio::time::timeout(Duration::from_secs(600), served).await.expect("a statement hangs");
    });
    assert_eq!(world.network.failures(), []);
    replies.windows(4).any(|message| message == b"C\0\0\0")
}

/// Statements, each parsed, bound, and planned both as what it is and as a cache.
fn sql(world: &World, input: &[u8]) -> bool {
    let text = String::from_utf8_lossy(input);
    tributary_sql::Template::of(&text);
    let (mut catalog, mut accepted) = (world.node.cluster.catalog(), false);
    for parsed in tributary_sql::parse(&text).unwrap_or_default() {
        parsed.normalized();
        if let Ok(statement) = tributary_sql::bind(&parsed, &catalog, &[]) {
            accepted = true;
            catalog = plan(statement, &catalog).map_or(catalog, Arc::new);
        }
    }
    accepted
}

/// The catalog that follows, if the statement changes it.
fn plan(statement: Statement, catalog: &Catalog) -> Option<Catalog> {
    match statement {
        Statement::Ddl(ddl) => Some(tributary_sql::apply_ddl(catalog, &ddl).ok()?.catalog),
        Statement::Role(change) => change.apply(catalog).ok(),
        Statement::Mutation(mutation) => PreparedWrite::new(mutation, catalog).ok().and(None),
        Statement::Select { query, .. } | Statement::CreateCache { query, .. } => {
            let name = format!("cache_{}", catalog.last_id);
            let next = tributary_plan::create_cache(catalog, &name, "", query.clone()).ok()?;
            tributary_plan::explain(&next, next.cache_named(&name)?, 2);
            next.caches.values().for_each(|cache| _ = tributary_sql::match_shape(cache, &query));
            Some(next)
        }
        _ => None,
    }
}

/// What a client may present: a session's token, a stored verifier, or the two messages of a login.
fn token(world: &World, input: &[u8]) -> bool {
    let (text, cluster) = (&*String::from_utf8_lossy(input), &world.node.cluster);
    if let Some(verifier) = Verifier::decode(text) {
        assert!(Verifier::decode(&verifier.encode()).is_some());
    }
    let (first, last) = text.split_once('\n').unwrap_or((text, ""));
    for (mechanism, binding) in [(MECHANISM, None), (BOUND_MECHANISM, Some(&b"hash"[..]))] {
        let started = Exchange::start(world.verifier.clone(), mechanism, first, binding, [0; 16]);
        assert_eq!(started.and_then(|(exchange, _)| exchange.finish(last)), None, "a forged login");
    }
    // No fuzzer guesses a checksum, so real tokens are made too, and one character is changed.
    if let Some((epoch, [at, character, ..])) = input.split_first_chunk() {
        let epoch = tributary_epoch::Epoch(u64::from_le_bytes(*epoch));
        let mut token = cluster.token(epoch).into_bytes();
        let at = usize::from(*at) % token.len();
        let is_intact = std::mem::replace(&mut token[at], *character) == *character;
        let parsed = cluster.parse_token(&String::from_utf8_lossy(&token));
        assert!(!is_intact || parsed == Ok(epoch));
    }
    cluster.read_token(text).inspect(|token| assert_eq!(cluster.print_token(*token), text)).is_ok()
}

/// Frames, and the bodies of every type of message and response. The input is taken both as a
/// stream and as a kind, a type and one body.
fn peer(world: &World, input: &[u8]) -> bool {
    let mut decoded = world.node.host.decode_frames(input.into());
    if let [kind, tag, body @ ..] = input {
        let header = [&(body.len() as u32).to_le_bytes()[..], &[kind % 5, *tag], &[0; 11]].concat();
        decoded += world.node.host.decode_frames([&header, body].concat()[..].into());
    }
    decoded > 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_target_gets_past_the_door_with_good_input() {
        let world = &World::start();
        assert!(client(world, b"QSELECT * FROM posts\0") && !client(world, b"!junk"));
        assert!(
            sql(world, b"SELECT count(*) FROM votes WHERE user_id = $1") && !sql(world, b"junk")
        );
        let real = world.node.cluster.token(world.node.cluster.newest());
        assert!(token(world, real.as_bytes()) && !token(world, b"some junk or other"));
        let zeros_as = |tag| peer(world, &[&[0, tag][..], &[0; 62]].concat());
        assert!((0..=u8::MAX).any(zeros_as) && !peer(world, b"j"));
    }
}
